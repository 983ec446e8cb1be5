//! `audit` and `backup`: commands that take a cut.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use zinc_flux::audit::build_state_export_line;
use zinc_flux_api::{Audit, AuditVerdict};
use zinc_flux_blob::Snapshot;
use zinc_flux_client::{Client, ClientError};

use crate::arguments::{AuditArguments, Connection};
use crate::atomic_file::AtomicFile;
use crate::backup_file::{BackupHeader, BackupWriter, is_backup_file};
use crate::blob_file::get_directory;
use crate::connection::choose_transfer_count;
use crate::failure::Failure;
use crate::output::{format_list, print_json, print_line, print_table, start_progress_bar};
use crate::transfers::TransferGroup;

/// The HTTP status of a cut that a region no longer retains.
const CUT_EVICTED_STATUS: u16 = 410;
/// A cut is retaken this often even after the timeout, which a download that progresses can outlast.
const MIN_RETAKE_COUNT: usize = 4;

pub async fn run_audit(arguments: &AuditArguments) -> Result<()> {
    let connection = &arguments.report.connection;
    let client = connection.create_client()?;
    retry_evicted_cut(connection.timeout, async || {
        try_audit(&client, arguments).await
    })
    .await
}

pub async fn save_backup(path: &Path, connection: &Connection) -> Result<()> {
    let Audit {
        region_count,
        epoch,
        ..
    } = take_backup(path, connection).await?;
    print_line(format!(
        "Saved {region_count} regions at epoch {epoch} to {}.",
        path.display()
    ))
}

pub async fn take_backup(path: &Path, connection: &Connection) -> Result<Audit> {
    let client = connection.create_client()?;
    retry_evicted_cut(connection.timeout, async || try_backup(&client, path).await).await
}

/// Repeats `run_attempt` while a stopped node or a concurrent export evicts its cut.
pub async fn retry_evicted_cut<T>(
    timeout: Duration,
    run_attempt: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    let (start_time, mut retake_count) = (Instant::now(), 0);
    loop {
        let result = run_attempt().await;
        let client_error = result.as_ref().err().and_then(|error| error.downcast_ref());
        if client_error.and_then(ClientError::get_status) != Some(CUT_EVICTED_STATUS)
            || (retake_count >= MIN_RETAKE_COUNT && start_time.elapsed() >= timeout)
        {
            return result;
        }
        retake_count += 1;
        // The jitter keeps two callers from evicting each other's cuts in turn.
        tokio::time::sleep(start_time.elapsed().min(timeout).mul_f64(fastrand::f64())).await;
    }
}

async fn try_audit(client: &Client, arguments: &AuditArguments) -> Result<()> {
    let export_file = arguments
        .export
        .as_deref()
        .map(|path| create_export_file(path, &arguments.report.connection))
        .transpose()?;
    let audit = take_cut(client, export_file.is_some()).await;
    let audit = match audit {
        Err(error) if error.is_retryable() => {
            if arguments.report.json {
                print_json(
                    &serde_json::json!({ "verdict": AuditVerdict::Incomplete, "error": error.to_string() }),
                )?;
            }
            return Err(Failure::Incomplete(format!("the audit is incomplete: {error}")).into());
        }
        audit => audit?,
    };
    if let Some(file) = export_file.filter(|_| audit.missing_regions.is_empty()) {
        export_cut(client, &audit, file).await?;
    }
    if arguments.report.json {
        print_json(&audit)?;
    } else {
        print_audit(&audit)?;
    }
    require_balance(&audit)
}

fn create_export_file(path: &Path, connection: &Connection) -> Result<AtomicFile> {
    let file = AtomicFile::create(path)?;
    let is_cluster_file =
        path.exists() && path.canonicalize().ok() == connection.cluster.canonicalize().ok();
    ensure!(
        !is_cluster_file && !is_backup_file(path),
        "--export {} is a backup or the cluster file; choose another path",
        path.display()
    );
    Ok(file)
}

async fn try_backup(client: &Client, path: &Path) -> Result<Audit> {
    let audit = take_cut(client, true).await?;
    require_balance(&audit)?;
    let header = build_header(client, &audit).await?;
    let transfer_count = choose_transfer_count(&header.definition);
    let (mut writer, directory) = (BackupWriter::create(path, header)?, get_directory(path)?);
    // The downloads continue while another thread verifies and writes a region.
    let (sender, snapshots) = std::sync::mpsc::sync_channel(1);
    let write_task = spawn_blocking(move || {
        (snapshots.iter()).try_for_each(|snapshot| writer.append_snapshot(&snapshot))?;
        anyhow::Ok(writer)
    });
    let send_snapshot = move |snapshot| Ok(sender.send(snapshot)?);
    let result = download_cut(
        client,
        &audit,
        (transfer_count, &directory),
        Ok,
        send_snapshot,
    )
    .await;
    let writer = write_task.await??;
    result?;
    writer.commit_backup()?;
    Ok(audit)
}

