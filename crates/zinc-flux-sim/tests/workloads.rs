//! Workload files in virtual time.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use zinc_flux_cluster::Tuning;
use zinc_flux_sim::simulate_workload;
use zinc_flux_workload::history::RegionEvent;
use zinc_flux_workload::{FaultSchedule, Observation, Plan, Report, ReportBuilder, Workload};

fn simulate_plan(plan: Arc<Plan>) -> Report {
    let mut builder = ReportBuilder::new(plan.clone());
    simulate_workload(plan, Tuning::default(), |observation| {
        builder.record(observation)
    });
    builder.finish()
}

#[test]
fn only_nodes_that_restart_retain_their_disks() {
    let faults = "faults=[
        {at_s=0.5, kind='disk_full', node_index=1, duration_s=1},
        {at_s=0.5, kind='power_loss', node_index=4, restart_after_s=1},
        {at_s=0.5, kind='machine_loss', node_index=7}]";
    let overrides = ["deployment.node_count=9", "run.duration_s=3", faults].map(String::from);
    let workload = Workload::parse(include_str!("../src/scenario/small_world.toml"), &overrides);
    let plan = Arc::new(Plan::new(workload.unwrap()).unwrap());
    let restartable_nodes = FaultSchedule::new(plan.clone()).list_restartable_nodes();
    assert_eq!(restartable_nodes, [1, 4].into());
    let report = simulate_plan(plan);
    assert_eq!(report.failures, [""; 0]);
    assert_eq!(report.faults.len(), 3);
}

#[test]
fn escrow_drains_while_packing_moves_slow_regions() {
    (1..=8).into_par_iter().for_each(|seed| {
        let text = include_str!("packing_during_drain.toml");
        let workload = Workload::parse(text, &[format!("run.seed={seed}")]).unwrap();
        let plan = Arc::new(Plan::new(workload).unwrap());
        let (mut builder, mut move_count) = (ReportBuilder::new(plan.clone()), 0);
        simulate_workload(plan.clone(), Tuning::default(), |observation| {
            if let Observation::Region(region) = &observation
                && matches!(region.event, RegionEvent::Acquired { .. })
            {
                let time = Duration::from_micros(region.time_us);
                move_count += usize::from(time.abs_diff(plan.get_load_end()).as_secs() < 4);
            }
            builder.record(observation)
        });
        assert_eq!(builder.finish().failures, [""; 0], "seed {seed}");
        assert!(move_count >= 16, "seed {seed}: move_count is {move_count}");
    });
}

#[test]
fn rivers_and_wind_are_conserved_and_log_less_in_covered_mode() {
    let overrides = [
        "run.warmup_s=2",
        "run.duration_s=3",
        "deployment.node_count=3",
        "world.column_count=3",
        "world.row_count=3",
        "ticks.slow_rows=[]",
        "players.player_count=20",
        "hot_clusters=[{tick_hz=60, player_fraction=1, waypoints=[{at_s=0, center=[1, 1], radius=1}]}]",
    ];
    let text = include_str!("../../../workloads/zirconia_rivers.toml");
    let [covered_bytes, exact_bytes] = ["covered", "exact"].map(|mode| {
        let text = text.replace("covered", mode);
        let workload = Workload::parse(&text, &overrides.map(String::from)).unwrap();
        let report = simulate_plan(Arc::new(Plan::new(workload).unwrap()));
        assert_eq!(report.failures, [""; 0], "mode {mode}");
        report.performance.disk_bytes_per_s
    });
    assert!(
        2.0 * covered_bytes < exact_bytes,
        "covered_bytes {covered_bytes}, exact_bytes {exact_bytes}"
    );
    let error = Workload::parse(text, &["world.cells_per_region=4000".to_owned()])
        .and_then(Plan::new)
        .err();
    assert!(error.is_some_and(|error| error.to_string().contains("no square")));
}
