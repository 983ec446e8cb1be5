//! Wake rates, in a pair of regions.

use std::num::NonZeroU32;
use std::time::Duration;

use zinc_flux_ledger::*;

use crate::harness::*;

fn build_rate(tick_hz: f64) -> TickRate {
    TickRate::from_hz(tick_hz).unwrap()
}

fn create_world(idle_timeout_s: u32) -> World {
    let mut world = World::create_pair();
    let rates = WakeRates {
        occupied: build_rate(60.0),
        neighboring: Some(build_rate(5.0)),
        idle_timeout_s: NonZeroU32::new(idle_timeout_s),
    };
    for region in &mut world.regions {
        region
            .get_leader()
            .set_wake_rates(build_rate(0.1), Some(rates));
    }
    world.exchange_until_idle();
    world
}

fn list_rates_hz(world: &World) -> [f64; 2] {
    [0, 1].map(|index| world.regions[index].state.get_tick_rate().get_hz())
}

/// Runs one tick per second in each region, and returns the rates afterwards.
fn run_seconds(world: &mut World, second_count: u32, physics: fn(&mut OpenTick)) -> [f64; 2] {
    for _ in 0..second_count {
        world.advance_time(Duration::from_secs(1));
        world.regions[0].commit_tick(physics);
        world.regions[1].commit_tick(|_| ());
        world.exchange_until_idle();
    }
    list_rates_hz(world)
}

fn create_player(world: &mut World) {
    world.regions[0].commit_command(&[mine_ore(0, 1)]).unwrap();
}

#[test]
fn rates_rise_without_a_tick_and_fall_ten_seconds_after_their_cause() {
    let mut world = create_world(0);
    assert_eq!(list_rates_hz(&world), [0.1, 0.1]);
    create_player(&mut world);
    world.exchange_until_idle();
    assert_eq!(list_rates_hz(&world), [60.0, 5.0]);
    assert_eq!(run_seconds(&mut world, 30, |_| ()), [60.0, 5.0]);

    world.regions[0].commit_command(&[carry_player(1)]).unwrap();
    world.exchange_until_idle();
    assert_eq!(list_rates_hz(&world), [60.0, 60.0]);
    assert_eq!(run_seconds(&mut world, 10, |_| ()), [60.0, 60.0]);
    assert_eq!(run_seconds(&mut world, 1, |_| ()), [5.0, 60.0]);
    world.assert_balanced();
}

#[test]
fn walking_back_and_forth_changes_no_rate() {
    let mut world = create_world(0);
    create_player(&mut world);
    for step in 0..8 {
        let operation = carry_player((step + 1) % 2);
        (world.regions[step as usize % 2].commit_command(&[operation])).unwrap();
        world.exchange_until_idle();
        for _ in 0..9 {
            assert_eq!(run_seconds(&mut world, 1, |_| ()), [60.0, 60.0]);
        }
    }
}

#[test]
fn idle_accounts_occupy_a_region_only_until_the_timeout() {
    let mut world = create_world(30);
    create_player(&mut world);
    assert_eq!(run_seconds(&mut world, 39, |_| ()), [60.0, 5.0]);
    assert_eq!(run_seconds(&mut world, 1, |_| ()), [0.1, 5.0]);
    assert_eq!(run_seconds(&mut world, 11, |_| ()), [0.1, 0.1]);
    world.regions[0].fail_over();
    assert_eq!(run_seconds(&mut world, 1, |_| ()), [0.1, 0.1]);

    world.regions[0].get_leader().record_activity();
    world.exchange_until_idle();
    assert_eq!(list_rates_hz(&world), [60.0, 5.0]);
    world.regions.iter_mut().for_each(Region::fail_over);
    assert_eq!(run_seconds(&mut world, 30, |_| ()), [60.0, 5.0]);
    assert_eq!(
        run_seconds(&mut world, 60, OpenTick::keep_awake),
        [60.0, 5.0]
    );
    assert_eq!(run_seconds(&mut world, 22, |_| ()), [0.1, 0.1]);
}

#[test]
fn neighbor_learns_of_occupancy_although_frames_are_lost() {
    let mut world = create_world(0);
    create_player(&mut world);
    for _ in 0..3 {
        assert!(!world.poll_frames(0).is_empty());
        world.advance_time(Duration::from_millis(300));
    }
    world.exchange_until_idle();
    assert_eq!(list_rates_hz(&world), [60.0, 5.0]);
    // Once it is confirmed, neither region has a timer.
    world.advance_time(Duration::from_secs(1));
    assert_eq!(world.exchange_until_idle(), []);
    assert!((world.regions.iter()).all(|region| region.exchange.get_next_timeout().is_none()));
}

#[test]
fn request_for_a_rate_keeps_the_wake_rates() {
    let mut world = create_world(0);
    world.regions[0].get_leader().set_tick_rate(build_rate(2.0));
    assert_eq!(run_seconds(&mut world, 1, |_| ())[0], 2.0);
    create_player(&mut world);
    assert_eq!(run_seconds(&mut world, 1, |_| ())[0], 60.0);
}

#[test]
fn tick_changes_the_empty_rate_and_a_fixed_rate_removes_the_wake_rates() {
    let mut world = create_world(0);
    world.regions[1].commit_tick(|tick| tick.set_tick_rate(build_rate(20.0)));
    world.regions[0].run_and_roll_back_tick(|tick| tick.set_wake_rates(None));
    create_player(&mut world);
    let lower_rate = |tick: &mut OpenTick| tick.set_tick_rate(build_rate(1.0));
    assert_eq!(run_seconds(&mut world, 1, lower_rate), [60.0, 20.0]);
    assert_eq!(
        run_seconds(&mut world, 1, |tick| tick.set_wake_rates(None)),
        [1.0, 20.0]
    );
    (world.regions[1].get_leader()).set_wake_rates(build_rate(2.0), None);
    world.regions[0].commit_command(&[carry_player(1)]).unwrap();
    assert_eq!(run_seconds(&mut world, 2, |_| ()), [1.0, 2.0]);
}
