//! A storage leader's exchange with the host that holds its region's lease.
//!
//! Invariant: a host's record is proposed only if its epoch is that of the last lease event in this
//! leader's log, its sequence is the next, and the validator accepts it. No clock affects this.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_ledger::{
    ForwardedValues, HostId, Lease, RegionState, ValidatedRecord, ValidationError,
};
use zinc_flux_replication::LogId;

use super::event_history::EventHistory;
use super::forwarded_writes::ForwardedWrites;
use super::holder_channel::HolderChannel;
use super::lease_end::EndCause;
use super::receiver_check::ReceiverCheck;
use super::validation::Validation;
use crate::context::Context;
use crate::host_sessions::SessionId;
use crate::message::get_group_id;
use crate::message::host::{
    Append, HolderMessage, LeaderMessage, WriteId, WriteOutcome, WriterNotice, WriterStatus,
};
use crate::region::apply_jobs::ReplicaState;
use crate::region::local_context::LocalContext;
use crate::region::server::RegionServer;
use crate::region::write_queue::WriteQueue;
use crate::region::writer_context::{OutgoingRecord, Urgency};
use crate::region::writes::MIN_BATCHING_HZ;

/// How long a lease survives without a session: after that has closed, and in a new leader's term.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(20);
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a host that is not silent may take to answer `Resume` or `Recall`, besides an open tick.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Link input that is not urgent waits until the host's next tick is this near.
const INPUT_LEAD: Duration = Duration::from_millis(100);
/// A host that exceeds these limits on uncommitted records ignores its own, which are much lower.
const MAX_UNCOMMITTED_RECORD_COUNT: usize = 256;
const MAX_UNCOMMITTED_BYTES: usize = 512 << 20;

/// What the holder's messages mean for the region's failure history and its lease.
pub(super) enum HolderOutcome {
    TickPanicked,
    Ended(EndCause),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The leader waits for a session until the deadline.
    Detached(Duration),
    /// The leader waits for `Resumed` until the deadline.
    Resuming(Duration),
    Active,
    /// The leader accepts nothing more.
    Ended,
}

pub(super) struct Holder {
    pub host: HostId,
    pub epoch: u64,
    /// That of the last record in the log.
    pub sequence: u64,
    /// The number of the last tick in the log.
    pub tick: u64,
    phase: Phase,
    channel: HolderChannel,
    /// Whether the host has been active in this leader's term.
    pub is_confirmed: bool,
    /// The messages that have arrived since the last `advance`, or wait behind a validation job.
    inbox: VecDeque<HolderMessage>,
    pub validation: Validation,
    pub receiver_check: ReceiverCheck,
    values: ForwardedValues,
    /// The latest view that `values` includes.
    view_version: Option<LogId>,
    writes: ForwardedWrites,
    recall_deadline: Option<Duration>,
    next_tick_time: Duration,
    /// When the oldest urgent input was sent that no record has followed yet.
    urgent_input_time: Option<Duration>,
    pub status: WriterStatus,
}

impl Holder {
    /// Continues the `lease` of `state`, which must include the whole log.
    pub fn new(context: &mut Context, state: &RegionState, lease: Lease) -> Self {
        let now = context.now.monotonic;
        Self {
            host: lease.holder,
            epoch: lease.epoch,
            sequence: lease.sequence,
            tick: state.get_tick(),
            phase: Phase::Detached(now + FAILOVER_TIMEOUT),
            channel: HolderChannel::new(state, lease.epoch),
            is_confirmed: false,
            inbox: VecDeque::new(),
            validation: Validation::new(&context.config, state),
            receiver_check: ReceiverCheck::default(),
            values: ForwardedValues::default(),
            view_version: None,
            writes: ForwardedWrites::new(context.random.u64(..)),
            recall_deadline: None,
            next_tick_time: now,
            urgent_input_time: None,
            status: WriterStatus::default(),
        }
    }

    /// Starts a new lease on the `session` that has followed the log up to its event.
    pub fn send_grant(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        session: SessionId,
    ) {
        (self.channel.session, self.phase) = (Some(session), Phase::Active);
        self.is_confirmed = true;
        let settings = self.channel.build_settings(context, server);
        self.channel
            .send_message(context, LeaderMessage::Grant(settings));
    }

    pub fn is_active(&self) -> bool {
        self.phase == Phase::Active
    }

    pub fn has_ended(&self) -> bool {
        self.phase == Phase::Ended
    }

    pub fn is_recalled(&self) -> bool {
        self.recall_deadline.is_some()
    }

