//! Spaces out the planned moves of leases on one storage node.
//!
//! A move costs both hosts and the storage leader milliseconds. Without pacing, the regions of hosts that
//! drain together would each pause for the work of all. Invariant: no move waits longer than `MAX_DELAY`.

use std::time::Duration;

/// The time between two moves while few wait. It shrinks as the delay approaches its maximum.
const MOVE_INTERVAL: Duration = Duration::from_millis(12);
/// Less than the time for which a host that shuts down keeps ticking.
const MAX_DELAY: Duration = Duration::from_millis(1700);

#[derive(Default)]
pub(crate) struct MovePacer {
    next_time: Duration,
}

impl MovePacer {
    /// Returns the time at which a further move may begin.
    pub fn reserve_time(&mut self, now: Duration) -> Duration {
        let time = self.next_time.max(now);
        let remaining_fraction = MAX_DELAY
            .saturating_sub(time - now)
            .div_duration_f64(MAX_DELAY);
        self.next_time = time + MOVE_INTERVAL.mul_f64(remaining_fraction);
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_move_is_immediate_and_the_delay_is_bounded() {
        let (mut pacer, now) = (MovePacer::default(), Duration::from_secs(5));
        let delays = Vec::from_iter((0..10_000).map(|_| pacer.reserve_time(now) - now));
        assert_eq!(delays[..2], [Duration::ZERO, MOVE_INTERVAL]);
        assert!(delays.is_sorted() && delays[9_999] <= MAX_DELAY);
        assert_eq!(pacer.reserve_time(2 * now), 2 * now);
    }
}
