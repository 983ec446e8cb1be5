//! Errors of opening and writing the log.

use std::io;

use crate::FileSystem;

/// A failed file system operation.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} {file_name}: {cause}")]
pub struct IoError {
    /// The operation, as a verb.
    pub operation: &'static str,
    /// The file, relative to the data directory.
    pub file_name: String,
    /// The operating system's error.
    pub cause: io::Error,
}

/// The `file_name` of operations on the directory itself.
pub(crate) const DATA_DIRECTORY: &str = "the data directory";

pub(crate) trait IoContext<T> {
    fn with_operation(self, operation: &'static str, file_name: &str) -> Result<T, IoError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_operation(self, operation: &'static str, file_name: &str) -> Result<T, IoError> {
        self.map_err(|cause| IoError {
            operation,
            file_name: file_name.to_owned(),
            cause,
        })
    }
}

pub(crate) fn is_out_of_descriptors(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// Whether `error` is a missing permission or resource of this process, and so no damage of a file.
pub(crate) fn is_process_error(error: &io::Error) -> bool {
    use io::ErrorKind::{OutOfMemory, PermissionDenied};
    matches!(error.kind(), PermissionDenied | OutOfMemory) || is_out_of_descriptors(error)
}

/// Reads a file. The inner error is damage of the file. The outer one is a [process
/// error](is_process_error), which is no reason to give up the log.
pub(crate) fn read_stored_file(
    file_system: &dyn FileSystem,
    name: &str,
) -> Result<Result<Vec<u8>, Corruption>, IoError> {
    match file_system.read_file(name) {
        Err(error) if !is_process_error(&error) => Ok(Err(Corruption::UnreadableFile {
            file_name: name.to_owned(),
            cause: error.to_string(),
        })),
        result => result.map(Ok).with_operation("read", name),
    }
}

/// Damage other than a torn last batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum Corruption {
    /// The identity file is unreadable.
    #[error("the identity file is missing, unreadable or fails its checksum")]
    Identity,
    /// The device cannot read a segment.
    #[error("cannot read {file_name}: {cause}")]
    UnreadableFile { file_name: String, cause: String },
    /// A batch is unreadable although a later one is valid.
    #[error(
        "the batch at log position {position} is missing or fails its checksum; the log ends at position {end_position}"
    )]
    MissingBatch { position: u64, end_position: u64 },
    /// The last acknowledged batches are damaged, or their segment is missing or truncated.
    #[error(
        "the log ends at position {end_position}, but batches up to position {acknowledged_position} were acknowledged"
    )]
    MissingEnd {
        end_position: u64,
        acknowledged_position: u64,
    },
    /// The acknowledged position is unreadable.
    #[error("both slots of {} fail their checksum", crate::end_file::END_FILE)]
    EndFile,
    /// A batch has a valid checksum and invalid contents.
    #[error("the batch at log position {position} contains a malformed record")]
    MalformedRecord { position: u64 },
    /// A group's entries do not follow its snapshot.
    #[error("the entries of group {group} do not follow a snapshot")]
    IncompleteGroup { group: u32 },
    /// A pack file is missing, truncated or has a damaged index.
    #[error("the snapshot of group {group} names a blob that no pack file holds")]
    MissingBlob { group: u32 },
}

/// Why a data directory cannot be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum OpenError {
    /// Another process holds the lock.
    #[error("the data directory is locked by another process")]
    Locked,
    /// The directory holds files of another program.
    #[error(
        "the data directory has no Zinc Flux identity and is not empty: it contains {file_name:?}"
    )]
    ForeignFile { file_name: String },
    /// The directory belongs to another world.
    #[error(
        "the data directory belongs to world_id {actual:032x}, but this node has world_id {expected:032x}"
    )]
    ForeignWorld { expected: u128, actual: u128 },
    /// The directory belongs to another node of this world.
    #[error("the data directory belongs to node_id {actual}, but this node has node_id {expected}")]
    ForeignNode { expected: u32, actual: u32 },
    /// A later release wrote the directory.
    #[error(
        "the data directory has format version {actual}, but this release reads versions up to {expected}; start the release to which the world was upgraded"
    )]
    UnsupportedVersion { expected: u32, actual: u32 },
    /// The log is corrupt and `refuse_corruption` is set. No file was changed.
    #[error(
        "the data directory is corrupt and has no replica to recover from: {0}; restore a backup"
    )]
    Corrupt(Corruption),
    /// A file system operation failed.
    #[error(transparent)]
    Io(#[from] IoError),
    /// The state recovered from a corrupt log could not be rewritten.
    #[error(transparent)]
    Write(#[from] WriteError),
}

/// Why a batch is not durable. The node must stop without acknowledging it.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// A file system operation failed.
    #[error(transparent)]
    Io(#[from] IoError),
    /// An earlier write failed, so the contents of the log's tail are unknown.
    #[error("the log refuses writes after a failed write; restart the node")]
    Poisoned,
}
