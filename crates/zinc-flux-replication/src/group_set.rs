//! A sparse bitmap of group IDs.

use std::collections::BTreeMap;
use std::ops::{BitAnd, BitOrAssign, Sub, SubAssign};

use serde::{Deserialize, Deserializer, Serialize};

use crate::GroupId;

const WORD_BITS: u32 = u64::BITS;

/// An ordered set of groups. Copying, uniting or subtracting sets of 60,000 takes microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct GroupSet {
    /// The words that are not zero, by the ID of their lowest bit divided by `WORD_BITS`.
    words: BTreeMap<u32, u64>,
}

fn locate_bit(group: GroupId) -> (u32, u64) {
    (group.0 / WORD_BITS, 1 << (group.0 % WORD_BITS))
}

/// The groups of one word.
struct WordGroups {
    index: u32,
    bits: u64,
}

impl WordGroups {
    fn take_bit(&mut self, offset: u32) -> GroupId {
        self.bits ^= 1 << offset;
        GroupId(self.index * WORD_BITS + offset)
    }
}

impl Iterator for WordGroups {
    type Item = GroupId;

    fn next(&mut self) -> Option<GroupId> {
        (self.bits != 0).then(|| self.take_bit(self.bits.trailing_zeros()))
    }
}

impl DoubleEndedIterator for WordGroups {
    fn next_back(&mut self) -> Option<GroupId> {
        Some(self.take_bit(self.bits.checked_ilog2()?))
    }
}

fn iter_words<'a>(
    words: impl DoubleEndedIterator<Item = (&'a u32, &'a u64)>,
) -> impl DoubleEndedIterator<Item = GroupId> {
    words.flat_map(|(&index, &bits)| WordGroups { index, bits })
}

impl GroupSet {
    /// Adds `group`, and returns whether it was absent.
    pub fn insert(&mut self, group: GroupId) -> bool {
        let (index, bit) = locate_bit(group);
        let word = self.words.entry(index).or_default();
        std::mem::replace(word, *word | bit) & bit == 0
    }

    /// Removes `group`, and returns whether it was present.
    pub fn remove(&mut self, group: GroupId) -> bool {
        let (index, bit) = locate_bit(group);
        self.clear_bits(index, bit) != 0
    }

    /// Returns those of `bits` that were set.
    fn clear_bits(&mut self, index: u32, bits: u64) -> u64 {
        let Some(word) = self.words.get_mut(&index) else {
            return 0;
        };
        let cleared_bits = *word & bits;
        *word &= !bits;
        if *word == 0 {
            self.words.remove(&index);
        }
        cleared_bits
    }

    /// Adds `group` if it `is_included`, and otherwise removes it. Returns whether the set changed.
    pub fn set_included(&mut self, group: GroupId, is_included: bool) -> bool {
        match is_included {
            true => self.insert(group),
            false => self.remove(group),
        }
    }

    /// Returns whether `group` is in the set.
    pub fn contains(&self, group: GroupId) -> bool {
        let (index, bit) = locate_bit(group);
        self.words.get(&index).is_some_and(|word| word & bit != 0)
    }

    /// Returns the number of groups.
    pub fn len(&self) -> usize {
        (self.words.values().map(|word| word.count_ones() as usize)).sum()
    }

    /// Returns whether the set has more than `count` groups, without counting the others.
    pub fn exceeds(&self, count: usize) -> bool {
        let mut total_count = 0;
        self.words.values().any(|word| {
            total_count += word.count_ones() as usize;
            total_count > count
        })
    }

    /// Returns whether the set has no group.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Iterates in ascending order, so the directory is last.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = GroupId> {
        iter_words(self.words.iter())
    }

    /// Iterates over all groups in descending order, beginning at `first` and wrapping around.
    pub fn iter_downward_from(&self, first: GroupId) -> impl Iterator<Item = GroupId> {
        let lower_groups = iter_words(self.words.range(..=locate_bit(first).0)).rev();
        (lower_groups.filter(move |&group| group <= first))
            .chain(self.iter().rev().take_while(move |&group| group > first))
    }

    /// Removes the group with the highest ID.
    pub fn pop_last(&mut self) -> Option<GroupId> {
        let group = self.iter().next_back()?;
        self.remove(group);
        Some(group)
    }

    /// Returns the set whose words are `combine` of this one's and those of `other`.
    fn map_words(&self, other: &Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        let words = self.words.iter().map(|(&index, &word)| {
            (
                index,
                combine(word, other.words.get(&index).copied().unwrap_or(0)),
            )
        });
        Self {
            words: words.filter(|&(_, word)| word != 0).collect(),
        }
    }
}

