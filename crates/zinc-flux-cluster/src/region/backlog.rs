//! Replicas apply committed records in bulk, while the node is otherwise idle.
//!
//! Nothing on the commit path reads a follower's state, or the cells and lanes of a leader's.
//! Applying each record at once would delay syncs and frames, and would load the region into the
//! CPU cache once per record. Invariant: a replica applies its backlog before it handles any other
//! event or a request, so snapshots, reads and new leaders always see the whole committed log.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{AppliedRecord, RegionId, RegionState};
use zinc_flux_prefetch::{load_remainder, prefetch_slice, prefetch_spare_capacity};
use zinc_flux_replication::LogId;

use super::RegionHost;
use super::takeover::{MAX_VALUE_COUNT, count_values, is_large_region};
use crate::FatalError;
use crate::context::Context;

/// The age at which a backlog is due. It is random, so that a node's backlogs do not coincide.
const BACKLOG_DELAY_MS: Range<u64> = 2000..6000;
/// A backlog of this size is due at once, which bounds the work of a failover.
const DUE_BACKLOG_BYTES: usize = 96 << 10;
/// A backlog that is overdue by this much is applied even if the node is never idle.
const MAX_BACKLOG_LATENESS: Duration = Duration::from_millis(250);
/// While a node's backlogs hold more than this, records are applied on arrival.
const MAX_BACKLOG_BYTES: usize = 32 << 20;

/// The committed records that one replica has not applied.
#[derive(Default)]
pub(super) struct Backlog {
    records: Vec<(LogId, Bytes)>,
    byte_count: usize,
    due_time: Duration,
}

impl Backlog {
    pub fn prefetch_end(&self) {
        prefetch_spare_capacity(&self.records, 1);
    }
}

/// The regions that have a backlog, in order of due time.
#[derive(Default)]
pub(super) struct BacklogQueue {
    regions: BTreeSet<(Duration, RegionId)>,
    byte_count: usize,
}

impl BacklogQueue {
    fn push_record(
        &mut self,
        context: &mut Context,
        region: RegionId,
        backlog: &mut Backlog,
        (id, record): (LogId, Bytes),
    ) {
        let now = context.now.monotonic;
        if backlog.records.is_empty() {
            backlog.due_time = now + Duration::from_millis(context.random.u64(BACKLOG_DELAY_MS));
            self.regions.insert((backlog.due_time, region));
        }
        self.byte_count += record.len();
        backlog.byte_count += record.len();
        backlog.records.push((id, record));
        if backlog.byte_count >= DUE_BACKLOG_BYTES {
            self.expedite_backlog(now, region, backlog);
        }
    }

    fn expedite_backlog(&mut self, now: Duration, region: RegionId, backlog: &mut Backlog) {
        if backlog.due_time > now {
            self.regions
                .remove(&(std::mem::replace(&mut backlog.due_time, now), region));
            self.regions.insert((now, region));
        }
    }
}

impl RegionHost {
    pub(super) fn handle_committed_record(
        &mut self,
        context: &mut Context,
        region: RegionId,
        id: LogId,
        record: Bytes,
    ) -> Result<(), FatalError> {
        let Some(replica) = self.replicas.by_region.get_mut(&region) else {
            return Ok(());
        };
        if !replica.unresolved_commits.is_empty() {
            let latency = context.now.monotonic - replica.unresolved_since;
            self.commit_latency.record_sample(latency);
            if let Some(lateness) = replica.tick_lateness {
                (self.tick_latency).record_sample(context.now.monotonic, lateness + latency);
            }
        }
        replica.resolve_commits(context, id);
        // A follower's snapshot only lets an export survive a failover.
        let omits_snapshots = replica.elected_term.is_none() && is_large_region(&replica.state);
        replica.state.set_omits_cut_snapshots(omits_snapshots);
        let is_busy = self.frame_clock.is_busy(context.now.monotonic);
        let is_deferred = self.backlogs.byte_count <= MAX_BACKLOG_BYTES
            && match &mut replica.leadership {
                Some(leadership) => {
                    leadership.commit_deferred_record(context, &replica.state, id.index, is_busy)
                }
                None => replica.elected_term.is_none(),
            };
        if is_deferred {
            self.backlogs
                .push_record(context, region, &mut replica.backlog, (id, record));
            if let Some(leadership) = &replica.leadership {
                if !leadership.committed_responses.is_empty() {
                    self.backlogs.expedite_backlog(
                        context.now.monotonic,
                        region,
                        &mut replica.backlog,
                    );
                }
                self.replicas.mark_dirty(region);
            }
            return Ok(());
        }
        if replica.backlog.records.is_empty() {
            replica.state.prefetch_counters(record.len());
        }
        self.apply_backlog(context, region)?;
        let applied = self.apply_record(context, region, id, &record)?;
        if let Some(replica) = self.replicas.mark_dirty(region)
            && let Some(leadership) = &mut replica.leadership
        {
            leadership.handle_commit(context, &replica.state, id.index, &applied);
        }
        Ok(())
    }

