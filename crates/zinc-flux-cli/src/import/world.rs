//! The validated contents of an import file, and the regions that result from them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use zinc_flux::world::{
    BorderIndex, CellLayout, GridLayout, RegionSet, WorldDefinition, WorldTopology,
};
use zinc_flux::{QuantityId, RegionContents, RegionId, RegionState};
use zinc_flux_ledger::Message;

use super::spilling::PackedAccountList;

#[derive(Debug, Default, PartialEq)]
pub struct ImportedWorld {
    /// The graph, with each region's index in place of its ID.
    pub(super) definition: WorldDefinition,
    /// In order of ID.
    pub(super) regions: Vec<RegionContents>,
    /// Empty, unless the accounts have left `regions` because of their size.
    pub(super) packed_accounts: PackedAccountList,
    pub(super) region_indexes: BTreeMap<RegionId, usize>,
    pub(super) grid: Option<GridLayout>,
    pub(super) removed_regions: Option<RegionSet>,
    /// The ID of the exported world, if the file is an export.
    pub exported_from: Option<String>,
    /// The regions whose tick rate an operator has set.
    pub(super) overridden_regions: RegionSet,
    pub(super) wake_rates: BTreeMap<RegionId, zinc_flux::WakeRates>,
    pub(super) closed_borders: Vec<[RegionId; 2]>,
    /// The bounds that differ from the quantity's, by sender and receiver.
    pub(super) link_bounds: BTreeMap<[RegionId; 2], BTreeMap<QuantityId, u64>>,
    /// By the region that delivers them.
    pub(super) messages: BTreeMap<RegionId, Vec<Message>>,
    /// By the region of the offering account.
    pub(super) made_offers: BTreeMap<RegionId, Vec<Message>>,
    /// What the directory stores. Where it differs from `topology`, that prevails.
    pub stored_definition: WorldDefinition,
    pub topology: WorldTopology,
    border_index: BorderIndex,
}

impl ImportedWorld {
    /// Derives `topology` and `stored_definition`, once `definition` is complete and valid.
    pub(super) fn finish_graph(&mut self) -> Result<()> {
        self.border_index = self.definition.index_borders();
        let ids = Vec::from_iter(self.region_indexes.keys().copied());
        let indexed_topology = WorldTopology::from_definition(&self.definition);
        for (&id, shape) in ids.iter().zip(indexed_topology.regions.values()) {
            let mut shape = shape.clone();
            shape.borders = shape
                .borders
                .into_iter()
                .map(|(peer, border)| (ids[peer.0 as usize], border))
                .collect();
            self.topology.regions.insert(id, shape);
        }
        let has_gaps = self.topology != indexed_topology;
        self.topology.removed_regions = self.removed_regions.clone().unwrap_or_default();
        for &regions in &self.closed_borders {
            self.topology.set_border_closed(regions, true)?;
        }
        self.topology.validate(self.definition.quantities.len())?;

        let stored_region_count = self
            .check_grid()
            .context("world.grid")?
            .unwrap_or(ids.len());
        let stored = &mut self.stored_definition;
        *stored = WorldDefinition {
            grid: self.grid,
            ..self.definition.clone()
        };
        if has_gaps || stored_region_count != ids.len() {
            (stored.borders, stored.border_layouts) = Default::default();
            stored
                .regions
                .resize(stored_region_count, stored.regions[0]);
        }
        self.topology.version = u64::from(self.topology != WorldTopology::from_definition(stored));
        Ok(())
    }

    /// Returns the number of regions in the grid, if there is one.
    fn check_grid(&self) -> Result<Option<usize>> {
        let Some(grid) = self.grid else {
            return Ok(None);
        };
        grid.validate()?;
        let expected_count = match grid.cells {
            CellLayout::Rectangle { width, height } => width * height,
            CellLayout::Uniform { cell_count, .. } => cell_count,
        };
        let region_count = grid.column_count * grid.row_count;
        for (id, shape) in self.topology.regions.range(..RegionId(region_count)) {
            ensure!(
                shape.cell_count == expected_count,
                "region {id} has cell_count {}; expected {expected_count}",
                shape.cell_count
            );
        }
        Ok(Some(region_count as usize))
    }

    pub(super) fn find_index(&self, region: RegionId) -> Result<usize> {
        let index = self.region_indexes.get(&region).copied();
        index.with_context(|| format!("region {region} is not defined"))
    }

    pub fn build_region(&self, region: RegionId) -> Result<RegionState> {
        let index = self.find_index(region)?;
        let definition = self
            .border_index
            .get_region_definition(&self.definition, RegionId(index as u32));
        let mut definition = definition.expect("each index is a region of the definition");
        definition.id = region;
        // Both lists are in ascending order of the peer.
        for (link, &peer) in definition
            .links
            .iter_mut()
            .zip(self.topology.regions[&region].borders.keys())
        {
            link.peer = peer;
            for (quantity, &bound) in self.link_bounds.get(&[region, peer]).into_iter().flatten() {
                link.bounds[usize::from(quantity.0)] = bound;
            }
        }
        let contents = self.regions[index].clone();
        let mut state = match self.packed_accounts.get(index) {
            Some(accounts) => accounts.clone().build_region(&definition, contents),
            None => RegionState::new(&definition, contents),
        }
        .with_context(|| format!("region {region}"))?;
        for message in self.made_offers.get(&region).into_iter().flatten() {
            state.import_made_offer(message);
        }
        for message in self.messages.get(&region).into_iter().flatten() {
            state.import_message(message.clone());
        }
        if let Some(&rates) = self.wake_rates.get(&region) {
            state.import_wake_rates(rates);
        }
        if self.overridden_regions.contains(region) {
            state.import_tick_rate_override();
        }
        state.restore_topology(&self.topology);
        if self.exported_from.is_some() {
            state.reset_for_restore();
        }
        Ok(state)
    }
}
