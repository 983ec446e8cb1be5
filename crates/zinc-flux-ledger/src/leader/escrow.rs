//! The escrow of the outbound links, and the logging of the acknowledgements that lower it.
//!
//! Invariant: an acknowledgement counts as soon as it is collected, because it reports what the
//! receiver has committed. Logging it only gives replicas and the next leader a lower start value,
//! so a link that sends in every tick logs few of them.

use super::RegionLeader;
use crate::codec::encode_vector;
use crate::limits::MAX_ESCROW_BOUND;
use crate::record::write_acknowledge_header;
use crate::{Direction, HaltCause};

/// A link that keeps sending logs an acknowledgement once per this many sends.
const MAX_UNLOGGED_SEND_COUNT: u64 = 16;

impl RegionLeader {
    /// Returns `sent - acknowledged` over the outbound lanes of `quantity`.
    pub(crate) fn get_escrow(&self, index: usize, quantity: usize) -> u64 {
        let link = &self.logged.links[index];
        let logged_escrow = link.get_escrow(quantity);
        if self.count_unlogged_sends(index) == 0 {
            return logged_escrow;
        }
        let acknowledged_total = self.links[index].acknowledgement.get_total(quantity);
        let sent_total = link.outbound.counters.lane_totals[quantity] as u64;
        // A total above `sent` wraps and is ignored. It halts the link when it is logged.
        logged_escrow.min(sent_total.wrapping_sub(acknowledged_total))
    }

    /// Returns the units of `quantity` that the outbound lanes still accept.
    pub(crate) fn get_capacity(&self, index: usize, quantity: usize) -> u64 {
        let link = &self.logged.links[index];
        let capacity = link.compute_capacity(quantity, self.get_escrow(index, quantity));
        // The logged escrow may exceed the bound, but must not wrap. A send that this limit
        // throttles makes the acknowledgement due.
        capacity.min(u64::MAX - link.get_escrow(quantity))
    }

    /// Returns the number of acknowledged sends above the logged acknowledgement.
    fn count_unlogged_sends(&self, index: usize) -> u64 {
        let link = &self.logged.links[index];
        match link.outbound.halt_cause {
            Some(_) => 0,
            None => (self.links[index].acknowledgement.sequence)
                .saturating_sub(link.acknowledged_sequence),
        }
    }

    pub(super) fn is_acknowledgement_due(&self, index: usize) -> bool {
        let (link, send_count) = (&self.links[index], self.count_unlogged_sends(index));
        send_count > 0
            && (send_count >= MAX_UNLOGGED_SEND_COUNT
                || !link.has_sent
                || !link.throttled_quantities.is_empty()
                || self.is_slow()
                || self.logged.links[index].has_parcel_up_to(link.acknowledgement.sequence))
    }

    pub(super) fn append_acknowledgement(&mut self, index: usize) {
        let (link, acknowledgement) = (
            &mut self.logged.links[index],
            &self.links[index].acknowledgement,
        );
        let sent = &link.outbound.counters;
        let (lag, escrow) = (
            sent.sequence - acknowledgement.sequence,
            acknowledgement.compute_escrow(sent),
        );
        let max_escrow = escrow.iter().copied().max().unwrap_or(0);
        if max_escrow > MAX_ESCROW_BOUND {
            self.append_halt(index, Direction::Outbound, HaltCause::AppliedExceedsSent);
        } else if lag == 0 && max_escrow != 0 {
            self.append_halt(index, Direction::Outbound, HaltCause::CounterMismatch);
        } else {
            self.is_record_deferrable &= !link.has_parcel_up_to(acknowledgement.sequence);
            self.append_entries(|record| {
                write_acknowledge_header(index, lag, escrow.len(), record);
                encode_vector(&escrow, record);
            });
        }
    }
}
