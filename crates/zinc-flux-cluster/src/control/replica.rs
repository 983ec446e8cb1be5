//! The Raft state of this node's replicas, as the control plane sees it.

use zinc_flux_replication::{GroupError, GroupId, RejoinStatus};

use super::protocol::ReplicaSummary;
use crate::context::Context;

pub(super) fn summarize_replica(context: &Context, group: GroupId) -> Option<ReplicaSummary> {
    let status = context.replication.get_group_status(group)?;
    Some(ReplicaSummary {
        is_leader: context.replication.is_leader(group),
        replaces_lost_voter: status.replaces_lost_voter,
        can_vote: status.rejoin == RejoinStatus::Finished
            && !status.replaces_lost_voter
            && status.route.voters.contains(&context.config.node_id),
        is_reconfiguring: status.is_reconfiguring,
        reaches_all_voters: status.healthy_voters.len() == status.route.voters.len(),
        term: status.route.term,
        last_log_id: status.last_log_id,
        voter_nodes: status.route.voters[..].into(),
    })
}

pub(super) fn can_vote(context: &Context, group: GroupId) -> bool {
    summarize_replica(context, group).is_some_and(|replica| replica.can_vote)
}

/// Logs the failure of a step that is optional, or that the directory repeats.
pub(super) fn log_refusal<T>(result: Result<T, GroupError>) {
    if let Err(error) = result {
        tracing::debug!(%error, "a placement step was refused");
    }
}
