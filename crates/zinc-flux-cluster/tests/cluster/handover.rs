//! The pause of a planned handover with slow disks, stopped nodes and lost packets, in virtual time.

use std::time::Duration;

use zinc_flux_cluster::{GroupId, HostEventKind, RegionRequest, RegionResponse, Request, Response};

use crate::failover::assert_nothing_rewound;
use crate::harness::TestCluster;
use crate::player::{REGION_0, expect_variant, mine_ore};

const MAX_PAUSE: Duration = Duration::from_millis(50);

/// Makes the leader of region 0 resign, and returns it once its host has released the region.
fn release_region(cluster: &mut TestCluster) -> u32 {
    let leader = cluster.wait_for_leader(REGION_0);
    cluster.wait_for(|cluster| {
        let now = cluster.get_now();
        cluster.get_core(leader).resign_region(now, REGION_0);
        cluster.find_leader(REGION_0).is_none().then_some(leader)
    })
}

/// Returns the time until a host acquires region 0, and that node.
fn measure_pause(cluster: &mut TestCluster) -> (Duration, u32) {
    let start_time = cluster.time;
    let leader = cluster.wait_for_leader(REGION_0);
    (cluster.time - start_time, leader)
}

/// Returns the term in which node 0 last acquired region 0.
fn get_acquired_term(cluster: &TestCluster) -> Option<u64> {
    let mut events = cluster.nodes[0].events.iter().rev();
    events.find_map(|event| match event.kind {
        HostEventKind::RegionAcquired { term, .. } if event.region == REGION_0 => Some(term),
        _ => None,
    })
}

/// Applies the `network_degradation` of `soak.toml`, with fewer duplicates.
pub fn degrade_network(cluster: &mut TestCluster) {
    cluster.loss_fraction = 0.05;
    cluster.draw_delay =
        |random| Duration::from_millis(random.u64(..5) + if random.u8(..10) == 0 { 25 } else { 0 });
}

fn check_handovers_on_degraded_network(cluster: &mut TestCluster) {
    degrade_network(cluster);
    for index in 0..300 {
        cluster.run_for(Duration::from_millis(200 + index % 17));
        let old_leader = release_region(cluster);
        let (pause, leader) = measure_pause(cluster);
        assert!(pause <= MAX_PAUSE, "handover {index}: pause {pause:?}");
        assert_ne!(leader, old_leader);
        assert_nothing_rewound(cluster, leader);
    }
}

#[test]
fn pause_contains_three_syncs() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.is_ticking = false;
    for node in &mut cluster.nodes {
        node.sync_latency = Duration::from_millis(14);
    }
    cluster.run_for(Duration::from_millis(500));
    let old_leader = release_region(&mut cluster);
    let (pause, leader) = measure_pause(&mut cluster);
    assert!(pause <= MAX_PAUSE, "pause {pause:?}");
    assert_ne!(leader, old_leader);
    assert_nothing_rewound(&mut cluster, leader);
}

#[test]
fn handover_completes_while_the_old_leader_is_stopped() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    let old_leader = release_region(&mut cluster);
    cluster.nodes[old_leader as usize].stall_ms = 100;
    let (pause, leader) = measure_pause(&mut cluster);
    assert!(pause <= Duration::from_millis(10), "pause {pause:?}");
    assert_nothing_rewound(&mut cluster, leader);
    cluster.nodes[old_leader as usize].stall_ms = 0;
    cluster.assert_balanced(0);
}

#[test]
fn handover_completes_without_the_third_replica() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_millis(500));
    assert_eq!(release_region(&mut cluster), 0);
    let (pause, leader) = measure_pause(&mut cluster);
    assert!(pause <= Duration::from_millis(12), "pause {pause:?}");
    assert_eq!(leader, 1);
    assert_nothing_rewound(&mut cluster, leader);
}

#[test]
fn leader_resumes_if_its_successor_does_not_answer() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    let term = get_acquired_term(&cluster);
    // Node 1 is the eager follower, so it has the longest log.
    cluster.kill_node(1);
    cluster.run_for(Duration::from_millis(1));
    assert_eq!(release_region(&mut cluster), 0);
    let (pause, leader) = measure_pause(&mut cluster);
    assert!(pause <= Duration::from_millis(160), "pause {pause:?}");
    let next_term = term.map(|term| term + 1);
    assert_eq!((leader, get_acquired_term(&cluster)), (0, next_term));
    assert_nothing_rewound(&mut cluster, leader);
}

