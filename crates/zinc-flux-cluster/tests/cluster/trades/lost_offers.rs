//! A salvage takes no live offer for a lost one.

use std::collections::BTreeMap;

use zinc_flux_ledger::{LostOffer, RegionId, SettledCut};

use super::{CANCEL, SELLER, build_offer, start_market};
use crate::harness::TestCluster;

fn list_lost_offers(cluster: &mut TestCluster) -> Vec<(RegionId, LostOffer)> {
    let states = BTreeMap::from_iter((0..9).map(|id| (RegionId(id), cluster.get_state(id))));
    SettledCut::list_lost_offers(&states, &Default::default())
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
