//! One ID, one account: claims, lookups and the registry's own replicas.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_cluster::control::{ControlRequest, MemberState};
use zinc_flux_cluster::{
    DuplicateAccount, NodeId, RegionRequest, RegionResponse, Request, Response, ShardId,
};
use zinc_flux_ledger::{
    Account, AccountId, ClaimStatus, Command, CommandError, CommandOutcome, CommandReply, Location,
    Operation, Refusal, RegionContents, RegionId, RegionState,
};

use crate::audit::take_backup;
use crate::harness::{ORE, TestCluster};
use crate::operator::{build_plan, build_snapshots};
use crate::player::{PLAYER, REGION_0, REGION_1, expect_variant};

/// In a world of [`start_cluster`], nodes 0 to 2 hold the first regions and shard 0, nodes 3 to 5
/// the middle regions and shard 1, and nodes 6 to 8 the last regions.
const MIDDLE_REGION: RegionId = RegionId(4);
const LAST_REGION: RegionId = RegionId(8);
const SECOND: Duration = Duration::from_secs(1);

/// Starts nine nodes, of which node `i` leads region `i` of a row.
pub fn start_cluster_from(edit_snapshots: impl FnOnce(&mut Vec<Bytes>)) -> TestCluster {
    let mut cluster =
        TestCluster::new(9, |config| config.tuning.location_report_interval_ms = 2000);
    let mut plan = build_plan(9, 9, 1.0);
    Arc::make_mut(&mut plan).initial_leaders = (0..9).map(NodeId).collect();
    let mut snapshots = build_snapshots(&plan);
    edit_snapshots(&mut snapshots);
    cluster.create_world(&plan, &snapshots);
    cluster.run_for(2 * SECOND);
    cluster
}

pub fn start_cluster() -> TestCluster {
    start_cluster_from(|_| ())
}

/// Iterates over the IDs that `shard` holds in a world of two shards.
pub fn list_shard_accounts(shard: u32) -> impl Iterator<Item = AccountId> {
    (100..)
        .map(AccountId)
        .filter(move |&account| ShardId::for_account(account, 2) == ShardId(shard))
}

pub fn find_shard_account(shard: u32) -> AccountId {
    list_shard_accounts(shard).next().unwrap()
}

pub fn pay_account(account: AccountId) -> Operation {
    Operation::Source {
        to: Location::Account(account),
        quantity: ORE,
        amount: 1,
        reason: "wage".to_owned(),
    }
}

pub fn to_refusal(reply: CommandReply) -> Option<Refusal> {
    match reply.outcome {
        CommandOutcome::Applied { .. } => None,
        CommandOutcome::Refused { refusal, .. } => Some(refusal),
    }
}

/// The refusal of a command, or `None` if it was applied.
pub type Outcome = Result<Option<Refusal>, CommandError>;

pub fn expect_moved(account: AccountId, to_region: RegionId) -> Outcome {
    Ok(Some(Refusal::AccountMoved { account, to_region }))
}

pub fn expect_unresolved(account: AccountId) -> Outcome {
    Err(CommandError::AccountUnresolved { account })
}

impl TestCluster {
    pub fn execute_batch(&mut self, region: RegionId, operations: Vec<Operation>) -> Vec<Outcome> {
        let commands = (0..)
            .zip(operations)
            .map(|(index, operation)| self.build_command(index, operation));
        let request = RegionRequest::ExecuteCommands(commands.collect());
        let response = self.execute_region_request(region, request).unwrap();
        let results = expect_variant!(response, RegionResponse::Commands);
        results
            .into_iter()
            .map(|result| result.map(to_refusal))
            .collect()
    }

    pub fn pay_account(&mut self, region: RegionId, account: AccountId) -> Outcome {
        self.execute_batch(region, vec![pay_account(account)])
            .remove(0)
    }

    pub fn carry_account(&mut self, account: AccountId, from: u32, to: u32) {
        let carry = Operation::Carry {
            account,
            to_region: RegionId(to),
        };
        assert_eq!(self.execute_batch(RegionId(from), vec![carry]), [Ok(None)]);
    }

    fn claim_account(&mut self, region: RegionId, account: AccountId) -> ClaimStatus {
        let response =
            self.execute_region_request(region, RegionRequest::ClaimAccounts(vec![account]));
        expect_variant!(response.unwrap(), RegionResponse::Claims)[0]
    }

