//! Packing on a hexagonal torus of 600 regions, with clusters of fast ones.

use zinc_flux_ledger::world::{CellLayout, GridLayout, WorldDefinition, WorldTopology};
use zinc_flux_ledger::{QuantityDefinition, TickRate};

use super::*;

const GRID: GridLayout = GridLayout {
    topology: zinc_flux_ledger::world::Topology::HexagonalTorus,
    column_count: 30,
    row_count: 20,
    cells: CellLayout::Uniform {
        cell_count: 64,
        cells_per_border: 2,
    },
};
const LIGHT_TICK_COST_S: f64 = 0.000_1;

fn generate_torus() -> WorldDefinition {
    let quantities = vec![QuantityDefinition::new("ore")];
    WorldDefinition::generate("torus", quantities, &GRID, TickRate::from_hz(1.0).unwrap()).unwrap()
}

impl Scenario {
    /// Returns the torus as the directory places it at its creation.
    fn for_new_torus(node_count: u32, nodes_per_machine: u32) -> Self {
        let mut scenario = Self::for_torus(node_count, nodes_per_machine);
        scenario.place_new_world(generate_torus());
        scenario
    }

    fn place_new_world(&mut self, mut world: WorldDefinition) {
        for (region, period) in world.regions.iter_mut().zip(&self.periods) {
            region.tick_rate = TickRate::from_hz(period.as_secs_f64().recip()).unwrap();
        }
        let mut view = self.view.clone();
        view.regions.clear();
        let nodes = Vec::from_iter(view.members.keys().copied());
        let sets = form_replica_sets(&Topology::new(&view.members), &nodes);
        let topology = WorldTopology::from_definition(&world);
        let placements =
            place_new_world(&view, &sets, &world, &topology, self.max_fast_region_count);
        assert_eq!(placements.len(), self.view.regions.len());
        for (region, nodes) in self.view.regions.values_mut().zip(placements) {
            region.nodes = nodes;
        }
    }

    /// Returns the torus in blocks of consecutive regions.
    fn for_torus(node_count: u32, nodes_per_machine: u32) -> Self {
        let mut scenario = Self::new(node_count, nodes_per_machine, nodes_per_machine, 600);
        for (region, neighbors) in
            (scenario.view.regions.values_mut()).zip(generate_torus().get_neighbor_lists())
        {
            region.neighbors = neighbors.into();
        }
        scenario.max_fast_region_count = 6;
        scenario.set_fast_clusters(0, LIGHT_TICK_COST_S);
        scenario
    }

    /// Makes 117 regions fast, in three clusters that are `column_offset` columns to the east.
    fn set_fast_clusters(&mut self, column_offset: u32, fast_tick_cost_s: f64) {
        for region in 0..600 {
            let is_fast = [([7, 6], 4), ([21, 11], 3), ([13, 16], 2)].iter().any(
                |&([column, row], radius)| {
                    let center = GRID.get_region_id([column + column_offset, row]);
                    GRID.get_distance(center, RegionId(region as u32)) <= radius
                },
            );
            (self.periods[region], self.tick_loads[region]) = match is_fast {
                true => (FAST_PERIOD, fast_tick_cost_s * 60.0),
                false => (Duration::from_secs(1), LIGHT_TICK_COST_S),
            };
        }
    }

    /// Returns the number of regions that each leader leads, of the fast ones or of all.
    fn count_led_regions(&self, is_fast_only: bool) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::new();
        for (region, &period) in self.view.regions.values().zip(&self.periods) {
            if !is_fast_only || period == FAST_PERIOD {
                *counts.entry(region.nodes[0]).or_default() += 1;
            }
        }
        counts
    }

    #[track_caller]
    fn assert_within_capacity(&self) {
        let [fast_counts, counts] =
            [true, false].map(|is_fast_only| self.count_led_regions(is_fast_only));
        let max_fast_count = self.max_fast_region_count as usize;
        assert!(
            fast_counts.values().all(|&count| count <= max_fast_count),
            "{fast_counts:?}"
        );
        assert!(counts.values().all(|&count| count <= 48), "{counts:?}");
    }

    /// Returns the share of the borders between fast regions that lie inside one node.
    fn compute_local_border_fraction(&self) -> f64 {
        let (regions, is_fast) = (
            &Vec::from_iter(self.view.regions.values()),
            |index: &usize| self.periods[*index] == FAST_PERIOD,
        );
        let borders: Vec<bool> = (0..regions.len())
            .filter(is_fast)
            .flat_map(|index| {
                let neighbors = regions[index]
                    .neighbors
                    .iter()
                    .map(|id| id.0 as usize)
                    .filter(is_fast);
                neighbors.map(move |neighbor| regions[neighbor].nodes[0] == regions[index].nodes[0])
            })
            .collect();
        borders.iter().filter(|&&is_local| is_local).count() as f64 / borders.len() as f64
    }
}

