//! The region replicas of one node.
//!
//! A [`RegionHost`] holds one `Replica` per region, which holds a `Leadership` while it leads. That
//! is a `RegionServer` and a `RegionWriter`. Each other module owns one part of these, and imports none of
//! them, apart from `prefetch`.

mod account_cache;
mod account_gate;
mod account_jobs;
mod account_search;
mod apply_jobs;
mod background_job;
mod backlog;
mod cell_reads;
mod changes;
mod closure_reporter;
mod commit_latency;
mod commit_queue;
mod cut_pacing;
mod cuts;
mod delivery_sender;
mod departures;
mod failure;
mod frame_clock;
mod frames;
mod full_notices;
mod handover;
mod history_scan;
mod host;
mod leadership;
mod lease;
mod local_context;
mod message_router;
mod overload_meter;
mod parcel_gate;
mod prefetch;
mod reads;
mod record_timing;
mod replica;
mod replica_set;
mod retention;
mod retention_budget;
mod segment_jobs;
mod server;
mod snapshot_jobs;
mod state_gate;
mod state_jobs;
mod state_repair;
mod status;
mod takeover;
mod tick;
mod tick_outcomes;
mod unlogged_receipts;
mod view_gate;
mod write_queue;
mod writer;
mod writer_context;
mod writes;

pub(crate) use self::account_cache::AccountCache;
pub(crate) use self::account_jobs::AccountJobs;
pub use self::background_job::{BackgroundJob, JobClass};
pub(crate) use self::background_job::{HostJobResult, JobOwner};
pub use self::history_scan::HistoryScan;
pub(crate) use self::host::RegionHost;
pub(crate) use self::retention::RetentionRequests;
pub(crate) use self::segment_jobs::{SegmentJobs, report_damaged_segment};
pub(crate) use self::tick::{Checkout, Checkouts};
pub use self::tick::{RegionCheckout, RegionTick, SealedRegionTick, TickError};
pub(crate) use self::tick_outcomes::TickStart;
pub(crate) use self::writer::{RegionWriter, build_ledger_config};
pub(crate) use self::writer_context::{
    DeferredResponse, OutgoingRecord, UncommittedRecords, WriterContext, WriterResources,
};
