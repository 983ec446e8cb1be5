//! What the cluster repairs and balances without an operator.

mod moves;
mod racks;
mod removed_regions;
mod replacement;

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{HostEventKind, NodeId};
use zinc_flux_ledger::RegionId;

use crate::harness::TestCluster;
use crate::operator::start_world;

impl TestCluster {
    /// Stops `node` as SIGTERM does, so that it is replaced only after 10 s.
    pub fn terminate_process(&mut self, node: u32) {
        let now = self.get_now();
        self.get_core(node).begin_shutdown(now);
        self.run_step();
        self.wait_until(10, |cluster| cluster.get_core(node).is_shutdown_complete());
        self.run_step();
        self.kill_process(node);
    }

    /// Kills and restarts `nodes` together `crash_count` times, once in 1.5 s.
    fn crash_nodes(&mut self, nodes: &[u32], crash_count: u32) {
        for _ in 0..crash_count {
            nodes.iter().for_each(|&node| self.kill_process(node));
            self.run_for(Duration::from_millis(500));
            nodes.iter().for_each(|&node| self.start_node(node));
            self.run_for(Duration::from_secs(1));
        }
    }
}

fn count_leaders(cluster: &mut TestCluster, node: u32) -> u32 {
    let status = cluster.get_status(node);
    status
        .nodes
        .iter()
        .find(|overview| overview.id == NodeId(node))
        .map_or(0, |overview| overview.leader_count)
}

#[test]
fn replaces_each_of_three_lost_seeds_within_30_seconds() {
    let mut cluster = start_world(6, 12);
    for node in 0..3 {
        cluster.wipe_node(node);
        cluster.run_for(Duration::from_secs(5));
        cluster.wait_for_full_replication(5, 25);
    }
    cluster.assert_balanced(5);

    // No seed holds the directory or a view now, so the directory has to announce itself.
    cluster.start_node(0);
    cluster.wait_until(60, |cluster| count_leaders(cluster, 0) >= 2);
    cluster.assert_balanced(0);
}

#[test]
fn replaces_a_lost_node_if_every_disk_is_slow() {
    for sync_ms in [700, 900, 1500, 2500] {
        println!("sync_ms {sync_ms}");
        let mut cluster = start_world(4, 1);
        cluster.wipe_node(2);
        cluster.run_for(Duration::from_secs(2));
        let latency = Duration::from_millis(sync_ms);
        (cluster.nodes.iter_mut()).for_each(|node| node.sync_latency = latency);
        cluster.wait_for_full_replication(0, 120);
    }
}

#[test]
fn a_restarted_node_regains_its_regions_without_a_placement_change() {
    let mut cluster = start_world(4, 8);
    let placements = cluster.get_core(0).get_cluster_view().regions.clone();
    cluster.terminate_process(2);
    cluster.run_for(Duration::from_secs(4));
    cluster.start_node(2);
    assert!(
        !cluster
            .list_blockers(2, ControlRequest::CheckReadiness)
            .is_empty()
    );
    cluster.wait_until(5, |cluster| {
        cluster
            .list_blockers(2, ControlRequest::CheckReadiness)
            .is_empty()
    });
    cluster.wait_until(15, |cluster| count_leaders(cluster, 2) == 2);
    assert_eq!(cluster.get_core(0).get_cluster_view().regions, placements);
}

#[test]
fn regions_return_one_at_a_time_and_5_seconds_after_the_restart() {
    let mut cluster = start_world(4, 16);
    cluster.terminate_process(2);
    cluster.run_for(Duration::from_secs(4));
    cluster.start_node(2);
    let restart_time = cluster.time;
    cluster.wait_until(15, |cluster| count_leaders(cluster, 2) == 4);
    for node in &cluster.nodes {
        let times: Vec<_> = (node.events.iter())
            .filter(|event| matches!(event.kind, HostEventKind::RegionReleased))
            .map(|event| event.time)
            .filter(|&time| time > restart_time)
            .collect();
        let is_paced =
            times.is_sorted_by(|&first, &second| second >= first + Duration::from_millis(20));
        let is_delayed = (times.iter()).all(|&time| time >= restart_time + Duration::from_secs(5));
        assert!(
            is_paced && is_delayed,
            "release times {times:?}, restart_time {restart_time:?}"
        );
    }
}

