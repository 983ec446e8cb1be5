//! `region recover`.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use zinc_flux_api::{ClusterStatus, GroupStatus, RecoveryReport, RecoveryRequest};
use zinc_flux_client::{Client, ClientError};
use zinc_flux_cluster::control::NO_RECOVERY_NEEDED;

use crate::arguments::{Group, RecoverArguments};
use crate::failure::Failure;
use crate::output::{format_list, print_line, print_table};

/// A release spends about 6 s waiting for the silent node, so many run at once.
const CONCURRENT_RELEASE_COUNT: usize = 128;
const DRY_RUN_NOTICE: &str = "Dry run: nothing was changed.";

pub async fn recover_group(client: &Client, arguments: RecoverArguments) -> Result<()> {
    let dry_run = arguments.dry_run;
    let request = RecoveryRequest { dry_run };
    // This also directs the following requests to a node that is not isolated.
    let status = client.get_status().await?;
    print_recovery(&match arguments.group {
        Group::All => return recover_leaderless_groups(client, &request, &status).await,
        Group::Directory => client.recover_directory(request).await?,
        Group::Shard(shard) => client.recover_shard(shard, request).await?,
        Group::Region(region) => client.recover_region(region, request).await?,
    })?;
    print_completion(dry_run)
}

fn print_completion(is_dry_run: bool) -> Result<()> {
    print_line(if is_dry_run {
        DRY_RUN_NOTICE
    } else {
        "The recovery is complete. Run `zinc-flux audit` next."
    })
}

/// Prints one line per recovered group, and per cause of failures.
/// A failure does not prevent the recovery of the other groups.
async fn recover_leaderless_groups(
    client: &Client,
    request: &RecoveryRequest,
    status: &ClusterStatus,
) -> Result<()> {
    let mut groups = status
        .regions
        .iter()
        .map(|region| &region.group)
        .chain(status.registry.iter().map(|shard| &shard.group))
        .chain([&status.directory]);
    if groups.all(|group| group.leader.is_some()) {
        return print_line("Every group has a leader; nothing was changed.");
    }
    let mut failed_groups = BTreeMap::<_, Vec<_>>::new();
    let mut has_report = false;
    let mut print_result = |name: &str, result: Result<RecoveryReport, ClientError>| match result {
        Ok(report) => {
            has_report = true;
            print_line(format!("{name}: {}", report.risks.join(" ")))
        }
        // `status` has no leader for a group during a handover or an election.
        Err(ClientError::Problem(problem)) if problem.detail.ends_with(NO_RECOVERY_NEEDED) => {
            Ok(())
        }
        Err(error) => {
            let cause = error
                .to_string()
                .replacen(&format!("{name} "), "the group ", 1);
            failed_groups
                .entry(cause)
                .or_default()
                .push(name.to_owned());
            Ok(())
        }
    };
    if status.directory.leader.is_none() {
        print_result(
            "the directory",
            client.recover_directory(request.clone()).await,
        )?;
        if request.dry_run {
            print_line("The other groups can be checked once the directory serves.")?;
        }
    }
    let is_due = |group: &GroupStatus| {
        group.leader.is_none() && !(request.dry_run && status.directory.leader.is_none())
    };
    let shards = (status.registry.iter()).filter(|shard| is_due(&shard.group));
    let mut results = stream::iter(shards)
        .map(async |shard| {
            (
                shard.id,
                client.recover_shard(shard.id, request.clone()).await,
            )
        })
        .buffered(CONCURRENT_RELEASE_COUNT);
    while let Some((shard, result)) = results.next().await {
        print_result(&format!("registry shard {shard}"), result)?;
    }
    let regions = status.regions.iter().filter(|region| is_due(&region.group));
    let mut results = stream::iter(regions)
        .map(async |region| {
            (
                region.id,
                client.recover_region(region.id, request.clone()).await,
            )
        })
        .buffered(CONCURRENT_RELEASE_COUNT);
    while let Some((region, result)) = results.next().await {
        print_result(&format!("region {region}"), result)?;
    }
    for (cause, names) in &failed_groups {
        print_line(format!("{}: not recovered: {cause}", format_list(names)))?;
    }
    let failure_count = failed_groups.values().flatten().count();
    if failure_count > 0 {
        let message = format!("{failure_count} groups were not recovered; see `zinc-flux status`");
        return Err(Failure::Incomplete(message).into());
    }
    if !has_report {
        return print_line(
            "Each group without a leader has a quorum, so nothing was changed. If one elects none, connect its replicas; see `zinc-flux status`.",
        );
    }
    print_completion(request.dry_run)
}

fn print_recovery(report: &RecoveryReport) -> Result<()> {
    let reachable_rows = report.replicas.iter().map(|replica| {
        [
            replica.node.to_string(),
            format!("term {}, index {}", replica.term, replica.index),
            "kept".to_owned(),
        ]
    });
    let unreachable_rows = report
        .unreachable_nodes
        .iter()
        .map(|node| [node.to_string(), "lost".to_owned(), "replaced".to_owned()]);
    print_table(
        &["NODE", "LAST LOG ENTRY", "REPLICA"],
        reachable_rows.chain(unreachable_rows),
    )?;
    report.risks.iter().try_for_each(print_line)
}
