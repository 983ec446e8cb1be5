use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::GroupId;

use super::*;
use crate::message::{ClusterView, Member, MemberState, NodeDescriptor, RegionPlacement};

mod packing;

const FAST_PERIOD: Duration = Duration::from_nanos(16_666_667);

/// A ring of regions, placed in consecutive blocks.
struct Scenario {
    view: ClusterView,
    tick_loads: Vec<f64>,
    /// The tick period of each region.
    periods: Vec<Duration>,
    max_fast_region_count: u32,
    state_bytes: u64,
    dead_nodes: Vec<NodeId>,
    slow_nodes: Vec<NodeId>,
    max_evacuation_count: usize,
    max_repair_count: usize,
}

impl Scenario {
    fn new(
        node_count: u32,
        nodes_per_machine: u32,
        nodes_per_rack: u32,
        region_count: u32,
    ) -> Self {
        let mut scenario = Self {
            view: ClusterView::default(),
            tick_loads: vec![0.001; region_count as usize],
            periods: vec![FAST_PERIOD; region_count as usize],
            max_fast_region_count: 0,
            state_bytes: 200_000,
            dead_nodes: Vec::new(),
            slow_nodes: Vec::new(),
            max_evacuation_count: usize::MAX,
            max_repair_count: usize::MAX,
        };
        for node in 0..node_count {
            scenario.add_node(node, node / nodes_per_machine, node / nodes_per_rack);
        }
        let view = &mut scenario.view;
        let nodes: Vec<_> = view.members.keys().copied().collect();
        let sets = form_replica_sets(&Topology::new(&view.members), &nodes);
        view.directory_nodes = sets[&NodeId(0)].clone();
        view.regions
            .extend((0..).map(RegionId).zip((0..region_count).map(|id| {
                RegionPlacement {
                    nodes: sets[&NodeId(id * node_count / region_count)].clone(),
                    is_pinned: false,
                    neighbors: [1, region_count - 1]
                        .iter()
                        .map(|offset| RegionId((id + offset) % region_count))
                        .collect(),
                }
            })));
        scenario
    }

    fn add_node(&mut self, node: u32, machine: u32, rack: u32) {
        let descriptor = NodeDescriptor {
            peer_address: String::new(),
            http_url: String::new(),
            machine: machine.to_string(),
            rack: Some(rack.to_string()),
        };
        self.view.members.insert(
            NodeId(node),
            Member {
                descriptor,
                state: MemberState::Active,
            },
        );
    }

    /// Plans and applies one round, and returns the number of changed groups.
    fn run_round(&mut self) -> usize {
        let loads: Vec<_> = (self
            .view
            .regions
            .values()
            .zip(&self.tick_loads)
            .zip(&self.periods))
        .map(|((region, &tick_load), &period)| {
            let live_nodes: Vec<_> = region
                .nodes
                .iter()
                .filter(|node| !self.dead_nodes.contains(node))
                .collect();
            RegionLoad {
                leader: (live_nodes.len() == REPLICA_COUNT && !region.is_pinned)
                    .then(|| region.nodes[0]),
                command_load: 0.0,
                min_command_load: 0.0,
                is_movable: live_nodes.len() == REPLICA_COUNT && !region.is_pinned,
                demand: Demand::for_region(
                    period,
                    period.mul_f64(tick_load),
                    tick_load,
                    self.state_bytes,
                ),
                is_measured: true,
            }
        })
        .collect();
        let mut planner = Planner::new(&self.view, &loads, self.max_fast_region_count, |node| {
            if self.dead_nodes.contains(&node) {
                Availability::Evacuating
            } else {
                Availability::Eligible
            }
        });
        self.plan_repairs(&mut planner);
        (self.slow_nodes.iter()).for_each(|&node| planner.mark_slow(node));
        planner.plan_evacuation(4, self.max_evacuation_count);
        planner.plan_isolation(4);
        planner.plan_relief(10);
        planner.plan_consolidation(60);
        planner.plan_moves(4);
        let changes = planner.into_changes();
        for (group, nodes) in changes.iter().cloned() {
            assert_eq!(
                Topology::new(&self.view.members).count_machines(nodes.clone()),
                REPLICA_COUNT
            );
            match group {
                GroupId::DIRECTORY => self.view.directory_nodes = nodes,
                GroupId(id) => self.view.regions.get_or_default(RegionId(id)).nodes = nodes,
            }
        }
        changes.len()
    }

    fn plan_repairs(&self, planner: &mut Planner) {
        let is_live = |node: &NodeId| !self.dead_nodes.contains(node);
        let repairs = self.view.iter_groups().filter_map(|(group, nodes)| {
            let (live_nodes, lost_nodes): (ReplicaNodes, _) =
                nodes.iter().copied().partition(is_live);
            (live_nodes.len() == 2).then(|| Repair {
                group,
                leader: live_nodes[0],
                nodes: nodes.clone(),
                lost_nodes,
                has_crash_loop: false,
                avoided_nodes: Vec::new(),
            })
        });
        let limits = RepairLimits {
            rack_count: planner.count_available_racks(),
            substitutes: self.view.members.keys().copied().filter(is_live).collect(),
            fallback_nodes: Vec::new(),
            awaits_nodes: false,
        };
        let mut repairs = Vec::from_iter(repairs);
        planner.postpone_repairs(&mut repairs, self.max_repair_count);
        planner.plan_repairs(&repairs, &limits);
    }

    fn run_until_stable(&mut self) {
        assert!(
            (0..200).any(|_| self.run_round() == 0),
            "placement still changes after 200 rounds"
        );
    }

