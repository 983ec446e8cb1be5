//! Merges the changed accounts of a table into its packed pages.
//!
//! Invariant: it writes only the pages that change, the states that no blob holds, and the live states
//! of mostly dead blobs. It changes nothing that a reader of the table can observe.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zinc_flux_blob::{Blob, BlobError, BlobId, MAX_BLOB_BYTES};

use super::packed::{PackedAccounts, StateBlob};
use super::page::{Page, PageBuilder};
use super::row::{RowTail, StateLocation, encode_offers, read_valid_row, write_row};
use super::slots::Slot;
use super::state::{AccountState, Extent};
use crate::codec::write_value;
use crate::{AccountId, Balances, StateSource};

/// An account with larger offers or a larger state, which only merges produce, is not packed.
const MAX_PACKED_PART_BYTES: usize = MAX_BLOB_BYTES / 2;
const MAX_TARGET_BLOB_BYTES: usize = 256 << 10;
const MAX_TARGET_ROW_COUNT: usize = 1024;
/// One call compacts this many blobs, which it holds in memory, or four times as many as it fills.
const MIN_COMPACTED_BLOB_COUNT: usize = 128;

/// Appends states to new blobs, and tracks how much of each blob is live.
struct StateWriter<'a> {
    blobs: Vec<Option<StateBlob>>,
    indexes: FxHashMap<BlobId, usize>,
    /// The gaps in `blobs` that no blob has reserved, in descending order.
    free_indexes: Vec<usize>,
    /// The contents of the blobs whose states move to new ones.
    compacted_blobs: FxHashMap<BlobId, Bytes>,
    target_blob_bytes: usize,
    /// Whether the pages are for a remote host, so that it writes and tracks nothing.
    omits_states: bool,
    open_index: Option<usize>,
    open_contents: Vec<u8>,
    /// The states in `open_contents` that a slot holds.
    open_states: Vec<(&'a AccountState, StateLocation)>,
}

impl<'a> StateWriter<'a> {
    fn new(blobs: &[Option<StateBlob>], target_blob_bytes: usize, omits_states: bool) -> Self {
        let blobs = if omits_states { &[] } else { blobs };
        let used_blobs = (blobs.iter().enumerate())
            .filter_map(|(index, state_blob)| Some((state_blob.as_ref()?.blob.get_id(), index)));
        Self {
            blobs: blobs.to_vec(),
            indexes: used_blobs.collect(),
            free_indexes: ((0..blobs.len()).rev())
                .filter(|&index| blobs[index].is_none())
                .collect(),
            compacted_blobs: FxHashMap::default(),
            target_blob_bytes,
            omits_states,
            open_index: None,
            open_contents: Vec::new(),
            open_states: Vec::new(),
        }
    }

    /// Selects the blobs to compact, once a third of all bytes are dead. A small blob counts as a
    /// quarter of the target size, so that those are merged too.
    fn select_compacted_blobs(&mut self, written_bytes: usize) {
        let measure_blob = |blob: &StateBlob| blob.blob.len().max(self.target_blob_bytes / 4);
        let mut blobs = Vec::from_iter(self.blobs.iter().flatten());
        let total_bytes: usize = blobs.iter().map(|blob| measure_blob(blob)).sum();
        let live_bytes: usize = blobs.iter().map(|blob| blob.live_bytes).sum();
        if 3 * total_bytes.saturating_sub(live_bytes) < total_bytes + self.target_blob_bytes {
            return;
        }
        let compute_live_percent = |blob: &StateBlob| 100 * blob.live_bytes / measure_blob(blob);
        blobs.retain(|blob| blob.live_bytes > 0 && compute_live_percent(blob) < 67);
        blobs.sort_by_key(|blob| compute_live_percent(blob));
        blobs.truncate(MIN_COMPACTED_BLOB_COUNT.max(4 * written_bytes / self.target_blob_bytes));
        for StateBlob { blob, .. } in blobs {
            // A damaged blob stays until its repair, and must not stop evictions meanwhile.
            if let Ok(contents) = blob.read() {
                self.compacted_blobs.insert(blob.get_id(), contents);
            }
        }
    }

