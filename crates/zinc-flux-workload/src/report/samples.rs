//! The cumulative resource samples of each process.
//!
//! Invariant: counters are interpolated between samples and constant outside them, so a process
//! contributes only for its lifetime.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::latency::to_milliseconds;
use crate::history::ResourceSample;

/// A node normally takes its sample within this time of each full second.
const MAX_SAMPLE_DELAY_US: u64 = 50_000;

/// Raises `maximum` to `value`.
pub(super) fn update_maximum(maximum: &mut Option<f64>, value: Option<f64>) {
    if value > *maximum {
        *maximum = value;
    }
}

/// The distribution of a value over the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeDistribution {
    /// The value of the median node.
    pub median: f64,
    /// The value of the node with the highest value.
    pub max: f64,
}

impl NodeDistribution {
    pub(super) fn from_values(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<f64> = values.collect();
        values.sort_by(f64::total_cmp);
        Self {
            median: values[values.len() / 2],
            max: values[values.len() - 1],
        }
    }
}

/// Two consecutive samples of one process.
pub(super) struct SampleInterval {
    pub previous: ResourceSample,
    pub current: ResourceSample,
}

impl SampleInterval {
    /// Returns the longest lock hold of this interval, if the node has a lock and the interval
    /// overlaps `window_us` by more than the delay of a sample.
    pub fn find_max_lock_hold_ms(&self, window_us: &Range<u64>) -> Option<f64> {
        let duration_us = self.current.time_us.saturating_sub(self.previous.time_us);
        let overlaps =
            self.measure_overlap_us(window_us) > MAX_SAMPLE_DELAY_US.min(duration_us / 2);
        (overlaps && self.current.lock_hold_count > 0)
            .then(|| to_milliseconds(self.current.max_lock_hold_us))
    }

    fn measure_overlap_us(&self, window_us: &Range<u64>) -> u64 {
        let start_us = self.previous.time_us.max(window_us.start);
        (self.current.time_us.min(window_us.end)).saturating_sub(start_us)
    }

    /// Returns the part of the change of `counter` that lies in `window_us`.
    pub fn measure_change(
        &self,
        window_us: &Range<u64>,
        counter: fn(&ResourceSample) -> u64,
    ) -> f64 {
        let (start_us, end_us) = (self.previous.time_us, self.current.time_us);
        let overlap_us = self.measure_overlap_us(window_us);
        let change = counter(&self.current) as f64 - counter(&self.previous) as f64;
        change * overlap_us as f64 / end_us.saturating_sub(start_us).max(1) as f64
    }
}

/// The latest sample of each process, by node or host and process ID.
#[derive(Default)]
pub(super) struct LatestSamples(BTreeMap<(u32, u64), ResourceSample>);

impl LatestSamples {
    pub fn replace_sample(&mut self, current: ResourceSample) -> Option<SampleInterval> {
        let previous = self.0.insert((current.node, current.process_id), current)?;
        Some(SampleInterval { previous, current })
    }
}
