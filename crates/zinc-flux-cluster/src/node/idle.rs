//! Work that waits for an idle period, because it would otherwise delay a commit.
//!
//! Invariant: each kind of work also runs without an idle period once it is overdue.

use std::time::Duration;

use super::NodeCore;
use crate::config::Now;

/// One call applies no further backlog after this long, so that new input waits briefly.
const IDLE_SLICE_DURATION: Duration = Duration::from_micros(500);

impl NodeCore {
    /// Uses an idle period. A driver may call it when the outputs are sent and no write is in
    /// flight. `get_time` reads the clock between steps. If it returns true, call `process`.
    pub fn process_idle_work(&mut self, mut get_time: impl FnMut() -> Now) -> bool {
        if self.fatal_error.is_some()
            || !self.is_between_frames()
            || self.context.slices.has_backlog()
            || self.context.slices.get_budget() < self.context.config.admission.slice_cost / 2
            || self.regions.is_tick_in_progress()
        {
            return false;
        }
        let start_time = self.context.now.monotonic;
        // These also occupy peers or the disk, so they need the rest of the idle period.
        let mut has_progress = self.regions.frame_clock.poll_idle_start(start_time)
            && (self.context.replication.expedite_lazy_followers()
                | self.context.replication.start_checkpoints());
        while self.is_between_frames()
            && let Some(region) = self.regions.find_due_backlog(start_time)
        {
            let now = self.context.now.monotonic;
            if now >= start_time + IDLE_SLICE_DURATION {
                self.regions.frame_clock.request_wake(now);
                break;
            }
            has_progress = true;
            if let Err(error) = self.regions.apply_backlog_part(&mut self.context, region) {
                self.fatal_error = Some(error);
                break;
            }
            self.context.set_time(get_time());
        }
        has_progress
    }

    /// A busy node compacts its log by one batch per idle period, unless that is too slow.
    pub(super) fn update_checkpoint_pause(&mut self) {
        let is_busy = self.regions.frame_clock.is_busy(self.context.now.monotonic);
        let is_overdue = self.context.replication.get_wal().is_compaction_overdue();
        let is_paused = is_busy && !(is_overdue && self.is_between_frames());
        self.context.replication.set_checkpoints_paused(is_paused);
    }

    fn is_between_frames(&self) -> bool {
        (self.regions.frame_clock).is_between_frames(self.context.now.monotonic)
    }
}
