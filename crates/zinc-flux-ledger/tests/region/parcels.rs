//! Accounts that cross a border.

use zinc_flux_ledger::limits::{MAX_PARCEL_COUNT, MAX_STATE_KEY_BYTES, MAX_STATE_VALUE_BYTES};
use zinc_flux_ledger::*;

use crate::harness::*;

#[test]
fn carry_arrives_without_a_tick_and_after_earlier_sends() {
    let mut world = World::create_pair();
    world.regions[0]
        .get_leader()
        .set_tick_rate(TickRate::from_hz(0.1).unwrap());
    world.regions[0].commit_send([7, 0, 0, 0]);
    world.regions[0]
        .commit_command(&[mine_ore(5, 30), carry_player(1)])
        .unwrap();
    let to_region = RegionId(1);
    assert!(matches!(
        world.regions[0].state.find_account(PLAYER),
        AccountLookup::InTransit { .. }
    ));
    assert_eq!(world.run_audit().quantities[0].escrow_total, 37);

    world.exchange_until_idle();
    let receiver = &world.regions[1];
    assert_eq!(
        (
            receiver.state.get_tick(),
            receiver.get_player_ore(),
            receiver.get_ore()[0]
        ),
        (0, Some(30), 1007)
    );
    assert_eq!(
        world.regions[0].state.find_account(PLAYER),
        AccountLookup::Moved { to_region }
    );
    assert_eq!(
        world.regions[0].commit_command(&[mine_ore(5, 1)]),
        Err(Refusal::AccountMoved {
            account: PLAYER,
            to_region
        })
    );

    world.regions[1].commit_command(&[carry_player(0)]).unwrap();
    world.exchange_until_idle();
    world.regions[0].commit_command(&[mine_ore(5, 1)]).unwrap();
    assert_eq!(world.regions[0].get_player_ore(), Some(31));
    world.assert_balanced();
}

#[test]
fn parcel_is_credited_once_across_failovers_of_both_ends() {
    let mut world = World::create_pair();
    world.regions[0]
        .commit_command(&[mine_ore(5, 30), carry_player(1)])
        .unwrap();
    let frames = world.poll_frames(0);
    world.deliver_frames(&frames);
    world.regions[1].propose_record();
    let arrivals = world.regions[1].commit_record().unwrap().arrivals;
    assert_eq!(
        arrivals,
        [Arrival {
            account: PLAYER,
            from_region: RegionId(0)
        }]
    );
    world.regions[0].commit_send([1, 0, 0, 0]);
    world.regions.iter_mut().for_each(Region::fail_over);
    world.deliver_frames(&frames);
    world.drain_escrow();
    assert_eq!(world.regions[1].get_player_ore(), Some(30));
    assert_eq!(world.regions[0].get_status().parcel_count, 0);
    world.assert_balanced();
}

#[test]
fn merge_keeps_both_balances_and_both_entries() {
    let mut world = World::create_pair();
    let long_key = "é".repeat(MAX_STATE_KEY_BYTES / 2);
    for (region, value) in world.regions.iter_mut().zip([b"iron", b"gold"]) {
        region
            .commit_command(&[
                mine_ore(5, 30),
                put_entry("sword", value, None),
                put_entry(&long_key, value, None),
            ])
            .unwrap();
    }
    world.regions[0]
        .commit_command(&[put_entry("sword~1", b"wood", None), carry_player(1)])
        .unwrap();
    world.exchange_until_idle();
    let account = &world.regions[1].state.get_accounts()[&PLAYER];
    assert_eq!(account.get_balance(ORE), 60);
    let values = ["sword", "sword~1", "sword~2"].map(|key| &account.state[key].value[..]);
    assert_eq!(values, [b"gold", b"wood", b"iron"]);
    assert_eq!(
        account
            .state
            .keys()
            .filter(|key| key.len() == MAX_STATE_KEY_BYTES)
            .count(),
        2
    );
}

