//! Packs light regions onto few replica sets, because a node pays for each frame in which it wakes
//! and syncs, and little more for each further region in that frame.
//!
//! Invariant: a plan either relieves a node that overflows, or empties replica sets and leaves
//! spare capacity in the others. No plan can therefore undo another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use zinc_flux_replication::{GroupId, NodeId};

use super::REPLICA_COUNT;
use super::demand::Demand;
use super::planner::{Availability, Planner};
use super::tiling::Tiling;
use crate::message::ReplicaNodes;

/// Sets are emptied only if the others could take this multiple of the demand.
const SPARE_CAPACITY_FACTOR: f64 = 1.1;
/// A set without fast regions costs little, so slow ones move only above this multiple of the sets.
const SLOW_SET_FACTOR: usize = 2;
/// Sets are emptied only once this share of their regions is measured and may move.
const MIN_MOVABLE_FRACTION: f64 = 0.9;
/// All regions get new tiles if more than this share of them must move.
const MIN_RETILED_FRACTION: f64 = 0.2;

/// The regions of each replica set, by its sorted nodes.
type RegionsBySet = BTreeMap<ReplicaNodes, Vec<usize>>;

impl Planner<'_> {
    /// Plans the moves that pack regions, fast ones first. Slow ones then join the sets of fast
    /// ones, where their ticks need no wake-up of their own. At most `max_relief_count` regions
    /// leave nodes that overflow. Returns each moved region with its new leader.
    pub fn plan_packing(
        &mut self,
        max_relief_count: usize,
        empties_sets: bool,
    ) -> Vec<(GroupId, NodeId)> {
        let Some(capacity) = self.capacity else {
            return Vec::new();
        };
        let earlier_changes = self.changes.clone();
        self.relieve_nodes(capacity, max_relief_count);
        if empties_sets {
            self.empty_sets(capacity, true);
            self.empty_sets(capacity, false);
        }
        (self.changes.iter())
            .filter(|(group, _)| !earlier_changes.contains_key(group))
            .map(|(&group, nodes)| (group, nodes[0]))
            .collect()
    }

    /// Makes packing leave `group` where it is.
    pub fn exempt_region(&mut self, group: GroupId) {
        self.exempt_regions.extend(self.find_index(group));
    }

    fn is_packable(&self, capacity: Demand, region: usize) -> bool {
        let load = &self.region_loads[region];
        self.is_movable(self.get_group(region))
            && !self.exempt_regions.contains(&region)
            && load.is_measured
            && load.demand.fits(capacity)
    }

    fn is_fast(&self, region: usize) -> bool {
        self.region_loads[region].demand.is_fast()
    }

    fn group_by_set(&self, is_included: impl Fn(usize) -> bool) -> RegionsBySet {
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
    fn choose_sets(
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

    /// Moves the fast regions, or else the slow ones, out of the sets that their demand does not need.
    fn empty_sets(&mut self, capacity: Demand, moves_fast_regions: bool) {
        let is_counted = |region| !moves_fast_regions || self.is_fast(region);
        let sets = self.group_by_set(is_counted);
        let regions = || sets.values().flatten().copied();
        let demand = regions().fold(Demand::default(), |sum, region| {
            sum + self.region_loads[region].demand
        });
        // A slow or briefly silent node keeps its set, because emptying one moves about 100 regions.
        let is_usable = |node| self.nodes[&node].availability != Availability::Evacuating;
        let slow_count = self.nodes.values().filter(|load| load.is_slow).count();
        let required_count =
            (demand.count_nodes(capacity) + slow_count as f64) / REPLICA_COUNT as f64;
        let spare_count = (required_count * SPARE_CAPACITY_FACTOR).ceil() as usize;
        let max_count = if moves_fast_regions {
            spare_count
        } else {
            spare_count * SLOW_SET_FACTOR
        };
        if sets.len() <= max_count {
            return;
        }
        let is_selected = |region: &usize| {
            self.is_fast(*region) == moves_fast_regions && !self.exempt_regions.contains(region)
        };
        let mut unassigned: BTreeSet<_> = regions().filter(is_selected).collect();
        let selected_count = unassigned.len();
        unassigned.retain(|&region| self.is_packable(capacity, region));
        if (unassigned.len() as f64) < selected_count as f64 * MIN_MOVABLE_FRACTION {
            return;
        }
        let mut kept_sets = self.choose_sets(&sets, spare_count, !moves_fast_regions, is_usable);
        let kept_regions: BTreeSet<_> = kept_sets
            .iter()
            .flat_map(|set| &sets[set])
            .copied()
            .collect();
        let displaced_regions = &unassigned - &kept_regions;
        // If many regions move anyway, new tiles for all of them have fewer remote borders.
        let retiles_all =
            displaced_regions.len() as f64 > unassigned.len() as f64 * MIN_RETILED_FRACTION;
        if retiles_all {
            kept_sets = self.choose_sets(
                &sets,
                required_count.ceil() as usize,
                !moves_fast_regions,
                is_usable,
            );
        } else {
            unassigned = displaced_regions;
        }
        let moving_regions = unassigned.clone();
        let mut tiling = Tiling::new(self, capacity, unassigned);
        kept_sets.iter().for_each(|set| tiling.add_set(set));
        tiling.fill_tiles();
        // Regions seldom fill a node exactly, so further sets may have to stay.
        let further_count = if retiles_all && !tiling.unassigned.is_empty() {
            sets.len()
        } else {
            0
        };
        for set in self.choose_sets(&sets, further_count, !moves_fast_regions, is_usable) {
            if !tiling.unassigned.is_empty() && !set.iter().any(|&node| tiling.has_node(node)) {
                tiling.add_set(&set);
                tiling.fill_tiles();
            }
        }
        let is_moved =
            |region: &usize| moving_regions.contains(region) && !tiling.unassigned.contains(region);
        let mut remaining_sets: BTreeSet<_> = (sets.iter())
            .filter(|(_, regions)| !regions.iter().all(is_moved))
            .map(|(set, _)| set.clone())
            .collect();
        remaining_sets.extend(tiling.assignments.iter().map(|(_, nodes)| {
            let mut set = nodes.clone();
            set.sort_unstable();
            set
        }));
        if remaining_sets.len() < sets.len() {
            self.apply_assignments(tiling.assignments);
        }
    }

    /// Moves the outermost regions of each node that overflows.
    fn relieve_nodes(&mut self, capacity: Demand, max_move_count: usize) {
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
    pub(super) fn place_regions(&mut self, capacity: Demand, unassigned: BTreeSet<usize>) {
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
            let idle_nodes = (self.nodes.iter()).filter(|&(&node, load)| {
                load.replica_count == 0 && self.can_lead(node) && !tiling.has_node(node)
            });
            let set = self.form_idle_set(idle_nodes.map(|(&node, _)| node).collect());
            // `plan_rack_repairs` would dissolve a set in too few racks again.
            if set.len() < REPLICA_COUNT
                || self.topology.count_racks(&set) < self.count_available_racks()
            {
                break;
            }
            tiling.add_set(&set);
            tiling.fill_tiles();
        }
        self.apply_assignments(tiling.assignments);
    }

    /// Returns up to three of `nodes` in distinct failure domains, on the least loaded machines
    /// without a slow node.
    fn form_idle_set(&self, mut nodes: Vec<NodeId>) -> ReplicaNodes {
        let mut machine_ranks = vec![(false, 0); self.topology.get_index_limit()];
        for (&node, load) in &self.nodes {
            let (is_slow, replica_count) =
                &mut machine_ranks[self.topology.get_domain(node).machine_index];
            *is_slow |= load.is_slow;
            *replica_count += load.replica_count;
        }
        nodes.sort_by_key(|&node| machine_ranks[self.topology.get_domain(node).machine_index]);
        let set = (self.topology).extend_across_racks(ReplicaNodes::new(), &nodes);
        self.topology.extend_set(set, &nodes)
    }

    fn apply_assignments(&mut self, assignments: Vec<(usize, ReplicaNodes)>) {
        for (region, nodes) in assignments {
            let current_nodes = self.get_region_nodes(region);
            if nodes[0] != current_nodes[0] || !super::is_same_node_set(&nodes, current_nodes) {
                self.set_nodes(self.get_group(region), nodes);
            }
        }
    }
}
