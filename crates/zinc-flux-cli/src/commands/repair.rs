//! `region recover`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, future, stream};
use zinc_flux::cluster::control::NO_RECOVERY_NEEDED;
use zinc_flux_api::{ClusterStatus, RecoveryReport, RecoveryRequest};
use zinc_flux_client::{Client, ClientError, NodeReachability};

use crate::arguments::{Connection, Group, RecoverArguments};
use crate::cluster_file::RecoveryTerms;
use crate::connection::CONCURRENT_REQUEST_COUNT;
use crate::failure::Failure;
use crate::output::{format_list, print_line, print_table};

const DRY_RUN_NOTICE: &str = "Dry run: nothing was changed.";

pub async fn recover_group(
    client: &Client,
    connection: &Connection,
    arguments: RecoverArguments,
) -> Result<()> {
    let cluster_file = connection.load_cluster_file()?;
    let (group, is_dry_run) = (arguments.group, arguments.dry_run);
    let is_single_group = !matches!(group, Group::All);
    ensure!(
        is_single_group || !arguments.accept_data_loss,
        "--accept-data-loss needs one group, not `all`"
    );
    let mut request = RecoveryRequest {
        dry_run: is_dry_run,
        accept_data_loss: arguments.accept_data_loss || (is_dry_run && is_single_group),
        stopped_nodes: arguments.stopped_nodes,
        known_nodes: cluster_file.nodes.iter().map(|node| node.id).collect(),
        known_term: None,
    };
    // This also directs the following requests to a node that is not isolated.
    let status = client.get_status().await?;
    // The client probes only the nodes of the status.
    let unlisted_nodes = (cluster_file.nodes.iter())
        .filter(|node| status.nodes.iter().all(|member| member.id != node.id));
    let probes = unlisted_nodes.map(async |node| {
        (client.probe_url(&node.http_url).await == NodeReachability::Stopped).then_some(node.id)
    });
    (request.stopped_nodes).extend(future::join_all(probes).await.into_iter().flatten());
    let recovery = Recovery {
        client,
        request,
        terms: RecoveryTerms::new(&connection.cluster, cluster_file, &status.world_id),
    };
    recovery.recover_groups(group, &status).await
}

/// The requests of one `region recover`.
struct Recovery<'a> {
    client: &'a Client,
    request: RecoveryRequest,
    terms: RecoveryTerms,
}

impl Recovery<'_> {
    async fn recover_groups(&self, group: Group, status: &ClusterStatus) -> Result<()> {
        print_recovery(&match group {
            Group::All => return recover_leaderless_groups(self, status).await,
            Group::Directory => self.recover_directory().await?,
            Group::Shard(shard) => self.recover_shard(shard).await?,
            Group::Region(region) => self.recover_region(region).await?,
        })?;
        print_completion(self.request.dry_run)
    }

    async fn recover_directory(&self) -> Result<RecoveryReport, ClientError> {
        let send_request = |request| self.client.recover_directory(request);
        self.request_recovery("directory".into(), send_request)
            .await
    }

    async fn recover_shard(&self, shard: u32) -> Result<RecoveryReport, ClientError> {
        let send_request = |request| self.client.recover_shard(shard, request);
        self.request_recovery(format!("registry-{shard}"), send_request)
            .await
    }

    async fn recover_region(&self, region: u32) -> Result<RecoveryReport, ClientError> {
        let send_request = |request| self.client.recover_region(region, request);
        self.request_recovery(region.to_string(), send_request)
            .await
    }

    /// Sends the request with the known term of `group_name`, and records the term of its report.
    async fn request_recovery<F: Future<Output = Result<RecoveryReport, ClientError>>>(
        &self,
        group_name: String,
        send_request: impl FnOnce(RecoveryRequest) -> F,
    ) -> Result<RecoveryReport, ClientError> {
        let request = RecoveryRequest {
            known_term: self.terms.get_known_term(&group_name),
            ..self.request.clone()
        };
        let report = send_request(request).await?;
        if report.term > 0 {
            self.terms.record_term(&group_name, report.term).await;
        }
        Ok(report)
    }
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
async fn recover_leaderless_groups(recovery: &Recovery<'_>, status: &ClusterStatus) -> Result<()> {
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
        print_result("the directory", recovery.recover_directory().await)?;
    }
    let shards = (status.registry.iter()).filter(|shard| shard.group.leader.is_none());
    let mut results = stream::iter(shards)
        .map(async |shard| (shard.id, recovery.recover_shard(shard.id).await))
        .buffered(CONCURRENT_REQUEST_COUNT);
    while let Some((shard, result)) = results.next().await {
        print_result(&format!("registry shard {shard}"), result)?;
    }
    let regions = status
        .regions
        .iter()
        .filter(|region| region.group.leader.is_none());
    let mut results = stream::iter(regions)
        .map(async |region| (region.id, recovery.recover_region(region.id).await))
        .buffered(CONCURRENT_REQUEST_COUNT);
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
    print_completion(recovery.request.dry_run)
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
