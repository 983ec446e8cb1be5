//! Upgrades and rollbacks during the random scenarios. `ZINC_FLUX_SEEDS=FIRST..END` selects other seeds.

use rayon::prelude::*;
use zinc_flux_sim::Scenario;

#[test]
fn earlier_release_runs_until_a_finalization_and_never_after_it() {
    let seeds = std::env::var("ZINC_FLUX_SEEDS").unwrap_or("0..100".to_owned());
    let (first, end) = seeds
        .split_once("..")
        .expect("ZINC_FLUX_SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let find_failure = |seed| {
        let scenario = Scenario {
            has_upgrade: true,
            ..Scenario::generate(seed)
        };
        Some(format!(
            "seed {seed}: {}",
            scenario.run().unwrap().failures.first()?
        ))
    };
    let failures: Vec<_> = seeds.into_par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
