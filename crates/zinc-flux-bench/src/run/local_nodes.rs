//! The node processes of this host, and the faults that act on them.
//!
//! Invariant: a node that exits without an injected cause fails the run.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::vec::Drain;

use anyhow::Context;
use rustix::process::Signal;
use zinc_flux::NodeConfig;
use zinc_flux_workload::{Conditions, DiskDamage, FaultAction, Observation, StealPauses, StopMode};

use super::directory::build_process_config;
use super::process::NodeProcess;
use super::progress::RunState;
use crate::clock::RunClock;
use crate::node::restore_point::{RestorePoint, remove_directory};
use crate::node::{CRASH_EXIT_CODE, NodeSettings, NodeUpdate, ProcessConfig};

/// The memory of all output rings of a host. A node blocks if its ring fills between two polls.
const TOTAL_RING_BYTES: usize = 32 << 20;
/// Decoded observations are many times larger than encoded ones. The page faults of decoding all
/// rings at once would let them fill again.
const FULL_BATCH_LENGTH: usize = 4096;
const CRASH_RESTART_DELAY: Duration = Duration::from_secs(1);
const QUOTED_LOG_LINE_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum NodeState {
    Running,
    /// Running, but its disk is or was full, so it may stop by itself.
    DiskFailed,
    Stopping,
    /// Suspended until its restart, which keeps its connections open and silent.
    PoweredOff,
    /// Ended by `crashing_physics` at this time.
    Crashed(Instant),
}

struct LocalNode {
    settings: NodeSettings,
    log_path: PathBuf,
    next_log_path: PathBuf,
    process: Option<NodeProcess>,
    state: NodeState,
    /// The pauses of each `cpu_steal` fault so far, which also apply to a later process.
    steal_pauses: Vec<StealPauses>,
    /// The number of graceful stops, each of which gives a remote host a new build label.
    build_number: u32,
}

/// The nodes that this host runs, by node index.
pub struct LocalNodes {
    nodes: BTreeMap<u32, LocalNode>,
    executable: PathBuf,
    observations: Vec<Observation>,
    rng: fastrand::Rng,
}

impl LocalNodes {
    /// Starts this host's processes; `clock` is set if the run has already begun.
    pub fn start(
        state: &RunState,
        directory: &Path,
        configs: &[NodeConfig],
        clock: Option<RunClock>,
        has_breakdown: bool,
    ) -> anyhow::Result<Self> {
        let (plan, deployment) = (&state.plan, &state.plan.workload.deployment);
        let workload = toml::to_string(&plan.workload)?;
        // Storage nodes start before their hosts.
        let indexes = (deployment.list_members()).chain(0..deployment.list_members().start);
        let indexes = Vec::from_iter(indexes.filter(|&index| state.is_local_node(index)));
        let nodes = indexes.iter().map(|&node_index| {
            let (config, data_directory) =
                build_process_config(plan, directory, configs, node_index)?;
            let node = LocalNode {
                log_path: data_directory.with_extension("log"),
                next_log_path: data_directory.with_extension("log"),
                settings: NodeSettings {
                    workload: workload.clone(),
                    node_index,
                    config,
                    data_directory,
                    host_count: state.host_count,
                    clock,
                    has_breakdown,
                    conditions: Conditions::default(),
                    restore_points: Vec::new(),
                },
                process: None,
                state: NodeState::Running,
                steal_pauses: Vec::new(),
                build_number: 0,
            };
            anyhow::Ok((node_index, node))
        });
        let mut local_nodes = Self {
            nodes: nodes.collect::<Result<_, _>>()?,
            executable: std::env::current_exe()?,
            observations: Vec::new(),
            rng: fastrand::Rng::with_seed(plan.workload.run.seed),
        };
        (indexes.into_iter()).try_for_each(|index| local_nodes.start_node(index))?;
        Ok(local_nodes)
    }

    /// Tells every node when the run begins.
    pub fn set_clock(&mut self, clock: RunClock) -> io::Result<()> {
        self.nodes.values_mut().try_for_each(|node| {
            node.settings.clock = Some(clock);
            node.send_update(&NodeUpdate::Clock(clock))
        })
    }

