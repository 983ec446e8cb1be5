//! Requests that this node serves.
//!
//! Invariant: a request is not dispatched again while its handler has not responded.

mod protocol;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use zinc_flux_replication::{GroupId, NodeId};

use crate::message::{
    AnyRequest, ControlResponse, RegionResponse, RegistryResponse, RequestId, RequestResult,
    Response, ShardAnswer,
};

/// Requests beyond this many unanswered ones are refused with [`RequestError::Overloaded`].
const MAX_IN_PROGRESS_COUNT: usize = 65_536;
/// The oldest cached response is evicted beyond this count.
const MAX_CACHED_RESPONSE_COUNT: usize = 1024;
const MAX_CACHED_RESPONSE_BYTES: usize = 1024;
/// The oldest of `partial_batches` is evicted beyond this count.
const MAX_PARTIAL_BATCH_COUNT: usize = 1024;

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// For each unanswered request, whether an earlier copy may have been executed.
    in_progress: FxHashMap<ReplyTo, bool>,
    cached_responses: FxHashMap<ReplyTo, RequestResult>,
    cache_order: VecDeque<ReplyTo>,
    /// The resent batches in which a command failed and a later one ran. Their first copy, which has
    /// no flag, may still arrive.
    partial_batches: FxHashSet<ReplyTo>,
    partial_batch_order: VecDeque<ReplyTo>,
    /// The requests that got a merge payload, each with the time until which that may be in transit, and
    /// the number of copies. A retransmission would send the whole region again, so it is ignored until then.
    payload_deadlines: FxHashMap<ReplyTo, (Duration, u32)>,
}

impl InboundRequests {
    pub(crate) fn poll_request(&mut self) -> Option<InboundRequest> {
        self.queue.pop_front()
    }

    /// Returns whether an earlier copy of the unanswered request of `reply_to` may have been executed.
    pub(crate) fn is_resent(&self, reply_to: ReplyTo) -> bool {
        self.in_progress.get(&reply_to) == Some(&true)
    }

    pub(crate) fn is_in_progress(&self, reply_to: ReplyTo) -> bool {
        self.in_progress.contains_key(&reply_to)
    }

    /// Removes the next request if it carries commands.
    pub(crate) fn poll_commands(&mut self) -> Option<InboundRequest> {
        self.queue.pop_front_if(|inbound| {
            matches!(&inbound.request, AnyRequest::Region(_, request) if !request.get_commands().is_empty())
        })
    }

    /// Removes the request from those in progress, and records it if it is a partial batch.
    fn finish_request(&mut self, reply_to: ReplyTo, result: &RequestResult) {
        if self.in_progress.remove(&reply_to) == Some(true)
            && let Ok(Response::Region(RegionResponse::Commands(results))) = result
            && results
                .windows(2)
                .any(|pair| matches!(pair, [Err(_), Ok(_)]))
            && self.partial_batches.insert(reply_to)
        {
            if self.partial_batch_order.len() == MAX_PARTIAL_BATCH_COUNT
                && let Some(oldest) = self.partial_batch_order.pop_front()
            {
                self.partial_batches.remove(&oldest);
            }
            self.partial_batch_order.push_back(reply_to);
        }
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

/// Whether a late duplicate of the request could undo a newer change. Commands have their own
/// keys and reads change nothing, so neither needs the cache. A repeated claim would find its own
/// grant, and have to revoke it and claim again, which periodic losses can repeat indefinitely.
fn is_cached(result: &RequestResult, byte_count: usize) -> bool {
    match result {
        Ok(Response::Control(ControlResponse::Peer(_))) => false,
        Ok(Response::Control(_)) => byte_count <= MAX_CACHED_RESPONSE_BYTES,
        Ok(Response::Region(RegionResponse::Committed)) => true,
        Ok(Response::Registry(RegistryResponse::Answers(answers))) => {
            byte_count <= MAX_CACHED_RESPONSE_BYTES
                && (answers.iter()).any(|answer| matches!(answer, ShardAnswer::Granted(..)))
        }
        _ => false,
    }
}
