//! Pauses a region whose physics keeps failing, before it takes down every host in turn.
//!
//! A leader that crashes cannot report it, so it announces each attempt to the other replicas
//! before its first tick. An attempt that ends without a committed tick or a retraction counts as
//! a crash. So does, with a lower score, a leader that fails within `PROBATION_DURATION` after
//! that tick. Its successor cannot tell that from a partition, so that score counts only once a
//! restarted leader has found its own probation open.
//!
//! Invariant: the history only delays ticks; commands, frames and audits continue.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_replication::{LogId, NodeId, encode_value};

use crate::context::{Channel, Context};
use crate::message::get_group_id;

/// Node values with lower keys hold the history of the region with that ID.
const NODE_VALUE_KEY_LIMIT: u32 = 1 << 28;
/// Three panics, or two failures that cost a host, pause the region.
const PAUSE_SCORE: u32 = 3;
const PANIC_SCORE: u32 = 1;
const HOST_LOSS_SCORE: u32 = 2;
/// A crash after a committed tick is more likely to be unrelated, so it takes three.
const PROBATION_CRASH_SCORE: u32 = 1;
/// A host that runs for this long after its first tick has not crashed because of the region.
const PROBATION_DURATION: Duration = Duration::from_secs(2);
/// From this score on, a remote host runs the region's probation apart from that of others with such a score.
const SUSPECT_SCORE: u32 = PAUSE_SCORE - PROBATION_CRASH_SCORE;
/// A replica that was absent may hold an outdated probation. It is obsolete once the region has committed
/// the ticks of this many more probations.
const OBSOLETE_PROBATION_COUNT: f64 = 5.0;
/// Until then, the leader that ended a series of crashes repeats its history at this interval.
const SURVIVAL_REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The first pause is short, because unrelated crashes look alike. Later ones are longer.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(2);
const MAX_PAUSE_DURATION: Duration = Duration::from_mins(10);
/// A hung host does not restart by itself, so this many hangs cause the longest pause at once.
const MAX_HANG_COUNT: u32 = 2;

/// How a tick failed on a leader that survived it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TickFailure {
    Panic,
    Hang,
}

/// The consecutive failures of one region's physics, on any of its replicas.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct FailureHistory {
    /// The author's term and a counter. The greater version wins.
    version: (u64, u64),
    /// The tick that fails. The history is obsolete once that tick has committed.
    tick: u64,
    score: u32,
    hang_count: u32,
    has_open_attempt: bool,
    /// The score of consecutive crashes after a committed tick.
    probation_score: u32,
    /// Whether the process of one of those leaders is known to have stopped.
    has_confirmed_crash: bool,
    is_in_probation: bool,
    /// The first tick of the latest probation.
    probation_tick: u64,
    /// Whether this node began the latest probation.
    is_local_probation: bool,
    /// When the probation of this node's host ends, once it has run a tick.
    #[serde(skip)]
    probation_end_time: Option<Duration>,
    /// When this node next repeats that its host has survived a series of crashes.
    #[serde(skip)]
    survival_repeat_time: Option<Duration>,
    /// The leader and the configuration to which this follower has last sent its history.
    #[serde(skip)]
    queried_route: Option<(NodeId, LogId)>,
}

impl FailureHistory {
    pub fn recover_all(node_values: &BTreeMap<u32, Bytes>) -> BTreeMap<RegionId, Self> {
        (node_values.range(..NODE_VALUE_KEY_LIMIT))
            .filter_map(|(&key, value)| {
                let mut history: Self = postcard::from_bytes(value).ok()?;
                history.has_confirmed_crash |=
                    history.is_in_probation && history.is_local_probation;
                Some((RegionId(key), history))
            })
            .collect()
    }

    pub fn delete_history(context: &mut Context, region: RegionId) {
        context.replication.set_node_value(region.0, Bytes::new());
    }

    /// Counts the previous leader's open attempt as a crash. Returns the end of a pause.
    pub fn inherit_failures(
        &mut self,
        context: &Context,
        state: &RegionState,
        term: u64,
    ) -> Option<Duration> {
        self.discard_obsolete(state.get_tick());
        self.discard_obsolete_probation(state);
        let was_in_probation = self.end_probation();
        if std::mem::take(&mut self.has_open_attempt) {
            self.score = self.score.saturating_add(HOST_LOSS_SCORE);
        } else if was_in_probation {
            self.probation_score = self.probation_score.saturating_add(PROBATION_CRASH_SCORE);
        }
        self.version = (term, 0);
        let confirmed_score = self.probation_score * u32::from(self.has_confirmed_crash);
        self.compute_pause_deadline(context, state.get_id(), self.score.max(confirmed_score))
    }

