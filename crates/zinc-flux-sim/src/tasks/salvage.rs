//! Salvages the running world, checks the result, and aborts, so that the scenario continues.
//!
//! Invariant checked: the result is a valid backup. A region that the report does not name has every
//! commit of every node, including those that the salvage did not reach. The scenario's other checks
//! then show that the freeze has cost only time.

use std::time::Duration;

use zinc_flux_cluster::GroupId;
use zinc_flux_cluster::control::salvage::{
    Salvage, SalvageError, SalvageNetwork, SalvageRequest, SalvageResponse, SalvagedWorld,
};
use zinc_flux_ledger::RegionState;
use zinc_flux_ledger::salvage::ReconcileLogsError;
use zinc_flux_replication::NodeId;

use crate::FaultPath;
use crate::simulation::Simulation;

const MAX_REQUEST_LATENCY_US: u64 = 2_000;
const MAX_FREEZE_DURATION_MS: u64 = 1_000;
const ABORT_INTERVAL: Duration = Duration::from_millis(100);

/// The operator's connections, which reach the running nodes among `nodes`.
struct OperatorNetwork<'a> {
    simulation: &'a Simulation,
    nodes: &'a [NodeId],
}

impl OperatorNetwork<'_> {
    fn send_request(&self, id: NodeId, request: SalvageRequest) -> Option<SalvageResponse> {
        let mut response = None;
        (self.simulation.get_cluster()).update_node(id.0 as usize, |node, environment| {
            if let Some(process) = &mut node.process
                && !node.is_paused
                && self.nodes.contains(&id)
            {
                process.call_node_core(environment, &node.context, |core, now| {
                    response = Some(core.handle_salvage_request(now, request)());
                });
            }
        });
        response
    }
}

impl SalvageNetwork for OperatorNetwork<'_> {
    async fn exchange_requests(
        &mut self,
        requests: Vec<(NodeId, SalvageRequest)>,
    ) -> Vec<Result<SalvageResponse, String>> {
        let (mut rng, mut responses) = (self.simulation.fork_rng(), Vec::new());
        for (node, request) in requests {
            let latency = Duration::from_micros(rng.u64(..MAX_REQUEST_LATENCY_US));
            self.simulation.sleep(latency).await;
            responses.push((self.send_request(node, request)).ok_or("unreachable".to_owned()));
        }
        responses
    }

    async fn sleep(&mut self, duration: Duration) {
        self.simulation.sleep(duration).await;
    }
}

/// At the run time `start`, salvages all nodes or a random subset. It then aborts until no node can be frozen.
pub(crate) async fn run_salvage(simulation: Simulation, start: Duration) {
    let simulation = &simulation;
    simulation.sleep_until(start).await;
    let mut rng = simulation.fork_rng();
    let mut all_nodes =
        Vec::from_iter((simulation.get_cluster().get_nodes().iter()).map(|node| node.context.id));
    all_nodes.sort_unstable();
    all_nodes.dedup();
    let mut nodes = all_nodes.clone();
    if rng.bool() {
        nodes.retain(|_| rng.bool());
    }
    let result = async {
        let mut salvage = begin_salvage(simulation, &nodes).await?;
        salvage.freeze_world(rng.u64(..), true).await
    };
    let result = result.await;
    let freeze_duration = Duration::from_millis(rng.u64(..MAX_FREEZE_DURATION_MS));
    simulation.sleep(freeze_duration).await;
    match result {
        Ok(world) => check_world(simulation, &world),
        // The subset can lack replicas. A fault can stop it, or replace a disk that has the freeze.
        Err(
            SalvageError::Irreconcilable(ReconcileLogsError::NoRegion)
            | SalvageError::NoNode { .. }
            | SalvageError::NoWorld
            | SalvageError::Interference(_),
        ) => {}
        Err(error) => simulation.record_error(format!("the salvage was refused: {error}")),
    }
    // A stopped node may start with the freeze, and an old disk may lack the abort.
    while has_stopped_or_frozen_node(simulation) {
        if let Ok(mut salvage) = begin_salvage(simulation, &all_nodes).await {
            drop(salvage.abort_latest().await);
        }
        simulation.sleep(ABORT_INTERVAL).await;
    }
}

async fn begin_salvage<'a>(
    simulation: &'a Simulation,
    nodes: &'a [NodeId],
) -> Result<Salvage<OperatorNetwork<'a>>, SalvageError> {
    Salvage::begin(OperatorNetwork { simulation, nodes }, nodes).await
}

fn has_stopped_or_frozen_node(simulation: &Simulation) -> bool {
    (simulation.get_cluster().get_nodes().iter()).any(|node| match node.get_core() {
        Some(core) => core.get_freeze().is_some(),
        None => node.has_started,
    })
}

fn check_world(simulation: &Simulation, world: &SalvagedWorld) {
    let report = &world.report;
    let mut errors = Vec::new();
    if report.risks.is_empty() && !report.adjustments.is_empty() {
        errors.push(format!("it has no risk, but {:?}", report.adjustments));
    }
    for (&region, state) in &world.states {
        if let Err(error) = RegionState::decode_cut_snapshot(&state.encode_snapshot()) {
            errors.push(format!("region {region} is invalid: {error}"));
        }
        if report
            .risks
            .iter()
            .any(|risk| risk.group == GroupId(region.0))
        {
            continue;
        }
        let index = state.get_applied_index();
        for node in simulation.get_cluster().get_nodes() {
            let replica = node
                .get_core()
                .and_then(|core| core.get_region_state(region));
            if let Some(applied_index) = replica.map(|state| state.get_applied_index())
                && applied_index > index
            {
                let id = node.context.id;
                errors.push(format!("region {region} ends at index {index}, but node {id} has applied {applied_index}"));
            }
        }
    }
    for error in errors {
        simulation.record_error(format!("the salvaged world is wrong: {error}; {report:?}"));
    }
    if !report.may_lose_data() {
        simulation.mark_path(FaultPath::SalvageComplete);
    } else if !report.adjustments.is_empty() {
        simulation.mark_path(FaultPath::SalvageAdjusted);
    }
}
