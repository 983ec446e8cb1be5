//! Placement when some nodes run their ticks late.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{CoreConfig, NodeId};
use zinc_flux_ledger::{RegionId, TickRate};

use crate::handover::degrade_network;
use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots};

const STALL_MS: u128 = 30;

/// Each node leads two regions. Those of the first three nodes tick at 60 Hz, the others at 1 Hz.
fn start_world(node_count: u32, configure_node: fn(&mut CoreConfig)) -> TestCluster {
    let mut cluster = TestCluster::new(node_count, configure_node);
    let mut plan = build_plan(node_count, 2 * node_count, 1.0);
    for region in &mut Arc::make_mut(&mut plan).definition.regions[..6] {
        region.tick_rate = TickRate::try_from(60.0).unwrap();
    }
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
fn fast_regions_leave_a_slow_node_together_and_do_not_return() {
    let mut cluster = start_world(9, |_| {});
    cluster.nodes[1].stall_ms = STALL_MS;
    cluster.wait_until(5, |cluster| {
        let leaders = [2, 3].map(|region| cluster.find_leader(RegionId(region)));
        leaders[0] == leaders[1] && leaders[0] > Some(2)
    });
    cluster.run_for(Duration::from_secs(100));
    let regions = &cluster.get_core(0).get_cluster_view().regions;
    assert!(
        regions
            .values()
            .take(6)
            .all(|region| region.nodes[0] != NodeId(1))
    );
    assert!(!regions[&RegionId(2)].nodes.contains(&NodeId(1)));
    cluster.assert_balanced(0);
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
