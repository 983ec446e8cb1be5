//! One replica of one region.
//!
//! Invariant: speculative state exists only inside a [`Leadership`], which is created from the
//! committed state and dropped with its term.

mod commit_jobs;
mod jobs;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{
    AppliedRecord, EvictedAccounts, PackedAccounts, RegionId, RegionLeader, RegionPhase,
    RegionState,
};
use zinc_flux_prefetch::prefetch_struct;
use zinc_flux_replication::{GroupEvent, LogId, NodeId};

use self::jobs::RunningJob;
use super::account_cache::{TableKind, advance_table};
use super::account_jobs::respond_with_cut;
use super::apply_jobs::ReplicaState;
use super::backlog::{Backlog, BacklogQueue, STEP_BYTES, apply_record};
use super::cut_pacing::SnapshotPacer;
use super::cuts::{CutRetention, needs_early_encoding};
use super::failure::{FailureHistory, TickFailure};
use super::frames::FrameRouter;
use super::leadership::Leadership;
use super::lease::{EventHistory, ReplicaParts, ValidationJob};
use super::retention_budget::RetentionBudget;
use super::snapshot_jobs::{SnapshotJobs, SnapshotUse};
use super::state_jobs::StateJobs;
use super::takeover::{TakeoverBudget, is_large_region};
use super::tick_outcomes::TickOutcomes;
use super::writer::{RegionWriter, build_ledger_config};
use crate::config::NodeRole;
use crate::context::Context;
use crate::error::FatalError;
use crate::event::{CommitOutcome, HostEventKind};
use crate::message::{
    AnyRegionRequest, RegionPeerRequest, RegionRequest, RegionResponse, RequestError, Response,
    get_group_id,
};
use crate::request::ReplyTo;

/// A tick is expected to commit within this time after it is due.
const COMMIT_DELAY_MARGIN: Duration = Duration::from_millis(50);

/// A leader whose frame waits for a job has a timeout in the past, which is postponed by this much.
const BLOCKED_RETRY_DELAY: Duration = Duration::from_millis(8);

/// The cost of applying a byte of a record, if that holds small commands.
const APPLY_COST_PER_BYTE: usize = 4;

/// An input that is handled in the order of the log.
pub(super) enum OrderedInput {
    Event(GroupEvent),
    Request(ReplyTo, AnyRegionRequest),
}

/// The state of the node that applies to all its replicas.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct NodeCondition {
    pub is_world_running: bool,
    pub is_shutting_down: bool,
    /// Whether a tick has exceeded its timeout and has not returned.
    pub has_hung_tick: bool,
}

/// The queues and budgets that the replicas of a node share.
#[derive(Default)]
pub(super) struct SharedResources {
    pub retention_budget: RetentionBudget,
    pub backlogs: BacklogQueue,
    /// The regions whose backlog the next apply job takes.
    pub apply_job_regions: Vec<RegionId>,
    /// The same for the next commit job.
    pub commit_job_regions: Vec<RegionId>,
    pub frame_router: FrameRouter,
    pub cut_retention: CutRetention,
    pub snapshot_jobs: SnapshotJobs,
    pub state_jobs: StateJobs,
    pub validation_jobs: VecDeque<ValidationJob>,
    snapshot_pacer: SnapshotPacer,
    takeover_budget: TakeoverBudget,
}

