//! Validation and rollback of a tick's writes.

use zinc_flux_ledger::*;

use crate::harness::*;

type Write = fn(&mut OpenTick) -> Result<(), WriteError>;

const VALID_FLUX: Flux = Flux {
    from: 0,
    to: 1,
    amount: 600,
};

#[test]
fn rejected_writes_name_their_cause_and_change_nothing() {
    let cases: [(Write, &str); 16] = [
        (
            |tick| tick.apply_fluxes(ORE, &[VALID_FLUX; 2]),
            "cell 0, quantity 0: amount 600 exceeds balance 400",
        ),
        (
            |tick| {
                tick.apply_fluxes(
                    ORE,
                    &[
                        VALID_FLUX,
                        Flux {
                            from: 1,
                            to: 8,
                            amount: 1,
                        },
                    ],
                )
            },
            "cell 8 is not below",
        ),
        (
            |tick| {
                tick.apply_fluxes(
                    ORE,
                    &[Flux {
                        to: 7,
                        ..VALID_FLUX
                    }],
                )
            },
            "cell 7, quantity 0: amount 600 overflows",
        ),
        (
            |tick| tick.apply_fluxes(QuantityId(3), &[]),
            "quantity 3 is not registered",
        ),
        (
            |tick| {
                tick.apply_limited_fluxes(
                    ORE,
                    &mut [
                        VALID_FLUX,
                        Flux {
                            from: 9,
                            ..VALID_FLUX
                        },
                    ],
                )
            },
            "cell 9 is not below",
        ),
        (|tick| tick.apply_deltas(ORE, 0, &[5, -4]), "sum to 1"),
        (
            |tick| tick.apply_deltas(ORE, 0, &[i64::MAX, i64::MAX, 2]),
            "sum to 18446744073709551616",
        ),
        (
            |tick| tick.apply_deltas(ORE, 6, &[-1001, 1001]),
            "cell 6, quantity 0: amount 1001 exceeds",
        ),
        (
            |tick| tick.apply_deltas(ORE, 6, &[-1, 1]),
            "cell 7, quantity 0: amount 1 overflows",
        ),
        (
            |tick| tick.apply_deltas(ORE, 7, &[-1, 1]),
            "cell 8 is not below",
        ),
        (
            |tick| tick.apply_sinks(ORE, "decay", 1, &[1, 1001]),
            "cell 2, quantity 0: amount 1001 exceeds",
        ),
        (
            |tick| tick.apply_sources(ORE, "rain", 6, &[1, 1]),
            "cell 7, quantity 0: amount 1 overflows",
        ),
        (
            |tick| tick.apply_sources(ORE, "", 0, &[1]),
            "reason has 0 bytes",
        ),
        (
            |tick| tick.send(LINK, ORE, &[1; 3], &mut [0; 4]).map(drop),
            "amounts has 3 elements",
        ),
        (
            |tick| tick.send(LinkId(1), ORE, &[1; 4], &mut [0; 4]).map(drop),
            "link 1 is not below",
        ),
        (
            |tick| tick.set_link_bound(LINK, ORE, 1 << 63),
            "bound 9223372036854775808 exceeds",
        ),
    ];
    let mut world = World::create_pair();
    world.regions[0]
        .commit_command(&[create_ore(Location::Cell(7), u64::MAX - INITIAL_BALANCE)])
        .unwrap();
    let expected_cells = world.regions[0].get_ore();
    for (write, expected_message) in cases {
        world.regions[0].commit_tick(|tick| {
            let message = write(tick).unwrap_err().to_string();
            assert!(message.contains(expected_message), "{message}");
            assert_eq!(tick.get_cells(ORE), expected_cells, "{message}");
        });
    }
    assert_eq!(world.regions[0].get_ore(), expected_cells);
    world.assert_balanced();
}

#[test]
fn limited_fluxes_report_what_moved() {
    World::create_pair().regions[0].commit_tick(|tick| {
        let mut fluxes = [VALID_FLUX; 3];
        tick.apply_limited_fluxes(ORE, &mut fluxes).unwrap();
        assert_eq!(fluxes.map(|flux| flux.amount), [600, 400, 0]);
        assert_eq!(tick.get_cells(ORE)[..2], [0, 2000]);
    });
}

#[test]
fn flux_is_limited_at_any_index_of_a_long_list() {
    for limited_index in 0..20 {
        World::create_pair().regions[0].commit_tick(|tick| {
            let mut fluxes = [Flux {
                from: 2,
                to: 3,
                amount: 1,
            }; 20];
            fluxes[limited_index] = Flux {
                amount: u64::MAX,
                ..VALID_FLUX
            };
            tick.apply_limited_fluxes(ORE, &mut fluxes).unwrap();
            assert_eq!(fluxes[limited_index].amount, INITIAL_BALANCE);
            assert_eq!(tick.get_cells(ORE)[..4], [0, 2000, 981, 1019]);
        });
    }
}

