//! Carries to distant regions, transfers and offers, in a row of nine regions.

mod clocks;
mod floods;
mod lost_offers;
mod merges;
mod offer_ids;
mod outdated_clocks;
mod registered_recipients;

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{HostEventKind, RegionRequest, RegionResponse, Request, Response};
use zinc_flux_ledger::audit::{AuditVerdict, ExportLine};
use zinc_flux_ledger::{
    AcceptedTerms, Account, AccountId, AssetSelection, Assets, Location, Message, MessageKind,
    NoticeKind, OfferId, OfferTerms, Operation, Refusal, RegionId, RegionState, StateEntry,
};

use crate::accounts::{
    Outcome, expect_unresolved, list_shard_accounts, start_cluster, start_cluster_from, to_refusal,
};
use crate::audit::take_backup;
use crate::harness::{ORE, SlowPath, TestCluster};
use crate::player::expect_variant;

/// The seller starts in region 0, and the buyer in region 8.
pub const SELLER: AccountId = AccountId(1);
pub const BUYER: AccountId = AccountId(2);
const OFFER: OfferId = OfferId(9);
pub const CANCEL: Operation = Operation::CancelOffer {
    account: SELLER,
    offer: OFFER,
};
const OFFER_NOT_FOUND: Outcome = Ok(Some(Refusal::OfferNotFound {
    from_account: SELLER,
    offer: OFFER,
}));
const DELIVERY_DURATION: Duration = Duration::from_millis(50);

fn build_source(account: AccountId, amount: u64) -> Operation {
    Operation::Source {
        to: Location::Account(account),
        quantity: ORE,
        amount,
        reason: "wage".to_owned(),
    }
}

fn build_put(account: AccountId, key: &str, length: usize) -> Operation {
    Operation::Put {
        account: Some(account),
        key: key.to_owned(),
        value: vec![7; length].into(),
        expected_version: None,
    }
}

fn select_assets(amount: u64, keys: &[&str]) -> AssetSelection {
    AssetSelection {
        entries: keys.iter().map(|&key| (key.to_owned(), None)).collect(),
        ..AssetSelection::from_amount(ORE, amount)
    }
}

fn build_transfer(amount: u64, keys: &[&str]) -> Operation {
    Operation::Transfer {
        account: SELLER,
        to_account: BUYER,
        assets: select_assets(amount, keys),
    }
}

/// Offers the sword and 1 ore for 30 ore.
pub fn build_offer(timeout_s: u32) -> Operation {
    let (give, take) = (select_assets(1, &["sword"]), select_assets(30, &[]));
    Operation::Offer {
        account: SELLER,
        offer: OFFER,
        to_account: BUYER,
        terms: Box::new(OfferTerms {
            give,
            take,
            timeout_s,
        }),
    }
}

/// Accepts the terms of [`build_offer`].
pub fn build_acceptance() -> Operation {
    let mut give = Assets::from_amount(ORE, 1);
    let (version, value) = (0, vec![7; 5].into());
    give.entries
        .insert("sword".to_owned(), StateEntry { version, value });
    let take = select_assets(30, &[]);
    Operation::AcceptOffer {
        account: BUYER,
        from_account: SELLER,
        offer: OFFER,
        terms: Box::new(AcceptedTerms { give, take }),
    }
}

fn build_carry(account: AccountId, to_region: u32) -> Operation {
    let to_region = RegionId(to_region);
    Operation::Carry { account, to_region }
}

/// Starts a world in which both accounts have 100 ore, and the seller has a sword.
pub fn start_market() -> TestCluster {
    let mut cluster = start_cluster();
    cluster.apply_command(
        0,
        [build_source(SELLER, 100), build_put(SELLER, "sword", 5)],
    );
    cluster.apply_command(8, [build_source(BUYER, 100)]);
    cluster
}

