//! The planet's physics on real ledgers and links, in virtual time.

use std::time::Duration;

use zinc_flux::{OpenTick, QuantityId, RegionContents, RegionId, RegionState, TickRate};
use zinc_flux_ledger::{LedgerConfig, LinkExchange, RegionLeader};
use zinc_flux_planet::{Physics, World};

const HEAT: usize = 0;
const WATER: usize = 1;
const ORE: usize = 2;

struct Region {
    state: RegionState,
    leader: Option<Box<RegionLeader>>,
    exchange: LinkExchange,
    physics: Option<Physics>,
    /// Replaces `physics`.
    custom_physics: Option<fn(&mut OpenTick)>,
    next_tick_time: Duration,
}

impl Region {
    fn run_tick(&mut self, now: Duration) {
        let mut tick = OpenTick::begin(self.leader.take().unwrap(), &mut self.exchange, now);
        if let Some(run_physics) = self.custom_physics {
            run_physics(&mut tick);
        } else {
            let physics = self
                .physics
                .get_or_insert_with(|| Physics::new(&tick).unwrap());
            physics.run_tick(&mut tick, now).unwrap();
        }
        let (leader, record) = tick.seal().finish(&mut self.exchange);
        self.state
            .apply_record(self.state.get_applied_index() + 1, &record)
            .unwrap();
        self.leader = Some(leader);
        self.next_tick_time = now + self.state.get_tick_rate().get_period();
    }
}

struct Simulation {
    regions: Vec<Region>,
}

impl Simulation {
    fn new(world_file: &str, edit_contents: impl Fn(usize, &mut RegionContents)) -> Self {
        let world = World::parse(world_file).unwrap();
        let config = LedgerConfig {
            field_checkpoint_interval: Duration::ZERO,
            ..LedgerConfig::default()
        };
        let create_region = |index: usize| {
            let (definition, mut contents) = world
                .generate_region(RegionId(index as u32), Duration::ZERO)
                .unwrap();
            edit_contents(index, &mut contents);
            let state = RegionState::new(&definition, contents).unwrap();
            Region {
                leader: Some(Box::new(RegionLeader::new(&state, config))),
                exchange: LinkExchange::new(&state, config, 1),
                state,
                physics: None,
                custom_physics: None,
                next_tick_time: Duration::ZERO,
            }
        };
        Self {
            regions: (0..world.get_definition().regions.len())
                .map(create_region)
                .collect(),
        }
    }

    /// Runs until `end_time_s`, and calls `check_state` after each tick.
    fn run_until(&mut self, end_time_s: u64, check_state: impl Fn(&RegionState)) {
        loop {
            let region = self
                .regions
                .iter_mut()
                .min_by_key(|region| region.next_tick_time)
                .unwrap();
            let now = region.next_tick_time;
            if now.as_secs() >= end_time_s {
                return;
            }
            region.run_tick(now);
            check_state(&region.state);
            for index in 0..self.regions.len() {
                while self.deliver_frame(index, now) {}
            }
        }
    }

    fn deliver_frame(&mut self, sender_index: usize, now: Duration) -> bool {
        let mut bytes = Vec::new();
        let sender = &mut self.regions[sender_index];
        let Some(frame) = sender.exchange.poll_frame(now, &sender.state, &mut bytes) else {
            return false;
        };
        let from = sender.state.get_id();
        let receiver = &mut self.regions[frame.peer.0 as usize];
        receiver
            .exchange
            .handle_frame(now, &receiver.state, from, &bytes)
            .unwrap();
        true
    }

    fn list_cells(&self, quantity: usize) -> Vec<u64> {
        self.regions
            .iter()
            .flat_map(|region| get_cells(&region.state, quantity))
            .collect()
    }

    fn list_tick_rates(&self) -> Vec<f64> {
        self.regions
            .iter()
            .map(|region| region.state.get_tick_rate().get_hz())
            .collect()
    }
}

fn get_cells(state: &RegionState, quantity: usize) -> Vec<u64> {
    state.get_cells(QuantityId(quantity as u16)).unwrap()
}

fn format_world(
    topology: &str,
    [column_count, row_count]: [u32; 2],
    region_height: u32,
    ticks: &str,
    planet: &str,
) -> String {
    format!(
        "name = 'test'\nticks = {{ {ticks} }}\nplanet = {{ seed = 3, {planet} }}\n\
         [grid]\ntopology = '{topology}'\ncolumn_count = {column_count}\nrow_count = {row_count}\n\
         region_width = 4\nregion_height = {region_height}"
    )
}

const COLD_UNITS: u64 = 2_000_000;
const HOT_UNITS: u64 = 4_000_000;