pub(super) struct Replica {
    pub state: ReplicaState,
    backlog: Backlog,
    /// Whether the region is in [`SharedResources::apply_job_regions`] or in `commit_job_regions`.
    awaits_apply_job: bool,
    /// When the records that wait for a commit job are applied without it.
    commit_job_deadline: Option<Duration>,
    /// The commits that a leader handles in a later slice, as if it had learned of them later. Every
    /// other event, and every request without commands, is handled after them.
    pub postponed_commits: VecDeque<(LogId, Bytes)>,
    job: Option<Box<RunningJob>>,
    /// Whether a job must apply the whole backlog before the replica takes another [`OrderedInput`].
    pub is_blocked: bool,
    /// The inputs that have arrived since it became blocked. They follow `postponed_commits`.
    pub waiting_inputs: VecDeque<OrderedInput>,
    /// The requests and the confirmations that wait for commit jobs, each with the log index that it needs.
    pub waiting_reads: VecDeque<(u64, OrderedInput)>,
    /// Whether the state is about to be replaced or removed, so that no job may start.
    is_discarded: bool,
    /// The term in which Raft lets this replica propose. `leadership` follows once it may act.
    pub elected_term: Option<u64>,
    pub leadership: Option<Box<Leadership>>,
    /// The cut epoch at which this replica last stopped leading.
    last_led_epoch: Option<u64>,
    /// Whether the records that are being applied must retain the snapshot of a marker.
    is_primary_copy: bool,
    pub tick_outcomes: TickOutcomes,
    pub failures: FailureHistory,
    event_history: EventHistory,
    /// When the sweep of the committed accounts continues, if one is in progress.
    sweep_time: Option<Duration>,
    is_host_ready: bool,
    /// The readiness that elections currently assume.
    is_electable: bool,
}

impl Replica {
    pub fn new(context: &Context, state: RegionState, failures: FailureHistory) -> Self {
        let is_host_ready = !context.config.requires_region_ready;
        Self {
            event_history: EventHistory::new(&state),
            state: ReplicaState::new(state),
            backlog: Backlog::default(),
            awaits_apply_job: false,
            commit_job_deadline: None,
            postponed_commits: VecDeque::new(),
            job: None,
            is_blocked: false,
            waiting_inputs: VecDeque::new(),
            waiting_reads: VecDeque::new(),
            is_discarded: false,
            elected_term: None,
            leadership: None,
            last_led_epoch: None,
            is_primary_copy: false,
            tick_outcomes: TickOutcomes::default(),
            failures,
            sweep_time: None,
            is_host_ready,
            is_electable: is_host_ready,
        }
    }

    /// Handles every committed record, of leaders and followers alike. Responses wait for an idle
    /// period only if the node `is_busy`.
    pub fn handle_commit(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
        (id, record): (LogId, Bytes),
        is_busy: bool,
    ) -> Result<(), FatalError> {
        let record_bytes = record.len();
        self.prepare_link_change(context, shared)?;
        context
            .slices
            .charge_cost(self.get_next_apply_cost(context, shared));
        let is_delegated = self.delegates_next_commit(context, shared);
        self.tick_outcomes.resolve_up_to(context, id);
        if let Some(leases) =
            (self.leadership.as_mut()).and_then(|leadership| leadership.leases.as_mut())
        {
            leases.handle_commit(id.index, &record);
        }
        (self.backlog).push_record(&mut shared.backlogs, id.index, record);
        let commit_queue =
            (self.leadership.as_mut()).map(|leadership| &mut leadership.server.commit_queue);
        let may_defer =
            match commit_queue.and_then(|queue| Some((queue.is_deferrable(id.index)?, queue))) {
                Some((true, _)) => {
                    !(self.leadership.as_deref()).is_some_and(Leadership::has_change_readers)
                }
                Some((false, queue)) => {
                    queue.await_apply();
                    if !is_delegated {
                        return self.apply_backlog(context, shared);
                    }
                    (self.backlog).cancel_apply(&mut shared.backlogs, self.state.get_id());
                    return match self.state.is_lent_for_commits() {
                        true => Ok(()),
                        false => self.end_loan(context, shared),
                    };
                }
                None => self.elected_term.is_none(),
            };
        let has_responses = self.release_tick(context, id.index);
        if !may_defer || (has_responses && !is_busy) {
            return self.apply_backlog(context, shared);
        }
        if !self.state.has_loan() && self.delegate_backlog(context, shared) {
            // A leader whose jobs are too slow commits more slowly, which throttles its ticks.
            self.is_blocked =
                has_responses || (self.leadership.is_some() && shared.backlogs.is_full());
            return Ok(());
        }
        let region = self.state.get_id();
        let has_apply_job = !has_responses && self.request_apply_job(context, shared);
        if !has_apply_job {
            (self.backlog).schedule_apply(context, &mut shared.backlogs, region, has_responses);
        }
        // A leader recalls its state in every tick, so its jobs may never catch up.
        let relies_on_jobs =
            has_apply_job && self.leadership.is_none() && !self.backlog.exceeds_apply_job_lag();
        if shared.backlogs.is_full() {
            self.apply_backlog_part(context, shared, STEP_BYTES.max(2 * record_bytes))?;
        } else if self.backlog.needs_slices() && !relies_on_jobs {
            context.slices.postpone_apply(region);
        }
        Ok(())
    }

