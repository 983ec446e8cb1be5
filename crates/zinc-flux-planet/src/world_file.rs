//! World files: a grid of regions in TOML, with or without the planet's physics.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux::world::{
    BorderIndex, CellLayout, DEFAULT_ESCROW_BOUND, GridLayout, Topology, WorldDefinition,
    WorldError,
};
use zinc_flux::{
    CheckpointMode, QuantityDefinition, RegionContents, RegionDefinition, RegionId, WakeRates,
};

use crate::parameters::{BaseRates, FastZone, PlanetParameters, list_planet_quantities};
use crate::physics::build_initial_columns;
use crate::terrain::Terrain;

const MIN_MOVE_INTERVAL_S: f64 = 0.1;

/// Why a world file is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum WorldFileError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error(transparent)]
    Definition(#[from] WorldError),
    #[error("{parameter} is {value}, but {requirement}")]
    InvalidValue {
        parameter: String,
        value: String,
        requirement: String,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WorldFile {
    name: String,
    grid: GridTable,
    ticks: BaseRates,
    wake: Option<WakeRates>,
    planet: Option<PlanetTable>,
    #[serde(default)]
    quantities: Vec<QuantityTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GridTable {
    topology: Topology,
    column_count: u32,
    row_count: u32,
    region_width: u32,
    region_height: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlanetTable {
    seed: u64,
    climate: Option<bool>,
    escrow_bound: Option<u64>,
    #[serde(default)]
    fast_zones: Vec<FastZone>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QuantityTable {
    name: String,
    #[serde(default)]
    unit: String,
    scale: Option<u64>,
    #[serde(default)]
    checkpoint_group: u16,
    #[serde(default)]
    checkpoint_mode: CheckpointMode,
    escrow_bound: Option<u64>,
    #[serde(default)]
    initial_cell_value: u64,
}

impl WorldFile {
    /// Checks the rows and coordinates that refer to the grid.
    fn validate_references(&self) -> Result<(), WorldFileError> {
        let reject = |parameter: &str, value: &dyn std::fmt::Debug, requirement: String| {
            Err(WorldFileError::InvalidValue {
                parameter: parameter.to_owned(),
                value: format!("{value:?}"),
                requirement,
            })
        };
        let GridTable {
            column_count,
            row_count,
            ..
        } = self.grid;
        let slow_rows = &self.ticks.slow_rows;
        if slow_rows.iter().any(|&row| row >= row_count) {
            return reject(
                "ticks.slow_rows",
                slow_rows,
                format!("each row must be below row_count {row_count}"),
            );
        }
        if !slow_rows.is_empty() && self.ticks.slow_hz.is_none() {
            return reject(
                "ticks.slow_rows",
                slow_rows,
                "ticks.slow_hz is missing".to_owned(),
            );
        }
        for (index, zone) in self
            .planet
            .iter()
            .flat_map(|planet| &planet.fast_zones)
            .enumerate()
        {
            if zone.center[0] >= column_count || zone.center[1] >= row_count {
                let requirement = format!(
                    "it must be below [column_count, row_count] = [{column_count}, {row_count}]"
                );
                return reject(
                    &format!("planet.fast_zones[{index}].center"),
                    &zone.center,
                    requirement,
                );
            }
            if let Some(interval) = zone.move_interval_s
                && !(MIN_MOVE_INTERVAL_S..f64::INFINITY).contains(&interval)
            {
                let requirement = format!("it must be finite and at least {MIN_MOVE_INTERVAL_S}");
                return reject(
                    &format!("planet.fast_zones[{index}].move_interval_s"),
                    &interval,
                    requirement,
                );
            }
        }
        Ok(())
    }

    /// Returns the quantity registry and the escrow bound of each quantity.
    fn list_quantities(&self) -> (Vec<QuantityDefinition>, Vec<u64>) {
        let planet_quantities = self.planet.iter().flat_map(|planet| {
            list_planet_quantities()
                .into_iter()
                .map(|quantity| (quantity, planet.escrow_bound))
        });
        let other_quantities = self.quantities.iter().map(|table| {
            let quantity = QuantityDefinition {
                name: table.name.clone(),
                unit: table.unit.clone(),
                scale: table.scale.unwrap_or(1),
                checkpoint_group: table.checkpoint_group,
                checkpoint_mode: table.checkpoint_mode,
            };
            (quantity, table.escrow_bound)
        });
        let quantities = planet_quantities.chain(other_quantities);
        quantities
            .map(|(quantity, bound)| (quantity, bound.unwrap_or(DEFAULT_ESCROW_BOUND)))
            .unzip()
    }
}

/// A valid world file. It generates each region's contents on demand.
#[derive(Clone, Debug, Serialize)]
pub struct World {
    definition: WorldDefinition,
    #[serde(skip)]
    border_index: BorderIndex,
    planet: Option<PlanetParameters>,
    #[serde(skip_serializing_if = "Option::is_none")]
    wake_rates: Option<WakeRates>,
    /// The value of every cell, for each quantity that follows the planet's.
    initial_cell_values: Vec<u64>,
}

impl World {
    /// Parses and validates the text of a world file.
    pub fn parse(text: &str) -> Result<Self, WorldFileError> {
        let file: WorldFile = toml::from_str(text)?;
        let grid = GridLayout {
            topology: file.grid.topology,
            column_count: file.grid.column_count,
            row_count: file.grid.row_count,
            cells: CellLayout::Rectangle {
                width: file.grid.region_width,
                height: file.grid.region_height,
            },
        };
        let (quantities, escrow_bounds) = file.list_quantities();
        let mut definition =
            WorldDefinition::generate(&file.name, quantities, &grid, file.ticks.default_hz)?;
        file.validate_references()?;
        definition.escrow_bounds = escrow_bounds;
        for (id, region) in (0..).zip(&mut definition.regions) {
            region.tick_rate = file
                .ticks
                .get_row_rate(grid.get_coordinates(RegionId(id))[1]);
        }
        let planet = file.planet.map(|planet| PlanetParameters {
            seed: planet.seed,
            grid,
            base_rates: file.ticks,
            fast_zones: planet.fast_zones,
            has_climate: planet.climate.unwrap_or(true),
        });
        if let Some(planet) = &planet {
            definition.host_parameters = planet.encode().into();
        }
        definition.validate()?;
        let initial_cell_values = file
            .quantities
            .iter()
            .map(|table| table.initial_cell_value)
            .collect();
        Ok(Self {
            border_index: definition.index_borders(),
            definition,
            planet,
            wake_rates: file.wake,
            initial_cell_values,
        })
    }

    /// Returns the world's definition. Its tick rates disregard fast zones.
    pub fn get_definition(&self) -> &WorldDefinition {
        &self.definition
    }

    /// Returns the wake rates of every region.
    pub fn get_wake_rates(&self) -> Option<WakeRates> {
        self.wake_rates
    }

    /// Generates `region` with its tick rate at `unix_time`, or returns `None` for an unknown ID.
    pub fn generate_region(
        &self,
        region: RegionId,
        unix_time: Duration,
    ) -> Option<(RegionDefinition, RegionContents)> {
        let mut definition = (self.border_index).get_region_definition(&self.definition, region)?;
        let mut columns = Vec::new();
        if let Some(planet) = &self.planet {
            definition.tick_rate = planet.get_tick_rate(region, unix_time);
            columns.extend(build_initial_columns(
                &Terrain::new(planet.seed, planet.grid)?,
                region,
            ));
        }
        let cell_count = definition.cell_count as usize;
        columns.extend(
            self.initial_cell_values
                .iter()
                .map(|&value| vec![value; cell_count]),
        );
        Some((
            definition,
            RegionContents {
                columns,
                ..RegionContents::default()
            },
        ))
    }
}
