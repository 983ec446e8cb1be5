//! Follows the moves under way, and abandons those that cannot finish.
//!
//! Invariant: every move ends. The timeout doubles with each abandoned move of a group, so a copy
//! that is merely slow succeeds in a later attempt.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use crate::control::observations::Observations;
use crate::control::placement::{REPLICA_COUNT, is_same_node_set};
use crate::control::protocol::format_nodes;
use crate::message::{ClusterView, GroupOverview, GroupState, ReplicaNodes};
use crate::request::compute_backoff;

/// The age at which `status` lists an unfinished move.
const OVERDUE_AGE: Duration = Duration::from_secs(30);
/// The age at which a group's first move is abandoned, besides the time that the copy needs.
const MIN_MOVE_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest timeout, and the time after which an abandoned move is forgotten.
const MAX_MOVE_TIMEOUT: Duration = Duration::from_secs(1800);
/// A move is abandoned once its leader has reported a target as silent for this long.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(3);
/// For this long, a request for an abandoned move is taken for a poll of it, and fails.
const REFUSAL_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Move {
    /// The placement, as of the leader's latest report.
    nodes: ReplicaNodes,
    start_time: Duration,
    /// Whether this leader of the directory has seen the request. Otherwise a pinned region on
    /// another leader has only failed over.
    is_requested: bool,
    /// The targets that the leader cannot reach, and since when there have been any.
    unreachable_targets: Option<(ReplicaNodes, Duration)>,
    is_abandoned: bool,
}

/// The latest abandoned move of a group.
#[derive(Default)]
struct Failure {
    nodes: ReplicaNodes,
    cause: String,
    time: Duration,
    count: u32,
    /// The targets that this and the earlier moves have failed to reach, the latest one last.
    avoided_nodes: Vec<NodeId>,
}

#[derive(Default)]
pub(in super::super) struct MoveTracker {
    moves: FxHashMap<GroupId, Move>,
    failures: FxHashMap<GroupId, Failure>,
}

impl MoveTracker {
    pub fn handle_placement_change(&mut self, group: GroupId) {
        self.moves.entry(group).or_default().is_requested = true;
    }

    pub fn drop_expired_state(&mut self, now: Duration, view: &ClusterView) {
        (self.moves).retain(|&group, _| view.find_group_nodes(group).is_some());
        (self.failures).retain(|_, failure| now < failure.time + 2 * MAX_MOVE_TIMEOUT);
    }

    /// Takes the report of the leader of `group`. A move that `is_delayed` has not begun.
    pub fn record_report(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
        is_delayed: bool,
    ) {
        let (Some(nodes), Some(leader), Some(report)) = (
            view.find_group_nodes(group),
            observations.get_leader(group),
            observations.get_group_report(group),
        ) else {
            return;
        };
        let awaits_leader = nodes.first() != Some(&leader)
            && self
                .moves
                .get(&group)
                .is_some_and(|entry| entry.is_requested)
            && (view.regions.get(&RegionId(group.0))).is_some_and(|region| region.is_pinned);
        if is_same_node_set(&report.voter_nodes, nodes) && !awaits_leader {
            self.moves.remove(&group);
            return;
        }
        let (entry, now) = (self.moves.entry(group).or_default(), observations.now);
        if entry.nodes != *nodes || is_delayed {
            *entry = Move {
                nodes: nodes.clone(),
                start_time: now,
                is_requested: entry.is_requested,
                ..Move::default()
            };
        }
        let mut targets = nodes.clone();
        targets.retain(|node| {
            !report.voter_nodes.contains(node) && observations.is_silent_for(leader, *node)
        });
        let start_time = (entry.unreachable_targets.take()).map_or(now, |(_, time)| time);
        entry.unreachable_targets = (!targets.is_empty()).then_some((targets, start_time));
    }

