//! A node's side of `zinc-flux salvage`.

use std::convert::Infallible;

use axum::Extension;
use axum::body::Body;
use axum::http::StatusCode;
use futures_util::stream;
use zinc_flux_cluster::control::salvage::SalvageRequest;

use super::{ApiError, ApiResult, Session};
use crate::handle::FlushMode;
use crate::http::admission::take_buffer;

/// Surveys, freezes, resumes or reads this node for `zinc-flux salvage` of the same release. It needs the
/// bootstrap token, because a frozen node cannot confirm any other.
#[utoipa::path(post, path = "/v1/salvage",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn execute_salvage_request(
    Extension(session): Extension<Session>,
    body: Body,
) -> ApiResult<Body> {
    if !session.has_bootstrap_token() {
        let detail = "a salvage needs the token of http.bootstrap_token";
        return Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", detail));
    }
    let request = SalvageRequest::decode(&take_buffer(body).await?).map_err(|error| {
        ApiError::from_invalid(format!(
            "the body is no salvage request of this release: {error}"
        ))
    })?;
    let node = &session.server.node;
    let build_response = node
        .apply_input(FlushMode::Immediate, |state, now| {
            Some(
                state
                    .core
                    .as_node_mut()?
                    .handle_salvage_request(now, request),
            )
        })
        .flatten()
        .ok_or_else(|| ApiError::from_unavailable("the node has stopped"))?;
    let ancestor_ids = node.get_config().ancestor_ids.clone();
    let encode_response = move || {
        let mut response = build_response();
        response.set_ancestor_ids(&ancestor_ids);
        response.encode()
    };
    let bytes = tokio::task::spawn_blocking(encode_response).await;
    // A stream is exempt from `max_buffered_bytes`, which one region may exceed.
    let parts = [Ok::<_, Infallible>(bytes.map_err(ApiError::from_internal)?)];
    Ok(Body::from_stream(stream::iter(parts)))
}
