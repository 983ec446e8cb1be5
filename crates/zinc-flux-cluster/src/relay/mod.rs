//! Chooses the path of every message other than Raft's, and forwards those of other nodes.
//!
//! A message takes its default path: the direct connection, or in a large cluster the overlay, which
//! bounds each node's connections. If that path stops answering, both ends use a detour through
//! other nodes until it answers again. See `journal/relay.md`.
//!
//! Invariant: a relay keeps no state and repeats nothing. To the protocols above, any path is a
//! network that may lose and reorder messages.

mod envelope;
mod overlay;
mod search;
mod shortcuts;

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zinc_flux_replication::{NodeId, Outbox};

use self::envelope::{Content, Envelope, ProbeSideEffect};
use self::overlay::{Overlay, Path};
use self::search::{Round, Searches};
use self::shortcuts::{ShortcutKind, Shortcuts};
use crate::config::Tuning;
use crate::error::PacketError;

/// The channel of a packet that carries envelopes.
pub(crate) const RELAY_CHANNEL: u8 = 32;

const RANDOM_PATH_COUNT_PER_ROUND: usize = 3;
/// The node that chose a detour probes the default path at this interval while it sends.
const DEFAULT_PATH_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The other node follows the detour for this long after each message on it.
const FOLLOWED_DETOUR_LIFETIME: Duration = Duration::from_secs(2);

/// The default path to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum PathKind {
    /// For the few peers with which a node shares a group or a border.
    Direct,
    Overlay,
}

type PathKey = (NodeId, PathKind);

#[derive(Clone, Copy)]
enum DetourRole {
    Chosen { probe_time: Duration },
    Followed { expiry_time: Duration },
}

/// What has reached its destination.
pub(crate) enum Delivery<'a> {
    Message {
        channel: u8,
        payload: &'a [u8],
    },
    /// A probe from a node that awaits an overdue answer on its default path of this kind.
    OverdueProbe(PathKind),
}

pub(crate) struct Relay {
    node: NodeId,
    overlay: Overlay,
    /// Whether this node has a view that lists it. Until then it knows no relay.
    is_member: bool,
    detours: FxHashMap<PathKey, (Path, DetourRole)>,
    searches: Searches,
    /// By [`ShortcutKind`].
    shortcuts: [Shortcuts; 2],
    random: fastrand::Rng,
    forwarded_message_count: u64,
}

impl Relay {
    pub fn new(node: NodeId, tuning: &Tuning, seed: u64) -> Self {
        Self {
            node,
            overlay: Overlay::new(tuning.max_full_mesh_node_count as usize),
            is_member: false,
            detours: FxHashMap::default(),
            searches: Searches::default(),
            shortcuts: [
                Shortcuts::new(ShortcutKind::General, tuning.max_full_mesh_node_count / 2),
                Shortcuts::new(ShortcutKind::Trade, tuning.max_trade_connection_count),
            ],
            random: fastrand::Rng::with_seed(seed),
            forwarded_message_count: 0,
        }
    }

    /// Both lists are in ascending order, and `members` includes `removed_members`.
    pub fn set_members(&mut self, members: Vec<NodeId>, removed_members: Vec<NodeId>) {
        self.overlay.set_members(members, removed_members);
        self.is_member = self.overlay.contains(self.node);
    }

    pub fn get_forwarded_message_count(&self) -> u64 {
        self.forwarded_message_count
    }

    pub fn count_shortcuts(&self) -> usize {
        self.shortcuts.iter().map(Shortcuts::count_leases).sum()
    }

    fn has_shortcut(&self, peer: NodeId) -> bool {
        (self.shortcuts.iter()).any(|shortcuts| shortcuts.contains(peer))
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.searches.get_next_timeout()
    }

    /// Returns the time to add to a timeout for an answer from `peer`, because the overlay is slow.
    pub fn get_delay_allowance(&self, now: Duration, (peer, kind): PathKey) -> Duration {
        let uses_overlay = self.build_key(peer, kind).1 == PathKind::Overlay;
        self.searches.get_delay_allowance(now) * u32::from(uses_overlay)
    }

