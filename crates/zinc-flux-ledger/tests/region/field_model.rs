//! Random writes against a plain array, through every form of a column and of its pending changes.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::*;

use crate::harness::*;
use crate::overdrafts::{
    commit_format_2_tick, create_square_world, create_world_with_config, get_live_ore,
};

const AREA: usize = 4096;

fn draw_amount(random: &mut Rng, maximum: u64) -> u64 {
    match random.u8(..3) {
        0 => maximum,
        _ => random.u64(..=maximum),
    }
}

/// Applies one random write to `tick` and, unless it is refused, to `model`.
fn write_randomly(tick: &mut OpenTick, model: &mut [u64], random: &mut Rng, max_count: usize) {
    let (previous, border) = (model.to_vec(), tick.get_border_cells(LINK).to_vec());
    let occupied = Vec::from_iter((0..AREA).filter(|&cell| model[cell] != 0));
    let is_invalid = random.u8(..10) == 0;
    let mut fluxes = Vec::new();
    for _ in 0..random.usize(1..=max_count) {
        let from = random.choice(&occupied).copied().unwrap_or(0);
        let to = match random.u8(..4) {
            0 => border[random.usize(..border.len())] as usize,
            _ => random.usize(..AREA),
        };
        let amount = draw_amount(random, model[from].min(!model[to]).min(1 << 50));
        model[from] -= amount;
        model[to] += amount;
        fluxes.push(Flux {
            from: from as u32,
            to: to as u32,
            amount,
        });
    }
    let mut deltas = Vec::from_iter(
        model
            .iter()
            .zip(&previous)
            .map(|(a, b)| a.wrapping_sub(*b) as i64),
    );
    let [gains, losses] =
        [1, -1].map(|sign| Vec::from_iter(deltas.iter().map(|d| (sign * d).max(0) as u64)));
    let result = match random.u8(..6) {
        0 | 1 => {
            fluxes.extend(is_invalid.then_some(Flux {
                from: 0,
                to: u32::MAX,
                amount: 0,
            }));
            tick.apply_fluxes(ORE, &fluxes)
        }
        2 => {
            deltas[AREA - 1] += i64::from(is_invalid);
            tick.apply_deltas(ORE, 0, &deltas)
        }
        3 | 4 => {
            let [write_sinks, write_sources] = [
                [OpenTick::apply_sinks, OpenTick::apply_deferred_sinks],
                [OpenTick::apply_sources, OpenTick::apply_deferred_sources],
            ]
            .map(|writes| writes[random.usize(..2)]);
            write_sinks(tick, ORE, "test", 0, &losses).unwrap();
            let mut excess = losses;
            let cell = (0..AREA).rfind(|&cell| previous[cell] < u64::MAX).unwrap();
            excess[cell] = u64::MAX;
            assert!(write_sinks(tick, ORE, "test", 0, &excess).is_err());
            return write_sources(tick, ORE, "test", 0, &gains).unwrap();
        }
        _ => {
            model.copy_from_slice(&previous);
            let amounts = Vec::from_iter(border.iter().map(|_| random.u64(..) >> random.u32(..64)));
            let mut accepted_amounts = vec![0; amounts.len()];
            tick.send(LINK, ORE, &amounts, &mut accepted_amounts)
                .unwrap();
            return (border.iter().zip(accepted_amounts))
                .for_each(|(&cell, amount)| model[cell as usize] -= amount);
        }
    };
    assert_eq!(result.is_err(), is_invalid, "{result:?}");
    if is_invalid {
        model.copy_from_slice(&previous);
    }
}

fn list_model_values(model: &[u64]) -> Vec<(u32, u64)> {
    (0..)
        .zip(model.iter().copied())
        .filter(|&(_, value)| value != 0)
        .collect()
}

fn read_sparse_ore(tick: &OpenTick) -> Vec<u64> {
    (0..AREA as u32)
        .map(|cell| tick.get_cell(ORE, cell))
        .collect()
}

