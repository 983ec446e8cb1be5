//! Changes of leader, planned and unplanned. Durations are in virtual time.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{CommitOutcome, GroupId, HostEventKind, NodeId, Request, TickError};
use zinc_flux_ledger::{Direction, RegionId};

use crate::harness::{ORE, TestCluster, spread_ore};
use crate::operator::{INITIAL_CELL_VALUE, build_plan, build_snapshots};
use crate::player::{REGION_0, REGION_1, mine_ore};

/// Asserts that the leader of region 0 has the interior flow of every committed tick.
pub fn assert_nothing_rewound(cluster: &mut TestCluster, leader: u32) {
    let state = cluster.get_core(leader).get_region_state(REGION_0).unwrap();
    assert_eq!(
        state.get_cells(ORE).unwrap()[6],
        INITIAL_CELL_VALUE + state.get_tick()
    );
}

fn wait_for_successor(cluster: &mut TestCluster, region: RegionId, previous_leader: u32) -> u32 {
    cluster.wait_for(|cluster| {
        cluster
            .find_leader(region)
            .filter(|&leader| leader != previous_leader)
    })
}

fn get_sequence(
    cluster: &mut TestCluster,
    region: RegionId,
    peer: RegionId,
    direction: Direction,
) -> u64 {
    let leader = cluster.wait_for_leader(region);
    let state = cluster.get_core(leader).get_region_state(region).unwrap();
    state
        .get_link_counters(state.find_link(peer).unwrap(), direction)
        .get_sequence()
}

fn measure_wait(
    cluster: &mut TestCluster,
    mut condition: impl FnMut(&mut TestCluster) -> bool,
) -> Duration {
    let start_time = cluster.time;
    cluster.wait_for(|cluster| condition(cluster).then(|| cluster.time - start_time))
}

/// Waits until `to` has applied a transfer that `from` has not sent yet.
fn wait_for_transfer(cluster: &mut TestCluster, from: RegionId, to: RegionId) -> Duration {
    let sent_sequence = get_sequence(cluster, from, to, Direction::Outbound);
    measure_wait(cluster, |cluster| {
        get_sequence(cluster, to, from, Direction::Inbound) > sent_sequence
    })
}

#[test]
fn resignation_is_brief_and_rewinds_nothing() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    let now = cluster.get_now();
    cluster.get_core(0).resign_region(now, REGION_0);
    let leader = wait_for_successor(&mut cluster, REGION_0, 0);
    assert!(cluster.time - now.monotonic <= Duration::from_millis(20));
    assert_nothing_rewound(&mut cluster, leader);
    cluster.assert_balanced(cluster.get_gateway());
}

#[test]
fn shutdown_waits_for_the_open_tick_and_rewinds_nothing() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    let now = cluster.get_now();
    let mut tick = cluster.get_core(0).begin_tick(now, REGION_0).unwrap();
    cluster.get_core(0).begin_shutdown(now);
    cluster.run_for(Duration::from_millis(200));
    assert!(!cluster.get_core(0).is_shutdown_complete());
    spread_ore(&mut tick);
    cluster
        .get_core(0)
        .commit_tick(now, tick.seal(Duration::ZERO))
        .unwrap();
    cluster.is_ticking = false;
    let duration = measure_wait(&mut cluster, |cluster| {
        cluster.get_core(0).is_shutdown_complete()
    });
    assert!(duration <= Duration::from_millis(20), "{duration:?}");
    cluster.kill_process(0);
    let leader = cluster.wait_for_leader(REGION_0);
    assert_nothing_rewound(&mut cluster, leader);
}

#[test]
fn shutdown_of_one_node_world_logs_deferred_flow() {
    let mut cluster = TestCluster::with_world(1, 2, 60.0);
    let now = cluster.get_now();
    cluster.get_core(0).begin_shutdown(now);
    cluster.wait_until(10, |cluster| cluster.get_core(0).is_shutdown_complete());
    cluster.kill_process(0);
    cluster.start_node(0);
    let leader = cluster.wait_for_leader(REGION_0);
    assert_nothing_rewound(&mut cluster, leader);
}

#[test]
fn links_resume_after_a_kill() {
    let mut cluster = TestCluster::with_world(6, 6, 60.0);
    let start = cluster.time;
    cluster.kill_process(2);
    wait_for_transfer(&mut cluster, RegionId(2), RegionId(3));
    wait_for_transfer(&mut cluster, RegionId(3), RegionId(2));
    assert!(cluster.time - start <= Duration::from_millis(150));
    cluster.assert_balanced(cluster.get_gateway());
}

