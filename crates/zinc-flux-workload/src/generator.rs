//! The synthetic physics of a workload.
//!
//! Invariant: a tick's load depends only on the seed, the region and the frame. Amounts and cells
//! are random windows of precomputed pools, so that drawing them costs far less than applying them.

use std::mem::offset_of;
use std::sync::Arc;

use fastrand::Rng;
use multiversion::multiversion;
use zinc_flux_ledger::{Flux, OpenTick, QuantityId, WriteError};
use zinc_flux_prefetch::prefetch_slice;

use crate::frame_loop::DueTick;
use crate::history::{LaneDigest, TickObservation, to_microseconds};
use crate::plan::Plan;
use crate::random::{Stream, create_rng, list_log_uniform_amounts, round_randomly};
use crate::tick_schedule::LINK_COUNT;

/// Distinct windows per amount pool.
const POOL_LENGTH: usize = 2048;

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

/// A shuffled cyclic sequence, unrolled so that every window is contiguous.
struct AmountPool(Vec<u64>);

impl AmountPool {
    /// `active_fraction` of the amounts are log-uniform in `range`; the others are zero.
    fn new(range: [u64; 2], active_fraction: f64, max_window_length: usize, rng: &mut Rng) -> Self {
        let active_count = (active_fraction * POOL_LENGTH as f64).ceil() as usize;
        let mut amounts: Vec<u64> = list_log_uniform_amounts(range, active_count).collect();
        // Rounding the zeros, not the amounts, keeps a small `active_fraction` accurate.
        let length = (active_count as f64 / active_fraction.max(1e-6)).round() as usize;
        amounts.resize(length.max(1), 0);
        rng.shuffle(&mut amounts);
        Self(
            amounts
                .iter()
                .copied()
                .cycle()
                .take(amounts.len() + max_window_length)
                .collect(),
        )
    }

    fn draw_window(&self, length: usize, rng: &mut Rng) -> &[u64] {
        &self.0[rng.usize(..self.0.len() - length)..][..length]
    }
}

struct Pools {
    /// Indexed by quantity group and activity tier.
    border_amounts: Vec<Vec<AmountPool>>,
    /// Indexed by quantity group.
    interior_amounts: Vec<AmountPool>,
    /// A permutation of the cells, twice.
    cells: Vec<u32>,
    /// The digest weight of each lane of a link.
    lane_weights: Vec<u32>,
}

/// Generates the sends and interior fluxes of ticks. Clones share their pools.
#[derive(Clone)]
pub struct TickGenerator {
    plan: Arc<Plan>,
    pools: Arc<Pools>,
    /// The first frame without load.
    drain_frame: u64,
    /// Indexed by link, quantity and cell pair.
    accepted_amounts: Vec<u64>,
    fluxes: Vec<Flux>,
}

impl TickGenerator {
    /// Precomputes the pools of `plan`.
    pub fn new(plan: Arc<Plan>) -> Self {
        let workload = &plan.workload;
        let mut rng = create_rng(workload.run.seed, Stream::AmountPool, 0);
        let pair_count = workload.world.cells_per_border as usize;
        let lane_count = pair_count * plan.world.quantities.len();
        let max_flux_count = get_mean_flux_count(&plan).ceil() as usize;
        let mut cells: Vec<u32> = (0..workload.world.cells_per_region).collect();
        rng.shuffle(&mut cells);
        let mut pools = Pools {
            border_amounts: Vec::new(),
            interior_amounts: Vec::new(),
            cells: cells.repeat(2),
            lane_weights: (0..lane_count).map(|_| rng.u32(..) | 1).collect(),
        };
        for group in &workload.quantities {
            let range = group.transfer_amount_range;
            pools
                .interior_amounts
                .push(AmountPool::new(range, 1.0, max_flux_count, &mut rng));
            let tiers = workload.border_activity.tiers.iter();
            let tier_pools = tiers
                .map(|tier| AmountPool::new(range, tier.active_fraction, pair_count, &mut rng));
            pools.border_amounts.push(tier_pools.collect());
        }
        Self {
            drain_frame: plan.schedule.to_frame(plan.get_load_end()),
            plan,
            pools: Arc::new(pools),
            accepted_amounts: vec![0; LINK_COUNT * lane_count],
            fluxes: Vec::new(),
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
        };
        if self.plan.schedule.stages.len() > 1 {
            self.apply_stage(tick, due)?;
        }
        // The credits have just written these counters, and nothing else in a tick changes them.
        timer.measure_work(|| self.digest_applied_counters(tick, &mut observation));
        if due.frame < self.drain_frame {
            let stream_index = due.frame << 20 | u64::from(due.region.0);
            let mut rng = create_rng(self.plan.workload.run.seed, Stream::Tick, stream_index);
            self.send_transfers(tick, &mut rng, &mut observation)?;
            timer.measure_work(|| self.digest_accepted_amounts(&mut observation));
            for (quantity, index) in self.list_quantities() {
                timer.measure_work(|| self.draw_fluxes(index, &mut rng));
                tick.apply_limited_fluxes(quantity, &mut self.fluxes)?;
            }
        }
        Ok(observation)
    }