    /// Queues `message` for the next [`poll_outcome`](Self::poll_outcome). Returns false if it is stale.
    pub fn push_message(&mut self, session: SessionId, epoch: u64, message: HolderMessage) -> bool {
        let is_current =
            (Some(session), epoch) == (self.channel.session, self.epoch) && !self.has_ended();
        self.inbox.extend(is_current.then_some(message));
        is_current
    }

    /// Stops accepting the host's messages, and makes the origins of its unanswered writes retry.
    pub fn end_lease(&mut self, context: &mut Context, server: &RegionServer) {
        self.interrupt_session(context, server, Phase::Ended);
    }

    /// Does the same until a new `Resume`, which follows unless the leadership moves.
    pub fn suspend_lease(&mut self, context: &mut Context, server: &RegionServer) {
        if !self.has_ended() {
            let deadline = context.now.monotonic + FAILOVER_TIMEOUT;
            self.interrupt_session(context, server, Phase::Detached(deadline));
        }
    }

    fn interrupt_session(&mut self, context: &mut Context, server: &RegionServer, phase: Phase) {
        (self.phase, self.recall_deadline, self.urgent_input_time) = (phase, None, None);
        self.inbox.clear();
        for reply_to in self.writes.take_origins() {
            context.redirect_origin(reply_to, get_group_id(server.region));
        }
    }

    /// Handles the host's messages and the state of its session, up to the next outcome.
    pub fn poll_outcome(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        (state, events): (&ReplicaState, &EventHistory),
    ) -> Option<HolderOutcome> {
        while let Some(message) = self.inbox.pop_front() {
            let result = match message {
                // The host answers each `Resume`, so it may send a record twice.
                HolderMessage::Append(mut append)
                    if self.is_active() && append.sequence > self.sequence =>
                {
                    let Some(result) = self.poll_validation(context, server, &mut append) else {
                        self.inbox.push_front(HolderMessage::Append(append));
                        break;
                    };
                    (result.and_then(|record| {
                        self.append_record(context, server, state, *append, record)
                    }))
                    .map_err(HolderOutcome::Ended)
                }
                message => self.handle_message(context, server, (state, events), message),
            };
            if result.is_err() {
                return result.err();
            }
        }
        let (now, session) = (
            context.now.monotonic,
            context.host_sessions.find_session(self.host),
        );
        if matches!(self.phase, Phase::Active | Phase::Resuming(_))
            && session != self.channel.session
        {
            self.interrupt_session(context, server, Phase::Detached(now + RECONNECT_TIMEOUT));
        }
        if matches!(self.phase, Phase::Detached(_)) && session.is_some() {
            (self.channel.session, self.phase) = (session, Phase::Resuming(now + ANSWER_TIMEOUT));
            let message = LeaderMessage::Resume {
                settings: self.channel.build_settings(context, server),
                next_sequence: self.sequence + 1,
            };
            self.channel.send_message(context, message);
        }
        (self.get_deadline().filter(|&deadline| deadline <= now))
            .map(|_| HolderOutcome::Ended(EndCause::Lost))
    }

    fn get_deadline(&self) -> Option<Duration> {
        match self.phase {
            Phase::Detached(deadline) | Phase::Resuming(deadline) => Some(deadline),
            Phase::Active => self.recall_deadline,
            Phase::Ended => None,
        }
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        (state, events): (&ReplicaState, &EventHistory),
        message: HolderMessage,
    ) -> Result<(), HolderOutcome> {
        let end_lease = |cause| Err(HolderOutcome::Ended(cause));
        match (self.phase, message) {
            (
                Phase::Resuming(_),
                HolderMessage::Resumed {
                    term,
                    event_sequence,
                    value_summary,
                },
            ) if term == server.term => {
                // The log lacks that record on an old disk of a world's only node.
                if event_sequence > self.sequence || !events.is_complete_after(event_sequence) {
                    return end_lease(EndCause::Unresumable(
                        "events that the host lacks are not retained".into(),
                    ));
                }
                (self.phase, self.is_confirmed) = (Phase::Active, true);
                self.values.merge_summary(&value_summary);
                self.channel.restart_reports(event_sequence);
                server.restart_writer_input(state);
                context.metrics.resumed_lease_count += 1;
            }
            // A host that still has the lease repeats this after the records that this leader has dropped.
            (Phase::Resuming(_), HolderMessage::Release) => {
                let offer = context.host_sessions.find_offer(self.host, server.region);
                if offer.and_then(|offer| offer.held_epoch) != Some(self.epoch) {
                    return end_lease(EndCause::Unresumable(
                        "the host lacks the lease or its records".into(),
                    ));
                }
            }
            (Phase::Active, HolderMessage::Respond(outcomes)) => {
                let record = self.build_outgoing_record(outcomes);
                server.append_record(context, record);
            }
            (Phase::Active, HolderMessage::Refuse(id, error)) => {
                if let Some(reply_to) = self.writes.remove_origin(id) {
                    context.respond(reply_to, Err(error));
                }
            }
            (Phase::Active, HolderMessage::Status(status)) => self.status = *status,
            (Phase::Active, HolderMessage::RefreshInput) => server.exchange.restart_input(state),
            (_, HolderMessage::TickFailed { is_hang: true, .. }) => {
                return end_lease(EndCause::Hung);
            }
            (_, HolderMessage::TickFailed { .. }) => return Err(HolderOutcome::TickPanicked),
            (Phase::Active, HolderMessage::Release) => {
                let was_recalled = self.is_recalled();
                return end_lease(EndCause::Released { was_recalled });
            }
            // The host has sent this before it received `Resume`.
            _ => {}
        }
        Ok(())
    }

