//! A node that has missed an acknowledged addition never denies it.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{GroupId, RegionRequest, RegionResponse, Request, RequestError, Response};
use zinc_flux_ledger::{
    CommandError, CommandOutcome, Location, Operation, QuantityDefinition, QuantityId, Refusal,
    RegionId,
};

use crate::harness::TestCluster;
use crate::player::{PLAYER, REGION_0, expect_variant, mine_ore};
use crate::topology::{DUNGEON, build_addition, build_region, carry_player};

/// Returns a world with an added quantity and [`DUNGEON`], and the leader of region 0. The replicas
/// of that region are partitioned from the directory, and have missed both additions.
fn start_partitioned_world() -> (TestCluster, u32, QuantityId) {
    let mut cluster = TestCluster::with_world(8, 1, 20.0);
    cluster.execute_operation(REGION_0, mine_ore(1));
    let view = cluster.get_core(0).get_cluster_view().clone();
    let members = view.members.keys().copied();
    let nodes = Vec::from_iter(
        members
            .filter(|node| !view.directory_nodes.contains(node))
            .take(3),
    );
    let request = ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: nodes.clone(),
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
    for node in &nodes {
        cluster.nodes[node.0 as usize].partition_index = 1;
    }
    cluster.run_for(Duration::from_secs(5));
    let id = cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    let version = cluster.wait_for_progress(id).version;
    cluster.wait_for_version(version);
    let request = ControlRequest::AddQuantity {
        definition: QuantityDefinition {
            name: "mana".into(),
            ..view.get_quantities()[0].clone()
        },
        escrow_bound: 1000,
    };
    cluster
        .execute_control(cluster.get_gateway(), request)
        .unwrap();
    (
        cluster,
        nodes[0].0,
        QuantityId(view.get_quantities().len() as u16),
    )
}

fn heal_partition(cluster: &mut TestCluster) {
    for node in &mut cluster.nodes {
        node.partition_index = 0;
    }
}

#[test]
fn request_for_a_missed_region_is_retryable_and_then_served() {
    let (mut cluster, node, _) = start_partitioned_world();
    let request = Request::Region(DUNGEON, RegionRequest::GetStatus);
    let error = cluster.execute_request(node, request.clone()).unwrap_err();
    assert!(error.is_transient(), "{error}");
    heal_partition(&mut cluster);
    assert!(!cluster.get_core(node).get_cluster_view().is_listed(DUNGEON));
    cluster.execute_request(node, request).unwrap();
    let request = Request::Region(RegionId(7), RegionRequest::GetStatus);
    let error = cluster.execute_request(node, request).unwrap_err();
    assert_eq!(error, RequestError::UnknownRegion(RegionId(7)));
}

#[test]
fn read_of_a_missed_quantity_is_retryable_and_then_served() {
    let (mut cluster, node, quantity) = start_partitioned_world();
    let build_reads = |quantity| {
        let reads = [
            RegionRequest::ReadCells {
                quantities: Some(vec![quantity]),
                first_cell: 0,
                cell_count: None,
            },
            RegionRequest::SampleCells {
                quantities: Some(vec![quantity]),
                row_length: None,
                resolution: 1,
            },
            RegionRequest::ReadChanges {
                cursor: None,
                quantities: Some(vec![quantity]),
            },
        ];
        reads.map(|read| Request::Region(REGION_0, read))
    };
    for request in build_reads(quantity) {
        let error = cluster.execute_request(node, request).unwrap_err();
        assert!(error.is_transient(), "{error}");
    }
    heal_partition(&mut cluster);
    for request in build_reads(quantity) {
        cluster.execute_request(node, request).unwrap();
    }
    for request in build_reads(QuantityId(quantity.0 + 1)) {
        let error = cluster.execute_request(node, request).unwrap_err();
        assert!(matches!(error, RequestError::Invalid(_)), "{error}");
    }
}

#[test]
fn resumed_directory_leader_knows_the_changes_of_its_successor() {
    let mut cluster = TestCluster::with_world(5, 1, 20.0);
    let node = cluster
        .get_core(0)
        .get_leader_hint(GroupId::DIRECTORY)
        .unwrap()
        .0;
    cluster.nodes[node as usize].stall_ms = 100;
    cluster.nodes[node as usize].partition_index = 1;
    cluster.run_for(Duration::from_secs(5));
    let id = cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    let version = cluster.wait_for_progress(id).version;
    cluster.wait_for_version(version);
    cluster.nodes[node as usize].stall_ms = 0;
    heal_partition(&mut cluster);
    let ids = [
        Request::Region(DUNGEON, RegionRequest::GetStatus),
        Request::Control(ControlRequest::AwaitTopologyChange(version)),
        Request::Control(ControlRequest::GetTopology),
    ]
    .map(|request| cluster.submit_request(node, request));
    let [_, _, response] = ids.map(|id| cluster.wait_for_response(id).unwrap());
    let topology = expect_variant!(
        expect_variant!(response, Response::Control),
        ControlResponse::Topology
    );
    assert!(topology.regions.contains_key(&DUNGEON));
}

#[test]
fn commands_with_a_missed_destination_or_quantity_store_no_refusal() {
    let (mut cluster, node, quantity) = start_partitioned_world();
    let source = Operation::Source {
        to: Location::Account(PLAYER),
        quantity,
        amount: 1,
        reason: "quest".into(),
    };
    let commands = (1..).zip([mine_ore(1), source, carry_player(DUNGEON)]);
    let commands = commands.map(|(key_bits, operation)| cluster.build_command(key_bits, operation));
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands.collect()));
    let execute_batch = |cluster: &mut TestCluster| {
        let response = cluster.execute_request(node, request.clone()).unwrap();
        expect_variant!(
            expect_variant!(response, Response::Region),
            RegionResponse::Commands
        )
    };
    let results = execute_batch(&mut cluster);
    assert!(
        matches!(
            results[..],
            [
                Ok(_),
                Err(CommandError::Unavailable { .. }),
                Err(CommandError::Unavailable { .. })
            ]
        ),
        "{results:?}"
    );
    cluster.run_for(Duration::from_secs(1));
    heal_partition(&mut cluster);
    for result in execute_batch(&mut cluster) {
        let outcome = result.unwrap().outcome;
        assert!(
            matches!(outcome, CommandOutcome::Applied { .. }),
            "{outcome:?}"
        );
    }
}

#[test]
fn tick_command_is_refused_only_after_the_view_is_confirmed() {
    let mut cluster = TestCluster::with_world(3, 1, 20.0);
    cluster.execute_operation(REGION_0, mine_ore(1));
    let command = cluster.build_command(1, carry_player(DUNGEON));
    let mut execute_in_tick = || {
        cluster.run_for(Duration::from_millis(100));
        let now = cluster.get_now();
        let core = cluster.get_core(0);
        let mut tick = core.begin_tick(now, REGION_0).unwrap();
        let result = tick.execute_command(&command, now.unix.as_millis() as u64);
        core.commit_tick(now, tick.seal(Duration::ZERO)).unwrap();
        result.map(|reply| reply.outcome)
    };
    assert!(matches!(
        execute_in_tick(),
        Err(CommandError::Unavailable { .. })
    ));
    let refusal = Refusal::UnknownRegion { to_region: DUNGEON };
    assert_eq!(
        execute_in_tick(),
        Ok(CommandOutcome::Refused {
            operation_index: 0,
            refusal
        })
    );
}
