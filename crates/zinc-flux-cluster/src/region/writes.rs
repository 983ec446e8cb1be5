//! Executes commands and other writes between ticks.
//!
//! Invariant: the response to a write joins the open record, and leaves only once that has committed.

use std::time::Duration;

use zinc_flux_ledger::{
    CommandError, CommandKey, RegionId, RegionLeader, RegionPhase, StepAction, StepError, TickRate,
    TopologyStep,
};

use super::account_gate::AccountGate;
use super::cell_reads::CellReads;
use super::cut_pacing::MarkerGate;
use super::full_notices::NOTICE_DURATION;
use super::message_router::MessageRouter;
use super::record_timing::{FULL_RECORD_BYTES, OpenWrites, is_imminent};
use super::state_gate::StateGate;
use super::unlogged_receipts::UnloggedReceipts;
use super::view_gate::ViewGate;
use super::write_queue::WriteQueue;
use super::writer_context::{
    DeferredResponse, DeferredResponses, UncommittedRecords, WriterContext, WriterResources,
};
use crate::cell_mirror::scans::scan_live_cells;
use crate::message::AnyRegionRequest::{Peer, Public};
use crate::message::{
    AnyRegionRequest, ControlError, RegionPeerRequest, RegionRequest, RegionResponse, RequestError,
    RequestId, RequestResult,
};
use crate::request::ReplyTo;

/// Writes stay in the open record while this many records, or this many bytes, are uncommitted. A full
/// record may be proposed behind three times as many.
const MAX_PIPELINED_RECORD_COUNT: usize = 16;
const MAX_PIPELINED_BYTES: usize = 4 << 20;
/// Commands to a slower region never make the node batch, because streams would then wait for its ticks.
pub(super) const MIN_BATCHING_HZ: f64 = 20.0;

/// Takes a leader's writes from their arrival to the open record.
pub(crate) struct WriteExecutor {
    pub queue: WriteQueue,
    pub marker_gate: MarkerGate,
    view_gate: ViewGate,
    pub state_gate: StateGate,
    pub account_gate: AccountGate,
    pub message_router: MessageRouter,
    pub receipts: UnloggedReceipts,
    /// The epoch below which all deliveries are complete, until the leader has seen it.
    pub settled_epoch: Option<u64>,
    /// These reads add a field checkpoint to the record.
    pub cell_reads: CellReads,
    /// Whether a step has closed links, whose backlog must not wait for a tick.
    pub has_closed_links: bool,
    pub open_writes: OpenWrites,
    /// The responses that wait for the open record.
    pub open_responses: DeferredResponses,
    /// The cost of applying the writes in the open record.
    pub open_apply_cost: usize,
    /// A random number, by which subscribers notice another writer.
    writer_id: u32,
}

impl WriteExecutor {
    pub fn new(region: RegionId, marker_gate: MarkerGate, writer_id: u32) -> Self {
        Self {
            queue: WriteQueue::new(region),
            marker_gate,
            view_gate: ViewGate::default(),
            state_gate: StateGate::default(),
            account_gate: AccountGate::default(),
            message_router: MessageRouter::default(),
            receipts: UnloggedReceipts::default(),
            settled_epoch: None,
            cell_reads: CellReads::default(),
            has_closed_links: false,
            open_writes: OpenWrites::default(),
            open_responses: Vec::new(),
            open_apply_cost: 0,
            writer_id,
        }
    }

