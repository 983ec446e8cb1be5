//! Execution of a command's operations, on the leader and again on every replica.
//!
//! Invariant: only the leader decides. It validates cell writes against live values, so a replica
//! writes logged cells unchecked and relies on the next checkpoint's balance check.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{RegionState, Undo};
use crate::codec::FORMAT_VERSION;
use crate::fields::FieldStore;
use crate::limits::{
    MAX_ACCOUNT_COUNT, MAX_ACCOUNT_STATE_BYTES, MAX_BALANCE_COUNT, MAX_COMMAND_STATE_BYTES,
    MAX_REASON_COUNT, MAX_REGION_STATE_BYTES, STATE_ENTRY_OVERHEAD_BYTES,
};
use crate::record::Sign;
use crate::{
    Account, AccountId, ApplicationState, Location, Operation, OperationOutput, QuantityId,
    Refusal, RegionId, StateEntry,
};

/// Returns the bytes that `state` counts against the application state limits.
pub(super) fn measure_state(state: &ApplicationState) -> usize {
    state
        .iter()
        .map(|(key, entry)| measure_entry(key, &entry.value))
        .sum()
}

pub(super) fn measure_entry(key: &str, value: &[u8]) -> usize {
    STATE_ENTRY_OVERHEAD_BYTES + key.len() + value.len()
}

pub(super) fn check_limit(parameter: &str, size: usize, maximum: usize) -> Result<(), Refusal> {
    if size <= maximum {
        return Ok(());
    }
    Err(Refusal::LimitExceeded {
        parameter: parameter.to_owned(),
        size,
        maximum,
    })
}

impl Sign {
    /// Returns the new balance of `location`, or why the write is impossible.
    pub(crate) fn apply_checked(
        self,
        location: Location,
        quantity: QuantityId,
        balance: u64,
        amount: u64,
    ) -> Result<u64, Refusal> {
        match (self.apply(balance, amount), self) {
            ((new_balance, false), _) => Ok(new_balance),
            (_, Self::Credit) => Err(Refusal::BalanceOverflow {
                location,
                quantity,
                amount,
                balance,
            }),
            (_, Self::Debit) => Err(Refusal::InsufficientBalance {
                location,
                quantity,
                amount,
                balance,
            }),
        }
    }
}

impl Account {
    /// Returns the balance of `quantity`.
    pub fn get_balance(&self, quantity: QuantityId) -> u64 {
        self.balances.get(&quantity).copied().unwrap_or(0)
    }

    pub(super) fn set_balance(&mut self, quantity: QuantityId, balance: u64) {
        if balance == 0 {
            self.balances.remove(&quantity);
        } else {
            self.balances.insert(quantity, balance);
        }
    }
}

/// The IDs that a leader may create, each with the tick until whose end it is reserved, if it is.
pub(crate) type Claims = BTreeMap<AccountId, Option<u64>>;

/// The context in which operations run.
pub(crate) struct Execution<'a> {
    state: &'a mut RegionState,
    fields: Option<&'a mut FieldStore>,
    undo_log: Option<&'a mut Vec<Undo>>,
    /// A replica creates whatever its leader did.
    claims: Option<&'a Claims>,
    format_version: u8,
}

impl<'a> Execution<'a> {
    pub fn for_leader(
        state: &'a mut RegionState,
        fields: &'a mut FieldStore,
        undo_log: &'a mut Vec<Undo>,
        claims: &'a Claims,
    ) -> Self {
        Self {
            state,
            fields: Some(fields),
            undo_log: Some(undo_log),
            claims: Some(claims),
            format_version: FORMAT_VERSION,
        }
    }