#[test]
fn parcel_that_would_overflow_an_account_stays_in_escrow() {
    let mut world = World::create_pair();
    let player = Location::Account(PLAYER);
    world.regions[1]
        .commit_command(&[create_ore(player, u64::MAX)])
        .unwrap();
    world.regions[0].commit_send([7, 0, 0, 0]);
    world.regions[0]
        .commit_command(&[mine_ore(5, 30), carry_player(1)])
        .unwrap();
    world.drain_escrow();
    assert_eq!(world.run_audit().quantities[0].escrow_total, 37);
    assert!(
        world.regions[1]
            .get_status()
            .credit_refusal
            .unwrap()
            .to_string()
            .contains("account 42")
    );

    let deposit = Operation::Move {
        from: player,
        to: Location::Cell(5),
        quantity: ORE,
        amount: 100,
    };
    world.regions[1].commit_command(&[deposit]).unwrap();
    world.drain_escrow();
    assert_eq!(world.regions[1].get_player_ore(), Some(u64::MAX - 70));
    world.assert_balanced();
}

#[test]
fn parcel_escrow_is_bounded_by_count_and_by_bytes() {
    for (value_bytes, expected_count) in [(0, MAX_PARCEL_COUNT), (MAX_STATE_VALUE_BYTES, 511)] {
        let mut world = World::create_pair();
        let carry_new_account = |world: &mut World, number: usize| {
            let account = AccountId(number as u64);
            world.regions[0].get_leader().add_claim(account, false);
            let (key, value) = ("map".to_owned(), vec![0; value_bytes].into());
            let put = Operation::Put {
                account: Some(account),
                key,
                value,
                expected_version: None,
            };
            world.regions[0].commit_command(&[
                put,
                Operation::Carry {
                    account,
                    to_region: RegionId(1),
                },
            ])
        };
        for number in 0..expected_count {
            carry_new_account(&mut world, number).unwrap();
        }
        assert_eq!(
            carry_new_account(&mut world, expected_count),
            Err(Refusal::ParcelEscrowFull {
                to_region: RegionId(1)
            })
        );
        world.drain_escrow();
        assert_eq!(world.regions[1].state.get_accounts().len(), expected_count);
        carry_new_account(&mut world, expected_count).unwrap();
    }
}

fn execute_batch(
    leader: &mut RegionLeader,
    commands: &[Command],
) -> Vec<Result<CommandReply, CommandError>> {
    leader.execute_batch(&commands.iter().cloned().collect(), UNIX_TIME_MS, false)
}

#[test]
fn refused_carries_of_a_large_account_defer_later_carries_of_their_record() {
    let region = &mut World::create_pair().regions[0];
    for index in 0..3800 {
        (region.commit_command(&[put_entry(&index.to_string(), &[], None)])).unwrap();
    }
    // The second operation is refused, because the first has removed the account.
    let operations = [carry_player(1), carry_player(1)];
    let mut commands = Vec::from_iter((1..1024).map(|key| build_command(key, &operations)));
    commands.push(build_command(1024, &[mine_ore(0, 1)]));
    let results = execute_batch(region.get_leader(), &commands);
    let is_deferred =
        |result: &Result<_, _>| matches!(result, Err(CommandError::Unavailable { .. }));
    let executed_count = results.iter().position(is_deferred).unwrap();
    assert!((100..200).contains(&executed_count), "{executed_count}");
    assert!(results[executed_count..].iter().all(is_deferred));
    let results = execute_batch(region.get_leader(), &commands[1023..]);
    assert!(results[0].is_ok(), "a batch without a carry was deferred");
    region.commit_all();
    let results = execute_batch(region.get_leader(), &commands[executed_count..]);
    assert!(results[0].is_ok());
}

#[test]
fn refused_carries_that_log_nothing_defer_no_later_batch() {
    let region = &mut World::create_pair().regions[0];
    let value = [0; MAX_STATE_VALUE_BYTES];
    (region.commit_command(&[put_entry("map", &value, None)])).unwrap();
    let account = AccountId(999);
    let operations = [carry_player(1), Operation::CloseAccount { account }];
    let commands = Vec::from_iter((1..1024).map(|key| build_command(key, &operations)));
    let leader = region.get_leader();
    let results = execute_batch(leader, &commands);
    assert_eq!(results[0], Err(CommandError::AccountUnresolved { account }));
    assert!(matches!(
        results[1022],
        Err(CommandError::Unavailable { .. })
    ));
    assert_eq!(leader.take_record(), None);
    let carry = build_command(1024, &[carry_player(1)]);
    let results = execute_batch(leader, &[carry]);
    assert!(results[0].is_ok(), "the carry was deferred");
}
