//! Direct connections that replace the overlay between two nodes with steady traffic.
//!
//! Invariant: a shortcut counts against the limit of both its nodes, so no popular node collects more.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zinc_flux_replication::NodeId;

use crate::rate_limiter::{RateLimit, RateLimiter};

const REQUEST_LIFETIME: Duration = Duration::from_secs(1);
/// A shortcut lasts for this many windows after its latest renewal.
const LIFETIME_WINDOW_COUNT: u32 = 3;
/// Each new shortcut costs both nodes a TLS handshake.
const NEW_SHORTCUT_LIMIT: RateLimit = RateLimit {
    interval: Duration::from_millis(40),
    max_lead: Duration::from_secs(2),
};

/// The traffic for which a shortcut exists. Each kind has its own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ShortcutKind {
    General,
    /// Searches for accounts and deliveries. A busy leader spreads them thinly over the whole cluster.
    Trade,
}

impl ShortcutKind {
    fn get_window_duration(self) -> Duration {
        match self {
            Self::General => Duration::from_secs(8),
            Self::Trade => Duration::from_secs(28),
        }
    }

    /// Returns the messages to one peer within one window with which a node asks for a shortcut.
    fn get_min_message_count(self, is_renewal: bool) -> u32 {
        match (self, is_renewal) {
            (Self::General, _) => 16,
            (Self::Trade, false) => 4,
            (Self::Trade, true) => 1,
        }
    }
}

struct Lease {
    expiry_time: Duration,
    is_agreed: bool,
}

pub(super) struct Shortcuts {
    kind: ShortcutKind,
    max_count: usize,
    leases: FxHashMap<NodeId, Lease>,
    new_leases: RateLimiter,
    /// By peer, the messages in this window, and the time of the latest.
    traffic: FxHashMap<NodeId, (u32, Duration)>,
    window_end_time: Duration,
}

impl Shortcuts {
    pub fn new(kind: ShortcutKind, max_count: u32) -> Self {
        Self {
            kind,
            max_count: max_count as usize,
            leases: FxHashMap::default(),
            new_leases: RateLimiter::default(),
            traffic: FxHashMap::default(),
            window_end_time: Duration::ZERO,
        }
    }

    pub fn contains(&self, peer: NodeId) -> bool {
        self.leases.get(&peer).is_some_and(|lease| lease.is_agreed)
    }

    pub fn count_leases(&self) -> usize {
        self.leases.len()
    }

    /// Starts the next window if it is due, and ends the expired shortcuts then.
    pub fn advance_window(&mut self, now: Duration) {
        if now >= self.window_end_time {
            self.window_end_time = now + self.kind.get_window_duration();
            self.traffic.clear();
            self.expire_leases(now);
        }
    }

    /// Counts a message to `peer`, unless it shares a packet with the previous one. Returns whether to
    /// ask `peer` for a shortcut.
    pub fn count_message(&mut self, now: Duration, peer: NodeId) -> bool {
        let (message_count, last_time) = self.traffic.entry(peer).or_default();
        if std::mem::replace(last_time, now) == now {
            return false;
        }
        *message_count = message_count.saturating_add(1);
        match self.leases.get(&peer) {
            Some(lease) if lease.is_agreed => {
                *message_count == self.kind.get_min_message_count(true)
            }
            Some(lease) if now < lease.expiry_time => false,
            _ => {
                message_count.is_multiple_of(self.kind.get_min_message_count(false))
                    && self.store_lease(now, peer, false)
            }
        }
    }

    /// Starts or renews the shortcut to `peer`. Returns whether the limits permit it.
    pub fn accept_shortcut(&mut self, now: Duration, peer: NodeId) -> bool {
        self.store_lease(now, peer, true)
    }

    fn admit_lease(&mut self, now: Duration) -> bool {
        if (self.new_leases.admit_event(now, NEW_SHORTCUT_LIMIT)).is_err() {
            return false;
        }
        self.expire_leases(now);
        self.leases.len() < self.max_count
    }

    /// Returns whether the limits permit the lease.
    fn store_lease(&mut self, now: Duration, peer: NodeId, is_agreed: bool) -> bool {
        let is_permitted = (self.leases.get(&peer)).is_some_and(|lease| now < lease.expiry_time)
            || self.admit_lease(now);
        if is_permitted {
            let lifetime = match is_agreed {
                true => self.kind.get_window_duration() * LIFETIME_WINDOW_COUNT,
                false => REQUEST_LIFETIME,
            };
            let expiry_time = now + lifetime;
            self.leases.insert(
                peer,
                Lease {
                    expiry_time,
                    is_agreed,
                },
            );
        }
        is_permitted
    }

    fn expire_leases(&mut self, now: Duration) {
        self.leases.retain(|_, lease| now < lease.expiry_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_shortcuts_are_limited_in_rate_and_count_and_unused_ones_expire() {
        let mut shortcuts = Shortcuts::new(ShortcutKind::Trade, 100);
        let mut count_accepted = |time_s| {
            let now = Duration::from_secs(time_s);
            let peers = (0..1000).map(NodeId);
            (peers.filter(|&peer| shortcuts.accept_shortcut(now, peer))).count()
        };
        assert_eq!(
            [10, 11, 12, 20].map(&mut count_accepted),
            [51, 76, 100, 100]
        );
        shortcuts.advance_window(Duration::from_secs(110));
        assert_eq!(shortcuts.count_leases(), 0);
    }
}
