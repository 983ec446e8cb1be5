//! The command line.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, Parser};
use zinc_flux::Tuning;
use zinc_flux_workload::file::apply_override;
use zinc_flux_workload::{Plan, Workload};

const QUICK_OVERRIDES: [&str; 2] = ["run.warmup_s=3", "run.duration_s=15"];

/// Runs Zinc Flux workloads with fault injection and checks every answer.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 if [expected] holds, 1 if it does not, 2 on other errors."
)]
pub enum Arguments {
    /// Run a workload with one process per node.
    Run(RunArguments),
    /// Run a workload deterministically in virtual time, in this process.
    Simulate(WorkloadArguments),
    /// Check a saved history and compute its report.
    Check {
        /// The directory that `--history` wrote.
        #[arg(value_name = "DIR")]
        history: PathBuf,
        /// Write the report to this JSON file.
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        /// Print where the time went, by phase and by machine.
        #[arg(long)]
        breakdown: bool,
    },
    /// Run one node for the parent `run` process.
    #[command(hide = true)]
    Node,
}

#[derive(Args)]
pub struct WorkloadArguments {
    /// The workload file.
    #[arg(value_name = "WORKLOAD.toml")]
    pub path: PathBuf,
    /// Write the report to this JSON file.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Override a key of the workload, such as deployment.node_count=12.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Measure 15 s after a warm-up of 3 s, which ends long before the steady state.
    #[arg(long)]
    pub quick: bool,
    /// Override a key of the nodes' tuning table, such as delta_frames=false.
    #[arg(long, value_name = "KEY=VALUE")]
    pub tuning: Vec<String>,
    /// Save the workload and every observation in this directory.
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
    /// Print where the time went, by phase and by machine.
    #[arg(long)]
    pub breakdown: bool,
}

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// Create the run directory, with the nodes' data and logs, in this directory.
    #[arg(long, value_name = "DIR", default_value = ".")]
    pub data_dir: PathBuf,
    /// Keep the run directory after the run.
    #[arg(long)]
    pub keep_data: bool,
    /// Fail if the world is not running after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub start_timeout_s: u32,
    /// The names or addresses of all hosts of the run, on a trusted network.
    #[arg(
        long,
        value_name = "A,B,C",
        value_delimiter = ',',
        requires = "host_index",
        help_heading = "Several hosts"
    )]
    pub hosts: Vec<String>,
    /// This host's index in --hosts. Host 0 merges the observations and must not fail.
    #[arg(
        long,
        value_name = "K",
        requires = "hosts",
        help_heading = "Several hosts"
    )]
    pub host_index: Option<u32>,
    /// Host 0 listens on this port, and node N on PORT + 1 + 2N and PORT + 2 + 2N.
    #[arg(
        long,
        value_name = "PORT",
        default_value_t = 7400,
        requires = "hosts",
        help_heading = "Several hosts"
    )]
    pub base_port: u16,
    /// Begin the warm-up at this Unix time, to align it with external faults.
    #[arg(long, value_name = "UNIX_SECONDS", help_heading = "Several hosts")]
    pub start_time: Option<u64>,
    /// Report on the workload's faults, but leave their injection to the operator.
    #[arg(long, help_heading = "Several hosts")]
    pub external_faults: bool,
}

/// Reads, overrides and validates the workload at `path`.
pub fn load_plan(path: &Path, overrides: &[String]) -> anyhow::Result<Plan> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read workload {}", path.display()))?;
    Workload::parse(&text, overrides)
        .and_then(Plan::new)
        .with_context(|| format!("invalid workload {}", path.display()))
}

/// Applies `overrides` to the default tuning.
pub fn parse_tuning(overrides: &[String]) -> anyhow::Result<Tuning> {
    let mut document = toml::Value::Table(toml::Table::new());
    for assignment in overrides {
        apply_override(&mut document, assignment)?;
    }
    document
        .try_into()
        .with_context(|| format!("invalid --tuning {overrides:?}"))
}

impl WorkloadArguments {
    /// Returns the overrides of `--quick`, followed by those of `--set`.
    pub fn list_overrides(&self) -> Vec<String> {
        let presets = QUICK_OVERRIDES.iter().filter(|_| self.quick);
        (presets
            .map(ToString::to_string)
            .chain(self.overrides.iter().cloned()))
        .collect()
    }
}

impl RunArguments {
    /// Returns the number of hosts, which is 1 without `--hosts`.
    pub fn get_host_count(&self) -> u32 {
        self.hosts.len().max(1) as u32
    }

    /// Returns this host's index, which is 0 without `--hosts`.
    pub fn get_host_index(&self) -> u32 {
        self.host_index.unwrap_or(0)
    }
}
