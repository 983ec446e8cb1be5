//! A lease that this host holds, from its grant until it learns of its end.
//!
//! Invariant: no record follows `Release`, and the application gets `RegionReleased` before it.

use std::time::Duration;

use smallvec::SmallVec;
use zinc_flux_ledger::{
    AccountTable, HistoryContext, InputError, LinkInput, RegionId, RegionLeader, RegionPhase,
    SealedTick, TickReport,
};
use zinc_flux_replication::NodeId;

use super::context::HostContext;
use super::follower::InitialState;
use super::lease_channel::{LeaseChannel, RemoteContext};
use super::paging::LeasePager;
use crate::event::{CommitId, CommitOutcome, HostEventKind};
use crate::legacy::count_lossy_recoveries;
use crate::message::host::{
    AppendedTick, CommitReport, HolderMessage, LeaderMessage, LeaderSettings, RecordEvent,
    WriterStatus,
};
use crate::message::{RequestError, RequestId, RequestResult};
use crate::region::{RegionWriter, TickError, TickStart, WriterContext};

/// A host releases a region that has had no storage leader, or no commit, for this long. It has then
/// probably lost the lease, and cannot learn of that.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_STATUS_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct HeldLease {
    region: RegionId,
    pub channel: LeaseChannel,
    pub pager: LeasePager,
    /// `None` once `Release` has been sent.
    writer: Option<RegionWriter>,
    /// Whether the writer appends a checkpoint and releases the lease, as soon as no tick is open.
    is_recalled: bool,
    /// The status that the leader has, apart from the tick cost, which each tick reports.
    sent_status: WriterStatus,
    next_status_time: Duration,
}

impl HeldLease {
    pub fn new(
        context: &mut HostContext,
        epoch: u64,
        leader: (NodeId, LeaderSettings),
        state: InitialState,
    ) -> Self {
        let (now, region) = (context.now.monotonic, state.leader.get_id());
        state.source.set_route(context.build_reader_route(leader.0));
        let history = HistoryContext {
            recovery_count: count_lossy_recoveries(leader.1.term),
            is_unreplicated: false,
            unix_time: Duration::from_millis(*leader.1.time_range_ms.end()),
            random_bits: context.random.u64(..),
        };
        let mut channel = LeaseChannel::new(
            now,
            (region, epoch),
            leader,
            state.inbox,
            state.pointer_version,
        );
        let mut remote = RemoteContext {
            context,
            channel: &mut channel,
        };
        let writer = RegionWriter::new(&mut remote, state.leader, state.cut_epoch, history);
        Self {
            region,
            channel,
            pager: LeasePager::new(state.source),
            writer: Some(writer),
            is_recalled: false,
            sent_status: WriterStatus::default(),
            next_status_time: now,
        }
    }

    pub fn has_writer(&self) -> bool {
        self.writer.is_some()
    }

    /// See [`LeasePager::begin_packing`].
    pub fn begin_packing(&mut self) -> Option<AccountTable> {
        (self.pager).begin_packing(self.writer.as_mut()?, self.channel.last_sequence)
    }

