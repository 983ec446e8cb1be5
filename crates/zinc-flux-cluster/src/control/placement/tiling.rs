//! Assigns regions to the nodes of given replica sets, in compact tiles.
//!
//! A border inside a node costs no packet, and one inside a replica set adds no connection.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use zinc_flux_replication::NodeId;

use super::demand::Demand;
use super::planner::Planner;
use super::rotate_to_leader;
use crate::message::ReplicaNodes;

/// A region's neighbors in a tile, in the tile's replica set and without a tile, and the region.
/// Among equals, the most enclosed one goes first, so that no fragments remain.
type Rank = (u32, u32, Reverse<u32>, Reverse<usize>);

/// The regions that one node leads.
struct Tile {
    node: NodeId,
    /// The node's replica set, with the node first.
    nodes: ReplicaNodes,
    set_index: usize,
    regions: Vec<usize>,
    demand: Demand,
    /// Whether no unassigned region fits.
    is_full: bool,
}

/// An assignment in progress. Regions are indexes into the view.
pub(super) struct Tiling<'a> {
    planner: &'a Planner<'a>,
    capacity: Demand,
    tiles: Vec<Tile>,
    /// The index of each region's tile, if it has one.
    tile_indexes: Vec<Option<usize>>,
    pub unassigned: BTreeSet<usize>,
    /// Whether each region is in `unassigned`.
    is_unassigned: Vec<bool>,
    /// No unassigned region takes less of any resource.
    min_demand: Demand,
    pub assignments: Vec<(usize, ReplicaNodes)>,
}

impl<'a> Tiling<'a> {
    pub fn new(planner: &'a Planner<'a>, capacity: Demand, unassigned: BTreeSet<usize>) -> Self {
        let mut is_unassigned = vec![false; planner.region_loads.len()];
        (unassigned.iter()).for_each(|&region| is_unassigned[region] = true);
        let demands = (unassigned.iter()).map(|&region| planner.region_loads[region].demand);
        Self {
            min_demand: (demands.reduce(|first, second| first.combine(second, f64::min)))
                .unwrap_or_default(),
            is_unassigned,
            planner,
            capacity,
            tiles: Vec::new(),
            tile_indexes: vec![None; planner.region_loads.len()],
            unassigned,
            assignments: Vec::new(),
        }
    }

    /// Makes the nodes of `set` available, with the regions that they keep. A node gets one tile.
    pub fn add_set(&mut self, set: &[NodeId]) {
        let set_index = self.tiles.len();
        let is_isolated = self.planner.has_heavy_replica(set);
        for &node in set {
            if is_isolated || !self.planner.can_lead(node) || self.has_node(node) {
                continue;
            }
            self.tiles.push(Tile {
                node,
                nodes: rotate_to_leader(set, node),
                set_index,
                regions: Vec::new(),
                demand: Demand::default(),
                is_full: false,
            });
            for &region in &self.planner.nodes[&node].led_regions {
                if !self.is_unassigned[region] {
                    self.insert_region(self.tiles.len() - 1, region);
                }
            }
        }
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.tiles.iter().any(|tile| tile.node == node)
    }

    /// Assigns as many regions as fit: first those beside a tile, and then any.
    pub fn fill_tiles(&mut self) {
        for allows_gaps in [false, true] {
            for tile_index in 0..self.tiles.len() {
                if !self.tiles[tile_index].is_full {
                    self.fill_tile(tile_index, allows_gaps);
                    self.tiles[tile_index].is_full = allows_gaps;
                }
            }
        }
    }

    fn fill_tile(&mut self, tile_index: usize, allows_gaps: bool) {
        // A rank rises only when a neighbor is inserted, which pushes the region again.
        let regions = self.tiles[tile_index].regions.iter();
        let mut candidates: BinaryHeap<_> = regions
            .flat_map(|&region| self.rank_neighbors(tile_index, region))
            .collect();
        loop {
            let region = std::iter::from_fn(|| candidates.pop())
                .map(|(.., Reverse(region))| region)
                .find(|&region| self.can_assign(tile_index, region))
                .or_else(|| allows_gaps.then(|| self.find_distant_region(tile_index))?);
            let Some(region) = region else { return };
            self.unassigned.remove(&region);
            self.is_unassigned[region] = false;
            self.insert_region(tile_index, region);
            (self.assignments).push((region, self.tiles[tile_index].nodes.clone()));
            candidates.extend(self.rank_neighbors(tile_index, region));
        }
    }

    fn insert_region(&mut self, tile_index: usize, region: usize) {
        let tile = &mut self.tiles[tile_index];
        tile.regions.push(region);
        tile.demand = tile.demand + self.planner.region_loads[region].demand;
        self.tile_indexes[region] = Some(tile_index);
    }

    fn can_assign(&self, tile_index: usize, region: usize) -> bool {
        let demand = self.planner.region_loads[region].demand;
        self.is_unassigned[region] && self.tiles[tile_index].demand.can_add(demand, self.capacity)
    }

    /// Ranks the unassigned neighbors of `region` for a tile.
    fn rank_neighbors(&self, tile_index: usize, region: usize) -> impl Iterator<Item = Rank> {
        let set_index = self.tiles[tile_index].set_index;
        let candidates = self.planner.list_neighbors(region);
        (candidates.filter(|&candidate| self.is_unassigned[candidate])).map(move |candidate| {
            let (mut tile_count, mut set_count, mut unassigned_count) = (0, 0, 0);
            for neighbor in self.planner.list_neighbors(candidate) {
                if let Some(index) = self.tile_indexes[neighbor] {
                    tile_count += u32::from(index == tile_index);
                    set_count += u32::from(self.tiles[index].set_index == set_index);
                }
                unassigned_count += u32::from(self.is_unassigned[neighbor]);
            }
            (
                tile_count,
                set_count,
                Reverse(unassigned_count),
                Reverse(candidate),
            )
        })
    }

    /// Returns a region that fits a tile without touching it, preferably beside its replica set.
    fn find_distant_region(&self, tile_index: usize) -> Option<usize> {
        let tile = &self.tiles[tile_index];
        if !tile.demand.can_add(self.min_demand, self.capacity) {
            return None;
        }
        let regions =
            (self.tiles[tile.set_index..tile_index].iter()).flat_map(|tile| &tile.regions);
        let ranks = regions.flat_map(|&region| self.rank_neighbors(tile_index, region));
        let fits = |region: &usize| self.can_assign(tile_index, *region);
        (ranks.filter(|(.., Reverse(region))| fits(region)).max())
            .map(|(.., Reverse(region))| region)
            .or_else(|| self.unassigned.iter().copied().find(fits))
    }
}
