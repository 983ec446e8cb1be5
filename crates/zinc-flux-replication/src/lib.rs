//! The Raft groups of one node, without I/O.
//!
//! [`Replication`] orders opaque entries for many groups over one write-ahead log. It adds to the
//! `raft` crate what a node with an untrusted disk needs: sessions that fence older incarnations,
//! a rejoin on every start, and replacement of missing replicas. Liveness is tracked per peer
//! node, so an idle group costs nothing.
//!
//! The caller feeds inputs (`handle_*`), calls [`Replication::process`] and drains the outputs
//! (`poll_*` and [`Replication::take_write_batch`]).

mod config;
mod context;
mod detector;
mod disk;
mod event;
mod format_versions;
mod frame_phase;
mod group_set;
mod ids;
mod lazy;
mod loaded_snapshot;
mod log;
mod membership;
mod message;
mod outbox;
mod peers;
mod quorums;
mod replica;
mod replication;
mod status;
mod store_job;
mod sync_meter;

pub use config::{DemotionDelays, ReplicationConfig};
pub use event::{GroupEvent, SnapshotRequest};
pub use format_versions::FormatVersions;
pub use group_set::GroupSet;
pub use ids::{GroupId, LogId, NodeId, ReplicaId};
pub use loaded_snapshot::{DecodedState, LoadedSnapshot, StateDecoder};
pub use message::{MessageError, encode_value};
pub use outbox::{MAX_PACKET_BYTES, MAX_PAYLOAD_BYTES, Outbox, REPLICATION_CHANNEL, split_packet};
pub use quorums::Quorums;
pub use replication::{GroupError, RecoveryError, Replication};
pub use status::{GroupStatus, RejoinStatus, ReplicationCounters, Route};
pub use store_job::{StoreJob, write_snapshot};
