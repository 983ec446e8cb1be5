//! The leader's fields: live values, their undo, and checkpoints.
//!
//! Invariant: outside a tick, each field's pending difference is exactly its live values minus the
//! values that replicas will hold after the open record. Checkpoints are written only then.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use zinc_flux_prefetch::{CACHE_LINE_BYTES, load_values, prefetch_item};

use super::column::Column;
use super::kernels::Change;
use super::parallel::map_columns;
use super::pending::{Baseline, Pending};
use super::repair::Repair;
use super::tick_log::{Segment, TickLog, Writes};
use super::{Flux, LiveField, LoggedFields};
use crate::record::{Sign, write_checkpoint_header};
use crate::state::Link;
use crate::{QuantityDefinition, QuantityId, Refusal, WriteError};

/// Beyond this many logged units, a field is checkpointed. Replicas read the writes since a
/// checkpoint as signed 64-bit values, and a repair moves fewer than 2^63 units.
const MAX_UNSETTLED_UNITS: u64 = 1 << 61;
/// The columns that one tick loads whole fit a level 2 cache.
const MAX_LOADED_BYTES: usize = 256 << 10;
const MAX_PREFETCHED_LINE_COUNT: usize = 4096;

/// What the record states about a source or a sink.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Logging {
    /// The amount of each cell.
    Exact,
    /// The total. The cells follow with the next checkpoint.
    Deferred,
}

pub(crate) struct FieldStore {
    cell_count: usize,
    /// Indexed by quantity.
    fields: Vec<LiveField>,
    /// The quantities of each checkpoint group.
    groups: BTreeMap<u16, Vec<usize>>,
    /// The quantities that may need a checkpoint before the open record ends.
    written_quantities: Vec<usize>,
    tick_log: TickLog,
    /// What physics reads in place of an absent column.
    zeros: OnceLock<Vec<u64>>,
    /// One border cell of each cache line that holds any.
    border_line_cells: Vec<u32>,
    /// The quantities whose columns were dense at the latest review.
    dense_quantities: Vec<usize>,
}

