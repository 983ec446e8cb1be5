//! The world's settings, creation and quantity registry.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query};
use axum::response::NoContent;
use axum::{Extension, Json};
use zinc_flux_api::{
    ArchivedWorld, CheckpointModeRequest, CreationProgress, InheritedAccess, InheritedToken,
    NodeState, Quantity, QuantityProgress, RestorePlan, World, WorldPlan,
};
use zinc_flux_cluster::control::{self, ControlRequest, ControlResponse, WorldSummary};
use zinc_flux_ledger::world::WorldDefinition;
use zinc_flux_ledger::{QuantityDefinition, RegionId};

use super::{
    ApiError, ApiResult, JsonBody, JsonResult, KeyQuery, NodeId, Session, expect_response,
};
use crate::http::admission::take_buffer;

/// Returns the world's settings and quantities. They may lag.
#[utoipa::path(get, path = "/v1/world", responses((status = OK, body = World)))]
pub async fn get_world(Extension(session): Extension<Session>) -> JsonResult<World> {
    let create_error = || {
        ApiError::from_unavailable("this node knows no world; `zinc-flux status` names the cause")
    };
    let world = session.view.world.as_ref().ok_or_else(create_error)?;
    Ok(Json(encode_world(
        &session,
        world,
        session.view.iter_regions().count(),
    )))
}

pub(super) fn encode_world(session: &Session, world: &WorldSummary, region_count: usize) -> World {
    let quantities =
        world
            .quantities
            .iter()
            .zip(&world.escrow_bounds)
            .map(|(definition, &escrow_bound)| Quantity {
                name: definition.name.clone(),
                unit: definition.unit.clone(),
                scale: definition.scale.into(),
                checkpoint_group: definition.checkpoint_group,
                checkpoint_mode: definition.checkpoint_mode,
                escrow_bound: escrow_bound.into(),
            });
    World {
        id: session.server.node.get_config().world_id.to_string(),
        name: world.name.clone(),
        is_running: world.is_running,
        region_count: region_count as u32,
        quantities: quantities.collect(),
        grid: world.grid,
    }
}

/// Returns the whole world definition, with every quantity added so far.
#[utoipa::path(get, path = "/v1/world/definition", responses((status = OK, body = Object)))]
pub async fn get_definition(
    Extension(session): Extension<Session>,
) -> JsonResult<Arc<WorldDefinition>> {
    let response = session
        .call_control(ControlRequest::GetWorldDefinition)
        .await?;
    expect_response!(ControlResponse::WorldDefinition(definition) = response);
    Ok(Json(definition))
}

/// Returns the world's origin, members and token hashes, for an archiver. The read is linearizable.
#[utoipa::path(get, path = "/v1/archive/world", responses((status = OK, body = ArchivedWorld)))]
pub async fn get_archived_world(
    Extension(mut session): Extension<Session>,
) -> JsonResult<ArchivedWorld> {
    session.refresh_view().await?;
    let (view, config) = (&session.view, session.server.node.get_config());
    let world = (view.world.as_ref().filter(|world| world.is_running))
        .ok_or_else(|| ApiError::from_unavailable("the world's creation is not complete"))?;
    let response = session.call_control(ControlRequest::GetOrigin).await?;
    expect_response!(
        ControlResponse::Origin {
            input_checksum,
            is_archived,
            is_recording_stopped,
            salvages
        } = response
    );
    let tokens = view.tokens.iter().map(|token| InheritedToken {
        name: token.name.clone(),
        secret_hash: token.secret_hash,
        scopes: token.scopes.clone(),
    });
    Ok(Json(ArchivedWorld {
        id: config.world_id.to_string(),
        ancestor_ids: config
            .ancestor_ids
            .iter()
            .map(ToString::to_string)
            .collect(),
        input_checksum,
        is_archived,
        is_recording_stopped,
        salvages: Arc::unwrap_or_clone(salvages),
        tokens: tokens.collect(),
        quantities: world
            .quantities
            .iter()
            .map(|quantity| quantity.name.clone())
            .collect(),
        node_urls: (view.iter_members())
            .map(|(node, member)| (node.0, member.descriptor.http_url.clone()))
            .collect(),
    }))
}

/// Begins or resumes the creation of the world.
#[utoipa::path(put, path = "/v1/world/creation", request_body = WorldPlan,
    responses((status = OK, body = CreationProgress)))]
pub async fn begin_world(
    Extension(session): Extension<Session>,
    JsonBody(plan): JsonBody<WorldPlan>,
) -> JsonResult<CreationProgress> {
    let request = ControlRequest::BeginWorld(decode_plan(plan));
    encode_progress(session.call_control(request).await?)
}

/// Begins or resumes the creation of a world whose regions and borders differ from its definition.
#[utoipa::path(put, path = "/v1/world/restoration", request_body = RestorePlan,
    responses((status = OK, body = CreationProgress)))]
pub async fn begin_restore(
    Extension(session): Extension<Session>,
    JsonBody(restore): JsonBody<RestorePlan>,
) -> JsonResult<CreationProgress> {
    let config = session.server.node.get_config();
    if let Some(successor_id) = restore.successor_id
        && !config.ancestor_ids.is_empty()
        && successor_id != config.world_id.to_string()
    {
        return Err(ApiError::from_invalid(format!(
            "the backup is the output of another salvage: its successor is world {successor_id}, but the nodes' `successor` setting names {}",
            config.world_id
        )));
    }
    let (plan, topology) = (decode_plan(restore.plan), restore.topology.into());
    let request = match restore.access {
        Some(access) => {
            ControlRequest::BeginSuccessor(plan, topology, decode_access(access).into())
        }
        None => ControlRequest::BeginRestore(plan, topology),
    };
    encode_progress(session.call_control(request).await?)
}

