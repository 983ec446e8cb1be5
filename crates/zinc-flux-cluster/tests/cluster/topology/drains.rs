//! Nodes that are removed while an addition or a move replicates regions to them.

use zinc_flux_cluster::control::MemberState;
use zinc_flux_replication::{GroupId, NodeId};

use zinc_flux_ledger::AccountTrace;

use super::placements::{DIRECTORY_NODES, REGION_1_NODES};
use super::*;
use crate::operator::start_world;

const ADDED_REGION_COUNT: u32 = 400;

/// Removes nodes 3 to 5, and kills each as soon as its removal has succeeded.
fn remove_and_kill_nodes(cluster: &mut TestCluster) {
    let mut remaining_nodes = vec![3, 4, 5];
    cluster.wait_until(120, |cluster| {
        remaining_nodes.retain(|&node| {
            let request = ControlRequest::SetMemberState {
                node: NodeId(node),
                state: MemberState::Removed,
            };
            let is_removed = matches!(
                cluster.execute_control(0, request),
                Ok(ControlResponse::Member {
                    state: MemberState::Removed,
                    ..
                })
            );
            if is_removed {
                cluster.kill_node(node);
            }
            !is_removed
        });
        remaining_nodes.is_empty()
    });
}

#[test]
fn removed_nodes_hold_no_region_of_an_addition_in_progress() {
    let mut cluster = TestCluster::with_world(6, 6, 1.0);
    let regions = (0..ADDED_REGION_COUNT).map(|index| NewRegion {
        tick_rate: TickRate::from_hz(0.1).unwrap(),
        ..build_region(RegionId(DUNGEON.0 + index))
    });
    cluster.begin_change(build_addition(regions.collect(), &[]));
    cluster.run_for(Duration::from_millis(100));
    remove_and_kill_nodes(&mut cluster);
    cluster.wait_for_version(1);
    assert_eq!(cluster.take_backup().len(), 6 + ADDED_REGION_COUNT as usize);
}

/// The delays cover the period of the directory's rounds, one of which reverts the placement.
#[test]
fn removed_nodes_hold_no_region_that_has_begun_to_move_to_them() {
    for delay_ms in (0..1000).step_by(20) {
        let mut cluster = TestCluster::with_world(3, 1, 1.0);
        let nodes = Vec::from_iter((0..3).map(|_| NodeId(cluster.add_node())));
        cluster.run_for(Duration::from_millis(2000 + delay_ms));
        let region = REGION_0;
        (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
        remove_and_kill_nodes(&mut cluster);
        cluster.wait_for_full_replication(0, 10);
        cluster.assert_balanced(0);
    }
}

#[test]
fn a_move_that_cannot_finish_delays_no_other_removal_after_a_failover_of_the_directory() {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let nodes = [(); 5].map(|()| NodeId(cluster.add_node()));
    cluster.run_for(Duration::from_secs(2));
    let set_state = |cluster: &mut TestCluster, state| {
        let request = ControlRequest::SetMemberState {
            node: nodes[4],
            state,
        };
        cluster.execute_control(0, request).unwrap()
    };
    let move_region = |cluster: &mut TestCluster, indexes: [usize; 3]| {
        let (region, nodes) = (REGION_0, indexes.map(|index| nodes[index]).to_vec());
        (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
        cluster.run_for(Duration::from_secs(5));
    };
    set_state(&mut cluster, MemberState::Draining);
    move_region(&mut cluster, [0, 1, 2]);
    cluster.nodes[nodes[3].0 as usize].blocked_peers = vec![3, 4, 5];
    move_region(&mut cluster, [0, 1, 3]);
    let leader = cluster.get_status(0).directory.leader.unwrap().0;
    cluster.kill_process(leader);
    cluster.start_node(leader);
    cluster.run_for(Duration::from_secs(8));
    assert_eq!(
        cluster.get_status(0).regions[0].group.replica_nodes[..],
        nodes[..3]
    );
    let response = set_state(&mut cluster, MemberState::Removed);
    assert!(
        matches!(
            response,
            ControlResponse::Member {
                state: MemberState::Removed,
                ..
            }
        ),
        "{response:?}"
    );
}

/// The leader's other moves cannot finish, so each occupies its queue until a timeout.
#[test]
fn removed_nodes_hold_no_region_whose_move_is_queued() {
    const REGION_COUNT: u32 = 320;
    let mut cluster = TestCluster::with_world(3, REGION_COUNT, 0.01);
    (3..9).for_each(|_| _ = cluster.add_node());
    cluster.run_for(Duration::from_secs(2));
    let submit_move = |cluster: &mut TestCluster, id, nodes: [u32; 3]| {
        let (region, nodes) = (RegionId(id), nodes.map(NodeId).to_vec());
        let request = ControlRequest::MoveRegion { region, nodes };
        cluster.submit_request(0, Request::Control(request));
    };
    (0..REGION_COUNT).for_each(|id| submit_move(&mut cluster, id, [3, 4, 5]));
    cluster.run_for(Duration::from_secs(15));
    cluster.nodes[6].blocked_peers = vec![3];
    (1..REGION_COUNT).for_each(|id| submit_move(&mut cluster, id, [3, 4, 6]));
    cluster.run_for(Duration::from_secs(2));
    submit_move(&mut cluster, 0, [3, 7, 8]);
    cluster.run_for(Duration::from_millis(150));
    // Reports still reach the directory, but no response leaves it.
    for node in &mut cluster.nodes[..3] {
        node.peer_delays = (3..9).map(|peer| (peer, Duration::from_secs(60))).collect();
    }
    submit_move(&mut cluster, 0, [3, 4, 5]);
    let mut is_removed = false;
    for _ in 0..60 {
        cluster.run_for(Duration::from_millis(250));
        let request = ControlRequest::SetMemberState {
            node: NodeId(7),
            state: MemberState::Removed,
        };
        is_removed |= matches!(
            cluster.execute_control(0, request),
            Ok(ControlResponse::Member {
                state: MemberState::Removed,
                ..
            })
        );
    }
    let replication = cluster.get_core(3).get_replication();
    let voters = replication.get_route(GroupId(0)).unwrap().voters;
    assert!(voters.contains(&NodeId(7)), "the queued move did not start");
    assert!(!is_removed, "node 7 was removed before it became a voter");
}

#[test]
fn parcel_of_an_outdated_trace_is_not_pending_after_the_removal_of_its_border() {
    let mut cluster = start_world(6, 2);
    cluster.complete_move(0, REGION_0, DIRECTORY_NODES);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.execute_operation(REGION_0, mine_ore(5));
    for node in REGION_1_NODES {
        cluster.kill_process(node);
    }
    cluster.execute_operation(REGION_0, carry_player(REGION_1));
    let trace = (cluster.get_leader_state(REGION_0)).trace_account(PLAYER, 0, None);
    let AccountTrace::Departed {
        parcel: Some((parcel, _)),
        ..
    } = trace
    else {
        panic!("{trace:?}");
    };
    for node in REGION_1_NODES {
        cluster.start_node(node);
    }
    cluster.wait_for_full_replication(0, 40);
    cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    let trace = (cluster.get_leader_state(REGION_1)).trace_account(PLAYER, 0, Some(parcel));
    let parcel = expect_variant!(trace, AccountTrace::BorderAbsent);
    // The heir of a removed sender answers in its place, like region 1 here.
    for region in BORDER {
        let state = cluster.get_leader_state(region);
        assert_eq!(
            state.trace_account(PLAYER, 0, Some(parcel)),
            state.trace_account(PLAYER, 0, None)
        );
    }
}
