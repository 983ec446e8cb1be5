//! Decides which remote host writes a region's records, and changes the holder.
//!
//! Invariant: a region has one writer at a time. The previous one has stopped before a lease event is
//! proposed, and the next one starts from the committed state once that event is applied.
//! `journal/remote-hosts.md` has the transitions.

mod event_history;
mod follower;
mod forwarded_writes;
mod holder;
mod validation;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{HostId, PackedAccounts, RegionPhase, RegionState, StepAction};

pub(super) use self::event_history::EventHistory;
use self::follower::Follower;
use self::holder::{EndCause, Holder, HolderOutcome};
pub(super) use self::validation::ValidationJob;
use super::apply_jobs::ReplicaState;
use super::failure::{FailureHistory, TickFailure};
use super::local_context::LocalContext;
use super::server::RegionServer;
use super::snapshot_jobs::SnapshotJobs;
use super::write_queue::WriteQueue;
use super::writer::RegionWriter;
use super::writer_context::{OutgoingRecord, Urgency};
use crate::context::Context;
use crate::host_sessions::SessionId;
use crate::message::host::{
    HolderMessage, LeaderMessage, OfferRank, RegionOffer, StorageMessage, WriterNotice,
    WriterStatus,
};
use crate::message::{AnyRegionRequest, RegionPeerRequest, RequestError, get_group_id};
use crate::request::ReplyTo;

/// After a lease has ended, writes wait this long for a successor before the local writer takes them.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(50);
/// The first offer for a region without a host waits this long for that of its primary.
const PRIMARY_TIMEOUT: Duration = Duration::from_millis(200);
/// A host that has failed with a region gets no new grant of it for this long.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The local writer stays this long after a topology step, because the next one may follow.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The standby of a region with a snapshot of this size follows its log.
const MIN_FOLLOWED_BYTES: usize = 1 << 20;
const SIZE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The parts of a replica that a [`LeaseManager`] uses.
pub(super) struct ReplicaParts<'a> {
    pub state: &'a ReplicaState,
    /// The committed records that `state` may lack.
    pub backlog: &'a [(u64, Bytes)],
    pub events: &'a EventHistory,
    pub failures: &'a mut FailureHistory,
    pub snapshot_jobs: &'a mut SnapshotJobs,
    pub validation_jobs: &'a mut VecDeque<ValidationJob>,
}

/// The part of a storage leader that leases its region to remote hosts.
pub(super) struct LeaseManager {
    /// The writes that wait while there is no local writer.
    queue: WriteQueue,
    /// The writes that only the local writer may execute. They make the leader recall the lease.
    local_writes: Vec<(ReplyTo, AnyRegionRequest)>,
    /// The lease of the committed state.
    holder: Option<Box<Holder>>,
    /// Whether a lease event has been proposed and not applied.
    is_changing: bool,
    /// Whether that proposal has failed, so that the leader is stepping down.
    has_failed_proposal: bool,
    /// Until when an ended lease waits for a successor.
    successor_deadline: Duration,
    follower: Option<Follower>,
    /// Whether the region is large enough for a standby to follow it, and when that is measured again.
    is_large: bool,
    size_check_time: Duration,
    /// From when a host other than the primary is chosen; `None` while no host offers the region.
    standby_time: Option<Duration>,
    /// The host that has failed last, and when it may be chosen again.
    failed_host: Option<(HostId, Duration)>,
    /// No lease is granted before this time.
    grant_time: Duration,
    /// The origins of the unanswered writes that need the local writer.
    step_origins: Vec<ReplyTo>,
    pub pause_deadline: Option<Duration>,
    /// A copy of the failure history's, for the status.
    pub host_crash_count: u32,
    /// The epoch and the last sequence of the latest lease that has ended in this term.
    ended_lease: Option<(u64, u64)>,
    next_timeout: Option<Duration>,
}

/// The step that closes a border is repeated until that is drained. A recall for each repetition would
/// discard the link input that drains it.
fn needs_local_writer(state: &RegionState, request: &AnyRegionRequest) -> bool {
    match request {
        AnyRegionRequest::Peer(RegionPeerRequest::ExecuteStep(step)) => {
            !(matches!(step.action, StepAction::SetClosed { .. })
                && state.has_executed_step(step.position))
        }
        AnyRegionRequest::Peer(RegionPeerRequest::ConfirmRecovery(_)) => true,
        _ => false,
    }
}

