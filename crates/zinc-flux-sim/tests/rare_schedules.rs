//! Schedules that once left clients waiting. They are written out, because a seed of
//! `Scenario::generate` names another schedule after each change of the generator.

use std::time::Duration;

use rayon::prelude::*;
use zinc_flux_cluster::Tuning;
use zinc_flux_cluster::control::MemberState;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;
use zinc_flux_sim::{Action, Scenario};
use zinc_flux_workload::{StopMode, Workload};

/// Each schedule also runs with this many following seeds, which vary its timing.
const VARIATION_COUNT: u64 = 15;

fn create_scenario(settings: &[&str], faults: &[&str]) -> Scenario {
    let common_settings = ["ticks.slow_hz=0.4", "ticks.clock_offset_ms=0"];
    let settings = common_settings.iter().chain(settings);
    let mut overrides = Vec::from_iter(settings.map(|&setting| setting.to_owned()));
    overrides.push(format!("faults=[{{{}}}]", faults.join("}, {")));
    let workload = Workload::parse(include_str!("../src/scenario/small_world.toml"), &overrides);
    let mut scenario = Scenario {
        workload: workload.unwrap(),
        spare_node_count: 1,
        changes_topology: true,
        ..Scenario::new(0)
    };
    scenario.options.max_tick_duration = Duration::from_millis(15);
    let storage = &mut scenario.options.storage;
    storage.wal_max_bytes = 2 << 20;
    storage.snapshot_size_multiple = 2;
    storage.min_segment_bytes = 32 << 10;
    storage.checkpoint_chunk_bytes = 512;
    scenario
}

fn create_tuning(location_report_interval_ms: u64) -> Tuning {
    Tuning {
        location_report_interval_ms,
        max_full_mesh_node_count: 4,
        ..Tuning::default()
    }
}

fn check_scenario(scenario: &Scenario, first_seed: u64) {
    let seeds = first_seed..=first_seed + VARIATION_COUNT;
    seeds.into_par_iter().for_each(|seed| {
        let mut scenario = scenario.clone();
        scenario.workload.run.seed = seed;
        let failures = scenario.run().unwrap().failures;
        assert!(failures.is_empty(), "seed {seed}: {failures:?}");
    });
}

#[test]
fn addition_does_not_wait_for_a_lost_node_that_its_creator_does_not_monitor() {
    let settings = [
        "run.duration_s=1",
        "deployment.machines_per_rack=2",
        "deployment.initial_placement='row_major_blocks'",
        "ticks.default_hz=7",
        "ticks.clock_drift_ppm=0",
    ];
    let faults = [
        "at_s=0.7252, kind='machine_loss', machine_index=4",
        "at_s=0.8265, kind='rolling_restart', node_range=[0, 4], interval_s=0, restart_after_s=0.4844",
        "at_s=0.8493, kind='partition', isolated_node_range=[2, 3], duration_s=0.2654",
        "at_s=0.1099, kind='partition', isolated_node_range=[4, 4], duration_s=0.0029",
        "at_s=0.2093, kind='rolling_restart', node_index=1, interval_s=0, restart_after_s=0.7327",
        "at_s=0.0586, kind='partition', isolated_node_range=[4, 4], duration_s=0.1326",
        "at_s=0.27, kind='rolling_restart', owner_of_region=[0, 0], interval_s=0.1, restart_after_s=0.6383",
        "at_s=0.2749, kind='partition', isolated_node_range=[3, 4], duration_s=0.0297",
        "at_s=0.3391, kind='partition', isolated_node_range=[0, 3], duration_s=0.0047",
    ];
    let mut scenario = create_scenario(&settings, &faults);
    scenario.options.tunings = vec![create_tuning(10)];
    scenario.options.tick_rollback_probability = 0.2;
    scenario.options.export_period = 3;
    scenario.actions = vec![(Duration::ZERO, Action::ContestAccounts)];
    scenario.has_traders = true;
    check_scenario(&scenario, 7_359_521);
}

