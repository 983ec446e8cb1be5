//! Decides what a group without a leader needs, for both `status` and the release.
//!
//! Invariant: [`Diagnosis::Releasable`] requires that every quorum includes a surviving voter, and
//! that no replica shows a fault of a survivor's disk.

use std::collections::BTreeSet;

use zinc_flux_replication::NodeId;

use crate::control::replica::holds_voter;
use crate::message::peer::ReplicaSummary;

/// A node that has answered, and its replica.
pub(in crate::control) type ReachableReplica<'a> = (NodeId, &'a ReplicaSummary);

#[derive(Debug, PartialEq, Eq)]
pub(in crate::control) enum Diagnosis {
    /// The voters that have finished their rejoin can elect a leader.
    HasQuorum,
    /// Every voter is present, so each rejoin finishes once they reach each other.
    Rejoining,
    /// The voters on `survivors` hold every commit, and can continue without reading `lost_nodes`.
    Releasable {
        survivors: Vec<NodeId>,
        lost_nodes: Vec<NodeId>,
    },
    /// The survivors hold every commit, but no quorum omits this silent node. They restore its
    /// voter if it starts with an empty disk.
    NeedsNode(NodeId),
    /// The reachable replicas may lack a commit, for this reason.
    MayLackCommits(&'static str),
}

/// Returns the longest log, which holds every configuration that one of `replicas` has committed.
pub(super) fn find_newest_replica<'a>(
    replicas: &[ReachableReplica<'a>],
) -> Option<ReachableReplica<'a>> {
    let get_rank = |(_, replica): &ReachableReplica| (replica.last_log_id, replica.applied_index);
    replicas.iter().copied().max_by_key(get_rank)
}

/// `is_silent` selects the nodes that have not answered.
pub(in crate::control) fn diagnose_group(
    replicas: &[ReachableReplica],
    is_silent: impl Fn(NodeId) -> bool,
) -> Diagnosis {
    let Some((newest_node, newest)) = find_newest_replica(replicas) else {
        return Diagnosis::MayLackCommits("no reachable node holds a replica");
    };
    let quorums = &newest.quorums;
    let mut voters = replicas.to_vec();
    voters.retain(|&(node, replica)| holds_voter(&newest.voter_replicas, node, replica.id));
    let list_nodes = |is_listed: fn(&ReplicaSummary) -> bool| {
        let listed_voters = voters.iter().filter(|(_, replica)| is_listed(replica));
        Vec::from_iter(listed_voters.map(|&(node, _)| node))
    };
    if quorums.can_elect_on(&list_nodes(|replica| replica.can_vote)) {
        return Diagnosis::HasQuorum;
    }
    // `newest` may be a learner that has copied the only voter's log.
    if newest.voter_replicas.len() == 1 && voters.iter().any(|(_, replica)| replica.is_stranded) {
        return Diagnosis::MayLackCommits("a recovery of an earlier release has left one voter");
    }
    let survivors = list_nodes(|_| true);
    let lost_nodes = (quorums.iter_nodes()).filter(|node| !survivors.contains(node));
    let lost_nodes = Vec::from_iter(BTreeSet::from_iter(lost_nodes));
    if newest.awaits_creation {
        return Diagnosis::MayLackCommits("the only replica predates the group's growth");
    }
    if lost_nodes.is_empty() {
        // A rejoin reads only voters. If just a learner knows that a voter's removal has committed, it waits
        // for that voter until a release, which excludes nobody, makes it read the learner.
        let names_removed_voter = (voters.iter()).any(|(_, replica)| {
            replica
                .quorums
                .iter_nodes()
                .any(|node| !survivors.contains(&node))
        });
        return match names_removed_voter && !survivors.contains(&newest_node) {
            true => Diagnosis::Releasable {
                survivors,
                lost_nodes,
            },
            false => Diagnosis::Rejoining,
        };
    }
    let is_quorum = quorums.can_commit_without(&lost_nodes);
    if quorums.can_commit_on(&lost_nodes)
        || (!is_quorum && (lost_nodes.len() > 1 || quorums.find_first_voter().is_some()))
    {
        return Diagnosis::MayLackCommits("the surviving voters are a minority");
    }
    let last_indexes = voters.iter().map(|(_, replica)| replica.last_log_id.index);
    if replicas
        .iter()
        .map(|(_, replica)| replica.applied_index)
        .max()
        > last_indexes.max()
        || voters.iter().any(|(_, replica)| replica.has_truncated_log)
    {
        return Diagnosis::MayLackCommits("a surviving voter's disk is old or corrupt");
    }
    if !is_quorum && is_silent(lost_nodes[0]) {
        return Diagnosis::NeedsNode(lost_nodes[0]);
    }
    Diagnosis::Releasable {
        survivors,
        lost_nodes,
    }
}
