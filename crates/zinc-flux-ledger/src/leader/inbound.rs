//! Logging of what the link exchange has received.
//!
//! Invariant: a link's backlog is credited whole or not at all, so applied state is always a prefix
//! of the send order. The marker of a higher epoch precedes every use of the frame that carried it.

use multiversion::multiversion;
use zinc_flux_prefetch::prefetch_slice;

use super::RegionLeader;
use crate::codec::{for_each_section_vector, write_section_vector};
use crate::exchange::{LimitedLinks, LinkConditions, ReceivedTransfers};
use crate::fields::FieldStore;
use crate::limits::MAX_ESCROW_BOUND;
use crate::record::{Event, write_transfers_header};
use crate::sign::Sign;
use crate::state::Link;
use crate::{Direction, HaltCause, LinkId, LinkInbox, Location, QuantityId, Refusal};

/// A slower region logs the acknowledgement of a parcel without waiting for a tick.
const MIN_FAST_HZ: f64 = 10.0;

impl RegionLeader {
    /// Returns whether `inbox` holds input that must not wait for the next tick: a parcel, a
    /// higher epoch, a halt cause, or in a slow region the acknowledgement of a parcel.
    pub fn has_urgent_input(&self, inbox: &LinkInbox) -> bool {
        if !inbox.may_have_urgent_input {
            return false;
        }
        let mut links = self.logged.links.iter().zip(&inbox.links).enumerate();
        inbox.marker.epoch > self.logged.marker.epoch
            || (self.is_slow() && self.has_acknowledged_parcel(inbox))
            || links.any(|(index, (link, session))| {
                session.belongs_to(link)
                    && (!session.received.parcels.is_empty()
                        || self.has_creditable_parcel(index)
                        || session.has_unlogged_halt(link))
            })
    }

    /// Returns whether `inbox` holds the acknowledgement of a parcel. Unless a tick is imminent,
    /// [`apply_urgent_input`](Self::apply_urgent_input) must release it.
    pub fn has_acknowledged_parcel(&self, inbox: &LinkInbox) -> bool {
        let mut links = self.logged.links.iter().zip(&inbox.links);
        inbox.may_have_urgent_input
            && links.any(|(link, session)| {
                session.belongs_to(link)
                    && link.outbound.halt_cause.is_none()
                    && link.has_parcel_up_to(session.acknowledgement.sequence)
            })
    }

    fn is_slow(&self) -> bool {
        self.logged.tick_rate.get_hz() < MIN_FAST_HZ
    }

    /// Appends the input that [`has_urgent_input`](Self::has_urgent_input) reports to the open
    /// record. A link with a parcel is credited whole, lanes included, to keep the send order.
    pub fn apply_urgent_input(&mut self, inbox: &mut LinkInbox) {
        self.collect_input(inbox);
        self.apply_control_input();
        for link in 0..self.links.len() {
            if self.has_creditable_parcel(link) {
                self.credit_link(link);
            }
        }
        inbox.set_link_conditions(self.list_link_conditions());
    }

    /// Takes what `inbox` has received, for the next tick. The epoch, new quantities and halts
    /// are logged at once.
    pub fn collect_input(&mut self, inbox: &mut LinkInbox) {
        prefetch_slice(&self.links);
        prefetch_slice(&self.logged.links);
        if self.spare_output.capacity() == 0 {
            std::mem::swap(&mut self.spare_output, &mut inbox.spare_output);
        }
        self.append_marker(inbox.marker);
        self.append_registry(&inbox.peer_registry);
        for (index, session) in inbox.links.iter_mut().enumerate() {
            if !self
                .logged
                .links
                .get(index)
                .is_some_and(|link| session.belongs_to(link))
            {
                continue;
            }
            for (direction, cause) in session.list_halt_causes() {
                self.append_halt(index, direction, cause);
            }
            let link = &mut self.links[index];
            // Credited transfers are retained until now, because their tick could be rolled back.
            if link.received.sequence <= self.logged.links[index].inbound.counters.sequence {
                link.received.clear();
            }
            link.received.append(&mut session.received);
            if session.acknowledgement.sequence > link.acknowledgement.sequence {
                link.acknowledgement.assign(
                    session.acknowledgement.sequence,
                    &session.acknowledgement.totals,
                );
                link.acknowledgement.tag = session.acknowledgement.tag;
            }
            if !session.inbound_halo.is_empty() {
                std::mem::swap(&mut link.encoded_halo, &mut session.inbound_halo);
                session.inbound_halo.clear();
            }
        }
    }

    /// Returns what limited the links in the latest tick, or refused their latest credit.
    pub(crate) fn list_link_conditions(&self) -> LimitedLinks {
        let limited_links = self.links.iter().enumerate().filter(|(_, link)| {
            !link.throttled_quantities.is_empty() || link.credit_refusal.is_some()
        });
        let conditions = limited_links.map(|(index, link)| {
            let conditions = LinkConditions {
                throttled_quantities: link.throttled_quantities.clone(),
                credit_refusal: link.credit_refusal.clone(),
            };
            (index, conditions)
        });
        conditions.collect()
    }

    /// Prefetches the counters and the collected transfers.
    pub(crate) fn prefetch_links(&self) {
        for (link, leader_link) in self.logged.links.iter().zip(&self.links) {
            prefetch_slice(&link.local_cells);
            link.prefetch_counters();
            prefetch_slice(leader_link.received.lanes.as_section());
        }
    }

