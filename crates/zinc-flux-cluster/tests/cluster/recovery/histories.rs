//! One history per group can commit, whichever nodes return after a recovery.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, GroupState, TokenRecord};
use zinc_flux_cluster::{GroupId, LogId, NodeId, RegionRequest, Request};
use zinc_flux_storage::SimulatedFileSystem;

use super::operator::{
    REGION_GROUP, RecoveryTerms, assert_needs_accepted_loss, assert_one_history, build_recovery,
    read_balance, recover_all, start_funded_world, stop_in_turn, swap_nodes,
};
use crate::harness::TestCluster;
use crate::player::{REGION_0, mine_ore};

/// Loses nodes 2 and 1, and recovers every group on node 0 without a loss.
fn start_recovered_world(node_count: u32) -> TestCluster {
    let mut cluster = start_funded_world(node_count);
    stop_in_turn(&mut cluster, &[2, 1]);
    recover_all(&mut cluster, 0, false).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster
}

#[test]
fn a_second_recovery_does_not_discard_what_two_silent_nodes_committed() {
    // With three nodes, nodes 1 and 2 never learn of node 3.
    for node_count in [4, 3] {
        let mut cluster = start_recovered_world(node_count);
        if node_count == 3 {
            cluster.add_node();
            cluster.run_for(Duration::from_secs(20));
        }
        cluster.execute_operation(REGION_0, mine_ore(10));
        swap_nodes(&mut cluster, &[0, 3], &[1, 2]);
        assert_needs_accepted_loss(recover_all(&mut cluster, 1, false));
        swap_nodes(&mut cluster, &[], &[0, 3]);
        assert_one_history(&mut cluster, 11);
    }
}

#[test]
fn a_recovery_keeps_the_log_of_a_running_node_that_the_view_lacks() {
    let mut cluster = start_recovered_world(3);
    cluster.add_node();
    cluster.run_for(Duration::from_secs(20));
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.kill_process(0);
    (1..3).for_each(|node| cluster.start_node(node));
    recover_all(&mut cluster, 1, false).unwrap();
    assert_one_history(&mut cluster, 11);
}

#[test]
fn an_emptied_voter_does_not_rule_out_an_earlier_recovery() {
    let mut cluster = start_recovered_world(4);
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.wipe_node(0);
    swap_nodes(&mut cluster, &[3], &[0, 1, 2]);
    assert_needs_accepted_loss(recover_all(&mut cluster, 1, false));
}

#[test]
fn an_emptied_partner_does_not_hide_an_earlier_recovery() {
    let mut cluster = start_recovered_world(4);
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.wipe_node(3);
    swap_nodes(&mut cluster, &[0], &[1, 2, 3]);
    cluster.wait_until(20, |cluster| {
        cluster.get_core(3).get_cluster_view().is_running()
    });
    for _ in 0..2 {
        assert_needs_accepted_loss(recover_all(&mut cluster, 1, false));
        swap_nodes(&mut cluster, &[3], &[3]);
    }
    swap_nodes(&mut cluster, &[], &[0]);
    drop(recover_all(&mut cluster, 0, false));
    assert_one_history(&mut cluster, 11);
}

#[test]
fn a_node_that_was_emptied_while_every_group_served_needs_no_accepted_loss() {
    let mut cluster = start_funded_world(4);
    cluster.wipe_node(3);
    cluster.start_node(3);
    cluster.run_for(Duration::from_secs(6));
    stop_in_turn(&mut cluster, &[2]);
    swap_nodes(&mut cluster, &[0, 1, 3], &[1, 2, 3]);
    recover_all(&mut cluster, 1, false).unwrap();
    assert_eq!(read_balance(&mut cluster, 1), Some(1));
}

#[test]
fn a_node_that_joins_a_recovered_directory_needs_no_accepted_loss() {
    let mut cluster = start_funded_world(3);
    stop_in_turn(&mut cluster, &[2]);
    swap_nodes(&mut cluster, &[0, 1], &[1, 2]);
    cluster.add_node();
    let recovery = build_recovery(&cluster, GroupId::DIRECTORY, false);
    cluster.execute_control(1, recovery).unwrap();
    cluster.wait_until(20, |cluster| {
        (cluster.get_core(1).get_cluster_view().members).contains_key(&NodeId(3))
    });
    recover_all(&mut cluster, 1, false).unwrap();
    assert_eq!(read_balance(&mut cluster, 1), Some(1));
}

