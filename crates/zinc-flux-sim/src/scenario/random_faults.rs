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
use crate::Action;
use ActionType::*;
use FaultType::*;

pub(super) fn choose_value<T: Copy>(rng: &mut Rng, values: &[T]) -> T {
    values[rng.usize(..values.len())]
}

#[derive(Clone, Copy, PartialEq)]
enum FaultType {
    Kill,
    PowerLoss,
    Pause,
    DiskStall,
    DiskFull,
    DiskLatency,
    ClockStep,
    RollingRestart,
    Partition,
    OneWayPartition,
    Degradation,
    Wipe,
    Corruption,
    Rollback,
}

#[derive(Clone, Copy)]
enum ActionType {
    AddQuantity,
    Panic,
    Hang,
    Resign,
    Unload,
    Join,
    Drain,
    Move,
}

// A repeated element is drawn more often. A one-node world has only the local types.
const LOCAL_FAULTS: &[FaultType] = &[
    Kill,
    PowerLoss,
    Pause,
    DiskStall,
    DiskFull,
    DiskLatency,
    ClockStep,
    RollingRestart,
];
const NETWORK_FAULTS: &[FaultType] = &[Partition, Partition, OneWayPartition, Degradation];
const DISK_DAMAGE: &[FaultType] = &[Wipe, Corruption, Rollback, Rollback, Rollback];
const LOCAL_ACTIONS: &[ActionType] = &[AddQuantity, Panic, Hang, Resign, Unload];
const MEMBERSHIP_ACTIONS: &[ActionType] = &[Join, Drain, Drain, Move, Move, Move];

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
    let (mut faults, mut actions) = (LOCAL_FAULTS.to_vec(), LOCAL_ACTIONS.to_vec());
    if node_count > 1 {
        faults.extend(NETWORK_FAULTS);
        actions.extend(MEMBERSHIP_ACTIONS);
        if generator.rng.u8(..4) == 0 {
            // Rejoins during membership changes have the most interleavings.
            (faults, actions) = (
                vec![Rollback, Rollback, PowerLoss, Partition, DiskStall],
                vec![Move],
            );
        } else if !generator.add_exclusive_disk_fault() {
            faults.extend(DISK_DAMAGE);
        }
    }
    let (faults, actions) = (
        generator.draw_subset(&faults),
        generator.draw_subset(&actions),
    );
    let action_probability = choose_value(generator.rng, &[0.0, 0.3, 0.3, 0.5]);
    for _ in 0..generator.rng.u8(1..=20) {
        if generator.rng.f64() < action_probability {
            generator.add_action(&actions);
        } else {
            generator.add_fault(&faults);
        }
    }
    if generator.rng.u8(..10) == 0 {
        generator.add_creation_fault();
    }
    // Independent draws rarely produce these combinations (journal/simulation.md).
    match generator.rng.u8(..100) {
        0..5 if node_count > 1 => generator.add_long_leader_isolation(),
        5..9 => generator.add_slow_quorum(),
        _ => {}
    }
    if generator.rng.u8(..8) == 0 {
        generator.add_cpu_steal();
    }
}

