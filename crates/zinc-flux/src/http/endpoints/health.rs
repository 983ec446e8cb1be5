//! Probes for supervisors and load balancers. They need no token.

use std::sync::Arc;

use axum::extract::State;
use zinc_flux_cluster::control::{AccessStatus, ControlRequest, ControlResponse};
use zinc_flux_cluster::{Request, Response};

use super::{ApiError, ApiResult, expect_response};
use crate::http::session::{ServerState, create_removal_error};

/// Succeeds while the node runs.
#[utoipa::path(get, path = "/healthz", responses((status = OK), (status = SERVICE_UNAVAILABLE)))]
pub async fn check_liveness(State(server): State<Arc<ServerState>>) -> ApiResult<&'static str> {
    if server.node.is_stopped() {
        return Err(ApiError::from_unavailable("the node has stopped"));
    }
    Ok("ok\n")
}

/// Succeeds once the world runs and the node's replicas have caught up, unless the node is isolated.
#[utoipa::path(get, path = "/readyz", responses((status = OK), (status = SERVICE_UNAVAILABLE)))]
pub async fn check_readiness(State(server): State<Arc<ServerState>>) -> ApiResult<&'static str> {
    let now = server.node.get_time().monotonic;
    let access_status = server.node.inspect_core(|core| core.get_access_status(now));
    if access_status == AccessStatus::Removed {
        return Err(create_removal_error());
    }
    let response = server
        .node
        .send_request(Request::Control(ControlRequest::CheckReadiness))
        .await?;
    expect_response!(Response::Control(ControlResponse::Blockers(blockers)) = response);
    if !blockers.is_empty() {
        return Err(ApiError::from_unavailable(blockers.join("; ")));
    }
    if access_status == AccessStatus::Unconfirmed {
        return Err(ApiError::from_unavailable("the node reaches no other node"));
    }
    Ok("ok\n")
}