/// The ways in which the only partner of a recovery on node 0 loses its trace of that recovery.
#[derive(Clone, Copy, Debug)]
enum PartnerFault {
    OldSpareDisk,
    OldDemotedReplica,
    EmptiedNewNode,
}

/// Commits a command after a recovery on node 0, applies `fault`, and runs every node but node 0.
fn hide_recovery(fault: PartnerFault, terms: &mut RecoveryTerms) -> TestCluster {
    let (node_count, partner) = match fault {
        PartnerFault::OldSpareDisk => (4, 3),
        PartnerFault::OldDemotedReplica => (3, 2),
        PartnerFault::EmptiedNewNode => (3, 3),
    };
    let mut cluster = start_funded_world(node_count);
    stop_in_turn(&mut cluster, &[2, 1]);
    let old_disk = (cluster.nodes.get(partner as usize)).map(|node| node.disk.capture_image());
    terms.recover_all(&mut cluster, 0, false).unwrap();
    match fault {
        PartnerFault::OldSpareDisk => {}
        PartnerFault::OldDemotedReplica => cluster.start_node(partner),
        PartnerFault::EmptiedNewNode => _ = cluster.add_node(),
    }
    cluster.run_for(Duration::from_secs(20));
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.wipe_node(partner);
    if let Some(old_disk) = old_disk {
        cluster.nodes[partner as usize].disk = SimulatedFileSystem::from_image(old_disk);
    }
    swap_nodes(&mut cluster, &[0], &Vec::from_iter(1..=partner));
    cluster
}

const PARTNER_FAULTS: [PartnerFault; 3] = [
    PartnerFault::OldSpareDisk,
    PartnerFault::OldDemotedReplica,
    PartnerFault::EmptiedNewNode,
];

#[test]
fn no_fault_of_a_partner_hides_a_recovery_from_a_caller_that_knows_its_term() {
    for fault in PARTNER_FAULTS {
        println!("{fault:?}");
        let mut terms = RecoveryTerms::default();
        let mut cluster = hide_recovery(fault, &mut terms);
        assert_needs_accepted_loss(terms.recover_all(&mut cluster, 1, false));
        swap_nodes(&mut cluster, &[], &[0]);
        // A group that has a quorum refuses.
        drop(terms.recover_all(&mut cluster, 0, false));
        assert_one_history(&mut cluster, 11);
    }
}

#[test]
fn an_accepted_loss_replaces_a_known_recovery_and_its_term() {
    for fault in PARTNER_FAULTS {
        println!("{fault:?}");
        let mut terms = RecoveryTerms::default();
        let mut cluster = hide_recovery(fault, &mut terms);
        terms.recover_all(&mut cluster, 1, true).unwrap();
        let replication = cluster.get_core(1).get_replication();
        let term = replication
            .get_group_status(REGION_GROUP)
            .unwrap()
            .route
            .term;
        assert_eq!(LogId::count_lossy_recoveries(term), 1);
        cluster.wipe_node(0);
        cluster.start_node(0);
        cluster.execute_operation(REGION_0, mine_ore(100));
        assert_one_history(&mut cluster, 101);
    }
}

#[test]
fn successive_recoveries_with_known_terms_need_no_accepted_loss() {
    let (mut cluster, mut terms) = (start_funded_world(3), RecoveryTerms::default());
    for survivor in 0..3 {
        let lost_nodes = [(survivor + 2) % 3, (survivor + 1) % 3];
        stop_in_turn(&mut cluster, &lost_nodes);
        terms.recover_all(&mut cluster, survivor, false).unwrap();
        swap_nodes(&mut cluster, &[], &lost_nodes);
        cluster.execute_operation(REGION_0, mine_ore(10));
        assert_one_history(&mut cluster, 11 + 10 * u64::from(survivor));
    }
}

