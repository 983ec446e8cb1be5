//! When a frame is transmitted, and what it holds.
//!
//! Invariant: while anything is unacknowledged, a timer runs. On expiry the sender transmits a
//! probe, which is a frame without a payload that states the latest sequence number. A receiver
//! that lacks it requests a full frame. Traffic into a partition is thus small and constant, and a
//! heal costs one full frame per link.

use std::ops::Range;
use std::time::Duration;

use super::frame::Frame;
use super::{LinkExchange, LinkSession};
use crate::codec::{encode_vector, write_index, write_value};
use crate::state::Link;
use crate::{LinkId, RegionId, RegionState};

/// The time after which an unanswered probe is repeated, and the slack on an expected answer.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The random extra on `PROBE_INTERVAL`, which spreads the full frames after a heal.
const MAX_PROBE_JITTER_US: u64 = 50_000;
/// If the acknowledgement is due later than this, the sender confirms the delivery with a probe.
const MAX_UNCONFIRMED_DELAY: Duration = Duration::from_millis(1100);

/// The destination of the frame that [`LinkExchange::poll_frame`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutgoingFrame {
    /// The border.
    pub link: LinkId,
    /// The region whose leader should receive the frame.
    pub peer: RegionId,
    /// Whether an answer is overdue, which suggests that the route to `peer` is stale.
    pub is_retransmission: bool,
}

/// The positions of a frame's sections in the scratch buffer.
struct Sections {
    acknowledged_totals: Range<usize>,
    lanes: Range<usize>,
    parcels: Range<usize>,
    registry: Range<usize>,
}

fn write_section(
    buffer: &mut Vec<u8>,
    is_present: bool,
    write: impl FnOnce(&mut Vec<u8>),
) -> Range<usize> {
    let start = buffer.len();
    if is_present {
        write(buffer);
    }
    start..buffer.len()
}

impl LinkExchange {
    /// Appends the next due frame to `output`. `state` is this region's committed state.
    pub fn poll_frame(
        &mut self,
        now: Duration,
        state: &RegionState,
        output: &mut Vec<u8>,
    ) -> Option<OutgoingFrame> {
        if self
            .idle_condition
            .is_some_and(|(index, end_time)| index == state.applied_index && now < end_time)
        {
            return None;
        }
        self.follow_committed_ticks(state);
        while let Some(link) = state.links.get(self.poll_cursor) {
            let index = self.poll_cursor;
            self.poll_cursor += 1;
            let session = &mut self.links[index];
            session.follow_committed_state(link);
            let is_probe = session.probe_time.take_if(|time| *time <= now).is_some()
                && session.is_awaiting_answer(link);
            let sender_period = self.config.rate_matching.then_some(self.schedule.period);
            if !is_probe && !session.poll_due_frame(now, link, sender_period) {
                continue;
            }
            let is_retransmission = is_probe && session.is_answer_expected;
            self.write_frame(now, state, index, is_probe, output);
            let session = &mut self.links[index];
            if is_probe {
                let jitter = Duration::from_micros(self.random.u64(..MAX_PROBE_JITTER_US));
                (session.probe_time, session.is_answer_expected) =
                    (Some(now + PROBE_INTERVAL + jitter), true);
                (session.is_probing, session.probed_sequence) = (true, session.base.sequence);
            } else {
                session.arm_probe_timer(now, self.schedule.period, link);
            }
            return Some(OutgoingFrame {
                link: LinkId(index as u16),
                peer: link.peer,
                is_retransmission,
            });
        }
        self.poll_cursor = 0;
        self.idle_condition = Some((
            state.applied_index,
            self.get_next_timeout().unwrap_or(Duration::MAX),
        ));
        None
    }

    fn write_frame(
        &mut self,
        now: Duration,
        state: &RegionState,
        index: usize,
        is_probe: bool,
        output: &mut Vec<u8>,
    ) {
        let (sent, applied) = (
            &state.links[index].outbound.counters,
            &state.links[index].inbound.counters,
        );
        let base_distance = sent.sequence - self.links[index].base.sequence;
        let is_full =
            self.links[index].is_full_frame_due || (base_distance > 0 && !self.config.delta_frames);
        let sections = self.write_sections(state, index, is_full, is_probe);
        let (session, scratch) = (&mut self.links[index], &self.scratch_bytes);
        let has_halo = session.is_halo_due || session.is_full_frame_due;
        let next_tick_delay = self
            .schedule
            .next_tick_time
            .and_then(|time| time.checked_sub(now));
        let frame = Frame {
            log_index: state.applied_index,
            marker: state.marker,
            requests_full_frame: session.needs_full_frame,
            requests_reply: is_probe,
            tick_period_us: self.schedule.period.as_micros() as u64,
            next_tick_us: next_tick_delay.map(|delay| delay.as_micros() as u64),
            sequence: sent.sequence,
            base_distance: (!is_full).then_some(base_distance),
            checksum: session.base.get_checksum(),
            acknowledged_sequence: applied.sequence,
            held_send_count: session
                .received
                .counters
                .sequence
                .saturating_sub(applied.sequence),
            acknowledged_totals: &scratch[sections.acknowledged_totals],
            lanes: &scratch[sections.lanes],
            parcels: &scratch[sections.parcels],
            registry: &scratch[sections.registry],
            halo: if has_halo {
                &session.outbound_halo
            } else {
                &[]
            },
        };
        frame.encode(output);
        session.reported_sequence = applied.sequence;
        (
            session.is_full_frame_due,
            session.is_reply_due,
            session.is_halo_due,
        ) = (false, false, false);
        session.release_time = None;
    }

