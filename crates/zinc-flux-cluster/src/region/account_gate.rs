//! Holds back the commands that name an account which their region lacks, until the registry has
//! granted the ID, named the account's region or called it absent. Other requests pass them.
//!
//! Invariant: a grant is used only in the term that asked for it, and not after this leader has
//! answered a request that revokes it. A command is refused only on a search that began after the
//! command arrived. A grant is used only behind the marker that came with it.

mod claim_queue;
mod parked_request;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{AccountId, MissingAccount, RegionId, RegionLeader};
use zinc_flux_replication::LogId;

use self::claim_queue::ClaimQueue;
use self::parked_request::{MissingAccounts, ParkedRequest, SearchState};
use super::account_search::{read_resolutions, request_partial_resolutions, request_resolutions};
use super::cut_pacing::MarkerGate;
use super::writer_context::WriterContext;
use crate::message::{
    AnyRegionRequest, Claimant, Grant, MAX_BATCH_ACCOUNT_COUNT, RegionPeerRequest, RegionRequest,
    RequestError, RequestId, RequestResult, Resolution, ShardId,
};
use crate::request::ReplyTo;

/// Further requests that would wait are refused with `Overloaded`.
const MAX_PARKED_COST: usize = 32 << 20;
/// What each missing account counts against that limit.
const MISSING_ACCOUNT_COST: usize = 256;
/// What the creation of an account costs a slice, besides its command.
const CREATION_COST: usize = 2048;
/// What each account of a page for the registry costs a slice.
const LISTED_ACCOUNT_COST: usize = 64;
/// One review takes the results of about this many accounts, and the next follows `REVIEW_INTERVAL` later.
const MAX_REVIEW_WEIGHT: usize = 768;
const GRANT_WEIGHT: usize = 4;
const REVIEW_INTERVAL: Duration = Duration::from_micros(100);
/// How long a request waits if all its commands lack an account. It is below the request's timeout.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// How long a request waits if it also has other commands, for a parcel or an offer in transit, or
/// for space in the outbox.
const MAX_SHORT_WAIT: Duration = Duration::from_millis(500);
/// How long a request with several commands waits for an offer. It may be settled and never arrive.
const MAX_BATCH_OFFER_WAIT: Duration = Duration::from_millis(100);
/// The delay before a search is repeated, after a revoked grant or for such a parcel.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A claim for a tick that is due within this time takes precedence over one for a later tick.
const MAX_URGENT_TICK_DELAY: Duration = Duration::from_secs(1);
/// A claim stays reserved for the host's next tick until that is this late.
const MAX_TICK_LATENESS: Duration = Duration::from_secs(1);

/// Who asked for a search.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchOrigin {
    Commands,
    HostClaim,
    Tick,
}

struct FinishedSearch {
    id: RequestId,
    origin: SearchOrigin,
    accounts: Vec<(AccountId, MissingAccount)>,
    resolutions: Vec<Resolution>,
    has_grant: bool,
}

#[derive(Default)]
pub(crate) struct AccountGate {
    committed_pointer_version: u64,
    next_tick_time: Option<Duration>,
    /// In order of arrival.
    parked_requests: Vec<ParkedRequest>,
    released_requests: VecDeque<ParkedRequest>,
    parked_cost: usize,
    parked_count: u64,
    claims: ClaimQueue,
    /// When the parked requests are next reviewed.
    review_time: Option<Duration>,
    /// Whether a delivery has run since the parked acceptances were reviewed.
    has_new_delivery: bool,
    pending_searches: BTreeMap<RequestId, (SearchOrigin, Vec<(AccountId, MissingAccount)>)>,
    /// The results that wait for an open tick to end, or for the admission of their grants' markers.
    finished_searches: Vec<FinishedSearch>,
    /// By shard, the latest revoked grant. It voids every earlier one that is still on its way.
    revoked_grants: BTreeMap<ShardId, LogId>,
    /// The accounts whose locations the leader holds for the latest released request.
    request_locations: Vec<AccountId>,
    /// The IDs that the request has claimed.
    request_grants: Vec<AccountId>,
}

