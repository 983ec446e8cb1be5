//! Bulk moves between the cells of one region.
//!
//! Invariant: interior moves change live values only, and conserve each column's sum. They reach
//! the log with the next field checkpoint.

use std::ops::Range;

use multiversion::multiversion;
use zinc_flux_prefetch::{load_values, prefetch_item};

use super::OpenTick;
use crate::record::Sign;
use crate::state::find_wrap_bit;
use crate::{Location, QuantityId, Refusal, WriteError};

/// How many fluxes ahead their cells are prefetched.
const PREFETCH_DISTANCE: usize = 24;
/// With one flux per this many cells, loading the whole column is faster than prefetching each cell.
const MAX_CELLS_PER_DENSE_FLUX: usize = 32;
/// A larger column would leave the cache before its fluxes are applied.
const MAX_LOADED_CELL_COUNT: usize = 1 << 16;

/// A move between two cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Flux {
    /// The cell to debit.
    pub from: u32,
    /// The cell to credit.
    pub to: u32,
    /// The units to move.
    pub amount: u64,
}

enum Segment {
    Fluxes {
        quantity: usize,
        range: Range<usize>,
    },
    Deltas {
        quantity: usize,
        first_cell: usize,
        range: Range<usize>,
    },
}

/// The interior moves of the open tick, kept for a rollback.
#[derive(Default)]
pub(super) struct InteriorLog {
    segments: Vec<Segment>,
    fluxes: Vec<Flux>,
    deltas: Vec<i64>,
}

impl InteriorLog {
    pub fn clear(&mut self) {
        self.segments.clear();
        self.fluxes.clear();
        self.deltas.clear();
    }

    pub fn revert(&mut self, live_columns: &mut [Vec<u64>]) {
        for segment in self.segments.drain(..) {
            match segment {
                Segment::Fluxes { quantity, range } => {
                    revert_fluxes(&mut live_columns[quantity], &self.fluxes[range]);
                }
                Segment::Deltas {
                    quantity,
                    first_cell,
                    range,
                } => {
                    revert_deltas(
                        &mut live_columns[quantity][first_cell..],
                        &self.deltas[range],
                    );
                }
            }
        }
    }
}

impl OpenTick {
    /// Applies `fluxes` in order. If one would overdraw or overflow a cell, none takes effect.
    pub fn apply_fluxes(
        &mut self,
        quantity: QuantityId,
        fluxes: &[Flux],
    ) -> Result<(), WriteError> {
        let index = self.leader.check_quantity(quantity)?;
        let (column, is_cached) = self.prepare_column(index, fluxes.len());
        let failed_index = move_until_failure(column, is_cached, fluxes, 0);
        self.finish_fluxes(quantity, fluxes, failed_index)
    }

    /// Like [`apply_fluxes`](Self::apply_fluxes), but first lowers each amount, in place, to the
    /// balance that its source cell has at that point.
    pub fn apply_limited_fluxes(
        &mut self,
        quantity: QuantityId,
        fluxes: &mut [Flux],
    ) -> Result<(), WriteError> {
        let index = self.leader.check_quantity(quantity)?;
        let (column, is_cached) = self.prepare_column(index, fluxes.len());
        let mut next_index = 0;
        let failed_index = loop {
            let Some(failed_index) = move_until_failure(column, is_cached, fluxes, next_index)
            else {
                break None;
            };
            let flux = &mut fluxes[failed_index];
            match column.get(flux.from as usize) {
                Some(&balance) if balance < flux.amount => flux.amount = balance,
                _ => break Some(failed_index),
            }
            next_index = failed_index;
        };
        self.finish_fluxes(quantity, fluxes, failed_index)
    }

    /// Adds `deltas`, which must sum to zero, to the cells from `first_cell` on. For a stencil that
    /// changes most cells, this is several times faster than a list of fluxes.
    pub fn apply_deltas(
        &mut self,
        quantity: QuantityId,
        first_cell: u32,
        deltas: &[i64],
    ) -> Result<(), WriteError> {
        let index = self.leader.check_quantity(quantity)?;
        let cells = self.check_cell_range(first_cell, deltas.len())?;
        let values = &mut self.leader.live_columns[index][cells.clone()];
        let (sum, has_wrapped) = add_deltas(values, deltas);
        if sum != 0 || has_wrapped {
            revert_deltas(values, deltas);
            for ((cell, &balance), &delta) in (first_cell..).zip(&*values).zip(deltas) {
                let sign = if delta < 0 { Sign::Debit } else { Sign::Credit };
                sign.apply_checked(
                    Location::Cell(cell),
                    quantity,
                    balance,
                    delta.unsigned_abs(),
                )?;
            }
            return Err(WriteError::UnbalancedDeltas { quantity, sum });
        }
        let log = &mut self.buffers.interior_log;
        let range = append_range(&mut log.deltas, deltas);
        log.segments.push(Segment::Deltas {
            quantity: index,
            first_cell: cells.start,
            range,
        });
        let field = &mut self.leader.fields[index];
        field.has_deferred_flow = true;
        field.has_dense_writes |= 2 * deltas.len() >= self.leader.live_columns[index].len();
        Ok(())
    }

