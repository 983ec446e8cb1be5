//! Carries packets between nodes over one mutual-TLS connection per peer.
//!
//! Invariant: a packet is attributed to a node only after that node's certificate, world, wire
//! versions and membership were checked. Delivery is best effort: connections open on demand, and
//! packets are dropped when a peer is unreachable or its queue is full. No method blocks.

mod connection;
mod error;
mod filter;
mod handshake;
mod lifecycle;
mod message;
mod peer;
mod polling;
mod resolver;
pub(crate) mod sessions;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Deref;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use mio::net::TcpListener;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use zinc_flux_cluster::{RateLimiter, has_only_frames};
use zinc_flux_ledger::WorldId;
use zinc_flux_replication::{LogId, NodeId};

use self::connection::{Connection, Phase};
use self::error::ConnectionError;
use self::filter::DelayQueue;
use self::message::{Control, Hello, Message, WIRE_VERSIONS};
use self::peer::Peer;
use self::polling::PolledSockets;
use self::sessions::{HostConnection, SessionEvent};
use crate::certificates::Credentials;
use crate::environment::generate_seed;
use crate::listener::Listener;
use crate::poller::SocketEvent;
use crate::{IoMetrics, PacketFilter};

const LISTENER_TOKEN: Token = Token(0);
/// One read per socket event, after which other sockets and the node get their turn.
const READ_BUFFER_BYTES: usize = 128 << 10;

/// What the transport reports to the node.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum TransportEvent {
    Packet(NodeId, Bytes),
    /// A part of a large packet arrived.
    Activity(NodeId),
    /// The peer closed or refused its connection.
    Disconnected(NodeId),
    /// A peer with this access version refused this node as removed.
    Removal(LogId),
    /// A peer runs a successor of this node's world.
    Succession,
    Session(Token, SessionEvent),
}

pub(crate) struct Transport {
    /// This node's hello, with the latest generation that it assigned.
    hello: Hello,
    /// The credentials of future connections.
    pub credentials: Credentials,
    /// The worlds that this node's world succeeds. Their nodes are told so.
    pub ancestor_ids: Vec<WorldId>,
    /// The connections of remote hosts that await their session table. `None` refuses hosts.
    pub host_connections: Option<Vec<HostConnection>>,
    /// The peers that the node reaches directly because of steady traffic. Each permits more idle connections.
    pub shortcut_count: usize,
    /// The nodes that are refused, and the access version of the view that listed them.
    removed_nodes: Vec<NodeId>,
    access_version: LogId,
    registry: Registry,
    polled_sockets: PolledSockets,
    listener: Listener<TcpListener>,
    /// Tokens are never reused, so a stale event cannot reach a newer connection.
    last_token: Token,
    connections: FxHashMap<Token, Box<Connection>>,
    /// The accepted connections whose peer is not yet authenticated.
    unauthenticated_tokens: BTreeSet<Token>,
    /// At this many of them, each new one replaces the oldest.
    max_unauthenticated_count: usize,
    peers: FxHashMap<NodeId, Peer>,
    /// The peers whose queues the next flush serves.
    dirty_peers: Vec<NodeId>,
    /// The connections that the next flush writes.
    dirty_tokens: Vec<Token>,
    /// No connection times out, and no connection attempt is due, before this time.
    next_sweep_time: Duration,
    next_warning_time: Duration,
    redials: RateLimiter,
    delay_queue: Option<DelayQueue>,
    events: VecDeque<TransportEvent>,
    read_buffer: Vec<u8>,
    /// The memory of the last received message, which all connections share.
    spare_buffer: BytesMut,
    messages: Vec<Message>,
    /// The buffers of the messages that were encrypted since the last `drain_sent_buffers`.
    sent_buffers: Vec<Vec<u8>>,
    random: fastrand::Rng,
    metrics: IoMetrics,
}

impl Transport {
    /// Starts to accept connections on the non-blocking `listener`.
    pub fn new(
        world_id: WorldId,
        node_id: NodeId,
        credentials: Credentials,
        listener: std::net::TcpListener,
        max_unauthenticated_count: usize,
        registry: &Registry,
        packet_filter: Option<Box<dyn PacketFilter>>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let boot_id = generate_seed();
        Ok(Self {
            hello: Hello {
                versions: WIRE_VERSIONS,
                world_id,
                node_id,
                boot_id,
                generation: 0,
            },
            credentials,
            ancestor_ids: Vec::new(),
            host_connections: None,
            shortcut_count: 0,
            removed_nodes: Vec::new(),
            access_version: LogId::default(),
            registry: registry.try_clone()?,
            polled_sockets: PolledSockets::new()?,
            listener: Listener::new(listener),
            last_token: LISTENER_TOKEN,
            connections: FxHashMap::default(),
            unauthenticated_tokens: BTreeSet::new(),
            max_unauthenticated_count,
            peers: FxHashMap::default(),
            dirty_peers: Vec::new(),
            dirty_tokens: Vec::new(),
            next_sweep_time: Duration::MAX,
            next_warning_time: Duration::ZERO,
            redials: RateLimiter::default(),
            delay_queue: packet_filter.map(DelayQueue::new),
            events: VecDeque::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            spare_buffer: BytesMut::new(),
            messages: Vec::new(),
            sent_buffers: Vec::new(),
            random: fastrand::Rng::with_seed(boot_id),
            metrics: IoMetrics::default(),
        })
    }