/// The caller does not know the first recovery's term. The survey equals that after a power loss which
/// destroys node 0 and damages no other disk.
#[test]
#[should_panic(expected = "the recovery has discarded a command")]
fn a_partner_with_an_old_disk_does_not_hide_an_earlier_recovery() {
    let mut cluster = start_funded_world(4);
    stop_in_turn(&mut cluster, &[2, 1]);
    let old_disk = cluster.nodes[3].disk.capture_image();
    recover_all(&mut cluster, 0, false).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.kill_process(3);
    cluster.nodes[3].disk = SimulatedFileSystem::from_image(old_disk);
    swap_nodes(&mut cluster, &[0], &[1, 2, 3]);
    drop(recover_all(&mut cluster, 1, false));
    let balance = read_balance(&mut cluster, 1);
    assert_ne!(balance, Some(1), "the recovery has discarded a command");
}

#[test]
fn a_restarted_quorum_does_not_discard_what_two_silent_nodes_committed() {
    let mut cluster = start_funded_world(4);
    swap_nodes(&mut cluster, &[1, 2], &[]);
    recover_all(&mut cluster, 0, true).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(10));
    swap_nodes(&mut cluster, &[0, 3], &[1, 2]);
    assert_needs_accepted_loss(recover_all(&mut cluster, 1, false));
    recover_all(&mut cluster, 1, true).unwrap();
    assert_eq!(read_balance(&mut cluster, 1), Some(1));
}

#[test]
fn the_only_voter_of_an_abandoned_recovery_joins_the_later_history() {
    // After a lossy recovery, the abandoned voter has the higher term.
    for is_lossy in [false, true] {
        let mut cluster = start_funded_world(3);
        if is_lossy {
            swap_nodes(&mut cluster, &[1, 2], &[]);
        } else {
            stop_in_turn(&mut cluster, &[2, 1]);
        }
        recover_all(&mut cluster, 0, is_lossy).unwrap();
        cluster.run_for(Duration::from_secs(2));
        swap_nodes(&mut cluster, &[0], &[1, 2]);
        recover_all(&mut cluster, 1, false).unwrap();
        cluster.execute_operation(REGION_0, mine_ore(10));
        cluster.execute_control(1, build_token_creation()).unwrap();

        swap_nodes(&mut cluster, &[], &[0]);
        cluster.add_node();
        assert_one_history(&mut cluster, 11);
        assert_eq!(cluster.get_core(0).get_cluster_view().tokens.len(), 1);
        for node in [1, 2] {
            swap_nodes(&mut cluster, &[node], &[node]);
            assert_one_history(&mut cluster, 11);
        }
    }
}

#[test]
fn a_recovery_prefers_the_later_history_to_an_abandoned_voter() {
    let mut cluster = start_recovered_world(3);
    swap_nodes(&mut cluster, &[0], &[1, 2]);
    recover_all(&mut cluster, 1, false).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(10));
    swap_nodes(&mut cluster, &[1, 2], &[0, 1]);
    recover_all(&mut cluster, 0, false).unwrap();
    cluster.start_node(2);
    assert_one_history(&mut cluster, 11);
}

#[test]
fn an_abandoned_voter_does_not_discard_what_was_committed_before_its_demotion() {
    let mut cluster = start_funded_world(3);
    swap_nodes(&mut cluster, &[1, 2], &[]);
    recover_all(&mut cluster, 0, true).unwrap();
    swap_nodes(&mut cluster, &[0], &[1, 2]);
    recover_all(&mut cluster, 1, false).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(10));
    let replication = cluster.get_core(1).get_replication();
    let quorums = replication.get_group_status(REGION_GROUP).unwrap().quorums;
    assert!(quorums.can_commit_on(&[NodeId(0), NodeId(2)]));

    swap_nodes(&mut cluster, &[1, 2], &[0, 1]);
    assert_needs_accepted_loss(recover_all(&mut cluster, 0, false));
    swap_nodes(&mut cluster, &[0], &[2]);
    recover_all(&mut cluster, 1, false).unwrap();
    cluster.start_node(0);
    assert_one_history(&mut cluster, 11);
}

