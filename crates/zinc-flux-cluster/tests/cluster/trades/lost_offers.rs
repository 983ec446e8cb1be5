//! Offers that a lossy recovery discards.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, Request};
use zinc_flux_ledger::{
    CommandKey, LostOffer, NoticeKind, Operation, Refusal, RegionId, SettledCut,
};

use super::{BUYER, CANCEL, OFFER, SELLER, build_carry, build_offer, build_transfer, start_market};
use crate::accounts::list_groups;
use crate::harness::TestCluster;

fn list_lost_offers(cluster: &mut TestCluster) -> Vec<(RegionId, LostOffer)> {
    let states = BTreeMap::from_iter((0..9).map(|id| (RegionId(id), cluster.get_state(id))));
    SettledCut::list_lost_offers(&states, &Default::default())
}

#[test]
fn a_lost_offer_ends_once_and_its_account_can_then_close() {
    let mut cluster = start_market();
    cluster.lose_commits(8, &list_groups([6, 7, 8], None), |cluster| {
        cluster.apply_command(0, [build_offer(600)]);
        cluster.run_for(Duration::from_secs(1));
    });
    cluster.run_for(Duration::from_secs(10));
    let closure = Operation::CloseAccount { account: SELLER };
    let operations = vec![CANCEL, build_transfer(99, &[])];
    assert_eq!(
        cluster.execute_batch(RegionId(0), operations),
        [Ok(None), Ok(None)]
    );
    let outcome = cluster
        .execute_batch(RegionId(0), vec![closure.clone()])
        .remove(0);
    assert!(matches!(outcome, Ok(Some(Refusal::AccountNotEmpty { .. }))));

    let lost_offer = LostOffer {
        account: SELLER,
        offer: OFFER,
        to_account: BUYER,
    };
    assert_eq!(list_lost_offers(&mut cluster), [(RegionId(0), lost_offer)]);
    assert_eq!(
        cluster.execute_batch(RegionId(0), vec![build_carry(SELLER, 4)]),
        [Ok(None)]
    );
    for _ in 0..2 {
        let request = RegionRequest::SettleLostOffer(lost_offer);
        (cluster.execute_region_request(RegionId(0), request)).unwrap();
    }
    cluster.run_for(Duration::from_secs(5));
    let expected = [NoticeKind::AccountArrived, NoticeKind::OfferLost];
    assert_eq!(cluster.list_notices(4), expected);
    assert_eq!(
        cluster.execute_batch(RegionId(4), vec![closure]),
        [Ok(None)]
    );
}

#[test]
fn a_late_copy_of_the_request_does_not_end_a_later_offer() {
    let mut cluster = start_market();
    let request = RegionRequest::SettleLostOffer(LostOffer {
        account: SELLER,
        offer: OFFER,
        to_account: BUYER,
    });
    let key = CommandKey::new(cluster.get_now().unix.as_millis() as u64, 1);
    let request = Request::Region(RegionId(0), request).with_key(|| key);
    cluster.execute_request(0, request.clone()).unwrap();
    cluster.apply_command(0, [build_offer(600)]);
    cluster.execute_request(1, request).unwrap();
    assert_eq!(cluster.execute_batch(RegionId(0), vec![CANCEL]), [Ok(None)]);
}

#[test]
fn an_offer_is_not_lost_in_transit_or_at_its_recipient_or_while_its_refund_returns() {
    let mut cluster = start_market();
    cluster.delay_packets(0, 8, 40);
    cluster.delay_packets(8, 0, 40);
    for operation in [build_offer(600), CANCEL] {
        cluster.apply_command(0, [operation]);
        for _ in 0..300 {
            assert_eq!(list_lost_offers(&mut cluster), []);
            cluster.run_step();
        }
    }
    cluster.wait_for_holdings([100, 100], SELLER);
}