    /// Returns the live column of `quantity`, and whether all of it is in the cache.
    fn prepare_column(&mut self, quantity: usize, flux_count: usize) -> (&mut [u64], bool) {
        let column = &mut self.leader.live_columns[quantity];
        let field = &mut self.leader.fields[quantity];
        if column.len() <= MAX_LOADED_CELL_COUNT.min(flux_count * MAX_CELLS_PER_DENSE_FLUX) {
            field.has_dense_writes = true;
            if !std::mem::replace(&mut field.is_cached, true) {
                load_values(column);
            }
        }
        (column, field.is_cached)
    }

    pub(super) fn check_cell_range(
        &self,
        first_cell: u32,
        length: usize,
    ) -> Result<Range<usize>, Refusal> {
        let cells = first_cell as usize..first_cell as usize + length;
        if let Some(last_cell) = cells.end.checked_sub(1) {
            self.leader
                .logged
                .check_cell(u32::try_from(last_cell).unwrap_or(u32::MAX))?;
        }
        Ok(cells)
    }

    /// Logs `fluxes` for a rollback, or reverts those before `failed_index` and explains it.
    fn finish_fluxes(
        &mut self,
        quantity: QuantityId,
        fluxes: &[Flux],
        failed_index: Option<usize>,
    ) -> Result<(), WriteError> {
        let index = usize::from(quantity.0);
        if let Some(failed_index) = failed_index {
            let refusal = self
                .check_flux(quantity, fluxes[failed_index])
                .expect_err("the flux failed");
            revert_fluxes(
                &mut self.leader.live_columns[index],
                &fluxes[..failed_index],
            );
            return Err(refusal.into());
        }
        let range = append_range(&mut self.buffers.interior_log.fluxes, fluxes);
        self.buffers.interior_log.segments.push(Segment::Fluxes {
            quantity: index,
            range,
        });
        self.leader.fields[index].has_deferred_flow |= !fluxes.is_empty();
        Ok(())
    }

    fn check_flux(&self, quantity: QuantityId, flux: Flux) -> Result<(), Refusal> {
        for (cell, sign) in [(flux.from, Sign::Debit), (flux.to, Sign::Credit)] {
            let balance = self.get_cells(quantity)[self.leader.logged.check_cell(cell)?];
            sign.apply_checked(Location::Cell(cell), quantity, balance, flux.amount)?;
        }
        Ok(())
    }
}

fn append_range<T: Copy>(log: &mut Vec<T>, items: &[T]) -> Range<usize> {
    log.extend_from_slice(items);
    log.len() - items.len()..log.len()
}

/// Applies the fluxes from `first_index` on. Returns the index of the first that is impossible.
#[inline(never)]
fn move_until_failure(
    column: &mut [u64],
    is_cached: bool,
    fluxes: &[Flux],
    first_index: usize,
) -> Option<usize> {
    (first_index..fluxes.len()).find(|&index| {
        if !is_cached && let Some(later_flux) = fluxes.get(index + PREFETCH_DISTANCE) {
            for cell in [later_flux.from, later_flux.to] {
                if let Some(value) = column.get(cell as usize) {
                    prefetch_item(value);
                }
            }
        }
        move_units(column, fluxes[index]).is_none()
    })
}

/// Applies `flux`, or returns `None` and changes nothing.
#[inline(always)]
fn move_units(column: &mut [u64], flux: Flux) -> Option<()> {
    let (from, to) = (flux.from as usize, flux.to as usize);
    column.get(to)?;
    let source_balance = *column.get(from)?;
    column[from] = source_balance.checked_sub(flux.amount)?;
    let Some(balance) = column[to].checked_add(flux.amount) else {
        column[from] = source_balance;
        return None;
    };
    column[to] = balance;
    Some(())
}

fn revert_fluxes(column: &mut [u64], fluxes: &[Flux]) {
    for flux in fluxes {
        let (from, to) = (flux.from as usize, flux.to as usize);
        column[from] = column[from].wrapping_add(flux.amount);
        column[to] = column[to].wrapping_sub(flux.amount);
    }
}

/// Adds with wrapping arithmetic. Returns the exact sum of `deltas` and whether a value wrapped.
#[multiversion(targets("x86_64+avx2"))]
fn add_deltas(values: &mut [u64], deltas: &[i64]) -> (i128, bool) {
    let (mut low_sum, mut high_sum, mut wrap_bits) = (0i64, 0i64, 0u64);
    for (value, &delta) in values.iter_mut().zip(deltas) {
        wrap_bits |= find_wrap_bit(*value, delta);
        *value = value.wrapping_add_signed(delta);
        low_sum = low_sum.wrapping_add(delta & 0xffff_ffff);
        high_sum = high_sum.wrapping_add(delta >> 32);
    }
    (
        (i128::from(high_sum) << 32) + i128::from(low_sum),
        wrap_bits != 0,
    )
}

fn revert_deltas(values: &mut [u64], deltas: &[i64]) {
    for (value, &delta) in values.iter_mut().zip(deltas) {
        *value = value.wrapping_sub(delta.cast_unsigned());
    }
}
