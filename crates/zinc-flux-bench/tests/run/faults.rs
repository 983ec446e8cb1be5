//! Every fault kind on real processes. A run passes only if every correctness field is zero.

use std::fs;

use tempfile::TempDir;
use zinc_flux_workload::Report;

use crate::{Bench, create_directory, create_memory_directory};

/// Runs `fault` from 0.5 s, and returns the report and the log of node 1.
fn run_fault(fault: &str) -> (Report, String) {
    run_fault_in(&create_directory(), fault)
}

fn run_fault_in(directory: &TempDir, fault: &str) -> (Report, String) {
    let faults = format!("--set=faults=[{{at_s=0.5, {fault}}}]");
    let report = Bench::spawn_run(directory, &[&faults, "--keep-data", "--data-dir=data"])
        .wait_for_exit()
        .expect_report(0);
    assert_eq!(report.faults.len(), 1);
    assert!(report.correctness.verified_probe_count > 0);
    let run_directory = fs::read_dir(directory.path().join("data"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    (
        report,
        fs::read_to_string(run_directory.join("node-1.log")).unwrap(),
    )
}

fn count_starts(log: &str) -> usize {
    log.matches("the benchmark node started").count()
}

/// Runs each fault on its own cluster, concurrently because a run mostly waits. Each must cause a
/// leader change and start node 1 the given number of times.
fn check_failovers(cases: &[(&str, usize)]) {
    std::thread::scope(|scope| {
        for &(fault, expected_start_count) in cases {
            let check_failover = move || {
                // A power loss discards the writes that await a sync, so it needs real syncs.
                let (report, log) = if fault.contains("power_loss") {
                    run_fault(fault)
                } else {
                    run_fault_in(&create_memory_directory(), fault)
                };
                assert!(report.leader_change_pause_ms.sample_count > 0);
                if fault.contains("partition") || fault.contains("machine_loss") {
                    assert!(report.whole_run.failover_count > 0);
                }
                assert_eq!(count_starts(&log), expected_start_count, "{log}");
            };
            std::thread::Builder::new()
                .name(fault.into())
                .spawn_scoped(scope, check_failover)
                .unwrap();
        }
    });
}

#[test]
fn survives_process_faults() {
    check_failovers(&[
        ("kind='process_kill', node_index=1, restart_after_s=1", 2),
        (
            "kind='power_loss', node_range=[0, 3], restart_after_s=0.5",
            2,
        ),
        ("kind='machine_loss', machine_of_region=[1, 1]", 1),
        (
            "kind='process_pause', owner_of_region=[1, 1], duration_s=3",
            1,
        ),
        (
            "kind='rolling_restart', interval_s=0.7, restart_after_s=0.3",
            2,
        ),
    ]);
}

#[test]
fn survives_disk_faults() {
    check_failovers(&[
        (
            "kind='disk_rollback', node_index=1, age_s=0.8, restart_after_s=0.5",
            2,
        ),
        ("kind='disk_wipe', machine_index=1, restart_after_s=0.5", 2),
        (
            "kind='disk_corruption', node_index=1, restart_after_s=0.5",
            2,
        ),
        ("kind='disk_stall', node_index=1, duration_s=4", 1),
        ("kind='disk_full', node_index=1, duration_s=1.5", 2),
    ]);
}

#[test]
fn survives_partitions() {
    check_failovers(&[
        (
            "kind='partition', isolated_node_range=[1, 1], duration_s=3",
            1,
        ),
        (
            "kind='one_way_partition', source_node_range=[1, 1], \
             destination_node_range=[0, 3], duration_s=3",
            1,
        ),
    ]);
}

#[test]
fn disk_latency_delays_commits() {
    let (report, _) =
        run_fault("kind='disk_latency', node_range=[0, 3], added_sync_latency_ms=60, duration_s=2");
    assert!(report.performance.border_latency_ms.p99 >= 60.0);
}

#[test]
fn cpu_steal_delays_ticks() {
    let (report, _) =
        run_fault("kind='cpu_steal', node_range=[0, 3], percent=60, max_pause_ms=80, duration_s=2");
    assert!(report.performance.border_latency_ms.p99 >= 40.0);
}

#[test]
fn network_degradation_delays_frames() {
    let (report, _) = run_fault(
        "kind='network_degradation', loss_percent=5, duplicate_percent=50, reorder_percent=20, jitter_ms=40, duration_s=2",
    );
    assert!(report.performance.border_latency_ms.p99 >= 40.0);
}

#[test]
fn duplicate_frames_are_applied_once() {
    let (report, _) =
        run_fault("kind='network_degradation', duplicate_frame_count=100, duration_s=2");
    assert!(report.performance.stale_frames_per_s > report.performance.messages_per_s);
}

#[test]
fn wall_clock_step_loses_no_command() {
    let (report, _) = run_fault("kind='wall_clock_step', node_index=1, step_ms=3600000");
    assert_eq!(report.performance.unknown_command_count, 0);
}
