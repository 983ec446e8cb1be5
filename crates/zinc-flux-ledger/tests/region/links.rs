//! Exactly-once delivery of lane transfers, and the escrow bound.

use std::time::Duration;

use Step::*;
use zinc_flux_ledger::limits::MAX_ESCROW_BOUND;
use zinc_flux_ledger::*;

use crate::harness::*;

/// One event on the link from region 0 to region 1.
#[derive(Clone, Copy, Debug)]
enum Step {
    Send(u64),
    Commit,
    /// The sender's due frames enter the network, where they are numbered from 0.
    Transmit,
    Deliver(usize),
    /// The receiver ticks, and that record stays uncommitted.
    Credit,
    CommitCredit,
    FailOver(usize),
    /// The network works for two seconds.
    Heal,
}

/// Runs `steps` and a last tick of the receiver, with delta frames and with full frames.
#[track_caller]
fn check_scenario(steps: &[Step], expected_applied_total: u64) {
    for delta_frames in [true, false] {
        let mut world = World::new(
            2,
            LedgerConfig {
                delta_frames,
                ..LedgerConfig::default()
            },
        );
        let mut network = Vec::new();
        for &step in steps.iter().chain(&[Credit, CommitCredit]) {
            match step {
                Send(amount) => {
                    world.regions[0].run_tick(|tick| send_ore(tick, [amount, 0, 0, 0]));
                }
                Commit => world.regions[0].commit_all(),
                Transmit => network.extend(world.poll_frames(0)),
                Deliver(index) => world.deliver_frames(&network[index..=index]),
                Credit => world.regions[1].run_tick(|_| ()),
                CommitCredit => world.regions[1].commit_all(),
                FailOver(region) => world.regions[region].fail_over(),
                Heal => world.drain_escrow(),
            }
        }
        let applied_total = world.regions[1].get_ore()[0] - INITIAL_BALANCE;
        assert_eq!(
            applied_total, expected_applied_total,
            "delta_frames {delta_frames}"
        );
        world.assert_balanced();
    }
}

const TWO_FRAMES: [Step; 6] = [Send(7), Commit, Transmit, Send(20), Commit, Transmit];

#[track_caller]
fn check_two_frames(steps: &[Step], expected_applied_total: u64) {
    check_scenario(&[&TWO_FRAMES, steps].concat(), expected_applied_total);
}

#[test]
fn ignores_duplicate_frame() {
    check_two_frames(
        &[Deliver(0), Credit, Deliver(0), CommitCredit, Deliver(0)],
        7,
    );
}

#[test]
fn ignores_older_frame() {
    check_two_frames(&[Deliver(0), Deliver(1), Credit, Deliver(0)], 27);
}

#[test]
fn recovers_reordered_frames() {
    check_two_frames(&[Deliver(1), Deliver(0), Heal], 27);
}

#[test]
fn retransmits_on_an_idle_link() {
    check_two_frames(&[], 0);
    check_two_frames(&[Heal], 27);
}

#[test]
fn frames_exclude_uncommitted_sends() {
    check_scenario(
        &[
            Send(7),
            Commit,
            Send(20),
            Transmit,
            Deliver(0),
            FailOver(0),
            Heal,
        ],
        7,
    );
}

#[test]
fn new_sender_delivers_what_its_predecessor_committed() {
    check_scenario(&[Send(7), Commit, FailOver(0), Transmit, Deliver(0)], 7);
}

#[test]
fn new_receiver_credits_a_discarded_credit_once() {
    check_two_frames(
        &[
            Deliver(0),
            Credit,
            CommitCredit,
            Deliver(1),
            Credit,
            FailOver(1),
            Deliver(0),
            Heal,
        ],
        27,
    );
}

#[test]
fn acknowledgements_exclude_uncommitted_credits() {
    let mut world = World::create_pair();
    world.regions[0].commit_send([7, 0, 0, 0]);
    let frames = world.poll_frames(0);
    world.deliver_frames(&frames);
    world.regions[1].run_tick(|_| ());
    world.deliver_frames(&frames);
    let replies = world.poll_frames(1);
    assert_eq!(replies.len(), 1, "a duplicate is answered");
    world.deliver_frames(&replies);
    assert_eq!(world.regions[0].get_status().escrow, [7, 0, 0]);
    world.exchange_until_idle();
    assert_eq!(world.regions[0].get_status().escrow, [0, 0, 0]);
}

