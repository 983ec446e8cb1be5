//! Collects a tick's sends, acknowledgements and halos for its frames.
//!
//! Invariant: a frame carries the very bytes that the record logs, so each amount is encoded once.

use std::ops::Range;

use super::{OpenTick, TickBuffers};
use crate::exchange::{LinkOutput, TickOutput, encode_totals};
use crate::halo::HaloEncoder;

/// An estimate of a link's output besides its lanes and halo.
const LINK_OVERHEAD_BYTES: usize = 64;

/// Consecutive sends of the open tick on one link.
pub(super) struct LoggedSend {
    pub link: usize,
    /// The position of their section in the record.
    pub section: Range<usize>,
    pub checksum: u64,
}

impl OpenTick {
    pub(super) fn encode_output(&mut self) -> TickOutput {
        let spare_output = std::mem::take(&mut self.leader.spare_output);
        let leader = &mut *self.leader;
        let TickBuffers {
            sends,
            halo_quantities,
            halo_excesses,
            link_output: buffer,
            ..
        } = &mut *self.buffers;
        let (fields, tick) = (&leader.fields, leader.logged.tick);
        HaloEncoder::record_halos(
            &mut leader.halo_encoders,
            (&leader.logged.links, &leader.links),
            (halo_quantities, halo_excesses),
            fields,
            tick,
        );
        sends.sort_by_key(|send| send.link);
        let lane_bytes: usize = sends.iter().map(|send| send.section.len()).sum();
        let capacity_bytes = lane_bytes + leader.links.len() * LINK_OVERHEAD_BYTES;
        let mut output = TickOutput::new(leader.logged.tick, spare_output, capacity_bytes);
        let mut sends = sends.iter().peekable();
        for (index, link) in (0..).zip(&leader.logged.links) {
            buffer.clear();
            let mut lane_checksum = 0u64;
            while let Some(send) = sends.next_if(|send| send.link == index) {
                lane_checksum = lane_checksum.wrapping_add(send.checksum);
                buffer.extend_from_slice(&leader.record[send.section.clone()]);
            }
            let lanes_end = buffer.len();
            encode_totals(&link.inbound.counters, buffer);
            let totals_end = buffer.len();
            leader.halo_encoders[index].encode_halo(
                (link, &leader.links[index].halo),
                (halo_quantities, halo_excesses),
                fields,
                tick,
                buffer,
            );
            output.push_link(&LinkOutput {
                sent_sequence: link.outbound.counters.sequence,
                applied_sequence: link.inbound.counters.sequence,
                applied_totals: &buffer[lanes_end..totals_end],
                lanes: &buffer[..lanes_end],
                lane_checksum,
                halo: &buffer[totals_end..],
            });
        }
        output.conditions = leader.list_link_conditions();
        output
    }
}
