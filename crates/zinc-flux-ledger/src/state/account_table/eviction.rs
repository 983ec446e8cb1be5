//! Moves idle accounts from a table's slots to its packed pages.
//!
//! [`pack`](AccountTable::pack) runs on a clone, on any thread. The table, and its leader's, then adopts
//! the result and sweeps its slots in bounded steps.
//!
//! Invariant: a sweep evicts a slot only if the packed pages reflect its latest write, and nothing has
//! used it since the previous sweep.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use elsa::sync::FrozenMap;
use zinc_flux_blob::{Blob, BlobError};

use super::packer::Packer;
use super::slots::{Slot, UNCHANGED};
use super::{AccountTable, BlobLayout, PackedAccounts, create_slot};
use crate::codec::DecodeError;
use crate::{Account, AccountId, StateSource};

/// Accounts with less memory are never packed, and snapshots hold them inline.
const DEFAULT_PACKING_THRESHOLD_BYTES: usize = 1 << 20;
/// The approximate memory of a decoded account without its entries.
const DECODED_ACCOUNT_BYTES: usize = 4 * size_of::<Account>();

/// The packed pages of a table.
#[derive(Default)]
pub(super) struct PackedTier {
    pub accounts: Arc<PackedAccounts>,
    /// The accounts without a slot that a shared borrow has decoded.
    decoded_accounts: FrozenMap<AccountId, Box<Account>>,
    /// Their memory once their states are loaded.
    decoded_bytes: AtomicUsize,
    sweep: Option<Sweep>,
}

#[derive(Clone)]
struct Sweep {
    next_page_index: usize,
    evicts_accounts: bool,
    /// How many decoded accounts it may still visit.
    decoded_count: usize,
    retained_bytes: usize,
}

impl Clone for PackedTier {
    fn clone(&self) -> Self {
        Self {
            accounts: self.accounts.clone(),
            sweep: self.sweep.clone(),
            ..Self::default()
        }
    }
}

impl PackedTier {
    #[inline(never)]
    pub fn get_account(&self, id: AccountId) -> Option<&Account> {
        self.decoded_accounts.get(&id).or_else(|| {
            let account = self
                .accounts
                .decode_account(id, self.accounts.find_row(id)?.1);
            let byte_count = DECODED_ACCOUNT_BYTES + account.state.estimate_loaded_memory();
            self.decoded_bytes.fetch_add(byte_count, Ordering::Relaxed);
            Some(self.decoded_accounts.insert(id, account.into()))
        })
    }

    /// Returns the account with `id` for a slot, with its arrival version.
    pub fn take_account(&mut self, id: AccountId) -> Option<(Account, u64)> {
        let (page, row) = self.accounts.find_row(id)?;
        let Some(account) = self.decoded_accounts.as_mut().remove(&id) else {
            return Some((self.accounts.decode_account(id, row), page.arrival_version));
        };
        let byte_count = DECODED_ACCOUNT_BYTES + account.state.estimate_loaded_memory();
        *self.decoded_bytes.get_mut() -= byte_count;
        Some((*account, page.arrival_version))
    }
}

/// The approximate memory of a table's slots.
#[derive(Clone)]
pub(super) struct Usage {
    /// As of the latest sweep.
    swept_bytes: usize,
    /// The memory of later slots and entries, with a part of each overwritten entry.
    added_bytes: usize,
    packing_threshold_bytes: usize,
    /// The latest generation in which an account left without a slot that says so.
    pub untracked_removal_generation: u64,
}

impl Default for Usage {
    fn default() -> Self {
        Self {
            swept_bytes: 0,
            added_bytes: 0,
            packing_threshold_bytes: DEFAULT_PACKING_THRESHOLD_BYTES,
            untracked_removal_generation: UNCHANGED,
        }
    }
}

impl Usage {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.added_bytes += byte_count;
    }

    pub fn remove_bytes(&mut self, byte_count: usize) {
        self.added_bytes = self.added_bytes.saturating_sub(byte_count);
    }
}

/// The approximate memory of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountMemory {
    /// The decoded accounts that the latest sweep retained.
    pub retained_bytes: usize,
    /// What was decoded or written since.
    pub added_bytes: usize,
    /// The packed pages, which a leader shares with its committed state.
    pub packed_bytes: usize,
}

/// What a table no longer needs. Dropping it takes time in proportion to its accounts.
#[derive(Default)]
pub struct EvictedAccounts {
    slots: Vec<Slot>,
    tiers: Vec<PackedTier>,
}

impl EvictedAccounts {
    /// Returns the number of accounts that have lost their slot.
    pub fn count_accounts(&self) -> usize {
        self.slots.len()
    }

