//! `region add`, `region remove` and the `border` commands.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use zinc_flux_api::{CellDestination, TopologyChange, parse_cell_map};
use zinc_flux_client::Client;

use crate::arguments::{BorderCommand, Connected, DestinationArguments};
use crate::failure::Failure;
use crate::import::read_addition;
use crate::output::{format_list, print_line, start_progress_bar};

pub async fn add_regions(
    client: &Client,
    path: &Path,
    reason: String,
    timeout: Duration,
) -> Result<()> {
    let bytes = std::fs::read(path)
        .with_context(|| format!("cannot read import file {}", path.display()))?;
    let quantities = client.get_world_definition().await?.quantities;
    let (regions, borders) = read_addition(&bytes[..], quantities)
        .with_context(|| format!("invalid import file {}", path.display()))?;
    let summary = format!(
        "Added {} regions and {} borders.",
        regions.len(),
        borders.len()
    );
    apply_change(
        client,
        &TopologyChange::Add {
            reason,
            regions,
            borders,
        },
        timeout,
    )
    .await?;
    print_line(summary)
}

pub async fn remove_region(
    client: &Client,
    region: u32,
    heir: u32,
    arguments: DestinationArguments,
    timeout: Duration,
) -> Result<()> {
    let destination = match (arguments.to_cell, arguments.cell_map) {
        (Some(cell), _) => Some(CellDestination::Cell(cell)),
        (_, Some(path)) => Some(CellDestination::CellMap(read_cell_map(&path)?)),
        _ => arguments.modulo.then_some(CellDestination::Modulo),
    };
    apply_change(
        client,
        &TopologyChange::RemoveRegion {
            region,
            heir,
            destination,
        },
        timeout,
    )
    .await?;
    print_line(format!(
        "Region {region} is removed; region {heir} has its contents."
    ))
}

fn read_cell_map(path: &Path) -> Result<Vec<u32>> {
    let bytes =
        std::fs::read(path).with_context(|| format!("cannot read cell map {}", path.display()))?;
    parse_cell_map(&bytes).with_context(|| format!("invalid cell map {}", path.display()))
}

pub async fn run_border_command(
    Connected {
        command,
        connection,
    }: Connected<BorderCommand>,
) -> Result<()> {
    let (border, build_change, state): (_, fn(_) -> _, _) = match command {
        BorderCommand::Close(border) => (border, TopologyChange::CloseBorder, "closed"),
        BorderCommand::Open(border) => (border, TopologyChange::OpenBorder, "open"),
        BorderCommand::Remove(border) => (border, TopologyChange::RemoveBorder, "removed"),
    };
    let regions @ [first, second] = [border.first_region, border.second_region];
    apply_change(
        &connection.create_client()?,
        &build_change(regions),
        connection.timeout,
    )
    .await?;
    print_line(format!(
        "The border between regions {first} and {second} is {state}."
    ))
}

async fn apply_change(client: &Client, change: &TopologyChange, timeout: Duration) -> Result<()> {
    let (_spinner, start_time) = (
        start_progress_bar("Changing the topology", None),
        Instant::now(),
    );
    let mut progress = client.change_topology(change).await?;
    let version = progress.version;
    while let Some(work) = &progress.pending_work {
        let failure = Failure::Incomplete(format!(
            "topology change {version} is incomplete and continues by itself: {work}"
        ));
        ensure!(start_time.elapsed() < timeout, failure);
        progress = client
            .await_topology_change(version)
            .await
            .context(failure)?;
    }
    ensure!(
        progress.skipped_accounts.is_empty(),
        "the regions were added without accounts {}, whose IDs came into use meanwhile; GET /v1/topology/changes/{version} lists them all",
        format_list(&progress.skipped_accounts)
    );
    Ok(())
}