    /// Adds queued writes to the open record of `leader` until it is full, or the slice ends.
    pub fn execute_writes(
        &mut self,
        context: &mut impl WriterContext,
        leader: &mut RegionLeader,
        next_tick_time: Option<Duration>,
    ) {
        let (earliest_time_ms, unix_time_ms) = context.compute_time_range_ms().into_inner();
        leader.set_time_range(context.get_time(), earliest_time_ms..=unix_time_ms);
        self.view_gate.update_leader(context, leader);
        let admits_markers = self.marker_gate.is_open();
        if admits_markers && self.account_gate.has_released_requests() {
            self.receipts.log_receipts(leader);
        }
        let gate = &mut self.account_gate;
        gate.advance(context, leader, next_tick_time, admits_markers);
        while leader.get_open_record_bytes() < FULL_RECORD_BYTES
            && context.get_resources().slices.may_execute(leader.get_id())
            && let Some((reply_to, request)) =
                gate.poll_request(context, leader, |context, leader| {
                    (self.state_gate).poll_request(context, leader, |context, leader| {
                        (self.view_gate).poll_request(context, leader, |context| {
                            self.queue.pop(context, admits_markers)
                        })
                    })
                })
        {
            self.open_writes
                .record_request(context.get_time(), &request);
            if let Peer(RegionPeerRequest::ExecuteCommands(commands)) = &request
                && leader.get_tick_rate().get_hz() >= MIN_BATCHING_HZ
                && next_tick_time
                    .is_some_and(|time| is_imminent(context.get_config(), context.get_time(), time))
            {
                context.record_commands(reply_to, commands.len());
            }
            self.has_closed_links |= matches!(&request, Peer(RegionPeerRequest::ExecuteStep(step))
                if matches!(step.action, StepAction::SetClosed { is_closed: true, .. }));
            let is_resent = context.is_resent(reply_to);
            let (cost, record_bytes) = (request.estimate_cost(), leader.get_open_record_bytes());
            let response = execute_write(leader, self.writer_id, request, unix_time_ms, is_resent);
            // Only the record shows the size of read values, carried accounts and deliveries.
            let cost = cost + leader.get_open_record_bytes().saturating_sub(record_bytes);
            context.get_resources().slices.charge_cost(cost - cost / 4);
            self.open_apply_cost += cost / 2;
            gate.finish_request(leader);
            let response = response.unwrap_or_else(DeferredResponse::Failed);
            self.open_responses.push((reply_to, response));
        }
        if !context.get_resources().slices.may_execute(leader.get_id())
            && (!self.queue.is_empty()
                || gate.has_released_requests()
                || self.state_gate.has_released_requests()
                || self.view_gate.has_finished_refreshes())
        {
            context
                .get_resources()
                .slices
                .postpone_execution(leader.get_id());
        }
        self.state_gate.advance(context, leader);
        if leader.get_phase() == RegionPhase::Stopped {
            self.state_gate.advance_evacuation(context, leader);
        }
        if leader.get_phase() == RegionPhase::Active {
            self.message_router.advance(context, leader);
        }
        if admits_markers {
            if let Some(epoch) = self.settled_epoch.take() {
                leader.settle_epoch(epoch);
            }
            (self.receipts).log_due_receipts(context.get_time(), leader);
        }
        for (reply_to, range) in (self.cell_reads).checkpoint_reads(leader, context.get_time()) {
            let cells = DeferredResponse::Ready(RegionResponse::Cells(range));
            self.open_responses.push((reply_to, cells));
        }
    }

    pub fn handle_response(&mut self, id: RequestId, result: RequestResult) {
        if self.message_router.is_awaiting(id) {
            self.message_router.handle_response(id, result);
        } else if !self.view_gate.handle_response(id, result.is_ok()) {
            (self.account_gate).handle_response(id, result, &mut self.marker_gate);
        }
    }

    pub fn into_origins(
        mut self,
        resources: WriterResources,
    ) -> impl Iterator<Item = ReplyTo> + use<> {
        (self.open_responses.into_iter().map(|entry| entry.0))
            .chain(self.queue.take_origins(resources))
            .chain(self.view_gate.into_origins())
            .chain(self.state_gate.take_origins())
            .chain(self.account_gate.into_origins())
            .chain(self.cell_reads.into_origins())
    }
}

/// Returns whether an open record of `record_bytes` waits until more of `uncommitted` has committed.
pub(super) fn is_pipeline_full(uncommitted: UncommittedRecords, record_bytes: usize) -> bool {
    let factor = if record_bytes < FULL_RECORD_BYTES {
        1
    } else {
        3
    };
    uncommitted.record_count >= factor * MAX_PIPELINED_RECORD_COUNT
        || uncommitted.byte_count >= MAX_PIPELINED_BYTES
}

