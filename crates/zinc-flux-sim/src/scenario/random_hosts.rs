//! Moves the physics of a random scenario to remote hosts, and draws the faults that only those have.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::RegionId;
use zinc_flux_workload::file::{Fault, FaultKind, FaultTarget};

use super::Scenario;
use super::random_faults::choose_value;
use crate::{Action, RecordDamage};

/// Turns the nodes of `scenario` into storage nodes on the same machines, and adds hosts.
pub(super) fn add_remote_hosts(scenario: &mut Scenario, rng: &mut Rng) {
    let deployment = &mut scenario.workload.deployment;
    let storage_count = deployment.node_count;
    // The number of hosts determines that of the machines, from three on.
    let host_count = match storage_count {
        ..=3 => rng.u32(1..=3),
        _ => storage_count,
    };
    (deployment.node_count, deployment.storage_node_count) = (host_count, Some(storage_count));
    scenario.options.host_request_probability = choose_value(rng, &[0.0, 0.3]);
    scenario.options.max_terrain_load_duration =
        Duration::from_millis(choose_value(rng, &[0, 0, 20, 1000]));
    for (index, fault) in scenario.workload.faults.iter_mut().enumerate() {
        if retarget_fault(fault, host_count, rng) {
            scenario.options.storage_leader_faults.push(index);
        }
    }
    let fault_count = scenario.workload.faults.len();
    for _ in 0..rng.u8(..8) {
        // Most follow another fault within milliseconds, to meet a failover or a grant.
        let load_duration_s = scenario.workload.run.duration_s;
        let previous_fault = rng
            .choice(&scenario.workload.faults)
            .filter(|_| fault_count > 0);
        let at_s = previous_fault.map(|fault| fault.at_s + 0.5 * rng.f64().powi(4));
        let at_s = (at_s.filter(|&at_s| at_s < load_duration_s && rng.u8(..3) > 0))
            .unwrap_or_else(|| rng.f64() * load_duration_s);
        add_host_fault(scenario, (at_s * 1e4).floor() / 1e4, rng);
    }
}

/// Aims `fault`, which was drawn for nodes, at storage nodes, hosts or both. Returns whether the owner of a
/// region then is its storage leader.
fn retarget_fault(fault: &mut Fault, host_count: u32, rng: &mut Rng) -> bool {
    use FaultKind::*;
    let needs_disk = matches!(
        fault.kind,
        DiskStall { .. }
            | DiskFull { .. }
            | DiskLatency { .. }
            | DiskWipe { .. }
            | DiskCorruption { .. }
            | DiskRollback { .. }
    );
    let mut move_range = |range: &mut [u32; 2]| {
        let host_range = range.map(|node| node.min(host_count - 1));
        let storage_range = range.map(|node| host_count + node);
        *range = match rng.u8(..if needs_disk { 1 } else { 5 }) {
            0..3 => storage_range,
            3 => host_range,
            _ => [host_range[0], storage_range[1]],
        };
    };
    match (&mut fault.kind, &mut fault.target) {
        (
            Partition {
                isolated_node_range,
                ..
            },
            _,
        ) => move_range(isolated_node_range),
        (
            OneWayPartition {
                source_node_range,
                destination_node_range,
                ..
            },
            _,
        ) => [source_node_range, destination_node_range]
            .into_iter()
            .for_each(move_range),
        (_, Some(FaultTarget::NodeRange(range))) => move_range(range),
        (_, Some(FaultTarget::NodeIndex(node))) => {
            let mut range = [*node; 2];
            move_range(&mut range);
            *node = range[0];
        }
        _ => return needs_disk || rng.u8(..3) > 0,
    }
    false
}

fn add_host_fault(scenario: &mut Scenario, at_s: f64, rng: &mut Rng) {
    let host_count = scenario.workload.deployment.node_count;
    let all_hosts = FaultTarget::NodeRange([0, host_count - 1]);
    let target = match rng.u8(..4) {
        0 => all_hosts,
        1 => FaultTarget::NodeIndex(rng.u32(..host_count)),
        _ => FaultTarget::OwnerOfRegion([0, 0]),
    };
    // A lease survives the shortest pause, and a host gives it up by itself in the longest.
    let duration_s = choose_value(rng, &[0.01, 0.1, 0.25, 0.4, 1.0, 3.5]);
    let (region, time) = (RegionId(rng.u32(..2)), Duration::from_secs_f64(at_s));
    let restart_after_s = duration_s;
    let (target, kind) = match rng.u8(..9) {
        0 | 1 => (target, FaultKind::ProcessKill { restart_after_s }),
        2 => (target, FaultKind::PowerLoss { restart_after_s }),
        3 | 4 => (target, FaultKind::ProcessPause { duration_s }),
        5 => {
            let interval_s = choose_value(rng, &[0.0, 0.1, 0.5]);
            (
                all_hosts,
                FaultKind::RollingRestart {
                    interval_s,
                    restart_after_s,
                },
            )
        }
        6 => (
            FaultTarget::OwnerOfRegion([0, 0]),
            FaultKind::CrashingPhysics { duration_s },
        ),
        7 => return scenario.actions.push((time, Action::ResetSessions(region))),
        _ => {
            let damage = choose_value(
                rng,
                &[RecordDamage::AfterChecksum, RecordDamage::WrongInput],
            );
            return (scenario.actions).push((time, Action::DamageRecord(region, damage)));
        }
    };
    let target = Some(target);
    scenario.workload.faults.push(Fault { at_s, target, kind });
}
