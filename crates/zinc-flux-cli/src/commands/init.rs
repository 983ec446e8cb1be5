//! `init` and `restore`.
//!
//! Invariant: every step is idempotent, so an interrupted creation resumes when it is run again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::task::spawn_blocking;
use zinc_flux::RegionId;
use zinc_flux::audit::audit_cut;
use zinc_flux::world::WorldTopology;
use zinc_flux_api::{InheritedAccess, RestorePlan, WorldPlan};
use zinc_flux_client::Client;

use crate::arguments::CreationArguments;
use crate::backup_file::Succession;
use crate::connection::{ProgressTimer, choose_transfer_count, create_client};
use crate::output::{escape_control_characters, print_line, print_table, start_progress_bar};
use crate::transfers::TransferGroup;
use crate::world_source::WorldSource;

/// How long an uploaded region may stay missing before it is uploaded again.
const UPLOAD_RETRY_INTERVAL: Duration = Duration::from_secs(3);
const MIN_COPY_BYTES_PER_S: f64 = 10e6;
/// Regions are uploaded in runs of this many consecutive IDs.
const REGIONS_PER_RUN: u32 = 16;

pub async fn initialize_cluster(source: WorldSource, arguments: &CreationArguments) -> Result<()> {
    let topology = source.build_topology();
    let summary = format!(
        "World \"{}\": {} regions, {} borders",
        escape_control_characters(&source.get_definition().name),
        topology.regions.len(),
        topology
            .regions
            .values()
            .map(|shape| shape.borders.len())
            .sum::<usize>()
            / 2
    );
    if arguments.dry_run {
        print_line(format!(
            "{summary}. The input is valid; nothing was created."
        ))?;
        return print_totals(&source);
    }
    let mut cluster_file = arguments.connection.load_cluster_file()?;
    let timeout = arguments.connection.timeout;
    let mut node_count = cluster_file.nodes.len() as u32;
    if let Some(succession) = source.get_succession() {
        let world_id = create_client(&cluster_file, timeout)?
            .get_status()
            .await?
            .world_id;
        // Nodes of the salvaged world may still run.
        if succession.iter_world_ids().any(|id| id == world_id) {
            cluster_file.world_id = Some(succession.get_successor_id());
            node_count = node_count.min(succession.node_count);
        }
    }
    let client = create_client(&cluster_file, timeout)?;
    let status = client.get_status().await;
    let status = match cluster_file.world_id {
        Some(world_id) => status.with_context(|| {
            format!("no node of world {world_id} answers; restart the nodes with the `successor` setting that `salvage` printed")
        })?,
        None => status?,
    };
    if let Some(world) = status.world.filter(|world| world.is_running) {
        bail!(
            "the cluster already runs world \"{}\"; a new world needs nodes with a new world ID, from `zinc-flux configure` or `zinc-flux up --no-init --data-dir DIR`",
            escape_control_characters(&world.name)
        );
    }
    let node_count = arguments.nodes.unwrap_or(node_count);
    create_world(&client, source, node_count, timeout).await?;
    print_line(format!("{summary}. It is running."))
}

