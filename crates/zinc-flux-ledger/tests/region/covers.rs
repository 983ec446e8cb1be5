//! What a failover does to quantities in covered mode, and to rewindable sources and sinks.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::*;

use crate::harness::*;
use crate::overdrafts::{create_square_world, get_live_ore};

const AREA: usize = 4096;
/// The first of the four border cells on each side.
const INLET: u32 = 1920;
const OUTLET: u32 = 1983;

fn set_mode(region: &mut Region, quantity: QuantityId, mode: CheckpointMode, revision: u64) {
    let mut registry = region.state.list_registry();
    registry[usize::from(quantity.0)].0.checkpoint_mode = mode;
    (region.get_leader().update_registry(&registry, revision)).unwrap();
    region.commit_all();
}

/// Returns a world whose region 0 has `ore` in covered mode, and has checkpointed it.
fn create_covered_world(ore: Vec<u64>) -> World {
    let mut world = create_square_world(ore);
    let region = &mut world.regions[0];
    set_mode(region, ORE, CheckpointMode::Covered, 1);
    region.commit_tick(|tick| {
        (tick.apply_deferred_sources(ORE, "test", 1, &[1])).unwrap();
    });
    (region.commit_tick(|tick| tick.apply_deferred_sinks(ORE, "test", 1, &[1]))).unwrap();
    world
}

fn send_inflow(world: &mut World, amounts: [u64; 8]) {
    (world.regions[1].commit_tick(|tick| tick.send(LINK, ORE, &amounts, &mut [0; 8]))).unwrap();
    world.advance_time(Duration::from_millis(17));
    world.exchange_until_idle();
}

/// Moves `amount` from the cell `from` to the outlet, and sends it.
fn send_from_cell(tick: &mut OpenTick, from: u32, amount: u64) {
    let to = OUTLET;
    (tick.apply_fluxes(ORE, &[Flux { from, to, amount }])).unwrap();
    let summary = tick.send(LINK, ORE, &[0, 0, 0, 0, amount, 0, 0, 0], &mut [0; 8]);
    assert_eq!(summary.unwrap().accepted_total, amount);
}

fn count_checkpoints(region: &Region, quantity: QuantityId) -> u64 {
    let column = region.state.get_column(quantity).unwrap();
    column.get_checkpoint_count()
}

/// Returns the values with which a successor of the leader of `region` would start.
fn read_successor_ore(region: &Region) -> Vec<u64> {
    let state = RegionState::decode_snapshot(&region.state.encode_snapshot()).unwrap();
    get_live_ore(&mut Region::new(state, LedgerConfig::default()))
}

fn get_rewind_totals(state: &RegionState) -> Option<[u128; 2]> {
    let totals = state.build_cut_report().reason_totals;
    let total = (totals.iter()).find(|total| total.reason == FAILOVER_REWIND_REASON)?;
    Some([total.source_total, total.sink_total])
}

#[test]
fn river_needs_no_checkpoint_and_leaves_other_cells_alone() {
    let mut ore = vec![0; AREA];
    (ore[100], ore[4000]) = (30, 500_000);
    let mut world = create_covered_world(ore.clone());
    (world.regions[0].commit_command(&[create_ore(Location::Cell(4090), 700)])).unwrap();
    ore[4090] = 700;
    let checkpoint_count = count_checkpoints(&world.regions[0], ORE);
    for _ in 0..50 {
        send_inflow(&mut world, [10, 0, 0, 0, 0, 0, 0, 0]);
        world.regions[0].commit_tick(|tick| send_from_cell(tick, INLET, 10));
        assert!(read_successor_ore(&world.regions[0]) == ore);
    }
    assert_eq!(count_checkpoints(&world.regions[0], ORE), checkpoint_count);
    world.assert_balanced();
}

#[test]
fn deposit_and_untouched_cell_pay_for_a_send_only_through_a_checkpoint() {
    for (from, is_deposit) in [(7, true), (INLET, true), (7, false), (INLET, false)] {
        let mut ore = vec![0; AREA];
        ore[from as usize] = if is_deposit { 0 } else { 50 };
        let region = &mut create_covered_world(ore).regions[0];
        if is_deposit {
            (region.commit_command(&[create_ore(Location::Cell(from), 50)])).unwrap();
        }
        let checkpoint_count = count_checkpoints(region, ORE);
        region.commit_tick(|tick| send_from_cell(tick, from, 20));
        assert_eq!(count_checkpoints(region, ORE), checkpoint_count + 1);
    }
}

