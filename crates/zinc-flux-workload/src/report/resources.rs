//! Resource use by node and by second.

use super::fields::{Report, SecondReport};
use super::samples::{NodeDistribution, SampleInterval, update_maximum};
use super::series::Series;
use crate::history::ResourceSample;

#[derive(Clone, Default)]
struct NodeGauges {
    peak_rss_bytes: u64,
    max_connection_count: u64,
    steady_connection_count: u64,
    /// The second of the node's latest sample, and what the node adds to that second's totals.
    second_totals: (Option<usize>, [u64; 3]),
}

/// Measures peaks by node, and totals by second.
pub(super) struct ResourceMeter {
    nodes: Vec<NodeGauges>,
    pub series: Series<SecondReport>,
}

impl ResourceMeter {
    pub fn new(node_count: u32, series: Series<SecondReport>) -> Self {
        Self {
            nodes: vec![NodeGauges::default(); node_count as usize],
            series,
        }
    }

    pub fn add_sample(&mut self, sample: &ResourceSample) {
        let Some(node) = self.nodes.get_mut(sample.node as usize) else {
            return;
        };
        node.peak_rss_bytes = node.peak_rss_bytes.max(sample.peak_rss_bytes);
        node.max_connection_count = node.max_connection_count.max(sample.connection_count);
        let index = self.series.find_index(sample.time_us);
        if index.is_some() {
            node.steady_connection_count =
                node.steady_connection_count.max(sample.connection_count);
        }
        if node.second_totals.0 != index {
            node.second_totals = (index, [0; 3]);
        }
        let Some(second) = self.series.find_mut(sample.time_us) else {
            return;
        };
        second.max_node_rss_bytes = second.max_node_rss_bytes.max(sample.peak_rss_bytes);
        second.max_node_disk_bytes = second.max_node_disk_bytes.max(sample.data_directory_bytes);
        let gauges = [
            (&mut second.total_rss_bytes, sample.rss_bytes),
            (&mut second.total_disk_bytes, sample.data_directory_bytes),
            (
                &mut second.total_quarantined_bytes,
                sample.quarantined_bytes,
            ),
        ];
        for ((total, value), maximum) in gauges.into_iter().zip(&mut node.second_totals.1) {
            *total += value.saturating_sub(*maximum);
            *maximum = value.max(*maximum);
        }
    }

    pub fn add_interval(&mut self, interval: &SampleInterval) {
        let times_us = interval.previous.time_us..interval.current.time_us;
        for (window_us, second) in self.series.list_overlapping_mut(times_us) {
            second.network_bytes +=
                interval.measure_change(&window_us, |sample| sample.network_bytes) as u64;
            update_maximum(
                &mut second.max_lock_hold_ms,
                interval.find_max_lock_hold_ms(&window_us),
            );
        }
    }

    pub fn fill_report(self, report: &mut Report) {
        let summarize = |gauge: fn(&NodeGauges) -> u64| {
            let values = self.nodes.iter().map(|node| gauge(node) as f64);
            let distribution = NodeDistribution::from_values(values);
            (distribution.max as u64, distribution.median as u64)
        };
        (report.max_node_rss_bytes, report.median_node_rss_bytes) =
            summarize(|node| node.peak_rss_bytes);
        (
            report.max_node_connection_count,
            report.median_node_connection_count,
        ) = summarize(|node| node.max_connection_count);
        report.steady_node_connection_count = summarize(|node| node.steady_connection_count).0;
        report.time_series = self.series.values;
    }
}
