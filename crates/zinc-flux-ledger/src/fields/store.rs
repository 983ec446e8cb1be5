//! The leader's fields: live values, their undo, and checkpoints.
//!
//! Invariant: outside a tick, each field's pending difference is exactly its live values minus the
//! values that replicas will hold after the open record. Checkpoints are written only then.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use zinc_flux_prefetch::{CACHE_LINE_BYTES, load_values, prefetch_item};

use super::border::BorderCells;
use super::column::Column;
use super::flux::FluxList;
use super::kernels::Change;
use super::meter::{CheckpointMeter, CheckpointScope, FrequentCheckpoint};
use super::parallel::map_columns;
use super::pending::Pending;
use super::repair::Repair;
use super::undo::{Logging, Target, UndoLog};
use super::{LiveField, LoggedFields};
use crate::record::write_checkpoint_header;
use crate::sign::Sign;
use crate::state::Link;
use crate::{CheckpointMode, QuantityDefinition, QuantityId, Refusal, WriteError};

/// The columns that one tick loads whole fit a level 2 cache.
const MAX_LOADED_BYTES: usize = 256 << 10;
const MAX_PREFETCHED_LINE_COUNT: usize = 4096;

pub(crate) struct FieldStore {
    cell_count: usize,
    /// Indexed by quantity.
    fields: Vec<LiveField>,
    /// The quantities of each checkpoint group.
    groups: BTreeMap<u16, Vec<usize>>,
    /// The checkpoint group of each quantity.
    group_ids: Vec<u16>,
    /// The start time of the tick with which each group's previous interval ended.
    interval_end_times: BTreeMap<u16, Duration>,
    /// The quantities that may need a checkpoint before the open record ends.
    written_quantities: Vec<usize>,
    undo_log: UndoLog,
    /// What physics reads in place of an absent column.
    zeros: OnceLock<Vec<u64>>,
    /// One border cell of each cache line that holds any.
    border_line_cells: Vec<u32>,
    /// The quantities whose columns were dense at the latest review.
    dense_quantities: Vec<usize>,
    border: BorderCells,
    meter: CheckpointMeter,
}

impl FieldStore {
    /// Starts from the committed `logged` fields, and appends the checkpoints that repair them.
    /// The caller must have logged the cancellation of their pools.
    pub fn new(
        logged: &LoggedFields,
        quantities: &[QuantityDefinition],
        cell_count: usize,
        links: &[Link],
        record: &mut Vec<u8>,
    ) -> Self {
        let mut border_line_cells =
            Vec::from_iter(links.iter().flat_map(|link| &link.local_cells).copied());
        border_line_cells.sort_unstable();
        border_line_cells.dedup_by_key(|cell| *cell as usize * size_of::<u64>() / CACHE_LINE_BYTES);
        let mut store = Self {
            cell_count,
            fields: Vec::with_capacity(quantities.len()),
            groups: BTreeMap::new(),
            group_ids: Vec::new(),
            interval_end_times: BTreeMap::new(),
            written_quantities: Vec::new(),
            undo_log: UndoLog::default(),
            zeros: OnceLock::new(),
            border_line_cells,
            dense_quantities: Vec::new(),
            border: BorderCells::default(),
            meter: CheckpointMeter::default(),
        };
        let repairs = map_columns(quantities.len(), logged.count_stored_values(), |quantity| {
            let column = logged.get_column(quantity, links);
            Repair::new(&column.expect("each quantity has a field"), links)
        });
        for (quantity, mut repair) in repairs.into_iter().enumerate() {
            if let Some(differences) = repair.differences {
                write_checkpoint_header(quantity, record);
                differences.encode(record);
                repair.logged_units = 0;
            }
            store.push_field(&quantities[quantity], repair.values, repair.logged_units);
        }
        store.list_dense_quantities();
        store
    }

