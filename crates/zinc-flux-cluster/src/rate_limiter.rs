//! A token bucket, stored as the time at which it is full again.

use std::time::Duration;

/// One event per `interval`. Occasional events never wait, because they may be `max_lead` ahead of that rate.
#[derive(Clone, Copy)]
pub struct RateLimit {
    /// The time between two events at the sustained rate.
    pub interval: Duration,
    /// The duration of the burst that is admitted after a pause.
    pub max_lead: Duration,
}

/// Admits events under a [`RateLimit`].
#[derive(Default)]
pub struct RateLimiter {
    paced_time: Duration,
}

impl RateLimiter {
    /// Counts an event at `now`, or returns the later time from which `limit` admits one.
    pub fn admit_event(&mut self, now: Duration, limit: RateLimit) -> Result<(), Duration> {
        // The previous limit may have been lower.
        self.paced_time = self.paced_time.min(now + limit.max_lead + limit.interval);
        let earliest_time = self.paced_time.saturating_sub(limit.max_lead);
        if now < earliest_time {
            return Err(earliest_time);
        }
        self.paced_time = self.paced_time.max(now) + limit.interval;
        Ok(())
    }
}
