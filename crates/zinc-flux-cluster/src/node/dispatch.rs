//! Passes events, requests and responses between the parts of a node.
//!
//! Invariant: every replication event is handled before any region proposes, so a record is never
//! proposed from the speculative state of an earlier term.

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupEvent, GroupId};

use super::NodeCore;
use crate::admission::RequestStep;
use crate::error::FatalError;
use crate::message::{AnyRequest, RequestId, RequestResult, ShardId};
use crate::request::{InboundRequest, Requester};

impl NodeCore {
    pub(super) fn run_until_idle(&mut self) -> Result<(), FatalError> {
        let context = &mut self.context;
        context.slices.begin_call(context.now.monotonic);
        context
            .relay
            .run_timers(context.replication.get_outbox_mut(), context.now.monotonic);
        self.context.run_request_timers();
        (self.context.host_sessions).run_timers(self.context.now.monotonic);
        self.release_idle_salvage_blobs();
        self.update_checkpoint_pause();
        self.regions.run_timers(&mut self.context)?;
        self.regions.report_departures(&mut self.context);
        loop {
            self.context.replication.process(self.context.now.monotonic);
            let mut has_progress = self.dispatch_group_events()?;
            if self.context.replication.poll_disk_stall() {
                // A planned handover logs the deferred flow, which the followers commit without this disk.
                for region in self.regions.get_region_ids() {
                    self.regions.begin_handover(&mut self.context, region, None);
                }
            }
            self.control
                .process(&mut self.context, &mut self.regions, &self.shards);
            self.host_gateway.update_sessions(&mut self.context);
            self.shards.process(&mut self.context)?;
            has_progress |= self.run_store_jobs();
            has_progress |= self.dispatch_route_changes();
            has_progress |= self.dispatch_requests()?;
            has_progress |= self.account_locator.send_requests(&mut self.context);
            self.regions.dispatch_offer_changes(&mut self.context);
            has_progress |= self.regions.advance_dirty_replicas(&mut self.context)?;
            if std::mem::take(&mut self.context.host_sessions.has_lease_change) {
                self.control.handle_leadership_change(&self.context);
            }
            if !has_progress
                && !self.context.replication.has_pending_work()
                && !self.regions.begin_next_turn(&mut self.context)?
            {
                return Ok(());
            }
        }
    }

    /// Queues the submitted commands at their regions, so that ticks which begin before the next
    /// [`process`](Self::process) include them.
    pub fn dispatch_commands(&mut self) {
        while self.fatal_error.is_none()
            && let Some(inbound) = self.context.inbound_requests.poll_commands()
        {
            self.fatal_error = self.dispatch_request(inbound).err();
        }
    }

    /// Does the work on blobs and accounts in place, if the driver takes no snapshot jobs. Returns whether there was any.
    fn run_store_jobs(&mut self) -> bool {
        let (context, mut has_progress) = (&mut self.context, false);
        if context.config.min_snapshot_job_bytes == usize::MAX {
            while let Some(job) = context.replication.poll_store_job() {
                (context.replication).finish_store_job(context.now.monotonic, job);
                has_progress = true;
            }
            has_progress |= self.regions.run_account_jobs(context);
            while let Some(job) = self.control.poll_upload_job() {
                self.control.finish_upload_job(context, job);
                has_progress = true;
            }
        }
        has_progress
    }

