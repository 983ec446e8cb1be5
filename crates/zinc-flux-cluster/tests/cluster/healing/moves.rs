//! A region stays reachable while it moves to nodes that have no replica of it yet, and every move ends.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{GroupId, NodeId, RegionRequest, Request, RequestError};

use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots, start_world};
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
    (targets.iter()).for_each(|node| cluster.nodes[node.0 as usize].is_disk_stalled = true);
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

    for node in &mut cluster.nodes {
        (node.partition_index, node.is_disk_stalled) = (0, false);
    }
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
        cluster.run_for(Duration::from_secs(2));
    }
    let status = cluster.get_status(0);
    assert_eq!(
        status.regions[0].group.replica_nodes[..],
        [3, 4, 5].map(NodeId)
    );
    cluster
}

/// Requests a move of region 0, as each poll of `region move` does. Returns whether it is complete.
fn request_move(cluster: &mut TestCluster, nodes: [u32; 3]) -> Result<bool, RequestError> {
    let (region, nodes) = (REGION_0, nodes.map(NodeId).to_vec());
    let response = cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })?;
    Ok(matches!(
        response,
        ControlResponse::Move {
            is_complete: true,
            ..
        }
    ))
}

fn poll_until_refused(cluster: &mut TestCluster, nodes: [u32; 3], timeout_s: u64) -> String {
    for _ in 0..timeout_s {
        match request_move(cluster, nodes) {
            Ok(is_complete) => assert!(!is_complete),
            Err(error) => return error.to_string(),
        }
        cluster.run_for(Duration::from_secs(1));
    }
    panic!("the move is still accepted after {timeout_s} s");
}

fn assert_settled_on(cluster: &mut TestCluster, nodes: [u32; 3]) {
    cluster.run_for(Duration::from_secs(3));
    let group = cluster.get_status(0).regions[0].group.clone();
    assert_eq!(group.leader, Some(group.target_nodes[0]));
    assert_eq!(group.leader, Some(NodeId(nodes[0])));
    assert!(
        (nodes.iter()).all(|&node| group.target_nodes.contains(&NodeId(node))),
        "{group:?}"
    );
    assert_eq!(
        (group.healthy_replica_count, group.blocked_cause),
        (3, None)
    );
}

#[test]
fn a_move_to_a_node_that_the_leader_cannot_reach_is_abandoned() {
    let mut cluster = start_blocked_move();
    let message = poll_until_refused(&mut cluster, [3, 4, 6], 6);
    assert!(
        message.contains("node 3, cannot reach nodes [6]"),
        "{message}"
    );
    assert_settled_on(&mut cluster, [3, 4, 5]);
    cluster.nodes[6].blocked_peers.clear();
    cluster.run_for(Duration::from_secs(10));
    cluster.wait_until(3, |cluster| request_move(cluster, [3, 4, 6]).unwrap());
}

#[test]
fn a_dead_voter_is_replaced_although_its_successor_is_unreachable() {
    let mut cluster = start_blocked_move();
    cluster.kill_process(5);
    cluster.run_for(Duration::from_secs(7));
    let group = cluster.get_status(0).regions[0].group.clone();
    assert!(!group.replica_nodes.contains(&NodeId(5)), "{group:?}");
    assert_eq!(group.healthy_replica_count, 3);
}

/// Nodes 0 to 2 have no host, and nodes 3 and 4 share a rack. Region 0 is on nodes 3, 0 and 1.
fn start_storage_tier() -> TestCluster {
    let mut cluster = TestCluster::new(3, |config| {
        config.requires_region_ready = config.node_id.0 < 3;
        config.rack = Some([0, 1, 2, 2, 2][config.node_id.0 as usize].to_string());
    });
    let plan = build_plan(3, 1, 1.0);
    cluster.begin_world(&plan);
    cluster.create_region(0, &build_snapshots(&plan)[0]);
    (3..5).for_each(|_| _ = cluster.add_node());
    cluster.run_for(Duration::from_secs(2));
    cluster.wait_until(3, |cluster| request_move(cluster, [3, 0, 1]).unwrap());
    cluster
}

#[test]
fn a_region_moves_between_hosts_whose_followers_cannot_lead() {
    let mut cluster = start_storage_tier();
    cluster.wait_until(3, |cluster| request_move(cluster, [4, 0, 1]).unwrap());
    let (node, state) = (NodeId(4), zinc_flux_cluster::control::MemberState::Draining);
    (cluster.execute_control(0, ControlRequest::SetMemberState { node, state })).unwrap();
    // The first substitute may be node 2, and that move is abandoned.
    cluster.wait_until(70, |cluster| {
        cluster.get_core(4).get_region_ids().is_empty()
    });
    assert_eq!(cluster.find_leader(REGION_0), Some(3));
}

#[test]
fn a_move_to_a_node_without_a_host_is_listed_and_then_abandoned() {
    // The first move changes only the leader.
    for nodes in [[0, 1, 3], [2, 0, 1]] {
        let mut cluster = start_storage_tier();
        assert_eq!(request_move(&mut cluster, nodes), Ok(false));
        cluster.run_for(Duration::from_secs(35));
        let cause = cluster.get_status(0).regions[0].group.blocked_cause.clone();
        assert!(cause.unwrap().contains("has not finished within 30s"));
        let message = poll_until_refused(&mut cluster, nodes, 30);
        assert!(message.contains("host is not ready"), "{message}");
        assert_settled_on(&mut cluster, [3, 0, 1]);
    }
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
