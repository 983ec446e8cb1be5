//! Assigns each region a primary and a standby among the remote hosts that have a session with the
//! directory's leader.
//!
//! Invariant: an assignment only ranks the hosts' offers, from which storage leaders grant leases. Nothing
//! is stored: a new leader of the directory continues from the offers, and a takeover needs no directory.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::{RegionId, RegionPhase};

use super::host_registry::HostRegistry;
use super::region_meter::RegionMeter;
use crate::context::Context;
use crate::control::host_overview::add_hosts;
use crate::control::observations::{LIVENESS_TIMEOUT, Observations};
use crate::control::placement::{HostPlanner, RegionInput};
use crate::message::host::OfferRank;
use crate::message::peer::NodeReport;
use crate::message::{ClusterStatus, ClusterView, HostId, RegionStatus, get_group_id};

/// The least time between two rounds, and what each region adds to it.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(20);
const ROUND_INTERVAL_PER_REGION: Duration = Duration::from_micros(5);
/// The time between the rounds that measure and balance.
const BALANCING_INTERVAL: Duration = Duration::from_secs(1);
/// The time after a move or a takeover during which balancing leaves the region alone.
const MOVE_COOLDOWN: Duration = Duration::from_secs(30);
/// A new primary that has not taken the lease by then loses the region, and is avoided for as long.
const GRANT_TIMEOUT: Duration = Duration::from_secs(60);
/// A host offers a region as soon as it is assigned. If the storage leader has no offer for this long, neither
/// the primary nor the standby can reach it. Both lose the region, and are avoided for `GRANT_TIMEOUT`.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
/// The time for which a host that has lost a lease involuntarily is avoided.
const FAILURE_PENALTY: Duration = Duration::from_secs(10);
/// A region without a holder gets its standby this late, so that the primary usually is ready first.
const STANDBY_DELAY: Duration = Duration::from_secs(1);
/// At most one region in this many is moving at a time, or the minimum.
const REGIONS_PER_MOVE: usize = 20;
const MIN_MOVE_LIMIT: usize = 32;
/// One crash says little, because it counts for every region of the host.
const MIN_ISOLATION_CRASH_COUNT: u32 = 2;

/// The hosts of one region.
#[derive(Default)]
struct RegionHosts {
    primary: Option<HostId>,
    standby: Option<HostId>,
    /// The holder of the lease and the number of recent crashes, as of the latest round.
    holder: Option<HostId>,
    crash_count: u32,
    /// Since when the primary could have taken the lease, unless it has.
    wait_start_time: Option<Duration>,
    /// When the hosts are replaced, unless the storage leader reports an offer first.
    offer_deadline: Option<Duration>,
    cooldown_end_time: Duration,
    meter: RegionMeter,
}

pub(super) struct HostAssigner {
    pub registry: HostRegistry,
    regions: FxHashMap<RegionId, RegionHosts>,
    max_fast_region_count: u32,
    start_time: Duration,
    /// Whether a host, a holder or a crash count has changed since the latest round.
    has_changes: bool,
    /// Whether the latest round has left work for the next balancing round.
    has_pending_work: bool,
    next_round_time: Duration,
    next_balancing_time: Duration,
    balancing_count: usize,
}

impl HostAssigner {
    pub fn new(context: &Context, term: u64) -> Self {
        let now = context.now.monotonic;
        let mut regions = FxHashMap::<_, RegionHosts>::default();
        for (region, host, rank) in context.host_sessions.iter_all_offers() {
            match rank {
                OfferRank::Primary => regions.entry(region).or_default().primary = Some(host),
                OfferRank::Standby => regions.entry(region).or_default().standby = Some(host),
                _ => {}
            }
        }
        Self {
            registry: HostRegistry::new(term),
            regions,
            max_fast_region_count: context.config.tuning.max_fast_region_count,
            start_time: now,
            has_changes: false,
            has_pending_work: false,
            next_round_time: now,
            next_balancing_time: now,
            balancing_count: 0,
        }
    }

    /// Adds the hosts and each region's standby to `status`.
    pub fn complete_status(&self, status: &mut ClusterStatus) {
        add_hosts(status, self.registry.iter_hosts());
        for region in &mut status.regions {
            region.standby_host = self.regions.get(&region.id).and_then(|hosts| hosts.standby);
        }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.get_next_timeout().is_some_and(|time| time <= now)
    }

    pub fn observe_sessions(&mut self, context: &Context) {
        self.has_changes |= self.registry.update_hosts(context);
    }

