//! The Raft groups of one node, without I/O.

mod ids;

pub use ids::{GroupId, LogId, NodeId, ReplicaId};
