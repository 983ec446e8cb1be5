//! The IDs of an account's settled offers. It may not reuse them, because an acceptance names only
//! an ID, and a late one would take the terms of the second offer.
//!
//! Invariant: `index` has exactly the IDs in `queue`, each of which occurs once.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize, Serializer};

use crate::OfferId;
use crate::limits::{MIN_SETTLED_OFFER_COUNT, SETTLED_OFFER_RETENTION_MS};

/// An ID and the Unix time of its settlement.
type SettledOffer = (OfferId, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<SettledOffer>")]
pub(crate) struct SettledOfferIds {
    /// Oldest first.
    queue: VecDeque<SettledOffer>,
    index: BTreeSet<OfferId>,
}

impl Serialize for SettledOfferIds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.queue.serialize(serializer)
    }
}

impl From<Vec<SettledOffer>> for SettledOfferIds {
    fn from(offers: Vec<SettledOffer>) -> Self {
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
        (self.queue.range(..old_count))
            .take_while(|(_, time_ms)| time_ms.abs_diff(unix_time_ms) > SETTLED_OFFER_RETENTION_MS)
            .count()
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