#[test]
fn an_abandoned_voter_does_not_discard_the_log_of_another_only_voter() {
    let mut cluster = start_funded_world(3);
    swap_nodes(&mut cluster, &[1, 2], &[]);
    recover_all(&mut cluster, 0, true).unwrap();
    swap_nodes(&mut cluster, &[0], &[1, 2]);
    recover_all(&mut cluster, 1, false).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.run_for(Duration::from_secs(3));
    stop_in_turn(&mut cluster, &[2]);
    recover_all(&mut cluster, 1, false).unwrap();
    cluster.run_for(Duration::from_secs(1));

    swap_nodes(&mut cluster, &[1], &[0, 1]);
    assert_needs_accepted_loss(recover_all(&mut cluster, 0, false));
    swap_nodes(&mut cluster, &[0], &[2]);
    recover_all(&mut cluster, 1, false).unwrap();
    cluster.start_node(0);
    assert_one_history(&mut cluster, 11);
}

#[test]
fn a_disk_from_the_time_of_a_recovery_catches_up() {
    let mut cluster = start_recovered_world(3);
    let old_disk = cluster.nodes[0].disk.capture_image();
    swap_nodes(&mut cluster, &[], &[1, 2]);
    assert_one_history(&mut cluster, 1);
    cluster.execute_operation(REGION_0, mine_ore(10));
    stop_in_turn(&mut cluster, &[0]);
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
    cluster.start_node(0);
    cluster.add_node();
    assert_one_history(&mut cluster, 11);
}

#[test]
fn a_recovered_group_survives_a_rollback_in_every_step_of_its_growth() {
    for (image_age_ms, rollback_ms) in (2..12).flat_map(|age| (0..12).map(move |ms| (age, ms))) {
        println!("image_age_ms {image_age_ms}, rollback_ms {rollback_ms}");
        let mut cluster = start_funded_world(3);
        stop_in_turn(&mut cluster, &[2, 1]);
        swap_nodes(&mut cluster, &[], &[2]);
        recover_all(&mut cluster, 0, false).unwrap();
        cluster.run_for(Duration::from_millis(image_age_ms));
        let old_disk = cluster.nodes[0].disk.capture_image();
        cluster.run_for(Duration::from_millis(rollback_ms));
        cluster.kill_process(0);
        cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
        swap_nodes(&mut cluster, &[], &[0, 1]);
        // A group that has a quorum refuses.
        drop(recover_all(&mut cluster, 0, false));
        assert_one_history(&mut cluster, 1);
    }
}

#[test]
fn a_recovery_that_is_lost_before_its_sync_deletes_no_replica() {
    for accepts_loss in [false, true] {
        let mut cluster = start_funded_world(3);
        if accepts_loss {
            swap_nodes(&mut cluster, &[1, 2], &[]);
        } else {
            stop_in_turn(&mut cluster, &[2, 1]);
        }
        let recovery = build_recovery(&cluster, REGION_GROUP, accepts_loss);
        let id = cluster.submit_request(0, Request::Control(recovery));
        cluster.run_for(Duration::from_millis(2900));
        cluster.nodes[0].is_disk_stalled = true;
        cluster.wait_for_response(id).unwrap();
        swap_nodes(&mut cluster, &[], &[1, 2]);
        cluster.kill_process(0);
        cluster.nodes[0].is_disk_stalled = false;
        cluster.start_node(0);
        assert_one_history(&mut cluster, 1);
    }
}

/// Node 1 returns with every commit, and only the disk of node 0 is lost.
#[test]
fn a_recovered_group_survives_the_loss_of_the_survivors_disk_before_its_second_copy() {
    let mut cluster = start_recovered_world(3);
    for node in [1, 2] {
        cluster.start_node(node);
    }
    cluster.wait_until(10, |cluster| {
        [1, 2].into_iter().all(|node| {
            let replication = cluster.get_core(node).get_replication();
            (replication.get_group_status(REGION_GROUP))
                .is_none_or(|status| status.quorums.find_first_voter().is_some())
        })
    });
    cluster.wipe_node(0);
    swap_nodes(&mut cluster, &[], &[0]);
    recover_all(&mut cluster, 1, true).unwrap();
    assert_one_history(&mut cluster, 1);
}

