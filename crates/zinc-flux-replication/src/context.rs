//! The node-wide resources that every replica uses.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::config::RETRANSMIT_INTERVAL;
use crate::disk::Disk;
use crate::lazy::LazyScheduler;
use crate::message::{GroupMessage, ReplicaReport};
use crate::peers::Peers;
use crate::store_job::StoreTask;
use crate::sync_meter::{HUNG_SYNC_DURATION, SlowSync};
use crate::{GroupEvent, GroupId, NodeId, ReplicaId, ReplicationConfig, ReplicationCounters};

pub(crate) struct Context {
    pub config: ReplicationConfig,
    pub now: Duration,
    pub random: fastrand::Rng,
    pub disk: Disk,
    /// Whether this process found a corruption in its log, and so lacks what followed it.
    pub has_truncated_log: bool,
    /// The latest sync that exceeds the sync timeout, while the disk is that slow.
    pub slow_sync_start: Option<SlowSync>,
    /// The consecutive periodic checks at which a peer's disk was faster than this slow one.
    pub stalled_check_count: u32,
    pub peers: Peers,
    /// Whether a route changed since the monitored peers were last derived from the routes.
    pub has_route_changes: bool,
    pub lazy_scheduler: LazyScheduler,
    pub tombstones: FxHashMap<GroupId, ReplicaReport>,
    /// When to advance a replica. An obsolete timer only causes an advance without effect.
    pub timers: BTreeSet<(Duration, GroupId)>,
    /// Leaders that wait for their turn to send a snapshot.
    pub snapshot_queue: VecDeque<GroupId>,
    /// The groups whose state refers to a damaged blob, each with the time at which that was found.
    pub damaged_groups: std::collections::BTreeMap<GroupId, Duration>,
    pub store_tasks: VecDeque<StoreTask>,
    pub events: VecDeque<GroupEvent>,
    pub counters: ReplicationCounters,
}

impl Context {
    /// Whether the disk of `node` hangs while this node's does not.
    pub fn has_hung_disk(&self, node: NodeId) -> bool {
        self.slow_sync_start.is_none()
            && self.peers.get_response_time(self.now, node) >= HUNG_SYNC_DURATION
    }

    /// Whether `node` has been unreachable for long enough that its voters are demoted.
    pub fn has_peer_failed(&self, node: NodeId) -> bool {
        self.config.demotion_delays.is_some_and(|delays| {
            let delay = if self.peers.is_disconnected(node) {
                delays.after_disconnection
            } else {
                delays.after_silence
            };
            !self.peers.is_reachable(node) && self.peers.get_silence(self.now, node) >= delay
        })
    }

    pub fn send(&mut self, node: NodeId, group: GroupId, message: GroupMessage) {
        self.send_after_sync(0, node, group, message);
    }

    /// Sends `message` once `batch` is synced, to the incarnation of `node` that is current now.
    pub fn send_after_sync(
        &mut self,
        batch: u64,
        node: NodeId,
        group: GroupId,
        message: GroupMessage,
    ) {
        // A replica that replaces a lost one on the same node has no one to address there.
        if node == self.config.node_id {
            return;
        }
        let Some(message) = self.peers.bind_message(self.now, node, group, message) else {
            return;
        };
        if self.disk.is_synced(batch) {
            self.peers.push_message(node, &message);
        } else {
            self.disk.hold_message(batch, node, message);
        }
    }

    /// Advances `group` after `delay`, and returns that time.
    pub fn set_timer(&mut self, group: GroupId, delay: Duration) -> Duration {
        self.timers.insert((self.now + delay, group));
        self.now + delay
    }

    /// Returns the time up to which timers have fired. It lags while more are due than a slice holds.
    /// Retries compare with it, because those that a message triggers early would feed each other.
    pub fn get_timer_time(&self) -> Duration {
        (self.timers.first()).map_or(self.now, |&(time, _)| time.min(self.now))
    }

    /// Returns a random delay that starts at one retransmit interval and doubles with
    /// `attempt_count`, up to 16 to 32 intervals.
    pub fn draw_backoff(&mut self, attempt_count: u32) -> Duration {
        (RETRANSMIT_INTERVAL * (1 << attempt_count.min(4))).mul_f64(1.0 + self.random.f64())
    }

    /// Whether this node's disk is slow and that of `node` is measurably faster.
    pub fn has_faster_disk(&self, node: NodeId) -> bool {
        (self.slow_sync_start)
            .is_some_and(|sync| self.peers.is_disk_fast_since(self.now, node, sync))
    }

    /// Whether the caller has had one check interval for planned handovers since the disk stalled.
    pub fn is_stall_handover_due(&self) -> bool {
        self.stalled_check_count > 1
    }

    pub fn allocate_replica_id(&mut self) -> ReplicaId {
        ReplicaId(self.random.u64(1..))
    }
}
