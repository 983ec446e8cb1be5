//! The leader's steps towards one voter on each target node.
//!
//! A replacement is: the node mints a replica, the replica becomes a learner and receives a
//! snapshot, and a joint configuration exchanges the voters. Invariant: at most one membership
//! entry is unapplied, and a leader proposes none before it has committed in its own term.

use std::time::Duration;

use super::followers::Followers;
use crate::config::RETRANSMIT_INTERVAL;
use crate::context::Context;
use crate::membership::{FULL_VOTER_COUNT, Member, Membership, collect_nodes};
use crate::message::{GroupMessage, Readiness, ReplicaMessage};
use crate::replica::consensus::Consensus;
use crate::{LogId, NodeId};

/// It is well below the 2 s after which a node may drop an idle replica without state.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which the caller transfers the leadership of a leader that a change of its own
/// removes. It exceeds the longest delay of a planned handover.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(in crate::replica) struct Reconfiguration {
    /// The nodes that the caller asked for; empty when they are reached or unknown.
    target_nodes: Vec<NodeId>,
    /// The membership that the last `CreateReplica` named, and when to repeat that message.
    last_request: Option<(LogId, Duration)>,
    /// The added learners that have acknowledged nothing, each with the time of its next `KeepAlive`.
    empty_learners: Vec<(Member, Duration)>,
    /// Until when the handover of a leader that is leaving is left to the caller.
    departure_deadline: Duration,
}

impl Reconfiguration {
    pub fn reset_backoff(&mut self) {
        self.last_request = None;
    }

    /// A request for the present voters is complete at once. Otherwise a caller that repeats it until
    /// the group is not reconfiguring could always find its own repetition pending.
    pub fn set_target_nodes(
        &mut self,
        nodes: &[NodeId],
        membership: &Membership,
        followers: &Followers,
    ) {
        self.target_nodes.clear();
        if self.is_pending(membership, followers)
            || nodes.len() != membership.voters.len()
            || !(membership.voters.iter()).all(|voter| nodes.contains(&voter.node))
        {
            self.target_nodes = nodes.to_vec();
        } else {
            *self = Self::default();
        }
    }

    /// Whether the caller is about to hand over, which lets it log its deferred state first.
    pub fn awaits_planned_handover(&self, now: Duration) -> bool {
        now < self.departure_deadline
    }

    pub fn get_preferred_leader(&self) -> Option<NodeId> {
        self.target_nodes.first().copied()
    }

    pub fn get_requested_nodes<'a>(&'a self, membership: &'a Membership) -> &'a [NodeId] {
        if self.target_nodes.is_empty() && membership.planned_nodes.len() > 1 {
            &membership.planned_nodes
        } else {
            &self.target_nodes
        }
    }

    pub fn is_pending(&self, membership: &Membership, followers: &Followers) -> bool {
        membership.is_transitional()
            || !self.target_nodes.is_empty()
            || followers.has_missing_replica()
    }

    /// Whether nothing is pending but the return of a demoted voter.
    pub fn awaits_demoted_voter(&self, membership: &Membership) -> bool {
        let planned_nodes = &membership.planned_nodes;
        !membership.is_joint()
            && membership.find_demoted_node().is_some()
            && (self.target_nodes.iter()).all(|node| planned_nodes.contains(node))
    }

