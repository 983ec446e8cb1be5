//! Claims, forwarding records and what a region tells the account registry.

use zinc_flux_ledger::*;

use crate::harness::*;

/// No harness region has claimed it.
const NEW_ACCOUNT: AccountId = AccountId(1 << 40);
const UNRESOLVED: CommandError = CommandError::AccountUnresolved {
    account: NEW_ACCOUNT,
};

fn credit_new_account() -> Operation {
    create_ore(Location::Account(NEW_ACCOUNT), 5)
}

fn carry_new_account(to_region: u32) -> Operation {
    Operation::Carry {
        account: NEW_ACCOUNT,
        to_region: RegionId(to_region),
    }
}

fn execute_credit(region: &mut Region, number: u64) -> Result<CommandReply, CommandError> {
    let command = build_command(number, &[credit_new_account()]);
    region.get_leader().execute_command(&command, UNIX_TIME_MS)
}

fn list_delivered_versions(region: &Region) -> Vec<(AccountId, u64)> {
    let departures = region.state.list_delivered_accounts();
    departures
        .map(|(account, pointer)| (account, pointer.version))
        .collect()
}

/// Delivers every parcel and logs its acknowledgement.
fn carry_and_deliver(world: &mut World, from: usize, operation: Operation) {
    world.regions[from].commit_command(&[operation]).unwrap();
    world.drain_escrow();
}

#[test]
fn unclaimed_id_stores_nothing_and_the_retry_succeeds_under_a_claim() {
    let region = &mut World::create_pair().regions[0];
    assert_eq!(execute_credit(region, 1), Err(UNRESOLVED));
    region.commit_all();
    assert_eq!(region.state.get_command_count(), 0);
    assert!(region.state.get_accounts().is_empty());

    region.get_leader().set_account_location(NEW_ACCOUNT, None);
    assert_eq!(execute_credit(region, 1), Err(UNRESOLVED));
    region.get_leader().add_claim(NEW_ACCOUNT, false);
    assert!(!execute_credit(region, 1).unwrap().is_duplicate);
    region.commit_all();
    assert_eq!(
        region.state.get_accounts()[&NEW_ACCOUNT].get_balance(ORE),
        5
    );
}

#[test]
fn refusal_of_a_missing_account_repeats_the_registry() {
    let region = &mut World::create_pair().regions[0];
    let (account, to_region) = (NEW_ACCOUNT, RegionId(7));
    region
        .get_leader()
        .set_account_location(account, Some(to_region));
    assert_eq!(
        region.commit_command(&[credit_new_account()]),
        Err(Refusal::AccountMoved { account, to_region })
    );
    region.get_leader().set_account_location(account, None);
    assert_eq!(
        region.commit_command(&[Operation::RequireAccount { account }]),
        Err(Refusal::AccountNotFound { account })
    );
}

#[test]
fn claim_ends_with_the_term_or_its_revocation_and_survives_a_rollback() {
    let region = &mut World::create_pair().regions[0];
    region.get_leader().add_claim(NEW_ACCOUNT, false);
    region.fail_over();
    assert_eq!(execute_credit(region, 1), Err(UNRESOLVED));

    region.get_leader().add_claim(NEW_ACCOUNT, false);
    region.get_leader().revoke_claim(NEW_ACCOUNT);
    assert_eq!(execute_credit(region, 1), Err(UNRESOLVED));

    region.get_leader().add_claim(NEW_ACCOUNT, true);
    let command = build_command(1, &[credit_new_account()]);
    region.run_and_roll_back_tick(|tick| tick.execute_command(&command, UNIX_TIME_MS).unwrap());
    assert!(region.get_leader().is_claim_reserved(NEW_ACCOUNT));
    region.commit_tick(|_| ());
    assert!(!region.get_leader().is_claim_reserved(NEW_ACCOUNT));
    assert!(!execute_credit(region, 1).unwrap().is_duplicate);
}