    fn build_outgoing_record(&mut self, outcomes: Vec<(WriteId, WriteOutcome)>) -> OutgoingRecord {
        let (responses, apply_cost) = self.writes.resolve_writes(outcomes);
        OutgoingRecord {
            record: None,
            deferrable: None,
            responses,
            apply_cost,
            urgency: Urgency::Immediate,
        }
    }

    /// Returns `None` while a job validates the record, or the node reads the directory for it.
    fn poll_validation(
        &mut self,
        context: &mut Context,
        server: &RegionServer,
        append: &mut Append,
    ) -> Option<Result<ValidatedRecord, EndCause>> {
        if self.validation.poll_job() {
            return None;
        } else if let Err(cause) = self.check_append(server, append) {
            return Some(Err(EndCause::Refused(cause)));
        }
        self.permit_view_values(context);
        let result = (self.validation).poll_result(
            &context.config,
            append,
            self.inbox.iter_mut(),
            &self.values,
        )?;
        let record = match result {
            Ok(record) => record,
            // The value may be from the later view of another node.
            Err(error @ (ValidationError::UnknownValue(_) | ValidationError::Unreadable(_))) => {
                return Some(Err(EndCause::Unresumable(error.to_string())));
            }
            Err(error) => return Some(Err(EndCause::Refused(error.to_string()))),
        };
        let Some(result) =
            (self.receiver_check).poll_result(context, server.region, record.max_receiver)
        else {
            self.validation.postpone_record(append, record);
            return None;
        };
        Some(result.map(|()| record).map_err(EndCause::Refused))
    }

    fn append_record(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        state: &ReplicaState,
        append: Append,
        validated: ValidatedRecord,
    ) -> Result<(), EndCause> {
        let timing = (append.tick).map(|tick| (tick.next_tick_delay, tick.cost));
        if let Some((output, (delay, cost))) = validated.tick_output.zip(timing) {
            let period = (state.get_tick_rate().get_period()).div_f64(context.config.clock_rate);
            self.next_tick_time = context.now.monotonic + delay.min(period);
            (self.tick, self.status.tick_cost) = (self.tick + 1, cost);
            (server.exchange).push_tick_output(self.next_tick_time.saturating_sub(period), output);
        }
        let record = OutgoingRecord {
            record: Some(append.record),
            deferrable: validated.deferrable_record,
            ..self.build_outgoing_record(append.responses)
        };
        match server.append_record(context, record) {
            Some(_) => (self.sequence, self.urgent_input_time) = (append.sequence, None),
            None => return Err(EndCause::Unresumable("the leadership has ended".into())),
        }
        Ok(())
    }

    /// Lets records use the format and the quantities of this node's view.
    fn permit_view_values(&mut self, context: &Context) {
        let view = context.routes.get_view();
        self.values
            .set_max_format_version(context.get_format_version());
        if self.view_version.replace(view.version) != Some(view.version) {
            self.values.add_quantities(&view.list_registry());
        }
    }

    fn check_append(&self, server: &RegionServer, append: &Append) -> Result<(), String> {
        let (uncommitted, sequence) = (
            server.commit_queue.get_uncommitted_records(),
            append.sequence,
        );
        if sequence != self.sequence + 1 {
            Err(format!(
                "sequence {sequence} does not follow {}",
                self.sequence
            ))
        } else if crc32fast::hash(&append.record) != append.checksum {
            Err(format!("the checksum of record {sequence} is wrong"))
        } else if uncommitted.record_count >= MAX_UNCOMMITTED_RECORD_COUNT
            || uncommitted.byte_count >= MAX_UNCOMMITTED_BYTES
        {
            Err(format!(
                "record {sequence} follows {} uncommitted ones",
                uncommitted.record_count
            ))
        } else {
            Ok(())
        }
    }

