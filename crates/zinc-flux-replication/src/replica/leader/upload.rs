//! Serves the blobs of the snapshot that a follower is [downloading](crate::replica::download).

use std::sync::Arc;

use zinc_flux_blob::Blob;

use crate::GroupId;
use crate::context::Context;
use crate::membership::Member;
use crate::message::ChunkId;
use crate::replica::download::MAX_REQUESTED_CHUNK_COUNT;
use crate::store_job::StoreTask;

/// While the disk is this many reads behind, further requests are dropped like lost packets.
const MAX_PENDING_READ_COUNT: usize = MAX_REQUESTED_CHUNK_COUNT;

#[derive(Debug)]
pub(super) struct Upload {
    pub snapshot_index: u64,
    /// Whether the follower has the log, and needs only the state.
    pub is_repair: bool,
    /// Keeps the blobs in the store.
    _blobs: Arc<[Blob]>,
    pending_read_count: usize,
}

impl Upload {
    pub fn new(snapshot_index: u64, is_repair: bool, blobs: Arc<[Blob]>) -> Self {
        Self {
            snapshot_index,
            is_repair,
            _blobs: blobs,
            pending_read_count: 0,
        }
    }

    /// Starts a job that reads `chunks`. Returns false if the store cannot serve one of them.
    pub fn start_read(
        &mut self,
        context: &mut Context,
        group: GroupId,
        receiver: Member,
        chunks: Vec<ChunkId>,
    ) -> bool {
        let store = context.disk.wal.get_blob_store();
        let chunks = chunks
            .into_iter()
            .map(|chunk| Some((store.find_blob(chunk.blob)?, chunk)));
        let Some(chunks) = chunks.collect::<Option<Vec<_>>>() else {
            return false;
        };
        if !chunks.is_empty() && self.pending_read_count < MAX_PENDING_READ_COUNT {
            self.pending_read_count += 1;
            (context.store_tasks).push_back(StoreTask::ReadChunks(group, receiver, chunks));
        }
        true
    }

    pub fn finish_read(&mut self) {
        self.pending_read_count = self.pending_read_count.saturating_sub(1);
    }
}
