//! Revoked tokens and removed nodes, on nodes that cannot reach the directory.

use std::time::Duration;

use zinc_flux_cluster::control::{
    AccessStatus, ControlError, ControlRequest, ControlResponse, MemberState, TokenRecord,
};
use zinc_flux_cluster::{NodeId, RegionRequest, Request, RequestError};
use zinc_flux_ledger::RegionId;

use crate::harness::TestCluster;
use crate::operator::start_world;

fn get_access_status(cluster: &mut TestCluster, node: u32) -> AccessStatus {
    let now = cluster.time;
    cluster.get_core(node).get_access_status(now)
}

fn remove_node(cluster: &mut TestCluster, node: u32) {
    let (node, state) = (NodeId(node), MemberState::Removed);
    cluster.wait_until(30, |cluster| {
        let response = cluster.execute_control(0, ControlRequest::SetMemberState { node, state });
        matches!(
            response,
            Ok(ControlResponse::Member {
                state: MemberState::Removed,
                ..
            })
        )
    });
}

#[test]
fn revocation_spreads_from_the_leader_that_an_isolated_node_forwards_to() {
    let mut cluster = start_world(24, 24);
    let token = TokenRecord {
        name: "shop".into(),
        secret_hash: [7; 32],
        scopes: vec!["read".into()],
    };
    cluster
        .execute_control(0, ControlRequest::CreateToken(token))
        .unwrap();
    cluster.run_for(Duration::from_secs(1));
    // Node 23 shares no group with node 10, and node 10 is not a seed.
    cluster.nodes[23].blocked_peers = (0..23).filter(|&peer| peer != 10).collect();
    cluster
        .execute_control(0, ControlRequest::RevokeToken("shop".into()))
        .unwrap();
    assert_eq!(cluster.get_core(23).get_cluster_view().tokens.len(), 1);
    cluster.wait_until(2, |cluster| {
        cluster.submit_request(23, Request::Region(RegionId(10), RegionRequest::GetStatus));
        cluster.get_core(23).get_cluster_view().tokens.is_empty()
    });
}

#[test]
fn tokens_stay_confirmed_without_the_directory_but_not_without_peers() {
    let mut cluster = start_world(6, 2);
    let idle_node = cluster.add_node();
    cluster.wait_until(5, |cluster| {
        cluster.get_core(idle_node).get_cluster_view().is_running()
    });
    (0..3).for_each(|node| cluster.kill_node(node));
    for _ in 0..700 {
        cluster.run_for(Duration::from_millis(100));
        for node in [3, idle_node] {
            assert_eq!(
                get_access_status(&mut cluster, node),
                AccessStatus::Confirmed
            );
        }
    }
    assert_eq!(cluster.get_core(idle_node).get_region_ids(), []);
    for (partition_index, timeout_s, expected_status) in [
        (1, 6, AccessStatus::Unconfirmed),
        (0, 1, AccessStatus::Confirmed),
    ] {
        cluster.nodes[3].partition_index = partition_index;
        cluster.wait_until(timeout_s, |cluster| {
            get_access_status(cluster, 3) == expected_status
        });
    }
}

#[test]
fn requests_of_a_removed_node_are_not_served() {
    let mut cluster = start_world(4, 4);
    let request = Request::Region(RegionId(0), RegionRequest::GetStatus);
    cluster.execute_request(3, request.clone()).unwrap();
    remove_node(&mut cluster, 3);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(
        cluster.execute_request(3, request).err(),
        Some(RequestError::Timeout)
    );
}

#[test]
fn node_that_learns_of_its_removal_ends_its_requests() {
    let mut cluster = start_world(4, 4);
    remove_node(&mut cluster, 3);
    cluster.run_for(Duration::from_secs(2));
    let request = Request::Control(ControlRequest::Audit {
        retains_state: false,
    });
    let pending_id = cluster.submit_request(3, request.clone());
    let (start_time, view) = (cluster.time, cluster.get_core(0).get_cluster_view());
    let version = view.get_access_version();
    cluster.get_core(3).handle_removal_notice(version);
    let error = cluster.wait_for_response(pending_id).err();
    assert_eq!(error, Some(RequestError::Timeout));
    let error = cluster.execute_request(3, request).unwrap_err();
    assert!(error.to_string().contains("was removed"), "{error}");
    assert!(cluster.time < start_time + Duration::from_secs(1));
}

