//! Collects the accounts of a new region in bounded memory.

use std::sync::Arc;

use zinc_flux_blob::{Blob, BlobError};

use super::account_table::EvictedAccounts;
use super::snapshot::prepare_initial_account;
use crate::{
    Account, AccountId, AccountTable, DecodeError, RegionContents, RegionDefinition, RegionState,
};

/// The accounts of a new region. They may be added and changed in any order.
#[derive(Clone, Default)]
pub struct AccountImport {
    table: AccountTable,
    state_version: u64,
}

impl AccountImport {
    /// Returns the accounts so far.
    pub fn get_accounts(&self) -> &AccountTable {
        &self.table
    }

    /// Calls `update` with the account with `id`, which is created if necessary. After an error, the
    /// import is incomplete and must be dropped.
    pub fn update_account<T>(
        &mut self,
        id: AccountId,
        update: impl FnOnce(&mut Account) -> T,
    ) -> Result<T, DecodeError> {
        let mut account = self.table.replace(id, None, 0).unwrap_or_default();
        account.state.load()?;
        let result = update(&mut account);
        self.state_version = (self.state_version).max(prepare_initial_account(&mut account)?);
        self.table.replace(id, Some(account), 0);
        Ok(result)
    }

    /// Returns the approximate memory that [`pack_accounts`](Self::pack_accounts) would free.
    pub fn measure_unpacked_bytes(&self) -> usize {
        self.table.measure_memory().added_bytes
    }

    /// Packs the accounts. Returns the new blobs with their states, whose memory is freed once they have
    /// a [source](Blob::set_source).
    pub fn pack_accounts(&mut self) -> Result<Vec<Blob>, BlobError> {
        self.table.prepare_packing();
        self.table.end_record();
        let accounts = Arc::new(self.table.pack(false)?);
        // The first sweep only marks the accounts as unused.
        for _ in 0..2 {
            let evicted = &mut EvictedAccounts::default();
            self.table.adopt_packed(&accounts, true, evicted);
            self.table.sweep_slots(usize::MAX, evicted);
        }
        let blobs = accounts.list_state_blobs();
        Ok((blobs.filter(|blob| blob.get_resident().is_some()).cloned()).collect())
    }

    /// Like [`RegionState::new`]. The region has these accounts and those of `contents`.
    pub fn build_region(
        mut self,
        definition: &RegionDefinition,
        contents: RegionContents,
    ) -> Result<RegionState, DecodeError> {
        for (id, account) in contents.accounts {
            self.update_account(id, |previous| *previous = account)?;
        }
        self.table.end_record();
        let accounts = (self.table, self.state_version);
        RegionState::from_parts(definition, contents.columns, accounts, contents.state)
    }
}