    /// Encodes the variable parts of a frame, and advances the session's base.
    fn write_sections(
        &mut self,
        state: &RegionState,
        index: usize,
        is_full: bool,
        is_probe: bool,
    ) -> Sections {
        let (link, session, buffer) = (
            &state.links[index],
            &mut self.links[index],
            &mut self.scratch_bytes,
        );
        let (sent, applied) = (&link.outbound.counters, &link.inbound.counters);
        let has_totals = applied.sequence != session.reported_sequence
            || session.is_reply_due
            || session.is_full_frame_due
            || is_probe;
        let has_payload = is_full || sent.sequence != session.base.sequence;
        let first_parcel_base = if is_full {
            session.acknowledgement.sequence
        } else {
            session.base.sequence
        };
        buffer.clear();
        Sections {
            acknowledged_totals: write_section(buffer, has_totals, |section| {
                self.scratch_totals.clear();
                self.scratch_totals
                    .extend(applied.lane_totals.iter().map(|&total| total as u64));
                write_index(self.scratch_totals.len(), section);
                encode_vector(&self.scratch_totals, section);
            }),
            lanes: write_section(buffer, has_payload, |section| {
                session
                    .base
                    .advance_to(sent, link.get_pair_count(), is_full, section);
            }),
            parcels: write_section(buffer, has_payload, |section| {
                let first_parcel = link
                    .parcels
                    .partition_point(|parcel| parcel.sequence <= first_parcel_base);
                link.parcels
                    .range(first_parcel..)
                    .for_each(|parcel| write_value(parcel, section));
            }),
            registry: write_section(buffer, session.is_full_frame_due, |section| {
                write_index(state.quantities.len(), section);
                for entry in state.quantities.iter().zip(&link.bounds) {
                    write_value(&entry, section);
                }
            }),
        }
    }
}

impl LinkSession {
    /// Returns whether a frame is due, and otherwise sets the time at which a held one will be.
    /// `sender_period` is `None` without rate matching.
    fn poll_due_frame(
        &mut self,
        now: Duration,
        link: &Link,
        sender_period: Option<Duration>,
    ) -> bool {
        let (sent, applied) = (&link.outbound.counters, &link.inbound.counters);
        if self.is_full_frame_due || self.is_reply_due {
            return true;
        }
        if sent.sequence == self.base.sequence
            && applied.sequence == self.reported_sequence
            && !self.is_halo_due
        {
            return false;
        }
        if link
            .parcels
            .back()
            .is_some_and(|parcel| parcel.sequence > self.base.sequence)
        {
            return true;
        }
        let Some(release_time) =
            sender_period.and_then(|period| self.peer_schedule.find_release_time(now, period))
        else {
            return true;
        };
        // A later prediction never postpones a frame that is already held.
        let release_time = self
            .release_time
            .map_or(release_time, |time| time.min(release_time));
        self.release_time = Some(release_time);
        release_time <= now
    }

    fn is_awaiting_answer(&self, link: &Link) -> bool {
        self.needs_full_frame
            || (self.acknowledgement.sequence < self.base.sequence
                && link.outbound.halt_cause.is_none())
    }

    /// Ensures that a probe follows if the peer's answer does not arrive when it is due.
    pub(super) fn arm_probe_timer(&mut self, now: Duration, own_period: Duration, link: &Link) {
        if !self.is_awaiting_answer(link) {
            return;
        }
        // The peer acknowledges after its next tick, and may hold that frame until ours.
        let acknowledgement_delay = own_period.max(self.peer_schedule.period);
        let is_delivered = self.delivered_sequence >= self.base.sequence;
        let has_undelivered_parcel = link
            .parcels
            .back()
            .is_some_and(|parcel| parcel.sequence > self.delivered_sequence);
        let (delay, is_answer_expected) =
            if self.needs_full_frame || self.is_probing || has_undelivered_parcel {
                (Duration::ZERO, true)
            } else if is_delivered || acknowledgement_delay <= MAX_UNCONFIRMED_DELAY {
                (acknowledgement_delay, true)
            } else {
                (Duration::ZERO, false)
            };
        let probe_time = now + delay + PROBE_INTERVAL;
        if self.probe_time.is_none_or(|time| probe_time < time) {
            (self.probe_time, self.is_answer_expected) = (Some(probe_time), is_answer_expected);
        }
    }
}
