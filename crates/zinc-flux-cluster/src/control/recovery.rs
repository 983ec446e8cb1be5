//! Releases a group that has lost more replicas than the fault model allows, without the directory.
//!
//! Invariant: a recovery keeps every commit of the reachable logs, and is refused while a quorum can vote.
//! If the reachable replicas are a quorum that only waits to rejoin, no entry is discarded. Otherwise
//! every silent node must be declared stopped: behind a partition, any of them may run the group.
//! The survivor of two voters holds every commit, so it restarts the group without a loss.
//! Either is lossless only if no two nodes can have continued the group after an earlier recovery.
//! Before a restart, the other reachable voters store that it happens, because they and a returning
//! node may be a quorum.

mod retained_log;
mod survey;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupError, GroupId, LogId, NodeId};

use self::retained_log::{find_retained_log, plan_retained_restart};
use self::survey::{ReachableReplica, Survey};
use super::Control;
use super::creation::build_unreachable_error;
use super::operation::{BroadcastPurpose, BroadcastResult, RecoveryOptions, RecoveryStep};
use super::placement::Topology;
use super::protocol::{Outcome, describe_group, format_nodes};
use super::release::NO_RECOVERY_NEEDED;
use super::replica::summarize_replica;
use super::restart_check::describe_groups;
use crate::context::Context;
use crate::local_regions::LocalRegions;
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{
    ClusterView, ControlError, ControlResponse, MemberState, RecoveryReport, ReplicaNodes, ShardId,
    is_region_group,
};
use crate::request::ReplyTo;

/// Generous, because a recovery discards the entries of every node that misses it.
const BROADCAST_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the nodes that a request names, each of which gets a probe.
const MAX_NAMED_NODE_COUNT: usize = 16_384;

struct RecoveryPlan {
    report: RecoveryReport,
    /// That of the survivor.
    last_log_id: LogId,
    steps: VecDeque<RecoveryStep>,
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
        let named_count = options.stopped_nodes.len() + options.known_nodes.len();
        if named_count > MAX_NAMED_NODE_COUNT {
            return Err(ControlError::Invalid(format!(
                "stopped_nodes and known_nodes have {named_count} elements, above the limit of {MAX_NAMED_NODE_COUNT}"
            )));
        }
        // A node that the view lacks may have joined a history that this node has missed.
        let mut nodes = BTreeSet::from_iter(self.list_broadcast_nodes(context));
        let named_nodes = options.stopped_nodes.iter().chain(&options.known_nodes);
        nodes.extend(named_nodes.filter(|node| !view.members.contains_key(node)));
        self.operations.start_broadcast(
            context,
            &Vec::from_iter(nodes),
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
        if options
            .expected_revision
            .is_some_and(|revision| revision != plan.last_log_id)
        {
            return Ok(Some(ControlResponse::Revision(plan.last_log_id)));
        }
        if options.is_dry_run {
            return Ok(Some(ControlResponse::Recovery(plan.report)));
        }
        self.begin_recovery_step(context, reply_to, plan.report, plan.steps)
    }

    /// Sends the first of `steps`, or returns `report` if none is left.
    fn begin_recovery_step(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        mut report: RecoveryReport,
        mut steps: VecDeque<RecoveryStep>,
    ) -> Outcome {
        let Some(step) = steps.pop_front() else {
            report.is_applied = true;
            return Ok(Some(ControlResponse::Recovery(report)));
        };
        self.operations.start_broadcast(
            context,
            &step.recipients,
            &step.request,
            BROADCAST_TIMEOUT,
            BroadcastPurpose::ConfirmRecovery(reply_to, report, steps),
        );
        Ok(None)
    }

    pub(super) fn finish_recovery_step(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        mut report: RecoveryReport,
        remaining_steps: VecDeque<RecoveryStep>,
        broadcast: &BroadcastResult,
    ) -> Outcome {
        if let Some(refusal) = &broadcast.refusal {
            return Err(refusal.clone());
        }
        if !broadcast.silent_nodes.is_empty() {
            return Err(build_unreachable_error(broadcast));
        }
        // Only the last step is answered with probes.
        let replicas = (broadcast.iter_probes()).filter_map(|(_, probe)| probe.replica.as_ref());
        let terms = replicas.map(|replica| replica.last_log_id.term);
        report.term = terms.max().unwrap_or(0);
        self.begin_recovery_step(context, reply_to, report, remaining_steps)
    }

