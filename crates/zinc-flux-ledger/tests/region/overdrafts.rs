//! The overdrawn cells and deferred units of format 2, and their repair by a new leader.

use std::time::Duration;

use zinc_flux_ledger::*;

use crate::harness::*;

const SIDE: usize = 64;
const AREA: usize = SIDE * SIDE;
/// The rows whose end cells lie on the border: first the left ends, then the right ends.
const ROWS: std::ops::Range<usize> = 30..34;
const PAIR_COUNT: usize = 8;
const INLET: usize = ROWS.start * SIDE;
const OUTLET: usize = INLET + SIDE - 1;

/// Returns two square regions that checkpoint only on request. Region 0 starts with `ore`.
pub fn create_square_world(ore: Vec<u64>) -> World {
    let config = LedgerConfig {
        field_checkpoint_interval: Duration::from_hours(1000),
        ..LedgerConfig::default()
    };
    create_world_with_config(ore, config)
}

pub fn create_world_with_config(ore: Vec<u64>, config: LedgerConfig) -> World {
    let cells = [0, SIDE - 1].map(|x| ROWS.map(move |y| (y * SIDE + x) as u32));
    let cells = Vec::from_iter(cells.into_iter().flatten());
    let regions = [ore, vec![1 << 40; AREA]]
        .into_iter()
        .enumerate()
        .map(|(id, ore)| {
            let mut definition = define_region(id, 2);
            definition.cell_count = AREA as u32;
            let link = &mut definition.links[0];
            (link.local_cells, link.peer_cells) = (cells.clone(), cells.clone());
            link.bounds.fill(limits::MAX_ESCROW_BOUND);
            let contents = RegionContents {
                columns: vec![ore],
                ..RegionContents::default()
            };
            Region::new(RegionState::new(&definition, contents).unwrap(), config)
        });
    let mut world = World::create_pair();
    world.regions = regions.collect();
    world.exchange_until_idle();
    world
}

pub fn get_live_ore(region: &mut Region) -> Vec<u64> {
    region.run_and_roll_back_tick(|tick| tick.get_cells(ORE).to_vec())
}

fn send_from_ends(tick: &mut OpenTick, left_amount: u64, right_amount: u64) -> u64 {
    let amounts = [[left_amount; 4], [right_amount; 4]].concat();
    let summary = tick.send(LINK, ORE, &amounts, &mut [0; PAIR_COUNT]);
    summary.unwrap().accepted_total
}

fn is_current(region: &Region) -> bool {
    region.state.get_column(ORE).unwrap().is_current()
}

/// Fails over, and returns the values that the new leader has logged.
fn repair_ore(world: &mut World) -> Vec<u64> {
    let region = &mut world.regions[0];
    region.fail_over();
    region.commit_all();
    assert!(is_current(region));
    let ore = region.get_ore();
    world.assert_balanced();
    ore
}

/// Commits a tick without the checkpoint that ends its record, as format 2 permits.
pub fn commit_format_2_tick<T>(region: &mut Region, physics: impl FnOnce(&mut OpenTick) -> T) -> T {
    let result = region.run_tick(physics);
    let count_checkpoints =
        |state: &RegionState| state.get_column(ORE).unwrap().get_checkpoint_count();
    let record = &mut region.uncommitted_records[0];
    let lacks_checkpoint = |&length: &usize| {
        let mut state = region.state.clone();
        state.apply_record(0, &record[..length]).is_ok()
            && count_checkpoints(&state) == count_checkpoints(&region.state)
    };
    record.truncate((1..=record.len()).rfind(lacks_checkpoint).unwrap());
    region.commit_all();
    result
}

fn build_outlet_fluxes() -> Vec<Flux> {
    let (to, amount) = (OUTLET as u32, 2);
    (0..1000).map(|from| Flux { from, to, amount }).collect()
}

/// Returns a world whose outlet has sent 2,000 units that reached it, unlogged, from 2,000 cells.
fn overdraw_outlet() -> World {
    let mut ore = vec![10; AREA];
    ROWS.for_each(|y| ore[y * SIDE + SIDE - 1] = 0);
    let mut world = create_square_world(ore);
    let fluxes = build_outlet_fluxes();
    commit_format_2_tick(&mut world.regions[0], |tick| {
        tick.apply_fluxes(ORE, &fluxes).unwrap();
        assert_eq!(send_from_ends(tick, 0, u64::MAX), 2000);
    });
    world
}

