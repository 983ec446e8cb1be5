//! Turns a command's operations into effects.
//!
//! Invariant: only the leader executes a command. Records of format 1 have no effects, so a replica
//! derives those from the logged operations.

use std::collections::BTreeMap;

use super::accounts::{check_limit, measure_entry, measure_state};
use super::effect::{Effect, Imbalance};
use super::{RegionState, Undo};
use crate::codec::write_value;
use crate::fields::FieldStore;
use crate::limits::{MAX_ACCOUNT_STATE_BYTES, MAX_COMMAND_STATE_BYTES, MAX_REGION_STATE_BYTES};
use crate::record::Sign;
use crate::{AccountId, Location, Operation, OperationOutput, QuantityId, Refusal};

/// The IDs that a leader may create, each with the tick until whose end it is reserved, if it is.
pub(crate) type Claims = BTreeMap<AccountId, Option<u64>>;

/// What only a leader's execution has.
pub(crate) struct LeaderParts<'a> {
    pub fields: &'a mut FieldStore,
    pub undo_log: &'a mut Vec<Undo>,
    /// Receives the encoding of each effect.
    pub effects: &'a mut Vec<u8>,
    pub claims: &'a Claims,
}

/// The context in which operations run.
pub(crate) struct Execution<'a> {
    state: &'a mut RegionState,
    /// `None` for a record of format 1.
    leader: Option<LeaderParts<'a>>,
}

impl<'a> Execution<'a> {
    pub fn new(state: &'a mut RegionState, leader: Option<LeaderParts<'a>>) -> Self {
        Self { state, leader }
    }

    /// Returns the outputs, or the index of the refused operation. The caller reverts earlier ones.
    pub fn execute_operations(
        &mut self,
        operations: &[Operation],
    ) -> Result<Vec<OperationOutput>, (u16, Refusal)> {
        let mut outputs = Vec::new();
        let mut read_bytes = 0;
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
                self.write_balance(from, quantity, Sign::Debit, amount)?;
                self.write_balance(to, quantity, Sign::Credit, amount)?;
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
            Operation::Carry { account, to_region } if self.leader.is_none() => {
                self.state.send_parcel(account, to_region, 1)?;
            }
            Operation::Carry { account, to_region } => {
                self.emit_effect(Effect::SendParcel { account, to_region })?
            }
            Operation::RequireAccount { account } => {
                self.state.require_account(account)?;
            }
            Operation::Get {
                account,
                ref key,
                expected_version,
            } => {
                let entry = self
                    .state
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
                let version = self.state.state_version.saturating_add(1);
                self.emit_effect(Effect::PutEntry {
                    account,
                    key: key.clone(),
                    version,
                    operation_index,
                    value: value.clone(),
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
                self.state.read_entry(account, key, expected_version)?;
                self.emit_effect(Effect::SetEntry {
                    account,
                    key: key.clone(),
                    entry: None,
                })?;
            }
        }
        Ok(None)
    }

    /// Applies and logs `effect`. After a refusal, the caller discards all logged effects.
    #[inline(always)]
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

    fn write_balance(
        &mut self,
        location: Location,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    ) -> Result<(), Refusal> {
        if let (Location::Account(account), Sign::Credit) = (location, sign) {
            self.state.check_quantity(quantity)?;
            self.create_missing_account(account)?;
        }
        self.emit_effect(Effect::Balance {
            location,
            quantity,
            sign,
            amount,
        })
    }

    fn write_with_reason(
        &mut self,
        location: Location,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
        reason: &str,
    ) -> Result<(), Refusal> {
        self.state.check_reason_count(reason)?;
        self.write_balance(location, quantity, sign, amount)?;
        self.emit_effect(Effect::ReasonTotal {
            reason: reason.to_owned(),
            quantity,
            sign,
            amount,
        })
    }

    fn create_missing_account(&mut self, account: AccountId) -> Result<(), Refusal> {
        let is_claimed = |leader: &LeaderParts| leader.claims.contains_key(&account);
        match self.state.require_account(account) {
            Err(Refusal::AccountNotFound { .. }) if self.leader.as_ref().is_none_or(is_claimed) => {
                self.emit_effect(Effect::CreateAccount(account))
            }
            result => result.map(drop),
        }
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
        let previous = self.state.read_entry(account, key, expected_version)?;
        let previous_bytes = previous.map_or(0, |entry| measure_entry(key, &entry.value));
        let added_bytes = measure_entry(key, value).saturating_sub(previous_bytes);
        if added_bytes > 0 {
            let region_bytes = self.state.state_bytes + added_bytes;
            check_limit(
                "the region's state bytes",
                region_bytes,
                MAX_REGION_STATE_BYTES,
            )?;
            if let Some(account_id) = account {
                let account_bytes =
                    measure_state(&self.state.accounts[&account_id].state) + added_bytes;
                check_limit(
                    "the account's state bytes",
                    account_bytes,
                    MAX_ACCOUNT_STATE_BYTES,
                )?;
            }
        }
        Ok(())
    }
}
