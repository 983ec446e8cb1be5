//! The live values of one quantity, and the writes that change them.
//!
//! Invariant: a refused write changes nothing. A column that physics has borrowed as a slice stays
//! dense, at the same address, until physics has not used it for a whole interval.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use smallvec::SmallVec;
use zinc_flux_prefetch::load_values;

use super::border::BorderCells;
use super::column::Column;
use super::cover::Surpluses;
use super::encoding::{encode_sparse_cells, get_max_sparse_count};
use super::flux::{Flux, FluxList, move_until_failure};
use super::kernels::{Change, add_changes, scan_amounts};
use super::meter::CheckpointCause;
use super::pending::{Baseline, Overdraft, Pending};
use super::pool::Pool;
use super::undo::{Logging, Target, UndoLog};
use crate::record::{write_checkpoint_header, write_cover_header};
use crate::sign::Sign;
use crate::state::Link;
use crate::{CheckpointMode, Location, QuantityId, Refusal};

/// Up to this many non-zero amounts are listed by cell, however small the region.
const MIN_LISTED_COUNT: usize = 16;
/// With one flux per this many cells, loading the whole column is faster than prefetching each cell,
/// and expanding a sparse column is faster than hashing.
const MAX_CELLS_PER_DENSE_FLUX: usize = 32;
/// A larger column would leave the cache before its fluxes are applied.
const MAX_LOADED_CELL_COUNT: usize = 1 << 16;

/// Beyond this many logged units, a field is checkpointed. Replicas read the writes since a
/// checkpoint as signed 64-bit values.
const MAX_UNSETTLED_UNITS: u64 = 1 << 61;

pub(crate) struct LiveField {
    pub(super) values: Column,
    /// The lowest balance that a logged debit, or free capacity that a logged credit, has left in the
    /// open record. It is `u64::MAX` if there was neither.
    pub(super) min_margin: u64,
    /// The units that logged writes have moved since the checkpoint, saturating.
    pub(super) logged_units: u64,
    pub(super) pending: Pending,
    /// The deferred sources minus the deferred sinks since the checkpoint, modulo 2^64.
    deferred_units: u64,
    pool: Pool,
    pub(super) mode: CheckpointMode,
    /// It is `None` in exact mode, and until this leader has checkpointed the field with its present links.
    surpluses: Option<Box<Surpluses>>,
    quantity: usize,
    /// The dense copy of sparse `values` that a read has made. The next write adopts it.
    expansion: OnceLock<Vec<u64>>,
    /// Whether physics has needed the dense form since the previous review.
    is_dense_in_use: AtomicBool,
}

