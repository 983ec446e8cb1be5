//! What accounts exchange: assets, offers, and the notices that record their arrival.

mod legacy;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::balances::Balances;
use crate::ids::{AccountId, OfferId, QuantityId, RegionId};
use crate::state_entry::ApplicationState;

/// Names units and entries of application state that an account gives up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetSelection {
    /// The units of each quantity.
    pub amounts: BTreeMap<QuantityId, u64>,
    /// The keys of the entries, each with the version that it must have, if any.
    pub entries: BTreeMap<String, Option<u64>>,
}

impl AssetSelection {
    /// Selects `amount` units of `quantity`.
    pub fn from_amount(quantity: QuantityId, amount: u64) -> Self {
        Self {
            amounts: [(quantity, amount)].into(),
            ..Self::default()
        }
    }
}

/// Units and entries of application state that have left an account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assets {
    /// The units of each quantity.
    pub amounts: Balances,
    /// The entries. They get new versions in the account that receives them.
    pub entries: ApplicationState,
}

impl Assets {
    /// Returns `amount` units of `quantity`.
    pub fn from_amount(quantity: QuantityId, amount: u64) -> Self {
        Self {
            amounts: [(quantity, amount)].into(),
            ..Self::default()
        }
    }
}

/// The parameters of [`Operation::Offer`](crate::Operation::Offer).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferTerms {
    /// What the offering account gives up at once.
    pub give: AssetSelection,
    /// The price that the other account pays if it accepts.
    pub take: AssetSelection,
    /// The time after which the offer expires.
    pub timeout_s: u32,
}

/// An open offer, as the account that received it holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// What the account gets if it accepts.
    pub give: Assets,
    /// What it pays.
    pub take: AssetSelection,
    /// The Unix time at which the offer expires.
    pub expiry_unix_ms: u64,
    /// Where the offer was made. The search for its settlement's addressee starts there.
    pub(crate) from_region: RegionId,
    /// Distinguishes successive offers with one ID, so that a late cancellation misses a later one.
    pub(crate) nonce: u64,
}

impl Offer {
    /// Returns the terms that an acceptance of this offer names.
    pub fn to_accepted_terms(&self) -> AcceptedTerms {
        AcceptedTerms {
            give: self.give.clone(),
            take: self.take.clone(),
        }
    }

    /// Returns whether `terms` are the complete terms of this offer.
    pub(crate) fn has_terms(&self, terms: &AcceptedTerms) -> bool {
        let (entries, named_entries) = (&self.give.entries, &terms.give.entries);
        are_amounts_equal(&self.give.amounts, &terms.give.amounts)
            && are_amounts_equal(&self.take.amounts, &terms.take.amounts)
            && self.take.entries == terms.take.entries
            && entries.keys().eq(named_entries.keys())
            && (entries.values().zip(named_entries.values())).all(|(entry, named_entry)| {
                entry.value == named_entry.value
                    && [0, entry.version].contains(&named_entry.version)
            })
    }
}

/// An amount of 0 equals an absent one.
fn are_amounts_equal<'a, Amounts>(left: &'a Amounts, right: &'a Amounts) -> bool
where
    &'a Amounts: IntoIterator<Item = (&'a QuantityId, &'a u64)>,
{
    let [left, right] =
        [left, right].map(|amounts| amounts.into_iter().filter(|(_, amount)| **amount > 0));
    left.eq(right)
}

/// The terms that [`Operation::AcceptOffer`](crate::Operation::AcceptOffer) names. They must equal
/// those of the offer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedTerms {
    /// What the accepting account gets. An entry with version 0 matches its value at any version.
    pub give: Assets,
    /// What it pays.
    pub take: AssetSelection,
}

/// An offer whose outcome has not reached the account that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MadeOffer {
    /// The account that may accept it.
    pub to_account: AccountId,
    /// Whether its cancellation has been requested.
    pub is_cancelling: bool,
    /// Unused, but part of the stored encoding.
    pub(crate) miss_count: u8,
    pub(crate) nonce: u64,
}

/// The unsettled offers of an account. They travel with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "legacy::StoredOffers")]
pub struct Offers(Option<Box<OfferMaps>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OfferMaps {
    pub received: BTreeMap<(AccountId, OfferId), Offer>,
    pub made: BTreeMap<OfferId, MadeOffer>,
}

impl Offers {
    fn get_maps(&self) -> &OfferMaps {
        static EMPTY_MAPS: OfferMaps = OfferMaps {
            received: BTreeMap::new(),
            made: BTreeMap::new(),
        };
        self.0.as_deref().unwrap_or(&EMPTY_MAPS)
    }

    /// Returns the offers that the account can accept, by offering account and ID.
    pub fn get_received(&self) -> &BTreeMap<(AccountId, OfferId), Offer> {
        &self.get_maps().received
    }

    /// Returns the offers that the account has made, by ID.
    pub fn get_made(&self) -> &BTreeMap<OfferId, MadeOffer> {
        &self.get_maps().made
    }

    /// Returns the number of received and made offers.
    pub fn count_offers(&self) -> usize {
        self.get_received().len() + self.get_made().len()
    }

    pub(crate) fn update_maps<T>(&mut self, update: impl FnOnce(&mut OfferMaps) -> T) -> T {
        let result = update(self.0.get_or_insert_default());
        if self.count_offers() == 0 {
            self.0 = None;
        }
        result
    }
}

/// What a [`Notice`] records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NoticeKind {
    /// The account arrived from a region that is not a neighbor.
    AccountArrived,
    /// The account received a transfer.
    TransferArrived,
    /// The account got its transfer back, because the recipient is closed or cannot hold it.
    TransferReturned,
    /// The account received an offer.
    OfferArrived,
    /// The account received the price of its offer.
    OfferAccepted,
    /// An offer was cancelled. Both accounts get a notice, and the offering one its refund.
    OfferCancelled,
    /// An offer expired. Both accounts get a notice, and the offering one its refund.
    OfferExpired,
    /// The account got its offer back, because the recipient is closed or cannot hold it.
    OfferReturned,
    /// A lossy recovery discarded the account's offer or its outcome. The account gets nothing.
    OfferLost,
}

/// An unsettled offer of which a cut holds neither the offered assets nor the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostOffer {
    /// The account that made it.
    pub account: AccountId,
    /// Its ID.
    pub offer: OfferId,
    /// The account that could have accepted it.
    pub to_account: AccountId,
}

/// A change of an account that no command in its region made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// What happened.
    pub kind: NoticeKind,
    /// The account in this region.
    pub account: AccountId,
    /// The other account of the transfer or the offer.
    pub counterparty: Option<AccountId>,
    /// The offer's ID.
    pub offer: Option<OfferId>,
    /// The units that `account` was credited.
    pub amounts: BTreeMap<QuantityId, u64>,
    /// The keys of the entries that it received.
    pub entries: Vec<String>,
}

impl Notice {
    /// Returns a notice without a counterparty or assets.
    pub fn new(kind: NoticeKind, account: AccountId) -> Self {
        Self {
            kind,
            account,
            counterparty: None,
            offer: None,
            amounts: BTreeMap::new(),
            entries: Vec::new(),
        }
    }
}