#[test]
fn the_only_voter_of_a_recovery_needs_another_after_a_restart() {
    for accepts_loss in [false, true] {
        let mut cluster = start_recovered_world(3);
        swap_nodes(&mut cluster, &[0], &[0]);
        cluster.add_node();
        cluster.run_for(Duration::from_secs(15));
        assert_eq!(read_balance(&mut cluster, 0), None);
        assert_needs_accepted_loss(recover_all(&mut cluster, 0, false));
        if accepts_loss {
            cluster.add_node();
        } else {
            swap_nodes(&mut cluster, &[], &[1]);
        }
        recover_all(&mut cluster, 0, accepts_loss).unwrap();
        assert_one_history(&mut cluster, 1);
    }
}

/// Demotes node 2, starts it again, and kills `crashed_node` `delay_ms` after it has found the leader.
fn interrupt_return(cluster: &mut TestCluster, crashed_node: u32, delay_ms: u64) {
    stop_in_turn(cluster, &[2]);
    cluster.start_node(2);
    cluster.wait_for(|cluster| (cluster.get_core(2).get_replication()).get_leader(REGION_GROUP));
    cluster.run_for(Duration::from_millis(delay_ms));
    stop_in_turn(cluster, &[crashed_node]);
}

#[test]
fn a_recovery_in_every_step_of_a_return_erases_no_later_commit_of_the_voters() {
    for (crashed_node, delay_ms) in (0..2).flat_map(|node| (0..16).map(move |ms| (node, ms))) {
        println!("crashed_node {crashed_node}, delay_ms {delay_ms}");
        let mut cluster = start_funded_world(3);
        interrupt_return(&mut cluster, crashed_node, delay_ms);

        // The demoted node is cut off after the probes, and so tells no voter of a restart.
        let recovery = build_recovery(&cluster, REGION_GROUP, false);
        let id = cluster.submit_request(2, Request::Control(recovery));
        cluster.run_for(Duration::from_secs(1));
        cluster.nodes[2].partition_index = 1;
        drop(cluster.wait_for_response(id));
        swap_nodes(&mut cluster, &[], &[crashed_node]);
        let commands = vec![cluster.build_command(0, mine_ore(10))];
        let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
        let is_acknowledged = cluster.execute_request(0, request).is_ok();

        cluster.nodes[2].partition_index = 0;
        assert_one_history(&mut cluster, if is_acknowledged { 11 } else { 1 });
    }
}

#[test]
fn a_second_recovery_releases_no_history_that_a_running_node_has_replaced() {
    for (crashed_node, delay_ms) in (0..2).flat_map(|node| (0..16).map(move |ms| (node, ms))) {
        println!("crashed_node {crashed_node}, delay_ms {delay_ms}");
        let mut cluster = start_funded_world(3);
        interrupt_return(&mut cluster, crashed_node, delay_ms);
        let recovery = build_recovery(&cluster, REGION_GROUP, false);
        let id = cluster.submit_request(2, Request::Control(recovery));
        cluster.run_for(Duration::from_secs(1));
        cluster.nodes[2].partition_index = 1;
        drop(cluster.wait_for_response(id));
        swap_nodes(&mut cluster, &[], &[crashed_node]);

        // Every node runs, so none is declared stopped.
        let mut recovery = build_recovery(&cluster, REGION_GROUP, false);
        if let ControlRequest::RecoverGroup { stopped_nodes, .. } = &mut recovery {
            stopped_nodes.clear();
        }
        drop(cluster.execute_request(0, Request::Control(recovery)));
        let commands = vec![cluster.build_command(0, mine_ore(10))];
        let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
        let is_acknowledged = cluster.execute_request(0, request).is_ok();

        cluster.nodes[2].partition_index = 0;
        assert_one_history(&mut cluster, if is_acknowledged { 11 } else { 1 });
    }
}

