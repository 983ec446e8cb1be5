//! The rates at which a region ticks while players are in it or next to it.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zinc_flux_ledger::{self as ledger, InvalidTickRate, TickRate};

/// The rates to which a region rises from its `tick_hz`. The highest rate that applies is used.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WakeRates {
    /// Ticks per second while it holds an account.
    pub occupied_hz: f64,
    /// Ticks per second while it shares a border with an occupied region.
    pub neighboring_hz: Option<f64>,
    /// If set, its accounts occupy it only for this many seconds after an arrival or a command.
    #[schema(value_type = Option<u32>, minimum = 1)]
    pub idle_timeout_s: Option<NonZeroU32>,
}

/// Which of its rates applies to a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WakeLevel {
    /// It is occupied.
    Occupied,
    /// A neighbor is occupied.
    Neighboring,
    /// Neither it nor a neighbor is occupied.
    Empty,
}

impl WakeLevel {
    /// Returns the level's name in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Occupied => "occupied",
            Self::Neighboring => "neighboring",
            Self::Empty => "empty",
        }
    }
}

/// The state of a region that has wake rates.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WakeStatus {
    /// The current level. It falls 10 s after its cause has ended.
    pub level: WakeLevel,
    /// Ticks per second at the level `empty`.
    pub empty_hz: f64,
    /// The rates at the other levels.
    pub rates: WakeRates,
}

impl TryFrom<WakeRates> for ledger::WakeRates {
    type Error = InvalidTickRate;

    fn try_from(rates: WakeRates) -> Result<Self, InvalidTickRate> {
        Ok(Self {
            occupied: TickRate::from_hz(rates.occupied_hz)?,
            neighboring: rates.neighboring_hz.map(TickRate::from_hz).transpose()?,
            idle_timeout_s: rates.idle_timeout_s,
        })
    }
}

impl From<ledger::WakeRates> for WakeRates {
    fn from(rates: ledger::WakeRates) -> Self {
        Self {
            occupied_hz: rates.occupied.get_hz(),
            neighboring_hz: rates.neighboring.map(TickRate::get_hz),
            idle_timeout_s: rates.idle_timeout_s,
        }
    }
}

impl From<ledger::WakeState> for WakeStatus {
    fn from(state: ledger::WakeState) -> Self {
        Self {
            level: match state.level {
                ledger::WakeLevel::Occupied => WakeLevel::Occupied,
                ledger::WakeLevel::Neighboring => WakeLevel::Neighboring,
                ledger::WakeLevel::Empty => WakeLevel::Empty,
            },
            empty_hz: state.empty_rate.get_hz(),
            rates: state.rates.into(),
        }
    }
}
