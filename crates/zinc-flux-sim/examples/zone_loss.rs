//! Runs random schedules with the loss of a zone on all cores. Exits 1 if a seed fails.

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use rayon::prelude::*;
use zinc_flux_sim::{ZoneLossMeasurement, ZoneLossSchedule};

/// Loses one of three zones during moves, in virtual time. RUST_LOG=info prints the events of a run.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(default_value_t = 0)]
    first_seed: u32,
    /// The number of consecutive seeds.
    #[arg(default_value_t = 1000)]
    seed_count: u32,
}

/// Prints the distribution of the non-zero `durations`.
fn print_distribution(name: &str, durations: impl Iterator<Item = Duration>) {
    let mut durations = Vec::from_iter(durations.filter(|duration| !duration.is_zero()));
    durations.sort_unstable();
    if let Some(max) = durations.last() {
        let [median, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
        println!(
            "{name}: median {median:.2?}, p99 {p99:.2?}, max {max:.2?} ({} seeds)",
            durations.len()
        );
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let filter =
        tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_ansi(false)
        .init();
    let seeds = (u64::from(arguments.first_seed)..).take(arguments.seed_count as usize);
    let (failure_flags, measurements): (Vec<bool>, Vec<ZoneLossMeasurement>) = seeds
        .par_bridge()
        .map(|seed| {
            let schedule = ZoneLossSchedule::generate(seed);
            tracing::info!(?schedule);
            let (outcome, measurement) = schedule.run();
            if !outcome.failures.is_empty() {
                println!("seed {seed} failed: {}", outcome.failures.join("\n  "));
            }
            (!outcome.failures.is_empty(), measurement)
        })
        .unzip();
    let iter_seeds = || measurements.iter();
    print_distribution(
        "longest outage of a group",
        iter_seeds().map(|seed| seed.max_outage),
    );
    print_distribution(
        "three replicas after",
        iter_seeds().map(|seed| seed.replication_time),
    );
    print_distribution(
        "three zones after the return",
        iter_seeds().map(|seed| seed.spread_time),
    );
    let joint_count = iter_seeds()
        .filter(|seed| seed.hit_joint_configuration)
        .count();
    let late_count = iter_seeds()
        .filter(|seed| seed.max_outage > Duration::from_millis(500))
        .count();
    println!("{late_count} outages exceeded 500 ms");
    println!("{joint_count} losses hit a joint configuration");
    let failure_count = failure_flags
        .iter()
        .filter(|&&has_failed| has_failed)
        .count();
    println!("{failure_count} of {} seeds failed", failure_flags.len());
    ExitCode::from(u8::from(failure_count > 0))
}
