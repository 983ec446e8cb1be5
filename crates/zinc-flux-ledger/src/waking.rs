//! The rates at which a region ticks while players are in it or next to it.
//!
//! Invariant: a region with wake rates ticks at [`WakeState::get_tick_rate`], which never falls as the
//! level rises.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::TickRate;

/// The rates to which a region rises from its ordinary one, the *empty rate*. The highest rate that
/// applies is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WakeRates {
    /// While it holds an account.
    #[serde(rename = "occupied_hz")]
    pub occupied: TickRate,
    /// While it shares a border with an occupied region.
    #[serde(rename = "neighboring_hz")]
    pub neighboring: Option<TickRate>,
    /// If set, its accounts occupy it only for this many seconds after an arrival or a command from
    /// outside a tick.
    pub idle_timeout_s: Option<NonZeroU32>,
}

/// Which of its rates applies to a region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WakeLevel {
    /// Neither it nor a neighbor is occupied.
    #[default]
    Empty,
    /// A neighbor is occupied.
    Neighboring,
    /// It is occupied.
    Occupied,
}

/// The logged state of a region that has wake rates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakeState {
    /// The rates above `empty_rate`.
    pub rates: WakeRates,
    /// The rate that the region would have without `rates`.
    pub empty_rate: TickRate,
    /// The current level. It falls 10 s after its cause has ended.
    pub level: WakeLevel,
}

impl WakeState {
    /// Returns the rate at the current level.
    pub fn get_tick_rate(&self) -> TickRate {
        let neighboring = (self.rates.neighboring).filter(|_| self.level >= WakeLevel::Neighboring);
        let occupied = (self.level == WakeLevel::Occupied).then_some(self.rates.occupied);
        (neighboring.into_iter().chain(occupied)).fold(self.empty_rate, |highest, rate| {
            if rate > highest { rate } else { highest }
        })
    }
}
