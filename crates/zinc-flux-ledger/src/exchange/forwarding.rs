//! Moves link input from a storage node's [`LinkExchange`] to a remote host's [`LinkInbox`].
//!
//! Invariant: the host takes transfers only if they continue those that it holds, so a lost or
//! repeated [`LinkInput`], or one from a new storage leader, neither drops nor repeats a transfer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::frame::{read_section, write_section};
use super::input::read_totals;
use super::lanes::summarize_section;
use super::{LinkExchange, LinkInbox, LinkSession};
use crate::codec::{DecodeError, Reader, write_index, write_integer, write_value};
use crate::halo::read_halo;
use crate::input_tags::{
    compute_acknowledgement_tag, compute_credit_tag, compute_parcel_tag, weigh_total,
};
use crate::state::Parcel;
use crate::{CutMarker, ForwardedValues, QuantityDefinition, RegionId, RegionState};

/// Each flag announces one part of a link's input. The parts follow in this order.
const TRANSFERS_FLAG: u8 = 1;
const ACKNOWLEDGEMENT_FLAG: u8 = 2;
const HALO_FLAG: u8 = 4;
const HALTS_FLAG: u8 = 8;

/// What a region's frames have delivered since the previous [`LinkExchange::drain_input`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkInput {
    marker: CutMarker,
    has_occupied_neighbor: bool,
    /// Empty unless a neighbor has sent quantities that the region has not committed.
    registry: Vec<(QuantityDefinition, u64)>,
    /// The index, the flags and the parts of each link that has input.
    links: Bytes,
}

/// Why a [`LinkInput`] was not merged completely.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum InputError {
    /// Everything else was merged. Storage must call [`LinkExchange::restart_input`].
    #[error(
        "the transfers from region {peer} follow sequence number {base_sequence}, but the host holds {held_sequence}"
    )]
    MissingBase {
        peer: RegionId,
        base_sequence: u64,
        held_sequence: u64,
    },
    /// The inbox is partly changed, and must not be used again.
    #[error("malformed link input: {0}")]
    Malformed(#[from] DecodeError),
}

/// How far the input of all links has been drained.
#[derive(Default)]
pub(super) struct DrainedInput {
    pub has_later_frame: bool,
    marker_epoch: u64,
    has_occupied_neighbor: Option<bool>,
}

impl LinkExchange {
    /// Returns whether [`drain_input`](Self::drain_input) may return something.
    pub fn has_undrained_input(&self) -> bool {
        self.drained.has_later_frame
    }

    /// Returns whether that input may be such that it must not wait for the host's next tick.
    pub fn has_undrained_urgent_input(&self) -> bool {
        self.drained.has_later_frame && self.inbox.may_have_urgent_input
    }

    /// Returns whether that input may wake the region. It must not wait either, but may cause no record.
    pub fn has_undrained_occupancy(&self) -> bool {
        self.inbox.has_occupied_neighbor && self.drained.has_occupied_neighbor != Some(true)
    }

    /// Removes the received input for a remote host, and adds its marker and registry to `values`.
    pub fn drain_input(&mut self, values: &mut ForwardedValues) -> Option<LinkInput> {
        let (inbox, drained) = (&mut self.inbox, &mut self.drained);
        if !std::mem::take(&mut drained.has_later_frame) {
            return None;
        }
        let mut links = Vec::new();
        for (index, session) in inbox.links.iter_mut().enumerate() {
            session.drain_input(index, &mut links);
        }
        let registry = inbox.peer_registry.clone();
        if !registry.is_empty() {
            values.add_quantities(&registry);
        }
        let marker = inbox.marker;
        let has_new_marker = marker.epoch > drained.marker_epoch;
        if has_new_marker {
            drained.marker_epoch = marker.epoch;
            values.add_marker(marker);
        }
        let has_occupied_neighbor = inbox.has_occupied_neighbor;
        let has_new_occupancy = drained.has_occupied_neighbor.replace(has_occupied_neighbor)
            != Some(has_occupied_neighbor);
        (has_new_marker || has_new_occupancy || !links.is_empty() || !registry.is_empty()).then(
            || LinkInput {
                marker,
                has_occupied_neighbor,
                registry,
                links: links.into(),
            },
        )
    }

    /// Requests full frames, so that later input needs no base beyond the committed `state`. Call it
    /// whenever input that was collected or drained may not have reached the current leader.
    pub fn restart_input(&mut self, state: &RegionState) {
        self.follow_committed_state(state);
        for (session, link) in self.inbox.links.iter_mut().zip(&state.links) {
            session.restart_input(link);
            session.is_reply_due = true;
        }
        self.idle_until = None;
        self.drained = DrainedInput {
            has_later_frame: true,
            ..DrainedInput::default()
        };
    }
}