    /// Returns the network counters; the other fields are zero.
    pub fn get_metrics(&self) -> IoMetrics {
        IoMetrics {
            connection_count: self.connections.len() as u64,
            ..self.metrics
        }
    }

    /// Returns when `flush` must run next, or `Duration::MAX`.
    pub fn get_next_timeout(&self) -> Duration {
        let due_time = self
            .delay_queue
            .as_ref()
            .and_then(DelayQueue::get_next_timeout);
        let poll_time = self.polled_sockets.get_next_timeout();
        [due_time, poll_time]
            .into_iter()
            .flatten()
            .fold(self.next_sweep_time, Duration::min)
    }

    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        self.events.pop_front()
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Queues `packet` for the next `flush`.
    pub fn send_packet(&mut self, now: Duration, peer_id: NodeId, packet: Vec<u8>) {
        match &mut self.delay_queue {
            Some(delay_queue) => delay_queue.push(now, peer_id, packet),
            None => self.enqueue_packet(peer_id, packet),
        }
    }

    fn enqueue_packet(&mut self, peer_id: NodeId, packet: Vec<u8>) {
        if !self.peers.entry(peer_id).or_default().queue.push(packet) {
            self.metrics.dropped_packet_count += 1;
        }
        self.dirty_peers.push(peer_id);
    }

    /// Runs due timers, connects to peers that have packets, and writes each socket once.
    pub fn flush<A: Deref<Target = str>>(
        &mut self,
        now: Duration,
        get_address: impl Fn(NodeId) -> Option<A>,
    ) {
        while let Some((peer_id, packet)) = self
            .delay_queue
            .as_mut()
            .and_then(|queue| queue.pop_due(now))
        {
            self.enqueue_packet(peer_id, packet);
        }
        if now >= self.next_sweep_time {
            self.sweep_timeouts(now);
        }
        loop {
            if let Some(peer_id) = self.dirty_peers.pop() {
                self.route_packets(now, peer_id, &get_address);
            } else if let Some(token) = self.dirty_tokens.pop() {
                if let Err(error) = self.write_connection(now, token) {
                    self.close_connection(now, token, &error.into());
                }
            } else {
                return;
            }
        }
    }

    /// Removes the buffers of the sent messages. Call it after every `flush`.
    pub fn drain_sent_buffers(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.sent_buffers.drain(..)
    }

    fn route_packets<A: Deref<Target = str>>(
        &mut self,
        now: Duration,
        peer_id: NodeId,
        get_address: impl Fn(NodeId) -> Option<A>,
    ) {
        let Some(peer) = self
            .peers
            .get(&peer_id)
            .filter(|peer| !peer.queue.is_empty())
        else {
            return;
        };
        if let Some(token) = peer.active_token
            && let Some(connection) = self.connections.get_mut(&token)
            && !connection.is_silent(now)
        {
            connection.record_packet(now);
            self.dirty_tokens.push(token);
        } else if peer.dial_token.is_none() {
            let address = get_address(peer_id).filter(|_| !self.removed_nodes.contains(&peer_id));
            self.dial_peer(now, peer_id, address.as_deref());
        }
    }

