//! Restarts and disk losses while another node is down.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse, GroupState, RestartCheck};
use zinc_flux_cluster::{GroupId, NodeId, ShardId};
use zinc_flux_storage::SimulatedFileSystem;

use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::release::operator::release_group;

fn check_restart(cluster: &mut TestCluster, node: u32) -> RestartCheck {
    match cluster.execute_control(0, ControlRequest::CheckRestart(NodeId(node))) {
        Ok(ControlResponse::RestartCheck(check)) => check,
        other => panic!("expected a restart check: {other:?}"),
    }
}

/// Lists the groups of a world with three nodes and two regions.
fn list_groups() -> [GroupId; 4] {
    [
        GroupId::DIRECTORY,
        ShardId(0).find_group().unwrap(),
        GroupId(0),
        GroupId(1),
    ]
}

fn has_all_leaders(cluster: &mut TestCluster) -> bool {
    let nodes = cluster.list_reachable_nodes();
    list_groups().into_iter().all(|group| {
        (nodes.iter()).any(|&node| cluster.get_core(node).get_replication().is_leader(group))
    })
}

#[test]
fn every_group_resumes_within_a_second_of_a_restart_beside_a_lost_node() {
    for case in 0..24 {
        let (lost_node, is_silent, has_old_disk) = (case % 3, case / 6 % 2 == 0, case >= 12);
        let node = (lost_node + 1 + case / 3 % 2) % 3;
        let mut cluster = start_world(3, 2);
        let old_disk = cluster.nodes[node as usize].disk.capture_image();
        if is_silent {
            cluster.kill_node(lost_node);
        } else {
            cluster.kill_process(lost_node);
        }
        cluster.run_for(Duration::from_secs(1 + u64::from(is_silent)));
        cluster.kill_process(node);
        cluster.run_for(Duration::from_secs(1));
        if has_old_disk {
            cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(old_disk);
        }
        cluster.start_node(node);
        let deadline = cluster.time + Duration::from_secs(1);
        cluster.wait_for_ticks(1);
        cluster.wait_until(1, has_all_leaders);
        assert!(cluster.time <= deadline, "case {case}");
        cluster.assert_balanced(node);
    }
}

#[test]
fn a_restart_is_unsafe_until_a_partner_that_is_down_has_been_replaced() {
    let mut cluster = start_world(6, 6);
    assert_eq!(check_restart(&mut cluster, 4), RestartCheck::default());
    cluster.kill_node(5);
    let blockers = check_restart(&mut cluster, 4).blockers;
    let expected = "registry shard 0, regions [3, 4, 5]: the replicas on nodes [5] are unreachable or catching up";
    assert_eq!(blockers, [expected]);
    assert_eq!(check_restart(&mut cluster, 1), RestartCheck::default());
    assert_eq!(check_restart(&mut cluster, 5), RestartCheck::default());
    cluster.wait_until(20, |cluster| check_restart(cluster, 4).blockers.is_empty());
    assert_eq!(check_restart(&mut cluster, 4), RestartCheck::default());
}

#[test]
fn a_rolling_restart_of_the_last_two_nodes_announces_each_pause() {
    let mut cluster = start_world(3, 2);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(5));
    let blockers = check_restart(&mut cluster, 0).blockers;
    assert!(
        blockers[0].contains("down for less than 15s"),
        "{blockers:?}"
    );
    let status = cluster.get_status(0);
    assert_eq!(status.regions[0].group.demoted_node, Some(NodeId(2)));
    cluster.run_for(Duration::from_secs(10));
    for node in 0..2 {
        let pauses = vec![format!(
            "the directory, registry shard 0, regions [0, 1]: no quorum until node {node} is back, because node 2 is down"
        )];
        let blockers = Vec::new();
        assert_eq!(
            check_restart(&mut cluster, node),
            RestartCheck { blockers, pauses }
        );
        cluster.kill_process(node);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(1));
    }
    cluster.start_node(2);
    cluster.wait_for_full_replication(0, 5);
    assert_eq!(cluster.get_status(0).regions[0].group.demoted_node, None);
    assert_eq!(check_restart(&mut cluster, 0), RestartCheck::default());
}

#[test]
fn a_restart_is_unsafe_in_every_step_of_a_partners_promotion() {
    let mut cluster = start_world(3, 2);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(2));
    (cluster.nodes.iter_mut()).for_each(|node| node.sync_latency = Duration::from_millis(30));
    cluster.start_node(2);
    let check = cluster.wait_for(|cluster| {
        Some(check_restart(cluster, 1)).filter(|check| check.blockers.is_empty())
    });
    assert_eq!(check, RestartCheck::default());
    cluster.kill_process(1);
    cluster.wait_until(1, has_all_leaders);
}

#[test]
fn the_survivor_of_two_voters_restores_an_empty_node_without_a_loss() {
    let mut cluster = start_world(3, 2);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(2));
    cluster.wipe_node(1);
    cluster.start_node(2);
    cluster.run_for(Duration::from_secs(3));
    let group = cluster.get_status(0).regions[0].group.clone();
    assert_eq!(group.state, GroupState::Blocked);
    assert!(group.blocked_cause.unwrap().contains("node 2 is demoted"));
    for group in list_groups() {
        let refusal = release_group(&mut cluster, 0, group).unwrap_err();
        assert!(refusal.to_string().contains("without node 1; start it"));
    }
    cluster.start_node(1);
    cluster.wait_for_full_replication(0, 20);
    cluster.assert_balanced(0);
}

#[test]
fn a_lone_old_disk_from_a_demotion_is_no_lossless_survivor() {
    let mut cluster = start_world(3, 2);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(2));
    let old_disk = cluster.nodes[0].disk.capture_image();
    cluster.start_node(2);
    cluster.wait_for_full_replication(0, 5);
    (0..3).for_each(|node| cluster.kill_node(node));
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
    cluster.start_node(0);
    release_group(&mut cluster, 0, GroupId(0)).unwrap_err();
    cluster.wipe_node(1);
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(20));
    let refusal = release_group(&mut cluster, 0, GroupId::DIRECTORY).unwrap_err();
    assert!(
        refusal.to_string().contains("moved to nodes [2]"),
        "{refusal}"
    );
    assert!((0..2).all(|node| {
        !cluster
            .get_core(node)
            .get_replication()
            .is_leader(GroupId(0))
    }));
}
