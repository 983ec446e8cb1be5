//! The decoded accounts of a table: a hash table whose clones share their pages.
//!
//! Invariant: the hash of an ID and the page count select its page (linear hashing). The table grows
//! and shrinks by one page at a time, so no call takes time in proportion to the accounts.

mod page;

use std::sync::atomic::{AtomicBool, Ordering};

use page::Page;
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

/// A page uses the low half of `hash`, and this function the high one.
#[inline]
fn select_page(hash: u64, page_count: usize) -> usize {
    let mask = usize::MAX >> (page_count | 1).leading_zeros();
    let index = (hash >> 32) as usize & mask;
    // A mispredicted branch would keep the cache misses of consecutive lookups from overlapping.
    std::hint::select_unpredictable(index < page_count, index, index & (mask >> 1))
}

/// Returns the page from which the one at `index`, which is not 0, was split.
fn get_parent_page(index: usize) -> usize {
    index - (1 << index.ilog2())
}

#[derive(Clone, Default)]
pub(super) struct SlotTable {
    pages: Vec<Arc<Page>>,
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
        page.get(hash, id)
    }

    /// Starts loading the index entries of `ids`, and returns the hash and the page of each. Each pass
    /// follows one more pointer for all of them, so that their cache misses overlap.
    #[inline]
    fn prefetch_entries<Ids: Iterator<Item = AccountId> + Clone>(
        &self,
        ids: Ids,
    ) -> impl Iterator<Item = Option<(u64, &Page)>> + use<'_, Ids> {
        let pages = ids.map(hash_id).map(|hash| {
            Some((
                hash,
                &**self.pages.get(select_page(hash, self.pages.len()))?,
            ))
        });
        for page in pages.clone() {
            page.inspect(|(_, page)| prefetch_small_struct::<Page>(page));
        }
        for page in pages.clone() {
            page.inspect(|(hash, page)| page.prefetch_entry(*hash));
        }
        pages
    }

    /// Starts loading the slots that are most likely those of `ids`.
    #[inline]
    pub fn prefetch_slots(&self, ids: impl Iterator<Item = AccountId> + Clone) {
        for page in self.prefetch_entries(ids) {
            page.inspect(|(hash, page)| page.prefetch_slot(*hash));
        }
    }

    /// Returns for each of `ids` whether its slot is removed, if it has one. It compares only hashes.
    #[inline]
    pub fn estimate_removals<Ids: Iterator<Item = AccountId> + Clone>(
        &self,
        ids: Ids,
    ) -> impl Iterator<Item = Option<bool>> + use<'_, Ids> {
        (self.prefetch_entries(ids))
            .map(|page| page.and_then(|(hash, page)| page.is_hash_removed(hash)))
    }

    #[inline]
    pub fn get_mut(&mut self, id: AccountId) -> Option<&mut Slot> {
        let hash = hash_id(id);
        let page_index = select_page(hash, self.pages.len());
        Arc::make_mut(self.pages.get_mut(page_index)?).get_mut(hash, id)
    }

    /// Iterates in no particular order.
    pub fn list_slots(&self) -> impl Iterator<Item = &Slot> {
        self.pages.iter().flat_map(|page| page.get_slots())
    }

    /// Inserts `slot`, whose ID the table must lack.
    pub fn insert(&mut self, slot: Slot) -> &mut Slot {
        if self.slot_count >= self.pages.len() * MEAN_PAGE_LENGTH {
            self.add_page();
        }
        self.slot_count += 1;
        let hash = hash_slot(&slot);
        let page_index = select_page(hash, self.pages.len());
        Arc::make_mut(&mut self.pages[page_index]).insert(slot)
    }

    pub fn remove(&mut self, id: AccountId) -> Option<Slot> {
        let hash = hash_id(id);
        let page_index = select_page(hash, self.pages.len());
        let page = Arc::make_mut(self.pages.get_mut(page_index)?);
        let slot = page.remove(hash, id)?;
        self.slot_count -= 1;
        self.remove_sparse_page();
        Some(slot)
    }

    /// Moves the slots of the page at `page_index` that `is_selected` accepts to `removed_slots`.
    pub fn extract_slots(
        &mut self,
        page_index: usize,
        is_selected: impl FnMut(&Slot) -> bool,
        removed_slots: &mut Vec<Slot>,
    ) {
        let (page, start) = (
            Arc::make_mut(&mut self.pages[page_index]),
            removed_slots.len(),
        );
        page.extract_slots(is_selected, removed_slots);
        self.slot_count -= removed_slots.len() - start;
    }

    fn add_page(&mut self) {
        let (index, mut slots) = (self.pages.len(), Vec::new());
        if index > 0 {
            let is_moved = |slot: &Slot| select_page(hash_slot(slot), index + 1) == index;
            Arc::make_mut(&mut self.pages[get_parent_page(index)])
                .extract_slots(is_moved, &mut slots);
        }
        self.pages.push(Arc::new(Page::from_slots(slots)));
    }

    /// Merges the last page into its parent if the pages are mostly empty. Returns whether it did.
    pub fn remove_sparse_page(&mut self) -> bool {
        let Some(index) = (self.pages.len().checked_sub(1))
            .filter(|index| self.slot_count <= index * MEAN_PAGE_LENGTH / 4)
        else {
            return false;
        };
        for slot in Arc::unwrap_or_clone(self.pages.remove(index)).into_slots() {
            let parent = Arc::make_mut(&mut self.pages[get_parent_page(index)]);
            parent.insert(slot);
        }
        true
    }
}
