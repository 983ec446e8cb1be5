//! Changes to nodes and regions.

use axum::extract::{Path, Query};
use axum::response::NoContent;
use axum::{Extension, Json};
use zinc_flux_api::{
    MoveProgress, MoveRequest, NodeProgress, NodeState, NodeStateRequest, RecoveryReport,
    RecoveryRequest, ReplicaLog, ScanRequest, TickRateRequest,
};
use zinc_flux_cluster::control::{ControlError, ControlRequest, ControlResponse, MemberState};
use zinc_flux_cluster::{GroupId, RegionRequest, Request, RequestError, ShardId};
use zinc_flux_ledger::world::MAX_REGION_ID;
use zinc_flux_ledger::{RegionId, TickRate};

use super::keyed::{RevisionQuery, format_revision};
use super::status::encode_node_state;
use super::{
    ApiError, ApiResult, JsonBody, JsonResult, KeyQuery, NodeId, Session, encode_nodes,
    expect_response,
};

/// Drains, removes or reactivates a node. Repeat the request with new keys to follow its progress.
#[utoipa::path(put, path = "/v1/nodes/{node}/state", request_body = NodeStateRequest,
    params(KeyQuery),
    responses((status = OK, body = NodeProgress)))]
pub async fn set_node_state(
    Extension(session): Extension<Session>,
    Path(node): Path<u32>,
    Query(query): Query<KeyQuery>,
    JsonBody(body): JsonBody<NodeStateRequest>,
) -> JsonResult<NodeProgress> {
    let state = match body.state {
        NodeState::Active => MemberState::Active,
        NodeState::Draining => MemberState::Draining,
        NodeState::Removed => MemberState::Removed,
    };
    let response = query
        .change_directory(
            &session,
            ControlRequest::SetMemberState {
                node: NodeId(node),
                state,
            },
        )
        .await?;
    expect_response!(
        ControlResponse::Member {
            state,
            replica_count
        } = response
    );
    Ok(Json(NodeProgress {
        state: encode_node_state(state),
        replica_count,
    }))
}

/// Moves a region and pins it there. Repeat the request with new keys to follow its progress.
#[utoipa::path(put, path = "/v1/regions/{region}/placement", request_body = MoveRequest,
    params(KeyQuery),
    responses((status = OK, body = MoveProgress)))]
pub async fn move_region(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<KeyQuery>,
    JsonBody(body): JsonBody<MoveRequest>,
) -> JsonResult<MoveProgress> {
    let request = ControlRequest::MoveRegion {
        region: RegionId(region),
        nodes: body.nodes.into_iter().map(NodeId).collect(),
    };
    expect_response!(
        ControlResponse::Move { nodes, is_complete } =
            query.change_directory(&session, request).await?
    );
    Ok(Json(MoveProgress {
        nodes: encode_nodes(&nodes),
        is_complete,
    }))
}

/// Changes a region's tick rate, and keeps, replaces or removes its wake rates.
#[utoipa::path(put, path = "/v1/regions/{region}/tick-rate", request_body = TickRateRequest,
    params(KeyQuery),
    responses((status = NO_CONTENT)))]
pub async fn set_tick_rate(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<KeyQuery>,
    JsonBody(body): JsonBody<TickRateRequest>,
) -> ApiResult<NoContent> {
    let tick_rate = TickRate::from_hz(body.tick_hz).map_err(ApiError::from_invalid)?;
    let request = match (body.wake, body.removes_wake) {
        (None, false) => RegionRequest::SetTickRate(tick_rate),
        (Some(_), true) => return Err(ApiError::from_invalid("removes_wake excludes wake")),
        (rates, _) => RegionRequest::SetWakeRates {
            empty_rate: tick_rate,
            rates: (rates.map(TryInto::try_into).transpose())
                .map_err(|error| ApiError::from_invalid(format!("wake: {error}")))?,
        },
    };
    query
        .change_region(&session, region, request)
        .await
        .map(|_| NoContent)
}