impl LeaseManager {
    /// `state` must include the whole log.
    pub fn new(context: &mut Context, state: &RegionState) -> Self {
        Self {
            queue: WriteQueue::new(state.get_id()),
            local_writes: Vec::new(),
            holder: (state.get_lease()).map(|lease| Holder::new(context, state, lease).into()),
            is_changing: false,
            has_failed_proposal: false,
            successor_deadline: Duration::ZERO,
            follower: None,
            is_large: false,
            size_check_time: Duration::ZERO,
            standby_time: Some(Duration::ZERO),
            failed_host: None,
            grant_time: Duration::ZERO,
            step_origins: Vec::new(),
            pause_deadline: None,
            host_crash_count: 0,
            ended_lease: None,
            next_timeout: None,
        }
    }

    /// Returns whether the log has no lease, so that the leader must write the records itself.
    pub fn is_vacant(&self) -> bool {
        self.holder.is_none() && !self.is_changing
    }

    pub fn get_holder(&self) -> Option<HostId> {
        Some(
            self.holder
                .as_ref()
                .filter(|holder| !holder.has_ended())?
                .host,
        )
    }

    /// Postpones the next grant until `request` is answered, if it needs the local writer. It may wait there
    /// for the registry, and would start anew after each grant.
    pub fn observe_write(
        &mut self,
        state: &RegionState,
        reply_to: ReplyTo,
        request: &AnyRegionRequest,
    ) {
        if needs_local_writer(state, request) && !self.step_origins.contains(&reply_to) {
            self.step_origins.push(reply_to);
        }
    }

    /// Queues an [observed](Self::observe_write) write while there is no local writer.
    pub fn push_write(
        &mut self,
        context: &mut LocalContext,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) -> Result<(), RequestError> {
        if self.step_origins.contains(&reply_to) {
            self.local_writes.push((reply_to, request));
            return Ok(());
        }
        self.queue.push(context, reply_to, request)
    }

    /// Removes the queued writes, for a new local writer.
    pub fn take_writes(&mut self, context: &mut LocalContext) -> Vec<(ReplyTo, AnyRegionRequest)> {
        let writes = std::iter::from_fn(|| self.queue.pop(context, true));
        writes
            .chain(std::mem::take(&mut self.local_writes))
            .collect()
    }

    pub fn send_notice(
        &mut self,
        context: &mut Context,
        server: &RegionServer,
        notice: WriterNotice,
    ) {
        if let Some(holder) = &mut self.holder {
            holder.send_notice(context, server, notice);
        }
    }

    /// Queues a host's `message` for the next [`advance`](Self::advance). Returns false if it is stale.
    pub fn push_message(&mut self, session: SessionId, epoch: u64, message: HolderMessage) -> bool {
        (self.holder.as_mut()).is_some_and(|holder| holder.push_message(session, epoch, message))
    }

    /// See [`Follower::handle_progress`].
    pub fn handle_follower_progress(
        &mut self,
        now: Duration,
        follow_id: u64,
        byte_count: Option<u64>,
    ) {
        if let Some(follower) = &mut self.follower {
            follower.handle_progress(now, follow_id, byte_count);
        }
    }

    /// Takes each committed record, in order.
    pub fn handle_commit(&mut self, index: u64, record: &Bytes) {
        if let Some(follower) = &mut self.follower {
            follower.push_record(index, record.clone());
        }
    }

    pub fn report_commits(
        &mut self,
        context: &mut Context,
        server: &RegionServer,
        committed: (&RegionState, &EventHistory),
    ) {
        let record_count = server.commit_queue.count_records();
        if let Some(holder) = &mut self.holder {
            let uncommitted_count = record_count.saturating_sub(self.is_changing.into());
            holder.report_commits(context, server, committed, uncommitted_count);
        }
    }

    /// Does what is due. It stops the local `writer` in order to grant a lease.
    pub fn advance(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        writer: &mut Option<RegionWriter>,
        mut parts: ReplicaParts,
    ) {
        let now = context.now.monotonic;
        self.next_timeout = None;
        self.pause_deadline.take_if(|deadline| *deadline <= now);
        self.queue.overload_meter.expire_overload(now);
        if !self.step_origins.is_empty() {
            (self.step_origins)
                .retain(|&reply_to| context.inbound_requests.is_in_progress(reply_to));
            self.grant_time = now + STEP_INTERVAL;
        }
        if self.is_changing && server.commit_queue.count_records() == 0 {
            self.finish_change(context, server, &mut parts);
        }
        self.revoke_ended_leases(context, parts.state);
        // A leader that hands its group over, or has lost it, proposes nothing.
        let group = get_group_id(server.region);
        if server.handover.is_active() || !context.replication.is_leader(group) {
            if let Some(holder) = &mut self.holder {
                holder.suspend_lease(context, server);
            }
        } else if !self.is_changing {
            self.handle_holder(context, server, &mut parts);
            self.plan_change(context, server, writer, &mut parts);
        }
        self.host_crash_count = parts.failures.count_host_crashes();
        self.report_commits(context, server, (parts.state, parts.events));
        if let Some(holder) = &mut self.holder {
            parts
                .validation_jobs
                .extend(holder.validation.new_job.take());
            let timeout = holder.forward_input(context, server, parts.state, &mut self.queue);
            let sweep_time = holder
                .validation
                .sweep_accounts(context.get_writer_resources());
            self.schedule_advance(timeout);
            self.schedule_advance(sweep_time);
        }
    }

