//! The results of the commands whose keys are dated within one interval, in order of execution.
//!
//! Invariant: `rows` consists of whole rows with exactly `key_count` keys. A replica only appends to it; the
//! hash index is built by lookups, which only a leader makes.

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use super::row::{
    MIN_ROW_BYTES, Row, SUFFIX_BITS, extend_run, get_block, get_suffix, read_suffix,
    update_body_length,
};
use crate::codec::{DecodeError, Reader, check_field, write_value};
use crate::{CommandKey, CommandOutcome, OperationOutput, StateEntry};

/// Only read values make an encoded outcome larger than this.
const MAX_SMALL_OUTCOME_BYTES: usize = 2 << 10;
/// The size of a row without its outcome is below this.
const MAX_ROW_HEADER_BYTES: usize = 40;
/// Precedes an outcome whose read values are dropped. No outcome's encoding starts with it.
const DROPPED_VALUES_PREFIX: u8 = u8::MAX;

/// The date of a bucket's keys, in units of 256 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct BucketId(u64);

impl BucketId {
    pub fn from_key(key: CommandKey) -> Self {
        Self((key.0 >> SUFFIX_BITS) as u64)
    }

    /// Returns the bucket of the keys that are dated `unix_time_ms`.
    pub fn from_time(unix_time_ms: u64) -> Self {
        Self(unix_time_ms >> 8)
    }

    pub fn get_time_ms(&self) -> u64 {
        self.0 << 8
    }
}

fn hash_block(suffix: u128) -> u64 {
    xxh3_64(&get_block(suffix).to_le_bytes())
}

/// What a retry needs of a command.
pub(super) struct StoredResult<Outcome> {
    /// A hash of the operations, which detects a key that is reused with another body.
    pub fingerprint: u32,
    pub tick: u64,
    pub outcome: Outcome,
}

/// The outcome in a row.
pub(crate) enum StoredOutcome {
    Complete(CommandOutcome),
    /// Each entry that was read has its version. Its value is empty, or refers to one in `RecentKeys`.
    WithoutValues(CommandOutcome),
}

/// What [`Bucket::push_key`] has changed.
pub(super) struct RowUndo {
    pub usage: Usage,
    previous_row_offset: Option<u32>,
}

/// The amounts that count against the key table's limits.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Usage {
    pub key_count: usize,
    pub byte_count: usize,
    /// The part of `byte_count` that holds the values of `Get` operations.
    pub read_byte_count: usize,
}

impl std::ops::AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.key_count += other.key_count;
        self.byte_count += other.byte_count;
        self.read_byte_count += other.read_byte_count;
    }
}

impl std::ops::SubAssign for Usage {
    fn sub_assign(&mut self, other: Self) {
        self.key_count -= other.key_count;
        self.byte_count -= other.byte_count;
        self.read_byte_count -= other.read_byte_count;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Bucket {
    /// The table's elapsed time at its first maintenance after the latest insertion.
    pub insertion_time_ms: Option<u64>,
    pub usage: Usage,
    first_tick: u64,
    /// Clones share the rows until one of them writes.
    #[serde(
        serialize_with = "serialize_rows",
        deserialize_with = "deserialize_rows"
    )]
    rows: Arc<Vec<u8>>,
    #[serde(skip)]
    last_row_offset: Option<u32>,
    /// The offsets of the rows in `rows[..indexed_bytes]`, by the blocks of their keys.
    #[serde(skip)]
    index: HashTable<u32>,
    #[serde(skip)]
    indexed_bytes: usize,
    /// Whether no row was appended since the latest `drop_large_outcomes`.
    #[serde(skip)]
    pub is_trimmed: bool,
    /// The smallest and the greatest key, if every row was pushed and none was removed.
    #[serde(skip)]
    key_range: Option<(CommandKey, CommandKey)>,
}

fn serialize_rows<S: Serializer>(rows: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(rows)
}

fn deserialize_rows<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<Vec<u8>>, D::Error> {
    <&[u8]>::deserialize(deserializer).map(|rows| Arc::new(rows.to_vec()))
}