#[test]
fn bound_reduces_lanes_in_proportion_and_discards_nothing() {
    let mut world = World::create_pair();
    let sender = &mut world.regions[0];
    sender.get_leader().set_link_bound(LINK, ORE, 60).unwrap();
    assert_eq!(sender.commit_send([100, 200, 0, 300]), [10, 20, 0, 30]);
    assert_eq!(sender.commit_send([1, 1, 1, 1]), [0; 4]);
    assert_eq!(sender.get_ore()[..3], [990, 980, 970]);
    assert!(sender.get_status().is_throttled);
    world.drain_escrow();
    assert_eq!(world.regions[0].commit_send([60, 0, 0, 0]), [60, 0, 0, 0]);
    assert!(!world.regions[0].get_status().is_throttled);
    world.assert_balanced();
}

#[test]
fn rounding_at_the_bound_starves_no_lane() {
    let mut world = World::create_pair();
    let mut totals = [0; 4];
    for bound in 1..=400 {
        world.regions[0]
            .get_leader()
            .set_link_bound(LINK, ORE, bound)
            .unwrap();
        let accepted_amounts = world.regions[0].commit_send([5; 4]);
        totals = std::array::from_fn(|pair| totals[pair] + accepted_amounts[pair]);
    }
    assert_eq!(totals.iter().sum::<u64>(), 400);
    assert!(
        totals.iter().all(|total| (70..=130).contains(total)),
        "totals {totals:?}"
    );
}

#[test]
fn bound_counts_uncommitted_sends_and_survives_failover() {
    let mut world = World::create_pair();
    let sender = &mut world.regions[0];
    sender.run_tick(|tick| send_ore(tick, [1000, 900, 0, 0]));
    assert_eq!(sender.commit_send([0, 0, 500, 0]), [0, 0, 100, 0]);
    sender.fail_over();
    assert_eq!(sender.commit_send([0, 0, 1, 0]), [0; 4]);
}

/// Sends 7 units per tick, which the receiver credits and acknowledges at once.
fn run_acknowledged_sends(world: &mut World, tick_count: usize) {
    for _ in 0..tick_count {
        assert_eq!(world.regions[0].commit_send([7, 0, 0, 0]), [7, 0, 0, 0]);
        world.exchange_until_idle();
        world.regions[1].run_tick(|_| ());
        world.exchange_until_idle();
    }
}

#[test]
fn acknowledgement_frees_capacity() {
    let mut world = World::create_pair();
    run_acknowledged_sends(&mut world, 10);
    world.regions[0].commit_tick(|tick| {
        assert_eq!(tick.get_escrow(LINK, ORE), 0);
        tick.set_link_bound(LINK, ORE, 20).unwrap();
        assert_eq!(tick.get_link_capacity(LINK, ORE), 20);
        assert_eq!(send_ore(tick, [0, 15, 0, 0]), [0, 15, 0, 0]);
        assert_eq!(send_ore(tick, [0, 15, 0, 0]), [0, 5, 0, 0]);
    });
    world.assert_balanced();
    world.regions[0].fail_over();
    world.drain_escrow();
    assert_eq!(world.regions[0].commit_send([0, 30, 0, 0]), [0, 20, 0, 0]);
    world.assert_balanced();
}

#[test]
fn bound_holds_when_acknowledged_totals_approach_u64_max() {
    let mut world = World::create_pair();
    let sender = &mut world.regions[0];
    let sources = [0, 1, 2].map(|cell| create_ore(Location::Cell(cell), MAX_ESCROW_BOUND));
    sender.commit_command(&sources).unwrap();
    let leader = sender.get_leader();
    leader.set_link_bound(LINK, ORE, MAX_ESCROW_BOUND).unwrap();
    for amounts in [[MAX_ESCROW_BOUND, 0, 0, 0], [0, MAX_ESCROW_BOUND, 0, 0]] {
        assert_eq!(world.regions[0].commit_send(amounts), amounts);
        world.exchange_until_idle();
        world.regions[1].run_tick(|_| ());
        world.exchange_until_idle();
    }
    let accepted_amounts = [MAX_ESCROW_BOUND, 2, MAX_ESCROW_BOUND]
        .map(|amount| world.regions[0].commit_send([0, 0, amount, 0])[2]);
    assert_eq!(accepted_amounts.iter().sum::<u64>(), MAX_ESCROW_BOUND);
    world.drain_escrow();
    assert_eq!(world.regions[0].get_status().escrow[0], 0);
    world.assert_balanced();
}

