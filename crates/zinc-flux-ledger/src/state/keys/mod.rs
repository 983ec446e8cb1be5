//! The results of executed commands, by idempotency key.
//!
//! Invariant: every executed key is either in the table or expired, so no key is executed twice.
//! Keys are evicted only by a logged [`KeyClock`], so all replicas evict identically. See
//! `journal/keys-and-clocks.md`.

mod bucket;
mod expired;
mod read_shares;
mod recent;
mod row;
mod run;

use std::collections::BTreeMap;
use std::ops::Range;

use bucket::{Bucket, BucketId, RowUndo, StoredOutcome, StoredResult, Usage, list_read_entries};
use bytes::Bytes;
use expired::ExpiredKeys;
use read_shares::ReadShares;
use recent::RecentKeys;
pub(crate) use run::KeyRun;
use serde::{Deserialize, Serialize};

use super::accounts::AccountStore;
use super::legacy::Format1Keys;
use super::retention_limit::raise_limit;
use crate::codec::{DecodeError, Reader, check_field};
use crate::limits::{
    KEY_RETENTION_MS, MAX_KEY_COUNT, MAX_KEY_TABLE_BYTES, MAX_OUTCOME_BYTES, MAX_READ_RESULT_BYTES,
    MAX_RECENT_READ_BYTES, MIN_KEY_COUNT, MIN_KEY_RETENTION_MS,
};
use crate::{CommandError, CommandKey, CommandOutcome, CommandReply, Operation, RegionState};

/// The promised retention, with slack for the drift of monotonic clocks and the transit of a retry.
const MIN_AGE_MS: u64 = MIN_KEY_RETENTION_MS + 2000;
/// A key that is dated further ahead was accepted while most of the replicas' clocks were wrong.
const MAX_PLAUSIBLE_LEAD_MS: u64 = 120_000;
/// Most commands are executed within this time from the start of their bucket's dates.
const MAX_CURRENT_KEY_AGE_MS: u64 = 750;
/// The memory of a bucket besides its rows. Part of the format, because it decides what a limit evicts.
const BUCKET_OVERHEAD_BYTES: usize = 256;
/// `trusted_time_ms` recovers this fraction, inverted, of the elapsed time when it lags.
const CATCH_UP_DIVISOR: u64 = 16;

/// A logged reading of the leader's clocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct KeyClock {
    /// Monotonic time since the previous reading, or since the leadership began if that is less.
    pub interval_ms: u64,
    /// The median of the replicas' wall clocks, or without a majority a time between the middle two.
    pub unix_time_ms: u64,
}

/// What an insertion changed.
pub(crate) struct KeyUndo {
    bucket_id: BucketId,
    row: RowUndo,
    insertion_time_ms: Option<u64>,
    was_undated: bool,
    displaced_id: Option<BucketId>,
}

/// What a table stores besides its buckets. The first two variants equal the `Option` of format 2.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum TableMode {
    /// The last keys are those with the latest dates.
    #[default]
    Untracked,
    /// It holds every key.
    Format1(Box<Format1Keys>),
    Tracked(Box<RecentKeys>),
    TrackedAfterUnordered(Box<RecentKeys>, UnorderedKeys),
}

/// The keys that a table had when it began to record their order. Any of them may be among the last
/// `MIN_KEY_COUNT`, so none is evicted before that many later keys exist.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct UnorderedKeys {
    /// The sequence number of the first later key.
    end_sequence: u64,
    /// It does not count against the limits, or a full table would never accept the later keys.
    usage: Usage,
}

impl TableMode {
    /// Returns the unordered keys while some of them are among the last `MIN_KEY_COUNT`.
    fn get_unordered_keys(&self) -> Option<UnorderedKeys> {
        let Self::TrackedAfterUnordered(keys, unordered_keys) = self else {
            return None;
        };
        (keys.get_sequence_range().start < unordered_keys.end_sequence).then_some(*unordered_keys)
    }

    fn get_recent_keys(&self) -> Option<&RecentKeys> {
        match self {
            Self::Tracked(keys) | Self::TrackedAfterUnordered(keys, _) => Some(keys),
            _ => None,
        }
    }

