//! Seeded schedules of crashes, joins, lossless recoveries and disks from before those recoveries.
//!
//! `ZINC_FLUX_SEEDS=0..1000` selects other seeds.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::{RegionRequest, RegionResponse, Request, RequestError, Response};
use zinc_flux_storage::SimulatedFileSystem;

use super::operator::{
    RecoveryTerms, assert_one_history, read_balance, recover_all, start_funded_world,
};
use crate::harness::TestCluster;
use crate::player::{REGION_0, mine_ore};

const ROUND_COUNT: u32 = 8;
const MAX_NODE_COUNT: usize = 5;

/// Recovers every group through a node, without an accepted loss.
type RecoverGroups<'a> = dyn FnMut(&mut TestCluster, u32) -> Result<(), RequestError> + 'a;

/// The player's deposits. Each amount is a distinct bit, so a balance names the applied ones.
struct Deposits {
    acknowledged_bits: u64,
}

impl Deposits {
    fn send_deposit(&mut self, cluster: &mut TestCluster, node: u32, amount: u64) {
        let commands = vec![cluster.build_command(0, mine_ore(amount))];
        let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
        if let Ok(Response::Region(RegionResponse::Commands(results))) =
            cluster.execute_request(node, request)
            && results[0].is_ok()
        {
            self.acknowledged_bits |= amount;
            self.check_balance(cluster, node);
        }
    }

    /// Asserts that a read, if it succeeds, reflects all that was acknowledged or read before it.
    fn check_balance(&mut self, cluster: &mut TestCluster, node: u32) -> Option<u64> {
        let balance = read_balance(cluster, node)?;
        assert_eq!(balance & self.acknowledged_bits, self.acknowledged_bits);
        self.acknowledged_bits = balance;
        Some(balance)
    }
}

/// Runs for up to 16 s, and often for only a few steps of a membership change.
fn run_for_random_time(cluster: &mut TestCluster, random: &mut Rng) {
    let duration_ms = random.u64(8000..16_000) >> random.u8(..13);
    cluster.run_for(Duration::from_millis(duration_ms));
}

/// Starts every node, and asserts that recoveries without a loss restore one history.
fn heal_cluster(
    cluster: &mut TestCluster,
    deposits: &mut Deposits,
    recover_groups: &mut RecoverGroups,
) {
    let (nodes, running_nodes) = (
        0..cluster.nodes.len() as u32,
        cluster.list_reachable_nodes(),
    );
    for node in nodes.clone().filter(|node| !running_nodes.contains(node)) {
        cluster.start_node(node);
    }
    for node in nodes {
        cluster.run_for(Duration::from_secs(2));
        // A group that has a quorum refuses.
        drop(recover_groups(cluster, node));
    }
    cluster.wait_for_ticks(30);
    let balance = cluster.wait_for(|cluster| deposits.check_balance(cluster, 0));
    assert_one_history(cluster, balance);
}

/// Returns how often the region was recovered during the faults.
fn run_schedule(seed: u64, recover_groups: &mut RecoverGroups) -> u32 {
    let mut random = Rng::with_seed(seed);
    let mut cluster = start_funded_world(random.u32(3..=4));
    let mut deposits = Deposits {
        acknowledged_bits: 1,
    };
    let (mut recovery_count, mut old_disks) = (0, Vec::new());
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
        let result = recover_groups(&mut cluster, node);
        println!("round {round}, nodes {started_nodes:?}: {result:?}");
        recovery_count += u32::from(result.is_ok());
        run_for_random_time(&mut cluster, &mut random);
        old_disks.push((node, cluster.nodes[node as usize].disk.capture_image()));
        if random.u8(..4) > 0 {
            deposits.send_deposit(&mut cluster, node, 1 << round);
        }
    }
    cluster.loss_fraction = 0.0;
    heal_cluster(&mut cluster, &mut deposits, recover_groups);

    let (node, old_disk) = random.choice(old_disks).unwrap();
    deposits.send_deposit(&mut cluster, node, 2 << ROUND_COUNT);
    cluster.kill_process(node);
    run_for_random_time(&mut cluster, &mut random);
    cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(old_disk);
    cluster.start_node(node);
    cluster.add_node();
    cluster.run_for(Duration::from_secs(15));
    assert_one_history(&mut cluster, deposits.acknowledged_bits);
    recovery_count
}

/// Runs `run_schedule` for each seed, and asserts that the schedules contain a recovery.
fn run_seeds(run_schedule: fn(u64) -> u32) {
    let range = std::env::var("ZINC_FLUX_SEEDS").unwrap_or("0..24".into());
    let (start, end) = range.split_once("..").expect("expected START..END");
    let run_seed = |seed| {
        println!("seed {seed}");
        run_schedule(seed)
    };
    let recovery_count: u32 = (start.parse().unwrap()..end.parse().unwrap())
        .map(run_seed)
        .sum();
    assert!(recovery_count > 0, "recovery_count is 0");
}

#[test]
fn recoveries_during_faults_lose_no_acknowledged_command() {
    run_seeds(|seed| run_schedule(seed, &mut |cluster, node| recover_all(cluster, node, false)));
}

/// A known term must not block the recovery of a cluster whose nodes all run.
#[test]
fn recoveries_with_known_terms_restore_one_history() {
    run_seeds(|seed| {
        let mut terms = RecoveryTerms::default();
        run_schedule(seed, &mut |cluster, node| {
            terms.recover_all(cluster, node, false)
        })
    });
}