#[test]
fn places_a_new_world_in_compact_tiles_that_need_no_move() {
    let mut scenario = Scenario::for_new_torus(200, 1);
    assert_eq!(scenario.run_round(), 0);
    scenario.assert_within_capacity();
    assert_eq!(scenario.count_led_regions(true).len(), 20);
    assert_eq!(scenario.count_replica_sets(), 7);
    // Perfect tiles of six keep 9 of each 18 borders, and more at a cluster's edge.
    let fraction = scenario.compute_local_border_fraction();
    assert!(fraction > 0.5, "fraction is {fraction}");
}

#[test]
fn a_new_world_spans_racks_and_stays_in_a_cluster_of_any_size() {
    for (node_count, nodes_per_machine) in [(3, 1), (16, 1), (17, 1), (20, 2), (25, 1), (1000, 42)]
    {
        let mut scenario = Scenario::for_new_torus(node_count, nodes_per_machine);
        scenario.assert_distinct_racks();
        assert_eq!(scenario.run_round(), 0, "node_count {node_count}");
    }
    let fast_counts = Scenario::for_new_torus(17, 1).count_led_regions(true);
    assert!(
        fast_counts.values().all(|&count| count <= 7),
        "{fast_counts:?}"
    );
}

#[test]
fn a_new_world_gives_each_large_region_its_own_node() {
    let (mut scenario, mut world) = (Scenario::for_torus(200, 1), generate_torus());
    (world.regions[..40].iter_mut()).for_each(|region| region.cell_count = 1 << 22);
    scenario.place_new_world(world);
    let counts = scenario.count_led_regions(false);
    let mut large_regions = scenario.view.regions.values().take(40);
    assert!(large_regions.all(|region| counts[&region.nodes[0]] == 1));
}

#[test]
fn packs_blocks_step_by_step_and_moves_no_region_twice() {
    let mut scenario = Scenario::for_torus(200, 1);
    let move_counts = Vec::from_iter((0..20).map(|_| scenario.run_round()));
    assert!(
        move_counts.iter().all(|&count| count <= 60),
        "{move_counts:?}"
    );
    assert!(move_counts.iter().sum::<usize>() <= 600, "{move_counts:?}");
    assert_eq!(move_counts[19], 0);
    scenario.assert_within_capacity();
    assert!(scenario.count_led_regions(true).len() <= 24);
    assert!(scenario.count_replica_sets() <= 16);
}

#[test]
fn gives_each_packed_node_its_own_machine() {
    let mut scenario = Scenario::for_new_torus(200, 8);
    scenario.run_until_stable();
    let leaders = scenario.count_led_regions(false);
    let machine_count =
        Topology::new(&scenario.view.members).count_machines(leaders.keys().copied());
    assert_eq!(machine_count, leaders.len());
}

#[test]
fn leaves_small_clusters_large_regions_and_pins_alone() {
    assert_eq!(Scenario::for_torus(15, 1).run_round(), 0);
    let mut scenario = Scenario::for_torus(200, 1);
    scenario.state_bytes = 10 << 20;
    assert_eq!(scenario.run_round(), 0);

    let mut scenario = Scenario::for_torus(200, 1);
    scenario
        .view
        .regions
        .get_or_default(RegionId(599))
        .is_pinned = true;
    let pinned_nodes = scenario.view.regions[&RegionId(599)].nodes.clone();
    scenario.run_until_stable();
    assert_eq!(scenario.view.regions[&RegionId(599)].nodes, pinned_nodes);
    assert!(scenario.count_replica_sets() <= 16);
}

#[test]
fn spreads_regions_when_physics_becomes_heavy_and_packs_them_again() {
    let mut scenario = Scenario::for_new_torus(200, 1);
    scenario.run_until_stable();
    scenario.set_fast_clusters(0, 0.002);
    scenario.run_until_stable();
    assert!(
        scenario.get_max_tick_load() < 0.26,
        "{}",
        scenario.get_max_tick_load()
    );
    scenario.set_fast_clusters(0, LIGHT_TICK_COST_S);
    scenario.run_until_stable();
    scenario.assert_within_capacity();
    assert!(
        scenario.count_replica_sets() <= 8,
        "{}",
        scenario.count_replica_sets()
    );
}

