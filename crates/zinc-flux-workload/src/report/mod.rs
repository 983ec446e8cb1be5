//! The report of a run.
//!
//! Invariant: a report is a function of the workload and the history, so checking a saved history
//! reproduces it.

mod carries;
mod delivery;
mod faults;
mod latency;
mod pauses;
mod performance;
mod resources;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::audit::AuditVerdict;

use crate::check::timeline::Timelines;
use crate::check::{Correctness, check_timelines};
use crate::file::{Expected, FaultKind};
use crate::history::{History, to_microseconds};
use crate::plan::Plan;
use delivery::LinkDelivery;
use faults::FaultMeter;
pub use faults::FaultReport;
use latency::to_milliseconds;
pub use latency::{Latency, LatencyHistogram};
pub use performance::Performance;
use performance::PerformanceMeter;
pub use resources::NodeDistribution;
use resources::NodeValues;

/// The result of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The workload's name.
    pub name: String,
    /// The workload's `run.scale`.
    pub scale: Option<String>,
    /// The workload's `run.seed`.
    pub seed: u64,
    /// The number of nodes.
    pub node_count: u32,
    /// The expectations that do not hold, and errors of the run; empty if the run passed.
    pub failures: Vec<String>,
    /// The checker's result for the whole run.
    #[serde(flatten)]
    pub correctness: Correctness,
    /// The transfer rate that the workload offers at the end of warm-up.
    pub nominal_transfers_per_s: f64,
    /// Performance in `fault_free_window_s`, or during the whole load.
    #[serde(flatten)]
    pub performance: Performance,
    /// Performance during the whole load.
    pub whole_run: Performance,
    /// The time from the start of the first node process until every region had a leader.
    pub startup_ms: Option<f64>,
    /// The highest resident set size of a node.
    pub max_node_rss_bytes: u64,
    /// The peak resident set size of the median node.
    pub median_node_rss_bytes: u64,
    /// The highest number of peer connections of a node.
    pub max_node_connection_count: u64,
    /// The highest number of peer connections of the median node.
    pub median_node_connection_count: u64,
    /// Links whose escrow bound refused outflow.
    pub throttled_link_count: u64,
    /// The refused share of the units that ticks offered.
    pub refused_outflow_fraction: f64,
    /// Audits that reached every region.
    pub audit_count: u64,
    /// Audits that did not.
    pub incomplete_audit_count: u64,
    /// The duration of the complete audits.
    pub audit_duration_ms: Latency,
    /// The pause of each leader change during warm-up and load, planned or not.
    pub leader_change_pause_ms: Latency,
    /// The effect of each fault.
    pub faults: Vec<FaultReport>,
    /// The load, second by second.
    pub time_series: Vec<SecondReport>,
}

/// One second of the load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SecondReport {
    /// The 99th percentile of the border latency of the ticks scheduled in this second.
    pub border_p99_ms: f64,
    /// The highest border latency of those ticks.
    pub border_max_ms: f64,
    /// Bytes sent between nodes.
    pub network_bytes: u64,
    /// The longest pause that started in this second.
    pub max_region_pause_ms: f64,
    /// The highest resident set size of a running node so far.
    pub max_node_rss_bytes: u64,
    /// The largest data directory.
    pub max_node_disk_bytes: u64,
    /// The current resident set size of all running nodes.
    pub total_rss_bytes: u64,
    /// The data directories of all running nodes.
    pub total_disk_bytes: u64,
    /// The share of `total_disk_bytes` in corrupt logs that are kept for inspection.
    pub total_quarantined_bytes: u64,
}

/// Checks and measures `history`.
pub fn build_report(plan: &Plan, history: &History) -> Report {
    let timelines = Timelines::new(plan, history);
    let mut report = Report {
        name: plan.workload.name.clone(),
        scale: plan.workload.run.scale.clone(),
        seed: plan.workload.run.seed,
        node_count: plan.workload.deployment.node_count,
        startup_ms: history.startup_duration_us.map(to_milliseconds),
        failures: history.errors.clone(),
        correctness: check_timelines(&timelines),
        nominal_transfers_per_s: plan.calculate_nominal_transfers_per_s(),
        time_series: vec![SecondReport::default(); plan.workload.run.duration_s.ceil() as usize],
        ..Report::default()
    };
    let run_end_us = find_run_end_us(&timelines);
    let mut fault_meters: Vec<_> = history
        .faults
        .values()
        .map(|fault| FaultMeter::new(&timelines, fault))
        .collect();
    report.measure_pauses(&timelines, run_end_us, &mut fault_meters);
    report.measure_performance(&timelines, run_end_us, &mut fault_meters);
    report.faults = fault_meters
        .iter()
        .filter_map(|meter| meter.build_report(&timelines))
        .collect();
    report.measure_throttling(&timelines);
    report.measure_resources(&timelines);
    report.measure_audits(history);
    report.check_expectations(&plan.workload.expected);
    report
}

