//! What a replica holds while it leads its shard.
//!
//! Invariant: it grants nothing and calls no ID absent until it has read every region since the
//! shard's creation, its upgrade from format 2, its latest reset and its latest lossy recovery.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{AccountId, CutMarker};
use zinc_flux_replication::{LogId, encode_value};

use super::closed_duplicates::ClosedDuplicateFinder;
use super::duplicates::DuplicateDetector;
use super::scan::Scan;
use super::state::{ShardCommand, ShardState};
use crate::admission::RequestStep;
use crate::context::Context;
use crate::message::{
    DuplicateAccount, Grant, ListRequest, MAX_STEP_ACCOUNT_COUNT, RegistryResponse, RequestError,
    RequestId, RequestResult, Response, ShardAnswer, ShardId, ShardRequest, ShardStatus,
};
use crate::request::{ReplyTo, compute_backoff};

/// Further requests are refused with `Overloaded`.
const MAX_WAITER_COUNT: usize = 16_384;
/// The time between scans while IDs have several holders.
const MIN_RESCAN_DELAY: Duration = Duration::from_secs(1);
const MAX_RESCAN_DELAY: Duration = Duration::from_secs(300);
/// A scan takes no further page while this many of its log entries are unapplied.
const MAX_PENDING_MERGE_COUNT: usize = 16;
/// The listed accounts that count as one step of a slice.
const STEP_ACCOUNT_COUNT: usize = 32;
/// The most regions, and the most duplicates, that a status names.
const MAX_SAMPLE_COUNT: usize = 8;

pub(super) struct ShardLeader {
    shard: ShardId,
    term: u64,
    writers: BTreeMap<LogId, ReplyTo>,
    readers: VecDeque<(u64, ReplyTo, Vec<AccountId>)>,
    read_count: u64,
    /// The reset that `scan` and `detector` belong to, once the state has a valid one.
    reset_id: Option<LogId>,
    scan: Option<Scan>,
    pending_merges: VecDeque<LogId>,
    next_scan_time: Option<Duration>,
    scan_count: u32,
    detector: DuplicateDetector,
    closed_duplicates: ClosedDuplicateFinder,
    /// The epoch of the latest marker in the log.
    marker_epoch: u64,
}

impl ShardLeader {
    pub fn new(context: &mut Context, shard: ShardId, term: u64, state: &ShardState) -> Self {
        let mut leader = Self {
            shard,
            term,
            writers: BTreeMap::new(),
            readers: VecDeque::new(),
            read_count: 0,
            reset_id: None,
            scan: None,
            pending_merges: VecDeque::new(),
            next_scan_time: None,
            scan_count: 0,
            detector: DuplicateDetector::default(),
            closed_duplicates: ClosedDuplicateFinder::default(),
            marker_epoch: state.get_marker().epoch,
        };
        leader.observe_reset(context, state);
        if leader.reset_id.is_none() {
            leader.propose_command(context, &ShardCommand::Initialize);
        }
        leader
    }

    /// Restarts the scan if `state` has a new valid reset.
    fn observe_reset(&mut self, context: &Context, state: &ShardState) {
        let reset_id = state.find_valid_reset(self.term);
        if std::mem::replace(&mut self.reset_id, reset_id) != reset_id {
            (self.scan, self.scan_count, self.detector) = Default::default();
            self.next_scan_time =
                (!state.is_complete || state.has_suspects).then_some(context.now.monotonic);
        }
    }

    fn is_complete(&self, state: &ShardState) -> bool {
        self.reset_id.is_some() && state.is_complete
    }

    /// A scan relies on each of its entries, so a failure ends the leadership.
    fn propose_command(&self, context: &mut Context, command: &ShardCommand) -> Option<LogId> {
        let group = self.shard.get_group();
        let result = context.replication.propose(group, encode_value(command));
        result
            .inspect_err(|_| context.replication.step_down(group))
            .ok()
    }

    /// Proposes `marker` unless the log has its epoch. Returns whether the log then has it.
    fn log_marker(&mut self, context: &mut Context, marker: CutMarker) -> bool {
        if marker.epoch > self.marker_epoch
            && (self.propose_command(context, &ShardCommand::AdvanceMarker(marker))).is_some()
        {
            self.marker_epoch = marker.epoch;
        }
        marker.epoch <= self.marker_epoch
    }

    /// Makes the origin retry, here or at a new leader.
    fn defer_request(&self, context: &mut Context, reply_to: ReplyTo) {
        context.redirect_origin(reply_to, self.shard.get_group());
    }