/// Returns the accounts that `request` lacks, and whether some of its commands lack none.
fn list_missing_accounts(
    leader: &mut RegionLeader,
    request: &AnyRegionRequest,
) -> (MissingAccounts, bool) {
    let (mut accounts, mut has_ready_command) = (MissingAccounts::new(), false);
    match request {
        AnyRegionRequest::Peer(RegionPeerRequest::ExecuteCommands(commands)) => {
            let waiting_count = leader.collect_missing_batch_accounts(commands, &mut accounts);
            has_ready_command = waiting_count < commands.len();
        }
        AnyRegionRequest::Public(RegionRequest::ClaimAccounts(ids)) => {
            let find_missing = |&id| Some((id, leader.find_missing_account(id, true)?));
            accounts.extend(ids.iter().filter_map(find_missing));
        }
        AnyRegionRequest::Peer(RegionPeerRequest::ExecuteStep(step)) => {
            let find_missing = |id| Some((id, leader.find_missing_account(id, true)?));
            accounts.extend(leader.list_imported_accounts(step).filter_map(find_missing));
        }
        _ => {}
    }
    (accounts, has_ready_command)
}

/// Returns how long `request` may wait, if it accepts an offer that has not arrived.
fn find_offer_wait(leader: &mut RegionLeader, request: &AnyRegionRequest) -> Option<Duration> {
    let AnyRegionRequest::Peer(RegionPeerRequest::ExecuteCommands(commands)) = request else {
        return None;
    };
    let mut general_commands = commands.get_general_commands().iter();
    (general_commands.any(|command| leader.awaits_offer(command))).then_some(match commands.len() {
        1 => MAX_SHORT_WAIT,
        _ => MAX_BATCH_OFFER_WAIT,
    })
}

impl AccountGate {
    /// Returns the next request that can run: a released one, or else one from `pop_request` that
    /// need not wait. The caller executes it, and then calls [`finish_request`](Self::finish_request).
    pub fn poll_request<C: WriterContext>(
        &mut self,
        context: &mut C,
        leader: &mut RegionLeader,
        mut pop_request: impl FnMut(&mut C, &mut RegionLeader) -> Option<(ReplyTo, AnyRegionRequest)>,
    ) -> Option<(ReplyTo, AnyRegionRequest)> {
        self.release_request(context, leader).or_else(|| {
            loop {
                let Some(request) = pop_request(context, leader) else {
                    return self.release_acceptance(context, leader);
                };
                if let Some(request) = self.admit_request(context, leader, request) {
                    return Some(request);
                }
            }
        })
    }

    /// Lets an acceptance join the record in which its offer arrives.
    fn release_acceptance(
        &mut self,
        context: &mut impl WriterContext,
        leader: &mut RegionLeader,
    ) -> Option<(ReplyTo, AnyRegionRequest)> {
        if !std::mem::take(&mut self.has_new_delivery)
            || !(self.parked_requests.iter()).any(|parked| parked.offer_deadline.is_some())
        {
            return None;
        }
        self.recheck_requests(context, leader);
        self.release_request(context, leader)
    }

    /// Returns `request` if it can run now. Otherwise it is parked or answered.
    fn admit_request(
        &mut self,
        context: &mut impl WriterContext,
        leader: &mut RegionLeader,
        (reply_to, request): (ReplyTo, AnyRegionRequest),
    ) -> Option<(ReplyTo, AnyRegionRequest)> {
        match request {
            AnyRegionRequest::Peer(RegionPeerRequest::TraceAccount(trace)) => {
                // Two hosts that retry in every tick could otherwise revoke each other forever.
                let now = context.get_time();
                if leader.is_claim_reserved(trace.account)
                    && (self.next_tick_time).is_some_and(|time| now < time + MAX_TICK_LATENESS)
                    && (self.is_tick_urgent(now) || !trace.is_urgent)
                {
                    context.refuse_write(reply_to, RequestError::Timeout);
                    return None;
                }
                if let Some(grant) = trace.revoked_grant {
                    self.revoke_grants(grant);
                    leader.revoke_claim(trace.account);
                }
                leader.append_barrier();
            }
            AnyRegionRequest::Peer(RegionPeerRequest::ListAccounts(list)) => {
                if self.revoke_grants(list.reset) {
                    leader.revoke_claims(|account| list.includes_account(account));
                }
                let listed_count = leader.count_accounts().min(MAX_BATCH_ACCOUNT_COUNT);
                context
                    .get_resources()
                    .slices
                    .charge_cost(listed_count * LISTED_ACCOUNT_COST);
                leader.append_barrier();
            }
            AnyRegionRequest::Peer(RegionPeerRequest::Deliver(ref batch)) => {
                self.has_new_delivery |= batch.count_payments().is_none();
            }
            _ => {
                let (accounts, has_ready_command) = list_missing_accounts(leader, &request);
                let offer_wait = find_offer_wait(leader, &request);
                if !accounts.is_empty() || offer_wait.is_some() {
                    let wait = if has_ready_command {
                        MAX_SHORT_WAIT
                    } else {
                        MAX_WAIT
                    };
                    self.park_request(
                        context,
                        leader,
                        (reply_to, request),
                        accounts,
                        wait,
                        offer_wait,
                    );
                    return None;
                }
            }
        }
        Some((reply_to, request))
    }

