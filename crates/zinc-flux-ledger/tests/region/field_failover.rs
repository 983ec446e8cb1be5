//! A failover rewinds interior flow by whole ticks, and changes no cell in any other way.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::*;

use crate::harness::*;
use crate::overdrafts::{create_square_world, get_live_ore};

const AREA: usize = 4096;

/// Returns the values with which a successor of the leader of `region` would start.
fn read_successor_cells(region: &Region, quantity: QuantityId) -> Vec<u64> {
    let mut successor = Region::new(region.state.clone(), LedgerConfig::default());
    successor.run_and_roll_back_tick(|tick| tick.get_cells(quantity).to_vec())
}

#[test]
fn untouched_cells_and_a_deposit_keep_their_units() {
    type Write = fn(&mut OpenTick, u32) -> Result<(), WriteError>;
    let writes: [Write; 5] = [
        |tick, _| (tick.send(LINK, ORE, &[2000; 8], &mut [0; 8])).map(drop),
        |tick, cell| tick.apply_sinks(ORE, "drain", cell, &[2000]),
        |tick, cell| tick.apply_deferred_sinks(ORE, "drain", cell, &[2000]),
        |tick, cell| tick.apply_deferred_sources(ORE, "rain", cell, &[2000]),
        |tick, cell| {
            let command = build_command(1, &[mine_ore(cell, 2000)]);
            let reply = tick.execute_command(&command, UNIX_TIME_MS).unwrap();
            assert!(matches!(reply.outcome, CommandOutcome::Applied { .. }));
            Ok(())
        },
    ];
    for (index, write) in writes.into_iter().enumerate() {
        let mut ore = vec![0; AREA];
        ore[..1000].fill(2);
        ore[4000..4010].fill(500_000);
        let region = &mut create_square_world(ore.clone()).regions[0];
        (region.commit_command(&[create_ore(Location::Cell(4090), 700)])).unwrap();
        ore[4090] = 700;
        region.commit_tick(|tick| {
            let (to, amount) = (tick.get_border_cells(LINK)[0], 2);
            let fluxes = Vec::from_iter((0..1000).map(|from| Flux { from, to, amount }));
            tick.apply_fluxes(ORE, &fluxes).unwrap();
            write(tick, to).unwrap();
        });
        assert!(
            read_successor_cells(region, ORE)[3000..] == ore[3000..],
            "write {index}"
        );
    }
}

#[test]
fn full_conveyor_keeps_whole_items() {
    let mut ore = vec![0; AREA];
    ore[..1500].fill(1000);
    ore[4000] = 500_000;
    let region = &mut create_square_world(ore).regions[0];
    let fluxes = Vec::from_iter((0..1500).map(|from| Flux {
        from,
        to: from + 1,
        amount: 1000,
    }));
    (region.commit_tick(|tick| tick.apply_fluxes(ORE, &fluxes))).unwrap();
    region.commit_command(&[mine_ore(1500, 1000)]).unwrap();
    assert!(read_successor_cells(region, ORE) == get_live_ore(region));
}

#[test]
fn checkpoint_group_rewinds_to_one_tick() {
    let region = &mut create_square_world(Vec::new()).regions[0];
    region.commit_tick(|tick| {
        tick.apply_sources(WATER, "cart", 0, &[1]).unwrap();
        tick.apply_sources(HEAT, "fuel", 0, &[100]).unwrap();
    });
    for from in 0..10 {
        region.commit_tick(|tick| {
            let (to, amount) = (from + 1, u64::MAX);
            for quantity in [WATER, HEAT] {
                (tick.apply_limited_fluxes(quantity, &mut [Flux { from, to, amount }])).unwrap();
            }
            tick.apply_sinks(HEAT, "engine", to, &[1]).unwrap();
        });
        let find_cell = |quantity| {
            read_successor_cells(region, quantity)
                .iter()
                .position(|&value| value > 0)
        };
        assert_eq!(find_cell(WATER), find_cell(HEAT));
    }
}

