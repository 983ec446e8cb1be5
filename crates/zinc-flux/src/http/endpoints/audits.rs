//! Audits and the state of regions at their cuts.

use std::io;

use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::{
    Audit, AuditList, AuditRequest, Drift, QuantityBalance, ReasonTotal, RegionCut, Scope,
};
use zinc_flux_blob::{BlobId, Manifest, split_into_chunks};
use zinc_flux_cluster::control::{AuditRecord, ControlRequest, ControlResponse};
use zinc_flux_cluster::{MAX_SNAPSHOT_PART_BYTES, RegionRequest, RegionResponse};
use zinc_flux_ledger::{QuantityDefinition, QuantityId, audit};

use super::{ApiResult, JsonBody, JsonResult, Registry, Session, expect_response};

/// Takes and checks a cut. `retains_state` also needs the `admin` scope.
#[utoipa::path(post, path = "/v1/audits", request_body = AuditRequest,
    responses((status = OK, body = Audit)))]
pub async fn run_audit(
    Extension(session): Extension<Session>,
    JsonBody(body): JsonBody<AuditRequest>,
) -> JsonResult<Audit> {
    let retains_state = body.retains_state;
    if retains_state {
        session.require_scope(Scope::Admin)?;
    }
    let response = session
        .call_control(ControlRequest::Audit { retains_state })
        .await?;
    expect_response!(ControlResponse::Audit(record) = response);
    let request = ControlRequest::GetCutRegions(record.result.epoch);
    expect_response!(
        ControlResponse::CutRegions {
            topology_version,
            regions
        } = session.call_control(request).await?
    );
    Ok(Json(Audit {
        topology_version: Some(topology_version),
        regions: Some(regions),
        ..encode_audit(&record)
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct AuditQuery {
    /// The number of latest audits to return at most. The default is all.
    limit: Option<u32>,
}

/// Lists the 64 latest audits, and one per hour for the 72 hours before.
#[utoipa::path(get, path = "/v1/audits", params(AuditQuery),
    responses((status = OK, body = AuditList)))]
pub async fn list_audits(
    Extension(session): Extension<Session>,
    Query(query): Query<AuditQuery>,
) -> JsonResult<AuditList> {
    Ok(Json(AuditList {
        audits: fetch_audits(&session, query.limit.unwrap_or(u32::MAX)).await?,
    }))
}

pub(super) async fn fetch_audits(session: &Session, max_count: u32) -> ApiResult<Vec<Audit>> {
    let response = session
        .call_control(ControlRequest::ListAudits { max_count })
        .await?;
    expect_response!(ControlResponse::Audits(records) = response);
    Ok(records.iter().map(encode_audit).collect())
}

/// Returns the region's sources and sinks at a recent audit.
#[utoipa::path(get, path = "/v1/regions/{region}/cuts/{epoch}",
    responses((status = OK, body = RegionCut)))]
pub async fn get_region_cut(
    Extension(session): Extension<Session>,
    Path((region, epoch)): Path<(u32, u64)>,
) -> JsonResult<RegionCut> {
    let request = RegionRequest::ReadCut { epoch };
    expect_response!(RegionResponse::Cut(report, ..) = session.call_region(region, request).await?);
    Ok(Json(RegionCut {
        region,
        tick: report.tick,
        reasons: encode_reasons(session.get_registry(), &report.reason_totals),
    }))
}

/// A part of a snapshot.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SnapshotQuery {
    /// The first byte. The default is 0.
    offset: Option<usize>,
    /// The most bytes to return. Fewer mark the end of the snapshot.
    max_bytes: Option<usize>,
}

/// Returns the region's encoded state at a recent audit with `retains_state`. One response has one
/// replica's encoding. Two may differ, so fetch the manifest in one, and verify the blobs by their hashes.
#[utoipa::path(get, path = "/v1/regions/{region}/cuts/{epoch}/snapshot", params(SnapshotQuery),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn read_cut_snapshot(
    Extension(session): Extension<Session>,
    Path((region, epoch)): Path<(u32, u64)>,
    Query(query): Query<SnapshotQuery>,
) -> ApiResult<impl IntoResponse> {
    let start = query.offset.unwrap_or(0);
    let end = start.saturating_add(query.max_bytes.unwrap_or(usize::MAX));
    let (first_part, digest) =
        read_snapshot_part(&session, region, epoch, start..end, None).await?;
    let body = if first_part.len() < MAX_SNAPSHOT_PART_BYTES {
        Body::from(first_part)
    } else {
        let permit = session.server.streams.reserve_amount(1)?;
        let later_parts = stream::try_unfold(
            (session, permit, start + first_part.len()),
            move |(session, permit, offset)| async move {
                if offset == end {
                    return Ok(None);
                }
                let part =
                    read_snapshot_part(&session, region, epoch, offset..end, Some(digest)).await;
                let (part, _) = part.map_err(|error| io::Error::other(error.0))?;
                let state = (session, permit, offset + part.len());
                io::Result::Ok((!part.is_empty()).then_some((part, state)))
            },
        );
        Body::from_stream(stream::iter([Ok(first_part)]).chain(later_parts))
    };
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body))
}

