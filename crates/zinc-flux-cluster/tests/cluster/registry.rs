//! The registry's answers while accounts are created, carried and closed concurrently.

mod handover;
mod lost_packets;
mod random_commands;

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{NodeId, RegionRequest, RegionResponse, Request, RequestId, Response};
use zinc_flux_ledger::{
    AccountId, AccountLookup, AssetSelection, ClaimStatus, Operation, Refusal, RegionId,
    RegionState, TickRate,
};

use crate::accounts::{
    Outcome, expect_moved, expect_unresolved, find_shard_account, pay_account, start_cluster,
    to_refusal,
};
use crate::harness::{ORE, TestCluster};
use crate::player::{PLAYER, REGION_0, expect_variant};

const LAST_REGION: RegionId = RegionId(8);
const SECOND: Duration = Duration::from_secs(1);

fn build_put(account: AccountId) -> Operation {
    Operation::Put {
        account: Some(account),
        key: "name".to_owned(),
        value: vec![1].into(),
        expected_version: None,
    }
}

fn build_carry(account: AccountId, to_region: u32) -> Operation {
    let to_region = RegionId(to_region);
    Operation::Carry { account, to_region }
}

fn build_transfer(to_account: AccountId) -> Operation {
    Operation::Transfer {
        account: PLAYER,
        to_account,
        assets: AssetSelection::from_amount(ORE, 1),
    }
}

fn expect_no_recipient(account: AccountId) -> Outcome {
    Ok(Some(Refusal::RecipientNotFound { account }))
}

impl TestCluster {
    /// Submits one command on node `region`, which initially leads that region.
    fn submit_operations(
        &mut self,
        region: u32,
        key_bits: u128,
        operations: &[Operation],
    ) -> RequestId {
        let mut command = self.build_command(key_bits, operations[0].clone());
        command.operations = operations.to_vec();
        let request = RegionRequest::ExecuteCommands(vec![command]);
        self.submit_request(region, Request::Region(RegionId(region), request))
    }

    fn wait_for_outcome(&mut self, id: RequestId) -> Outcome {
        let response = expect_variant!(self.wait_for_response(id).unwrap(), Response::Region);
        let result = expect_variant!(response, RegionResponse::Commands).remove(0);
        result.map(to_refusal)
    }

    pub fn execute_operations(&mut self, region: u32, operations: &[Operation]) -> Outcome {
        let id = self.submit_operations(region, 0, operations);
        self.wait_for_outcome(id)
    }

    #[track_caller]
    fn apply_operations(&mut self, region: u32, operations: &[Operation]) {
        assert_eq!(self.execute_operations(region, operations), Ok(None));
    }

    fn rebuild_registry(&mut self, node: u32) {
        let request = Request::ScanRegistry { is_rebuild: true };
        self.execute_request(node, request).unwrap();
    }

    fn begin_cut(&mut self) -> RequestId {
        let retains_state = true;
        self.submit_request(0, Request::Control(ControlRequest::Audit { retains_state }))
    }

    fn wait_for_cut(&mut self, id: RequestId) -> Vec<RegionState> {
        let response = expect_variant!(self.wait_for_response(id).unwrap(), Response::Control);
        let result = expect_variant!(response, ControlResponse::Audit).result;
        let states = (0..9).map(|region| {
            let request = RegionRequest::ReadCutSnapshot {
                epoch: result.epoch,
            };
            let response = self.execute_request(region, Request::Region(RegionId(region), request));
            let response = expect_variant!(response.unwrap(), Response::Region);
            RegionState::decode_snapshot(&expect_variant!(response, RegionResponse::Snapshot))
                .unwrap()
        });
        states.collect()
    }
}

fn list_holders(states: &[RegionState], account: AccountId) -> Vec<u32> {
    (states.iter())
        .filter(|state| state.get_accounts().contains_key(&account))
        .map(|state| state.get_id().0)
        .collect()
}

#[test]
fn search_during_an_uncommitted_creation_and_carry_keeps_the_account_registered() {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.is_ticking = false;
    cluster.apply_operations(0, &[pay_account(PLAYER)]);
    let request = RegionRequest::ClaimAccounts(vec![account]);
    cluster.execute_region_request(REGION_0, request).unwrap();
    // Both commands wait for the first tick, and join the record of the second, which stays open.
    let now = cluster.get_now();
    let tick = cluster.get_core(0).begin_tick(now, REGION_0).unwrap();
    let ids = [
        cluster.submit_operations(0, 1, &[build_put(account), build_carry(account, 4)]),
        cluster.submit_operations(0, 2, &[build_transfer(account)]),
    ];
    cluster.run_for(Duration::from_millis(5));
    let now = cluster.get_now();
    let core = cluster.get_core(0);
    core.commit_tick(now, tick.seal(Duration::ZERO)).unwrap();
    let tick = core.begin_tick(now, REGION_0).unwrap();
    cluster.run_for(Duration::from_millis(50));
    let (now, tick) = (cluster.get_now(), tick.seal(Duration::ZERO));
    cluster.get_core(0).commit_tick(now, tick).unwrap();
    let outcomes = ids.map(|id| cluster.wait_for_outcome(id));

    cluster.wait_until(10, |cluster| cluster.count_departures(0) == 0);
    assert_eq!(
        cluster.pay_account(LAST_REGION, account),
        expect_moved(account, RegionId(4))
    );
    assert_eq!(cluster.locate_account(account, None), Some((4, 1)));
    assert_eq!(outcomes, [Ok(None), Ok(None)]);
}