    fn write_connection(&mut self, now: Duration, token: Token) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(&token) else {
            return Ok(());
        };
        let carries_packets = connection.phase == Phase::Active && !connection.is_silent(now);
        let peer_id = connection.peer_id.filter(|_| carries_packets);
        let mut peer = peer_id.and_then(|peer_id| self.peers.get_mut(&peer_id));
        let byte_count = connection
            .stream
            .write_messages(&mut self.sent_buffers, || {
                peer.as_mut()?
                    .queue
                    .pop()
                    .inspect(|_| self.metrics.sent_packet_count += 1)
            })?;
        if byte_count > 0 {
            connection.record_write(now);
            self.metrics.sent_byte_count += byte_count as u64;
        }
        Ok(())
    }

    /// Accepts or reads what `event` announces. The next `flush` writes.
    pub fn handle_socket_event(&mut self, now: Duration, event: SocketEvent) {
        if event.token == LISTENER_TOKEN {
            self.accept_connections(now);
        } else if let Err(error) = self.handle_connection_event(now, event) {
            self.close_connection(now, event.token, &error);
        }
    }

    fn handle_connection_event(
        &mut self,
        now: Duration,
        event: SocketEvent,
    ) -> Result<(), ConnectionError> {
        let Some(connection) = self.connections.get_mut(&event.token) else {
            return Ok(());
        };
        if connection.phase == Phase::Connecting {
            connection.poll_connect(now)?;
            if connection.phase == Phase::Connecting {
                return Ok(());
            }
        }
        connection.stream.is_write_blocked = false;
        self.dirty_tokens.push(event.token);
        if event.is_readable {
            self.read_connection(now, event)?;
        }
        Ok(())
    }

    fn read_connection(
        &mut self,
        now: Duration,
        event: SocketEvent,
    ) -> Result<(), ConnectionError> {
        let byte_count = self.read_messages(now, event.token)?;
        if byte_count == 0 || (byte_count < READ_BUFFER_BYTES && !event.requires_drain) {
            return Ok(());
        }
        // Registering again queues another event for the unread bytes.
        let Some(connection) = self.connections.get_mut(&event.token) else {
            return Ok(());
        };
        let interest = Interest::READABLE | Interest::WRITABLE;
        let registry = if connection.is_polled {
            self.polled_sockets.poll.registry()
        } else {
            &self.registry
        };
        Ok(registry.reregister(&mut connection.stream.socket, event.token, interest)?)
    }

    /// Reads the open connection `token` once, and returns the number of bytes read.
    fn read_messages(&mut self, now: Duration, token: Token) -> Result<usize, ConnectionError> {
        let connection = self
            .connections
            .get_mut(&token)
            .expect("the connection is open");
        let mut messages = std::mem::take(&mut self.messages);
        let byte_count = connection.stream.read_messages(
            &mut self.read_buffer,
            &mut self.spare_buffer,
            &mut messages,
        )?;
        if byte_count > 0 {
            connection.record_read(now);
            self.metrics.received_byte_count += byte_count as u64;
            if connection.phase == Phase::Active && connection.stream.has_partial_message() {
                self.events
                    .extend(connection.peer_id.map(TransportEvent::Activity));
            }
        }
        if let Some(Message::Control(Control::OpenSession(versions))) = messages.first() {
            let versions = versions.clone();
            self.release_host_connection(token, &versions, messages.split_off(1))?;
            return Ok(byte_count);
        }
        for message in messages.drain(..) {
            self.handle_message(now, token, message)?;
        }
        self.messages = messages;
        Ok(byte_count)
    }

    fn handle_message(
        &mut self,
        now: Duration,
        token: Token,
        message: Message,
    ) -> Result<(), ConnectionError> {
        let connection = self.get_connection(token);
        match (connection.phase, message) {
            (_, Message::Control(Control::Refusal(reason))) => {
                return Err(ConnectionError::Refused(reason));
            }
            (_, Message::Control(Control::Removal(version))) => {
                // Without an ID, the sender may itself be a removed node.
                if connection.peer_id.is_some() {
                    self.events.push_back(TransportEvent::Removal(version));
                }
                let reason = ConnectionError::RemovedNode(self.hello.node_id).to_string();
                return Err(ConnectionError::Refused(reason));
            }
            (_, Message::Control(Control::Succession)) => {
                // Without an ID, the sender may be a removed node.
                if connection.peer_id.is_some() {
                    self.events.push_back(TransportEvent::Succession);
                }
                let reason = ConnectionError::SalvagedWorld(self.hello.world_id).to_string();
                return Err(ConnectionError::Refused(reason));
            }
            (Phase::Handshaking, Message::Control(Control::Hello(hello))) => {
                self.handle_hello(now, token, &hello)?
            }
            (Phase::Connecting | Phase::Handshaking, _)
            | (_, Message::Control(Control::Hello(_) | Control::OpenSession(_))) => {
                return Err(ConnectionError::UnexpectedMessage);
            }
            (Phase::Contending, _) | (_, Message::Control(Control::Pong)) => {}
            (_, Message::Control(Control::Ping)) => connection.stream.push_control(&Control::Pong),
            (_, Message::Control(Control::Retire)) => self.retire_connection(now, token),
            (_, Message::Packet(packet)) => {
                let peer_id = connection
                    .peer_id
                    .expect("an established connection has a peer");
                connection.traffic.record_packet(has_only_frames(&packet));
                self.metrics.received_packet_count += 1;
                self.events
                    .push_back(TransportEvent::Packet(peer_id, packet));
            }
        }
        Ok(())
    }

    fn get_connection(&mut self, token: Token) -> &mut Connection {
        self.connections
            .get_mut(&token)
            .expect("the connection is open")
    }

    fn send_control(&mut self, token: Token, control: &Control) {
        self.get_connection(token).stream.push_control(control);
        self.dirty_tokens.push(token);
    }

    fn set_phase(&mut self, now: Duration, token: Token, phase: Phase) {
        let connection = self.get_connection(token);
        connection.set_phase(now, phase);
        let deadline = connection.get_deadline();
        self.schedule_sweep(deadline);
    }

    fn schedule_sweep(&mut self, time: Duration) {
        self.next_sweep_time = self.next_sweep_time.min(time);
    }
}
