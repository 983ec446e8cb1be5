//! The bytes that accounts, offers and messages count against limits. They exceed the encodings.

use crate::limits::STATE_ENTRY_OVERHEAD_BYTES;
use crate::{Account, ApplicationState, AssetSelection, Assets, Offer};

const AMOUNT_BYTES: usize = 12;
const PARCEL_HEADER_BYTES: usize = 32;
pub(super) const MADE_OFFER_BYTES: usize = 32;
pub(super) const MESSAGE_HEADER_BYTES: usize = 256;

pub(crate) fn measure_entry(key: &str, value: &[u8]) -> usize {
    STATE_ENTRY_OVERHEAD_BYTES + key.len() + value.len()
}

pub(super) fn measure_state(state: &ApplicationState) -> usize {
    (state
        .iter()
        .map(|(key, entry)| measure_entry(key, &entry.value)))
    .sum()
}

pub(super) fn measure_assets(assets: &Assets) -> usize {
    assets.amounts.len() * AMOUNT_BYTES + measure_state(&assets.entries)
}

pub(super) fn measure_selection(selection: &AssetSelection) -> usize {
    let key_sizes = selection.entries.keys().map(|key| measure_entry(key, &[]));
    selection.amounts.len() * AMOUNT_BYTES + key_sizes.sum::<usize>()
}

/// It equals the size of the message that brings `offer`.
pub(super) fn measure_offer(offer: &Offer) -> usize {
    MESSAGE_HEADER_BYTES + measure_assets(&offer.give) + measure_selection(&offer.take)
}

pub(super) fn measure_received_offers(account: &Account) -> usize {
    account
        .offers
        .get_received()
        .values()
        .map(measure_offer)
        .sum()
}

/// Returns what `account` adds to its region's state bytes.
pub(super) fn measure_account(account: &Account) -> usize {
    account.state.measure_bytes()
        + measure_received_offers(account)
        + account.offers.get_made().len() * MADE_OFFER_BYTES
}

pub(super) fn measure_parcel(account: &Account) -> usize {
    PARCEL_HEADER_BYTES + account.balances.len() * AMOUNT_BYTES + measure_account(account)
}
