//! A histogram of durations that is cheap to update and to copy.

use std::time::Duration;

/// The upper bound of the first bucket. Each further bound doubles, so 1 ms and 2 ms are bounds.
const FIRST_BOUND_NS: u64 = 31_250;
const BUCKET_COUNT: usize = 20;

/// Counts durations in exponential buckets from 31.25 µs to 8.2 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DurationHistogram {
    counts: [u64; BUCKET_COUNT],
    sum: Duration,
}

impl DurationHistogram {
    /// Adds `sample_count` samples of `duration`.
    pub fn record_samples(&mut self, duration: Duration, sample_count: u32) {
        let multiple = (duration.as_nanos() as u64).saturating_sub(1) / FIRST_BOUND_NS;
        let index = (u64::BITS - multiple.leading_zeros()) as usize;
        self.counts[index.min(BUCKET_COUNT - 1)] += u64::from(sample_count);
        self.sum += duration * sample_count;
    }

    /// Iterates over each bucket's inclusive upper bound and sample count. The last bound is
    /// `Duration::MAX`.
    pub fn list_buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        let bounds =
            (0..BUCKET_COUNT - 1).map(|index| Duration::from_nanos(FIRST_BOUND_NS << index));
        bounds.chain([Duration::MAX]).zip(self.counts)
    }

    /// Returns the number of samples.
    pub fn count_samples(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Returns the sum of the samples.
    pub fn get_sum(&self) -> Duration {
        self.sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_includes_its_upper_bound() {
        let mut histogram = DurationHistogram::default();
        for duration_ns in [0, 2_000_000, 2_000_001, 60_000_000_000] {
            histogram.record_samples(Duration::from_nanos(duration_ns), 3);
        }
        let buckets = Vec::from_iter(histogram.list_buckets().filter(|&(_, count)| count > 0));
        let bounds = [31_250, 2_000_000, 4_000_000].map(Duration::from_nanos);
        let expected = bounds.into_iter().chain([Duration::MAX]);
        assert_eq!(buckets, Vec::from_iter(expected.map(|bound| (bound, 3))));
    }
}
