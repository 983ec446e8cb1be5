//! Groups whose voters wait to rejoin through a lost disk.

pub mod operator;
mod random_schedules;
mod schedules;

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse, Remedy};
use zinc_flux_cluster::{CoreConfig, GroupId, NodeId};

use self::operator::{
    REGION_GROUP, RELEASE_TIMEOUT, read_balance, release_all, release_group, roll_back_node,
    start_funded_world,
};
use crate::harness::TestCluster;
use crate::operator::start_configured_world;
use crate::player::{REGION_0, mine_ore};

impl TestCluster {
    #[track_caller]
    fn assert_release_is_refused(&mut self, node: u32, expected_text: &str) {
        let message = (release_group(self, node, REGION_GROUP).unwrap_err()).to_string();
        assert!(message.contains(expected_text), "{message}");
        assert_eq!(self.find_leader(REGION_0), None);
    }

    /// Asserts that the region's status on `node` names only `expected_remedy`.
    #[track_caller]
    fn assert_remedy(&mut self, node: u32, expected_remedy: Remedy, expected_text: &str) {
        let group = self.get_status(node).regions[0].group.clone();
        let cause = group.blocked_cause.unwrap();
        assert_eq!(group.remedy, Some(expected_remedy), "{cause}");
        assert!(cause.contains(expected_text), "{cause}");
        for (remedy, command) in [
            (Remedy::Recover, "region recover"),
            (Remedy::Salvage, "salvage"),
        ] {
            assert_eq!(
                cause.contains(command),
                remedy == expected_remedy,
                "{cause}"
            );
        }
    }

    /// Kills `stopped_nodes` at once, and then starts `started_nodes`.
    fn swap_nodes(&mut self, stopped_nodes: &[u32], started_nodes: &[u32]) {
        (stopped_nodes.iter()).for_each(|&node| self.kill_process(node));
        (started_nodes.iter()).for_each(|&node| self.start_node(node));
    }

    fn demote_node(&mut self, node: u32) {
        self.kill_process(node);
        self.run_for(Duration::from_secs(2));
        let status = (self.get_core(0).get_replication()).get_group_status(REGION_GROUP);
        assert_eq!(status.unwrap().demoted_node, Some(NodeId(node)));
    }

    fn move_funded_region(&mut self, nodes: [u32; 3]) {
        self.wait_until(20, |cluster| {
            let (region, nodes) = (REGION_0, nodes.map(NodeId).to_vec());
            let response = cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes });
            matches!(response, Ok(ControlResponse::Move { is_complete, .. }) if is_complete)
        });
    }

    /// Asserts that the region serves within `RELEASE_TIMEOUT`, and with `expected_balance`.
    #[track_caller]
    fn assert_region_resumes(&mut self, expected_balance: u64) {
        self.wait_until(RELEASE_TIMEOUT.as_secs(), |cluster| {
            cluster.find_leader(REGION_0).is_some()
        });
        let node = self.find_leader(REGION_0).unwrap();
        assert_eq!(read_balance(self, node), Some(expected_balance));
    }
}

#[test]
fn every_group_resumes_after_all_nodes_restart_and_one_disk_is_emptied() {
    for emptied_node in 0..3 {
        let mut cluster = start_funded_world(3);
        cluster.wipe_node(emptied_node);
        cluster.swap_nodes(&[0, 1, 2], &[0, 1, 2]);
        cluster.assert_region_resumes(1);
        cluster.wait_for_full_replication(0, 10);
        cluster.assert_balanced(0);
    }
}

#[test]
fn restarted_survivor_of_two_voters_restores_the_other_once_its_node_runs() {
    let mut cluster = start_funded_world(3);
    cluster.demote_node(2);
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster.wipe_node(1);
    cluster.swap_nodes(&[0], &[0, 2]);
    cluster.run_for(RELEASE_TIMEOUT);
    cluster.assert_release_is_refused(0, "without node 1; start it, with an empty data directory");
    cluster.assert_remedy(
        0,
        Remedy::Wait,
        "start nodes [1], with an empty data directory",
    );
    cluster.start_node(1);
    cluster.assert_region_resumes(2);
    cluster.wait_for_full_replication(0, 10);
}

