//! The order of the last `MIN_KEY_COUNT` executed keys, and the large values that they have read.
//!
//! Invariant: a bucket that occurs n times in `bucket_ids` ends with the rows of those n keys. A value's
//! ID is never reused, so a row that outlives its value finds no other one.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::bucket::BucketId;
use crate::codec::write_value;
use crate::limits::{MIN_KEY_COUNT, STATE_ENTRY_OVERHEAD_BYTES};

/// A value's hash, and a serial number that distinguishes values with one hash.
type ValueId = (u32, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReadValue {
    /// The sequence number of the latest key that has read it.
    sequence: u64,
    bytes: Bytes,
}

impl ReadValue {
    fn measure_bytes(&self) -> usize {
        self.bytes.len() + STATE_ENTRY_OVERHEAD_BYTES
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RecentKeys {
    /// The bucket of each key, oldest first.
    bucket_ids: VecDeque<BucketId>,
    /// The sequence number of the first key in `bucket_ids`.
    first_sequence: u64,
    /// Each distinct value is stored once.
    values: BTreeMap<ValueId, ReadValue>,
    value_serial: u64,
}

impl RecentKeys {
    /// Appends a key of `bucket_id`, and returns the bucket of the key that it displaces.
    pub fn push_key(&mut self, bucket_id: BucketId) -> Option<BucketId> {
        let is_full = self.bucket_ids.len() >= MIN_KEY_COUNT;
        let displaced_id = self.bucket_ids.pop_front_if(|_| is_full);
        self.first_sequence = self.first_sequence.wrapping_add(is_full.into());
        self.bucket_ids.push_back(bucket_id);
        displaced_id
    }

    /// Like `key_count` calls of [`push_key`](Self::push_key), for at most `MIN_KEY_COUNT` keys.
    pub fn push_keys(&mut self, bucket_id: BucketId, key_count: usize) {
        let free_count = MIN_KEY_COUNT.saturating_sub(self.bucket_ids.len());
        let displaced_count = key_count.saturating_sub(free_count);
        self.bucket_ids.drain(..displaced_count);
        self.first_sequence = self.first_sequence.wrapping_add(displaced_count as u64);
        (self.bucket_ids).extend(std::iter::repeat_n(bucket_id, key_count));
    }

    /// Reverts the [`push_key`](Self::push_key) that returned `displaced_id`.
    pub fn pop_key(&mut self, displaced_id: Option<BucketId>) {
        self.bucket_ids.pop_back();
        if let Some(bucket_id) = displaced_id {
            self.bucket_ids.push_front(bucket_id);
            self.first_sequence = self.first_sequence.wrapping_sub(1);
        }
    }

    /// Returns the sequence numbers of the keys.
    pub fn get_sequence_range(&self) -> Range<u64> {
        let key_count = self.bucket_ids.len() as u64;
        self.first_sequence..self.first_sequence.wrapping_add(key_count)
    }

    /// Returns the ascending sequence numbers of the keys in `bucket_id`.
    pub fn list_sequences(&self, bucket_id: BucketId) -> Vec<u64> {
        (self.bucket_ids.iter().enumerate())
            .filter(|&(_, &id)| id == bucket_id)
            .map(|(index, _)| self.first_sequence.wrapping_add(index as u64))
            .collect()
    }

    /// Stores `bytes`, which the key with `sequence` has read. Returns a reference for
    /// [`find_value`](Self::find_value).
    pub fn store_value(&mut self, sequence: u64, bytes: Bytes) -> Bytes {
        let hash = xxh3_64(&bytes) as u32;
        let mut candidates = self.values.range((hash, 0)..=(hash, u64::MAX));
        let equal_value = candidates.find(|(_, value)| value.bytes == bytes);
        let id = equal_value.map_or((hash, self.value_serial), |(&id, _)| id);
        self.value_serial = self.value_serial.wrapping_add(1);
        let value = (self.values.entry(id)).or_insert(ReadValue { sequence, bytes });
        value.sequence = value.sequence.max(sequence);
        let mut reference = Vec::new();
        write_value(&id, &mut reference);
        reference.into()
    }

    pub fn find_value(&self, reference: &[u8]) -> Option<Bytes> {
        let id: ValueId = postcard::from_bytes(reference).ok()?;
        Some(self.values.get(&id)?.bytes.clone())
    }

    /// Drops the values that only displaced keys have read, unless `retains_displaced_keys`, and then the
    /// oldest ones beyond `max_bytes`.
    pub fn evict_values(&mut self, retains_displaced_keys: bool, max_bytes: usize) {
        (self.values)
            .retain(|_, value| retains_displaced_keys || value.sequence >= self.first_sequence);
        let mut byte_count = self.measure_value_bytes();
        if byte_count <= max_bytes {
            return;
        }
        let mut ids = Vec::from_iter(self.values.iter().map(|(&id, value)| (value.sequence, id)));
        ids.sort_unstable();
        for (_, id) in ids {
            if byte_count > max_bytes
                && let Some(value) = self.values.remove(&id)
            {
                byte_count -= value.measure_bytes();
            }
        }
    }

    pub fn measure_value_bytes(&self) -> usize {
        self.values.values().map(ReadValue::measure_bytes).sum()
    }

    /// Returns roughly the size of the encoding.
    pub fn measure_bytes(&self) -> usize {
        self.bucket_ids.len() * size_of::<BucketId>() + self.measure_value_bytes()
    }
}