fn decode_access(access: InheritedAccess) -> control::salvage::InheritedAccess {
    let tokens = access.tokens.into_iter().map(|token| control::TokenRecord {
        name: token.name,
        secret_hash: token.secret_hash,
        scopes: token.scopes,
    });
    let members = access.nodes.into_iter().map(|node| {
        let descriptor = control::NodeDescriptor {
            peer_address: node.peer_address,
            http_url: node.http_url,
            machine: node.machine,
            rack: node.rack,
        };
        let state = match node.state {
            NodeState::Active => control::MemberState::Active,
            NodeState::Draining => control::MemberState::Draining,
            NodeState::Removed => control::MemberState::Removed,
        };
        (NodeId(node.id), control::Member { descriptor, state })
    });
    control::salvage::InheritedAccess {
        tokens: tokens.collect(),
        members: members.collect(),
        request_results: access.request_results.0,
        salvages: access.salvages,
    }
}

fn decode_plan(plan: WorldPlan) -> Arc<control::WorldPlan> {
    Arc::new(control::WorldPlan {
        definition: plan.definition,
        node_count: plan.node_count,
        initial_leaders: plan.initial_leaders.into_iter().map(NodeId).collect(),
        input_checksum: plan.input_checksum,
    })
}

/// Lists the regions that are still missing. The world starts by itself when there are none.
#[utoipa::path(get, path = "/v1/world/creation", responses((status = OK, body = CreationProgress)))]
pub async fn get_creation_progress(
    Extension(session): Extension<Session>,
) -> JsonResult<CreationProgress> {
    encode_progress(
        session
            .call_control(ControlRequest::GetCreationProgress)
            .await?,
    )
}

fn encode_progress(response: ControlResponse) -> JsonResult<CreationProgress> {
    expect_response!(ControlResponse::Creation(progress) = response);
    Ok(Json(CreationProgress {
        is_running: progress.is_running,
        missing_regions: progress
            .missing_regions
            .iter()
            .map(|region| region.0)
            .collect(),
    }))
}

/// Creates one region from its encoded state, unless it exists. For a manifest whose blobs are not all
/// uploaded, it creates nothing and returns the indexes of the missing ones.
#[utoipa::path(put, path = "/v1/world/creation/regions/{region}",
    request_body(content_type = "application/octet-stream"),
    responses((status = NO_CONTENT), (status = ACCEPTED, body = Vec<u32>)))]
pub async fn create_region(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    body: Body,
) -> ApiResult<axum::response::Response> {
    use axum::response::IntoResponse;
    let request = ControlRequest::CreateRegion {
        region: RegionId(region),
        snapshot: take_buffer(body).await?,
    };
    Ok(match session.call_control(request).await? {
        ControlResponse::MissingBlobs(indexes) => {
            (axum::http::StatusCode::ACCEPTED, Json(indexes)).into_response()
        }
        _ => NoContent.into_response(),
    })
}

/// Stores the blobs of a packed snapshot, so that the region's manifest can name them.
#[utoipa::path(put, path = "/v1/world/creation/regions/{region}/blobs",
    request_body(content_type = "application/octet-stream"), responses((status = NO_CONTENT)))]
pub async fn upload_region_blobs(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    body: Body,
) -> ApiResult<NoContent> {
    let request = ControlRequest::UploadRegionBlobs {
        region: RegionId(region),
        blobs: take_buffer(body).await?,
    };
    session.call_control(request).await.map(|_| NoContent)
}

/// Appends a quantity to the registry.
#[utoipa::path(post, path = "/v1/quantities", request_body = Quantity, params(KeyQuery),
    responses((status = OK, body = QuantityProgress)))]
pub async fn add_quantity(
    Extension(session): Extension<Session>,
    Query(query): Query<KeyQuery>,
    JsonBody(quantity): JsonBody<Quantity>,
) -> JsonResult<QuantityProgress> {
    let request = ControlRequest::AddQuantity {
        definition: QuantityDefinition {
            name: quantity.name,
            unit: quantity.unit,
            scale: quantity.scale.0,
            checkpoint_group: quantity.checkpoint_group,
            checkpoint_mode: quantity.checkpoint_mode,
        },
        escrow_bound: quantity.escrow_bound.0,
    };
    encode_quantity_progress(query.change_directory(&session, request).await?)
}

/// Changes a quantity's checkpoint mode. Repeat the request with new keys to follow its progress.
#[utoipa::path(put, path = "/v1/quantities/checkpoint-mode",
    request_body = CheckpointModeRequest, params(KeyQuery),
    responses((status = OK, body = QuantityProgress)))]
pub async fn set_checkpoint_mode(
    Extension(session): Extension<Session>,
    Query(query): Query<KeyQuery>,
    JsonBody(body): JsonBody<CheckpointModeRequest>,
) -> JsonResult<QuantityProgress> {
    let (quantity, mode) = (body.quantity, body.checkpoint_mode);
    let request = ControlRequest::SetCheckpointMode { quantity, mode };
    encode_quantity_progress(query.change_directory(&session, request).await?)
}

fn encode_quantity_progress(response: ControlResponse) -> JsonResult<QuantityProgress> {
    expect_response!(
        ControlResponse::Quantity {
            id,
            pending_region_count
        } = response
    );
    Ok(Json(QuantityProgress {
        id: id.0,
        pending_region_count,
    }))
}
