//! Hands out the [jobs](StoreJob) of the blob store, and passes their results to the replicas.

use std::time::Duration;

use zinc_flux_blob::Snapshot;
use zinc_flux_storage::BlobStore;

use super::Replication;
use crate::store_job::{StoreOutput, StoreTask};
use crate::{GroupId, SnapshotRequest, StoreJob};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
/// The period in which some packs are read, so that the damage of an unused blob is found too.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(30);
/// For how long after a start the store keeps the blobs that no snapshot names.
const RECOVERED_BLOB_RETENTION: Duration = Duration::from_secs(60);

pub(super) struct StoreMaintenance {
    has_job: bool,
    next_collection_time: Duration,
    next_verification_time: Duration,
    release_time: Option<Duration>,
    /// The store's count of damaged blobs when their groups were last looked up.
    damaged_blob_count: u64,
}

impl StoreMaintenance {
    pub fn new(now: Duration) -> Self {
        Self {
            has_job: false,
            next_collection_time: now,
            next_verification_time: now + VERIFICATION_INTERVAL,
            release_time: Some(now + RECOVERED_BLOB_RETENTION),
            damaged_blob_count: 0,
        }
    }
}

impl Replication {
    /// Returns the store for the blobs of this node's snapshots.
    pub fn get_blob_store(&self) -> &BlobStore {
        self.context.disk.wal.get_blob_store()
    }

    /// Answers a `SnapshotRequested` event with the state as of that event. It may be called later. A
    /// [`StoreJob`] first writes the blobs that the store lacks, and large data.
    pub fn provide_snapshot(&mut self, request: SnapshotRequest, snapshot: impl Into<Snapshot>) {
        let (snapshot, max_data_bytes) = (
            snapshot.into(),
            self.context.config.max_whole_snapshot_bytes,
        );
        if snapshot.data.len() > zinc_flux_blob::MAX_BLOB_BYTES {
            let (group, size_bytes) = (request.group.0, snapshot.data.len());
            tracing::error!(
                group,
                size_bytes,
                "the data of a snapshot exceeds MAX_BLOB_BYTES"
            );
            self.abandon_snapshot(request);
        } else if snapshot.blobs.is_empty() && snapshot.data.len() <= max_data_bytes {
            self.finish_snapshot(&request, Some(snapshot));
        } else {
            let task = StoreTask::WriteSnapshot(request, snapshot, max_data_bytes);
            self.context.store_tasks.push_back(task);
        }
    }

    /// Answers a `SnapshotRequested` event whose state cannot be encoded. The request recurs.
    pub fn abandon_snapshot(&mut self, request: SnapshotRequest) {
        self.finish_snapshot(&request, None);
    }

    fn finish_snapshot(&mut self, request: &SnapshotRequest, snapshot: Option<Snapshot>) {
        let (group, store) = (request.group, self.get_blob_store());
        let is_repaired = self.context.damaged_groups.contains_key(&group)
            && (snapshot.as_ref())
                .is_some_and(|snapshot| !snapshot.blobs.iter().any(|blob| store.is_damaged(blob)));
        if let Ok((replica, context)) = self.modify_replica(group) {
            if is_repaired && replica.has_pending_checkpoint() {
                context.damaged_groups.remove(&group);
                replica.cancel_repair(context);
            }
            replica.provide_snapshot(context, request, snapshot);
        }
    }

    /// Records that a blob of this node's replica of `group` is unreadable. The replica leaves leadership
    /// to the others and reloads its state from their leader. In a one-node world it only lists the group.
    pub fn report_damage(&mut self, group: GroupId) {
        if let Ok((replica, context)) = self.modify_replica(group) {
            replica.start_repair(context);
        }
    }

    /// Iterates over the groups whose repair has not ended, each with the time of its first damage.
    pub fn iter_damaged_groups(&self) -> impl Iterator<Item = (GroupId, Duration)> {
        (self.context.damaged_groups.iter()).map(|(&group, &time)| (group, time))
    }

