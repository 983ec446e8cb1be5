//! The results of the commands whose keys are dated within one interval, in order of execution.
//!
//! Invariant: `rows` consists of exactly `key_count` whole rows. A replica only appends to it; the
//! hash index is built by lookups, which only a leader makes.

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{DecodeError, Reader, check_field, write_integer, write_value};
use crate::{CommandKey, CommandOutcome, OperationOutput, StateEntry};

/// A row omits the leading bytes of its key, which equal the bucket's ID.
const ID_BYTES: usize = 5;
const SUFFIX_BYTES: usize = 16 - ID_BYTES;
const SUFFIX_BITS: usize = 8 * SUFFIX_BYTES;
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

fn get_suffix(key: CommandKey) -> [u8; SUFFIX_BYTES] {
    *(key.0.to_be_bytes().last_chunk()).expect("SUFFIX_BYTES is below 16")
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

/// Reads the key suffix, the fingerprint, the tick and the encoded outcome, which is empty for an
/// applied command without outputs.
fn read_row<'a>(
    reader: &mut Reader<'a>,
    first_tick: u64,
) -> Result<(&'a [u8], StoredResult<&'a [u8]>), DecodeError> {
    let suffix = reader.read_bytes(SUFFIX_BYTES as u64)?;
    let fingerprint = u32::from_le_bytes(reader.read_value()?);
    let tick = first_tick.wrapping_add(reader.read_integer()?);
    let outcome_length = reader.read_integer()?;
    let result = StoredResult {
        fingerprint,
        tick,
        outcome: reader.read_bytes(outcome_length)?,
    };
    Ok((suffix, result))
}

