//! Releasing groups after faults beyond the fault model.

mod histories;
pub mod operator;
mod random_schedules;
mod release;
mod retained_logs;

use std::time::Duration;

use zinc_flux_cluster::control::{ControlError, ControlRequest, ControlResponse, RecoveryReport};
use zinc_flux_cluster::{GroupId, NodeId};
use zinc_flux_ledger::RegionId;

use crate::harness::TestCluster;
use crate::operator::start_world;

fn build_request(group: GroupId, is_dry_run: bool, stopped_nodes: &[u32]) -> ControlRequest {
    ControlRequest::RecoverGroup {
        group,
        is_dry_run,
        requires_quorum: false,
        stopped_nodes: stopped_nodes.iter().copied().map(NodeId).collect(),
        known_nodes: Vec::new(),
    }
}

/// Declares every unreachable node stopped.
fn recover_group(
    cluster: &mut TestCluster,
    node: u32,
    group: GroupId,
    is_dry_run: bool,
) -> RecoveryReport {
    let running_nodes = cluster.list_reachable_nodes();
    let mut stopped_nodes: Vec<_> = (0..cluster.nodes.len() as u32).collect();
    stopped_nodes.retain(|node| !running_nodes.contains(node));
    match cluster.execute_control(node, build_request(group, is_dry_run, &stopped_nodes)) {
        Ok(ControlResponse::Recovery(report)) if report.is_applied != is_dry_run => report,
        other => panic!("expected a recovery report: {other:?}"),
    }
}

#[test]
fn refuses_to_recover_a_group_that_has_a_quorum() {
    let mut cluster = start_world(3, 1);
    cluster.kill_node(0);
    assert!(matches!(
        cluster.expect_refusal(1, build_request(GroupId(0), false, &[0])),
        ControlError::Conflict(_)
    ));
}

#[test]
fn refuses_to_discard_replicas_that_may_serve_behind_a_partition() {
    // Node 2 is in the cluster's minority with 3 nodes, and in its majority with 5.
    for node_count in [3, 5] {
        let mut cluster = start_world(node_count, 1);
        (0..2).for_each(|node| cluster.nodes[node].partition_index = 1);
        cluster.run_for(Duration::from_secs(5));
        for group in [GroupId(0), GroupId::DIRECTORY] {
            for (is_dry_run, stopped_nodes, expected_text) in [
                (true, &[][..], "nodes [0, 1] are silent"),
                (false, &[], "nodes [0, 1] are silent"),
                (false, &[0], "nodes [1] are silent"),
            ] {
                let request = build_request(group, is_dry_run, stopped_nodes);
                let message = cluster.expect_refusal(2, request).to_string();
                assert!(message.contains(expected_text), "{message}");
            }
        }
        (0..2).for_each(|node| cluster.nodes[node].partition_index = 0);
        cluster.assert_balanced(2);
    }
}

#[test]
fn releases_a_rejoin_that_waits_for_a_lost_node() {
    let mut cluster = start_world(3, 1);
    cluster.wipe_node(0);
    // The restart precedes the demotion of the lost voter.
    cluster.kill_node(1);
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(2));
    let commit_time = cluster.commit_times[&RegionId(0)];
    let cause = cluster.get_status(2).regions[0]
        .group
        .blocked_cause
        .clone()
        .unwrap();
    assert!(
        cause.contains("nodes [0] are unreachable and nodes [1] wait to rejoin"),
        "{cause}"
    );

    assert_eq!(
        recover_group(&mut cluster, 2, GroupId(0), true).unreachable_nodes,
        [NodeId(0)]
    );
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.commit_times[&RegionId(0)], commit_time);

    recover_group(&mut cluster, 2, GroupId(0), false);
    cluster.wait_for_ticks(5);
    recover_group(&mut cluster, 2, GroupId::DIRECTORY, false);
    cluster.assert_balanced(2);
}

#[test]
fn risks_name_the_groups_that_emptying_the_silent_nodes_would_destroy() {
    let mut cluster = start_world(6, 3);
    for (id, nodes) in [(0, [0, 1, 2]), (1, [3, 4, 5]), (2, [0, 3, 4])] {
        let (region, nodes) = (RegionId(id), nodes.map(NodeId).to_vec());
        (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    }
    cluster.run_for(Duration::from_secs(10));
    (0..6).for_each(|node| cluster.kill_process(node));
    [1, 2].into_iter().for_each(|node| cluster.wipe_node(node));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(3));
    let risks = recover_group(&mut cluster, 0, GroupId(0), true).risks;
    for expected_parts in [
        ["Nodes [1, 2] answer without", "Keep their present data"],
        ["Nodes [3, 4, 5] would run", "Empty their data"],
        ["every replica of", "regions [1]"],
        ["a majority of the replicas of", "regions [2]"],
    ] {
        let has_parts = |risk: &String| expected_parts.iter().all(|part| risk.contains(part));
        assert!(
            risks.iter().any(has_parts),
            "{expected_parts:?}: {risks:#?}"
        );
    }
}

#[test]
fn risks_name_a_group_whose_move_from_the_silent_nodes_is_pending() {
    let mut cluster = start_world(3, 2);
    (3..9).for_each(|_| _ = cluster.add_node());
    cluster.run_for(Duration::from_secs(2));
    let move_region = |cluster: &mut TestCluster, id, nodes: [u32; 3]| {
        let (region, nodes) = (RegionId(id), nodes.map(NodeId).to_vec());
        (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
        cluster.run_for(Duration::from_secs(5));
    };
    move_region(&mut cluster, 0, [3, 4, 5]);
    move_region(&mut cluster, 1, [6, 7, 8]);
    (3..9).for_each(|node| cluster.kill_process(node));
    cluster.start_node(3);
    move_region(&mut cluster, 1, [0, 1, 2]);
    let risks = recover_group(&mut cluster, 0, GroupId(0), true).risks;
    let names_region = |risk: &String| risk.contains("every replica of regions [1]");
    assert!(risks.iter().any(names_region), "{risks:#?}");
}
