//! Groups that stop although two of their three replicas run. Each test is expected to fail.
//!
//! The replicas cannot tell these executions from ones in which serving would lose a commit.

use std::time::Duration;

use zinc_flux_replication::NodeId;

use crate::cluster::Cluster;

fn assert_group_resumes(cluster: &mut Cluster) {
    cluster.run_for(10_000);
    let leader = cluster.find_leader(cluster.groups[0]);
    assert!(leader.is_some(), "the group has no leader");
}

#[test]
#[should_panic(expected = "the group has no leader")]
fn group_resumes_after_a_restart_that_precedes_a_demotion() {
    let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
    (1..3).for_each(|node| cluster.stop_node(NodeId(node), true));
    cluster.start_node(NodeId(1));
    assert_group_resumes(&mut cluster);
}

#[test]
#[should_panic(expected = "the group has no leader")]
fn demoted_replica_replaces_a_failed_voter() {
    let mut cluster = Cluster::start(1, 3, 1, Duration::ZERO);
    cluster.stop_node(NodeId(2), true);
    cluster.run_for(2000);
    cluster.stop_node(NodeId(1), true);
    cluster.start_node(NodeId(2));
    assert_group_resumes(&mut cluster);
}
