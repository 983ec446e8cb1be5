//! Decides which nodes and racks count as lost, and which groups need a repair because of that.
//!
//! Invariant: the silence of a node counts only while this leader receives reports, and replaces a
//! voter only if the leader of its group does not hear it either. A slow node is never lost.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_replication::{GroupId, NodeId};

use super::directives::MoveTracker;
use super::false_alarms::FalseAlarms;
use super::topology::is_usable;
use crate::control::observations::{LIVENESS_TIMEOUT, Observations};
use crate::control::partner_silence::RESTART_TIMEOUT;
use crate::control::placement::{
    Availability, REPLICA_COUNT, RegionLoad, Repair, RepairLimits, Topology,
};
use crate::message::{ClusterView, MemberState, ShardId};

/// The silence after which the replicas of a node are replaced, unless it is stopping or large, or the cluster is overloaded.
const MIN_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The replacement of a node waits for as long as copying its state at this rate would take, because
/// it may restart meanwhile.
const COPY_BYTES_PER_S: f64 = (32 << 20) as f64;
const MAX_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// The silence or the crashes of a whole rack after which groups do without it. Until they have spread
/// out again, they cannot survive the loss of another, so a brief outage must not cause that.
const RACK_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that has missed a report may have failed together with the one that is being replaced.
const MAX_SUBSTITUTE_SILENCE: Duration = Duration::from_millis(1100);
/// The time without a crash after which a node in a crash loop is better than no substitute.
const MIN_FALLBACK_UPTIME: Duration = Duration::from_secs(10);
/// A move may copy this many times more slowly than [`COPY_BYTES_PER_S`] before it is abandoned.
const MOVE_COPY_FACTOR: u32 = 16;
/// The time after the return of a node in which the other machines of its rack are expected.
const RACK_RETURN_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Healer {
    /// Since when this leader has been receiving reports without interruption.
    observation_start_time: Duration,
    previous_round_time: Duration,
    live_node_count: usize,
    /// When `live_node_count` last rose.
    return_time: Duration,
    /// The time in which the replicas of each node can be copied.
    copy_durations: FxHashMap<NodeId, Duration>,
    false_alarms: FalseAlarms,
    /// The least silence that shows a loss while the cluster is overloaded, and otherwise zero.
    overload_timeout: Duration,
}

