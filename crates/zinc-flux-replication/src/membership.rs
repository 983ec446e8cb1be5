//! The members of a group and the steps between two sets of voters.
//!
//! Invariant: voters change only through a joint configuration. A membership entry holds the whole
//! resulting configuration, so no protobuf input is ever parsed.

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

use crate::{LogId, NodeId, ReplicaId};

/// The number of voters with which a group tolerates one faulty disk.
pub(crate) const FULL_VOTER_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub replica: ReplicaId,
    pub node: NodeId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The entry that holds this configuration.
    pub id: LogId,
    pub voters: Vec<Member>,
    /// The previous voters, while the configuration is joint.
    pub outgoing_voters: Vec<Member>,
    pub learners: Vec<Member>,
    /// The nodes to which a group with fewer than three voters is to grow: after its creation, or
    /// after a demotion.
    pub planned_nodes: Vec<NodeId>,
}

/// Returns the sorted, distinct nodes of `members`.
pub(crate) fn collect_nodes<'a>(members: impl IntoIterator<Item = &'a Member>) -> Vec<NodeId> {
    let mut nodes: Vec<_> = members.into_iter().map(|member| member.node).collect();
    nodes.sort_unstable();
    nodes.dedup();
    nodes
}

impl Membership {
    pub fn with_single_voter(id: LogId, voter: Member, planned_nodes: &[NodeId]) -> Self {
        Self {
            id,
            voters: vec![voter],
            planned_nodes: planned_nodes.to_vec(),
            ..Self::default()
        }
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Whether this configuration is a step towards another.
    pub fn is_transitional(&self) -> bool {
        self.is_joint() || !self.learners.is_empty() || self.planned_nodes.len() > 1
    }

    pub fn is_incoming_voter(&self, replica: ReplicaId) -> bool {
        self.voters.iter().any(|voter| voter.replica == replica)
    }

    /// Whether `replica` is an incoming or an outgoing voter.
    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.iter_voters().any(|voter| voter.replica == replica)
    }

    /// Whether one replica alone commits. A disk from that time names no other voter.
    pub fn has_single_voter(&self) -> bool {
        self.voters.len() == 1 && !self.is_joint()
    }

    /// Whether the only voter names no node that would know of a later configuration. In a world of
    /// several nodes, only a recovery creates such a configuration.
    pub fn has_unplanned_growth(&self) -> bool {
        self.has_single_voter() && self.planned_nodes.len() == 1
    }

    /// Returns the node whose voter was demoted and has not been promoted or replaced since.
    pub fn find_demoted_node(&self) -> Option<NodeId> {
        let mut nodes = self.planned_nodes.iter().copied();
        nodes.find(|&node| {
            self.voters.len() > 1 && self.voters.iter().all(|voter| voter.node != node)
        })
    }

    /// Returns the outgoing voter that stays as a learner after this joint configuration.
    fn find_next_learner(&self) -> Option<Member> {
        let node = self.find_demoted_node()?;
        (self.outgoing_voters.iter().copied()).find(|voter| voter.node == node)
    }

    /// Whether `raft` accepts this configuration.
    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self
                .iter_members()
                .all(|member| member.replica.0 != raft::INVALID_ID)
            && !(self.learners.iter()).any(|learner| self.is_voter(learner.replica))
    }

    /// Iterates over incoming and outgoing voters, each once.
    pub fn iter_voters(&self) -> impl Iterator<Item = &Member> {
        let leaving = self
            .outgoing_voters
            .iter()
            .filter(|member| !self.voters.contains(member));
        self.voters.iter().chain(leaving)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.iter_voters().chain(&self.learners)
    }

    pub fn contains(&self, replica: ReplicaId) -> bool {
        self.iter_members().any(|member| member.replica == replica)
    }

    /// Whether the members that satisfy `predicate` are a majority of each set of voters.
    pub fn has_quorum(&self, predicate: impl Fn(&Member) -> bool) -> bool {
        [&self.voters, &self.outgoing_voters]
            .into_iter()
            .all(|voters| {
                voters.is_empty()
                    || 2 * voters.iter().filter(|voter| predicate(voter)).count() > voters.len()
            })
    }

    /// Returns the sets of nodes of which a quorum needs a majority each.
    pub fn list_voter_sets(&self) -> Vec<Vec<NodeId>> {
        let sets = [&self.voters, &self.outgoing_voters].into_iter();
        (sets.filter(|voters| !voters.is_empty()).map(collect_nodes)).collect()
    }

    pub fn enter_joint(&self, voters: Vec<Member>) -> Self {
        let learners = self
            .learners
            .iter()
            .filter(|learner| !voters.contains(learner))
            .copied()
            .collect();
        Self {
            voters,
            outgoing_voters: self.voters.clone(),
            learners,
            ..Self::default()
        }
    }

    /// Returns the joint configuration after which `voter` is a learner.
    pub fn enter_demotion(&self, voter: Member) -> Self {
        let mut voters = self.voters.clone();
        voters.retain(|&other| other != voter);
        Self {
            planned_nodes: collect_nodes(&self.voters),
            ..self.enter_joint(voters)
        }
    }

    pub fn leave_joint(&self) -> Self {
        let mut next = self.clone();
        next.learners.extend(self.find_next_learner());
        next.outgoing_voters.clear();
        next
    }

    pub fn to_conf_state(&self) -> ConfState {
        let collect_ids =
            |members: &[Member]| members.iter().map(|member| member.replica.0).collect();
        ConfState {
            voters: collect_ids(&self.voters),
            voters_outgoing: collect_ids(&self.outgoing_voters),
            learners: collect_ids(&self.learners),
            learners_next: collect_ids(self.find_next_learner().as_slice()),
            ..ConfState::default()
        }
    }

    /// Returns the change that takes `raft` from this configuration to its successor `next`.
    pub fn to_conf_change(&self, next: &Self) -> ConfChangeV2 {
        let mut change = ConfChangeV2::default();
        if self.is_joint() {
            // The empty change leaves a joint configuration.
            return change;
        }
        if next.is_joint() {
            change.transition = ConfChangeTransition::Explicit;
        }
        let demoted = next.find_next_learner();
        let removed = self.iter_members().filter(|&member| {
            !next.voters.contains(member)
                && !next.learners.contains(member)
                && demoted != Some(*member)
        });
        let promoted = next
            .voters
            .iter()
            .filter(|voter| !self.voters.contains(voter));
        let added = next
            .learners
            .iter()
            .filter(|learner| !self.learners.contains(learner))
            .chain(&demoted);
        change.changes = (removed.map(|member| (ConfChangeType::RemoveNode, member)))
            .chain(promoted.map(|member| (ConfChangeType::AddNode, member)))
            .chain(added.map(|member| (ConfChangeType::AddLearnerNode, member)))
            .map(|(change_type, member)| ConfChangeSingle {
                change_type,
                node_id: member.replica.0,
                ..ConfChangeSingle::default()
            })
            .collect();
        change
    }
}
