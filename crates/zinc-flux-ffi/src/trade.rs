//! The parameters of transfers and offers.

use std::collections::BTreeMap;
use std::ffi::c_char;

use zinc_flux::{AcceptedTerms, AssetSelection, Assets, OfferTerms, QuantityId, StateEntry};

use crate::arguments::{borrow_array, borrow_text, require_pointer};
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

/// An entry that an acceptance expects to get.
#[repr(C)]
pub struct ZfAcceptedEntry {
    /// The entry's key.
    pub key: *const c_char,
    /// The entry's value.
    pub value: *const u8,
    /// The number of bytes in `value`.
    pub value_length: usize,
}

/// The offer that an acceptance names, with its complete terms.
/// Pass its address as the operation's `value`, and its size as `value_length`.
#[repr(C)]
pub struct ZfAcceptance {
    /// The ID of the offer among those of the offering account.
    pub offer: u64,
    /// The units that the accepting account gets, indexed by quantity.
    pub amounts: *const u64,
    /// The number of `amounts`.
    pub amount_count: usize,
    /// The entries that it gets.
    pub entries: *const ZfAcceptedEntry,
    /// The number of `entries`.
    pub entry_count: usize,
    /// The price that it pays.
    pub take: ZfAssets,
}

// A program that passes a `ZfTrade` to an acceptance must get an error.
const _: () = assert!(size_of::<ZfAcceptance>() != size_of::<ZfTrade>());

/// Borrows the `value` of an operation as a `T`, which has the name `type_name` in C.
pub(crate) unsafe fn borrow_value<'a, T>(
    type_name: &str,
    value: *const u8,
    value_length: usize,
) -> CallResult<&'a T> {
    let value = value.cast::<T>();
    if value_length != size_of::<T>() || !value.is_aligned() {
        return Err(Failure::from_invalid(format!(
            "value with value_length {value_length} is not a {type_name}"
        )));
    }
    // SAFETY: the crate's pointer contract.
    require_pointer("value", unsafe { value.as_ref() })
}

fn convert_amounts(amounts: &[u64]) -> BTreeMap<QuantityId, u64> {
    let amounts = (0..=u16::MAX).map(QuantityId).zip(amounts.iter().copied());
    amounts.filter(|&(_, amount)| amount > 0).collect()
}

fn insert_entry<T>(entries: &mut BTreeMap<String, T>, key: &str, entry: T) -> CallResult<()> {
    match entries.insert(key.to_owned(), entry) {
        None => Ok(()),
        Some(_) => Err(Failure::from_invalid(format!(
            "entry key {key:?} is listed twice"
        ))),
    }
}

pub(crate) unsafe fn convert_assets(assets: &ZfAssets) -> CallResult<AssetSelection> {
    let mut selection = AssetSelection::default();
    // SAFETY: the crate's pointer contract.
    unsafe {
        selection.amounts = convert_amounts(borrow_array(
            "amounts",
            assets.amounts,
            assets.amount_count,
        )?);
        for entry in borrow_array("entries", assets.entries, assets.entry_count)? {
            let version = Some(entry.expected_version).filter(|&version| version > 0);
            insert_entry(
                &mut selection.entries,
                borrow_text("key", entry.key)?,
                version,
            )?;
        }
    }
    Ok(selection)
}

pub(crate) unsafe fn convert_acceptance(acceptance: &ZfAcceptance) -> CallResult<AcceptedTerms> {
    let mut give = Assets::default();
    // SAFETY: the crate's pointer contract.
    unsafe {
        give.amounts = convert_amounts(borrow_array(
            "amounts",
            acceptance.amounts,
            acceptance.amount_count,
        )?)
        .into();
        for entry in borrow_array("entries", acceptance.entries, acceptance.entry_count)? {
            let value = borrow_array("value", entry.value, entry.value_length)?
                .to_vec()
                .into();
            let key = borrow_text("key", entry.key)?;
            insert_entry(&mut give.entries, key, StateEntry { version: 0, value })?;
        }
        let take = convert_assets(&acceptance.take)?;
        Ok(AcceptedTerms { give, take })
    }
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
