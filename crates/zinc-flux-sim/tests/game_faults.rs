//! Faults that have duplicated or destroyed items in real games, one scenario each.
//!
//! Every scenario passes all of the simulator's checks and must reach the named fault paths.

use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;
use zinc_flux_sim::{Action, FaultPath, Scenario};
use zinc_flux_workload::file::{Fault, FaultKind, FaultTarget, NetworkDegradation, Waypoint};

/// The 60 Hz region that holds the players. Node 0 is its first leader.
const HOT_REGION: RegionId = RegionId(0);

/// Returns a scenario in which `faults` hit the hot region's leader at the given times.
fn create_scenario(faults: &[(f64, FaultKind)]) -> Scenario {
    let mut scenario = Scenario::new(0);
    for &(at_s, kind) in faults {
        let has_target = !matches!(kind, FaultKind::Partition { .. });
        let target = has_target.then_some(FaultTarget::OwnerOfRegion([0, 0]));
        scenario.workload.faults.push(Fault { at_s, target, kind });
    }
    scenario
}

fn create_action_scenario(action: Action) -> Scenario {
    Scenario {
        actions: vec![(Duration::from_secs(1), action)],
        ..Scenario::new(0)
    }
}

fn isolate_first_leader(duration_s: f64) -> FaultKind {
    FaultKind::Partition {
        isolated_node_range: [0, 0],
        duration_s,
    }
}

#[track_caller]
fn check_scenario(mut scenario: Scenario, expected_paths: &[FaultPath]) {
    for seed in 0..3 {
        scenario.workload.run.seed = seed;
        let outcome = scenario.clone().run().unwrap();
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {}",
            outcome.failures.join("\n")
        );
        for &path in expected_paths {
            assert!(
                outcome.coverage.get_count(path) > 0,
                "seed {seed}: {path:?} did not occur"
            );
        }
    }
}

#[test]
fn owner_that_stalls_for_ten_seconds_cannot_write_after_its_replacement() {
    let hang = Action::HangPhysics(HOT_REGION, Duration::from_secs(10));
    let pause = FaultKind::ProcessPause { duration_s: 10.0 };
    for (mut scenario, expected_path) in [
        (create_action_scenario(hang), FaultPath::StaleTickRefused),
        (
            create_scenario(&[(1.0, pause), (1.0, isolate_first_leader(10.2))]),
            // The owner ticks after the pause, and its successor's snapshot replaces those ticks.
            FaultPath::TickOutcomeUnknown,
        ),
    ] {
        scenario.workload.run.duration_s = 12.0;
        check_scenario(scenario, &[FaultPath::LeaderChanged, expected_path]);
    }
}

#[test]
fn neighbor_keeps_nothing_from_a_failed_save() {
    check_scenario(
        create_scenario(&[(1.0, FaultKind::DiskFull { duration_s: 1.0 })]),
        &[FaultPath::WriteFailed],
    );
}

#[test]
fn slow_checkpoints_never_replace_newer_state() {
    let mut scenario = create_scenario(&[
        (0.5, isolate_first_leader(6.0)),
        (
            7.0,
            FaultKind::PowerLoss {
                restart_after_s: 0.1,
            },
        ),
    ]);
    scenario.workload.run.duration_s = 8.0;
    scenario.workload.deployment.node_count = 3;
    scenario.workload.faults[1].target = Some(FaultTarget::NodeRange([0, 2]));
    let storage = &mut scenario.options.storage;
    (storage.wal_max_bytes, storage.checkpoint_chunk_bytes) = (0, 512);
    check_scenario(
        scenario,
        &[FaultPath::LogCompacted, FaultPath::SnapshotInstalled],
    );
}

#[test]
fn links_keep_their_sequences_across_reconnects() {
    let degradation = FaultKind::NetworkDegradation(NetworkDegradation {
        duplicate_frame_count: 0,
        loss_percent: 10.0,
        duplicate_percent: 100.0,
        reorder_percent: 30.0,
        jitter_ms: 50.0,
        duration_s: 3.0,
    });
    let kill = FaultKind::ProcessKill {
        restart_after_s: 0.01,
    };
    check_scenario(
        create_scenario(&[(0.5, degradation), (1.0, kill), (1.7, kill), (2.4, kill)]),
        &[FaultPath::PacketDuplicated, FaultPath::MessageFenced],
    );
}

#[test]
fn second_process_from_a_copied_disk_duplicates_nothing() {
    check_scenario(
        create_action_scenario(Action::DuplicateNode(NodeId(0), Duration::from_secs(2))),
        &[FaultPath::IdentityDuplicated, FaultPath::MessageFenced],
    );
}

#[test]
fn panicking_physics_is_rolled_back_and_paused() {
    check_scenario(
        create_action_scenario(Action::PanicPhysics(HOT_REGION, Duration::from_secs(2))),
        &[FaultPath::TickRolledBack, FaultPath::RegionPaused],
    );
}

#[test]
fn inventories_and_cells_stay_in_step_after_a_disk_rollback() {
    check_scenario(
        create_scenario(&[(
            2.5,
            FaultKind::DiskRollback {
                age_s: 2.0,
                restart_after_s: 0.0,
            },
        )]),
        &[
            FaultPath::DiskRolledBack,
            FaultPath::RejoinLagged,
            FaultPath::CommandDeduplicated,
        ],
    );
}

#[test]
fn bounds_rates_and_quantities_change_while_links_hold_escrow() {
    let mut scenario = create_action_scenario(Action::AddQuantity("zinc".into()));
    scenario.workload.ticks.slow_hz = 0.2;
    scenario.workload.escrow.bound_s = 1.0;
    scenario.workload.hot_clusters[0].waypoints.push(Waypoint {
        at_s: 1.5,
        center: [1, 1],
        radius: 0,
    });
    check_scenario(
        scenario,
        &[FaultPath::QuantityAdded, FaultPath::LinkThrottled],
    );
}

#[test]
fn one_cell_drained_through_six_links_is_never_overdrawn() {
    let mut scenario = create_scenario(&[(1.0, isolate_first_leader(1.0))]);
    let world = &mut scenario.workload.world;
    (world.cells_per_region, world.cells_per_border) = (1, 1);
    check_scenario(scenario, &[FaultPath::TickDiscarded]);
}
