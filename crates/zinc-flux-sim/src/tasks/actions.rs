//! Operator requests and host faults that workload files cannot express.

use std::time::Duration;

use zinc_flux_cluster::Now;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, MemberState};
use zinc_flux_ledger::{CheckpointMode, QuantityDefinition, RegionId};
use zinc_flux_replication::NodeId;
use zinc_flux_storage::SimulatedFileSystem;
use zinc_flux_workload::StopMode;

use super::accounts::run_contests;
use super::cpu_shortage::run_spread_flood;
use super::keys::{check_keys, send_large_reads};
use super::large_requests::send_large_requests;
use crate::node::{Core, Input, Node, PhysicsFault};
use crate::simulation::Simulation;
use crate::{FaultPath, RecordDamage, SpreadFlood, ZoneLoss};

/// Something that an operator or a host does during a scenario.
#[derive(Clone, Debug)]
pub enum Action {
    /// Moves a region to these nodes, leader first.
    MoveRegion(RegionId, Vec<NodeId>),
    /// Drains or removes a node, and reactivates it after the duration.
    SetMemberState(NodeId, MemberState, Duration),
    /// Starts a spare node, which joins the cluster.
    JoinNode(NodeId),
    /// Stops a node and starts it again after the duration.
    RestartNode(NodeId, StopMode, Duration),
    /// Runs a second process from a copy of the node's disk for the duration, then restarts the first.
    DuplicateNode(NodeId, Duration),
    /// Adds a quantity with this name.
    AddQuantity(String),
    /// Sets the checkpoint mode of the quantity with this name.
    SetCheckpointMode(String, CheckpointMode),
    /// Makes the host of a region's leader resign.
    ResignRegion(RegionId),
    /// Makes the host of a region's leader report that it is not ready, for the duration.
    UnloadRegion(RegionId, Duration),
    /// Makes the region's physics panic halfway through every tick, on all hosts, for the duration.
    PanicPhysics(RegionId, Duration),
    /// Makes the next tick of the region's leader take the duration.
    HangPhysics(RegionId, Duration),
    /// Sends this many reads of a large value, from a client whose clock is ahead by the duration.
    SendLargeReads(RegionId, Duration, u32),
    /// Sends large commands through random nodes for the duration. One that fails fails the run.
    SendLargeRequests(RegionId, Duration),
    /// Waits a second, floods all regions, and checks ticks, goodput and recovery.
    FloodRegions(SpreadFlood),
    /// Sends commands for the duration, and checks that their keys are accepted and retained.
    CheckKeys(RegionId, Duration),
    /// Until the load ends, creates accounts in several regions at once, carries them and looks them up.
    ContestAccounts,
    /// Moves a region, stops a zone, and waits until the cluster has healed.
    LoseZone(ZoneLoss),
    /// Takes a cut, and exports it after the duration. A region whose part is missing fails the run.
    ExportCut(Duration),
    /// Resets every connection of the remote host that runs the region.
    ResetSessions(RegionId),
    /// Damages the next record of the remote host that runs the region.
    DamageRecord(RegionId, RecordDamage),
}

