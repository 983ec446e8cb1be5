//! Damaged blobs that no other node holds, because each replica has packed its idle accounts differently.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::control::salvage::SalvageError;
use zinc_flux_cluster::{
    NodeId, Read, ReadResult, RegionRequest, RegionResponse, Request, Response,
};
use zinc_flux_ledger::salvage::AdjustmentCause;
use zinc_flux_ledger::{
    Account, AccountId, AccountLookup, CommandError, Operation, RegionContents, RegionState,
    StateEntry,
};
use zinc_flux_storage::FileSystem;

use crate::harness::{ORE, TestCluster};
use crate::operator::{CELL_COUNT, INITIAL_CELL_VALUE, build_plan};
use crate::player::{REGION_0, REGION_1, expect_variant};

const ACCOUNT_COUNT: u64 = 1000;
/// The accounts that can share a damaged sector.
const MAX_SECTOR_ACCOUNT_COUNT: usize = 6;

fn build_marker(account: u64) -> String {
    format!("<{account}>")
}

fn build_account(account: u64) -> Account {
    let value = build_marker(account).repeat(200).into();
    Account {
        balances: [(ORE, account + 1)].into(),
        state: [("profile".to_owned(), StateEntry { version: 1, value })].into(),
        ..Account::default()
    }
}

fn build_put(account: u64) -> Operation {
    Operation::Put {
        account: Some(AccountId(account)),
        key: "note".to_owned(),
        value: "written".into(),
        expected_version: None,
    }
}

/// Starts two regions. Every replica of region 0 has the states of the accounts from 100 on only on disk.
fn start_cluster(node_count: u32) -> TestCluster {
    let mut cluster = TestCluster::new(node_count, |config| {
        config.tuning.account_cache_bytes = 0;
        config.min_packed_account_bytes = 100_000 + 30_000 * config.node_id.0 as usize;
    });
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    let mut plan = build_plan(node_count, 2, 20.0);
    Arc::make_mut(&mut plan).initial_leaders = vec![NodeId(0); 2];
    let snapshots = Vec::from_iter(plan.definition.iter_region_definitions().map(|definition| {
        let ids = (0..ACCOUNT_COUNT).filter(|_| definition.id == REGION_0);
        let contents = RegionContents {
            columns: vec![vec![INITIAL_CELL_VALUE; CELL_COUNT as usize]],
            accounts: ids.map(|id| (AccountId(id), build_account(id))).collect(),
            ..RegionContents::default()
        };
        (RegionState::new(&definition, contents)
            .unwrap()
            .encode_snapshot())
        .into()
    }));
    cluster.create_world(&plan, &snapshots);
    for account in 0..3 {
        cluster.execute_operation(REGION_0, build_put(account));
        cluster.run_for(Duration::from_secs(7));
    }
    for node in 0..node_count {
        let state = cluster.get_core(node).get_region_state(REGION_0).unwrap();
        let mut accounts = state.get_accounts().scan(AccountId(100)..);
        assert!(accounts.all(|(_, account)| !account.state.is_loaded()));
    }
    cluster
}

/// Flips a bit in each copy of the state of `account` in the pack files of `node`.
fn damage_account(cluster: &TestCluster, node: u32, account: u64) {
    damage_packs(cluster, node, &build_marker(account));
}

/// Flips a bit in the first occurrence of `marker` in each pack file of `node`.
pub fn damage_packs(cluster: &TestCluster, node: u32, marker: &str) {
    let disk = &cluster.nodes[node as usize].disk;
    let mut copy_count = 0;
    for name in disk.list_files().unwrap() {
        let file = disk.open_reader(&name).unwrap();
        let mut contents = vec![0; file.get_size().unwrap() as usize];
        file.read_at(0, &mut contents).unwrap();
        let offset = (contents.windows(marker.len())).position(|bytes| bytes == marker.as_bytes());
        if let Some(offset) = offset.filter(|_| name.ends_with(".pack")) {
            disk.flip_file_bit(&name, offset);
            copy_count += 1;
        }
    }
    assert!(copy_count > 0, "no pack of node {node} contains {marker:?}");
}

fn read_account(cluster: &mut TestCluster, account: u64) -> Result<Account, String> {
    let request = Request::Region(
        REGION_0,
        RegionRequest::ReadBatch(vec![Read::Account(AccountId(account))]),
    );
    let response = (cluster.execute_request(0, request)).map_err(|error| error.to_string())?;
    let mut results = expect_variant!(
        expect_variant!(response, Response::Region),
        RegionResponse::Reads
    );
    Ok(expect_variant!(results.remove(0), ReadResult::Account))
}

fn count_damaged_nodes(cluster: &mut TestCluster) -> usize {
    let status = cluster.get_status(0);
    (status
        .nodes
        .iter()
        .filter(|node| node.damaged_regions == [REGION_0]))
    .count()
}

