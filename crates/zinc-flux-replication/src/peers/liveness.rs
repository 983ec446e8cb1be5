//! Runs the failure detector of each peer, and exchanges its probes and suspicions.
//!
//! Invariant: a node reports a peer unreachable only on its own evidence. Another node's suspicion
//! only makes it probe sooner.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Peer, PeerChange, Peers};
use crate::NodeId;
use crate::detector::DetectorAction;
use crate::message::{Heartbeat, NodeCondition, NodeMessage};
use crate::sync_meter::{SlowSync, SyncMeter, to_milliseconds};

/// A node repeats a stall allowance, and reports a slow disk, well within these times.
const STALL_ALLOWANCE_LIFETIME: Duration = Duration::from_secs(5);
const SYNC_REPORT_LIFETIME: Duration = Duration::from_millis(500);
/// A failover takes about this many syncs until its first reply. An outage that ends sooner is
/// cheaper to wait for.
const FAILOVER_SYNC_COUNT: u32 = 8;
const MAX_FAILOVER_COST: Duration = Duration::from_secs(2);

impl Peer {
    fn get_condition(
        &self,
        now: Duration,
        lifetime: Duration,
    ) -> Option<&(Duration, NodeCondition)> {
        (self.condition.as_ref()).filter(|(time, _)| now < *time + lifetime)
    }

    /// Returns the time that the peer gets to answer a probe in any case. A peer decodes a region
    /// before it can announce that, so this node's stall allowance counts too.
    fn get_min_timeout(
        &self,
        now: Duration,
        local_allowance: Duration,
        sync_meter: &SyncMeter,
    ) -> Duration {
        let condition = self.get_condition(now, STALL_ALLOWANCE_LIFETIME);
        let allowance_ms = condition.map_or(0, |(_, condition)| condition.stall_allowance_ms);
        let failover_cost =
            (sync_meter.get_sustained_latency() * FAILOVER_SYNC_COUNT).min(MAX_FAILOVER_COST);
        failover_cost
            .max(local_allowance)
            .max(Duration::from_millis(allowance_ms.into()))
    }
}

/// A packet that takes this long to arrive is slow.
const MIN_SLOW_PACKET_TIME: Duration = Duration::from_millis(100);

impl Peers {
    pub fn is_reachable(&self, node: NodeId) -> bool {
        (self.peers.get(&node)).is_some_and(|peer| peer.is_confirmed && peer.detector.is_alive())
    }

    pub fn is_disconnected(&self, node: NodeId) -> bool {
        (self.peers.get(&node)).is_some_and(|peer| peer.is_disconnected)
    }

    pub fn get_silence(&self, now: Duration, node: NodeId) -> Duration {
        (self.peers.get(&node)).map_or(Duration::MAX, |peer| peer.detector.get_silence(now))
    }

    pub fn get_return_time(&self, node: NodeId) -> Option<Duration> {
        self.peers.get(&node)?.return_time
    }

    pub fn get_round_trip(&self, node: NodeId) -> Duration {
        (self.peers.get(&node)).map_or(Duration::ZERO, |peer| peer.detector.get_round_trip())
    }

    /// Returns the time that a message to `node`, its sync there and the reply take at present.
    pub fn get_response_time(&self, now: Duration, node: NodeId) -> Duration {
        self.peers.get(&node).map_or(Duration::ZERO, |peer| {
            let condition = peer.get_condition(now, SYNC_REPORT_LIFETIME);
            let latency_ms = condition.map_or(0, |(_, condition)| condition.disk.latency_ms);
            peer.detector.get_round_trip() + Duration::from_millis(latency_ms.into())
        })
    }

    /// Whether `node` has reported fast syncs that began after `sync`, and no stall in common with it
    /// that may be ending here too.
    pub fn is_disk_fast_since(&self, now: Duration, node: NodeId, sync: SlowSync) -> bool {
        let peer = self.peers.get(&node).filter(|_| self.is_reachable(node));
        let condition = peer.and_then(|peer| peer.get_condition(now, SYNC_REPORT_LIFETIME));
        condition.is_some_and(|(time, condition)| {
            let duration = time.saturating_sub(sync.start_time);
            condition.disk.is_fast_throughout(duration)
                || (sync.is_in_flight && condition.disk.has_recovered_within(duration))
        })
    }

    /// Returns the time that the messages of one stage of a handover may take: two round trips, and
    /// the waits for a CPU.
    pub fn get_handover_allowance(&self, now: Duration) -> Duration {
        let round_trips = self
            .monitored_nodes
            .iter()
            .map(|node| self.peers[node].detector.get_round_trip());
        2 * round_trips.max().unwrap_or_default() + self.get_pause_allowance(now)
    }

    /// Returns the time by which this process's recent waits for a CPU lengthen a timeout, or zero.
    pub fn get_pause_allowance(&self, now: Duration) -> Duration {
        self.pause_meter.get_allowance(now)
    }

