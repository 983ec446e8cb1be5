//! Replicas apply committed records in bulk, while the node is otherwise idle or in an apply job.
//!
//! Nothing on the commit path reads a follower's state, or the cells and lanes of a leader's.
//! Applying each record at once would delay syncs and frames, and would load the region into the
//! CPU cache once per record. Invariant: a replica applies its backlog before it handles any other
//! event or a request, so snapshots, reads and new leaders always see the whole committed log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{AppliedRecord, RegionId, RegionState};
use zinc_flux_prefetch::{load_remainder, prefetch_slice, prefetch_spare_capacity};

use crate::context::Context;
use crate::error::FatalError;

/// The age at which a backlog is due. It is random, so that a node's backlogs do not coincide.
const BACKLOG_DELAY_MS: Range<u64> = 2000..6000;
/// A backlog of this size is due at once, which bounds the work of a failover.
const DUE_BACKLOG_BYTES: usize = 96 << 10;
/// One step applies no further record after this many bytes, about half a millisecond of commands.
pub(super) const STEP_BYTES: usize = 64 << 10;
/// A record of this size holds a field checkpoint or large values, which cost little per byte.
pub(super) const LARGE_RECORD_BYTES: usize = 256 << 10;
/// A backlog with this many bytes in other records waits for no idle period, which a busy region never leaves.
const URGENT_BACKLOG_BYTES: usize = 192 << 10;
/// While a node's backlogs hold more than this, records are applied on arrival.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// While they hold more than this, a backlog needs an apply job at a quarter of the usual size.
const APPLY_JOB_PRESSURE_BYTES: usize = MAX_BACKLOG_BYTES / 4 * 3;
/// A follower whose apply jobs lag by this much applies its backlog under the lock.
const MAX_APPLY_JOB_LAG_BYTES: usize = 2 << 20;
/// While a node's backlogs hold more than this, jobs are too slow, and large regions apply their records under the lock.
const MAX_JOB_BACKLOG_BYTES: usize = 512 << 20;

/// The regions that have a backlog, in order of due time.
#[derive(Default)]
pub(super) struct BacklogQueue {
    regions: BTreeSet<(Duration, RegionId)>,
    byte_count: usize,
}

impl BacklogQueue {
    pub fn is_full(&self) -> bool {
        self.byte_count > MAX_BACKLOG_BYTES
    }

    pub fn permits_jobs(&self) -> bool {
        self.byte_count <= MAX_JOB_BACKLOG_BYTES
    }

    /// Returns the region whose backlog has been due the longest at `time`.
    pub fn find_due_region(&self, time: Duration) -> Option<RegionId> {
        let &(due_time, region) = self.regions.first()?;
        (due_time <= time).then_some(region)
    }
}

/// The committed records that one replica has not applied, each with its log index.
#[derive(Default)]
pub(super) struct Backlog {
    records: Vec<(u64, Bytes)>,
    byte_count: usize,
    small_record_bytes: usize,
    /// The entry in the [`BacklogQueue`].
    due_time: Option<Duration>,
}

impl Backlog {
    pub fn push_record(&mut self, queue: &mut BacklogQueue, index: u64, record: Bytes) {
        queue.byte_count += record.len();
        self.byte_count += record.len();
        self.small_record_bytes += measure_small_record(&record);
        self.records.push((index, record));
    }

