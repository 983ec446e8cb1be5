//! A slow disk is unhealthy but votes. A hung disk does neither, and its replicas are replaced.

use std::time::Duration;

use zinc_flux_cluster::NodeId;
use zinc_flux_cluster::control::{ControlError, ControlRequest, GroupState};
use zinc_flux_ledger::RegionId;

use super::{is_ready, list_groups, permits_restart};
use crate::failover::assert_nothing_rewound;
use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::player::{REGION_0, mine_ore};
use crate::topology::{build_addition, build_region};

fn start_settled_world(node_count: u32, is_ticking: bool) -> TestCluster {
    let mut cluster = start_world(node_count, node_count);
    cluster.is_ticking = is_ticking;
    cluster.run_for(Duration::from_secs(5));
    cluster
}

fn assert_demoted_everywhere(cluster: &mut TestCluster, node: u32) {
    for group in list_groups(cluster, (node + 1) % 3) {
        assert_eq!(group.demoted_node, Some(NodeId(node)), "{group:?}");
    }
}

#[test]
fn a_group_with_a_slow_disk_and_a_lost_node_is_serving() {
    let mut cluster = start_settled_world(3, true);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(3));
    cluster.nodes[1].sync_latency = Duration::from_millis(1500);
    cluster.run_for(Duration::from_secs(15));
    let mut min_healthy_count = u8::MAX;
    for _ in 0..50 {
        for group in list_groups(&mut cluster, 0) {
            assert_eq!(group.state, GroupState::Serving, "{group:?}");
            min_healthy_count = min_healthy_count.min(group.healthy_replica_count);
        }
        cluster.run_for(Duration::from_millis(200));
    }
    assert_eq!(min_healthy_count, 1);
    cluster.wait_for_ticks(5);
}

#[test]
fn a_group_with_a_hung_disk_and_a_lost_node_is_blocked() {
    let mut cluster = start_settled_world(3, true);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(3));
    cluster.nodes[1].is_disk_stalled = true;
    cluster.run_for(Duration::from_secs(13));
    for group in list_groups(&mut cluster, 0) {
        assert_eq!(group.state, GroupState::Blocked, "{group:?}");
        let cause = group.blocked_cause.unwrap();
        assert!(cause.contains("nodes [1] have a hung disk"), "{cause}");
    }
}

#[test]
fn a_disk_that_hangs_after_a_common_stall_is_unhealthy() {
    for hung_node in 0..3 {
        let mut cluster = start_settled_world(3, true);
        (cluster.nodes.iter_mut()).for_each(|node| node.is_disk_stalled = true);
        cluster.run_for(Duration::from_millis(600));
        for (node, test_node) in (0..).zip(&mut cluster.nodes) {
            test_node.is_disk_stalled = node == hung_node;
        }
        cluster.run_for(Duration::from_secs(5));
        let other_node = (hung_node + 1) % 3;
        for group in list_groups(&mut cluster, other_node) {
            assert_eq!(group.healthy_replica_count, 2, "{group:?}");
        }
        assert!(!is_ready(&mut cluster, hung_node));
        cluster.run_for(Duration::from_secs(7));
        assert_demoted_everywhere(&mut cluster, hung_node);
    }
}

#[test]
fn the_restart_check_fails_as_soon_as_the_disk_of_a_partner_hangs() {
    for is_ticking in [true, false] {
        let mut cluster = start_settled_world(3, is_ticking);
        assert!(permits_restart(&mut cluster, 1));
        cluster.nodes[2].is_disk_stalled = true;
        assert!(!permits_restart(&mut cluster, 1));
    }
}

#[test]
fn the_restart_check_passes_if_all_disks_are_slow() {
    let mut cluster = start_settled_world(3, true);
    (cluster.nodes.iter_mut()).for_each(|node| node.sync_latency = Duration::from_millis(900));
    cluster.run_for(Duration::from_secs(10));
    assert!((0..3).all(|node| permits_restart(&mut cluster, node)));
}

#[test]
fn idle_groups_demote_a_hung_disk() {
    for hung_node in 1..3 {
        let mut cluster = start_settled_world(3, false);
        cluster.nodes[hung_node as usize].is_disk_stalled = true;
        // The other disks finish their last sync before the hung one begins.
        (cluster.nodes[0].peer_delays).insert(hung_node, Duration::from_millis(100));
        cluster.execute_operation(REGION_0, mine_ore(1));
        cluster.run_for(Duration::from_secs(12));
        assert_demoted_everywhere(&mut cluster, hung_node);
    }
}

#[test]
fn a_hung_disk_is_demoted_although_its_first_reports_are_lost() {
    for start_ms in (0..100).step_by(10) {
        let mut cluster = start_settled_world(3, true);
        cluster.run_for(Duration::from_millis(start_ms));
        cluster.nodes[2].is_disk_stalled = true;
        cluster.loss_fraction = 0.2;
        cluster.run_for(Duration::from_secs(3));
        cluster.loss_fraction = 0.0;
        cluster.run_for(Duration::from_secs(10));
        assert_demoted_everywhere(&mut cluster, 2);
    }
}

