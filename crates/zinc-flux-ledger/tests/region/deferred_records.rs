//! Records whose frames leave before the leader's committed state applies them.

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
