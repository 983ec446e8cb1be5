//! Status and restart checks.
//!
//! Invariant: each works without the directory, by asking the members of the cached view, because
//! operators need them most when a quorum is lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_replication::NodeId;

use super::directory::needs_job;
use super::disk_check::SYNC_TIMEOUT;
use super::host_overview::add_hosts;
use super::observations::Observations;
use super::operation::{BroadcastPurpose, BroadcastResult, Continuation};
use super::overview::build_status;
use super::protocol::{ControlResult, DIRECTORY_LEADER, Outcome, format_nodes};
use super::release::FormerNodes;
use super::restart_check::{check_restart, list_live_partners};
use super::restart_reservation::{PendingCheck, RestartIntent};
use super::view_cache::get_seed_nodes;
use super::{Control, ControlJob};
use crate::config::NodeRole;
use crate::context::Context;
use crate::message::peer::{NodeReport, PeerRequest, PeerResponse};
use crate::message::{ClusterStatus, ClusterView, ControlResponse, HostDescriptor, ReplicaNodes};
use crate::request::ReplyTo;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// It covers the round that the directory may be running, and then its status, on a loaded machine.
const STATUS_DURATION_PER_REGION: Duration = Duration::from_micros(20);
/// The time that a restarted node needs to connect to its peers.
const MIN_CERTIFICATE_REMAINING_S: i64 = 60;

/// What `node` builds the status from without the directory.
pub(crate) struct StatusInput {
    broadcast: BroadcastResult,
    view: Arc<ClusterView>,
    node: NodeId,
    /// On a storage node, its remote hosts, each with whether it drains.
    hosts: Option<Vec<(HostDescriptor, bool)>>,
}

impl StatusInput {
    pub(super) fn build_status(self) -> Arc<ClusterStatus> {
        let cause = (self.view.world.is_none())
            .then(|| describe_missing_world(self.node, &self.broadcast))
            .flatten();
        let mut status = build_status(
            &collect_observations(self.broadcast),
            &self.view,
            // No other group is released before the directory serves.
            &FormerNodes::default(),
            self.node,
        );
        status.is_partial |= cause.is_some();
        status.directory.blocked_cause = cause.or(status.directory.blocked_cause);
        if let Some(hosts) = &self.hosts {
            add_hosts(
                &mut status,
                hosts.iter().map(|(host, is_draining)| (host, *is_draining)),
            );
        }
        Arc::new(status)
    }
}

impl Control {
    /// Asks the directory for the status. Concurrent callers share one request.
    pub(super) fn begin_status(&mut self, context: &mut Context, reply_to: ReplyTo) -> Outcome {
        self.status_waiters.push(reply_to);
        if self.status_waiters.len() == 1 {
            let region_count = self.agent.get_view().regions.len() as u32;
            self.operations.start_request(
                context,
                DIRECTORY_LEADER,
                PeerRequest::GetStatus,
                STATUS_TIMEOUT + STATUS_DURATION_PER_REGION * region_count,
                Continuation::FinishStatus,
            );
        }
        Ok(None)
    }

    pub(super) fn finish_status(&mut self, context: &mut Context, result: ControlResult) {
        if let Ok(ControlResponse::Peer(PeerResponse::EncodedStatus(data))) = result {
            self.status_job = Some(ControlJob::DecodeStatus(data, None));
            return;
        }
        if result.is_err() {
            let nodes = self.list_broadcast_nodes(context);
            self.operations.start_broadcast(
                context,
                &nodes,
                &PeerRequest::GetReport,
                STATUS_TIMEOUT,
                BroadcastPurpose::BuildStatus,
            );
            return;
        }
        for reply_to in std::mem::take(&mut self.status_waiters) {
            context.send_control_response(reply_to, result.clone());
        }
    }

    pub(super) fn finish_status_broadcast(
        &mut self,
        context: &mut Context,
        broadcast: BroadcastResult,
    ) {
        let input = StatusInput {
            broadcast,
            view: self.agent.get_view().clone(),
            node: context.config.node_id,
            hosts: (context.config.role == NodeRole::Storage).then(|| {
                let sessions = context.host_sessions.iter_sessions();
                (sessions.map(|(_, session)| (session.descriptor.clone(), session.is_draining)))
                    .collect()
            }),
        };
        if needs_job(context, &input.view) {
            self.status_job = Some(ControlJob::BuildStatus(Some(input.into()), None));
        } else {
            self.finish_status(context, Ok(ControlResponse::Status(input.build_status())));
        }
    }

