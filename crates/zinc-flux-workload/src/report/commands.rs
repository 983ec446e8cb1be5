//! The commands of each second, and the worst minute.
//!
//! Invariant: in the worst minute, a shed or unanswered command is infinitely late, so refusing
//! commands cannot improve it.

use zinc_flux_ledger::RegionId;

use super::fields::Report;
use super::latency::LatencyHistogram;
use super::series::Series;
use crate::history::{CommandObservation, ReplyOutcome};
use crate::plan::Plan;

const MINUTE_S: usize = 60;

#[derive(Clone)]
struct CommandSecond {
    latency: LatencyHistogram,
    completed_count: u64,
    shed_count: u64,
    /// The completed commands outside the crowded region.
    uncrowded_latency: LatencyHistogram,
    /// The shed and unanswered commands outside it.
    uncrowded_failure_count: u64,
}

pub(super) struct CommandSeries {
    crowded_region: Option<RegionId>,
    series: Series<CommandSecond>,
    crowded_latency: LatencyHistogram,
    crowded_shed_count: u64,
}

impl CommandSeries {
    pub fn new(plan: &Plan, crowded_region: Option<RegionId>) -> Self {
        let second = CommandSecond {
            latency: LatencyHistogram::create_coarse(),
            completed_count: 0,
            shed_count: 0,
            uncrowded_latency: LatencyHistogram::create_coarse(),
            uncrowded_failure_count: 0,
        };
        Self {
            crowded_region,
            series: Series::new(plan, second),
            crowded_latency: LatencyHistogram::default(),
            crowded_shed_count: 0,
        }
    }

    pub fn add_command(
        &mut self,
        command: &CommandObservation,
        end_us: u64,
        outcome: ReplyOutcome,
    ) {
        if let Some(second) = self.series.find_mut(end_us) {
            second.completed_count += u64::from(outcome.is_completed());
        }
        let Some(second) = self.series.find_mut(command.scheduled_us) else {
            return;
        };
        let latency_us = end_us.saturating_sub(command.scheduled_us);
        match outcome {
            ReplyOutcome::Shed => second.shed_count += 1,
            _ => second.latency.record_sample(latency_us),
        }
        if Some(command.region) != self.crowded_region {
            match outcome.is_completed() {
                true => second.uncrowded_latency.record_sample(latency_us),
                false => second.uncrowded_failure_count += 1,
            }
        } else if outcome == ReplyOutcome::Shed {
            self.crowded_shed_count += 1;
        } else {
            self.crowded_latency.record_sample(latency_us);
        }
    }

    /// Requires `report.time_series` to have its full length.
    pub fn fill_report(self, report: &mut Report) {
        let seconds = self.series.values;
        for (second, output) in seconds.iter().zip(&mut report.time_series) {
            output.command_latency_ms = second.latency.calculate_percentiles();
            output.uncrowded_command_p99_ms = calculate_p99_ms(std::slice::from_ref(second));
            output.completed_command_count = second.completed_count;
            output.shed_command_count = second.shed_count;
        }
        let minutes = seconds.windows(MINUTE_S.min(seconds.len()));
        report.worst_minute_command_p99_ms = minutes.map(calculate_p99_ms).fold(0.0, f64::max);
        report.crowded_region = self.crowded_region;
        report.crowded_command_latency_ms = self.crowded_latency.calculate_percentiles();
        report.crowded_shed_command_count = self.crowded_shed_count;
    }
}

fn calculate_p99_ms(seconds: &[CommandSecond]) -> f64 {
    let mut latency = LatencyHistogram::create_coarse();
    let mut failure_count = 0;
    for second in seconds {
        latency.add_histogram(&second.uncrowded_latency);
        failure_count += second.uncrowded_failure_count;
    }
    latency.calculate_p99_ms(failure_count)
}
