//! Reads of committed region state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    AccountKey, Amount, Amounts, CommandKey, EntrySelector, OfferKey, OfferedEntry, Operation,
    StateValue,
};

/// One versioned value of application state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateEntry {
    /// At least 1, and increased by every write.
    pub version: u64,
    /// The host's bytes.
    pub value: StateValue,
}

/// An account and its location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The region that holds the account, or the sender of its parcel.
    pub region: u32,
    /// The destination of the parcel, while the account is in transit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_transit_to: Option<u32>,
    /// The non-zero balances, by quantity name.
    pub balances: BTreeMap<String, Amount>,
    /// The application state that travels with the account.
    pub state: BTreeMap<String, StateEntry>,
    /// The offers that the account can accept.
    #[serde(default)]
    pub offers: Vec<Offer>,
    /// The offers that the account has made, and whose outcome has not reached it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub made_offers: Vec<MadeOffer>,
}

/// The parameters of a page of a region's accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// The `next_after` of the previous page. The default starts at the lowest ID.
    pub after: Option<AccountKey>,
    /// The most accounts to return, at least 1. The default and maximum is 1,024.
    pub limit: Option<u32>,
}

/// An account without its entries and offers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountSummary {
    /// The account's ID.
    pub account: AccountKey,
    /// The non-zero balances, by quantity name.
    pub balances: BTreeMap<String, Amount>,
    /// The bytes that its entries count against limits.
    pub state_bytes: u64,
}

/// Consecutive accounts of a region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountPage {
    /// In ascending order of ID.
    pub accounts: Vec<AccountSummary>,
    /// The `after` of the next page; absent on the last one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_after: Option<AccountKey>,
}

/// An offer that an account has received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    /// The offer's ID.
    pub offer: OfferKey,
    /// The account that made it.
    pub from_account: AccountKey,
    /// The units that an acceptance credits.
    pub give: Amounts,
    /// The units that it costs.
    pub take: Amounts,
    /// The entries that an acceptance credits.
    pub give_entries: BTreeMap<String, StateEntry>,
    /// The entries that it costs.
    pub take_entries: Vec<EntrySelector>,
    /// When the offer expires.
    pub expiry_unix_ms: u64,
}

impl Offer {
    /// Returns the operation with which `account` accepts this offer on exactly these terms.
    pub fn build_acceptance(&self, account: impl Into<AccountKey>) -> Operation {
        let give_entries = (self.give_entries.clone().into_iter())
            .map(|(key, StateEntry { version, value })| (key, OfferedEntry { version, value }));
        Operation::AcceptOffer {
            account: account.into(),
            from_account: self.from_account,
            offer: self.offer,
            give: Some(self.give.clone()),
            take: Some(self.take.clone()),
            give_entries: give_entries.collect(),
            take_entries: self.take_entries.clone(),
        }
    }
}

/// An offer that an account has made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MadeOffer {
    /// The offer's ID.
    pub offer: OfferKey,
    /// The account that may accept it.
    pub to_account: AccountKey,
    /// Whether its cancellation has been requested.
    pub is_cancelling: bool,
}

impl Account {
    /// Returns the balance of `quantity`, which is zero if it is absent.
    pub fn get_balance(&self, quantity: &str) -> u64 {
        self.balances.get(quantity).map_or(0, |amount| amount.0)
    }
}

/// Selects cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CellQuery {
    /// Comma-separated quantity names. The default is all.
    pub quantities: Option<String>,
    /// The index of the first cell. The default is 0.
    pub first_cell: Option<u32>,
    /// The number of cells. The default reads to the last cell.
    pub cell_count: Option<u32>,
}

/// The committed values of consecutive cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellRange {
    /// The number of the latest committed tick.
    pub tick: u64,
    /// The index of the first cell.
    pub first_cell: u32,
    /// The values, by quantity name.
    pub cells: BTreeMap<String, Vec<Amount>>,
}

/// Selects a page of the command feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// The sequence number of the last entry that the reader has. The default is 0.
    pub after: Option<u64>,
    /// The most entries to return. The default and maximum is 1,024.
    pub limit: Option<u32>,
}

