//! One node process of a run: a game server with synthetic physics and injected faults.
//!
//! Invariant: the node reads JSON lines from its parent on standard input, writes observations to
//! the shared ring that is its standard output, and never outlives its parent.

mod creation;
mod disk;
mod environment;
mod host_loop;
pub mod restore_point;
mod sampler;
mod tick_threads;

use std::io::{self, BufRead};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use tracing_subscriber::EnvFilter;
use zinc_flux::{Environment, HostConfig, Node, NodeConfig, RemoteHost};
use zinc_flux_workload::{Conditions, Plan, Workload};

use crate::clock::RunClock;
use disk::FaultyDisk;
use environment::{FaultyNetwork, NodeConditions, SkewedClock};
use host_loop::HostLoop;
use sampler::Sampler;
pub use tick_threads::CRASH_EXIT_CODE;

const MAX_TICK_THREAD_COUNT: usize = 4;

/// What a process runs.
#[derive(Clone, Serialize, Deserialize)]
pub enum ProcessConfig {
    /// A member of the cluster, with the path of its configuration file.
    Node(PathBuf),
    RemoteHost(Box<HostConfig>),
}

/// The first line of a node's input.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeSettings {
    /// The workload, as TOML.
    pub workload: String,
    /// The index of the process in the workload.
    pub node_index: u32,
    pub config: ProcessConfig,
    pub data_directory: PathBuf,
    pub host_count: u32,
    /// `None` until the world runs; only then does the node take part in creating it.
    pub clock: Option<RunClock>,
    /// Whether samples include the times that only `--breakdown` needs.
    pub has_breakdown: bool,
    pub conditions: Conditions,
    pub restore_points: Vec<PathBuf>,
}

/// The later lines of a node's input.
#[derive(Serialize, Deserialize)]
pub enum NodeUpdate {
    Clock(RunClock),
    Conditions(Conditions),
    /// The directories of the restore points to maintain; missing ones are created.
    RestorePoints(Vec<PathBuf>),
}

/// Runs the node until it is terminated or stops by itself.
pub fn run_node() -> anyhow::Result<()> {
    // Unlike the end of standard input, this also ends a suspended node.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(io::stderr)
        .init();
    let mut signals = Signals::new([SIGTERM])?;
    let first_line = io::stdin()
        .lines()
        .next()
        .context("standard input is empty")??;
    let settings: NodeSettings = serde_json::from_str(&first_line)?;
    let plan = Arc::new(Plan::new(Workload::parse(&settings.workload, &[])?)?);
    let node_index = settings.node_index;

    let conditions = Arc::new(NodeConditions::new(node_index, settings.conditions));
    // A remote host never opens its disk, and gets no restore point.
    let disk = FaultyDisk::new(&plan, &settings.data_directory, conditions.clone());
    disk.set_restore_points(&settings.restore_points)?;
    let node_clock = Arc::new(SkewedClock::new(
        plan.get_node_timing(node_index),
        conditions.clone(),
    ));
    let environment = Environment {
        clock: node_clock.clone(),
        file_system: Arc::new(disk.clone()),
        packet_filter: FaultyNetwork::create_filter(&plan, settings.host_count, &conditions),
    };
    let run_clock = Arc::new(settings.clock.map_or_else(OnceLock::new, OnceLock::from));
    let updated_clock = run_clock.clone();
    thread::spawn(move || {
        let result = apply_updates(&updated_clock, &conditions, &disk);
        tracing::error!(?result, "the input from the parent process ended");
        std::process::exit(2);
    });

    let node = match settings.config {
        ProcessConfig::Node(path) => {
            Node::start_with_environment(NodeConfig::load(path)?, environment)?
        }
        ProcessConfig::RemoteHost(config) => {
            RemoteHost::connect_with_environment(*config, environment)?.into()
        }
    };
    tracing::info!(
        process_id = std::process::id(),
        "the benchmark node started"
    );
    let handle = node.get_handle();
    thread::spawn(move || signals.forever().for_each(|_| handle.request_shutdown()));
    if settings.clock.is_none() && !node.is_remote_host() {
        creation::create_local_regions(&node, &plan)?;
    }
    let thread_count = count_tick_threads(&plan, node_index, settings.host_count)?;
    let sampler = Sampler::new(node_index, settings.has_breakdown);
    HostLoop::new(&node, node_index, plan, &node_clock, thread_count, sampler)?
        .run_frames(&run_clock)?;
    Ok(node.shut_down()?)
}

/// Gives each node of a host an equal share of its cores, less one for the runtime's own threads.
fn count_tick_threads(plan: &Plan, node_index: u32, host_count: u32) -> io::Result<usize> {
    let host_index = plan.get_host_index(node_index, host_count);
    let local_node_count = (0..plan.workload.deployment.get_process_count())
        .filter(|&node| plan.get_host_index(node, host_count) == host_index)
        .count();
    let core_count = thread::available_parallelism()?.get() / local_node_count;
    Ok(core_count.saturating_sub(1).clamp(1, MAX_TICK_THREAD_COUNT))
}

fn apply_updates(
    run_clock: &OnceLock<RunClock>,
    conditions: &NodeConditions,
    disk: &FaultyDisk,
) -> anyhow::Result<()> {
    for line in io::stdin().lock().lines() {
        match serde_json::from_str(&line?)? {
            NodeUpdate::Clock(clock) => _ = run_clock.set(clock),
            NodeUpdate::Conditions(new_conditions) => conditions.set_conditions(new_conditions),
            NodeUpdate::RestorePoints(directories) => disk.set_restore_points(&directories)?,
        }
    }
    Ok(())
}
