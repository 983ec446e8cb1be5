//! Handling of an inbound frame.
//!
//! Invariant: every section that will be used is validated first, so a malformed frame changes
//! nothing. The counters of a duplicate or older frame are skipped undecoded.

use std::time::Duration;

use super::frame::Frame;
use super::input::read_totals;
use super::lanes::summarize_section;
use super::schedule::TickSchedule;
use super::transmit::PROBE_INTERVAL;
use super::{LinkExchange, LinkSession};
use crate::codec::{DecodeError, Reader, check_field};
use crate::halo::read_halo;
use crate::limits::{MAX_ESCROW_BOUND, MAX_FRAME_BYTES, MAX_PARCEL_COUNT, MAX_QUANTITY_COUNT};
use crate::state::Parcel;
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
    #[error("region {to} lacks the border on which region {from} sent the frame")]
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
    lane_checksum: u64,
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
        self.follow_committed_state(state);
        self.receive_frame(now, || state, from, bytes)
    }

    /// Like [`handle_frame`](Self::handle_frame), as of the latest record that the exchange has
    /// followed. It calls `get_state` only for a frame that defines a new quantity.
    pub fn receive_frame<'a>(
        &mut self,
        now: Duration,
        get_state: impl FnOnce() -> &'a RegionState,
        from: RegionId,
        bytes: &[u8],
    ) -> Result<FrameReceipt, FrameError> {
        let to = self.region;
        let index = (self.find_link(from)).ok_or(FrameError::NotNeighbor { from, to })?;
        if bytes.len() > MAX_FRAME_BYTES {
            return Err(FrameError::Oversized {
                byte_count: bytes.len(),
            });
        }
        let frame = Frame::decode(bytes)?;
        let session = &mut self.inbox.links[index];
        if frame.border_id != session.border_id {
            return Err(FrameError::NotNeighbor { from, to });
        }

        let held_sequence = session.received.sequence;
        let payload = session
            .can_advance(&frame)
            .then(|| read_payload(&frame, session.pair_count, held_sequence))
            .transpose()?;
        let known_count = self.quantity_count.max(self.inbox.peer_registry.len());
        let registry = read_registry(frame.registry, get_state, known_count)?;
        let has_new_acknowledgement = frame.acknowledged_sequence
            > session.acknowledgement.sequence
            && !frame.acknowledged_totals.is_empty();
        if has_new_acknowledgement {
            read_totals(frame.acknowledged_totals, |_, _| {})?;
        }
        read_halo(frame.halo, session.pair_count, |_| {})?;

        self.drained.has_later_frame = true;
        if frame.marker.epoch > self.inbox.marker.epoch {
            (self.inbox.marker, self.inbox.may_have_urgent_input) = (frame.marker, true);
        }
        if let Some(registry) = registry {
            self.inbox.peer_registry = registry;
        }
        session.handle_header(now, &frame);
        let (previous_progress, previous_probe_time) = (session.get_progress(), session.probe_time);
        let has_new_occupancy = session.handle_occupancy(&frame, self.is_occupied);
        if has_new_acknowledgement {
            session.handle_acknowledgement(&frame);
        }
        session.handle_receipt(&frame);
        let quantity_count = self.quantity_count.max(self.inbox.peer_registry.len());
        match payload {
            // A full frame brings the definition of the unknown quantity.
            Some(payload) if payload.quantity_count > quantity_count => {
                session.request_full_frame()
            }
            Some(payload) => session.advance_received(&frame, payload),
            None => session.handle_skipped_payload(&frame),
        }
        if session.get_progress() != previous_progress {
            session.probe_time = None;
            session.arm_probe_timer(now, self.schedule.period);
        }
        self.inbox.may_have_urgent_input |= session.may_have_urgent_input();
        // The next commit of a fast region polls again before an obsolete timer could expire.
        let is_timer_valid = session.probe_time == previous_probe_time
            || (self.schedule.period <= PROBE_INTERVAL / 2
                && (session.probe_time.zip(self.idle_until))
                    .is_none_or(|(time, idle_until)| time >= idle_until));
        if session.is_reply_due
            || session.is_full_frame_due
            || session.release_time.is_some()
            || !is_timer_valid
        {
            self.idle_until = None;
        }
        let sequence = session.received.sequence;
        if has_new_occupancy {
            self.update_occupied_neighbors();
        }
        Ok(FrameReceipt {
            link: LinkId(index as u16),
            new_sequence: (sequence > held_sequence).then_some(sequence),
        })
    }
}

fn read_payload(
    frame: &Frame,
    pair_count: usize,
    held_sequence: u64,
) -> Result<Payload, DecodeError> {
    let lanes = summarize_section(frame.lanes, pair_count)?;
    let mut quantity_count = lanes.quantity_count;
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
        for (quantity, _) in parcel.account.list_units() {
            quantity_count = quantity_count.max(usize::from(quantity.0) + 1);
        }
        if parcel.sequence > held_sequence {
            parcels.push(parcel);
        }
    }
    Ok(Payload {
        quantity_count,
        lane_checksum: lanes.checksum,
        parcels,
    })
}

