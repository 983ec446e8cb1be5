//! Passes a node's events, requests, frames and ticks to its region replicas.

mod accounts;
mod inputs;
mod leases;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{CommandBatch, LinkId, RegionId, RegionState};
use zinc_flux_prefetch::prefetch_struct;
use zinc_flux_replication::{GroupId, GroupSet, NodeId};

use super::backlog::STEP_BYTES;
use super::commit_latency::CommitLatency;
use super::departures::DepartureReporter;
use super::failure::{FailureHistory, TickFailure};
use super::frame_clock::FrameClock;
use super::frames::{FrameAddress, receive_frame};
use super::leadership::Leadership;
use super::prefetch::{MAX_LINK_COUNT, prefetch_links, prefetch_regions};
use super::replica::{NodeCondition, Replica, SharedResources};
use super::replica_set::ReplicaSet;
use super::state_repair::StateRepair;
use super::takeover::{LargeRegions, MAX_VALUE_COUNT, count_values};
use super::tick::{Checkout, Checkouts, RegionCheckout, RegionTick, SealedRegionTick, TickError};
use crate::context::Context;
use crate::delay_meter::{DelayMeters, NodeDelays};
use crate::error::{FatalError, PacketError};
use crate::event::CommitId;
use crate::legacy::RecoveryReporter;
use crate::local_regions::LocalRegions;
use crate::message::{ClusterView, RegionStatus, RequestId, RequestResult, get_group_id};

/// A backlog that is overdue by this much is applied even if the node is never idle.
const MAX_BACKLOG_LATENESS: Duration = Duration::from_millis(250);

/// Every region replica of a node.
#[derive(Default)]
pub(crate) struct RegionHost {
    replicas: ReplicaSet,
    condition: NodeCondition,
    shared: SharedResources,
    checkouts: Checkouts,
    pub(crate) commit_latency: CommitLatency,
    pub delay_meters: DelayMeters,
    pub(crate) frame_clock: FrameClock,
    pub(crate) departure_reporter: DepartureReporter,
    pub(crate) recovery_reporter: RecoveryReporter,
    pub(crate) state_repair: StateRepair,
    large_regions: LargeRegions,
    /// Stored histories whose replica has not been loaded yet.
    recovered_failures: BTreeMap<RegionId, FailureHistory>,
}

impl RegionHost {
    pub fn new(node_values: &BTreeMap<u32, Bytes>) -> Self {
        Self {
            recovered_failures: FailureHistory::recover_all(node_values),
            ..Self::default()
        }
    }

    pub fn check_out_region(
        &mut self,
        context: &mut Context,
        region: RegionId,
    ) -> Result<RegionCheckout, TickError> {
        let error = TickError::NotLeader { region };
        let replica = self.replicas.get_mut(region).ok_or(error)?;
        prefetch_struct(replica);
        let leadership = replica.leadership.as_mut().ok_or(error)?;
        let (leader, start) = leadership.check_out_leader(context, &replica.state)?;
        if let Some(time) = leadership.get_next_tick_time() {
            let busy_tick_count = context.config.tuning.busy_tick_count;
            (self.frame_clock).record_tick(start.time, time - start.time, busy_tick_count);
            if let Some(lateness) = start.lateness {
                context.cpu_meter.record_tick(time - start.time, lateness);
            }
        }
        Ok((self.checkouts).begin_checkout(leader, leadership.server.term, start))
    }

    pub fn stage_tick(
        &mut self,
        context: &mut Context,
        sealed: SealedRegionTick,
    ) -> Result<CommitId, TickError> {
        let Checkout { region, term, .. } = sealed.checkout;
        let error = TickError::NotLeader { region };
        self.checkouts
            .end_checkout(context.now.monotonic, sealed.checkout);
        let Some(tick) = sealed.tick else {
            self.discard_leader(context, sealed.checkout);
            return Err(error);
        };
        let replica = self.find_leader(sealed.checkout).ok_or(error)?;
        let leadership = replica.leadership.as_mut().ok_or(error)?;
        (leadership.writer.as_mut().ok_or(error)?.schedule).record_cost(sealed.cost);
        let (index, requires_advance) = leadership.stage_tick(context, &replica.state, tick);
        let commit_id = index.map(|index| CommitId {
            region,
            term,
            index,
        });
        if let Some(commit_id) = commit_id {
            (replica.tick_outcomes).push_commit(commit_id, sealed.checkout.start);
        }
        if requires_advance {
            self.replicas.mark_dirty(region);
        }
        commit_id.ok_or(error)
    }

