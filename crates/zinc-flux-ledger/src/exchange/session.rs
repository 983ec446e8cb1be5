//! The volatile protocol state of one border.
//!
//! Invariant: a session can be rebuilt from committed state at any time, at the cost of one full
//! frame in each direction. Its size does not depend on the backlog, apart from bounded parcels.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::input::{Acknowledgement, EncodedTotals, ReceivedTransfers, encode_totals};
use super::lanes::{LaneAmounts, compute_checksum};
use super::schedule::TickSchedule;
use super::tick_output::LinkOutput;
use crate::state::Link;
use crate::{Direction, HaltCause, QuantityId, Refusal, RegionId};

/// What frames report about the committed state of a border.
#[derive(Default)]
pub(super) struct CommittedLink {
    pub sent_sequence: u64,
    sent_lane_checksum: u64,
    sent_parcel_digest: u64,
    /// The sequence number of the latest unacknowledged outbound parcel, or 0.
    pub last_parcel_sequence: u64,
    pub applied_sequence: u64,
    pub applied_totals: EncodedTotals,
    pub is_outbound_halted: bool,
    pub is_inbound_halted: bool,
}

impl CommittedLink {
    pub fn get_sent_checksum(&self) -> u64 {
        self.sent_lane_checksum
            .wrapping_add(self.sent_parcel_digest)
    }
}

/// What limits a border in the latest tick.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkConditions {
    pub throttled_quantities: Vec<QuantityId>,
    /// Why the latest attempt to credit the backlog failed.
    pub credit_refusal: Option<Box<Refusal>>,
}

#[derive(Default)]
pub(crate) struct LinkSession {
    /// The neighbor and the border for which the session was built.
    pub(super) peer: RegionId,
    pub(super) border_id: u64,
    pub(super) inbound_halt_cause: Option<HaltCause>,
    pub(super) outbound_halt_cause: Option<HaltCause>,
    pub(super) pair_count: usize,
    /// `None` while nothing limits the border.
    pub(super) conditions: Option<Box<LinkConditions>>,
    pub acknowledgement: Acknowledgement,
    /// The inbound sequence number that this leader holds, and the transfers that the
    /// [`RegionLeader`](crate::RegionLeader) has not collected.
    pub received: ReceivedTransfers,
    /// The newest halo, until the leader collects it.
    pub inbound_halo: Vec<u8>,

    /// The sequence numbers of `received` and `acknowledgement` that a remote host has been sent.
    pub(super) drained_sequence: u64,
    pub(super) drained_acknowledgement: u64,

    pub(super) committed: CommittedLink,
    /// The two parts of the checksum at `received.sequence`.
    pub(super) received_lane_checksum: u64,
    pub(super) received_parcel_digest: u64,
    /// The sequence number of the latest received parcel, or 0.
    pub(super) received_parcel_sequence: u64,
    /// The applied sequence number whose totals the latest frame reported.
    pub(super) reported_sequence: u64,

    /// The sequence number of the latest transmitted frame, which is the base of the next.
    pub(super) transmitted_sequence: u64,
    /// The committed lane transfers above `transmitted_sequence`.
    pub(super) untransmitted_lanes: LaneAmounts,
    /// The sequence number that the peer's leader is known to hold.
    pub(super) delivered_sequence: u64,
    pub(super) outbound_halo: Vec<u8>,

    /// The greatest log index among the peer's frames.
    pub(super) peer_log_index: u64,
    pub(super) peer_schedule: TickSchedule,
    /// When a held frame must be transmitted.
    pub(super) release_time: Option<Duration>,
    /// When to ask the peer for a reply, because an answer is outstanding.
    pub(super) probe_time: Option<Duration>,
    pub(super) probed_sequence: u64,
    /// Whether the timer at `probe_time` means that an answer is overdue.
    pub(super) is_answer_expected: bool,
    /// Whether probes repeat, until the peer reports that it holds `probed_sequence`.
    pub(super) is_probing: bool,
    /// Whether every frame asks the peer for a full frame.
    pub(super) needs_full_frame: bool,
    pub(super) is_full_frame_due: bool,
    /// Whether a frame must be transmitted at once, regardless of rate matching.
    pub(super) is_reply_due: bool,
    pub(super) is_halo_due: bool,
    pub(super) is_peer_occupied: bool,
    /// Whether the peer has yet to acknowledge that this region is, or is not, occupied.
    pub(super) is_occupancy_unacknowledged: bool,
}

impl LinkSession {
    pub(super) fn new(link: &Link) -> Self {
        let pair_count = link.get_pair_count();
        let mut session = Self {
            peer: link.peer,
            border_id: link.border_id,
            pair_count,
            untransmitted_lanes: LaneAmounts::new(pair_count),
            delivered_sequence: link.acknowledged_sequence,
            is_full_frame_due: true,
            ..Self::default()
        };
        session.restart_input(link);
        session.committed.sent_lane_checksum =
            compute_checksum(&link.outbound.counters.lanes, pair_count);
        session.acknowledgement.sequence = link.acknowledged_sequence;
        session.follow_committed_link(link);
        session
    }