/// Returns the sender's quantities and bounds, if there are more than `known_count`.
#[inline]
fn read_registry<'a>(
    section: &[u8],
    get_state: impl FnOnce() -> &'a RegionState,
    known_count: usize,
) -> Result<Option<Vec<(QuantityDefinition, u64)>>, DecodeError> {
    if section.is_empty() {
        return Ok(None);
    }
    let mut reader = Reader::new(section);
    let length = reader.read_index("quantity count", MAX_QUANTITY_COUNT + 1)?;
    if length <= known_count {
        return Ok(None);
    }
    get_state().check_quantity_count(length)?;
    let entries = (0..length).map(|_| {
        let (definition, bound) = reader.read_value()?;
        check_field(bound <= MAX_ESCROW_BOUND, "bound", bound as usize)?;
        Ok((definition, bound))
    });
    entries.collect::<Result<_, _>>().map(Some)
}

impl LinkSession {
    /// Returns the values whose change restarts the probe timer.
    fn get_progress(&self) -> (u64, u64, bool, bool, bool) {
        (
            self.acknowledgement.sequence,
            self.delivered_sequence,
            self.needs_full_frame,
            self.is_probing,
            self.is_occupancy_unacknowledged,
        )
    }

    fn is_receiving(&self) -> bool {
        self.inbound_halt_cause.is_none() && !self.committed.is_inbound_halted
    }

    pub(super) fn get_received_checksum(&self) -> u64 {
        self.received_lane_checksum
            .wrapping_add(self.received_parcel_digest)
    }

    fn can_advance(&self, frame: &Frame) -> bool {
        let distance = frame.sequence.saturating_sub(self.received.sequence);
        distance > 0
            && frame
                .base_distance
                .is_none_or(|base_distance| base_distance == distance)
            && self.is_receiving()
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

    /// Follows `handle_header`, in a region that `is_occupied` or not. Returns whether the peer's
    /// occupancy has changed.
    fn handle_occupancy(&mut self, frame: &Frame, is_occupied: bool) -> bool {
        if frame.log_index != self.peer_log_index {
            return false;
        }
        self.is_occupancy_unacknowledged = frame.is_peer_occupied != is_occupied;
        let has_changed = frame.is_occupied != self.is_peer_occupied;
        self.is_peer_occupied = frame.is_occupied;
        self.is_reply_due |= has_changed;
        has_changed
    }

    /// The leader checks the totals when it logs them.
    fn handle_acknowledgement(&mut self, frame: &Frame) {
        if self.outbound_halt_cause.is_some() || self.committed.is_outbound_halted {
            return;
        }
        if frame.acknowledged_sequence > self.committed.sent_sequence {
            self.outbound_halt_cause = Some(HaltCause::AppliedExceedsSent);
        } else {
            self.acknowledgement
                .assign(frame.acknowledged_sequence, frame.acknowledged_totals);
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

    fn advance_received(&mut self, frame: &Frame, payload: Payload) {
        let is_full = frame.base_distance.is_none();
        let base_checksum = if is_full {
            0
        } else {
            self.received_lane_checksum
        };
        let lane_checksum = base_checksum.wrapping_add(payload.lane_checksum);
        let digests = payload.parcels.iter().map(Parcel::compute_digest);
        let parcel_digest = digests.fold(self.received_parcel_digest, u64::wrapping_add);
        self.needs_full_frame = false;
        // With a halt cause, nothing more is received.
        if lane_checksum.wrapping_add(parcel_digest) != frame.checksum {
            self.inbound_halt_cause = Some(HaltCause::CounterMismatch);
            return;
        }
        (self.received_lane_checksum, self.received_parcel_digest) = (lane_checksum, parcel_digest);
        if let Some(parcel) = payload.parcels.last() {
            self.received_parcel_sequence = parcel.sequence;
        }
        (self.received).add_lanes(frame.sequence, frame.lanes, is_full);
        self.received.parcels.extend(payload.parcels);
    }

    fn handle_skipped_payload(&mut self, frame: &Frame) {
        self.needs_full_frame &= frame.base_distance.is_some();
        if !self.is_receiving() {
            return;
        }
        if frame.sequence > self.received.sequence {
            return self.request_full_frame();
        }
        if frame.sequence == self.received.sequence
            && frame.checksum != self.get_received_checksum()
        {
            self.inbound_halt_cause = Some(HaltCause::CounterMismatch);
        }
        // A duplicate is answered with an acknowledgement. That answer is an empty delta, or brings
        // new transfers, so it is not answered in turn.
        self.is_reply_due |= frame.base_distance != Some(0);
    }
}
