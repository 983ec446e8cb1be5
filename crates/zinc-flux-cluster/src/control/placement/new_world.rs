//! Places the regions of a new world where packing would put them, so that a launch moves none.
//!
//! Invariant: every region gets one of the given replica sets. Tick rates and sizes are known in
//! advance; the cost of physics and commands is not, and balancing corrects for it later.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::world::{WorldDefinition, WorldTopology};
use zinc_flux_replication::NodeId;

use super::packing::RegionsBySet;
use super::tiling::Tiling;
use super::{Availability, Demand, HostInput, HostPlanner, Planner, RegionInput, RegionLoad};
use crate::message::{ClusterView, RegionPlacement, ReplicaNodes};

/// The tick period that is assumed for a restored region which its world's definition lacks.
const DEFAULT_TICK_PERIOD: Duration = Duration::from_secs(1);

/// Returns the nodes of each region of `topology`, in order of ID. `sets` has the replica set of
/// each member of `view`. Without packing, each node leads a block of consecutive regions.
pub(in crate::control) fn place_new_world(
    view: &ClusterView,
    sets: &BTreeMap<NodeId, ReplicaNodes>,
    definition: &WorldDefinition,
    topology: &WorldTopology,
    max_fast_region_count: u32,
) -> Vec<ReplicaNodes> {
    let mut view = view.clone();
    let mut region_loads = Vec::new();
    for (&id, shape) in &topology.regions {
        let placement = RegionPlacement {
            neighbors: shape.borders.keys().copied().collect(),
            ..RegionPlacement::default()
        };
        view.regions.insert(id, placement);
        let period = get_tick_period(definition, id);
        let value_count = u64::from(shape.cell_count) * definition.quantities.len() as u64;
        region_loads.push(RegionLoad {
            demand: Demand::estimate_for_region(period, value_count),
            ..RegionLoad::default()
        });
    }
    let mut planner = Planner::new(&view, &region_loads, max_fast_region_count, |_| {
        Availability::Eligible
    });
    let Some(capacity) = planner.capacity else {
        let (sets, region_count) = (Vec::from_iter(sets.values()), region_loads.len());
        let blocks = (0..region_count).map(|index| sets[index * sets.len() / region_count].clone());
        return blocks.collect();
    };
    let total = region_loads.iter().map(|load| load.demand).sum();
    let capacity = capacity.raise_to_share(total, sets.len());
    planner.tile_world(capacity, &planner.order_sets(sets));
    planner.spread_remaining_regions(capacity, sets);
    planner.changes.into_values().collect()
}

/// Like [`place_new_world`], for storage nodes. Each leads compact tiles with an equal share of the fast
/// regions, which cause most of its work, and of the slow ones.
pub(in crate::control) fn place_on_storage_nodes(
    sets: &BTreeMap<NodeId, ReplicaNodes>,
    definition: &WorldDefinition,
    topology: &WorldTopology,
) -> Vec<ReplicaNodes> {
    let indexes = BTreeMap::from_iter(topology.regions.keys().zip(0..));
    let regions = topology.regions.iter().map(|(&id, shape)| RegionInput {
        demand: Demand::for_region(get_tick_period(definition, id), Duration::ZERO, 0.0, 0),
        neighbors: (shape.borders.keys())
            .filter_map(|peer| indexes.get(peer).copied())
            .collect(),
        ..RegionInput::default()
    });
    let node = HostInput {
        core_count: 1.0,
        is_eligible: true,
        ..HostInput::default()
    };
    let mut planner = HostPlanner::new(vec![node; sets.len()], regions.collect(), 0);
    planner.place_primaries();
    let sets = Vec::from_iter(sets.values());
    let leaders = planner.regions.iter().map(|region| region.primary);
    (leaders.map(|index| sets[index.expect("a cluster has a node")].clone())).collect()
}

fn get_tick_period(definition: &WorldDefinition, region: RegionId) -> Duration {
    (definition.regions.get(region.0 as usize))
        .map_or(DEFAULT_TICK_PERIOD, |region| region.tick_rate.get_period())
}

impl Planner<'_> {
    /// Lists the distinct `sets` so that any prefix is spread evenly over the machines. Those of
    /// the directory come last, because its leader's work delays ticks.
    fn order_sets(&self, sets: &BTreeMap<NodeId, ReplicaNodes>) -> Vec<ReplicaNodes> {
        let mut remaining_sets = RegionsBySet::new();
        for mut set in sets.values().cloned() {
            set.sort_unstable();
            remaining_sets.insert(set, Vec::new());
        }
        let mut ordered_sets = self.choose_sets(&remaining_sets, usize::MAX, false, |node| {
            !self.view.directory_nodes.contains(&node)
        });
        for set in &ordered_sets {
            remaining_sets.remove(set);
        }
        ordered_sets.extend(remaining_sets.into_keys());
        ordered_sets
    }

    /// Fills the first of `sets` with the fast regions, and then with the slow ones.
    fn tile_world(&mut self, capacity: Demand, sets: &[ReplicaNodes]) {
        let mut used_count = 0;
        for is_fast in [true, false] {
            let regions = (0..self.regions.len()).filter(|&region| {
                self.is_fast(region) == is_fast && self.region_loads[region].demand.fits(capacity)
            });
            let mut tiling = Tiling::new(self, capacity, regions.collect());
            (sets[..used_count].iter()).for_each(|set| tiling.add_set(set));
            tiling.fill_tiles();
            while !tiling.unassigned.is_empty() && used_count < sets.len() {
                tiling.add_set(&sets[used_count]);
                tiling.fill_tiles();
                used_count += 1;
            }
            self.apply_assignments(tiling.assignments);
        }
    }

    /// Gives each region that fits no tile to the node with the least demand.
    fn spread_remaining_regions(
        &mut self,
        capacity: Demand,
        sets: &BTreeMap<NodeId, ReplicaNodes>,
    ) {
        // The bits of non-negative floats have the same order as their values.
        let rank_node = |planner: &Self, node| {
            Reverse((
                planner.nodes[&node].demand.count_nodes(capacity).to_bits(),
                node,
            ))
        };
        let mut nodes: BinaryHeap<_> = sets.keys().map(|&node| rank_node(self, node)).collect();
        for region in 0..self.regions.len() {
            if self.get_region_nodes(region).is_empty() {
                let Reverse((_, node)) = nodes.pop().expect("a cluster has a node");
                self.set_nodes(self.get_group(region), sets[&node].clone());
                nodes.push(rank_node(self, node));
            }
        }
    }
}
