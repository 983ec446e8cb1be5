//! What a replica holds while it leads its region.
//!
//! Invariant: speculative state reaches other regions and clients only through the [`CommitQueue`].

use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{
    AppliedRecord, Arrival, DeferrableRecord, HistoryContext, LedgerConfig, LinkExchange,
    NoticeKind, QuantityId, RegionId, RegionLeader, RegionPhase, RegionState, SealedTick,
};
use zinc_flux_prefetch::prefetch_struct;
use zinc_flux_replication::{LogId, Replication};

use super::cell_reads::CellSelection;
use super::changes::ChangeTracker;
use super::commit_queue::{
    CommitQueue, CommittedTick, DeferredResponse, DeferredResponses, ProposeFunction,
};
use super::cut_pacing::{MarkerGate, SnapshotPacer};
use super::full_notices::FullNotices;
use super::handover::Handover;
use super::reads::{ReadQueue, answer_read, needs_confirmation};
use super::record_timing::{FULL_RECORD_BYTES, RecordAction};
use super::snapshot_jobs::{SnapshotJobs, SnapshotUse};
use super::tick::{TickError, TickSchedule};
use super::tick_outcomes::TickStart;
use super::writes::{WriteExecutor, is_pipeline_full};
use crate::clocks::GroupClock;
use crate::context::Context;
use crate::event::HostEventKind;
use crate::legacy::{count_lossy_recoveries, has_unfinished_recovery};
use crate::message::{
    AnyRegionRequest, ChangeCursor, MAX_SNAPSHOT_PART_BYTES, RegionPeerRequest, RegionRequest,
    RegionResponse, RegionStatus, RequestError, Response, TraceRequest, get_group_id,
};
use crate::request::ReplyTo;

/// `begin_tick` reports backpressure while this many records, or bytes, are uncommitted.
const MAX_UNCOMMITTED_RECORD_COUNT: usize = 64;
const MAX_UNCOMMITTED_BYTES: usize = 16 << 20;
/// The acknowledgement of a parcel does not wait for a tick that is overdue by this much.
const MAX_TICK_LATENESS: Duration = Duration::from_millis(100);

pub(super) struct Leadership {
    region: RegionId,
    pub term: u64,
    /// The speculative state, or `None` while it is checked out for a tick.
    pub leader: Option<Box<RegionLeader>>,
    /// Whether the replica has advanced during the open tick, and so may have postponed work.
    has_advanced_in_tick: bool,
    pub schedule: TickSchedule,
    pub writes: WriteExecutor,
    /// When the open record is proposed if no tick has taken it.
    batch_deadline: Option<Duration>,
    pub commit_queue: CommitQueue,
    pub exchange: LinkExchange,
    /// The responses whose record has committed and waits in the backlog.
    released_responses: DeferredResponses,
    reads: ReadQueue,
    change_tracker: Option<Box<ChangeTracker>>,
    pub handover: Handover,
    full_notices: FullNotices,
}

pub(super) fn build_ledger_config(context: &Context) -> LedgerConfig {
    let tuning = context.config.tuning;
    LedgerConfig {
        field_checkpoint_interval: Duration::from_millis(tuning.field_checkpoint_interval_ms),
        delta_frames: tuning.delta_frames,
        rate_matching: tuning.rate_matching,
        clock_rate: context.config.clock_rate,
        ..LedgerConfig::default()
    }
}

impl Leadership {
    /// `leader` must have been created from `state`.
    pub fn new(
        context: &mut Context,
        state: &RegionState,
        mut leader: Box<RegionLeader>,
        term: u64,
    ) -> Self {
        let config = build_ledger_config(context);
        let mut clock = GroupClock::new(get_group_id(state.get_id()));
        let time_range_ms =
            clock.compute_median_range_ms(context.now, &context.peer_clocks, &context.replication);
        leader.continue_history(HistoryContext {
            recovery_count: count_lossy_recoveries(term),
            is_unreplicated: context.config.seed_peers.is_empty(),
            unix_time: Duration::from_millis(*time_range_ms.end()),
            random_bits: context.random.u64(..),
        });
        leader.set_time_range(context.now.monotonic, time_range_ms);
        if has_unfinished_recovery(state, term) {
            context.seal_records.stop_sealed_region(&mut leader);
        }
        Self {
            region: state.get_id(),
            term,
            leader: Some(leader),
            has_advanced_in_tick: false,
            exchange: LinkExchange::new(state, config, context.random.u64(..)),
            schedule: TickSchedule::default(),
            writes: WriteExecutor::new(state.get_id(), MarkerGate::new(state), clock),
            batch_deadline: None,
            commit_queue: CommitQueue::new(get_group_id(state.get_id()), term),
            released_responses: Vec::new(),
            reads: ReadQueue::default(),
            handover: Handover::default(),
            full_notices: FullNotices::default(),
            change_tracker: None,
        }
    }