#[test]
fn modes_of_one_group_force_no_checkpoint_on_each_other() {
    for (overdrawn_quantity, other_quantity) in [(WATER, HEAT), (HEAT, WATER)] {
        let region = &mut World::create_pair().regions[0];
        set_mode(region, WATER, CheckpointMode::Covered, 1);
        let counts = [WATER, HEAT].map(|quantity| count_checkpoints(region, quantity));
        assert_eq!(counts, [0, 0]);
        region.commit_tick(|tick| {
            for quantity in [WATER, HEAT] {
                tick.apply_deltas(quantity, 4, &[-500, 500]).unwrap();
            }
            (tick.apply_sinks(overdrawn_quantity, "drain", 5, &[1200])).unwrap();
        });
        assert_eq!(count_checkpoints(region, overdrawn_quantity), 1);
        assert_eq!(count_checkpoints(region, other_quantity), 0);

        set_mode(region, WATER, CheckpointMode::Exact, 2);
        assert_eq!(count_checkpoints(region, other_quantity), 1);
    }
}

#[test]
fn outdated_revision_changes_no_mode_unless_the_region_was_restored() {
    let region = &mut World::create_pair().regions[0];
    let get_mode = |region: &Region| region.state.get_quantities()[0].checkpoint_mode;
    set_mode(region, ORE, CheckpointMode::Covered, 5);
    region.fail_over();
    set_mode(region, ORE, CheckpointMode::Exact, 4);
    assert_eq!(get_mode(region), CheckpointMode::Covered);
    region.state.reset_for_restore();
    region.fail_over();
    set_mode(region, ORE, CheckpointMode::Exact, 0);
    assert_eq!(get_mode(region), CheckpointMode::Exact);
}

#[test]
fn failover_cancels_the_rewindable_units_that_were_not_sent() {
    // In exact mode the send causes a checkpoint, so only the last tick is rewound.
    for (mode, expected_totals, expected_value) in [
        (CheckpointMode::Covered, [0, 2 * 300 - 20], 0),
        (CheckpointMode::Exact, [0, 300], 3),
    ] {
        let mut world = create_covered_world(Vec::new());
        let region = &mut world.regions[0];
        set_mode(region, ORE, mode, 2);
        for sent_amount in [20, 0] {
            region.commit_tick(|tick| {
                (tick.apply_rewindable_sources(ORE, "rain", 0, &[5; 100])).unwrap();
                (tick.apply_rewindable_sinks(ORE, "evaporation", 0, &[2; 100])).unwrap();
                (0..sent_amount).for_each(|cell| send_from_cell(tick, cell, 1));
            });
        }
        let mut salvaged_state = region.state.clone();
        salvaged_state.cancel_rewindable_pools();
        // The second leader must cancel the pool, and the third must not.
        region.fail_over();
        region.fail_over();
        region.commit_all();
        region.fail_over();
        region.commit_all();
        for state in [&region.state, &salvaged_state] {
            assert_eq!(get_rewind_totals(state), Some(expected_totals));
            assert_eq!(state.get_cells(ORE).unwrap()[50], expected_value);
        }
        world.drain_escrow();
        world.assert_balanced();
    }
}

#[test]
fn handover_and_backup_keep_rewindable_sinks() {
    for is_backup in [false, true] {
        let mut world = create_square_world(vec![9; AREA]);
        let marker = world.create_marker(true);
        let region = &mut world.regions[0];
        (region.commit_tick(|tick| tick.apply_rewindable_sinks(ORE, "decay", 0, &[2; AREA])))
            .unwrap();
        assert!(read_successor_ore(region) == [9; AREA]);
        match is_backup {
            true => region.get_leader().append_marker(marker),
            false => region.get_leader().checkpoint_fields(),
        }
        region.commit_all();
        region.fail_over();
        assert!(get_live_ore(region) == [7; AREA]);
        assert_eq!(get_rewind_totals(&region.state), None);
    }
}

