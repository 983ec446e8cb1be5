//! The requests and responses of hosts, operators and peers, and the data that they carry.
//!
//! Invariant: this module depends on no other part of the node.

mod account;
mod control;
mod error;
pub(crate) mod peer;
mod reconcile;
mod region;
mod region_status;
mod status;
mod view;
pub(crate) mod view_pages;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{AccountId, RegionId};
use zinc_flux_replication::{GroupId, NodeId};

pub use account::*;
pub use control::*;
pub use error::*;
pub use reconcile::*;
pub use region::*;
pub use region_status::*;
pub use status::*;
pub use view::*;

/// Returns the Raft group that replicates `region`.
pub(crate) fn get_group_id(region: RegionId) -> GroupId {
    GroupId(region.0)
}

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
}

/// A [`Request`], or a request between nodes. Hosts cannot name this type, so they cannot bypass
/// the directory or a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AnyRequest {
    Region(RegionId, AnyRegionRequest),
    Control(AnyControlRequest),
    LocateAccount {
        account: AccountId,
        region_hint: Option<RegionId>,
    },
    /// One step of `LocateAccount`.
    SearchAccount(AccountSearch),
}

impl From<Request> for AnyRequest {
    fn from(request: Request) -> Self {
        match request {
            Request::Region(region, request) => Self::Region(region, request.into()),
            Request::Control(request) => Self::Control(request.into()),
            Request::LocateAccount {
                account,
                region_hint,
            } => Self::LocateAccount {
                account,
                region_hint,
            },
        }
    }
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
    /// The result of a search between nodes.
    #[doc(hidden)]
    AccountSearch(AccountSearchResult),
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
