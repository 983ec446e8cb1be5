//! The services that region hosting and the control plane share.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{
    GroupId, NodeId, Outbox, REPLICATION_CHANNEL, Replication, split_packet,
};

use crate::admission::{CpuMeter, CreditTable, MovePacer, SliceScheduler};
use crate::clocks::PeerClocks;
use crate::command_traffic::CommandTraffic;
use crate::config::{CoreConfig, NodeRole, Now};
use crate::error::PacketError;
use crate::event::{HostEvent, HostEventKind};
use crate::host_sessions::HostSessions;
use crate::legacy::SealRecords;
use crate::metrics::CoreMetrics;
use crate::region::{AccountCache, AccountJobs, RetentionRequests, SegmentJobs};
use crate::relay::{PathKind, RELAY_CHANNEL, Relay};
use crate::request::{InboundRequests, OutboundRequests};
use crate::route::RouteTable;

/// The channel of a packet that carries link frames.
pub const FRAME_CHANNEL: u8 = Channel::Frame as u8;

/// The kinds of message that share a packet.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Channel {
    Replication = REPLICATION_CHANNEL,
    Frame,
    Request,
    Route,
    PhysicsFailure,
    Access,
    Clock,
    Relay = RELAY_CHANNEL,
}

impl TryFrom<u8> for Channel {
    type Error = PacketError;

    fn try_from(channel: u8) -> Result<Self, PacketError> {
        [
            Self::Replication,
            Self::Frame,
            Self::Request,
            Self::Route,
            Self::PhysicsFailure,
            Self::Access,
            Self::Clock,
            Self::Relay,
        ]
        .into_iter()
        .find(|&candidate| candidate as u8 == channel)
        .ok_or(PacketError::UnknownChannel { channel })
    }
}

/// Everything in a node except the state machines that use it.
pub(crate) struct Context {
    pub(crate) config: CoreConfig,
    pub(crate) now: Now,
    pub(crate) peer_clocks: PeerClocks,
    pub(crate) command_traffic: CommandTraffic,
    /// The commands in the queues of this node's leaders.
    pub(crate) queue_credits: CreditTable,
    pub(crate) slices: SliceScheduler,
    pub(crate) cpu_meter: CpuMeter,
    pub(crate) random: fastrand::Rng,
    pub(crate) replication: Replication,
    pub(crate) relay: Relay,
    pub(crate) routes: RouteTable,
    pub(crate) seal_records: SealRecords,
    pub(crate) outbound_requests: OutboundRequests,
    pub(crate) inbound_requests: InboundRequests,
    pub(crate) host_sessions: HostSessions,
    pub(crate) move_pacer: MovePacer,
    pub(crate) events: VecDeque<HostEvent>,
    pub(crate) account_cache: AccountCache,
    pub(crate) account_jobs: AccountJobs,
    pub(crate) segment_jobs: SegmentJobs,
    pub(crate) retention_requests: RetentionRequests,
    pub(crate) metrics: CoreMetrics,
}

impl Context {
    /// Threads read the clock before they lock the node, so `now.monotonic` may be slightly old.
    pub(crate) fn set_time(&mut self, now: Now) {
        self.now = Now {
            monotonic: self.now.monotonic.max(now.monotonic),
            unix: now.unix,
        };
    }

    /// Queues `message` for `peer`, and returns its size in bytes.
    pub(crate) fn send_message(
        &mut self,
        peer: NodeId,
        channel: Channel,
        message: &impl Serialize,
    ) -> usize {
        let mut byte_count = 0;
        self.send_payload(peer, channel, |packet| {
            let start = packet.len();
            postcard::to_io(message, &mut *packet).expect("messages have only sized sequences");
            byte_count = packet.len() - start;
        });
        byte_count
    }

    /// Queues a message for `peer`. `encode` appends its payload to a packet.
    pub(crate) fn send_payload(
        &mut self,
        peer: NodeId,
        channel: Channel,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        let key = (peer, self.get_path_kind(peer, channel));
        let outbox = self.replication.get_outbox_mut();
        self.relay
            .send_message(outbox, self.now.monotonic, key, channel as u8, encode);
    }

