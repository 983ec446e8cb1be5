//! The errors that a node reports to its driver.

use zinc_flux_ledger::{DecodeError, FrameError, RecordError, RegionId};
use zinc_flux_replication::{MessageError, NodeId};

use crate::message::ShardId;

/// Why a message was dropped, together with the rest of its packet.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum PacketError {
    #[error(transparent)]
    Replication(#[from] MessageError),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("a frame of {byte_count} bytes is shorter than its address")]
    TruncatedFrame { byte_count: usize },
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the path of a relayed message does not lead from node {sender} to this node")]
    InvalidPath { sender: NodeId },
    #[error("channel {channel} is unknown")]
    UnknownChannel { channel: u8 },
}

/// Why a node has stopped processing. Its driver must end it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum FatalError {
    #[error("node {reporter} has accepted a newer process with this node's ID")]
    IdentitySuperseded { reporter: NodeId },
    #[error(
        "the world has been upgraded to format version {active_version}, but this release supports versions up to {supported_version}; start the release to which the world was upgraded"
    )]
    UnsupportedFormat {
        active_version: u8,
        supported_version: u8,
    },
    #[error("storage node {node} has refused this host: {cause}")]
    HostRefused { node: NodeId, cause: String },
    #[error("the snapshot of region {region} at index {index} cannot be decoded: {source}")]
    InvalidSnapshot {
        region: RegionId,
        index: u64,
        source: DecodeError,
    },
    #[error("record {index} of region {region} cannot be applied: {source}")]
    InvalidRecord {
        region: RegionId,
        index: u64,
        source: RecordError,
    },
    #[error("the directory's snapshot or entry at index {index} cannot be decoded: {source}")]
    InvalidDirectory { index: u64, source: postcard::Error },
    #[error(
        "the snapshot or entry at index {index} of registry shard {shard} cannot be decoded: {cause}"
    )]
    InvalidShard {
        shard: ShardId,
        index: u64,
        cause: String,
    },
}