/// Closes an account in region 5 after that region's marker, calls `report_closure`, and creates the
/// ID in region 8 before the directory's marker arrives there.
fn check_cut_during_recreation(report_closure: fn(&mut TestCluster)) {
    let mut cluster = start_cluster();
    let account = find_shard_account(1);
    cluster.apply_operations(5, &[build_put(account)]);
    let directory_node = cluster.get_status(0).directory.leader.unwrap().0 as usize;
    // The frames of region 7 carry the marker too.
    cluster.is_ticking = false;
    for node in 6..9 {
        (cluster.nodes[directory_node].peer_delays).insert(node, 3 * SECOND);
    }
    cluster.nodes[5].peer_delays.insert(6, 3 * SECOND);
    let id = cluster.begin_cut();
    cluster.run_for(Duration::from_millis(20));
    cluster.apply_operations(5, &[Operation::CloseAccount { account }]);
    report_closure(&mut cluster);
    cluster.apply_operations(8, &[build_put(account)]);
    assert_eq!(list_holders(&cluster.wait_for_cut(id), account), [5]);
}

#[test]
fn cut_excludes_a_creation_whose_search_reported_a_later_closure() {
    check_cut_during_recreation(|_| ());
}

#[test]
fn cut_excludes_a_creation_after_a_rebuild_that_read_a_later_closure() {
    check_cut_during_recreation(|cluster| cluster.rebuild_registry(4));
}

/// Carries an account from region 0 to `to_region` and closes it there, while region 0 retains its parcel.
fn close_carried_account(to_region: u32) -> (TestCluster, AccountId) {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.is_ticking = false;
    cluster.apply_operations(0, &[pay_account(PLAYER), build_put(account)]);
    (cluster.nodes[to_region as usize].peer_delays).insert(0, Duration::from_millis(60));
    cluster.apply_operations(0, &[build_carry(account, to_region)]);
    cluster.apply_operations(to_region, &[Operation::CloseAccount { account }]);
    let state = cluster.get_core(0).get_region_state(REGION_0).unwrap();
    let lookup = state.find_account(account);
    assert!(matches!(lookup, AccountLookup::InTransit { .. }));
    (cluster, account)
}

#[test]
fn retained_parcel_of_a_closed_account_decides_no_command() {
    for to_region in [1, 8] {
        let (mut cluster, account) = close_carried_account(to_region);
        cluster.apply_operations(0, &[build_put(account)]);

        let (mut cluster, account) = close_carried_account(to_region);
        assert_eq!(
            cluster.execute_operations(0, &[Operation::RequireAccount { account }]),
            Ok(Some(Refusal::AccountNotFound { account }))
        );
    }
}

#[test]
fn retained_parcel_of_a_closed_account_admits_no_transfer() {
    for to_region in [1, 8] {
        let (mut cluster, account) = close_carried_account(to_region);
        assert_eq!(
            cluster.execute_operations(0, &[build_transfer(account)]),
            expect_no_recipient(account)
        );
    }
}

#[test]
fn retained_parcel_of_a_closed_account_answers_no_read() {
    for to_region in [1, 8] {
        let (mut cluster, account) = close_carried_account(to_region);
        let request = Request::Region(REGION_0, RegionRequest::ReadAccount(account));
        let response = cluster.execute_request(0, request).unwrap();
        let response = expect_variant!(response, Response::Region);
        assert_eq!(
            expect_variant!(response, RegionResponse::Account),
            AccountLookup::Unknown
        );
    }
}

#[test]
fn failed_search_for_a_closed_account_stores_no_result() {
    let (mut cluster, account) = close_carried_account(8);
    cluster.set_partition(6..9, 1);
    for operation in [build_put(account), build_transfer(account)] {
        assert_eq!(
            cluster.execute_operations(0, &[operation]),
            expect_unresolved(account)
        );
    }
    // An addition of a region skips each account whose status is `Exists`.
    let request = RegionRequest::ClaimAccounts(vec![account]);
    let response = cluster.execute_region_request(REGION_0, request).unwrap();
    assert_eq!(
        expect_variant!(response, RegionResponse::Claims),
        [ClaimStatus::Unresolved]
    );
}