    fn build_key(&self, peer: NodeId, kind: PathKind) -> PathKey {
        if self.is_member && self.overlay.is_full_mesh() {
            (peer, PathKind::Direct)
        } else {
            (peer, kind)
        }
    }

    fn find_default_path(&self, (peer, kind): PathKey) -> Path {
        match kind {
            PathKind::Overlay if !self.has_shortcut(peer) => {
                self.overlay.find_path(self.node, peer)
            }
            _ => Path::from_slice(&[self.node, peer]),
        }
    }

    /// Returns the current path for `key`, and whether the peer must be asked to follow it.
    fn select_path(&mut self, outbox: &mut Outbox, now: Duration, key: PathKey) -> (Path, bool) {
        let default_path = self.find_default_path(key);
        match self.detours.get_mut(&key) {
            Some((path, DetourRole::Chosen { probe_time })) => {
                if now >= *probe_time {
                    *probe_time = now + DEFAULT_PATH_PROBE_INTERVAL;
                    send_control(outbox, default_path, key.1, build_probe(now, None));
                }
                return (path.clone(), true);
            }
            Some((path, DetourRole::Followed { expiry_time })) if now < *expiry_time => {
                return (path.clone(), false);
            }
            Some(_) => drop(self.detours.remove(&key)),
            None => {}
        }
        (default_path, !self.is_member && key.1 == PathKind::Overlay)
    }

    /// Counts a search or a delivery that goes to `peer`, and asks for a shortcut if they recur.
    pub fn count_trade_request(
        &mut self,
        outbox: &mut Outbox,
        now: Duration,
        (peer, kind): PathKey,
    ) {
        if peer != self.node {
            self.count_message(outbox, now, self.build_key(peer, kind), ShortcutKind::Trade);
        }
    }

    fn count_message(
        &mut self,
        outbox: &mut Outbox,
        now: Duration,
        key: PathKey,
        kind: ShortcutKind,
    ) {
        if key.1 == PathKind::Overlay
            && self.is_member
            && self.shortcuts[kind as usize].count_message(now, key.0)
        {
            let (path, _) = self.select_path(outbox, now, key);
            // An edge of the overlay needs no shortcut, unless it would count as an idle connection.
            if path.len() > 2 || self.has_shortcut(key.0) || kind == ShortcutKind::Trade {
                send_control(outbox, path, key.1, Content::ShortcutRequest(kind));
            }
        }
    }

    /// Queues a message of `channel` for `peer`. `encode` appends the payload to a packet.
    pub fn send_message(
        &mut self,
        outbox: &mut Outbox,
        now: Duration,
        (peer, kind): PathKey,
        channel: u8,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        let key @ (_, kind) = self.build_key(peer, kind);
        if !self.shortcuts[ShortcutKind::Trade as usize].contains(peer) {
            self.count_message(outbox, now, key, ShortcutKind::General);
        }
        let (path, is_detour) = self.select_path(outbox, now, key);
        if path.len() == 2 && !is_detour {
            return outbox.push(peer, channel, encode);
        }
        let content = Content::Message { channel, is_detour };
        Envelope {
            path,
            kind,
            content,
        }
        .send(outbox, encode);
    }

    /// Records that an answer from `peer` is overdue, and looks for a detour if its path is the cause.
    pub fn check_path(&mut self, outbox: &mut Outbox, now: Duration, (peer, kind): PathKey) {
        let key = self.build_key(peer, kind);
        self.start_search(outbox, now, key, Some(ProbeSideEffect::ReturnPathCheck));
    }

    /// Checks the path of this node's answers to `peer`, unless the peer's probe of `probed_kind`
    /// covers it. The kinds differ while only one of the nodes assumes that they share a group.
    pub fn check_answer_path(
        &mut self,
        outbox: &mut Outbox,
        now: Duration,
        (peer, kind): PathKey,
        probed_kind: PathKind,
    ) {
        let key = self.build_key(peer, kind);
        if key != self.build_key(peer, probed_kind) {
            self.start_search(outbox, now, key, None);
        }
    }