    /// Returns the account's region, or the destination of its parcel, and its balance.
    pub fn locate_account(
        &mut self,
        account: AccountId,
        region_hint: Option<RegionId>,
    ) -> Option<(u32, u64)> {
        let response = self.execute_request(
            self.get_gateway(),
            Request::LocateAccount {
                account,
                region_hint,
            },
        );
        let location = expect_variant!(response.unwrap(), Response::AccountLocation)?;
        let region = location.in_transit_to.unwrap_or(location.region);
        Some((region.0, location.account.get_balance(ORE)))
    }

    pub fn execute_in_tick(&mut self, region: RegionId, command: &Command) -> Outcome {
        let (leader, now) = (self.wait_for_leader(region), self.get_now());
        let core = self.get_core(leader);
        let mut tick = core.begin_tick(now, region).unwrap();
        let result = tick.execute_command(command, now.unix.as_millis() as u64);
        core.commit_tick(now, tick.seal(Duration::ZERO)).unwrap();
        self.run_for(Duration::from_millis(100));
        result.map(to_refusal)
    }

    pub fn count_departures(&mut self, region: u32) -> usize {
        let leader = self.wait_for_leader(RegionId(region));
        let state = self.get_core(leader).get_region_state(RegionId(region));
        state.unwrap().count_departed_accounts()
    }

    pub fn set_partition(&mut self, nodes: impl IntoIterator<Item = usize>, partition_index: u32) {
        nodes
            .into_iter()
            .for_each(|node| self.nodes[node].partition_index = partition_index);
    }

    fn list_duplicates(&mut self) -> Vec<DuplicateAccount> {
        let status = self.get_status(self.get_gateway());
        let shards = status
            .shards
            .iter()
            .filter_map(|shard| shard.status.clone());
        shards.flat_map(|shard| shard.duplicates).collect()
    }

    /// Cuts `survivor` off from its two partners while `write` runs, then destroys their disks and
    /// continues with the salvaged world.
    pub fn lose_commits(&mut self, survivor: usize, write: impl FnOnce(&mut Self)) {
        self.terminate_process(survivor as u32);
        self.run_for(SECOND);
        write(self);
        let lost_nodes = (0..9).filter(|&node| node / 3 == survivor / 3 && node != survivor);
        lost_nodes.for_each(|node| self.wipe_node(node as u32));
        self.start_node(survivor as u32);
        self.run_for(SECOND);
        *self = Self::restore_salvage(&self.salvage_world(true).unwrap());
    }
}

#[test]
fn regions_that_create_one_id_at_once_create_one_account() {
    let mut cluster = start_cluster();
    for account in (0..20).map(AccountId) {
        let ids = [0, 4, 5, 8].map(|region| {
            let command = cluster.build_command(0, pay_account(account));
            let request = RegionRequest::ExecuteCommands(vec![command]);
            cluster.submit_request(region, Request::Region(RegionId(region), request))
        });
        let outcomes = ids.map(|id| {
            let response =
                expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
            expect_variant!(response, RegionResponse::Commands)
                .remove(0)
                .map(to_refusal)
        });
        let (region, balance) = cluster.locate_account(account, None).unwrap();
        let refusal = expect_moved(account, RegionId(region));
        let refusal_count = outcomes
            .iter()
            .filter(|&outcome| *outcome == refusal)
            .count();
        assert_eq!((balance, refusal_count), (1, 3), "{outcomes:?}");
    }
}

#[test]
fn only_the_claimant_frees_an_unused_grant() {
    let mut cluster = start_cluster();
    let account = find_shard_account(1);
    let refused_put = Operation::Put {
        account: Some(account),
        key: "name".to_owned(),
        value: Bytes::new(),
        expected_version: Some(7),
    };
    let outcomes = cluster.execute_batch(LAST_REGION, vec![refused_put]);
    assert!(matches!(
        outcomes[..],
        [Ok(Some(Refusal::VersionMismatch { .. }))]
    ));
    assert_eq!(cluster.locate_account(account, None), None);

    cluster.set_partition(6..9, 1);
    assert_eq!(
        cluster.pay_account(REGION_0, account),
        expect_unresolved(account)
    );
    cluster.set_partition(6..9, 0);
    cluster.run_for(SECOND);
    assert_eq!(cluster.pay_account(REGION_0, account), Ok(None));
    assert_eq!(
        cluster.pay_account(LAST_REGION, account),
        expect_moved(account, REGION_0)
    );
}

