//! Moves `raft`'s unstable state into the write-ahead log, and reports syncs back to it.
//!
//! Invariant: a snapshot, its entries, the vote and the commit index enter one atomic batch, before
//! any message that depends on them is queued.
//!
//! Most syncs enable nothing but held messages, so they do not visit the replica. It observes them
//! before its next input instead, and asks to be advanced only while its progress depends on one.

use bytes::Bytes;
use zinc_flux_storage::GroupSnapshot;

use super::Replica;
use super::append::Follower;
use crate::context::Context;
use crate::disk::{GroupMetadata, Vote};
use crate::log::MemoryLog;
use crate::membership::FULL_VOTER_COUNT;
use crate::message::encode_value;
use crate::{GroupEvent, LogId};

/// The state of a replica's log after its last write to `batch`.
pub(super) struct LogWrite {
    batch: u64,
    snapshot_index: Option<u64>,
    last_id: LogId,
    /// Whether the sync of `batch` advances the replica.
    is_awaited: bool,
}

impl Replica {
    pub(super) fn write_changes(&mut self, context: &mut Context) {
        let snapshot_index = self.write_received_snapshot(context);
        if !self.is_initialized() {
            return;
        }
        if self.write_entries(context) || snapshot_index.is_some() {
            self.last_write_batch = context.disk.get_last_written_batch();
            self.track_write(snapshot_index);
            if self.leadership.is_none() {
                context.disk.sync_merger.record_follower_write(context.now);
            }
            if self.membership.voters.len() < FULL_VOTER_COUNT {
                // A learner that is ahead of every voter would set a log floor that none can reach.
                self.leader_barrier_batch = self.last_write_batch;
            }
        }
        let vote = Some(Vote {
            replica: self.get_id(),
            term: self.raft.term,
            candidate: self.raft.vote,
        });
        if vote != self.written_vote {
            self.written_vote = vote;
            let tombstone = context.tombstones.get(&self.group).cloned();
            context
                .disk
                .write_metadata(self.group, &GroupMetadata { vote, tombstone });
            self.last_write_batch = context.disk.get_last_written_batch();
            self.leader_barrier_batch = self.last_write_batch;
        }
        if self.raft.raft_log.committed != self.written_commit_index {
            self.written_commit_index = self.raft.raft_log.committed;
            context
                .disk
                .wal
                .set_commit_index(self.group.0, self.written_commit_index);
        }
    }

    /// Returns whether there were entries to write.
    fn write_entries(&mut self, context: &mut Context) -> bool {
        let log = &mut self.raft.r.raft_log;
        if log.unstable.entries.is_empty() {
            return false;
        }
        // Unlike `stable_entries`, this moves the entries, which saves two atomic operations on each.
        for entry in log.unstable.entries.drain(..) {
            context.disk.write_entry(self.group, &entry);
            log.unstable.offset = entry.index + 1;
            log.store.append(entry);
        }
        log.unstable.entries_size = 0;
        true
    }

    /// Writes the snapshot that `raft` has accepted, if any, and returns its index.
    fn write_received_snapshot(&mut self, context: &mut Context) -> Option<u64> {
        let snapshot = self.raft.snap()?;
        let id = LogId {
            term: snapshot.get_metadata().term,
            index: snapshot.get_metadata().index,
        };
        let data = snapshot.data.clone();
        self.raft.raft_log.stable_snap(id.index);
        self.raft.raft_log.applied = id.index;
        *self.raft.mut_store() = MemoryLog::new(id);
        self.install_snapshot(context, id, data);
        context.counters.installed_snapshot_count += 1;
        Some(id.index)
    }

    /// Replaces the stored and the delivered state by `data`, with the current membership.
    pub(super) fn install_snapshot(&mut self, context: &mut Context, id: LogId, data: Bytes) {
        self.snapshot.size_bytes = data.len();
        let header = encode_value(&self.membership);
        let snapshot = GroupSnapshot {
            term: id.term,
            index: id.index,
            header,
            data: data.clone(),
        };
        context.disk.write_snapshot(self.group, snapshot);
        context.events.push_back(GroupEvent::StateLoaded {
            group: self.group,
            index: id.index,
            data,
        });
    }

    /// Records that the sync of `last_write_batch` makes the stored log durable.
    pub(super) fn track_write(&mut self, snapshot_index: Option<u64>) {
        let (batch, last_id) = (self.last_write_batch, self.raft.store().get_last_id());
        match self.unsynced_writes.last_mut() {
            Some(write) if write.batch == batch => {
                write.snapshot_index = snapshot_index.or(write.snapshot_index);
                write.last_id = last_id;
            }
            _ => self.unsynced_writes.push(LogWrite {
                batch,
                snapshot_index,
                last_id,
                is_awaited: false,
            }),
        }
    }

    /// Reports the synced writes to `raft`. It must precede anything that can replace entries.
    pub(super) fn observe_syncs(&mut self, context: &Context) {
        while let Some(write) = self.unsynced_writes.first()
            && context.disk.is_synced(write.batch)
        {
            let write = self.unsynced_writes.remove(0);
            if let Some(index) = write.snapshot_index {
                self.raft.on_persist_snap(index);
            }
            self.raft
                .on_persist_entries(write.last_id.index, write.last_id.term);
        }
    }

    /// Whether a sync could let this replica progress without any further input.
    fn depends_on_sync(&self) -> bool {
        let log = &self.raft.raft_log;
        let is_ahead = |follower: &Follower| {
            self.get_progress(follower.member.replica).matched > log.persisted
        };
        self.membership.voters.len() < FULL_VOTER_COUNT
            || !self.rejoin.is_finished()
            || self.handover.is_some()
            || log.applied < log.committed
            || self.get_followers().iter().any(is_ahead)
    }

    pub(super) fn await_required_syncs(&mut self, context: &mut Context) {
        if self.unsynced_writes.is_empty() || !self.depends_on_sync() {
            return;
        }
        for write in &mut self.unsynced_writes {
            if !std::mem::replace(&mut write.is_awaited, true) {
                context.disk.advance_after_sync(write.batch, self.group);
            }
        }
    }
}
