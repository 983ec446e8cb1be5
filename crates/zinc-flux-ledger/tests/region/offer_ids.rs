//! The retention of the IDs of settled offers.

use std::time::Duration;

use zinc_flux_ledger::limits::*;
use zinc_flux_ledger::*;

use crate::harness::*;

const BUYER: AccountId = AccountId(77);

struct Market {
    region: Region,
    unix_time_ms: u64,
    /// The error of the second of two clocks.
    clock_error_ms: i64,
    key_count: u128,
}

impl Market {
    fn new() -> Self {
        let mut market = Self {
            region: World::create_pair().regions.swap_remove(0),
            unix_time_ms: UNIX_TIME_MS,
            clock_error_ms: 0,
            key_count: 0,
        };
        market.region.get_leader().add_claim(BUYER, false);
        let creation = Operation::Put {
            account: Some(BUYER),
            key: "name".to_owned(),
            value: Default::default(),
            expected_version: None,
        };
        assert_eq!(market.execute_operations(&[creation, mine_ore(0, 1)]), None);
        market
    }

    fn execute_operations(&mut self, operations: &[Operation]) -> Option<Refusal> {
        self.key_count += 1;
        let command = Command {
            key: CommandKey::new(self.unix_time_ms, self.key_count),
            ..build_command(0, operations)
        };
        let leader = self.region.get_leader();
        let time_range_ms = build_time_range(self.unix_time_ms, self.clock_error_ms);
        leader.set_time_range(Duration::ZERO, time_range_ms);
        let reply = leader.execute_command(&command, self.unix_time_ms).unwrap();
        self.region.commit_all();
        match reply.outcome {
            CommandOutcome::Applied { .. } => None,
            CommandOutcome::Refused { refusal, .. } => Some(refusal),
        }
    }

    fn settle_offer(&mut self, id: usize) -> Option<Refusal> {
        self.execute_operations(&build_cancelled_offer(id))
    }

    fn reload_snapshot(&mut self) {
        let snapshot = self.region.state.encode_snapshot();
        self.region.state = RegionState::decode_snapshot(&snapshot).unwrap();
        self.region.fail_over();
    }

    fn is_id_refused(&mut self, id: usize) -> bool {
        matches!(self.settle_offer(id), Some(Refusal::OfferExists { .. }))
    }
}

fn build_cancelled_offer(id: usize) -> [Operation; 2] {
    let (account, offer) = (PLAYER, OfferId(id as u64));
    let terms = OfferTerms {
        give: Default::default(),
        take: Default::default(),
        timeout_s: 600,
    };
    let creation = Operation::Offer {
        account,
        offer,
        to_account: BUYER,
        terms: terms.into(),
    };
    [creation, Operation::CancelOffer { account, offer }]
}

#[test]
fn an_unused_id_is_never_refused_and_the_last_ids_always_are() {
    let mut random = fastrand::Rng::with_seed(1);
    let random_ids = Vec::from_iter((0..MAX_SETTLED_OFFER_COUNT + 100).map(|_| random.usize(..)));
    let increasing_ids = Vec::from_iter(0..random_ids.len());
    let decreasing_ids = Vec::from_iter((0..random_ids.len()).rev());
    for ids in [random_ids, increasing_ids, decreasing_ids] {
        let mut market = Market::new();
        for &id in &ids {
            assert_eq!(market.settle_offer(id), None, "id {id}");
        }
        let offers = [1 << 40; 2].map(build_cancelled_offer);
        assert!(market.execute_operations(offers.as_flattened()).is_some());
        assert!(
            market.is_id_refused(ids[99]),
            "the refused command evicted IDs"
        );

        market.reload_snapshot();
        market.unix_time_ms += SETTLED_OFFER_RETENTION_MS;
        assert!(ids.iter().all(|&id| market.is_id_refused(id)));
    }
}

