//! The IDs of an account's settled offers. It may not reuse them, because an acceptance names only
//! an ID, and a late one would take the terms of the second offer.
//!
//! Invariant: `index` has exactly the IDs in `queue`, each of which occurs once. A refusal needs an
//! exact match, so no ID that the account has never used is refused.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize, Serializer};

use crate::OfferId;
use crate::limits::{MAX_SETTLED_OFFER_COUNT, MIN_SETTLED_OFFER_COUNT, SETTLED_OFFER_RETENTION_MS};

/// An ID and the Unix time of its settlement.
type SettledOffer = (OfferId, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredIds")]
pub(crate) struct SettledOfferIds {
    /// Oldest first, except that a merge appends the IDs of the other copy.
    queue: VecDeque<SettledOffer>,
    index: BTreeSet<OfferId>,
}

/// The second value is unused, but part of the stored encoding.
type StoredIds = (Vec<SettledOffer>, Option<OfferId>);

impl Serialize for SettledOfferIds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.queue, None::<OfferId>).serialize(serializer)
    }
}

impl From<StoredIds> for SettledOfferIds {
    fn from((offers, _): StoredIds) -> Self {
        let mut ids = Self::new();
        offers.into_iter().for_each(|offer| _ = ids.push_id(offer));
        ids
    }
}

impl SettledOfferIds {
    pub const fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            index: BTreeSet::new(),
        }
    }

    pub fn count_ids(&self) -> usize {
        self.queue.len()
    }

    pub fn contains_id(&self, id: OfferId) -> bool {
        self.index.contains(&id)
    }

    /// Returns how many of the oldest IDs need not be retained at `unix_time_ms`. A date in the
    /// future is from a wrong clock, and must not retain all later IDs.
    pub fn count_expired_ids(&self, unix_time_ms: u64) -> usize {
        let old_count = self.queue.len().saturating_sub(MIN_SETTLED_OFFER_COUNT);
        let excess_count = self.queue.len().saturating_sub(MAX_SETTLED_OFFER_COUNT);
        let is_expired = |time_ms: u64| {
            time_ms.abs_diff(unix_time_ms) > SETTLED_OFFER_RETENTION_MS
                && (time_ms > unix_time_ms
                    || (self.queue.range(old_count..)).all(|later| later.1 >= time_ms))
        };
        let expired_ids = (self.queue.range(excess_count..old_count))
            .take_while(|&&(_, time_ms)| is_expired(time_ms));
        excess_count + expired_ids.count()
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
    pub fn drop_ids(&mut self, count: usize) -> Vec<SettledOffer> {
        let offers = Vec::from_iter(self.queue.drain(..count.min(self.queue.len())));
        offers.iter().for_each(|(id, _)| _ = self.index.remove(id));
        offers
    }

    /// Reverts the [`drop_ids`](Self::drop_ids) that returned `offers`.
    pub fn restore_ids(&mut self, offers: Vec<SettledOffer>) {
        for offer in offers.into_iter().rev() {
            self.index.insert(offer.0);
            self.queue.push_front(offer);
        }
    }

    pub fn merge_ids(&mut self, other: &Self) {
        (other.queue.iter()).for_each(|&offer| _ = self.push_id(offer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_ids(first_id: u64, time_ms: u64) -> SettledOfferIds {
        let ids = (first_id..).take(MIN_SETTLED_OFFER_COUNT);
        (Vec::from_iter(ids.map(|id| (OfferId(id), time_ms))), None).into()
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
