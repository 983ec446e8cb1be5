//! Accounts whose state is on disk, full regions, and the removal of a region with many accounts.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{
    CoreConfig, NodeId, Read, ReadResult, RegionRequest, RegionResponse, Request, RequestError,
    Response,
};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{
    Account, AccountId, AccountLookup, AssetSelection, CommandOutcome, Location, OfferId,
    OfferTerms, Operation, OperationOutput, Refusal, RegionContents, RegionId, RegionState,
    StateEntry,
};
use zinc_flux_storage::FileSystem;

use crate::harness::{ORE, TestCluster};
use crate::operator::{CELL_COUNT, INITIAL_CELL_VALUE, build_plan};
use crate::player::{REGION_0, REGION_1, expect_variant};

const ACCOUNT_COUNT: u64 = 3000;
/// It is not a neighbor of region 0.
const DISTANT_REGION: RegionId = RegionId(2);

fn build_entry(account: u64, key: &str) -> StateEntry {
    let value = format!("{key} of {account:0400}").into();
    StateEntry { version: 1, value }
}

fn build_account(account: u64) -> Account {
    let entries = ["map", "profile"].map(|key| (key.to_owned(), build_entry(account, key)));
    Account {
        balances: [(ORE, account + 1)].into(),
        state: entries.into(),
        ..Account::default()
    }
}

/// Starts four regions that node 0 leads. Region 0 has the accounts.
fn start_cluster(configure_node: fn(&mut CoreConfig)) -> TestCluster {
    let mut cluster = TestCluster::new(3, configure_node);
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    let mut plan = build_plan(3, 4, 20.0);
    Arc::make_mut(&mut plan).initial_leaders = vec![NodeId(0); 4];
    let snapshots = Vec::from_iter(plan.definition.iter_region_definitions().map(|definition| {
        let ids = (0..ACCOUNT_COUNT).filter(|_| definition.id == REGION_0);
        let contents = RegionContents {
            columns: vec![vec![INITIAL_CELL_VALUE; CELL_COUNT as usize]],
            accounts: ids.map(|id| (AccountId(id), build_account(id))).collect(),
            ..RegionContents::default()
        };
        let state = RegionState::new(&definition, contents).unwrap();
        state.encode_with_blobs().unwrap().pack().unwrap()
    }));
    cluster.create_world(&plan, &snapshots);
    for region in (0..4).map(RegionId) {
        let nodes = vec![NodeId(0)];
        (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    }
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.find_leader(REGION_0), Some(0));
    cluster
}

fn build_put(account: u64, value: &'static str) -> Operation {
    Operation::Put {
        account: Some(AccountId(account)),
        key: "profile".to_owned(),
        value: value.into(),
        expected_version: Some(1),
    }
}

fn build_payment(account: u64) -> Operation {
    Operation::Move {
        from: Location::Cell(9),
        to: Location::Account(AccountId(account)),
        quantity: ORE,
        amount: 1,
    }
}

fn build_carry(account: u64, to_region: RegionId) -> Operation {
    let account = AccountId(account);
    Operation::Carry { account, to_region }
}

fn read_account(cluster: &mut TestCluster, region: RegionId, account: u64) -> Account {
    let request = RegionRequest::ReadAccount(AccountId(account));
    let response = cluster.execute_region_request(region, request).unwrap();
    let lookup = expect_variant!(response, RegionResponse::Account);
    expect_variant!(lookup, AccountLookup::Present)
}

fn find_refusal(
    cluster: &mut TestCluster,
    region: RegionId,
    operation: Operation,
) -> Option<Refusal> {
    match cluster.execute_operation(region, operation).outcome {
        CommandOutcome::Applied { .. } => None,
        CommandOutcome::Refused { refusal, .. } => Some(refusal),
    }
}

fn is_state_loaded(cluster: &mut TestCluster, node: u32, account: u64) -> bool {
    let state = cluster.get_core(node).get_region_state(REGION_0).unwrap();
    (state.get_accounts().peek(AccountId(account)).unwrap().state).is_loaded()
}

