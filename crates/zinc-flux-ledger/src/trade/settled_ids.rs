//! The IDs of an account's settled offers. It may not reuse them, because an acceptance names only
//! an ID, and a late one would take the terms of the second offer.
//!
//! Invariant: `index` has exactly the IDs in `queue`, each of which occurs once. A refusal needs an
//! exact match, so no ID that the account has never used is refused.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize, Serializer};

use crate::limits::{
    MAX_EVICTED_OFFER_RANGE_COUNT, MIN_SETTLED_OFFER_COUNT, SETTLED_OFFER_RETENTION_MS,
};
use crate::{OfferId, Offers};

/// An ID and the Unix time of its settlement.
type SettledOffer = (OfferId, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredIds")]
pub(crate) struct SettledOfferIds {
    /// Oldest first, except that a merge appends the IDs of the other copy.
    queue: VecDeque<SettledOffer>,
    index: BTreeSet<OfferId>,
    /// The IDs that have left `queue`. They never expire.
    evicted_ids: RangeInclusiveSet<u64>,
}

/// What [`SettledOfferIds::drop_ids`] or [`SettledOfferIds::evict_ids`] has changed.
pub(crate) struct RemovalUndo {
    offers: Vec<SettledOffer>,
    inserted_ids: Vec<u64>,
    dropped_ranges: Vec<RangeInclusive<u64>>,
}

/// The encoding of `evicted_ids`.
#[derive(Serialize, Deserialize)]
enum StoredEvictions {
    Empty,
    /// An upper bound, which proves no ID's use and is ignored.
    Maximum(OfferId),
    Ranges(Vec<RangeInclusive<u64>>),
}

type StoredIds = (Vec<SettledOffer>, StoredEvictions);

impl Serialize for SettledOfferIds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let evictions = match self.evicted_ids.is_empty() {
            true => StoredEvictions::Empty,
            false => StoredEvictions::Ranges(self.evicted_ids.iter().cloned().collect()),
        };
        (&self.queue, evictions).serialize(serializer)
    }
}

impl From<StoredIds> for SettledOfferIds {
    fn from((offers, evictions): StoredIds) -> Self {
        let mut ids = Self::new();
        offers.into_iter().for_each(|offer| _ = ids.push_id(offer));
        if let StoredEvictions::Ranges(ranges) = evictions {
            // The set panics on a range that ends before its start.
            (ids.evicted_ids).extend(ranges.into_iter().filter(|range| !range.is_empty()));
        }
        ids
    }
}

impl SettledOfferIds {
    pub const fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            index: BTreeSet::new(),
            evicted_ids: RangeInclusiveSet::new(),
        }
    }

    pub fn count_ids(&self) -> usize {
        self.queue.len()
    }

    /// Returns the number of IDs in the queue and of evicted ranges.
    pub fn count_entries(&self) -> usize {
        self.queue.len() + self.evicted_ids.len()
    }

    fn is_evicted_id(&self, id: OfferId) -> bool {
        self.evicted_ids.contains(&id.0)
    }

    pub fn contains_id(&self, id: OfferId) -> bool {
        self.index.contains(&id) || self.is_evicted_id(id)
    }

    /// Returns how many of the oldest IDs may leave the queue at `unix_time_ms`. A date in the
    /// future shows no age, because either clock may be wrong. Such an ID expires with a later one.
    pub fn count_expired_ids(&self, unix_time_ms: u64) -> usize {
        let old_count = self.queue.len().saturating_sub(MIN_SETTLED_OFFER_COUNT);
        let is_expired = |time_ms: u64| {
            unix_time_ms - time_ms > SETTLED_OFFER_RETENTION_MS
                && (self.queue.range(old_count..)).all(|later| later.1 >= time_ms)
        };
        (self.queue.range(..old_count).zip(1..))
            .filter(|&(&(_, time_ms), _)| time_ms <= unix_time_ms)
            .take_while(|&(&(_, time_ms), _)| is_expired(time_ms))
            .last()
            .map_or(0, |(_, count)| count)
    }

    /// Appends `offer`, and returns whether its ID is new.
    pub fn push_id(&mut self, offer: SettledOffer) -> bool {
        let is_new = self.index.insert(offer.0);
        self.queue.extend(is_new.then_some(offer));
        is_new
    }

    /// Reverts a [`push_id`](Self::push_id) that returned true.
    pub fn pop_id(&mut self) {
        if let Some((id, _)) = self.queue.pop_back() {
            self.index.remove(&id);
        }
    }

    /// Removes and returns up to `count` of the oldest IDs.
    fn take_oldest_ids(&mut self, count: usize) -> Vec<SettledOffer> {
        let offers = Vec::from_iter(self.queue.drain(..count.min(self.queue.len())));
        offers.iter().for_each(|(id, _)| _ = self.index.remove(id));
        offers
    }

    /// Removes up to `count` of the oldest IDs, and all evicted ones. Only the replay of stored records does.
    pub fn drop_ids(&mut self, count: usize) -> RemovalUndo {
        RemovalUndo {
            offers: self.take_oldest_ids(count),
            inserted_ids: Vec::new(),
            dropped_ranges: Vec::from_iter(std::mem::take(&mut self.evicted_ids)),
        }
    }

    /// Moves up to `count` of the oldest IDs to the evicted ranges, and drops the lowest ranges beyond
    /// `MAX_EVICTED_OFFER_RANGE_COUNT`.
    pub fn evict_ids(&mut self, count: usize) -> RemovalUndo {
        let offers = self.take_oldest_ids(count);
        let new_offers = offers.iter().filter(|&&(id, _)| !self.is_evicted_id(id));
        let inserted_ids = Vec::from_iter(new_offers.map(|(id, _)| id.0));
        (self.evicted_ids).extend(inserted_ids.iter().map(|&id| id..=id));
        let excess_count = (self.evicted_ids.len()).saturating_sub(MAX_EVICTED_OFFER_RANGE_COUNT);
        let dropped_ranges = Vec::from_iter(self.evicted_ids.iter().take(excess_count).cloned());
        for range in &dropped_ranges {
            self.evicted_ids.remove(range.clone());
        }
        RemovalUndo {
            offers,
            inserted_ids,
            dropped_ranges,
        }
    }

    /// Reverts the call that returned `undo`.
    pub fn restore_ids(&mut self, undo: RemovalUndo) {
        self.evicted_ids.extend(undo.dropped_ranges);
        for id in undo.inserted_ids {
            self.evicted_ids.remove(id..=id);
        }
        for offer in undo.offers.into_iter().rev() {
            self.index.insert(offer.0);
            self.queue.push_front(offer);
        }
    }

    pub fn merge_ids(&mut self, other: &Self) {
        (other.queue.iter()).for_each(|&offer| _ = self.push_id(offer));
        (self.evicted_ids).extend(other.evicted_ids.iter().cloned());
    }
}

