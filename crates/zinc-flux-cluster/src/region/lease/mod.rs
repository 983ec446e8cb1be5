//! Decides which remote host writes a region's records, and changes the holder.
//!
//! Invariant: a region has one writer at a time. The previous one has stopped before a lease event is
//! proposed, and the next one starts from the committed state once that event is applied.
//! `journal/remote-hosts.md` has the transitions.

mod event_history;
mod follower;
mod forwarded_writes;
mod holder;
mod holder_channel;
mod lease_end;
mod receiver_check;
mod replica_parts;
mod successor;
mod validation;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{HostId, PackedAccounts, RegionPhase, RegionState, StepAction};

pub(super) use self::event_history::EventHistory;
use self::holder::{Holder, HolderOutcome};
use self::lease_end::{EndCause, record_lease_end};
pub(super) use self::replica_parts::ReplicaParts;
use self::successor::SuccessorSelector;
pub(super) use self::validation::ValidationJob;
use super::failure::TickFailure;
use super::local_context::LocalContext;
use super::server::RegionServer;
use super::write_queue::WriteQueue;
use super::writer::RegionWriter;
use super::writer_context::{OutgoingRecord, Urgency};
use crate::context::Context;
use crate::host_sessions::SessionId;
use crate::message::host::{
    HolderMessage, LeaderMessage, OfferRank, RegionOffer, StorageMessage, WriterNotice,
    WriterStatus,
};
use crate::message::{AnyRegionRequest, RegionPeerRequest, RequestError, RequestId, get_group_id};
use crate::request::ReplyTo;

/// After a lease has ended, writes wait this long for a successor before the local writer takes them.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(50);
/// The local writer stays this long after a topology step, because the next one may follow.
const STEP_INTERVAL: Duration = Duration::from_millis(20);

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
    selector: SuccessorSelector,
    /// No lease is granted before this time.
    grant_time: Duration,
    /// The origins of the unanswered writes that need the local writer.
    step_origins: Vec<ReplyTo>,
    pub pause_deadline: Option<Duration>,
    /// A copy of the failure history's, for the status.
    pub host_crash_count: u32,
    /// Whether any host offers the region, for the status.
    pub has_offer: bool,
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
            selector: SuccessorSelector::default(),
            grant_time: Duration::ZERO,
            step_origins: Vec::new(),
            pause_deadline: None,
            host_crash_count: 0,
            has_offer: false,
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

    pub fn send_notice(&mut self, context: &mut Context, notice: WriterNotice) {
        if let Some(holder) = &mut self.holder {
            holder.send_notice(context, notice);
        }
    }

    /// Queues a host's `message` for the next [`advance`](Self::advance). Returns false if it is stale.
    pub fn push_message(&mut self, session: SessionId, epoch: u64, message: HolderMessage) -> bool {
        (self.holder.as_mut()).is_some_and(|holder| holder.push_message(session, epoch, message))
    }

    /// See [`Follower::handle_progress`].
    /// Takes the response to a request of the leader, which may be for another of its parts.
    pub fn handle_response(&mut self, id: RequestId, is_success: bool) {
        if let Some(holder) = &mut self.holder {
            holder.receiver_check.handle_response(id, is_success);
        }
    }

    pub fn handle_follower_progress(
        &mut self,
        now: Duration,
        follow_id: u64,
        byte_count: Option<u64>,
    ) {
        if let Some(follower) = &mut self.selector.follower {
            follower.handle_progress(now, follow_id, byte_count);
        }
    }

    /// Takes each committed record, in order.
    pub fn handle_commit(&mut self, index: u64, record: &Bytes) {
        if let Some(follower) = &mut self.selector.follower {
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
            holder.report_commits(context, committed, uncommitted_count);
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
        self.has_offer = context
            .host_sessions
            .iter_offers(server.region)
            .next()
            .is_some();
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
            let pause_deadline = record_lease_end(
                context,
                failures,
                parts.state,
                (holder.host, holder.tick),
                &cause,
            );
            self.pause_deadline = self.pause_deadline.max(pause_deadline);
            // A new term's first writer is local, because it may have to skip the numbers of lost commits.
            self.successor_deadline = match holder.is_confirmed {
                true => now + SUCCESSOR_TIMEOUT,
                false => Duration::ZERO,
            };
            if !matches!(
                cause,
                EndCause::Released { was_recalled: true } | EndCause::Unresumable(_)
            ) {
                self.selector.record_failure(now, holder.host);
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
        let held = self.get_holder().zip(holder_rank);
        let successor = (self
            .selector
            .advance(context, server.term, parts, held, may_tick))
        .filter(|_| self.local_writes.is_empty());
        self.schedule_advance(self.selector.next_timeout);
        match &mut self.holder {
            Some(holder) if !holder.has_ended() => {
                let is_unfit = holder_rank == Some(OfferRank::NotReady) || !may_tick;
                if successor.is_some() || is_unfit || !self.local_writes.is_empty() {
                    holder.recall_lease(context);
                }
            }
            Some(holder) => {
                let successor = successor.filter(|_| holder.is_confirmed);
                let has_candidate =
                    self.selector.follower.is_some() && self.local_writes.is_empty();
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
            .selector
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
        self.selector.stop_following(context);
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
