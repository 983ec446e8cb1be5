//! The history of accounts, as Parquet files.
//!
//! Invariant: the runs of a manifest hold each archived entry once. `history/` holds a copy of each
//! committed batch, and nothing there is ever replaced or deleted, so that a reader without the
//! manifest sees no entry twice and none that is uncommitted. Compaction merges only the runs.

mod batch;
mod block;
mod compaction;
mod discarded;
mod query;
mod repair;
mod run_reader;
mod run_writer;

pub use batch::{Batch, BatchBuilder, ChunkError, commit_batch, publish_batches};
pub use block::Entry;
pub use compaction::{ALL_TIERS, LARGE_TIERS, SMALL_TIERS, compact_runs, delete_unused_runs};
pub use discarded::publish_discarded_sequences;
pub use query::{AccountHistory, read_account_history};

const RUN_DIRECTORY: &str = "runs";
