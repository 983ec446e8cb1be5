//! The `simulate` subcommand.

use std::sync::Arc;

use zinc_flux::Tuning;
use zinc_flux_workload::{Observation, Plan, Report};

use crate::history_file::Recorder;

const PROGRESS_INTERVAL_S: u64 = 5;
const BATCH_LENGTH: usize = 1024;

/// Runs `plan` in virtual time, and prints its progress to standard error.
pub fn simulate_workload(
    plan: Arc<Plan>,
    tuning: Tuning,
    recorder: &mut Recorder,
) -> anyhow::Result<Report> {
    let load_end_s = plan.get_load_end().as_secs_f64();
    let mut next_progress_s = 0;
    let mut batch = Vec::new();
    zinc_flux_sim::simulate_workload(plan, tuning, |observation| {
        if matches!(&observation, Observation::Sample(sample) if sample.time_us / 1_000_000 >= next_progress_s)
        {
            eprintln!("simulated {next_progress_s} s; the load ends at {load_end_s} s");
            next_progress_s += PROGRESS_INTERVAL_S;
        }
        batch.push(observation);
        if batch.len() == BATCH_LENGTH {
            recorder.record_batches(vec![std::mem::take(&mut batch)]);
        }
    });
    recorder.record_batches(vec![batch]);
    Ok(recorder.build_report())
}
