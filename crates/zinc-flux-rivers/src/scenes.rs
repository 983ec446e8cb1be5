//! Kinds of flow that stress the checkpoint modes in different ways.

use std::f64::consts::TAU;

use zinc_flux::{Flux, QuantityId, RegionId};
use zinc_flux_workload::flows::compute_deltas;

use crate::host::TickCells;
use crate::physics::{Cells, Change, Physics, Result};
use crate::world::{GASES, Side, WATER, WorldOptions};

/// The speed of a current is in cells per this many ticks.
const SPEED_DIVISOR: i64 = 64;
const TIDE_PERIOD_TICKS: f64 = 240.0;
const GUST_DURATION_TICKS: u64 = 20;
const ROWS_PER_CONVEYOR: usize = 8;
const ROWS_PER_DRAIN: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scene {
    /// The example's physics.
    Rivers,
    /// The example's physics with sunlight.
    Sunlight,
    /// A wind whose speed changes by up to 50% three times per second, in each region separately.
    Gusts,
    /// A current that reverses every 2 s.
    Tides,
    /// Bands of smoke in a steady wind, which enter and leave a region at different times.
    Pulses,
    /// Water that diffuses towards drains, without an inlet.
    Lake,
    /// Belts on every eighth row, whose items advance in every tick.
    Conveyor,
    /// Materials in 0.4% of the cells, all of which drift east in every tick.
    ThinMaterials,
}

impl Scene {
    /// Returns the initial cells of `region`.
    pub fn build_columns(self, options: WorldOptions, region: RegionId) -> Vec<Vec<u64>> {
        let (mut columns, width) = (options.build_columns(region), options.width as usize);
        let mut random = fastrand::Rng::with_seed(region.0.into());
        let mut fill_column = |quantity: QuantityId, get_value: &mut dyn FnMut(usize) -> u64| {
            columns[usize::from(quantity.0)] = (0..width * width).map(get_value).collect();
        };
        match self {
            Self::Rivers | Self::Sunlight | Self::ThinMaterials => {}
            Self::Gusts => fill_column(GASES[0], &mut |_| random.u64(80_000..120_000)),
            Self::Tides | Self::Lake => fill_column(WATER, &mut |_| random.u64(99_000..101_000)),
            Self::Pulses => fill_column(GASES[0], &mut |cell| {
                u64::from(cell % width % 96 < 32) * random.u64(80_000..120_000)
            }),
            Self::Conveyor => fill_column(WATER, &mut |cell| {
                u64::from((cell / width).is_multiple_of(ROWS_PER_CONVEYOR) && random.u8(..4) > 0)
            }),
        }
        columns
    }
}

/// The state of one region's scene.
pub struct ScenePhysics {
    scene: Scene,
    options: WorldOptions,
    rivers: Physics,
    random: fastrand::Rng,
    gust_speed: i64,
    deltas: Vec<i64>,
}

impl ScenePhysics {
    pub fn new(scene: Scene, mut options: WorldOptions, region: RegionId) -> Self {
        options.sunlight = scene == Scene::Sunlight;
        Self {
            scene,
            options,
            rivers: Physics::new(options, region),
            random: fastrand::Rng::with_seed(region.0.into()),
            gust_speed: 16,
            deltas: vec![0; options.get_cell_count()],
        }
    }

    pub fn run_tick(&mut self, cells: &mut TickCells) -> Result {
        let tick_number = cells.tick.get_tick();
        match self.scene {
            Scene::Rivers | Scene::Sunlight => self.rivers.run_tick(cells),
            Scene::Gusts => {
                if tick_number.is_multiple_of(GUST_DURATION_TICKS) {
                    self.gust_speed = self.random.i64(8..=24);
                }
                self.advect_field(cells, GASES[0], self.gust_speed)
            }
            Scene::Tides => {
                let phase = tick_number as f64 / TIDE_PERIOD_TICKS * TAU;
                self.advect_field(cells, WATER, (16.0 * phase.sin()) as i64)
            }
            Scene::Pulses => self.advect_field(cells, GASES[0], 48),
            Scene::Lake => self.drain_lake(cells),
            Scene::Conveyor => self.move_items_east(cells, WATER),
            Scene::ThinMaterials => (self.options.list_materials())
                .try_for_each(|material| self.move_items_east(cells, material)),
        }
    }

    /// Moves `quantity` east at `speed`, or west if that is negative, and spreads it north and south.
    fn advect_field(&mut self, cells: &mut TickCells, quantity: QuantityId, speed: i64) -> Result {
        let (values, width) = (cells.get_cells(quantity), self.options.width as usize);
        let get_east_flux =
            |west, east| (if speed > 0 { west } else { east }) * speed / SPEED_DIVISOR;
        let get_south_flux = |north, south| (north - south) / 16;
        compute_deltas(
            (values, width),
            get_east_flux,
            get_south_flux,
            &mut self.deltas,
        );
        let side = if speed > 0 { Side::East } else { Side::West };
        let get_outflow = |cell: usize| values[cell] * speed.unsigned_abs() / SPEED_DIVISOR as u64;
        let amounts = Vec::from_iter(self.options.list_border_cells(side).map(get_outflow));
        cells.send(side, quantity, &amounts)?;
        cells.apply_deltas(quantity, &self.deltas)
    }

    fn drain_lake(&mut self, cells: &mut TickCells) -> Result {
        let field = (cells.get_cells(WATER), self.options.width as usize);
        let get_flux = |first, second| (first - second) / 8;
        compute_deltas(field, get_flux, get_flux, &mut self.deltas);
        cells.apply_deltas(WATER, &self.deltas)?;
        for cell in self
            .options
            .list_border_cells(Side::East)
            .step_by(ROWS_PER_DRAIN)
        {
            let amount = cells.get_cells(WATER)[cell] / 2;
            cells.change_cell(Change::Sink, WATER, cell as u32, amount)?;
        }
        Ok(())
    }

    fn move_items_east(&self, cells: &mut TickCells, quantity: QuantityId) -> Result {
        let width = self.options.width;
        let (mut fluxes, mut amounts) = (Vec::new(), vec![0; width as usize]);
        for (from, amount) in cells.tick.list_nonzero_cells(quantity) {
            match from + 1 {
                to if to % width == 0 => amounts[(from / width) as usize] = amount,
                to => fluxes.push(Flux { from, to, amount }),
            }
        }
        cells.send(Side::East, quantity, &amounts)?;
        cells.apply_fluxes(quantity, &fluxes)
    }
}
