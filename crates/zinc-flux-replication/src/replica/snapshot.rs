//! Snapshots of the state machine, for log compaction and for followers that lag.
//!
//! Invariant: the entries above a requested snapshot stay in memory until it is provided.

use std::time::Duration;

use bytes::Bytes;
use raft::ProgressState;
use zinc_flux_storage::{GroupSnapshot, LogEntry};

use super::Replica;
use crate::context::Context;
use crate::message::{build_snapshot, encode_value, is_membership_entry};
use crate::{GroupEvent, LogId, MAX_PAYLOAD_BYTES, SnapshotRequest};

/// The time after which an unacknowledged snapshot is sent again to a follower that responds.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct SnapshotState {
    /// The size of the most recent snapshot.
    pub size_bytes: usize,
    /// The index of the outstanding `SnapshotRequested` event.
    pub requested_index: Option<u64>,
    needs_checkpoint: bool,
    is_queued: bool,
}

impl Replica {
    /// Joins the node's snapshot queue if a follower needs a snapshot.
    pub(super) fn queue_snapshot(&mut self, context: &mut Context) {
        if self.raft.store().needs_snapshot.take()
            && !self.snapshot.is_queued
            && self.snapshot.requested_index.is_none()
        {
            self.snapshot.is_queued = true;
            context.snapshot_queue.push_back(self.group);
        }
    }

    /// Takes this replica's turn in the snapshot queue.
    pub fn start_snapshot_transfer(&mut self, context: &mut Context) {
        self.snapshot.is_queued = false;
        if self.leadership.is_some() {
            self.request_snapshot(context);
        }
    }

    /// Returns the size of the snapshot that is requested or in flight to a follower, if any.
    pub fn get_transfer_size(&self, context: &Context) -> Option<usize> {
        let is_in_flight = self.get_followers().iter().any(|follower| {
            self.get_progress(follower.member.replica).state == ProgressState::Snapshot
                && context.now < follower.snapshot_deadline
                && follower.accepts_entries(context)
        });
        (is_in_flight || self.snapshot.requested_index.is_some())
            .then_some(self.snapshot.size_bytes)
    }

    pub fn start_checkpoint(&mut self, context: &mut Context) {
        if self.is_initialized() {
            self.snapshot.needs_checkpoint = true;
            self.request_snapshot(context);
        }
    }

    fn request_snapshot(&mut self, context: &mut Context) {
        if self.snapshot.requested_index.is_some() {
            return;
        }
        let index = self.raft.raft_log.applied;
        let term = self
            .raft
            .raft_log
            .term(index)
            .expect("the applied entry's term is retained");
        self.snapshot.requested_index = Some(index);
        let membership = Box::new(self.membership.clone());
        let request = SnapshotRequest {
            group: self.group,
            replica: self.get_id(),
            id: LogId { term, index },
            membership,
        };
        context
            .events
            .push_back(GroupEvent::SnapshotRequested { request });
    }

    pub fn provide_snapshot(
        &mut self,
        context: &mut Context,
        request: &SnapshotRequest,
        data: Bytes,
    ) {
        self.snapshot.requested_index = None;
        if request.replica != self.get_id() || request.id.index < self.raft.store().get_base_index()
        {
            if self.snapshot.needs_checkpoint {
                self.request_snapshot(context);
            }
            return;
        }
        self.snapshot.size_bytes = data.len();
        let header = encode_value(&request.membership);
        if data.len() <= MAX_PAYLOAD_BYTES {
            self.send_snapshot(context, request, &header, &data);
        } else {
            tracing::error!(
                group = self.group.0,
                size_bytes = data.len(),
                "the snapshot exceeds {MAX_PAYLOAD_BYTES} bytes, so no follower can receive it"
            );
        }
        if std::mem::take(&mut self.snapshot.needs_checkpoint) {
            let LogId { term, index } = request.id;
            let tail = self.raft.store().iter_after(index).map(|entry| LogEntry {
                term: entry.term,
                index: entry.index,
                kind: is_membership_entry(entry).into(),
                data: entry.data.clone(),
            });
            let snapshot = GroupSnapshot {
                term,
                index,
                header,
                data,
            };
            context
                .disk
                .wal
                .begin_checkpoint(self.group.0, snapshot, &tail.collect::<Vec<_>>());
        }
    }

    fn send_snapshot(
        &mut self,
        context: &Context,
        request: &SnapshotRequest,
        header: &Bytes,
        data: &Bytes,
    ) {
        self.raft.mut_store().outgoing_snapshot = Some(build_snapshot(
            request.id,
            &request.membership,
            data.clone(),
        ));
        let message_count = self.raft.msgs.len();
        for index in 0..self.get_followers().len() {
            let follower = &self.get_followers()[index];
            let replica = follower.member.replica;
            if self.get_progress(replica).next_idx <= self.raft.store().get_base_index()
                && self.has_pending_entries(replica)
                && follower.accepts_entries(context)
                && request.membership.contains(replica)
            {
                self.get_followers_mut()[index].snapshot_deadline = context.now + SNAPSHOT_TIMEOUT;
                self.raft.send_append(replica.0);
            }
        }
        for message in &mut self.raft.msgs[message_count..] {
            message.context = header.clone();
        }
        self.raft.mut_store().outgoing_snapshot = None;
    }
}