    /// Makes a round due if `report` shows another holder of a lease, a crash or a new region.
    pub fn observe_report(&mut self, report: &NodeReport) {
        if self.has_changes || self.registry.is_empty() {
            return;
        }
        self.has_changes = report.groups.iter().any(|(group, entry)| {
            let status = (entry.leadership.as_ref()).and_then(|report| report.status.as_ref());
            status.is_some_and(|status| {
                (self.regions.get(&RegionId(group.0))).is_none_or(|hosts| {
                    (hosts.holder, hosts.crash_count) != (status.host, status.host_crash_count)
                })
            })
        });
    }

    /// Makes the next balancing round due, which a large world otherwise skips while nothing changes.
    pub fn request_balancing(&mut self) {
        self.has_pending_work |= !self.registry.is_empty();
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        match self.has_changes {
            true => Some(self.next_round_time),
            false => (self.has_pending_work)
                .then_some(self.next_balancing_time.max(self.next_round_time)),
        }
    }

    /// Updates the assignments, which the registry then sends.
    pub fn run_round(&mut self, view: &ClusterView, observations: &Observations) {
        let now = observations.now;
        self.next_round_time =
            now + MIN_ROUND_INTERVAL + ROUND_INTERVAL_PER_REGION * view.regions.len() as u32;
        let has_all_reports = now >= self.start_time + LIVENESS_TIMEOUT
            || observations.count_live_members(view) == view.iter_members().count();
        if !self.registry.is_empty() && (!has_all_reports || self.awaits_more_hosts(now)) {
            return;
        }
        let is_balancing = now >= self.next_balancing_time;
        self.regions.retain(|id, _| view.regions.contains_key(id));
        let mut planner = self.build_planner(view, observations, is_balancing);
        planner.place_primaries();
        planner.isolate_regions();
        let waiting_count = (self.regions.values())
            .filter(|hosts| hosts.wait_start_time.is_some() && hosts.holder.is_some())
            .count();
        let max_move_count = usize::from(is_balancing)
            * (MIN_MOVE_LIMIT.max(view.regions.len() / REGIONS_PER_MOVE))
                .saturating_sub(waiting_count);
        let move_count = planner.plan_moves(max_move_count, self.balancing_count);
        let replacement_count = planner.place_standbys(max_move_count - move_count);
        if move_count > 0 {
            tracing::info!(move_count, "moving regions between hosts");
        }
        if is_balancing {
            self.next_balancing_time = now + BALANCING_INTERVAL;
            self.balancing_count += 1;
        }
        let is_unsettled = self.store_plan(now, view, &planner);
        self.has_changes = false;
        self.has_pending_work =
            !self.registry.is_empty() && (!is_balancing || is_unsettled || replacement_count > 0);
    }

    /// Returns whether a fleet is starting, so that its first hosts would get the whole world.
    fn awaits_more_hosts(&self, now: Duration) -> bool {
        let has_primary = |hosts: &RegionHosts| {
            hosts
                .primary
                .is_some_and(|host| self.registry.is_eligible(host))
        };
        self.registry.is_growing_from_none(now) && !self.regions.values().any(has_primary)
    }

    fn build_planner(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        is_balancing: bool,
    ) -> HostPlanner {
        let now = observations.now;
        let region_indexes = FxHashMap::from_iter(view.regions.keys().copied().zip(0..));
        let mut inputs = Vec::with_capacity(view.regions.len());
        for (&id, placement) in &view.regions {
            let (group, hosts) = (get_group_id(id), self.regions.entry(id).or_default());
            let status = observations.get_region_status(group);
            if let Some(status) = status {
                if is_balancing || hosts.meter.demand == Default::default() {
                    hosts.meter.record_host_status(now, status);
                }
                let has_leader = observations.get_leader(group).is_some();
                hosts.follow_lease(
                    now,
                    status,
                    has_leader && view.is_running(),
                    &mut self.registry,
                );
            }
            hosts.replace_lost_hosts(&self.registry);
            let is_held_by_primary = hosts.holder.is_some() && hosts.holder == hosts.primary;
            inputs.push(RegionInput {
                primary: hosts.primary.map(|host| self.registry.get_index(host)),
                standby: hosts.standby.map(|host| self.registry.get_index(host)),
                demand: hosts.meter.demand,
                neighbors: (placement.neighbors.iter())
                    .filter_map(|neighbor| region_indexes.get(neighbor).copied())
                    .collect(),
                storage_leader: placement.nodes.first().copied(),
                is_isolated: hosts.crash_count >= MIN_ISOLATION_CRASH_COUNT,
                is_movable: is_held_by_primary
                    && hosts.crash_count == 0
                    && now >= hosts.cooldown_end_time,
                needs_standby: hosts.holder.is_some()
                    || (hosts.wait_start_time).is_some_and(|time| now >= time + STANDBY_DELAY),
            });
        }
        // The tick rates of a new world are unknown until its regions report.
        let is_unknown = |input: &RegionInput| input.demand == Default::default();
        let awaits_rates = !view.is_running() && inputs.iter().any(is_unknown);
        let mut hosts = self.registry.list_inputs(now);
        hosts
            .iter_mut()
            .for_each(|host| host.is_eligible &= !awaits_rates);
        HostPlanner::new(hosts, inputs, self.max_fast_region_count)
    }