    /// Releases the record at `index` if this leader has proposed it. Returns whether it has responses.
    fn release_tick(&mut self, context: &mut Context, index: u64) -> bool {
        self.leadership.as_mut().is_some_and(|leadership| {
            (leadership.server.commit_queue.pop_committed(index))
                .is_some_and(|tick| leadership.server.release_tick(context, &self.state, tick))
        })
    }

    /// Applies as much of a large backlog as the slice allows. Returns whether it needs another one.
    pub fn apply_backlog_slice(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
    ) -> Result<bool, FatalError> {
        if self.has_delegated_commits() {
            return Ok(false);
        }
        if self.backlog.needs_slices() {
            let max_bytes = context.slices.get_budget().div_ceil(APPLY_COST_PER_BYTE);
            let byte_count = self.apply_backlog_part(context, shared, max_bytes)?;
            context.slices.charge_cost(byte_count * APPLY_COST_PER_BYTE);
        }
        Ok(self.backlog.needs_slices() && self.job.is_none())
    }

    /// Applies the committed records, and sends the responses that waited for them. If a job applies
    /// them, the replica is blocked instead.
    pub fn apply_backlog(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
    ) -> Result<(), FatalError> {
        self.apply_backlog_part(context, shared, usize::MAX)?;
        self.is_blocked = !self.backlog.get_records().is_empty();
        Ok(())
    }

    /// Like [`apply_backlog`](Self::apply_backlog), until the records reach `max_bytes`. Returns their size.
    pub fn apply_backlog_part(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
        max_bytes: usize,
    ) -> Result<usize, FatalError> {
        self.end_loan(context, shared)?;
        if self.delegate_backlog(context, shared) {
            return Ok(0);
        }
        // A leader's responses need the whole backlog, which holds no commands.
        let max_bytes = if self.leadership.is_some() {
            usize::MAX
        } else {
            max_bytes
        };
        self.configure_state();
        let (queue, state) = (&mut shared.backlogs, &mut *self.state);
        let byte_count =
            (self.backlog).apply_records(queue, state, max_bytes, |state, applied| {
                let cuts = (
                    &mut shared.cut_retention,
                    &mut shared.snapshot_jobs,
                    self.is_primary_copy,
                );
                handle_applied(
                    context,
                    cuts,
                    (self.leadership.as_deref_mut(), &mut self.event_history),
                    state,
                    &applied,
                );
            })?;
        self.send_released_responses(context);
        Ok(byte_count)
    }

    /// Sets what the next records retain.
    fn configure_state(&mut self) {
        // A follower's snapshot only lets an export survive a failover. A former leader may have proposed
        // the next marker, however, and its successor applied that as a follower.
        self.is_primary_copy =
            self.elected_term.is_some() || self.last_led_epoch == Some(self.state.get_epoch());
        let omits_snapshots = !self.is_primary_copy && is_large_region(&self.state);
        self.state.set_omits_cut_snapshots(omits_snapshots);
    }

