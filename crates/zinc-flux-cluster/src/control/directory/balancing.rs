//! Decides when regions move for their load: off slow nodes, into packed sets and between leaders.
//!
//! Invariant: only an overloaded leader makes a region move beyond a budget, and only that or a slow
//! one before its cooldown has ended.

mod command_costs;
mod move_budget;
mod surge;

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use super::region_meter::RegionMeter;
use super::slow_nodes::SlowNodes;
use crate::control::observations::Observations;
use crate::control::placement::{Planner, RegionLoad};
use crate::message::{ClusterView, ReplicaNodes};
use command_costs::CommandCosts;
use move_budget::MoveBudget;
pub(super) use move_budget::RecentChanges;
use surge::SurgeDetector;

/// Packing and balancing may move one region in this many, or the minimum, per minute.
const REGIONS_PER_MOVE: usize = 5;
const MIN_MOVE_COUNT: usize = 16;
/// The same for moves off slow nodes, by the number of fast regions. In a cluster that is short of CPU, each new
/// leader would be slow next.
const FAST_REGIONS_PER_EVACUATION: usize = 2;
const MIN_EVACUATION_COUNT: usize = 256;
/// The time after a placement change during which balancing leaves the region alone.
const MOVE_COOLDOWN: Duration = Duration::from_secs(30);
/// The time after a placement change for which a region keeps the cost of its commands.
const COST_MEASUREMENT_DELAY: Duration = Duration::from_secs(8);
/// The time for which balancing waits after a node returns, so that snapshots do not compete with
/// the catch-up of its links and replicas.
const CATCH_UP_PAUSE: Duration = Duration::from_secs(5);
/// Packing empties no replica set while more than one group in this many is moving or has failed over.
const REGIONS_PER_UNSETTLED_GROUP: usize = 50;
/// The time before a packing move starts, in which other nodes learn where the region will be.
const PACKING_MOVE_DELAY: Duration = Duration::from_secs(3);
/// The time between the starts of two packing moves to one node.
const PACKING_MOVE_INTERVAL: Duration = Duration::from_millis(333);

pub(super) struct Balancer {
    live_node_count: usize,
    catch_up_end_time: Duration,
    pub max_fast_region_count: u32,
    meters: FxHashMap<RegionId, RegionMeter>,
    command_costs: CommandCosts,
    surge: SurgeDetector,
    change_times: FxHashMap<GroupId, Duration>,
    /// When each planned packing move may begin.
    move_start_times: FxHashMap<GroupId, Duration>,
    slow_nodes: SlowNodes,
    budget: MoveBudget,
    evacuation_budget: MoveBudget,
}

impl Balancer {
    pub fn new(now: Duration, max_fast_region_count: u32) -> Self {
        Self {
            live_node_count: usize::MAX,
            catch_up_end_time: now,
            max_fast_region_count,
            meters: FxHashMap::default(),
            command_costs: CommandCosts::default(),
            surge: SurgeDetector::default(),
            change_times: FxHashMap::default(),
            move_start_times: FxHashMap::default(),
            slow_nodes: SlowNodes::default(),
            budget: MoveBudget::default(),
            evacuation_budget: MoveBudget::default(),
        }
    }

    pub fn handle_placement_change(&mut self, now: Duration, group: GroupId) {
        self.change_times.insert(group, now);
    }

    /// Continues the cooldowns and the budgets of the directory's previous leader. The causes of its
    /// `changes` are unknown, so each counts against both budgets.
    pub fn inherit_changes(&mut self, now: Duration, changes: &RecentChanges) {
        self.change_times.extend(changes.iter_changes(now));
        for budget in [&mut self.budget, &mut self.evacuation_budget] {
            *budget = MoveBudget::with_spent_moves(now, changes.iter_changes(now).count());
        }
    }

    /// Iterates over the groups in their cooldown, each with the time of its placement change.
    pub fn iter_changes(&self) -> impl Iterator<Item = (GroupId, Duration)> {
        self.change_times
            .iter()
            .map(|(&group, &time)| (group, time))
    }

    /// Returns whether the move of `group` is planned, and must not begin yet.
    pub fn is_move_delayed(&self, now: Duration, group: GroupId) -> bool {
        (self.move_start_times.get(&group)).is_some_and(|&time| now < time)
    }