/// Returns a column whose density and magnitude depend on `seed`.
fn draw_column(seed: u64, random: &mut Rng) -> Vec<u64> {
    let (mut ore, shift) = (vec![0; AREA], [0, 20, 50][seed as usize % 3]);
    for _ in 0..[5, 100, 3000][seed as usize / 3 % 3] {
        ore[random.usize(..AREA)] = draw_amount(random, u64::MAX) >> shift;
    }
    ore
}

/// Returns the number of commands that debited more than the logged value of their cell.
fn run_schedule(seed: u64) -> usize {
    let random = &mut Rng::with_seed(seed);
    let ore = draw_column(seed, random);
    let config = LedgerConfig {
        field_checkpoint_interval: Duration::from_millis(200),
        ..LedgerConfig::default()
    };
    let (mut world, mut max_count, mut overdraft_count) =
        (create_world_with_config(ore, config), 3, 0);
    for _ in 0..150 {
        if random.u8(..15) == 0 {
            max_count = [3, 60, 1500][random.usize(..3)];
        }
        world.advance_time(Duration::from_millis(17));
        let amounts = [0; 8].map(|_| random.u64(..100) * u64::from(random.bool()));
        world.regions[1]
            .commit_tick(|tick| tick.send(LINK, ORE, &amounts, &mut [0; 8]))
            .unwrap();
        world.exchange_until_idle();
        let region = &mut world.regions[0];
        let run_physics = |tick: &mut OpenTick, random: &mut Rng| {
            let initial_ore = read_sparse_ore(tick);
            let mut model = initial_ore.clone();
            for _ in 0..random.usize(..4) {
                write_randomly(tick, &mut model, random, max_count);
                assert_eq!(tick.list_nonzero_cells(ORE), list_model_values(&model));
                if random.u8(..40) == 0 {
                    assert_eq!(tick.get_cells(ORE), model);
                }
            }
            [initial_ore, model]
        };
        let [expected, _] = region.run_and_roll_back_tick(|tick| run_physics(tick, random));
        let [initial_ore, mut model] = region.commit_tick(|tick| run_physics(tick, random));
        assert_eq!(
            initial_ore, expected,
            "seed {seed}: the rollback left a change"
        );
        if let Some((cell, balance)) = random.choice(list_model_values(&model)) {
            let amount = balance.min(1 << 40);
            overdraft_count += usize::from(region.get_ore()[cell as usize] < amount);
            region.commit_command(&[mine_ore(cell, amount)]).unwrap();
            model[cell as usize] -= amount;
        }
        let total = model.iter().map(|&value| u128::from(value)).sum::<u128>();
        assert_eq!(
            region.state.build_cut_report().cell_totals[0],
            total,
            "seed {seed}"
        );
        match random.u8(..20) {
            0 | 1 => {
                region.get_leader().checkpoint_fields();
                region.commit_all();
                assert_eq!(region.get_ore(), model, "seed {seed}");
            }
            choice @ (2 | 3) => {
                assert!(
                    region.state.get_column(ORE).unwrap().is_current(),
                    "seed {seed}: a new leader needs a repair"
                );
                if choice == 2 {
                    region.fail_over()
                } else {
                    region.elect_replica()
                }
                region.commit_all();
                let ore = region.get_ore();
                assert_eq!(
                    region.run_and_roll_back_tick(|tick| read_sparse_ore(tick)),
                    ore
                );
                assert_eq!(
                    ore.into_iter().map(u128::from).sum::<u128>(),
                    total,
                    "seed {seed}"
                );
            }
            _ => {}
        }
    }
    world.assert_balanced();
    overdraft_count
}

#[test]
fn fields_match_a_plain_array() {
    let overdraft_count: usize = (0..9).map(run_schedule).sum();
    assert!(overdraft_count > 20, "overdraft_count is {overdraft_count}");
}