#[test]
fn partner_that_missed_a_removal_rejoins_without_the_removed_node() {
    let mut cluster = start_world(6, 6);
    cluster.kill_process(4);
    remove_node(&mut cluster, 5);
    cluster.kill_process(5);
    cluster.start_node(4);
    cluster.wait_until(30, |cluster| {
        cluster
            .list_blockers(4, ControlRequest::CheckReadiness)
            .is_empty()
    });
    cluster.wait_for_full_replication(0, 30);
    assert_eq!(cluster.get_core(4).get_removed_nodes(), [NodeId(5)]);
    cluster.assert_balanced(4);
}

/// Starts a world with a token, which nodes 4 and 5 keep because they are cut off during its revocation.
fn start_world_with_missed_revocation(
    prepare_partition: impl FnOnce(&mut TestCluster),
) -> TestCluster {
    let mut cluster = start_world(6, 6);
    let token = TokenRecord {
        name: "shop".into(),
        secret_hash: [7; 32],
        scopes: vec!["read".into()],
    };
    cluster
        .execute_control(0, ControlRequest::CreateToken(token))
        .unwrap();
    cluster.run_for(Duration::from_secs(1));
    for node in [4, 5] {
        cluster.nodes[node].partition_index = 1;
    }
    prepare_partition(&mut cluster);
    cluster
        .execute_control(0, ControlRequest::RevokeToken("shop".into()))
        .unwrap();
    cluster
}

#[track_caller]
fn assert_token_is_refused(cluster: &mut TestCluster, node: u32) {
    assert!(
        cluster.get_core(node).get_cluster_view().tokens.is_empty()
            || get_access_status(cluster, node) != AccessStatus::Confirmed,
        "node {node} accepts a revoked token"
    );
}

#[test]
fn delayed_answer_of_a_peer_confirms_no_token() {
    let mut cluster = start_world_with_missed_revocation(|cluster| {
        cluster.run_for(Duration::from_secs(3));
        cluster.nodes[4]
            .peer_delays
            .insert(5, Duration::from_secs(10));
        cluster.run_for(Duration::from_secs(2));
        cluster.nodes[4]
            .peer_delays
            .insert(5, Duration::from_secs(1000));
    });
    cluster.run_for(Duration::from_secs(10));
    assert_token_is_refused(&mut cluster, 5);
}

#[test]
fn node_that_hears_of_a_revocation_and_cannot_fetch_it_refuses_the_token() {
    let mut cluster =
        start_world_with_missed_revocation(|cluster| cluster.run_for(Duration::from_secs(3)));
    cluster.run_for(Duration::from_secs(2));
    // Only the packets from node 3 to node 5 arrive.
    cluster.nodes[3].partition_index = 1;
    cluster.nodes[3].blocked_peers = vec![4];
    cluster.nodes[5]
        .peer_delays
        .insert(3, Duration::from_secs(1000));
    cluster.run_for(Duration::from_secs(10));
    assert_token_is_refused(&mut cluster, 5);
}

/// Commands must continue without the directory, and these nodes cannot tell its loss from a partition.
#[test]
#[should_panic(expected = "node 5 accepts a revoked token")]
fn nodes_that_all_missed_a_revocation_refuse_the_token() {
    let mut cluster = start_world_with_missed_revocation(|_| {});
    cluster.run_for(Duration::from_secs(10));
    assert_token_is_refused(&mut cluster, 5);
}

#[test]
#[should_panic(expected = "node 4 admits the removed node")]
fn node_that_missed_a_removal_refuses_the_removed_node() {
    let mut cluster = start_world(6, 6);
    cluster.nodes[4].partition_index = 1;
    remove_node(&mut cluster, 5);
    cluster.nodes[5].partition_index = 1;
    cluster.nodes[5].blocked_peers = vec![0, 1, 2, 3];
    cluster.run_for(Duration::from_secs(2));
    let removed_nodes = cluster.get_core(4).get_removed_nodes();
    assert_eq!(removed_nodes, [NodeId(5)], "node 4 admits the removed node");
}

#[test]
fn concurrent_creations_cannot_share_a_secret() {
    let mut cluster = start_world(3, 1);
    let ids = ["shop", "viewer"].map(|name| {
        let token = TokenRecord {
            name: name.into(),
            secret_hash: [7; 32],
            scopes: vec!["read".into()],
        };
        cluster.submit_request(0, Request::Control(ControlRequest::CreateToken(token)))
    });
    let errors = Vec::from_iter((ids.iter()).filter_map(|&id| cluster.wait_for_response(id).err()));
    assert!(
        matches!(
            errors[..],
            [RequestError::Control(ControlError::Conflict(_))]
        ),
        "{errors:?}"
    );
    assert_eq!(cluster.get_core(0).get_cluster_view().tokens.len(), 1);
}
