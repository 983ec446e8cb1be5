//! Requests that this node originates.
//!
//! Invariant: a pending request has exactly one timer, no later than its deadline.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use super::removal::redirect_to_heir;
use super::{InboundRequest, ReplyTo, RequestMessage};
use crate::context::{Channel, Context};
use crate::message::{
    AnyRequest, Destination, RequestError, RequestId, RequestResult, ShardId, get_group_id,
};

/// Requests beyond this many pending ones fail with [`RequestError::Overloaded`].
pub const MAX_PENDING_REQUEST_COUNT: usize = 32_768;

/// Commands also fail with `Overloaded` while the pending ones occupy this much.
const MAX_PENDING_COMMAND_BYTES: usize = 32 << 20;
/// A group that has answered none of its pending commands for this long has a smaller limit of its own.
/// Clients' retries would otherwise accumulate during a partition, and all arrive at its end.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_STALLED_COMMAND_BYTES: usize = 8 << 10;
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
    Shard(ShardId),
    Reconciler,
}

struct PendingRequest {
    requester: Requester,
    destination: Destination,
    request: AnyRequest,
    command_bytes: usize,
    start_time: Duration,
    deadline: Duration,
    /// The part of `deadline` that allows for slow commits, if the request waits for any.
    commit_allowance: Option<Duration>,
    timer: Duration,
    /// When the request is retransmitted, if `timer` is for the route query that precedes that.
    retransmit_time: Option<Duration>,
    attempt_count: u32,
    /// Consecutive transmissions to `target` without a reply.
    unanswered_count: u32,
    target: Option<NodeId>,
}

impl PendingRequest {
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
    command_bytes: usize,
    pending: FxHashMap<RequestId, PendingRequest>,
    timers: BTreeSet<(Duration, RequestId)>,
    by_group: BTreeSet<(GroupId, RequestId)>,
    /// When each group last answered commands.
    reply_times: FxHashMap<GroupId, Duration>,
    completed: VecDeque<(Requester, RequestId, RequestResult)>,
}

