//! The latest report of each node, indexed by node and by group.
//!
//! Invariant: observations are volatile and may be stale. They steer placement and `status`, and no
//! safety property depends on them.

mod node_groups;
mod restart_history;

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, GroupSet, LogId, NodeId};

use self::node_groups::NodeGroups;
use self::restart_history::{CrashLoop, RestartHistory};
use super::placement::is_same_node_set;
use crate::config::NodeRole;
use crate::delay_meter::{Delay, NodeDelays};
use crate::message::peer::{Demotion, GroupReport, NodeReport, ReplicaSummary, ReportContinuity};
use crate::message::{ClusterView, RegionStatus, ReplicaNodes, ShardId};

/// A node is live for this long after a report.
pub(super) const LIVENESS_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_TICK_DELAY: Duration = Duration::from_millis(100);
const MAX_TIMER_DELAY: Duration = Duration::from_millis(5);

#[derive(Default)]
struct NodeObservation {
    report_time: Duration,
    /// When a report last ended a pass, so that the groups had no earlier change.
    pass_time: Duration,
    /// The latest report without its `groups`.
    report: NodeReport,
    /// The number of the latest report, unless the groups lack an earlier one.
    report_number: Option<u64>,
    groups: NodeGroups,
}

/// A node's latest report of a group that it leads or has led.
struct Claim {
    node: NodeId,
    /// Once the node has reported without the leadership, its `pass_time` before that.
    last_pass_time: Option<Duration>,
    report: Box<GroupReport>,
}

#[derive(Default)]
pub(super) struct Observations {
    /// The time at which reports are recorded and liveness is evaluated.
    pub now: Duration,
    /// Before this time, a node without a report may be live.
    reports_due_time: Duration,
    /// The highest audit epoch that any region has reported.
    pub max_epoch: u64,
    nodes: FxHashMap<NodeId, NodeObservation>,
    /// A deposed leader may not know it, so a group can have several.
    claims: FxHashMap<GroupId, SmallVec<[Claim; 1]>>,
    /// Whether a report since the last call of `take_changes` differed in more than its measurements.
    has_changes: bool,
    /// Those of `nodes` whose role is storage.
    storage_node_count: usize,
    restart_histories: FxHashMap<NodeId, RestartHistory>,
}

fn is_placed_elsewhere(view: &ClusterView, group: GroupId, node: NodeId) -> bool {
    (view.find_group_nodes(group)).is_some_and(|nodes| !nodes.contains(&node))
}

impl Observations {
    /// Returns those of a leader that collects reports from `start_time` on.
    pub fn for_leader(start_time: Duration) -> Self {
        Self {
            reports_due_time: start_time + LIVENESS_TIMEOUT,
            ..Self::default()
        }
    }

    /// Returns false if `report` continues one that is missing, so that the node must start anew.
    pub fn record_report(&mut self, node: NodeId, mut report: NodeReport) -> bool {
        (self.restart_histories.entry(node).or_default()).record_report(self.now, &report);
        let mut observation = self.nodes.remove(&node).unwrap_or_default();
        let is_same_process = observation.report.boot_id == report.boot_id;
        let known_number = observation.report_number.filter(|_| is_same_process);
        let continuity = report.position.find_continuity(known_number);
        observation.report_time = self.now;
        if continuity == ReportContinuity::Repeats {
            self.nodes.insert(node, observation);
            return true;
        }
        if continuity != ReportContinuity::Continues {
            for group in std::mem::take(&mut observation.groups).led_groups.iter() {
                self.replace_claim(node, &mut observation, group, None);
            }
        }
        let is_accepted = continuity != ReportContinuity::HasGap;
        let entries = std::mem::take(&mut report.groups);
        for (group, mut entry) in entries.into_iter().filter(|_| is_accepted) {
            self.has_changes |= observation.groups.record_entry(group, &mut entry);
            self.replace_claim(node, &mut observation, group, entry.leadership);
        }
        report.position.is_complete &= is_accepted;
        if report.position.ends_pass && is_accepted {
            observation.pass_time = self.now;
        }
        self.has_changes |= !report.has_same_condition(&observation.report);
        self.max_epoch = self.max_epoch.max(report.max_epoch);
        observation.report_number = is_accepted.then_some(report.position.number);
        self.storage_node_count += usize::from(report.role == NodeRole::Storage);
        self.storage_node_count -= usize::from(observation.report.role == NodeRole::Storage);
        observation.report = report;
        self.nodes.insert(node, observation);
        is_accepted
    }

