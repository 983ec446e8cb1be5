//! Connects a region's writer to the storage leader that commits its records.
//!
//! Invariant: a record is retained until it has committed or the lease has ended, so any later storage leader
//! can obtain it. Each tick gets exactly one outcome, in order.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{LinkInbox, RegionId, RegionLeader, RegionState, SealedTick};
use zinc_flux_replication::NodeId;

use super::context::HostContext;
use crate::config::CoreConfig;
use crate::event::{CommitId, CommitOutcome, HostEventKind};
use crate::message::host::{
    Append, AppendedTick, HolderMessage, HostMessage, LeaderSettings, WriteId, WriteOutcome,
};
use crate::message::{AnyRequest, ClusterView, Destination, RequestError, RequestId};
use crate::region::{
    DeferredResponse, OutgoingRecord, UncommittedRecords, WriterContext, WriterResources,
};
use crate::request::ReplyTo;

pub(super) struct LeaseChannel {
    region: RegionId,
    pub epoch: u64,
    /// The storage leader of the latest `Grant` or `Resume`.
    pub node: NodeId,
    /// When the session of that message ended.
    disconnect_time: Option<Duration>,
    /// The number of resumptions. It takes the place of the origin's node in a write's `ReplyTo`.
    generation: u32,
    pub settings: LeaderSettings,
    /// When `settings.time_range_ms` arrived.
    time_range_time: Duration,
    pub inbox: LinkInbox,
    pub pointer_version: u64,
    /// For each unanswered write of this generation, whether an earlier copy may have been executed.
    writes: FxHashMap<RequestId, bool>,
    pub last_sequence: u64,
    /// The uncommitted records, without their responses.
    records: VecDeque<Append>,
    record_bytes: usize,
    /// Since when `records` has neither been empty nor shrunk, on this leader.
    progress_time: Duration,
    /// The record up to which the application has had every event.
    pub event_sequence: u64,
    pub value_summary: Bytes,
    /// What accompanies the record of the tick that is being staged.
    pub staged_tick: Option<AppendedTick>,
}

impl LeaseChannel {
    pub fn new(
        now: Duration,
        (region, epoch): (RegionId, u64),
        (node, settings): (NodeId, LeaderSettings),
        inbox: LinkInbox,
        pointer_version: u64,
    ) -> Self {
        Self {
            region,
            epoch,
            node,
            disconnect_time: None,
            generation: 0,
            settings,
            time_range_time: now,
            inbox,
            pointer_version,
            writes: FxHashMap::default(),
            last_sequence: 0,
            records: VecDeque::new(),
            record_bytes: 0,
            progress_time: now,
            event_sequence: 0,
            value_summary: Bytes::new(),
            staged_tick: None,
        }
    }

    /// Returns the last record that is known to have committed, while the lease lasts.
    pub fn get_committed_sequence(&self) -> u64 {
        self.last_sequence - self.records.len() as u64
    }

    pub fn is_connected(&self) -> bool {
        self.disconnect_time.is_none()
    }

    pub fn disconnect_leader(&mut self, now: Duration) {
        self.disconnect_time.get_or_insert(now);
    }

    /// Returns since when the lease has had no session, or no commit that it waits for.
    pub fn get_stall_time(&self) -> Option<Duration> {
        let progress_time = (!self.records.is_empty()).then_some(self.progress_time);
        self.disconnect_time.into_iter().chain(progress_time).min()
    }

    pub fn send_message(&self, context: &mut HostContext, message: HolderMessage) {
        let (region, epoch) = (self.region, self.epoch);
        let message = HostMessage::Lease {
            region,
            epoch,
            message,
        };
        if self.is_connected() {
            context.sessions.send_message(self.node, &message);
        }
    }

    /// Continues with the leader on `node`, and sends it the records from `next_sequence`. Returns false,
    /// and sends no record, if some of those are not retained or were never written.
    pub fn resume_lease(
        &mut self,
        context: &mut HostContext,
        (node, settings): (NodeId, LeaderSettings),
        next_sequence: u64,
    ) -> bool {
        let (now, term) = (context.now.monotonic, settings.term);
        (self.node, self.settings, self.disconnect_time) = (node, settings, None);
        (self.time_range_time, self.progress_time) = (now, now);
        self.generation += 1;
        self.writes.clear();
        self.send_message(
            context,
            HolderMessage::Resumed {
                term,
                event_sequence: self.event_sequence,
                value_summary: self.value_summary.clone(),
            },
        );
        let first_sequence = self.get_committed_sequence() + 1;
        let has_records = (first_sequence..=self.last_sequence + 1).contains(&next_sequence);
        for record in &self.records {
            if has_records && record.sequence >= next_sequence {
                self.send_message(context, HolderMessage::Append(record.clone().into()));
            }
        }
        has_records
    }

    pub fn set_time_range(&mut self, now: Duration, time_range_ms: RangeInclusive<u64>) {
        (self.settings.time_range_ms, self.time_range_time) = (time_range_ms, now);
    }

    pub fn compute_time_range_ms(&self, now: Duration) -> RangeInclusive<u64> {
        let age_ms = (now - self.time_range_time).as_millis() as u64;
        let range = &self.settings.time_range_ms;
        range.start().saturating_add(age_ms)..=range.end().saturating_add(age_ms)
    }

    /// Returns the origin that the writer knows the write `id` by.
    pub fn add_write(&mut self, id: WriteId, is_resent: bool) -> ReplyTo {
        self.writes.insert(RequestId(id.0), is_resent);
        ReplyTo {
            node: NodeId(self.generation),
            id: RequestId(id.0),
        }
    }

