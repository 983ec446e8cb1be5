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

/// Starts a move of region 0 from nodes 3, 4 and 5 to nodes 3, 4 and 6. Those three cannot reach node 6.
fn start_blocked_move() -> TestCluster {
    let mut cluster = start_world(3, 1);
    (3..7).for_each(|_| _ = cluster.add_node());
    cluster.run_for(Duration::from_secs(2));
    cluster.nodes[6].blocked_peers = vec![3, 4, 5];
    for nodes in [[3, 4, 5], [3, 4, 6]] {
        let (region, nodes) = (REGION_0, nodes.map(NodeId).to_vec());
        (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
        cluster.run_for(Duration::from_secs(5));
    }
    let status = cluster.get_status(0);
    assert_eq!(
        status.regions[0].group.replica_nodes[..],
        [3, 4, 5].map(NodeId)
    );
    cluster
}

#[test]
fn status_names_a_move_that_has_not_finished_within_30_s() {
    let mut cluster = start_blocked_move();
    let get_cause =
        |cluster: &mut TestCluster| cluster.get_status(0).regions[0].group.blocked_cause.clone();
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(get_cause(&mut cluster), None);
    // `region move` polls by repeating its request.
    let (region, nodes) = (REGION_0, [3, 4, 6].map(NodeId).to_vec());
    (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    cluster.run_for(Duration::from_secs(10));
    assert!(get_cause(&mut cluster).is_some_and(|cause| cause.contains("target_replicas")));
    cluster.nodes[6].blocked_peers.clear();
    cluster.wait_until(10, |cluster| get_cause(cluster).is_none());
}

/// An open bug: the directory keeps a target that reports to it, although the leader cannot reach it.
#[test]
#[should_panic(expected = "the dead voter is not replaced")]
fn a_dead_voter_is_replaced_although_its_successor_is_unreachable() {
    let mut cluster = start_blocked_move();
    cluster.kill_process(5);
    cluster.run_for(Duration::from_secs(60));
    let status = cluster.get_status(0);
    assert!(
        !status.regions[0].group.replica_nodes.contains(&NodeId(5)),
        "the dead voter is not replaced"
    );
}

/// An open bug: only a readiness check drops a group that has left the node.
#[test]
#[should_panic(expected = "have not finished replacing this node")]
fn a_later_outage_of_a_moved_region_leaves_its_former_nodes_ready() {
    let mut cluster = start_world(3, 1);
    let nodes = Vec::from_iter((0..3).map(|_| NodeId(cluster.add_node())));
    cluster.run_for(Duration::from_secs(2));
    let region = REGION_0;
    (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    cluster.run_for(Duration::from_secs(10));
    (3..6).for_each(|node| cluster.kill_process(node));
    cluster.run_for(Duration::from_secs(3));
    let blockers = cluster.list_blockers(0, ControlRequest::CheckReadiness);
    assert!(blockers.is_empty(), "{blockers:?}");
}