    pub(super) fn record_recovery(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        group: GroupId,
        boot_ids: &[u64],
    ) -> Outcome {
        self.require_boot_id(context, boot_ids)?;
        (context.replication.record_recovery(group)).map_err(build_conflict)?;
        self.sync_waiters.begin_sync(context, reply_to)
    }

    pub(super) fn strand_voter(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        group: GroupId,
        boot_id: u64,
        last_log_id: LogId,
        lost_nodes: &[NodeId],
    ) -> Outcome {
        self.require_boot_id(context, &[boot_id])?;
        match summarize_replica(context, group) {
            // This request is a duplicate.
            Some(replica) if replica.is_stranded => {}
            Some(replica) if replica.last_log_id == last_log_id => {
                tracing::warn!(%group, "an operator replaces this voter by a longer log");
                (context.replication.strand_voter(group, lost_nodes)).map_err(build_conflict)?
            }
            _ => {
                return Err(ControlError::Unavailable(format!(
                    "the log of {} changed during the recovery",
                    describe_group(group)
                )));
            }
        }
        self.sync_waiters.begin_sync(context, reply_to)
    }

    pub(super) fn restart_group(
        &self,
        context: &mut Context,
        regions: &dyn LocalRegions,
        group: GroupId,
        (boot_id, last_log_id): (u64, LogId),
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
            None => {
                let region = is_region_group(group).then_some(RegionId(group.0));
                let record = region.and_then(|region| regions.build_recovery_record(region));
                context.replication.force_group(group, nodes, record)
            }
        };
        self.build_recovery_outcome(context, group, result)
    }

    fn build_recovery_outcome(
        &self,
        context: &Context,
        group: GroupId,
        result: Result<(), GroupError>,
    ) -> Outcome {
        result.map_err(build_conflict)?;
        Ok(Some(
            PeerResponse::Probe(Box::new(self.agent.probe_replica(context, group))).into(),
        ))
    }
}

fn build_conflict(error: GroupError) -> ControlError {
    ControlError::Conflict(error.to_string())
}

