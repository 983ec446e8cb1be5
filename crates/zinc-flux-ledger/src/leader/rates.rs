//! Changes a region's tick rate, on request and as its wake level changes.
//!
//! Invariant: the level rises in the record of its cause, and falls only at the end of a tick. A region
//! thus needs no timer, and the checkpoint before a long pause is built without the node's lock.

use std::time::Duration;

use super::RegionLeader;
use crate::record::Event;
use crate::{LinkInbox, RegionPhase, RegionState, TickRate, WakeLevel, WakeRates, WakeState};

/// A level outlasts its cause by this time, so that walking back and forth changes no rate.
const LOWERING_DELAY: Duration = Duration::from_secs(10);

/// What a leader has observed of the causes of its wake level. No record holds it.
pub(crate) struct WakeTracker {
    has_occupied_neighbor: bool,
    /// The number of accounts at the latest observation. A higher one shows an arrival.
    account_count: usize,
    /// Whether there was activity after the latest observation.
    has_activity: bool,
    activity_time: Option<Duration>,
    /// When the level falls, if its cause has ended.
    lowering_time: Option<Duration>,
}

impl WakeTracker {
    /// The idle timeout of an occupied region starts again.
    pub fn new(state: &RegionState) -> Self {
        Self {
            has_occupied_neighbor: false,
            account_count: state.get_accounts().len(),
            has_activity: state.is_occupied(),
            activity_time: None,
            lowering_time: None,
        }
    }

    /// Returns the level whose cause exists at `now`.
    fn observe_level(
        &mut self,
        now: Duration,
        rates: WakeRates,
        account_count: usize,
    ) -> WakeLevel {
        let has_arrival = account_count > std::mem::replace(&mut self.account_count, account_count);
        if std::mem::take(&mut self.has_activity) || has_arrival {
            self.activity_time = Some(now);
        }
        let is_active = rates.idle_timeout_s.is_none_or(|timeout_s| {
            let timeout = Duration::from_secs(timeout_s.get().into());
            self.activity_time.is_some_and(|time| now < time + timeout)
        });
        if account_count > 0 && is_active {
            WakeLevel::Occupied
        } else if self.has_occupied_neighbor {
            WakeLevel::Neighboring
        } else {
            WakeLevel::Empty
        }
    }
}

impl RegionLeader {
    /// Sets the rate between ticks, which then find it overridden. Any wake rates still raise it.
    pub fn set_tick_rate(&mut self, tick_rate: TickRate) {
        let rates = self.logged.get_wake_state().map(|state| state.rates);
        self.set_wake_rates(tick_rate, rates);
    }

    /// Like [`set_tick_rate`](Self::set_tick_rate) with `empty_rate`, and replaces the wake rates.
    pub fn set_wake_rates(&mut self, empty_rate: TickRate, rates: Option<WakeRates>) {
        self.log_rates(empty_rate, rates, true);
    }

    /// Changes the rates. Deferred flow is logged too, because the next tick may be distant.
    pub(crate) fn log_rates(
        &mut self,
        empty_rate: TickRate,
        rates: Option<WakeRates>,
        is_overridden: bool,
    ) {
        if is_overridden != self.logged.is_tick_rate_overridden {
            self.append_event(&Event::SetTickRateOverridden(is_overridden));
        }
        let (previous_rate, previous_state) = (self.logged.tick_rate, self.logged.get_wake_state());
        let state = rates.map(|rates| self.logged.build_wake_state(empty_rate, rates));
        if state != previous_state {
            // A region without wake rates observes nothing, so its accounts may be active.
            self.wake_tracker.has_activity |= previous_state.is_none();
            self.append_event(&Event::SetWakeState(state));
        }
        if state.is_none() && empty_rate != self.logged.tick_rate {
            self.append_event(&Event::SetTickRate(empty_rate));
        }
        if self.logged.tick_rate != previous_rate {
            self.checkpoint_fields();
        }
    }

    /// Starts the idle timeout again, because a command has come from outside a tick.
    pub fn record_activity(&mut self) {
        self.wake_tracker.has_activity = true;
    }

    /// Raises the wake level to what the accounts and the neighbors in `inbox` require at `now`. Call
    /// it after the writes between two ticks.
    #[inline]
    pub fn raise_wake_level(&mut self, inbox: &LinkInbox, now: Duration) {
        self.wake_tracker.has_occupied_neighbor = inbox.has_occupied_neighbor;
        if let Some((state, level)) = self.observe_wake_level(now)
            && level >= state.level
        {
            self.log_wake_level(state, level);
        }
    }

    /// Raises or lowers the wake level at the end of the tick that began at `now`.
    #[inline]
    pub(crate) fn update_wake_level(&mut self, now: Duration, is_kept_awake: bool) {
        let Some((state, mut level)) = self.observe_wake_level(now) else {
            return;
        };
        if is_kept_awake {
            level = WakeLevel::Occupied;
        }
        if level >= state.level {
            self.log_wake_level(state, level);
        } else if *(self.wake_tracker.lowering_time).get_or_insert(now + LOWERING_DELAY) <= now {
            self.log_wake_level(state, level);
            self.checkpoint_fields();
        }
    }

    #[inline]
    fn observe_wake_level(&mut self, now: Duration) -> Option<(WakeState, WakeLevel)> {
        let state =
            (self.logged.get_wake_state()).filter(|_| self.get_phase() == RegionPhase::Active)?;
        let account_count = self.logged.get_accounts().len();
        Some((
            state,
            self.wake_tracker
                .observe_level(now, state.rates, account_count),
        ))
    }

    fn log_wake_level(&mut self, state: WakeState, level: WakeLevel) {
        self.wake_tracker.lowering_time = None;
        if level != state.level {
            self.append_event(&Event::SetWakeState(Some(WakeState { level, ..state })));
        }
    }
}
