//! All accounts of a region at one generation, packed into pages whose states are in blobs.
//!
//! Invariant: every state location of a row is within a blob of `state_blobs`, and each blob's
//! `live_bytes` is the sum of the locations in it. With a `state_source` there are no blobs, and only the
//! `byte_count` of a location is valid.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_blob::Blob;

use super::id_set::select_ids;
use super::page::Page;
use super::row::{StateLocation, read_row, read_valid_row};
use super::state::{AccountState, Extent, StateOrigin};
use crate::codec::{DecodeError, check_field};
use crate::{Account, AccountId, Balances, StateSource};

#[derive(Clone)]
pub(super) struct StateBlob {
    pub blob: Blob,
    pub live_bytes: usize,
}

/// The result of [`AccountTable::pack`](super::AccountTable::pack).
#[derive(Default)]
pub struct PackedAccounts {
    /// It reflects every write of an earlier generation.
    pub(super) generation: u64,
    /// The first ID of each page.
    first_ids: Vec<AccountId>,
    pub(super) pages: Vec<Arc<Page>>,
    /// Rows refer to these by index, so an unused one leaves a gap.
    pub(super) state_blobs: Vec<Option<StateBlob>>,
    pub(super) state_source: Option<Arc<dyn StateSource>>,
    /// The accounts that are too large for a blob, in ascending order. They stay in their slots.
    pub(super) oversized_ids: Vec<AccountId>,
    /// The memory of the pages.
    pub(super) page_bytes: usize,
}

/// Describes the blobs of a snapshot, which are the pages and then the used state blobs.
#[derive(Serialize, Deserialize)]
pub(crate) struct BlobLayout {
    page_count: usize,
    /// By index of a state blob, whether it is used.
    is_state_blob_used: Vec<bool>,
}

impl PackedAccounts {
    pub(super) fn new(
        generation: u64,
        pages: Vec<Arc<Page>>,
        state_blobs: Vec<Option<StateBlob>>,
        oversized_ids: Vec<AccountId>,
        state_source: Option<Arc<dyn StateSource>>,
    ) -> Self {
        Self {
            generation,
            first_ids: pages.iter().map(|page| page.get_ids()[0]).collect(),
            page_bytes: pages.iter().map(|page| page.measure_memory()).sum(),
            pages,
            state_blobs,
            state_source,
            oversized_ids,
        }
    }

    /// Returns the blobs that hold the states. Their memory is freed once a store has written them.
    pub fn list_state_blobs(&self) -> impl Iterator<Item = &Blob> {
        (self.state_blobs.iter().flatten()).map(|state_blob| &state_blob.blob)
    }

    /// Returns the number of pages whose first ID is at most `id`.
    fn count_pages_up_to(&self, id: AccountId) -> usize {
        self.first_ids.partition_point(|&first_id| first_id <= id)
    }

    pub(super) fn find_row(&self, id: AccountId) -> Option<(&Page, &[u8])> {
        let page = &self.pages[self.count_pages_up_to(id).checked_sub(1)?];
        Some((page, page.get_row(page.get_ids().binary_search(&id).ok()?)))
    }

    pub(super) fn list_rows(&self) -> impl Iterator<Item = (AccountId, &[u8])> {
        self.pages.iter().flat_map(|page| page.list_rows())
    }

    pub(super) fn list_ids(
        &self,
        range: RangeInclusive<AccountId>,
    ) -> impl DoubleEndedIterator<Item = &AccountId> + Clone {
        let end = self.count_pages_up_to(*range.end());
        let start = self.count_pages_up_to(*range.start()).saturating_sub(1);
        (self.pages[start.min(end)..end].iter())
            .flat_map(move |page| select_ids(page.get_ids(), &range))
    }

