//! Releases a group that has lost more replicas than the fault model allows, without the directory.
//!
//! Invariant: a recovery keeps the longest reachable log, and is refused while a quorum can vote.
//! If the reachable replicas are a quorum that only waits to rejoin, no entry is discarded. Otherwise
//! every silent node must be declared stopped: behind a partition, any of them may run the group.
//! The survivor of two voters holds every commit, so it restarts the group without a loss.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_replication::{GroupError, GroupId, LogId, NodeId};

use super::Control;
use super::creation::build_unreachable_error;
use super::operation::{BroadcastPurpose, BroadcastResult, RecoveryOptions};
use super::placement::Topology;
use super::protocol::{Outcome, describe_group, format_nodes};
use super::replica::{holds_voter, summarize_replica};
use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse, ReplicaSummary};
use crate::message::{
    ClusterView, ControlError, ControlResponse, MemberState, RecoveryReport, ReplicaNodes, ShardId,
};
use crate::request::ReplyTo;

/// Generous, because a recovery discards the entries of every node that misses it.
const BROADCAST_TIMEOUT: Duration = Duration::from_secs(3);

struct RecoveryPlan {
    report: RecoveryReport,
    request: PeerRequest,
    recipients: Vec<NodeId>,
}

impl Control {
    pub(super) fn begin_recovery(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        options: RecoveryOptions,
    ) -> Outcome {
        let view = self.agent.get_view();
        if view.world.is_none() {
            return Err(ControlError::Unavailable(format!(
                "node {} has no view of the cluster yet",
                context.config.node_id
            )));
        }
        view.get_group_nodes(options.group)?;
        let nodes = self.list_broadcast_nodes(context);
        self.operations.start_broadcast(
            context,
            &nodes,
            &PeerRequest::ProbeReplica(options.group),
            BROADCAST_TIMEOUT,
            BroadcastPurpose::RecoverGroup(reply_to, options),
        );
        Ok(None)
    }

    pub(super) fn finish_recovery_broadcast(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        options: RecoveryOptions,
        broadcast: &BroadcastResult,
    ) -> Outcome {
        let plan = plan_recovery(self.agent.get_view(), &options, broadcast)?;
        if options.is_dry_run {
            return Ok(Some(ControlResponse::Recovery(plan.report)));
        }
        let purpose = BroadcastPurpose::ConfirmRecovery(reply_to, plan.report);
        self.operations.start_broadcast(
            context,
            &plan.recipients,
            &plan.request,
            BROADCAST_TIMEOUT,
            purpose,
        );
        Ok(None)
    }

    pub(super) fn exclude_from_rejoin(
        &self,
        context: &mut Context,
        group: GroupId,
        boot_ids: &[u64],
        lost_nodes: &[NodeId],
    ) -> Outcome {
        self.require_boot_id(context, boot_ids)?;
        tracing::warn!(%group, ?lost_nodes, "an operator lets this replica rejoin without lost nodes");
        let result = context.replication.recover_group(group, lost_nodes);
        self.build_recovery_outcome(context, group, result)
    }

    pub(super) fn restart_group(
        &self,
        context: &mut Context,
        group: GroupId,
        boot_id: u64,
        last_log_id: LogId,
        nodes: &[NodeId],
        lost_minority: Option<Vec<NodeId>>,
    ) -> Outcome {
        self.require_boot_id(context, &[boot_id])?;
        if summarize_replica(context, group)
            .is_none_or(|replica| replica.last_log_id != last_log_id)
        {
            // The log has advanced: this is a duplicate, or the group has found a quorum by itself.
            return self.build_recovery_outcome(context, group, Ok(()));
        }
        tracing::warn!(%group, "an operator restarts the group from this replica alone");
        let result = match lost_minority {
            Some(lost_nodes) => context.replication.resume_group(group, &lost_nodes, nodes),
            None => context.replication.force_group(group, nodes),
        };
        self.build_recovery_outcome(context, group, result)
    }

