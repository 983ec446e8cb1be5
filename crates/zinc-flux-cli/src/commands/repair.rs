//! `region recover` and `link reconcile`.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use zinc_flux_api::{RecoveryReport, RecoveryRequest};
use zinc_flux_client::{Client, ClientError};

use crate::arguments::{Connected, Group, LinkCommand};
use crate::connection::CONCURRENT_REQUEST_COUNT;
use crate::failure::Failure;
use crate::output::{print_line, print_table};

const DRY_RUN_NOTICE: &str = "Dry run: nothing was changed.";

pub async fn recover_group(
    client: &Client,
    group: Group,
    is_dry_run: bool,
    accepts_data_loss: bool,
) -> Result<()> {
    let is_single_group = !matches!(group, Group::All);
    ensure!(
        is_single_group || !accepts_data_loss,
        "--accept-data-loss needs a region's ID or `directory`, not `all`"
    );
    let request = RecoveryRequest {
        dry_run: is_dry_run,
        accept_data_loss: accepts_data_loss || (is_dry_run && is_single_group),
    };
    match group {
        Group::All => recover_leaderless_groups(client, request).await?,
        Group::Directory => print_recovery(&client.recover_directory(request).await?)?,
        Group::Region(region) => print_recovery(&client.recover_region(region, request).await?)?,
    }
    print_line(if is_dry_run {
        DRY_RUN_NOTICE
    } else {
        "The recovery is complete. Run `zinc-flux audit` next."
    })
}

/// Prints one line per group. A failure does not prevent the recovery of the other groups.
async fn recover_leaderless_groups(client: &Client, request: RecoveryRequest) -> Result<()> {
    let status = client.get_status().await?;
    let mut failure_count = 0;
    let mut print_result = |name: &str, result: Result<RecoveryReport, ClientError>| match result {
        Ok(report) => print_line(format!("{name}: {}", report.risks.join(" "))),
        Err(error) => {
            failure_count += 1;
            print_line(format!("{name}: not recovered: {error}"))
        }
    };
    if status.directory.leader.is_none() {
        print_result("directory", client.recover_directory(request).await)?;
    }
    let regions = status
        .regions
        .iter()
        .filter(|region| region.group.leader.is_none());
    let mut results = stream::iter(regions)
        .map(async |region| (region.id, client.recover_region(region.id, request).await))
        .buffered(CONCURRENT_REQUEST_COUNT);
    while let Some((region, result)) = results.next().await {
        print_result(&format!("region {region}"), result)?;
    }
    if failure_count > 0 {
        let message = format!("{failure_count} groups were not recovered; see `zinc-flux status`");
        return Err(Failure::Incomplete(message).into());
    }
    Ok(())
}

fn print_recovery(report: &RecoveryReport) -> Result<()> {
    let reachable_rows = report.replicas.iter().map(|replica| {
        let action = if replica.node == report.survivor {
            "kept"
        } else {
            "updated"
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
        .try_for_each(|risk| print_line(format!("At risk: {risk}")))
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
