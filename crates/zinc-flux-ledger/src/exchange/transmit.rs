//! When a frame is transmitted, and what it holds.
//!
//! Invariant: while anything is unacknowledged, a timer runs. On expiry the sender transmits a
//! probe, which is a frame without a payload that states the latest sequence number. A receiver
//! that lacks it requests a full frame. Traffic into a partition is thus small and constant, and a
//! heal costs one full frame per link.

use std::time::Duration;

use zinc_flux_blob::BlobError;

use super::frame::Frame;
use super::{LinkExchange, LinkSession};
use crate::codec::{write_index, write_value};
use crate::state::Link;
use crate::{LinkId, RegionId, RegionState};

/// The time after which an unanswered probe is repeated, and the slack on an expected answer.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(200);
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

/// The sections of a frame that require the committed state. Most frames have none of them.
#[derive(Default)]
struct StateSections {
    full_lanes: Vec<u8>,
    parcels: Vec<u8>,
    registry: Vec<u8>,
}

impl LinkExchange {
    /// Appends the next due frame to `output`. `state` is this region's committed state.
    pub fn poll_frame(
        &mut self,
        now: Duration,
        state: &RegionState,
        output: &mut Vec<u8>,
    ) -> Option<OutgoingFrame> {
        self.follow_committed_state(state);
        if state.awaits_renumbering() {
            // The commit of the leader's first record ends this.
            self.idle_until = Some(Duration::MAX);
        }
        if self.idle_until.is_some_and(|time| now < time) {
            return None;
        }
        while let Some(session) = self.inbox.links.get_mut(self.poll_cursor) {
            let index = self.poll_cursor;
            self.poll_cursor += 1;
            if session.is_full_frame_due && state.applied_index < self.committed_index {
                continue;
            }
            let is_probe = session.probe_time.take_if(|time| *time <= now).is_some()
                && session.is_awaiting_answer();
            let sender_period = self.config.rate_matching.then_some(self.schedule.period);
            if !is_probe && !session.poll_due_frame(now, sender_period) {
                continue;
            }
            let is_retransmission = is_probe && session.is_answer_expected;
            let result = self.write_frame(now, state, index, is_probe, output);
            let session = &mut self.inbox.links[index];
            if let Err(error) = result {
                (session.release_time, session.probe_time) = (None, Some(now + PROBE_INTERVAL));
                self.read_error = Some(error.into());
                continue;
            }
            if is_probe {
                let jitter = Duration::from_micros(self.random.u64(..MAX_PROBE_JITTER_US));
                (session.probe_time, session.is_answer_expected) =
                    (Some(now + PROBE_INTERVAL + jitter), true);
                (session.is_probing, session.probed_sequence) =
                    (true, session.transmitted_sequence);
            } else {
                session.arm_probe_timer(now, self.schedule.period);
            }
            return Some(OutgoingFrame {
                link: LinkId(index as u16),
                peer: self.peers[index],
                is_retransmission,
            });
        }
        self.poll_cursor = 0;
        if !self.needs_current_state(state) {
            let timers = self
                .inbox
                .links
                .iter()
                .flat_map(|session| [session.release_time, session.probe_time]);
            self.idle_until = Some(timers.flatten().min().unwrap_or(Duration::MAX));
        }
        None
    }

    /// Removes the error with which [`poll_frame`](Self::poll_frame) has failed to read the state of a
    /// parcel. That link transmits nothing while the state is unreadable.
    pub fn take_read_error(&mut self) -> Option<BlobError> {
        self.read_error.take().map(|error| *error)
    }