    fn get_origin(&self, id: AccountId, location: &StateLocation) -> StateOrigin {
        if let Some(source) = &self.state_source {
            return StateOrigin::Source(source.clone(), id);
        }
        let state_blob = self.state_blobs[location.blob_index].as_ref();
        StateOrigin::Extent(Extent {
            blob: state_blob.expect("a row's blob is used").blob.clone(),
            range: location.range.clone(),
        })
    }

    /// Decodes the `row` of the account with `id`, without loading its state.
    pub(super) fn decode_account(&self, id: AccountId, row: &[u8]) -> Account {
        let mut balances = Balances::default();
        let tail = read_valid_row(row, |quantity, balance| {
            balances.insert(quantity, balance);
        });
        Account {
            balances,
            state: (tail.state.as_ref()).map_or_else(AccountState::default, |location| {
                AccountState::from_origin(self.get_origin(id, location), location.byte_count)
            }),
            offers: tail.decode_offers().expect("a page validates its rows"),
        }
    }

    /// Returns the blobs of a snapshot. It encodes the pages that no earlier snapshot has.
    pub(crate) fn encode_blobs(&self) -> (BlobLayout, Vec<Blob>) {
        let layout = BlobLayout {
            page_count: self.pages.len(),
            is_state_blob_used: self.state_blobs.iter().map(Option::is_some).collect(),
        };
        let page_blobs = self.pages.iter().map(|page| page.get_blob());
        let blobs = page_blobs.chain(self.list_state_blobs()).cloned();
        (layout, blobs.collect())
    }

    /// Reads and validates the pages among `blobs`. It reads no state.
    pub(super) fn decode_blobs(
        layout: BlobLayout,
        blobs: &[Blob],
        generation: u64,
        oversized_ids: Vec<AccountId>,
        state_source: Option<Arc<dyn StateSource>>,
    ) -> Result<Self, DecodeError> {
        let used_count = (layout.is_state_blob_used.iter()).filter(|&&is_used| is_used);
        let is_complete = layout.page_count.checked_add(used_count.count()) == Some(blobs.len());
        check_field(is_complete, "blob count", blobs.len())?;
        let (page_blobs, used_blobs) = blobs.split_at(layout.page_count);
        let mut used_blobs = used_blobs.iter().map(|blob| StateBlob {
            blob: blob.clone(),
            live_bytes: 0,
        });
        let mut state_blobs: Vec<_> = (layout.is_state_blob_used.iter())
            .map(|is_used| is_used.then(|| used_blobs.next()).flatten())
            .collect();
        let mut pages = Vec::<Arc<Page>>::new();
        for blob in page_blobs {
            // A remote host encodes no snapshot, so it retains no encoding.
            let retained_blob = state_source.is_none().then_some(blob);
            let page = Page::decode(retained_blob, &blob.read()?, |row| {
                let tail = read_row(row, |_, _| {})?;
                tail.decode_offers()?;
                if let Some(location) = tail.state.as_ref().filter(|_| state_source.is_none()) {
                    let state_blob = (state_blobs.get_mut(location.blob_index))
                        .and_then(Option::as_mut)
                        .filter(|state_blob| location.range.end <= state_blob.blob.len());
                    let is_valid = state_blob.is_some() && !location.range.is_empty();
                    check_field(is_valid, "state blob index", location.blob_index)?;
                    if let Some(state_blob) = state_blob {
                        state_blob.live_bytes += location.range.len();
                    }
                }
                Ok(tail)
            })?;
            let first_id = page.get_ids()[0];
            let previous_id = pages.last().and_then(|page| page.get_ids().last());
            let is_ascending = previous_id < Some(&first_id);
            check_field(is_ascending, "account ID", first_id.0 as usize)?;
            pages.push(page.into());
        }
        let packed = Self::new(generation, pages, state_blobs, oversized_ids, state_source);
        for &id in &packed.oversized_ids {
            check_field(packed.find_row(id).is_none(), "account ID", id.0 as usize)?;
        }
        Ok(packed)
    }
}
