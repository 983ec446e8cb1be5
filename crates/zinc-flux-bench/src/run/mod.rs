//! The `run` command: real processes, sockets, TLS and disks.
//!
//! Invariant: when it returns, for any reason, its node processes have ended and their data is
//! removed.

mod auditor;
mod barriers;
mod clients;
mod directory;
mod hosts;
mod latency_limit;
mod leaders;
mod local_nodes;
mod merger;
mod operations;
mod player_task;
mod players;
mod probes;
mod process;
mod progress;
mod submission;
mod supervisor;

use std::sync::Arc;
use std::thread;

use anyhow::Context;
use zinc_flux::Tuning;
use zinc_flux_workload::{Observation, Plan, Report};

use crate::arguments::RunArguments;
use crate::history_file::Recorder;
use directory::{ClusterIdentity, RunDirectory, build_layout, get_listen_ip};
use hosts::{Coordinator, Uploader};
use merger::Merger;
use progress::RunState;
use supervisor::supervise_nodes;

/// Runs this host's part of the workload, and returns the report of the whole run.
pub fn run_workload(
    plan: Arc<Plan>,
    tuning: Tuning,
    arguments: &RunArguments,
    recorder: &mut Recorder,
) -> anyhow::Result<Report> {
    let state = Arc::new(RunState::new(plan, arguments)?);
    // Each local node needs two pipes, and each node of the run may need a client connection.
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open file limit")?;
    match state.host_index {
        0 => run_first_host(&state, tuning, arguments, recorder),
        _ => run_other_host(&state, tuning, arguments),
    }
}

fn run_first_host(
    state: &Arc<RunState>,
    tuning: Tuning,
    arguments: &RunArguments,
    recorder: &mut Recorder,
) -> anyhow::Result<Report> {
    let layout = build_layout(&state.plan, arguments)?;
    let directory = RunDirectory::new(arguments, layout.world_id);
    let configs = directory.prepare_configs(&state.plan, &layout, tuning)?;
    if arguments.workload.breakdown {
        let latencies = latency_limit::measure_hardware(&state.plan, &directory.path)
            .context("cannot measure the disk and the network for --breakdown")?;
        state.record_observations([Observation::Hardware(latencies)]);
    }
    let coordinator = Coordinator::start(
        state.clone(),
        ClusterIdentity::from_layout(&layout),
        tuning,
        arguments,
        get_listen_ip(&configs)?,
    )?;
    let mut merger = Merger::new(state, arguments, &coordinator, recorder);
    supervise_nodes(state, arguments, &directory.path, &configs, || {
        merger.update_progress()
    })?;
    merger.finish_run()
}

fn run_other_host(
    state: &Arc<RunState>,
    tuning: Tuning,
    arguments: &RunArguments,
) -> anyhow::Result<Report> {
    let mut layout = build_layout(&state.plan, arguments)?;
    let (uploader, identity) = Uploader::connect(state.clone(), tuning, arguments)?;
    identity.apply_to_layout(&mut layout);
    let exchange_state = state.clone();
    let exchange = thread::spawn(move || {
        let result = uploader.run_exchange();
        exchange_state.lock_progress().is_finished = true;
        result
    });
    let directory = RunDirectory::new(arguments, layout.world_id);
    let configs = directory.prepare_configs(&state.plan, &layout, tuning)?;
    supervise_nodes(state, arguments, &directory.path, &configs, || Ok(()))?;
    exchange
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