#[test]
fn only_requests_for_entries_wait_for_the_disk_and_no_follower_reads_it() {
    let mut cluster = start_cluster(|config| config.min_snapshot_job_bytes = 0);
    cluster.nodes[0].runs_jobs = false;
    let put = cluster.build_command(1, build_put(5, "new"));
    let reads = vec![Read::State(Some(AccountId(6)), "map".to_owned())];
    let [put_id, read_id, audit_id] = [
        Request::Region(REGION_0, RegionRequest::ExecuteCommands(vec![put])),
        Request::Region(REGION_0, RegionRequest::ReadBatch(reads)),
        Request::Control(ControlRequest::Audit {
            retains_state: false,
        }),
    ]
    .map(|request| cluster.submit_request(1, request));
    assert_eq!(find_refusal(&mut cluster, REGION_0, build_payment(5)), None);
    cluster.run_for(Duration::from_millis(200));
    for id in [put_id, read_id, audit_id] {
        assert!(!cluster.responses.contains_key(&id), "{id:?}");
    }

    cluster.nodes[0].runs_jobs = true;
    cluster.wait_for_response(put_id).unwrap();
    cluster.wait_for_response(audit_id).unwrap();
    let response = cluster.wait_for_response(read_id).unwrap();
    let response = expect_variant!(response, zinc_flux_cluster::Response::Region);
    assert_eq!(
        expect_variant!(response, RegionResponse::Reads),
        [ReadResult::State(Some(build_entry(6, "map")))]
    );
    cluster.assert_balanced(1);
    assert!(!is_state_loaded(&mut cluster, 1, 5) && !is_state_loaded(&mut cluster, 2, 5));

    cluster.kill_node(0);
    let account = read_account(&mut cluster, REGION_0, 5);
    assert_eq!(account.get_balance(ORE), 7);
    assert_eq!(account.state["map"], build_entry(5, "map"));
    assert_eq!(account.state["profile"].value, "new");
}

#[test]
fn idle_accounts_leave_the_memory_and_an_active_one_stays() {
    let mut cluster = start_cluster(|config| config.tuning.account_cache_bytes = 400_000);
    let get = Operation::Get {
        account: Some(AccountId(0)),
        key: "map".to_owned(),
        expected_version: None,
    };
    for account in 1..1000 {
        let commands = [get.clone(), build_put(account, "written")];
        let commands = (1..)
            .zip(commands)
            .map(|(bits, operation)| cluster.build_command(bits, operation));
        let request = RegionRequest::ExecuteCommands(commands.collect());
        let response = cluster.execute_region_request(REGION_0, request).unwrap();
        let outcome = &expect_variant!(response, RegionResponse::Commands)[0]
            .clone()
            .unwrap()
            .outcome;
        assert!(matches!(outcome, CommandOutcome::Applied { outputs }
            if matches!(&outputs[..], [OperationOutput::Read { entry: Some(entry), .. }] if *entry == build_entry(0, "map"))));
    }
    cluster.run_for(Duration::from_secs(8));
    let metrics = cluster.get_core(0).get_metrics();
    assert_eq!(metrics.loaded_account_count, 1000);
    assert!(metrics.evicted_account_count > 1000, "{metrics:?}");
    assert!(metrics.decoded_account_bytes < 400_000, "{metrics:?}");

    (0..3).for_each(|node| cluster.kill_node(node));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.wait_for_ticks(10);
    for account in [1, 500, 999] {
        let contents = read_account(&mut cluster, REGION_0, account);
        assert_eq!(contents.state["profile"].value, "written");
        assert_eq!(contents.state["map"], build_entry(account, "map"));
    }
    assert_eq!(
        read_account(&mut cluster, REGION_0, 1000),
        build_account(1000)
    );
    cluster.assert_balanced(0);
}