    /// Adds the next quantity, which is absent.
    pub fn add_quantity(&mut self, definition: &QuantityDefinition) {
        self.push_field(definition, Column::new(self.cell_count), 0);
    }

    fn push_field(&mut self, definition: &QuantityDefinition, values: Column, logged_units: u64) {
        let quantity = self.fields.len();
        let mode = definition.checkpoint_mode;
        (self.fields).push(LiveField::new(quantity, mode, values, logged_units));
        let group = self.groups.entry(definition.checkpoint_group);
        group.or_default().push(quantity);
        self.group_ids.push(definition.checkpoint_group);
    }

    #[inline]
    pub fn get_quantity_count(&self) -> usize {
        self.fields.len()
    }

    #[inline]
    pub fn get_field(&self, quantity: usize) -> Option<&LiveField> {
        self.fields.get(quantity)
    }

    /// Returns the field of `quantity`. Report the transfers that are written to it with
    /// [`count_logged_units`](Self::count_logged_units).
    #[inline]
    pub fn get_field_mut(&mut self, quantity: usize) -> &mut LiveField {
        let field = &mut self.fields[quantity];
        field.adopt_expansion();
        field
    }

    /// Returns the value of every cell, or nothing if `quantity` is unknown.
    #[inline]
    pub fn get_cells(&self, quantity: usize) -> &[u64] {
        self.fields.get(quantity).map_or(&[], |field| {
            (field.borrow_slice())
                .unwrap_or_else(|| self.zeros.get_or_init(|| vec![0; self.cell_count]))
        })
    }

    /// Notes that logged writes have moved `units` of `quantity`.
    #[inline]
    pub fn count_logged_units(&mut self, quantity: usize, units: u128) {
        let field = &mut self.fields[quantity];
        let units = u64::try_from(units).unwrap_or(u64::MAX);
        field.logged_units = field.logged_units.saturating_add(units);
        self.written_quantities.push(quantity);
    }

    /// Writes a command's `amount` to `cell`. The opposite write reverts it.
    pub fn write_cell(&mut self, quantity: usize, cell: u32, sign: Sign, amount: u64) {
        self.get_field_mut(quantity).write_cell(cell, sign, amount);
        self.count_logged_units(quantity, amount.into());
    }

    /// Starts loading what [`write_cell`](Self::write_cell) changes. The arguments may be invalid.
    #[inline]
    pub fn prefetch_cell(&self, quantity: usize, cell: u32) {
        if let Some(field) = self.fields.get(quantity) {
            field.values.prefetch_cell(cell);
            if let Pending::Baseline(baseline) = &field.pending {
                baseline.values.prefetch_cell(cell);
            }
        }
    }

    /// Starts a tick, and prefetches the cells that it is likely to write.
    pub fn begin_tick(&mut self) {
        self.undo_log = UndoLog::acquire();
        let mut loaded_bytes = 0;
        for field in self
            .dense_quantities
            .iter()
            .map(|&index| &self.fields[index])
        {
            let values = field.values.as_dense().unwrap_or_default();
            let is_busy = matches!(field.pending, Pending::Baseline(_));
            if is_busy && loaded_bytes + size_of_val(values) <= MAX_LOADED_BYTES {
                loaded_bytes += size_of_val(values);
                load_values(values);
            } else {
                for &cell in &self.border_line_cells {
                    values.get(cell as usize).map(prefetch_item);
                }
            }
        }
    }

    fn list_dense_quantities(&mut self) {
        let is_dense = |&quantity: &usize| self.fields[quantity].values.as_dense().is_some();
        self.dense_quantities = (0..self.fields.len()).filter(is_dense).collect();
        if self.dense_quantities.len() * self.border_line_cells.len() > MAX_PREFETCHED_LINE_COUNT {
            self.dense_quantities.clear();
        }
    }

