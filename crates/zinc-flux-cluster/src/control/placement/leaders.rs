//! Finds a new leader for a region that must leave its node at once.

use std::collections::BTreeMap;

use zinc_flux_replication::NodeId;

use super::balance::HIGH_LOAD;
use super::{Planner, rotate_to_leader};
use crate::message::ReplicaNodes;

/// A region above this load is not heavy yet, but noise could soon make it so.
const MAX_LIGHT_LOAD: f64 = HIGH_LOAD * 0.75;
/// The load in cores that a directory replica counts for, so that it loses a tie between idle nodes.
const DIRECTORY_LOAD: f64 = 0.01;

impl Planner<'_> {
    /// Returns whether `region` would be alone on `node`, or all regions there would be light.
    pub(super) fn can_share(&self, node: NodeId, region: usize) -> bool {
        let led_regions = &self.nodes[&node].led_regions;
        let is_light =
            |&region: &usize| self.region_loads[region].compute_burst_load() < MAX_LIGHT_LOAD;
        led_regions.is_empty() || led_regions.iter().chain([&region]).all(is_light)
    }

    /// Returns whether `node` may take `region` over without exceeding `max_load`.
    fn can_take_over(&self, node: NodeId, region: usize, max_load: f64) -> bool {
        self.can_lead(node)
            && node != self.get_region_nodes(region)[0]
            && self.nodes[&node].demand.load + self.region_loads[region].demand.load <= max_load
            && self.can_share(node, region)
    }

    /// Returns `set` with a new leader for `region` first: the one that a failover has chosen, or
    /// else the one with the fewest regions of its kind.
    pub(super) fn find_leader_in_set(
        &self,
        region: usize,
        set: &[NodeId],
        max_load: f64,
    ) -> Option<ReplicaNodes> {
        let candidates = (set.iter()).filter(|&&node| self.can_take_over(node, region, max_load));
        let leader = candidates.min_by_key(|&&node| {
            let demand = self.nodes[&node].demand;
            let count = match self.is_fast(region) {
                true => demand.fast_region_count,
                false => demand.slow_region_count,
            };
            (
                Some(node) != self.region_loads[region].leader,
                count.round() as u64,
            )
        })?;
        Some(rotate_to_leader(set, *leader))
    }

    /// Returns a replica set in use that can take `region`, with its new leader first. It prefers
    /// a set without a slow node, then the least load on the leader and on the whole set.
    pub(super) fn find_idlest_set(&self, region: usize, max_load: f64) -> Option<ReplicaNodes> {
        let directory_nodes = self.view.directory_nodes.iter();
        let mut replica_loads: BTreeMap<NodeId, f64> = directory_nodes
            .map(|&node| (node, DIRECTORY_LOAD))
            .collect();
        let sets = self.group_by_set(|_| true);
        for (set, regions) in &sets {
            let load: f64 = (regions.iter())
                .map(|&region| self.region_loads[region].demand.load)
                .sum();
            (set.iter()).for_each(|&node| *replica_loads.entry(node).or_default() += load);
        }
        let candidates = (sets.keys())
            .filter(|set| set.iter().all(|&node| self.is_eligible(node)))
            .flat_map(|set| set.iter().map(|&leader| rotate_to_leader(set, leader)))
            .filter(|nodes| self.can_take_over(nodes[0], region, max_load));
        let rank_nodes = |nodes: &ReplicaNodes| {
            let (leader, set_loads) = (&self.nodes[&nodes[0]], nodes.iter());
            let set_load = set_loads
                .map(|node| replica_loads[node])
                .fold(0.0, f64::max);
            let leads_regions = !leader.led_regions.is_empty();
            (
                self.has_slow_node(nodes),
                leads_regions,
                leader.demand.load + set_load,
            )
        };
        candidates.min_by(|first, second| {
            (rank_nodes(first).partial_cmp(&rank_nodes(second))).expect("loads are numbers")
        })
    }
}
