//! Reads a logged field without copying it.
//!
//! Invariant: no view shows an overdrawn cell, or a repair that is not logged. While the logged
//! values are not a valid state, a view shows the latest checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;

use super::logged::{LoggedField, LoggedFields};
use crate::state::Link;

/// The committed values of one quantity.
pub struct LoggedColumn<'a> {
    pub(super) field: &'a LoggedField,
    /// The net border flow into each cell since the checkpoint.
    pub(super) flows: BTreeMap<u32, i128>,
    includes_logged_writes: bool,
}

impl LoggedFields {
    pub fn get_column(&self, quantity: usize, links: &[Link]) -> Option<LoggedColumn<'_>> {
        let (field, mut flows) = (self.fields.get(quantity)?, BTreeMap::new());
        field.for_each_unsettled_flow(links, |_, cell, flow| {
            *flows.entry(cell).or_default() += i128::from(flow.cast_signed());
        });
        let mut column = LoggedColumn {
            field,
            flows,
            includes_logged_writes: false,
        };
        let (mut placed_units, mut is_in_range) = (0, true);
        column.for_each_change(|cell, change| {
            placed_units += change;
            is_in_range &= u64::try_from(i128::from(field.values.get_value(cell)) + change).is_ok();
        });
        let logged_units =
            (field.get_unsettled_units(links)).wrapping_sub(field.pool.get_net_units());
        column.includes_logged_writes = is_in_range && placed_units == logged_units;
        Some(column)
    }
}

impl crate::RegionState {
    /// Returns the number of checkpoints that this replica has applied to any quantity.
    pub fn count_checkpoints(&self) -> u64 {
        let fields = self.fields.fields.iter();
        fields.map(|field| field.checkpoint_count).sum()
    }
}

impl LoggedColumn<'_> {
    /// Returns whether the values include every committed write, also the rewindable sources and sinks.
    pub fn is_current(&self) -> bool {
        self.includes_logged_writes && self.field.pool.get_net_units() == 0
    }

    /// Returns whether the values are those with which a new leader would start. Otherwise they are
    /// those of the latest checkpoint, because a cell is overdrawn or deferred units have no cell yet.
    pub fn includes_logged_writes(&self) -> bool {
        self.includes_logged_writes
    }

    /// Returns the number of checkpoints that this replica has applied to the quantity.
    pub fn get_checkpoint_count(&self) -> u64 {
        self.field.checkpoint_count
    }

    /// Appends the values of `cells` to `values`.
    ///
    /// # Panics
    ///
    /// Panics if `cells` extends past the region's last cell.
    pub fn append_range(&self, cells: Range<usize>, values: &mut Vec<u64>) {
        assert!(cells.end <= self.field.values.get_cell_count());
        let offset = values.len();
        values.resize(offset + cells.len(), 0);
        let values = &mut values[offset..];
        self.field.values.add_range_to(cells.clone(), values);
        if self.includes_logged_writes {
            self.field.exact_writes.add_range_to(cells.clone(), values);
            for (&cell, &flow) in self.flows.range(cells.start as u32..cells.end as u32) {
                let value = &mut values[cell as usize - cells.start];
                *value = value.wrapping_add(flow as u64);
            }
        }
    }

    /// Returns a copy of every value.
    pub fn to_vec(&self) -> Vec<u64> {
        let mut values = Vec::new();
        self.append_range(0..self.field.values.get_cell_count(), &mut values);
        values
    }

    /// Calls `visit(cell, change)` once for each cell that was written since the checkpoint.
    pub(super) fn for_each_change(&self, mut visit: impl FnMut(u32, i128)) {
        let mut flows = self.flows.iter().peekable();
        for (cell, amount) in self.field.exact_writes.list_values() {
            let mut change = i128::from(amount.cast_signed());
            while let Some((&border_cell, &flow)) = flows.next_if(|(key, _)| **key <= cell) {
                if border_cell == cell {
                    change += flow;
                } else {
                    visit(border_cell, flow);
                }
            }
            visit(cell, change);
        }
        flows.for_each(|(&cell, &flow)| visit(cell, flow));
    }
}
