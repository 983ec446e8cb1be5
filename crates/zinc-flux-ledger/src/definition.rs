//! What a region is created from.
//!
//! Invariant: a definition is self-contained, so a replica never needs the directory.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::state::AccountState;
use crate::{
    AccountId, ApplicationState, Balances, Offers, QuantityDefinition, RegionId, TickRate,
};

/// One border, as one of its two regions sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkDefinition {
    /// The region on the other side. Two regions share at most one border.
    pub peer: RegionId,
    /// This region's cell of each cell pair. Both regions list the pairs in the same order.
    pub local_cells: Vec<u32>,
    /// The peer's cell of each cell pair.
    pub peer_cells: Vec<u32>,
    /// The initial escrow bound of the outbound link, per quantity.
    pub bounds: Vec<u64>,
}

/// The shape of a region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDefinition {
    /// The region's ID.
    pub id: RegionId,
    /// The number of cells.
    pub cell_count: u32,
    /// The initial tick rate.
    pub tick_rate: TickRate,
    /// The initial quantity registry.
    pub quantities: Vec<QuantityDefinition>,
    /// The borders, indexed by [`LinkId`](crate::LinkId).
    pub links: Vec<LinkDefinition>,
    /// Opaque parameters for the host's physics, such as a terrain seed.
    pub host_parameters: Bytes,
}

/// A keyed, sparse cell with its own application state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The non-zero balances.
    pub balances: Balances,
    /// Application state that travels with the account.
    pub state: AccountState,
    /// Its unsettled offers.
    pub offers: Offers,
}

/// What a region holds at creation. Its sums become the region's initial totals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionContents {
    /// One column of `cell_count` values per quantity. A missing or empty column is zero.
    pub columns: Vec<Vec<u64>>,
    /// The accounts.
    pub accounts: BTreeMap<AccountId, Account>,
    /// The region's own application state.
    pub state: ApplicationState,
}
