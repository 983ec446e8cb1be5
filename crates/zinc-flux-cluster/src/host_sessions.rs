//! The sessions of remote hosts with this storage node, and the regions that they offer to run.
//!
//! Invariant: only a session whose token is valid has offers or receives anything but `Refused`, and each
//! host has at most one such session besides its readers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use sha2::{Digest, Sha256};
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{LogId, NodeId, Outbox};

use crate::message::host::{Hello, OfferRank, RegionOffer, StorageMessage, push_session_message};
use crate::message::{HostDescriptor, HostId};

/// A host is pinged once it has been silent for this long while it owes a tick or an answer.
const MAX_LATENESS: Duration = Duration::from_millis(50);
/// Its session ends if it stays silent for this much longer.
const PING_TIMEOUT: Duration = Duration::from_millis(150);
/// Every host is pinged at this interval, from which it knows that this node is alive.
const PING_INTERVAL: Duration = Duration::from_secs(2);
/// The sessions take this many turns per interval. Pinging all at once would delay commits.
const PING_SLOT_COUNT: u32 = 64;
/// The timeout of that ping.
const IDLE_PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A timer that fires this late shows that this node was stalled, and may not have read an answer yet.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(20);
/// A session ends unless it is welcomed within this time.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the hash that nodes store in place of a token's `secret`.
pub fn hash_secret(secret: &str) -> [u8; 32] {
    Sha256::digest(secret).into()
}

/// Returns the next start after `now` of the slot of the session `id`.
fn find_next_ping_time(now: Duration, id: SessionId) -> Duration {
    let offset = PING_INTERVAL / PING_SLOT_COUNT * (id.0 % PING_SLOT_COUNT);
    let elapsed_ns = (now + PING_INTERVAL - offset).as_nanos() % PING_INTERVAL.as_nanos();
    now + PING_INTERVAL - Duration::from_nanos(elapsed_ns as u64)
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
    pub is_draining: bool,
    /// See [`Hello::is_reader`].
    pub is_reader: bool,
    /// When the latest packet, or part of one, arrived.
    receive_time: Duration,
    ping: Option<Ping>,
    next_ping_time: Duration,
    offered_regions: BTreeSet<RegionId>,
}

/// A `Ping` since which nothing has arrived.
#[derive(Clone, Copy)]
struct Ping {
    deadline: Duration,
    was_extended: bool,
}

impl HostSession {
    pub fn new(hello: Hello, token_hash: [u8; 32], now: Duration) -> Self {
        Self {
            descriptor: hello.descriptor,
            token_hash,
            max_format_version: hello.max_format_version,
            view_version: hello.view_version,
            is_draining: false,
            is_reader: hello.is_reader,
            receive_time: now,
            ping: None,
            next_ping_time: now,
            offered_regions: BTreeSet::new(),
        }
    }

    pub fn record_activity(&mut self, now: Duration) {
        (self.receive_time, self.ping) = (now, None);
    }
}

#[derive(Default)]
pub(crate) struct HostSessions {
    /// Increases whenever a host is accepted, begins or ceases to drain, or leaves.
    pub revision: u64,
    last_id: u32,
    /// The sessions before their `Welcome`, with the time of their opening.
    unauthenticated: BTreeMap<SessionId, Duration>,
    sessions: BTreeMap<SessionId, HostSession>,
    host_sessions: BTreeMap<HostId, SessionId>,
    offers: BTreeMap<(RegionId, SessionId), RegionOffer>,
    /// The regions whose offers have changed since `take_changed_regions`.
    changed_regions: BTreeSet<RegionId>,
    /// Whether a lease has changed that the directory has not been told of.
    pub has_lease_change: bool,
    next_check_time: Duration,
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
    pub fn accept_session(&mut self, id: SessionId, mut session: HostSession) {
        session.next_ping_time = find_next_ping_time(session.receive_time, id);
        self.next_check_time = self.next_check_time.min(session.next_ping_time);
        self.unauthenticated.remove(&id);
        if !session.is_reader {
            if let Some(previous_id) = self.find_session(session.descriptor.id) {
                self.refuse_session(previous_id, "the host has opened another session", false);
            }
            self.host_sessions.insert(session.descriptor.id, id);
            self.revision += 1;
        }
        self.sessions.insert(id, session);
    }

