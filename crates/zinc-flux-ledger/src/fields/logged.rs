//! The fields as the log describes them.
//!
//! Invariant: a cell's logged value is its value at the latest checkpoint, plus the exact writes and
//! the border flow since. Those two are stored modulo 2^64 and read as signed: the leader writes a
//! checkpoint before either could reach 2^63. Each checkpoint must restore the field's total, so a
//! replica refuses one that leaves a cell out of range.

use std::sync::Arc;

use super::border::{BorderCells, count_pairs, for_each_net_flow, sum_net_flow};
use super::column::Column;
use super::cover::apply_cover;
use super::encoding::{CellVector, get_max_sparse_count};
use super::parallel::map_columns;
use super::pending::get_max_quiet_count;
use super::pool::Pool;
use crate::codec::{DecodeError, PackedVector, Reader, check_field, write_value};
use crate::sign::{Sign, adjust_total};
use crate::state::Link;
use crate::{CheckpointMode, QuantityId, RecordError};

#[derive(Clone, Debug)]
pub(super) struct LoggedField {
    pub quantity: usize,
    /// The values at the latest checkpoint. A clone shares them until the next one.
    pub values: Arc<Column>,
    /// What commands, covers, and exact sources and sinks have added since.
    pub exact_writes: Column,
    /// In covered mode, the part of `exact_writes` that commands have deposited.
    pub deposits: Column,
    pub pool: Pool,
    /// The `applied - sent` of each cell pair that `values` includes. Missing elements are zero.
    pub settled_flows: Vec<u64>,
    /// Adding the cumulative `applied - sent` gives the units that `values` lacks, modulo 2^128.
    unsettled_offset: u128,
    /// The encoded differences of the latest checkpoint, or nothing. They only guide a repair, so
    /// snapshots omit them.
    pub previous_differences: Vec<u8>,
    pub checkpoint_count: u64,
    /// The encoded bytes of the checkpoints since the form of `values` was last reviewed.
    unreviewed_bytes: usize,
}

impl LoggedField {
    /// Creates a field whose `values` include all flow that the counters of `links` state.
    fn new(quantity: usize, values: Column, links: &[Link]) -> Self {
        let mut field = Self {
            quantity,
            exact_writes: Column::new(values.get_cell_count()),
            deposits: Column::new(values.get_cell_count()),
            pool: Pool::default(),
            values: values.into(),
            settled_flows: Vec::new(),
            unsettled_offset: 0,
            previous_differences: Vec::new(),
            checkpoint_count: 0,
            unreviewed_bytes: 0,
        };
        field.count_as_settled(links, Sign::Credit);
        field
    }

    /// Counts the cumulative flow as part of `values`, or with `Sign::Debit` reverts that.
    fn count_as_settled(&mut self, links: &[Link], sign: Sign) {
        for_each_net_flow(links, self.quantity, |pair, _, flow| {
            let settled_flow = get_settled_flow(&mut self.settled_flows, pair, links);
            *settled_flow = sign.apply(*settled_flow, flow).0;
        });
        self.add_to_total(sign.invert(), sum_net_flow(links, self.quantity));
    }

    fn add_to_total(&mut self, sign: Sign, units: u128) {
        adjust_total(&mut self.unsettled_offset, sign, units);
    }

    /// Returns the field's total minus the sum of `values`.
    pub fn get_unsettled_units(&self, links: &[Link]) -> i128 {
        (self
            .unsettled_offset
            .wrapping_add(sum_net_flow(links, self.quantity)))
        .cast_signed()
    }

    fn sum_cells(&self, links: &[Link]) -> u128 {
        (self.values.sum_values()).wrapping_add_signed(self.get_unsettled_units(links))
    }

    /// Calls `visit(pair, cell, flow)` for each cell pair with a net flow since the checkpoint.
    pub fn for_each_unsettled_flow(&self, links: &[Link], mut visit: impl FnMut(usize, u32, u64)) {
        for_each_net_flow(links, self.quantity, |pair, cell, flow| {
            match flow.wrapping_sub(self.settled_flows.get(pair).copied().unwrap_or(0)) {
                0 => {}
                flow => visit(pair, cell, flow),
            }
        });
    }

