//! Draws the deployment, load and settings of a scenario from a seed.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::Tuning;
use zinc_flux_ledger::RegionId;
use zinc_flux_workload::Workload;
use zinc_flux_workload::file::{FramePhase, InitialPlacement, Waypoint};

use super::Scenario;
use super::random_faults::{add_random_faults, choose_value};
use super::random_hosts::add_remote_hosts;
use crate::{Action, Flood, SimulationOptions};

impl Scenario {
    /// Returns a random scenario within the fault model. Every third seed has remote hosts.
    pub fn generate(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed).fork();
        let mut scenario = Self::new(seed);
        randomize_workload(&mut scenario.workload, rng);
        randomize_options(&mut scenario.options, rng);
        add_random_faults(&mut scenario, rng);
        if rng.bool() {
            // Five or more nodes then use an overlay with paths of up to three hops.
            for tuning in &mut scenario.options.tunings {
                tuning.max_full_mesh_node_count = 4;
                // Otherwise the searches and deliveries of most seeds would soon bypass it.
                tuning.max_trade_connection_count = [0, 2, 1024, 1024][(seed / 3 % 4) as usize];
            }
        }
        scenario
            .actions
            .push((Duration::ZERO, Action::ContestAccounts));
        scenario.has_traders = rng.bool();
        for tuning in &mut scenario.options.tunings {
            tuning.location_report_interval_ms = choose_value(rng, &[10, 100, 500, 20_000]);
        }
        scenario.changes_topology = rng.bool();
        if rng.u8(..10) == 0 {
            let load_duration = Duration::from_secs_f64(scenario.workload.run.duration_s);
            let duration = load_duration.min(Duration::from_secs(2));
            scenario.set_flood(Flood {
                region: RegionId(rng.u32(..2)),
                start: (load_duration - duration).mul_f64(rng.f64()),
                duration,
                overload_factor: choose_value(rng, &[3, 10]),
                max_latency: None,
            });
        }
        if rng.u8(..6) == 0 {
            let load_duration = Duration::from_secs_f64(scenario.workload.run.duration_s);
            scenario.salvage_start = Some(load_duration.mul_f64(rng.f64()));
        }
        scenario.has_upgrade = rng.u8(..8) == 0;
        if rng.u8(..4) > 0 {
            enable_eviction(&mut scenario, rng);
        }
        scenario.has_archiver = rng.clone().fork().bool();
        if seed % 3 == 2 {
            add_remote_hosts(&mut scenario, rng);
        }
        scenario
    }
}

/// Makes nodes pack and evict accounts after a few writes, in pages of 2 to 4 accounts.
fn enable_eviction(scenario: &mut Scenario, rng: &mut Rng) {
    scenario.has_profiles = true;
    scenario.options.min_packed_account_bytes = choose_value(rng, &[1, 512, 4096]);
    for tuning in &mut scenario.options.tunings {
        tuning.account_cache_bytes = choose_value(rng, &[0, 0, 8 << 10]);
        tuning.retained_command_bytes = 16 * tuning.account_cache_bytes;
    }
    if let Some(players) = &mut scenario.workload.players {
        players.offline_account_count = choose_value(rng, &[0, 40]);
        players.state_bytes = choose_value(rng, &[0, 30]);
    }
}

