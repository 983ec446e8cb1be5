//! A salvage ends the offers that missing commits have lost, and no other.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{LostOffer, NoticeKind, Operation, RegionId, SettledCut};

use super::{CANCEL, SELLER, build_offer, build_transfer, start_market};
use crate::harness::TestCluster;

fn list_lost_offers(cluster: &mut TestCluster) -> Vec<(RegionId, LostOffer)> {
    let states = BTreeMap::from_iter((0..9).map(|id| (RegionId(id), cluster.get_state(id))));
    SettledCut::list_lost_offers(&states, &Default::default())
}

#[test]
fn a_lost_offer_ends_once_and_its_account_can_then_close() {
    let mut cluster = start_market();
    cluster.lose_commits(8, |cluster| {
        cluster.apply_command(0, [build_offer(600)]);
        cluster.run_for(Duration::from_secs(1));
    });
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.list_notices(0), [NoticeKind::OfferLost]);
    let closure = Operation::CloseAccount { account: SELLER };
    for operation in [build_transfer(99, &[]), closure] {
        assert_eq!(
            cluster.execute_batch(RegionId(0), vec![operation]),
            [Ok(None)]
        );
    }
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
