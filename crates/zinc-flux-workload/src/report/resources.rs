//! Resource use, from the cumulative samples of each node process.
//!
//! Invariant: counters are interpolated between samples and constant outside them, so a process
//! contributes only for its lifetime.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::check::timeline::Timelines;
use crate::history::ResourceSample;

/// The distribution of a value over the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeDistribution {
    /// The value of the median node.
    pub median: f64,
    /// The value of the node with the highest value.
    pub max: f64,
}

type Field = fn(&ResourceSample) -> u64;

/// One value per node.
pub(super) struct NodeValues(Vec<f64>);

impl NodeValues {
    fn fold_processes(
        timelines: &Timelines<'_>,
        fold: impl Fn(f64, &[ResourceSample]) -> f64,
    ) -> Self {
        let values = (0..timelines.plan.workload.deployment.node_count).map(|node| {
            let processes = timelines
                .history
                .samples
                .range((node, 0)..=(node, u64::MAX));
            processes.fold(0.0, |value, (_, samples)| fold(value, samples))
        });
        Self(values.collect())
    }

    /// Measures each node's increase of `counter` per second in `window_us`.
    pub fn measure_rates(
        timelines: &Timelines<'_>,
        window_us: &Range<u64>,
        counter: Field,
    ) -> Self {
        let window_s = (window_us.end - window_us.start) as f64 / 1e6;
        Self::fold_processes(timelines, |rate, samples| {
            let [start, end] = [window_us.start, window_us.end]
                .map(|time_us| interpolate_counter(samples, time_us, counter));
            rate + (end - start) / window_s
        })
    }

    /// Finds each node's highest `gauge` among the samples in `window_us`.
    pub fn find_maxima(timelines: &Timelines<'_>, window_us: &Range<u64>, gauge: Field) -> Self {
        Self::fold_processes(timelines, |maximum, samples| {
            let samples = samples
                .iter()
                .filter(|sample| window_us.contains(&sample.time_us));
            samples
                .map(|sample| gauge(sample) as f64)
                .fold(maximum, f64::max)
        })
    }

    pub fn calculate_sum(&self) -> f64 {
        self.0.iter().sum()
    }

    pub fn calculate_distribution(mut self) -> NodeDistribution {
        self.0.sort_by(f64::total_cmp);
        NodeDistribution {
            median: self.0[self.0.len() / 2],
            max: self.0[self.0.len() - 1],
        }
    }
}

fn interpolate_counter(samples: &[ResourceSample], time_us: u64, counter: Field) -> f64 {
    let (earlier, later) =
        samples.split_at(samples.partition_point(|sample| sample.time_us <= time_us));
    match (earlier.last(), later.first()) {
        (Some(before), Some(after)) => {
            let fraction = (time_us as f64 - before.time_us as f64)
                / (after.time_us as f64 - before.time_us as f64);
            counter(before) as f64 * (1.0 - fraction) + counter(after) as f64 * fraction
        }
        (before, after) => before
            .or(after)
            .map_or(0.0, |sample| counter(sample) as f64),
    }
}
