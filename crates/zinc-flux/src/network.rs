//! Runs the transport and the timer outside the node's lock.
//!
//! A thread reads the sockets before it locks the node, and writes them after it has unlocked it.
//! Packets wait in a mailbox in between, so they keep their order whichever thread carries them.
//!
//! Invariant: locks are taken in the order node, transport, sessions, mailbox, and only a node that
//! stops waits for the transport or the sessions while it is locked.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mio::Token;
use rustc_hash::FxHashMap;
use zinc_flux_cluster::control::salvage::Freeze;
use zinc_flux_cluster::{NodeCore, Now};
use zinc_flux_replication::{LogId, NodeId};

use crate::any_core::{Core, SessionRoutes};
use crate::certificates::Credentials;
use crate::poller::{Poller, SocketEvent, TIMER_TOKEN};
use crate::transport::sessions::{DialFailure, SessionCommand, SessionTable, is_session_token};
use crate::transport::{Transport, TransportEvent};
use crate::{Clock, IoMetrics};

const MAX_TIMER_DELAY: Duration = Duration::from_secs(3600);

pub(crate) struct Network {
    pub poller: Poller,
    pub clock: Arc<dyn Clock>,
    /// `None` without peers, and after the node has stopped.
    transport: Mutex<Option<Transport>>,
    /// Only storage nodes and remote hosts have them. The table is `None` after the node has stopped.
    sessions: Option<Mutex<Option<SessionTable>>>,
    mailbox: Mutex<Mailbox>,
}

/// What the core and the transport leave for each other.
#[derive(Default)]
struct Mailbox {
    events: VecDeque<TransportEvent>,
    packets: VecDeque<(NodeId, Vec<u8>)>,
    session_commands: Vec<(Token, SessionCommand)>,
    sent_buffers: Vec<Vec<u8>>,
    /// The address that each peer had at its latest packet.
    addresses: FxHashMap<NodeId, String>,
    removed_nodes: Vec<NodeId>,
    /// The access version that lists `removed_nodes`, until the transport has them.
    removal_version: Option<LogId>,
    frame_poll_interval: Duration,
    shortcut_count: usize,
    /// The time of the core's latest run.
    processed_time: Duration,
    core_deadline: Option<Duration>,
    transport_deadline: Option<Duration>,
    session_deadline: Option<Duration>,
    /// `None` if the timer has expired.
    timer_deadline: Option<Duration>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Network {
    pub fn new(
        clock: Arc<dyn Clock>,
        poller: Poller,
        transport: Option<Transport>,
        sessions: Option<SessionTable>,
    ) -> Self {
        Self {
            poller,
            clock,
            transport: Mutex::new(transport),
            sessions: sessions.map(|table| Mutex::new(Some(table))),
            mailbox: Mutex::default(),
        }
    }

    /// Fails if a thread has panicked inside the transport, whose invariants may then be broken.
    fn lock_transport(&self) -> io::Result<MutexGuard<'_, Option<Transport>>> {
        (self.transport.lock()).map_err(|_| io::Error::other("the transport panicked"))
    }

    /// Calls `operation`, writes the sessions' sockets, and passes their events to the mailbox. Returns
    /// whether there were any.
    fn run_sessions(
        &self,
        operation: impl FnOnce(&mut SessionTable, Duration),
    ) -> io::Result<bool> {
        let Some(sessions) = &self.sessions else {
            return Ok(false);
        };
        let mut guard = (sessions.lock()).map_err(|_| io::Error::other("the sessions panicked"))?;
        let Some(table) = &mut *guard else {
            return Ok(false);
        };
        let now = self.clock.get_time().monotonic;
        operation(table, now);
        table.flush(now);
        let has_events = !table.events.is_empty();
        let events = table.events.drain(..);
        let mut mailbox = lock_mutex(&self.mailbox);
        (mailbox.events).extend(events.map(|(token, event)| TransportEvent::Session(token, event)));
        mailbox.sent_buffers.append(&mut table.sent_buffers);
        mailbox.session_deadline = table.get_next_timeout();
        Ok(has_events)
    }

