//! The durable state of a node, as callers write and recover it.

use std::collections::BTreeMap;

use bytes::Bytes;
use zinc_flux_blob::Snapshot;

use crate::Corruption;

/// One entry of a group's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// Raft term.
    pub term: u64,
    /// Raft log index, from 1.
    pub index: u64,
    /// Caller-defined entry type.
    pub kind: u8,
    /// Opaque payload.
    pub data: Bytes,
}

/// A group's state at one log index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupSnapshot {
    /// Term of the last included entry.
    pub term: u64,
    /// Index of the last included entry.
    pub index: u64,
    /// Small caller-defined data, such as the membership.
    pub header: Bytes,
    /// Encoded state machine. Its blobs must be durable in the log's [`BlobStore`](crate::BlobStore).
    pub state: Snapshot,
}

/// The durable state of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveredGroup {
    /// The latest metadata.
    pub metadata: Option<Bytes>,
    /// The latest complete snapshot.
    pub snapshot: Option<GroupSnapshot>,
    /// Contiguous entries after the snapshot, or from index 1 without one.
    pub entries: Vec<LogEntry>,
    /// A lower bound of the commit index, between the snapshot index and the last index.
    pub commit_index: u64,
}

/// Everything that [`open`](crate::open) read. All of it is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// Groups by key.
    pub groups: BTreeMap<u32, RecoveredGroup>,
    /// Node-wide values by key.
    pub node_values: BTreeMap<u32, Bytes>,
    /// Set if the log was corrupt. Each group is then either absent or in an earlier state.
    pub corruption: Option<Corruption>,
    /// The groups whose snapshot and entries were discarded, because a blob was missing.
    pub groups_with_missing_blobs: Vec<u32>,
}
