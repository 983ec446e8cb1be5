//! Opens, times out and closes connections.
//!
//! Invariant: `Disconnected` is reported only on evidence that the peer's process is gone, because
//! it starts elections. A connection that was idle or replaced closes unreported.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Token};
use rustls::{ClientConnection, ServerConnection};
use zinc_flux_cluster::RateLimit;
use zinc_flux_replication::NodeId;

use super::connection::{Connection, EXTENDED_CONNECT_TIMEOUT, Phase};
use super::error::ConnectionError;
use super::message::Control;
use super::stream::{MessageStream, convert_would_block};
use super::{LISTENER_TOKEN, Transport, TransportEvent};
use crate::certificates::get_server_name;
use crate::poller::SocketEvent;

/// The connections accepted per socket event, after which handshakes and the host make progress.
const MAX_ACCEPT_COUNT: usize = 16;
/// Beyond this many connections, the least recently used ones have a short idle timeout. Every node
/// that joins, or starts on an empty disk, connects to the directory's leader once.
pub(super) const MAX_IDLE_CONNECTION_COUNT: usize = 56;
/// Longer than the interval between a node's reports.
const SURPLUS_IDLE_TIMEOUT: Duration = Duration::from_millis(1200);
/// An idle connection has at most a round trip of packets in flight when it is retired.
const SURPLUS_RETIREMENT_TIMEOUT: Duration = Duration::from_millis(500);
pub(super) const RESOLVER_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The connection attempts to silent peers that share no group or border with this node. A busy node has
/// hundreds of those, and an attempt to each would sustain the congestion that may have silenced them.
const REDIAL_LIMIT: RateLimit = RateLimit {
    interval: Duration::from_millis(100),
    max_lead: Duration::from_secs(2),
};
const MAX_REDIAL_SLOT_COUNT: u32 = 8;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive failures after which an unreachable peer is logged, and how often.
const MIN_LOGGED_FAILURE_COUNT: u32 = 3;
const PEER_WARNING_INTERVAL: Duration = Duration::from_secs(30);

impl Transport {
    pub(super) fn accept_connections(&mut self, now: Duration) {
        if let Err(error) = self.accept_sockets(now) {
            if self.acquire_warning_permit(now) {
                tracing::warn!(%error, "cannot accept a peer connection");
            }
            self.schedule_sweep(now + ACCEPT_RETRY_DELAY);
        }
    }

    fn accept_sockets(&mut self, now: Duration) -> io::Result<()> {
        for _ in 0..MAX_ACCEPT_COUNT {
            match convert_would_block(self.listener.socket.accept()) {
                Ok(None) => return Ok(()),
                Ok(Some((socket, address))) => {
                    if self.unauthenticated_tokens.len() >= self.max_unauthenticated_count {
                        self.evict_connection(now);
                    }
                    let token = self.add_connection(now, socket, address, None)?;
                    self.unauthenticated_tokens.insert(token);
                }
                // The host may hold more than its share of the descriptors.
                Err(_) if self.evict_connection(now) => {}
                Err(error) => return Err(error),
            }
        }
        // Registering again queues another event for the waiting connections.
        self.registry.reregister(
            &mut self.listener.socket,
            LISTENER_TOKEN,
            Interest::READABLE,
        )
    }

    /// Closes the oldest unauthenticated connection, and returns whether there was one.
    fn evict_connection(&mut self, now: Duration) -> bool {
        let token = self.unauthenticated_tokens.first().copied();
        token
            .inspect(|&token| self.close_connection(now, token, &ConnectionError::Timeout))
            .is_some()
    }

    /// Connects to `peer_id`, or schedules the attempt if it is not yet due.
    pub(super) fn dial_peer(&mut self, now: Duration, peer_id: NodeId, address: Option<&str>) {
        let peer = self.peers.entry(peer_id).or_default();
        let is_redial =
            peer.active_token.is_some() || (peer.failed_dial_count > 0 && peer.has_dial_timed_out);
        if now >= peer.next_dial_time
            && is_redial
            && !peer.queue.is_urgent()
            && let Err(time) = self.redials.admit_event(now, REDIAL_LIMIT)
        {
            // The waiting peers take turns at random, and share their wake-ups.
            peer.next_dial_time =
                time + REDIAL_LIMIT.interval * self.random.u32(..MAX_REDIAL_SLOT_COUNT);
        }
        let next_dial_time = peer.next_dial_time;
        if now < next_dial_time {
            return self.schedule_sweep(next_dial_time);
        }
        let result = address
            .ok_or_else(|| io::Error::other("the peer's address is unknown"))
            .and_then(|address| self.connect_socket(now, peer_id, address));
        if let Err(error) = result {
            self.handle_dial_failure(now, peer_id, &address.unwrap_or_default(), &error.into());
        }
    }

