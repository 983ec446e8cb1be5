//! Lends a region's speculative state to the host for one tick.
//!
//! Invariant: a tick is proposed only in the term in which it began, so a leader that stalls in
//! a tick and is replaced cannot write afterwards.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use zinc_flux_ledger::{OpenTick, RegionId, RegionLeader, RegionState, SealedTick};
use zinc_flux_prefetch::prefetch_struct;
use zinc_flux_replication::Replication;

use super::commit_latency::smooth_duration;
use super::failure::TickFailure;
use super::leadership::Leadership;
use super::replica::Replica;
use super::{MAX_FAST_TICK_PERIOD, RegionHost, get_group_id};
use crate::CommitId;
use crate::context::Context;

/// `begin_tick` reports backpressure while this many records, or bytes, are uncommitted.
const MAX_UNCOMMITTED_RECORD_COUNT: usize = 64;
const MAX_UNCOMMITTED_BYTES: usize = 16 << 20;
/// Each tick contributes this fraction, inverted, to the smoothed tick cost.
const COST_SMOOTHING_DIVISOR: u32 = 8;

/// A region that is checked out of its node for a tick that has not begun.
pub struct RegionCheckout {
    term: u64,
    checkout_id: u64,
    start_time: Duration,
    leader: Box<RegionLeader>,
}

impl RegionCheckout {
    /// Credits the inbound transfers. It needs no lock.
    pub fn begin_tick(self) -> RegionTick {
        RegionTick {
            region: self.leader.get_id(),
            term: self.term,
            checkout_id: self.checkout_id,
            tick: OpenTick::begin_with_collected_input(self.leader, self.start_time),
        }
    }
}

/// A tick that is checked out of its node. Physics runs on it without any lock.
///
/// Return it through `NodeCore::commit_tick` or `NodeCore::abort_tick`. A tick that is dropped
/// counts as hung: after `open_tick_timeout` the node gives up all its regions.
pub struct RegionTick {
    region: RegionId,
    term: u64,
    checkout_id: u64,
    tick: Box<OpenTick>,
}

impl RegionTick {
    /// Returns the Raft term of the leadership that the tick belongs to.
    pub fn get_term(&self) -> u64 {
        self.term
    }

