//! Answers a batch of reads.
//!
//! Invariant: a batch gets the results of its first reads, at least one. The more reads wait for
//! one confirmation, the fewer each batch gets, which keeps that step short and refuses no caller.

use std::ops::Bound;

use zinc_flux_ledger::{Account, AccountId, AccountTable, RegionState};

use crate::message::{
    AccountSummary, MAX_ACCOUNT_PAGE_LENGTH, MAX_BATCH_READ_COUNT, Read, ReadResult,
};

/// A batch gets this many reads, divided by its position among the waiting requests.
const SHARED_READ_COUNT: usize = 4 * MAX_BATCH_READ_COUNT;
/// A batch ends once its results exceed the minimum plus this much for each of its reads.
const RESULT_BYTES_PER_READ: usize = 1 << 10;
const MIN_RESULT_BYTES: usize = 64 << 10;
const BALANCE_BYTES: usize = 10;
/// A page of accounts ends once it has this many balances.
const MAX_PAGE_BALANCE_COUNT: usize = 1 << 14;

/// Returns the most reads of a batch that waits behind `request_count` requests.
pub(super) fn compute_read_limit(request_count: usize) -> usize {
    (SHARED_READ_COUNT / (request_count + 1)).clamp(1, MAX_BATCH_READ_COUNT)
}

/// The result for an entry that is on disk is its account. `entry_keys` gets its index and its key.
pub(super) fn evaluate_batch(
    state: &RegionState,
    reads: &[Read],
    entry_keys: &mut Vec<(usize, String)>,
) -> Vec<ReadResult> {
    let mut results = Vec::with_capacity(reads.len());
    let (max_bytes, mut byte_count) = (MIN_RESULT_BYTES + reads.len() * RESULT_BYTES_PER_READ, 0);
    for read in reads {
        let result = evaluate_read(state, read).unwrap_or(ReadResult::AccountAbsent);
        if let (Read::State(_, key), ReadResult::Account(_)) = (read, &result) {
            entry_keys.push((results.len(), key.clone()));
        }
        byte_count += match &result {
            ReadResult::Account(account) => estimate_account_bytes(account),
            ReadResult::State(Some(entry)) => entry.value.len(),
            ReadResult::AccountPage(..) => max_bytes + 1,
            _ => 0,
        };
        results.push(result);
        if byte_count > max_bytes {
            break;
        }
    }
    results
}

fn evaluate_read(state: &RegionState, read: &Read) -> Option<ReadResult> {
    let accounts = state.get_accounts();
    Some(match read {
        Read::Account(account) => ReadResult::Account(accounts.get(account)?.clone()),
        Read::State(Some(account), key) => match accounts.get(account)? {
            account if account.state.is_loaded() => {
                ReadResult::State(account.state.get(key).cloned())
            }
            account => ReadResult::Account(account.clone()),
        },
        Read::State(None, key) => {
            ReadResult::State(state.get_application_state().get(key).cloned())
        }
        &Read::AccountPage { after, max_count } => list_accounts(accounts, after, max_count),
    })
}

fn list_accounts(table: &AccountTable, after: Option<AccountId>, max_count: u32) -> ReadResult {
    let start = after.map_or(Bound::Unbounded, Bound::Excluded);
    let (mut page, mut balance_count) = (Vec::new(), 0);
    for (account, contents) in table.scan((start, Bound::Unbounded)) {
        if page.len() >= max_count.min(MAX_ACCOUNT_PAGE_LENGTH) as usize
            || balance_count >= MAX_PAGE_BALANCE_COUNT
        {
            return ReadResult::AccountPage(page, true);
        }
        balance_count += contents.balances.len();
        page.push(AccountSummary {
            account,
            balances: contents.balances.clone(),
            state_bytes: contents.state.measure_bytes(),
        });
    }
    ReadResult::AccountPage(page, false)
}

fn estimate_account_bytes(account: &Account) -> usize {
    let offers = account.offers.get_received().values();
    let offered_entries = offers.flat_map(|offer| offer.give.entries.values());
    account.balances.len() * BALANCE_BYTES
        + account.state.measure_bytes()
        + offered_entries
            .map(|entry| entry.value.len())
            .sum::<usize>()
}
