//! The rates at which a region ticks while players are in it or next to it.

use std::mem::MaybeUninit;
use std::num::NonZeroU32;

use zinc_flux::{TickRate, WakeLevel, WakeRates};

use crate::status::{CallResult, Failure, ZfStatus};
use crate::tick::{ZfTick, read_tick, write_tick};

/// A region's wake rates and level. Without wake rates, every field but `empty_hz` is 0.
#[repr(C)]
pub struct ZfWakeView {
    /// The rate while the region holds an account.
    pub occupied_hz: f64,
    /// The rate while a neighbor is occupied, or 0.
    pub neighboring_hz: f64,
    /// The rate that `zf_tick_set_rate` changes.
    pub empty_hz: f64,
    /// The seconds without an arrival or a command after which accounts do not occupy it, or 0.
    pub idle_timeout_s: u32,
    /// Whether the region is at the level `occupied`.
    pub is_occupied: bool,
    /// Whether it is at the level `neighboring`.
    pub is_neighboring: bool,
}

fn parse_optional_rate(tick_hz: f64) -> CallResult<Option<TickRate>> {
    let rate = (tick_hz != 0.0).then(|| TickRate::from_hz(tick_hz));
    rate.transpose().map_err(Failure::from_invalid)
}

/// Raises the region's rate to `occupied_hz` while it holds an account, and to `neighboring_hz` while a
/// neighbor is occupied. Its accounts count only for `idle_timeout_s` after an arrival or a command.
/// 0 omits either of the last two, and 0 in all three removes the wake rates.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_set_wake_rates(
    tick: Option<&mut ZfTick>,
    occupied_hz: f64,
    neighboring_hz: f64,
    idle_timeout_s: u32,
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        let rates = match (occupied_hz, neighboring_hz, idle_timeout_s) {
            (0.0, 0.0, 0) => None,
            _ => Some(WakeRates {
                occupied: TickRate::from_hz(occupied_hz).map_err(Failure::from_invalid)?,
                neighboring: parse_optional_rate(neighboring_hz)?,
                idle_timeout_s: NonZeroU32::new(idle_timeout_s),
            }),
        };
        tick.set_wake_rates(rates);
        Ok(())
    })
}

/// Makes a region with wake rates occupied for at least 10 s more, with or without accounts.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_keep_awake(tick: Option<&mut ZfTick>) -> ZfStatus {
    write_tick(tick, |tick, _| {
        tick.keep_awake();
        Ok(())
    })
}

/// Describes the region's wake rates and level.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_wake_state(
    tick: Option<&ZfTick>,
    view: Option<&mut MaybeUninit<ZfWakeView>>,
) -> ZfStatus {
    read_tick(tick, "view", view, |tick| {
        let (rates, level) = (tick.get_wake_state())
            .map(|state| (state.rates, state.level))
            .unzip();
        Ok(ZfWakeView {
            occupied_hz: rates.map_or(0.0, |rates| rates.occupied.get_hz()),
            neighboring_hz: (rates.and_then(|rates| rates.neighboring))
                .map_or(0.0, TickRate::get_hz),
            empty_hz: tick.get_empty_rate().get_hz(),
            idle_timeout_s: (rates.and_then(|rates| rates.idle_timeout_s))
                .map_or(0, NonZeroU32::get),
            is_occupied: level == Some(WakeLevel::Occupied),
            is_neighboring: level == Some(WakeLevel::Neighboring),
        })
    })
}