#[test]
fn search_during_an_uncommitted_closure_decides_no_command() {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.apply_operations(0, &[build_put(account)]);
    cluster.apply_operations(8, &[pay_account(PLAYER)]);
    // The search for `PLAYER` holds the command back until the closure's record is dropped.
    cluster.set_partition(6..9, 1);
    for node in &mut cluster.nodes[..3] {
        node.sync_latency = Duration::from_millis(50);
    }
    let closure_id = cluster.submit_operations(0, 1, &[Operation::CloseAccount { account }]);
    let operations = [account, PLAYER].map(|account| Operation::RequireAccount { account });
    let id = cluster.submit_operations(0, 2, &operations);
    assert_eq!(cluster.wait_for_outcome(closure_id), Ok(None));
    let outcome = cluster.wait_for_outcome(id);
    assert_eq!(cluster.count_departures(0), 0);
    assert_eq!(outcome, Ok(Some(Refusal::AccountNotFound { account })));
}

/// An open bug: the account's last known region may have closed it, and the refusal would be stored.
#[test]
#[should_panic(expected = "the registry answers, but the command got")]
fn command_on_an_account_in_a_silent_region_gets_account_moved() {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.apply_operations(8, &[build_put(account)]);
    cluster.set_partition(6..9, 1);
    let outcome = cluster.execute_operations(0, &[build_put(account)]);
    assert!(
        matches!(outcome, Ok(Some(Refusal::AccountMoved { .. }))),
        "the registry answers, but the command got {outcome:?}"
    );
}

#[test]
fn deposed_leader_does_not_confirm_a_closed_account() {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.apply_operations(8, &[build_put(account)]);
    cluster.apply_operations(0, &[pay_account(PLAYER)]);
    // Node 8 pauses, and then reaches every node except the other replicas of its region.
    cluster.nodes[8].stall_ms = 100;
    cluster.nodes[8].blocked_peers = vec![6, 7];
    cluster.nodes[0].blocked_peers = vec![6, 7];
    let now = cluster.get_now();
    for node in [6, 7] {
        (cluster.get_core(node)).handle_peer_disconnected(now, NodeId(8));
    }
    let command = cluster.build_command(1, Operation::CloseAccount { account });
    let request = RegionRequest::ExecuteCommands(vec![command]);
    let id = cluster.submit_request(7, Request::Region(LAST_REGION, request));
    assert_eq!(cluster.wait_for_outcome(id), Ok(None));
    cluster.nodes[8].stall_ms = 0;
    cluster.nodes[0].blocked_peers.clear();
    assert_eq!(
        cluster.execute_operations(0, &[build_transfer(account)]),
        expect_no_recipient(account)
    );
}

#[test]
fn search_of_one_tick_command_decides_no_later_command() {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.apply_operations(0, &[pay_account(PLAYER)]);
    for expected in [expect_no_recipient(account), Ok(None)] {
        let command = cluster.build_command(1, build_transfer(account));
        let outcomes = [(); 2].map(|()| cluster.execute_in_tick(REGION_0, &command));
        assert_eq!(outcomes, [expect_unresolved(account), expected]);
        cluster.apply_operations(8, &[build_put(account)]);
    }
}

#[test]
fn requests_do_not_discard_the_search_result_of_a_tick_command() {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.apply_operations(0, &[pay_account(PLAYER), pay_account(PLAYER)]);
    cluster.apply_operations(8, &[build_put(account)]);
    let command = cluster.build_command(1, build_transfer(account));
    assert_eq!(
        cluster.execute_in_tick(REGION_0, &command),
        expect_unresolved(account)
    );
    cluster.apply_operations(0, &[build_transfer(account)]);
    assert_eq!(cluster.execute_in_tick(REGION_0, &command), Ok(None));
}

/// Starts a world in which region 0 has claimed [`PLAYER`]. It and region 4 tick next in about 100 s.
fn start_with_slow_claim() -> TestCluster {
    let mut cluster = start_cluster();
    for region in [REGION_0, RegionId(4)] {
        let request = RegionRequest::SetTickRate(TickRate::from_hz(0.01).unwrap());
        cluster.execute_region_request(region, request).unwrap();
    }
    cluster.run_for(2 * SECOND);
    let request = RegionRequest::ClaimAccounts(vec![PLAYER]);
    let response = cluster.execute_region_request(REGION_0, request).unwrap();
    assert_eq!(
        expect_variant!(response, RegionResponse::Claims),
        [ClaimStatus::Claimed]
    );
    cluster
}

