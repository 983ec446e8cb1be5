//! Creates the workload's world.
//!
//! Invariant: each node generates only the regions that it leads first, so start-up time does not
//! grow with the cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use zinc_flux::cluster::control::{ControlRequest, ControlResponse};
use zinc_flux::{NodeHandle, NodeId, RegionId, RegionState, Request, Response, WorldPlan};
use zinc_flux_workload::Plan;

const VIEW_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MIN_QUERY_INTERVAL: Duration = Duration::from_secs(3);
/// The directory visits every region for each query of the progress. All nodes together ask for at most this many visits.
const MAX_REGION_VISITS_PER_S: f64 = 1e6;

/// Submits this node's regions, and blocks until the whole world runs.
pub fn create_local_regions(node: &NodeHandle, plan: &Plan) -> anyhow::Result<()> {
    let node_index = node.get_config().node_id.0;
    let node_count = plan.workload.deployment.get_member_count();
    let visit_count = f64::from(node_count) * plan.world.regions.len() as f64;
    let query_interval = MIN_QUERY_INTERVAL.max(Duration::from_secs_f64(
        visit_count / MAX_REGION_VISITS_PER_S,
    ));
    let query_phase = f64::from(node_index) / f64::from(node_count);
    // All nodes together retry at most 1,000 times per second.
    let retry_interval = Duration::from_millis(node_count.max(20).into());
    let execute = |request| execute_with_retries(node, &request, retry_interval);
    if node_index == 0 {
        execute(ControlRequest::BeginWorld(Arc::new(WorldPlan {
            definition: plan.world.clone(),
            node_count,
            initial_leaders: plan.list_requested_leaders(),
            input_checksum: plan.workload.run.seed,
        })))?;
    }
    let mut missing_regions: Vec<RegionId> = plan.list_regions().collect();
    while node.get_cluster_view().regions.is_empty() {
        wait_during_creation(node, VIEW_POLL_INTERVAL)?;
    }
    loop {
        let view = node.get_cluster_view();
        let is_local = |region: &&RegionId| {
            (view.regions.get(region)).is_some_and(|region| region.nodes[0] == NodeId(node_index))
        };
        for &region in missing_regions.iter().filter(is_local) {
            let state = RegionState::new(
                &plan.build_region_definition(region),
                plan.build_region_contents(region),
            )?;
            execute(ControlRequest::CreateRegion {
                region,
                snapshot: state.encode_with_blobs()?.pack()?,
            })?;
        }
        // Each node's query is at another time of the interval.
        let query_time = Instant::now() + query_interval.mul_f64(1.0 + query_phase);
        while !node.get_cluster_view().is_running() && Instant::now() < query_time {
            wait_during_creation(node, VIEW_POLL_INTERVAL)?;
        }
        if node.get_cluster_view().is_running() {
            break;
        }
        missing_regions = match execute(ControlRequest::GetCreationProgress)? {
            ControlResponse::Creation(progress) => progress.missing_regions,
            response => anyhow::bail!("unexpected response to GetCreationProgress: {response:?}"),
        };
    }
    // The directory accepts a move at once, and completes it when the hosts are ready.
    for (region, leader) in plan.list_pins().filter(|_| node_index == 0) {
        let nodes = vec![leader];
        execute(ControlRequest::MoveRegion { region, nodes })?;
    }
    Ok(())
}

fn execute_with_retries(
    node: &NodeHandle,
    request: &ControlRequest,
    retry_interval: Duration,
) -> anyhow::Result<ControlResponse> {
    loop {
        match node.execute_request(Request::Control(request.clone())) {
            Ok(Response::Control(response)) => return Ok(response),
            Ok(response) => anyhow::bail!("unexpected response to a control request: {response:?}"),
            Err(error) if error.is_transient() => {}
            Err(error) => return Err(error.into()),
        }
        wait_during_creation(node, retry_interval)?;
    }
}

fn wait_during_creation(node: &NodeHandle, duration: Duration) -> anyhow::Result<()> {
    anyhow::ensure!(
        !node.wait_until_stopped(duration),
        "the node stopped during creation: {:?}",
        node.get_failure()
    );
    Ok(())
}