    /// Like [`inherit_failures`](Self::inherit_failures) on a storage node, whose own failure says
    /// nothing about the physics.
    pub fn continue_history(
        &mut self,
        context: &Context,
        state: &RegionState,
        term: u64,
    ) -> Option<Duration> {
        self.discard_obsolete(state.get_tick());
        self.discard_obsolete_probation(state);
        self.version = (term, 0);
        let score = self.score.max(self.probation_score);
        let is_running = state.get_lease().is_some();
        self.compute_pause_deadline(context, state.get_id(), if is_running { 0 } else { score })
    }

    /// Counts the loss of a remote host, whose latest tick is `tick`, if its probation was open.
    /// Returns the end of the pause that this causes.
    pub fn record_host_loss(
        &mut self,
        context: &mut Context,
        region: RegionId,
        tick: u64,
    ) -> Option<Duration> {
        self.discard_obsolete(tick);
        self.has_open_attempt = false;
        if !self.end_probation() {
            return None;
        }
        self.probation_score = self.probation_score.saturating_add(PROBATION_CRASH_SCORE);
        self.publish_history(context, region);
        self.compute_pause_deadline(context, region, self.probation_score)
    }

    /// Returns the number of consecutive hosts that were lost soon after they had acquired the region.
    pub fn count_host_crashes(&self) -> u32 {
        self.probation_score / PROBATION_CRASH_SCORE
    }

    /// Returns whether the loss of one more such host would pause the region.
    pub fn is_suspect(&self) -> bool {
        self.probation_score >= SUSPECT_SCORE
    }

    /// Announces that the host is about to run `tick`, its first.
    pub fn record_attempt(&mut self, context: &mut Context, state: &RegionState, tick: u64) {
        self.discard_obsolete(tick - 1);
        (self.tick, self.has_open_attempt) = (self.tick.max(tick), true);
        (self.is_in_probation, self.probation_end_time) = (true, None);
        (self.probation_tick, self.is_local_probation) = (tick, true);
        self.survival_repeat_time = None;
        self.publish_history(context, state.get_id());
    }

    /// Times the probation of this node's host, whose latest tick is `tick`, and announces its success.
    pub fn advance_probation(&mut self, context: &mut Context, state: &RegionState, tick: u64) {
        let (now, region) = (context.now.monotonic, state.get_id());
        if self.is_in_probation
            && tick >= self.tick
            && now
                >= *self
                    .probation_end_time
                    .get_or_insert(now + PROBATION_DURATION)
        {
            self.end_probation();
            self.survival_repeat_time = (self.probation_score > 0).then_some(now);
            self.reset_probation_score();
            self.publish_history(context, region);
        } else if self.survival_repeat_time.is_some_and(|time| time <= now) {
            self.survival_repeat_time =
                (!self.is_probation_obsolete(state)).then_some(now + SURVIVAL_REPEAT_INTERVAL);
            self.send_history(context, region);
        }
    }

    pub fn get_probation_end_time(&self) -> Option<Duration> {
        self.probation_end_time
    }

    /// Returns whether a probation was open.
    fn end_probation(&mut self) -> bool {
        self.probation_end_time = None;
        std::mem::take(&mut self.is_in_probation)
    }

    /// Announces that the host released the region without failing.
    pub fn retract_attempt(&mut self, context: &mut Context, state: &RegionState) {
        self.discard_obsolete(state.get_tick());
        if self.probation_end_time.is_some() {
            self.reset_probation_score();
        }
        if std::mem::take(&mut self.has_open_attempt) | self.end_probation() {
            self.publish_history(context, state.get_id());
        }
    }

    /// Returns the end of the pause that `failure` causes.
    pub fn record_failure(
        &mut self,
        context: &mut Context,
        region: RegionId,
        tick: u64,
        failure: TickFailure,
    ) -> Option<Duration> {
        tracing::error!(region = region.0, tick, ?failure, "tick failed");
        context.metrics.failed_tick_count += 1;
        self.discard_obsolete(tick - 1);
        let (score, hang_count) = match failure {
            TickFailure::Panic => (PANIC_SCORE, 0),
            TickFailure::Hang => (HOST_LOSS_SCORE, 1),
        };
        self.end_probation();
        self.score = self.score.saturating_add(score);
        self.hang_count = self.hang_count.saturating_add(hang_count);
        (self.tick, self.has_open_attempt) = (self.tick.max(tick), false);
        self.publish_history(context, region);
        self.compute_pause_deadline(context, region, self.score)
    }

