//! One Zinc Flux node, without I/O.
//!
//! [`NodeCore`] hosts region replicas, routes their frames, serves requests and runs the control
//! plane. Time, randomness, disk and network are inputs, so the same code runs in a real process
//! and in the deterministic simulator. [`HostCore`] is the same for a remote host, which only runs regions.

mod admission;
mod backoff;
mod cell_mirror;
mod clocks;
mod command_traffic;
mod config;
mod context;
pub mod control;
mod delay_meter;
mod error;
mod event;
mod format_gate;
mod histogram;
mod host_gateway;
mod host_sessions;
mod legacy;
mod local_regions;
mod message;
mod metrics;
mod node;
mod paged_map;
mod rate_limiter;
mod region;
mod registry;
mod relay;
mod remote_host;
mod request;
mod route;
mod state_decoder;

pub use admission::{AdmissionConfig, SharedCredits, estimate_command_cost, estimate_flat_cost};
pub use cell_mirror::CellMirror;
pub use config::{CoreConfig, NodeRole, Now, Tuning};
pub use context::FRAME_CHANNEL;
pub use context::{has_group_traffic, has_only_frames};
pub use error::{FatalError, PacketError};
pub use event::{CommitId, CommitOutcome, HostEvent, HostEventKind};
pub use histogram::DurationHistogram;
pub use host_sessions::{SessionId, SessionOutput, hash_secret};
pub use message::{
    AccountLocation, AccountSummary, BlockRange, CellBlocks, CellRange, CellSample, ChangeCursor,
    ChangeSet, CommandOverload, DegradedLink, DuplicateAccount, HostDescriptor, HostId,
    MAX_BATCH_COMMAND_COUNT, MAX_BATCH_READ_COUNT, MAX_FEED_PAGE_ENTRY_COUNT, MAX_LIVE_BLOCK_COUNT,
    MAX_READ_VALUE_COUNT, MAX_SNAPSHOT_PART_BYTES, Read, ReadResult, RegionRequest, RegionResponse,
    RegionStatus, Request, RequestError, RequestId, RequestResult, Response, ShardId, ShardStatus,
    count_blocks,
};
pub use metrics::CoreMetrics;
pub use node::NodeCore;
pub use paged_map::{PagedKey, PagedMap};
pub use rate_limiter::{RateLimit, RateLimiter};
pub use region::{
    BackgroundJob, HistoryScan, JobClass, RegionCheckout, RegionTick, SealedRegionTick, TickError,
};
pub use remote_host::{HostConfig, HostCore, SimulatedStateReader, StateQuery, StateReader};
pub use request::MAX_PENDING_REQUEST_COUNT;
pub use zinc_flux_replication::{GroupId, LogId, MAX_PACKET_BYTES, NodeId, RecoveryError};
