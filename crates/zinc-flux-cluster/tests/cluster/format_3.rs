//! Worlds that release 0.3.0 left in each step of an addition, a removal and the recoveries it had.
//!
//! Invariant: a committed trace is never rewritten. docs/storage.md says how they were made.

mod disk_trace;

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::Request;
use zinc_flux_cluster::control::{ControlRequest, TopologyChange};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{AccountId, RegionId, TickRate};

use self::disk_trace::DiskTrace;
use crate::harness::{ORE, TestCluster};
use crate::player::{PLAYER, REGION_0, REGION_1};
use crate::salvage::schedules::restore_world_or_salvage;
use crate::topology::{DUNGEON, REGION_TOTAL, build_addition, build_region};

const ADDED_ACCOUNT: AccountId = AccountId(77);

/// The contents of a world at the end of a trace.
struct ExpectedWorld {
    region_count: u32,
    /// The sources of additions and commands.
    source_total: u128,
    /// The sources and the sinks that reconciliations have logged.
    reconciled_totals: [u128; 2],
    /// Each account with its region and balance.
    accounts: &'static [(AccountId, RegionId, u64)],
}

/// Yields a cluster that has started on the disks of each step of the trace `name`.
fn open_steps(name: &str, trace: &DiskTrace) -> impl Iterator<Item = TestCluster> {
    (trace.iter_disks().enumerate()).map(move |(step_index, (time_ms, disks))| {
        println!("trace {name}, step_index {step_index}");
        let mut cluster = TestCluster::from_disks(Duration::from_millis(time_ms + 1000), disks);
        cluster.run_for(Duration::from_secs(2));
        cluster
    })
}

#[track_caller]
fn check_world(cluster: &mut TestCluster, expected: &ExpectedWorld) {
    cluster.wait_for_full_replication(0, 40);
    cluster.wait_until(10, |cluster| {
        cluster.commit_times.len() >= expected.region_count as usize
    });
    let result = cluster.run_audit(0, false).result;
    let ore = &result.quantities[0];
    assert_eq!(
        (
            result.verdict,
            result.region_count,
            ore.source_total,
            ore.sink_total
        ),
        (
            AuditVerdict::Balanced,
            expected.region_count,
            expected.source_total + expected.reconciled_totals[0],
            expected.reconciled_totals[1]
        ),
        "{result:?}"
    );
    for &(account, region, balance) in expected.accounts {
        let location = cluster.locate_account(account, None);
        assert_eq!(location, Some((region.0, balance)), "account {account}");
    }
}

/// Retries `change` with its original `key` in each step of the trace `name`.
fn check_change(name: &str, key: u128, change: TopologyChange, expected: &ExpectedWorld) {
    let change = Arc::new(change);
    for mut cluster in open_steps(name, &DiskTrace::read_fixture(name)) {
        let change = change.clone();
        let request = Request::Control(ControlRequest::ChangeTopology { key, change });
        let id = cluster.submit_request(0, request);
        let version = cluster.wait_for_progress(id).version;
        assert_eq!(u128::from(version), key, "the change was accepted twice");
        cluster.wait_for_version(version);
        check_world(&mut cluster, expected);
    }
}

#[test]
fn an_addition_completes_from_each_step() {
    let mut region = build_region(DUNGEON);
    region.tick_rate = TickRate::from_hz(10.0).unwrap();
    let account = region.contents.accounts.entry(ADDED_ACCOUNT).or_default();
    account.balances.insert(ORE, 9);
    let expected = ExpectedWorld {
        region_count: 3,
        source_total: REGION_TOTAL + 9,
        reconciled_totals: [0, 0],
        accounts: &[(PLAYER, REGION_0, 5), (ADDED_ACCOUNT, DUNGEON, 9)],
    };
    check_change(
        "addition",
        1,
        build_addition(vec![region], &[[REGION_0, DUNGEON]]),
        &expected,
    );
}

#[test]
fn a_removal_completes_from_each_step() {
    let (region, heir) = (DUNGEON, REGION_1);
    let expected = ExpectedWorld {
        region_count: 2,
        source_total: REGION_TOTAL + 9,
        reconciled_totals: [0, 0],
        accounts: &[(PLAYER, REGION_1, 5), (ADDED_ACCOUNT, REGION_1, 9)],
    };
    check_change(
        "removal",
        2,
        crate::topology::build_removal(region, heir),
        &expected,
    );
}

