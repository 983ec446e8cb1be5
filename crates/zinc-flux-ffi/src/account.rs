//! Reads accounts and application state during a tick.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use zinc_flux::{Account, AccountId, OpenTick, QuantityId, Refusal, StateEntry};

use crate::arguments::{borrow_array_mut, borrow_text, require_pointer};
use crate::status::{CallResult, Failure, ZfStatus};
use crate::tick::{ZfTick, call_tick, read_tick, write_tick};

/// One value of application state. It borrows from the tick or reply that returned it.
#[repr(C)]
#[derive(Default)]
pub struct ZfStateView {
    /// Increased by every write; 0 if the entry is absent.
    pub version: u64,
    /// The host's bytes.
    pub value: *const u8,
    /// The number of bytes in `value`.
    pub value_length: usize,
}

impl From<Option<&StateEntry>> for ZfStateView {
    fn from(entry: Option<&StateEntry>) -> Self {
        entry.map_or_else(Self::default, |entry| Self {
            version: entry.version,
            value: entry.value.as_ptr(),
            value_length: entry.value.len(),
        })
    }
}

pub(crate) fn find_account(tick: &OpenTick, account: AccountId) -> CallResult<&Account> {
    (tick.get_accounts().get(&account))
        .ok_or_else(|| Failure::new(ZfStatus::NotFound, Refusal::AccountNotFound { account }))
}

pub(crate) unsafe fn copy_balances<'a>(
    amounts: impl IntoIterator<Item = (&'a QuantityId, &'a u64)>,
    balances: *mut MaybeUninit<u64>,
    quantity_count: usize,
) -> CallResult {
    // SAFETY: the crate's pointer contract.
    let balances = unsafe { borrow_array_mut("balances", balances, quantity_count) }?;
    balances.fill(MaybeUninit::new(0));
    for (quantity, &balance) in amounts {
        if let Some(output) = balances.get_mut(usize::from(quantity.0)) {
            output.write(balance);
        }
    }
    Ok(())
}

/// Writes up to `capacity` of the region's account IDs to `accounts`, in ascending order from
/// `first_account` on, and their number to `account_count`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_list_accounts(
    tick: Option<&ZfTick>,
    first_account: u64,
    accounts: *mut MaybeUninit<u64>,
    capacity: usize,
    account_count: Option<&mut MaybeUninit<usize>>,
) -> ZfStatus {
    read_tick(tick, "account_count", account_count, |tick| {
        // SAFETY: the crate's pointer contract.
        let outputs = unsafe { borrow_array_mut("accounts", accounts, capacity) }?;
        let accounts = tick.get_accounts().list_ids(AccountId(first_account)..);
        let mut written_count = 0;
        for (output, account) in outputs.iter_mut().zip(accounts) {
            output.write(account.0);
            written_count += 1;
        }
        Ok(written_count)
    })
}

/// Writes the balances of `account` for the first `quantity_count` quantities, or returns
/// `ZF_STATUS_NOT_FOUND`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_get_balances(
    tick: Option<&ZfTick>,
    account: u64,
    balances: *mut MaybeUninit<u64>,
    quantity_count: usize,
) -> ZfStatus {
    call_tick(tick, |tick| {
        let account = find_account(tick, AccountId(account))?;
        // SAFETY: the crate's pointer contract.
        unsafe { copy_balances(&account.balances, balances, quantity_count) }
    })
}

/// Writes whether the state of `account` is in memory, or the region lacks the account. Otherwise the
/// node loads it after this tick, and a use in this tick waits for the disk.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_request_account_state(
    tick: Option<&mut ZfTick>,
    account: u64,
    is_loaded: Option<&mut MaybeUninit<bool>>,
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        let output = require_pointer("is_loaded", is_loaded)?;
        output.write(tick.request_account_state(AccountId(account)));
        Ok(())
    })
}

/// Borrows the application state under `key` until the tick's next write or its end: that of
/// `*account`, or the region's own if `account` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_get_state(
    tick: Option<&ZfTick>,
    account: Option<&u64>,
    key: *const c_char,
    view: Option<&mut MaybeUninit<ZfStateView>>,
) -> ZfStatus {
    read_tick(tick, "view", view, |tick| {
        // SAFETY: the crate's pointer contract.
        let key = unsafe { borrow_text("key", key) }?;
        let state = match account {
            Some(&account) => &find_account(tick, AccountId(account))?.state,
            None => tick.get_application_state(),
        };
        Ok(state.get(key).into())
    })
}
