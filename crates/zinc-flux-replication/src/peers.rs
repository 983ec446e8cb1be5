//! Sessions and liveness between nodes.
//!
//! Invariant: a group message is delivered only between the two incarnations (process starts) of
//! its session. A peer's incarnation is accepted only when it answers a challenge drawn after the
//! previous acceptance, so a delayed message can never reinstate an older one. One handshake thus
//! fences a restarted node for all groups that the two nodes share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::message::{GroupMessage, Hello, NodeMessage};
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

#[derive(Debug, Default)]
struct Peer {
    incarnation: Option<u64>,
    /// Whether `incarnation` is known to accept this node's incarnation.
    is_confirmed: bool,
    challenge: u64,
    /// When the peer last restarted or became reachable again.
    return_time: Option<Duration>,
    is_alive: bool,
    /// Whether its connection was closed or refused, and nothing has arrived since.
    is_disconnected: bool,
    last_received_at: Duration,
    last_sent_at: Duration,
    next_hello_at: Duration,
}

#[derive(Debug)]
pub(crate) struct Peers {
    pub outbox: Outbox,
    pub changes: VecDeque<(NodeId, PeerChange)>,
    pub history: IncarnationHistory,
    pub incarnation: u64,
    peers: FxHashMap<NodeId, Peer>,
    /// The peers that share a group with this node and therefore exchange heartbeats with it.
    monitored_nodes: BTreeSet<NodeId>,
    random: fastrand::Rng,
}

impl Peers {
    pub fn new(history: IncarnationHistory, mut random: fastrand::Rng) -> Self {
        Self {
            outbox: Outbox::default(),
            changes: VecDeque::new(),
            history,
            incarnation: random.u64(..),
            peers: FxHashMap::default(),
            monitored_nodes: BTreeSet::new(),
            random,
        }
    }

    fn get_or_insert(&mut self, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer {
            challenge: self.random.u64(..),
            ..Peer::default()
        })
    }

    /// Returns the session with `node`, once `node` has fenced this node's older incarnations.
    pub fn get_session(&self, node: NodeId) -> Option<u64> {
        let peer = self.peers.get(&node).filter(|peer| peer.is_confirmed)?;
        Some(peer.incarnation?.wrapping_add(self.incarnation))
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.peers
            .get(&node)
            .is_some_and(|peer| peer.is_confirmed && peer.is_alive)
    }

    pub fn is_disconnected(&self, node: NodeId) -> bool {
        (self.peers.get(&node)).is_some_and(|peer| peer.is_disconnected)
    }

    pub fn get_silence(&self, now: Duration, node: NodeId) -> Duration {
        self.peers.get(&node).map_or(Duration::MAX, |peer| {
            now.saturating_sub(peer.last_received_at)
        })
    }

    pub fn get_return_time(&self, node: NodeId) -> Option<Duration> {
        self.peers.get(&node)?.return_time
    }

    pub fn push_message(&mut self, node: NodeId, message: &NodeMessage) {
        self.outbox.push(node, REPLICATION_CHANNEL, |buffer| {
            postcard::to_io(message, buffer).expect("encoding to memory cannot fail");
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

    pub fn pop_packet(&mut self, now: Duration) -> Option<(NodeId, Vec<u8>)> {
        let (node, packet) = self.outbox.pop()?;
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.last_sent_at = now;
        }
        Some((node, packet))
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
            (peer.is_confirmed, peer.is_alive, peer.last_received_at) = (true, true, now);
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

    /// Answers a peer that monitors this node while this node does not monitor it.
    pub fn handle_heartbeat(&mut self, node: NodeId, session: u64) {
        if !self.monitored_nodes.contains(&node) {
            self.push_message(
                node,
                &NodeMessage::Heartbeat {
                    session,
                    is_reply: true,
                },
            );
        }
    }

    pub fn record_activity(&mut self, now: Duration, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else {
            return;
        };
        (peer.last_received_at, peer.is_disconnected) = (now, false);
        if !std::mem::replace(&mut peer.is_alive, true) && peer.is_confirmed {
            peer.return_time = Some(now);
            self.changes.push_back((node, PeerChange::Reachable));
        }
    }

    pub fn mark_disconnected(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.is_disconnected = true;
        }
        self.mark_unreachable(node);
    }

    pub fn mark_unreachable(&mut self, node: NodeId) {
        if self
            .peers
            .get_mut(&node)
            .is_some_and(|peer| std::mem::take(&mut peer.is_alive))
        {
            self.changes.push_back((node, PeerChange::Unreachable));
        }
    }

    pub fn set_monitored_nodes(&mut self, now: Duration, nodes: BTreeSet<NodeId>) {
        for &node in &nodes {
            if !self.monitored_nodes.contains(&node) {
                self.get_or_insert(node).last_received_at = now;
            }
        }
        self.monitored_nodes = nodes;
    }

    /// Returns the monitored, live peer that has been silent longest, and when it was last heard.
    pub fn find_least_recent(&self) -> Option<(Duration, NodeId)> {
        let peers = self
            .monitored_nodes
            .iter()
            .map(|node| (&self.peers[node], *node));
        peers
            .filter(|(peer, _)| peer.is_alive)
            .map(|(peer, node)| (peer.last_received_at, node))
            .min()
    }

    /// Discounts `duration`, during which this process did not run, from each peer's silence.
    pub fn discount_silence(&mut self, now: Duration, duration: Duration) {
        for peer in self.peers.values_mut().filter(|peer| peer.is_alive) {
            peer.last_received_at = now.min(peer.last_received_at + duration);
        }
    }

    /// Sends a heartbeat to each monitored peer that was sent nothing for `min_idle_duration`.
    pub fn send_heartbeats(&mut self, now: Duration, min_idle_duration: Duration) {
        let nodes = std::mem::take(&mut self.monitored_nodes);
        for &node in &nodes {
            match self.get_session(node) {
                None => self.start_handshake(now, node),
                Some(_) if now < self.peers[&node].last_sent_at + min_idle_duration => {}
                Some(session) => self.push_message(
                    node,
                    &NodeMessage::Heartbeat {
                        session,
                        is_reply: false,
                    },
                ),
            }
        }
        self.monitored_nodes = nodes;
    }
}
