//! Moves each group towards its placement step by step.
//!
//! Invariant: every step is derived from the committed placement and the latest report, so a lost
//! directive or a new leader at either end only repeats a step. A group changes directly from its
//! voters to its placement, so no set of voters spans fewer racks than a placement.

mod moves;

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::GroupId;

pub(super) use self::moves::MoveTracker;
use super::healing::accepts_leadership;
use super::incoming_nodes::IncomingNodes;
use crate::control::observations::Observations;
use crate::control::placement::REPLICA_COUNT;
use crate::message::peer::Directive;
use crate::message::{ClusterView, ReplicaNodes};
use crate::request::compute_backoff;

/// The time for which a region stays with the leader that a failover gave it.
const FAILBACK_DELAY: Duration = Duration::from_secs(5);
const MIN_TRANSFER_BACKOFF: Duration = Duration::from_millis(500);
const MAX_TRANSFER_BACKOFF: Duration = Duration::from_secs(60);

/// Spaces out the transfers of one group's leadership, because its target may keep giving it up.
struct TransferBackoff {
    next_time: Duration,
    attempt_count: u32,
}

#[derive(Default)]
pub(super) struct DirectivePlanner {
    pub moves: MoveTracker,
    transfer_backoffs: FxHashMap<GroupId, TransferBackoff>,
    pub incoming_nodes: IncomingNodes,
}

impl DirectivePlanner {
    pub fn handle_placement_change(&mut self, now: Duration, group: GroupId) {
        self.moves.handle_placement_change(group);
        self.transfer_backoffs.insert(
            group,
            TransferBackoff {
                next_time: now,
                attempt_count: 0,
            },
        );
    }

    pub fn drop_expired_state(&mut self, now: Duration, view: &ClusterView) {
        self.transfer_backoffs
            .retain(|_, backoff| now < backoff.next_time + MAX_TRANSFER_BACKOFF);
        self.incoming_nodes.drop_deleted_groups(view);
        self.moves.drop_expired_state(now, view);
    }

    /// Returns the next step for `group`, whose leader has just reported, unless its move `is_delayed`.
    pub fn plan_directive(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
        is_delayed: bool,
    ) -> Option<Directive> {
        let report = observations.get_group_report(group)?;
        // The move of a group with a failed voter is also its repair.
        let is_delayed = is_delayed && report.reaches_all_voters;
        let directive = (!is_delayed)
            .then(|| self.choose_directive(view, observations, group))
            .flatten();
        (self.incoming_nodes).record_report(observations.now, report, directive.as_ref());
        (self.moves).record_report(view, observations, group, is_delayed);
        directive
    }

    /// Returns whether `group` needs no step and no further report until it or its placement changes.
    pub fn is_settled(
        &self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
    ) -> bool {
        let is_placed = (view.find_group_nodes(group)).is_some_and(|nodes| match group {
            GroupId::DIRECTORY => observations.is_placed_on(group, nodes),
            _ => observations.is_settled_on(group, nodes),
        });
        is_placed && !self.incoming_nodes.awaits_report(group)
    }

    fn choose_directive(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
    ) -> Option<Directive> {
        let leader = observations.get_leader(group)?;
        let target_nodes = view
            .find_group_nodes(group)
            .filter(|nodes| !nodes.is_empty())?;
        if !observations.is_placed_on(group, target_nodes) {
            return plan_membership_change(observations, group, target_nodes.clone());
        }
        let preferred_leader = target_nodes[0];
        let can_lead = observations.is_healthy(group, preferred_leader)
            && accepts_leadership(observations, preferred_leader)
            && !observations.is_crash_looping(preferred_leader);
        if group == GroupId::DIRECTORY || preferred_leader == leader || !can_lead {
            return None;
        }
        let now = observations.now;
        let backoff = self
            .transfer_backoffs
            .entry(group)
            .or_insert(TransferBackoff {
                next_time: now + FAILBACK_DELAY,
                attempt_count: 3,
            });
        if now < backoff.next_time {
            return None;
        }
        backoff.attempt_count += 1;
        backoff.next_time = now
            + compute_backoff(
                MIN_TRANSFER_BACKOFF,
                MAX_TRANSFER_BACKOFF,
                backoff.attempt_count,
            );
        Some(Directive::TransferLeadership(group, preferred_leader))
    }
}

/// Returns the change to `nodes`, without those that are down and have no replica yet, because one
/// unreachable learner delays the promotion of the others. A group never shrinks.
fn plan_membership_change(
    observations: &Observations,
    group: GroupId,
    mut nodes: ReplicaNodes,
) -> Option<Directive> {
    let voter_nodes = &observations.get_group_report(group)?.voter_nodes;
    nodes
        .retain(|node| voter_nodes.contains(node) || observations.get_live_report(*node).is_some());
    let is_useful = nodes.len() >= voter_nodes.len().min(REPLICA_COUNT)
        && !observations.is_placed_on(group, &nodes);
    is_useful.then_some(Directive::SetNodes(group, nodes))
}
