//! A fixed sample of the random scenarios.

use rayon::prelude::*;
use zinc_flux_sim::{Coverage, Scenario};

const SEED_COUNT: usize = 1200;
/// Each fault path must be reached by one seed in this many.
const MAX_SEEDS_PER_PATH: usize = 200;

/// A sample of only `MAX_SEEDS_PER_PATH` seeds would not measure that frequency.
#[test]
fn sample_passes_and_reaches_every_fault_path() {
    let outcomes: Vec<_> = (0..SEED_COUNT)
        .into_par_iter()
        .map(|seed| std::panic::catch_unwind(|| Scenario::generate(seed as u64).run().unwrap()))
        .collect();
    let mut missing_paths = Vec::new();
    for (seed, outcome) in outcomes.into_iter().enumerate() {
        let outcome = outcome.unwrap_or_else(|_| panic!("seed {seed} panicked"));
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {}",
            outcome.failures.join("\n")
        );
        missing_paths.push(outcome.coverage.list_missing_paths());
    }
    for path in Coverage::default().list_missing_paths() {
        let seed_count = missing_paths
            .iter()
            .filter(|paths| !paths.contains(&path))
            .count();
        assert!(
            seed_count >= SEED_COUNT / MAX_SEEDS_PER_PATH,
            "only {seed_count} of {SEED_COUNT} seeds reach {path:?}"
        );
    }
}

/// Each once left a client waiting, for a closed account ID or for the cut of a removed region.
#[test]
fn clients_are_answered_after_rare_schedules() {
    let seeds = [
        307_644, 309_021, 338_366, 1_008_937, 1_018_115, 1_023_187, 1_023_624, 1_024_338,
        1_030_334, 1_037_629, 1_049_171, 1_056_806, 2_009_950,
    ];
    seeds.into_par_iter().for_each(|seed| {
        let failures = Scenario::generate(seed).run().unwrap().failures;
        assert!(failures.is_empty(), "seed {seed}: {failures:?}");
    });
}

#[test]
fn seed_replays_exactly() {
    let run_seeds = || [1, 2, 3, 4, 5, 6].map(|seed| Scenario::generate(seed).run().unwrap());
    let outcomes = run_seeds();
    assert_eq!(outcomes, run_seeds());
    assert_ne!(outcomes[0].trace_checksum, outcomes[1].trace_checksum);
}

#[test]
fn outcome_is_independent_of_the_thread_count() {
    let mut scenario = Scenario::new(1);
    scenario.workload.run.duration_s = 1.0;
    scenario.workload.deployment.node_count = 48;
    (
        scenario.workload.world.column_count,
        scenario.workload.world.row_count,
    ) = (8, 6);
    let [sequential, parallel] = [1, 4].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()
            .unwrap();
        pool.install(|| scenario.clone().run().unwrap())
    });
    assert!(sequential.failures.is_empty(), "{:?}", sequential.failures);
    assert_eq!(sequential, parallel);
}
