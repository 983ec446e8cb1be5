//! Replays the entries with which the directory of format 3 recorded again what its lossy recovery had
//! discarded, and keeps new numbers above those of the discarded history.
//!
//! Invariant: a directory that has not finished such a recovery may lack regions and quantities. It
//! takes no cut and changes neither until a salvage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::world::{BorderShape, RegionShape};
use zinc_flux_replication::{LogId, NodeId};

use super::phases::PendingChange;
use super::state::{TopologyState, update_neighbors};
use crate::legacy::count_lossy_recoveries;
use crate::message::view_pages::PageKey;
use crate::message::{ClusterView, ReplicaNodes, TopologyChange};

/// Exceeds the number of versions that a lossy recovery of the directory, or a restore, may have discarded.
pub(super) const RECOVERY_VERSION_INCREMENT: u64 = 1 << 20;
/// Exceeds every version in a world of format 2, whose restore may have started below its regions' steps.
const FORMAT_2_VERSION_LIMIT: u64 = 1_000_000_000;

/// What the directory has compared with the regions since its latest lossy recovery.
#[derive(Default)]
pub(in super::super) struct RecoveryProgress {
    /// The number of lossy recoveries after which the quantities were compared with the regions'.
    pub quantity_recovery_count: u64,
    /// The regions of discarded additions whose leaders had not reported their borders.
    pub unverified_regions: BTreeSet<RegionId>,
    pub node_check: NodeCheck,
}

/// The wait for every node's report of its replicas.
#[derive(Default, Serialize, Deserialize)]
pub(in super::super) struct NodeCheck {
    /// The number of lossy recoveries before the latest check began.
    begun_recovery_count: u64,
    /// The number of lossy recoveries before the latest check finished.
    finished_recovery_count: u64,
    /// It is only stored.
    lost_nodes: BTreeSet<NodeId>,
}

impl NodeCheck {
    pub(super) fn begin(&mut self, log_id: LogId) {
        self.begun_recovery_count = count_lossy_recoveries(log_id.term);
    }

    pub(super) fn finish(&mut self, recovery_count: u64) {
        if recovery_count == self.begun_recovery_count {
            self.finished_recovery_count = recovery_count;
        }
    }
}

/// Returns whether an addition may have taken the ID of a region that an heir had inherited.
pub(super) fn may_reuse_region_ids(view: &ClusterView) -> bool {
    (view.world.as_ref()).is_some_and(|world| world.format_version <= 2)
        || count_lossy_recoveries(view.version.term) > 0
}

#[derive(Serialize, Deserialize)]
pub(in super::super) struct DiscardedChanges {
    added_regions: BTreeMap<RegionId, (RegionShape, ReplicaNodes)>,
    /// Those of `added_regions` that only a replica without a leader has reported.
    leaderless_regions: BTreeSet<RegionId>,
    /// By removed region.
    heirs: BTreeMap<RegionId, RegionId>,
    /// By its regions, the two ends of each border that differs from the directory's.
    borders: BTreeMap<[RegionId; 2], [Option<BorderShape>; 2]>,
    /// The version above which a change continues what a discarded one has done to only one end.
    min_version: u64,
}

impl TopologyState {
    /// Returns whether a lossy recovery before `term` may have discarded changes that the directory lacks.
    pub fn has_unfinished_recovery(&self, term: u64) -> bool {
        let (recovery_count, progress) = (count_lossy_recoveries(term), &self.recovery);
        // The recovery may have discarded the progress of a change that precedes it.
        let precedes_recovery = |&version| {
            self.recovery_count != recovery_count
                || self.topology.version - version >= RECOVERY_VERSION_INCREMENT
        };
        recovery_count > 0
            && (progress.quantity_recovery_count != recovery_count
                || progress.node_check.finished_recovery_count != recovery_count
                || !progress.unverified_regions.is_empty()
                || self.pending_changes.keys().any(precedes_recovery))
    }

    /// Returns the version to skip to before `Accept`, if a region may have executed a step of the next one.
    pub fn plan_version_skip(&self, view: &ClusterView, recovery_count: u64) -> Option<u64> {
        // `Accept` adds one increment. Each earlier recovery may have added one that was discarded.
        let earlier_recovery_count = recovery_count.saturating_sub(self.recovery_count + 1);
        let base_version = match view.world.as_ref()?.format_version {
            2 => self.topology.version.max(FORMAT_2_VERSION_LIMIT),
            _ => self.topology.version,
        };
        let min_version = base_version + earlier_recovery_count * RECOVERY_VERSION_INCREMENT;
        (min_version > self.topology.version).then_some(min_version)
    }