    /// Asks the node's partners directly, because the directory's reports may be a second old.
    pub(super) fn begin_restart_check(
        &mut self,
        context: &mut Context,
        intent: RestartIntent,
    ) -> Outcome {
        let (view, node) = (self.agent.get_view(), intent.node);
        view.require_running()?;
        let nodes = if view.get_member(node)?.state == super::MemberState::Active {
            let sets = view
                .iter_groups()
                .map(|(group, _)| ReplicaNodes::from_iter(view.iter_candidate_nodes(group)))
                .filter(|nodes| nodes.contains(&node));
            Vec::from_iter(sets.flatten().chain([node]).collect::<BTreeSet<_>>())
        } else {
            // The placement no longer names the partners of a draining node.
            self.list_broadcast_nodes(context)
        };
        self.operations.start_broadcast(
            context,
            &nodes,
            &PeerRequest::GetReport,
            STATUS_TIMEOUT,
            BroadcastPurpose::CheckRestart(intent),
        );
        Ok(None)
    }

    pub(super) fn finish_restart_check(
        &mut self,
        context: &mut Context,
        intent: RestartIntent,
        broadcast: BroadcastResult,
    ) -> Outcome {
        let (node, mut blockers) = (intent.node, Vec::new());
        for (&peer, response) in &broadcast.responses {
            if let PeerResponse::Report(report) = response {
                blockers.extend(find_config_blocker(peer, report, peer == node));
            }
        }
        let (observations, view) = (collect_observations(broadcast), self.agent.get_view());
        let mut check = check_restart(&observations, view, node);
        check.blockers.splice(..0, blockers);
        let partners = list_live_partners(&observations, view, node);
        let is_live = observations.get_live_report(node).is_some();
        if !check.blockers.is_empty() || (partners.is_empty() && !is_live) {
            return Ok(Some(ControlResponse::RestartCheck(check)));
        }
        let boot_ids = (partners.iter().chain([&node]))
            .filter_map(|&node| Some((node, observations.get_live_report(node)?.boot_id)))
            .collect();
        let pending = PendingCheck {
            intent,
            check,
            boot_ids,
        };
        if partners.is_empty() {
            // A move could give the node a partner.
            return self.begin_reservation(context, pending);
        }
        self.operations.start_broadcast(
            context,
            &partners,
            &PeerRequest::SyncDisk,
            SYNC_TIMEOUT,
            BroadcastPurpose::CheckDisks(pending),
        );
        Ok(None)
    }

    /// Returns this node and the members of its view, and also the seeds while it knows no world.
    pub(super) fn list_broadcast_nodes(&self, context: &Context) -> Vec<NodeId> {
        let mut nodes = self.get_node_ids();
        if !nodes.contains(&context.config.node_id) {
            nodes.push(context.config.node_id);
        }
        if self.agent.get_view().world.is_none() {
            nodes.extend(get_seed_nodes(context));
            nodes.sort_unstable();
            nodes.dedup();
        }
        nodes
    }
}

/// Returns why the files of `node` prevent a restart: its own if `is_restarted`, else a peer's.
fn find_config_blocker(node: NodeId, report: &NodeReport, is_restarted: bool) -> Option<String> {
    if let Some(error) = report.start_error.as_ref().filter(|_| is_restarted) {
        return Some(format!("node {node} could not start again: {error}"));
    }
    (report.certificate_expiry?.remaining_s < MIN_CERTIFICATE_REMAINING_S).then(|| {
        format!("the certificate of node {node} has expired or expires within {MIN_CERTIFICATE_REMAINING_S} s, so new connections fail; renew it")
    })
}

/// Explains why `node` knows no world. Returns `None` if no queried node can hold one either.
fn describe_missing_world(node: NodeId, broadcast: &BroadcastResult) -> Option<String> {
    let has_world = broadcast.responses.values().any(|response| {
        matches!(response, PeerResponse::Report(report)
            if report.view_version.index > 0 || report.replica_count > 0)
    });
    let silent_nodes = BTreeSet::from_iter(&broadcast.silent_nodes);
    if !silent_nodes.is_empty() {
        Some(format!(
            "node {node} has no copy of the world, and nodes {}, which may have one, are unreachable; start them",
            format_nodes(silent_nodes)
        ))
    } else {
        has_world.then(|| format!("a world exists, but node {node} has not received it yet"))
    }
}

pub(super) fn collect_observations(broadcast: BroadcastResult) -> Observations {
    let mut observations = Observations::default();
    for (node, response) in broadcast.responses {
        if let PeerResponse::Report(report) = response {
            observations.record_report(node, *report);
        }
    }
    observations
}
