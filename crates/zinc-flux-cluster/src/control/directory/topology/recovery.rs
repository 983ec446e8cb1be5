//! Records again the changes of regions and borders that a lossy recovery of the directory discarded.
//!
//! Invariant: the regions have executed these changes, so recording them moves no unit. Otherwise cuts
//! would omit a region that serves, and a repeated removal would give one region to an heir twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::{BorderShape, RegionShape};
use zinc_flux_ledger::{RegionId, RegionPhase};
use zinc_flux_replication::LogId;

use super::phases::{PendingChange, Phase};
use super::state::{TopologyCommand, TopologyState, update_neighbors};
use crate::control::observations::Observations;
use crate::control::placement::Topology;
use crate::message::view_pages::PageKey;
use crate::message::{ClusterView, ReplicaNodes, TopologyChange, get_group_id};

#[derive(Default, PartialEq, Serialize, Deserialize)]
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
    fn is_unused_id(&self, region: RegionId) -> bool {
        let topology = &self.topology;
        !topology.regions.contains_key(&region) && !topology.removed_regions.contains(region)
    }

    /// Returns whether `region` may be a later one than its heir has inherited. In format 2, a change
    /// after a recovery could take the ID of a region whose addition and removal were discarded.
    fn may_be_added_again(
        &self,
        view: &ClusterView,
        observations: &Observations,
        region: RegionId,
    ) -> bool {
        let status = observations.get_region_status(get_group_id(region));
        self.recovery_count == LogId::count_lossy_recoveries(view.version.term)
            && self.topology.regions.contains_key(&region)
            && !self.unverified_regions.contains(&region)
            && status.is_none_or(|status| status.phase != RegionPhase::Sealed)
    }

    /// Iterates over the unremoved regions whose addition is in its staging and precedes a lossy recovery.
    pub fn iter_rewound_regions(&self, view: &ClusterView) -> impl Iterator<Item = RegionId> {
        let regions = self.pending_changes.iter().flat_map(|(&version, pending)| {
            match (pending.get_phase(), &*pending.change) {
                (Some(Phase::Stage), TopologyChange::Add { regions, .. })
                    if self.may_be_rewound(view, version) =>
                {
                    &regions[..]
                }
                _ => &[],
            }
        });
        (regions.map(|region| region.id)).filter(|&id| !view.removals.regions.contains(id))
    }

    /// Returns the command that records the changes that only the regions' reports show. Until
    /// `is_recovered`, the directory accepts no change, so any pending one may be complete.
    pub fn plan_recovery(
        &self,
        view: &ClusterView,
        observations: &Observations,
        is_recovered: bool,
    ) -> Option<TopologyCommand> {
        let members = Vec::from_iter(view.iter_members().map(|(node, _)| node));
        let groups = members
            .iter()
            .flat_map(|&node| observations.get_led_groups(node));
        let mut changes = DiscardedChanges::default();
        for report in groups.filter_map(|&group| observations.get_group_report(group)) {
            let (region, Some(status)) = (RegionId(report.group.0), &report.status) else {
                continue;
            };
            if matches!(status.phase, RegionPhase::Staged { .. })
                || view.removals.regions.contains(region)
            {
                continue;
            }
            if self.is_unused_id(region) || self.unverified_regions.contains(&region) {
                let voters = report
                    .voter_nodes
                    .iter()
                    .filter(|node| members.contains(node));
                let nodes = Topology::new(&view.members)
                    .extend_set(ReplicaNodes::new(), voters.chain(&members));
                changes
                    .added_regions
                    .insert(region, (status.build_shape(), nodes));
            }
            for inherited_region in status.inherited_regions.iter() {
                // A sealed region's own heir may report the same inheritance.
                let is_superseded = status.phase == RegionPhase::Sealed
                    && changes.heirs.contains_key(&inherited_region);
                // In any phase, because the report may name an earlier region with that ID.
                let is_pending = is_recovered
                    && (self.pending_changes.values())
                        .any(|pending| pending.get_removed_region() == Some(inherited_region));
                let may_be_in_use = (is_pending
                    || self.may_be_added_again(view, observations, inherited_region))
                    && (self.iter_rewound_regions(view)).all(|id| id != inherited_region);
                if !(is_superseded
                    || may_be_in_use
                    || view.removals.regions.contains(inherited_region))
                {
                    changes.heirs.insert(inherited_region, region);
                }
            }
        }
        // A region that has lost its quorum must block cuts until it is recovered. Its replica may
        // be outdated, so its borders are left to its leader's report.
        for node in &members {
            let report = observations.get_live_report(*node);
            for (region, shape) in report
                .into_iter()
                .flat_map(|report| &report.leaderless_regions)
            {
                if self.is_unused_id(*region) {
                    changes.added_regions.entry(*region).or_insert_with(|| {
                        let nodes = Topology::new(&view.members)
                            .extend_set(ReplicaNodes::new(), [node].into_iter().chain(&members));
                        changes.leaderless_regions.insert(*region);
                        let borders = BTreeMap::new();
                        (RegionShape { borders, ..*shape }, nodes)
                    });
                }
            }
        }
        (changes != DiscardedChanges::default()).then_some(TopologyCommand::Recover(changes))
    }

    /// Returns the command that records the discarded changes of borders, once every region has reported.
    pub fn plan_border_recovery(
        &self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Option<TopologyCommand> {
        let topology = &self.topology;
        let get_status = |region| observations.get_region_status(get_group_id(region));
        let mut changes = DiscardedChanges::default();
        for (&region, shape) in &topology.regions {
            // Only a step of a discarded change has such a version. It follows every pending one.
            let Some(status) =
                get_status(region).filter(|status| status.step_version > topology.version)
            else {
                continue;
            };
            for &peer in shape.borders.keys().chain(status.changed_borders.keys()) {
                let Some(peer_status) =
                    get_status(peer).filter(|_| topology.regions.contains_key(&peer))
                else {
                    continue;
                };
                let listed_border = shape.borders.get(&peer).copied();
                let peer_end = match peer_status.step_version {
                    // It has the borders with which it was created.
                    0 => listed_border,
                    _ => peer_status.changed_borders.get(&region).copied(),
                };
                let ends = [status.changed_borders.get(&peer).copied(), peer_end];
                if ends != [listed_border; 2] {
                    changes
                        .borders
                        .insert([region.min(peer), region.max(peer)], ends);
                }
            }
        }
        let recovery_count = LogId::count_lossy_recoveries(view.version.term);
        changes.min_version = self.plan_version_skip(view, recovery_count).unwrap_or(0);
        (!changes.borders.is_empty()).then_some(TopologyCommand::Recover(changes))
    }

    pub(super) fn recover_changes(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        mut changes: DiscardedChanges,
    ) {
        changes.added_regions.retain(|&region, _| {
            if changes.leaderless_regions.contains(&region) {
                self.is_unused_id(region) && self.unverified_regions.insert(region)
            } else {
                self.unverified_regions.remove(&region) || self.is_unused_id(region)
            }
        });
        let topology = Arc::make_mut(&mut self.topology);
        for (&region, (shape, nodes)) in &changes.added_regions {
            topology.regions.entry(region).or_default().cell_count = shape.cell_count;
            view.regions.entry(region).or_default().nodes = nodes.clone();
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
        self.unverified_regions.remove(&region);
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

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::{RegionDefinition, RegionState, TickRate};
    use zinc_flux_replication::NodeId;

    use super::*;
    use crate::message::peer::{GroupReport, NodeReport};
    use crate::message::{Member, MemberState, NodeDescriptor, RegionStatus};

    const HEIR: RegionId = RegionId(0);
    const REGION: RegionId = RegionId(1);

    fn build_report(id: RegionId, phase: RegionPhase) -> GroupReport {
        let definition = RegionDefinition {
            id,
            cell_count: 1,
            tick_rate: TickRate::from_hz(1.0).unwrap(),
            quantities: Vec::new(),
            links: Vec::new(),
            host_parameters: Default::default(),
        };
        let state = RegionState::new(&definition, Default::default()).unwrap();
        GroupReport {
            group: get_group_id(id),
            term: 1,
            voter_nodes: ReplicaNodes::new(),
            is_reconfiguring: false,
            reaches_all_voters: true,
            unhealthy_nodes: ReplicaNodes::new(),
            status: Some(RegionStatus {
                phase,
                inherited_regions: (id == HEIR).then_some(REGION).into_iter().collect(),
                ..RegionStatus::from_follower(&state)
            }),
            shard_status: None,
            achieved_tick_hz: None,
        }
    }

    /// Returns a directory that lists `REGION` after one lossy recovery, while `HEIR` reports its ID.
    fn build_directory(
        has_later_change: bool,
        reported_phase: Option<RegionPhase>,
    ) -> (TopologyState, ClusterView, Observations) {
        let mut view = ClusterView::default();
        view.version.term = LogId::FORCED_TERM_INCREMENT + 1;
        let descriptor = NodeDescriptor {
            peer_address: String::new(),
            http_url: String::new(),
            machine: String::new(),
            rack: None,
        };
        let state = MemberState::Active;
        view.members.insert(NodeId(0), Member { descriptor, state });
        let mut changes = TopologyState::default();
        changes.recovery_count = has_later_change.into();
        Arc::make_mut(&mut changes.topology).regions =
            [HEIR, REGION].map(|id| (id, RegionShape::default())).into();
        let mut report = NodeReport::default();
        report
            .led_groups
            .push(build_report(HEIR, RegionPhase::Active));
        (report.led_groups).extend(reported_phase.map(|phase| build_report(REGION, phase)));
        let mut observations = Observations::default();
        observations.record_report(NodeId(0), report);
        (changes, view, observations)
    }

    /// Returns whether that directory records the removal of `REGION`.
    fn records_removal(has_later_change: bool, reported_phase: Option<RegionPhase>) -> bool {
        let (changes, view, observations) = build_directory(has_later_change, reported_phase);
        changes.plan_recovery(&view, &observations, false).is_some()
    }

    #[test]
    fn inheritance_removes_a_region_that_only_an_outdated_replica_has_reported() {
        let (mut changes, view, observations) = build_directory(true, None);
        changes.unverified_regions.insert(REGION);
        assert!(changes.plan_recovery(&view, &observations, true).is_some());
    }

    #[test]
    fn earlier_inheritance_of_an_id_completes_no_pending_removal() {
        let (mut changes, view, observations) = build_directory(true, Some(RegionPhase::Active));
        (Arc::make_mut(&mut changes.topology).remove_region(REGION, HEIR)).unwrap();
        let removal = TopologyChange::RemoveRegion {
            region: REGION,
            heir: HEIR,
        };
        let pending = PendingChange::new(0, removal.into(), Vec::new());
        changes.enqueue_change(view.version, pending);
        assert!(changes.plan_recovery(&view, &observations, true).is_none());
    }

    #[test]
    fn region_that_format_2_may_have_added_again_is_not_removed() {
        assert!(!records_removal(true, Some(RegionPhase::Active)));
        assert!(!records_removal(true, None));
        assert!(records_removal(true, Some(RegionPhase::Sealed)));
        assert!(records_removal(false, None));
    }

    /// An open bug. After a further lossy recovery, the second addition precedes the latest recovery,
    /// so `has_later_change` is false.
    #[test]
    #[should_panic(expected = "the directory removes a serving region")]
    fn region_that_format_2_added_again_survives_a_further_recovery() {
        assert!(
            !records_removal(false, Some(RegionPhase::Active)),
            "the directory removes a serving region"
        );
    }
}