impl OutboundRequests {
    /// IDs start at random, so that a response to an earlier process matches no request.
    pub(crate) fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            next_id: random.u64(..1 << 62),
            command_bytes: 0,
            pending: FxHashMap::default(),
            timers: BTreeSet::new(),
            by_group: BTreeSet::new(),
            reply_times: FxHashMap::default(),
            completed: VecDeque::new(),
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub(crate) fn poll_completed(&mut self) -> Option<(Requester, RequestId, RequestResult)> {
        self.completed.pop_front()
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

    fn has_command_capacity(
        &self,
        now: Duration,
        destination: Destination,
        commit_allowance: Duration,
    ) -> bool {
        let Destination::Leader(group) = destination else {
            return true;
        };
        let mut batches = (self.list_pending_ids(group).map(|id| &self.pending[&id]))
            .filter(|pending| pending.command_bytes > 0)
            .peekable();
        let is_old = |&time: &Duration| now >= time + STALL_TIMEOUT + commit_allowance;
        if self.reply_times.get(&group).is_none_or(is_old)
            && batches
                .peek()
                .is_some_and(|oldest| is_old(&oldest.start_time))
        {
            let mut remaining_bytes = MAX_STALLED_COMMAND_BYTES;
            return batches.all(|pending| {
                remaining_bytes = remaining_bytes.saturating_sub(pending.command_bytes);
                remaining_bytes > 0
            });
        }
        self.command_bytes < MAX_PENDING_COMMAND_BYTES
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

    fn complete_request(&mut self, id: RequestId, result: RequestResult) {
        let Some(pending) = self.pending.remove(&id) else {
            return;
        };
        self.timers.remove(&(pending.timer, id));
        if let Some(group) = pending.get_group() {
            self.by_group.remove(&(group, id));
        }
        self.command_bytes -= pending.command_bytes;
        self.completed.push_back((pending.requester, id, result));
    }
}

impl Context {
    /// Returns the time by which slow disks lengthen each timeout that covers a commit.
    pub(crate) fn get_commit_allowance(&self) -> Duration {
        (self.replication.get_sync_duration() * MAX_COMMIT_SYNC_COUNT).min(MAX_COMMIT_ALLOWANCE)
    }

    /// Sends a request for the control plane, whose `handle_response` receives the outcome.
    pub(crate) fn send_request(
        &mut self,
        destination: Destination,
        request: AnyRequest,
        timeout: Duration,
    ) -> RequestId {
        self.send_request_as(Requester::Control, destination, request, timeout)
    }

    /// Sends `request`, and retransmits it until a response arrives or `timeout` passes.
    pub(crate) fn send_request_as(
        &mut self,
        requester: Requester,
        destination: Destination,
        request: AnyRequest,
        timeout: Duration,
    ) -> RequestId {
        let awaits_commit = matches!(destination, Destination::Leader(_))
            || matches!(request, AnyRequest::Locator(_));
        let commit_allowance = self.get_commit_allowance() * u32::from(awaits_commit);
        let requests = &mut self.outbound_requests;
        let start_time = self.now.monotonic;
        let command_bytes = match &request {
            AnyRequest::Region(_, request) => request.estimate_command_bytes(),
            _ => 0,
        };
        let has_capacity = requests.pending.len() < MAX_PENDING_REQUEST_COUNT
            && (command_bytes == 0
                || requests.has_command_capacity(start_time, destination, commit_allowance));
        if requester != Requester::Control && !has_capacity {
            return requests.refuse_request(requester, RequestError::Overloaded);
        }
        let id = requests.allocate_id();
        requests.command_bytes += command_bytes;
        let deadline = (start_time + commit_allowance).saturating_add(timeout);
        let pending = PendingRequest {
            requester,
            destination,
            request,
            command_bytes,
            start_time,
            deadline,
            commit_allowance: awaits_commit.then_some(commit_allowance),
            timer: deadline,
            retransmit_time: None,
            attempt_count: 0,
            unanswered_count: 0,
            target: None,
        };
        if let Some(group) = pending.get_group() {
            requests.by_group.insert((group, id));
        }
        requests.pending.insert(id, pending);
        self.transmit_request(id);
        id
    }

    /// Retransmits or fails each request whose timer is due.
    pub(crate) fn run_request_timers(&mut self) {
        let now = self.now.monotonic;
        while let Some(&(time, id)) = self.outbound_requests.timers.first()
            && time <= now
        {
            let current_allowance = self.get_commit_allowance();
            let pending = (self.outbound_requests.pending.get_mut(&id))
                .expect("a timer belongs to a pending request");
            // The disks may have slowed down since the request began.
            if let Some(allowance) = &mut pending.commit_allowance {
                pending.deadline = pending
                    .deadline
                    .saturating_add(current_allowance.saturating_sub(*allowance));
                *allowance = current_allowance.max(*allowance);
            }
            let retransmit_time = pending.retransmit_time.take();
            if pending.deadline <= now {
                self.outbound_requests
                    .complete_request(id, Err(RequestError::Timeout));
                continue;
            }
            // The first redirect already names the leader, or subscribes to its election.
            let is_first_redirect = pending.target.is_none() && pending.attempt_count == 1;
            let target = pending.target;
            if let Some(group) = pending.get_group().filter(|_| !is_first_redirect) {
                self.query_route(group);
            }
            if let Some(peer) = target {
                self.check_path(peer, Channel::Request);
            }
            match retransmit_time {
                Some(time) => self.outbound_requests.set_timer(id, time),
                None => self.transmit_request(id),
            }
        }
    }

    /// Sends the pending requests of `group` to its new leader.
    pub(crate) fn redirect_requests(&mut self, group: GroupId) {
        let target = self.routes.get_target(group);
        let requests = &self.outbound_requests;
        let misdirected_ids: Vec<RequestId> = requests
            .list_pending_ids(group)
            .filter(|id| requests.pending[id].target != target)
            .collect();
        for id in misdirected_ids {
            self.transmit_request(id);
        }
    }

    /// Looks for the new leaders of the groups whose requests went to `peer`, which is down.
    pub(crate) fn query_routes_through(&mut self, peer: NodeId) {
        let requests = &self.outbound_requests;
        let affected = requests
            .by_group
            .iter()
            .filter(|(_, id)| requests.pending[id].target == Some(peer));
        for group in affected.map(|&(group, _)| group).collect::<BTreeSet<_>>() {
            self.query_route(group);
        }
    }

    pub(super) fn handle_response(&mut self, from: NodeId, id: RequestId, result: RequestResult) {
        let requests = &mut self.outbound_requests;
        let Some(pending) = requests.pending.get_mut(&id) else {
            return;
        };
        if !matches!(result, Err(RequestError::NotLeader)) {
            if result.is_ok() && pending.command_bytes > 0 {
                (requests.reply_times).extend(pending.get_group().zip(Some(self.now.monotonic)));
            }
            requests.complete_request(id, result);
        } else if pending.target == Some(from) {
            (pending.target, pending.retransmit_time) = (None, None);
            let delay = compute_backoff(
                MIN_REDIRECT_DELAY,
                MAX_REDIRECT_DELAY,
                pending.attempt_count,
            );
            requests.set_timer(id, self.now.monotonic + delay);
        }
    }

    /// Fails the request `id`, or addresses it to the heir, if its region has been removed.
    fn follow_removal(&mut self, id: RequestId) {
        let requests = &mut self.outbound_requests;
        let Some(pending) = requests.pending.get_mut(&id) else {
            return;
        };
        match redirect_to_heir(&self.routes.get_view().removals, &mut pending.request) {
            Ok(None) => {}
            Ok(Some(heir)) => {
                if let Some(group) = pending.get_group() {
                    requests.by_group.remove(&(group, id));
                }
                pending.destination = Destination::Leader(get_group_id(heir));
                requests.by_group.insert((get_group_id(heir), id));
            }
            Err(error) => requests.complete_request(id, Err(error)),
        }
    }

    fn transmit_request(&mut self, id: RequestId) {
        self.follow_removal(id);
        let Some(mut pending) = self.outbound_requests.pending.remove(&id) else {
            return;
        };
        let node = self.config.node_id;
        let target = match pending.destination {
            Destination::Local => Some(node),
            Destination::Node(target) => Some(target),
            Destination::Leader(group) => self.routes.get_target(group),
        };
        if target != pending.target {
            pending.unanswered_count = 0;
        }
        pending.target = target;
        pending.attempt_count += 1;
        pending.unanswered_count += 1;

        let group = pending.get_group();
        let mut local_request = None;
        let mut delay = compute_backoff(
            MIN_RETRANSMIT_TIMEOUT,
            MAX_RETRANSMIT_TIMEOUT,
            pending.unanswered_count,
        );
        if target == Some(node) {
            local_request = Some(pending.request.clone());
        } else if let Some(peer) = target {
            let message = RequestMessage::Request {
                id,
                group,
                request: &pending.request,
            };
            let byte_count = self.send_request_message(peer, &message) as u64;
            delay += Duration::from_nanos(byte_count * RETRANSMIT_NANOSECONDS_PER_BYTE);
        }
        let start_time = self.now.monotonic
            + target.map_or(Duration::ZERO, |peer| self.get_relay_allowance(peer));
        let is_first_remote_attempt = local_request.is_none() && pending.unanswered_count == 1;
        pending.retransmit_time = (is_first_remote_attempt && group.is_some())
            .then(|| start_time + std::mem::replace(&mut delay, ROUTE_QUERY_DELAY));
        self.outbound_requests.pending.insert(id, pending);
        self.outbound_requests.set_timer(id, start_time + delay);
        if let Some(request) = local_request {
            self.accept_request(InboundRequest {
                reply_to: ReplyTo { node, id },
                group,
                request,
            });
        }
    }
}

/// Returns `minimum` for the first attempt, doubled for each further one, up to `maximum`.
pub(crate) fn compute_backoff(
    minimum: Duration,
    maximum: Duration,
    attempt_count: u32,
) -> Duration {
    minimum
        .saturating_mul(1 << attempt_count.saturating_sub(1).min(16))
        .min(maximum)
}
