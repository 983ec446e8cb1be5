//! A request that waits for accounts, an offer or space in the outbox.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::limits::MAX_DELIVERY_COUNT;
use zinc_flux_ledger::{AccountId, MissingAccount, RegionId, RegionLeader};

use super::claim_queue::ClaimQueue;
use crate::message::{AnyRegionRequest, RegionPeerRequest, RequestId, Resolution};
use crate::request::ReplyTo;

pub(super) type MissingAccounts = BTreeMap<AccountId, MissingAccount>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SearchState {
    StartsAt(Duration),
    Pending(RequestId),
    /// The deadline has passed, and the request waits only for the finished part of its search.
    Ending(RequestId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchResult {
    Unresolved,
    Unavailable,
    Absent,
    Exists(RegionId),
}

/// The accounts that a request lacked when it was last listed, in ascending order.
#[derive(Default)]
pub(super) struct AwaitedAccounts(Vec<(AccountId, MissingAccount, SearchResult)>);

impl AwaitedAccounts {
    fn find_index(&self, account: AccountId) -> Option<usize> {
        self.0.binary_search_by_key(&account, |entry| entry.0).ok()
    }

    pub fn contains_account(&self, account: AccountId) -> bool {
        self.find_index(account).is_some()
    }

    pub fn list_accounts(&self) -> impl Iterator<Item = (AccountId, MissingAccount)> {
        self.0
            .iter()
            .map(|&(account, missing, _)| (account, missing))
    }

    pub fn list_unresolved(&self) -> impl Iterator<Item = (AccountId, MissingAccount)> {
        let entries = self
            .0
            .iter()
            .filter(|entry| entry.2 == SearchResult::Unresolved);
        entries.map(|&(account, missing, _)| (account, missing))
    }

    /// Iterates over the accounts that the request may create.
    pub fn list_claims(&self) -> impl Iterator<Item = AccountId> {
        (self.0.iter()).filter_map(|(account, missing, _)| missing.needs_claim.then_some(*account))
    }

    /// Iterates over the accounts whose search has succeeded, each with its region if it exists.
    pub fn list_locations(&self) -> impl Iterator<Item = (AccountId, Option<RegionId>)> {
        self.0
            .iter()
            .filter_map(|&(account, _, result)| match result {
                SearchResult::Exists(region) => Some((account, Some(region))),
                SearchResult::Absent => Some((account, None)),
                SearchResult::Unresolved | SearchResult::Unavailable => None,
            })
    }

    /// Stores the final result for `account`, which is neither a grant nor `Resident`.
    pub fn set_resolution(&mut self, account: AccountId, resolution: Resolution) {
        if let Some(index) = self.find_index(account) {
            self.0[index].2 = match resolution {
                Resolution::Exists(region) => SearchResult::Exists(region),
                Resolution::Absent => SearchResult::Absent,
                _ => SearchResult::Unavailable,
            };
        }
    }

    /// Replaces the accounts of the request `number`. Those that stay keep their results.
    pub fn replace_accounts(
        &mut self,
        accounts: MissingAccounts,
        number: u64,
        claims: &mut ClaimQueue,
    ) {
        let mut previous_entries = self.0.iter().peekable();
        let entries = accounts.iter().map(|(&account, &missing)| {
            while previous_entries
                .next_if(|entry| entry.0 < account)
                .is_some()
            {}
            let previous = previous_entries.next_if(|entry| entry.0 == account);
            (
                account,
                missing,
                previous.map_or(SearchResult::Unresolved, |entry| entry.2),
            )
        });
        let entries = entries.collect();
        let is_dropped = |account: &AccountId| {
            accounts
                .get(account)
                .is_none_or(|missing| !missing.needs_claim)
        };
        claims.remove_request(number, self.list_claims().filter(is_dropped));
        self.0 = entries;
        claims.add_request(number, self.list_claims());
    }
}

pub(super) struct ParkedRequest {
    /// It increases in order of arrival.
    pub number: u64,
    pub reply_to: ReplyTo,
    pub request: AnyRegionRequest,
    pub cost: usize,
    pub start_time: Duration,
    pub deadline: Duration,
    /// The part of `deadline` that allows for slow commits.
    pub commit_allowance: Duration,
    /// The pointer version of the committed state at `start_time`.
    pub committed_pointer_version: u64,
    /// Until when the request waits for an offer that it accepts.
    pub offer_deadline: Option<Duration>,
    pub accounts: AwaitedAccounts,
    /// The leader's closure version when `accounts` were listed.
    pub closure_version: u64,
    /// Whether an awaited account has arrived, or a search has left one unresolved, since then.
    pub is_outdated: bool,
    pub search: SearchState,
    /// The IDs that its searches have claimed.
    pub granted_accounts: Vec<AccountId>,
}

impl ParkedRequest {
    /// Extends an expired `deadline` of a pending claim, if the disks have slowed down since `start_time`.
    pub fn extend_claim_deadline(&mut self, now: Duration, allowance: Duration) {
        if now >= self.deadline
            && allowance > self.commit_allowance
            && matches!(self.search, SearchState::Pending(_))
            && self.accounts.list_claims().next().is_some()
        {
            self.deadline += allowance - std::mem::replace(&mut self.commit_allowance, allowance);
        }
    }

    /// Returns whether a review at `now` could change nothing.
    pub fn awaits_only_search(&self, now: Duration) -> bool {
        matches!(self.search, SearchState::Pending(_))
            && !self.is_outdated
            && self.offer_deadline.is_none()
            && now < self.deadline
    }

    /// Returns whether the outbox takes the request's transfers to each region of a recipient.
    pub fn fits_outbox(&self, leader: &RegionLeader) -> bool {
        let AnyRegionRequest::Peer(RegionPeerRequest::ExecuteCommands(commands)) = &self.request
        else {
            return true;
        };
        let counts =
            (commands.get_general_commands().iter()).map(|command| command.operations.len());
        let operation_count = counts.sum::<usize>().min(MAX_DELIVERY_COUNT / 2);
        let mut previous_region = None;
        (self
            .accounts
            .list_locations()
            .filter_map(|(_, region)| region))
        .filter(|&region| previous_region.replace(region) != Some(region))
        .all(|region| leader.count_free_deliveries(region) >= operation_count)
    }
}
