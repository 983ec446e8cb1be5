//! Outflow over a border.
//!
//! Invariant: the bound is enforced before the debit, and what is not accepted stays in its cell.

use super::OpenTick;
use crate::codec::{encode_vector, mix_bits};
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
            leader.links[link_index].is_throttled = true;
        }
        if transfer_count > 0 {
            leader.fields[quantity].count_logged_units(total - refused_total);
            self.append_send(link_index, quantity, accepted_amounts);
        }
        Ok(SendSummary {
            transfer_count,
            accepted_total: (total - refused_total) as u64,
            refused_total,
        })
    }

    fn append_send(&mut self, link: usize, quantity: usize, amounts: &[u64]) {
        let leader = &mut *self.leader;
        let state = &leader.logged.links[link];
        if state.bounds_at_send[quantity] != state.bounds[quantity] {
            leader
                .undo_log
                .push(leader.logged.save_bounds(link, quantity));
        }
        let has_sent = std::mem::replace(&mut leader.links[link].has_sent, true);
        leader.append_entries(|_, record| {
            if !has_sent {
                write_advance(link, Direction::Outbound, 1, record);
            }
            write_lanes_header(link, Direction::Outbound, quantity, record);
            encode_vector(amounts, record);
        });
    }
}

/// Debits each amount, limited to its cell's balance. Returns the sum and the non-zero count.
fn debit_cells(
    column: &mut [u64],
    cells: &[u32],
    amounts: &[u64],
    debited_amounts: &mut [u64],
) -> (u128, u32) {
    let (mut total, mut transfer_count) = (0, 0);
    if amounts.iter().fold(0, |bits, amount| bits | amount) == 0 {
        debited_amounts.fill(0);
        return (total, transfer_count);
    }
    // Skipping the zeros would cost more in mispredicted branches than it saves.
    for ((&cell, &amount), debited_amount) in cells.iter().zip(amounts).zip(debited_amounts) {
        let balance = &mut column[cell as usize];
        *debited_amount = amount.min(*balance);
        *balance -= *debited_amount;
        total += u128::from(*debited_amount);
        transfer_count += u32::from(*debited_amount != 0);
    }
    (total, transfer_count)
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
