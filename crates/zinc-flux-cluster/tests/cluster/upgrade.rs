//! The activation of a later format, and its races with rollbacks, joins and outages.

use std::time::Duration;

use zinc_flux_cluster::control::{
    ControlError, ControlRequest, ControlResponse, MemberState, UpgradeStatus,
};
use zinc_flux_cluster::{GroupId, NodeId, Request, RequestError};
use zinc_flux_storage::{FORMAT_VERSION, SimulatedFileSystem};

use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots, start_world};

const NEXT_VERSION: u8 = FORMAT_VERSION + 1;

fn install_release(cluster: &mut TestCluster, node: u32, max_format_version: u8) {
    cluster.kill_process(node);
    cluster.nodes[node as usize].max_format_version = Some(max_format_version);
    cluster.start_node(node);
}

/// Returns a world whose nodes have all been upgraded, without a finalization.
fn start_upgraded_world(node_count: u32) -> TestCluster {
    let mut cluster = start_world(node_count, 2);
    for node in 0..node_count {
        install_release(&mut cluster, node, NEXT_VERSION);
        cluster.run_for(Duration::from_millis(500));
    }
    cluster.wait_for_full_replication(0, 20);
    cluster
}

fn get_upgrade_status(cluster: &mut TestCluster, node: u32) -> UpgradeStatus {
    match cluster.execute_control(node, ControlRequest::GetUpgradeStatus) {
        Ok(ControlResponse::Upgrade(status)) => status,
        other => panic!("expected an upgrade status: {other:?}"),
    }
}

/// Returns the format of each running node's data directory.
fn list_formats(cluster: &mut TestCluster) -> Vec<u8> {
    let nodes = cluster.list_reachable_nodes().into_iter();
    (nodes.map(|node| cluster.get_core(node).get_node_version().format_version)).collect()
}

fn find_directory_leader(cluster: &mut TestCluster) -> u32 {
    cluster.wait_for(|cluster| {
        let mut nodes = cluster.list_reachable_nodes().into_iter();
        nodes.find(|&node| (cluster.get_core(node).get_replication()).is_leader(GroupId::DIRECTORY))
    })
}

#[track_caller]
fn assert_finalization_is_refused(cluster: &mut TestCluster, expected_text: &str) {
    let error = cluster.expect_refusal(0, ControlRequest::FinalizeUpgrade);
    assert!(
        matches!(&error, ControlError::Conflict(cause) if cause.contains(expected_text)),
        "{error}"
    );
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(
        get_upgrade_status(cluster, 0).active_format_version,
        FORMAT_VERSION
    );
}

#[test]
fn outdated_stopping_or_silent_member_blocks_the_finalization_until_it_is_removed() {
    let mut cluster = start_upgraded_world(6);
    install_release(&mut cluster, 5, FORMAT_VERSION);
    cluster.wait_for_full_replication(0, 20);
    assert_finalization_is_refused(&mut cluster, "nodes [5] do not support");
    install_release(&mut cluster, 5, NEXT_VERSION);
    let now = cluster.get_now();
    cluster.get_core(5).begin_shutdown(now);
    assert_finalization_is_refused(&mut cluster, "nodes [5] do not answer");
    cluster.kill_process(5);
    assert_finalization_is_refused(&mut cluster, "nodes [5] do not answer");

    let set_state = |state| ControlRequest::SetMemberState {
        node: NodeId(5),
        state,
    };
    cluster.wait_until(60, |cluster| {
        let response = cluster.execute_control(0, set_state(MemberState::Removed));
        matches!(
            response,
            Ok(ControlResponse::Member {
                state: MemberState::Removed,
                ..
            })
        )
    });
    cluster
        .execute_control(0, ControlRequest::FinalizeUpgrade)
        .unwrap();
    cluster.wait_until(5, |cluster| list_formats(cluster) == [NEXT_VERSION; 5]);
    cluster
        .execute_control(0, set_state(MemberState::Active))
        .unwrap();
    install_release(&mut cluster, 5, FORMAT_VERSION);
    cluster.wait_until(10, |cluster| cluster.nodes[5].was_refused);
    cluster.assert_balanced(0);
}

#[test]
fn rollback_at_any_step_of_a_finalization_is_accepted_or_refused_as_a_whole() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (step_count, node) in (0..8).flat_map(|step_count| [1, 3].map(|node| (step_count, node))) {
        let mut cluster = start_upgraded_world(4);
        let disk = cluster.nodes[node as usize].disk.capture_image();
        let id = cluster.submit_request(0, Request::Control(ControlRequest::FinalizeUpgrade));
        (0..step_count).for_each(|_| cluster.run_step());
        // The node's own disk could already refuse the release.
        cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(disk);
        install_release(&mut cluster, node, FORMAT_VERSION);
        let is_finalized = cluster.wait_for_response(id).is_ok();
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.nodes[node as usize].was_refused, is_finalized);
        let expected_formats = match is_finalized {
            true => vec![NEXT_VERSION; 3],
            false => vec![FORMAT_VERSION; 4],
        };
        assert_eq!(list_formats(&mut cluster), expected_formats);
        cluster.assert_balanced(0);
        outcomes.insert(is_finalized);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn outdated_node_that_joins_at_any_step_of_a_finalization_is_no_member_of_an_upgraded_world() {
    let mut outcomes = std::collections::BTreeSet::new();
    for step_count in 0..16 {
        let mut cluster = start_upgraded_world(3);
        let node = cluster.add_node();
        cluster.kill_node(node);
        let mut id = None;
        for step in 0..16 {
            if step == step_count {
                install_release(&mut cluster, node, FORMAT_VERSION);
            }
            if step == 8 {
                id = Some(
                    cluster.submit_request(0, Request::Control(ControlRequest::FinalizeUpgrade)),
                );
            }
            cluster.run_step();
        }
        let is_finalized = cluster.wait_for_response(id.unwrap()).is_ok();
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.nodes[node as usize].was_refused, is_finalized);
        let member_count = get_upgrade_status(&mut cluster, 0).nodes.len();
        assert_eq!(
            member_count,
            if is_finalized { 3 } else { 4 },
            "step_count {step_count}"
        );
        outcomes.insert(is_finalized);
    }
    assert_eq!(outcomes.len(), 2);
}