    /// Passes the observations since the previous call to `handle_batch`, in at least one batch.
    pub fn poll_observations(
        &mut self,
        mut handle_batch: impl FnMut(Drain<Observation>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut restarting_nodes = Vec::new();
        for (&index, node) in &mut self.nodes {
            if self.observations.len() >= FULL_BATCH_LENGTH {
                handle_batch(self.observations.drain(..))?;
            }
            let Some(mut process) = node.process.take() else {
                if matches!(node.state, NodeState::Crashed(time) if time.elapsed() >= CRASH_RESTART_DELAY)
                {
                    restarting_nodes.push(index);
                }
                continue;
            };
            if !process.read_observations(&mut self.observations)? {
                node.process = Some(process);
                continue;
            }
            let status = process.reap_process(&mut self.observations)?;
            if node.state == NodeState::Running && status.code() == Some(CRASH_EXIT_CODE) {
                node.state = NodeState::Crashed(Instant::now());
            } else if node.state == NodeState::Running {
                let log_tail = read_log_tail(&node.log_path)?;
                self.observations.push(Observation::Error(format!(
                    "node {index} exited unexpectedly ({status}):\n{log_tail}"
                )));
            } else if node.state == NodeState::DiskFailed && !node.is_disk_full(index) {
                restarting_nodes.push(index);
            }
        }
        restarting_nodes
            .into_iter()
            .try_for_each(|index| self.start_node(index))?;
        handle_batch(self.observations.drain(..))
    }

    /// Kills every node, and returns the remaining observations.
    pub fn stop_all(mut self) -> io::Result<Vec<Observation>> {
        // Suspending all nodes first keeps the survivors from recording a failover.
        for signal in [Signal::STOP, Signal::KILL] {
            self.nodes
                .values()
                .try_for_each(|node| node.send_signal(signal))?;
        }
        self.nodes
            .values_mut()
            .try_for_each(|node| node.reap_process(&mut self.observations))?;
        Ok(self.observations)
    }

    /// Suspends the nodes that `is_selected` accepts, and waits until none of their threads runs.
    pub fn suspend_nodes(&self, is_selected: impl Fn(u32) -> bool) -> io::Result<()> {
        let nodes = self.nodes.iter().filter(|(index, _)| is_selected(**index));
        let mut processes = nodes.filter_map(|(_, node)| node.process.as_ref());
        (processes.clone()).try_for_each(|process| process.send_signal(Signal::STOP))?;
        processes.try_for_each(NodeProcess::wait_until_suspended)
    }

    pub fn is_running(&self, index: u32) -> bool {
        let node = &self.nodes[&index];
        node.process.is_some() && matches!(node.state, NodeState::Running | NodeState::DiskFailed)
    }

    /// Returns whether node `index` has created the restore point `id`.
    pub fn has_restore_point(&self, index: u32, id: usize) -> bool {
        RestorePoint::exists(&self.nodes[&index].get_restore_point_path(id))
    }

    /// Sends the logs of the processes that start from now on to other files.
    pub fn set_log_extension(&mut self, extension: &str) {
        for node in self.nodes.values_mut() {
            node.next_log_path = node.settings.data_directory.with_extension(extension);
        }
    }

    /// Performs the part of `action` that concerns this host's nodes.
    pub fn perform_action(&mut self, action: &FaultAction) -> anyhow::Result<()> {
        if let FaultAction::SetConditions(conditions) = action {
            return Ok(self
                .nodes
                .iter_mut()
                .try_for_each(|(&index, node)| node.set_conditions(index, conditions))?);
        }
        let Some(node) = action
            .get_node()
            .and_then(|index| self.nodes.get_mut(&index))
        else {
            return Ok(());
        };
        let result = match *action {
            FaultAction::CreateRestorePoint(..)
            | FaultAction::DeleteRestorePoint(..)
            | FaultAction::DamageDisk(..)
                if !node.has_disk() =>
            {
                Ok(())
            }
            FaultAction::StartNode(index) => return self.start_node(index),
            FaultAction::StopNode(_, mode) => node.stop_process(mode),
            FaultAction::PauseNode(_) => node.send_signal(Signal::STOP),
            FaultAction::ResumeNode(_) if node.state != NodeState::PoweredOff => {
                node.send_signal(Signal::CONT)
            }
            FaultAction::StealCpu(_, ref pauses) => {
                node.steal_pauses.push(pauses.clone());
                node.steal_cpu(pauses);
                Ok(())
            }
            FaultAction::CreateRestorePoint(_, id) => node.set_restore_point(id, true),
            FaultAction::DeleteRestorePoint(_, id) => node.set_restore_point(id, false),
            FaultAction::DamageDisk(_, damage) => {
                node.reap_process(&mut self.observations)?;
                node.damage_disk(damage, &mut self.rng)
            }
            FaultAction::ResumeNode(_) | FaultAction::Record(_) | FaultAction::SetConditions(_) => {
                Ok(())
            }
        };
        result.with_context(|| format!("cannot perform {action:?}"))
    }

    fn start_node(&mut self, index: u32) -> anyhow::Result<()> {
        let ring_bytes =
            (TOTAL_RING_BYTES / self.nodes.len().next_power_of_two()).clamp(64 << 10, 1 << 20);
        if self.is_running(index) {
            return Ok(());
        }
        let node = self.nodes.get_mut(&index).expect("the node is local");
        node.log_path.clone_from(&node.next_log_path);
        node.reap_process(&mut self.observations)?;
        if let ProcessConfig::RemoteHost(config) = &mut node.settings.config {
            config.build_label = format!("build-{}", node.build_number);
        }
        let process =
            NodeProcess::spawn(&self.executable, &node.settings, &node.log_path, ring_bytes);
        node.process = Some(process.with_context(|| format!("cannot start node {index}"))?);
        (node.steal_pauses.iter()).for_each(|pauses| node.steal_cpu(pauses));
        node.state = if node.is_disk_full(index) {
            NodeState::DiskFailed
        } else {
            NodeState::Running
        };
        Ok(())
    }
}

impl LocalNode {
    fn is_disk_full(&self, index: u32) -> bool {
        self.has_disk() && self.settings.conditions.get_disk_condition(index).is_full
    }

