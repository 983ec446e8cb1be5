//! Account lookups.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{Account, AccountLookup, RegionId};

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

impl AccountLocation {
    /// Returns the account as `self.region` sees it.
    pub(crate) fn into_lookup(self) -> AccountLookup {
        match self.in_transit_to {
            Some(to_region) => AccountLookup::InTransit {
                to_region,
                account: self.account,
            },
            None => AccountLookup::Present(self.account),
        }
    }
}