#[test]
fn used_claim_creates_no_second_account_after_the_forwarding_record_is_dropped() {
    let mut world = World::create_pair();
    world.regions[0].get_leader().add_claim(NEW_ACCOUNT, false);
    world.regions[0]
        .commit_command(&[credit_new_account()])
        .unwrap();
    carry_and_deliver(&mut world, 0, carry_new_account(1));
    let region = &mut world.regions[0];
    let departures = list_delivered_versions(region);
    region.get_leader().drop_departures(departures);
    region.commit_all();
    assert_eq!(region.state.count_departed_accounts(), 0);
    assert_eq!(execute_credit(region, 1), Err(UNRESOLVED));
}

#[test]
fn tick_reports_each_account_that_it_lacks() {
    let region = &mut World::create_pair().regions[0];
    let other_account = AccountId(NEW_ACCOUNT.0 + 1);
    let require_other = Operation::RequireAccount {
        account: other_account,
    };
    let command = build_command(1, &[credit_new_account(), require_other]);
    let result = region.commit_tick(|tick| tick.execute_command(&command, UNIX_TIME_MS));
    assert_eq!(result, Err(UNRESOLVED));
    let misses = region.get_leader().take_tick_misses();
    let misses: Vec<_> = (misses.iter())
        .map(|(&id, missing)| (id, missing.needs_claim))
        .collect();
    assert_eq!(misses, [(NEW_ACCOUNT, true), (other_account, false)]);
}

#[test]
fn report_of_an_earlier_carry_does_not_drop_the_record_of_a_later_one() {
    let mut world = World::create_pair();
    world.regions[0].commit_command(&[mine_ore(5, 30)]).unwrap();
    let mut reports = Vec::new();
    for from in [0, 1, 0] {
        carry_and_deliver(&mut world, from, carry_player(1 - from as u32));
        reports.extend(list_delivered_versions(&world.regions[from]));
    }
    assert_eq!(reports.len(), 3);
    assert!(reports.is_sorted_by(|first, second| first.1 < second.1));
    let region = &mut world.regions[0];
    region.get_leader().drop_departures(vec![reports[0]]);
    region.commit_all();
    region.fail_over();
    assert_eq!(list_delivered_versions(region), [reports[2]]);
}

#[test]
fn receiver_confirms_a_pending_parcel_instead_of_following_its_older_record() {
    let mut world = World::create_pair();
    world.regions[0].commit_command(&[mine_ore(5, 30)]).unwrap();
    carry_and_deliver(&mut world, 0, carry_player(1));
    world.regions[1].commit_command(&[carry_player(0)]).unwrap();
    let [receiver, sender] = [0, 1].map(|index| &world.regions[index].state);
    let AccountTrace::Departed {
        pointer,
        parcel: Some((parcel, _)),
    } = sender.trace_account(PLAYER, 0, None)
    else {
        panic!("the sender retains no parcel");
    };
    assert_eq!(sender.list_delivered_accounts().count(), 0);
    let trace_receiver = |parcel| receiver.trace_account(PLAYER, pointer.version, parcel);
    assert_eq!(trace_receiver(Some(parcel)), AccountTrace::ParcelPending);
    assert_eq!(trace_receiver(None), AccountTrace::Unknown);
}

#[test]
fn pages_list_held_and_departed_accounts_in_order() {
    let mut world = World::create_pair();
    for id in 1..=6 {
        let credit = create_ore(Location::Account(AccountId(id)), 1);
        world.regions[0].commit_command(&[credit]).unwrap();
    }
    let carry = |id| Operation::Carry {
        account: AccountId(id),
        to_region: RegionId(1),
    };
    carry_and_deliver(&mut world, 0, carry(2));
    world.regions[0].commit_command(&[carry(5)]).unwrap();
    let page = (world.regions[0].state).list_known_accounts(AccountId(2), 3, |id| id.0 != 3);
    let page: Vec<_> = page
        .iter()
        .map(|known| (known.account.0, known.presence))
        .collect();
    use AccountPresence::{Delivered, Held, InParcel};
    assert_eq!(page, [(2, Delivered), (4, Held), (5, InParcel)]);
}
