//! Reads the states of idle accounts, which a remote host leaves on the storage nodes.
//!
//! Invariant: a read needs neither the host's lock nor its sessions, because a write may find that it lacks a
//! state while it holds that lock. See `journal/host-accounts.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use zinc_flux_ledger::{AccountId, AccountState, RegionId, StateSource};
use zinc_flux_replication::{NodeId, Outbox};

use crate::message::host::{
    Hello, HostMessage, StorageMessage, decode_session_packet, push_session_message,
};
use crate::message::{
    MAX_BATCH_READ_COUNT, Read, ReadResult, RegionRequest, RegionResponse, Request, RequestId,
    Response,
};

/// Answers the [`StateQuery`]s of a host, on connections of its own. Any thread may call it.
pub trait StateReader: Send + Sync {
    /// Blocks until it has the committed state of each account of `query`, or until it gives up.
    fn read_states(&self, query: StateQuery) -> Result<Vec<AccountState>, String>;
}

/// How a reader reaches storage.
pub(super) struct ReaderRoute {
    pub hello: Hello,
    /// Each storage node with its address. The region's leader is the first.
    pub nodes: Vec<(NodeId, String)>,
}

/// The [`StateSource`] of one followed state, and of the lease that starts from it.
pub(super) struct RegionSource {
    region: RegionId,
    reader: Arc<dyn StateReader>,
    /// `None` until the grant. Before it, the committed states may be ahead of the followed ones.
    route: Mutex<Option<Arc<ReaderRoute>>>,
    /// Whether the lease has ended or a read has failed, so that no read is retried.
    has_ended: AtomicBool,
}

impl RegionSource {
    pub fn new(region: RegionId, reader: Arc<dyn StateReader>) -> Self {
        Self {
            region,
            reader,
            route: Mutex::new(None),
            has_ended: AtomicBool::new(false),
        }
    }

    pub fn set_route(&self, route: ReaderRoute) {
        *self.route.lock().unwrap_or_else(PoisonError::into_inner) = Some(route.into());
    }

    pub fn end_retries(&self) {
        self.has_ended.store(true, Ordering::Relaxed);
    }
}

impl StateSource for RegionSource {
    fn read_states(&self, accounts: &[AccountId]) -> Result<Vec<AccountState>, String> {
        let route = (self.route.lock().unwrap_or_else(PoisonError::into_inner)).clone();
        let result = self.reader.read_states(StateQuery {
            region: self.region,
            accounts,
            route: route.ok_or("the host does not hold the region yet")?,
            has_ended: &self.has_ended,
            states: Vec::new(),
        });
        result.inspect_err(|_| self.end_retries())
    }
}

/// The host's side of one read of accounts' states, without I/O.
///
/// Send [`encode_hello`](Self::encode_hello) on a new connection, or [`encode_request`](Self::encode_request)
/// on one that has completed a query. After an error, continue on a new connection.
pub struct StateQuery<'a> {
    /// The region that holds the accounts.
    pub region: RegionId,
    /// The accounts whose states are read.
    pub accounts: &'a [AccountId],
    route: Arc<ReaderRoute>,
    has_ended: &'a AtomicBool,
    /// The states of the leading accounts.
    states: Vec<AccountState>,
}

fn encode_packet(message: &HostMessage) -> Vec<u8> {
    let mut outbox = Outbox::default();
    push_session_message(&mut outbox, NodeId(0), message);
    outbox.pop().expect("a message was pushed").1
}

impl StateQuery<'_> {
    /// Returns the storage nodes with their addresses, in the order in which to try them. Any can answer.
    pub fn list_nodes(&self) -> Vec<(NodeId, String)> {
        self.route.nodes.clone()
    }

    /// Returns whether the result is still worth another attempt.
    pub fn permits_retry(&self) -> bool {
        !self.has_ended.load(Ordering::Relaxed)
    }

    /// Returns the first packet of a connection.
    pub fn encode_hello(&self) -> Vec<u8> {
        encode_packet(&HostMessage::Hello(self.route.hello.clone().into()))
    }

    /// Returns the packet that requests the next missing states.
    pub fn encode_request(&self) -> Vec<u8> {
        let accounts = self.accounts[self.states.len()..].iter().copied();
        let reads = accounts.take(MAX_BATCH_READ_COUNT).map(Read::Account);
        let request = Request::Region(self.region, RegionRequest::ReadBatch(reads.collect()));
        encode_packet(&HostMessage::Request(RequestId(1), request))
    }

    /// Takes the next `packet` of the connection, and returns the packets to send on it.
    pub fn handle_packet(&mut self, packet: &[u8]) -> Result<Vec<Vec<u8>>, String> {
        let mut packets = Vec::new();
        for message in decode_session_packet(packet).map_err(|error| error.to_string())? {
            match message {
                StorageMessage::Welcome { .. } => packets.push(self.encode_request()),
                StorageMessage::Ping => packets.push(encode_packet(&HostMessage::Pong)),
                StorageMessage::Refused { cause, .. } => return Err(cause),
                StorageMessage::Response(_, result) => {
                    self.add_states(result.map_err(|error| error.to_string())?)?;
                    packets.extend((!self.is_complete()).then(|| self.encode_request()));
                }
                _ => return Err("a storage node has sent a host's message to a reader".to_owned()),
            }
        }
        Ok(packets)
    }

    /// A busy leader answers only the leading reads of a batch.
    fn add_states(&mut self, response: Response) -> Result<(), String> {
        let Response::Region(RegionResponse::Reads(results)) = response else {
            return Err("the response to a batch of reads has another type".to_owned());
        };
        let states = results.into_iter().map(|result| match result {
            ReadResult::Account(account) => account.state,
            _ => AccountState::default(),
        });
        let missing_count = self.accounts.len() - self.states.len();
        self.states.extend(states.take(missing_count));
        Ok(())
    }

    /// Returns whether every state has arrived.
    pub fn is_complete(&self) -> bool {
        self.states.len() == self.accounts.len()
    }

    /// Returns the states that have arrived.
    pub fn into_states(self) -> Vec<AccountState> {
        self.states
    }
}
