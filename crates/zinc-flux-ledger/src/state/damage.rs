//! Frees a state from damaged blobs: without a change, or at the cost of the entries that are unreadable.
//!
//! Invariant: only [`discard_unreadable_states`](RegionState::discard_unreadable_states) changes an
//! account, and it names each one. See `journal/damaged-blobs.md`.

use zinc_flux_blob::Blob;

use super::{DamagedState, RegionState};
use crate::{Account, AccountId, AccountState};

impl RegionState {
    /// Makes the next snapshot encode the pages of `accounts` again.
    pub fn rewrite_account_pages(&mut self, accounts: &[AccountId]) {
        for &account in accounts {
            self.accounts.get_table_mut().update(account, |_| ());
        }
    }

    /// Replaces the stored entries of an account with `damaged.entries`. Those must be its committed
    /// entries at some time since the scan. Returns false if this state is too early for them.
    pub fn repair_account_state(&mut self, damaged: &DamagedState) -> bool {
        let Some(entries) = &damaged.entries else {
            return true;
        };
        if (entries.values()).any(|entry| entry.version > self.accounts.state_version) {
            return false;
        }
        // The sizes differ if `entries` reflects a deletion that this state has yet to apply.
        self.replace_damaged_state(damaged, |state, previous| {
            state.measure_bytes() == previous.measure_bytes()
        })
    }

    /// Returns false if the account refers to the damaged blob and `is_accepted` refuses its new state.
    fn replace_damaged_state(
        &mut self,
        damaged: &DamagedState,
        is_accepted: impl FnOnce(&AccountState, &AccountState) -> bool,
    ) -> bool {
        let Some(account) = self.get_accounts().peek(damaged.account) else {
            return true;
        };
        let Some(state) = damaged.rebuild_state(&account.state) else {
            return true;
        };
        if !is_accepted(&state, &account.state) {
            return false;
        }
        let account = Account {
            state,
            ..account.into_owned()
        };
        (self.accounts).replace_account(damaged.account, Some(account));
        true
    }

    /// Makes the accounts independent of the blobs for which `is_damaged` holds. An account whose stored
    /// entries are unreadable keeps only those that were written since. Returns those accounts in order.
    pub fn discard_unreadable_states(
        &mut self,
        is_damaged: impl FnMut(&Blob) -> bool,
    ) -> Vec<AccountId> {
        let damage = self.get_accounts().scan_damage(is_damaged, usize::MAX);
        self.rewrite_account_pages(&damage.page_accounts);
        let mut lost_accounts = Vec::new();
        for damaged in &damage.states {
            self.replace_damaged_state(damaged, |_, _| true);
            lost_accounts.extend(damaged.entries.is_none().then_some(damaged.account));
        }
        let parcels = self.links.iter_mut().flat_map(|link| &mut link.parcels);
        let parcel_accounts = parcels.map(|parcel| (parcel.account_id, &mut parcel.account));
        for (id, account) in parcel_accounts.chain(self.deliveries.list_pending_accounts_mut()) {
            if account.state.load().is_err() {
                account.state = account.state.replace_stored_entries(Default::default());
                lost_accounts.push(id);
            }
        }
        self.recount_bytes();
        lost_accounts.sort_unstable();
        lost_accounts
    }
}
