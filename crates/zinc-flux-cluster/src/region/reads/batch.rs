//! Answers a batch of reads.
//!
//! Invariant: a batch gets the results of its first reads, at least one. The more reads wait for
//! one confirmation, the fewer each batch gets, which keeps that step short and refuses no caller.

use zinc_flux_ledger::{Account, RegionState};

use crate::message::{MAX_BATCH_READ_COUNT, Read, ReadResult};

/// A batch gets this many reads, divided by its position among the waiting requests.
const SHARED_READ_COUNT: usize = 4 * MAX_BATCH_READ_COUNT;
/// A batch ends once its results exceed the minimum plus this much for each of its reads.
const RESULT_BYTES_PER_READ: usize = 1 << 10;
const MIN_RESULT_BYTES: usize = 64 << 10;
const BALANCE_BYTES: usize = 10;

/// Returns the most reads of a batch that waits behind `request_count` requests.
pub(super) fn compute_read_limit(request_count: usize) -> usize {
    (SHARED_READ_COUNT / (request_count + 1)).clamp(1, MAX_BATCH_READ_COUNT)
}

pub(super) fn evaluate_batch(state: &RegionState, reads: &[Read]) -> Vec<ReadResult> {
    let mut results = Vec::with_capacity(reads.len());
    let (max_bytes, mut byte_count) = (MIN_RESULT_BYTES + reads.len() * RESULT_BYTES_PER_READ, 0);
    for read in reads {
        let result = evaluate_read(state, read).unwrap_or(ReadResult::AccountAbsent);
        byte_count += match &result {
            ReadResult::Account(account) => estimate_account_bytes(account),
            ReadResult::State(Some(entry)) => entry.value.len(),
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
        Read::State(Some(account), key) => {
            ReadResult::State(accounts.get(account)?.state.get(key).cloned())
        }
        Read::State(None, key) => {
            ReadResult::State(state.get_application_state().get(key).cloned())
        }
    })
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
