//! The terms that an acceptance names, and the state that a settled offer leaves.

use zinc_flux_ledger::*;

use crate::harness::*;

const BUYER: AccountId = AccountId(77);
const OFFER: OfferId = OfferId(9);

struct Market {
    region: Region,
    key_count: u128,
}

impl Market {
    /// The seller has 1 ore and a sword, and the buyer 1 ore and a shield.
    fn new() -> Self {
        let mut market = Self {
            region: World::create_pair().regions.swap_remove(0),
            key_count: 0,
        };
        market.region.get_leader().add_claim(BUYER, false);
        let operations = [
            mine_ore(0, 2),
            build_put(PLAYER, "sword"),
            build_put(BUYER, "shield"),
            Operation::Transfer {
                account: PLAYER,
                to_account: BUYER,
                assets: AssetSelection::from_amount(ORE, 1),
            },
        ];
        assert_eq!(market.execute_operations(&operations), None);
        market
    }

    fn execute_operations(&mut self, operations: &[Operation]) -> Option<Refusal> {
        self.key_count += 1;
        let command = Command {
            key: CommandKey::new(UNIX_TIME_MS, self.key_count),
            ..build_command(0, operations)
        };
        let reply = (self.region.get_leader()).execute_command(&command, UNIX_TIME_MS);
        self.region.commit_all();
        match reply.unwrap().outcome {
            CommandOutcome::Applied { .. } => None,
            CommandOutcome::Refused { refusal, .. } => Some(refusal),
        }
    }

    fn get_offers(&self, account: AccountId) -> &Offers {
        &self.region.state.get_accounts()[&account].offers
    }
}

fn build_put(account: AccountId, key: &str) -> Operation {
    Operation::Put {
        account: Some(account),
        key: key.to_owned(),
        value: b"iron".as_slice().into(),
        expected_version: None,
    }
}

/// Offers the sword and 1 ore for the shield and 1 ore.
fn build_offer(offer: OfferId) -> Operation {
    let [give, take] = ["sword", "shield"].map(|key| AssetSelection {
        entries: [(key.to_owned(), None)].into(),
        ..AssetSelection::from_amount(ORE, 1)
    });
    let terms = OfferTerms {
        give,
        take,
        timeout_s: 600,
    };
    Operation::Offer {
        account: PLAYER,
        offer,
        to_account: BUYER,
        terms: terms.into(),
    }
}

fn build_acceptance(terms: AcceptedTerms) -> Operation {
    Operation::AcceptOffer {
        account: BUYER,
        from_account: PLAYER,
        offer: OFFER,
        terms: terms.into(),
    }
}

fn get_sword(terms: &mut AcceptedTerms) -> &mut StateEntry {
    terms.give.entries.get_mut("sword").unwrap()
}

#[test]
fn an_acceptance_is_refused_if_any_term_differs() {
    let mut market = Market::new();
    assert_eq!(market.execute_operations(&[build_offer(OFFER)]), None);
    let mut terms = market.get_offers(BUYER).get_received()[&(PLAYER, OFFER)].to_accepted_terms();
    let changes: [fn(&mut AcceptedTerms); 11] = [
        |terms| terms.give.amounts = Balances::default(),
        |terms| _ = terms.give.amounts.insert(ORE, 2),
        |terms| terms.give.entries.clear(),
        |terms| get_sword(terms).value = b"gold".as_slice().into(),
        |terms| get_sword(terms).version += 1,
        |terms| terms.give.entries = [("axe".to_owned(), get_sword(terms).clone())].into(),
        |terms| terms.take.amounts.clear(),
        |terms| _ = terms.take.amounts.insert(ORE, 2),
        |terms| terms.take.entries.clear(),
        |terms| _ = terms.take.entries.insert("shield".to_owned(), Some(1)),
        |terms| _ = terms.take.entries.insert("hat".to_owned(), None),
    ];
    let expected = Some(Refusal::OfferTermsMismatch {
        from_account: PLAYER,
        offer: OFFER,
    });
    for change_terms in changes {
        let mut other_terms = terms.clone();
        change_terms(&mut other_terms);
        let acceptance = [build_acceptance(other_terms)];
        assert_eq!(
            market.execute_operations(&acceptance),
            expected,
            "{acceptance:?}"
        );
    }
    let acceptance = Operation::AcceptOfferWithoutTerms {
        account: BUYER,
        from_account: PLAYER,
        offer: OFFER,
    };
    let refusal = market.execute_operations(&[acceptance]);
    assert_eq!(refusal, Some(Refusal::OfferTermsMissing));

    get_sword(&mut terms).version = 0;
    terms.give.amounts.insert(QuantityId(ORE.0 + 1), 0);
    assert_eq!(market.execute_operations(&[build_acceptance(terms)]), None);
}

#[test]
fn a_settled_offer_leaves_no_state_and_frees_its_id() {
    let mut market = Market::new();
    for offer in [OFFER, OfferId(u64::MAX), OFFER] {
        let account = PLAYER;
        let operations = [
            build_offer(offer),
            Operation::CancelOffer { account, offer },
        ];
        assert_eq!(market.execute_operations(&operations), None);
        assert_eq!(
            [PLAYER, BUYER].map(|account| market.get_offers(account)),
            [&Offers::default(); 2]
        );
    }
}
