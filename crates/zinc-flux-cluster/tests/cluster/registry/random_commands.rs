//! Random commands of several operations on four IDs, with random delays between the nodes.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::NodeId;
use zinc_flux_ledger::{AccountId, AccountTrace, Operation, RegionState};

use super::{build_carry, build_put, list_holders};
use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots};

const SEED_COUNT: u64 = 12;
const ACCOUNT_COUNT: u64 = 4;
/// Two neighbors, and two regions that only deliveries reach.
const REGIONS: [u32; 4] = [0, 1, 4, 8];

fn start_random_cluster(tick_hz: f64) -> TestCluster {
    let mut cluster = TestCluster::new(9, |config| {
        config.tuning.location_report_interval_ms = 500;
        config.tuning.fold_commands = true;
    });
    let mut plan = build_plan(9, 9, tick_hz);
    Arc::make_mut(&mut plan).initial_leaders = (0..9).map(NodeId).collect();
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(2));
    cluster.draw_delay = |random| Duration::from_millis(random.u64(..8) / 7);
    cluster
}

fn draw_operations(random: &mut Rng) -> Vec<Operation> {
    let mut account = AccountId(random.u64(..ACCOUNT_COUNT));
    let operations = (0..random.usize(1..=3)).map(|_| {
        if random.u8(..5) == 0 {
            account = AccountId(random.u64(..ACCOUNT_COUNT));
        }
        match random.u8(..7) {
            0 | 1 => build_put(account),
            2 | 3 => build_carry(account, random.choice(REGIONS).unwrap()),
            4 | 5 => Operation::CloseAccount { account },
            _ => Operation::RequireAccount { account },
        }
    });
    operations.collect()
}

/// Runs overlapping commands, and returns the number of applied ones.
fn run_commands(cluster: &mut TestCluster, random: &mut Rng) -> usize {
    let ids: Vec<_> = (0..1000)
        .map(|key_bits| {
            cluster.run_for(Duration::from_millis(random.u64(..3)));
            let region = random.choice(REGIONS).unwrap();
            cluster.submit_operations(region, key_bits, &draw_operations(random))
        })
        .collect();
    (ids.into_iter())
        .filter(|&id| cluster.wait_for_outcome(id) == Ok(None))
        .count()
}

/// Returns the number of regions that hold `account` or a parcel of it that has not arrived.
fn count_copies(states: &[RegionState], account: AccountId) -> usize {
    let has_copy = |state: &&RegionState| match state.trace_account(account, 0, None) {
        AccountTrace::Present(_) => true,
        AccountTrace::Departed {
            pointer,
            parcel: Some((parcel, _)),
        } => {
            states[pointer.region.0 as usize].trace_account(account, 0, Some(parcel))
                == AccountTrace::ParcelPending
        }
        _ => false,
    };
    states.iter().filter(has_copy).count()
}

#[test]
fn registry_equals_the_regions_accounts_at_quiescence() {
    for seed in 0..SEED_COUNT {
        let random = &mut Rng::with_seed(seed);
        // Commands wait for the next tick, so searches pass their commits.
        let mut cluster = start_random_cluster(50.0);
        for _ in 0..4 {
            assert!(run_commands(&mut cluster, random) > 0, "seed {seed}");
            cluster.wait_until(20, |cluster| {
                (REGIONS.iter()).all(|&region| cluster.count_departures(region) == 0)
            });
            let id = cluster.begin_cut();
            let states = cluster.wait_for_cut(id);
            for account in (0..ACCOUNT_COUNT).map(AccountId) {
                let location = cluster.locate_account(account, None);
                assert_eq!(
                    list_holders(&states, account),
                    Vec::from_iter(location.map(|(region, _)| region)),
                    "seed {seed}, account {account}"
                );
            }
        }
    }
}

#[test]
fn cut_with_independently_delayed_markers_holds_each_id_once() {
    for seed in 0..SEED_COUNT {
        let random = &mut Rng::with_seed(seed);
        // Frames carry markers too, by one region per tick.
        let mut cluster = start_random_cluster(1.0);
        let directory_node = cluster.get_status(0).directory.leader.unwrap().0 as usize;
        for _ in 0..4 {
            for node in (0..9).filter(|node| node / 3 != directory_node as u32 / 3) {
                let delay = Duration::from_millis(random.u64(..900));
                (cluster.nodes[directory_node].peer_delays).insert(node, delay);
            }
            let id = cluster.begin_cut();
            assert!(run_commands(&mut cluster, random) > 0, "seed {seed}");
            cluster.nodes[directory_node].peer_delays.clear();
            let states = cluster.wait_for_cut(id);
            for account in (0..ACCOUNT_COUNT).map(AccountId) {
                let copy_count = count_copies(&states, account);
                assert!(copy_count <= 1, "seed {seed}, account {account}");
            }
        }
    }
}
