//! Carries frames between the leaders of neighboring regions.
//!
//! Invariant: the link protocol tolerates any loss, so a frame without a route is dropped. Each
//! frame names its sender's term, from which the receiver learns the route back.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Buf, BufMut};
use zinc_flux_ledger::{LinkId, RegionId, RegionState};
use zinc_flux_replication::{GroupId, NodeId};

use super::RegionHost;
use super::leadership::Leadership;
use super::prefetch::MAX_LINK_COUNT;
use super::replica::Replica;
use crate::context::{Channel, Context};
use crate::error::PacketError;
use crate::event::HostEventKind;
use crate::message::get_group_id;

/// What precedes a frame on [`Channel::Frame`].
struct FrameAddress {
    from: RegionId,
    to: RegionId,
    sender_term: u64,
}

impl FrameAddress {
    const BYTE_COUNT: usize = 16;

    fn write(&self, mut message: &mut [u8]) {
        message.put_u32_le(self.from.0);
        message.put_u32_le(self.to.0);
        message.put_u64_le(self.sender_term);
    }

    fn read(message: &mut &[u8]) -> Option<Self> {
        Some(Self {
            from: RegionId(message.try_get_u32_le().ok()?),
            to: RegionId(message.try_get_u32_le().ok()?),
            sender_term: message.try_get_u64_le().ok()?,
        })
    }
}

/// The frames for leaders on this node.
#[derive(Default)]
pub(super) struct FrameRouter {
    /// The concatenated messages, and the range of each.
    messages: Vec<u8>,
    message_ranges: Vec<Range<usize>>,
}

impl FrameRouter {
    /// Sends every frame that is due on the links of `leadership`.
    pub fn transmit_frames(
        &mut self,
        context: &mut Context,
        leadership: &mut Leadership,
        state: &RegionState,
    ) {
        let now = context.now.monotonic;
        let messages = &mut self.messages;
        loop {
            // Each frame is encoded in place, after room for its address.
            let start = messages.len();
            messages.extend([0; FrameAddress::BYTE_COUNT]);
            let Some(outgoing) = leadership.exchange.poll_frame(now, state, messages) else {
                return messages.truncate(start);
            };
            let group = get_group_id(outgoing.peer);
            context.metrics.sent_frame_count += 1;
            if outgoing.is_retransmission {
                context.metrics.retransmitted_frame_count += 1;
                context.query_route(group);
            }
            let address = FrameAddress {
                from: leadership.region,
                to: outgoing.peer,
                sender_term: leadership.term,
            };
            address.write(&mut messages[start..]);
            match context.routes.get_target(group) {
                Some(node) if node == context.config.node_id => {
                    self.message_ranges.push(start..messages.len());
                    continue;
                }
                Some(node) => {
                    let outbox = context.replication.get_outbox_mut();
                    outbox.push(node, Channel::Frame as u8, |packet| {
                        packet.extend_from_slice(&messages[start..])
                    });
                }
                None => {}
            }
            messages.truncate(start);
        }
    }
}

impl RegionHost {
    /// Processes one message of [`Channel::Frame`] from `node`.
    pub(crate) fn handle_frame(
        &mut self,
        context: &mut Context,
        node: NodeId,
        mut message: &[u8],
    ) -> Result<(), PacketError> {
        let byte_count = message.len();
        let Some(FrameAddress {
            from,
            to,
            sender_term,
        }) = FrameAddress::read(&mut message)
        else {
            return Err(PacketError::TruncatedFrame { byte_count });
        };
        let Some(Replica {
            leadership: Some(leadership),
            state,
            ..
        }) = self.replicas.by_region.get_mut(&to).map(Box::as_mut)
        else {
            context.metrics.misrouted_frame_count += 1;
            context.send_route(node, get_group_id(to));
            return Ok(());
        };
        let receipt =
            (leadership.exchange).handle_frame(context.now.monotonic, state, from, message);
        if leadership.exchange.has_pending_work() {
            self.replicas.mark_dirty(to);
        }
        let receipt = receipt?;
        context
            .routes
            .observe_leader(get_group_id(from), sender_term, node);
        context.metrics.received_frame_count += 1;
        match receipt.new_sequence {
            Some(sequence) if context.config.link_events => {
                context.emit_event(
                    to,
                    HostEventKind::InboundSequenceHeld {
                        from_region: from,
                        sequence,
                    },
                );
            }
            Some(_) => {}
            None => context.metrics.stale_frame_count += 1,
        }
        Ok(())
    }

    /// Prefetches what [`handle_frame`](Self::handle_frame) needs for the first of `messages`.
    pub(crate) fn prefetch_frame_receivers<'a>(
        &self,
        context: &Context,
        messages: impl Iterator<Item = &'a [u8]>,
    ) {
        let addresses = messages.filter_map(|mut message| FrameAddress::read(&mut message));
        self.prefetch_links(context, addresses.map(|address| (address.from, address.to)));
    }

    pub(super) fn deliver_local_frames(&mut self, context: &mut Context) {
        let mut router = std::mem::take(&mut self.frame_router);
        for ranges in router.message_ranges.chunks(MAX_LINK_COUNT) {
            let messages = ranges.iter().map(|range| &router.messages[range.clone()]);
            self.prefetch_frame_receivers(context, messages.clone());
            for message in messages {
                if let Err(error) = self.handle_frame(context, context.config.node_id, message) {
                    tracing::warn!(%error, "frame between local regions was dropped");
                }
            }
        }
        router.messages.clear();
        router.message_ranges.clear();
        self.frame_router = router;
    }

    /// Restarts the links into `groups`, whose leaders have moved.
    pub(crate) fn redirect_links(&mut self, groups: &BTreeSet<GroupId>) {
        let mut affected_regions = Vec::new();
        for (&region, replica) in &mut self.replicas.by_region {
            let Some(leadership) = &mut replica.leadership else {
                continue;
            };
            for (link, peer) in (0..).map(LinkId).zip(replica.state.list_neighbors()) {
                if groups.contains(&get_group_id(peer)) {
                    leadership.exchange.handle_peer_changed(link);
                    affected_regions.push(region);
                }
            }
        }
        for region in affected_regions {
            self.replicas.mark_dirty(region);
        }
    }
}
