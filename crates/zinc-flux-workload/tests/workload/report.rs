use zinc_flux_ledger::{AccountId, CommandKey, RegionId};
use zinc_flux_workload::history::{
    CommandObservation, FaultObservation, HardwareLatencies, PlayerAction, RegionEvent,
    RegionObservation, ReplyObservation, ReplyOutcome, ResourceSample,
};
use zinc_flux_workload::{Observation, ReportBuilder};

use crate::assert_close;
use crate::reference_run::{BORDER_LATENCY, CENTER, ReferenceRun, Scenario};

const MACHINE_LOSS: &str = "faults=[{at_s=1, kind='machine_loss', node_index=2}]";

#[test]
fn measures_nominal_load_and_known_latency() {
    let report = ReferenceRun::record(Scenario::FaultFree, &[]).build_report();
    let performance = &report.performance;
    // 7 regions at 20 Hz, 3 at 5 Hz and 2 at 1 Hz, with 6 links of 16 lanes each.
    assert_close(
        report.nominal_transfers_per_s,
        157.0 * 6.0 * 16.0 * 0.65,
        1e-9,
    );
    assert_close(
        performance.transfers_per_s,
        report.nominal_transfers_per_s,
        0.02,
    );
    assert_close(performance.commands_per_s, 2000.0, 0.05);
    assert_close(
        performance.border_latency_ms.p99,
        BORDER_LATENCY.as_secs_f64() * 1e3,
        0.01,
    );
    assert_close(performance.command_latency_ms.p50, 25.0, 0.1);
    assert_eq!(
        (
            performance.on_time_tick_fraction,
            report.throttled_link_count
        ),
        (1.0, 0)
    );
}

#[test]
fn reports_throttling_without_losses() {
    let overrides = [
        "escrow.bound_s=0.1",
        "expected.minimum_throttled_link_count=1",
    ];
    let report = ReferenceRun::record(Scenario::FaultFree, &overrides).build_report();
    assert!(
        report.refused_outflow_fraction > 0.05,
        "{}",
        report.refused_outflow_fraction
    );
    assert_eq!(report.failures, [""; 0]);
    let report = ReferenceRun::record(Scenario::FaultFree, &overrides[1..]).build_report();
    assert_eq!(
        report.failures,
        ["throttled_link_count is 0, expected at least 1"]
    );
}

#[test]
fn measures_failover_pause_outside_the_fault_free_window() {
    let expected = "expected={fault_free_window_s=[0, 1], maximum_pause_after_machine_loss_ms=250}";
    let report = ReferenceRun::record(Scenario::Failover, &[MACHINE_LOSS, expected]).build_report();
    assert_close(report.faults[0].max_region_pause_ms, 280.0, 0.001);
    assert_eq!(report.faults[0].failover_ms.sample_count, 1);
    assert_close(report.faults[0].fast_failover_ms.max, 280.0, 0.001);
    assert_eq!(report.performance.on_time_tick_fraction, 1.0);
    assert_close(
        report.whole_run.on_time_tick_fraction,
        1.0 - 6.0 / (157.0 * 4.0),
        1e-9,
    );
    assert!(
        matches!(report.failures.as_slice(), [failure] if failure.contains("at most 250")),
        "{:?}",
        report.failures
    );
}

#[test]
fn measures_catch_up_of_delayed_links() {
    let mut run = ReferenceRun::record(Scenario::Failover, &[MACHINE_LOSS]);
    for observation in &mut run.observations {
        if let Observation::Region(RegionObservation {
            region: CENTER,
            time_us: time_us @ 1_500_000..2_700_000,
            event: RegionEvent::Held { .. },
            ..
        }) = observation
        {
            *time_us = 2_700_000;
        }
    }
    assert_close(run.build_report().faults[0].catch_up_ms, 700.0, 0.001);
}

#[test]
fn sums_cpu_over_the_processes_of_a_restarted_node() {
    let mut run = ReferenceRun::record(Scenario::FaultFree, &["players.player_count=0"]);
    // The load spans seconds 1 to 5: one busy second before the restart and one after it.
    for (process_id, time_s, cpu_s) in [(1, 0, 7), (1, 2, 9), (2, 3, 0), (2, 7, 2)] {
        let (time_us, cpu_us) = (time_s * 1_000_000, cpu_s * 1_000_000);
        run.observations
            .push(Observation::Sample(Box::new(ResourceSample {
                process_id,
                time_us,
                cpu_us,
                ..ResourceSample::default()
            })));
    }
    assert_close(run.build_report().performance.cpu_cores, 0.5, 1e-9);
}

