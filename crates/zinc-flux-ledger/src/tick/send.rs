//! Outflow over a border.
//!
//! Invariant: the bound is enforced before the debit, and what is not accepted stays in its cell.

use multiversion::multiversion;

use super::OpenTick;
use super::output::LoggedSend;
use crate::codec::{BLOCK_LENGTH, encode_block, write_section_quantity};
use crate::exchange::{weigh_amount, weigh_block};
use crate::fields::{LiveField, ProportionalShares};
use crate::record::write_transfers_header;
use crate::sign::Sign;
use crate::{Direction, LinkId, QuantityId, WriteError};

/// What one [`OpenTick::send`] accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendSummary {
    /// The number of lanes with a non-zero accepted amount.
    pub transfer_count: u32,
    /// The sum of the accepted amounts.
    pub accepted_total: u64,
    /// The units that the cells could supply but the escrow bound refused.
    pub refused_total: u128,
}

impl OpenTick {
    /// Sends `amounts`, one per cell pair of `link`, and writes what left to `accepted_amounts`.
    ///
    /// Each amount is first limited to its cell's balance. If the sum then exceeds the link's
    /// capacity, every lane is reduced in proportion. The remainder stays in its cell.
    pub fn send(
        &mut self,
        link: LinkId,
        quantity: QuantityId,
        amounts: &[u64],
        accepted_amounts: &mut [u64],
    ) -> Result<SendSummary, WriteError> {
        self.run_write(|tick| tick.send_amounts(link, quantity, amounts, accepted_amounts))
    }

    fn send_amounts(
        &mut self,
        link: LinkId,
        quantity: QuantityId,
        amounts: &[u64],
        accepted_amounts: &mut [u64],
    ) -> Result<SendSummary, WriteError> {
        let leader = &mut *self.leader;
        let (link_index, quantity) = (leader.check_link(link)?, leader.check_quantity(quantity)?);
        leader.record.check_size()?;
        let state = &leader.logged.links[link_index];
        let pair_count = state.get_pair_count();
        for (parameter, length) in [
            ("amounts", amounts.len()),
            ("accepted_amounts", accepted_amounts.len()),
        ] {
            if length != pair_count {
                return Err(WriteError::LengthMismatch {
                    parameter: parameter.to_owned(),
                    length,
                    link,
                    pair_count,
                });
            }
        }

        accepted_amounts.copy_from_slice(amounts);
        if is_zero(amounts) {
            return Ok(SendSummary::default());
        }
        let capacity = state.get_capacity(quantity);
        if let Some(summary) = self.send_unlimited(link_index, quantity, amounts, capacity) {
            return Ok(summary);
        }
        let refused_total = self.limit_amounts(link_index, quantity, accepted_amounts, capacity);
        let summary = match is_zero(accepted_amounts) {
            true => SendSummary::default(),
            false => self
                .send_unlimited(link_index, quantity, accepted_amounts, capacity)
                .expect("the amounts are within the balances and the capacity"),
        };
        Ok(SendSummary {
            refused_total,
            ..summary
        })
    }

    /// Lowers `amounts` to their cells' balances, and then their sum to `capacity`. Returns the units
    /// that the second step removed.
    fn limit_amounts(
        &mut self,
        link_index: usize,
        quantity: usize,
        amounts: &mut [u64],
        capacity: u64,
    ) -> u128 {
        let leader = &mut *self.leader;
        let field = leader.fields.get_field_mut(quantity);
        let cells = &leader.logged.links[link_index].local_cells;
        let mut total = 0u128;
        // Several pairs may share a cell, so each amount is debited until all are limited.
        for (amount, &cell) in amounts.iter_mut().zip(cells) {
            *amount = field.get_value(cell).min(*amount);
            field.write_transfer(cell, Sign::Debit, *amount);
            total += u128::from(*amount);
        }
        for (amount, &cell) in amounts.iter().zip(cells) {
            field.write_transfer(cell, Sign::Credit, *amount);
        }
        let refused_total = total.saturating_sub(capacity.into());
        if refused_total > 0 {
            let mut shares = ProportionalShares::new(capacity, total, leader.logged.tick);
            for amount in amounts.iter_mut().filter(|amount| **amount != 0) {
                *amount = shares.take_share(*amount);
            }
        }
        if refused_total > 0 && !leader.logged.links[link_index].is_closed {
            let throttled_quantities = &mut leader.links[link_index].throttled_quantities;
            let quantity = QuantityId(quantity as u16);
            if let Err(index) = throttled_quantities.binary_search(&quantity) {
                throttled_quantities.insert(index, quantity);
            }
            // While a tick is open, the link's status takes its escrow from the committed state.
            leader.record.forbid_deferral();
        }
        refused_total
    }

