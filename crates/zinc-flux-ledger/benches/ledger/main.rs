//! Microbenchmarks of the ledger on one core: `cargo bench -p zinc-flux-ledger -- [NAME]...`.

mod cluster;
mod commands;
mod physics;

use std::hint::black_box;
use std::time::{Duration, Instant};

use cluster::{Cluster, PHASE_NAMES, Region, Shape, Totals};
use physics::Physics;
use zinc_flux_ledger::*;

/// The 60 Hz regions of `workloads/zirconia.toml`.
fn define_zirconia() -> Shape {
    Shape {
        torus_side: 11,
        region_side: 64,
        pair_count: 42,
        quantity_count: 6,
        max_amounts: &[500_000, 10_000, 10_000, 50, 50, 50],
        active_fractions: &[
            1.0, 0.06, 0.06, 0.55, 0.06, 0.06, 0.55, 0.06, 0.06, 1.0, 0.06, 0.55, 0.06, 0.06, 0.55,
            0.06, 0.06, 0.55, 0.06, 0.06,
        ],
        physics: Physics::Scatter(0.12),
        config: LedgerConfig::default(),
        is_hosted: false,
    }
}

fn list_shapes() -> [(&'static str, Shape); 15] {
    let base = define_zirconia();
    let every_tick = LedgerConfig {
        field_checkpoint_interval: Duration::ZERO,
        ..base.config
    };
    let large = Shape {
        torus_side: 3,
        region_side: 256,
        pair_count: 168,
        physics: Physics::Scatter(0.8),
        ..base
    };
    let wide = Shape {
        torus_side: 3,
        quantity_count: 256,
        ..base
    };
    [
        ("zirconia", base),
        (
            "hosted",
            Shape {
                is_hosted: true,
                ..base
            },
        ),
        (
            "hosted_wide",
            Shape {
                is_hosted: true,
                ..wide
            },
        ),
        (
            "every_tick",
            Shape {
                config: every_tick,
                ..base
            },
        ),
        (
            "full_frames",
            Shape {
                config: LedgerConfig {
                    delta_frames: false,
                    ..base.config
                },
                ..base
            },
        ),
        (
            "cached",
            Shape {
                torus_side: 3,
                ..base
            },
        ),
        ("large", large),
        (
            "large_every_tick",
            Shape {
                config: every_tick,
                ..large
            },
        ),
        (
            "tiny",
            Shape {
                region_side: 4,
                pair_count: 2,
                ..base
            },
        ),
        (
            "one_quantity",
            Shape {
                quantity_count: 1,
                ..base
            },
        ),
        ("256_quantities", wide),
        (
            "256_sparse",
            Shape {
                active_fractions: &[0.00586],
                physics: Physics::Scatter(0.0028),
                ..wide
            },
        ),
        (
            "dense",
            Shape {
                active_fractions: &[1.0],
                ..base
            },
        ),
        (
            "unit_amounts",
            Shape {
                max_amounts: &[1],
                ..base
            },
        ),
        (
            "huge_amounts",
            Shape {
                max_amounts: &[1 << 50],
                ..base
            },
        ),
    ]
}

/// Prints the cost of one tick in the median of several windows, each of one checkpoint interval.
fn measure_ticks(name: &str, shape: Shape) {
    let mut cluster = Cluster::new(shape);
    let window_count = if shape.region_side > 256 { 2 } else { 8 };
    let windows = (0..window_count).map(|_| {
        (0..60).for_each(|_| cluster.run_round());
        std::mem::take(&mut cluster.totals)
    });
    let sum_durations = |totals: &Totals| totals.durations.iter().rev().skip(1).sum::<Duration>();
    let mut windows: Vec<Totals> = windows.skip(1).collect();
    windows.sort_by_key(sum_durations);
    let totals = &windows[windows.len() / 2];
    cluster.check_state();
    print!("{name:17}");
    for duration in [sum_durations(totals)].iter().chain(&totals.durations) {
        print!(
            "{:9.1}",
            duration.as_secs_f64() * 1e6 / totals.tick_count as f64
        );
    }
    for count in [
        totals.transfer_count,
        totals.record_bytes,
        totals.frame_bytes,
    ] {
        print!("{:10}", count / totals.tick_count);
    }
    println!();
}

/// Prints the mean duration of `operation`.
fn measure_operation<T>(name: &str, repeat_count: u32, mut operation: impl FnMut() -> T) {
    let start = Instant::now();
    for _ in 0..repeat_count {
        black_box(operation());
    }
    let rate = f64::from(repeat_count) / start.elapsed().as_secs_f64();
    println!(
        "{name:42}{:>10.1?}{rate:12.0} per second",
        start.elapsed() / repeat_count
    );
}

fn measure_duplicate_frames() {
    let mut cluster = Cluster::new(define_zirconia());
    (0..10).for_each(|_| cluster.run_round());
    let starts = [0]
        .into_iter()
        .chain(cluster.frames.iter().map(|&(_, _, end)| end));
    let mut frames = cluster.frames.iter().zip(starts).cycle();
    measure_operation("duplicate frame, over 726 links", 20_000_000, || {
        let (&(from, to, end), start) = frames.next().unwrap();
        let Region {
            replicas: [state, ..],
            exchange,
            ..
        } = &mut cluster.regions[to.0 as usize];
        let receipt = exchange.handle_frame(
            Duration::ZERO,
            state,
            from,
            &cluster.frame_bytes[start..end],
        );
        assert_eq!(receipt.unwrap().new_sequence, None);
    });
    cluster.run_round();
    cluster.check_state();
}

fn measure_snapshots(name: &str, state: &RegionState, repeat_count: u32) {
    let snapshot = state.encode_snapshot();
    println!("{name}: the snapshot has {} bytes", snapshot.len());
    measure_operation("  encode_snapshot", repeat_count, || {
        state.encode_snapshot()
    });
    measure_operation("  decode_snapshot", repeat_count, || {
        RegionState::decode_snapshot(&snapshot).unwrap()
    });
    measure_operation("  build_cut_report", repeat_count, || {
        state.build_cut_report()
    });
    measure_operation("  RegionLeader::new", repeat_count, || {
        RegionLeader::new(state, LedgerConfig::default())
    });
}

/// Runs 6,000 players at 20,000 commands per simulated second, past the key table's limit.
fn measure_commands() {
    let mut cluster = Cluster::new(Shape {
        torus_side: 3,
        ..define_zirconia()
    });
    let Region {
        replicas,
        leader: Some(leader),
        ..
    } = &mut cluster.regions[0]
    else {
        unreachable!("no tick is open")
    };
    measure_snapshots("region without players", &replicas[0], 1000);
    (0..6000).for_each(|id| leader.add_claim(AccountId(id), false));
    let (mut random, mut command_count) = (fastrand::Rng::with_seed(3), 0);
    measure_operation("100 commands, leader and three replicas", 10_000, || {
        for _ in 0..100 {
            command_count += 1;
            let unix_time_ms = 1_700_000_000_000 + command_count / 20;
            let (from, to) = (
                Location::Cell(random.u32(..4096)),
                Location::Account(AccountId(random.u64(..6000))),
            );
            let operations = vec![Operation::Move {
                from,
                to,
                quantity: QuantityId(random.u16(3..6)),
                amount: 5,
            }];
            let key = CommandKey::new(unix_time_ms - random.u64(..20), random.u128(..));
            leader
                .execute_command(
                    &Command {
                        key,
                        caller: "game".to_owned(),
                        operations,
                    },
                    unix_time_ms,
                )
                .unwrap();
        }
        let record = leader.take_record().unwrap();
        for replica in replicas.iter_mut() {
            assert_eq!(
                replica
                    .apply_record(command_count, &record)
                    .unwrap()
                    .command_count,
                100
            );
        }
    });
    measure_snapshots("region with a full key table", &replicas[0], 20);
    cluster.check_state();
}

fn main() {
    let names: Vec<String> = std::env::args()
        .skip(1)
        .filter(|name| !name.starts_with('-'))
        .collect();
    let is_selected =
        |name: &str| names.is_empty() || names.iter().any(|selected| selected == name);
    let phase_names = PHASE_NAMES.map(|name| format!("{name:>9}")).concat();
    println!("microseconds/tick    total{phase_names} transfers  record B  frames B");
    for (name, shape) in list_shapes()
        .into_iter()
        .filter(|(name, _)| is_selected(name))
    {
        measure_ticks(name, shape);
    }
    for region_side in [16, 64, 256, 1024] {
        use Physics::*;
        for physics in [Fluxes, Limited, Rows, Deltas, Sunlight] {
            let name = format!("{physics:?}_{region_side}").to_lowercase();
            let shape = Shape {
                torus_side: 3,
                region_side,
                pair_count: (region_side - 1) * 4 / 6,
                quantity_count: 2,
                active_fractions: &[0.5],
                physics,
                ..define_zirconia()
            };
            if is_selected(&name) || is_selected("stencils") {
                measure_ticks(&name, shape);
            }
        }
    }
    if is_selected("duplicates") {
        measure_duplicate_frames();
    }
    if is_selected("commands") {
        measure_commands();
    }
    if is_selected("crowd") {
        commands::measure_crowded_region();
    }
}
