//! The sessions of remote hosts with this storage node, and the regions that they offer to run.
//!
//! Invariant: only a session whose token is valid has offers or receives anything but `Refused`, and each
//! host has at most one such session.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use sha2::{Digest, Sha256};
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{LogId, NodeId, Outbox};

use crate::message::host::{RegionOffer, StorageMessage, push_session_message};
use crate::message::{HostDescriptor, HostId};

/// Returns the hash that nodes store in place of a token's `secret`.
pub fn hash_secret(secret: &str) -> [u8; 32] {
    Sha256::digest(secret).into()
}

/// One connection of a remote host to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u32);

/// What a driver must do on the connection of a session.
#[derive(Debug)]
pub enum SessionOutput {
    /// Send this packet after the earlier ones. If that is impossible, close the session.
    Packet(Vec<u8>),
    /// Close the connection once the earlier packets are written. The node has forgotten the session.
    Close,
}

/// A session whose `Hello` was accepted.
pub(crate) struct HostSession {
    pub descriptor: HostDescriptor,
    pub token_hash: [u8; 32],
    pub max_format_version: u8,
    /// The version of the view that the host has been sent.
    pub view_version: LogId,
    /// When the latest packet, or part of one, arrived.
    pub receive_time: Duration,
    offered_regions: BTreeSet<RegionId>,
}

impl HostSession {
    pub fn new(
        descriptor: HostDescriptor,
        token_hash: [u8; 32],
        max_format_version: u8,
        view_version: LogId,
        receive_time: Duration,
    ) -> Self {
        Self {
            descriptor,
            token_hash,
            max_format_version,
            view_version,
            receive_time,
            offered_regions: BTreeSet::new(),
        }
    }
}

#[derive(Default)]
pub(crate) struct HostSessions {
    last_id: u32,
    /// The sessions before their `Welcome`, with the time of their opening.
    unauthenticated: BTreeMap<SessionId, Duration>,
    sessions: BTreeMap<SessionId, HostSession>,
    host_sessions: BTreeMap<HostId, SessionId>,
    offers: BTreeMap<(RegionId, SessionId), RegionOffer>,
    /// The regions whose offers have changed since `take_changed_regions`.
    changed_regions: BTreeSet<RegionId>,
    outbox: Outbox,
    closed_sessions: VecDeque<SessionId>,
}

impl HostSessions {
    pub fn open_session(&mut self, now: Duration) -> SessionId {
        loop {
            self.last_id = self.last_id.wrapping_add(1);
            let id = SessionId(self.last_id);
            if !self.is_open(id) {
                self.unauthenticated.insert(id, now);
                return id;
            }
        }
    }

    pub fn is_open(&self, id: SessionId) -> bool {
        self.sessions.contains_key(&id) || self.unauthenticated.contains_key(&id)
    }

    /// Authenticates the session `id`, which replaces any earlier one of its host.
    pub fn accept_session(&mut self, id: SessionId, session: HostSession) {
        if let Some(previous_id) = self.find_session(session.descriptor.id) {
            self.refuse_session(previous_id, "the host has opened another session", false);
        }
        self.unauthenticated.remove(&id);
        self.host_sessions.insert(session.descriptor.id, id);
        self.sessions.insert(id, session);
    }

    /// Tells the host why the session `id` ends, and makes the driver close it.
    pub fn refuse_session(&mut self, id: SessionId, cause: impl Into<String>, is_permanent: bool) {
        if self.is_open(id) {
            let cause = cause.into();
            tracing::info!(session = id.0, cause, "closing the session of a host");
            let message = StorageMessage::Refused {
                cause,
                is_permanent,
            };
            push_session_message(&mut self.outbox, NodeId(id.0), &message);
            self.remove_session(id);
            self.closed_sessions.push_back(id);
        }
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.unauthenticated.remove(&id);
        if let Some(session) = self.sessions.remove(&id) {
            self.host_sessions.remove(&session.descriptor.id);
            for region in session.offered_regions {
                self.offers.remove(&(region, id));
                self.changed_regions.insert(region);
            }
        }
    }

    pub fn get_session(&self, id: SessionId) -> Option<&HostSession> {
        self.sessions.get(&id)
    }

    pub fn get_session_mut(&mut self, id: SessionId) -> Option<&mut HostSession> {
        self.sessions.get_mut(&id)
    }

    pub fn find_session(&self, host: HostId) -> Option<SessionId> {
        self.host_sessions.get(&host).copied()
    }

    pub fn iter_sessions(&self) -> impl Iterator<Item = (SessionId, &HostSession)> {
        self.sessions.iter().map(|(&id, session)| (id, session))
    }

    /// Returns the sessions that have not been welcomed, with the time of their opening.
    pub fn iter_unauthenticated(&self) -> impl Iterator<Item = (SessionId, Duration)> {
        self.unauthenticated.iter().map(|(&id, &time)| (id, time))
    }

    pub fn set_offer(&mut self, id: SessionId, region: RegionId, offer: Option<RegionOffer>) {
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        if let Some(offer) = offer {
            session.offered_regions.insert(region);
            self.offers.insert((region, id), offer);
        } else {
            session.offered_regions.remove(&region);
            self.offers.remove(&(region, id));
        }
        self.changed_regions.insert(region);
    }

    pub fn iter_offers(&self, region: RegionId) -> impl Iterator<Item = (SessionId, RegionOffer)> {
        let keys = (region, SessionId(0))..=(region, SessionId(u32::MAX));
        (self.offers.range(keys)).map(|(&(_, id), &offer)| (id, offer))
    }

    pub fn take_changed_regions(&mut self) -> BTreeSet<RegionId> {
        std::mem::take(&mut self.changed_regions)
    }

    /// Queues `message`, unless the session `id` has ended.
    pub fn send_message(&mut self, id: SessionId, message: &StorageMessage) {
        if self.sessions.contains_key(&id) {
            push_session_message(&mut self.outbox, NodeId(id.0), message);
        }
    }

    pub fn poll_output(&mut self) -> Option<(SessionId, SessionOutput)> {
        match self.outbox.pop() {
            Some((NodeId(id), packet)) => Some((SessionId(id), SessionOutput::Packet(packet))),
            None => Some((self.closed_sessions.pop_front()?, SessionOutput::Close)),
        }
    }
}
