//! Assigns regions to the nodes of given replica sets, in compact tiles.
//!
//! A border inside a node costs no packet, and one inside a replica set adds no connection.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use zinc_flux_replication::NodeId;

use super::demand::Demand;
use super::planner::Planner;
use super::rotate_to_leader;
use crate::message::ReplicaNodes;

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
    pub assignments: Vec<(usize, ReplicaNodes)>,
}

impl<'a> Tiling<'a> {
    pub fn new(planner: &'a Planner<'a>, capacity: Demand, unassigned: BTreeSet<usize>) -> Self {
        Self {
            planner,
            capacity,
            tiles: Vec::new(),
            tile_indexes: vec![None; planner.region_loads.len()],
            unassigned,
            assignments: Vec::new(),
        }
    }

    /// Makes the nodes of `set` available, with the regions that they keep.
    pub fn add_set(&mut self, set: &[NodeId]) {
        let set_index = self.tiles.len();
        for &node in set.iter().filter(|&&node| self.planner.can_lead(node)) {
            self.tiles.push(Tile {
                node,
                nodes: rotate_to_leader(set, node),
                set_index,
                regions: Vec::new(),
                demand: Demand::default(),
                is_full: false,
            });
            for &region in &self.planner.nodes[&node].led_regions {
                if !self.unassigned.contains(&region) {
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
                while !self.tiles[tile_index].is_full
                    && let Some(region) = self.choose_region(tile_index, allows_gaps)
                {
                    self.unassigned.remove(&region);
                    self.insert_region(tile_index, region);
                    self.assignments
                        .push((region, self.tiles[tile_index].nodes.clone()));
                }
                self.tiles[tile_index].is_full |= allows_gaps;
            }
        }
    }

    fn insert_region(&mut self, tile_index: usize, region: usize) {
        let tile = &mut self.tiles[tile_index];
        tile.regions.push(region);
        tile.demand = tile.demand + self.planner.region_loads[region].demand;
        self.tile_indexes[region] = Some(tile_index);
    }

    /// Returns the unassigned region with the most neighbors in the tile, then in its replica set.
    /// Among equals, the most enclosed one goes first, so that no fragments remain.
    fn choose_region(&self, tile_index: usize, allows_gaps: bool) -> Option<usize> {
        let tile = &self.tiles[tile_index];
        let has_room = |region: &usize| {
            (tile.demand).can_add(self.planner.region_loads[*region].demand, self.capacity)
        };
        let is_candidate = |region: &usize| has_room(region) && self.unassigned.contains(region);
        let rank_region = |&region: &usize| {
            let (mut tile_count, mut set_count, mut unassigned_count) = (0, 0, 0);
            for neighbor in self.planner.list_neighbors(region) {
                if let Some(index) = self.tile_indexes[neighbor] {
                    tile_count += u32::from(index == tile_index);
                    set_count += u32::from(self.tiles[index].set_index == tile.set_index);
                }
                unassigned_count += u32::from(self.unassigned.contains(&neighbor));
            }
            (
                tile_count,
                set_count,
                Reverse(unassigned_count),
                Reverse(region),
            )
        };
        let find_adjacent_region = |tiles: &[Tile]| {
            let regions = tiles.iter().flat_map(|tile| &tile.regions);
            let neighbors = regions.flat_map(|&region| self.planner.list_neighbors(region));
            neighbors.filter(is_candidate).max_by_key(rank_region)
        };
        let region = find_adjacent_region(std::slice::from_ref(tile));
        if region.is_some() || !allows_gaps {
            return region;
        }
        find_adjacent_region(&self.tiles[tile.set_index..tile_index])
            .or_else(|| self.unassigned.iter().copied().find(has_room))
    }
}
