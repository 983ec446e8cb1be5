//! Snapshots that are large for their connection or for a packet, and their blobs.

use std::time::Duration;

use zinc_flux_replication::{NodeId, ReplicationConfig};
use zinc_flux_storage::{FileSystem, SimulatedFileSystem};

use crate::cluster::Cluster;
use crate::node::BLOB_BYTES;

const RECEIVER: NodeId = NodeId(2);
const SNAPSHOT_BYTES: usize = 30_000;

/// Empties the disk of `RECEIVER`, which then needs a snapshot of `SNAPSHOT_BYTES`.
fn start_refill(cluster: &mut Cluster) {
    cluster.checker.snapshot_padding = (0..SNAPSHOT_BYTES).map(|_| cluster.random.u8(..)).collect();
    cluster.stop_node(RECEIVER, true);
    cluster.get_machine(RECEIVER).disk = SimulatedFileSystem::new();
    cluster.start_node(RECEIVER);
}

#[test]
fn a_snapshot_above_the_packet_limit_arrives_in_chunks() {
    const MAX_WHOLE_SNAPSHOT_BYTES: usize = 1000;
    let conditions = [(0.0, None), (0.0, Some(3)), (0.02, None)];
    for seed in 0..12 {
        let (fault_probability, bytes_per_ms) = conditions[seed as usize % conditions.len()];
        let mut cluster = Cluster::start(seed, 3, 1, Duration::ZERO);
        cluster.config.max_whole_snapshot_bytes = MAX_WHOLE_SNAPSHOT_BYTES;
        for node in (0..2).map(NodeId) {
            cluster.stop_node(node, true);
            cluster.start_node(node);
            cluster.wait_until(Cluster::is_healthy);
        }
        cluster.proposal_probability = 0.0;
        cluster.message_fault_probability = fault_probability;
        cluster.get_machine(RECEIVER).inbound_bytes_per_ms = bytes_per_ms;
        start_refill(&mut cluster);
        cluster.wait_until(Cluster::is_healthy);
        assert!(cluster.max_sent_message_bytes < MAX_WHOLE_SNAPSHOT_BYTES + 100);
        cluster.proposal_probability = 0.05;
        cluster.stop_node(NodeId(0), true);
        cluster.wait_for_commits(10);
    }
}

#[test]
fn a_download_does_not_wait_for_one_read_job_per_window() {
    const WINDOW_BYTES: usize = 200;
    const MEAN_JOB_MS: u32 = 100;
    for seed in 0..4 {
        let mut cluster = Cluster::start(seed, 3, 1, Duration::ZERO);
        cluster.config.max_whole_snapshot_bytes = WINDOW_BYTES;
        for node in (0..2).map(NodeId) {
            cluster.stop_node(node, true);
            cluster.start_node(node);
            cluster.wait_until(Cluster::is_healthy);
            cluster.get_machine(node).max_job_ms = 2 * MEAN_JOB_MS;
        }
        cluster.proposal_probability = 0.0;
        start_refill(&mut cluster);
        let duration = cluster.wait_until(Cluster::is_healthy);
        let window_count = (SNAPSHOT_BYTES / WINDOW_BYTES) as u32;
        let max_duration = Duration::from_millis((window_count * MEAN_JOB_MS / 3).into());
        assert!(duration < max_duration, "seed {seed}: {duration:?}");
        let counters = cluster.get_replication(RECEIVER).get_counters();
        assert!(counters.received_blob_bytes >= SNAPSHOT_BYTES as u64);
    }
}

#[test]
fn snapshots_that_take_ten_seconds_in_total_are_each_installed_once() {
    for group_count in [1, 2, 8] {
        let mut cluster = Cluster::start(1, 3, group_count, Duration::ZERO);
        cluster.proposal_probability = 0.0;
        let bytes_per_ms = SNAPSHOT_BYTES * group_count as usize / 10_000;
        cluster.get_machine(RECEIVER).inbound_bytes_per_ms = Some(bytes_per_ms);
        start_refill(&mut cluster);
        cluster.wait_until(Cluster::is_healthy);
        let counters = cluster.get_replication(RECEIVER).get_counters();
        assert_eq!(counters.installed_snapshot_count, u64::from(group_count));
    }
}

