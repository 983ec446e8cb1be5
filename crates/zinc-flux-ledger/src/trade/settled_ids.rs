//! The IDs of an account's settled offers. It may not reuse them, because an acceptance names only
//! an ID, and a late one would take the terms of the second offer.
//!
//! Invariant: `index` has exactly the IDs in `queue`, each of which occurs once. An ID that left `queue`
//! before its time is at most `max_evicted_id`.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize, Serializer};

use crate::OfferId;
use crate::limits::{MIN_SETTLED_OFFER_COUNT, SETTLED_OFFER_RETENTION_MS};

/// An ID and the Unix time of its settlement.
type SettledOffer = (OfferId, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "(Vec<SettledOffer>, Option<OfferId>)")]
pub(crate) struct SettledOfferIds {
    /// Oldest first.
    queue: VecDeque<SettledOffer>,
    index: BTreeSet<OfferId>,
    /// Evicted IDs are older than those in `queue`, so this is reset when one of those expires.
    max_evicted_id: Option<OfferId>,
}

/// The offers that [`SettledOfferIds::drop_ids`] has removed, and the previous `max_evicted_id`.
type DroppedIds = (Vec<SettledOffer>, Option<OfferId>);

impl Serialize for SettledOfferIds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.queue, self.max_evicted_id).serialize(serializer)
    }
}

impl From<(Vec<SettledOffer>, Option<OfferId>)> for SettledOfferIds {
    fn from((offers, max_evicted_id): (Vec<SettledOffer>, Option<OfferId>)) -> Self {
        let mut ids = Self {
            max_evicted_id,
            ..Self::new()
        };
        offers.into_iter().for_each(|offer| _ = ids.push_id(offer));
        ids
    }
}

impl SettledOfferIds {
    pub const fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            index: BTreeSet::new(),
            max_evicted_id: None,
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
        (self.queue.range(..old_count))
            .take_while(|(_, time_ms)| time_ms.abs_diff(unix_time_ms) > SETTLED_OFFER_RETENTION_MS)
            .count()
    }

    /// Returns the greatest evicted ID, once `count` more of the oldest IDs are evicted.
    pub fn find_max_evicted_id(&self, count: usize) -> Option<OfferId> {
        let ids = self.queue.iter().take(count).map(|&(id, _)| id);
        ids.max().max(self.max_evicted_id)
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

    /// Removes up to `count` of the oldest IDs, and replaces `max_evicted_id`.
    pub fn drop_ids(&mut self, count: usize, max_evicted_id: Option<OfferId>) -> DroppedIds {
        let offers = Vec::from_iter(self.queue.drain(..count.min(self.queue.len())));
        offers.iter().for_each(|(id, _)| _ = self.index.remove(id));
        (
            offers,
            std::mem::replace(&mut self.max_evicted_id, max_evicted_id),
        )
    }

    /// Reverts the [`drop_ids`](Self::drop_ids) that returned its argument.
    pub fn restore_ids(&mut self, (offers, max_evicted_id): DroppedIds) {
        self.max_evicted_id = max_evicted_id;
        for offer in offers.into_iter().rev() {
            self.index.insert(offer.0);
            self.queue.push_front(offer);
        }
    }

    pub fn merge_ids(&mut self, other: &Self) {
        self.max_evicted_id = self.max_evicted_id.max(other.max_evicted_id);
        (other.queue.iter()).for_each(|&offer| _ = self.push_id(offer));
    }
}
