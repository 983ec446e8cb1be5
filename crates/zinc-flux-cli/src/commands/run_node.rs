//! `node run` and `host run`: one process, which runs the planet's physics unless it is a storage node.

use std::io::{IsTerminal, stderr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use zinc_flux::{
    HostConfig, Node, NodeConfig, NodeHandle, NodeRole, RemoteHost, SchedulerOptions, StartError,
    run_scheduler,
};
use zinc_flux_planet::PlanetKernel;

use crate::arguments::{LogFormat, ProcessArguments, RunArguments, RunHostArguments};
use crate::cluster_file::{record_host_process_id, record_node_process_id};
use crate::failure::Failure;

const MAX_QUEUED_LOG_LINE_COUNT: usize = 16_384;

pub fn run_node(arguments: &RunArguments) -> Result<()> {
    let signals = Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    let _log_guard = install_logger(arguments.process.log_format);
    let mut config = NodeConfig::load(&arguments.config)?;
    config.clock_rate = arguments.clock_rate.unwrap_or(config.clock_rate);
    let node = Node::start(config)?;
    log_start(node.get_config());
    if let Err(error) = record_node_process_id(&arguments.config, node.get_config().node_id) {
        tracing::warn!("cannot record the node's pid in cluster.json: {error:#}");
    }
    run_until_stopped(node, signals, &arguments.process)
}

pub fn run_host(arguments: &RunHostArguments) -> Result<()> {
    let _log_guard = install_logger(arguments.process.log_format);
    let mut config = match &arguments.config {
        Some(path) => HostConfig::load(path)?,
        None => HostConfig::from_environment()?,
    };
    config.name = arguments.name.clone().unwrap_or(config.name);
    if config.build_label.is_empty() {
        config.build_label = env!("CARGO_PKG_VERSION").to_owned();
    }
    let name = config.name.clone();
    if let Some(path) = &arguments.config
        && let Err(error) = record_host_process_id(path, &name)
    {
        tracing::warn!("cannot record the host's pid in cluster.json: {error:#}");
    }
    // A host that has not connected has nothing to hand over, so a signal ends it at once.
    let is_connecting = Arc::new(AtomicBool::new(true));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 0, is_connecting.clone())?;
    }
    let signals = Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    let host = RemoteHost::connect(config).map_err(|error| match error {
        StartError::Connect { .. } => Failure::Incomplete(error.to_string()).into(),
        error => anyhow::Error::from(error),
    })?;
    is_connecting.store(false, Ordering::SeqCst);
    let world_id = host.get_config().world_id;
    tracing::info!(version = env!("CARGO_PKG_VERSION"), %world_id, name, "the host has connected");
    run_until_stopped(host.into(), signals, &arguments.process)
}

fn run_until_stopped(node: Node, signals: Signals, arguments: &ProcessArguments) -> Result<()> {
    let handle = node.get_handle();
    std::thread::Builder::new()
        .name("signals".to_owned())
        .spawn(move || handle_signals(signals, &handle))?;
    if node.get_config().role == NodeRole::Storage {
        while !node.wait_until_stopped(Duration::from_hours(1)) {}
    } else {
        let options = SchedulerOptions {
            thread_count: arguments.threads.get(),
            ..SchedulerOptions::default()
        };
        let kernel = Arc::new(PlanetKernel::new(node.get_handle()));
        run_scheduler(&node, kernel, options);
    }
    node.shut_down()
        .map_err(|failure| Failure::Incomplete(failure.to_string()).into())
}

fn log_start(config: &NodeConfig) {
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        world_id = %config.world_id,
        node_id = config.node_id.0,
        data_dir = %config.data_dir.display(),
        http_url = config.http.as_ref().map(|http| &http.url),
        "the node has started"
    );
}

fn handle_signals(mut signals: Signals, node: &NodeHandle) {
    for signal in &mut signals {
        if signal != SIGHUP {
            tracing::info!(signal, "shutting down");
            node.request_shutdown();
        } else if let Err(error) = node.reload_certificates() {
            tracing::error!(%error, "cannot reload the certificates; the previous ones stay in use");
        }
    }
}

/// The node logs while it holds its lock, so another thread writes the lines, and a full queue
/// discards them. Dropping the result flushes the queue.
pub fn install_logger(format: LogFormat) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LOG_LINE_COUNT)
        .finish(stderr());
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .from_env_lossy();
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => logger.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    guard
}
