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
pub(crate) struct LoggedSend {
    pub link: usize,
    /// The position of their section in the record.
    pub section: Range<usize>,
    pub checksum: u64,
}

impl LoggedSend {
    /// Returns the approximate size of a [`TickOutput`] with `sends` and without halos.
    pub fn estimate_output(sends: &[Self], link_count: usize) -> usize {
        let lane_bytes: usize = sends.iter().map(|send| send.section.len()).sum();
        lane_bytes + link_count * LINK_OVERHEAD_BYTES
    }

    /// Removes the leading `sends` on `link`, sets `lanes` to their sections, and returns its checksum.
    #[inline]
    pub fn take_lanes(sends: &mut &[Self], link: usize, record: &[u8], lanes: &mut Vec<u8>) -> u64 {
        let mut checksum = 0u64;
        lanes.clear();
        while let [send, later_sends @ ..] = *sends
            && send.link == link
        {
            checksum = checksum.wrapping_add(send.checksum);
            lanes.extend_from_slice(&record[send.section.clone()]);
            *sends = later_sends;
        }
        checksum
    }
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
        let capacity_bytes = LoggedSend::estimate_output(sends, leader.links.len());
        let mut output = TickOutput::new(&leader.logged, spare_output, capacity_bytes);
        let mut sends = &sends[..];
        for (index, link) in (0..).zip(&leader.logged.links) {
            let lane_checksum = LoggedSend::take_lanes(&mut sends, index, &leader.record, buffer);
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