impl TestCluster {
    fn try_command(
        &mut self,
        region: u32,
        operations: impl IntoIterator<Item = Operation>,
    ) -> Outcome {
        let mut command = self.build_command(0, CANCEL);
        command.operations = operations.into_iter().collect();
        // No test delays the packets of node 6.
        let request = Request::Region(
            RegionId(region),
            RegionRequest::ExecuteCommands(vec![command]),
        );
        let response = expect_variant!(self.execute_request(6, request).unwrap(), Response::Region);
        expect_variant!(response, RegionResponse::Commands)
            .remove(0)
            .map(to_refusal)
    }

    #[track_caller]
    fn apply_command(&mut self, region: u32, operations: impl IntoIterator<Item = Operation>) {
        assert_eq!(self.try_command(region, operations), Ok(None));
    }

    fn read_account(&mut self, account: AccountId) -> Account {
        let region_hint = None;
        let response = self.execute_request(
            4,
            Request::LocateAccount {
                account,
                region_hint,
            },
        );
        expect_variant!(response.unwrap(), Response::AccountLocation)
            .unwrap()
            .account
    }

    /// Waits for both accounts to have `balances`, no offers, and the sword at `sword_owner`.
    #[track_caller]
    pub fn wait_for_holdings(&mut self, balances: [u64; 2], sword_owner: AccountId) {
        self.wait_until(10, |cluster| {
            [SELLER, BUYER]
                .into_iter()
                .zip(balances)
                .all(|(id, balance)| {
                    let account = cluster.read_account(id);
                    (
                        account.get_balance(ORE),
                        account.state.contains_key("sword"),
                        account.offers.count_offers(),
                    ) == (balance, id == sword_owner, 0)
                })
        });
        self.assert_balanced(4);
    }

    fn get_state(&mut self, region: u32) -> RegionState {
        let leader = self.wait_for_leader(RegionId(region));
        self.get_core(leader)
            .get_region_state(RegionId(region))
            .unwrap()
            .into_owned()
    }

    fn list_notices(&mut self, region: u32) -> Vec<NoticeKind> {
        let entries = self
            .get_state(region)
            .read_feed(0, usize::MAX)
            .entries
            .into_iter();
        let notices = entries.filter_map(|entry| match &entry.command.operations[0] {
            Operation::Notice(notice) => Some(notice.kind),
            _ => None,
        });
        notices.collect()
    }

    /// Delays the packets from the leader of region `from` to that of `to`.
    fn delay_packets(&mut self, from: usize, to: u32, delay_ms: u64) {
        (self.nodes[from].peer_delays).insert(to, Duration::from_millis(delay_ms));
    }
}

#[test]
fn a_transfer_arrives_with_its_entry_a_notice_and_a_host_event() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_transfer(5, &["sword"])]);
    cluster.run_for(DELIVERY_DURATION);
    assert_eq!(cluster.list_notices(8), [NoticeKind::TransferArrived]);
    let expected_event = HostEventKind::AccountNotified {
        kind: NoticeKind::TransferArrived,
        account: BUYER,
        sequence: 2,
    };
    assert!((cluster.nodes[8].events.iter()).any(|event| event.kind == expected_event));
    cluster.wait_for_holdings([95, 105], BUYER);
}

#[test]
fn bad_input_is_refused_and_changes_nothing() {
    let mut cluster = start_market();
    let (account, unknown_account) = (SELLER, AccountId(77));
    let misaddressed = Operation::Transfer {
        account,
        to_account: unknown_account,
        assets: select_assets(0, &[]),
    };
    for (operation, refusal) in [
        (
            misaddressed,
            Refusal::RecipientNotFound {
                account: unknown_account,
            },
        ),
        (
            build_transfer(0, &["shield"]),
            Refusal::EntryNotFound {
                account,
                key: "shield".to_owned(),
            },
        ),
        (
            build_carry(SELLER, 9),
            Refusal::UnknownRegion {
                to_region: RegionId(9),
            },
        ),
        (
            build_offer(5),
            Refusal::OfferExists {
                from_account: account,
                offer: OFFER,
            },
        ),
        (
            Operation::CloseAccount { account },
            Refusal::AccountNotEmpty {
                account,
                balance_count: 0,
                offer_count: 1,
            },
        ),
    ] {
        let operations = [build_transfer(99, &[]), build_offer(5), operation];
        assert_eq!(cluster.try_command(0, operations), Ok(Some(refusal)));
    }
    assert_eq!(
        cluster.try_command(8, [build_acceptance()]),
        OFFER_NOT_FOUND
    );
    assert_eq!(cluster.try_command(0, [CANCEL]), OFFER_NOT_FOUND);
    cluster.wait_for_holdings([100, 100], SELLER);
}