    pub fn clear_failures(&mut self, context: &mut Context, region: RegionId) {
        self.discard_obsolete(self.tick);
        self.reset_probation_score();
        self.publish_history(context, region);
    }

    /// Adopts the `history` that another replica has published, if it is newer. An older one can
    /// still show that a host has survived, if its successor took over before it arrived.
    pub fn merge_history(&mut self, context: &mut Context, region: RegionId, history: Self) {
        if history.version > self.version {
            *self = Self {
                has_confirmed_crash: history.has_confirmed_crash
                    || (self.has_confirmed_crash && history.probation_score > 0),
                is_local_probation: false,
                ..history
            };
            self.store_history(context, region);
        } else if history.probation_score == 0
            && !history.is_in_probation
            && self.probation_score > 0
        {
            self.reset_probation_score();
            self.store_history(context, region);
        }
    }

    /// Sends a follower's open series of crashes to each leader that it finds, and again after a change
    /// of the voters, because it may have missed the end of that series.
    pub fn query_leader(&mut self, context: &mut Context, region: RegionId) {
        if self.probation_score == 0 {
            return;
        }
        let route = (context.replication.get_route(get_group_id(region))).unwrap_or_default();
        let queried_route = route.leader.map(|leader| (leader, route.membership_id));
        if std::mem::replace(&mut self.queried_route, queried_route) != queried_route
            && let Some(leader) = route.leader.filter(|&node| node != context.config.node_id)
        {
            context.send_message(leader, Channel::PhysicsFailure, &(region, *self));
        }
    }

    /// Repeats a leader's history if a follower's `history` has an outdated series of crashes.
    pub fn answer_query(&self, context: &mut Context, region: RegionId, history: &Self) {
        if history.probation_score > 0 && history.version < self.version {
            self.send_history(context, region);
        }
    }

    fn reset_probation_score(&mut self) {
        (self.probation_score, self.has_confirmed_crash) = (0, false);
    }

    fn is_probation_obsolete(&self, state: &RegionState) -> bool {
        let probation_tick_count =
            1.0 + state.get_tick_rate().get_hz() * PROBATION_DURATION.as_secs_f64();
        let tick_count = state.get_tick().saturating_sub(self.probation_tick);
        tick_count as f64 > OBSOLETE_PROBATION_COUNT * probation_tick_count
    }

    fn discard_obsolete_probation(&mut self, state: &RegionState) {
        if self.is_probation_obsolete(state) {
            self.end_probation();
            self.reset_probation_score();
        }
    }

    fn discard_obsolete(&mut self, completed_tick: u64) {
        if completed_tick >= self.tick {
            (
                self.tick,
                self.score,
                self.hang_count,
                self.has_open_attempt,
            ) = Default::default();
        }
    }

    fn compute_pause_deadline(
        &self,
        context: &Context,
        region: RegionId,
        score: u32,
    ) -> Option<Duration> {
        let excess_score = score.checked_sub(PAUSE_SCORE)?;
        let duration = if self.hang_count >= MAX_HANG_COUNT {
            MAX_PAUSE_DURATION
        } else {
            crate::request::compute_backoff(MIN_PAUSE_DURATION, MAX_PAUSE_DURATION, excess_score)
        };
        tracing::error!(
            region = region.0,
            ?duration,
            "region is paused after repeated physics failures"
        );
        Some(context.now.monotonic + duration)
    }

    fn publish_history(&mut self, context: &mut Context, region: RegionId) {
        self.version.1 = self.version.1.saturating_add(1);
        self.store_history(context, region);
        self.send_history(context, region);
    }

    /// A former leader repeats its history, because a lost retraction would count as a crash.
    pub fn send_history(&self, context: &mut Context, region: RegionId) {
        let route = context
            .replication
            .get_route(get_group_id(region))
            .unwrap_or_default();
        for node in route.voters {
            if node != context.config.node_id {
                context.send_message(node, Channel::PhysicsFailure, &(region, *self));
            }
        }
    }

    fn store_history(&self, context: &mut Context, region: RegionId) {
        context
            .replication
            .set_node_value(region.0, encode_value(self));
    }
}
