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

impl LogId {
    /// A forced configuration skips this many terms, so that it outranks whatever a lost replica holds.
    pub const FORCED_TERM_INCREMENT: u64 = 1 << 20;

    /// A lossless recovery skips this many terms. Half of it exceeds the terms of the failed
    /// elections that another survivor may have seen.
    pub const RESUMED_TERM_INCREMENT: u64 = 1 << 10;

    /// Whether a recovery has begun between this entry and `term`. Two recoveries of one history get
    /// similar terms, in any order.
    pub fn precedes_recovery(self, term: u64) -> bool {
        self.term + Self::RESUMED_TERM_INCREMENT / 2 < term
    }

    /// Returns how often a group has been restarted from one replica before `term`, each time
    /// possibly without some committed entries.
    pub fn count_lossy_recoveries(term: u64) -> u64 {
        term / Self::FORCED_TERM_INCREMENT
    }
}