    fn build_recovery_outcome(
        &self,
        context: &Context,
        group: GroupId,
        result: Result<(), GroupError>,
    ) -> Outcome {
        result.map_err(|error| ControlError::Conflict(error.to_string()))?;
        Ok(Some(
            PeerResponse::Probe(self.agent.probe_replica(context, group)).into(),
        ))
    }
}

pub(super) fn confirm_recovery(report: RecoveryReport, broadcast: &BroadcastResult) -> Outcome {
    if !broadcast.silent_nodes.is_empty() {
        return Err(build_unreachable_error(broadcast));
    }
    Ok(Some(ControlResponse::Recovery(RecoveryReport {
        is_applied: true,
        ..report
    })))
}

fn plan_recovery(
    view: &ClusterView,
    options: &RecoveryOptions,
    broadcast: &BroadcastResult,
) -> Result<RecoveryPlan, ControlError> {
    let group = options.group;
    let name = describe_group(group);
    let replicas: Vec<_> = broadcast
        .iter_probes()
        .filter_map(|(node, probe)| Some((node, probe.boot_id, probe.replica.as_ref()?)))
        .collect();
    let Some(&(survivor, boot_id, newest)) = replicas
        .iter()
        .max_by_key(|(_, _, replica)| replica.last_log_id)
    else {
        return Err(ControlError::Conflict(format!(
            "no reachable node holds a replica of {name}; start one of its nodes or restore a backup"
        )));
    };
    let voters = replicas
        .iter()
        .filter(|(node, _, replica)| holds_voter(&newest.voter_replicas, *node, replica.id));
    let active_nodes: Vec<_> = voters
        .clone()
        .filter_map(|&(node, _, replica)| replica.can_vote.then_some(node))
        .collect();
    if is_quorum(newest, &active_nodes) {
        return Err(ControlError::Conflict(format!(
            "{name} has a quorum and needs no recovery"
        )));
    }
    let (voter_nodes, boot_ids): (Vec<_>, Vec<_>) =
        voters.map(|&(node, boot_id, _)| (node, boot_id)).unzip();
    let lost_nodes = list_lost_nodes(newest, &voter_nodes);
    let mut report = RecoveryReport {
        survivor,
        replicas: replicas
            .iter()
            .map(|(node, _, replica)| (*node, replica.last_log_id))
            .collect(),
        unreachable_nodes: lost_nodes.clone(),
        risks: Vec::new(),
        is_applied: false,
    };
    if is_quorum(newest, &voter_nodes) && is_majority(&newest.latest_voters, &voter_nodes) {
        report.risks.push(format!(
            "Nodes {} are a quorum, so no committed entry is lost, unless one of their disks is old or corrupt.",
            format_nodes(&voter_nodes)
        ));
        return Ok(RecoveryPlan {
            report,
            request: PeerRequest::ExcludeFromRejoin {
                group,
                boot_ids,
                lost_nodes,
            },
            recipients: voter_nodes,
        });
    }
    // A restarted survivor may have an old disk, unless a node that would know of a later
    // configuration has answered.
    let is_current = !active_nodes.is_empty()
        || voter_nodes.len() > 1
        || (broadcast.silent_nodes.iter()).all(|node| lost_nodes.contains(node))
        || (newest.voter_nodes.iter())
            .any(|node| !voter_nodes.contains(node) && broadcast.responses.contains_key(node));
    let is_lossless = is_current && !is_quorum(newest, &lost_nodes);
    if options.requires_quorum && !is_lossless {
        return Err(ControlError::Conflict(format!(
            "{name} needs nodes {} for a quorum; a recovery without them may discard commits, and needs --accept-data-loss",
            format_nodes(&lost_nodes)
        )));
    }
    require_stopped_nodes(options, broadcast)?;
    view.get_member(survivor)?;
    let (last_log_id, nodes) = (
        newest.last_log_id,
        choose_new_nodes(view, group, survivor, &voter_nodes, broadcast),
    );
    report.risks = if is_lossless {
        vec![format!(
            "Nodes {} took part in every commit, so no committed entry is lost, unless one of their disks is old or corrupt.",
            format_nodes(&voter_nodes)
        )]
    } else {
        list_risks(view, group, last_log_id, &lost_nodes)
    };
    Ok(RecoveryPlan {
        report,
        request: PeerRequest::RestartGroup {
            group,
            boot_id,
            last_log_id,
            nodes,
            lost_minority: is_lossless.then_some(lost_nodes),
        },
        recipients: vec![survivor],
    })
}

