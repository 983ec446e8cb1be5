//! Compares a leader's speculative state with its replica's, after trades that are partly rolled back.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;

use super::RegionLeader;
use crate::state::StreamId;
use crate::{
    AccountId, AssetSelection, Assets, Command, CommandKey, CommandOutcome, HistoryAction,
    HistoryCause, HistoryVerifier, Location, Message, MessageKind, MessageScan, OfferId,
    OfferTerms, Operation, QuantityDefinition, QuantityId, RegionDefinition, RegionId, RegionState,
    RetentionLimits, TickRate,
};

const ORE: QuantityId = QuantityId(0);
const ACCOUNT_COUNT: u64 = 3;

fn create_region(id: u32) -> (RegionLeader, RegionState) {
    let definition = RegionDefinition {
        id: RegionId(id),
        cell_count: 1,
        tick_rate: TickRate::from_hz(1.0).unwrap(),
        quantities: vec![QuantityDefinition::new("ore")],
        links: Vec::new(),
        host_parameters: Default::default(),
    };
    let state = RegionState::new(&definition, Default::default()).unwrap();
    let mut leader = RegionLeader::new(&state, Default::default());
    leader.set_world_regions(&std::sync::Arc::new((0..2).map(RegionId).collect()));
    (leader, state)
}

fn create_scan(remaining_count: usize) -> MessageScan {
    MessageScan {
        cursor: None,
        remaining_count,
    }
}

