//! Sends, redirects and retransmits requests.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_ledger::CommandError;
use zinc_flux_replication::{GroupId, NodeId};

use super::trade_routing::is_region_trade;
use super::{
    MAX_COMMIT_ALLOWANCE, MAX_COMMIT_SYNC_COUNT, MAX_REDIRECT_DELAY, MAX_RETRANSMIT_TIMEOUT,
    MIN_REDIRECT_DELAY, MIN_RETRANSMIT_TIMEOUT, PendingRequest, RETRANSMIT_NANOSECONDS_PER_BYTE,
    ROUTE_QUERY_DELAY, Requester,
};
use crate::backoff::compute_backoff;
use crate::context::{Channel, Context};
use crate::message::peer::PeerRequest;
use crate::message::{
    AnyControlRequest, AnyRegionRequest, AnyRequest, Destination, LocatorRequest,
    RegionPeerRequest, RegionResponse, RequestError, RequestId, RequestResult, Response,
    ShardRequest, get_group_id,
};
use crate::request::removal::redirect_to_heir;
use crate::request::{InboundRequest, ReplyTo, RequestMessage, estimate_slow_transfer_duration};

/// A larger request is sent to a target again only after that has answered a query with `Missing`.
const MAX_REPEATED_BYTES: usize = 512;
/// A node that leaves this many reads of a cut unanswered is skipped.
const MAX_REPLICA_ATTEMPT_COUNT: u32 = 3;

/// Returns how much later `request`, of `byte_count` bytes, is retransmitted than an empty one.
fn estimate_transfer_duration(
    request: &AnyRequest,
    byte_count: usize,
    copy_count: u32,
) -> Duration {
    match request {
        // These can hold a whole region, so a needless copy blocks a path for seconds. A query may
        // overtake them on a detour.
        AnyRequest::Region(_, AnyRegionRequest::Peer(RegionPeerRequest::ExecuteStep(_)))
        | AnyRequest::Control(AnyControlRequest::Peer(PeerRequest::StageRegion(_))) => {
            estimate_slow_transfer_duration(byte_count, copy_count)
        }
        _ => Duration::from_nanos(byte_count as u64 * RETRANSMIT_NANOSECONDS_PER_BYTE),
    }
}

fn has_ordered_commands(request: &AnyRequest) -> bool {
    matches!(request, AnyRequest::Region(_, AnyRegionRequest::Peer(RegionPeerRequest::ExecuteCommands(commands)))
        if commands.len() > 1)
}

fn awaits_claim(request: &AnyRequest) -> bool {
    match request {
        AnyRequest::Shard(_, ShardRequest::Claim(_)) => true,
        AnyRequest::Locator(LocatorRequest::Resolve(_, accounts)) => {
            accounts.iter().any(|(_, missing)| missing.needs_claim)
        }
        _ => false,
    }
}

/// Reports an unknown outcome for each command that another copy of the request may still execute.
pub(crate) fn mask_unstored_errors(result: &mut RequestResult) {
    let Ok(Response::Region(RegionResponse::Commands(results))) = result else {
        return;
    };
    for result in results {
        if let Err(error @ CommandError::KeyInFuture { .. }) = result {
            let cause = error.to_string();
            *error = CommandError::Unavailable { cause };
        }
    }
}

impl Context {
    /// Returns the time by which slow disks lengthen each timeout that covers a commit.
    pub(crate) fn get_commit_allowance(&self) -> Duration {
        (self.replication.get_sync_duration() * MAX_COMMIT_SYNC_COUNT).min(MAX_COMMIT_ALLOWANCE)
    }

