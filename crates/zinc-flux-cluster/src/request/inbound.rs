//! Requests that this node serves.
//!
//! Invariant: a request is not dispatched again while its handler has not responded.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_replication::{GroupId, NodeId};

use super::RequestMessage;
use crate::context::Context;
use crate::message::{
    AnyRequest, ControlResponse, RegionResponse, RequestError, RequestId, RequestResult, Response,
};

/// Requests beyond this many unanswered ones are refused with [`RequestError::Overloaded`].
const MAX_IN_PROGRESS_COUNT: usize = 65_536;
/// The oldest cached response is evicted beyond this count.
const MAX_CACHED_RESPONSE_COUNT: usize = 1024;
const MAX_CACHED_RESPONSE_BYTES: usize = 1024;

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ReplyTo {
    /// The node that originated the request.
    pub(crate) node: NodeId,
    pub(crate) id: RequestId,
}

/// A request that awaits dispatch to its handler.
pub(crate) struct InboundRequest {
    pub(crate) reply_to: ReplyTo,
    /// The group that this node must lead to serve the request.
    pub(crate) group: Option<GroupId>,
    pub(crate) request: AnyRequest,
}

/// The dispatch queue and the state that suppresses duplicates.
#[derive(Default)]
pub(crate) struct InboundRequests {
    queue: VecDeque<InboundRequest>,
    in_progress: FxHashSet<ReplyTo>,
    cached_responses: FxHashMap<ReplyTo, RequestResult>,
    cache_order: VecDeque<ReplyTo>,
}

impl InboundRequests {
    pub(crate) fn poll_request(&mut self) -> Option<InboundRequest> {
        self.queue.pop_front()
    }

    /// Removes the next request if it carries commands.
    pub(crate) fn poll_commands(&mut self) -> Option<InboundRequest> {
        self.queue.pop_front_if(|inbound| {
            matches!(&inbound.request, AnyRequest::Region(_, request) if request.estimate_command_bytes() > 0)
        })
    }

    fn cache_response(&mut self, reply_to: ReplyTo, result: RequestResult) {
        if self.cache_order.len() == MAX_CACHED_RESPONSE_COUNT
            && let Some(oldest) = self.cache_order.pop_front()
        {
            self.cached_responses.remove(&oldest);
        }
        self.cache_order.push_back(reply_to);
        self.cached_responses.insert(reply_to, result);
    }
}

impl Context {
    /// Completes an inbound request. `Err(NotLeader)` makes its origin retry.
    pub(crate) fn respond(&mut self, reply_to: ReplyTo, result: RequestResult) {
        self.inbound_requests.in_progress.remove(&reply_to);
        self.metrics.overloaded_request_count +=
            u64::from(matches!(result, Err(RequestError::Overloaded)));
        if reply_to.node == self.config.node_id {
            self.handle_response(reply_to.node, reply_to.id, result);
        } else if is_cached(&result, self.send_response(reply_to, &result)) {
            self.inbound_requests.cache_response(reply_to, result);
        }
    }

    /// Counts commands that could wait for an imminent tick.
    pub(crate) fn record_commands(&mut self, reply_to: ReplyTo, command_count: usize) {
        let in_progress = &self.inbound_requests.in_progress;
        let is_unanswered = |(node, id)| in_progress.contains(&ReplyTo { node, id });
        let request = (reply_to.node, reply_to.id);
        (self.command_traffic).record_request(
            self.now.monotonic,
            request,
            command_count,
            is_unanswered,
        );
    }

    /// Makes the origin of a request retry at the leader of `group`.
    pub(crate) fn redirect_origin(&mut self, reply_to: ReplyTo, group: GroupId) {
        self.respond(reply_to, Err(RequestError::NotLeader));
        self.send_route(reply_to.node, group);
    }

    pub(super) fn accept_request(&mut self, inbound: InboundRequest) {
        let requests = &mut self.inbound_requests;
        if let Some(result) = requests.cached_responses.get(&inbound.reply_to).cloned() {
            self.send_response(inbound.reply_to, &result);
        } else if requests.in_progress.insert(inbound.reply_to) {
            if requests.in_progress.len() > MAX_IN_PROGRESS_COUNT {
                self.respond(inbound.reply_to, Err(RequestError::Overloaded));
            } else {
                requests.queue.push_back(inbound);
            }
        }
    }

    fn send_response(&mut self, reply_to: ReplyTo, result: &RequestResult) -> usize {
        let message = RequestMessage::Response {
            id: reply_to.id,
            result,
        };
        self.send_request_message(reply_to.node, &message)
    }
}

/// Whether a late duplicate of the request could undo a newer change. Commands have their own
/// keys and reads change nothing, so neither needs the cache.
fn is_cached(result: &RequestResult, byte_count: usize) -> bool {
    match result {
        Ok(Response::Control(ControlResponse::Peer(_))) => false,
        Ok(Response::Control(_)) => byte_count <= MAX_CACHED_RESPONSE_BYTES,
        Ok(Response::Region(RegionResponse::Committed | RegionResponse::ReconcileReply(_))) => true,
        _ => false,
    }
}
