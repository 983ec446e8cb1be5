//! One write-ahead log per node, shared by all its replica groups.
//!
//! Invariant: the only write is one atomic, checksum-chained, sector-aligned batch. Snapshots are
//! records in the same log, so recovery always yields the state after some whole batch.
//!
//! [`Wal`] is the sans-IO front that encodes batches; [`WalWriter`] makes them durable through a
//! [`FileSystem`]; [`open`] recovers both from a data directory. The large parts of snapshots are in a
//! [`BlobStore`], and the log only names them.

mod batch;
mod blob_store;
mod config;
mod end_file;
mod error;
mod file_system;
mod identity;
mod record;
mod recovery;
mod replay;
mod state;
mod wal;
mod writer;

pub use batch::WriteBatch;
pub use blob_store::{BlobStatistics, BlobStore, BlobWriteError, decode_pack};
pub use config::StorageConfig;
pub use error::{Corruption, IoError, OpenError, WriteError};
pub use file_system::{
    DiskImage, FileSystem, ReadableFile, RealFileSystem, SECTOR_BYTES, SimulatedFileSystem,
    WritableFile,
};
pub use identity::{FORMAT_VERSION, IDENTITY_FILE, MAX_FORMAT_VERSION, verify_identity};
pub use recovery::open;
pub use replay::decode_batch_payload;
pub use state::{GroupSnapshot, LogEntry, Recovered, RecoveredGroup};
pub use wal::{Wal, WalStatistics};
pub use writer::WalWriter;
