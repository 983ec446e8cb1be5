//! Read-only views of a group, for routing and for operators.

use serde::{Deserialize, Serialize};

use crate::{LogId, NodeId, Quorums, ReplicaId};

/// Where a group is, as far as this node knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The leader's node, if one is known and reachable.
    pub leader: Option<NodeId>,
    /// The term of this view. Of two views, the one with the higher term is newer.
    pub term: u64,
    /// The nodes that hold voters, sorted. During a replacement it lists old and new voters.
    pub voters: Vec<NodeId>,
    /// The entry that committed `voters`.
    pub membership_id: LogId,
}

/// The progress of a replica's rejoin after a start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RejoinStatus {
    /// The replica takes no part in the group until it has read the state of its peers.
    Waiting {
        /// The nodes that are unreachable or have lost their replica.
        nodes: Vec<NodeId>,
    },
    /// The replica follows, but its log is shorter than a peer's was.
    CatchingUp,
    /// The replica is a full member.
    Finished,
}

/// The state of this node's replica of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The leader and the voters.
    pub route: Route,
    /// The nodes that hold learners.
    pub learners: Vec<NodeId>,
    /// The sets of nodes of which a quorum needs a majority each: two during a replacement.
    pub voter_sets: Vec<Vec<NodeId>>,
    /// The quorums of the configurations that may be in effect.
    pub quorums: Quorums,
    /// Whether a recovery of format 3 has left the replica as the only voter. Another history may have
    /// committed since, so it never leads. A leader of that history replaces it, or else a salvage reads it.
    pub is_stranded: bool,
    /// Whether the replica was read from disk as the only voter of a new group. The group may have
    /// grown since, so it waits for that history's replicas or for its creator to supersede it.
    pub awaits_creation: bool,
    /// The ID of this replica.
    pub replica: ReplicaId,
    /// The node and ID of each voter, those of an uncommitted change included. After a disk
    /// fault, a node may hold another replica than its voter.
    pub voter_replicas: Vec<(NodeId, ReplicaId)>,
    /// The node whose failed voter is now a learner, until it is promoted or replaced.
    pub demoted_node: Option<NodeId>,
    /// Whether a membership change is under way. A leader does not count the wait for `demoted_node`.
    pub is_reconfiguring: bool,
    /// On the leader, the nodes that a pending change is to make the voters. Empty on other replicas.
    pub requested_nodes: Vec<NodeId>,
    /// On the leader, the voters that are reachable, rejoined and replicating, itself included.
    /// Empty on other replicas.
    pub healthy_voters: Vec<NodeId>,
    /// The subset of `healthy_voters` that can take over leadership now.
    pub ready_voters: Vec<NodeId>,
    /// Whether this replica, as far as it knows, can stand in for another voter: it has rejoined, its
    /// disk keeps up, its promotion is complete and its log holds no pending demotion of it.
    pub is_healthy_voter: bool,
    /// The other voters' nodes to which this node has no direct path.
    pub unreachable_voters: Vec<NodeId>,
    /// The progress of this replica's rejoin.
    pub rejoin: RejoinStatus,
    /// Whether the log was truncated at a corruption, and the replica has not caught up since.
    pub has_truncated_log: bool,
    /// The last entry in this replica's log.
    pub last_log_id: LogId,
    /// The index of the last delivered entry.
    pub applied_index: u64,
}

/// Totals since the start of the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationCounters {
    /// Elections that this node won.
    pub election_count: u64,
    /// The share of `election_count` that no handover requested.
    pub failover_count: u64,
    /// Rejoins that found a peer's log ahead of the local one.
    pub lagging_rejoin_count: u64,
    /// Messages discarded because they were from or to another incarnation.
    pub fenced_message_count: u64,
    /// Snapshots received from a leader.
    pub installed_snapshot_count: u64,
    /// Bytes of blobs received from leaders.
    pub received_blob_bytes: u64,
    /// Replicas that reloaded their state because a blob was damaged.
    pub repaired_replica_count: u64,
    /// Membership entries applied.
    pub membership_change_count: u64,
    /// Demotions of a failed voter that this node proposed.
    pub demotion_count: u64,
    /// Lost voters that this node restored under their old ID.
    pub restoration_count: u64,
    /// Slow commits that made lazy followers eager.
    pub hedge_count: u64,
}
