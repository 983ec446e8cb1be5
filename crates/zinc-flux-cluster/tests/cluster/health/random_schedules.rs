//! Stops a node at the first moment at which readiness or the restart check permits it.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::NodeId;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, GroupState};

use super::{is_ready, list_groups};
use crate::harness::TestCluster;
use crate::operator::start_world;

const ROUND_COUNT: u32 = 4;
/// The fault model excludes a restart within this time of a silent failure.
const DETECTION_DURATION: Duration = Duration::from_secs(2);
/// An operator polls the restart check for at most this long.
const MAX_POLL_DURATION: Duration = Duration::from_secs(4);

fn run_for_random_time(cluster: &mut TestCluster, random: &mut Rng) {
    let max_ms = random.choice([50, 700, 3000]).unwrap();
    cluster.run_for(Duration::from_millis(random.u64(..max_ms)));
}

fn clear_faults(cluster: &mut TestCluster) {
    for node in &mut cluster.nodes {
        (node.partition_index, node.is_disk_stalled) = (0, false);
        node.blocked_peers.clear();
    }
}

/// Kills `node`, asserts that every group serves without it, and starts it again.
fn restart_node(cluster: &mut TestCluster, node: u32, observer: u32) {
    cluster.kill_process(node);
    cluster.run_for(Duration::from_secs(1));
    cluster.wait_for_ticks(5);
    cluster.wait_until(5, |cluster| {
        (list_groups(cluster, observer).iter()).all(|group| group.state == GroupState::Serving)
    });
    cluster.nodes[node as usize].is_disk_stalled = false;
    cluster.start_node(node);
}

/// Interrupts `nodes[0]`, and restarts `nodes[1]` as soon as the former is ready again.
fn restart_after_readiness(cluster: &mut TestCluster, random: &mut Rng, nodes: &[u32]) {
    let fault = random.u8(..3);
    println!("fault {fault} on node {}, then readiness", nodes[0]);
    match fault {
        0 => cluster.kill_process(nodes[0]),
        1 => cluster.nodes[nodes[0] as usize].partition_index = 1,
        _ => cluster.nodes[nodes[0] as usize].is_disk_stalled = true,
    }
    run_for_random_time(cluster, random);
    clear_faults(cluster);
    if fault == 0 {
        cluster.start_node(nodes[0]);
    }
    cluster.wait_for(|cluster| is_ready(cluster, nodes[0]).then_some(()));
    restart_node(cluster, nodes[1], nodes[2]);
}

/// Begins a fault around `nodes[0]`, and restarts a node if its check passes. Returns whether it did.
fn restart_after_check(cluster: &mut TestCluster, random: &mut Rng, nodes: &[u32]) -> bool {
    let (fault, index) = (random.u8(..5), random.usize(..nodes.len()));
    let node = nodes[index];
    println!("fault {fault} on nodes {nodes:?}, then the check of node {node}");
    match fault {
        0 => {
            cluster.nodes[nodes[0] as usize].blocked_peers = vec![nodes[1]];
            cluster.run_for(DETECTION_DURATION);
        }
        1 => cluster.nodes[nodes[0] as usize].is_disk_stalled = true,
        2 => {
            (cluster.nodes.iter_mut()).for_each(|node| node.is_disk_stalled = true);
            run_for_random_time(cluster, random);
            clear_faults(cluster);
            cluster.nodes[nodes[0] as usize].is_disk_stalled = true;
        }
        3 => {
            cluster.nodes[nodes[0] as usize].partition_index = 1;
            run_for_random_time(cluster, random);
            clear_faults(cluster);
        }
        _ => {
            cluster.kill_process(nodes[0]);
            run_for_random_time(cluster, random);
            cluster.start_node(nodes[0]);
        }
    }
    if random.bool() {
        run_for_random_time(cluster, random);
    }
    let deadline = cluster.time + MAX_POLL_DURATION;
    while cluster.time < deadline {
        let result = cluster.execute_control(node, ControlRequest::CheckRestart(NodeId(node)));
        if let Ok(ControlResponse::RestartCheck(check)) = result
            && check.blockers.is_empty()
            && check.pauses.is_empty()
        {
            restart_node(cluster, node, nodes[if index == 2 { 1 } else { 2 }]);
            cluster.run_for(Duration::from_secs(1));
            cluster.wait_for_ticks(5);
            return true;
        }
    }
    false
}

/// Returns the number of restarts that the restart check approved.
fn run_schedule(seed: u64) -> u32 {
    println!("seed {seed}");
    let mut random = Rng::with_seed(seed);
    let mut nodes = Vec::from_iter(0..random.choice([3, 3, 4, 5]).unwrap());
    let mut cluster = start_world(nodes.len() as u32, 5);
    for node in &mut cluster.nodes {
        node.sync_latency = Duration::from_millis(random.u64(..25));
    }
    let mut approved_count = 0;
    for _ in 0..ROUND_COUNT {
        cluster.run_for(Duration::from_secs(3));
        cluster.wait_for_full_replication(0, 30);
        random.shuffle(&mut nodes);
        if random.bool() {
            restart_after_readiness(&mut cluster, &mut random, &nodes);
        } else {
            approved_count += u32::from(restart_after_check(&mut cluster, &mut random, &nodes));
        }
        clear_faults(&mut cluster);
    }
    cluster.assert_balanced(0);
    approved_count
}

#[test]
fn every_group_serves_during_a_permitted_restart() {
    let range = std::env::var("ZINC_FLUX_SEEDS").unwrap_or("0..40".into());
    let (start, end) = range.split_once("..").expect("expected START..END");
    let seeds = start.parse().unwrap()..end.parse().unwrap();
    assert!(
        seeds.map(run_schedule).sum::<u32>() > 0,
        "no restart check passed"
    );
}
