//! A fixed sample of the random scenarios.

use rayon::prelude::*;
use zinc_flux_sim::{Coverage, Scenario};

#[test]
fn sample_passes_and_reaches_every_fault_path() {
    let outcomes: Vec<_> = (0..200_u64)
        .into_par_iter()
        .map(|seed| std::panic::catch_unwind(|| Scenario::generate(seed).run().unwrap()))
        .collect();
    let mut coverage = Coverage::default();
    for (seed, outcome) in outcomes.into_iter().enumerate() {
        let outcome = outcome.unwrap_or_else(|_| panic!("seed {seed} panicked"));
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {}",
            outcome.failures.join("\n")
        );
        coverage.merge(&outcome.coverage);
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
