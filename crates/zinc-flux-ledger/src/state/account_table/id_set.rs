//! An ordered set of account IDs, whose clones share their pages.
//!
//! Invariant: no page is empty, and the concatenation of the pages is strictly ascending.

use std::ops::RangeInclusive;

use triomphe::Arc;
use zinc_flux_prefetch::prefetch_slice;

use crate::AccountId;

const MAX_PAGE_LENGTH: usize = 256;

#[derive(Clone, Default)]
pub(super) struct IdSet {
    pages: Vec<Arc<Vec<AccountId>>>,
    /// The first ID of each page, so that a search loads only one of them.
    first_ids: Vec<AccountId>,
}

/// Returns the part of the ascending `ids` that is within `range`.
pub(super) fn select_ids<'a>(
    ids: &'a [AccountId],
    range: &RangeInclusive<AccountId>,
) -> &'a [AccountId] {
    let ids = &ids[..ids.partition_point(|id| id <= range.end())];
    &ids[ids.partition_point(|id| id < range.start())..]
}

impl IdSet {
    /// Returns the index of the only page that can hold `id`, or 0 if there is no page.
    fn find_page(&self, id: AccountId) -> usize {
        (self.first_ids.partition_point(|&first_id| first_id <= id)).saturating_sub(1)
    }

    pub fn insert(&mut self, id: AccountId) {
        let page_index = self.find_page(id);
        let Some(page) = self.pages.get_mut(page_index) else {
            self.first_ids.push(id);
            return self.pages.push(Arc::new(vec![id]));
        };
        prefetch_slice(page);
        let Err(index) = page.binary_search(&id) else {
            return;
        };
        let page = Arc::make_mut(page);
        page.insert(index, id);
        self.first_ids[page_index] = page[0];
        if page.len() == MAX_PAGE_LENGTH {
            let upper_half = page.split_off(MAX_PAGE_LENGTH / 2);
            page.shrink_to_fit();
            self.first_ids.insert(page_index + 1, upper_half[0]);
            self.pages.insert(page_index + 1, Arc::new(upper_half));
        }
    }

    pub fn remove(&mut self, id: AccountId) {
        let page_index = self.find_page(id);
        if let Some(page) = (self.pages.get_mut(page_index)).inspect(|page| prefetch_slice(page))
            && let Ok(index) = page.binary_search(&id)
        {
            let page = Arc::make_mut(page);
            page.remove(index);
            page.shrink_to(4 * page.len());
            if let Some(&first_id) = page.first() {
                self.first_ids[page_index] = first_id;
            } else {
                self.pages.remove(page_index);
                self.first_ids.remove(page_index);
            }
        }
    }

    pub fn list_ids(
        &self,
        range: RangeInclusive<AccountId>,
    ) -> impl DoubleEndedIterator<Item = &AccountId> + Clone {
        let end = self.first_ids.partition_point(|id| id <= range.end());
        let pages = &self.pages[self.find_page(*range.start()).min(end)..end];
        (pages.iter()).flat_map(move |page| select_ids(page, &range))
    }
}