#[test]
fn a_transfer_inside_a_tick_works_in_the_next_tick() {
    let mut cluster = start_market();
    let command = cluster.build_command(1, build_transfer(5, &[]));
    assert_eq!(
        cluster.execute_in_tick(RegionId(0), &command),
        expect_unresolved(BUYER)
    );
    assert_eq!(cluster.execute_in_tick(RegionId(0), &command), Ok(None));
    cluster.wait_for_holdings([95, 105], SELLER);
}

#[test]
fn a_transfer_follows_its_account_and_waits_when_it_is_ahead() {
    let mut cluster = start_market();
    cluster.delay_packets(0, 8, 40);
    cluster.apply_command(0, [build_transfer(5, &[])]);
    cluster.apply_command(8, [build_carry(BUYER, 3)]);
    cluster.wait_for_holdings([95, 105], SELLER);

    // The payer's region knows a location that a second, delayed carry has outdated.
    cluster.delay_packets(3, 7, 150);
    cluster.apply_command(3, [build_carry(BUYER, 7)]);
    cluster.apply_command(0, [build_transfer(5, &[])]);
    cluster.wait_for_holdings([90, 110], SELLER);
    assert_eq!(
        cluster.list_notices(7),
        [NoticeKind::AccountArrived, NoticeKind::TransferArrived]
    );

    let mut cluster = start_market();
    cluster.delay_packets(8, 3, 150);
    cluster.apply_command(8, [build_carry(BUYER, 3)]);
    cluster.apply_command(0, [build_transfer(5, &[])]);
    cluster.run_for(Duration::from_millis(10));
    assert_eq!(cluster.get_state(3).build_cut_report().held_totals, [5]);
    cluster.wait_for_holdings([95, 105], SELLER);
    assert_eq!(
        cluster.list_notices(3),
        [NoticeKind::AccountArrived, NoticeKind::TransferArrived]
    );
}

#[test]
fn an_undeliverable_transfer_returns_and_delays_nothing_behind_it() {
    let mut cluster = start_market();
    cluster.apply_command(8, [build_source(BUYER, u64::MAX - 110)]);
    cluster.apply_command(
        0,
        [
            build_transfer(11, &["sword"]),
            build_transfer(10, &[]),
            build_carry(SELLER, 5),
        ],
    );
    cluster.run_for(DELIVERY_DURATION);
    assert_eq!(cluster.list_notices(8), [NoticeKind::TransferArrived]);
    cluster.wait_for_holdings([90, u64::MAX], SELLER);
    assert_eq!(
        cluster.list_notices(5),
        [NoticeKind::AccountArrived, NoticeKind::TransferReturned]
    );
}

#[test]
fn a_region_holds_and_names_a_transfer_whose_accounts_are_both_closed() {
    let mut cluster = start_market();
    cluster.delay_packets(0, 8, 40);
    cluster.apply_command(
        0,
        [
            build_transfer(100, &["sword"]),
            Operation::CloseAccount { account: SELLER },
        ],
    );
    let deposit = Operation::Move {
        from: Location::Account(BUYER),
        to: Location::Cell(9),
        quantity: ORE,
        amount: 100,
    };
    cluster.apply_command(8, [deposit, Operation::CloseAccount { account: BUYER }]);
    cluster.wait_until(20, |cluster| {
        cluster.read_status(RegionId(8)).undeliverable_accounts == [SELLER]
    });
    let line = ExportLine::from_snapshot(1, &take_backup(&mut cluster)[8]).unwrap();
    assert_eq!(line.held["ore"], "100");
    cluster.assert_balanced(4);

    cluster.apply_command(4, [build_source(SELLER, 1), build_source(BUYER, 1)]);
    cluster.wait_for_holdings([101, 1], SELLER);
    assert_eq!(cluster.read_status(RegionId(8)).undeliverable_accounts, []);
}