    fn dispatch_group_events(&mut self) -> Result<bool, FatalError> {
        let groups = self.context.replication.list_committed_groups();
        self.regions
            .prefetch_regions(groups.map(|group| RegionId(group.0)));
        let mut has_progress = false;
        while let Some(event) = self.context.replication.poll_event() {
            has_progress = true;
            let group = match event {
                GroupEvent::IdentitySuperseded { reporter } => {
                    return Err(FatalError::IdentitySuperseded { reporter });
                }
                GroupEvent::LeadershipAcquired { group, .. }
                | GroupEvent::LeadershipLost { group } => {
                    self.control.handle_leadership_change(&self.context);
                    group
                }
                GroupEvent::RouteChanged { group } | GroupEvent::ReplicaRemoved { group } => {
                    self.context.publish_route(group);
                    group
                }
                GroupEvent::StateLoaded { group, .. }
                | GroupEvent::Committed { group, .. }
                | GroupEvent::ReadReady { group, .. } => group,
                GroupEvent::SnapshotRequested { ref request } => request.group,
            };
            if group == GroupId::DIRECTORY {
                self.control
                    .handle_directory_event(&mut self.context, event)?;
            } else if let Some(shard) = ShardId::from_group(group) {
                self.shards.handle_event(&mut self.context, shard, event);
            } else {
                self.regions
                    .handle_event(&mut self.context, RegionId(group.0), event)?;
            }
        }
        Ok(has_progress)
    }

    fn dispatch_route_changes(&mut self) -> bool {
        let groups = self
            .context
            .routes
            .take_changed_groups(self.context.now.monotonic);
        if groups.is_empty() {
            return false;
        }
        (self.regions).redirect_links(self.context.routes.get_view(), &groups);
        for group in groups {
            self.context.redirect_requests(group);
        }
        true
    }

    fn dispatch_requests(&mut self) -> Result<bool, FatalError> {
        let mut has_progress = false;
        while let Some(inbound) = (self.context.slices)
            .poll_step(RequestStep::DispatchRequest, || {
                self.context.inbound_requests.poll_request()
            })
        {
            has_progress = true;
            self.dispatch_request(inbound)?;
        }
        while let Some((requester, id, result)) = (self.context.slices)
            .poll_step(RequestStep::DispatchResponse, || {
                self.context.outbound_requests.poll_completed()
            })
        {
            has_progress = true;
            self.dispatch_response(requester, id, result);
        }
        Ok(has_progress)
    }

    fn dispatch_request(
        &mut self,
        InboundRequest {
            reply_to,
            group,
            request,
        }: InboundRequest,
    ) -> Result<(), FatalError> {
        if let Some(group) = group.filter(|&group| !self.context.replication.is_leader(group)) {
            self.context.redirect_origin(reply_to, group);
            return Ok(());
        }
        if let Err(error) = self.admit_inbound_request(reply_to.node, &request) {
            self.context.respond(reply_to, Err(error));
            return Ok(());
        }
        let (context, regions) = (&mut self.context, &mut self.regions);
        match request {
            AnyRequest::Region(region, request) => {
                regions.handle_request(context, reply_to, region, request)?
            }
            AnyRequest::Control(request) => {
                self.control
                    .handle_request(context, regions, &self.shards, reply_to, request)
            }
            AnyRequest::Locator(request) => {
                self.account_locator
                    .handle_request(context, &self.shards, reply_to, request)
            }
            AnyRequest::Shard(shard, request) => self
                .shards
                .handle_request(context, reply_to, shard, request),
        }
        Ok(())
    }

    fn dispatch_response(&mut self, requester: Requester, id: RequestId, result: RequestResult) {
        let context = &mut self.context;
        match requester {
            Requester::Driver => self.handle_driver_response(id, result),
            Requester::Control => self.control.handle_response(context, id, result),
            Requester::AccountLocator => self.account_locator.handle_response(context, id, result),
            Requester::RegionLeader(region) => self
                .regions
                .handle_leader_response(context, region, id, result),
            Requester::DepartureReporter => {
                (self.regions.departure_reporter).handle_response(context, id, &result)
            }
            Requester::RecoveryReporter => {
                (self.regions.recovery_reporter).handle_response(id, &result)
            }
            Requester::StateRepair => self.regions.state_repair.handle_response(id, result),
            Requester::Shard(shard) => self.shards.handle_response(context, shard, id, result),
        }
    }
}
