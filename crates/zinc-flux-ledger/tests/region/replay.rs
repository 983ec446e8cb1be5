//! Every committed record and every cut can be replayed, whatever physics passes to a write.

use zinc_flux_ledger::*;

use crate::harness::*;
use crate::overdrafts::{create_square_world, get_live_ore};

const LARGE_AMOUNT: u64 = 10_000_000_000_000_000_000;

#[test]
fn unknown_cell_is_refused_after_an_earlier_flux_made_the_column_dense() {
    // One more non-zero cell exceeds the sparse form.
    let mut ore = vec![0; 4096];
    ore[..256].fill(10);
    for (from, to) in [(4096, 0), (0, 4096), (u32::MAX, 0)] {
        for is_limited in [false, true] {
            let mut world = create_square_world(Vec::new());
            let region = &mut world.regions[0];
            let result = region.commit_tick(|tick| {
                tick.apply_sources(ORE, "vein", 0, &ore).unwrap();
                let mut fluxes = [(0, 500), (from, to)].map(|(from, to)| Flux {
                    from,
                    to,
                    amount: 4,
                });
                match is_limited {
                    true => tick.apply_limited_fluxes(ORE, &mut fluxes),
                    false => tick.apply_fluxes(ORE, &fluxes),
                }
            });
            let (cell, cell_count) = (from.max(to), 4096);
            assert_eq!(
                result,
                Err(Refusal::UnknownCell { cell, cell_count }.into())
            );
            assert_eq!(get_live_ore(region), ore);
        }
    }
}

#[test]
fn cut_in_the_record_of_a_large_write_can_be_restored() {
    let mut world = World::create_pair();
    let (marker, region) = (world.create_marker(true), &mut world.regions[0]);
    let command = build_command(1, &[create_ore(Location::Cell(5), LARGE_AMOUNT)]);
    (region.get_leader().execute_command(&command, UNIX_TIME_MS)).unwrap();
    region.get_leader().append_marker(marker);
    region.commit_all();
    let (expected, cut) = (region.get_ore(), region.state.get_cut(1).unwrap().clone());
    assert_eq!(expected[5], LARGE_AMOUNT + INITIAL_BALANCE);
    region.restore_snapshot(
        &cut.snapshot
            .unwrap()
            .encode_with_blobs()
            .unwrap()
            .pack()
            .unwrap(),
    );
    region.commit_all();
    assert_eq!(region.get_ore(), expected);
}

/// Release 0.2.0 wrote the fixture, as the cut of the previous test.
#[test]
fn format_2_cut_with_a_large_write_opens_whole() {
    let snapshot = include_bytes!("../fixtures/format-2-large-write.snapshot");
    let state = RegionState::decode_cut_snapshot(snapshot).unwrap();
    let mut expected = [INITIAL_BALANCE; CELL_COUNT];
    expected[5] += LARGE_AMOUNT;
    assert_eq!(state.get_cut_contents().cells[0], expected);
    let mut region = Region::new(state, LedgerConfig::default());
    region.commit_tick(|tick| assert_eq!(tick.get_cells(ORE), expected));
}

#[test]
fn cut_with_an_overdrawn_cell_is_refused() {
    let region = &mut World::create_pair().regions[0];
    region.run_tick(|tick| send_ore(tick, [1, 0, 0, 0]));
    let encode_snapshot = |other_value| {
        let contents = RegionContents {
            columns: vec![vec![0, 0, 0, 0, 0, 0, 0, other_value]],
            ..RegionContents::default()
        };
        let mut state = RegionState::new(&define_region(0, 2), contents).unwrap();
        (state.apply_record(1, &region.uncommitted_records[0])).unwrap();
        state.encode_snapshot()
    };
    assert!(RegionState::decode_snapshot(&encode_snapshot(0)).is_err());
    assert_eq!(
        RegionState::decode_cut_snapshot(&encode_snapshot(1)),
        Err(DecodeError::UnbalancedCells {
            region: RegionId(0)
        })
    );
}