    /// Takes the next step. `readiness` is the leader's own.
    pub fn advance(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        followers: &Followers,
        readiness: Readiness,
    ) {
        let membership = &consensus.membership;
        let is_present = |voter: &Member| !followers.is_below(voter, Readiness::Probing);
        // A missing voter that no quorum can do without is restored instead of replaced.
        if !self.is_pending(membership, followers) || !membership.has_quorum(is_present) {
            return;
        }
        if membership.is_joint() {
            // A leader that is not among the new voters transfers leadership instead.
            if membership.is_incoming_voter(consensus.get_id()) {
                consensus.propose_membership(consensus.membership.leave_joint());
            }
            return;
        }
        let target_nodes = match self.get_requested_nodes(membership) {
            [] => collect_nodes(&membership.voters),
            nodes => nodes.to_vec(),
        };
        let members: Vec<_> = (target_nodes.iter())
            .filter_map(|&node| find_present_member(membership, followers, node))
            .collect();
        // A restarted learner is replaced if its rejoin would wait for a dead voter.
        let can_rejoin =
            (membership.voters.iter()).all(|voter| followers.is_available(context, voter));
        let is_obsolete = |learner| {
            !members.contains(learner)
                || (!can_rejoin
                    && membership.voters.len() == FULL_VOTER_COUNT
                    && followers.is_below(learner, Readiness::Lagging))
        };
        if let Some(index) = membership.learners.iter().position(is_obsolete) {
            let mut next = membership.clone();
            next.learners.remove(index);
            consensus.propose_membership(next);
        } else if members.len() < target_nodes.len() {
            let missing_nodes = (target_nodes.into_iter())
                .filter(|&node| members.iter().all(|member| member.node != node));
            self.request_replicas(context, consensus, missing_nodes);
        } else if members.len() != membership.voters.len() || !membership.learners.is_empty() {
            let next = membership.enter_joint(members);
            if can_promote(context, consensus, followers, readiness, &next) {
                self.departure_deadline = context.now + DEPARTURE_TIMEOUT;
                consensus.propose_membership(next);
            }
        } else {
            *self = Self::default();
        }
    }

    fn request_replicas(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        nodes: impl Iterator<Item = NodeId>,
    ) {
        let id = consensus.membership.id;
        if (self.last_request)
            .is_some_and(|(last_id, retry_at)| last_id == id && context.now < retry_at)
        {
            return;
        }
        self.last_request = Some((id, context.now + RETRANSMIT_INTERVAL));
        for node in nodes {
            let membership = consensus.membership.clone();
            context.send(
                node,
                consensus.group,
                GroupMessage::CreateReplica { membership },
            );
        }
    }

    /// Adds `learner` if it was minted for the current membership, so that no ID is added twice.
    pub fn add_learner(
        &mut self,
        context: &Context,
        consensus: &mut Consensus,
        followers: &Followers,
        learner: Member,
        membership_id: LogId,
    ) {
        let membership = &consensus.membership;
        if membership_id == membership.id
            && !membership.is_joint()
            && learner.replica.0 != raft::INVALID_ID
            && !membership.contains(learner.replica)
            && find_present_member(membership, followers, learner.node).is_none()
        {
            let mut next = membership.clone();
            next.learners.push(learner);
            consensus.propose_membership(next);
            (self.empty_learners).push((learner, context.now + KEEP_ALIVE_INTERVAL));
        }
    }

    /// Contacts the learners without state, whose first Raft message waits for up to four syncs.
    pub fn send_keep_alives(&mut self, context: &mut Context, consensus: &Consensus) {
        let raft = &consensus.raft;
        self.empty_learners.retain_mut(|(learner, due_time)| {
            let is_empty = (raft.prs().get(learner.replica.0))
                .map_or(raft.has_pending_conf(), |progress| progress.matched == 0);
            if is_empty && context.now >= *due_time {
                *due_time = context.now + KEEP_ALIVE_INTERVAL;
                consensus.send_message(context, 0, *learner, ReplicaMessage::KeepAlive);
            }
            is_empty
        });
    }
}

fn find_present_member(
    membership: &Membership,
    followers: &Followers,
    node: NodeId,
) -> Option<Member> {
    let mut members = membership.iter_members().copied();
    members.find(|member| member.node == node && !followers.is_below(member, Readiness::Probing))
}

/// Whether the group stays available if it enters the joint configuration `next` now.
fn can_promote(
    context: &Context,
    consensus: &Consensus,
    followers: &Followers,
    leader_readiness: Readiness,
    next: &Membership,
) -> bool {
    let has_readiness = |member: &Member, readiness| {
        if member.replica == consensus.get_id() {
            leader_readiness >= readiness
        } else {
            followers.is_replicating(context, consensus, member, readiness)
        }
    };
    let is_caught_up = |member: &Member| {
        has_readiness(member, Readiness::Following)
            && consensus.get_progress(member.replica).matched >= consensus.membership.id.index
    };
    consensus.membership.learners.iter().all(is_caught_up)
        && next.has_quorum(is_caught_up)
        && (next.voters.iter()).any(|voter| has_readiness(voter, leader_readiness))
}