#[test]
fn successor_that_resumes_after_the_timeout_rewinds_nothing() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.run_for(Duration::from_millis(2100));
    cluster.nodes[1].stall_ms = 100;
    assert_eq!(release_region(&mut cluster), 0);
    cluster.run_for(Duration::from_millis(400));
    assert_eq!(cluster.find_leader(REGION_0), Some(0));
    let term = get_acquired_term(&cluster);
    cluster.nodes[1].stall_ms = 0;
    cluster.run_for(Duration::from_millis(500));
    assert_eq!(cluster.find_leader(REGION_0), Some(0));
    assert_eq!(get_acquired_term(&cluster), term);
}

#[test]
fn lost_and_late_packets_cost_a_few_round_trips() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    check_handovers_on_degraded_network(&mut cluster);
    cluster.assert_balanced(0);
}

#[test]
fn lost_acknowledgement_without_the_third_replica_costs_a_few_round_trips() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_millis(500));
    check_handovers_on_degraded_network(&mut cluster);
}

#[test]
fn successor_repeats_no_acknowledgement_before_its_sync() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.kill_process(2);
    cluster.is_ticking = false;
    cluster.run_for(Duration::from_millis(500));
    let sync_latency = Duration::from_millis(60);
    cluster.nodes[1].sync_latency = sync_latency;
    let start_time = cluster.time;
    let commands = vec![cluster.build_command(0, mine_ore(5))];
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
    let id = cluster.submit_request(0, request);
    cluster.run_step();
    assert_eq!(release_region(&mut cluster), 0);
    cluster.wait_for_response(id).unwrap();
    let latency = cluster.time - start_time;
    assert!(latency >= sync_latency, "latency {latency:?}");
}

#[test]
fn shutdown_with_lost_and_late_packets_waits_for_the_successor() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    degrade_network(&mut cluster);
    for index in 0..60 {
        cluster.run_for(Duration::from_millis(1500 + index % 17));
        let old_leader = cluster.wait_for_leader(REGION_0);
        let now = cluster.get_now();
        cluster.get_core(old_leader).begin_shutdown(now);
        let (mut is_running, mut pause) = (true, None);
        while is_running || pause.is_none() {
            cluster.run_step();
            if is_running && cluster.get_core(old_leader).is_shutdown_complete() {
                cluster.kill_process(old_leader);
                is_running = false;
            }
            if let (None, Some(leader)) = (pause, cluster.find_leader(REGION_0)) {
                pause = Some(cluster.time - now.monotonic);
                assert_nothing_rewound(&mut cluster, leader);
            }
            let duration = cluster.time - now.monotonic;
            assert!(duration.as_secs() < 1, "shutdown {index} did not end");
        }
        assert!(pause <= Some(MAX_PAUSE), "shutdown {index}: {pause:?}");
        cluster.start_node(old_leader);
    }
}

#[test]
fn old_leader_with_a_slow_disk_answers_its_last_command_and_delays_no_one() {
    let mut cluster = TestCluster::with_world(3, 3, 1.0);
    cluster.nodes[0].sync_latency = Duration::from_millis(200);
    let command = cluster.build_command(0, mine_ore(5));
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(vec![command]));
    let request_id = cluster.submit_request(0, request);
    cluster.run_step();
    assert_eq!(release_region(&mut cluster), 0);
    let (pause, _) = measure_pause(&mut cluster);
    assert!(pause <= Duration::from_millis(10), "pause {pause:?}");
    let response = cluster.wait_for_response(request_id).unwrap();
    let response = expect_variant!(response, Response::Region);
    let reply = expect_variant!(response, RegionResponse::Commands).remove(0);
    assert!(!reply.unwrap().is_duplicate);
    assert_eq!(cluster.read_player_balance(REGION_0), 5);
}

#[test]
fn successor_does_not_lead_before_its_own_vote_is_durable() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.nodes[1].is_disk_stalled = true;
    assert_eq!(release_region(&mut cluster), 0);
    let term = get_acquired_term(&cluster);
    cluster.run_for(Duration::from_millis(50));
    let routes = [0, 1, 2].map(|node| {
        let route = cluster
            .get_core(node)
            .get_replication()
            .get_route(GroupId(0));
        route.map(|route| (Some(route.term - 1), route.leader))
    });
    assert_eq!(routes, [Some((term, None)); 3]);
    cluster.nodes[1].is_disk_stalled = false;
    let (pause, leader) = measure_pause(&mut cluster);
    assert!(pause <= Duration::from_millis(10), "pause {pause:?}");
    assert_eq!(leader, 1);
}
