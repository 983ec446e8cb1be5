//! Restart checks that pass reserve the restart.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse, plan_restart};
use zinc_flux_cluster::{NodeId, Request, RequestResult, Response};

use crate::harness::TestCluster;
use crate::operator::start_world;

fn build_request(node: u32) -> Request {
    let (node, permits_pause) = (NodeId(node), true);
    Request::Control(ControlRequest::ReserveRestart {
        node,
        permits_pause,
    })
}

fn is_approval(result: RequestResult) -> bool {
    match result {
        Ok(Response::Control(ControlResponse::RestartCheck(check))) => check.blockers.is_empty(),
        other => panic!("expected a restart check: {other:?}"),
    }
}

fn reserve_restart(cluster: &mut TestCluster, node: u32) -> bool {
    is_approval(cluster.execute_request(node, build_request(node)))
}

fn start_healthy_world(node_count: u32, region_count: u32) -> TestCluster {
    let mut cluster = start_world(node_count, region_count);
    cluster.wait_for_full_replication(0, 20);
    cluster
}

#[test]
fn concurrent_checks_never_approve_partners_and_failed_ones_reserve_nothing() {
    let mut approval_counts = [0; 2];
    for seed in 0..30 {
        let (mut cluster, mut random) = (start_healthy_world(3, 1), fastrand::Rng::with_seed(seed));
        cluster.draw_delay = |random| Duration::from_millis(random.u64(..5));
        let ids = [0, 1, 2].map(|node| {
            cluster.run_for(Duration::from_millis(random.u64(..seed / 2 + 1)));
            cluster.submit_request(random.u32(..3), build_request(node))
        });
        let approvals = ids.map(|id| is_approval(cluster.wait_for_response(id)));
        let approval_count = approvals.iter().filter(|&&is_approved| is_approved).count();
        assert!(approval_count <= 1, "seed {seed}: {approvals:?}");
        approval_counts[approval_count] += 1;
        cluster.run_for(Duration::from_millis(100));
        for node in 0..3 {
            let is_expected = approvals[node as usize] || (approval_count, node) == (0, 0);
            assert_eq!(
                reserve_restart(&mut cluster, node),
                is_expected,
                "seed {seed}"
            );
        }
    }
    assert!(
        approval_counts.iter().all(|&count| count > 0),
        "{approval_counts:?}"
    );
}

#[test]
fn reservation_ends_with_the_restart_or_after_a_minute() {
    let mut cluster = start_healthy_world(3, 1);
    let preview = Request::Control(ControlRequest::CheckRestart(NodeId(1)));
    assert!(is_approval(cluster.execute_request(0, preview.clone())));
    assert!(reserve_restart(&mut cluster, 0));
    assert!(!is_approval(cluster.execute_request(0, preview)));
    cluster.run_for(Duration::from_secs(58));
    assert!(!reserve_restart(&mut cluster, 1));
    cluster.run_for(Duration::from_secs(2));
    assert!(reserve_restart(&mut cluster, 1));

    // The crash of a partner loses only its copy of the reservation.
    cluster.kill_process(2);
    cluster.start_node(2);
    cluster.run_for(Duration::from_secs(3));
    assert!(!reserve_restart(&mut cluster, 2));
    cluster.kill_process(1);
    cluster.start_node(1);
    cluster.wait_until(3, |cluster| reserve_restart(cluster, 2));
}

#[test]
fn node_that_was_silent_for_its_check_stays_reserved_until_it_restarts() {
    let mut cluster = start_healthy_world(3, 1);
    cluster.nodes[2].partition_index = 1;
    cluster.wait_until(20, |cluster| {
        is_approval(cluster.execute_request(0, build_request(2)))
    });
    cluster.nodes[2].partition_index = 0;
    cluster.wait_for_full_replication(0, 20);
    cluster.run_for(Duration::from_secs(3));
    assert!(!reserve_restart(&mut cluster, 0));
    cluster.kill_process(2);
    cluster.start_node(2);
    cluster.wait_until(3, |cluster| reserve_restart(cluster, 0));
}

#[test]
fn whole_batch_of_the_plan_is_approved_and_restarts_while_every_region_ticks() {
    let mut cluster = start_healthy_world(9, 9);
    let batches = plan_restart(
        cluster.get_core(0).get_cluster_view(),
        usize::MAX.try_into().unwrap(),
    );
    assert_eq!(batches.len(), 3);
    for nodes in batches {
        for node in &nodes {
            cluster.wait_until(10, |cluster| reserve_restart(cluster, node.0));
        }
        let now = cluster.get_now();
        nodes
            .iter()
            .for_each(|node| cluster.get_core(node.0).begin_shutdown(now));
        cluster.wait_until(5, |cluster| {
            nodes
                .iter()
                .all(|node| cluster.get_core(node.0).is_shutdown_complete())
        });
        nodes.iter().for_each(|node| cluster.kill_process(node.0));
        cluster.wait_for_ticks(1);
        nodes.iter().for_each(|node| cluster.start_node(node.0));
    }
    cluster.assert_balanced(0);
}

#[test]
fn balancing_makes_approved_nodes_partners_only_after_a_restart() {
    let mut cluster = start_healthy_world(3, 12);
    assert!(reserve_restart(&mut cluster, 0));
    let node = cluster.add_node();
    cluster.wait_until(5, |cluster| {
        let result = cluster.execute_request(node, build_request(node));
        result.is_ok() && is_approval(result)
    });
    let has_shared_region = |cluster: &mut TestCluster| {
        let regions = &cluster.get_core(1).get_cluster_view().regions;
        (regions.values()).any(|region| {
            [0, node]
                .iter()
                .all(|&id| region.nodes.contains(&NodeId(id)))
        })
    };
    cluster.run_for(Duration::from_secs(40));
    assert!(!has_shared_region(&mut cluster));
    cluster.kill_process(node);
    cluster.start_node(node);
    cluster.wait_until(15, has_shared_region);
}

#[test]
fn reservations_work_without_the_directory() {
    let mut cluster = start_healthy_world(6, 4);
    let directory_nodes = cluster.get_status(0).directory.replica_nodes.clone();
    directory_nodes
        .iter()
        .for_each(|node| cluster.kill_process(node.0));
    let nodes = cluster.list_reachable_nodes();
    assert!(reserve_restart(&mut cluster, nodes[0]));
    assert!(!reserve_restart(&mut cluster, nodes[1]));
}

#[test]
fn check_that_outlasts_the_restart_does_not_reserve_the_next_process() {
    let mut cluster = start_healthy_world(3, 1);
    // The partners report before the restart, and node 2 after it.
    (cluster.nodes[0].peer_delays).insert(2, Duration::from_millis(150));
    let id = cluster.submit_request(0, build_request(2));
    cluster.run_step();
    cluster.nodes[0].peer_delays.clear();
    cluster.run_for(Duration::from_millis(5));
    cluster.kill_process(2);
    cluster.start_node(2);
    assert!(!is_approval(cluster.wait_for_response(id)));
    cluster.wait_until(3, |cluster| reserve_restart(cluster, 1));
}
