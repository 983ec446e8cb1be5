//! The latest report of each node, indexed by node and by group.
//!
//! Invariant: observations are volatile and may be stale. They steer placement and `status`, and no
//! safety property depends on them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use super::placement::is_same_node_set;
use super::protocol::{describe_group, format_nodes};
use crate::message::peer::{GroupReport, NodeReport};
use crate::message::{
    ClusterStatus, ClusterView, GroupOverview, NodeOverview, RegionOverview, RegionStatus,
    ReplicaNodes,
};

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
}

impl Observations {
    pub fn record_report(&mut self, node: NodeId, mut report: NodeReport) {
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

    /// Returns the time that a region spends in ticks, as a fraction of one core.
    pub fn get_tick_load(&self, group: GroupId) -> f64 {
        self.get_region_status(group).map_or(0.0, |status| {
            status.tick_cost.as_secs_f64() * status.tick_rate.get_hz()
        })
    }

    /// Returns whether the voter of `group` on `node` is live and has caught up.
    pub fn is_healthy(&self, group: GroupId, node: NodeId) -> bool {
        // A node with an empty disk has no view, so it cannot list the replicas that it lacks.
        self.get_live_report(node).is_some_and(|report| {
            report.view_version.index > 0 && report.lagging_groups.binary_search(&group).is_err()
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

    fn get_voter_nodes<'a>(
        &'a self,
        group: GroupId,
        target_nodes: &'a ReplicaNodes,
    ) -> &'a ReplicaNodes {
        self.get_group_report(group)
            .map_or(target_nodes, |report| &report.voter_nodes)
    }

    /// Returns the reasons why restarting `node` would stop a group.
    ///
    /// A restarted replica rejoins through both of its peers, so both must be healthy.
    pub fn check_restart(&self, view: &ClusterView, node: NodeId) -> Vec<String> {
        let blockers = view.iter_groups().filter_map(|(group, target_nodes)| {
            let voter_nodes = self.get_voter_nodes(group, target_nodes);
            if !voter_nodes.contains(&node) && !target_nodes.contains(&node) {
                return None;
            }
            let name = describe_group(group);
            let unhealthy_nodes: Vec<_> = voter_nodes
                .iter()
                .filter(|&&peer| peer != node && !self.is_healthy(group, peer))
                .collect();
            if voter_nodes.len() == 1 {
                Some(format!("{name} has only one replica"))
            } else if !unhealthy_nodes.is_empty() {
                Some(format!(
                    "{name}: the replicas on nodes {} are unreachable or catching up",
                    format_nodes(unhealthy_nodes)
                ))
            } else if !self.is_placed_on(group, target_nodes) {
                Some(format!(
                    "{name} is electing a leader or changing its replicas"
                ))
            } else {
                None
            }
        });
        blockers.collect()
    }

    pub fn build_status(&self, view: &ClusterView) -> ClusterStatus {
        let mut leader_loads: FxHashMap<NodeId, (u32, f64)> = FxHashMap::default();
        let regions = (0..).zip(&view.regions).map(|(id, placement)| {
            let group = self.build_group_overview(GroupId(id), &placement.nodes, view);
            if let Some(leader) = group.leader {
                let (leader_count, tick_load) = leader_loads.entry(leader).or_default();
                *leader_count += 1;
                *tick_load += self.get_tick_load(GroupId(id));
            }
            let status = self.get_region_status(GroupId(id)).cloned();
            RegionOverview {
                id: RegionId(id),
                group,
                neighbors: placement.neighbors.clone(),
                status,
            }
        });
        let regions = regions.collect();
        let nodes = view.iter_members().map(|(id, member)| {
            let report = self.get_live_report(id);
            let (leader_count, tick_load) = leader_loads.get(&id).copied().unwrap_or_default();
            NodeOverview {
                id,
                member: member.clone(),
                is_live: report.is_some(),
                is_ready: report.is_some_and(|report| report.is_ready),
                leader_count,
                replica_count: report.map_or(0, |report| report.replica_count),
                tick_load,
            }
        });
        ClusterStatus {
            world: view.world.clone(),
            directory: self.build_group_overview(GroupId::DIRECTORY, &view.directory_nodes, view),
            nodes: nodes.collect(),
            regions,
            last_audit: None,
        }
    }

    fn build_group_overview(
        &self,
        group: GroupId,
        target_nodes: &ReplicaNodes,
        view: &ClusterView,
    ) -> GroupOverview {
        let leader = self.get_leader(group);
        let voter_nodes = self.get_voter_nodes(group, target_nodes);
        let unhealthy_nodes: Vec<_> = voter_nodes
            .iter()
            .copied()
            .filter(|&node| !self.is_healthy(group, node))
            .collect();
        let healthy_count = voter_nodes.len() - unhealthy_nodes.len();
        let blocked_cause = if let Err(error) = view.require_running() {
            Some(error.to_string())
        } else if healthy_count * 2 <= voter_nodes.len() {
            Some(self.describe_lost_quorum(group, &unhealthy_nodes))
        } else if leader.is_none() {
            Some("no leader has reported; an election is in progress".to_owned())
        } else {
            let is_paused = self
                .get_region_status(group)
                .is_some_and(|status| status.is_paused);
            is_paused.then(|| format!("paused after repeated physics failures; `zinc-flux region resume {group}` resumes it"))
        };
        GroupOverview {
            leader,
            replica_nodes: voter_nodes.clone(),
            target_nodes: target_nodes.clone(),
            healthy_replica_count: healthy_count as u8,
            blocked_cause,
        }
    }

    fn describe_lost_quorum(&self, group: GroupId, unhealthy_nodes: &[NodeId]) -> String {
        let (lagging_nodes, silent_nodes): (Vec<_>, Vec<_>) = unhealthy_nodes
            .iter()
            .partition(|&&node| self.get_live_report(node).is_some());
        let causes: Vec<_> = [
            (silent_nodes, "are unreachable"),
            (lagging_nodes, "wait to rejoin"),
        ]
        .into_iter()
        .filter(|(nodes, _)| !nodes.is_empty())
        .map(|(nodes, state)| format!("nodes {} {state}", format_nodes(nodes)))
        .collect();
        let argument = if group == GroupId::DIRECTORY {
            "directory".to_owned()
        } else {
            group.to_string()
        };
        format!(
            "no quorum: {}; if their data cannot return, run `zinc-flux region recover {argument} --dry-run`",
            causes.join(" and ")
        )
    }
}
