//! Bulk sources and sinks.
//!
//! Invariant: they are logged in the tick's own record and never deferred, because rewinding half
//! of a conversion would duplicate matter.

use multiversion::multiversion;

use super::OpenTick;
use crate::codec::encode_vector;
use crate::limits::MAX_NAME_BYTES;
use crate::record::{Sign, write_reason_header};
use crate::state::sum_values;
use crate::{Location, QuantityId, WriteError};

impl OpenTick {
    /// Creates `amounts` in the cells from `first_cell` on, and logs their sum under `reason`.
    pub fn apply_sources(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        self.write_with_reason(Sign::Credit, quantity, reason, first_cell, amounts)
    }

    /// Destroys `amounts` in the cells from `first_cell` on, and logs their sum under `reason`.
    pub fn apply_sinks(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        self.write_with_reason(Sign::Debit, quantity, reason, first_cell, amounts)
    }

    /// Like [`apply_sources`](Self::apply_sources), for a field such as sunlight. The sum is logged
    /// with this tick, but a failover may move the units to other cells of the region.
    pub fn apply_deferred_sources(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        self.write_with_reason(Sign::Credit, quantity, reason, first_cell, amounts)
    }

    /// Like [`apply_sinks`](Self::apply_sinks), for a field such as radiation. The sum is logged
    /// with this tick, but a failover may take the units from other cells of the region.
    pub fn apply_deferred_sinks(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        self.write_with_reason(Sign::Debit, quantity, reason, first_cell, amounts)
    }

    fn write_with_reason(
        &mut self,
        sign: Sign,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        let index = self.leader.check_quantity(quantity)?;
        let cells = self.check_cell_range(first_cell, amounts.len())?;
        if !(1..=MAX_NAME_BYTES).contains(&reason.len()) {
            return Err(WriteError::InvalidReason {
                length: reason.len(),
            });
        }
        self.leader.check_record_size()?;
        self.leader.logged.check_reason_count(reason)?;
        let values = &mut self.leader.live_columns[index][cells.clone()];
        if write_amounts(values, sign, amounts) {
            write_amounts(values, sign.invert(), amounts);
            let mut results =
                (first_cell..)
                    .zip(&*values)
                    .zip(amounts)
                    .map(|((cell, &balance), &amount)| {
                        sign.apply_checked(Location::Cell(cell), quantity, balance, amount)
                    });
            return Err(results
                .find_map(Result::err)
                .expect("a value wrapped")
                .into());
        }
        self.leader.fields[index].count_logged_units(sign, sum_values(amounts));
        self.leader.append_entries(|record| {
            write_reason_header(sign, index, reason, cells, record);
            encode_vector(amounts, record);
        });
        Ok(())
    }
}

/// Writes with wrapping arithmetic. Returns whether a value wrapped.
#[multiversion(targets("x86_64+avx2"))]
fn write_amounts(values: &mut [u64], sign: Sign, amounts: &[u64]) -> bool {
    let mut has_wrapped = false;
    for (value, &amount) in values.iter_mut().zip(amounts) {
        let (limit, delta) = match sign {
            Sign::Credit => (!*value, amount),
            Sign::Debit => (*value, amount.wrapping_neg()),
        };
        has_wrapped |= amount > limit;
        *value = value.wrapping_add(delta);
    }
    has_wrapped
}
