//! The synthetic physics of a workload.
//!
//! Invariant: a tick's load depends only on the seed, the region and the frame. Amounts and cells
//! are random windows of precomputed pools, so that drawing them costs far less than applying them.

use std::sync::Arc;

use fastrand::Rng;
use multiversion::multiversion;
use zinc_flux_ledger::{Flux, LinkId, OpenTick, QuantityId, WriteError};
use zinc_flux_prefetch::prefetch_slice;

use crate::file::Flow;
use crate::flows::{
    compute_diffusion, compute_river_fluxes, compute_wind, get_river_outflow, get_wind_outflow,
    list_rivers,
};
use crate::frame_loop::DueTick;
use crate::history::{LaneDigest, TickObservation, to_microseconds};
use crate::plan::Plan;
use crate::pools::{CyclicPool, FluxPools, create_amount_pool};
use crate::random::{Stream, create_rng, round_randomly};
use crate::tick_schedule::LINK_COUNT;

/// Measures the generator's own work, as opposed to its calls into the runtime.
pub trait GeneratorTimer {
    /// Runs `work` and returns its result.
    fn measure_work<T>(&mut self, work: impl FnOnce() -> T) -> T;
}

/// Measures nothing.
impl GeneratorTimer for () {
    fn measure_work<T>(&mut self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

struct Pools {
    /// Indexed by quantity group and activity tier.
    border_amounts: Vec<Vec<CyclicPool<u64>>>,
    fluxes: FluxPools,
    /// The amounts of sources and sinks, indexed by quantity group.
    source_amounts: Vec<CyclicPool<u64>>,
    /// The digest weight of each lane of a link.
    lane_weights: Vec<u32>,
    /// Empty unless a quantity has a `flow`.
    rivers: Vec<Vec<u32>>,
}

/// Generates the sends and interior fluxes of ticks. Clones share their pools.
#[derive(Clone)]
pub struct TickGenerator {
    plan: Arc<Plan>,
    pools: Arc<Pools>,
    /// The first frame without load.
    drain_frame: u64,
    accepted_amounts: Vec<u64>,
    fluxes: Vec<Flux>,
    sink_amounts: Vec<u64>,
    outflows: Vec<u64>,
    deltas: Vec<i64>,
}

impl TickGenerator {
    /// Precomputes the pools of `plan`.
    pub fn new(plan: Arc<Plan>) -> Self {
        let workload = &plan.workload;
        let mut rng = create_rng(workload.run.seed, Stream::AmountPool, 0);
        let pair_count = workload.world.cells_per_border as usize;
        let lane_count = pair_count * plan.active_quantities.len();
        let max_flux_count = get_mean_flux_count(&plan).ceil() as usize;
        let mut cells: Vec<u32> = (0..workload.world.cells_per_region).collect();
        rng.shuffle(&mut cells);
        let lane_weights = (0..lane_count).map(|_| rng.u32(..) | 1).collect();
        let (mut border_amounts, mut interior_amounts) = (Vec::new(), Vec::new());
        for group in &workload.quantities {
            let range = group.transfer_amount_range;
            interior_amounts.push(create_amount_pool(range, 1.0, max_flux_count, &mut rng));
            let tiers = workload.border_activity.tiers.iter();
            let tier_pools = tiers
                .map(|tier| create_amount_pool(range, tier.active_fraction, pair_count, &mut rng));
            border_amounts.push(tier_pools.collect());
        }
        let mut rng = create_rng(workload.run.seed, Stream::SourcePool, 0);
        let source_amounts = workload.quantities.iter().map(|group| {
            let max_count = (group.source_fraction * cells.len() as f64).ceil() as usize;
            create_amount_pool(group.transfer_amount_range, 1.0, max_count, &mut rng)
        });
        let pools = Pools {
            source_amounts: source_amounts.collect(),
            border_amounts,
            fluxes: FluxPools::new(CyclicPool::new(&cells, max_flux_count), interior_amounts),
            lane_weights,
            rivers: match workload.quantities.iter().any(|group| group.flow.is_some()) {
                true => list_rivers(workload.world.cells_per_region.isqrt()),
                false => Vec::new(),
            },
        };
        Self {
            drain_frame: plan.schedule.to_frame(plan.get_load_end()),
            plan,
            pools: Arc::new(pools),
            accepted_amounts: vec![0; pair_count],
            fluxes: Vec::new(),
            sink_amounts: Vec::new(),
            outflows: Vec::new(),
            deltas: Vec::new(),
        }
    }

    /// Fills `tick` with the load of `due`; after the end of the load, ticks only apply inflow.
    ///
    /// Record the result before committing the tick. Pass `&mut ()` as `timer` to measure nothing.
    pub fn run_tick(
        &mut self,
        tick: &mut OpenTick,
        term: u64,
        due: DueTick,
        timer: &mut impl GeneratorTimer,
    ) -> Result<TickObservation, WriteError> {
        let mut observation = TickObservation {
            region: due.region,
            term,
            tick_number: tick.get_tick(),
            frame: due.frame,
            scheduled_us: to_microseconds(due.scheduled_time),
            begin_us: to_microseconds(due.begin_time),
            links: Default::default(),
            net_source_units: 0,
        };
        if self.plan.schedule.stages.len() > 1 {
            self.apply_stage(tick, due)?;
        }
        // The credits have just written these counters, and nothing else in a tick changes them.
        timer.measure_work(|| self.digest_applied_counters(tick, &mut observation));
        if due.frame < self.drain_frame && !self.plan.active_quantities.is_empty() {
            let stream_index = due.frame << 20 | u64::from(due.region.0);
            let mut rng = create_rng(self.plan.workload.run.seed, Stream::Tick, stream_index);
            self.send_transfers(tick, &mut rng, &mut observation)?;
            for index in 0..self.plan.active_quantities.len() {
                let quantity = self.plan.active_quantities[index];
                if let Some(flow) = find_flow(&self.plan, tick, quantity) {
                    let units = self.apply_flow(tick, (quantity, flow), &mut rng, timer)?;
                    observation.net_source_units = observation.net_source_units.wrapping_add(units);
                    continue;
                }
                timer.measure_work(|| {
                    draw_fluxes(
                        &self.plan,
                        &self.pools,
                        quantity,
                        &mut rng,
                        &mut self.fluxes,
                    )
                });
                tick.apply_limited_fluxes(quantity, &mut self.fluxes)?;
            }
            let units = self.apply_sources(tick, &mut rng, timer)?;
            observation.net_source_units = observation.net_source_units.wrapping_add(units);
        }
        Ok(observation)
    }

    /// Moves `quantity` inside the region. Wind and rivers also get an exact source at the head of a
    /// river, whose units it returns.
    fn apply_flow(
        &mut self,
        tick: &mut OpenTick,
        (quantity, flow): (QuantityId, Flow),
        rng: &mut Rng,
        timer: &mut impl GeneratorTimer,
    ) -> Result<u64, WriteError> {
        let (values, rivers) = (tick.get_cells(quantity), &self.pools.rivers);
        let field = (values, values.len().isqrt());
        self.deltas.resize(values.len(), 0);
        timer.measure_work(|| match flow {
            Flow::Diffusion => compute_diffusion(field, &mut self.deltas),
            Flow::Wind => compute_wind(field, &mut self.deltas),
            Flow::River => compute_river_fluxes(values, rivers, &mut self.fluxes),
        });
        match flow {
            Flow::River => tick.apply_fluxes(quantity, &self.fluxes)?,
            _ => tick.apply_deltas(quantity, 0, &self.deltas)?,
        }
        if flow == Flow::Diffusion {
            return Ok(0);
        }
        let group = self.plan.get_quantity_group(quantity.0.into());
        let [min_amount, max_amount] = group.transfer_amount_range;
        let (amount, cell) = (
            rng.u64(min_amount..=max_amount),
            rivers[rng.usize(..rivers.len())][0],
        );
        tick.apply_sources(quantity, "spring", cell, &[amount])?;
        Ok(amount)
    }

    /// Gives one half of a run of cells a source and the other half a sink, for each quantity with
    /// a `source_fraction`. Returns the wrapping sum of the sources minus the sinks.
    fn apply_sources(
        &mut self,
        tick: &mut OpenTick,
        rng: &mut Rng,
        timer: &mut impl GeneratorTimer,
    ) -> Result<u64, WriteError> {
        let cell_count = self.plan.workload.world.cells_per_region as usize;
        let sum_amounts = |amounts: &[u64]| amounts.iter().copied().fold(0, u64::wrapping_add);
        let mut net_units = 0_u64;
        for &quantity in &self.plan.active_quantities {
            let group_index = self.plan.get_group_index(quantity.0.into());
            let group = &self.plan.workload.quantities[group_index];
            let fraction = group.source_fraction;
            if fraction == 0.0 {
                continue;
            }
            let count = round_randomly(fraction * cell_count as f64, rng).min(cell_count);
            let first_cell = rng.usize(..=cell_count - count);
            let amounts = self.pools.source_amounts[group_index].draw_window(count, rng);
            let (lower, upper) = amounts.split_at(count / 2);
            let mut halves = [(first_cell, lower), (first_cell + lower.len(), upper)];
            rng.shuffle(&mut halves);
            let [(source_cell, sources), (sink_cell, sinks)] = halves;
            timer.measure_work(|| {
                let values = &tick.get_cells(quantity)[sink_cell..];
                self.sink_amounts.clear();
                (self.sink_amounts).extend(
                    sinks
                        .iter()
                        .zip(values)
                        .map(|(sink, value)| *sink.min(value)),
                );
                net_units = (net_units.wrapping_add(sum_amounts(sources)))
                    .wrapping_sub(sum_amounts(&self.sink_amounts));
            });
            let [apply_sources, apply_sinks] = match group.has_rewindable_sources {
                true => [
                    OpenTick::apply_rewindable_sources,
                    OpenTick::apply_rewindable_sinks,
                ],
                false => [
                    OpenTick::apply_deferred_sources,
                    OpenTick::apply_deferred_sinks,
                ],
            };
            apply_sources(tick, quantity, "sunlight", source_cell as u32, sources)?;
            apply_sinks(
                tick,
                quantity,
                "radiation",
                sink_cell as u32,
                &self.sink_amounts,
            )?;
        }
        Ok(net_units)
    }

    /// Follows the moving hot clusters with the tick rate and the bounds.
    fn apply_stage(&self, tick: &mut OpenTick, due: DueTick) -> Result<(), WriteError> {
        tick.set_tick_rate(self.plan.schedule.get_tick_rate(due.region, due.frame));
        for link in tick.list_links() {
            let bounds = self.plan.list_bounds(due.region, link.0.into(), due.frame);
            for (quantity, bound) in (0..).map(QuantityId).zip(bounds) {
                if tick.get_link_bound(link, quantity) != bound {
                    tick.set_link_bound(link, quantity, bound)?;
                }
            }
        }
        Ok(())
    }

    fn send_transfers(
        &mut self,
        tick: &mut OpenTick,
        rng: &mut Rng,
        observation: &mut TickObservation,
    ) -> Result<(), WriteError> {
        let pair_count = self.plan.workload.world.cells_per_border as usize;
        let tiers = self.plan.schedule.get_stage(observation.frame).link_tiers
            [observation.region.0 as usize];
        let quantities = &self.plan.active_quantities;
        let mut windows = Vec::with_capacity(LINK_COUNT * quantities.len());
        for tier in tiers {
            for quantity in quantities {
                let group_index = self.plan.get_group_index(quantity.0.into());
                let pool = &self.pools.border_amounts[group_index][usize::from(tier)];
                let window = pool.draw_window(pair_count, rng);
                // Real physics has just computed its amounts, so they are in the cache.
                prefetch_slice(window);
                windows.push(window);
            }
        }
        let (mut windows, accepted_amounts) = (windows.into_iter(), &mut self.accepted_amounts);
        for (link, end) in tick.list_links().zip(&mut observation.links) {
            let lanes = quantities
                .iter()
                .zip(self.pools.lane_weights.chunks(pair_count));
            for ((&quantity, weights), amounts) in lanes.zip(&mut windows) {
                let amounts = match find_flow(&self.plan, tick, quantity) {
                    None | Some(Flow::Diffusion) => amounts,
                    Some(flow) => {
                        compute_outflows(tick, link, (quantity, flow), &mut self.outflows)
                    }
                };
                let summary = tick.send(link, quantity, amounts, accepted_amounts)?;
                // A wrong count of zero would show as a difference from the receiver's digest.
                if summary.transfer_count > 0 {
                    end.sent = end.sent + digest_lanes(accepted_amounts, weights);
                }
                end.transfer_count += summary.transfer_count;
                end.refused_units = end
                    .refused_units
                    .saturating_add(summary.refused_total.try_into().unwrap_or(u64::MAX));
            }
            end.sent_sequence = tick.get_outbound_sequence(link);
        }
        Ok(())
    }

    fn digest_applied_counters(&self, tick: &OpenTick, observation: &mut TickObservation) {
        let pair_count = self.plan.workload.world.cells_per_border as usize;
        for (link, end) in tick.list_links().zip(&mut observation.links) {
            end.applied_sequence = tick.get_inbound_sequence(link);
            for (&quantity, weights) in
                (self.plan.active_quantities.iter()).zip(self.pools.lane_weights.chunks(pair_count))
            {
                end.applied =
                    end.applied + digest_lanes(tick.get_applied_counters(link, quantity), weights);
            }
        }
    }
}

/// Returns the `flow` of `quantity`, if the region of `tick` is fast.
#[inline]
fn find_flow(plan: &Plan, tick: &OpenTick, quantity: QuantityId) -> Option<Flow> {
    // The margin exceeds the rounding of a rate.
    let is_fast = || tick.get_tick_rate().get_hz() > 1.01 * plan.workload.ticks.default_hz;
    (plan.get_quantity_group(quantity.0.into()).flow).filter(|_| is_fast())
}

/// Returns what leaves through each lane of `link`. Only cells on the east edge have an outflow.
fn compute_outflows<'a>(
    tick: &OpenTick,
    link: LinkId,
    (quantity, flow): (QuantityId, Flow),
    outflows: &'a mut Vec<u64>,
) -> &'a [u64] {
    let values = tick.get_cells(quantity);
    let width = values.len().isqrt() as u32;
    outflows.clear();
    outflows.extend(tick.get_border_cells(link).iter().map(|&cell| match flow {
        _ if cell % width != width - 1 => 0,
        Flow::River => get_river_outflow(values[cell as usize]),
        _ => get_wind_outflow(values[cell as usize]),
    }));
    outflows
}

fn draw_fluxes(
    plan: &Plan,
    pools: &Pools,
    quantity: QuantityId,
    rng: &mut Rng,
    fluxes: &mut Vec<Flux>,
) {
    let cell_count = plan.workload.world.cells_per_region as usize;
    let flux_count = round_randomly(get_mean_flux_count(plan), rng).min(cell_count / 2);
    let group_index = plan.get_group_index(quantity.0.into());
    (pools.fluxes).draw_fluxes(group_index, flux_count, rng, fluxes);
}

/// Returns the mean number of interior fluxes per quantity and tick; each changes two cells.
fn get_mean_flux_count(plan: &Plan) -> f64 {
    let world = &plan.workload.world;
    world.interior_change_fraction * f64::from(world.cells_per_region) / 2.0
}

#[multiversion(targets("x86_64+avx2"))]
fn digest_lanes(amounts: &[u64], weights: &[u32]) -> LaneDigest {
    let (mut units, mut checksum) = (0_u64, 0_u32);
    for (&amount, &weight) in amounts.iter().zip(weights) {
        units = units.wrapping_add(amount);
        checksum = checksum.wrapping_add((amount as u32).wrapping_mul(weight));
    }
    LaneDigest { units, checksum }
}
