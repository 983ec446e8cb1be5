//! The regions and borders of a running world.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::{Extension, Json};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::{
    ChangeProgress, CommandKey, NewRegion, StateValue, Topology, TopologyChange, TopologyRegion,
};
use zinc_flux_cluster::control::{self, ControlRequest, ControlResponse};
use zinc_flux_cluster::{Request, Response};
use zinc_flux_ledger::{
    Account, AccountId, ApplicationState, RegionContents, RegionId, StateEntry, TickRate,
};

use super::{ApiError, ApiResult, JsonBody, JsonResult, Registry, Session, expect_response};

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 256;

/// Returns the regions and borders, including the changes that are not complete yet.
#[utoipa::path(get, path = "/v1/topology", responses((status = OK, body = Topology)))]
pub async fn get_topology(Extension(session): Extension<Session>) -> JsonResult<Topology> {
    let response = session.call_control(ControlRequest::GetTopology).await?;
    expect_response!(ControlResponse::Topology(topology) = response);
    let regions = topology.regions.iter().map(|(id, shape)| TopologyRegion {
        id: id.0,
        cell_count: shape.cell_count,
        neighbors: shape.borders.keys().map(|peer| peer.0).collect(),
        closed_neighbors: (shape.borders.iter())
            .filter_map(|(peer, border)| border.is_closed.then_some(peer.0))
            .collect(),
    });
    Ok(Json(Topology {
        version: topology.version,
        regions: regions.collect(),
        removed_regions: topology.removed_regions.clone(),
        next_region_id: topology.get_next_region_id().0,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct ChangeQuery {
    /// A UUIDv7. A request that repeats it returns the progress of the first one.
    #[param(value_type = Option<String>)]
    key: Option<CommandKey>,
}

/// Begins a change, and waits up to 3 s for its completion.
#[utoipa::path(post, path = "/v1/topology/changes", request_body = TopologyChange,
    params(ChangeQuery),
    responses((status = OK, body = ChangeProgress)))]
pub async fn change_topology(
    Extension(session): Extension<Session>,
    Query(query): Query<ChangeQuery>,
    JsonBody(change): JsonBody<TopologyChange>,
) -> JsonResult<ChangeProgress> {
    let key = query
        .key
        .map_or_else(|| uuid::Uuid::new_v4().as_u128(), |key| key.0);
    let change = Arc::new(match change {
        TopologyChange::Add {
            reason,
            regions,
            borders,
        } => {
            let regions = regions
                .into_iter()
                .map(|region| decode_region(session.get_registry(), region));
            let regions = regions.collect::<ApiResult<Vec<_>>>()?;
            check_accounts(&session, &regions).await?;
            let borders = borders.into_iter().map(|border| control::NewBorder {
                regions: border.regions.map(RegionId),
                cell_pairs: border.cell_pairs,
            });
            control::TopologyChange::Add {
                regions,
                borders: borders.collect(),
                reason,
            }
        }
        TopologyChange::RemoveRegion { region, heir } => control::TopologyChange::RemoveRegion {
            region: RegionId(region),
            heir: RegionId(heir),
        },
        TopologyChange::CloseBorder(ids) => control::TopologyChange::CloseBorder(ids.map(RegionId)),
        TopologyChange::OpenBorder(ids) => control::TopologyChange::OpenBorder(ids.map(RegionId)),
        TopologyChange::RemoveBorder(ids) => {
            control::TopologyChange::RemoveBorder(ids.map(RegionId))
        }
    });
    fetch_progress(&session, ControlRequest::ChangeTopology { key, change }).await
}

/// Returns the progress of a change once it is complete, or after 3 s.
#[utoipa::path(get, path = "/v1/topology/changes/{version}", responses((status = OK, body = ChangeProgress)))]
pub async fn await_change(
    Extension(session): Extension<Session>,
    Path(version): Path<u64>,
) -> JsonResult<ChangeProgress> {
    fetch_progress(&session, ControlRequest::AwaitTopologyChange(version)).await
}

async fn fetch_progress(session: &Session, request: ControlRequest) -> JsonResult<ChangeProgress> {
    expect_response!(
        ControlResponse::TopologyChange(progress) = session.call_control(request).await?
    );
    Ok(Json(encode_change(&progress)))
}

pub(super) fn encode_change(progress: &control::ChangeProgress) -> ChangeProgress {
    ChangeProgress {
        version: progress.version,
        is_complete: progress.pending_work.is_none(),
        pending_work: progress.pending_work.clone(),
        skipped_accounts: progress
            .skipped_accounts
            .iter()
            .map(|id| id.0.into())
            .collect(),
    }
}

/// Refuses accounts that exist. A known region belongs to a retry, or the directory refuses it.
async fn check_accounts(session: &Session, regions: &[control::NewRegion]) -> ApiResult<()> {
    let new_regions = regions
        .iter()
        .filter(|region| !session.view.regions.contains_key(&region.id));
    let accounts: Vec<AccountId> = new_regions
        .flat_map(|region| region.contents.accounts.keys().copied())
        .collect();
    let check_account = async |account| {
        let request = Request::LocateAccount {
            account,
            region_hint: None,
        };
        let Response::AccountLocation(Some(location)) =
            session.server.node.send_request(request).await?
        else {
            return Ok(());
        };
        // The view may predate an earlier attempt of this change.
        if regions.iter().any(|region| region.id == location.region) {
            return Ok(());
        }
        let detail = format!(
            "account {account} already exists, in region {}",
            location.region
        );
        Err(ApiError::new(StatusCode::CONFLICT, "conflict", detail))
    };
    stream::iter(accounts)
        .map(Ok)
        .try_for_each_concurrent(MAX_CONCURRENT_LOOKUP_COUNT, check_account)
        .await
}

fn decode_region(registry: Registry<'_>, region: NewRegion) -> ApiResult<control::NewRegion> {
    let describe_error =
        |cause: String| ApiError::from_invalid(format!("region {}: {cause}", region.id));
    let mut contents = RegionContents {
        columns: vec![Vec::new(); registry.0.len()],
        accounts: BTreeMap::new(),
        state: decode_state(region.state),
    };
    for (name, values) in region.cells {
        contents.columns[usize::from(registry.get_id(&name)?.0)] =
            values.into_iter().map(|value| value.0).collect();
    }
    // A retry must decode to the same change after a quantity has been added.
    while contents
        .columns
        .pop_if(|column| column.is_empty())
        .is_some()
    {}
    for account in region.accounts {
        let balances = account
            .balances
            .iter()
            .map(|(name, amount)| Ok((registry.get_id(name)?, amount.0)));
        let (id, balances, state) = (
            AccountId(account.id.0),
            balances.collect::<ApiResult<_>>()?,
            decode_state(account.state),
        );
        if contents
            .accounts
            .insert(
                id,
                Account {
                    balances,
                    state,
                    ..Account::default()
                },
            )
            .is_some()
        {
            return Err(describe_error(format!("account {id} is listed twice")));
        }
    }
    Ok(control::NewRegion {
        id: RegionId(region.id),
        cell_count: region.cell_count,
        tick_rate: TickRate::from_hz(region.tick_hz)
            .map_err(|error| describe_error(error.to_string()))?,
        contents,
    })
}

fn decode_state(state: BTreeMap<String, StateValue>) -> ApplicationState {
    let entries = state.into_iter().map(|(key, value)| {
        (
            key,
            StateEntry {
                version: 1,
                value: value.0.into(),
            },
        )
    });
    entries.collect()
}
