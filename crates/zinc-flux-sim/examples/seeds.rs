//! Runs random scenarios on all cores. Exits 1 if a seed fails.

use std::num::NonZeroUsize;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use clap::Parser;
use rayon::prelude::*;
use zinc_flux_sim::{Coverage, Outcome, Scenario};

/// The system's allocator takes about an eighth of a run.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_PRINTED_FAILURE_COUNT: usize = 12;
const PROGRESS_INTERVAL: u64 = 10_000;

/// Runs random fault schedules in virtual time. RUST_LOG=info prints the events of a run.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    first_seed: u32,
    /// The number of seeds.
    #[arg(default_value_t = 1)]
    seed_count: u32,
    /// The difference between seeds. With 3, and a first seed of 2, every scenario has remote hosts.
    #[arg(long, default_value_t = NonZeroUsize::MIN)]
    step: NonZeroUsize,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
}

fn run_seed(seed: u64) -> Outcome {
    let scenario = Scenario::generate(seed);
    tracing::info!(?scenario);
    let failure = match catch_unwind(|| scenario.run()) {
        Ok(Ok(outcome)) => return outcome,
        Ok(Err(error)) => format!("the generated workload is invalid: {error}"),
        Err(payload) => {
            let formatted_message = payload.downcast_ref::<String>().map(String::as_str);
            format!(
                "panic: {}",
                formatted_message
                    .or(payload.downcast_ref().copied())
                    .unwrap_or_default()
            )
        }
    };
    Outcome {
        failures: vec![failure],
        ..Outcome::default()
    }
}

/// Prints how many seeds reached each fault path, and how often it ran in total.
fn print_coverage(coverages: &[Coverage]) {
    for path in Coverage::default().list_missing_paths() {
        let counts = coverages.iter().map(|coverage| coverage.get_count(path));
        let seed_count = counts.clone().filter(|&count| count > 0).count();
        let total_count: u64 = counts.sum();
        println!("{path:?}: {seed_count} seeds, {total_count} times");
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
    let (run_count, failure_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let seeds = (u64::from(arguments.first_seed)..)
        .step_by(arguments.step.get())
        .take(arguments.seed_count as usize);
    let coverages: Vec<_> = seeds
        .take_while(|_| failure_count.load(Relaxed) < arguments.max_failures)
        .par_bridge()
        .map(|seed| {
            let mut outcome = run_seed(seed);
            if !outcome.failures.is_empty() {
                failure_count.fetch_add(1, Relaxed);
                outcome.failures.truncate(MAX_PRINTED_FAILURE_COUNT);
                println!("seed {seed} failed: {}", outcome.failures.join("\n  "));
            }
            let finished_count = run_count.fetch_add(1, Relaxed) + 1;
            if finished_count.is_multiple_of(PROGRESS_INTERVAL) {
                eprintln!("{finished_count} of {} seeds", arguments.seed_count);
            }
            outcome.coverage
        })
        .collect();
    print_coverage(&coverages);
    let failure_count = failure_count.into_inner();
    println!("{failure_count} of {} seeds failed", coverages.len());
    ExitCode::from(u8::from(failure_count > 0))
}
