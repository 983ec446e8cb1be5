//! Checks the contents of a new region against the size limits.

use super::accounts::check_limit;
use super::sizes::measure_state;
use crate::limits::{
    ContentLimits, MAX_INITIAL_STATE_VERSION, MAX_STATE_KEY_BYTES, MAX_STATE_VALUE_BYTES,
};
use crate::{ApplicationState, RegionContents};

impl RegionContents {
    /// Checks that a region of `cell_count` cells and `quantity_count` quantities can hold these contents.
    pub fn validate(&self, cell_count: u32, quantity_count: usize) -> Result<(), String> {
        self.validate_within(cell_count, quantity_count, ContentLimits::NEW)
    }

    /// Like [`validate`](Self::validate), with `limits` in place of those of commands.
    pub fn validate_within(
        &self,
        cell_count: u32,
        quantity_count: usize,
        limits: ContentLimits,
    ) -> Result<(), String> {
        self.validate_with_accounts(
            cell_count,
            quantity_count,
            limits,
            self.accounts.iter().map(|(&id, account)| (id, account)),
        )
    }

    /// Like [`validate_within`](Self::validate_within), for a region that has `accounts` in place of its own.
    pub fn validate_with_accounts(
        &self,
        cell_count: u32,
        quantity_count: usize,
        limits: ContentLimits,
        accounts: impl Iterator<
            Item = (
                crate::AccountId,
                impl std::ops::Deref<Target = crate::Account>,
            ),
        >,
    ) -> Result<(), String> {
        check_size("the column count", self.columns.len(), quantity_count)?;
        if let Some(column) = self
            .columns
            .iter()
            .find(|column| ![0, cell_count as usize].contains(&column.len()))
        {
            return Err(format!(
                "a column has {} values, but cell_count is {cell_count}",
                column.len()
            ));
        }
        let (mut balance_count, mut state_bytes) = (0, validate_state(&self.state)?);
        check_size(
            "the region's own state bytes",
            state_bytes,
            limits.own_state_bytes,
        )?;
        let mut account_count = 0;
        for (id, account) in accounts {
            account_count += 1;
            if let Some(quantity) = account
                .balances
                .keys()
                .find(|quantity| usize::from(quantity.0) >= quantity_count)
            {
                return Err(format!(
                    "account {id}: quantity {quantity} is not registered"
                ));
            }
            if account.offers.count_offers() > 0 {
                return Err(format!("account {id} has offers; a new account has none"));
            }
            let state = (account.state.load_copy()).map_err(|error| error.to_string())?;
            let byte_count = validate_state(&state)?;
            check_size(
                "an account's state bytes",
                byte_count,
                limits.account_state_bytes,
            )?;
            balance_count += account.balances.len();
            state_bytes += byte_count;
        }
        check_size("the account count", account_count, limits.account_count)?;
        check_size("the balance count", balance_count, limits.balance_count)?;
        check_size(
            "the region's state bytes",
            state_bytes,
            limits.region_state_bytes,
        )
    }
}

fn check_size(parameter: &str, size: usize, maximum: usize) -> Result<(), String> {
    check_limit(parameter, size, maximum).map_err(|refusal| refusal.to_string())
}

/// Returns the bytes that `state` counts against the limits.
fn validate_state(state: &ApplicationState) -> Result<usize, String> {
    for (key, entry) in state {
        if !(1..=MAX_STATE_KEY_BYTES).contains(&key.len()) {
            return Err(format!(
                "a state key has {} bytes; expected 1 to {MAX_STATE_KEY_BYTES}",
                key.len()
            ));
        }
        if !(1..=MAX_INITIAL_STATE_VERSION).contains(&entry.version) {
            return Err(format!(
                "key {key:?} has version {}; expected 1 to {MAX_INITIAL_STATE_VERSION}",
                entry.version
            ));
        }
        check_size(
            "the bytes of a state value",
            entry.value.len(),
            MAX_STATE_VALUE_BYTES,
        )?;
    }
    Ok(measure_state(state))
}
