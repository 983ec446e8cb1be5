//! Sends the accounts of a large region that is being removed to its heir, before the region is sealed.
//!
//! Invariant: they travel as ordinary deliveries, so no record and no step grows with their number. The
//! directory repeats `Seal` until it succeeds, which also restarts this under a new leader.

use super::{RegionLeader, StepError};
use crate::{AccountId, AccountState, RegionId, RegionPhase, RegionState};

/// One call sends at most this many accounts, and no further one after this many bytes.
const MAX_STEP_ACCOUNT_COUNT: usize = 128;
const MAX_STEP_BYTES: usize = 256 << 10;
/// No further accounts leave while this many, or this many bytes, are unacknowledged.
const MAX_PENDING_ACCOUNT_COUNT: usize = 1024;
const MAX_PENDING_BYTES: usize = 2 << 20;
/// Nor while this many forwarding records wait for the registry.
const MAX_PENDING_DEPARTURE_COUNT: usize = 1 << 17;
/// The forwarding records that a merge payload may hold. The registry takes the others first.
const MAX_SEALED_DEPARTURE_COUNT: usize = 1 << 14;

impl RegionLeader {
    /// Checks that the merge payload would be small. Otherwise the accounts start leaving for `heir`.
    pub(super) fn check_evacuated(&mut self, heir: RegionId) -> Result<(), StepError> {
        let table = self.logged.get_accounts();
        if !table.is_empty() && (table.is_packable() || self.evacuation_heir.is_some()) {
            self.evacuation_heir = Some(heir);
            return Err(StepError::AccountsRemain(table.len()));
        }
        match self.logged.count_departed_accounts() {
            ..=MAX_SEALED_DEPARTURE_COUNT => Ok(()),
            count => Err(StepError::DeparturesRemain(count)),
        }
    }

    /// Returns the accounts that may leave for the heir now, and the states on disk that their deliveries
    /// need. Those are built from the `committed` state.
    pub fn list_evacuated_accounts(
        &self,
        committed: &RegionState,
    ) -> (Vec<AccountId>, Vec<AccountState>) {
        let (mut accounts, mut states, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let deliveries = &self.logged.deliveries;
        if let Some(heir) = self.evacuation_heir
            && deliveries.count_pending(self.logged.get_stream_to(heir)) < MAX_PENDING_ACCOUNT_COUNT
            && deliveries.measure_outbox() < MAX_PENDING_BYTES
            && self.logged.count_departed_accounts() < MAX_PENDING_DEPARTURE_COUNT
        {
            for &id in self
                .logged
                .get_accounts()
                .keys()
                .take(MAX_STEP_ACCOUNT_COUNT)
            {
                accounts.push(id);
                if let Some(account) = committed.get_accounts().get(&id) {
                    byte_count += account.state.measure_bytes();
                    states.extend((!account.state.is_loaded()).then(|| account.state.clone()));
                }
                if byte_count >= MAX_STEP_BYTES {
                    break;
                }
            }
        }
        (accounts, states)
    }

    /// Sends those of `accounts` that the stopped region still holds to its heir.
    pub fn evacuate_accounts(&mut self, accounts: &[AccountId]) {
        if let (Some(heir), RegionPhase::Stopped) = (self.evacuation_heir, self.get_phase()) {
            for &account in accounts {
                self.append_effects(|execution| execution.deliver_account(account, heir));
            }
        }
    }
}
