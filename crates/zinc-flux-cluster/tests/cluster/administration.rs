//! An operator's changes to a live cluster.

use std::time::Duration;

use zinc_flux_cluster::NodeId;
use zinc_flux_cluster::control::{
    ControlError, ControlRequest, ControlResponse, MemberState, TokenRecord,
};
use zinc_flux_ledger::{QuantityDefinition, QuantityId, RegionId};

use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots, start_world};

fn build_move(nodes: &[u32]) -> ControlRequest {
    ControlRequest::MoveRegion {
        region: RegionId(0),
        nodes: nodes.iter().copied().map(NodeId).collect(),
    }
}

#[test]
fn moves_a_region_to_three_other_nodes_with_a_pause_below_50_ms() {
    let mut cluster = TestCluster::new(6, |_| {});
    let plan = build_plan(6, 6, 60.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.execute_control(1, build_move(&[4, 5, 3])).unwrap();
    for _ in 0..5_000 {
        cluster.run_step();
        let pause = cluster.time - cluster.commit_times[&RegionId(0)];
        assert!(pause < Duration::from_millis(50), "pause is {pause:?}");
    }
    let group = &cluster.get_status(0).regions[0].group;
    assert_eq!(
        (group.leader, &group.replica_nodes[..]),
        (Some(NodeId(4)), &[3, 4, 5].map(NodeId)[..])
    );
    assert!(cluster.get_core(0).get_region_state(RegionId(0)).is_none());

    cluster.run_for(Duration::from_secs(40));
    assert_eq!(
        cluster.get_status(0).regions[0].group.leader,
        Some(NodeId(4))
    );
    cluster.assert_balanced(0);
}

#[test]
fn refuses_a_move_to_an_unknown_or_repeated_node() {
    let mut cluster = start_world(4, 4);
    assert!(matches!(
        cluster.expect_refusal(0, build_move(&[9])),
        ControlError::NotFound(_)
    ));
    assert!(matches!(
        cluster.expect_refusal(0, build_move(&[1, 1])),
        ControlError::Invalid(_)
    ));
    assert!(matches!(
        cluster.expect_refusal(0, build_move(&[0, 1, 2, 3])),
        ControlError::Invalid(_)
    ));
}

#[test]
fn removes_the_directory_leader_but_never_the_third_machine() {
    let mut cluster = start_world(4, 24);
    let build_removal = |node| ControlRequest::SetMemberState {
        node: NodeId(node),
        state: MemberState::Removed,
    };
    cluster.wait_until(15, |cluster| {
        matches!(
            cluster.execute_control(3, build_removal(0)).unwrap(),
            ControlResponse::Member {
                state: MemberState::Removed,
                replica_count: 0
            }
        )
    });
    cluster.wipe_node(0);
    cluster.wait_for_full_replication(3, 2);
    assert_eq!(cluster.get_status(3).nodes.len(), 3);
    assert!(matches!(
        cluster.expect_refusal(3, build_removal(1)),
        ControlError::Conflict(_)
    ));
    cluster.assert_balanced(3);
}

#[test]
fn adds_a_quantity_while_regions_are_unreachable() {
    let mut cluster = start_world(6, 6);
    let build_request = |name: &str, escrow_bound| ControlRequest::AddQuantity {
        definition: QuantityDefinition::new(name),
        escrow_bound,
    };
    for (partition_index, expected_count) in [(1, 3), (0, 0)] {
        for node in 3..6 {
            cluster.nodes[node].partition_index = partition_index;
        }
        cluster.wait_until(10, |cluster| {
            let response = cluster.execute_control(1, build_request("gold", 100)).unwrap();
            matches!(response, ControlResponse::Quantity { id: QuantityId(1), pending_region_count } if pending_region_count == expected_count)
        });
    }
    assert!(matches!(
        cluster.expect_refusal(1, build_request("gold", 5)),
        ControlError::Conflict(_)
    ));
    assert!(matches!(
        cluster.expect_refusal(1, build_request("", 5)),
        ControlError::Invalid(_)
    ));
    assert_eq!(cluster.run_audit(5, false).quantity_names, ["ore", "gold"]);
    cluster.assert_balanced(5);
}

#[test]
fn checkpoint_mode_reaches_every_replica_despite_a_partition() {
    use zinc_flux_ledger::CheckpointMode::{Covered, Exact};
    let mut cluster = start_world(6, 6);
    let build_request = |quantity: &str, mode| ControlRequest::SetCheckpointMode {
        quantity: quantity.to_owned(),
        mode,
    };
    let count_replicas = |cluster: &mut TestCluster, mode| {
        let replicas = (0..6).flat_map(|node| (0..6).map(move |id| (node, RegionId(id))));
        let has_mode = |&(node, region): &(u32, RegionId)| {
            let state = cluster.get_core(node).get_region_state(region);
            state.is_some_and(|state| state.get_quantities()[0].checkpoint_mode == mode)
        };
        replicas.filter(has_mode).count()
    };
    // The partitioned regions keep the first mode, and miss the second change entirely.
    for (partition_index, mode, expected_count, covered_count) in [
        (0, Covered, 0, 18),
        (1, Exact, 3, 9),
        (1, Covered, 3, 18),
        (0, Exact, 0, 0),
    ] {
        for node in 3..6 {
            cluster.nodes[node].partition_index = partition_index;
        }
        cluster.wait_until(10, |cluster| {
            let response = cluster.execute_control(1, build_request("ore", mode)).unwrap();
            matches!(response, ControlResponse::Quantity { pending_region_count, .. } if pending_region_count == expected_count)
                && count_replicas(cluster, Covered) == covered_count
        });
    }
    assert!(matches!(
        cluster.expect_refusal(1, build_request("gold", Covered)),
        ControlError::Invalid(_)
    ));
    cluster.assert_balanced(5);
}

#[test]
fn tokens_reach_every_node_and_survive_a_restart_without_the_directory() {
    let mut cluster = start_world(4, 4);
    let token = TokenRecord {
        name: "shop".into(),
        secret_hash: [7; 32],
        scopes: vec!["read".into()],
    };
    cluster
        .execute_control(1, ControlRequest::CreateToken(token.clone()))
        .unwrap();
    assert_eq!(cluster.get_core(1).get_cluster_view().tokens.len(), 1);
    let duplicate = TokenRecord {
        secret_hash: [8; 32],
        ..token.clone()
    };
    assert!(matches!(
        cluster.expect_refusal(1, ControlRequest::CreateToken(duplicate)),
        ControlError::Conflict(_)
    ));

    cluster.run_for(Duration::from_secs(1));
    cluster.kill_node(3);
    cluster
        .execute_control(1, ControlRequest::RevokeToken("shop".into()))
        .unwrap();
    cluster.start_node(3);
    assert_eq!(cluster.get_core(3).get_cluster_view().tokens, [token]);
    cluster.wait_until(2, |cluster| {
        cluster.get_core(3).get_cluster_view().tokens.is_empty()
    });
}
