//! Turns a command's operations into effects.
//!
//! Invariant: only the leader executes a command. Records of format 1 have no effects, so a replica
//! derives those from the logged operations.

mod messages;
mod trades;

use std::collections::BTreeMap;

use super::account_history::ChangeCause;
use super::accounts::{RESIDENT_BYTES_PARAMETER, check_limit};
use super::deliveries::{Delivery, Payload};
use super::effect::{BalanceWrite, Effect, Imbalance};
use super::offers::OfferKey;
use super::sizes::{measure_entry, measure_parcel};
use super::{DeliveryBatch, HistoryId, RegionState, Undo};
use crate::codec::write_value;
use crate::fields::FieldStore;
use crate::limits::{
    MAX_ACCOUNT_STATE_BYTES, MAX_COMMAND_STATE_BYTES, MAX_PARCEL_BYTES, MAX_REGION_STATE_BYTES,
    MAX_RESIDENT_STATE_BYTES,
};
use crate::sign::Sign;
use crate::{
    AccountId, HistoryCause, Location, Notice, NoticeKind, Operation, OperationOutput, QuantityId,
    Refusal, RegionId, StateEntry,
};

/// What a leader has learned about the world outside its region. None of it is logged.
#[derive(Default)]
pub(crate) struct RegistryFacts {
    /// The IDs that it may create, each with the tick until whose end it is reserved, if it is.
    pub claims: BTreeMap<AccountId, Option<u64>>,
    /// The ID from which the search for used claims continues.
    pub claim_cursor: u64,
    /// It increases whenever claims are removed.
    pub revocation_count: u64,
    /// The least state version with which it may create them.
    pub min_creation_version: u64,
    /// By missing account, its region, or `None` if it does not exist.
    pub locations: BTreeMap<AccountId, Option<RegionId>>,
    /// The pointer version of the committed state when the current command arrived.
    pub committed_pointer_version: u64,
    pub regions: std::sync::Arc<crate::world::RegionSet>,
    /// By region that has called itself full, the refusal of carries into it, and its end as a Unix time.
    pub full_regions: BTreeMap<RegionId, (Refusal, u64)>,
}

/// What only a leader's execution has.
pub(crate) struct LeaderParts<'a> {
    pub fields: &'a mut FieldStore,
    pub undo_log: &'a mut Vec<Undo>,
    /// Receives the encoding of each effect.
    pub effects: &'a mut Vec<u8>,
    pub registry_facts: &'a RegistryFacts,
    /// Receives the addressee of each message that is held.
    pub unrouted_accounts: &'a mut Vec<AccountId>,
    /// The history of the deliveries that this leader creates.
    pub history_id: HistoryId,
    pub unix_time_ms: u64,
    /// The earliest time that may be correct.
    pub earliest_time_ms: u64,
}

/// The context in which operations run.
pub(crate) struct Execution<'a> {
    state: &'a mut RegionState,
    /// `None` for a record of format 1.
    leader: Option<LeaderParts<'a>>,
    initial_state_version: u64,
    pub carried_bytes: usize,
    /// The memo of the command, if the region records its history.
    memo: Option<String>,
}

impl<'a> Execution<'a> {
    pub fn new(state: &'a mut RegionState, leader: Option<LeaderParts<'a>>) -> Self {
        Self {
            initial_state_version: state.accounts.state_version,
            carried_bytes: 0,
            memo: None,
            state,
            leader,
        }
    }

    /// Returns the outputs, or the index of the refused operation. The caller reverts earlier ones.
    pub fn execute_operations(
        &mut self,
        operations: &[Operation],
    ) -> Result<Vec<OperationOutput>, (u16, Refusal)> {
        let mut outputs = Vec::new();
        let mut read_bytes = 0;
        if let Some(memo) = crate::command::find_memo(operations)
            && self.state.is_recording_history()
        {
            self.memo = Some(memo.to_owned());
            self.describe_effects(|| Effect::Memo(memo.to_owned()));
        }
        for (operation_index, operation) in (0..=u16::MAX).zip(operations) {
            let add_index = |refusal| (operation_index, refusal);
            let output = self
                .execute_operation(operation_index, operation)
                .map_err(add_index)?;
            if let Some(OperationOutput::Read {
                entry: Some(entry), ..
            }) = &output
            {
                read_bytes += entry.value.len();
                check_limit(
                    "the bytes read by the command",
                    read_bytes,
                    MAX_COMMAND_STATE_BYTES,
                )
                .map_err(add_index)?;
            }
            outputs.extend(output);
        }
        Ok(outputs)
    }