#[test]
fn carry_into_a_full_region_is_refused_before_it_leaves_or_arrives() {
    let mut cluster = start_cluster(|config| config.max_carry_state_bytes = 1 << 20);
    for (account, region) in [(1, REGION_1), (2, DISTANT_REGION), (3, DISTANT_REGION)] {
        assert_eq!(
            find_refusal(&mut cluster, REGION_0, build_carry(account, region)),
            None
        );
    }
    cluster.run_for(Duration::from_millis(500));
    // Only a neighbor knows beforehand that the region is full.
    let refusal = find_refusal(&mut cluster, REGION_1, build_carry(1, REGION_0)).unwrap();
    assert!(refusal.to_string().contains("in region 0"), "{refusal}");
    assert_eq!(
        find_refusal(&mut cluster, DISTANT_REGION, build_carry(2, REGION_0)),
        None
    );
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(read_account(&mut cluster, REGION_0, 2), build_account(2));
    let refusal = find_refusal(&mut cluster, DISTANT_REGION, build_carry(3, REGION_0));
    assert!(matches!(refusal, Some(Refusal::LimitExceeded { .. })));
    assert_eq!(
        read_account(&mut cluster, DISTANT_REGION, 3),
        build_account(3)
    );

    for first_account in (4..ACCOUNT_COUNT).step_by(64) {
        let accounts = (first_account..ACCOUNT_COUNT).take(64);
        let mut command = cluster.build_command(1, build_payment(0));
        command.operations =
            (accounts.map(|id| build_carry(id, RegionId(1 + id as u32 % 3)))).collect();
        cluster.execute_command(REGION_0, &command);
    }
    cluster.run_for(Duration::from_secs(6));
    assert_eq!(
        find_refusal(&mut cluster, REGION_1, build_carry(1, REGION_0)),
        None
    );
}

#[test]
fn removal_sends_accounts_on_disk_to_the_heir_across_a_failover() {
    let mut cluster = start_cluster(|_| {});
    cluster.begin_change(crate::topology::build_removal(REGION_0, DISTANT_REGION));
    let account_count = cluster.wait_for(|cluster| {
        let state = cluster.get_core(0).get_region_state(DISTANT_REGION)?;
        Some(state.get_accounts().len()).filter(|&count| count > 0)
    });
    assert!(
        account_count < ACCOUNT_COUNT as usize / 2,
        "{account_count}"
    );
    cluster.kill_node(0);
    cluster.wait_for_version(1);
    let accounts = cluster
        .get_leader_state(DISTANT_REGION)
        .get_accounts()
        .clone();
    let expected_accounts = (0..ACCOUNT_COUNT).map(|id| (AccountId(id), build_account(id)));
    assert_eq!(accounts, expected_accounts.collect());
    let verdict = cluster.run_audit(1, false).result.verdict;
    assert_eq!(verdict, AuditVerdict::Balanced);
}

/// Flips a bit in every sector of the pack files of `node`.
fn damage_packs(cluster: &TestCluster, node: usize) {
    let disk = &cluster.nodes[node].disk;
    for name in disk.list_files().unwrap() {
        if name.ends_with(".pack") {
            let size_bytes = disk.open_reader(&name).unwrap().get_size().unwrap() as usize;
            for offset in (100..size_bytes).step_by(4096) {
                disk.flip_file_bit(&name, offset);
            }
        }
    }
}

/// Followers apply a carry without a read, so the next leader is the first to read the account.
fn check_carry_across_failover_to_damaged_node(to_region: RegionId) {
    let mut detection_count = 0;
    for damaged_node in [1, 2] {
        let mut cluster = start_cluster(|_| {});
        damage_packs(&cluster, damaged_node);
        let carry = build_carry(5, to_region);
        assert_eq!(find_refusal(&mut cluster, REGION_0, carry), None);
        cluster.kill_node(0);
        cluster.run_for(Duration::from_secs(10));
        let replication = cluster.get_core(damaged_node as u32).get_replication();
        detection_count += replication.get_blob_store().get_damaged_blob_count();
        assert_eq!(read_account(&mut cluster, to_region, 5), build_account(5));
        assert_eq!(read_account(&mut cluster, REGION_0, 6), build_account(6));
    }
    assert!(detection_count > 0, "no damaged node has read its packs");
}

#[test]
fn new_leader_hands_over_if_the_state_of_a_parcel_is_damaged() {
    check_carry_across_failover_to_damaged_node(REGION_1);
}

#[test]
fn new_leader_hands_over_if_the_state_of_a_delivery_is_damaged() {
    check_carry_across_failover_to_damaged_node(DISTANT_REGION);
}

