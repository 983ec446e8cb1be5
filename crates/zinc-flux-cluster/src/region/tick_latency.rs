//! Measures the tail of the time from a fast tick's due time to its commit, for placement.
//!
//! It includes a late start, so it shows CPU steal and overload as well as a slow disk or follower.
//! Invariant: one slow second, however slow, does not raise the result.

use std::time::Duration;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// One sample in this many exceeds a window's tail.
const TAIL_DIVISOR: u32 = 20;
const BUCKET_DURATION: Duration = Duration::from_micros(500);
/// The last bucket also counts every longer sample.
const BUCKET_COUNT: usize = 256;

pub(crate) struct TickLatency {
    window_end: Duration,
    sample_counts: [u32; BUCKET_COUNT],
    /// The tails of the latest consecutive windows, newest first; zero where there are fewer.
    window_tails: [Duration; 3],
}

impl Default for TickLatency {
    fn default() -> Self {
        Self {
            window_end: Duration::ZERO,
            sample_counts: [0; BUCKET_COUNT],
            window_tails: [Duration::ZERO; 3],
        }
    }
}

impl TickLatency {
    pub fn record_sample(&mut self, now: Duration, latency: Duration) {
        if now >= self.window_end {
            self.close_window(now);
        }
        let index = latency.as_micros() / BUCKET_DURATION.as_micros();
        self.sample_counts[index.min(BUCKET_COUNT as u128 - 1) as usize] += 1;
    }

    fn close_window(&mut self, now: Duration) {
        if self.is_stale(now) {
            self.window_tails.fill(Duration::ZERO);
        } else {
            self.window_tails.rotate_right(1);
            self.window_tails[0] = self.compute_window_tail();
        }
        self.sample_counts.fill(0);
        self.window_end = now + WINDOW_DURATION;
    }

    fn compute_window_tail(&self) -> Duration {
        let allowed_count = self.sample_counts.iter().sum::<u32>() / TAIL_DIVISOR;
        let mut slower_count = 0;
        let index = self.sample_counts.iter().rposition(|count| {
            slower_count += count;
            slower_count > allowed_count
        });
        index.map_or(Duration::ZERO, |index| BUCKET_DURATION * (index as u32 + 1))
    }

    fn is_stale(&self, now: Duration) -> bool {
        now >= self.window_end + WINDOW_DURATION
    }

    /// Returns the 95th percentile that two of the last three seconds reached, or `None` if the
    /// node has not run fast ticks for two seconds.
    pub fn get_tail(&self, now: Duration) -> Option<Duration> {
        let mut tails = self.window_tails;
        tails.sort_unstable();
        Some(tails[1]).filter(|tail| !tail.is_zero() && !self.is_stale(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second has 100 samples: its element of `slow_counts` take 20 ms, and the others 2 ms.
    fn measure_tail_us(slow_counts: &[u32], idle_s: u64) -> Option<u128> {
        let (mut latency, mut now) = (TickLatency::default(), Duration::from_secs(9));
        for &slow_count in slow_counts {
            for index in 0..100 {
                let sample_ms = if index < slow_count { 20 } else { 2 };
                latency.record_sample(now, Duration::from_millis(sample_ms));
                now += Duration::from_millis(10);
            }
        }
        latency.record_sample(now, Duration::MAX);
        let tail = latency.get_tail(now + Duration::from_secs(idle_s));
        tail.map(|tail| tail.as_micros())
    }

    #[test]
    fn tail_rises_after_two_slow_seconds_of_three() {
        assert_eq!(measure_tail_us(&[5, 5, 5], 0), Some(2500));
        assert_eq!(measure_tail_us(&[0, 0, 100], 0), Some(2500));
        assert_eq!(measure_tail_us(&[6, 0, 6], 0), Some(20_500));
        assert_eq!(measure_tail_us(&[6, 6, 0, 0], 0), Some(2500));
    }

    #[test]
    fn tail_is_unknown_without_recent_ticks() {
        assert_eq!(measure_tail_us(&[100], 0), None);
        assert_eq!(measure_tail_us(&[100, 100], 0), Some(20_500));
        assert_eq!(measure_tail_us(&[100, 100], 2), None);
    }
}
