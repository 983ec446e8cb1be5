//! The control plane: the directory, world creation, audits, placement and status.
//!
//! Invariant: it is off the data path. Ticks, links, commands and failover continue without the
//! directory, which receives one summary per node and second and no per-tick traffic.

mod access;
mod agent;
mod creation;
mod directory;
mod disk_check;
mod executor;
mod handover_queue;
mod host_overview;
mod inspection;
mod jobs;
mod observations;
mod operation;
mod overview;
mod partner_silence;
mod placement;
mod protocol;
mod readiness;
mod region_upload;
mod release;
mod replica;
mod reporting;
mod restart_check;
mod restart_plan;
mod restart_reservation;
pub mod salvage;
mod upgrade;
mod view_cache;
mod view_refresh;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_replication::{GroupEvent, GroupId, LogId, NodeId};

use crate::context::Context;
use crate::local_regions::LocalRegions;
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{
    AnyControlRequest, RequestError, RequestId, RequestResult, Response, WorldInput,
};
pub use crate::message::{
    ArchiveRecord, AuditRecord, CertificateExpiry, ChangeProgress, ClusterStatus, ClusterView,
    ConfigStatus, ControlError, ControlRequest, ControlResponse, CreationProgress, GroupOverview,
    GroupState, HostOverview, MAX_TOPOLOGY_CHANGE_BYTES, Member, MemberState, NewBorder, NewRegion,
    NodeDescriptor, NodeOverview, NodeVersion, RecoveryReport, RegionOverview, RegionPlacement,
    Remedy, ReplicaNodes, RestartCheck, ShardOverview, ShardPlacement, TokenRecord, TopologyChange,
    UpgradeStatus, WorldPlan, WorldSummary,
};
use crate::registry::ShardHost;
use crate::request::ReplyTo;
pub use access::AccessStatus;
use agent::Agent;
use directory::Directory;
use disk_check::SyncWaiters;
pub(crate) use jobs::ControlJob;
use operation::{BroadcastPurpose, BroadcastResult, Continuation, Operations};
use protocol::send_outcome;
use readiness::ReadinessChecks;
pub(crate) use region_upload::UploadJob;
use region_upload::{RegionUploads, UploadPart};
pub use release::NO_RECOVERY_NEEDED;
use release::{ReleaseCaller, ReleaseScheduler};
pub use restart_plan::plan_restart;
use restart_reservation::{ReservationTable, RestartIntent, finish_reservation};
use salvage::FreezeState;
use upgrade::finish_upgrade_status;
use view_refresh::ViewRefresher;

/// One node's part of the control plane.
pub(crate) struct Control {
    agent: Agent,
    directory: Directory,
    operations: Operations,
    status_waiters: Vec<ReplyTo>,
    /// The job that yields the answer for `status_waiters`, until the driver takes it.
    status_job: Option<ControlJob>,
    readiness_checks: ReadinessChecks,
    release_scheduler: ReleaseScheduler,
    sync_waiters: SyncWaiters,
    view_refresher: ViewRefresher,
    freeze: FreezeState,
    reservations: ReservationTable,
    uploads: RegionUploads,
    is_stopping: bool,
}

impl Control {
    pub(crate) fn new(context: &mut Context, node_values: &BTreeMap<u32, Bytes>) -> Self {
        Self {
            agent: Agent::new(context, node_values),
            directory: Directory::default(),
            operations: Operations::default(),
            status_waiters: Vec::new(),
            status_job: None,
            readiness_checks: ReadinessChecks::default(),
            release_scheduler: ReleaseScheduler::new(context.now.monotonic),
            sync_waiters: SyncWaiters::default(),
            view_refresher: ViewRefresher::default(),
            freeze: FreezeState::new(context, node_values),
            reservations: ReservationTable::new(context.now.monotonic),
            uploads: RegionUploads::default(),
            is_stopping: false,
        }
    }

    /// Runs the timers that are due.
    pub(crate) fn process(
        &mut self,
        context: &mut Context,
        regions: &mut dyn LocalRegions,
        shards: &ShardHost,
    ) {
        if self.freeze.get_active().is_some() {
            return self.spread_freeze(context);
        }
        let is_reserved =
            (self.reservations).is_reserved(context.now.monotonic, context.config.node_id);
        self.agent.set_reserved(context, is_reserved);
        self.agent.process(context, regions, shards);
        self.directory.process(context);
        if !self.uploads.blobs.is_empty() && self.agent.get_view().is_running() {
            self.uploads.blobs.clear();
        }
        self.start_readiness_broadcast(context);
        self.begin_due_releases(context);
        self.sync_waiters.send_due_responses(context);
        self.view_refresher.send_due_read(context, &self.agent);
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        if let Some(time) = self.freeze.get_next_timeout() {
            return Some(time);
        }
        self.agent
            .get_next_timeout()
            .into_iter()
            .chain(self.directory.get_next_timeout())
            .chain(self.readiness_checks.get_next_timeout())
            .chain(self.release_scheduler.get_next_timeout())
            .chain(self.view_refresher.get_next_timeout())
            .min()
    }

