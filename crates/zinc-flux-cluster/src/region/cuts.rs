//! Bounds the memory of the snapshots that exports and backups retain.
//!
//! Invariant: a replica retains at most one snapshot, for a limited time. Followers' copies, which
//! only let an export survive a failover, also share a byte limit.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::RegionId;

use super::RegionHost;
use crate::context::Context;

/// While a node retains more than this, its followers release new snapshots at once.
const MAX_RETAINED_BYTES: usize = 64 << 20;
/// Snapshots are released this long after the node's latest one was taken.
const RETENTION_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct CutRetention {
    bytes_by_region: BTreeMap<RegionId, usize>,
    total_bytes: usize,
    release_time: Duration,
}

impl RegionHost {
    /// Accounts for the snapshot of `region`, which has just applied a cut marker.
    pub(super) fn track_cut_snapshot(
        &mut self,
        context: &Context,
        region: RegionId,
        retains_state: bool,
    ) {
        let Some(replica) = self.replicas.by_region.get_mut(&region) else {
            return;
        };
        let (retention, byte_count) = (
            &mut self.cut_retention,
            replica.state.get_cut_snapshot_bytes(),
        );
        if !retains_state
            && retention.bytes_by_region.get(&region).copied().unwrap_or(0) == byte_count
        {
            return;
        }
        retention.total_bytes -= retention.bytes_by_region.remove(&region).unwrap_or(0);
        if replica.leadership.is_none() && retention.total_bytes + byte_count > MAX_RETAINED_BYTES {
            return replica.state.release_cut_snapshots();
        }
        retention.bytes_by_region.insert(region, byte_count);
        retention.total_bytes += byte_count;
        retention.release_time = context.now.monotonic + RETENTION_TIMEOUT;
    }

    pub(super) fn release_expired_cuts(&mut self, context: &Context) {
        if self.cut_retention.total_bytes == 0
            || context.now.monotonic < self.cut_retention.release_time
        {
            return;
        }
        for region in std::mem::take(&mut self.cut_retention)
            .bytes_by_region
            .keys()
        {
            if let Some(replica) = self.replicas.by_region.get_mut(region) {
                replica.state.release_cut_snapshots();
            }
        }
    }
}