    fn connect_socket(&mut self, now: Duration, peer_id: NodeId, address: &str) -> io::Result<()> {
        let Some(address) = self
            .peers
            .entry(peer_id)
            .or_default()
            .resolver
            .poll_address(now, address)?
        else {
            self.schedule_sweep(now + RESOLVER_POLL_INTERVAL);
            return Ok(());
        };
        let token =
            self.add_connection(now, TcpStream::connect(address)?, address, Some(peer_id))?;
        let peer = self.peers.entry(peer_id).or_default();
        (peer.dial_token, peer.dial_packet_count) = (Some(token), peer.queue.len());
        self.send_introduction(token);
        Ok(())
    }

    fn add_connection(
        &mut self,
        now: Duration,
        mut socket: TcpStream,
        remote_address: SocketAddr,
        dialed_peer: Option<NodeId>,
    ) -> io::Result<Token> {
        let credentials = &self.credentials;
        let tls = match dialed_peer {
            Some(peer_id) => {
                ClientConnection::new(credentials.peer_client.clone(), get_server_name(peer_id))
                    .map(Into::into)
            }
            None => ServerConnection::new(credentials.peer_server.clone()).map(Into::into),
        };
        self.last_token.0 += 1;
        let token = self.last_token;
        self.registry
            .register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let stream = MessageStream::new(socket, tls.map_err(io::Error::other)?);
        let connection = Connection::new(now, stream, remote_address, dialed_peer);
        self.schedule_sweep(connection.get_deadline());
        self.connections.insert(token, Box::new(connection));
        Ok(token)
    }

    /// Handles every expired deadline and computes the next one.
    pub(super) fn sweep_timeouts(&mut self, now: Duration) {
        let connections = self.connections.iter();
        let expired = connections.filter(|(_, connection)| connection.get_deadline() <= now);
        for token in expired.map(|(&token, _)| token).collect::<Vec<_>>() {
            // After a pause of this process, the socket may have progressed without being polled.
            self.handle_socket_event(
                now,
                SocketEvent {
                    token,
                    is_readable: true,
                    requires_drain: true,
                },
            );
            self.handle_connection_timeout(now, token);
        }
        let deadlines = self
            .connections
            .values()
            .map(|connection| connection.get_deadline());
        self.next_sweep_time = deadlines.min().unwrap_or(Duration::MAX);
        self.retire_surplus_connections(now);
        let waiting_peers = self.peers.iter().filter(|(_, peer)| !peer.queue.is_empty());
        self.dirty_peers
            .extend(waiting_peers.map(|(&peer_id, _)| peer_id));
        self.accept_connections(now);
    }

    fn retire_surplus_connections(&mut self, now: Duration) {
        // A shortcut may be used less often than the connections that have none.
        let max_count = MAX_IDLE_CONNECTION_COUNT + 2 * self.shortcut_count;
        if self.connections.len() <= max_count {
            return;
        }
        let mut read_times: Vec<_> = (self.connections.iter())
            .filter(|(_, connection)| connection.phase == Phase::Active)
            .map(|(&token, connection)| (connection.last_read_time, token))
            .collect();
        read_times.sort_unstable();
        for (read_time, token) in read_times.into_iter().rev().skip(max_count) {
            if now >= read_time + SURPLUS_IDLE_TIMEOUT {
                self.get_connection(token).retirement_timeout = SURPLUS_RETIREMENT_TIMEOUT;
                self.send_control(token, &Control::Retire);
                self.retire_connection(now, token);
            } else {
                self.schedule_sweep(now + SURPLUS_IDLE_TIMEOUT / 4);
            }
        }
    }

    fn handle_connection_timeout(&mut self, now: Duration, token: Token) {
        let connection = self.connections.get(&token);
        let Some(connection) = connection.filter(|connection| connection.get_deadline() <= now)
        else {
            return;
        };
        match connection.phase {
            Phase::Contending => self.resolve_contention(now, token),
            Phase::Active => {
                self.send_control(token, &Control::Retire);
                self.retire_connection(now, token);
            }
            Phase::Connecting => self.handle_connect_timeout(now, token),
            Phase::Handshaking | Phase::Retired => {
                self.close_connection(now, token, &ConnectionError::Timeout);
            }
        }
    }

    /// Fails the attempt `token`, so that the next one starts. One socket per unconnected peer stays open,
    /// because the round trip may exceed the timeout. A longer timeout alone would delay noticing a heal.
    fn handle_connect_timeout(&mut self, now: Duration, token: Token) {
        let (connection, error) = (&self.connections[&token], ConnectionError::Timeout);
        let address = connection.remote_address;
        if let Some(peer_id) = connection.peer_id
            && let Some(peer) = self.peers.get_mut(&peer_id)
            && peer.dial_token == Some(token)
            && peer.active_token.is_none()
            && (peer.extended_dial_token).is_none_or(|token| !self.connections.contains_key(&token))
        {
            peer.extended_dial_token = peer.dial_token.take();
            self.get_connection(token).connect_timeout = EXTENDED_CONNECT_TIMEOUT;
            self.handle_dial_failure(now, peer_id, &address, &error);
        } else {
            self.close_connection(now, token, &error);
        }
    }