#[test]
fn a_grant_that_was_revoked_on_its_way_is_void() {
    let mut cluster = start_cluster();
    let account = find_shard_account(1);
    let command = cluster.build_command(0, pay_account(account));
    let request = RegionRequest::ExecuteCommands(vec![command]);
    cluster.submit_request(0, Request::Region(REGION_0, request));
    for node in &mut cluster.nodes[3..6] {
        node.peer_delays.insert(0, Duration::from_millis(150));
    }
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(cluster.pay_account(LAST_REGION, account), Ok(None));
    cluster.run_for(5 * SECOND);
    assert_eq!(
        cluster.pay_account(REGION_0, account),
        expect_moved(account, LAST_REGION)
    );
}

#[test]
fn a_grant_is_void_in_the_next_term_and_once_the_region_has_held_the_id() {
    let mut cluster = start_cluster();
    let command = cluster.build_command(1, pay_account(PLAYER));
    assert_eq!(
        cluster.claim_account(REGION_0, PLAYER),
        ClaimStatus::Claimed
    );
    cluster.kill_process(0);
    cluster.run_for(SECOND);
    assert_eq!(
        cluster.execute_in_tick(REGION_0, &command),
        expect_unresolved(PLAYER)
    );
    assert_eq!(cluster.execute_in_tick(REGION_0, &command), Ok(None));

    cluster.carry_account(PLAYER, 0, 1);
    cluster.wait_until(10, |cluster| cluster.count_departures(0) == 0);
    let command = cluster.build_command(2, pay_account(PLAYER));
    assert_eq!(
        cluster.execute_in_tick(REGION_0, &command),
        expect_unresolved(PLAYER)
    );
    assert_eq!(
        cluster.execute_in_tick(REGION_0, &command),
        expect_moved(PLAYER, REGION_1)
    );
    assert_eq!(
        cluster.claim_account(REGION_0, PLAYER),
        ClaimStatus::Exists { region: REGION_1 }
    );
}

#[test]
fn hosts_that_retry_in_every_tick_do_not_revoke_each_other_forever() {
    let mut cluster = start_cluster();
    let command = cluster.build_command(1, pay_account(PLAYER));
    let outcomes =
        [REGION_0, LAST_REGION, REGION_0].map(|region| cluster.execute_in_tick(region, &command));
    assert_eq!(
        outcomes,
        [
            expect_unresolved(PLAYER),
            expect_unresolved(PLAYER),
            Ok(None)
        ]
    );
}

#[test]
fn lookup_reflects_each_acknowledged_carry_around_old_forwarding_records() {
    let mut cluster = start_cluster();
    let path = [3, 4, 5, 4].into_iter().cycle();
    for (balance, (from, to)) in (1..=200).zip(path.clone().zip(path.skip(1))) {
        assert_eq!(cluster.pay_account(RegionId(from), PLAYER), Ok(None));
        cluster.carry_account(PLAYER, from, to);
        let region_hint = [None, Some(3), Some(4), Some(5), Some(0)][balance as usize % 5];
        assert_eq!(
            cluster.locate_account(PLAYER, region_hint.map(RegionId)),
            Some((to, balance))
        );
    }
}

#[test]
fn every_miss_names_the_holder_before_and_after_the_records_are_dropped() {
    let mut cluster = start_cluster();
    assert_eq!(cluster.pay_account(REGION_0, PLAYER), Ok(None));
    (0..4).for_each(|region| cluster.carry_account(PLAYER, region, region + 1));
    cluster.run_for(Duration::from_millis(100));
    for is_dropped in [false, true] {
        if is_dropped {
            cluster.wait_until(10, |cluster| {
                (0..4).all(|region| cluster.count_departures(region) == 0)
            });
        }
        for region in [REGION_0, LAST_REGION] {
            let operations = vec![
                pay_account(PLAYER),
                Operation::RequireAccount { account: PLAYER },
                Operation::RequireAccount {
                    account: AccountId(1),
                },
            ];
            let moved = expect_moved(PLAYER, MIDDLE_REGION);
            let absent = Ok(Some(Refusal::AccountNotFound {
                account: AccountId(1),
            }));
            assert_eq!(
                cluster.execute_batch(region, operations),
                [moved.clone(), moved, absent]
            );
        }
    }
}

