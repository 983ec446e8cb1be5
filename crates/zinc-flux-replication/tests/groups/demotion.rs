//! Groups that continue with two voters. Durations are virtual, as in `scenarios`.

use std::time::Duration;

use zinc_flux_replication::{GroupError, GroupId, GroupStatus, NodeId, RejoinStatus};
use zinc_flux_storage::SimulatedFileSystem;

use crate::cluster::Cluster;
use crate::node::encode_integer;
use crate::operator::{apply_remedy, release_group};

const GROUP: GroupId = GroupId(0);
const NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];
const LAZY_DELAY: Duration = Duration::from_millis(100);

fn get_leader_status(cluster: &Cluster) -> GroupStatus {
    cluster
        .find_leader(GROUP)
        .expect("the group has a leader")
        .1
}

pub fn has_voters(cluster: &Cluster, nodes: &[NodeId]) -> bool {
    (cluster.find_leader(GROUP)).is_some_and(|(_, status)| status.voter_sets == [nodes])
}

/// Starts a group on nodes 0 to 2, isolates node 2 and waits until it is demoted.
pub fn start_demoted_cluster(seed: u64, node_count: u32) -> Cluster {
    let mut cluster = Cluster::start(seed, node_count, 1, LAZY_DELAY);
    cluster.isolate_nodes(1 << 2);
    cluster.wait_until(|cluster| has_voters(cluster, &NODES[..2]));
    cluster.wait_for_commits(3);
    cluster
}

pub fn restart_with_disk(cluster: &mut Cluster, node: NodeId, disk: SimulatedFileSystem) {
    cluster.stop_node(node, true);
    cluster.get_machine(node).disk = disk;
    cluster.start_node(node);
}

#[test]
fn restart_beside_a_lost_node_resumes_within_one_second() {
    let cases = [(true, 1000), (false, 2000), (true, 20_000)];
    for (closes_connections, delay_ms) in cases {
        for seed in 0..24 {
            let lost_index = seed as usize % 3;
            let restarted_node = NODES[(lost_index + 1 + seed as usize / 3 % 2) % 3];
            let mut cluster = Cluster::start(seed, 3, 4, LAZY_DELAY);
            cluster.run_for(seed * 13);
            let old_disk = cluster.get_machine(restarted_node).disk.capture_image();
            cluster.stop_node(NODES[lost_index], closes_connections);
            cluster.run_for(delay_ms);
            cluster.stop_node(restarted_node, seed / 6 % 2 == 0);
            if seed >= 12 {
                cluster.get_machine(restarted_node).disk =
                    SimulatedFileSystem::from_image(old_disk);
            }
            cluster.run_for(seed * 400);
            cluster.start_node(restarted_node);
            let duration = cluster.wait_for_commits(3);
            assert!(duration.as_millis() < 1000, "seed {seed}: {duration:?}");
        }
    }
}

#[test]
fn both_voters_restart_at_once_beside_a_lost_node() {
    let mut cluster = start_demoted_cluster(1, 3);
    for _ in 0..3 {
        NODES[..2]
            .iter()
            .for_each(|&node| cluster.stop_node(node, false));
        NODES[..2].iter().for_each(|&node| cluster.start_node(node));
        cluster.wait_for_commits(3);
    }
}

#[test]
fn demotes_soon_after_a_kill_and_later_after_silence() {
    for (closes_connections, expected_ms) in [(true, 150..500), (false, 1400..1750)] {
        let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
        cluster.stop_node(NODES[2], closes_connections);
        let duration = cluster.wait_until(|cluster| has_voters(cluster, &NODES[..2]));
        assert!(expected_ms.contains(&duration.as_millis()), "{duration:?}");
        let status = get_leader_status(&cluster);
        assert_eq!(
            (status.demoted_node, status.is_reconfiguring),
            (Some(NODES[2]), false)
        );
    }
}

#[test]
fn keeps_a_voter_that_the_other_follower_reaches() {
    let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
    cluster.get_machine(NODES[0]).blocked_receivers = 1 << 2;
    cluster.get_machine(NODES[2]).blocked_receivers = 1 << 0;
    cluster.run_for(5000);
    assert_eq!(cluster.sum_counter(|counters| counters.demotion_count), 0);
    cluster.stop_node(NODES[0], true);
    cluster.wait_for_commits(3);
}

#[test]
fn never_demotes_one_of_two_voters() {
    let mut cluster = start_demoted_cluster(1, 3);
    cluster.stop_node(NODES[1], true);
    cluster.run_for(100);
    let commit_index = cluster.checker.get_commit_index(GROUP);
    cluster.isolate_nodes(0);
    cluster.run_for(5000);
    assert_eq!(cluster.checker.get_commit_index(GROUP), commit_index);
    cluster.start_node(NODES[1]);
    cluster.wait_until(Cluster::is_healthy);
}

