//! Finds the quantities that force a checkpoint in most ticks.
//!
//! Invariant: its result describes the latest complete window, so it clears when the cause ends.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::QuantityId;

/// A window lasts at least this long, and for at least `MIN_WINDOW_TICK_COUNT` ticks.
const MIN_WINDOW_DURATION: Duration = Duration::from_secs(1);
const MIN_WINDOW_TICK_COUNT: u32 = 8;
/// The most elements of a result.
const MAX_RESULT_COUNT: usize = 4;

/// Why a record needs a checkpoint before the interval ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckpointCause {
    /// A quantity in exact mode would overdraw a logged cell.
    Overdraft,
    /// A quantity in covered mode sends more than the region has received since the checkpoint.
    UncoveredOverdraft,
    /// Deferred sources and sinks do not cancel.
    DeferredSources,
    /// Values or logged writes approach the range of 64 bits.
    LargeValues,
}

/// A checkpoint group, or one covered quantity, that is checkpointed in most ticks of a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrequentCheckpoint {
    /// The quantity that has forced the most of these checkpoints.
    pub quantity: QuantityId,
    /// Why it has forced them.
    pub cause: CheckpointCause,
    /// The share of the ticks with such a checkpoint.
    pub tick_percent: u8,
    /// Their mean size per tick.
    pub bytes_per_tick: u32,
}

/// The quantities that a forced checkpoint includes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CheckpointScope {
    /// Those of this group that are in exact mode.
    Group(u16),
    /// One in covered mode.
    Quantity(usize),
}

#[derive(Default)]
struct ScopeCounts {
    tick_count: u32,
    latest_tick: Option<u32>,
    byte_count: usize,
    checkpoint_counts: BTreeMap<(QuantityId, CheckpointCause), u32>,
}

#[derive(Default)]
pub(super) struct CheckpointMeter {
    start_time: Option<Duration>,
    tick_count: u32,
    scopes: BTreeMap<CheckpointScope, ScopeCounts>,
    /// The largest first.
    pub frequent_checkpoints: Vec<FrequentCheckpoint>,
}

impl CheckpointMeter {
    pub fn count_checkpoint(
        &mut self,
        scope: CheckpointScope,
        trigger: (QuantityId, CheckpointCause),
        byte_count: usize,
    ) {
        let counts = self.scopes.entry(scope).or_default();
        if counts.latest_tick.replace(self.tick_count) != Some(self.tick_count) {
            counts.tick_count += 1;
        }
        counts.byte_count += byte_count;
        let checkpoint_count = counts.checkpoint_counts.entry(trigger).or_default();
        *checkpoint_count = checkpoint_count.saturating_add(1);
    }

    /// Counts a tick that started at `now`. Later checkpoints belong to it.
    pub fn count_tick(&mut self, now: Duration) {
        let start_time = *self.start_time.get_or_insert(now);
        if self.tick_count >= MIN_WINDOW_TICK_COUNT
            && now.saturating_sub(start_time) >= MIN_WINDOW_DURATION
        {
            self.end_window();
            self.start_time = Some(now);
        }
        self.tick_count += 1;
    }

    fn end_window(&mut self) {
        let tick_count = std::mem::take(&mut self.tick_count);
        let scopes = std::mem::take(&mut self.scopes).into_values();
        let frequent_scopes = scopes.filter(|counts| 2 * counts.tick_count > tick_count);
        self.frequent_checkpoints = Vec::from_iter(frequent_scopes.filter_map(|counts| {
            let triggers = counts.checkpoint_counts.into_iter();
            let ((quantity, cause), _) = triggers.max_by_key(|&(_, count)| count)?;
            Some(FrequentCheckpoint {
                quantity,
                cause,
                tick_percent: (100 * counts.tick_count / tick_count).min(100) as u8,
                bytes_per_tick: (counts.byte_count / tick_count as usize) as u32,
            })
        }));
        (self.frequent_checkpoints).sort_by_key(|checkpoint| !checkpoint.bytes_per_tick);
        self.frequent_checkpoints.truncate(MAX_RESULT_COUNT);
    }
}
