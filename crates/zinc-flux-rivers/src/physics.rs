//! Heat that diffuses, gases in an east wind, rivers, conveyors and sunlight.
//!
//! The physics reads and writes only through [`Cells`], so the same code runs on both back ends.
//! Rates are per tick: the program measures cost, and does not scale them to a region's period.

use zinc_flux::{Flux, KernelError, QuantityId, RegionId};
use zinc_flux_workload::flows::{
    compute_diffusion, compute_river_fluxes, compute_wind, get_river_outflow, get_wind_outflow,
    list_rivers,
};

use crate::world::{GASES, HEAT, Side, WATER, WorldOptions};

pub type Result<T = ()> = std::result::Result<T, KernelError>;

/// A conveyor advances by one cell in this many ticks.
const CONVEYOR_PERIOD_TICKS: u64 = 8;
/// Springs, drains and vents act in one of this many ticks.
const EMISSION_PERIOD_TICKS: u64 = 4;

/// Whether units are created or destroyed.
#[derive(Clone, Copy)]
pub enum Change {
    Source,
    Sink,
}

/// One region's cells during a tick.
pub trait Cells {
    fn get_cells(&self, quantity: QuantityId) -> &[u64];
    fn get_halo(&self, side: Side, quantity: QuantityId) -> Option<&[u64]>;
    fn publish_halo(&mut self, quantity: QuantityId) -> Result;
    fn apply_deltas(&mut self, quantity: QuantityId, deltas: &[i64]) -> Result;
    fn apply_fluxes(&mut self, quantity: QuantityId, fluxes: &[Flux]) -> Result;
    fn send(&mut self, side: Side, quantity: QuantityId, amounts: &[u64]) -> Result;
    /// Creates or destroys `amount` in one cell.
    fn change_cell(
        &mut self,
        change: Change,
        quantity: QuantityId,
        cell: u32,
        amount: u64,
    ) -> Result;
    /// Creates or destroys `amounts` in every cell.
    fn change_field(&mut self, change: Change, quantity: QuantityId, amounts: &[u64]) -> Result;
}

/// The terrain and buffers of one region.
pub struct Physics {
    options: WorldOptions,
    random: fastrand::Rng,
    tick_count: u64,
    /// The cells of each river, from the west border to the east border.
    rivers: Vec<Vec<u32>>,
    deltas: Vec<i64>,
    fluxes: Vec<Flux>,
    amounts: Vec<u64>,
}

impl Physics {
    pub fn new(options: WorldOptions, region: RegionId) -> Self {
        Self {
            options,
            random: fastrand::Rng::with_seed(region.0.into()),
            tick_count: 0,
            rivers: list_rivers(options.width),
            deltas: vec![0; options.get_cell_count()],
            fluxes: Vec::new(),
            amounts: Vec::new(),
        }
    }

    pub fn run_tick(&mut self, cells: &mut impl Cells) -> Result {
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(EMISSION_PERIOD_TICKS) {
            self.apply_emissions(cells)?;
        }
        if self.options.sunlight {
            self.apply_sunlight(cells)?;
        }
        self.diffuse_heat(cells)?;
        for gas in GASES {
            self.advect_gas(cells, gas)?;
        }
        self.advance_rivers(cells)?;
        for material in self.options.list_materials() {
            if (self.tick_count + u64::from(material.0)).is_multiple_of(CONVEYOR_PERIOD_TICKS) {
                self.advance_conveyor(cells, material)?;
            }
        }
        Ok(())
    }

    /// Adds a random pulse at one spring and one vent per gas, and drains half of one cell of each.
    fn apply_emissions(&mut self, cells: &mut impl Cells) -> Result {
        let river = &self.rivers[self.random.usize(..self.rivers.len())];
        let (source_cell, sink_cell) = (river[river.len() / 4], river[river.len() * 3 / 4]);
        for quantity in [WATER, GASES[0], GASES[1]] {
            cells.change_cell(
                Change::Source,
                quantity,
                source_cell,
                self.random.u64(..1_000_000),
            )?;
            let amount = cells.get_cells(quantity)[sink_cell as usize] / 2;
            cells.change_cell(Change::Sink, quantity, sink_cell, amount)?;
        }
        Ok(())
    }