#[test]
fn follows_moving_clusters_with_few_moves() {
    let mut scenario = Scenario::for_new_torus(200, 1);
    scenario.run_until_stable();
    for column_offset in 1..=30 {
        scenario.set_fast_clusters(column_offset, LIGHT_TICK_COST_S);
        let move_count: usize = (0..5).map(|_| scenario.run_round()).sum();
        assert_eq!(scenario.run_round(), 0, "column_offset {column_offset}");
        // Each step makes 21 regions fast.
        assert!(
            move_count <= 63,
            "column_offset {column_offset}: {move_count} moves"
        );
        scenario.assert_within_capacity();
        assert!(
            scenario.count_replica_sets() <= 9,
            "{}",
            scenario.count_replica_sets()
        );
    }
}

#[test]
fn returns_to_capacity_after_the_loss_of_a_packed_node() {
    let mut scenario = Scenario::for_new_torus(200, 1);
    scenario.run_until_stable();
    for _ in 0..10 {
        let node = *scenario.count_led_regions(true).keys().next().unwrap();
        scenario.dead_nodes.push(node);
        scenario.run_until_stable();
        scenario.assert_within_capacity();
        assert!(
            scenario.count_replica_sets() <= 8,
            "{}",
            scenario.count_replica_sets()
        );
    }
}

#[test]
fn settles_under_uneven_and_noisy_loads() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut scenario = Scenario::for_torus(random.u32(20..200), 1);
        let scale = random.f64() * 40.0;
        let true_loads: Vec<f64> = (scenario.tick_loads.iter())
            .map(|load| load * (1.0 + scale * random.f64().powi(4)))
            .collect();
        let move_counts: Vec<_> = (0..80)
            .map(|_| {
                scenario.tick_loads = true_loads
                    .iter()
                    .map(|load| load * (0.95 + random.f64() / 10.0))
                    .collect();
                scenario.run_round()
            })
            .collect();
        let late_move_count: usize = move_counts[40..].iter().sum();
        assert!(late_move_count <= 10, "seed {seed}: {move_counts:?}");
    }
}

#[test]
fn slow_nodes_do_not_make_their_sets_move() {
    let mut scenario = Scenario::for_torus(200, 1);
    // A lower limit leaves surplus sets, as evacuations do.
    scenario.max_fast_region_count = 4;
    scenario.place_new_world(generate_torus());
    assert_eq!(scenario.count_replica_sets(), 10);
    scenario.max_fast_region_count = 6;
    scenario.slow_nodes = scenario
        .count_led_regions(true)
        .into_keys()
        .step_by(5)
        .collect();
    let old_regions = scenario.view.regions.clone();
    scenario.run_until_stable();
    for (old, new) in old_regions.values().zip(scenario.view.regions.values()) {
        assert!(is_same_node_set(&old.nodes, &new.nodes));
        let was_slow = scenario.slow_nodes.contains(&old.nodes[0]);
        assert_eq!(old.nodes[0] != new.nodes[0], was_slow);
    }
    scenario.slow_nodes.clear();
    let move_count = scenario.run_round();
    assert!((1..=117).contains(&move_count), "{move_count} moves");
}

#[test]
fn fast_regions_leave_slow_nodes_first_and_within_the_budget() {
    let mut scenario = Scenario::for_new_torus(72, 3);
    scenario.max_evacuation_count = 10;
    scenario.slow_nodes = scenario
        .count_led_regions(false)
        .into_keys()
        .step_by(3)
        .collect();
    let old_regions = scenario.view.regions.clone();
    scenario.run_round();
    let regions = old_regions.values().zip(scenario.view.regions.values());
    let moves = regions
        .zip(&scenario.periods)
        .filter(|((old, new), _)| old.nodes != new.nodes);
    assert_eq!(
        Vec::from_iter(moves.map(|(_, &period)| period)),
        [FAST_PERIOD; 10]
    );
}

