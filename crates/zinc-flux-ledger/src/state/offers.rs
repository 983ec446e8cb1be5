//! Writes to the offers of accounts.
//!
//! Invariant: `offer_expiries` has exactly one element per offer that a resident account holds.

use super::sizes::{MADE_OFFER_BYTES, measure_offer};
use super::{RegionState, Undo};
use crate::trade::OfferMaps;
use crate::{Account, AccountId, MadeOffer, Offer, OfferId, Refusal};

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

impl RegionState {
    pub(super) fn find_offer(&self, key: OfferKey) -> Result<&Offer, Refusal> {
        let OfferKey {
            account,
            from_account,
            offer,
        } = key;
        let offers = self.require_account(account)?.offers.get_received();
        (offers.get(&(from_account, offer))).ok_or(Refusal::OfferNotFound {
            from_account,
            offer,
        })
    }

    fn update_offers<T>(
        &mut self,
        account: AccountId,
        update: impl FnOnce(&mut OfferMaps) -> T,
    ) -> T {
        let account = (self.accounts.get_mut(account)).expect("the caller has found the account");
        account.offers.update_maps(update)
    }

    /// Inserts or removes an offer of a resident account. Returns the previous one.
    pub(super) fn replace_offer(&mut self, key: OfferKey, offer: Option<Offer>) -> Option<Offer> {
        let map_key = (key.from_account, key.offer);
        let previous = self.update_offers(key.account, |maps| maps.received.remove(&map_key));
        if let Some(previous) = &previous {
            self.state_bytes -= measure_offer(previous);
            self.offer_expiries.remove(&(previous.expiry_unix_ms, key));
        }
        if let Some(offer) = offer {
            self.state_bytes += measure_offer(&offer);
            self.offer_expiries.insert((offer.expiry_unix_ms, key));
            self.update_offers(key.account, |maps| maps.received.insert(map_key, offer));
        }
        previous
    }

    pub(super) fn write_made_offer(
        &mut self,
        account: AccountId,
        id: OfferId,
        offer: Option<MadeOffer>,
    ) -> Result<Undo, Refusal> {
        self.require_account(account)?;
        let (previous, state_version) = (
            self.replace_made_offer(account, id, offer),
            self.state_version,
        );
        self.state_version = state_version.max(offer.map_or(0, |offer| offer.nonce));
        Ok(Undo::from_closure(move |state| {
            state.replace_made_offer(account, id, previous);
            state.state_version = state_version;
        }))
    }

    fn replace_made_offer(
        &mut self,
        account: AccountId,
        id: OfferId,
        offer: Option<MadeOffer>,
    ) -> Option<MadeOffer> {
        let previous = self.update_offers(account, |maps| match offer {
            Some(offer) => maps.made.insert(id, offer),
            None => maps.made.remove(&id),
        });
        self.state_bytes += usize::from(offer.is_some()) * MADE_OFFER_BYTES;
        self.state_bytes -= usize::from(previous.is_some()) * MADE_OFFER_BYTES;
        previous
    }
}
