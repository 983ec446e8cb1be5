//! Requests from any node to a region's leader, the directory's leader or a given node.
//!
//! Invariant: every request gets exactly one response at its origin. Delivery is at least once:
//! a node suppresses duplicates, but a new leader may run a request again, so every handler is
//! idempotent.

mod inbound;
mod outbound;
mod protocol;
mod removal;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_replication::{GroupId, NodeId};

use crate::message::{AnyRequest, RequestId, RequestResult};
pub(crate) use inbound::{InboundRequest, InboundRequests, ReplyTo};
pub use outbound::MAX_PENDING_REQUEST_COUNT;
pub(crate) use outbound::{OutboundRequests, Requester, mask_unstored_errors};

pub(crate) use crate::backoff::compute_backoff;

/// Returns how long copy `copy_count` of `byte_count` bytes may be in transit. The first assumes a path of
/// 1 MB/s, and each further one half of the previous rate, so that copies cannot outpace a slow path.
pub(crate) fn estimate_slow_transfer_duration(byte_count: usize, copy_count: u32) -> Duration {
    /// Limits the wait after a lost first copy.
    const MAX_FIRST_DURATION: Duration = Duration::from_secs(30);
    /// The slowest assumed path has 8 kB/s.
    const MAX_SLOWDOWN: u32 = 128;
    let duration = Duration::from_micros(byte_count as u64);
    compute_backoff(
        duration.min(MAX_FIRST_DURATION),
        duration * MAX_SLOWDOWN,
        copy_count,
    )
}

/// A message on the request channel. The parameters let a sender serialize from references.
#[derive(Serialize, Deserialize)]
enum RequestMessage<Body = AnyRequest, Outcome = RequestResult> {
    Request {
        id: RequestId,
        /// The group that the receiver must lead.
        group: Option<GroupId>,
        /// Whether an earlier copy may have been executed.
        is_resent: bool,
        /// For the first copy of a batch of commands, the term in which the receiver was known to
        /// lead. In a later term, a retransmission may already have run on another leader.
        batch_term: Option<u64>,
        request: Body,
    },
    Response {
        id: RequestId,
        result: Outcome,
    },
    /// Is retransmitted instead of a large request, whose copies would add to the cause of the delay.
    Query {
        id: RequestId,
        attempt_number: u32,
    },
    /// Answers a query or a copy of a request whose handler has not responded.
    InProgress {
        id: RequestId,
    },
    /// Answers a query: the request or its response was lost.
    Missing {
        id: RequestId,
        attempt_number: u32,
    },
    /// Precedes the refusal of a cut's read: `nodes` have had a replica of its region.
    FormerNodes {
        id: RequestId,
        nodes: Vec<NodeId>,
    },
}

type BorrowedMessage<'a> = RequestMessage<&'a AnyRequest, &'a RequestResult>;
