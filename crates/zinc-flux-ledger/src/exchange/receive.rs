//! Handling of an inbound frame.
//!
//! Invariant: every section that will be used is validated first, so a malformed frame changes
//! nothing. The counters of a duplicate or older frame are skipped undecoded.

use std::time::Duration;

use super::frame::{Frame, FrameCounters};
use super::schedule::TickSchedule;
use super::{Acknowledgement, LinkExchange, LinkSession};
use crate::codec::{DecodeError, PackedVector, Reader, check_field, read_quantity_vectors};
use crate::halo::read_halo;
use crate::limits::{MAX_ESCROW_BOUND, MAX_FRAME_BYTES, MAX_PARCEL_COUNT, MAX_QUANTITY_COUNT};
use crate::prefetch::prefetch_slice;
use crate::state::{Link, Parcel};
use crate::{HaltCause, LinkId, QuantityDefinition, RegionId, RegionState};

/// The result of handling a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameReceipt {
    /// The border on which the frame arrived.
    pub link: LinkId,
    /// The inbound sequence number that this leader now holds, if the frame advanced it.
    pub new_sequence: Option<u64>,
}

/// Why a frame was dropped without effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum FrameError {
    #[error("region {from} is not a neighbor of region {to}")]
    NotNeighbor { from: RegionId, to: RegionId },
    #[error("the frame has {byte_count} bytes, above the limit of {MAX_FRAME_BYTES}")]
    Oversized { byte_count: usize },
    #[error("malformed frame: {0}")]
    Malformed(#[from] DecodeError),
}

/// The validated transfers of a frame that advances the link.
struct Payload {
    /// The number of quantities that the lanes and parcels require.
    quantity_count: usize,
    /// The parcels that the session does not hold yet.
    parcels: Vec<Parcel>,
}

impl LinkExchange {
    /// Handles a frame that the region `from` sent. `state` is this region's committed state.
    pub fn handle_frame(
        &mut self,
        now: Duration,
        state: &RegionState,
        from: RegionId,
        bytes: &[u8],
    ) -> Result<FrameReceipt, FrameError> {
        let link_id = state
            .find_link(from)
            .ok_or(FrameError::NotNeighbor { from, to: state.id })?;
        if bytes.len() > MAX_FRAME_BYTES {
            return Err(FrameError::Oversized {
                byte_count: bytes.len(),
            });
        }
        let frame = Frame::decode(bytes)?;
        let (link, session) = (
            &state.links[usize::from(link_id.0)],
            &mut self.links[usize::from(link_id.0)],
        );
        session.follow_committed_state(link);

        let held_sequence = session.received.counters.sequence;
        let can_advance = session.can_advance(&frame, link);
        if can_advance {
            prefetch_slice(&link.outbound.counters.lane_totals);
            session.prefetch_inbound();
        }
        let payload = can_advance
            .then(|| read_payload(&frame, link, held_sequence))
            .transpose()?;
        let registry = read_registry(frame.registry, state, self.peer_registry.len())?;
        let is_new_acknowledgement = frame.acknowledged_sequence > session.acknowledgement.sequence;
        let totals = if is_new_acknowledgement {
            read_totals(frame.acknowledged_totals)?
        } else {
            None
        };
        read_halo(frame.halo, link.get_pair_count(), |_, _, _| {})?;

        if frame.marker.epoch > self.marker.epoch {
            self.marker = frame.marker;
        }
        if let Some(registry) = registry {
            self.peer_registry = registry;
        }
        session.handle_header(now, &frame);
        let previous_progress = session.get_progress();
        if let Some(totals) = totals {
            session.handle_acknowledgement(
                frame.acknowledged_sequence,
                totals,
                link,
                &mut self.scratch_totals,
            );
        }
        session.handle_receipt(&frame);
        let quantity_count = state.quantities.len().max(self.peer_registry.len());
        match payload {
            // A full frame brings the definition of the unknown quantity.
            Some(payload) if payload.quantity_count > quantity_count => {
                session.request_full_frame()
            }
            Some(payload) => {
                session
                    .received
                    .counters
                    .grow(quantity_count, link.get_pair_count());
                session.advance_received(&frame, payload.parcels, link.get_pair_count());
            }
            None => session.handle_skipped_payload(&frame, link),
        }
        if session.get_progress() != previous_progress {
            session.probe_time = None;
            session.arm_probe_timer(now, self.schedule.period, link);
        }
        self.may_have_urgent_input |= session.may_have_urgent_input(link);
        if session.is_reply_due || session.is_full_frame_due || session.release_time.is_some() {
            self.idle_condition = None;
        } else if let (Some((_, end_time)), Some(probe_time)) =
            (&mut self.idle_condition, session.probe_time)
        {
            *end_time = probe_time.min(*end_time);
        }
        let sequence = session.received.counters.sequence;
        Ok(FrameReceipt {
            link: link_id,
            new_sequence: (sequence > held_sequence).then_some(sequence),
        })
    }
}