    /// Releases the leader's records that have waited for the state. It sends their responses, and
    /// those of the deferred records, unless the state lacks one of the latter.
    fn send_released_responses(&mut self, context: &mut Context) {
        let Some(Leadership { server, .. }) = self.leadership.as_deref_mut() else {
            return;
        };
        let mut has_deferred_records = !self.backlog.get_records().is_empty();
        while let Some(tick) = (server.commit_queue).pop_applied(self.state.get_applied_index()) {
            server.release_tick(context, &self.state, tick);
            // No record is deferred behind one that waits for the state.
            has_deferred_records = false;
        }
        if !has_deferred_records {
            server.send_released_responses(context, &self.state);
        }
    }

    /// Returns the state with every committed record, or `None` if one of them is invalid.
    pub fn get_current_state(&self) -> Option<Cow<'_, RegionState>> {
        // An apply job may have applied a prefix of the backlog.
        let applied_index = self.state.get_applied_index();
        let backlog = (self.backlog.get_records().iter())
            .map(|(index, data)| (*index, data))
            .filter(|&(index, _)| index > applied_index);
        let postponed = (self.postponed_commits.iter()).map(|(id, data)| (id.index, data));
        let waiting = self.waiting_inputs.iter().filter_map(|input| match input {
            OrderedInput::Event(GroupEvent::Committed { id, data, .. }) => Some((id.index, data)),
            _ => None,
        });
        let mut state = Cow::Borrowed(&*self.state);
        for (index, record) in backlog.chain(postponed).chain(waiting) {
            apply_record(state.to_mut(), index, record).ok()?;
        }
        Some(state)
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) {
        let region = self.state.get_id();
        if let AnyRegionRequest::Peer(RegionPeerRequest::ReadInitialCut) = request {
            // Any committed state satisfies this request, and no border has been replaced yet.
            let report = self.state.capture_cut_report();
            return respond_with_cut(context, report, (reply_to, Vec::new()));
        }
        if let AnyRegionRequest::Peer(RegionPeerRequest::ListAccounts(list)) = request
            && list.is_initial
            && !context.routes.get_view().is_running()
        {
            let response =
                RegionResponse::KnownAccounts(list.read_page(&self.state), self.state.get_marker());
            return context.respond(reply_to, Ok(Response::Region(response)));
        }
        // The origin's view has each quantity of a read, so the region will add a missing one.
        let lacks_quantity = matches!(&request, AnyRegionRequest::Public(read)
            if read.find_unknown_quantity(self.state.get_quantities().len()).is_some());
        let is_served = request.is_served_in(self.state.get_phase()) && !lacks_quantity;
        // This node lacks the snapshot, which only a leader can report as final.
        if let Some((epoch, _)) = request.get_snapshot_range()
            && is_served
            && self.leadership.is_some()
        {
            return context.respond(reply_to, Err(RequestError::CutEvicted { region, epoch }));
        }
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_served) else {
            return context.redirect_origin(reply_to, get_group_id(region));
        };
        if let AnyRegionRequest::Public(RegionRequest::Keyed(key, change)) = &request
            && matches!(**change, RegionRequest::ResumeTicks)
            && self.state.is_new_key(*key)
        {
            self.failures.clear_failures(context, region);
            leadership.set_pause_deadline(context, None);
        }
        leadership.handle_request(context, &self.state, reply_to, request);
    }

    pub fn record_tick_failure(&mut self, context: &mut Context, tick: u64, failure: TickFailure) {
        let deadline = (self.failures).record_failure(context, self.state.get_id(), tick, failure);
        if let Some((deadline, leadership)) = deadline.zip(self.leadership.as_mut()) {
            leadership.set_pause_deadline(context, Some(deadline));
        }
    }

    pub fn get_writer_mut(&mut self) -> Option<&mut RegionWriter> {
        self.leadership.as_mut()?.writer.as_mut()
    }

    pub fn set_host_ready(&mut self, is_ready: bool) {
        if std::mem::replace(&mut self.is_host_ready, is_ready) && !is_ready {
            self.request_handover(None);
        }
    }

    pub fn request_handover(&mut self, successor: Option<NodeId>) {
        if let Some(leadership) = &mut self.leadership {
            leadership.server.handover.request(successor);
        }
    }

    /// Prepares for the loss of the log, after which the outcome of a tick cannot be learned.
    pub fn discard_history(&mut self, context: &mut Context) {
        self.end_leadership(context);
        (self.tick_outcomes).resolve_all(context, CommitOutcome::Unknown);
    }

    pub fn end_leadership(&mut self, context: &mut Context) {
        if self.elected_term.take().is_some() {
            self.last_led_epoch = Some(self.state.get_epoch());
        }
        self.forget_term();
        self.redirect_waiting_reads(context);
        self.release_from_host(context);
        if let Some(leadership) = self.leadership.take() {
            leadership.redirect_requests(context);
            self.failures.send_history(context, self.state.get_id());
        }
    }

    /// Makes both tables use `accounts`, which result from the committed one, and starts their sweeps.
    pub fn adopt_packed_accounts(
        &mut self,
        context: &mut Context,
        accounts: Arc<PackedAccounts>,
        evicts_accounts: bool,
    ) {
        let mut evicted = EvictedAccounts::default();
        (self.state.get_account_pager()).adopt_packed(&accounts, evicts_accounts, &mut evicted);
        self.sweep_accounts(context, evicted);
        if let Some(writer) = self.get_writer_mut() {
            (writer.writes.state_gate).set_packed_accounts(accounts, evicts_accounts);
        } else if let Some(leases) =
            (self.leadership.as_mut()).and_then(|leadership| leadership.leases.as_mut())
        {
            leases.set_packed_accounts(accounts, evicts_accounts);
        }
    }

    fn sweep_accounts(&mut self, context: &mut Context, evicted: EvictedAccounts) {
        let key = (self.state.get_id(), TableKind::Committed);
        self.sweep_time = advance_table(
            context.get_writer_resources(),
            key,
            self.state.get_account_pager(),
            evicted,
        );
    }

    /// Does everything that is due, and returns the time at which more will be.
    pub fn advance(
        &mut self,
        context: &mut Context,
        condition: NodeCondition,
        shared: &mut SharedResources,
    ) -> Result<Option<Duration>, FatalError> {
        if self
            .sweep_time
            .is_some_and(|time| time <= context.now.monotonic)
        {
            self.sweep_accounts(context, EvictedAccounts::default());
        }
        self.recall_late_commit_job(context, shared)?;
        self.resume_reads(context);
        let timeout = self.advance_leadership(context, condition, shared)?;
        self.request_commit_job(context, shared);
        let timeouts = [timeout, self.sweep_time, self.commit_job_deadline];
        Ok(timeouts.into_iter().flatten().min())
    }

    fn advance_leadership(
        &mut self,
        context: &mut Context,
        condition: NodeCondition,
        shared: &mut SharedResources,
    ) -> Result<Option<Duration>, FatalError> {
        let now = context.now.monotonic;
        self.advance_leases(context, shared);
        if self
            .leadership
            .as_deref()
            .is_none_or(Leadership::needs_writer)
            && let Some(term) = self.elected_term
            && condition.is_world_running
            && context.is_replicated(get_group_id(self.state.get_id()))
        {
            if self.state.get_lease().is_some() {
                self.begin_leadership(context, condition, None, term);
            } else if !self.delegate_takeover(context, shared) {
                if let Err(retry_time) = shared.takeover_budget.charge_region(now, &self.state) {
                    return Ok(Some(retry_time));
                }
                let leader = RegionLeader::new(&self.state, build_ledger_config(&context.config));
                self.begin_leadership(context, condition, Some(leader.into()), term);
            }
            self.advance_leases(context, shared);
        }
        self.update_host(context, condition);
        self.update_electability(context, condition);
        if let Some(leadership) = &mut self.leadership {
            leadership.advance(context, &self.state, &mut shared.snapshot_pacer);
        } else {
            self.failures.query_leader(context, self.state.get_id());
        }
        let awaits_job = self.is_blocked || self.has_delegated_commits();
        while let Some(leadership) = &mut self.leadership
            && !self.state.is_lent_for_commits()
            && (leadership.server.parcel_gate).poll_open(context, &self.state)
        {
            let (term, exchange) = (leadership.server.term, &mut leadership.server.exchange);
            (shared.frame_router).transmit_frames(context, term, exchange, &self.state);
            if awaits_job || self.is_blocked || !exchange.needs_current_state(&self.state) {
                break;
            }
            self.apply_backlog(context, shared)?;
        }
        self.update_host(context, condition);
        Ok(self.leadership.as_ref().and_then(|leadership| {
            let probation_end_time =
                (self.failures.get_probation_end_time()).filter(|&time| time > now);
            (leadership
                .get_next_timeout(now)
                .into_iter()
                .chain(probation_end_time))
            .min()
            .map(
                |time| match (awaits_job || self.is_blocked) && time <= now {
                    true => now + BLOCKED_RETRY_DELAY,
                    false => time,
                },
            )
        }))
    }

    /// Returns whether the commit of the next tick is expected to advance the replica before `time`.
    pub fn expects_commit_before(&self, time: Duration) -> bool {
        (self.leadership.as_ref())
            .and_then(|leadership| leadership.get_next_tick_time())
            .is_some_and(|tick_time| tick_time + COMMIT_DELAY_MARGIN < time)
    }

    pub fn prefetch_contents(&self) {
        self.backlog.prefetch_end();
        self.leadership.as_deref().map(prefetch_struct);
    }

    fn advance_leases(&mut self, context: &mut Context, shared: &mut SharedResources) {
        if let Some(Leadership {
            writer,
            server,
            leases: Some(leases),
        }) = self.leadership.as_deref_mut()
        {
            let parts = ReplicaParts {
                state: &self.state,
                backlog: self.backlog.get_records(),
                events: &self.event_history,
                failures: &mut self.failures,
                snapshot_jobs: &mut shared.snapshot_jobs,
                validation_jobs: &mut shared.validation_jobs,
            };
            leases.advance(context, server, writer, parts);
        }
    }

    /// Creates the leadership of `term` unless it exists, and its local writer if there is a `leader`.
    fn begin_leadership(
        &mut self,
        context: &mut Context,
        condition: NodeCondition,
        leader: Option<Box<RegionLeader>>,
        term: u64,
    ) {
        let is_new = self.leadership.is_none();
        let leadership = (self.leadership)
            .get_or_insert_with(|| Leadership::new(context, &self.state, term).into());
        if let Some(leader) = leader {
            leadership.start_writer(context, &self.state, leader);
        }
        if !is_new {
            return;
        }
        // The whole log is applied, so a tick that has not been seen is not in it.
        (self.tick_outcomes).resolve_all(context, CommitOutcome::Discarded);
        let pause_deadline = match context.config.role {
            NodeRole::Embedded => self.failures.inherit_failures(context, &self.state, term),
            NodeRole::Storage => self.failures.continue_history(context, &self.state, term),
        };
        leadership.set_pause_deadline(context, pause_deadline);
        if condition.is_shutting_down {
            leadership.server.handover.request(None);
        }
    }

    /// Tells this node's own host whether it must tick the region, and at which rate.
    fn update_host(&mut self, context: &mut Context, condition: NodeCondition) {
        let leadership = self.leadership.as_deref_mut();
        let Some(Leadership {
            writer: Some(writer),
            server,
            ..
        }) = leadership.filter(|_| context.config.role == NodeRole::Embedded)
        else {
            return;
        };
        let schedule = &mut writer.schedule;
        (schedule.pause_deadline).take_if(|deadline| *deadline <= context.now.monotonic);
        let Some(leader) = &writer.leader else {
            return;
        };
        let may_tick = self.is_host_ready
            && leader.get_phase() == RegionPhase::Active
            && !condition.is_shutting_down
            && !server.handover.is_active()
            && schedule.pause_deadline.is_none();
        if !may_tick {
            return self.release_from_host(context);
        }
        let (term, tick, tick_rate) = (server.term, leader.get_tick(), leader.get_tick_rate());
        if schedule.tick_rate.is_some() && !self.state.is_lent_for_commits() {
            (self.failures).advance_probation(context, &self.state, tick);
        }
        let event = match schedule.tick_rate.replace(tick_rate) {
            None => {
                self.failures.record_attempt(context, &self.state, tick + 1);
                HostEventKind::RegionAcquired {
                    term,
                    tick,
                    tick_rate,
                }
            }
            Some(rate) if rate != tick_rate => HostEventKind::TickRateChanged { tick_rate },
            Some(_) => return,
        };
        context.emit_event(self.state.get_id(), event);
    }

    fn release_from_host(&mut self, context: &mut Context) {
        if let Some(writer) = self.get_writer_mut()
            && writer.schedule.tick_rate.take().is_some()
        {
            writer.schedule.next_tick_time = None;
            if writer.leader.is_some() {
                self.failures.retract_attempt(context, &self.state);
            }
            context.emit_event(self.state.get_id(), HostEventKind::RegionReleased);
        }
    }

    /// Steers elections away from a host that cannot tick. Replication moves the leadership of an
    /// unelectable replica at once, so a planned handover first gets to log the deferred flow.
    fn update_electability(&mut self, context: &mut Context, condition: NodeCondition) {
        let has_open_tick = self
            .get_writer_mut()
            .is_some_and(|writer| writer.leader.is_none());
        let is_available = self.is_host_ready && !condition.is_shutting_down;
        let is_electable = match condition.has_hung_tick {
            true => self.is_electable && has_open_tick,
            false => is_available || has_open_tick,
        };
        self.set_electable(context, is_electable);
    }

    pub fn set_electable(&mut self, context: &mut Context, is_electable: bool) {
        if std::mem::replace(&mut self.is_electable, is_electable) != is_electable {
            context
                .replication
                .set_host_ready(get_group_id(self.state.get_id()), is_electable);
        }
    }
}