    /// Folds the exact writes and the border flow into `values`, whose sum a checkpoint has just
    /// changed by `change`. The result must have the field's total.
    fn settle(&mut self, mut change: i128, links: &[Link]) -> Result<(), RecordError> {
        let absent_column = Column::new(self.values.get_cell_count());
        (self.deposits, self.pool) = (absent_column.clone(), Pool::default());
        let values = Arc::make_mut(&mut self.values);
        change += values.add_column(&std::mem::replace(&mut self.exact_writes, absent_column));
        for_each_net_flow(links, self.quantity, |pair, cell, flow| {
            let settled_flow = get_settled_flow(&mut self.settled_flows, pair, links);
            match flow.wrapping_sub(std::mem::replace(settled_flow, flow)) {
                0 => {}
                flow => change += values.add_and_measure(cell, flow),
            }
        });
        self.add_to_total(Sign::Debit, change.cast_unsigned());
        match self.get_unsettled_units(links) {
            0 => Ok(()),
            units => Err(self.report_imbalance(units.wrapping_neg())),
        }
    }

    fn report_imbalance(&self, imbalance: i128) -> RecordError {
        let quantity = QuantityId(self.quantity as u16);
        RecordError::Unbalanced {
            quantity,
            imbalance,
        }
    }

    fn encode(&self, links: &[Link], output: &mut Vec<u8>) {
        let mut flows = Column::new(count_pairs(links));
        self.for_each_unsettled_flow(links, |pair, _, flow| {
            flows.add_amount(pair as u32, flow);
        });
        for column in [&self.values, &self.exact_writes, &flows] {
            column.encode(output);
        }
        let pool_units = self.pool.get_net_units();
        write_value(
            &self.get_unsettled_units(links).wrapping_sub(pool_units),
            output,
        );
        self.deposits.encode(output);
        write_value(&self.pool, output);
    }

    fn decode(quantity: usize, encoding: &FieldEncoding, links: &[Link]) -> Self {
        let &([values, exact_writes, flows], unsettled_units, format_4_part) = encoding;
        let mut field = Self::new(quantity, Column::decode(values), links);
        field.exact_writes = Column::decode(exact_writes);
        if let Some((deposits, pool)) = format_4_part {
            (field.deposits, field.pool) = (Column::decode(deposits), pool);
            field.add_to_total(Sign::Credit, pool.get_net_units().cast_unsigned());
        }
        flows.for_each_value(|pair, flow| {
            let settled_flow = get_settled_flow(&mut field.settled_flows, pair as usize, links);
            *settled_flow = settled_flow.wrapping_sub(flow);
        });
        field.add_to_total(Sign::Credit, unsettled_units.cast_unsigned());
        field
    }
}

/// The values, the exact writes, the unsettled flows and the unsettled units of a field outside its
/// pool, and since format 4 its deposits and its pool.
type FieldEncoding<'a> = ([CellVector<'a>; 3], i128, Option<(CellVector<'a>, Pool)>);

#[inline(always)]
fn get_settled_flow<'a>(flows: &'a mut Vec<u64>, pair: usize, links: &[Link]) -> &'a mut u64 {
    if pair >= flows.len() {
        flows.resize(count_pairs(links), 0);
    }
    &mut flows[pair]
}

/// The fields of a replica, indexed by quantity. A clone shares them until either side writes.
#[derive(Clone, Debug, Default)]
pub(crate) struct LoggedFields {
    /// Unlike that of the standard library, this `make_mut` needs no atomic write.
    pub(super) fields: triomphe::Arc<Vec<LoggedField>>,
    /// A cache for the verification of covers.
    border: BorderCells,
}

impl LoggedFields {
    fn get_field_mut(&mut self, quantity: usize) -> &mut LoggedField {
        &mut triomphe::Arc::make_mut(&mut self.fields)[quantity]
    }

    /// Adds the next quantity. `values` has `cell_count` elements, or none if all are zero.
    pub fn push_field(&mut self, cell_count: usize, values: Vec<u64>, links: &[Link]) {
        let values = match values.len() {
            0 => Column::new(cell_count),
            _ => Column::from_values(values),
        };
        let fields = triomphe::Arc::make_mut(&mut self.fields);
        fields.push(LoggedField::new(fields.len(), values, links));
    }

    /// Returns the number of cell values that occupy memory.
    pub fn count_stored_values(&self) -> usize {
        let fields = self.fields.iter();
        fields.map(|field| field.values.count_stored_values()).sum()
    }

