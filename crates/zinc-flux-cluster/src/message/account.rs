//! Account lookups.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{Account, AccountId, RegionId};
use zinc_flux_replication::NodeId;

/// Where an account is, and what it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountLocation {
    /// The region that holds the account, or the sender of its parcel.
    pub region: RegionId,
    /// The destination of the parcel, while the account is in transit.
    pub in_transit_to: Option<RegionId>,
    /// The account's balances and application state.
    pub account: Account,
}

/// Asks a node, and through it `nodes`, which regions know an account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AccountSearch {
    pub(crate) account: AccountId,
    pub(crate) nodes: Vec<NodeId>,
}

/// The merged answers to a search.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AccountSearchResult {
    /// The best region to read first, and whether it has only a forwarding record.
    pub(crate) candidate: Option<(bool, RegionId)>,
    /// The regions whose leader confirmed, with a linearizable read, that it lacks the account.
    pub(crate) excluded_regions: BTreeSet<RegionId>,
}