    fn execute_operation(
        &mut self,
        operation_index: u16,
        operation: &Operation,
    ) -> Result<Option<OperationOutput>, Refusal> {
        match *operation {
            Operation::Move {
                from,
                to,
                quantity,
                amount,
            } => {
                for (location, other, sign) in [(from, to, Sign::Debit), (to, from, Sign::Credit)] {
                    let build_cause = || ChangeCause {
                        counterparty: other.into(),
                        ..ChangeCause::default()
                    };
                    self.write_balance(location, (quantity, sign, amount), build_cause)?;
                }
            }
            Operation::Source {
                to,
                quantity,
                amount,
                ref reason,
            } => {
                self.write_with_reason(to, quantity, Sign::Credit, amount, reason)?;
            }
            Operation::Sink {
                from,
                quantity,
                amount,
                ref reason,
            } => {
                self.write_with_reason(from, quantity, Sign::Debit, amount, reason)?;
            }
            Operation::Carry { account, to_region } => self.carry_account(account, to_region)?,
            Operation::CloseAccount { account } => {
                self.emit_effect(Effect::CloseAccount(account))?
            }
            Operation::Transfer {
                account,
                to_account,
                ref assets,
            } => self.transfer_assets(account, to_account, assets)?,
            Operation::Offer {
                account,
                offer,
                to_account,
                ref terms,
            } => self.make_offer(account, offer, to_account, terms)?,
            Operation::AcceptOffer {
                account,
                from_account,
                offer,
                ref terms,
            } => {
                let key = OfferKey {
                    account,
                    from_account,
                    offer,
                };
                self.accept_offer(key, terms)?
            }
            Operation::AcceptOfferWithoutTerms { .. } => return Err(Refusal::OfferTermsMissing),
            Operation::CancelOffer { account, offer } => self.cancel_offer(account, offer)?,
            // No valid command has one.
            Operation::Notice(_) => {}
            Operation::Memo(_) => {}
            Operation::RequireAccount { account } => {
                self.state.accounts.require_account(account)?;
            }
            Operation::Get {
                account,
                ref key,
                expected_version,
            } => {
                let entry = self
                    .state
                    .accounts
                    .read_entry(account, key, expected_version)?
                    .cloned();
                return Ok(Some(OperationOutput::Read {
                    operation_index,
                    entry,
                }));
            }
            Operation::Put {
                account,
                ref key,
                ref value,
                expected_version,
            } => {
                self.prepare_put(account, key, value, expected_version)?;
                let version = self.state.accounts.state_version.saturating_add(1);
                let (key, value) = (key.clone(), value.clone());
                self.emit_effect(match account {
                    Some(account) => Effect::PutAccountEntry {
                        state_bytes: self.measure_written_state(account, &key, Some(&value))?,
                        account,
                        key,
                        version,
                        operation_index,
                        value,
                    },
                    None => Effect::PutEntry {
                        account,
                        key,
                        version,
                        operation_index,
                        value,
                    },
                })?;
                return Ok(Some(OperationOutput::Written {
                    operation_index,
                    version,
                }));
            }
            Operation::Delete {
                account,
                ref key,
                expected_version,
            } => {
                self.state
                    .accounts
                    .read_entry(account, key, expected_version)?;
                match account {
                    Some(account) => self.set_account_entry(account, key.clone(), None)?,
                    None => self.emit_effect(Effect::SetEntry {
                        account,
                        key: key.clone(),
                        entry: None,
                    })?,
                }
            }
        }
        Ok(None)
    }

    /// Applies and logs `effect`. After a refusal, the caller discards all logged effects.
    #[inline]
    fn emit_effect(&mut self, effect: Effect) -> Result<(), Refusal> {
        let imbalance = &mut Imbalance::default();
        let Some(leader) = &mut self.leader else {
            return self.state.apply_effect(effect, None, imbalance).map(drop);
        };
        write_value(&effect, leader.effects);
        let undo = (self.state).apply_effect(effect, Some(leader.fields), imbalance)?;
        leader.undo_log.push(undo);
        Ok(())
    }

