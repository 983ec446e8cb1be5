//! Linearizable reads of accounts, cells and application state.

use axum::extract::{Path, Query};
use axum::http::header::{CONNECTION, UPGRADE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::binary::READ_PROTOCOL;
use zinc_flux_api::{
    Account, AccountKey, AccountPage, AccountQuery, AccountSummary, Amount, CellQuery, CellRange,
    StateEntry,
};
use zinc_flux_cluster::{Read, ReadResult, RegionRequest, RegionResponse, Request, Response};
use zinc_flux_ledger::{AccountId, RegionId};

use super::{ApiError, JsonResult, Registry, Session, expect_response};
use crate::http::accounts::{
    create_absent_entry_error, encode_account, encode_entry, read_account, read_account_entry,
};
use crate::http::connections::Connection;
use crate::http::operations::encode_amounts;

/// Reads an account. Status 404 means that the region does not hold it; if it exists, `to_region`
/// names its region or the destination of its parcel.
#[utoipa::path(get, path = "/v1/regions/{region}/accounts/{account}",
    params(("region" = u32, Path), ("account" = AccountKey, Path)),
    responses((status = OK, body = Account)))]
pub async fn get_account(
    Extension(mut session): Extension<Session>,
    Path((region, account)): Path<(u32, AccountKey)>,
) -> JsonResult<Account> {
    let account = read_account(&session, region, account).await?;
    Ok(Json(
        encode_account(&mut session, region, None, &account).await?,
    ))
}

/// Lists the accounts that the region holds, in ascending order of ID.
///
/// Each page is linearizable, and may have fewer accounts than `limit`. An account that arrives or
/// leaves between two pages may be missing.
#[utoipa::path(get, path = "/v1/regions/{region}/accounts", params(("region" = u32, Path), AccountQuery),
    responses((status = OK, body = AccountPage)))]
pub async fn list_accounts(
    Extension(mut session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<AccountQuery>,
) -> JsonResult<AccountPage> {
    if query.limit == Some(0) {
        return Err(ApiError::from_invalid("limit is 0; expected at least 1"));
    }
    let read = Read::AccountPage {
        after: query.after.map(|account| AccountId(account.0)),
        max_count: query.limit.unwrap_or(u32::MAX),
    };
    let response = (session.call_region(region, RegionRequest::ReadBatch(vec![read]))).await?;
    expect_response!(RegionResponse::Reads(mut results) = response);
    expect_response!(Some(ReadResult::AccountPage(summaries, has_more)) = results.pop());
    let encode_summaries = |registry: Registry<'_>| {
        let summaries = summaries.iter().map(|summary| {
            Ok(AccountSummary {
                account: summary.account.0.into(),
                balances: encode_amounts(registry, &summary.balances)?.0,
                state_bytes: summary.state_bytes as u64,
            })
        });
        summaries.collect::<Result<Vec<_>, ApiError>>()
    };
    let accounts = session.translate_quantities(encode_summaries).await?;
    Ok(Json(AccountPage {
        next_after: (accounts.last().filter(|_| has_more)).map(|summary| summary.account),
        accounts,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct LocationQuery {
    /// A region that holds or held the account. It spares a read of the account registry.
    region_hint: Option<u32>,
}

/// Finds an account, in transit too. The result reflects every command acknowledged before the request.
#[utoipa::path(get, path = "/v1/accounts/{account}", params(("account" = AccountKey, Path), LocationQuery),
    responses((status = OK, body = Account)))]
pub async fn locate_account(
    Extension(mut session): Extension<Session>,
    Path(account): Path<AccountKey>,
    Query(query): Query<LocationQuery>,
) -> JsonResult<Account> {
    let request = Request::LocateAccount {
        account: AccountId(account.0),
        region_hint: query.region_hint.map(RegionId),
    };
    let response = session.server.node.send_request(request).await?;
    expect_response!(Response::AccountLocation(location) = response);
    let create_error = || {
        ApiError::new(
            StatusCode::NOT_FOUND,
            "account_not_found",
            format!("no region holds account {account}"),
        )
    };
    let location = location.ok_or_else(create_error)?;
    let (region, in_transit_to) = (location.region.0, location.in_transit_to);
    Ok(Json(
        encode_account(&mut session, region, in_transit_to, &location.account).await?,
    ))
}

/// Reads the committed values of consecutive cells.
#[utoipa::path(get, path = "/v1/regions/{region}/cells", params(CellQuery),
    responses((status = OK, body = CellRange)))]
pub async fn read_cells(
    Extension(mut session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<CellQuery>,
) -> JsonResult<CellRange> {
    let request = RegionRequest::ReadCells {
        quantities: session
            .translate_quantities(|registry| registry.parse_selection(query.quantities.as_deref()))
            .await?,
        first_cell: query.first_cell.unwrap_or(0),
        cell_count: query.cell_count,
    };
    expect_response!(
        RegionResponse::Cells(range) = session.call_region_bulk(region, request).await?
    );
    let name_columns =
        |registry: Registry<'_>| {
            registry.key_by_name(range.columns.iter().map(|(quantity, values)| {
                (*quantity, values.iter().copied().map(Amount).collect())
            }))
        };
    let cells = session.translate_quantities(name_columns).await?;
    Ok(Json(CellRange {
        tick: range.tick,
        first_cell: range.first_cell,
        cells,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct StateQuery {
    /// The entry's key.
    key: String,
    /// The account that has the entry. The default is the region itself.
    account: Option<AccountKey>,
}

/// Reads an entry of application state. If the region does not hold the account, the 404 is that of
/// reading the account.
#[utoipa::path(get, path = "/v1/regions/{region}/state", params(StateQuery),
    responses((status = OK, body = StateEntry)))]
pub async fn read_state(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<StateQuery>,
) -> JsonResult<StateEntry> {
    let StateQuery { key, account } = query;
    if let Some(account) = account {
        return read_account_entry(&session, region, account, &key)
            .await
            .map(Json);
    }
    let request = RegionRequest::ReadState(key.clone());
    expect_response!(RegionResponse::State(entry) = session.call_region(region, request).await?);
    (entry.map(encode_entry).map(Json)).ok_or_else(|| create_absent_entry_error(region, None, &key))
}

/// Upgrades the connection to a read stream, which needs `Upgrade: zinc-flux-binary-reads`.
///
/// After status 101, it carries reads of accounts and state entries as binary messages.
#[utoipa::path(get, path = "/v1/reads/stream",
    responses((status = SWITCHING_PROTOCOLS, body = [u8], content_type = "application/octet-stream")))]
pub async fn open_read_stream(
    Extension(session): Extension<Session>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let values = (headers.get_all(UPGRADE).into_iter()).filter_map(|value| value.to_str().ok());
    let mut protocols = values.flat_map(|value| value.split(','));
    let status = if protocols.any(|protocol| protocol.trim() == READ_PROTOCOL) {
        connection.request_read_stream(session);
        Ok(StatusCode::SWITCHING_PROTOCOLS)
    } else {
        let detail = format!("the header `Upgrade: {READ_PROTOCOL}` is required");
        Err(ApiError::new(
            StatusCode::UPGRADE_REQUIRED,
            "upgrade_required",
            detail,
        ))
    };
    ([(CONNECTION, "upgrade"), (UPGRADE, READ_PROTOCOL)], status)
}
