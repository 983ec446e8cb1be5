//! What every request passes through before and after its endpoint.
//!
//! Invariant: a body is read only after its token, scope, rate and memory have been admitted.

use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{FromRequest, Request, State};
use axum::http::header::{ALLOW, CACHE_CONTROL, CONTENT_TYPE, ORIGIN, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use zinc_flux_api::Scope;

use super::connections::Connection;
use super::problem::{ApiError, ApiResult, PROBLEM_CONTENT_TYPE};
use super::session::{ServerState, Session};

/// Smaller responses are bounded by the connection count and never refused, so that slow readers
/// of large responses cannot block commands.
const MIN_TRACKED_RESPONSE_BYTES: u64 = 64 << 10;

/// An isolated node still serves these, because they are how an operator finds the cause.
const DIAGNOSTIC_PATHS: [&str; 2] = ["/metrics", "/v1/status"];

/// These let the dashboard fail over to another node. Any origin is safe to allow, because a
/// browser never attaches a bearer token by itself.
const CROSS_ORIGIN_HEADERS: [(&str, &str); 3] = [
    ("access-control-allow-origin", "*"),
    ("access-control-allow-headers", "authorization"),
    ("access-control-max-age", "7200"),
];

/// What a group of endpoints requires of a request.
#[derive(Clone)]
pub(super) struct AdmissionPolicy {
    pub server: Arc<ServerState>,
    pub scope: Scope,
    pub max_body_bytes: usize,
}

/// Gives an admitted request its [`Session`] and a fully buffered body.
pub(super) async fn admit_request(
    State(policy): State<AdmissionPolicy>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let server = &policy.server;
    let (mut parts, body) = request.into_parts();
    let session = Session::authenticate_request(server.clone(), &parts.headers)?;
    if let Some(connection) = parts.extensions.get::<Connection>() {
        connection.exempt_from_eviction();
    }
    session.require_scope(policy.scope)?;
    if !DIAGNOSTIC_PATHS.contains(&parts.uri.path()) {
        session.require_confirmed_token()?;
    }
    session.check_rate()?;
    session.charge_requests(1);
    parts.extensions.insert(session);

    let length = body
        .size_hint()
        .upper()
        .unwrap_or(policy.max_body_bytes as u64);
    if length > policy.max_body_bytes as u64 {
        return Err(policy.create_size_error());
    }
    let _reservation = server.request_bytes.reserve_amount(length as usize)?;
    let body = policy.read_body(body).await?;
    let response = next.run(Request::from_parts(parts, body.into())).await;
    if response.body().size_hint().lower() < MIN_TRACKED_RESPONSE_BYTES {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let body = server
        .response_bytes
        .track_buffer(take_buffer(body).await?)?;
    Ok(Response::from_parts(parts, body.into()))
}

impl AdmissionPolicy {
    async fn read_body(&self, body: Body) -> ApiResult<Bytes> {
        let limits = &self.server.limits;
        let result =
            tokio::time::timeout(limits.get_io_timeout(), to_bytes(body, self.max_body_bytes))
                .await;
        let result = result.map_err(|_| {
            let detail = format!(
                "the body did not arrive within io_timeout_ms {}",
                limits.io_timeout_ms
            );
            ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", detail)
        })?;
        result.map_err(|error| match error.into_inner() {
            cause if cause.is::<http_body_util::LengthLimitError>() => self.create_size_error(),
            cause => ApiError::from_invalid(cause),
        })
    }

    fn create_size_error(&self) -> ApiError {
        let detail = format!(
            "the body exceeds the limit of {} bytes",
            self.max_body_bytes
        );
        ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "payload_too_large", detail)
    }
}

/// Returns the contents of a body that is already in memory, without copying.
pub(super) async fn take_buffer(body: Body) -> ApiResult<Bytes> {
    to_bytes(body, usize::MAX)
        .await
        .map_err(ApiError::from_internal)
}

/// Turns the router's own rejections into problem documents, sets common headers and counts.
pub(super) async fn finish_response(
    State(server): State<Arc<ServerState>>,
    request: Request,
    next: Next,
) -> Response {
    let (start_time, method, uri) = (
        Instant::now(),
        request.method().clone(),
        request.uri().clone(),
    );
    let is_cross_origin = request.headers().contains_key(ORIGIN);
    if is_cross_origin && method == Method::OPTIONS {
        return (StatusCode::NO_CONTENT, CROSS_ORIGIN_HEADERS).into_response();
    }
    let mut response = next.run(request).await;
    let status = response.status();
    let is_problem = response
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|value| value == PROBLEM_CONTENT_TYPE);
    if status.is_client_error() && !is_problem {
        let allowed_methods = response.headers_mut().remove(ALLOW);
        let message = take_buffer(response.into_body()).await.unwrap_or_default();
        let detail = match str::from_utf8(&message) {
            Ok("") | Err(_) => format!(
                "{method} {} is not an endpoint; see /openapi.json",
                uri.path()
            ),
            Ok(message) => message.to_owned(),
        };
        let code = status
            .canonical_reason()
            .unwrap_or_default()
            .to_lowercase()
            .replace(' ', "_");
        response = (
            allowed_methods.map(|methods| [(ALLOW, methods)]),
            ApiError::new(status, &code, detail),
        )
            .into_response();
    }
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    server.metrics.record_response(status, start_time.elapsed());
    (is_cross_origin.then_some(CROSS_ORIGIN_HEADERS), response).into_response()
}

/// A JSON body. Unlike [`axum::Json`] it needs no content type and always refuses with 400,
/// because 422 means a reused idempotency key. An empty body is an empty object.
pub(super) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let bytes = take_buffer(request.into_body()).await?;
        let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        match axum::Json::from_bytes(if json.is_empty() { b"{}" } else { json }) {
            Ok(axum::Json(value)) => Ok(Self(value)),
            Err(rejection) => Err(ApiError::from_invalid(rejection.body_text())),
        }
    }
}