    pub fn set_packed_accounts(&mut self, accounts: Arc<PackedAccounts>, evicts_accounts: bool) {
        if let Some(holder) = &mut self.holder {
            holder.validation.packed_accounts = Some((accounts, evicts_accounts));
        }
    }

    fn schedule_advance(&mut self, time: Option<Duration>) {
        self.next_timeout = self.next_timeout.into_iter().chain(time).min();
    }

    /// Returns whether `time` has come, and schedules it otherwise.
    fn is_due(&mut self, now: Duration, time: Duration) -> bool {
        self.schedule_advance((now < time).then_some(time));
        now >= time
    }

    fn handle_holder(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        parts: &mut ReplicaParts,
    ) {
        let Some(holder) = self.holder.as_mut().filter(|holder| !holder.has_ended()) else {
            return;
        };
        let (now, region, failures) = (context.now.monotonic, server.region, &mut *parts.failures);
        while let Some(outcome) = holder.poll_outcome(context, server, (parts.state, parts.events))
        {
            let HolderOutcome::Ended(cause) = outcome else {
                if self.pause_deadline.is_none() {
                    self.pause_deadline = failures.record_failure(
                        context,
                        region,
                        holder.tick + 1,
                        TickFailure::Panic,
                    );
                }
                continue;
            };
            holder.end_lease(context, server);
            let pause_deadline = record_lease_end(context, failures, parts.state, holder, &cause);
            self.pause_deadline = self.pause_deadline.max(pause_deadline);
            // A new term's first writer is local, because it may have to skip the numbers of lost commits.
            self.successor_deadline = match holder.is_confirmed {
                true => now + SUCCESSOR_TIMEOUT,
                false => Duration::ZERO,
            };
            if !matches!(
                cause,
                EndCause::Released { was_recalled: true } | EndCause::Unresumable
            ) {
                self.failed_host = Some((holder.host, now + RETRY_DELAY));
            }
            return;
        }
        if holder.is_active() {
            failures.advance_probation(context, parts.state, holder.tick);
        }
    }

    /// Prepares the best host, and recalls or replaces the present writer if that is due.
    fn plan_change(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        writer: &mut Option<RegionWriter>,
        parts: &mut ReplicaParts,
    ) {
        let now = context.now.monotonic;
        let phase = match writer.as_ref().and_then(|writer| writer.leader.as_ref()) {
            Some(leader) => leader.get_phase(),
            None => parts.state.get_phase(),
        };
        let may_tick = phase == RegionPhase::Active && self.pause_deadline.is_none();
        let holder_rank = self.get_holder().map(|host| {
            let offer = context.host_sessions.find_offer(host, server.region);
            offer.map_or(OfferRank::NotReady, |offer| offer.rank)
        });
        let candidate = (self.select_candidate(context, server, holder_rank)).filter(|_| may_tick);
        let is_successor =
            candidate.is_some_and(|(_, rank)| holder_rank.is_none_or(|held| rank < held));
        let candidate = candidate.filter(|_| is_successor || self.is_large(now, parts.state));
        self.advance_follower(
            context,
            server,
            parts,
            candidate.map(|entry| entry.0),
            is_successor,
        );
        let successor = (self.follower.as_ref())
            .filter(|follower| {
                is_successor && follower.is_prepared() && self.local_writes.is_empty()
            })
            .map(|follower| follower.host);
        match &mut self.holder {
            Some(holder) if !holder.has_ended() => {
                let is_unfit = holder_rank == Some(OfferRank::NotReady) || !may_tick;
                if successor.is_some() || is_unfit || !self.local_writes.is_empty() {
                    holder.recall_lease(context, server);
                }
            }
            Some(holder) => {
                let successor = successor.filter(|_| holder.is_confirmed);
                let has_candidate = self.follower.is_some() && self.local_writes.is_empty();
                if successor.is_some()
                    || !has_candidate
                    || self.is_due(now, self.successor_deadline)
                {
                    self.propose_holder(context, server, parts.state, successor);
                }
            }
            None => {
                if successor.is_some()
                    && self.is_due(now, self.grant_time)
                    && let Some(mut local_writer) = writer.take()
                {
                    local_writer.append_checkpoint(&mut LocalContext::new(
                        context,
                        server,
                        parts.state,
                    ));
                    for reply_to in local_writer.into_origins(context.get_writer_resources()) {
                        context.redirect_origin(reply_to, get_group_id(server.region));
                    }
                    self.propose_holder(context, server, parts.state, successor);
                }
            }
        }
    }