fn read_totals(section: &[u8]) -> Result<Option<PackedVector<'_>>, DecodeError> {
    if section.is_empty() {
        return Ok(None);
    }
    let mut reader = Reader::new(section);
    let quantity_count = reader.read_index("quantity count", MAX_QUANTITY_COUNT + 1)?;
    let totals = PackedVector::read(&mut reader, quantity_count)?;
    reader.check_end()?;
    Ok(Some(totals))
}

fn read_payload(frame: &Frame, link: &Link, held_sequence: u64) -> Result<Payload, DecodeError> {
    let mut quantity_count = 0;
    read_quantity_vectors(frame.lanes, link.get_pair_count(), |quantity, _| {
        quantity_count = quantity_count.max(quantity + 1);
    })?;

    let (mut parcels, mut previous_sequence) = (Vec::new(), 0);
    let mut reader = Reader::new(frame.parcels);
    while !reader.is_empty() {
        let parcel: Parcel = reader.read_value()?;
        let is_in_order = (previous_sequence..=frame.sequence).contains(&parcel.sequence);
        check_field(is_in_order, "parcel sequence", parcel.sequence as usize)?;
        check_field(
            parcels.len() < MAX_PARCEL_COUNT,
            "parcel count",
            parcels.len() + 1,
        )?;
        previous_sequence = parcel.sequence;
        if let Some((quantity, _)) = parcel.account.balances.last_key_value() {
            quantity_count = quantity_count.max(usize::from(quantity.0) + 1);
        }
        if parcel.sequence > held_sequence {
            parcels.push(parcel);
        }
    }
    Ok(Payload {
        quantity_count,
        parcels,
    })
}

/// Returns the sender's quantities and bounds, if there are more than this region knows.
#[inline]
fn read_registry(
    section: &[u8],
    state: &RegionState,
    pending_length: usize,
) -> Result<Option<Vec<(QuantityDefinition, u64)>>, DecodeError> {
    if section.is_empty() {
        return Ok(None);
    }
    let mut reader = Reader::new(section);
    let length = reader.read_index("quantity count", MAX_QUANTITY_COUNT + 1)?;
    if length <= state.quantities.len().max(pending_length) {
        return Ok(None);
    }
    state.check_quantity_count(length)?;
    let entries = (0..length).map(|_| {
        let (definition, bound) = reader.read_value()?;
        check_field(bound <= MAX_ESCROW_BOUND, "bound", bound as usize)?;
        Ok((definition, bound))
    });
    entries.collect::<Result<_, _>>().map(Some)
}

impl LinkSession {
    /// Returns the values whose change restarts the probe timer.
    fn get_progress(&self) -> (u64, u64, bool, bool) {
        (
            self.acknowledgement.sequence,
            self.delivered_sequence,
            self.needs_full_frame,
            self.is_probing,
        )
    }

    fn is_receiving(&self, link: &Link) -> bool {
        self.inbound_evidence.is_none() && link.inbound.halt_cause.is_none()
    }

    fn can_advance(&self, frame: &Frame, link: &Link) -> bool {
        let distance = frame
            .sequence
            .saturating_sub(self.received.counters.sequence);
        distance > 0
            && frame
                .base_distance
                .is_none_or(|base_distance| base_distance == distance)
            && self.is_receiving(link)
    }

    fn request_full_frame(&mut self) {
        self.needs_full_frame = true;
        self.is_reply_due = true;
    }

