//! The answers that probes received.
//!
//! Invariant: a record holds everything that the checker needs to judge it, so it keeps no state.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{AccountId, CommandKey, RegionId};

/// Probes own the accounts from this ID upward. Their balances stay zero.
pub const FIRST_PROBE_ACCOUNT: AccountId = AccountId(1 << 62);

/// One answer to a probe. Each probe is the only writer of a counter that it increments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeObservation {
    /// A read of a region's counter.
    Read {
        /// The region.
        region: RegionId,
        /// The node that was asked.
        node: u32,
        /// The highest value that was acknowledged or read before this read began.
        min_value: u64,
        /// The highest value that was sent before this read ended.
        max_value: u64,
        /// The value that was returned.
        value: u64,
    },
    /// A read at a node while every other node was suspended.
    IsolatedRead {
        /// The region.
        region: RegionId,
        /// The node, which led the region.
        node: u32,
        /// Whether the node returned a value.
        is_answered: bool,
    },
    /// An acknowledged command that was sent again.
    Retry {
        /// The region.
        region: RegionId,
        /// The command's idempotency key.
        key: CommandKey,
        /// The first result.
        original_result: String,
        /// The result of the retry.
        result: String,
    },
    /// A lookup of an account, while no command on it was unanswered.
    Lookup {
        /// The account.
        account: AccountId,
        /// The state after the acknowledged commands, with the sender of the latest parcel unless
        /// its arrival has been observed.
        expected: AccountSighting,
        /// What the lookup returned; `None` for "not found".
        result: Option<AccountSighting>,
    },
    /// Credits of one account ID in several regions, none of which it was carried to or from.
    Creation {
        /// The account.
        account: AccountId,
        /// The regions that hold the account according to their replies.
        regions: Vec<RegionId>,
    },
}

/// The location and counter of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSighting {
    /// The region that holds the account, or the destination of its parcel.
    pub region: RegionId,
    /// The sender of the parcel, if the account is in transit.
    pub sender: Option<RegionId>,
    /// The counter in the account's state.
    pub value: u64,
}
