//! Accepts requests, and sends their responses.

use std::time::Duration;

use zinc_flux_replication::GroupId;

use super::{InboundRequest, MAX_IN_PROGRESS_COUNT, ReplyTo, is_cached};
use crate::context::Context;
use crate::message::{RegionResponse, RequestError, RequestResult, Response};
use crate::request::{RequestMessage, estimate_slow_transfer_duration};

/// Exceeds the time from the deadline of a payload to the next copy of its request.
const COPY_COUNT_RETENTION: Duration = Duration::from_secs(30);

impl Context {
    /// Completes an inbound request. `Err(NotLeader)` makes its origin retry.
    pub(crate) fn respond(&mut self, reply_to: ReplyTo, result: RequestResult) {
        self.inbound_requests.finish_request(reply_to, &result);
        self.metrics.overloaded_request_count +=
            u64::from(matches!(result, Err(RequestError::Overloaded)));
        if reply_to.node == self.config.node_id {
            return self.handle_response(reply_to.node, reply_to.id, result);
        }
        let byte_count = self.send_response(reply_to, &result);
        if is_cached(&result, byte_count) {
            self.inbound_requests.cache_response(reply_to, result);
        } else if let Ok(Response::Region(RegionResponse::MergePayload(..))) = result {
            let now = self.now.monotonic;
            let deadlines = &mut self.inbound_requests.payload_deadlines;
            let copy_count = deadlines.get(&reply_to).map_or(1, |entry| entry.1 + 1);
            let duration = estimate_slow_transfer_duration(byte_count, copy_count);
            deadlines.retain(|_, entry| now < entry.0 + COPY_COUNT_RETENTION);
            deadlines.insert(reply_to, (now + duration, copy_count));
        }
    }

    /// Counts commands that could wait for an imminent tick.
    pub(crate) fn record_commands(&mut self, reply_to: ReplyTo, command_count: usize) {
        let in_progress = &self.inbound_requests.in_progress;
        let is_unanswered = |(node, id)| in_progress.contains_key(&ReplyTo { node, id });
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

    pub(in crate::request) fn accept_request(&mut self, inbound: InboundRequest, is_resent: bool) {
        let reply_to = inbound.reply_to;
        if self.answer_duplicate(reply_to) {
            return;
        }
        let requests = &mut self.inbound_requests;
        let is_resent = is_resent || requests.partial_batches.contains(&reply_to);
        requests.in_progress.insert(reply_to, is_resent);
        if requests.in_progress.len() > MAX_IN_PROGRESS_COUNT {
            self.respond(reply_to, Err(RequestError::Overloaded));
        } else {
            requests.queue.push_back(inbound);
        }
    }

    /// Returns whether this node still knows the request of `reply_to`, and tells its origin if so.
    pub(in crate::request) fn answer_duplicate(&mut self, reply_to: ReplyTo) -> bool {
        let requests = &self.inbound_requests;
        if (requests.payload_deadlines.get(&reply_to))
            .is_some_and(|&(deadline, _)| self.now.monotonic < deadline)
        {
            return true;
        }
        if let Some(result) = requests.cached_responses.get(&reply_to).cloned() {
            self.send_response(reply_to, &result);
            return true;
        }
        let is_in_progress = requests.is_in_progress(reply_to);
        if is_in_progress && reply_to.node != self.config.node_id {
            self.send_request_message(
                reply_to.node,
                &RequestMessage::InProgress { id: reply_to.id },
            );
        }
        is_in_progress
    }

    fn send_response(&mut self, reply_to: ReplyTo, result: &RequestResult) -> usize {
        let message = RequestMessage::Response {
            id: reply_to.id,
            result,
        };
        self.send_request_message(reply_to.node, &message)
    }
}
