//! Times the tick of the C++ and C# examples against the same tick in Rust, alternately.
//! `CSHARP_TICK` is the path of the built C# program, which is otherwise skipped.
//!
//! A sample is one frame on the host's thread, from `begin_batch` to the end of the batch, divided
//! by the number of regions. The wait for the frame's commits is not timed.

#[path = "../../tests/abi/compiler.rs"]
mod compiler;
mod lake;

use std::path::Path;
use std::time::{Duration, Instant};

use compiler::Linkage;
use lake::{LakePhysics, REGION_COUNT, WATER, create_lake};
use zinc_flux::{HostEventKind, Node, NodeConfig, NodeId, RegionId, generate_world_id};

const ROUND_COUNT: usize = 21;
const FRAME_COUNT: usize = 300;

struct Measurement {
    median_tick_ns: u64,
    /// The final units of region 0, which show that both sides did the same work.
    final_units: u64,
}

fn wait_for_events(node: &Node, is_expected: impl Fn(HostEventKind) -> bool) {
    let mut events = Vec::new();
    loop {
        node.poll_events(&mut events);
        events.retain(|event| is_expected(event.kind));
        if events.len() >= REGION_COUNT as usize {
            return;
        }
        std::thread::sleep(Duration::from_micros(100));
    }
}

fn run_frame(node: &Node, regions: &mut [LakePhysics]) {
    let batch = node.begin_batch();
    for (region, physics) in (0..).zip(regions) {
        let mut tick = batch.begin_tick(RegionId(region)).unwrap();
        physics.run_tick(&mut tick).unwrap();
        tick.commit().unwrap();
    }
}

fn measure_rust() -> Measurement {
    let data_dir = tempfile::tempdir().unwrap();
    let config = NodeConfig::new(generate_world_id(), NodeId(0), data_dir.path());
    let node = Node::start(config).unwrap();
    create_lake(&node);
    wait_for_events(&node, |kind| {
        matches!(kind, HostEventKind::RegionAcquired { .. })
    });
    let mut regions: Vec<_> = (0..REGION_COUNT).map(|_| LakePhysics::new()).collect();
    let mut durations = [Duration::ZERO; FRAME_COUNT];
    for duration in &mut durations {
        let start_time = Instant::now();
        run_frame(&node, &mut regions);
        *duration = start_time.elapsed();
        wait_for_events(&node, |kind| {
            matches!(kind, HostEventKind::CommitResolved { .. })
        });
    }
    durations.sort();
    let tick = node.begin_tick(RegionId(0)).unwrap();
    Measurement {
        median_tick_ns: (durations[FRAME_COUNT / 2] / REGION_COUNT).as_nanos() as u64,
        final_units: tick.get_cells(WATER).iter().sum(),
    }
}

fn measure_program(program: &Path) -> Measurement {
    let data_dir = tempfile::tempdir().unwrap();
    let mut command = std::process::Command::new(program);
    command
        .arg(generate_world_id().to_string())
        .arg(data_dir.path())
        .arg(FRAME_COUNT.to_string());
    let output = compiler::run_command(&mut command);
    let (median_tick_ns, final_units) = output.trim().split_once(' ').unwrap();
    Measurement {
        median_tick_ns: median_tick_ns.parse().unwrap(),
        final_units: final_units.parse().unwrap(),
    }
}

fn main() {
    let mut programs = Vec::new();
    for (name, linkage) in [
        ("C++, static", Linkage::Static),
        ("C++, shared", Linkage::Shared),
    ] {
        programs.push((
            name,
            compiler::compile_program("benches/tick/tick.cpp", linkage),
        ));
    }
    programs.extend(std::env::var_os("CSHARP_TICK").map(|path| ("C#", path.into())));
    let mut samples = vec![Vec::new(); 1 + programs.len()];
    for _ in 0..ROUND_COUNT {
        let mut round = vec![measure_rust()];
        round.extend(programs.iter().map(|(_, path)| measure_program(path)));
        for (samples, measurement) in samples.iter_mut().zip(&round) {
            let (units, expected_units) = (measurement.final_units, round[0].final_units);
            // The tick in which a halo arrives depends on timing.
            assert!(
                units.abs_diff(expected_units) < expected_units / 100,
                "region 0 has {units} units, but {expected_units} in Rust"
            );
            samples.push(measurement.median_tick_ns);
        }
    }
    samples.iter_mut().for_each(|samples| samples.sort());
    let (rust_minimum, rust_median) = (samples[0][0], samples[0][ROUND_COUNT / 2]);
    let names = ["Rust"]
        .into_iter()
        .chain(programs.iter().map(|(name, _)| *name));
    for (name, samples) in names.zip(samples) {
        let median = samples[ROUND_COUNT / 2];
        let ratio = median as f64 / rust_median as f64;
        let fastest_ratio = samples[0] as f64 / rust_minimum as f64;
        println!(
            "{name:12} {median} ns per tick, ratio {ratio:.3}, range {} to {}, ratio of the minima {fastest_ratio:.3}",
            samples[0],
            samples[ROUND_COUNT - 1]
        );
    }
}