#[test]
fn a_trade_takes_two_requests_in_one_region_or_two() {
    for buyer_region in [0, 7] {
        let mut cluster = start_market();
        cluster.apply_command(8, [build_carry(BUYER, buyer_region)]);
        cluster.delay_packets(0, 7, 40);
        cluster.apply_command(0, [build_offer(600)]);
        cluster.apply_command(buyer_region, [build_acceptance()]);
        assert_eq!(
            cluster.try_command(buyer_region, [build_acceptance()]),
            OFFER_NOT_FOUND
        );
        cluster.wait_for_holdings([129, 71], BUYER);
        assert_eq!(
            cluster.list_notices(0).pop(),
            Some(NoticeKind::OfferAccepted)
        );
    }
}

#[test]
fn an_offer_travels_with_its_account_and_expires_after_a_failover() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_offer(5)]);
    cluster.run_for(DELIVERY_DURATION);
    cluster.apply_command(8, [build_carry(BUYER, 7)]);
    cluster.apply_command(7, [build_carry(BUYER, 5)]);
    cluster.assert_balanced(4);
    cluster.kill_process(5);
    assert_eq!(cluster.read_account(BUYER).offers.count_offers(), 1);
    cluster.wait_for_holdings([100, 100], SELLER);
    assert_eq!(cluster.list_notices(0), [NoticeKind::OfferExpired]);
    assert_eq!(
        cluster.try_command(5, [build_acceptance()]),
        OFFER_NOT_FOUND
    );
}

#[test]
fn exactly_one_of_a_cancellation_and_an_acceptance_wins() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_offer(600), CANCEL]);
    cluster.wait_for_holdings([100, 100], SELLER);
    assert_eq!(
        cluster.try_command(8, [build_acceptance()]),
        OFFER_NOT_FOUND
    );
    assert_eq!(cluster.list_notices(0), [NoticeKind::OfferCancelled]);

    let mut cluster = start_market();
    cluster.apply_command(0, [build_offer(600)]);
    cluster.delay_packets(0, 8, 40);
    cluster.apply_command(0, [CANCEL]);
    cluster.apply_command(8, [build_acceptance()]);
    cluster.wait_for_holdings([129, 71], BUYER);
    assert_eq!(cluster.list_notices(0), [NoticeKind::OfferAccepted]);
}

#[test]
fn a_cancellation_that_overtakes_its_offer_is_repeated() {
    let mut cluster = start_market();
    cluster.delay_packets(0, 8, 150);
    cluster.apply_command(0, [build_offer(600), build_carry(SELLER, 3)]);
    cluster.apply_command(3, [CANCEL]);
    cluster.run_for(DELIVERY_DURATION);
    assert_eq!(
        (
            cluster.list_notices(8),
            cluster.get_state(8).count_delivery_receipts()
        ),
        (vec![], 1)
    );
    cluster.wait_for_holdings([100, 100], SELLER);
}

