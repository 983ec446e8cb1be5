//! The world: three rows of three regions on a torus, at 60, 1 and 0.1 Hz. A node leads one column.

use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::{CheckpointMode, QuantityDefinition, QuantityId, RegionId, TickRate};

pub const NODE_COUNT: u32 = 3;
pub const TICK_HZ_BY_ROW: [f64; 3] = [60.0, 1.0, 0.1];
pub const REGION_COUNT: u32 = NODE_COUNT * TICK_HZ_BY_ROW.len() as u32;

pub const HEAT: QuantityId = QuantityId(0);
pub const WATER: QuantityId = QuantityId(1);
pub const GASES: [QuantityId; 2] = [QuantityId(2), QuantityId(3)];
const FIELD_NAMES: [&str; 4] = ["heat", "water", "smoke", "steam"];

/// The parameters of the world and its physics.
#[derive(Clone, Copy, clap::Args)]
pub struct WorldOptions {
    /// The width and height of a region, in cells.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(16..=1024))]
    pub width: u32,
    /// The number of materials, each of which occupies under 1% of the cells.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(0..=1020))]
    pub material_count: u16,
    /// Adds sunlight to every cell, and radiates heat from it, in every tick.
    #[arg(long)]
    pub sunlight: bool,
    /// `exact` or `covered`, for every quantity. In covered mode, the sunlight is rewindable.
    #[arg(long, default_value_t)]
    pub checkpoint_mode: CheckpointMode,
}

/// One of a region's four borders.
#[derive(Clone, Copy)]
pub enum Side {
    East,
    West,
    South,
    North,
}

impl Side {
    pub const ALL: [Self; 4] = [Self::East, Self::West, Self::South, Self::North];

    pub fn get_opposite(self) -> Self {
        Self::ALL[self as usize ^ 1]
    }
}

impl WorldOptions {
    pub fn get_grid(&self) -> GridLayout {
        GridLayout {
            topology: Topology::SquareTorus,
            column_count: NODE_COUNT,
            row_count: TICK_HZ_BY_ROW.len() as u32,
            cells: CellLayout::Rectangle {
                width: self.width,
                height: self.width,
            },
        }
    }

    pub fn get_cell_count(&self) -> usize {
        self.width.pow(2) as usize
    }

    pub fn get_neighbor(&self, region: RegionId, side: Side) -> RegionId {
        let grid = self.get_grid();
        let [column, row] = grid.get_coordinates(region);
        grid.get_region_id(match side {
            Side::East => [column + 1, row],
            Side::West => [column + grid.column_count - 1, row],
            Side::South => [column, row + 1],
            Side::North => [column, row + grid.row_count - 1],
        })
    }

    /// Returns the cells along `side`, in the order of the border's cell pairs.
    pub fn list_border_cells(&self, side: Side) -> impl Iterator<Item = usize> + use<> {
        let width = self.width as usize;
        let (first_cell, stride) = match side {
            Side::East => (width - 1, width),
            Side::West => (0, width),
            Side::South => (width * (width - 1), 1),
            Side::North => (0, 1),
        };
        (0..width).map(move |pair| first_cell + pair * stride)
    }

    pub fn list_materials(&self) -> impl Iterator<Item = QuantityId> + use<> {
        (0..self.material_count).map(|index| QuantityId(FIELD_NAMES.len() as u16 + index))
    }

    fn list_quantities(&self) -> Vec<QuantityDefinition> {
        let materials = (0..self.material_count).map(|index| format!("material_{index}"));
        let names = FIELD_NAMES.into_iter().map(String::from).chain(materials);
        let define_quantity = |name| QuantityDefinition {
            checkpoint_mode: self.checkpoint_mode,
            ..QuantityDefinition::new(name)
        };
        names.map(define_quantity).collect()
    }

    pub fn define_world(&self) -> anyhow::Result<WorldDefinition> {
        let (quantities, tick_rate) = (self.list_quantities(), TickRate::from_hz(1.0)?);
        let mut definition =
            WorldDefinition::generate("rivers", quantities, &self.get_grid(), tick_rate)?;
        for (region, parameters) in (0..).map(RegionId).zip(&mut definition.regions) {
            parameters.tick_rate = TickRate::from_hz(get_tick_hz(region))?;
        }
        Ok(definition)
    }

    /// Returns the row of the conveyor that carries `material` east.
    pub fn get_conveyor_row(&self, material: QuantityId) -> usize {
        usize::from(material.0) * 7 % self.width as usize
    }

    /// Returns the initial cells of `region`. Water and gas enter later, from springs and vents.
    pub fn build_columns(&self, region: RegionId) -> Vec<Vec<u64>> {
        let mut random = fastrand::Rng::with_seed(region.0.into());
        let (cell_count, width) = (self.get_cell_count(), self.width as usize);
        let mut columns = vec![
            (0..cell_count)
                .map(|_| random.u64(2_700_000..3_100_000))
                .collect(),
        ];
        columns.resize_with(FIELD_NAMES.len(), || vec![0; cell_count]);
        for material in self.list_materials() {
            let mut column = vec![0; cell_count];
            for _ in 0..cell_count / 256 {
                column[random.usize(..cell_count)] = random.u64(1..1_000);
            }
            for _ in 0..width / 16 {
                column[self.get_conveyor_row(material) * width + random.usize(..width)] += 1;
            }
            columns.push(column);
        }
        columns
    }
}

pub fn get_tick_hz(region: RegionId) -> f64 {
    TICK_HZ_BY_ROW[(region.0 / NODE_COUNT) as usize]
}
