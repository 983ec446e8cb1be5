//! A fixed sample of the random scenarios.

use rayon::prelude::*;
use zinc_flux_sim::{Coverage, Scenario};

/// Only about 0.6% of the seeds reach the rarest path, and any change of timing selects others.
/// The sample therefore grows by blocks until it has reached every path. Every seed must pass.
#[test]
fn sample_passes_and_reaches_every_fault_path() {
    const BLOCK_SEED_COUNT: usize = 200;
    const MAX_SEED_COUNT: usize = 1200;
    let mut coverage = Coverage::default();
    for first_seed in (0..MAX_SEED_COUNT).step_by(BLOCK_SEED_COUNT) {
        let outcomes: Vec<_> = (first_seed..first_seed + BLOCK_SEED_COUNT)
            .into_par_iter()
            .map(|seed| std::panic::catch_unwind(|| Scenario::generate(seed as u64).run().unwrap()))
            .collect();
        for (seed, outcome) in (first_seed..).zip(outcomes) {
            let outcome = outcome.unwrap_or_else(|_| panic!("seed {seed} panicked"));
            assert!(
                outcome.failures.is_empty(),
                "seed {seed}: {}",
                outcome.failures.join("\n")
            );
            coverage.merge(&outcome.coverage);
        }
        if coverage.list_missing_paths().is_empty() {
            break;
        }
    }
    assert_eq!(coverage.list_missing_paths(), []);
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
