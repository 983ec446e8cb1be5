//! The logged cell columns and the balance check of a record.
//!
//! Invariant: between records, no quantity is unbalanced. Within a record, a write that is valid
//! for the live value may wrap the logged value; a later field checkpoint repairs it. Each wrap
//! changes the true column sum by 2^64, so a record conserves a quantity exactly if its wraps and
//! checkpoint differences add up to zero.

use std::collections::BTreeMap;

use multiversion::multiversion;

use crate::codec::{PackedVector, decode_zigzag};
use crate::record::Sign;
use crate::{QuantityId, RecordError};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Columns {
    /// One column per quantity.
    pub values: Vec<Vec<u64>>,
    /// The unexplained change of each column that wrapped or was checkpointed in this record.
    imbalances: BTreeMap<usize, i128>,
}

impl Columns {
    pub fn new(values: Vec<Vec<u64>>) -> Self {
        Self {
            values,
            imbalances: BTreeMap::new(),
        }
    }

    pub fn write_cell(&mut self, quantity: usize, cell: usize, sign: Sign, amount: u64) {
        let value = &mut self.values[quantity][cell];
        let (new_value, has_wrapped) = sign.apply(*value, amount);
        *value = new_value;
        self.record_wraps(quantity, sign, u64::from(has_wrapped));
    }

    /// Writes each amount to the cell that `select_cell(index, amount)` returns. Returns their sum.
    #[inline(always)]
    pub fn write_cells(
        &mut self,
        quantity: usize,
        sign: Sign,
        amounts: PackedVector,
        select_cell: impl FnMut(usize, u64) -> usize,
    ) -> u128 {
        let (total, wrap_count) =
            write_packed(&mut self.values[quantity], sign, amounts, select_cell);
        self.record_wraps(quantity, sign, wrap_count);
        total
    }

    #[inline(always)]
    pub fn apply_checkpoint(&mut self, quantity: usize, differences: PackedVector) {
        let column = self.values[quantity].as_mut_slice();
        let mut change = 0;
        differences.for_each(|cell, difference| {
            let value = column[cell].wrapping_add(decode_zigzag(difference));
            change += i128::from(value) - i128::from(column[cell]);
            column[cell] = value;
        });
        if change != 0 {
            *self.imbalances.entry(quantity).or_default() += change;
        }
    }

    #[inline(always)]
    fn record_wraps(&mut self, quantity: usize, sign: Sign, wrap_count: u64) {
        if wrap_count != 0 {
            let change = i128::from(wrap_count) << 64;
            *self.imbalances.entry(quantity).or_default() +=
                if sign == Sign::Debit { change } else { -change };
        }
    }

    /// Returns the quantities that need a field checkpoint before the record ends.
    pub fn list_wrapped_quantities(&self) -> impl Iterator<Item = usize> {
        self.imbalances.keys().copied()
    }

    /// Checks that the writes since the previous call conserved every quantity.
    pub fn check_balance(&mut self) -> Result<(), RecordError> {
        while let Some((quantity, imbalance)) = self.imbalances.pop_first() {
            if imbalance != 0 {
                let quantity = QuantityId(quantity as u16);
                return Err(RecordError::Unbalanced {
                    quantity,
                    imbalance,
                });
            }
        }
        Ok(())
    }
}

/// Writes `amounts` with wrapping arithmetic. Returns their sum and the number of wraps.
#[inline(always)]
pub(crate) fn write_packed(
    column: &mut [u64],
    sign: Sign,
    amounts: PackedVector,
    mut select_cell: impl FnMut(usize, u64) -> usize,
) -> (u128, u64) {
    // `!(!balance + amount)` is `balance - amount`, so one branch-free loop serves both signs.
    let inversion = if sign == Sign::Debit { u64::MAX } else { 0 };
    let (mut total, mut wrap_count) = (0, 0);
    amounts.for_each(|index, amount| {
        let value = &mut column[select_cell(index, amount)];
        let (sum, has_wrapped) = (*value ^ inversion).overflowing_add(amount);
        *value = sum ^ inversion;
        total += u128::from(amount);
        wrap_count += u64::from(has_wrapped);
    });
    (total, wrap_count)
}

/// Returns the exact sum of fewer than 2^32 values. Summing the halves separately vectorizes.
#[multiversion(targets("x86_64+avx2"))]
pub(crate) fn sum_values(values: &[u64]) -> u128 {
    let (mut low_sum, mut high_sum) = (0u64, 0u64);
    for value in values {
        low_sum = low_sum.wrapping_add(value & 0xffff_ffff);
        high_sum = high_sum.wrapping_add(value >> 32);
    }
    (u128::from(high_sum) << 32) + u128::from(low_sum)
}