    pub fn has_released_requests(&self) -> bool {
        !self.released_requests.is_empty()
    }

    fn is_tick_urgent(&self, now: Duration) -> bool {
        (self.next_tick_time).is_some_and(|time| time <= now + MAX_URGENT_TICK_DELAY)
    }

    /// Voids `grant` and the earlier ones of its shard. Returns whether it was not void yet.
    fn revoke_grants(&mut self, grant: Grant) -> bool {
        let revoked_id = self.revoked_grants.entry(grant.shard).or_default();
        std::mem::replace(revoked_id, grant.id.max(*revoked_id)) < grant.id
    }

    fn park_request(
        &mut self,
        context: &mut impl WriterContext,
        leader: &RegionLeader,
        (reply_to, request): (ReplyTo, AnyRegionRequest),
        accounts: MissingAccounts,
        wait: Duration,
        offer_wait: Option<Duration>,
    ) {
        if self.parked_cost >= MAX_PARKED_COST {
            return context.refuse_write(reply_to, RequestError::Overloaded);
        }
        let now = context.get_time();
        self.parked_count += 1;
        let mut parked = ParkedRequest {
            number: self.parked_count,
            reply_to,
            cost: request.estimate_cost() + accounts.len() * MISSING_ACCOUNT_COST,
            request,
            start_time: now,
            deadline: now + wait + context.get_commit_allowance(),
            commit_allowance: context.get_commit_allowance(),
            committed_pointer_version: self.committed_pointer_version,
            offer_deadline: offer_wait.map(|wait| now + wait),
            accounts: Default::default(),
            closure_version: leader.get_closure_version(),
            is_outdated: false,
            granted_accounts: Vec::new(),
            search: SearchState::StartsAt(now),
        };
        (parked.accounts).replace_accounts(accounts, parked.number, &mut self.claims);
        self.advance_search(context, leader.get_id(), &mut parked);
        self.parked_cost += parked.cost;
        self.parked_requests.push(parked);
    }

    /// Starts the search for the unresolved accounts of `parked` if that is due, and schedules the
    /// request's next review.
    fn advance_search(
        &mut self,
        context: &mut impl WriterContext,
        region: RegionId,
        parked: &mut ParkedRequest,
    ) {
        if let SearchState::StartsAt(time) = parked.search {
            let accounts: Vec<_> = (parked.accounts.list_unresolved())
                .filter(|&(account, _)| self.claims.may_search(parked.number, account))
                .collect();
            if time > context.get_time() {
                self.schedule_review(time);
            } else if !accounts.is_empty() {
                let origin = match parked.request {
                    AnyRegionRequest::Public(RegionRequest::ClaimAccounts(_)) => {
                        SearchOrigin::HostClaim
                    }
                    _ => SearchOrigin::Commands,
                };
                parked.search =
                    SearchState::Pending(self.start_search(context, region, origin, accounts));
            }
        }
        self.schedule_review(parked.offer_deadline.unwrap_or(parked.deadline));
    }

    fn start_search(
        &mut self,
        context: &mut impl WriterContext,
        region: RegionId,
        origin: SearchOrigin,
        accounts: Vec<(AccountId, MissingAccount)>,
    ) -> RequestId {
        let is_urgent = origin == SearchOrigin::Commands || self.is_tick_urgent(context.get_time());
        let id = request_resolutions(context, Claimant { region, is_urgent }, accounts.clone());
        self.pending_searches.insert(id, (origin, accounts));
        id
    }

    /// Fetches the finished part of the pending search of `parked`, so that one account in a silent
    /// region fails no command on other accounts. The deadline is extended for that, once.
    fn end_search(&mut self, context: &mut impl WriterContext, parked: &mut ParkedRequest) {
        if let SearchState::Pending(search_id) = parked.search
            && let Some(search) = self.pending_searches.get(&search_id).cloned()
        {
            let id = request_partial_resolutions(context, search_id);
            self.pending_searches.insert(id, search);
            parked.search = SearchState::Ending(id);
            parked.deadline = context.get_time() + RETRY_DELAY;
        }
    }

    fn schedule_review(&mut self, time: Duration) {
        self.review_time = Some(self.review_time.map_or(time, |other| other.min(time)));
    }

