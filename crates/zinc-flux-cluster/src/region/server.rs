//! The half of a region's leader that commits records, exchanges frames and serves reads.
//!
//! Invariant: a writer's records reach other regions and clients only through the [`CommitQueue`].

use std::ops::RangeInclusive;
use std::time::Duration;

use zinc_flux_ledger::{
    AppliedRecord, Arrival, HistoryContext, LinkExchange, QuantityId, RegionId, RegionLeader,
    RegionState,
};

use super::cell_reads::CellSelection;
use super::changes::ChangeTracker;
use super::closure_reporter::ClosureReporter;
use super::commit_queue::{CommitQueue, CommittedTick};
use super::delivery_sender::DeliverySender;
use super::full_notices::FullNotices;
use super::handover::Handover;
use super::parcel_gate::ParcelGate;
use super::reads::{ReadQueue, answer_read, needs_confirmation};
use super::writer::build_ledger_config;
use super::writer_context::{DeferredResponse, DeferredResponses, OutgoingRecord, WriterStatus};
use crate::clocks::GroupClock;
use crate::context::Context;
use crate::event::HostEventKind;
use crate::legacy::count_lossy_recoveries;
use crate::message::{
    AnyRegionRequest, ChangeCursor, RegionPeerRequest, RegionRequest, RegionResponse, RegionStatus,
    RequestError, Response, TraceRequest, get_group_id,
};
use crate::request::ReplyTo;

pub(super) struct RegionServer {
    pub region: RegionId,
    pub term: u64,
    pub commit_queue: CommitQueue,
    pub exchange: LinkExchange,
    /// The responses whose record has committed and waits in the backlog.
    released_responses: DeferredResponses,
    reads: ReadQueue,
    change_tracker: Option<Box<ChangeTracker>>,
    pub delivery_sender: DeliverySender,
    pub parcel_gate: ParcelGate,
    pub closure_reporter: ClosureReporter,
    pub handover: Handover,
    full_notices: FullNotices,
    clock: GroupClock,
}

impl RegionServer {
    pub fn new(context: &mut Context, state: &RegionState, term: u64) -> Self {
        let (config, group) = (
            build_ledger_config(&context.config),
            get_group_id(state.get_id()),
        );
        Self {
            region: state.get_id(),
            term,
            commit_queue: CommitQueue::new(group, term),
            exchange: LinkExchange::new(state, config, context.random.u64(..)),
            released_responses: Vec::new(),
            reads: ReadQueue::default(),
            change_tracker: None,
            delivery_sender: DeliverySender::default(),
            parcel_gate: ParcelGate::default(),
            closure_reporter: ClosureReporter::default(),
            handover: Handover::default(),
            full_notices: FullNotices::default(),
            clock: GroupClock::new(group),
        }
    }

    /// Returns the middle values of the wall clocks of the region's replicas.
    pub fn compute_time_range_ms(&mut self, context: &Context) -> RangeInclusive<u64> {
        (self.clock).compute_median_range_ms(
            context.now,
            &context.peer_clocks,
            &context.replication,
        )
    }

    /// Returns what a new writer must know about commits that the log may lack.
    pub fn build_history_context(&mut self, context: &mut Context) -> HistoryContext {
        HistoryContext {
            recovery_count: count_lossy_recoveries(self.term),
            is_unreplicated: context.config.seed_peers.is_empty(),
            unix_time: Duration::from_millis(*self.compute_time_range_ms(context).end()),
            random_bits: context.random.u64(..),
        }
    }

    /// Proposes `outgoing`, and returns its log index, or 0 if it is empty. The responses of an empty
    /// record may count as reads. After `None`, the replica has stepped down.
    pub fn append_record(
        &mut self,
        context: &mut Context,
        outgoing: OutgoingRecord,
    ) -> Option<u64> {
        if outgoing.record.is_some() {
            return (self.commit_queue).propose_record(&mut context.replication, outgoing);
        }
        for (reply_to, response) in self.commit_queue.skip_empty_record(outgoing.responses) {
            (self.reads).push(context, get_group_id(self.region), reply_to, response);
        }
        Some(0)
    }

    /// Obtains the link input and the receipts again that another writer has taken, or that were lost.
    pub fn restart_writer_input(&mut self, state: &RegionState) {
        self.exchange.restart_input(state);
        self.delivery_sender = DeliverySender::default();
    }

    /// Releases the frames of `tick`, and returns whether it has responses. These are sent once
    /// `state` has applied it.
    pub fn release_tick(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        tick: CommittedTick,
    ) -> bool {
        let previous_tick = self.exchange.get_released_tick();
        let mut responses = tick.release(&mut self.exchange, state);
        context.metrics.committed_tick_count += self.exchange.get_released_tick() - previous_tick;
        let has_responses = !responses.is_empty();
        self.released_responses.append(&mut responses);
        has_responses
    }