impl Bucket {
    pub fn new(first_tick: u64) -> Self {
        Self {
            insertion_time_ms: None,
            usage: Usage::default(),
            first_tick,
            rows: Arc::default(),
            last_row_offset: None,
            index: HashTable::new(),
            indexed_bytes: 0,
            is_trimmed: false,
            key_range: None,
        }
    }

    /// Iterates over the offset and the contents of each row from `start_offset` on.
    fn list_rows(rows: &[u8], start_offset: usize) -> impl Iterator<Item = (u32, Row<'_>)> {
        let mut reader = Reader::new(&rows[start_offset..]);
        std::iter::from_fn(move || {
            let offset = rows.len() - reader.get_remainder().len();
            Some((offset as u32, Row::read(&mut reader).ok()?))
        })
    }

    #[inline]
    fn get_row(&self, offset: u32) -> Row<'_> {
        Row::read(&mut Reader::new(&self.rows[offset as usize..])).expect("the rows are whole")
    }

    #[inline]
    fn update_index(&mut self) {
        let rows = self.rows.as_slice();
        if self.indexed_bytes < rows.len() {
            let hash_row = |&offset: &u32| hash_block(read_suffix(&rows[offset as usize..]));
            (self.index).reserve((rows.len() - self.indexed_bytes) / MIN_ROW_BYTES, hash_row);
            for (offset, row) in Self::list_rows(rows, self.indexed_bytes) {
                (self.index).insert_unique(hash_block(row.suffix), offset, hash_row);
            }
            self.indexed_bytes = rows.len();
        }
    }

    /// Returns the result of `key`. Its outcome is `None` if the stored bytes are damaged.
    pub fn find_result(&mut self, key: CommandKey) -> Option<StoredResult<Option<StoredOutcome>>> {
        self.update_index();
        let suffix = get_suffix(key);
        let row = (self.index.iter_hash(hash_block(suffix)))
            .find_map(|&offset| self.get_row(offset).select_key(suffix))?;
        Some(StoredResult {
            fingerprint: row.fingerprint,
            tick: self.first_tick.wrapping_add(row.tick_offset),
            outcome: match row.body {
                [] => Some(StoredOutcome::Complete(CommandOutcome::Applied {
                    outputs: Vec::new(),
                })),
                [DROPPED_VALUES_PREFIX, bytes @ ..] => postcard::from_bytes(bytes)
                    .ok()
                    .map(StoredOutcome::WithoutValues),
                bytes => postcard::from_bytes(bytes)
                    .ok()
                    .map(StoredOutcome::Complete),
            },
        })
    }

    /// Returns the distance from `key` to the first stored key that is not less, if that is in its block.
    pub fn find_stored_distance(&mut self, key: CommandKey) -> Option<u128> {
        self.update_index();
        let suffix = get_suffix(key);
        (self.index.iter_hash(hash_block(suffix)))
            .map(|&offset| self.get_row(offset))
            .filter(|row| row.get_last_suffix() >= suffix)
            .map(|row| row.suffix.saturating_sub(suffix))
            .min()
    }

    /// Adds the keys that follow the one of the latest [`push_key`](Self::push_key), up to `last_key` in
    /// the same block. All were applied in one tick, without outputs.
    pub fn extend_last_row(&mut self, last_key: CommandKey, fingerprints: &[u32]) -> Usage {
        let offset = self.last_row_offset.expect("a key was pushed");
        let (body_length, start_offset) = (self.get_row(offset).body.len(), self.rows.len());
        self.key_range = (self.key_range).map(|(first, last)| (first, last.max(last_key)));
        let rows = Arc::make_mut(&mut self.rows);
        extend_run(rows, body_length, fingerprints);
        if self.indexed_bytes == start_offset {
            self.indexed_bytes = rows.len();
        }
        let usage = Usage {
            key_count: fingerprints.len(),
            byte_count: rows.len() - start_offset,
            read_byte_count: 0,
        };
        self.usage += usage;
        usage
    }

    /// Appends a row for `key`, or with `may_extend_run` adds it to the last one if it can.
    pub fn push_key(
        &mut self,
        key: CommandKey,
        result: StoredResult<&CommandOutcome>,
        may_extend_run: bool,
    ) -> RowUndo {
        self.is_trimmed = false;
        let (start_offset, previous_row_offset) = (self.rows.len(), self.last_row_offset);
        let key_range = self.key_range.or((start_offset == 0).then_some((key, key)));
        self.key_range = key_range.map(|(first, last)| (first.min(key), last.max(key)));
        let mut outcome_bytes = Vec::new();
        if !matches!(result.outcome, CommandOutcome::Applied { outputs } if outputs.is_empty()) {
            write_value(result.outcome, &mut outcome_bytes);
        }
        let row = Row {
            suffix: get_suffix(key),
            fingerprint: result.fingerprint,
            tick_offset: result.tick.wrapping_sub(self.first_tick),
            body: &outcome_bytes,
        };
        let run_body_length = (previous_row_offset.map(|offset| self.get_row(offset)))
            .filter(|last_row| may_extend_run && last_row.is_continued_by(&row))
            .map(|last_row| last_row.body.len());
        let rows = Arc::make_mut(&mut self.rows);
        if let Some(body_length) = run_body_length {
            extend_run(rows, body_length, &[row.fingerprint]);
            if self.indexed_bytes == start_offset {
                self.indexed_bytes = rows.len();
            }
        } else {
            row.write(rows);
            self.last_row_offset = Some(start_offset as u32);
        }
        let usage = Usage {
            key_count: 1,
            byte_count: rows.len() - start_offset,
            read_byte_count: count_read_bytes(result.outcome),
        };
        self.usage += usage;
        RowUndo {
            usage,
            previous_row_offset,
        }
    }

    /// Removes the last key, for which `push_key` returned `undo`.
    pub fn pop_key(&mut self, undo: &RowUndo) {
        let run_body_offset = (self.last_row_offset)
            .filter(|&offset| Some(offset) == undo.previous_row_offset)
            .map(|offset| self.rows.len() - self.get_row(offset).body.len());
        self.usage -= undo.usage;
        (self.key_range, self.last_row_offset) = (None, undo.previous_row_offset);
        let rows = Arc::make_mut(&mut self.rows);
        rows.truncate(self.usage.byte_count);
        if let Some(body_offset) = run_body_offset {
            update_body_length(rows, body_offset);
        }
        if self.indexed_bytes > self.usage.byte_count {
            (self.index, self.indexed_bytes) = Default::default();
        }
    }

    /// Returns whether the latest insertion is `age_ms` old at the table's `elapsed_ms`.
    pub fn has_age(&self, elapsed_ms: u64, age_ms: u64) -> bool {
        (self.insertion_time_ms).is_some_and(|time_ms| elapsed_ms.saturating_sub(time_ms) >= age_ms)
    }

    /// Returns an upper bound of the usage after [`drop_large_outcomes`](Self::drop_large_outcomes).
    pub fn estimate_trimmed_usage(&self) -> Usage {
        let max_bytes = self.usage.key_count * (MAX_ROW_HEADER_BYTES + MAX_SMALL_OUTCOME_BYTES);
        Usage {
            byte_count: self.usage.byte_count.min(max_bytes),
            ..self.usage
        }
    }

    /// Replaces each read value of the outcomes above `MAX_SMALL_OUTCOME_BYTES` with the result of
    /// `replace_value`, which also receives the number of later keys.
    pub fn drop_large_outcomes(&mut self, mut replace_value: impl FnMut(usize, Bytes) -> Bytes) {
        self.is_trimmed = true;
        let (mut rows, mut later_key_count) = (Vec::new(), self.usage.key_count);
        for (_, mut row) in Self::list_rows(&self.rows, 0) {
            later_key_count -= row.count_keys();
            let mut trimmed_outcome;
            if row.body.len() > MAX_SMALL_OUTCOME_BYTES
                && let Ok(mut outcome) = postcard::from_bytes(row.body)
            {
                let read_bytes = count_read_bytes(&outcome);
                self.usage.read_byte_count = self.usage.read_byte_count.saturating_sub(read_bytes);
                for (_, entry) in list_read_entries(&mut outcome) {
                    entry.value = replace_value(later_key_count, std::mem::take(&mut entry.value));
                }
                trimmed_outcome = vec![DROPPED_VALUES_PREFIX];
                write_value(&outcome, &mut trimmed_outcome);
                row.body = &trimmed_outcome;
            }
            self.last_row_offset = Some(rows.len() as u32);
            row.write(&mut rows);
        }
        (self.usage.byte_count, self.rows) = (rows.len(), Arc::new(rows));
        self.release_memory();
    }

    /// Removes all keys but the last `key_count`.
    pub fn retain_last_keys(&mut self, key_count: usize) {
        (self.key_range, self.last_row_offset) = (None, None);
        let mut rows = Vec::new();
        for row in Self::list_rows(&self.rows, 0).flat_map(|(_, row)| row.split_keys()) {
            if self.usage.key_count <= key_count {
                self.last_row_offset = Some(rows.len() as u32);
                row.write(&mut rows);
                continue;
            }
            let read_bytes =
                postcard::from_bytes(row.body).map_or(0, |outcome| count_read_bytes(&outcome));
            self.usage.read_byte_count = self.usage.read_byte_count.saturating_sub(read_bytes);
            self.usage.key_count -= 1;
        }
        (self.usage.byte_count, self.rows) = (rows.len(), Arc::new(rows));
        self.release_memory();
    }

    /// Frees the index and the spare capacity, which most buckets never need again.
    pub fn release_memory(&mut self) {
        (self.index, self.indexed_bytes) = Default::default();
        if let Some(rows) = Arc::get_mut(&mut self.rows) {
            rows.shrink_to_fit();
        }
    }

    /// Returns the smallest and the greatest key.
    pub fn find_key_range(&self, id: BucketId) -> Option<(CommandKey, CommandKey)> {
        let build_key = |suffix| CommandKey(u128::from(id.0) << SUFFIX_BITS | suffix);
        self.key_range.or_else(|| {
            Self::list_rows(&self.rows, 0)
                .map(|(_, row)| (build_key(row.suffix), build_key(row.get_last_suffix())))
                .reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
        })
    }

    /// Checks the invariant of a decoded bucket, and completes it.
    pub fn finish_decoding(&mut self) -> Result<(), DecodeError> {
        let (mut reader, mut key_count) = (Reader::new(&self.rows), 0);
        while !reader.is_empty() {
            let offset = self.rows.len() - reader.get_remainder().len();
            let row = Row::read(&mut reader)?;
            check_field(row.is_valid(), "run at offset", offset)?;
            key_count += row.count_keys();
            self.last_row_offset = Some(offset as u32);
        }
        let is_valid = key_count == self.usage.key_count
            && self.rows.len() == self.usage.byte_count
            && self.usage.read_byte_count <= self.usage.byte_count;
        check_field(is_valid, "key count or size", self.usage.key_count)
    }
}

fn count_read_bytes(outcome: &CommandOutcome) -> usize {
    let CommandOutcome::Applied { outputs } = outcome else {
        return 0;
    };
    let lengths = outputs.iter().map(|output| match output {
        OperationOutput::Read {
            entry: Some(entry), ..
        } => entry.value.len(),
        _ => 0,
    });
    lengths.sum()
}

/// Iterates over the entries that `outcome` has read, each with the index of its operation.
pub(super) fn list_read_entries(
    outcome: &mut CommandOutcome,
) -> impl Iterator<Item = (usize, &mut StateEntry)> {
    let outputs = match outcome {
        CommandOutcome::Applied { outputs } => outputs.as_mut_slice(),
        CommandOutcome::Refused { .. } => &mut [],
    };
    outputs.iter_mut().filter_map(|output| match output {
        OperationOutput::Read {
            operation_index,
            entry: Some(entry),
        } => Some((usize::from(*operation_index), entry)),
        _ => None,
    })
}
