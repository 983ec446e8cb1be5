//! A replica that a recovery replaces keeps its log until the recovered group has a second copy.

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{RegionRequest, Request};
use zinc_flux_storage::SimulatedFileSystem;

use super::operator::{
    REGION_GROUP, assert_needs_accepted_loss, assert_one_history, build_recovery, read_balance,
    recover_all, start_funded_world, stop_in_turn, swap_nodes,
};
use crate::harness::TestCluster;
use crate::player::{REGION_0, mine_ore};

fn has_retained_log(cluster: &mut TestCluster, node: u32) -> bool {
    let replication = cluster.get_core(node).get_replication();
    replication.get_retained_log(REGION_GROUP).is_some()
}

/// Recovers every group on node 0 alone. The balance is 11 on nodes 0 and 1, and 1 on node 2.
fn start_recovered_world() -> TestCluster {
    let mut cluster = start_funded_world(3);
    stop_in_turn(&mut cluster, &[2]);
    cluster.execute_operation(REGION_0, mine_ore(10));
    stop_in_turn(&mut cluster, &[1]);
    recover_all(&mut cluster, 0, false).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster
}

/// Starts nodes 1 and 2 while node 0 announces its recovery, but cannot sync the entry that adds them.
fn start_world_with_retained_logs() -> TestCluster {
    let mut cluster = start_recovered_world();
    cluster.nodes[0].is_disk_stalled = true;
    swap_nodes(&mut cluster, &[], &[1, 2]);
    for node in [1, 2] {
        assert!(has_retained_log(&mut cluster, node), "node {node}");
    }
    cluster.kill_process(0);
    cluster.nodes[0].is_disk_stalled = false;
    cluster
}

#[test]
fn the_survivors_disk_may_be_lost_in_every_step_of_the_growth() {
    for (restarts_nodes, delay_ms) in (0..20).flat_map(|ms| [(true, ms), (false, ms)]) {
        println!("restarts_nodes {restarts_nodes}, delay_ms {delay_ms}");
        let mut cluster = start_recovered_world();
        (1..3).for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.wipe_node(0);
        if restarts_nodes {
            swap_nodes(&mut cluster, &[1, 2], &[1, 2]);
        }
        swap_nodes(&mut cluster, &[0], &[0]);
        // A group that has a quorum refuses.
        drop(recover_all(&mut cluster, 2, true));
        assert_one_history(&mut cluster, 11);
    }
}

#[test]
fn a_retained_log_serves_only_after_an_accepted_loss_with_stopped_nodes() {
    let mut cluster = start_world_with_retained_logs();
    swap_nodes(&mut cluster, &[1, 2], &[1, 2]);
    assert_needs_accepted_loss(recover_all(&mut cluster, 2, false));
    let mut recovery = build_recovery(&cluster, REGION_GROUP, true);
    if let ControlRequest::RecoverGroup { stopped_nodes, .. } = &mut recovery {
        stopped_nodes.clear();
    }
    let error = (cluster.execute_request(2, Request::Control(recovery))).unwrap_err();
    assert!(error.to_string().contains("--stopped-nodes"), "{error}");
    assert_eq!(read_balance(&mut cluster, 1), None);

    recover_all(&mut cluster, 2, true).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(100));
    swap_nodes(&mut cluster, &[], &[0]);
    assert_one_history(&mut cluster, 111);
}

#[test]
fn a_restart_from_a_retained_log_renumbers_only_its_uncommitted_commands() {
    let mut cluster = start_funded_world(3);
    stop_in_turn(&mut cluster, &[2]);
    let survivor = 1 - cluster.wait_for_leader(REGION_0);
    let leader = 1 - survivor;
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.run_for(Duration::from_secs(1));
    let position = cluster.get_leader_state(REGION_0).get_command_count();
    cluster.kill_process(survivor);
    let commands = vec![cluster.build_command(1, mine_ore(100))];
    let request = RegionRequest::ExecuteCommands(commands);
    cluster.submit_request(leader, Request::Region(REGION_0, request));
    cluster.run_for(Duration::from_millis(200));
    swap_nodes(&mut cluster, &[leader], &[survivor]);
    recover_all(&mut cluster, survivor, true).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[survivor as usize].is_disk_stalled = true;
    swap_nodes(&mut cluster, &[], &[leader, 2]);
    assert!(has_retained_log(&mut cluster, leader));
    swap_nodes(&mut cluster, &[survivor], &[]);
    recover_all(&mut cluster, 2, true).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(1));
    let page = cluster.get_leader_state(REGION_0).read_feed(0, 100);
    assert_eq!(read_balance(&mut cluster, 2), Some(112));
    assert_eq!(page.skipped_ranges[0].first_sequence, position + 1);
}

#[test]
fn a_recovery_prefers_the_returned_survivor_to_a_retained_log() {
    let mut cluster = start_world_with_retained_logs();
    swap_nodes(&mut cluster, &[], &[0]);
    recover_all(&mut cluster, 1, false).unwrap();
    assert_one_history(&mut cluster, 11);
    for node in [1, 2] {
        assert!(!has_retained_log(&mut cluster, node), "node {node}");
    }
}

#[test]
fn a_survivor_with_a_disk_from_before_its_recovery_leaves_the_longest_log() {
    let mut cluster = start_funded_world(3);
    let old_disk = cluster.nodes[0].disk.capture_image();
    stop_in_turn(&mut cluster, &[2]);
    cluster.execute_operation(REGION_0, mine_ore(10));
    stop_in_turn(&mut cluster, &[1]);
    recover_all(&mut cluster, 0, false).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[0].is_disk_stalled = true;
    swap_nodes(&mut cluster, &[], &[1]);
    cluster.kill_process(0);
    cluster.nodes[0].is_disk_stalled = false;
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
    // Nodes 0 and 2 keep their replicas, because node 1 cannot announce the recovery to them.
    cluster.nodes[1].blocked_peers = vec![0, 2];
    swap_nodes(&mut cluster, &[], &[0, 2]);
    cluster.nodes[1].blocked_peers.clear();
    recover_all(&mut cluster, 2, true).unwrap();
    assert_one_history(&mut cluster, 11);
}

#[test]
fn a_node_outside_the_grown_group_deletes_its_retained_log() {
    let mut cluster = start_world_with_retained_logs();
    swap_nodes(&mut cluster, &[2], &[0]);
    recover_all(&mut cluster, 0, false).unwrap();
    // The group leaves node 0, the only one that the tombstone of node 2 names.
    for _ in 0..2 {
        cluster.add_node();
    }
    cluster.run_for(Duration::from_secs(20));
    cluster.kill_process(0);
    cluster.run_for(Duration::from_secs(20));

    assert!(
        cluster.read_disk(2).groups[&REGION_GROUP.0]
            .snapshot
            .is_some()
    );
    cluster.start_node(2);
    cluster.wait_until(5, |cluster| !has_retained_log(cluster, 2));
    cluster.run_for(Duration::from_secs(1));
    let replication = cluster.get_core(2).get_replication();
    assert_eq!(replication.get_group_status(REGION_GROUP), None);
    cluster.kill_process(2);
    assert_eq!(cluster.read_disk(2).groups[&REGION_GROUP.0].snapshot, None);
}
