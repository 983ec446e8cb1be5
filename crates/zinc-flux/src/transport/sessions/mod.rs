//! Carries the sessions between remote hosts and storage nodes, one per server-authenticated TLS connection.
//!
//! Invariant: a session delivers its packets in order and without gaps, or closes. Each session that its
//! owner did not close is reported as closed exactly once. Until a storage node has answered, the host can
//! make it hold only one small packet. No method of the table blocks.

mod dialer;
mod queue;
mod state_reader;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use socket2::{SockRef, TcpKeepalive};
use zinc_flux_replication::{MAX_PACKET_BYTES, NodeId};

pub(crate) use self::dialer::{DialFailure, Dialer};
use self::queue::{RETRANSMISSION_DELAY, SessionQueue};
pub(crate) use self::state_reader::SessionStateReader;
use super::READ_BUFFER_BYTES;
use super::connection::{Connection, Phase};
use super::error::ConnectionError;
use super::message::{Control, Message};
use crate::poller::SocketEvent;
use crate::{IoMetrics, PacketFilter};

/// Distinguishes the tokens of sessions from those of peers and of the poller.
const TOKEN_FLAG: usize = 1 << (usize::BITS - 2);
/// What a storage node tells its packet filter about the destination of a session's packet.
const HOST_PEER_ID: NodeId = NodeId(u32::MAX);
/// Ends the idle session of a machine that has lost its power, after 10 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(1))
    .with_retries(5);

/// Returns the token of a process's session number `index`.
pub(crate) fn build_session_token(index: usize) -> Token {
    Token(TOKEN_FLAG | index)
}

pub(crate) fn is_session_token(token: Token) -> bool {
    token.0 >> (usize::BITS - 2) == 1
}

/// What a core asks of a session.
#[derive(Debug)]
pub(crate) enum SessionCommand {
    /// Connect to this storage node, at this `host:port`.
    Dial(NodeId, String),
    Send(Vec<u8>),
    /// Close once the earlier packets are written.
    Close,
}

/// What a session reports to its core.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SessionEvent {
    /// A host has connected.
    Accepted,
    Packet(Bytes),
    /// A part of a large packet arrived.
    Activity,
    Closed,
}

/// A connection of the peer port that has turned out to be a host's.
pub(crate) struct HostConnection {
    pub(super) token: Token,
    pub(super) connection: Box<Connection>,
    /// Those that were read together with its first one.
    pub(super) messages: Vec<Message>,
}

struct Session {
    /// `None` while the address is resolved. It is `Handshaking` until the storage node's first packet,
    /// and `Retired` after `SessionCommand::Close`.
    connection: Option<Box<Connection>>,
    /// The storage node and its address, if this process is the host.
    target: Option<(NodeId, String)>,
    queue: SessionQueue,
    /// Whether the host's first packet has been sent or received.
    has_first_packet: bool,
    /// Whether a socket event was ignored, because the packet filter called the storage node silent.
    has_deferred_read: bool,
    /// Whether the socket's write half is shut down. Each repetition would raise a socket event.
    is_shut_down: bool,
}

pub(crate) struct SessionTable {
    /// `None` on a storage node.
    pub dialer: Option<Dialer>,
    registry: Registry,
    sessions: FxHashMap<Token, Session>,
    /// The accepted sessions that the core has not answered.
    unanswered_tokens: BTreeSet<Token>,
    /// At this many of them, each new one replaces the oldest.
    max_unanswered_count: usize,
    packet_filter: Option<Box<dyn PacketFilter>>,
    /// The sessions that the next flush writes.
    dirty_tokens: Vec<Token>,
    /// The time at which a session's timeout, lookup or delayed packet needs a flush. Entries may be outdated.
    timers: BTreeSet<(Duration, Token)>,
    pub events: Vec<(Token, SessionEvent)>,
    /// The buffers of the packets that were encrypted. Drain it after every flush.
    pub sent_buffers: Vec<Vec<u8>>,
    read_buffer: Vec<u8>,
    spare_buffer: BytesMut,
    messages: Vec<Message>,
    metrics: IoMetrics,
}

