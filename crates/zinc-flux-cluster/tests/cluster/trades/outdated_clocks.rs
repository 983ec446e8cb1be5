//! Offers in a region whose leader has an outdated reading of a clock that has been corrected.

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, Request};

use super::{
    BUYER, OFFER_NOT_FOUND, SELLER, build_acceptance, build_offer, build_put, build_source,
};
use crate::harness::TestCluster;
use crate::player::REGION_0;

#[test]
fn outdated_reading_and_one_wrong_clock_shorten_no_offer() {
    for clock_offset_s in [7200, -7200] {
        let mut cluster = start_cluster();
        cluster.nodes[2].clock_offset_s = clock_offset_s;
        cluster.run_for(Duration::from_secs(3));
        cluster.kill_process(2);
        cluster.run_for(Duration::from_secs(8));

        // A time that is ahead expires an earlier offer, and one that is behind backdates a new one.
        let leader = cluster.wait_for_leader(REGION_0) as usize;
        for (offset_s, operation) in [
            (clock_offset_s.min(0), build_offer(600)),
            (clock_offset_s.max(0), build_acceptance()),
        ] {
            cluster.nodes[leader].clock_offset_s = offset_s;
            cluster.run_for(Duration::from_secs(3));
            let outcomes = cluster.execute_batch(REGION_0, vec![operation]);
            assert_eq!(outcomes, [Ok(None)], "clock_offset_s is {clock_offset_s}");
        }
    }
}

/// Starts three nodes. Both accounts are in region 0.
fn start_cluster() -> TestCluster {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let sources = [SELLER, BUYER].map(|account| build_source(account, 100));
    for operation in sources.into_iter().chain([build_put(SELLER, "sword", 5)]) {
        assert_eq!(cluster.execute_batch(REGION_0, vec![operation]), [Ok(None)]);
    }
    cluster
}

#[test]
fn two_outdated_readings_expire_no_offer() {
    let mut cluster = start_cluster();
    cluster.complete_move(0, REGION_0, [0, 1, 2]);
    let outcomes = cluster.execute_batch(REGION_0, vec![build_offer(600)]);
    assert_eq!(outcomes, [Ok(None)]);
    for node in [2, 1] {
        cluster.nodes[node as usize].clock_offset_s = 7200;
        cluster.run_for(Duration::from_secs(3));
        cluster.kill_node(node);
        cluster.nodes[node as usize].clock_offset_s = 0;
        // The longer log makes node 0 the next leader.
        let command = cluster.build_command(0, build_source(SELLER, 1));
        let request = RegionRequest::ExecuteCommands(vec![command]);
        cluster.submit_request(0, Request::Region(REGION_0, request));
        cluster.run_for(Duration::from_secs(8));
    }
    // Node 0 ignores the first second of readings from a clock that has stepped back.
    cluster.start_node(1);
    assert_eq!(cluster.wait_for_leader(REGION_0), 0);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(
        cluster.execute_batch(REGION_0, vec![build_acceptance()]),
        [Ok(None)]
    );
}

#[test]
fn leader_that_starts_with_a_wrong_clock_extends_no_offer_after_a_peer_fails() {
    for clock_offset_s in [7200, -7200] {
        let mut cluster = start_cluster();
        cluster.complete_move(0, REGION_0, [0, 1, 2]);
        cluster.kill_process(0);
        cluster.nodes[0].clock_offset_s = clock_offset_s;
        cluster.start_node(0);
        cluster.run_for(Duration::from_secs(8));
        cluster.kill_process(2);
        cluster.run_for(Duration::from_secs(8));
        assert_eq!(cluster.find_leader(REGION_0), Some(0));

        let outcomes = cluster.execute_batch(REGION_0, vec![build_offer(3)]);
        assert_eq!(outcomes, [Ok(None)]);
        cluster.run_for(Duration::from_secs(5));
        let outcomes = cluster.execute_batch(REGION_0, vec![build_acceptance()]);
        assert_eq!(
            outcomes,
            [OFFER_NOT_FOUND],
            "clock_offset_s is {clock_offset_s}"
        );
    }
}
