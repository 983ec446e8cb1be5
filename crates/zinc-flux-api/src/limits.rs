//! Fixed size limits of the HTTP API.

/// Bytes in a request body, except for a world plan or a region snapshot.
pub const MAX_BODY_BYTES: usize = 2 << 20;
/// Bytes in a world plan or a region snapshot. Every region that replicates can be restored.
pub const MAX_UPLOAD_BYTES: usize = 1 << 30;
/// Commands in one batch.
pub const MAX_BATCH_COMMAND_COUNT: usize = 1024;
/// `get` operations in one batch. Each can add a whole state value to the response.
pub const MAX_BATCH_GET_COUNT: usize = 256;
