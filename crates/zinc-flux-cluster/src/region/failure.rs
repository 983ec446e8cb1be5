//! Pauses a region whose physics keeps failing, before it takes down every host in turn.
//!
//! A leader that crashes cannot report it, so it announces each attempt to the other replicas
//! before its first tick. An attempt that ends without a committed tick or a retraction counts as
//! a crash. Invariant: the history only delays ticks; commands, frames and audits continue.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_replication::encode_value;

use crate::context::{Channel, Context};
use crate::message::get_group_id;

/// Node values with lower keys hold the history of the region with that ID.
const NODE_VALUE_KEY_LIMIT: u32 = 1 << 28;
/// Three panics, or two failures that cost a host, pause the region.
const PAUSE_SCORE: u32 = 3;
const PANIC_SCORE: u32 = 1;
const HOST_LOSS_SCORE: u32 = 2;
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
}

impl FailureHistory {
    pub fn recover_all(node_values: &BTreeMap<u32, Bytes>) -> BTreeMap<RegionId, Self> {
        (node_values.range(..NODE_VALUE_KEY_LIMIT))
            .filter_map(|(&key, value)| Some((RegionId(key), postcard::from_bytes(value).ok()?)))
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
        if std::mem::take(&mut self.has_open_attempt) {
            self.score = self.score.saturating_add(HOST_LOSS_SCORE);
        }
        self.version = (term, 0);
        self.compute_pause_deadline(context, state.get_id())
    }

    /// Announces that the host is about to run `tick`, its first.
    pub fn record_attempt(&mut self, context: &mut Context, state: &RegionState, tick: u64) {
        self.discard_obsolete(tick - 1);
        (self.tick, self.has_open_attempt) = (self.tick.max(tick), true);
        self.publish_history(context, state.get_id());
    }

    /// Announces that the host released the region without failing.
    pub fn retract_attempt(&mut self, context: &mut Context, state: &RegionState) {
        self.discard_obsolete(state.get_tick());
        if std::mem::take(&mut self.has_open_attempt) {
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
        self.score = self.score.saturating_add(score);
        self.hang_count = self.hang_count.saturating_add(hang_count);
        (self.tick, self.has_open_attempt) = (self.tick.max(tick), false);
        self.publish_history(context, region);
        self.compute_pause_deadline(context, region)
    }

    pub fn clear_failures(&mut self, context: &mut Context, region: RegionId) {
        self.discard_obsolete(self.tick);
        self.publish_history(context, region);
    }

    /// Adopts the `history` that another replica has published, if it is newer.
    pub fn merge_history(&mut self, context: &mut Context, region: RegionId, history: Self) {
        if history.version > self.version {
            *self = history;
            self.store_history(context, region);
        }
    }

    fn discard_obsolete(&mut self, completed_tick: u64) {
        if completed_tick >= self.tick {
            *self = Self {
                version: self.version,
                ..Self::default()
            };
        }
    }

    fn compute_pause_deadline(&self, context: &Context, region: RegionId) -> Option<Duration> {
        let excess_score = self.score.checked_sub(PAUSE_SCORE)?;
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