    /// Checks the collected input against the counters, and logs acknowledgements and halts. None
    /// of this is ever rolled back.
    pub(crate) fn apply_control_input(&mut self) {
        for link in 0..self.links.len() {
            self.apply_acknowledgement(link);
            if self.links[link].received.is_cumulative {
                self.subtract_applied_lanes(link);
            }
        }
    }

    /// Turns the `sent` counters of a full frame into `sent - applied`.
    fn subtract_applied_lanes(&mut self, index: usize) {
        let (link, received) = (&self.logged.links[index], &mut self.links[index].received);
        let mut lanes = received.lanes.decode_lanes();
        received.clear_lanes();
        let mut has_negative_escrow = false;
        for (row, applied_lanes) in link.inbound.counters.lanes.iter_rows() {
            let (_, lanes) = lanes.get_or_insert_row(row.quantity);
            for (units, &applied_units) in lanes.iter_mut().zip(applied_lanes) {
                *units = units.wrapping_sub(applied_units);
            }
        }
        let mut section = Vec::new();
        for (row, amounts) in lanes.iter_rows() {
            has_negative_escrow |= amounts.iter().any(|&units| units > MAX_ESCROW_BOUND);
            if amounts.iter().any(|&units| units != 0) {
                write_section_vector(row.quantity, amounts, &mut section);
            }
        }
        received.lanes.add_section(&section);
        if has_negative_escrow {
            self.append_halt(index, Direction::Inbound, HaltCause::AppliedExceedsSent);
        }
    }

    fn has_backlog(&self, index: usize) -> bool {
        let inbound = &self.logged.links[index].inbound;
        self.links[index].received.sequence > inbound.counters.sequence
            && inbound.halt_cause.is_none()
    }

    /// Returns whether the backlog includes a parcel. A refused backlog waits for the next tick.
    fn has_creditable_parcel(&self, index: usize) -> bool {
        let link = &self.links[index];
        !link.received.parcels.is_empty()
            && link.credit_refusal.is_none()
            && self.has_backlog(index)
    }

    /// Credits the backlog of `link`. If any part is refused, all of it stays in escrow.
    pub(crate) fn credit_link(&mut self, link: usize) {
        if !self.has_backlog(link) {
            return;
        }
        let savepoint = self.create_savepoint();
        let mut received = std::mem::take(&mut self.links[link].received);
        received.lanes.compact_section();
        let refusal = self.append_credits(link, &received).err();
        if refusal.is_some() {
            self.roll_back_to(savepoint);
        }
        let link = &mut self.links[link];
        (link.received, link.credit_refusal) = (received, refusal.map(Box::new));
    }

    fn append_credits(&mut self, link: usize, received: &ReceivedTransfers) -> Result<(), Refusal> {
        let step = received.sequence - self.logged.links[link].inbound.counters.sequence;
        write_transfers_header(link, Direction::Inbound, step, &mut self.record);
        self.record.extend_from_slice(received.lanes.as_section());
        (self.record).add_input_tag(received.counter_tag.wrapping_add(received.parcel_tag_sum));
        self.logged.links[link].advance_sequence(Direction::Inbound, step);
        credit_lanes(
            received.lanes.as_section(),
            &mut self.logged.links[link],
            &mut self.fields,
        )?;
        let accounts = received.parcels.iter().map(|parcel| parcel.account_id);
        self.logged.get_accounts().prefetch_slots(accounts);
        for parcel in &received.parcels {
            (self.logged).execute_parcel_credit(link, parcel, &mut self.undo_log)?;
            self.write_event(&Event::Arrival {
                link: LinkId(link as u16),
                parcel: parcel.clone(),
            });
        }
        Ok(())
    }
}

/// Adds `section` to the live cells and the `applied` counters. It does so even where
/// a cell overflows, so that a rollback can treat every entry alike.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn credit_lanes(section: &[u8], link: &mut Link, fields: &mut FieldStore) -> Result<(), Refusal> {
    let mut overflow = None;
    for_each_section_vector(
        section,
        link.get_pair_count(),
        #[inline(always)]
        |quantity, amounts| {
            let (field, mut total) = (fields.get_field_mut(quantity), 0);
            let (row, lanes) = link.inbound.counters.lanes.get_or_insert_row(quantity);
            amounts.for_each_block(
                #[inline(always)]
                |pairs, block| {
                    let (lanes, cells) = (&mut lanes[pairs.clone()], &link.local_cells[pairs]);
                    block.for_each_value(
                        #[inline(always)]
                        |pair, amount| {
                            let balance = field.write_transfer(cells[pair], Sign::Credit, amount);
                            if balance.checked_add(amount).is_none() {
                                std::hint::cold_path();
                                overflow = Some((cells[pair], quantity, amount, balance));
                            }
                            lanes[pair] = lanes[pair].wrapping_add(amount);
                            total += u128::from(amount);
                        },
                    );
                },
            );
            row.total = row.total.wrapping_add(total);
            fields.count_logged_units(quantity, total);
        },
    );
    overflow.map_or(Ok(()), |(cell, quantity, amount, balance)| {
        Err(Refusal::BalanceOverflow {
            location: Location::Cell(cell),
            quantity: QuantityId(quantity as u16),
            amount,
            balance,
        })
    })
}
