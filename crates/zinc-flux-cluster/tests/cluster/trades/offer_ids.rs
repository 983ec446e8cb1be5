//! The reuse of an offer's ID.

use zinc_flux_ledger::{Operation, Refusal};

use super::{
    BUYER, CANCEL, OFFER, SELLER, build_acceptance, build_offer, select_assets, start_market,
};

#[test]
fn a_late_acceptance_does_not_take_the_terms_of_a_second_offer_with_its_id() {
    let mut cluster = start_market();
    cluster.apply_command(0, [build_offer(600), CANCEL]);
    cluster.wait_for_holdings([100, 100], SELLER);
    let mut expensive_offer = build_offer(600);
    if let Operation::Offer { terms, .. } = &mut expensive_offer {
        terms.take = select_assets(90, &[]);
    }
    cluster.apply_command(0, [expensive_offer]);
    let refusal = Refusal::OfferTermsMismatch {
        from_account: SELLER,
        offer: OFFER,
    };
    assert_eq!(
        cluster.try_command(8, [build_acceptance()]),
        Ok(Some(refusal))
    );

    cluster.apply_command(0, [CANCEL]);
    cluster.wait_for_holdings([100, 100], SELLER);
    cluster.apply_command(0, [build_offer(600)]);
    cluster.apply_command(8, [build_acceptance()]);
    cluster.wait_for_holdings([129, 71], BUYER);
}
