//! Orders the parts of a placement round: healing first, and then balancing.

use std::time::Duration;

use zinc_flux_replication::GroupId;

use super::balancing::Balancer;
use super::directives::DirectivePlanner;
use super::healing::{Healer, find_repairing_leader};
use super::shards::plan_shard_moves;
use crate::control::observations::Observations;
use crate::control::placement::{Availability, Planner, REPLICA_COUNT};
use crate::message::peer::Directive;
use crate::message::{ClusterView, ReplicaNodes};

pub(super) struct Scheduler {
    healer: Healer,
    pub balancer: Balancer,
    pub directives: DirectivePlanner,
}

impl Scheduler {
    pub fn new(now: Duration, max_fast_region_count: u32) -> Self {
        Self {
            healer: Healer::new(now),
            balancer: Balancer::new(now, max_fast_region_count),
            directives: DirectivePlanner::default(),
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
        self.healer.begin_round(now);
        self.directives.drop_expired_state(now, view);
        let is_balancing =
            self.balancer.begin_round(view, observations) && self.healer.has_all_reports(now);
        if !view.is_running() || view.directory_nodes.len() < REPLICA_COUNT {
            return Vec::new();
        }
        let get_availability = |node| self.healer.get_availability(view, observations, node);
        let region_loads = self.balancer.update_region_loads(view, observations);
        let max_fast_region_count = self.balancer.max_fast_region_count;
        let mut planner =
            Planner::new(view, &region_loads, max_fast_region_count, get_availability);
        planner.plan_repairs(find_repairing_leader(
            view,
            observations,
            GroupId::DIRECTORY,
        ));
        if is_balancing {
            self.balancer.plan_moves(view, observations, &mut planner);
        }
        let mut changes = planner.into_changes();
        let needs_move = |group, nodes: &ReplicaNodes| {
            find_repairing_leader(view, observations, group).is_some()
                && (nodes.iter()).any(|&node| get_availability(node) == Availability::Evacuating)
        };
        let is_movable = |group, nodes: &ReplicaNodes| {
            is_balancing && self.balancer.is_movable(observations, group, nodes)
        };
        changes.extend(plan_shard_moves(view, observations, needs_move, is_movable));
        changes
    }

    /// Returns the next step for `group`, whose leader has just reported.
    pub fn plan_directive(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        group: GroupId,
    ) -> Option<Directive> {
        let is_delayed = self.balancer.is_move_delayed(observations.now, group);
        (self.directives).plan_directive(view, observations, group, is_delayed)
    }
}
