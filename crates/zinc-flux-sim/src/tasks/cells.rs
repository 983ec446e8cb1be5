//! Reads and subscribes to cells for a [`CellChecker`].

use std::time::Duration;

use zinc_flux_cluster::{BlockRange, CellMirror, CellRange, RegionRequest, RegionResponse};
use zinc_flux_ledger::cell_runs::{BLOCK_LENGTH, RunReader};
use zinc_flux_ledger::{QuantityId, RegionId};

use crate::CellChecker;
use crate::simulation::Simulation;

const MAX_READ_INTERVAL_MS: u64 = 200;
const MAX_SCAN_INTERVAL_MS: u64 = 100;
const SUBSCRIBED_QUANTITY: QuantityId = QuantityId(0);

/// Reads whole regions through random nodes until the load ends.
pub(crate) async fn read_cells(simulation: Simulation, checker: CellChecker) {
    let mut rng = simulation.fork_rng();
    let regions = Vec::from_iter(simulation.plan.list_regions());
    let region = regions[rng.usize(..regions.len())];
    let subscriber = (simulation.clone(), checker.clone());
    simulation.spawn_task(async move {
        if let Err(error) = follow_region(&subscriber.0, &subscriber.1, region).await {
            (subscriber.0).record_error(format!("a subscription to region {region}: {error}"));
        }
    });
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
    let response = simulation.submit_region_request(simulation.choose_node(), region, request);
    if let Ok(RegionResponse::Cells(range)) = response.await
        && let Err(error) = checker.check_read(region, range, has_fixed_totals(&simulation))
    {
        simulation.record_error(format!("a read of region {region}: {error}"));
    }
}

/// Returns whether only ticks change the total of a field.
fn has_fixed_totals(simulation: &Simulation) -> bool {
    let workload = &simulation.plan.workload;
    let has_pool = (workload.quantities.iter()).any(|group| group.has_rewindable_sources);
    workload.players.is_none() && !has_pool
}

/// Keeps a mirror of `region` through random nodes, and reads it as a subscriber that skips some updates.
async fn follow_region(
    simulation: &Simulation,
    checker: &CellChecker,
    region: RegionId,
) -> Result<(), String> {
    let (mut rng, mut mirror) = (simulation.fork_rng(), CellMirror::default());
    let (mut values, mut base_version, mut first_tick) = (Vec::new(), None, 0);
    while simulation.get_run_time() < simulation.plan.get_load_end() {
        (simulation.sleep(Duration::from_millis(rng.u64(..MAX_SCAN_INTERVAL_MS)))).await;
        // The first scan finds the cell count.
        let previous = mirror.get_scan().clone();
        let ranges = vec![BlockRange {
            quantity: SUBSCRIBED_QUANTITY,
            blocks: 0..previous.cell_count.div_ceil(BLOCK_LENGTH as u32),
        }];
        let hashes = mirror.list_hashes(&ranges);
        let request = RegionRequest::ScanLiveCells { ranges, hashes };
        let response = simulation.submit_region_request(simulation.choose_node(), region, request);
        let Ok(RegionResponse::CellBlocks(scan)) = response.await else {
            continue;
        };
        let tick = scan.tick;
        if tick < previous.tick {
            return Err(format!("tick {tick} follows tick {}", previous.tick));
        }
        if scan.origin != previous.origin {
            first_tick = tick;
            if previous.cell_count > 0 {
                checker.count_writer_change();
            }
        }
        mirror = (mirror.apply_scan(*scan, mirror.get_version() + 1))
            .map_err(|error| error.to_string())?;
        if previous.cell_count == 0 || rng.u8(..4) == 0 {
            continue;
        }
        let (mut runs, cells) = (Vec::new(), 0..previous.cell_count as usize);
        values.resize(cells.len(), 0);
        mirror.write_runs(&[SUBSCRIBED_QUANTITY], &[cells], base_version, &mut runs);
        base_version = Some(mirror.get_version());
        let mut reader = RunReader::new(&runs, values.len());
        while let Some(run) = reader.read_run().map_err(|error| error.to_string())? {
            run.apply_to(&mut values[run.positions.clone()]);
        }
        // Until its first tick, a new writer shows the cells that a failover has rewound.
        if tick > first_tick && simulation.plan.workload.players.is_none() {
            checker.check_live_cells((region, tick, SUBSCRIBED_QUANTITY), &values)?;
        }
        let range = CellRange {
            tick,
            first_cell: 0,
            columns: vec![(SUBSCRIBED_QUANTITY, values.clone())],
        };
        checker.check_read(region, range, has_fixed_totals(simulation))?;
    }
    Ok(())
}
