//! Immutable, content-addressed parts of snapshots.
//!
//! A state machine keeps its large parts as [`Blob`]s and lists them in its [`Snapshot`]s. It does
//! not know where their contents are: a store that has written a blob frees its memory, and keeps it
//! readable for as long as a handle exists.

mod blob;
mod chunks;
mod id;
mod snapshot;

pub use blob::{Blob, BlobError, BlobSource, MAX_BLOB_BYTES};
pub use chunks::split_into_chunks;
pub use id::{BlobId, BlobReference};
pub use snapshot::{Manifest, ManifestError, Snapshot};
