//! The parts of transfers and offers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::rust::maps_duplicate_key_is_error;
use utoipa::ToSchema;
pub use zinc_flux_ledger::NoticeKind;

use crate::StateValue;
use crate::decimal::Amount;

/// The `timeout_s` of an offer that states none.
pub const DEFAULT_OFFER_TIMEOUT_S: u32 = 600;

/// Units by quantity name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Amounts(
    #[serde(deserialize_with = "maps_duplicate_key_is_error::deserialize")]
    pub  BTreeMap<String, Amount>,
);

/// Sums the amounts of a repeated name, and panics if that sum exceeds `u64::MAX`.
impl<Name: Into<String>, const LENGTH: usize> From<[(Name, u64); LENGTH]> for Amounts {
    fn from(amounts: [(Name, u64); LENGTH]) -> Self {
        let mut totals = BTreeMap::new();
        for (name, amount) in amounts {
            let Amount(total) = totals.entry(name.into()).or_insert(Amount(0));
            *total = total.strict_add(amount);
        }
        Self(totals)
    }
}

/// An entry that an acceptance expects to get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OfferedEntry {
    /// The version that the offer lists for the entry. 0, the default, matches any.
    #[serde(default, skip_serializing_if = "is_any_version")]
    pub version: u64,
    /// The entry's value.
    pub value: StateValue,
}

fn is_any_version(version: &u64) -> bool {
    *version == 0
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_of_a_repeated_quantity_are_summed() {
        assert_eq!(
            Amounts::from([("gold", 60), ("gold", 1)]),
            [("gold", 61)].into()
        );
    }
}
