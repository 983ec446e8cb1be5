//! Precomputed random cells and amounts, of which a tick draws windows.
//!
//! Invariant: the integer types in which a pool is stored do not change what is drawn from it.

use std::mem::offset_of;

use fastrand::Rng;
use multiversion::multiversion;
use zinc_flux_ledger::Flux;

use crate::random::list_log_uniform_amounts;

/// Distinct windows per amount pool.
const POOL_LENGTH: usize = 2048;

/// A cyclic sequence, unrolled so that every window is contiguous.
pub(crate) struct CyclicPool<T> {
    values: Vec<T>,
    cycle_length: usize,
}

impl<T: Copy> CyclicPool<T> {
    pub fn new(cycle: &[T], max_window_length: usize) -> Self {
        let values = cycle.iter().copied().cycle();
        Self {
            values: values.take(cycle.len() + max_window_length).collect(),
            cycle_length: cycle.len(),
        }
    }

    pub fn draw_window(&self, length: usize, rng: &mut Rng) -> &[T] {
        &self.values[rng.usize(..self.values.len() - length)..][..length]
    }

    /// Returns `None` if a value does not fit `U`.
    fn convert_values<U: TryFrom<T>>(&self) -> Option<CyclicPool<U>> {
        let values = self.values.iter().map(|&value| value.try_into().ok());
        Some(CyclicPool {
            values: values.collect::<Option<_>>()?,
            cycle_length: self.cycle_length,
        })
    }
}

/// `active_fraction` of the shuffled amounts are log-uniform in `range`; the others are zero.
pub(crate) fn create_amount_pool(
    range: [u64; 2],
    active_fraction: f64,
    max_window_length: usize,
    rng: &mut Rng,
) -> CyclicPool<u64> {
    let active_count = (active_fraction * POOL_LENGTH as f64).ceil() as usize;
    let mut amounts: Vec<u64> = list_log_uniform_amounts(range, active_count).collect();
    // Rounding the zeros, not the amounts, keeps a small `active_fraction` accurate.
    let length = (active_count as f64 / active_fraction.max(1e-6)).round() as usize;
    amounts.resize(length.max(1), 0);
    rng.shuffle(&mut amounts);
    CyclicPool::new(&amounts, max_window_length)
}

/// A permutation of the cells, and the interior amounts of each quantity group.
pub(crate) enum FluxPools {
    /// Half the size, so that the ticks evict less of it from the cache.
    Narrow(CyclicPool<u16>, Vec<CyclicPool<u32>>),
    Wide(CyclicPool<u32>, Vec<CyclicPool<u64>>),
}

impl FluxPools {
    pub fn new(cells: CyclicPool<u32>, amounts: Vec<CyclicPool<u64>>) -> Self {
        let narrow_amounts = amounts.iter().map(CyclicPool::convert_values).collect();
        match (cells.convert_values(), narrow_amounts) {
            (Some(cells), Some(amounts)) => Self::Narrow(cells, amounts),
            _ => Self::Wide(cells, amounts),
        }
    }

    /// Replaces `fluxes` with `count` new ones. `count` is at most half the number of cells.
    pub fn draw_fluxes(
        &self,
        group_index: usize,
        count: usize,
        rng: &mut Rng,
        fluxes: &mut Vec<Flux>,
    ) {
        fluxes.resize(count, Flux::default());
        match self {
            Self::Narrow(cells, amounts) => pair_cells(cells, &amounts[group_index], rng, fluxes),
            Self::Wide(cells, amounts) => pair_cells(cells, &amounts[group_index], rng, fluxes),
        }
    }
}

/// Pairs two disjoint windows of the permutation `cells`, so that no cell changes twice.
fn pair_cells<C: Copy + Into<u32>, A: Copy + Into<u64>>(
    cells: &CyclicPool<C>,
    amounts: &CyclicPool<A>,
    rng: &mut Rng,
    fluxes: &mut [Flux],
) {
    let (cell_count, flux_count) = (cells.cycle_length, fluxes.len());
    let source_index = rng.usize(..cell_count);
    let distance = flux_count + rng.usize(..=cell_count - 2 * flux_count);
    let [sources, destinations] = [source_index, (source_index + distance) % cell_count]
        .map(|index| &cells.values[index..][..flux_count]);
    fill_fluxes(
        fluxes,
        sources,
        destinations,
        amounts.draw_window(flux_count, rng),
    );
}

/// Overwrites `fluxes` with one flux per amount. The compiler vectorizes stores of whole words, but
/// not of the fields of a `Flux`, which differ in size.
#[multiversion(targets("x86_64+avx2"))]
fn fill_fluxes<C: Copy + Into<u32>, A: Copy + Into<u64>>(
    fluxes: &mut [Flux],
    sources: &[C],
    destinations: &[C],
    amounts: &[A],
) {
    const {
        assert!(size_of::<Flux>() == 16 && align_of::<Flux>() == align_of::<u64>());
        assert!(offset_of!(Flux, to) == 4 && offset_of!(Flux, amount) == 8);
    }
    // SAFETY: a `Flux` has the size and alignment of two words, no padding and only integer fields.
    let words = unsafe { &mut *(std::ptr::from_mut(fluxes) as *mut [[u64; 2]]) };
    let triples = sources.iter().zip(destinations).zip(amounts);
    for (flux, ((&from, &to), &amount)) in words.iter_mut().zip(triples) {
        let cells = u64::from(from.into().to_le()) | u64::from(to.into().to_le()) << 32;
        *flux = [u64::from_le(cells), amount.into()];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_the_same_fluxes_from_narrow_and_wide_pools() {
        for (first_cell, shift, is_narrow) in [(0, 0, true), (1 << 16, 0, false), (0, 32, false)] {
            let cells: Vec<u32> = (first_cell..first_cell + 80).rev().collect();
            let amounts: Vec<u64> = (1..50).map(|index| (index * 0x01_0203) << shift).collect();
            let amount_pools = vec![CyclicPool::new(&amounts, 40)];
            let pools = FluxPools::new(CyclicPool::new(&cells, 40), amount_pools);
            assert_eq!(matches!(pools, FluxPools::Narrow(..)), is_narrow);
            let (mut rng, mut expected_rng) = (Rng::with_seed(1), Rng::with_seed(1));
            let mut fluxes = Vec::new();
            for count in [3, 37, 0, 16, 40].repeat(20) {
                pools.draw_fluxes(0, count, &mut rng, &mut fluxes);
                let source_index = expected_rng.usize(..80);
                let destination_index =
                    source_index + count + expected_rng.usize(..=80 - 2 * count);
                let amount_index = expected_rng.usize(..amounts.len() + 40 - count);
                let expected = (0..count).map(|index| Flux {
                    from: cells[(source_index + index) % 80],
                    to: cells[(destination_index + index) % 80],
                    amount: amounts[(amount_index + index) % amounts.len()],
                });
                assert_eq!(fluxes, Vec::from_iter(expected));
            }
        }
    }
}