    fn reserve_index(&mut self) -> usize {
        self.free_indexes.pop().unwrap_or_else(|| {
            self.blobs.push(None);
            self.blobs.len() - 1
        })
    }

    fn get_blob_mut(&mut self, index: usize) -> &mut StateBlob {
        self.blobs[index].as_mut().expect("a row's blob is used")
    }

    fn release_state(&mut self, location: &StateLocation) {
        if !self.omits_states {
            self.get_blob_mut(location.blob_index).live_bytes -= location.range.len();
        }
    }

    /// Appends the encoding that `write_state` produces to the open blob.
    fn append_state(
        &mut self,
        byte_count: usize,
        write_state: impl FnOnce(&mut Vec<u8>),
    ) -> StateLocation {
        if self.open_contents.len() >= self.target_blob_bytes {
            self.close_blob();
        }
        let blob_index = self.open_index.unwrap_or_else(|| self.reserve_index());
        self.open_index = Some(blob_index);
        let start = self.open_contents.len();
        write_state(&mut self.open_contents);
        StateLocation {
            blob_index,
            range: start..self.open_contents.len(),
            byte_count,
        }
    }

    fn close_blob(&mut self) {
        let Some(index) = self.open_index.take() else {
            return;
        };
        let blob = Blob::new(Bytes::copy_from_slice(&self.open_contents));
        self.open_contents.clear();
        for (state, StateLocation { range, .. }) in self.open_states.drain(..) {
            let blob = blob.clone();
            state.set_extent(Extent { blob, range });
        }
        let live_bytes = blob.len();
        self.blobs[index] = Some(StateBlob { blob, live_bytes });
    }

    /// Returns the location of `state`, which is new unless a blob that stays holds it.
    fn store_state(&mut self, state: &'a AccountState) -> Result<StateLocation, BlobError> {
        let byte_count = state.measure_bytes();
        if self.omits_states {
            let (blob_index, range) = (0, 0..0);
            return Ok(StateLocation {
                blob_index,
                range,
                byte_count,
            });
        }
        if let Some(Extent { blob, range }) = state.get_extent()
            && !self.compacted_blobs.contains_key(&blob.get_id())
        {
            let blob_index = self.indexes.get(&blob.get_id()).copied();
            let blob_index = blob_index.unwrap_or_else(|| {
                let (index, live_bytes) = (self.reserve_index(), 0);
                self.indexes.insert(blob.get_id(), index);
                self.blobs[index] = Some(StateBlob { blob, live_bytes });
                index
            });
            self.get_blob_mut(blob_index).live_bytes += range.len();
            return Ok(StateLocation {
                blob_index,
                range,
                byte_count,
            });
        }
        let loaded_state = state.load_copy()?;
        let location = self.append_state(byte_count, |output| write_value(&loaded_state, output));
        self.open_states.push((state, location.clone()));
        Ok(location)
    }

    /// Returns the encoded state at `location`, if its blob is being compacted.
    fn find_compacted_state(&self, location: &StateLocation) -> Option<Bytes> {
        let id = self.blobs[location.blob_index].as_ref()?.blob.get_id();
        Some(self.compacted_blobs.get(&id)?.slice(location.range.clone()))
    }

    fn finish(mut self) -> Vec<Option<StateBlob>> {
        self.close_blob();
        for state_blob in &mut self.blobs {
            state_blob.take_if(|state_blob| state_blob.live_bytes == 0);
        }
        while self.blobs.pop_if(|blob| blob.is_none()).is_some() {}
        self.blobs
    }
}

pub(super) struct Packer<'a> {
    pages: PageBuilder,
    states: StateWriter<'a>,
    oversized_ids: Vec<AccountId>,
    row: Vec<u8>,
}

