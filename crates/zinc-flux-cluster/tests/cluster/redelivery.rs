//! Random changes while nodes pause, each retried on other nodes until its answer is final.
//!
//! Invariant checked: delivering every answered change again changes nothing and repeats its answer,
//! and no command that was refused without a stored result is in the feed.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::control::{
    ControlRequest, ControlResponse, MemberState, TokenRecord, TopologyChange,
};
use zinc_flux_cluster::{NodeId, RegionRequest, RegionResponse, Request, RequestResult, Response};
use zinc_flux_ledger::{CommandError, CommandKey, QuantityDefinition, TickRate};

use crate::harness::TestCluster;
use crate::player::{REGION_0, REGION_1, expect_variant, mine_ore};
use crate::topology::build_addition;

const NODE_COUNT: u32 = 5;
const REQUEST_COUNT: usize = 60;

fn draw_request(cluster: &TestCluster, random: &mut Rng) -> Request {
    let mut command = cluster.build_command(random.u128(..), mine_ore(1));
    let (key, name, border) = (
        command.key,
        format!("name_{}", random.u8(..2)),
        [REGION_0, REGION_1],
    );
    let build_change = |change| ControlRequest::ChangeTopology {
        key: key.0,
        change: Arc::new(change),
    };
    let request = match random.u8(..11) {
        0 => ControlRequest::CreateToken(TokenRecord {
            name,
            secret_hash: [random.u8(..); 32],
            scopes: Vec::new(),
        }),
        1 => ControlRequest::RevokeToken(name),
        2 => ControlRequest::SetMemberState {
            node: NodeId(random.u32(..NODE_COUNT)),
            state: [MemberState::Active, MemberState::Draining][random.usize(..2)],
        },
        3 => ControlRequest::AddQuantity {
            definition: QuantityDefinition::new(&name),
            escrow_bound: random.u64(1..3),
        },
        4 => build_change(TopologyChange::RemoveBorder(border)),
        5 => build_change(TopologyChange::CloseBorder(border)),
        6 => build_change(build_addition(Vec::new(), &[border])),
        7 => {
            let tick_rate = TickRate::from_hz(random.u8(1..10).into()).unwrap();
            return Request::Region(REGION_0, RegionRequest::SetTickRate(tick_rate))
                .with_key(|| key);
        }
        _ => {
            let unix_time_ms = key.get_unix_time_ms() + random.u64(59_900..60_400);
            command.key = CommandKey::new(unix_time_ms, key.0);
            return Request::Region(REGION_0, RegionRequest::ExecuteCommands(vec![command]));
        }
    };
    Request::Control(request).with_key(|| key)
}

/// Pauses or resumes `node`. A paused node loses its packets.
fn set_paused(cluster: &mut TestCluster, node: u32, is_paused: bool) {
    let node = &mut cluster.nodes[node as usize];
    (node.stall_ms, node.partition_index) = (100 * u128::from(is_paused), is_paused.into());
}

fn fetch_answer(cluster: &mut TestCluster, request: &Request) -> RequestResult {
    cluster.wait_for(|cluster| {
        let result = cluster.execute_request(cluster.get_gateway(), request.clone());
        (!result.as_ref().is_err_and(|error| error.is_transient())).then_some(result)
    })
}

/// Returns everything that the requests change, and the keys in the feed.
fn read_state(cluster: &mut TestCluster) -> (String, Vec<CommandKey>) {
    cluster.run_for(Duration::from_secs(20));
    let view = cluster.get_core(0).get_cluster_view().clone();
    let response = cluster.execute_control(0, ControlRequest::GetTopology);
    let topology = expect_variant!(response.unwrap(), ControlResponse::Topology);
    let tick_rate = cluster.read_status(REGION_0).tick_rate;
    let request = RegionRequest::ReadFeed {
        after_sequence: 0,
        max_count: 1024,
    };
    let response = cluster.execute_region_request(REGION_0, request).unwrap();
    let entries = expect_variant!(response, RegionResponse::Feed).entries;
    (
        format!(
            "{:?}",
            (
                &view.tokens,
                &view.members,
                &view.world,
                topology,
                tick_rate
            )
        ),
        entries.iter().map(|entry| entry.command.key).collect(),
    )
}

#[test]
fn redelivery_of_every_answered_change_changes_nothing() {
    for seed in 0..4 {
        let mut random = Rng::with_seed(seed);
        let mut cluster = TestCluster::with_world(NODE_COUNT, 2, 1.0);
        let (mut answers, mut refused_keys) = (Vec::new(), Vec::new());
        for _ in 0..REQUEST_COUNT {
            let (request, node) = (
                draw_request(&cluster, &mut random),
                random.u32(..NODE_COUNT),
            );
            let id = cluster.submit_request(node, request.clone());
            cluster.run_for(Duration::from_millis(random.u64(..8)));
            set_paused(&mut cluster, node, true);
            // A command is sent once, because `KeyInFuture` covers only the attempt that gets it.
            let is_command = matches!(
                request,
                Request::Region(_, RegionRequest::ExecuteCommands(_))
            );
            let answer = (!is_command).then(|| fetch_answer(&mut cluster, &request));
            cluster.run_for(Duration::from_millis(500));
            set_paused(&mut cluster, node, false);
            let answer = answer.unwrap_or_else(|| cluster.wait_for_response(id));
            match &answer {
                Ok(Response::Region(RegionResponse::Commands(results))) if results[0].is_err() => {
                    if let Err(CommandError::KeyInFuture { key, .. }) = results[0] {
                        refused_keys.push(key);
                    }
                }
                Err(error) if error.is_transient() => {}
                _ => answers.push((request, answer.err())),
            }
            cluster.run_for(Duration::from_secs(1));
        }
        let expected_state = read_state(&mut cluster);
        assert!(
            !refused_keys.is_empty() && answers.iter().any(|(_, error)| error.is_some()),
            "seed {seed}"
        );
        assert!(
            !refused_keys
                .iter()
                .any(|key| expected_state.1.contains(key)),
            "seed {seed}"
        );
        for (request, expected_error) in answers.into_iter().rev() {
            assert_eq!(
                fetch_answer(&mut cluster, &request).err(),
                expected_error,
                "seed {seed}: {request:?}"
            );
        }
        assert_eq!(read_state(&mut cluster), expected_state, "seed {seed}");
    }
}
