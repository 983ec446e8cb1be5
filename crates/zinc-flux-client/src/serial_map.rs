//! A map that numbers its values consecutively, for values that leave in about that order.
//!
//! Invariant: its memory is proportional to the number of values, however long one of them stays.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// The ring may have this many vacant elements, and one more for each value.
const MIN_VACANCY_COUNT: usize = 1024;

pub(crate) struct SerialMap<T> {
    /// The values from `first_id` on. The first element is never vacant.
    ring: VecDeque<Option<T>>,
    first_id: u64,
    /// The values below `first_id`, which have outlived most of their successors.
    old_values: BTreeMap<u64, T>,
    value_count: usize,
}

impl<T> SerialMap<T> {
    pub fn new() -> Self {
        Self {
            ring: VecDeque::new(),
            first_id: 0,
            old_values: BTreeMap::new(),
            value_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.value_count == 0
    }

    pub fn get_next_id(&self) -> u64 {
        self.first_id + self.ring.len() as u64
    }

    /// Inserts `value` under [`Self::get_next_id`].
    #[inline]
    pub fn push(&mut self, value: T) {
        if self.ring.len() > 2 * self.value_count + MIN_VACANCY_COUNT {
            self.compact_ring();
        }
        self.ring.push_back(Some(value));
        self.value_count += 1;
    }

    #[cold]
    fn compact_ring(&mut self) {
        while self.ring.len() > self.value_count + MIN_VACANCY_COUNT {
            (self.old_values).extend(self.ring[0].take().map(|value| (self.first_id, value)));
            self.drop_leading_vacancies();
        }
    }

    #[inline]
    fn drop_leading_vacancies(&mut self) {
        while let Some(None) = self.ring.front() {
            self.ring.pop_front();
            self.first_id += 1;
        }
    }

    #[inline]
    pub fn get_mut(&mut self, id: u64) -> Option<&mut T> {
        match id.checked_sub(self.first_id) {
            Some(index) => self.ring.get_mut(index.try_into().ok()?)?.as_mut(),
            None => self.old_values.get_mut(&id),
        }
    }

    #[inline]
    pub fn remove(&mut self, id: u64) -> Option<T> {
        let value = match id.checked_sub(self.first_id) {
            Some(index) => self.ring.get_mut(index.try_into().ok()?)?.take()?,
            None => self.old_values.remove(&id)?,
        };
        self.value_count -= 1;
        self.drop_leading_vacancies();
        Some(value)
    }

    /// Lists the values with `ids` in ascending order, and `None` for each vacancy on the way.
    pub fn range_mut(&mut self, ids: Range<u64>) -> impl Iterator<Item = (u64, Option<&mut T>)> {
        let [start, end] = [ids.start, ids.end]
            .map(|id| (id.clamp(self.first_id, self.get_next_id()) - self.first_id) as usize);
        let ring_values = self.ring.range_mut(start..end).map(Option::as_mut);
        (self.old_values.range_mut(ids))
            .map(|(&id, value)| (id, Some(value)))
            .chain((self.first_id + start as u64..).zip(ring_values))
    }

    pub fn take_values(&mut self) -> impl Iterator<Item = T> + use<T> {
        let map = std::mem::replace(self, Self::new());
        (map.old_values.into_values()).chain(map.ring.into_iter().flatten())
    }

    /// Releases the memory that an earlier burst has needed.
    pub fn shrink_to_fit(&mut self) {
        self.ring.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_an_ordered_map_in_bounded_memory() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut map, mut expected) = (SerialMap::new(), BTreeMap::new());
        for id in 0..50_000_u64 {
            assert_eq!(map.get_next_id(), id);
            map.push(!id);
            expected.insert(id, !id);
            // A few values outlive all the others.
            for removed_id in [id.saturating_sub(random.u64(..50)), id.saturating_sub(50)] {
                if removed_id % 1000 != 7 {
                    assert_eq!(map.get_mut(removed_id), expected.get_mut(&removed_id));
                    assert_eq!(map.remove(removed_id), expected.remove(&removed_id));
                }
            }
            assert!(map.ring.len() <= 2 * MIN_VACANCY_COUNT);
        }
        assert_eq!(map.remove(7), expected.remove(&7));
        assert_eq!(map.remove(u64::MAX), None);
        for ids in [0..0, 0..u64::MAX, 1007..49_990, 49_980..49_990] {
            let values = map.range_mut(ids.clone());
            let values = values.filter_map(|(id, value)| Some((id, *value?)));
            assert!(values.eq(expected.range(ids).map(|(&id, &value)| (id, value))));
        }
        assert!(map.take_values().eq(expected.into_values()));
    }
}
