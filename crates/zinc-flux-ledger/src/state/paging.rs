//! What a node does to keep the memory of a region's accounts bounded. None of it changes an account.

use std::sync::Arc;

use super::Payload;
use super::account_table::{EvictedAccounts, PackedAccounts};
use crate::{AccountState, AccountTable, RegionLeader, RegionState};

/// Packs and evicts the accounts of a [`RegionState`] or of its [`RegionLeader`].
pub struct AccountPager<'a>(&'a mut AccountTable);

impl AccountPager<'_> {
    /// Returns the accounts.
    pub fn get_table(&self) -> &AccountTable {
        self.0
    }

    /// Sets the memory of the accounts from which snapshots pack them. It also scales pages and blobs.
    pub fn set_packing_threshold(&mut self, byte_count: usize) {
        self.0.set_packing_threshold(byte_count);
    }

    /// Returns a clone of a committed table, for [`AccountTable::pack`].
    pub fn begin_packing(&mut self) -> AccountTable {
        self.0.prepare_packing();
        self.0.clone()
    }

    /// Uses `accounts`, and starts a sweep. They must result from this region's committed table, with
    /// no snapshot loaded since. Unless the sweep `evicts_accounts`, it only forgets those that have left.
    pub fn adopt_packed(
        &mut self,
        accounts: &Arc<PackedAccounts>,
        evicts_accounts: bool,
        evicted: &mut EvictedAccounts,
    ) {
        self.0.adopt_packed(accounts, evicts_accounts, evicted);
    }

    /// Continues the sweep for about `slot_count` accounts. It evicts those that are packed, and unused
    /// since the previous sweep. Returns how many it has visited.
    pub fn sweep_slots(&mut self, slot_count: usize, evicted: &mut EvictedAccounts) -> usize {
        self.0.sweep_slots(slot_count, evicted)
    }
}

impl RegionState {
    /// Returns a count that rises whenever [`list_unloaded_parcel_states`](Self::list_unloaded_parcel_states) may grow.
    #[inline]
    pub fn count_unloaded_removals(&self) -> u64 {
        self.accounts.unloaded_removal_count
    }

    /// Returns the states on disk of the accounts that have left and are not acknowledged.
    pub fn list_unloaded_parcel_states(&self) -> Vec<AccountState> {
        let parcels = self.links.iter().flat_map(|link| &link.parcels);
        let deliveries =
            (self.deliveries.list_pending()).filter_map(|delivery| match &delivery.payload {
                Payload::Account(_, account) => Some(account),
                Payload::Message(_) => None,
            });
        let accounts = parcels.map(|parcel| &parcel.account).chain(deliveries);
        let states = accounts.map(|account| &account.state);
        states.filter(|state| !state.is_loaded()).cloned().collect()
    }

    /// Returns the pager of the committed accounts.
    pub fn get_account_pager(&mut self) -> AccountPager<'_> {
        AccountPager(self.accounts.get_table_mut())
    }
}

impl RegionLeader {
    /// Returns the pager of the speculative accounts.
    pub fn get_account_pager(&mut self) -> AccountPager<'_> {
        self.logged.get_account_pager()
    }
}
