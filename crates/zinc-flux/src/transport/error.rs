//! The reasons for which a peer connection closes.

use std::io;
use std::ops::RangeInclusive;

use zinc_flux_ledger::WorldId;
use zinc_flux_replication::NodeId;

#[derive(Debug, thiserror::Error)]
pub(super) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the connection timed out")]
    Timeout,
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error("message length {length} exceeds max_length {max_length}")]
    OversizedMessage { length: usize, max_length: usize },
    #[error("a control message is malformed: {0}")]
    MalformedMessage(#[from] postcard::Error),
    #[error("expected exactly one hello, before any other message")]
    UnexpectedMessage,
    #[error("world_id is {actual}; expected {expected}")]
    ForeignWorld { actual: WorldId, expected: WorldId },
    #[error(
        "wire versions {actual:?} do not overlap the supported versions {supported:?}; restart every node with the same release"
    )]
    IncompatibleVersions {
        actual: RangeInclusive<u32>,
        supported: RangeInclusive<u32>,
    },
    #[error("world {0} was salvaged and has a successor; restart its node with `successor` set")]
    SalvagedWorld(WorldId),
    #[error("node_id {0} is not the expected peer of this connection")]
    UnexpectedNode(NodeId),
    #[error("another running process already uses node_id {0}")]
    DuplicateIdentity(NodeId),
    #[error("node {0} was removed from the cluster; stop its process")]
    RemovedNode(NodeId),
    #[error("the queue of unsent packets is full")]
    FullQueue,
    #[error("the peer refused the connection: {0:?}")]
    Refused(String),
}

impl ConnectionError {
    /// Returns whether a crash or a partition explains the error, rather than a misconfiguration.
    pub fn is_network_failure(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Timeout)
    }
}