/// Kills the leader once it has stored the commit that ends node 2's promotion, which no other
/// node has learned. Returns the leader and the other old voter.
fn interrupt_promotion_after_commit(cluster: &mut TestCluster) -> (u32, u32) {
    let get_status = |cluster: &mut TestCluster, node| {
        let replication = cluster.get_core(node).get_replication();
        replication.get_group_status(REGION_GROUP).unwrap()
    };
    stop_in_turn(cluster, &[2]);
    let leader = cluster.find_leader(REGION_0).unwrap();
    cluster.start_node(2);
    for voter_set_count in [2, 1] {
        cluster.wait_for(|cluster| {
            (get_status(cluster, leader).voter_sets.len() == voter_set_count).then_some(())
        });
    }
    cluster.nodes[leader as usize].partition_index = 1;
    cluster.run_for(Duration::from_millis(5));
    cluster.kill_process(leader);
    cluster.nodes[leader as usize].partition_index = 0;
    cluster.run_for(Duration::from_secs(2));
    for node in [1 - leader, 2] {
        assert_eq!(get_status(cluster, node).voter_sets.len(), 2);
    }
    (leader, 1 - leader)
}

/// Starts a lossless recovery through node 2, and cuts that node off `delay_ms` after the survey.
fn interrupt_recovery(cluster: &mut TestCluster, delay_ms: u64) {
    let recovery = build_recovery(cluster, REGION_GROUP, false);
    let id = cluster.submit_request(2, Request::Control(recovery));
    cluster.run_for(Duration::from_millis(2998 + delay_ms));
    cluster.nodes[2].partition_index = 1;
    drop(cluster.wait_for_response(id));
}

/// Returns the balance that a deposit through `node` leaves, if it is acknowledged.
fn send_deposit(cluster: &mut TestCluster, node: u32) -> u64 {
    let commands = vec![cluster.build_command(0, mine_ore(10))];
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
    1 + 10 * u64::from(cluster.execute_request(node, request).is_ok())
}

#[test]
fn a_second_recovery_after_an_unannounced_commit_erases_no_command() {
    for (restarts_voter, delay_ms) in (0..16).flat_map(|ms| [(true, ms), (false, ms)]) {
        println!("restarts_voter {restarts_voter}, delay_ms {delay_ms}");
        let mut cluster = start_funded_world(3);
        let (leader, voter) = interrupt_promotion_after_commit(&mut cluster);
        interrupt_recovery(&mut cluster, delay_ms);
        if restarts_voter {
            swap_nodes(&mut cluster, &[voter], &[voter]);
        }
        swap_nodes(&mut cluster, &[], &[leader]);

        // Every node runs, so none is declared stopped.
        let mut recovery = build_recovery(&cluster, REGION_GROUP, false);
        if let ControlRequest::RecoverGroup { stopped_nodes, .. } = &mut recovery {
            stopped_nodes.clear();
        }
        drop(cluster.execute_request(voter, Request::Control(recovery)));
        let expected_balance = send_deposit(&mut cluster, voter);

        cluster.nodes[2].partition_index = 0;
        assert_one_history(&mut cluster, expected_balance);
    }
}

#[test]
fn a_release_beside_a_stopped_survivor_outranks_its_recovery() {
    for delay_ms in 0..16 {
        println!("delay_ms {delay_ms}");
        let mut cluster = start_funded_world(3);
        let (leader, voter) = interrupt_promotion_after_commit(&mut cluster);
        interrupt_recovery(&mut cluster, delay_ms);
        swap_nodes(&mut cluster, &[2, voter], &[leader, voter]);
        cluster.nodes[2].partition_index = 0;
        drop(recover_all(&mut cluster, voter, false));
        let expected_balance = send_deposit(&mut cluster, voter);

        swap_nodes(&mut cluster, &[leader, voter], &[2, voter]);
        drop(recover_all(&mut cluster, voter, false));
        swap_nodes(&mut cluster, &[], &[leader]);
        drop(recover_all(&mut cluster, voter, false));
        assert_one_history(&mut cluster, expected_balance);
    }
}

