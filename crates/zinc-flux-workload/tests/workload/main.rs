//! Tests of workload files, load generation, the fault schedule, the checker and the report.

mod checker;
mod faults;
mod files;
mod load;
mod overload;
mod reference_run;
mod report;

use std::sync::Arc;

use zinc_flux_workload::{Plan, Workload, WorkloadError};

const SMALL_WORKLOAD: &str = include_str!("small.toml");

fn parse_workload(overrides: &[&str]) -> Result<Workload, WorkloadError> {
    let overrides: Vec<String> = overrides.iter().map(ToString::to_string).collect();
    Workload::parse(SMALL_WORKLOAD, &overrides)
}

fn build_plan(overrides: &[&str]) -> Arc<Plan> {
    Arc::new(Plan::new(parse_workload(overrides).unwrap()).unwrap())
}

#[track_caller]
fn assert_close(actual: f64, expected: f64, relative_tolerance: f64) {
    assert!(
        (actual - expected).abs() <= expected * relative_tolerance,
        "actual {actual}, expected {expected}"
    );
}