impl Healer {
    pub fn new(now: Duration) -> Self {
        Self {
            observation_start_time: now,
            previous_round_time: now,
            live_node_count: 0,
            return_time: now,
            copy_durations: FxHashMap::default(),
            false_alarms: FalseAlarms::default(),
            overload_timeout: Duration::ZERO,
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
        for (node, _) in view.iter_members() {
            if let Some(boot_id) = observations.get_boot_id(node) {
                let silence = self.get_silence(observations, node);
                self.false_alarms
                    .record_silence(now, node, boot_id, silence);
            }
        }
        self.overload_timeout = self.false_alarms.compute_timeout(now, view);
    }

    /// Takes the sizes of the regions. `region_loads` is in order of region ID.
    pub fn record_sizes(&mut self, view: &ClusterView, region_loads: &[RegionLoad]) {
        self.copy_durations.clear();
        for (region, load) in view.regions.values().zip(region_loads) {
            let duration = Duration::from_secs_f64(load.demand.state_bytes / COPY_BYTES_PER_S);
            for &node in &region.nodes {
                *self.copy_durations.entry(node).or_default() += duration;
            }
        }
    }

    fn get_copy_duration(&self, node: NodeId) -> Duration {
        self.copy_durations.get(&node).copied().unwrap_or_default()
    }

    /// Returns whether `node` has been silent for so long that a copy of `copy_duration` replaces it.
    fn is_dead(&self, observations: &Observations, node: NodeId, copy_duration: Duration) -> bool {
        let min_timeout = if observations.is_stopping(node) {
            RESTART_TIMEOUT
        } else {
            MIN_REPLACEMENT_TIMEOUT
        };
        self.get_silence(observations, node)
            >= copy_duration
                .max(self.overload_timeout)
                .clamp(min_timeout, MAX_REPLACEMENT_TIMEOUT)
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
        if is_rejected(view, observations, node)
            || self.is_dead(observations, node, self.get_copy_duration(node))
            || has_failed_disk(observations, node)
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
            view.members[&node].state == MemberState::Active
                && (observations.get_crash_loop(node))
                    .is_none_or(|crash_loop| crash_loop.crashing_duration < RACK_TIMEOUT)
                && !observations.has_hung_disk(node)
                && self.get_silence(observations, node) < RACK_TIMEOUT
        });
        topology.count_racks(&Vec::from_iter(nodes))
    }

    pub fn build_limits(
        &self,
        view: &ClusterView,
        observations: &Observations,
        topology: &Topology,
    ) -> RepairLimits {
        let nodes = (view.members.keys().copied()).filter(|&node| {
            is_usable(view, observations, node)
                && (observations.get_crash_loop(node))
                    .is_none_or(|crash_loop| crash_loop.stable_duration >= MIN_FALLBACK_UPTIME)
                && !observations.is_stopping(node)
                && self.get_silence(observations, node) < MAX_SUBSTITUTE_SILENCE
        });
        let (fallback_nodes, substitutes) =
            nodes.partition(|&node| observations.is_crash_looping(node));
        RepairLimits {
            rack_count: self.count_required_racks(view, observations, topology),
            substitutes,
            fallback_nodes,
            awaits_nodes: self.live_node_count < view.iter_members().count()
                && observations.now < self.return_time + RACK_RETURN_TIMEOUT,
        }
    }

    /// Returns the groups that have a leader, and that lack a node or one of `rack_count` racks, or
    /// whose move is abandoned.
    pub fn list_repairs(
        &self,
        view: &ClusterView,
        observations: &Observations,
        topology: &Topology,
        rack_count: usize,
        moves: &mut MoveTracker,
    ) -> Vec<Repair> {
        // A round visits every group, and usually no node has failed.
        let failed_nodes = FxHashSet::from_iter(view.members.keys().copied().filter(|&node| {
            is_rejected(view, observations, node)
                || has_failed_disk(observations, node)
                || self.is_dead(observations, node, Duration::ZERO)
        }));
        let groups = view
            .iter_groups()
            .filter(|&(group, _)| is_created(view, group));
        let repairs = groups.filter_map(|(group, placement)| {
            let leader = observations.get_leader(group)?;
            let copy_duration = self.get_copy_duration(leader) * MOVE_COPY_FACTOR;
            let voter_nodes =
                (moves.poll_abandonment(observations, group, placement, copy_duration))
                    .filter(|nodes| nodes.iter().all(|node| view.members.contains_key(node)));
            let nodes = voter_nodes.as_ref().unwrap_or(placement);
            let mut lost_nodes = nodes.clone();
            lost_nodes.retain(|node| {
                failed_nodes.contains(node)
                    && self.is_lost(view, observations, group, leader, *node)
            });
            let is_due = voter_nodes.is_some()
                || !lost_nodes.is_empty()
                || nodes.len() < REPLICA_COUNT
                || topology.count_racks(nodes) < rack_count;
            is_due.then(|| Repair {
                group,
                leader,
                nodes: nodes.clone(),
                has_crash_loop: (lost_nodes.iter())
                    .any(|&node| observations.is_crash_looping(node)),
                lost_nodes,
                avoided_nodes: moves.list_avoided_nodes(group),
            })
        });
        repairs.collect()
    }

    /// A voter that only the directory cannot reach is not lost. That is also the state of most nodes in
    /// the first second after a partition heals.
    fn is_lost(
        &self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
        leader: NodeId,
        node: NodeId,
    ) -> bool {
        let is_voter = || {
            (observations.get_group_report(group))
                .is_some_and(|report| report.voter_nodes.contains(&node))
        };
        // The directory does not wait for the regions beside it.
        let copy_duration = match group {
            GroupId::DIRECTORY => Duration::ZERO,
            _ => self.get_copy_duration(node),
        };
        is_rejected(view, observations, node)
            || has_failed_disk(observations, node)
            || (self.is_dead(observations, node, copy_duration)
                && (observations.is_silent_for(leader, node) || !is_voter()))
    }
}

/// Returns whether `node` must hold no replica, even while it runs.
fn is_rejected(view: &ClusterView, observations: &Observations, node: NodeId) -> bool {
    view.members[&node].state != MemberState::Active || observations.is_crash_looping(node)
}

/// A node with a hung disk accepts leadership if it has no partners, or their disks hang too.
fn has_failed_disk(observations: &Observations, node: NodeId) -> bool {
    observations.has_hung_disk(node) && !accepts_leadership(observations, node)
}

/// The nodes of a shard do not change before its group exists.
fn is_created(view: &ClusterView, group: GroupId) -> bool {
    ShardId::from_group(group).is_none_or(|shard| view.shards[shard.0 as usize].is_created)
}

pub(super) fn accepts_leadership(observations: &Observations, node: NodeId) -> bool {
    observations
        .get_live_report(node)
        .is_some_and(|report| report.accepts_leadership && !observations.has_minority_role(node))
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::RegionId;

    use super::*;
    use crate::message::RegionPlacement;

    #[test]
    fn replacement_waits_as_long_as_a_copy_of_the_state() {
        for (region_mib, expected_timeout_s) in [(1, 2), (80, 5), (4096, 30)] {
            let (node, mut view) = (NodeId(0), ClusterView::default());
            let placement = RegionPlacement {
                nodes: [node][..].into(),
                ..RegionPlacement::default()
            };
            (view.regions).extend([0, 1].map(|id| (RegionId(id), placement.clone())));
            let mut load = RegionLoad::default();
            load.demand.state_bytes = f64::from(region_mib) * f64::from(1 << 20);
            let (mut healer, mut observations) =
                (Healer::new(Duration::ZERO), Observations::default());
            healer.record_sizes(&view, &[load; 2]);
            let timeout_s = (0..60).find(|&silence_s| {
                observations.now = Duration::from_secs(silence_s);
                healer.is_dead(&observations, node, healer.get_copy_duration(node))
            });
            assert_eq!(timeout_s, Some(expected_timeout_s));
        }
    }
}
