//! Records whose frames leave before the leader's committed state applies them.

use zinc_flux_ledger::Flux;

use crate::harness::*;

#[test]
fn deferred_send_leaves_at_its_commit() {
    let mut world = World::create_pair();
    world.regions[0].run_tick(|tick| send_ore(tick, [7, 0, 0, 0]));
    assert_eq!(world.poll_frames(0), []);

    assert!(world.regions[0].defer_record());
    let frames = world.poll_frames(0);
    world.deliver_frames(&frames);
    world.regions[1].commit_tick(|_| ());
    assert_eq!(world.regions[1].get_ore()[0], INITIAL_BALANCE + 7);
    let Region {
        state, exchange, ..
    } = &world.regions[0];
    assert_eq!(
        (state.get_tick(), exchange.get_committed_tick(state)),
        (0, 1)
    );
    assert!(!exchange.needs_current_state(state));
}

#[test]
fn full_frame_waits_for_the_backlog() {
    let mut world = World::create_pair();
    world.regions[0].run_tick(|tick| send_ore(tick, [7, 0, 0, 0]));
    assert!(world.regions[0].defer_record());
    world.regions[0].exchange.handle_peer_changed(LINK);
    assert_eq!(world.poll_frames(0), []);

    let sender = &mut world.regions[0];
    assert!(sender.exchange.needs_current_state(&sender.state));
    sender.apply_backlog();
    world.exchange_until_idle();
    world.regions[1].commit_tick(|_| ());
    assert_eq!(world.regions[1].get_ore()[0], INITIAL_BALANCE + 7);
}

#[test]
fn departure_arrival_and_release_of_a_parcel_are_not_deferrable() {
    let mut world = World::create_pair();
    let command = build_command(1, &[mine_ore(0, 5), carry_player(1)]);
    let leader = world.regions[0].get_leader();
    leader.execute_command(&command, UNIX_TIME_MS).unwrap();
    for index in [0, 1, 0] {
        world.regions[index].run_tick(|_| ());
        assert!(!world.regions[index].defer_record());
        world.regions[index].commit_all();
        let frames = world.poll_frames(index);
        world.deliver_frames(&frames);
    }
    world.regions[0].run_tick(|_| ());
    assert!(world.regions[0].defer_record());
}

#[test]
fn copy_is_refused_while_anything_is_uncommitted_or_a_cut_is_pending() {
    let writes: [fn(&mut World); 3] = [
        |world| world.regions[0].run_tick(|_| ()),
        |world| {
            world.regions[0]
                .get_leader()
                .set_link_bound(LINK, ORE, 1)
                .unwrap()
        },
        |world| {
            let marker = world.create_marker(false);
            world.regions[0].get_leader().append_marker(marker);
            world.regions[0].propose_record();
            assert!(world.regions[0].defer_record());
        },
    ];
    for write in writes {
        let mut world = World::create_pair();
        world.regions[0].run_tick(|tick| send_ore(tick, [7, 0, 0, 0]));
        assert!(world.regions[0].defer_record());
        write(&mut world);
        assert!(!world.regions[0].copy_backlog());
        assert_eq!(world.regions[0].state.get_tick(), 0);
    }
}

#[test]
fn copy_excludes_unlogged_flow_and_a_rolled_back_tick() {
    let [mut copied, mut replayed] = [(); 2].map(|()| {
        let mut region = World::create_pair().regions.swap_remove(0);
        region.run_tick(|tick| {
            tick.apply_fluxes(
                ORE,
                &[Flux {
                    from: 5,
                    to: 6,
                    amount: 9,
                }],
            )
            .unwrap();
            tick.apply_sources(WATER, "rain", 0, &[3]).unwrap();
            send_ore(tick, [7, 0, 0, 0])
        });
        assert!(region.defer_record());
        region.run_and_roll_back_tick(|tick| {
            tick.apply_sources(HEAT, "rain", 0, &[4]).unwrap();
            tick.apply_sinks(HEAT, "radiation", 0, &[5]).unwrap();
            tick.set_link_bound(LINK, ORE, 900).unwrap();
            send_ore(tick, [0, 8, 0, 0])
        });
        region
    });
    assert!(copied.copy_backlog());
    replayed.apply_backlog();
    assert_eq!(copied.state, replayed.state);
    assert_eq!(copied.get_ore()[6], INITIAL_BALANCE);
}
