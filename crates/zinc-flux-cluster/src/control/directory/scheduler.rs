//! Orders the parts of a placement round: healing first, and then balancing.
//!
//! Invariant: no change leaves a group in fewer racks than are alive, or involves two nodes whose
//! restarts are approved, unless it repairs that group.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_replication::{GroupId, NodeId};

use super::balancing::Balancer;
use super::directives::DirectivePlanner;
use super::healing::Healer;
use super::repair_pacing::count_permitted_repairs;
use super::shards::plan_shard_move;
use crate::control::observations::Observations;
use crate::control::placement::{Planner, REPLICA_COUNT, Topology};
use crate::message::peer::Directive;
use crate::message::{ClusterView, ReplicaNodes, is_region_group};

/// One round changes at most this many groups per member, or the minimum, because every node applies
/// the changes of a round at once. Leaders finish fewer in a second anyway.
const MAX_CHANGE_COUNT_PER_MEMBER: usize = 64;
const MIN_CHANGE_LIMIT: usize = 2048;

pub(super) struct Scheduler {
    pub healer: Healer,
    pub balancer: Balancer,
    pub directives: DirectivePlanner,
    /// By node, the region at which its next directives begin, if the latest ones have not reached all.
    next_groups: FxHashMap<NodeId, GroupId>,
}

impl Scheduler {
    pub fn new(now: Duration, max_fast_region_count: u32) -> Self {
        Self {
            healer: Healer::new(now),
            balancer: Balancer::new(now, max_fast_region_count),
            directives: DirectivePlanner::default(),
            next_groups: FxHashMap::default(),
        }
    }

    pub fn handle_placement_change(&mut self, now: Duration, group: GroupId) {
        self.balancer.handle_placement_change(now, group);
        self.directives.handle_placement_change(now, group);
    }

    /// Returns the placement changes of one round.
    pub fn plan_changes(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Vec<(GroupId, ReplicaNodes)> {
        let now = observations.now;
        self.healer.begin_round(view, observations);
        self.directives.drop_expired_state(now, view);
        let is_balancing =
            self.balancer.begin_round(view, observations) && self.healer.has_all_reports(now);
        if !view.is_running() || view.directory_nodes.len() < REPLICA_COUNT {
            return Vec::new();
        }
        let mut region_loads = self.balancer.update_region_loads(view, observations);
        let moves = &mut self.directives.moves;
        for (region, load) in view.regions.keys().zip(&mut region_loads) {
            if moves.is_backing_off(now, GroupId(region.0)) {
                (load.is_movable, load.leader) = (false, None);
            }
        }
        self.healer.record_sizes(view, &region_loads);
        let get_availability = |node| self.healer.get_availability(view, observations, node);
        let max_fast_region_count = self.balancer.max_fast_region_count;
        let mut planner =
            Planner::new(view, &region_loads, max_fast_region_count, get_availability);
        (self.balancer).mark_slow_nodes(view, observations, &region_loads, &mut planner);
        let topology = Topology::new(&view.members);
        let limits = self.healer.build_limits(view, observations, &topology);
        let mut repairs =
            (self.healer).list_repairs(view, observations, &topology, limits.rack_count, moves);
        let changes = self.balancer.iter_changes();
        if let Some(max_count) =
            count_permitted_repairs(view, observations, &topology, limits.rack_count, changes)
        {
            planner.postpone_repairs(&mut repairs, max_count);
        }
        planner.plan_repairs(&repairs, &limits);
        planner.record_cause("repair");
        let repaired_groups = FxHashSet::from_iter(planner.iter_changed_groups());
        if self.healer.has_all_reports(now) {
            (self.balancer).plan_moves(view, observations, &mut planner, is_balancing);
        }
        let mut causes = planner.take_causes();
        let mut changes = planner.into_changes();
        let is_movable =
            |group, nodes: &ReplicaNodes| self.balancer.is_movable(observations, group, nodes);
        if is_balancing && repaired_groups.is_empty() {
            let change = plan_shard_move(view, observations, is_movable);
            causes.extend(change.as_ref().map(|_| ("shard", 1)));
            changes.extend(change);
        }
        // Balancing reuses existing sets, some of which may not have regained a rack yet.
        changes.retain(|(group, nodes)| {
            repaired_groups.contains(group)
                || (topology.count_racks(nodes) >= limits.rack_count
                    && count_reserved_nodes(view, observations, *group, nodes) < 2)
        });
        let max_count = MIN_CHANGE_LIMIT.max(MAX_CHANGE_COUNT_PER_MEMBER * view.members.len());
        if changes.len() > max_count {
            // The directory and the registry are first, and then the regions with the most ticks.
            changes.sort_by_cached_key(|(group, _)| {
                let status = observations.get_region_status(*group);
                status.map(|status| status.tick_rate.get_period())
            });
            changes.truncate(max_count);
        }
        if !changes.is_empty() {
            tracing::info!(group_count = changes.len(), ?causes, "changing placement");
        }
        changes
    }

    /// Returns the next steps for the groups of `node`, which has just reported. It visits the directory,
    /// the registry and at most `max_count` regions, in turn, of those that may not be settled.
    pub fn plan_directives(
        &mut self,
        view: &ClusterView,
        observations: &mut Observations,
        node: NodeId,
        max_count: usize,
    ) -> Vec<Directive> {
        let Some((led_groups, unsettled_groups)) = observations.get_claimed_groups(node) else {
            return Vec::new();
        };
        let is_led =
            |observations: &Observations, group| observations.get_leader(group) == Some(node);
        if cfg!(debug_assertions) {
            for group in (led_groups - unsettled_groups)
                .iter()
                .filter(|&group| is_region_group(group))
            {
                assert!(
                    !is_led(observations, group)
                        || view.find_group_nodes(group).is_none()
                        || self.directives.is_settled(view, observations, group),
                    "region {group} of node {node} is not settled, and no report would visit it"
                );
            }
        }
        let first_group = self.next_groups.remove(&node).unwrap_or(GroupId::DIRECTORY);
        let mut regions = (unsettled_groups.iter_downward_from(first_group))
            .filter(|&group| is_region_group(group));
        let mut groups = Vec::from_iter(regions.by_ref().take(max_count));
        self.next_groups
            .extend(regions.next().map(|group| (node, group)));
        drop(regions);
        groups.extend((led_groups.iter().rev()).take_while(|&group| !is_region_group(group)));
        groups.sort_unstable();
        let mut directives = Vec::new();
        for group in groups {
            if is_led(observations, group) {
                let is_delayed = self.balancer.is_move_delayed(observations.now, group);
                let planner = &mut self.directives;
                directives.extend(planner.plan_directive(view, observations, group, is_delayed));
                if planner.is_settled(view, observations, group) {
                    observations.mark_settled(node, group);
                }
            }
        }
        directives
    }
}

/// Counts the nodes with an approved restart that `group` depends on while it moves to `new_nodes`.
fn count_reserved_nodes(
    view: &ClusterView,
    observations: &Observations,
    group: GroupId,
    new_nodes: &ReplicaNodes,
) -> usize {
    let is_reserved = |node: &NodeId| {
        (observations.get_live_report(*node)).is_some_and(|report| report.is_reserved)
    };
    let nodes = (view.iter_candidate_nodes(group)).chain(new_nodes.iter().copied());
    FxHashSet::from_iter(nodes.filter(is_reserved)).len()
}
