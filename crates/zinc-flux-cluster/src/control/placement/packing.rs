//! Packs light regions onto few replica sets, because a node pays for each frame in which it wakes
//! and syncs, and little more for each further region in that frame.
//!
//! Invariant: a plan either relieves a node that overflows, or empties replica sets and leaves
//! spare capacity in the others. No plan can therefore undo another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use zinc_flux_replication::NodeId;

use super::REPLICA_COUNT;
use super::demand::Demand;
use super::planner::{Availability, Planner};
use super::tiling::Tiling;
use crate::message::ReplicaNodes;

/// Sets are emptied only if the others could take this multiple of the demand.
const SPARE_CAPACITY_FACTOR: f64 = 1.1;
/// A set without fast regions costs little, so slow ones move only above this multiple of the sets.
const SLOW_SET_FACTOR: usize = 2;

/// The regions of each replica set, by its sorted nodes.
pub(super) type RegionsBySet = BTreeMap<ReplicaNodes, Vec<usize>>;

impl Planner<'_> {
    /// Plans at most `max_move_count` moves that empty replica sets, for fast regions first. Slow
    /// ones then join the sets of fast ones, where their ticks need no wake-up of their own.
    /// Returns whether the world uses more sets than it needs.
    pub fn plan_consolidation(&mut self, max_move_count: usize) -> bool {
        let Some(capacity) = self.capacity else {
            return false;
        };
        let max_change_count = self.changes.len() + max_move_count;
        self.empty_sets(capacity, true, max_change_count)
            | self.empty_sets(capacity, false, max_change_count)
    }

    fn is_packable(&self, capacity: Demand, region: usize) -> bool {
        let load = &self.region_loads[region];
        self.is_movable(region)
            // The partners of a slow node lead its regions until it has recovered.
            && !self.has_slow_node(self.get_region_nodes(region))
            && load.is_measured
            && load.demand.fits(capacity)
    }

    pub(super) fn is_fast(&self, region: usize) -> bool {
        self.region_loads[region].demand.is_fast()
    }

    pub(super) fn group_by_set(&self, is_included: impl Fn(usize) -> bool) -> RegionsBySet {
        let mut sets = RegionsBySet::new();
        for region in (0..self.region_loads.len()).filter(|&region| is_included(region)) {
            let mut nodes = self.get_region_nodes(region).clone();
            nodes.sort_unstable();
            sets.entry(nodes).or_default().push(region);
        }
        sets
    }

    /// Returns `set_count` disjoint sets of nodes that are `is_usable`. It prefers those with fast regions, then those
    /// on machines that no chosen set uses, and then the fullest.
    pub(super) fn choose_sets(
        &self,
        sets: &RegionsBySet,
        set_count: usize,
        keeps_fast_sets: bool,
        is_usable: impl Fn(NodeId) -> bool,
    ) -> Vec<ReplicaNodes> {
        let is_healthy = |set: &ReplicaNodes| {
            set.len() == REPLICA_COUNT && set.iter().all(|&node| is_usable(node))
        };
        // Each candidate has the number of chosen nodes on its machines.
        let mut candidates: Vec<_> = (sets.iter().filter(|(set, _)| is_healthy(set)))
            .map(|(set, regions)| {
                let is_kept = keeps_fast_sets && regions.iter().any(|&region| self.is_fast(region));
                let machines: [_; REPLICA_COUNT] =
                    std::array::from_fn(|index| self.topology.get_domain(set[index]).machine_index);
                (Reverse(is_kept), 0, Reverse(regions.len()), machines, set)
            })
            .collect();
        let mut chosen_sets = Vec::new();
        while let Some(&(Reverse(is_kept), .., chosen_machines, chosen_set)) =
            candidates.iter().min()
            && (chosen_sets.len() < set_count || is_kept)
        {
            candidates.retain_mut(|(_, shared_count, _, machines, set)| {
                let count = machines
                    .iter()
                    .filter(|machine| chosen_machines.contains(machine))
                    .count();
                *shared_count += count;
                count == 0 || !set.iter().any(|node| chosen_set.contains(node))
            });
            chosen_sets.push(chosen_set.clone());
        }
        chosen_sets
    }

    /// Moves the fast regions, or else the slow ones, out of the sets that their demand does not
    /// need, until the round has `max_change_count` changes. Returns whether there are such sets.
    fn empty_sets(
        &mut self,
        capacity: Demand,
        moves_fast_regions: bool,
        max_change_count: usize,
    ) -> bool {
        let sets = self.group_by_set(|region| !moves_fast_regions || self.is_fast(region));
        let regions = || sets.values().flatten().copied();
        let demand: Demand = (regions().map(|region| self.region_loads[region].demand)).sum();
        let slow_count = self.nodes.values().filter(|load| load.is_slow).count();
        let required_count =
            (demand.count_nodes(capacity) + slow_count as f64) / REPLICA_COUNT as f64;
        let spare_count = (required_count * SPARE_CAPACITY_FACTOR).ceil() as usize;
        let set_factor = if moves_fast_regions {
            1
        } else {
            SLOW_SET_FACTOR
        };
        let has_surplus = sets.len() > spare_count * set_factor;
        let max_move_count = max_change_count.saturating_sub(self.changes.len());
        if !has_surplus || max_move_count == 0 {
            return has_surplus;
        }
        // A slow or briefly silent node keeps its set, because emptying one moves about 100 regions.
        let is_usable = |node| self.nodes[&node].availability != Availability::Evacuating;
        let kept_sets = self.choose_sets(&sets, spare_count, !moves_fast_regions, is_usable);
        let is_displaced = |region: &usize| {
            self.is_fast(*region) == moves_fast_regions && self.is_packable(capacity, *region)
        };
        let emptied_sets = Vec::from_iter((sets.iter()).filter_map(|(set, regions)| {
            (!kept_sets.contains(set) && regions.iter().all(is_displaced)).then_some(regions)
        }));
        let unassigned = emptied_sets.iter().copied().flatten().copied().collect();
        let mut tiling = Tiling::new(self, capacity, unassigned);
        kept_sets.iter().for_each(|set| tiling.add_set(set));
        tiling.fill_tiles();
        // A move out of a set that cannot be emptied gains nothing.
        let is_assigned = |region| !tiling.unassigned.contains(region);
        let moving_regions: BTreeSet<_> = (emptied_sets.into_iter())
            .filter(|regions| regions.iter().all(is_assigned))
            .flatten()
            .collect();
        let mut assignments = tiling.assignments;
        assignments.retain(|(region, _)| moving_regions.contains(region));
        assignments.truncate(max_move_count);
        self.apply_assignments(assignments);
        true
    }

    /// Moves at most `max_move_count` of the outermost regions of the nodes that overflow.
    pub fn plan_relief(&mut self, max_move_count: usize) {
        let Some(capacity) = self.capacity else {
            return;
        };
        let mut unassigned = BTreeSet::new();
        for load in self.nodes.values() {
            let mut demand = load.demand;
            while demand.overflows(capacity) && unassigned.len() < max_move_count {
                let needs_fast_region =
                    demand.fast_region_count > capacity.fast_region_count + 0.01;
                let is_kept = |region: &usize| {
                    load.led_regions.contains(region) && !unassigned.contains(region)
                };
                let candidates = (load.led_regions.iter().copied())
                    .filter(|region| is_kept(region) && self.is_packable(capacity, *region));
                let Some(region) = candidates.min_by_key(|&region| {
                    let neighbor_count = self.list_neighbors(region).filter(is_kept).count();
                    (self.is_fast(region) != needs_fast_region, neighbor_count)
                }) else {
                    break;
                };
                if needs_fast_region && !self.is_fast(region) {
                    break;
                }
                demand = demand - self.region_loads[region].demand;
                unassigned.insert(region);
            }
        }
        self.place_regions(capacity, unassigned);
    }

    /// Gives the `unassigned` regions to nodes with room, and to idle ones only if there is no other.
    fn place_regions(&mut self, capacity: Demand, unassigned: BTreeSet<usize>) {
        if unassigned.is_empty() {
            return;
        }
        let mut tiling = Tiling::new(self, capacity, unassigned);
        // Sets with fast regions are offered first, because a region costs least there.
        for sets in [
            self.group_by_set(|region| self.is_fast(region)),
            self.group_by_set(|_| true),
        ] {
            for set in self.choose_sets(&sets, sets.len(), true, |node| self.can_lead(node)) {
                if !set.iter().any(|&node| tiling.has_node(node)) {
                    tiling.add_set(&set);
                }
            }
            tiling.fill_tiles();
        }
        while !tiling.unassigned.is_empty() {
            let Some(set) = self.form_idle_set(|node| !tiling.has_node(node)) else {
                break;
            };
            tiling.add_set(&set);
            tiling.fill_tiles();
        }
        self.apply_assignments(tiling.assignments);
    }

    /// Returns three nodes without replicas that are `is_usable`, in all available racks and on the
    /// least loaded machines.
    pub(super) fn form_idle_set(&self, is_usable: impl Fn(NodeId) -> bool) -> Option<ReplicaNodes> {
        let get_machine = |node| self.topology.get_domain(node).machine_index;
        let mut replica_counts = vec![0; self.topology.get_index_limit()];
        let mut nodes = Vec::new();
        for (&node, load) in &self.nodes {
            replica_counts[get_machine(node)] += load.replica_count;
            if load.replica_count == 0 && self.can_lead(node) && is_usable(node) {
                nodes.push(node);
            }
        }
        let directory_nodes = &self.view.directory_nodes;
        nodes.sort_by_key(|node| {
            (
                directory_nodes.contains(node),
                self.rank_machine(*node),
                replica_counts[get_machine(*node)],
            )
        });
        Some(self.topology.fill_set(ReplicaNodes::new(), &nodes))
            .filter(|set| self.is_complete_set(set))
    }

    pub(super) fn apply_assignments(&mut self, assignments: Vec<(usize, ReplicaNodes)>) {
        for (region, nodes) in assignments {
            let current_nodes = self.get_region_nodes(region);
            if nodes.first() != current_nodes.first()
                || !super::is_same_node_set(&nodes, current_nodes)
            {
                self.set_nodes(self.get_group(region), nodes);
            }
        }
    }
}
