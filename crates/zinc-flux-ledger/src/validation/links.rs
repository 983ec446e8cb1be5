//! Validates the sends, credits and acknowledgements of a record, and builds its frames' contents.
//!
//! Invariant: a credit's tag covers the link's cumulative counters, so after each accepted credit they
//! equal the sender's at the same sequence number.

use multiversion::multiversion;

use super::field_totals::FieldTotals;
use super::{RecordCheck, ValidationError, check_entry};
use crate::codec::{PackedVector, Reader, check_field, for_each_section_vector};
use crate::exchange::{LinkOutput, compute_checksum, encode_totals, read_section, weigh_vector};
use crate::halo::read_halo;
use crate::input_tags::{
    compute_acknowledgement_tag, compute_credit_tag, compute_parcel_tag, weigh_total,
};
use crate::state::{Link, Parcel};
use crate::tick::LoggedSend;
use crate::{Direction, LinkId, QuantityId, Refusal, TickOutput, TickReport};

/// What the validator knows about the links beyond their state.
pub(super) struct LinkTracker {
    /// The checksum of each link's applied lanes.
    applied_checksums: Vec<u64>,
    /// The sends of the current record. Their sections count from its end.
    sends: Vec<LoggedSend>,
    /// Whether the current record has sent on each link.
    has_sent: Vec<bool>,
    /// The link of the latest credit and its previous sequence number, while its arrivals may follow.
    open_credit: Option<(usize, u64)>,
    buffer: Vec<u8>,
}

impl LinkTracker {
    pub fn new(links: &[Link]) -> Self {
        let checksums = (links.iter())
            .map(|link| compute_checksum(&link.inbound.counters.lanes, link.get_pair_count()));
        Self {
            applied_checksums: checksums.collect(),
            sends: Vec::new(),
            has_sent: vec![false; links.len()],
            open_credit: None,
            buffer: Vec::new(),
        }
    }

    pub fn begin_record(&mut self) {
        self.sends.clear();
        self.has_sent.fill(false);
    }
}

/// Adds `section` to one end of `link`, and returns its checksum. Sends must fit the link's capacity.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn add_section(
    link: &mut Link,
    direction: Direction,
    section: &[u8],
    field_totals: &mut FieldTotals,
) -> Result<u64, ValidationError> {
    let (mut checksum, mut excess) = (0u64, None);
    for_each_section_vector(
        section,
        link.get_pair_count(),
        #[inline(always)]
        |quantity, amounts| {
            let capacity = (direction == Direction::Outbound).then(|| link.get_capacity(quantity));
            let units = link.add_amounts(direction, quantity, amounts);
            if let Some(capacity) = capacity.filter(|&capacity| units > capacity.into()) {
                excess = Some((quantity, units, capacity));
            }
            checksum = checksum.wrapping_add(weigh_vector(quantity, amounts));
            field_totals.mark_written(quantity);
        },
    );
    excess.map_or(Ok(checksum), |(quantity, units, capacity)| {
        Err(ValidationError::EscrowAboveBound {
            peer: link.peer,
            quantity: QuantityId(quantity as u16),
            units,
            capacity,
        })
    })
}

