//! Readiness, the restart check and the status agree with what a group can survive.

mod disks;
mod random_schedules;

use std::time::Duration;

use zinc_flux_cluster::NodeId;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, GroupOverview, MemberState};
use zinc_flux_ledger::RegionId;

use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::release::operator::{REGION_GROUP, stop_in_turn};

fn list_groups(cluster: &mut TestCluster, node: u32) -> Vec<GroupOverview> {
    let status = cluster.get_status(node);
    let groups = (status.regions.iter().map(|region| &region.group))
        .chain(status.shards.iter().map(|shard| &shard.group))
        .chain([&status.directory]);
    groups.cloned().collect()
}

fn is_ready(cluster: &mut TestCluster, node: u32) -> bool {
    (cluster.list_blockers(node, ControlRequest::CheckReadiness)).is_empty()
}

fn permits_restart(cluster: &mut TestCluster, node: u32) -> bool {
    match cluster.execute_control(node, ControlRequest::CheckRestart(NodeId(node))) {
        Ok(ControlResponse::RestartCheck(check)) => check.blockers.is_empty(),
        other => panic!("expected a restart check: {other:?}"),
    }
}

/// Kills `failed_node` as soon as node 2, which has just returned, is ready.
fn check_failure_after_readiness(cluster: &mut TestCluster, failed_node: u32) {
    cluster.wait_until(10, |cluster| is_ready(cluster, 2));
    cluster.kill_process(failed_node);
    cluster.run_for(Duration::from_secs(1));
    cluster.wait_for_ticks(5);
}

fn start_world_with_sync_latency() -> TestCluster {
    let mut cluster = start_world(3, 3);
    (cluster.nodes.iter_mut()).for_each(|node| node.sync_latency = Duration::from_millis(20));
    cluster
}

#[test]
fn a_restarted_node_is_ready_only_once_it_can_replace_another() {
    for downtime_ms in (100_u32..700).step_by(50) {
        let mut cluster = start_world_with_sync_latency();
        cluster.kill_process(2);
        cluster.run_for(Duration::from_millis(downtime_ms.into()));
        cluster.start_node(2);
        check_failure_after_readiness(&mut cluster, downtime_ms / 50 % 2);
    }
}

#[test]
fn a_reconnected_node_is_ready_only_once_it_can_replace_another() {
    for failed_node in 0..2 {
        let mut cluster = start_world_with_sync_latency();
        cluster.wait_until(10, |cluster| is_ready(cluster, 2));
        cluster.nodes[2].partition_index = 1;
        cluster.run_for(Duration::from_secs(3));
        cluster.nodes[2].partition_index = 0;
        check_failure_after_readiness(&mut cluster, failed_node);
    }
}

#[test]
fn a_returned_node_is_ready_only_once_its_replicas_are_replaced() {
    for fault in ["kill", "partition", "empty disk"] {
        println!("fault {fault}");
        let mut cluster = start_world(4, 8);
        cluster.wait_until(10, |cluster| is_ready(cluster, 2));
        cluster.nodes[3].sync_latency = Duration::from_millis(900);
        match fault {
            "kill" => cluster.kill_process(2),
            "partition" => cluster.nodes[2].partition_index = 1,
            _ => cluster.wipe_node(2),
        }
        cluster.run_for(Duration::from_secs(11));
        cluster.nodes[2].partition_index = 0;
        if fault != "partition" {
            cluster.start_node(2);
        }
        cluster.wait_for(|cluster| {
            cluster.run_step();
            is_ready(cluster, 2).then_some(())
        });
        cluster.kill_process(1);
        cluster.nodes[3].sync_latency = Duration::ZERO;
        cluster.run_for(Duration::from_secs(2));
        cluster.wait_for_ticks(5);
    }
}

/// For each leader outside node 2, returns the size of its smallest set of voters, and whether it
/// names a demoted node.
fn list_voter_counts(cluster: &mut TestCluster) -> Vec<(usize, bool)> {
    let mut counts = Vec::new();
    for node in [0, 1, 3] {
        let replication = cluster.get_core(node).get_replication();
        let statuses = (replication.iter_groups())
            .filter(|&group| replication.is_leader(group))
            .filter_map(|group| replication.get_group_status(group));
        counts.extend(statuses.map(|status| {
            let count = status.voter_sets.iter().map(Vec::len).min().unwrap();
            (count, status.demoted_node.is_some())
        }));
    }
    counts
}