    /// Returns this node's cached copy of the directory.
    pub(crate) fn get_view(&self) -> &Arc<ClusterView> {
        self.agent.get_view()
    }

    pub(crate) fn get_config_status(&self) -> &ConfigStatus {
        &self.agent.config_status
    }

    pub(crate) fn set_config_status(&mut self, status: ConfigStatus) {
        self.agent.config_status = status;
    }

    pub(crate) fn set_busy_time(&mut self, busy_time: Duration) {
        self.agent.busy_time = busy_time;
    }

    pub(crate) fn get_removed_nodes(&self) -> &[NodeId] {
        self.agent.get_removed_nodes()
    }

    pub(crate) fn get_access_status(&self, node: NodeId, now: Duration) -> AccessStatus {
        if self.get_removed_nodes().binary_search(&node).is_ok() {
            return AccessStatus::Removed;
        }
        self.agent.access.get_status(self.get_view(), now)
    }

    pub(crate) fn handle_removal_notice(&mut self, version: LogId) {
        self.agent.access.handle_removal_notice(version);
    }

    pub(crate) fn get_peer_address(&self, node: NodeId) -> Option<&str> {
        let member = (self.agent.get_view().members.get(&node))
            .or_else(|| self.directory.get_view().members.get(&node))?;
        Some(&member.descriptor.peer_address)
    }

    /// Returns the members that have not been removed.
    pub(crate) fn get_node_ids(&self) -> Vec<NodeId> {
        self.agent
            .get_view()
            .iter_members()
            .map(|(node, _)| node)
            .collect()
    }

    pub(crate) fn begin_shutdown(&mut self, context: &mut Context) {
        self.is_stopping = true;
        self.agent.begin_shutdown(context);
        context
            .replication
            .set_host_ready(GroupId::DIRECTORY, false);
    }

    /// Reports to the directory that this node has gained or lost the leadership of a region.
    pub(crate) fn handle_leadership_change(&mut self, context: &Context) {
        self.agent.schedule_report(context);
    }

    /// Compares tokens and membership with `peer`, if the directory is unreachable. A frozen node
    /// passes on its freeze instead.
    pub(crate) fn probe_access(&mut self, context: &mut Context, peer: NodeId) {
        if self.freeze.get_active().is_some() {
            return self.freeze.send_notice(context, peer);
        }
        let (access, view) = self.agent.get_access_and_view();
        access.probe_peer(context, view, peer);
    }

    /// Processes one message of [`Channel::Access`](crate::context::Channel).
    pub(crate) fn handle_access_message(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        payload: &[u8],
    ) -> postcard::Result<()> {
        let (access, view) = self.agent.get_access_and_view();
        access.handle_message(context, view, peer, payload)
    }