impl LinkInbox {
    /// Adds the `input` that a storage node has drained.
    pub fn merge_input(&mut self, input: LinkInput) -> Result<(), InputError> {
        self.may_have_urgent_input = true;
        self.has_occupied_neighbor = input.has_occupied_neighbor;
        if input.marker.epoch > self.marker.epoch {
            self.marker = input.marker;
        }
        if input.registry.len() > self.peer_registry.len() {
            self.peer_registry = input.registry;
        }
        let (mut reader, mut result) = (Reader::new(&input.links), Ok(()));
        while !reader.is_empty() {
            let index = reader.read_index("link", self.links.len())?;
            let (session, flags) = (&mut self.links[index], reader.read_byte()?);
            if flags & TRANSFERS_FLAG != 0 {
                result = result.and(session.merge_transfers(&mut reader)?);
            }
            session.merge_control_input(flags, &mut reader)?;
        }
        result
    }
}

impl LinkSession {
    fn drain_input(&mut self, index: usize, output: &mut Vec<u8>) {
        let has_transfers = self.received.sequence > self.drained_sequence;
        let has_acknowledgement = self.acknowledgement.sequence > self.drained_acknowledgement
            && !self.acknowledgement.totals.is_empty();
        let has_halo = !self.inbound_halo.is_empty();
        let has_halts = self.list_halt_causes().next().is_some();
        let flags = (u8::from(has_transfers) * TRANSFERS_FLAG)
            | (u8::from(has_acknowledgement) * ACKNOWLEDGEMENT_FLAG)
            | (u8::from(has_halo) * HALO_FLAG)
            | (u8::from(has_halts) * HALTS_FLAG);
        if flags == 0 {
            return;
        }
        write_index(index, output);
        output.push(flags);
        if has_transfers {
            self.drain_transfers(output);
        }
        if has_acknowledgement {
            let (sequence, totals) = (self.acknowledgement.sequence, &self.acknowledgement.totals);
            let mut checksum = 0u64;
            read_totals(totals, |quantity, total| {
                checksum = checksum.wrapping_add(weigh_total(quantity, total));
            })
            .expect("the totals were validated on receipt");
            let tag = compute_acknowledgement_tag(self.peer, sequence, checksum);
            write_integer(sequence, output);
            write_integer(tag, output);
            write_section(totals, output);
            self.drained_acknowledgement = sequence;
        }
        if has_halo {
            write_section(&self.inbound_halo, output);
            self.inbound_halo.clear();
        }
        if has_halts {
            write_value(&(self.outbound_halt_cause, self.inbound_halt_cause), output);
        }
    }

    fn drain_transfers(&mut self, output: &mut Vec<u8>) {
        let sequence = self.received.sequence;
        let tag = compute_credit_tag(self.peer, sequence, self.get_received_checksum());
        let received = &mut self.received;
        received.lanes.compact_section();
        for integer in [
            std::mem::replace(&mut self.drained_sequence, sequence),
            sequence,
            tag,
            received.is_cumulative.into(),
            received.parcels.len() as u64,
        ] {
            write_integer(integer, output);
        }
        write_section(received.lanes.as_section(), output);
        for parcel in &received.parcels {
            write_value(&(parcel, compute_parcel_tag(parcel)), output);
        }
        received.clear();
    }

    /// Reads the result of [`drain_transfers`](Self::drain_transfers). The inner error is a missing base.
    fn merge_transfers(
        &mut self,
        reader: &mut Reader,
    ) -> Result<Result<(), InputError>, DecodeError> {
        let (base_sequence, sequence) = (reader.read_integer()?, reader.read_integer()?);
        let (tag, is_cumulative) = (reader.read_integer()?, reader.read_integer()? != 0);
        let (parcel_count, lanes) = (reader.read_integer()?, read_section(reader)?);
        summarize_section(lanes, self.pair_count)?;
        let parcels: Vec<(Parcel, u64)> = (0..parcel_count)
            .map(|_| reader.read_value())
            .collect::<Result<_, _>>()?;
        let (held_sequence, received) = (self.received.sequence, &mut self.received);
        if sequence <= held_sequence {
            return Ok(Ok(()));
        }
        if base_sequence > held_sequence || (base_sequence < held_sequence && !is_cumulative) {
            return Ok(Err(InputError::MissingBase {
                peer: self.peer,
                base_sequence,
                held_sequence,
            }));
        }
        received.add_lanes(sequence, lanes, is_cumulative);
        received.counter_tag = tag;
        for (parcel, tag) in parcels {
            if parcel.sequence > held_sequence {
                received.parcel_tag_sum = received.parcel_tag_sum.wrapping_add(tag);
                received.parcels.push(parcel);
            }
        }
        Ok(Ok(()))
    }

    fn merge_control_input(&mut self, flags: u8, reader: &mut Reader) -> Result<(), DecodeError> {
        if flags & ACKNOWLEDGEMENT_FLAG != 0 {
            let (sequence, tag) = (reader.read_integer()?, reader.read_integer()?);
            let totals = read_section(reader)?;
            read_totals(totals, |_, _| {})?;
            if sequence > self.acknowledgement.sequence {
                self.acknowledgement.assign(sequence, totals);
                self.acknowledgement.tag = tag;
            }
        }
        if flags & HALO_FLAG != 0 {
            let halo = read_section(reader)?;
            read_halo(halo, self.pair_count, |_| {})?;
            halo.clone_into(&mut self.inbound_halo);
        }
        if flags & HALTS_FLAG != 0 {
            (self.outbound_halt_cause, self.inbound_halt_cause) = reader.read_value()?;
        }
        Ok(())
    }
}
