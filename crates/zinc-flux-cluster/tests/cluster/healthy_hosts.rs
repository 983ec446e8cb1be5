//! Faults that must not pause a region whose host works.

use std::time::Duration;

use crate::harness::TestCluster;
use crate::player::REGION_0;

/// Returns the leader once it has ticked for 300 ms, which is within its probation.
fn wait_for_first_ticks(cluster: &mut TestCluster) -> u32 {
    let leader = cluster.wait_for_leader(REGION_0);
    cluster.run_for(Duration::from_millis(300));
    leader
}

fn set_host_ready(cluster: &mut TestCluster, node: u32, is_ready: bool) {
    let now = cluster.get_now();
    (cluster.get_core(node)).set_region_ready(now, REGION_0, is_ready);
}

/// Returns how long the region takes to get a leader that ticks.
fn measure_takeover(cluster: &mut TestCluster) -> Duration {
    let start_time = cluster.time;
    cluster.wait_for_leader(REGION_0);
    cluster.time - start_time
}

#[test]
fn partitions_of_consecutive_leaders_pause_no_region() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.run_for(Duration::from_secs(3));
    for round in 0..10 {
        let leader = wait_for_first_ticks(&mut cluster) as usize;
        cluster.nodes[leader].partition_index = 1;
        let duration = measure_takeover(&mut cluster);
        assert!(duration < Duration::from_secs(2), "round {round} paused");
        cluster.run_for(Duration::from_millis(500));
        cluster.nodes[leader].partition_index = 0;
        cluster.run_for(Duration::from_millis(500));
    }
}

#[test]
fn a_node_that_missed_the_end_of_the_crashes_pauses_no_region() {
    for delay_s in [1, 5, 10] {
        fail_over_to_returned_node(false, Duration::from_secs(delay_s));
    }
}

#[test]
fn a_node_that_missed_the_end_of_the_crashes_pauses_no_region_after_a_handover() {
    fail_over_to_returned_node(true, Duration::from_secs(1));
}

/// An open bug: the successor cannot learn whether the last of three leaders has crashed.
#[test]
#[should_panic(expected = "a partition has completed the count of crashes")]
fn a_partition_after_two_crashes_pauses_no_region() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.run_for(Duration::from_secs(3));
    // The first of these leaders has survived its probation.
    for _ in 0..3 {
        let leader = wait_for_first_ticks(&mut cluster);
        cluster.kill_process(leader);
        cluster.start_node(leader);
    }
    let leader = wait_for_first_ticks(&mut cluster) as usize;
    cluster.nodes[leader].partition_index = 1;
    assert!(
        measure_takeover(&mut cluster) < Duration::from_secs(2),
        "a partition has completed the count of crashes"
    );
}

/// Kills the leader `delay` after the return of a node that has missed the end of a series of crashes.
fn fail_over_to_returned_node(has_handover: bool, delay: Duration) {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.run_for(Duration::from_secs(3));
    let mut absent_node = 0;
    for _ in 0..5 {
        absent_node = wait_for_first_ticks(&mut cluster);
        cluster.kill_process(absent_node);
        cluster.start_node(absent_node);
    }
    cluster.kill_process(absent_node);
    let mut leader = cluster.wait_for_leader(REGION_0);
    let partner = 3 - leader - absent_node;
    // A change of the leader would update the history of `absent_node`.
    set_host_ready(&mut cluster, partner, false);
    cluster.run_for(Duration::from_secs(3));
    if has_handover {
        set_host_ready(&mut cluster, partner, true);
        set_host_ready(&mut cluster, leader, false);
        cluster.run_for(Duration::from_secs(3));
        leader = partner;
    }
    cluster.start_node(absent_node);
    cluster.run_for(Duration::from_millis(10));
    set_host_ready(&mut cluster, absent_node, false);
    cluster.run_for(delay);

    set_host_ready(&mut cluster, absent_node, true);
    cluster.kill_process(leader);
    assert!(measure_takeover(&mut cluster) < Duration::from_secs(2));
    assert_eq!(cluster.find_leader(REGION_0), Some(absent_node));
}
