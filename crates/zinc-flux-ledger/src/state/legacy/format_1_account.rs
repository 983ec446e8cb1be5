//! Accounts and parcels as format 1 stores them, without offers.

use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Reader};
use crate::state::account_table::AccountTable;
use crate::state::link::Parcel;
use crate::{Account, AccountId, ApplicationState, Balances};

type Format1Account = (Balances, ApplicationState);

fn convert_account((balances, state): Format1Account) -> Account {
    Account {
        balances,
        state: state.into(),
        ..Account::default()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Format1Parcel(u64, AccountId, Format1Account, u64);

impl From<Format1Parcel> for Parcel {
    fn from(Format1Parcel(sequence, account_id, account, state_version): Format1Parcel) -> Self {
        Self {
            sequence,
            account_id,
            account: convert_account(account),
            state_version,
        }
    }
}

/// Reads the accounts of a snapshot of any format.
pub(in crate::state) fn decode_accounts(reader: &mut Reader) -> Result<AccountTable, DecodeError> {
    if reader.get_version() > 1 {
        return reader.read_value();
    }
    let accounts: Vec<(AccountId, Format1Account)> = reader.read_value()?;
    let accounts = (accounts.into_iter()).map(|(id, account)| (id, convert_account(account)));
    Ok(Vec::from_iter(accounts).into())
}
