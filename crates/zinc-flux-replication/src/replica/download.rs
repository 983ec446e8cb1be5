//! Fetches the blobs of a leader's snapshot that this node's store lacks, and then decodes it.
//!
//! Invariant: the receiver requests each chunk, within a bounded window, and stops while its disk is behind.
//! Neither the connection's queue nor memory therefore grows with the snapshot. Any progress renews the
//! timeouts of both sides, and a later snapshot reuses the blobs that have arrived.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::Message;
use rustc_hash::FxHashMap;
use zinc_flux_blob::{Blob, BlobReference, Manifest, Snapshot};

use super::consensus::Consensus;
use super::download_window::{ChunkRequest, DownloadWindow};
use crate::context::Context;
use crate::membership::Member;
use crate::message::{ChunkId, ReplicaMessage};
use crate::store_job::{ReceivedBlob, StoreTask};
use crate::{LoadedSnapshot, NodeId};

/// The smallest window is `max_whole_snapshot_bytes`, and holds this many full chunks.
const CHUNKS_PER_WINDOW: usize = 4;
/// Bounds the size of a request for small blobs.
pub(super) const MAX_REQUESTED_CHUNK_COUNT: usize = 256;
/// The received blobs are written as one pack once they have the size of this many smallest windows.
const WINDOWS_PER_PACK: usize = 16;
/// How often the sender learns that the download continues.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// The time without a chunk, besides two response times, after which the requests are first repeated.
const RETRY_TIMEOUT: Duration = Duration::from_millis(500);
/// The time without progress after which the blobs are given up.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(30);

enum Phase {
    Fetching,
    /// A job has failed, so the next retry starts over.
    Failed,
    Loaded(LoadedSnapshot),
    /// Its sender is fenced or deposed. It only keeps its blobs for the next download.
    Obsolete,
}

pub(super) struct Download {
    /// Distinguishes the results of this attempt's jobs.
    id: u64,
    phase: Phase,
    sender: Member,
    /// The `MsgSnapshot` that `raft` receives at the end.
    message: Message,
    manifest: Manifest,
    durable_blobs: FxHashMap<BlobReference, Blob>,
    /// The blobs with chunks to request, and the offset of the next one in the first.
    missing_blobs: VecDeque<BlobReference>,
    next_offset: u32,
    /// The requested chunks in order, each with its contents once they have arrived.
    window: VecDeque<(ChunkId, Option<Bytes>, ChunkRequest)>,
    window_limit: DownloadWindow,
    /// The chunks that have left the window before the last one of their blob.
    partial_blob: Vec<Bytes>,
    unwritten_blobs: Vec<ReceivedBlob>,
    unwritten_bytes: usize,
    has_job: bool,
    progress_time: Duration,
    retry_time: Duration,
    retry_count: u32,
    keep_alive_time: Duration,
}

impl Download {
    pub fn start(
        context: &mut Context,
        sender: Member,
        message: Message,
        manifest: Manifest,
    ) -> Self {
        let (store, mut durable_blobs) = (context.disk.wal.get_blob_store(), FxHashMap::default());
        let mut missing_blobs = Vec::new();
        for &reference in &manifest.references {
            match store.find_blob(reference) {
                Some(blob) => drop(durable_blobs.insert(reference, blob)),
                None => missing_blobs.push(reference),
            }
        }
        // The order of the manifest keeps the sender's reads sequential.
        let mut listed_blobs = rustc_hash::FxHashSet::default();
        missing_blobs.retain(|&reference| listed_blobs.insert(reference));
        Self {
            id: context.random.u64(..),
            phase: Phase::Fetching,
            sender,
            message,
            manifest,
            durable_blobs,
            missing_blobs: missing_blobs.into(),
            next_offset: 0,
            window: VecDeque::new(),
            window_limit: DownloadWindow::new(context.config.max_whole_snapshot_bytes),
            partial_blob: Vec::new(),
            unwritten_blobs: Vec::new(),
            unwritten_bytes: 0,
            has_job: false,
            progress_time: context.now,
            retry_time: context.now,
            retry_count: 0,
            keep_alive_time: context.now,
        }
    }