    /// Recomputes each field's total from its cells and the writes since its checkpoint.
    pub fn sum_cells(&self, links: &[Link]) -> Vec<u128> {
        let fields = self.fields.iter();
        fields.map(|field| field.sum_cells(links)).collect()
    }

    /// Returns the change of the total of `quantity` since its checkpoint, and the pool's part of that.
    pub fn get_unsettled_units(&self, quantity: usize, links: &[Link]) -> [i128; 2] {
        let field = &self.fields[quantity];
        [field.get_unsettled_units(links), field.pool.get_net_units()]
    }

    /// Checks that `totals`, the result of [`sum_cells`](Self::sum_cells), are not negative.
    pub fn check_totals(&self, totals: &[u128]) -> Result<(), RecordError> {
        for (field, total) in self.fields.iter().zip(totals) {
            if total.cast_signed() < 0 {
                return Err(field.report_imbalance(total.cast_signed().wrapping_neg()));
            }
        }
        Ok(())
    }

    /// Writes a command's `amount` to `cell` of a quantity that has the given mode.
    pub fn write_cell(
        &mut self,
        (quantity, mode): (usize, CheckpointMode),
        cell: u32,
        sign: Sign,
        amount: u64,
    ) {
        let field = self.get_field_mut(quantity);
        if (sign, mode) == (Sign::Credit, CheckpointMode::Covered) {
            field.deposits.add_amount(cell, amount);
        }
        field.exact_writes.add_amount(cell, sign.apply(0, amount).0);
        field.add_to_total(sign, amount.into());
    }

    /// Starts loading what [`write_cell`](Self::write_cell) changes. The arguments may be invalid.
    #[inline]
    pub fn prefetch_cell(&self, quantity: QuantityId, cell: u32) {
        if let Some(field) = self.fields.get(usize::from(quantity.0)) {
            field.exact_writes.prefetch_cell(cell);
            field.deposits.prefetch_cell(cell);
        }
    }

    /// Writes `amounts` to the cells from `first_cell` on. Returns their sum.
    pub fn write_cells(
        &mut self,
        quantity: usize,
        first_cell: usize,
        sign: Sign,
        amounts: PackedVector,
    ) -> u128 {
        let (field, mut total) = (self.get_field_mut(quantity), 0);
        amounts.for_each_block(|indexes, block| {
            block.for_each_value(|index, amount| {
                let cell = (first_cell + indexes.start + index) as u32;
                field.exact_writes.add_amount(cell, sign.apply(0, amount).0);
                total += u128::from(amount);
            })
        });
        field.add_to_total(sign, total);
        total
    }

    /// Writes `units` whose cells the next checkpoint will give.
    pub fn write_total(&mut self, quantity: usize, sign: Sign, units: u128) {
        self.get_field_mut(quantity).add_to_total(sign, units);
    }

    /// Like [`write_total`](Self::write_total), for rewindable sources or sinks.
    pub fn add_to_pool(&mut self, quantity: usize, sign: Sign, units: u128) {
        let field = self.get_field_mut(quantity);
        field.add_to_total(sign, units);
        field.pool.add_units(sign, units);
    }

    /// Returns each quantity whose pool holds units, with the source or sink that cancels it.
    pub fn list_pool_cancellations(&self) -> Vec<(usize, Sign, u128)> {
        let cancellations = self.fields.iter().filter_map(|field| {
            let (sign, units) = field.pool.plan_cancellation()?;
            Some((field.quantity, sign, units))
        });
        cancellations.collect()
    }

    /// Empties the pool of `quantity`. Returns the source or sink by which that changes its total.
    pub fn cancel_pool(&mut self, quantity: usize) -> Option<(Sign, u128)> {
        let field = self.get_field_mut(quantity);
        let (sign, units) = std::mem::take(&mut field.pool).plan_cancellation()?;
        field.add_to_total(sign, units);
        Some((sign, units))
    }

    pub fn apply_cover(
        &mut self,
        quantity: usize,
        moves: CellVector,
        links: &[Link],
    ) -> Result<(), RecordError> {
        let field = &mut triomphe::Arc::make_mut(&mut self.fields)[quantity];
        apply_cover(field, moves, self.border.update_cells(links), links)
    }