/// Creates the world of `source` once `node_count` nodes have joined, and waits until it runs.
pub async fn create_world(
    client: &Client,
    source: WorldSource,
    node_count: u32,
    timeout: Duration,
) -> Result<()> {
    let mut access = None;
    if let Some(old_world_id) = source.get_old_world_id() {
        let world_id = client.get_status().await?.world_id;
        access = source.get_succession().map(|succession| {
            let mut access = succession.access.clone();
            // In any other cluster, the IDs belong to other nodes.
            access
                .nodes
                .retain(|_| world_id == succession.get_successor_id());
            access
        });
        ensure!(
            world_id != old_world_id,
            "the nodes have world ID {old_world_id}, which is that of the saved world, so its other nodes could join them; create nodes with a new world ID with `zinc-flux configure`"
        );
    }
    let access = access.or(source.tokens.clone().map(|tokens| InheritedAccess {
        tokens,
        ..InheritedAccess::default()
    }));
    require_format(client, source.get_format_version()).await?;
    let plan = WorldPlan {
        definition: source.get_definition().clone(),
        node_count,
        initial_leaders: Vec::new(),
        input_checksum: source.checksum,
    };
    let source = Arc::new(source);
    let topology = source.build_topology();
    let region_count = topology.regions.len();
    let bar = start_progress_bar("Creating regions", Some(region_count));
    let is_initial_topology = topology == WorldTopology::from_definition(&plan.definition);
    let mut progress = if is_initial_topology && access.is_none() {
        client.begin_world(&plan).await?
    } else {
        client
            .begin_restore(&RestorePlan {
                plan,
                topology,
                access,
                successor_id: source.get_succession().map(Succession::get_successor_id),
            })
            .await?
    };
    let mut timer = ProgressTimer::new(timeout);
    let mut upload_time: Option<Instant> = None;
    while !progress.is_running {
        let missing_regions = progress.missing_regions;
        timer
            .wait_for_next_poll(missing_regions.len(), "regions without all replicas")
            .await?;
        if upload_time.is_none_or(|time| time.elapsed() >= UPLOAD_RETRY_INTERVAL) {
            bar.set_position(region_count.saturating_sub(missing_regions.len()) as u64);
            let start_time = Instant::now();
            let copy_duration = upload_regions(client, &source, missing_regions, &bar).await?;
            timer.exclude_duration(start_time.elapsed() + copy_duration);
            upload_time = Some(Instant::now());
        }
        progress = client.get_creation_progress().await?;
    }
    Ok(())
}

/// Refuses an input of a later format than a node supports, before any node has changed.
async fn require_format(client: &Client, format_version: u8) -> Result<()> {
    if format_version <= zinc_flux::FORMAT_VERSION {
        return Ok(());
    }
    for node in client.get_upgrade_status().await?.nodes {
        if let Some(version) = node.version {
            ensure!(
                version.max_format_version >= format_version,
                "the backup has format version {format_version}, but release {} on node {} supports versions up to {}; start every node with the release that wrote the backup",
                escape_control_characters(&version.release),
                node.id,
                version.max_format_version
            );
        }
    }
    Ok(())
}

/// Returns the time that the nodes may need to copy the largest region to its other replicas.
async fn upload_regions(
    client: &Client,
    source: &Arc<WorldSource>,
    mut regions: Vec<u32>,
    bar: &ProgressBar,
) -> Result<Duration> {
    // Consecutive regions share their nodes, which would take turns at being the only busy ones.
    regions.sort_by_key(|region| (region / REGIONS_PER_RUN).reverse_bits());
    let transfers = TransferGroup::new();
    let upload_region = async |region| {
        let source = source.clone();
        let build_snapshot =
            move || anyhow::Ok(source.build_region(RegionId(region))?.encode_with_blobs()?);
        let snapshot = spawn_blocking(build_snapshot).await??;
        let blob_bytes = transfers.upload_snapshot(client, region, &snapshot).await?;
        bar.inc(1);
        anyhow::Ok(blob_bytes)
    };
    let blob_bytes = stream::iter(regions)
        .map(upload_region)
        .buffer_unordered(choose_transfer_count(source.get_definition()))
        .try_fold(0, async |max_bytes, blob_bytes| {
            Ok(blob_bytes.max(max_bytes))
        })
        .await?;
    Ok(Duration::from_secs_f64(
        blob_bytes as f64 / MIN_COPY_BYTES_PER_S,
    ))
}

fn print_totals(source: &WorldSource) -> Result<()> {
    let definition = source.get_definition();
    let regions = source.build_topology().regions;
    let bar = start_progress_bar("Summing regions", Some(regions.len()));
    let regions = bar.wrap_iter(regions.into_keys());
    let reports = regions.map(|region| Ok(Some(source.build_region(region)?.build_cut_report())));
    let result = audit_cut(0, &reports.collect::<Result<Vec<_>>>()?, &[]);
    let rows = definition
        .quantities
        .iter()
        .zip(result.quantities)
        .map(|(quantity, balance)| {
            let parts = [
                balance.cell_total,
                balance.account_total,
                balance.escrow_total,
            ];
            let totals = parts
                .into_iter()
                .chain([parts.iter().sum()])
                .map(|total| total.to_string());
            [quantity.name.clone()].into_iter().chain(totals)
        });
    print_table(&["QUANTITY", "CELLS", "ACCOUNTS", "ESCROW", "TOTAL"], rows)
}
