//! Takes slow nodes out of the path of commits.
//!
//! A commit needs the leader and one follower. One slow node in a replica set therefore only loses
//! its leaderships, which copies nothing. A second one is replaced.
//! Invariant: no new leader is overloaded, unless the slow node was nearly as busy.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use zinc_flux_replication::{GroupId, NodeId};

use super::balance::{HIGH_LOAD, MIN_RELATIVE_GAP};
use super::{Planner, rotate_to_leader};
use crate::message::ReplicaNodes;

impl Planner<'_> {
    /// Makes balancing give `node` no region to lead. Repairs may still use it.
    pub fn mark_slow(&mut self, node: NodeId) {
        if let Some(load) = self.nodes.get_mut(&node) {
            load.is_slow = true;
        }
    }

    pub fn count_fast_regions(&self) -> usize {
        (0..self.regions.len())
            .filter(|&region| self.is_fast(region))
            .count()
    }

    /// Gives up to `max_region_count` regions of slow nodes a leader and a follower that are not slow. At most
    /// `max_move_count` go to another replica set, because their own is too busy.
    /// Returns the fast regions that get another leader.
    pub fn plan_evacuation(
        &mut self,
        max_move_count: usize,
        max_region_count: usize,
    ) -> Vec<GroupId> {
        let max_loads: BTreeMap<_, _> = (self.nodes.iter())
            .filter(|(_, load)| load.is_slow)
            .map(|(&node, load)| {
                (
                    node,
                    HIGH_LOAD.max(load.demand.load * (1.0 + MIN_RELATIVE_GAP)),
                )
            })
            .collect();
        let mut regions = Vec::from_iter((0..self.regions.len()).filter(|&region| {
            let nodes = self.get_region_nodes(region);
            nodes.iter().any(|node| max_loads.contains_key(node)) && self.can_move_urgently(region)
        }));
        // The budget goes to the regions whose commits the most ticks and commands wait for.
        regions.sort_by_key(|&region| {
            (
                !self.is_fast(region),
                Reverse(self.region_loads[region].command_load.to_bits()),
            )
        });
        let mut remaining_count = max_move_count;
        let (mut repaired_sets, mut moved_groups) = (BTreeMap::new(), Vec::new());
        let max_change_count = self.changes.len().saturating_add(max_region_count);
        for region in regions {
            if self.changes.len() >= max_change_count {
                break;
            }
            let old_nodes = self.get_region_nodes(region).clone();
            let mut set = old_nodes.clone();
            set.sort_unstable();
            let entry = repaired_sets.entry(set);
            let set = entry
                .or_insert_with_key(|set| self.restore_quorum(set))
                .clone();
            let mut nodes = set
                .contains(&old_nodes[0])
                .then(|| rotate_to_leader(&set, old_nodes[0]));
            if let Some(&max_load) = max_loads.get(&old_nodes[0]) {
                let new_nodes = self.find_leader_in_set(region, &set, max_load).or_else(|| {
                    remaining_count = remaining_count.checked_sub(1)?;
                    self.find_idlest_set(region, max_load)
                });
                if new_nodes.is_some() && self.is_fast(region) {
                    moved_groups.push(self.get_group(region));
                }
                nodes = new_nodes.or(nodes);
            }
            self.apply_assignments(Vec::from_iter(nodes.map(|nodes| (region, nodes))));
        }
        moved_groups
    }

    /// Gives the registry shard `group`, which is on `nodes`, a leader and a follower that are not slow.
    pub fn plan_shard_evacuation(&mut self, group: GroupId, nodes: &ReplicaNodes) {
        if self.has_slow_node(nodes) && !self.changes.contains_key(&group) {
            let set = self.restore_quorum(nodes);
            let leader = set.iter().find(|&&node| self.can_lead(node));
            let new_nodes = leader.map(|&leader| rotate_to_leader(&set, leader));
            if let Some(new_nodes) = new_nodes.filter(|new_nodes| new_nodes != nodes) {
                self.set_nodes(group, new_nodes);
            }
        }
    }

    /// Returns `set` with substitutes for all its slow nodes but one, as far as there are any.
    fn restore_quorum(&self, set: &ReplicaNodes) -> ReplicaNodes {
        let is_slow = |node: &&NodeId| self.nodes[node].is_slow;
        let mut nodes = set.clone();
        for slow_node in set.iter().filter(is_slow) {
            if nodes.iter().filter(is_slow).count() > 1 {
                let others = nodes.iter().copied().filter(|node| node != slow_node);
                let new_nodes = self.complete_set(others.collect());
                if self.is_complete_set(&new_nodes) && self.can_lead(new_nodes[2]) {
                    nodes = new_nodes;
                }
            }
        }
        nodes
    }
}
