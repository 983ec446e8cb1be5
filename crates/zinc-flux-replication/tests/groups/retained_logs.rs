//! The log that a replaced replica leaves until its recovered group has a second copy.

use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use crate::cluster::Cluster;

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const RECOVERED_GROUP: GroupId = GroupId(1);
/// Twice the `wal_max_bytes` of the test nodes.
const MAX_LIVE_BYTES: u64 = 512 << 10;

/// Restarts `RECOVERED_GROUP` on node 0 alone, without further proposals. Group 0 keeps committing.
fn start_with_retained_logs() -> Cluster {
    let mut cluster = Cluster::start(1, 3, 2, Duration::ZERO);
    cluster.wait_for_commits(10);
    cluster.groups.retain(|&group| group != RECOVERED_GROUP);
    cluster.run_for(100);
    let replication = cluster.get_replication(NODES[0]);
    (replication.force_group(RECOVERED_GROUP, &NODES[..1], None)).unwrap();
    cluster.wait_until(|cluster| {
        (cluster.iter_running().skip(1))
            .all(|(_, replication)| replication.get_retained_log(RECOVERED_GROUP).is_some())
    });
    cluster
}

fn restart_node(cluster: &mut Cluster, node: NodeId) {
    cluster.run_for(100);
    cluster.stop_node(node, true);
    cluster.start_node(node);
}

#[test]
fn a_retained_log_survives_compaction_and_pins_no_segment() {
    let mut cluster = start_with_retained_logs();
    let expected_log = (cluster.get_replication(NODES[1])).get_retained_log(RECOVERED_GROUP);
    // The first round compacts the state machine's snapshot, and the second the one read from disk.
    for _ in 0..2 {
        cluster.wait_until(|cluster| {
            let (_, replication) = cluster.iter_running().nth(1).unwrap();
            let statistics = replication.get_wal().get_statistics();
            assert!(statistics.live_bytes < MAX_LIVE_BYTES, "{statistics:?}");
            statistics.written_bytes > 4 * MAX_LIVE_BYTES
        });
        restart_node(&mut cluster, NODES[1]);
        let replication = cluster.get_replication(NODES[1]);
        assert_eq!(replication.get_retained_log(RECOVERED_GROUP), expected_log);
    }

    // The checker compares the restarted state with every earlier one.
    let replication = cluster.get_replication(NODES[1]);
    (replication.force_retained_log(RECOVERED_GROUP, 0, &NODES, None)).unwrap();
    cluster.groups.push(RECOVERED_GROUP);
    cluster.wait_until(Cluster::is_healthy);
    cluster.wait_for_commits(10);
}

#[test]
fn the_deletion_of_a_group_deletes_its_retained_log() {
    let mut cluster = start_with_retained_logs();
    let replication = cluster.get_replication(NODES[1]);
    replication.set_deleted_groups(|group, _| group == RECOVERED_GROUP);
    assert!((replication.force_retained_log(RECOVERED_GROUP, 0, &NODES, None)).is_err());
    restart_node(&mut cluster, NODES[1]);
    let replication = cluster.get_replication(NODES[1]);
    assert_eq!(replication.get_retained_log(RECOVERED_GROUP), None);
}
