//! A region's logged tick rate and wake rates.

use super::RegionState;
use crate::{TickRate, WakeLevel, WakeRates, WakeState};

impl RegionState {
    /// Returns the wake rates and the level, if the region has wake rates.
    #[inline]
    pub fn get_wake_state(&self) -> Option<WakeState> {
        self.wake_state.as_deref().copied()
    }

    /// Returns the tick rate, without what wake rates add.
    pub fn get_empty_rate(&self) -> TickRate {
        (self.get_wake_state()).map_or(self.tick_rate, |state| state.empty_rate)
    }

    /// Gives a new region wake rates. Its tick rate becomes the empty rate.
    pub fn import_wake_rates(&mut self, rates: WakeRates) {
        self.set_wake_state(Some(self.build_wake_state(self.get_empty_rate(), rates)));
    }

    pub(crate) fn is_occupied(&self) -> bool {
        (self.get_wake_state()).is_some_and(|state| state.level == WakeLevel::Occupied)
    }

    /// Returns the state with these rates, at the current level.
    pub(crate) fn build_wake_state(&self, empty_rate: TickRate, rates: WakeRates) -> WakeState {
        WakeState {
            rates,
            empty_rate,
            level: (self.get_wake_state()).map_or(WakeLevel::Empty, |state| state.level),
        }
    }

    pub(super) fn set_wake_state(&mut self, state: Option<WakeState>) {
        self.tick_rate = state.map_or(self.tick_rate, |state| state.get_tick_rate());
        self.wake_state = state.map(Box::new);
    }
}