/// Fails over to a node that runs no jobs. Returns it, and the bytes that it had read from its blobs.
fn fail_over_without_jobs(cluster: &mut TestCluster) -> (u32, u64) {
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = false);
    let read_bytes = [1, 2].map(|node| count_read_bytes(cluster, node));
    cluster.kill_node(0);
    let leader = cluster.wait_for_leader(REGION_0);
    (leader, read_bytes[leader as usize - 1])
}

fn count_read_bytes(cluster: &mut TestCluster, node: u32) -> u64 {
    let store = cluster.get_core(node).get_replication().get_blob_store();
    store.get_statistics().read_bytes
}

/// Checks that `leader` requests a state without reading it, and then lets the jobs run.
fn check_load_by_job(cluster: &mut TestCluster, (leader, read_bytes): (u32, u64)) {
    cluster.wait_until(5, |cluster| {
        cluster.get_core(leader).get_metrics().loaded_account_count > 0
    });
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(count_read_bytes(cluster, leader), read_bytes);
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    cluster.run_for(Duration::from_secs(2));
}

#[test]
fn job_loads_the_state_of_an_earlier_leaders_parcel() {
    for to_region in [REGION_1, DISTANT_REGION] {
        let mut cluster = start_cluster(|config| config.min_snapshot_job_bytes = 0);
        let carry = build_carry(5, to_region);
        assert_eq!(find_refusal(&mut cluster, REGION_0, carry), None);
        let leader = fail_over_without_jobs(&mut cluster);
        check_load_by_job(&mut cluster, leader);
        assert_eq!(read_account(&mut cluster, to_region, 5), build_account(5));
    }
}

#[test]
fn job_loads_the_state_to_which_an_expired_offer_returns() {
    let mut cluster = start_cluster(|config| config.min_snapshot_job_bytes = 0);
    let give = AssetSelection {
        entries: [("map".to_owned(), None)].into(),
        ..AssetSelection::default()
    };
    let offer = Operation::Offer {
        account: AccountId(5),
        offer: OfferId(1),
        to_account: AccountId(6),
        terms: Box::new(OfferTerms {
            give,
            take: AssetSelection::default(),
            timeout_s: 3,
        }),
    };
    assert_eq!(find_refusal(&mut cluster, REGION_0, offer), None);
    let leader = fail_over_without_jobs(&mut cluster);
    check_load_by_job(&mut cluster, leader);
    let account = read_account(&mut cluster, REGION_0, 5);
    assert_eq!(account.state["map"].value, build_entry(5, "map").value);
}

#[test]
fn parts_of_a_cut_come_from_one_encoding_although_the_leader_changes() {
    // Only node 0 packs the written accounts before the cut.
    let mut cluster = start_cluster(|config| {
        if config.node_id == NodeId(0) {
            config.tuning.account_cache_bytes = 400_000;
        }
    });
    for account in (0..ACCOUNT_COUNT).step_by(3) {
        cluster.execute_operation(REGION_0, build_put(account, "written"));
    }
    cluster.run_for(Duration::from_secs(2));
    let epoch = cluster.run_audit(0, true).result.epoch;
    let read_part = |cluster: &mut TestCluster, digest| {
        let request = RegionRequest::ReadCutSnapshotPart {
            epoch,
            offset: 0,
            digest,
        };
        match cluster.execute_request(2, Request::Region(REGION_0, request))? {
            Response::Region(RegionResponse::SnapshotPart(part, digest)) => Ok((part, digest)),
            response => panic!("unexpected {response:?}"),
        }
    };
    let first_part = read_part(&mut cluster, None).unwrap();

    let (region, nodes) = (REGION_0, vec![NodeId(1)]);
    (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    cluster.run_for(Duration::from_secs(2));
    assert!(
        read_part(&mut cluster, None).unwrap().0 != first_part.0,
        "the encodings are equal"
    );
    assert!(read_part(&mut cluster, Some(first_part.1)).unwrap() == first_part);

    cluster.kill_node(0);
    let result: Result<_, RequestError> = read_part(&mut cluster, Some(first_part.1));
    assert!(matches!(result, Err(RequestError::CutEvicted { .. })));
}
