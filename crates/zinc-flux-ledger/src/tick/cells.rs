//! Bulk writes to the cells of one region.
//!
//! Invariant: a move changes only live values, and reaches the log with the next field checkpoint.
//! The total of a source or a sink is always in the tick's own record, because rewinding half of a
//! conversion would duplicate matter. Only a rewindable one can be cancelled by a later leader.

use std::ops::Range;

use super::OpenTick;
use crate::codec::encode_vector;
use crate::fields::{Change, Logging};
use crate::limits::MAX_NAME_BYTES;
use crate::record::{write_deferred_reason, write_reason_header};
use crate::sign::Sign;
use crate::state::Undo;
use crate::{Flux, QuantityId, Refusal, WriteError};

impl OpenTick {
    /// Applies `fluxes` in order. If one would overdraw or overflow a cell, none takes effect.
    pub fn apply_fluxes(
        &mut self,
        quantity: QuantityId,
        fluxes: &[Flux],
    ) -> Result<(), WriteError> {
        let quantity = self.leader.check_quantity(quantity)?;
        self.run_write(|tick| {
            Ok((tick.leader.fields).apply_fluxes(quantity, fluxes, &tick.leader.logged.links)?)
        })
    }

    /// Like [`apply_fluxes`](Self::apply_fluxes), but first lowers each amount, in place, to the
    /// balance that its source cell has at that point.
    pub fn apply_limited_fluxes(
        &mut self,
        quantity: QuantityId,
        fluxes: &mut [Flux],
    ) -> Result<(), WriteError> {
        let quantity = self.leader.check_quantity(quantity)?;
        self.run_write(|tick| {
            Ok((tick.leader.fields).apply_fluxes(quantity, fluxes, &tick.leader.logged.links)?)
        })
    }

    /// Adds `deltas`, which must sum to zero, to the cells from `first_cell` on. For a stencil that
    /// changes most cells, this is several times faster than a list of fluxes.
    pub fn apply_deltas(
        &mut self,
        quantity: QuantityId,
        first_cell: u32,
        deltas: &[i64],
    ) -> Result<(), WriteError> {
        let quantity = self.leader.check_quantity(quantity)?;
        let cells = self.check_cell_range(first_cell, deltas.len())?;
        self.run_write(|tick| {
            let leader = &mut *tick.leader;
            (leader.fields).apply_deltas(quantity, cells.start, deltas, &leader.logged.links)
        })
    }

    /// Creates `amounts` in the cells from `first_cell` on, and logs their sum under `reason`.
    pub fn apply_sources(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        let kind = (Sign::Credit, Logging::Exact);
        self.run_write(|tick| tick.write_with_reason(kind, quantity, reason, first_cell, amounts))
    }

    /// Destroys `amounts` in the cells from `first_cell` on, and logs their sum under `reason`.
    pub fn apply_sinks(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        let kind = (Sign::Debit, Logging::Exact);
        self.run_write(|tick| tick.write_with_reason(kind, quantity, reason, first_cell, amounts))
    }

    /// Like [`apply_sources`](Self::apply_sources), for a field such as sunlight. The call logs only
    /// the sum. Unless the tick's deferred sums cancel, a checkpoint at its end logs the cells.
    pub fn apply_deferred_sources(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        let kind = (Sign::Credit, Logging::Deferred);
        self.run_write(|tick| tick.write_with_reason(kind, quantity, reason, first_cell, amounts))
    }

    /// Like [`apply_sinks`](Self::apply_sinks), for a field such as radiation. It is logged like
    /// [`apply_deferred_sources`](Self::apply_deferred_sources).
    pub fn apply_deferred_sinks(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        let kind = (Sign::Debit, Logging::Deferred);
        self.run_write(|tick| tick.write_with_reason(kind, quantity, reason, first_cell, amounts))
    }

    /// Like [`apply_deferred_sources`](Self::apply_deferred_sources), but causes no checkpoint. A
    /// failover rewinds these sources like interior flow, and logs that under `failover_rewind`.
    ///
    /// Use it only for sources without a counterpart, such as sunlight. In a conversion, such as water
    /// to steam, one half could be rewound without the other.
    pub fn apply_rewindable_sources(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        let kind = (Sign::Credit, Logging::Rewindable);
        self.run_write(|tick| tick.write_with_reason(kind, quantity, reason, first_cell, amounts))
    }

    /// Like [`apply_deferred_sinks`](Self::apply_deferred_sinks), for sinks without a counterpart,
    /// such as radiation. See [`apply_rewindable_sources`](Self::apply_rewindable_sources).
    pub fn apply_rewindable_sinks(
        &mut self,
        quantity: QuantityId,
        reason: &str,
        first_cell: u32,
        amounts: &[u64],
    ) -> Result<(), WriteError> {
        let kind = (Sign::Debit, Logging::Rewindable);
        self.run_write(|tick| tick.write_with_reason(kind, quantity, reason, first_cell, amounts))
    }

    fn write_with_reason(
        &mut self,
        (sign, logging): (Sign, Logging),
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
        let leader = &mut *self.leader;
        leader.record.check_size()?;
        leader.logged.reasons.check_capacity(reason)?;
        let (fields, links, range) = (
            &mut leader.fields,
            &leader.logged.links,
            (cells.start, amounts),
        );
        let sum = match sign {
            Sign::Credit => {
                fields.add_changes(index, range, Change::from_credit, logging, links)?
            }
            Sign::Debit => fields.add_changes(index, range, Change::from_debit, logging, links)?,
        };
        let total = sum.unsigned_abs();
        if total == 0 {
            return Ok(());
        }
        match logging {
            Logging::Exact => {
                write_reason_header(sign, index, reason, cells, &mut leader.record);
                encode_vector(amounts, &mut leader.record);
            }
            Logging::Deferred => {
                write_deferred_reason((sign, false), index, reason, total, &mut leader.record)
            }
            Logging::Rewindable => {
                write_deferred_reason((sign, true), index, reason, total, &mut leader.record);
                leader.fields.get_field_mut(index).add_to_pool(sign, total);
            }
        }
        leader
            .logged
            .reasons
            .add_total(reason, quantity, sign, total);
        leader.undo_log.push(Undo::ReasonTotal {
            reason: reason.to_owned(),
            quantity,
            sign,
            amount: total,
        });
        Ok(())
    }

    fn check_cell_range(&self, first_cell: u32, length: usize) -> Result<Range<usize>, Refusal> {
        let cells = first_cell as usize..first_cell as usize + length;
        if let Some(last_cell) = cells.end.checked_sub(1) {
            (self.leader.logged).check_cell(u32::try_from(last_cell).unwrap_or(u32::MAX))?;
        }
        Ok(cells)
    }
}
