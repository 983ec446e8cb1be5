//! Performs the workload's fault schedule.

use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_workload::{FaultAction, FaultSchedule, Observation};

use super::liveness::list_degraded_groups;
use crate::cluster::Cluster;
use crate::node::Node;
use crate::simulation::Simulation;

/// After this time, every leader has noticed that a node with a damaged disk stopped.
const DAMAGE_DETECTION_TIME: Duration = Duration::from_secs(3);

/// Runs until every fault has ended.
///
/// With `enforces_fault_model`, damage to a second node's disk is skipped until every group has
/// repaired the first; the node is only restarted.
pub(crate) async fn inject_faults(simulation: &Simulation, enforces_fault_model: bool) {
    let mut schedule = FaultSchedule::new(simulation.plan.clone());
    let mut last_damage = None;
    while let Some(timeout) = schedule.get_next_timeout() {
        simulation.sleep_until(timeout).await;
        while let Some(action) = schedule.poll_action(timeout, |index, region| {
            find_owner(&simulation.get_cluster(), index, region)
        }) {
            let cluster = &mut *simulation.get_cluster();
            if enforces_fault_model && let FaultAction::DamageDisk(node, _) = action {
                let is_within_model = last_damage.is_none_or(|(damaged_node, time)| {
                    damaged_node == node
                        || (timeout > time + DAMAGE_DETECTION_TIME
                            && list_degraded_groups(cluster).is_empty())
                });
                if !is_within_model {
                    continue;
                }
                last_damage = Some((node, timeout));
            }
            tracing::info!(time = ?cluster.time, ?action);
            apply_action(cluster, action);
        }
    }
}

/// Returns the index of the process that the fault `fault_index` regards as the owner of `region`.
fn find_owner(cluster: &Cluster, fault_index: usize, region: RegionId) -> u32 {
    let environment = &cluster.environment;
    match environment
        .options
        .storage_leader_faults
        .contains(&fault_index)
    {
        true => (environment.get_deployment()).get_process_index(cluster.find_leader(region)),
        false => cluster.find_host(region),
    }
}

fn apply_action(cluster: &mut Cluster, action: FaultAction) {
    match action {
        FaultAction::Record(observation) => {
            cluster.observations.push(Observation::Fault(observation))
        }
        FaultAction::SetConditions(conditions) => {
            cluster.update_environment(|environment| environment.conditions = conditions)
        }
        FaultAction::StopNode(index, mode) => cluster
            .update_process(index as usize, |node, environment| {
                node.stop_process(environment, mode)
            }),
        FaultAction::StartNode(index) => cluster
            .update_process(index as usize, |node, environment| {
                node.start_process(environment)
            }),
        FaultAction::PauseNode(index) => {
            cluster.update_process(index as usize, |node, _| node.is_paused = true)
        }
        FaultAction::ResumeNode(index) => {
            cluster.update_process(index as usize, |node, _| node.is_paused = false)
        }
        FaultAction::StealCpu(index, pauses) => cluster
            .update_process(index as usize, |node, _| {
                node.steal_pauses.push(pauses.peekable())
            }),
        FaultAction::DamageDisk(index, damage) => {
            cluster.update_process(index as usize, |node, _| node.damage_disk(damage))
        }
        FaultAction::CreateRestorePoint(index, id) => update_disks(cluster, index, id, |node| {
            node.restore_points.insert(id, node.disk.capture_image());
        }),
        FaultAction::DeleteRestorePoint(index, id) => update_disks(cluster, index, id, |node| {
            node.restore_points.remove(&id);
        }),
    }
}

/// Calls `update` for the process `index`. The schedule expects the owner of a region among the hosts, so
/// the first of those stands for every storage node if the fault `fault_index` is aimed at a storage leader.
fn update_disks(cluster: &mut Cluster, index: u32, fault_index: usize, update: impl Fn(&mut Node)) {
    if index == 0 && (cluster.environment.options.storage_leader_faults).contains(&fault_index) {
        cluster.update_processes(|node, _| update(node));
    } else {
        cluster.update_process(index as usize, |node, _| update(node));
    }
}