#[test]
fn a_cancellation_outlasts_any_delay_of_its_offer() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_carry(SELLER, 3)]);
    cluster.run_for(DELIVERY_DURATION);
    // The offer stays in the outbox of region 3, whose nodes stop once the seller has left.
    cluster.delay_packets(3, 8, 40);
    cluster.apply_command(3, [build_offer(600), build_carry(SELLER, 7)]);
    cluster.nodes[3].blocked_peers = vec![8];
    cluster.run_for(Duration::from_millis(10));
    (3..6).for_each(|node| cluster.kill_process(node));
    cluster.apply_command(7, [build_carry(SELLER, 8)]);
    cluster.run_for(DELIVERY_DURATION);
    cluster.apply_command(8, [CANCEL]);
    cluster.run_for(Duration::from_secs(450));
    assert!(!cluster.list_notices(8).contains(&NoticeKind::OfferArrived));
    cluster.nodes[3].blocked_peers.clear();
    (3..6).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(5));
    cluster.wait_for_holdings([100, 100], SELLER);
    assert_eq!(
        cluster.list_notices(8).pop(),
        Some(NoticeKind::OfferCancelled)
    );
}

#[test]
fn assets_reach_an_account_whose_former_region_is_down() {
    for delay in [DELIVERY_DURATION, Duration::from_secs(6)] {
        let mut cluster = start_market();
        cluster.apply_command(0, [build_carry(SELLER, 7)]);
        cluster.apply_command(8, [build_carry(BUYER, 0)]);
        cluster.run_for(Duration::from_secs(6));
        cluster.apply_command(7, [build_offer(600), build_carry(SELLER, 4)]);
        cluster.run_for(delay);
        (6..9).for_each(|node| cluster.kill_process(node));
        // The next leader of region 4 must report the arrival.
        cluster.kill_process(4);
        cluster.start_node(4);
        assert_eq!(
            cluster.execute_batch(RegionId(0), vec![build_acceptance()]),
            [Ok(None)]
        );
        cluster.wait_until(15, |cluster| {
            cluster.get_state(4).get_accounts()[&SELLER].get_balance(ORE) == 129
        });
        let transfer = Operation::Transfer {
            account: BUYER,
            to_account: SELLER,
            assets: select_assets(5, &[]),
        };
        assert_eq!(
            cluster.execute_batch(RegionId(0), vec![transfer]),
            [Ok(None)]
        );
        cluster.run_for(DELIVERY_DURATION);
        assert_eq!(cluster.read_account(SELLER).get_balance(ORE), 134);
    }
}

#[test]
fn a_snapshot_has_the_arrivals_that_a_new_leader_must_report() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_carry(SELLER, 4)]);
    cluster.run_for(DELIVERY_DURATION);
    let state = cluster.get_state(4);
    let arrivals = state.list_arrivals(None, usize::MAX);
    assert_eq!(arrivals.len(), 1);
    let mut state = RegionState::decode_snapshot(&state.encode_snapshot()).unwrap();
    assert_eq!(state.list_arrivals(None, usize::MAX), arrivals);
    state.reset_for_restore();
    assert_eq!(state.list_arrivals(None, usize::MAX), []);
}

#[test]
#[should_panic(expected = "the transfer waits")]
fn a_transfer_in_the_outbox_to_a_failed_region_follows_its_recipient() {
    let mut cluster = start_market();
    cluster.delay_packets(0, 8, 40);
    cluster.apply_command(0, [build_transfer(5, &[])]);
    (6..9).for_each(|node| cluster.nodes[node].blocked_peers = vec![0, 1, 2]);
    cluster.apply_command(8, [build_carry(BUYER, 4)]);
    (6..9).for_each(|node| cluster.kill_process(node));
    cluster.run_for(Duration::from_secs(30));
    let balance = cluster.get_state(4).get_accounts()[&BUYER].get_balance(ORE);
    assert_eq!(balance, 105, "the transfer waits");
}

#[test]
fn a_price_needs_no_registry_while_its_payee_stays_in_one_region() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_carry(SELLER, 6)]);
    cluster.apply_command(6, [build_offer(600)]);
    cluster.run_for(Duration::from_secs(6));
    (0..6).for_each(|node| cluster.kill_process(node));
    cluster.apply_command(8, [build_acceptance()]);
    cluster.run_for(DELIVERY_DURATION);
    assert_eq!(
        cluster.list_notices(6).pop(),
        Some(NoticeKind::OfferAccepted)
    );
}