#[test]
fn promotes_the_demoted_replica_with_its_data() {
    for restarts in [false, true] {
        let mut cluster = start_demoted_cluster(1, 3);
        let get_replica = |cluster: &mut Cluster| {
            (cluster
                .get_replication(NODES[2])
                .get_group_status(GROUP)
                .unwrap())
            .replica
        };
        let replica = get_replica(&mut cluster);
        if restarts {
            cluster.stop_node(NODES[2], true);
            cluster.start_node(NODES[2]);
        }
        cluster.isolate_nodes(0);
        let duration = cluster.wait_until(Cluster::is_healthy);
        assert!(duration.as_millis() < 500, "{duration:?}");
        assert_eq!(get_replica(&mut cluster), replica);
        cluster.stop_node(NODES[0], true);
        cluster.wait_for_commits(3);
    }
}

#[test]
fn replaces_a_demoted_replica_on_its_own_node_or_another() {
    for target_node in [NODES[2], NODES[3]] {
        let mut cluster = start_demoted_cluster(1, 4);
        let nodes = [NODES[0], NODES[1], target_node];
        if target_node == NODES[2] {
            restart_with_disk(&mut cluster, NODES[2], SimulatedFileSystem::new());
        } else {
            (cluster
                .get_replication(NODES[0])
                .set_target_nodes(GROUP, &nodes))
            .unwrap();
            cluster.wait_until(|cluster| has_voters(cluster, &nodes));
        }
        cluster.isolate_nodes(0);
        cluster.wait_until(Cluster::is_healthy);
        assert!(has_voters(&cluster, &nodes));
    }
}

#[test]
fn two_voters_sync_in_parallel() {
    const MAX_SYNC_MS: u32 = 40;
    let mut cluster = start_demoted_cluster(1, 3);
    cluster.proposal_probability = 0.0;
    for node in &NODES[..2] {
        cluster.get_machine(*node).max_sync_ms = MAX_SYNC_MS;
    }
    for value in 0..20 {
        cluster.run_for(200);
        (cluster
            .get_replication(NODES[0])
            .propose(GROUP, encode_integer(value)))
        .unwrap();
        let commit_ms = cluster.wait_for_commits(1).as_millis() as u32;
        assert!(commit_ms <= MAX_SYNC_MS + 3, "commit_ms is {commit_ms}");
    }
}

/// The returning learner holds the longest log, and cannot campaign with it.
#[test]
fn only_outgoing_voters_set_the_log_floor_of_a_promotion() {
    for delay_ms in 0..12 {
        let mut cluster = start_demoted_cluster(delay_ms, 3);
        cluster.isolate_nodes(0);
        cluster.wait_until(|cluster| {
            // The leader has appended the joint configuration.
            (cluster.find_leader(GROUP)).is_some_and(|(_, status)| status.voter_replicas.len() == 3)
        });
        cluster.proposal_probability = 1.0;
        cluster.get_machine(NODES[0]).max_sync_ms = 400;
        cluster.get_machine(NODES[1]).max_sync_ms = 400;
        cluster.run_for(delay_ms);
        for &node in &NODES[..2] {
            cluster.stop_node(node, false);
            cluster.get_machine(node).max_sync_ms = 0;
        }
        cluster.run_for(10);
        NODES[..2].iter().for_each(|&node| cluster.start_node(node));
        cluster.wait_until(Cluster::is_healthy);
    }
}

#[test]
fn survivor_of_two_voters_restores_the_other_without_an_operator() {
    for (seed, wiped_node) in [(1, NODES[0]), (2, NODES[1])] {
        let mut cluster = start_demoted_cluster(seed, 3);
        restart_with_disk(&mut cluster, wiped_node, SimulatedFileSystem::new());
        let duration = cluster.wait_for_commits(3);
        assert!(duration.as_millis() < 1000, "{duration:?}");
        assert_eq!(
            cluster.sum_counter(|counters| counters.restoration_count),
            1
        );
        cluster.isolate_nodes(0);
        cluster.wait_until(Cluster::is_healthy);
    }
}

