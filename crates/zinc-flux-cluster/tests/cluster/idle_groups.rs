//! Worlds with many more regions than one slice of work holds.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, GroupState};
use zinc_flux_cluster::{CoreConfig, GroupId, Request};
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::audit::AuditVerdict;

use crate::harness::{SlowPath, TestCluster};
use crate::operator::{build_plan, build_snapshots};

const NODE_COUNT: u32 = 5;
const REGION_COUNT: u32 = 400;

fn use_small_slices(config: &mut CoreConfig) {
    (config.max_slice_group_count, config.min_snapshot_job_bytes) = (32, 1 << 20);
}

fn have_all_leaders(cluster: &TestCluster, region_count: u32) -> bool {
    (0..region_count).all(|region| cluster.find_leader(RegionId(region)).is_some())
}

/// Starts a world whose hosts run no tick.
fn start_idle_world(region_count: u32) -> TestCluster {
    let mut cluster = TestCluster::new(NODE_COUNT, use_small_slices);
    cluster.is_ticking = false;
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    let plan = build_plan(NODE_COUNT, region_count, 0.1);
    cluster.begin_world(&plan);
    for (region, snapshot) in (0..).zip(&build_snapshots(&plan)) {
        cluster.create_region(region, snapshot);
    }
    cluster.wait_until(10, |cluster| have_all_leaders(cluster, region_count));
    cluster.run_for(Duration::from_secs(5));
    cluster
}

fn count_elections(cluster: &mut TestCluster) -> u64 {
    let nodes = cluster.list_reachable_nodes().into_iter();
    (nodes.map(|node| {
        cluster
            .get_core(node)
            .get_metrics()
            .replication
            .election_count
    }))
    .sum()
}

fn get_directory_leader(cluster: &mut TestCluster) -> u32 {
    cluster.get_status(0).directory.leader.unwrap().0
}

/// Returns the bytes that the nodes of an idle world send in 10 s.
fn measure_idle_traffic(region_count: u32) -> usize {
    let mut cluster = start_idle_world(region_count);
    for node in &mut cluster.nodes {
        node.slow_paths = (0..NODE_COUNT)
            .map(|peer| (peer, SlowPath::default()))
            .collect();
    }
    cluster.run_for(Duration::from_secs(10));
    let paths = cluster
        .nodes
        .iter()
        .flat_map(|node| node.slow_paths.values());
    paths.map(|path| path.sent_byte_count).sum()
}

#[test]
fn idle_traffic_does_not_grow_with_the_regions() {
    let [small_bytes, large_bytes] = [REGION_COUNT / 2, 2 * REGION_COUNT].map(measure_idle_traffic);
    assert!(
        large_bytes < small_bytes + small_bytes / 10,
        "{large_bytes} bytes after {small_bytes}"
    );
}

#[test]
fn elections_after_a_kill_are_spread_and_the_world_heals() {
    let mut cluster = start_idle_world(REGION_COUNT);
    let victim = cluster.find_leader(RegionId(REGION_COUNT / 4)).unwrap();
    let observer = (victim + 1) % NODE_COUNT;
    cluster.kill_process(victim);
    let (mut election_count, mut max_step_count) = (count_elections(&mut cluster), 0);
    let kill_time = cluster.time;
    cluster.wait_for(|cluster| {
        let previous_count = std::mem::replace(&mut election_count, count_elections(cluster));
        max_step_count = max_step_count.max(election_count - previous_count);
        have_all_leaders(cluster, REGION_COUNT).then_some(())
    });
    assert!(cluster.time - kill_time < Duration::from_millis(200));
    let led_count = u64::from(REGION_COUNT / NODE_COUNT);
    assert!(max_step_count < led_count / 2, "{max_step_count} elections");
    cluster.wait_for_full_replication(observer, 30);
    cluster.start_node(victim);
    cluster.wait_until(30, |cluster| {
        (cluster.list_blockers(victim, ControlRequest::CheckReadiness)).is_empty()
    });
    let result = cluster.run_audit(victim, false).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
}

#[test]
fn new_directory_leader_receives_every_idle_group() {
    let mut cluster = start_idle_world(REGION_COUNT);
    let old_leader = get_directory_leader(&mut cluster);
    cluster.nodes[old_leader as usize].stall_ms = 100;
    cluster.run_for(Duration::from_millis(800));
    cluster.nodes[old_leader as usize].stall_ms = 0;
    cluster.wait_for_full_replication(0, 20);
    assert_ne!(get_directory_leader(&mut cluster), old_leader);
    for region in &cluster.get_status(0).regions {
        assert_eq!(region.group.state, GroupState::Serving, "{region:?}");
        assert!(region.status.is_some(), "{region:?}");
    }
}

#[test]
fn requests_that_wait_for_a_job_of_a_deposed_directory_leader_succeed() {
    let mut cluster = start_idle_world(REGION_COUNT);
    let old_leader = get_directory_leader(&mut cluster);
    cluster.nodes[old_leader as usize].runs_jobs = false;
    let requests = [
        ControlRequest::GetStatus,
        ControlRequest::Audit {
            retains_state: false,
        },
    ];
    let ids = requests.map(|request| {
        let id = cluster.submit_request(old_leader, Request::Control(request));
        cluster.run_for(Duration::from_millis(20));
        id
    });
    assert!(ids.iter().all(|id| !cluster.responses.contains_key(id)));
    cluster.nodes[old_leader as usize].partition_index = 1;
    cluster.run_for(Duration::from_millis(900));
    let replication = cluster.get_core(old_leader).get_replication();
    assert!(!replication.is_leader(GroupId::DIRECTORY));
    cluster.nodes[old_leader as usize].partition_index = 0;
    cluster.nodes[old_leader as usize].runs_jobs = true;
    for id in ids {
        cluster.wait_for_response(id).unwrap();
    }
}

#[test]
fn every_group_gets_a_leader_after_a_restart_of_all_nodes() {
    let mut cluster = start_idle_world(REGION_COUNT);
    (0..NODE_COUNT).for_each(|node| cluster.kill_process(node));
    (0..NODE_COUNT).for_each(|node| cluster.start_node(node));
    cluster.wait_until(5, |cluster| have_all_leaders(cluster, REGION_COUNT));
    cluster.wait_for_full_replication(0, 20);
}

#[test]
fn status_without_the_directory_is_built_by_a_job() {
    let mut cluster = start_idle_world(REGION_COUNT);
    let node = (get_directory_leader(&mut cluster) + 1) % NODE_COUNT;
    cluster.nodes[node as usize].partition_index = 1;
    cluster.nodes[node as usize].runs_jobs = false;
    let id = cluster.submit_request(node, Request::Control(ControlRequest::GetStatus));
    cluster.run_for(Duration::from_secs(4));
    assert!(!cluster.responses.contains_key(&id));
    cluster.nodes[node as usize].runs_jobs = true;
    cluster.wait_for_response(id).unwrap();
    let status = cluster.get_status(node);
    assert!(status.is_partial);
    assert_eq!(status.regions.len(), REGION_COUNT as usize);
}