    pub fn for_replica(state: &'a mut RegionState, format_version: u8) -> Self {
        Self {
            state,
            fields: None,
            undo_log: None,
            claims: None,
            format_version,
        }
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
            Operation::Carry { account, to_region } => self.carry_account(account, to_region)?,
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
                let version = self.put_entry(account, key, value, expected_version)?;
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
                self.write_entry(account, key, None);
            }
        }
        Ok(None)
    }

    fn record_undo(&mut self, build_undo: impl FnOnce() -> Undo) {
        if let Some(undo_log) = &mut self.undo_log {
            undo_log.push(build_undo());
        }
    }

    fn write_balance(
        &mut self,
        location: Location,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    ) -> Result<(), Refusal> {
        let column = usize::from(quantity.0);
        if column >= self.state.quantities.len() {
            return Err(Refusal::UnknownQuantity { quantity });
        }
        match location {
            Location::Cell(cell) => {
                self.state.check_cell(cell)?;
                match &mut self.fields {
                    Some(fields) => {
                        fields
                            .get_field_mut(column)
                            .check_write(cell, sign, amount)?;
                        fields.write_cell(column, cell, sign, amount);
                    }
                    None => self.state.fields.write_cell(column, cell, sign, amount),
                }
                self.record_undo(|| Undo::Cell {
                    quantity: column,
                    cell,
                    sign,
                    amount,
                });
            }
            Location::Account(account_id) => {
                if sign == Sign::Credit {
                    self.create_missing_account(account_id)?;
                }
                let Some(account) = self.state.accounts.get(&account_id) else {
                    return Err(self.state.explain_missing_account(account_id));
                };
                let balance = account.get_balance(quantity);
                let new_balance = sign.apply_checked(location, quantity, balance, amount)?;
                if balance == 0 && new_balance > 0 {
                    check_limit(
                        "the region's balance count",
                        self.state.balance_count + 1,
                        MAX_BALANCE_COUNT,
                    )?;
                }
                self.state
                    .set_account_balance(account_id, quantity, new_balance);
                self.record_undo(|| Undo::Balance {
                    account_id,
                    quantity,
                    balance,
                });
            }
        }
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
        self.state.check_reason_count(reason)?;
        self.write_balance(location, quantity, sign, amount)?;
        self.state
            .add_reason_total(reason, quantity, sign, amount.into());
        self.record_undo(|| Undo::ReasonTotal {
            reason: reason.to_owned(),
            quantity,
            sign,
            amount: amount.into(),
        });
        Ok(())
    }

    fn create_missing_account(&mut self, account_id: AccountId) -> Result<(), Refusal> {
        match self.state.require_account(account_id) {
            Err(Refusal::AccountNotFound { .. })
                if (self.claims).is_none_or(|claims| claims.contains_key(&account_id)) =>
            {
                check_limit(
                    "the account count",
                    self.state.accounts.len() + 1,
                    MAX_ACCOUNT_COUNT,
                )?;
                self.state.accounts.insert(account_id, Account::default());
                self.record_undo(|| Undo::AccountCreation(account_id));
                Ok(())
            }
            result => result.map(drop),
        }
    }

    fn carry_account(&mut self, account_id: AccountId, to_region: RegionId) -> Result<(), Refusal> {
        let link = (self.state).send_parcel(account_id, to_region, self.format_version)?;
        self.record_undo(|| Undo::Carry { link });
        Ok(())
    }

    fn put_entry(
        &mut self,
        account: Option<AccountId>,
        key: &str,
        value: &[u8],
        expected_version: Option<u64>,
    ) -> Result<u64, Refusal> {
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
        let version = self.state.state_version.saturating_add(1);
        // The copy keeps the entry from pinning the buffer of a whole request.
        let value = Bytes::copy_from_slice(value);
        self.write_entry(account, key, Some(StateEntry { version, value }));
        Ok(version)
    }

    fn write_entry(&mut self, account: Option<AccountId>, key: &str, entry: Option<StateEntry>) {
        let state_version = self.state.state_version;
        self.state.state_version = entry.as_ref().map_or(state_version, |entry| entry.version);
        let entry = self.state.replace_entry(account, key, entry);
        self.record_undo(|| Undo::StateEntry {
            account,
            key: key.to_owned(),
            entry,
            state_version,
        });
    }
}

impl RegionState {
    pub(super) fn set_account_balance(
        &mut self,
        account_id: AccountId,
        quantity: QuantityId,
        balance: u64,
    ) {
        let account = self.accounts.entry(account_id).or_default();
        self.balance_count -= account.balances.len();
        account.set_balance(quantity, balance);
        self.balance_count += account.balances.len();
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

    pub(super) fn require_account(&self, account: AccountId) -> Result<&Account, Refusal> {
        self.accounts
            .get(&account)
            .ok_or_else(|| self.explain_missing_account(account))
    }

    fn explain_missing_account(&self, account: AccountId) -> Refusal {
        match self.departures.get(&account) {
            Some(pointer) => Refusal::AccountMoved {
                account,
                to_region: pointer.region,
            },
            None => Refusal::AccountNotFound { account },
        }
    }

    fn read_entry(
        &self,
        account: Option<AccountId>,
        key: &str,
        expected_version: Option<u64>,
    ) -> Result<Option<&StateEntry>, Refusal> {
        let entry = match account {
            Some(account_id) => self.require_account(account_id)?.state.get(key),
            None => self.application_state.get(key),
        };
        let version = entry.map_or(0, |entry| entry.version);
        match expected_version {
            Some(expected_version) if expected_version != version => {
                Err(Refusal::VersionMismatch {
                    key: key.to_owned(),
                    version,
                    expected_version,
                })
            }
            _ => Ok(entry),
        }
    }

    /// Writes or removes an entry of the region or of an existing account. Returns the previous one.
    pub(super) fn replace_entry(
        &mut self,
        account: Option<AccountId>,
        key: &str,
        entry: Option<StateEntry>,
    ) -> Option<StateEntry> {
        let measure = |entry: &Option<StateEntry>| {
            entry
                .as_ref()
                .map_or(0, |entry| measure_entry(key, &entry.value))
        };
        self.state_bytes += measure(&entry);
        let state = match account {
            Some(account_id) => &mut self.accounts.entry(account_id).or_default().state,
            None => &mut self.application_state,
        };
        let previous = match entry {
            Some(entry) => state.insert(key.to_owned(), entry),
            None => state.remove(key),
        };
        self.state_bytes -= measure(&previous);
        previous
    }
}