    /// Encodes the commit record. `cost` is the time that the tick took, for load balancing.
    pub fn seal(self, cost: Duration) -> SealedRegionTick {
        let Self {
            region,
            term,
            checkout_id,
            tick,
        } = self;
        SealedRegionTick {
            region,
            term,
            checkout_id,
            cost,
            tick: tick.seal(),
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
    region: RegionId,
    term: u64,
    checkout_id: u64,
    cost: Duration,
    tick: SealedTick,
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

struct Checkout {
    id: u64,
    region: RegionId,
    term: u64,
    tick: u64,
    deadline: Duration,
}

/// The ticks that hosts have begun and not returned.
#[derive(Default)]
pub(super) struct Checkouts {
    last_id: u64,
    last_region: RegionId,
    /// Ordered by ID, and therefore by deadline.
    open: VecDeque<Checkout>,
    hung_ids: BTreeSet<u64>,
}

impl Leadership {
    fn lend_leader(
        &mut self,
        context: &mut Context,
        state: &RegionState,
    ) -> Result<Box<RegionLeader>, TickError> {
        prefetch_struct(self);
        self.leader.as_deref().map(prefetch_struct);
        self.exchange.prefetch_tick_input();
        let (region, now) = (self.region, context.now.monotonic);
        if self.pause_deadline.is_some() {
            return Err(TickError::Paused { region });
        }
        let is_leading =
            self.handover.is_none() && context.replication.is_leader(get_group_id(region));
        let tick_rate = self
            .host_tick_rate
            .filter(|_| is_leading)
            .ok_or(TickError::NotLeader { region })?;
        let record_count = self.proposed_records.len();
        if record_count >= MAX_UNCOMMITTED_RECORD_COUNT
            || self.proposed_bytes >= MAX_UNCOMMITTED_BYTES
        {
            context.metrics.backpressure_count += 1;
            return Err(TickError::Backpressure {
                region,
                record_count,
            });
        }
        // A host that ticks back to back must not starve the queued commands.
        if self.marker_gate.is_open() {
            self.execute_queued_writes(context, state);
        }
        let mut leader = self
            .leader
            .take()
            .ok_or(TickError::AlreadyOpen { region })?;
        let period =
            Duration::try_from_secs_f64((tick_rate.get_hz() * context.config.clock_rate).recip());
        self.next_tick_time = period.ok().and_then(|period| now.checked_add(period));
        if self.marker_gate.is_open() {
            leader.collect_input(&mut self.exchange);
        }
        Ok(leader)
    }
}

impl RegionHost {
    pub(crate) fn check_out_region(
        &mut self,
        context: &mut Context,
        region: RegionId,
    ) -> Result<RegionCheckout, TickError> {
        let replica = self.replicas.by_region.get_mut(&region).map(Box::as_mut);
        replica.as_deref().map(prefetch_struct);
        let Some(Replica {
            leadership: Some(leadership),
            state,
            unresolved_commits,
            tick_lateness,
            ..
        }) = replica
        else {
            return Err(TickError::NotLeader { region });
        };
        let due_time = leadership.next_tick_time;
        let (leader, term) = (leadership.lend_leader(context, state)?, leadership.term);
        let deadline = context
            .now
            .monotonic
            .saturating_add(context.config.open_tick_timeout);
        if unresolved_commits.is_empty() {
            let now = context.now.monotonic;
            let is_fast =
                (leadership.next_tick_time).is_some_and(|time| time - now <= MAX_FAST_TICK_PERIOD);
            *tick_lateness = due_time
                .filter(|_| is_fast)
                .map(|time| now.saturating_sub(time));
        }
        if let Some(time) = leadership.next_tick_time {
            self.frame_clock.record_tick(
                context.now.monotonic,
                time - context.now.monotonic,
                context.config.tuning.busy_tick_count,
            );
        }
        self.checkouts.last_id += 1;
        self.checkouts.last_region = region;
        let checkout_id = self.checkouts.last_id;
        self.checkouts.open.push_back(Checkout {
            id: checkout_id,
            region,
            term,
            tick: leader.get_tick() + 1,
            deadline,
        });
        Ok(RegionCheckout {
            term,
            checkout_id,
            start_time: context.now.monotonic,
            leader,
        })
    }

    pub(crate) fn stage_tick(
        &mut self,
        context: &mut Context,
        sealed: SealedRegionTick,
    ) -> Result<CommitId, TickError> {
        let SealedRegionTick {
            region,
            term,
            checkout_id,
            cost,
            tick,
        } = sealed;
        self.end_checkout(checkout_id);
        let Some(Replica {
            leadership: Some(leadership),
            unresolved_commits,
            unresolved_since,
            ..
        }) = self.find_leader(region, term)
        else {
            return Err(TickError::NotLeader { region });
        };
        let deferrable = tick.get_deferrable_record();
        let (leader, record) = tick.finish(&mut leadership.exchange);
        leadership.leader = Some(leader);
        // Otherwise nothing is due before the tick commits, which advances the replica.
        let requires_advance = std::mem::take(&mut leadership.has_advanced_in_tick)
            | leadership.pause_deadline.take().is_some()
            | leadership.fold_deadline.is_some()
            | deferrable.is_none();
        let previous_cost = if leadership.tick_cost.is_zero() {
            cost
        } else {
            leadership.tick_cost
        };
        leadership.tick_cost = smooth_duration(previous_cost, cost, COST_SMOOTHING_DIVISOR);
        let commit_id = leadership
            .propose_record(context, record, deferrable, Replication::stage_entry)
            .map(|id| CommitId {
                region,
                term,
                index: id.index,
            });
        if unresolved_commits.is_empty() {
            *unresolved_since = context.now.monotonic.saturating_sub(cost);
        }
        unresolved_commits.extend(commit_id);
        if requires_advance || commit_id.is_none() {
            self.replicas.mark_dirty(region);
        }
        commit_id.ok_or(TickError::NotLeader { region })
    }

    pub(crate) fn abort_tick(
        &mut self,
        context: &mut Context,
        open_tick: RegionTick,
        has_panicked: bool,
    ) {
        let RegionTick {
            region,
            term,
            checkout_id,
            tick,
        } = open_tick;
        self.end_checkout(checkout_id);
        if let Some(Replica {
            leadership: Some(leadership),
            failures,
            ..
        }) = self.find_leader(region, term)
        {
            if has_panicked {
                failures.record_failure(context, leadership, tick.get_tick(), TickFailure::Panic);
            }
            leadership.leader = Some(tick.roll_back());
            self.replicas.mark_dirty(region);
        }
    }

    /// A hung tick usually blocks the loop that ticks the node's other regions too, so the node
    /// becomes unelectable for all of them, and replication moves their leadership.
    pub(super) fn detect_hung_ticks(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let is_overdue = |checkout: &mut Checkout| checkout.deadline <= now;
        while let Some(Checkout {
            id,
            region,
            term,
            tick,
            ..
        }) = self.checkouts.open.pop_front_if(is_overdue)
        {
            self.checkouts.hung_ids.insert(id);
            self.update_hung_condition();
            if let Some(Replica {
                leadership: Some(leadership),
                failures,
                ..
            }) = self.find_leader(region, term)
            {
                failures.record_failure(context, leadership, tick, TickFailure::Hang);
                self.replicas.mark_dirty(region);
            }
        }
    }

    /// Whether a tick is open, or the node's latest tick is uncommitted.
    pub(crate) fn is_tick_in_progress(&self) -> bool {
        let replica = self.replicas.by_region.get(&self.checkouts.last_region);
        !self.checkouts.open.is_empty()
            || replica.is_some_and(|replica| !replica.unresolved_commits.is_empty())
    }

    fn end_checkout(&mut self, checkout_id: u64) {
        let open = &mut self.checkouts.open;
        if let Ok(index) = open.binary_search_by_key(&checkout_id, |checkout| checkout.id) {
            open.remove(index);
        } else {
            self.checkouts.hung_ids.remove(&checkout_id);
            self.update_hung_condition();
        }
    }

    fn update_hung_condition(&mut self) {
        let has_hung_tick = !self.checkouts.hung_ids.is_empty();
        if std::mem::replace(&mut self.condition.has_hung_tick, has_hung_tick) != has_hung_tick {
            self.replicas.mark_all_dirty();
        }
    }

    /// Returns the replica of `region` if it still leads in `term`.
    fn find_leader(&mut self, region: RegionId, term: u64) -> Option<&mut Replica> {
        let replica = self.replicas.by_region.get_mut(&region)?;
        (replica.leadership.as_ref()?.term == term).then_some(replica)
    }
}
