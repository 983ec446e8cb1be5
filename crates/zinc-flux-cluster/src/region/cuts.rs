//! Keeps the snapshots of exports and backups on their node, and bounds their memory.
//!
//! Invariant: a replica retains a few snapshots, each for a limited time, and neither its removal nor
//! the replacement of its state shortens that time. Followers' copies, which only let an export
//! survive a failover, also share a byte limit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use zinc_flux_ledger::limits::MAX_CUT_SNAPSHOT_COUNT;
use zinc_flux_ledger::{LazySnapshot, RegionId, RegionState};

use super::takeover::{count_values, is_large_region};

/// The next checkpoint of a region with this many values copies them in about 0.1 ms.
const MAX_COPIED_VALUE_COUNT: usize = 1 << 17;
/// While a node retains more than this, its followers release new snapshots at once.
const MAX_RETAINED_BYTES: usize = 64 << 20;
/// A cut's snapshots are released this long after the node took the first of them, or last served one.
const RETENTION_TIMEOUT: Duration = Duration::from_mins(10);

/// Returns whether a job encodes a cut of `state` at its marker. A small one is encoded only when a
/// download reaches it, because the markers of all regions arrive together and would delay commands.
pub(super) fn needs_early_encoding(state: &RegionState) -> bool {
    count_values(state) > MAX_COPIED_VALUE_COUNT || is_large_region(state)
}

#[derive(Default)]
pub(super) struct CutRetention {
    bytes_by_region: BTreeMap<RegionId, usize>,
    total_bytes: usize,
    /// The snapshots of removed and replaced states, oldest first, each with the epochs that it serves.
    detached_snapshots: BTreeMap<RegionId, Vec<(RangeInclusive<u64>, LazySnapshot)>>,
    /// The release time of each epoch, in ascending order of both.
    release_queue: VecDeque<(Duration, u64)>,
}

impl CutRetention {
    /// Records what `region` retains now. `state` is `None` if the replica has been removed.
    pub fn recount_region(&mut self, region: RegionId, state: Option<&RegionState>) {
        let detached_snapshots = self.detached_snapshots.get(&region).into_iter().flatten();
        let detached_bytes: usize = detached_snapshots
            .map(|(_, snapshot)| snapshot.estimate_bytes())
            .sum();
        let byte_count = detached_bytes + state.map_or(0, RegionState::get_cut_snapshot_bytes);
        self.total_bytes -= self.bytes_by_region.remove(&region).unwrap_or(0);
        self.total_bytes += byte_count;
        if byte_count > 0 {
            self.bytes_by_region.insert(region, byte_count);
        }
    }

    /// Takes over the snapshots of `state`, which is about to be removed or replaced.
    pub fn detach_snapshots(&mut self, state: &RegionState) {
        let region = state.get_id();
        for (epochs, snapshot) in state.list_cut_snapshots() {
            let snapshots = self.detached_snapshots.entry(region).or_default();
            if snapshots.len() == MAX_CUT_SNAPSHOT_COUNT {
                snapshots.remove(0);
            }
            snapshots.push((epochs, snapshot.clone()));
        }
        self.recount_region(region, None);
    }

    /// Returns the snapshot of `region` at `epoch`, from `state` if that retains it.
    pub fn find_snapshot(
        &self,
        region: RegionId,
        state: Option<&RegionState>,
        epoch: u64,
    ) -> Option<LazySnapshot> {
        let find_detached = || {
            let mut snapshots = self.detached_snapshots.get(&region)?.iter();
            Some(&snapshots.rfind(|(epochs, _)| epochs.contains(&epoch))?.1)
        };
        let snapshot = state.and_then(|state| state.get_cut(epoch).ok()?.snapshot.as_ref());
        snapshot.or_else(find_detached).cloned()
    }

    /// Accounts for the snapshot that `state` has just taken for `epoch`.
    pub fn track_snapshot(
        &mut self,
        now: Duration,
        state: &mut RegionState,
        epoch: u64,
        is_primary_copy: bool,
    ) {
        self.recount_region(state.get_id(), Some(state));
        if !is_primary_copy && self.total_bytes > MAX_RETAINED_BYTES {
            state.release_cut_snapshots(epoch);
            return self.recount_region(state.get_id(), Some(state));
        }
        let queue = &mut self.release_queue;
        if queue.back().is_none_or(|&(_, latest)| latest < epoch) {
            queue.push_back((now + RETENTION_TIMEOUT, epoch));
        }
    }

    /// Keeps the snapshots of `epoch` and of later ones for another timeout, because a download continues.
    pub fn renew_epoch(&mut self, now: Duration, epoch: u64) {
        for (time, _) in (self.release_queue.iter_mut()).filter(|(_, other)| *other >= epoch) {
            *time = now + RETENTION_TIMEOUT;
        }
    }

    /// Removes an epoch whose snapshots have expired, and returns it with the regions that have any.
    pub fn pop_expired_epoch(&mut self, now: Duration) -> Option<(u64, Vec<RegionId>)> {
        let (_, epoch) = self.release_queue.pop_front_if(|(time, _)| *time <= now)?;
        self.detached_snapshots.retain(|_, snapshots| {
            snapshots.retain(|(epochs, _)| *epochs.end() > epoch);
            !snapshots.is_empty()
        });
        Some((epoch, self.bytes_by_region.keys().copied().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_postpones_the_release_of_its_epoch_and_of_no_earlier_one() {
        let mut retention = CutRetention {
            release_queue: [(RETENTION_TIMEOUT, 1), (RETENTION_TIMEOUT, 2)].into(),
            ..CutRetention::default()
        };
        retention.renew_epoch(RETENTION_TIMEOUT / 2, 2);
        let mut pop_epoch = |now| Some(retention.pop_expired_epoch(now)?.0);
        assert_eq!(pop_epoch(RETENTION_TIMEOUT), Some(1));
        assert_eq!(pop_epoch(RETENTION_TIMEOUT), None);
        assert_eq!(pop_epoch(RETENTION_TIMEOUT * 3 / 2), Some(2));
    }
}