    pub fn handle_response(
        &mut self,
        id: RequestId,
        result: RequestResult,
        marker_gate: &mut MarkerGate,
    ) {
        let Some((origin, accounts)) = self.pending_searches.remove(&id) else {
            return;
        };
        let (resolutions, mut has_grant) = (read_resolutions(result, accounts.len()), false);
        for &resolution in &resolutions {
            if let Resolution::Granted(.., marker) = resolution {
                marker_gate.observe_marker(marker);
                has_grant = true;
            }
        }
        self.finished_searches.push(FinishedSearch {
            id,
            origin,
            accounts,
            resolutions,
            has_grant,
        });
    }

    /// Reviews the parked requests that lack `account` soon.
    pub fn handle_arrival(&mut self, account: AccountId) {
        for parked in &mut self.parked_requests {
            let is_awaited = parked.accounts.contains_account(account);
            parked.is_outdated |= is_awaited;
            if is_awaited || parked.offer_deadline.is_some() {
                self.review_time = Some(Duration::ZERO);
            }
        }
    }

    /// Returns when [`advance`](Self::advance) has work. An overdue review waits for the end of a
    /// tick or for a commit, either of which advances the replica.
    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        self.review_time.filter(|&time| time > now)
    }

    /// Passes finished searches to `leader`, starts those of its ticks, and releases requests.
    /// It precedes each series of [`poll_request`](Self::poll_request) calls.
    pub fn advance(
        &mut self,
        context: &mut impl WriterContext,
        leader: &mut RegionLeader,
        next_tick_time: Option<Duration>,
        admits_markers: bool,
    ) {
        let now = context.get_time();
        self.next_tick_time = next_tick_time;
        self.committed_pointer_version = context.get_committed_pointer_version();
        leader.set_committed_pointer_version(self.committed_pointer_version);
        leader.expire_tick_locations(now);
        let (mut weight, mut has_remainder) = (0, false);
        let is_due = |search: &mut FinishedSearch| {
            has_remainder = weight >= MAX_REVIEW_WEIGHT;
            let is_due = !has_remainder && (admits_markers || !search.has_grant);
            let account_weight = if search.has_grant { GRANT_WEIGHT } else { 1 };
            weight += usize::from(is_due) * search.accounts.len() * account_weight;
            is_due
        };
        let searches: Vec<_> = self.finished_searches.extract_if(.., is_due).collect();
        for search in searches {
            self.finish_search(now, leader, search);
        }
        if leader.has_tick_misses() {
            let accounts = Vec::from_iter(leader.take_tick_misses());
            if !accounts.is_empty() {
                self.start_search(context, leader.get_id(), SearchOrigin::Tick, accounts);
            }
        }
        if self.review_time.take_if(|time| *time <= now).is_some() {
            self.recheck_requests(context, leader);
        }
        if has_remainder {
            self.schedule_review(now + REVIEW_INTERVAL);
        }
    }

    fn finish_search(&mut self, now: Duration, leader: &mut RegionLeader, search: FinishedSearch) {
        let FinishedSearch {
            id,
            origin,
            accounts,
            resolutions,
            ..
        } = search;
        let mut parked = (self.parked_requests.iter_mut()).find(|parked| {
            [SearchState::Pending(id), SearchState::Ending(id)].contains(&parked.search)
        });
        for ((account, missing), resolution) in accounts.into_iter().zip(resolutions) {
            let is_local = resolution == Resolution::Exists(leader.get_id());
            if missing.needs_claim
                && matches!(resolution, Resolution::Exists(_) | Resolution::Resident)
            {
                self.claims.record_existence(account);
            }
            if let Resolution::Granted(grant, version, marker) = resolution {
                leader.append_marker(marker);
                // `Absent` would not prove the record obsolete, because it ignores uncommitted creations.
                if let Some(departure) = missing.departure {
                    leader.drop_departures(vec![(account, departure.version)]);
                }
                leader.raise_creation_version(version);
                if self.revoked_grants.get(&grant.shard) < Some(&grant.id) {
                    leader.add_claim(account, origin != SearchOrigin::Commands);
                    if let Some(parked) = &mut parked {
                        parked.granted_accounts.push(account);
                    }
                }
            } else if let Some(parked) = &mut parked
                && resolution != Resolution::Resident
                && (!is_local || now + 2 * RETRY_DELAY >= parked.start_time + MAX_SHORT_WAIT)
            {
                parked.accounts.set_resolution(account, resolution);
            }
            if origin == SearchOrigin::Tick {
                leader.finish_tick_search(now, account, to_location(resolution));
            }
        }
        if let Some(parked) = parked {
            parked.search = SearchState::StartsAt(now + RETRY_DELAY);
            parked.is_outdated |= parked.accounts.list_unresolved().next().is_some();
        }
        self.schedule_review(now);
    }

    /// Releases each request that lacks no result, unless an earlier one waits for one of its
    /// accounts and may create it.
    fn recheck_requests(&mut self, context: &mut impl WriterContext, leader: &mut RegionLeader) {
        let allowance = context.get_claim_allowance();
        for mut parked in std::mem::take(&mut self.parked_requests) {
            parked.extend_claim_deadline(context.get_time(), allowance);
            if parked.awaits_only_search(context.get_time()) {
                self.schedule_review(parked.deadline);
                self.parked_requests.push(parked);
                continue;
            }
            let ended_offer_wait = (parked.offer_deadline).take_if(|time| {
                *time <= context.get_time() || find_offer_wait(leader, &parked.request).is_none()
            });
            let is_stale = |(account, missing): (_, MissingAccount)| {
                (leader.find_missing_account(account, missing.needs_claim))
                    .is_none_or(|current| current.departure != missing.departure)
            };
            if std::mem::take(&mut parked.is_outdated)
                || ended_offer_wait.is_some()
                || parked.closure_version != leader.get_closure_version()
                || parked.accounts.list_accounts().any(is_stale)
            {
                parked.closure_version = leader.get_closure_version();
                let (accounts, _) = list_missing_accounts(leader, &parked.request);
                (parked.accounts).replace_accounts(accounts, parked.number, &mut self.claims);
            }
            let is_ready = parked.offer_deadline.is_none()
                && parked.accounts.list_unresolved().next().is_none()
                && !(parked.accounts.list_accounts())
                    .any(|(account, _)| self.claims.has_predecessor(parked.number, account));
            if !is_ready && context.get_time() >= parked.deadline {
                self.end_search(context, &mut parked);
            }
            if is_ready || context.get_time() >= parked.deadline {
                (self.claims).remove_request(parked.number, parked.accounts.list_claims());
                self.released_requests.push_back(parked);
                continue;
            }
            self.advance_search(context, leader.get_id(), &mut parked);
            self.parked_requests.push(parked);
        }
    }

    /// Removes the next request that has waited long enough, and gives `leader` its results. A slow
    /// receiver thus delays transfers before its outbox refuses them.
    fn release_request(
        &mut self,
        context: &mut impl WriterContext,
        leader: &mut RegionLeader,
    ) -> Option<(ReplyTo, AnyRegionRequest)> {
        let now = context.get_time();
        let get_deadline = |parked: &ParkedRequest| parked.start_time + MAX_SHORT_WAIT;
        let index = (self.released_requests.iter())
            .position(|parked| get_deadline(parked) <= now || parked.fits_outbox(leader));
        let Some(parked) = index.and_then(|index| self.released_requests.remove(index)) else {
            self.schedule_review(self.released_requests.iter().map(get_deadline).min()?);
            return None;
        };
        self.parked_cost -= parked.cost;
        (context.get_resources().slices).charge_cost(parked.granted_accounts.len() * CREATION_COST);
        self.request_grants = parked.granted_accounts;
        leader.set_committed_pointer_version(parked.committed_pointer_version);
        for (account, region) in parked.accounts.list_locations() {
            leader.set_account_location(account, region);
            self.request_locations.push(account);
        }
        Some((parked.reply_to, parked.request))
    }

    /// Removes from `leader` what only the latest request may use.
    pub fn finish_request(&mut self, leader: &mut RegionLeader) {
        leader.set_committed_pointer_version(self.committed_pointer_version);
        for account in self.request_locations.drain(..) {
            leader.clear_account_location(account);
        }
        for account in std::mem::take(&mut self.request_grants) {
            if leader.holds_account(account) {
                leader.revoke_claim(account);
            }
        }
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        let requests = self
            .released_requests
            .into_iter()
            .chain(self.parked_requests);
        requests.map(|parked| parked.reply_to)
    }
}

/// Returns the account's region, or `Some(None)` if it does not exist.
fn to_location(resolution: Resolution) -> Option<Option<RegionId>> {
    match resolution {
        Resolution::Exists(region) => Some(Some(region)),
        Resolution::Absent => Some(None),
        Resolution::Granted(..) | Resolution::Unavailable | Resolution::Resident => None,
    }
}
