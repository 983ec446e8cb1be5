//! Moves `raft`'s unstable state into the write-ahead log, and reports syncs back to it.
//!
//! Invariant: a snapshot, its entries, the vote and the commit index enter one atomic batch, before
//! any message that depends on them is queued.
//!
//! Most syncs enable nothing but held messages, so they do not visit the replica. It observes them
//! before its next input instead, and asks to be advanced only while its progress depends on one.

use raft::StateRole;
use smallvec::SmallVec;
use zinc_flux_storage::GroupSnapshot;

use super::consensus::Consensus;
use crate::context::Context;
use crate::disk::{GroupMetadata, Vote};
use crate::log::MemoryLog;
use crate::message::encode_value;
use crate::{GroupEvent, GroupId, LoadedSnapshot, LogId};

/// The state of a replica's log after its last write to `batch`.
struct LogWrite {
    batch: u64,
    snapshot_index: Option<u64>,
    last_id: LogId,
    /// Whether the sync of `batch` advances the replica.
    is_awaited: bool,
}

#[derive(Default)]
pub(super) struct LogWriter {
    written_vote: Option<Vote>,
    written_commit_index: u64,
    last_write_batch: u64,
    /// The batch that a leader's messages wait for.
    leader_barrier_batch: u64,
    /// The writes whose sync `raft` has not learned of, at most one per batch and oldest first.
    unsynced_writes: SmallVec<[LogWrite; 2]>,
}

impl LogWriter {
    /// Returns the writer of a replica whose disk holds `written_vote` and `written_commit_index`.
    pub fn new(written_vote: Option<Vote>, written_commit_index: u64) -> Self {
        Self {
            written_vote,
            written_commit_index,
            ..Self::default()
        }
    }

    /// Returns the batch whose sync `raft`'s messages wait for. A leader's leave in parallel with
    /// its own sync; all others promise durable state.
    pub fn get_barrier_batch(&self, consensus: &Consensus) -> u64 {
        if consensus.raft.state == StateRole::Leader {
            self.leader_barrier_batch
        } else {
            self.last_write_batch
        }
    }

    pub fn get_last_write_batch(&self) -> u64 {
        self.last_write_batch
    }

    pub fn is_synced(&self, context: &Context) -> bool {
        context.disk.is_synced(self.last_write_batch)
    }

    /// Makes the next `write_changes` rewrite the vote, whose sync includes the commit index.
    pub fn request_durable_commit_index(&mut self) {
        self.written_vote = None;
    }

    pub fn write_changes(&mut self, context: &mut Context, consensus: &mut Consensus) {
        self.write_changes_after(context, consensus, None);
    }

    /// Writes the snapshot that `raft` has just accepted, whose contents are `snapshot`.
    pub fn write_received_snapshot(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        snapshot: LoadedSnapshot,
    ) {
        let metadata =
            (consensus.raft.snap().expect("raft has accepted a snapshot")).get_metadata();
        let id = LogId {
            term: metadata.term,
            index: metadata.index,
        };
        consensus.raft.raft_log.stable_snap(id.index);
        consensus.raft.raft_log.applied = id.index;
        install_snapshot(context, consensus, id, snapshot);
        context.counters.installed_snapshot_count += 1;
        self.write_changes_after(context, consensus, Some(id.index));
    }