impl Cluster {
    /// Flips a bit in one of the pack files of `node`.
    pub fn damage_pack(&mut self, node: NodeId) {
        let disk = self.get_machine(node).disk.clone();
        let mut names = disk.list_files().unwrap();
        names.retain(|name| name.ends_with(".pack"));
        if let Some(name) = self.random.choice(names) {
            disk.flip_file_bit(&name, self.random.usize(..));
        }
    }

    /// Reads the blobs on `node`, reports the failures, and returns their number.
    pub fn read_blobs(&mut self, node: NodeId) -> usize {
        let Some(process) = &mut self.get_machine(node).process else {
            return 0;
        };
        let store = process.replication.get_blob_store();
        (0..store.get_statistics().pack_count).for_each(|_| store.verify_next_packs());
        let mut failure_count = process.replication.get_wal().list_damaged_groups().len();
        for (&group, blobs) in &process.constant_blobs {
            for blob in blobs {
                match blob.read() {
                    Ok(contents) => assert_eq!(zinc_flux_blob::Blob::new(contents), *blob),
                    Err(_) => {
                        process.replication.report_damage(group);
                        failure_count += 1;
                    }
                }
            }
        }
        failure_count
    }

    pub fn wait_for_readable_blobs(&mut self) {
        for _ in 0..30 {
            let nodes = (0..self.machines.len() as u32).map(NodeId);
            if nodes.map(|node| self.read_blobs(node)).sum::<usize>() == 0 {
                // The next collection rewrites each pack whose index is damaged.
                return self.run_for(2000);
            }
            self.run_for(1000);
        }
        panic!("a blob is still damaged after 30 s");
    }
}

const BLOB_COUNT: u64 = 100;
const STATE_BYTES: u64 = BLOB_COUNT * BLOB_BYTES as u64;

fn start_large_group(seed: u64) -> Cluster {
    let config = ReplicationConfig {
        max_whole_snapshot_bytes: 4000,
        ..ReplicationConfig::new(NodeId(0), 0)
    };
    Cluster::start_with_blobs(seed, 3, 1, config, BLOB_COUNT)
}

fn count_received_bytes(cluster: &Cluster) -> u64 {
    (cluster.iter_running().find(|(node, _)| *node == RECEIVER)).map_or(0, |(_, replication)| {
        replication.get_counters().received_blob_bytes
    })
}

fn empty_receiver(cluster: &mut Cluster) {
    cluster.stop_node(RECEIVER, true);
    cluster.get_machine(RECEIVER).disk = SimulatedFileSystem::new();
    cluster.start_node(RECEIVER);
}

#[test]
fn a_lagging_follower_receives_only_the_blobs_that_changed() {
    let mut cluster = start_large_group(1);
    cluster.stop_node(RECEIVER, true);
    cluster.run_for(8000);
    cluster.start_node(RECEIVER);
    cluster.wait_until(Cluster::is_healthy);
    let counters = cluster.get_replication(RECEIVER).get_counters();
    assert_eq!(counters.installed_snapshot_count, 1);
    assert_eq!(counters.received_blob_bytes, 2 * BLOB_BYTES as u64);
}

#[test]
fn a_download_that_takes_minutes_never_times_out() {
    for (bytes_per_ms, max_job_ms) in [(Some(2), 0), (None, 3000)] {
        let mut cluster = start_large_group(2);
        cluster.proposal_probability = 0.0005;
        cluster.get_machine(RECEIVER).inbound_bytes_per_ms = bytes_per_ms;
        (cluster.machines.iter_mut()).for_each(|machine| machine.max_job_ms = max_job_ms);
        empty_receiver(&mut cluster);
        let start_time = cluster.now;
        assert!(cluster.run_until(Duration::from_secs(400), Cluster::is_healthy));
        assert!(cluster.now - start_time > Duration::from_secs(60));
        let counters = cluster.get_replication(RECEIVER).get_counters();
        assert_eq!(counters.installed_snapshot_count, 1);
        assert_eq!(counters.received_blob_bytes, STATE_BYTES);
    }
}

