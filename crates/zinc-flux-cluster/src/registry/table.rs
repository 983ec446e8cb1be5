//! The entries of a shard, in pages of consecutive IDs. See `journal/registry-size.md`.
//!
//! Invariant: a page's packed entries are rewritten only after a sixteenth of them have changed, and
//! a clone shares them. A snapshot therefore costs a reference per page, and repeats most blobs of the
//! previous one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_blob::Blob;
use zinc_flux_ledger::AccountId;

use super::packed_entries::{PackedEntries, Row, to_entry, to_row};
use crate::message::RegistryEntry;

const MAX_PAGE_ENTRY_COUNT: usize = 4096;
/// A page is rewritten once its changes exceed this count by a sixteenth of its entries.
const MIN_CHANGE_COUNT: usize = 8;

/// In ascending order. `None` removes the packed entry.
type Changes = Vec<(AccountId, Option<RegistryEntry>)>;

#[derive(Clone, Default)]
struct Page {
    entries: Arc<PackedEntries>,
    changes: Arc<Changes>,
}

impl Page {
    fn find_change(&self, account: AccountId) -> Result<usize, usize> {
        self.changes
            .binary_search_by_key(&account, |change| change.0)
    }

    /// Returns the entries with the changes, in ascending order.
    fn collect_rows(&self) -> Vec<Row> {
        let mut rows = Vec::with_capacity(self.entries.count_rows() + self.changes.len());
        let mut packed_rows = self.entries.list_rows().peekable();
        for &(account, entry) in self.changes.iter() {
            while let Some(row) = packed_rows.next_if(|row| row[0] < account.0) {
                rows.push(row);
            }
            packed_rows.next_if(|row| row[0] == account.0);
            rows.extend(entry.map(|entry| to_row(account, entry)));
        }
        rows.extend(packed_rows);
        rows
    }
}

/// The part of a table that is not in blobs.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredTable {
    entry_count: usize,
    /// The first ID of each page, whether it has a blob, and its changes.
    pages: Vec<(AccountId, bool, Changes)>,
}

#[derive(Clone)]
pub(super) struct EntryTable {
    /// The lowest ID that each page covers. The first is 0.
    first_ids: Vec<AccountId>,
    pages: Vec<Page>,
    entry_count: usize,
}

impl Default for EntryTable {
    fn default() -> Self {
        Self {
            first_ids: vec![AccountId(0)],
            pages: vec![Page::default()],
            entry_count: 0,
        }
    }
}

impl EntryTable {
    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    fn find_page(&self, account: AccountId) -> usize {
        self.first_ids.partition_point(|&id| id <= account) - 1
    }

    pub fn find_entry(&self, account: AccountId) -> Option<RegistryEntry> {
        let page = &self.pages[self.find_page(account)];
        match page.find_change(account) {
            Ok(index) => page.changes[index].1,
            Err(_) => page.entries.find_entry(account),
        }
    }

    /// Iterates over the entries from `first_account` on, in ascending order.
    pub fn iter_entries(
        &self,
        first_account: AccountId,
    ) -> impl Iterator<Item = (AccountId, RegistryEntry)> {
        (self.pages[self.find_page(first_account)..].iter())
            .flat_map(Page::collect_rows)
            .skip_while(move |row| row[0] < first_account.0)
            .map(|row| (AccountId(row[0]), to_entry(row)))
    }

    /// Replaces the entry of `account` by the result of `update`, which gets the current one.
    pub fn update_entry(
        &mut self,
        account: AccountId,
        update: impl FnOnce(Option<RegistryEntry>) -> Option<RegistryEntry>,
    ) {
        let page_index = self.find_page(account);
        let page = &mut self.pages[page_index];
        let position = page.find_change(account);
        let previous = match position {
            Ok(index) => page.changes[index].1,
            Err(_) => page.entries.find_entry(account),
        };
        let entry = update(previous);
        if entry == previous {
            return;
        }
        self.entry_count = (self.entry_count + usize::from(entry.is_some()))
            .saturating_sub(usize::from(previous.is_some()));
        let changes = Arc::make_mut(&mut page.changes);
        match position {
            Ok(index) => changes[index].1 = entry,
            Err(index) => {
                if changes.len() == changes.capacity() {
                    changes.reserve_exact(MIN_CHANGE_COUNT + changes.len() / 4);
                }
                changes.insert(index, (account, entry));
            }
        }
        if changes.len() > MIN_CHANGE_COUNT + page.entries.count_rows() / 16 {
            self.rewrite_page(page_index);
        }
    }

    /// Packs the changes of a page. It splits a full page, and drops an empty one.
    fn rewrite_page(&mut self, page_index: usize) {
        let rows = std::mem::take(&mut self.pages[page_index]).collect_rows();
        let build_page = |rows| Page {
            entries: Arc::new(PackedEntries::from_rows(rows)),
            changes: Arc::default(),
        };
        if rows.is_empty() && page_index > 0 {
            self.first_ids.remove(page_index);
            self.pages.remove(page_index);
        } else if rows.len() > MAX_PAGE_ENTRY_COUNT {
            let (lower_rows, upper_rows) = rows.split_at(rows.len() / 2);
            self.pages[page_index] = build_page(lower_rows);
            self.pages.insert(page_index + 1, build_page(upper_rows));
            (self.first_ids).insert(page_index + 1, AccountId(upper_rows[0][0]));
        } else {
            self.pages[page_index] = build_page(&rows);
        }
    }