    /// Removes the speculative state for a tick, with the link input that the tick will credit.
    pub fn check_out_leader(
        &mut self,
        context: &mut Context,
        state: &RegionState,
    ) -> Result<(Box<RegionLeader>, TickStart), TickError> {
        prefetch_struct(self);
        self.leader.as_deref().map(prefetch_struct);
        self.exchange.prefetch_tick_input();
        let region = self.region;
        if self.schedule.pause_deadline.is_some() {
            return Err(TickError::Paused { region });
        }
        let is_leading =
            !self.handover.is_active() && context.replication.is_leader(get_group_id(region));
        let tick_rate = self.schedule.tick_rate.filter(|_| is_leading);
        let tick_rate = tick_rate.ok_or(TickError::NotLeader { region })?;
        let record_count = self.commit_queue.count_records();
        if record_count >= MAX_UNCOMMITTED_RECORD_COUNT
            || self.commit_queue.count_bytes() >= MAX_UNCOMMITTED_BYTES
        {
            context.metrics.backpressure_count += 1;
            return Err(TickError::Backpressure {
                region,
                record_count,
            });
        }
        let mut leader = (self.leader.take()).ok_or(TickError::AlreadyOpen { region })?;
        context.slices.begin_tick(context.now.monotonic);
        leader.raise_format_version(context.get_format_version());
        (leader.get_frequent_checkpoints()).clone_into(&mut self.schedule.frequent_checkpoints);
        // A host that ticks back to back must not starve the queued commands.
        let (queue, tick_time) = (&mut self.commit_queue, self.schedule.next_tick_time);
        (self.writes).execute_writes(context, &mut leader, state, queue, tick_time);
        if self.writes.marker_gate.is_open() {
            self.writes.delivery_sender.log_receipts(&mut leader);
            leader.collect_input(&mut self.exchange);
        }
        if leader.get_phase() != RegionPhase::Active {
            self.leader = Some(leader);
            return Err(TickError::NotLeader { region });
        }
        let start = self.schedule.record_start(context, tick_rate);
        if let Some(time) = self.schedule.next_tick_time
            && context.config.tuning.midpoint_commits
        {
            (context.command_traffic).record_tick(start.time, time - start.time);
        }
        Ok((leader, start))
    }

    /// Takes the speculative state back, and stages the record of `tick`. Also returns whether the
    /// replica must advance now; otherwise nothing is due before the commit, which advances it.
    pub fn stage_tick(&mut self, context: &mut Context, tick: SealedTick) -> (Option<LogId>, bool) {
        context.slices.end_tick(context.now.monotonic);
        self.writes.open_writes = Default::default();
        let deferrable = tick.get_deferrable_record();
        let (leader, record) = tick.finish(&mut self.exchange);
        self.leader = Some(leader);
        let id = self.propose_record(context, Replication::stage_entry, record, deferrable);
        let requires_advance = std::mem::take(&mut self.has_advanced_in_tick)
            | self.schedule.pause_deadline.take().is_some()
            | self.batch_deadline.is_some()
            | deferrable.is_none()
            | id.is_none();
        (id, requires_advance)
    }

    /// Proposes the open record between ticks. The responses of an empty one may count as reads.
    fn flush_open_record(&mut self, context: &mut Context, propose: ProposeFunction) {
        let Some(leader) = &mut self.leader else {
            return;
        };
        self.writes.open_writes = Default::default();
        let deferrable = leader.get_deferrable_record();
        if let Some(record) = leader.take_record() {
            self.propose_record(context, propose, record, deferrable);
        } else {
            for (reply_to, response) in self.commit_queue.skip_empty_record() {
                (self.reads).push(context, get_group_id(self.region), reply_to, response);
            }
        }
    }