    /// `snapshot_index` is that of a snapshot which has just entered the open batch.
    fn write_changes_after(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        snapshot_index: Option<u64>,
    ) {
        if !consensus.is_initialized() {
            return;
        }
        if write_entries(context, consensus) || snapshot_index.is_some() {
            self.last_write_batch = context.disk.get_last_written_batch();
            self.track_write(consensus, snapshot_index);
            if consensus.membership.has_single_voter() {
                // A learner that is ahead of every voter would set a log floor that none can reach.
                self.leader_barrier_batch = self.last_write_batch;
            }
        }
        let (group, raft) = (consensus.group, &consensus.raft);
        let vote = Some(Vote {
            replica: consensus.get_id(),
            term: raft.term,
            candidate: raft.vote,
        });
        if vote != self.written_vote {
            assert!(
                self.written_vote
                    .is_none_or(|written| written.term <= raft.term),
                "group {group}: term {} is below that of {:?}",
                raft.term,
                self.written_vote
            );
            self.written_vote = vote;
            let tombstone = context.tombstones.get(&group).cloned();
            (context.disk).write_metadata(group, &GroupMetadata { vote, tombstone });
            self.last_write_batch = context.disk.get_last_written_batch();
            self.leader_barrier_batch = self.last_write_batch;
        }
        if raft.raft_log.committed != self.written_commit_index {
            assert!(
                (self.written_commit_index..=raft.store().get_last_id().index)
                    .contains(&raft.raft_log.committed),
                "group {group}: commit index {} is below written_commit_index {} or beyond the written log",
                raft.raft_log.committed,
                self.written_commit_index
            );
            self.written_commit_index = raft.raft_log.committed;
            (context.disk.wal).set_commit_index(group.0, self.written_commit_index);
        }
    }

    /// Records that the sync of the last write makes the stored log durable.
    pub fn track_write(&mut self, consensus: &Consensus, snapshot_index: Option<u64>) {
        let (batch, last_id) = (self.last_write_batch, consensus.raft.store().get_last_id());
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
    pub fn observe_syncs(&mut self, context: &Context, consensus: &mut Consensus) {
        while let Some(write) = self.unsynced_writes.first()
            && context.disk.is_synced(write.batch)
        {
            let write = self.unsynced_writes.remove(0);
            if let Some(index) = write.snapshot_index {
                consensus.raft.on_persist_snap(index);
            }
            (consensus.raft).on_persist_entries(write.last_id.index, write.last_id.term);
        }
    }

    pub fn has_unsynced_writes(&self) -> bool {
        !self.unsynced_writes.is_empty()
    }

    /// Makes the sync of each unsynced write advance the replica of `group`.
    pub fn await_syncs(&mut self, context: &mut Context, group: GroupId) {
        for write in &mut self.unsynced_writes {
            if !std::mem::replace(&mut write.is_awaited, true) {
                context.disk.advance_after_sync(write.batch, group);
            }
        }
    }
}

/// Returns whether there were entries to write.
fn write_entries(context: &mut Context, consensus: &mut Consensus) -> bool {
    let log = &mut consensus.raft.r.raft_log;
    if log.unstable.entries.is_empty() {
        return false;
    }
    assert!(
        log.unstable.offset > log.applied,
        "group {}: entry {} would replace one up to applied index {}",
        consensus.group,
        log.unstable.offset,
        log.applied
    );
    // Unlike `stable_entries`, this moves the entries, which saves two atomic operations on each.
    for entry in log.unstable.entries.drain(..) {
        context.disk.write_entry(consensus.group, &entry);
        log.unstable.offset = entry.index + 1;
        log.store.append(entry);
    }
    log.unstable.entries_size = 0;
    true
}

/// Replaces the log and the stored and delivered state by `snapshot`, with the current membership.
pub(super) fn install_snapshot(
    context: &mut Context,
    consensus: &mut Consensus,
    id: LogId,
    mut snapshot: LoadedSnapshot,
) {
    *consensus.raft.mut_store() = MemoryLog::new(id, &snapshot.stored);
    let (group, LogId { term, index }) = (consensus.group, id);
    let stored = GroupSnapshot {
        term,
        index,
        header: encode_value(&consensus.membership),
        state: std::mem::take(&mut snapshot.stored),
    };
    context.disk.write_snapshot(group, stored);
    deliver_state(context, group, index, snapshot);
}

pub(super) fn deliver_state(
    context: &mut Context,
    group: GroupId,
    index: u64,
    snapshot: LoadedSnapshot,
) {
    context.events.push_back(GroupEvent::StateLoaded {
        group,
        index,
        data: snapshot.data,
        decoded: snapshot.decoded,
    });
}
