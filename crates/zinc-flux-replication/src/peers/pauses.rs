//! Measures how long this process has recently been kept from running, as by CPU steal.
//!
//! A peer sees only the pauses that coincide with its probes, and only after it has begun to monitor
//! this node. The node sees each of its own, and announces them to all peers. Invariant: a node whose
//! timers run on time announces nothing. See `journal/failure-timeouts.md`.

use std::time::Duration;

/// A timer is late by only a part of a pause, and the next pause may be longer than any so far.
const ALLOWANCE_MULTIPLE: u32 = 3;
/// Peers wait this long for an answer anyway.
const MIN_ALLOWANCE: Duration = Duration::from_millis(75);
const MAX_ALLOWANCE: Duration = Duration::from_millis(300);
/// A longer pause is an outage, for which a failover is right.
const MAX_PAUSE: Duration = Duration::from_millis(400);
const HALF_LIFE: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct PauseMeter {
    /// When the process must run next.
    pub deadline: Option<Duration>,
    /// The lateness that sets the allowance, and when it was measured.
    lateness: Duration,
    lateness_time: Duration,
}

impl PauseMeter {
    /// Records that the process runs at `now`. Returns whether the allowance has grown.
    pub fn record_run(&mut self, now: Duration) -> bool {
        let lateness = now.saturating_sub(self.deadline.take().unwrap_or(now));
        if !(MIN_ALLOWANCE / ALLOWANCE_MULTIPLE..=MAX_PAUSE).contains(&lateness)
            || lateness <= self.get_lateness(now)
        {
            return false;
        }
        let previous_allowance = self.get_allowance(now);
        (self.lateness, self.lateness_time) = (lateness, now);
        self.get_allowance(now) > previous_allowance
    }

    fn get_lateness(&self, now: Duration) -> Duration {
        let age = now.saturating_sub(self.lateness_time);
        (self.lateness).mul_f64((-age.div_duration_f64(HALF_LIFE)).exp2())
    }

    /// Returns the time that peers should give this node to answer a probe, or zero.
    pub fn get_allowance(&self, now: Duration) -> Duration {
        match self.get_lateness(now) * ALLOWANCE_MULTIPLE {
            allowance if allowance < MIN_ALLOWANCE => Duration::ZERO,
            allowance => allowance.min(MAX_ALLOWANCE),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowance_follows_recent_pauses_and_ignores_outages() {
        let mut meter = PauseMeter::default();
        for (time_s, lateness_ms, expected_ms, is_growth_expected) in [
            (1, 20, 0, false),
            (2, 2000, 0, false),
            (10, 60, 180, true),
            (40, 0, 90, false),
            (70, 0, 0, false),
            (80, 160, 300, true),
            (81, 200, 300, false),
            (141, 0, 150, false),
        ] {
            let now = Duration::from_secs(time_s);
            meter.deadline = Some(now - Duration::from_millis(lateness_ms));
            assert_eq!(meter.record_run(now), is_growth_expected, "time_s {time_s}");
            let allowance_ms = meter.get_allowance(now).as_millis();
            assert_eq!(allowance_ms, expected_ms, "time_s {time_s}");
        }
    }
}
