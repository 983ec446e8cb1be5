//! The contents that a cut gives to a new world.

use std::collections::BTreeMap;

use zinc_flux_ledger::*;

use crate::harness::*;

fn settle_regions(states: [&RegionState; 2]) -> Result<Vec<RegionContents>, MigrationError> {
    let states = BTreeMap::from(states.map(|state| (state.get_id(), state.clone())));
    let cut = SettledCut::new(&states, &Default::default())?;
    states
        .keys()
        .map(|&region| cut.build_contents(region, 1))
        .collect()
}

#[test]
fn units_and_accounts_in_transit_count_once_at_their_destination() {
    let mut world = World::create_pair();
    world.regions[0].commit_send([7, 0, 0, 0]);
    world.regions[0].commit_command(&[mine_ore(5, 30)]).unwrap();
    let before_carry = world.regions[0].state.clone();
    world.regions[0].commit_command(&[carry_player(1)]).unwrap();
    let [unacknowledged, before_arrival] = [0, 1].map(|index| world.regions[index].state.clone());
    world.exchange_until_idle();
    let [sender, receiver] = [0, 1].map(|index| &world.regions[index].state);

    let expected = settle_regions([sender, receiver]).unwrap();
    assert_eq!(
        (
            expected[1].columns[0][0],
            expected[1].accounts[&PLAYER].get_balance(ORE)
        ),
        (1007, 30)
    );
    assert_eq!(
        settle_regions([&unacknowledged, &before_arrival]).unwrap(),
        expected
    );
    assert_eq!(
        settle_regions([&unacknowledged, receiver]).unwrap(),
        expected
    );
    assert_eq!(
        settle_regions([&before_carry, receiver]),
        Err(MigrationError::DuplicateAccount(PLAYER))
    );
}

#[test]
fn full_destination_cell_is_an_error() {
    let mut world = World::create_pair();
    world.regions[0].commit_send([7, 0, 0, 0]);
    world.regions[1]
        .commit_command(&[create_ore(Location::Cell(0), u64::MAX - 1000)])
        .unwrap();
    assert_eq!(
        settle_regions([&world.regions[0].state, &world.regions[1].state]),
        Err(MigrationError::CellOverflow {
            region: RegionId(1),
            cell: 0,
            quantity: ORE
        })
    );
}
