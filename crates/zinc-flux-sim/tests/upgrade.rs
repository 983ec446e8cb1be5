//! Upgrades and rollbacks during the random scenarios. `ZINC_FLUX_SEEDS=FIRST..END` selects other seeds.

use rayon::prelude::*;
use zinc_flux_sim::{FaultPath, Scenario};
use zinc_flux_workload::file::{Fault, FaultKind, FaultTarget};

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

#[test]
fn finalization_is_refused_while_a_member_is_down() {
    for seed in 0..4 {
        let mut scenario = Scenario::new(seed);
        scenario.has_upgrade = true;
        scenario.workload.faults.push(Fault {
            at_s: 0.0,
            target: Some(FaultTarget::NodeIndex(4)),
            kind: FaultKind::ProcessKill {
                restart_after_s: scenario.workload.run.duration_s,
            },
        });
        let outcome = scenario.run().unwrap();
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {:?}",
            outcome.failures
        );
        assert!(
            outcome.coverage.get_count(FaultPath::FinalizationRefused) > 0,
            "seed {seed}"
        );
    }
}
