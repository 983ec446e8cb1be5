//! Limits the moves that no failure requires.
//!
//! Invariant: a budget permits its capacity at once, and as much per minute after that.

use std::time::Duration;

const REFILL_DURATION: Duration = Duration::from_secs(60);
/// Replica sets are emptied only after they have been surplus for this long.
const MIN_SURPLUS_DURATION: Duration = Duration::from_secs(30);

/// A token bucket of moves, which starts full.
#[derive(Default)]
pub(super) struct MoveBudget {
    capacity: usize,
    spent_count: f64,
    refill_time: Duration,
    /// Since when the world has used more replica sets than it needs.
    surplus_start_time: Option<Duration>,
}

impl MoveBudget {
    pub fn refill(&mut self, now: Duration, capacity: usize) {
        self.capacity = capacity;
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        let refill_count = self.capacity as f64 * elapsed.div_duration_f64(REFILL_DURATION);
        self.spent_count = (self.spent_count - refill_count).max(0.0);
    }

    pub fn count_remaining_moves(&self) -> usize {
        (self.capacity as f64 - self.spent_count) as usize
    }

    /// Returns how many regions may leave surplus sets now. That is the least urgent kind of move,
    /// so it waits until the budget is nearly full, and leaves half.
    pub fn count_consolidation_moves(&self, now: Duration) -> usize {
        let is_due =
            (self.surplus_start_time).is_some_and(|time| now >= time + MIN_SURPLUS_DURATION);
        let move_count = (self.count_remaining_moves()).saturating_sub(self.capacity / 2);
        if is_due && move_count >= self.capacity / 4 {
            move_count
        } else {
            0
        }
    }

    pub fn record_surplus(&mut self, now: Duration, has_surplus: bool) {
        self.surplus_start_time = has_surplus.then(|| self.surplus_start_time.unwrap_or(now));
    }

    pub fn spend_moves(&mut self, move_count: usize) {
        self.spent_count = (self.spent_count + move_count as f64).min(self.capacity as f64);
    }
}
