//! Runs timers and advances the replicas that have work.
//!
//! All periodic work shares the heartbeat's wake-up, and a node that is awake shortly before a
//! heartbeat is due sends it early, so that a busy node never wakes for a timer.

use std::time::Duration;

use super::Replication;
use crate::log::shrink_queue;

/// The period after which an idle follower checks its leader, and an empty replica is dropped.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A node starts no further snapshot transfer while either limit is reached.
const MAX_SNAPSHOT_TRANSFER_COUNT: usize = 16;
const MAX_SNAPSHOT_TRANSFER_BYTES: usize = 2 << 20;

impl Replication {
    /// Runs due timers and turns all inputs since the last call into events, packets and writes.
    pub fn process(&mut self, now: Duration) {
        self.set_time(now);
        let now = self.context.now;
        let interval = self.context.config.heartbeat_interval;
        if self.is_superseded {
            self.next_heartbeat_at = now + interval;
            return;
        }
        // A heartbeat flushes the staged entries, which would split the host's batch into two syncs.
        let max_advance = if self.staged_groups.is_empty() {
            interval / 5
        } else {
            Duration::ZERO
        };
        let is_heartbeat_due = now + max_advance >= self.next_heartbeat_at;
        self.detect_silent_peers();
        self.apply_peer_changes();
        if is_heartbeat_due {
            self.next_heartbeat_at = now + interval;
            self.flush_staged_entries();
            self.run_periodic_checks();
        }
        self.advance_dirty_replicas();
        self.flush_lazy_followers();
        if !self.are_checkpoints_paused {
            self.start_checkpoints();
        }
        self.start_snapshot_transfers();
        self.advance_dirty_replicas();
        if is_heartbeat_due {
            self.context.peers.send_heartbeats(now, interval / 2);
        }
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

    /// Lengthens `peer_timeout` and `sync_timeout` by `extension`.
    pub fn extend_timeouts(&mut self, extension: Duration) {
        self.context.config.peer_timeout += extension;
        self.context.config.sync_timeout += extension;
    }

    /// Whether a call since the last `process` has left work for the next one.
    pub fn has_pending_work(&self) -> bool {
        !self.is_superseded
            && (!self.groups.dirty_groups.is_empty()
                || !self.flushed_groups.is_empty()
                || !self.context.peers.changes.is_empty())
    }

    /// Returns the time at which `process` must run even without input.
    pub fn get_next_timeout(&self) -> Duration {
        if self.is_superseded {
            return self.next_heartbeat_at;
        }
        if self.has_pending_work() {
            return self.context.now;
        }
        let timer = self.context.timers.first().map(|(deadline, _)| *deadline);
        let silence = self
            .context
            .peers
            .find_least_recent()
            .map(|(time, _)| time + self.context.config.peer_timeout);
        timer
            .into_iter()
            .chain(silence)
            .fold(self.next_heartbeat_at, Duration::min)
    }

    fn detect_silent_peers(&mut self) {
        let context = &mut self.context;
        // After a pause of this process, the peers' messages are still unread.
        let lateness = context.now.saturating_sub(self.next_heartbeat_at);
        if lateness > context.config.heartbeat_interval / 2 {
            context.peers.discount_silence(context.now, lateness);
        }
        while let Some((time, node)) = context.peers.find_least_recent()
            && context.now >= time + context.config.peer_timeout
        {
            context.peers.mark_unreachable(node);
        }
    }

    fn run_periodic_checks(&mut self) {
        let context = &mut self.context;
        if std::mem::take(&mut context.has_route_changes) {
            let nodes = self
                .groups
                .replicas
                .values()
                .flat_map(|replica| replica.iter_nodes());
            let nodes = nodes
                .filter(|&node| node != context.config.node_id)
                .collect();
            context.peers.set_monitored_nodes(context.now, nodes);
        }
        let is_disk_stalled =
            context.disk.get_sync_duration(context.now) >= context.config.sync_timeout;
        if std::mem::replace(&mut context.is_disk_stalled, is_disk_stalled) != is_disk_stalled {
            tracing::warn!(is_disk_stalled, sync_timeout = ?context.config.sync_timeout, "disk state changed");
            for group in self.groups.replicas.keys().copied().collect::<Vec<_>>() {
                self.groups.mark_dirty(group);
            }
        }
        for group in self.retransmit_groups.drain(..) {
            if let Some(replica) = self.groups.mark_dirty(group) {
                replica.is_retransmit_queued = false;
                replica.retransmit(context);
            }
        }
        if context.now >= self.next_idle_check_at {
            self.next_idle_check_at = context.now + IDLE_CHECK_INTERVAL;
            shrink_queue(&mut context.events);
            self.groups
                .replicas
                .retain(|_, replica| !replica.check_idle(context) || replica.is_initialized());
        }
    }

    fn advance_dirty_replicas(&mut self) {
        self.groups
            .prefetch_replicas(self.flushed_groups.iter().copied());
        for group in self.flushed_groups.drain(..) {
            self.groups.mark_dirty(group);
        }
        while let Some(&(deadline, group)) = self.context.timers.first()
            && deadline <= self.context.now
        {
            self.context.timers.pop_first();
            self.groups.mark_dirty(group);
        }
        for group in self.groups.dirty_groups.drain(..) {
            let Some(replica) = self.groups.replicas.get_mut(&group) else {
                continue;
            };
            replica.is_dirty = false;
            replica.advance(&mut self.context);
            if replica.is_initialized() && !replica.get_membership().contains(replica.get_id()) {
                let membership = replica.get_membership().clone();
                self.groups
                    .replicas
                    .remove(&group)
                    .expect("the replica was just advanced")
                    .remove(&mut self.context, &membership);
            } else if !replica.is_retransmit_queued && replica.needs_retransmit() {
                replica.is_retransmit_queued = true;
                self.retransmit_groups.push(group);
            }
        }
    }

    fn flush_lazy_followers(&mut self) {
        let context = &mut self.context;
        while let Some(check) = context.lazy_scheduler.poll_commit_check(context.now) {
            let replica = self.groups.replicas.get(&check.group);
            if replica.is_some_and(|replica| replica.is_commit_late(&check)) {
                let was_lazy = (context.lazy_scheduler).start_hedging(context.now, check.lazy_node);
                context.counters.hedge_count += u64::from(was_lazy);
            }
        }
        while let Some((node, groups)) = context
            .lazy_scheduler
            .poll_flush(context.now, context.config.lazy_follower_delay)
        {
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
            if let Some(replica) = self.groups.replicas.get_mut(&crate::GroupId(key)) {
                replica.start_checkpoint(&mut self.context);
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
