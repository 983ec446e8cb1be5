//! The balances of one account.
//!
//! Invariant: the entries are in ascending order of quantity, without repetitions. A few of them lie
//! within the account, so that a command finds its balance without a further cache miss.

use std::collections::BTreeMap;
use std::ops::Index;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::QuantityId;

/// The most entries that fit in 72 bytes, with which an account's slot has two cache lines.
const INLINE_COUNT: usize = 7;

type Entry = (QuantityId, u64);
type Iter<'a> = std::iter::Zip<std::slice::Iter<'a, QuantityId>, std::slice::Iter<'a, u64>>;

/// Quantities and units are separate, because a pair would take 16 bytes instead of 10.
#[derive(Clone)]
enum Storage {
    Inline {
        length: u8,
        quantities: [QuantityId; INLINE_COUNT],
        units: [u64; INLINE_COUNT],
    },
    Heap {
        quantities: Vec<QuantityId>,
        units: Vec<u64>,
    },
}

const _: () = assert!(size_of::<Storage>() <= 72);

/// An ordered map from quantities to units, with the methods of a `BTreeMap`.
#[derive(Clone)]
pub struct Balances(Storage);

impl Default for Balances {
    fn default() -> Self {
        Self(Storage::Inline {
            length: 0,
            quantities: Default::default(),
            units: Default::default(),
        })
    }
}

impl PartialEq for Balances {
    fn eq(&self, other: &Self) -> bool {
        self.get_slices() == other.get_slices()
    }
}

impl Eq for Balances {}

impl Balances {
    #[inline(always)]
    fn get_slices(&self) -> (&[QuantityId], &[u64]) {
        match &self.0 {
            Storage::Inline {
                length,
                quantities,
                units,
            } => (
                &quantities[..usize::from(*length)],
                &units[..usize::from(*length)],
            ),
            Storage::Heap { quantities, units } => (quantities, units),
        }
    }

    /// Returns the index of `quantity`, or the one at which it belongs.
    #[inline(always)]
    fn find_index(&self, quantity: QuantityId) -> Result<usize, usize> {
        let Storage::Inline {
            length, quantities, ..
        } = &self.0
        else {
            return self.get_slices().0.binary_search(&quantity);
        };
        // This has no branch that depends on the length.
        let is_less =
            |index: usize| (index < usize::from(*length)) & (quantities[index] < quantity);
        let index = (0..INLINE_COUNT)
            .map(|index| usize::from(is_less(index)))
            .sum();
        match index < usize::from(*length) && quantities[index] == quantity {
            true => Ok(index),
            false => Err(index),
        }
    }

    /// Starts loading the entries that lie outside the account. It has no observable effect.
    #[inline]
    pub(crate) fn prefetch_entries(&self) {
        if let Storage::Heap { quantities, units } = &self.0 {
            zinc_flux_prefetch::prefetch_slice(quantities);
            zinc_flux_prefetch::prefetch_slice(units);
        }
    }

    /// Returns the number of balances.
    #[inline]
    pub fn len(&self) -> usize {
        self.get_slices().0.len()
    }

    /// Returns whether there is no balance.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the balance of `quantity`.
    #[inline]
    pub fn get(&self, quantity: &QuantityId) -> Option<&u64> {
        Some(&self.get_slices().1[self.find_index(*quantity).ok()?])
    }

    /// Returns the balance of `quantity`, for a change.
    #[inline]
    pub fn get_mut(&mut self, quantity: &QuantityId) -> Option<&mut u64> {
        let index = self.find_index(*quantity).ok()?;
        Some(match &mut self.0 {
            Storage::Inline { units, .. } => &mut units[index],
            Storage::Heap { units, .. } => &mut units[index],
        })
    }

    /// Returns whether `quantity` has a balance.
    pub fn contains_key(&self, quantity: &QuantityId) -> bool {
        self.find_index(*quantity).is_ok()
    }

    /// Sets the balance of `quantity`, and returns the previous one.
    pub fn insert(&mut self, quantity: QuantityId, balance: u64) -> Option<u64> {
        let Err(index) = self.find_index(quantity) else {
            return (self.get_mut(&quantity)).map(|units| std::mem::replace(units, balance));
        };
        if let Storage::Inline {
            length,
            quantities,
            units,
        } = &self.0
            && usize::from(*length) == INLINE_COUNT
        {
            let (quantities, units) = (quantities.to_vec(), units.to_vec());
            self.0 = Storage::Heap { quantities, units };
        }
        match &mut self.0 {
            Storage::Inline {
                length,
                quantities,
                units,
            } => {
                quantities.copy_within(index..usize::from(*length), index + 1);
                units.copy_within(index..usize::from(*length), index + 1);
                (quantities[index], units[index]) = (quantity, balance);
                *length += 1;
            }
            Storage::Heap { quantities, units } => {
                quantities.insert(index, quantity);
                units.insert(index, balance);
            }
        }
        None
    }

    /// Removes the balance of `quantity`, and returns it.
    pub fn remove(&mut self, quantity: &QuantityId) -> Option<u64> {
        let index = self.find_index(*quantity).ok()?;
        let balance = self.get_slices().1[index];
        match &mut self.0 {
            Storage::Inline {
                length,
                quantities,
                units,
            } => {
                quantities.copy_within(index + 1.., index);
                units.copy_within(index + 1.., index);
                *length -= 1;
            }
            Storage::Heap { quantities, units } => {
                quantities.remove(index);
                units.remove(index);
                if 4 * units.len() < units.capacity() {
                    *self = std::mem::take(self).into_iter().collect();
                }
            }
        }
        Some(balance)
    }

    /// Keeps the balances that `is_kept` accepts.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&QuantityId, &mut u64) -> bool) {
        let select_entry = |(quantity, mut balance): Entry| {
            is_kept(&quantity, &mut balance).then_some((quantity, balance))
        };
        *self = std::mem::take(self)
            .into_iter()
            .filter_map(select_entry)
            .collect();
    }

    /// Iterates over the quantities with their balances.
    #[inline]
    pub fn iter(&self) -> Iter<'_> {
        let (quantities, units) = self.get_slices();
        quantities.iter().zip(units)
    }

    /// Iterates over the quantities.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &QuantityId> {
        self.get_slices().0.iter()
    }

    /// Iterates over the balances.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &u64> {
        self.get_slices().1.iter()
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
        Self::from_iter(entries)
    }
}

impl IntoIterator for Balances {
    type Item = Entry;
    type IntoIter = smallvec::IntoIter<[Entry; INLINE_COUNT]>;

    fn into_iter(self) -> Self::IntoIter {
        let entries = self.iter().map(|(&quantity, &balance)| (quantity, balance));
        smallvec::SmallVec::from_iter(entries).into_iter()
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