    /// Returns the ID under which the storage leader awaits the write of `reply_to`, if it still does.
    fn finish_write(&mut self, reply_to: ReplyTo) -> Option<WriteId> {
        (reply_to.node.0 == self.generation && self.writes.remove(&reply_to.id).is_some())
            .then_some(WriteId(reply_to.id.0))
    }

    pub fn get_commit_id(&self, sequence: u64) -> CommitId {
        CommitId {
            region: self.region,
            term: self.epoch,
            index: self.epoch + sequence,
        }
    }

    /// Drops the records up to `sequence`, and reports `outcome` for their ticks.
    pub fn resolve_records(
        &mut self,
        context: &mut HostContext,
        sequence: u64,
        outcome: CommitOutcome,
    ) {
        while let Some(record) = (self.records).pop_front_if(|record| record.sequence <= sequence) {
            self.record_bytes -= record.record.len();
            self.progress_time = context.now.monotonic;
            if record.tick.is_some() {
                context.metrics.committed_tick_count +=
                    u64::from(outcome == CommitOutcome::Committed);
                let commit_id = self.get_commit_id(record.sequence);
                let event = HostEventKind::CommitResolved { commit_id, outcome };
                context.emit_event(self.region, event);
            }
        }
    }
}

/// The [`WriterContext`] on a remote host.
pub(super) struct RemoteContext<'a> {
    pub context: &'a mut HostContext,
    pub channel: &'a mut LeaseChannel,
}

impl WriterContext for RemoteContext<'_> {
    fn get_time(&self) -> Duration {
        self.context.now.monotonic
    }

    fn get_config(&self) -> &CoreConfig {
        &self.context.config
    }

    fn get_resources(&mut self) -> WriterResources<'_> {
        self.context.get_writer_resources()
    }

    fn get_view(&self) -> &ClusterView {
        &self.context.view
    }

    fn get_world_regions(&self) -> &Arc<RegionSet> {
        &self.context.world_regions
    }

    fn get_format_version(&self) -> u8 {
        self.channel.settings.format_version
    }

    fn get_commit_allowance(&self) -> Duration {
        self.channel.settings.commit_allowance
    }

    fn compute_time_range_ms(&mut self) -> RangeInclusive<u64> {
        self.channel.compute_time_range_ms(self.get_time())
    }

    fn get_committed_state(&self) -> Option<&RegionState> {
        None
    }

    fn get_committed_pointer_version(&self) -> u64 {
        self.channel.pointer_version
    }

    fn get_uncommitted_records(&self) -> UncommittedRecords {
        UncommittedRecords {
            record_count: self.channel.records.len(),
            byte_count: self.channel.record_bytes,
        }
    }

    fn get_inbox(&mut self) -> &mut LinkInbox {
        &mut self.channel.inbox
    }

    /// The origin of a write from an earlier storage leader may have retried it already.
    fn is_resent(&self, reply_to: ReplyTo) -> bool {
        reply_to.node.0 != self.channel.generation
            || self.channel.writes.get(&reply_to.id) != Some(&false)
    }

    fn record_commands(&mut self, reply_to: ReplyTo, command_count: usize) {
        let is_unanswered = |(_, id)| self.channel.writes.contains_key(&id);
        let (now, request) = (self.get_time(), (reply_to.node, reply_to.id));
        (self.context.command_traffic).record_request(now, request, command_count, is_unanswered);
    }

    fn refuse_write(&mut self, reply_to: ReplyTo, error: RequestError) {
        if let Some(id) = self.channel.finish_write(reply_to) {
            (self.channel).send_message(self.context, HolderMessage::Refuse(id, error));
        }
    }

    fn send_request(&mut self, request: AnyRequest, timeout: Duration) -> RequestId {
        let (id, channel) = (self.context.allocate_request_id(), &self.channel);
        (self.context.writer_requests).insert(id, (channel.region, channel.node));
        let message = HostMessage::WriterRequest {
            id,
            destination: Destination::Local,
            request,
            timeout,
        };
        if channel.is_connected() {
            self.context.sessions.send_message(channel.node, &message);
        }
        id
    }

    fn finish_tick(&mut self, tick: SealedTick) -> (Box<RegionLeader>, Bytes) {
        let (leader, record, output) = tick.into_parts();
        if let Some(tick) = &mut self.channel.staged_tick {
            tick.report = output.into_report();
        }
        (leader, record)
    }

    fn append_record(
        &mut self,
        leader: &mut RegionLeader,
        outgoing: OutgoingRecord,
    ) -> Option<u64> {
        let Self { context, channel } = self;
        let responses = (outgoing.responses.into_iter()).filter_map(|(reply_to, response)| {
            let outcome = match response {
                DeferredResponse::Ready(response) => WriteOutcome::Ready(response),
                DeferredResponse::Failed(error) => WriteOutcome::Failed(error),
                DeferredResponse::Read(_) => WriteOutcome::Read,
            };
            Some((channel.finish_write(reply_to)?, outcome))
        });
        let responses = Vec::from_iter(responses);
        let Some(record) = outgoing.record else {
            if !responses.is_empty() {
                channel.send_message(context, HolderMessage::Respond(responses));
            }
            return Some(0);
        };
        if channel.records.is_empty() {
            channel.progress_time = context.now.monotonic;
        }
        channel.last_sequence += 1;
        channel.record_bytes += record.len();
        let append = Append {
            sequence: channel.last_sequence,
            checksum: crc32fast::hash(&record),
            record,
            tags: leader.take_input_tags(),
            responses: Vec::new(),
            tick: channel.staged_tick.take(),
        };
        channel.records.push_back(append.clone());
        let append = Append {
            responses,
            ..append
        };
        channel.send_message(context, HolderMessage::Append(append.into()));
        Some(channel.last_sequence)
    }
}
