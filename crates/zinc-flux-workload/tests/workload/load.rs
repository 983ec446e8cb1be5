use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_ledger::{
    LedgerConfig, LinkExchange, OpenTick, QuantityId, RegionId, RegionLeader, RegionState,
};
use zinc_flux_workload::history::{CommandObservation, PlayerAction, ReplyOutcome};
use zinc_flux_workload::{DueTick, FrameLoop, Observation, PlayerOptions, Players, TickGenerator};

use crate::reference_run::{CENTER, PLAYER_OPTIONS, ReferenceRun, Scenario};
use crate::{assert_close, build_plan};

/// Returns the commands of a shard whose every request is applied at once.
fn list_commands(overrides: &[&str], options: PlayerOptions) -> Vec<CommandObservation> {
    let mut players = Players::create_groups(&build_plan(overrides), options).remove(0);
    let mut commands = Vec::new();
    while let Some(now) = players.get_next_timeout() {
        while let Some(request) = players.poll_request(now) {
            let _ = players.handle_reply(now, request.command.key, ReplyOutcome::Applied);
            if let Some(Observation::Command(command)) = request.observation {
                commands.push(command);
            }
        }
    }
    commands
}

fn count_commands(
    commands: &[CommandObservation],
    predicate: impl Fn(&CommandObservation) -> bool,
) -> f64 {
    commands.iter().filter(|command| predicate(command)).count() as f64
}

#[test]
fn commands_follow_rate_mix_and_zipf_distribution() {
    let commands = list_commands(
        &["players.player_count=1000", "run.duration_s=9"],
        PLAYER_OPTIONS,
    );
    assert_close(commands.len() as f64, 100_000.0, 0.02);
    assert_close(
        count_commands(&commands, |command| {
            matches!(command.action, PlayerAction::Carry { .. })
        }),
        10_000.0,
        0.06,
    );
    assert_close(
        count_commands(&commands, |command| {
            matches!(command.action, PlayerAction::Deposit { .. })
        }),
        35_000.0,
        0.06,
    );
    let harmonic_sum: f64 = (1..=7).map(|rank| 1.0 / f64::from(rank)).sum();
    assert_close(
        count_commands(&commands, |command| command.region == CENTER),
        100_000.0 / harmonic_sum,
        0.15,
    );
}

#[test]
fn burst_multiplies_the_arrival_rate() {
    let commands = list_commands(
        &["players.bursts=[{at_s=1, duration_s=1, rate_multiplier=5}]"],
        PLAYER_OPTIONS,
    );
    for (second, expected_count) in [(1, 2000.0), (2, 10_000.0), (3, 2000.0)] {
        assert_close(
            count_commands(&commands, |command| {
                command.scheduled_us / 1_000_000 == second
            }),
            expected_count,
            0.1,
        );
    }
}

#[test]
fn shards_partition_the_players() {
    let [first, second, third] = [0, 1, 2].map(|shard_index| {
        let commands = list_commands(
            &[],
            PlayerOptions {
                shard_index,
                shard_count: 3,
                ..PLAYER_OPTIONS
            },
        );
        commands
            .iter()
            .map(|command| command.account.0)
            .collect::<BTreeSet<_>>()
    });
    let mut accounts: Vec<u64> = first.into_iter().chain(second).chain(third).collect();
    accounts.sort_unstable();
    assert_eq!(accounts, Vec::from_iter(0..200));
}

#[test]
fn unanswered_command_is_retried_unchanged() {
    let mut players = Players::create_groups(&build_plan(&[]), PLAYER_OPTIONS).remove(0);
    let now = players.get_next_timeout().unwrap();
    let first = players.poll_request(now).unwrap();
    while players.poll_request(now).is_some() {}
    let retry = players
        .poll_request(now + Duration::from_millis(300))
        .unwrap();
    assert_eq!((retry.command, retry.observation), (first.command, None));
}

#[test]
fn frame_loop_follows_odd_rates_and_moving_clusters() {
    let waypoints = "hot_clusters.0.waypoints=[{at_s=0, center=[1, 1], radius=0}, {at_s=4, center=[0, 0], radius=0}]";
    let mut frame_loop = FrameLoop::new(build_plan(&["ticks.default_hz=7.3", waypoints]), 0);
    let regions = [RegionId(0), CENTER, RegionId(11)];
    regions
        .iter()
        .for_each(|&region| frame_loop.add_region(Duration::ZERO, region));
    let mut ticks = Vec::new();
    while let Some(now) = frame_loop
        .get_next_timeout()
        .filter(|time| time.as_secs() < 15)
    {
        ticks.extend(frame_loop.poll_tick(now));
    }
    let tick_counts =
        regions.map(|region| ticks.iter().filter(|tick| tick.region == region).count());
    assert!(
        matches!(tick_counts, [205, 173, 109 | 110]),
        "{tick_counts:?}"
    );
}

#[test]
fn late_frame_loop_skips_to_the_newest_tick() {
    let mut frame_loop = FrameLoop::new(build_plan(&[]), 0);
    frame_loop.add_region(Duration::ZERO, CENTER);
    let now = Duration::from_millis(1010);
    assert_eq!(frame_loop.poll_tick(now).map(|tick| tick.frame), Some(20));
    assert_eq!(frame_loop.poll_tick(now), None);
}

#[test]
fn each_tick_changes_another_subset_of_the_stated_size() {
    let plan = build_plan(&["border_activity.tiers=[{link_fraction=1, active_fraction=0}]"]);
    let contents = plan.build_region_contents(CENTER);
    let state = RegionState::new(&plan.build_region_definition(CENTER), contents.clone()).unwrap();
    let [first, second] = [0, 1].map(|frame| {
        let leader = Box::new(RegionLeader::new(&state, LedgerConfig::default()));
        let mut tick = OpenTick::begin(
            leader,
            &mut LinkExchange::new(&state, LedgerConfig::default(), 0),
            Duration::ZERO,
        );
        let due = DueTick {
            region: CENTER,
            frame,
            scheduled_time: Duration::ZERO,
            begin_time: Duration::ZERO,
        };
        TickGenerator::new(plan.clone())
            .run_tick(&mut tick, 1, due, &mut ())
            .unwrap();
        Vec::from_iter(
            (0..400)
                .filter(|&cell| tick.get_cells(QuantityId(0))[cell] != contents.columns[0][cell]),
        )
    });
    assert_eq!((first.len(), second.len()), (100, 100));
    assert_ne!(first, second);
}

#[test]
fn quantities_that_start_empty_leave_the_load_unchanged() {
    let ore = "{name='ore', quantity_count=2, initial_cell_range=[100_000_000, 500_000_000], \
               transfer_amount_range=[1, 5000]}";
    let empty =
        "{name='empty', quantity_count=3, initial_cell_range=[0, 0], transfer_amount_range=[1, 1]}";
    let [expected, actual, idle] = [ore, &format!("{ore}, {empty}"), empty].map(|groups| {
        ReferenceRun::record(Scenario::FaultFree, &[&format!("quantities=[{groups}]")])
            .build_report()
    });
    assert_eq!(actual, expected);
    assert_eq!(
        (idle.performance.transfers_per_s, idle.failures),
        (0.0, vec![])
    );
}
