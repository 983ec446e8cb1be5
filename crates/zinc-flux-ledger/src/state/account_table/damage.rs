//! Finds the accounts of a table that refer to damaged blobs.
//!
//! Invariant: a scan changes nothing, so it may run on a clone, on any thread.

use rustc_hash::FxHashMap;
use zinc_flux_blob::Blob;

use super::AccountTable;
use super::row::read_valid_row;
use super::state::{AccountState, Extent};
use crate::{AccountId, ApplicationState};

/// The state of an account whose stored entries are in a damaged blob.
#[derive(Clone, Debug)]
pub struct DamagedState {
    /// The account.
    pub account: AccountId,
    /// Its entries, unless their own bytes are unreadable.
    pub entries: Option<ApplicationState>,
    extent: Extent,
}

impl DamagedState {
    /// Returns `entries` with the later writes of `state`, unless that no longer refers to the blob.
    pub(crate) fn rebuild_state(&self, state: &AccountState) -> Option<AccountState> {
        (state.find_stored_extent().as_ref() == Some(&self.extent))
            .then(|| state.replace_stored_entries(self.entries.clone().unwrap_or_default()))
    }
}

/// The result of [`AccountTable::scan_damage`].
#[derive(Clone, Debug, Default)]
pub struct AccountDamage {
    /// The states that refer to a damaged blob.
    pub states: Vec<DamagedState>,
    /// One account of each page whose stored encoding is damaged. Its rows are also in memory.
    pub page_accounts: Vec<AccountId>,
}

impl AccountTable {
    /// Lists what refers to the blobs for which `is_damaged` holds, with states of about `max_state_bytes`
    /// in memory. It reads the disk, and takes time in proportion to the accounts.
    pub fn scan_damage(
        &self,
        mut is_damaged: impl FnMut(&Blob) -> bool,
        max_state_bytes: usize,
    ) -> AccountDamage {
        let mut results = FxHashMap::default();
        let mut is_damaged =
            |blob: &Blob| *(results.entry(blob.get_id())).or_insert_with(|| is_damaged(blob));
        let mut damage = AccountDamage::default();
        let Some(packed) = self.get_packed() else {
            return damage;
        };
        let pages =
            (packed.pages.iter()).filter(|page| page.find_blob().is_some_and(&mut is_damaged));
        damage.page_accounts = pages.map(|page| page.get_ids()[0]).collect();

        let is_blob_damaged = Vec::from_iter((packed.state_blobs.iter()).map(|state_blob| {
            (state_blob.as_ref()).is_some_and(|state_blob| is_damaged(&state_blob.blob))
        }));
        let rows = packed.list_rows().filter(|&(id, row)| {
            (read_valid_row(row, |_, _| {}).state)
                .is_some_and(|location| is_blob_damaged[location.blob_index])
                && self.slots.get(id).is_none()
        });
        let states = (rows.map(|(id, row)| (id, packed.decode_account(id, row).state)))
            .chain((self.slots.list_slots()).map(|slot| (slot.id, slot.account.state.clone())));
        let mut state_bytes = 0usize;
        for (account, state) in states {
            if state_bytes >= max_state_bytes {
                break;
            }
            if let Some(extent) = state.find_stored_extent()
                && is_damaged(&extent.blob)
            {
                state_bytes += state.estimate_loaded_memory();
                damage.states.push(DamagedState {
                    account,
                    entries: state.load_copy().ok().map(|state| (*state).clone()),
                    extent,
                });
            }
        }
        damage
    }
}
