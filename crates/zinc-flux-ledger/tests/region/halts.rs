//! Faults beyond the model: a whole region returns to an earlier state, and its links halt.

use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::*;

use crate::harness::*;

/// Delivers 50 units on a lane and 30 in a parcel, then rolls `region` back to before both.
fn roll_back_after_delivery(region: usize) -> World {
    let mut world = World::create_pair();
    let snapshot = world.regions[region].state.encode_snapshot();
    world.regions[0].commit_send([50, 0, 0, 0]);
    world.regions[0]
        .commit_command(&[mine_ore(5, 30), carry_player(1)])
        .unwrap();
    world.drain_escrow();
    world.regions[region].restore_snapshot(&snapshot);
    world
}

#[track_caller]
fn check_link_runs(world: &mut World) {
    world.drain_escrow();
    let balance = world.regions[1].get_ore()[0];
    world.regions[0].commit_send([4, 0, 0, 0]);
    world.drain_escrow();
    assert_eq!(world.regions[1].get_ore()[0], balance + 4);
    let result = world.run_audit();
    assert_eq!(
        (result.verdict, result.quantities[0].escrow_total),
        (AuditVerdict::Balanced, 0)
    );
}

#[test]
fn rolled_back_sender_halts() {
    let mut world = roll_back_after_delivery(0);
    world.exchange_until_idle();
    assert_eq!(
        world.regions[0].get_status().outbound_halt,
        Some(HaltCause::AppliedExceedsSent)
    );
    assert_eq!(world.regions[0].commit_send([1, 0, 0, 0]), [0; 4]);
    assert!(matches!(
        world.regions[0].commit_command(&[mine_ore(5, 1), carry_player(1)]),
        Err(Refusal::LinkHalted { .. })
    ));
    assert_eq!(world.run_audit().verdict, AuditVerdict::Violation);
}

#[test]
fn receiver_refuses_a_diverged_history() {
    for send_count in [2, 3] {
        let mut world = roll_back_after_delivery(0);
        for _ in 0..send_count {
            world.regions[0].commit_send([0, 100, 0, 0]);
        }
        world.drain_escrow();
        assert!(world.regions[1].get_status().inbound_halt.is_some());
        assert_eq!(world.regions[1].get_ore()[..2], [1050, 1000]);
    }
}

#[test]
fn rolled_back_receiver_halts() {
    let mut world = roll_back_after_delivery(1);
    world.drain_escrow();
    assert_eq!(
        world.regions[1].get_status().inbound_halt,
        Some(HaltCause::CounterMismatch)
    );
}

#[test]
fn deposed_leader_cannot_halt_a_link() {
    let mut world = World::create_pair();
    let mut deposed = Region::new(world.regions[0].state.clone(), LedgerConfig::default());
    world.regions[0].commit_send([50, 0, 0, 0]);
    world.drain_escrow();
    std::mem::swap(&mut world.regions[0], &mut deposed);
    for from in [0, 1, 0, 1] {
        let frames = world.poll_frames(from);
        world.deliver_frames(&frames);
        world.regions[0].propose_record();
    }
    assert_eq!(
        world.regions[0].uncommitted_records.len(),
        1,
        "the halt is proposed and never commits"
    );
    std::mem::swap(&mut world.regions[0], &mut deposed);
    check_link_runs(&mut world);
}