#[test]
fn isolated_leader_learns_that_its_ticks_were_not_committed() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.nodes[0].partition_index = 1;
    let now = cluster.get_now();
    let tick = cluster.get_core(0).begin_tick(now, REGION_0).unwrap();
    let expected_id = cluster
        .get_core(0)
        .commit_tick(now, tick.seal(Duration::ZERO))
        .unwrap();
    wait_for_transfer(&mut cluster, REGION_0, REGION_1);
    assert!(cluster.time - now.monotonic <= Duration::from_millis(500));
    cluster.nodes[0].partition_index = 0;
    let outcome = cluster.wait_for(|cluster| {
        cluster.nodes[0]
            .events
            .iter()
            .find_map(|event| match event.kind {
                HostEventKind::CommitResolved { commit_id, outcome }
                    if commit_id == expected_id =>
                {
                    Some(outcome)
                }
                _ => None,
            })
    });
    assert_ne!(outcome, CommitOutcome::Committed);
    cluster.assert_balanced(cluster.get_gateway());
}

#[test]
fn ticks_get_backpressure_while_no_quorum_syncs() {
    let mut cluster = TestCluster::with_world(3, 1, 500.0);
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.is_disk_stalled = true);
    cluster.run_for(Duration::from_millis(200));
    let now = cluster.get_now();
    let error = cluster.get_core(0).begin_tick(now, REGION_0).err();
    assert_eq!(
        error,
        Some(TickError::Backpressure {
            region: REGION_0,
            record_count: 64
        })
    );
    let stalled_tick = cluster.read_status(REGION_0).tick;
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.is_disk_stalled = false);
    cluster.wait_until(10, |cluster| {
        cluster.read_status(REGION_0).tick > stalled_tick + 64
    });
}

#[test]
fn neighbors_fail_over_together_without_the_directory() {
    let mut cluster = TestCluster::with_world(15, 15, 60.0);
    let (west, east) = (RegionId(11), RegionId(12));
    let directory_nodes = cluster
        .get_core(0)
        .get_replication()
        .get_route(GroupId::DIRECTORY)
        .unwrap()
        .voters;
    assert_eq!(directory_nodes, [0, 3, 6].map(NodeId));
    for node in [0, 3, 6, 11, 12] {
        cluster.kill_process(node);
    }
    assert!(wait_for_transfer(&mut cluster, west, east) <= Duration::from_secs(1));
    assert!(wait_for_transfer(&mut cluster, east, west) <= Duration::from_millis(100));
    let gateway = cluster.get_gateway();
    assert!(cluster.get_core(gateway).get_region_state(west).is_none());
    cluster.execute_operation(west, mine_ore(5));
    assert_eq!(cluster.read_player_balance(west), 5);
}

#[test]
fn handover_waits_for_a_ready_host() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.configure_node = |config| config.requires_region_ready = true;
    for node in [1, 2] {
        cluster.kill_process(node);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(1));
    }
    let now = cluster.get_now();
    cluster.get_core(0).resign_region(now, REGION_0);
    cluster.run_for(Duration::from_secs(1));
    assert!(
        cluster.nodes[0]
            .events
            .iter()
            .all(|event| event.kind != HostEventKind::RegionReleased)
    );
    cluster.get_core(2).set_region_ready(now, REGION_0, true);
    cluster.run_for(Duration::from_millis(100));
    cluster.get_core(0).resign_region(now, REGION_0);
    assert_eq!(wait_for_successor(&mut cluster, REGION_0, 0), 2);
}

#[test]
fn move_to_the_lazy_follower_pauses_no_longer_than_to_the_eager_one() {
    let [eager_pause, lazy_pause] = [[1, 2, 0], [2, 1, 0]].map(|nodes| {
        let mut cluster = TestCluster::with_world(3, 3, 60.0);
        let request = ControlRequest::MoveRegion {
            region: REGION_0,
            nodes: nodes.map(NodeId).to_vec(),
        };
        cluster.execute_control(0, request).unwrap();
        cluster.wait_for(|cluster| cluster.find_leader(REGION_0).is_none().then_some(()));
        measure_wait(&mut cluster, |cluster| {
            cluster.find_leader(REGION_0) == Some(nodes[0])
        })
    });
    assert!(
        lazy_pause <= eager_pause,
        "lazy_pause {lazy_pause:?} exceeds eager_pause {eager_pause:?}"
    );
}

/// Moves region 0 from node 0 to node 2, and returns the longest time without a leader.
fn measure_move_pause(cluster: &mut TestCluster, duration: Duration) -> Duration {
    let request = ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: [2, 1, 0].map(NodeId).to_vec(),
    };
    cluster.submit_request(0, Request::Control(request));
    let end_time = cluster.time + duration;
    let (mut led_time, mut max_pause) = (cluster.time, Duration::ZERO);
    while cluster.time < end_time {
        cluster.run_step();
        if cluster.find_leader(REGION_0).is_some() {
            led_time = cluster.time;
        }
        max_pause = max_pause.max(cluster.time - led_time);
    }
    max_pause
}

#[test]
fn region_ticks_until_its_successor_has_caught_up() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.nodes[2].is_disk_stalled = true;
    let pause = measure_move_pause(&mut cluster, Duration::from_millis(900));
    assert_eq!(pause, Duration::ZERO);
    cluster.nodes[2].is_disk_stalled = false;
    let pause = measure_move_pause(&mut cluster, Duration::from_millis(500));
    assert!(pause <= Duration::from_millis(20), "pause {pause:?}");
    assert_eq!(cluster.find_leader(REGION_0), Some(2));
}

