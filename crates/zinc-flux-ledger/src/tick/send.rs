//! Outflow over a border.
//!
//! Invariant: the bound is enforced before the debit, and what is not accepted stays in its cell.

use multiversion::multiversion;

use super::OpenTick;
use super::output::LoggedSend;
use crate::codec::{Encoding, encode_and_visit, for_each_nonzero, mix_bits};
use crate::leader::STEP_LINE_COUNT;
use crate::record::{write_advance, write_lanes_header};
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
        let leader = &mut *self.leader;
        let (link_index, quantity) = (leader.check_link(link)?, leader.check_quantity(quantity)?);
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

        if leader.logged.has_many_quantities()
            && amounts.iter().fold(0, |bits, amount| bits | amount) == 0
        {
            accepted_amounts.fill(0);
            return Ok(SendSummary::default());
        }
        self.buffers.prefetch_queue.prefetch_lines(STEP_LINE_COUNT);
        let (column, cells) = (
            leader.live_columns[quantity].as_mut_slice(),
            state.local_cells.as_slice(),
        );
        let (total, mut transfer_count) = debit_cells(column, cells, amounts, accepted_amounts);
        let capacity = state.get_capacity(quantity);
        let refused_total = total.saturating_sub(capacity.into());
        if refused_total > 0 {
            let mut shares = ProportionalShares::new(capacity, total, leader.logged.tick);
            transfer_count = 0;
            for (amount, &cell) in accepted_amounts
                .iter_mut()
                .zip(cells)
                .filter(|(amount, _)| **amount != 0)
            {
                let share = shares.take_share(*amount);
                column[cell as usize] += *amount - share;
                *amount = share;
                transfer_count += u32::from(share != 0);
            }
            let throttled_quantities = &mut leader.links[link_index].throttled_quantities;
            let quantity = QuantityId(quantity as u16);
            if let Err(index) = throttled_quantities.binary_search(&quantity) {
                throttled_quantities.insert(index, quantity);
            }
            // While a tick is open, the link's status takes its escrow from the committed state.
            leader.is_record_deferrable = false;
        }
        let accepted_total = (total - refused_total) as u64;
        if accepted_total > 0 {
            self.append_send(
                link_index,
                quantity,
                accepted_amounts,
                accepted_total.into(),
            );
        }
        Ok(SendSummary {
            transfer_count,
            accepted_total,
            refused_total,
        })
    }

    fn append_send(&mut self, link_index: usize, quantity: usize, amounts: &[u64], total: u128) {
        let leader = &mut *self.leader;
        self.buffers.prefetch_queue.prefetch_lines(STEP_LINE_COUNT);
        let link = &leader.logged.links[link_index];
        if link.bounds_at_send[quantity] != link.bounds[quantity] {
            leader
                .undo_log
                .push(leader.logged.save_bounds(link_index, quantity));
        }
        if !std::mem::replace(&mut leader.links[link_index].has_sent, true) {
            write_advance(link_index, Direction::Outbound, 1, &mut leader.record);
            leader
                .logged
                .advance_sequence(link_index, Direction::Outbound, 1);
        }
        write_lanes_header(
            link_index,
            Direction::Outbound,
            quantity,
            &mut leader.record,
        );
        let start = leader.record.len();
        leader.logged.links[link_index].increase_lanes(
            Direction::Outbound,
            quantity,
            |lanes, _| {
                log_sends(amounts, lanes, &mut leader.record);
                total
            },
        );
        leader.fields[quantity].count_logged_units(total);
        self.buffers.sends.push(LoggedSend {
            link: link_index as u16,
            quantity: quantity as u16,
            amounts: start..leader.record.len(),
        });
    }
}

/// Debits each amount, limited to its cell's balance. Returns the sum and the non-zero count.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn debit_cells(
    column: &mut [u64],
    cells: &[u32],
    amounts: &[u64],
    debited_amounts: &mut [u64],
) -> (u128, u32) {
    let (mut total, mut transfer_count) = (0, 0);
    debited_amounts.copy_from_slice(amounts);
    for_each_nonzero(amounts, |pair, mut amount| {
        let balance = &mut column[cells[pair] as usize];
        if amount > *balance {
            amount = *balance;
            debited_amounts[pair] = amount;
        }
        *balance -= amount;
        total += u128::from(amount);
        transfer_count += u32::from(amount != 0);
    });
    (total, transfer_count)
}

/// Appends `amounts` to `record` and adds them to `sent_lanes`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn log_sends(amounts: &[u64], sent_lanes: &mut [u64], record: &mut Vec<u8>) {
    encode_and_visit(amounts, amounts, Encoding::Value, record, |pair, amount| {
        sent_lanes[pair] = sent_lanes[pair].wrapping_add(amount);
    });
}

/// Divides `capacity` exactly among amounts that sum to `total`, by carrying the remainder from
/// lane to lane. The first remainder varies with the tick, so rounding favors no lane over time.
struct ProportionalShares {
    capacity: u128,
    total: u128,
    remainder: u128,
}

impl ProportionalShares {
    fn new(capacity: u64, total: u128, tick: u64) -> Self {
        let random_bits = u128::from(mix_bits(tick)) << 64 | u128::from(mix_bits(!tick));
        Self {
            capacity: capacity.into(),
            total,
            remainder: random_bits % total,
        }
    }

    fn take_share(&mut self, amount: u64) -> u64 {
        let scaled = self.remainder + u128::from(amount) * self.capacity;
        self.remainder = scaled % self.total;
        (scaled / self.total) as u64
    }
}