    /// Returns the state of `region` with its backlog, or `None` if a record of that is invalid.
    pub(crate) fn get_current_state(&self, region: RegionId) -> Option<Cow<'_, RegionState>> {
        let replica = self.replicas.by_region.get(&region)?;
        let mut state = Cow::Borrowed(&replica.state);
        for (id, record) in &replica.backlog.records {
            state.to_mut().apply_record(id.index, record).ok()?;
        }
        Some(state)
    }

    pub(crate) fn apply_backlog(
        &mut self,
        context: &mut Context,
        region: RegionId,
    ) -> Result<(), FatalError> {
        let replica = self.replicas.by_region.get_mut(&region);
        let Some(replica) = replica.filter(|replica| !replica.backlog.records.is_empty()) else {
            return Ok(());
        };
        let backlog = std::mem::take(&mut replica.backlog);
        self.backlogs.regions.remove(&(backlog.due_time, region));
        self.backlogs.byte_count -= backlog.byte_count;
        replica.state.prefetch_counters(backlog.byte_count);
        let records = backlog.records;
        for (index, (id, record)) in records.iter().enumerate() {
            if let Some((_, next_record)) = records.get(index + 1) {
                prefetch_slice(next_record);
            }
            // Each block header of a checkpoint locates the next, so their misses would be serial.
            load_remainder(record);
            self.apply_record(context, region, *id, record)?;
        }
        if let Some(replica) = self.replicas.by_region.get_mut(&region)
            && let Some(leadership) = &mut replica.leadership
        {
            leadership.send_committed_responses(context, &replica.state);
        }
        Ok(())
    }

    pub(super) fn apply_overdue_backlogs(
        &mut self,
        context: &mut Context,
    ) -> Result<(), FatalError> {
        let time = context.now.monotonic.saturating_sub(MAX_BACKLOG_LATENESS);
        let mut value_count = 0;
        while value_count < MAX_VALUE_COUNT
            && let Some(region) = self.find_due_backlog(time)
        {
            value_count += self.get_state(region).map_or(0, count_values);
            self.apply_backlog(context, region)?;
        }
        Ok(())
    }

    /// Returns the region whose backlog has been due the longest at `time`.
    pub(crate) fn find_due_backlog(&self, time: Duration) -> Option<RegionId> {
        let &(due_time, region) = self.backlogs.regions.first()?;
        (due_time <= time).then_some(region)
    }

    fn apply_record(
        &mut self,
        context: &mut Context,
        region: RegionId,
        id: LogId,
        record: &[u8],
    ) -> Result<AppliedRecord, FatalError> {
        let replica = self
            .replicas
            .by_region
            .get_mut(&region)
            .expect("the caller found the replica");
        let applied = (replica.state.apply_record(id.index, record)).map_err(|source| {
            FatalError::InvalidRecord {
                region,
                index: id.index,
                source,
            }
        })?;
        if let Some(marker) = applied.marker {
            self.track_cut_snapshot(context, region, marker);
        }
        Ok(applied)
    }
}
