//! Moves regions off a slow node.
//!
//! Invariant: the regions stay together on an idle target, so the move adds few wake-ups and syncs,
//! and no target becomes much busier than the slow node was.

use std::collections::BTreeMap;

use zinc_flux_replication::{GroupId, NodeId};

use super::balance::{MIN_RELATIVE_GAP, MIN_TICK_LOAD_GAP};
use super::{Planner, REPLICA_COUNT, rotate_to_leader};
use crate::message::ReplicaNodes;

/// The load in cores that a directory replica counts for, so that it loses a tie between idle nodes.
const DIRECTORY_LOAD: f64 = 0.01;

impl Planner<'_> {
    /// Makes balancing give `node` no region to lead. Repairs may still use it.
    pub fn mark_slow(&mut self, node: NodeId) {
        if let Some(load) = self.nodes.get_mut(&node) {
            load.is_slow = true;
        }
    }

    /// Returns whether `group` is a region that balancing may move in this round.
    pub fn is_movable(&self, group: GroupId) -> bool {
        let load = self.find_load(group);
        load.is_some_and(|load| load.is_movable) && !self.changes.contains_key(&group)
    }

    /// Moves the movable regions `groups`, which `source` leads. Returns those that have a target.
    pub fn plan_evacuation(&mut self, source: NodeId, groups: &[GroupId]) -> Vec<GroupId> {
        let max_shared_load = self.nodes[&source].tick_load * (1.0 + MIN_RELATIVE_GAP);
        let max_load = max_shared_load.max(MIN_TICK_LOAD_GAP);
        if let Some(capacity) = self.capacity {
            self.place_regions(
                capacity,
                groups
                    .iter()
                    .filter_map(|&group| self.find_index(group))
                    .collect(),
            );
        }
        let mut previous_target = None;
        let (remaining_groups, mut moved_groups): (Vec<GroupId>, Vec<_>) =
            groups.iter().partition(|&&group| self.is_movable(group));
        for group in remaining_groups {
            let region_load = self.find_load(group).map_or(0.0, |load| load.tick_load);
            let has_capacity = |planner: &Self, nodes: &ReplicaNodes, max_load| {
                planner.nodes[&nodes[0]].tick_load + region_load <= max_load
            };
            previous_target = previous_target
                .filter(|nodes| has_capacity(self, nodes, max_shared_load))
                .or_else(|| self.find_idlest_set(|nodes| has_capacity(self, nodes, max_load)));
            if let Some(nodes) = &previous_target {
                self.set_nodes(group, nodes.clone());
                moved_groups.push(group);
            }
        }
        moved_groups
    }

    /// Returns an existing replica set that `is_allowed`, with its new leader first. It prefers a
    /// set without a slow node, then the least load on the leader and on the whole set.
    fn find_idlest_set(&self, is_allowed: impl Fn(&ReplicaNodes) -> bool) -> Option<ReplicaNodes> {
        let directory_nodes = self.view.directory_nodes.iter();
        let mut replica_loads: BTreeMap<NodeId, f64> = directory_nodes
            .map(|&node| (node, DIRECTORY_LOAD))
            .collect();
        let mut sets = Vec::new();
        for (index, region) in self.region_loads.iter().enumerate() {
            let nodes = self.get_region_nodes(index);
            for &node in nodes {
                *replica_loads.entry(node).or_default() += region.tick_load;
            }
            if nodes.len() == REPLICA_COUNT && sets.last() != Some(&nodes) {
                sets.push(nodes);
            }
        }
        sets.retain(|nodes| nodes.iter().all(|&node| self.is_eligible(node)));
        let candidates = sets.into_iter().flat_map(|nodes| {
            let leaders = nodes.iter().filter(|&&node| self.can_lead(node));
            leaders.map(|&leader| rotate_to_leader(nodes, leader))
        });
        let scored_candidates = candidates.filter(is_allowed).map(|nodes| {
            let set_load = nodes.iter().map(|node| replica_loads[node]);
            let load = self.nodes[&nodes[0]].tick_load + set_load.fold(0.0, f64::max);
            ((self.has_slow_node(&nodes), load), nodes)
        });
        let best_candidate = scored_candidates.min_by(|(first, _), (second, _)| {
            (first.0.cmp(&second.0)).then(first.1.total_cmp(&second.1))
        });
        best_candidate.map(|(_, nodes)| nodes)
    }

    pub(super) fn can_lead(&self, node: NodeId) -> bool {
        self.is_eligible(node) && !self.nodes[&node].is_slow
    }

    pub(super) fn has_slow_node(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|node| self.nodes[node].is_slow)
    }
}
