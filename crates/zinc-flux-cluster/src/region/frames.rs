//! Carries frames between the leaders of neighboring regions.
//!
//! Invariant: the link protocol tolerates any loss, so a frame without a route is dropped. Each
//! frame names its sender's term, from which the receiver learns the route back.

use std::ops::Range;

use bytes::{Buf, BufMut};
use zinc_flux_ledger::{FrameError, LinkExchange, RegionId, RegionState};
use zinc_flux_replication::NodeId;

use super::account_jobs::report_damaged_state;
use super::apply_jobs::ReplicaState;
use crate::context::{Channel, Context};
use crate::error::PacketError;
use crate::event::HostEventKind;
use crate::message::get_group_id;

/// What precedes a frame on [`Channel::Frame`].
pub(super) struct FrameAddress {
    pub from: RegionId,
    pub to: RegionId,
    sender_term: u64,
}

impl FrameAddress {
    const BYTE_COUNT: usize = 16;

    fn write(&self, mut message: &mut [u8]) {
        message.put_u32_le(self.from.0);
        message.put_u32_le(self.to.0);
        message.put_u64_le(self.sender_term);
    }

    pub fn read(message: &mut &[u8]) -> Option<Self> {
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
    /// Sends every frame that is due on the links of `exchange`, whose leader has `sender_term`.
    pub fn transmit_frames(
        &mut self,
        context: &mut Context,
        sender_term: u64,
        exchange: &mut LinkExchange,
        state: &RegionState,
    ) {
        let now = context.now.monotonic;
        let messages = &mut self.messages;
        loop {
            // Each frame is encoded in place, after room for its address.
            let start = messages.len();
            messages.extend([0; FrameAddress::BYTE_COUNT]);
            let Some(outgoing) = exchange.poll_frame(now, state, messages) else {
                if let Some(error) = exchange.take_read_error() {
                    report_damaged_state(context, state.get_id(), &error);
                }
                return messages.truncate(start);
            };
            let group = get_group_id(outgoing.peer);
            context.metrics.sent_frame_count += 1;
            if outgoing.is_retransmission {
                context.metrics.retransmitted_frame_count += 1;
                context.query_route(group);
            }
            let address = FrameAddress {
                from: state.get_id(),
                to: outgoing.peer,
                sender_term,
            };
            address.write(&mut messages[start..]);
            match context.routes.get_target(group) {
                Some(node) if node == context.config.node_id => {
                    self.message_ranges.push(start..messages.len());
                    continue;
                }
                Some(node) => {
                    if outgoing.is_retransmission {
                        context.check_path(node, Channel::Frame);
                    }
                    context.send_payload(node, Channel::Frame, |packet| {
                        packet.extend_from_slice(&messages[start..])
                    });
                }
                None => {}
            }
            messages.truncate(start);
        }
    }

    pub fn iter_local_messages(&self) -> impl Iterator<Item = &[u8]> + Clone {
        (self.message_ranges.iter()).map(|range| &self.messages[range.clone()])
    }

    pub fn clear(&mut self) {
        self.messages.clear();
        self.message_ranges.clear();
    }
}

/// Passes `frame`, which came from `node`, to the `exchange` of its addressee.
pub(super) fn receive_frame(
    context: &mut Context,
    node: NodeId,
    address: &FrameAddress,
    frame: &[u8],
    exchange: &mut LinkExchange,
    state: &ReplicaState,
) -> Result<(), PacketError> {
    let from_region = address.from;
    let receipt = match exchange.receive_frame(context.now.monotonic, || state, from_region, frame)
    {
        // The border is being added, or has been removed.
        Err(FrameError::NotNeighbor { .. }) => return Ok(()),
        result => result?,
    };
    (context.routes).observe_leader(get_group_id(from_region), address.sender_term, node);
    context.metrics.received_frame_count += 1;
    context.metrics.stale_frame_count += u64::from(receipt.new_sequence.is_none());
    if let Some(sequence) = receipt.new_sequence.filter(|_| context.config.link_events) {
        let event = HostEventKind::InboundSequenceHeld {
            from_region,
            sequence,
        };
        context.emit_event(address.to, event);
    }
    Ok(())
}
