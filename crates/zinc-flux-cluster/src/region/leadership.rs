//! What a replica holds while it leads its region.
//!
//! Invariant: a response that depends on speculative state is attached to a record, and is sent
//! only when that record commits. If the leadership ends first, the origin retries elsewhere.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{
    AppliedRecord, Arrival, DeferrableRecord, HistoryContext, LedgerConfig, LinkExchange, RegionId,
    RegionLeader, RegionState, TickRate,
};
use zinc_flux_replication::{GroupError, GroupId, LogId, Replication};

use super::account_gate::AccountGate;
use super::cell_reads::CellReads;
use super::changes::ChangeTracker;
use super::cut_pacing::MarkerGate;
use super::handover::Handover;
use super::reads::PendingRead;
use super::writes::WriteQueue;
use crate::clocks::GroupClock;
use crate::context::Context;
use crate::event::HostEventKind;
use crate::message::RequestError;
use crate::message::{
    AnyRegionRequest, RegionPeerRequest, RegionRequest, RegionResponse, Response, TraceRequest,
    get_group_id,
};
use crate::request::ReplyTo;

/// [`Replication::propose`] or [`Replication::stage_entry`].
type ProposeFunction = fn(&mut Replication, GroupId, Bytes) -> Result<LogId, GroupError>;

/// What is sent once a record commits.
pub(super) enum DeferredResponse {
    Ready(RegionResponse),
    /// An error, which may depend on uncommitted records like any other response.
    Failed(RequestError),
    /// The result of this read of the committed state.
    Read(AnyRegionRequest),
}

/// A record that is proposed and not yet committed.
pub(super) struct ProposedRecord {
    index: u64,
    byte_count: usize,
    deferrable: Option<DeferrableRecord>,
    pub responses: Vec<(ReplyTo, DeferredResponse)>,
}

pub(super) struct Leadership {
    pub region: RegionId,
    pub term: u64,
    /// The speculative state, or `None` while it is lent to a tick.
    pub leader: Option<Box<RegionLeader>>,
    /// Whether the replica has advanced during the open tick, and so may have postponed work.
    pub has_advanced_in_tick: bool,
    pub exchange: LinkExchange,
    /// The rate at which the host was told to tick, or `None` while the region is released.
    pub host_tick_rate: Option<TickRate>,
    /// When the host is expected to begin the next tick.
    pub next_tick_time: Option<Duration>,
    pub tick_cost: Duration,
    pub pause_deadline: Option<Duration>,
    pub handover: Option<Handover>,
    pub marker_gate: MarkerGate,
    pub clock: GroupClock,
    pub write_queue: WriteQueue,
    pub account_gate: AccountGate,
    /// The responses that wait for the open record.
    pub open_responses: Vec<(ReplyTo, DeferredResponse)>,
    /// When the open record is proposed if no tick has taken it.
    pub fold_deadline: Option<Duration>,
    pub proposed_records: VecDeque<ProposedRecord>,
    pub proposed_bytes: usize,
    /// The responses whose record has committed and waits in the backlog.
    pub committed_responses: Vec<(ReplyTo, DeferredResponse)>,
    pub pending_reads: VecDeque<PendingRead>,
    pub read_count: u64,
    pub cell_reads: CellReads,
    pub change_tracker: Option<Box<ChangeTracker>>,
}

