//! The acknowledgements that lower the escrow of the outbound links.
//!
//! Invariant: every acknowledgement that the leader uses is logged, so that the next leader starts
//! with the same escrow.

use super::RegionLeader;
use crate::Direction;
use crate::codec::encode_vector;
use crate::record::write_acknowledge_header;

impl RegionLeader {
    /// Applies the collected acknowledgement of the link at `index`, and logs it.
    pub(super) fn apply_acknowledgement(&mut self, index: usize) {
        let (link, acknowledgement) = (
            &mut self.logged.links[index],
            &self.links[index].acknowledgement,
        );
        let sequence = acknowledgement.sequence;
        if link.outbound.halt_cause.is_some() || sequence <= link.acknowledged_sequence {
            return;
        }
        let escrow = match acknowledgement.compute_escrow(&link.outbound.counters) {
            Ok(escrow) => escrow,
            Err(cause) => return self.append_halt(index, Direction::Outbound, cause),
        };
        if link.has_parcel_up_to(sequence) {
            self.record.forbid_deferral();
        }
        for (row, units) in (link.outbound.counters.lanes.get_rows_mut().iter_mut()).zip(escrow) {
            row.escrow = units;
        }
        link.acknowledge_sequence(sequence);
        self.record.add_input_tag(acknowledgement.tag);
        let (mut escrow, lag) = (
            link.list_escrow(),
            link.outbound.counters.sequence - sequence,
        );
        // Replicas read omitted quantities as zero.
        while escrow.pop_if(|units| *units == 0).is_some() {}
        write_acknowledge_header(index, lag, escrow.len(), &mut self.record);
        encode_vector(&escrow, &mut self.record);
    }
}
