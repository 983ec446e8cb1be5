//! Lets the voters of a group finish their rejoin without a voter whose disk is lost.
//!
//! Invariant: a release changes no log, term or membership, and loses no commit unless a second disk
//! of the group is faulty. It probes the group's voters, reads from the directory which nodes may
//! hold a later set of voters, and probes those. The order matters: a survivor's process must precede
//! that read, so that every change which its disk can have forgotten precedes the read too.
//!
//! Only an operator can declare a silent voter lost. The replication crate's `tests/model` checks these rules.

mod automatic;
mod diagnosis;
mod holders;
mod remedy;

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_replication::{GroupId, LogId, NodeId};

pub(super) use self::automatic::ReleaseScheduler;
use self::diagnosis::{Diagnosis, ReachableReplica, diagnose_group, find_newest_replica};
use self::holders::list_unverified_nodes;
pub(super) use self::holders::{FormerNodes, list_silent_racks};
use self::remedy::EMPTY_DISK_ADVICE;
pub(super) use self::remedy::choose_remedy;
use super::Control;
use super::creation::build_unreachable_error;
use super::operation::{BroadcastPurpose, BroadcastResult, Continuation};
use super::protocol::{
    ControlResult, DIRECTORY_LEADER, Outcome, describe_group, format_nodes, send_outcome,
};
use super::view_cache::get_seed_nodes;
use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{ControlError, ControlResponse, RecoveryReport};
use crate::request::ReplyTo;

/// The end of the message that refuses the release of a group that needs none.
pub const NO_RECOVERY_NEEDED: &str = "has a quorum and needs no recovery";
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

/// An operator's request.
pub(super) struct ReleaseCaller {
    pub reply_to: ReplyTo,
    pub is_dry_run: bool,
    /// The last entry that the longest surviving log must have.
    pub expected_revision: Option<LogId>,
}

/// A release in progress.
pub(super) struct Release {
    group: GroupId,
    /// `None` if the release is automatic.
    caller: Option<ReleaseCaller>,
    /// The nodes that held a replica at the first probe, and the boot ID of each.
    first_holders: Vec<(NodeId, u64)>,
    /// The nodes that have missed a probe. Asking them again would only add another timeout.
    silent_nodes: BTreeSet<NodeId>,
    silent_racks: BTreeSet<String>,
}

/// The broadcast that a release awaits.
pub(super) enum ReleaseStep {
    ProbeVoters,
    ProbeHolders,
    ExcludeLostNodes(RecoveryReport),
}

/// What a release does after a step that has not failed.
enum Progress {
    Broadcast(BTreeSet<NodeId>, PeerRequest, ReleaseStep),
    ReadHolders,
    Finish(ControlResponse),
}

fn list_replicas(broadcast: &BroadcastResult) -> Vec<ReachableReplica<'_>> {
    let probes = broadcast.iter_probes();
    (probes.filter_map(|(node, probe)| Some((node, probe.replica.as_ref()?)))).collect()
}

impl Release {
    /// Returns the nodes of the surviving and of the lost voters, if `broadcast` permits the release.
    fn check_probes(&self, broadcast: &BroadcastResult) -> Result<[Vec<NodeId>; 2], ControlError> {
        let name = describe_group(self.group);
        let is_silent = |node| !broadcast.responses.contains_key(&node);
        let message = match diagnose_group(&list_replicas(broadcast), is_silent) {
            Diagnosis::Releasable {
                survivors,
                lost_nodes,
            } if self.caller.is_some() || !lost_nodes.iter().copied().any(is_silent) => {
                return Ok([survivors, lost_nodes]);
            }
            Diagnosis::Releasable { .. } => format!("{name} waits for a silent node"),
            Diagnosis::HasQuorum | Diagnosis::Rejoining => format!("{name} {NO_RECOVERY_NEEDED}"),
            Diagnosis::NeedsNode(node) => {
                format!("{name} has no quorum without node {node}; start it, {EMPTY_DISK_ADVICE}")
            }
            Diagnosis::MayLackCommits(cause) => format!(
                "{name} may lack commits, because {cause}; unless its other disks return, run `zinc-flux salvage --dry-run`"
            ),
        };
        Err(ControlError::Conflict(message))
    }
}

impl Control {
    pub(super) fn begin_due_releases(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(group) = (self.release_scheduler).poll_due_group(now, &context.replication) {
            self.begin_release(context, group, None);
        }
    }

    pub(super) fn begin_release(
        &mut self,
        context: &mut Context,
        group: GroupId,
        caller: Option<ReleaseCaller>,
    ) {
        let release = Release {
            group,
            caller,
            first_holders: Vec::new(),
            silent_nodes: BTreeSet::new(),
            silent_racks: BTreeSet::new(),
        };
        let progress = self.plan_first_probe(context, group);
        self.advance_release(context, release, progress);
    }