#[test]
fn frequent_checkpoints_are_reported_while_their_cause_lasts() {
    type Physics = fn(&mut OpenTick);
    let drain_lake: Physics = |tick| send_from_cell(tick, 7, 1);
    let add_rain: Physics = |tick| tick.apply_deferred_sources(ORE, "rain", 0, &[1]).unwrap();
    for (mode, physics, expected_cause) in [
        (
            CheckpointMode::Exact,
            drain_lake,
            CheckpointCause::Overdraft,
        ),
        (
            CheckpointMode::Covered,
            drain_lake,
            CheckpointCause::UncoveredOverdraft,
        ),
        (
            CheckpointMode::Covered,
            add_rain,
            CheckpointCause::DeferredSources,
        ),
    ] {
        let mut ore = vec![0; AREA];
        ore[7] = 1000;
        let mut world = create_square_world(ore);
        set_mode(&mut world.regions[0], ORE, mode, 1);
        let mut list_causes = |period: u32| {
            for tick_number in 0..30 {
                world.advance_time(Duration::from_millis(100));
                world.regions[0]
                    .commit_tick(|tick| (tick_number % period == 0).then(|| physics(tick)));
            }
            let checkpoints = world.regions[0].get_leader().get_frequent_checkpoints();
            Vec::from_iter(
                checkpoints
                    .iter()
                    .map(|entry| (entry.quantity, entry.cause, entry.tick_percent)),
            )
        };
        assert_eq!(list_causes(1), [(ORE, expected_cause, 100)]);
        assert_eq!(list_causes(3), []);
    }
}

/// One cell since the checkpoint, as the test's own calls describe it.
#[derive(Clone, Copy, Default)]
struct CellModel {
    checkpoint_value: i64,
    /// The units of transfers and exact sources.
    credits: i64,
    deposits: i64,
    debits: i64,
    /// The extremes of the live value minus the logged writes, at the end of each tick.
    offset_range: (i64, i64),
}

impl CellModel {
    fn new(value: u64) -> Self {
        Self {
            checkpoint_value: value as i64,
            ..Self::default()
        }
    }

    fn get_offset(&self, value: u64) -> i64 {
        value as i64 - (self.checkpoint_value + self.credits + self.deposits - self.debits)
    }

    fn observe_value(&mut self, live_value: u64) {
        let offset = self.get_offset(live_value);
        self.offset_range = (
            offset.min(self.offset_range.0),
            offset.max(self.offset_range.1),
        );
    }

    fn permits_value(&self, value: u64, mode: CheckpointMode) -> bool {
        let offset = self.get_offset(value);
        let is_permitted = match mode {
            CheckpointMode::Exact => offset == 0,
            CheckpointMode::Covered => offset >= -self.credits && (offset <= 0 || self.debits > 0),
        };
        is_permitted && (self.offset_range.0..=self.offset_range.1).contains(&offset)
    }
}

/// Every amount is a multiple of this, so every cell must be one too.
const ITEM_SIZE: u64 = 3;

/// Applies random writes among `cells`, and adds the logged ones to `models`.
fn write_randomly(
    tick: &mut OpenTick,
    (cells, models): (&[u32], &mut [CellModel]),
    seed: u64,
    random: &mut Rng,
) {
    if seed.is_multiple_of(2) {
        // This many changes make the field keep a copy of its logged values.
        let sign = if tick.get_cell(ORE, 3000) > tick.get_cell(ORE, 3001) {
            -1
        } else {
            1
        };
        let deltas = [sign, -sign].map(|delta| delta * ITEM_SIZE as i64);
        tick.apply_deltas(ORE, 3000, &deltas.repeat(500)).unwrap();
    }
    for _ in 0..20 {
        let [from, to] = [0; 2].map(|_| cells[random.usize(..cells.len())]);
        let amount = tick.get_cell(ORE, from).min(ITEM_SIZE * random.u64(..20));
        let mut execute_operation = |operation| {
            let command = build_command(random.u64(..), &[operation]);
            let reply = tick.execute_command(&command, UNIX_TIME_MS).unwrap();
            matches!(reply.outcome, CommandOutcome::Applied { .. })
        };
        let (units, kind) = (
            amount as i64,
            (from + to + amount as u32) % if seed % 4 < 2 { 37 } else { 41 },
        );
        match kind {
            0 if execute_operation(create_ore(Location::Cell(to), amount)) => {
                models[to as usize].deposits += units
            }
            1 if execute_operation(mine_ore(from, amount)) => models[from as usize].debits += units,
            2..5 => {
                (tick.apply_sources(ORE, "spring", to, &[amount])).unwrap();
                models[to as usize].credits += units;
            }
            5..7 => {
                (tick.apply_sinks(ORE, "drain", from, &[amount])).unwrap();
                models[from as usize].debits += units;
            }
            7 if random.u8(..20) == 0 => {
                (tick.apply_sources(ORE, "flood", 0, &[ITEM_SIZE; 900])).unwrap();
                (models[..900].iter_mut()).for_each(|model| model.credits += ITEM_SIZE as i64);
            }
            37..39 => (tick.apply_rewindable_sources(ORE, "rain", to, &[amount])).unwrap(),
            39..41 => (tick.apply_rewindable_sinks(ORE, "evaporation", from, &[amount])).unwrap(),
            _ => (tick.apply_fluxes(ORE, &[Flux { from, to, amount }])).unwrap(),
        }
    }
    let (amounts, mut outflow) = ([0; 8].map(|_| ITEM_SIZE * random.u64(..14)), [0; 8]);
    tick.send(LINK, ORE, &amounts, &mut outflow).unwrap();
    for (&cell, amount) in cells.iter().zip(outflow) {
        models[cell as usize].debits += amount as i64;
    }
}

