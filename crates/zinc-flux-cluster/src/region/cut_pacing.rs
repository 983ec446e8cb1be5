//! Spreads the snapshots of an export or a backup over time.
//!
//! A leader checkpoints its fields and encodes its accounts under the node's lock. If all of a node's
//! leaders did so together, they would delay its ticks. Invariant: a leader that postpones a marker
//! takes no input from other regions, so it still logs the marker before it uses a message that
//! carried it. Its ticks and commands continue. See `journal/snapshots.md`.

use std::time::Duration;

use zinc_flux_ledger::{CutMarker, RegionState};

use super::apply_jobs::ReplicaState;
use super::takeover::count_values;
use crate::message::MAX_FAST_TICK_PERIOD;

/// The time allowed for one cell value.
const ENCODING_NS_PER_VALUE: u64 = 5;
/// Markers are postponed while the admitted snapshots need more than this time.
const MAX_PENDING_DURATION: Duration = Duration::from_millis(4);
/// A fast region, whose borders wait too, passes slow ones by this much.
const FAST_REGION_LEAD: Duration = Duration::from_millis(6);

/// The generic cell rate algorithm, for the snapshots of one node.
#[derive(Default)]
pub(super) struct SnapshotPacer {
    /// When the admitted snapshots are expected to be complete.
    completion_time: Duration,
}

impl SnapshotPacer {
    /// Admits a snapshot of `state`, or returns the time at which to try again.
    fn admit_snapshot(&mut self, now: Duration, state: &RegionState) -> Result<(), Duration> {
        let is_fast = state.get_tick_rate().get_period() <= MAX_FAST_TICK_PERIOD;
        let max_pending_duration = MAX_PENDING_DURATION + FAST_REGION_LEAD * u32::from(is_fast);
        if self.completion_time > now + max_pending_duration {
            return Err(self.completion_time - max_pending_duration);
        }
        let duration = Duration::from_nanos(count_values(state) as u64 * ENCODING_NS_PER_VALUE);
        self.completion_time = self.completion_time.max(now) + duration;
        Ok(())
    }
}

/// Whether one leader may log the markers that it has received.
pub(crate) struct MarkerGate {
    /// The highest epoch of a received marker that retains a snapshot.
    requested_epoch: u64,
    admitted_epoch: u64,
    /// Present while the marker of `requested_epoch` is postponed.
    pub retry_time: Option<Duration>,
}

impl MarkerGate {
    pub fn new(admitted_epoch: u64) -> Self {
        Self {
            requested_epoch: 0,
            admitted_epoch,
            retry_time: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.retry_time.is_none()
    }

    pub fn observe_marker(&mut self, marker: CutMarker) {
        if marker.retains_state {
            self.requested_epoch = self.requested_epoch.max(marker.epoch);
        }
    }

    /// Asks `pacer` to admit the requested snapshot of `state`, if there is one.
    pub(super) fn request_admission(
        &mut self,
        now: Duration,
        state: &ReplicaState,
        pacer: &mut SnapshotPacer,
    ) {
        if self.requested_epoch > self.admitted_epoch {
            self.retry_time = pacer.admit_snapshot(now, state).err();
            if self.is_open() {
                self.admitted_epoch = self.requested_epoch;
            }
        }
    }
}
