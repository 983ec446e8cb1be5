//! Messages that pass through other nodes: around a cut path, and across a large cluster.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{NodeId, RegionRequest, Request};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{AccountId, AssetSelection, Operation, RegionId};

use crate::harness::{ORE, TestCluster};
use crate::operator::{build_plan, build_snapshots};
use crate::player::{PLAYER, REGION_0, REGION_1, mine_ore};

fn count_relayed_messages(cluster: &mut TestCluster) -> u64 {
    let nodes = cluster.list_reachable_nodes().into_iter();
    (nodes.map(|node| cluster.get_core(node).get_metrics().relayed_message_count)).sum()
}

/// Carries the player to region 1 and back, and audits. Returns the time that this took.
fn time_carries_and_audit(cluster: &mut TestCluster) -> Duration {
    let start_time = cluster.time;
    for (region, to_region) in [(REGION_0, REGION_1), (REGION_1, REGION_0)] {
        let account = PLAYER;
        cluster.execute_operation(region, Operation::Carry { account, to_region });
        cluster.wait_until(2, |cluster| {
            cluster.read_status(to_region).account_count == 1
        });
    }
    assert_eq!(
        cluster.run_audit(1, false).result.verdict,
        AuditVerdict::Balanced
    );
    cluster.time - start_time
}

#[test]
fn carries_and_audits_continue_within_2_seconds_of_a_cut_between_two_leaders() {
    for (node_count, tick_hz) in [(3, 60.0), (3, 0.1), (6, 60.0), (6, 1.0)] {
        let mut cluster = TestCluster::with_world(node_count, 2, tick_hz);
        cluster.execute_operation(REGION_0, mine_ore(5));
        assert_eq!(count_relayed_messages(&mut cluster), 0);
        cluster.nodes[0].blocked_peers = vec![1];
        assert!(time_carries_and_audit(&mut cluster) < Duration::from_secs(2));
        cluster.run_for(Duration::from_secs(30));
        assert!(cluster.get_status(0).nodes.iter().all(|node| node.is_live));
        assert!(time_carries_and_audit(&mut cluster) < Duration::from_secs(1));
        assert!(count_relayed_messages(&mut cluster) > 0);

        cluster.nodes[0].blocked_peers.clear();
        cluster.run_for(Duration::from_secs(5));
        let relayed_count = count_relayed_messages(&mut cluster);
        time_carries_and_audit(&mut cluster);
        assert_eq!(count_relayed_messages(&mut cluster), relayed_count);
        assert_eq!(cluster.read_player_balance(REGION_0), 5);
    }
}

#[test]
fn a_detour_moves_to_the_only_relay_that_remains() {
    let mut cluster = TestCluster::with_world(6, 6, 10.0);
    cluster.nodes[0].blocked_peers = vec![3];
    for relay in [1, 5, 2, 4] {
        cluster.nodes[3].blocked_peers = [1, 2].into_iter().filter(|&node| node != relay).collect();
        for node in [4, 5] {
            cluster.nodes[node as usize].blocked_peers =
                Vec::from_iter((node != relay).then_some(0));
        }
        let record = cluster.run_audit(0, false);
        assert_eq!(record.result.verdict, AuditVerdict::Balanced);
        assert!(record.duration_ms < 2000, "relay {relay}: {record:?}");
    }
}

/// Starts 81 nodes whose overlay has radix 3, so 8 edges per node and up to 4 hops.
fn start_overlay_world() -> TestCluster {
    let mut cluster = TestCluster::new(81, |config| config.tuning.max_full_mesh_node_count = 12);
    let plan = build_plan(81, 81, 1.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(5));
    cluster
}

#[test]
fn reports_audits_and_a_directory_failover_need_few_connections() {
    let mut cluster = start_overlay_world();
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.senders.clear());
    cluster.assert_balanced(80);
    cluster.execute_operation(REGION_0, mine_ore(5));
    let leader = cluster.get_status(80).directory.leader.unwrap();
    cluster.kill_node(leader.0);
    cluster.run_for(Duration::from_secs(2));
    let status = cluster.get_status(80);
    assert_eq!(status.nodes.iter().filter(|node| node.is_live).count(), 80);
    cluster.assert_balanced(40);
    // The overlay's edges, two partners and two neighbors, each with a successor.
    let max_count = cluster.nodes.iter().map(|node| node.senders.len()).max();
    assert!(max_count <= Some(14), "{max_count:?}");
}

