//! The region replicas of one node.
//!
//! Invariant: work per wake-up is proportional to the regions that received input or whose timer
//! is due. Only rare changes, such as a new route or a shutdown, visit every region.

mod account_gate;
mod backlog;
mod cell_reads;
mod changes;
mod commit_latency;
mod cut_pacing;
mod cuts;
mod departures;
mod failure;
mod frame_clock;
mod frames;
mod handover;
mod leadership;
mod prefetch;
mod reads;
mod reconcile;
mod replica;
mod status;
mod takeover;
mod tick;
mod tick_latency;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_replication::GroupEvent;

use self::backlog::BacklogQueue;
use self::commit_latency::CommitLatency;
use self::cuts::CutRetention;
use self::departures::DepartureReporter;
use self::failure::FailureHistory;
use self::frame_clock::FrameClock;
use self::frames::FrameRouter;
pub(crate) use self::reconcile::Reconciler;
use self::replica::Replica;
use self::tick::Checkouts;
pub use self::tick::{RegionCheckout, RegionTick, SealedRegionTick, TickError};
use self::tick_latency::TickLatency;
use crate::context::Context;
use crate::error::FatalError;
use crate::event::HostEventKind;
use crate::message::{
    AnyRegionRequest, MAX_FAST_TICK_PERIOD, RegionPeerRequest, RegionRequest, RequestId,
    RequestResult, get_group_id,
};
use crate::request::ReplyTo;

/// Region timers wake the node only at multiples of this, so that many share one wake-up.
const TIMER_RESOLUTION_US: u64 = 8000;

/// The replicas, with the list of those that have work.
#[derive(Default)]
struct ReplicaSet {
    by_region: FxHashMap<RegionId, Box<Replica>>,
    dirty_regions: Vec<RegionId>,
}

impl ReplicaSet {
    /// Returns the replica of `region` for modification, and queues it for `advance`.
    fn mark_dirty(&mut self, region: RegionId) -> Option<&mut Replica> {
        let replica = self.by_region.get_mut(&region)?;
        if !std::mem::replace(&mut replica.is_dirty, true) {
            self.dirty_regions.push(region);
        }
        Some(replica)
    }

    fn mark_all_dirty(&mut self) {
        for region in self.by_region.keys().copied().collect::<Vec<_>>() {
            self.mark_dirty(region);
        }
    }
}

/// The state of the node that applies to all its replicas.
#[derive(Clone, Copy, Default)]
struct NodeCondition {
    is_world_running: bool,
    is_shutting_down: bool,
    /// Whether a tick has exceeded its timeout and has not returned.
    has_hung_tick: bool,
}

/// Every region replica of a node.
#[derive(Default)]
pub(crate) struct RegionHost {
    replicas: ReplicaSet,
    timers: BTreeSet<(Duration, RegionId)>,
    condition: NodeCondition,
    backlogs: BacklogQueue,
    checkouts: Checkouts,
    pub(crate) commit_latency: CommitLatency,
    pub(crate) tick_latency: TickLatency,
    pub(crate) frame_clock: FrameClock,
    frame_router: FrameRouter,
    pub(crate) departure_reporter: DepartureReporter,
    cut_retention: CutRetention,
    snapshot_pacer: cut_pacing::SnapshotPacer,
    takeover_budget: takeover::TakeoverBudget,
    large_regions: takeover::LargeRegions,
    /// Stored histories whose replica has not been loaded yet.
    recovered_failures: BTreeMap<RegionId, FailureHistory>,
}

impl RegionHost {
    pub(crate) fn new(node_values: &BTreeMap<u32, Bytes>) -> Self {
        Self {
            recovered_failures: FailureHistory::recover_all(node_values),
            ..Self::default()
        }
    }

    /// Sets whether the world is completely created. Until then no leader acts.
    pub(crate) fn set_world_running(&mut self, is_running: bool) {
        if std::mem::replace(&mut self.condition.is_world_running, is_running) != is_running {
            self.replicas.mark_all_dirty();
        }
    }

    pub(crate) fn handle_event(
        &mut self,
        context: &mut Context,
        region: RegionId,
        event: GroupEvent,
    ) -> Result<(), FatalError> {
        if let GroupEvent::Committed { id, data, .. } = event {
            return self.handle_committed_record(context, region, id, data);
        }
        self.apply_backlog(context, region)?;
        match (event, self.replicas.mark_dirty(region)) {
            (GroupEvent::StateLoaded { index, data, .. }, _) => {
                let state = RegionState::decode_snapshot(&data).map_err(|source| {
                    FatalError::InvalidSnapshot {
                        region,
                        index,
                        source,
                    }
                })?;
                self.load_state(context, region, state);
            }
            (GroupEvent::LeadershipAcquired { term, .. }, Some(replica)) => {
                replica.elected_term = Some(term);
                self.departure_reporter
                    .observe_leadership(&replica.state, term);
            }
            (GroupEvent::LeadershipLost { .. }, Some(replica)) => replica.end_leadership(context),
            (GroupEvent::ReadReady { token, .. }, Some(replica)) => {
                if let Some(leadership) = &mut replica.leadership {
                    leadership.finish_reads(context, &replica.state, token);
                }
            }
            (GroupEvent::SnapshotRequested { request }, Some(replica)) => {
                // Every replica of a growing region takes snapshots to compact its log.
                let allowance = self
                    .large_regions
                    .update_region(region, Some(&replica.state));
                context.replication.set_stall_allowance(allowance);
                context
                    .replication
                    .provide_snapshot(request, replica.state.encode_snapshot().into());
            }
            (GroupEvent::ReplicaRemoved { .. }, Some(replica)) => {
                replica.discard_history(context);
                self.replicas.by_region.remove(&region);
                let allowance = self.large_regions.update_region(region, None);
                context.replication.set_stall_allowance(allowance);
                context.emit_event(region, HostEventKind::ReplicaRemoved);
            }
            _ => {}
        }
        Ok(())
    }

