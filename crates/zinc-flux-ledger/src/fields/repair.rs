//! Estimates the live values that were lost with a leader that wrote format 2.
//!
//! Invariant: the result has the logged total, and every cell is in range. Overdrawn cells are
//! raised to zero, and the units are debited where they most likely came from:
//!
//! 1. The border cells that were credited since the checkpoint, whose inflow has moved on.
//! 2. The cells that interior flow drained in the previous checkpoint.
//! 3. All cells, in proportion.
//! 4. Last, the units that a command or an exact source has placed since the checkpoint.
//!
//! A surplus goes to the cells that gained in the previous checkpoint, or else to all cells. See
//! `journal/overdrawn-cells.md`.

use super::column::Column;
use super::encoding::CellVector;
use super::{LoggedColumn, ProportionalShares};
use crate::codec::Reader;
use crate::state::Link;

/// A cell is debited up to this multiple of its loss in the previous checkpoint.
const MAX_LOSS_MULTIPLE: u64 = 2;

/// The values with which a new leader starts.
pub(super) struct Repair {
    pub values: Column,
    /// `values` minus the logged values. It is `None` if those are valid.
    pub differences: Option<Column>,
    /// The most units by which logged writes have changed a cell since the checkpoint.
    pub logged_units: u64,
    /// The units that `values` lacks, or if it is negative, that it must give up.
    surplus: i128,
}

impl Repair {
    pub fn new(column: &LoggedColumn, links: &[Link]) -> Self {
        let field = column.field;
        let mut repair = Self {
            values: Column::clone(&field.values),
            differences: None,
            logged_units: 0,
            surplus: (field.get_unsettled_units(links)).wrapping_sub(field.pool.get_net_units()),
        };
        let mut include_units = |amount: u64| {
            repair.logged_units = repair.logged_units.max(amount.cast_signed().unsigned_abs());
        };
        field.for_each_unsettled_flow(links, |_, _, flow| include_units(flow));
        let exact_writes = field.exact_writes.list_values();
        exact_writes
            .iter()
            .for_each(|&(_, amount)| include_units(amount));

        column.for_each_change(|cell, change| {
            let logged_value = i128::from(repair.values.add_amount(cell, change as u64)) + change;
            repair.surplus = repair.surplus.wrapping_sub(change);
            let correction = logged_value.clamp(0, u64::MAX.into()) - logged_value;
            if correction != 0 {
                repair.adjust_cell(cell, correction);
            }
        });
        // One round moves less than 2^63 units. Only a remote host's corrupt record needs more.
        let mut previous_surplus = 0;
        while ![0, previous_surplus].contains(&repair.surplus) {
            previous_surplus = repair.surplus;
            match repair.surplus {
                1.. => repair.place_surplus(column),
                _ => repair.collect_debt(column),
            }
        }
        repair
    }

    fn adjust_cell(&mut self, cell: u32, change: i128) {
        let cell_count = self.values.get_cell_count();
        let differences = self
            .differences
            .get_or_insert_with(|| Column::new(cell_count));
        differences.add_amount(cell, change as u64);
        self.values.add_amount(cell, change as u64);
        self.surplus = self.surplus.wrapping_sub(change);
    }

    fn collect_debt(&mut self, column: &LoggedColumn) {
        let get_placed_units = |cell| {
            column
                .field
                .exact_writes
                .get_value(cell)
                .cast_signed()
                .max(0) as u64
        };
        let credits = (column.flows.iter())
            .map(|(&cell, &flow)| (cell, flow.clamp(0, u64::MAX.into()) as u64));
        self.debit_cells(|_| credits.collect(), get_placed_units);
        let list_losses = |_: &Column| {
            list_previous_changes(column, |change| {
                change
                    .min(0)
                    .unsigned_abs()
                    .saturating_mul(MAX_LOSS_MULTIPLE)
            })
        };
        self.debit_cells(list_losses, get_placed_units);
        self.debit_cells(Column::list_values, get_placed_units);
        self.debit_cells(Column::list_values, |_| 0);
    }

    /// Debits the listed cells in proportion to their limits, and leaves each its reserved units.
    fn debit_cells(
        &mut self,
        list_limits: impl FnOnce(&Column) -> Vec<(u32, u64)>,
        get_reserved_units: impl Fn(u32) -> u64,
    ) {
        if self.surplus == 0 {
            return;
        }
        let mut limits = list_limits(&self.values);
        for (cell, limit) in &mut limits {
            let balance = self.values.get_value(*cell);
            *limit = balance
                .saturating_sub(get_reserved_units(*cell))
                .min(*limit);
        }
        let units = self.surplus.unsigned_abs().min(sum_weights(&limits));
        for (cell, share) in divide_units(units, limits) {
            self.adjust_cell(cell, -i128::from(share));
        }
    }

    fn place_surplus(&mut self, column: &LoggedColumn) {
        self.credit_cells(|_| list_previous_changes(column, |change| change.max(0) as u64));
        self.credit_cells(Column::list_values);
        // Weighing by the free capacity spreads the rest evenly, and overflows no cell.
        self.credit_cells(|values| (0..).zip(values.to_vec().into_iter().map(|v| !v)).collect());
    }

    /// Credits the listed cells in proportion to their weights, as far as they have capacity.
    fn credit_cells(&mut self, list_weights: impl FnOnce(&Column) -> Vec<(u32, u64)>) {
        if self.surplus == 0 {
            return;
        }
        for (cell, share) in divide_units(self.surplus.unsigned_abs(), list_weights(&self.values)) {
            self.adjust_cell(cell, share.min(!self.values.get_value(cell)).into());
        }
    }
}

/// Returns each cell to which `weigh` gives a weight for its difference in the latest checkpoint.
fn list_previous_changes(column: &LoggedColumn, weigh: impl Fn(i64) -> u64) -> Vec<(u32, u64)> {
    let mut weights = Vec::new();
    let reader = &mut Reader::new(&column.field.previous_differences);
    if let Ok(differences) = CellVector::read(reader, column.field.values.get_cell_count()) {
        differences.for_each_value(|cell, change| match weigh(change.cast_signed()) {
            0 => {}
            weight => weights.push((cell, weight)),
        });
    }
    weights
}

fn sum_weights(weights: &[(u32, u64)]) -> u128 {
    weights.iter().map(|&(_, weight)| u128::from(weight)).sum()
}

/// Returns each cell's non-zero share of `units`, or of 2^63 - 1 units if they exceed that.
fn divide_units(units: u128, weights: Vec<(u32, u64)>) -> impl Iterator<Item = (u32, u64)> {
    let units = units.min(i64::MAX as u128) as u64;
    let mut shares = ProportionalShares::new(units, sum_weights(&weights).max(1), units);
    (weights.into_iter())
        .map(move |(cell, weight)| (cell, shares.take_share(weight)))
        .filter(|&(_, share)| share != 0)
}
