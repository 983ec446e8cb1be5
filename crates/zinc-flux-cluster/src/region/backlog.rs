//! Followers apply committed records in bulk, while the node is otherwise idle.
//!
//! Nothing reads a follower's state on the commit path. Applying each record on arrival would
//! delay the follower's sync, and would load the region into the CPU cache once per record.
//! Invariant: a replica applies its backlog before it handles any other event, so snapshots and
//! leaders always see the whole committed log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::LogId;

use super::RegionHost;
use crate::FatalError;
use crate::context::Context;

/// The age at which a backlog is due. It is random, so that a node's backlogs do not coincide.
const BACKLOG_DELAY_MS: Range<u64> = 100..500;
/// A backlog that is overdue by this much is applied even if the node is never idle.
const MAX_BACKLOG_LATENESS: Duration = Duration::from_millis(100);
/// While a node's backlogs hold more than this, records are applied on arrival.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// One idle period starts no further backlog after this much, so that new input waits briefly.
const IDLE_BUDGET_BYTES: usize = 192 << 10;

/// The committed records that one follower has not applied.
#[derive(Default)]
pub(super) struct Backlog {
    records: Vec<(LogId, Bytes)>,
    due_time: Duration,
}

/// The regions that have a backlog, in order of due time.
#[derive(Default)]
pub(super) struct BacklogQueue {
    regions: BTreeSet<(Duration, RegionId)>,
    byte_count: usize,
}

impl BacklogQueue {
    fn find_due_region(&self, time: Duration) -> Option<RegionId> {
        self.regions
            .first()
            .filter(|&&(due_time, _)| due_time <= time)
            .map(|&(_, region)| region)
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
        let is_awaited = replica.elected_term.is_some() || !replica.unresolved_commits.is_empty();
        if is_awaited || self.backlogs.byte_count > MAX_BACKLOG_BYTES {
            self.apply_backlog(context, region)?;
            return self.apply_record(context, region, id, &record);
        }
        let backlog = &mut replica.backlog;
        if backlog.records.is_empty() {
            backlog.due_time =
                context.now.monotonic + Duration::from_millis(context.random.u64(BACKLOG_DELAY_MS));
            self.backlogs.regions.insert((backlog.due_time, region));
        }
        self.backlogs.byte_count += record.len();
        backlog.records.push((id, record));
        Ok(())
    }

    pub(super) fn apply_backlog(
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
        for (id, record) in backlog.records {
            self.backlogs.byte_count -= record.len();
            self.apply_record(context, region, id, &record)?;
        }
        Ok(())
    }

    pub(super) fn apply_overdue_backlogs(
        &mut self,
        context: &mut Context,
    ) -> Result<(), FatalError> {
        let time = context.now.monotonic.saturating_sub(MAX_BACKLOG_LATENESS);
        while let Some(region) = self.backlogs.find_due_region(time) {
            self.apply_backlog(context, region)?;
        }
        Ok(())
    }

    /// Applies some of the due backlogs.
    pub(crate) fn apply_due_backlogs(&mut self, context: &mut Context) -> Result<(), FatalError> {
        let target_bytes = self.backlogs.byte_count.saturating_sub(IDLE_BUDGET_BYTES);
        while self.backlogs.byte_count > target_bytes
            && let Some(region) = self.backlogs.find_due_region(context.now.monotonic)
        {
            self.apply_backlog(context, region)?;
        }
        Ok(())
    }

    fn apply_record(
        &mut self,
        context: &mut Context,
        region: RegionId,
        id: LogId,
        record: &[u8],
    ) -> Result<(), FatalError> {
        let Some(replica) = self.replicas.mark_dirty(region) else {
            return Ok(());
        };
        let marker = replica
            .apply_record(context, id, record)
            .map_err(|source| FatalError::InvalidRecord {
                region,
                index: id.index,
                source,
            })?;
        if let Some(marker) = marker {
            self.track_cut_snapshot(context, region, marker);
        }
        Ok(())
    }
}
