//! Batches of commands that a forwarding node sends to the leader more than once.

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{NodeId, RegionRequest, RegionResponse, Request, RequestId, Response};
use zinc_flux_ledger::{
    AccountId, AssetSelection, Command, CommandError, CommandKey, CommandReply, Operation,
};

use crate::harness::{SlowPath, TestCluster};
use crate::player::{PLAYER, REGION_0, expect_variant, mine_ore};

type BatchResults = Vec<Result<CommandReply, CommandError>>;

fn build_put(account: Option<AccountId>, key: &str, value: &[u8]) -> Operation {
    Operation::Put {
        account,
        key: key.into(),
        value: value.to_vec().into(),
        expected_version: None,
    }
}

fn build_batch(
    cluster: &TestCluster,
    operations: impl IntoIterator<Item = Operation>,
) -> Vec<Command> {
    let operations = (1..).zip(operations);
    Vec::from_iter(
        operations.map(|(key_bits, operation)| cluster.build_command(key_bits, operation)),
    )
}

fn submit_batch(cluster: &mut TestCluster, node: u32, commands: Vec<Command>) -> RequestId {
    cluster.submit_request(
        node,
        Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands)),
    )
}

fn wait_for_results(cluster: &mut TestCluster, id: RequestId) -> BatchResults {
    let response = expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
    expect_variant!(response, RegionResponse::Commands)
}

/// Returns a node without a replica of region 0, whose leader is node 0.
fn find_forwarding_node(cluster: &mut TestCluster) -> u32 {
    (0..5)
        .find(|&node| cluster.get_core(node).get_region_ids().is_empty())
        .unwrap()
}

#[test]
fn future_key_is_refused_only_if_no_other_copy_can_run() {
    for (delay_ms, is_executed) in [(0, false), (1000, true)] {
        let mut cluster = TestCluster::with_world(5, 1, 1.0);
        cluster.execute_operation(REGION_0, mine_ore(1));
        let node = find_forwarding_node(&mut cluster);
        // No relay delivers the second response before the first.
        for peer in &mut cluster.nodes {
            (peer.peer_delays).insert(node, Duration::from_millis(delay_ms));
        }
        let command = Command {
            key: CommandKey::new(cluster.get_now().unix.as_millis() as u64 + 60_100, 1),
            ..cluster.build_command(1, mine_ore(1))
        };
        let id = submit_batch(&mut cluster, node, vec![command]);
        let error = wait_for_results(&mut cluster, id).remove(0).err();
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(
            cluster.read_player_balance(REGION_0),
            1 + u64::from(is_executed)
        );
        let is_refused = matches!(error, Some(CommandError::KeyInFuture { .. }));
        assert_eq!(is_refused, !is_executed, "{error:?}");
    }
}

/// Submits a key that is dated a day ahead to `node`, while each sync exceeds the retransmit timeout.
fn check_future_key_on_slow_disks(cluster: &mut TestCluster, node: u32) {
    cluster.execute_operation(REGION_0, mine_ore(1));
    for peer in &mut cluster.nodes {
        peer.sync_latency = Duration::from_millis(300);
    }
    let future_command = Command {
        key: CommandKey::new(cluster.get_now().unix.as_millis() as u64 + 86_400_000, 1),
        ..cluster.build_command(1, mine_ore(1))
    };
    // The response waits for the commit of the valid command.
    let commands = vec![cluster.build_command(2, mine_ore(1)), future_command];
    let id = submit_batch(cluster, node, commands);
    let results = wait_for_results(cluster, id);
    assert!(
        matches!(results[..], [Ok(_), Err(CommandError::KeyInFuture { .. })]),
        "{results:?}"
    );
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.read_player_balance(REGION_0), 2);
}

#[test]
fn future_key_is_refused_by_a_slow_local_leader() {
    check_future_key_on_slow_disks(&mut TestCluster::with_world(1, 1, 1.0), 0);
}