    fn start_search(
        &mut self,
        outbox: &mut Outbox,
        now: Duration,
        key: PathKey,
        side_effect: Option<ProbeSideEffect>,
    ) {
        if self.is_member && key.0 != self.node && self.searches.start_search(now, key) {
            let (path, _) = self.select_path(outbox, now, key);
            send_control(outbox, path, key.1, build_probe(now, side_effect));
        }
    }

    pub fn run_timers(&mut self, outbox: &mut Outbox, now: Duration) {
        (self.shortcuts.iter_mut()).for_each(|shortcuts| shortcuts.advance_window(now));
        while let Some(Round {
            key,
            tries_direct_path,
        }) = self.searches.poll_round(now)
        {
            let (peer, kind) = key;
            let mut paths = vec![self.find_default_path(key)];
            for _ in 0..RANDOM_PATH_COUNT_PER_ROUND {
                paths.extend(self.overlay.draw_path(&mut self.random, self.node, peer));
            }
            if tries_direct_path {
                paths.push(self.find_default_path((peer, PathKind::Direct)));
            }
            paths.sort_unstable();
            paths.dedup();
            for path in paths {
                send_control(
                    outbox,
                    path,
                    kind,
                    build_probe(
                        now,
                        (kind == PathKind::Overlay).then_some(ProbeSideEffect::Receipt),
                    ),
                );
            }
        }
    }

    /// Processes one message of [`RELAY_CHANNEL`], and returns its source and contents if they
    /// are for this node.
    pub fn handle_message<'a>(
        &mut self,
        outbox: &mut Outbox,
        now: Duration,
        sender: NodeId,
        message: &'a [u8],
    ) -> Result<Option<(NodeId, Delivery<'a>)>, PacketError> {
        let (envelope, payload) = postcard::take_from_bytes::<Envelope>(message)?;
        let remaining_nodes = envelope.find_remaining_nodes(sender, self.node);
        if let [next_node, ref later_nodes @ ..] =
            *remaining_nodes.ok_or(PacketError::InvalidPath { sender })?
        {
            self.forwarded_message_count += 1;
            outbox.push(next_node, RELAY_CHANNEL, |packet| {
                packet.extend_from_slice(message)
            });
            if later_nodes.is_empty()
                && let Content::Probe {
                    side_effect: Some(ProbeSideEffect::Receipt),
                    ..
                } = envelope.content
            {
                let path = envelope.path.iter().rev().skip(1).copied().collect();
                let destination = next_node;
                send_control(
                    outbox,
                    path,
                    envelope.kind,
                    Content::Receipt { destination },
                );
            }
            return Ok(None);
        }
        let Envelope {
            mut path,
            kind,
            content,
        } = envelope;
        let source = path[0];
        path.reverse();
        match content {
            Content::Message { channel, is_detour } => {
                if is_detour {
                    self.follow_detour(now, (source, kind), path);
                }
                return Ok(Some((source, Delivery::Message { channel, payload })));
            }
            Content::Probe {
                send_time,
                side_effect,
            } => {
                // The two ends' paths differ while their views or their shortcuts do.
                let key = self.build_key(source, kind);
                let is_overdue = side_effect == Some(ProbeSideEffect::ReturnPathCheck);
                if is_overdue && self.select_path(outbox, now, key).0 != path {
                    self.start_search(outbox, now, key, None);
                }
                send_control(outbox, path, kind, Content::ProbeReply { send_time });
                return Ok(is_overdue.then_some((source, Delivery::OverdueProbe(kind))));
            }
            Content::ProbeReply { send_time } => {
                self.searches
                    .record_round_trip(now, now.saturating_sub(send_time));
                self.handle_probe_reply(now, (source, kind), path);
            }
            Content::ShortcutRequest(shortcut_kind) => {
                if self.shortcuts[shortcut_kind as usize].accept_shortcut(now, source) {
                    send_control(
                        outbox,
                        Path::from_slice(&[self.node, source]),
                        kind,
                        Content::ShortcutGrant(shortcut_kind),
                    );
                }
            }
            Content::ShortcutGrant(kind) => {
                _ = self.shortcuts[kind as usize].accept_shortcut(now, source)
            }
            Content::Receipt { destination } => {
                self.searches.record_receipt(now, (destination, kind))
            }
        }
        Ok(None)
    }

    /// If both ends have chosen a detour, the one with the lower ID remains responsible for it.
    fn follow_detour(&mut self, now: Duration, key: PathKey, path: Path) {
        let role = match self.detours.get(&key) {
            Some(&(_, role @ DetourRole::Chosen { .. })) if self.node < key.0 => role,
            _ => DetourRole::Followed {
                expiry_time: now + FOLLOWED_DETOUR_LIFETIME,
            },
        };
        self.detours.insert(key, (path, role));
    }

    fn handle_probe_reply(&mut self, now: Duration, key: PathKey, path: Path) {
        let was_searching = self.searches.finish_search(now, key);
        if path == self.find_default_path(key) {
            self.detours.remove(&key);
        } else if was_searching {
            if key.1 == PathKind::Direct && !self.detours.contains_key(&key) {
                tracing::warn!(peer = %key.0, relay = %path[1], "a peer answers only through a relay");
            }
            let probe_time = now + DEFAULT_PATH_PROBE_INTERVAL;
            self.detours
                .insert(key, (path, DetourRole::Chosen { probe_time }));
        }
    }
}