fn plan_recovery(
    view: &ClusterView,
    options: &RecoveryOptions,
    broadcast: &BroadcastResult,
) -> Result<RecoveryPlan, ControlError> {
    let group = options.group;
    let name = describe_group(group);
    let survey = Survey::new(view, broadcast, options.known_term);
    if let Some(survey) = &survey
        && (survey.survivor.replica.quorums).can_elect_on(&survey.active_nodes)
    {
        return Err(ControlError::Conflict(format!(
            "{name} {NO_RECOVERY_NEEDED}"
        )));
    }
    if let Some(log) = find_retained_log(broadcast) {
        return plan_retained_restart(view, options, broadcast, &log);
    }
    let Some(survey) = survey else {
        return Err(ControlError::Conflict(format!(
            "no reachable node holds a replica of {name}; start one of its nodes or restore a backup"
        )));
    };
    let (has_quorum, required_voter) = (survey.has_quorum(), survey.find_required_voter());
    // The further entries of a longer log may be committed, if the voter's disk is old.
    let lagging_voter = required_voter
        .filter(|voter| voter.replica.last_log_id < survey.survivor.replica.last_log_id);
    let survivor = (required_voter.filter(|_| lagging_voter.is_none())).unwrap_or(survey.survivor);
    let (last_log_id, lost_nodes) = (survivor.replica.last_log_id, survey.lost_nodes.clone());
    let has_lost_quorum = !has_quorum && required_voter.is_none();
    let unverified_nodes = &survey.unverified_nodes;
    let is_lossless = !has_lost_quorum && unverified_nodes.is_empty();
    if options.requires_quorum && !is_lossless {
        let cause = if has_lost_quorum {
            format!("needs nodes {} for a quorum", format_nodes(&lost_nodes))
        } else {
            let nodes = format_nodes(unverified_nodes);
            format!("may have continued on nodes {nodes} while its reachable replicas were down")
        };
        return Err(ControlError::Conflict(format!(
            "{name} {cause}; a recovery without them may discard commits, and needs --accept-data-loss"
        )));
    }
    if !has_quorum || !is_lossless || survey.may_have_missed_restart() {
        require_stopped_nodes(options, broadcast)?;
    }
    let voter_nodes = Vec::from_iter(survey.voters.iter().map(|voter| voter.node));
    let risks = if is_lossless {
        let reason = if has_quorum {
            "are a quorum"
        } else {
            "took part in every commit"
        };
        vec![format!(
            "Nodes {} {reason}, so no committed entry is lost, unless a reachable node's disk is old, emptied or corrupt, or the cluster file omits a node.",
            format_nodes(&voter_nodes)
        )]
    } else {
        let nodes = BTreeSet::from_iter(lost_nodes.iter().chain(unverified_nodes).copied());
        list_risks(view, broadcast, group, last_log_id, &Vec::from_iter(nodes))
    };
    let report = RecoveryReport {
        survivor: survivor.node,
        replicas: list_log_ids(broadcast),
        unreachable_nodes: lost_nodes.clone(),
        risks,
        is_applied: false,
        term: 0,
    };
    // With a possible loss, even a quorum restarts, so that it outranks the discarded history.
    let mut steps = VecDeque::new();
    if has_quorum && is_lossless {
        steps.push_back(RecoveryStep {
            request: PeerRequest::ExcludeFromRejoin {
                group,
                boot_ids: survey.voters.iter().map(|voter| voter.boot_id).collect(),
                lost_nodes,
                newest_node: survey.survivor.node,
            },
            recipients: voter_nodes,
        });
    } else {
        let nodes = choose_new_nodes(view, group, survivor.node, &voter_nodes, broadcast);
        steps.extend(plan_recording(group, &survey, survivor.node));
        steps.extend(lagging_voter.map(|voter| plan_stranding(group, voter, &lost_nodes)));
        steps.push_back(RecoveryStep {
            request: PeerRequest::RestartGroup {
                group,
                boot_id: survivor.boot_id,
                last_log_id,
                nodes,
                lost_minority: is_lossless.then_some(lost_nodes),
            },
            recipients: vec![survivor.node],
        });
    }
    Ok(RecoveryPlan {
        report,
        last_log_id,
        steps,
    })
}

/// Returns the step that tells the voters other than `survivor` of its restart, if any is reachable.
fn plan_recording(group: GroupId, survey: &Survey, survivor: NodeId) -> Option<RecoveryStep> {
    let voters = survey.voters.iter().filter(|voter| voter.node != survivor);
    let (recipients, boot_ids): (Vec<_>, _) =
        voters.map(|voter| (voter.node, voter.boot_id)).unzip();
    (!recipients.is_empty()).then_some(RecoveryStep {
        request: PeerRequest::RecordRecovery { group, boot_ids },
        recipients,
    })
}

/// Returns the last entry of each reachable replica or retained log.
fn list_log_ids(broadcast: &BroadcastResult) -> Vec<(NodeId, LogId)> {
    let log_ids = broadcast.iter_probes().filter_map(|(node, probe)| {
        let replica_log_id = probe.replica.as_ref().map(|replica| replica.last_log_id);
        let retained_log_id = probe.retained_log.map(|log| log.last_log_id);
        Some((node, replica_log_id.or(retained_log_id)?))
    });
    log_ids.collect()
}