#[test]
fn group_resumes_after_a_disk_is_emptied_in_every_step_of_a_promotion() {
    for (emptied_node, delay_ms) in (0..3).flat_map(|node| (0..6).map(move |delay| (node, delay))) {
        let mut cluster = start_funded_world(3);
        cluster.demote_node(2);
        cluster.execute_operation(REGION_0, mine_ore(1));
        cluster.start_node(2);
        cluster.wait_for(|cluster| {
            let status = (cluster.get_core(0).get_replication()).get_group_status(REGION_GROUP)?;
            (status.voter_replicas.len() == 3).then_some(())
        });
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.wipe_node(emptied_node);
        cluster.swap_nodes(&[0, 1, 2], &[0, 1, 2]);
        cluster.assert_region_resumes(2);
        cluster.wait_for_full_replication(0, 10);
    }
}

#[test]
fn only_an_operator_declares_a_silent_voter_lost() {
    let mut cluster = start_funded_world(3);
    cluster.swap_nodes(&[0, 1, 2], &[0, 1]);
    cluster.run_for(RELEASE_TIMEOUT);
    cluster.assert_remedy(
        0,
        Remedy::Recover,
        "nodes [2] are unreachable and nodes [0, 1] wait to rejoin",
    );
    cluster.assert_release_is_refused(0, "before the directory serves");
    release_group(&mut cluster, 0, GroupId::DIRECTORY).unwrap();
    let get_log = |cluster: &mut TestCluster| {
        let status = (cluster.get_core(1).get_replication()).get_group_status(REGION_GROUP);
        status.map(|status| (status.route, status.last_log_id))
    };
    let expected_log = get_log(&mut cluster);
    let (group, is_dry_run) = (REGION_GROUP, true);
    (cluster.execute_control(1, ControlRequest::ReleaseGroup { group, is_dry_run })).unwrap();
    cluster.run_for(RELEASE_TIMEOUT);
    assert_eq!(get_log(&mut cluster), expected_log);
    let report = release_group(&mut cluster, 1, REGION_GROUP).unwrap();
    assert_eq!(report.unreachable_nodes, [NodeId(2)]);
    assert_eq!(get_log(&mut cluster), expected_log);
    cluster.assert_region_resumes(1);
    let message = release_group(&mut cluster, 0, REGION_GROUP)
        .unwrap_err()
        .to_string();
    assert!(message.contains("needs no recovery"), "{message}");
}