    pub fn set_draining(&mut self, id: SessionId, is_draining: bool) {
        if let Some(session) = self.sessions.get_mut(&id) {
            self.revision +=
                u64::from(std::mem::replace(&mut session.is_draining, is_draining) != is_draining);
        }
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
        if let Some(session) = self
            .sessions
            .remove(&id)
            .filter(|session| !session.is_reader)
        {
            self.host_sessions.remove(&session.descriptor.id);
            self.revision += 1;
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

    /// Iterates over the sessions of hosts, without those of readers.
    pub fn iter_sessions(&self) -> impl Iterator<Item = (SessionId, &HostSession)> {
        (self.iter_all_sessions()).filter(|(_, session)| !session.is_reader)
    }

    pub fn iter_all_sessions(&self) -> impl Iterator<Item = (SessionId, &HostSession)> {
        self.sessions.iter().map(|(&id, session)| (id, session))
    }

    /// Pings the host of session `id` if it has been silent since shortly after `due_time`, and ends the
    /// session if that stays unanswered. Returns when to call this again.
    pub fn expect_message(&mut self, now: Duration, id: SessionId, due_time: Duration) -> Duration {
        let receive_time = self
            .sessions
            .get(&id)
            .map_or(now, |session| session.receive_time);
        let ping_time = due_time.max(receive_time).saturating_add(MAX_LATENESS);
        if now < ping_time {
            return ping_time;
        }
        self.send_ping(id, now + PING_TIMEOUT);
        now + MAX_LATENESS
    }

    fn send_ping(&mut self, id: SessionId, deadline: Duration) {
        let Some(session) = self.sessions.get_mut(&id) else {
            return;
        };
        let ping = session.ping.get_or_insert_with(|| {
            push_session_message(&mut self.outbox, NodeId(id.0), &StorageMessage::Ping);
            Ping {
                deadline,
                was_extended: false,
            }
        });
        ping.deadline = ping.deadline.min(deadline);
        self.next_check_time = self.next_check_time.min(deadline);
    }

    /// Pings idle hosts, and ends the sessions of silent ones.
    pub fn run_timers(&mut self, now: Duration) {
        if self.get_next_timeout().is_none_or(|time| now < time) {
            return;
        }
        self.next_check_time = now + PING_INTERVAL;
        let (mut idle_sessions, mut silent_sessions) = (Vec::new(), Vec::new());
        for (&id, session) in &mut self.sessions {
            if now >= session.next_ping_time {
                session.next_ping_time = find_next_ping_time(now, id);
                idle_sessions.push(id);
            }
            self.next_check_time = self.next_check_time.min(session.next_ping_time);
            let Some(ping) = &mut session.ping else {
                continue;
            };
            if now > ping.deadline + MAX_TIMER_LATENESS && !ping.was_extended {
                (ping.deadline, ping.was_extended) = (now + MAX_LATENESS, true);
            }
            match now < ping.deadline {
                true => self.next_check_time = self.next_check_time.min(ping.deadline),
                false => silent_sessions.push(id),
            }
        }
        let unauthenticated = self.unauthenticated.iter();
        silent_sessions.extend(
            unauthenticated.filter_map(|(&id, &time)| (now >= time + HELLO_TIMEOUT).then_some(id)),
        );
        for id in idle_sessions {
            self.send_ping(id, now + IDLE_PING_TIMEOUT);
        }
        for id in silent_sessions {
            self.refuse_session(id, "the host has not answered in time", false);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let has_sessions = !self.sessions.is_empty() || !self.unauthenticated.is_empty();
        has_sessions.then_some(self.next_check_time)
    }

    pub fn set_offer(&mut self, id: SessionId, region: RegionId, offer: Option<RegionOffer>) {
        let Some(session) = self
            .sessions
            .get_mut(&id)
            .filter(|session| !session.is_reader)
        else {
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

    pub fn iter_all_offers(&self) -> impl Iterator<Item = (RegionId, HostId, OfferRank)> {
        (self.offers.iter())
            .map(|(&(region, id), offer)| (region, self.sessions[&id].descriptor.id, offer.rank))
    }

    pub fn find_offer(&self, host: HostId, region: RegionId) -> Option<RegionOffer> {
        self.offers
            .get(&(region, self.find_session(host)?))
            .copied()
    }

    /// Records that the host of session `id` has been told the end of its lease of `epoch`.
    pub fn clear_held_epoch(&mut self, id: SessionId, region: RegionId, epoch: u64) {
        if let Some(offer) = self.offers.get_mut(&(region, id)) {
            offer.held_epoch.take_if(|held_epoch| *held_epoch == epoch);
        }
    }

    /// Makes the leader of `region` advance, because it has something to send to a host.
    pub fn mark_region_changed(&mut self, region: RegionId) {
        self.changed_regions.insert(region);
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
