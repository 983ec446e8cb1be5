//! The latest report of each node, indexed by node and by group.
//!
//! Invariant: observations are volatile and may be stale. They steer placement and `status`, and no
//! safety property depends on them.

mod restart_history;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, LogId, NodeId};

use self::restart_history::{CrashLoop, RestartHistory};
use super::placement::is_same_node_set;
use crate::message::peer::{Demotion, GroupReport, NodeReport, ReplicaSummary};
use crate::message::{ClusterView, RegionStatus, ReplicaNodes};

/// A node is live for this long after a report.
pub(super) const LIVENESS_TIMEOUT: Duration = Duration::from_millis(2500);

struct NodeObservation {
    report_time: Duration,
    /// The report without its `led_groups`.
    report: NodeReport,
    led_groups: Vec<GroupId>,
}

struct GroupObservation {
    /// The author of `report`, until it reports without the group.
    leader: Option<NodeId>,
    report: GroupReport,
}

#[derive(Default)]
pub(super) struct Observations {
    /// The time at which reports are recorded and liveness is evaluated.
    pub now: Duration,
    /// The highest audit epoch that any region has reported.
    pub max_epoch: u64,
    nodes: FxHashMap<NodeId, NodeObservation>,
    groups: FxHashMap<GroupId, GroupObservation>,
    restart_histories: FxHashMap<NodeId, RestartHistory>,
}

fn is_placed_elsewhere(view: &ClusterView, group: GroupId, node: NodeId) -> bool {
    (view.find_group_nodes(group)).is_some_and(|nodes| !nodes.contains(&node))
}

impl Observations {
    pub fn record_report(&mut self, node: NodeId, mut report: NodeReport) {
        (self.restart_histories.entry(node).or_default()).record_report(self.now, &report);
        for group in self
            .nodes
            .remove(&node)
            .into_iter()
            .flat_map(|previous| previous.led_groups)
        {
            if let Some(observation) = self.groups.get_mut(&group) {
                observation.leader.take_if(|leader| *leader == node);
            }
        }
        let mut led_groups = Vec::with_capacity(report.led_groups.len());
        for report in std::mem::take(&mut report.led_groups) {
            let group = report.group;
            if self.get_leader(group).is_none() || self.groups[&group].report.term <= report.term {
                led_groups.push(group);
                self.groups.insert(
                    group,
                    GroupObservation {
                        leader: Some(node),
                        report,
                    },
                );
            }
        }
        self.max_epoch = self.max_epoch.max(report.max_epoch);
        self.nodes.insert(
            node,
            NodeObservation {
                report_time: self.now,
                report,
                led_groups,
            },
        );
    }

    pub fn get_report_time(&self, node: NodeId) -> Option<Duration> {
        self.nodes
            .get(&node)
            .map(|observation| observation.report_time)
    }