    pub fn abort_tick(&mut self, context: &mut Context, open_tick: RegionTick, has_panicked: bool) {
        let RegionTick { checkout, tick } = open_tick;
        self.checkouts.end_checkout(context.now.monotonic, checkout);
        if tick.is_poisoned() {
            self.discard_leader(context, checkout);
        } else if let Some(replica) = self.find_leader(checkout)
            && let Some(writer) = replica.get_writer_mut()
        {
            writer.leader = Some(tick.roll_back());
            if has_panicked {
                replica.record_tick_failure(context, checkout.tick, TickFailure::Panic);
            }
            self.replicas.mark_dirty(checkout.region);
        }
    }

    /// Ends the leadership whose speculative state the tick of `checkout` has poisoned. The next
    /// leader starts from the committed state.
    fn discard_leader(&mut self, context: &mut Context, checkout: Checkout) {
        if let Some(replica) = self.find_leader(checkout) {
            replica.record_tick_failure(context, checkout.tick, TickFailure::Panic);
            context.replication.step_down(get_group_id(checkout.region));
            self.replicas.mark_dirty(checkout.region);
        }
    }

    /// Returns the replica that issued `checkout`, if it still leads in that term.
    fn find_leader(&mut self, checkout: Checkout) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(checkout.region)?;
        (replica.leadership.as_ref()?.server.term == checkout.term).then_some(replica)
    }

    /// Whether a tick is open and has not exceeded `open_tick_timeout`.
    pub fn has_open_tick(&self) -> bool {
        self.checkouts.has_open_tick()
    }

    /// Whether a tick is open, or the node's latest tick is uncommitted.
    pub fn is_tick_in_progress(&self) -> bool {
        let replica = self.replicas.get(self.checkouts.get_last_region());
        self.checkouts.has_open_tick()
            || replica.is_some_and(|replica| replica.tick_outcomes.get_unresolved_start().is_some())
    }

    /// Lets each replica that has work propose and transmit. Returns whether there was any.
    pub fn advance_dirty_replicas(&mut self, context: &mut Context) -> Result<bool, FatalError> {
        let has_work = (self.replicas)
            .advance_dirty(|replica| replica.advance(context, self.condition, &mut self.shared))?;
        if has_work {
            self.deliver_local_frames(context);
        }
        Ok(has_work)
    }

    fn deliver_local_frames(&mut self, context: &mut Context) {
        let mut router = std::mem::take(&mut self.shared.frame_router);
        for (index, message) in router.iter_local_messages().enumerate() {
            if index.is_multiple_of(MAX_LINK_COUNT) {
                self.prefetch_frame_receivers(context, router.iter_local_messages().skip(index));
            }
            if let Err(error) = self.handle_frame(context, context.config.node_id, message) {
                tracing::warn!(%error, "frame between local regions was dropped");
            }
        }
        router.clear();
        self.shared.frame_router = router;
    }

    /// Processes one message of the frame channel from `node`.
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        node: NodeId,
        mut message: &[u8],
    ) -> Result<(), PacketError> {
        let byte_count = message.len();
        let address =
            FrameAddress::read(&mut message).ok_or(PacketError::TruncatedFrame { byte_count })?;
        let Some(Replica {
            leadership: Some(leadership),
            state,
            ..
        }) = self.replicas.get_mut(address.to)
        else {
            context.metrics.misrouted_frame_count += 1;
            context.send_route(node, get_group_id(address.to));
            return Ok(());
        };
        let exchange = &mut leadership.server.exchange;
        let result = receive_frame(context, node, &address, message, exchange, state);
        if exchange.has_pending_work() || leadership.writer.is_none() {
            self.replicas.mark_dirty(address.to);
        }
        result
    }

    /// Restarts the links into `groups`, whose leaders have moved.
    pub fn redirect_links(&mut self, view: &ClusterView, groups: &BTreeSet<GroupId>) {
        let mut links = Vec::new();
        // A link that the view lacks restarts with its next probe.
        for moved_region in groups.iter().map(|group| RegionId(group.0)) {
            let placement = view.regions.get(&moved_region);
            for &region in placement.iter().flat_map(|placement| &placement.neighbors) {
                let replica = self.replicas.get(region);
                if let Some(replica) = replica.filter(|replica| replica.leadership.is_some()) {
                    let mut peers = (0..).map(LinkId).zip(replica.state.list_neighbors());
                    let link = peers.find(|&(_, peer)| peer == moved_region);
                    links.extend(link.map(|(link, _)| (region, link)));
                }
            }
        }
        for (region, link) in links {
            if let Some(leadership) = self.mark_leader_dirty(region) {
                leadership.server.exchange.handle_peer_changed(link);
            }
        }
    }

    fn mark_leader_dirty(&mut self, region: RegionId) -> Option<&mut Leadership> {
        self.replicas.mark_dirty(region)?.leadership.as_deref_mut()
    }

    /// Passes the result of its request to the leader of `region`.
    pub fn handle_leader_response(
        &mut self,
        context: &mut Context,
        region: RegionId,
        id: RequestId,
        result: RequestResult,
    ) {
        if let Some(leadership) = self.mark_leader_dirty(region) {
            leadership.handle_response(context, id, result);
        }
    }

    /// Processes one message of the physics failure channel.
    pub fn handle_failure_message(
        &mut self,
        context: &mut Context,
        payload: &[u8],
    ) -> Result<(), postcard::Error> {
        let (region, history) = postcard::from_bytes(payload)?;
        if let Some(replica) = self.replicas.get_mut(region) {
            if replica.leadership.is_some() {
                replica.failures.answer_query(context, region, &history);
            }
            replica.failures.merge_history(context, region, history);
        }
        Ok(())
    }

    pub fn run_timers(&mut self, context: &mut Context) -> Result<(), FatalError> {
        let now = context.now.monotonic;
        self.replicas.expire_timers(now);
        self.frame_clock.expire_timer(now);
        self.detect_hung_ticks(context);
        self.release_expired_cuts(now);
        let mut value_count = 0;
        let mut byte_count = 0;
        while value_count < MAX_VALUE_COUNT
            && byte_count < STEP_BYTES
            && let Some(region) = self.find_due_backlog(now.saturating_sub(MAX_BACKLOG_LATENESS))
        {
            value_count += self.get_state(region).map_or(0, count_values);
            byte_count += self.apply_backlog_part(context, region)?;
        }
        Ok(())
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.replicas.get_next_timeout()
    }

    /// A hung tick usually blocks the loop that ticks the node's other regions too, so the node
    /// becomes unelectable for all of them, and hands them over with their deferred flow.
    fn detect_hung_ticks(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(checkout) = self.checkouts.poll_hung_tick(context) {
            // If no other host is ready, discarding every slow tick would stop the region.
            let may_commit = self.checkouts.is_expected_to_return(now, checkout)
                && !has_successor(context, checkout.region, None);
            if !may_commit {
                self.checkouts.remove_slow_tick(checkout.region);
            }
            if let Some(replica) = self.find_leader(checkout) {
                if !may_commit {
                    replica.record_tick_failure(context, checkout.tick, TickFailure::Hang);
                }
                replica.set_electable(context, false);
                self.replicas.mark_dirty(checkout.region);
            }
            for region in self.get_region_ids() {
                if region != checkout.region {
                    self.begin_handover(context, region, None);
                }
            }
        }
        // A hung tick holds the state that commands need, and any new term has its own. This check
        // repeats, because a successor can fail before the transfer to it begins.
        for checkout in self.checkouts.list_hung_ticks() {
            if self.find_leader(checkout).is_none()
                || self.checkouts.is_expected_to_return(now, checkout)
            {
                continue;
            }
            // The loop above has recorded every hang that it did not expect to return.
            if self.checkouts.remove_slow_tick(checkout.region)
                && let Some(replica) = self.find_leader(checkout)
            {
                replica.record_tick_failure(context, checkout.tick, TickFailure::Hang);
            }
            let group = get_group_id(checkout.region);
            if (context.replication.get_group_status(group))
                .is_some_and(|status| status.route.voters.len() > 1)
                && !has_successor(context, checkout.region, None)
            {
                context.replication.step_down(group);
            }
        }
        self.set_condition(NodeCondition {
            has_hung_tick: self.checkouts.has_hung_tick(),
            ..self.condition
        });
    }

    fn set_condition(&mut self, condition: NodeCondition) {
        if std::mem::replace(&mut self.condition, condition) != condition {
            self.replicas.mark_all_dirty();
        }
    }

    fn release_expired_cuts(&mut self, now: Duration) {
        while let Some((epoch, regions)) = self.shared.cut_retention.pop_expired_epoch(now) {
            for region in regions {
                let state = self.replicas.get_mut(region).map(|replica| {
                    replica.release_cut_snapshots(epoch);
                    &*replica.state
                });
                self.shared.cut_retention.recount_region(region, state);
            }
        }
    }

    /// Returns the region whose backlog has been due the longest at `time`.
    pub fn find_due_backlog(&self, time: Duration) -> Option<RegionId> {
        self.shared.backlogs.find_due_region(time)
    }

    /// Applies one step of the backlog of `region`, and returns its size.
    pub fn apply_backlog_part(
        &mut self,
        context: &mut Context,
        region: RegionId,
    ) -> Result<usize, FatalError> {
        (self.replicas.get_mut(region)).map_or(Ok(0), |replica| {
            replica.apply_backlog_part(context, &mut self.shared, STEP_BYTES)
        })
    }

    /// Reports to the account registry, if that is due.
    pub fn report_departures(&mut self, context: &mut Context) {
        let leaders = (self.replicas.iter_leaders())
            .filter_map(|replica| replica.leadership.as_ref().map(|_| &*replica.state));
        self.departure_reporter.send_reports(context, leaders);
        self.recovery_reporter.send_requests(context);
    }

    /// Hands `region` over to `successor`, or to any ready replica. It does nothing unless this
    /// node leads the region and such a replica exists.
    pub fn begin_handover(
        &mut self,
        context: &mut Context,
        region: RegionId,
        successor: Option<NodeId>,
    ) {
        if has_successor(context, region, successor)
            && let Some(replica) = self.replicas.mark_dirty(region)
        {
            replica.request_handover(successor);
        }
    }

    pub fn set_region_ready(&mut self, region: RegionId, is_ready: bool) {
        if let Some(replica) = self.replicas.mark_dirty(region) {
            replica.set_host_ready(is_ready);
        }
    }

    pub fn begin_shutdown(&mut self) {
        self.condition.is_shutting_down = true;
        for region in self.get_region_ids() {
            if let Some(replica) = self.replicas.mark_dirty(region) {
                replica.request_handover(None);
            }
        }
    }

    /// Whether every handover has ended and every proposed record has committed.
    pub fn is_drained(&self) -> bool {
        self.iter_leaderships().all(|leadership| {
            !leadership.server.handover.is_active()
                && leadership.server.commit_queue.count_records() == 0
        })
    }

    pub fn count_leaders(&self) -> usize {
        self.replicas.count_leaders()
    }

    fn iter_leaderships(&self) -> impl Iterator<Item = &Leadership> {
        (self.replicas.iter()).filter_map(|replica| replica.leadership.as_deref())
    }

    pub fn get_region_ids(&self) -> Vec<RegionId> {
        self.replicas.list_regions()
    }

    pub fn get_state(&self, region: RegionId) -> Option<&RegionState> {
        Some(&self.replicas.get(region)?.state)
    }

    /// See [`RegionState::list_slow_commands`]. A leader's speculative state is the better hint, and
    /// needs no recall from a job.
    pub fn list_slow_commands(&self, region: RegionId, commands: &CommandBatch) -> Vec<usize> {
        let Some(replica) = self.replicas.get(region) else {
            return Vec::new();
        };
        match replica
            .leadership
            .as_deref()
            .and_then(Leadership::get_leader)
        {
            Some(leader) => leader.list_slow_commands(commands),
            None => replica.state.list_slow_commands(commands),
        }
    }

    /// Returns the state of `region` with its backlog, or `None` if a record of that is invalid.
    pub fn get_current_state(&self, region: RegionId) -> Option<Cow<'_, RegionState>> {
        self.replicas.get(region)?.get_current_state()
    }

    /// Prefetches what [`handle_frame`](Self::handle_frame) needs for the first of `messages`.
    pub fn prefetch_frame_receivers<'a>(
        &self,
        context: &Context,
        messages: impl Iterator<Item = &'a [u8]>,
    ) {
        prefetch_links(&self.replicas, context, messages);
    }

    pub fn prefetch_regions(&self, regions: impl Iterator<Item = RegionId>) {
        prefetch_regions(&self.replicas, regions);
    }
}

