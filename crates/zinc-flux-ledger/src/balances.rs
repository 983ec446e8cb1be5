//! The balances of one account.
//!
//! Invariant: the entries are in ascending order of quantity, without repetitions. A few of them lie
//! within the account, so that a command finds its balance without a further cache miss.

use std::collections::BTreeMap;
use std::ops::Index;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::QuantityId;

const INLINE_COUNT: usize = 4;

type Entry = (QuantityId, u64);
type Iter<'a> =
    std::iter::Map<std::slice::Iter<'a, Entry>, fn(&'a Entry) -> (&'a QuantityId, &'a u64)>;

/// An ordered map from quantities to units, with the methods of a `BTreeMap`.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Balances(SmallVec<[Entry; INLINE_COUNT]>);

impl Balances {
    /// Returns the index of `quantity`, or the one at which it belongs.
    #[inline]
    fn find_index(&self, quantity: QuantityId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&quantity, |entry| entry.0)
    }

    /// Starts loading the entries into the cache. It has no observable effect.
    #[inline]
    pub(crate) fn prefetch_entries(&self) {
        zinc_flux_prefetch::prefetch_small_struct(self);
        if self.0.spilled() {
            zinc_flux_prefetch::prefetch_slice(&self.0);
        }
    }

    /// Returns the number of balances.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns whether there is no balance.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the balance of `quantity`.
    #[inline]
    pub fn get(&self, quantity: &QuantityId) -> Option<&u64> {
        Some(&self.0[self.find_index(*quantity).ok()?].1)
    }

    /// Returns the balance of `quantity`, for a change.
    #[inline]
    pub fn get_mut(&mut self, quantity: &QuantityId) -> Option<&mut u64> {
        let index = self.find_index(*quantity).ok()?;
        Some(&mut self.0[index].1)
    }

    /// Returns whether `quantity` has a balance.
    pub fn contains_key(&self, quantity: &QuantityId) -> bool {
        self.find_index(*quantity).is_ok()
    }

    /// Sets the balance of `quantity`, and returns the previous one.
    pub fn insert(&mut self, quantity: QuantityId, balance: u64) -> Option<u64> {
        match self.find_index(quantity) {
            Ok(index) => Some(std::mem::replace(&mut self.0[index].1, balance)),
            Err(index) => {
                self.0.insert(index, (quantity, balance));
                None
            }
        }
    }

    /// Removes the balance of `quantity`, and returns it.
    pub fn remove(&mut self, quantity: &QuantityId) -> Option<u64> {
        let (_, balance) = self.0.remove(self.find_index(*quantity).ok()?);
        if 4 * self.0.len() < self.0.capacity() {
            self.0.shrink_to_fit();
        }
        Some(balance)
    }

    /// Keeps the balances that `is_kept` accepts.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&QuantityId, &mut u64) -> bool) {
        (self.0).retain(|(quantity, balance)| is_kept(quantity, balance));
    }

    /// Iterates over the quantities with their balances.
    pub fn iter(&self) -> Iter<'_> {
        self.0.iter().map(|(quantity, balance)| (quantity, balance))
    }

    /// Iterates over the quantities.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &QuantityId> {
        self.iter().map(|(quantity, _)| quantity)
    }

    /// Iterates over the balances.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &u64> {
        self.iter().map(|(_, balance)| balance)
    }
}

impl std::fmt::Debug for Balances {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_map().entries(self).finish()
    }
}

impl Index<&QuantityId> for Balances {
    type Output = u64;

    fn index(&self, quantity: &QuantityId) -> &u64 {
        (self.get(quantity)).unwrap_or_else(|| panic!("quantity {quantity} has no balance"))
    }
}

/// The last balance of a repeated quantity counts.
impl FromIterator<Entry> for Balances {
    fn from_iter<Entries: IntoIterator<Item = Entry>>(entries: Entries) -> Self {
        let mut balances = Self::default();
        for (quantity, balance) in entries {
            balances.insert(quantity, balance);
        }
        balances
    }
}

impl<const LENGTH: usize> From<[Entry; LENGTH]> for Balances {
    fn from(entries: [Entry; LENGTH]) -> Self {
        Self::from_iter(entries)
    }
}

impl From<BTreeMap<QuantityId, u64>> for Balances {
    fn from(entries: BTreeMap<QuantityId, u64>) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl IntoIterator for Balances {
    type Item = Entry;
    type IntoIter = smallvec::IntoIter<[Entry; INLINE_COUNT]>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a> IntoIterator for &'a Balances {
    type Item = (&'a QuantityId, &'a u64);
    type IntoIter = Iter<'a>;

    fn into_iter(self) -> Iter<'a> {
        self.iter()
    }
}

impl Serialize for Balances {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self)
    }
}

struct BalancesVisitor;

impl<'de> Visitor<'de> for BalancesVisitor {
    type Value = Balances;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map from quantity IDs to balances")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Balances, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect()
    }
}

impl<'de> Deserialize<'de> for Balances {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(BalancesVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_contents_and_encoding_of_a_btree_map() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut balances, mut expected) = (Balances::default(), BTreeMap::new());
        for step in 0..4000 {
            let quantity = QuantityId(random.u16(..24));
            if random.u32(..500) < step % 500 {
                assert_eq!(balances.remove(&quantity), expected.remove(&quantity));
            } else {
                let balance = random.u64(..);
                assert_eq!(
                    balances.insert(quantity, balance),
                    expected.insert(quantity, balance)
                );
            }
            assert_eq!(balances.get(&quantity), expected.get(&quantity));
            let encoding = postcard::to_stdvec(&expected).unwrap();
            assert_eq!(postcard::to_stdvec(&balances).unwrap(), encoding);
            assert_eq!(postcard::from_bytes(&encoding), Ok(balances.clone()));
        }
    }
}