pub async fn build_header(client: &Client, audit: &Audit) -> Result<BackupHeader> {
    Ok(BackupHeader {
        // Read after the cut, the definition has every quantity that a snapshot can hold.
        definition: client.get_world_definition().await?,
        world_id: client.get_world().await?.id,
        epoch: audit.epoch,
        unix_time_ms: audit.unix_time_ms,
        topology_version: audit.topology_version.unwrap_or(0),
        regions: audit.regions.clone(),
        removed_regions: client.get_topology().await?.removed_regions,
        succession: None,
    })
}

pub async fn take_cut(client: &Client, retains_state: bool) -> Result<Audit, ClientError> {
    let _spinner = start_progress_bar("Taking a cut", None);
    client.run_audit(retains_state).await
}

pub fn require_all_regions(audit: &Audit) -> Result<()> {
    if audit.missing_regions.is_empty() {
        return Ok(());
    }
    let regions = format_list(&audit.missing_regions);
    Err(Failure::Incomplete(format!(
        "the audit is incomplete: no report from regions {regions}; `zinc-flux status` shows why"
    ))
    .into())
}

pub fn require_balance(audit: &Audit) -> Result<()> {
    if audit.verdict == AuditVerdict::Violation {
        let message = format!(
            "the audit failed with violation_count {}",
            audit.violation_count
        );
        return Err(Failure::CheckFailed(message).into());
    }
    require_all_regions(audit)
}

async fn export_cut(client: &Client, audit: &Audit, mut file: AtomicFile) -> Result<()> {
    let epoch = audit.epoch;
    let format_line = move |snapshot: Snapshot| {
        let state = zinc_flux::RegionState::decode_cut_with_blobs(&snapshot)?;
        Ok(serde_json::to_string(&build_state_export_line(epoch, state))? + "\n")
    };
    let transfer_count = choose_transfer_count(&client.get_world_definition().await?);
    let directory = file.get_directory().to_owned();
    download_cut(
        client,
        audit,
        (transfer_count, &directory),
        format_line,
        |line| file.write_bytes(line.as_bytes()),
    )
    .await?;
    file.commit_file()
}

/// Downloads and converts the regions' snapshots concurrently, and stores them in order of ID.
/// Their blobs are in temporary files in `directory`.
pub async fn download_cut<T: Send + 'static>(
    client: &Client,
    audit: &Audit,
    (transfer_count, directory): (usize, &Path),
    convert_snapshot: impl Fn(Snapshot) -> Result<T> + Copy + Send + 'static,
    mut store_region: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let bar = start_progress_bar("Downloading regions", Some(audit.region_count as usize));
    let transfers = TransferGroup::new();
    let download_region = async |region| {
        let snapshot =
            (transfers.download_snapshot(client, region, audit.epoch, directory)).await?;
        spawn_blocking(move || convert_snapshot(snapshot)).await?
    };
    let mut regions = stream::iter(audit.list_regions())
        .map(download_region)
        .buffered(transfer_count);
    while let Some(region) = regions.try_next().await? {
        store_region(region)?;
        bar.inc(1);
    }
    Ok(())
}

pub fn describe_audit(audit: &Audit) -> String {
    let verdict = match audit.verdict {
        AuditVerdict::Balanced => "balanced",
        AuditVerdict::Violation => "violation",
        AuditVerdict::Incomplete => "incomplete",
    };
    let Audit {
        epoch,
        region_count,
        duration_ms,
        ..
    } = audit;
    format!("{verdict} at epoch {epoch} ({region_count} regions, {duration_ms} ms)")
}

fn print_audit(audit: &Audit) -> Result<()> {
    let rows = audit.quantities.iter().map(|(name, balance)| {
        let totals = [
            balance.initial,
            balance.sources,
            balance.sinks,
            balance.cells,
            balance.accounts,
            balance.escrow,
        ];
        [name.clone()]
            .into_iter()
            .chain(totals.map(|total| total.to_string()))
            .chain([format_list(balance.drift)])
    });
    print_table(
        &[
            "QUANTITY", "INITIAL", "SOURCES", "SINKS", "CELLS", "ACCOUNTS", "ESCROW", "DRIFT",
        ],
        rows,
    )?;
    if !audit.missing_regions.is_empty() {
        print_line("The totals omit the regions that did not report.")?;
    }
    audit.violations.iter().try_for_each(print_line)?;
    print_line(format!("Audit: {}", describe_audit(audit)))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn cut_that_is_lost_after_the_timeout_is_retaken_a_bounded_number_of_times() {
        let problem = serde_json::json!(
            {"status": CUT_EVICTED_STATUS, "type": "", "title": "", "code": "", "detail": ""}
        );
        let error = ClientError::Problem(serde_json::from_value(problem).unwrap());
        for loss_count in 0..=MIN_RETAKE_COUNT + 1 {
            let attempt_count = Cell::new(0);
            let result = retry_evicted_cut(Duration::ZERO, async || {
                attempt_count.update(|count| count + 1);
                ensure!(attempt_count.get() > loss_count, error.clone());
                Ok(())
            });
            assert_eq!(result.await.is_ok(), loss_count <= MIN_RETAKE_COUNT);
        }
    }
}
