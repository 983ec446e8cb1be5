//! Rate matching: a faster sender transmits only around the receiver's next tick.
//!
//! Invariant: the schedule affects only latency. A wrong prediction delays a frame by at most one
//! of the receiver's tick periods.

use std::time::Duration;

/// Covers the network delay and the jitter of the receiver's tick.
const BASE_MARGIN: Duration = Duration::from_millis(25);
/// Adds this fraction of the period to the margin, for clock drift.
const DRIFT_DIVISOR: u32 = 200;

/// When a region ticks, on this node's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct TickSchedule {
    pub period: Duration,
    pub next_tick_time: Option<Duration>,
}

impl TickSchedule {
    /// Returns whether a sender with `sender_period` gains from holding frames for this region.
    pub fn is_matched_by(&self, sender_period: Duration) -> bool {
        self.period >= (sender_period + BASE_MARGIN) * 3
    }

    /// Returns the time until which a sender with `sender_period` may hold its frames, or `None` if
    /// it should transmit now, because its next commit might miss this region's tick.
    pub fn find_release_time(&self, now: Duration, sender_period: Duration) -> Option<Duration> {
        let mut tick_time = self
            .next_tick_time
            .filter(|_| self.is_matched_by(sender_period))?;
        let margin = BASE_MARGIN + self.period / DRIFT_DIVISOR;
        if let Some(overdue) = now.checked_sub(tick_time + margin) {
            let missed_count = overdue.as_nanos() / self.period.as_nanos() + 1;
            tick_time += self.period * u32::try_from(missed_count).ok()?;
        }
        tick_time
            .checked_sub(margin)
            .filter(|&release_time| now + sender_period < release_time)
    }
}