impl Generator<'_> {
    fn draw_subset<T: Copy>(&mut self, values: &[T]) -> Vec<T> {
        (0..self.rng.u8(2..=7))
            .map(|_| choose_value(self.rng, values))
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

    /// Returns a time in the last quarter of the load, where a long fault masks few others.
    fn draw_late_time(&mut self) -> f64 {
        self.scenario.workload.run.duration_s * (0.75 + self.rng.f64() / 4.0)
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

    fn draw_fault_kind(&mut self, fault_type: FaultType, duration_s: f64) -> FaultKind {
        let restart_after_s = duration_s;
        match fault_type {
            Kill => FaultKind::ProcessKill { restart_after_s },
            PowerLoss => FaultKind::PowerLoss { restart_after_s },
            Pause => FaultKind::ProcessPause { duration_s },
            DiskStall => FaultKind::DiskStall { duration_s },
            DiskFull => FaultKind::DiskFull { duration_s },
            DiskLatency => FaultKind::DiskLatency {
                added_sync_latency_ms: choose_value(self.rng, &[10.0, 50.0, 400.0]),
                duration_s,
            },
            ClockStep => FaultKind::WallClockStep {
                step_ms: choose_value(self.rng, &[-1e7, -2e3, 2e3, 1e7]),
            },
            RollingRestart => FaultKind::RollingRestart {
                interval_s: choose_value(self.rng, &[0.0, 0.1, 0.5]),
                restart_after_s,
            },
            Partition => FaultKind::Partition {
                isolated_node_range: self.draw_node_range(),
                duration_s,
            },
            OneWayPartition => FaultKind::OneWayPartition {
                source_node_range: self.draw_node_range(),
                destination_node_range: self.draw_node_range(),
                duration_s,
            },
            Degradation => FaultKind::NetworkDegradation(NetworkDegradation {
                loss_percent: choose_value(self.rng, &[0.0, 5.0, 40.0]),
                duplicate_percent: choose_value(self.rng, &[0.0, 10.0, 100.0]),
                duplicate_frame_count: 0,
                reorder_percent: choose_value(self.rng, &[0.0, 30.0]),
                jitter_ms: choose_value(self.rng, &[0.0, 5.0, 100.0, 1000.0]),
                duration_s,
            }),
            Wipe => FaultKind::DiskWipe { restart_after_s },
            Corruption => FaultKind::DiskCorruption { restart_after_s },
            Rollback => FaultKind::DiskRollback {
                age_s: choose_value(self.rng, &[0.01, 0.1, 0.5, 2.0, 20.0]),
                restart_after_s,
            },
        }
    }

    fn add_fault(&mut self, types: &[FaultType]) {
        let fault_type = choose_value(self.rng, types);
        let (at_s, duration_s) = self.draw_interval();
        let is_disk_damage = DISK_DAMAGE.contains(&fault_type);
        let target = match self.rng.u8(..if is_disk_damage { 6 } else { 9 }) {
            0..3 => FaultTarget::NodeIndex(self.draw_node().0),
            3..6 => FaultTarget::OwnerOfRegion([0, 0]),
            6..8 => FaultTarget::NodeRange(self.draw_node_range()),
            _ => FaultTarget::NodeRange([0, self.node_count - 1]),
        };
        let kind = self.draw_fault_kind(fault_type, duration_s);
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

    fn add_action(&mut self, types: &[ActionType]) {
        let (at_s, duration_s) = self.draw_interval();
        let (region, node, duration) = (
            self.draw_region(),
            self.draw_node(),
            Duration::from_secs_f64(duration_s),
        );
        let action = match choose_value(self.rng, types) {
            AddQuantity => Action::AddQuantity(format!("added_{}", self.rng.u8(..3))),
            Panic => Action::PanicPhysics(region, duration),
            Hang => Action::HangPhysics(region, duration),
            Resign => Action::ResignRegion(region),
            Unload => Action::UnloadRegion(region, duration),
            Join => Action::JoinNode(NodeId(self.node_count)),
            Drain => Action::SetMemberState(
                node,
                choose_value(self.rng, &[MemberState::Draining, MemberState::Removed]),
                duration,
            ),
            Move => {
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

    /// Isolates the leader of region 0, and sometimes pauses it, for longer than the 5 s for which
    /// its successor retains the log. A snapshot then replaces its unresolved ticks.
    fn add_long_leader_isolation(&mut self) {
        let at_s = self.draw_late_time();
        let duration_s = self.draw_log_uniform(6.0, 9.0);
        // Unlike a partition, a degradation can target whichever node leads at `at_s`.
        let mut kinds = vec![FaultKind::NetworkDegradation(NetworkDegradation {
            loss_percent: 100.0,
            duplicate_percent: 0.0,
            duplicate_frame_count: 0,
            reorder_percent: 0.0,
            jitter_ms: 0.0,
            duration_s,
        })];
        if self.rng.bool() {
            let duration_s = duration_s - 0.2;
            kinds.push(FaultKind::ProcessPause { duration_s });
        }
        let target = Some(FaultTarget::OwnerOfRegion([0, 0]));
        let faults = kinds.into_iter().map(|kind| Fault { at_s, target, kind });
        self.scenario.workload.faults.extend(faults);
    }

    /// Slows every disk to just below `sync_timeout`, so that no leader hands over and
    /// uncommitted records reach the bound.
    fn add_slow_quorum(&mut self) {
        let at_s = self.draw_late_time();
        let kind = FaultKind::DiskLatency {
            added_sync_latency_ms: choose_value(self.rng, &[700.0, 900.0]),
            duration_s: self.draw_log_uniform(3.0, 5.0),
        };
        self.scenario.workload.faults.push(Fault {
            at_s,
            target: Some(FaultTarget::NodeRange([0, self.node_count - 1])),
            kind,
        });
    }

    /// Steals CPU for the rest of the load, so that the other faults meet slow machines.
    fn add_cpu_steal(&mut self) {
        let load_duration_s = self.scenario.workload.run.duration_s;
        let at_s = self.rng.f64() * load_duration_s / 2.0;
        let kind = FaultKind::CpuSteal {
            percent: choose_value(self.rng, &[10.0, 30.0, 50.0, 80.0]),
            duration_s: load_duration_s - at_s,
            max_pause_ms: choose_value(self.rng, &[5.0, 50.0, 200.0]),
        };
        let target = Some(FaultTarget::NodeRange(self.draw_node_range()));
        (self.scenario.workload.faults).push(Fault { at_s, target, kind });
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
