//! Random fault schedules on worlds whose writes would overdraw logged cells without a checkpoint.

use rayon::prelude::*;
use zinc_flux_sim::{Action, CellChecker, Scenario};

const SEED_COUNT: u64 = 120;

/// Returns a scenario in which many cells change between two checkpoints.
fn generate_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::generate(seed);
    let workload = &mut scenario.workload;
    workload.world.cells_per_region = 128;
    workload.world.cells_per_border = 4;
    workload.world.interior_change_fraction = [0.1, 0.5, 1.0][seed as usize % 3];
    let water = &mut workload.quantities[0];
    (water.initial_cell_range, water.transfer_amount_range) = ([0, 1000], [1, 1000]);
    water.source_fraction = [0.0, 0.5][seed as usize / 2 % 2];
    if seed.is_multiple_of(2) {
        // Without commands and parcels, only ticks change a field's total.
        workload.players = None;
        (scenario.actions).retain(|(_, action)| !matches!(action, Action::ContestAccounts));
        scenario.has_traders = false;
    }
    scenario
}

#[test]
fn no_cut_read_or_new_leader_shows_an_overdrawn_cell() {
    let run_seed = |seed| {
        let (mut scenario, checker) = (generate_scenario(seed), CellChecker::default());
        scenario.options.cell_checker = Some(checker.clone());
        (scenario.run().unwrap().failures, checker.get_counts())
    };
    let outcomes: Vec<_> = (0..SEED_COUNT).into_par_iter().map(run_seed).collect();
    let (mut messages, mut read_count, mut repair_count) = (Vec::new(), 0, 0);
    // In these seeds, no source, command or parcel can cover a send.
    let overdraft_count: u64 = (outcomes.iter().step_by(4))
        .map(|(_, counts)| counts.overdraft_count)
        .sum();
    for (seed, (failures, counts)) in outcomes.into_iter().enumerate() {
        messages.extend(
            failures
                .iter()
                .map(|failure| format!("seed {seed}: {failure}")),
        );
        read_count += counts.read_count;
        repair_count += counts.repair_count;
    }
    assert!(messages.is_empty(), "{}", messages.join("\n"));
    assert!(read_count > 5 * SEED_COUNT, "read_count is {read_count}");
    assert!(
        overdraft_count > SEED_COUNT,
        "overdraft_count is {overdraft_count}"
    );
    assert_eq!(repair_count, 0, "a new leader needed a repair");
}