#[test]
fn the_replicas_of_a_hung_disk_are_replaced() {
    for hung_node in 0..4 {
        let mut cluster = start_settled_world(4, true);
        cluster.nodes[hung_node as usize].is_disk_stalled = true;
        cluster.run_for(Duration::from_secs(20));
        let other_node = (hung_node + 1) % 4;
        for group in list_groups(&mut cluster, other_node) {
            assert_eq!(group.healthy_replica_count, 3, "{group:?}");
        }
        assert!(permits_restart(&mut cluster, other_node));
    }
}

#[test]
fn a_leader_whose_disk_hangs_hands_over_its_deferred_flow() {
    for start_ms in (0..1000).step_by(130) {
        let mut cluster = TestCluster::with_world(3, 1, 60.0);
        cluster.run_for(Duration::from_millis(start_ms));
        cluster.nodes[0].is_disk_stalled = true;
        let leader =
            cluster.wait_for(|cluster| cluster.find_leader(REGION_0).filter(|&node| node != 0));
        assert_nothing_rewound(&mut cluster, leader);
    }
}

#[test]
fn a_hung_disk_is_not_ready_after_its_replicas_are_replaced() {
    let mut cluster = start_settled_world(4, true);
    cluster.nodes[2].is_disk_stalled = true;
    cluster.run_for(Duration::from_secs(20));
    let node = cluster.get_status(0).nodes[2].clone();
    assert_eq!((node.replica_count, node.is_ready), (0, false));
    let blockers = cluster.list_blockers(2, ControlRequest::CheckReadiness);
    assert!(blockers[0].contains("disk"), "{blockers:?}");
    cluster.nodes[2].is_disk_stalled = false;
    cluster.run_for(Duration::from_secs(5));
    assert!(is_ready(&mut cluster, 2));
}

#[test]
fn a_region_is_added_beside_a_hung_disk() {
    for (node_count, hung_node, delay_s) in [(3, 0, 0), (3, 1, 3), (3, 2, 15), (4, 2, 1)] {
        let mut cluster = start_settled_world(node_count, true);
        cluster.nodes[hung_node].is_disk_stalled = true;
        cluster.run_for(Duration::from_secs(delay_s));
        let regions = [1000, 1001, 1002].map(RegionId);
        cluster.begin_change(build_addition(regions.map(build_region).to_vec(), &[]));
        cluster.run_for(Duration::from_secs(25));
        for region in regions {
            assert!(cluster.find_leader(region).is_some(), "{region}");
        }
        cluster.wait_for_version(1);
        cluster.nodes[hung_node].is_disk_stalled = false;
        cluster.wait_for_full_replication(0, 20);
        cluster.assert_balanced(0);
    }
}

#[test]
fn balancing_returns_no_region_to_a_hung_disk() {
    let mut cluster = start_settled_world(4, true);
    cluster.nodes[3].is_disk_stalled = true;
    cluster.run_for(Duration::from_secs(15));
    for _ in 0..250 {
        for group in list_groups(&mut cluster, 0) {
            assert!(!group.target_nodes.contains(&NodeId(3)), "{group:?}");
        }
        cluster.run_for(Duration::from_millis(200));
    }
}

#[test]
fn a_move_to_a_hung_disk_is_refused() {
    let mut cluster = start_settled_world(4, true);
    cluster.nodes[3].is_disk_stalled = true;
    cluster.run_for(Duration::from_secs(20));
    let build_move = |nodes: &[u32]| ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: nodes.iter().copied().map(NodeId).collect(),
    };
    for nodes in [&[3][..], &[1, 3]] {
        let error = cluster.expect_refusal(0, build_move(nodes));
        assert!(
            matches!(&error, ControlError::Unavailable(cause) if cause.contains("disk")),
            "{error}"
        );
    }
    cluster.nodes[3].is_disk_stalled = false;
    cluster.run_for(Duration::from_secs(5));
    cluster.execute_control(0, build_move(&[3])).unwrap();
    cluster.wait_until(20, |cluster| cluster.find_leader(REGION_0) == Some(3));
}

#[test]
fn a_slow_disk_does_not_delay_the_status_without_the_directory() {
    let mut cluster = start_settled_world(3, true);
    cluster.nodes[2].sync_latency = Duration::from_millis(900);
    cluster.run_for(Duration::from_secs(3));
    cluster.kill_process(0);
    cluster.kill_process(1);
    cluster.run_for(Duration::from_secs(10));
    let start_time = cluster.time;
    assert!(cluster.get_status(2).is_partial);
    // Clients ask another node after 2.5 s.
    assert!(cluster.time - start_time < Duration::from_millis(2500));
}
