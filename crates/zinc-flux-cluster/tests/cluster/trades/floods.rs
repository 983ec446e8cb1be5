//! Many transfers at once.

use zinc_flux_ledger::limits::MAX_DELIVERY_COUNT;

use super::*;
use crate::accounts::import_accounts;

const FIRST_RECIPIENT: u64 = 1000;
const BATCH_LENGTH: usize = 500;

/// The seller in region 0 has 2^20 ore, and each recipient in region 8 has what the import gives it.
fn start_with_recipients(recipient_count: usize) -> TestCluster {
    let recipients = (FIRST_RECIPIENT..).take(recipient_count).map(AccountId);
    let mut cluster =
        start_cluster_from(|snapshots| import_accounts(&mut snapshots[8], recipients));
    cluster.apply_command(0, [build_source(SELLER, 1 << 20)]);
    cluster
}

fn build_payment(recipient_index: usize, amount: u64) -> Operation {
    Operation::Transfer {
        account: SELLER,
        to_account: AccountId(FIRST_RECIPIENT + recipient_index as u64),
        assets: select_assets(amount, &[]),
    }
}

/// Submits one command per operation at once, through the nodes of region 0, and expects each to be applied.
fn apply_concurrently(cluster: &mut TestCluster, operations: Vec<Operation>) {
    let commands = (0..).zip(operations);
    let commands =
        Vec::from_iter(commands.map(|(index, operation)| cluster.build_command(index, operation)));
    let ids = (0..3)
        .cycle()
        .zip(commands.chunks(BATCH_LENGTH))
        .map(|(node, batch)| {
            let request = RegionRequest::ExecuteCommands(batch.to_vec());
            cluster.submit_request(node, Request::Region(RegionId(0), request))
        });
    for id in Vec::from_iter(ids) {
        let response = expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
        for result in expect_variant!(response, RegionResponse::Commands) {
            assert_eq!(result.map(to_refusal), Ok(None));
        }
    }
}

fn list_balances(cluster: &mut TestCluster) -> Vec<u64> {
    let state = cluster.get_state(8);
    Vec::from_iter(
        state
            .get_accounts()
            .values()
            .map(|account| account.get_balance(ORE)),
    )
}

#[test]
fn more_transfers_than_an_outbox_holds_reach_distinct_accounts_without_an_error() {
    let transfer_count = MAX_DELIVERY_COUNT + 3000;
    let mut cluster = start_with_recipients(transfer_count);
    let expected = Vec::from_iter(
        list_balances(&mut cluster)
            .iter()
            .map(|balance| balance + 2),
    );
    let payments = (0..transfer_count).map(|index| build_payment(index, 2));
    apply_concurrently(&mut cluster, payments.collect());
    cluster.wait_until(5, |cluster| list_balances(cluster) == expected);
    cluster.assert_balanced(4);
}

#[test]
fn a_payment_that_overflows_returns_and_the_others_of_its_batch_arrive() {
    let mut cluster = start_with_recipients(3);
    let balances = list_balances(&mut cluster);
    let full_account = AccountId(FIRST_RECIPIENT + 1);
    cluster.apply_command(8, [build_source(full_account, u64::MAX - balances[1] - 5)]);
    let payments = [0, 1, 1, 2, 0].map(|index| build_payment(index, 3));
    apply_concurrently(&mut cluster, payments.into());
    cluster.run_for(Duration::from_secs(1));
    let expected = [balances[0] + 6, u64::MAX - 2, balances[2] + 3];
    assert_eq!(list_balances(&mut cluster), expected);
    assert_eq!(cluster.list_notices(8), [NoticeKind::TransferArrived; 4]);
    assert_eq!(cluster.list_notices(0), [NoticeKind::TransferReturned]);
    assert_eq!(
        cluster.read_account(SELLER).get_balance(ORE),
        (1 << 20) - 12
    );
    cluster.assert_balanced(4);
}

#[test]
fn a_payer_that_closes_or_leaves_during_the_search_gets_a_final_refusal() {
    let (account, to_region) = (AccountId(7), RegionId(4));
    for (departure, expected) in [
        (
            Operation::CloseAccount { account },
            Refusal::AccountNotFound { account },
        ),
        (
            build_carry(account, 4),
            Refusal::AccountMoved { account, to_region },
        ),
    ] {
        let mut cluster = start_with_recipients(16);
        cluster.apply_command(0, [build_put(account, "sword", 1)]);
        (3..6).for_each(|node| cluster.delay_packets(node, 0, 100));
        let transfer = Operation::Transfer {
            account,
            to_account: (list_shard_accounts(1).find(|id| id.0 >= FIRST_RECIPIENT)).unwrap(),
            assets: select_assets(0, &["sword"]),
        };
        let request = RegionRequest::ExecuteCommands(vec![cluster.build_command(1, transfer)]);
        let id = cluster.submit_request(0, Request::Region(RegionId(0), request));
        cluster.run_for(Duration::from_millis(10));
        cluster.apply_command(0, [departure]);
        let response = expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
        let result = expect_variant!(response, RegionResponse::Commands).remove(0);
        assert_eq!(result.map(to_refusal), Ok(Some(expected)));
    }
}

#[test]
fn sustained_payments_to_a_slow_region_share_commits_and_occasional_ones_do_not_wait() {
    let mut cluster = start_with_recipients(1);
    let pay_recipient = |cluster: &mut TestCluster| {
        cluster.apply_command(0, [build_payment(0, 1)]);
        cluster.run_for(Duration::from_millis(5));
    };
    let initial_balance = list_balances(&mut cluster)[0];
    for count in 1..=10 {
        pay_recipient(&mut cluster);
        assert_eq!(list_balances(&mut cluster), [initial_balance + count]);
    }
    let (start_time, start_index) = (cluster.time, cluster.get_state(8).get_applied_index());
    (0..400).for_each(|_| pay_recipient(&mut cluster));
    cluster.run_for(Duration::from_millis(110));
    assert_eq!(list_balances(&mut cluster), [initial_balance + 410]);
    let record_count = cluster.get_state(8).get_applied_index() - start_index;
    let max_record_count = 20 + (cluster.time - start_time).as_millis() as u64 / 80;
    assert!(record_count <= max_record_count.min(150), "{record_count}");
}
