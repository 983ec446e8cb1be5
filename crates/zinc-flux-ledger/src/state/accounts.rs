//! Writes to accounts and application state.
//!
//! Invariant: `balance_count` and `state_bytes` always equal a recount.

use std::collections::btree_map::Entry;

use super::offers::list_expiries;
use super::sizes::{measure_account, measure_entry};
use super::{RegionState, Undo};
use crate::limits::{MAX_ACCOUNT_COUNT, MAX_BALANCE_COUNT};
use crate::record::Sign;
use crate::{
    Account, AccountId, AccountPointer, Assets, Location, QuantityId, Refusal, StateEntry,
};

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

impl Assets {
    pub(crate) fn list_units(&self) -> impl Iterator<Item = (QuantityId, u64)> {
        (self.amounts.iter()).map(|(&quantity, &amount)| (quantity, amount))
    }
}

impl Account {
    pub(crate) fn list_offered_units(&self) -> impl Iterator<Item = (QuantityId, u64)> {
        (self.offers.get_received().values()).flat_map(|offer| offer.give.list_units())
    }

    /// Iterates over all units that travel with the account: its balances and its received offers.
    pub(crate) fn list_units(&self) -> impl Iterator<Item = (QuantityId, u64)> {
        (self
            .balances
            .iter()
            .map(|(&quantity, &balance)| (quantity, balance)))
        .chain(self.list_offered_units())
    }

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

impl RegionState {
    pub(super) fn require_account(&self, account: AccountId) -> Result<&Account, Refusal> {
        self.accounts
            .get(&account)
            .ok_or_else(|| self.explain_missing_account(account))
    }

    fn explain_missing_account(&self, account: AccountId) -> Refusal {
        match self.find_departure_region(account) {
            Some(to_region) => Refusal::AccountMoved { account, to_region },
            None => Refusal::AccountNotFound { account },
        }
    }

    pub(super) fn read_entry(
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

    pub(super) fn create_account(
        &mut self,
        account: AccountId,
        min_version: u64,
    ) -> Result<Undo, Refusal> {
        check_limit(
            "the account count",
            self.accounts.len() + 1,
            MAX_ACCOUNT_COUNT,
        )?;
        if self.accounts.contains_key(&account) {
            let to_region = self.id;
            return Err(Refusal::AccountMoved { account, to_region });
        }
        let undo = self.move_account(account, Some(Account::default()), None);
        self.state_version = self.state_version.max(min_version);
        Ok(undo)
    }

    /// Closing is the last step of an account's path, so it leaves a record like a carry.
    pub(super) fn close_account(&mut self, account: AccountId) -> Result<Undo, Refusal> {
        let contents = self.require_account(account)?;
        let (balance_count, offer_count) =
            (contents.balances.len(), contents.offers.count_offers());
        if balance_count + offer_count > 0 {
            return Err(Refusal::AccountNotEmpty {
                account,
                balance_count,
                offer_count,
            });
        }
        let closure = AccountPointer::for_closure(self.get_pointer_version().saturating_add(1));
        let undo = self.move_account(account, None, Some(closure));
        self.state_version = self.state_version.saturating_add(1);
        Ok(undo)
    }

    /// Sets the contents and the forwarding record of `id`. The undo also restores the state version.
    pub(super) fn move_account(
        &mut self,
        id: AccountId,
        account: Option<Account>,
        departure: Option<AccountPointer>,
    ) -> Undo {
        Undo::Account {
            id,
            account: self.replace_account(id, account).map(Box::new),
            departure: match departure {
                Some(pointer) => self.departures.insert(id, pointer),
                None => self.departures.remove(&id),
            },
            state_version: self.state_version,
        }
    }

    /// Inserts `account`, or with `None` removes the one with `account_id`. Returns the previous one.
    pub(super) fn replace_account(
        &mut self,
        account_id: AccountId,
        account: Option<Account>,
    ) -> Option<Account> {
        if let Some(account) = &account {
            self.state_bytes += measure_account(account);
            self.offer_expiries
                .extend(list_expiries(account_id, account));
            self.balance_count += account.balances.len();
        }
        self.accounts
            .replace(account_id, account)
            .inspect(|previous| {
                for expiry in list_expiries(account_id, previous) {
                    self.offer_expiries.remove(&expiry);
                }
                self.state_bytes -= measure_account(previous);
                self.balance_count -= previous.balances.len();
            })
    }

    #[inline]
    pub(super) fn write_balance(
        &mut self,
        account_id: AccountId,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    ) -> Result<Undo, Refusal> {
        let Some(account) = self.accounts.get_mut(account_id) else {
            return Err(self.explain_missing_account(account_id));
        };
        let add_amount =
            |balance| sign.apply_checked(Location::Account(account_id), quantity, balance, amount);
        let balance = match account.balances.entry(quantity) {
            Entry::Occupied(mut entry) => match add_amount(*entry.get())? {
                0 => {
                    self.balance_count -= 1;
                    entry.remove()
                }
                new_balance => entry.insert(new_balance),
            },
            Entry::Vacant(entry) => {
                if add_amount(0)? > 0 {
                    check_limit(
                        "the region's balance count",
                        self.balance_count + 1,
                        MAX_BALANCE_COUNT,
                    )?;
                    self.balance_count += 1;
                    entry.insert(amount);
                }
                0
            }
        };
        Ok(Undo::Balance {
            account_id,
            quantity,
            balance,
        })
    }

    /// Reverts a [`write_balance`](Self::write_balance) that replaced `balance`.
    pub(super) fn restore_balance(
        &mut self,
        account_id: AccountId,
        quantity: QuantityId,
        balance: u64,
    ) {
        let account = (self.accounts.get_mut(account_id)).expect("later writes are reverted");
        self.balance_count -= account.balances.len();
        account.set_balance(quantity, balance);
        self.balance_count += account.balances.len();
    }

    /// Writes or removes an entry of the region or of `account`.
    pub(super) fn write_entry(
        &mut self,
        account: Option<AccountId>,
        key: String,
        entry: Option<StateEntry>,
    ) -> Result<Undo, Refusal> {
        let state = match account {
            Some(account_id) => match self.accounts.get_mut(account_id) {
                Some(account) => &mut account.state,
                None => return Err(self.explain_missing_account(account_id)),
            },
            None => &mut self.application_state,
        };
        let state_version = self.state_version;
        let previous = match entry {
            Some(entry) => {
                self.state_bytes += measure_entry(&key, &entry.value);
                self.state_version = state_version.max(entry.version);
                state.insert(key.clone(), entry)
            }
            None => state.remove(&key),
        };
        if let Some(previous) = &previous {
            self.state_bytes -= measure_entry(&key, &previous.value);
        }
        Ok(Undo::StateEntry {
            account,
            key,
            entry: previous,
            state_version,
        })
    }
}
