//! What a replica holds while it leads its region: a server, and the writer whose records it commits.

use std::time::Duration;

use zinc_flux_ledger::{AppliedRecord, RegionLeader, RegionState, SealedTick};
use zinc_flux_prefetch::prefetch_struct;

use super::apply_jobs::ReplicaState;
use super::cut_pacing::SnapshotPacer;
use super::delivery_sender::DeliverySender;
use super::handover::Handover;
use super::lease::LeaseManager;
use super::local_context::LocalContext;
use super::server::RegionServer;
use super::tick::TickError;
use super::tick_outcomes::TickStart;
use super::writer::RegionWriter;
use super::writer_context::WriterNotice;
use crate::config::NodeRole;
use crate::context::Context;
use crate::legacy::has_unfinished_recovery;
use crate::message::{
    AnyRegionRequest, RegionPeerRequest, RegionRequest, RegionResponse, RegionStatus, RequestError,
    RequestId, RequestResult, Response, get_group_id,
};
use crate::request::ReplyTo;

pub(super) struct Leadership {
    /// `None` while a remote host holds the lease, or the lease changes.
    pub writer: Option<RegionWriter>,
    pub server: RegionServer,
    /// Present on a storage node, and on another one that has found a lease in the log.
    pub leases: Option<Box<LeaseManager>>,
}

impl Leadership {
    /// `state` must include the whole log.
    pub fn new(context: &mut Context, state: &RegionState, term: u64) -> Self {
        let has_leases = context.config.role == NodeRole::Storage || state.get_lease().is_some();
        Self {
            writer: None,
            server: RegionServer::new(context, state, term),
            leases: has_leases.then(|| LeaseManager::new(context, state).into()),
        }
    }

    /// Returns whether nothing writes the region's records until [`start_writer`](Self::start_writer).
    pub fn needs_writer(&self) -> bool {
        self.writer.is_none() && self.leases.as_ref().is_none_or(|leases| leases.is_vacant())
    }

    /// `leader` must have been created from `state`.
    pub fn start_writer(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        leader: Box<RegionLeader>,
    ) {
        // The receipts that have arrived since the previous writer stopped are lost.
        self.server.delivery_sender = DeliverySender::default();
        let history = self.server.build_history_context(context);
        let mut local = LocalContext::new(context, &mut self.server, state);
        let writes = (self.leases.as_mut()).map(|leases| leases.take_writes(&mut local));
        let writer = (self.writer).insert(RegionWriter::new(
            &mut local,
            leader,
            state.get_epoch(),
            history,
        ));
        if has_unfinished_recovery(state, self.server.term)
            && let Some(leader) = &mut writer.leader
        {
            context.seal_records.stop_sealed_region(leader);
        }
        for (reply_to, write) in writes.into_iter().flatten() {
            self.push_write(context, state, reply_to, write);
        }
    }

    /// Returns the speculative state, if it is on this node and not checked out.
    pub fn get_leader(&self) -> Option<&RegionLeader> {
        self.writer.as_ref()?.leader.as_deref()
    }

    /// Returns when this node's own host is expected to begin the next tick.
    pub fn get_next_tick_time(&self) -> Option<Duration> {
        self.writer.as_ref()?.schedule.next_tick_time
    }

    /// Starts or ends a pause of the region's ticks.
    pub fn set_pause_deadline(&mut self, context: &Context, deadline: Option<Duration>) {
        match (context.config.role, &mut self.writer, &mut self.leases) {
            (NodeRole::Embedded, Some(writer), _) => writer.schedule.pause_deadline = deadline,
            (_, _, Some(leases)) => leases.pause_deadline = deadline,
            _ => {}
        }
    }

    /// Removes the speculative state for a tick, with the link input that the tick will credit.
    pub fn check_out_leader(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
    ) -> Result<(Box<RegionLeader>, TickStart), TickError> {
        prefetch_struct(self);
        let is_leading = !self.server.handover.is_active()
            && (context.replication).is_leader(get_group_id(self.server.region));
        let region = self.server.region;
        let writer = self
            .writer
            .as_mut()
            .ok_or(TickError::NotLeader { region })?;
        let mut local = LocalContext::new(context, &mut self.server, state);
        writer.check_out_leader(&mut local, is_leading)
    }

    /// See [`RegionWriter::stage_tick`].
    pub fn stage_tick(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        tick: SealedTick,
    ) -> (Option<u64>, bool) {
        let mut local = LocalContext::new(context, &mut self.server, state);
        (self.writer.as_mut()).map_or((None, true), |writer| writer.stage_tick(&mut local, tick))
    }

    /// Reports the contents of the record that the committed `state` has just applied.
    pub fn handle_applied(
        &mut self,
        context: &mut Context,
        state: &mut RegionState,
        applied: &AppliedRecord,
    ) {
        let region = self.server.region;
        (self.server).handle_applied(context, state, applied, |context, event| {
            context.emit_event(region, event);
            if let Some(writer) = &mut self.writer {
                writer.handle_committed_event(event);
            }
        });
    }

