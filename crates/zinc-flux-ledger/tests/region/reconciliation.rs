//! Faults beyond the model: a whole region returns to an earlier state.

use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::*;

use crate::harness::*;

/// Runs the three steps on the link from region `from` to region `to`.
pub fn reconcile_link(world: &mut World, from: usize, to: usize) -> Reconciliation {
    let [sender, receiver] = world.regions.get_disjoint_mut([from, to]).unwrap();
    let outbound = sender.state.find_link(receiver.state.get_id()).unwrap();
    let inbound = receiver.state.find_link(sender.state.get_id()).unwrap();
    receiver
        .get_leader()
        .halt_link(inbound, Direction::Inbound, HaltCause::Operator)
        .unwrap();
    receiver.commit_all();
    sender.commit_all();
    let applied = &receiver.state.get_receiver_state(inbound);
    let plan = sender.state.plan_reconciliation(outbound, applied).unwrap();
    assert_eq!(
        sender
            .get_leader()
            .reconcile_outbound(outbound, applied)
            .as_ref(),
        Ok(&plan)
    );
    sender.commit_all();
    receiver
        .get_leader()
        .reconcile_inbound(inbound, &plan)
        .unwrap();
    receiver.commit_all();
    plan
}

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
fn check_link_resumes(world: &mut World) {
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
fn rolled_back_sender_halts_and_logs_the_duplicate_as_a_source() {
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

    assert_eq!(reconcile_link(&mut world, 0, 1).source_totals, [80, 0, 0]);
    assert_eq!(reconcile_link(&mut world, 0, 1).source_totals, [0, 0, 0]);
    check_link_resumes(&mut world);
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
        assert_eq!(reconcile_link(&mut world, 0, 1).source_totals, [80, 0, 0]);
        check_link_resumes(&mut world);
        assert_eq!(world.regions[1].get_ore()[1], 1000 + 100 * send_count);
    }
}

#[test]
fn rolled_back_receiver_logs_the_lost_parcel_as_a_sink() {
    let mut world = roll_back_after_delivery(1);
    world.drain_escrow();
    assert_eq!(
        world.regions[1].get_status().inbound_halt,
        Some(HaltCause::CounterMismatch)
    );
    let reconciliation = reconcile_link(&mut world, 0, 1);
    assert_eq!(
        (
            reconciliation.source_totals[0],
            reconciliation.sink_totals[0]
        ),
        (0, 30)
    );
    check_link_resumes(&mut world);
    assert_eq!(world.regions[1].get_ore()[0], 1054);
}

#[test]
fn reconciling_a_healthy_link_logs_nothing() {
    for is_delivered in [false, true] {
        let mut world = World::create_pair();
        world.regions[0].commit_send([50, 0, 0, 0]);
        world.regions[0]
            .commit_command(&[mine_ore(5, 30), carry_player(1)])
            .unwrap();
        let frames = world.poll_frames(0);
        world.deliver_frames(if is_delivered { &frames } else { &[] });
        world.regions[1].commit_all();
        let reconciliation = reconcile_link(&mut world, 0, 1);
        assert_eq!(
            (
                reconciliation.source_totals[0],
                reconciliation.sink_totals[0]
            ),
            (0, 0)
        );
        assert_eq!(reconciliation.pending_accounts.is_empty(), is_delivered);
        check_link_resumes(&mut world);
        assert_eq!(world.regions[1].get_player_ore(), Some(30));
    }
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
    check_link_resumes(&mut world);
}
