//! The regions and borders of a running world.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, Query};
use axum::{Extension, Json};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use zinc_flux_api::{
    CellDestination, ChangeProgress, CommandKey, NewRegion, StateValue, Topology, TopologyChange,
    TopologyRegion,
};
use zinc_flux_cluster::control::{self, ControlError, ControlRequest, ControlResponse};
use zinc_flux_cluster::{Request, Response};
use zinc_flux_ledger::{
    Account, AccountId, ApplicationState, RegionContents, RegionId, StateEntry, TickRate, world,
};

use super::{
    ApiError, ApiResult, JsonBody, JsonResult, KeyQuery, Registry, Session, expect_response,
};
use crate::token_hash::hash_secret;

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

/// Begins a change, and waits up to 3 s for its completion.
#[utoipa::path(post, path = "/v1/topology/changes", request_body = TopologyChange,
    params(KeyQuery),
    responses((status = OK, body = ChangeProgress)))]
pub async fn change_topology(
    Extension(mut session): Extension<Session>,
    Query(query): Query<KeyQuery>,
    JsonBody(change): JsonBody<TopologyChange>,
) -> JsonResult<ChangeProgress> {
    let CommandKey(key) = query.require_key()?;
    if matches!(change, TopologyChange::Add { .. }) {
        // The contents may name a quantity that this node has not received yet.
        session.refresh_view().await?;
    }
    let hash = hash_secret(&serde_json::to_string(&change).map_err(ApiError::from_internal)?);
    let checksum = u32::from_le_bytes(std::array::from_fn(|index| hash[index]));
    let checked_change = match decode_change(session.get_registry(), change).map(Arc::new) {
        Ok(change) => match find_account_conflict(&session, &change).await? {
            Some(error) => Err((Some(change), error)),
            None => Ok(change),
        },
        Err(error) if error.0.code == "unknown_quantity" => {
            Err((None, ControlError::UnknownQuantity(error.0.detail)))
        }
        Err(error) => Err((None, ControlError::Invalid(error.0.detail))),
    };
    let request = match checked_change {
        Ok(change) => ControlRequest::ChangeTopology { key, change },
        // Only the directory knows whether another attempt was accepted, and can exclude a later one.
        Err((change, error)) => ControlRequest::RefuseTopologyChange { key, change, error },
    };
    let request = ControlRequest::WithChecksum(checksum, request.into());
    encode_progress(session.call_control(request).await?)
}

fn decode_change(
    registry: Registry<'_>,
    change: TopologyChange,
) -> ApiResult<control::TopologyChange> {
    Ok(match change {
        TopologyChange::Add {
            reason,
            regions,
            borders,
        } => {
            let regions = regions
                .into_iter()
                .map(|region| decode_region(registry, region));
            let regions = regions.collect::<ApiResult<Vec<_>>>()?;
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
        TopologyChange::RemoveRegion {
            region,
            heir,
            destination,
        } => control::TopologyChange::RemoveRegion {
            region: RegionId(region),
            heir: RegionId(heir),
            destination: match destination {
                None => world::CellDestination::None,
                Some(CellDestination::Cell(cell)) => world::CellDestination::Cell(cell),
                Some(CellDestination::CellMap(cells)) => world::CellDestination::Map(cells.into()),
                Some(CellDestination::Modulo) => world::CellDestination::Modulo,
            },
        },
        TopologyChange::CloseBorder(ids) => control::TopologyChange::CloseBorder(ids.map(RegionId)),
        TopologyChange::OpenBorder(ids) => control::TopologyChange::OpenBorder(ids.map(RegionId)),
        TopologyChange::RemoveBorder(ids) => {
            control::TopologyChange::RemoveBorder(ids.map(RegionId))
        }
    })
}

/// Returns the progress of a change once it is complete, or after 3 s.
#[utoipa::path(get, path = "/v1/topology/changes/{version}", responses((status = OK, body = ChangeProgress)))]
pub async fn await_change(
    Extension(session): Extension<Session>,
    Path(version): Path<u64>,
) -> JsonResult<ChangeProgress> {
    encode_progress(
        session
            .call_control(ControlRequest::AwaitTopologyChange(version))
            .await?,
    )
}

fn encode_progress(response: ControlResponse) -> JsonResult<ChangeProgress> {
    expect_response!(ControlResponse::TopologyChange(progress) = response);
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

/// Returns the refusal for an account that exists. A known region belongs to a retry, or the directory
/// refuses it.
async fn find_account_conflict(
    session: &Session,
    change: &control::TopologyChange,
) -> ApiResult<Option<ControlError>> {
    let control::TopologyChange::Add { regions, .. } = change else {
        return Ok(None);
    };
    let new_regions = regions
        .iter()
        .filter(|region| !session.view.regions.contains_key(&region.id));
    let accounts: Vec<AccountId> = new_regions
        .flat_map(|region| region.contents.accounts.keys().copied())
        .collect();
    let check_account = |account| async move {
        let request = Request::LocateAccount {
            account,
            region_hint: None,
        };
        let Response::AccountLocation(Some(location)) =
            session.server.node.send_request(request).await?
        else {
            return ApiResult::Ok(None);
        };
        Ok(Some(ControlError::Conflict(format!(
            "account {account} already exists, in region {}",
            location.region
        ))))
    };
    stream::iter(accounts)
        .map(check_account)
        .buffer_unordered(MAX_CONCURRENT_LOOKUP_COUNT)
        .try_filter_map(future::ok)
        .try_next()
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
                    state: state.into(),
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
        wake_rates: (region.wake.map(TryInto::try_into).transpose())
            .map_err(|error| describe_error(format!("wake: {error}")))?,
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