    fn get_snapshot_index(&self) -> u64 {
        self.message.get_snapshot().get_metadata().index
    }

    /// Whether `message` repeats the one that is being downloaded.
    pub fn is_for_message(&self, message: &Message) -> bool {
        !matches!(self.phase, Phase::Obsolete)
            && (message.from, message.term) == (self.message.from, self.message.term)
            && message.get_snapshot() == self.message.get_snapshot()
    }

    /// Whether the sender has answered recently, or need not.
    pub fn is_progressing(&self) -> bool {
        !matches!(self.phase, Phase::Obsolete) && self.retry_count < 2
    }

    /// Returns the `MsgSnapshot`, once `raft` can receive it.
    pub fn get_loaded_message(&self) -> Option<&Message> {
        matches!(self.phase, Phase::Loaded(_)).then_some(&self.message)
    }

    pub fn into_loaded_snapshot(self) -> Option<LoadedSnapshot> {
        match self.phase {
            Phase::Loaded(snapshot) => Some(snapshot),
            _ => None,
        }
    }

    /// Drops the message if it is from an earlier incarnation of `node`.
    pub fn fence_node(&mut self, node: NodeId) {
        if self.sender.node == node {
            self.phase = Phase::Obsolete;
        }
    }

    fn record_progress(&mut self, now: Duration) {
        (self.progress_time, self.retry_time, self.retry_count) = (now, now, 0);
    }

    pub fn receive_chunk(&mut self, context: &mut Context, chunk: ChunkId, data: &[u8]) {
        let slot = (self.window.iter_mut())
            .find(|(requested, contents, _)| *requested == chunk && contents.is_none());
        let Some((_, contents, request)) = slot.filter(|_| data.len() == chunk.get_range().len())
        else {
            return;
        };
        *contents = Some(Bytes::copy_from_slice(data));
        self.window_limit.record_response(context.now, *request);
        context.counters.received_blob_bytes += data.len() as u64;
        self.record_progress(context.now);
        while let Some((chunk, contents, _)) = self.window.pop_front_if(|slot| slot.1.is_some()) {
            self.partial_blob.extend(contents);
            let size_bytes = chunk.blob.size_bytes as usize;
            if chunk.get_range().end == size_bytes {
                (self.unwritten_blobs).push((chunk.blob, std::mem::take(&mut self.partial_blob)));
                self.unwritten_bytes += size_bytes;
            }
        }
    }

    /// Takes the result of a write. `None` stands for a failure.
    pub fn finish_write(&mut self, now: Duration, id: u64, blobs: Option<Vec<Blob>>) {
        self.finish_job(now, id, blobs.is_some());
        let blobs = blobs.into_iter().flatten();
        (self.durable_blobs).extend(blobs.map(|blob| (blob.get_reference(), blob)));
    }

    /// Takes the decoded snapshot. `None` stands for a failure.
    pub fn finish_load(&mut self, now: Duration, id: u64, snapshot: Option<LoadedSnapshot>) {
        if self.finish_job(now, id, snapshot.is_some())
            && let Some(snapshot) = snapshot
        {
            self.phase = Phase::Loaded(snapshot);
        }
    }

    /// Returns whether the job belongs to this attempt, and that continues.
    fn finish_job(&mut self, now: Duration, id: u64, is_successful: bool) -> bool {
        if id != self.id {
            return false;
        }
        self.has_job = false;
        self.record_progress(now);
        if !is_successful && matches!(self.phase, Phase::Fetching) {
            self.phase = Phase::Failed;
        }
        matches!(self.phase, Phase::Fetching)
    }

