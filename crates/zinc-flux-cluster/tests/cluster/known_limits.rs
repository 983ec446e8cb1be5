//! Faults that clients still notice. Each expected failure asserts the promise.

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, Request};

use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::player::{REGION_0, mine_ore};

/// While the directory is silent, the HTTP server closes each connection that gets a 503.
#[test]
fn nodes_that_are_isolated_together_close_their_connections() {
    let mut cluster = start_world(6, 1);
    for node in [4, 5] {
        cluster.nodes[node].partition_index = 1;
    }
    cluster.run_for(Duration::from_secs(10));
    let [majority_result, minority_result] = [0, 5].map(|node| {
        let command = cluster.build_command(node.into(), mine_ore(1));
        let request = RegionRequest::ExecuteCommands(vec![command]);
        cluster.execute_request(node, Request::Region(REGION_0, request))
    });
    majority_result.unwrap();
    minority_result.unwrap_err();
    let now = cluster.time;
    assert!(!cluster.get_core(0).is_directory_silent(now));
    assert!(
        cluster.get_core(5).is_directory_silent(now),
        "node 5 fails commands and keeps its connections"
    );
}

/// A node announces a pause only afterwards, so its followers cannot tell the first from a failure.
#[test]
#[should_panic(expected = "CPU steal has caused a failover")]
fn first_cpu_steal_of_200_ms_causes_no_failover() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.run_for(Duration::from_secs(3));
    let leader = cluster.wait_for_leader(REGION_0);
    cluster.nodes[leader as usize].stall_ms = 100;
    cluster.run_for(Duration::from_millis(200));
    cluster.nodes[leader as usize].stall_ms = 0;
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(
        cluster.wait_for_leader(REGION_0),
        leader,
        "CPU steal has caused a failover"
    );
}