/// Returns a cluster whose leader is down, and whose other voter has restarted with a shorter log
/// than the demoted node 2. No disk is old. Also returns the leader and that voter.
fn start_world_with_lagging_voter() -> (TestCluster, u32, u32) {
    let mut cluster = start_funded_world(3);
    stop_in_turn(&mut cluster, &[2]);
    let leader = cluster.find_leader(REGION_0).unwrap();
    let voter = 1 - leader;
    cluster.start_node(2);
    cluster.wait_for(|cluster| (cluster.get_core(2).get_replication()).get_leader(REGION_GROUP));
    cluster.nodes[voter as usize].is_disk_stalled = true;
    cluster.run_for(Duration::from_millis(200));
    cluster.nodes[voter as usize].is_disk_stalled = false;
    swap_nodes(&mut cluster, &[leader, voter], &[voter]);
    let [voter_log_id, learner_log_id] = [voter, 2].map(|node| {
        let replication = cluster.get_core(node).get_replication();
        (replication.get_group_status(REGION_GROUP).unwrap()).last_log_id
    });
    assert!(voter_log_id < learner_log_id);
    (cluster, leader, voter)
}

#[test]
fn a_restarted_voter_with_a_shorter_log_than_the_demoted_replica_needs_no_accepted_loss() {
    let (mut cluster, leader, _) = start_world_with_lagging_voter();
    recover_all(&mut cluster, 2, false).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(10));
    swap_nodes(&mut cluster, &[], &[leader]);
    assert_one_history(&mut cluster, 11);
}

/// No disk is old, but the survey equals one in which the voter has forgotten later commits.
#[test]
#[should_panic(expected = "needs --accept-data-loss")]
fn a_restarted_voter_that_lacks_the_demotion_needs_no_accepted_loss() {
    let mut cluster = start_funded_world(3);
    let leader = cluster.wait_for_leader(REGION_0);
    let (voter, demoted_node) = ((leader + 1) % 3, (leader + 2) % 3);
    let get_quorums = |cluster: &mut TestCluster, node| {
        let replication = cluster.get_core(node).get_replication();
        replication.get_group_status(REGION_GROUP).unwrap().quorums
    };
    cluster.nodes[demoted_node as usize].partition_index = 1;
    cluster.run_for(Duration::from_millis(1400));
    cluster.nodes[voter as usize].is_disk_stalled = true;
    cluster.wait_for(|cluster| get_quorums(cluster, leader).is_joint().then_some(()));
    cluster.nodes[demoted_node as usize].partition_index = 0;
    cluster.wait_for(|cluster| {
        (!get_quorums(cluster, demoted_node).has_voter(NodeId(demoted_node))).then_some(())
    });
    cluster.kill_process(voter);
    cluster.nodes[voter as usize].is_disk_stalled = false;
    swap_nodes(&mut cluster, &[leader], &[voter]);
    recover_all(&mut cluster, voter, false).unwrap();
}

#[test]
fn a_recovery_from_the_demoted_replica_erases_no_later_commit_of_the_voters() {
    for (restarts_voter, delay_ms) in (0..20).flat_map(|ms| [(true, ms), (false, ms)]) {
        println!("restarts_voter {restarts_voter}, delay_ms {delay_ms}");
        let (mut cluster, leader, voter) = start_world_with_lagging_voter();
        interrupt_recovery(&mut cluster, delay_ms);
        if restarts_voter {
            swap_nodes(&mut cluster, &[voter], &[voter]);
        }
        swap_nodes(&mut cluster, &[], &[leader]);
        let expected_balance = send_deposit(&mut cluster, voter);

        cluster.nodes[2].partition_index = 0;
        cluster.run_for(Duration::from_secs(2));
        // A group that has a quorum refuses.
        drop(recover_all(&mut cluster, voter, false));
        assert_one_history(&mut cluster, expected_balance);
    }
}

#[test]
fn a_recovery_in_every_step_of_a_return_loses_nothing() {
    for (crashed_node, delay_ms) in (0..2).flat_map(|node| (0..16).map(move |ms| (node, ms))) {
        println!("crashed_node {crashed_node}, delay_ms {delay_ms}");
        let mut cluster = start_funded_world(3);
        interrupt_return(&mut cluster, crashed_node, delay_ms);
        // A group that has a quorum refuses.
        drop(recover_all(&mut cluster, 2, false));
        assert_eq!(read_balance(&mut cluster, 2), Some(1));
    }
}

