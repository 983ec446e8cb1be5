//! Placement by the measured cost of commands.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_cluster::{NodeId, RegionRequest, Request};
use zinc_flux_ledger::RegionId;

use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::player::mine_ore;

const NODE_COUNT: u32 = 30;
const REGION_COUNT: u32 = 48;
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

/// A packed world, whose leaders are busy for `command_cost` per command.
struct BusyWorld {
    cluster: TestCluster,
    command_cost: Duration,
    busy_times: Vec<Duration>,
    /// Two regions that start on one node.
    hot_regions: [RegionId; 2],
}

impl BusyWorld {
    fn new(command_cost_us: u64) -> Self {
        let mut cluster = start_world(NODE_COUNT, REGION_COUNT);
        cluster.run_for(Duration::from_secs(30));
        let leader = cluster.find_leader(RegionId(0));
        let mut regions = (0..REGION_COUNT).map(RegionId);
        let hot_regions = [(); 2]
            .map(|()| (regions.find(|&region| cluster.find_leader(region) == leader)).unwrap());
        Self {
            cluster,
            command_cost: Duration::from_micros(command_cost_us),
            busy_times: vec![Duration::ZERO; NODE_COUNT as usize],
            hot_regions,
        }
    }

    /// Sends each hot region `commands_per_s` for `duration_s`.
    fn run_commands(&mut self, commands_per_s: u32, duration_s: u32) {
        let cluster = &mut self.cluster;
        let command_count = (f64::from(commands_per_s) * BATCH_INTERVAL.as_secs_f64()) as u32;
        for _ in 0..Duration::from_secs(duration_s.into()).div_duration_f64(BATCH_INTERVAL) as u32 {
            for region in self.hot_regions {
                let Some(leader) = cluster.find_leader(region) else {
                    continue;
                };
                let commands =
                    (0..command_count).map(|key| cluster.build_command(key.into(), mine_ore(1)));
                let request = RegionRequest::ExecuteCommands(commands.collect());
                cluster.submit_request(leader, Request::Region(region, request));
                let busy_time = &mut self.busy_times[leader as usize];
                *busy_time += self.command_cost * command_count;
                cluster.get_core(leader).set_busy_time(*busy_time);
            }
            cluster.run_for(BATCH_INTERVAL);
            cluster.responses.clear();
        }
    }

    fn list_placements(&mut self) -> Vec<Vec<NodeId>> {
        let regions = self.cluster.get_core(0).get_cluster_view().regions.values();
        regions.map(|region| region.nodes.to_vec()).collect()
    }

    /// Counts the hot regions that share none of their nodes with another region.
    fn count_isolated_regions(&mut self) -> usize {
        let placements = self.list_placements();
        let is_isolated = |region: &&RegionId| {
            let nodes = BTreeSet::from_iter(&placements[region.0 as usize]);
            let overlaps = |other: &&Vec<NodeId>| other.iter().any(|node| nodes.contains(node));
            placements.iter().filter(overlaps).count() == 1
        };
        self.hot_regions.iter().filter(is_isolated).count()
    }
}

#[test]
fn a_launch_isolates_the_regions_with_expensive_commands_and_moves_no_other() {
    let mut world = BusyWorld::new(60);
    let initial_placements = world.list_placements();
    world.run_commands(5000, 9);
    assert_eq!(world.count_isolated_regions(), 2);
    let placements = world.list_placements();
    let pairs = placements.iter().zip(&initial_placements);
    assert_eq!(
        pairs
            .filter(|(nodes, initial_nodes)| nodes != initial_nodes)
            .count(),
        2
    );
    world.run_commands(5000, 70);
    assert_eq!(world.list_placements(), placements);
    world.cluster.assert_balanced(0);
}

#[test]
fn the_same_rate_of_cheap_commands_moves_nothing() {
    let mut world = BusyWorld::new(2);
    let placements = world.list_placements();
    world.run_commands(5000, 20);
    assert_eq!(world.list_placements(), placements);
}

#[test]
fn a_burst_moves_nothing_unless_it_lasts() {
    let mut world = BusyWorld::new(60);
    let placements = world.list_placements();
    for (commands_per_s, duration_s) in [(1000, 25), (5000, 5), (1000, 25)] {
        world.run_commands(commands_per_s, duration_s);
        assert_eq!(world.list_placements(), placements);
    }
    world.run_commands(5000, 20);
    assert_ne!(world.list_placements(), placements);
}

#[test]
fn a_node_is_not_taken_for_slow_during_a_burst() {
    let mut world = BusyWorld::new(2);
    let fast_rate = RegionRequest::SetTickRate(60.0.try_into().unwrap());
    for region in (0..REGION_COUNT).step_by(3).map(RegionId) {
        (world
            .cluster
            .execute_request(0, Request::Region(region, fast_rate.clone())))
        .unwrap();
    }
    world.run_commands(1000, 25);
    let placements = world.list_placements();
    let leader = placements[0][0];
    world.cluster.nodes[leader.0 as usize].stall_ms = 30;
    world.run_commands(5000, 8);
    assert_eq!(world.list_placements(), placements);
    world.run_commands(1000, 10);
    assert_ne!(world.list_placements()[0][0], leader);
}
