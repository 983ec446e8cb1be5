//! The link protocol: frames, acknowledgements, retransmission, halos and rate matching.
//!
//! Invariant: frames are built from committed records only, and stand for cumulative
//! counters. Any frame may therefore be lost, duplicated, delayed or reordered, or come from a
//! deposed leader, without a transfer being lost or applied twice.

mod forwarding;
mod frame;
mod inbox;
mod input;
mod lanes;
mod receive;
mod schedule;
mod session;
mod status;
mod tick_output;
mod transmit;

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

pub use forwarding::{InputError, LinkInput};
pub(crate) use frame::read_section;
pub use inbox::LinkInbox;
pub(crate) use input::{Acknowledgement, ReceivedTransfers, encode_totals};
pub(crate) use lanes::{compute_checksum, weigh_amount, weigh_block, weigh_vector};
pub use receive::{FrameError, FrameReceipt};
use schedule::TickSchedule;
pub(crate) use session::LinkConditions;
use session::LinkSession;
use smallvec::SmallVec;
pub use status::LinkStatus;
pub(crate) use tick_output::{LimitedLinks, LinkOutput};
pub use tick_output::{TickOutput, TickReport};
pub use transmit::OutgoingFrame;
use zinc_flux_blob::BlobError;
use zinc_flux_prefetch::{prefetch_slice, prefetch_struct};

use crate::state::Link;
use crate::{CutMarker, LedgerConfig, LinkId, RegionId, RegionState, TickRate};

/// Proof that a record has no command, parcel or event other than a marker. Its frames can leave
/// before the leader's [`RegionState`] applies it, because they need nothing else from that state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeferrableRecord {
    /// The tick number and the marker after the record.
    pub(crate) tick: u64,
    pub(crate) marker: CutMarker,
}

/// The volatile link state of one region's leader. Create and drop it with the
/// [`RegionLeader`](crate::RegionLeader). It dereferences to its [`LinkInbox`].
///
/// Call [`poll_frame`](Self::poll_frame) until it returns `None` after creation, after applying
/// records or handling frames, and at [`get_next_timeout`](Self::get_next_timeout).
pub struct LinkExchange {
    config: LedgerConfig,
    random: fastrand::Rng,
    inbox: LinkInbox,
    drained: forwarding::DrainedInput,
    region: RegionId,
    quantity_count: usize,
    /// The neighbor of each link.
    peers: SmallVec<[RegionId; 8]>,
    link_version: u64,
    /// The log index, tick number and marker of the latest committed record. They are ahead of the
    /// [`RegionState`] while that lacks deferred records.
    committed_index: u64,
    committed_tick: u64,
    committed_marker: CutMarker,
    tick_rate: TickRate,
    is_occupied: bool,
    schedule: TickSchedule,
    last_tick_time: Option<Duration>,
    /// The output of each sealed tick, which waits for it to commit.
    uncommitted_ticks: VecDeque<TickOutput>,
    /// No frame is due before this time. It is `None` when the sessions must be examined.
    idle_until: Option<Duration>,
    /// The next link that `poll_frame` examines.
    poll_cursor: usize,
    read_error: Option<Box<BlobError>>,
}

impl Deref for LinkExchange {
    type Target = LinkInbox;

    fn deref(&self) -> &LinkInbox {
        &self.inbox
    }
}

impl DerefMut for LinkExchange {
    fn deref_mut(&mut self) -> &mut LinkInbox {
        &mut self.inbox
    }
}

impl LinkExchange {
    /// Starts from the committed `state`. `seed` determines the jitter of the timers.
    pub fn new(state: &RegionState, config: LedgerConfig, seed: u64) -> Self {
        Self {
            config,
            random: fastrand::Rng::with_seed(seed),
            inbox: LinkInbox::new(state),
            drained: Default::default(),
            region: state.id,
            quantity_count: state.quantities.len(),
            peers: state.list_neighbors().collect(),
            link_version: state.topology.link_version,
            committed_index: state.applied_index,
            committed_tick: state.tick,
            committed_marker: state.marker,
            tick_rate: state.tick_rate,
            is_occupied: state.is_occupied(),
            schedule: TickSchedule {
                period: config.get_tick_period(state.tick_rate),
                next_tick_time: None,
            },
            last_tick_time: None,
            uncommitted_ticks: VecDeque::new(),
            idle_until: None,
            read_error: None,
            poll_cursor: 0,
        }
    }