    /// Expires the timers of earlier rounds, and returns whether this round may balance.
    pub fn begin_round(&mut self, view: &ClusterView, observations: &Observations) -> bool {
        let now = observations.now;
        self.change_times
            .retain(|_, time| now < *time + MOVE_COOLDOWN);
        self.move_start_times.retain(|_, time| now < *time);
        if view.is_running() {
            let live_node_count = observations.count_live_members(view);
            if std::mem::replace(&mut self.live_node_count, live_node_count) < live_node_count {
                self.catch_up_end_time = now + CATCH_UP_PAUSE;
            }
        } else {
            self.surge.await_launch();
        }
        now >= self.catch_up_end_time
    }

    /// Tells `planner` which nodes are slow.
    pub fn mark_slow_nodes(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        region_loads: &[RegionLoad],
        planner: &mut Planner,
    ) {
        let is_excused = self.surge.explains_delays(observations.now);
        for node in (self.slow_nodes).update_verdicts(view, observations, region_loads, is_excused)
        {
            planner.mark_slow(node);
        }
    }

    /// Adds this round's moves to `planner`. Without `is_balancing`, it adds only the urgent ones.
    pub fn plan_moves(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        planner: &mut Planner,
        is_balancing: bool,
    ) {
        let is_moving = |&(group, nodes): &(GroupId, &ReplicaNodes)| {
            self.change_times.contains_key(&group) && !observations.is_settled_on(group, nodes)
        };
        let max_move_count = (4 + view.members.len() / 32)
            .saturating_sub(view.iter_groups().filter(is_moving).count());
        let change_count = planner.get_changes().len();
        self.plan_urgent_moves(view, observations, planner, max_move_count);
        if is_balancing && !self.surge.is_burst() {
            let urgent_count = planner.get_changes().len() - change_count;
            let max_move_count = max_move_count.saturating_sub(urgent_count);
            self.plan_budgeted_moves(view, observations, planner, max_move_count);
        }
    }

    fn plan_urgent_moves(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        planner: &mut Planner,
        max_move_count: usize,
    ) {
        let budget = &mut self.evacuation_budget;
        let capacity = planner.count_fast_regions() / FAST_REGIONS_PER_EVACUATION;
        budget.refill(observations.now, capacity.max(MIN_EVACUATION_COUNT));
        let change_count = planner.get_changes().len();
        for group in planner.plan_evacuation(max_move_count, budget.count_remaining_moves()) {
            self.slow_nodes.record_move(observations.now, group);
        }
        budget.spend_moves(planner.get_changes().len() - change_count);
        planner.record_cause("slow node");
        for (shard, placement) in view.iter_shards() {
            let (group, nodes) = (shard.get_group(), &placement.nodes);
            // The next leader of an incomplete shard would begin its scan again.
            if observations.is_shard_complete(shard) && observations.is_placed_on(group, nodes) {
                planner.plan_shard_evacuation(group, nodes);
            }
        }
        planner.record_cause("shard on a slow node");
        planner.plan_isolation(max_move_count);
        planner.record_cause("isolation");
    }

    fn plan_budgeted_moves(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        planner: &mut Planner,
        max_move_count: usize,
    ) {
        let now = observations.now;
        self.budget.refill(
            now,
            (view.regions.len() / REGIONS_PER_MOVE).max(MIN_MOVE_COUNT),
        );
        let budgeted_count = max_move_count.min(self.budget.count_remaining_moves());
        let unsettled_count = (view.iter_groups())
            .filter(|&(group, nodes)| !observations.is_settled_on(group, nodes))
            .count();
        let is_stable = unsettled_count <= 1 + view.regions.len() / REGIONS_PER_UNSETTLED_GROUP;
        let earlier_changes = planner.get_changes().clone();
        // Preemption makes ticks seem costly, and the copies would need CPU that no machine has.
        let lacks_cpu = observations.lacks_cpu();
        planner.plan_relief(if lacks_cpu { 0 } else { budgeted_count });
        planner.record_cause("relief");
        let consolidation_count = self.budget.count_consolidation_moves(now);
        let has_surplus = planner.plan_consolidation(if is_stable && !lacks_cpu {
            consolidation_count
        } else {
            0
        });
        planner.record_cause("packing");
        self.budget.record_surplus(now, has_surplus);
        let packing_moves = (planner.get_changes().iter())
            .filter(|(group, _)| !earlier_changes.contains_key(group))
            .map(|(&group, nodes)| (group, nodes[0]));
        self.stagger_moves(now, packing_moves);
        let packed_count = planner.get_changes().len() - earlier_changes.len();
        planner.plan_moves(match planner.has_overloaded_node() {
            true => max_move_count,
            false => budgeted_count.saturating_sub(packed_count),
        });
        planner.record_cause("leader balance");
        (self.budget).spend_moves(planner.get_changes().len() - earlier_changes.len());
    }