    /// Sets the claim of `node`, whose observation is not in `self.nodes`, to lead `group`.
    fn replace_claim(
        &mut self,
        node: NodeId,
        observation: &mut NodeObservation,
        group: GroupId,
        report: Option<Box<GroupReport>>,
    ) {
        let is_own = |claim: &Claim| claim.node == node && claim.last_pass_time.is_none();
        let Some(report) = report else {
            let Some(claims) = self.claims.get_mut(&group) else {
                return;
            };
            if let Some(index) = claims.iter().position(is_own) {
                let mut claim = claims.remove(index);
                observation
                    .groups
                    .replace_leadership(Some(&claim.report), None);
                self.has_changes = true;
                // The latest report of a group without a leader still names its voters.
                if claims
                    .iter()
                    .all(|other| other.report.term < claim.report.term)
                {
                    claims.retain(|other| other.last_pass_time.is_none());
                    claim.last_pass_time = Some(observation.pass_time);
                    claims.push(claim);
                }
            }
            return;
        };
        let claims = self.claims.entry(group).or_default();
        let previous = claims.iter().find(|claim| is_own(claim));
        self.has_changes |= (observation.groups)
            .replace_leadership(previous.map(|claim| &*claim.report), Some(&report));
        claims.retain(|claim| claim.node != node && claim.last_pass_time.is_none());
        claims.push(Claim {
            node,
            last_pass_time: None,
            report,
        });
    }

    /// Returns the claim of the live leader with the highest term, and true, or else the latest claim.
    fn find_claim(&self, group: GroupId) -> Option<(&Claim, bool)> {
        let claims = self.claims.get(&group)?.iter().map(|claim| {
            let is_live = self.get_live_report(claim.node).is_some();
            (claim, is_live && claim.last_pass_time.is_none())
        });
        claims.max_by_key(|&(claim, is_leader)| (is_leader, claim.report.term))
    }

    /// Returns the latest time as of which the report of `group` is known to be current.
    pub fn get_confirmation_time(&self, group: GroupId) -> Option<Duration> {
        let (claim, _) = self.find_claim(group)?;
        (claim.last_pass_time).or_else(|| Some(self.nodes.get(&claim.node)?.pass_time))
    }

    /// Returns whether, since the last call, anything but the measurements has changed, or those
    /// of a node's regions have changed markedly.
    pub fn take_changes(&mut self) -> bool {
        let (now, nodes) = (self.now, self.nodes.values_mut());
        nodes.fold(
            std::mem::take(&mut self.has_changes),
            |has_changes, node| node.groups.poll_load_change(now) | has_changes,
        )
    }

    /// Returns whether a node has a group that may not have reached its placement.
    pub fn has_unsettled_groups(&self) -> bool {
        (self.nodes.values()).any(|node| !node.groups.unsettled_groups.is_empty())
    }

    /// Returns whether a node leads a fast region.
    pub fn has_fast_regions(&self) -> bool {
        (self.nodes.values()).any(|node| node.groups.has_fast_regions())
    }

    /// Returns the groups that `node` claims to lead. Each one that has not been found on its placement
    /// since its latest change is among the second set.
    pub fn get_claimed_groups(&self, node: NodeId) -> Option<(&GroupSet, &GroupSet)> {
        let groups = &self.nodes.get(&node)?.groups;
        Some((&groups.led_groups, &groups.unsettled_groups))
    }

    /// Records that `group`, which `node` leads, needs no step until it or its placement changes.
    pub fn mark_settled(&mut self, node: NodeId, group: GroupId) {
        if let Some(observation) = self.nodes.get_mut(&node) {
            observation.groups.unsettled_groups.remove(group);
        }
    }