    /// After an error, it has changed neither `output` nor the link's session.
    fn write_frame(
        &mut self,
        now: Duration,
        state: &RegionState,
        index: usize,
        is_probe: bool,
        output: &mut Vec<u8>,
    ) -> Result<(), BlobError> {
        let session = &mut self.inbox.links[index];
        let base_distance = session.committed.sent_sequence - session.transmitted_sequence;
        let is_full = session.is_full_frame_due || (base_distance > 0 && !self.config.delta_frames);
        let sections =
            if is_full || session.committed.last_parcel_sequence > session.transmitted_sequence {
                session.encode_state_sections(state, &state.links[index], is_full)?
            } else {
                StateSections::default()
            };
        session.untransmitted_lanes.compact_section();
        let committed = &session.committed;
        let has_totals = committed.applied_sequence != session.reported_sequence
            || session.is_reply_due
            || session.is_full_frame_due
            || is_probe;
        let has_halo = session.is_halo_due || session.is_full_frame_due;
        let next_tick_delay = self
            .schedule
            .next_tick_time
            .and_then(|time| time.checked_sub(now));
        let frame = Frame {
            border_id: session.border_id,
            log_index: self.committed_index,
            marker: self.committed_marker,
            requests_full_frame: session.needs_full_frame,
            requests_reply: is_probe,
            is_occupied: self.is_occupied,
            is_peer_occupied: session.is_peer_occupied,
            tick_period_us: self.schedule.period.as_micros() as u64,
            next_tick_us: next_tick_delay.map(|delay| delay.as_micros() as u64),
            sequence: committed.sent_sequence,
            base_distance: (!is_full).then_some(base_distance),
            checksum: committed.get_sent_checksum(),
            acknowledged_sequence: committed.applied_sequence,
            held_send_count: session
                .received
                .sequence
                .saturating_sub(committed.applied_sequence),
            acknowledged_totals: if has_totals {
                &committed.applied_totals
            } else {
                &[]
            },
            lanes: if is_full {
                &sections.full_lanes
            } else {
                session.untransmitted_lanes.as_section()
            },
            parcels: &sections.parcels,
            registry: &sections.registry,
            halo: if has_halo {
                &session.outbound_halo
            } else {
                &[]
            },
        };
        frame.encode(output);
        session.reported_sequence = committed.applied_sequence;
        session.transmitted_sequence = committed.sent_sequence;
        session.untransmitted_lanes.clear();
        (
            session.is_full_frame_due,
            session.is_reply_due,
            session.is_halo_due,
        ) = (false, false, false);
        session.release_time = None;
        Ok(())
    }
}

impl LinkSession {
    fn encode_state_sections(
        &self,
        state: &RegionState,
        link: &Link,
        is_full: bool,
    ) -> Result<StateSections, BlobError> {
        let mut sections = StateSections::default();
        let parcel_base = if is_full {
            (link.outbound.counters.lanes).encode_section(&mut sections.full_lanes);
            self.acknowledgement.sequence
        } else {
            self.transmitted_sequence
        };
        let first_parcel = link
            .parcels
            .partition_point(|parcel| parcel.sequence <= parcel_base);
        for parcel in link.parcels.range(first_parcel..) {
            parcel.account.state.load()?;
            write_value(parcel, &mut sections.parcels);
        }
        if self.is_full_frame_due {
            write_index(state.quantities.len(), &mut sections.registry);
            for entry in state.list_registry() {
                write_value(&entry, &mut sections.registry);
            }
        }
        Ok(sections)
    }

    /// Returns whether a frame is due, and otherwise sets the time at which a held one will be.
    /// `sender_period` is `None` without rate matching.
    fn poll_due_frame(&mut self, now: Duration, sender_period: Option<Duration>) -> bool {
        let committed = &self.committed;
        if self.is_full_frame_due
            || self.is_reply_due
            || committed.last_parcel_sequence > self.transmitted_sequence
        {
            return true;
        }
        if committed.sent_sequence == self.transmitted_sequence
            && committed.applied_sequence == self.reported_sequence
            && !self.is_halo_due
        {
            return false;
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

    fn is_awaiting_answer(&self) -> bool {
        self.needs_full_frame
            || self.is_occupancy_unacknowledged
            || (self.acknowledgement.sequence < self.transmitted_sequence
                && !self.committed.is_outbound_halted)
    }

    /// Ensures that a probe follows if the peer's answer does not arrive when it is due.
    pub(super) fn arm_probe_timer(&mut self, now: Duration, own_period: Duration) {
        if !self.is_awaiting_answer() {
            return;
        }
        // The peer acknowledges after its next tick, and may hold that frame until ours.
        let acknowledgement_delay = own_period.max(self.peer_schedule.period);
        let is_delivered = self.delivered_sequence >= self.transmitted_sequence;
        let has_undelivered_parcel = self.committed.last_parcel_sequence > self.delivered_sequence;
        let (delay, is_answer_expected) = if self.needs_full_frame
            || self.is_probing
            || self.is_occupancy_unacknowledged
            || has_undelivered_parcel
        {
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
