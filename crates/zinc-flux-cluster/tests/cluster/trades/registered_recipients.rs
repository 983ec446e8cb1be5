//! Transfers that leave on the registry's entry, without a request to the recipient's region.

use super::*;
use crate::accounts::find_shard_account;

/// Returns a market with an empty account, which shard 1 on nodes 3 to 5 knows to be in region 8.
fn start_with_recipient() -> (TestCluster, AccountId) {
    let (mut cluster, account) = (start_market(), find_shard_account(1));
    cluster.apply_command(7, [build_put(account, "name", 1), build_carry(account, 8)]);
    cluster.run_for(Duration::from_secs(6));
    (cluster, account)
}

fn pay_recipient(cluster: &mut TestCluster, to_account: AccountId) -> Outcome {
    let transfer = Operation::Transfer {
        account: SELLER,
        to_account,
        assets: select_assets(5, &[]),
    };
    cluster.execute_operations(0, &[transfer])
}

#[test]
fn a_transfer_needs_no_answer_from_its_receiver_until_that_has_been_down_for_long() {
    let (mut cluster, account) = start_with_recipient();
    (6..9).for_each(|node| cluster.kill_process(node));
    assert_eq!(pay_recipient(&mut cluster, account), Ok(None));
    cluster.run_for(Duration::from_secs(11));
    let outcome = pay_recipient(&mut cluster, account);
    assert_eq!(outcome, expect_unresolved(account));
    (6..9).for_each(|node| cluster.start_node(node));
    cluster.wait_for_holdings([95, 100], SELLER);
    cluster.wait_until(10, |cluster| {
        cluster.read_account(account).get_balance(ORE) == 5
    });
}

#[test]
fn a_transfer_follows_carries_that_the_registry_lacks() {
    let (mut cluster, account) = start_with_recipient();
    cluster.apply_command(8, [build_carry(account, 2)]);
    cluster.apply_command(2, [build_carry(account, 5)]);
    assert_eq!(pay_recipient(&mut cluster, account), Ok(None));
    cluster.run_for(DELIVERY_DURATION);
    assert_eq!(cluster.read_account(account).get_balance(ORE), 5);
}

#[test]
fn a_transfer_after_a_closure_is_refused_although_its_report_is_slow() {
    let (mut cluster, account) = start_with_recipient();
    (3..6).for_each(|node| cluster.delay_packets(8, node, 200));
    cluster.apply_command(8, [Operation::CloseAccount { account }]);
    let refusal = Refusal::RecipientNotFound { account };
    assert_eq!(pay_recipient(&mut cluster, account), Ok(Some(refusal)));
}

#[test]
fn a_closure_inside_a_tick_is_reported_at_once() {
    let (mut cluster, account) = start_with_recipient();
    let command = cluster.build_command(1, Operation::CloseAccount { account });
    assert_eq!(cluster.execute_in_tick(RegionId(8), &command), Ok(None));
    let refusal = Refusal::RecipientNotFound { account };
    assert_eq!(pay_recipient(&mut cluster, account), Ok(Some(refusal)));
}

#[test]
fn a_closure_needs_no_registry_and_a_transfer_that_misses_it_returns() {
    let (mut cluster, account) = start_with_recipient();
    cluster.set_partition(6..9, 1);
    cluster.apply_command(8, [Operation::CloseAccount { account }]);
    assert_eq!(pay_recipient(&mut cluster, account), Ok(None));
    cluster.set_partition(6..9, 0);
    cluster.wait_for_holdings([100, 100], SELLER);
    assert_eq!(cluster.list_notices(0), [NoticeKind::TransferReturned]);
}

#[test]
fn an_acceptance_that_waits_for_its_offer_joins_the_same_record() {
    let mut cluster = start_market();
    cluster.is_ticking = false;
    cluster.delay_packets(0, 8, 40);
    cluster.apply_command(0, [build_offer(600)]);
    let applied_index = cluster.get_state(8).get_applied_index();
    cluster.apply_command(8, [build_acceptance()]);
    let state = cluster.get_state(8);
    let entries = state.read_feed(0, usize::MAX).entries;
    assert_eq!(entries.len(), 3);
    assert_eq!(state.get_applied_index(), applied_index + 1);
}

#[test]
fn a_transfer_to_an_id_that_is_only_claimed_is_refused() {
    let (mut cluster, account) = (start_market(), find_shard_account(1));
    let request = RegionRequest::ClaimAccounts(vec![account]);
    (cluster.execute_region_request(RegionId(8), request)).unwrap();
    let refusal = Refusal::RecipientNotFound { account };
    assert_eq!(pay_recipient(&mut cluster, account), Ok(Some(refusal)));
}
