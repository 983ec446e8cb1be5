//! Deferred field checkpoints.

use std::time::Duration;

use zinc_flux_ledger::*;

use crate::harness::*;

fn create_world(field_checkpoint_interval: Duration) -> World {
    World::new(
        2,
        LedgerConfig {
            field_checkpoint_interval,
            ..LedgerConfig::default()
        },
    )
}

/// Returns a world in which 500 units of each quantity have moved from cell 5 to cell 0, unlogged.
fn defer_flow() -> World {
    let mut world = create_world(Duration::from_hours(1000));
    world.regions[0].commit_tick(|tick| {
        for quantity in [ORE, WATER, HEAT] {
            tick.apply_fluxes(
                quantity,
                &[Flux {
                    from: 5,
                    to: 0,
                    amount: 500,
                }],
            )
            .unwrap();
        }
    });
    assert_eq!(get_logged_sources(&world), [1000; 3]);
    world
}

fn get_logged_sources(world: &World) -> [u64; 3] {
    [ORE, WATER, HEAT].map(|quantity| world.regions[0].state.get_cells(quantity).unwrap()[5])
}

#[test]
fn failover_rewinds_less_than_one_interval() {
    for (interval_ms, expected_max_lag) in [(0, 0), (100, 5), (1000, 59)] {
        let mut world = create_world(Duration::from_millis(interval_ms));
        let lags = (1..=200).map(|tick_count| {
            world.regions[0]
                .commit_tick(|tick| tick.apply_deltas(ORE, 4, &[-1, 1]))
                .unwrap();
            INITIAL_BALANCE + tick_count - world.regions[0].get_ore()[5]
        });
        assert_eq!(lags.max(), Some(expected_max_lag));
        world.regions[0].fail_over();
        world.assert_balanced();
    }
}

#[test]
fn slow_region_leaves_at_most_one_interval_unlogged() {
    for (tick_hz, expected_max_lag) in
        [(0.1, 0), (0.99, 0), (1.0, 1), (1.99, 1), (2.0, 1), (3.0, 2)]
    {
        let mut world = create_world(Duration::from_secs(1));
        let region = &mut world.regions[0];
        region.commit_tick(|tick| tick.set_tick_rate(TickRate::from_hz(tick_hz).unwrap()));
        let lags = (1..=20).map(|tick_count| {
            region
                .commit_tick(|tick| tick.apply_deltas(ORE, 4, &[-1, 1]))
                .unwrap();
            INITIAL_BALANCE + tick_count - region.get_ore()[5]
        });
        assert_eq!(lags.max(), Some(expected_max_lag), "{tick_hz} Hz");
        region.fail_over();
        world.assert_balanced();
    }
}

#[test]
fn overdraft_is_detected_after_sends_without_interior_flow() {
    let mut world = create_world(Duration::from_hours(1000));
    let region = &mut world.regions[0];
    for _ in 0..4 {
        region.commit_send([250, 0, 0, 0]);
    }
    region
        .commit_tick(|tick| tick.apply_deltas(ORE, 0, &[1, 0, 0, 0, 0, -1]))
        .unwrap();
    assert_eq!(region.get_ore()[5], INITIAL_BALANCE);
    region.commit_send([1, 0, 0, 0]);
    assert_eq!(region.get_ore()[0], 0);
    assert_eq!(region.get_ore()[5], INITIAL_BALANCE - 1);
    world.assert_balanced();
}

#[test]
fn spending_a_credit_does_not_checkpoint_other_quantities() {
    let mut world = create_world(Duration::from_hours(1000));
    world.regions[1]
        .commit_tick(|tick| tick.send(LINK, WATER, &[200, 0, 0, 0], &mut [0; 4]))
        .unwrap();
    world.exchange_until_idle();
    world.regions[0].commit_tick(|tick| {
        tick.apply_deltas(HEAT, 4, &[1, -1]).unwrap();
        tick.apply_sinks(WATER, "evaporation", 0, &[1200]).unwrap();
    });
    assert_eq!(world.regions[0].state.get_cells(WATER).unwrap()[0], 0);
    assert_eq!(get_logged_sources(&world), [1000; 3]);
    world.assert_balanced();
}

#[test]
fn overdraft_checkpoints_only_its_group() {
    let mut world = defer_flow();
    world.regions[0]
        .commit_tick(|tick| tick.send(LINK, WATER, &[1200, 0, 0, 0], &mut [0; 4]))
        .unwrap();
    assert_eq!(world.regions[0].state.get_cells(WATER).unwrap()[0], 300);
    assert_eq!(get_logged_sources(&world), [1000, 500, 500]);
    world.assert_balanced();
}