    /// Reads the sockets of `socket_events` and the polled ones. It waits for the transport only if
    /// there are such events. The caller must then run the core and call `write_sockets`.
    pub fn read_sockets(&self, socket_events: &mut Vec<SocketEvent>) -> io::Result<()> {
        if (socket_events.extract_if(.., |event| event.token == TIMER_TOKEN)).count() > 0 {
            // An injected clock may not have reached the deadline yet.
            lock_mutex(&self.mailbox).timer_deadline = None;
        }
        if (socket_events.iter()).any(|event| is_session_token(event.token)) {
            self.run_sessions(|table, now| {
                for event in socket_events.extract_if(.., |event| is_session_token(event.token)) {
                    table.handle_socket_event(now, event);
                }
            })?;
        }
        let mut guard = match socket_events.is_empty() {
            true => self.transport.try_lock().ok(),
            false => Some(self.lock_transport()?),
        };
        let Some(transport) = guard.as_mut().and_then(|guard| guard.as_mut()) else {
            socket_events.clear();
            return Ok(());
        };
        let now = self.clock.get_time().monotonic;
        for event in socket_events.drain(..) {
            transport.handle_socket_event(now, event);
        }
        transport.poll_connections(now)?;
        if transport.has_events() {
            (lock_mutex(&self.mailbox).events)
                .extend(std::iter::from_fn(|| transport.poll_event()));
        }
        self.accept_sessions(transport).map(drop)
    }

    /// Passes the connections of hosts from `transport` to the sessions. Returns whether there were any.
    fn accept_sessions(&self, transport: &mut Transport) -> io::Result<bool> {
        match &mut transport.host_connections {
            Some(connections) if !connections.is_empty() => self.run_sessions(|table, now| {
                for connection in connections.drain(..) {
                    table.accept_session(now, connection);
                }
            }),
            _ => Ok(false),
        }
    }

    /// Passes the received packets to `core`, through the empty `buffer`.
    pub fn deliver_inputs(
        &self,
        core: &mut Core,
        routes: &mut SessionRoutes,
        now: Now,
        buffer: &mut VecDeque<TransportEvent>,
    ) {
        let mut mailbox = lock_mutex(&self.mailbox);
        std::mem::swap(&mut mailbox.events, buffer);
        for packet_buffer in mailbox.sent_buffers.drain(..) {
            core.reuse_packet_buffer(packet_buffer);
        }
        drop(mailbox);
        for event in buffer.drain(..) {
            match (event, &mut *core) {
                (TransportEvent::Session(token, event), core) => {
                    routes.deliver_event(core, now, token, event)
                }
                (event, Core::Node(core)) => deliver_peer_event(core, now, event),
                (_, Core::Host(_)) => unreachable!("a host has no peers"),
            }
        }
    }

    /// Takes the packets and the timeout of `core` for `write_sockets`.
    pub fn collect_outputs(&self, core: &mut Core, routes: &mut SessionRoutes, now: Now) {
        let mut mailbox = lock_mutex(&self.mailbox);
        if self.sessions.is_some() {
            routes.collect_commands(core, &mut mailbox.session_commands);
        }
        if let Core::Node(core) = core {
            Self::collect_peer_outputs(core, &mut mailbox);
        }
        (mailbox.processed_time, mailbox.core_deadline) = (now.monotonic, core.get_next_timeout());
    }

    fn collect_peer_outputs(core: &mut NodeCore, mailbox: &mut Mailbox) {
        while let Some((peer_id, packet)) = core.poll_transmit() {
            let address = core.get_peer_address(peer_id);
            if mailbox.addresses.get(&peer_id).map(String::as_str) != address {
                match address {
                    Some(address) => mailbox.addresses.insert(peer_id, address.to_owned()),
                    None => mailbox.addresses.remove(&peer_id),
                };
            }
            mailbox.packets.push_back((peer_id, packet));
        }
        if mailbox.removed_nodes != core.get_removed_nodes() {
            mailbox.removed_nodes = core.get_removed_nodes().to_vec();
            mailbox.removal_version = Some(core.get_cluster_view().get_access_version());
        }
        mailbox.frame_poll_interval = core.get_frame_poll_interval();
        mailbox.shortcut_count = core.count_shortcuts();
    }

    pub fn has_packets(&self) -> bool {
        let mailbox = lock_mutex(&self.mailbox);
        !mailbox.packets.is_empty() || !mailbox.session_commands.is_empty()
    }

    /// Encrypts and sends the collected packets, runs the transport's timeouts and sets the timer.
    pub fn write_sockets(&self) -> io::Result<()> {
        let has_events = self.write_peer_sockets()? | self.write_session_sockets()?;
        self.update_timer(&mut lock_mutex(&self.mailbox))?;
        if has_events {
            self.poller.wake()?;
        }
        Ok(())
    }

