//! Reads cells for a [`CellChecker`].

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, RegionResponse};
use zinc_flux_ledger::RegionId;

use crate::CellChecker;
use crate::simulation::Simulation;

const MAX_READ_INTERVAL_MS: u64 = 200;

/// Reads whole regions through random nodes until the load ends.
pub(crate) async fn read_cells(simulation: Simulation, checker: CellChecker) {
    let mut rng = simulation.fork_rng();
    let regions = Vec::from_iter(simulation.plan.list_regions());
    while simulation.get_run_time() < simulation.plan.get_load_end() {
        let region = regions[rng.usize(..regions.len())];
        simulation.spawn_task(read_region(simulation.clone(), checker.clone(), region));
        let interval = Duration::from_millis(rng.u64(..MAX_READ_INTERVAL_MS));
        simulation.sleep(interval).await;
    }
}

async fn read_region(simulation: Simulation, checker: CellChecker, region: RegionId) {
    let request = RegionRequest::ReadCells {
        quantities: None,
        first_cell: 0,
        cell_count: None,
    };
    let workload = &simulation.plan.workload;
    let has_pool = (workload.quantities.iter()).any(|group| group.has_rewindable_sources);
    let compares_totals = workload.players.is_none() && !has_pool;
    let response = simulation.submit_region_request(simulation.choose_node(), region, request);
    if let Ok(RegionResponse::Cells(range)) = response.await
        && let Err(error) = checker.check_read(region, range, compares_totals)
    {
        simulation.record_error(format!("a read of region {region}: {error}"));
    }
}
