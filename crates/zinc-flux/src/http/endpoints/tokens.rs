//! Token management. The directory stores only the hash of a secret.

use std::ops::RangeInclusive;

use axum::extract::Query;
use axum::response::NoContent;
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::{Token, TokenList, TokenRequest};
use zinc_flux_cluster::control::{ControlRequest, TokenRecord};

use super::{ApiError, ApiResult, JsonBody, Session};
use crate::http::session::{BOOTSTRAP_TOKEN_NAME, parse_scopes};
use crate::token_hash::hash_secret;

const SECRET_LENGTH_RANGE: RangeInclusive<usize> = 32..=256;

/// Creates a token. Reachable nodes accept it within a second.
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenRequest,
    responses((status = NO_CONTENT)))]
pub async fn create_token(
    Extension(session): Extension<Session>,
    JsonBody(token): JsonBody<TokenRequest>,
) -> ApiResult<NoContent> {
    check_name(&token.name)?;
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
    let record = TokenRecord {
        name: token.name,
        secret_hash: hash_secret(&token.secret),
        scopes: token
            .scopes
            .iter()
            .map(|scope| scope.as_str().to_owned())
            .collect(),
    };
    session
        .call_control(ControlRequest::CreateToken(record))
        .await
        .map(|_| NoContent)
}

/// Lists the tokens that this node accepts, except its bootstrap token.
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = TokenList)))]
pub async fn list_tokens(Extension(session): Extension<Session>) -> Json<TokenList> {
    let tokens = session.view.tokens.iter().map(|token| Token {
        name: token.name.clone(),
        scopes: parse_scopes(&token.scopes),
    });
    Json(TokenList {
        tokens: tokens.collect(),
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct TokenQuery {
    /// The token's name.
    name: String,
}

/// Deletes a token, if it exists. Reachable nodes refuse it within a second.
#[utoipa::path(delete, path = "/v1/tokens", params(TokenQuery), responses((status = NO_CONTENT)))]
pub async fn revoke_token(
    Extension(session): Extension<Session>,
    Query(query): Query<TokenQuery>,
) -> ApiResult<NoContent> {
    check_name(&query.name)?;
    session
        .call_control(ControlRequest::RevokeToken(query.name))
        .await
        .map(|_| NoContent)
}

fn check_name(name: &str) -> ApiResult<()> {
    if name == BOOTSTRAP_TOKEN_NAME {
        return Err(ApiError::from_invalid(format!(
            "name {name:?} is reserved for http.bootstrap_token in each node's configuration"
        )));
    }
    Ok(())
}
