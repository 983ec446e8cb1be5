//! Looks up and stores consecutive keys together.
//!
//! Invariant: a table that has stored a run equals one that has stored its keys one by one.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::KeyTable;
use super::bucket::BucketId;
use super::row::BLOCK_LENGTH;
use crate::command_batch::FlatCommand;
use crate::{CommandKey, CommandOutcome};

/// Consecutive keys of one block, whose commands were applied without outputs.
#[derive(Default)]
pub(crate) struct KeyRun {
    last_key: CommandKey,
    fingerprints: SmallVec<[u32; BLOCK_LENGTH as usize]>,
}

impl KeyRun {
    pub fn count_keys(&self) -> usize {
        self.fingerprints.len()
    }

    /// Returns whether the run has keys, and `key` can join them.
    #[inline]
    pub fn is_continued_by(&self, key: CommandKey) -> bool {
        key.0 == self.last_key.0.wrapping_add(1)
            && !key.0.is_multiple_of(BLOCK_LENGTH)
            && !self.fingerprints.is_empty()
    }

    /// The run must be empty, or continued by the key of `command`.
    #[inline]
    pub fn push_command(&mut self, command: FlatCommand) {
        self.last_key = command.key;
        self.fingerprints.push(xxh3_64(command.operations) as u32);
    }
}

impl KeyTable {
    /// Returns how many consecutive keys from `key` on are neither stored nor expired, up to the end of
    /// its block.
    pub fn count_new_keys(&mut self, key: CommandKey) -> usize {
        if self.new_keys.contains(&key.0) {
            return (self.new_keys.end - key.0) as usize;
        }
        let bucket = self.buckets.get_mut(&BucketId::from_key(key));
        let stored_distance = bucket.and_then(|bucket| bucket.find_stored_distance(key));
        let expired_distance = (self.expired_keys.find_next_range(key))
            .map(|(first_key, _)| first_key.0.saturating_sub(key.0));
        let key_count = (stored_distance.into_iter().chain(expired_distance))
            .fold(BLOCK_LENGTH - key.0 % BLOCK_LENGTH, u128::min);
        self.new_keys = key.0..key.0.saturating_add(key_count);
        key_count as usize
    }

    /// Notes that the keys from `first_key` to `last_key` are being stored.
    pub(super) fn exclude_from_new_keys(&mut self, first_key: CommandKey, last_key: CommandKey) {
        if first_key.0 < self.new_keys.end && last_key.0 >= self.new_keys.start {
            self.new_keys.start = last_key.0.saturating_add(1);
        }
    }

    /// Stores the keys of `run`, which were executed in `tick`, and empties it.
    pub fn insert_run(&mut self, run: &mut KeyRun, tick: u64) {
        let Some((&fingerprint, later_fingerprints)) = run.fingerprints.split_first() else {
            return;
        };
        let first_key = CommandKey(run.last_key.0 - later_fingerprints.len() as u128);
        let outcome = CommandOutcome::Applied {
            outputs: Vec::new(),
        };
        self.insert(first_key, fingerprint.into(), tick, &outcome, true);
        if !later_fingerprints.is_empty() {
            self.exclude_from_new_keys(first_key, run.last_key);
            let bucket_id = BucketId::from_key(first_key);
            let bucket = (self.buckets.get_mut(&bucket_id)).expect("the first key was inserted");
            self.usage += bucket.extend_last_row(run.last_key, later_fingerprints);
            if let Some(keys) = self.mode.get_recent_keys_mut() {
                keys.push_keys(bucket_id, later_fingerprints.len());
            }
        }
        run.fingerprints.clear();
    }
}
