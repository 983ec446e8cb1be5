//! The border cells that several links share.
//!
//! A reader may fill its share of the difference to any halo that it can still be using. If the cell
//! has risen since, that share is too large by the reader's *excess*. Invariant: each halo reserves the
//! excesses of all other links, so the shares of all readers sum to at most the present difference.

use std::collections::BTreeMap;

use crate::Direction;
use crate::fields::LiveField;
use crate::state::Link;

struct SharedCell {
    cell: u32,
    /// The index among the region's shared cells.
    region_index: usize,
    /// This link's cell pairs at `cell`.
    pairs: Vec<usize>,
    /// The number of cell pairs of all links at `cell`.
    total_pair_count: usize,
}

/// What one reader can assume about one quantity of a shared cell. A *level* is a published value times
/// the reader's pair count, plus its later credits times the total pair count.
#[derive(Clone, Copy)]
struct ReaderLevels {
    /// The sum of the reader's `applied` counters at the latest halo.
    applied_units: u64,
    /// The lowest level of the halos before `first_tick` that the reader may still use.
    earlier_min: u128,
    /// The lowest level of the halos from `first_tick` on.
    later_min: u128,
    excess: u128,
}

struct QuantityLevels {
    first_tick: u64,
    /// One element per shared cell of the link.
    cells: Vec<ReaderLevels>,
}

/// The shared cells of one link.
pub(super) struct SharedCells {
    cells: Vec<SharedCell>,
    quantities: BTreeMap<usize, QuantityLevels>,
    /// All sends by the halos before this tick are credited, and no more follow.
    pub acknowledged_tick: u64,
}

impl SharedCells {
    /// Returns the shared cells of each of `links`.
    pub fn for_links(links: &[Link]) -> impl Iterator<Item = Self> {
        let mut total_counts = BTreeMap::<u32, usize>::new();
        for &cell in links.iter().flat_map(|link| &link.local_cells) {
            *total_counts.entry(cell).or_default() += 1;
        }
        let mut region_indexes = BTreeMap::new();
        links.iter().map(move |link| {
            let mut pairs_by_cell = BTreeMap::<u32, Vec<usize>>::new();
            for (pair, &cell) in link.local_cells.iter().enumerate() {
                if total_counts[&cell] > 1 {
                    pairs_by_cell.entry(cell).or_default().push(pair);
                }
            }
            pairs_by_cell.retain(|cell, pairs| pairs.len() < total_counts[cell]);
            let cells = pairs_by_cell.into_iter().map(|(cell, pairs)| {
                let next_index = region_indexes.len();
                SharedCell {
                    cell,
                    region_index: *region_indexes.entry(cell).or_insert(next_index),
                    pairs,
                    total_pair_count: total_counts[&cell],
                }
            });
            Self {
                cells: cells.collect(),
                quantities: BTreeMap::new(),
                acknowledged_tick: 0,
            }
        })
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// Notes that `tick` publishes `field`, and adds this link's excesses to `total_excesses`, which has
    /// one element per shared cell of the region.
    pub fn record_halo(
        &mut self,
        link: &Link,
        (quantity, field): (usize, &LiveField),
        tick: u64,
        total_excesses: &mut Vec<u128>,
    ) {
        // An earlier leader may have published any value.
        let initial_levels = ReaderLevels {
            applied_units: 0,
            earlier_min: if tick > 1 { 0 } else { u128::MAX },
            later_min: u128::MAX,
            excess: 0,
        };
        let counters = link.get_lanes_or_zeros(Direction::Inbound, quantity);
        let sum_counters = |cell: &SharedCell| {
            (cell.pairs.iter()).fold(0u64, |sum, &pair| sum.wrapping_add(counters[pair]))
        };
        let state = self.quantities.entry(quantity).or_insert_with(|| {
            let cells = self.cells.iter().map(|cell| ReaderLevels {
                applied_units: sum_counters(cell),
                ..initial_levels
            });
            QuantityLevels {
                first_tick: tick,
                cells: cells.collect(),
            }
        });
        if self.acknowledged_tick >= state.first_tick {
            state.first_tick = tick;
            for levels in &mut state.cells {
                levels.earlier_min = std::mem::replace(&mut levels.later_min, u128::MAX);
            }
        }
        for (cell, levels) in self.cells.iter().zip(&mut state.cells) {
            let previous_units = std::mem::replace(&mut levels.applied_units, sum_counters(cell));
            let credit = levels.applied_units.wrapping_sub(previous_units);
            let increase = u128::from(credit) * cell.total_pair_count as u128;
            let level = u128::from(field.get_value(cell.cell)) * cell.pairs.len() as u128;
            levels.earlier_min = levels.earlier_min.saturating_add(increase);
            levels.later_min = levels.later_min.saturating_add(increase).min(level);
            levels.excess = level - levels.earlier_min.min(levels.later_min);
            total_excesses.resize(total_excesses.len().max(cell.region_index + 1), 0);
            total_excesses[cell.region_index] += levels.excess;
        }
    }

    /// Writes what the reader must add to the value of each cell pair to `reserves`.
    pub fn write_reserves(&self, quantity: usize, total_excesses: &[u128], reserves: &mut [u64]) {
        for (cell, levels) in self.cells.iter().zip(&self.quantities[&quantity].cells) {
            let reserve = (total_excesses[cell.region_index] - levels.excess)
                .div_ceil(cell.pairs.len() as u128);
            for &pair in &cell.pairs {
                reserves[pair] = u64::try_from(reserve).unwrap_or(u64::MAX);
            }
        }
    }
}