/// Acts on the contents of a record that `state` has applied.
fn handle_applied(
    context: &mut Context,
    (cut_retention, snapshot_jobs, is_primary_copy): (&mut CutRetention, &mut SnapshotJobs, bool),
    (leadership, event_history): (Option<&mut Leadership>, &mut EventHistory),
    state: &mut RegionState,
    applied: &AppliedRecord,
) {
    let key = (state.get_id(), TableKind::Committed);
    (context.account_cache).record_table(&context.config, key, state.get_accounts());
    context.segment_jobs.add_segments(&applied.new_segments);
    if applied.marker.is_some() {
        (state.list_cut_reports()).for_each(|report| context.account_jobs.recount_cut(report));
    }
    if let Some(marker) = applied.marker.filter(|marker| marker.retains_state) {
        let now = context.now.monotonic;
        cut_retention.track_snapshot(now, state, marker.epoch, is_primary_copy);
        if needs_early_encoding(state)
            && let Some(snapshot) = cut_retention.find_snapshot(key.0, Some(state), marker.epoch)
        {
            snapshot_jobs.start_job(context, snapshot, SnapshotUse::Retention);
        }
    }
    let has_events = context.config.role == NodeRole::Storage && event_history.add_record(applied);
    if let Some(leadership) = leadership {
        leadership.handle_applied(context, state, applied);
        if let Some(leases) = leadership.leases.as_mut().filter(|_| has_events) {
            leases.report_commits(context, &leadership.server, (state, event_history));
        }
    }
}
