//! What the groups write to the write-ahead log, and what waits for each sync.
//!
//! Invariant: a message that depends on a write is released only by the sync of that write's batch.

use std::time::Duration;

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use zinc_flux_storage::{GroupSnapshot, Wal, WriteBatch};

use crate::message::{NodeMessage, ReplicaReport, encode_value, is_membership_entry};
use crate::sync_meter::{HUNG_SYNC_DURATION, SyncMeter};
use crate::{GroupId, NodeId, ReplicaId};

/// Further messages that wait for one batch are dropped, like lost packets.
const MAX_HELD_MESSAGE_COUNT: usize = 1 << 15;
/// While the open batch is larger, entries and snapshots from leaders are dropped.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// A sync of a large batch, such as a snapshot, does not hang while it can be this fast.
const MIN_WRITE_BYTES_PER_S: usize = 10 << 20;

/// The durable record of a group on this node, besides its snapshot and entries.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupMetadata {
    pub vote: Option<Vote>,
    /// The final state of the replica that was last removed from this node.
    pub tombstone: Option<ReplicaReport>,
}

/// The identity and Raft hard state of a live replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub replica: ReplicaId,
    pub term: u64,
    pub candidate: u64,
}

impl Vote {
    /// Returns the state of a replica that has not voted in `term`.
    pub fn new(replica: ReplicaId, term: u64) -> Self {
        Self {
            replica,
            term,
            candidate: raft::INVALID_ID,
        }
    }
}

/// What one batch's sync releases.
#[derive(Debug, Default)]
pub(crate) struct BatchWaiters {
    /// The replicas to advance.
    pub groups: Vec<GroupId>,
    pub messages: Vec<(NodeId, NodeMessage)>,
}

pub(crate) struct Disk {
    pub wal: Wal,
    open_waiters: BatchWaiters,
    in_flight_waiters: BatchWaiters,
    pub sync_meter: SyncMeter,
    synced_batch: u64,
    /// The batch of the most recent write through this type.
    last_written_batch: u64,
    /// The latest batch with a write that something waits for.
    urgent_batch: u64,
    /// Whether nothing waits for the entries that are now written.
    pub has_lazy_entries: bool,
    backlog_bytes: usize,
    in_flight_bytes: usize,
}

impl Disk {
    pub fn new(wal: Wal) -> Self {
        Self {
            wal,
            open_waiters: BatchWaiters::default(),
            in_flight_waiters: BatchWaiters::default(),
            sync_meter: SyncMeter::default(),
            synced_batch: 0,
            last_written_batch: 0,
            urgent_batch: 0,
            has_lazy_entries: false,
            backlog_bytes: 0,
            in_flight_bytes: 0,
        }
    }

    fn count_write(&mut self, size_bytes: usize) {
        self.last_written_batch = self.wal.get_open_batch_number();
        self.urgent_batch = self.last_written_batch;
        self.backlog_bytes += size_bytes;
    }

    pub fn write_entry(&mut self, group: GroupId, entry: &Entry) {
        let urgent_batch = self.urgent_batch;
        self.count_write(entry.data.len());
        if self.has_lazy_entries {
            self.urgent_batch = urgent_batch;
        }
        let kind = is_membership_entry(entry).into();
        self.wal
            .append_entry(group.0, entry.term, entry.index, kind, &entry.data);
    }

    pub fn write_snapshot(&mut self, group: GroupId, snapshot: GroupSnapshot) {
        self.count_write(snapshot.state.data.len());
        self.wal.install_snapshot(group.0, snapshot);
    }

    pub fn write_metadata(&mut self, group: GroupId, metadata: &GroupMetadata) {
        let data = encode_value(metadata);
        self.count_write(data.len());
        self.wal.set_metadata(group.0, data);
    }

    pub fn write_node_value(&mut self, key: u32, value: bytes::Bytes) {
        self.count_write(value.len());
        self.wal.set_node_value(key, value);
    }

    pub fn get_last_written_batch(&self) -> u64 {
        self.last_written_batch
    }

    pub fn is_synced(&self, batch: u64) -> bool {
        batch <= self.synced_batch
    }

    /// Whether the sync in flight has exceeded `HUNG_SYNC_DURATION` and the time for its size.
    pub fn is_hung(&self, now: Duration) -> bool {
        let write_duration =
            Duration::from_secs((self.in_flight_bytes / MIN_WRITE_BYTES_PER_S) as u64);
        (self.sync_meter)
            .find_slow_sync(now, HUNG_SYNC_DURATION + write_duration)
            .is_some_and(|sync| sync.is_in_flight)
    }

    pub fn is_backlogged(&self) -> bool {
        self.backlog_bytes > MAX_BACKLOG_BYTES
    }

    fn get_waiters(&mut self, batch: u64) -> &mut BatchWaiters {
        if batch == self.wal.get_open_batch_number() {
            &mut self.open_waiters
        } else {
            assert!(
                batch == self.synced_batch + 1 && self.sync_meter.is_syncing(),
                "batch {batch} is neither open nor in flight; synced_batch is {}",
                self.synced_batch
            );
            &mut self.in_flight_waiters
        }
    }

    /// Advances `group` once `batch`, which is open or in flight, is synced.
    pub fn advance_after_sync(&mut self, batch: u64, group: GroupId) {
        self.get_waiters(batch).groups.push(group);
    }

    /// Holds `message` until `batch`, which is open or in flight, is synced.
    pub fn hold_message(&mut self, batch: u64, node: NodeId, message: NodeMessage) {
        let waiters = self.get_waiters(batch);
        if waiters.messages.len() < MAX_HELD_MESSAGE_COUNT {
            waiters.messages.push((node, message));
        }
    }

    /// Returns whether a commit, a vote or a snapshot waits for the open batch.
    pub fn has_urgent_write(&self) -> bool {
        self.urgent_batch == self.wal.get_open_batch_number()
    }

    pub fn take_batch(
        &mut self,
        now: Duration,
        are_checkpoints_paused: bool,
    ) -> Option<WriteBatch> {
        // Postponed checkpoints join the next batch instead of costing a sync.
        let has_due_write = if are_checkpoints_paused {
            self.last_written_batch == self.wal.get_open_batch_number()
        } else {
            self.wal.has_pending_writes()
        };
        if !has_due_write || self.sync_meter.is_syncing() {
            return None;
        }
        let batch = self.wal.take_batch()?;
        self.in_flight_waiters = std::mem::take(&mut self.open_waiters);
        self.sync_meter.begin_sync(now);
        self.in_flight_bytes = std::mem::take(&mut self.backlog_bytes);
        Some(batch)
    }

    pub fn finish_batch(&mut self, now: Duration, batch: WriteBatch) -> BatchWaiters {
        assert_eq!(
            batch.get_number(),
            self.synced_batch + 1,
            "batches must be synced in order"
        );
        self.synced_batch = batch.get_number();
        self.sync_meter.finish_sync(now);
        self.wal.handle_batch_synced(batch);
        std::mem::take(&mut self.in_flight_waiters)
    }
}
