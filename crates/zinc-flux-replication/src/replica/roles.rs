//! What the node's indexes record about a replica, so that they need not visit it while it is idle.

use smallvec::SmallVec;

use super::Replica;
use crate::context::Context;
use crate::membership::Member;
use crate::message::{Readiness, is_membership_entry};
use crate::{LogId, NodeId, ReplicaId};

/// A follower, as it and its leader must both know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FollowerRole {
    /// The node of the other end: the leader's on a follower, and the follower's on a leader.
    pub peer: NodeId,
    pub replica: ReplicaId,
    /// At least `Lagging`. A leader retransmits to a follower at or below that anyway.
    pub readiness: Readiness,
}

/// The part of a replica's state that ticks and commands leave unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Roles {
    pub term: u64,
    pub membership_id: LogId,
    /// A replica without state has the ID of a membership, but not its members.
    pub is_initialized: bool,
    pub is_leader: bool,
    /// One per follower on a leader, and its own on a follower that has a leader.
    pub followers: SmallVec<[FollowerRole; 2]>,
    /// Whether the replica is a healthy voter of a group with a leader, in which nothing is pending
    /// and every voter is reachable. The other fields then determine its status.
    pub is_steady: bool,
}

/// What the node's set of replicas has recorded about one.
#[derive(Default)]
pub(crate) struct IndexEntry {
    /// Whether the replica is queued for `advance`.
    pub is_dirty: bool,
    /// Whether the replica is queued for `retransmit`.
    pub is_retransmit_queued: bool,
    pub is_incomplete: bool,
    /// The number of logged peer changes that the replica has applied.
    pub peer_change_count: u64,
    /// The interval of the idle check in which it last advanced, and the log index at which it
    /// becomes busy in that one.
    pub interval_number: u64,
    pub busy_index: u64,
    pub roles: Roles,
    /// The result of `Replica::iter_nodes` as of `roles`.
    pub nodes: SmallVec<[NodeId; 4]>,
}

impl Replica {
    pub fn describe_roles(&self, context: &Context) -> Roles {
        let (consensus, membership) = (&self.consensus, &self.consensus.membership);
        let (log, readiness) = (&consensus.raft.raft_log, self.get_readiness(context));
        let members = membership.iter_members();
        let mut other_members = members.filter(|member| member.replica != self.get_id());
        let mut followers = SmallVec::new();
        let mut is_steady = readiness >= Readiness::Following
            && !self.is_reconfiguring()
            && !log.store.iter_after(log.applied).any(is_membership_entry);
        if let Some(leadership) = &self.leadership {
            is_steady &= leadership.is_serving();
            for member @ &Member { replica, node } in other_members {
                let progress = &leadership.followers;
                is_steady &=
                    progress.is_replicating(context, consensus, member, Readiness::Following);
                followers.push(FollowerRole {
                    peer: node,
                    replica,
                    readiness: progress.get_readiness(member).max(Readiness::Lagging),
                });
            }
        } else if let Some(peer) = self.get_leader_node() {
            is_steady &= other_members.all(|member| context.peers.is_reachable(member.node));
            followers.push(FollowerRole {
                peer,
                replica: self.get_id(),
                readiness: readiness.max(Readiness::Lagging),
            });
        } else {
            is_steady = false;
        }
        Roles {
            term: consensus.raft.term,
            membership_id: membership.id,
            is_initialized: self.is_initialized(),
            is_leader: self.leadership.is_some(),
            followers,
            is_steady,
        }
    }

    pub fn get_last_index(&self) -> u64 {
        self.consensus.raft.raft_log.last_index()
    }

    /// Whether the replica holds memory that the idle check frees unless a message arrives.
    pub fn is_incomplete(&self) -> bool {
        !self.is_initialized()
    }
}
