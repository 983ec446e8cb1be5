//! The replicas of a group are in distinct racks whenever three are available.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_cluster::NodeId;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, MemberState};

use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots};
use crate::player::REGION_0;

const RACK_COUNT: u32 = 3;

/// Node `i` is in rack `i % RACK_COUNT`.
fn start_world(node_count: u32, region_count: u32) -> TestCluster {
    let mut cluster = TestCluster::new(node_count, |config| {
        config.rack = Some((config.node_id.0 % RACK_COUNT).to_string());
    });
    let plan = build_plan(node_count, region_count, 1.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(count_groups_sharing_racks(&mut cluster), 0);
    cluster
}

fn count_groups_sharing_racks(cluster: &mut TestCluster) -> usize {
    let status = cluster.get_status(0);
    let groups = (status.regions.iter().map(|region| &region.group))
        .chain(status.shards.iter().map(|shard| &shard.group))
        .chain([&status.directory]);
    groups
        .map(|group| {
            BTreeSet::from_iter(group.replica_nodes.iter().map(|node| node.0 % RACK_COUNT))
        })
        .filter(|racks| racks.len() < RACK_COUNT as usize)
        .count()
}

fn assert_racks_are_restored(cluster: &mut TestCluster) {
    assert!(count_groups_sharing_racks(cluster) > 0);
    cluster.wait_until(60, |cluster| count_groups_sharing_racks(cluster) == 0);
    cluster.run_for(Duration::from_secs(70));
    let version = cluster.get_core(0).get_cluster_view().version;
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
    assert_eq!(count_groups_sharing_racks(cluster), 0);
    cluster.assert_balanced(0);
}

#[test]
fn groups_return_to_distinct_racks_after_a_drain() {
    let mut cluster = start_world(4, 12);
    for (state, duration_s) in [(MemberState::Draining, 10), (MemberState::Active, 0)] {
        let node = NodeId(1);
        (cluster.execute_control(0, ControlRequest::SetMemberState { node, state })).unwrap();
        cluster.run_for(Duration::from_secs(duration_s));
    }
    assert_racks_are_restored(&mut cluster);
}

#[test]
fn groups_return_to_distinct_racks_after_the_outage_of_a_rack() {
    // With 18 nodes, the regions are packed.
    for (node_count, region_count) in [(4, 12), (18, 36)] {
        let mut cluster = start_world(node_count, region_count);
        let rack_nodes = (1..node_count).step_by(RACK_COUNT as usize);
        (rack_nodes.clone()).for_each(|node| cluster.kill_process(node));
        cluster.run_for(Duration::from_secs(20));
        rack_nodes.for_each(|node| cluster.start_node(node));
        assert_racks_are_restored(&mut cluster);
    }
}

#[test]
fn a_move_chooses_followers_in_other_racks() {
    let mut cluster = start_world(6, 6);
    for nodes in [&[3][..], &[4], &[2], &[0, 1], &[5, 3]] {
        let request = ControlRequest::MoveRegion {
            region: REGION_0,
            nodes: nodes.iter().copied().map(NodeId).collect(),
        };
        cluster.execute_control(0, request).unwrap();
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.find_leader(REGION_0), Some(nodes[0]));
        assert_eq!(count_groups_sharing_racks(&mut cluster), 0, "{nodes:?}");
    }
}

#[test]
fn a_move_chooses_no_follower_with_a_hung_disk() {
    let mut cluster = start_world(6, 6);
    let build_move = |nodes: &[u32]| ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: nodes.iter().copied().map(NodeId).collect(),
    };
    // The region then has no replica in the rack of nodes 2 and 5.
    let (node, state) = (NodeId(5), MemberState::Draining);
    (cluster.execute_control(0, ControlRequest::SetMemberState { node, state })).unwrap();
    cluster.nodes[2].is_disk_stalled = true;
    cluster.run_for(Duration::from_secs(20));
    cluster.execute_control(0, build_move(&[0, 1, 3])).unwrap();
    cluster.run_for(Duration::from_secs(5));
    let state = MemberState::Active;
    (cluster.execute_control(0, ControlRequest::SetMemberState { node, state })).unwrap();
    let response = cluster.execute_control(0, build_move(&[1])).unwrap();
    let ControlResponse::Move { nodes, .. } = response else {
        panic!("expected a move, got {response:?}");
    };
    assert_eq!(nodes, [1, 0, 5].map(NodeId));
}

#[test]
fn a_move_to_two_nodes_of_one_rack_is_refused() {
    let mut cluster = start_world(6, 6);
    let version = cluster.get_core(0).get_cluster_view().version;
    for nodes in [&[0, 3][..], &[1, 2, 4]] {
        let (region, nodes) = (REGION_0, nodes.iter().copied().map(NodeId).collect());
        let result = cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes });
        let message = result.unwrap_err().to_string();
        assert!(message.contains("fewer than 3 racks"), "{message}");
    }
    assert_eq!(cluster.get_core(0).get_cluster_view().version, version);
}

#[test]
fn registry_shards_have_distinct_replica_sets() {
    let status = start_world(6, 6).get_status(0);
    let sets = status.shards.iter().map(|shard| &shard.group.replica_nodes);
    assert_eq!(
        (status.shards.len(), BTreeSet::from_iter(sets).len()),
        (2, 2)
    );
}

#[test]
fn a_brief_outage_of_a_rack_puts_no_two_replicas_in_one() {
    let mut cluster = start_world(9, 18);
    let rack_nodes = [1, 4, 7];
    rack_nodes
        .into_iter()
        .for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(8));
    assert_eq!(count_groups_sharing_racks(&mut cluster), 0);
    rack_nodes
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    for _ in 0..10 {
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(count_groups_sharing_racks(&mut cluster), 0);
    }
}

#[test]
fn the_first_node_of_a_returning_rack_gets_every_group_only_after_30_s() {
    let mut cluster = start_world(12, 48);
    [1, 4, 7, 10]
        .into_iter()
        .for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(45));
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(20));
    let replica_count = cluster.get_core(1).get_region_ids().len();
    assert!(
        (12..=24).contains(&replica_count),
        "replica_count {replica_count}"
    );
    cluster.wait_until(20, |cluster| count_groups_sharing_racks(cluster) == 0);
}

#[test]
fn a_rack_in_a_crash_loop_keeps_its_replicas_for_10_s_of_crashes() {
    let mut cluster = start_world(6, 12);
    cluster.crash_nodes(&[1, 4], 2);
    for _ in 0..70 {
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(count_groups_sharing_racks(&mut cluster), 0);
    }
    cluster.crash_nodes(&[1, 4], 12);
    // The crash loop ends 60 s after the last crash.
    cluster.run_for(Duration::from_secs(50));
    assert_racks_are_restored(&mut cluster);
}
