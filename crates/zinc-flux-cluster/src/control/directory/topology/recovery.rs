//! Records again the changes of regions and borders that a lossy recovery of the directory discarded.
//!
//! Invariant: the regions have executed these changes, so recording them moves no unit. Otherwise cuts
//! would omit a region that serves, and a repeated removal would give one region to an heir twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::audit::{AuditResult, Violation};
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
    pub(super) fn is_unused_id(&self, region: RegionId) -> bool {
        let topology = &self.topology;
        !topology.regions.contains_key(&region) && !topology.removed_regions.contains(region)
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
            let is_staged = matches!(status.phase, RegionPhase::Staged { .. });
            if is_staged && status.is_leader && self.unverified_regions.contains(&region) {
                return Some(TopologyCommand::DropStagedRegion(region));
            }
            if is_staged || view.removals.regions.contains(region) {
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
                if !is_superseded
                    && !view.removals.regions.contains(inherited_region)
                    && self.is_inherited(
                        view,
                        observations,
                        is_recovered,
                        inherited_region,
                        (region, status),
                    )
                {
                    changes.heirs.insert(inherited_region, region);
                }
            }
        }
        // A region that has lost its quorum must block cuts until it is recovered. Its replica may
        // be outdated, so its borders are left to its leader's report.
        for node in &members {
            let report = observations.get_live_report(*node);
            for (region, replica) in report
                .into_iter()
                .flat_map(|report| &report.leaderless_regions)
            {
                if self.is_unused_id(*region) {
                    changes.added_regions.entry(*region).or_insert_with(|| {
                        let nodes = Topology::new(&view.members)
                            .extend_set(ReplicaNodes::new(), [node].into_iter().chain(&members));
                        changes.leaderless_regions.insert(*region);
                        let borders = BTreeMap::new();
                        (
                            RegionShape {
                                borders,
                                ..replica.shape
                            },
                            nodes,
                        )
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

    /// Returns the command that removes the borders of which `result`, an audit at `topology_version`,
    /// has found one open end. A lossy recovery of a region has discarded their addition or removal.
    pub fn plan_border_removals(
        &self,
        result: &AuditResult,
        topology_version: u64,
    ) -> Option<TopologyCommand> {
        let mut changes = DiscardedChanges::default();
        for violation in &result.violations {
            let Violation::UnpairedLink { from, to } = *violation else {
                continue;
            };
            let border = [from.min(to), from.max(to)];
            let mut pending_borders =
                (self.pending_changes.values()).flat_map(|pending| &pending.borders);
            if !pending_borders.any(|&ends| ends == [from, to] || ends == [to, from]) {
                // Only the absence of one end matters.
                let end = BorderShape {
                    pair_count: 0,
                    is_closed: false,
                };
                changes.borders.insert(border, [Some(end), None]);
            }
        }
        (topology_version == self.topology.version && !changes.borders.is_empty())
            .then_some(TopologyCommand::Recover(changes))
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
    use zinc_flux_ledger::audit::CutAuditor;
    use zinc_flux_ledger::{RegionDefinition, RegionState, Removal, TickRate};
    use zinc_flux_replication::NodeId;

    use super::super::phases::INHERIT_STEP_INDEX;
    use super::*;
    use crate::message::peer::{GroupReport, LeaderlessReplica, NodeReport};
    use crate::message::{Member, MemberState, NodeDescriptor, RegionStatus, WorldSummary};

    const HEIR: RegionId = RegionId(0);
    const REGION: RegionId = RegionId(1);

    fn build_state(id: RegionId) -> RegionState {
        let definition = RegionDefinition {
            id,
            cell_count: 1,
            tick_rate: TickRate::from_hz(1.0).unwrap(),
            quantities: Vec::new(),
            links: Vec::new(),
            host_parameters: Default::default(),
        };
        RegionState::new(&definition, Default::default()).unwrap()
    }

    fn build_report(id: RegionId, phase: RegionPhase) -> GroupReport {
        let state = build_state(id);
        GroupReport {
            group: get_group_id(id),
            term: 1,
            voter_nodes: ReplicaNodes::new(),
            is_reconfiguring: false,
            incoming_nodes: Vec::new(),
            reaches_all_voters: true,
            unhealthy_nodes: ReplicaNodes::new(),
            status: Some(RegionStatus {
                phase,
                step_index: if id == HEIR { INHERIT_STEP_INDEX } else { 0 },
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

    /// The step of a region in a world of format 2, as its version and index, and its group's term.
    struct Progress(u64, u32, u64);

    const SECOND_ADDITION: u64 = (1 << 20) + 1;
    const REMOVAL: u64 = SECOND_ADDITION + 5;
    const RECOVERED_TERM: u64 = LogId::FORCED_TERM_INCREMENT + 1;

    /// Returns a directory of format 2 that added `REGION` after its first lossy recovery, and has had
    /// `recovery_count` of them. `HEIR` reports that ID. `region` is `None` if it has no leader.
    fn build_format_2_directory(
        recovery_count: u64,
        heir: Progress,
        region: Option<(RegionPhase, Progress)>,
    ) -> (TopologyState, ClusterView, Observations) {
        let (mut changes, mut view, mut observations) = build_directory(true, None);
        Arc::make_mut(&mut changes.topology).version = REMOVAL - 1;
        view.version.term = recovery_count * LogId::FORCED_TERM_INCREMENT + 1;
        view.world = Some(WorldSummary {
            name: String::new(),
            is_running: true,
            format_version: 2,
            quantities: Vec::new(),
            escrow_bounds: Vec::new(),
            grid: None,
            host_parameters: Default::default(),
        });
        view.regions = [HEIR, REGION].map(|id| (id, Default::default())).into();
        let groups = [(HEIR, (RegionPhase::Active, heir))]
            .into_iter()
            .chain(region.map(|region| (REGION, region)))
            .map(|(id, (phase, Progress(version, index, term)))| {
                let mut report = GroupReport {
                    term,
                    ..build_report(id, phase)
                };
                let status = report.status.as_mut().unwrap();
                (status.step_version, status.step_index) = (version, index);
                report
            });
        let report = NodeReport {
            view_version: view.version,
            led_groups: groups.collect(),
            changed_regions: [HEIR, REGION].into_iter().collect(),
            ..NodeReport::default()
        };
        observations.record_report(NodeId(0), report);
        (changes, view, observations)
    }

    fn enqueue_removal(changes: &mut TopologyState, phase_index: u32) {
        (Arc::make_mut(&mut changes.topology).remove_region(REGION, HEIR)).unwrap();
        let removal = TopologyChange::RemoveRegion {
            region: REGION,
            heir: HEIR,
        };
        let mut pending = PendingChange::new(0, removal.into(), Vec::new());
        pending.phase_index = phase_index;
        let log_id = LogId {
            term: RECOVERED_TERM,
            index: 1,
        };
        changes.enqueue_change(log_id, pending);
    }

    /// Adds a member that reports `report`, or is silent.
    fn add_member(
        directory: &mut (TopologyState, ClusterView, Observations),
        report: Option<NodeReport>,
    ) {
        let (_, view, observations) = directory;
        let (node, view_version) = (NodeId(view.members.len() as u32), view.version);
        view.members.insert(node, view.members[&NodeId(0)].clone());
        if let Some(report) = report {
            observations.record_report(
                node,
                NodeReport {
                    view_version,
                    ..report
                },
            );
        }
    }

    /// Returns the report of a node that has recorded the seal of `REGION` by the removal with `version`.
    fn build_seal_report(version: u64) -> Option<NodeReport> {
        Some(NodeReport {
            seal_records: [(
                REGION,
                Removal {
                    version,
                    heir: HEIR,
                },
            )]
            .into(),
            ..NodeReport::default()
        })
    }

    fn plans_removal(directory: &(TopologyState, ClusterView, Observations)) -> bool {
        let (changes, view, observations) = directory;
        changes.plan_recovery(view, observations, false).is_some()
    }

    #[test]
    fn region_that_format_2_added_again_survives_a_further_recovery() {
        for heir_version in [2, REMOVAL] {
            for region in [
                Some((RegionPhase::Active, Progress(SECOND_ADDITION, 2, 1))),
                None,
            ] {
                let directory = build_format_2_directory(2, Progress(heir_version, 4, 1), region);
                assert!(
                    !plans_removal(&directory),
                    "the directory removes a serving region"
                );
            }
        }
        let region = (
            RegionPhase::Active,
            Progress(SECOND_ADDITION, 2, RECOVERED_TERM),
        );
        assert!(!plans_removal(&build_format_2_directory(
            2,
            Progress(2, 4, 1),
            Some(region)
        )));
    }

    #[test]
    fn recovered_region_that_format_2_added_again_survives_a_discarded_step_of_the_first_heir() {
        let region = (
            RegionPhase::Active,
            Progress(SECOND_ADDITION, 2, RECOVERED_TERM),
        );
        let directory = build_format_2_directory(2, Progress(REMOVAL, 0, 1), Some(region));
        assert!(
            !plans_removal(&directory),
            "the directory removes a serving region"
        );
    }

    /// Returns a directory whose recovery count a restore of format 2 has reset. That restore has also
    /// left the heir's step above the topology's version.
    fn build_restored_directory(
        region: Option<(RegionPhase, Progress)>,
    ) -> (TopologyState, ClusterView, Observations) {
        let mut directory = build_format_2_directory(1, Progress(REMOVAL, 4, 1), region);
        directory.0.recovery_count = 0;
        let mut led_groups = Vec::from_iter(
            [HEIR, REGION]
                .into_iter()
                .filter_map(|id| directory.2.get_group_report(get_group_id(id)).cloned()),
        );
        let heir_status = led_groups[0].status.as_mut().unwrap();
        heir_status.undated_inheritances.insert(REGION);
        let report = NodeReport {
            led_groups,
            ..directory.2.get_live_report(NodeId(0)).unwrap().clone()
        };
        directory.2.record_report(NodeId(0), report);
        directory
    }

    fn check_region_added_after_a_restore(region: Option<(RegionPhase, Progress)>) {
        assert!(
            !plans_removal(&build_restored_directory(region)),
            "the directory removes a serving region"
        );
    }

    #[test]
    fn recovered_region_that_format_2_added_after_a_restore_survives_a_recovery() {
        let progress = Progress(SECOND_ADDITION, 2, RECOVERED_TERM);
        check_region_added_after_a_restore(Some((RegionPhase::Active, progress)));
    }

    #[test]
    fn unreported_region_that_format_2_added_after_a_restore_survives_a_recovery() {
        check_region_added_after_a_restore(None);
    }

    #[test]
    fn removal_of_a_recovered_region_without_a_step_is_recorded_after_a_restore() {
        let region = (RegionPhase::Active, Progress(0, 0, RECOVERED_TERM));
        assert!(plans_removal(&build_restored_directory(Some(region))));
    }

    /// An open bug. These are also the reports of a region that format 2 added again after the restore.
    #[test]
    #[should_panic(expected = "the directory keeps a removed region")]
    fn removal_of_a_recovered_region_with_a_step_is_recorded_after_a_restore() {
        let progress = Progress(SECOND_ADDITION, 2, RECOVERED_TERM);
        let directory = build_restored_directory(Some((RegionPhase::Active, progress)));
        assert!(
            plans_removal(&directory),
            "the directory keeps a removed region"
        );
    }

    #[test]
    fn upgrade_completes_no_removal_of_a_region_that_format_2_added_again() {
        for recovery_count in [1, 2] {
            for phase in [
                RegionPhase::Active,
                RegionPhase::Stopped,
                RegionPhase::Sealed,
            ] {
                // As a neighbor, the heir has retired its link.
                let (heir, region) = (Progress(REMOVAL, 1, 1), Progress(REMOVAL, 3, 1));
                let mut directory =
                    build_format_2_directory(recovery_count, heir, Some((phase, region)));
                enqueue_removal(&mut directory.0, 3);
                assert!(!plans_removal(&directory), "{recovery_count} {phase:?}");
            }
        }
    }

    #[test]
    fn discarded_removal_is_recorded_in_a_world_of_format_2() {
        for region in [
            (RegionPhase::Sealed, Progress(REMOVAL, 3, 1)),
            (
                RegionPhase::Active,
                Progress(SECOND_ADDITION, 2, RECOVERED_TERM),
            ),
        ] {
            let is_sealed = region.0 == RegionPhase::Sealed;
            let mut directory = build_format_2_directory(2, Progress(REMOVAL, 4, 1), Some(region));
            assert_eq!(plans_removal(&directory), is_sealed);
            add_member(&mut directory, build_seal_report(REMOVAL));
            assert!(plans_removal(&directory));
        }
        // No node has a replica, and a later change has hidden that the heir's step was discarded.
        let mut directory = build_format_2_directory(1, Progress(2, 4, 1), None);
        let report = NodeReport {
            view_version: directory.1.version,
            led_groups: vec![build_report(HEIR, RegionPhase::Active)],
            ..NodeReport::default()
        };
        directory.2.record_report(NodeId(0), report);
        assert!(plans_removal(&directory));
    }

    /// Returns a directory that has recorded `REGION` from a replica without a leader, at `step_version`.
    fn build_directory_with_replica(
        step_version: u64,
    ) -> (TopologyState, ClusterView, Observations) {
        let mut directory = build_format_2_directory(2, Progress(REMOVAL, 4, 1), None);
        directory.0.unverified_regions.insert(REGION);
        let shape = RegionShape::default();
        let report = NodeReport {
            view_version: directory.1.version,
            led_groups: Vec::from_iter(directory.2.get_group_report(get_group_id(HEIR)).cloned()),
            changed_regions: [HEIR, REGION].into_iter().collect(),
            leaderless_regions: [(
                REGION,
                LeaderlessReplica {
                    shape,
                    step_version,
                },
            )]
            .into(),
            ..NodeReport::default()
        };
        directory.2.record_report(NodeId(0), report);
        directory
    }

    #[test]
    fn replica_is_deleted_only_if_it_precedes_a_recorded_seal_and_no_node_is_silent() {
        for (seal_version, has_silent_node, is_deleted) in [
            (REMOVAL, false, true),
            (REMOVAL, true, false),
            (SECOND_ADDITION - 1, false, false),
        ] {
            let mut directory = build_directory_with_replica(SECOND_ADDITION);
            add_member(&mut directory, build_seal_report(seal_version));
            if has_silent_node {
                add_member(&mut directory, None);
            }
            assert_eq!(
                plans_removal(&directory),
                is_deleted,
                "{seal_version} {has_silent_node}"
            );
        }
    }

    /// An open bug. Format 2 has recorded no seal, so these are also the reports of a region that it added again.
    #[test]
    #[should_panic(expected = "the directory keeps a removed region")]
    fn outdated_replica_of_a_region_that_format_2_removed_is_deleted() {
        assert!(
            plans_removal(&build_directory_with_replica(SECOND_ADDITION)),
            "the directory keeps a removed region"
        );
    }

    #[test]
    fn cut_is_incomplete_until_the_first_heir_has_inherited_an_id_again() {
        for (step_index, is_missing) in [(1, true), (4, false)] {
            let (mut changes, view, observations) =
                build_format_2_directory(1, Progress(REMOVAL, step_index, 1), None);
            enqueue_removal(&mut changes, 4);
            let mut auditor = CutAuditor::for_regions(0, [HEIR, REGION].into_iter());
            changes.restrict_inheritances(&view, &observations, false, &mut auditor);
            let mut report = build_state(HEIR).build_cut_report();
            report.topology.last_inherited_region = Some(REGION);
            auditor.add_report(report, None);
            assert_eq!(
                auditor.finish().missing_regions.contains(&REGION),
                is_missing
            );
        }
    }

    #[test]
    fn unverified_region_is_dropped_if_its_leader_is_staged() {
        let (mut changes, mut view, mut observations) = build_directory(false, None);
        changes.unverified_regions.insert(REGION);
        let mut group = build_report(REGION, RegionPhase::Staged { attempt: 1 });
        group.status.as_mut().unwrap().is_leader = true;
        let report = NodeReport {
            led_groups: vec![group],
            ..NodeReport::default()
        };
        observations.record_report(NodeId(0), report);
        let command = changes.plan_recovery(&view, &observations, true).unwrap();
        (changes.apply_command(&mut view, LogId::default(), command)).unwrap();
        assert!(changes.unverified_regions.is_empty() && changes.is_unused_id(REGION));
    }
}
