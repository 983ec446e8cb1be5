//! Serves the blobs of the snapshot that a follower is [downloading](crate::replica::download).
//!
//! A job also reads the chunks that follow the requested ones, so that the latency of a job does not
//! limit the rate to one window per job. Invariant: only requested chunks are sent.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zinc_flux_blob::Blob;

use crate::GroupId;
use crate::context::Context;
use crate::membership::Member;
use crate::message::ChunkId;
use crate::replica::download::MAX_REQUESTED_CHUNK_COUNT;
use crate::store_job::StoreTask;

/// While the disk is this many reads behind, further requests are dropped like lost packets.
const MAX_PENDING_READ_COUNT: usize = MAX_REQUESTED_CHUNK_COUNT;
/// With the four chunks of a follower's window, one job reads eight windows.
const PREFETCH_CHUNK_COUNT: usize = 28;

#[derive(Debug)]
enum ChunkState {
    /// A job is reading it, and the follower waits for it.
    Requested,
    /// A job is reading it before its request.
    Prefetching,
    Prefetched(Bytes),
}

#[derive(Debug)]
pub(super) struct Upload {
    pub snapshot_index: u64,
    /// Whether the follower has the log, and needs only the state.
    pub is_repair: bool,
    /// Keeps the blobs in the store.
    _blobs: Arc<[Blob]>,
    pending_read_count: usize,
    chunks: FxHashMap<ChunkId, ChunkState>,
}

impl Upload {
    pub fn new(snapshot_index: u64, is_repair: bool, blobs: Arc<[Blob]>) -> Self {
        Self {
            snapshot_index,
            is_repair,
            _blobs: blobs,
            pending_read_count: 0,
            chunks: FxHashMap::default(),
        }
    }

    /// Returns those of `chunks` that are prefetched, and starts a job that reads the others. Returns
    /// `None` if the store cannot serve one of them.
    pub fn request_chunks(
        &mut self,
        context: &mut Context,
        group: GroupId,
        receiver: Member,
        chunks: Vec<ChunkId>,
    ) -> Option<Vec<(ChunkId, Bytes)>> {
        let (mut ready_chunks, mut unread_chunks) = (Vec::new(), Vec::new());
        for chunk in chunks {
            match self.chunks.remove(&chunk) {
                Some(ChunkState::Prefetched(data)) => ready_chunks.push((chunk, data)),
                Some(ChunkState::Prefetching) => {
                    self.chunks.insert(chunk, ChunkState::Requested);
                }
                Some(ChunkState::Requested) | None => unread_chunks.push(chunk),
            }
        }
        if unread_chunks.is_empty() || self.pending_read_count >= MAX_PENDING_READ_COUNT {
            return Some(ready_chunks);
        }
        (self.chunks).retain(|_, state| !matches!(state, ChunkState::Prefetched(_)));
        (self.chunks).extend((unread_chunks.iter()).map(|&chunk| (chunk, ChunkState::Requested)));
        if !(self.chunks.values()).any(|state| matches!(state, ChunkState::Prefetching)) {
            for chunk in iter_next_chunks(*unread_chunks.last()?).take(PREFETCH_CHUNK_COUNT) {
                self.chunks.entry(chunk).or_insert_with(|| {
                    unread_chunks.push(chunk);
                    ChunkState::Prefetching
                });
            }
        }
        let store = context.disk.wal.get_blob_store();
        let reads = (unread_chunks.into_iter())
            .map(|chunk| Some((store.find_blob(chunk.blob)?, chunk)))
            .collect::<Option<_>>()?;
        self.pending_read_count += 1;
        (context.store_tasks).push_back(StoreTask::ReadChunks(group, receiver, reads));
        Some(ready_chunks)
    }

    /// Keeps the prefetched `chunks` of a finished job, and returns the requested ones.
    pub fn finish_read(&mut self, chunks: Vec<(ChunkId, Bytes)>) -> Vec<(ChunkId, Bytes)> {
        let mut requested_chunks = Vec::new();
        for (chunk, data) in chunks {
            match self.chunks.remove(&chunk) {
                Some(ChunkState::Requested) => requested_chunks.push((chunk, data)),
                Some(_) => drop(self.chunks.insert(chunk, ChunkState::Prefetched(data))),
                None => {}
            }
        }
        self.pending_read_count = self.pending_read_count.saturating_sub(1);
        if self.pending_read_count == 0 {
            // Any other chunk belongs to a failed job. The follower repeats its request.
            (self.chunks).retain(|_, state| matches!(state, ChunkState::Prefetched(_)));
        }
        requested_chunks
    }
}

/// Iterates over the chunks that a follower requests after `chunk`, up to the end of its blob.
fn iter_next_chunks(chunk: ChunkId) -> impl Iterator<Item = ChunkId> {
    let find_next_chunk = |previous: &ChunkId| {
        let offset = previous.offset.checked_add(previous.size_bytes)?;
        let size_bytes = (previous.size_bytes).min(previous.blob.size_bytes.checked_sub(offset)?);
        (size_bytes > 0).then_some(ChunkId {
            blob: previous.blob,
            offset,
            size_bytes,
        })
    };
    std::iter::successors(find_next_chunk(&chunk), find_next_chunk)
}