    /// Logs an effect that only describes the next ones, if the region records its history.
    #[inline]
    fn describe_effects(&mut self, build_effect: impl FnOnce() -> Effect) {
        if self.state.is_recording_history()
            && let Some(leader) = &mut self.leader
        {
            write_value(&build_effect(), leader.effects);
        }
    }

    fn measure_written_state(
        &self,
        account: AccountId,
        key: &str,
        value: Option<&[u8]>,
    ) -> Result<u32, Refusal> {
        let byte_count = (self.state.accounts).measure_written_state(account, key, value)?;
        check_limit("the account's state bytes", byte_count, u32::MAX as usize)?;
        Ok(byte_count as u32)
    }

    fn set_account_entry(
        &mut self,
        account: AccountId,
        key: String,
        entry: Option<StateEntry>,
    ) -> Result<(), Refusal> {
        let value = entry.as_ref().map(|entry| &entry.value[..]);
        self.emit_effect(Effect::SetAccountEntry {
            state_bytes: self.measure_written_state(account, &key, value)?,
            account,
            key,
            entry,
        })
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.leader.as_ref().map_or(0, |leader| leader.unix_time_ms)
    }

    fn get_earliest_time_ms(&self) -> u64 {
        (self.leader.as_ref()).map_or(0, |leader| leader.earliest_time_ms)
    }

    fn emit_notice(&mut self, notice: Notice) -> Result<(), Refusal> {
        self.emit_effect(Effect::Notice(self.get_unix_time_ms(), notice.into()))
    }

