//! The directory's choice of hosts, and what continues without it.

use std::time::Duration;

use zinc_flux_cluster::HostId;
use zinc_flux_ledger::RegionId;

use crate::fleet::{BOOTSTRAP_TOKEN, configure_storage_node};
use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots};

/// Returns the holder and the standby of each region, as `node` reports them.
fn list_assignments(cluster: &mut TestCluster, node: u32) -> Vec<[Option<HostId>; 2]> {
    let status = cluster.get_status(node);
    let regions = status.regions.iter();
    (regions.map(|region| {
        [
            region.status.as_ref().and_then(|status| status.host),
            region.standby_host,
        ]
    }))
    .collect()
}

fn count_regions(cluster: &TestCluster) -> Vec<usize> {
    (cluster
        .fleet
        .hosts
        .iter()
        .map(|host| host.list_regions().len()))
    .collect()
}

#[test]
fn added_hosts_get_their_share_without_a_rewind() {
    let mut cluster = TestCluster::with_fleet(1, 12);
    (0..2).for_each(|_| _ = cluster.add_host(BOOTSTRAP_TOKEN, "build-1"));
    cluster.wait_until(5, |cluster| count_regions(cluster) == [4, 4, 4]);
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(cluster.count_acquisitions(), 12 + 8);
    cluster.assert_no_rewind();
    let hosts = cluster.get_status(0).hosts.clone().unwrap();
    let summaries = hosts
        .iter()
        .map(|host| (host.descriptor.name.as_str(), host.region_count));
    assert_eq!(
        Vec::from_iter(summaries),
        [("host-0", 4), ("host-1", 4), ("host-2", 4)]
    );
}

#[test]
fn new_leader_of_the_directory_keeps_the_assignment() {
    let mut cluster = TestCluster::with_fleet(4, 12);
    let assignments = list_assignments(&mut cluster, 0);
    assert!(
        assignments
            .iter()
            .all(|[holder, standby]| standby.is_some() && holder != standby)
    );
    let leader = cluster.get_status(0).directory.leader.unwrap().0;
    cluster.kill_process(leader);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(
        list_assignments(&mut cluster, (leader + 1) % 3),
        assignments
    );
    assert_eq!(cluster.count_acquisitions(), 12);
}

#[test]
fn standbys_take_over_without_the_directory() {
    let mut cluster = TestCluster::new(9, configure_storage_node);
    (0..3).for_each(|_| _ = cluster.add_host(BOOTSTRAP_TOKEN, "build-1"));
    let plan = build_plan(9, 9, 60.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(3));
    let directory_nodes = cluster.get_status(0).directory.replica_nodes.clone();
    (directory_nodes.iter()).for_each(|node| cluster.kill_process(node.0));
    cluster.run_for(Duration::from_secs(3));
    let regions = cluster.fleet.hosts[0].list_regions();
    assert_eq!(regions.len(), 3);
    cluster.fleet.hosts[0].kill_process();
    let pause = cluster.measure_takeover(0, &regions);
    assert!(pause <= Duration::from_millis(100), "pause {pause:?}");
    let node = cluster.list_reachable_nodes()[0];
    let status = cluster.get_status(node);
    assert_eq!(status.directory.leader, None);
    let counts = status.hosts.iter().flatten().map(|host| host.region_count);
    assert_eq!(counts.sum::<u32>(), 9);
}

#[test]
fn second_failure_finds_a_new_standby() {
    let mut cluster = TestCluster::with_fleet(4, 8);
    for _ in 0..3 {
        let host = cluster.wait_for_holder(RegionId(0));
        cluster.fleet.hosts[host].kill_process();
        let pause = cluster.measure_takeover(host, &[RegionId(0)]);
        assert!(pause <= Duration::from_millis(100), "pause {pause:?}");
        cluster.run_for(Duration::from_secs(3));
    }
}