    /// Returns whether there is nothing to free.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.tiers.is_empty()
    }
}

impl AccountTable {
    /// Returns the approximate memory of the table.
    pub fn measure_memory(&self) -> AccountMemory {
        let tier = self.packed.as_deref();
        let decoded_bytes = tier.map_or(0, |tier| tier.decoded_bytes.load(Ordering::Relaxed));
        AccountMemory {
            retained_bytes: self.usage.swept_bytes,
            added_bytes: self.usage.added_bytes + decoded_bytes,
            packed_bytes: tier.map_or(0, |tier| tier.accounts.page_bytes),
        }
    }

    /// Returns the number of accounts that have a slot, or had one before they left.
    pub fn count_slots(&self) -> usize {
        self.slots.count_slots()
    }

    /// Returns whether the state of an account may be on disk.
    #[inline]
    pub fn has_packed_pages(&self) -> bool {
        self.packed.is_some()
    }

    /// Returns whether the table is large enough to be packed.
    pub fn is_packable(&self) -> bool {
        let min_slot_bytes = self.count_slots() * size_of::<Slot>();
        let byte_count = (self.usage.swept_bytes + self.usage.added_bytes).max(min_slot_bytes);
        self.has_packed_pages() || byte_count >= self.usage.packing_threshold_bytes
    }

    pub(crate) fn set_packing_threshold(&mut self, byte_count: usize) {
        self.usage.packing_threshold_bytes = byte_count;
    }

    /// Makes later packed pages omit the states, and read them from `source`.
    pub(crate) fn set_state_source(&mut self, source: Arc<dyn StateSource>) {
        self.state_source = Some(source);
    }

    /// Counts a write of `entry_bytes`, which has changed the memory of a state between these two sizes.
    pub(crate) fn count_entry_write(&mut self, entry_bytes: usize, [previous, next]: [usize; 2]) {
        // An overwrite leaves dead bytes in a blob, which only the next packing compacts.
        self.usage.add_bytes(next + entry_bytes / 8);
        self.usage.remove_bytes(previous);
    }

    /// Makes the table able to adopt the result of a later [`pack`](Self::pack).
    pub(crate) fn prepare_packing(&mut self) {
        self.packed.get_or_insert_default();
    }

    /// Packs all accounts. It takes time in proportion to the pages that have changed, and may read
    /// blobs. With `compacts_blobs`, it also moves the states out of mostly dead ones.
    pub fn pack(&self, compacts_blobs: bool) -> Result<PackedAccounts, BlobError> {
        let no_accounts = PackedAccounts::default();
        let previous = self.get_packed().map_or(&no_accounts, Arc::as_ref);
        let slots = self.slots.list_slots();
        let mut changes = Vec::from_iter(slots.filter(|slot| !previous.reflects_slot(slot)));
        changes.sort_unstable_by_key(|slot| slot.id);
        let options = (self.usage.packing_threshold_bytes, compacts_blobs);
        let source = self.state_source.clone();
        Packer::merge_changes(previous, &changes, self.generation, options, source)
    }

    /// Uses `accounts`, and starts a sweep. They must result from this table or, for a leader's, from its
    /// committed one. Unless the sweep `evicts_accounts`, it only frees the slots of those that left.
    pub(crate) fn adopt_packed(
        &mut self,
        accounts: &Arc<PackedAccounts>,
        evicts_accounts: bool,
        evicted: &mut EvictedAccounts,
    ) {
        let tier = self.packed.get_or_insert_default();
        if accounts.generation <= self.usage.untracked_removal_generation
            || accounts.generation < tier.accounts.generation
        {
            return;
        }
        assert!(
            accounts.generation <= self.generation,
            "packed generation {} is ahead of table generation {}",
            accounts.generation,
            self.generation
        );
        // The decoded accounts have no slot, so they equal their rows in both generations.
        let previous_accounts = std::mem::replace(&mut tier.accounts, accounts.clone());
        evicted.tiers.push(PackedTier {
            accounts: previous_accounts,
            ..PackedTier::default()
        });
        tier.sweep = Some(Sweep {
            next_page_index: 0,
            evicts_accounts,
            decoded_count: tier.decoded_accounts.len(),
            retained_bytes: 0,
        });
        self.usage.swept_bytes += std::mem::take(&mut self.usage.added_bytes);
    }

    /// Returns whether [`sweep_slots`](Self::sweep_slots) has work.
    pub fn is_sweeping(&self) -> bool {
        (self.packed.as_ref()).is_some_and(|tier| tier.sweep.is_some())
    }

