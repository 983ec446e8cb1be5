//! Decides whether commands to fast regions wait for the next tick.
//!
//! Waiting saves a sync per command, and costs up to a frame of latency. A client that awaits each
//! reply could never share a sync, so only commands that overlap in time count as traffic.

use std::time::Duration;

use zinc_flux_replication::NodeId;

use crate::message::RequestId;

/// Identifies a request by its origin.
type Key = (NodeId, RequestId);

const WINDOW: Duration = Duration::from_millis(500);
/// This many overlaps within one window make the node busy.
const MIN_OVERLAP_COUNT: usize = 3;
/// It stays busy for this long.
const BUSY_DURATION: Duration = Duration::from_secs(1);

/// The recent commands of all fast regions that a node leads.
#[derive(Default)]
pub(crate) struct CommandTraffic {
    last_request: Option<Key>,
    window_end: Duration,
    overlap_count: usize,
    busy_end: Duration,
}

impl CommandTraffic {
    /// Counts a request of `command_count` commands. `is_unanswered` examines the previous one.
    pub fn record_request(
        &mut self,
        now: Duration,
        request: Key,
        command_count: usize,
        is_unanswered: impl FnOnce(Key) -> bool,
    ) {
        let is_overlapping = self
            .last_request
            .replace(request)
            .is_some_and(is_unanswered);
        let overlap_count = command_count.saturating_sub(usize::from(!is_overlapping));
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