    pub fn mark_unsettled(&mut self, group: GroupId) {
        let claims = self.claims.get(&group).into_iter().flatten();
        for claim in claims.filter(|claim| claim.last_pass_time.is_none()) {
            if let Some(observation) = self.nodes.get_mut(&claim.node) {
                observation.groups.unsettled_groups.insert(group);
            }
        }
    }

    pub fn get_report_time(&self, node: NodeId) -> Option<Duration> {
        self.nodes
            .get(&node)
            .map(|observation| observation.report_time)
    }

    /// Returns the latest report of `node`, without its groups, if the node is live.
    pub fn get_live_report(&self, node: NodeId) -> Option<&NodeReport> {
        Some(&self.get_live_node(node)?.report)
    }

    /// A node is not live before it has reported all its groups.
    fn get_live_node(&self, node: NodeId) -> Option<&NodeObservation> {
        self.nodes.get(&node).filter(|observation| {
            self.now < observation.report_time + LIVENESS_TIMEOUT
                && observation.report.position.is_complete
        })
    }

    fn iter_live_groups(&self) -> impl Iterator<Item = &NodeGroups> {
        (self.nodes.keys()).filter_map(|&node| Some(&self.get_live_node(node)?.groups))
    }

    pub fn get_boot_id(&self, node: NodeId) -> Option<u64> {
        Some(self.nodes.get(&node)?.report.boot_id)
    }

    /// Returns whether the latest process of `node` has announced its shutdown.
    pub fn is_stopping(&self, node: NodeId) -> bool {
        (self.restart_histories.get(&node)).is_some_and(RestartHistory::is_stopping)
    }

    pub fn get_crash_loop(&self, node: NodeId) -> Option<CrashLoop> {
        self.restart_histories.get(&node)?.get_crash_loop(self.now)
    }

    pub fn is_crash_looping(&self, node: NodeId) -> bool {
        self.get_crash_loop(node).is_some()
    }

    /// Returns whether `observer` reports that it does not hear `node`, which one of its groups needs.
    pub fn is_silent_for(&self, observer: NodeId, node: NodeId) -> bool {
        (self.get_live_report(observer))
            .is_some_and(|report| report.silent_partners.contains(&node))
    }

    pub fn count_live_members(&self, view: &ClusterView) -> usize {
        let members = view.iter_members();
        (members.filter(|&(node, _)| self.get_live_report(node).is_some())).count()
    }

    /// Iterates over the members that may be live with a view that is older than `version`.
    pub fn list_outdated_nodes(
        &self,
        view: &ClusterView,
        version: LogId,
    ) -> impl Iterator<Item = NodeId> {
        let nodes = view.iter_members().map(|(node, _)| node);
        nodes.filter(move |&node| {
            (self.get_live_report(node)).map_or(self.now < self.reports_due_time, |report| {
                report.view_version < version
            })
        })
    }

    pub fn drop_deleted_groups(&mut self, view: &ClusterView) {
        let nodes = &mut self.nodes;
        self.claims.retain(|group, claims| {
            let is_deleted = view.removals.is_deleted(RegionId(group.0));
            for claim in
                (claims.iter()).filter(|claim| is_deleted && claim.last_pass_time.is_none())
            {
                if let Some(observation) = nodes.get_mut(&claim.node) {
                    (observation.groups).replace_leadership(Some(&claim.report), None);
                }
            }
            !is_deleted
        });
    }

    pub fn get_leader(&self, group: GroupId) -> Option<NodeId> {
        let (claim, is_leader) = self.find_claim(group)?;
        is_leader.then_some(claim.node)
    }

    pub fn get_group_report(&self, group: GroupId) -> Option<&GroupReport> {
        match &self.claims.get(&group)?[..] {
            [claim] => Some(&claim.report),
            _ => Some(&self.find_claim(group)?.0.report),
        }
    }

