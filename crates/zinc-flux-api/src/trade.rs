//! The parts of transfers and offers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
pub use zinc_flux_ledger::NoticeKind;

use crate::decimal::Amount;

/// The `timeout_s` of an offer that states none.
pub const DEFAULT_OFFER_TIMEOUT_S: u32 = 600;

/// Units by quantity name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Amounts(pub BTreeMap<String, Amount>);

impl<Name: Into<String>, const LENGTH: usize> From<[(Name, u64); LENGTH]> for Amounts {
    fn from(amounts: [(Name, u64); LENGTH]) -> Self {
        Self(
            amounts
                .map(|(name, amount)| (name.into(), Amount(amount)))
                .into(),
        )
    }
}

/// An entry of application state that changes its account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EntrySelector {
    /// The entry's key, in both accounts.
    pub key: String,
    /// The version that the entry must have. Without it, any version moves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_version: Option<u64>,
}

impl From<&str> for EntrySelector {
    fn from(key: &str) -> Self {
        Self {
            key: key.to_owned(),
            expected_version: None,
        }
    }
}