#[test]
fn replicas_that_each_have_another_damaged_blob_are_reported_and_repaired() {
    let mut cluster = start_cluster(3);
    let damaged_accounts = [200, 500, 800];
    // The followers apply this write without a read.
    let leader = cluster.wait_for_leader(REGION_0);
    let written_account = damaged_accounts[(leader as usize + 1) % 3];
    cluster.execute_operation(REGION_0, build_put(written_account));
    (0..)
        .zip(damaged_accounts)
        .for_each(|(node, account)| damage_account(&cluster, node, account));
    let request = RegionRequest::ReadAccount(AccountId(damaged_accounts[leader as usize]));
    cluster.submit_request(0, Request::Region(REGION_0, request));
    cluster.wait_until(20, |cluster| count_damaged_nodes(cluster) == 3);
    cluster.wait_until(60, |cluster| count_damaged_nodes(cluster) == 0);

    for node in 0..3 {
        let state = cluster.get_core(node).get_region_state(REGION_0).unwrap();
        for (AccountId(id), account) in state.get_accounts().scan(AccountId(100)..) {
            let mut entries = account.state.load().unwrap().clone();
            assert_eq!(entries.remove("note").is_some(), id == written_account);
            assert_eq!(build_account(id).state, entries);
        }
    }
    cluster.assert_balanced(0);
}

#[test]
fn one_node_reports_a_damaged_blob_and_fails_only_the_requests_that_need_it() {
    let mut cluster = start_cluster(1);
    damage_account(&cluster, 0, 500);
    let error = read_account(&mut cluster, 500).unwrap_err();
    assert!(error.contains("region 0 is damaged"), "{error}");
    let request = Request::Region(REGION_0, RegionRequest::ReadAccount(AccountId(500)));
    assert_eq!(
        cluster.execute_request(0, request).unwrap_err().to_string(),
        error
    );
    let commands = [500, 700].map(|id| cluster.build_command(id.into(), build_put(id)));
    let request = RegionRequest::ExecuteCommands(commands.into());
    let response = cluster.execute_region_request(REGION_0, request).unwrap();
    let results = expect_variant!(response, RegionResponse::Commands);
    assert!(
        matches!(&results[0], Err(CommandError::Unavailable { cause }) if cause.contains("unreadable")),
        "{results:?}"
    );
    cluster.execute_operation(REGION_0, build_put(700));
    assert_eq!(read_account(&mut cluster, 520), Ok(build_account(520)));
    cluster.wait_until(5, |cluster| count_damaged_nodes(cluster) == 1);
}

#[test]
fn salvage_of_a_damaged_replica_loses_only_the_entries_that_it_names() {
    for node_count in [1, 3] {
        let mut cluster = start_cluster(node_count);
        let survivor = (cluster.wait_for_leader(REGION_0) + 1) % node_count;
        // A follower holds this write, and the parcel of the carry, beside the damaged entries.
        if node_count > 1 {
            cluster.execute_operation(REGION_0, build_put(500));
            let (account, to_region) = (AccountId(800), REGION_1);
            let carry = cluster.build_command(1, Operation::Carry { account, to_region });
            cluster.submit_request(
                0,
                Request::Region(REGION_0, RegionRequest::ExecuteCommands(vec![carry])),
            );
            cluster.wait_until(5, |cluster| {
                let state = cluster
                    .get_core(survivor)
                    .get_region_state(REGION_0)
                    .unwrap();
                matches!(state.find_account(account), AccountLookup::InTransit { .. })
            });
            damage_account(&cluster, survivor, 800);
        }
        damage_account(&cluster, survivor, 500);
        (0..node_count)
            .filter(|&node| node != survivor)
            .for_each(|node| cluster.kill_node(node));
        let error = cluster.salvage_world(false).unwrap_err();
        assert!(matches!(error, SalvageError::DataLoss(_)), "{error}");

        let world = cluster.salvage_world(true).unwrap();
        let lost_accounts =
            Vec::from_iter(world.report.adjustments.iter().filter_map(|adjustment| {
                match adjustment.cause {
                    AdjustmentCause::LostAccountState { account } => Some(account.0),
                    // The survivor may lack the last ticks.
                    AdjustmentCause::Link { .. } => None,
                    cause => panic!("unexpected adjustment: {cause}"),
                }
            }));
        assert!(
            lost_accounts.contains(&500) && lost_accounts.len() <= 2 * MAX_SECTOR_ACCOUNT_COUNT,
            "{lost_accounts:?}"
        );
        assert_eq!(lost_accounts.contains(&800), node_count > 1);
        let mut successor = TestCluster::restore_salvage(&world);
        for id in (100..ACCOUNT_COUNT).filter(|&id| id != 800) {
            let (mut account, mut expected) =
                (read_account(&mut successor, id).unwrap(), build_account(id));
            assert_eq!(
                account.state.remove("note").is_some(),
                id == 500 && node_count > 1
            );
            if lost_accounts.contains(&id) {
                expected.state = Default::default();
            }
            assert_eq!(account, expected);
        }
    }
}
