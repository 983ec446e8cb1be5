//! Faults of both tiers with four remote hosts, and four storage nodes that have the indexes 4 to 7.

use zinc_flux_workload::Report;

use crate::{Bench, create_memory_directory};

fn run_fault(fault: &str) -> Report {
    let faults = format!("--set=faults=[{{at_s=1.5, {fault}}}]");
    let arguments = [
        &faults,
        "--set=deployment.storage_node_count=4",
        "--set=run.duration_s=4",
    ];
    let report = Bench::spawn_run(&create_memory_directory(), &arguments)
        .wait_for_exit()
        .expect_report(0);
    assert!(report.correctness.verified_probe_count > 0);
    assert!(report.performance.host_cpu_cores > Some(0.0));
    assert!(report.performance.storage_cpu_cores > Some(0.0));
    report
}

/// Runs each fault on its own cluster, concurrently because a run mostly waits.
fn check_faults(faults: &[&str], check_report: fn(&Report)) {
    std::thread::scope(|scope| {
        for &fault in faults {
            let builder = std::thread::Builder::new().name(fault.into());
            (builder.spawn_scoped(scope, move || check_report(&run_fault(fault)))).unwrap();
        }
    });
}

#[test]
fn regions_of_a_failed_host_resume_elsewhere() {
    let faults = [
        "kind='process_kill', owner_of_region=[1, 1], restart_after_s=2",
        "kind='disk_wipe', owner_of_region=[1, 1], restart_after_s=2",
        "kind='process_pause', owner_of_region=[1, 1], duration_s=2",
        "kind='rolling_restart', node_range=[0, 1], interval_s=0, restart_after_s=1",
        "kind='partition', isolated_node_range=[0, 1], duration_s=2",
        "kind='process_kill', node_range=[0, 3], restart_after_s=0.5",
        "kind='crashing_physics', owner_of_region=[1, 1], duration_s=0.5",
    ];
    check_faults(&faults, |report| {
        assert!(report.leader_change_pause_ms.sample_count > 0)
    });
}

#[test]
fn survives_faults_of_storage_nodes() {
    let faults = [
        "kind='process_kill', node_index=4, restart_after_s=1",
        "kind='disk_wipe', node_index=5, restart_after_s=0.5",
        "kind='power_loss', machine_index=1, restart_after_s=1",
    ];
    check_faults(&faults, |report| {
        assert!(report.whole_run.failover_count > 0)
    });
}