#[test]
fn move_waits_5_seconds_for_a_node_that_was_unreachable() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.nodes[2].partition_index = 1;
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[2].partition_index = 0;
    let pause = measure_move_pause(&mut cluster, Duration::from_secs(5));
    assert_eq!(pause, Duration::ZERO);
    cluster.wait_until(1, |cluster| cluster.find_leader(REGION_0) == Some(2));
}

#[test]
fn move_to_other_nodes_rewinds_nothing() {
    let mut cluster = TestCluster::with_world(6, 6, 60.0);
    let nodes = [3, 4, 5].map(NodeId).to_vec();
    cluster
        .execute_control(
            0,
            ControlRequest::MoveRegion {
                region: REGION_0,
                nodes,
            },
        )
        .unwrap();
    let leader = wait_for_successor(&mut cluster, REGION_0, 0);
    assert_nothing_rewound(&mut cluster, leader);
}

#[test]
fn staged_tick_commits_even_if_the_host_never_flushes() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    let now = cluster.get_now();
    let tick = cluster.get_core(0).begin_tick(now, REGION_0).unwrap();
    let tick_number = tick.get_tick();
    cluster
        .get_core(0)
        .stage_tick(now, tick.seal(Duration::ZERO))
        .unwrap();
    cluster.run_for(Duration::from_millis(120));
    assert_eq!(cluster.read_status(REGION_0).tick, tick_number);
}

#[test]
fn slow_region_rewinds_at_most_one_tick_in_a_failover_and_none_in_a_handover() {
    let mut cluster = TestCluster::with_world(3, 3, 1.0);
    let get_tick_and_flow = |cluster: &mut TestCluster, leader| {
        let state = cluster.get_core(leader).get_region_state(REGION_0).unwrap();
        let flow = state.get_cells(ORE).unwrap()[6] - INITIAL_CELL_VALUE;
        (state.get_tick(), flow)
    };
    let (mut previous_total, mut max_rewound_count) = (0, 0);
    for index in 0..120 {
        cluster.run_for(Duration::from_millis(3000 + index * 137 % 2000));
        let (old_leader, is_planned) = (cluster.wait_for_leader(REGION_0), index % 3 == 0);
        let leader = if is_planned {
            cluster.wait_for(|cluster| {
                let now = cluster.get_now();
                cluster.get_core(old_leader).resign_region(now, REGION_0);
                (cluster.find_leader(REGION_0)).filter(|&leader| leader != old_leader)
            })
        } else {
            cluster.kill_process(old_leader);
            wait_for_successor(&mut cluster, REGION_0, old_leader)
        };
        // Each tick moves one unit, so the difference counts the ticks that were ever rewound.
        let (tick, flow) = get_tick_and_flow(&mut cluster, leader);
        let rewound_count = tick - flow - previous_total;
        assert!(
            rewound_count <= u64::from(!is_planned),
            "leader change {index}: rewound_count {rewound_count}"
        );
        previous_total += rewound_count;
        max_rewound_count = max_rewound_count.max(rewound_count);
        if !is_planned {
            cluster.start_node(old_leader);
        }
    }
    assert_eq!(max_rewound_count, 1);
    cluster.assert_balanced(cluster.get_gateway());
}

/// Returns the failover time of a 60 Hz region whose nodes hold, or once held, 4 million values.
fn measure_failover_beside_large_region(moves_large_region: bool) -> Duration {
    let mut cluster = TestCluster::new(6, |_| {});
    let mut plan = Arc::unwrap_or_clone(build_plan(6, 2, 60.0));
    plan.definition.regions[1].cell_count = 1 << 22;
    plan.initial_leaders = vec![NodeId(0); 2];
    let snapshots = build_snapshots(&plan);
    cluster.create_world(&Arc::new(plan), &snapshots);
    let first_node = if moves_large_region { 3 } else { 0 };
    for (region, first_node) in [(REGION_0, 0), (REGION_1, first_node)] {
        let nodes = (first_node..first_node + 3).map(NodeId).collect();
        let request = ControlRequest::MoveRegion { region, nodes };
        cluster.wait_until(20, |cluster| {
            let response = cluster.execute_control(0, request.clone());
            matches!(
                response,
                Ok(ControlResponse::Move {
                    is_complete: true,
                    ..
                })
            )
        });
    }
    cluster.run_for(Duration::from_secs(2));
    cluster.kill_node(0);
    measure_wait(&mut cluster, |cluster| {
        cluster.find_leader(REGION_0).is_some()
    })
}

#[test]
fn large_region_never_lengthens_the_timeout_of_a_small_one() {
    let durations = [false, true].map(measure_failover_beside_large_region);
    assert!(
        (durations.iter()).all(|&duration| duration <= Duration::from_millis(150)),
        "{durations:?}"
    );
}
