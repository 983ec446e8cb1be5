//! Token management. The directory stores only the hash of a secret.

use std::ops::RangeInclusive;
use std::time::Duration;

use axum::extract::Query;
use axum::response::NoContent;
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::{CommandKey, Token, TokenList, TokenRequest};
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, TokenRecord};
use zinc_flux_ledger::NOTICE_CALLER;

use super::{ApiError, ApiResult, JsonBody, JsonResult, KeyQuery, Session, expect_response};
use crate::http::session::{BOOTSTRAP_TOKEN_NAME, parse_scopes};
use crate::token_hash::hash_secret;

const SECRET_LENGTH_RANGE: RangeInclusive<usize> = 32..=256;
/// Longer than the directory counts a silent node as live.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(3);
const PROPAGATION_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Creates a token. The response waits until every reachable node accepts it.
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenRequest, params(KeyQuery),
    responses((status = NO_CONTENT)))]
pub async fn create_token(
    Extension(session): Extension<Session>,
    Query(query): Query<KeyQuery>,
    JsonBody(token): JsonBody<TokenRequest>,
) -> ApiResult<NoContent> {
    check_name(&token.name)?;
    if token.name == NOTICE_CALLER {
        return Err(ApiError::from_invalid(format!(
            "name {NOTICE_CALLER:?} is reserved for the caller of notices in the feed"
        )));
    }
    if !SECRET_LENGTH_RANGE.contains(&token.secret.len())
        || !token.secret.bytes().all(|byte| byte.is_ascii_graphic())
    {
        let (minimum, maximum) = SECRET_LENGTH_RANGE.into_inner();
        return Err(ApiError::from_invalid(format!(
            "secret must be {minimum} to {maximum} printable ASCII characters without spaces"
        )));
    }
    if token.scopes.is_empty() {
        return Err(ApiError::from_invalid(
            "scopes is empty; expected at least one scope",
        ));
    }
    let secret_hash = hash_secret(&token.secret);
    if session.server.bootstrap_token_hash == Some(secret_hash) {
        return Err(ApiError::from_invalid(
            "secret is this node's http.bootstrap_token, which has every scope",
        ));
    }
    let record = TokenRecord {
        name: token.name,
        secret_hash,
        scopes: token
            .scopes
            .iter()
            .map(|scope| scope.as_str().to_owned())
            .collect(),
    };
    change_tokens(&session, query, ControlRequest::CreateToken(record)).await
}

#[derive(Deserialize, IntoParams)]
pub struct TokenListQuery {
    /// Whether the node first reads the directory. Otherwise the list may lag.
    #[serde(default)]
    is_linearizable: bool,
}

/// Lists the tokens that this node accepts, except its bootstrap token.
#[utoipa::path(get, path = "/v1/tokens", params(TokenListQuery),
    responses((status = OK, body = TokenList)))]
pub async fn list_tokens(
    Extension(mut session): Extension<Session>,
    Query(query): Query<TokenListQuery>,
) -> JsonResult<TokenList> {
    if query.is_linearizable {
        session.read_view().await.map_err(|_| {
            ApiError::from_unavailable("this node cannot read the tokens from the directory")
        })?;
    }
    if session.view.world.is_none() && session.view.tokens.is_empty() {
        return Err(ApiError::from_unavailable(
            "this node has not yet received a world's tokens",
        ));
    }
    let tokens = session.view.tokens.iter().map(|token| Token {
        name: token.name.clone(),
        scopes: parse_scopes(&token.scopes),
    });
    Ok(Json(TokenList {
        tokens: tokens.collect(),
        is_bootstrap_caller: session.caller == BOOTSTRAP_TOKEN_NAME,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct TokenQuery {
    /// The token's name.
    name: String,
    /// A UUIDv7 that every attempt repeats. At most one of them takes effect.
    #[param(value_type = String)]
    key: Option<CommandKey>,
}

/// Deletes a token, if it exists. The response waits until every reachable node refuses it.
#[utoipa::path(delete, path = "/v1/tokens", params(TokenQuery), responses((status = NO_CONTENT)))]
pub async fn revoke_token(
    Extension(session): Extension<Session>,
    Query(query): Query<TokenQuery>,
) -> ApiResult<NoContent> {
    check_name(&query.name)?;
    change_tokens(
        &session,
        KeyQuery { key: query.key },
        ControlRequest::RevokeToken(query.name),
    )
    .await
}

async fn change_tokens(
    session: &Session,
    query: KeyQuery,
    request: ControlRequest,
) -> ApiResult<NoContent> {
    query.change_directory(session, request).await?;
    // The change is committed, so a node or directory that fails from here on is not an error.
    let _ = tokio::time::timeout(PROPAGATION_TIMEOUT, wait_for_propagation(session)).await;
    Ok(NoContent)
}

/// Waits until every live node has this node's view, which arrives before the response to a change.
async fn wait_for_propagation(session: &Session) -> ApiResult<()> {
    let version = session.server.node.get_cluster_view().version;
    loop {
        let request = ControlRequest::ListOutdatedNodes(version);
        expect_response!(ControlResponse::Nodes(nodes) = session.call_control(request).await?);
        if nodes.is_empty() {
            return Ok(());
        }
        tokio::time::sleep(PROPAGATION_POLL_INTERVAL).await;
    }
}

fn check_name(name: &str) -> ApiResult<()> {
    if name == BOOTSTRAP_TOKEN_NAME {
        return Err(ApiError::from_invalid(format!(
            "name {name:?} is reserved for http.bootstrap_token in each node's configuration"
        )));
    }
    Ok(())
}
