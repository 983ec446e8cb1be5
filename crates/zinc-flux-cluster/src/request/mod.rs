//! Requests from any node to a region's leader, the directory's leader or a given node.
//!
//! Invariant: every request gets exactly one response at its origin. Delivery is at least once:
//! a node suppresses duplicates, but a new leader may run a request again, so every handler is
//! idempotent.

mod inbound;
mod outbound;
mod removal;

use serde::{Deserialize, Serialize};
use zinc_flux_replication::{GroupId, NodeId};

use crate::context::{Channel, Context};
use crate::message::{AnyRequest, RequestId, RequestResult};
pub(crate) use inbound::{InboundRequest, InboundRequests, ReplyTo};
pub use outbound::MAX_PENDING_REQUEST_COUNT;
pub(crate) use outbound::{OutboundRequests, Requester, compute_backoff};

/// A message on [`Channel::Request`]. The parameters let a sender serialize from references.
#[derive(Serialize, Deserialize)]
enum RequestMessage<Body = AnyRequest, Outcome = RequestResult> {
    Request {
        id: RequestId,
        /// The group that the receiver must lead.
        group: Option<GroupId>,
        request: Body,
    },
    Response {
        id: RequestId,
        result: Outcome,
    },
}

type BorrowedMessage<'a> = RequestMessage<&'a AnyRequest, &'a RequestResult>;

impl Context {
    /// Processes one message of [`Channel::Request`].
    pub(crate) fn handle_request_message(
        &mut self,
        from: NodeId,
        payload: &[u8],
    ) -> Result<(), postcard::Error> {
        match postcard::from_bytes::<RequestMessage>(payload)? {
            RequestMessage::Request { id, group, request } => {
                let reply_to = ReplyTo { node: from, id };
                self.accept_request(InboundRequest {
                    reply_to,
                    group,
                    request,
                });
            }
            RequestMessage::Response { id, result } => self.handle_response(from, id, result),
        }
        Ok(())
    }

    fn send_request_message(&mut self, peer: NodeId, message: &BorrowedMessage<'_>) -> usize {
        self.send_message(peer, Channel::Request, message)
    }
}
