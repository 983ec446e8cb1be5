//! A region stays reachable while it moves to nodes that have no replica of it yet.

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{GroupId, NodeId, RegionRequest, Request};

use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::player::{PLAYER, REGION_0};

fn assert_reachable_from(cluster: &mut TestCluster, node: u32) {
    let start_time = cluster.time;
    let request = Request::Region(REGION_0, RegionRequest::ReadAccount(PLAYER));
    cluster.execute_request(node, request).unwrap();
    assert!(cluster.time - start_time < Duration::from_secs(1));
}

#[test]
fn a_region_is_reachable_while_its_move_to_three_other_nodes_stalls() {
    let mut cluster = start_world(9, 1);
    cluster.run_for(Duration::from_secs(3));
    let view = cluster.get_core(0).get_cluster_view().clone();
    let sources = &view.regions[&REGION_0].nodes;
    let mut other_nodes = Vec::from_iter((0..9).map(NodeId).filter(|node| !sources.contains(node)));
    other_nodes.sort_by_key(|node| view.directory_nodes.contains(node));
    let (targets, observer) = (&other_nodes[..3], other_nodes[3].0);
    let request = ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: targets.to_vec(),
    };
    let id = cluster.submit_request(observer, Request::Control(request));
    (targets.iter()).for_each(|node| cluster.nodes[node.0 as usize].partition_index = 1);
    cluster.wait_for_response(id).unwrap();
    cluster.run_for(Duration::from_secs(2));
    assert_reachable_from(&mut cluster, observer);

    // The stored view suffices, without the directory.
    let directory_nodes = view.directory_nodes.iter();
    for node in directory_nodes.filter(|node| !sources.contains(node)) {
        cluster.nodes[node.0 as usize].partition_index = 1;
    }
    cluster.kill_process(observer);
    cluster.start_node(observer);
    assert_reachable_from(&mut cluster, observer);

    (cluster.nodes.iter_mut()).for_each(|node| node.partition_index = 0);
    cluster.wait_until(20, |cluster| {
        cluster.find_leader(REGION_0) == Some(targets[0].0)
    });
    cluster.run_for(Duration::from_secs(5));
    cluster.kill_process(observer);
    cluster.start_node(observer);
    // The stored view no longer lists the sources first.
    let core = cluster.get_core(observer);
    assert_eq!(core.get_leader_hint(GroupId(0)), Some(targets[0]));
}
