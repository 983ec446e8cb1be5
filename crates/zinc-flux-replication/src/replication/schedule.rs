//! Runs timers and advances the replicas that have work.

use std::time::Duration;

use super::Replication;
use crate::GroupId;
use crate::context::Context;
use crate::message::NodeMessage;
use crate::replica::Replica;

/// A node starts no further snapshot transfer while either limit is reached.
const MAX_SNAPSHOT_TRANSFER_COUNT: usize = 64;
const MAX_SNAPSHOT_TRANSFER_BYTES: usize = 2 << 20;

impl Replication {
    /// Runs due timers and turns all inputs since the last call into events, packets and writes.
    pub fn process(&mut self, now: Duration) {
        self.set_time(now);
        if self.is_stopped() {
            return;
        }
        let context = &mut self.context;
        (context.peers).run_detectors(context.now, &context.disk.sync_meter);
        self.apply_peer_changes();
        self.apply_group_timeouts();
        self.advance_sweeps();
        self.announce_frame();
        self.advance_dirty_replicas();
        (self.lazy_sender, self.context.disk.has_lazy_entries) = (None, false);
        self.run_periodic_checks();
        self.maintain_store();
        self.advance_sweeps();
        self.advance_dirty_replicas();
        self.flush_lazy_followers();
        if !self.are_checkpoints_paused {
            self.start_checkpoints();
        }
        self.start_snapshot_transfers();
        self.advance_dirty_replicas();
    }

    /// Makes the next `process` send any large backlog that a lazy follower is soon due, so that
    /// it does not coincide with a commit. Returns whether there is one.
    pub fn expedite_lazy_followers(&mut self) -> bool {
        let context = &mut self.context;
        let deadline = context.now + context.config.lazy_follower_delay / 5;
        context.lazy_scheduler.expedite_large_flushes(deadline)
    }

    /// Sets whether the snapshots that compact the log are postponed. The log grows meanwhile.
    pub fn set_checkpoints_paused(&mut self, is_paused: bool) {
        self.are_checkpoints_paused = is_paused;
    }

    /// Sets how long this node may be too busy to answer. Its peers tolerate that much more silence.
    pub fn set_stall_allowance(&mut self, allowance: Duration) {
        let context = &mut self.context;
        if std::mem::replace(&mut context.peers.stall_allowance, allowance) != allowance {
            (context.peers).exchange_conditions(context.now, &context.disk.sync_meter);
        }
    }

    /// Sets the silence of a node that `group` tolerates in any case. No other group is affected.
    pub fn set_group_allowance(&mut self, group: GroupId, allowance: Duration) {
        self.context.peers.set_group_allowance(group, allowance);
    }

    /// Checks at once that the leader of `group` runs, if this node follows it and it is quiet.
    pub fn probe_leader(&mut self, group: GroupId) {
        self.groups.apply_peer_changes(group);
        if let Some(node) = self.get_leader(group) {
            let context = &mut self.context;
            (context.peers).expedite_probe(context.now, node, None, &context.disk.sync_meter);
        }
    }

    /// Whether a call since the last `process` has left work for the next one.
    pub fn has_pending_work(&self) -> bool {
        !self.is_stopped()
            && (!self.groups.dirty_groups.is_empty()
                || !self.flushed_groups.is_empty()
                || !self.context.peers.changes.is_empty())
    }

    /// Returns the time at which `process` must run even without input.
    pub fn get_next_timeout(&self) -> Duration {
        if self.has_pending_work() {
            return self.context.now;
        }
        let timeouts = self
            .get_next_slice_time()
            .into_iter()
            .chain(self.get_write_deadline(self.context.now))
            .chain(self.context.peers.get_next_timeout());
        (timeouts.chain([self.get_next_check_time()]).min())
            .filter(|_| !self.is_stopped())
            .or(self.get_write_deadline(self.context.now))
            .unwrap_or(self.context.now + Duration::from_secs(1))
    }

    /// Whether the host's next flush is expected within one short frame.
    pub(super) fn has_frames(&self) -> bool {
        self.frame_phase
            .get_frame_deadline(self.context.now)
            .is_some()
    }

