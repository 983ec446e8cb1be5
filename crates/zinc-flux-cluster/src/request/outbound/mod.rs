//! Requests that this node originates.
//!
//! Invariant: a pending request has exactly one timer, no later than its deadline.

mod cut_reads;
mod protocol;
mod response_delay;
mod trade_routing;

pub(crate) use protocol::mask_unstored_errors;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use self::cut_reads::CutSearch;
use self::response_delay::ResponseDelay;
use self::trade_routing::TradeRouting;
use crate::admission::{AdmissionConfig, REQUEST_COST, SharedCredits, Ticket};
use crate::command_traffic::{PAYMENT_INTERVAL, has_only_few_payments};
use crate::message::{
    AnyRequest, Destination, RequestError, RequestId, RequestResult, ShardId, get_group_id,
};

/// Requests beyond this many pending ones fail with [`RequestError::Overloaded`].
pub const MAX_PENDING_REQUEST_COUNT: usize = 32_768;

/// A group that has answered none of its pending commands for this long has a smaller limit of its own.
/// Clients' retries would otherwise accumulate during a partition, and all arrive at its end.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_STALLED_COST: usize = 32 << 10;
/// What each command counts against that limit, at least.
const MIN_STALLED_COMMAND_COST: usize = 768;
/// A write waits for a full pipeline and then for its own record, each for up to two syncs. This
/// node's syncs stand for those of the replicas, and lengthen the timeouts of requests to a leader.
const MAX_COMMIT_SYNC_COUNT: u32 = 4;
const MAX_COMMIT_ALLOWANCE: Duration = Duration::from_secs(30);

/// A leader that has not answered after this time may have failed, so its replicas are asked to
/// check on it and to name its successor.
const ROUTE_QUERY_DELAY: Duration = Duration::from_millis(60);
const MIN_RETRANSMIT_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMIT_TIMEOUT: Duration = Duration::from_millis(800);
/// The retransmit timeout grows with the message size, as if the network carried 10 MB/s.
const RETRANSMIT_NANOSECONDS_PER_BYTE: u64 = 100;
/// The first delay after `NotLeader`, short because a new leader is usually about to act.
const MIN_REDIRECT_DELAY: Duration = Duration::from_millis(4);
const MAX_REDIRECT_DELAY: Duration = Duration::from_millis(200);

/// The part of this node that receives a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requester {
    Driver,
    Control,
    AccountLocator,
    RegionLeader(RegionId),
    DepartureReporter,
    RecoveryReporter,
    StateRepair,
    Shard(ShardId),
}

struct PendingRequest {
    requester: Requester,
    destination: Destination,
    request: AnyRequest,
    /// Present if the request has commands.
    ticket: Option<Ticket>,
    start_time: Duration,
    deadline: Duration,
    /// From this time on, the request fails instead of being retransmitted.
    lease_end_time: Duration,
    /// The part of `deadline` that allows for slow commits, if the request waits for any.
    commit_allowance: Option<Duration>,
    timer: Duration,
    /// When the request is retransmitted, if `timer` is for the route query that precedes that.
    retransmit_time: Option<Duration>,
    attempt_count: u32,
    /// The copies that were sent and not answered with `NotLeader`.
    outstanding_count: u32,
    /// Consecutive transmissions to `target` without a reply.
    unanswered_count: u32,
    target: Option<NodeId>,
    /// The attempt that last sent the request to `target`, if it is too large to be repeated.
    large_copy_number: Option<u32>,
    /// Whether `target` has reported the request as in progress since the latest timer.
    is_confirmed: bool,
    /// Present once a node has lacked the cut that the request reads.
    cut_search: Option<Box<CutSearch>>,
}

impl PendingRequest {
    fn estimate_stalled_cost(&self) -> Option<usize> {
        let AnyRequest::Region(_, request) = &self.request else {
            return None;
        };
        let min_cost = REQUEST_COST + request.get_commands().len() * MIN_STALLED_COMMAND_COST;
        Some(self.ticket.as_ref()?.cost.max(min_cost))
    }

    /// Returns whether the time until its response shows the cluster's speed. Other requests wait for
    /// an event, have waited for a new leader, or may have been lost.
    fn measures_response_delay(&self) -> bool {
        let is_prompt = matches!(
            self.requester,
            Requester::AccountLocator | Requester::RegionLeader(_)
        );
        (is_prompt || self.ticket.is_some())
            && self.get_pacing_allowance().is_zero()
            && self.unanswered_count == self.attempt_count
            && (self.attempt_count == 1 || self.is_confirmed)
    }

    /// Returns the time for which the receiver may delay the request, to commit it with others.
    fn get_pacing_allowance(&self) -> Duration {
        let is_paced = matches!(&self.request, AnyRequest::Region(_, request) if has_only_few_payments(request));
        PAYMENT_INTERVAL * u32::from(is_paced)
    }