    /// Returns the monotonic time at which [`poll_frame`](Self::poll_frame) next has work.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.idle_until.filter(|&time| time != Duration::MAX)
    }

    /// Returns whether the handled frames have left work for [`poll_frame`](Self::poll_frame), or
    /// possibly for [`apply_urgent_input`](crate::RegionLeader::apply_urgent_input).
    pub fn has_pending_work(&self) -> bool {
        self.idle_until.is_none() || self.inbox.may_have_urgent_input
    }

    /// Returns the number of committed ticks, deferred ones included.
    pub fn get_committed_tick(&self, state: &RegionState) -> u64 {
        self.committed_tick.max(state.tick)
    }

    /// Returns the number of the latest tick whose frames are released.
    pub fn get_released_tick(&self) -> u64 {
        self.committed_tick
    }

    /// Releases the frames of the oldest uncommitted `record`, which has committed at log index `index`.
    ///
    /// `state` need not apply it before [`needs_current_state`](Self::needs_current_state) says so.
    pub fn commit_deferred_record(
        &mut self,
        state: &RegionState,
        index: u64,
        record: DeferrableRecord,
    ) {
        self.follow_committed_state(state);
        self.follow_committed_ticks(record.tick);
        (self.committed_index, self.committed_marker) = (index, record.marker);
        self.update_urgency();
    }

    /// Returns whether a full frame waits for `state` to apply its deferred records.
    pub fn needs_current_state(&self, state: &RegionState) -> bool {
        self.idle_until.is_none()
            && state.applied_index < self.committed_index
            && self
                .inbox
                .links
                .iter()
                .any(|session| session.is_full_frame_due)
    }

    /// Prefetches the state of the links into the CPU cache. It has no observable effect.
    pub fn prefetch_sessions(&self) {
        prefetch_slice(&self.inbox.links);
        self.uncommitted_ticks.front().map(prefetch_struct);
    }

    /// After [`prefetch_sessions`](Self::prefetch_sessions), prefetches the buffers that the next
    /// commit uses.
    pub fn prefetch_buffers(&self) {
        if let Some(output) = self.uncommitted_ticks.front() {
            prefetch_slice(&output.bytes);
        }
        for session in &self.inbox.links {
            session.untransmitted_lanes.prefetch_end();
        }
    }

    /// Prefetches the state of the border with `peer`.
    pub fn prefetch_session(&self, peer: RegionId) {
        if let Some(link) = self.find_link(peer) {
            prefetch_struct(&self.inbox.links[link]);
        }
    }

    /// After [`prefetch_session`](Self::prefetch_session), prefetches the buffer for its next frame.
    pub fn prefetch_received_lanes(&self, peer: RegionId) {
        if let Some(link) = self.find_link(peer) {
            self.inbox.links[link].received.lanes.prefetch_end();
        }
    }

    fn find_link(&self, peer: RegionId) -> Option<usize> {
        self.peers.iter().position(|&neighbor| neighbor == peer)
    }

    /// Transmits a full frame on `link` at the next poll, because the peer has a new leader.
    pub fn handle_peer_changed(&mut self, link: LinkId) {
        if let Some(session) = self.inbox.links.get_mut(usize::from(link.0)) {
            session.is_full_frame_due = true;
            self.idle_until = None;
        }
    }

    /// Holds the `output` of the tick that began at `start_time`, until its record commits.
    pub fn push_tick_output(&mut self, start_time: Duration, mut output: TickOutput) {
        // A host that ticks much earlier than its rate implies has no predictable next tick.
        let period = self.schedule.period;
        let is_periodic = self
            .last_tick_time
            .is_none_or(|previous| start_time >= previous + period / 2);
        self.schedule.next_tick_time = is_periodic.then(|| start_time + period);
        self.last_tick_time = Some(start_time);
        (self.inbox).set_link_conditions(std::mem::take(&mut output.conditions));
        self.uncommitted_ticks.push_back(output);
    }

    /// Releases the frames of the records that `state` has applied since the last call.
    #[inline]
    pub fn follow_committed_state(&mut self, state: &RegionState) {
        if state.applied_index > self.committed_index {
            self.follow_applied_records(state);
        }
    }

    fn follow_applied_records(&mut self, state: &RegionState) {
        (self.committed_index, self.committed_marker) = (state.applied_index, state.marker);
        self.idle_until = None;
        if state.topology.link_version != self.link_version {
            self.follow_link_changes(state);
        }
        self.quantity_count = state.quantities.len();
        if self.inbox.peer_registry.len() <= self.quantity_count {
            self.inbox.peer_registry.clear();
        }
        if state.tick_rate != self.tick_rate {
            self.tick_rate = state.tick_rate;
            self.schedule = TickSchedule {
                period: self.config.get_tick_period(state.tick_rate),
                next_tick_time: None,
            };
            self.last_tick_time = None;
            self.inbox
                .links
                .iter_mut()
                .for_each(|session| session.is_reply_due = true);
        }
        if state.is_occupied() != self.is_occupied {
            self.is_occupied = state.is_occupied();
            for session in &mut self.inbox.links {
                (session.is_reply_due, session.is_occupancy_unacknowledged) = (true, true);
            }
        }
        self.follow_committed_ticks(state.tick);
        for (session, link) in self.inbox.links.iter_mut().zip(&state.links) {
            session.follow_committed_link(link);
        }
        self.update_urgency();
    }

    /// Gives each link of `state` its session, after links were added or removed.
    fn follow_link_changes(&mut self, state: &RegionState) {
        let mut sessions =
            BTreeMap::from_iter(self.peers.drain(..).zip(self.inbox.links.drain(..)));
        let take_session = |link: &Link| {
            sessions
                .remove(&link.peer)
                .unwrap_or_else(|| LinkSession::new(link))
        };
        self.inbox.links = state.links.iter().map(take_session).collect();
        self.peers = state.list_neighbors().collect();
        (self.link_version, self.poll_cursor) = (state.topology.link_version, 0);
        self.update_occupied_neighbors();
    }

    fn update_occupied_neighbors(&mut self) {
        let has_occupied_neighbor =
            (self.inbox.links.iter()).any(|session| session.is_peer_occupied);
        self.drained.has_later_frame |= has_occupied_neighbor != self.inbox.has_occupied_neighbor;
        self.inbox.has_occupied_neighbor = has_occupied_neighbor;
    }

    fn follow_committed_ticks(&mut self, last_tick: u64) {
        while let Some(output) = self
            .uncommitted_ticks
            .pop_front_if(|output| output.tick <= last_tick)
        {
            debug_assert_eq!(
                output.link_version, self.link_version,
                "tick {} of region {} is released with the links of another link_version",
                output.tick, self.region
            );
            (self.committed_tick, self.idle_until) = (output.tick, None);
            for (session, link_output) in self.inbox.links.iter_mut().zip(output.iter_links()) {
                session.follow_committed_tick(&link_output);
                session.is_reply_due |= self.schedule.is_matched_by(session.peer_schedule.period);
            }
            self.inbox.spare_output = output.bytes;
        }
    }

    fn update_urgency(&mut self) {
        self.inbox.may_have_urgent_input = self.inbox.may_have_urgent_input
            && (self.inbox.marker.epoch > self.committed_marker.epoch
                || self
                    .inbox
                    .links
                    .iter()
                    .any(LinkSession::may_have_urgent_input));
    }
}
