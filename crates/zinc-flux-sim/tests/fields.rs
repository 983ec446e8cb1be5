//! Random fault schedules on worlds whose writes would overdraw logged cells without a checkpoint.

use std::time::Duration;

use rayon::prelude::*;
use zinc_flux_ledger::CheckpointMode;
use zinc_flux_sim::{Action, CellCheckCounts, CellChecker, Scenario};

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
        (scenario.has_traders, scenario.has_profiles) = (false, false);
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
    let update_count: u64 = outcomes.iter().map(|(_, counts)| counts.update_count).sum();
    let writer_change_count: u64 = (outcomes.iter())
        .map(|(_, counts)| counts.writer_change_count)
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
    assert!(
        update_count > 5 * SEED_COUNT,
        "update_count is {update_count}"
    );
    assert!(
        writer_change_count > SEED_COUNT / 4,
        "writer_change_count is {writer_change_count}"
    );
    assert!(read_count > 5 * SEED_COUNT, "read_count is {read_count}");
    assert!(
        overdraft_count > SEED_COUNT,
        "overdraft_count is {overdraft_count}"
    );
    assert_eq!(repair_count, 0, "a new leader needed a repair");
}

/// Runs the scenario of each seed in covered mode or with rewindable sources, or both. Some change
/// the mode meanwhile.
fn run_modes(
    seeds: impl ParallelIterator<Item = u64>,
    checks_rewinds: bool,
) -> Vec<CellCheckCounts> {
    let run_seed = |seed: u64| {
        let mut scenario = generate_scenario(seed);
        let water = &mut scenario.workload.quantities[0];
        water.has_rewindable_sources = seed % 7 < 6;
        if seed % 5 < 3 {
            water.checkpoint_mode = CheckpointMode::Covered;
        }
        if seed % 11 < 3 {
            let modes = [CheckpointMode::Covered, CheckpointMode::Exact].repeat(3);
            for (index, mode) in (1..).zip(modes) {
                let action = Action::SetCheckpointMode(water.name.clone(), mode);
                (scenario.actions).push((index * Duration::from_millis(400), action));
            }
        }
        let checker = match checks_rewinds {
            true => CellChecker::with_rewind_check(),
            false => CellChecker::default(),
        };
        scenario.changes_topology &= !checks_rewinds;
        scenario.options.cell_checker = Some(checker.clone());
        let failures = scenario.run().unwrap().failures;
        assert!(failures.is_empty(), "seed {seed}: {failures:#?}");
        let counts = checker.get_counts();
        assert_eq!(
            counts.repair_count, 0,
            "seed {seed}: a new leader needed a repair"
        );
        counts
    };
    seeds.map(run_seed).collect()
}

#[test]
fn each_takeover_meets_the_guarantee_of_its_checkpoint_mode() {
    let counts = run_modes((0..80).into_par_iter().map(|index| 2 * index), true);
    let sums = counts
        .iter()
        .fold([0; 3], |[rewinds, covers, pools], counts| {
            [
                rewinds + counts.rewind_count,
                covers + counts.cover_count,
                pools + counts.pool_count,
            ]
        });
    assert!(
        sums.iter().all(|&sum| sum >= 8),
        "rewinds, covers and pools: {sums:?}"
    );
}

#[test]
fn covers_and_pools_stay_conserved_with_commands_and_topology_changes() {
    let counts = run_modes((0..60).into_par_iter().map(|index| 2 * index + 1), false);
    let pool_count: u64 = counts.iter().map(|counts| counts.pool_count).sum();
    assert!(pool_count >= 20, "pool_count is {pool_count}");
}
