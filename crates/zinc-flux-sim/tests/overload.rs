//! Regions and nodes under more commands than they can execute.

use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_sim::{Action, FaultPath, Flood, Outcome, Scenario, SpreadFlood};
use zinc_flux_workload::file::{Fault, FaultKind, NetworkDegradation};

/// A frame, two slices and the commit.
const MAX_LATENCY: Duration = Duration::from_millis(60);
/// The longest background job of the simulator.
const MAX_JOB_DURATION: Duration = Duration::from_millis(200);

/// Returns a scenario whose commits wait for no job, because those take up to 200 ms at random.
fn build_prompt_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed);
    scenario.options.has_small_jobs = false;
    scenario
}

fn run_flood(
    mut scenario: Scenario,
    overload_factor: u32,
    max_latency: Option<Duration>,
) -> Outcome {
    scenario.set_flood(Flood {
        region: RegionId(0),
        start: Duration::from_millis(500),
        duration: Duration::from_secs(3),
        overload_factor,
        max_latency,
    });
    let seed = scenario.workload.run.seed;
    let outcome = scenario.run().unwrap();
    assert!(
        outcome.failures.is_empty(),
        "seed {seed}, overload_factor {overload_factor}: {:?}",
        outcome.failures
    );
    assert!(outcome.coverage.get_count(FaultPath::RefusalVerified) > 0);
    outcome
}

#[test]
fn flood_delays_only_its_caller_and_ends_with_the_load() {
    for (seed, overload_factor) in [(0, 3), (1, 3), (2, 10), (3, 10)] {
        for (scenario, max_latency) in [
            (build_prompt_scenario(seed), MAX_LATENCY),
            (Scenario::new(seed), MAX_LATENCY + MAX_JOB_DURATION),
        ] {
            let outcome = run_flood(scenario, overload_factor, Some(max_latency));
            for path in [FaultPath::LeaderChanged, FaultPath::TickBackpressure] {
                assert_eq!(outcome.coverage.get_count(path), 0, "seed {seed}: {path:?}");
            }
        }
    }
}

#[test]
fn refused_commands_take_no_effect_across_a_failover() {
    for seed in 0..4 {
        let mut scenario = Scenario::new(seed);
        scenario.workload.faults.push(Fault {
            at_s: 1.5,
            target: None,
            kind: FaultKind::Partition {
                isolated_node_range: [0, 0],
                duration_s: 1.0,
            },
        });
        let outcome = run_flood(scenario, 10, None);
        assert!(outcome.coverage.get_count(FaultPath::LeaderChanged) > 0);
    }
}

fn build_spread_flood(seed: u64, overload_factor: u32) -> Scenario {
    let (mut scenario, duration) = (build_prompt_scenario(seed), Duration::from_secs(8));
    scenario.workload.run.duration_s = 12.0;
    SpreadFlood::limit_capacity(&mut scenario.options);
    let flood = SpreadFlood {
        duration,
        overload_factor,
    };
    (scenario.actions).push((Duration::from_millis(200), Action::FloodRegions(flood)));
    scenario
}

#[test]
fn nodes_without_spare_cpu_keep_their_ticks_and_recover() {
    for (seed, overload_factor) in [(0, 2), (1, 2), (2, 4)] {
        let outcome = build_spread_flood(seed, overload_factor).run().unwrap();
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {:?}",
            outcome.failures
        );
        assert!(outcome.coverage.get_count(FaultPath::RefusalVerified) > 0);
        assert_eq!(
            outcome.coverage.get_count(FaultPath::LeaderChanged),
            0,
            "seed {seed}"
        );
    }
}

#[test]
fn nodes_without_a_work_limit_lose_their_ticks() {
    let mut scenario = build_spread_flood(0, 2);
    scenario.options.admission.min_work_per_s = Duration::from_secs(10);
    let failures = scenario.run().unwrap().failures;
    assert!(
        failures
            .iter()
            .any(|failure| failure.contains("ticks per second")),
        "{failures:?}"
    );
}

/// Returns how often forwarding nodes have asked for a large request, and have sent it again.
fn send_large_requests(mut scenario: Scenario) -> [u64; 2] {
    let action = Action::SendLargeRequests(RegionId(0), Duration::from_secs(4));
    scenario.actions.push((Duration::ZERO, action));
    let outcome = scenario.run().unwrap();
    assert!(outcome.failures.is_empty(), "{:?}", outcome.failures);
    [
        FaultPath::LargeRequestQueried,
        FaultPath::LargeRequestResent,
    ]
    .map(|path| outcome.coverage.get_count(path))
}

#[test]
fn slow_leader_gets_no_second_copy_of_a_large_request() {
    for seed in 0..4 {
        let mut scenario = Scenario::new(seed);
        scenario.options.sync_latency = Duration::from_millis(150);
        let [query_count, resend_count] = send_large_requests(scenario);
        assert!(
            query_count > 0 && resend_count == 0,
            "seed {seed}: {query_count}, {resend_count}"
        );
    }
}

#[test]
fn lost_large_request_is_sent_again() {
    for seed in 0..4 {
        let mut scenario = Scenario::new(seed);
        scenario.workload.faults.push(Fault {
            at_s: 0.0,
            target: None,
            kind: FaultKind::NetworkDegradation(NetworkDegradation {
                loss_percent: 15.0,
                duplicate_percent: 10.0,
                duplicate_frame_count: 0,
                reorder_percent: 10.0,
                jitter_ms: 2.0,
                duration_s: 4.0,
            }),
        });
        let [_, resend_count] = send_large_requests(scenario);
        assert!(resend_count > 0, "seed {seed}");
    }
}
