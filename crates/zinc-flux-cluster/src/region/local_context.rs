//! Connects a region's writer to the server in the same process. Nothing is encoded or validated.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{LinkInbox, RegionLeader, RegionState, SealedTick};

use super::apply_jobs::ReplicaState;
use super::server::RegionServer;
use super::writer_context::{OutgoingRecord, UncommittedRecords, WriterContext, WriterResources};
use crate::config::CoreConfig;
use crate::context::Context;
use crate::message::{AnyRequest, ClusterView, Destination, RequestError, RequestId};
use crate::request::{ReplyTo, Requester};

pub(super) struct LocalContext<'a> {
    context: &'a mut Context,
    server: &'a mut RegionServer,
    /// Reading it recalls it from an apply job.
    state: &'a ReplicaState,
}

impl<'a> LocalContext<'a> {
    pub fn new(
        context: &'a mut Context,
        server: &'a mut RegionServer,
        state: &'a ReplicaState,
    ) -> Self {
        Self {
            context,
            server,
            state,
        }
    }
}

impl Context {
    pub(super) fn get_writer_resources(&mut self) -> WriterResources<'_> {
        WriterResources {
            config: &self.config,
            now: self.now.monotonic,
            slices: &mut self.slices,
            queue_credits: &mut self.queue_credits,
            command_traffic: &mut self.command_traffic,
            account_cache: &mut self.account_cache,
            account_jobs: &mut self.account_jobs,
            metrics: &mut self.metrics,
        }
    }
}

impl WriterContext for LocalContext<'_> {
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
        self.context.routes.get_view()
    }

    fn get_world_regions(&self) -> &Arc<RegionSet> {
        &self.context.routes.regions
    }

    fn get_format_version(&self) -> u8 {
        self.context.get_format_version()
    }

    fn get_commit_allowance(&self) -> Duration {
        self.context.get_commit_allowance()
    }

    fn get_claim_allowance(&self) -> Duration {
        self.context.get_claim_allowance()
    }

    fn compute_time_range_ms(&mut self) -> RangeInclusive<u64> {
        self.server.compute_time_range_ms(self.context)
    }

    fn get_committed_state(&self) -> Option<&RegionState> {
        (!self.state.is_lent_for_commits()).then(|| &**self.state)
    }

    fn get_committed_pointer_version(&self) -> u64 {
        self.state.get_pointer_version()
    }

    fn get_uncommitted_records(&self) -> UncommittedRecords {
        self.server.commit_queue.get_uncommitted_records()
    }

    fn get_inbox(&mut self) -> &mut LinkInbox {
        &mut self.server.exchange
    }

    fn is_resent(&self, reply_to: ReplyTo) -> bool {
        self.context.inbound_requests.is_resent(reply_to)
    }

    fn record_commands(&mut self, reply_to: ReplyTo, command_count: usize) {
        self.context.record_commands(reply_to, command_count);
    }

    fn refuse_write(&mut self, reply_to: ReplyTo, error: RequestError) {
        self.context.respond(reply_to, Err(error));
    }

    fn send_request(&mut self, request: AnyRequest, timeout: Duration) -> RequestId {
        let requester = Requester::RegionLeader(self.server.region);
        (self.context).send_request_as(requester, Destination::Local, request, timeout)
    }

    fn finish_tick(&mut self, tick: SealedTick) -> (Box<RegionLeader>, Bytes) {
        tick.finish(&mut self.server.exchange)
    }

    fn append_record(&mut self, leader: &mut RegionLeader, record: OutgoingRecord) -> Option<u64> {
        self.server
            .commit_queue
            .set_link_version(leader.get_link_version());
        self.server.append_record(self.context, record)
    }
}
