//! Logging of what the link exchange has received.
//!
//! Invariant: a link's backlog is credited whole or not at all, so applied state is always a prefix
//! of the send order. The marker of a higher epoch precedes every use of the frame that carried it.

use multiversion::multiversion;

use super::RegionLeader;
use crate::codec::{Encoding, encode_and_visit, encode_vector};
use crate::exchange::{Acknowledgement, ReceivedTransfers};
use crate::record::{
    Event, write_acknowledge_header, write_advance, write_event, write_lanes_header,
};
use crate::{Direction, LinkExchange, LinkId, Location, QuantityId, Refusal};

/// A slower region logs the release of its parcels at once, and not with its next tick.
const MIN_FOLDED_RELEASE_HZ: f64 = 10.0;

impl RegionLeader {
    /// Returns whether `exchange` holds input that must not wait for the next tick: a parcel, a
    /// higher epoch, evidence for a halt, or in a slow region the acknowledgement of a parcel.
    pub fn has_urgent_input(&self, exchange: &LinkExchange) -> bool {
        if exchange.marker.epoch > self.logged.marker.epoch {
            return true;
        }
        let is_slow = self.logged.tick_rate.get_hz() < MIN_FOLDED_RELEASE_HZ;
        let mut links = self.logged.links.iter().zip(&exchange.links);
        exchange.may_have_urgent_input
            && links.any(|(link, session)| {
                let releases_parcel = link
                    .parcels
                    .front()
                    .is_some_and(|parcel| parcel.sequence <= session.acknowledgement.sequence);
                session.generation == link.generation
                    && (session.has_creditable_parcel(link)
                        || session.list_unlogged_evidence(link).next().is_some()
                        || (is_slow && releases_parcel))
            })
    }

    /// Appends the input that [`has_urgent_input`](Self::has_urgent_input) reports to the open
    /// record. A link with a parcel is credited whole, lanes included, to keep the send order.
    pub fn apply_urgent_input(&mut self, exchange: &mut LinkExchange) {
        self.apply_control_input(exchange);
        for link in 0..self.links.len() {
            if exchange.links[link].has_creditable_parcel(&self.logged.links[link]) {
                self.credit_link(link, exchange);
            }
        }
    }

    /// Logs the epoch, new quantities, halts and acknowledgements. None of them is ever rolled back.
    pub(crate) fn apply_control_input(&mut self, exchange: &LinkExchange) {
        self.append_marker(exchange.marker);
        self.append_registry(&exchange.peer_registry);
        let mut escrow = Vec::new();
        for (link, session) in exchange.links.iter().enumerate() {
            if session.generation != self.logged.links[link].generation {
                continue;
            }
            for (direction, cause) in session.list_evidence() {
                self.append_halt(link, direction, cause);
            }
            if session.acknowledgement.sequence > self.logged.links[link].acknowledged_sequence {
                self.append_acknowledgement(link, &session.acknowledgement, &mut escrow);
            }
        }
    }

    fn append_acknowledgement(
        &mut self,
        link: usize,
        acknowledgement: &Acknowledgement,
        escrow: &mut Vec<u64>,
    ) {
        self.append_entries(|logged, record| {
            let sent = &logged.links[link].outbound.counters;
            escrow.clear();
            escrow.extend(acknowledgement.list_escrow(sent));
            write_acknowledge_header(
                link,
                sent.sequence - acknowledgement.sequence,
                escrow.len(),
                record,
            );
            encode_vector(escrow, record);
        });
    }

    /// Credits the backlog of `link`. If any part is refused, all of it stays in escrow.
    pub(crate) fn credit_link(&mut self, link: usize, exchange: &mut LinkExchange) {
        let session = &mut exchange.links[link];
        if !session.has_backlog(&self.logged.links[link]) {
            return;
        }
        let savepoint = self.create_savepoint();
        session.credit_refusal = self.append_credits(link, &session.received).err();
        if session.credit_refusal.is_some() {
            self.roll_back_to(savepoint);
        }
    }

    fn append_credits(&mut self, link: usize, received: &ReceivedTransfers) -> Result<(), Refusal> {
        let applied_sequence = self.logged.links[link].inbound.counters.sequence;
        let step = received.counters.sequence - applied_sequence;
        write_advance(link, Direction::Inbound, step, &mut self.record);
        self.logged.advance_sequence(link, Direction::Inbound, step);
        for quantity in 0..received.counters.sums.len() {
            self.credit_lanes(link, quantity, received)?;
        }
        for parcel in received
            .parcels
            .iter()
            .filter(|parcel| parcel.sequence > applied_sequence)
        {
            self.undo_log.push(self.logged.credit_parcel(link, parcel)?);
            write_event(
                &Event::Arrival {
                    link: LinkId(link as u16),
                    parcel: parcel.clone(),
                },
                &mut self.record,
            );
        }
        Ok(())
    }

    /// Logs and credits `received - applied` for one quantity.
    fn credit_lanes(
        &mut self,
        link_index: usize,
        quantity: usize,
        received: &ReceivedTransfers,
    ) -> Result<(), Refusal> {
        let link = &mut self.logged.links[link_index];
        let (applied, lanes) = (&link.inbound.counters, link.get_lane_range(quantity));
        if received.counters.sums[quantity].total == applied.lane_totals[quantity] as u64 {
            return Ok(());
        }
        write_lanes_header(link_index, Direction::Inbound, quantity, &mut self.record);
        let sent_lanes = &received.counters.lanes[lanes.clone()];
        let column = &mut self.live_columns[quantity];
        let (total, overflow) = credit_cells(
            column,
            &link.local_cells,
            sent_lanes,
            &applied.lanes[lanes],
            &mut self.record,
        );
        link.increase_lanes(Direction::Inbound, quantity, |applied_lanes| {
            applied_lanes.copy_from_slice(sent_lanes);
            total
        });
        self.fields[quantity].count_logged_units(total);
        let Some((cell, amount, balance)) = overflow else {
            return Ok(());
        };
        let (location, quantity) = (Location::Cell(cell), QuantityId(quantity as u16));
        Err(Refusal::BalanceOverflow {
            location,
            quantity,
            amount,
            balance,
        })
    }
}

/// Appends `sent_lanes - applied_lanes` to `record` and adds it to `cells`, even where that wraps,
/// so that a rollback can treat every entry alike. Returns the sum, and the cell, amount and
/// balance of an overflow.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn credit_cells(
    column: &mut [u64],
    cells: &[u32],
    sent_lanes: &[u64],
    applied_lanes: &[u64],
    record: &mut Vec<u8>,
) -> (u128, Option<(u32, u64, u64)>) {
    let (mut total, mut overflow) = (0, None);
    encode_and_visit(
        sent_lanes,
        applied_lanes,
        Encoding::Difference,
        record,
        |pair, amount| {
            let balance = &mut column[cells[pair] as usize];
            if balance.checked_add(amount).is_none() {
                overflow = Some((cells[pair], amount, *balance));
            }
            *balance = balance.wrapping_add(amount);
            total += u128::from(amount);
        },
    );
    (total, overflow)
}