    /// Returns the best host besides the holder, whose rank is `holder_rank`.
    fn select_candidate(
        &mut self,
        context: &Context,
        server: &RegionServer,
        holder_rank: Option<OfferRank>,
    ) -> Option<((SessionId, HostId), OfferRank)> {
        let (now, sessions) = (context.now.monotonic, &context.host_sessions);
        let failed_host = (self.failed_host)
            .and_then(|(host, retry_time)| (!self.is_due(now, retry_time)).then_some(host));
        let (holder, follower) = (self.get_holder(), self.follower.as_ref());
        let offers = sessions
            .iter_offers(server.region)
            .filter_map(|(session, offer)| {
                let host = sessions.get_session(session)?.descriptor.id;
                let is_eligible = offer.rank != OfferRank::NotReady
                    && ![holder, failed_host].contains(&Some(host));
                is_eligible.then_some(((session, host), offer.rank))
            });
        // Without a holder, a host that is already being prepared ends the pause soonest.
        let best = offers.min_by_key(|&((session, _), rank)| {
            let is_other = follower.is_none_or(|follower| follower.session != session);
            (is_other && holder.is_none(), rank, is_other)
        });
        if best.is_none() && holder_rank.is_none() {
            self.standby_time = None;
            return None;
        }
        let standby_time = *self.standby_time.get_or_insert(now + PRIMARY_TIMEOUT);
        best.filter(|&(_, rank)| {
            rank == OfferRank::Primary || self.holder.is_some() || self.is_due(now, standby_time)
        })
    }

    fn is_large(&mut self, now: Duration, state: &RegionState) -> bool {
        if !self.is_large && now >= self.size_check_time {
            self.is_large = state.capture_snapshot().estimate_bytes() >= MIN_FOLLOWED_BYTES;
            self.size_check_time = now + SIZE_CHECK_INTERVAL;
        }
        self.is_large
    }

    fn advance_follower(
        &mut self,
        context: &mut Context,
        server: &RegionServer,
        parts: &mut ReplicaParts,
        candidate: Option<(SessionId, HostId)>,
        is_successor: bool,
    ) {
        let is_suspect = is_successor && parts.failures.is_suspect();
        if let Some(follower) = self.follower.take_if(|follower| {
            candidate != Some((follower.session, follower.host))
                || follower.is_suspect != is_suspect
        }) {
            follower.stop_following(context);
        }
        let Some(candidate) = candidate else {
            return;
        };
        let follower = self.follower.get_or_insert_with(|| {
            let committed = (&**parts.state, parts.backlog);
            Follower::new(
                context,
                parts.snapshot_jobs,
                committed,
                candidate,
                server.term,
                is_suspect,
            )
        });
        match follower.advance(context, is_successor) {
            Ok(timeout) => self.schedule_advance(timeout),
            Err(cause) => {
                tracing::warn!(region = server.region.0, host = %candidate.1, cause, "cannot prepare a host");
                let retry_time = context.now.monotonic + RETRY_DELAY;
                self.failed_host = Some((candidate.1, retry_time));
                self.schedule_advance(Some(retry_time));
                self.advance_follower(context, server, parts, None, false);
            }
        }
    }

    fn propose_holder(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        state: &RegionState,
        holder: Option<HostId>,
    ) {
        let record = OutgoingRecord {
            record: Some(state.encode_lease_record(holder)),
            deferrable: None,
            responses: Vec::new(),
            apply_cost: 0,
            urgency: Urgency::Immediate,
        };
        self.is_changing = true;
        self.has_failed_proposal = server.append_record(context, record).is_none();
    }