    /// Does what is due between ticks.
    pub fn advance(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        pacer: &mut SnapshotPacer,
    ) {
        let Self { writer, server, .. } = self;
        if let Handover::Requested { successor } = server.handover
            && (writer.as_mut()).is_none_or(|writer| {
                writer.append_checkpoint(&mut LocalContext::new(context, server, state))
            })
        {
            server.handover =
                Handover::begin_drain(context, get_group_id(server.region), successor);
        }
        (server.handover).advance(context, server.commit_queue.count_records() == 0);
        if let Some(writer) = writer {
            let marker_gate = &mut writer.writes.marker_gate;
            marker_gate.observe_marker(server.exchange.get_received_marker());
            marker_gate.request_admission(context.now.monotonic, state, pacer);
            let may_write = !server.handover.is_active();
            writer.advance(&mut LocalContext::new(context, server, state), may_write);
        }
        if !state.is_lent_for_commits() {
            server.advance(context, state);
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) {
        match request {
            AnyRegionRequest::Public(RegionRequest::GetStatus) => {
                let response = RegionResponse::Status(self.get_status(state));
                return context.respond(reply_to, Ok(Response::Region(response)));
            }
            AnyRegionRequest::Peer(RegionPeerRequest::TakeCut(_, settled_epoch)) => {
                self.send_notice(context, WriterNotice::SettledEpoch(settled_epoch));
            }
            // The server would return them, after recalling the state from its job.
            AnyRegionRequest::Peer(
                RegionPeerRequest::ExecuteCommands(_) | RegionPeerRequest::Deliver(_),
            ) => {
                return self.push_write(context, state, reply_to, request);
            }
            _ => {}
        }
        if let Some(write) = (self.server).handle_request(context, state, reply_to, request) {
            self.push_write(context, state, reply_to, write);
        }
    }

    fn push_write(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        reply_to: ReplyTo,
        write: AnyRegionRequest,
    ) {
        (self.server.closure_reporter).observe_request(context, reply_to, &write);
        if let Some(leases) = &mut self.leases {
            leases.observe_write(state, reply_to, &write);
        }
        let mut local = LocalContext::new(context, &mut self.server, state);
        let result = match (&mut self.writer, &mut self.leases) {
            (Some(writer), _) => writer.push_write(&mut local, reply_to, write),
            (None, Some(leases)) => leases.push_write(&mut local, reply_to, write),
            (None, None) => Err(RequestError::NotLeader),
        };
        if let Err(error) = result {
            context.respond(reply_to, Err(error));
        }
    }

    fn send_notice(&mut self, context: &mut Context, notice: WriterNotice) {
        if let Some(writer) = &mut self.writer {
            writer.handle_notice(context.now.monotonic, notice);
        } else if let Some(leases) = &mut self.leases {
            leases.send_notice(context, notice);
        }
    }

    /// Takes the result of a request that the server or the writer has sent.
    pub fn handle_response(&mut self, context: &mut Context, id: RequestId, result: RequestResult) {
        if self.server.closure_reporter.finish_report(id) {
            return;
        }
        let sender = &mut self.server.delivery_sender;
        if !sender.is_awaiting(id) {
            if let Some(leases) = &mut self.leases {
                leases.handle_response(id, result.is_ok());
            }
            if let Some(writer) = &mut self.writer {
                writer.writes.handle_response(id, result);
            }
        } else if let Some(receipt) = sender.handle_response(context.now.monotonic, id, &result) {
            self.send_notice(context, receipt);
        }
    }

    /// Answers the reads up to `token`, for which a quorum has confirmed the leadership.
    pub fn finish_reads(&mut self, context: &mut Context, state: &ReplicaState, token: u64) {
        for (reply_to, write) in self.server.finish_reads(context, state, token) {
            self.push_write(context, state, reply_to, write);
        }
    }

    pub fn has_change_readers(&self) -> bool {
        self.server.has_change_readers()
    }

    pub fn get_status(&self, state: &RegionState) -> RegionStatus {
        let leader = self.get_leader();
        let status = self.writer.as_ref().map(RegionWriter::get_status);
        let Some(leases) = &self.leases else {
            return (self.server).get_status(state, leader, status.unwrap_or_default());
        };
        RegionStatus {
            host: leases.get_holder(),
            host_crash_count: leases.host_crash_count,
            has_host_offer: leases.has_offer,
            ..(self.server).get_status(state, leader, leases.build_status(status))
        }
    }

    /// Ends the leadership, and makes the origin of every unanswered request retry.
    pub fn redirect_requests(self, context: &mut Context) {
        let group = get_group_id(self.server.region);
        if let Some(leases) = self.leases {
            leases.redirect_requests(context, &self.server);
        }
        let write_origins = (self.writer).map_or_else(Vec::new, |writer| {
            writer.into_origins(context.get_writer_resources())
        });
        for reply_to in self.server.into_origins().chain(write_origins) {
            context.redirect_origin(reply_to, group);
        }
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let timeouts = [
            self.server.get_next_timeout(now),
            self.writer
                .as_ref()
                .and_then(|writer| writer.get_next_timeout(now)),
            self.leases
                .as_ref()
                .and_then(|leases| leases.get_next_timeout()),
        ];
        timeouts.into_iter().flatten().min()
    }
}
