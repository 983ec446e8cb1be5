//! Creations of accounts while packets between a region and the registry are lost.

use zinc_flux_cluster::ShardId;
use zinc_flux_ledger::Location;

use super::*;

pub(super) fn build_creation(cluster: &TestCluster, account: u64, region: RegionId) -> Request {
    let operation = Operation::Source {
        to: Location::Account(AccountId(account)),
        quantity: ORE,
        amount: 1,
        reason: "reward".into(),
    };
    let command = cluster.build_command(account.into(), operation);
    Request::Region(region, RegionRequest::ExecuteCommands(vec![command]))
}

fn is_applied(result: Option<&zinc_flux_cluster::RequestResult>) -> bool {
    matches!(result, Some(Ok(Response::Region(RegionResponse::Commands(results)))) if results[0].is_ok())
}

#[test]
fn claim_whose_response_is_lost_is_not_repeated() {
    let mut cluster = TestCluster::with_world(3, 3, 1.0);
    let group = ShardId(0).find_group().unwrap();
    let shard_leader = (0..3)
        .find(|&node| cluster.get_core(node).get_replication().is_leader(group))
        .unwrap();
    let get_last_index = |cluster: &mut TestCluster| {
        let replication = cluster.get_core(shard_leader).get_replication();
        replication
            .get_group_status(group)
            .unwrap()
            .last_log_id
            .index
    };
    let (node, first_index) = ((shard_leader + 1) % 3, get_last_index(&mut cluster));
    assert_eq!(cluster.find_leader(RegionId(node)), Some(node));
    cluster.nodes[shard_leader as usize]
        .peer_delays
        .insert(node, 1000 * SECOND);
    let id = cluster.submit_request(node, build_creation(&cluster, 7, RegionId(node)));
    cluster.run_for(Duration::from_millis(20));
    cluster.nodes[shard_leader as usize].peer_delays.clear();
    assert_eq!(get_last_index(&mut cluster), first_index + 1);
    assert!(is_applied(Some(&cluster.wait_for_response(id))));
    assert_eq!(get_last_index(&mut cluster), first_index + 1);
}

#[test]
fn creations_finish_while_each_node_is_isolated_in_turn() {
    // Whether one schedule starves a creation depends on its phase.
    for period_ms in (400..=1000).step_by(100) {
        for node_step in [1, 2] {
            create_accounts_during_rotation(period_ms, node_step);
        }
    }
}

fn create_accounts_during_rotation(period_ms: u64, node_step: u64) {
    let mut cluster = TestCluster::with_world(3, 3, 1.0);
    for node in &mut cluster.nodes {
        node.sync_latency = Duration::from_millis(100);
    }
    cluster.run_for(3 * SECOND);
    // Each with its start time in milliseconds, and its attempts.
    let mut creations: Vec<(u64, Request, Vec<RequestId>)> = Vec::new();
    for time_ms in (0..30_000).step_by(100) {
        for (index, node) in (0..).zip(&mut cluster.nodes) {
            node.partition_index = u32::from(index == time_ms / period_ms * node_step % 3);
        }
        let region = RegionId((time_ms / 100 % 3) as u32);
        creations.push((
            time_ms,
            build_creation(&cluster, 1000 + time_ms, region),
            Vec::new(),
        ));
        for (start_ms, request, ids) in &mut creations {
            assert!(
                time_ms - *start_ms < 15_000,
                "a creation has waited for 15 s"
            );
            if (time_ms - *start_ms) % 300 == 0 {
                ids.push(cluster.submit_request(ids.len() as u32 % 3, request.clone()));
            }
        }
        cluster.run_for(Duration::from_millis(100));
        creations.retain(|(.., ids)| !ids.iter().any(|id| is_applied(cluster.responses.get(id))));
    }
}
