//! Expands a workload's faults into timed actions on nodes.
//!
//! Invariant: a node is started only when no fault keeps it down, and resumed only when no fault
//! keeps it paused, so faults may overlap in any order. A fault whose `at_s` is after the end of
//! the load does not start.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_ledger::RegionId;

use crate::conditions::{ActiveFault, Conditions};
use crate::cpu_steal::StealPauses;
use crate::file::FaultKind;
use crate::history::{FaultObservation, to_microseconds};
use crate::plan::Plan;

/// How a node is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopMode {
    /// SIGKILL: connections close and unsynced writes survive.
    Kill,
    /// Connections go silent and unsynced writes are lost.
    PowerLoss,
    /// SIGTERM: graceful shutdown.
    Terminate,
}

/// A change to the disk of a stopped node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    /// Restore the state of [`FaultAction::CreateRestorePoint`] with this ID.
    Rollback(usize),
    /// Delete every file.
    Wipe,
    /// Flip bits in written data.
    Corruption,
}

/// One step for the driver to perform. Node indices come first.
#[derive(Clone, Debug, PartialEq)]
pub enum FaultAction {
    /// Append this to the history, as `Observation::Fault`.
    Record(FaultObservation),
    /// Stop the node if it runs.
    StopNode(u32, StopMode),
    /// Start the node unless it runs; a node that is still shutting down is killed first.
    StartNode(u32),
    /// Suspend the node if it runs.
    PauseNode(u32),
    /// Resume the node if it is suspended.
    ResumeNode(u32),
    /// Also suspend the node during each of these pauses, whichever process it has then.
    StealCpu(u32, StealPauses),
    /// Retain the current state of the node's disk under this ID.
    CreateRestorePoint(u32, usize),
    /// Release the node's restore point with this ID.
    DeleteRestorePoint(u32, usize),
    /// Change the disk of the node, which is stopped.
    DamageDisk(u32, DiskDamage),
    /// Replace the disk, network and wall clock conditions of all nodes.
    SetConditions(Conditions),
}

impl FaultAction {
    /// Returns the node that the action concerns, unless it concerns all or none.
    pub fn get_node(&self) -> Option<u32> {
        match *self {
            Self::StopNode(node, _)
            | Self::StartNode(node)
            | Self::PauseNode(node)
            | Self::ResumeNode(node)
            | Self::StealCpu(node, _)
            | Self::CreateRestorePoint(node, _)
            | Self::DeleteRestorePoint(node, _)
            | Self::DamageDisk(node, _) => Some(node),
            Self::Record(_) | Self::SetConditions(_) => None,
        }
    }
}

enum Step {
    CreateRestorePoints { fault_index: usize },
    Begin { fault_index: usize },
    EndCondition { fault_index: usize },
    EndSteal,
    Stop { node: u32, mode: StopMode },
    Restart { node: u32 },
    Resume { node: u32 },
}

/// Numbers of faults that currently keep one node down or paused.
#[derive(Clone, Default)]
struct NodeFaultCounts {
    down_count: u32,
    pause_count: u32,
}

/// The fault actions of one run, in time order.
pub struct FaultSchedule {
    plan: Arc<Plan>,
    /// Keyed by time and insertion order.
    steps: BTreeMap<(Duration, usize), Step>,
    step_count: usize,
    actions: VecDeque<FaultAction>,
    conditions: Conditions,
    nodes: Vec<NodeFaultCounts>,
}

impl FaultSchedule {
    /// Schedules the faults of `plan`.
    pub fn new(plan: Arc<Plan>) -> Self {
        let mut schedule = Self {
            steps: BTreeMap::new(),
            step_count: 0,
            actions: VecDeque::new(),
            conditions: Conditions::default(),
            nodes: vec![
                NodeFaultCounts::default();
                plan.workload.deployment.get_process_count() as usize
            ],
            plan: plan.clone(),
        };
        for (fault_index, fault) in plan.workload.faults.iter().enumerate() {
            let start = plan.to_run_time(fault.at_s);
            if start > plan.get_load_end() {
                continue;
            }
            if let FaultKind::DiskRollback { age_s, .. } = fault.kind {
                let time = start.saturating_sub(Duration::from_secs_f64(age_s));
                schedule.add_step(time, Step::CreateRestorePoints { fault_index });
            }
            schedule.add_step(start, Step::Begin { fault_index });
        }
        schedule
    }