    /// Counts a search or a delivery for `peer`, toward a direct connection to it.
    pub(crate) fn count_trade_request(&mut self, peer: NodeId) {
        let key = (peer, self.get_path_kind(peer, Channel::Request));
        let outbox = self.replication.get_outbox_mut();
        (self.relay).count_trade_request(outbox, self.now.monotonic, key);
    }

    /// Records that `peer` has not answered on `channel` in time, which a cut path may explain.
    pub(crate) fn check_path(&mut self, peer: NodeId, channel: Channel) {
        let key = (peer, self.get_path_kind(peer, channel));
        self.relay
            .check_path(self.replication.get_outbox_mut(), self.now.monotonic, key);
    }

    /// Handles a probe of `probed_kind` from `peer`, which awaits an overdue answer from this node.
    pub(crate) fn check_answer_path(&mut self, peer: NodeId, probed_kind: PathKind) {
        let key = (peer, self.get_path_kind(peer, Channel::Request));
        let outbox = self.replication.get_outbox_mut();
        (self.relay).check_answer_path(outbox, self.now.monotonic, key, probed_kind);
    }

    /// Returns the time by which busy relays lengthen a timeout for a response from `peer`.
    pub(crate) fn get_relay_allowance(&self, peer: NodeId) -> Duration {
        let key = (peer, self.get_path_kind(peer, Channel::Request));
        self.relay.get_delay_allowance(self.now.monotonic, key)
    }

    fn get_path_kind(&self, peer: NodeId, channel: Channel) -> PathKind {
        if matches!(channel, Channel::Frame) || self.replication.shares_group_with(peer) {
            PathKind::Direct
        } else {
            PathKind::Overlay
        }
    }

    /// Appends a reading of the wall clock to `packet` for `peer`, if it has a replication message.
    pub(crate) fn append_clock_reading(&self, peer: NodeId, packet: &mut Vec<u8>) {
        if split_packet(packet).any(|message| matches!(message, Ok((REPLICATION_CHANNEL, _)))) {
            let unix_time_ms = self.now.get_unix_time_ms();
            let mut outbox = Outbox::default();
            outbox.push(peer, Channel::Clock as u8, |payload| {
                postcard::to_io(&unix_time_ms, payload).expect("an integer has a size");
            });
            packet.extend(outbox.pop().into_iter().flat_map(|(_, message)| message));
        }
    }

    /// Returns whether a leader of `group` may act. A group that is still growing from one voter
    /// would commit to one disk only.
    pub(crate) fn is_replicated(&self, group: GroupId) -> bool {
        let is_one_node_world = self.config.seed_peers.is_empty();
        is_one_node_world
            || (self.replication.get_route(group)).is_some_and(|route| route.voters.len() >= 2)
    }

    /// Passes an event to this node's own host. A storage node has none, and only measures its links.
    pub(crate) fn emit_event(&mut self, region: RegionId, kind: HostEventKind) {
        if self.config.role == NodeRole::Storage
            && !matches!(kind, HostEventKind::InboundSequenceHeld { .. })
        {
            return;
        }
        self.events.push_back(HostEvent {
            time: self.now.monotonic,
            region,
            kind,
        });
    }
}

/// Returns whether `packet` holds only link frames, which no commit or response waits for.
pub fn has_only_frames(packet: &[u8]) -> bool {
    zinc_flux_replication::split_packet(packet)
        .all(|message| message.is_ok_and(|(channel, _)| channel == Channel::Frame as u8))
}

/// Returns whether `packet` has a message between the replicas of a group or between neighboring regions.
pub fn has_group_traffic(packet: &[u8]) -> bool {
    (split_packet(packet).map_while(Result::ok))
        .any(|(channel, _)| [REPLICATION_CHANNEL, FRAME_CHANNEL].contains(&channel))
}

/// Returns the messages of [`Channel::Frame`] in `packet`.
pub(crate) fn list_frames(packet: &[u8]) -> impl Iterator<Item = &[u8]> {
    let messages = zinc_flux_replication::split_packet(packet).map_while(Result::ok);
    messages.filter_map(|(channel, payload)| (channel == FRAME_CHANNEL).then_some(payload))
}
