//! Sessions between nodes.
//!
//! Invariant: a group message is delivered only between the two incarnations (process starts) of
//! its session. A peer's incarnation is accepted only when it answers a challenge drawn after the
//! previous acceptance, so a delayed message can never reinstate an older one. One handshake thus
//! fences a restarted node for all groups that the two nodes share.

mod group_timeouts;
mod liveness;
mod pauses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::group_timeouts::GroupTimeouts;
use self::pauses::PauseMeter;
use crate::detector::FailureDetector;
use crate::message::{GroupMessage, Hello, NodeCondition, NodeMessage};
use crate::outbox::PacketWriter;
use crate::{GroupId, NodeId, Outbox, REPLICATION_CHANNEL};

/// The minimum interval between unsolicited handshakes with one peer.
const HELLO_INTERVAL: Duration = Duration::from_millis(40);
const MAX_REMEMBERED_INCARNATION_COUNT: usize = 16;

/// The accepted incarnations of each peer, oldest first. It is durable, so that a second process
/// with a peer's identity stays fenced when this node restarts.
pub(crate) type IncarnationHistory = BTreeMap<NodeId, Vec<u64>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerChange {
    /// Another incarnation was accepted; its disk may be older than the previous one's.
    Restarted,
    Reachable,
    Unreachable,
}

#[derive(Debug)]
struct Peer {
    incarnation: Option<u64>,
    /// Whether `incarnation` is known to accept this node's incarnation.
    is_confirmed: bool,
    challenge: u64,
    /// When the peer last restarted or became reachable again.
    return_time: Option<Duration>,
    detector: FailureDetector,
    /// Whether its connection was closed or refused, and nothing has arrived since.
    is_disconnected: bool,
    /// The state in the peer's latest heartbeat, and when that arrived.
    condition: Option<(Duration, NodeCondition)>,
    next_hello_at: Duration,
    /// When the first part of the packet that is still arriving did.
    packet_start_time: Option<Duration>,
    /// When a part of a slow packet last arrived.
    slow_packet_time: Option<Duration>,
}

#[derive(Debug)]
pub(crate) struct Peers {
    pub outbox: Outbox,
    pub changes: VecDeque<(NodeId, PeerChange)>,
    pub history: IncarnationHistory,
    pub incarnation: u64,
    /// How long this node may be too busy to answer.
    pub stall_allowance: Duration,
    group_timeouts: GroupTimeouts,
    pause_meter: PauseMeter,
    node_id: NodeId,
    peers: FxHashMap<NodeId, Peer>,
    /// The peers that share a group with this node, whose silence it therefore probes.
    monitored_nodes: BTreeSet<NodeId>,
    random: fastrand::Rng,
}

impl Peers {
    pub fn new(node_id: NodeId, history: IncarnationHistory, mut random: fastrand::Rng) -> Self {
        Self {
            outbox: Outbox::default(),
            changes: VecDeque::new(),
            history,
            incarnation: random.u64(..),
            stall_allowance: Duration::ZERO,
            group_timeouts: GroupTimeouts::default(),
            pause_meter: PauseMeter::default(),
            node_id,
            peers: FxHashMap::default(),
            monitored_nodes: BTreeSet::new(),
            random,
        }
    }

