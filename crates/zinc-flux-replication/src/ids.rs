//! Identifiers of nodes, groups, replicas and log entries.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A node of the cluster. The operator assigns it, and it outlives the data directory.
    NodeId(u32)
}

define_id! {
    /// A Raft group: a region's ID, or [`GroupId::DIRECTORY`].
    GroupId(u32)
}

define_id! {
    /// One replica of one group. The hosting node draws it at random and never reuses it.
    ReplicaId(u64)
}

impl GroupId {
    /// The group that stores the world definition, membership and placement.
    pub const DIRECTORY: Self = Self(u32::MAX);
}

/// The identity of a log entry, ordered by term and then by index.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    /// The term of the leader that proposed the entry.
    pub term: u64,
    /// The position of the entry in the log.
    pub index: u64,
}
