//! Reads the offers that an account has received.

use std::mem::MaybeUninit;

use zinc_flux::{AccountId, AccountLookup, Offer, OfferId, RegionResponse};

use crate::account::{ZfStateView, copy_balances, find_account};
use crate::arguments::require_pointer;
use crate::reply::ZfReply;
use crate::status::{CallResult, Failure, ZfStatus, run_call};
use crate::tick::{ZfTick, get_node_marker, read_tick};

/// An offer that an account can accept.
#[repr(C)]
pub struct ZfOffer {
    /// The offer's ID.
    pub id: u64,
    /// The account that made it.
    pub from_account: u64,
    /// When it expires.
    pub expiry_unix_ms: u64,
    /// The number of entries that an acceptance credits.
    pub give_entry_count: usize,
    /// The number of entries that it costs.
    pub take_entry_count: usize,
}

/// An entry of application state in an offer. It borrows from the reply that returned it.
#[repr(C)]
pub struct ZfOfferEntry {
    /// The key in UTF-8, without a terminator.
    pub key: *const u8,
    /// The number of bytes in `key`.
    pub key_length: usize,
    /// The offered entry. For one of the price, only the required `version`, or 0 for any.
    pub view: ZfStateView,
}

fn find_offer(
    reply: Option<&ZfReply>,
    offer_index: usize,
) -> CallResult<(&(AccountId, OfferId), &Offer)> {
    let offer = match require_pointer("reply", reply)?.get_lookup()? {
        AccountLookup::Present(account) | AccountLookup::InTransit { account, .. } => {
            account.offers.get_received().iter().nth(offer_index)
        }
        AccountLookup::Moved { .. } | AccountLookup::Unknown => None,
    };
    offer.ok_or_else(|| {
        Failure::new(
            ZfStatus::NotFound,
            format!("the account has no offer at offer_index {offer_index}"),
        )
    })
}

/// Copies `account` into a complete `reply` like that of `zf_node_read_account`, or returns
/// `ZF_STATUS_NOT_FOUND`.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_read_account(
    tick: Option<&ZfTick>,
    account: u64,
    reply: Option<&mut MaybeUninit<Box<ZfReply>>>,
) -> ZfStatus {
    let node_marker = get_node_marker(tick);
    read_tick(tick, "reply", reply, |tick| {
        let lookup = AccountLookup::Present(find_account(tick, AccountId(account))?.clone());
        Ok(ZfReply::from_response(
            node_marker,
            RegionResponse::Account(lookup),
        ))
    })
}

/// Reads the offer at `offer_index` from the reply to an account read. It returns
/// `ZF_STATUS_NOT_FOUND` after the last one.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_get_offer(
    reply: Option<&ZfReply>,
    offer_index: usize,
    offer: Option<&mut MaybeUninit<ZfOffer>>,
) -> ZfStatus {
    run_call(|| {
        let ((from_account, id), terms) = find_offer(reply, offer_index)?;
        require_pointer("offer", offer)?.write(ZfOffer {
            id: id.0,
            from_account: from_account.0,
            expiry_unix_ms: terms.expiry_unix_ms,
            give_entry_count: terms.give.entries.len(),
            take_entry_count: terms.take.entries.len(),
        });
        Ok(())
    })
}

/// Writes the offered `amounts` of the first `quantity_count` quantities, or with `is_price` those
/// that the offer costs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_reply_get_offer_amounts(
    reply: Option<&ZfReply>,
    offer_index: usize,
    is_price: bool,
    amounts: *mut MaybeUninit<u64>,
    quantity_count: usize,
) -> ZfStatus {
    run_call(|| {
        let (_, Offer { give, take, .. }) = find_offer(reply, offer_index)?;
        // SAFETY: the crate's pointer contract.
        unsafe {
            match is_price {
                true => copy_balances(&take.amounts, amounts, quantity_count),
                false => copy_balances(&give.amounts, amounts, quantity_count),
            }
        }
    })
}

/// Borrows the entry at `entry_index` of an offer. The offered entries precede those of the price.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_get_offer_entry(
    reply: Option<&ZfReply>,
    offer_index: usize,
    entry_index: usize,
    entry: Option<&mut MaybeUninit<ZfOfferEntry>>,
) -> ZfStatus {
    run_call(|| {
        let (_, Offer { give, take, .. }) = find_offer(reply, offer_index)?;
        let price_entries = take.entries.iter().map(|(key, version)| {
            (
                key,
                ZfStateView {
                    version: version.unwrap_or(0),
                    ..ZfStateView::default()
                },
            )
        });
        let offered_entries = (give.entries.iter()).map(|(key, entry)| (key, Some(entry).into()));
        let (key, view) =
            (offered_entries.chain(price_entries).nth(entry_index)).ok_or_else(|| {
                Failure::new(
                    ZfStatus::NotFound,
                    format!("the offer has no entry at entry_index {entry_index}"),
                )
            })?;
        require_pointer("entry", entry)?.write(ZfOfferEntry {
            key: key.as_ptr(),
            key_length: key.len(),
            view,
        });
        Ok(())
    })
}
