//! Reversal of uncommitted writes in a leader's speculative state.
//!
//! Invariant: cell, counter and sequence changes are wrapping additions, which commute. Bulk writes
//! are therefore reverted from their record entries, in any order, and need no undo log. Writes
//! that replace a value leave an [`Undo`], and those are reverted newest first.

use super::RegionState;
use super::keys::KeyUndo;
use super::link::adjust_total;
use super::parcel::ArrivalUndo;
use crate::codec::{Reader, Update};
use crate::record::{Entry, LaneWrite, ReasonWrite, Sign};
use crate::{AccountId, QuantityId, StateEntry};

/// One write to revert. Fields hold the write's amount, or the value that it replaced.
pub(crate) enum Undo {
    Cell {
        quantity: usize,
        cell: usize,
        sign: Sign,
        amount: u64,
    },
    ReasonTotal {
        reason: String,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    },
    Balance {
        account_id: AccountId,
        quantity: QuantityId,
        balance: u64,
    },
    AccountCreation(AccountId),
    StateEntry {
        account: Option<AccountId>,
        key: String,
        entry: Option<StateEntry>,
        state_version: u64,
    },
    Carry {
        link: usize,
    },
    Arrival(Box<ArrivalUndo>),
    Command(KeyUndo),
    Bounds {
        link: usize,
        quantity: usize,
        bound: u64,
        bound_at_send: u64,
    },
}

impl RegionState {
    /// Returns the [`Undo`] that restores the current bounds of `quantity` on `link`.
    pub(crate) fn save_bounds(&self, link: usize, quantity: usize) -> Undo {
        let bound = self.links[link].bounds[quantity];
        Undo::Bounds {
            link,
            quantity,
            bound,
            bound_at_send: self.links[link].bounds_at_send[quantity],
        }
    }

    pub(crate) fn revert_write(&mut self, undo: Undo, live_columns: &mut [Vec<u64>]) {
        match undo {
            Undo::Cell {
                quantity,
                cell,
                sign,
                amount,
            } => {
                let balance = &mut live_columns[quantity][cell];
                *balance = sign.invert().apply(*balance, amount).0;
                self.columns
                    .write_cell(quantity, cell, sign.invert(), amount);
            }
            Undo::ReasonTotal {
                reason,
                quantity,
                sign,
                amount,
            } => {
                self.add_reason_total(&reason, quantity, sign, u128::from(amount).wrapping_neg());
            }
            Undo::Balance {
                account_id,
                quantity,
                balance,
            } => {
                self.set_account_balance(account_id, quantity, balance);
            }
            Undo::AccountCreation(account_id) => drop(self.accounts.remove(&account_id)),
            Undo::StateEntry {
                account,
                key,
                entry,
                state_version,
            } => {
                self.replace_entry(account, &key, entry);
                self.state_version = state_version;
            }
            Undo::Carry { link } => self.revert_carry(link),
            Undo::Arrival(undo) => self.revert_arrival(*undo),
            Undo::Command(undo) => {
                self.keys.revert_insertion(undo);
                self.command_count -= 1;
            }
            Undo::Bounds {
                link,
                quantity,
                bound,
                bound_at_send,
            } => {
                self.links[link].bounds[quantity] = bound;
                self.links[link].bounds_at_send[quantity] = bound_at_send;
            }
        }
    }

    /// Reverts the bulk writes among `entries`, which the leader has applied.
    pub(crate) fn revert_entries(&mut self, entries: &[u8], live_columns: &mut [Vec<u64>]) {
        let mut reader = Reader::new(entries);
        while !reader.is_empty() {
            match Entry::read(&mut reader, self).expect("the leader encoded these entries") {
                Entry::Lanes(write) => self.revert_lanes(write, &mut live_columns[write.quantity]),
                Entry::Reason(write) => {
                    self.revert_reason(write, &mut live_columns[write.quantity])
                }
                Entry::Advance {
                    link,
                    direction,
                    step,
                } => {
                    self.advance_sequence(link, direction, step.wrapping_neg());
                }
                Entry::Tick => self.tick -= 1,
                Entry::Command { .. } | Entry::Event(_) => {}
                Entry::Acknowledge { .. } | Entry::Checkpoint { .. } => {
                    unreachable!("acknowledgements and checkpoints never follow a savepoint")
                }
            }
        }
    }

    fn revert_lanes(&mut self, write: LaneWrite, live_column: &mut [u64]) {
        let LaneWrite {
            link,
            direction,
            quantity,
            amounts,
        } = write;
        let sign = direction.get_sign().invert();
        let link = &mut self.links[link];
        for (&cell, amount) in link.local_cells.iter().zip(amounts.to_vec()) {
            live_column[cell as usize] = sign.apply(live_column[cell as usize], amount).0;
        }
        let lane_range = link.get_lane_range(quantity);
        let counters = &mut link.get_end_mut(direction).counters;
        let totals = amounts.update_targets(Update::Subtract, &mut counters.lanes[lane_range]);
        adjust_total(&mut counters.lane_totals[quantity], Sign::Debit, totals.sum);
    }

    fn revert_reason(&mut self, write: ReasonWrite, live_column: &mut [u64]) {
        let ReasonWrite {
            sign,
            quantity,
            reason,
            first_cell,
            amounts,
        } = write;
        for (balance, amount) in live_column[first_cell..].iter_mut().zip(amounts.to_vec()) {
            *balance = sign.invert().apply(*balance, amount).0;
        }
        let total = self
            .columns
            .write_cells(quantity, first_cell, sign.invert(), amounts);
        self.add_reason_total(
            reason,
            QuantityId(quantity as u16),
            sign,
            total.wrapping_neg(),
        );
    }
}
