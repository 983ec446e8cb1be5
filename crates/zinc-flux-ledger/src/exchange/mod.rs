//! The link protocol: frames, acknowledgements, retransmission, halos and rate matching.
//!
//! Invariant: frames are built from the committed [`RegionState`] only, and carry cumulative
//! counters. Any frame may therefore be lost, duplicated, delayed or reordered, or come from a
//! deposed leader, without a transfer being lost or applied twice.

mod frame;
mod receive;
mod schedule;
mod session;
mod transmit;

use std::collections::VecDeque;
use std::time::Duration;

pub use receive::{FrameError, FrameReceipt};
use schedule::TickSchedule;
use serde::{Deserialize, Serialize};
pub(crate) use session::{Acknowledgement, LinkSession, ReceivedTransfers};
pub use transmit::OutgoingFrame;

use crate::prefetch::prefetch_slice;
use crate::{
    CutMarker, HaltCause, LedgerConfig, LinkId, QuantityDefinition, Refusal, RegionId,
    RegionLeader, RegionState, TickRate,
};

/// The state of one border, for operators. Vectors are indexed by quantity ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The region on the other side.
    pub peer: RegionId,
    /// The sequence number of the latest committed send.
    pub sent_sequence: u64,
    /// The sequence number that the peer has acknowledged.
    pub acknowledged_sequence: u64,
    /// The peer's sequence number that this leader holds.
    pub received_sequence: u64,
    /// The peer's sequence number whose credit has committed.
    pub applied_sequence: u64,
    /// Committed, unacknowledged units on the outbound lanes.
    pub escrow: Vec<u64>,
    /// The bounds on `escrow`.
    pub bounds: Vec<u64>,
    /// The number of unacknowledged outbound parcels.
    pub parcel_count: usize,
    /// Whether a bound refused outflow in the latest tick.
    pub is_throttled: bool,
    /// Why the sending end is halted.
    pub outbound_halt: Option<HaltCause>,
    /// Why the receiving end is halted.
    pub inbound_halt: Option<HaltCause>,
    /// Why the inbound backlog stays in escrow. It names the cell or account that would overflow.
    pub credit_refusal: Option<Refusal>,
}

/// The volatile link state of one region's leader. Create and drop it with the [`RegionLeader`].
///
/// Call [`poll_frame`](Self::poll_frame) until it returns `None` after creation, after applying
/// records or handling frames, and at [`get_next_timeout`](Self::get_next_timeout).
pub struct LinkExchange {
    config: LedgerConfig,
    random: fastrand::Rng,
    pub(crate) links: Vec<LinkSession>,
    /// The marker with the highest epoch among the received frames.
    pub(crate) marker: CutMarker,
    /// The longest quantity registry that a neighbor has sent, with its bounds, if it exceeded ours.
    pub(crate) peer_registry: Vec<(QuantityDefinition, u64)>,
    /// The committed tick number and rate at the latest poll.
    committed_tick: u64,
    tick_rate: TickRate,
    schedule: TickSchedule,
    last_tick_time: Option<Duration>,
    /// The halos of each sealed tick, which wait for it to commit.
    uncommitted_halos: VecDeque<(u64, Vec<Vec<u8>>)>,
    /// Whether any session may hold urgent input. While it is false, the sessions are not examined.
    pub(crate) may_have_urgent_input: bool,
    /// While the log index is the first element and the time is before the second, no frame is due.
    idle_condition: Option<(u64, Duration)>,
    /// The next link that `poll_frame` examines.
    poll_cursor: usize,
    scratch_bytes: Vec<u8>,
    scratch_totals: Vec<u64>,
}

impl LinkExchange {
    /// Starts from the committed `state`. `seed` determines the jitter of the timers.
    pub fn new(state: &RegionState, config: LedgerConfig, seed: u64) -> Self {
        Self {
            config,
            random: fastrand::Rng::with_seed(seed),
            links: state.links.iter().map(LinkSession::new).collect(),
            marker: state.marker,
            peer_registry: Vec::new(),
            committed_tick: state.tick,
            tick_rate: state.tick_rate,
            schedule: TickSchedule {
                period: config.get_tick_period(state.tick_rate),
                next_tick_time: None,
            },
            last_tick_time: None,
            uncommitted_halos: VecDeque::new(),
            may_have_urgent_input: false,
            idle_condition: None,
            poll_cursor: 0,
            scratch_bytes: Vec::new(),
            scratch_totals: Vec::new(),
        }
    }

