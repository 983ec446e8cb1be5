//! Lengthens the retransmission timeouts while most responses are slow.
//!
//! With fixed timeouts, each request of a cluster that is short of CPU causes copies, route queries and
//! probes, which lengthen the next one. Invariant: the estimate follows the median, so the requests to
//! one slow or silent node do not delay the search for another node's successor.

use std::time::Duration;

/// The estimate never falls below this, so that it can rise quickly.
const MIN_DELAY: Duration = Duration::from_millis(10);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Each sample changes the estimate by this factor, in its own direction.
const STEP_FACTOR: f64 = 1.1;
/// The estimate restarts after this time without a sample.
const LIFETIME: Duration = Duration::from_secs(5);
/// A request is overdue after this multiple of the estimate.
const TIMEOUT_MULTIPLE: u32 = 4;

/// A streaming estimate of the median time in which other nodes respond.
#[derive(Default)]
pub(super) struct ResponseDelay {
    median: Duration,
    expiry_time: Duration,
}

impl ResponseDelay {
    pub fn record_sample(&mut self, now: Duration, delay: Duration) {
        let median = self.get_median(now);
        let factor = if delay > median {
            STEP_FACTOR
        } else {
            STEP_FACTOR.recip()
        };
        self.median = median.mul_f64(factor).clamp(MIN_DELAY, MAX_DELAY);
        self.expiry_time = now + LIFETIME;
    }

    /// Returns the least time after which a request may count as overdue.
    pub fn get_min_timeout(&self, now: Duration) -> Duration {
        self.get_median(now) * TIMEOUT_MULTIPLE
    }

    fn get_median(&self, now: Duration) -> Duration {
        if now < self.expiry_time {
            self.median
        } else {
            MIN_DELAY
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_the_majority_of_responses_and_expires() {
        for (slow_count, expected_ms) in [(3, 40..60), (7, 600..1000)] {
            let (mut delay, now) = (ResponseDelay::default(), Duration::from_secs(1));
            for index in 0..1000 {
                let sample_ms = if index * 3 % 10 < slow_count { 200 } else { 2 };
                delay.record_sample(now, Duration::from_millis(sample_ms));
            }
            let timeout_ms = delay.get_min_timeout(now).as_millis();
            assert!(expected_ms.contains(&timeout_ms), "{timeout_ms} ms");
            assert_eq!(delay.get_min_timeout(now + LIFETIME).as_millis(), 40);
        }
    }
}
