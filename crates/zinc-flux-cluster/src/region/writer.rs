//! The half of a region's leader that runs ticks and writes on the speculative state.
//!
//! Invariant: speculative state leaves it only in records, and in the responses that wait for them.

use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{
    DeferrableRecord, HistoryContext, LedgerConfig, NoticeKind, RegionId, RegionLeader,
    RegionPhase, SealedTick,
};
use zinc_flux_prefetch::prefetch_struct;

use super::account_cache::is_large_table;
use super::cut_pacing::MarkerGate;
use super::record_timing::{FULL_RECORD_BYTES, RecordAction};
use super::tick::{TickError, TickSchedule};
use super::tick_outcomes::TickStart;
use super::writer_context::{
    OutgoingRecord, UncommittedRecords, Urgency, WriterContext, WriterNotice, WriterResources,
    WriterStatus,
};
use super::writes::{WriteExecutor, is_pipeline_full};
use crate::config::CoreConfig;
use crate::event::HostEventKind;
use crate::message::{AnyRegionRequest, RegionPeerRequest, RegionRequest, RequestError};
use crate::request::ReplyTo;

/// `begin_tick` reports backpressure while this many records, or bytes, are uncommitted.
const MAX_UNCOMMITTED_RECORD_COUNT: usize = 64;
const MAX_UNCOMMITTED_BYTES: usize = 16 << 20;
/// The acknowledgement of a parcel does not wait for a tick that is overdue by this much.
const MAX_TICK_LATENESS: Duration = Duration::from_millis(100);
/// The most accounts that a status names.
const MAX_SAMPLE_COUNT: usize = 8;

pub(crate) struct RegionWriter {
    region: RegionId,
    /// The speculative state, or `None` while it is checked out for a tick.
    pub leader: Option<Box<RegionLeader>>,
    /// Whether the writer has advanced during the open tick, and so may have postponed work.
    has_advanced_in_tick: bool,
    pub schedule: TickSchedule,
    pub writes: WriteExecutor,
    /// When the open record is appended if no tick has taken it.
    batch_deadline: Option<Duration>,
}

pub(crate) fn build_ledger_config(config: &CoreConfig) -> LedgerConfig {
    let tuning = config.tuning;
    LedgerConfig {
        field_checkpoint_interval: Duration::from_millis(tuning.field_checkpoint_interval_ms),
        delta_frames: tuning.delta_frames,
        rate_matching: tuning.rate_matching,
        clock_rate: config.clock_rate,
        ..LedgerConfig::default()
    }
}

impl RegionWriter {
    /// `leader` must be new, and created from a committed state whose cut epoch is `cut_epoch`.
    pub fn new(
        context: &mut impl WriterContext,
        mut leader: Box<RegionLeader>,
        cut_epoch: u64,
        history: HistoryContext,
    ) -> Self {
        let writer_id = history.random_bits as u32;
        leader.continue_history(history);
        leader.set_time_range(context.get_time(), context.compute_time_range_ms());
        Self {
            region: leader.get_id(),
            writes: WriteExecutor::new(leader.get_id(), MarkerGate::new(cut_epoch), writer_id),
            leader: Some(leader),
            has_advanced_in_tick: false,
            schedule: TickSchedule::default(),
            batch_deadline: None,
        }
    }

    /// Removes the speculative state for a tick, with the link input that the tick will credit.
    pub fn check_out_leader(
        &mut self,
        context: &mut impl WriterContext,
        is_leading: bool,
    ) -> Result<(Box<RegionLeader>, TickStart), TickError> {
        self.leader.as_deref().map(prefetch_struct);
        context.get_inbox().prefetch_tick_input();
        let (region, now) = (self.region, context.get_time());
        if self.schedule.pause_deadline.is_some() {
            return Err(TickError::Paused { region });
        }
        let tick_rate = self.schedule.tick_rate.filter(|_| is_leading);
        let tick_rate = tick_rate.ok_or(TickError::NotLeader { region })?;
        let UncommittedRecords {
            record_count,
            byte_count,
        } = context.get_uncommitted_records();
        if record_count >= MAX_UNCOMMITTED_RECORD_COUNT || byte_count >= MAX_UNCOMMITTED_BYTES {
            context.get_resources().metrics.backpressure_count += 1;
            return Err(TickError::Backpressure {
                region,
                record_count,
            });
        }
        let mut leader = (self.leader.take()).ok_or(TickError::AlreadyOpen { region })?;
        context.get_resources().slices.begin_tick(now);
        leader.raise_format_version(context.get_format_version());
        (leader.get_frequent_checkpoints()).clone_into(&mut self.schedule.frequent_checkpoints);
        // A host that ticks back to back must not starve the queued commands.
        (self.writes).execute_writes(context, &mut leader, self.schedule.next_tick_time);
        if self.writes.marker_gate.is_open() {
            self.writes.receipts.log_receipts(&mut leader);
            leader.collect_input(context.get_inbox());
        }
        leader.raise_wake_level(context.get_inbox(), now);
        if leader.get_phase() != RegionPhase::Active {
            self.leader = Some(leader);
            return Err(TickError::NotLeader { region });
        }
        let start = (self.schedule).record_start(now, context.get_config(), tick_rate);
        if let Some(time) = self.schedule.next_tick_time
            && context.get_config().tuning.midpoint_commits
        {
            (context.get_resources().command_traffic).record_tick(start.time, time - start.time);
        }
        Ok((leader, start))
    }