fn choose_operation(rng: &mut Rng, state: &RegionState, first_offer_id: u64) -> Operation {
    let account = AccountId(rng.u64(..ACCOUNT_COUNT));
    let partner = AccountId((account.0 + rng.u64(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT);
    let (offer, key) = (
        OfferId(first_offer_id + rng.u64(..2)),
        rng.char('a'..='b').to_string(),
    );
    let [give, take] = [(); 2].map(|()| AssetSelection {
        entries: (rng.u8(..4) == 0)
            .then(|| (key.clone(), None))
            .into_iter()
            .collect(),
        ..AssetSelection::from_amount(ORE, rng.u64(..2))
    });
    let (location, reason) = (Location::Account(account), "test".to_owned());
    match rng.u8(..11) {
        0 => Operation::Source {
            to: location,
            quantity: ORE,
            amount: 1,
            reason,
        },
        1..=3 => Operation::Sink {
            from: location,
            quantity: ORE,
            amount: 1,
            reason,
        },
        4 => Operation::Put {
            account: Some(account),
            key,
            value: vec![0; rng.usize(..9)].into(),
            expected_version: None,
        },
        5 => Operation::Carry {
            account,
            to_region: RegionId(rng.u32(..2)),
        },
        6 => Operation::Transfer {
            account,
            to_account: partner,
            assets: give,
        },
        7 => Operation::Offer {
            account,
            offer,
            to_account: partner,
            terms: Box::new(OfferTerms {
                give,
                take,
                timeout_s: 1,
            }),
        },
        8 => Operation::AcceptOffer {
            account,
            from_account: partner,
            offer,
            terms: (state.accounts.get_account(account))
                .and_then(|contents| contents.offers.get_received().get(&(partner, offer)))
                .map_or_else(Box::default, |offer| offer.to_accepted_terms().into()),
        },
        9 => Operation::CancelOffer { account, offer },
        _ => Operation::CloseAccount { account },
    }
}

/// Formats everything that a command can change, with the counters that a snapshot omits.
fn format_state(state: &RegionState) -> String {
    let counters = (
        state.accounts.state_version,
        state.accounts.get_state_bytes(),
        state.accounts.get_balance_count(),
        state.command_count,
    );
    let accounts = (
        Vec::from_iter(state.accounts.get_table()),
        &state.accounts.departures,
        state.accounts.get_offer_expiries(),
        Vec::from_iter((0..ACCOUNT_COUNT).map(|id| state.accounts.get_account_size(AccountId(id)))),
    );
    format!(
        "{counters:?} {accounts:?} {:?} {:?}",
        state.deliveries, state.held_messages
    )
}

#[test]
fn leader_replica_and_snapshot_agree_after_every_operation_and_refusal() {
    run_random_trades(|_, _, _| ());
}

#[test]
fn history_of_random_trades_adds_up_to_the_balances() {
    let mut verifier = HistoryVerifier::default();
    run_random_trades(|step, leader, states| {
        let region = states[0].id;
        let cursor = BTreeMap::from_iter(verifier.list_cursors()).remove(&region);
        if let Some(selection) = states[0].select_history(region, cursor.unwrap_or(0), usize::MAX) {
            verifier
                .add_chunk(&selection.read_chunk().unwrap())
                .unwrap();
        }
        match step {
            // The regions begin at different times, with accounts that exist already.
            200 | 301 => leader.append_history_action(HistoryAction::Record(RetentionLimits {
                segment_bytes: 512,
                ..RetentionLimits::HISTORY
            })),
            310.. if step % 250 < 2 => {
                let accounts = states.iter().flat_map(|state| state.get_accounts());
                let balances = accounts.map(|(&id, account)| (id, account.balances.clone()));
                let expected = balances.filter(|(_, balances)| !balances.is_empty());
                assert_eq!(verifier.sum_balances(|_| u64::MAX), Ok(expected.collect()));
                leader.append_history_action(HistoryAction::Acknowledge(region, cursor.unwrap()));
            }
            _ => {}
        }
    });
    let causes = verifier.count_causes();
    let missing_causes = HistoryCause::ALL
        .iter()
        .filter(|cause| !causes.contains_key(cause));
    assert_eq!(
        Vec::from_iter(missing_causes.map(|cause| cause.get_name())),
        ["move", "offer_returned", "offer_lost", "imported"]
    );
}

/// Calls `finish_step` with the number of each step, its leader, and the committed states, that leader's first.
fn run_random_trades(mut finish_step: impl FnMut(u64, &mut RegionLeader, [&RegionState; 2])) {
    let mut rng = Rng::with_seed(1);
    let mut regions = [0, 1].map(create_region);
    let mut applied_kinds = std::collections::HashSet::new();
    for step in 1..20_000 {
        regions.swap(0, 1);
        let [(leader, state), (peer_leader, peer_state)] = &mut regions;
        let (from_region, to_region) = (peer_state.id, state.id);
        // As after a failover, the next delivery begins a history.
        leader.history_id = (step / 300).into();
        leader.set_time(Duration::from_millis(20 * step), 20 * step);
        let stream = StreamId {
            from_region,
            to_region,
        };
        if let Some(batch) = peer_state.build_delivery_batch(stream, 0) {
            let receipt = leader.receive_deliveries(&batch);
            if rng.bool() {
                peer_leader.release_deliveries(stream, receipt);
            }
        }
        // The registry grants the ID of a closed account above the version of its closure.
        leader.registry_facts.min_creation_version = peer_leader.logged.accounts.state_version;
        leader.expire_offers();
        let records = state.list_delivered_accounts();
        leader.drop_departures(records.map(|(id, pointer)| (id, pointer.version)).collect());
        for account in (0..ACCOUNT_COUNT).map(AccountId) {
            leader.deliver_held_messages(account, true, &mut create_scan(usize::MAX));
            let is_remote = peer_leader.holds_account(account);
            leader.set_account_location(account, is_remote.then_some(from_region));
            leader.revoke_claim(account);
            if is_remote {
                leader.forward_held_messages(account, from_region, &mut create_scan(usize::MAX));
            } else {
                leader.add_claim(account, false);
            }
        }
        let command = Command {
            key: CommandKey::new(20 * step, 0),
            caller: String::new(),
            operations: (0..rng.u8(1..4))
                .map(|_| choose_operation(&mut rng, state, step / 50))
                .collect(),
        };
        if let Ok(reply) = leader.execute_command(&command, 20 * step)
            && matches!(reply.outcome, CommandOutcome::Applied { .. })
        {
            applied_kinds.extend(command.operations.iter().map(std::mem::discriminant));
        }
        for account in leader.take_unrouted_accounts() {
            leader.take_region_hint(account);
        }
        if let Some(record) = leader.take_record() {
            state.apply_record(step, &record).unwrap();
        }
        assert_eq!(
            format_state(&leader.logged),
            format_state(state),
            "{command:?}"
        );
        if step % 200 < 2 {
            let decoded_state = RegionState::decode_snapshot(&state.encode_snapshot()).unwrap();
            assert_eq!(format_state(&decoded_state), format_state(state));
            assert_eq!(decoded_state, *state);
        }
        finish_step(step, leader, [state, peer_state]);
    }
    assert_eq!(applied_kinds.len(), 9);
}

#[test]
fn each_call_examines_a_bounded_number_of_held_messages() {
    let account = AccountId(1);
    let message = Message {
        from_account: AccountId(2),
        to_account: account,
        kind: MessageKind::Return,
        assets: Assets {
            amounts: [(ORE, 1)].into(),
            ..Assets::default()
        },
    };
    let [(mut sender, _), (mut receiver, _)] = [0, 1].map(create_region);
    receiver.add_claim(account, false);
    let creation = Command {
        key: CommandKey::new(1, 0),
        caller: String::new(),
        operations: vec![Operation::Put {
            account: Some(account),
            key: "name".to_owned(),
            value: Default::default(),
            expected_version: None,
        }],
    };
    receiver.execute_command(&creation, 1).unwrap();
    for _ in 0..100 {
        receiver.logged.import_message(message.clone());
    }
    sender.logged.import_message(message);
    sender.forward_held_messages(account, RegionId(1), &mut create_scan(1));
    let stream = sender.logged.list_delivery_streams().next().unwrap();
    let get_balance =
        |leader: &RegionLeader| leader.logged.get_accounts()[&account].get_balance(ORE);

    receiver.receive_deliveries(&sender.logged.build_delivery_batch(stream, 0).unwrap());
    assert_eq!(get_balance(&receiver), 1);

    let mut scan = create_scan(0);
    for expected in [(61, Some((61, 101))), (101, None)] {
        scan.remaining_count = 60;
        receiver.deliver_held_messages(account, false, &mut scan);
        assert_eq!((get_balance(&receiver), scan.cursor), expected);
    }
}