    /// Closes the extended attempt to `peer_id` unless TCP has connected. It would replace the active connection.
    pub(super) fn cancel_extended_dial(&mut self, peer_id: NodeId) {
        let peer = self.peers.entry(peer_id).or_default();
        if let Some(token) = peer.extended_dial_token.take()
            && (self.connections.get(&token))
                .is_some_and(|connection| connection.phase == Phase::Connecting)
        {
            self.connections.remove(&token);
        }
    }

    pub(super) fn retire_connection(&mut self, now: Duration, token: Token) {
        self.set_phase(now, token, Phase::Retired);
        if let Some(peer_id) = self.get_connection(token).peer_id {
            self.peers
                .entry(peer_id)
                .or_default()
                .active_token
                .take_if(|active_token| *active_token == token);
            self.dirty_peers.push(peer_id);
        }
    }

    pub(super) fn close_connection(
        &mut self,
        now: Duration,
        token: Token,
        error: &ConnectionError,
    ) {
        let Some(mut connection) = self.connections.remove(&token) else {
            return;
        };
        self.unauthenticated_tokens.remove(&token);
        if error.is_network_failure() {
            tracing::debug!(address = %connection.remote_address, %error, "closed a peer connection");
        } else {
            self.report_refusal(now, &mut connection, error);
        }

        let Some(peer_id) = connection.peer_id else {
            return;
        };
        let peer = self.peers.entry(peer_id).or_default();
        if peer
            .active_token
            .take_if(|active_token| *active_token == token)
            .is_some()
        {
            peer.handle_dial_failure(now, error, &mut self.random);
            self.report_disconnect(peer_id);
        } else if peer
            .dial_token
            .take_if(|dial_token| *dial_token == token)
            .is_some()
        {
            self.handle_dial_failure(now, peer_id, &connection.remote_address, error);
        }
    }

    /// Logs `error` and sends it to the peer, so that both operators see the cause.
    fn report_refusal(
        &mut self,
        now: Duration,
        connection: &mut Connection,
        error: &ConnectionError,
    ) {
        self.metrics.refused_connection_count += 1;
        if self.acquire_warning_permit(now) {
            tracing::warn!(address = %connection.remote_address, %error, "a peer connection was refused");
        }
        let explanation = match error {
            ConnectionError::Refused(_) => return,
            // TLS has queued an alert, and accepts no further message.
            ConnectionError::Tls(_) if connection.stream.is_handshaking() => None,
            ConnectionError::RemovedNode(_) => Some(Control::Removal(self.access_version)),
            ConnectionError::SalvagedWorld(_) => Some(Control::Succession),
            _ => Some(Control::Refusal(error.to_string())),
        };
        if let Some(control) = explanation {
            connection.stream.push_control(&control);
        }
        // The connection closes whether or not the explanation is delivered.
        let _ = connection.stream.write_messages(&mut Vec::new(), || None);
    }

    fn handle_dial_failure(
        &mut self,
        now: Duration,
        peer_id: NodeId,
        address: &dyn Display,
        error: &ConnectionError,
    ) {
        let peer = self.peers.entry(peer_id).or_default();
        if peer
            .active_token
            .is_some_and(|token| !self.connections[&token].is_silent(now))
        {
            return;
        }
        peer.handle_dial_failure(now, error, &mut self.random);
        let failure_count = peer.failed_dial_count;
        let is_warning_due =
            failure_count >= MIN_LOGGED_FAILURE_COUNT && now >= peer.next_warning_time;
        if is_warning_due
            && !self.removed_nodes.contains(&peer_id)
            && self.acquire_warning_permit(now)
        {
            tracing::warn!(peer = peer_id.0, %address, failure_count, %error, "cannot connect to a peer");
            let peer = self.peers.entry(peer_id).or_default();
            (peer.has_logged_failure, peer.next_warning_time) = (true, now + PEER_WARNING_INTERVAL);
        }
        if matches!(error, ConnectionError::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused)
        {
            self.report_disconnect(peer_id);
        }
    }

    fn report_disconnect(&mut self, peer_id: NodeId) {
        if !self
            .delay_queue
            .as_mut()
            .is_some_and(|queue| queue.filter.is_silent(peer_id))
        {
            self.events.push_back(TransportEvent::Disconnected(peer_id));
        }
    }

    /// Limits the rate of warnings that a remote party can cause.
    fn acquire_warning_permit(&mut self, now: Duration) -> bool {
        let is_permitted = now >= self.next_warning_time;
        if is_permitted {
            self.next_warning_time = now + MIN_WARNING_INTERVAL;
        }
        is_permitted
    }
}
