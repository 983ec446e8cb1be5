//! Logging of what the link exchange has received.
//!
//! Invariant: a link's backlog is credited whole or not at all, so applied state is always a prefix
//! of the send order. The marker of a higher epoch precedes every use of the frame that carried it.

use super::RegionLeader;
use crate::codec::{encode_difference, encode_vector};
use crate::exchange::{Acknowledgement, ReceivedTransfers};
use crate::record::{
    Event, Sign, write_acknowledge_header, write_advance, write_event, write_lanes_header,
};
use crate::{Direction, LinkExchange, LinkId, Location, QuantityId, Refusal};

/// A slower region logs the release of its parcels at once, and not with its next tick.
const MIN_FOLDED_RELEASE_HZ: f64 = 10.0;

impl RegionLeader {
    /// Returns whether `exchange` holds input that must not wait for the next tick: a parcel, a
    /// higher epoch, evidence for a halt, or in a slow region the acknowledgement of a parcel.
    pub fn has_urgent_input(&self, exchange: &LinkExchange) -> bool {
        let is_slow = self.logged.tick_rate.get_hz() < MIN_FOLDED_RELEASE_HZ;
        exchange.marker.epoch > self.logged.marker.epoch
            || self
                .logged
                .links
                .iter()
                .zip(&exchange.links)
                .any(|(link, session)| {
                    let is_released = |sequence| sequence <= session.acknowledgement.sequence;
                    session.generation == link.generation
                        && (session.has_creditable_parcel(link)
                            || session.list_unlogged_evidence(link).next().is_some()
                            || (is_slow
                                && link
                                    .parcels
                                    .front()
                                    .is_some_and(|parcel| is_released(parcel.sequence))))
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
        let start = self.record.len();
        write_advance(
            link,
            Direction::Inbound,
            received.counters.sequence - applied_sequence,
            &mut self.record,
        );
        let result = (0..received.counters.sums.len())
            .try_for_each(|quantity| self.credit_live_lanes(link, quantity, received));
        self.logged.apply_own_entries(&self.record[start..]);
        result?;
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

    /// Encodes `received - applied` for one quantity and adds it to the live column, even if that
    /// wraps, so that a rollback can treat every entry alike.
    fn credit_live_lanes(
        &mut self,
        link_index: usize,
        quantity: usize,
        received: &ReceivedTransfers,
    ) -> Result<(), Refusal> {
        let link = &self.logged.links[link_index];
        let (applied, lanes) = (&link.inbound.counters, link.get_lane_range(quantity));
        let total = received.counters.sums[quantity]
            .total
            .wrapping_sub(applied.lane_totals[quantity] as u64);
        if total == 0 {
            return Ok(());
        }
        write_lanes_header(link_index, Direction::Inbound, quantity, &mut self.record);
        let (sent_lanes, applied_lanes) = (
            &received.counters.lanes[lanes.clone()],
            &applied.lanes[lanes],
        );
        encode_difference(sent_lanes, applied_lanes, &mut self.record);
        let amounts = sent_lanes
            .iter()
            .zip(applied_lanes)
            .map(|(sent, &applied)| sent.wrapping_sub(applied));
        let column = self.live_columns[quantity].as_mut_slice();
        let mut wrap_count = 0;
        for (&cell, amount) in link.local_cells.iter().zip(amounts.clone()) {
            let (balance, has_wrapped) = column[cell as usize].overflowing_add(amount);
            column[cell as usize] = balance;
            wrap_count += u64::from(has_wrapped);
        }
        self.fields[quantity].count_logged_units(total.into());
        if wrap_count == 0 {
            return Ok(());
        }
        Err(explain_overflow(
            column,
            &link.local_cells,
            QuantityId(quantity as u16),
            &amounts.collect::<Vec<_>>(),
        ))
    }
}

/// Names a cell of `column` that wrapped when `amounts` were added to `cells`.
#[cold]
fn explain_overflow(
    column: &[u64],
    cells: &[u32],
    quantity: QuantityId,
    amounts: &[u64],
) -> Refusal {
    let mut balances = std::collections::BTreeMap::new();
    let mut refusals = cells
        .iter()
        .zip(amounts)
        .rev()
        .filter_map(|(&cell, &amount)| {
            let balance = balances.entry(cell).or_insert(column[cell as usize]);
            *balance = balance.wrapping_sub(amount);
            Sign::Credit
                .apply_checked(Location::Cell(cell), quantity, *balance, amount)
                .err()
        });
    refusals.next().expect("a credit wrapped")
}