    fn get_leader_report(&self, group: GroupId) -> Option<&GroupReport> {
        let (claim, is_leader) = self.find_claim(group)?;
        is_leader.then_some(&claim.report)
    }

    /// Returns whether the leader of `shard` has read every region.
    pub fn is_shard_complete(&self, shard: ShardId) -> bool {
        (self.get_group_report(shard.get_group()))
            .and_then(|report| report.shard_status.as_ref())
            .is_some_and(|status| status.is_complete)
    }

    pub fn get_region_status(&self, group: GroupId) -> Option<&RegionStatus> {
        self.get_group_report(group)?.status.as_ref()
    }

    /// Returns the cores that a region's ticks need at the nominal rate.
    pub fn get_tick_load(&self, group: GroupId) -> f64 {
        self.get_region_status(group).map_or(0.0, |status| {
            status.tick_cost.as_secs_f64() * status.tick_rate.get_hz()
        })
    }

    /// Returns whether the fast ticks of most leaders commit after over [`MAX_TICK_DELAY`], as without spare CPU.
    pub fn is_median_node_late(&self) -> bool {
        self.is_median_delay_above(|delays| delays.tick, MAX_TICK_DELAY)
    }

    /// Returns whether the timers of most nodes are late too, which their physics does not explain.
    pub fn lacks_cpu(&self) -> bool {
        self.is_median_node_late()
            && self.is_median_delay_above(|delays| delays.timer, MAX_TIMER_DELAY)
    }

    fn is_median_delay_above(
        &self,
        get_delay: fn(&NodeDelays) -> Option<Delay>,
        limit: Duration,
    ) -> bool {
        let delays =
            (self.nodes.keys()).filter_map(|&node| get_delay(&self.get_live_report(node)?.delays));
        2 * delays
            .clone()
            .filter(|delay| delay.sustained > limit)
            .count()
            > delays.count()
    }

    /// Returns whether `node` is live, and most nodes have another role.
    pub fn has_minority_role(&self, node: NodeId) -> bool {
        self.get_live_report(node).is_some_and(|report| {
            let node_count = match report.role {
                NodeRole::Storage => self.storage_node_count,
                NodeRole::Embedded => self.nodes.len() - self.storage_node_count,
            };
            2 * node_count < self.nodes.len()
        })
    }

    pub fn has_hung_disk(&self, node: NodeId) -> bool {
        (self.get_live_report(node)).is_some_and(|report| report.has_hung_disk)
    }

    /// Returns the replica of `group` that the live `node` reports as unable to vote or without a leader.
    pub fn find_leaderless_replica(&self, group: GroupId, node: NodeId) -> Option<&ReplicaSummary> {
        let replicas = &self.get_live_node(node)?.groups.leaderless_replicas;
        replicas.get(&group).map(Box::as_ref)
    }

    /// Returns whether a new replica on `node` could catch up.
    pub fn can_store_replicas(&self, node: NodeId) -> bool {
        (self.get_live_report(node)).is_some_and(|report| !report.has_hung_disk)
    }

    /// Returns whether the voter of `group` on `node` is live and counts towards a quorum, however slowly.
    pub fn can_vote(&self, group: GroupId, node: NodeId) -> bool {
        // A node with an empty disk has no view, so it cannot list the replicas that it lacks.
        (self.get_live_node(node)).is_some_and(|NodeObservation { report, groups, .. }| {
            report.view_version.index > 0
                && !report.has_hung_disk
                && !groups.lagging_groups.contains(group)
        })
    }

    /// Returns whether the voter of `group` on `node` can vote and keeps up, by its own report and
    /// by that of its leader, if there is one.
    pub fn is_healthy(&self, group: GroupId, node: NodeId) -> bool {
        let leader_report = self.get_leader_report(group);
        if leader_report.is_some_and(|report| report.unhealthy_nodes.contains(&node)) {
            return false;
        }
        self.can_vote(group, node)
            && (self.get_live_node(node))
                .is_some_and(|node| !node.groups.unhealthy_groups.contains(group))
    }

