//! Shed commands, quiet groups, launches and the report fields that describe overload.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_ledger::{AccountId, CommandKey, QuantityId, RegionId};
use zinc_flux_workload::history::{
    CommandObservation, PlayerAction, RegionEvent, RegionObservation, ReplyObservation,
    ReplyOutcome, ResourceSample,
};
use zinc_flux_workload::{Observation, Players, Report, ReportBuilder};

use crate::reference_run::{CENTER, PLAYER_OPTIONS, ReferenceRun, Scenario};
use crate::{assert_close, build_plan};

const SECOND_US: u64 = 1_000_000;

/// Returns the report of 180 s with 100 commands per second in `CENTER` and in region 0.
/// `get_reply(region, second, index)` returns a latency in milliseconds and an outcome.
fn build_report(get_reply: impl Fn(RegionId, u64, u64) -> Option<(u64, ReplyOutcome)>) -> Report {
    let mut builder = ReportBuilder::new(build_plan(&["run.warmup_s=0", "run.duration_s=180"]));
    builder.enable_breakdown();
    for (node, region) in (0..).zip([CENTER, RegionId(0)]) {
        builder.record(Observation::Region(RegionObservation {
            node,
            region,
            time_us: 0,
            event: RegionEvent::Acquired {
                term: 1,
                tick_number: 0,
            },
        }));
    }
    for number in 0..180 * 200 {
        let (second, index) = (number / 200, number % 100);
        let region = [CENTER, RegionId(0)][number as usize / 100 % 2];
        let (key, scheduled_us) = (CommandKey(number.into()), second * SECOND_US + index);
        builder.record(Observation::Command(CommandObservation {
            key,
            region,
            account: AccountId(0),
            scheduled_us,
            action: PlayerAction::Mine {
                cell: 0,
                quantity: QuantityId(0),
                amount: 1,
            },
            is_duplicated: false,
        }));
        if let Some((latency_ms, outcome)) = get_reply(region, second, index) {
            let time_us = scheduled_us + latency_ms * 1000;
            builder.record(Observation::Reply(ReplyObservation {
                key,
                time_us,
                outcome,
            }));
        }
    }
    builder.finish()
}

#[test]
fn worst_minute_slides_and_excludes_the_crowded_region() {
    // No calendar minute has more than 1% of slow commands, but the one from 30 s has.
    let report = build_report(|region, second, index| match (region, second) {
        (CENTER, _) => Some((5000, ReplyOutcome::Applied)),
        (_, 30 | 89) if index < 31 => Some((400, ReplyOutcome::Applied)),
        _ => Some((10, ReplyOutcome::Refused)),
    });
    assert_eq!(report.crowded_region, Some(CENTER));
    assert_close(report.worst_minute_command_p99_ms, 400.0, 0.01);
}

#[test]
fn shed_and_unanswered_commands_are_infinitely_late() {
    for failure in [
        Some((1, ReplyOutcome::Shed)),
        Some((1, ReplyOutcome::Unknown)),
        None,
    ] {
        for (failure_count, expected_ms) in [(60, 10.0), (61, f64::MAX)] {
            let report = build_report(|_, second, index| match second {
                100 if index < failure_count => failure,
                _ => Some((10, ReplyOutcome::Applied)),
            });
            assert_close(report.worst_minute_command_p99_ms, expected_ms, 0.01);
            let totals = &report.performance;
            assert_eq!(
                totals.shed_command_count + totals.unknown_command_count,
                2 * failure_count
            );
        }
    }
}

#[test]
fn series_has_latencies_by_arrival_and_completions_by_reply() {
    let report = build_report(|region, second, _| match (region, second) {
        (CENTER, 5) => Some((2500, ReplyOutcome::Applied)),
        (_, 5) => Some((0, ReplyOutcome::Shed)),
        _ => Some((10, ReplyOutcome::Applied)),
    });
    let seconds = &report.time_series[5..8];
    let counts = seconds
        .iter()
        .map(|second| (second.completed_command_count, second.shed_command_count));
    assert_eq!(Vec::from_iter(counts), [(0, 100), (200, 0), (300, 0)]);
    assert_close(seconds[0].command_latency_ms.p50, 2500.0, 0.01);
    assert_close(seconds[2].command_latency_ms.max, 10.0, 0.01);
    let totals = &report.performance;
    assert_eq!(
        (totals.shed_command_count, totals.unknown_command_count),
        (100, 0)
    );
    assert_close(totals.completed_commands_per_s * 180.0, 35_900.0, 1e-9);
    assert_eq!(seconds[0].uncrowded_command_p99_ms, f64::MAX);
    assert_close(seconds[1].uncrowded_command_p99_ms, 10.0, 0.01);
}