    fn plan_first_probe(
        &self,
        context: &Context,
        group: GroupId,
    ) -> Result<Progress, ControlError> {
        let (view, node) = (self.agent.get_view(), context.config.node_id);
        let status = context.replication.get_group_status(group);
        let mut nodes =
            BTreeSet::from_iter(status.iter().flat_map(|status| status.quorums.iter_nodes()));
        nodes.insert(node);
        if group == GroupId::DIRECTORY {
            nodes.extend(self.list_directory_holders(context));
        } else if view.world.is_none() {
            let message = format!("node {node} has no view of the cluster yet");
            return Err(ControlError::Unavailable(message));
        } else {
            view.get_group_nodes(group)?;
            nodes.extend(view.iter_candidate_nodes(group));
        }
        let request = PeerRequest::ProbeReplica(group);
        Ok(Progress::Broadcast(
            nodes,
            request,
            ReleaseStep::ProbeVoters,
        ))
    }

    /// Returns every node that this one knows and that has not been removed.
    fn list_directory_holders(&self, context: &Context) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::from_iter(self.list_broadcast_nodes(context));
        nodes.extend(
            self.directory
                .get_view()
                .iter_members()
                .map(|(node, _)| node),
        );
        nodes.extend(get_seed_nodes(context));
        nodes.retain(|node| !self.get_removed_nodes().contains(node));
        nodes
    }

    fn advance_release(
        &mut self,
        context: &mut Context,
        release: Release,
        progress: Result<Progress, ControlError>,
    ) {
        let outcome = match progress {
            Ok(Progress::Broadcast(nodes, request, step)) => {
                let nodes = Vec::from_iter(&nodes - &release.silent_nodes);
                let purpose = BroadcastPurpose::Release(release, step);
                return (self.operations).start_broadcast(
                    context,
                    &nodes,
                    &request,
                    STEP_TIMEOUT,
                    purpose,
                );
            }
            Ok(Progress::ReadHolders) => {
                let request = PeerRequest::ListHolders(release.group);
                let continuation = Continuation::ProbeHolders(release);
                return (self.operations).start_request(
                    context,
                    DIRECTORY_LEADER,
                    request,
                    STEP_TIMEOUT,
                    continuation,
                );
            }
            Ok(Progress::Finish(response)) => Ok(Some(response)),
            Err(error) => Err(error),
        };
        match release.caller {
            Some(caller) => send_outcome(context, caller.reply_to, outcome),
            None => {
                tracing::debug!(group = %release.group, ?outcome, "an automatic release has ended");
                self.release_scheduler.finish_release(release.group);
                self.begin_due_releases(context);
            }
        }
    }

    pub(super) fn finish_release_broadcast(
        &mut self,
        context: &mut Context,
        mut release: Release,
        step: ReleaseStep,
        broadcast: &BroadcastResult,
    ) {
        release.silent_nodes.extend(&broadcast.silent_nodes);
        let progress =
            match step {
                ReleaseStep::ProbeVoters => self.check_voters(context, &mut release, broadcast),
                ReleaseStep::ProbeHolders => self.check_holders(context, &release, broadcast),
                ReleaseStep::ExcludeLostNodes(report) if broadcast.silent_nodes.is_empty() => {
                    Ok(Progress::Finish(ControlResponse::Recovery(report)))
                }
                ReleaseStep::ExcludeLostNodes(_) => Err((broadcast.refusal.clone())
                    .unwrap_or_else(|| build_unreachable_error(broadcast))),
            };
        self.advance_release(context, release, progress);
    }

    fn check_voters(
        &self,
        context: &Context,
        release: &mut Release,
        broadcast: &BroadcastResult,
    ) -> Result<Progress, ControlError> {
        let holders = (broadcast.iter_probes()).filter(|(_, probe)| probe.replica.is_some());
        release.first_holders = holders.map(|(node, probe)| (node, probe.boot_id)).collect();
        // The view may omit a voter, which has not been probed then.
        let newest = find_newest_replica(&list_replicas(broadcast));
        let mut nodes = release.silent_nodes.clone();
        nodes.extend(broadcast.responses.keys());
        let probed_count = nodes.len();
        nodes.extend(
            newest
                .iter()
                .flat_map(|(_, replica)| replica.quorums.iter_nodes()),
        );
        let request = PeerRequest::ProbeReplica(release.group);
        if nodes.len() > probed_count {
            return Ok(Progress::Broadcast(
                nodes,
                request,
                ReleaseStep::ProbeVoters,
            ));
        }
        release.check_probes(broadcast)?;
        if release.group != GroupId::DIRECTORY {
            return Ok(Progress::ReadHolders);
        }
        let is_live = |node| broadcast.responses.contains_key(&node);
        release.silent_racks = list_silent_racks(self.agent.get_view(), is_live);
        nodes.extend(self.list_directory_holders(context));
        Ok(Progress::Broadcast(
            nodes,
            request,
            ReleaseStep::ProbeHolders,
        ))
    }

    pub(super) fn probe_holders(
        &mut self,
        context: &mut Context,
        mut release: Release,
        result: ControlResult,
    ) {
        let progress = if let Ok(ControlResponse::Peer(PeerResponse::Holders {
            mut nodes,
            silent_racks,
        })) = result
        {
            release.silent_racks = silent_racks;
            nodes.extend(release.first_holders.iter().map(|&(node, _)| node));
            let request = PeerRequest::ProbeReplica(release.group);
            Ok(Progress::Broadcast(
                nodes,
                request,
                ReleaseStep::ProbeHolders,
            ))
        } else {
            Err(ControlError::Unavailable(format!(
                "{} cannot be released before the directory serves",
                describe_group(release.group)
            )))
        };
        self.advance_release(context, release, progress);
    }

    fn check_holders(
        &self,
        context: &mut Context,
        release: &Release,
        broadcast: &BroadcastResult,
    ) -> Result<Progress, ControlError> {
        let (group, view) = (release.group, self.agent.get_view());
        let [survivors, lost_nodes] = release.check_probes(broadcast)?;
        if group == GroupId::DIRECTORY
            && let Some((peer, _)) =
                (broadcast.iter_probes()).find(|(_, probe)| probe.view_version > view.version)
        {
            context.send_notification(peer, PeerRequest::FetchView(view.version));
            let message = format!("node {peer} may know of further members; retry");
            return Err(ControlError::Unavailable(message));
        }
        let unverified_nodes = list_unverified_nodes(
            view,
            &release.silent_nodes,
            &lost_nodes,
            &release.silent_racks,
        );
        if !unverified_nodes.is_empty() {
            return Err(ControlError::Conflict(format!(
                "{} may have moved to nodes {}, which are silent; start them, {EMPTY_DISK_ADVICE}",
                describe_group(group),
                format_nodes(&unverified_nodes)
            )));
        }
        let report = build_report(broadcast, &survivors, &lost_nodes);
        match &release.caller {
            Some(caller)
                if caller
                    .expected_revision
                    .is_some_and(|expected| expected != report.revision) =>
            {
                return Ok(Progress::Finish(ControlResponse::Revision(report.revision)));
            }
            Some(caller) if caller.is_dry_run => {
                return Ok(Progress::Finish(ControlResponse::Recovery(report)));
            }
            _ => {}
        }
        let request = PeerRequest::ExcludeFromRejoin {
            group,
            boot_ids: release
                .first_holders
                .iter()
                .map(|&(_, boot_id)| boot_id)
                .collect(),
            lost_nodes,
            newest_node: find_newest_replica(&list_replicas(broadcast))
                .expect("it has survivors")
                .0,
        };
        let step = ReleaseStep::ExcludeLostNodes(RecoveryReport {
            is_applied: true,
            ..report
        });
        Ok(Progress::Broadcast(
            survivors.into_iter().collect(),
            request,
            step,
        ))
    }

    pub(super) fn exclude_from_rejoin(
        &self,
        context: &mut Context,
        group: GroupId,
        boot_ids: &[u64],
        lost_nodes: &[NodeId],
        newest_node: NodeId,
    ) -> Outcome {
        self.require_boot_id(context, boot_ids)?;
        (context
            .replication
            .release_group(group, lost_nodes, newest_node))
        .map_err(|error| ControlError::Conflict(error.to_string()))?;
        tracing::warn!(%group, ?lost_nodes, "this replica rejoins without the voters of lost disks");
        let probe = Box::new(self.agent.probe_replica(context, group));
        Ok(Some(PeerResponse::Probe(probe).into()))
    }
}

fn build_report(
    broadcast: &BroadcastResult,
    survivors: &[NodeId],
    lost_nodes: &[NodeId],
) -> RecoveryReport {
    let replicas = list_replicas(broadcast).into_iter();
    let replicas = Vec::from_iter(replicas.map(|(node, replica)| (node, replica.last_log_id)));
    let voters = replicas.iter().filter(|(node, _)| survivors.contains(node));
    let (survivor, revision) =
        *(voters.max_by_key(|(_, log_id)| log_id)).expect("a releasable group has a survivor");
    RecoveryReport {
        survivor,
        revision,
        replicas,
        unreachable_nodes: lost_nodes.to_vec(),
        risks: vec![format!(
            "Nodes {} took part in every commit, so none is lost unless one of their disks is an old copy.",
            format_nodes(survivors)
        )],
        is_applied: false,
    }
}