#[test]
fn held_accounts_and_retries_never_wait_for_the_registry() {
    let mut cluster = start_cluster();
    let [held, carried, new] =
        std::array::from_fn(|index| list_shard_accounts(1).nth(index).unwrap());
    let payments = vec![pay_account(held), pay_account(carried)];
    assert_eq!(
        cluster.execute_batch(REGION_0, payments),
        [Ok(None), Ok(None)]
    );
    let carry = cluster.build_command(
        9,
        Operation::Carry {
            account: carried,
            to_region: REGION_1,
        },
    );
    cluster.execute_command(REGION_0, &carry);
    cluster.wait_until(10, |cluster| cluster.count_departures(0) == 0);

    cluster.set_partition(3..6, 1);
    let start_time = cluster.time;
    assert!(cluster.execute_command(REGION_0, &carry).is_duplicate);
    cluster.carry_account(carried, 1, 2);
    assert_eq!(cluster.pay_account(REGION_0, held), Ok(None));
    assert!(cluster.time - start_time < Duration::from_millis(100));
    // A batch waits briefly at first, and not at all once the shard is known to be silent.
    for (delay_ms, max_wait_ms) in [(0, 600), (3000, 600), (0, 50)] {
        cluster.run_for(Duration::from_millis(delay_ms));
        let start_time = cluster.time;
        let outcomes = cluster.execute_batch(REGION_0, vec![pay_account(new), pay_account(held)]);
        assert_eq!(outcomes, [expect_unresolved(new), Ok(None)]);
        assert!(cluster.time - start_time < Duration::from_millis(max_wait_ms));
    }
    cluster.set_partition(3..6, 0);
    cluster.wait_until(10, |cluster| cluster.pay_account(REGION_0, new) == Ok(None));
    assert_eq!(cluster.locate_account(new, None), Some((0, 1)));
}

#[test]
fn a_burst_of_creations_shares_the_commits_of_the_registry() {
    for node_count in [1, 9] {
        let mut cluster = TestCluster::with_world(node_count, 4, 1.0);
        let start_time = cluster.time;
        let ids: Vec<_> = (0..40_u32)
            .map(|batch| {
                let accounts = (0..1000).map(|index| 1000 * u64::from(batch) + index);
                let commands =
                    accounts.map(|id| cluster.build_command(id.into(), pay_account(AccountId(id))));
                let request = RegionRequest::ExecuteCommands(commands.collect());
                cluster.submit_request(0, Request::Region(RegionId(batch % 4), request))
            })
            .collect();
        for id in ids {
            let response =
                expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
            let results = expect_variant!(response, RegionResponse::Commands);
            assert!(
                results
                    .into_iter()
                    .all(|result| result.map(to_refusal) == Ok(None))
            );
        }
        assert!(
            cluster.time - start_time < Duration::from_millis(100),
            "in virtual time"
        );
        assert_eq!(
            cluster.locate_account(AccountId(39_999), None),
            Some((3, 1))
        );
    }
}

pub fn import_accounts(snapshot: &mut Bytes, accounts: impl IntoIterator<Item = AccountId>) {
    let definition = RegionState::decode_snapshot(snapshot)
        .unwrap()
        .get_definition();
    let contents = RegionContents {
        columns: vec![vec![1000; definition.cell_count as usize]],
        accounts: accounts
            .into_iter()
            .map(|id| (id, Account::default()))
            .collect(),
        ..RegionContents::default()
    };
    *snapshot = RegionState::new(&definition, contents)
        .unwrap()
        .encode_snapshot()
        .into();
}

#[test]
fn an_import_registers_several_pages_and_status_names_duplicates_until_they_meet() {
    let last_account = AccountId(u64::MAX);
    let mut cluster = start_cluster_from(|snapshots| {
        import_accounts(
            &mut snapshots[0],
            (0..70_000).map(AccountId).chain([last_account]),
        );
        import_accounts(&mut snapshots[1], [PLAYER]);
    });
    for account in (69_990..70_000).map(AccountId).chain([last_account]) {
        assert_eq!(
            cluster.pay_account(LAST_REGION, account),
            expect_moved(account, REGION_0)
        );
    }
    let expected = DuplicateAccount {
        account: PLAYER,
        regions: vec![REGION_0, REGION_1],
    };
    cluster.wait_until(10, |cluster| {
        cluster.list_duplicates() == [expected.clone()]
    });
    for region in [REGION_0, REGION_1] {
        assert_eq!(cluster.pay_account(region, PLAYER), Ok(None));
    }
    cluster.carry_account(PLAYER, 0, 1);
    cluster.wait_until(30, |cluster| cluster.list_duplicates().is_empty());
    assert_eq!(cluster.locate_account(PLAYER, None), Some((1, 2)));
}

