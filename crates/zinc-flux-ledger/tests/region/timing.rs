//! Rate matching and the protocol's timers.

use std::time::Duration;

use zinc_flux_ledger::*;

use crate::harness::*;

const FRAME_PERIOD: Duration = Duration::from_nanos(1_000_000_000 / 60);

#[derive(Debug, Default)]
struct Traffic {
    frame_count: usize,
    retransmission_count: usize,
    /// The most sends that a tick of the receiver left unapplied.
    max_unapplied_count: u64,
}

/// Measures the link from region 0 to region 1 for 30 s. Periods are in 60 Hz frames.
fn measure_traffic(periods: [u32; 2], rate_matching: bool) -> Traffic {
    let mut world = World::new(
        2,
        LedgerConfig {
            rate_matching,
            ..LedgerConfig::default()
        },
    );
    for (region, period) in world.regions.iter_mut().zip(periods) {
        region
            .get_leader()
            .set_tick_rate(TickRate::from_hz(60.0 / f64::from(period)).unwrap());
    }
    world.exchange_until_idle();
    let mut traffic = Traffic::default();
    for frame in 0..1800 {
        world.advance_time(FRAME_PERIOD);
        if frame % periods[1] == 0 {
            let applied_sequence =
                world.regions[1].commit_tick(|tick| tick.get_inbound_sequence(LINK));
            let unapplied_count = world.regions[0].get_status().sent_sequence - applied_sequence;
            traffic.max_unapplied_count = traffic.max_unapplied_count.max(unapplied_count);
        }
        if frame % periods[0] == 0 {
            let mut amounts = [0; 4];
            amounts[frame as usize % 3] = 1;
            assert_eq!(world.regions[0].commit_send(amounts), amounts);
        }
        for packet in world.exchange_until_idle() {
            traffic.frame_count += usize::from(packet.from == 0);
            traffic.retransmission_count += usize::from(packet.is_retransmission);
        }
    }
    world.assert_balanced();
    traffic
}

#[test]
fn rate_matching_saves_frames_without_delaying_transfers() {
    assert!(measure_traffic([1, 600], false).frame_count >= 1800);
    for (periods, max_frame_count) in [([1, 600], 45), ([1, 60], 160), ([60, 600], 15)] {
        let traffic = measure_traffic(periods, true);
        assert!(
            traffic.frame_count <= max_frame_count,
            "periods {periods:?}: {traffic:?}"
        );
        assert_eq!(traffic.max_unapplied_count, 0, "periods {periods:?}");
    }
}

#[test]
fn healthy_links_never_retransmit() {
    for sender_period in [1, 7, 60, 600] {
        for receiver_period in [1, 7, 60, 600] {
            let traffic = measure_traffic([sender_period, receiver_period], true);
            println!("periods {sender_period} and {receiver_period}: {traffic:?}");
            assert_eq!(traffic.retransmission_count, 0);
        }
    }
}

#[test]
fn acknowledged_link_has_no_timer() {
    let mut world = World::create_pair();
    world.regions[0].commit_send([7, 0, 0, 0]);
    world.exchange_until_idle();
    assert!(world.regions[0].exchange.get_next_timeout().is_some());
    world.drain_escrow();
    assert!(
        world
            .regions
            .iter()
            .all(|region| region.exchange.get_next_timeout().is_none())
    );
}

/// Returns a world in which region 0 holds a send for region 1, which ticks in 10 s.
fn hold_send_for_slow_receiver() -> World {
    let mut world = World::create_pair();
    world.regions[1]
        .get_leader()
        .set_tick_rate(TickRate::from_hz(0.1).unwrap());
    world.exchange_until_idle();
    world.regions[1].commit_tick(|_| ());
    world.exchange_until_idle();
    world.regions[0].commit_send([7, 0, 0, 0]);
    assert_eq!(world.exchange_until_idle().len(), 0);
    world
}

#[test]
fn held_send_is_released_by_each_of_its_triggers() {
    let triggers: [fn(&mut World); 5] = [
        |world| world.advance_time(world.regions[0].exchange.get_next_timeout().unwrap()),
        |world| {
            world.regions[1]
                .get_leader()
                .set_tick_rate(TickRate::from_hz(60.0).unwrap())
        },
        |world| world.regions[1].commit_tick(|_| ()),
        |world| world.regions[1].fail_over(),
        |world| {
            drop(
                world.regions[0]
                    .commit_command(&[mine_ore(5, 1), carry_player(1)])
                    .unwrap(),
            )
        },
    ];
    for (index, trigger) in triggers.into_iter().enumerate() {
        let mut world = hold_send_for_slow_receiver();
        trigger(&mut world);
        world.exchange_until_idle();
        assert!(world.now < Duration::from_secs(10));
        assert!(
            world.regions[1].get_status().received_sequence >= 1,
            "trigger {index}"
        );
    }
}