    /// Returns the run time at which the drain times out: `drain_timeout_s` after the load and the
    /// last fault have ended.
    pub fn calculate_drain_deadline(plan: &Arc<Plan>) -> Duration {
        let mut schedule = Self::new(plan.clone());
        let mut end = plan.get_load_end();
        while let Some(time) = schedule.get_next_timeout() {
            end = end.max(time);
            schedule.poll_action(time, |_, region| plan.get_initial_leader(region));
        }
        end + Duration::from_secs_f64(plan.workload.run.drain_timeout_s)
    }

    /// Returns the run time of the next step, or `None` once every fault has ended.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.steps.first_key_value().map(|(&(time, _), _)| time)
    }

    /// Returns the next action that is due at run time `now`.
    ///
    /// `find_leader(fault_index, region)` returns the region's most recent leader.
    pub fn poll_action(
        &mut self,
        now: Duration,
        mut find_leader: impl FnMut(usize, RegionId) -> u32,
    ) -> Option<FaultAction> {
        while self.actions.is_empty() && self.get_next_timeout()? <= now {
            let ((time, _), step) = self.steps.pop_first()?;
            self.run_step(time, step, &mut find_leader);
        }
        self.actions.pop_front()
    }

    fn add_step(&mut self, time: Duration, step: Step) {
        self.steps.insert((time, self.step_count), step);
        self.step_count += 1;
    }

    fn run_step(
        &mut self,
        time: Duration,
        step: Step,
        find_leader: &mut impl FnMut(usize, RegionId) -> u32,
    ) {
        match step {
            Step::CreateRestorePoints { fault_index } => {
                for node in self.resolve_nodes(fault_index, |_| None) {
                    self.actions
                        .push_back(FaultAction::CreateRestorePoint(node, fault_index));
                }
            }
            Step::Begin { fault_index } => {
                let nodes = self
                    .resolve_nodes(fault_index, |region| Some(find_leader(fault_index, region)));
                self.begin_fault(time, fault_index, nodes);
            }
            Step::EndCondition { fault_index } => {
                self.conditions
                    .faults
                    .retain(|fault| fault.fault_index != fault_index);
                self.actions
                    .push_back(FaultAction::SetConditions(self.conditions.clone()));
            }
            // The pauses end by themselves. This step only keeps the schedule from ending earlier.
            Step::EndSteal => {}
            Step::Stop { node, mode } => self.stop_node(node, mode),
            Step::Restart { node } => {
                let counts = &mut self.nodes[node as usize];
                counts.down_count -= 1;
                if counts.down_count == 0 {
                    self.actions.push_back(FaultAction::StartNode(node));
                    if counts.pause_count > 0 {
                        self.actions.push_back(FaultAction::PauseNode(node));
                    }
                }
            }
            Step::Resume { node } => {
                let counts = &mut self.nodes[node as usize];
                counts.pause_count -= 1;
                if counts.pause_count == 0 {
                    self.actions.push_back(FaultAction::ResumeNode(node));
                }
            }
        }
    }

    /// Lists the nodes that a fault may restart, whichever nodes lead its target region.
    pub fn list_restartable_nodes(&self) -> BTreeSet<u32> {
        let faults = self.plan.workload.faults.iter().enumerate();
        let restarts = faults.filter(|(_, fault)| {
            matches!(
                fault.kind,
                FaultKind::ProcessKill { .. }
                    | FaultKind::PowerLoss { .. }
                    | FaultKind::DiskRollback { .. }
                    | FaultKind::DiskWipe { .. }
                    | FaultKind::DiskCorruption { .. }
                    | FaultKind::DiskFull { .. }
                    | FaultKind::RollingRestart { .. }
            )
        });
        restarts
            .flat_map(|(index, _)| self.resolve_nodes(index, |_| None))
            .collect()
    }

    fn resolve_nodes(
        &self,
        fault_index: usize,
        find_leader: impl FnOnce(RegionId) -> Option<u32>,
    ) -> Vec<u32> {
        let fault = &self.plan.workload.faults[fault_index];
        let leader = self.plan.get_target_region(fault).and_then(find_leader);
        self.plan.list_target_nodes(fault, leader)
    }

    fn begin_fault(&mut self, start: Duration, fault_index: usize, nodes: Vec<u32>) {
        let kind = self.plan.workload.faults[fault_index].kind;
        let duration = Duration::from_secs_f64(kind.get_duration_s());
        let mut end = start + duration;
        match kind {
            FaultKind::ProcessKill { .. }
            | FaultKind::DiskWipe { .. }
            | FaultKind::DiskCorruption { .. }
            | FaultKind::DiskRollback { .. } => self.restart_nodes(&nodes, StopMode::Kill, end),
            FaultKind::PowerLoss { .. } => self.restart_nodes(&nodes, StopMode::PowerLoss, end),
            FaultKind::MachineLoss {} => nodes
                .iter()
                .for_each(|&node| self.stop_node(node, StopMode::PowerLoss)),
            FaultKind::ProcessPause { .. } => {
                for &node in &nodes {
                    self.nodes[node as usize].pause_count += 1;
                    self.actions.push_back(FaultAction::PauseNode(node));
                    self.add_step(end, Step::Resume { node });
                }
            }
            FaultKind::CpuSteal {
                percent,
                max_pause_ms,
                ..
            } => {
                let workload = &self.plan.workload;
                self.actions.extend(nodes.iter().map(|&node| {
                    let pauses = StealPauses::new(
                        workload.run.seed,
                        fault_index,
                        workload.deployment.get_machine_index(node),
                        start..end,
                        percent,
                        Duration::from_secs_f64(max_pause_ms / 1e3),
                    );
                    FaultAction::StealCpu(node, pauses)
                }));
                self.add_step(end, Step::EndSteal);
            }
            FaultKind::RollingRestart { interval_s, .. } => {
                for (position, &node) in nodes.iter().enumerate() {
                    let stop_time = start + Duration::from_secs_f64(interval_s * position as f64);
                    let mode = StopMode::Terminate;
                    end = stop_time + duration;
                    self.add_step(stop_time, Step::Stop { node, mode });
                    self.add_step(end, Step::Restart { node });
                }
            }
            _ => self.begin_condition(
                ActiveFault {
                    fault_index,
                    kind,
                    nodes: nodes.clone(),
                },
                end,
            ),
        }
        // A driver dates a late fault by this action, and a failover can end before the damage does.
        self.actions
            .push_back(FaultAction::Record(FaultObservation {
                fault_index,
                nodes: nodes.clone(),
                start_us: to_microseconds(start),
                end_us: to_microseconds(end),
            }));
        self.damage_disks(fault_index, &nodes);
    }

    /// Damages the disks of the stopped `nodes`, if the fault is of such a kind.
    fn damage_disks(&mut self, fault_index: usize, nodes: &[u32]) {
        let damage = match self.plan.workload.faults[fault_index].kind {
            FaultKind::DiskWipe { .. } => DiskDamage::Wipe,
            FaultKind::DiskCorruption { .. } => DiskDamage::Corruption,
            FaultKind::DiskRollback { .. } => DiskDamage::Rollback(fault_index),
            _ => return,
        };
        for &node in nodes {
            self.actions
                .push_back(FaultAction::DamageDisk(node, damage));
        }
        if let DiskDamage::Rollback(id) = damage {
            for node in self.resolve_nodes(fault_index, |_| None) {
                self.actions
                    .push_back(FaultAction::DeleteRestorePoint(node, id));
            }
        }
    }

    fn begin_condition(&mut self, fault: ActiveFault, end: Duration) {
        let fault_index = fault.fault_index;
        if !matches!(fault.kind, FaultKind::WallClockStep { .. }) {
            self.add_step(end, Step::EndCondition { fault_index });
        }
        if matches!(
            fault.kind,
            FaultKind::DiskFull { .. } | FaultKind::DiskStall { .. }
        ) {
            // The node may stop itself on the disk error.
            for &node in &fault.nodes {
                self.nodes[node as usize].down_count += 1;
                self.add_step(end, Step::Restart { node });
            }
        }
        self.conditions.faults.push(fault);
        self.actions
            .push_back(FaultAction::SetConditions(self.conditions.clone()));
    }

    fn stop_node(&mut self, node: u32, mode: StopMode) {
        self.nodes[node as usize].down_count += 1;
        self.actions.push_back(FaultAction::StopNode(node, mode));
    }

    fn restart_nodes(&mut self, nodes: &[u32], mode: StopMode, restart_time: Duration) {
        for &node in nodes {
            self.stop_node(node, mode);
            self.add_step(restart_time, Step::Restart { node });
        }
    }
}