    /// Sends all of `amounts`. If they exceed a balance or `capacity`, it returns `None` and changes
    /// nothing.
    #[inline(always)]
    fn send_unlimited(
        &mut self,
        link_index: usize,
        quantity: usize,
        amounts: &[u64],
        capacity: u64,
    ) -> Option<SendSummary> {
        let (leader, sends) = (&mut *self.leader, &mut self.buffers.sends);
        let (record, has_sent) = (&mut leader.record, &mut leader.links[link_index].has_sent);
        let (previous_length, step) = (record.len(), u64::from(!*has_sent));
        // Consecutive sends on one link share an entry.
        let previous_send = (sends.last_mut())
            .filter(|send| (send.link, send.section.end) == (link_index, previous_length));
        if previous_send.is_none() {
            write_transfers_header(link_index, Direction::Outbound, step, record);
        }
        let (start, link) = (record.len(), &mut leader.logged.links[link_index]);
        write_section_quantity(quantity, record);
        let (row, lanes) = link.outbound.counters.lanes.get_or_insert_row(quantity);
        let (field, cells) = (leader.fields.get_field_mut(quantity), &link.local_cells);
        let totals = move_to_lanes(quantity, amounts, field, cells, lanes, record);
        if totals.has_wrapped || totals.units > capacity {
            for ((amount, lane), &cell) in amounts.iter().zip(lanes).zip(cells) {
                *lane = lane.wrapping_sub(*amount);
                field.write_transfer(cell, Sign::Credit, *amount);
            }
            record.truncate(previous_length);
            return None;
        }
        row.total = row.total.wrapping_add(totals.units.into());
        row.escrow += totals.units;
        *has_sent = true;
        match previous_send {
            Some(send) => {
                send.section.end = record.len();
                send.checksum = send.checksum.wrapping_add(totals.checksum);
            }
            None => sends.push(LoggedSend {
                link: link_index,
                section: start..record.len(),
                checksum: totals.checksum,
            }),
        }
        let bound = link.bounds[quantity];
        if link.bounds_at_send[quantity] != bound {
            (leader.undo_log).push(leader.logged.save_bounds(link_index, quantity));
            leader.logged.links[link_index].bounds_at_send[quantity] = bound;
        }
        leader.logged.links[link_index].advance_sequence(Direction::Outbound, step);
        leader
            .fields
            .count_logged_units(quantity, totals.units.into());
        Some(SendSummary {
            transfer_count: totals.transfer_count,
            accepted_total: totals.units,
            refused_total: 0,
        })
    }
}

fn is_zero(amounts: &[u64]) -> bool {
    amounts.iter().fold(0, |bits, amount| bits | amount) == 0
}

#[derive(Default)]
struct SendTotals {
    units: u64,
    transfer_count: u32,
    checksum: u64,
    /// Whether a cell was overdrawn, or `units` overflowed.
    has_wrapped: bool,
}

/// Moves `amounts` from `cells` of `field` to `sent_lanes`, with wrapping arithmetic, and appends
/// them to `record`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn move_to_lanes(
    quantity: usize,
    amounts: &[u64],
    field: &mut LiveField,
    cells: &[u32],
    sent_lanes: &mut [u64],
    record: &mut Vec<u8>,
) -> SendTotals {
    let mut totals = SendTotals::default();
    for (block_index, amounts) in amounts.chunks(BLOCK_LENGTH).enumerate() {
        let pairs = block_index * BLOCK_LENGTH..block_index * BLOCK_LENGTH + amounts.len();
        let (cells, lanes, mut sum) = (&cells[pairs.clone()], &mut sent_lanes[pairs], 0u64);
        totals.transfer_count += encode_block(
            amounts,
            record,
            #[inline(always)]
            |pair, amount| {
                let balance = field.write_transfer(cells[pair], Sign::Debit, amount);
                if amount > balance || totals.units.checked_add(amount).is_none() {
                    std::hint::cold_path();
                    totals.has_wrapped = true;
                }
                lanes[pair] = lanes[pair].wrapping_add(amount);
                totals.units = totals.units.wrapping_add(amount);
                sum = sum.wrapping_add(weigh_amount(pair, amount));
            },
        );
        totals.checksum = totals
            .checksum
            .wrapping_add(weigh_block(quantity, block_index, sum));
    }
    totals
}