#[test]
fn new_leader_knows_every_acknowledgement_that_a_committed_tick_used() {
    for (idle_tick_count, expected_escrow) in [(0, 7), (1, 0)] {
        let mut world = World::create_pair();
        run_acknowledged_sends(&mut world, 20);
        let sender = &mut world.regions[0];
        (0..idle_tick_count).for_each(|_| sender.commit_tick(|_| ()));
        sender.fail_over();
        assert_eq!(sender.get_status().escrow[0], expected_escrow);
    }
}

#[test]
fn lowering_the_bound_below_the_escrow_keeps_the_escrow() {
    let mut world = World::create_pair();
    world.regions[0].commit_send([500, 0, 0, 0]);
    world.regions[0]
        .get_leader()
        .set_link_bound(LINK, ORE, 10)
        .unwrap();
    assert_eq!(world.regions[0].commit_send([1, 0, 0, 0]), [0; 4]);
    world.assert_balanced();
    world.drain_escrow();
    assert_eq!(world.regions[1].get_ore()[0], 1500);
}

#[test]
fn full_destination_cell_keeps_the_whole_backlog_in_escrow() {
    let mut world = World::create_pair();
    let balance = u64::MAX - 5;
    world.regions[1]
        .commit_command(&[create_ore(Location::Cell(2), balance - INITIAL_BALANCE)])
        .unwrap();
    world.regions[0].commit_send([9, 0, 3, 3]);
    world.drain_escrow();
    assert_eq!(world.regions[1].get_ore()[..3], [1000, 1000, balance]);
    let refusal = world.regions[1].get_status().credit_refusal;
    assert!(matches!(
        refusal,
        Some(Refusal::BalanceOverflow {
            location: Location::Cell(2),
            ..
        })
    ));
    world.assert_balanced();

    world.regions[1]
        .commit_tick(|tick| {
            tick.apply_fluxes(
                ORE,
                &[Flux {
                    from: 2,
                    to: 5,
                    amount: 1,
                }],
            )
        })
        .unwrap();
    world.drain_escrow();
    assert_eq!(world.regions[1].get_ore()[..3], [1009, 1000, u64::MAX]);
    assert_eq!(world.regions[1].get_status().credit_refusal, None);
    world.assert_balanced();
}

#[test]
fn lane_counters_wrap_without_losing_units() {
    let mut world = World::create_pair();
    world.regions[0]
        .commit_command(&[create_ore(Location::Cell(0), MAX_ESCROW_BOUND)])
        .unwrap();
    for round in 0..12 {
        let sender = &mut world.regions[round % 2];
        sender
            .get_leader()
            .set_link_bound(LINK, ORE, MAX_ESCROW_BOUND)
            .unwrap();
        assert_eq!(sender.commit_send([u64::MAX, 0, 0, 0])[0], MAX_ESCROW_BOUND);
        if round % 3 == 0 {
            sender.fail_over();
        }
        world.drain_escrow();
        world.assert_balanced();
    }
    let totals = world.regions[1]
        .state
        .get_link_counters(LINK, Direction::Inbound)
        .sum_totals();
    assert_eq!(totals[0], 6 * u128::from(MAX_ESCROW_BOUND));
}

#[test]
fn receiver_learns_a_new_quantity_from_its_neighbor() {
    for delta_frames in [true, false] {
        let mut world = World::new(
            2,
            LedgerConfig {
                delta_frames,
                ..LedgerConfig::default()
            },
        );
        world.regions[0].commit_send([7, 0, 0, 0]);
        let registry = [
            world.regions[0].state.get_quantities(),
            &[QuantityDefinition::new("salt")],
        ]
        .concat();
        let salt = QuantityId(3);
        world.regions[0]
            .get_leader()
            .add_quantities(&attach_bound(&registry, 50))
            .unwrap();
        world.regions[0].commit_tick(|tick| {
            tick.apply_sources(salt, "deposit", 1, &[80]).unwrap();
            tick.send(LINK, salt, &[0, 80, 0, 0], &mut [0; 4]).unwrap();
        });
        world.assert_balanced();
        world.drain_escrow();
        let receiver = &mut world.regions[1];
        assert_eq!(receiver.state.get_quantities(), registry);
        assert_eq!(
            (
                receiver.get_ore()[0],
                receiver.state.get_cells(salt).unwrap()[1]
            ),
            (1007, 50)
        );
        receiver
            .get_leader()
            .add_quantities(&attach_bound(&registry, 50))
            .unwrap();
        assert_eq!(receiver.get_leader().take_record(), None);
        world.assert_balanced();
    }
}

