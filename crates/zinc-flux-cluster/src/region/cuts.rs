//! Bounds the memory of the snapshots that exports and backups retain.
//!
//! Invariant: a replica retains a few snapshots, each for a limited time. Followers' copies, which
//! only let an export survive a failover, also share a byte limit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{CutMarker, RegionId, RegionState};

use super::RegionHost;
use crate::context::Context;

/// While a node retains more than this, its followers release new snapshots at once.
const MAX_RETAINED_BYTES: usize = 64 << 20;
/// A cut's snapshots are released this long after the node took the first of them.
const RETENTION_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct CutRetention {
    bytes_by_region: BTreeMap<RegionId, usize>,
    total_bytes: usize,
    /// The release time of each epoch, in ascending order of both.
    release_queue: VecDeque<(Duration, u64)>,
}

impl CutRetention {
    /// Records what `region` retains now. `state` is `None` if the replica has been removed.
    fn recount_region(&mut self, region: RegionId, state: Option<&RegionState>) {
        let byte_count = state.map_or(0, RegionState::get_cut_snapshot_bytes);
        self.total_bytes -= self.bytes_by_region.remove(&region).unwrap_or(0);
        self.total_bytes += byte_count;
        if byte_count > 0 {
            self.bytes_by_region.insert(region, byte_count);
        }
    }
}

impl RegionHost {
    /// Accounts for the snapshots of `region`, which has just applied `marker`.
    pub(super) fn track_cut_snapshot(
        &mut self,
        context: &Context,
        region: RegionId,
        marker: CutMarker,
    ) {
        let replica = self.replicas.by_region.get_mut(&region);
        let Some(replica) = replica.filter(|_| marker.retains_state) else {
            return;
        };
        let retention = &mut self.cut_retention;
        retention.recount_region(region, Some(&replica.state));
        if replica.leadership.is_none() && retention.total_bytes > MAX_RETAINED_BYTES {
            replica.state.release_cut_snapshots(marker.epoch);
            return retention.recount_region(region, Some(&replica.state));
        }
        let queue = &mut retention.release_queue;
        if queue.back().is_none_or(|&(_, epoch)| epoch < marker.epoch) {
            queue.push_back((context.now.monotonic + RETENTION_TIMEOUT, marker.epoch));
        }
    }

    pub(super) fn release_expired_cuts(&mut self, context: &Context) {
        let retention = &mut self.cut_retention;
        while let Some((_, epoch)) =
            (retention.release_queue).pop_front_if(|(time, _)| *time <= context.now.monotonic)
        {
            for region in Vec::from_iter(retention.bytes_by_region.keys().copied()) {
                let state = self.replicas.by_region.get_mut(&region).map(|replica| {
                    replica.state.release_cut_snapshots(epoch);
                    &replica.state
                });
                retention.recount_region(region, state);
            }
        }
    }
}