    /// Asks the host for its last record.
    pub fn recall_lease(&mut self, context: &mut Context) {
        if self.is_active() && !self.is_recalled() {
            let tick_duration = self.status.tick_cost.min(context.config.open_tick_timeout);
            let timeout = ANSWER_TIMEOUT + 2 * tick_duration + context.get_commit_allowance();
            self.recall_deadline = Some(context.now.monotonic + timeout);
            self.channel.send_message(context, LeaderMessage::Recall);
        }
    }

    /// Passes `notice` on. A lost receipt is repeated when a writer next becomes active.
    pub fn send_notice(&mut self, context: &mut Context, mut notice: WriterNotice) {
        if !self.is_active() {
            return;
        }
        match &mut notice {
            WriterNotice::SettledEpoch(epoch) => self.values.add_settled_epoch(*epoch),
            WriterNotice::Receipt {
                stream, receipt, ..
            } => {
                receipt.attach_tag(*stream);
                self.values.add_marker(receipt.marker);
            }
        }
        self.channel
            .send_input(context, &self.values, LeaderMessage::Notice(notice));
    }

    /// Tells the host what has committed. `uncommitted_count` is the number of its records that have not.
    pub fn report_commits(
        &mut self,
        context: &mut Context,
        committed: (&RegionState, &EventHistory),
        uncommitted_count: usize,
    ) {
        // Until the host has said which events it has, a report could skip some.
        if matches!(self.phase, Phase::Resuming(_)) || !self.is_confirmed {
            return;
        }
        let sequence = self.sequence - uncommitted_count as u64;
        self.channel.report_commits(context, committed, sequence);
    }

    /// Sends the link input and the writes that are due, and watches for silence. Returns when to repeat it.
    pub fn forward_input(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        state: &ReplicaState,
        queue: &mut WriteQueue,
    ) -> Option<Duration> {
        let now = context.now.monotonic;
        let (mut input_time, mut write_time) = (None, None);
        if self.is_active() && !self.is_recalled() {
            self.channel.correct_time_range(context, server);
            input_time = self.forward_link_input(context, server);
            write_time = self.forward_writes(context, server, state, queue);
        }
        let due_times = [
            Some(self.next_tick_time),
            self.urgent_input_time,
            self.writes.get_oldest_send_time(),
            // The answer to `Resume` or `Recall` is due at once.
            self.get_deadline()
                .map(|deadline| deadline.saturating_sub(ANSWER_TIMEOUT).min(now)),
        ];
        let is_attached = matches!(self.phase, Phase::Active | Phase::Resuming(_));
        let silence_time = (self.channel.session.filter(|_| is_attached))
            .zip(due_times.into_iter().flatten().min())
            .map(|(session, time)| context.host_sessions.expect_message(now, session, time));
        [input_time, write_time, silence_time, self.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn forward_link_input(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
    ) -> Option<Duration> {
        let (now, exchange) = (context.now.monotonic, &mut server.exchange);
        let is_urgent = exchange.has_undrained_urgent_input();
        let send_time = self.next_tick_time.saturating_sub(INPUT_LEAD);
        if !is_urgent && !exchange.has_undrained_occupancy() && now < send_time {
            return exchange.has_undrained_input().then_some(send_time);
        }
        let input = exchange.drain_input(&mut self.values)?;
        self.urgent_input_time = self.urgent_input_time.or(is_urgent.then_some(now));
        self.channel
            .send_input(context, &self.values, LeaderMessage::Input(input));
        None
    }

    fn forward_writes(
        &mut self,
        context: &mut Context,
        server: &mut RegionServer,
        state: &ReplicaState,
        queue: &mut WriteQueue,
    ) -> Option<Duration> {
        // The host's own queue admits this much of any caller.
        let (now, max_cost) = (
            context.now.monotonic,
            context.config.admission.min_credit / 2,
        );
        while !queue.is_empty() {
            if let Some(time) = self.writes.find_window_opening(now, max_cost) {
                return Some(time);
            }
            let (reply_to, mut request) =
                queue.pop(&mut LocalContext::new(context, server, state), true)?;
            let command_count = request.get_commands().len();
            if command_count > 0 && state.get_tick_rate().get_hz() >= MIN_BATCHING_HZ {
                context.record_commands(reply_to, command_count);
            }
            let id = (self.writes).add_write(now, reply_to, &mut request, &mut self.values);
            let is_resent = context.inbound_requests.is_resent(reply_to);
            self.channel.send_input(
                context,
                &self.values,
                LeaderMessage::Write {
                    id,
                    request,
                    is_resent,
                },
            );
        }
        None
    }
}