impl FieldStore {
    /// Starts from the committed `logged` fields, and appends the checkpoints that repair them.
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
            written_quantities: Vec::new(),
            tick_log: TickLog::default(),
            zeros: OnceLock::new(),
            border_line_cells,
            dense_quantities: Vec::new(),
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
        self.fields
            .push(LiveField::new(quantity, values, logged_units));
        let group = self.groups.entry(definition.checkpoint_group);
        group.or_default().push(quantity);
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
            (field.lend_slice())
                .unwrap_or_else(|| self.zeros.get_or_init(|| vec![0; self.cell_count]))
        })
    }

    /// Notes that logged writes have moved `units` of `quantity`.
    #[inline]
    pub fn count_logged_units(&mut self, quantity: usize, units: u128) {
        let field = &mut self.fields[quantity];
        let units = u64::try_from(units).unwrap_or(u64::MAX);
        field.logged_units = field.logged_units.saturating_add(units);
        let may_be_small = matches!(field.pending, Pending::Moves(_));
        if field.logged_units > MAX_UNSETTLED_UNITS
            || (may_be_small && field.min_debited_balance < u64::MAX)
        {
            self.written_quantities.push(quantity);
        }
    }

    /// Writes a command's `amount` to `cell`. The opposite write reverts it.
    pub fn write_cell(&mut self, quantity: usize, cell: u32, sign: Sign, amount: u64) {
        let field = self.get_field_mut(quantity);
        field.write_transfer(cell, sign, amount);
        if let Pending::Baseline(baseline) = &mut field.pending {
            baseline.values.add_amount(cell, sign.apply(0, amount).0);
        }
        self.count_logged_units(quantity, amount.into());
    }

    /// Starts a tick, and prefetches the cells that it is likely to write.
    pub fn begin_tick(&mut self) {
        self.tick_log = TickLog::acquire();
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

    /// Applies `fluxes` in order, or none of them. If one exceeds its source's balance, `limit_flux`
    /// may lower it to that balance, and returns whether it did.
    #[inline]
    pub fn apply_fluxes<T: AsRef<[Flux]>>(
        &mut self,
        quantity: usize,
        mut fluxes: T,
        limit_flux: impl Fn(&mut T, usize, u64) -> bool,
    ) -> Result<(), Refusal> {
        if fluxes.as_ref().is_empty() {
            return Ok(());
        }
        let last_segment = self.tick_log.segments.last();
        let is_repeated = last_segment.is_some_and(|segment| segment.quantity == quantity);
        let field = self.get_field_mut(quantity);
        let is_cached = field.prepare_fluxes(fluxes.as_ref().len(), is_repeated);
        let mut index = 0;
        while let Some(offset) = field.move_until_failure(&fluxes.as_ref()[index..], is_cached) {
            index += offset;
            let flux = fluxes.as_ref()[index];
            let refusal = field.check_flux(flux).expect_err("the flux failed");
            if !matches!(refusal, Refusal::InsufficientBalance { balance, .. }
                if limit_flux(&mut fluxes, index, balance))
            {
                Writes::Fluxes(&fluxes.as_ref()[..index]).subtract_from(&mut field.values);
                return Err(refusal);
            }
        }
        let log = &mut self.tick_log;
        let start = log.fluxes.len();
        log.fluxes.extend_from_slice(fluxes.as_ref());
        log.segments.push(Segment {
            quantity,
            is_logged: false,
            created_units: 0,
            first_cell: None,
            range: start..log.fluxes.len(),
        });
        Ok(())
    }

    /// Adds `deltas`, which must sum to zero, to the existing cells from `first_cell` on.
    pub fn apply_deltas(
        &mut self,
        quantity: usize,
        first_cell: usize,
        deltas: &[i64],
    ) -> Result<(), WriteError> {
        let (field, log) = (&mut self.fields[quantity], &mut self.tick_log);
        field.adopt_expansion();
        let (sum, segment) = field.add_changes(first_cell, deltas, Change::from_delta, log)?;
        if sum != 0 {
            log.get_writes(&segment).subtract_from(&mut field.values);
            let quantity = QuantityId(quantity as u16);
            return Err(WriteError::UnbalancedDeltas { quantity, sum });
        }
        log.segments.push(segment);
        Ok(())
    }

    /// Creates or destroys `amounts` in the existing cells from `first_cell` on. Returns their sum.
    pub fn apply_sources(
        &mut self,
        quantity: usize,
        first_cell: usize,
        amounts: &[u64],
        sign: Sign,
        logging: Logging,
    ) -> Result<u128, Refusal> {
        let (field, log) = (&mut self.fields[quantity], &mut self.tick_log);
        field.adopt_expansion();
        let (sum, mut segment) = match sign {
            Sign::Credit => field.add_changes(first_cell, amounts, Change::from_credit, log)?,
            Sign::Debit => field.add_changes(first_cell, amounts, Change::from_debit, log)?,
        };
        segment.is_logged = logging == Logging::Exact;
        if segment.is_logged && sum < 0 {
            field.min_debited_balance = 0;
        }
        log.segments.push(segment);
        self.count_logged_units(quantity, sum.unsigned_abs());
        Ok(sum.unsigned_abs())
    }

    /// Reverts the tick's fluxes, deltas, sources and sinks.
    pub fn roll_back_tick(&mut self) {
        let log = std::mem::take(&mut self.tick_log);
        for segment in &log.segments {
            let field = self.get_field_mut(segment.quantity);
            log.get_writes(segment).subtract_from(&mut field.values);
        }
        log.release();
    }

    /// Adds the tick's unlogged writes to the pending differences.
    pub fn commit_tick(&mut self, links: &[Link]) {
        let mut log = std::mem::take(&mut self.tick_log);
        log.segments.sort_by_key(|segment| segment.quantity);
        for segments in log.segments.chunk_by(|a, b| a.quantity == b.quantity) {
            self.commit_segments(segments, &log, links);
        }
        log.release();
    }

    /// Commits `segments`, which are all that the tick has written to one quantity.
    fn commit_segments(&mut self, mut segments: &[Segment], log: &TickLog, links: &[Link]) {
        let quantity = segments[0].quantity;
        let field = &mut self.fields[quantity];
        if let Pending::Moves(list) = &mut field.pending {
            loop {
                let Some(segment) = segments.first() else {
                    return;
                };
                if !segment.is_logged {
                    let Writes::Fluxes(fluxes) = log.get_writes(segment) else {
                        break;
                    };
                    if !list.append_fluxes(fluxes, self.cell_count) {
                        segments = &segments[1..];
                        break;
                    }
                }
                segments = &segments[1..];
            }
            let mut baseline = Baseline::new(&field.values, &list.moves, links, quantity);
            for segment in segments {
                log.get_writes(segment).subtract_from(&mut baseline.values);
            }
            field.pending = Pending::Baseline(baseline);
        }
        if let Pending::Baseline(baseline) = &mut field.pending {
            for segment in segments {
                let writes = log.get_writes(segment);
                if segment.is_logged {
                    writes.add_to(&mut baseline.values);
                } else {
                    baseline.count_writes(writes, segment.created_units);
                }
            }
        }
    }

    /// Returns whether the live values of `quantity` differ from the logged ones.
    pub fn has_changes(&self, quantity: usize) -> bool {
        self.fields[quantity].pending.has_changes()
    }

    /// Appends the checkpoints without which the open record must not end.
    pub fn checkpoint_written_fields(&mut self, links: &[Link], record: &mut Vec<u8>) {
        while let Some(quantity) = self.written_quantities.pop() {
            let field = &mut self.fields[quantity];
            let min_balance = std::mem::replace(&mut field.min_debited_balance, u64::MAX);
            // Discrete things, such as ore on a conveyor, are then never moved by a repair.
            let has_small_overdraft = match &mut field.pending {
                Pending::Moves(list) => list.has_small_overdraft(&field.values, min_balance),
                Pending::Baseline(_) => false,
            };
            if has_small_overdraft || field.logged_units > MAX_UNSETTLED_UNITS {
                checkpoint_field(field, quantity, links, record);
            }
        }
    }

    /// Appends the checkpoints of the groups that `is_selected`.
    pub fn checkpoint_groups(
        &mut self,
        is_selected: impl Fn(u16) -> bool,
        links: &[Link],
        record: &mut Vec<u8>,
    ) {
        for quantity in select_quantities(&self.groups, is_selected) {
            if self.has_changes(quantity) {
                checkpoint_field(&mut self.fields[quantity], quantity, links, record);
            }
        }
    }

    /// Like [`checkpoint_groups`](Self::checkpoint_groups), for the groups whose interval ends. Their
    /// fields also take the form that suited that interval.
    pub fn end_interval(
        &mut self,
        is_selected: impl Fn(u16) -> bool,
        links: &[Link],
        record: &mut Vec<u8>,
    ) {
        let mut has_new_form = false;
        for quantity in select_quantities(&self.groups, is_selected) {
            let field = &mut self.fields[quantity];
            let has_changes = field.pending.has_changes();
            if has_changes {
                checkpoint_field(field, quantity, links, record);
            }
            field.review_form(has_changes);
            let is_listed = self.dense_quantities.binary_search(&quantity).is_ok();
            has_new_form |= is_listed != field.values.as_dense().is_some();
        }
        if has_new_form {
            self.list_dense_quantities();
        }
    }

    /// Appends all checkpoints, after which lane counters may change without their cells.
    pub fn detach_from_counters(&mut self, links: &[Link], record: &mut Vec<u8>) {
        self.checkpoint_groups(|_| true, links, record);
        for field in &mut self.fields {
            field.pending = Pending::default();
        }
    }
}

fn select_quantities(
    groups: &BTreeMap<u16, Vec<usize>>,
    is_selected: impl Fn(u16) -> bool,
) -> impl Iterator<Item = usize> {
    let groups = groups.iter().filter(move |(group, _)| is_selected(**group));
    groups.flat_map(|(_, quantities)| quantities).copied()
}

fn checkpoint_field(field: &mut LiveField, quantity: usize, links: &[Link], record: &mut Vec<u8>) {
    write_checkpoint_header(quantity, record);
    field.adopt_expansion();
    match &mut field.pending {
        Pending::Moves(list) => list.encode_checkpoint(field.values.get_cell_count(), record),
        Pending::Baseline(baseline) => {
            baseline.encode_checkpoint(field.values.make_dense(), links, quantity, record);
        }
    }
    field.logged_units = 0;
}