impl SessionTable {
    pub fn new(
        registry: &Registry,
        dialer: Option<Dialer>,
        max_unanswered_count: usize,
        packet_filter: Option<Box<dyn PacketFilter>>,
    ) -> io::Result<Self> {
        Ok(Self {
            dialer,
            registry: registry.try_clone()?,
            sessions: FxHashMap::default(),
            unanswered_tokens: BTreeSet::new(),
            max_unanswered_count,
            packet_filter,
            dirty_tokens: Vec::new(),
            timers: BTreeSet::new(),
            events: Vec::new(),
            sent_buffers: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            spare_buffer: BytesMut::new(),
            messages: Vec::new(),
            metrics: IoMetrics::default(),
        })
    }

    /// Adds the sessions' counters to `metrics`.
    pub fn add_metrics(&self, metrics: &mut IoMetrics) {
        metrics.sent_byte_count += self.metrics.sent_byte_count;
        metrics.sent_packet_count += self.metrics.sent_packet_count;
        metrics.received_byte_count += self.metrics.received_byte_count;
        metrics.received_packet_count += self.metrics.received_packet_count;
        metrics.refused_connection_count += self.metrics.refused_connection_count;
        metrics.connection_count += self.sessions.len() as u64;
    }

    /// Returns when `flush` must run next.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub fn accept_session(&mut self, now: Duration, accepted: HostConnection) {
        if self.unanswered_tokens.len() >= self.max_unanswered_count
            && let Some(&token) = self.unanswered_tokens.first()
        {
            self.close_session(token, &ConnectionError::Timeout);
        }
        let token = build_session_token(accepted.token.0);
        let mut connection = accepted.connection;
        let result = register_socket(&self.registry, token, &mut connection);
        self.timers.insert((connection.get_deadline(), token));
        self.unanswered_tokens.insert(token);
        self.insert_session(token, Some(connection), None);
        self.events.push((token, SessionEvent::Accepted));
        let result = result.map_err(Into::into).and_then(|()| {
            (accepted.messages.into_iter())
                .try_for_each(|message| self.handle_message(now, token, message))
        });
        if let Err(error) = result {
            self.close_session(token, &error);
        }
    }

    fn insert_session(
        &mut self,
        token: Token,
        connection: Option<Box<Connection>>,
        target: Option<(NodeId, String)>,
    ) {
        let session = Session {
            connection,
            target,
            queue: SessionQueue::default(),
            has_first_packet: false,
            has_deferred_read: false,
            is_shut_down: false,
        };
        self.sessions.insert(token, session);
        self.dirty_tokens.push(token);
    }

    /// Records `command` for the next `flush`. That of a closed session is ignored.
    pub fn apply_command(&mut self, now: Duration, token: Token, command: SessionCommand) {
        let packet = match command {
            SessionCommand::Dial(node, address) => {
                return self.insert_session(token, None, Some((node, address)));
            }
            SessionCommand::Send(packet) => Some(packet),
            SessionCommand::Close => None,
        };
        let Some(session) = self.sessions.get_mut(&token) else {
            return;
        };
        if self.dirty_tokens.last() != Some(&token) {
            self.dirty_tokens.push(token);
        }
        let is_first_answer = self.unanswered_tokens.remove(&token);
        let is_accepted = session.target.is_none();
        let connection = (session.connection.as_mut())
            .filter(|connection| is_accepted || connection.phase == Phase::Active);
        match (packet, connection) {
            (Some(packet), connection) => {
                if let Some(connection) = connection.filter(|_| is_first_answer) {
                    activate_connection(now, connection);
                }
                if !session.queue.push(packet) {
                    self.close_session(token, &ConnectionError::FullQueue);
                }
            }
            (None, Some(connection)) => {
                connection.set_phase(now, Phase::Retired);
                self.timers.insert((connection.get_deadline(), token));
            }
            (None, None) => drop(self.sessions.remove(&token)),
        }
    }

    /// Reads what `event` announces. The next `flush` writes.
    pub fn handle_socket_event(&mut self, now: Duration, event: SocketEvent) {
        if let Err(error) = self.read_session(now, event) {
            self.close_session(event.token, &error);
        }
    }

    fn read_session(&mut self, now: Duration, event: SocketEvent) -> Result<(), ConnectionError> {
        let token = event.token;
        let Some(session) = self.sessions.get_mut(&token) else {
            return Ok(());
        };
        let filter = self.packet_filter.as_mut().zip(session.target.as_ref());
        session.has_deferred_read =
            filter.is_some_and(|(filter, &(node, _))| filter.is_silent(node));
        if session.has_deferred_read {
            self.timers.insert((now + RETRANSMISSION_DELAY, token));
            return Ok(());
        }
        let Some(connection) = &mut session.connection else {
            return Ok(());
        };
        if connection.phase == Phase::Connecting {
            connection.poll_connect(now)?;
            if connection.phase == Phase::Connecting {
                return Ok(());
            }
            self.timers.insert((connection.get_deadline(), token));
        }
        connection.stream.is_write_blocked = false;
        self.dirty_tokens.push(token);
        if !event.is_readable {
            return Ok(());
        }
        let mut messages = std::mem::take(&mut self.messages);
        let stream = &mut connection.stream;
        let byte_count =
            stream.read_messages(&mut self.read_buffer, &mut self.spare_buffer, &mut messages)?;
        self.metrics.received_byte_count += byte_count as u64;
        if byte_count == READ_BUFFER_BYTES || (byte_count > 0 && event.requires_drain) {
            // Registering again queues another event for the unread bytes.
            let interest = Interest::READABLE | Interest::WRITABLE;
            (self.registry).reregister(&mut stream.socket, token, interest)?;
        }
        if byte_count > 0 && stream.has_partial_message() && connection.phase == Phase::Active {
            self.events.push((token, SessionEvent::Activity));
        }
        for message in messages.drain(..) {
            self.handle_message(now, token, message)?;
        }
        self.messages = messages;
        Ok(())
    }

    fn handle_message(
        &mut self,
        now: Duration,
        token: Token,
        message: Message,
    ) -> Result<(), ConnectionError> {
        let packet = match message {
            Message::Packet(packet) => packet,
            Message::Control(Control::Refusal(reason)) => {
                return Err(ConnectionError::Refused(reason));
            }
            Message::Control(_) => return Err(ConnectionError::UnexpectedMessage),
        };
        let session = self.sessions.get_mut(&token).expect("the session is open");
        let connection = session.connection.as_mut().expect("it has been read");
        match (connection.phase, &session.target, &mut self.dialer) {
            (Phase::Retired, ..) => return Ok(()),
            (Phase::Handshaking, Some((node, _)), Some(dialer)) => {
                dialer.record_success(*node);
                activate_connection(now, connection);
            }
            (Phase::Handshaking, ..) if session.has_first_packet => {
                return Err(ConnectionError::UnexpectedMessage);
            }
            _ => session.has_first_packet = true,
        }
        self.metrics.received_packet_count += 1;
        self.events.push((token, SessionEvent::Packet(packet)));
        Ok(())
    }

    /// Runs due timers, opens connections, and writes each socket that has something to send.
    pub fn flush(&mut self, now: Duration) {
        while let Some(&(_, token)) = self.timers.first().filter(|&&(time, _)| time <= now) {
            self.timers.pop_first();
            self.dirty_tokens.push(token);
            let session = self.sessions.get(&token);
            if session.is_some_and(|session| session.has_deferred_read)
                || self.is_expired(now, token)
            {
                // After a pause of this process, the socket may have progressed without being polled.
                let event = SocketEvent {
                    token,
                    is_readable: true,
                    requires_drain: true,
                };
                self.handle_socket_event(now, event);
            }
            if self.is_expired(now, token) {
                self.close_session(token, &ConnectionError::Timeout);
            }
        }
        while let Some(token) = self.dirty_tokens.pop() {
            if let Err(error) = self.write_session(now, token) {
                self.close_session(token, &error.into());
            }
        }
    }

    fn is_expired(&self, now: Duration, token: Token) -> bool {
        let session = self.sessions.get(&token);
        (session.and_then(|session| session.connection.as_ref())).is_some_and(|connection| {
            connection.phase != Phase::Active && connection.get_deadline() <= now
        })
    }

    fn write_session(&mut self, now: Duration, token: Token) -> io::Result<()> {
        let Some(session) = self.sessions.get_mut(&token) else {
            return Ok(());
        };
        let Some(connection) = &mut session.connection else {
            let (node, address) = session.target.as_ref().expect("a host dials");
            let dialer = self.dialer.as_mut().expect("a host dials");
            session.connection = dialer.connect_socket(now, *node, address)?;
            let mut due_time = now + super::lifecycle::RESOLVER_POLL_INTERVAL;
            if let Some(connection) = &mut session.connection {
                register_socket(&self.registry, token, connection)?;
                due_time = connection.get_deadline();
            }
            self.timers.insert((due_time, token));
            return Ok(());
        };
        let peer_id = (session.target.as_ref()).map_or(HOST_PEER_ID, |&(node, _)| node);
        if let Some(filter) = &mut self.packet_filter
            && let Some(due_time) = session.queue.delay_packets(now, peer_id, filter.as_mut())
        {
            self.timers.insert((due_time, token));
        }
        let is_answered = matches!(connection.phase, Phase::Active | Phase::Retired);
        let take_packet = || {
            if !is_answered && session.has_first_packet {
                return None;
            }
            let packet = session.queue.pop(now)?;
            session.has_first_packet = true;
            self.metrics.sent_packet_count += 1;
            Some(packet)
        };
        let byte_count = (connection.stream).write_messages(&mut self.sent_buffers, take_packet)?;
        self.metrics.sent_byte_count += byte_count as u64;
        let is_written = session.queue.is_empty() && !connection.stream.is_write_blocked;
        if connection.phase == Phase::Retired && is_written && !session.is_shut_down {
            session.is_shut_down = true;
            // The other side closes when it has read everything. A close with unread input would be a reset.
            (connection.stream.socket).shutdown(std::net::Shutdown::Write)?;
        }
        Ok(())
    }

    fn close_session(&mut self, token: Token, error: &ConnectionError) {
        let Some(session) = self.sessions.remove(&token) else {
            return;
        };
        self.unanswered_tokens.remove(&token);
        let connection = session.connection.as_ref();
        let phase = connection.map(|connection| connection.phase);
        if phase == Some(Phase::Retired) {
            return;
        }
        self.events.push((token, SessionEvent::Closed));
        self.metrics.refused_connection_count += u64::from(!error.is_network_failure());
        let address = connection.map(|connection| connection.remote_address);
        if let Some((dialer, (node, name))) = self.dialer.as_mut().zip(session.target)
            && phase != Some(Phase::Active)
        {
            dialer.record_failure(node, &name, error);
        } else if phase == Some(Phase::Active) && !error.is_network_failure() {
            tracing::warn!(?address, %error, "closed a host session");
        } else {
            tracing::debug!(?address, %error, "closed a host session");
        }
    }
}

fn register_socket(
    registry: &Registry,
    token: Token,
    connection: &mut Connection,
) -> io::Result<()> {
    let socket = &mut connection.stream.socket;
    SockRef::from(&*socket).set_tcp_keepalive(&KEEPALIVE)?;
    registry.register(socket, token, Interest::READABLE | Interest::WRITABLE)
}

fn activate_connection(now: Duration, connection: &mut Connection) {
    connection.set_phase(now, Phase::Active);
    connection.stream.set_max_packet_bytes(MAX_PACKET_BYTES);
}
