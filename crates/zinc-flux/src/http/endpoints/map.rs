//! Cell samples of many regions in one request, for the dashboard.

use std::time::Duration;

use axum::extract::Query;
use axum::{Extension, Json};
use futures_util::future::join_all;
use zinc_flux_api::{Amount, MapQuery, MapSample, MapTile};
use zinc_flux_cluster::{RegionRequest, RegionResponse, RequestError};
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::world::CellLayout;

use super::{ApiError, ApiResult, JsonResult, Session, expect_response};

const MAX_TILE_COUNT: usize = 1024;
const MAX_SAMPLE_COUNT: u64 = 1 << 18;
/// A region that takes longer is omitted, so that one failure does not stall the whole map.
const TILE_TIMEOUT: Duration = Duration::from_secs(1);

/// Reads evenly spaced committed cells of several regions. Unreachable regions are omitted.
#[utoipa::path(get, path = "/v1/map", params(MapQuery), responses((status = OK, body = MapSample)))]
pub async fn sample_map(
    Extension(mut session): Extension<Session>,
    Query(query): Query<MapQuery>,
) -> JsonResult<MapSample> {
    let regions = parse_regions(&query.regions)?;
    let find_unknown_region = |session: &Session| {
        let mut ids = regions.iter().copied().map(RegionId);
        ids.find(|&region| !session.view.is_listed(region))
    };
    if find_unknown_region(&session).is_some() {
        session.refresh_view().await?;
    }
    if let Some(region) = find_unknown_region(&session) {
        return Err(RequestError::UnknownRegion(region).into());
    }
    let quantities = session
        .translate_quantities(|registry| registry.parse_selection(query.quantities.as_deref()))
        .await?;
    let (registry, resolution) = (session.get_registry(), query.resolution);
    let column_count = regions.len() * quantities.as_ref().map_or(registry.0.len(), Vec::len);
    let sample_count = column_count as u64 * u64::from(resolution).pow(2);
    if !(1..=MAX_SAMPLE_COUNT).contains(&sample_count) {
        return Err(ApiError::from_invalid(format!(
            "resolution {resolution} gives {sample_count} samples; expected 1 to {MAX_SAMPLE_COUNT}"
        )));
    }
    let grid = session.view.world.as_ref().and_then(|world| world.grid);
    let build_request = |region| RegionRequest::SampleCells {
        quantities: quantities.clone(),
        row_length: grid.and_then(|grid| match grid.cells {
            CellLayout::Rectangle { width, .. } if region < grid.column_count * grid.row_count => {
                Some(width)
            }
            _ => None,
        }),
        resolution,
    };
    let _permit = session.begin_bulk_read().await?;
    let reads = regions.into_iter().map(|region| {
        tokio::time::timeout(
            TILE_TIMEOUT,
            read_tile(&session, region, build_request(region)),
        )
    });
    let tiles = join_all(reads)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect();
    Ok(Json(MapSample { tiles }))
}

fn parse_regions(text: &str) -> ApiResult<Vec<u32>> {
    let tile_count = text.split(',').count();
    if tile_count > MAX_TILE_COUNT {
        return Err(ApiError::from_invalid(format!(
            "regions has {tile_count} IDs; expected at most {MAX_TILE_COUNT}"
        )));
    }
    let parse_region = |id: &str| {
        id.parse()
            .map_err(|_| ApiError::from_invalid(format!("regions: {id:?} is not a region ID")))
    };
    text.split(',').map(parse_region).collect()
}

async fn read_tile(session: &Session, region: u32, request: RegionRequest) -> ApiResult<MapTile> {
    expect_response!(RegionResponse::Sample(sample) = session.call_region(region, request).await?);
    let columns = sample
        .columns
        .into_iter()
        .map(|(quantity, values)| (quantity, values.into_iter().map(Amount).collect()));
    Ok(MapTile {
        region,
        width: sample.width,
        cells: session.get_registry().key_by_name(columns)?,
    })
}