    /// Forgets an unverified region whose leader has shown that its activation was never committed.
    pub(super) fn drop_staged_region(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        region: RegionId,
    ) {
        if self.recovery.unverified_regions.remove(&region) {
            Arc::make_mut(&mut self.topology).regions.remove(&region);
            view.regions.remove(&region);
            view.mark_changed(PageKey::for_region(region), log_id);
        }
    }

    fn is_unused_id(&self, region: RegionId) -> bool {
        let topology = &self.topology;
        !topology.regions.contains_key(&region) && !topology.removed_regions.contains(region)
    }

    pub(super) fn recover_changes(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        mut changes: DiscardedChanges,
    ) {
        changes.added_regions.retain(|&region, _| {
            if changes.leaderless_regions.contains(&region) {
                self.is_unused_id(region) && self.recovery.unverified_regions.insert(region)
            } else {
                self.recovery.unverified_regions.remove(&region) || self.is_unused_id(region)
            }
        });
        let topology = Arc::make_mut(&mut self.topology);
        for (&region, (shape, nodes)) in &changes.added_regions {
            topology.regions.entry(region).or_default().cell_count = shape.cell_count;
            view.regions.get_or_default(region).nodes = nodes.clone();
            view.mark_changed(PageKey::for_region(region), log_id);
            // A peer that is still unknown adds the border when it is recorded itself.
            for (&peer, &border) in &shape.borders {
                if let Some(peer_shape) = topology.regions.get_mut(&peer) {
                    peer_shape.borders.insert(region, border);
                    topology
                        .regions
                        .entry(region)
                        .or_default()
                        .borders
                        .insert(peer, border);
                    update_neighbors(view, log_id, &[[region, peer]], true);
                }
            }
        }
        for (region, heir) in changes.heirs {
            self.record_removal(view, log_id, region, heir);
        }
        self.record_borders(view, log_id, changes.borders, changes.min_version);
    }

    fn record_removal(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        region: RegionId,
        heir: RegionId,
    ) {
        if view.removals.regions.contains(region) {
            return;
        }
        self.recovery.unverified_regions.remove(&region);
        let topology = Arc::make_mut(&mut self.topology);
        let shape = topology.regions.remove(&region).unwrap_or_default();
        for &peer in shape.borders.keys() {
            topology.set_border([region, peer], None);
        }
        topology.removed_regions.insert(region);
        if let Some(placement) = view.regions.get(&region) {
            let borders = Vec::from_iter(placement.neighbors.iter().map(|&peer| [region, peer]));
            update_neighbors(view, log_id, &borders, false);
            view.removals.retained_regions.insert(region);
        }
        view.removals.regions.insert(region);
        let heir = view.removals.find_heir(heir).unwrap_or(heir);
        view.removals.record_heir(region, heir);
        view.mark_changed(PageKey::Removals, log_id);
        // The region can no longer answer the steps of the changes that preceded its removal.
        for pending in self.pending_changes.values_mut() {
            pending.borders.retain(|border| !border.contains(&region));
        }
        let is_complete =
            |_: &u64, pending: &mut PendingChange| pending.get_removed_region() == Some(region);
        for (version, pending) in Vec::from_iter(self.pending_changes.extract_if(.., is_complete)) {
            self.record_result(version, pending, None);
        }
    }

    /// Lists `borders` as their ends have them. If the ends differ, a new change closes the border, or
    /// removes it if one end is absent; it then holds no escrow.
    fn record_borders(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        borders: BTreeMap<[RegionId; 2], [Option<BorderShape>; 2]>,
        min_version: u64,
    ) {
        let mut repairs = Vec::new();
        for (regions, ends) in borders {
            let (border, repair) = match ends {
                [first, second] if first == second => (first, None),
                [Some(end), Some(_)] => {
                    let border = BorderShape {
                        is_closed: true,
                        ..end
                    };
                    (Some(border), Some(TopologyChange::CloseBorder(regions)))
                }
                _ => (None, Some(TopologyChange::RemoveBorder(regions))),
            };
            Arc::make_mut(&mut self.topology).set_border(regions, border);
            update_neighbors(view, log_id, &[regions], border.is_some());
            repairs
                .extend(repair.map(|change| PendingChange::new(0, change.into(), vec![regions])));
        }
        for repair in repairs {
            let topology = Arc::make_mut(&mut self.topology);
            topology.version = topology.version.max(min_version);
            self.enqueue_change(log_id, repair);
        }
    }
}
