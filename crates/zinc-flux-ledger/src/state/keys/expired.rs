//! The keys that a region refuses because it may have executed and evicted them.
//!
//! Invariant: the set never shrinks. Its ranges ascend and are disjoint.

use serde::{Deserialize, Serialize};

use crate::CommandKey;

/// Beyond this count, the two closest ranges are merged.
const MAX_RANGE_COUNT: usize = 32;

/// Inclusive ranges of keys. While clocks are correct and the load is moderate, there is only one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ExpiredKeys(Vec<(CommandKey, CommandKey)>);

impl ExpiredKeys {
    /// Returns the first range that ends at or after `key`.
    pub fn find_next_range(&self, key: CommandKey) -> Option<(CommandKey, CommandKey)> {
        let index = self.0.partition_point(|&(_, last)| last < key);
        self.0.get(index).copied()
    }

    /// Adds the keys from `first` to `last`.
    pub fn insert_range(&mut self, mut first: CommandKey, mut last: CommandKey) {
        let start_index = self.0.partition_point(|range| range.1 < first);
        let end_index =
            start_index + self.0[start_index..].partition_point(|range| range.0 <= last);
        for range in &self.0[start_index..end_index] {
            (first, last) = (first.min(range.0), last.max(range.1));
        }
        self.0.splice(start_index..end_index, [(first, last)]);
    }

    /// Closes the gaps that end before `past_time_ms`, and then the narrowest ones beyond
    /// `MAX_RANGE_COUNT`, except the one that holds `unix_time_ms`.
    pub fn merge_ranges(&mut self, past_time_ms: u64, unix_time_ms: u64) {
        while let [_, (first, _), ..] = self.0[..]
            && first.get_unix_time_ms() < past_time_ms
        {
            self.close_gap(0);
        }
        while self.0.len() > MAX_RANGE_COUNT {
            let rank_gap = |&index: &usize| {
                let dates = [self.0[index].1, self.0[index + 1].0];
                let [start_ms, end_ms] = dates.map(CommandKey::get_unix_time_ms);
                let holds_present = (start_ms..=end_ms).contains(&unix_time_ms);
                (holds_present, end_ms - start_ms)
            };
            self.close_gap((0..self.0.len() - 1).min_by_key(rank_gap).unwrap_or(0));
        }
    }

    fn close_gap(&mut self, index: usize) {
        self.0[index].1 = self.0.remove(index + 1).1;
    }

    /// Checks the invariant of a decoded set.
    pub fn is_sorted(&self) -> bool {
        (self.0.iter().flat_map(|&(first, last)| [first, last])).is_sorted()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stays_bounded_keeps_every_key_and_spares_the_present() {
        const PRESENT_MS: u64 = 50_000;
        let contains_key = |set: &ExpiredKeys, key| {
            (set.find_next_range(key)).is_some_and(|(first, _)| first <= key)
        };
        let mut random = fastrand::Rng::with_seed(1);
        let (mut set, mut keys) = (ExpiredKeys::default(), Vec::new());
        for past_time_ms in 0..2000 {
            let time_ms = random.u64(..2 * PRESENT_MS);
            if time_ms.abs_diff(PRESENT_MS) > 10 {
                let range = [0, random.u64(1..10)].map(|width| CommandKey::new(time_ms + width, 0));
                set.insert_range(range[0], range[1]);
                keys.extend(range);
            }
            set.merge_ranges(past_time_ms, PRESENT_MS);
            assert!(set.is_sorted() && set.0.len() <= MAX_RANGE_COUNT);
        }
        assert_eq!(set.0.len(), MAX_RANGE_COUNT);
        assert!(keys.iter().all(|&key| contains_key(&set, key)));
        assert!(!contains_key(&set, CommandKey::new(PRESENT_MS, 0)));
    }
}
