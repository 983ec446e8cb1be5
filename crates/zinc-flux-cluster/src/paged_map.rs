//! An ordered map of integer IDs, whose clones share each page until they write it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Index;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

const IDS_PER_PAGE: u32 = 128;

/// A key of a [`PagedMap`]. Its page index must not decrease as the key increases.
pub trait PagedKey: Copy + Ord {
    /// Returns the index of the page that holds this key.
    fn get_page_index(self) -> u32;
}

impl PagedKey for RegionId {
    fn get_page_index(self) -> u32 {
        self.0 / IDS_PER_PAGE
    }
}

impl PagedKey for NodeId {
    fn get_page_index(self) -> u32 {
        self.0 / IDS_PER_PAGE
    }
}

/// A map with the methods and the encoding of a `BTreeMap`. A clone copies one pointer per page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PagedMap<K, V> {
    /// No page is empty.
    pages: BTreeMap<u32, Arc<BTreeMap<K, V>>>,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self {
            pages: BTreeMap::new(),
        }
    }
}

#[allow(missing_docs, reason = "the methods are those of `BTreeMap`")]
impl<K: PagedKey, V: Clone> PagedMap<K, V> {
    pub fn len(&self) -> usize {
        self.pages.values().map(|page| page.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.pages.get(&key.get_page_index())?.get(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        self.pages.values().flat_map(|page| page.iter())
    }

    /// Iterates over the entries whose keys are at least `first_key`.
    pub fn iter_from(&self, first_key: K) -> impl Iterator<Item = (&K, &V)> {
        (self.pages.range(first_key.get_page_index()..))
            .flat_map(move |(_, page)| page.range(first_key..))
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        Arc::make_mut(self.pages.get_mut(&key.get_page_index())?).get_mut(key)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        (self.pages.values_mut()).flat_map(|page| Arc::make_mut(page).values_mut())
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.create_page(key).insert(key, value)
    }

    /// Returns the value of `key`, which it inserts if necessary.
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.create_page(key).entry(key).or_default()
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let Entry::Occupied(mut page) = self.pages.entry(key.get_page_index()) else {
            return None;
        };
        let value = Arc::make_mut(page.get_mut()).remove(key);
        if page.get().is_empty() {
            page.remove();
        }
        value
    }

    /// Removes the entries whose keys match `is_removed`, and leaves the other pages shared.
    pub fn remove_keys(&mut self, is_removed: impl Fn(K) -> bool) {
        for key in Vec::from_iter(self.keys().copied().filter(|&key| is_removed(key))) {
            self.remove(&key);
        }
    }

    pub fn clear(&mut self) {
        self.pages.clear();
    }

    fn create_page(&mut self, key: K) -> &mut BTreeMap<K, V> {
        Arc::make_mut(self.pages.entry(key.get_page_index()).or_default())
    }
}

impl<K: PagedKey, V: Clone> Index<&K> for PagedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has the key")
    }
}

impl<'a, K: PagedKey, V: Clone> IntoIterator for &'a PagedMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Box<dyn Iterator<Item = Self::Item> + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl<K: PagedKey, V: Clone> Extend<(K, V)> for PagedMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        for (key, value) in entries {
            self.insert(key, value);
        }
    }
}

impl<K: PagedKey, V: Clone> FromIterator<(K, V)> for PagedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        map.extend(entries);
        map
    }
}

impl<K: PagedKey + Serialize, V: Clone + Serialize> Serialize for PagedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        (self.iter()).try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K, V> Deserialize<'de> for PagedMap<K, V>
where
    K: PagedKey + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equals_a_btree_map_and_never_changes_a_clone() {
        let mut random = fastrand::Rng::with_seed(7);
        let (mut map, mut expected) = (PagedMap::default(), BTreeMap::new());
        for step in 0..3000_u32 {
            let (clone, expected_clone) = (map.clone(), expected.clone());
            let key = RegionId(random.u32(..40) * 37);
            match random.u32(..20) {
                0 => {
                    map.remove_keys(|id| id > key);
                    expected.retain(|&id, _| id <= key);
                }
                1..8 => assert_eq!(map.remove(&key), expected.remove(&key)),
                8..12 => {
                    *map.get_or_default(key) += 1;
                    *expected.entry(key).or_default() += 1;
                }
                _ => assert_eq!(map.insert(key, step), expected.insert(key, step)),
            }
            assert!(clone.iter().eq(&expected_clone));
            assert!(map.iter_from(key).eq(expected.range(key..)));
            let bytes = postcard::to_stdvec(&map).unwrap();
            assert_eq!(bytes, postcard::to_stdvec(&expected).unwrap());
            assert_eq!(map, postcard::from_bytes(&bytes).unwrap());
        }
    }

    #[test]
    fn write_copies_only_its_page() {
        let original = PagedMap::from_iter((0..1000).map(|id| (NodeId(id), id)));
        let mut copy = original.clone();
        copy.insert(NodeId(500), 0);
        let pages = original.pages.values().zip(copy.pages.values());
        assert_eq!(pages.filter(|(old, new)| !Arc::ptr_eq(old, new)).count(), 1);
    }
}