    fn count_replica_sets(&self) -> usize {
        let sets = self
            .view
            .regions
            .values()
            .map(|region| region.nodes.iter().collect::<BTreeSet<_>>());
        sets.collect::<BTreeSet<_>>().len()
    }

    fn get_max_tick_load(&self) -> f64 {
        let mut loads = BTreeMap::new();
        for (region, tick_load) in self.view.regions.values().zip(&self.tick_loads) {
            *loads.entry(region.nodes[0]).or_insert(0.0) += tick_load;
        }
        loads.into_values().fold(0.0, f64::max)
    }

    fn assert_distinct_racks(&self) {
        let topology = Topology::new(&self.view.members);
        for (group, nodes) in self.view.iter_groups() {
            let shares_rack =
                (1..REPLICA_COUNT).any(|index| topology.shares_rack(nodes[index], &nodes[..index]));
            assert!(!shares_rack, "group {group} has nodes {nodes:?}");
        }
    }
}

#[test]
fn forms_disjoint_sets_across_racks() {
    for (node_count, nodes_per_machine, nodes_per_rack) in [
        (3, 1, 1),
        (5, 1, 1),
        (12, 3, 3),
        (200, 1, 1),
        (1000, 8, 200),
    ] {
        let scenario = Scenario::new(
            node_count,
            nodes_per_machine,
            nodes_per_rack,
            node_count * 2,
        );
        scenario.assert_distinct_racks();
        assert_eq!(
            scenario.count_replica_sets(),
            node_count.div_ceil(3) as usize
        );
    }
}

#[test]
fn replaces_a_lost_machine_without_adding_replica_sets() {
    let mut scenario = Scenario::new(24, 2, 6, 72);
    scenario.dead_nodes = vec![NodeId(0), NodeId(1)];
    scenario.run_until_stable();
    assert!(
        scenario
            .view
            .iter_groups()
            .all(|(_, nodes)| nodes.iter().all(|node| node.0 >= 2))
    );
    scenario.assert_distinct_racks();
    assert_eq!(scenario.count_replica_sets(), 8);
}

#[test]
fn keeps_a_dead_node_that_has_no_substitute() {
    let mut scenario = Scenario::new(6, 2, 2, 12);
    scenario.dead_nodes = vec![NodeId(0), NodeId(1)];
    assert_eq!(scenario.run_round(), 0);
}

#[test]
fn keeps_the_placement_of_a_group_without_a_quorum() {
    let mut scenario = Scenario::new(9, 1, 1, 9);
    scenario.dead_nodes = vec![NodeId(3), NodeId(4)];
    assert_eq!(scenario.run_round(), 0);
}

#[test]
fn ignores_a_light_imbalance() {
    let mut scenario = Scenario::new(12, 1, 1, 36);
    scenario.tick_loads[..3].fill(0.05);
    assert_eq!(scenario.run_round(), 0);
}

#[test]
fn follows_a_moving_load() {
    let mut scenario = Scenario::new(6, 1, 1, 60);
    for first_index in [0, 30] {
        scenario.tick_loads.fill(0.001);
        scenario.tick_loads[first_index..first_index + 6].fill(0.3);
        scenario.run_until_stable();
        assert!(
            scenario.get_max_tick_load() < 0.65,
            "{}",
            scenario.get_max_tick_load()
        );
    }
}

#[test]
fn gives_an_added_node_adjacent_regions() {
    let mut scenario = Scenario::new(3, 1, 1, 60);
    scenario.add_node(3, 3, 3);
    scenario.run_until_stable();
    let leaders: Vec<_> = scenario
        .view
        .regions
        .values()
        .map(|region| region.nodes[0])
        .collect();
    assert!(
        leaders
            .iter()
            .filter(|&&leader| leader == NodeId(3))
            .count()
            >= 12,
        "{leaders:?}"
    );
    assert!(leaders.chunk_by(NodeId::eq).count() <= 7, "{leaders:?}");
    assert_eq!(scenario.count_replica_sets(), 2);
}

#[test]
fn does_not_oscillate_under_measurement_noise() {
    for seed in 0..50 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut scenario = Scenario::new(random.u32(3..12), 1, 1, 48);
        let true_loads: Vec<_> = (0..48).map(|_| random.f64().powi(6) * 0.8).collect();
        let move_counts: Vec<_> = (0..200)
            .map(|_| {
                scenario.tick_loads = true_loads
                    .iter()
                    .map(|load| load * (0.95 + random.f64() / 10.0))
                    .collect();
                scenario.run_round()
            })
            .collect();
        let late_move_count: usize = move_counts[100..].iter().sum();
        assert!(
            late_move_count <= 2,
            "seed {seed}: late_move_count is {late_move_count}"
        );
    }
}

#[test]
fn repeated_outages_do_not_concentrate_replicas() {
    for seed in 0..10 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut scenario = Scenario::new(12, 1, 1, 60);
        let mut max_count_sum = 0;
        for _ in 0..100 {
            let first_node = random.u32(..12);
            scenario.dead_nodes = (0..random.u32(1..=3))
                .map(|offset| NodeId((first_node + offset) % 12))
                .collect();
            scenario.run_until_stable();
            scenario.dead_nodes.clear();
            scenario.run_until_stable();
            let mut replica_counts = [0; 12];
            for node in scenario
                .view
                .regions
                .values()
                .flat_map(|region| &region.nodes)
            {
                replica_counts[node.0 as usize] += 1;
            }
            max_count_sum += replica_counts.into_iter().max().unwrap();
        }
        // The mean node has 15 replicas, and the fullest averages at most 1.5 times as many.
        assert!(
            max_count_sum <= 2250,
            "seed {seed}: max_count_sum is {max_count_sum}"
        );
    }
}
