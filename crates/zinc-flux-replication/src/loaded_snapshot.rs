//! A snapshot that is ready to replace a replica's state, without any further read.

use std::any::Any;
use std::sync::Mutex;

use bytes::Bytes;
use zinc_flux_blob::{BlobError, Snapshot};
use zinc_flux_storage::BlobStore;

use crate::GroupId;

/// Decoding more snapshots at once would raise a start's peak memory more than its speed.
const MAX_THREAD_COUNT: usize = 8;
/// A smaller snapshot is not worth passing to a thread.
const MIN_THREAD_BYTES: usize = 64 << 10;

/// The result of a [`StateDecoder`].
pub type DecodedState = Box<dyn Any + Send + Sync>;

/// Decodes a large snapshot without the node's lock, and may read its blobs. With `None`, which only a
/// snapshot without blobs permits, the state machine decodes the data when it receives it.
pub type StateDecoder = fn(GroupId, &Snapshot) -> Option<DecodedState>;

/// A snapshot whose blobs are durable in this node's store.
#[derive(Debug)]
pub struct LoadedSnapshot {
    /// What the log records.
    pub(crate) stored: Snapshot,
    pub(crate) data: Bytes,
    pub(crate) decoded: Option<DecodedState>,
}

impl From<Bytes> for LoadedSnapshot {
    fn from(data: Bytes) -> Self {
        Self {
            stored: data.clone().into(),
            data,
            decoded: None,
        }
    }
}

impl LoadedSnapshot {
    /// Reads and decodes `stored`, whose blobs `store` must hold. It waits for the disk, and fails if the
    /// store knows one of the blobs to be damaged afterwards.
    pub fn load(
        store: &BlobStore,
        decode_state: StateDecoder,
        group: GroupId,
        stored: Snapshot,
    ) -> Result<Self, BlobError> {
        let snapshot = stored.clone().load_data()?;
        let decoded = decode_state(group, &snapshot);
        if let Some(blob) = stored.blobs.iter().find(|blob| store.is_damaged(blob)) {
            return Err(BlobError {
                id: blob.get_id(),
                cause: "its pack file is damaged".to_owned(),
            });
        }
        Ok(Self {
            data: (decoded.as_ref()).map_or(snapshot.data, |_| Bytes::new()),
            stored,
            decoded,
        })
    }

    /// Returns the result of the [`StateDecoder`].
    pub fn get_decoded_state(&self) -> Option<&DecodedState> {
        self.decoded.as_ref()
    }

    /// Loads the `snapshots` of a start, the large ones in parallel. Returns the results in order.
    pub(crate) fn load_all(
        store: &BlobStore,
        decode_state: StateDecoder,
        snapshots: Vec<(GroupId, Snapshot)>,
    ) -> Vec<Result<Self, BlobError>> {
        let mut results = Vec::from_iter(
            snapshots
                .iter()
                .map(|(_, stored)| Ok(stored.data.clone().into())),
        );
        let tasks = Vec::from_iter((snapshots.into_iter().zip(&mut results)).filter(
            |((_, stored), _)| !stored.blobs.is_empty() || stored.data.len() >= MIN_THREAD_BYTES,
        ));
        let task_count = tasks.len();
        let tasks = Mutex::new(tasks);
        let pop_task = || tasks.lock().ok()?.pop();
        let run_tasks = || {
            while let Some(((group, stored), result)) = pop_task() {
                *result = Self::load(store, decode_state, group, stored);
            }
        };
        if task_count > 0 {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            std::thread::scope(|scope| {
                for _ in 1..task_count.min(core_count).min(MAX_THREAD_COUNT) {
                    // Without further threads, this one does the work.
                    drop(std::thread::Builder::new().spawn_scoped(scope, run_tasks));
                }
                run_tasks();
            });
        }
        drop(tasks);
        results
    }
}