    /// Tells the previous holder and the next one that the lease event has committed.
    fn finish_change(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        parts: &mut ReplicaParts,
    ) {
        if self.has_failed_proposal {
            return;
        }
        self.is_changing = false;
        if let Some(holder) = self.holder.take() {
            self.ended_lease = Some((holder.epoch, holder.sequence));
            if let Some(session) = context.host_sessions.find_session(holder.host) {
                self.send_revocation(context, parts.state, session, holder.epoch);
            }
            context.account_cache.forget_leader(server.region);
            context.account_jobs.drop_value(holder);
        }
        context.host_sessions.has_lease_change = true;
        server.restart_writer_input(parts.state);
        let Some(lease) = parts.state.get_lease() else {
            return;
        };
        let mut follower = self
            .follower
            .take()
            .expect("the follower of a proposed lease is kept");
        follower.send_records(context);
        let mut holder = Holder::new(context, parts.state, lease);
        holder.send_grant(context, server, follower.session);
        parts
            .failures
            .record_attempt(context, parts.state, holder.tick + 1);
        context.metrics.granted_lease_count += 1;
        tracing::debug!(region = server.region.0, host = %lease.holder, epoch = lease.epoch, "granted a lease");
        self.holder = Some(holder.into());
    }

    /// Answers the offers of hosts that have missed the end of their lease.
    fn revoke_ended_leases(&mut self, context: &mut Context, state: &RegionState) {
        let current_epoch = state.get_lease().map(|lease| lease.epoch);
        let find_ended_lease = |(session, offer): (SessionId, RegionOffer)| {
            let epoch = (offer.held_epoch).filter(|&epoch| {
                Some(epoch) != current_epoch && epoch <= state.get_applied_index()
            })?;
            Some((session, epoch))
        };
        let offers = context.host_sessions.iter_offers(state.get_id());
        for (session, epoch) in offers.filter_map(find_ended_lease).collect::<Vec<_>>() {
            self.send_revocation(context, state, session, epoch);
        }
    }

    fn send_revocation(
        &self,
        context: &mut Context,
        state: &RegionState,
        session: SessionId,
        epoch: u64,
    ) {
        let last_sequence =
            (self.ended_lease.filter(|lease| lease.0 == epoch)).map(|lease| lease.1);
        let message = StorageMessage::Lease {
            region: state.get_id(),
            epoch,
            message: LeaderMessage::Revoked { last_sequence },
        };
        context.host_sessions.send_message(session, &message);
        context
            .host_sessions
            .clear_held_epoch(session, state.get_id(), epoch);
    }

    /// Adds what this knows to the `status` of the local writer, if there is one.
    pub fn build_status(&self, status: Option<WriterStatus>) -> WriterStatus {
        let status = status
            .or_else(|| Some(self.holder.as_ref()?.status.clone()))
            .unwrap_or_default();
        WriterStatus {
            is_paused: self.pause_deadline.is_some() || status.is_paused,
            command_overload: self
                .queue
                .overload_meter
                .get_overload()
                .or(status.command_overload),
            ..status
        }
    }

    /// Ends the leadership. The holder keeps its lease, which the next leader resumes.
    pub fn redirect_requests(mut self, context: &mut Context, server: &RegionServer) {
        if let Some(mut holder) = self.holder {
            holder.end_lease(context, server);
            context.account_cache.forget_leader(server.region);
            context.account_jobs.drop_value(holder);
        }
        if let Some(follower) = self.follower {
            follower.stop_following(context);
        }
        let origins = self
            .queue
            .take_origins(context.get_writer_resources())
            .into_iter();
        for reply_to in origins.chain(self.local_writes.into_iter().map(|write| write.0)) {
            context.redirect_origin(reply_to, get_group_id(server.region));
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.next_timeout,
            self.pause_deadline,
            self.queue.overload_meter.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }
}

/// Logs and counts the end of the lease of `holder`. Returns the end of the pause that this causes.
fn record_lease_end(
    context: &mut Context,
    failures: &mut FailureHistory,
    state: &RegionState,
    holder: &Holder,
    cause: &EndCause,
) -> Option<Duration> {
    let (region, host) = (state.get_id(), holder.host);
    if let EndCause::Refused(cause) = cause {
        tracing::error!(region = region.0, %host, cause, "refused a record of a host");
        context.metrics.refused_record_count += 1;
    }
    if !matches!(cause, EndCause::Released { .. }) {
        tracing::warn!(region = region.0, %host, ?cause, "revoking a lease");
        context.metrics.revoked_lease_count += 1;
    }
    match (cause.get_tick_failure(), cause) {
        (Some(failure), _) => failures.record_failure(context, region, holder.tick + 1, failure),
        (None, EndCause::Lost) => failures.record_host_loss(context, region, holder.tick),
        (None, _) => {
            failures.retract_attempt(context, state);
            None
        }
    }
}
