//! Orders the parked requests that may create the same account.
//!
//! Invariant: only the first such request asks for the grant, because concurrent claims revoke each other.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zinc_flux_ledger::AccountId;

#[derive(Default)]
struct Claimants {
    /// The numbers of the requests, in ascending order.
    numbers: SmallVec<[u64; 2]>,
    /// Whether the account was found to exist, so that concurrent searches do no harm.
    exists: bool,
}

#[derive(Default)]
pub(super) struct ClaimQueue(FxHashMap<AccountId, Claimants>);

impl ClaimQueue {
    pub fn add_request(&mut self, number: u64, accounts: impl Iterator<Item = AccountId>) {
        for account in accounts {
            let numbers = &mut self.0.entry(account).or_default().numbers;
            if let Err(index) = numbers.binary_search(&number) {
                numbers.insert(index, number);
            }
        }
    }

    pub fn remove_request(&mut self, number: u64, accounts: impl Iterator<Item = AccountId>) {
        for account in accounts {
            if let Entry::Occupied(mut entry) = self.0.entry(account) {
                entry.get_mut().numbers.retain(|other| *other != number);
                if entry.get().numbers.is_empty() {
                    entry.remove();
                }
            }
        }
        if self.0.is_empty() {
            self.0.shrink_to(0);
        }
    }

    pub fn record_existence(&mut self, account: AccountId) {
        if let Some(claimants) = self.0.get_mut(&account) {
            claimants.exists = true;
        }
    }

    fn find_predecessors(&self, number: u64, account: AccountId) -> Option<&Claimants> {
        (self.0.get(&account)).filter(|claimants| claimants.numbers[0] < number)
    }

    /// Returns whether a request before `number` may create `account`.
    pub fn has_predecessor(&self, number: u64, account: AccountId) -> bool {
        self.find_predecessors(number, account).is_some()
    }

    pub fn may_search(&self, number: u64, account: AccountId) -> bool {
        (self.find_predecessors(number, account)).is_none_or(|claimants| claimants.exists)
    }
}