fn write_row(suffix: &[u8], result: StoredResult<&[u8]>, first_tick: u64, rows: &mut Vec<u8>) {
    rows.extend_from_slice(suffix);
    rows.extend_from_slice(&result.fingerprint.to_le_bytes());
    write_integer(result.tick.wrapping_sub(first_tick), rows);
    write_integer(result.outcome.len() as u64, rows);
    rows.extend_from_slice(result.outcome);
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
    /// The offsets of the rows in `rows[..indexed_bytes]`.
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
            index: HashTable::new(),
            indexed_bytes: 0,
            is_trimmed: false,
            key_range: None,
        }
    }

    /// Iterates over the offset and the key suffix of each row from `start_offset` on.
    fn list_rows(rows: &[u8], start_offset: usize) -> impl Iterator<Item = (usize, &[u8])> {
        let mut reader = Reader::new(&rows[start_offset..]);
        std::iter::from_fn(move || {
            let (suffix, _) = read_row(&mut reader, 0).ok()?;
            Some((suffix.as_ptr().addr() - rows.as_ptr().addr(), suffix))
        })
    }

    /// Returns the result of `key`. Its outcome is `None` if the stored bytes are damaged.
    pub fn find_result(&mut self, key: CommandKey) -> Option<StoredResult<Option<StoredOutcome>>> {
        let rows = self.rows.as_slice();
        let get_stored_suffix = |&offset: &u32| &rows[offset as usize..][..SUFFIX_BYTES];
        let hash_row = |offset: &u32| xxh3_64(get_stored_suffix(offset));
        (self.index).reserve(self.usage.key_count - self.index.len(), hash_row);
        for (offset, suffix) in Self::list_rows(rows, self.indexed_bytes) {
            (self.index).insert_unique(xxh3_64(suffix), offset as u32, hash_row);
        }
        self.indexed_bytes = rows.len();

        let suffix = get_suffix(key);
        let is_match = |offset: &u32| get_stored_suffix(offset) == suffix;
        let offset = *self.index.find(xxh3_64(&suffix), is_match)? as usize;
        let (_, result) = read_row(&mut Reader::new(&rows[offset..]), self.first_tick).ok()?;
        Some(StoredResult {
            fingerprint: result.fingerprint,
            tick: result.tick,
            outcome: match result.outcome {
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

    /// Appends a row, and returns what it adds to `usage`.
    pub fn push_row(&mut self, key: CommandKey, result: StoredResult<&CommandOutcome>) -> Usage {
        self.is_trimmed = false;
        let rows = Arc::make_mut(&mut self.rows);
        let start_offset = rows.len();
        let key_range = self.key_range.or((start_offset == 0).then_some((key, key)));
        self.key_range = key_range.map(|(first, last)| (first.min(key), last.max(key)));
        let mut outcome_bytes = Vec::new();
        if !matches!(result.outcome, CommandOutcome::Applied { outputs } if outputs.is_empty()) {
            write_value(result.outcome, &mut outcome_bytes);
        }
        let encoded_result = StoredResult {
            fingerprint: result.fingerprint,
            tick: result.tick,
            outcome: outcome_bytes.as_slice(),
        };
        write_row(&get_suffix(key), encoded_result, self.first_tick, rows);
        let usage = Usage {
            key_count: 1,
            byte_count: rows.len() - start_offset,
            read_byte_count: count_read_bytes(result.outcome),
        };
        self.usage += usage;
        usage
    }

    /// Removes the last row, for which `push_row` returned `usage`.
    pub fn pop_row(&mut self, usage: Usage) {
        self.usage -= usage;
        self.key_range = None;
        Arc::make_mut(&mut self.rows).truncate(self.usage.byte_count);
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
    /// `replace_value`, which also receives the number of later rows.
    pub fn drop_large_outcomes(&mut self, mut replace_value: impl FnMut(usize, Bytes) -> Bytes) {
        self.is_trimmed = true;
        let (mut reader, mut rows) = (Reader::new(&self.rows), Vec::new());
        let mut later_row_count = self.usage.key_count;
        while let Ok((suffix, mut result)) = read_row(&mut reader, self.first_tick) {
            later_row_count -= 1;
            let mut trimmed_outcome;
            if result.outcome.len() > MAX_SMALL_OUTCOME_BYTES
                && let Ok(mut outcome) = postcard::from_bytes(result.outcome)
            {
                let read_bytes = count_read_bytes(&outcome);
                self.usage.read_byte_count = self.usage.read_byte_count.saturating_sub(read_bytes);
                for (_, entry) in list_read_entries(&mut outcome) {
                    entry.value = replace_value(later_row_count, std::mem::take(&mut entry.value));
                }
                trimmed_outcome = vec![DROPPED_VALUES_PREFIX];
                write_value(&outcome, &mut trimmed_outcome);
                result.outcome = &trimmed_outcome;
            }
            write_row(suffix, result, self.first_tick, &mut rows);
        }
        (self.usage.byte_count, self.rows) = (rows.len(), Arc::new(rows));
        self.release_memory();
    }

    /// Removes all rows but the last `key_count`.
    pub fn retain_last_rows(&mut self, key_count: usize) {
        self.key_range = None;
        let mut reader = Reader::new(&self.rows);
        let mut rows = Vec::new();
        while let Ok((suffix, result)) = read_row(&mut reader, self.first_tick) {
            if self.usage.key_count <= key_count {
                write_row(suffix, result, self.first_tick, &mut rows);
                continue;
            }
            let read_bytes = postcard::from_bytes(result.outcome)
                .map_or(0, |outcome| count_read_bytes(&outcome));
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
        let keys = Self::list_rows(&self.rows, 0).map(|(_, suffix)| {
            let mut bytes = (u128::from(id.0) << SUFFIX_BITS).to_be_bytes();
            bytes[ID_BYTES..].copy_from_slice(suffix);
            CommandKey(u128::from_be_bytes(bytes))
        });
        self.key_range.or_else(|| {
            (keys.map(|key| (key, key)))
                .reduce(|(first, last), (key, _)| (first.min(key), last.max(key)))
        })
    }

    /// Checks the invariant of a decoded bucket.
    pub fn check_rows(&self) -> Result<(), DecodeError> {
        let (mut reader, mut row_count) = (Reader::new(&self.rows), 0);
        while !reader.is_empty() {
            read_row(&mut reader, 0)?;
            row_count += 1;
        }
        let is_valid = row_count == self.usage.key_count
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
