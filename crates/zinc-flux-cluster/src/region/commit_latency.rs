//! Estimates how long the node's ticks take to commit, as TCP estimates a round trip.

use std::time::Duration;

/// Each sample contributes this fraction, inverted.
const SMOOTHING_DIVISOR: u32 = 32;
/// A longer commit, as during a failover, counts as this long.
const MAX_SAMPLE: Duration = Duration::from_millis(20);

/// Returns the moving `average` after `sample`, which contributes `1 / divisor`.
pub(super) fn smooth_duration(average: Duration, sample: Duration, divisor: u32) -> Duration {
    average - average / divisor + sample / divisor
}

#[derive(Default)]
pub(crate) struct CommitLatency {
    mean: Duration,
    deviation: Duration,
}

impl CommitLatency {
    pub fn record_sample(&mut self, latency: Duration) {
        let latency = latency.min(MAX_SAMPLE);
        self.deviation = smooth_duration(
            self.deviation,
            latency.abs_diff(self.mean),
            SMOOTHING_DIVISOR,
        );
        self.mean = smooth_duration(self.mean, latency, SMOOTHING_DIVISOR);
    }

    /// Returns a latency that few commits exceed. Rare delays hardly show in the deviation, and
    /// across a network the 99th percentile is about twice the mean.
    pub fn get_upper_estimate(&self) -> Duration {
        self.mean + self.mean.max(2 * self.deviation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_milliseconds(samples_ms: [u64; 2]) -> u128 {
        let mut latency = CommitLatency::default();
        for sample_ms in samples_ms.repeat(500) {
            latency.record_sample(Duration::from_millis(sample_ms));
        }
        (latency.get_upper_estimate().as_micros() + 500) / 1000
    }

    #[test]
    fn estimate_includes_a_margin_and_jitter_and_limits_outliers() {
        assert_eq!(
            [[3, 3], [1, 5], [900, 900]].map(estimate_milliseconds),
            [6, 7, 40]
        );
    }
}