    /// Takes the speculative state back, stages the record of `tick`, and returns its index. Also returns
    /// whether the writer must advance now; otherwise nothing is due before the commit.
    pub fn stage_tick(
        &mut self,
        context: &mut impl WriterContext,
        tick: SealedTick,
    ) -> (Option<u64>, bool) {
        let WriterResources { slices, now, .. } = context.get_resources();
        slices.end_tick(now);
        let deferrable = tick.get_deferrable_record();
        let (leader, record) = context.finish_tick(tick);
        self.leader = Some(leader);
        let index = self.append_record(context, Some(record), deferrable, Urgency::Staged);
        let requires_advance = std::mem::take(&mut self.has_advanced_in_tick)
            | self.schedule.pause_deadline.take().is_some()
            | self.batch_deadline.is_some()
            | deferrable.is_none()
            | index.is_none();
        (index, requires_advance)
    }

    /// Appends the open record with the deferred flow, so that the next writer rewinds nothing.
    /// Returns false, and does nothing, during a tick.
    pub fn append_checkpoint(&mut self, context: &mut impl WriterContext) -> bool {
        let Some(leader) = &mut self.leader else {
            return false;
        };
        leader.checkpoint_fields();
        self.flush_open_record(context, Urgency::Immediate);
        true
    }

    /// Appends the open record between ticks.
    fn flush_open_record(&mut self, context: &mut impl WriterContext, urgency: Urgency) {
        if let Some(leader) = &mut self.leader {
            let deferrable = leader.get_deferrable_record();
            let record = leader.take_record();
            self.append_record(context, record, deferrable, urgency);
        }
    }

    fn append_record(
        &mut self,
        context: &mut impl WriterContext,
        record: Option<Bytes>,
        deferrable: Option<DeferrableRecord>,
        urgency: Urgency,
    ) -> Option<u64> {
        self.writes.open_writes = Default::default();
        let index = context.append_record(
            self.leader.as_mut()?,
            OutgoingRecord {
                record,
                deferrable,
                responses: std::mem::take(&mut self.writes.open_responses),
                apply_cost: std::mem::take(&mut self.writes.open_apply_cost),
                urgency,
            },
        );
        if index.is_none() {
            self.leader = None;
        }
        index
    }

    /// Queues a write. A `ReadCells` must name existing quantities and cells explicitly.
    pub fn push_write(
        &mut self,
        context: &mut impl WriterContext,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) -> Result<(), RequestError> {
        use AnyRegionRequest::{Peer, Public};
        let gate = &mut self.writes.marker_gate;
        match request {
            Peer(RegionPeerRequest::Deliver(ref batch)) => gate.observe_marker(batch.marker),
            Peer(RegionPeerRequest::TakeCut(marker, _)) => gate.observe_marker(marker),
            Peer(RegionPeerRequest::ExecuteStep(ref step)) => gate.observe_marker(step.marker),
            Public(RegionRequest::ReadCells {
                quantities: Some(quantities),
                first_cell,
                cell_count: Some(cell_count),
            }) => {
                let cell_reads = &mut self.writes.cell_reads;
                return cell_reads.push_read(reply_to, quantities, first_cell, cell_count);
            }
            _ => {}
        }
        self.writes.queue.push(context, reply_to, request)
    }