fn require_stopped_nodes(
    options: &RecoveryOptions,
    broadcast: &BroadcastResult,
) -> Result<(), ControlError> {
    let undeclared_nodes: BTreeSet<_> = (broadcast.silent_nodes.iter())
        .filter(|node| !options.stopped_nodes.contains(node))
        .collect();
    if undeclared_nodes.is_empty() {
        return Ok(());
    }
    Err(ControlError::Conflict(format!(
        "nodes {} are silent and may be running {} behind a network partition; once you have made sure that they are stopped or lost, list them in stopped_nodes (--stopped-nodes)",
        format_nodes(undeclared_nodes),
        describe_group(options.group)
    )))
}

/// Returns whether `nodes` hold a majority of each voter set that `replica` knows.
fn is_quorum(replica: &ReplicaSummary, nodes: &[NodeId]) -> bool {
    (replica.voter_sets.iter()).all(|set| is_majority(set, nodes))
}

fn is_majority(set: &[NodeId], nodes: &[NodeId]) -> bool {
    2 * set.iter().filter(|node| nodes.contains(node)).count() > set.len()
}

/// Returns the nodes of `replica`'s voters that are not in `reachable_nodes`, in order of ID.
fn list_lost_nodes(replica: &ReplicaSummary, reachable_nodes: &[NodeId]) -> Vec<NodeId> {
    let mut nodes: Vec<_> = replica
        .voter_replicas
        .iter()
        .map(|&(node, _)| node)
        .collect();
    nodes.sort_unstable();
    nodes.dedup();
    nodes.retain(|node| !reachable_nodes.contains(node));
    nodes
}

/// Returns `survivor` and reachable partners: first `voter_nodes`, whose old replicas are thereby
/// deleted, then those of the intended placement.
fn choose_new_nodes(
    view: &ClusterView,
    group: GroupId,
    survivor: NodeId,
    voter_nodes: &[NodeId],
    broadcast: &BroadcastResult,
) -> ReplicaNodes {
    let candidates = (voter_nodes.iter())
        .chain(view.find_group_nodes(group).into_iter().flatten())
        .chain(view.members.keys());
    let is_usable = |node: &&NodeId| {
        broadcast.responses.contains_key(node) && view.members[node].state == MemberState::Active
    };
    Topology::new(&view.members).extend_set([survivor][..].into(), candidates.filter(is_usable))
}

fn list_risks(
    view: &ClusterView,
    group: GroupId,
    last_log_id: LogId,
    lost_nodes: &[NodeId],
) -> Vec<String> {
    let nodes = format_nodes(lost_nodes);
    let region = view.regions.get(&zinc_flux_ledger::RegionId(group.0));
    let contents = if region.is_some() {
        "acknowledged commands and transfers"
    } else if ShardId::from_group(group).is_some() {
        "locations of accounts, which the shard then reads from the regions again"
    } else {
        "changes to tokens, quantities and membership"
    };
    let mut risks = vec![
        format!(
            "Entries after index {} that only nodes {nodes} hold are discarded; they may contain {contents}.",
            last_log_id.index
        ),
        format!(
            "Nodes {nodes} would run the discarded history again. Empty their data directories before they return."
        ),
    ];
    risks.extend(region.into_iter().flat_map(|region| &region.neighbors).map(|neighbor| {
        format!("The border with region {neighbor} halts if that region has used a discarded entry; `zinc-flux link reconcile` resumes it.")
    }));
    risks
}