#[test]
fn several_links_cannot_overdraw_one_cell() {
    let mut world = World::new(3, LedgerConfig::default());
    world.regions[0].commit_tick(|tick| {
        assert_eq!(send_ore(tick, [0, 0, 400, 400]), [0, 0, 400, 400]);
        let mut accepted_amounts = [9; 4];
        let summary = tick
            .send(LinkId(1), ORE, &[0, 0, 400, 400], &mut accepted_amounts)
            .unwrap();
        assert_eq!(accepted_amounts, [0, 0, 200, 0]);
        assert_eq!(
            summary,
            SendSummary {
                transfer_count: 1,
                accepted_total: 200,
                refused_total: 0
            }
        );
    });
    world.assert_balanced();
}

fn write_everything(tick: &mut OpenTick) {
    tick.apply_fluxes(ORE, &[VALID_FLUX]).unwrap();
    tick.apply_deltas(WATER, 3, &[-5, 5]).unwrap();
    tick.set_link_bound(LINK, ORE, 1500).unwrap();
    send_ore(tick, [1, 1600, 0, 0]);
    tick.apply_sources(HEAT, "sun", 0, &[1, 2, 3]).unwrap();
    tick.apply_sinks(HEAT, "radiation", 2, &[4]).unwrap();
    let operations = [
        create_ore(Location::Account(PLAYER), 5),
        put_entry("sword", b"iron", None),
        carry_player(1),
    ];
    let reply = tick
        .execute_command(&build_command(1, &operations), UNIX_TIME_MS)
        .unwrap();
    assert!(!reply.is_duplicate && matches!(reply.outcome, CommandOutcome::Applied { .. }));
    tick.set_tick_rate(TickRate::from_hz(1.0).unwrap());
}

#[test]
fn rolled_back_tick_leaves_no_trace() {
    let run = |roll_back_count| {
        let mut world = World::create_pair();
        world.regions[1].commit_send([3, 0, 0, 0]);
        world.regions[1]
            .commit_command(&[
                mine_ore(5, 9),
                put_entry("hat", b"red", None),
                carry_player(0),
            ])
            .unwrap();
        let frames = world.poll_frames(1);
        world.deliver_frames(&frames);
        let region = &mut world.regions[0];
        region
            .get_leader()
            .execute_command(&build_command(2, &[mine_ore(6, 11)]), UNIX_TIME_MS)
            .unwrap();
        for _ in 0..roll_back_count {
            region.run_and_roll_back_tick(write_everything);
        }
        region.run_tick(write_everything);
        let records = region.uncommitted_records.clone();
        world.drain_escrow();
        world.assert_balanced();
        assert_eq!(world.regions[1].get_player_ore(), Some(9 + 11 + 5));
        (records, world.regions[0].state.encode_snapshot())
    };
    assert_eq!(run(2), run(0));
}

#[test]
fn full_record_refuses_further_writes_and_still_commits() {
    let mut world = World::create_pair();
    let amounts = [1 << 62; CELL_COUNT];
    let command = build_command(1, &[mine_ore(5, 1)]);
    let region = &mut world.regions[0];
    region.run_tick(|tick| {
        let error = (0..1 << 20).find_map(|index| match index % 2 {
            0 => tick.apply_sources(HEAT, "sun", 0, &amounts).err(),
            _ => tick.apply_sinks(HEAT, "sun", 0, &amounts).err(),
        });
        assert!(matches!(error, Some(WriteError::RecordFull { .. })));
        assert_eq!(tick.send(LINK, ORE, &[1; 4], &mut [0; 4]).err(), error);
        assert_eq!(tick.set_link_bound(LINK, ORE, 1).err(), error);
        let reply = tick.execute_command(&command, UNIX_TIME_MS);
        assert!(matches!(reply, Err(CommandError::InvalidSize { .. })));
        for tick_hz in [1.0, 60.0].repeat(1000) {
            tick.set_tick_rate(TickRate::from_hz(tick_hz).unwrap());
        }
        assert_eq!(tick.get_cells(ORE), [INITIAL_BALANCE; CELL_COUNT]);
    });
    assert!(region.uncommitted_records[0].len() < limits::MAX_RECORD_WRITE_BYTES + 100);
    let reply = region.commit_tick(|tick| tick.execute_command(&command, UNIX_TIME_MS));
    assert!(!reply.unwrap().is_duplicate);
    world.assert_balanced();
}

#[test]
fn region_refuses_initial_versions_that_writes_could_repeat() {
    let maximum = limits::MAX_INITIAL_STATE_VERSION;
    for (version, is_valid) in [(0, false), (1, true), (maximum, true), (u64::MAX, false)] {
        let value = Default::default();
        let contents = RegionContents {
            state: [("key".to_owned(), StateEntry { version, value })].into(),
            ..RegionContents::default()
        };
        let result = RegionState::new(&define_region(0, 2), contents);
        assert_eq!(result.is_ok(), is_valid, "version {version}");
    }
}
