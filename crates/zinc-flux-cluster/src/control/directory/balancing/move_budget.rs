//! Limits the moves that no failure requires.
//!
//! Invariant: a budget permits its capacity at once, and as much per minute after that, whichever
//! replica leads the directory.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::GroupId;

const REFILL_DURATION: Duration = Duration::from_secs(60);
/// Replica sets are emptied only after they have been surplus for this long.
const MIN_SURPLUS_DURATION: Duration = Duration::from_secs(30);

/// When this replica of the directory last applied a change of each group, within [`REFILL_DURATION`].
#[derive(Default)]
pub(in crate::control::directory) struct RecentChanges(FxHashMap<GroupId, Duration>);

impl RecentChanges {
    pub fn record_changes(&mut self, now: Duration, groups: impl Iterator<Item = GroupId>) {
        self.0.retain(|_, time| now < *time + REFILL_DURATION);
        self.0.extend(groups.map(|group| (group, now)));
    }

    pub fn iter_changes(&self, now: Duration) -> impl Iterator<Item = (GroupId, Duration)> {
        let changes = self.0.iter().map(|(&group, &time)| (group, time));
        changes.filter(move |&(_, time)| now < time + REFILL_DURATION)
    }
}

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
    pub fn with_spent_moves(now: Duration, move_count: usize) -> Self {
        Self {
            spent_count: move_count as f64,
            refill_time: now,
            ..Self::default()
        }
    }

    pub fn refill(&mut self, now: Duration, capacity: usize) {
        self.capacity = capacity;
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        let refill_count = self.capacity as f64 * elapsed.div_duration_f64(REFILL_DURATION);
        self.spent_count = (self.spent_count.min(capacity as f64) - refill_count).max(0.0);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_continues_the_budget_of_the_last_minute() {
        let (mut changes, start_time) = (RecentChanges::default(), Duration::from_secs(100));
        changes.record_changes(Duration::ZERO, (0..90).map(GroupId));
        changes.record_changes(Duration::from_secs(50), (90..140).map(GroupId));
        let mut budget =
            MoveBudget::with_spent_moves(start_time, changes.iter_changes(start_time).count());
        for (elapsed_s, expected_count) in [(0, 70), (15, 100), (60, 120)] {
            budget.refill(start_time + Duration::from_secs(elapsed_s), 120);
            assert_eq!(budget.count_remaining_moves(), expected_count);
        }
    }
}
