use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use zinc_flux_workload::{Observation, Plan, Workload};

use crate::{Bench, create_directory, run_workload};

#[test]
fn saved_history_reproduces_the_report_and_fails_when_altered() {
    let directory = create_directory();
    let report = Bench::spawn_run(&directory, &["--history", "history"])
        .wait_for_exit()
        .expect_report(0);
    assert!(report.performance.transfers_per_s > 0.0 && report.performance.commands_per_s > 0.0);
    assert!(report.performance.cpu_cores > 0.0 && report.performance.syncs_per_s > 0.0);
    assert!(report.correctness.verified_account_count > 0);

    Bench::spawn_run(&directory, &["--history", "history"])
        .wait_for_exit()
        .expect_error("cannot create a history");
    let check_history = || Bench::spawn(&directory, &["check", "history"]).wait_for_exit();
    assert_eq!(check_history().expect_report(0), report);

    let path = directory.path().join("history/observations.jsonl");
    let text = fs::read_to_string(&path).unwrap();
    let line = text
        .lines()
        .find(|line| line.starts_with(r#"{"cut""#))
        .unwrap();
    let Observation::Cut(mut cut) = serde_json::from_str(line).unwrap() else {
        panic!("{line} is not a cut");
    };
    cut.cell_totals[0] += 3;
    fs::write(
        &path,
        text.replace(
            line,
            &serde_json::to_string(&Observation::Cut(cut)).unwrap(),
        ),
    )
    .unwrap();
    assert_eq!(
        check_history()
            .expect_report(1)
            .correctness
            .conservation_error_units,
        3
    );

    fs::write(&path, "\n{").unwrap();
    check_history().expect_error("line 2");
}

#[test]
fn unmet_expectation_exits_with_1() {
    let arguments = [
        "--set=deployment.node_count=1",
        "--set=expected.minimum_throttled_link_count=1000",
    ];
    let failures = run_workload(&arguments).expect_report(1).failures;
    assert!(
        matches!(failures.as_slice(), [failure] if failure.contains("at least 1000")),
        "{failures:?}"
    );
}

#[test]
fn invalid_arguments_exit_with_2() {
    run_workload(&["--set=run.speed=1"]).expect_error("unknown field `speed`");
    run_workload(&["--tuning=delta=true"]).expect_error("unknown field `delta`");
    run_workload(&["--hosts=127.0.0.1", "--host-index=1"]).expect_error("--host-index 1");
    run_workload(&["--hosts=127.0.0.1", "--host-index=0", "--base-port=65530"])
        .expect_error("--base-port 65530");
    run_workload(&["--start-time=1"]).expect_error("--start-time 1 passed");
}

#[test]
fn interrupted_run_writes_its_report_and_removes_its_data() {
    let directory = create_directory();
    let mut bench = Bench::spawn_run(&directory, &["--set=run.duration_s=600"]);
    bench.wait_until_started();
    kill_process(Pid::from_child(&bench.child), Signal::INT).unwrap();
    assert!(bench.wait_for_exit().expect_report(2).failures[0].contains("interrupted"));
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn bundled_workloads_offer_their_nominal_transfer_rate() {
    let mut checked_count = 0;
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap() {
        let text = fs::read_to_string(entry.unwrap().path()).unwrap();
        let plan = Plan::new(Workload::parse(&text, &[]).unwrap()).unwrap();
        if let Some(stated_rate) = plan.workload.border_activity.nominal_transfers_per_s {
            let calculated_rate = plan.calculate_nominal_transfers_per_s();
            // The files state exact tier fractions in whole thousands; tiers hold whole links.
            let lane_count = f64::from(plan.workload.world.cells_per_border)
                * plan.world.quantities.len() as f64;
            let rounding_error = 0.5 * lane_count * plan.workload.hot_clusters[0].tick_hz + 500.0;
            assert!(
                (calculated_rate - stated_rate).abs() <= rounding_error,
                "{}: {calculated_rate}",
                plan.workload.name
            );
            checked_count += 1;
        }
    }
    assert!(checked_count >= 6);
}

#[test]
fn late_fault_counts_from_its_injection() {
    let directory = create_directory();
    let fault = "--set=faults=[{at_s=3, kind='machine_loss', node_index=1}]";
    let mut bench = Bench::spawn_run(&directory, &["--set=run.duration_s=8", fault]);
    bench.wait_until_started();
    kill_process(Pid::from_child(&bench.child), Signal::STOP).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(6));
    kill_process(Pid::from_child(&bench.child), Signal::CONT).unwrap();
    let report = bench.wait_for_exit().expect_report(0);
    let [start_s, _] = report.faults[0].observed_s.unwrap();
    assert!(start_s > 4.0, "start_s is {start_s}");
}

#[test]
fn independent_clients_use_tls_beside_ticks_with_sources() {
    let directory = create_directory();
    let arguments = [
        "--set=players.client_count=5",
        "--set=quantities.0.source_fraction=0.5",
        "--keep-data",
        "--data-dir=data",
    ];
    let report = Bench::spawn_run(&directory, &arguments)
        .wait_for_exit()
        .expect_report(0);
    assert!(report.correctness.verified_account_count > 90);
    assert_eq!(
        report.performance.client_cpu_cores > 0.0,
        cfg!(target_os = "linux")
    );
    let mut entries = fs::read_dir(directory.path().join("data")).unwrap();
    let configs = zinc_flux::load_node_configs(&entries.next().unwrap().unwrap().path()).unwrap();
    let url = &configs[0].http.as_ref().unwrap().url;
    assert!(url.starts_with("https://"), "{url}");
}

#[test]
fn breakdown_covers_quiet_groups_and_commands_through_followers() {
    let quiet_groups = "players.quiet_groups=[{name='other', region=[0, 0], player_count=10, \
                        commands_per_player_per_s=20, has_own_token=true}]";
    let followers = "players.sends_through_followers=true";
    let report =
        run_workload(&["--breakdown", "--set", quiet_groups, "--set", followers]).expect_report(0);
    assert!(report.quiet_groups[0].command_latency_ms.sample_count > 0);
    assert!(report.performance.max_lock_hold_ms > Some(0.0));
    let breakdown = report.breakdown.unwrap();
    let [.., whole_tick, command] = &breakdown.phases[..] else {
        panic!("phases is {:?}", breakdown.phases);
    };
    for (phase, latency) in [
        (whole_tick, report.performance.border_latency_ms),
        (command, report.performance.command_latency_ms),
    ] {
        assert!(
            (phase.duration_ms[1] / latency.p99 - 1.0).abs() < 0.02,
            "{phase:?}, {latency:?}"
        );
        assert!(phase.limit_ms.unwrap()[0] > 0.0);
    }
    assert!(breakdown.last_nodes.computing > 0.0 && breakdown.last_nodes.disk > 0.0);
}
