//! Checks the order of the events that one process gives its game server.
//!
//! Invariant checked: a region is assigned before it is acquired and released before it is removed, and each
//! tick gets one outcome, in order and before that removal.

use std::collections::{BTreeMap, VecDeque};

use zinc_flux_cluster::{CommitId, HostEvent, HostEventKind};
use zinc_flux_ledger::RegionId;

#[derive(Default)]
struct AssignedRegion {
    is_acquired: bool,
    unresolved_commits: VecDeque<CommitId>,
}

#[derive(Default)]
pub(super) struct EventChecker {
    regions: BTreeMap<RegionId, AssignedRegion>,
}

impl EventChecker {
    pub fn record_commit(&mut self, commit_id: CommitId) {
        if let Some(region) = self.regions.get_mut(&commit_id.region) {
            region.unresolved_commits.push_back(commit_id);
        }
    }

    /// Returns whether `event` may follow the earlier ones.
    pub fn check_event(&mut self, event: HostEvent) -> bool {
        // A storage node emits these alone, for measurements.
        if let HostEventKind::InboundSequenceHeld { .. } = event.kind {
            return true;
        }
        let Some(region) = self.regions.get_mut(&event.region) else {
            self.regions.insert(event.region, AssignedRegion::default());
            return event.kind == HostEventKind::ReplicaAssigned;
        };
        match event.kind {
            HostEventKind::ReplicaAssigned => false,
            HostEventKind::ReplicaRemoved => (self.regions.remove(&event.region))
                .is_some_and(|region| !region.is_acquired && region.unresolved_commits.is_empty()),
            HostEventKind::RegionAcquired { .. } => {
                !std::mem::replace(&mut region.is_acquired, true)
            }
            HostEventKind::RegionReleased => std::mem::take(&mut region.is_acquired),
            HostEventKind::TickRateChanged { .. } => region.is_acquired,
            HostEventKind::CommitResolved { commit_id, .. } => {
                region.unresolved_commits.pop_front() == Some(commit_id)
            }
            _ => true,
        }
    }
}