    pub(crate) fn handle_directory_event(
        &mut self,
        context: &mut Context,
        event: GroupEvent,
    ) -> Result<(), crate::error::FatalError> {
        self.directory.handle_event(context, event)
    }

    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        regions: &mut dyn LocalRegions,
        shards: &ShardHost,
        reply_to: ReplyTo,
        request: AnyControlRequest,
    ) {
        use AnyControlRequest::{Peer, Public};
        let (expected_revision, request) = match request {
            Public(ControlRequest::Conditional(revision, request))
                if matches!(*request, ControlRequest::ReleaseGroup { .. }) =>
            {
                (Some(revision), Public(*request))
            }
            request => (None, request),
        };
        let is_diagnosis = matches!(
            request,
            Public(
                ControlRequest::GetView
                    | ControlRequest::GetStatus
                    | ControlRequest::GetUpgradeStatus
            ) | Peer(PeerRequest::GetReport | PeerRequest::GetVersion)
        );
        let outcome = match request {
            Public(ControlRequest::MergeFreeze(freeze)) => {
                self.freeze.handle_notice(context, reply_to.node, freeze);
                Ok(Some(ControlResponse::Done))
            }
            _ if self.freeze.get_active().is_some() && !is_diagnosis => {
                self.freeze.require_running().map(|()| None)
            }
            Public(ControlRequest::BeginSuccessor(plan, topology, access)) => {
                let (topology, access) = (Some(topology), Some(access));
                self.begin_world(
                    context,
                    reply_to,
                    WorldInput {
                        plan,
                        topology,
                        access,
                    },
                )
            }
            Public(ControlRequest::BeginWorld(plan)) => self.begin_world(
                context,
                reply_to,
                WorldInput {
                    plan,
                    topology: None,
                    access: None,
                },
            ),
            Public(ControlRequest::BeginRestore(plan, topology)) => self.begin_world(
                context,
                reply_to,
                WorldInput {
                    plan,
                    topology: Some(topology),
                    access: None,
                },
            ),
            Peer(PeerRequest::StageRegion(staged)) => self.stage_region(context, staged),
            Public(ControlRequest::CreateRegion { region, snapshot }) => {
                self.begin_region(context, reply_to, region, UploadPart::Snapshot(snapshot))
            }
            Public(ControlRequest::UploadRegionBlobs { region, blobs }) => {
                self.begin_region(context, reply_to, region, UploadPart::Blobs(blobs))
            }
            Public(ControlRequest::GetView) => Ok(Some(ControlResponse::View(Arc::clone(
                self.agent.get_view(),
            )))),
            Public(ControlRequest::RefreshView) => {
                return self.view_refresher.enqueue_caller(context, reply_to);
            }
            Public(ControlRequest::GetStatus) => self.begin_status(context, reply_to),
            Public(ControlRequest::CheckReadiness) => self.begin_readiness_check(context, reply_to),
            Public(ControlRequest::CheckRestart(node)) => {
                let intent = RestartIntent {
                    reply_to,
                    node,
                    is_dry_run: true,
                    start_time: context.now.monotonic,
                    permits_pause: true,
                };
                self.begin_restart_check(context, intent)
            }
            Public(ControlRequest::ReserveRestart {
                node,
                permits_pause,
            }) => {
                let intent = RestartIntent {
                    reply_to,
                    node,
                    is_dry_run: false,
                    start_time: context.now.monotonic,
                    permits_pause,
                };
                self.begin_restart_check(context, intent)
            }
            Peer(PeerRequest::ExchangeReservations(reservation)) => {
                (self.reservations).exchange_reservations(context.now.monotonic, reservation)
            }
            Peer(PeerRequest::CancelReservation(id)) => {
                self.reservations.cancel_reservation(id);
                Ok(Some(ControlResponse::Done))
            }
            Public(ControlRequest::GetUpgradeStatus) => {
                self.begin_upgrade_status(context, reply_to)
            }
            Public(ControlRequest::FinalizeUpgrade) => self.begin_finalization(context, reply_to),
            Peer(PeerRequest::GetVersion) => self.report_version(context),
            Public(ControlRequest::ReleaseGroup { group, is_dry_run }) => {
                let caller = ReleaseCaller {
                    reply_to,
                    is_dry_run,
                    expected_revision,
                };
                return self.begin_release(context, group, Some(caller));
            }
            Peer(PeerRequest::PushView(update)) => {
                self.agent
                    .handle_pushed_view(context, reply_to.node, &update);
                Ok(Some(ControlResponse::Done))
            }
            Peer(PeerRequest::AnnounceShutdown) => {
                (self.agent.partner_silence)
                    .record_announcement(context.now.monotonic, reply_to.node);
                Ok(Some(ControlResponse::Done))
            }
            Peer(PeerRequest::FetchView(version)) => {
                self.agent.share_view(context, reply_to.node, version);
                Ok(Some(ControlResponse::Done))
            }
            Peer(PeerRequest::GetReport) => Ok(Some(
                PeerResponse::Report(
                    self.agent
                        .build_whole_report(context, regions, shards)
                        .into(),
                )
                .into(),
            )),
            Peer(PeerRequest::GetConfirmations) => {
                let confirmations = self.agent.build_confirmations(context, reply_to.node);
                Ok(Some(PeerResponse::Confirmations(confirmations).into()))
            }
            Peer(PeerRequest::SyncDisk) => self.sync_waiters.begin_sync(context, reply_to),
            Peer(PeerRequest::ProbeReplica(group)) => Ok(Some(
                PeerResponse::Probe(Box::new(self.agent.probe_replica(context, group))).into(),
            )),
            Peer(PeerRequest::CreateDirectory { boot_id, term }) => {
                self.create_directory(context, boot_id, term)
            }
            Peer(PeerRequest::ExcludeFromRejoin {
                group,
                boot_ids,
                lost_nodes,
                newest_node,
            }) => self.exclude_from_rejoin(context, group, &boot_ids, &lost_nodes, newest_node),
            request => return self.directory.handle_request(context, reply_to, request),
        };
        send_outcome(context, reply_to, outcome);
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: RequestResult,
    ) {
        let is_awaited_here = || {
            self.operations.is_awaiting(id)
                || self.view_refresher.is_awaiting(id)
                || self.agent.is_awaiting(id)
        };
        if self.directory.is_awaiting(id)
            || (self.directory.has_running_job() && !is_awaited_here())
        {
            return self.directory.handle_response(context, id, result);
        }
        let result = result.and_then(|response| match response {
            Response::Control(response) => Ok(response),
            _ => Err(RequestError::Invalid(
                "expected a control response".to_owned(),
            )),
        });
        // A late view could delete a replica that a salvage reads.
        let result =
            match result {
                Ok(ControlResponse::Peer(
                    PeerResponse::Directives(..) | PeerResponse::View(..),
                )) if self.freeze.get_active().is_some() => Err(RequestError::Timeout),
                result => result,
            };
        if self.view_refresher.is_awaiting(id) {
            return (self.view_refresher).finish_read(context, &mut self.agent, result);
        }
        match self.operations.take_continuation(id) {
            None => {
                if let Ok(ControlResponse::Peer(PeerResponse::Directives(_, directives))) = &result
                {
                    self.begin_shards(context, directives);
                    self.record_departures(directives);
                }
                self.agent.handle_response(context, id, result)
            }
            Some(Continuation::PlaceWorld(reply_to, plan)) if result.is_ok() => {
                self.place_world(context, reply_to, plan)
            }
            Some(Continuation::Respond(reply_to) | Continuation::PlaceWorld(reply_to, _)) => {
                context.send_control_response(reply_to, result)
            }
            Some(Continuation::ProbeHolders(release)) => {
                self.probe_holders(context, release, result)
            }
            Some(Continuation::FinishStatus) => self.finish_status(context, result),
            Some(Continuation::RecordBroadcastResponse { broadcast_id, node }) => {
                if let Some((purpose, broadcast)) =
                    self.operations
                        .record_broadcast_response(broadcast_id, node, result)
                {
                    self.finish_broadcast(context, purpose, broadcast);
                }
            }
        }
    }

    fn finish_broadcast(
        &mut self,
        context: &mut Context,
        purpose: BroadcastPurpose,
        broadcast: BroadcastResult,
    ) {
        let (reply_to, outcome) = match purpose {
            BroadcastPurpose::CreateShard(plan) => {
                return self.finish_shard_broadcast(context, &plan, &broadcast);
            }
            BroadcastPurpose::CheckReadiness(waiters) => {
                return self.finish_readiness_broadcast(context, waiters, broadcast);
            }
            BroadcastPurpose::Release(release, step) => {
                return self.finish_release_broadcast(context, release, step, &broadcast);
            }
            BroadcastPurpose::BuildStatus => {
                return self.finish_status_broadcast(context, broadcast);
            }
            BroadcastPurpose::CreateDirectory(reply_to, plan) => (
                reply_to,
                self.finish_seed_broadcast(context, reply_to, plan, &broadcast),
            ),
            BroadcastPurpose::CreateRegion(reply_to, region, snapshot) => (
                reply_to,
                self.finish_region_broadcast(context, region, *snapshot, &broadcast),
            ),
            BroadcastPurpose::CheckRestart(intent) => (
                intent.reply_to,
                self.finish_restart_check(context, intent, broadcast),
            ),
            BroadcastPurpose::CheckDisks(pending) => (
                pending.intent.reply_to,
                self.finish_disk_check(context, pending, &broadcast),
            ),
            BroadcastPurpose::ReserveRestart(pending, reservation) => (
                pending.intent.reply_to,
                finish_reservation(context, pending, reservation, &broadcast),
            ),
            BroadcastPurpose::ReportVersions(reply_to) => {
                (reply_to, finish_upgrade_status(context, broadcast))
            }
            BroadcastPurpose::FinalizeUpgrade(reply_to, start_time) => (
                reply_to,
                self.finish_finalization(context, reply_to, start_time, broadcast),
            ),
        };
        send_outcome(context, reply_to, outcome);
    }
}
