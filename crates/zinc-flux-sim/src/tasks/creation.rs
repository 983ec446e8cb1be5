//! Creates the world through the same requests as `zinc-flux init`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, WorldPlan};
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_workload::Plan;

use crate::simulation::Simulation;

const CREATION_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RESEND_INTERVAL: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_REGION_COUNT: usize = 256;

pub(crate) async fn create_world(simulation: &Simulation) -> Result<(), String> {
    let plan = &simulation.plan;
    let begin_request = ControlRequest::BeginWorld(Arc::new(WorldPlan {
        definition: plan.world.clone(),
        node_count: plan.workload.deployment.get_member_count(),
        initial_leaders: plan.list_requested_leaders(),
        input_checksum: plan.workload.run.seed,
    }));
    let mut resend_time = None;
    loop {
        let request = if resend_time.is_none() {
            begin_request.clone()
        } else {
            ControlRequest::GetCreationProgress
        };
        let result = simulation.submit_control_request(request).await;
        let time = simulation.get_cluster().time;
        match result {
            Ok(ControlResponse::Creation(progress)) if progress.is_running => {
                return pin_regions(simulation).await;
            }
            _ if time > CREATION_TIMEOUT => {
                return Err(format!(
                    "the world was not created within {CREATION_TIMEOUT:?}: {result:?}"
                ));
            }
            Ok(ControlResponse::Creation(progress)) if resend_time <= Some(time) => {
                futures::stream::iter(progress.missing_regions)
                    .for_each_concurrent(MAX_CONCURRENT_REGION_COUNT, |region| {
                        create_region(simulation, region)
                    })
                    .await;
                resend_time = Some(simulation.get_cluster().time + RESEND_INTERVAL);
            }
            _ => simulation.sleep(POLL_INTERVAL).await,
        }
    }
}

async fn pin_regions(simulation: &Simulation) -> Result<(), String> {
    for (region, leader) in simulation.plan.list_pins() {
        let nodes = vec![leader];
        let result =
            simulation.submit_control_request(ControlRequest::MoveRegion { region, nodes });
        (result.await).map_err(|error| format!("cannot pin region {region}: {error}"))?;
    }
    Ok(())
}

pub(crate) fn build_initial_state(plan: &Plan, region: RegionId) -> RegionState {
    RegionState::new(
        &plan.build_region_definition(region),
        plan.build_region_contents(region),
    )
    .expect("a plan's regions are valid")
}

async fn create_region(simulation: &Simulation, region: RegionId) {
    let snapshot = build_initial_state(&simulation.plan, region)
        .encode_snapshot()
        .into();
    // A region whose request fails stays missing and is sent again.
    drop(
        simulation
            .submit_control_request(ControlRequest::CreateRegion { region, snapshot })
            .await,
    );
}