#[test]
fn a_restore_registers_an_account_in_a_parcel() {
    let mut cluster = start_cluster();
    assert_eq!(cluster.pay_account(RegionId(2), PLAYER), Ok(None));
    cluster.nodes[2].blocked_peers = vec![3];
    cluster.carry_account(PLAYER, 2, 3);
    let backup = take_backup(&mut cluster);
    let holders = backup
        .iter()
        .map(|snapshot| RegionState::decode_snapshot(snapshot).unwrap());
    assert_eq!(
        holders
            .filter(|state| !state.get_accounts().is_empty())
            .count(),
        0
    );

    let mut restored = start_cluster_from(|snapshots| *snapshots = backup);
    assert_eq!(
        restored.pay_account(LAST_REGION, PLAYER),
        expect_moved(PLAYER, RegionId(3))
    );
}

#[test]
fn creation_waits_until_a_rebuild_has_read_every_region() {
    let mut cluster = start_cluster();
    let account = find_shard_account(1);
    assert_eq!(cluster.pay_account(LAST_REGION, account), Ok(None));
    cluster.set_partition(6..9, 1);
    cluster
        .execute_request(0, Request::ScanRegistry { is_rebuild: true })
        .unwrap();
    assert_eq!(
        cluster.pay_account(REGION_0, account),
        expect_unresolved(account)
    );
    let shard = cluster.get_status(0).shards[1].status.clone().unwrap();
    assert_eq!(
        (shard.is_complete, shard.silent_regions),
        (false, (6..9).map(RegionId).collect())
    );

    cluster.set_partition(6..9, 0);
    cluster.run_for(5 * SECOND);
    assert_eq!(
        cluster.pay_account(REGION_0, account),
        expect_moved(account, LAST_REGION)
    );
}

#[test]
fn lookups_and_transfers_work_while_a_rebuild_waits_for_a_region() {
    let mut cluster = start_cluster();
    let [payer, account] = [0, 1].map(find_shard_account);
    assert_eq!(cluster.pay_account(REGION_0, payer), Ok(None));
    assert_eq!(cluster.pay_account(MIDDLE_REGION, account), Ok(None));
    cluster.set_partition(6..9, 1);
    (cluster.execute_request(0, Request::ScanRegistry { is_rebuild: true })).unwrap();
    let new_account = list_shard_accounts(1).nth(1).unwrap();
    assert_eq!(
        cluster.pay_account(REGION_0, new_account),
        expect_unresolved(new_account)
    );

    assert_eq!(cluster.locate_account(account, None), Some((4, 1)));
    let transfer = Operation::Transfer {
        account: payer,
        to_account: account,
        assets: zinc_flux_ledger::AssetSelection::from_amount(ORE, 1),
    };
    assert_eq!(cluster.execute_batch(REGION_0, vec![transfer]), [Ok(None)]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.locate_account(account, None), Some((4, 2)));
    assert!(
        !cluster.get_status(0).shards[1]
            .status
            .as_ref()
            .unwrap()
            .is_complete
    );
}

#[test]
fn a_rebuild_revokes_unused_claims() {
    let mut cluster = start_cluster();
    cluster.is_ticking = false;
    assert_eq!(
        cluster.claim_account(REGION_0, PLAYER),
        ClaimStatus::Claimed
    );
    cluster
        .execute_request(8, Request::ScanRegistry { is_rebuild: true })
        .unwrap();
    assert_eq!(cluster.pay_account(LAST_REGION, PLAYER), Ok(None));
    assert_eq!(
        cluster.pay_account(REGION_0, PLAYER),
        expect_moved(PLAYER, LAST_REGION)
    );
}

#[test]
fn a_shard_that_loses_commits_reads_the_regions_again() {
    let mut cluster = start_cluster();
    let account = find_shard_account(1);
    cluster.lose_commits(5, |cluster| {
        assert_eq!(cluster.pay_account(REGION_0, account), Ok(None));
    });
    cluster.wait_until(20, |cluster| {
        cluster.pay_account(LAST_REGION, account).is_ok()
    });
    assert_eq!(
        cluster.pay_account(LAST_REGION, account),
        expect_moved(account, REGION_0)
    );
}