#[test]
fn every_committed_state_meets_the_guarantee_of_its_mode() {
    let (mut cover_count, mut pool_count) = (0, 0);
    for seed in 0..80 {
        let random = &mut Rng::with_seed(seed);
        let mut previous_values = vec![10 * ITEM_SIZE; AREA];
        let mut world = create_covered_world(previous_values.clone());
        let border_cells =
            world.regions[0].commit_tick(|tick| tick.get_border_cells(LINK).to_vec());
        let cells = [&border_cells[..], &[7, 400, 800]].concat();
        let build_models =
            |values: &[u64]| Vec::from_iter(values.iter().copied().map(CellModel::new));
        let (mut models, mut mode) = (build_models(&previous_values), CheckpointMode::Covered);
        for step in 0..100 {
            send_inflow(&mut world, [0; 8].map(|_| ITEM_SIZE * random.u64(..14)));
            let region = &mut world.regions[0];
            match random.u8(..60) {
                0..6 => region.run_and_roll_back_tick(|tick| {
                    write_randomly(tick, (&cells, &mut models.clone()), seed, random)
                }),
                6 => {
                    previous_values = read_successor_ore(region);
                    models = build_models(&previous_values);
                    region.fail_over();
                    region.commit_all();
                }
                7 if seed % 3 == 0 => {
                    mode = if mode.is_exact() {
                        CheckpointMode::Covered
                    } else {
                        CheckpointMode::Exact
                    };
                    set_mode(region, ORE, mode, step + 2);
                    models = build_models(&previous_values);
                }
                _ => {}
            }
            let checkpoint_count = count_checkpoints(region, ORE);
            previous_values = region.commit_tick(|tick| {
                for &cell in &border_cells {
                    let inflow = tick.get_cell(ORE, cell) - previous_values[cell as usize];
                    models[cell as usize].credits += inflow as i64;
                }
                write_randomly(tick, (&cells, &mut models), seed, random);
                tick.get_cells(ORE).to_vec()
            });
            if count_checkpoints(region, ORE) != checkpoint_count {
                models = build_models(&previous_values);
            }
            let values = read_successor_ore(region);
            for (cell, (model, &value)) in models.iter_mut().zip(&values).enumerate() {
                model.observe_value(previous_values[cell]);
                assert!(
                    model.permits_value(value, mode) && value % ITEM_SIZE == 0 && value < 1 << 32,
                    "seed {seed}, step {step}: cell {cell} has {value} units"
                );
            }
            cover_count += usize::from(models.iter().any(|model| model.get_offset(0) > 0));
            pool_count += usize::from(!region.state.get_column(ORE).unwrap().is_current());
        }
        world.regions[0].fail_over();
        world.drain_escrow();
        world.assert_balanced();
    }
    assert!(cover_count > 2000, "cover_count is {cover_count}");
    assert!(pool_count > 1000, "pool_count is {pool_count}");
}