    fn has_disk(&self) -> bool {
        matches!(self.settings.config, ProcessConfig::Node(_))
    }

    fn send_update(&mut self, update: &NodeUpdate) -> io::Result<()> {
        // A powered-off process never reads again, so its pipe would fill.
        let process = self
            .process
            .as_mut()
            .filter(|_| self.state != NodeState::PoweredOff);
        process.map_or(Ok(()), |process| process.send_input(update))
    }

    fn send_signal(&self, signal: Signal) -> io::Result<()> {
        self.process
            .as_ref()
            .map_or(Ok(()), |process| process.send_signal(signal))
    }

    fn steal_cpu(&self, pauses: &StealPauses) {
        if let (Some(process), Some(clock)) = (&self.process, self.settings.clock) {
            process.steal_cpu(pauses.clone(), clock);
        }
    }

    fn reap_process(&mut self, observations: &mut Vec<Observation>) -> io::Result<()> {
        self.process.take().map_or(Ok(()), |process| {
            process.reap_process(observations).map(drop)
        })
    }

    fn stop_process(&mut self, mode: StopMode) -> io::Result<()> {
        if self.state == NodeState::PoweredOff {
            return Ok(());
        }
        let (state, signal) = match mode {
            StopMode::Kill => (NodeState::Stopping, Signal::KILL),
            StopMode::Terminate => (NodeState::Stopping, Signal::TERM),
            StopMode::PowerLoss => (NodeState::PoweredOff, Signal::STOP),
        };
        self.build_number += u32::from(mode == StopMode::Terminate);
        self.state = state;
        self.send_signal(signal)
    }

    fn set_conditions(&mut self, index: u32, conditions: &Conditions) -> io::Result<()> {
        self.settings.conditions = conditions.clone();
        if self.state == NodeState::Running && self.is_disk_full(index) {
            self.state = NodeState::DiskFailed;
        }
        self.send_update(&NodeUpdate::Conditions(conditions.clone()))
    }

    fn get_restore_point_path(&self, id: usize) -> PathBuf {
        self.settings
            .data_directory
            .with_extension(format!("restore-{id}"))
    }

    fn set_restore_point(&mut self, id: usize, is_retained: bool) -> io::Result<()> {
        let path = self.get_restore_point_path(id);
        self.settings.restore_points.retain(|other| *other != path);
        if is_retained {
            self.settings.restore_points.push(path);
        } else if self.process.is_none() {
            remove_directory(&path)?;
        }
        self.send_update(&NodeUpdate::RestorePoints(
            self.settings.restore_points.clone(),
        ))
    }

    fn damage_disk(&self, damage: DiskDamage, rng: &mut fastrand::Rng) -> io::Result<()> {
        // A node that has not run since a restore point was due has not created it.
        for path in &self.settings.restore_points {
            RestorePoint::open(path, &self.settings.data_directory)?;
        }
        match damage {
            DiskDamage::Wipe => remove_directory(&self.settings.data_directory)
                .and_then(|()| fs::create_dir(&self.settings.data_directory)),
            DiskDamage::Corruption => flip_bits(&self.settings.data_directory, rng),
            DiskDamage::Rollback(id) => RestorePoint::open(
                &self.get_restore_point_path(id),
                &self.settings.data_directory,
            )?
            .restore_directory(&self.settings.data_directory),
        }
    }
}

/// Flips one bit of a non-zero byte in a random, non-empty subset of the files that hold data.
fn flip_bits(directory: &Path, rng: &mut fastrand::Rng) -> io::Result<()> {
    let mut paths = fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    rng.shuffle(&mut paths);
    for path in paths {
        let mut contents = fs::read(&path)?;
        let end = rng.usize(..=contents.len());
        let Some(byte) = contents[..end].iter_mut().rfind(|byte| **byte != 0) else {
            continue;
        };
        *byte ^= 1 << rng.u8(..8);
        // A new inode leaves restore points unchanged.
        fs::remove_file(&path)?;
        fs::write(&path, contents)?;
        if rng.bool() {
            break;
        }
    }
    Ok(())
}

fn read_log_tail(path: &Path) -> io::Result<String> {
    let log = fs::read_to_string(path)?;
    let lines: Vec<&str> = log.lines().collect();
    Ok(lines[lines.len().saturating_sub(QUOTED_LOG_LINE_COUNT)..].join("\n"))
}
