//! The searches for the accounts that commands inside ticks lack.
//!
//! Invariant: a result serves only the command keys that lacked the account before its search
//! began. A later command may follow the account's creation or closure.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::{MissingAccount, RegionLeader};
use crate::limits::MAX_CLAIM_COUNT;
use crate::{AccountId, Command, CommandKey, RegionId};

/// A retry may use the result of a search for this long, and at least for one tick.
const LOCATION_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct TickSearches {
    /// The misses whose search has not begun.
    misses: BTreeMap<(AccountId, CommandKey), MissingAccount>,
    /// By account, the commands that its running search serves.
    pending_keys: BTreeMap<AccountId, BTreeSet<CommandKey>>,
    /// By command and account, the account's region, or `None` if it does not exist.
    locations: BTreeMap<(CommandKey, AccountId), Option<RegionId>>,
    /// The keys of `locations`, with the time and the tick of each result.
    expiry_queue: VecDeque<((CommandKey, AccountId), Duration, u64)>,
}

impl TickSearches {
    pub fn list_locations(&self, key: CommandKey) -> BTreeMap<AccountId, Option<RegionId>> {
        (self
            .locations
            .range((key, AccountId(0))..=(key, AccountId(u64::MAX))))
        .map(|(&(_, account), &region)| (account, region))
        .collect()
    }
}

impl RegionLeader {
    pub(super) fn record_tick_miss(&mut self, command: &Command) {
        if self.tick_searches.misses.len() >= MAX_CLAIM_COUNT {
            return;
        }
        let mut accounts = BTreeMap::new();
        self.collect_missing_accounts(command, &mut accounts);
        let (searches, key) = (&mut self.tick_searches, command.key);
        for (account, missing) in accounts {
            if !searches.locations.contains_key(&(key, account))
                && !(searches.pending_keys.get(&account)).is_some_and(|keys| keys.contains(&key))
            {
                searches.misses.insert((account, key), missing);
            }
        }
    }

    /// Returns whether [`take_tick_misses`](Self::take_tick_misses) may have any.
    pub fn has_tick_misses(&self) -> bool {
        !self.tick_searches.misses.is_empty()
    }

    /// Removes the accounts for which commands have failed with `AccountUnresolved` inside ticks,
    /// except those with a running search. The caller starts a search for each, and ends it with
    /// [`finish_tick_search`](Self::finish_tick_search).
    pub fn take_tick_misses(&mut self) -> BTreeMap<AccountId, MissingAccount> {
        let searches = &mut self.tick_searches;
        let misses: Vec<_> = (searches.misses)
            .extract_if(.., |(account, _), _| {
                !searches.pending_keys.contains_key(account)
            })
            .collect();
        let mut accounts = BTreeMap::new();
        for ((account, key), miss) in misses {
            if let Some(mut missing) = self.find_missing_account(account, miss.needs_claim) {
                missing.purpose = miss.purpose;
                (accounts.entry(account).or_insert(missing)).merge_demands(missing);
                (self.tick_searches.pending_keys.entry(account).or_default()).insert(key);
            }
        }
        accounts
    }

    /// Ends the search for `account`. `location` is absent if it failed or ended in a claim, and is
    /// otherwise as in [`set_account_location`](Self::set_account_location).
    pub fn finish_tick_search(
        &mut self,
        now: Duration,
        account: AccountId,
        location: Option<Option<RegionId>>,
    ) {
        let searches = &mut self.tick_searches;
        if let (Some(keys), Some(region)) = (searches.pending_keys.remove(&account), location) {
            for key in keys {
                searches.locations.insert((key, account), region);
                (searches.expiry_queue).push_back(((key, account), now, self.logged.tick));
            }
        }
    }

    /// Discards the search results whose commands have had time to retry.
    pub fn expire_tick_locations(&mut self, now: Duration) {
        let searches = &mut self.tick_searches;
        while let Some((key, ..)) = searches.expiry_queue.pop_front_if(|&mut (_, time, tick)| {
            now >= time + LOCATION_LIFETIME && self.logged.tick > tick
        }) {
            searches.locations.remove(&key);
        }
    }
}
