//! Which members of its groups a leader reports as silent.
//!
//! Invariant: a voter is replaced only if its leader reports it. The announcement of a shutdown
//! therefore delays the replacement even if the directory changes its leader meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_replication::NodeId;

use crate::context::Context;
use crate::message::peer::PeerRequest;

/// The silence after which the replicas of a node that announced its shutdown are replaced.
pub(super) const RESTART_TIMEOUT: Duration = Duration::from_secs(10);
/// It is below the directory's timeout by the interval between two reports.
const MIN_SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct PartnerSilence {
    announcement_times: BTreeMap<NodeId, Duration>,
}

impl PartnerSilence {
    /// Tells the members of this node's groups that it is shutting down.
    pub fn announce_shutdown(context: &mut Context) {
        for node in Vec::from_iter(context.replication.iter_partners()) {
            context.send_notification(node, PeerRequest::AnnounceShutdown);
        }
    }

    pub fn record_announcement(&mut self, now: Duration, node: NodeId) {
        self.announcement_times.insert(node, now);
    }

    pub fn list_silent_nodes(
        &mut self,
        context: &Context,
        partners: BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let now = context.now.monotonic;
        (self.announcement_times).retain(|_, time| now + MIN_SILENCE < *time + RESTART_TIMEOUT);
        (partners.into_iter())
            .filter(|&node| {
                node != context.config.node_id
                    && context.replication.get_peer_silence(now, node) >= MIN_SILENCE
                    && !self.announcement_times.contains_key(&node)
            })
            .collect()
    }
}
