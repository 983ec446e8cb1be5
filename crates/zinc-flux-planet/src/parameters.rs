//! The planet's quantities, and the parameters that each of its regions stores.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux::world::GridLayout;
use zinc_flux::{QuantityDefinition, QuantityId, RegionId, TickRate};

pub(crate) const HEAT: QuantityId = QuantityId(0);
pub(crate) const WATER: QuantityId = QuantityId(1);
pub(crate) const ORE: QuantityId = QuantityId(2);

/// A cell's heat capacity is 1 MJ/K.
pub(crate) const HEAT_UNITS_PER_KELVIN: f64 = 10_000.0;
/// A cell's area is 1 m², so a tonne of water is 1 m deep.
pub(crate) const WATER_UNITS_PER_METER: f64 = 100_000.0;
pub(crate) const ORE_UNITS_PER_KG: f64 = 1_000.0;

/// Returns the first three quantities of a planet's registry.
pub(crate) fn list_planet_quantities() -> Vec<QuantityDefinition> {
    let define = |name: &str, unit: &str, scale: f64| QuantityDefinition {
        unit: unit.to_owned(),
        scale: scale as u64,
        ..QuantityDefinition::new(name)
    };
    vec![
        define("heat", "MJ", HEAT_UNITS_PER_KELVIN),
        define("water", "t", WATER_UNITS_PER_METER),
        define("ore", "kg", ORE_UNITS_PER_KG),
    ]
}

/// The tick rates outside fast zones.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BaseRates {
    pub default_hz: TickRate,
    pub slow_hz: Option<TickRate>,
    #[serde(default)]
    pub slow_rows: Vec<u32>,
}

impl BaseRates {
    pub fn get_row_rate(&self, row: u32) -> TickRate {
        self.slow_hz
            .filter(|_| self.slow_rows.contains(&row))
            .unwrap_or(self.default_hz)
    }
}

/// The regions within `radius` of a center, which moves one column east per `move_interval_s`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FastZone {
    pub tick_hz: TickRate,
    pub center: [u32; 2],
    #[serde(default)]
    pub radius: u32,
    pub move_interval_s: Option<f64>,
}

/// The contents of a planet's `host_parameters`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PlanetParameters {
    pub seed: u64,
    pub grid: GridLayout,
    pub base_rates: BaseRates,
    pub fast_zones: Vec<FastZone>,
    pub has_climate: bool,
}

/// The tag distinguishes the parameters from those of another host or another version.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum TaggedParameters {
    ZincFluxPlanetV1(PlanetParameters),
}

impl PlanetParameters {
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(&TaggedParameters::ZincFluxPlanetV1(self.clone()))
            .expect("the parameters contain no map")
    }

    /// Returns `None` if `host_parameters` does not describe a planet.
    pub fn decode(host_parameters: &[u8]) -> Option<Self> {
        let TaggedParameters::ZincFluxPlanetV1(parameters) =
            serde_json::from_slice(host_parameters).ok()?;
        Some(parameters)
    }

    /// Returns the rate of `region` at `unix_time`. Zones follow the wall clock, so that nodes
    /// agree on their positions without exchanging messages.
    pub fn get_tick_rate(&self, region: RegionId, unix_time: Duration) -> TickRate {
        let covers_region = |zone: &&FastZone| {
            let move_count = zone
                .move_interval_s
                .map_or(0.0, |interval| unix_time.as_secs_f64() / interval);
            let column_offset = (move_count % f64::from(self.grid.column_count)) as u32;
            let center = self
                .grid
                .get_region_id([zone.center[0] + column_offset, zone.center[1]]);
            self.grid.get_distance(center, region) <= zone.radius
        };
        match self.fast_zones.iter().find(covers_region) {
            Some(zone) => zone.tick_hz,
            None => self
                .base_rates
                .get_row_rate(self.grid.get_coordinates(region)[1]),
        }
    }

    /// Returns `current_rate` if the zones can have assigned it to `region`. Any other is from an
    /// operator, even if an import or format 2 has not recorded that.
    pub fn infer_scheduled_rate(
        &self,
        region: RegionId,
        current_rate: TickRate,
    ) -> Option<TickRate> {
        let reaches_region = |zone: &FastZone| {
            let columns = match zone.move_interval_s {
                Some(_) => 0..self.grid.column_count,
                None => zone.center[0]..zone.center[0] + 1,
            };
            let mut centers =
                columns.map(|column| self.grid.get_region_id([column, zone.center[1]]));
            centers.any(|center| self.grid.get_distance(center, region) <= zone.radius)
        };
        let base_rate = (self.base_rates).get_row_rate(self.grid.get_coordinates(region)[1]);
        let is_zone_rate = (self.fast_zones.iter())
            .any(|zone| zone.tick_hz == current_rate && reaches_region(zone));
        (is_zone_rate || current_rate == base_rate).then_some(current_rate)
    }
}
