//! Snapshots of the state machine, and the compaction of the log in memory.
//!
//! Invariant: the entries above a requested snapshot stay in memory until it is provided.

use zinc_flux_blob::Snapshot;
use zinc_flux_storage::{GroupSnapshot, LogEntry};

use super::consensus::Consensus;
use super::leader::Followers;
use crate::context::Context;
use crate::message::{encode_value, is_membership_entry};
use crate::{GroupEvent, LogId, SnapshotRequest};

#[derive(Debug, Default)]
pub(super) struct Snapshotter {
    /// The index up to which no follower needs entries, according to the leader.
    pub unneeded_index: u64,
    /// The index of the outstanding `SnapshotRequested` event.
    requested_index: Option<u64>,
    pub needs_checkpoint: bool,
    is_queued: bool,
}

impl Snapshotter {
    pub fn has_request(&self) -> bool {
        self.requested_index.is_some()
    }

    /// With `awaits_repair` it keeps the entries that may follow the leader's next snapshot.
    pub fn compact_log(&self, consensus: &mut Consensus, awaits_repair: bool) {
        let log = &mut consensus.raft.r.raft_log;
        let max_index =
            (log.applied.min(log.persisted)).min(self.requested_index.unwrap_or(u64::MAX));
        log.store.compact(
            if awaits_repair {
                0
            } else {
                self.unneeded_index
            },
            max_index,
        );
    }

    /// Joins the node's snapshot queue if a follower needs a snapshot.
    pub fn queue_transfer(&mut self, context: &mut Context, consensus: &Consensus) {
        if consensus.raft.store().needs_snapshot.take() && !self.is_queued && !self.has_request() {
            self.is_queued = true;
            context.snapshot_queue.push_back(consensus.group);
        }
    }

    /// Takes this replica's turn in the snapshot queue.
    pub fn start_transfer(&mut self, context: &mut Context, consensus: &Consensus) {
        self.is_queued = false;
        if consensus.raft.state == raft::StateRole::Leader {
            self.request_snapshot(context, consensus);
        }
    }

    pub fn start_checkpoint(&mut self, context: &mut Context, consensus: &Consensus) {
        if consensus.is_initialized() {
            self.needs_checkpoint = true;
            self.request_snapshot(context, consensus);
        }
    }

    fn request_snapshot(&mut self, context: &mut Context, consensus: &Consensus) {
        if self.has_request() {
            return;
        }
        self.requested_index = Some(request_applied_state(context, consensus).index);
    }

    /// Sends `state`, whose blobs are durable, to the `followers` that need it, and starts a checkpoint
    /// if one is due. Without it, both are left to a later request.
    pub fn provide_snapshot(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        followers: Option<&mut Followers>,
        request: &SnapshotRequest,
        state: Option<Snapshot>,
    ) {
        self.requested_index = None;
        let Some(state) = state else {
            return;
        };
        if request.replica != consensus.get_id()
            || request.id.index < consensus.raft.store().get_base_index()
        {
            if self.needs_checkpoint {
                self.request_snapshot(context, consensus);
            }
            return;
        }
        consensus.raft.mut_store().record_snapshot(&state);
        let LogId { term, index } = request.id;
        let snapshot = GroupSnapshot {
            term,
            index,
            header: encode_value(&request.membership),
            state,
        };
        if let Some(followers) = followers {
            followers.send_snapshot(context, consensus, &request.membership, &snapshot);
        }
        if std::mem::take(&mut self.needs_checkpoint) {
            let tail = list_stored_entries(consensus, index);
            (context.disk.wal).begin_checkpoint(consensus.group.0, snapshot, &tail);
        }
    }
}

/// Asks the state machine for its snapshot, and returns the last entry that it includes.
fn request_applied_state(context: &mut Context, consensus: &Consensus) -> LogId {
    let log = &consensus.raft.raft_log;
    let index = log.applied;
    let term = (log.term(index)).expect("the applied entry's term is retained");
    let id = LogId { term, index };
    let request = SnapshotRequest {
        group: consensus.group,
        replica: consensus.get_id(),
        id,
        membership: Box::new(consensus.membership.clone()),
    };
    (context.events).push_back(GroupEvent::SnapshotRequested { request });
    id
}

/// Returns the written entries above `index`, as the write-ahead log stores them.
fn list_stored_entries(consensus: &Consensus, index: u64) -> Vec<LogEntry> {
    let entries = (consensus.raft.store().iter_after(index)).map(|entry| LogEntry {
        term: entry.term,
        index: entry.index,
        kind: is_membership_entry(entry).into(),
        data: entry.data.clone(),
    });
    entries.collect()
}
