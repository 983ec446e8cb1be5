//! An example host, written against the public API with default settings. It runs one physics on
//! plain arrays and on three Zinc Flux nodes, and prints what each costs per node.

mod host;
mod physics;
mod plain;
mod scene_benchmark;
mod scenes;
mod usage;
mod world;

use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clap::{Parser, ValueEnum};
use zinc_flux::{
    ClusterLayout, HostConfig, IoMetrics, Node, NodeConfig, NodeId, NodeRole, RemoteHost,
    get_node_config_path, write_host_config,
};

use crate::scenes::Scene;
use crate::usage::Usage;
use crate::world::{NODE_COUNT, WorldOptions};

/// Runs rivers, wind, heat and conveyors on plain arrays and on Zinc Flux, and compares the cost.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    world: WorldOptions,
    /// The seconds before the measurement, in which the rivers and the log fill.
    #[arg(long, default_value_t = 60)]
    warmup_s: u64,
    /// The seconds of the measurement.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    duration_s: u64,
    /// The parent of the nodes' temporary data directories. It should be on a disk.
    #[arg(long, default_value = ".")]
    data_dir: PathBuf,
    /// Runs the physics in three remote hosts. The cost per node is then that of a host and a storage node.
    #[arg(long)]
    remote_hosts: bool,
    /// Instead of the comparison, runs these scenes, or all, in both modes on the ledger alone. The
    /// seconds are then simulated.
    #[arg(long, num_args = 0.., value_name = "SCENE")]
    scenes: Option<Vec<Scene>>,
    /// Runs the node of this configuration file, as a child process.
    #[arg(long, hide = true)]
    node_config: Option<PathBuf>,
    /// Runs the remote host of this configuration file, as a child process.
    #[arg(long, hide = true)]
    host_config: Option<PathBuf>,
    /// Runs the plain arrays, as a child process.
    #[arg(long, hide = true)]
    plain: bool,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if arguments.plain || arguments.node_config.is_some() || arguments.host_config.is_some() {
        return run_child(&arguments);
    }
    if let Some(scenes) = &arguments.scenes {
        let scenes = if scenes.is_empty() {
            Scene::value_variants()
        } else {
            scenes
        };
        let seconds = [arguments.warmup_s, arguments.duration_s];
        return scene_benchmark::print_scene_costs(scenes, arguments.world, seconds);
    }
    let directory = tempfile::tempdir_in(&arguments.data_dir)?;
    let layout = ClusterLayout::for_loopback(NODE_COUNT as usize)?;
    let configs = layout.write(directory.path(), |config| {
        if arguments.remote_hosts {
            config.role = NodeRole::Storage;
        }
    })?;
    let mut children = vec![spawn_child("--plain", None)?];
    for node in (0..NODE_COUNT).map(NodeId) {
        children.push(spawn_child(
            "--node-config",
            Some(&get_node_config_path(directory.path(), node)),
        )?);
    }
    if arguments.remote_hosts {
        let path = write_host_config(directory.path(), &configs, Some(&layout.token))?;
        for _ in 0..NODE_COUNT {
            children.push(spawn_child("--host-config", Some(&path))?);
        }
    }
    let usages: anyhow::Result<Vec<Usage>> = children.iter_mut().map(read_usage).collect();
    for child in &mut children {
        child.kill()?;
        child.wait()?;
    }
    let usages = usages?;
    let cluster = usages[1..]
        .iter()
        .fold(Usage::default(), |sum, &usage| sum + usage);
    println!(
        "{:<18}{:>10}{:>10}{:>8}",
        "per_node", "plain", "zinc_flux", "ratio"
    );
    for (name, (plain, cluster)) in Usage::NAMES.iter().zip(usages[0].0.iter().zip(cluster.0)) {
        let [plain, cluster] = [*plain, cluster].map(|total| total / f64::from(NODE_COUNT));
        let ratio = if plain > 0.0 {
            format!("{:.2}", cluster / plain)
        } else {
            String::new()
        };
        println!("{name:<18}{plain:>10.3}{cluster:>10.3}{ratio:>8}");
    }
    Ok(())
}

fn spawn_child(option: &str, value: Option<&Path>) -> anyhow::Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(std::env::args_os().skip(1))
        .arg(option)
        .args(value);
    Ok(command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?)
}

fn read_usage(child: &mut Child) -> anyhow::Result<Usage> {
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().context("stdout is not piped")?).read_line(&mut line)?;
    serde_json::from_str(&line).with_context(|| format!("process {} reported no usage", child.id()))
}

/// Prints this process's usage, and then keeps running until the parent ends.
fn run_child(arguments: &Arguments) -> anyhow::Result<()> {
    let tick_count = Arc::default();
    let node = match (&arguments.node_config, &arguments.host_config) {
        (Some(path), _) => Some(Node::start(NodeConfig::load(path)?)?),
        (_, Some(path)) => Some(RemoteHost::connect(HostConfig::load(path)?)?.into()),
        _ => None,
    };
    let first_node = node
        .as_ref()
        .filter(|node| !node.is_remote_host() && node.get_config().node_id == NodeId(0));
    match &node {
        Some(node) if node.get_config().role == NodeRole::Storage => {}
        Some(node) => host::spawn_scheduler(node, arguments.world, Arc::clone(&tick_count)),
        None => plain::spawn_threads(arguments.world, &tick_count),
    }
    if let Some(node) = first_node {
        host::create_world(node, arguments.world)?;
    }
    while node
        .as_ref()
        .is_some_and(|node| !node.get_cluster_view().is_running())
    {
        std::thread::sleep(Duration::from_millis(10));
    }
    std::thread::sleep(Duration::from_secs(arguments.warmup_s));
    let get_io_metrics = || {
        node.as_ref()
            .map_or_else(IoMetrics::default, |node| node.get_io_metrics())
    };
    let usage = Usage::measure(
        Duration::from_secs(arguments.duration_s),
        &tick_count,
        get_io_metrics,
    )?;
    if let Some(node) = first_node {
        host::check_audit(node)?;
    }
    println!("{}", serde_json::to_string(&usage)?);
    std::io::stdin().read_to_end(&mut Vec::new())?;
    Ok(())
}