    /// Starts the requests and the job that are due. Returns false if the download is abandoned.
    pub fn advance(&mut self, context: &mut Context, consensus: &Consensus) -> bool {
        let (now, node) = (context.now, self.sender.node);
        if self.message.term < consensus.raft.term {
            self.phase = Phase::Obsolete;
        }
        let is_receiving = |start_time| context.peers.has_slow_packet_since(node, start_time);
        if !self.has_job
            && now > self.progress_time + ABANDON_TIMEOUT
            && !is_receiving(now.saturating_sub(ABANDON_TIMEOUT))
        {
            return false;
        }
        let retry_timeout = RETRY_TIMEOUT * (1 << self.retry_count.min(3))
            + 2 * context.peers.get_response_time(now, node);
        let is_retry_due = now >= self.retry_time + retry_timeout;
        let mut chunks = Vec::new();
        match self.phase {
            Phase::Failed if is_retry_due => {
                let (message, manifest) = (self.message.clone(), self.manifest.clone());
                *self = Self::start(context, self.sender, message, manifest);
                return self.advance(context, consensus);
            }
            Phase::Fetching => {
                if is_retry_due && !self.window.is_empty() {
                    if !is_receiving(self.retry_time) {
                        let slots = self.window.iter().filter(|slot| slot.1.is_none());
                        chunks.extend(slots.map(|slot| slot.0));
                        self.retry_count += 1;
                    }
                    self.retry_time = now;
                }
                self.start_job(context, consensus);
                self.fill_window(context, &mut chunks);
            }
            _ => {}
        }
        let is_keep_alive_due = now >= self.keep_alive_time;
        if is_keep_alive_due {
            self.keep_alive_time = context.set_timer(consensus.group, KEEP_ALIVE_INTERVAL);
        }
        if (is_keep_alive_due || !chunks.is_empty()) && !matches!(self.phase, Phase::Obsolete) {
            let message = ReplicaMessage::BlobRequest {
                snapshot_index: self.get_snapshot_index(),
                chunks,
            };
            consensus.send_message(context, 0, self.sender, message);
        }
        true
    }

    fn is_pack_full(&self, context: &Context) -> bool {
        self.unwritten_bytes >= WINDOWS_PER_PACK * context.config.max_whole_snapshot_bytes
    }

    /// Adds chunks to the window, and to `chunks`.
    fn fill_window(&mut self, context: &Context, chunks: &mut Vec<ChunkId>) {
        let max_window_bytes = self.window_limit.get_size_bytes();
        let max_chunk_bytes =
            (context.config.max_whole_snapshot_bytes).div_ceil(CHUNKS_PER_WINDOW) as u32;
        let mut window_bytes: usize = (self.window.iter())
            .map(|slot| slot.0.get_range().len())
            .sum();
        while window_bytes < max_window_bytes
            && self.window.len() < MAX_REQUESTED_CHUNK_COUNT
            && !self.is_pack_full(context)
            && let Some(&blob) = self.missing_blobs.front()
        {
            let chunk = ChunkId {
                blob,
                offset: self.next_offset,
                size_bytes: max_chunk_bytes.min(blob.size_bytes - self.next_offset),
            };
            self.next_offset += chunk.size_bytes;
            if self.next_offset == blob.size_bytes {
                self.missing_blobs.pop_front();
                self.next_offset = 0;
            }
            window_bytes += chunk.size_bytes as usize;
            let request = ChunkRequest {
                time: context.now,
                outstanding_bytes: window_bytes,
            };
            self.window.push_back((chunk, None, request));
            chunks.push(chunk);
        }
    }

    fn start_job(&mut self, context: &mut Context, consensus: &Consensus) {
        let is_complete = self.missing_blobs.is_empty() && self.window.is_empty();
        if self.has_job || !(is_complete || self.is_pack_full(context)) {
            return;
        }
        let task = if self.unwritten_blobs.is_empty() {
            let references = self.manifest.references.iter();
            let snapshot = Snapshot {
                data: self.manifest.data.clone(),
                blobs: Vec::from_iter(
                    references.map(|reference| self.durable_blobs[reference].clone()),
                ),
            };
            let decode_state = context.config.decode_state;
            StoreTask::LoadSnapshot(consensus.group, self.id, decode_state, snapshot)
        } else {
            self.unwritten_bytes = 0;
            let blobs = std::mem::take(&mut self.unwritten_blobs);
            StoreTask::WriteReceivedBlobs(consensus.group, self.id, blobs)
        };
        self.has_job = true;
        context.store_tasks.push_back(task);
    }
}
