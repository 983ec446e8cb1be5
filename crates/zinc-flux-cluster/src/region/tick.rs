//! Lends a region's speculative state to the host for one tick.
//!
//! Invariant: a tick is proposed only in the term in which it began, so a leader that stalls in
//! a tick and is replaced cannot write afterwards.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use zinc_flux_ledger::{
    FrequentCheckpoint, OpenTick, RegionId, RegionLeader, SealedTick, TickRate,
};

use super::commit_latency::smooth_duration;
use super::tick_outcomes::TickStart;
use crate::config::CoreConfig;
use crate::context::Context;
use crate::message::MAX_FAST_TICK_PERIOD;

/// Each tick contributes this fraction, inverted, to the smoothed tick cost.
const COST_SMOOTHING_DIVISOR: u32 = 8;

/// When the host ticks a region that this node leads.
#[derive(Default)]
pub(crate) struct TickSchedule {
    /// The rate at which the host was told to tick, or `None` while the region is released.
    pub tick_rate: Option<TickRate>,
    /// When the host is expected to begin the next tick.
    pub next_tick_time: Option<Duration>,
    /// The smoothed duration of a tick; zero until the second one.
    pub tick_cost: Duration,
    has_ticked: bool,
    /// A copy of the leader's, for a status that is read while a tick holds the leader.
    pub frequent_checkpoints: Vec<FrequentCheckpoint>,
    pub pause_deadline: Option<Duration>,
}

impl TickSchedule {
    /// Records that a tick at `tick_rate` begins at `time`.
    pub fn record_start(
        &mut self,
        time: Duration,
        config: &CoreConfig,
        tick_rate: TickRate,
    ) -> TickStart {
        let frequency_hz = tick_rate.get_hz() * config.clock_rate;
        let period = Duration::try_from_secs_f64(frequency_hz.recip()).unwrap_or(Duration::MAX);
        let due_time = std::mem::replace(&mut self.next_tick_time, time.checked_add(period));
        let due_time = due_time.filter(|_| period <= MAX_FAST_TICK_PERIOD);
        let lateness = due_time.map(|due_time| time.saturating_sub(due_time));
        TickStart { time, lateness }
    }

    pub fn record_cost(&mut self, cost: Duration) {
        // The first tick pays for the leader's memory, so its cost would cause further moves.
        if !std::mem::replace(&mut self.has_ticked, true) {
            return;
        }
        self.tick_cost = match self.tick_cost {
            Duration::ZERO => cost,
            average => smooth_duration(average, cost, COST_SMOOTHING_DIVISOR),
        };
    }
}

/// Identifies a tick from its checkout until its return.
#[derive(Clone, Copy)]
pub(crate) struct Checkout {
    id: u64,
    pub region: RegionId,
    pub term: u64,
    pub tick: u64,
    pub start: TickStart,
}

/// A region that is checked out of its node for a tick that has not begun.
pub struct RegionCheckout {
    checkout: Checkout,
    leader: Box<RegionLeader>,
}

impl RegionCheckout {
    /// Credits the inbound transfers. It needs no lock.
    pub fn begin_tick(self) -> RegionTick {
        RegionTick {
            checkout: self.checkout,
            tick: OpenTick::begin_with_collected_input(self.leader, self.checkout.start.time),
        }
    }
}

/// A tick that is checked out of its node. Physics runs on it without any lock.
///
/// Return it through `NodeCore::commit_tick` or `NodeCore::abort_tick`. A tick that is dropped
/// counts as hung: after `open_tick_timeout` the node gives up all its regions.
pub struct RegionTick {
    pub(crate) checkout: Checkout,
    pub(crate) tick: Box<OpenTick>,
}

impl RegionTick {
    /// Returns the Raft term of the leadership that the tick belongs to, or the epoch of a remote host's lease.
    pub fn get_term(&self) -> u64 {
        self.checkout.term
    }

    /// Encodes the commit record. `cost` is the time that the tick took, for load balancing.
    pub fn seal(self, cost: Duration) -> SealedRegionTick {
        SealedRegionTick {
            checkout: self.checkout,
            cost,
            tick: (!self.tick.is_poisoned()).then(|| self.tick.seal()),
        }
    }
}

impl Deref for RegionTick {
    type Target = OpenTick;

    fn deref(&self) -> &OpenTick {
        &self.tick
    }
}

