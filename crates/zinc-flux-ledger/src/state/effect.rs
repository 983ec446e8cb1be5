//! The writes that a leader logs for a command, and that every replica applies without deciding.
//!
//! Invariant: the leader changes its own state through the same effects, so it cannot diverge from
//! its replicas. A refused effect changes nothing. The effects of one entry conserve every quantity.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::account_history::ChangeCause;
use super::deliveries::{Delivery, Payload, StreamId};
use super::dispatch::PaymentRun;
use super::held_messages::MessageKey;
use super::message::Message;
use super::offers::OfferKey;
use super::{HistoryId, RegionState, Undo};
use crate::codec::{FORMAT_VERSION, mix_bits, write_value};
use crate::fields::FieldStore;
use crate::sign::Sign;
use crate::{
    AccountId, Assets, Location, MadeOffer, Notice, Offer, OfferId, QuantityId, Refusal, RegionId,
    StateEntry,
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BalanceWrite {
    pub location: Location,
    pub quantity: QuantityId,
    pub sign: Sign,
    pub amount: u64,
}

impl BalanceWrite {
    /// The encoded index of [`Effect::Balance`].
    const TAG: u8 = 0;

    /// Removes the first of the encoded `effects`, if it is a valid [`Effect::Balance`].
    #[inline]
    pub fn take_from(effects: &mut &[u8]) -> Option<Self> {
        let write;
        (write, *effects) = postcard::take_from_bytes(effects.strip_prefix(&[Self::TAG])?).ok()?;
        Some(write)
    }

    #[inline]
    pub fn write_effect(&self, effects: &mut Vec<u8>) {
        write_value(&(Self::TAG, self), effects);
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Effect {
    Balance(BalanceWrite),
    /// Counts a source (`Sign::Credit`) or a sink.
    ReasonTotal {
        reason: String,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    },
    /// Also raises the state version to `min_version`, above every record of a closed account.
    CreateAccount {
        account: AccountId,
        min_version: u64,
    },
    CloseAccount(AccountId),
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
    /// Moves the account into a delivery.
    SendAccount {
        account: AccountId,
        to_region: RegionId,
        is_continuation: bool,
    },
    SendMessage {
        to_region: RegionId,
        message: Box<Message>,
        is_continuation: bool,
    },
    /// Only in records from before histories had IDs.
    ReceiveDelivery(StreamId, Box<Delivery>),
    HoldMessage(Box<Message>),
    ReleaseMessage(MessageKey),
    SetOffer(OfferKey, Option<Box<Offer>>),
    /// Also raises the state version to the offer's nonce.
    SetMadeOffer(AccountId, OfferId, Option<MadeOffer>),
    /// Adds an entry with this Unix time to the feed.
    Notice(u64, Box<Notice>),
    /// This and the next two maintained the IDs of settled offers in format 3. They change nothing.
    RetainOfferId(AccountId, OfferId, u64),
    DropOfferIds(AccountId, usize, Option<OfferId>),
    EvictOfferIds(AccountId, usize),
    /// Later deliveries belong to this history.
    SetHistoryId(HistoryId),
    ReceiveHistoryDelivery {
        stream: StreamId,
        history_id: HistoryId,
        /// The sender's, when it built the batch.
        state_version: u64,
        delivery: Box<Delivery>,
    },
    ReceivePayments(PaymentRun),
    /// Like `PutEntry`. With the account's resulting `state_bytes`, no replica reads its entries.
    PutAccountEntry {
        account: AccountId,
        key: String,
        version: u64,
        operation_index: u16,
        state_bytes: u32,
        #[serde(skip)]
        value: Bytes,
    },
    /// Like `SetEntry`, with the account's resulting `state_bytes`.
    SetAccountEntry {
        account: AccountId,
        key: String,
        entry: Option<StateEntry>,
        state_bytes: u32,
    },
    /// This and the next one only describe the following effects for the history of accounts.
    Cause(ChangeCause),
    Memo(String),
}

/// A linear hash of the units that effects have added and removed. It is zero if they balance.
#[derive(Default)]
pub(super) struct Imbalance(pub u64);

impl Imbalance {
    fn add_assets(&mut self, sign: Sign, assets: &Assets) {
        for (quantity, amount) in assets.list_units() {
            self.add_units(quantity, sign, amount);
        }
    }

    #[inline]
    pub fn add_units(&mut self, quantity: QuantityId, sign: Sign, amount: u64) {
        let weight = mix_bits(quantity.0.into()) | 1;
        self.0 = sign.apply(self.0, amount.wrapping_mul(weight)).0;
    }
}

impl RegionState {
    /// A leader passes its `live_fields`, against which cell writes are checked. A replica writes
    /// logged cells unchecked, and relies on the next checkpoint's balance check.
    #[inline(always)]
    pub(super) fn write_balance(
        &mut self,
        write: BalanceWrite,
        live_fields: Option<&mut FieldStore>,
        imbalance: &mut Imbalance,
    ) -> Result<Undo, Refusal> {
        let BalanceWrite {
            location,
            quantity,
            sign,
            amount,
        } = write;
        imbalance.add_units(quantity, sign, amount);
        let column = self.check_quantity(quantity)?;
        match location {
            Location::Cell(cell) => self.write_cell(live_fields, column, cell, sign, amount),
            Location::Account(account) => {
                self.accounts.write_balance(account, quantity, sign, amount)
            }
        }
    }

    /// A leader passes its `live_fields`.
    pub(super) fn apply_effect(
        &mut self,
        effect: Effect,
        live_fields: Option<&mut FieldStore>,
        imbalance: &mut Imbalance,
    ) -> Result<Undo, Refusal> {
        Ok(match effect {
            Effect::Balance(write) => self.write_balance(write, live_fields, imbalance)?,
            Effect::ReasonTotal {
                reason,
                quantity,
                sign,
                amount,
            } => {
                imbalance.add_units(quantity, sign.invert(), amount);
                self.check_quantity(quantity)?;
                self.reasons
                    .add_total(&reason, quantity, sign, amount.into());
                Undo::ReasonTotal {
                    reason,
                    quantity,
                    sign,
                    amount: amount.into(),
                }
            }
            Effect::CreateAccount {
                account,
                min_version,
            } => self
                .accounts
                .create_account(account, min_version, self.id)?,
            Effect::CloseAccount(account) => self.accounts.close_account(account)?,
            Effect::PutEntry {
                account,
                key,
                version,
                value,
                ..
            } => {
                // The copy keeps the entry from pinning the buffer of a whole request.
                let value = Bytes::copy_from_slice(&value);
                self.accounts
                    .write_entry(account, key, Some(StateEntry { version, value }))?
            }
            Effect::SetEntry {
                account,
                key,
                entry,
            } => self.accounts.write_entry(account, key, entry)?,
            Effect::PutAccountEntry {
                account,
                key,
                version,
                state_bytes,
                value,
                ..
            } => {
                let value = Bytes::copy_from_slice(&value);
                let write = (key, Some(StateEntry { version, value }));
                (self.accounts).write_account_entry(account, write, state_bytes as usize)?
            }
            Effect::SetAccountEntry {
                account,
                key,
                entry,
                state_bytes,
            } => {
                (self.accounts).write_account_entry(account, (key, entry), state_bytes as usize)?
            }
            Effect::SendParcel { account, to_region } => {
                self.send_parcel(account, to_region, FORMAT_VERSION)?
            }
            Effect::SendAccount {
                account,
                to_region,
                is_continuation,
            } => self.send_account(account, to_region, is_continuation)?,
            Effect::SendMessage {
                to_region,
                message,
                is_continuation,
            } => {
                self.check_quantities(message.assets.list_units())?;
                imbalance.add_assets(Sign::Credit, &message.assets);
                self.send_payload(to_region, Payload::Message(*message), is_continuation)?
            }
            Effect::ReceiveDelivery(stream, delivery) => {
                let state_version = delivery.id.sequence;
                self.receive_delivery(stream, *delivery, state_version)?
            }
            Effect::ReceiveHistoryDelivery {
                stream,
                history_id,
                state_version,
                mut delivery,
            } => {
                delivery.history_id = history_id;
                self.receive_delivery(stream, *delivery, state_version)?
            }
            Effect::ReceivePayments(run) => {
                self.apply_payments(&run)?;
                Undo::from_closure(|_| unreachable!("a leader calls execute_payments instead"))
            }
            Effect::SetHistoryId(id) => self.deliveries.begin_history(id),
            Effect::HoldMessage(message) => {
                self.check_quantities(message.assets.list_units())?;
                imbalance.add_assets(Sign::Credit, &message.assets);
                self.hold_message(*message)
            }
            Effect::ReleaseMessage(key @ (account, _)) => {
                let message = (self.held_messages.remove(key))
                    .ok_or(Refusal::RecipientNotFound { account })?;
                imbalance.add_assets(Sign::Debit, &message.assets);
                Undo::from_closure(move |state| state.held_messages.insert(key, message))
            }
            Effect::SetOffer(key, offer) => {
                self.accounts.require_account(key.account)?;
                if let Some(offer) = &offer {
                    self.check_quantities(offer.give.list_units())?;
                    imbalance.add_assets(Sign::Credit, &offer.give);
                }
                let previous = (self.accounts.replace_offer(key, offer.map(|offer| *offer)))
                    .inspect(|offer| imbalance.add_assets(Sign::Debit, &offer.give));
                Undo::from_closure(move |state| drop(state.accounts.replace_offer(key, previous)))
            }
            Effect::SetMadeOffer(account, id, offer) => {
                self.accounts.write_made_offer(account, id, offer)?
            }
            Effect::RetainOfferId(..)
            | Effect::DropOfferIds(..)
            | Effect::EvictOfferIds(..)
            | Effect::Cause(_)
            | Effect::Memo(_) => Undo::from_closure(|_| {}),
            Effect::Notice(unix_time_ms, notice) => {
                self.command_count = self.command_count.wrapping_add(1);
                if live_fields.is_none() {
                    (self.feed).push_notice(self.command_count, unix_time_ms, self.tick, notice);
                }
                Undo::from_closure(|state| state.command_count -= 1)
            }
        })
    }

    pub(super) fn check_quantities(
        &self,
        mut units: impl Iterator<Item = (QuantityId, u64)>,
    ) -> Result<(), Refusal> {
        units.try_for_each(|(quantity, _)| self.check_quantity(quantity).map(drop))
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
            None => {
                let mode = self.quantities[quantity].checkpoint_mode;
                self.fields.write_cell((quantity, mode), cell, sign, amount);
            }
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
}