/// Lets a region tick again after repeated physics failures paused it.
#[utoipa::path(post, path = "/v1/regions/{region}/resume", params(KeyQuery),
    responses((status = NO_CONTENT)))]
pub async fn resume_region(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<KeyQuery>,
) -> ApiResult<NoContent> {
    query
        .change_region(&session, region, RegionRequest::ResumeTicks)
        .await
        .map(|_| NoContent)
}

/// Lets the surviving majority of a region's voters rejoin without a lost one. It changes no log.
#[utoipa::path(post, path = "/v1/regions/{region}/recover", request_body = RecoveryRequest,
    params(RevisionQuery),
    responses((status = OK, body = RecoveryReport)))]
pub async fn recover_region(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<RevisionQuery>,
    JsonBody(body): JsonBody<RecoveryRequest>,
) -> JsonResult<RecoveryReport> {
    if region > MAX_REGION_ID {
        return Err(RequestError::UnknownRegion(RegionId(region)).into());
    }
    recover_group(&session, GroupId(region), query, body).await
}

/// Lets the surviving majority of the directory's voters rejoin without a lost one. It changes no log.
#[utoipa::path(post, path = "/v1/directory/recover", request_body = RecoveryRequest,
    params(RevisionQuery),
    responses((status = OK, body = RecoveryReport)))]
pub async fn recover_directory(
    Extension(session): Extension<Session>,
    Query(query): Query<RevisionQuery>,
    JsonBody(body): JsonBody<RecoveryRequest>,
) -> JsonResult<RecoveryReport> {
    recover_group(&session, GroupId::DIRECTORY, query, body).await
}

/// Lets the surviving majority of a registry shard's voters rejoin without a lost one. It changes no log.
#[utoipa::path(post, path = "/v1/registry/shards/{shard}/recover", request_body = RecoveryRequest,
    params(RevisionQuery),
    responses((status = OK, body = RecoveryReport)))]
pub async fn recover_shard(
    Extension(session): Extension<Session>,
    Path(shard): Path<u32>,
    Query(query): Query<RevisionQuery>,
    JsonBody(body): JsonBody<RecoveryRequest>,
) -> JsonResult<RecoveryReport> {
    let group = ShardId(shard).find_group().ok_or_else(|| {
        RequestError::Control(ControlError::NotFound(format!(
            "registry shard {shard} does not exist"
        )))
    })?;
    recover_group(&session, group, query, body).await
}

/// Makes the account registry read every region again, which updates the duplicate IDs in the status.
#[utoipa::path(post, path = "/v1/registry/scan", request_body = ScanRequest,
    responses((status = NO_CONTENT)))]
pub async fn scan_registry(
    Extension(session): Extension<Session>,
    JsonBody(body): JsonBody<ScanRequest>,
) -> ApiResult<NoContent> {
    let request = Request::ScanRegistry {
        is_rebuild: body.rebuild,
    };
    session.server.node.send_request(request).await?;
    Ok(NoContent)
}

async fn recover_group(
    session: &Session,
    group: GroupId,
    query: RevisionQuery,
    body: RecoveryRequest,
) -> JsonResult<RecoveryReport> {
    let is_dry_run = body.dry_run;
    let request = ControlRequest::ReleaseGroup { group, is_dry_run };
    let response = query
        .send_control_repair(session, request, is_dry_run)
        .await?;
    expect_response!(ControlResponse::Recovery(report) = response);
    let replicas = report.replicas.iter().map(|(node, log_id)| ReplicaLog {
        node: node.0,
        term: log_id.term,
        index: log_id.index,
    });
    Ok(Json(RecoveryReport {
        revision: format_revision(report.revision),
        survivor: report.survivor.0,
        replicas: replicas.collect(),
        unreachable_nodes: encode_nodes(&report.unreachable_nodes),
        risks: report.risks,
        is_applied: report.is_applied,
    }))
}