impl<'de> Deserialize<'de> for GroupSet {
    fn deserialize<Input: Deserializer<'de>>(input: Input) -> Result<Self, Input::Error> {
        let words = BTreeMap::<u32, u64>::deserialize(input)?;
        match (words.iter()).find(|&(&index, &word)| word == 0 || index > u32::MAX / WORD_BITS) {
            None => Ok(Self { words }),
            Some(word) => Err(serde::de::Error::custom(format_args!(
                "the word {word:?} of a group set is empty or out of range"
            ))),
        }
    }
}

impl Extend<GroupId> for GroupSet {
    fn extend<Groups: IntoIterator<Item = GroupId>>(&mut self, groups: Groups) {
        groups.into_iter().for_each(|group| _ = self.insert(group));
    }
}

impl FromIterator<GroupId> for GroupSet {
    fn from_iter<Groups: IntoIterator<Item = GroupId>>(groups: Groups) -> Self {
        let mut set = Self::default();
        set.extend(groups);
        set
    }
}

impl BitOrAssign<&Self> for GroupSet {
    fn bitor_assign(&mut self, other: &Self) {
        for (&index, word) in &other.words {
            *self.words.entry(index).or_default() |= word;
        }
    }
}

impl SubAssign<&Self> for GroupSet {
    fn sub_assign(&mut self, other: &Self) {
        for (&index, &word) in &other.words {
            self.clear_bits(index, word);
        }
    }
}

impl Sub for &GroupSet {
    type Output = GroupSet;

    fn sub(self, other: Self) -> GroupSet {
        self.map_words(other, |word, other_word| word & !other_word)
    }
}

impl BitAnd for &GroupSet {
    type Output = GroupSet;

    fn bitand(self, other: Self) -> GroupSet {
        self.map_words(other, |word, other_word| word & other_word)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn operations_equal_those_of_an_ordered_set() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut draw_group = || GroupId(random.u32(..300).wrapping_sub(100));
            let [first, second] =
                [(); 2].map(|()| BTreeSet::from_iter((0..40).map(|_| draw_group())));
            let [mut set, other] =
                [&first, &second].map(|groups| GroupSet::from_iter(groups.clone()));
            assert!(set.iter().eq(first.iter().copied()));
            assert_eq!(&set - &other, (&first - &second).into_iter().collect());
            assert_eq!(&set & &other, (&first & &second).into_iter().collect());
            assert!(set.exceeds(first.len() - 1) && !set.exceeds(set.len()));
            let start = draw_group();
            let (lower, higher): (Vec<_>, Vec<_>) =
                first.iter().rev().partition(|&&id| id <= start);
            assert!(set.iter_downward_from(start).eq([lower, higher].concat()));
            assert_eq!(
                postcard::from_bytes(&crate::encode_value(&set)),
                Ok(set.clone())
            );
            set |= &other;
            assert_eq!(set.clone().pop_last(), (&first | &second).pop_last());
            set -= &other;
            assert_eq!(set, (&first - &second).into_iter().collect());
            assert_eq!(
                set.remove(start),
                first.contains(&start) && !second.contains(&start)
            );
            assert!(set.insert(start) && !set.insert(start) && set.contains(start));
        }
    }

    #[test]
    fn empty_and_out_of_range_words_are_rejected() {
        for word in [(3, 0), (1 << 26, 1)] {
            let data = crate::encode_value(&BTreeMap::<u32, u64>::from([word]));
            assert!(postcard::from_bytes::<GroupSet>(&data).is_err());
        }
    }
}
