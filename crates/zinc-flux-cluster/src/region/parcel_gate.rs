//! Holds back a leader's frames and deliveries while a job loads the states of the accounts that they carry.
//!
//! A command's carry has loaded its account beforehand. That of a tick or of an earlier leader has not.
//! Invariant: the gate only saves time. A frame that finds a state on disk reads it itself.

use std::time::Duration;

use zinc_flux_ledger::{AccountState, RegionState};

use crate::context::Context;

/// After this time the frames leave, and so report a state that is unreadable.
const LOAD_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ParcelGate {
    /// The state's count when its parcels were last listed.
    unloaded_removal_count: u64,
    /// The states that jobs are loading, and the end of the wait.
    loads: Option<Box<(Vec<AccountState>, Duration)>>,
}

impl ParcelGate {
    /// Starts the loads that the committed `state` needs, and returns whether none is running.
    #[inline]
    pub fn poll_open(&mut self, context: &mut Context, state: &RegionState) -> bool {
        let now = context.now.monotonic;
        if self.unloaded_removal_count != state.count_unloaded_removals() {
            self.unloaded_removal_count = state.count_unloaded_removals();
            let states = state.list_unloaded_parcel_states();
            context.account_jobs.load_states(state.get_id(), &states);
            // A stream of carries must not keep the gate closed.
            let deadline = self.get_deadline().unwrap_or(now + LOAD_TIMEOUT);
            self.loads = Some(Box::new((states, deadline)));
        }
        self.loads.take_if(|loads| {
            let (states, deadline) = &mut **loads;
            while states.pop_if(|state| state.is_loaded()).is_some() {}
            states.is_empty() || now >= *deadline
        });
        self.loads.is_none()
    }

    /// Returns the end of the wait, if the gate is closed.
    pub fn get_deadline(&self) -> Option<Duration> {
        Some(self.loads.as_ref()?.1)
    }
}