impl<'a> Packer<'a> {
    /// Returns `previous` with the `changes`, which are in ascending order of ID.
    pub fn merge_changes(
        previous: &PackedAccounts,
        mut changes: &[&'a Slot],
        generation: u64,
        (threshold_bytes, compacts_blobs): (usize, bool),
        state_source: Option<Arc<dyn StateSource>>,
    ) -> Result<PackedAccounts, BlobError> {
        let target_blob_bytes = (threshold_bytes / 4).clamp(1, MAX_TARGET_BLOB_BYTES);
        let mut packer = Self {
            pages: PageBuilder::new((threshold_bytes >> 10).clamp(2, MAX_TARGET_ROW_COUNT)),
            states: StateWriter::new(
                &previous.state_blobs,
                target_blob_bytes,
                state_source.is_some(),
            ),
            oversized_ids: Vec::new(),
            row: Vec::new(),
        };
        if compacts_blobs {
            let states = changes.iter().map(|slot| &slot.account.state);
            let unstored_states = states.filter(|state| state.get_extent().is_none());
            let written_bytes = unstored_states.map(AccountState::measure_bytes).sum();
            packer.states.select_compacted_blobs(written_bytes);
        }
        for (index, page) in previous.pages.iter().enumerate() {
            let end_id = previous.pages.get(index + 1).map(|page| page.get_ids()[0]);
            let count = changes.partition_point(|slot| end_id.is_none_or(|end| slot.id < end));
            let page_changes;
            (page_changes, changes) = changes.split_at(count);
            if count > 0 || packer.pages.has_open_rows() || packer.has_compacted_state(page) {
                packer.merge_page(page, page_changes)?;
            } else {
                packer.pages.push_page(page);
            }
        }
        changes.iter().try_for_each(|slot| packer.push_slot(slot))?;
        Ok(PackedAccounts::new(
            generation,
            packer.pages.finish(),
            packer.states.finish(),
            packer.oversized_ids,
            state_source,
        ))
    }

    fn has_compacted_state(&self, page: &Page) -> bool {
        !self.states.compacted_blobs.is_empty()
            && (page.list_rows())
                .filter_map(|(_, row)| read_valid_row(row, |_, _| {}).state)
                .any(|location| self.states.find_compacted_state(&location).is_some())
    }

    fn merge_page(&mut self, page: &Page, changes: &[&'a Slot]) -> Result<(), BlobError> {
        let mut changes = changes.iter().peekable();
        for (id, row) in page.list_rows() {
            let mut is_replaced = false;
            while let Some(slot) = changes.next_if(|slot| slot.id <= id) {
                is_replaced = slot.id == id;
                self.push_slot(slot)?;
            }
            if !is_replaced {
                self.push_unchanged_row(id, row, page.arrival_version);
            } else if let Some(location) = read_valid_row(row, |_, _| {}).state {
                self.states.release_state(&location);
            }
        }
        changes.try_for_each(|slot| self.push_slot(slot))?;
        self.pages.end_page();
        Ok(())
    }

    fn push_unchanged_row(&mut self, id: AccountId, row: &[u8], arrival_version: u64) {
        if !self.states.compacted_blobs.is_empty()
            && let Some(location) = read_valid_row(row, |_, _| {}).state
            && let Some(encoding) = self.states.find_compacted_state(&location)
        {
            let mut balances = Balances::default();
            let mut tail = read_valid_row(row, |quantity, balance| {
                balances.insert(quantity, balance);
            });
            self.states.release_state(&location);
            tail.state = Some(self.states.append_state(location.byte_count, |output| {
                output.extend_from_slice(&encoding);
            }));
            return self.push_new_row(id, &balances, &tail, arrival_version);
        }
        self.pages.push_row(id, row, arrival_version);
    }

    fn push_slot(&mut self, slot: &'a Slot) -> Result<(), BlobError> {
        let Some(account) = slot.get_account() else {
            return Ok(());
        };
        let encoded_offers = &encode_offers(&account.offers);
        if encoded_offers.len().max(account.state.measure_bytes()) > MAX_PACKED_PART_BYTES {
            self.oversized_ids.push(slot.id);
            return Ok(());
        }
        let state = (!account.state.is_empty()).then(|| self.states.store_state(&account.state));
        let tail = RowTail {
            state: state.transpose()?,
            encoded_offers,
        };
        self.push_new_row(slot.id, &account.balances, &tail, slot.arrival_version);
        Ok(())
    }

    fn push_new_row(
        &mut self,
        id: AccountId,
        balances: &Balances,
        tail: &RowTail,
        arrival_version: u64,
    ) {
        self.row.clear();
        write_row(balances, tail, &mut self.row);
        self.pages.push_row(id, &self.row, arrival_version);
    }
}