#[test]
fn nodes_stay_live_when_all_their_relays_are_down() {
    let mut cluster = start_overlay_world();
    (3..78).for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(5));
    for _ in 0..10 {
        let status = cluster.get_status(0);
        assert_eq!(status.nodes.iter().filter(|node| node.is_live).count(), 6);
        cluster.run_for(Duration::from_secs(1));
    }
}

#[test]
fn a_node_without_a_view_joins_an_overlay() {
    let mut cluster = start_overlay_world();
    cluster.wipe_node(40);
    cluster.start_node(40);
    let node = cluster.add_node();
    cluster.run_for(Duration::from_secs(3));
    cluster.wait_for_full_replication(node, 5);
    cluster.assert_balanced(node);
}

#[test]
fn steady_traffic_gets_a_limited_number_of_shortcuts_and_survives_their_cut() {
    let mut cluster = start_overlay_world();
    let leader = cluster.wait_for_leader(REGION_1);
    let send_requests = |cluster: &mut TestCluster, nodes: std::ops::Range<u32>| {
        let start_time = cluster.time;
        let request = Request::Region(REGION_1, RegionRequest::GetStatus);
        for node in nodes.cycle().take(1000) {
            cluster.execute_request(node, request.clone()).unwrap();
        }
        (cluster.time - start_time) / 1000
    };
    // One step submits a request, and each hop takes another.
    assert_eq!(send_requests(&mut cluster, 80..81).as_millis(), 3);
    cluster.nodes[80].blocked_peers = vec![leader];
    assert!(send_requests(&mut cluster, 80..81).as_millis() >= 5);

    cluster.nodes[leader as usize].senders.clear();
    send_requests(&mut cluster, 50..80);
    // Six shortcuts beside the usual connections.
    let sender_count = cluster.nodes[leader as usize].senders.len();
    assert!(sender_count <= 20, "{sender_count}");
}

#[test]
fn a_payer_reaches_its_shards_and_receivers_directly_although_each_gets_few_requests() {
    let mut cluster = start_overlay_world();
    let recipients = Vec::from_iter(
        (30..60).map(|region| (RegionId(region), AccountId(1000 + u64::from(region)))),
    );
    for &(region, account) in &recipients {
        assert_eq!(cluster.pay_account(region, account), Ok(None));
    }
    cluster.execute_operation(REGION_0, mine_ore(5));
    let payer = cluster.wait_for_leader(REGION_0);
    let mut time_transfers = |()| {
        let transfers = (0..).zip(&recipients).map(|(index, &(_, to_account))| {
            let (account, assets) = (PLAYER, AssetSelection::from_amount(ORE, 0));
            cluster.build_command(
                index,
                Operation::Transfer {
                    account,
                    to_account,
                    assets,
                },
            )
        });
        let request = RegionRequest::ExecuteCommands(transfers.collect());
        let start_time = cluster.time;
        (cluster.execute_request(payer, Request::Region(REGION_0, request))).unwrap();
        let duration_ms = (cluster.time - start_time).as_millis();
        cluster.run_for(Duration::from_secs(3));
        duration_ms
    };
    // Each hop takes 1 ms. The commit, the shards and the recipients' regions take a round trip each.
    let durations_ms = [(); 6].map(&mut time_transfers);
    assert!(
        durations_ms[0] >= 12 && durations_ms[5] <= 8,
        "{durations_ms:?}"
    );
}

#[test]
fn after_one_search_has_left_a_lost_leader_those_in_its_other_regions_avoid_it() {
    let mut cluster = TestCluster::new(9, |_| ());
    let mut plan = build_plan(9, 9, 1.0);
    Arc::make_mut(&mut plan).initial_leaders = [0, 1, 2, 3, 4, 5, 8, 8, 8].map(NodeId).into();
    cluster.create_world(&plan, &build_snapshots(&plan));
    let accounts = [7, 8].map(|region| (RegionId(region), AccountId(1000 + u64::from(region))));
    for (region, account) in accounts {
        assert_eq!(cluster.pay_account(region, account), Ok(None));
        assert_eq!(cluster.wait_for_leader(region), 8);
    }
    cluster.kill_node(8);
    cluster.run_for(Duration::from_secs(2));
    let durations_ms = accounts.map(|(region, account)| {
        let (start_time, region_hint) = (cluster.time, Some(region));
        let request = Request::LocateAccount {
            account,
            region_hint,
        };
        cluster.execute_request(4, request).unwrap();
        (cluster.time - start_time).as_millis()
    });
    assert!(
        durations_ms[0] >= 60 && durations_ms[1] < 20,
        "{durations_ms:?}"
    );
}