#[test]
fn overdrawn_field_shows_its_previous_checkpoint() {
    let mut world = overdraw_outlet();
    let region = &world.regions[0];
    assert!(!is_current(region));
    assert_eq!([region.get_ore()[0], region.get_ore()[OUTLET]], [10, 0]);
    world.assert_balanced();
    assert!(!is_current(&world.regions[0]), "an audit needs only totals");
}

#[test]
fn interior_flow_without_an_overdraft_logs_no_cell() {
    let region = &mut create_square_world(vec![10; AREA]).regions[0];
    region.run_tick(|tick| {
        tick.apply_fluxes(ORE, &build_outlet_fluxes()).unwrap();
        assert_eq!(send_from_ends(tick, 0, 10), 40);
    });
    assert!(region.uncommitted_records[0].len() < 40);
}

#[test]
fn backup_cut_and_cell_read_show_the_live_values() {
    let defer_flow = || {
        let mut world = create_square_world(vec![10; AREA]);
        (world.regions[0].commit_tick(|tick| tick.apply_fluxes(ORE, &build_outlet_fluxes())))
            .unwrap();
        assert_eq!(world.regions[0].get_ore(), [10; AREA]);
        world
    };
    let mut world = defer_flow();
    let (marker, region) = (world.create_marker(true), &mut world.regions[0]);
    let expected = get_live_ore(region);
    region.get_leader().append_marker(marker);
    region
        .commit_tick(|tick| tick.apply_deferred_sinks(ORE, "decay", 0, &[1]))
        .unwrap();
    let snapshot = region
        .state
        .get_cut(1)
        .unwrap()
        .snapshot
        .as_ref()
        .unwrap()
        .encode_with_blobs()
        .unwrap()
        .data
        .clone();
    let state = RegionState::decode_snapshot(&snapshot).unwrap();
    assert_eq!(state.get_cut_contents().cells[0], expected);

    let region = &mut defer_flow().regions[0];
    assert_eq!(
        region.get_leader().checkpoint_and_read(ORE, 999..1001),
        [8, 10]
    );
    region.commit_all();
    assert_eq!(region.get_ore(), expected);
}

#[test]
fn repair_is_logged_and_spares_placed_units() {
    let mut world = overdraw_outlet();
    let chest = AREA as u32 - 1;
    let region = &mut world.regions[0];
    region
        .commit_command(&[create_ore(Location::Cell(chest), 1_000_000)])
        .unwrap();
    region
        .commit_tick(|tick| tick.apply_sources(ORE, "meteor", chest - 1, &[500_000]))
        .unwrap();
    let ore = repair_ore(&mut world);
    assert!(ore[AREA - 1] >= 1_000_009 && ore[AREA - 2] >= 500_009);
    assert_eq!(ore[OUTLET], 0);
    assert!(ore[..INLET].iter().all(|value| (9..=10).contains(value)));
    assert_eq!(repair_ore(&mut world), ore);
}

#[test]
fn repair_takes_placed_units_when_nothing_else_is_left() {
    let mut world = create_square_world(vec![0; AREA]);
    let fluxes = build_outlet_fluxes();
    commit_format_2_tick(&mut world.regions[0], |tick| {
        tick.apply_sources(ORE, "meteor", 0, &[3; 1000]).unwrap();
        tick.apply_fluxes(ORE, &fluxes).unwrap();
        send_from_ends(tick, 0, u64::MAX);
    });
    assert!(!is_current(&world.regions[0]));
    assert_eq!(repair_ore(&mut world)[..1000], [1; 1000]);
}

#[test]
fn repair_debits_a_new_inflow_before_any_other_cell() {
    let mut ore = vec![0; AREA];
    ore[..100].fill(5000);
    let mut world = create_square_world(ore);
    world.regions[1].commit_tick(|tick| send_from_ends(tick, 3000, 0));
    world.exchange_until_idle();
    let mut deltas = vec![0; AREA];
    deltas[AREA - 1000..].fill(1);
    (deltas[INLET], deltas[OUTLET]) = (-3000, 2000);
    commit_format_2_tick(&mut world.regions[0], |tick| {
        tick.apply_deltas(ORE, 0, &deltas).unwrap();
        send_from_ends(tick, 0, u64::MAX);
    });
    let ore = repair_ore(&mut world);
    assert_eq!((&ore[..100], ore[INLET]), (&[5000; 100][..], 2500));
}