fn execute_write(
    leader: &mut RegionLeader,
    writer_id: u32,
    request: AnyRegionRequest,
    unix_time_ms: u64,
    is_resent: bool,
) -> Result<DeferredResponse, RequestError> {
    if !request.is_served_in(leader.get_phase()) {
        return Err(RequestError::NotLeader);
    }
    match request {
        Peer(RegionPeerRequest::ExecuteStep(step)) => {
            return execute_step(leader, *step).map(DeferredResponse::Ready);
        }
        Peer(RegionPeerRequest::ReplayCommands(region, commands)) => {
            let error = RequestError::RegionRemoved {
                region,
                heir: Some(leader.get_id()),
            };
            let results = commands
                .list_commands()
                .map(|command| leader.replay_command(region, &command));
            let results = results.collect::<Option<_>>().ok_or(error)?;
            return Ok(DeferredResponse::Ready(RegionResponse::Commands(results)));
        }
        Peer(RegionPeerRequest::ExecuteCommands(commands)) => {
            leader.record_activity();
            let results = leader.execute_batch(&commands, unix_time_ms, is_resent);
            return Ok(DeferredResponse::Ready(RegionResponse::Commands(results)));
        }
        Peer(RegionPeerRequest::Deliver(batch)) => {
            let receipt = leader.receive_deliveries(&batch);
            return Ok(DeferredResponse::Ready(RegionResponse::Receipt(receipt)));
        }
        Peer(RegionPeerRequest::TakeCut(marker, _)) => {
            leader.append_marker(marker);
            return Ok(DeferredResponse::Read(request));
        }
        Public(RegionRequest::ScanLiveCells { ranges, hashes }) => {
            let blocks = scan_live_cells(leader, writer_id, ranges, &hashes)?;
            return Ok(DeferredResponse::Ready(RegionResponse::CellBlocks(
                blocks.into(),
            )));
        }
        Public(RegionRequest::ClaimAccounts(ids)) => {
            let statuses = ids.into_iter().map(|id| leader.get_claim_status(id));
            return Ok(DeferredResponse::Ready(RegionResponse::Claims(
                statuses.collect(),
            )));
        }
        Peer(RegionPeerRequest::TraceAccount(_) | RegionPeerRequest::ListAccounts(_)) => {
            return Ok(DeferredResponse::Read(request));
        }
        Peer(RegionPeerRequest::DropDepartures(departures)) => leader.drop_departures(departures),
        Peer(RegionPeerRequest::RetainFeed) => leader.retain_feed(),
        Peer(RegionPeerRequest::LimitRetention(max_bytes)) => leader.limit_retention(max_bytes),
        Public(RegionRequest::UpdateHistory(actions)) => {
            (actions.into_iter()).for_each(|action| leader.append_history_action(action))
        }
        Peer(RegionPeerRequest::RefuseCarries(region, refusal)) => {
            leader.refuse_carries(region, refusal, NOTICE_DURATION)
        }
        Peer(RegionPeerRequest::ConfirmRecovery(count)) => {
            leader.set_reported_recovery_count(count)
        }
        Public(RegionRequest::Keyed(key, change)) => {
            execute_keyed_change(leader, key, &change, unix_time_ms, is_resent)?
        }
        Peer(RegionPeerRequest::UpdateRegistry(registry, mode_revision)) => leader
            .update_registry(&registry, mode_revision)
            .map_err(RequestError::from_invalid)?,
        _ => {}
    }
    Ok(DeferredResponse::Ready(RegionResponse::Committed))
}

fn execute_keyed_change(
    leader: &mut RegionLeader,
    key: CommandKey,
    change: &RegionRequest,
    unix_time_ms: u64,
    is_resent: bool,
) -> Result<(), ControlError> {
    // The fingerprints are stored, so they must not depend on the encoding of `RegionRequest`.
    let result = match *change {
        RegionRequest::SetTickRate(tick_rate) => {
            leader.store_request_key(key, &Some(tick_rate), unix_time_ms)
        }
        RegionRequest::SetWakeRates { empty_rate, rates } => {
            leader.store_request_key(key, &(Some(empty_rate), rates), unix_time_ms)
        }
        RegionRequest::ResumeTicks => {
            leader.store_request_key(key, &None::<TickRate>, unix_time_ms)
        }
        _ => {
            let message = "the request inside `Keyed` takes no key";
            return Err(ControlError::Invalid(message.to_owned()));
        }
    };
    let is_new = result.map_err(|error| match error {
        CommandError::KeyExpired { .. } => ControlError::KeyExpired(key),
        CommandError::KeyReused { .. } => ControlError::Conflict(error.to_string()),
        CommandError::KeyInFuture { .. } if !is_resent => {
            ControlError::KeyInFuture(error.to_string())
        }
        // The error is not stored, so another copy of the request may still be executed.
        _ => ControlError::Unavailable(error.to_string()),
    })?;
    match *change {
        RegionRequest::SetTickRate(tick_rate) if is_new => leader.set_tick_rate(tick_rate),
        RegionRequest::SetWakeRates { empty_rate, rates } if is_new => {
            leader.set_wake_rates(empty_rate, rates)
        }
        _ => {}
    }
    Ok(())
}

fn execute_step(
    leader: &mut RegionLeader,
    step: TopologyStep,
) -> Result<RegionResponse, RequestError> {
    match leader.execute_step(step) {
        Ok(accounts) if accounts.is_empty() => {
            Ok(RegionResponse::LinkSequences(leader.list_link_sequences()))
        }
        Ok(accounts) => Ok(RegionResponse::SkippedAccounts(accounts)),
        Err(StepError::InheritanceExcluded(_, step_index)) => {
            Ok(RegionResponse::InheritanceExcluded(step_index))
        }
        Err(StepError::AbandonedAttempt) => Err(RequestError::NotLeader),
        Err(error) => Err(RequestError::from_invalid(error)),
    }
}
