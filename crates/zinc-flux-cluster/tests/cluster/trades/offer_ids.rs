//! The reuse of an offer's ID.

use zinc_flux_ledger::Refusal;

use super::{
    ACCEPT, CANCEL, OFFER, OFFER_NOT_FOUND, SELLER, build_carry, build_offer, start_market,
};

#[test]
fn the_id_of_a_settled_offer_is_refused_in_any_region_after_a_failover() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_offer(600), CANCEL]);
    cluster.wait_for_holdings([100, 100], SELLER);
    for (region, to_region) in [(0, 1), (1, 5)] {
        cluster.apply_command(region, [build_carry(SELLER, to_region)]);
    }
    cluster.wait_for_holdings([100, 100], SELLER);
    cluster.kill_process(5);
    let refusal = Refusal::OfferExists {
        from_account: SELLER,
        offer: OFFER,
    };
    assert_eq!(
        cluster.try_command(5, [build_offer(600)]),
        Ok(Some(refusal))
    );
    assert_eq!(cluster.try_command(8, [ACCEPT]), OFFER_NOT_FOUND);
}