#[test]
fn a_price_that_does_not_fit_is_held_for_its_payee() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_offer(600), build_source(SELLER, u64::MAX - 99)]);
    cluster.apply_command(8, [build_acceptance()]);
    cluster.wait_until(20, |cluster| {
        cluster.read_status(RegionId(0)).undeliverable_accounts == [SELLER]
    });
    cluster.apply_command(0, [build_transfer(30, &[]), build_carry(SELLER, 2)]);
    cluster.wait_for_holdings([u64::MAX, 101], BUYER);
}

#[test]
fn a_message_behind_ten_thousand_undeliverable_ones_arrives() {
    let mut backup = take_backup(&mut start_market());
    let mut state = RegionState::decode_snapshot(&backup[0]).unwrap();
    for amount in std::iter::repeat_n(u64::MAX, 10_000).chain([5]) {
        state.import_message(Message {
            from_account: BUYER,
            to_account: SELLER,
            kind: MessageKind::Return,
            assets: Assets {
                amounts: [(ORE, amount)].into(),
                ..Assets::default()
            },
        });
    }
    backup[0] = state.encode_snapshot().into();
    start_cluster_from(|snapshots| *snapshots = backup).wait_for_holdings([105, 100], SELLER);
}

#[test]
fn a_restored_backup_completes_each_delivery_once() {
    for is_applied in [false, true] {
        let mut cluster = start_market();
        for _ in 0..3 {
            cluster.apply_command(0, [build_transfer(1, &[])]);
            cluster.assert_balanced(4);
        }
        cluster.apply_command(0, [build_offer(600), build_carry(SELLER, 2)]);
        cluster.run_for(DELIVERY_DURATION);
        let (from, to) = if is_applied { (7, 2) } else { (2, 7) };
        cluster.delay_packets(from, to, 150);
        cluster.apply_command(2, [build_carry(SELLER, 7)]);
        cluster.run_for(Duration::from_millis(10));
        let backup = take_backup(&mut cluster);
        let [sender, receiver] =
            [2, 7].map(|region| ExportLine::from_snapshot(1, &backup[region]).unwrap());
        assert_eq!(sender.deliveries.unwrap().pending["ore"], "96");
        assert_eq!(receiver.accounts.len(), usize::from(is_applied));

        let mut restored = start_cluster_from(|snapshots| *snapshots = backup);
        restored.apply_command(8, [build_acceptance()]);
        restored.apply_command(7, [build_transfer(1, &[])]);
        restored.wait_for_holdings([125, 75], BUYER);
    }
}

#[test]
fn audits_release_the_receipts() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_transfer(5, &[])]);
    cluster.run_for(Duration::from_secs(3));
    for expected_count in [1, 1, 0] {
        assert_eq!(
            cluster.get_state(8).count_delivery_receipts(),
            expected_count
        );
        assert_eq!(
            cluster.run_audit(4, false).result.verdict,
            AuditVerdict::Balanced
        );
        cluster.run_for(DELIVERY_DURATION);
    }
    cluster.apply_command(0, [build_transfer(5, &[])]);
    cluster.wait_for_holdings([90, 110], SELLER);
}

#[test]
fn accounts_that_leave_in_one_command_arrive_in_one_record() {
    let mut cluster = start_cluster();
    let accounts = || list_shard_accounts(0).take(12);
    for account in accounts() {
        cluster.apply_command(
            0,
            ["a", "b", "c"].map(|key| build_put(account, key, 64 << 10)),
        );
    }
    for (from, to) in [(0, 1), (1, 8)] {
        cluster.apply_command(from, accounts().map(|account| build_carry(account, to)));
        let count_accounts = |cluster: &mut TestCluster| {
            Some(cluster.get_state(to).get_accounts().len()).filter(|&count| count > 0)
        };
        assert_eq!(cluster.wait_for(count_accounts), 12);
    }
}

