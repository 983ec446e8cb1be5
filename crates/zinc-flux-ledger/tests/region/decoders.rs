//! Invalid definitions, and corrupt records, frames and snapshots.

use std::time::Duration;

use zinc_flux_ledger::*;

use crate::harness::*;

/// Returns every truncation and every single-bit corruption of `bytes`.
fn list_corruptions(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flips = (0..bytes.len() * 8).map(|bit| {
        let mut corrupted = bytes.to_vec();
        corrupted[bit / 8] ^= 1 << (bit % 8);
        corrupted
    });
    flips.chain((0..bytes.len()).map(|length| bytes[..length].to_vec()))
}

/// Returns a world in which region 0 has one uncommitted record with most kinds of entry.
fn create_busy_world() -> World {
    let mut world = World::create_pair();
    world.regions[0].commit_send([1, 0, 0, 0]);
    world.exchange_until_idle();
    world.regions[1].commit_send([3, 0, 9, 0]);
    world.regions[1]
        .commit_command(&[mine_ore(5, 9), carry_player(0)])
        .unwrap();
    let frames = world.poll_frames(1);
    world.deliver_frames(&frames);
    let marker = world.create_marker(true);
    let region = &mut world.regions[0];
    let registry = [
        region.state.get_quantities(),
        &[QuantityDefinition::new("salt")],
    ]
    .concat();
    region
        .get_leader()
        .add_quantities(&attach_bound(&registry, 50))
        .unwrap();
    region.get_leader().append_marker(marker);
    region.run_tick(|tick| {
        tick.apply_deltas(WATER, 3, &[-5, 5]).unwrap();
        tick.apply_sources(HEAT, "sun", 0, &[1, 2, 3]).unwrap();
        tick.set_link_bound(LINK, ORE, 900).unwrap();
        send_ore(tick, [1, 200, 0, 0]);
        tick.publish_halo(ORE).unwrap();
        let command = build_command(1, &[put_entry("sword", b"iron", None), carry_player(1)]);
        tick.execute_command(&command, UNIX_TIME_MS).unwrap();
        tick.set_tick_rate(TickRate::from_hz(30.0).unwrap());
    });
    world
}

fn has_region_drift(state: &RegionState) -> bool {
    let result = audit::audit_cut(1, &[Some(state.build_cut_report()), None], &[]);
    result
        .violations
        .iter()
        .any(|violation| matches!(violation, audit::Violation::RegionDrift { .. }))
}

#[test]
fn corrupt_record_is_rejected_or_still_balances() {
    let region = create_busy_world().regions.swap_remove(0);
    let mut unbalanced_count = 0;
    for record in list_corruptions(&region.uncommitted_records[0]) {
        let mut state = region.state.clone();
        match state.apply_record(9, &record) {
            Ok(_) => assert!(!has_region_drift(&state)),
            Err(error) => {
                unbalanced_count += usize::from(matches!(error, RecordError::Unbalanced { .. }))
            }
        }
    }
    assert!(
        unbalanced_count > 0,
        "no corruption reached the balance check"
    );
}

#[test]
fn corrupt_frame_never_credits_other_amounts() {
    for is_full in [false, true] {
        let mut world = create_busy_world();
        world.regions[0].commit_all();
        if is_full {
            world.regions[0].exchange.handle_peer_changed(LINK);
        }
        let frame = world.poll_frames(0).remove(0);
        let run_receiver = |bytes: &[u8]| {
            let mut receiver = Region::new(world.regions[1].state.clone(), LedgerConfig::default());
            let result =
                receiver
                    .exchange
                    .handle_frame(Duration::ZERO, &receiver.state, RegionId(0), bytes);
            receiver.commit_tick(|_| ());
            (result, receiver)
        };
        let (unchanged, credited) = (run_receiver(&[]).1, run_receiver(&frame.bytes).1);
        let get_balances = |region: &Region| (region.get_ore(), region.get_player_ore());
        assert_ne!(get_balances(&unchanged), get_balances(&credited));
        for bytes in list_corruptions(&frame.bytes) {
            match run_receiver(&bytes) {
                (Err(_), receiver) => assert_eq!(receiver.state, unchanged.state),
                (Ok(_), receiver) => assert!(
                    [&unchanged, &credited]
                        .map(get_balances)
                        .contains(&get_balances(&receiver))
                ),
            }
        }
    }
}

#[test]
fn corrupt_snapshot_is_rejected_or_usable() {
    let mut region = create_busy_world().regions.swap_remove(0);
    region.commit_all();
    let snapshot = region.state.encode_snapshot();
    assert_eq!(
        RegionState::decode_snapshot(&snapshot)
            .unwrap()
            .encode_snapshot(),
        snapshot
    );
    for bytes in list_corruptions(&snapshot) {
        if let Ok(state) = RegionState::decode_snapshot(&bytes) {
            assert_eq!(
                bytes.len(),
                snapshot.len(),
                "a truncated snapshot was accepted"
            );
            let (tick, mut replica) = (
                state.get_tick(),
                Region::new(state, LedgerConfig::default()),
            );
            replica.commit_send([1; 4]);
            assert!(
                replica
                    .exchange
                    .poll_frame(Duration::ZERO, &replica.state, &mut Vec::new())
                    .is_some()
            );
            assert_eq!(replica.state.build_cut_report().tick, tick + 1);
        }
    }
}

#[test]
fn invalid_definition_names_the_field() {
    type Change = fn(&mut RegionDefinition, &mut RegionContents);
    let cases: [(Change, &str); 7] = [
        (|definition, _| definition.cell_count = 2, "border cell 2"),
        (
            |definition, _| definition.cell_count = u32::MAX,
            "cell_count 4294967295",
        ),
        (
            |definition, _| definition.links[0].peer = RegionId(0),
            "link peer 0",
        ),
        (
            |definition, _| definition.links[0].peer_cells.clear(),
            "peer cell count 0",
        ),
        (
            |definition, _| definition.links[0].bounds[0] = u64::MAX,
            "escrow bound",
        ),
        (
            |_, contents| contents.columns = vec![vec![1; 3]],
            "column length 3",
        ),
        (
            |_, contents| contents.columns = vec![Vec::new(); 4],
            "column count 4",
        ),
    ];
    for (change, expected_message) in cases {
        let (mut definition, mut contents) = (define_region(0, 2), RegionContents::default());
        change(&mut definition, &mut contents);
        let message = RegionState::new(&definition, contents)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}