/// N630: the forwarding node cannot know that the leader has discarded its retransmission.
#[test]
#[should_panic(expected = "Unavailable")]
fn future_key_is_refused_by_a_slow_remote_leader() {
    let mut cluster = TestCluster::with_world(5, 1, 1.0);
    let node = find_forwarding_node(&mut cluster);
    check_future_key_on_slow_disks(&mut cluster, node);
}

#[test]
fn command_after_a_full_record_is_retryable() {
    const PARTNER: AccountId = AccountId(43);
    const KEYS: [&str; 4] = ["a", "b", "c", "d"];
    let mut cluster = TestCluster::with_world(1, 1, 1.0);
    cluster.execute_operation(REGION_0, build_put(Some(PARTNER), "name", b""));
    for key in KEYS {
        cluster.execute_operation(REGION_0, build_put(Some(PLAYER), key, &[0; 65_000]));
    }
    let transfers =
        [(PLAYER, PARTNER), (PARTNER, PLAYER)].map(|(account, to_account)| Operation::Transfer {
            account,
            to_account,
            assets: AssetSelection {
                entries: KEYS.map(|key| (key.to_owned(), None)).into(),
                ..Default::default()
            },
        });
    let operations = transfers.into_iter().cycle().take(130).chain([mine_ore(1)]);
    let mut commands = build_batch(&cluster, operations);
    let id = submit_batch(&mut cluster, 0, commands.clone());
    let result = wait_for_results(&mut cluster, id).pop().unwrap();
    assert!(
        matches!(result, Err(CommandError::Unavailable { .. })),
        "{result:?}"
    );
    assert!(
        !cluster
            .execute_command(REGION_0, &commands.pop().unwrap())
            .is_duplicate
    );
}

#[test]
fn resent_batch_executes_no_command_after_a_later_one() {
    let mut cluster = TestCluster::with_world(5, 1, 1.0);
    let creation = build_put(Some(PLAYER), "name", b"");
    cluster.execute_operation(REGION_0, creation.clone());
    let node = find_forwarding_node(&mut cluster);
    // The first copy leaves the creation without a result, because the ID has no claim.
    let closure = Operation::CloseAccount { account: PLAYER };
    let commands = build_batch(&cluster, [closure, creation, build_put(None, "owner", b"")]);
    let id = submit_batch(&mut cluster, node, commands.clone());
    // The first response arrives too late.
    (cluster.nodes[0].peer_delays).insert(node, Duration::from_secs(30));
    cluster.run_for(Duration::from_millis(50));
    cluster.nodes[0].peer_delays.clear();
    let results = wait_for_results(&mut cluster, id);
    assert!(results[2].as_ref().unwrap().is_duplicate);
    assert!(
        matches!(results[1], Err(CommandError::Unavailable { .. })),
        "{results:?}"
    );
    assert!(!cluster.execute_command(REGION_0, &commands[1]).is_duplicate);
}

#[test]
fn delayed_first_copy_executes_no_command_after_a_later_one() {
    let mut cluster = TestCluster::with_world(5, 1, 1.0);
    let creation = build_put(Some(PLAYER), "name", b"");
    cluster.execute_operation(REGION_0, creation.clone());
    let node = find_forwarding_node(&mut cluster);
    // The retransmission leaves the creation without a result, because the ID has no claim.
    let closure = Operation::CloseAccount { account: PLAYER };
    let commands = build_batch(&cluster, [closure, creation, build_put(None, "owner", b"")]);
    (cluster.nodes[node as usize].peer_delays).insert(0, Duration::from_secs(2));
    let id = submit_batch(&mut cluster, node, commands.clone());
    cluster.run_for(Duration::from_millis(50));
    cluster.nodes[node as usize].peer_delays.clear();
    let results = wait_for_results(&mut cluster, id);
    assert!(results[1].is_err() && results[2].is_ok(), "{results:?}");
    cluster.run_for(Duration::from_secs(4));
    assert!(!cluster.execute_command(REGION_0, &commands[1]).is_duplicate);
}