impl DerefMut for RegionTick {
    fn deref_mut(&mut self) -> &mut OpenTick {
        &mut self.tick
    }
}

/// A finished tick, ready for `NodeCore::commit_tick`.
pub struct SealedRegionTick {
    pub(crate) checkout: Checkout,
    pub(crate) cost: Duration,
    /// `None` if the tick was poisoned.
    pub(crate) tick: Option<SealedTick>,
}

/// Why a tick cannot begin or commit. The call had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum TickError {
    #[error("this node does not lead region {region}")]
    NotLeader { region: RegionId },
    #[error("region {region} already has an open tick")]
    AlreadyOpen { region: RegionId },
    #[error("region {region} has {record_count} uncommitted records; retry after they commit")]
    Backpressure {
        region: RegionId,
        record_count: usize,
    },
    #[error("region {region} is paused after repeated physics failures")]
    Paused { region: RegionId },
}

/// The ticks that hosts have begun and not returned.
#[derive(Default)]
pub(crate) struct Checkouts {
    last_id: u64,
    last_region: RegionId,
    /// Ordered by ID, and therefore by start time.
    open: VecDeque<Checkout>,
    hung: BTreeMap<u64, Checkout>,
    /// By region, the duration of its latest tick, if that returned after `open_tick_timeout`.
    slow_tick_durations: BTreeMap<RegionId, Duration>,
}

impl Checkouts {
    pub fn begin_checkout(
        &mut self,
        leader: Box<RegionLeader>,
        term: u64,
        start: TickStart,
    ) -> RegionCheckout {
        (self.last_id, self.last_region) = (self.last_id + 1, leader.get_id());
        let checkout = Checkout {
            id: self.last_id,
            region: self.last_region,
            term,
            tick: leader.get_tick() + 1,
            start,
        };
        self.open.push_back(checkout);
        RegionCheckout { checkout, leader }
    }

    pub fn end_checkout(&mut self, now: Duration, checkout: Checkout) {
        if let Ok(index) = self.open.binary_search_by_key(&checkout.id, |open| open.id) {
            self.open.remove(index);
            self.slow_tick_durations.remove(&checkout.region);
        } else if self.hung.remove(&checkout.id).is_some() {
            (self.slow_tick_durations).insert(checkout.region, now - checkout.start.time);
        }
    }

    /// Returns whether the region's previous tick was slow, and `checkout` has taken less than twice as long.
    pub fn is_expected_to_return(&self, now: Duration, checkout: Checkout) -> bool {
        (self.slow_tick_durations.get(&checkout.region))
            .is_some_and(|&duration| now - checkout.start.time < 2 * duration)
    }

    /// Removes the duration of the previous slow tick of `region`, and returns whether there was one.
    pub fn remove_slow_tick(&mut self, region: RegionId) -> bool {
        self.slow_tick_durations.remove(&region).is_some()
    }

    /// Returns a tick that has newly exceeded `open_tick_timeout`.
    pub fn poll_hung_tick(&mut self, context: &Context) -> Option<Checkout> {
        self.poll_overdue_tick(context.now.monotonic, context.config.open_tick_timeout)
    }

    /// Returns when a tick next exceeds `timeout`, or ceases to be [expected](Self::is_expected_to_return).
    pub fn get_next_timeout(&self, now: Duration, timeout: Duration) -> Option<Duration> {
        let slow_deadlines = self.hung.values().filter_map(|checkout| {
            Some(checkout.start.time + 2 * *self.slow_tick_durations.get(&checkout.region)?)
        });
        let deadline = self
            .open
            .front()
            .map(|checkout| checkout.start.time.saturating_add(timeout));
        (slow_deadlines.filter(|&time| time > now))
            .chain(deadline)
            .min()
    }

    /// Returns a tick that has newly exceeded `timeout`.
    pub fn poll_overdue_tick(&mut self, now: Duration, timeout: Duration) -> Option<Checkout> {
        let checkout = (self.open).pop_front_if(|checkout| now - checkout.start.time >= timeout)?;
        self.hung.insert(checkout.id, checkout);
        Some(checkout)
    }

    pub fn list_hung_ticks(&self) -> Vec<Checkout> {
        self.hung.values().copied().collect()
    }

    pub fn has_hung_tick(&self) -> bool {
        !self.hung.is_empty()
    }

    pub fn has_open_tick(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn get_last_region(&self) -> RegionId {
        self.last_region
    }
}