#[test]
fn increasing_ids_have_no_limit_and_an_evicted_id_stays_refused() {
    let mut market = Market::new();
    let end_id = MAX_SETTLED_OFFER_COUNT + 100;
    // Concurrent senders reorder IDs slightly.
    for id in 0..end_id {
        assert_eq!(market.settle_offer(id ^ 3), None, "id {id}");
    }
    let offers = [end_id; 2].map(build_cancelled_offer);
    assert!(market.execute_operations(offers.as_flattened()).is_some());
    assert!(market.is_id_refused(103), "the refused command evicted IDs");

    let snapshot = market.region.state.encode_snapshot();
    market.region.state = RegionState::decode_snapshot(&snapshot).unwrap();
    market.region.fail_over();
    market.unix_time_ms += SETTLED_OFFER_RETENTION_MS;
    // An open offer evicts an ID and retains none, so the account is below its limit.
    let [creation, _] = build_cancelled_offer(end_id);
    assert_eq!(market.execute_operations(&[creation]), None);
    for id in 0..end_id {
        assert!(market.settle_offer(id).is_some(), "id {id} was reused");
    }

    market.unix_time_ms += 1;
    assert_eq!(market.settle_offer(end_id + 1), None);
    assert!((0..end_id).all(|id| market.is_id_refused(id)));
}

#[test]
fn evicted_ranges_are_exact_and_bounded_and_survive_a_rollback() {
    let mut market = Market::new();
    let id_count = MAX_SETTLED_OFFER_COUNT + MAX_EVICTED_OFFER_RANGE_COUNT + 1;
    for index in 0..id_count {
        assert_eq!(market.settle_offer(3 * index), None);
    }
    let offers = [1 << 40; 2].map(build_cancelled_offer);
    assert!(market.execute_operations(offers.as_flattened()).is_some());
    assert!(market.is_id_refused(0), "the refused command dropped IDs");

    market.reload_snapshot();
    assert_eq!(market.settle_offer(4), None, "an unused ID was refused");
    assert!((1..id_count).all(|index| market.is_id_refused(3 * index)));
    assert_eq!(market.settle_offer(0), None, "the set has no bound");
}

#[test]
fn ids_outlast_the_retention_time() {
    let mut market = Market::new();
    let id_count = 2 * MIN_SETTLED_OFFER_COUNT;
    for id in (1..=id_count).rev() {
        assert_eq!(market.settle_offer(id), None);
    }
    market.reload_snapshot();
    market.unix_time_ms += SETTLED_OFFER_RETENTION_MS + 1;
    let offers = [0; 2].map(build_cancelled_offer);
    assert!(market.execute_operations(offers.as_flattened()).is_some());
    assert!(
        market.is_id_refused(id_count),
        "the refused command dropped IDs"
    );
    assert_eq!(market.settle_offer(0), None);
    market.reload_snapshot();
    assert!((0..=id_count).all(|id| market.is_id_refused(id)));
}

#[test]
fn an_id_is_refused_after_any_time_and_any_number_of_offers() {
    let mut market = Market::new();
    for id in 0..=MIN_SETTLED_OFFER_COUNT + 1 {
        market.unix_time_ms += SETTLED_OFFER_RETENTION_MS;
        assert_eq!(market.settle_offer(id), None);
    }
    assert!(market.is_id_refused(0), "the ID was reused");
}

/// An open bug: an account retains a bounded number of ranges.
#[test]
#[should_panic(expected = "the ID was reused")]
fn a_sparse_id_is_refused_after_any_time_and_any_number_of_offers() {
    let mut market = Market::new();
    for index in 0..MIN_SETTLED_OFFER_COUNT + MAX_EVICTED_OFFER_RANGE_COUNT + 2 {
        market.unix_time_ms += SETTLED_OFFER_RETENTION_MS;
        assert_eq!(market.settle_offer(2 * index), None);
    }
    assert!(market.is_id_refused(0), "the ID was reused");
}

#[test]
fn one_of_two_clocks_expires_no_id_and_retains_none_permanently() {
    let id_count = MIN_SETTLED_OFFER_COUNT + MAX_EVICTED_OFFER_RANGE_COUNT + 2;
    for clock_error_ms in [-86_400_000, 86_400_000] {
        let mut market = Market::new();
        market.clock_error_ms = clock_error_ms;
        for index in 0..id_count {
            assert_eq!(market.settle_offer(2 * index), None);
        }
        assert!(market.is_id_refused(0), "clock_error_ms {clock_error_ms}");

        market.clock_error_ms = 0;
        for index in id_count..=id_count + MIN_SETTLED_OFFER_COUNT {
            assert_eq!(market.settle_offer(2 * index), None);
        }
        assert!(market.is_id_refused(0), "clock_error_ms {clock_error_ms}");

        market.unix_time_ms += SETTLED_OFFER_RETENTION_MS + 1;
        assert_eq!(market.settle_offer(1 << 40), None);
        assert_eq!(market.settle_offer(0), None, "the queue has not shrunk");
    }
}
