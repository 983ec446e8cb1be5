//! Latency distributions with three significant digits.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Percentiles of a latency, in milliseconds; all zero without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The 99.9th percentile.
    pub p999: f64,
    /// The maximum.
    pub max: f64,
    /// The number of samples.
    pub sample_count: u64,
}

pub(super) fn to_milliseconds(time_us: u64) -> f64 {
    time_us as f64 / 1e3
}

/// Collects the samples of a [`Latency`].
#[derive(Clone)]
pub struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl LatencyHistogram {
    /// Creates a histogram with two significant digits, which takes an eighth of the memory.
    pub(super) fn create_coarse() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are supported"))
    }

    /// Adds one sample.
    pub fn record_sample(&mut self, latency_us: u64) {
        if self.0.record(latency_us).is_err() {
            self.0.saturating_record(latency_us);
        }
    }

    pub(super) fn count_samples(&self) -> u64 {
        self.0.len()
    }

    /// Returns the share of the slowest 1% of `total` that this part of `total` has.
    pub(super) fn calculate_tail_share(&self, total: &Self) -> f64 {
        let threshold_us = total.0.value_at_quantile(0.99);
        let count_slow = |histogram: &Histogram<u64>| match histogram.max() >= threshold_us {
            true => histogram.count_between(threshold_us, histogram.max()),
            false => 0,
        };
        count_slow(&self.0) as f64 / count_slow(&total.0).max(1) as f64
    }

    pub(super) fn add_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns the 99th percentile of the samples and `infinite_count` infinite ones. JSON has no
    /// infinity, so `f64::MAX` stands for it.
    pub(super) fn calculate_p99_ms(&self, infinite_count: u64) -> f64 {
        let rank = ((self.0.len() + infinite_count) * 99).div_ceil(100);
        match rank {
            0 => 0.0,
            _ if rank > self.0.len() => f64::MAX,
            _ => to_milliseconds(
                self.0
                    .value_at_quantile((rank as f64 - 0.5) / self.0.len() as f64),
            ),
        }
    }

    /// Summarizes the samples.
    pub fn calculate_percentiles(&self) -> Latency {
        let get_quantile = |quantile| to_milliseconds(self.0.value_at_quantile(quantile));
        Latency {
            p50: get_quantile(0.5),
            p99: get_quantile(0.99),
            p999: get_quantile(0.999),
            max: to_milliseconds(self.0.max()),
            sample_count: self.0.len(),
        }
    }
}