fn find_run_end_us(timelines: &Timelines<'_>) -> u64 {
    let regions = timelines.plan.list_regions();
    let events = regions.flat_map(|region| &timelines.history.get_region(region).events);
    events
        .map(|event| event.time_us)
        .fold(to_microseconds(timelines.plan.get_load_end()), u64::max)
}

/// Returns the element of a per-second series that covers `time_us`.
fn find_second<T>(series: &mut [T], load_start_us: u64, time_us: u64) -> Option<&mut T> {
    series.get_mut((time_us.checked_sub(load_start_us)? / 1_000_000) as usize)
}

impl Report {
    fn measure_pauses(
        &mut self,
        timelines: &Timelines<'_>,
        run_end_us: u64,
        fault_meters: &mut [FaultMeter<'_>],
    ) {
        let load_start_us = to_microseconds(timelines.plan.to_run_time(0.0));
        let mut leader_change_pauses = LatencyHistogram::default();
        for region in timelines.plan.list_regions() {
            let pauses = pauses::list_pauses(timelines, region, run_end_us);
            fault_meters
                .iter_mut()
                .for_each(|meter| meter.add_pauses(region, &pauses));
            for pause in pauses {
                let duration_us = pause.end_us - pause.start_us;
                // Hosts stop at different times after the drain, which causes failovers.
                if pause.has_leader_change
                    && pause.start_us <= to_microseconds(timelines.plan.get_load_end())
                {
                    leader_change_pauses.record_sample(duration_us);
                }
                if let Some(second) =
                    find_second(&mut self.time_series, load_start_us, pause.start_us)
                {
                    second.max_region_pause_ms =
                        second.max_region_pause_ms.max(to_milliseconds(duration_us));
                }
            }
        }
        self.leader_change_pause_ms = leader_change_pauses.calculate_percentiles();
    }

    fn measure_performance(
        &mut self,
        timelines: &Timelines<'_>,
        run_end_us: u64,
        fault_meters: &mut [FaultMeter<'_>],
    ) {
        let workload = &timelines.plan.workload;
        let load_start_us = to_microseconds(timelines.plan.to_run_time(0.0));
        let mut whole_run = PerformanceMeter::new(timelines, [0.0, workload.run.duration_s]);
        let mut fault_free = workload
            .expected
            .fault_free_window_s
            .map(|window_s| PerformanceMeter::new(timelines, window_s));
        let mut latency_series = vec![LatencyHistogram::default(); self.time_series.len()];
        for region in timelines.plan.list_regions() {
            let links = timelines.list_outbound_links(region);
            let deliveries: Vec<_> = links
                .map(|link| LinkDelivery::new(timelines, link, run_end_us))
                .collect();
            for meter in fault_free.iter_mut().chain([&mut whole_run]) {
                meter.add_sender(&deliveries);
            }
            for delivery in &deliveries {
                fault_meters
                    .iter_mut()
                    .for_each(|meter| meter.add_link(delivery));
                for (time_us, latency_us) in delivery.list_latencies() {
                    if let Some(histogram) =
                        find_second(&mut latency_series, load_start_us, time_us)
                    {
                        histogram.record_sample(latency_us);
                    }
                }
            }
        }
        for (second, histogram) in self.time_series.iter_mut().zip(latency_series) {
            let latency = histogram.calculate_percentiles();
            (second.border_p99_ms, second.border_max_ms) = (latency.p99, latency.max);
        }
        self.whole_run = whole_run.build_report(run_end_us);
        self.performance = fault_free.map_or_else(
            || self.whole_run.clone(),
            |meter| meter.build_report(run_end_us),
        );
    }

    fn measure_throttling(&mut self, timelines: &Timelines<'_>) {
        let (mut accepted_units, mut refused_units) = (0_u128, 0_u128);
        for link in timelines
            .plan
            .list_regions()
            .flat_map(|region| timelines.list_outbound_links(region))
        {
            let previous_refused_units = refused_units;
            for tick in &timelines.get_timeline(link.sender).effective_ticks {
                let end = link.get_sending_end(tick);
                accepted_units += u128::from(end.sent.units);
                refused_units += u128::from(end.refused_units);
            }
            self.throttled_link_count += u64::from(refused_units > previous_refused_units);
        }
        self.refused_outflow_fraction =
            refused_units as f64 / (accepted_units + refused_units).max(1) as f64;
    }

    fn measure_resources(&mut self, timelines: &Timelines<'_>) {
        let find_maxima = |window_us: &_, gauge| {
            NodeValues::find_maxima(timelines, window_us, gauge).calculate_distribution()
        };
        let rss = find_maxima(&(0..u64::MAX), |sample| sample.peak_rss_bytes);
        let connections = find_maxima(&(0..u64::MAX), |sample| sample.connection_count);
        (self.max_node_rss_bytes, self.median_node_rss_bytes) = (rss.max as u64, rss.median as u64);
        self.max_node_connection_count = connections.max as u64;
        self.median_node_connection_count = connections.median as u64;
        for (index, second) in self.time_series.iter_mut().enumerate() {
            let start_us = to_microseconds(timelines.plan.to_run_time(index as f64));
            let window_us = start_us..start_us + 1_000_000;
            second.network_bytes =
                NodeValues::measure_rates(timelines, &window_us, |sample| sample.network_bytes)
                    .calculate_sum() as u64;
            second.max_node_rss_bytes =
                find_maxima(&window_us, |sample| sample.peak_rss_bytes).max as u64;
            second.max_node_disk_bytes =
                find_maxima(&window_us, |sample| sample.data_directory_bytes).max as u64;
            let sum_nodes = |gauge| {
                NodeValues::find_maxima(timelines, &window_us, gauge).calculate_sum() as u64
            };
            second.total_rss_bytes = sum_nodes(|sample| sample.rss_bytes);
            second.total_disk_bytes = sum_nodes(|sample| sample.data_directory_bytes);
            second.total_quarantined_bytes = sum_nodes(|sample| sample.quarantined_bytes);
        }
    }

    fn measure_audits(&mut self, history: &History) {
        let mut durations = LatencyHistogram::default();
        for audit in history
            .audits
            .iter()
            .filter(|audit| audit.verdict != AuditVerdict::Incomplete)
        {
            durations.record_sample(audit.end_us.saturating_sub(audit.start_us));
        }
        self.audit_duration_ms = durations.calculate_percentiles();
        self.audit_count = self.audit_duration_ms.sample_count;
        self.incomplete_audit_count = history.audits.len() as u64 - self.audit_count;
    }

    /// A correctness field that `expected` omits is expected to be zero.
    fn check_expectations(&mut self, expected: &Expected) {
        for (name, value) in self.correctness.list_fields() {
            let expected_value = expected.correctness.get(name).copied().unwrap_or(0);
            if value != expected_value {
                self.failures
                    .push(format!("{name} is {value}, expected {expected_value}"));
            }
        }
        let throttled_count = self.throttled_link_count;
        if let Some(minimum) = expected
            .minimum_throttled_link_count
            .filter(|&minimum| throttled_count < minimum)
        {
            self.failures.push(format!(
                "throttled_link_count is {throttled_count}, expected at least {minimum}"
            ));
        }
        let maximum_ms = expected
            .maximum_pause_after_machine_loss_ms
            .unwrap_or(f64::INFINITY);
        for &FaultReport {
            kind,
            at_s,
            max_region_pause_ms,
            ..
        } in &self.faults
        {
            if matches!(kind, FaultKind::MachineLoss {}) && max_region_pause_ms > maximum_ms {
                self.failures.push(format!(
                    "machine_loss at {at_s} s: max_region_pause_ms is {max_region_pause_ms}, expected at most {maximum_ms}"
                ));
            }
        }
    }
}