#[test]
fn command_between_ticks_uses_live_values() {
    let mut world = defer_flow();
    let refusal = world.regions[0]
        .commit_command(&[mine_ore(5, 501)])
        .unwrap_err();
    assert!(matches!(
        refusal,
        Refusal::InsufficientBalance { balance: 500, .. }
    ));
    let command = build_command(1, &[mine_ore(0, 1500)]);
    world.regions[0]
        .get_leader()
        .execute_command(&command, UNIX_TIME_MS)
        .unwrap();
    // The marker joins the record in which the logged cell wrapped.
    world.assert_balanced();
    assert_eq!(world.regions[0].get_player_ore(), Some(1500));
    assert_eq!(get_logged_sources(&world), [500, 1000, 1000]);
}

#[test]
fn sources_and_sinks_are_never_deferred() {
    let mut world = defer_flow();
    world.regions[0].commit_tick(|tick| {
        tick.apply_sinks(ORE, "smelting", 5, &[30]).unwrap();
        tick.apply_sources(HEAT, "smelting", 5, &[70]).unwrap();
    });
    world.regions[0].fail_over();
    assert_eq!(get_logged_sources(&world), [970, 1000, 1070]);
    world.assert_balanced();
}

#[test]
fn hand_over_and_rate_change_log_all_flow() {
    let triggers: [fn(&mut Region); 3] = [
        |region| region.get_leader().checkpoint_fields(),
        |region| {
            region
                .get_leader()
                .set_tick_rate(TickRate::from_hz(1.0).unwrap())
        },
        |region| region.run_tick(|tick| tick.set_tick_rate(TickRate::from_hz(1.0).unwrap())),
    ];
    for trigger in triggers {
        let mut world = defer_flow();
        trigger(&mut world.regions[0]);
        world.regions[0].commit_all();
        assert_eq!(get_logged_sources(&world), [500; 3]);
    }
}

#[test]
fn replica_detects_a_send_that_overdraws_its_cell() {
    let mut world = World::create_pair();
    let mut replica = RegionState::new(&define_region(0, 2), RegionContents::default()).unwrap();
    let marker = world.create_marker(false);
    let region = &mut world.regions[0];
    region.run_tick(|tick| send_ore(tick, [1, 0, 0, 0]));
    region.get_leader().append_marker(marker);
    region.propose_record();
    replica
        .apply_record(1, &region.uncommitted_records[0])
        .unwrap();
    let error = replica
        .apply_record(2, &region.uncommitted_records[1])
        .unwrap_err();
    assert_eq!(
        error,
        RecordError::Unbalanced {
            quantity: ORE,
            imbalance: 1
        }
    );
}

#[test]
fn simultaneous_logged_overdraft_and_overflow_do_not_cancel() {
    let mut world = create_world(Duration::from_hours(1000));
    world.regions[0]
        .commit_command(&[create_ore(Location::Cell(1), u64::MAX - INITIAL_BALANCE)])
        .unwrap();
    world.regions[0]
        .commit_tick(|tick| tick.apply_deltas(ORE, 0, &[500, -500]))
        .unwrap();
    world.regions[1].commit_send([0, 200, 0, 0]);
    world.exchange_until_idle();
    world.regions[0].commit_send([1200, 0, 0, 0]);
    assert_eq!(world.regions[0].get_ore()[..2], [300, u64::MAX - 300]);
}

#[test]
fn send_that_overdraws_a_checkpointed_cell_by_one_unit_forces_a_checkpoint() {
    let mut world = create_world(Duration::from_hours(1000));
    let region = &mut world.regions[0];
    region
        .commit_tick(|tick| tick.apply_deltas(ORE, 0, &[-900, 0, 0, 0, 0, 900]))
        .unwrap();
    region.get_leader().checkpoint_fields();
    region
        .commit_tick(|tick| tick.apply_deltas(ORE, 0, &[500, 0, 0, 0, 0, -500]))
        .unwrap();
    for (amount, expected_balances) in [(100, [0, 1900]), (1, [499, 1400])] {
        region.commit_send([amount, 0, 0, 0]);
        let ore = region.get_ore();
        assert_eq!([ore[0], ore[5]], expected_balances);
    }
}