    /// Reports the contents of the record that the committed `state` has just applied. `emit_event`
    /// passes an event to the region's host.
    pub fn handle_applied(
        &mut self,
        context: &mut Context,
        state: &mut RegionState,
        applied: &AppliedRecord,
        mut emit_event: impl FnMut(&mut Context, HostEventKind),
    ) {
        context.metrics.committed_command_count += applied.command_count as u64;
        (self.closure_reporter).report_closures(context, self.region, &applied.closed_accounts);
        for &(peer, state) in &applied.border_changes {
            emit_event(context, HostEventKind::BorderChanged { peer, state });
        }
        if let Some(from_region) = applied.inherited_region {
            emit_event(context, HostEventKind::RegionInherited { from_region });
        }
        for &Arrival {
            account,
            from_region,
        } in &applied.arrivals
        {
            let event = HostEventKind::AccountArrived {
                account,
                from_region,
            };
            emit_event(context, event);
            (self.full_notices).handle_arrival(context, state, from_region);
            if let Some(tracker) = &mut self.change_tracker {
                tracker.record_arrival(state.get_applied_index(), account);
            }
        }
        for &(account, kind, sequence) in &applied.notices {
            emit_event(
                context,
                HostEventKind::AccountNotified {
                    account,
                    kind,
                    sequence,
                },
            );
        }
    }

    /// Sends the responses of the released ticks, which `state` now includes.
    pub fn send_released_responses(&mut self, context: &mut Context, state: &RegionState) {
        for (reply_to, response) in std::mem::take(&mut self.released_responses) {
            if let Some(response) = self.closure_reporter.admit_response(reply_to, response) {
                self.send_response(context, state, reply_to, response);
            }
        }
    }

    /// Sends the deliveries, notices and changes that are due.
    pub fn advance(&mut self, context: &mut Context, state: &RegionState) {
        while let Some((reply_to, response)) = self.closure_reporter.poll_response() {
            self.send_response(context, state, reply_to, response);
        }
        if self.parcel_gate.poll_open(context, state) {
            self.delivery_sender.send_batches(context, state);
        }
        self.full_notices.advance(context, state);
        (self.change_tracker).take_if(|tracker| !tracker.serve_readers(context, state));
    }

