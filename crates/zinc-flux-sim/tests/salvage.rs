//! Salvages at random times of the random scenarios. `ZINC_FLUX_SEEDS=FIRST..END` selects other seeds.

use std::time::Duration;

use rayon::prelude::*;
use zinc_flux_sim::{FaultPath, Scenario};

#[test]
fn salvage_names_every_loss_and_its_abort_loses_nothing() {
    let seeds = std::env::var("ZINC_FLUX_SEEDS").unwrap_or("0..100".to_owned());
    let (first, end) = seeds
        .split_once("..")
        .expect("ZINC_FLUX_SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let run_seed = |seed| {
        let mut scenario = Scenario::generate(seed);
        let load_duration = Duration::from_secs_f64(scenario.workload.run.duration_s);
        scenario.salvage_start = Some(load_duration.mul_f64(fastrand::Rng::with_seed(seed).f64()));
        (seed, scenario.run().unwrap())
    };
    let outcomes: Vec<_> = seeds.into_par_iter().map(run_seed).collect();
    let failures =
        Vec::from_iter(outcomes.iter().filter_map(|(seed, outcome)| {
            Some(format!("seed {seed}: {}", outcome.failures.first()?))
        }));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for path in [FaultPath::SalvageComplete, FaultPath::SalvageAdjusted] {
        let count = outcomes
            .iter()
            .filter(|(_, outcome)| outcome.coverage.get_count(path) > 0)
            .count();
        println!("{path:?}: {count} seeds");
        assert!(
            count >= outcomes.len() / 20,
            "only {count} seeds reach {path:?}"
        );
    }
}
