//! Rolling restarts and upgrades.

use std::num::NonZeroUsize;
use std::time::Duration;

use axum::extract::{Path, Query};
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::{CheckResult, MemberVersion, NodeVersion, RestartPlan, UpgradeStatus};
use zinc_flux_cluster::RequestError;
use zinc_flux_cluster::control::{self, ControlRequest, ControlResponse};

use super::{ApiError, JsonResult, NodeId, Session, encode_nodes, expect_response};
use crate::config_monitor::check_config_files;

const VIEW_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct RestartCheckQuery {
    /// Whether to reserve nothing.
    #[serde(default)]
    dry_run: bool,
    /// Whether to reserve nothing if the result has `pauses`.
    #[serde(default)]
    no_pause: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct RestartPlanQuery {
    /// The most nodes in one batch. The default is no limit.
    #[param(value_type = Option<u32>, minimum = 1)]
    max_batch_size: Option<NonZeroUsize>,
}

/// Lists the reasons to postpone a restart of the node, and the groups that it would pause.
///
/// A result without blockers reserves the restart: the checks of the node's partners fail until the
/// node has restarted, for at most a minute.
#[utoipa::path(get, path = "/v1/nodes/{node}/restart-check", params(RestartCheckQuery),
    responses((status = OK, body = CheckResult)))]
pub async fn check_restart(
    Extension(session): Extension<Session>,
    Path(node): Path<u32>,
    Query(query): Query<RestartCheckQuery>,
) -> JsonResult<CheckResult> {
    let (local_node, node) = (session.server.node.clone(), NodeId(node));
    if local_node.get_config().node_id == node {
        let task = tokio::task::spawn_blocking(move || check_config_files(&local_node));
        task.await.map_err(ApiError::from_internal)?;
    }
    let permits_pause = !query.no_pause;
    let request = match query.dry_run {
        true => ControlRequest::CheckRestart(node),
        false => ControlRequest::ReserveRestart {
            node,
            permits_pause,
        },
    };
    expect_response!(ControlResponse::RestartCheck(check) = session.call_control(request).await?);
    Ok(Json(CheckResult {
        blockers: check.blockers,
        pauses: check.pauses,
    }))
}

/// Divides the nodes into batches that can restart together. Placement changes, so check each node
/// before its restart.
#[utoipa::path(get, path = "/v1/restart-plan", params(RestartPlanQuery),
    responses((status = OK, body = RestartPlan)))]
pub async fn plan_restart(
    Extension(mut session): Extension<Session>,
    Query(query): Query<RestartPlanQuery>,
) -> JsonResult<RestartPlan> {
    // The node's own view may lag, and a removed node never learns of its removal.
    session.read_view().await?;
    let view = session.view;
    view.require_running().map_err(RequestError::from)?;
    let max_batch_size = query.max_batch_size.unwrap_or(NonZeroUsize::MAX);
    let task = tokio::task::spawn_blocking(move || control::plan_restart(&view, max_batch_size));
    let batches = task.await.map_err(ApiError::from_internal)?;
    Ok(Json(RestartPlan {
        batches: batches.iter().map(|nodes| encode_nodes(nodes)).collect(),
    }))
}

/// Asks every node for its release and formats. It works without the directory.
#[utoipa::path(get, path = "/v1/upgrade", responses((status = OK, body = UpgradeStatus)))]
pub async fn get_upgrade_status(
    Extension(mut session): Extension<Session>,
) -> JsonResult<UpgradeStatus> {
    // Without the directory, the node's own view names the members.
    _ = tokio::time::timeout(VIEW_TIMEOUT, session.read_view()).await;
    let response = session
        .call_control(ControlRequest::GetUpgradeStatus)
        .await?;
    expect_response!(ControlResponse::Upgrade(status) = response);
    Ok(Json(UpgradeStatus {
        active_format_version: status.active_format_version,
        target_format_version: status.get_target_version(),
        blockers: status.list_blockers(),
        nodes: (status.nodes.into_iter())
            .map(|(id, version)| MemberVersion {
                id: id.0,
                version: version.map(encode_version),
            })
            .collect(),
    }))
}

/// Activates the latest format that any node supports. Releases without it cannot return.
///
/// It is refused with 409 unless every node answers that it supports the format. After any other
/// error the outcome is unknown: repeat the request, which needs no key.
#[utoipa::path(post, path = "/v1/upgrade/finalize", responses((status = OK, body = UpgradeStatus)))]
pub async fn finalize_upgrade(Extension(session): Extension<Session>) -> JsonResult<UpgradeStatus> {
    session
        .call_control(ControlRequest::FinalizeUpgrade)
        .await?;
    // These requests carry the activation to every node.
    get_upgrade_status(Extension(session)).await
}

pub(super) fn encode_version(version: control::NodeVersion) -> NodeVersion {
    NodeVersion {
        release: version.release,
        format_version: version.format_version,
        max_format_version: version.max_format_version,
    }
}
