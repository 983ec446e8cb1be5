//! The parameters of transfers and offers.

use std::ffi::c_char;

use zinc_flux::{AssetSelection, OfferTerms, QuantityId};

use crate::arguments::{borrow_array, borrow_text};
use crate::status::{CallResult, Failure};

/// An entry of application state that changes its account.
#[repr(C)]
pub struct ZfEntrySelector {
    /// The entry's key, in both accounts.
    pub key: *const c_char,
    /// The version that the entry must have, or 0 for any.
    pub expected_version: u64,
}

/// What an account gives up.
#[repr(C)]
pub struct ZfAssets {
    /// The units, indexed by quantity.
    pub amounts: *const u64,
    /// The number of `amounts`.
    pub amount_count: usize,
    /// The entries of application state.
    pub entries: *const ZfEntrySelector,
    /// The number of `entries`.
    pub entry_count: usize,
}

/// The parameters of a transfer or an offer. Zero it, then set the fields that the operation uses.
/// Pass its address as the operation's `value`, and its size as `value_length`.
#[repr(C)]
pub struct ZfTrade {
    /// The ID of the offer among those of the offering account.
    pub offer: u64,
    /// What the sender gives up.
    pub give: ZfAssets,
    /// The price of an offer.
    pub take: ZfAssets,
    /// The time after which an offer expires.
    pub timeout_s: u32,
}

pub(crate) unsafe fn convert_assets(assets: &ZfAssets) -> CallResult<AssetSelection> {
    let mut selection = AssetSelection::default();
    // SAFETY: the crate's pointer contract.
    unsafe {
        let amounts = borrow_array("amounts", assets.amounts, assets.amount_count)?;
        let amounts = (0..=u16::MAX).map(QuantityId).zip(amounts.iter().copied());
        selection.amounts = amounts.filter(|&(_, amount)| amount > 0).collect();
        for entry in borrow_array("entries", assets.entries, assets.entry_count)? {
            let key = borrow_text("key", entry.key)?;
            let version = Some(entry.expected_version).filter(|&version| version > 0);
            if selection.entries.insert(key.to_owned(), version).is_some() {
                return Err(Failure::from_invalid(format!(
                    "entry key {key:?} is listed twice"
                )));
            }
        }
    }
    Ok(selection)
}

pub(crate) unsafe fn convert_terms(trade: &ZfTrade) -> CallResult<OfferTerms> {
    // SAFETY: the crate's pointer contract.
    let (give, take) = unsafe { (convert_assets(&trade.give)?, convert_assets(&trade.take)?) };
    Ok(OfferTerms {
        give,
        take,
        timeout_s: trade.timeout_s,
    })
}
