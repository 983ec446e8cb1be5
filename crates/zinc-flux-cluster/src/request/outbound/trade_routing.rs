//! Keeps searches and deliveries from multiplying their traffic while many nodes are down or congested.
//!
//! A busy leader sends them to every node, so whatever it does per silent peer, it does hundreds of
//! times at once. Invariant: this affects only the first target of a request and the search for detours.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::NodeId;

use crate::message::{AnyRegionRequest, AnyRequest, RegionPeerRequest};
use crate::rate_limiter::{RateLimit, RateLimiter};

/// How long a node that has lost a request to another leader is avoided, unless it answers.
const SILENCE_LIFETIME: Duration = Duration::from_secs(60);
/// A search for a detour to a node that is down takes about 70 packets.
const PATH_CHECK_LIMIT: RateLimit = RateLimit {
    interval: Duration::from_millis(200),
    max_lead: Duration::from_secs(4),
};

/// Returns whether `request` is a search's request to a region, or a delivery.
pub(super) fn is_region_trade(request: &AnyRequest) -> bool {
    use RegionPeerRequest::{Deliver, TraceAccount, TraceAccounts};
    matches!(
        request,
        AnyRequest::Region(
            _,
            AnyRegionRequest::Peer(Deliver(_) | TraceAccount(_) | TraceAccounts(_))
        )
    )
}

#[derive(Default)]
pub(super) struct TradeRouting {
    /// The time until which each node is avoided.
    silent_nodes: FxHashMap<NodeId, Duration>,
    path_checks: RateLimiter,
}

impl TradeRouting {
    pub fn record_silence(&mut self, now: Duration, node: NodeId) {
        self.silent_nodes.insert(node, now + SILENCE_LIFETIME);
    }

    pub fn record_response(&mut self, node: NodeId) {
        self.silent_nodes.remove(&node);
    }

    pub fn is_silent(&self, now: Duration, node: NodeId) -> bool {
        self.silent_nodes.get(&node).is_some_and(|&time| now < time)
    }

    /// Returns whether an overdue request may start or prolong searches for detours.
    pub fn admit_path_check(&mut self, now: Duration) -> bool {
        self.path_checks.admit_event(now, PATH_CHECK_LIMIT).is_ok()
    }
}