fn assert_heat_within_initial_range(state: &RegionState) {
    // Each of a cell's four faces carries a remainder of less than one unit.
    let range = COLD_UNITS - 4..=HOT_UNITS + 4;
    let cells = get_cells(state, HEAT);
    assert!(
        cells.iter().all(|heat| range.contains(heat)),
        "region {}: {cells:?}",
        state.get_id()
    );
}

#[test]
fn fast_region_beside_slow_region_reaches_the_equilibrium_of_one_region() {
    // In both worlds, the first 16 of 32 cells start hot and flooded.
    let set_initial_state = |region_index: usize, contents: &mut RegionContents| {
        for cell in 0..contents.columns[HEAT].len() {
            let is_in_first_half = region_index == 0 && cell < 16;
            contents.columns[HEAT][cell] = if is_in_first_half {
                HOT_UNITS
            } else {
                COLD_UNITS
            };
            contents.columns[WATER][cell] = if is_in_first_half { 10_000_000 } else { 0 };
        }
    };
    let single_world = format_world("grid", [1, 1], 8, "default_hz = 1", "climate = false");
    let mut single = Simulation::new(&single_world, set_initial_state);
    single.run_until(1_500, assert_heat_within_initial_range);
    let sum_second_half = |quantity| single.list_cells(quantity)[16..].iter().sum::<u64>();
    let equilibrium_totals = [HEAT, WATER].map(sum_second_half);

    let ticks = "default_hz = 60, slow_hz = 0.1, slow_rows = [1]";
    let mut split = Simulation::new(
        &format_world("grid", [1, 2], 4, ticks, "climate = false"),
        set_initial_state,
    );
    assert_eq!(split.list_tick_rates(), [60.0, 0.1]);
    const TOLERANCE_UNITS: u64 = 10;
    split.run_until(1_500, |state| {
        assert_heat_within_initial_range(state);
        for quantity in [HEAT, WATER] {
            let total: u64 = get_cells(state, quantity).iter().sum();
            let limit = equilibrium_totals[quantity] + 16 * TOLERANCE_UNITS;
            assert!(
                state.get_id() == RegionId(0) || total <= limit,
                "quantity {quantity}: total {total} overshoots {limit}"
            );
        }
    });
    for quantity in [HEAT, WATER] {
        for (value, expected) in split
            .list_cells(quantity)
            .into_iter()
            .zip(single.list_cells(quantity))
        {
            assert!(
                value.abs_diff(expected) <= TOLERANCE_UNITS,
                "quantity {quantity}: {value}, expected {expected}"
            );
        }
    }
}

#[test]
fn slow_corner_cell_with_two_fast_neighbors_does_not_overshoot() {
    let planet = "climate = false, fast_zones = [{ tick_hz = 0.1, center = [0, 0] }]";
    let world = format_world("grid", [2, 2], 4, "default_hz = 60", planet);
    let mut simulation = Simulation::new(&world, |index, contents| {
        contents.columns[HEAT].fill(if index == 0 { COLD_UNITS } else { HOT_UNITS });
    });
    simulation.run_until(40, assert_heat_within_initial_range);
    assert!(simulation.list_cells(HEAT)[0] > COLD_UNITS + 100_000);
}

/// The border rule of the host manual. The neighbors of region 0 are held at their initial level.
fn run_manual_border_rule(tick: &mut OpenTick) {
    let heat = QuantityId(HEAT as u16);
    for link in tick.list_links() {
        let Some(halo) = tick.get_halo(link, heat) else {
            continue;
        };
        let cells = tick.get_cells(heat);
        let amounts: Vec<u64> = (tick.get_border_cells(link).iter().zip(halo))
            .map(|(&cell, &neighbor)| cells[cell as usize].saturating_sub(neighbor) / 8)
            .collect();
        tick.send(link, heat, &amounts, &mut vec![0; amounts.len()])
            .unwrap();
    }
    if tick.get_region_id() != RegionId(0) {
        let cells = tick.get_cells(heat).iter();
        let deficits: Vec<u64> = cells.map(|&cell| 10_000_u64.saturating_sub(cell)).collect();
        tick.apply_sources(heat, "reservoir", 0, &deficits).unwrap();
    }
    tick.publish_halo(heat).unwrap();
}

#[test]
fn manual_border_rule_does_not_overshoot_where_links_share_a_cell() {
    let planet = "climate = false, fast_zones = [{ tick_hz = 0.5, center = [0, 0] }]";
    for (topology, region_height) in [("grid", 4), ("square_torus", 1), ("hexagonal_torus", 4)] {
        let world = format_world(topology, [3, 3], region_height, "default_hz = 60", planet);
        let mut simulation = Simulation::new(&world, |index, contents| {
            contents.columns[HEAT].fill(if index == 0 { 1_000 } else { 10_000 });
        });
        for region in &mut simulation.regions {
            region.custom_physics = Some(run_manual_border_rule);
        }
        simulation.run_until(20, |state| {
            let cells = get_cells(state, HEAT);
            assert!(
                cells.iter().all(|&cell| cell <= 10_000),
                "{topology}: {cells:?}"
            );
        });
        let corner = *get_cells(&simulation.regions[0].state, HEAT)
            .last()
            .unwrap();
        assert!(corner > 9_900, "{topology}: corner is {corner}");
    }
}

