//! The volatile protocol state of one border.
//!
//! Invariant: a session can be rebuilt from committed state at any time, at the cost of one full
//! frame in each direction. Its size does not depend on the backlog, apart from bounded parcels.

use std::collections::VecDeque;
use std::time::Duration;

use super::frame::FrameCounters;
use super::schedule::TickSchedule;
use crate::prefetch::prefetch_slice;
use crate::state::{Link, Parcel};
use crate::{Direction, HaltCause, LinkCounters, Refusal};

/// The receiver's newest report of what it has applied.
#[derive(Default)]
pub(crate) struct Acknowledgement {
    pub sequence: u64,
    /// The low 64 bits of the applied lane totals. A missing quantity is zero.
    pub totals: Vec<u64>,
}

impl Acknowledgement {
    /// Returns `sent - acknowledged` for each quantity of `sent`.
    pub fn list_escrow(&self, sent: &LinkCounters) -> impl Iterator<Item = u64> {
        sent.lane_totals
            .iter()
            .enumerate()
            .map(|(quantity, &total)| {
                (total as u64).wrapping_sub(self.totals.get(quantity).copied().unwrap_or(0))
            })
    }
}

/// The newest counters of the inbound link, and its parcels whose credit has not committed.
pub(crate) struct ReceivedTransfers {
    pub counters: FrameCounters,
    pub parcels: VecDeque<Parcel>,
}

pub(crate) struct LinkSession {
    /// The [`Link::generation`] from which the session was built.
    pub generation: u32,

    pub received: ReceivedTransfers,
    /// Whether every frame asks the peer for a full frame.
    pub(super) needs_full_frame: bool,
    /// Why the latest attempt to credit the backlog failed.
    pub credit_refusal: Option<Refusal>,
    pub inbound_halo: Vec<u8>,
    pub(super) inbound_evidence: Option<HaltCause>,
    /// The applied sequence number whose totals the latest frame reported.
    pub(super) reported_sequence: u64,

    /// The counters of the latest transmitted frame.
    pub(super) base: FrameCounters,
    pub acknowledgement: Acknowledgement,
    /// The sequence number that the peer's leader is known to hold.
    pub(super) delivered_sequence: u64,
    pub(super) outbound_halo: Vec<u8>,
    pub(super) outbound_evidence: Option<HaltCause>,
    pub(super) is_throttled: bool,

    pub(super) is_full_frame_due: bool,
    /// Whether a frame must be transmitted at once, regardless of rate matching.
    pub(super) is_reply_due: bool,
    pub(super) is_halo_due: bool,
    /// The greatest log index among the peer's frames.
    pub(super) peer_log_index: u64,
    pub(super) peer_schedule: TickSchedule,
    /// When a held frame must be transmitted.
    pub(super) release_time: Option<Duration>,
    /// When to ask the peer for a reply, because an answer is outstanding.
    pub(super) probe_time: Option<Duration>,
    /// Whether the timer at `probe_time` means that an answer is overdue.
    pub(super) is_answer_expected: bool,
    /// Whether probes repeat, until the peer reports that it holds `probed_sequence`.
    pub(super) is_probing: bool,
    pub(super) probed_sequence: u64,
}

impl LinkSession {
    pub(super) fn new(link: &Link) -> Self {
        let counters = FrameCounters::copy_from(&link.inbound.counters, link.get_pair_count());
        Self {
            generation: link.generation,
            received: ReceivedTransfers {
                counters,
                parcels: VecDeque::new(),
            },
            needs_full_frame: true,
            credit_refusal: None,
            inbound_halo: Vec::new(),
            inbound_evidence: None,
            reported_sequence: 0,
            base: FrameCounters::default(),
            acknowledgement: Acknowledgement {
                sequence: link.acknowledged_sequence,
                totals: link.acknowledged_totals.clone(),
            },
            delivered_sequence: link.acknowledged_sequence,
            outbound_halo: Vec::new(),
            outbound_evidence: None,
            is_throttled: false,
            is_full_frame_due: true,
            is_reply_due: false,
            is_halo_due: false,
            peer_log_index: 0,
            peer_schedule: TickSchedule::default(),
            release_time: None,
            probe_time: None,
            is_answer_expected: false,
            is_probing: false,
            probed_sequence: 0,
        }
    }

    /// Prefetches what the peer's frames update.
    pub fn prefetch_inbound(&self) {
        prefetch_slice(&self.acknowledgement.totals);
        prefetch_slice(&self.received.counters.sums);
        prefetch_slice(&self.received.counters.lanes);
    }

    /// Discards what the committed `link` has made obsolete.
    #[inline]
    pub(super) fn follow_committed_state(&mut self, link: &Link) {
        if self.generation != link.generation {
            *self = Self::new(link);
        }
        let applied_sequence = link.inbound.counters.sequence;
        while self
            .received
            .parcels
            .pop_front_if(|parcel| parcel.sequence <= applied_sequence)
            .is_some()
        {
            // The sender retains a parcel until it is acknowledged.
            self.is_reply_due = true;
        }
    }

    /// Returns whether the session holds transfers that the leader's `link` may credit.
    pub fn has_backlog(&self, link: &Link) -> bool {
        self.received.counters.sequence > link.inbound.counters.sequence
            && self.generation == link.generation
            && self.inbound_evidence.is_none()
            && link.inbound.halt_cause.is_none()
    }

    /// Returns whether the backlog includes a parcel. A refused backlog waits for the next tick.
    pub fn has_creditable_parcel(&self, link: &Link) -> bool {
        self.received
            .parcels
            .back()
            .is_some_and(|parcel| parcel.sequence > link.inbound.counters.sequence)
            && self.credit_refusal.is_none()
            && self.has_backlog(link)
    }

    /// Returns whether the session involves parcels or evidence, given the committed `link`.
    pub(super) fn may_have_urgent_input(&self, link: &Link) -> bool {
        !self.received.parcels.is_empty()
            || !link.parcels.is_empty()
            || self.inbound_evidence.is_some()
            || self.outbound_evidence.is_some()
    }

    /// Returns the evidence that the fault model was exceeded, if this leader is current.
    pub fn list_evidence(&self) -> impl Iterator<Item = (Direction, HaltCause)> + use<> {
        let outbound = self
            .outbound_evidence
            .map(|cause| (Direction::Outbound, cause));
        outbound.into_iter().chain(
            self.inbound_evidence
                .map(|cause| (Direction::Inbound, cause)),
        )
    }

    pub fn list_unlogged_evidence(
        &self,
        link: &Link,
    ) -> impl Iterator<Item = (Direction, HaltCause)> {
        self.list_evidence()
            .filter(|&(direction, _)| link.get_end(direction).halt_cause.is_none())
    }
}