#[test]
fn unpolled_outcome_of_the_last_tick_is_not_a_pause() {
    let mut run = ReferenceRun::record(Scenario::Failover, &[MACHINE_LOSS]);
    run.observations.retain(|observation| {
        !matches!(
            observation,
            Observation::Region(RegionObservation {
                region: CENTER,
                time_us: 1_950_000..,
                event: RegionEvent::Resolved { term: 1, .. },
                ..
            })
        ) && !matches!(
            observation,
            Observation::Tick(tick) if (tick.region, tick.term) == (CENTER, 1) && tick.frame >= 40
        )
    });
    assert_close(run.build_report().leader_change_pause_ms.max, 280.0, 0.002);
}

#[test]
fn ticks_that_the_old_leader_could_not_commit_extend_the_pause() {
    let mut run = ReferenceRun::record(Scenario::Failover, &[MACHINE_LOSS]);
    for observation in &mut run.observations {
        if let Observation::Region(RegionObservation {
            region: CENTER,
            time_us: 1_500_000..,
            event:
                RegionEvent::Resolved {
                    term: 1,
                    is_committed,
                },
            ..
        }) = observation
        {
            *is_committed = None;
        }
    }
    assert_close(run.build_report().leader_change_pause_ms.max, 780.0, 0.002);
}

#[test]
fn pause_counts_from_the_earliest_observation_of_an_external_fault() {
    let mut run = ReferenceRun::record(Scenario::Failover, &[MACHINE_LOSS]);
    assert_eq!(run.build_report().faults[0].observed_s, None);
    for observation in &mut run.observations {
        if let Observation::Fault(fault) = observation {
            (fault.start_us, fault.end_us) = (1_100_000, 1_100_000);
        }
    }
    for (index, time_us) in [(run.observations.len(), 2_250_000), (0, 2_000_000)] {
        let outage = FaultObservation {
            fault_index: 0,
            nodes: vec![2],
            start_us: time_us,
            end_us: time_us,
        };
        run.observations.insert(index, Observation::Outage(outage));
    }
    let fault = &run.build_report().faults[0];
    assert_eq!(fault.observed_s, Some([1.0, 1.0]));
    assert_close(fault.max_region_pause_ms, 280.0, 0.001);
}

#[test]
fn carry_that_a_failover_commits_is_not_matched_with_a_later_arrival() {
    let overrides = [MACHINE_LOSS, "players.player_count=0"];
    let mut run = ReferenceRun::record(Scenario::Failover, &overrides);
    let (account, neighbor) = (AccountId(0), RegionId(CENTER.0 + 1));
    for (time_us, region, destination, has_arrival_event) in [
        (1_990_000, neighbor, CENTER, false),
        (3_000_000, CENTER, neighbor, true),
        (4_000_000, neighbor, CENTER, true),
    ] {
        let key = CommandKey(time_us.into());
        run.observations.extend([
            Observation::Command(CommandObservation {
                key,
                region,
                account,
                scheduled_us: time_us,
                action: PlayerAction::Carry { destination },
                is_duplicated: false,
            }),
            Observation::Reply(ReplyObservation {
                key,
                time_us: time_us + 5_000,
                outcome: ReplyOutcome::Applied,
            }),
        ]);
        let arrival = Observation::Region(RegionObservation {
            region: destination,
            node: 0,
            time_us: time_us + 20_000,
            event: RegionEvent::AccountArrived { account },
        });
        run.observations
            .extend(has_arrival_event.then_some(arrival));
    }
    let latency = run.build_report().whole_run.carry_latency_ms;
    assert_eq!(latency.sample_count, 3);
    // The successor acquires the region at 2.28 s.
    assert_close(latency.max, 290.0, 0.01);
}

#[test]
fn deposed_leader_that_resumes_causes_no_pause() {
    let mut run = ReferenceRun::record(Scenario::Failover, &[MACHINE_LOSS]);
    let acquired = RegionEvent::Acquired {
        term: 1,
        tick_number: 40,
    };
    for (time_us, event) in [(2_400_000, acquired), (2_700_000, RegionEvent::Released)] {
        run.observations
            .push(Observation::Region(RegionObservation {
                region: CENTER,
                node: 9,
                time_us,
                event,
            }));
    }
    assert_close(
        run.build_report().faults[0].max_region_pause_ms,
        280.0,
        0.001,
    );
}

