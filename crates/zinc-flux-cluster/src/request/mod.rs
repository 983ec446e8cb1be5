//! Requests from any node to a region's leader, the directory's leader or a given node.
//!
//! Invariant: every request gets exactly one response at its origin. Delivery is at least once:
//! a node suppresses duplicates, but a new leader may run a request again, so every handler is
//! idempotent.

mod inbound;
mod outbound;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{AccountId, RegionId};
use zinc_flux_replication::{GroupId, NodeId};

use crate::account_lookup::{AccountLocation, AccountSearch, AccountSearchResult};
use crate::context::{Channel, Context};
use crate::control::{ControlError, ControlRequest, ControlResponse};
use crate::region::{RegionRequest, RegionResponse};
pub(crate) use inbound::{InboundRequest, InboundRequests, ReplyTo};
pub use outbound::MAX_PENDING_REQUEST_COUNT;
pub(crate) use outbound::{OutboundRequests, Requester, compute_backoff};

/// Matches a response to its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// Anything that a host, a client or an operator asks of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Served by the region's leader.
    Region(RegionId, RegionRequest),
    /// Served by the control plane.
    Control(ControlRequest),
    /// Finds an account, in transit too. The response is [`Response::AccountLocation`].
    LocateAccount {
        /// The account to find.
        account: AccountId,
        /// A region that holds or held the account. It spares a search of every node.
        region_hint: Option<RegionId>,
    },
    /// One step of [`Request::LocateAccount`], sent between nodes.
    SearchAccount(AccountSearch),
}

/// The successful result of a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// The result of [`Request::Region`].
    Region(RegionResponse),
    /// The result of [`Request::Control`].
    Control(ControlResponse),
    /// The result of [`Request::LocateAccount`]: `None` if no region knows the account.
    AccountLocation(Option<AccountLocation>),
    /// The result of [`Request::SearchAccount`].
    AccountSearch(AccountSearchResult),
}

/// Why a [`Request`] has no [`Response`].
///
/// After `Timeout` or `Overloaded` the outcome of a command is unknown: retry with the same key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// No response arrived before the request's timeout.
    #[error("the request timed out; its outcome is unknown")]
    Timeout,
    /// A bounded queue is full.
    #[error("the request queue is full; retry later")]
    Overloaded,
    /// The node does not lead the group. The origin retries, so a submitter never sees this.
    #[error("this node is not the leader")]
    NotLeader,
    /// The world has no such region.
    #[error("region {0} does not exist")]
    UnknownRegion(RegionId),
    /// A parameter is invalid. The request had no effect.
    #[error("{0}")]
    Invalid(String),
    /// The region no longer retains the cut, or retains it without its full state.
    #[error("region {region} does not retain the cut of epoch {epoch}")]
    CutEvicted {
        /// The region that was asked.
        region: RegionId,
        /// The requested epoch.
        epoch: u64,
    },
    /// The control plane refused or failed.
    #[error(transparent)]
    Control(#[from] ControlError),
}

impl RequestError {
    /// Returns whether the same request to the same node may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Timeout | Self::Overloaded | Self::Control(ControlError::Unavailable(_))
        )
    }
}

impl RequestError {
    pub(crate) fn from_invalid(cause: impl std::error::Error) -> Self {
        Self::Invalid(cause.to_string())
    }
}

/// The outcome of a request.
pub type RequestResult = Result<Response, RequestError>;

/// Which node serves a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// This node.
    Local,
    /// The given node, which may be this one.
    Node(NodeId),
    /// Whichever node leads the group.
    Leader(GroupId),
}

/// A message on [`Channel::Request`]. The parameters let a sender serialize from references.
#[derive(Serialize, Deserialize)]
enum RequestMessage<Body = Request, Outcome = RequestResult> {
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

type BorrowedMessage<'a> = RequestMessage<&'a Request, &'a RequestResult>;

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
