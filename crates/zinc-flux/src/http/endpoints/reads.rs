//! Linearizable reads of accounts, cells and application state.

use std::collections::BTreeMap;

use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::{
    Account, AccountKey, Amount, CellQuery, CellRange, MadeOffer, Offer, StateEntry, StateValue,
};
use zinc_flux_cluster::{AccountLocation, RegionRequest, RegionResponse, Request, Response};
use zinc_flux_ledger::{AccountId, AccountLookup, ApplicationState, Refusal, RegionId};

use super::{ApiError, ApiResult, JsonResult, Registry, Session, expect_response};
use crate::http::operations::{encode_amounts, encode_selectors};

/// Reads an account. Status 404 means that the region does not hold it; if it exists, `to_region`
/// names its region or the destination of its parcel.
#[utoipa::path(get, path = "/v1/regions/{region}/accounts/{account}",
    params(("region" = u32, Path), ("account" = AccountKey, Path)),
    responses((status = OK, body = Account)))]
pub async fn get_account(
    Extension(session): Extension<Session>,
    Path((region, account)): Path<(u32, AccountKey)>,
) -> JsonResult<Account> {
    let account = AccountId(account.0);
    let response = session
        .call_region(region, RegionRequest::ReadAccount(account))
        .await?;
    expect_response!(RegionResponse::Account(lookup) = response);
    let refusal = match lookup {
        AccountLookup::Present(account) => {
            let location = AccountLocation {
                region: RegionId(region),
                in_transit_to: None,
                account,
            };
            return encode_account(session, location).await;
        }
        AccountLookup::InTransit { to_region, .. } | AccountLookup::Moved { to_region } => {
            Refusal::AccountMoved { account, to_region }
        }
        AccountLookup::Unknown => Refusal::AccountNotFound { account },
    };
    Err(ApiError::from_refusal(
        StatusCode::NOT_FOUND,
        &refusal,
        None,
    ))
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
    Extension(session): Extension<Session>,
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
    encode_account(session, location.ok_or_else(create_error)?).await
}

async fn encode_account(mut session: Session, location: AccountLocation) -> JsonResult<Account> {
    let encode = |registry: Registry<'_>| encode_location(registry, &location);
    Ok(Json(session.translate_quantities(encode).await?))
}

fn encode_location(registry: Registry<'_>, location: &AccountLocation) -> ApiResult<Account> {
    let account = &location.account;
    let offers = (account.offers.get_received().iter()).map(|((from_account, id), offer)| {
        Ok(Offer {
            offer: id.0.into(),
            from_account: from_account.0.into(),
            give: encode_amounts(registry, &offer.give.amounts)?,
            take: encode_amounts(registry, &offer.take.amounts)?,
            give_entries: encode_state(&offer.give.entries),
            take_entries: encode_selectors(&offer.take),
            expiry_unix_ms: offer.expiry_unix_ms,
        })
    });
    let made_offers = (account.offers.get_made().iter()).map(|(id, offer)| MadeOffer {
        offer: id.0.into(),
        to_account: offer.to_account.0.into(),
        is_cancelling: offer.is_cancelling,
    });
    Ok(Account {
        region: location.region.0,
        in_transit_to: location.in_transit_to.map(|region| region.0),
        balances: encode_amounts(registry, &account.balances)?.0,
        state: encode_state(&account.state),
        offers: offers.collect::<ApiResult<_>>()?,
        made_offers: made_offers.collect(),
    })
}

fn encode_state(state: &ApplicationState) -> BTreeMap<String, StateEntry> {
    (state
        .iter()
        .map(|(key, entry)| (key.clone(), encode_entry(entry.clone()))))
    .collect()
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
}

/// Reads an entry of the region's own application state.
#[utoipa::path(get, path = "/v1/regions/{region}/state", params(StateQuery),
    responses((status = OK, body = StateEntry)))]
pub async fn read_state(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<StateQuery>,
) -> JsonResult<StateEntry> {
    let response = session
        .call_region(region, RegionRequest::ReadState(query.key.clone()))
        .await?;
    expect_response!(RegionResponse::State(entry) = response);
    let create_error = || {
        ApiError::new(
            StatusCode::NOT_FOUND,
            "not_found",
            format!("region {region} has no entry with key {:?}", query.key),
        )
    };
    entry.map(encode_entry).map(Json).ok_or_else(create_error)
}

fn encode_entry(entry: zinc_flux_ledger::StateEntry) -> StateEntry {
    StateEntry {
        version: entry.version,
        value: StateValue(entry.value.into()),
    }
}
