//! Everything that passes between a region's writer and the node or remote host that runs it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{DeferrableRecord, LinkInbox, RegionLeader, RegionState, SealedTick};

use super::account_cache::AccountCache;
use super::account_jobs::AccountJobs;
use crate::admission::{CreditTable, SliceScheduler};
use crate::command_traffic::CommandTraffic;
use crate::config::CoreConfig;
pub(crate) use crate::message::host::{WriterNotice, WriterStatus};
use crate::message::{
    AnyRegionRequest, AnyRequest, ClusterView, RegionResponse, RequestError, RequestId,
};
use crate::metrics::CoreMetrics;
use crate::request::ReplyTo;

/// What is sent once a record commits.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DeferredResponse {
    Ready(RegionResponse),
    /// An error, which may depend on uncommitted records like any other response.
    Failed(RequestError),
    /// The result of this read of the committed state.
    Read(AnyRegionRequest),
}

pub(crate) type DeferredResponses = Vec<(ReplyTo, DeferredResponse)>;

/// When a record is replicated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Urgency {
    Immediate,
    /// With the ticks of the current or the next frame.
    Staged,
}

/// A record that a writer has closed, with the responses that depend on it.
pub(crate) struct OutgoingRecord {
    /// `None` if the record stayed empty, as after a duplicate command.
    pub record: Option<Bytes>,
    pub deferrable: Option<DeferrableRecord>,
    pub responses: DeferredResponses,
    /// The cost of applying its writes.
    pub apply_cost: usize,
    pub urgency: Urgency,
}

/// The number and the size of a writer's uncommitted records.
#[derive(Clone, Copy, Default)]
pub(crate) struct UncommittedRecords {
    pub record_count: usize,
    pub byte_count: usize,
}

/// The budgets and queues that the writers of one process share.
pub(crate) struct WriterResources<'a> {
    pub config: &'a CoreConfig,
    /// The monotonic time.
    pub now: Duration,
    pub slices: &'a mut SliceScheduler,
    pub queue_credits: &'a mut CreditTable,
    pub command_traffic: &'a mut CommandTraffic,
    pub account_cache: &'a mut AccountCache,
    pub account_jobs: &'a mut AccountJobs,
    pub metrics: &'a mut CoreMetrics,
}

/// The environment of one region's writer: its server in the same process, or a session with that server.
pub(crate) trait WriterContext {
    /// Returns the monotonic time.
    fn get_time(&self) -> Duration;

    fn get_config(&self) -> &CoreConfig;

    fn get_resources(&mut self) -> WriterResources<'_>;

    fn get_view(&self) -> &ClusterView;

    /// Returns the regions of the view that have not been removed.
    fn get_world_regions(&self) -> &Arc<RegionSet>;

    /// Returns the latest format of which records may be written.
    fn get_format_version(&self) -> u8;

    /// Returns the time by which slow commits lengthen a timeout.
    fn get_commit_allowance(&self) -> Duration;

    /// Returns the time by which slow commits lengthen the wait for a claim.
    fn get_claim_allowance(&self) -> Duration {
        self.get_commit_allowance()
    }

    /// Returns the middle values of the wall clocks of the region's replicas.
    fn compute_time_range_ms(&mut self) -> RangeInclusive<u64>;

    /// Returns the committed state, if it is in this process.
    fn get_committed_state(&self) -> Option<&RegionState>;

    fn get_committed_pointer_version(&self) -> u64;

    fn get_uncommitted_records(&self) -> UncommittedRecords;

    /// Returns the link input that the writer has not taken.
    fn get_inbox(&mut self) -> &mut LinkInbox;

    /// Returns whether an earlier copy of the write of `reply_to` may have been executed.
    fn is_resent(&self, reply_to: ReplyTo) -> bool;

    /// Counts commands that could wait for an imminent tick.
    fn record_commands(&mut self, reply_to: ReplyTo, command_count: usize);

    /// Fails a write that no record depends on.
    fn refuse_write(&mut self, reply_to: ReplyTo, error: RequestError);

    /// Sends `request` to the node of the region's server.
    fn send_request(&mut self, request: AnyRequest, timeout: Duration) -> RequestId;

    /// Keeps the link output of `tick` for the record that is appended next, and returns that record.
    fn finish_tick(&mut self, tick: SealedTick) -> (Box<RegionLeader>, Bytes);

    /// Appends `record`, which `leader` has just sealed, to the region's log. Returns its index, or 0 if it is
    /// empty. After `None`, the speculative state has diverged from the log.
    fn append_record(&mut self, leader: &mut RegionLeader, record: OutgoingRecord) -> Option<u64>;
}
