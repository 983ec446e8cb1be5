//! Why a request fails.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::TopologyError;
use zinc_flux_ledger::{CommandKey, RegionId};

/// Why a request has no response.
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
    /// The region was removed. The outcome of an earlier attempt of the request is unknown.
    #[error("region {region} was removed{}", heir.map(|heir| format!("; region {heir} has its contents")).unwrap_or_default())]
    RegionRemoved {
        /// The region that was asked.
        region: RegionId,
        /// The region that has its contents, if the removal is recent.
        heir: Option<RegionId>,
    },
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
    /// The caller's earlier commands to the region wait too long. This request was not executed and
    /// never will be. It says nothing about earlier requests with the same keys.
    #[error("region {region} is overloaded by this caller's commands, and did not execute this attempt; retry after {} ms", retry_after.as_millis())]
    NotAdmitted {
        /// The region that was asked.
        region: RegionId,
        /// The time to wait before the next attempt.
        retry_after: Duration,
    },
}

impl RequestError {
    /// Returns whether the same request to the same node may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Timeout
                | Self::Overloaded
                | Self::NotAdmitted { .. }
                | Self::Control(ControlError::Unavailable(_))
        )
    }

    pub(crate) fn from_invalid(cause: impl std::error::Error) -> Self {
        Self::Invalid(cause.to_string())
    }
}

/// Why a control request had no effect. The directory stores it, so variants are only appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ControlError {
    /// A parameter is invalid.
    #[error("{0}")]
    Invalid(String),
    /// A named node or region does not exist.
    #[error("{0}")]
    NotFound(String),
    /// The cluster's state forbids the request.
    #[error("{0}")]
    Conflict(String),
    /// The request may succeed later, for example when more nodes have started.
    #[error("{0}")]
    Unavailable(String),
    /// The result for this key is no longer retained. An earlier attempt may have taken effect.
    #[error("key {0} has expired; the outcome of an earlier request with it is unknown")]
    KeyExpired(CommandKey),
    /// The request names a quantity that is not registered.
    #[error("{0}")]
    UnknownQuantity(String),
    /// The key is dated too far ahead. This is not stored, so it covers no other attempt.
    #[error("{0}")]
    KeyInFuture(String),
}

impl From<TopologyError> for ControlError {
    fn from(error: TopologyError) -> Self {
        use TopologyError::*;
        match error {
            Invalid(_) | OwnHeir(_) => Self::Invalid(error.to_string()),
            UnknownRegion(_) | RemovedRegion(_) | UnknownBorder(..) => {
                Self::NotFound(error.to_string())
            }
            RegionExists(_) | ReusedId { .. } | BorderExists(..) => {
                Self::Conflict(error.to_string())
            }
        }
    }
}