    fn apply_sunlight(&mut self, cells: &mut impl Cells) -> Result {
        // The sun is a triangle wave that moves east by one cell per tick.
        let width = u64::from(self.options.width);
        self.amounts.clear();
        self.amounts.extend(
            (0..width).map(|x| ((x + self.tick_count) % width).abs_diff(width / 2) * 2_800 / width),
        );
        for _ in 1..width {
            self.amounts.extend_from_within(..width as usize);
        }
        cells.change_field(Change::Source, HEAT, &self.amounts)?;
        self.amounts.clear();
        self.amounts
            .extend(cells.get_cells(HEAT).iter().map(|heat| heat >> 12));
        cells.change_field(Change::Sink, HEAT, &self.amounts)
    }

    fn diffuse_heat(&mut self, cells: &mut impl Cells) -> Result {
        compute_diffusion(
            (cells.get_cells(HEAT), self.options.width as usize),
            &mut self.deltas,
        );
        cells.apply_deltas(HEAT, &self.deltas)?;
        for side in Side::ALL {
            let Some(halo) = cells.get_halo(side, HEAT) else {
                continue;
            };
            let heat = cells.get_cells(HEAT);
            let pairs = self.options.list_border_cells(side).zip(halo);
            self.amounts.clear();
            self.amounts
                .extend(pairs.map(|(cell, &neighbor)| heat[cell].saturating_sub(neighbor) / 8));
            cells.send(side, HEAT, &self.amounts)?;
        }
        cells.publish_halo(HEAT)
    }

    /// Moves a quarter of each cell east, and spreads the gas north and south.
    fn advect_gas(&mut self, cells: &mut impl Cells, gas: QuantityId) -> Result {
        compute_wind(
            (cells.get_cells(gas), self.options.width as usize),
            &mut self.deltas,
        );
        self.send_east(cells, gas, get_wind_outflow)?;
        cells.apply_deltas(gas, &self.deltas)
    }

    /// Each river cell passes on three quarters of its water.
    fn advance_rivers(&mut self, cells: &mut impl Cells) -> Result {
        compute_river_fluxes(cells.get_cells(WATER), &self.rivers, &mut self.fluxes);
        self.send_east(cells, WATER, get_river_outflow)?;
        cells.apply_fluxes(WATER, &self.fluxes)
    }

    fn advance_conveyor(&mut self, cells: &mut impl Cells, material: QuantityId) -> Result {
        let (width, row) = (
            self.options.width as usize,
            self.options.get_conveyor_row(material),
        );
        let conveyor = &cells.get_cells(material)[row * width..][..width];
        let items = (row as u32 * width as u32..).zip(&conveyor[..width - 1]);
        self.fluxes.clear();
        self.fluxes.extend(
            items
                .filter(|&(_, &amount)| amount > 0)
                .map(|(from, &amount)| Flux {
                    from,
                    to: from + 1,
                    amount,
                }),
        );
        if conveyor[width - 1] > 0 {
            self.amounts.clear();
            self.amounts.resize(width, 0);
            self.amounts[row] = conveyor[width - 1];
            cells.send(Side::East, material, &self.amounts)?;
        }
        cells.apply_fluxes(material, &self.fluxes)
    }

    fn send_east(
        &mut self,
        cells: &mut impl Cells,
        quantity: QuantityId,
        get_outflow: impl Fn(u64) -> u64,
    ) -> Result {
        let values = cells.get_cells(quantity);
        self.amounts.clear();
        self.amounts.extend(
            self.options
                .list_border_cells(Side::East)
                .map(|cell| get_outflow(values[cell])),
        );
        cells.send(Side::East, quantity, &self.amounts)
    }
}