#[test]
fn conveyor_is_checkpointed_exactly_when_it_overdraws() {
    let mut world = create_square_world(vec![0; AREA]);
    let region = &mut world.regions[0];
    let items = [1, 0, 0, 2].repeat(SIDE / 4);
    region
        .commit_tick(|tick| tick.apply_sources(ORE, "mine", INLET as u32, &items))
        .unwrap();
    for tick_index in 0..20 {
        let sent_units = region.commit_tick(|tick| {
            let mut deltas = vec![0; AREA];
            for (cell, amount) in tick.list_nonzero_cells(ORE) {
                if cell as usize != OUTLET {
                    deltas[cell as usize] -= amount as i64;
                    deltas[cell as usize + 1] += amount as i64;
                }
            }
            tick.apply_deltas(ORE, 0, &deltas).unwrap();
            send_from_ends(tick, 0, u64::MAX)
        });
        assert!(is_current(region));
        // The first item was logged in the outlet.
        if sent_units > 0 && tick_index > 0 {
            assert_eq!(get_live_ore(region), region.get_ore());
        }
    }
}

#[test]
fn repair_places_the_total_of_deferred_sources() {
    let mut world = create_square_world(vec![100; AREA]);
    let region = &mut world.regions[0];
    let shine = |tick: &mut OpenTick| {
        tick.apply_deferred_sources(ORE, "sun", 0, &[7; AREA / 2])
            .unwrap();
        tick.apply_deferred_sinks(ORE, "radiation", 0, &[2; AREA / 2])
            .unwrap();
    };
    region.commit_tick(shine);
    commit_format_2_tick(region, shine);
    let expected = get_live_ore(region);
    assert!(!is_current(region));
    // The previous checkpoint shows where the sun shines.
    region.elect_replica();
    region.commit_all();
    assert_eq!(region.get_ore(), expected);
    let totals = &world.run_audit().quantities[0];
    assert_eq!(
        (totals.source_total, totals.sink_total),
        (7 * AREA as u128, 2 * AREA as u128)
    );
}

#[test]
fn repair_fills_an_empty_column_and_overflows_no_cell() {
    for full_count in [0, AREA / 2] {
        let mut ore = vec![0; AREA];
        ore[..full_count].fill(u64::MAX);
        let mut world = create_square_world(ore);
        let first_cell = AREA as u32 - 1000;
        commit_format_2_tick(&mut world.regions[0], |tick| {
            tick.apply_deferred_sources(ORE, "rain", first_cell, &[4096; 1000])
        })
        .unwrap();
        let share = 4096 * 1000 / (AREA - full_count) as u64;
        assert_eq!(
            repair_ore(&mut world)[full_count..],
            vec![share; AREA - full_count]
        );
    }
}

#[test]
fn repair_lowers_a_logged_cell_that_overflows() {
    let mut ore = vec![0; AREA];
    ore[INLET] = u64::MAX;
    let mut world = create_square_world(ore);
    let flux = Flux {
        from: INLET as u32,
        to: 0,
        amount: 500,
    };
    world.regions[0]
        .commit_tick(|tick| tick.apply_fluxes(ORE, &[flux]))
        .unwrap();
    world.regions[1].commit_tick(|tick| send_from_ends(tick, 200, 0));
    world.exchange_until_idle();
    commit_format_2_tick(&mut world.regions[0], |_| ());
    assert!(!is_current(&world.regions[0]));
    assert_eq!(repair_ore(&mut world)[INLET], u64::MAX);
}

/// A field with a static pond. `run_physics` returns the units that left the region in its tick.
struct Scene {
    ore: Vec<u64>,
    get_inflow: fn(usize) -> u64,
    run_physics: fn(&mut OpenTick) -> u64,
}

fn fill_rectangle(ore: &mut [u64], [x, y, width, height]: [usize; 4], value: u64) {
    (y..y + height).for_each(|y| ore[y * SIDE + x..][..width].fill(value));
}