impl RecordCheck<'_> {
    /// `remaining_bytes` of the record follow `section`.
    pub(super) fn apply_send(
        &mut self,
        index: usize,
        step: u64,
        section: &[u8],
        remaining_bytes: usize,
    ) -> Result<(), ValidationError> {
        let link = &mut self.state.links[index];
        let is_open = !link.is_closed && link.outbound.halt_cause.is_none();
        check_entry(self.has_tick && is_open, "a send")?;
        let is_first = !std::mem::replace(&mut self.links.has_sent[index], true);
        check_field(step == u64::from(is_first), "send step", step as usize)?;
        link.advance_sequence(Direction::Outbound, step);
        self.links.sends.push(LoggedSend {
            link: index,
            section: remaining_bytes..remaining_bytes + section.len(),
            checksum: add_section(link, Direction::Outbound, section, self.field_totals)?,
        });
        Ok(())
    }

    pub(super) fn apply_credit(
        &mut self,
        index: usize,
        step: u64,
        section: &[u8],
    ) -> Result<(), ValidationError> {
        let link = &mut self.state.links[index];
        let sequence = link.inbound.counters.sequence;
        check_entry(
            link.inbound.halt_cause.is_none(),
            "a credit on a halted link",
        )?;
        let is_advancing = sequence.wrapping_add(step) > sequence;
        check_field(is_advancing, "credit step", step as usize)?;
        link.advance_sequence(Direction::Inbound, step);
        let checksum = add_section(link, Direction::Inbound, section, self.field_totals)?;
        let applied_checksum = &mut self.links.applied_checksums[index];
        *applied_checksum = applied_checksum.wrapping_add(checksum);
        (self.links.open_credit, self.has_credit) = (Some((index, sequence)), true);
        Ok(())
    }

    pub(super) fn check_arrival(
        &mut self,
        link: LinkId,
        parcel: &Parcel,
    ) -> Result<(), ValidationError> {
        let is_credited = self.links.open_credit.is_some_and(|(index, sequence)| {
            index == usize::from(link.0) && parcel.sequence > sequence
        });
        check_entry(is_credited, "an arrival outside its credit")?;
        self.add_tag(compute_parcel_tag(parcel));
        Ok(())
    }

    /// Counts the tag of the latest credit, whose arrivals have all been applied.
    pub(super) fn end_credit(&mut self) {
        if let Some((index, _)) = self.links.open_credit.take() {
            let link = &self.state.links[index];
            let applied = &link.inbound.counters;
            let checksum = self.links.applied_checksums[index].wrapping_add(applied.parcel_digest);
            self.add_tag(compute_credit_tag(link.peer, applied.sequence, checksum));
        }
    }

    pub(super) fn apply_acknowledgement(
        &mut self,
        index: usize,
        lag: u64,
        escrow: PackedVector,
    ) -> Result<(), ValidationError> {
        let link = &mut self.state.links[index];
        let sequence = link.outbound.counters.sequence.saturating_sub(lag);
        let is_advancing = sequence > link.acknowledged_sequence;
        check_field(is_advancing, "acknowledgement lag", lag as usize)?;
        self.is_deferrable &= !link.has_parcel_up_to(sequence);
        link.apply_acknowledgement(lag, escrow);
        let rows = link.outbound.counters.lanes.get_rows().iter();
        let checksum = rows
            .map(|row| weigh_total(row.quantity, (row.total as u64).wrapping_sub(row.escrow)))
            .fold(0, u64::wrapping_add);
        let tag = compute_acknowledgement_tag(link.peer, sequence, checksum);
        self.add_tag(tag);
        Ok(())
    }

    /// Builds what the leader has built for the tick in `record`, which has been applied.
    pub(super) fn build_output(
        &mut self,
        record: &[u8],
        report: TickReport,
    ) -> Result<TickOutput, ValidationError> {
        self.check_conditions(&report)?;
        let LinkTracker { sends, buffer, .. } = &mut *self.links;
        for send in &mut *sends {
            send.section = record.len() - send.section.end..record.len() - send.section.start;
        }
        let links = &self.state.links;
        let capacity_bytes = LoggedSend::estimate_output(sends, links.len()) + report.halos.len();
        let mut output = TickOutput::new(self.state, Vec::new(), capacity_bytes);
        sends.sort_by_key(|send| send.link);
        let (mut sends, mut halos) = (&sends[..], Reader::new(&report.halos));
        for (index, link) in links.iter().enumerate() {
            // A neighbor would drop every frame that repeats a malformed halo.
            let halo = read_section(&mut halos)?;
            read_halo(halo, link.get_pair_count(), |_| {})?;
            let lane_checksum = LoggedSend::take_lanes(&mut sends, index, record, buffer);
            let lanes_end = buffer.len();
            encode_totals(&link.inbound.counters, buffer);
            output.push_link(&LinkOutput {
                sent_sequence: link.outbound.counters.sequence,
                applied_sequence: link.inbound.counters.sequence,
                applied_totals: &buffer[lanes_end..],
                lanes: &buffer[..lanes_end],
                lane_checksum,
                halo,
            });
        }
        halos.check_end()?;
        output.conditions = report.conditions;
        Ok(output)
    }

    fn check_conditions(&mut self, report: &TickReport) -> Result<(), ValidationError> {
        for (_, conditions) in &report.conditions {
            let refused_quantity = match conditions.credit_refusal.as_deref() {
                Some(Refusal::BalanceOverflow { quantity, .. }) => Some(quantity),
                _ => None,
            };
            for quantity in (conditions.throttled_quantities.iter()).chain(refused_quantity) {
                let index = usize::from(quantity.0);
                check_field(index < self.state.quantities.len(), "quantity", index)?;
            }
            self.is_deferrable &= conditions.throttled_quantities.is_empty();
        }
        Ok(())
    }
}