    /// Like [`get_commit_allowance`](Self::get_commit_allowance), but the sync in flight counts too. A claim
    /// that times out leaves an unused grant, and the next claim needs further commits to revoke that.
    pub(crate) fn get_claim_allowance(&self) -> Duration {
        let allowance = self.replication.get_sync_latency() * MAX_COMMIT_SYNC_COUNT;
        allowance.clamp(self.get_commit_allowance(), MAX_COMMIT_ALLOWANCE)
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
        // The directory answers this from memory, and its timeout starts the fallback.
        let is_status = matches!(
            request,
            AnyRequest::Control(AnyControlRequest::Peer(PeerRequest::GetStatus))
        );
        let awaits_commit = (matches!(destination, Destination::Leader(_)) && !is_status)
            || matches!(request, AnyRequest::Locator(_));
        let commit_allowance = self.get_commit_allowance() * u32::from(awaits_commit);
        let requests = &mut self.outbound_requests;
        let start_time = self.now.monotonic;
        let admission = (requester != Requester::Control)
            .then(|| requests.admit_request(start_time, &request, commit_allowance));
        let ticket = match admission.transpose() {
            Ok(ticket) => ticket.flatten(),
            Err(error) => return requests.refuse_request(requester, error),
        };
        let id = requests.allocate_id();
        let deadline = (start_time + commit_allowance).saturating_add(timeout);
        let pending = PendingRequest {
            requester,
            destination,
            request,
            ticket,
            start_time,
            deadline,
            lease_end_time: Duration::MAX,
            commit_allowance: awaits_commit.then_some(commit_allowance),
            timer: deadline,
            retransmit_time: None,
            attempt_count: 0,
            outstanding_count: 0,
            unanswered_count: 0,
            target: None,
            large_copy_number: None,
            is_confirmed: false,
            cut_search: None,
        };
        if let Some(group) = pending.get_group() {
            requests.by_group.insert((group, id));
        }
        requests.pending.insert(id, pending);
        self.transmit_request(id);
        id
    }

    /// Lets the request `id` be retransmitted only for `duration` from now. An expired lease stays expired.
    pub(crate) fn set_request_lease(&mut self, id: RequestId, duration: Duration) {
        let now = self.now.monotonic;
        if let Some(pending) = self.outbound_requests.pending.get_mut(&id)
            && now < pending.lease_end_time
        {
            pending.lease_end_time = now + duration;
        }
    }

