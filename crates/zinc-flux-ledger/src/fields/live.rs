//! The live values of one quantity, and the writes that change them.
//!
//! Invariant: a refused write changes nothing. A column that physics has borrowed as a slice stays
//! dense, at the same address, until physics has not used it for a whole interval.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use zinc_flux_prefetch::load_values;

use super::Flux;
use super::column::{Column, get_max_sparse_count};
use super::kernels::{Change, add_changes, move_until_failure, scan_amounts, subtract_values};
use super::pending::Pending;
use super::tick_log::{NO_CELL, Segment, TickLog, Writes};
use crate::record::Sign;
use crate::{Location, QuantityId, Refusal};

/// With one flux per this many cells, loading the whole column is faster than prefetching each cell,
/// and expanding a sparse column is faster than hashing.
const MAX_CELLS_PER_DENSE_FLUX: usize = 32;
/// A larger column would leave the cache before its fluxes are applied.
const MAX_LOADED_CELL_COUNT: usize = 1 << 16;

pub(crate) struct LiveField {
    pub(super) values: Column,
    /// The lowest balance that a logged debit has left in the open record.
    pub(super) min_debited_balance: u64,
    /// The units that logged writes have moved since the checkpoint, saturating.
    pub(super) logged_units: u64,
    pub(super) pending: Pending,
    quantity: QuantityId,
    /// The dense copy of sparse `values` that a read has made. The next write adopts it.
    expansion: OnceLock<Vec<u64>>,
    /// Whether physics has needed the dense form since the previous review.
    is_dense_in_use: AtomicBool,
}

impl LiveField {
    pub(super) fn new(quantity: usize, values: Column, logged_units: u64) -> Self {
        Self {
            values,
            min_debited_balance: u64::MAX,
            logged_units,
            pending: Pending::default(),
            quantity: QuantityId(quantity as u16),
            expansion: OnceLock::new(),
            is_dense_in_use: AtomicBool::new(false),
        }
    }

    #[inline]
    pub fn get_value(&self, cell: u32) -> u64 {
        self.values.get_value(cell)
    }

    /// Returns the cell and the value of each non-zero cell, in ascending order.
    pub fn list_values(&self) -> Vec<(u32, u64)> {
        self.values.list_values()
    }

    /// Returns the values of `cells`.
    pub fn copy_range(&self, cells: std::ops::Range<usize>) -> Vec<u64> {
        let mut values = vec![0; cells.len()];
        self.values.add_range_to(cells, &mut values);
        values
    }

    /// Returns the values as a slice, if they have that form already.
    #[inline]
    pub fn find_slice(&self) -> Option<&[u64]> {
        (self.values.as_dense()).or_else(|| Some(self.expansion.get()?))
    }

    /// Returns the values as a slice, or `None` if the column is absent.
    #[inline]
    pub(super) fn lend_slice(&self) -> Option<&[u64]> {
        // Threads that share the tick would contend for an unconditional store.
        if !self.is_dense_in_use.load(Ordering::Relaxed) {
            self.is_dense_in_use.store(true, Ordering::Relaxed);
        }
        let is_present = self.values.count_stored_values() > 0;
        (self.find_slice()).or_else(|| {
            is_present.then(|| &self.expansion.get_or_init(|| self.values.to_vec())[..])
        })
    }

    /// Prepares for writes.
    #[inline]
    pub(super) fn adopt_expansion(&mut self) {
        if let Some(values) = self.expansion.take() {
            self.values = Column::Dense(values);
        }
    }

    /// Frees the memory that the field has not needed since the previous call, which was an interval
    /// ago. It has no unlogged changes.
    pub(super) fn review_form(&mut self, was_changed: bool) {
        self.adopt_expansion();
        let keeps_pending = match &mut self.pending {
            Pending::Baseline(baseline) => std::mem::take(&mut baseline.is_busy),
            Pending::Moves(_) => was_changed,
        };
        if !keeps_pending {
            self.pending = Pending::default();
        }
        let is_in_use = std::mem::take(self.is_dense_in_use.get_mut());
        if !is_in_use && matches!(self.pending, Pending::Moves(_)) {
            self.values.compact();
        }
    }

    /// Writes a transfer's `amount` to a border `cell` with wrapping arithmetic, and returns the
    /// previous balance. Its lane counter must change by the same amount.
    #[inline(always)]
    pub fn write_transfer(&mut self, cell: u32, sign: Sign, amount: u64) -> u64 {
        let delta = sign.apply(0, amount).0;
        let balance = self.values.add_amount(cell, delta);
        if sign == Sign::Debit {
            self.min_debited_balance = self.min_debited_balance.min(balance.wrapping_add(delta));
        }
        balance
    }

