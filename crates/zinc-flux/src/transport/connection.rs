//! The life cycle and the timeouts of one connection.
//!
//! Invariant: a healthy connection needs no timer other than its idle timeout. A ping shares the
//! write of a packet, and is sent only after earlier packets got no response.

use std::net::SocketAddr;
use std::time::Duration;

use zinc_flux_replication::NodeId;

use super::message::Control;
use super::polling::TrafficSample;
use super::stream::MessageStream;

/// Shorter than TCP's first SYN retransmission, so that a heal is noticed within a second.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// The timeout of a peer's one extended attempt, which connects over a round trip above `CONNECT_TIMEOUT`.
pub(super) const EXTENDED_CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a process has to answer a ping before another with its node ID replaces it.
const IDENTITY_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long packets in flight on a replaced connection are still accepted.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// How long packets go without any response before a ping accompanies the next one.
const PING_DELAY: Duration = Duration::from_millis(400);
/// How long a ping goes without any response before a new connection is attempted.
const PING_TIMEOUT: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// TCP is connecting.
    Connecting,
    /// TLS or the peer's hello is incomplete.
    Handshaking,
    /// The peer is authenticated, but another process with its node ID may still be running.
    Contending,
    /// The connection carries all packets to its peer.
    Active,
    /// The connection is idle or replaced. It delivers what is in flight and closes unreported.
    Retired,
}

pub(super) struct Connection {
    pub stream: MessageStream,
    pub remote_address: SocketAddr,
    /// The dialed or authenticated peer.
    pub peer_id: Option<NodeId>,
    /// The `boot_id` of the peer's hello.
    pub boot_id: u64,
    /// The `generation` of the lower node's hello.
    pub generation: u64,
    pub phase: Phase,
    /// Whether the socket is registered with the polled sockets, where it wakes no thread.
    pub is_polled: bool,
    pub traffic: TrafficSample,
    pub phase_start_time: Duration,
    pub connect_timeout: Duration,
    pub retirement_timeout: Duration,
    pub last_read_time: Duration,
    last_write_time: Duration,
    /// When the first packet after the last read was sent.
    unanswered_packet_time: Option<Duration>,
    /// When the first ping after the last read was sent.
    unanswered_ping_time: Option<Duration>,
}

impl Connection {
    /// Wraps a socket that is connecting to `peer_id`, or an accepted one if that is `None`.
    pub fn new(
        now: Duration,
        mut stream: MessageStream,
        remote_address: SocketAddr,
        peer_id: Option<NodeId>,
    ) -> Self {
        stream.is_write_blocked = true;
        Self {
            stream,
            remote_address,
            peer_id,
            boot_id: 0,
            generation: 0,
            phase: Phase::Connecting,
            is_polled: false,
            traffic: TrafficSample::default(),
            phase_start_time: now,
            connect_timeout: CONNECT_TIMEOUT,
            retirement_timeout: RETIREMENT_TIMEOUT,
            last_read_time: now,
            last_write_time: now,
            unanswered_packet_time: None,
            unanswered_ping_time: None,
        }
    }

    pub fn set_phase(&mut self, now: Duration, phase: Phase) {
        (self.phase, self.phase_start_time) = (phase, now);
    }

    /// Begins the handshake if TCP has connected.
    pub fn poll_connect(&mut self, now: Duration) -> std::io::Result<()> {
        let socket = &self.stream.socket;
        if let Some(error) = socket.take_error()? {
            return Err(error);
        }
        if socket.peer_addr().is_ok() {
            socket.set_nodelay(true)?;
            self.set_phase(now, Phase::Handshaking);
        }
        Ok(())
    }

    /// Returns when the current phase times out.
    pub fn get_deadline(&self) -> Duration {
        match self.phase {
            Phase::Connecting => self.phase_start_time + self.connect_timeout,
            Phase::Handshaking => self.phase_start_time + HANDSHAKE_TIMEOUT,
            Phase::Contending => self.phase_start_time + IDENTITY_PROBE_TIMEOUT,
            Phase::Active => self.last_read_time + IDLE_TIMEOUT,
            Phase::Retired => self.phase_start_time + self.retirement_timeout,
        }
    }

    pub fn record_read(&mut self, now: Duration) {
        self.last_read_time = now;
        (self.unanswered_packet_time, self.unanswered_ping_time) = (None, None);
        // The sender of a long packet cannot insert a ping, so it is answered without one.
        if self.stream.has_partial_message()
            && self.phase == Phase::Active
            && now >= self.last_write_time + PING_DELAY
        {
            self.stream.push_control(&Control::Pong);
        }
    }

    pub fn record_write(&mut self, now: Duration) {
        self.last_write_time = now;
    }

    /// Records that a packet is about to be sent, and adds a ping if one is due.
    pub fn record_packet(&mut self, now: Duration) {
        let first_packet_time = *self.unanswered_packet_time.get_or_insert(now);
        if now >= first_packet_time + PING_DELAY && self.unanswered_ping_time.is_none() {
            self.unanswered_ping_time = Some(now);
            self.stream.push_control(&Control::Ping);
        }
    }

    /// Returns whether a ping has timed out. TCP's retransmission backoff can keep such a
    /// connection silent for many seconds after the network heals.
    pub fn is_silent(&self, now: Duration) -> bool {
        self.unanswered_ping_time
            .is_some_and(|ping_time| now >= ping_time + PING_TIMEOUT)
    }
}