    pub fn apply_checkpoint(
        &mut self,
        quantity: usize,
        differences: CellVector,
        links: &[Link],
    ) -> Result<(), RecordError> {
        let field = self.get_field_mut(quantity);
        let values = Arc::make_mut(&mut field.values);
        // Hashing this many cells in every few ticks costs more than the dense form's memory is worth.
        let is_busy = differences.is_sparse()
            && differences.count_values() > get_max_quiet_count(differences.get_cell_count());
        if is_busy {
            values.make_dense();
        }
        let change = values.add_vector(differences);
        field.settle(change, links)?;
        let encoding = &mut field.previous_differences;
        differences.as_bytes().clone_into(encoding);
        encoding.shrink_to(2 * encoding.len());
        field.checkpoint_count += 1;
        // A review may scan the column, so frequent small checkpoints share one.
        field.unreviewed_bytes += encoding.len();
        let max_bytes = get_max_sparse_count(differences.get_cell_count());
        if !differences.is_sparse() || (!is_busy && field.unreviewed_bytes >= max_bytes) {
            field.unreviewed_bytes = 0;
            Arc::make_mut(&mut field.values).compact();
        }
        Ok(())
    }

    /// Settles every field, after a record of format 1. That format overdraws no cell, but also has
    /// no limit on the units between two checkpoints.
    pub fn settle_fields(&mut self, links: &[Link]) -> Result<(), RecordError> {
        let mut fields = triomphe::Arc::make_mut(&mut self.fields).iter_mut();
        fields.try_for_each(|field| field.settle(0, links))
    }

    /// Changes the counters of `links` without changing any cell.
    pub fn rewrite_counters(&mut self, links: &mut [Link], rewrite: impl FnOnce(&mut [Link])) {
        let fields = triomphe::Arc::make_mut(&mut self.fields);
        for field in &mut *fields {
            field.count_as_settled(links, Sign::Debit);
        }
        rewrite(links);
        for field in fields {
            field.count_as_settled(links, Sign::Credit);
        }
    }

    /// Removes the link at `index` without changing any cell. The flow over all links since each
    /// field's checkpoint becomes exact writes, because the cell pairs are renumbered.
    pub fn remove_link(&mut self, links: &mut Vec<Link>, index: usize) -> Link {
        let fields = triomphe::Arc::make_mut(&mut self.fields);
        for field in &mut *fields {
            let mut flows = Vec::new();
            field.for_each_unsettled_flow(links, |_, cell, flow| flows.push((cell, flow)));
            for (cell, flow) in flows {
                field.exact_writes.add_amount(cell, flow);
            }
            field.settled_flows.clear();
            field.add_to_total(Sign::Credit, sum_net_flow(links, field.quantity));
        }
        let link = links.remove(index);
        self.border = BorderCells::default();
        for field in fields {
            field.count_as_settled(links, Sign::Credit);
        }
        link
    }

    pub fn encode(&self, links: &[Link], output: &mut Vec<u8>) {
        for field in &*self.fields {
            field.encode(links, output);
        }
    }

    pub fn decode(
        reader: &mut Reader,
        quantity_count: usize,
        cell_count: usize,
        links: &[Link],
    ) -> Result<Self, DecodeError> {
        if reader.get_version() == 1 {
            let mut fields = Self::default();
            for _ in 0..quantity_count {
                let values = PackedVector::read(reader, cell_count)?.to_vec();
                fields.push_field(cell_count, values, links);
            }
            return Ok(fields);
        }
        let (mut encodings, mut value_count) = (Vec::<FieldEncoding>::new(), 0);
        for _ in 0..quantity_count {
            let values = CellVector::read(reader, cell_count)?;
            let exact_writes = CellVector::read(reader, cell_count)?;
            let flows = CellVector::read(reader, count_pairs(links))?;
            let unsettled_units = reader.read_value()?;
            let format_4_part = match reader.get_version() {
                ..4 => None,
                _ => Some((CellVector::read(reader, cell_count)?, reader.read_value()?)),
            };
            encodings.push((
                [values, exact_writes, flows],
                unsettled_units,
                format_4_part,
            ));
            value_count += if values.is_sparse() { 0 } else { cell_count };
        }
        let fields = map_columns(quantity_count, value_count, |quantity| {
            let field = LoggedField::decode(quantity, &encodings[quantity], links);
            let total =
                (field.sum_cells(links).cast_signed()).wrapping_sub(field.pool.get_net_units());
            check_field(total >= 0, "quantity with a negative total", quantity).map(|()| field)
        });
        Ok(Self {
            fields: triomphe::Arc::new(fields.into_iter().collect::<Result<_, _>>()?),
            border: BorderCells::default(),
        })
    }
}