#[test]
fn overloaded_region_rewinds_at_most_one_interval() {
    let mut world = World::create_pair();
    let lags = (1..=200).map(|tick_count| {
        world.advance_time(Duration::from_millis(100));
        let region = &mut world.regions[0];
        (region.commit_tick(|tick| tick.apply_deltas(ORE, 4, &[-1, 1]))).unwrap();
        INITIAL_BALANCE + tick_count - read_successor_cells(region, ORE)[5]
    });
    assert_eq!(lags.max(), Some(10));
}

/// Applies one random write among `cells`, which may be refused.
fn write_randomly(tick: &mut OpenTick, cells: &[u32], random: &mut Rng) {
    let [from, to] = [0; 2].map(|_| cells[random.usize(..cells.len())]);
    let amount = [random.u64(..50), tick.get_cell(ORE, from)][usize::from(random.u8(..4) == 0)];
    let amounts = vec![amount % 50; [1, 300][random.usize(..2)]];
    let _result = match random.u8(..16) {
        0..6 => tick.apply_fluxes(ORE, &[Flux { from, to, amount }]),
        // This many fluxes make the field keep a copy of its logged values.
        6 => {
            let fluxes = [(from, to), (to, from)].map(|(from, to)| Flux {
                from,
                to,
                amount: 1,
            });
            tick.apply_fluxes(ORE, &fluxes.repeat(600))
        }
        7..10 => tick.apply_sinks(ORE, "test", from, &amounts),
        10..12 => tick.apply_sources(ORE, "test", from, &amounts),
        12 => (tick.apply_deferred_sinks(ORE, "test", from, &amounts))
            .and_then(|()| tick.apply_deferred_sources(ORE, "test", to, &amounts)),
        _ => (tick.send(LINK, ORE, &[0; 8].map(|_| random.u64(..30)), &mut [0; 8])).map(drop),
    };
}

#[test]
fn no_record_needs_a_repair() {
    let mut rewind_count = 0;
    for seed in 0..120 {
        let random = &mut Rng::with_seed(seed);
        // The first two are border cells.
        let (cells, mut ore) = ([1920, 1984, 7, 400, 800], vec![100; AREA]);
        for cell in cells {
            let is_full = seed % 3 == 0 && random.bool();
            ore[cell as usize] = if is_full {
                !random.u64(..50)
            } else {
                random.u64(..100)
            };
        }
        let mut world = create_square_world(ore);
        for step in 0..80 {
            let (region, cell) = (&mut world.regions[0], random.choice(cells).unwrap());
            let run_physics = |tick: &mut OpenTick, random: &mut Rng| {
                (0..random.u8(..5)).for_each(|_| write_randomly(tick, &cells, random));
            };
            match random.u8(..8) {
                0 => region.run_and_roll_back_tick(|tick| run_physics(tick, random)),
                1 | 2 => {
                    let amount = random.u64(1..50);
                    let operations = [
                        mine_ore(cell, amount),
                        create_ore(Location::Cell(cell), amount),
                    ];
                    let command = build_command(step, &[random.choice(operations).unwrap()]);
                    (region.get_leader().execute_command(&command, UNIX_TIME_MS)).unwrap();
                }
                3 => {
                    (world.regions[1]
                        .commit_tick(|tick| tick.send(LINK, ORE, &[40; 8], &mut [0; 8])))
                    .unwrap();
                    world.advance_time(Duration::from_millis(17));
                    world.exchange_until_idle();
                }
                _ => {
                    let live = region.commit_tick(|tick| {
                        run_physics(tick, random);
                        tick.get_cells(ORE).to_vec()
                    });
                    rewind_count += usize::from(region.get_ore() != live);
                }
            }
            let column = world.regions[0].state.get_column(ORE).unwrap();
            assert!(column.is_current(), "seed {seed}, step {step}");
        }
    }
    assert!(rewind_count > 1000, "rewind_count is {rewind_count}");
}