    /// Serves a read, or returns the write that the writer must execute.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) -> Option<AnyRegionRequest> {
        use AnyRegionRequest::{Peer, Public};
        match request {
            Peer(RegionPeerRequest::ReadInitialCut)
            | Public(
                RegionRequest::GetStatus
                | RegionRequest::ReadCutSnapshot { .. }
                | RegionRequest::ReadCutSnapshotPart { .. },
            ) => {
                unreachable!("the replica or its leadership answers this request")
            }
            Peer(RegionPeerRequest::TakeCut(marker, _)) if marker.epoch > state.get_epoch() => {
                return Some(request);
            }
            Peer(RegionPeerRequest::TraceAccount(trace)) if !needs_confirmation(state, trace) => {
                let response = DeferredResponse::Read(request);
                self.send_response(context, state, reply_to, response);
            }
            Peer(RegionPeerRequest::TraceAccounts(ref traces))
                if !traces.iter().any(|&trace| needs_confirmation(state, trace)) =>
            {
                let response = DeferredResponse::Read(request);
                self.send_response(context, state, reply_to, response);
            }
            // A committed cut or merge payload never changes, so even a deposed leader may report it.
            Peer(RegionPeerRequest::TakeCut(..) | RegionPeerRequest::ReadMergePayload)
            | Public(RegionRequest::SampleCells { .. }) => {
                self.send_response(context, state, reply_to, DeferredResponse::Read(request));
            }
            // Any other cursor needs a quorum: it may be from a later leader, and a deposed one
            // would rewind it, so that the reader gets commands twice.
            Public(RegionRequest::ReadChanges {
                cursor: Some(cursor),
                quantities,
            }) if self
                .change_tracker
                .as_ref()
                .is_some_and(|tracker| tracker.has_issued(cursor)) =>
            {
                self.add_change_reader(context, state, reply_to, Some(cursor), quantities);
            }
            Public(
                RegionRequest::ReadAccount(_)
                | RegionRequest::ReadBatch(_)
                | RegionRequest::ReadChanges { .. }
                | RegionRequest::ReadCells { .. }
                | RegionRequest::ScanCommittedCells { .. }
                | RegionRequest::ReadCut { .. }
                | RegionRequest::ReadState(_)
                | RegionRequest::ReadFeed { .. },
            )
            | Peer(
                RegionPeerRequest::ReadFrozenFeed(..)
                | RegionPeerRequest::ReadOccupancy
                | RegionPeerRequest::TraceAccounts(_)
                | RegionPeerRequest::TraceAccount(TraceRequest {
                    revoked_grant: None,
                    ..
                }),
            ) => self.begin_read(context, reply_to, request),
            Public(
                RegionRequest::ExecuteCommands(_)
                | RegionRequest::ExecuteBatch(_)
                | RegionRequest::ClaimAccounts(_)
                | RegionRequest::ScanLiveCells { .. }
                | RegionRequest::SetTickRate(_)
                | RegionRequest::SetWakeRates { .. }
                | RegionRequest::ResumeTicks
                | RegionRequest::UpdateHistory(_)
                | RegionRequest::Keyed(..),
            )
            | Peer(
                RegionPeerRequest::ExecuteCommands(_)
                | RegionPeerRequest::UpdateRegistry(..)
                | RegionPeerRequest::ReplayCommands(..)
                | RegionPeerRequest::TraceAccount(_)
                | RegionPeerRequest::ListAccounts(_)
                | RegionPeerRequest::DropDepartures(_)
                | RegionPeerRequest::RefuseCarries(..)
                | RegionPeerRequest::RetainFeed
                | RegionPeerRequest::LimitRetention(_)
                | RegionPeerRequest::Deliver(_)
                | RegionPeerRequest::ExecuteStep(_)
                | RegionPeerRequest::ConfirmRecovery(_),
            ) => return Some(request),
        }
        None
    }

    fn begin_read(&mut self, context: &mut Context, reply_to: ReplyTo, request: AnyRegionRequest) {
        if self.reads.is_full() {
            return context.respond(reply_to, Err(RequestError::Overloaded));
        }
        let response = DeferredResponse::Read(request);
        (self.reads).push(context, get_group_id(self.region), reply_to, response);
    }

    /// Answers the reads up to `token`, for which a quorum has confirmed the leadership. Returns the
    /// reads of cells that need a checkpoint, which are writes.
    pub fn finish_reads(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        token: u64,
    ) -> Vec<(ReplyTo, AnyRegionRequest)> {
        let mut writes = Vec::new();
        while let Some((reply_to, response)) = self.reads.pop_confirmed(token) {
            match response {
                DeferredResponse::Read(AnyRegionRequest::Public(RegionRequest::ReadChanges {
                    cursor,
                    quantities,
                })) => self.add_change_reader(context, state, reply_to, cursor, quantities),
                DeferredResponse::Read(AnyRegionRequest::Public(RegionRequest::ReadCells {
                    quantities,
                    first_cell,
                    cell_count,
                })) => match CellSelection::new(state, quantities, first_cell, cell_count) {
                    Ok(cells) => match cells.read_cells(state).map(RegionResponse::Cells) {
                        Some(response) => context.respond(reply_to, Ok(Response::Region(response))),
                        None => writes.push((reply_to, cells.into_request().into())),
                    },
                    Err(error) => context.respond(reply_to, Err(error)),
                },
                response => self.send_response(context, state, reply_to, response),
            }
        }
        writes
    }

    fn add_change_reader(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        reply_to: ReplyTo,
        cursor: Option<ChangeCursor>,
        quantities: Option<Vec<QuantityId>>,
    ) {
        let tracker = self
            .change_tracker
            .get_or_insert_with(|| Box::new(ChangeTracker::new(context)));
        if let Err(error) = tracker.add_reader(context, state, reply_to, cursor, quantities) {
            context.respond(reply_to, Err(error));
        }
    }

    pub fn has_change_readers(&self) -> bool {
        self.change_tracker.is_some()
    }

    /// `leader` is the speculative state, if it is on this node and not checked out.
    pub fn get_status(
        &self,
        state: &RegionState,
        leader: Option<&RegionLeader>,
        writer: WriterStatus,
    ) -> RegionStatus {
        RegionStatus::from_leader(state, leader, &self.exchange, &self.delivery_sender, writer)
    }

    fn send_response(
        &self,
        context: &mut Context,
        state: &RegionState,
        reply_to: ReplyTo,
        response: DeferredResponse,
    ) {
        let result = match response {
            DeferredResponse::Ready(response) => Ok(response),
            DeferredResponse::Failed(error) => Err(error),
            // A remote host has repeated it.
            DeferredResponse::Read(AnyRegionRequest::Peer(RegionPeerRequest::ExecuteStep(_))) => {
                Ok(RegionResponse::LinkSequences(state.list_link_sequences()))
            }
            DeferredResponse::Read(request) => {
                return answer_read(context, (state, self.term), reply_to, request);
            }
        };
        context.respond(reply_to, result.map(Response::Region));
    }

    /// Returns the origins of the requests that wait for a commit or for a read's confirmation.
    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        let trackers = self.change_tracker.into_iter();
        (self.commit_queue.into_origins())
            .chain(self.released_responses.into_iter().map(|entry| entry.0))
            .chain(self.closure_reporter.into_origins())
            .chain(self.reads.into_origins())
            .chain(trackers.flat_map(|tracker| tracker.into_origins()))
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let timeouts = [
            (self.parcel_gate.get_deadline()).or_else(|| self.exchange.get_next_timeout()),
            (self.parcel_gate.get_deadline())
                .or_else(|| self.delivery_sender.get_next_timeout(now)),
            self.full_notices.get_next_timeout(),
            self.handover.get_deadline(),
            self.change_tracker
                .as_ref()
                .map(|tracker| tracker.get_next_timeout()),
        ];
        timeouts.into_iter().flatten().min()
    }
}