/// Each tick moves half of each cell of the river downstream.
fn run_river(tick: &mut OpenTick) -> u64 {
    let ore = tick.get_cells(ORE).to_vec();
    let cells = ROWS.flat_map(|y| y * SIDE..y * SIDE + SIDE - 1);
    let fluxes = cells.map(|cell| Flux {
        from: cell as u32,
        to: cell as u32 + 1,
        amount: ore[cell] / 2,
    });
    tick.apply_fluxes(ORE, &Vec::from_iter(fluxes)).unwrap();
    send_from_ends(tick, 0, u64::MAX)
}

/// Diffusion in the right half, whose outlet cells send all that they hold.
fn run_lake(tick: &mut OpenTick) -> u64 {
    let (ore, mut deltas) = (tick.get_cells(ORE), vec![0; AREA]);
    for (x, y) in (16..48).flat_map(|y| (32..SIDE).map(move |x| (x, y))) {
        let cell = y * SIDE + x;
        for (neighbor, exists) in [(cell + 1, x + 1 < SIDE), (cell + SIDE, y + 1 < 48)] {
            let amount = i64::from(exists) * (ore[cell] as i64 - ore[neighbor] as i64) / 5;
            deltas[cell] -= amount;
            deltas[neighbor] += amount;
        }
    }
    tick.apply_deltas(ORE, 0, &deltas).unwrap();
    send_from_ends(tick, 0, u64::MAX)
}

/// Returns the mean units that a failover 59 ticks after a checkpoint misplaces, and that it takes
/// from the pond, both in ticks of outflow.
fn measure_failover(scene: &Scene) -> [f64; 2] {
    let (mut world, mut sums) = (create_square_world(scene.ore.clone()), [0.0; 2]);
    let mut outflow = 0;
    for tick_number in 1..1200 {
        if tick_number % 60 == 0 {
            world.regions[0].get_leader().checkpoint_fields();
            outflow = 0;
        }
        world.regions[1]
            .commit_tick(|tick| send_from_ends(tick, (scene.get_inflow)(tick_number), 0));
        world.exchange_until_idle();
        outflow += world.regions[0].commit_tick(scene.run_physics);
        if tick_number > 600 && tick_number % 60 == 58 {
            let live = get_live_ore(&mut world.regions[0]);
            let mut successor =
                Region::new(world.regions[0].state.clone(), LedgerConfig::default());
            let repaired = get_live_ore(&mut successor);
            assert_eq!(repaired.iter().sum::<u64>(), live.iter().sum::<u64>());
            let sum_errors = |cell_count| -> u64 {
                (0..cell_count)
                    .map(|cell| repaired[cell].abs_diff(live[cell]))
                    .sum()
            };
            for (sum, units) in sums
                .iter_mut()
                .zip([sum_errors(AREA) / 2, sum_errors(16 * SIDE)])
            {
                *sum += units as f64 / (outflow as f64 / 59.0) / 10.0;
            }
        }
    }
    sums
}

#[test]
fn failover_misplaces_less_than_the_outflow_of_one_interval() {
    let mut pond = vec![0; AREA];
    fill_rectangle(&mut pond, [2, 2, 10, 10], 500_000);
    let mut lake = pond.clone();
    fill_rectangle(&mut lake, [32, 16, 32, 32], 100_000);
    let vary_inflow = |tick| (1000.0 + 500.0 * (tick as f64 / 95.5).sin()) as u64;
    for (name, scene, max_tick_count) in [
        (
            "steady river",
            Scene {
                ore: pond.clone(),
                get_inflow: |_| 1000,
                run_physics: run_river,
            },
            1.0,
        ),
        (
            "varying river",
            Scene {
                ore: pond,
                get_inflow: vary_inflow,
                run_physics: run_river,
            },
            30.0,
        ),
        (
            "draining lake",
            Scene {
                ore: lake,
                get_inflow: |_| 0,
                run_physics: run_lake,
            },
            2.0,
        ),
    ] {
        let [misplaced, from_pond] = measure_failover(&scene);
        println!("{name}: {misplaced:.1} ticks of outflow misplaced, {from_pond:.1} from the pond");
        assert!(misplaced < max_tick_count && from_pond == 0.0, "{name}");
    }
}