    /// Returns whether it has left events in the mailbox.
    fn write_session_sockets(&self) -> io::Result<bool> {
        self.run_sessions(|table, now| {
            for (token, command) in lock_mutex(&self.mailbox).session_commands.drain(..) {
                table.apply_command(now, token, command);
            }
        })
    }

    /// Returns whether it has left events in the mailbox.
    fn write_peer_sockets(&self) -> io::Result<bool> {
        let mut guard = self.lock_transport()?;
        let mut mailbox = lock_mutex(&self.mailbox);
        let Some(transport) = &mut *guard else {
            mailbox.packets.clear();
            return Ok(false);
        };
        let now = self.clock.get_time().monotonic;
        for (peer_id, packet) in mailbox.packets.drain(..) {
            transport.send_packet(now, peer_id, packet);
        }
        transport.set_frame_poll_interval(mailbox.frame_poll_interval);
        transport.shortcut_count = mailbox.shortcut_count;
        let removal_version = mailbox.removal_version.take();
        let removal = removal_version.map(|version| (mailbox.removed_nodes.clone(), version));
        drop(mailbox);

        transport.flush(now, |peer_id| {
            lock_mutex(&self.mailbox).addresses.get(&peer_id).cloned()
        });
        if let Some((nodes, version)) = removal {
            transport.set_removed_nodes(now, &nodes, || version);
        }
        let has_events = transport.has_events() | self.accept_sessions(transport)?;
        let mut mailbox = lock_mutex(&self.mailbox);
        (mailbox.events).extend(std::iter::from_fn(|| transport.poll_event()));
        mailbox.sent_buffers.extend(transport.drain_sent_buffers());
        mailbox.transport_deadline = Some(transport.get_next_timeout());
        Ok(has_events)
    }

    fn update_timer(&self, mailbox: &mut Mailbox) -> io::Result<()> {
        let deadlines = [
            mailbox.core_deadline,
            mailbox.transport_deadline,
            mailbox.session_deadline,
        ];
        let deadline = (deadlines.into_iter().flatten().min()).unwrap_or(Duration::MAX);
        if mailbox.timer_deadline.replace(deadline) == Some(deadline)
            && deadline > mailbox.processed_time
        {
            return Ok(());
        }
        let delay = deadline
            .saturating_sub(self.clock.get_time().monotonic)
            .min(MAX_TIMER_DELAY);
        self.poller.set_timer(delay.div_f64(self.clock.get_rate()))
    }

    pub fn close_sockets(&self) {
        *lock_mutex(&self.transport) = None;
        if let Some(sessions) = &self.sessions {
            *lock_mutex(sessions) = None;
        }
    }

    /// Returns why a remote host has no session with some storage nodes.
    pub fn list_dial_failures(&self) -> Vec<DialFailure> {
        let guard = self.sessions.as_ref().map(lock_mutex);
        let dialer = (guard.as_ref()).and_then(|guard| guard.as_ref()?.dialer.as_ref());
        dialer.map_or_else(Vec::new, |dialer| {
            dialer.failures.values().cloned().collect()
        })
    }

    /// Sets the credentials of future connections.
    pub fn set_credentials(&self, credentials: Credentials) {
        if let Some(transport) = &mut *lock_mutex(&self.transport) {
            transport.credentials = credentials;
        }
    }

    /// Returns the network counters; the other fields are zero.
    pub fn get_metrics(&self) -> IoMetrics {
        let mut metrics = (lock_mutex(&self.transport).as_ref())
            .map(Transport::get_metrics)
            .unwrap_or_default();
        if let Some(sessions) = &self.sessions
            && let Some(table) = &*lock_mutex(sessions)
        {
            table.add_metrics(&mut metrics);
        }
        metrics
    }
}

fn deliver_peer_event(core: &mut NodeCore, now: Now, event: TransportEvent) {
    match event {
        TransportEvent::Packet(peer_id, packet) => {
            if let Err(error) = core.handle_packet(now, peer_id, packet) {
                tracing::warn!(peer = peer_id.0, %error, "discarded a malformed packet");
            }
        }
        TransportEvent::Activity(peer_id) => core.handle_peer_activity(now, peer_id),
        TransportEvent::Removal(version) => core.handle_removal_notice(version),
        TransportEvent::Succession => core.merge_freeze(now, Freeze::SUPERSEDED),
        TransportEvent::Disconnected(peer_id) => core.handle_peer_disconnected(now, peer_id),
        TransportEvent::Session(..) => unreachable!("it concerns no peer"),
    }
}
