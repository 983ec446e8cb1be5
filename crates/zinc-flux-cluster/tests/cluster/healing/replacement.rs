//! When the replicas of a failed node are replaced.

use std::time::Duration;

use zinc_flux_cluster::NodeId;
use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_ledger::RegionId;

use crate::harness::TestCluster;
use crate::operator::start_world;

fn count_placements(cluster: &mut TestCluster, observer: u32, node: u32) -> usize {
    let view = cluster.get_core(observer).get_cluster_view();
    (view.regions.values().map(|region| &region.nodes))
        .chain(view.shards.iter().map(|shard| &shard.nodes))
        .chain([&view.directory_nodes])
        .filter(|nodes| nodes.contains(&NodeId(node)))
        .count()
}

/// Returns whether every group of the running nodes has three voters without `node`.
fn is_replaced(cluster: &mut TestCluster, node: u32) -> bool {
    let other_nodes = cluster.list_reachable_nodes().into_iter();
    other_nodes.filter(|&other| other != node).all(|other| {
        let replication = cluster.get_core(other).get_replication();
        (replication
            .iter_groups()
            .filter_map(|group| replication.get_route(group)))
        .all(|route| route.voters.len() == 3 && !route.voters.contains(&NodeId(node)))
    })
}

#[test]
fn a_dead_node_is_replaced_within_5_s() {
    // Node 0 leads the directory.
    for (node, delay_ms) in [0, 4]
        .into_iter()
        .flat_map(|node| [0, 300, 600].map(|ms| (node, ms)))
    {
        let mut cluster = start_world(9, 90);
        cluster.run_for(Duration::from_millis(3000 + delay_ms));
        cluster.kill_node(node);
        cluster.wait_until(5, |cluster| is_replaced(cluster, node));
    }
}

#[test]
fn an_announced_shutdown_delays_the_replacement_to_10_s() {
    for node in [0, 4] {
        let mut cluster = start_world(9, 18);
        cluster.run_for(Duration::from_secs(3));
        let placement_count = count_placements(&mut cluster, 8, node);
        cluster.terminate_process(node);
        cluster.run_for(Duration::from_secs(8));
        assert_eq!(count_placements(&mut cluster, 8, node), placement_count);
        cluster.wait_until(5, |cluster| is_replaced(cluster, node));
    }
}

#[test]
fn a_slow_node_keeps_its_replicas() {
    let mut cluster = start_world(9, 18);
    cluster.nodes[4].sync_latency = Duration::from_secs(3);
    for node in 0..9 {
        (cluster.nodes[4].peer_delays).insert(node, Duration::from_millis(400));
    }
    let placement_count = count_placements(&mut cluster, 0, 4);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(count_placements(&mut cluster, 0, 4), placement_count);
}

#[test]
fn a_node_in_a_crash_loop_is_replaced_and_used_again_after_it() {
    let mut cluster = start_world(5, 10);
    cluster.run_for(Duration::from_secs(3));
    for crash_count in 1..=10 {
        cluster.kill_process(1);
        cluster.run_for(Duration::from_millis(500));
        cluster.start_node(1);
        cluster.run_for(Duration::from_secs(1));
        match crash_count {
            1 => assert!(count_placements(&mut cluster, 0, 1) > 0),
            2 => {}
            _ => assert!(is_replaced(&mut cluster, 1), "crash_count {crash_count}"),
        }
    }
    cluster.run_for(Duration::from_secs(55));
    assert_eq!(count_placements(&mut cluster, 0, 1), 0);
    cluster.wait_until(30, |cluster| count_placements(cluster, 0, 1) > 0);
}

#[test]
fn repeated_announced_restarts_are_no_crash_loop() {
    let mut cluster = start_world(5, 10);
    let placement_count = count_placements(&mut cluster, 0, 1);
    for _ in 0..5 {
        cluster.terminate_process(1);
        cluster.start_node(1);
        cluster.run_for(Duration::from_secs(2));
    }
    assert_eq!(count_placements(&mut cluster, 0, 1), placement_count);
}

#[test]
fn a_target_with_a_slow_disk_does_not_count_as_unreachable() {
    let mut cluster = start_world(9, 9);
    let (region, nodes) = (RegionId(4), [4, 5, 7].map(NodeId).to_vec());
    cluster.nodes[7].sync_latency = Duration::from_secs(6);
    (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    cluster.run_for(Duration::from_secs(20));
    let target_nodes = cluster.get_status(0).regions[4].group.target_nodes.clone();
    assert_eq!(target_nodes[..], [4, 5, 7].map(NodeId));
}

#[test]
fn a_node_that_has_run_for_10_s_after_a_crash_loop_is_the_last_substitute() {
    let mut cluster = start_world(4, 8);
    cluster.run_for(Duration::from_secs(3));
    cluster.crash_nodes(&[3], 3);
    cluster.wait_until(5, |cluster| is_replaced(cluster, 3));
    cluster.kill_node(1);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(count_placements(&mut cluster, 0, 3), 0);
    cluster.wait_until(10, |cluster| is_replaced(cluster, 1));
    let version = cluster.get_core(0).get_cluster_view().version;
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
}

#[test]
fn recurring_pauses_of_many_machines_delay_replacement_until_they_end() {
    let mut cluster = start_world(12, 24);
    let directory_nodes = cluster
        .get_core(0)
        .get_cluster_view()
        .directory_nodes
        .clone();
    let nodes = Vec::from_iter((0..12).filter(|&node| !directory_nodes.contains(&NodeId(node))));
    let pause_node = |cluster: &mut TestCluster, node: u32, duration_s| {
        cluster.nodes[node as usize].stall_ms = 100;
        cluster.run_for(Duration::from_secs(duration_s));
        cluster.nodes[node as usize].stall_ms = 0;
    };
    let has_replicas = |cluster: &mut TestCluster, node| {
        let mut regions = cluster.get_core(0).get_cluster_view().regions.values();
        regions.any(|region| region.nodes.contains(&NodeId(node)))
    };
    for &node in &nodes[..3] {
        pause_node(&mut cluster, node, 4);
    }
    cluster.run_for(Duration::from_secs(2));
    pause_node(&mut cluster, nodes[8], 5);
    assert!(has_replicas(&mut cluster, nodes[8]));

    cluster.run_for(Duration::from_secs(35));
    assert!(has_replicas(&mut cluster, nodes[7]));
    pause_node(&mut cluster, nodes[7], 5);
    assert!(!has_replicas(&mut cluster, nodes[7]));
}