    /// Logs the leader's history ID before its first delivery.
    fn begin_history(&mut self) -> Result<(), Refusal> {
        match self.leader.as_ref().map(|leader| leader.history_id) {
            Some(id) if id != self.state.deliveries.get_history_id() => {
                self.emit_effect(Effect::SetHistoryId(id))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether this execution has created a delivery to `to_region`.
    fn has_sent_to(&self, to_region: RegionId) -> bool {
        let mut deliveries =
            (self.state.deliveries).list_queue(self.state.get_stream_to(to_region));
        (deliveries.next_back())
            .is_some_and(|delivery| delivery.id.sequence > self.initial_state_version)
    }

    fn carry_account(&mut self, account: AccountId, to_region: RegionId) -> Result<(), Refusal> {
        let Some(leader) = &self.leader else {
            return self.state.send_parcel(account, to_region, 1).map(drop);
        };
        let is_first = self.carried_bytes == 0;
        self.carried_bytes += measure_parcel(self.state.accounts.require_account(account)?);
        if !is_first {
            check_limit(
                "the bytes carried by the command",
                self.carried_bytes,
                MAX_PARCEL_BYTES,
            )?;
        }
        if let Some((refusal, end_time_ms)) = leader.registry_facts.full_regions.get(&to_region)
            && leader.unix_time_ms < *end_time_ms
        {
            return Err(refusal.clone());
        }
        if to_region == self.state.id || self.state.find_link(to_region).is_some() {
            return self.emit_effect(Effect::SendParcel { account, to_region });
        }
        if !leader.registry_facts.regions.contains(to_region) {
            return Err(Refusal::UnknownRegion { to_region });
        }
        self.deliver_account(account, to_region)
    }

    /// Sends `account` as a delivery.
    pub fn deliver_account(
        &mut self,
        account: AccountId,
        to_region: RegionId,
    ) -> Result<(), Refusal> {
        self.begin_history()?;
        self.emit_effect(Effect::SendAccount {
            account,
            to_region,
            is_continuation: self.has_sent_to(to_region),
        })
    }

    pub fn receive_deliveries(
        &mut self,
        batch: &DeliveryBatch,
        deliveries: &[Delivery],
    ) -> Result<(), Refusal> {
        for delivery in deliveries {
            self.emit_effect(Effect::ReceiveHistoryDelivery {
                stream: batch.stream,
                history_id: batch.history_id,
                state_version: batch.state_version,
                delivery: delivery.clone().into(),
            })?;
            if let Payload::Account(account, _) = delivery.payload {
                self.emit_notice(Notice::new(NoticeKind::AccountArrived, account))?;
            }
        }
        Ok(())
    }

    fn write_balance(
        &mut self,
        location: Location,
        (quantity, sign, amount): (QuantityId, Sign, u64),
        build_cause: impl FnOnce() -> ChangeCause,
    ) -> Result<(), Refusal> {
        if let Location::Account(_) = location {
            self.describe_effects(|| Effect::Cause(build_cause()));
        }
        let write = BalanceWrite {
            location,
            quantity,
            sign,
            amount,
        };
        match (self.emit_balance_write(write), sign) {
            (
                Err(Refusal::AccountNotFound { account } | Refusal::AccountMoved { account, .. }),
                Sign::Credit,
            ) => {
                self.create_missing_account(account)?;
                self.emit_balance_write(write)
            }
            (result, _) => result,
        }
    }

    /// Like [`emit_effect`](Self::emit_effect), but logs nothing after a refusal.
    #[inline(always)]
    fn emit_balance_write(&mut self, write: BalanceWrite) -> Result<(), Refusal> {
        let imbalance = &mut Imbalance::default();
        let Some(leader) = &mut self.leader else {
            return self.state.write_balance(write, None, imbalance).map(drop);
        };
        let undo = (self.state).write_balance(write, Some(leader.fields), imbalance)?;
        leader.undo_log.push(undo);
        write.write_effect(leader.effects);
        Ok(())
    }

    fn write_with_reason(
        &mut self,
        location: Location,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
        reason: &str,
    ) -> Result<(), Refusal> {
        self.state.reasons.check_capacity(reason)?;
        let cause = match sign {
            Sign::Credit => HistoryCause::Source,
            Sign::Debit => HistoryCause::Sink,
        };
        self.write_balance(location, (quantity, sign, amount), || ChangeCause {
            reason: reason.to_owned(),
            cause,
            ..ChangeCause::default()
        })?;
        self.emit_effect(Effect::ReasonTotal {
            reason: reason.to_owned(),
            quantity,
            sign,
            amount,
        })
    }

    fn create_missing_account(&mut self, account: AccountId) -> Result<(), Refusal> {
        let Err(refusal) = self.state.accounts.require_account(account) else {
            return Ok(());
        };
        let facts = self.leader.as_ref().map(|leader| leader.registry_facts);
        if self.state.accounts.departures.contains_key(&account)
            || facts.is_some_and(|facts| !facts.claims.contains_key(&account))
        {
            return Err(refusal);
        }
        let min_version = facts.map_or(0, |facts| facts.min_creation_version);
        self.emit_effect(Effect::CreateAccount {
            account,
            min_version,
        })
    }

    /// Creates `account` if necessary, and checks that the entry `key` may take `value`.
    fn prepare_put(
        &mut self,
        account: Option<AccountId>,
        key: &str,
        value: &[u8],
        expected_version: Option<u64>,
    ) -> Result<(), Refusal> {
        if let Some(account_id) = account {
            self.create_missing_account(account_id)?;
        }
        let previous = self
            .state
            .accounts
            .read_entry(account, key, expected_version)?;
        let previous_bytes = previous.map_or(0, |entry| measure_entry(key, &entry.value));
        let added_bytes = measure_entry(key, value).saturating_sub(previous_bytes);
        self.check_state_bytes(account, added_bytes)
    }

    /// Checks that the state of the region, and of `account`, may grow by `added_bytes`.
    fn check_state_bytes(
        &self,
        account: Option<AccountId>,
        added_bytes: usize,
    ) -> Result<(), Refusal> {
        if added_bytes > 0 {
            let region_bytes = self.state.accounts.get_state_bytes() + added_bytes;
            check_limit(
                "the region's state bytes",
                region_bytes,
                MAX_REGION_STATE_BYTES,
            )?;
            if let Some(account_id) = account {
                let account_bytes =
                    self.state.accounts.get_account_size(account_id).entry_bytes + added_bytes;
                check_limit(
                    "the account's state bytes",
                    account_bytes,
                    MAX_ACCOUNT_STATE_BYTES,
                )?;
            } else {
                let resident_bytes = self.state.accounts.get_resident_bytes() + added_bytes;
                check_limit(
                    RESIDENT_BYTES_PARAMETER,
                    resident_bytes,
                    MAX_RESIDENT_STATE_BYTES,
                )?;
            }
        }
        Ok(())
    }
}