fn plan_stranding(group: GroupId, voter: ReachableReplica, lost_nodes: &[NodeId]) -> RecoveryStep {
    RecoveryStep {
        request: PeerRequest::StrandVoter {
            group,
            boot_id: voter.boot_id,
            last_log_id: voter.replica.last_log_id,
            lost_nodes: lost_nodes.to_vec(),
        },
        recipients: vec![voter.node],
    }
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

/// Returns `survivor` and reachable partners: first `voter_nodes`, whose old replicas are thereby
/// deleted, then those of the intended placement.
fn choose_new_nodes(
    view: &ClusterView,
    group: GroupId,
    survivor: NodeId,
    voter_nodes: &[NodeId],
    broadcast: &BroadcastResult,
) -> ReplicaNodes {
    let nodes = ReplicaNodes::from(&[survivor][..]);
    if !view.members.contains_key(&survivor) {
        // Its machine is unknown here, so the directory chooses the partners.
        return nodes;
    }
    let candidates = (voter_nodes.iter())
        .chain(view.find_group_nodes(group).into_iter().flatten())
        .chain(view.members.keys());
    let is_usable = |node: &&NodeId| {
        broadcast.responses.contains_key(node)
            && (view.members.get(node)).is_some_and(|member| member.state == MemberState::Active)
    };
    Topology::new(&view.members).extend_set(nodes, candidates.filter(is_usable))
}

/// Returns what the operator must do with the disks of `lost_nodes`, and what that costs other groups.
fn list_disk_risks(
    view: &ClusterView,
    broadcast: &BroadcastResult,
    group: GroupId,
    lost_nodes: &[NodeId],
) -> Vec<String> {
    let (cleared_nodes, holder_nodes): (Vec<NodeId>, Vec<_>) =
        lost_nodes.iter().partition(|&&node| {
            (broadcast.iter_probes()).any(|(other, probe)| other == node && probe.replica.is_none())
        });
    let mut risks = Vec::new();
    if !cleared_nodes.is_empty() {
        risks.push(format!(
            "Nodes {} answer without a replica of {}. Keep their present data directories, and never start them from earlier ones.",
            format_nodes(&cleared_nodes),
            describe_group(group)
        ));
    }
    if !holder_nodes.is_empty() {
        risks.push(format!(
            "Nodes {} would run the discarded history again. Empty their data directories before they return, which also deletes their replicas of other groups.",
            format_nodes(&holder_nodes)
        ));
    }
    let (mut destroyed_groups, mut blocked_groups) = (Vec::new(), Vec::new());
    for (other, nodes) in view.iter_groups().filter(|&(other, _)| other != group) {
        // The replicas of a moving group may still be on its earlier nodes.
        let count_candidates = |listed_nodes: &[NodeId]| {
            (view.iter_candidate_nodes(other))
                .filter(|node| listed_nodes.contains(node))
                .count()
        };
        let lost_count = count_candidates(lost_nodes);
        if 2 * lost_count > nodes.len() && count_candidates(&holder_nodes) > 0 {
            match lost_count >= nodes.len() {
                true => destroyed_groups.push(other),
                false => blocked_groups.push(other),
            }
        }
    }
    for (groups, share, consequence) in [
        (destroyed_groups, "every replica", "need a backup"),
        (blocked_groups, "a majority of the replicas", "lose commits"),
    ] {
        if !groups.is_empty() {
            risks.push(format!(
                "That can destroy {share} of {}, which may then {consequence}. Do not recover while one of those data directories is intact; start its node.",
                describe_groups(groups)
            ));
        }
    }
    risks
}

fn list_risks(
    view: &ClusterView,
    broadcast: &BroadcastResult,
    group: GroupId,
    last_log_id: LogId,
    lost_nodes: &[NodeId],
) -> Vec<String> {
    let nodes = format_nodes(lost_nodes);
    let region = view.regions.get(&RegionId(group.0));
    let contents = if region.is_some() {
        "acknowledged commands and transfers"
    } else if ShardId::from_group(group).is_some() {
        "locations of accounts, which the shard then reads from the regions again"
    } else {
        "changes to tokens, quantities and membership"
    };
    let mut risks = vec![format!(
        "Entries after index {} that only nodes {nodes} hold are discarded; they may contain {contents}.",
        last_log_id.index
    )];
    risks.extend(list_disk_risks(view, broadcast, group, lost_nodes));
    risks.extend(region.into_iter().flat_map(|region| &region.neighbors).map(|neighbor| {
        format!("The border with region {neighbor} halts if that region has used a discarded entry; `zinc-flux link reconcile` resumes it.")
    }));
    risks
}
