//! The writes that a leader logs for a command, and that every replica applies without deciding.
//!
//! Invariant: the leader changes its own state through the same effects, so it cannot diverge from
//! its replicas. A refused effect changes nothing. The effects of one entry conserve every quantity.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::accounts::check_limit;
use super::{RegionState, Undo};
use crate::codec::{FORMAT_VERSION, mix_bits};
use crate::fields::FieldStore;
use crate::limits::MAX_REASON_COUNT;
use crate::record::Sign;
use crate::{AccountId, Location, QuantityId, Refusal, RegionId, StateEntry};

#[derive(Serialize, Deserialize)]
pub(crate) enum Effect {
    Balance {
        location: Location,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    },
    /// Counts a source (`Sign::Credit`) or a sink.
    ReasonTotal {
        reason: String,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    },
    CreateAccount(AccountId),
    /// A replica takes `value` from the logged operation, so that a record holds it only once.
    PutEntry {
        account: Option<AccountId>,
        key: String,
        version: u64,
        operation_index: u16,
        #[serde(skip)]
        value: Bytes,
    },
    SetEntry {
        account: Option<AccountId>,
        key: String,
        entry: Option<StateEntry>,
    },
    /// Moves the account into a parcel on the link to a neighbor.
    SendParcel {
        account: AccountId,
        to_region: RegionId,
    },
}

/// A linear hash of the units that effects have added and removed. It is zero if they balance.
#[derive(Default)]
pub(super) struct Imbalance(pub u64);

impl Imbalance {
    #[inline]
    pub fn add_units(&mut self, quantity: QuantityId, sign: Sign, amount: u64) {
        let weight = mix_bits(quantity.0.into()) | 1;
        self.0 = sign.apply(self.0, amount.wrapping_mul(weight)).0;
    }
}

impl RegionState {
    /// Applies `effect`. A leader passes its `live_fields`, against which cell writes are checked. A
    /// replica writes logged cells unchecked, and relies on the next checkpoint's balance check.
    #[inline(always)]
    pub(super) fn apply_effect(
        &mut self,
        effect: Effect,
        live_fields: Option<&mut FieldStore>,
        imbalance: &mut Imbalance,
    ) -> Result<Undo, Refusal> {
        Ok(match effect {
            Effect::Balance {
                location,
                quantity,
                sign,
                amount,
            } => {
                imbalance.add_units(quantity, sign, amount);
                let column = self.check_quantity(quantity)?;
                match location {
                    Location::Cell(cell) => {
                        self.write_cell(live_fields, column, cell, sign, amount)?
                    }
                    Location::Account(account) => {
                        self.write_balance(account, quantity, sign, amount)?
                    }
                }
            }
            Effect::ReasonTotal {
                reason,
                quantity,
                sign,
                amount,
            } => {
                imbalance.add_units(quantity, sign.invert(), amount);
                self.check_quantity(quantity)?;
                self.add_reason_total(&reason, quantity, sign, amount.into());
                Undo::ReasonTotal {
                    reason,
                    quantity,
                    sign,
                    amount: amount.into(),
                }
            }
            Effect::CreateAccount(account) => self.create_account(account)?,
            Effect::PutEntry {
                account,
                key,
                version,
                value,
                ..
            } => {
                // The copy keeps the entry from pinning the buffer of a whole request.
                let value = Bytes::copy_from_slice(&value);
                self.write_entry(account, key, Some(StateEntry { version, value }))?
            }
            Effect::SetEntry {
                account,
                key,
                entry,
            } => self.write_entry(account, key, entry)?,
            Effect::SendParcel { account, to_region } => Undo::Carry {
                link: self.send_parcel(account, to_region, FORMAT_VERSION)?,
            },
        })
    }

    pub(super) fn check_quantity(&self, quantity: QuantityId) -> Result<usize, Refusal> {
        match usize::from(quantity.0) {
            index if index < self.quantities.len() => Ok(index),
            _ => Err(Refusal::UnknownQuantity { quantity }),
        }
    }

    #[inline]
    fn write_cell(
        &mut self,
        live_fields: Option<&mut FieldStore>,
        quantity: usize,
        cell: u32,
        sign: Sign,
        amount: u64,
    ) -> Result<Undo, Refusal> {
        self.check_cell(cell)?;
        match live_fields {
            Some(fields) => {
                (fields.get_field_mut(quantity)).check_write(cell, sign, amount)?;
                fields.write_cell(quantity, cell, sign, amount);
            }
            None => self.fields.write_cell(quantity, cell, sign, amount),
        }
        Ok(Undo::Cell {
            quantity,
            cell,
            sign,
            amount,
        })
    }

    pub(crate) fn check_cell(&self, cell: u32) -> Result<usize, Refusal> {
        let cell_count = self.cell_count;
        if cell < cell_count {
            Ok(cell as usize)
        } else {
            Err(Refusal::UnknownCell { cell, cell_count })
        }
    }

    pub(crate) fn check_reason_count(&self, reason: &str) -> Result<(), Refusal> {
        if self.reasons.contains_key(reason) {
            return Ok(());
        }
        check_limit("the reason count", self.reasons.len() + 1, MAX_REASON_COUNT)
    }
}