#[test]
fn barriers_change_no_field_of_the_report() {
    let expected = "expected.fault_free_window_s=[0, 1]";
    for scenario in [Scenario::FaultFree, Scenario::Failover] {
        let run = ReferenceRun::record(scenario, &[MACHINE_LOSS, expected]);
        assert_eq!(run.stream_report().0, run.build_report());
    }
}

#[test]
fn held_records_do_not_grow_with_the_run() {
    let [short_count, long_count] = ["run.duration_s=4", "run.duration_s=40"].map(|duration| {
        let run = ReferenceRun::record(
            Scenario::Failover,
            &[duration, "players.command_mix.carry=0"],
        );
        let (report, max_record_count) = run.stream_report();
        assert_eq!(report.failures, [""; 0]);
        max_record_count as f64
    });
    assert_close(long_count, short_count, 0.2);
}

#[test]
fn skipped_ticks_count_in_border_latency() {
    let [fault_free, failover] = [Scenario::FaultFree, Scenario::Failover].map(|scenario| {
        let report = ReferenceRun::record(scenario, &[MACHINE_LOSS]).build_report();
        report.performance.border_latency_ms
    });
    assert_eq!(failover.sample_count, fault_free.sample_count);
    // Six frames at 20 Hz pass before the next tick that takes effect.
    assert_close(
        failover.max,
        300.0 + BORDER_LATENCY.as_secs_f64() * 1e3,
        0.001,
    );
}

#[test]
fn unanswered_command_fails_only_a_run_without_faults() {
    for (faults, expected_failure_count) in [("faults=[]", 1), (MACHINE_LOSS, 0)] {
        let mut run = ReferenceRun::record(
            Scenario::FaultFree,
            &[faults, "players.duplicate_command_fraction=0"],
        );
        let index = (run.observations.iter())
            .rposition(|observation| matches!(observation, Observation::Reply(_)));
        run.observations.remove(index.unwrap());
        let report = run.build_report();
        assert_eq!(report.whole_run.unknown_command_count, 1);
        assert_eq!(
            report.failures.len(),
            expected_failure_count,
            "{:?}",
            report.failures
        );
    }
}

#[test]
fn breakdown_splits_the_border_latency_and_names_the_slowest_machine() {
    let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
    // Commits take 3 ms of the 4. `CENTER` alone runs on machine 1, and its frames take 9 ms more.
    for observation in &mut run.observations {
        if let Observation::Region(observation) = observation {
            match observation.event {
                RegionEvent::Resolved { .. } => observation.time_us += 3000,
                RegionEvent::Held { sender: CENTER, .. } => observation.time_us += 9000,
                _ => {}
            }
        }
    }
    assert_eq!(run.build_report().breakdown, None);
    let mut builder = ReportBuilder::new(run.plan.clone());
    builder.enable_breakdown();
    builder.record(Observation::Hardware(HardwareLatencies {
        sync_us: [1000, 2000],
        round_trip_us: [200, 400],
    }));
    for second in 0..6 {
        builder.record(Observation::Sample(Box::new(ResourceSample {
            node: 2,
            time_us: second * 1_000_000,
            cpu_us: second * 500_000,
            system_cpu_us: second * 100_000,
            cpu_wait_us: second * 250_000,
            ..ResourceSample::default()
        })));
    }
    (run.observations.into_iter()).for_each(|observation| builder.record(observation));
    let breakdown = builder.finish().breakdown.unwrap();
    let expected_durations_ms = [[0.0, 0.0], [3.0, 3.0], [1.0, 10.0], [4.0, 13.0]];
    for (phase, expected_ms) in breakdown.phases.iter().zip(expected_durations_ms) {
        assert_close(phase.duration_ms[0], expected_ms[0], 0.01);
        assert_close(phase.duration_ms[1], expected_ms[1], 0.01);
        assert_close(phase.machine_medians_ms[0], expected_ms[0], 0.01);
        assert_close(phase.machine_medians_ms[2], expected_ms[1], 0.01);
    }
    assert_close(breakdown.phases[3].limit_ms.unwrap()[0], 1.3, 1e-9);
    let machine = &breakdown.slowest_machines[0];
    assert_eq!(
        (machine.machine_index, machine.slow_sample_fraction),
        (Some(1), 1.0)
    );
    assert_close(machine.ticks_per_s, 20.0, 0.02);
    assert_close(machine.cpu_wait_ratio, 0.5, 1e-9);
    assert_close(breakdown.last_nodes.computing, 0.4, 1e-9);
}
