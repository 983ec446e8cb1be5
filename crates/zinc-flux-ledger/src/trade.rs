//! What accounts exchange: assets, offers, and the notices that record their arrival.

mod settled_ids;

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(crate) use self::settled_ids::{RemovalUndo, SettledOfferIds};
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
    pub amounts: BTreeMap<QuantityId, u64>,
    /// The entries. They get new versions in the account that receives them.
    pub entries: ApplicationState,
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

/// The unsettled offers of an account, and the IDs of those that it settled last. They travel with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Offers(Option<Box<OfferMaps>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OfferMaps {
    pub received: BTreeMap<(AccountId, OfferId), Offer>,
    pub made: BTreeMap<OfferId, MadeOffer>,
    #[serde(skip)]
    pub settled_ids: SettledOfferIds,
}

/// The encoding of [`Offers`]. Its first two variants equal the `Option` of format 2.
#[derive(Serialize, Deserialize)]
enum StoredOffers<Maps, Ids> {
    Empty,
    Unsettled(Maps),
    WithSettledIds(Maps, Ids),
}

impl Serialize for Offers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.as_deref() {
            None => StoredOffers::Empty,
            Some(maps) if maps.settled_ids.count_ids() == 0 => StoredOffers::Unsettled(maps),
            Some(maps) => StoredOffers::WithSettledIds(maps, &maps.settled_ids),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Offers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match StoredOffers::deserialize(deserializer)? {
            StoredOffers::Empty => None,
            StoredOffers::Unsettled(maps) => Some(Box::new(maps)),
            StoredOffers::WithSettledIds(maps, settled_ids) => Some(Box::new(OfferMaps {
                settled_ids,
                ..maps
            })),
        }))
    }
}

impl Offers {
    fn get_maps(&self) -> &OfferMaps {
        static EMPTY_MAPS: OfferMaps = OfferMaps {
            received: BTreeMap::new(),
            made: BTreeMap::new(),
            settled_ids: SettledOfferIds::new(),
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

    pub(crate) fn get_settled_ids(&self) -> &SettledOfferIds {
        &self.get_maps().settled_ids
    }

    /// Returns the number of received and made offers.
    pub fn count_offers(&self) -> usize {
        self.get_received().len() + self.get_made().len()
    }

    pub(crate) fn update_maps<T>(&mut self, update: impl FnOnce(&mut OfferMaps) -> T) -> T {
        let result = update(self.0.get_or_insert_default());
        if self.count_offers() + self.get_settled_ids().count_ids() == 0 {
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