    fn list_quantities(&self) -> impl Iterator<Item = (QuantityId, usize)> + use<> {
        (0..)
            .map(QuantityId)
            .zip(0..self.plan.world.quantities.len())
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
        let quantity_count = self.plan.world.quantities.len();
        let mut windows = Vec::with_capacity(LINK_COUNT * quantity_count);
        for tier in tiers {
            for index in 0..quantity_count {
                let pool =
                    &self.pools.border_amounts[self.plan.get_group_index(index)][usize::from(tier)];
                let window = pool.draw_window(pair_count, rng);
                // Real physics has just computed its amounts, so they are in the cache.
                prefetch_slice(window);
                windows.push(window);
            }
        }
        let mut sends = windows
            .into_iter()
            .zip(self.accepted_amounts.chunks_mut(pair_count));
        for (link, end) in tick.list_links().zip(&mut observation.links) {
            for (quantity, (amounts, accepted_amounts)) in
                (0..quantity_count as u16).map(QuantityId).zip(&mut sends)
            {
                let summary = tick.send(link, quantity, amounts, accepted_amounts)?;
                end.transfer_count += summary.transfer_count;
                end.refused_units = end
                    .refused_units
                    .saturating_add(summary.refused_total.try_into().unwrap_or(u64::MAX));
            }
            end.sent_sequence = tick.get_outbound_sequence(link);
        }
        Ok(())
    }

    /// Pairs two disjoint windows of the cell permutation, so that no cell changes twice.
    fn draw_fluxes(&mut self, quantity_index: usize, rng: &mut Rng) {
        let cell_count = self.plan.workload.world.cells_per_region as usize;
        let flux_count = round_randomly(get_mean_flux_count(&self.plan), rng).min(cell_count / 2);
        let (sources, other_cells) =
            self.pools.cells[rng.usize(..cell_count)..].split_at(flux_count);
        let destinations = &other_cells[rng.usize(..=cell_count - 2 * flux_count)..];
        let amounts = self.pools.interior_amounts[self.plan.get_group_index(quantity_index)]
            .draw_window(flux_count, rng);
        fill_fluxes(&mut self.fluxes, sources, destinations, amounts);
    }

    fn digest_accepted_amounts(&self, observation: &mut TickObservation) {
        let weights = &self.pools.lane_weights;
        for (end, amounts) in observation
            .links
            .iter_mut()
            .zip(self.accepted_amounts.chunks(weights.len()))
        {
            end.sent = digest_lanes(amounts, weights);
        }
    }

    fn digest_applied_counters(&self, tick: &OpenTick, observation: &mut TickObservation) {
        let pair_count = self.plan.workload.world.cells_per_border as usize;
        for (link, end) in tick.list_links().zip(&mut observation.links) {
            end.applied_sequence = tick.get_inbound_sequence(link);
            for (quantity, weights) in (0..)
                .map(QuantityId)
                .zip(self.pools.lane_weights.chunks(pair_count))
            {
                end.applied =
                    end.applied + digest_lanes(tick.get_applied_counters(link, quantity), weights);
            }
        }
    }
}

/// Returns the mean number of interior fluxes per quantity and tick; each changes two cells.
fn get_mean_flux_count(plan: &Plan) -> f64 {
    let world = &plan.workload.world;
    world.interior_change_fraction * f64::from(world.cells_per_region) / 2.0
}

/// Replaces `fluxes` with one flux per amount. The compiler vectorizes stores of whole words, but
/// not of the fields of a `Flux`, which differ in size.
#[multiversion(targets("x86_64+avx2"))]
fn fill_fluxes(fluxes: &mut Vec<Flux>, sources: &[u32], destinations: &[u32], amounts: &[u64]) {
    const {
        assert!(size_of::<Flux>() == 16 && align_of::<Flux>() == align_of::<u64>());
        assert!(offset_of!(Flux, to) == 4 && offset_of!(Flux, amount) == 8);
    }
    fluxes.resize(amounts.len(), Flux::default());
    // SAFETY: a `Flux` has the size and alignment of two words, no padding and only integer fields.
    let words = unsafe { &mut *(std::ptr::from_mut(fluxes.as_mut_slice()) as *mut [[u64; 2]]) };
    let triples = sources.iter().zip(destinations).zip(amounts);
    for (flux, ((&from, &to), &amount)) in words.iter_mut().zip(triples) {
        let cells = u64::from(from.to_le()) | u64::from(to.to_le()) << 32;
        *flux = [u64::from_le(cells), amount];
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fills_each_field_of_each_flux() {
        let sources: Vec<u32> = (0..40).collect();
        let destinations: Vec<u32> = sources.iter().map(|cell| u32::MAX - cell).collect();
        let amounts: Vec<u64> = (0..40).map(|shift| 0x01_0203 << shift).collect();
        let mut fluxes = Vec::new();
        for length in [3, 37, 0, 16] {
            fill_fluxes(&mut fluxes, &sources, &destinations, &amounts[..length]);
            let expected = (0..length).map(|index| Flux {
                from: sources[index],
                to: destinations[index],
                amount: amounts[index],
            });
            assert_eq!(fluxes, Vec::from_iter(expected));
        }
    }
}