/// Nodes 4 and 5 see what they would see if node 3 had lost a current voter.
#[test]
fn old_disk_and_a_stale_voter_are_not_released_while_later_voters_are_silent() {
    for moves_back in [false, true] {
        let mut cluster = start_funded_world(8);
        cluster.move_funded_region([4, 3, 5]);
        cluster.run_for(Duration::from_secs(1));
        let old_disk = cluster.nodes[4].disk.capture_image();
        cluster.kill_process(5);
        cluster.move_funded_region([4, 6, 7]);
        cluster.execute_operation(REGION_0, mine_ore(1));
        cluster.wipe_node(3);
        roll_back_node(&mut cluster, 4, old_disk);
        cluster.swap_nodes(&[6, 7], &[3, 4, 5]);
        cluster.run_for(Duration::from_secs(1));
        if moves_back {
            let (region, nodes) = (REGION_0, [4, 3, 5].map(NodeId).to_vec());
            (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
        }
        cluster.run_for(2 * RELEASE_TIMEOUT);
        cluster.assert_release_is_refused(4, "may have moved to nodes [6, 7]");
        cluster.assert_remedy(0, Remedy::Wait, "start nodes [6, 7]");
        cluster.swap_nodes(&[], &[6, 7]);
        cluster.assert_region_resumes(2);
    }
}

#[test]
fn silent_node_that_never_held_the_group_does_not_prevent_its_release() {
    let mut cluster = start_funded_world(7);
    cluster.move_funded_region([3, 4, 5]);
    cluster.wipe_node(3);
    cluster.swap_nodes(&[4, 6], &[3, 4]);
    cluster.assert_region_resumes(1);
}

#[test]
fn directory_is_not_released_while_another_member_is_silent() {
    let mut cluster = start_funded_world(4);
    cluster.wipe_node(2);
    cluster.swap_nodes(&[0, 1, 3], &[0, 1, 2]);
    cluster.run_for(2 * RELEASE_TIMEOUT);
    let error = release_group(&mut cluster, 0, GroupId::DIRECTORY).unwrap_err();
    assert!(error.to_string().contains("moved to nodes [3]"), "{error}");
    cluster.start_node(3);
    cluster.run_for(RELEASE_TIMEOUT);
    cluster.assert_region_resumes(1);
}

#[test]
fn operator_releases_every_group_from_a_lost_rack() {
    let set_rack =
        |config: &mut CoreConfig| config.rack = Some(format!("{}", config.node_id.0 % 3));
    let mut cluster = start_configured_world(6, 1, set_rack);
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster.move_funded_region([3, 4, 5]);
    cluster.swap_nodes(&[0, 1, 2, 3, 4, 5], &[0, 1, 3, 4]);
    cluster.run_for(RELEASE_TIMEOUT);
    cluster.assert_remedy(3, Remedy::Recover, "unless nodes [5] return");
    release_all(&mut cluster, 3).unwrap();
    cluster.assert_region_resumes(1);
    cluster.assert_balanced(0);
}

#[test]
fn survivor_that_lacks_a_commit_of_the_demoted_replica_is_not_released() {
    let mut cluster = start_funded_world(3);
    cluster.demote_node(2);
    let old_disk = cluster.nodes[0].disk.capture_image();
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster.run_for(Duration::from_secs(1));
    let get_applied_index = |cluster: &mut TestCluster, node| {
        let status = (cluster.get_core(node).get_replication()).get_group_status(REGION_GROUP);
        status.unwrap().applied_index
    };
    let applied_index = get_applied_index(&mut cluster, 0);
    cluster.start_node(2);
    cluster.wait_for(|cluster| (get_applied_index(cluster, 2) >= applied_index).then_some(()));
    cluster.wipe_node(1);
    roll_back_node(&mut cluster, 0, old_disk);
    cluster.swap_nodes(&[], &[0, 1]);
    cluster.run_for(2 * RELEASE_TIMEOUT);
    cluster.assert_release_is_refused(0, "disk is old or corrupt");
    cluster.assert_remedy(0, Remedy::Salvage, "disk is old or corrupt");
}

#[test]
fn survivor_with_a_corrupt_log_is_not_released() {
    let mut cluster = start_funded_world(6);
    cluster.move_funded_region([3, 4, 5]);
    cluster.run_for(Duration::from_secs(5));
    cluster.wipe_node(3);
    cluster.kill_process(4);
    let intact_image = cluster.nodes[4].disk.capture_image();
    // The first bit flip that leaves the replica, and truncates its log.
    (0..1000)
        .find(|&seed| {
            roll_back_node(&mut cluster, 4, intact_image.clone());
            (cluster.nodes[4].disk).flip_bits(1, &mut fastrand::Rng::with_seed(seed));
            cluster.start_node(4);
            let status = (cluster.get_core(4).get_replication()).get_group_status(REGION_GROUP);
            status.is_some_and(|status| status.has_truncated_log)
        })
        .unwrap();
    cluster.start_node(3);
    cluster.run_for(2 * RELEASE_TIMEOUT);
    cluster.assert_release_is_refused(0, "disk is old or corrupt");
    cluster.assert_remedy(0, Remedy::Salvage, "disk is old or corrupt");
}

#[test]
fn minority_is_not_released_from_replicas_that_may_serve_behind_a_partition() {
    let mut cluster = start_funded_world(5);
    (0..2).for_each(|node| cluster.nodes[node].partition_index = 1);
    cluster.run_for(RELEASE_TIMEOUT);
    cluster.assert_remedy(2, Remedy::Salvage, "unless nodes [0, 1] return");
    for group in [REGION_GROUP, GroupId::DIRECTORY] {
        let message = release_group(&mut cluster, 2, group)
            .unwrap_err()
            .to_string();
        assert!(message.contains("are a minority"), "{message}");
    }
    (0..2).for_each(|node| cluster.nodes[node].partition_index = 0);
    cluster.assert_balanced(2);
}
