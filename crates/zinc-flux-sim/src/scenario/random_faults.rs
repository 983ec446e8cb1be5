//! Draws a scenario's faults and operator actions.
//!
//! Each scenario uses a random subset of the fault kinds, and most events follow the previous one
//! within milliseconds. Both make rare interleavings likelier than uniform draws do.
//! Invariant: a permanent machine loss or a duplicated identity is a scenario's only disk fault.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::control::MemberState;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;
use zinc_flux_workload::StopMode;
use zinc_flux_workload::file::{Fault, FaultKind, FaultTarget, NetworkDegradation};

use super::Scenario;
use super::random::choose_value;
use crate::Action;

/// Fault kinds are numbered so that those valid in a one-node world come first, disk damage last.
const LOCAL_FAULT_KIND_COUNT: u8 = 8;
const NON_DESTRUCTIVE_FAULT_KIND_COUNT: u8 = 12;
const FAULT_KIND_COUNT: u8 = 17;
const LOCAL_ACTION_KIND_COUNT: u8 = 5;
const ACTION_KIND_COUNT: u8 = 11;

struct Generator<'a> {
    scenario: &'a mut Scenario,
    rng: &'a mut Rng,
    node_count: u32,
    /// The start or end of the previous event.
    previous_time_s: f64,
}

pub(super) fn add_random_faults(scenario: &mut Scenario, rng: &mut Rng) {
    let node_count = scenario.workload.deployment.node_count;
    scenario.spare_node_count = u32::from(node_count > 1);
    let mut generator = Generator {
        scenario,
        rng,
        node_count,
        previous_time_s: 0.0,
    };
    let (fault_kind_count, action_kind_count) = if node_count == 1 {
        (LOCAL_FAULT_KIND_COUNT, LOCAL_ACTION_KIND_COUNT)
    } else if generator.add_exclusive_disk_fault() {
        (NON_DESTRUCTIVE_FAULT_KIND_COUNT, ACTION_KIND_COUNT)
    } else {
        (FAULT_KIND_COUNT, ACTION_KIND_COUNT)
    };
    let fault_kinds = generator.draw_subset(fault_kind_count);
    let action_kinds = generator.draw_subset(action_kind_count);
    let action_probability = choose_value(generator.rng, &[0.0, 0.3, 0.5]);
    for _ in 0..generator.rng.u8(1..=16) {
        let is_action = generator.rng.f64() < action_probability;
        let kind = choose_value(
            generator.rng,
            if is_action {
                &action_kinds
            } else {
                &fault_kinds
            },
        );
        if is_action {
            generator.add_action(kind)
        } else {
            generator.add_fault(kind)
        }
    }
    if generator.rng.u8(..10) == 0 {
        generator.add_creation_fault();
    }
}