/// Each case interrupts a demotion or a promotion in another millisecond.
#[test]
fn one_disk_can_be_lost_or_old_in_every_step_of_a_demotion_or_promotion() {
    for case in 0..120 {
        let (delay_ms, node) = (case % 15, NODES[case as usize / 15 % 2]);
        let (is_promotion, is_wiped) = (case / 30 % 2 == 0, case < 60);
        let mut cluster = Cluster::start(case, 3, 1, Duration::ZERO);
        cluster.proposal_probability = 0.5;
        let old_disk = cluster.get_machine(node).disk.capture_image();
        cluster.isolate_nodes(1 << 2);
        cluster.wait_until(|cluster| cluster.sum_counter(|counters| counters.demotion_count) > 0);
        if is_promotion {
            cluster.wait_until(|cluster| has_voters(cluster, &NODES[..2]));
            cluster.isolate_nodes(0);
            cluster.wait_until(|cluster| get_leader_status(cluster).voter_replicas.len() == 3);
        }
        cluster.run_for(delay_ms);
        let disk = if is_wiped {
            Default::default()
        } else {
            old_disk
        };
        restart_with_disk(&mut cluster, node, SimulatedFileSystem::from_image(disk));
        cluster.isolate_nodes(0);
        cluster.wait_until(Cluster::is_healthy);
        cluster.wait_for_commits(3);
    }
}

/// Its disk may be old too, and hide a later set of voters.
#[test]
fn restarted_survivor_of_two_voters_waits_for_a_release() {
    let mut cluster = start_demoted_cluster(1, 3);
    cluster.stop_node(NODES[0], false);
    restart_with_disk(&mut cluster, NODES[1], SimulatedFileSystem::new());
    cluster.start_node(NODES[0]);
    cluster.isolate_nodes(0);
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(GROUP), None);
    let status = cluster
        .get_replication(NODES[0])
        .get_group_status(GROUP)
        .unwrap();
    let nodes = vec![NODES[1]];
    assert_eq!(status.rejoin, RejoinStatus::Waiting { nodes });
    release_group(&mut cluster, GROUP, &NODES[1..2]);
    cluster.wait_until(Cluster::is_healthy);
    cluster.wait_for_commits(3);
}

#[test]
fn refuses_a_release_from_a_quorum_that_may_hold_other_commits() {
    let mut cluster = start_demoted_cluster(1, 3);
    cluster.stop_node(NODES[2], true);
    cluster.start_node(NODES[2]);
    let result = (cluster.get_replication(NODES[2])).release_group(GROUP, &NODES[..2], NODES[2]);
    assert_eq!(result, Err(GroupError::LostQuorum { group: GROUP }));
}

/// A release alone would commit the demotion, and need the lost leader again.
#[test]
fn one_remedy_suffices_if_the_leader_is_lost_during_a_demotion() {
    for delay_ms in 0..10 {
        let mut cluster = Cluster::start(delay_ms, 3, 1, Duration::ZERO);
        cluster.stop_node(NODES[2], true);
        cluster.wait_until(|cluster| cluster.sum_counter(|counters| counters.demotion_count) > 0);
        cluster.run_for(delay_ms);
        cluster.stop_node(NODES[0], false);
        cluster.start_node(NODES[2]);
        cluster.run_for(2000);
        apply_remedy(&mut cluster, GROUP, &NODES[..1]);
        cluster.wait_for_commits(20);
    }
}

#[test]
fn demotes_a_voter_whose_disk_hangs() {
    let mut cluster = Cluster::start(1, 3, 1, LAZY_DELAY);
    cluster.get_machine(NODES[2]).max_sync_ms = 3_600_000;
    cluster.run_for(9000);
    assert!(has_voters(&cluster, &NODES[..3]));
    cluster.run_for(3000);
    assert!(has_voters(&cluster, &NODES[..2]));
    cluster.stop_node(NODES[1], true);
    cluster.start_node(NODES[1]);
    cluster.wait_for_commits(3);
}

#[test]
fn keeps_every_voter_while_all_disks_are_slow() {
    let mut cluster = Cluster::start(1, 3, 1, LAZY_DELAY);
    (cluster.machines.iter_mut()).for_each(|machine| machine.max_sync_ms = 16_000);
    cluster.run_for(60_000);
    assert_eq!(cluster.sum_counter(|counters| counters.demotion_count), 0);
}

#[test]
fn demotes_a_voter_whose_rejoin_waits_behind_a_cut_path() {
    for unreachable_node in [NODES[0], NODES[1]] {
        let mut cluster = Cluster::start(1, 3, 1, LAZY_DELAY);
        cluster.get_machine(unreachable_node).blocked_receivers = 1 << 2;
        cluster.get_machine(NODES[2]).blocked_receivers = 1 << unreachable_node.0;
        cluster.run_for(3000);
        cluster.stop_node(NODES[2], false);
        cluster.start_node(NODES[2]);
        cluster.run_for(3000);
        assert!(has_voters(&cluster, &NODES[..2]), "node {unreachable_node}");
        cluster.stop_node(unreachable_node, true);
        cluster.start_node(unreachable_node);
        cluster.wait_for_commits(3);
        cluster.isolate_nodes(0);
        cluster.wait_until(Cluster::is_healthy);
    }
}