    pub fn handle_notice(&mut self, now: Duration, notice: WriterNotice) {
        match notice {
            WriterNotice::SettledEpoch(epoch) => self.writes.settled_epoch = Some(epoch),
            WriterNotice::Receipt {
                stream,
                receipt,
                byte_count,
            } => (self.writes.receipts).add_receipt(now, stream, receipt, byte_count),
        }
    }

    /// Resumes the writes and the messages that wait for what a committed record has reported in `event`.
    pub fn handle_committed_event(&mut self, event: HostEventKind) {
        match event {
            HostEventKind::AccountArrived { account, .. } => {
                self.writes.account_gate.handle_arrival(account);
                self.writes.message_router.handle_arrival(account);
            }
            HostEventKind::AccountNotified {
                account,
                kind: NoticeKind::OfferArrived,
                ..
            } => self.writes.account_gate.handle_arrival(account),
            _ => {}
        }
    }

    /// Does what is due between ticks. Unless it `may_write`, that leaves every write queued.
    pub fn advance(&mut self, context: &mut impl WriterContext, may_write: bool) {
        self.has_advanced_in_tick = self.leader.is_none();
        self.batch_deadline = None;
        if may_write {
            self.advance_writes(context);
        }
        (self.writes.queue.overload_meter).expire_overload(context.get_time());
    }

    /// Executes queued writes and urgent link input, and appends them unless a tick is imminent.
    fn advance_writes(&mut self, context: &mut impl WriterContext) {
        while let Some(leader) = &mut self.leader {
            leader.raise_format_version(context.get_format_version());
            let (now, tick_time) = (context.get_time(), self.schedule.next_tick_time);
            let expects_tick =
                tick_time.is_some_and(|time| now.saturating_sub(time) < MAX_TICK_LATENESS);
            let inbox = context.get_inbox();
            let has_input = leader.has_urgent_input(inbox)
                || (!expects_tick && leader.has_acknowledged_parcel(inbox));
            if self.writes.marker_gate.is_open() && has_input {
                leader.apply_urgent_input(inbox);
                self.writes.open_writes.has_parcels = true;
            }
            self.writes.execute_writes(context, leader, tick_time);
            if std::mem::take(&mut self.writes.has_closed_links) {
                leader.drain_closed_links(context.get_inbox());
            }
            leader.raise_wake_level(context.get_inbox(), now);
            let record_bytes = leader.get_open_record_bytes();
            if is_pipeline_full(context.get_uncommitted_records(), record_bytes) {
                return;
            }
            let open_writes = self.writes.open_writes;
            match open_writes.select_action(context.get_resources(), record_bytes, tick_time) {
                RecordAction::WaitUntil(time) => self.batch_deadline = Some(time),
                RecordAction::Append(urgency) => self.flush_open_record(context, urgency),
            }
            if record_bytes < FULL_RECORD_BYTES {
                return;
            }
        }
    }

    pub fn get_status(&self) -> WriterStatus {
        let accounts = self.writes.message_router.list_undeliverable_accounts();
        WriterStatus {
            tick_cost: self.schedule.tick_cost,
            frequent_checkpoints: self.schedule.frequent_checkpoints.clone(),
            is_paused: self.schedule.pause_deadline.is_some(),
            undeliverable_accounts: accounts.take(MAX_SAMPLE_COUNT).collect(),
            command_overload: self.writes.queue.overload_meter.get_overload(),
        }
    }

    /// Frees the speculative state, and returns the origins of the writes that no appended record answers.
    pub fn into_origins(mut self, resources: WriterResources) -> Vec<ReplyTo> {
        resources.account_cache.forget_leader(self.region);
        if let Some(leader) =
            (self.leader).take_if(|leader| is_large_table(leader.get_account_pager().get_table()))
        {
            resources.account_jobs.drop_value(leader);
        }
        self.writes.into_origins(resources).collect()
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let timeouts = [
            self.batch_deadline,
            self.writes.queue.overload_meter.get_next_timeout(),
            self.writes.cell_reads.get_next_timeout(now),
            self.writes.state_gate.get_next_timeout(now),
            self.writes.account_gate.get_next_timeout(now),
            self.writes.message_router.get_next_timeout(now),
            self.writes.receipts.get_next_timeout(now),
            self.schedule.pause_deadline,
            self.writes.marker_gate.retry_time,
        ];
        timeouts.into_iter().flatten().min()
    }
}