/// Checks that the last step of the trace `name` continues as a whole world, and that each other one
/// does so or is salvaged at the request of `status`.
fn check_recovery(name: &str, expected: &ExpectedWorld) {
    let trace = DiskTrace::read_fixture(name);
    let mut has_salvaged = false;
    let mut clusters = open_steps(name, &trace).peekable();
    while let Some(cluster) = clusters.next() {
        let (mut cluster, salvage) = restore_world_or_salvage(cluster).unwrap();
        if clusters.peek().is_none() {
            assert!(salvage.is_none());
        }
        has_salvaged |= salvage.is_some();
        match salvage {
            None => check_world(&mut cluster, expected),
            Some(_) => check_successor(&mut cluster, expected),
        }
    }
    assert!(has_salvaged, "trace {name} has no step inside its recovery");
}

/// A salvage logs other adjustments than a reconciliation did, so only the other sources are compared.
fn check_successor(cluster: &mut TestCluster, expected: &ExpectedWorld) {
    let result = cluster.run_audit(0, false).result;
    let totals = result.reason_totals.iter();
    let added_total: u128 = totals
        .filter(|total| ["dungeon", "reward"].contains(&&total.reason[..]))
        .map(|total| total.source_total)
        .sum();
    assert_eq!(added_total, expected.source_total, "{result:?}");
    // A region whose contents have not reached its heir stays in the successor.
    let has_extra_region = result.region_count > expected.region_count;
    for &(account, region, balance) in expected.accounts {
        let region = if has_extra_region { DUNGEON } else { region };
        assert_eq!(
            cluster.locate_account(account, None),
            Some((region.0, balance))
        );
    }
}

#[test]
fn a_restart_from_one_voter_continues_or_is_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 1,
        source_total: 0,
        reconciled_totals: [0, 0],
        accounts: &[(PLAYER, REGION_0, 11)],
    };
    check_recovery("restart-from-one-voter", &expected);
}

#[test]
fn a_restart_from_a_demoted_replica_continues_or_is_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 1,
        source_total: 0,
        reconciled_totals: [0, 0],
        accounts: &[(PLAYER, REGION_0, 1)],
    };
    check_recovery("restart-from-demoted-replica", &expected);
}

/// Region 1 has lost the player's departure to region 0, so both hold the account. The reconciliation
/// has logged its 5 units and 200 of physics.
#[test]
fn a_lossy_recovery_of_a_region_continues_or_is_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 2,
        source_total: 0,
        reconciled_totals: [205, 0],
        accounts: &[],
    };
    check_recovery("region-recovery", &expected);
}

/// The directory has lost a quantity, the removal of region 1000 and the addition of region 1001.
#[test]
fn a_lossy_recovery_of_the_directory_continues_or_is_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 3,
        source_total: 2 * REGION_TOTAL + 9,
        reconciled_totals: [0, 0],
        accounts: &[(PLAYER, REGION_1, 5), (ADDED_ACCOUNT, REGION_1, 9)],
    };
    check_recovery("directory-recovery", &expected);
}

/// The directory has returned to the staging of a region that has served since.
#[test]
fn a_rewound_addition_continues_or_is_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 3,
        source_total: REGION_TOTAL + 5,
        reconciled_totals: [0, 0],
        accounts: &[],
    };
    check_recovery("rewound-addition", &expected);
}

/// The directory has lost the addition of a region, and that region its quorum.
#[test]
fn lossy_recoveries_of_the_directory_and_an_added_region_continue_or_are_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 3,
        source_total: REGION_TOTAL,
        reconciled_totals: [0, 0],
        accounts: &[],
    };
    check_recovery("directory-and-region-recovery", &expected);
}

/// A region has lost its seal before its heir received it.
#[test]
fn a_lossy_recovery_of_a_sealed_region_continues_or_is_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 2,
        source_total: REGION_TOTAL,
        reconciled_totals: [0, 0],
        accounts: &[(PLAYER, REGION_0, 5)],
    };
    check_recovery("sealed-region-recovery", &expected);
}

/// Region 1 has lost a transfer of 3 units, an offer of 2, and the inheritance of an added region.
#[test]
fn a_reconciliation_of_deliveries_continues_or_is_salvaged_in_each_step() {
    let expected = ExpectedWorld {
        region_count: 2,
        source_total: 0,
        reconciled_totals: [0, 5],
        accounts: &[(PLAYER, REGION_0, 5), (AccountId(2), REGION_1, 1)],
    };
    check_recovery("delivery-reconciliation", &expected);
}