    /// Returns the monotonic time at which [`poll_frame`](Self::poll_frame) next has work.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.links
            .iter()
            .flat_map(|session| [session.release_time, session.probe_time])
            .flatten()
            .min()
    }

    /// Transmits a full frame on `link` at the next poll, because the peer has a new leader.
    pub fn handle_peer_changed(&mut self, link: LinkId) {
        if let Some(session) = self.links.get_mut(usize::from(link.0)) {
            session.is_full_frame_due = true;
            self.idle_condition = None;
        }
    }

    /// Describes `link`.
    ///
    /// # Panics
    ///
    /// Panics if the region has no such link.
    pub fn get_link_status(&self, state: &RegionState, link: LinkId) -> LinkStatus {
        let (session, link) = (
            &self.links[usize::from(link.0)],
            &state.links[usize::from(link.0)],
        );
        let acknowledged_sequence = session.acknowledgement.sequence;
        LinkStatus {
            peer: link.peer,
            sent_sequence: link.outbound.counters.sequence,
            acknowledged_sequence,
            received_sequence: session.received.counters.sequence,
            applied_sequence: link.inbound.counters.sequence,
            escrow: session
                .acknowledgement
                .list_escrow(&link.outbound.counters)
                .collect(),
            bounds: link.bounds.clone(),
            parcel_count: link
                .parcels
                .iter()
                .filter(|parcel| parcel.sequence > acknowledged_sequence)
                .count(),
            is_throttled: session.is_throttled,
            outbound_halt: link.outbound.halt_cause,
            inbound_halt: link.inbound.halt_cause,
            credit_refusal: session.credit_refusal.clone(),
        }
    }

    pub(crate) fn handle_sealed_tick(
        &mut self,
        leader: &RegionLeader,
        start_time: Duration,
        halos: Vec<Vec<u8>>,
    ) {
        // A host that ticks much earlier than its rate implies has no predictable next tick.
        let period = self.schedule.period;
        let is_periodic = self
            .last_tick_time
            .is_none_or(|previous| start_time >= previous + period / 2);
        self.schedule.next_tick_time = is_periodic.then(|| start_time + period);
        self.last_tick_time = Some(start_time);
        for (session, link) in self.links.iter_mut().zip(&leader.links) {
            session.is_throttled = link.is_throttled;
        }
        if !halos.is_empty() {
            self.uncommitted_halos.push_back((leader.get_tick(), halos));
        }
    }

    /// Releases the halos and the schedule of newly committed ticks.
    fn follow_committed_ticks(&mut self, state: &RegionState) {
        if state.tick_rate != self.tick_rate {
            self.tick_rate = state.tick_rate;
            self.schedule = TickSchedule {
                period: self.config.get_tick_period(state.tick_rate),
                next_tick_time: None,
            };
            self.last_tick_time = None;
            self.links
                .iter_mut()
                .for_each(|session| session.is_reply_due = true);
        }
        if std::mem::replace(&mut self.committed_tick, state.tick) == state.tick {
            return;
        }
        self.may_have_urgent_input = self.may_have_urgent_input
            && (self.links.iter().zip(&state.links))
                .any(|(session, link)| session.may_have_urgent_input(link));
        for session in &mut self.links {
            prefetch_slice(&session.base.sums);
            prefetch_slice(&session.base.lanes);
            session.is_reply_due |= self.schedule.is_matched_by(session.peer_schedule.period);
        }
        while let Some((_, halos)) = self
            .uncommitted_halos
            .pop_front_if(|(tick, _)| *tick <= state.tick)
        {
            for (session, halo) in self.links.iter_mut().zip(halos) {
                (session.outbound_halo, session.is_halo_due) = (halo, true);
            }
        }
    }
}
