//! The blocking connections on which a remote host reads the states of idle accounts.
//!
//! Invariant: a connection belongs to one thread at a time, and is reused only after a complete query.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use rustls::ClientConfig;
use zinc_flux_cluster::{StateQuery, StateReader};
use zinc_flux_ledger::AccountState;
use zinc_flux_replication::NodeId;

use super::{Dialer, SessionCommand, SessionEvent, SessionTable, build_session_token};

/// The timeout of the first attempt on each node. It doubles with each round over all nodes.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(250);
/// A host that cannot reach storage for this long has lost its leases.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const ROUND_DELAY: Duration = Duration::from_millis(20);
/// A storage node closes a connection that leaves its ping unanswered for longer.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(2);
const MAX_IDLE_CONNECTION_COUNT: usize = 64;

/// One session with a storage node.
struct ReaderConnection {
    node: NodeId,
    poll: Poll,
    table: SessionTable,
    /// The origin of the table's clock.
    start_time: Instant,
    use_time: Instant,
}

impl ReaderConnection {
    fn open(tls_config: Arc<ClientConfig>, node: NodeId, address: String) -> io::Result<Self> {
        let (poll, now) = (Poll::new()?, Instant::now());
        let table = SessionTable::new(poll.registry(), Some(Dialer::new(tls_config)), 0, None)?;
        let mut connection = Self {
            node,
            poll,
            table,
            start_time: now,
            use_time: now,
        };
        connection.apply_command(SessionCommand::Dial(node, address));
        Ok(connection)
    }

    fn apply_command(&mut self, command: SessionCommand) {
        (self.table).apply_command(self.start_time.elapsed(), build_session_token(0), command);
    }

    /// Sends `packet`, and exchanges the later ones until `query` is complete.
    fn complete_query(
        &mut self,
        query: &mut StateQuery,
        packet: Vec<u8>,
        timeout: Duration,
    ) -> Result<(), String> {
        let (deadline, mut events) = (
            self.start_time.elapsed() + timeout,
            Events::with_capacity(1),
        );
        let mut packets = vec![packet];
        loop {
            for packet in packets.drain(..) {
                self.apply_command(SessionCommand::Send(packet));
            }
            let now = self.start_time.elapsed();
            self.table.flush(now);
            self.table.sent_buffers.clear();
            if query.is_complete() {
                self.use_time = Instant::now();
                return Ok(());
            } else if now >= deadline {
                return Err(format!("no answer within {timeout:?}"));
            } else if self.table.events.is_empty() {
                let wake_time =
                    (self.table.get_next_timeout()).map_or(deadline, |time| time.min(deadline));
                match self
                    .poll
                    .poll(&mut events, Some(wake_time.saturating_sub(now)))
                {
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                    result => result.map_err(|error| error.to_string())?,
                }
                for event in &events {
                    (self.table).handle_socket_event(self.start_time.elapsed(), event.into());
                }
            }
            for (_, event) in self.table.events.drain(..) {
                match event {
                    SessionEvent::Packet(packet) => packets.extend(query.handle_packet(&packet)?),
                    SessionEvent::Closed => return Err("the connection has closed".to_owned()),
                    SessionEvent::Accepted | SessionEvent::Activity => {}
                }
            }
        }
    }
}

/// The [`StateReader`] of a process. It opens a connection for each concurrent read.
pub(crate) struct SessionStateReader {
    tls_config: Arc<ClientConfig>,
    /// In the order of their latest use.
    idle_connections: Mutex<Vec<ReaderConnection>>,
}

impl SessionStateReader {
    pub fn new(tls_config: Arc<ClientConfig>) -> Self {
        Self {
            tls_config,
            idle_connections: Mutex::default(),
        }
    }

    fn take_connection(&self, node: NodeId) -> Option<ReaderConnection> {
        let mut connections =
            (self.idle_connections.lock()).unwrap_or_else(PoisonError::into_inner);
        connections.retain(|connection| connection.use_time.elapsed() < MAX_IDLE_DURATION);
        let index = connections
            .iter()
            .rposition(|connection| connection.node == node)?;
        Some(connections.remove(index))
    }

    fn query_node(
        &self,
        query: &mut StateQuery,
        (node, address): (NodeId, String),
        timeout: Duration,
    ) -> Result<(), String> {
        let (mut connection, packet) = match self.take_connection(node) {
            Some(connection) => (connection, query.encode_request()),
            None => {
                let result = ReaderConnection::open(self.tls_config.clone(), node, address);
                (
                    result.map_err(|error| error.to_string())?,
                    query.encode_hello(),
                )
            }
        };
        connection.complete_query(query, packet, timeout)?;
        let mut connections =
            (self.idle_connections.lock()).unwrap_or_else(PoisonError::into_inner);
        if connections.len() == MAX_IDLE_CONNECTION_COUNT {
            connections.remove(0);
        }
        connections.push(connection);
        Ok(())
    }
}

impl StateReader for SessionStateReader {
    fn read_states(&self, mut query: StateQuery) -> Result<Vec<AccountState>, String> {
        let (deadline, mut timeout) = (Instant::now() + READ_TIMEOUT, FIRST_ATTEMPT_TIMEOUT);
        loop {
            for target @ (node, _) in query.list_nodes() {
                let remaining_time = deadline.saturating_duration_since(Instant::now());
                match self.query_node(&mut query, target, timeout.min(remaining_time)) {
                    Ok(()) => return Ok(query.into_states()),
                    Err(cause) if Instant::now() >= deadline || !query.permits_retry() => {
                        return Err(format!("storage node {node}: {cause}"));
                    }
                    Err(cause) => {
                        tracing::debug!(node = node.0, cause, "cannot read accounts' states")
                    }
                }
            }
            timeout = READ_TIMEOUT.min(2 * timeout);
            std::thread::sleep(ROUND_DELAY);
        }
    }
}
