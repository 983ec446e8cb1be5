//! An operator who replaces the nodes' binaries in both directions, and tries to finalize meanwhile.
//!
//! Invariant checked: no format is activated while a member has never run the next release, or after
//! every finalization was refused. After one succeeds, every running node stores the format.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_cluster::RequestError;
use zinc_flux_cluster::control::{ControlError, ControlRequest};
use zinc_flux_storage::FORMAT_VERSION;
use zinc_flux_workload::StopMode;

use crate::FaultPath;
use crate::node::{NEXT_FORMAT_VERSION, Node};
use crate::simulation::Simulation;

const MAX_STEP_DELAY: Duration = Duration::from_millis(300);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs until the load ends.
pub(crate) async fn run_upgrade(simulation: &Simulation) {
    let (mut rng, load_end) = (simulation.fork_rng(), simulation.plan.get_load_end());
    let node_count = simulation.plan.workload.deployment.get_member_count() as usize;
    while simulation.get_run_time() < load_end {
        simulation
            .sleep(MAX_STEP_DELAY.mul_f64(rng.f64().powi(3)))
            .await;
        let nodes = simulation.get_cluster().get_nodes().len();
        let is_current = |&index: &usize| {
            simulation.get_cluster().get_nodes()[index]
                .context
                .max_format_version
                == FORMAT_VERSION
        };
        let current_node = rng.choice(Vec::from_iter((0..nodes).filter(is_current)));
        match current_node.filter(|_| rng.u8(..5) > 0) {
            Some(index) => {
                install_release(simulation, index, NEXT_FORMAT_VERSION, StopMode::Terminate);
            }
            None => {
                let operator = simulation.clone();
                simulation.spawn_task(async move { _ = finalize_upgrade(&operator).await });
                // The rollback races with the finalization, or follows it.
                simulation
                    .sleep(MAX_STEP_DELAY.mul_f64(rng.f64().powi(6)))
                    .await;
                if rng.bool() {
                    let mode = [StopMode::Terminate, StopMode::Kill][rng.usize(..2)];
                    install_release(simulation, rng.usize(..node_count), FORMAT_VERSION, mode);
                }
                simulation.sleep(MAX_STEP_DELAY).await;
            }
        }
        join_outdated_spare(simulation, node_count);
        check_outdated_nodes(simulation, node_count);
    }
}

/// Gives every node the next release. Call it once no fault pauses a node.
pub(crate) fn upgrade_all_nodes(simulation: &Simulation) {
    let node_count = simulation.get_cluster().get_nodes().len();
    (0..node_count)
        .for_each(|index| install_release(simulation, index, NEXT_FORMAT_VERSION, StopMode::Kill));
}

/// Finalizes the upgrade of a healed cluster, unless a member is lost for good.
pub(crate) async fn complete_upgrade(simulation: &Simulation) {
    let is_outdated = |node: &Node| {
        node.get_core()
            .is_some_and(|core| core.get_node_version().format_version < NEXT_FORMAT_VERSION)
    };
    let complete = async {
        loop {
            let result = finalize_upgrade(simulation).await;
            simulation.sleep(POLL_INTERVAL).await;
            let cluster = simulation.get_cluster();
            let nodes = cluster.get_nodes();
            let has_lost_node = nodes
                .iter()
                .any(|node| node.has_started && node.process.is_none());
            let is_member = |node: &&Node| {
                !(nodes.iter().filter_map(Node::get_core))
                    .any(|core| core.get_removed_nodes().contains(&node.context.id))
            };
            match result {
                Ok(()) if !nodes.iter().filter(is_member).any(is_outdated) => return,
                Err(RequestError::Control(ControlError::Conflict(_))) if has_lost_node => return,
                _ => {}
            }
        }
    };
    if (simulation
        .run_with_timeout(COMPLETION_TIMEOUT, complete)
        .await)
        .is_none()
    {
        simulation.record_error(format!(
            "the upgrade is incomplete after {COMPLETION_TIMEOUT:?}"
        ));
    }
}

async fn finalize_upgrade(simulation: &Simulation) -> Result<(), RequestError> {
    simulation
        .get_cluster()
        .environment
        .unrefused_finalization_count += 1;
    let result = (simulation.submit_control_request(ControlRequest::FinalizeUpgrade)).await;
    tracing::info!(?result, "finalization");
    if let Err(RequestError::Control(ControlError::Conflict(_))) = result {
        simulation
            .get_cluster()
            .environment
            .unrefused_finalization_count -= 1;
        simulation.mark_path(FaultPath::FinalizationRefused);
    }
    result.map(drop)
}

/// Restarts the node with another binary. One that does not run gets it for its next start.
fn install_release(simulation: &Simulation, index: usize, max_format_version: u8, mode: StopMode) {
    simulation
        .get_cluster()
        .update_node(index, |node, environment| {
            node.context.max_format_version = max_format_version;
            let process = (node.process.as_ref())
                .filter(|process| !process.is_shutting_down && !node.is_paused);
            if process.and(node.get_core()).is_some_and(|core| {
                core.get_node_version().max_format_version != max_format_version
            }) {
                tracing::info!(node = index, max_format_version, "installing a release");
                if mode == StopMode::Terminate {
                    node.restart_process(environment);
                } else {
                    node.stop_process(environment, mode);
                    node.start_process(environment);
                }
                if node.context.max_format_version == FORMAT_VERSION {
                    node.context
                        .coverage
                        .mark_path(FaultPath::ReleaseRolledBack);
                }
            }
        });
}

/// Starts the spare node `index` with the earlier release, once a node has activated the next format.
fn join_outdated_spare(simulation: &Simulation, index: usize) {
    let mut cluster = simulation.get_cluster();
    let is_active = (cluster.get_nodes().iter().filter_map(Node::get_core))
        .any(|core| core.get_node_version().format_version == NEXT_FORMAT_VERSION);
    if is_active && (cluster.get_nodes().get(index)).is_some_and(|node| !node.has_started) {
        cluster.update_node(index, |node, environment| {
            node.context.max_format_version = FORMAT_VERSION;
            node.start_process(environment);
        });
    }
}

/// Checks the first `node_count` nodes, which were members before the upgrade.
fn check_outdated_nodes(simulation: &Simulation, node_count: usize) {
    // A process with a duplicated identity answers for that member too.
    let is_outdated = |&id: &usize| {
        !(simulation.get_cluster().get_nodes().iter())
            .any(|node| node.context.id.0 as usize == id && node.has_run_next_release)
    };
    let outdated_nodes = BTreeSet::from_iter((0..node_count).filter(is_outdated));
    let has_missed_member = (simulation
        .get_cluster()
        .get_nodes()
        .iter()
        .filter_map(Node::get_core))
    .any(|core| {
        core.get_node_version().format_version == NEXT_FORMAT_VERSION
            && (core.get_cluster_view().iter_members())
                .any(|(node, _)| outdated_nodes.contains(&(node.0 as usize)))
    });
    if has_missed_member {
        simulation.record_error(format!(
            "the format was activated before nodes {outdated_nodes:?} were upgraded"
        ));
    }
}
