//! The acknowledgements that lower the escrow of the outbound links.
//!
//! Invariant: the leader uses an acknowledgement at once, because it reports what the receiver has
//! committed. Logging it only gives the next leader a lower start value, so a link that sends in
//! every tick logs few of them. One that releases a parcel is always logged.

use super::RegionLeader;
use crate::Direction;
use crate::codec::encode_vector;
use crate::record::write_acknowledge_header;

/// A link that keeps sending logs an acknowledgement once per this many sends.
const MAX_UNLOGGED_SEND_COUNT: u64 = 16;

impl RegionLeader {
    /// Applies the collected acknowledgement of the link at `index`, and logs it if that is due.
    pub(super) fn apply_acknowledgement(&mut self, index: usize) {
        let is_slow = self.is_slow();
        let (link, input) = (&mut self.logged.links[index], &mut self.links[index]);
        if link.outbound.halt_cause.is_some() {
            return;
        }
        let sequence = input
            .acknowledgement
            .sequence
            .max(link.acknowledged_sequence);
        let has_released_parcel = link.has_parcel_up_to(sequence);
        if sequence > link.acknowledged_sequence {
            let escrow = match input
                .acknowledgement
                .compute_escrow(&link.outbound.counters)
            {
                Ok(escrow) => escrow,
                Err(cause) => return self.append_halt(index, Direction::Outbound, cause),
            };
            for (row, units) in (link.outbound.counters.lanes.get_rows_mut().iter_mut()).zip(escrow)
            {
                row.escrow = units;
            }
            link.acknowledge_sequence(sequence);
        }
        let unlogged_count = sequence - input.logged_acknowledgement;
        let is_due = has_released_parcel || is_slow || !input.has_sent;
        if unlogged_count >= if is_due { 1 } else { MAX_UNLOGGED_SEND_COUNT } {
            input.logged_acknowledgement = sequence;
            if has_released_parcel {
                self.record.forbid_deferral();
            }
            let (escrow, lag) = (
                link.list_escrow(),
                link.outbound.counters.sequence - sequence,
            );
            write_acknowledge_header(index, lag, escrow.len(), &mut self.record);
            encode_vector(&escrow, &mut self.record);
        }
    }
}
