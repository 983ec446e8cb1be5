//! Decides which nodes and racks count as lost, and which groups need a repair because of that.
//!
//! Invariant: the silence of a node counts only while this leader receives reports.

use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use super::topology::is_usable;
use crate::control::observations::{LIVENESS_TIMEOUT, Observations};
use crate::control::placement::{Availability, REPLICA_COUNT, Repair, RepairLimits, Topology};
use crate::message::{ClusterView, MemberState, ReplicaNodes, ShardId};

/// The silence after which a node's replicas are replaced. An ordinary restart is shorter.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after the return of a node in which the other machines of its rack are expected.
const RACK_RETURN_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Healer {
    /// Since when this leader has been receiving reports without interruption.
    observation_start_time: Duration,
    previous_round_time: Duration,
    live_node_count: usize,
    /// When `live_node_count` last rose.
    return_time: Duration,
}

impl Healer {
    pub fn new(now: Duration) -> Self {
        Self {
            observation_start_time: now,
            previous_round_time: now,
            live_node_count: 0,
            return_time: now,
        }
    }

    pub fn begin_round(&mut self, view: &ClusterView, observations: &Observations) {
        let now = observations.now;
        // After a pause of this process, the silence of other nodes proves nothing.
        if now > std::mem::replace(&mut self.previous_round_time, now) + LIVENESS_TIMEOUT {
            self.observation_start_time = now;
        }
        let live_node_count = observations.count_live_members(view);
        if std::mem::replace(&mut self.live_node_count, live_node_count) < live_node_count {
            self.return_time = now;
        }
    }

    /// Returns whether every live node has had the time to report.
    pub fn has_all_reports(&self, now: Duration) -> bool {
        now >= self.observation_start_time + LIVENESS_TIMEOUT
    }

    fn get_silence(&self, observations: &Observations, node: NodeId) -> Duration {
        let report_time = observations.get_report_time(node).unwrap_or_default();
        (observations.now).saturating_sub(report_time.max(self.observation_start_time))
    }

    pub fn get_availability(
        &self,
        view: &ClusterView,
        observations: &Observations,
        node: NodeId,
    ) -> Availability {
        if view.members[&node].state != MemberState::Active
            || self.get_silence(observations, node) >= REPLACEMENT_TIMEOUT
            // A node accepts leadership if it has no partners, or their disks hang too.
            || (observations.has_hung_disk(node) && !accepts_leadership(observations, node))
        {
            Availability::Evacuating
        } else if accepts_leadership(observations, node) && observations.can_store_replicas(node) {
            Availability::Eligible
        } else {
            Availability::Suspect
        }
    }

    /// Returns the number of racks that a replica set must span: those that are alive, up to three.
    pub fn count_required_racks(
        &self,
        view: &ClusterView,
        observations: &Observations,
        topology: &Topology,
    ) -> usize {
        let nodes = (view.members.keys().copied()).filter(|&node| {
            self.get_availability(view, observations, node) != Availability::Evacuating
                && !observations.has_hung_disk(node)
        });
        topology.count_racks(&Vec::from_iter(nodes))
    }

    pub fn build_limits(
        &self,
        view: &ClusterView,
        observations: &Observations,
        topology: &Topology,
    ) -> RepairLimits {
        let nodes = view.members.keys().copied();
        RepairLimits {
            rack_count: self.count_required_racks(view, observations, topology),
            substitutes: (nodes.filter(|&node| is_usable(view, observations, node))).collect(),
            awaits_nodes: self.live_node_count < view.iter_members().count()
                && observations.now < self.return_time + RACK_RETURN_TIMEOUT,
        }
    }

    /// Returns the groups that have a leader, and lack a node or one of `rack_count` racks.
    pub fn list_repairs(
        &self,
        view: &ClusterView,
        observations: &Observations,
        topology: &Topology,
        rack_count: usize,
    ) -> Vec<Repair> {
        let repairs = view.iter_groups().filter_map(|(group, nodes)| {
            let leader = observations.get_leader(group)?;
            let mut lost_nodes = nodes.clone();
            lost_nodes.retain(|node| self.is_lost(view, observations, group, *node));
            let is_due = !lost_nodes.is_empty()
                || nodes.len() < REPLICA_COUNT
                || topology.count_racks(nodes) < rack_count;
            (is_due && is_created(view, group)).then(|| Repair {
                group,
                leader,
                nodes: ReplicaNodes::clone(nodes),
                lost_nodes,
            })
        });
        repairs.collect()
    }

    /// A node that only the directory cannot reach is not lost. That is also the state of most nodes in
    /// the first second after a partition heals.
    fn is_lost(
        &self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
        node: NodeId,
    ) -> bool {
        let is_replicating = || {
            observations.get_group_report(group).is_some_and(|report| {
                report.voter_nodes.contains(&node) && !report.unhealthy_nodes.contains(&node)
            })
        };
        self.get_availability(view, observations, node) == Availability::Evacuating
            && (view.members[&node].state != MemberState::Active || !is_replicating())
    }
}

/// The nodes of a shard do not change before its group exists.
fn is_created(view: &ClusterView, group: GroupId) -> bool {
    ShardId::from_group(group).is_none_or(|shard| view.shards[shard.0 as usize].is_created)
}

pub(super) fn accepts_leadership(observations: &Observations, node: NodeId) -> bool {
    observations
        .get_live_report(node)
        .is_some_and(|report| report.accepts_leadership)
}