impl Generator<'_> {
    fn draw_subset(&mut self, kind_count: u8) -> Vec<u8> {
        (0..self.rng.u8(2..=7))
            .map(|_| self.rng.u8(..kind_count))
            .collect()
    }

    fn draw_log_uniform(&mut self, minimum: f64, maximum: f64) -> f64 {
        minimum * (maximum / minimum).powf(self.rng.f64())
    }

    /// Returns the start and the duration of an event, in seconds, rounded to 0.1 ms.
    fn draw_interval(&mut self) -> (f64, f64) {
        let load_duration_s = self.scenario.workload.run.duration_s;
        let mut at_s = self.previous_time_s + self.draw_log_uniform(0.0005, 0.5);
        if at_s >= load_duration_s || self.rng.u8(..3) == 0 {
            at_s = self.rng.f64() * load_duration_s;
        }
        let minimum_duration_s = choose_value(self.rng, &[0.001, 0.2]);
        let duration_s = self.draw_log_uniform(minimum_duration_s, load_duration_s);
        self.previous_time_s = at_s + choose_value(self.rng, &[0.0, duration_s]);
        [at_s, duration_s]
            .map(|time_s| (time_s * 1e4).floor() / 1e4)
            .into()
    }

    fn draw_node(&mut self) -> NodeId {
        NodeId(self.rng.u32(..self.node_count))
    }

    fn draw_node_range(&mut self) -> [u32; 2] {
        let first = self.draw_node().0;
        [
            first,
            if self.rng.bool() {
                first
            } else {
                self.rng.u32(first..self.node_count)
            },
        ]
    }

    /// Region 0 is the busiest and holds the linearizability register.
    fn draw_region(&mut self) -> RegionId {
        let world = &self.scenario.workload.world;
        RegionId(if self.rng.bool() {
            0
        } else {
            self.rng.u32(..world.column_count * world.row_count)
        })
    }

    fn draw_fault_kind(&mut self, kind: u8, duration_s: f64) -> FaultKind {
        let restart_after_s = duration_s;
        match kind {
            0 => FaultKind::ProcessKill { restart_after_s },
            1 => FaultKind::PowerLoss { restart_after_s },
            2 => FaultKind::ProcessPause { duration_s },
            3 => FaultKind::DiskStall { duration_s },
            4 => FaultKind::DiskFull { duration_s },
            5 => FaultKind::DiskLatency {
                added_sync_latency_ms: choose_value(self.rng, &[10.0, 50.0, 400.0]),
                duration_s,
            },
            6 => FaultKind::WallClockStep {
                step_ms: choose_value(self.rng, &[-1e7, -2e3, 2e3, 1e7]),
            },
            7 => FaultKind::RollingRestart {
                interval_s: choose_value(self.rng, &[0.0, 0.1, 0.5]),
                restart_after_s,
            },
            8 | 9 => FaultKind::Partition {
                isolated_node_range: self.draw_node_range(),
                duration_s,
            },
            10 => FaultKind::OneWayPartition {
                source_node_range: self.draw_node_range(),
                destination_node_range: self.draw_node_range(),
                duration_s,
            },
            11 => FaultKind::NetworkDegradation(NetworkDegradation {
                loss_percent: choose_value(self.rng, &[0.0, 5.0, 40.0]),
                duplicate_percent: choose_value(self.rng, &[0.0, 10.0, 100.0]),
                duplicate_frame_count: 0,
                reorder_percent: choose_value(self.rng, &[0.0, 30.0]),
                jitter_ms: choose_value(self.rng, &[0.0, 5.0, 100.0, 1000.0]),
                duration_s,
            }),
            12 => FaultKind::DiskWipe { restart_after_s },
            13 => FaultKind::DiskCorruption { restart_after_s },
            _ => FaultKind::DiskRollback {
                age_s: choose_value(self.rng, &[0.01, 0.1, 0.5, 2.0, 20.0]),
                restart_after_s,
            },
        }
    }

    fn add_fault(&mut self, kind: u8) {
        let (at_s, duration_s) = self.draw_interval();
        let is_disk_damage = kind >= NON_DESTRUCTIVE_FAULT_KIND_COUNT;
        let target = match self.rng.u8(..if is_disk_damage { 6 } else { 9 }) {
            0..3 => FaultTarget::NodeIndex(self.draw_node().0),
            3..6 => FaultTarget::OwnerOfRegion([0, 0]),
            6..8 => FaultTarget::NodeRange(self.draw_node_range()),
            _ => FaultTarget::NodeRange([0, self.node_count - 1]),
        };
        let kind = self.draw_fault_kind(kind, duration_s);
        let has_target = !matches!(
            kind,
            FaultKind::Partition { .. } | FaultKind::OneWayPartition { .. }
        );
        self.scenario.workload.faults.push(Fault {
            at_s,
            target: has_target.then_some(target),
            kind,
        });
    }

    fn add_action(&mut self, kind: u8) {
        let (at_s, duration_s) = self.draw_interval();
        let (region, node, duration) = (
            self.draw_region(),
            self.draw_node(),
            Duration::from_secs_f64(duration_s),
        );
        let action = match kind {
            0 => Action::AddQuantity(format!("added_{}", self.rng.u8(..3))),
            1 => Action::PanicPhysics(region, duration),
            2 => Action::HangPhysics(region, duration),
            3 => Action::ResignRegion(region),
            4 => Action::UnloadRegion(region, duration),
            5 => Action::JoinNode(NodeId(self.node_count)),
            6 | 7 => Action::SetMemberState(
                node,
                choose_value(self.rng, &[MemberState::Draining, MemberState::Removed]),
                duration,
            ),
            _ => {
                let mut nodes: Vec<_> = (0..self.node_count).map(NodeId).collect();
                self.rng.shuffle(&mut nodes);
                nodes.truncate(choose_value(self.rng, &[1, 3, 3]));
                Action::MoveRegion(region, nodes)
            }
        };
        self.scenario
            .actions
            .push((Duration::from_secs_f64(at_s), action));
    }

    /// Sometimes adds a machine loss or a duplicated identity, and returns whether it did.
    fn add_exclusive_disk_fault(&mut self) -> bool {
        let (at_s, duration_s) = self.draw_interval();
        let machine_count = self.scenario.workload.deployment.get_machine_count();
        match self.rng.u8(..20) {
            0..3 if machine_count > 3 => {
                let target = Some(FaultTarget::MachineIndex(self.rng.u32(..machine_count)));
                self.scenario.workload.faults.push(Fault {
                    at_s,
                    target,
                    kind: FaultKind::MachineLoss {},
                });
            }
            3 => {
                let action =
                    Action::DuplicateNode(self.draw_node(), Duration::from_secs_f64(duration_s));
                self.scenario
                    .actions
                    .push((Duration::from_secs_f64(at_s), action));
            }
            _ => return false,
        }
        true
    }

    fn add_creation_fault(&mut self) {
        let time = Duration::from_micros(self.draw_log_uniform(1e3, 2e6) as u64);
        let mode = choose_value(self.rng, &[StopMode::Kill, StopMode::PowerLoss]);
        let action = Action::RestartNode(
            self.draw_node(),
            mode,
            Duration::from_millis(self.rng.u64(..1000)),
        );
        self.scenario.creation_actions.push((time, action));
    }
}