#[test]
fn sparse_sends_of_256_quantities_arrive() {
    let mut world = World::create_pair();
    let mut registry = world.regions[0].state.get_quantities().to_vec();
    registry
        .extend((registry.len()..256).map(|index| QuantityDefinition::new(format!("ore{index}"))));
    world.regions[0]
        .get_leader()
        .add_quantities(&attach_bound(&registry, 50))
        .unwrap();
    let get_amount = |index: u16| u64::from(index.is_multiple_of(7));
    world.regions[0].commit_tick(|tick| {
        for index in 3..256 {
            let (amounts, mut accepted_amounts) = ([0, get_amount(index), 0, 0], [9; 4]);
            tick.apply_sources(QuantityId(index), "deposit", 1, &[5])
                .unwrap();
            tick.send(LINK, QuantityId(index), &amounts, &mut accepted_amounts)
                .unwrap();
            assert_eq!(accepted_amounts, amounts);
        }
    });
    world.drain_escrow();
    for index in 3..256 {
        let cells = world.regions[1].state.get_cells(QuantityId(index)).unwrap();
        assert_eq!(cells[1], get_amount(index));
    }
    world.assert_balanced();
}

#[test]
fn heal_traffic_does_not_depend_on_the_partition_length() {
    let measure_heal = |tick_count| {
        let mut world = World::create_pair();
        for _ in 0..tick_count {
            world.advance_time(Duration::from_millis(16));
            world.regions[0].commit_send([1, 1, 0, 0]);
            world.poll_frames(0);
        }
        world.advance_time(Duration::from_millis(300));
        let frames = world.exchange_until_idle();
        assert!(frames[0].is_retransmission);
        assert_eq!(world.regions[1].get_status().received_sequence, tick_count);
        (
            frames.len(),
            frames.iter().map(|frame| frame.bytes.len()).sum::<usize>(),
        )
    };
    let (short, long) = (measure_heal(130), measure_heal(1000));
    assert_eq!(
        (short.0, long.0),
        (3, 3),
        "a probe, a request and one full frame"
    );
    assert!(long.1 <= short.1 + 4, "short {short:?}, long {long:?}");
}

#[test]
fn halo_includes_later_sends_and_waits_for_its_commit() {
    let mut world = World::create_pair();
    world.regions[1].run_tick(|tick| {
        tick.apply_fluxes(
            ORE,
            &[Flux {
                from: 0,
                to: 5,
                amount: 100,
            }],
        )
        .unwrap();
        tick.publish_halo(ORE).unwrap();
    });
    world.regions[1].exchange.handle_peer_changed(LINK);
    let frames = world.poll_frames(1);
    world.deliver_frames(&frames);
    world.regions[0].commit_tick(|tick| assert_eq!(tick.get_halo(LINK, ORE), None));
    world.regions[0].commit_send([1, 0, 10, 20]);
    world.exchange_until_idle();
    let expected_halo = [901, 1000, 1030, 1030];
    world.regions[0].commit_tick(|tick| {
        assert_eq!(tick.get_halo(LINK, ORE).unwrap(), expected_halo);
        assert_eq!(
            tick.get_published_halo(LINK, ORE).unwrap(),
            [900, 1000, 1000, 1000]
        );
        assert_eq!(
            tick.get_sends_after_halo(LINK, ORE).unwrap(),
            [1, 0, 10, 20]
        );
        assert_eq!(tick.get_halo(LINK, WATER), None);
    });

    world.regions[1]
        .commit_tick(|tick| tick.publish_halo(ORE))
        .unwrap();
    world.exchange_until_idle();
    world.regions[0].fail_over();
    world.exchange_until_idle();
    world.regions[0].commit_tick(|tick| {
        assert_eq!(tick.get_halo(LINK, ORE).unwrap(), expected_halo);
        assert_eq!(tick.get_sends_after_halo(LINK, ORE).unwrap(), [0; 4]);
    });
}

#[test]
fn refused_registry_adds_no_quantity() {
    let mut world = World::create_pair();
    let region = &mut world.regions[0];
    let mut registry = attach_bound(region.state.get_quantities(), BOUND);
    registry.push((QuantityDefinition::new("salt"), BOUND));
    registry.push((QuantityDefinition::new("sand"), u64::MAX));
    let result = region.get_leader().add_quantities(&registry);
    assert_eq!(result, Err(WriteError::InvalidBound { bound: u64::MAX }));
    assert_eq!(region.get_leader().take_record(), None);
}
