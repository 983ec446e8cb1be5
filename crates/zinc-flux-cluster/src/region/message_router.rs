//! Finds the accounts of a leader's held messages, and expires its offers.
//!
//! Invariant: each account with a held message has a search in progress or a retry scheduled. A
//! message moves only toward the result of a search, so stale forwarding records cannot circulate it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{AccountId, MessageScan, MissingAccount, RegionId, RegionLeader};

use super::account_search::{read_resolutions, request_resolutions};
use super::writer_context::WriterContext;
use crate::message::{Claimant, MAX_BATCH_ACCOUNT_COUNT, RequestId, RequestResult, Resolution};
use crate::request::compute_backoff;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// A cancellation that found no offer is repeated after this many attempts, about 0.6 s.
const CANCELLATION_ATTEMPT_COUNT: u32 = 5;
/// The messages of an account count as undeliverable after this many attempts, about 5 s.
const MAX_PROMPT_ATTEMPT_COUNT: u32 = 8;
/// After examining this many messages, the router leaves the node to other work for `RESUME_DELAY`.
const MAX_EXAMINED_MESSAGE_COUNT: usize = 4096;
const RESUME_DELAY: Duration = Duration::from_millis(2);

#[derive(Default)]
struct Addressee {
    attempt_count: u32,
    /// `None` during a search.
    retry_time: Option<Duration>,
    /// Where an interrupted attempt resumes.
    cursor: Option<(u64, u64)>,
    region_hint: Option<RegionId>,
}

/// The accounts of one search, each with the number of its latest message at the start.
type SearchedAccounts = Vec<(AccountId, u64)>;

#[derive(Default)]
pub(crate) struct MessageRouter {
    addressees: BTreeMap<AccountId, Addressee>,
    retries: BTreeSet<(Duration, AccountId)>,
    pending_searches: BTreeMap<RequestId, SearchedAccounts>,
    /// The searches whose results wait for an open tick to end.
    finished_searches: VecDeque<((AccountId, u64), Resolution)>,
    resume_time: Duration,
    expiry_time: Option<Duration>,
}

impl MessageRouter {
    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.pending_searches.contains_key(&id)
    }

    pub fn handle_response(&mut self, id: RequestId, result: RequestResult) {
        if let Some(accounts) = self.pending_searches.remove(&id) {
            let resolutions = read_resolutions(result, accounts.len());
            self.finished_searches
                .extend(accounts.into_iter().zip(resolutions));
        }
    }

    /// Retries the messages of `account`, which has arrived, at once.
    pub fn handle_arrival(&mut self, account: AccountId) {
        if (self.addressees.get(&account)).is_some_and(|addressee| addressee.retry_time.is_some()) {
            self.schedule_retry(account, Duration::ZERO);
        }
    }

    fn schedule_retry(&mut self, account: AccountId, time: Duration) {
        let addressee = self.addressees.entry(account).or_default();
        if let Some(previous_time) = addressee.retry_time.replace(time) {
            self.retries.remove(&(previous_time, account));
        }
        self.retries.insert((time, account));
    }

    pub fn advance(&mut self, context: &mut impl WriterContext, leader: &mut RegionLeader) {
        let now = context.get_time();
        if now < self.resume_time {
            return;
        }
        let mut scan = MessageScan {
            cursor: None,
            remaining_count: MAX_EXAMINED_MESSAGE_COUNT,
        };
        while scan.remaining_count > 0
            && let Some(((account, last_number), resolution)) = self.finished_searches.pop_front()
        {
            scan.cursor = self.addressees[&account].cursor;
            match resolution {
                _ if leader.holds_account(account) => {
                    leader.deliver_held_messages(account, false, &mut scan)
                }
                Resolution::Exists(region) if region != leader.get_id() => {
                    leader.forward_held_messages(account, region, &mut scan)
                }
                Resolution::Absent => leader.return_held_messages(account, last_number, &mut scan),
                _ => scan.cursor = None,
            }
            self.finish_attempt(now, leader, account, scan.cursor);
        }
        let (mut accounts, mut requests) = (Vec::new(), Vec::new());
        while accounts.len() < MAX_BATCH_ACCOUNT_COUNT
            && scan.remaining_count > 0
            && let Some((account, repeats_cancellations)) = self.pop_due_account(now, leader)
        {
            let addressee = &self.addressees[&account];
            scan.cursor = addressee.cursor;
            leader.deliver_held_messages(account, repeats_cancellations, &mut scan);
            match leader.find_last_held_message(account) {
                Some(last_number) if !leader.holds_account(account) => {
                    // Either the hinted region or the registry may be unreachable.
                    let is_hinted = addressee.attempt_count.is_multiple_of(2);
                    let region_hint = addressee.region_hint.filter(|_| is_hinted);
                    accounts.push((account, last_number));
                    let recipient = MissingAccount {
                        region_hint,
                        ..leader.describe_recipient(account)
                    };
                    requests.push((account, recipient));
                }
                _ => self.finish_attempt(now, leader, account, scan.cursor),
            }
        }
        if scan.remaining_count == 0 {
            self.resume_time = now + RESUME_DELAY;
        }
        if !accounts.is_empty() {
            let claimant = Claimant {
                region: leader.get_id(),
                is_urgent: false,
            };
            let id = request_resolutions(context, claimant, requests);
            self.pending_searches.insert(id, accounts);
        }
    }

    /// Returns the next account to try, and whether to repeat its cancellations. Processing one message
    /// can hold another or deliver an offer, so each call looks for both.
    fn pop_due_account(
        &mut self,
        now: Duration,
        leader: &mut RegionLeader,
    ) -> Option<(AccountId, bool)> {
        self.expiry_time =
            (leader.expire_offers()).map(|delay_ms| now + Duration::from_millis(delay_ms));
        for account in leader.take_unrouted_accounts() {
            if !self.addressees.contains_key(&account) {
                self.schedule_retry(account, now);
            }
            if let Some(region) = leader.take_region_hint(account) {
                self.addressees.entry(account).or_default().region_hint = Some(region);
            }
        }
        let &(_, account) = self.retries.first().filter(|(time, _)| *time <= now)?;
        self.retries.pop_first();
        let addressee = self.addressees.entry(account).or_default();
        addressee.retry_time = None;
        Some((
            account,
            addressee.attempt_count >= CANCELLATION_ATTEMPT_COUNT,
        ))
    }

    fn finish_attempt(
        &mut self,
        now: Duration,
        leader: &RegionLeader,
        account: AccountId,
        cursor: Option<(u64, u64)>,
    ) {
        if leader.find_last_held_message(account).is_none() {
            self.addressees.remove(&account);
            return;
        }
        let addressee = self.addressees.entry(account).or_default();
        addressee.cursor = cursor;
        if cursor.is_some() {
            return self.schedule_retry(account, now);
        }
        addressee.attempt_count = addressee.attempt_count.saturating_add(1);
        let delay = compute_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, addressee.attempt_count);
        self.schedule_retry(account, now + delay);
    }

    /// Iterates over the accounts whose messages have been held for seconds.
    pub fn list_undeliverable_accounts(&self) -> impl Iterator<Item = AccountId> {
        (self.addressees.iter())
            .filter(|(_, addressee)| addressee.attempt_count > MAX_PROMPT_ATTEMPT_COUNT)
            .map(|(&account, _)| account)
    }

    /// Overdue work waits for the end of a tick, a commit or a response, which advance the replica.
    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let retry_time = self.retries.first().map(|&(time, _)| time);
        (retry_time.into_iter().chain(self.expiry_time))
            .chain([self.resume_time])
            .filter(|&time| time > now)
            .min()
    }
}
