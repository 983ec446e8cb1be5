//! `region` commands.

use std::time::Duration;

use anyhow::Result;
use zinc_flux::{TickRate, WakeRates};
use zinc_flux_client::Client;

use super::repair::recover_group;
use super::status::{format_achieved_rate, format_percent};
use super::topology::{add_regions, remove_region};
use crate::arguments::{Connected, RegionCommand, WakeArguments};
use crate::connection::ProgressTimer;
use crate::output::{format_list, print_line, print_table, start_progress_bar};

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
        RegionCommand::Add { import, reason } => {
            add_regions(&client, &import, reason, connection.timeout).await
        }
        RegionCommand::Remove {
            region,
            into,
            destination,
        } => remove_region(&client, region, into, destination, connection.timeout).await,
        RegionCommand::Unpin { region } => {
            client.move_region(region, &[]).await?;
            print_line(format!("Region {region} is placed automatically."))
        }
        RegionCommand::SetRate {
            region,
            tick_hz,
            wake,
        } => set_rates(&client, region, tick_hz, wake).await,
        RegionCommand::Resume { region } => {
            client.resume_region(region).await?;
            print_line(format!("Region {region} may tick."))
        }
        RegionCommand::Recover(arguments) => recover_group(&client, arguments).await,
    }
}

async fn set_rates(
    client: &Client,
    region: u32,
    tick_rate: TickRate,
    wake: WakeArguments,
) -> Result<()> {
    if wake.no_wake {
        (client.set_wake_rates(region, tick_rate.get_hz(), None)).await?;
        return print_line(format!("Region {region} ticks at {tick_rate}."));
    }
    let Some(occupied) = wake.occupied else {
        client.set_tick_rate(region, tick_rate.get_hz()).await?;
        return print_line(format!(
            "Region {region} ticks at {tick_rate}. Any wake rates still raise that."
        ));
    };
    let rates = WakeRates {
        occupied,
        neighboring: wake.neighboring,
        idle_timeout_s: wake.idle_timeout_s,
    };
    client
        .set_wake_rates(region, tick_rate.get_hz(), Some(rates.into()))
        .await?;
    print_line(format!(
        "Region {region} ticks at {tick_rate}, and wakes to {occupied}."
    ))
}

async fn print_regions(client: &Client) -> Result<()> {
    let rows = client.list_regions().await?.into_iter().map(|region| {
        let format_figure = |text: String| format_list(region.group.leader.map(|_| text));
        [
            region.id.to_string(),
            format_list(region.group.leader),
            format_list(&region.group.replicas),
            format_figure(region.tick_hz.to_string()),
            format_figure(region.tick.to_string()),
            format_figure(region.account_count.to_string()),
            format_figure(format!("{:.0}%", region.escrow_fraction * 100.0)),
            format_list(&region.neighbors),
            format_achieved_rate(&region),
            format_figure(format_percent(region.tick_load)),
            match region.is_overloaded {
                true => "overloaded".to_owned(),
                false if region.lacks_host => "no host".to_owned(),
                false => region.group.state.as_str().to_owned(),
            },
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
            "ACHIEVED HZ",
            "TICK LOAD",
            "STATE",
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