    fn get_group(&self) -> Option<GroupId> {
        match self.destination {
            Destination::Leader(group) => Some(group),
            Destination::Local | Destination::Node(_) => None,
        }
    }
}

/// The requests that await a response, and the responses that await their requester.
pub(crate) struct OutboundRequests {
    next_id: u64,
    pub(crate) credits: SharedCredits,
    pending: FxHashMap<RequestId, PendingRequest>,
    timers: BTreeSet<(Duration, RequestId)>,
    by_group: BTreeSet<(GroupId, RequestId)>,
    /// When each group last answered commands.
    reply_times: FxHashMap<GroupId, Duration>,
    response_delay: ResponseDelay,
    trade_routing: TradeRouting,
    completed: VecDeque<(Requester, RequestId, RequestResult)>,
}

impl OutboundRequests {
    /// IDs start at random, so that a response to an earlier process matches no request.
    pub(crate) fn new(random: &mut fastrand::Rng, config: &AdmissionConfig) -> Self {
        Self {
            next_id: random.u64(..1 << 62),
            credits: SharedCredits::new(config),
            pending: FxHashMap::default(),
            timers: BTreeSet::new(),
            by_group: BTreeSet::new(),
            reply_times: FxHashMap::default(),
            response_delay: ResponseDelay::default(),
            trade_routing: TradeRouting::default(),
            completed: VecDeque::new(),
        }
    }

    pub(crate) fn is_pending(&self, id: RequestId) -> bool {
        self.pending.contains_key(&id)
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub(crate) fn poll_completed(&mut self) -> Option<(Requester, RequestId, RequestResult)> {
        self.completed.pop_front()
    }

    /// Makes each pending request time out instead of being retransmitted.
    pub(crate) fn stop_retransmissions(&mut self) {
        for pending in self.pending.values_mut() {
            pending.lease_end_time = Duration::ZERO;
        }
    }

    /// Returns the ID of a request that fails with `error` without being sent.
    pub(crate) fn refuse_request(
        &mut self,
        requester: Requester,
        error: RequestError,
    ) -> RequestId {
        let id = self.allocate_id();
        self.completed.push_back((requester, id, Err(error)));
        id
    }

    /// Decides whether a new request is sent, and takes the credit for its commands.
    fn admit_request(
        &mut self,
        now: Duration,
        request: &AnyRequest,
        commit_allowance: Duration,
    ) -> Result<Option<Ticket>, RequestError> {
        if self.pending.len() >= MAX_PENDING_REQUEST_COUNT {
            return Err(RequestError::Overloaded);
        }
        let AnyRequest::Region(region, request) = request else {
            return Ok(None);
        };
        let commands = request.get_commands();
        if commands.is_empty() {
            return Ok(None);
        }
        if self.is_stalled_and_full(now, get_group_id(*region), commit_allowance) {
            return Err(RequestError::Overloaded);
        }
        let mut credits = self.credits.lock_table();
        credits.commit_allowance = commit_allowance;
        (credits.admit_commands(now, *region, commands, request.estimate_cost())).map(Some)
    }

    fn is_stalled_and_full(
        &self,
        now: Duration,
        group: GroupId,
        commit_allowance: Duration,
    ) -> bool {
        let mut batches = (self.list_pending_ids(group).map(|id| &self.pending[&id]))
            .filter_map(|pending| Some((pending.start_time, pending.estimate_stalled_cost()?)))
            .peekable();
        let is_old = |&time: &Duration| now >= time + STALL_TIMEOUT + commit_allowance;
        let mut total_cost = 0;
        self.reply_times.get(&group).is_none_or(is_old)
            && batches.peek().is_some_and(|(time, _)| is_old(time))
            && batches.any(|(_, cost)| {
                total_cost += cost;
                total_cost >= MAX_STALLED_COST
            })
    }

    /// Iterates over the requests for the leader of `group`, oldest first.
    fn list_pending_ids(&self, group: GroupId) -> impl Iterator<Item = RequestId> {
        self.by_group
            .range((group, RequestId(0))..=(group, RequestId(u64::MAX)))
            .map(|&(_, id)| id)
    }

    fn allocate_id(&mut self) -> RequestId {
        self.next_id += 1;
        RequestId(self.next_id)
    }

    fn set_timer(&mut self, id: RequestId, time: Duration) {
        if let Some(pending) = self.pending.get_mut(&id) {
            self.timers.remove(&(pending.timer, id));
            pending.timer = time.min(pending.deadline);
            self.timers.insert((pending.timer, id));
        }
    }

    fn complete_request(&mut self, now: Duration, id: RequestId, result: RequestResult) {
        let Some(pending) = self.pending.remove(&id) else {
            return;
        };
        self.timers.remove(&(pending.timer, id));
        if let Some(group) = pending.get_group() {
            self.by_group.remove(&(group, id));
        }
        if let Some(ticket) = pending.ticket {
            (self.credits.lock_table()).release_ticket(now, ticket, result.is_ok());
        }
        self.completed.push_back((pending.requester, id, result));
    }
}
