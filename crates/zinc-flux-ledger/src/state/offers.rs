//! The keys of received offers.

use crate::{Account, AccountId, OfferId};

/// Names a received offer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) struct OfferKey {
    /// The account that holds it.
    pub account: AccountId,
    pub from_account: AccountId,
    pub offer: OfferId,
}

/// Iterates over the expiry time and the key of each offer that `contents` of `account` holds.
pub(super) fn list_expiries(
    account: AccountId,
    contents: &Account,
) -> impl Iterator<Item = (u64, OfferKey)> {
    let offers = contents.offers.get_received().iter();
    offers.map(move |(&(from_account, offer), terms)| {
        (
            terms.expiry_unix_ms,
            OfferKey {
                account,
                from_account,
                offer,
            },
        )
    })
}
