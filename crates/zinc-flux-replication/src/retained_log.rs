//! The log of a replica that a recovery has replaced, while the recovered group may have one copy.
//!
//! Invariant: a retained log is no replica. No peer reads it, and it neither votes nor serves; only
//! a forced restart uses it. It stays in the write-ahead log, beside a tombstone and without a vote,
//! until a snapshot replaces it in one batch, a later configuration has several voters, or the group
//! is deleted.

use bytes::Bytes;
use zinc_flux_storage::{GroupSnapshot, LogEntry, Wal};

use crate::message::decode_membership;
use crate::{GroupId, LogId, MessageError};

pub(crate) struct RetainedLog {
    pub snapshot: GroupSnapshot,
    /// Whether the state machine has yet to provide `snapshot.data`.
    pub awaits_snapshot: bool,
    /// The entries after `snapshot`.
    pub entries: Vec<LogEntry>,
    pub commit_index: u64,
}

impl RetainedLog {
    /// Validates a log that was read from disk.
    pub fn from_stored(
        snapshot: GroupSnapshot,
        entries: Vec<LogEntry>,
        commit_index: u64,
    ) -> Result<Self, MessageError> {
        decode_membership(&snapshot.header)?;
        for entry in entries.iter().filter(|entry| entry.kind != 0) {
            decode_membership(&entry.data)?;
        }
        Ok(Self {
            snapshot,
            awaits_snapshot: false,
            entries,
            commit_index,
        })
    }

    fn get_snapshot_id(&self) -> LogId {
        let GroupSnapshot { term, index, .. } = self.snapshot;
        LogId { term, index }
    }

    pub fn get_last_id(&self) -> LogId {
        let to_id = |&LogEntry { term, index, .. }: &LogEntry| LogId { term, index };
        self.entries.last().map_or(self.get_snapshot_id(), to_id)
    }

    /// Stores `data`, the state at `id`, unless it answers an earlier request.
    pub fn provide_snapshot(&mut self, id: LogId, data: Bytes) {
        if self.awaits_snapshot && id == self.get_snapshot_id() {
            (self.snapshot.data, self.awaits_snapshot) = (data, false);
        }
    }

    /// Rewrites the log, so that it does not pin older segments. `wal` repeats an ignored request.
    pub fn start_checkpoint(&self, wal: &mut Wal, group: GroupId) {
        if !self.awaits_snapshot {
            wal.begin_checkpoint(group.0, self.snapshot.clone(), &self.entries);
        }
    }
}
