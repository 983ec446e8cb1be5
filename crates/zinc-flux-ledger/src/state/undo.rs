//! Reversal of uncommitted writes in a leader's speculative state.
//!
//! Invariant: cell, counter and sequence changes are wrapping additions, which commute. Transfers
//! are therefore reverted from their record entries, in any order, and need no undo log. Writes
//! that replace a value leave an [`Undo`], and those are reverted newest first.

use super::RegionState;
use super::keys::KeyUndo;

use crate::codec::{Reader, for_each_section_vector};
use crate::fields::FieldStore;
use crate::record::Entry;
use crate::sign::Sign;
use crate::{Account, AccountId, AccountPointer, QuantityId, RegionId, StateEntry};

/// One write to revert. Fields hold the write's amount, or the value that it replaced.
pub(crate) enum Undo {
    Cell {
        quantity: usize,
        cell: u32,
        sign: Sign,
        amount: u64,
    },
    ReasonTotal {
        reason: String,
        quantity: QuantityId,
        sign: Sign,
        amount: u128,
    },
    Balance {
        account_id: AccountId,
        quantity: QuantityId,
        balance: u64,
    },
    Account {
        id: AccountId,
        account: Option<Box<Account>>,
        departure: Option<AccountPointer>,
        state_version: u64,
    },
    StateEntry {
        account: Option<AccountId>,
        key: String,
        entry: Option<StateEntry>,
        state_version: u64,
    },
    Delivery {
        to_region: RegionId,
        state_version: u64,
    },
    /// A rare write, whose reversal is written beside it.
    Closure(Box<dyn FnOnce(&mut RegionState) + Send + Sync>),
    /// Two writes, oldest first.
    Pair(Box<[Undo; 2]>),
    Command(KeyUndo),
    Bounds {
        link: usize,
        quantity: usize,
        bound: u64,
        bound_at_send: u64,
    },
}

impl Undo {
    pub(super) fn from_closure(
        revert: impl FnOnce(&mut RegionState) + Send + Sync + 'static,
    ) -> Self {
        Self::Closure(Box::new(revert))
    }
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

    pub(crate) fn revert_write(&mut self, undo: Undo, fields: &mut FieldStore) {
        match undo {
            Undo::Cell {
                quantity,
                cell,
                sign,
                amount,
            } => fields.write_cell(quantity, cell, sign.invert(), amount),
            Undo::ReasonTotal {
                reason,
                quantity,
                sign,
                amount,
            } => {
                self.reasons
                    .add_total(&reason, quantity, sign, amount.wrapping_neg());
            }
            Undo::Balance {
                account_id,
                quantity,
                balance,
            } => {
                self.accounts.restore_balance(account_id, quantity, balance);
            }
            Undo::Account {
                id,
                account,
                departure,
                state_version,
            } => {
                self.accounts
                    .move_account(id, account.map(|account| *account), departure);
                self.accounts.state_version = state_version;
            }
            Undo::StateEntry {
                account,
                key,
                entry,
                state_version,
            } => {
                (self.accounts.write_entry(account, key, entry))
                    .expect("later writes are reverted");
                self.accounts.state_version = state_version;
            }
            Undo::Delivery {
                to_region,
                state_version,
            } => {
                self.deliveries.pop_delivery(self.get_stream_to(to_region));
                self.accounts.state_version = state_version;
            }
            Undo::Closure(revert) => revert(self),
            Undo::Pair(pair) => {
                let [first, second] = *pair;
                self.revert_write(second, fields);
                self.revert_write(first, fields);
            }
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

    /// Reverts the transfers and the additions to pools among `entries`, which the leader has applied.
    pub(crate) fn revert_entries(&mut self, entries: &[u8], fields: &mut FieldStore) {
        let mut reader = Reader::with_version(entries, self.format_version);
        while !reader.is_empty() {
            match Entry::read(&mut reader, self).expect("the leader encoded these entries") {
                Entry::Transfers {
                    link,
                    direction,
                    step,
                    section,
                } => {
                    let (link, sign) = (&mut self.links[link], direction.get_sign().invert());
                    link.advance_sequence(direction, step.wrapping_neg());
                    for_each_section_vector(section, link.get_pair_count(), |quantity, amounts| {
                        let field = fields.get_field_mut(quantity);
                        for (&cell, amount) in link.local_cells.iter().zip(amounts.to_vec()) {
                            field.write_transfer(cell, sign, amount);
                        }
                        link.revert_amounts(direction, quantity, amounts);
                    });
                }
                Entry::Tick => self.tick -= 1,
                Entry::DeferredReason {
                    sign,
                    quantity,
                    total,
                    is_rewindable: true,
                    ..
                } => (fields.get_field_mut(quantity)).add_to_pool(sign, total.wrapping_neg()),
                Entry::Reason(_)
                | Entry::DeferredReason { .. }
                | Entry::Command(_)
                | Entry::Effects(_)
                | Entry::Format1Command { .. }
                | Entry::Event(_) => {}
                Entry::Acknowledge { .. }
                | Entry::Checkpoint { .. }
                | Entry::Cover { .. }
                | Entry::PoolCancellation { .. }
                | Entry::Lanes { .. } => {
                    unreachable!("the leader writes no such entry after a savepoint")
                }
            }
        }
    }
}