/// Lists the content-defined chunks of the region's snapshot up to its first blob, so that an archiver
/// downloads only those that it lacks. Each is 16 bytes of its BLAKE3 hash and a little-endian 32-bit size.
#[utoipa::path(get, path = "/v1/regions/{region}/cuts/{epoch}/chunks",
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn list_cut_chunks(
    Extension(session): Extension<Session>,
    Path((region, epoch)): Path<(u32, u64)>,
) -> ApiResult<impl IntoResponse> {
    let (mut part, digest) =
        read_snapshot_part(&session, region, epoch, 0..usize::MAX, None).await?;
    let end =
        Manifest::measure_encoding(&part).map_or(usize::MAX, |size_bytes| size_bytes as usize);
    let _permit = (part.len() >= MAX_SNAPSHOT_PART_BYTES)
        .then(|| session.server.streams.reserve_amount(1))
        .transpose()?;
    part.truncate(end);
    let (mut offset, mut buffers) = (0, Default::default());
    loop {
        offset += part.len();
        let is_last = part.len() < MAX_SNAPSHOT_PART_BYTES || offset == end;
        let task = tokio::task::spawn_blocking(move || append_chunks(buffers, &part, is_last));
        buffers = task.await.expect("chunking does not panic");
        if is_last {
            return Ok(([(CONTENT_TYPE, "application/octet-stream")], buffers.0));
        }
        (part, _) = read_snapshot_part(&session, region, epoch, offset..end, Some(digest)).await?;
    }
}

/// Encodes the chunks of `input` and `part`. The last one stays in `input` if further parts may extend it.
fn append_chunks(
    (mut output, mut input): (Vec<u8>, Vec<u8>),
    part: &[u8],
    is_last: bool,
) -> (Vec<u8>, Vec<u8>) {
    input.extend_from_slice(part);
    let mut byte_count = 0;
    for (chunk, contents) in split_into_chunks(&input) {
        if is_last || byte_count + contents.len() < input.len() {
            byte_count += contents.len();
            chunk.encode(&mut output);
        }
    }
    input.drain(..byte_count);
    (output, input)
}

/// Returns the first bytes of `range`, and the digest that ties further parts to them.
async fn read_snapshot_part(
    session: &Session,
    region: u32,
    epoch: u64,
    range: std::ops::Range<usize>,
    digest: Option<BlobId>,
) -> ApiResult<(Bytes, BlobId)> {
    let request = RegionRequest::ReadCutSnapshotPart {
        epoch,
        offset: range.start,
        digest,
    };
    let response = session.call_region_bulk(region, request).await?;
    expect_response!(RegionResponse::SnapshotPart(part, digest) = response);
    Ok((part.slice(..part.len().min(range.len())), digest))
}

pub(super) fn encode_audit(record: &AuditRecord) -> Audit {
    let definitions: Vec<_> = record
        .quantity_names
        .iter()
        .map(QuantityDefinition::new)
        .collect();
    let (registry, result) = (Registry(&definitions), &record.result);
    let labels = (0..).map(|index| registry.get_label(QuantityId(index)));
    Audit {
        epoch: result.epoch,
        verdict: result.verdict,
        unix_time_ms: record.unix_time_ms,
        duration_ms: record.duration_ms,
        region_count: result.region_count,
        missing_regions: result
            .missing_regions
            .iter()
            .map(|region| region.0)
            .collect(),
        quantities: labels
            .zip(result.quantities.iter().map(encode_balance))
            .collect(),
        reasons: encode_reasons(registry, &result.reason_totals),
        violations: result.violations.iter().map(ToString::to_string).collect(),
        violation_count: result.violation_count,
        topology_version: None,
        regions: None,
    }
}

fn encode_balance(balance: &audit::QuantityBalance) -> QuantityBalance {
    QuantityBalance {
        initial: balance.initial_total.into(),
        sources: balance.source_total.into(),
        sinks: balance.sink_total.into(),
        cells: balance.cell_total.into(),
        accounts: balance.account_total.into(),
        escrow: balance.escrow_total.into(),
        drift: balance.drift.map(Drift),
    }
}

fn encode_reasons(registry: Registry<'_>, totals: &[audit::ReasonTotal]) -> Vec<ReasonTotal> {
    let encode_total = |total: &audit::ReasonTotal| ReasonTotal {
        quantity: registry.get_label(total.quantity),
        reason: total.reason.clone(),
        sources: total.source_total.into(),
        sinks: total.sink_total.into(),
    };
    totals.iter().map(encode_total).collect()
}