    /// Discards the received transfers that the committed `link` lacks, and requests a full frame.
    pub(super) fn restart_input(&mut self, link: &Link) {
        let applied = &link.inbound.counters;
        self.received = ReceivedTransfers::new(link);
        self.received_lane_checksum = compute_checksum(&applied.lanes, self.pair_count);
        self.received_parcel_digest = applied.parcel_digest;
        self.drained_sequence = applied.sequence;
        self.drained_acknowledgement = link.acknowledged_sequence;
        self.needs_full_frame = true;
    }

    /// Returns whether the session's state is valid for `link`. Until a change of the links commits,
    /// the leader's link at the session's index may be another one.
    #[inline]
    pub fn belongs_to(&self, link: &Link) -> bool {
        (self.peer, self.border_id) == (link.peer, link.border_id)
    }

    /// Returns each quantity that `link` has sent, with its unacknowledged units.
    pub(super) fn list_escrow(&self, link: &Link) -> impl Iterator<Item = (usize, u64)> {
        let sent = &link.outbound.counters;
        let unlogged_sequences = link.acknowledged_sequence + 1..=sent.sequence;
        let latest_escrow = (unlogged_sequences.contains(&self.acknowledgement.sequence))
            .then(|| self.acknowledgement.compute_escrow(sent).ok())
            .flatten();
        (sent.lanes.get_rows().iter().enumerate()).map(move |(index, row)| {
            let units = latest_escrow.as_ref().map(|escrow| escrow[index]);
            (row.quantity, units.unwrap_or(row.escrow))
        })
    }

    /// Takes over the `output` of a tick that has committed.
    #[inline]
    pub(super) fn follow_committed_tick(&mut self, output: &LinkOutput) {
        self.untransmitted_lanes.add_section(output.lanes);
        let committed = &mut self.committed;
        committed.sent_sequence = output.sent_sequence;
        committed.sent_lane_checksum = committed
            .sent_lane_checksum
            .wrapping_add(output.lane_checksum);
        self.set_applied(output.applied_sequence, output.applied_totals);
        if !output.halo.is_empty() {
            output.halo.clone_into(&mut self.outbound_halo);
            self.is_halo_due = true;
        }
    }

    /// Takes over what else has changed in the committed `link`, whose ticks were all followed.
    pub(super) fn follow_committed_link(&mut self, link: &Link) {
        if !self.belongs_to(link) {
            *self = Self::new(link);
        }
        // A remote host has logged input from an earlier storage leader. Once that is acknowledged, a
        // full frame lacks its parcels.
        if link.inbound.counters.sequence > self.received.sequence {
            self.restart_input(link);
            self.is_reply_due = true;
        }
        // Rate matching must not delay the draining of a closed border.
        self.is_reply_due |=
            link.is_closed && link.outbound.counters.sequence > self.transmitted_sequence;
        let (sent, applied) = (&link.outbound.counters, &link.inbound.counters);
        let committed = &mut self.committed;
        (committed.sent_sequence, committed.sent_parcel_digest) =
            (sent.sequence, sent.parcel_digest);
        committed.last_parcel_sequence = link.parcels.back().map_or(0, |parcel| parcel.sequence);
        committed.is_outbound_halted = link.outbound.halt_cause.is_some();
        committed.is_inbound_halted = link.inbound.halt_cause.is_some();
        if applied.sequence != committed.applied_sequence || committed.applied_totals.is_empty() {
            let mut totals = Vec::new();
            encode_totals(applied, &mut totals);
            self.set_applied(applied.sequence, &totals);
        }
    }

    fn set_applied(&mut self, sequence: u64, totals: &[u8]) {
        // The sender retains a parcel until it is acknowledged.
        self.is_reply_due |=
            sequence != self.committed.applied_sequence && self.has_uncommitted_arrival();
        self.committed.applied_sequence = sequence;
        self.committed.applied_totals.clear();
        self.committed.applied_totals.extend_from_slice(totals);
    }

    fn has_uncommitted_arrival(&self) -> bool {
        self.received_parcel_sequence > self.committed.applied_sequence
    }

    /// Returns whether the session involves parcels or a halt cause.
    pub(super) fn may_have_urgent_input(&self) -> bool {
        self.has_uncommitted_arrival()
            || self.committed.last_parcel_sequence != 0
            || self.inbound_halt_cause.is_some()
            || self.outbound_halt_cause.is_some()
    }

    /// Returns the detected violations of the fault model, if this leader is current.
    pub fn list_halt_causes(&self) -> impl Iterator<Item = (Direction, HaltCause)> + use<> {
        let outbound = self
            .outbound_halt_cause
            .map(|cause| (Direction::Outbound, cause));
        outbound.into_iter().chain(
            self.inbound_halt_cause
                .map(|cause| (Direction::Inbound, cause)),
        )
    }

    pub fn has_unlogged_halt(&self, link: &Link) -> bool {
        self.list_halt_causes()
            .any(|(direction, _)| link.get_end(direction).halt_cause.is_none())
    }
}
