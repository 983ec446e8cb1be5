//! Reads of one region that share one confirmation of its leadership.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{Account, AccountId, Balances, StateEntry};

/// A leader answers at most this many reads of one `RegionRequest::ReadBatch`.
pub const MAX_BATCH_READ_COUNT: usize = 512;

/// The most accounts in one [`ReadResult::AccountPage`].
pub const MAX_ACCOUNT_PAGE_LENGTH: u32 = 1024;

/// One read of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    /// An account of the region.
    Account(AccountId),
    /// The entry with this key, in the state of the account or else of the region.
    State(Option<AccountId>, String),
    /// The region's accounts in ascending order of ID.
    AccountPage {
        /// The last ID of the previous page.
        after: Option<AccountId>,
        /// The most accounts to return, limited to [`MAX_ACCOUNT_PAGE_LENGTH`]. A page with many
        /// balances ends earlier.
        max_count: u32,
    },
}

/// The result of a [`Read`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadResult {
    /// The contents of the account.
    Account(Account),
    /// The entry, if it exists.
    State(Option<StateEntry>),
    /// The region does not hold the account. `RegionRequest::ReadAccount` tells where it is.
    AccountAbsent,
    /// The accounts, and whether further ones follow them.
    AccountPage(Vec<AccountSummary>, bool),
}

/// An account without its entries and offers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSummary {
    /// The account's ID.
    pub account: AccountId,
    /// The non-zero balances.
    pub balances: Balances,
    /// The bytes that its entries count against limits.
    pub state_bytes: usize,
}
