//! Single faults. All durations are virtual, with 1 ms for each message and each sync.

use std::time::Duration;

use zinc_flux_replication::{GroupError, GroupId, GroupStatus, NodeId, RejoinStatus};
use zinc_flux_storage::SimulatedFileSystem;

use crate::cluster::Cluster;
use crate::node::encode_integer;

const GROUP: GroupId = GroupId(0);
const NODES: [NodeId; 5] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const LAZY_DELAY: Duration = Duration::from_millis(100);

fn has_leaders(cluster: &Cluster) -> bool {
    cluster
        .groups
        .iter()
        .all(|&group| cluster.find_leader(group).is_some())
}

fn wipe_node(cluster: &mut Cluster, node: NodeId) {
    cluster.stop_node(node, true);
    cluster.get_machine(node).disk = SimulatedFileSystem::new();
    cluster.start_node(node);
}

fn get_sync_count(cluster: &mut Cluster, node: NodeId) -> u64 {
    cluster
        .get_replication(node)
        .get_wal()
        .get_statistics()
        .sync_count
}

/// Returns the state of the replica on `node`.
fn get_status(cluster: &Cluster, node: NodeId) -> GroupStatus {
    let (_, replication) = cluster.iter_running().find(|(id, _)| *id == node).unwrap();
    replication.get_group_status(GROUP).unwrap()
}

/// Runs up to the step in which the sync that is in flight on `node` ends.
fn wait_for_sync(cluster: &mut Cluster, node: NodeId) {
    let process = cluster.get_machine(node).process.as_ref().unwrap();
    let end_time = process.sync.as_ref().expect("a sync is in flight").0;
    cluster.wait_until(|cluster| cluster.now >= end_time);
}

/// Runs up to the step in which everything that `node` has written is durable.
fn wait_for_all_syncs(cluster: &mut Cluster, node: NodeId) {
    while !cluster.get_replication(node).is_synced() {
        wait_for_sync(cluster, node);
    }
}

/// Starts one group that receives no proposals, and waits until its messages have settled.
fn start_idle_cluster(seed: u64, node_count: u32) -> Cluster {
    let mut cluster = Cluster::start(seed, node_count, 1, Duration::ZERO);
    cluster.proposal_probability = 0.0;
    cluster.run_for(500);
    cluster
}

#[test]
fn elects_without_waiting_for_a_retry() {
    for seed in 0..20 {
        for (closes_connections, max_ms) in [(true, 50), (false, 410)] {
            let mut cluster = Cluster::start(seed, 3, 8, LAZY_DELAY * (seed as u32 % 2));
            cluster.run_for(500 + seed * 7);
            cluster.stop_node(NODES[0], closes_connections);
            let duration = cluster.wait_until(has_leaders);
            assert!(duration.as_millis() <= max_ms, "seed {seed}: {duration:?}");
        }
    }
}

#[test]
fn idle_groups_write_nothing() {
    let mut cluster = Cluster::start(1, 3, 8, LAZY_DELAY);
    cluster.proposal_probability = 0.0;
    cluster.run_for(500);
    let sync_counts = [0, 1, 2].map(|index| get_sync_count(&mut cluster, NODES[index]));
    cluster.run_for(20_000);
    assert_eq!(
        [0, 1, 2].map(|index| get_sync_count(&mut cluster, NODES[index])),
        sync_counts
    );
}

#[test]
fn lazy_follower_syncs_rarely_until_another_disk_is_slow() {
    for slow_node in &NODES[..2] {
        let mut cluster = Cluster::start(1, 3, 8, LAZY_DELAY);
        cluster.run_for(5000);
        let lazy_sync_count = get_sync_count(&mut cluster, NODES[2]);
        assert!(
            lazy_sync_count * 10 < get_sync_count(&mut cluster, NODES[1]),
            "{lazy_sync_count}"
        );
        cluster.get_machine(*slow_node).max_sync_ms = 100;
        cluster.run_for(1000);
        assert!(get_sync_count(&mut cluster, NODES[2]) > lazy_sync_count + 250);
    }
}

#[test]
fn last_required_sync_commits_without_further_input() {
    const MAX_SYNC_MS: u32 = 20;
    // The cases are a single voter, and a leader whose only follower syncs first.
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(1, node_count, 1, LAZY_DELAY);
        cluster.proposal_probability = 0.0;
        if node_count == 3 {
            cluster.stop_node(NODES[2], true);
        }
        cluster.get_machine(NODES[0]).max_sync_ms = MAX_SYNC_MS;
        for value in 0..10 {
            cluster.run_for(210);
            let replication = cluster.get_replication(NODES[0]);
            replication.propose(GROUP, encode_integer(value)).unwrap();
            let commit_ms = cluster.wait_for_commits(1).as_millis() as u32;
            assert!(
                (MAX_SYNC_MS / 2..=MAX_SYNC_MS + 1).contains(&commit_ms),
                "node_count {node_count}: commit_ms is {commit_ms}"
            );
        }
    }
}

