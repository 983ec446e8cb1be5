//! The report of a run.
//!
//! Invariant: a report is a function of the workload and the observations, so checking a saved
//! history reproduces it. Each barrier moves a *horizon*, before which every observation is known,
//! and what precedes the horizon is reduced to sums and histograms.

mod breakdown;
mod breakdown_meter;
mod carries;
mod command_breakdown;
mod commands;
mod delivery;
mod faults;
mod fields;
mod latency;
mod meters;
mod pauses;
mod payments;
mod performance;
mod quiet_groups;
mod resources;
mod samples;
mod series;

use std::sync::Arc;

use crate::check::Checker;
use crate::history::Observation;
use crate::plan::Plan;
pub use breakdown::{
    Breakdown, CommandBreakdown, MachineBreakdown, PhaseBreakdown, RegionBreakdown, TimeShares,
};
pub use faults::FaultReport;
pub use fields::{Report, SecondReport};
pub use latency::{Latency, LatencyHistogram};
use meters::Meters;
pub use performance::Performance;
pub use quiet_groups::QuietGroupReport;
pub use samples::NodeDistribution;

/// Checks and measures a run as its observations arrive.
pub struct ReportBuilder {
    plan: Arc<Plan>,
    checker: Checker,
    meters: Meters,
    /// The times of the last two barriers, the earlier first.
    barrier_times_us: [u64; 2],
}

impl ReportBuilder {
    /// Creates the builder for a run of `plan`.
    pub fn new(plan: Arc<Plan>) -> Self {
        Self {
            checker: Checker::new(plan.clone()),
            meters: Meters::new(plan.clone()),
            barrier_times_us: [0; 2],
            plan,
        }
    }

    /// Adds a [`Breakdown`] to the report. Call it before the first observation.
    pub fn enable_breakdown(&mut self) {
        self.meters.enable_breakdown();
    }

    /// Adds the next observation.
    pub fn record(&mut self, observation: Observation) {
        self.meters.record_observation(&observation);
        let barrier_us = match observation {
            Observation::Barrier { time_us } => Some(time_us),
            _ => None,
        };
        (self.checker).record_with_listener(observation, &mut self.meters);
        if let Some(barrier_us) = barrier_us {
            let [horizon_us, previous_us] = self.barrier_times_us;
            self.barrier_times_us = [previous_us, barrier_us];
            (self.meters).measure_until(horizon_us, |region| {
                self.checker.get_first_unsettled_us(region)
            });
        }
    }

    /// Returns the number of ticks, sends, events and commands that are held in memory.
    pub fn count_records(&self) -> usize {
        self.checker.count_records() + self.meters.count_records()
    }

    /// Ends the run and returns its report.
    pub fn finish(mut self) -> Report {
        let workload = &self.plan.workload;
        let is_fault_free = workload.faults.is_empty() && !self.checker.has_truncated_host();
        let mut report = Report {
            name: workload.name.clone(),
            scale: workload.run.scale.clone(),
            seed: workload.run.seed,
            node_count: workload.deployment.node_count,
            failures: self.checker.get_errors().to_vec(),
            correctness: self.checker.finish_with_listener(&mut self.meters),
            nominal_transfers_per_s: self.plan.calculate_nominal_transfers_per_s(),
            ..Report::default()
        };
        self.meters.fill_report(&mut report);
        report.check_expectations(&workload.expected);
        let unknown_count = report.whole_run.unknown_command_count;
        if is_fault_free && unknown_count > 0 {
            (report.failures).push(format!(
                "unknown_command_count is {unknown_count}, expected 0 in a run without faults"
            ));
        }
        report
    }
}
