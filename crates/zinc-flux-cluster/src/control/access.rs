//! Spreads token revocations and node removals to nodes that cannot reach the directory.
//!
//! Such a node compares its view with each peer that it hears from, and fetches a newer one.
//! Invariant: stored tokens count as current only while the directory, or a peer without newer
//! ones, has answered recently. Commands thus continue without the directory, but a node that
//! starts on an old disk, or that no peer reaches, forwards nothing for a revoked token. An answer
//! counts from the time of its question, because it may have waited for a paused node.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zinc_flux_replication::{LogId, NodeId};

use crate::context::{Channel, Context};
use crate::message::ClusterView;
use crate::message::peer::PeerRequest;

/// Peers are probed once the directory has been silent for longer than a report interval.
const DIRECTORY_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The minimum time between two probes of one peer, and between two fetches of a view.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// One more than this node and the directory's replicas, so that a sample includes another member.
const RANDOM_PROBE_COUNT: usize = 5;
/// How long a node that has heard of newer tokens or members still acts on its own.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long one confirmation of the stored tokens lasts.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether a node may act for its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessStatus {
    /// The directory or a peer has recently confirmed the node's tokens.
    Confirmed,
    /// The node may have missed a revocation.
    Unconfirmed,
    /// An operator has removed the node, so its peers refuse it.
    Removed,
}

/// A message on [`Channel::Access`].
#[derive(Serialize, Deserialize)]
struct AccessProbe {
    /// The sender's [`ClusterView::get_access_version`].
    version: LogId,
    kind: ProbeKind,
}

/// Each variant has the monotonic time at which the request was sent, by the requester's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum ProbeKind {
    Request(Duration),
    Reply(Duration),
}

#[derive(Default)]
pub(super) struct AccessMonitor {
    probe_start_time: Duration,
    /// The end of the latest confirmation that came from the directory itself.
    directory_deadline: Duration,
    next_probe_times: FxHashMap<NodeId, Duration>,
    next_fetch_time: Duration,
    confirmation_deadline: Duration,
    confirming_peer: Option<NodeId>,
    /// The greatest access version that a peer has had since the directory's last answer.
    peer_version: LogId,
    /// When the view first lacked `peer_version`, plus the time that fetching it may take.
    fetch_deadline: Duration,
    /// The access version of the latest peer that refused this node as removed.
    removal_version: LogId,
}

impl super::Control {
    pub(crate) fn is_directory_silent(&self, now: Duration) -> bool {
        now >= self.agent.access.directory_deadline
    }
}

impl AccessMonitor {
    pub fn get_status(&self, view: &ClusterView, now: Duration) -> AccessStatus {
        if self.removal_version > view.version {
            AccessStatus::Removed
        } else if self.peer_version > view.version && now >= self.fetch_deadline {
            AccessStatus::Unconfirmed
        } else if now < self.confirmation_deadline || view.members.len() == 1 {
            AccessStatus::Confirmed
        } else {
            AccessStatus::Unconfirmed
        }
    }

    pub fn handle_removal_notice(&mut self, version: LogId) {
        self.removal_version = version.max(self.removal_version);
    }

    pub fn handle_directory_response(&mut self, now: Duration, request_time: Duration) {
        self.probe_start_time = now + DIRECTORY_SILENCE_TIMEOUT;
        self.directory_deadline = now + CONFIRMATION_TIMEOUT;
        self.confirmation_deadline = self
            .confirmation_deadline
            .max(request_time + CONFIRMATION_TIMEOUT);
        self.peer_version = LogId::default();
        self.next_probe_times.clear();
    }

    /// Probes `peer` unless the directory answers or `peer` was probed recently.
    #[inline]
    pub fn probe_peer(&mut self, context: &mut Context, view: &ClusterView, peer: NodeId) {
        let now = context.now.monotonic;
        if now < self.probe_start_time || view.world.is_none() || peer == context.config.node_id {
            return;
        }
        let probe_time = self.next_probe_times.entry(peer).or_default();
        if now >= *probe_time {
            *probe_time = now + PROBE_INTERVAL;
            send_probe(context, view, peer, ProbeKind::Request(now));
        }
    }

    /// Finds a peer for a node that holds no replica, and therefore hears from none.
    pub fn handle_report_timeout(&mut self, context: &mut Context, view: &ClusterView) {
        let is_peer_silent =
            context.now.monotonic + CONFIRMATION_TIMEOUT / 2 >= self.confirmation_deadline;
        if is_peer_silent || self.confirming_peer.is_none() {
            let members = view.iter_members().map(|(node, _)| node);
            for peer in context.random.choose_multiple(members, RANDOM_PROBE_COUNT) {
                self.probe_peer(context, view, peer);
            }
        }
        if let Some(peer) = self.confirming_peer {
            self.probe_peer(context, view, peer);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        view: &ClusterView,
        peer: NodeId,
        payload: &[u8],
    ) -> postcard::Result<()> {
        let probe: AccessProbe = postcard::from_bytes(payload)?;
        // A node without a view has no tokens to confirm, and gets its view from the directory.
        if view.world.is_none() {
            return Ok(());
        }
        let now = context.now.monotonic;
        if probe.version > view.version {
            if self.peer_version <= view.version {
                self.fetch_deadline = now + FETCH_TIMEOUT;
            }
            self.peer_version = self.peer_version.max(probe.version);
            if now >= self.next_fetch_time {
                self.next_fetch_time = now + PROBE_INTERVAL;
                context.send_notification(peer, PeerRequest::FetchView(view.version));
            }
        } else if let ProbeKind::Reply(request_time) = probe.kind
            // A later time is that of an earlier process.
            && request_time <= now
        {
            self.confirmation_deadline = self
                .confirmation_deadline
                .max(request_time + CONFIRMATION_TIMEOUT);
            self.confirming_peer = Some(peer);
        }
        if let ProbeKind::Request(request_time) = probe.kind {
            send_probe(context, view, peer, ProbeKind::Reply(request_time));
        }
        Ok(())
    }
}

fn send_probe(context: &mut Context, view: &ClusterView, peer: NodeId, kind: ProbeKind) {
    let version = view.get_access_version();
    context.send_message(peer, Channel::Access, &AccessProbe { version, kind });
}
