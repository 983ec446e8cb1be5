//! Settings of a node's log.

/// Identity and size limits of a data directory.
#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The world that the directory must belong to.
    pub world_id: u128,
    /// The node that the directory must belong to.
    pub node_id: u32,
    /// The latest format that the node supports. A directory of a later one is refused unchanged.
    pub max_format_version: u8,
    /// Fail on corruption instead of truncating, and sync the log's end position after each batch, so
    /// that the loss of the last batches counts as corruption. Required when no other replica exists.
    pub refuse_corruption: bool,
    /// Live log size above which the groups with the oldest data are asked to checkpoint.
    pub wal_max_bytes: u64,
    /// Raises `wal_max_bytes` to this multiple of the total snapshot size, which bounds the share
    /// of writes spent on snapshots to its reciprocal. Values below 2 count as 2.
    pub snapshot_size_multiple: u64,
    /// Size of the first segment. Later segments grow with the log.
    pub min_segment_bytes: u64,
    /// Upper bound of the preallocated size of a segment.
    pub max_segment_bytes: u64,
    /// Checkpoint data per batch. A batch with more other data than this carries that much.
    pub checkpoint_chunk_bytes: usize,
    /// The size at which a file of the blob store is full.
    pub max_pack_bytes: u64,
    /// The unused bytes that the blob store tolerates, besides half of its live bytes.
    pub min_garbage_bytes: u64,
}

impl StorageConfig {
    /// Returns the defaults for a node of a replicated world.
    pub fn new(world_id: u128, node_id: u32) -> Self {
        Self {
            world_id,
            node_id,
            max_format_version: crate::MAX_FORMAT_VERSION,
            refuse_corruption: false,
            wal_max_bytes: 16 << 20,
            snapshot_size_multiple: 6,
            min_segment_bytes: 256 << 10,
            max_segment_bytes: 16 << 20,
            checkpoint_chunk_bytes: 128 << 10,
            max_pack_bytes: 32 << 20,
            min_garbage_bytes: 32 << 20,
        }
    }
}
