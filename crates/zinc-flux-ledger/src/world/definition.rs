//! The world graph, and the part of it that each region stores.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::GridLayout;
use crate::{LinkDefinition, QuantityDefinition, QuantityId, RegionDefinition, RegionId, TickRate};

/// Regions in a world.
pub const MAX_REGION_COUNT: usize = 1 << 17;

/// The escrow bound of a quantity that declares none, in units per link.
pub const DEFAULT_ESCROW_BOUND: u64 = 1_000_000_000_000;

/// The size and initial rate of a region.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionParameters {
    /// The number of cells.
    pub cell_count: u32,
    /// The initial tick rate.
    pub tick_rate: TickRate,
}

/// The border between two regions. A pair of regions has at most one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BorderDefinition {
    /// The two regions, in the order of the layout's cell pairs.
    pub regions: [RegionId; 2],
    /// The index of the border's cell pairs in [`WorldDefinition::border_layouts`].
    pub layout_index: u32,
}

/// Everything that is fixed when a world is created, except the contents of its regions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorldDefinition {
    /// A label for operators.
    pub name: String,
    /// The quantity registry, indexed by quantity ID.
    pub quantities: Vec<QuantityDefinition>,
    /// The initial escrow bound of every link, indexed by quantity ID. A missing element is
    /// [`DEFAULT_ESCROW_BOUND`].
    pub escrow_bounds: Vec<u64>,
    /// The regions, indexed by region ID.
    pub regions: Vec<RegionParameters>,
    /// The edges of the region graph.
    pub borders: Vec<BorderDefinition>,
    /// Lists of cell pairs. Borders share them, so a grid of any size stores only a few.
    pub border_layouts: Vec<Vec<[u32; 2]>>,
    /// The grid from which the graph was generated, for maps and placement.
    pub grid: Option<GridLayout>,
    /// Bytes that the runtime stores and passes to hosts, such as a terrain seed.
    pub host_parameters: Bytes,
}

/// The borders of each region of a [`WorldDefinition`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BorderIndex(Vec<Vec<BorderDefinition>>);

impl BorderIndex {
    /// Like [`WorldDefinition::get_region_definition`], but reads only the region's own borders.
    /// `world` must be the definition that was indexed.
    pub fn get_region_definition(
        &self,
        world: &WorldDefinition,
        id: RegionId,
    ) -> Option<RegionDefinition> {
        Some(world.build_region_definition(id, self.0.get(id.0 as usize)?.iter()))
    }
}

impl WorldDefinition {
    /// Returns the ID of the quantity called `name`.
    pub fn find_quantity(&self, name: &str) -> Option<QuantityId> {
        let index = self
            .quantities
            .iter()
            .position(|quantity| quantity.name == name)?;
        u16::try_from(index).ok().map(QuantityId)
    }

    /// Returns the initial escrow bound of every quantity.
    pub fn get_escrow_bounds(&self) -> Vec<u64> {
        let mut bounds = self.escrow_bounds.clone();
        bounds.resize(self.quantities.len(), DEFAULT_ESCROW_BOUND);
        bounds
    }

    /// Appends a border. In each pair, the first cell is in `regions[0]`.
    pub fn add_border(&mut self, regions: [RegionId; 2], cell_pairs: Vec<[u32; 2]>) {
        // Grids repeat a few layouts. The bounded search keeps irregular graphs linear.
        const SEARCHED_LAYOUT_COUNT: usize = 64;
        let mut layouts = self.border_layouts.iter().take(SEARCHED_LAYOUT_COUNT);
        let layout_index = layouts
            .position(|layout| *layout == cell_pairs)
            .unwrap_or_else(|| {
                self.border_layouts.push(cell_pairs);
                self.border_layouts.len() - 1
            });
        self.borders.push(BorderDefinition {
            regions,
            layout_index: layout_index as u32,
        });
    }

    /// Returns each region's neighbors in ascending order, indexed by region ID.
    ///
    /// The definition must be valid.
    pub fn get_neighbor_lists(&self) -> Vec<Vec<RegionId>> {
        let mut neighbor_lists = vec![Vec::new(); self.regions.len()];
        for &BorderDefinition {
            regions: [first, second],
            ..
        } in &self.borders
        {
            neighbor_lists[first.0 as usize].push(second);
            neighbor_lists[second.0 as usize].push(first);
        }
        for neighbors in &mut neighbor_lists {
            neighbors.sort_unstable();
        }
        neighbor_lists
    }

    /// Returns the definition of one region, or `None` if the world has no such region.
    ///
    /// This scans all borders; for many regions, use [`Self::index_borders`].
    /// The definition must be valid.
    pub fn get_region_definition(&self, id: RegionId) -> Option<RegionDefinition> {
        let borders = self
            .borders
            .iter()
            .filter(|border| border.regions.contains(&id));
        ((id.0 as usize) < self.regions.len()).then(|| self.build_region_definition(id, borders))
    }

    /// Groups the borders by region. The definition must be valid.
    pub fn index_borders(&self) -> BorderIndex {
        let mut borders_by_region = vec![Vec::new(); self.regions.len()];
        for &border in &self.borders {
            for region in border.regions {
                borders_by_region[region.0 as usize].push(border);
            }
        }
        BorderIndex(borders_by_region)
    }

    /// Returns the definitions of all regions, in order of ID.
    ///
    /// The definition must be valid.
    pub fn iter_region_definitions(&self) -> impl Iterator<Item = RegionDefinition> {
        let index = self.index_borders();
        (0..).map_while(move |id| index.get_region_definition(self, RegionId(id)))
    }

    fn build_region_definition<'a>(
        &self,
        id: RegionId,
        borders: impl Iterator<Item = &'a BorderDefinition>,
    ) -> RegionDefinition {
        let mut links: Vec<_> = borders.map(|border| self.build_link(id, border)).collect();
        links.sort_unstable_by_key(|link| link.peer);
        let RegionParameters {
            cell_count,
            tick_rate,
        } = self.regions[id.0 as usize];
        RegionDefinition {
            id,
            cell_count,
            tick_rate,
            quantities: self.quantities.clone(),
            links,
            host_parameters: self.host_parameters.clone(),
        }
    }

    fn build_link(&self, id: RegionId, border: &BorderDefinition) -> LinkDefinition {
        let local_side = usize::from(border.regions[1] == id);
        let peer_side = 1 - local_side;
        let cell_pairs = &self.border_layouts[border.layout_index as usize];
        LinkDefinition {
            peer: border.regions[peer_side],
            local_cells: cell_pairs.iter().map(|pair| pair[local_side]).collect(),
            peer_cells: cell_pairs.iter().map(|pair| pair[peer_side]).collect(),
            bounds: self.get_escrow_bounds(),
        }
    }
}