    pub fn get_records(&self) -> &[(u64, Bytes)] {
        &self.records
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Removes `region` from `queue`.
    pub fn cancel_apply(&mut self, queue: &mut BacklogQueue, region: RegionId) {
        if let Some(due_time) = self.due_time.take() {
            queue.regions.remove(&(due_time, region));
        }
    }

    /// Removes the oldest `record_count` records, which have been applied.
    pub fn remove_records(&mut self, queue: &mut BacklogQueue, record_count: usize) {
        for (_, record) in self.records.drain(..record_count) {
            queue.byte_count -= record.len();
            self.byte_count -= record.len();
            self.small_record_bytes -= measure_small_record(&record);
        }
    }

    /// Returns whether the backlog would take too long to apply in one step.
    pub fn needs_slices(&self) -> bool {
        self.small_record_bytes >= URGENT_BACKLOG_BYTES
    }

    /// Returns whether the backlog has grown to `min_job_bytes`, because idle periods have not sufficed.
    pub fn needs_apply_job(&self, queue: &BacklogQueue, min_job_bytes: usize) -> bool {
        let has_pressure = queue.byte_count > APPLY_JOB_PRESSURE_BYTES;
        self.byte_count >= min_job_bytes / if has_pressure { 4 } else { 1 }
    }

    /// Returns whether the backlog is too large to leave to apply jobs.
    pub fn exceeds_apply_job_lag(&self) -> bool {
        self.small_record_bytes >= MAX_APPLY_JOB_LAG_BYTES
    }

    /// Enters `region` in `queue`, for the next idle period if the backlog `is_urgent` or large.
    pub fn schedule_apply(
        &mut self,
        context: &mut Context,
        queue: &mut BacklogQueue,
        region: RegionId,
        is_urgent: bool,
    ) {
        let now = context.now.monotonic;
        let is_due = is_urgent || self.byte_count >= DUE_BACKLOG_BYTES;
        let due_time = match self.due_time {
            Some(time) if !is_due || time <= now => return,
            _ if is_due => now,
            _ => now + Duration::from_millis(context.random.u64(BACKLOG_DELAY_MS)),
        };
        if let Some(previous_time) = self.due_time.replace(due_time) {
            queue.regions.remove(&(previous_time, region));
        }
        queue.regions.insert((due_time, region));
    }

    /// Applies the oldest records to `state` until they reach `max_bytes`, and calls `handle_applied`
    /// after each. Returns their size.
    pub fn apply_records(
        &mut self,
        queue: &mut BacklogQueue,
        state: &mut RegionState,
        max_bytes: usize,
        handle_applied: impl FnMut(&mut RegionState, AppliedRecord),
    ) -> Result<usize, FatalError> {
        if self.records.is_empty() {
            return Ok(0);
        }
        let mut byte_count = 0;
        let record_count = (self.records.iter())
            .take_while(|(_, record)| {
                let is_included = byte_count < max_bytes;
                byte_count += if is_included { record.len() } else { 0 };
                is_included
            })
            .count();
        if record_count == self.records.len() {
            self.cancel_apply(queue, state.get_id());
        }
        let result = apply_records_until(
            state,
            &self.records[..record_count],
            || false,
            handle_applied,
        );
        self.remove_records(queue, record_count);
        result.map(|()| byte_count)
    }

    pub fn prefetch_end(&self) {
        prefetch_spare_capacity(&self.records, 1);
    }
}

fn measure_small_record(record: &[u8]) -> usize {
    if record.len() < LARGE_RECORD_BYTES {
        record.len()
    } else {
        0
    }
}

/// Applies `records` in order until `is_interrupted`, and calls `handle_applied` after each.
pub(super) fn apply_records_until(
    state: &mut RegionState,
    records: &[(u64, Bytes)],
    is_interrupted: impl Fn() -> bool,
    mut handle_applied: impl FnMut(&mut RegionState, AppliedRecord),
) -> Result<(), FatalError> {
    state.prefetch_counters(records.iter().map(|(_, record)| record.len()).sum());
    let mut records = records.iter().peekable();
    while let Some((index, record)) = records.next().filter(|_| !is_interrupted()) {
        if let Some((_, next_record)) = records.peek() {
            prefetch_slice(next_record);
        }
        // Each block header of a checkpoint locates the next, so their misses would be serial.
        load_remainder(record);
        let applied = apply_record(state, *index, record)?;
        handle_applied(state, applied);
    }
    Ok(())
}

pub(super) fn apply_record(
    state: &mut RegionState,
    index: u64,
    record: &[u8],
) -> Result<AppliedRecord, FatalError> {
    let region = state.get_id();
    (state.apply_record(index, record)).map_err(|source| FatalError::InvalidRecord {
        region,
        index,
        source,
    })
}
