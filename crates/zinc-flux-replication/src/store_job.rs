//! The work on the blob store, which a driver does without the node's lock.
//!
//! Invariant: a job changes no replica. Only its result does, which may arrive at any later time.

use bytes::Bytes;
use zinc_flux_blob::{Blob, BlobError, BlobReference, Snapshot};
use zinc_flux_storage::{BlobStore, BlobWriteError};

use crate::membership::Member;
use crate::message::ChunkId;
use crate::{GroupId, LoadedSnapshot, SnapshotRequest, StateDecoder};

/// A blob from a peer, as the chunks of its contents.
pub(crate) type ReceivedBlob = (BlobReference, Vec<Bytes>);

pub(crate) enum StoreTask {
    /// Stores the blobs of a provided snapshot, and its data if that exceeds the size.
    WriteSnapshot(SnapshotRequest, Snapshot, usize),
    ReadChunks(GroupId, Member, Vec<(Blob, ChunkId)>),
    WriteReceivedBlobs(GroupId, u64, Vec<ReceivedBlob>),
    LoadSnapshot(GroupId, u64, StateDecoder, Snapshot),
    /// Collects garbage, and verifies some packs if the flag is set.
    Maintain(bool),
}

/// The result of the [`StoreTask`] in the same position. Each `u64` beside a group is the ID of a transfer.
pub(crate) enum StoreOutput {
    /// With the size of the new blobs.
    SnapshotWritten(SnapshotRequest, Result<(Snapshot, u64), BlobWriteError>),
    ChunksRead(GroupId, Member, Result<Vec<(ChunkId, Bytes)>, BlobError>),
    ReceivedBlobsWritten(GroupId, u64, Result<Vec<Blob>, BlobWriteError>),
    SnapshotLoaded(GroupId, u64, Result<LoadedSnapshot, BlobError>),
    /// With whether more work may be due at once.
    Maintained(bool),
}

/// Call [`run`](Self::run), then [`Replication::finish_store_job`](crate::Replication::finish_store_job).
pub struct StoreJob {
    store: BlobStore,
    task: Option<StoreTask>,
    output: Option<StoreOutput>,
}

impl StoreJob {
    pub(crate) fn new(store: BlobStore, task: StoreTask) -> Self {
        Self {
            store,
            task: Some(task),
            output: None,
        }
    }

    /// Does the job's work, which waits for the disk. It needs no lock.
    pub fn run(&mut self) {
        if let Some(task) = self.task.take() {
            self.output = Some(run_task(&self.store, task));
        }
    }

    pub(crate) fn into_output(mut self) -> StoreOutput {
        self.run();
        self.output.expect("a job has a task or an output")
    }
}

fn run_task(store: &BlobStore, task: StoreTask) -> StoreOutput {
    match task {
        StoreTask::WriteSnapshot(request, snapshot, max_data_bytes) => {
            StoreOutput::SnapshotWritten(request, write_snapshot(store, snapshot, max_data_bytes))
        }
        StoreTask::ReadChunks(group, receiver, chunks) => {
            let chunks = (chunks.into_iter())
                .map(|(blob, chunk)| Ok((chunk, blob.read_range(chunk.get_range())?)));
            StoreOutput::ChunksRead(group, receiver, chunks.collect())
        }
        StoreTask::WriteReceivedBlobs(group, transfer_id, blobs) => {
            StoreOutput::ReceivedBlobsWritten(
                group,
                transfer_id,
                write_received_blobs(store, blobs),
            )
        }
        StoreTask::LoadSnapshot(group, transfer_id, decode_state, snapshot) => {
            let result = LoadedSnapshot::load(store, decode_state, group, snapshot);
            StoreOutput::SnapshotLoaded(group, transfer_id, result)
        }
        StoreTask::Maintain(verifies_pack) => {
            if verifies_pack {
                store.verify_next_packs();
            }
            let result = (store.collect_garbage())
                .inspect_err(|error| tracing::warn!(%error, "cannot compact the blob store"));
            StoreOutput::Maintained(result.unwrap_or(false))
        }
    }
}

/// Makes the blobs of `snapshot` durable, and its data too if that exceeds `max_data_bytes`. Returns
/// what the log records, and the size of the new blobs besides the data. It waits for the disk.
pub fn write_snapshot(
    store: &BlobStore,
    mut snapshot: Snapshot,
    max_data_bytes: usize,
) -> Result<(Snapshot, u64), BlobWriteError> {
    let new_blob_bytes = store.write_blobs(&snapshot.blobs)?;
    if snapshot.data.len() > max_data_bytes {
        // In a pack of its own, it leaves no garbage behind.
        snapshot.move_data_to_blob();
        store.write_blobs(&snapshot.blobs[snapshot.blobs.len() - 1..])?;
    }
    Ok((snapshot, new_blob_bytes))
}

fn write_received_blobs(
    store: &BlobStore,
    received_blobs: Vec<ReceivedBlob>,
) -> Result<Vec<Blob>, BlobWriteError> {
    let blobs = received_blobs.into_iter().map(|(reference, chunks)| {
        let blob = Blob::new(match &chunks[..] {
            [chunk] => chunk.clone(),
            _ => chunks.concat().into(),
        });
        (blob.get_reference() == reference)
            .then_some(blob)
            .ok_or_else(|| BlobError {
                id: reference.id,
                cause: "the received contents have another hash".to_owned(),
            })
    });
    let blobs = blobs.collect::<Result<Vec<_>, _>>()?;
    store.write_blobs(&blobs)?;
    Ok(blobs)
}
