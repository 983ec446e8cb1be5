//! Claims, forwarding records and what a region tells the account registry.

use zinc_flux_ledger::*;

use crate::harness::*;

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
