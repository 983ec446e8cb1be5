//! A large region beside a small one: its background jobs and its failure timeout.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{CoreConfig, NodeId, RegionRequest, Request};
use zinc_flux_ledger::{RegionContents, RegionId, RegionState};

use crate::harness::{ORE, TestCluster};
use crate::operator::{INITIAL_CELL_VALUE, build_sized_plan};
use crate::player::{PLAYER, REGION_0, REGION_1, mine_ore};

const LARGE_REGION: RegionId = REGION_0;
/// It has only 16 stored values.
const SMALL_REGION: RegionId = REGION_1;

/// Starts both regions at 60 Hz, with node 0 as their leader.
fn start_cluster(cell_count: u32, configure_node: fn(&mut CoreConfig)) -> TestCluster {
    let mut cluster = TestCluster::new(3, configure_node);
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    let mut plan = build_sized_plan(3, 2, 60.0, cell_count);
    Arc::make_mut(&mut plan).initial_leaders = vec![NodeId(0); 2];
    let snapshots = Vec::from_iter(plan.definition.iter_region_definitions().map(|definition| {
        let mut values = vec![INITIAL_CELL_VALUE; cell_count as usize];
        if definition.id == SMALL_REGION {
            values[16..].fill(0);
        }
        let contents = RegionContents {
            columns: vec![values],
            ..RegionContents::default()
        };
        let state = RegionState::new(&definition, contents).unwrap();
        state.encode_snapshot().into()
    }));
    cluster.create_world(&plan, &snapshots);
    cluster.run_for(Duration::from_secs(2));
    for region in [LARGE_REGION, SMALL_REGION] {
        assert_eq!(cluster.find_leader(region), Some(0), "region {region}");
    }
    cluster
}

/// Gives the large region a job for every 32 bytes of records.
fn start_cluster_with_jobs() -> TestCluster {
    start_cluster(4096, |config| config.min_state_job_value_count = 64)
}

/// Returns the milliseconds until the small and the large region have a leader other than node 0.
fn measure_failovers(cluster: &mut TestCluster) -> [u128; 2] {
    let start_time = cluster.time;
    [SMALL_REGION, LARGE_REGION].map(|region| {
        cluster.wait_for(|cluster| cluster.find_leader(region).filter(|&node| node != 0));
        (cluster.time - start_time).as_millis()
    })
}

#[test]
fn only_the_large_region_waits_longer_for_a_silent_leader() {
    let mut cluster = start_cluster(3 << 20, |_| {});
    cluster.kill_node(0);
    let [small_ms, large_ms] = measure_failovers(&mut cluster);
    assert!(
        small_ms <= 150 && (700..=800).contains(&large_ms),
        "small_ms {small_ms}, large_ms {large_ms}"
    );
}

#[test]
fn closed_connection_ends_the_allowance_of_a_large_region() {
    let mut cluster = start_cluster(3 << 20, |_| {});
    cluster.nodes[0].partition_index = 1;
    cluster.run_for(Duration::from_millis(200));
    cluster.nodes[0].partition_index = 0;
    cluster.kill_process(0);
    let [_, large_ms] = measure_failovers(&mut cluster);
    assert!(large_ms <= 50, "large_ms {large_ms}");
}

#[test]
fn large_region_keeps_a_leader_that_returns_within_its_allowance() {
    let mut cluster = start_cluster(3 << 20, |_| {});
    cluster.nodes[0].partition_index = 1;
    cluster.run_for(Duration::from_millis(500));
    cluster.nodes[0].partition_index = 0;
    for _ in 0..100 {
        cluster.run_for(Duration::from_millis(10));
        assert_eq!(cluster.find_leader(LARGE_REGION), Some(0));
    }
    assert_ne!(cluster.find_leader(SMALL_REGION), Some(0));
}

#[test]
fn slow_job_delays_only_the_replies_of_its_region() {
    let mut cluster = start_cluster_with_jobs();
    cluster.execute_operation(LARGE_REGION, mine_ore(1));
    cluster.nodes[0].runs_jobs = false;
    let command = cluster.build_command(1, mine_ore(2));
    let request = RegionRequest::ExecuteCommands(vec![command]);
    let command_id = cluster.submit_request(0, Request::Region(LARGE_REGION, request));
    cluster.run_for(Duration::from_millis(100));
    let request = RegionRequest::ReadAccount(PLAYER);
    let read_id = cluster.submit_request(0, Request::Region(LARGE_REGION, request));
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.time - cluster.commit_times[&SMALL_REGION] < Duration::from_millis(30));
    cluster.read_status(SMALL_REGION);
    assert!(!cluster.responses.contains_key(&command_id));
    assert!(!cluster.responses.contains_key(&read_id));
    // A salvage reads this state, so it must include the commits that wait.
    let [leader_state, follower_state] = [0, 1].map(|node| {
        let state = cluster.get_core(node).get_region_state(LARGE_REGION);
        state.unwrap().into_owned()
    });
    assert!(leader_state.get_tick() >= follower_state.get_tick());
    assert_eq!(leader_state.get_accounts()[&PLAYER].balances[&ORE], 3);

    cluster.nodes[0].runs_jobs = true;
    cluster.wait_for_response(command_id).unwrap();
    cluster.wait_for_response(read_id).unwrap();
    assert_eq!(cluster.read_player_balance(LARGE_REGION), 3);
    cluster.assert_balanced(0);
}

#[test]
fn leader_that_is_deposed_during_a_job_executes_a_command_once() {
    let mut cluster = start_cluster_with_jobs();
    cluster.execute_operation(LARGE_REGION, mine_ore(1));
    cluster.nodes[0].runs_jobs = false;
    let command = cluster.build_command(1, mine_ore(2));
    let request = RegionRequest::ExecuteCommands(vec![command]);
    let id = cluster.submit_request(0, Request::Region(LARGE_REGION, request));
    cluster.run_for(Duration::from_millis(100));
    cluster.nodes[0].partition_index = 1;
    measure_failovers(&mut cluster);
    cluster.nodes[0].partition_index = 0;
    cluster.wait_for_response(id).unwrap();
    cluster.nodes[0].runs_jobs = true;
    assert_eq!(cluster.read_player_balance(LARGE_REGION), 3);
    cluster.assert_balanced(0);
}

#[test]
fn takeover_waits_for_its_job_without_delaying_the_small_region() {
    let mut cluster = start_cluster_with_jobs();
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = false);
    cluster.kill_process(0);
    let kill_time = cluster.time;
    cluster.run_for(Duration::from_millis(200));
    assert!(cluster.commit_times[&SMALL_REGION] > kill_time);
    assert!(cluster.commit_times[&LARGE_REGION] <= kill_time);
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    cluster.assert_balanced(1);
}