impl Offers {
    /// Returns no offer, and the IDs that [`list_settled_ids`](Self::list_settled_ids) and
    /// [`list_evicted_ranges`](Self::list_evicted_ranges) have listed. `ranges` count only with one of `ids`.
    pub fn from_settled_ids(ids: Vec<(OfferId, u64)>, ranges: Vec<RangeInclusive<u64>>) -> Self {
        let mut offers = Self::default();
        offers.update_maps(|maps| maps.settled_ids = (ids, StoredEvictions::Ranges(ranges)).into());
        offers
    }

    /// Iterates over the last settled IDs, each with the Unix time of its settlement in milliseconds.
    pub fn list_settled_ids(&self) -> impl Iterator<Item = (OfferId, u64)> {
        self.get_settled_ids().queue.iter().copied()
    }

    /// Iterates over the retained ranges of earlier settled IDs.
    pub fn list_evicted_ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.get_settled_ids().evicted_ids.iter().cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_ids(first_id: u64, time_ms: u64) -> SettledOfferIds {
        let ids = (first_id..).take(MIN_SETTLED_OFFER_COUNT);
        let offers = Vec::from_iter(ids.map(|id| (OfferId(id), time_ms)));
        (offers, StoredEvictions::Empty).into()
    }

    #[test]
    fn evictions_at_both_ends_of_the_id_space_survive_encoding_and_merging_and_revert_exactly() {
        let mut ids = build_ids(0, 0);
        ids.queue.push_front((OfferId(u64::MAX), 0));
        ids.index.insert(OfferId(u64::MAX));
        let mut other = ids.clone();
        other.evict_ids(3);
        let encoding = postcard::to_stdvec(&other).unwrap();
        assert_eq!(postcard::from_bytes(&encoding), Ok(other.clone()));

        ids.merge_ids(&other);
        assert!(Vec::from_iter(ids.evicted_ids.clone()) == [0..=1, u64::MAX..=u64::MAX]);
        let expected_ids = ids.clone();
        for remove_ids in [SettledOfferIds::evict_ids, SettledOfferIds::drop_ids] {
            let undo = remove_ids(&mut ids, 5);
            ids.restore_ids(undo);
            assert_eq!(ids, expected_ids);
        }
    }

    #[test]
    fn older_ids_of_a_merged_copy_do_not_expire_the_last_ids() {
        let now_ms = 2 * SETTLED_OFFER_RETENTION_MS;
        let mut ids = build_ids(0, 2000);
        ids.merge_ids(&build_ids(100, 1000));
        assert_eq!(ids.count_expired_ids(now_ms), 0);
        ids.merge_ids(&build_ids(200, 3000));
        assert_eq!(ids.count_expired_ids(now_ms), 2 * MIN_SETTLED_OFFER_COUNT);
    }
}