    /// Returns two live `nodes` of which the first has no direct path to the second.
    pub fn find_cut_path(&self, nodes: &[NodeId]) -> Option<(NodeId, NodeId)> {
        nodes.iter().find_map(|&node| {
            let mut peers = self.get_live_report(node)?.unreachable_nodes.iter();
            let peer = peers
                .find(|&&peer| nodes.contains(&peer) && self.get_live_report(peer).is_some())?;
            Some((node, *peer))
        })
    }

    /// Returns whether `group` has a leader and exactly `nodes` as its replicas.
    pub fn is_placed_on(&self, group: GroupId, nodes: &[NodeId]) -> bool {
        let report = self.get_leader_report(group);
        report.is_some_and(|report| {
            !report.is_reconfiguring && is_same_node_set(&report.voter_nodes, nodes)
        })
    }

    /// Returns whether `group` is placed on `nodes` and led by the first of them.
    pub fn is_settled_on(&self, group: GroupId, nodes: &[NodeId]) -> bool {
        self.is_placed_on(group, nodes) && self.get_leader(group) == nodes.first().copied()
    }

    /// Returns the groups that `view` lists as moving and that have reached their placement or lack one.
    pub fn list_finished_moves(&self, view: &ClusterView) -> Vec<(GroupId, Option<ReplicaNodes>)> {
        (view.move_sources.keys())
            .map(|&group| (group, view.find_group_nodes(group).cloned()))
            .filter(|(group, nodes)| {
                nodes
                    .as_ref()
                    .is_none_or(|nodes| self.is_placed_on(*group, nodes))
            })
            .collect()
    }

    pub fn get_voter_nodes<'a>(
        &'a self,
        group: GroupId,
        target_nodes: &'a ReplicaNodes,
    ) -> &'a ReplicaNodes {
        self.get_group_report(group)
            .map_or(target_nodes, |report| &report.voter_nodes)
    }

    /// Returns the groups that report `node` as demoted, and that `view` places on other nodes.
    pub fn list_pending_replacements(&self, view: &ClusterView, node: NodeId) -> GroupSet {
        let mut groups = GroupSet::default();
        for node_groups in self.iter_live_groups() {
            groups |= node_groups
                .demotions
                .get(&node)
                .unwrap_or(&GroupSet::default());
        }
        (groups
            .iter()
            .filter(|&group| is_placed_elsewhere(view, group, node)))
        .collect()
    }

    /// Returns the groups that `view` places on other nodes, and whose leader lists `node` as a voter or
    /// is ending the replacement of an unnamed one.
    pub fn list_possible_departures(&self, view: &ClusterView, node: NodeId) -> GroupSet {
        (self
            .iter_live_groups()
            .flat_map(|groups| groups.unsettled_groups.iter()))
        .filter(|&group| {
            (self.get_leader_report(group))
                .is_some_and(|report| report.is_promoting || report.voter_nodes.contains(&node))
                && is_placed_elsewhere(view, group, node)
        })
        .collect()
    }

    /// Returns the demotion that the leader of `group` reports, or without one any of `nodes`, with
    /// the longest reported silence.
    pub fn find_demotion(&self, group: GroupId, nodes: &[NodeId]) -> Option<Demotion> {
        let find_on_node = |node| {
            let NodeObservation { report, groups, .. } = self.get_live_node(node)?;
            let mut demotions = groups.demotions.iter();
            let (&node, _) = demotions.find(|(_, groups)| groups.contains(group))?;
            let demotion = report
                .demotions
                .iter()
                .find(|demotion| demotion.node == node);
            let silence = demotion.map_or(Duration::ZERO, |demotion| demotion.silence);
            Some(Demotion { node, silence })
        };
        let demotions = nodes.iter().filter_map(|&node| find_on_node(node));
        let demoted_node = match self.get_leader(group) {
            Some(leader) => find_on_node(leader)?.node,
            None => demotions.clone().next()?.node,
        };
        (demotions.filter(|demotion| demotion.node == demoted_node))
            .max_by_key(|demotion| demotion.silence)
    }
}