    /// Continues the sweep for about `slot_count` slots, and returns how many it has visited.
    pub(crate) fn sweep_slots(
        &mut self,
        slot_count: usize,
        evicted: &mut EvictedAccounts,
    ) -> usize {
        let Some(tier) = &mut self.packed else {
            return 0;
        };
        let Some(sweep) = &mut tier.sweep else {
            return 0;
        };
        let (mut visited_count, start) = (0, evicted.slots.len());
        while sweep.next_page_index < self.slots.count_pages() && visited_count < slot_count {
            let is_evicted = |slot: &Slot| {
                visited_count += 1;
                let is_idle = !slot.is_used.swap(false, Ordering::Relaxed) && sweep.evicts_accounts;
                let is_evicted = (is_idle || slot.is_removed) && tier.accounts.reflects_slot(slot);
                if !is_evicted {
                    sweep.retained_bytes += slot.estimate_memory();
                }
                is_evicted
            };
            (self.slots).extract_slots(sweep.next_page_index, is_evicted, &mut evicted.slots);
            sweep.next_page_index += 1;
        }
        for slot in &evicted.slots[start..] {
            debug_assert!(tier.accounts.has_equal_row(slot), "account {}", slot.id);
            self.inserted_ids.remove(slot.id);
        }
        // Each step of the remaining phases costs as much as visiting several slots.
        let mut step_count = slot_count.saturating_sub(visited_count) / 8;
        if sweep.next_page_index < self.slots.count_pages() || step_count == 0 {
            return slot_count.max(visited_count);
        }
        // A decoded account whose state was loaded has been used, so it gets a slot.
        let decoded_accounts = tier.decoded_accounts.as_mut();
        let decoded_count = sweep.decoded_count.min(step_count);
        sweep.decoded_count -= decoded_count;
        step_count -= decoded_count;
        for (id, account) in decoded_accounts.extract_if(|_, _| true).take(decoded_count) {
            *tier.decoded_bytes.get_mut() -=
                DECODED_ACCOUNT_BYTES + account.state.estimate_loaded_memory();
            if account.state.is_loaded() && !account.state.is_empty() {
                let (page, _) = tier.accounts.find_row(id).expect("it was decoded");
                let mut slot = create_slot(id, *account, UNCHANGED, page.arrival_version);
                *slot.is_used.get_mut() = false;
                sweep.retained_bytes += slot.estimate_memory();
                self.slots.insert(slot);
            }
        }
        while step_count > 0 && self.slots.remove_sparse_page() {
            step_count -= 1;
        }
        sweep.next_page_index = usize::MAX;
        if step_count > 0 {
            decoded_accounts.shrink_to(4 * decoded_accounts.len());
            self.usage.swept_bytes = sweep.retained_bytes;
            tier.sweep = None;
        }
        slot_count - 8 * step_count
    }

    /// Returns the accounts that `packed`, which results from this table, leaves out.
    pub(crate) fn load_oversized(
        &self,
        packed: &PackedAccounts,
    ) -> Result<Vec<(AccountId, &Account)>, BlobError> {
        let accounts = packed.oversized_ids.iter().map(|id| (*id, &self[id]));
        (accounts.map(|pair| pair.1.state.load().map(|_| pair))).collect()
    }

    /// Loads the states of the accounts that have a slot.
    pub(crate) fn load_states(&self) -> Result<(), BlobError> {
        (self.slots.list_slots()).try_for_each(|slot| slot.account.state.load().map(drop))
    }

    /// Adds the packed accounts of a snapshot to this table, which holds its oversized ones.
    pub(crate) fn load_packed(
        &mut self,
        layout: BlobLayout,
        blobs: &[Blob],
    ) -> Result<(), DecodeError> {
        let oversized_ids = self.keys().copied().collect();
        let (generation, source) = (self.generation, self.state_source.clone());
        let accounts =
            PackedAccounts::decode_blobs(layout, blobs, generation, oversized_ids, source)?;
        let row_counts = accounts.pages.iter().map(|page| page.get_ids().len());
        self.account_count += row_counts.sum::<usize>();
        self.packed.get_or_insert_default().accounts = accounts.into();
        Ok(())
    }
}

impl PackedAccounts {
    /// Returns whether the row of `slot`, or the lack of one, reflects its latest write.
    fn reflects_slot(&self, slot: &Slot) -> bool {
        slot.generation < self.generation && self.oversized_ids.binary_search(&slot.id).is_err()
    }

    fn has_equal_row(&self, slot: &Slot) -> bool {
        let account = (self.find_row(slot.id)).map(|(_, row)| self.decode_account(slot.id, row));
        let [packed_parts, slot_parts] = [account.as_ref(), slot.get_account()].map(|account| {
            let account = account?;
            let state_bytes = account.state.measure_bytes();
            Some((&account.balances, &account.offers, state_bytes))
        });
        packed_parts == slot_parts
    }
}