    /// Returns why `amount` cannot be written to `cell`, if it cannot.
    pub fn check_write(&self, cell: u32, sign: Sign, amount: u64) -> Result<(), Refusal> {
        let cell_count = self.values.get_cell_count() as u32;
        if cell >= cell_count {
            return Err(Refusal::UnknownCell { cell, cell_count });
        }
        let balance = self.get_value(cell);
        (sign.apply_checked(Location::Cell(cell), self.quantity, balance, amount)).map(drop)
    }

    fn check_change(&self, cell: usize, change: Change) -> Result<(), Refusal> {
        let units = change.to_i128();
        let sign = if units < 0 { Sign::Debit } else { Sign::Credit };
        self.check_write(cell as u32, sign, units.unsigned_abs() as u64)
    }

    /// Prepares for `flux_count` fluxes. Returns whether the whole column is then in the cache.
    pub(super) fn prepare_fluxes(&mut self, flux_count: usize, is_repeated: bool) -> bool {
        let cell_count = self.values.get_cell_count();
        if cell_count > flux_count.saturating_mul(MAX_CELLS_PER_DENSE_FLUX) {
            return false;
        }
        *self.is_dense_in_use.get_mut() = true;
        let (values, is_cached) = (
            self.values.make_dense(),
            cell_count <= MAX_LOADED_CELL_COUNT,
        );
        if is_cached && !is_repeated {
            load_values(values);
        }
        is_cached
    }

    /// Applies `fluxes` in order, and returns the index of the first that is impossible.
    #[inline]
    pub(super) fn move_until_failure(&mut self, fluxes: &[Flux], is_cached: bool) -> Option<usize> {
        if let Column::Dense(values) = &mut self.values {
            return move_until_failure(values, fluxes, is_cached);
        }
        fluxes.iter().position(|&flux| {
            let is_possible = self.check_flux(flux).is_ok();
            if is_possible && flux.amount != 0 {
                Writes::Fluxes(&[flux]).add_to(&mut self.values);
            }
            !is_possible
        })
    }

    pub(super) fn check_flux(&self, flux: Flux) -> Result<(), Refusal> {
        self.check_write(flux.from, Sign::Debit, flux.amount)?;
        let amount = if flux.from == flux.to { 0 } else { flux.amount };
        self.check_write(flux.to, Sign::Credit, amount)
    }

    /// Adds the changes of `amounts` to the cells from `first_cell` on, which exist. Returns their
    /// sum, and the segment that describes them in `log`.
    pub(super) fn add_changes<T: Copy + Default + PartialEq>(
        &mut self,
        first_cell: usize,
        amounts: &[T],
        to_change: impl Fn(T) -> Change + Copy,
        log: &mut TickLog,
    ) -> Result<(i128, Segment), Refusal> {
        let start = log.fluxes.len();
        let max_count = get_max_sparse_count(self.values.get_cell_count()).max(MIN_LISTED_COUNT);
        let is_listed = matches!(self.pending, Pending::Moves(_))
            && scan_amounts(amounts, |index, amount| {
                let (to, amount) = ((first_cell + index) as u32, to_change(amount).delta);
                log.fluxes.push(Flux {
                    from: NO_CELL,
                    to,
                    amount,
                });
                log.fluxes.len() - start <= max_count
            });
        let (sum, first_cell, range) = if is_listed {
            let (fluxes, mut sum) = (&log.fluxes[start..], 0);
            for cell in fluxes.iter().map(|flux| flux.to as usize) {
                let change = to_change(amounts[cell - first_cell]);
                self.check_change(cell, change)?;
                sum += change.to_i128();
            }
            Writes::Fluxes(fluxes).add_to(&mut self.values);
            (sum, None, start..log.fluxes.len())
        } else {
            log.fluxes.truncate(start);
            *self.is_dense_in_use.get_mut() = true;
            let values = &mut self.values.make_dense()[first_cell..];
            let (deltas, range) = log.allocate_deltas(amounts.len());
            let Some(sum) = add_changes(values, amounts, to_change, deltas) else {
                subtract_values(values, deltas);
                let mut changes = (first_cell..).zip(amounts);
                let result = changes
                    .try_for_each(|(cell, &amount)| self.check_change(cell, to_change(amount)));
                return Err(result.expect_err("a value wrapped"));
            };
            (sum, Some(first_cell), range)
        };
        let segment = Segment {
            quantity: self.quantity.0.into(),
            is_logged: false,
            created_units: sum as u64,
            first_cell,
            range,
        };
        Ok((sum, segment))
    }
}

/// Up to this many non-zero amounts are listed by cell, however small the region.
const MIN_LISTED_COUNT: usize = 16;
