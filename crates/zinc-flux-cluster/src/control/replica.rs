//! The Raft state of this node's replicas, as the control plane sees it.

use zinc_flux_replication::{GroupError, GroupId, NodeId, RejoinStatus, ReplicaId};

use crate::context::Context;
use crate::message::ReplicaNodes;
use crate::message::peer::{Demotion, ReplicaSummary};

pub(super) fn summarize_replica(context: &Context, group: GroupId) -> Option<ReplicaSummary> {
    let status = context.replication.get_group_status(group)?;
    let mut voter_nodes = ReplicaNodes::from(&status.route.voters[..]);
    voter_nodes.extend((status.demoted_node).filter(|node| !status.route.voters.contains(node)));
    voter_nodes.sort_unstable();
    Some(ReplicaSummary {
        is_leader: context.replication.is_leader(group),

        can_vote: status.rejoin == RejoinStatus::Finished
            && status.route.voters.contains(&context.config.node_id)
            && holds_voter(
                &status.voter_replicas,
                context.config.node_id,
                status.replica,
            ),
        is_healthy_voter: status.is_healthy_voter,
        unreachable_voters: status.unreachable_voters,
        unhealthy_nodes: (status.voter_sets.iter().take(1).flatten().copied())
            .filter(|node| !status.healthy_voters.contains(node))
            .chain(status.demoted_node)
            .collect(),
        id: status.replica,
        // A node measures no silence of its own.
        demotion: (status
            .demoted_node
            .filter(|&node| node != context.config.node_id))
        .map(|node| Demotion {
            node,
            silence: (context.replication).get_peer_silence(context.now.monotonic, node),
        }),
        quorums: status.quorums,
        is_stranded: status.is_stranded,
        awaits_creation: status.awaits_creation,
        voter_replicas: status.voter_replicas,
        is_reconfiguring: status.is_reconfiguring,
        incoming_nodes: (status.learners.into_iter().chain(status.requested_nodes))
            .filter(|node| status.is_reconfiguring && !voter_nodes.contains(node))
            .collect(),
        reaches_all_voters: status.healthy_voters.len() == voter_nodes.len(),
        term: status.route.term,
        last_log_id: status.last_log_id,
        applied_index: status.applied_index,
        has_truncated_log: status.has_truncated_log,
        voter_nodes,
    })
}

/// Whether `replica` is the voter that `voters` expects on `node`, and not its replacement or, on
/// an old disk, its predecessor.
pub(super) fn holds_voter(
    voters: &[(NodeId, ReplicaId)],
    node: NodeId,
    replica: ReplicaId,
) -> bool {
    voters
        .iter()
        .filter(|voter| voter.0 == node)
        .eq([&(node, replica)])
}

/// Whether this node's replica proves that `group` exists. A copy from a first voter does not,
/// because it cannot lead if that voter is lost, and neither does a first voter that has restarted.
pub(super) fn proves_existence(context: &Context, group: GroupId) -> bool {
    (context.replication.get_group_status(group)).is_some_and(|status| {
        !status.awaits_creation
            && (status.quorums.find_first_voter()).is_none_or(|node| node == context.config.node_id)
    })
}

/// Logs the failure of a step that is optional, or that the directory repeats.
pub(super) fn log_refusal<T>(result: Result<T, GroupError>) {
    if let Err(error) = result {
        tracing::debug!(%error, "a placement step was refused");
    }
}
