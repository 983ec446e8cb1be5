//! Cut markers, their retention, and restoring a world from a cut.

use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::limits::{MAX_CUT_COUNT, MAX_CUT_SNAPSHOT_COUNT};
use zinc_flux_ledger::*;

use crate::harness::*;

#[test]
fn frame_from_after_the_cut_is_credited_after_the_receivers_marker() {
    let mut world = World::create_pair();
    world.regions[0].commit_send([7, 0, 0, 0]);
    let marker = world.create_marker(true);
    world.regions[0].get_leader().append_marker(marker);
    world.regions[0].commit_send([20, 0, 0, 0]);
    let frames = world.poll_frames(0);
    world.deliver_frames(&frames);
    assert_eq!(world.collect_audit().verdict, AuditVerdict::Incomplete);

    world.regions[1].commit_tick(|_| ());
    assert_eq!(world.regions[1].get_ore()[0], 1027);
    let result = world.collect_audit();
    assert_eq!(
        (result.verdict, result.quantities[0].escrow_total),
        (AuditVerdict::Balanced, 7)
    );
    let cut = world.regions[1].state.get_cut(marker.epoch).unwrap();
    let state_at_cut =
        RegionState::decode_with_blobs(cut.snapshot.as_ref().unwrap().encode_with_blobs().unwrap())
            .unwrap();
    assert_eq!(state_at_cut.get_cut_contents().cells[0][0], 1000);
    assert_eq!(state_at_cut.build_cut_report(), *cut.report);
}

#[test]
fn retention_of_cuts_is_bounded() {
    let mut region = World::create_pair().regions.swap_remove(0);
    let mut commit_marker = |epoch| {
        region.get_leader().append_marker(CutMarker {
            epoch,
            retains_state: true,
        });
        region.commit_tick(|_| ());
    };
    let last_epoch = 2 * (MAX_CUT_COUNT as u64 + 1);
    (2..=last_epoch)
        .step_by(2)
        .chain([3])
        .for_each(&mut commit_marker);
    let state = &mut region.state;
    assert_eq!(state.get_cut(2), Err(CutError::Evicted { epoch: 2 }));
    assert_eq!(
        state.get_cut(3).unwrap().report.epoch,
        4,
        "a skipped epoch shares the next marker"
    );
    assert!(matches!(
        state.get_cut(last_epoch + 1),
        Err(CutError::NotReached { .. })
    ));
    state.release_cut_snapshots(last_epoch - 1);
    let last_snapshot = state.get_cut(last_epoch).unwrap().snapshot.as_ref();
    assert_eq!(
        state.get_cut_snapshot_bytes(),
        last_snapshot.unwrap().estimate_bytes()
    );
    state.release_cut_snapshots(last_epoch);
    assert_eq!(state.get_cut(last_epoch).unwrap().snapshot, None);
}

#[test]
fn overlapping_snapshots_outlast_later_audits() {
    let mut region = World::create_pair().regions.swap_remove(0);
    let snapshot_epochs = 1..=MAX_CUT_SNAPSHOT_COUNT as u64;
    for epoch in 1..30 {
        let retains_state = snapshot_epochs.contains(&epoch);
        region.get_leader().append_marker(CutMarker {
            epoch,
            retains_state,
        });
        region.commit_tick(|_| ());
    }
    for epoch in snapshot_epochs {
        let cut = region.state.get_cut(epoch).unwrap();
        let state = RegionState::decode_with_blobs(
            cut.snapshot.as_ref().unwrap().encode_with_blobs().unwrap(),
        )
        .unwrap();
        assert_eq!(state.get_epoch(), epoch);
    }
    assert_eq!(region.state.get_cut(9), Err(CutError::Evicted { epoch: 9 }));
}

#[test]
fn restored_world_delivers_the_escrow_of_its_cut() {
    let mut world = World::create_pair();
    world.regions[0].commit_send([7, 0, 0, 0]);
    world.regions[0]
        .commit_command(&[mine_ore(5, 30), carry_player(1)])
        .unwrap();
    let marker = world.create_marker(true);
    world.regions[0].get_leader().append_marker(marker);
    world.regions[0].commit_send([20, 0, 0, 0]);
    world.drain_escrow();

    let mut restored = World::create_pair();
    for (region, original) in restored.regions.iter_mut().zip(&world.regions) {
        let snapshot = original
            .state
            .get_cut(marker.epoch)
            .unwrap()
            .snapshot
            .as_ref()
            .unwrap();
        region.state =
            RegionState::decode_with_blobs(snapshot.encode_with_blobs().unwrap()).unwrap();
        region.state.reset_for_restore();
        region.fail_over();
    }
    restored.drain_escrow();
    assert_eq!(
        (
            restored.regions[1].get_ore()[0],
            restored.regions[1].get_player_ore()
        ),
        (1007, Some(30))
    );
    restored.assert_balanced();
}

#[test]
fn captured_snapshot_excludes_later_records() {
    let mut world = World::create_pair();
    let region = &mut world.regions[0];
    region.commit_send([1, 2, 3, 4]);
    let (expected, captured) = (
        region.state.encode_snapshot(),
        region.state.capture_snapshot(),
    );
    region.commit_send([5, 6, 7, 8]);
    region.commit_command(&[mine_ore(5, 9)]).unwrap();
    region.commit_tick(|tick| tick.apply_deltas(ORE, 0, &[-3, 3]).unwrap());
    region.get_leader().checkpoint_fields();
    region.commit_all();
    assert_ne!(region.state.encode_snapshot(), expected);
    assert_eq!(captured.encode_with_blobs().unwrap().data, expected);
}
