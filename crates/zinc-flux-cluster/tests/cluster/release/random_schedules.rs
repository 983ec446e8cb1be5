//! Seeded schedules of crashes, joins and releases, followed by an old or an emptied disk.
//!
//! `ZINC_FLUX_SEEDS=0..1000` selects other seeds.

use std::time::Duration;

use fastrand::Rng;

use super::operator::{
    Deposits, Ending, finish_schedule, release_all, roll_back_node, start_funded_world,
};
use crate::harness::TestCluster;

const ROUND_COUNT: u32 = 8;
const MAX_NODE_COUNT: usize = 5;

/// Runs for up to 16 s, and often for only a few steps of a membership change.
fn run_for_random_time(cluster: &mut TestCluster, random: &mut Rng) {
    let duration_ms = random.u64(8000..16_000) >> random.u8(..13);
    cluster.run_for(Duration::from_millis(duration_ms));
}

/// Returns how often the region was released during the faults.
fn run_schedule(seed: u64) -> u32 {
    println!("seed {seed}");
    let mut random = Rng::with_seed(seed);
    let (mut cluster, mut deposits) = (start_funded_world(random.u32(3..=4)), Deposits::new());
    let (mut release_count, mut old_disks) = (0, Vec::new());
    if seed % 2 == 1 {
        cluster.loss_fraction = 0.1;
        cluster.draw_delay = |random| Duration::from_millis(random.u64(..20));
    }
    for round in 1..=ROUND_COUNT {
        if cluster.nodes.len() < MAX_NODE_COUNT && random.u8(..6) == 0 {
            cluster.add_node();
        }
        let mut nodes = Vec::from_iter(0..cluster.nodes.len() as u32);
        random.shuffle(&mut nodes);
        let (started_nodes, stopped_nodes) = nodes.split_at(random.usize(1..nodes.len()));
        for &node in stopped_nodes {
            cluster.kill_process(node);
            run_for_random_time(&mut cluster, &mut random);
        }
        let running_nodes = cluster.list_reachable_nodes();
        for &node in (started_nodes.iter()).filter(|node| !running_nodes.contains(node)) {
            cluster.start_node(node);
        }
        run_for_random_time(&mut cluster, &mut random);
        let node = started_nodes[0];
        let result = release_all(&mut cluster, node);
        println!("round {round}, nodes {started_nodes:?}: {result:?}");
        release_count += u32::from(result.is_ok());
        run_for_random_time(&mut cluster, &mut random);
        old_disks.push((node, cluster.nodes[node as usize].disk.capture_image()));
        if random.u8(..4) > 0 {
            deposits.send_deposit(&mut cluster, node);
        }
    }
    cluster.loss_fraction = 0.0;
    assert_eq!(finish_schedule(&mut cluster, &mut deposits), Ending::Whole);

    let (node, old_disk) = random.choice(old_disks).unwrap();
    deposits.send_deposit(&mut cluster, node);
    roll_back_node(
        &mut cluster,
        node,
        if random.bool() {
            old_disk
        } else {
            Default::default()
        },
    );
    for other_node in 0..cluster.nodes.len() as u32 {
        run_for_random_time(&mut cluster, &mut random);
        if random.bool() {
            cluster.kill_process(other_node);
        }
    }
    cluster.add_node();
    assert_eq!(finish_schedule(&mut cluster, &mut deposits), Ending::Whole);
    release_count
}

#[test]
fn releases_during_faults_lose_no_acknowledged_command() {
    let range = std::env::var("ZINC_FLUX_SEEDS").unwrap_or("0..32".into());
    let (start, end) = range.split_once("..").expect("expected START..END");
    let seeds = start.parse().unwrap()..end.parse().unwrap();
    assert!(
        seeds.map(run_schedule).sum::<u32>() > 0,
        "no release has succeeded"
    );
}
