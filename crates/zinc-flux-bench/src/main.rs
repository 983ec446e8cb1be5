//! The `zinc-flux-bench` binary.
//!
//! Exit codes: 0 if the workload's expectations hold, 1 if they do not, 2 on a usage, input or
//! start-up error.

mod arguments;
mod breakdown_table;
mod clock;
mod framing;
mod history_file;
mod node;
mod output;
mod run;
mod shared_ring;
mod simulate;

use std::process::ExitCode;

use clap::Parser;

use arguments::Arguments;
use output::ReportFile;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    run_command(Arguments::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments {
        Arguments::Run(arguments) => {
            output::execute_workload(&arguments.workload, |plan, tuning, recorder| {
                run::run_workload(plan, tuning, &arguments, recorder)
            })
        }
        Arguments::Simulate(arguments) => {
            output::execute_workload(&arguments, simulate::simulate_workload)
        }
        Arguments::Check {
            history,
            report,
            breakdown,
        } => {
            let result = history_file::check_history(&history, breakdown)?;
            ReportFile::open(report.as_deref())?.publish_report(&result)
        }
        Arguments::Node => node::run_node().map(|()| ExitCode::SUCCESS),
    }
}