#[test]
fn water_flows_downhill_and_erodes_ore() {
    let world = format_world(
        "hexagonal_torus",
        [10, 6],
        4,
        "default_hz = 1",
        "climate = false",
    );
    let sea_depths = Simulation::new(&world, |_, _| {}).list_cells(WATER);
    let land_depth = *sea_depths.iter().min().unwrap();
    let sum_above_sea_level = |simulation: &Simulation, quantity| -> u64 {
        let cells = simulation.list_cells(quantity).into_iter().zip(&sea_depths);
        cells
            .filter(|&(_, &depth)| depth == land_depth)
            .map(|(value, _)| value)
            .sum()
    };
    let mut simulation =
        Simulation::new(&world, |_, contents| contents.columns[WATER].fill(100_000));
    let [initial_water, initial_ore] =
        [WATER, ORE].map(|quantity| sum_above_sea_level(&simulation, quantity));
    simulation.run_until(300, |_| {});
    assert!(simulation.list_cells(WATER).contains(&0));
    assert!(sum_above_sea_level(&simulation, WATER) < initial_water / 2);
    assert!(sum_above_sea_level(&simulation, ORE) < initial_ore);
    let links: Vec<_> = simulation
        .regions
        .iter()
        .flat_map(|region| region.state.build_cut_report().outbound)
        .collect();
    for quantity in [HEAT, WATER, ORE] {
        assert!(
            links.iter().any(|link| link.totals[quantity] > 0),
            "quantity {quantity}"
        );
    }
}

#[test]
fn climate_cools_hot_cells_and_warms_cold_cells() {
    let world = format_world("grid", [1, 1], 4, "default_hz = 0.1", "climate = true");
    for initial_heat in [0, u64::MAX / 2] {
        let mut simulation = Simulation::new(&world, |_, contents| {
            contents.columns[HEAT].fill(initial_heat);
            contents.columns[ORE].fill(u64::MAX);
        });
        simulation.run_until(6_000, |_| {});
        let heat = simulation.list_cells(HEAT);
        assert!(
            heat.iter()
                .all(|heat| (2_500_000..3_100_000).contains(heat)),
            "{heat:?}"
        );
    }
}

#[test]
fn fast_zone_moves_east_and_wraps() {
    let planet = "fast_zones = [{ tick_hz = 60, center = [1, 0], move_interval_s = 5 }]";
    let mut simulation = Simulation::new(
        &format_world("square_torus", [3, 1], 4, "default_hz = 1", planet),
        |_, _| {},
    );
    for (time_s, expected_rates) in [
        (3, [1.0, 60.0, 1.0]),
        (8, [1.0, 1.0, 60.0]),
        (13, [60.0, 1.0, 1.0]),
    ] {
        simulation.run_until(time_s, |_| {});
        assert_eq!(
            simulation.list_tick_rates(),
            expected_rates,
            "at {time_s} s"
        );
    }
}

#[test]
fn rate_of_an_operator_outlasts_a_failover_until_the_zone_moves() {
    let planet = "fast_zones = [{ tick_hz = 60, center = [1, 0], move_interval_s = 10 }]";
    let mut simulation = Simulation::new(
        &format_world("square_torus", [4, 1], 4, "default_hz = 1", planet),
        |_, _| {},
    );
    let fail_over = |simulation: &mut Simulation| {
        for region in &mut simulation.regions {
            region.state = RegionState::decode_snapshot(&region.state.encode_snapshot()).unwrap();
            let leader = RegionLeader::new(&region.state, LedgerConfig::default());
            (region.leader, region.physics) = (Some(leader.into()), None);
        }
    };
    // Each of the first two rates is one that the zone could have assigned.
    for (region, tick_hz) in simulation.regions.iter_mut().zip([60.0, 1.0, 5.0]) {
        (region.leader.as_mut().unwrap()).set_tick_rate(TickRate::from_hz(tick_hz).unwrap());
    }
    simulation.run_until(2, |_| {});
    fail_over(&mut simulation);
    simulation.run_until(9, |_| {});
    assert_eq!(simulation.list_tick_rates(), [60.0, 1.0, 5.0, 1.0]);
    simulation.run_until(20, |_| {});
    assert_eq!(simulation.list_tick_rates()[..3], [60.0, 1.0, 60.0]);
    // The zone's own rate does not outlast it, although no leader saw it leave.
    fail_over(&mut simulation);
    simulation.run_until(23, |_| {});
    assert_eq!(simulation.list_tick_rates(), [60.0, 1.0, 1.0, 60.0]);
}