    fn send_answers(
        &self,
        context: &mut Context,
        reply_to: ReplyTo,
        answers: Option<Vec<ShardAnswer>>,
    ) {
        match answers.map(RegistryResponse::Answers) {
            Some(response) => context.respond(reply_to, Ok(Response::Registry(response))),
            None => self.defer_request(context, reply_to),
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &ShardState,
        reply_to: ReplyTo,
        request: ShardRequest,
    ) {
        if self.writers.len() + self.readers.len() >= MAX_WAITER_COUNT {
            return context.respond(reply_to, Err(RequestError::Overloaded));
        }
        let command = match request {
            ShardRequest::Peek(accounts) if !self.is_complete(state) => {
                let hints = accounts
                    .iter()
                    .map(|&id| ShardAnswer::Hint(state.find_hint(id)));
                return self.send_answers(context, reply_to, Some(hints.collect()));
            }
            ShardRequest::Find(_) | ShardRequest::Claim(_) if !self.is_complete(state) => {
                return self.defer_request(context, reply_to);
            }
            ShardRequest::Peek(accounts) => {
                let answers: Vec<_> = accounts.iter().map(|&id| state.find_account(id)).collect();
                if answers.contains(&ShardAnswer::Absent) {
                    return self.begin_read(context, reply_to, accounts);
                }
                return self.send_answers(context, reply_to, Some(answers));
            }
            ShardRequest::Find(accounts) => return self.begin_read(context, reply_to, accounts),
            ShardRequest::Rescan => {
                (self.scan_count, self.next_scan_time) = (0, Some(context.now.monotonic));
                return self.send_answers(context, reply_to, Some(Vec::new()));
            }
            ShardRequest::Claim(claims) => ShardCommand::Claim(claims),
            ShardRequest::Report(pointers, marker) => {
                if !self.log_marker(context, marker) {
                    return self.defer_request(context, reply_to);
                }
                self.closed_duplicates.record_report(&pointers);
                ShardCommand::Report(pointers)
            }
            ShardRequest::Rebuild(account, entry) => ShardCommand::Rebuild(account, entry),
            ShardRequest::Reset(condition) => ShardCommand::Reset(condition),
        };
        match self.propose_command(context, &command) {
            Some(id) => _ = self.writers.insert(id, reply_to),
            None => self.defer_request(context, reply_to),
        }
    }

    fn begin_read(&mut self, context: &mut Context, reply_to: ReplyTo, accounts: Vec<AccountId>) {
        self.read_count += 1;
        match (context.replication).request_read_index(self.shard.get_group(), self.read_count) {
            Ok(()) => self
                .readers
                .push_back((self.read_count, reply_to, accounts)),
            Err(_) => self.defer_request(context, reply_to),
        }
    }

    pub fn finish_reads(&mut self, context: &mut Context, state: &ShardState, token: u64) {
        while let Some((_, reply_to, accounts)) = self.readers.pop_front_if(|read| read.0 <= token)
        {
            let answers = accounts
                .into_iter()
                .map(|account| state.find_account(account));
            let answers = self.is_complete(state).then(|| answers.collect());
            self.send_answers(context, reply_to, answers);
        }
    }

    /// Takes the `answers` of the entry `id`, which `state` now includes.
    pub fn handle_commit(
        &mut self,
        context: &mut Context,
        state: &ShardState,
        id: LogId,
        answers: Option<Vec<ShardAnswer>>,
    ) {
        self.observe_reset(context, state);
        self.pending_merges.pop_front_if(|merge_id| *merge_id <= id);
        if let Some(reply_to) = self.writers.remove(&id) {
            self.send_answers(context, reply_to, answers);
        }
    }

    pub fn handle_response(&mut self, context: &mut Context, id: RequestId, result: RequestResult) {
        if let Some(scan) = &mut self.scan {
            scan.handle_response(context, id, result);
        }
    }

    /// Proposes the scan's received pages, and searches its listings once it has all, within the slice.
    fn process_pages(&mut self, context: &mut Context, reset_id: LogId) {
        let step = RequestStep::ScanRegistry;
        while self.pending_merges.len() < MAX_PENDING_MERGE_COUNT
            && let Some(page) = context
                .slices
                .poll_step(step, || self.scan.as_mut()?.take_page())
        {
            (context.slices).charge_steps(step, 2 * page.accounts.len() / STEP_ACCOUNT_COUNT);
            self.closed_duplicates.record_page(&page);
            // An empty page has a marker too, because it can result from a closure whose record is dropped.
            if self.log_marker(context, page.marker) {
                for pointers in page.list_pointers().chunks(MAX_STEP_ACCOUNT_COUNT) {
                    let pointers = pointers.to_vec();
                    let id =
                        self.propose_command(context, &ShardCommand::Merge { reset_id, pointers });
                    self.pending_merges.extend(id);
                }
            }
        }
        while let Some(scan) = self.scan.as_mut().filter(|scan| scan.has_all_pages())
            && let Some(count) = context
                .slices
                .poll_step(step, || scan.listings.search_bucket())
        {
            context
                .slices
                .charge_steps(step, count / STEP_ACCOUNT_COUNT);
        }
    }

    /// Starts, continues or finishes the scan.
    pub fn advance_scan(&mut self, context: &mut Context, state: &ShardState) {
        let (now, Some(reset_id)) = (context.now.monotonic, self.reset_id) else {
            return;
        };
        self.process_pages(context, reset_id);
        if let Some(scan) =
            (self.scan).take_if(|scan| scan.has_all_pages() && !scan.listings.has_buckets())
        {
            let has_suspects = self.detector.record_scan(scan.listings);
            let (accounts, needs_scan) = self.closed_duplicates.finish_scan();
            let has_suspects = has_suspects || needs_scan;
            if !accounts.is_empty() {
                self.propose_command(
                    context,
                    &ShardCommand::ForgetDuplicates { reset_id, accounts },
                );
            }
            self.propose_command(
                context,
                &ShardCommand::FinishScan {
                    reset_id,
                    has_suspects,
                    suspect_ids: self.detector.list_suspects(),
                    duplicate_ids: (self
                        .detector
                        .duplicates
                        .iter()
                        .map(|duplicate| duplicate.account))
                    .collect(),
                },
            );
            self.scan_count += 1;
            if has_suspects {
                let delay = compute_backoff(MIN_RESCAN_DELAY, MAX_RESCAN_DELAY, self.scan_count);
                self.next_scan_time.get_or_insert(now + delay);
            }
        }
        let view = context.routes.get_view();
        let is_created =
            (view.shards.get(self.shard.0 as usize)).is_some_and(|shard| shard.is_created);
        if self.scan.is_none()
            && (view.is_running() || (is_created && !state.is_complete))
            && self.next_scan_time.take_if(|time| *time <= now).is_some()
        {
            let request = ListRequest {
                reset: Grant {
                    shard: self.shard,
                    id: reset_id,
                },
                shard_count: state.shard_count,
                first_account: AccountId(0),
                is_initial: !state.is_complete,
            };
            self.scan = Some(Scan::new(request, self.detector.create_listings()));
            self.closed_duplicates
                .begin_scan(state.list_duplicate_ids());
        }
        if let Some(scan) = &mut self.scan {
            scan.send_requests(context, self.shard);
        }
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        match &self.scan {
            Some(scan) => scan.get_next_timeout(),
            // A scan that is overdue waits for the view, whose arrival wakes the node.
            None => self.next_scan_time.filter(|&time| time > now),
        }
    }

    pub fn get_status(&self, state: &ShardState) -> ShardStatus {
        let silent_regions = self.scan.iter().flat_map(|scan| &scan.silent_regions);
        let duplicates = &self.detector.duplicates;
        let sample_duplicate = |duplicate: &DuplicateAccount| DuplicateAccount {
            account: duplicate.account,
            regions: (duplicate.regions.iter().copied().take(MAX_SAMPLE_COUNT)).collect(),
        };
        ShardStatus {
            is_complete: self.is_complete(state),
            silent_regions: silent_regions.copied().take(MAX_SAMPLE_COUNT).collect(),
            entry_count: state.count_entries() as u64,
            is_full: state.is_full(),
            duplicate_count: duplicates.len() as u64,
            duplicates: (duplicates
                .iter()
                .take(MAX_SAMPLE_COUNT)
                .map(sample_duplicate))
            .collect(),
        }
    }

    /// Ends the leadership, and makes the origin of every unanswered request retry.
    pub fn redirect_requests(self, context: &mut Context) {
        let readers = self.readers.iter().map(|(_, reply_to, _)| reply_to);
        for &reply_to in self.writers.values().chain(readers) {
            self.defer_request(context, reply_to);
        }
    }
}