    /// Applies `fluxes` in order, or none of them.
    #[inline]
    pub fn apply_fluxes(
        &mut self,
        quantity: usize,
        fluxes: impl FluxList,
        links: &[Link],
    ) -> Result<(), Refusal> {
        if fluxes.as_ref().is_empty() {
            return Ok(());
        }
        let field = &mut self.fields[quantity];
        field.adopt_expansion();
        field.apply_fluxes(fluxes, links, &mut self.undo_log)
    }

    /// Adds `deltas`, which must sum to zero, to the existing cells from `first_cell` on.
    pub fn apply_deltas(
        &mut self,
        quantity: usize,
        first_cell: usize,
        deltas: &[i64],
        links: &[Link],
    ) -> Result<(), WriteError> {
        let (entry_count, amounts) = (self.undo_log.count_entries(), (first_cell, deltas));
        match self.add_changes(
            quantity,
            amounts,
            Change::from_delta,
            Logging::Deferred,
            links,
        )? {
            0 => Ok(()),
            sum => {
                self.roll_back_to(entry_count, links);
                let quantity = QuantityId(quantity as u16);
                Err(WriteError::UnbalancedDeltas { quantity, sum })
            }
        }
    }

    /// Adds the changes of `amounts` to the existing cells from `first_cell` on, or none of them.
    /// Returns their sum, which the caller must log.
    pub fn add_changes<T: Copy + Default + PartialEq>(
        &mut self,
        quantity: usize,
        (first_cell, amounts): (usize, &[T]),
        to_change: impl Fn(T) -> Change + Copy,
        logging: Logging,
        links: &[Link],
    ) -> Result<i128, Refusal> {
        let (field, log) = (&mut self.fields[quantity], &mut self.undo_log);
        field.adopt_expansion();
        let (entry_count, target) = (log.count_entries(), Target { quantity, logging });
        let changes = amounts.iter().map(|&amount| to_change(amount));
        let result = field.add_changes((first_cell, amounts), to_change, target, links, log);
        let sum = result.unwrap_or_else(|| changes.clone().map(Change::to_i128).sum());
        field.count_created_units(sum as u64, logging);
        if result.is_none() {
            self.roll_back_to(entry_count, links);
            let check_change = |(cell, change)| self.fields[quantity].check_change(cell, change);
            let result = (first_cell..).zip(changes).try_for_each(check_change);
            return Err(result.expect_err("a value wrapped"));
        }
        if logging == Logging::Exact && sum != 0 {
            field.min_margin = 0;
        }
        self.count_logged_units(quantity, sum.unsigned_abs());
        Ok(sum)
    }

    /// Reverts the writes beyond the first `entry_count` of the undo log.
    fn roll_back_to(&mut self, entry_count: usize, links: &[Link]) {
        while let Some((target, moves)) = self.undo_log.pop_inverse(entry_count) {
            let (field, mut sum) = (self.get_field_mut(target.quantity), 0u64);
            for flux in &moves {
                flux.for_each_addition(|cell, amount| {
                    field.values.add_amount(cell, amount);
                    sum = sum.wrapping_add(amount);
                });
            }
            field.track_moves(&moves, target.logging, links);
            field.count_created_units(sum, target.logging);
        }
    }

    /// Reverts the tick's fluxes, deltas, sources and sinks.
    pub fn roll_back_tick(&mut self, links: &[Link]) {
        self.roll_back_to(0, links);
        self.commit_tick();
    }

    pub fn commit_tick(&mut self) {
        std::mem::take(&mut self.undo_log).release();
    }

    /// Appends the covers and checkpoints without which the logged cells would not be a valid state.
    pub fn checkpoint_written_fields(&mut self, links: &[Link], record: &mut Vec<u8>) {
        while let Some(quantity) = self.written_quantities.pop() {
            let (field, start) = (&mut self.fields[quantity], record.len());
            let border = self.border.update_cells(links);
            if let Err(cause) = field.validate_logged_cells(border, links, record) {
                let scope = self.checkpoint_quantity(quantity, links, record);
                let trigger = (QuantityId(quantity as u16), cause);
                (self.meter).count_checkpoint(scope, trigger, record.len() - start);
            }
        }
    }