    /// Retransmits or fails each request whose timer is due.
    pub(crate) fn run_request_timers(&mut self) {
        let now = self.now.monotonic;
        while let Some(&(time, id)) = self.outbound_requests.timers.first()
            && time <= now
        {
            let current_allowance = match awaits_claim(&self.outbound_requests.pending[&id].request)
            {
                true => self.get_claim_allowance(),
                false => self.get_commit_allowance(),
            };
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
                    .complete_request(now, id, Err(RequestError::Timeout));
                continue;
            }
            // The leader is working through the caller's earlier requests, so a copy would only add to them.
            if let Some(ticket) = pending.ticket.as_ref().filter(|_| pending.target.is_some())
                && (self.outbound_requests.credits.lock_table())
                    .is_behind_served_requests(ticket, now.saturating_sub(ROUTE_QUERY_DELAY))
            {
                pending.retransmit_time = retransmit_time.map(|time| time + ROUTE_QUERY_DELAY);
                self.outbound_requests
                    .set_timer(id, now + ROUTE_QUERY_DELAY);
                continue;
            }
            // The first redirect already names the leader, or subscribes to its election.
            let is_first_redirect = pending.target.is_none() && pending.attempt_count == 1;
            // A target that holds the request is only slow, and searches would slow it further.
            let is_confirmed = std::mem::take(&mut pending.is_confirmed);
            if pending.is_searching_cut()
                && pending.unanswered_count >= MAX_REPLICA_ATTEMPT_COUNT
                && !is_confirmed
            {
                self.skip_silent_cut_candidate(id);
                continue;
            }
            let target = pending.target.filter(|_| !is_confirmed);
            let group = (pending.get_group()).filter(|_| !is_first_redirect && !is_confirmed);
            let checks_paths = !is_region_trade(&pending.request)
                || (group.is_some() && self.outbound_requests.trade_routing.admit_path_check(now));
            if let Some(group) = group {
                let routing = &self.outbound_requests.trade_routing;
                let mut peers = self.routes.list_candidates(group);
                peers.retain(|&mut peer| checks_paths || !routing.is_silent(now, peer));
                self.query_replicas(group, &peers, checks_paths);
            }
            if let Some(peer) = target.filter(|_| checks_paths) {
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

    pub(in crate::request) fn handle_response(
        &mut self,
        from: NodeId,
        id: RequestId,
        mut result: RequestResult,
    ) {
        self.outbound_requests.trade_routing.record_response(from);
        if self.handle_missing_cut(from, id, &result) {
            return;
        }
        let requests = &mut self.outbound_requests;
        let Some(pending) = requests.pending.get_mut(&id) else {
            return;
        };
        let now = self.now.monotonic;
        // Another copy may be executed, so the submitter must not learn of a leader's refusal.
        if !matches!(
            result,
            Err(RequestError::NotLeader | RequestError::NotAdmitted { .. })
        ) {
            if result.is_ok() && pending.ticket.is_some() {
                (requests.reply_times).extend(pending.get_group().zip(Some(now)));
            }
            if from != self.config.node_id && pending.measures_response_delay() {
                // Slow disks do not make copies expensive.
                let delay = (now - pending.start_time)
                    .saturating_sub(pending.commit_allowance.unwrap_or_default());
                requests.response_delay.record_sample(now, delay);
            }
            if pending.outstanding_count > 1 {
                mask_unstored_errors(&mut result);
            }
            requests.complete_request(now, id, result);
        } else if pending.target == Some(from) {
            pending.outstanding_count -= 1;
            (pending.target, pending.retransmit_time) = (None, None);
            let mut delay = compute_backoff(
                MIN_REDIRECT_DELAY,
                MAX_REDIRECT_DELAY,
                pending.attempt_count,
            );
            if let Err(RequestError::NotAdmitted { retry_after, .. }) = result
                && let Some(ticket) = &pending.ticket
            {
                delay = delay.max(retry_after.min(MAX_REDIRECT_DELAY));
                requests
                    .credits
                    .lock_table()
                    .pause_flow(ticket, now + delay);
            }
            requests.set_timer(id, now + delay);
        }
    }

    /// Records that `from` is working on the request `id`.
    pub(in crate::request) fn confirm_request(&mut self, from: NodeId, id: RequestId) {
        if let Some(pending) = self.outbound_requests.pending.get_mut(&id) {
            pending.is_confirmed |= pending.target == Some(from);
        }
    }

    /// Sends the request `id` again, unless a copy has followed the query `attempt_number`.
    pub(in crate::request) fn resend_missing_request(
        &mut self,
        from: NodeId,
        id: RequestId,
        attempt_number: u32,
    ) {
        if let Some(pending) = self.outbound_requests.pending.get_mut(&id)
            && pending.target == Some(from)
            && (pending
                .large_copy_number
                .take_if(|number| *number < attempt_number))
            .is_some()
        {
            self.metrics.missing_request_count += 1;
            self.transmit_request(id);
        }
    }

    /// Fails the request `id`, or addresses it to the heir, if its region has been removed.
    fn follow_removal(&mut self, id: RequestId) {
        let requests = &mut self.outbound_requests;
        let Some(pending) = requests.pending.get_mut(&id) else {
            return;
        };
        let (group, start_time) = (pending.get_group(), pending.start_time);
        let get_outage_duration = || {
            let outage_start = group.and_then(|group| self.routes.get_outage_start(group));
            outage_start.map_or(Duration::ZERO, |time| {
                self.now.monotonic.saturating_sub(time.max(start_time))
            })
        };
        let removals = &self.routes.get_view().removals;
        match redirect_to_heir(removals, &mut pending.request, get_outage_duration) {
            Ok(None) => {}
            Ok(Some(heir)) => {
                if let Some(group) = group {
                    requests.by_group.remove(&(group, id));
                }
                pending.destination = Destination::Leader(get_group_id(heir));
                requests.by_group.insert((get_group_id(heir), id));
            }
            Err(error) => requests.complete_request(self.now.monotonic, id, Err(error)),
        }
    }

    /// Returns where the next copy of `pending` goes. The view lists a lost leader until its replacement,
    /// so a search or a delivery starts at another replica, which leads or names the leader.
    fn select_leader_target(&mut self, group: GroupId, pending: &PendingRequest) -> Option<NodeId> {
        let (now, mut target) = (self.now.monotonic, self.routes.get_target(group)?);
        let is_trade = is_region_trade(&pending.request);
        let routing = &mut self.outbound_requests.trade_routing;
        if is_trade && pending.attempt_count == 0 && routing.is_silent(now, target) {
            let mut candidates = self.routes.list_candidates(group).into_iter();
            target = (candidates.find(|&node| !routing.is_silent(now, node))).unwrap_or(target);
        }
        if pending.target != Some(target) {
            if let Some(node) = pending.target.filter(|_| is_trade) {
                routing.record_silence(now, node);
            }
            if is_trade || pending.requester == Requester::AccountLocator {
                self.count_trade_request(target);
            }
        }
        Some(target)
    }

    pub(super) fn transmit_request(&mut self, id: RequestId) {
        let requests = &mut self.outbound_requests;
        if (requests.pending.get(&id))
            .is_some_and(|pending| pending.lease_end_time <= self.now.monotonic)
        {
            return requests.complete_request(self.now.monotonic, id, Err(RequestError::Timeout));
        }
        self.follow_removal(id);
        let Some(mut pending) = self.outbound_requests.pending.remove(&id) else {
            return;
        };
        let node = self.config.node_id;
        let target = match pending.destination {
            Destination::Local => Some(node),
            Destination::Node(target) => Some(target),
            Destination::Leader(group) => self.select_leader_target(group, &pending),
        };
        if target != pending.target {
            (pending.unanswered_count, pending.large_copy_number) = (0, None);
            pending.is_confirmed = false;
        }
        pending.target = target;
        // A leader also answers `NotLeader` for a record that its successor commits.
        let is_resent = pending.attempt_count > 0;
        pending.attempt_count += 1;
        pending.unanswered_count += 1;

        let group = pending.get_group();
        let mut local_request = None;
        // A search needs several round trips before its deadline. With a backoff, their copies can
        // miss every interval in which an intermittent path works.
        let max_delay = match (pending.requester, &pending.request) {
            (Requester::AccountLocator, AnyRequest::Shard(..)) => MIN_RETRANSMIT_TIMEOUT,
            _ => MAX_RETRANSMIT_TIMEOUT,
        };
        let mut delay =
            compute_backoff(MIN_RETRANSMIT_TIMEOUT, max_delay, pending.unanswered_count);
        if target == Some(node) {
            // A copy of a request in progress would be discarded, and may be large.
            let is_in_progress = self.inbound_requests.is_in_progress(ReplyTo { node, id });
            local_request = (!is_in_progress).then(|| pending.request.clone());
            pending.outstanding_count += u32::from(local_request.is_some());
        } else if let Some(peer) = target.filter(|_| pending.large_copy_number.is_some()) {
            let attempt_number = pending.attempt_count;
            self.metrics.request_query_count += 1;
            self.send_request_message(peer, &RequestMessage::Query { id, attempt_number });
        } else if let Some(peer) = target {
            pending.outstanding_count += 1;
            let batch_term = group
                .filter(|_| !is_resent && has_ordered_commands(&pending.request))
                .map(|group| self.routes.get_leader_term(group));
            let message = RequestMessage::Request {
                id,
                group,
                is_resent,
                batch_term,
                request: &pending.request,
            };
            let byte_count = self.send_request_message(peer, &message);
            pending.large_copy_number =
                (byte_count > MAX_REPEATED_BYTES).then_some(pending.attempt_count);
            delay +=
                estimate_transfer_duration(&pending.request, byte_count, pending.outstanding_count);
        }
        let now = self.now.monotonic;
        let min_timeout = self.outbound_requests.response_delay.get_min_timeout(now);
        let allowance = target
            .filter(|&peer| peer != node)
            .map_or(Duration::ZERO, |peer| {
                (self.get_relay_allowance(peer)).max(min_timeout.saturating_sub(ROUTE_QUERY_DELAY))
            });
        let start_time = now + allowance + pending.get_pacing_allowance();
        let is_first_remote_attempt = target != Some(node) && pending.unanswered_count == 1;
        pending.retransmit_time = (is_first_remote_attempt && group.is_some())
            .then(|| start_time + std::mem::replace(&mut delay, ROUTE_QUERY_DELAY));
        self.outbound_requests.pending.insert(id, pending);
        self.outbound_requests.set_timer(id, start_time + delay);
        if let Some(request) = local_request {
            self.accept_request(
                InboundRequest {
                    reply_to: ReplyTo { node, id },
                    group,
                    request,
                },
                is_resent,
            );
        }
    }
}