#[test]
fn claim_of_a_slow_region_delays_neither_a_command_nor_a_fast_tick() {
    start_with_slow_claim().apply_operations(4, &[build_put(PLAYER)]);

    let mut cluster = start_with_slow_claim();
    let command = cluster.build_command(1, build_put(PLAYER));
    let outcomes = [(); 2].map(|()| cluster.execute_in_tick(LAST_REGION, &command));
    assert_eq!(outcomes, [expect_unresolved(PLAYER), Ok(None)]);
}

#[test]
fn ticks_of_slow_regions_do_not_revoke_each_other() {
    let mut cluster = start_with_slow_claim();
    let command = cluster.build_command(1, build_put(PLAYER));
    let outcomes = [RegionId(4), REGION_0].map(|region| cluster.execute_in_tick(region, &command));
    assert_eq!(outcomes, [expect_unresolved(PLAYER), Ok(None)]);
}

/// Starts a world with an account in region 0, whose shard reads region 8 long after region 0.
fn start_with_slow_scan() -> (TestCluster, AccountId) {
    let (mut cluster, account) = (start_cluster(), find_shard_account(1));
    cluster.apply_operations(0, &[build_put(account)]);
    for node in &mut cluster.nodes[3..6] {
        node.peer_delays.insert(8, Duration::from_millis(100));
    }
    (cluster, account)
}

#[test]
fn account_that_moves_during_consecutive_scans_is_no_duplicate() {
    let (mut cluster, account) = start_with_slow_scan();
    for is_rebuild in [true, false, false] {
        let request = Request::ScanRegistry { is_rebuild };
        cluster.execute_request(0, request).unwrap();
        cluster.run_for(Duration::from_millis(20));
        cluster.apply_operations(0, &[build_carry(account, 8)]);
        cluster.run_for(Duration::from_millis(200));
        cluster.apply_operations(8, &[build_carry(account, 0)]);
        cluster.run_for(Duration::from_millis(20));
    }
    for _ in 0..20 {
        cluster.run_for(Duration::from_millis(100));
        let status = cluster.get_status(0).shards[1].status.clone().unwrap();
        assert_eq!(status.duplicates, []);
    }
}

#[test]
fn account_that_moved_during_a_scan_frees_its_id_before_its_records_are_reported() {
    let (mut cluster, account) = start_with_slow_scan();
    cluster.configure_node = |config| config.tuning.location_report_interval_ms = 60_000;
    (0..9).for_each(|node| cluster.kill_node(node));
    (0..9).for_each(|node| cluster.start_node(node));
    cluster.run_for(5 * SECOND);
    cluster.rebuild_registry(0);
    cluster.run_for(Duration::from_millis(20));
    for max_attempt_count in [3, 1] {
        cluster.apply_operations(0, &[build_carry(account, 8)]);
        cluster.run_for(Duration::from_millis(300));
        cluster.apply_operations(8, &[Operation::CloseAccount { account }]);
        let is_created = (0..max_attempt_count).any(|_| {
            let outcome = cluster.execute_operations(2, &[build_put(account)]);
            cluster.run_for(2 * SECOND);
            outcome == Ok(None)
        });
        assert!(is_created, "max_attempt_count {max_attempt_count}");
        cluster.apply_operations(2, &[build_carry(account, 0)]);
    }
}

#[test]
fn searches_in_a_silent_region_delay_no_search_in_another() {
    let mut cluster = start_cluster();
    let account = find_shard_account(0);
    cluster.apply_operations(4, &[build_put(account)]);
    cluster.set_partition(6..9, 1);
    for account in (10_000..15_000).map(AccountId) {
        let request = Request::LocateAccount {
            account,
            region_hint: Some(LAST_REGION),
        };
        cluster.submit_request(0, request);
    }
    cluster.run_step();
    let start_time = cluster.time;
    let request = Request::LocateAccount {
        account,
        region_hint: None,
    };
    let response = cluster.execute_request(0, request).unwrap();
    assert!(expect_variant!(response, Response::AccountLocation).is_some());
    assert!(cluster.time - start_time < SECOND / 10);
}

#[test]
fn recipient_in_a_silent_region_fails_no_other_command_of_its_batch() {
    let mut cluster = start_cluster();
    let [silent_account, serving_account, new_account] = [100, 101, 102].map(AccountId);
    cluster.apply_operations(0, &[pay_account(PLAYER), pay_account(PLAYER)]);
    cluster.apply_operations(8, &[build_put(silent_account)]);
    cluster.apply_operations(4, &[build_put(serving_account)]);
    cluster.set_partition(6..9, 1);
    let operations = vec![
        build_put(PLAYER),
        build_transfer(silent_account),
        build_transfer(serving_account),
        build_put(new_account),
    ];
    let start_time = cluster.time;
    assert_eq!(
        cluster.execute_batch(REGION_0, operations),
        [
            Ok(None),
            expect_unresolved(silent_account),
            Ok(None),
            Ok(None)
        ]
    );
    assert!(cluster.time - start_time < SECOND);
}