#[track_caller]
fn assert_three_voters_at_readiness(cluster: &mut TestCluster) {
    cluster.wait_for(|cluster| is_ready(cluster, 2).then_some(()));
    let counts = list_voter_counts(cluster);
    assert!(
        counts.iter().all(|&(count, _)| count == 3),
        "node 2 is ready beside a group with two voters: {counts:?}"
    );
}

#[test]
fn a_node_that_restarts_twice_is_ready_only_once_its_replicas_are_replaced() {
    check_second_restart(Duration::from_millis(50));
}

/// After a missed report, the node relies on a view that no longer names its groups.
#[test]
#[should_panic(expected = "node 2 is ready beside a group with two voters")]
fn a_node_that_restarts_twice_without_the_directory_is_not_ready_too_early() {
    check_second_restart(Duration::from_secs(60));
}

/// Restarts node 2 twice during its replacement. Packets to its last process take `delay`.
fn check_second_restart(delay: Duration) {
    let mut cluster = start_world(4, 8);
    cluster.nodes[3].sync_latency = Duration::from_millis(900);
    cluster.terminate_process(2);
    cluster.run_for(Duration::from_secs(11));
    // The first process stores the view that places its groups elsewhere.
    cluster.start_node(2);
    cluster.run_for(Duration::from_millis(200));
    cluster.kill_process(2);
    for node in [0, 1, 3] {
        let delays = &mut cluster.nodes[node].peer_delays;
        delays.insert(2, delay);
    }
    cluster.start_node(2);
    // The replacement must outlast the timeout of a report.
    cluster.nodes[3].is_disk_stalled = delay > Duration::from_secs(1);
    assert_three_voters_at_readiness(&mut cluster);
}

#[test]
fn an_emptied_node_is_not_ready_during_the_exchange_of_voters() {
    for delay_ms in (0..2000).step_by(250) {
        println!("delay_ms {delay_ms}");
        let mut cluster = start_world(4, 1);
        cluster.wipe_node(2);
        cluster.run_for(Duration::from_secs(2));
        (cluster.nodes.iter_mut()).for_each(|node| node.sync_latency = Duration::from_millis(900));
        cluster.wait_for(|cluster| {
            let counts = list_voter_counts(cluster);
            counts
                .iter()
                .all(|&(_, is_demoted)| !is_demoted)
                .then_some(())
        });
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.start_node(2);
        assert_three_voters_at_readiness(&mut cluster);
    }
}

#[test]
fn an_added_node_is_ready_only_once_it_is_a_member() {
    let mut cluster = start_world(3, 1);
    (cluster.nodes.iter_mut()).for_each(|node| node.sync_latency = Duration::from_millis(200));
    let node = cluster.add_node();
    cluster.wait_for(|cluster| {
        cluster.run_step();
        is_ready(cluster, node).then_some(())
    });
    let request = ControlRequest::MoveRegion {
        region: RegionId(0),
        nodes: vec![NodeId(node)],
    };
    cluster.execute_control(0, request).unwrap();
}

#[test]
fn a_restarted_node_becomes_ready_without_the_directory() {
    let mut cluster = start_world(3, 1);
    let node = cluster.add_node();
    cluster.wait_until(10, |cluster| is_ready(cluster, node));
    cluster.run_for(Duration::from_secs(1));
    for stopped_node in [0, 1, node] {
        cluster.kill_process(stopped_node);
    }
    cluster.start_node(node);
    cluster.wait_until(5, |cluster| is_ready(cluster, node));
}

/// The directory names such a group to every starting node, because the replaced node is unknown.
#[test]
fn a_node_that_starts_during_a_promotion_is_ready_in_a_later_outage_of_that_group() {
    check_readiness_after_promotion(|cluster| {
        cluster.run_for(Duration::from_secs(10));
        stop_in_turn(cluster, &[2, 1]);
    });
}

/// An open bug: the node cannot tell whether the unfinished promotion replaces it.
#[test]
#[should_panic(expected = "not finished replacing this node")]
fn a_node_that_starts_during_a_promotion_is_ready_in_an_immediate_outage_of_that_group() {
    // Whether the longer delay shows it depends on the phase of the node's reports.
    for outage_delay_ms in [1200, 200] {
        check_readiness_after_promotion(|cluster| {
            cluster.run_for(Duration::from_millis(outage_delay_ms));
            cluster.kill_process(2);
            cluster.kill_process(1);
            cluster.run_for(Duration::from_secs(10));
        });
    }
}

