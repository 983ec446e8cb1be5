//! The recent entries of one replica, in memory, as `raft` reads them.
//!
//! Invariant: every entry here has been handed to the write-ahead log, which is read only at
//! start. A follower that needs an older entry receives a snapshot.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::LogId;

/// A queue with a greater capacity is shrunk once it is mostly empty.
const MAX_RETAINED_CAPACITY: usize = 256;
/// Entries for lagging followers are limited to the larger of these two sizes.
const MIN_RETENTION_BYTES: usize = 512 << 10;
const RETENTION_SNAPSHOT_MULTIPLE: usize = 6;
/// The most that a snapshot's blobs add to that limit.
const MAX_BLOB_RETENTION_BYTES: usize = 256 << 20;

#[derive(Debug, Default)]
pub(crate) struct MemoryLog {
    /// The entry before the first retained one.
    base: LogId,
    entries: VecDeque<Entry>,
    size_bytes: usize,
    /// The sizes of the most recent snapshot's data, and of its other blobs.
    data_bytes: usize,
    blob_bytes: usize,
    /// What `raft` reads once, at construction.
    pub initial_state: RaftState,
    /// Present only while the leader sends it.
    pub outgoing_snapshot: Option<Snapshot>,
    /// Set when `raft` asked for a snapshot and none was present.
    pub needs_snapshot: Cell<bool>,
    /// While set, `raft` cannot read entries to send, which keeps a lazy follower lazy.
    pub withholds_entries: bool,
}

fn get_entry_size(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

impl MemoryLog {
    pub fn new(base: LogId, snapshot: &zinc_flux_blob::Snapshot) -> Self {
        let mut log = Self {
            base,
            ..Self::default()
        };
        log.record_snapshot(snapshot);
        log
    }

    pub fn record_snapshot(&mut self, snapshot: &zinc_flux_blob::Snapshot) {
        self.data_bytes = snapshot.count_data_bytes();
        self.blob_bytes = snapshot.count_bytes() - self.data_bytes;
    }

    pub fn get_snapshot_bytes(&self) -> usize {
        self.data_bytes + self.blob_bytes
    }

    pub fn get_base_index(&self) -> u64 {
        self.base.index
    }

    pub fn get_last_id(&self) -> LogId {
        self.entries.back().map_or(self.base, |entry| LogId {
            term: entry.term,
            index: entry.index,
        })
    }

    /// Iterates over the entries above `index`, which is at least the base index.
    pub fn iter_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    /// Appends `entry`, replacing the entries at and above its index.
    pub fn append(&mut self, entry: Entry) {
        while let Some(replaced) = self.entries.pop_back_if(|last| last.index >= entry.index) {
            self.size_bytes -= get_entry_size(&replaced);
        }
        assert_eq!(
            entry.index,
            self.get_last_id().index + 1,
            "the log has a gap"
        );
        self.size_bytes += get_entry_size(&entry);
        self.entries.push_back(entry);
    }

    /// Discards entries up to `unneeded_index`, and further ones while the size exceeds
    /// the retention limit, but none above `max_index`.
    pub fn compact(&mut self, unneeded_index: u64, max_index: u64) {
        let max_bytes = MIN_RETENTION_BYTES.max(RETENTION_SNAPSHOT_MULTIPLE * self.data_bytes)
            + self.blob_bytes.min(MAX_BLOB_RETENTION_BYTES);
        while self.base.index < max_index
            && (self.base.index < unneeded_index || self.size_bytes > max_bytes)
            && let Some(entry) = self.entries.pop_front()
        {
            self.size_bytes -= get_entry_size(&entry);
            self.base = LogId {
                term: entry.term,
                index: entry.index,
            };
        }
        shrink_queue(&mut self.entries);
    }
}

/// Frees the capacity that a replay or a lagging follower has left in `queue`.
pub(crate) fn shrink_queue<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > MAX_RETAINED_CAPACITY && queue.len() < queue.capacity() / 8 {
        queue.shrink_to(queue.len() * 2);
    }
}

impl raft::Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        if self.withholds_entries && context.can_async() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let mut total_bytes = 0;
        let entries = self
            .iter_after(low - 1)
            .take((high - low) as usize)
            .take_while(|entry| {
                total_bytes += entry.data.len() as u64;
                entry.index == low || total_bytes <= max_bytes
            });
        Ok(entries.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index
            .checked_sub(self.base.index)
            .ok_or(StorageError::Compacted)?
        {
            0 => Ok(self.base.term),
            offset => Ok(self
                .entries
                .get(offset as usize - 1)
                .ok_or(StorageError::Unavailable)?
                .term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        self.needs_snapshot.set(self.outgoing_snapshot.is_none());
        Ok(self
            .outgoing_snapshot
            .clone()
            .ok_or(StorageError::SnapshotTemporarilyUnavailable)?)
    }
}