    /// Marks the packet that will carry the flushed entries to their eager follower.
    fn announce_frame(&mut self) {
        let Some(replica) =
            (self.flushed_groups.first()).and_then(|group| self.groups.replicas.get(group))
        else {
            return;
        };
        self.frame_phase.record_host_frame(self.context.now);
        let leader = self.context.config.node_id;
        let followers = replica.iter_nodes().filter(|&node| node != leader);
        if let Some(node) = followers.min_by_key(|node| node.0.wrapping_sub(leader.0))
            && self.has_frames()
            && self.context.peers.is_reachable(node)
        {
            (self.context.peers).push_message(node, &NodeMessage::FrameEnd);
        }
    }

    fn advance_dirty_replicas(&mut self) {
        self.groups
            .prefetch_replicas(self.flushed_groups.iter().copied());
        for group in self.flushed_groups.drain(..) {
            self.groups.mark_dirty(group);
        }
        let mut dirty_groups = std::mem::take(&mut self.groups.dirty_groups);
        for group in dirty_groups.drain(..) {
            let lazy_sender = self.lazy_sender;
            let advance = |replica: &mut Replica, context: &mut Context| {
                context.disk.has_lazy_entries =
                    lazy_sender.is_some() && lazy_sender == replica.get_leader_node();
                replica.advance(context);
            };
            let context = &mut self.context;
            let Some(replica) = self.groups.advance_replica(context, group, advance) else {
                continue;
            };
            if replica.is_initialized() && !replica.get_membership().contains(replica.get_id()) {
                let membership = replica.get_membership().clone();
                let replica = self.groups.remove(group);
                (replica.expect("the replica was just advanced")).remove(context, &membership);
            } else if !replica.index.is_retransmit_queued && replica.needs_retransmit(context) {
                replica.index.is_retransmit_queued = true;
                self.retransmit_groups.push(group);
            }
        }
        self.groups.dirty_groups = dirty_groups;
    }

    fn flush_lazy_followers(&mut self) {
        let has_frames = self.has_frames();
        let context = &mut self.context;
        while let Some(check) = context.lazy_scheduler.poll_commit_check(context.now) {
            let replica = self.groups.replicas.get(&check.group);
            if replica.is_some_and(|replica| replica.is_commit_late(&check)) {
                let was_lazy =
                    (context.lazy_scheduler).handle_late_commit(context.now, check.lazy_node);
                context.counters.hedge_count += u64::from(was_lazy);
            }
        }
        while let Some((node, groups)) = context
            .lazy_scheduler
            .poll_flush(context.now, context.config.lazy_follower_delay)
        {
            if has_frames && !context.lazy_scheduler.is_hedging(context.now, node) {
                context.peers.push_message(node, &NodeMessage::LazyEntries);
            }
            for group in groups {
                if let Some(replica) = self.groups.mark_dirty(group) {
                    replica.flush_deferred_entries(context, node);
                }
            }
        }
    }

    /// Requests one batch of the snapshots that compact the log, even while they are paused.
    /// Returns whether there was any.
    pub fn start_checkpoints(&mut self) -> bool {
        let mut has_request = false;
        while let Some(key) = self.context.disk.wal.poll_checkpoint_request() {
            has_request = true;
            let (group, context) = (GroupId(key), &mut self.context);
            if let Some(replica) = self.groups.replicas.get_mut(&group) {
                replica.start_checkpoint(context);
            }
        }
        has_request
    }

    fn start_snapshot_transfers(&mut self) {
        let context = &mut self.context;
        while !context.snapshot_queue.is_empty() {
            let mut total_bytes = 0;
            self.snapshot_senders.retain(|group| {
                let size = self
                    .groups
                    .replicas
                    .get(group)
                    .and_then(|replica| replica.get_transfer_size(context));
                total_bytes += size.unwrap_or(0);
                size.is_some()
            });
            if self.snapshot_senders.len() >= MAX_SNAPSHOT_TRANSFER_COUNT
                || total_bytes >= MAX_SNAPSHOT_TRANSFER_BYTES
            {
                break;
            }
            if let Some(group) = context.snapshot_queue.pop_front()
                && let Some(replica) = self.groups.replicas.get_mut(&group)
            {
                replica.start_snapshot_transfer(context);
                self.snapshot_senders.push(group);
            }
        }
    }
}
