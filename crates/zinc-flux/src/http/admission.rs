//! What every request passes through before and after its endpoint.
//!
//! Invariant: a body is read only after its token, scope, rate and memory have been admitted. The
//! token is checked again after the body, whose duration the client controls.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::rejection::JsonRejection;
use axum::extract::{FromRequest, Request, State};
use axum::http::header::{
    ALLOW, CACHE_CONTROL, CONNECTION, CONTENT_ENCODING, CONTENT_TYPE, ORIGIN,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::time::timeout_at;
use zinc_flux_api::{Scope, WORLD_HEADER};

use super::buffer_quota::BufferReservation;
use super::connections::Connection;
use super::problem::{ApiError, ApiResult, PROBLEM_CONTENT_TYPE};
use super::session::{ServerState, Session};

/// Smaller responses are bounded by the connection count and never refused, so that slow readers
/// of large responses cannot block commands.
pub(super) const MIN_TRACKED_RESPONSE_BYTES: u64 = 64 << 10;

/// A body has `io_timeout_ms` for each part of this size.
const BODY_STEP_BYTES: usize = 64 << 10;

/// A larger body for an endpoint of the `read` scope takes only spare memory. With the default
/// limits, a body of this size on every connection takes a quarter of `max_buffered_bytes`.
const MAX_SHARED_READ_BODY_BYTES: usize = 1 << 10;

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
    /// The token needs one of these. A refusal names the first.
    pub scopes: &'static [Scope],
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
    (server.world_header).check_request(server.node.get_config(), &parts.headers)?;
    let mut session = Session::authenticate_request(server.clone(), &parts).await?;
    if let Some(connection) = parts.extensions.get::<Connection>() {
        connection.exempt_from_eviction();
    }
    policy.check_access(&session, parts.uri.path())?;
    session.check_rate()?;
    session.charge_requests(1);

    check_content_encoding(&parts.headers)?;
    let has_body = !body.is_end_stream();
    let (body, _reservation) = policy.read_body(&session, body).await?;
    if has_body {
        session.renew_authentication()?;
        policy.check_access(&session, parts.uri.path())?;
    }
    // A world whose creation is incomplete may be given up, so no client pins it.
    let world_id = (session.view.is_running()).then(|| server.world_header.value.clone());
    let response_share = session.get_response_share();
    parts.extensions.insert(session);
    let mut response = next.run(Request::from_parts(parts, body.into())).await;
    if let Some(world_id) = world_id {
        response.headers_mut().insert(WORLD_HEADER, world_id);
    }
    if response.body().size_hint().lower() < MIN_TRACKED_RESPONSE_BYTES {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let body = response_share.track_buffer(take_buffer(body).await?)?;
    Ok(Response::from_parts(parts, body.into()))
}

fn check_content_encoding(headers: &HeaderMap) -> ApiResult<()> {
    let mut encodings = headers.get_all(CONTENT_ENCODING).into_iter();
    match encodings
        .find(|value| !value.is_empty() && !value.as_bytes().eq_ignore_ascii_case(b"identity"))
    {
        None => Ok(()),
        Some(encoding) => Err(ApiError::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "unsupported_media_type",
            format!("Content-Encoding {encoding:?} is not supported; send the body uncompressed"),
        )),
    }
}

impl AdmissionPolicy {
    fn check_access(&self, session: &Session, path: &str) -> ApiResult<()> {
        if !self.scopes.iter().any(|&scope| session.has_scope(scope)) {
            return session.require_scope(self.scopes[0]);
        }
        if !DIAGNOSTIC_PATHS.contains(&path) {
            session.require_confirmed_token()?;
        }
        Ok(())
    }

    fn reserve_body(&self, session: &Session, byte_count: usize) -> ApiResult<BufferReservation> {
        if self.scopes.contains(&Scope::Read) && byte_count > MAX_SHARED_READ_BODY_BYTES {
            return session.get_request_share().reserve_spare_bytes(byte_count);
        }
        session.get_request_share().reserve_bytes(byte_count)
    }

    /// Reserves the declared length at once, and the memory of a chunked body as it arrives.
    async fn read_body(
        &self,
        session: &Session,
        mut body: Body,
    ) -> ApiResult<(Bytes, BufferReservation)> {
        let check_length = |length: u64| match usize::try_from(length) {
            Ok(length) if length <= self.max_body_bytes => Ok(length),
            _ => Err(ApiError::from_size_limit("body", self.max_body_bytes)),
        };
        let declared_length = check_length(body.size_hint().lower())?;
        let mut reservation = self.reserve_body(session, declared_length)?;
        let mut bytes = Vec::with_capacity(declared_length);
        let io_timeout = self.server.limits.get_io_timeout();
        let mut deadline = Instant::now() + io_timeout;
        while let Some(frame) = (timeout_at(deadline.into(), body.frame()).await)
            .map_err(|_| create_timeout_error(io_timeout))?
        {
            if let Ok(chunk) = frame.map_err(ApiError::from_invalid)?.into_data() {
                let length = check_length((bytes.len() + chunk.len()) as u64)?;
                if length > declared_length {
                    drop(reservation);
                    reservation = self.reserve_body(session, length)?;
                }
                if length / BODY_STEP_BYTES > bytes.len() / BODY_STEP_BYTES {
                    deadline = Instant::now() + io_timeout;
                }
                bytes.extend_from_slice(&chunk);
            }
        }
        Ok((bytes.into(), reservation))
    }
}

fn create_timeout_error(io_timeout: Duration) -> ApiError {
    let detail = format!(
        "neither the end of the body nor {BODY_STEP_BYTES} further bytes arrived within io_timeout_ms {}",
        io_timeout.as_millis()
    );
    ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", detail)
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
    if status == StatusCode::SERVICE_UNAVAILABLE && server.may_be_partitioned() {
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
    }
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
        let create_syntax_error = |cause: &dyn Display| {
            ApiError::from_invalid(format!(
                "the body is not uncompressed JSON in UTF-8: {cause}"
            ))
        };
        let text = str::from_utf8(&bytes).map_err(|error| create_syntax_error(&error))?;
        let json = text.strip_prefix('\u{feff}').unwrap_or(text);
        match axum::Json::from_bytes(if json.is_empty() { "{}" } else { json }.as_bytes()) {
            Ok(axum::Json(value)) => Ok(Self(value)),
            Err(JsonRejection::JsonSyntaxError(error)) => Err(create_syntax_error(&error)),
            Err(rejection) => Err(ApiError::from_invalid(rejection.body_text())),
        }
    }
}
