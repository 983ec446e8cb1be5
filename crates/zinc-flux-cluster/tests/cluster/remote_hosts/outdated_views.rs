//! A storage leader whose view is older than its host's.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{NodeId, RegionRequest, RegionResponse, Request, Response};
use zinc_flux_ledger::CommandOutcome;

use crate::fleet::{BOOTSTRAP_TOKEN, configure_storage_node};
use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots};
use crate::player::{REGION_0, expect_variant, mine_ore};
use crate::topology::{DUNGEON, build_addition, build_region, carry_player};

#[test]
fn delivery_to_a_region_that_the_leader_does_not_know_keeps_the_lease() {
    let mut cluster = TestCluster::new(8, configure_storage_node);
    cluster.add_host(BOOTSTRAP_TOKEN, "build-1");
    let plan = build_plan(8, 1, 60.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.execute_operation(REGION_0, mine_ore(1));
    let directory_nodes = cluster
        .get_core(0)
        .get_cluster_view()
        .directory_nodes
        .clone();
    let (isolated_nodes, other_nodes) = {
        let mut nodes = Vec::from_iter(0..8);
        nodes.sort_by_key(|&node| directory_nodes.contains(&NodeId(node)));
        (nodes[..3].to_vec(), nodes[3..].to_vec())
    };
    let request = ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: isolated_nodes.iter().copied().map(NodeId).collect(),
    };
    cluster.wait_until(30, |cluster| {
        let response = cluster.execute_control(0, request.clone());
        matches!(
            response,
            Ok(ControlResponse::Move {
                is_complete: true,
                ..
            })
        )
    });
    for &node in &isolated_nodes {
        cluster.nodes[node as usize].blocked_peers = other_nodes.clone();
    }
    cluster.run_for(Duration::from_secs(5));
    cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.wait_for_holder(DUNGEON);
    cluster.run_for(Duration::from_secs(3));

    let acquisition_count = cluster.count_acquisitions();
    let commands = vec![cluster.build_command(1, carry_player(DUNGEON))];
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
    let response = cluster.execute_request(isolated_nodes[0], request).unwrap();
    let mut results = expect_variant!(
        expect_variant!(response, Response::Region),
        RegionResponse::Commands
    );
    assert!(matches!(
        results.remove(0).unwrap().outcome,
        CommandOutcome::Applied { .. }
    ));
    for &node in &isolated_nodes {
        assert_eq!(
            cluster
                .get_core(node)
                .get_cluster_view()
                .iter_regions()
                .count(),
            1
        );
        cluster.nodes[node as usize].blocked_peers.clear();
    }
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.read_player_balance(DUNGEON), 1);
    assert_eq!(cluster.count_acquisitions(), acquisition_count);
    cluster.assert_no_rewind();
}