    fn get_writer<'a>(
        &'a mut self,
        context: &'a mut HostContext,
    ) -> Option<(&'a mut RegionWriter, RemoteContext<'a>)> {
        let channel = &mut self.channel;
        Some((self.writer.as_mut()?, RemoteContext { context, channel }))
    }

    /// Takes any message of the lease's epoch from `node`, apart from `Revoked`.
    pub fn handle_message(
        &mut self,
        context: &mut HostContext,
        node: NodeId,
        message: LeaderMessage,
    ) {
        let now = context.now.monotonic;
        match message {
            LeaderMessage::Resume {
                settings,
                next_sequence,
            } if settings.term >= self.channel.settings.term => {
                self.resume_lease(context, (node, settings), next_sequence)
            }
            _ if node != self.channel.node || !self.channel.is_connected() => {}
            LeaderMessage::Input(input) if self.writer.is_some() => {
                self.merge_input(context, input)
            }
            LeaderMessage::Notice(notice) => {
                (self.writer.iter_mut()).for_each(|writer| writer.handle_notice(now, notice))
            }
            LeaderMessage::Write {
                id,
                request,
                is_resent,
            } => {
                // After `Release`, the storage leader gives the write to the next writer.
                if let Some((writer, mut remote)) = self.get_writer(context) {
                    let reply_to = remote.channel.add_write(id, is_resent);
                    if let Err(error) = writer.push_write(&mut remote, reply_to, request) {
                        remote.refuse_write(reply_to, error);
                    }
                }
            }
            LeaderMessage::Committed(report) => self.handle_commit_report(context, report),
            LeaderMessage::TimeRange(range_ms) => self.channel.set_time_range(now, range_ms),
            LeaderMessage::ValueSummary(summary) => self.channel.value_summary = summary,
            LeaderMessage::Recall => self.recall_lease(),
            LeaderMessage::Input(_)
            | LeaderMessage::Grant(_)
            | LeaderMessage::Resume { .. }
            | LeaderMessage::Revoked { .. } => {}
        }
    }

    fn resume_lease(
        &mut self,
        context: &mut HostContext,
        leader: (NodeId, LeaderSettings),
        next_sequence: u64,
    ) {
        (self.pager.source).set_route(context.build_reader_route(leader.0));
        let has_records = self.channel.resume_lease(context, leader, next_sequence);
        self.sent_status = WriterStatus::default();
        let requests =
            (context.writer_requests).extract_if(.., |_, &mut (region, _)| region == self.region);
        let request_ids = Vec::from_iter(requests.map(|(id, _)| id));
        match &mut self.writer {
            None => self.channel.send_message(context, HolderMessage::Release),
            Some(_) if !has_records => self.release_lease(context),
            Some(writer) => {
                // The origins of these writes retry at the new leader.
                (writer.writes.queue).take_origins(context.get_writer_resources());
                drop(writer.writes.state_gate.take_origins());
                for id in request_ids {
                    writer
                        .writes
                        .handle_response(id, Err(RequestError::Timeout));
                }
            }
        }
    }

    fn merge_input(&mut self, context: &mut HostContext, input: LinkInput) {
        let inbox = &mut self.channel.inbox;
        let previous_sequences = (context.config.link_events)
            .then(|| SmallVec::<[_; 8]>::from_iter(inbox.list_held_sequences()));
        let result = inbox.merge_input(input);
        for ((_, previous), (from_region, sequence)) in previous_sequences
            .into_iter()
            .flatten()
            .zip(inbox.list_held_sequences())
        {
            if sequence > previous {
                context.emit_event(
                    self.region,
                    HostEventKind::InboundSequenceHeld {
                        from_region,
                        sequence,
                    },
                );
            }
        }
        match result {
            Err(InputError::MissingBase { .. }) => {
                (self.channel).send_message(context, HolderMessage::RefreshInput)
            }
            Err(error @ InputError::Malformed(_)) => {
                tracing::error!(region = self.region.0, %error, "releasing a region");
                self.release_lease(context);
            }
            Ok(()) => {}
        }
    }

    fn handle_commit_report(&mut self, context: &mut HostContext, report: CommitReport) {
        let channel = &mut self.channel;
        channel.resolve_records(context, report.sequence, CommitOutcome::Committed);
        channel.event_sequence = report.event_sequence;
        channel.pointer_version = report.pointer_version;
        channel.settings.format_version = report.format_version;
        for event in report.events.into_iter().map(HostEventKind::from) {
            context.emit_event(self.region, event);
            (self.writer.iter_mut()).for_each(|writer| writer.handle_committed_event(event));
        }
    }

    /// Takes the result of a request that the writer has sent.
    pub fn handle_response(&mut self, id: RequestId, result: RequestResult) {
        if let Some(writer) = &mut self.writer {
            writer.writes.handle_response(id, result);
        }
    }

    pub fn recall_lease(&mut self) {
        self.is_recalled = true;
    }

    /// Drops the writer with whatever it has not appended, and tells the leader.
    pub fn release_lease(&mut self, context: &mut HostContext) {
        if self.drop_writer(context) {
            self.channel.send_message(context, HolderMessage::Release);
        }
    }

    /// Returns whether there was one.
    fn drop_writer(&mut self, context: &mut HostContext) -> bool {
        let Some(writer) = self.writer.take() else {
            return false;
        };
        if writer.schedule.tick_rate.is_some() {
            context.emit_event(self.region, HostEventKind::RegionReleased);
        }
        (context.writer_requests).retain(|_, &mut (region, _)| region != self.region);
        writer.into_origins(context.get_writer_resources());
        context.account_cache.forget_region(self.region);
        true
    }

    /// Ends the lease, of which the records up to `last_sequence` have committed, if that is known.
    pub fn end_lease(mut self, context: &mut HostContext, last_sequence: Option<u64>) {
        let mut outcome = CommitOutcome::Unknown;
        if let Some(sequence) = last_sequence {
            (self.channel).resolve_records(context, sequence, CommitOutcome::Committed);
            outcome = CommitOutcome::Discarded;
        }
        self.drop_writer(context);
        self.channel.resolve_records(context, u64::MAX, outcome);
    }

    /// Removes the speculative state for a tick.
    pub fn check_out_leader(
        &mut self,
        context: &mut HostContext,
    ) -> Result<(Box<RegionLeader>, TickStart), TickError> {
        let (region, is_leading) = (self.region, !self.is_recalled);
        let (writer, mut remote) =
            (self.get_writer(context)).ok_or(TickError::NotLeader { region })?;
        writer.check_out_leader(&mut remote, is_leading)
    }

    /// Appends the record of `tick`, which took `cost`. Also returns whether the lease must advance now.
    pub fn stage_tick(
        &mut self,
        context: &mut HostContext,
        tick: SealedTick,
        cost: Duration,
    ) -> Option<(CommitId, bool)> {
        let (writer, mut remote) = self.get_writer(context)?;
        writer.schedule.record_cost(cost);
        let next_tick_time = writer.schedule.next_tick_time.unwrap_or(Duration::MAX);
        remote.channel.staged_tick = Some(AppendedTick {
            report: TickReport::default(),
            next_tick_delay: next_tick_time.saturating_sub(remote.get_time()),
            cost: writer.schedule.tick_cost,
        });
        let (sequence, requires_advance) = writer.stage_tick(&mut remote, tick);
        Some((self.channel.get_commit_id(sequence?), requires_advance))
    }

    /// Takes the speculative state back from a tick that was rolled back.
    pub fn return_leader(&mut self, leader: Box<RegionLeader>) {
        if let Some(writer) = &mut self.writer {
            writer.leader = Some(leader);
        }
    }

    /// Tells the leader, which decides whether to pause the region, that `tick` has panicked or hung.
    pub fn report_tick_failure(&self, context: &mut HostContext, tick: u64, is_hang: bool) {
        tracing::error!(region = self.region.0, tick, is_hang, "tick failed");
        context.metrics.failed_tick_count += 1;
        (self.channel).send_message(context, HolderMessage::TickFailed { tick, is_hang });
    }

    /// Returns when the host gives the lease up, unless it hears from a storage leader.
    pub fn get_stall_deadline(&self) -> Option<Duration> {
        Some(
            self.channel.get_stall_time()? + STALL_TIMEOUT + self.channel.settings.commit_allowance,
        )
    }

    /// Does everything that is due, and returns the time at which more will be.
    pub fn advance(&mut self, context: &mut HostContext) -> Option<Duration> {
        let now = context.now.monotonic;
        self.is_recalled |= self.get_stall_deadline().is_some_and(|time| time <= now);
        let is_recalled = self.is_recalled;
        (self.pager).release_result(self.writer.as_mut()?, self.channel.get_committed_sequence());
        let (writer, mut remote) = self.get_writer(context)?;
        writer.advance(&mut remote, !is_recalled);
        if is_recalled && writer.append_checkpoint(&mut remote) {
            self.release_lease(context);
            return None;
        }
        let timeout = writer.get_next_timeout(now);
        self.announce_schedule(context);
        let timeouts = [
            timeout,
            self.get_stall_deadline().filter(|_| !is_recalled),
            self.send_status(context),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Tells the application whether it must tick the region, and at which rate.
    fn announce_schedule(&mut self, context: &mut HostContext) {
        let Some(RegionWriter {
            leader: Some(leader),
            schedule,
            ..
        }) = &mut self.writer
        else {
            return;
        };
        let tick_rate = (leader.get_phase() == RegionPhase::Active).then(|| leader.get_tick_rate());
        let event = match (
            std::mem::replace(&mut schedule.tick_rate, tick_rate),
            tick_rate,
        ) {
            (None, Some(tick_rate)) => HostEventKind::RegionAcquired {
                term: self.channel.epoch,
                tick: leader.get_tick(),
                tick_rate,
            },
            (Some(rate), Some(tick_rate)) if rate != tick_rate => {
                HostEventKind::TickRateChanged { tick_rate }
            }
            (Some(_), None) => HostEventKind::RegionReleased,
            _ => return,
        };
        context.emit_event(self.region, event);
    }

    /// Sends the writer's status if it has changed, or returns when it may be sent.
    fn send_status(&mut self, context: &mut HostContext) -> Option<Duration> {
        let status = self.writer.as_ref()?.get_status();
        self.sent_status.tick_cost = status.tick_cost;
        if status == self.sent_status {
            return None;
        } else if context.now.monotonic < self.next_status_time {
            return Some(self.next_status_time);
        }
        self.next_status_time = context.now.monotonic + MIN_STATUS_INTERVAL;
        self.sent_status = status.clone();
        (self.channel).send_message(context, HolderMessage::Status(status.into()));
        None
    }
}

impl From<RecordEvent> for HostEventKind {
    fn from(event: RecordEvent) -> Self {
        match event {
            RecordEvent::AccountArrived(account, from_region) => Self::AccountArrived {
                account,
                from_region,
            },
            RecordEvent::AccountNotified(account, kind, sequence) => Self::AccountNotified {
                account,
                kind,
                sequence,
            },
            RecordEvent::BorderChanged(peer, state) => Self::BorderChanged { peer, state },
            RecordEvent::RegionInherited(from_region) => Self::RegionInherited { from_region },
        }
    }
}
