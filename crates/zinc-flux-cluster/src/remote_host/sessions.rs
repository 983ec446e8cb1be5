//! A host's sessions, one with every storage node.
//!
//! Invariant: a message is sent in at most one session. Whatever a closed session has queued is dropped.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zinc_flux_replication::{NodeId, Outbox};

use crate::backoff::compute_backoff;
use crate::message::host::{HostMessage, push_session_message};

/// The first redial is immediate, because a storage leader waits only briefly for a holder to return.
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(150);
/// A session that has lasted this long resets the backoff.
const STABLE_SESSION_DURATION: Duration = Duration::from_secs(1);
/// A storage node pings an idle session several times within this.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SessionState {
    Closed {
        dial_time: Duration,
    },
    /// `Hello` is sent, and `Welcome` has not arrived.
    Greeting,
    Open {
        start_time: Duration,
    },
}

struct Session {
    address: String,
    state: SessionState,
    /// The consecutive sessions that have failed early.
    failure_count: u32,
    /// When the latest packet arrived, or the session was dialed.
    receive_time: Duration,
    outbox: Outbox,
}

impl Session {
    fn get_deadline(&self) -> Duration {
        match self.state {
            SessionState::Closed { dial_time } => dial_time,
            _ => self.receive_time + SILENCE_TIMEOUT,
        }
    }
}

#[derive(Default)]
pub(super) struct StorageSessions {
    sessions: BTreeMap<NodeId, Session>,
    /// The connections that the driver must close.
    closed_sessions: VecDeque<NodeId>,
}

impl StorageSessions {
    /// Adds a storage node, or changes the address of its next session.
    pub fn set_address(&mut self, node: NodeId, address: &str) {
        let session = self.sessions.entry(node).or_insert_with(|| Session {
            address: String::new(),
            state: SessionState::Closed {
                dial_time: Duration::ZERO,
            },
            failure_count: 0,
            receive_time: Duration::ZERO,
            outbox: Outbox::default(),
        });
        address.clone_into(&mut session.address);
    }

    /// Returns each storage node with its address, beginning with `first_node`.
    pub fn list_addresses(&self, first_node: NodeId) -> Vec<(NodeId, String)> {
        let sessions = self.sessions.iter();
        let mut nodes =
            Vec::from_iter(sessions.map(|(&node, session)| (node, session.address.clone())));
        nodes.sort_by_key(|&(node, _)| (node != first_node, !self.is_open(node)));
        nodes
    }

    pub fn get_address(&self, node: NodeId) -> Option<&str> {
        Some(&self.sessions.get(&node)?.address)
    }

    /// Forgets `node`, whose session must be closed.
    pub fn remove_node(&mut self, node: NodeId) {
        self.sessions.remove(&node);
    }

    /// Opens a session with each node for which that is due.
    pub fn dial_nodes(&mut self, now: Duration, build_hello: impl Fn() -> HostMessage) {
        for (&node, session) in &mut self.sessions {
            if matches!(session.state, SessionState::Closed { dial_time } if dial_time <= now) {
                (session.state, session.receive_time) = (SessionState::Greeting, now);
                push_session_message(&mut session.outbox, node, &build_hello());
            }
        }
    }

    /// Records that data has arrived from `node`. Returns whether it has a session that is not closed.
    pub fn record_activity(&mut self, now: Duration, node: NodeId) -> bool {
        let session = self.sessions.get_mut(&node);
        (session.filter(|session| !matches!(session.state, SessionState::Closed { .. })))
            .map(|session| session.receive_time = now)
            .is_some()
    }

    pub fn accept_session(&mut self, now: Duration, node: NodeId) {
        if let Some(session) = self.sessions.get_mut(&node) {
            session.state = SessionState::Open { start_time: now };
        }
    }

    /// Ends the session with `node`, and schedules the next. Returns whether there was one.
    pub fn end_session(&mut self, now: Duration, node: NodeId) -> bool {
        let Some(session) = self.sessions.get_mut(&node) else {
            return false;
        };
        session.failure_count = match session.state {
            SessionState::Closed { .. } => return false,
            SessionState::Open { start_time } if now >= start_time + STABLE_SESSION_DURATION => 0,
            _ => session.failure_count.saturating_add(1),
        };
        let delay = (session.failure_count.checked_sub(1))
            .map(|count| compute_backoff(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY, count));
        let dial_time = now + delay.unwrap_or_default();
        (session.state, session.outbox) = (SessionState::Closed { dial_time }, Outbox::default());
        true
    }

    /// Makes the driver close the connection with `node`.
    pub fn close_connection(&mut self, node: NodeId) {
        self.closed_sessions.push_back(node);
    }

    pub fn poll_closed_session(&mut self) -> Option<NodeId> {
        self.closed_sessions.pop_front()
    }

    /// Returns a node whose session has exceeded `SILENCE_TIMEOUT`.
    pub fn find_silent_node(&self, now: Duration) -> Option<NodeId> {
        let mut sessions = self.sessions.iter();
        let (&node, _) = sessions.find(|(_, session)| {
            !matches!(session.state, SessionState::Closed { .. }) && session.get_deadline() <= now
        })?;
        Some(node)
    }

    /// Returns when the latest packet of the open session with `node` arrived.
    pub fn get_receive_time(&self, node: NodeId) -> Option<Duration> {
        let session = self.sessions.get(&node)?;
        matches!(session.state, SessionState::Open { .. }).then_some(session.receive_time)
    }

    pub fn is_open(&self, node: NodeId) -> bool {
        self.get_receive_time(node).is_some()
    }

    /// Returns the node that was heard last among those with an open session, other than `excluded_node`.
    pub fn find_responsive_node(&self, excluded_node: Option<NodeId>) -> Option<NodeId> {
        let nodes = self.sessions.keys().copied();
        (nodes.filter(|&node| self.is_open(node) && Some(node) != excluded_node))
            .max_by_key(|&node| self.get_receive_time(node))
    }

    /// Queues `message`, if the session with `node` is open.
    pub fn send_message(&mut self, node: NodeId, message: &HostMessage) {
        if let Some(session) = self.sessions.get_mut(&node)
            && matches!(session.state, SessionState::Open { .. })
        {
            push_session_message(&mut session.outbox, node, message);
        }
    }

    /// Queues `message` in every open session.
    pub fn broadcast_message(&mut self, message: &HostMessage) {
        for (&node, session) in &mut self.sessions {
            if matches!(session.state, SessionState::Open { .. }) {
                push_session_message(&mut session.outbox, node, message);
            }
        }
    }

    pub fn poll_transmit(&mut self) -> Option<(NodeId, Vec<u8>)> {
        (self.sessions.values_mut()).find_map(|session| session.outbox.pop())
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.sessions.values().map(Session::get_deadline).min()
    }
}
