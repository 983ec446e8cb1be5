//! Decides whether commands to fast regions wait for the next tick.
//!
//! Waiting saves a sync per command, and costs up to a frame of latency. A client that awaits each
//! reply could never share a sync, so only commands that overlap in time count as traffic.

use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(500);
/// This many overlaps within one window make the node busy.
const MIN_OVERLAP_COUNT: usize = 3;
/// It stays busy for this long.
const BUSY_DURATION: Duration = Duration::from_secs(1);

/// The recent commands of all fast regions that a node leads.
#[derive(Default)]
pub(crate) struct CommandTraffic {
    window_end: Duration,
    overlap_count: usize,
    busy_end: Duration,
}

impl CommandTraffic {
    /// Counts `overlap_count` commands that arrived while another of their region was unanswered.
    #[expect(dead_code, reason = "regions do not report their commands yet")]
    pub fn record_overlaps(&mut self, now: Duration, overlap_count: usize) {
        if now >= self.window_end {
            (self.window_end, self.overlap_count) = (now + WINDOW, 0);
        }
        self.overlap_count += overlap_count;
        if self.overlap_count >= MIN_OVERLAP_COUNT {
            self.busy_end = now + BUSY_DURATION;
        }
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        now < self.busy_end
    }
}
