//! The rates that a tick reads and sets.
//!
//! Invariant: a change is logged once, when the tick is sealed, so a rollback has nothing to revert.

use std::time::Duration;

use super::OpenTick;
use crate::{RegionLeader, TickRate, WakeRates, WakeState};

/// What a tick has set.
#[derive(Clone, Copy, Default)]
pub(super) struct RateChanges {
    empty_rate: Option<TickRate>,
    wake_rates: Option<Option<WakeRates>>,
    is_kept_awake: bool,
}

impl RateChanges {
    /// Returns the empty rate and the wake rates of `leader` after the changes.
    fn resolve_rates(&self, leader: &RegionLeader) -> (TickRate, Option<WakeRates>) {
        let logged_rates = leader.logged.get_wake_state().map(|state| state.rates);
        (
            self.empty_rate.unwrap_or(leader.logged.get_empty_rate()),
            self.wake_rates.unwrap_or(logged_rates),
        )
    }

    fn is_overridden(&self, leader: &RegionLeader) -> bool {
        self.empty_rate.is_none() && leader.logged.is_tick_rate_overridden
    }

    /// Logs the changes of the tick that began at `start_time`, and the resulting wake level.
    #[inline]
    pub fn log_changes(&self, leader: &mut RegionLeader, start_time: Duration) {
        if self.empty_rate.is_some() || self.wake_rates.is_some() {
            let (empty_rate, wake_rates) = self.resolve_rates(leader);
            leader.log_rates(empty_rate, wake_rates, self.is_overridden(leader));
        }
        leader.update_wake_level(start_time, self.is_kept_awake);
    }
}

impl OpenTick {
    /// Returns the tick rate.
    pub fn get_tick_rate(&self) -> TickRate {
        (self.get_wake_state()).map_or_else(|| self.get_empty_rate(), |state| state.get_tick_rate())
    }

    /// Returns the rate that [`set_tick_rate`](Self::set_tick_rate) changes. Wake rates may exceed it.
    pub fn get_empty_rate(&self) -> TickRate {
        self.rate_changes.resolve_rates(&self.leader).0
    }

    /// Returns the wake rates and the level, if the region has wake rates.
    pub fn get_wake_state(&self) -> Option<WakeState> {
        let (empty_rate, rates) = self.rate_changes.resolve_rates(&self.leader);
        Some(self.leader.logged.build_wake_state(empty_rate, rates?))
    }

    /// Returns whether a request such as `region set-rate`, and not a tick, has set the rate last.
    pub fn is_tick_rate_overridden(&self) -> bool {
        self.rate_changes.is_overridden(&self.leader)
    }

    /// Changes the tick rate, from the next tick on. In a region with wake rates, it is the empty rate.
    pub fn set_tick_rate(&mut self, tick_rate: TickRate) {
        self.rate_changes.empty_rate = Some(tick_rate);
    }

    /// Sets or removes the wake rates, from the next tick on.
    pub fn set_wake_rates(&mut self, rates: Option<WakeRates>) {
        self.rate_changes.wake_rates = Some(rates);
    }

    /// Makes a region with wake rates occupied for at least 10 s more, with or without accounts. A
    /// call in each tick logs nothing after the first.
    pub fn keep_awake(&mut self) {
        self.rate_changes.is_kept_awake = true;
    }
}