    fn get_or_insert(&mut self, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer {
            incarnation: None,
            is_confirmed: false,
            challenge: self.random.u64(..),
            return_time: None,
            detector: FailureDetector::new(self.node_id < node),
            is_disconnected: false,
            condition: None,
            next_hello_at: Duration::ZERO,
            packet_start_time: None,
            slow_packet_time: None,
        })
    }

    /// Returns the session with `node`, once `node` has fenced this node's older incarnations.
    pub fn get_session(&self, node: NodeId) -> Option<u64> {
        let peer = self.peers.get(&node).filter(|peer| peer.is_confirmed)?;
        Some(peer.incarnation?.wrapping_add(self.incarnation))
    }

    pub fn push_message(&mut self, node: NodeId, message: &NodeMessage) {
        self.outbox.push(node, REPLICATION_CHANNEL, |buffer| {
            postcard::to_io(message, PacketWriter(buffer)).expect("encoding to memory cannot fail");
        });
    }

    /// Binds `message` to the session with `node`. Without one, it starts a handshake instead;
    /// senders repeat their messages when the peer becomes reachable.
    pub fn bind_message(
        &mut self,
        now: Duration,
        node: NodeId,
        group: GroupId,
        message: GroupMessage,
    ) -> Option<NodeMessage> {
        let Some(session) = self.get_session(node) else {
            self.start_handshake(now, node);
            return None;
        };
        Some(NodeMessage::Group {
            session,
            group,
            message,
        })
    }

    fn start_handshake(&mut self, now: Duration, node: NodeId) {
        let peer = self.get_or_insert(node);
        if now >= peer.next_hello_at {
            peer.next_hello_at = now + HELLO_INTERVAL;
            self.send_hello(node, None, true);
        }
    }

    fn send_hello(&mut self, node: NodeId, response: Option<u64>, needs_reply: bool) {
        let incarnation = self.incarnation;
        let peer = self.get_or_insert(node);
        let hello = Hello {
            incarnation,
            accepted_incarnation: peer.incarnation,
            challenge: peer.challenge,
            response,
            needs_reply,
        };
        self.push_message(node, &NodeMessage::Hello(hello));
    }

    pub fn handle_hello(&mut self, now: Duration, node: NodeId, hello: &Hello) {
        let history = self.history.get(&node).map_or(&[][..], Vec::as_slice);
        if history
            .iter()
            .rev()
            .skip(1)
            .any(|&older| older == hello.incarnation)
        {
            return self.push_message(
                node,
                &NodeMessage::Superseded {
                    incarnation: hello.incarnation,
                },
            );
        }
        let peer = self.get_or_insert(node);
        let mut is_accepted = peer.incarnation == Some(hello.incarnation);
        if !is_accepted && hello.response == Some(peer.challenge) {
            self.accept_incarnation(now, node, hello.incarnation);
            is_accepted = true;
        }
        let is_mutual = is_accepted && hello.accepted_incarnation == Some(self.incarnation);
        if is_mutual {
            self.confirm_session(now, node);
        }
        if hello.needs_reply || !is_mutual {
            self.send_hello(node, Some(hello.challenge), !is_mutual);
        }
    }

    fn accept_incarnation(&mut self, now: Duration, node: NodeId, incarnation: u64) {
        let challenge = self.random.u64(..);
        let previous = self.history.get(&node).and_then(|history| history.last());
        let has_restarted = previous.is_some_and(|&previous| previous != incarnation);
        let peer = self.get_or_insert(node);
        peer.return_time = has_restarted.then_some(now);
        (peer.incarnation, peer.is_confirmed, peer.challenge) =
            (Some(incarnation), false, challenge);
        let history = self.history.entry(node).or_default();
        if history.last() != Some(&incarnation) {
            history.push(incarnation);
            history.drain(
                ..history
                    .len()
                    .saturating_sub(MAX_REMEMBERED_INCARNATION_COUNT),
            );
        }
        self.changes.push_back((node, PeerChange::Restarted));
    }

    fn confirm_session(&mut self, now: Duration, node: NodeId) {
        let peer = self.get_or_insert(node);
        if !peer.is_confirmed {
            peer.is_confirmed = true;
            peer.detector.record_packet(now);
            peer.detector.reset_silence(now);
            self.changes.push_back((node, PeerChange::Reachable));
        }
    }

    /// Returns whether a message of `session` from `node` may be processed.
    pub fn check_session(&mut self, now: Duration, node: NodeId, session: u64) -> bool {
        let peer_incarnation = session.wrapping_sub(self.incarnation);
        let is_current = self.get_or_insert(node).incarnation == Some(peer_incarnation);
        if is_current {
            self.confirm_session(now, node);
        } else {
            self.start_handshake(now, node);
        }
        is_current
    }
}