    pub fn iter_monitored_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.monitored_nodes.iter().copied()
    }

    pub fn set_monitored_nodes(&mut self, now: Duration, nodes: BTreeSet<NodeId>) {
        for &node in &nodes {
            if !self.monitored_nodes.contains(&node) {
                self.get_or_insert(node).detector.reset_silence(now);
            }
        }
        self.monitored_nodes = nodes;
        self.pause_meter.deadline = self.get_detector_timeout();
    }

    pub fn record_activity(&mut self, now: Duration, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else {
            return;
        };
        peer.packet_start_time = None;
        peer.is_disconnected = false;
        if peer.detector.record_packet(now) && peer.is_confirmed {
            peer.return_time = Some(now);
            self.changes.push_back((node, PeerChange::Reachable));
        }
    }

    pub fn record_partial_packet(&mut self, now: Duration, node: NodeId) {
        let start_time = (self.peers.get(&node)).and_then(|peer| peer.packet_start_time);
        self.record_activity(now, node);
        if let Some(peer) = self.peers.get_mut(&node)
            && now
                >= *peer.packet_start_time.insert(start_time.unwrap_or(now)) + MIN_SLOW_PACKET_TIME
        {
            peer.slow_packet_time = Some(now);
        }
    }

    /// Whether a slow packet from `node`, which delays its later messages, has progressed since `time`.
    pub fn has_slow_packet_since(&self, node: NodeId, time: Duration) -> bool {
        (self.peers.get(&node)).is_some_and(|peer| peer.slow_packet_time >= Some(time))
    }

    pub fn mark_disconnected(&mut self, now: Duration, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.is_disconnected = true;
            self.group_timeouts.expire_deadlines(now, node);
            if peer.detector.mark_unreachable(now) {
                self.changes.push_back((node, PeerChange::Unreachable));
            }
        }
    }

    /// Returns when `run_detectors` or `poll_expired_group` must run next.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.get_detector_timeout(),
            self.group_timeouts.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn get_detector_timeout(&self) -> Option<Duration> {
        (self.monitored_nodes.iter())
            .map(|node| self.peers[node].detector.get_next_timeout())
            .min()
    }

    pub fn run_detectors(&mut self, now: Duration, sync_meter: &SyncMeter) {
        if self.pause_meter.record_run(now) {
            self.exchange_conditions(now, sync_meter);
        }
        let actions = self.monitored_nodes.iter().filter_map(|node| {
            let peer = self.peers.get_mut(node)?;
            let min_timeout = peer.get_min_timeout(now, self.stall_allowance, sync_meter);
            Some((*node, peer.detector.poll_action(now, min_timeout)?))
        });
        for (node, action) in Vec::from_iter(actions) {
            if action == DetectorAction::ReportUnreachable {
                self.changes.push_back((node, PeerChange::Unreachable));
                continue;
            }
            self.send_probe(now, node, sync_meter);
            if let DetectorAction::ShareSuspicion(timeout) = action {
                let timeout_ms = to_milliseconds(timeout);
                let is_receiver = |&other: &NodeId| other != node && self.is_reachable(other);
                for receiver in Vec::from_iter(self.iter_monitored_nodes().filter(is_receiver)) {
                    self.push_message(receiver, &NodeMessage::Suspicion { node, timeout_ms });
                }
            }
        }
        self.pause_meter.deadline = self.get_detector_timeout();
    }

    /// Probes `node` now if it is quiet. With another node's `shared_timeout`, both give up together.
    pub fn expedite_probe(
        &mut self,
        now: Duration,
        node: NodeId,
        shared_timeout: Option<Duration>,
        sync_meter: &SyncMeter,
    ) {
        if self.monitored_nodes.contains(&node)
            && let Some(peer) = self.peers.get_mut(&node)
        {
            let min_timeout = peer.get_min_timeout(now, self.stall_allowance, sync_meter);
            if peer
                .detector
                .expedite_probe(now, shared_timeout, min_timeout)
            {
                self.send_probe(now, node, sync_meter);
            }
        }
    }

    /// Tells every monitored peer this node's condition, and asks for theirs.
    pub fn exchange_conditions(&mut self, now: Duration, sync_meter: &SyncMeter) {
        for node in Vec::from_iter(self.iter_monitored_nodes()) {
            self.send_probe(now, node, sync_meter);
        }
    }

    /// Starts a handshake with each monitored peer that has no session.
    pub fn open_sessions(&mut self, now: Duration) {
        for node in Vec::from_iter(self.iter_monitored_nodes()) {
            if self.get_session(node).is_none() {
                self.start_handshake(now, node);
            }
        }
    }

    /// Returns the time that this node asks its peers to give it to answer a probe.
    pub fn get_announced_allowance(&self, now: Duration) -> Duration {
        (self.stall_allowance).max(self.get_pause_allowance(now))
    }

    fn describe_condition(&self, now: Duration, sync_meter: &SyncMeter) -> NodeCondition {
        NodeCondition {
            stall_allowance_ms: to_milliseconds(self.get_announced_allowance(now)),
            disk: sync_meter.build_report(now),
        }
    }

    pub fn send_probe(&mut self, now: Duration, node: NodeId, sync_meter: &SyncMeter) {
        let Some(session) = self.get_session(node) else {
            return self.start_handshake(now, node);
        };
        let heartbeat = Heartbeat {
            is_reply: false,
            probe_time_us: now.as_micros() as u64,
            condition: self.describe_condition(now, sync_meter),
        };
        self.push_message(node, &NodeMessage::Heartbeat { session, heartbeat });
    }

    pub fn handle_heartbeat(
        &mut self,
        now: Duration,
        node: NodeId,
        session: u64,
        mut heartbeat: Heartbeat,
        sync_meter: &SyncMeter,
    ) {
        if !self.check_session(now, node, session) {
            return;
        }
        let peer = self.get_or_insert(node);
        peer.condition = Some((now, heartbeat.condition));
        if heartbeat.is_reply {
            let probe_time = Duration::from_micros(heartbeat.probe_time_us);
            if peer.detector.record_answer(now, probe_time) {
                self.send_probe(now, node, sync_meter);
            }
        } else {
            (heartbeat.is_reply, heartbeat.condition) =
                (true, self.describe_condition(now, sync_meter));
            self.push_message(node, &NodeMessage::Heartbeat { session, heartbeat });
        }
    }
}
