//! What an archiver reads from the nodes, and reports to them.

use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use zinc_flux_api::{ArchiveReport, ArchiveStatus};
use zinc_flux_cluster::control::{ArchiveRecord, ClusterStatus, ControlRequest};
use zinc_flux_cluster::{HistoryScan, RegionRequest};
use zinc_flux_ledger::{HistoryAction, HistoryRequest};

use super::{ApiError, ApiResult, JsonBody, Session};
use crate::handle::FlushMode;
use crate::http::admission::take_buffer;

/// The pause after a slice of a scan that has sent writes, in which they commit.
const WRITE_PAUSE: Duration = Duration::from_millis(5);
/// The regions that stop recording at a time.
const MAX_CONCURRENT_STOP_COUNT: usize = 256;

/// Reads and acknowledges the history of the regions that this node leads, for `zinc-flux archive` of the
/// same format. Regions that do not record their history yet begin to.
#[utoipa::path(post, path = "/v1/archive/history",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn read_history(Extension(session): Extension<Session>, body: Body) -> ApiResult<Bytes> {
    let request = HistoryRequest::decode(&take_buffer(body).await?).map_err(|error| {
        ApiError::from_invalid(format!("the body is no history request: {error}"))
    })?;
    let _permit = session.begin_bulk_read().await?;
    let (node, mut scan) = (&session.server.node, HistoryScan::new(request));
    while !scan.is_complete() {
        node.apply_input(FlushMode::Immediate, |state, now| {
            (state.core.as_node_mut()).map(|core| core.advance_history_scan(now, &mut scan))
        })
        .flatten()
        .ok_or_else(|| ApiError::from_unavailable("the node has stopped"))?;
        match scan.has_sent_writes() {
            true => tokio::time::sleep(WRITE_PAUSE).await,
            false => tokio::task::yield_now().await,
        }
    }
    let task = tokio::task::spawn_blocking(|| {
        let (batch, failures) = scan.read_batch();
        (
            batch.encode(),
            batch.chunks.is_empty() && batch.next_region.is_some(),
            failures,
        )
    });
    let (body, awaits_writes, failures) = task.await.map_err(ApiError::from_internal)?;
    for (region, error) in failures {
        node.apply_input(FlushMode::Immediate, |state, now| {
            (state.core.as_node_mut()).map(|core| core.report_damaged_history(now, region, &error))
        });
    }
    // Otherwise the archiver would poll without a pause while a region cannot commit.
    if awaits_writes {
        tokio::time::sleep(WRITE_PAUSE).await;
    }
    Ok(body.into())
}

/// Records the progress of the archive, for the status and the metrics. Regions that are added
/// afterwards record their history from the start.
#[utoipa::path(put, path = "/v1/archive", request_body = ArchiveReport, responses((status = NO_CONTENT)))]
pub async fn report_archive(
    Extension(session): Extension<Session>,
    JsonBody(report): JsonBody<ArchiveReport>,
) -> ApiResult<StatusCode> {
    // A client follows a salvage, and a stored report makes the successor drop its records of salvages.
    let world_id = session.server.node.get_config().world_id.to_string();
    if report.world_id.is_some_and(|id| id != world_id) {
        return Ok(StatusCode::NO_CONTENT);
    }
    let record = ArchiveRecord {
        start_unix_ms: get_unix_time_ms(&session),
        recovery_point_unix_ms: report.recovery_point_unix_ms,
        interval_s: report.interval_s,
        gap_count: report.gap_count,
    };
    (session.call_control(ControlRequest::SetArchive(Some(record)))).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Makes every region stop recording its history, and drop what the archive has not acknowledged. Stop the
/// archiver first. After an error, repeat the request.
#[utoipa::path(delete, path = "/v1/archive", responses((status = NO_CONTENT)))]
pub async fn stop_archiving(Extension(mut session): Extension<Session>) -> ApiResult<StatusCode> {
    session
        .call_control(ControlRequest::SetArchive(None))
        .await?;
    session.refresh_view().await?;
    let regions = Vec::from_iter(session.view.regions.keys().map(|region| region.0));
    let stop_region = |region| {
        session.call_region(
            region,
            RegionRequest::UpdateHistory(vec![HistoryAction::Stop]),
        )
    };
    let responses = stream::iter(regions).map(stop_region);
    (responses.buffer_unordered(MAX_CONCURRENT_STOP_COUNT))
        .try_for_each(|_| std::future::ready(Ok(())))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

fn get_unix_time_ms(session: &Session) -> u64 {
    session.server.node.get_time().unix.as_millis() as u64
}

pub(super) fn encode_archive(session: &Session, status: &ClusterStatus) -> Option<ArchiveStatus> {
    let record = status.archive?;
    let time_ms = (record.recovery_point_unix_ms).unwrap_or(record.start_unix_ms);
    let mut archive = ArchiveStatus {
        recovery_point_unix_ms: record.recovery_point_unix_ms,
        age_s: get_unix_time_ms(session).saturating_sub(time_ms) / 1000,
        interval_s: record.interval_s,
        gap_count: record.gap_count,
        ..ArchiveStatus::default()
    };
    for region in &status.regions {
        let backlog =
            (region.status.as_ref()).map_or_else(Default::default, |status| status.history);
        archive.retained_bytes += backlog.byte_count;
        archive.dropped_entry_count += backlog.dropped_entry_count;
        (archive.dropping_regions).extend((backlog.dropped_entry_count > 0).then_some(region.id.0));
    }
    Some(archive)
}