#[test]
fn repair_of_format_2_keeps_the_total_of_any_column() {
    let mut repair_count = 0;
    for seed in 0..9 {
        let random = &mut Rng::with_seed(seed);
        let mut world = create_square_world(draw_column(seed, random));
        for _ in 0..8 {
            let region = &mut world.regions[0];
            let max_count = [3, 60][random.usize(..2)];
            let total = commit_format_2_tick(region, |tick| {
                let mut model = read_sparse_ore(tick);
                (0..3).for_each(|_| write_randomly(tick, &mut model, random, max_count));
                model.into_iter().map(u128::from).sum::<u128>()
            });
            repair_count += usize::from(!region.state.get_column(ORE).unwrap().is_current());
            if random.bool() {
                region.fail_over()
            } else {
                region.elect_replica()
            }
            region.commit_all();
            let ore = region.get_ore();
            let live_ore = region.run_and_roll_back_tick(|tick| read_sparse_ore(tick));
            assert_eq!(live_ore, ore, "seed {seed}");
            let repaired_total: u128 = ore.into_iter().map(u128::from).sum();
            assert_eq!(repaired_total, total, "seed {seed}");
        }
        world.assert_balanced();
    }
    assert!(repair_count > 20, "repair_count is {repair_count}");
}

#[test]
fn region_stores_only_the_cells_that_hold_units() {
    let mut world = create_square_world(Vec::new());
    let region = &mut world.regions[0];
    assert_eq!(region.state.count_stored_values(), 0);
    for (amounts, is_source, expected_count) in [(3, true, 3), (4000, true, AREA), (4000, false, 3)]
    {
        let write = if is_source {
            OpenTick::apply_deferred_sources
        } else {
            OpenTick::apply_deferred_sinks
        };
        region
            .run_tick(|tick| write(tick, ORE, "test", 0, &vec![1; amounts]))
            .unwrap();
        region.get_leader().checkpoint_fields();
        region.commit_all();
        assert_eq!(region.state.count_stored_values(), expected_count);
    }
    assert_eq!(get_live_ore(region)[..4], [1, 1, 1, 0]);
}

#[test]
fn live_column_is_dense_only_while_physics_reads_it_whole() {
    let mut ore = vec![0; AREA];
    ore[7] = 5;
    let region = &mut create_world_with_config(ore, LedgerConfig::default()).regions[0];
    for (is_read, is_dense_expected) in [(false, false), (true, true), (false, false)] {
        for _ in 0..130 {
            region.commit_tick(|tick| assert!(!is_read || tick.get_cells(ORE)[7] == 5));
        }
        region.commit_tick(|tick| {
            assert_eq!(tick.find_dense_cells(ORE).is_some(), is_dense_expected);
            assert_eq!(tick.get_cells(WATER), [0; AREA]);
            assert_eq!(tick.find_dense_cells(WATER), None);
        });
    }
}

#[test]
fn square_region_takes_the_most_quantities_if_they_are_sparse() {
    let quantities =
        (0..limits::MAX_QUANTITY_COUNT).map(|id| QuantityDefinition::new(format!("q{id}")));
    let grid = world::GridLayout {
        topology: world::Topology::SquareTorus,
        column_count: 2,
        row_count: 2,
        cells: world::CellLayout::Rectangle {
            width: 256,
            height: 256,
        },
    };
    let tick_rate = TickRate::from_hz(60.0).unwrap();
    let world =
        world::WorldDefinition::generate("wide", quantities.collect(), &grid, tick_rate).unwrap();
    let definition = world.iter_region_definitions().next().unwrap();
    let state = RegionState::new(&definition, RegionContents::default()).unwrap();
    let mut region = Region::new(state, LedgerConfig::default());
    region.run_tick(|tick| {
        for id in 0..1024 {
            tick.apply_sources(QuantityId(id), "vein", id.into(), &[9; 10])
                .unwrap();
            let flux = Flux {
                from: id.into(),
                to: 65_535,
                amount: 9,
            };
            tick.apply_fluxes(QuantityId(id), &[flux]).unwrap();
        }
    });
    region.get_leader().checkpoint_fields();
    region.commit_all();
    assert_eq!(region.state.count_stored_values(), 1024 * 10);
    assert!(region.state.encode_snapshot().len() < 200_000);
    region.fail_over();
    assert_eq!(region.state.get_cells(QuantityId(1023)).unwrap()[65_535], 9);
}