    /// Handles the requests, the halo and the schedule.
    fn handle_header(&mut self, now: Duration, frame: &Frame) {
        self.is_reply_due |= frame.requests_reply;
        self.is_full_frame_due |= frame.requests_full_frame;
        // A new leader requests a full frame, and may start at its predecessor's log index.
        if frame.log_index > self.peer_log_index
            || frame.requests_full_frame
            || self.peer_schedule.period.is_zero()
        {
            self.peer_log_index = frame.log_index;
            self.peer_schedule = TickSchedule {
                period: Duration::from_micros(frame.tick_period_us),
                next_tick_time: frame
                    .next_tick_us
                    .map(|delay_us| now + Duration::from_micros(delay_us)),
            };
        }
        if frame.log_index == self.peer_log_index && !frame.halo.is_empty() {
            frame.halo.clone_into(&mut self.inbound_halo);
        }
    }

    fn handle_acknowledgement(
        &mut self,
        sequence: u64,
        packed_totals: PackedVector,
        link: &Link,
        spare_totals: &mut Vec<u64>,
    ) {
        if self.outbound_evidence.is_some() || link.outbound.halt_cause.is_some() {
            return;
        }
        let sent = &link.outbound.counters;
        let mut acknowledgement = Acknowledgement {
            sequence,
            totals: std::mem::take(spare_totals),
        };
        packed_totals.copy_to(&mut acknowledgement.totals);
        let max_escrow = acknowledgement.list_escrow(sent).max().unwrap_or(0);
        if sequence > sent.sequence || max_escrow > MAX_ESCROW_BOUND {
            self.outbound_evidence = Some(HaltCause::AppliedExceedsSent);
        } else if sequence == sent.sequence && max_escrow != 0 {
            self.outbound_evidence = Some(HaltCause::CounterMismatch);
        } else {
            *spare_totals = std::mem::replace(&mut self.acknowledgement, acknowledgement).totals;
        }
    }

    /// Notes what the peer's leader holds. A leader that requests a full frame may hold less than
    /// its predecessor.
    fn handle_receipt(&mut self, frame: &Frame) {
        let held_sequence = frame
            .acknowledged_sequence
            .saturating_add(frame.held_send_count);
        if held_sequence > self.delivered_sequence || frame.requests_full_frame {
            self.delivered_sequence = held_sequence;
        }
        self.is_probing &= held_sequence < self.probed_sequence;
    }

    fn advance_received(&mut self, frame: &Frame, parcels: Vec<Parcel>, pair_count: usize) {
        let counters = &mut self.received.counters;
        if frame.base_distance.is_none() {
            let mut full = FrameCounters::default();
            (full.sequence, full.parcel_digest) = (counters.sequence, counters.parcel_digest);
            full.grow(counters.sums.len(), pair_count);
            full.add_lanes(frame.lanes, pair_count);
            let mut lanes = full.lanes.iter().zip(&counters.lanes);
            if lanes.any(|(sent, &held)| sent.wrapping_sub(held) > MAX_ESCROW_BOUND) {
                self.inbound_evidence = Some(HaltCause::AppliedExceedsSent);
            }
            *counters = full;
        } else {
            counters.add_lanes(frame.lanes, pair_count);
        }
        for parcel in &parcels {
            counters.parcel_digest = counters.parcel_digest.wrapping_add(parcel.compute_digest());
        }
        self.needs_full_frame = false;
        if counters.get_checksum() != frame.checksum {
            self.inbound_evidence
                .get_or_insert(HaltCause::CounterMismatch);
        }
        // With evidence, the counters are never credited; reconciliation replaces the session.
        if self.inbound_evidence.is_none() {
            counters.sequence = frame.sequence;
            self.received.parcels.extend(parcels);
        }
    }

    fn handle_skipped_payload(&mut self, frame: &Frame, link: &Link) {
        let held = &self.received.counters;
        self.needs_full_frame &= frame.base_distance.is_some();
        if !self.is_receiving(link) {
            return;
        }
        if frame.sequence > held.sequence {
            return self.request_full_frame();
        }
        if frame.sequence == held.sequence && frame.checksum != held.get_checksum() {
            self.inbound_evidence = Some(HaltCause::CounterMismatch);
        }
        // A duplicate is answered with an acknowledgement. That answer is an empty delta, or brings
        // new transfers, so it is not answered in turn.
        self.is_reply_due |= frame.base_distance != Some(0);
    }
}