    /// Returns whether a region still waits for its primary, or for the end of its cooldown.
    fn store_plan(&mut self, now: Duration, view: &ClusterView, planner: &HostPlanner) -> bool {
        let mut assignments = BTreeMap::<_, Vec<_>>::new();
        let mut is_unsettled = false;
        for (&id, plan) in view.regions.keys().zip(&planner.regions) {
            let hosts = self.regions.entry(id).or_default();
            let [primary, standby] =
                [plan.primary, plan.standby].map(|index| Some(self.registry.get_id(index?)));
            if std::mem::replace(&mut hosts.primary, primary)
                .is_some_and(|host| Some(host) != primary)
            {
                (hosts.cooldown_end_time, hosts.wait_start_time) = (now + MOVE_COOLDOWN, None);
            }
            hosts.standby = standby;
            is_unsettled |= hosts.holder != primary || now < hosts.cooldown_end_time;
            for (host, rank) in [(primary, OfferRank::Primary), (standby, OfferRank::Standby)] {
                if let Some(host) = host {
                    assignments.entry(host).or_default().push((id, rank));
                }
            }
        }
        self.registry.set_assignments(assignments);
        is_unsettled
    }
}

impl RegionHosts {
    /// Makes the holder the primary after a takeover, and drops hosts that do not take the lease.
    fn follow_lease(
        &mut self,
        now: Duration,
        status: &RegionStatus,
        can_grant: bool,
        registry: &mut HostRegistry,
    ) {
        let previous_holder = std::mem::replace(&mut self.holder, status.host);
        self.crash_count = status.host_crash_count;
        let is_waiting = can_grant
            && !status.is_paused
            && status.phase == RegionPhase::Active
            && self.primary.is_some()
            && self.holder != self.primary;
        self.wait_start_time = is_waiting.then(|| self.wait_start_time.unwrap_or(now));
        self.offer_deadline = (is_waiting && self.holder.is_none() && !status.has_host_offer)
            .then(|| self.offer_deadline.unwrap_or(now + OFFER_TIMEOUT));
        let Some(primary) = self.primary.filter(|_| is_waiting) else {
            return;
        };
        let penalty = if previous_holder == self.primary && self.holder.is_some() {
            FAILURE_PENALTY
        } else if self.offer_deadline.take_if(|time| now >= *time).is_some() {
            if let Some(standby) = self.standby.take() {
                registry.avoid_host(standby, now + GRANT_TIMEOUT);
            }
            GRANT_TIMEOUT
        } else if self
            .wait_start_time
            .is_some_and(|time| now >= time + GRANT_TIMEOUT)
        {
            GRANT_TIMEOUT
        } else {
            return;
        };
        registry.avoid_host(primary, now + penalty);
        (self.primary, self.wait_start_time) = (None, None);
        self.cooldown_end_time = now + MOVE_COOLDOWN;
    }

    /// Replaces a primary that drains or has no session by the holder, or else by the standby. Both have
    /// loaded the terrain. A holder that only the directory cannot reach remains the primary.
    fn replace_lost_hosts(&mut self, registry: &HostRegistry) {
        let is_usable = |&host: &HostId| {
            registry.is_eligible(host) || (Some(host) == self.holder && !registry.is_draining(host))
        };
        self.standby = self.standby.filter(is_usable);
        if !self.primary.as_ref().is_some_and(is_usable) {
            self.primary = self.holder.filter(is_usable).or(self.standby);
            self.wait_start_time = None;
        }
    }
}