impl LiveField {
    pub(super) fn new(
        quantity: usize,
        mode: CheckpointMode,
        values: Column,
        logged_units: u64,
    ) -> Self {
        Self {
            values,
            min_margin: u64::MAX,
            logged_units,
            pending: Pending::default(),
            deferred_units: 0,
            pool: Pool::default(),
            mode,
            surpluses: None,
            quantity,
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
    pub(super) fn borrow_slice(&self) -> Option<&[u64]> {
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
    pub(super) fn update_form(&mut self, was_changed: bool) {
        self.adopt_expansion();
        let keeps_pending = match &mut self.pending {
            Pending::Baseline(baseline) => baseline.end_interval(),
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
        let margin = match sign {
            Sign::Debit => balance.wrapping_add(delta),
            Sign::Credit => !balance.wrapping_add(delta),
        };
        self.min_margin = self.min_margin.min(margin);
        balance
    }

    /// Writes a command's `amount` to `cell`. The opposite write reverts it.
    pub(super) fn write_cell(&mut self, cell: u32, sign: Sign, amount: u64) {
        self.write_transfer(cell, sign, amount);
        let addition = Flux::from_addition(cell, sign.apply(0, amount).0);
        self.pending.track_logged_moves(&[addition]);
        // A deposit is no surplus. A reverted write of either sign leaves a lower bound.
        if let (Sign::Debit, Some(surpluses)) = (sign, &mut self.surpluses) {
            surpluses.writes.add_moves([addition]);
        }
    }

    /// Returns why `amount` cannot be written to `cell`, if it cannot.
    pub fn check_write(&self, cell: u32, sign: Sign, amount: u64) -> Result<(), Refusal> {
        let cell_count = self.values.get_cell_count() as u32;
        if cell >= cell_count {
            return Err(Refusal::UnknownCell { cell, cell_count });
        }
        let (balance, quantity) = (self.get_value(cell), QuantityId(self.quantity as u16));
        (sign.apply_checked(Location::Cell(cell), quantity, balance, amount)).map(drop)
    }

    pub(super) fn check_change(&self, cell: usize, change: Change) -> Result<(), Refusal> {
        let units = change.to_i128();
        let sign = if units < 0 { Sign::Debit } else { Sign::Credit };
        self.check_write(cell as u32, sign, units.unsigned_abs() as u64)
    }

    /// Applies `fluxes` in order and appends them to `log`, or applies none.
    #[inline]
    pub(super) fn apply_fluxes(
        &mut self,
        mut fluxes: impl FluxList,
        links: &[Link],
        log: &mut UndoLog,
    ) -> Result<(), Refusal> {
        let (cell_count, flux_count) = (self.values.get_cell_count(), fluxes.as_ref().len());
        // The column is then smaller than the fluxes, so its differences are the cheaper undo.
        let is_saved = 2 * flux_count >= cell_count;
        let mut is_cached = is_saved;
        if is_saved {
            log.save_column(self.use_dense_form());
        } else if flux_count * MAX_CELLS_PER_DENSE_FLUX >= cell_count {
            is_cached = cell_count <= MAX_LOADED_CELL_COUNT;
            let is_repeated = log.get_last_quantity() == Some(self.quantity);
            let values = self.use_dense_form();
            if is_cached && !is_repeated {
                load_values(values);
            }
        }
        let failure = match &mut self.values {
            Column::Dense(values) if is_cached => move_until_failure::<false>(values, &mut fluxes),
            Column::Dense(values) => move_until_failure::<true>(values, &mut fluxes),
            Column::Sparse { .. } => (0..flux_count).find(|&index| {
                // An earlier flux may have made the column dense, which has no value past its end.
                let from = fluxes.as_ref()[index].from;
                if (from as usize) < cell_count {
                    fluxes.limit_amount(index, self.get_value(from));
                }
                let flux = fluxes.as_ref()[index];
                (self
                    .check_flux(flux)
                    .map(|()| self.values.add_moves([flux])))
                .is_err()
            }),
        };
        let (fluxes, quantity, logging) = (fluxes.as_ref(), self.quantity, Logging::Deferred);
        if let Some(index) = failure {
            let refusal = self.check_flux(fluxes[index]).expect_err("the flux failed");
            (self.values).add_moves(fluxes[..index].iter().map(|flux| flux.invert()));
            return Err(refusal);
        }
        let target = Target { quantity, logging };
        match is_saved {
            true => log.push_differences(target, self.values.make_dense()),
            false => log.push_fluxes(target, fluxes),
        }
        self.track_moves(fluxes, logging, links);
        Ok(())
    }

    fn check_flux(&self, flux: Flux) -> Result<(), Refusal> {
        self.check_write(flux.from, Sign::Debit, flux.amount)?;
        let amount = if flux.from == flux.to { 0 } else { flux.amount };
        self.check_write(flux.to, Sign::Credit, amount)
    }

    fn use_dense_form(&mut self) -> &mut [u64] {
        *self.is_dense_in_use.get_mut() = true;
        self.values.make_dense()
    }

    /// Adds the changes of `amounts` to the cells from `first_cell` on, which exist, and appends them
    /// to `log`. Returns their sum, or `None` if a value wrapped.
    pub(super) fn add_changes<T: Copy + Default + PartialEq>(
        &mut self,
        (first_cell, amounts): (usize, &[T]),
        to_change: impl Fn(T) -> Change + Copy,
        target: Target,
        links: &[Link],
        log: &mut UndoLog,
    ) -> Option<i128> {
        let max_count = get_max_sparse_count(self.values.get_cell_count()).max(MIN_LISTED_COUNT);
        let mut moves = SmallVec::<[Flux; MIN_LISTED_COUNT]>::new();
        if matches!(self.pending, Pending::Moves(_))
            && scan_amounts(amounts, |index, amount| {
                let cell = (first_cell + index) as u32;
                moves.push(Flux::from_addition(cell, to_change(amount).delta));
                moves.len() <= max_count
            })
        {
            let (mut sum, mut has_wrapped) = (0, false);
            for flux in &moves {
                let units = to_change(amounts[flux.to as usize - first_cell]).to_i128();
                has_wrapped |= self.values.add_and_measure(flux.to, flux.amount) != units;
                sum += units;
            }
            log.push_fluxes(target, &moves);
            self.track_moves(&moves, target.logging, links);
            return (!has_wrapped).then_some(sum);
        }
        if let (Logging::Exact, Some(surpluses)) = (target.logging, &mut self.surpluses) {
            scan_amounts(amounts, |index, amount| {
                (surpluses.writes).add_amount((first_cell + index) as u32, to_change(amount).delta);
                true
            });
        }
        match (target.logging, &mut self.pending) {
            (Logging::Exact, Pending::Moves(_)) => {}
            (Logging::Exact, Pending::Baseline(baseline)) => {
                (baseline.debited_cells).push(first_cell..first_cell + amounts.len());
                let values = &mut baseline.values.make_dense()[first_cell..];
                for (value, &amount) in values.iter_mut().zip(amounts) {
                    *value = value.wrapping_add(to_change(amount).delta);
                }
            }
            (Logging::Deferred | Logging::Rewindable, _) => {
                self.use_baseline(links).count_writes(amounts.len())
            }
        }
        add_changes(
            self.use_dense_form(),
            first_cell,
            amounts,
            to_change,
            target,
            log,
        )
    }

    /// Keeps the pending difference exact after `moves` were added to the live values.
    #[inline]
    pub(super) fn track_moves(&mut self, moves: &[Flux], logging: Logging, links: &[Link]) {
        match (logging, &mut self.pending) {
            (Logging::Exact, _) => {
                self.pending.track_logged_moves(moves);
                if let Some(surpluses) = &mut self.surpluses {
                    surpluses.writes.add_moves(moves.iter().copied());
                }
            }
            (_, Pending::Baseline(baseline)) => baseline.count_writes(moves.len()),
            (_, Pending::Moves(list)) => {
                if !list.append_fluxes(moves, self.values.get_cell_count()) {
                    self.use_baseline(links);
                }
            }
        }
    }

    /// Notes that writes have created `units`, modulo 2^64.
    pub(super) fn count_created_units(&mut self, units: u64, logging: Logging) {
        if logging == Logging::Deferred {
            self.deferred_units = self.deferred_units.wrapping_add(units);
        }
    }

    /// Adds a rewindable source or sink to the pool. Adding the negated `units` reverts it.
    pub fn add_to_pool(&mut self, sign: Sign, units: u128) {
        self.pool.add_units(sign, units);
    }

    /// Forgets what refers to the lane counters or the mode. The field has no unlogged changes.
    pub(super) fn reset_tracking(&mut self) {
        (self.pending, self.surpluses) = (Pending::default(), None);
    }

    fn use_baseline(&mut self, links: &[Link]) -> &mut Baseline {
        if let Pending::Moves(list) = &self.pending {
            let baseline = Baseline::new(&self.values, list, links, self.quantity);
            self.pending = Pending::Baseline(baseline);
        }
        match &mut self.pending {
            Pending::Baseline(baseline) => baseline,
            Pending::Moves(_) => unreachable!("the field has a baseline"),
        }
    }

    /// Makes the logged cells a valid state by appending a cover to `record` if necessary, or returns
    /// why only a checkpoint can. The caller must then write that checkpoint.
    pub(super) fn validate_logged_cells(
        &mut self,
        border: &BorderCells,
        links: &[Link],
        record: &mut Vec<u8>,
    ) -> Result<(), CheckpointCause> {
        let min_margin = std::mem::replace(&mut self.min_margin, u64::MAX);
        if self.deferred_units != 0 {
            return Err(CheckpointCause::DeferredSources);
        }
        if self.logged_units > MAX_UNSETTLED_UNITS {
            return Err(CheckpointCause::LargeValues);
        }
        if min_margin == u64::MAX {
            return Ok(());
        }
        let overdrafts = match &mut self.pending {
            Pending::Moves(list) => list.find_overdrafts(&self.values, min_margin),
            Pending::Baseline(baseline) => {
                let lanes = (links, self.quantity);
                baseline.find_overdrafts(&self.values, self.logged_units, border, lanes)
            }
        };
        let overdrafts = overdrafts.map_err(|_| CheckpointCause::LargeValues)?;
        match self.mode {
            _ if overdrafts.is_empty() => Ok(()),
            CheckpointMode::Exact => Err(CheckpointCause::Overdraft),
            CheckpointMode::Covered => (self.write_cover(&overdrafts, border, links, record))
                .ok_or(CheckpointCause::UncoveredOverdraft),
        }
    }

    /// Appends a cover of `overdrafts` to `record`, or returns `None` and changes nothing.
    fn write_cover(
        &mut self,
        overdrafts: &[Overdraft],
        border: &BorderCells,
        links: &[Link],
        record: &mut Vec<u8>,
    ) -> Option<()> {
        let surpluses = self.surpluses.as_mut()?;
        let get_excess = |cell, border_index| match &self.pending {
            Pending::Moves(list) => list.get_excess(cell),
            Pending::Baseline(baseline) => baseline.get_excess(&self.values, cell, border_index),
        };
        let flows = surpluses.sum_flows(border, links, self.quantity);
        let source_units = u64::try_from(self.pool.source_units).unwrap_or(u64::MAX);
        let cover = surpluses.plan_cover(overdrafts, (border, &flows), get_excess, source_units)?;
        self.logged_units = Some(self.logged_units + cover.moved_units)
            .filter(|&units| units <= MAX_UNSETTLED_UNITS)?;
        self.pool.source_units -= u128::from(cover.pool_units);
        surpluses.writes.add_moves(cover.list_additions());
        self.pending.track_cover(cover.list_additions());
        write_cover_header(self.quantity, record);
        encode_sparse_cells(&cover.moves, record);
        // Without checkpoints to empty it, a long list would be merged again for every cover.
        if let (Pending::Moves(list), Column::Dense(values)) = (&self.pending, &self.values)
            && list.is_long(values.len())
        {
            self.use_baseline(links);
        }
        Some(())
    }

    /// Appends a checkpoint to `record`.
    ///
    /// # Panics
    ///
    /// Panics if the live values are not conserved, which keeps the record out of the log.
    pub(super) fn write_checkpoint(&mut self, links: &[Link], record: &mut Vec<u8>) {
        let quantity = self.quantity;
        write_checkpoint_header(quantity, record);
        self.adopt_expansion();
        let sum = match &mut self.pending {
            Pending::Moves(list) => list.encode_checkpoint(self.values.get_cell_count(), record),
            Pending::Baseline(baseline) => {
                baseline.encode_checkpoint(self.values.make_dense(), links, quantity, record)
            }
        };
        assert_eq!(
            sum,
            self.deferred_units
                .wrapping_add(self.pool.get_net_units() as u64),
            "quantity {quantity} changed without a source or sink"
        );
        (self.deferred_units, self.logged_units, self.pool) = Default::default();
        self.surpluses = (self.mode == CheckpointMode::Covered)
            .then(|| Surpluses::new(self.values.get_cell_count(), links, quantity).into());
    }
}