    /// It hashes the pages that no earlier snapshot has included.
    pub fn encode_table(&self) -> (StoredTable, Vec<Blob>) {
        let mut blobs = Vec::new();
        let pages = self
            .first_ids
            .iter()
            .zip(&self.pages)
            .map(|(&first_id, page)| {
                let has_blob = page
                    .entries
                    .to_blob()
                    .map(|blob| blobs.push(blob))
                    .is_some();
                (first_id, has_blob, Changes::clone(&page.changes))
            });
        let table = StoredTable {
            entry_count: self.entry_count,
            pages: pages.collect(),
        };
        (table, blobs)
    }

    /// It reads `blobs`, which may wait for a disk.
    pub fn decode_table(table: StoredTable, blobs: Vec<Blob>) -> Result<Self, String> {
        let first_ids = Vec::from_iter(table.pages.iter().map(|page| page.0));
        if first_ids.first() != Some(&AccountId(0)) || !first_ids.is_sorted() {
            return Err("the first IDs of the pages do not ascend from 0".to_owned());
        }
        let mut blobs = blobs.into_iter();
        let pages = table.pages.into_iter().map(|(_, has_blob, changes)| {
            let entries = match has_blob {
                true => PackedEntries::from_blob(blobs.next().ok_or("a page lacks its blob")?)?,
                false => PackedEntries::default(),
            };
            let (entries, changes) = (entries.into(), changes.into());
            Ok(Page { entries, changes })
        });
        Ok(Self {
            first_ids,
            pages: pages.collect::<Result<_, String>>()?,
            entry_count: table.entry_count,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;
    use zinc_flux_ledger::{AccountPointer, RegionId};
    use zinc_flux_replication::LogId;

    use super::*;

    fn draw_integer(rng: &mut Rng, bit_count: u32) -> u64 {
        rng.u64(..) >> (u64::BITS - bit_count)
    }

    fn draw_entry(rng: &mut Rng, bit_count: u32) -> RegistryEntry {
        let region = RegionId(draw_integer(rng, bit_count.min(32)) as u32);
        let [version, term, index] = [(); 3].map(|()| draw_integer(rng, bit_count).max(1));
        RegistryEntry {
            pointer: AccountPointer { region, version },
            grant: rng.bool().then_some(LogId { term, index }),
        }
    }

    fn reload_table(table: &EntryTable) -> EntryTable {
        let (stored_table, blobs) = table.encode_table();
        EntryTable::decode_table(stored_table, blobs).unwrap()
    }

    #[test]
    fn table_matches_a_btree_map_while_it_grows_shrinks_and_reloads() {
        let mut rng = Rng::with_seed(1);
        for bit_count in [1, 9, 15, 33, 64] {
            let (mut table, mut expected) = (EntryTable::default(), BTreeMap::new());
            for step in 0..60_000 {
                let mut account = AccountId(draw_integer(&mut rng, bit_count));
                let entry = (rng.u32(..50_000) > step).then(|| draw_entry(&mut rng, bit_count));
                if entry.is_none() {
                    account = expected
                        .range(account..)
                        .next()
                        .map_or(account, |(&id, _)| id);
                }
                let previous = match entry {
                    Some(entry) => expected.insert(account, entry),
                    None => expected.remove(&account),
                };
                let clone = (step % 5000 == 0).then(|| table.clone());
                table.update_entry(account, |current| {
                    assert_eq!(current, previous, "bit_count {bit_count}, step {step}");
                    entry
                });
                assert_eq!(table.count_entries(), expected.len());
                if let Some(clone) = clone {
                    assert_eq!(clone.find_entry(account), previous);
                    table = reload_table(&table);
                    for (&account, &entry) in &expected {
                        assert_eq!(table.find_entry(account), Some(entry));
                    }
                }
            }
        }
    }

    #[test]
    fn entries_are_compact_and_few_changes_rewrite_few_blobs() {
        let (mut rng, mut table) = (Rng::with_seed(2), EntryTable::default());
        let accounts = Vec::from_iter((0..200_000).map(|_| AccountId(rng.u64(..))));
        for &account in &accounts {
            table.update_entry(account, |_| Some(draw_entry(&mut rng, 16)));
        }
        let (_, blobs) = table.encode_table();
        assert!(blobs.iter().map(Blob::len).sum::<usize>() <= 16 * accounts.len());
        for &account in &accounts[..1000] {
            table.update_entry(account, |_| Some(draw_entry(&mut rng, 16)));
        }
        let (_, later_blobs) = table.encode_table();
        let new_count = later_blobs
            .iter()
            .filter(|blob| !blobs.contains(blob))
            .count();
        assert!(
            new_count < blobs.len() / 4,
            "{new_count} of {}",
            blobs.len()
        );
    }

    #[test]
    fn damaged_page_is_refused_or_usable() {
        let mut rng = Rng::with_seed(3);
        let rows = (0..20).map(|id| to_row(AccountId(id), draw_entry(&mut rng, 12)));
        let blob = PackedEntries::from_rows(&Vec::from_iter(rows)).to_blob();
        let (encoding, mut refused_count) = (blob.unwrap().read().unwrap(), 0);
        for _ in 0..5000 {
            let mut damaged = encoding.to_vec();
            damaged[rng.usize(..60)] = rng.u8(..);
            damaged.truncate(rng.usize(..8 * encoding.len()));
            match PackedEntries::from_blob(Blob::new(damaged.into())) {
                Ok(entries) => {
                    assert_eq!(entries.list_rows().count(), 20);
                    entries.find_entry(AccountId(rng.u64(..25)));
                }
                Err(_) => refused_count += 1,
            }
        }
        assert!((1..5000).contains(&refused_count));
    }
}
