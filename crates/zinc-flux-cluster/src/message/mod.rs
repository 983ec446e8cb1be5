//! The requests and responses of hosts, operators and peers, and the data that they carry.
//!
//! Invariant: this module depends on no other part of the node.

mod account;
mod cell_blocks;
mod control;
mod error;
pub(crate) mod host;
pub(crate) mod peer;
mod read_batch;
mod region;
mod region_status;
mod registry;
mod status;
mod topology;
mod topology_codec;
mod upgrade;
mod view;
mod view_moves;
pub(crate) mod view_pages;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{AccountId, CommandKey, RegionId};
use zinc_flux_replication::{GroupId, NodeId};

pub use account::*;
pub use cell_blocks::*;
pub use control::*;
pub use error::*;
pub use host::{HostDescriptor, HostId};
pub use read_batch::*;
pub use region::*;
pub use region_status::*;
pub use registry::*;
pub use status::*;
pub use topology::*;
pub use upgrade::*;
pub use view::*;

/// Returns the Raft group that replicates `region`.
pub(crate) fn get_group_id(region: RegionId) -> GroupId {
    GroupId(region.0)
}

/// Returns whether `group` replicates a region, and neither the directory nor a registry shard.
pub(crate) fn is_region_group(group: GroupId) -> bool {
    group != GroupId::DIRECTORY && ShardId::from_group(group).is_none()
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
        /// A region that holds or held the account. It spares a read of the registry.
        region_hint: Option<RegionId>,
    },
    /// Makes the account registry read every region again, which updates the duplicate IDs in the
    /// status. The response is [`Response::RegistryScanStarted`].
    ScanRegistry {
        /// Whether the registry also discards its entries, unused claims included. It then creates
        /// and finds no account until every region has answered.
        is_rebuild: bool,
    },
}

impl Request {
    /// Wraps an administrative change in `Keyed`. Any other request is returned unchanged.
    pub fn with_key(self, create_key: impl FnOnce() -> CommandKey) -> Self {
        match self {
            Self::Control(
                request @ (ControlRequest::SetMemberState { .. }
                | ControlRequest::MoveRegion { .. }
                | ControlRequest::AddQuantity { .. }
                | ControlRequest::SetCheckpointMode { .. }
                | ControlRequest::CreateToken(_)
                | ControlRequest::RevokeToken(_)),
            ) => Self::Control(ControlRequest::Keyed(create_key(), request.into())),
            Self::Region(
                region,
                request @ (RegionRequest::SetTickRate(_)
                | RegionRequest::SetWakeRates { .. }
                | RegionRequest::ResumeTicks),
            ) => Self::Region(region, RegionRequest::Keyed(create_key(), request.into())),
            _ => self,
        }
    }
}

/// A [`Request`], or a request between nodes. Hosts cannot name this type, so they cannot bypass
/// the directory or a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AnyRequest {
    Region(RegionId, AnyRegionRequest),
    Control(AnyControlRequest),
    Locator(LocatorRequest),
    Shard(ShardId, ShardRequest),
}

impl From<Request> for AnyRequest {
    fn from(request: Request) -> Self {
        match request {
            Request::Region(region, RegionRequest::ReadAccount(account)) => {
                Self::Locator(LocatorRequest::ReadAccount(region, account))
            }
            Request::Region(region, request) => Self::Region(region, request.into()),
            Request::Control(request) => Self::Control(request.into()),
            Request::LocateAccount {
                account,
                region_hint,
            } => Self::Locator(LocatorRequest::Locate(account, region_hint)),
            Request::ScanRegistry { is_rebuild } => {
                Self::Locator(LocatorRequest::Broadcast(match is_rebuild {
                    true => ShardRequest::Reset(None),
                    false => ShardRequest::Rescan,
                }))
            }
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
    /// The result of [`Request::LocateAccount`]: `None` if the account does not exist.
    AccountLocation(Option<AccountLocation>),
    /// The result of [`Request::ScanRegistry`].
    RegistryScanStarted,
    /// The result of a request between nodes.
    #[doc(hidden)]
    Registry(RegistryResponse),
}

/// The outcome of a request.
pub type RequestResult = Result<Response, RequestError>;

/// Which node serves a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Destination {
    /// This node.
    Local,
    /// The given node, which may be this one.
    Node(NodeId),
    /// Whichever node leads the group.
    Leader(GroupId),
}
