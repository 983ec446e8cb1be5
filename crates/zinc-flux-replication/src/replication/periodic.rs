//! The checks that repeat while something is outstanding: retransmissions and slow syncs.
//!
//! Invariant: they set a timer only while they have work, and a node that is awake shortly before
//! they are due runs them early. Neither an idle node nor one with fast regions wakes for them.

use std::time::Duration;

use super::Replication;
use crate::config::RETRANSMIT_INTERVAL;
use crate::log::shrink_queue;
use crate::message::NodeMessage;

/// The period at which followers compare their roles with their leaders, and empty replicas are dropped.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// From this sync latency on, the node keeps its peers informed of it, because it delays elections.
const MIN_REPORTED_SYNC_LATENCY: Duration = Duration::from_millis(40);
/// From this sync latency on, the node leaves leadership to replicas with a faster disk.
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// With more leaders that have sent entries, looking for an unanswered one costs more than a timer.
const MAX_INSPECTED_GROUP_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct PeriodicChecks {
    next_check_at: Duration,
    next_idle_check_at: Duration,
    has_unreported_stall: bool,
}

impl PeriodicChecks {
    pub fn expedite(&mut self, now: Duration) {
        self.next_check_at = now;
    }
}

impl Replication {
    /// Returns when `run_periodic_checks` must run next.
    pub(super) fn get_next_check_time(&self) -> Duration {
        let context = &self.context;
        let needs_retransmit = |group| {
            (self.groups.replicas.get(group))
                .is_some_and(|replica| replica.needs_retransmit(context))
        };
        let has_work = context.has_route_changes
            || !self.staged_groups.is_empty()
            || context.disk.sync_meter.is_syncing()
            || context.disk.sync_meter.get_latency(context.now) >= MIN_REPORTED_SYNC_LATENCY
            || context.slow_sync_start.is_some()
            || self.retransmit_groups.len() > MAX_INSPECTED_GROUP_COUNT
            || self.retransmit_groups.iter().any(needs_retransmit);
        let checks = &self.periodic_checks;
        if has_work {
            checks.next_check_at
        } else {
            checks
                .next_check_at
                .max(checks.next_idle_check_at + IDLE_CHECK_INTERVAL / 4)
        }
    }

    pub(super) fn run_periodic_checks(&mut self) {
        let now = self.context.now;
        let needs_flush = !self.staged_groups.is_empty() && !self.has_frames();
        // An early flush would split the host's batch into two syncs.
        let max_advance = RETRANSMIT_INTERVAL / 5 * u32::from(!needs_flush);
        if now + max_advance < self.periodic_checks.next_check_at {
            return;
        }
        self.periodic_checks.next_check_at = now + RETRANSMIT_INTERVAL;
        if needs_flush {
            self.flush_staged_entries();
        }
        self.update_monitored_nodes();
        self.check_disk();
        self.count_stalled_checks();
        self.begin_retransmissions();
        if now >= self.periodic_checks.next_idle_check_at {
            self.periodic_checks.next_idle_check_at = now + IDLE_CHECK_INTERVAL;
            self.run_idle_check();
        }
    }

    fn run_idle_check(&mut self) {
        if cfg!(debug_assertions) && self.groups.dirty_groups.is_empty() {
            self.groups.verify_indexes();
        }
        self.groups.begin_interval();
        let (now, context) = (self.context.now, &mut self.context);
        shrink_queue(&mut context.events);
        let start_time = now.saturating_sub(IDLE_CHECK_INTERVAL);
        for group in self.groups.incomplete_groups.clone().iter() {
            if let Some(replica) = self.groups.mark_dirty(group)
                && replica.check_idle(context, start_time)
                && !replica.is_initialized()
            {
                self.groups.remove(group);
            }
        }
        if !context.peers.get_announced_allowance(now).is_zero() {
            (context.peers).exchange_conditions(now, &context.disk.sync_meter);
        }
        for (leader, digest) in self.groups.get_role_digests().list_followed_digests() {
            (context.peers).push_message(leader, &NodeMessage::RoleDigest(digest.into()));
        }
    }

    fn update_monitored_nodes(&mut self) {
        let context = &mut self.context;
        if std::mem::take(&mut context.has_route_changes) {
            let mut nodes = self.groups.collect_nodes();
            nodes.remove(&context.config.node_id);
            (context.peers).set_monitored_nodes(context.now, nodes);
            context.peers.open_sessions(context.now);
        }
    }

    /// Returns true once after [`is_disk_stalled`](Self::is_disk_stalled) has become true. Each
    /// leadership that the caller has not begun to hand over 100 ms later moves without its help.
    pub fn poll_disk_stall(&mut self) -> bool {
        std::mem::take(&mut self.periodic_checks.has_unreported_stall)
    }

    fn count_stalled_checks(&mut self) {
        let is_stalled = self.context.slow_sync_start.is_some() && self.is_disk_stalled();
        let count = &mut self.context.stalled_check_count;
        *count = if is_stalled {
            count.saturating_add(1)
        } else {
            0
        };
        self.periodic_checks.has_unreported_stall |= *count == 1;
    }

    fn check_disk(&mut self) {
        let context = &mut self.context;
        let sync_meter = &context.disk.sync_meter;
        let latency = sync_meter.get_latency(context.now);
        if latency >= MIN_REPORTED_SYNC_LATENCY {
            context.peers.exchange_conditions(context.now, sync_meter);
        }
        let was_slow = context.slow_sync_start.is_some();
        let timeout = SYNC_TIMEOUT + context.peers.get_max_group_allowance();
        context.slow_sync_start = sync_meter.find_slow_sync(context.now, timeout);
        let is_slow = context.slow_sync_start.is_some();
        if is_slow != was_slow {
            tracing::warn!(is_slow, ?latency, "the disk's speed changed");
        }
        if is_slow || was_slow {
            // Each group's readiness depends on the disks of its other voters.
            self.begin_disk_sweep();
        }
    }
}
