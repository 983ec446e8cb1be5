//! What a replica holds while it leads its region: a server, and the writer whose records it commits.

use std::time::Duration;

use zinc_flux_ledger::{AppliedRecord, RegionLeader, RegionState, SealedTick};
use zinc_flux_prefetch::prefetch_struct;

use super::apply_jobs::ReplicaState;
use super::cut_pacing::SnapshotPacer;
use super::handover::Handover;
use super::local_context::LocalContext;
use super::server::RegionServer;
use super::snapshot_jobs::SnapshotJobs;
use super::tick::TickError;
use super::tick_outcomes::TickStart;
use super::writer::RegionWriter;
use super::writer_context::WriterNotice;
use crate::context::Context;
use crate::legacy::has_unfinished_recovery;
use crate::message::{
    AnyRegionRequest, RegionPeerRequest, RegionRequest, RegionResponse, RegionStatus, RequestId,
    RequestResult, Response, get_group_id,
};
use crate::request::ReplyTo;

pub(super) struct Leadership {
    pub writer: RegionWriter,
    pub server: RegionServer,
}

impl Leadership {
    /// `leader` must have been created from `state`.
    pub fn new(
        context: &mut Context,
        state: &ReplicaState,
        leader: Box<RegionLeader>,
        term: u64,
    ) -> Self {
        let mut server = RegionServer::new(context, state, term);
        let history = server.build_history_context(context);
        let mut local = LocalContext::new(context, &mut server, state);
        let mut writer = RegionWriter::new(&mut local, leader, state.get_epoch(), history);
        if has_unfinished_recovery(state, term)
            && let Some(leader) = &mut writer.leader
        {
            context.seal_records.stop_sealed_region(leader);
        }
        Self { writer, server }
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
        let mut local = LocalContext::new(context, &mut self.server, state);
        self.writer.check_out_leader(&mut local, is_leading)
    }

    /// See [`RegionWriter::stage_tick`].
    pub fn stage_tick(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        tick: SealedTick,
    ) -> (Option<u64>, bool) {
        let mut local = LocalContext::new(context, &mut self.server, state);
        self.writer.stage_tick(&mut local, tick)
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
            self.writer.handle_committed_event(event);
        });
    }

    /// Does what is due between ticks.
    pub fn advance(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        pacer: &mut SnapshotPacer,
    ) {
        let Self { writer, server } = self;
        if let Handover::Requested { successor } = server.handover
            && writer.append_checkpoint(&mut LocalContext::new(context, server, state))
        {
            server.handover =
                Handover::begin_drain(context, get_group_id(server.region), successor);
        }
        (server.handover).advance(context, server.commit_queue.count_records() == 0);
        let marker_gate = &mut writer.writes.marker_gate;
        marker_gate.observe_marker(server.exchange.get_received_marker());
        marker_gate.request_admission(context.now.monotonic, state, pacer);
        let may_write = !server.handover.is_active();
        writer.advance(&mut LocalContext::new(context, server, state), may_write);
        server.advance(context, state);
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &ReplicaState,
        jobs: &mut SnapshotJobs,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) {
        match request {
            AnyRegionRequest::Public(RegionRequest::GetStatus) => {
                let response = RegionResponse::Status(self.get_status(state));
                return context.respond(reply_to, Ok(Response::Region(response)));
            }
            AnyRegionRequest::Peer(RegionPeerRequest::TakeCut(_, settled_epoch)) => {
                let notice = WriterNotice::SettledEpoch(settled_epoch);
                self.writer.handle_notice(context.now.monotonic, notice);
            }
            _ => {}
        }
        if let Some(write) = (self.server).handle_request(context, state, jobs, reply_to, request) {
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
        let mut local = LocalContext::new(context, &mut self.server, state);
        if let Err(error) = self.writer.push_write(&mut local, reply_to, write) {
            context.respond(reply_to, Err(error));
        }
    }

    /// Takes the result of a request that the server or the writer has sent.
    pub fn handle_response(&mut self, now: Duration, id: RequestId, result: RequestResult) {
        let sender = &mut self.server.delivery_sender;
        if !sender.is_awaiting(id) {
            self.writer.writes.handle_response(id, result);
        } else if let Some(receipt) = sender.handle_response(now, id, &result) {
            self.writer.handle_notice(now, receipt);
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
        (self.server).get_status(
            state,
            self.writer.leader.as_deref(),
            self.writer.get_status(),
        )
    }

    /// Ends the leadership, and makes the origin of every unanswered request retry.
    pub fn redirect_requests(self, context: &mut Context) {
        let group = get_group_id(self.server.region);
        let write_origins = self.writer.into_origins(context.get_writer_resources());
        for reply_to in self.server.into_origins().chain(write_origins) {
            context.redirect_origin(reply_to, group);
        }
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let timeouts = [
            self.server.get_next_timeout(now),
            self.writer.get_next_timeout(now),
        ];
        timeouts.into_iter().flatten().min()
    }
}