impl Leadership {
    pub fn new(context: &mut Context, state: &RegionState, term: u64) -> Self {
        let tuning = context.config.tuning;
        let config = LedgerConfig {
            field_checkpoint_interval: Duration::from_millis(tuning.field_checkpoint_interval_ms),
            delta_frames: tuning.delta_frames,
            rate_matching: tuning.rate_matching,
            clock_rate: context.config.clock_rate,
            ..LedgerConfig::default()
        };
        let mut clock = GroupClock::new(get_group_id(state.get_id()));
        let unix_time_ms =
            clock.compute_median_ms(context.now, &context.peer_clocks, &context.replication);
        let mut leader = Box::new(RegionLeader::new(state, config));
        leader.continue_history(HistoryContext {
            recovery_count: LogId::count_lossy_recoveries(term),
            is_unreplicated: context.config.seed_peers.is_empty(),
            unix_time: Duration::from_millis(unix_time_ms),
            random_bits: context.random.u64(..),
        });
        leader.set_time(context.now.monotonic, unix_time_ms);
        Self {
            region: state.get_id(),
            term,
            leader: Some(leader),
            has_advanced_in_tick: false,
            exchange: LinkExchange::new(state, config, context.random.u64(..)),
            host_tick_rate: None,
            next_tick_time: None,
            tick_cost: Duration::ZERO,
            pause_deadline: None,
            handover: None,
            marker_gate: MarkerGate::new(state),
            clock,
            write_queue: WriteQueue::default(),
            account_gate: AccountGate::default(),
            open_responses: Vec::new(),
            fold_deadline: None,
            proposed_records: VecDeque::new(),
            proposed_bytes: 0,
            committed_responses: Vec::new(),
            pending_reads: VecDeque::new(),
            read_count: 0,
            cell_reads: CellReads::default(),
            change_tracker: None,
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) {
        use AnyRegionRequest::{Peer, Public};
        let result = match request {
            Peer(RegionPeerRequest::TakeCut(marker)) if marker.epoch > state.get_epoch() => {
                self.marker_gate.observe_marker(marker);
                self.write_queue.push(reply_to, request)
            }
            // A committed cut never changes, so even a deposed leader may report it.
            Peer(RegionPeerRequest::TakeCut(_))
            | Public(
                RegionRequest::ReadCutSnapshot { .. }
                | RegionRequest::ReadCutSnapshotPart { .. }
                | RegionRequest::SampleCells { .. }
                | RegionRequest::GetStatus,
            ) => {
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
                | RegionRequest::ReadChanges { .. }
                | RegionRequest::ReadCells { .. }
                | RegionRequest::ReadCut { .. }
                | RegionRequest::ReadState(_)
                | RegionRequest::ReadFeed { .. },
            )
            | Peer(
                RegionPeerRequest::InspectBorder(..)
                | RegionPeerRequest::TraceAccount(TraceRequest {
                    revoked_grant: None,
                    ..
                }),
            ) => self.begin_read(context, reply_to, request),
            Public(
                RegionRequest::ExecuteCommands(_)
                | RegionRequest::ClaimAccounts(_)
                | RegionRequest::SetTickRate(_)
                | RegionRequest::ResumeTicks
                | RegionRequest::ReconcileLink { .. },
            )
            | Peer(
                RegionPeerRequest::AddQuantities(_)
                | RegionPeerRequest::TraceAccount(_)
                | RegionPeerRequest::ListAccounts(_)
                | RegionPeerRequest::DropDepartures(_)
                | RegionPeerRequest::ConfirmRecovery(_)
                | RegionPeerRequest::ReconcileBorder(..),
            ) => self.write_queue.push(reply_to, request),
        };
        if let Err(error) = result {
            context.respond(reply_to, Err(error));
        }
    }

    /// Proposes `record`, which takes over the open responses. If that fails, the speculative
    /// state has diverged from the log, so the leadership ends.
    pub fn propose_record(
        &mut self,
        context: &mut Context,
        record: Bytes,
        deferrable: Option<DeferrableRecord>,
        propose: ProposeFunction,
    ) -> Option<LogId> {
        let (group, byte_count) = (get_group_id(self.region), record.len());
        match propose(&mut context.replication, group, record) {
            Ok(id) => {
                assert_eq!(
                    id.term, self.term,
                    "region {} proposed in another term",
                    self.region
                );
                let responses = std::mem::take(&mut self.open_responses);
                self.proposed_records.push_back(ProposedRecord {
                    index: id.index,
                    byte_count,
                    deferrable,
                    responses,
                });
                self.proposed_bytes += byte_count;
                Some(id)
            }
            Err(error) => {
                if !matches!(error, GroupError::NotLeader { .. }) {
                    tracing::error!(region = self.region.0, %error, "record was not proposed");
                }
                context.replication.step_down(group);
                self.leader = None;
                None
            }
        }
    }

    /// Releases the frames of the record at `index`, if `state` may apply it later. Returns whether
    /// it did. Responses wait for that only if the node `is_busy`.
    pub fn commit_deferred_record(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        index: u64,
        is_busy: bool,
    ) -> bool {
        let Some(ProposedRecord {
            deferrable: Some(deferrable),
            byte_count,
            mut responses,
            ..
        }) = self.proposed_records.pop_front_if(|record| {
            record.index == index
                && record.deferrable.is_some()
                && (is_busy || record.responses.is_empty())
                && self.change_tracker.is_none()
        })
        else {
            return false;
        };
        self.proposed_bytes -= byte_count;
        self.committed_responses.append(&mut responses);
        let previous_tick = self.exchange.get_committed_tick(state);
        self.exchange
            .commit_deferred_record(state, index, deferrable);
        context.metrics.committed_tick_count +=
            self.exchange.get_committed_tick(state) - previous_tick;
        true
    }

    /// Sends the responses of deferred records, which `state` now includes.
    pub fn send_committed_responses(&mut self, context: &mut Context, state: &RegionState) {
        for (reply_to, response) in std::mem::take(&mut self.committed_responses) {
            self.send_response(context, state, reply_to, response);
        }
    }

    /// Releases what waited for the record at `index`, which `state` now includes.
    pub fn handle_commit(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        index: u64,
        applied: &AppliedRecord,
    ) {
        context.metrics.committed_tick_count += u64::from(applied.tick.is_some());
        context.metrics.committed_command_count += applied.command_count as u64;
        for &Arrival {
            account,
            from_region,
        } in &applied.arrivals
        {
            context.emit_event(
                self.region,
                HostEventKind::AccountArrived {
                    account,
                    from_region,
                },
            );
            self.account_gate.handle_arrival(account);
            if let Some(tracker) = &mut self.change_tracker {
                tracker.record_arrival(index, account);
            }
        }
        while let Some(record) = self
            .proposed_records
            .pop_front_if(|record| record.index <= index)
        {
            self.proposed_bytes -= record.byte_count;
            for (reply_to, response) in record.responses {
                self.send_response(context, state, reply_to, response);
            }
        }
    }

    pub fn send_response(
        &self,
        context: &mut Context,
        state: &RegionState,
        reply_to: ReplyTo,
        response: DeferredResponse,
    ) {
        let result = match response {
            DeferredResponse::Ready(response) => Ok(response),
            DeferredResponse::Failed(error) => Err(error),
            DeferredResponse::Read(request) => self.evaluate_read(state, request),
        };
        context.respond(reply_to, result.map(Response::Region));
    }

    /// Ends the leadership, and makes the origin of every unanswered request retry.
    pub fn redirect_requests(self, context: &mut Context) {
        let proposed_responses = self
            .proposed_records
            .into_iter()
            .flat_map(|record| record.responses);
        let writers = proposed_responses
            .chain(self.open_responses)
            .chain(self.committed_responses)
            .map(|(reply_to, _)| reply_to);
        let origins = writers
            .chain(self.write_queue.into_origins())
            .chain(self.cell_reads.into_origins())
            .chain(self.account_gate.into_origins())
            .chain(self.pending_reads.into_iter().map(|read| read.reply_to))
            .chain(
                self.change_tracker
                    .into_iter()
                    .flat_map(|tracker| tracker.into_origins()),
            );
        for reply_to in origins {
            context.redirect_origin(reply_to, get_group_id(self.region));
        }
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let timeouts = [
            self.exchange.get_next_timeout(),
            self.fold_deadline,
            self.account_gate.get_next_timeout(now),
            self.cell_reads.get_next_timeout(now),
            self.pause_deadline,
            self.marker_gate.retry_time,
            self.handover.and_then(Handover::get_deadline),
            self.change_tracker
                .as_ref()
                .map(|tracker| tracker.get_next_timeout()),
        ];
        timeouts.into_iter().flatten().min()
    }
}