    /// Writes a checkpoint of `group`, whose state machine has replaced damaged blobs on its own. The
    /// repair ends if that snapshot has none.
    pub fn verify_repair(&mut self, group: GroupId) {
        if let Ok((replica, context)) = self.modify_replica(group) {
            replica.start_checkpoint(context);
        }
    }

    /// Removes the next job to run without the lock. Every job must be returned, in any order.
    pub fn poll_store_job(&mut self) -> Option<StoreJob> {
        let task = self.context.store_tasks.pop_front()?;
        Some(StoreJob::new(self.get_blob_store().clone(), task))
    }

    /// Uses the result of `job`, from [`poll_store_job`](Self::poll_store_job).
    pub fn finish_store_job(&mut self, now: Duration, job: StoreJob) {
        self.set_time(now);
        let context = &mut self.context;
        match job.into_output() {
            StoreOutput::SnapshotWritten(request, result) => {
                let (group, output) = (request.group, log_failure(request.group, result));
                if let Some((snapshot, new_blob_bytes)) = &output {
                    (context.disk.wal).set_new_blob_bytes(group.0, *new_blob_bytes);
                    let store = self.get_blob_store();
                    if store.get_damaged_blob_count() > 0
                        && snapshot.blobs.iter().any(|blob| store.is_damaged(blob))
                    {
                        self.report_damage(group);
                    }
                }
                self.finish_snapshot(&request, output.map(|(snapshot, _)| snapshot));
            }
            StoreOutput::ChunksRead(group, receiver, result) => {
                if let Some(replica) = self.groups.mark_dirty(group) {
                    let chunks = log_failure(group, result).unwrap_or_default();
                    replica.send_chunks(context, receiver, chunks);
                }
            }
            StoreOutput::ReceivedBlobsWritten(group, id, result) => {
                if let Some(replica) = self.groups.mark_dirty(group) {
                    replica.finish_blob_write(context, id, log_failure(group, result));
                }
            }
            StoreOutput::SnapshotLoaded(group, id, result) => {
                if let Some(replica) = self.groups.mark_dirty(group) {
                    replica.finish_snapshot_load(context, id, log_failure(group, result));
                }
            }
            StoreOutput::Maintained(has_more_work) => {
                let maintenance = &mut self.store_maintenance;
                maintenance.has_job = false;
                maintenance.next_collection_time =
                    context.now + COLLECTION_INTERVAL * u32::from(!has_more_work);
            }
        }
    }

    /// Starts repairs and the store's own work. It sets no timer, because every node runs often enough.
    pub(super) fn maintain_store(&mut self) {
        let is_one_node_world = self.context.config.is_one_node_world;
        self.context.damaged_groups.retain(|group, _| {
            (self.groups.replicas.get(group))
                .is_some_and(|replica| is_one_node_world || replica.is_repairing())
        });
        let (now, maintenance) = (self.context.now, &mut self.store_maintenance);
        let store = self.context.disk.wal.get_blob_store();
        if maintenance
            .release_time
            .take_if(|time| now >= *time)
            .is_some()
        {
            store.release_recovered_blobs();
        }
        if !maintenance.has_job && now >= maintenance.next_collection_time {
            let is_verification_due = now >= maintenance.next_verification_time;
            if is_verification_due {
                maintenance.next_verification_time = now + VERIFICATION_INTERVAL;
            }
            if store.needs_collection()
                || (is_verification_due && store.get_statistics().pack_count > 0)
            {
                maintenance.has_job = true;
                (self.context.store_tasks).push_back(StoreTask::Maintain(is_verification_due));
            }
        }
        let count = store.get_damaged_blob_count();
        if std::mem::replace(&mut maintenance.damaged_blob_count, count) != count {
            for group in self.context.disk.wal.list_damaged_groups() {
                tracing::error!(group, "a blob of the group's snapshot is damaged");
                self.report_damage(GroupId(group));
            }
        }
    }
}

fn log_failure<T>(group: GroupId, result: Result<T, impl std::fmt::Display>) -> Option<T> {
    let log_error =
        |error: &_| tracing::error!(group = group.0, %error, "a job of the blob store failed");
    result.inspect_err(log_error).ok()
}
