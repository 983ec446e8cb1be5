//! Snapshots of the state machine, and the compaction of the log in memory.
//!
//! Invariant: the entries above a requested snapshot stay in memory until it is provided.

use bytes::Bytes;
use zinc_flux_storage::{GroupSnapshot, LogEntry};

use super::consensus::Consensus;
use super::leader::Followers;
use crate::context::Context;
use crate::message::{build_snapshot, encode_value, is_membership_entry};
use crate::{GroupEvent, LogId, SnapshotRequest};

/// A follower stores its snapshot in one record of the write-ahead log.
const MAX_SNAPSHOT_BYTES: usize = u32::MAX as usize;

#[derive(Debug, Default)]
pub(super) struct Snapshotter {
    /// The index up to which no follower needs entries, according to the leader.
    pub unneeded_index: u64,
    /// The index of the outstanding `SnapshotRequested` event.
    requested_index: Option<u64>,
    needs_checkpoint: bool,
    is_queued: bool,
}

impl Snapshotter {
    pub fn has_request(&self) -> bool {
        self.requested_index.is_some()
    }

    pub fn compact_log(&self, consensus: &mut Consensus) {
        let log = &mut consensus.raft.r.raft_log;
        let max_index =
            (log.applied.min(log.persisted)).min(self.requested_index.unwrap_or(u64::MAX));
        log.store.compact(self.unneeded_index, max_index);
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

    /// Sends `data` to the `followers` that need it, and starts a checkpoint if one is due.
    pub fn provide_snapshot(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        followers: Option<&mut Followers>,
        request: &SnapshotRequest,
        data: Bytes,
    ) {
        self.requested_index = None;
        if request.replica != consensus.get_id()
            || request.id.index < consensus.raft.store().get_base_index()
        {
            if self.needs_checkpoint {
                self.request_snapshot(context, consensus);
            }
            return;
        }
        consensus.raft.mut_store().snapshot_bytes = data.len();
        let LogId { term, index } = request.id;
        let snapshot = GroupSnapshot {
            term,
            index,
            header: encode_value(&request.membership),
            state: data.into(),
        };
        if snapshot.state.data.len() > MAX_SNAPSHOT_BYTES {
            tracing::error!(
                group = consensus.group.0,
                size_bytes = snapshot.state.data.len(),
                "the snapshot exceeds {MAX_SNAPSHOT_BYTES} bytes, so no follower can receive it"
            );
        } else if let Some(followers) = followers {
            send_snapshot(context, consensus, followers, request, &snapshot);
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

fn send_snapshot(
    context: &mut Context,
    consensus: &mut Consensus,
    followers: &mut Followers,
    request: &SnapshotRequest,
    snapshot: &GroupSnapshot,
) {
    let outgoing = build_snapshot(request.id, &request.membership, snapshot.state.data.clone());
    consensus.raft.mut_store().outgoing_snapshot = Some(outgoing);
    let message_count = consensus.raft.msgs.len();
    followers.send_snapshot(context, consensus, |replica| {
        request.membership.contains(replica)
    });
    for message in &mut consensus.raft.msgs[message_count..] {
        message.context = snapshot.header.clone();
    }
    consensus.raft.mut_store().outgoing_snapshot = None;
    if snapshot.state.data.len() > context.config.max_whole_snapshot_bytes {
        for message in consensus.raft.msgs.split_off(message_count) {
            followers.start_chunked_transfer(context, consensus, message);
        }
    }
}
