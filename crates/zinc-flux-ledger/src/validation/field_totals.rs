//! Checks that a new leader could give each field's total to its cells.
//!
//! Invariant: no check reads a cell, so its cost is independent of the region's size.

use super::{ValidationError, check_entry};
use crate::sign::Sign;
use crate::{QuantityId, RegionState};

#[derive(Clone, Copy, Default)]
struct FieldTotal {
    /// The field's total at its latest checkpoint.
    settled_units: i128,
    is_written: bool,
    /// The record's deferred sources minus its deferred sinks, modulo 2^64. Unless they cancel, a later
    /// checkpoint of the record must give their cells.
    deferred_units: u64,
}

pub(super) struct FieldTotals {
    /// Indexed by quantity.
    fields: Vec<FieldTotal>,
    /// The quantities that the current record has written.
    written_quantities: Vec<usize>,
}

fn compute_capacity(state: &RegionState) -> i128 {
    i128::from(state.cell_count) * i128::from(u64::MAX)
}

fn check_total(state: &RegionState, quantity: usize, total: i128) -> Result<(), ValidationError> {
    let quantity = QuantityId(quantity as u16);
    ((0..=compute_capacity(state)).contains(&total).then_some(()))
        .ok_or(ValidationError::InvalidTotal { quantity, total })
}

impl FieldTotals {
    pub fn new(state: &RegionState) -> Self {
        let totals = state.fields.sum_cells(&state.links).into_iter().enumerate();
        let fields = totals.map(|(quantity, total)| {
            let [unsettled_units, _] = state.fields.get_unsettled_units(quantity, &state.links);
            FieldTotal {
                settled_units: total.cast_signed().wrapping_sub(unsettled_units),
                ..FieldTotal::default()
            }
        });
        Self {
            fields: fields.collect(),
            written_quantities: Vec::new(),
        }
    }

    pub fn add_quantity(&mut self) {
        self.fields.push(FieldTotal::default());
    }

    /// Ignores an unknown `quantity`, which the state refuses.
    #[inline]
    pub fn mark_written(&mut self, quantity: usize) {
        if let Some(field) = self.fields.get_mut(quantity)
            && !std::mem::replace(&mut field.is_written, true)
        {
            self.written_quantities.push(quantity);
        }
    }

    pub fn add_deferred_units(
        &mut self,
        state: &RegionState,
        quantity: usize,
        (sign, units): (Sign, u128),
        is_rewindable: bool,
    ) -> Result<(), ValidationError> {
        check_total(state, quantity, units.cast_signed())?;
        self.mark_written(quantity);
        if !is_rewindable {
            let deferred_units = &mut self.fields[quantity].deferred_units;
            *deferred_units = sign.apply(*deferred_units, units as u64).0;
        }
        Ok(())
    }

    /// Call it before `state` applies a checkpoint of `quantity`.
    pub fn begin_checkpoint(&mut self, state: &RegionState, quantity: usize) {
        let [unsettled_units, _] = state.fields.get_unsettled_units(quantity, &state.links);
        let field = &mut self.fields[quantity];
        field.settled_units = field.settled_units.wrapping_add(unsettled_units);
        field.deferred_units = 0;
    }

    /// Checks the totals that a cut would report.
    pub fn check_marker(&self, state: &RegionState) -> Result<(), ValidationError> {
        self.written_quantities.iter().try_for_each(|&quantity| {
            let [unsettled_units, _] = state.fields.get_unsettled_units(quantity, &state.links);
            let total = (self.fields[quantity].settled_units).wrapping_add(unsettled_units);
            check_total(state, quantity, total)
        })
    }

    pub fn check_record_end(&mut self, state: &RegionState) -> Result<(), ValidationError> {
        for quantity in self.written_quantities.drain(..) {
            let field = &mut self.fields[quantity];
            field.is_written = false;
            check_entry(field.deferred_units == 0, "a source or sink without cells")?;
            let [unsettled_units, pool_units] =
                state.fields.get_unsettled_units(quantity, &state.links);
            let total = field.settled_units.wrapping_add(unsettled_units);
            check_total(state, quantity, total)?;
            // A new leader cancels the pool.
            check_total(state, quantity, total.wrapping_sub(pool_units))?;
        }
        Ok(())
    }
}
