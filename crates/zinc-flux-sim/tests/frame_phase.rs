//! Replica sets of 60 Hz nodes that start with random phases.

use std::sync::Arc;

use zinc_flux_cluster::Tuning;
use zinc_flux_sim::simulate_workload;
use zinc_flux_workload::{Plan, Report, ReportBuilder, Workload};

const NODE_COUNT: f64 = 3.0;
const FRAME_HZ: f64 = 60.0;

fn simulate_fast_world(settings: &[&str], tuning: Tuning) -> Report {
    let defaults = [
        "deployment.node_count=3",
        "ticks.default_hz=60",
        "run.warmup_s=4",
        "run.duration_s=3",
        "run.audit_interval_s=2",
        "players.commands_per_player_per_s=40",
    ];
    let overrides = Vec::from_iter(defaults.iter().chain(settings).map(|text| text.to_string()));
    let workload = Workload::parse(include_str!("../src/scenario/small_world.toml"), &overrides);
    let plan = Arc::new(Plan::new(workload.unwrap()).unwrap());
    let mut builder = ReportBuilder::new(plan.clone());
    simulate_workload(plan, tuning, |observation| builder.record(observation));
    let report = builder.finish();
    assert_eq!(report.failures, [""; 0], "settings {settings:?}");
    report
}

#[test]
fn nodes_sync_about_once_per_frame_at_any_round_trip() {
    for round_trip_ms in [0.1, 1.0, 3.0] {
        let setting = format!("deployment.round_trip_ms={round_trip_ms:.1}");
        let [separate, shared] =
            [0, Tuning::default().sync_merge_delay_us].map(|sync_merge_delay_us| {
                simulate_fast_world(
                    &[&setting, "players.commands_per_player_per_s=0.001"],
                    Tuning {
                        sync_merge_delay_us,
                        ..Tuning::default()
                    },
                )
                .performance
            });
        let counts = [&separate, &shared].map(|run| run.syncs_per_s / NODE_COUNT / FRAME_HZ);
        let latencies_ms = [separate, shared].map(|run| run.border_latency_ms.p99);
        assert!(
            counts[0] > 2.0 && counts[1] < 1.1,
            "{setting}: syncs per frame {counts:?}"
        );
        assert!(
            latencies_ms[1] < latencies_ms[0] + 1.0,
            "{setting}: border p99 {latencies_ms:?}"
        );
    }
}

#[test]
fn waiting_writes_survive_power_losses() {
    for seed in 0..6 {
        let node = seed % 3;
        let faults = format!(
            "faults=[{{at_s=0.3, kind='power_loss', node_index={node}, restart_after_s=0.2}},
             {{at_s=2.0, kind='power_loss', node_index=1, restart_after_s=0.5}}]"
        );
        let report =
            simulate_fast_world(&[&format!("run.seed={seed}"), &faults], Tuning::default());
        assert_eq!(report.faults.len(), 2);
    }
}