/// An answer would stop the node, so none arrives.
#[test]
fn outdated_node_that_receives_nothing_counts_as_silent() {
    let mut cluster = start_upgraded_world(3);
    let disk = cluster.nodes[2].disk.capture_image();
    (cluster.execute_control(0, ControlRequest::FinalizeUpgrade)).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.kill_process(2);
    for node in &mut cluster.nodes[..2] {
        node.peer_delays.insert(2, Duration::from_secs(3600));
    }
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[2].disk = SimulatedFileSystem::from_image(disk);
    cluster.nodes[0].senders.clear();
    install_release(&mut cluster, 2, FORMAT_VERSION);
    cluster.wait_until(5, |cluster| cluster.nodes[0].senders.contains(&2));
    assert!(!cluster.nodes[2].was_refused);
    assert!(!(cluster.get_core(0).get_replication()).is_reachable(NodeId(2)));
}

#[test]
fn finalization_without_the_directory_fails_and_leaves_nothing_behind() {
    let mut cluster = start_upgraded_world(3);
    let leader = find_directory_leader(&mut cluster);
    let followers = [1, 2].map(|offset| (leader + offset) % 3);
    followers
        .into_iter()
        .for_each(|node| cluster.kill_node(node));
    let result = cluster.execute_control(leader, ControlRequest::FinalizeUpgrade);
    assert!(matches!(result, Err(RequestError::Timeout)), "{result:?}");
    assert_eq!(
        get_upgrade_status(&mut cluster, leader)
            .list_blockers()
            .len(),
        1
    );
    followers
        .into_iter()
        .for_each(|node| install_release(&mut cluster, node, FORMAT_VERSION));
    cluster.wait_for_full_replication(leader, 20);
    assert_eq!(list_formats(&mut cluster), [FORMAT_VERSION; 3]);
}

#[test]
fn old_disk_learns_the_format_from_any_peer_without_the_directory() {
    let mut cluster = start_upgraded_world(6);
    let directory_nodes = cluster.get_status(0).directory.replica_nodes.clone();
    let node = (0..6)
        .find(|&node| !directory_nodes.contains(&NodeId(node)))
        .unwrap();
    let disk = cluster.nodes[node as usize].disk.capture_image();
    cluster
        .execute_control(0, ControlRequest::FinalizeUpgrade)
        .unwrap();
    cluster.wait_until(5, |cluster| list_formats(cluster) == [NEXT_VERSION; 6]);
    directory_nodes
        .iter()
        .for_each(|node| cluster.kill_process(node.0));

    cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(disk.clone());
    install_release(&mut cluster, node, FORMAT_VERSION);
    cluster.wait_until(10, |cluster| cluster.nodes[node as usize].was_refused);
    cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(disk);
    install_release(&mut cluster, node, NEXT_VERSION);
    cluster.wait_until(10, |cluster| list_formats(cluster) == [NEXT_VERSION; 3]);
}

#[test]
fn finalization_logs_nothing_in_idle_regions() {
    let mut cluster = start_upgraded_world(3);
    cluster.is_ticking = false;
    // The leaders return to their nodes.
    cluster.run_for(Duration::from_secs(20));
    let list_log_ends = |cluster: &mut TestCluster| {
        let replication = cluster.get_core(0).get_replication();
        [0, 1].map(|group| {
            replication
                .get_group_status(GroupId(group))
                .unwrap()
                .last_log_id
        })
    };
    let log_ends = list_log_ends(&mut cluster);
    cluster
        .execute_control(0, ControlRequest::FinalizeUpgrade)
        .unwrap();
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(list_formats(&mut cluster), [NEXT_VERSION; 3]);
    assert_eq!(list_log_ends(&mut cluster), log_ends);
}

#[test]
fn new_world_has_the_latest_format_that_all_its_nodes_support() {
    for last_version in [FORMAT_VERSION, NEXT_VERSION] {
        let mut cluster = TestCluster::new(4, |_| {});
        (0..3).for_each(|node| install_release(&mut cluster, node, NEXT_VERSION));
        install_release(&mut cluster, 3, last_version);
        let plan = build_plan(4, 2, 10.0);
        cluster.create_world(&plan, &build_snapshots(&plan));
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(list_formats(&mut cluster), [last_version; 4]);
    }
}
