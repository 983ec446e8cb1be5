//! The leader's steps towards one voter on each target node.
//!
//! A replacement is: the node mints a replica, the replica becomes a learner and receives a
//! snapshot, and a joint configuration exchanges the voters. Invariant: at most one membership
//! entry is unapplied, and a leader proposes none before it has committed in its own term.

use std::time::Duration;

use super::Replica;
use crate::context::Context;
use crate::membership::{Member, Membership, collect_nodes};
use crate::message::{GroupMessage, Readiness, encode_value};
use crate::{GroupError, LogId, NodeId};

#[derive(Debug, Default)]
pub(super) struct Reconfiguration {
    /// The nodes that the caller asked for; empty when they are reached or unknown.
    pub target_nodes: Vec<NodeId>,
    /// The membership that the last `CreateReplica` named, and when to repeat that message.
    last_request: Option<(LogId, Duration)>,
}

impl Reconfiguration {
    pub fn reset_backoff(&mut self) {
        self.last_request = None;
    }
}

impl Replica {
    pub fn set_target_nodes(&mut self, nodes: &[NodeId]) -> Result<(), GroupError> {
        self.get_serving_leadership()?.reconfiguration.target_nodes = nodes.to_vec();
        Ok(())
    }

    fn get_requested_nodes(&self) -> &[NodeId] {
        let target_nodes = self
            .leadership
            .as_ref()
            .map(|leadership| &leadership.reconfiguration.target_nodes);
        match target_nodes {
            Some(nodes) if !nodes.is_empty() => nodes,
            _ if self.membership.planned_nodes.len() > 1 => &self.membership.planned_nodes,
            _ => &[],
        }
    }

    pub(super) fn is_reconfiguring(&self) -> bool {
        self.membership.is_joint()
            || !self.membership.learners.is_empty()
            || !self.get_requested_nodes().is_empty()
            || self
                .get_followers()
                .iter()
                .any(|follower| follower.readiness == Readiness::Missing)
    }

    fn can_change_membership(&self) -> bool {
        self.is_serving() && !self.raft.has_pending_conf() && !self.is_handing_over()
    }

    fn is_follower_below(&self, member: &Member, readiness: Readiness) -> bool {
        self.get_followers()
            .iter()
            .any(|follower| follower.member == *member && follower.readiness < readiness)
    }

    fn find_present_member(&self, node: NodeId) -> Option<Member> {
        let mut members = self.membership.iter_members().copied();
        members.find(|member| {
            member.node == node && !self.is_follower_below(member, Readiness::Probing)
        })
    }

    pub(super) fn reconfigure(&mut self, context: &mut Context) {
        if !self.is_reconfiguring() || !self.can_change_membership() {
            return;
        }
        if self.membership.is_joint() {
            // A leader that is not among the new voters transfers leadership instead.
            if self
                .membership
                .voters
                .iter()
                .any(|voter| voter.replica == self.get_id())
            {
                self.propose_membership(self.membership.leave_joint());
            }
            return;
        }
        let target_nodes = match self.get_requested_nodes() {
            [] => collect_nodes(&self.membership.voters),
            nodes => nodes.to_vec(),
        };
        let members: Vec<_> = target_nodes
            .iter()
            .filter_map(|&node| self.find_present_member(node))
            .collect();
        // A restarted learner is replaced, because its rejoin would wait for the dead voter that it replaces.
        let is_obsolete = |learner| {
            !members.contains(learner) || self.is_follower_below(learner, Readiness::Lagging)
        };
        if let Some(index) = self.membership.learners.iter().position(is_obsolete) {
            let mut learners = self.membership.learners.clone();
            learners.remove(index);
            self.propose_membership(self.membership.with_learners(learners));
        } else if members.len() < target_nodes.len() {
            self.request_replicas(context, &target_nodes);
        } else if members.len() != self.membership.voters.len()
            || !self.membership.learners.is_empty()
        {
            if self.can_promote(context, &members) {
                self.propose_membership(self.membership.enter_joint(members));
            }
        } else if let Some(leadership) = &mut self.leadership {
            leadership.reconfiguration = Reconfiguration::default();
        }
    }

    /// Whether the group stays available if `voters` become its voters now.
    fn can_promote(&self, context: &Context, voters: &[Member]) -> bool {
        let is_caught_up = |member: &Member| {
            self.is_member_at_least(context, member, Readiness::Following)
                && self.get_progress(member.replica).matched >= self.membership.id.index
        };
        let can_lead = |voter: &Member| {
            voter.replica == self.get_id()
                || self.is_member_at_least(context, voter, self.get_readiness(context))
        };
        self.membership.learners.iter().all(is_caught_up)
            && self
                .membership
                .enter_joint(voters.to_vec())
                .has_quorum(is_caught_up)
            && voters.iter().any(can_lead)
    }

    fn request_replicas(&mut self, context: &mut Context, target_nodes: &[NodeId]) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let last_request = &mut leadership.reconfiguration.last_request;
        if last_request
            .is_some_and(|(id, retry_at)| id == self.membership.id && context.now < retry_at)
        {
            return;
        }
        *last_request = Some((
            self.membership.id,
            context.now + context.config.heartbeat_interval,
        ));
        for &node in target_nodes
            .iter()
            .filter(|&&node| self.find_present_member(node).is_none())
        {
            context.send(
                node,
                self.group,
                GroupMessage::CreateReplica {
                    membership: self.membership.clone(),
                },
            );
        }
    }

    /// Adds `learner` if it was minted for the current membership, so that no ID is added twice.
    pub fn handle_replica_created(&mut self, learner: Member, membership_id: LogId) {
        if self.can_change_membership()
            && membership_id == self.membership.id
            && !self.membership.is_joint()
            && learner.replica.0 != raft::INVALID_ID
            && !self.membership.contains(learner.replica)
            && self.find_present_member(learner.node).is_none()
        {
            let learners = self
                .membership
                .learners
                .iter()
                .copied()
                .chain([learner])
                .collect();
            self.propose_membership(self.membership.with_learners(learners));
        }
    }

    fn propose_membership(&mut self, mut membership: Membership) {
        membership.id = LogId {
            term: self.raft.term,
            index: self.raft.raft_log.last_index() + 1,
        };
        self.raft.pending_conf_index = self.append_entry(true, encode_value(&membership)).index;
    }
}
