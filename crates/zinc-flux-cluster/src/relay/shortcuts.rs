//! Direct connections that replace the overlay between two nodes with steady traffic.
//!
//! Invariant: a shortcut counts against the limit of both its nodes, so no popular node collects more.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::NodeId;

/// A node asks for a shortcut, or renews it, with this message to one peer within one window.
const MIN_MESSAGE_COUNT: u32 = 16;
const WINDOW_DURATION: Duration = Duration::from_secs(8);
const REQUEST_LIFETIME: Duration = Duration::from_secs(1);
const SHORTCUT_LIFETIME: Duration = Duration::from_secs(24);

struct Lease {
    expiry_time: Duration,
    is_agreed: bool,
}

#[derive(Default)]
pub(super) struct Shortcuts {
    max_count: usize,
    leases: FxHashMap<NodeId, Lease>,
    /// By peer, the messages in this window, and the time of the latest.
    traffic: FxHashMap<NodeId, (u32, Duration)>,
    window_end_time: Duration,
}

impl Shortcuts {
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count,
            ..Self::default()
        }
    }

    pub fn contains(&self, peer: NodeId) -> bool {
        self.leases.get(&peer).is_some_and(|lease| lease.is_agreed)
    }

    /// Counts a message to `peer`, unless it shares a packet with the previous one. Returns whether to
    /// ask `peer` for a shortcut.
    pub fn count_message(&mut self, now: Duration, peer: NodeId) -> bool {
        if now >= self.window_end_time {
            self.window_end_time = now + WINDOW_DURATION;
            self.traffic.clear();
            self.expire_leases(now);
        }
        let (message_count, last_time) = self.traffic.entry(peer).or_default();
        if std::mem::replace(last_time, now) == now {
            return false;
        }
        *message_count = message_count.saturating_add(1);
        *message_count == MIN_MESSAGE_COUNT && self.reserve_lease(now, peer).is_some()
    }

    /// Starts or renews the shortcut to `peer`. Returns whether the limit permits it.
    pub fn accept_shortcut(&mut self, now: Duration, peer: NodeId) -> bool {
        let agreed_lease = Lease {
            expiry_time: now + SHORTCUT_LIFETIME,
            is_agreed: true,
        };
        (self
            .reserve_lease(now, peer)
            .map(|lease| *lease = agreed_lease))
        .is_some()
    }

    fn reserve_lease(&mut self, now: Duration, peer: NodeId) -> Option<&mut Lease> {
        self.expire_leases(now);
        let requested_lease = Lease {
            expiry_time: now + REQUEST_LIFETIME,
            is_agreed: false,
        };
        (self.leases.len() < self.max_count || self.leases.contains_key(&peer))
            .then(|| self.leases.entry(peer).or_insert(requested_lease))
    }

    fn expire_leases(&mut self, now: Duration) {
        self.leases.retain(|_, lease| now < lease.expiry_time);
    }
}
