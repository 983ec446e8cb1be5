//! Explicit finite-volume transport of heat, water and ore, within a region and over its borders.
//!
//! Invariant: each side of a border computes only its own outflow, against the halo plus its later
//! sends. A fast region therefore stops when a slow neighbor's border cell would be level with its
//! own, instead of pushing against a stale gradient.

use std::time::Duration;

use zinc_flux::{Flux, KernelError, LinkId, OpenTick, QuantityId, RegionId, TickRate};

use crate::climate::{Climate, get_equilibrium_temperature_k};
use crate::flux_buffer::FluxBuffer;
use crate::parameters::{
    HEAT, HEAT_UNITS_PER_KELVIN, ORE, ORE_UNITS_PER_KG, PlanetParameters, WATER,
    WATER_UNITS_PER_METER,
};
use crate::terrain::{BEDROCK_ORE_KG, Position, Terrain};

const TRANSPORTED_QUANTITIES: [QuantityId; 3] = [HEAT, WATER, ORE];
/// The fraction of a difference that crosses one face per second.
const DIFFUSIVITY_PER_S: f64 = 0.2;
/// A cell has four faces, so a step is monotonic up to 0.25. Longer ticks take several steps.
const MAX_STEP_FRACTION: f64 = 0.2;
/// Bounds the cost of a tick. Transport is slower than real time below 1/32 Hz.
const MAX_STEP_COUNT: f64 = 32.0;
/// The fraction of a cell's loose ore that one meter of outflowing water carries.
const EROSION_FRACTION_PER_METER: f64 = 0.01;

/// Returns the initial heat, water and ore columns of `region`.
pub(crate) fn build_initial_columns(terrain: &Terrain, region: RegionId) -> [Vec<u64>; 3] {
    let positions = terrain.list_positions(region);
    let build_column = |scale: f64, get_value: &dyn Fn(Position) -> f64| {
        positions
            .iter()
            .map(|&position| (get_value(position) * scale) as u64)
            .collect()
    };
    [
        build_column(HEAT_UNITS_PER_KELVIN, &get_equilibrium_temperature_k),
        build_column(WATER_UNITS_PER_METER, &|position| {
            terrain.get_initial_water_depth_m(position)
        }),
        build_column(ORE_UNITS_PER_KG, &|position| {
            terrain.get_initial_ore_kg(position)
        }),
    ]
}

/// The state of one cell, in integer units. The elevation is in units of water depth.
#[derive(Clone, Copy)]
struct Cell {
    elevation: f64,
    heat: f64,
    water: f64,
    ore: f64,
}

/// Returns the heat, water and ore that flow from `first` to `second`; negative values flow back.
fn compute_face_fluxes(first: Cell, second: Cell, step_fraction: f64) -> [f64; 3] {
    let heat = step_fraction * (first.heat - second.heat);
    let level_difference = (first.elevation + first.water) - (second.elevation + second.water);
    let water = step_fraction * level_difference.clamp(-second.water, first.water);
    let upstream_ore = if water > 0.0 { first.ore } else { second.ore };
    let loose_ore = (upstream_ore - BEDROCK_ORE_KG * ORE_UNITS_PER_KG).max(0.0);
    let eroded_fraction = water * (EROSION_FRACTION_PER_METER / WATER_UNITS_PER_METER);
    [
        heat,
        water,
        loose_ore * eroded_fraction.clamp(-MAX_STEP_FRACTION, MAX_STEP_FRACTION),
    ]
}

fn build_cell_reader<'a>(tick: &'a OpenTick, elevations: &'a [f64]) -> impl Fn(u32) -> Cell + 'a {
    let [heat, water, ore] = TRANSPORTED_QUANTITIES.map(|quantity| tick.get_cells(quantity));
    move |cell| {
        let index = cell as usize;
        Cell {
            elevation: elevations[index],
            heat: heat[index] as f64,
            water: water[index] as f64,
            ore: ore[index] as f64,
        }
    }
}

fn store_fluxes(buffers: &mut [FluxBuffer; 3], fluxes: impl Iterator<Item = [f64; 3]>) {
    let [heat, water, ore] = buffers.each_mut().map(FluxBuffer::get_values_mut);
    for (index, face_fluxes) in fluxes.enumerate() {
        [heat[index], water[index], ore[index]] = face_fluxes;
    }
}

/// The outflow over one border.
struct Border {
    link: LinkId,
    peer_elevations: Vec<f64>,
    buffers: [FluxBuffer; 3],
    accepted_amounts: Vec<u64>,
}

impl Border {
    fn new(tick: &OpenTick, link: LinkId, terrain: &Terrain) -> Option<Self> {
        let (peer, peer_cells) = (tick.get_link_peer(link)?, tick.get_peer_cells(link));
        let positions = peer_cells
            .iter()
            .map(|&cell| terrain.get_position(peer, cell));
        Some(Self {
            link,
            peer_elevations: list_elevations(terrain, positions),
            buffers: std::array::from_fn(|_| FluxBuffer::new(peer_cells.len())),
            accepted_amounts: vec![0; peer_cells.len()],
        })
    }

