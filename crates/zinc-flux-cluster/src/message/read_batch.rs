//! Reads of one region that share one confirmation of its leadership.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{Account, AccountId, StateEntry};

/// A leader answers at most this many reads of one `RegionRequest::ReadBatch`.
pub const MAX_BATCH_READ_COUNT: usize = 512;

/// One read of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    /// An account of the region.
    Account(AccountId),
    /// The entry with this key, in the state of the account or else of the region.
    State(Option<AccountId>, String),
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
}
