//! Seeded terrain and initial contents.
//!
//! Invariant: every value is a pure function of the seed and a position, and is periodic in both
//! axes. A region therefore computes its neighbors' elevations itself, and a torus has no seam.

use std::f64::consts::TAU;

use zinc_flux::RegionId;
use zinc_flux::world::{CellLayout, GridLayout, Topology};
use zinc_flux_ledger::mix_bits;

const RELIEF_M: f64 = 40.0;
const SEA_LEVEL_M: f64 = 18.0;
const INITIAL_RUNOFF_M: f64 = 0.2;
const OCTAVE_COUNT: u32 = 5;

/// The ore in each cell that erosion cannot move.
pub(crate) const BEDROCK_ORE_KG: f64 = 20.0;

/// A cell's position, as fractions of the planet's circumference and of its height.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Position {
    longitude: f64,
    latitude: f64,
}

impl Position {
    /// Returns the daily mean insolation as a fraction of its value at the equator.
    pub(crate) fn get_mean_insolation(self) -> f64 {
        0.7 - 0.3 * (TAU * self.latitude).cos()
    }

    /// Returns the insolation after `day_fraction` of a day, in the unit of the daily mean.
    pub(crate) fn get_insolation(self, day_fraction: f64) -> f64 {
        self.get_mean_insolation() * (1.0 + (TAU * (self.longitude - day_fraction)).cos())
    }
}

/// The surface of a planet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Terrain {
    seed: u64,
    grid: GridLayout,
    pub(crate) region_width: u32,
    pub(crate) region_height: u32,
}

impl Terrain {
    /// Returns `None` unless `grid` is valid and has rectangular regions.
    pub(crate) fn new(seed: u64, grid: GridLayout) -> Option<Self> {
        grid.validate().ok()?;
        let CellLayout::Rectangle { width, height } = grid.cells else {
            return None;
        };
        Some(Self {
            seed,
            grid,
            region_width: width,
            region_height: height,
        })
    }

    pub(crate) fn get_position(&self, region: RegionId, cell: u32) -> Position {
        let [column, row] = self.grid.get_coordinates(region).map(f64::from);
        let (width, height) = (f64::from(self.region_width), f64::from(self.region_height));
        let row_fraction = f64::from(cell / self.region_width) / height;
        // Shearing each region by the offset between rows makes the coordinates continuous.
        let row_offset = match self.grid.topology {
            Topology::HexagonalTorus => f64::from(self.region_width / 2),
            Topology::Grid | Topology::SquareTorus => 0.0,
        };
        let column_fraction =
            (f64::from(cell % self.region_width) - row_offset * row_fraction) / width;
        Position {
            longitude: (column + column_fraction) / f64::from(self.grid.column_count),
            latitude: (row + row_fraction) / f64::from(self.grid.row_count),
        }
    }

    pub(crate) fn list_positions(&self, region: RegionId) -> Vec<Position> {
        let cells = 0..self.region_width * self.region_height;
        cells.map(|cell| self.get_position(region, cell)).collect()
    }

    /// Lists the pairs of adjoining cells of one region.
    pub(crate) fn list_interior_faces(&self) -> Vec<[u32; 2]> {
        let (width, cell_count) = (self.region_width, self.region_width * self.region_height);
        let west_faces = (0..cell_count)
            .filter(|cell| cell % width > 0)
            .map(|cell| [cell - 1, cell]);
        west_faces
            .chain((width..cell_count).map(|cell| [cell - width, cell]))
            .collect()
    }

    pub(crate) fn get_elevation_m(&self, position: Position) -> f64 {
        RELIEF_M * self.sample_fractal_noise(self.seed, position)
    }

    pub(crate) fn get_initial_water_depth_m(&self, position: Position) -> f64 {
        (SEA_LEVEL_M - self.get_elevation_m(position)).max(0.0) + INITIAL_RUNOFF_M
    }

    pub(crate) fn get_initial_ore_kg(&self, position: Position) -> f64 {
        // Veins follow the median contour of a second noise field.
        let vein_distance = (self.sample_fractal_noise(!self.seed, position) - 0.5).abs();
        BEDROCK_ORE_KG + 30.0 + 450.0 * (-25.0 * vein_distance).exp()
    }

    /// Returns a value from 0 to 1 whose largest features span about two regions.
    fn sample_fractal_noise(&self, seed: u64, position: Position) -> f64 {
        let base_periods =
            [self.grid.column_count, self.grid.row_count].map(|count| (count / 2).max(2));
        let sample_octave = |octave: u32| {
            let periods = base_periods.map(|period| period << octave);
            sample_value_noise(
                seed.wrapping_add(u64::from(octave) << 56),
                periods,
                position,
            ) / f64::from(2 << octave)
        };
        (0..OCTAVE_COUNT).map(sample_octave).sum()
    }
}

/// Interpolates random values on a lattice that repeats after `periods` points.
fn sample_value_noise(seed: u64, periods: [u32; 2], position: Position) -> f64 {
    let locate = |coordinate: f64, period: u32| {
        let scaled = coordinate.rem_euclid(1.0) * f64::from(period);
        let (index, fraction) = (scaled as u32, scaled.fract());
        let weight = fraction * fraction * (3.0 - 2.0 * fraction);
        [
            (index % period, 1.0 - weight),
            ((index + 1) % period, weight),
        ]
    };
    let mut value = 0.0;
    for (x, x_weight) in locate(position.longitude, periods[0]) {
        for (y, y_weight) in locate(position.latitude, periods[1]) {
            let hash = mix_bits(mix_bits(seed) ^ (u64::from(x) << 32 | u64::from(y)));
            value += x_weight * y_weight * (hash as f64 / u64::MAX as f64);
        }
    }
    value
}