    /// Returns the voters of `group`, its leader first, if its move to `nodes` is to be abandoned.
    /// A copy of the leader's state takes up to `copy_duration`.
    pub fn poll_abandonment(
        &mut self,
        observations: &Observations,
        group: GroupId,
        nodes: &ReplicaNodes,
        copy_duration: Duration,
    ) -> Option<ReplicaNodes> {
        let now = observations.now;
        let timeout = self.compute_timeout(group) + copy_duration;
        let entry = (self.moves.get_mut(&group)).filter(|entry| entry.nodes == *nodes)?;
        let leader = observations.get_leader(group)?;
        let mut voter_nodes = observations.get_group_report(group)?.voter_nodes.clone();
        // A joint configuration can only be completed.
        if voter_nodes.len() > REPLICA_COUNT {
            return None;
        }
        let (failed_nodes, cause) = match &entry.unreachable_targets {
            Some((targets, time)) if now >= *time + UNREACHABLE_TIMEOUT => (
                targets.clone(),
                format!(
                    "its leader, node {leader}, cannot reach nodes {}",
                    format_nodes(targets)
                ),
            ),
            _ if entry.is_abandoned || now >= entry.start_time + timeout => (
                (nodes
                    .iter()
                    .copied()
                    .filter(|node| !voter_nodes.contains(node)))
                .collect(),
                format!(
                    "it has not finished within {} s; a target's disk is slow, or its host is not ready for the region",
                    timeout.as_secs()
                ),
            ),
            _ => return None,
        };
        if !std::mem::replace(&mut entry.is_abandoned, true) {
            tracing::warn!(%group, nodes = format_nodes(nodes), cause, "abandoning a move");
            let failure = self.failures.entry(group).or_default();
            (failure.avoided_nodes).retain(|node| !failed_nodes.contains(node));
            failure.avoided_nodes.extend(failed_nodes);
            (failure.nodes, failure.cause, failure.time) = (nodes.clone(), cause, now);
            failure.count += 1;
        }
        voter_nodes.sort_by_key(|&node| node != leader);
        Some(voter_nodes)
    }

    fn compute_timeout(&self, group: GroupId) -> Duration {
        let failure_count = self.failures.get(&group).map_or(0, |failure| failure.count);
        compute_backoff(MIN_MOVE_TIMEOUT, MAX_MOVE_TIMEOUT, failure_count + 1)
    }

    /// Returns the nodes that a repair of `group` takes last, in that order.
    pub fn list_avoided_nodes(&self, group: GroupId) -> Vec<NodeId> {
        (self.failures.get(&group)).map_or(Vec::new(), |failure| failure.avoided_nodes.clone())
    }

    /// Returns whether balancing must leave `group` alone, because a move of it was abandoned.
    pub fn is_backing_off(&self, now: Duration, group: GroupId) -> bool {
        (self.failures.get(&group))
            .is_some_and(|failure| now < failure.time + self.compute_timeout(group))
    }

    /// Returns why the move of `group` that began with `requested_nodes` has just been abandoned.
    pub fn describe_failure(
        &self,
        now: Duration,
        group: GroupId,
        requested_nodes: &[NodeId],
    ) -> Option<String> {
        let failure = self.failures.get(&group).filter(|failure| {
            now < failure.time + REFUSAL_DURATION
                && !requested_nodes.is_empty()
                && failure.nodes.starts_with(requested_nodes)
        })?;
        let (nodes, cause) = (format_nodes(&failure.nodes), &failure.cause);
        Some(format!(
            "the move to nodes {nodes} was abandoned: {cause}. It can be repeated after {REFUSAL_DURATION:?}"
        ))
    }

    /// Returns why `group` is listed as a problem, if it serves and its move is older than [`OVERDUE_AGE`].
    pub fn describe_overdue_move(
        &self,
        now: Duration,
        group: GroupId,
        overview: &GroupOverview,
    ) -> Option<String> {
        let entry = self.moves.get(&group)?;
        let is_overdue = overview.state == GroupState::Serving
            && entry.nodes == overview.target_nodes
            && now >= entry.start_time + OVERDUE_AGE;
        is_overdue.then(|| format!(
            "the move to nodes {} has not finished within {OVERDUE_AGE:?}; it is abandoned unless they catch up and the first one's host becomes ready",
            format_nodes(&entry.nodes)
        ))
    }
}