    /// Returns the latest report of `node`, without its led groups, if the node is live.
    pub fn get_live_report(&self, node: NodeId) -> Option<&NodeReport> {
        let observation = self.nodes.get(&node)?;
        (self.now < observation.report_time + LIVENESS_TIMEOUT).then_some(&observation.report)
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

    /// Iterates over the live members whose view is older than `version`.
    pub fn list_outdated_nodes(
        &self,
        view: &ClusterView,
        version: LogId,
    ) -> impl Iterator<Item = NodeId> {
        let nodes = view.iter_members().map(|(node, _)| node);
        nodes.filter(move |&node| {
            self.get_live_report(node)
                .is_some_and(|report| report.view_version < version)
        })
    }

    pub fn drop_deleted_groups(&mut self, view: &ClusterView) {
        self.groups
            .retain(|group, _| !view.removals.is_deleted(RegionId(group.0)));
    }

    pub fn get_led_groups(&self, node: NodeId) -> &[GroupId] {
        self.nodes
            .get(&node)
            .map_or(&[], |observation| &observation.led_groups)
    }

    pub fn get_leader(&self, group: GroupId) -> Option<NodeId> {
        self.groups
            .get(&group)?
            .leader
            .filter(|&node| self.get_live_report(node).is_some())
    }

    pub fn get_group_report(&self, group: GroupId) -> Option<&GroupReport> {
        self.groups
            .get(&group)
            .map(|observation| &observation.report)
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

    pub fn has_hung_disk(&self, node: NodeId) -> bool {
        (self.get_live_report(node)).is_some_and(|report| report.has_hung_disk)
    }

    /// Returns the replica of `group` that the live `node` reports as unable to vote or without a leader.
    pub fn find_leaderless_replica(&self, group: GroupId, node: NodeId) -> Option<&ReplicaSummary> {
        let replicas = &self.get_live_report(node)?.leaderless_replicas;
        let index = replicas.binary_search_by_key(&group, |&(group, _)| group);
        Some(&replicas[index.ok()?].1)
    }

    /// Returns whether a new replica on `node` could catch up.
    pub fn can_store_replicas(&self, node: NodeId) -> bool {
        (self.get_live_report(node)).is_some_and(|report| !report.has_hung_disk)
    }

    /// Returns whether the voter of `group` on `node` is live and counts towards a quorum, however slowly.
    pub fn can_vote(&self, group: GroupId, node: NodeId) -> bool {
        // A node with an empty disk has no view, so it cannot list the replicas that it lacks.
        self.get_live_report(node).is_some_and(|report| {
            report.view_version.index > 0
                && !report.has_hung_disk
                && report.lagging_groups.binary_search(&group).is_err()
        })
    }

    /// Returns whether the voter of `group` on `node` can vote and keeps up, by its own report and
    /// by that of its leader, if there is one.
    pub fn is_healthy(&self, group: GroupId, node: NodeId) -> bool {
        let leader_report = self.get_leader(group).and(self.get_group_report(group));
        if leader_report.is_some_and(|report| report.unhealthy_nodes.contains(&node)) {
            return false;
        }
        self.can_vote(group, node)
            && (self.get_live_report(node))
                .is_some_and(|report| report.unhealthy_groups.binary_search(&group).is_err())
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
        let report = self.get_leader(group).and(self.get_group_report(group));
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
    pub fn list_pending_replacements(&self, view: &ClusterView, node: NodeId) -> BTreeSet<GroupId> {
        let reports = (self.nodes.keys()).filter_map(|&other| self.get_live_report(other));
        (reports.flat_map(|report| &report.demotions))
            .filter(|(_, demotion)| demotion.node == node)
            .map(|&(group, _)| group)
            .filter(|&group| is_placed_elsewhere(view, group, node))
            .collect()
    }

    /// Returns the groups that `view` places on other nodes, and whose leader lists `node` as a voter or
    /// is ending the replacement of an unnamed one. It scans every group.
    pub fn list_possible_departures(&self, view: &ClusterView, node: NodeId) -> BTreeSet<GroupId> {
        let reports = (self.nodes.keys()).filter_map(|&other| self.get_live_report(other));
        (self.groups.iter())
            .filter(|(_, observation)| observation.report.voter_nodes.contains(&node))
            .map(|(group, _)| group)
            .chain(reports.flat_map(|report| &report.promoting_groups))
            .copied()
            .filter(|&group| {
                self.get_leader(group).is_some() && is_placed_elsewhere(view, group, node)
            })
            .collect()
    }

    /// Returns the demotion that the leader of `group` reports, or without one any of `nodes`, with
    /// the longest reported silence.
    pub fn find_demotion(&self, group: GroupId, nodes: &[NodeId]) -> Option<Demotion> {
        let find_on_node = |node| {
            let demotions = &self.get_live_report(node)?.demotions;
            let index = demotions.binary_search_by_key(&group, |&(group, _)| group);
            Some(demotions[index.ok()?].1)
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