    fn get_recent_keys_mut(&mut self) -> Option<&mut RecentKeys> {
        match self {
            Self::Tracked(keys) | Self::TrackedAfterUnordered(keys, _) => Some(keys),
            _ => None,
        }
    }

    /// Returns the sequence numbers of the last rows of `bucket_id` that are among the last executed keys.
    fn list_recent_sequences(&self, bucket_id: BucketId) -> Vec<u64> {
        (self.get_recent_keys()).map_or_else(Vec::new, |keys| keys.list_sequences(bucket_id))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyTable {
    buckets: BTreeMap<BucketId, Bucket>,
    expired_keys: ExpiredKeys,
    /// The sum of the logged intervals. It never exceeds the real time that has passed.
    elapsed_ms: u64,
    /// The wall clock without its forward steps.
    trusted_time_ms: Option<u64>,
    mode: TableMode,
    /// The buckets without an `insertion_time_ms`.
    #[serde(skip)]
    undated_buckets: Vec<BucketId>,
    #[serde(skip)]
    usage: Usage,
    /// The buckets that kept their index at the latest reading, because further keys were likely.
    #[serde(skip)]
    current_buckets: Vec<BucketId>,
    /// The region's [retention limit](super::retention_limit). Stored separately.
    #[serde(skip)]
    pub(super) limit_bytes: Option<u32>,
    /// Keys that are neither stored nor expired. The next command of a batch is likely to have one.
    #[serde(skip)]
    new_keys: Range<u128>,
    #[serde(skip)]
    read_shares: ReadShares,
}

/// Returns whether a table retains keys only for `MIN_AGE_MS`, also without a limit.
fn is_above_target(usage: Usage) -> bool {
    usage.key_count > MAX_KEY_COUNT || usage.byte_count > MAX_OUTCOME_BYTES
}

/// Returns `outcome` with its read values. Each is in `recent_keys`, or in an entry that still has its
/// version, which determines its value.
fn restore_values(
    mut outcome: CommandOutcome,
    operations: &[Operation],
    recent_keys: Option<&RecentKeys>,
    accounts: Option<&AccountStore>,
) -> Option<CommandOutcome> {
    for (operation_index, entry) in list_read_entries(&mut outcome) {
        if let Some(value) = recent_keys.and_then(|keys| keys.find_value(&entry.value)) {
            entry.value = value;
            continue;
        }
        let Operation::Get { account, key, .. } = operations.get(operation_index)? else {
            return None;
        };
        entry.clone_from(
            accounts?
                .read_entry(*account, key, Some(entry.version))
                .ok()??,
        );
    }
    Some(outcome)
}

impl RegionState {
    /// Returns whether `key` is neither stored nor expired.
    pub fn is_new_key(&mut self, key: CommandKey) -> bool {
        matches!(self.keys.find_result(key), Ok(None))
    }

    /// Returns the stored reply to the command with `key` and `operations`, or `None` if `key` may be executed.
    pub(crate) fn find_reply(
        &mut self,
        key: CommandKey,
        fingerprint: u64,
        operations: &[Operation],
    ) -> Result<Option<CommandReply>, CommandError> {
        self.keys
            .find_reply(key, fingerprint, operations, Some(&self.accounts))
    }
}

impl KeyTable {
    /// Returns whether the table should shrink, even if no further command arrives.
    pub fn is_above_target(&self) -> bool {
        is_above_target(self.usage)
    }

    /// Returns `max_bytes`, or the retention limit if that is less.
    fn apply_limit(&self, max_bytes: usize) -> usize {
        (self.limit_bytes).map_or(max_bytes, |limit| max_bytes.min(limit as usize))
    }

    /// Returns the approximate memory of `bucket_count` buckets with `usage`.
    fn estimate_memory(usage: Usage, bucket_count: usize) -> usize {
        usage.byte_count + bucket_count * BUCKET_OVERHEAD_BYTES
    }

    /// Returns the approximate memory of the rows, and of the large values that the last keys have read.
    pub fn measure_parts(&self) -> [usize; 2] {
        let value_bytes = (self.mode.get_recent_keys()).map_or(0, RecentKeys::measure_value_bytes);
        [
            Self::estimate_memory(self.usage, self.buckets.len()),
            value_bytes,
        ]
    }

    fn find_result(
        &mut self,
        key: CommandKey,
    ) -> Result<Option<StoredResult<Option<StoredOutcome>>>, CommandError> {
        if self.new_keys.contains(&key.0) {
            return Ok(None);
        }
        let bucket = self.buckets.get_mut(&BucketId::from_key(key));
        if let Some(result) = bucket.and_then(|bucket| bucket.find_result(key)) {
            return Ok(Some(result));
        }
        match self.expired_keys.find_next_range(key) {
            Some((first, watermark)) if first <= key => {
                Err(CommandError::KeyExpired { key, watermark })
            }
            _ => Ok(None),
        }
    }

    /// Returns the stored reply, or `None` if `key` may be executed. Dropped read values may come from
    /// `accounts`, whose versions must be those of the table's region.
    pub(super) fn find_reply(
        &mut self,
        key: CommandKey,
        fingerprint: u64,
        operations: &[Operation],
        accounts: Option<&AccountStore>,
    ) -> Result<Option<CommandReply>, CommandError> {
        let Some(result) = self.find_result(key)? else {
            return Ok(None);
        };
        if result.fingerprint != fingerprint as u32 {
            return Err(CommandError::KeyReused { key });
        }
        let outcome = result.outcome.and_then(|outcome| match outcome {
            StoredOutcome::Complete(outcome) => Some(outcome),
            StoredOutcome::WithoutValues(outcome) => {
                restore_values(outcome, operations, self.mode.get_recent_keys(), accounts)
            }
        });
        let watermark = key;
        Ok(Some(CommandReply {
            outcome: outcome.ok_or(CommandError::KeyExpired { key, watermark })?,
            tick: result.tick,
            is_duplicate: true,
        }))
    }

    /// Checks that the table can store the result of `operations`. Large reads block only other reads,
    /// and those of `caller` only once it has as many bytes as remain below twice the limit.
    pub fn check_capacity(
        &self,
        caller: &str,
        operations: &[Operation],
    ) -> Result<(), CommandError> {
        let is_read = |operation: &Operation| matches!(operation, Operation::Get { .. });
        let count_other_bytes =
            |usage: Usage| usage.byte_count.saturating_sub(usage.read_byte_count);
        let exempt_usage =
            (self.mode.get_unordered_keys()).map_or_else(Usage::default, |keys| keys.usage);
        let read_bytes = (self.usage.read_byte_count).saturating_sub(exempt_usage.read_byte_count);
        let max_bytes = if count_other_bytes(self.usage)
            .saturating_sub(count_other_bytes(exempt_usage))
            >= MAX_KEY_TABLE_BYTES
        {
            MAX_KEY_TABLE_BYTES
        } else if read_bytes >= MAX_READ_RESULT_BYTES
            && operations.iter().any(is_read)
            && read_bytes + self.read_shares.get_bytes(caller) >= 2 * MAX_READ_RESULT_BYTES
        {
            MAX_READ_RESULT_BYTES
        } else {
            return Ok(());
        };
        Err(CommandError::KeyTableFull { max_bytes })
    }

    /// Counts the read values of the insertion that returned `undo` against `caller`.
    pub fn charge_read_values(&mut self, caller: &str, undo: &KeyUndo) {
        if undo.row.usage.read_byte_count > 0 {
            (self.read_shares).add_bytes(caller, undo.row.usage.read_byte_count);
        }
    }

    /// Stores the result of a new key. Only commands since format 4 set `may_extend_run`, because
    /// the size of the table decides what it evicts.
    pub fn insert(
        &mut self,
        key: CommandKey,
        fingerprint: u64,
        tick: u64,
        outcome: &CommandOutcome,
        may_extend_run: bool,
    ) -> KeyUndo {
        self.exclude_from_new_keys(key, key);
        let bucket_id = BucketId::from_key(key);
        let bucket = (self.buckets.entry(bucket_id)).or_insert_with(|| Bucket::new(tick));
        let insertion_time_ms = bucket.insertion_time_ms.take();
        let was_undated = insertion_time_ms.is_none() && bucket.usage.key_count > 0;
        if !was_undated {
            self.undated_buckets.push(bucket_id);
        }
        let result = StoredResult {
            fingerprint: fingerprint as u32,
            tick,
            outcome,
        };
        let row = bucket.push_key(key, result, may_extend_run);
        self.usage += row.usage;
        KeyUndo {
            bucket_id,
            row,
            insertion_time_ms,
            was_undated,
            displaced_id: (self.mode.get_recent_keys_mut())
                .and_then(|keys| keys.push_key(bucket_id)),
        }
    }

    /// Reverts the latest [`insert`](Self::insert).
    pub fn revert_insertion(&mut self, undo: KeyUndo) {
        let bucket =
            (self.buckets.get_mut(&undo.bucket_id)).expect("no key is evicted after a savepoint");
        bucket.pop_key(&undo.row);
        bucket.insertion_time_ms = undo.insertion_time_ms;
        self.usage -= undo.row.usage;
        if bucket.usage.key_count == 0 {
            self.buckets.remove(&undo.bucket_id);
        }
        if !undo.was_undated {
            self.undated_buckets.pop();
        }
        if let Some(keys) = self.mode.get_recent_keys_mut() {
            keys.pop_key(undo.displaced_id);
        }
    }

    pub fn tracks_recent_keys(&self) -> bool {
        self.mode.get_recent_keys().is_some()
    }

    /// Begins to record the order of insertions. Earlier ones are ordered by their buckets' ages, which is
    /// only an estimate.
    pub fn track_recent_keys(&mut self, retains_unordered_keys: bool) {
        let mut buckets = Vec::from_iter(&self.buckets);
        buckets.sort_by_key(|(_, bucket)| bucket.insertion_time_ms.unwrap_or(u64::MAX));
        let mut keys = RecentKeys::default();
        for (&bucket_id, bucket) in buckets {
            for _ in 0..bucket.usage.key_count.min(MIN_KEY_COUNT) {
                keys.push_key(bucket_id);
            }
        }
        let unordered_keys = UnorderedKeys {
            end_sequence: keys.get_sequence_range().end,
            usage: self.usage,
        };
        self.mode = match retains_unordered_keys {
            true => TableMode::TrackedAfterUnordered(keys.into(), unordered_keys),
            false => TableMode::Tracked(keys.into()),
        };
    }

    /// Ages the keys, and evicts those that the table need not retain. In a record of format 2, large
    /// results also evict the last `MIN_KEY_COUNT` keys.
    pub fn advance_clock(&mut self, clock: KeyClock, format_version: u8) {
        self.new_keys = 0..0;
        self.elapsed_ms = self.elapsed_ms.saturating_add(clock.interval_ms);
        self.read_shares.advance_clock(self.elapsed_ms);
        let max_step_ms = (clock.interval_ms).saturating_add(clock.interval_ms / CATCH_UP_DIVISOR);
        // The first reading may be wrong already, which an earlier key then reveals.
        let first_date_ms = self.buckets.keys().next().map(BucketId::get_time_ms);
        self.trusted_time_ms = (self.trusted_time_ms.or(first_date_ms))
            .map(|time_ms| time_ms.saturating_add(max_step_ms).min(clock.unix_time_ms));
        for bucket_id in self.undated_buckets.drain(..) {
            if let Some(bucket) = self.buckets.get_mut(&bucket_id) {
                bucket.insertion_time_ms = Some(self.elapsed_ms);
                self.current_buckets.push(bucket_id);
            }
        }
        let current_dates =
            clock.unix_time_ms.saturating_sub(MAX_CURRENT_KEY_AGE_MS)..=clock.unix_time_ms;
        let is_old = |bucket_id: &mut BucketId| !current_dates.contains(&bucket_id.get_time_ms());
        for bucket_id in self.current_buckets.extract_if(.., is_old) {
            if let Some(bucket) = self.buckets.get_mut(&bucket_id) {
                bucket.release_memory();
            }
        }
        let retains_last_keys = format_version > 2;
        let retains_all_keys = self.mode.get_unordered_keys().is_some();
        if !retains_all_keys {
            for bucket_id in self.select_evicted_buckets(clock.unix_time_ms, retains_last_keys) {
                self.evict_bucket(bucket_id, retains_last_keys);
            }
        }
        if retains_last_keys {
            self.drop_large_outcomes();
        }
        let max_value_bytes = self.apply_limit(MAX_RECENT_READ_BYTES);
        if let Some(keys) = self.mode.get_recent_keys_mut() {
            keys.evict_values(retains_all_keys, max_value_bytes);
        }
        self.limit_bytes =
            (self.limit_bytes).and_then(|limit| raise_limit(limit, clock.interval_ms));
        let past_time_ms = self.get_trusted_time_ms().saturating_sub(MIN_AGE_MS);
        (self.expired_keys).merge_ranges(past_time_ms, clock.unix_time_ms);
    }

    /// Evicts the rows of `bucket_id`, except those of the table's last keys.
    fn evict_bucket(&mut self, bucket_id: BucketId, retains_last_keys: bool) {
        let key_count = self.buckets[&bucket_id].usage.key_count;
        let mut retained_count = self.mode.list_recent_sequences(bucket_id).len();
        if retains_last_keys
            && self.usage.key_count - key_count < MIN_KEY_COUNT
            && key_count > MIN_KEY_COUNT
        {
            retained_count = MIN_KEY_COUNT;
        }
        if retained_count < key_count
            && let Some(mut bucket) = self.buckets.remove(&bucket_id)
            && let Some((first, last)) = bucket.find_key_range(bucket_id)
        {
            self.usage -= bucket.usage;
            self.expired_keys.insert_range(first, last);
            // A lookup finds a retained row before it consults the expired range.
            if retained_count > 0 {
                bucket.retain_last_keys(retained_count);
                self.usage += bucket.usage;
                self.buckets.insert(bucket_id, bucket);
            }
        }
    }

    /// Shrinks a table that is above its target, without evicting the keys with small results.
    fn drop_large_outcomes(&mut self) {
        // The values of a key that only the estimated order has displaced are the first to be evicted.
        let displaced_sequence = self.mode.get_unordered_keys().map(|_| 0);
        let max_bytes = self.apply_limit(MAX_OUTCOME_BYTES);
        for (&bucket_id, bucket) in &mut self.buckets {
            if self.usage.byte_count <= max_bytes {
                break;
            }
            if bucket.usage.read_byte_count > 0
                && !bucket.is_trimmed
                && bucket.has_age(self.elapsed_ms, MIN_AGE_MS)
            {
                let sequences = self.mode.list_recent_sequences(bucket_id);
                self.usage -= bucket.usage;
                bucket.drop_large_outcomes(|later_row_count, value| {
                    let sequence = sequences.iter().nth_back(later_row_count).copied();
                    (self
                        .mode
                        .get_recent_keys_mut()
                        .zip(sequence.or(displaced_sequence)))
                    .map_or_else(Bytes::new, |(keys, sequence)| {
                        keys.store_value(sequence, value)
                    })
                });
                self.usage += bucket.usage;
            }
        }
    }

    pub fn get_trusted_time_ms(&self) -> u64 {
        self.trusted_time_ms.unwrap_or(0)
    }

    /// An evicted key expires its neighbors too. Keys with a date that a correct client may still
    /// use are therefore never selected, and those far in the future only as a last resort.
    fn select_evicted_buckets(&self, unix_time_ms: u64, retains_last_keys: bool) -> Vec<BucketId> {
        let has_age = |bucket: &Bucket, age_ms| bucket.has_age(self.elapsed_ms, age_ms);
        let past_end = BucketId::from_time(unix_time_ms.saturating_sub(MIN_AGE_MS));
        let retained_start =
            BucketId::from_time(self.get_trusted_time_ms().saturating_sub(KEY_RETENTION_MS));
        let (mut usage, mut bucket_ids) = (self.usage, Vec::new());
        for (&bucket_id, bucket) in self.buckets.range(..past_end) {
            let has_last_keys = usage.key_count - bucket.usage.key_count < MIN_KEY_COUNT;
            // A bucket that exceeds the target by itself could keep the table full forever.
            if retains_last_keys
                && has_last_keys
                && !is_above_target(bucket.estimate_trimmed_usage())
            {
                break;
            }
            let memory_bytes = Self::estimate_memory(usage, self.buckets.len() - bucket_ids.len());
            let min_age_ms =
                if is_above_target(usage) || memory_bytes > self.apply_limit(usize::MAX) {
                    MIN_AGE_MS
                } else if bucket_id < retained_start && !has_last_keys {
                    KEY_RETENTION_MS
                } else {
                    break;
                };
            if has_age(bucket, min_age_ms) {
                usage -= bucket.usage;
                bucket_ids.push(bucket_id);
            }
        }
        let future_start = BucketId::from_time(unix_time_ms.saturating_add(MAX_PLAUSIBLE_LEAD_MS));
        for (&bucket_id, bucket) in self.buckets.range(future_start..) {
            if usage.byte_count <= MAX_READ_RESULT_BYTES / 2 {
                break;
            }
            if has_age(bucket, MIN_AGE_MS) {
                usage -= bucket.usage;
                bucket_ids.push(bucket_id);
            }
        }
        bucket_ids
    }

    pub fn find_expired_dates(&self, unix_time_ms: u64) -> Option<[u64; 2]> {
        let range = (self.expired_keys).find_next_range(CommandKey::new(unix_time_ms, 0))?;
        Some([range.0, range.1].map(CommandKey::get_unix_time_ms))
    }

    /// Returns roughly the size of the table's encoding.
    pub fn measure_bytes(&self) -> usize {
        let recent_bytes = (self.mode.get_recent_keys()).map_or(0, RecentKeys::measure_bytes);
        self.usage.byte_count + self.buckets.len() * size_of::<Usage>() + recent_bytes
    }

    /// Reads the part of a snapshot that precedes the columns.
    pub fn begin_decoding(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.get_version() > 1 {
            return reader.read_value();
        }
        Ok(Self {
            mode: TableMode::Format1(Box::new(Format1Keys::read_header(reader)?)),
            ..Self::default()
        })
    }

    /// Reads the part that follows the columns, validates the table, and recomputes its totals.
    pub fn finish_decoding(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        if let TableMode::Format1(keys) = &mut self.mode
            && reader.get_version() == 1
        {
            keys.read_rows(reader)?;
        }
        self.validate_and_recount()
    }

    /// Returns the sum of the logged intervals.
    pub fn get_elapsed_ms(&self) -> u64 {
        self.elapsed_ms
    }

    /// Completes a table that has just been deserialized.
    pub fn validate_and_recount(&mut self) -> Result<(), DecodeError> {
        check_field(self.expired_keys.is_sorted(), "expired key order", 0)?;
        for (&bucket_id, bucket) in &mut self.buckets {
            bucket.finish_decoding()?;
            self.usage += bucket.usage;
            if bucket.insertion_time_ms.is_none() {
                self.undated_buckets.push(bucket_id);
            }
        }
        Ok(())
    }

    /// Stores the result of a command that a replica applies, in a row of its own.
    pub fn apply_result(
        &mut self,
        key: CommandKey,
        fingerprint: u64,
        tick: u64,
        outcome: &CommandOutcome,
    ) {
        match &mut self.mode {
            TableMode::Format1(keys) => keys.insert(key, (fingerprint, tick), outcome),
            _ => drop(self.insert(key, fingerprint, tick, outcome, false)),
        }
    }

    /// Evicts as format 1 does at the end of each record. It does nothing to a converted table.
    pub fn end_format_1_record(&mut self) {
        if let TableMode::Format1(keys) = &mut self.mode {
            keys.evict_keys();
        }
    }

    /// Converts a table of format 1. Its keys count as just inserted.
    #[inline]
    pub fn convert_format_1(&mut self) {
        let TableMode::Format1(keys) = &mut self.mode else {
            return;
        };
        let keys = std::mem::take(&mut **keys);
        (self.mode, self.new_keys) = (TableMode::Untracked, 0..0);
        let outputs = Vec::new();
        let plain_outcome = CommandOutcome::Applied { outputs };
        for (key, (fingerprint, tick)) in keys.results {
            let outcome = keys.outcomes.get(&key).unwrap_or(&plain_outcome);
            self.insert(key, fingerprint, tick, outcome, false);
        }
        if let Some(watermark) = keys.watermark {
            self.expired_keys.insert_range(CommandKey(0), watermark);
        }
    }
}
