//! Snapshots that are large for their connection or for a packet.

use std::time::Duration;

use zinc_flux_replication::NodeId;
use zinc_flux_storage::SimulatedFileSystem;

use crate::cluster::Cluster;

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