#[test]
fn sync_of_the_log_floor_finishes_a_rejoin_without_further_input() {
    for seed in 0..10 {
        let mut cluster = start_idle_cluster(seed, 3);
        cluster.stop_node(NODES[2], true);
        let replication = cluster.get_replication(NODES[0]);
        let log_floor = replication.propose(GROUP, encode_integer(0)).unwrap();
        cluster.wait_for_commits(1);
        cluster.get_machine(NODES[2]).max_sync_ms = 20;
        cluster.start_node(NODES[2]);
        cluster.wait_until(|cluster| get_status(cluster, NODES[2]).last_log_id == log_floor);
        assert!(!cluster.get_replication(NODES[2]).is_rejoined());
        wait_for_all_syncs(&mut cluster, NODES[2]);
        let rejoin = get_status(&cluster, NODES[2]).rejoin;
        assert_eq!(rejoin, RejoinStatus::Finished, "seed {seed}");
    }
}

#[test]
fn sync_of_its_vote_elects_a_successor_without_further_input() {
    for seed in 0..10 {
        let mut cluster = start_idle_cluster(seed, 3);
        let term = get_status(&cluster, NODES[1]).route.term;
        cluster.get_machine(NODES[1]).max_sync_ms = 60;
        let replication = cluster.get_replication(NODES[0]);
        (replication.hand_over_leadership(GROUP, Some(NODES[1]))).unwrap();
        cluster.wait_until(|cluster| get_status(cluster, NODES[1]).route.term > term);
        wait_for_sync(&mut cluster, NODES[1]);
        let leader = get_status(&cluster, NODES[1]).route.leader;
        assert_eq!(leader, Some(NODES[1]), "seed {seed}");
    }
}

#[test]
fn sync_of_a_committed_membership_applies_it_without_further_input() {
    for seed in 0..10 {
        let mut cluster = start_idle_cluster(seed, 4);
        cluster.get_machine(NODES[1]).max_sync_ms = 60;
        let target_nodes = [NODES[0], NODES[1], NODES[3]];
        let replication = cluster.get_replication(NODES[0]);
        replication.set_target_nodes(GROUP, &target_nodes).unwrap();
        cluster.wait_until(|cluster| !get_status(cluster, NODES[0]).is_reconfiguring);
        let expected_route = get_status(&cluster, NODES[0]).route;
        assert_ne!(get_status(&cluster, NODES[1]).route, expected_route);
        wait_for_all_syncs(&mut cluster, NODES[1]);
        let route = get_status(&cluster, NODES[1]).route;
        assert_eq!(route, expected_route, "seed {seed}");
    }
}

#[test]
fn leader_with_a_stalled_disk_or_unready_host_transfers_leadership() {
    let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
    cluster
        .get_replication(NODES[1])
        .set_host_ready(GROUP, false);
    cluster.get_machine(NODES[0]).max_sync_ms = 600_000;
    cluster.wait_until(|cluster| {
        cluster
            .find_leader(GROUP)
            .is_some_and(|(node, _)| node == NODES[2])
    });
    cluster
        .get_replication(NODES[2])
        .set_host_ready(GROUP, false);
    cluster
        .get_replication(NODES[1])
        .set_host_ready(GROUP, true);
    cluster.wait_until(|cluster| {
        cluster
            .find_leader(GROUP)
            .is_some_and(|(node, _)| node == NODES[1])
    });
    cluster.wait_for_commits(10);
}

#[test]
fn replaces_a_wiped_replica_on_the_same_node() {
    let mut cluster = Cluster::start(1, 3, 4, LAZY_DELAY);
    for node in &NODES[..3] {
        cluster.wait_for_commits(10);
        wipe_node(&mut cluster, *node);
        cluster.wait_until(Cluster::is_healthy);
        assert_eq!(
            cluster
                .get_replication(*node)
                .get_counters()
                .installed_snapshot_count,
            4
        );
    }
}