#[test]
fn replaces_all_slow_nodes_of_a_set_but_one() {
    for slow_count in 1..=3 {
        let mut scenario = Scenario::for_new_torus(72, 3);
        scenario.slow_nodes = scenario.view.regions[&RegionId(187)].nodes[..slow_count].into();
        assert!(scenario.run_round() > 0);
        assert_eq!(scenario.run_round(), 0);
        scenario.assert_distinct_racks();
        assert_eq!(scenario.count_replica_sets(), 7);
        for region in scenario.view.regions.values() {
            let is_slow = |node: &&NodeId| scenario.slow_nodes.contains(node);
            assert!(
                !is_slow(&&region.nodes[0]) && region.nodes.iter().filter(is_slow).count() <= 1
            );
        }
    }
}

#[test]
fn a_heavy_region_gets_its_own_node_with_or_without_idle_ones() {
    for (node_count, is_pinned, expected_move_count) in [
        (200, false, 1..=1),
        (200, true, 5..=50),
        (21, false, 1..=50),
        (3, false, 199..=199),
    ] {
        let mut scenario = Scenario::for_new_torus(node_count, 1);
        scenario.tick_loads[187] = 3.0;
        (scenario.view.regions.get_or_default(RegionId(187))).is_pinned = is_pinned;
        let move_count = scenario.run_round();
        assert!(
            expected_move_count.contains(&move_count),
            "{node_count}: {move_count}"
        );
        scenario.run_until_stable();
        let leader = scenario.view.regions[&RegionId(187)].nodes[0];
        assert_eq!(
            scenario.count_led_regions(false)[&leader],
            1,
            "{node_count}"
        );
    }
}

/// Returns the torus on 198 nodes in three racks, each of 11 machines.
fn build_torus_in_three_racks() -> Scenario {
    let mut scenario = Scenario::for_torus(198, 6);
    (0..198).for_each(|node| scenario.add_node(node, node / 6, node / 66));
    scenario.view.directory_nodes = [0, 66, 132].map(NodeId).into();
    scenario.place_new_world(generate_torus());
    scenario
}

#[test]
fn the_repairs_of_a_lost_rack_leave_nothing_for_packing_to_move() {
    let mut scenario = build_torus_in_three_racks();
    scenario.dead_nodes = (66..132).map(NodeId).collect();
    assert!(scenario.run_round() >= 600);
    scenario.assert_within_capacity();
    assert_eq!(scenario.run_round(), 0);
}

#[test]
fn paced_repairs_take_whole_sets_and_the_busiest_first() {
    let mut scenario = build_torus_in_three_racks();
    let (set_count, busy_region) = (scenario.count_replica_sets(), GRID.get_region_id([21, 11]));
    scenario.tick_loads[busy_region.0 as usize] = 0.1;
    scenario.dead_nodes = (66..132).map(NodeId).collect();
    let lacks_replica = |nodes: &ReplicaNodes| nodes.iter().any(|node| (66..132).contains(&node.0));
    scenario.max_repair_count = 0;
    assert_eq!(scenario.run_round(), 1, "only the directory is repaired");
    scenario.max_repair_count = 1;
    assert!(scenario.run_round() < 200);
    assert!(!lacks_replica(&scenario.view.regions[&busy_region].nodes));
    scenario.run_until_stable();
    assert!(!(scenario.view.iter_groups()).any(|(_, nodes)| lacks_replica(nodes)));
    assert_eq!(scenario.count_replica_sets(), set_count);
}

#[test]
fn heavy_regions_go_to_distinct_machines_and_their_followers_get_no_other_replica() {
    let mut scenario = build_torus_in_three_racks();
    let heavy_regions = [186, 187, 188, 217, 218];
    heavy_regions
        .iter()
        .for_each(|&region| scenario.tick_loads[region] = 0.9);
    scenario.run_until_stable();
    let get_nodes = |region: usize| {
        scenario.view.regions[&RegionId(region as u32)]
            .nodes
            .clone()
    };
    let machines = BTreeSet::from_iter(heavy_regions.map(|region| get_nodes(region)[0].0 / 6));
    assert_eq!(machines.len(), heavy_regions.len());
    let heavy_nodes = BTreeSet::from_iter(heavy_regions.into_iter().flat_map(get_nodes));
    scenario.dead_nodes = get_nodes(0)[..1].to_vec();
    scenario.set_fast_clusters(3, LIGHT_TICK_COST_S);
    heavy_regions
        .iter()
        .for_each(|&region| scenario.tick_loads[region] = 0.9);
    scenario.run_until_stable();
    let regions = scenario.view.regions.values();
    let sharing_regions =
        regions.filter(|region| region.nodes.iter().any(|node| heavy_nodes.contains(node)));
    assert_eq!(sharing_regions.count(), heavy_regions.len());
}
