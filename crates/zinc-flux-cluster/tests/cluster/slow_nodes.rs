//! Placement when some nodes run their ticks late.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{CoreConfig, NodeId, RegionRequest, Request};
use zinc_flux_ledger::{RegionId, TickRate};

use crate::handover::degrade_network;
use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots};
use crate::player::mine_ore;

const STALL_MS: u128 = 30;

/// Each node leads two regions. Those of the first three nodes tick at 60 Hz, the others at 1 Hz.
fn start_world(node_count: u32, configure_node: fn(&mut CoreConfig)) -> TestCluster {
    let mut cluster = TestCluster::new(node_count, configure_node);
    let mut plan = build_plan(node_count, 2 * node_count, 1.0);
    for region in &mut Arc::make_mut(&mut plan).definition.regions[..6] {
        region.tick_rate = TickRate::try_from(60.0).unwrap();
    }
    Arc::make_mut(&mut plan).initial_leaders = (0..2 * node_count)
        .map(|region| NodeId(region / 2))
        .collect();
    cluster.tick_costs = (0..6)
        .map(|region| (RegionId(region), Duration::from_micros(100)))
        .collect();
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(6));
    assert_eq!(list_fast_leaders(&mut cluster), [0, 0, 1, 1, 2, 2]);
    cluster
}

fn list_fast_leaders(cluster: &mut TestCluster) -> Vec<u32> {
    let regions = &cluster.get_core(0).get_cluster_view().regions;
    regions
        .values()
        .take(6)
        .map(|region| region.nodes[0].0)
        .collect()
}

#[test]
fn partners_take_over_the_regions_of_a_slow_node_for_as_long_as_it_is_slow() {
    let mut cluster = start_world(9, |_| {});
    cluster.nodes[1].stall_ms = STALL_MS;
    let has_left = |cluster: &mut TestCluster| {
        [2, 3].map(|region| cluster.find_leader(RegionId(region))) == [Some(0), Some(2)]
    };
    cluster.wait_until(5, has_left);
    let version = cluster.get_core(0).get_cluster_view().version;
    cluster.run_for(Duration::from_secs(200));
    assert!(has_left(&mut cluster));
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
    cluster.assert_balanced(0);
}

#[test]
fn the_second_slow_disk_of_a_set_is_replaced_and_common_slow_disks_are_not() {
    let mut cluster = start_world(9, |_| {});
    let version = cluster.get_core(0).get_cluster_view().version;
    let set_latency = |cluster: &mut TestCluster, nodes: Range<usize>, latency_ms| {
        nodes.for_each(|node| cluster.nodes[node].sync_latency = Duration::from_millis(latency_ms));
    };
    for latency_ms in [200, 0] {
        set_latency(&mut cluster, 0..9, latency_ms);
        cluster.run_for(Duration::from_secs(15));
    }
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
    set_latency(&mut cluster, 1..3, 200);
    cluster.run_for(Duration::from_secs(10));
    let is_slow = |node: &&NodeId| (1..3).contains(&node.0);
    let view = cluster.get_core(0).get_cluster_view().clone();
    for (&id, region) in view.regions.iter().take(6) {
        assert!(!is_slow(&&NodeId(cluster.find_leader(id).unwrap())));
        assert!(!is_slow(&&region.nodes[0]) && region.nodes.iter().filter(is_slow).count() == 1);
    }
    cluster.assert_balanced(0);
}

#[test]
fn a_region_whose_physics_exceeds_its_frame_gets_its_own_node() {
    let mut cluster = start_world(9, |_| {});
    (cluster.tick_costs).insert(RegionId(2), Duration::from_millis(50));
    cluster.wait_until(10, |cluster| {
        let leaders = Vec::from_iter((0..18).map(|region| cluster.find_leader(RegionId(region))));
        leaders
            .iter()
            .filter(|&&leader| leader == leaders[2])
            .count()
            == 1
    });
    cluster.run_for(Duration::from_secs(40));
    let leaders = list_fast_leaders(&mut cluster);
    assert_eq!(
        leaders
            .iter()
            .filter(|&&leader| leader == leaders[2])
            .count(),
        1
    );
    cluster.assert_balanced(0);
}

#[test]
fn a_region_with_200_000_commands_per_second_gets_its_own_node() {
    let mut cluster = start_world(9, |_| {});
    let deadline = cluster.time + Duration::from_secs(10);
    while cluster
        .find_leader(RegionId(3))
        .is_none_or(|node| node == 1)
    {
        assert!(cluster.time < deadline, "region 3 stays on node 1");
        let commands = Vec::from_iter((0..1000).map(|key| cluster.build_command(key, mine_ore(1))));
        let request = Request::Region(RegionId(2), RegionRequest::ExecuteCommands(commands));
        cluster.submit_request(1, request);
        cluster.run_for(Duration::from_millis(5));
        cluster.responses.clear();
    }
    assert_eq!(cluster.find_leader(RegionId(2)), Some(1));
}

#[test]
fn a_slow_node_of_three_leads_again_after_it_recovers() {
    let mut cluster = start_world(3, |_| {});
    cluster.nodes[1].stall_ms = STALL_MS;
    cluster.wait_until(5, |cluster| !list_fast_leaders(cluster).contains(&1));
    cluster.nodes[1].stall_ms = 0;
    cluster.run_for(Duration::from_secs(110));
    assert!(!list_fast_leaders(&mut cluster).contains(&1));
    cluster.wait_until(20, |cluster| list_fast_leaders(cluster).contains(&1));
    cluster.assert_balanced(0);
}

#[test]
fn a_short_or_common_delay_moves_nothing() {
    let mut cluster = start_world(9, |_| {});
    let version = cluster.get_core(0).get_cluster_view().version;
    cluster.nodes[1].stall_ms = 100;
    cluster.run_for(Duration::from_millis(200));
    cluster.nodes[1].stall_ms = 0;
    cluster.run_for(Duration::from_secs(10));
    (0..9).for_each(|node| cluster.nodes[node].stall_ms = STALL_MS);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
}

#[test]
fn packet_loss_in_the_whole_network_moves_nothing() {
    let mut cluster = start_world(9, |_| {});
    let version = cluster.get_core(0).get_cluster_view().version;
    for duration_ms in [2000, 4300, 7600, 30_000] {
        degrade_network(&mut cluster);
        cluster.run_for(Duration::from_millis(duration_ms));
        cluster.loss_fraction = 0.0;
        cluster.draw_delay = |_| Duration::ZERO;
        cluster.run_for(Duration::from_secs(8));
    }
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
}

#[test]
fn a_delay_that_follows_a_region_moves_it_ever_more_rarely() {
    let mut cluster = start_world(24, |_| {});
    let mut leaders = Vec::new();
    for _ in 0..250 {
        let leader = list_fast_leaders(&mut cluster)[2];
        for (node, test_node) in (0..).zip(&mut cluster.nodes) {
            test_node.stall_ms = if node == leader { STALL_MS } else { 0 };
        }
        leaders.push(leader);
        cluster.run_for(Duration::from_secs(1));
    }
    leaders.dedup();
    // The moves are due after about 4, 34, 94 and 214 s.
    assert_eq!(leaders.len(), 5, "{leaders:?}");
}

#[test]
fn avoid_slow_nodes_can_be_disabled() {
    let mut cluster = start_world(9, |config| config.tuning.avoid_slow_nodes = false);
    cluster.nodes[1].stall_ms = STALL_MS;
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(list_fast_leaders(&mut cluster), [0, 0, 1, 1, 2, 2]);
}
