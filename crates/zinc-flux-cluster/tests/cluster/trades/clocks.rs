//! Offers in a region that knows two clocks, of which one is wrong.

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, Request};

use super::{
    BUYER, OFFER_NOT_FOUND, SELLER, build_acceptance, build_offer, build_put, build_source,
};
use crate::harness::TestCluster;
use crate::player::REGION_0;

/// Starts three nodes, of which node 2 fails. Both accounts are in region 0.
fn start_two_nodes() -> TestCluster {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let sources = [SELLER, BUYER].map(|account| build_source(account, 100));
    for operation in sources.into_iter().chain([build_put(SELLER, "sword", 5)]) {
        assert_eq!(cluster.execute_batch(REGION_0, vec![operation]), [Ok(None)]);
    }
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(3));
    cluster
}

/// Restarts nodes 0 and 1, so that neither knows a time at which their clocks agreed.
fn restart_with_wrong_clock(cluster: &mut TestCluster, clock_offset_s: i64) {
    cluster.nodes[1].clock_offset_s = clock_offset_s;
    for node in [1, 0] {
        cluster.kill_process(node);
        cluster.run_for(Duration::from_millis(10));
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(3));
    }
}

#[test]
fn one_of_two_clocks_that_is_ahead_expires_no_offer() {
    let mut cluster = start_two_nodes();
    assert_eq!(
        cluster.execute_batch(REGION_0, vec![build_offer(3600)]),
        [Ok(None)]
    );
    restart_with_wrong_clock(&mut cluster, 7200);
    assert_eq!(
        cluster.execute_batch(REGION_0, vec![build_acceptance()]),
        [Ok(None)]
    );
}

#[test]
fn one_of_two_clocks_that_is_behind_shortens_no_new_offer() {
    for (delay_s, expected) in [(8, Ok(None)), (11, OFFER_NOT_FOUND)] {
        let mut cluster = start_two_nodes();
        restart_with_wrong_clock(&mut cluster, -7200);
        assert_eq!(
            cluster.execute_batch(REGION_0, vec![build_offer(10)]),
            [Ok(None)]
        );
        cluster.nodes[1].clock_offset_s = 0;
        cluster.run_for(Duration::from_secs(delay_s));
        assert_eq!(
            cluster.execute_batch(REGION_0, vec![build_acceptance()]),
            [expected]
        );
    }
}

#[test]
fn one_of_two_clocks_that_is_slightly_ahead_expires_no_offer() {
    for wrong_node in [0, 1] {
        let mut cluster = start_two_nodes();
        restart_with_wrong_clock(&mut cluster, 0);
        assert_eq!(
            cluster.execute_batch(REGION_0, vec![build_offer(5)]),
            [Ok(None)]
        );
        cluster.nodes[wrong_node].clock_offset_s = 4;
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(
            cluster.execute_batch(REGION_0, vec![build_acceptance()]),
            [Ok(None)]
        );
    }
}

#[test]
fn node_with_a_wrong_clock_executes_a_request_without_a_key() {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    cluster.nodes[1].clock_offset_s = 3600;
    cluster.run_for(Duration::from_secs(3));
    let request = Request::Region(REGION_0, RegionRequest::ResumeTicks);
    let mut now = cluster.get_now();
    now.unix += Duration::from_secs(3600);
    let id = cluster.get_core(1).submit_request(now, request);
    cluster.wait_for_response(id).unwrap();
}

#[test]
fn node_with_a_wrong_clock_and_no_replica_executes_a_request_without_a_key() {
    send_keyless_request_without_a_replica(false);
}

#[test]
#[should_panic(expected = "KeyInFuture")]
fn node_with_a_wrong_clock_and_no_replica_executes_a_request_before_its_first_report() {
    send_keyless_request_without_a_replica(true);
}

fn send_keyless_request_without_a_replica(restarts_node: bool) {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let node = cluster.add_node();
    cluster.nodes[node as usize].clock_offset_s = 3600;
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(
        cluster
            .get_core(node)
            .get_replication()
            .iter_groups()
            .count(),
        0
    );
    if restarts_node {
        cluster.kill_process(node);
        cluster.start_node(node);
    }
    let request = Request::Region(REGION_0, RegionRequest::ResumeTicks);
    let mut now = cluster.get_now();
    now.unix += Duration::from_secs(3600);
    let id = cluster.get_core(node).submit_request(now, request);
    cluster.wait_for_response(id).unwrap();
}

#[test]
fn node_whose_only_peer_has_a_wrong_clock_executes_a_request_without_a_key() {
    let mut cluster = start_two_nodes();
    cluster.nodes[0].clock_offset_s = 3600;
    cluster.kill_process(1);
    cluster.run_for(Duration::from_millis(10));
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.find_leader(REGION_0), Some(0));
    let request = Request::Region(REGION_0, RegionRequest::ResumeTicks);
    cluster.execute_request(1, request).unwrap();
}
