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