/// Returns whether `successor`, or any other node if that is `None`, is ready to lead `region`.
fn has_successor(context: &Context, region: RegionId, successor: Option<NodeId>) -> bool {
    let status = context.replication.get_group_status(get_group_id(region));
    (status.iter().flat_map(|status| &status.ready_voters)).any(|&node| {
        node != context.config.node_id && successor.is_none_or(|successor| successor == node)
    })
}

impl LocalRegions for RegionHost {
    fn start_world(&mut self) {
        self.set_condition(NodeCondition {
            is_world_running: true,
            ..self.condition
        });
    }

    fn transfer_region(&mut self, context: &mut Context, region: RegionId, successor: NodeId) {
        self.begin_handover(context, region, Some(successor));
    }

    fn count_replicas(&self) -> usize {
        self.replicas.iter().len()
    }

    fn take_changed_regions(&mut self) -> GroupSet {
        self.replicas.take_changed_regions()
    }

    fn get_status(&self, region: RegionId) -> Option<RegionStatus> {
        let replica = self.replicas.get(region)?;
        Some(match &replica.leadership {
            Some(leadership) => leadership.get_status(&replica.state),
            None => RegionStatus::from_follower(&replica.state),
        })
    }

    fn get_epoch(&self, region: RegionId) -> u64 {
        self.get_state(region).map_or(0, RegionState::get_epoch)
    }

    fn get_delays(&self, now: Duration) -> NodeDelays {
        self.delay_meters.get_delays(now)
    }
}