    fn send_outflow(
        &mut self,
        tick: &mut OpenTick,
        elevations: &[f64],
        step_fraction: f64,
    ) -> Result<(), KernelError> {
        let halos = TRANSPORTED_QUANTITIES.map(|quantity| tick.get_halo(self.link, quantity));
        let [Some(heat_halo), Some(water_halo), Some(ore_halo)] = halos else {
            return Ok(());
        };
        let read_cell = build_cell_reader(tick, elevations);
        let local_cells = tick
            .get_border_cells(self.link)
            .iter()
            .copied()
            .map(read_cell);
        let outflows = local_cells.enumerate().map(|(lane, local_cell)| {
            let [heat, water, ore] =
                [heat_halo, water_halo, ore_halo].map(|halo| halo[lane] as f64);
            let peer_cell = Cell {
                elevation: self.peer_elevations[lane],
                heat,
                water,
                ore,
            };
            compute_face_fluxes(local_cell, peer_cell, step_fraction).map(|flux| flux.max(0.0))
        });
        store_fluxes(&mut self.buffers, outflows);
        for (quantity, buffer) in TRANSPORTED_QUANTITIES.into_iter().zip(&mut self.buffers) {
            tick.send(
                self.link,
                quantity,
                buffer.quantize_unsigned()?,
                &mut self.accepted_amounts,
            )?;
        }
        Ok(())
    }
}

fn list_elevations(terrain: &Terrain, positions: impl Iterator<Item = Position>) -> Vec<f64> {
    positions
        .map(|position| terrain.get_elevation_m(position) * WATER_UNITS_PER_METER)
        .collect()
}

/// The physics of one region. It holds only terrain and rounding remainders, so a new leader
/// builds it again.
pub struct Physics {
    parameters: PlanetParameters,
    /// The rate that the zones assigned to the region at its previous tick, if that is known.
    scheduled_rate: Option<TickRate>,
    elevations: Vec<f64>,
    faces: Vec<[u32; 2]>,
    face_buffers: [FluxBuffer; 3],
    fluxes: Vec<Flux>,
    borders: Vec<Border>,
    climate: Option<Climate>,
}

impl Physics {
    /// Builds the physics of the region of `tick`, or returns `None` if it is not on a planet's grid.
    pub fn new(tick: &OpenTick) -> Option<Self> {
        let parameters = PlanetParameters::decode(tick.get_host_parameters())?;
        if tick.get_region_id().0 >= parameters.grid.column_count * parameters.grid.row_count {
            return None;
        }
        let terrain = Terrain::new(parameters.seed, parameters.grid)?;
        let positions = terrain.list_positions(tick.get_region_id());
        let faces = terrain.list_interior_faces();
        Some(Self {
            elevations: list_elevations(&terrain, positions.iter().copied()),
            face_buffers: std::array::from_fn(|_| FluxBuffer::new(faces.len())),
            faces,
            fluxes: Vec::new(),
            borders: tick
                .list_links()
                .filter_map(|link| Border::new(tick, link, &terrain))
                .collect(),
            climate: parameters.has_climate.then(|| Climate::new(positions)),
            scheduled_rate: parameters
                .infer_scheduled_rate(tick.get_region_id(), tick.get_empty_rate())
                .filter(|_| !tick.is_tick_rate_overridden()),
            parameters,
        })
    }

    /// Advances the region by one period of its tick rate. `unix_time` positions the sun and the
    /// fast zones.
    pub fn run_tick(
        &mut self,
        tick: &mut OpenTick,
        unix_time: Duration,
    ) -> Result<(), KernelError> {
        let period = tick.get_tick_rate().get_period();
        let tick_fraction = DIFFUSIVITY_PER_S * period.as_secs_f64();
        let step_count = (tick_fraction / MAX_STEP_FRACTION).ceil();
        for _ in 0..step_count.min(MAX_STEP_COUNT) as u32 {
            self.apply_interior_fluxes(tick, tick_fraction / step_count)?;
        }
        for border in &mut self.borders {
            border.send_outflow(tick, &self.elevations, tick_fraction.min(MAX_STEP_FRACTION))?;
        }
        if let Some(climate) = &mut self.climate {
            climate.advance_time(tick, period, unix_time)?;
        }
        for quantity in TRANSPORTED_QUANTITIES {
            tick.publish_halo(quantity)?;
        }
        self.follow_fast_zones(tick, unix_time);
        Ok(())
    }

    /// Changes the tick rate only when a zone arrives or leaves, so that a rate set by an operator
    /// holds until then.
    fn follow_fast_zones(&mut self, tick: &mut OpenTick, unix_time: Duration) {
        let rate = self
            .parameters
            .get_tick_rate(tick.get_region_id(), unix_time);
        if (self.scheduled_rate.replace(rate)).is_some_and(|previous| previous != rate) {
            tick.set_tick_rate(rate);
        }
    }

    fn apply_interior_fluxes(
        &mut self,
        tick: &mut OpenTick,
        step_fraction: f64,
    ) -> Result<(), KernelError> {
        let read_cell = build_cell_reader(tick, &self.elevations);
        let fluxes = self.faces.iter().map(move |&[first, second]| {
            compute_face_fluxes(read_cell(first), read_cell(second), step_fraction)
        });
        store_fluxes(&mut self.face_buffers, fluxes);
        for (quantity, buffer) in TRANSPORTED_QUANTITIES
            .into_iter()
            .zip(&mut self.face_buffers)
        {
            let cells = tick.get_cells(quantity);
            let faces = self.faces.iter().zip(buffer.quantize_signed()?);
            self.fluxes.clear();
            self.fluxes.extend(faces.map(|(&[first, second], &amount)| {
                let (from, to) = if amount < 0 {
                    (second, first)
                } else {
                    (first, second)
                };
                // A command can fill a cell to the limit; its four faces share the headroom.
                let headroom = (u64::MAX - cells[to as usize]) / 4;
                Flux {
                    from,
                    to,
                    amount: amount.unsigned_abs().min(headroom),
                }
            }));
            tick.apply_limited_fluxes(quantity, &mut self.fluxes)?;
        }
        Ok(())
    }
}