#[test]
fn restart_beside_a_lost_replica_blocks_until_a_release() {
    let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
    cluster.stop_node(NODES[1], true);
    wipe_node(&mut cluster, NODES[0]);
    cluster.start_node(NODES[1]);
    assert!(!cluster.run_until(Duration::from_secs(10), has_leaders));
    let replication = cluster.get_replication(NODES[1]);
    assert_eq!(
        replication.get_group_status(GROUP).unwrap().rejoin,
        RejoinStatus::Waiting {
            nodes: vec![NODES[0]]
        }
    );
    replication
        .release_group(GROUP, &NODES[..1], NODES[2])
        .unwrap();
    cluster.wait_until(Cluster::is_healthy);
}

#[test]
fn minority_waits_for_its_lost_replicas() {
    let mut cluster = Cluster::start(1, 5, 1, Duration::ZERO);
    cluster.wait_for_commits(10);
    (NODES[..3].iter()).for_each(|&node| cluster.stop_node(node, false));
    cluster.start_node(NODES[0]);
    let result = (cluster.get_replication(NODES[0])).release_group(GROUP, &NODES[1..3], NODES[0]);
    assert_eq!(result, Err(GroupError::LostQuorum { group: GROUP }));
    assert!(!cluster.run_until(Duration::from_secs(10), has_leaders));
    (NODES[1..3].iter()).for_each(|&node| cluster.start_node(node));
    cluster.wait_until(Cluster::is_healthy);
    cluster.wait_for_commits(10);
}

#[test]
fn disk_from_the_time_of_creation_does_not_start_a_second_group() {
    for age_ms in 3..30 {
        let mut cluster = Cluster::start_creation(1, 3, 1, Duration::ZERO);
        cluster.run_for(age_ms);
        let image = cluster.get_machine(NODES[0]).disk.capture_image();
        cluster.wait_until(Cluster::is_healthy);
        cluster.wait_for_commits(10);
        cluster.stop_node(NODES[0], false);
        cluster.get_machine(NODES[0]).disk = SimulatedFileSystem::from_image(image);
        cluster.start_node(NODES[0]);
        cluster.wait_until(Cluster::is_healthy);
        assert_eq!(
            cluster
                .get_replication(NODES[0])
                .get_counters()
                .lagging_rejoin_count,
            1
        );
    }
}

#[test]
fn older_process_with_the_same_identity_stays_fenced_after_peer_restarts() {
    let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
    let machine = cluster.get_machine(NODES[0]);
    let paused_process = machine.process.take();
    machine.disk = SimulatedFileSystem::from_image(machine.disk.capture_image());
    cluster.start_node(NODES[0]);
    for node in &NODES[1..3] {
        cluster.wait_until(Cluster::is_healthy);
        cluster.stop_node(*node, true);
        cluster.start_node(*node);
    }
    cluster.wait_for_commits(10);
    cluster.get_machine(NODES[0]).process = paused_process;
    cluster.wait_until(|cluster| cluster.machines[0].process.as_ref().unwrap().is_superseded);
    assert!(!cluster.get_replication(NODES[0]).is_leader(GROUP));
}

#[test]
fn single_node_recovers_alone() {
    let mut cluster = Cluster::start(1, 1, 2, Duration::ZERO);
    for _ in 0..5 {
        cluster.wait_for_commits(100);
        cluster.stop_node(NODES[0], true);
        cluster.start_node(NODES[0]);
    }
    assert!(cluster.checker.read_count > 0);
}

#[test]
fn rejects_or_ignores_random_payloads() {
    let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
    let mut error_count = 0;
    for _ in 0..20_000 {
        let mut random = cluster.random.fork();
        let payload: Vec<_> = (0..random.usize(..60))
            .map(|_| random.u8(..) >> random.u8(..8))
            .collect();
        let now = cluster.now;
        error_count += u32::from(
            cluster
                .get_replication(NODES[0])
                .handle_message(now, NODES[1], &payload)
                .is_err(),
        );
    }
    assert!(error_count > 0);
    cluster.wait_for_commits(10);
}

#[test]
fn group_allowance_lets_a_slow_restart_catch_up_from_the_log() {
    for (extension_s, expected_snapshot_count) in [(0, 1), (3, 0)] {
        let mut cluster = Cluster::start(1, 3, 1, LAZY_DELAY);
        cluster.proposal_probability = 0.01;
        cluster
            .get_replication(NODES[0])
            .set_group_allowance(GROUP, Duration::from_secs(extension_s));
        cluster.stop_node(NODES[2], true);
        cluster.run_for(8000);
        cluster.start_node(NODES[2]);
        cluster.wait_until(Cluster::is_healthy);
        let counters = cluster.get_replication(NODES[2]).get_counters();
        assert_eq!(counters.installed_snapshot_count, expected_snapshot_count);
    }
}