    /// Appends a checkpoint of `quantity`, and of the quantities that must rewind with it.
    fn checkpoint_quantity(
        &mut self,
        quantity: usize,
        links: &[Link],
        record: &mut Vec<u8>,
    ) -> CheckpointScope {
        self.fields[quantity].write_checkpoint(links, record);
        if self.fields[quantity].mode == CheckpointMode::Covered {
            return CheckpointScope::Quantity(quantity);
        }
        let group = self.group_ids[quantity];
        for &quantity in &self.groups[&group] {
            let field = &mut self.fields[quantity];
            if field.mode == CheckpointMode::Exact && field.pending.has_changes() {
                field.write_checkpoint(links, record);
            }
        }
        CheckpointScope::Group(group)
    }

    /// Makes the logged values of `quantity` equal the live ones.
    pub fn log_changes(&mut self, quantity: usize, links: &[Link], record: &mut Vec<u8>) {
        if self.fields[quantity].pending.has_changes() {
            self.checkpoint_quantity(quantity, links, record);
        }
    }

    /// Appends a checkpoint of each field whose live values differ from the logged ones.
    pub fn checkpoint_fields(&mut self, links: &[Link], record: &mut Vec<u8>) {
        for field in (self.fields.iter_mut()).filter(|field| field.pending.has_changes()) {
            field.write_checkpoint(links, record);
        }
    }

    /// Appends the checkpoints of the groups whose interval ends with the tick at `now`: those that
    /// `is_due`, and those whose interval has lasted `max_duration`. Their fields also take the form
    /// that suited that interval.
    pub fn end_interval(
        &mut self,
        is_due: impl Fn(u16) -> bool,
        (now, max_duration): (Duration, Duration),
        links: &[Link],
        record: &mut Vec<u8>,
    ) {
        self.meter.count_tick(now);
        let is_selected = |group| {
            let end_time = self.interval_end_times.entry(group).or_insert(now);
            let has_ended = is_due(group) || now.saturating_sub(*end_time) >= max_duration;
            if has_ended {
                *end_time = now;
            }
            has_ended
        };
        let mut has_new_form = false;
        for quantity in select_quantities(&self.groups, is_selected) {
            let field = &mut self.fields[quantity];
            let has_changes = field.pending.has_changes();
            // Even an empty checkpoint lets replicas fold the logged writes into their column.
            if has_changes || field.logged_units > 0 {
                field.write_checkpoint(links, record);
            }
            field.update_form(has_changes);
            let is_listed = self.dense_quantities.binary_search(&quantity).is_ok();
            has_new_form |= is_listed != field.values.as_dense().is_some();
        }
        if has_new_form {
            self.list_dense_quantities();
        }
    }

    /// Appends all checkpoints, after which lane counters may change without their cells.
    pub fn detach_from_counters(&mut self, links: &[Link], record: &mut Vec<u8>) {
        self.checkpoint_fields(links, record);
        self.fields.iter_mut().for_each(LiveField::reset_tracking);
        self.border = BorderCells::default();
    }

    /// Changes the mode of `quantity`, which has no unlogged changes.
    pub fn set_mode(&mut self, quantity: usize, mode: CheckpointMode) {
        self.fields[quantity].mode = mode;
        self.fields[quantity].reset_tracking();
    }

    /// Returns what was checkpointed in most of the recent ticks.
    pub fn get_frequent_checkpoints(&self) -> &[FrequentCheckpoint] {
        &self.meter.frequent_checkpoints
    }
}

fn select_quantities(
    groups: &BTreeMap<u16, Vec<usize>>,
    mut is_selected: impl FnMut(u16) -> bool,
) -> impl Iterator<Item = usize> {
    let groups = groups.iter().filter(move |(group, _)| is_selected(**group));
    groups.flat_map(|(_, quantities)| quantities).copied()
}