fn randomize_workload(workload: &mut Workload, rng: &mut Rng) {
    workload.run.duration_s = choose_value(rng, &[1.0, 2.0, 2.0, 3.0, 3.0, 4.0, 5.0, 12.0]);
    workload.run.audit_interval_s = choose_value(rng, &[0.2, 0.7, 1.5]);

    let deployment = &mut workload.deployment;
    (deployment.node_count, deployment.nodes_per_machine) = if rng.u8(..30) == 0 {
        (1, 1)
    } else {
        choose_value(
            rng,
            &[
                (3, 1),
                (3, 1),
                (4, 1),
                (4, 1),
                (5, 1),
                (5, 1),
                (6, 1),
                (7, 2),
                (8, 2),
            ],
        )
    };
    deployment.machines_per_rack = choose_value(rng, &[None, None, Some(1), Some(2)]);
    deployment.initial_placement = choose_value(
        rng,
        &[
            InitialPlacement::RoundRobin,
            InitialPlacement::RowMajorBlocks,
        ],
    );
    deployment.round_trip_ms = choose_value(rng, &[None, None, Some(2.0), Some(10.0), Some(30.0)]);

    let ticks = &mut workload.ticks;
    ticks.default_hz = choose_value(rng, &[1.0, 3.0, 7.0]);
    ticks.slow_hz = choose_value(rng, &[0.4, 1.0, 1.0, 2.0]);
    ticks.phase = choose_value(rng, &[FramePhase::Aligned, FramePhase::Random]);
    ticks.clock_drift_ppm = choose_value(rng, &[0.0, 100.0, 100_000.0]);
    ticks.clock_offset_ms = choose_value(rng, &[0.0, 20.0, 10_000.0]);

    workload.escrow.bound_s = choose_value(rng, &[0.1, 1.0, 15.0]);
    let hot_cluster = &mut workload.hot_clusters[0];
    hot_cluster.tick_hz = choose_value(rng, &[20.0, 60.0]);
    if rng.bool() {
        let at_s = rng.f64() * workload.run.duration_s;
        hot_cluster.waypoints.push(Waypoint {
            at_s,
            center: [rng.u32(..3), rng.u32(..3)],
            radius: 0,
        });
    }
    if rng.u8(..8) == 0 {
        // Amounts that need the widest encodings.
        workload.quantities[0].initial_cell_range = [1 << 55, 1 << 56];
        workload.quantities[0].transfer_amount_range = [1 << 40, 1 << 54];
    }
}

fn randomize_options(options: &mut SimulationOptions, rng: &mut Rng) {
    let draw_tuning = |rng: &mut Rng| Tuning {
        field_checkpoint_interval_ms: choose_value(rng, &[0, 100, 1000, 1000]),
        delta_frames: rng.u8(..4) > 0,
        lazy_follower_delay_ms: choose_value(rng, &[0, 20, 100, 250]),
        fold_commands: rng.u8(..4) > 0,
        rate_matching: rng.u8(..4) > 0,
        busy_tick_count: choose_value(rng, &[1, 1, 8]),
        ..Tuning::default()
    };
    if rng.u8(..3) > 0 {
        options.tunings = (0..rng.u8(1..=3)).map(|_| draw_tuning(rng)).collect();
    }
    options.sync_latency = Duration::from_micros(choose_value(rng, &[50, 500, 3000, 15_000]));
    options.max_tick_duration = Duration::from_millis(choose_value(rng, &[0, 2, 15]));
    options.tick_rollback_probability = choose_value(rng, &[0.0, 0.02, 0.2]);
    options.publishes_halo = rng.bool();
    options.uses_state_jobs = rng.clone().fork().u8(..3) == 0;
    options.export_period = rng.u32(1..=3);
    let storage = &mut options.storage;
    storage.wal_max_bytes = choose_value(rng, &[128 << 10, 512 << 10, 2 << 20]);
    storage.snapshot_size_multiple = 2;
    storage.min_segment_bytes = 32 << 10;
    storage.checkpoint_chunk_bytes = choose_value(rng, &[512, 128 << 10]);
    // A copy of the generator leaves the other choices of a seed unchanged.
    let rng = &mut rng.clone().fork();
    storage.max_pack_bytes = choose_value(rng, &[16 << 10, 1 << 20]);
    storage.min_garbage_bytes = 4 << 10;
    options.max_whole_snapshot_bytes = choose_value(rng, &[1 << 10, 4 << 10, 16 << 10, 1 << 20]);
}
