//! The fields of a report, and the expectations that they must meet.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;

use super::breakdown::Breakdown;
use super::faults::FaultReport;
use super::latency::Latency;
use super::performance::Performance;
use super::quiet_groups::QuietGroupReport;
use crate::check::Correctness;
use crate::file::{Expected, FaultKind};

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
    /// The highest command p99 of any 60 s of the load, outside `crowded_region`. A shed or
    /// unanswered command is infinitely late, for which `f64::MAX` stands.
    pub worst_minute_command_p99_ms: f64,
    /// The region to which the workload sends the most commands.
    pub crowded_region: Option<RegionId>,
    /// The commands of `crowded_region` during the load that were not shed.
    pub crowded_command_latency_ms: Latency,
    /// Those that were shed.
    pub crowded_shed_command_count: u64,
    /// The commands of each quiet group.
    pub quiet_groups: Vec<QuietGroupReport>,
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
    /// The highest number of peer connections of a node after warm-up.
    pub steady_node_connection_count: u64,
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
    /// Leader changes during warm-up and load, planned or not.
    pub leader_change_count: u64,
    /// The effect of each fault.
    pub faults: Vec<FaultReport>,
    /// The load, second by second.
    pub time_series: Vec<SecondReport>,
    /// Where the time of `fault_free_window_s` went, if that was requested.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub breakdown: Option<Breakdown>,
}

/// One second of the load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SecondReport {
    /// The 99th percentile of the border latency of the ticks scheduled in this second.
    pub border_p99_ms: f64,
    /// The highest border latency of those ticks.
    pub border_max_ms: f64,
    /// The latency of the commands that arrived in this second and were not shed.
    pub command_latency_ms: Latency,
    /// The p99 of this second's commands by the rule of [`Report::worst_minute_command_p99_ms`].
    pub uncrowded_command_p99_ms: f64,
    /// The commands that were applied or refused in this second.
    pub completed_command_count: u64,
    /// The shed commands that arrived in this second.
    pub shed_command_count: u64,
    /// The leader changes, planned or not.
    pub leader_change_count: u64,
    /// The longest hold of a node's lock.
    pub max_lock_hold_ms: Option<f64>,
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

impl Report {
    /// A correctness field that `expected` omits is expected to be zero.
    pub(super) fn check_expectations(&mut self, expected: &Expected) {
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