#[test]
fn a_recovery_keeps_the_commits_of_a_demoted_replica_that_an_old_voter_lacks() {
    let mut cluster = start_funded_world(3);
    let old_disk = cluster.nodes[1].disk.capture_image();
    cluster.execute_operation(REGION_0, mine_ore(10));
    interrupt_return(&mut cluster, 0, 3);
    cluster.kill_process(1);
    cluster.nodes[1].disk = SimulatedFileSystem::from_image(old_disk);
    swap_nodes(&mut cluster, &[], &[1]);
    assert_needs_accepted_loss(recover_all(&mut cluster, 2, false));
    recover_all(&mut cluster, 2, true).unwrap();
    assert_eq!(read_balance(&mut cluster, 2), Some(11));
}

#[test]
fn a_disk_from_before_a_recovery_does_not_serve_while_a_new_replica_is_reachable() {
    for delay_ms in [0, 10, 50, 100] {
        println!("delay_ms {delay_ms}");
        let mut cluster = start_funded_world(5);
        stop_in_turn(&mut cluster, &[2, 1]);
        let old_disk = cluster.nodes[0].disk.capture_image();
        recover_all(&mut cluster, 0, false).unwrap();
        cluster.execute_operation(REGION_0, mine_ore(10));
        cluster.kill_process(0);
        cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
        for node in &mut cluster.nodes[3..] {
            let delay = Duration::from_millis(delay_ms);
            node.peer_delays.extend([(0, delay), (1, delay)]);
        }
        (0..2).for_each(|node| cluster.start_node(node));
        assert_ne!(read_balance(&mut cluster, 0), Some(1));
        cluster.start_node(2);
        assert_one_history(&mut cluster, 11);
    }
}

/// Nodes 0 and 1 cannot tell this execution from a restart of both voters, after which they must serve.
#[test]
#[should_panic(expected = "the replaced history serves")]
fn a_disk_from_before_a_recovery_does_not_serve_with_the_excluded_voter() {
    let mut cluster = start_funded_world(5);
    stop_in_turn(&mut cluster, &[2, 1]);
    let old_disk = cluster.nodes[0].disk.capture_image();
    recover_all(&mut cluster, 0, false).unwrap();
    cluster.execute_operation(REGION_0, mine_ore(10));
    cluster.kill_process(0);
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
    (3..5).for_each(|node| cluster.nodes[node].partition_index = 1);
    swap_nodes(&mut cluster, &[], &[0, 1]);
    let balance = read_balance(&mut cluster, 0);
    assert_ne!(balance, Some(1), "the replaced history serves");
}

fn build_token_creation() -> ControlRequest {
    ControlRequest::CreateToken(TokenRecord {
        name: "shop".into(),
        secret_hash: [7; 32],
        scopes: vec!["read".into()],
    })
}

#[test]
fn a_directory_with_one_voter_acknowledges_no_change_but_admits_a_node() {
    let mut cluster = start_recovered_world(3);
    assert!(cluster.execute_control(0, build_token_creation()).is_err());
    cluster.add_node();
    cluster.wait_for_ticks(20);
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.get_core(3).get_cluster_view().tokens.is_empty());
    cluster.execute_control(0, build_token_creation()).unwrap();
}

#[test]
fn groups_with_one_voter_are_blocked_until_one_node_joins() {
    let mut cluster = start_recovered_world(3);
    let list_groups = |cluster: &mut TestCluster| {
        let status = cluster.get_status(0);
        [
            &status.directory,
            &status.regions[0].group,
            &status.shards[0].group,
        ]
        .map(Clone::clone)
    };
    for group in list_groups(&mut cluster) {
        assert_eq!(group.state, GroupState::Blocked);
        assert!(group.blocked_cause.unwrap().contains("node add"));
    }
    cluster.add_node();
    cluster.wait_until(30, |cluster| {
        (list_groups(cluster).iter())
            .all(|group| (group.state, group.healthy_replica_count) == (GroupState::Serving, 2))
    });
}
