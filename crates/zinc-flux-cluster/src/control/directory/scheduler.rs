//! Decides when placement changes, and moves each group towards its placement step by step.
//!
//! Invariant: every step is derived from the committed placement and the latest report, so a lost
//! directive or a new leader at either end only repeats a step.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use super::incoming_nodes::IncomingNodes;
use super::region_meter::RegionMeter;
use super::shards::plan_shard_moves;
use super::slow_nodes::SlowNodes;
use crate::control::observations::{LIVENESS_TIMEOUT, Observations};
use crate::control::placement::{
    Availability, Planner, REPLICA_COUNT, RegionLoad, Topology, is_same_node_set,
};
use crate::message::peer::Directive;
use crate::message::{ClusterView, GroupOverview, GroupState, MemberState, ReplicaNodes};
use crate::request::compute_backoff;

/// The silence after which a node's replicas are replaced. An ordinary restart is shorter.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after a placement change during which balancing leaves the region alone.
const MOVE_COOLDOWN: Duration = Duration::from_secs(30);
/// The time for which a region stays with the leader that a failover gave it.
const FAILBACK_DELAY: Duration = Duration::from_secs(5);
/// The time for which balancing moves no region after the cut of an export or a backup.
const MIN_DOWNLOAD_PAUSE: Duration = Duration::from_secs(30);
const DOWNLOAD_PAUSE_PER_REGION: Duration = Duration::from_millis(20);
/// The time for which balancing waits after a node returns, so that snapshots do not compete with
/// the catch-up of its links and replicas.
const CATCH_UP_PAUSE: Duration = Duration::from_secs(5);
/// Packing empties no replica set while more than one group in this many is moving or has failed over.
const REGIONS_PER_UNSETTLED_GROUP: usize = 50;
/// The time before a packing move starts, in which other nodes learn where the region will be.
const PACKING_MOVE_DELAY: Duration = Duration::from_secs(3);
/// The time between the starts of two packing moves to one node.
const PACKING_MOVE_INTERVAL: Duration = Duration::from_millis(333);
/// The time from the start of a move until the tick latency of its target no longer shows it.
const MOVE_SETTLING_TIME: Duration = Duration::from_secs(6);
const MIN_TRANSFER_BACKOFF: Duration = Duration::from_millis(500);
const MAX_TRANSFER_BACKOFF: Duration = Duration::from_secs(60);

/// Spaces out the transfers of one group's leadership, because its target may keep giving it up.
struct TransferBackoff {
    next_time: Duration,
    attempt_count: u32,
}

pub(super) struct Scheduler {
    /// Since when this leader has been receiving reports without interruption.
    observation_start_time: Duration,
    previous_round_time: Duration,
    balancing_resume_time: Duration,
    live_node_count: usize,
    catch_up_end_time: Duration,
    max_fast_region_count: u32,
    meters: FxHashMap<RegionId, RegionMeter>,
    change_times: FxHashMap<GroupId, Duration>,
    /// Since when each group's voters have differed from its placement. A repeated request resets `change_times`.
    mismatch_times: FxHashMap<GroupId, Duration>,
    /// When each planned packing move may begin.
    move_start_times: FxHashMap<GroupId, Duration>,
    transfer_backoffs: FxHashMap<GroupId, TransferBackoff>,
    slow_nodes: SlowNodes,
    pub incoming_nodes: IncomingNodes,
}

impl Scheduler {
    pub fn new(now: Duration, max_fast_region_count: u32) -> Self {
        Self {
            observation_start_time: now,
            previous_round_time: now,
            balancing_resume_time: now,
            live_node_count: usize::MAX,
            catch_up_end_time: now,
            max_fast_region_count,
            meters: FxHashMap::default(),
            change_times: FxHashMap::default(),
            mismatch_times: FxHashMap::default(),
            move_start_times: FxHashMap::default(),
            transfer_backoffs: FxHashMap::default(),
            slow_nodes: SlowNodes::new(),
            incoming_nodes: IncomingNodes::default(),
        }
    }

