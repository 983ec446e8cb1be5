//! The keys of received offers, and the IDs of settled ones.

use super::Undo;
use super::accounts::AccountStore;
use crate::trade::{RemovalUndo, SettledOfferIds};
use crate::{Account, AccountId, OfferId, Refusal};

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

impl AccountStore {
    pub(super) fn retain_offer_id(
        &mut self,
        account: AccountId,
        id: OfferId,
        unix_time_ms: u64,
    ) -> Result<Undo, Refusal> {
        self.require_account(account)?;
        let is_new =
            self.update_offers(account, |maps| maps.settled_ids.push_id((id, unix_time_ms)));
        Ok(Undo::from_closure(move |state| {
            if is_new {
                (state.accounts).update_offers(account, |maps| maps.settled_ids.pop_id());
            }
        }))
    }

    pub(super) fn remove_offer_ids(
        &mut self,
        account: AccountId,
        remove_ids: impl FnOnce(&mut SettledOfferIds) -> RemovalUndo,
    ) -> Result<Undo, Refusal> {
        self.require_account(account)?;
        let undo = self.update_offers(account, |maps| remove_ids(&mut maps.settled_ids));
        Ok(Undo::from_closure(move |state| {
            (state.accounts).update_offers(account, |maps| maps.settled_ids.restore_ids(undo));
        }))
    }
}
