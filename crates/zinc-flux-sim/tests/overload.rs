//! A region under more commands than it can execute.

use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_sim::{FaultPath, Flood, Outcome, Scenario};
use zinc_flux_workload::file::{Fault, FaultKind};

/// A frame, two slices and the commit.
const MAX_LATENCY: Duration = Duration::from_millis(60);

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
        let outcome = run_flood(Scenario::new(seed), overload_factor, Some(MAX_LATENCY));
        for path in [FaultPath::LeaderChanged, FaultPath::TickBackpressure] {
            assert_eq!(outcome.coverage.get_count(path), 0, "seed {seed}: {path:?}");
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