    /// Returns whether `group` is healthy on `nodes`, and has not moved recently.
    pub fn is_movable(
        &self,
        observations: &Observations,
        group: GroupId,
        nodes: &[NodeId],
    ) -> bool {
        !self.change_times.contains_key(&group)
            && observations.is_placed_on(group, nodes)
            && (nodes.iter()).all(|&node| observations.is_healthy(group, node))
    }

    /// Spreads `moves` over time, because a node that receives many snapshots at once misses ticks.
    fn stagger_moves(&mut self, now: Duration, moves: impl Iterator<Item = (GroupId, NodeId)>) {
        let first_time = now + PACKING_MOVE_DELAY;
        let mut next_times = FxHashMap::default();
        for (group, target) in moves {
            let time = next_times.entry(target).or_insert(first_time);
            self.move_start_times.insert(group, *time);
            *time += PACKING_MOVE_INTERVAL;
        }
    }

    /// Apportions each node's busy time to the commands of its regions, unless they are in a burst.
    fn measure_commands(&mut self, view: &ClusterView, observations: &Observations) {
        let now = observations.now;
        let mut regions = Vec::with_capacity(view.regions.len());
        let mut total_rate = None;
        for (&id, region) in &view.regions {
            let group = GroupId(id.0);
            if let Some(status) = observations.get_region_status(group) {
                let meter = self.meters.entry(id).or_default();
                let leader = observations.get_leader(group);
                let report_time = leader.and_then(|leader| observations.get_report_time(leader));
                meter.count_commands(report_time.unwrap_or(now), status);
                if let Some(rate) = meter.latest_command_rate {
                    *total_rate.get_or_insert(0.0) += rate;
                }
                regions.push((id, leader, &region.nodes, status));
            }
        }
        if let Some(rate) = total_rate {
            self.surge.record_rate(now, rate);
        }
        if self.surge.is_burst() {
            return self.command_costs.skip_round();
        }
        let costs = &mut self.command_costs;
        costs.begin_round(view.iter_members().map(|(node, _)| node), observations);
        for &(id, leader, nodes, status) in &regions {
            let meter = self.meters.entry(id).or_default();
            meter.update_command_rate();
            if let Some((leader, rate)) = leader.zip(meter.latest_command_rate) {
                costs.add_region(leader, nodes, rate, status.tick_rate.get_hz());
            }
        }
        costs.finish_round();
        // A node that lacks CPU is also busy while it is preempted, and more leaders would need more CPU.
        let is_late = observations.is_median_node_late();
        for (id, leader, ..) in regions {
            // The busy time of a new leader reflects the region only after some rounds.
            let has_moved = (self.change_times.get(&GroupId(id.0)))
                .is_some_and(|&time| now < time + COST_MEASUREMENT_DELAY);
            let cost = leader.and_then(|leader| costs.compute_cost(leader));
            (self.meters.entry(id).or_default())
                .price_commands(cost.filter(|_| !has_moved && !is_late));
        }
    }

    pub fn update_region_loads(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Vec<RegionLoad> {
        self.meters.retain(|id, _| view.regions.contains_key(id));
        self.measure_commands(view, observations);
        let loads = view.regions.iter().map(|(&id, region)| {
            let group = GroupId(id.0);
            let is_movable = !region.is_pinned
                && self.is_movable(observations, group, &region.nodes)
                && observations.is_settled_on(group, &region.nodes);
            let meter = self.meters.entry(id).or_default();
            if let Some(status) = observations.get_region_status(group) {
                meter.record_status(status);
            }
            RegionLoad {
                leader: (observations.get_leader(group)).filter(|_| {
                    !region.is_pinned && observations.is_placed_on(group, &region.nodes)
                }),
                command_load: meter.command_load,
                min_command_load: meter.min_command_load,
                demand: meter.demand,
                is_measured: meter.is_measured(),
                is_movable,
            }
        });
        loads.collect()
    }
}