#[test]
fn clients_of_a_removed_node_do_not_wait_for_their_timeouts() {
    let settings = [
        "run.duration_s=5",
        "run.audit_interval_s=1.5",
        "deployment.node_count=4",
        "deployment.machines_per_rack=1",
        "ticks.default_hz=1",
        "ticks.clock_drift_ppm=100000",
        "escrow.bound_s=1",
        "hot_clusters=[{tick_hz=20, player_fraction=1, waypoints=[{at_s=0, center=[0, 0], radius=0}, {at_s=2.2104773081705713, center=[2, 1], radius=0}]}]",
    ];
    let faults = [
        "at_s=1.2868, kind='partition', isolated_node_range=[0, 0], duration_s=2.6743",
        "at_s=3.9159, kind='disk_latency', node_index=1, added_sync_latency_ms=50, duration_s=0.0121",
        "at_s=3.5335, kind='partition', isolated_node_range=[1, 3], duration_s=0.0094",
        "at_s=0.9794, kind='partition', isolated_node_range=[2, 3], duration_s=0.4013",
        "at_s=0.992, kind='partition', isolated_node_range=[3, 3], duration_s=0.0064",
        "at_s=1.3145, kind='disk_latency', node_index=1, added_sync_latency_ms=50, duration_s=0.0041",
    ];
    let mut scenario = create_scenario(&settings, &faults);
    let busy_tuning = Tuning {
        field_checkpoint_interval_ms: 0,
        lazy_follower_delay_ms: 250,
        busy_tick_count: 1,
        ..create_tuning(20_000)
    };
    scenario.options.tunings = vec![
        busy_tuning,
        Tuning {
            field_checkpoint_interval_ms: 100,
            lazy_follower_delay_ms: 20,
            ..create_tuning(100)
        },
        Tuning {
            delta_frames: false,
            location_report_interval_ms: 10,
            ..busy_tuning
        },
    ];
    scenario.options.sync_latency = Duration::from_millis(3);
    scenario.options.tick_rollback_probability = 0.02;
    let from_us = Duration::from_micros;
    let set_state =
        |state, duration_us| Action::SetMemberState(NodeId(2), state, from_us(duration_us));
    let restart = Action::RestartNode(NodeId(0), StopMode::Kill, from_us(970_000));
    scenario.creation_actions = vec![(from_us(3693), restart)];
    scenario.actions = vec![
        (from_us(10_900), set_state(MemberState::Draining, 2_916_300)),
        (from_us(3_757_900), set_state(MemberState::Removed, 141_700)),
        (
            from_us(4_899_000),
            Action::MoveRegion(RegionId(0), vec![NodeId(1)]),
        ),
        (from_us(1_041_700), Action::JoinNode(NodeId(4))),
        (
            from_us(3_383_300),
            Action::MoveRegion(RegionId(4), [3, 0, 1].map(NodeId).into()),
        ),
        (Duration::ZERO, Action::ContestAccounts),
    ];
    check_scenario(&scenario, 7_378_722);
}

/// The paused node keeps outdated replicas, so only it assumes a shared group and a direct path.
#[test]
fn replaced_node_gets_responses_although_its_overlay_relay_is_lost() {
    let settings = [
        "run.duration_s=5",
        "run.audit_interval_s=1.5",
        "deployment.node_count=7",
        "deployment.nodes_per_machine=2",
        "deployment.machines_per_rack=2",
        "deployment.round_trip_ms=2",
        "ticks.default_hz=3",
    ];
    let faults = [
        "at_s=0.054, kind='machine_loss', machine_index=0",
        "at_s=4.4911, kind='process_pause', owner_of_region=[0, 0], duration_s=5.08",
    ];
    let mut scenario = create_scenario(&settings, &faults);
    scenario.options.tunings = vec![create_tuning(20_000)];
    scenario.options.sync_latency = Duration::from_millis(15);
    scenario.actions = vec![(Duration::ZERO, Action::ContestAccounts)];
    check_scenario(&scenario, 20);
}