#[test]
fn a_replaced_node_that_returns_with_its_disk_becomes_useful_again() {
    let mut cluster = start_world(5, 15);
    cluster.kill_node(1);
    cluster.run_for(Duration::from_secs(5));
    cluster.wait_for_full_replication(0, 25);
    cluster.start_node(1);
    cluster.wait_until(10, |cluster| {
        cluster
            .list_blockers(1, ControlRequest::CheckReadiness)
            .is_empty()
    });
    cluster.wait_until(60, |cluster| count_leaders(cluster, 1) >= 2);
    cluster.wait_until(30, |cluster| {
        let core = cluster.get_core(1);
        let regions = &core.get_cluster_view().regions;
        core.get_region_ids()
            .iter()
            .all(|region| regions[region].nodes.contains(&NodeId(1)))
    });
    cluster.assert_balanced(1);
}

#[test]
fn a_healed_partition_of_a_whole_replica_set_moves_nothing() {
    let mut cluster = start_world(12, 12);
    let version = cluster.get_core(0).get_cluster_view().version;
    (9..12).for_each(|node| cluster.nodes[node].partition_index = 1);
    cluster.run_for(Duration::from_secs(30));
    (9..12).for_each(|node| cluster.nodes[node].partition_index = 0);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
}

#[test]
fn an_added_node_receives_regions() {
    let mut cluster = start_world(3, 12);
    let node = cluster.add_node();
    cluster.wait_until(15, |cluster| count_leaders(cluster, node) == 3);
    cluster.assert_balanced(node);
}

#[test]
fn spreads_expensive_regions_and_then_stops_moving() {
    let mut cluster = start_world(3, 9);
    cluster.tick_costs = (0..3)
        .map(|region| (RegionId(region), Duration::from_millis(30)))
        .collect();
    cluster.run_for(Duration::from_secs(45));
    let status = cluster.get_status(0);
    assert!(
        status
            .nodes
            .iter()
            .all(|node| (0.25..0.35).contains(&node.tick_load)),
        "{:?}",
        status.nodes
    );
    let version = cluster.get_core(0).get_cluster_view().version;
    cluster.run_for(Duration::from_secs(70));
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
}

#[test]
fn a_seed_shares_16_whole_views_per_second_while_the_directory_is_stopped() {
    let mut cluster = start_world(3, 3);
    cluster.kill_node(0);
    cluster.kill_node(1);
    let nodes: Vec<_> = (0..90).map(|_| cluster.add_node()).collect();
    let count_views = |cluster: &mut TestCluster| {
        let has_view = |&&node: &&u32| cluster.get_core(node).get_cluster_view().world.is_some();
        nodes.iter().filter(has_view).count()
    };
    cluster.wait_until(5, |cluster| count_views(cluster) > 0);
    cluster.run_for(Duration::from_millis(500));
    assert_eq!(count_views(&mut cluster), 16);
    cluster.wait_until(60, |cluster| count_views(cluster) == nodes.len());
}

#[test]
fn regions_fail_over_and_restart_while_the_directory_is_stopped() {
    let mut cluster = start_world(12, 12);
    [0, 3, 6]
        .into_iter()
        .for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(20));
    cluster.kill_node(11);
    cluster.run_for(Duration::from_secs(20));
    cluster.start_node(11);
    cluster.run_for(Duration::from_secs(2));
    cluster.kill_node(10);
    cluster.run_for(Duration::from_secs(18));

    let status = cluster.get_status(8);
    assert!(
        status
            .directory
            .blocked_cause
            .as_ref()
            .unwrap()
            .contains("unless nodes [0, 3, 6] return, run `zinc-flux salvage")
    );
    for region in &status.regions {
        assert_eq!(region.group.blocked_cause, None);
        assert!(region.status.as_ref().unwrap().tick > 570, "{region:?}");
    }
    [0, 3, 6, 10]
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    cluster.assert_balanced(8);
}