#[test]
fn a_download_over_a_long_path_requests_several_windows_per_round_trip() {
    const ROUND_TRIP: Duration = Duration::from_millis(60);
    let mut cluster = start_large_group(5);
    cluster.proposal_probability = 0.0;
    (cluster.machines.iter_mut()).for_each(|machine| machine.max_job_ms = 0);
    cluster.get_machine(RECEIVER).inbound_delay = ROUND_TRIP;
    empty_receiver(&mut cluster);
    cluster.wait_until(|cluster| count_received_bytes(cluster) > 0);
    let duration = cluster.wait_until(|cluster| count_received_bytes(cluster) == STATE_BYTES);
    let window_count = STATE_BYTES as u32 / cluster.config.max_whole_snapshot_bytes as u32;
    assert!(duration < ROUND_TRIP * window_count / 4, "{duration:?}");
}

#[test]
fn a_download_resumes_after_a_restart_of_either_side() {
    for restarts_receiver in [false, true] {
        let mut cluster = start_large_group(3);
        // The download must outlast the demotion of the emptied voter, without which no leader can restart.
        cluster.get_machine(RECEIVER).inbound_bytes_per_ms = Some(1000);
        empty_receiver(&mut cluster);
        cluster.wait_until(|cluster| count_received_bytes(cluster) > STATE_BYTES * 3 / 4);
        let leader = cluster.find_leader(cluster.groups[0]).unwrap().0;
        let (node, earlier_bytes) = match restarts_receiver {
            true => (RECEIVER, 0),
            false => (leader, count_received_bytes(&cluster)),
        };
        cluster.stop_node(node, true);
        cluster.start_node(node);
        cluster.wait_until(Cluster::is_healthy);
        let later_bytes = count_received_bytes(&cluster) - earlier_bytes;
        assert!(
            (1..STATE_BYTES / 2).contains(&later_bytes),
            "later_bytes {later_bytes}"
        );
    }
}

#[test]
fn a_damaged_replica_is_repaired_while_it_stays_a_voter() {
    for seed in 0..6 {
        let mut cluster = start_large_group(seed);
        let changes = cluster.sum_counter(|counters| counters.membership_change_count);
        let received_bytes = cluster.sum_counter(|counters| counters.received_blob_bytes);
        // The last seeds damage every replica, in different blobs.
        let nodes = if seed < 3 { seed..seed + 1 } else { 0..3 };
        for node in nodes.map(|node| NodeId(node as u32)) {
            let disk = cluster.get_machine(node).disk.clone();
            let name = format!("blobs-{:08}.pack", 2 + 5 * node.0);
            disk.flip_file_bit(&name, 9000);
            assert!(cluster.read_blobs(node) > 0);
        }
        cluster.wait_for_readable_blobs();
        cluster.wait_for_commits(10);
        let count = cluster.sum_counter(|counters| counters.membership_change_count);
        assert_eq!(count, changes);
        let total_bytes = cluster.sum_counter(|counters| counters.received_blob_bytes);
        assert!(total_bytes - received_bytes < STATE_BYTES / 4);
    }
}

#[test]
fn the_damage_of_a_blob_that_nothing_reads_is_found_and_repaired() {
    let mut cluster = start_large_group(4);
    cluster.proposal_probability = 0.0;
    (cluster.get_machine(RECEIVER).disk).flip_file_bit("blobs-00000002.pack", 9000);
    assert!(cluster.run_until(Duration::from_secs(200), |cluster| {
        cluster.sum_counter(|counters| counters.repaired_replica_count) == 1
    }));
    assert_eq!(cluster.read_blobs(RECEIVER), 0);
}