/// One committed command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedEntry {
    /// The position in the region's feed: consecutive, from 1, except for `skipped_ranges`.
    pub sequence: u64,
    /// The leader's wall clock at the execution.
    pub unix_time_ms: u64,
    /// The region's tick number at the execution.
    pub tick: u64,
    /// The idempotency key.
    #[schema(value_type = String, format = "uuid")]
    pub key: CommandKey,
    /// The name of the token, or the name that the host gave.
    pub caller: String,
    /// The steps.
    pub operations: Vec<Operation>,
    /// The command's memo, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
    /// Why the command had no effect; absent if it was applied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
}

/// A range of a region's command feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// The entries, oldest first.
    pub entries: Vec<FeedEntry>,
    /// Every command from this sequence number on is retained. Of the earlier ones, only the most
    /// recent that applied a source or a sink remain.
    pub first_retained_sequence: u64,
    /// The sequence number of the newest committed command, or 0.
    pub last_sequence: u64,
    /// The skipped ranges that end at or after the requested position, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_ranges: Vec<SkippedRange>,
}

/// Sequence numbers that a feed skipped after a restore or a lossy recovery. A reader whose position
/// is in the range has seen commands that were discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SkippedRange {
    /// The first skipped number. Every earlier command is part of the region's history.
    pub first_sequence: u64,
    /// The last skipped number.
    pub last_sequence: u64,
}

impl FeedPage {
    /// Returns the first discarded sequence number, if the command at `sequence` was discarded.
    /// `sequence` is the position at which the page was requested.
    pub fn find_discarded_start(&self, sequence: u64) -> Option<u64> {
        let mut ranges = self.skipped_ranges.iter();
        match ranges.find(|range| (range.first_sequence..=range.last_sequence).contains(&sequence))
        {
            Some(range) => Some(range.first_sequence),
            None => (sequence > self.last_sequence).then(|| self.last_sequence + 1),
        }
    }

    /// Returns the sequence number that follows `sequence` if no entry was evicted.
    pub fn find_next_sequence(&self, sequence: u64) -> u64 {
        let next_sequence = sequence.saturating_add(1);
        (self.skipped_ranges.iter())
            .find(|range| (range.first_sequence..=range.last_sequence).contains(&next_sequence))
            .map_or(next_sequence, |range| range.last_sequence.saturating_add(1))
    }
}

/// Selects a stream of changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChangeQuery {
    /// Comma-separated quantity names. The default is all; an empty list follows no cells.
    pub quantities: Option<String>,
    /// The `cursor` of the last change set that the reader has, with the same `quantities`.
    pub cursor: Option<String>,
}

/// The committed changes of a region since the previous change set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangeSet {
    /// An opaque position from which a new stream resumes.
    pub cursor: String,
    /// The number of the latest committed tick.
    pub tick: u64,
    /// Whether `cells` lists every cell, as at the start, after a failover, and after resuming on another node.
    pub is_snapshot: bool,
    /// The index and current value of each changed cell, by quantity name.
    pub cells: BTreeMap<String, Vec<(u32, Amount)>>,
    /// The commands committed since the previous change set.
    pub commands: FeedPage,
    /// The accounts that parcels delivered. A snapshot may lack some.
    pub arrived_accounts: Vec<AccountKey>,
}

/// Selects the tiles of a map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MapQuery {
    /// At most 1,024 comma-separated region IDs.
    pub regions: String,
    /// Comma-separated quantity names. The default is all.
    pub quantities: Option<String>,
    /// The most samples per row and per column of one region.
    pub resolution: u16,
}

/// Evenly spaced cells of several regions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MapSample {
    /// One tile for each requested region that answered in time.
    pub tiles: Vec<MapTile>,
}

/// Evenly spaced cells of one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MapTile {
    /// The region's ID.
    pub region: u32,
    /// The samples per row.
    pub width: u32,
    /// The samples in row-major order, by quantity name.
    pub cells: BTreeMap<String, Vec<Amount>>,
}
