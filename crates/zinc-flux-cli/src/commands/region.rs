//! `region` and `link` commands.

use std::time::Duration;

use anyhow::Result;
use zinc_flux_client::Client;

use crate::arguments::{Connected, Group, LinkCommand, RegionCommand};
use crate::connection::ProgressTimer;
use crate::output::{format_list, print_line, print_table, start_progress_bar};

const DRY_RUN_NOTICE: &str = "Dry run: nothing was changed.";

pub async fn run_region_command(
    Connected {
        command,
        connection,
    }: Connected<RegionCommand>,
) -> Result<()> {
    let client = connection.create_client()?;
    match command {
        RegionCommand::List => print_regions(&client).await,
        RegionCommand::Move { region, nodes } => {
            move_region(&client, region, &nodes, connection.timeout).await
        }
        RegionCommand::Unpin { region } => {
            client.move_region(region, &[]).await?;
            print_line(format!("Region {region} is placed automatically."))
        }
        RegionCommand::SetRate { region, tick_hz } => {
            client.set_tick_rate(region, tick_hz.get_hz()).await?;
            print_line(format!("Region {region} ticks at {tick_hz}."))
        }
        RegionCommand::Resume { region } => {
            client.resume_region(region).await?;
            print_line(format!("Region {region} may tick."))
        }
        RegionCommand::Recover { group, dry_run } => recover_group(&client, group, dry_run).await,
    }
}

async fn print_regions(client: &Client) -> Result<()> {
    let rows = client.list_regions().await?.into_iter().map(|region| {
        [
            region.id.to_string(),
            format_list(region.group.leader),
            format_list(region.group.replicas),
            region.tick_hz.to_string(),
            region.tick.to_string(),
            region.account_count.to_string(),
            format!("{:.0}%", region.escrow_fraction * 100.0),
            format_list(region.neighbors),
        ]
    });
    print_table(
        &[
            "REGION",
            "LEADER",
            "REPLICAS",
            "HZ",
            "TICK",
            "ACCOUNTS",
            "ESCROW",
            "NEIGHBORS",
        ],
        rows,
    )
}

async fn move_region(client: &Client, region: u32, nodes: &[u32], timeout: Duration) -> Result<()> {
    let spinner = start_progress_bar("Moving", None);
    let mut timer = ProgressTimer::new(timeout);
    let mut progress = client.move_region(region, nodes).await?;
    while !progress.is_complete {
        timer.wait_for_next_poll(1, "pending moves").await?;
        progress = client.move_region(region, nodes).await?;
    }
    drop(spinner);
    print_line(format!(
        "Region {region} is pinned to nodes {}, leader first.",
        format_list(progress.nodes)
    ))
}

async fn recover_group(client: &Client, group: Group, is_dry_run: bool) -> Result<()> {
    let report = match group {
        Group::Directory => client.recover_directory(is_dry_run).await?,
        Group::Region(region) => client.recover_region(region, is_dry_run).await?,
    };
    let reachable_rows = report.replicas.iter().map(|replica| {
        let action = if replica.node == report.survivor {
            "kept"
        } else {
            "replaced"
        };
        [
            replica.node.to_string(),
            format!("term {}, index {}", replica.term, replica.index),
            action.to_owned(),
        ]
    });
    let unreachable_rows = report.unreachable_nodes.iter().map(|node| {
        [
            node.to_string(),
            "unreachable".to_owned(),
            "replaced".to_owned(),
        ]
    });
    print_table(
        &["NODE", "LAST LOG ENTRY", "REPLICA"],
        reachable_rows.chain(unreachable_rows),
    )?;
    report
        .risks
        .iter()
        .try_for_each(|risk| print_line(format!("At risk: {risk}")))?;
    print_line(if report.is_applied {
        "The group was restarted. Run `zinc-flux audit` next."
    } else {
        DRY_RUN_NOTICE
    })
}

pub async fn run_link_command(
    Connected {
        command,
        connection,
    }: Connected<LinkCommand>,
) -> Result<()> {
    let LinkCommand::Reconcile {
        region,
        peer,
        dry_run,
    } = command;
    let report = connection
        .create_client()?
        .reconcile_link(region, peer, dry_run)
        .await?;
    if !report.was_halted {
        return print_line(format!(
            "No link between regions {region} and {peer} is halted."
        ));
    }
    let rows = report.discrepancies.into_iter().map(|entry| {
        [
            format!("{}->{}", entry.from, entry.to),
            entry.quantity,
            entry.sources.to_string(),
            entry.sinks.to_string(),
        ]
    });
    print_table(
        &["LINK", "QUANTITY", "SOURCE (DUPLICATED)", "SINK (LOST)"],
        rows,
    )?;
    print_line(if report.is_applied {
        "The discrepancies were logged and the links resumed."
    } else {
        DRY_RUN_NOTICE
    })
}
