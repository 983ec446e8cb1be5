//! The offers of duplicate accounts that meet in one region.

use zinc_flux_ledger::{AccountLookup, RegionContents};

use super::*;
use crate::operator::build_plan;

/// Starts with the seller in region 0 and a copy of the buyer with `balance` in regions 5, 7 and 8.
/// The copies in `offer_regions` hold the same offer of 5 ore, which expires after 30 s.
fn start_with_duplicates(balance: u64, offer_regions: &[usize]) -> TestCluster {
    let unix_time_ms = TestCluster::new(1, |_| ()).get_now().unix.as_millis() as u64;
    let offer = Message {
        from_account: SELLER,
        to_account: BUYER,
        kind: MessageKind::Offer {
            offer: OFFER,
            nonce: 0,
            take: select_assets(30, &[]),
            expiry_unix_ms: unix_time_ms + 30_000,
            from_region: RegionId(0),
        },
        assets: Assets {
            amounts: [(ORE, 5)].into(),
            ..Assets::default()
        },
    };
    let plan = build_plan(9, 9, 1.0);
    start_cluster_from(|snapshots| {
        for (region, id) in [(0, SELLER), (5, BUYER), (7, BUYER), (8, BUYER)] {
            let account = Account {
                balances: [(ORE, balance)].into(),
                ..Account::default()
            };
            let definition = plan
                .definition
                .iter_region_definitions()
                .nth(region)
                .unwrap();
            let contents = RegionContents {
                columns: vec![vec![1_000_000; definition.cell_count as usize]],
                accounts: [(id, account)].into(),
                ..RegionContents::default()
            };
            let mut state = RegionState::new(&definition, contents).unwrap();
            state.import_made_offer(&offer);
            if offer_regions.contains(&region) {
                state.import_message(offer.clone());
            }
            snapshots[region] = state.encode_snapshot().into();
        }
    })
}

fn read_balance_and_offer_count(
    cluster: &mut TestCluster,
    region: u32,
    id: AccountId,
) -> (u64, usize) {
    let state = cluster.get_state(region);
    let account = &state.get_accounts()[&id];
    (account.get_balance(ORE), account.offers.count_offers())
}

#[test]
fn the_offer_of_the_resident_copy_expires_after_a_merge() {
    let mut cluster = start_with_duplicates(100, &[8]);
    cluster.apply_command(7, [build_carry(BUYER, 8)]);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(
        read_balance_and_offer_count(&mut cluster, 8, BUYER),
        (200, 1)
    );
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(
        read_balance_and_offer_count(&mut cluster, 0, SELLER),
        (105, 0)
    );
}

#[test]
fn a_merge_returns_the_second_copy_of_an_offer() {
    for from_region in [7, 5] {
        let mut cluster = start_with_duplicates(100, &[from_region, 8]);
        cluster.apply_command(from_region as u32, [build_carry(BUYER, 8)]);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(
            read_balance_and_offer_count(&mut cluster, 8, BUYER),
            (200, 1)
        );
        assert_eq!(
            read_balance_and_offer_count(&mut cluster, 0, SELLER),
            (105, 1)
        );
        cluster.assert_balanced(4);
        let mut acceptance = build_acceptance();
        if let Operation::AcceptOffer { terms, .. } = &mut acceptance {
            terms.give = Assets::from_amount(ORE, 5);
        }
        cluster.apply_command(8, [acceptance]);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(
            read_balance_and_offer_count(&mut cluster, 8, BUYER),
            (175, 0)
        );
        assert_eq!(
            read_balance_and_offer_count(&mut cluster, 0, SELLER),
            (135, 0)
        );
    }
}

#[test]
fn a_copy_that_does_not_fit_is_reported_as_in_transit() {
    let mut cluster = start_with_duplicates(u64::MAX, &[]);
    cluster.apply_command(7, [build_carry(BUYER, 8)]);
    cluster.run_for(Duration::from_secs(1));
    let request = Request::Region(RegionId(7), RegionRequest::ReadAccount(BUYER));
    let response = expect_variant!(
        cluster.execute_request(6, request).unwrap(),
        Response::Region
    );
    let lookup = expect_variant!(response, RegionResponse::Account);
    assert!(
        matches!(lookup, AccountLookup::InTransit { .. }),
        "{lookup:?}"
    );
}