/// Starts a node during a promotion, and checks it after `cause_outage`.
fn check_readiness_after_promotion(cause_outage: impl Fn(&mut TestCluster)) {
    for delay_ms in (0..2000).step_by(250) {
        println!("delay_ms {delay_ms}");
        let mut cluster = start_world(3, 1);
        let spare_node = cluster.add_node();
        cluster.wait_until(10, |cluster| is_ready(cluster, spare_node));
        cluster.kill_process(spare_node);
        cluster.kill_process(2);
        cluster.run_for(Duration::from_secs(1));
        (cluster.nodes[..2].iter_mut())
            .for_each(|node| node.sync_latency = Duration::from_millis(500));
        cluster.start_node(2);
        cluster.wait_for(|cluster| {
            let status = (cluster.get_core(0).get_replication()).get_group_status(REGION_GROUP)?;
            (status.voter_sets.len() == 2).then_some(())
        });
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.start_node(spare_node);
        cause_outage(&mut cluster);
        let blockers = cluster.list_blockers(spare_node, ControlRequest::CheckReadiness);
        assert!(blockers.is_empty(), "{blockers:?}");
    }
}

#[test]
fn a_node_stays_ready_while_its_replicas_are_drained() {
    let mut cluster = start_world(4, 8);
    cluster.wait_until(10, |cluster| is_ready(cluster, 2));
    let (node, state) = (NodeId(2), MemberState::Draining);
    (cluster.execute_control(0, ControlRequest::SetMemberState { node, state })).unwrap();
    cluster.wait_for(|cluster| {
        cluster.run_step();
        assert!(is_ready(cluster, 2));
        let replication = cluster.get_core(2).get_replication();
        replication.iter_groups().next().is_none().then_some(())
    });
    assert!(is_ready(&mut cluster, 2));
}

#[test]
fn the_partners_of_a_lost_node_stay_ready_while_they_receive_its_replicas() {
    let mut cluster = start_world(5, 10);
    cluster.wait_until(10, |cluster| (0..5).all(|node| is_ready(cluster, node)));
    cluster.kill_process(4);
    cluster.run_for(Duration::from_secs(3));
    let end_time = cluster.time + Duration::from_secs(15);
    while cluster.time < end_time {
        for node in 0..4 {
            let blockers = cluster.list_blockers(node, ControlRequest::CheckReadiness);
            assert!(blockers.is_empty(), "node {node}: {blockers:?}");
        }
        cluster.run_step();
    }
    cluster.wait_for_full_replication(0, 10);
}

#[test]
fn a_hung_disk_is_unhealthy_and_does_not_block_a_rejoin() {
    let mut cluster = start_world(3, 3);
    cluster.nodes[2].is_disk_stalled = true;
    cluster.run_for(Duration::from_secs(5));
    assert!(!permits_restart(&mut cluster, 1));
    assert!(!is_ready(&mut cluster, 2));
    let status = cluster.get_status(0);
    assert!(!status.nodes[2].is_ready);
    assert_eq!(status.regions[0].group.healthy_replica_count, 2);

    cluster.run_for(Duration::from_secs(7));
    cluster.kill_process(1);
    cluster.start_node(1);
    cluster.wait_for_ticks(5);
}

#[test]
fn a_voter_that_its_leader_cannot_reach_is_unhealthy() {
    let mut cluster = start_world(3, 3);
    cluster.nodes[1].blocked_peers = vec![2];
    cluster.nodes[2].blocked_peers = vec![1];
    cluster.run_for(Duration::from_secs(5));
    assert!((0..3).all(|node| !permits_restart(&mut cluster, node)));
    let status = cluster.get_status(0);
    assert!((status.regions.iter()).any(|region| region.group.healthy_replica_count == 2));

    (cluster.nodes.iter_mut()).for_each(|node| node.blocked_peers.clear());
    cluster.wait_until(10, |cluster| permits_restart(cluster, 0));
}

#[test]
fn the_only_running_voter_is_not_ready() {
    let mut cluster = start_world(3, 1);
    stop_in_turn(&mut cluster, &[2, 1]);
    for _ in 0..50 {
        assert!(!is_ready(&mut cluster, 0));
        cluster.run_for(Duration::from_millis(100));
    }
    cluster.start_node(1);
    cluster.wait_until(30, |cluster| is_ready(cluster, 0));
}