    /// A new replica lacks the retained cuts, so a move would fail their download. A pause is never
    /// extended, so that frequent exports cannot prevent balancing.
    pub fn pause_balancing(&mut self, now: Duration) {
        if self.previous_round_time >= self.balancing_resume_time {
            let pause =
                MIN_DOWNLOAD_PAUSE.max(DOWNLOAD_PAUSE_PER_REGION * self.meters.len() as u32);
            self.balancing_resume_time = now + pause;
        }
    }

    pub fn handle_placement_change(&mut self, now: Duration, group: GroupId) {
        self.change_times.insert(group, now);
        self.transfer_backoffs.insert(
            group,
            TransferBackoff {
                next_time: now,
                attempt_count: 0,
            },
        );
    }

    /// Returns the placement changes of one round.
    pub fn plan_changes(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Vec<(GroupId, ReplicaNodes)> {
        let now = observations.now;
        // After a pause of this process, the silence of other nodes proves nothing.
        if now > std::mem::replace(&mut self.previous_round_time, now) + LIVENESS_TIMEOUT {
            self.observation_start_time = now;
        }
        self.change_times
            .retain(|_, time| now < *time + MOVE_COOLDOWN);
        self.move_start_times.retain(|_, time| now < *time);
        self.transfer_backoffs
            .retain(|_, backoff| now < backoff.next_time + MAX_TRANSFER_BACKOFF);
        self.incoming_nodes.drop_deleted_groups(view);
        (self.mismatch_times).retain(|&group, _| view.find_group_nodes(group).is_some());
        if !view.is_running() || view.directory_nodes.len() < REPLICA_COUNT {
            return Vec::new();
        }
        let live_node_count = view
            .members
            .keys()
            .filter_map(|&node| observations.get_live_report(node))
            .count();
        if std::mem::replace(&mut self.live_node_count, live_node_count) < live_node_count {
            self.catch_up_end_time = now + CATCH_UP_PAUSE;
        }
        let region_loads = self.update_region_loads(view, observations);
        let mut planner = Planner::new(view, &region_loads, self.max_fast_region_count, |node| {
            self.get_availability(view, observations, node)
        });
        planner.plan_repairs(find_repairing_leader(
            view,
            observations,
            GroupId::DIRECTORY,
        ));
        let is_balancing = now >= self.observation_start_time + LIVENESS_TIMEOUT
            && now >= self.balancing_resume_time.max(self.catch_up_end_time);
        if is_balancing {
            let is_moving = |&(group, nodes): &(GroupId, &ReplicaNodes)| {
                self.change_times.contains_key(&group) && !observations.is_settled_on(group, nodes)
            };
            let max_move_count = (4 + view.members.len() / 32)
                .saturating_sub(view.iter_groups().filter(is_moving).count());
            let move_count =
                (self.slow_nodes).plan_moves(view, observations, &mut planner, max_move_count);
            let mut max_move_count = max_move_count - move_count;
            let is_directory_movable =
                self.is_movable(observations, GroupId::DIRECTORY, &view.directory_nodes);
            max_move_count -= planner.plan_rack_repairs(is_directory_movable, max_move_count);
            let unsettled_count = (view.iter_groups())
                .filter(|&(group, nodes)| !observations.is_settled_on(group, nodes))
                .count();
            let is_stable = now >= self.slow_nodes.resume_time
                && unsettled_count <= 1 + view.regions.len() / REGIONS_PER_UNSETTLED_GROUP;
            self.stagger_moves(now, planner.plan_packing(max_move_count, is_stable));
            planner.plan_moves(max_move_count);
        }
        let mut changes = planner.into_changes();
        let needs_move = |group, nodes: &ReplicaNodes| {
            find_repairing_leader(view, observations, group).is_some()
                && (nodes.iter()).any(|&node| {
                    self.get_availability(view, observations, node) == Availability::Evacuating
                })
        };
        let is_movable = |group, nodes: &ReplicaNodes| {
            is_balancing && self.is_movable(observations, group, nodes)
        };
        changes.extend(plan_shard_moves(view, observations, needs_move, is_movable));
        changes
    }

    /// Returns why `group` is listed as a problem, if it serves and its move is older than [`MOVE_COOLDOWN`].
    pub fn describe_overdue_move(
        &self,
        now: Duration,
        group: GroupId,
        overview: &GroupOverview,
    ) -> Option<String> {
        let is_overdue = overview.state == GroupState::Serving
            && !is_same_node_set(&overview.replica_nodes, &overview.target_nodes)
            && (self.mismatch_times.get(&group)).is_some_and(|&time| now >= time + MOVE_COOLDOWN);
        is_overdue.then(|| format!(
            "a move has not finished within {MOVE_COOLDOWN:?}; unless a large state is being copied, connect the leader to the target_replicas of `zinc-flux status --json`, or drain the one that it cannot reach"
        ))
    }

    /// Returns whether `group` is healthy on `nodes`, and has not moved recently.
    fn is_movable(&self, observations: &Observations, group: GroupId, nodes: &[NodeId]) -> bool {
        !self.change_times.contains_key(&group)
            && observations.is_placed_on(group, nodes)
            && (nodes.iter()).all(|&node| observations.is_healthy(group, node))
    }

    /// Spreads `moves` over time, because a node that receives many snapshots at once misses ticks.
    fn stagger_moves(&mut self, now: Duration, moves: Vec<(GroupId, NodeId)>) {
        let first_time = now + PACKING_MOVE_DELAY;
        let mut next_times = FxHashMap::default();
        for (group, target) in moves {
            let time = next_times.entry(target).or_insert(first_time);
            self.move_start_times.insert(group, *time);
            if *time > first_time + 2 * PACKING_MOVE_INTERVAL {
                let resume_time = &mut self.slow_nodes.resume_time;
                *resume_time = (*time + MOVE_SETTLING_TIME).max(*resume_time);
            }
            *time += PACKING_MOVE_INTERVAL;
        }
    }

    fn update_region_loads(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Vec<RegionLoad> {
        self.meters.retain(|id, _| view.regions.contains_key(id));
        let loads = view.regions.iter().map(|(&id, region)| {
            let group = GroupId(id.0);
            let is_movable = !region.is_pinned
                && self.is_movable(observations, group, &region.nodes)
                && observations.is_settled_on(group, &region.nodes);
            let meter = self.meters.entry(id).or_default();
            if let Some(status) = observations.get_region_status(group) {
                meter.record_status(observations.now, status);
            }
            RegionLoad {
                leader: find_repairing_leader(view, observations, group),
                tick_load: meter.tick_load,
                demand: meter.demand,
                is_measured: meter.is_measured(),
                is_movable,
            }
        });
        loads.collect()
    }

    fn get_availability(
        &self,
        view: &ClusterView,
        observations: &Observations,
        node: NodeId,
    ) -> Availability {
        let silence_start_time = observations
            .get_report_time(node)
            .unwrap_or_default()
            .max(self.observation_start_time);
        if view.members[&node].state != MemberState::Active
            || observations.now >= silence_start_time + REPLACEMENT_TIMEOUT
            // A node accepts leadership if it has no partners, or their disks hang too.
            || (observations.has_hung_disk(node) && !accepts_leadership(observations, node))
        {
            Availability::Evacuating
        } else if accepts_leadership(observations, node) && observations.can_store_replicas(node) {
            Availability::Eligible
        } else {
            Availability::Suspect
        }
    }

    /// Returns the next step for `group`, whose leader has just reported.
    pub fn plan_directive(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
    ) -> Option<Directive> {
        let directive = self.choose_directive(view, observations, group);
        let report = observations.get_group_report(group)?;
        (self.incoming_nodes).record_report(observations.now, view, report, directive.as_ref());
        let target_nodes = view.find_group_nodes(group);
        if target_nodes.is_none_or(|nodes| is_same_node_set(&report.voter_nodes, nodes)) {
            self.mismatch_times.remove(&group);
        } else {
            self.mismatch_times.entry(group).or_insert(observations.now);
        }
        directive
    }

    fn choose_directive(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
    ) -> Option<Directive> {
        if (self.move_start_times.get(&group)).is_some_and(|&time| observations.now < time) {
            return None;
        }
        let leader = observations.get_leader(group)?;
        let voter_nodes = &observations.get_group_report(group)?.voter_nodes;
        let target_nodes = view
            .find_group_nodes(group)
            .filter(|nodes| !nodes.is_empty())?;
        let can_lead = |node: &NodeId| {
            voter_nodes.contains(node)
                && (view.world.is_none() || observations.is_healthy(group, *node))
                && accepts_leadership(observations, *node)
        };
        if !target_nodes.contains(&leader) {
            // A leader never removes itself: it transfers the leadership, with a field checkpoint.
            if let Some(&successor) = target_nodes.iter().find(|node| can_lead(node)) {
                return Some(Directive::TransferLeadership(group, successor));
            }
            let nodes = Topology::new(&view.members).extend_set([leader][..].into(), target_nodes);
            return plan_membership_change(observations, group, nodes);
        }
        if !observations.is_placed_on(group, target_nodes) {
            return plan_membership_change(observations, group, target_nodes.clone());
        }
        let preferred_leader = target_nodes[0];
        if group == GroupId::DIRECTORY || preferred_leader == leader || !can_lead(&preferred_leader)
        {
            return None;
        }
        let now = observations.now;
        let backoff = self
            .transfer_backoffs
            .entry(group)
            .or_insert(TransferBackoff {
                next_time: now + FAILBACK_DELAY,
                attempt_count: 3,
            });
        if now < backoff.next_time {
            return None;
        }
        backoff.attempt_count += 1;
        backoff.next_time = now
            + compute_backoff(
                MIN_TRANSFER_BACKOFF,
                MAX_TRANSFER_BACKOFF,
                backoff.attempt_count,
            );
        Some(Directive::TransferLeadership(group, preferred_leader))
    }
}

/// Returns the leader of `group`, unless it reaches all its intended replicas and none is draining.
///
/// A node that only the directory cannot reach is not dead. That is also the state of most nodes in
/// the first second after a partition heals.
fn find_repairing_leader(
    view: &ClusterView,
    observations: &Observations,
    group: GroupId,
) -> Option<NodeId> {
    let nodes = view.find_group_nodes(group)?;
    let is_intact = observations.get_group_report(group)?.reaches_all_voters
        && observations.is_placed_on(group, nodes)
        && nodes
            .iter()
            .all(|node| view.members[node].state == MemberState::Active);
    observations.get_leader(group).filter(|_| !is_intact)
}

/// Returns the change to `nodes`, without those that are down and have no replica yet, because one
/// unreachable learner delays the promotion of the others. A group never shrinks.
fn plan_membership_change(
    observations: &Observations,
    group: GroupId,
    mut nodes: ReplicaNodes,
) -> Option<Directive> {
    let voter_nodes = &observations.get_group_report(group)?.voter_nodes;
    nodes
        .retain(|node| voter_nodes.contains(node) || observations.get_live_report(*node).is_some());
    let is_useful = nodes.len() >= voter_nodes.len().min(REPLICA_COUNT)
        && !observations.is_placed_on(group, &nodes);
    is_useful.then_some(Directive::SetNodes(group, nodes))
}

fn accepts_leadership(observations: &Observations, node: NodeId) -> bool {
    observations
        .get_live_report(node)
        .is_some_and(|report| report.accepts_leadership)
}