fn build_probe(send_time: Duration, side_effect: Option<ProbeSideEffect>) -> Content {
    Content::Probe {
        send_time,
        side_effect,
    }
}

fn send_control(outbox: &mut Outbox, path: Path, kind: PathKind, content: Content) {
    Envelope {
        path,
        kind,
        content,
    }
    .send(outbox, |_| {});
}

#[cfg(test)]
mod tests {
    use zinc_flux_replication::split_packet;

    use super::*;

    #[test]
    fn overdue_answer_repairs_a_return_path_that_differs_from_the_probed_one() {
        check_return_path_repair(PathKind::Overlay);
    }

    #[test]
    fn overdue_answer_repairs_a_return_path_of_the_other_kind() {
        check_return_path_repair(PathKind::Direct);
    }

    /// The client probes a working path of `probed_kind`. The server answers through a lost relay.
    fn check_return_path_repair(probed_kind: PathKind) {
        let (lost_node, client, server) = (NodeId(0), NodeId(1), NodeId(2));
        let mut nodes = Vec::from_iter((0..5).map(|node| {
            let tuning = Tuning {
                max_full_mesh_node_count: 4,
                ..Tuning::default()
            };
            let mut relay = Relay::new(NodeId(node), &tuning, 1);
            relay.set_members((0..5).map(NodeId).collect(), Vec::new());
            (relay, Outbox::default())
        }));
        let uses_lost_node = |(relay, outbox): &mut (Relay, Outbox), now| {
            let (path, _) = relay.select_path(outbox, now, (client, PathKind::Overlay));
            path.contains(&lost_node)
        };
        let mut now = Duration::ZERO;
        assert!(uses_lost_node(&mut nodes[2], now));
        let (relay, outbox) = &mut nodes[1];
        assert!(relay.shortcuts[0].accept_shortcut(now, server));
        relay.check_path(outbox, now, (server, probed_kind));
        for sender in (1..5).cycle().take(1000) {
            now += Duration::from_millis(1);
            let (relay, outbox) = &mut nodes[sender];
            relay.run_timers(outbox, now);
            while let Some((receiver, packet)) = nodes[sender].1.pop() {
                let (relay, outbox) = &mut nodes[receiver.0 as usize];
                for (_, message) in split_packet(&packet).flatten() {
                    let delivery =
                        relay.handle_message(outbox, now, NodeId(sender as u32), message);
                    if let Some((source, Delivery::OverdueProbe(kind))) = delivery.unwrap() {
                        relay.check_answer_path(outbox, now, (source, PathKind::Overlay), kind);
                    }
                }
            }
        }
        assert!(!uses_lost_node(&mut nodes[2], now));
    }
}