#[test]
fn a_region_that_loses_commits_leaves_no_second_grant_and_no_unusable_id() {
    let mut cluster = start_cluster();
    let [departed, arrived] =
        std::array::from_fn(|index| list_shard_accounts(1).nth(index).unwrap());
    assert_eq!(cluster.pay_account(RegionId(3), arrived), Ok(None));
    cluster.lose_commits(0, |cluster| {
        cluster.carry_account(arrived, 3, 2);
        cluster.wait_until(10, |cluster| cluster.count_departures(3) == 0);
        assert_eq!(cluster.pay_account(RegionId(2), departed), Ok(None));
        cluster.carry_account(departed, 2, 3);
        cluster.run_for(Duration::from_millis(20));
    });
    cluster.run_for(10 * SECOND);
    assert_eq!(
        cluster.pay_account(LAST_REGION, departed),
        expect_moved(departed, RegionId(3))
    );
    assert_eq!(cluster.pay_account(LAST_REGION, arrived), Ok(None));
}

#[test]
fn shards_heal_and_leave_a_drained_node() {
    let mut cluster = start_cluster();
    let accounts = [0, 1].map(find_shard_account);
    assert_eq!(
        cluster.execute_batch(REGION_0, accounts.map(pay_account).into()),
        [Ok(None), Ok(None)]
    );
    cluster.wipe_node(3);
    let drain = ControlRequest::SetMemberState {
        node: NodeId(6),
        state: MemberState::Draining,
    };
    cluster.execute_control(0, drain).unwrap();
    cluster.wait_until(60, |cluster| {
        cluster.get_status(0).shards.iter().all(|shard| {
            let is_moved = |node: &NodeId| ![3, 6].contains(&node.0);
            shard.group.healthy_replica_count == 3 && shard.group.replica_nodes.iter().all(is_moved)
        })
    });
    for account in accounts {
        assert_eq!(cluster.locate_account(account, None), Some((0, 1)));
    }
}

#[test]
fn closing_one_copy_of_a_duplicate_id_keeps_the_other_registered() {
    for is_confirmed in [false, true] {
        let mut cluster = start_cluster_from(|snapshots| {
            import_accounts(&mut snapshots[0], [PLAYER]);
            import_accounts(&mut snapshots[1], [PLAYER]);
        });
        cluster.wait_until(10, |cluster| {
            !is_confirmed || !cluster.list_duplicates().is_empty()
        });
        let close = Operation::CloseAccount { account: PLAYER };
        assert_eq!(cluster.execute_batch(REGION_0, vec![close]), [Ok(None)]);
        // Both this search and the region report the closure.
        assert_eq!(cluster.locate_account(PLAYER, Some(REGION_0)), Some((1, 0)));
        cluster.wait_until(10, |cluster| cluster.count_departures(0) == 0);
        assert_eq!(
            cluster.pay_account(LAST_REGION, PLAYER),
            expect_moved(PLAYER, REGION_1)
        );
    }
}

#[test]
fn a_closed_id_leaves_no_record_and_can_be_created_anywhere_at_once() {
    let mut cluster = start_cluster();
    let close = Operation::CloseAccount { account: PLAYER };
    let absent = Ok(Some(Refusal::AccountNotFound { account: PLAYER }));
    // Each region keeps a forwarding record or a closure from an earlier round.
    for (round, (from, to)) in [(0, 8), (8, 4), (0, 1), (4, 0), (8, 1), (2, 3)]
        .into_iter()
        .enumerate()
    {
        assert_eq!(cluster.pay_account(RegionId(from), PLAYER), Ok(None));
        assert_eq!(
            cluster.pay_account(RegionId(6), PLAYER),
            expect_moved(PLAYER, RegionId(from))
        );
        cluster.carry_account(PLAYER, from, to);
        let refusal = Refusal::AccountNotEmpty {
            account: PLAYER,
            balance_count: 1,
            offer_count: 0,
        };
        let sink = Operation::Sink {
            from: Location::Account(PLAYER),
            quantity: ORE,
            amount: 1,
            reason: "fee".to_owned(),
        };
        let outcomes =
            cluster.execute_batch(RegionId(to), vec![close.clone(), sink, close.clone()]);
        assert_eq!(outcomes, [Ok(Some(refusal)), Ok(None), Ok(None)]);
        if round % 2 == 1 {
            assert_eq!(cluster.locate_account(PLAYER, None), None);
            assert_eq!(
                cluster.execute_batch(RegionId(to), vec![close.clone()]),
                std::slice::from_ref(&absent)
            );
        }
        cluster.run_for(Duration::from_millis(20));
    }
    cluster.wait_until(20, |cluster| {
        let status = cluster.get_status(0);
        (0..9).all(|region| cluster.count_departures(region) == 0)
            && (status.shards.iter()).all(|shard| shard.status.as_ref().unwrap().entry_count == 0)
    });
}
