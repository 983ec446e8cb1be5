//! The Rust equivalent of `examples/cpp/lake.hpp`.

use std::time::Duration;

use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::*;

pub const WATER: QuantityId = QuantityId(0);
pub const REGION_COUNT: u32 = 6;
const REGION_WIDTH: usize = 32;
const CELL_COUNT: usize = REGION_WIDTH * REGION_WIDTH;
const SOUTH: usize = REGION_WIDTH;
const EAST: usize = SOUTH + CELL_COUNT;
const EDGE_COUNT: usize = EAST + CELL_COUNT;
const UNITS_PER_METER: f64 = 1e6;
const FLOW_FRACTION: f64 = 0.05;

pub fn create_lake(node: &NodeHandle) {
    let width = REGION_WIDTH as u32;
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: 3,
        row_count: 2,
        cells: CellLayout::Rectangle {
            width,
            height: width,
        },
    };
    let quantities = vec![QuantityDefinition::new("water")];
    let tick_rate = TickRate::from_hz(60.0).unwrap();
    let plan = WorldPlan {
        definition: WorldDefinition::generate("lake", quantities, &grid, tick_rate).unwrap(),
        node_count: 1,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    };
    let build_contents = |region: &RegionDefinition| {
        let units = u64::from(region.id.0 + 1) * UNITS_PER_METER as u64;
        RegionContents {
            columns: vec![vec![units; CELL_COUNT]],
            ..RegionContents::default()
        }
    };
    node.create_world(plan, build_contents, Duration::from_secs(120))
        .unwrap();
}

fn create_quantizer(element_count: usize) -> Quantizer {
    Quantizer::new(element_count, UNITS_PER_METER).unwrap()
}

fn compute_flux(units: u64, neighbor_units: u64) -> f64 {
    units.wrapping_sub(neighbor_units).cast_signed() as f64 * (FLOW_FRACTION / UNITS_PER_METER)
}

pub struct LakePhysics {
    fluxes: [f64; EDGE_COUNT],
    amounts: [i64; EDGE_COUNT],
    interior_quantizer: Quantizer,
    border_quantizers: Vec<Quantizer>,
}

impl LakePhysics {
    pub fn new() -> Self {
        Self {
            fluxes: [0.0; _],
            amounts: [0; _],
            interior_quantizer: create_quantizer(EDGE_COUNT),
            border_quantizers: Vec::new(),
        }
    }

    pub fn run_tick(&mut self, tick: &mut Tick) -> Result<(), KernelError> {
        self.level_interior(tick)?;
        (self.border_quantizers)
            .resize_with(tick.get_link_count(), || create_quantizer(REGION_WIDTH));
        for link in tick.list_links() {
            self.level_border(tick, link)?;
        }
        Ok(tick.publish_halo(WATER)?)
    }

    fn level_interior(&mut self, tick: &mut Tick) -> Result<(), KernelError> {
        let cells = &tick.get_cells(WATER)[..CELL_COUNT];
        for (start, offset) in [(SOUTH, REGION_WIDTH), (EAST, 1)] {
            let pairs = cells.iter().zip(&cells[offset..]);
            for (flux, (&units, &neighbor_units)) in self.fluxes[start..].iter_mut().zip(pairs) {
                *flux = compute_flux(units, neighbor_units);
            }
        }
        for cell in (REGION_WIDTH - 1..CELL_COUNT).step_by(REGION_WIDTH) {
            self.fluxes[EAST + cell] = 0.0;
        }
        let amounts = &mut self.amounts;
        (self.interior_quantizer).quantize_signed(&self.fluxes, amounts)?;
        let deltas: [i64; CELL_COUNT] = std::array::from_fn(|cell| {
            let inflow = amounts[SOUTH + cell - REGION_WIDTH] + amounts[EAST + cell - 1];
            inflow - amounts[SOUTH + cell] - amounts[EAST + cell]
        });
        Ok(tick.apply_deltas(WATER, 0, &deltas)?)
    }

    fn level_border(&mut self, tick: &mut Tick, link: LinkId) -> Result<(), KernelError> {
        let Some(halo) = tick.get_halo(link, WATER) else {
            return Ok(());
        };
        let cells = tick.get_cells(WATER);
        let mut fluxes = [0.0; REGION_WIDTH];
        for (pair, &cell) in tick.get_border_cells(link).iter().enumerate() {
            fluxes[pair] = compute_flux(cells[cell as usize], halo[pair]).max(0.0);
        }
        let mut amounts = [0; REGION_WIDTH];
        self.border_quantizers[usize::from(link.0)].quantize_unsigned(&fluxes, &mut amounts)?;
        tick.send(link, WATER, &amounts, &mut [0; REGION_WIDTH])?;
        Ok(())
    }
}