    fn propose_record(
        &mut self,
        context: &mut Context,
        propose: ProposeFunction,
        record: Bytes,
        deferrable: Option<DeferrableRecord>,
    ) -> Option<LogId> {
        let replication = &mut context.replication;
        let id = (self.commit_queue).propose_record(replication, propose, record, deferrable);
        if id.is_none() {
            self.leader = None;
        }
        id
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

    /// Reports the contents of the record that the committed `state` has just applied.
    pub fn handle_applied(
        &mut self,
        context: &mut Context,
        state: &mut RegionState,
        applied: &AppliedRecord,
    ) {
        if let Some(tracker) = &mut self.change_tracker
            && let Some(commands) = state.take_evicted_commands()
        {
            tracker.retain_commands(context.now.monotonic, &commands);
        }
        context.metrics.committed_command_count += applied.command_count as u64;
        for &(peer, state) in &applied.border_changes {
            context.emit_event(self.region, HostEventKind::BorderChanged { peer, state });
        }
        if let Some(from_region) = applied.inherited_region {
            context.emit_event(self.region, HostEventKind::RegionInherited { from_region });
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
            context.emit_event(self.region, event);
            self.writes.account_gate.handle_arrival(account);
            self.writes.message_router.handle_arrival(account);
            (self.full_notices).handle_arrival(context, state, from_region);
            if let Some(tracker) = &mut self.change_tracker {
                tracker.record_arrival(state.get_applied_index(), account);
            }
        }
        for &(account, kind, sequence) in &applied.notices {
            context.emit_event(
                self.region,
                HostEventKind::AccountNotified {
                    account,
                    kind,
                    sequence,
                },
            );
            if kind == NoticeKind::OfferArrived {
                self.writes.account_gate.handle_arrival(account);
            }
        }
    }

    /// Sends the responses of the released ticks, which `state` now includes.
    pub fn send_released_responses(&mut self, context: &mut Context, state: &RegionState) {
        for (reply_to, response) in std::mem::take(&mut self.released_responses) {
            self.send_response(context, state, reply_to, response);
        }
    }

    /// Does what is due between ticks.
    pub fn advance(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        pacer: &mut SnapshotPacer,
    ) {
        let now = context.now.monotonic;
        self.has_advanced_in_tick = self.leader.is_none();
        if let (Handover::Requested { successor }, Some(leader)) = (self.handover, &mut self.leader)
        {
            leader.checkpoint_fields();
            self.flush_open_record(context, Replication::propose);
            self.handover = Handover::begin_drain(context, get_group_id(self.region), successor);
        }
        (self.handover).advance(context, self.commit_queue.count_records() == 0);
        (self.writes.marker_gate).observe_marker(self.exchange.get_received_marker());
        self.writes.marker_gate.request_admission(now, state, pacer);
        self.advance_writes(context, state);
        self.writes.queue.overload_meter.expire_overload(now);
        self.writes.delivery_sender.send_batches(context, state);
        self.full_notices.advance(context, state);
        (self.change_tracker).take_if(|tracker| !tracker.serve_readers(context, state));
    }

    /// Executes queued writes and urgent link input, and proposes them unless a tick is imminent.
    fn advance_writes(&mut self, context: &mut Context, state: &RegionState) {
        self.batch_deadline = None;
        while !self.handover.is_active()
            && let Some(leader) = &mut self.leader
        {
            leader.raise_format_version(context.get_format_version());
            let tick_time = self.schedule.next_tick_time;
            let expects_tick = tick_time
                .is_some_and(|time| context.now.monotonic.saturating_sub(time) < MAX_TICK_LATENESS);
            let has_input = leader.has_urgent_input(&self.exchange)
                || (!expects_tick && leader.has_acknowledged_parcel(&self.exchange));
            if self.writes.marker_gate.is_open() && has_input {
                leader.apply_urgent_input(&mut self.exchange);
                self.writes.open_writes.has_parcels = true;
            }
            (self.writes).execute_writes(context, leader, state, &mut self.commit_queue, tick_time);
            if std::mem::take(&mut self.writes.has_closed_links) {
                leader.drain_closed_links(&mut self.exchange);
            }
            let record_bytes = leader.get_open_record_bytes();
            if is_pipeline_full(&self.commit_queue, record_bytes) {
                return;
            }
            match (self.writes.open_writes).select_action(context, record_bytes, tick_time) {
                RecordAction::WaitUntil(time) => self.batch_deadline = Some(time),
                RecordAction::Propose(propose) => self.flush_open_record(context, propose),
            }
            if record_bytes < FULL_RECORD_BYTES {
                return;
            }
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        jobs: &mut SnapshotJobs,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) {
        use AnyRegionRequest::{Peer, Public};
        if let Peer(RegionPeerRequest::TakeCut(_, settled_epoch)) = request {
            self.writes.settled_epoch = Some(settled_epoch);
        }
        let result = match request {
            Peer(RegionPeerRequest::ReadInitialCut) => {
                unreachable!("the replica answers this without its leadership")
            }
            Peer(RegionPeerRequest::Deliver(ref batch)) => {
                self.writes.marker_gate.observe_marker(batch.marker);
                self.writes.queue.push(context, reply_to, request)
            }
            Peer(RegionPeerRequest::TakeCut(marker, _)) if marker.epoch > state.get_epoch() => {
                self.writes.marker_gate.observe_marker(marker);
                self.writes.queue.push(context, reply_to, request)
            }
            Peer(RegionPeerRequest::ExecuteStep(ref step)) => {
                self.writes.marker_gate.observe_marker(step.marker);
                self.writes.queue.push(context, reply_to, request)
            }
            Peer(RegionPeerRequest::TraceAccount(trace)) if !needs_confirmation(state, trace) => {
                let response = DeferredResponse::Read(request);
                return self.send_response(context, state, reply_to, response);
            }
            Peer(RegionPeerRequest::TraceAccounts(ref traces))
                if !traces.iter().any(|&trace| needs_confirmation(state, trace)) =>
            {
                let response = DeferredResponse::Read(request);
                return self.send_response(context, state, reply_to, response);
            }
            // A committed cut or merge payload never changes, so even a deposed leader may report it.
            Public(RegionRequest::ReadCutSnapshot { epoch }) => {
                let read = SnapshotUse::Read(reply_to, 0..usize::MAX);
                return jobs.start_cut_job(context, state, epoch, read);
            }
            Public(RegionRequest::ReadCutSnapshotPart { epoch, offset }) => {
                let range = offset..offset.saturating_add(MAX_SNAPSHOT_PART_BYTES);
                return jobs.start_cut_job(
                    context,
                    state,
                    epoch,
                    SnapshotUse::Read(reply_to, range),
                );
            }
            Peer(RegionPeerRequest::TakeCut(..) | RegionPeerRequest::ReadMergePayload)
            | Public(RegionRequest::SampleCells { .. } | RegionRequest::GetStatus) => {
                return self.send_response(
                    context,
                    state,
                    reply_to,
                    DeferredResponse::Read(request),
                );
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
                return self.add_change_reader(context, state, reply_to, Some(cursor), quantities);
            }
            Public(
                RegionRequest::ReadAccount(_)
                | RegionRequest::ReadBatch(_)
                | RegionRequest::ReadChanges { .. }
                | RegionRequest::ReadCells { .. }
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
                | RegionRequest::SetTickRate(_)
                | RegionRequest::ResumeTicks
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
                | RegionPeerRequest::ConfirmRecovery(_),
            ) => self.writes.queue.push(context, reply_to, request),
        };
        if let Err(error) = result {
            context.respond(reply_to, Err(error));
        }
    }

    fn begin_read(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) -> Result<(), RequestError> {
        if self.reads.is_full() {
            return Err(RequestError::Overloaded);
        }
        let response = DeferredResponse::Read(request);
        (self.reads).push(context, get_group_id(self.region), reply_to, response);
        Ok(())
    }

    /// Answers the reads up to `token`, for which a quorum has confirmed the leadership.
    pub fn finish_reads(&mut self, context: &mut Context, state: &RegionState, token: u64) {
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
                })) => {
                    let result = CellSelection::new(state, quantities, first_cell, cell_count)
                        .and_then(|cells| {
                            self.writes.cell_reads.read_or_wait(state, reply_to, cells)
                        });
                    if let Some(result) = result.transpose() {
                        let result = result.map(RegionResponse::Cells).map(Response::Region);
                        context.respond(reply_to, result);
                    }
                }
                response => self.send_response(context, state, reply_to, response),
            }
        }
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

    pub fn get_status(&self, state: &RegionState) -> RegionStatus {
        RegionStatus::from_leader(
            state,
            self.leader.as_deref(),
            &self.exchange,
            &self.schedule,
            &self.writes,
        )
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
            DeferredResponse::Read(AnyRegionRequest::Public(RegionRequest::GetStatus)) => {
                Ok(RegionResponse::Status(self.get_status(state)))
            }
            DeferredResponse::Read(request) => {
                return answer_read(context, (state, self.term), reply_to, request);
            }
        };
        context.respond(reply_to, result.map(Response::Region));
    }

    /// Ends the leadership, and makes the origin of every unanswered request retry.
    pub fn redirect_requests(self, context: &mut Context) {
        let trackers = self.change_tracker.into_iter();
        let origins = (self.commit_queue.into_origins())
            .chain(self.released_responses.into_iter().map(|entry| entry.0))
            .chain(self.writes.into_origins(context))
            .chain(self.reads.into_origins())
            .chain(trackers.flat_map(|tracker| tracker.into_origins()));
        for reply_to in origins {
            context.redirect_origin(reply_to, get_group_id(self.region));
        }
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let timeouts = [
            self.exchange.get_next_timeout(),
            self.batch_deadline,
            self.writes.queue.overload_meter.get_next_timeout(),
            self.writes.cell_reads.get_next_timeout(now),
            self.writes.state_gate.get_next_timeout(now),
            self.writes.account_gate.get_next_timeout(now),
            self.writes.message_router.get_next_timeout(now),
            self.writes.delivery_sender.get_next_timeout(now),
            self.full_notices.get_next_timeout(),
            self.schedule.pause_deadline,
            self.writes.marker_gate.retry_time,
            self.handover.get_deadline(),
            self.change_tracker
                .as_ref()
                .map(|tracker| tracker.get_next_timeout()),
        ];
        timeouts.into_iter().flatten().min()
    }
}