#[test]
fn a_large_carry_crosses_a_slow_path_once_and_blocks_no_later_transfer() {
    let mut cluster = start_market();
    let accounts = || list_shard_accounts(0).take(8);
    for account in accounts() {
        cluster.apply_command(
            0,
            ["a", "b", "c"].map(|key| build_put(account, key, 62_500)),
        );
    }
    // The 1.5 MB take 12 s.
    for (sender, receiver) in
        (0..6).flat_map(|sender| (6..9).map(move |receiver| (sender, receiver)))
    {
        let path = SlowPath {
            byte_duration: Duration::from_micros(8),
            ..SlowPath::default()
        };
        cluster.nodes[sender].slow_paths.insert(receiver, path);
    }
    cluster.execute_batch(
        RegionId(0),
        accounts().map(|account| build_carry(account, 8)).collect(),
    );
    cluster.execute_batch(RegionId(0), vec![build_transfer(5, &[])]);
    cluster.run_for(Duration::from_secs(25));
    assert_eq!(cluster.get_state(0).list_delivery_streams().count(), 0);
    cluster.wait_for_holdings([95, 105], SELLER);
    let sent_byte_count = cluster.nodes[0].slow_paths[&8].sent_byte_count;
    assert!(
        (1_500_000..2_000_000).contains(&sent_byte_count),
        "{sent_byte_count}"
    );
}

#[test]
fn a_group_that_can_never_fit_is_refused_with_its_limit() {
    let mut cluster = start_cluster();
    let keys = ["a", "b", "c", "d"];
    let accounts = || (100..150).map(AccountId);
    for (index, account) in (0..).zip(accounts()) {
        cluster.apply_command(0, keys.map(|key| build_put(account, key, 60_000)));
        for offer in [2 * index, 2 * index + 1].map(OfferId) {
            let terms = Box::new(OfferTerms {
                give: select_assets(0, &keys),
                take: select_assets(1, &[]),
                timeout_s: 600,
            });
            let puts = keys.map(|key| build_put(SELLER, key, 60_000)).into_iter();
            cluster.apply_command(
                0,
                puts.chain([Operation::Offer {
                    account: SELLER,
                    offer,
                    to_account: account,
                    terms,
                }]),
            );
        }
    }
    let refusal = cluster.try_command(0, accounts().map(|account| build_carry(account, 1)));
    let message = refusal.unwrap().unwrap().to_string();
    assert!(
        message.starts_with("the bytes carried by the command"),
        "{message}"
    );
}

#[test]
fn a_thousand_large_accounts_leave_at_once_without_a_refusal() {
    let mut cluster = TestCluster::with_world(3, 4, 1.0);
    let accounts = || (0..1000).map(AccountId);
    cluster.execute_batch(
        RegionId(0),
        accounts()
            .map(|account| build_put(account, "inventory", 20_000))
            .collect(),
    );
    for (from, to) in [(0, 1), (1, 3)] {
        let outcomes = cluster.execute_batch(
            RegionId(from),
            accounts().map(|account| build_carry(account, to)).collect(),
        );
        assert_eq!(outcomes, vec![Ok(None); 1000]);
        cluster.wait_until(1, |cluster| {
            cluster.get_state(to).get_accounts().len() == 1000
        });
    }
}

#[test]
fn a_delivery_brings_the_marker_of_its_sender() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_carry(SELLER, 1)]);
    cluster.is_ticking = false;
    cluster.run_for(Duration::from_millis(100));
    // These nodes hold the directory, or lead the neighbor of region 8.
    for node in [0, 3, 6, 7] {
        cluster.delay_packets(node, 8, 80);
    }
    let request = ControlRequest::Audit {
        retains_state: false,
    };
    let id = cluster.submit_request(0, Request::Control(request));
    cluster.run_for(Duration::from_millis(10));
    cluster.apply_command(1, [build_carry(SELLER, 8)]);
    let response = expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Control);
    let result = expect_variant!(response, ControlResponse::Audit).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
}