#[test]
fn late_commands_are_attributed_to_their_regions_and_kinds() {
    let report = build_report(|region, second, index| match (region, second) {
        (CENTER, 0..3) => Some((300, ReplyOutcome::Applied)),
        (CENTER, 3) if index < 7 => Some((0, ReplyOutcome::Shed)),
        (_, 4) if index == 0 => None,
        _ => Some((100, ReplyOutcome::Applied)),
    });
    assert_eq!(report.crowded_shed_command_count, 7);
    assert_close(report.crowded_command_latency_ms.p99, 300.0, 0.01);
    let breakdown = report.breakdown.unwrap();
    let regions = (breakdown.slowest_regions.iter()).map(|region| {
        (
            region.region,
            region.leader,
            region.late_count,
            region.shed_count,
        )
    });
    assert_eq!(
        Vec::from_iter(regions),
        [(CENTER, 0, 308, 7), (RegionId(0), 1, 1, 0)]
    );
    let kinds = (breakdown.command_kinds.iter())
        .map(|kind| (kind.kind.as_str(), kind.command_count, kind.late_count));
    assert_eq!(Vec::from_iter(kinds), [("move", 36_000, 309)]);
}

#[test]
fn command_is_shed_only_if_no_attempt_was_admitted() {
    let plan = build_plan(&["players.duplicate_command_fraction=1"]);
    for (is_retried, expected) in [
        (false, ReplyOutcome::Shed),
        (true, ReplyOutcome::NotAdmitted),
    ] {
        let mut players = Players::create_groups(&plan, PLAYER_OPTIONS).remove(0);
        let now = players.get_next_timeout().unwrap();
        let key = players.poll_request(now).unwrap().command.key;
        assert_eq!(players.poll_request(now).unwrap().command.key, key);
        if is_retried {
            let retry = players.poll_request(now + Duration::from_millis(300));
            assert_eq!(retry.unwrap().command.key, key);
        }
        let outcomes =
            [(); 2].map(
                |()| match players.handle_reply(now, key, ReplyOutcome::NotAdmitted) {
                    Observation::Reply(reply) => reply.outcome,
                    observation => panic!("unexpected {observation:?}"),
                },
            );
        assert_eq!(outcomes, [ReplyOutcome::NotAdmitted, expected]);
    }
}

#[test]
fn launch_sends_one_command_of_every_player() {
    let overrides = [
        "players.launch_duration_s=0.5",
        "players.commands_per_player_per_s=0.01",
    ];
    let run = ReferenceRun::record(Scenario::FaultFree, &overrides);
    let accounts = Vec::from_iter(run.observations.iter().filter_map(
        |observation| match observation {
            Observation::Command(command) if command.scheduled_us < SECOND_US / 2 => {
                Some(command.account)
            }
            _ => None,
        },
    ));
    assert_eq!(
        (accounts.len(), BTreeSet::from_iter(accounts).len()),
        (200, 200)
    );
    assert_eq!(run.build_report().failures, [""; 0]);
}

#[test]
fn quiet_groups_keep_their_rate_during_a_burst() {
    let overrides = [
        "players.bursts=[{at_s=1, duration_s=2, rate_multiplier=3}]",
        "players.quiet_groups=[\
            {name='far', region=[0, 0], player_count=50, commands_per_player_per_s=10}, \
            {name='near', region=[1, 1], player_count=100, commands_per_player_per_s=10}]",
    ];
    let report = ReferenceRun::record(Scenario::FaultFree, &overrides).build_report();
    assert_eq!(
        (
            report.failures.len(),
            report.correctness.verified_account_count
        ),
        (0, 350)
    );
    assert_eq!(report.quiet_groups.len(), 2);
    for (group, (rate, shared_fraction)) in report
        .quiet_groups
        .iter()
        .zip([(500.0, 0.0), (1000.0, 1.0)])
    {
        assert_close(group.command_latency_ms.sample_count as f64, rate, 0.15);
        assert_close(
            group.burst_command_latency_ms.sample_count as f64,
            2.0 * rate,
            0.15,
        );
        assert_eq!(group.shared_leader_fraction, shared_fraction);
    }
}

#[test]
fn lock_holds_count_only_in_their_window() {
    let mut builder = ReportBuilder::new(build_plan(&["expected.fault_free_window_s=[1, 3]"]));
    // The window covers the intervals that end with the samples at 3 and 4 s.
    for (second, max_lock_hold_us) in (0..).zip([0, 90_000, 50_000, 3000, 1000, 70_000]) {
        builder.record(Observation::Sample(Box::new(ResourceSample {
            time_us: second * SECOND_US + 500,
            max_lock_hold_us,
            lock_hold_count: 1 + second * 1000,
            long_lock_hold_count: second * 2,
            ..ResourceSample::default()
        })));
    }
    let report = builder.finish();
    assert_eq!(report.performance.max_lock_hold_ms, Some(3.0));
    assert_eq!(report.whole_run.max_lock_hold_ms, Some(70.0));
    assert_eq!(report.time_series[0].max_lock_hold_ms, Some(50.0));
    assert_close(
        report.performance.long_lock_hold_fraction.unwrap(),
        0.002,
        1e-9,
    );
}