impl Action {
    pub(crate) async fn perform_after(&self, simulation: &Simulation, delay: Duration) {
        simulation.sleep(delay).await;
        tracing::info!(time = ?simulation.get_cluster().time, action = ?self);
        match *self {
            Self::MoveRegion(region, ref nodes) => {
                submit_request(
                    simulation,
                    ControlRequest::MoveRegion {
                        region,
                        nodes: nodes.clone(),
                    },
                );
            }
            Self::SetMemberState(node, state, duration) => {
                submit_request(simulation, ControlRequest::SetMemberState { node, state });
                simulation.sleep(duration).await;
                submit_request(
                    simulation,
                    ControlRequest::SetMemberState {
                        node,
                        state: MemberState::Active,
                    },
                );
            }
            Self::AddQuantity(ref name) => submit_request(
                simulation,
                ControlRequest::AddQuantity {
                    definition: QuantityDefinition::new(name),
                    escrow_bound: 1000,
                },
            ),
            Self::SetCheckpointMode(ref quantity, mode) => {
                let quantity = quantity.clone();
                submit_request(
                    simulation,
                    ControlRequest::SetCheckpointMode { quantity, mode },
                );
            }
            Self::SendLargeReads(region, ahead, read_count) => {
                send_large_reads(simulation, region, ahead, read_count).await
            }
            Self::SendLargeRequests(region, duration) => {
                send_large_requests(simulation, region, duration).await
            }
            Self::FloodRegions(flood) => run_spread_flood(simulation, flood).await,
            Self::CheckKeys(region, duration) => check_keys(simulation, region, duration).await,
            Self::ContestAccounts => simulation.spawn_task(run_contests(simulation.clone())),
            Self::LoseZone(ref loss) => loss.perform(simulation).await,
            Self::ExportCut(delay) => super::audits::export_after_delay(simulation, delay).await,
            Self::ResetSessions(region) => send_to_host(simulation, region, Input::SessionReset),
            Self::DamageRecord(region, damage) => {
                send_to_host(simulation, region, Input::RecordDamage(damage))
            }
            Self::JoinNode(node) => simulation
                .get_cluster()
                .update_node(node.0 as usize, Node::start_process),
            Self::RestartNode(node, mode, downtime) => {
                restart_node(simulation, node, mode, downtime).await
            }
            Self::DuplicateNode(node, duration) => duplicate_node(simulation, node, duration).await,
            Self::ResignRegion(region) => {
                let host = simulation.get_cluster().find_host(region);
                call_core(simulation, host, |core, now| {
                    core.resign_region(now, region)
                });
            }
            Self::UnloadRegion(region, duration) => {
                let host = simulation.get_cluster().find_host(region);
                call_core(simulation, host, |core, now| {
                    core.set_region_ready(now, region, false)
                });
                simulation.sleep(duration).await;
                call_core(simulation, host, |core, now| {
                    core.set_region_ready(now, region, true)
                });
            }
            Self::PanicPhysics(region, duration) => {
                let fault = PhysicsFault::PanicUntil(simulation.get_run_time() + duration);
                simulation
                    .get_cluster()
                    .update_processes(|node, _| inject_physics_fault(node, region, fault));
                simulation.sleep(duration).await;
            }
            Self::HangPhysics(region, duration) => {
                let index = simulation.get_cluster().find_host(region) as usize;
                let fault = PhysicsFault::HangUntil(simulation.get_run_time() + duration);
                simulation
                    .get_cluster()
                    .update_process(index, |node, _| inject_physics_fault(node, region, fault));
                simulation.sleep(duration).await;
            }
        }
    }
}

/// Submits `request` without waiting. Faults may make it fail, which is not an error.
fn submit_request(simulation: &Simulation, request: ControlRequest) {
    let operator = simulation.clone();
    simulation.spawn_task(async move {
        let result = operator.submit_control_request(request).await;
        tracing::info!(?result, "operator request");
        if let Ok(ControlResponse::Quantity { .. }) = result {
            operator.mark_path(FaultPath::QuantityAdded);
        }
    });
}

fn send_to_host(simulation: &Simulation, region: RegionId, input: Input) {
    let cluster = &mut *simulation.get_cluster();
    cluster.deliver_input(cluster.time, cluster.find_host(region), input);
}

fn call_core(simulation: &Simulation, process_index: u32, call: impl FnOnce(&mut dyn Core, Now)) {
    simulation
        .get_cluster()
        .update_process(process_index as usize, |node, environment| {
            if let Some(process) = &mut node.process {
                process.call_core(environment, &node.context, call);
            }
        });
}

fn inject_physics_fault(node: &mut Node, region: RegionId, fault: PhysicsFault) {
    if let Some(process) = &mut node.process {
        process.host.physics_faults.insert(region, fault);
    }
}

fn stop_node(simulation: &Simulation, index: usize, mode: StopMode) {
    simulation
        .get_cluster()
        .update_node(index, |node, environment| {
            node.stop_process(environment, mode)
        });
}

async fn restart_node(simulation: &Simulation, node: NodeId, mode: StopMode, downtime: Duration) {
    stop_node(simulation, node.0 as usize, mode);
    simulation.sleep(downtime).await;
    simulation
        .get_cluster()
        .update_node(node.0 as usize, Node::start_process);
}

async fn duplicate_node(simulation: &Simulation, node: NodeId, duration: Duration) {
    /// The copy is this old when the second process starts on it.
    const COPY_AGE: Duration = Duration::from_millis(200);
    let image = simulation.get_cluster().get_nodes()[node.0 as usize]
        .disk
        .capture_image();
    simulation.sleep(COPY_AGE).await;
    let index = simulation.get_cluster().get_nodes().len();
    let process_index = simulation.plan.workload.deployment.get_process_index(node);
    (simulation.get_cluster()).add_process(process_index, SimulatedFileSystem::from_image(image));
    simulation
        .get_cluster()
        .environment
        .duplicated_nodes
        .push(node);
    simulation.get_cluster().duplicates.insert(node, index);
    simulation
        .get_cluster()
        .update_node(index, Node::start_process);
    simulation.mark_path(FaultPath::IdentityDuplicated);
    simulation.sleep(duration).await;
    simulation.get_cluster().duplicates.remove(&node);
    stop_node(simulation, index, StopMode::Kill);
    restart_node(simulation, node, StopMode::Kill, Duration::ZERO).await;
}
