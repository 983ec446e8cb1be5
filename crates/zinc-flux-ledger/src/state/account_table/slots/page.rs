//! One page of slots, with an open-addressed index.
//!
//! Invariant: each slot has one entry, at or after the home of its hash with no empty entry between.
//! The entry's address follows from the hash, so unlike a group of `hashbrown` it can be prefetched.

use zinc_flux_prefetch::{prefetch_item, prefetch_small_struct};

use super::{Slot, hash_slot};
use crate::AccountId;

/// A full page grows by about this many slots.
const SLOT_GROWTH_COUNT: usize = 16;
/// An entry holds the low half of a hash, this flag, and one more than the index of its slot.
const REMOVED_FLAG: u64 = 1 << 31;
const EMPTY: u64 = 0;

#[derive(Clone)]
pub(super) struct Page {
    /// Their number is a power of two, and at least half of them are empty.
    entries: Box<[u64]>,
    slots: Vec<Slot>,
}

fn create_entry(slot: &Slot, index: usize) -> u64 {
    hash_slot(slot) << 32 | (u64::from(slot.is_removed) * REMOVED_FLAG) | (index as u64 + 1)
}

#[inline(always)]
fn get_slot_index(entry: u64) -> usize {
    (entry % REMOVED_FLAG) as usize - 1
}

impl Page {
    pub fn from_slots(mut slots: Vec<Slot>) -> Self {
        slots.shrink_to(slots.len() + SLOT_GROWTH_COUNT);
        let entries = vec![EMPTY; (2 * slots.len()).next_power_of_two()].into();
        let mut page = Self { entries, slots };
        (0..page.slots.len())
            .for_each(|index| page.insert_entry(create_entry(&page.slots[index], index)));
        page
    }

    pub fn get_slots(&self) -> &[Slot] {
        &self.slots
    }

    pub fn into_slots(self) -> Vec<Slot> {
        self.slots
    }

    #[inline(always)]
    fn wrap_position(&self, position: u64) -> usize {
        position as usize & (self.entries.len() - 1)
    }

    /// Returns the position of the first entry with `hash` whose slot index `is_match` accepts.
    #[inline(always)]
    fn find_position(&self, hash: u64, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let mut position = self.wrap_position(hash);
        loop {
            match self.entries[position] {
                EMPTY => return None,
                entry if (entry >> 32) as u32 == hash as u32 && is_match(get_slot_index(entry)) => {
                    return Some(position);
                }
                _ => position = self.wrap_position(position as u64 + 1),
            }
        }
    }

    #[inline(always)]
    fn find_index(&self, hash: u64, id: AccountId) -> Option<usize> {
        let position = self.find_position(hash, |index| self.slots[index].id == id)?;
        Some(get_slot_index(self.entries[position]))
    }

    #[inline(always)]
    pub fn get(&self, hash: u64, id: AccountId) -> Option<&Slot> {
        Some(&self.slots[self.find_index(hash, id)?])
    }

    #[inline(always)]
    pub fn get_mut(&mut self, hash: u64, id: AccountId) -> Option<&mut Slot> {
        let index = self.find_index(hash, id)?;
        Some(&mut self.slots[index])
    }

    /// Returns whether the first slot with `hash` is removed, without reading it.
    #[inline(always)]
    pub fn is_hash_removed(&self, hash: u64) -> Option<bool> {
        Some(self.entries[self.find_position(hash, |_| true)?] & REMOVED_FLAG != 0)
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, hash: u64) {
        prefetch_item(&self.entries[self.wrap_position(hash)]);
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, hash: u64) {
        if let Some(position) = self.find_position(hash, |_| true) {
            prefetch_small_struct(&self.slots[get_slot_index(self.entries[position])]);
        }
    }

    fn insert_entry(&mut self, entry: u64) {
        let mut position = self.wrap_position(entry >> 32);
        while self.entries[position] != EMPTY {
            position = self.wrap_position(position as u64 + 1);
        }
        self.entries[position] = entry;
    }

    /// Empties the entry at `gap`, and moves later entries that their searches would otherwise miss.
    fn remove_entry(&mut self, mut gap: usize) {
        let mut position = gap;
        loop {
            position = self.wrap_position(position as u64 + 1);
            let entry = self.entries[position];
            if entry == EMPTY {
                break;
            }
            let measure_distance =
                |start: u64| self.wrap_position((position as u64).wrapping_sub(start));
            if measure_distance(entry >> 32) >= measure_distance(gap as u64) {
                (self.entries[gap], gap) = (entry, position);
            }
        }
        self.entries[gap] = EMPTY;
    }

    /// Inserts `slot`, whose ID the page must lack.
    pub fn insert(&mut self, slot: Slot) -> &mut Slot {
        let index = self.slots.len();
        if 2 * (index + 1) > self.entries.len() {
            let new_entries = vec![EMPTY; 2 * self.entries.len()].into();
            let entries = std::mem::replace(&mut self.entries, new_entries).into_iter();
            (entries.filter(|&entry| entry != EMPTY)).for_each(|entry| self.insert_entry(entry));
        }
        self.insert_entry(create_entry(&slot, index));
        if index == self.slots.capacity() {
            (self.slots).reserve_exact(SLOT_GROWTH_COUNT.min(index + 1).max(index / 4));
        }
        self.slots.push(slot);
        &mut self.slots[index]
    }

    pub fn remove(&mut self, hash: u64, id: AccountId) -> Option<Slot> {
        let position = self.find_position(hash, |index| self.slots[index].id == id)?;
        let index = get_slot_index(self.entries[position]);
        self.remove_entry(position);
        let slot = self.slots.swap_remove(index);
        if let Some(moved_slot) = self.slots.get(index) {
            let position =
                self.find_position(hash_slot(moved_slot), |index| index == self.slots.len());
            self.entries[position.expect("each slot has an entry")] =
                create_entry(moved_slot, index);
        }
        Some(slot)
    }

    /// Moves the slots that `is_selected` accepts to `removed_slots`.
    pub fn extract_slots(
        &mut self,
        mut is_selected: impl FnMut(&Slot) -> bool,
        removed_slots: &mut Vec<Slot>,
    ) {
        let slot_count = self.slots.len();
        removed_slots.extend(self.slots.extract_if(.., |slot| is_selected(slot)));
        if self.slots.len() < slot_count {
            *self = Self::from_slots(std::mem::take(&mut self.slots));
        }
    }
}