    fn load_state(&mut self, context: &mut Context, region: RegionId, state: RegionState) {
        let allowance = self.large_regions.update_region(region, Some(&state));
        context.replication.set_stall_allowance(allowance);
        if let Some(replica) = self.replicas.mark_dirty(region) {
            replica.discard_history(context);
            replica.state = state;
            return;
        }
        let failures = self.recovered_failures.remove(&region).unwrap_or_default();
        self.replicas
            .by_region
            .insert(region, Box::new(Replica::new(context, state, failures)));
        self.replicas.mark_dirty(region);
        context.emit_event(region, HostEventKind::ReplicaAssigned);
    }

    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        region: RegionId,
        request: AnyRegionRequest,
    ) -> Result<(), FatalError> {
        // An audit reaches all regions at once. Its cut is read only after the marker is applied.
        if !matches!(
            request,
            AnyRegionRequest::Peer(RegionPeerRequest::TakeCut(_))
        ) {
            self.apply_backlog(context, region)?;
        }
        match self.replicas.mark_dirty(region) {
            Some(Replica {
                leadership: Some(leadership),
                state,
                failures,
                ..
            }) => {
                if matches!(
                    request,
                    AnyRegionRequest::Public(RegionRequest::ResumeTicks)
                ) {
                    failures.clear_failures(context, leadership);
                }
                leadership.handle_request(context, state, reply_to, request);
            }
            _ => context.redirect_origin(reply_to, get_group_id(region)),
        }
        Ok(())
    }

    pub(crate) fn run_timers(&mut self, context: &mut Context) -> Result<(), FatalError> {
        while let Some(&(time, region)) = self.timers.first()
            && time <= context.now.monotonic
        {
            self.timers.pop_first();
            if let Some(replica) = self.replicas.mark_dirty(region) {
                replica.timer.take_if(|timer| *timer == time);
            }
        }
        self.frame_clock.expire_timer(context.now.monotonic);
        self.detect_hung_ticks(context);
        self.release_expired_cuts(context);
        self.apply_overdue_backlogs(context)
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        let (time, _) = self.timers.first()?;
        let time_us = time.as_nanos().div_ceil(1000) as u64;
        Some(Duration::from_micros(
            time_us.next_multiple_of(TIMER_RESOLUTION_US),
        ))
    }

    /// Lets each replica that has work propose and transmit. Returns whether there was any.
    pub(crate) fn advance_dirty_replicas(
        &mut self,
        context: &mut Context,
    ) -> Result<bool, FatalError> {
        let mut lagging_regions = Vec::new();
        let has_work = !self.replicas.dirty_regions.is_empty();
        for region in self.replicas.dirty_regions.drain(..) {
            let Some(replica) = self.replicas.by_region.get_mut(&region) else {
                continue;
            };
            replica.is_dirty = false;
            let timer = replica.advance(
                context,
                self.condition,
                &mut self.frame_router,
                &mut self.takeover_budget,
                &mut self.snapshot_pacer,
            );
            if (replica.leadership.as_ref())
                .is_some_and(|leadership| leadership.exchange.needs_current_state(&replica.state))
            {
                lagging_regions.push(region);
            }
            if replica.can_keep_timer(timer) {
                continue;
            }
            let previous_timer = std::mem::replace(&mut replica.timer, timer);
            if timer != previous_timer {
                if let Some(time) = previous_timer {
                    self.timers.remove(&(time, region));
                }
                self.timers.extend(timer.map(|time| (time, region)));
            }
        }
        for region in lagging_regions {
            self.apply_backlog(context, region)?;
            self.replicas.mark_dirty(region);
        }
        self.deliver_local_frames(context);
        Ok(has_work)
    }

    pub(crate) fn get_region_ids(&self) -> Vec<RegionId> {
        let mut regions: Vec<_> = self.replicas.by_region.keys().copied().collect();
        regions.sort_unstable();
        regions
    }

    pub(crate) fn get_state(&self, region: RegionId) -> Option<&RegionState> {
        self.replicas
            .by_region
            .get(&region)
            .map(|replica| &replica.state)
    }

    pub(crate) fn count_leaders(&self) -> usize {
        self.replicas
            .by_region
            .values()
            .filter(|replica| replica.leadership.is_some())
            .count()
    }

    /// Passes the result of a search for accounts to the leader of `region`.
    pub(crate) fn handle_account_response(
        &mut self,
        region: RegionId,
        id: RequestId,
        result: RequestResult,
    ) {
        if let Some(leadership) =
            (self.replicas.mark_dirty(region)).and_then(|replica| replica.leadership.as_mut())
        {
            leadership.account_gate.handle_response(id, result);
        }
    }

    /// Reports to the account registry, if that is due.
    pub(crate) fn report_departures(&mut self, context: &mut Context) {
        let leaders = (self.replicas.by_region.values())
            .filter_map(|replica| Some((&replica.state, replica.leadership.as_ref()?.term)));
        self.departure_reporter.send_reports(context, leaders);
    }
}
