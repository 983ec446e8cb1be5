//! The cumulative resource samples of each process.
//!
//! Invariant: counters are interpolated between samples and constant outside them, so a process
//! contributes only for its lifetime.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::history::ResourceSample;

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
    /// Returns the part of the change of `counter` that lies in `window_us`.
    pub fn measure_change(
        &self,
        window_us: &Range<u64>,
        counter: fn(&ResourceSample) -> u64,
    ) -> f64 {
        let (start_us, end_us) = (self.previous.time_us, self.current.time_us);
        let overlap_us = (end_us.min(window_us.end)).saturating_sub(start_us.max(window_us.start));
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