fn move_leader(cluster: &mut TestCluster, nodes: &[NodeId]) {
    let request = ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: nodes.to_vec(),
    };
    cluster
        .execute_request(0, Request::Control(request))
        .unwrap();
    cluster.wait_until(10, |cluster| {
        cluster.find_leader(REGION_0) == Some(nodes[0].0)
    });
}

#[test]
fn first_copy_that_outlasts_two_changes_of_leader_executes_no_command_after_a_later_one() {
    const DELAY: Duration = Duration::from_secs(30);
    let mut cluster = TestCluster::with_world(5, 1, 1.0);
    let creation = build_put(Some(PLAYER), "name", b"");
    cluster.execute_operation(REGION_0, creation.clone());
    let node = find_forwarding_node(&mut cluster);
    let replica_nodes = (0..5).filter(|&node| !cluster.get_core(node).get_region_ids().is_empty());
    let replica_nodes = Vec::from_iter(replica_nodes.map(NodeId));
    // The retransmission leaves the creation without a result, because the ID has no claim.
    let closure = Operation::CloseAccount { account: PLAYER };
    let commands = build_batch(&cluster, [closure, creation, build_put(None, "owner", b"")]);
    (cluster.nodes[node as usize].peer_delays).insert(0, DELAY);
    let id = submit_batch(&mut cluster, node, commands.clone());
    cluster.run_for(Duration::from_millis(5));
    cluster.nodes[node as usize].peer_delays.clear();
    cluster.nodes[0].partition_index = 1;
    let results = wait_for_results(&mut cluster, id);
    assert!(results[1].is_err() && results[2].is_ok(), "{results:?}");
    cluster.nodes[0].partition_index = 0;
    cluster.run_for(Duration::from_secs(5));
    move_leader(&mut cluster, &replica_nodes);
    cluster.run_for(DELAY);
    assert_eq!(cluster.find_leader(REGION_0), Some(0));
    assert!(!cluster.execute_command(REGION_0, &commands[1]).is_duplicate);
}

#[test]
fn retry_of_a_partial_batch_finishes_on_a_node_that_knew_no_term() {
    let mut cluster = TestCluster::with_world(5, 1, 1.0);
    let node = find_forwarding_node(&mut cluster);
    let commands = build_batch(
        &cluster,
        ["first", "second"].map(|key| build_put(None, key, b"")),
    );
    cluster.execute_command(REGION_0, &commands[1]);
    let [_, results] = [(); 2].map(|()| {
        let id = submit_batch(&mut cluster, node, commands.clone());
        wait_for_results(&mut cluster, id)
    });
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[test]
fn large_batch_is_sent_again_only_if_it_was_lost() {
    const VALUE_BYTES: usize = 16 << 10;
    for (is_lost, expected_copy_count) in [(false, 1), (true, 2)] {
        let mut cluster = TestCluster::with_world(5, 1, 1.0);
        let node = find_forwarding_node(&mut cluster);
        cluster.nodes[node as usize].slow_paths =
            (0..5).map(|peer| (peer, SlowPath::default())).collect();
        for node in &mut cluster.nodes {
            node.sync_latency = Duration::from_millis(900);
        }
        let commands = build_batch(&cluster, [build_put(None, "key", &[7; VALUE_BYTES])]);
        cluster.nodes[node as usize].partition_index = u32::from(is_lost);
        let id = submit_batch(&mut cluster, node, commands);
        cluster.run_for(Duration::from_millis(20));
        cluster.nodes[node as usize].partition_index = 0;
        assert!(wait_for_results(&mut cluster, id)[0].is_ok());
        let paths = cluster.nodes[node as usize].slow_paths.values();
        let byte_count: usize = paths.map(|path| path.sent_byte_count).sum();
        assert_eq!(byte_count / VALUE_BYTES, expected_copy_count);
    }
}
