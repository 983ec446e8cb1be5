//! The decoded accounts of a table: a hash table whose clones share their pages.
//!
//! Invariant: the hash of an ID and the page count select its page (linear hashing). The table grows
//! and shrinks by one page at a time, so no call takes time in proportion to the accounts.

use std::sync::atomic::{AtomicBool, Ordering};

use hashbrown::HashTable;
use triomphe::Arc;
use zinc_flux_prefetch::prefetch_small_struct;

use crate::{Account, AccountId};

/// The mean number of slots per page. The first write to a page after a clone copies it.
const MEAN_PAGE_LENGTH: usize = 64;

/// The generation of a slot that equals its packed row.
pub(super) const UNCHANGED: u64 = 0;

/// The fields that a balance write uses come first.
#[repr(C, align(64))]
pub(super) struct Slot {
    pub id: AccountId,
    /// The table's generation at the latest write, or [`UNCHANGED`].
    pub generation: u64,
    /// Whether the slot hides the packed row of an account that has left. Its account is then empty.
    pub is_removed: bool,
    /// Whether the account was used since the previous sweep.
    pub is_used: AtomicBool,
    /// The size of the account's received offers, which lets a limit check take constant time.
    pub received_offer_bytes: u32,
    pub account: Account,
    /// A pointer version since which the account has not left. Snapshots omit it.
    pub arrival_version: u64,
}

impl Slot {
    /// Returns the account unless it has left.
    #[inline]
    pub fn get_account(&self) -> Option<&Account> {
        (!self.is_removed).then_some(&self.account)
    }

    #[inline]
    pub fn mark_used(&self) {
        if !self.is_used.load(Ordering::Relaxed) {
            self.is_used.store(true, Ordering::Relaxed);
        }
    }

    /// Returns the approximate memory of the slot and its account.
    pub fn estimate_memory(&self) -> usize {
        2 * size_of::<Self>()
            + self.account.balances.len() * size_of::<(u64, u64)>()
            + self.account.state.estimate_memory()
            + self.received_offer_bytes as usize
    }
}

impl Clone for Slot {
    fn clone(&self) -> Self {
        Self {
            is_used: self.is_used.load(Ordering::Relaxed).into(),
            account: self.account.clone(),
            ..*self
        }
    }
}

#[inline]
fn hash_id(id: AccountId) -> u64 {
    let product = u128::from(id.0 ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

fn hash_slot(slot: &Slot) -> u64 {
    hash_id(slot.id)
}

/// A page uses the lowest and the highest bits of `hash`, and this function those between.
#[inline]
fn select_page(hash: u64, page_count: usize) -> usize {
    let mask = usize::MAX >> (page_count | 1).leading_zeros();
    let index = (hash >> 24) as usize & mask;
    // A mispredicted branch would keep the cache misses of consecutive lookups from overlapping.
    std::hint::select_unpredictable(index < page_count, index, index & (mask >> 1))
}

/// Returns the page from which the one at `index`, which is not 0, was split.
fn get_parent_page(index: usize) -> usize {
    index - (1 << index.ilog2())
}

#[derive(Clone, Default)]
pub(super) struct SlotTable {
    pages: Vec<Arc<HashTable<Slot>>>,
    slot_count: usize,
}

impl SlotTable {
    pub fn count_slots(&self) -> usize {
        self.slot_count
    }

    pub fn count_pages(&self) -> usize {
        self.pages.len()
    }

    #[inline]
    pub fn get(&self, id: AccountId) -> Option<&Slot> {
        let hash = hash_id(id);
        let page = self.pages.get(select_page(hash, self.pages.len()))?;
        page.find(hash, |slot| slot.id == id)
    }

    /// Starts loading the slots that are most likely those of `ids`. Each pass follows one more pointer
    /// for all of them, so that their cache misses overlap.
    #[inline]
    pub fn prefetch_slots(&self, ids: impl Iterator<Item = AccountId> + Clone) {
        let pages = ids
            .map(hash_id)
            .filter_map(|hash| Some((hash, self.pages.get(select_page(hash, self.pages.len()))?)));
        (pages.clone()).for_each(|(_, page)| prefetch_small_struct::<HashTable<Slot>>(page));
        for (hash, page) in pages {
            page.iter_hash(hash).next().map(prefetch_small_struct);
        }
    }

    #[inline]
    pub fn get_mut(&mut self, id: AccountId) -> Option<&mut Slot> {
        let hash = hash_id(id);
        let page_index = select_page(hash, self.pages.len());
        Arc::make_mut(self.pages.get_mut(page_index)?).find_mut(hash, |slot| slot.id == id)
    }

    /// Iterates in no particular order.
    pub fn list_slots(&self) -> impl Iterator<Item = &Slot> {
        self.pages.iter().flat_map(|page| page.iter())
    }

    /// Inserts `slot`, whose ID the table must lack.
    pub fn insert(&mut self, slot: Slot) -> &mut Slot {
        if self.slot_count >= self.pages.len() * MEAN_PAGE_LENGTH {
            self.add_page();
        }
        self.slot_count += 1;
        let hash = hash_slot(&slot);
        let page_index = select_page(hash, self.pages.len());
        let page = Arc::make_mut(&mut self.pages[page_index]);
        page.insert_unique(hash, slot, hash_slot).into_mut()
    }

    pub fn remove(&mut self, id: AccountId) -> Option<Slot> {
        let hash = hash_id(id);
        let page_index = select_page(hash, self.pages.len());
        let page = Arc::make_mut(self.pages.get_mut(page_index)?);
        let (slot, _) = page.find_entry(hash, |slot| slot.id == id).ok()?.remove();
        self.slot_count -= 1;
        self.remove_sparse_page();
        Some(slot)
    }

    /// Moves the slots of the page at `page_index` that `is_selected` accepts to `removed_slots`.
    pub fn extract_slots(
        &mut self,
        page_index: usize,
        mut is_selected: impl FnMut(&Slot) -> bool,
        removed_slots: &mut Vec<Slot>,
    ) {
        let (page, start) = (
            Arc::make_mut(&mut self.pages[page_index]),
            removed_slots.len(),
        );
        removed_slots.extend(page.extract_if(|slot| is_selected(slot)));
        page.shrink_to(2 * page.len(), hash_slot);
        self.slot_count -= removed_slots.len() - start;
    }

    fn add_page(&mut self) {
        let (index, mut page) = (self.pages.len(), HashTable::new());
        if index > 0 {
            let parent = Arc::make_mut(&mut self.pages[get_parent_page(index)]);
            page.reserve(parent.len() / 2, hash_slot);
            for slot in parent.extract_if(|slot| select_page(hash_slot(slot), index + 1) == index) {
                page.insert_unique(hash_slot(&slot), slot, hash_slot);
            }
            parent.shrink_to_fit(hash_slot);
        }
        self.pages.push(Arc::new(page));
    }

    /// Merges the last page into its parent if the pages are mostly empty. Returns whether it did.
    pub fn remove_sparse_page(&mut self) -> bool {
        let Some(index) = (self.pages.len().checked_sub(1))
            .filter(|index| self.slot_count <= index * MEAN_PAGE_LENGTH / 4)
        else {
            return false;
        };
        for slot in Arc::unwrap_or_clone(self.pages.remove(index)) {
            let parent = Arc::make_mut(&mut self.pages[get_parent_page(index)]);
            parent.insert_unique(hash_slot(&slot), slot, hash_slot);
        }
        true
    }
}
