//! Submits administrative changes under an idempotency key, and repairs for a revision.
//!
//! Invariant: a change without a key takes effect only at a revision that its group had while the
//! caller was connected, so it follows no change that the caller made after it gave up. Each read
//! of a revision is therefore followed by a probe of the socket.

use std::time::{Duration, Instant};

use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::CommandKey;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{LogId, RegionRequest, RegionResponse};

use super::{ApiError, ApiResult, Session, expect_response};

/// The longest delay after the second conflict of a change without a key. It doubles with each further one.
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct KeyQuery {
    /// A UUIDv7 that every attempt repeats. At most one of them takes effect, and none after a refusal.
    #[param(value_type = Option<String>)]
    pub(super) key: Option<CommandKey>,
}

impl KeyQuery {
    pub(super) async fn change_directory(
        &self,
        session: &Session,
        request: ControlRequest,
    ) -> ApiResult<ControlResponse> {
        self.send_to_directory(session, |key| ControlRequest::Keyed(key, request.into()))
            .await
    }

    /// Sends the result of `build_request` for the caller's key, or else for a new one.
    pub(super) async fn send_to_directory(
        &self,
        session: &Session,
        build_request: impl FnOnce(CommandKey) -> ControlRequest,
    ) -> ApiResult<ControlResponse> {
        match self.key {
            Some(key) => session.call_control(build_request(key)).await,
            None => {
                let revision = read_directory_revision(session).await?;
                call_conditionally(session, revision, build_request(generate_key(session))).await
            }
        }
    }

    pub(super) async fn change_region(
        &self,
        session: &Session,
        region: u32,
        request: RegionRequest,
    ) -> ApiResult<()> {
        let key = self.key.unwrap_or_else(|| generate_key(session));
        let request = RegionRequest::Keyed(key, request.into());
        if self.key.is_some() {
            return session.call_region(region, request).await.map(drop);
        }
        call_region_conditionally(session, region, request)
            .await
            .map(drop)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct RevisionQuery {
    /// The `revision` of a dry run. The repair gets 409 `revision_changed` if the state has changed
    /// since, so a delayed attempt cannot apply to a later fault.
    revision: Option<String>,
}

impl RevisionQuery {
    fn parse_revision(&self) -> ApiResult<Option<LogId>> {
        let Some(text) = &self.revision else {
            return Ok(None);
        };
        let revision = text.split_once('-').and_then(|(term, index)| {
            Some(LogId {
                term: term.parse().ok()?,
                index: index.parse().ok()?,
            })
        });
        revision.map(Some).ok_or_else(|| {
            ApiError::from_invalid(format!("revision {text:?} is not the revision of a report"))
        })
    }

    /// Sends the `RecoverGroup` or `ReconcileDeliveries` in `request`, or its dry run.
    pub(super) async fn send_control_repair(
        &self,
        session: &Session,
        request: ControlRequest,
        is_dry_run: bool,
    ) -> ApiResult<ControlResponse> {
        let request = match self.parse_revision()? {
            Some(revision) => ControlRequest::Conditional(revision, request.into()),
            None if is_dry_run => request,
            None => return call_conditionally(session, LogId::default(), request).await,
        };
        match session.call_control(request).await? {
            ControlResponse::Revision(current) => Err(create_revision_error(current)),
            response => Ok(response),
        }
    }

    /// Sends the `ReconcileLink` in `request`, and also returns the revision at which it began.
    pub(super) async fn send_reconciliation(
        &self,
        session: &Session,
        region: u32,
        request: RegionRequest,
    ) -> ApiResult<(LogId, RegionResponse)> {
        let Some(revision) = self.parse_revision()? else {
            return call_region_conditionally(session, region, request).await;
        };
        let request = RegionRequest::Conditional(revision, request.into());
        match session.call_region(region, request).await? {
            RegionResponse::Revision(current) => Err(create_revision_error(current)),
            response => Ok((revision, response)),
        }
    }
}

pub(super) fn format_revision(revision: LogId) -> String {
    format!("{}-{}", revision.term, revision.index)
}

fn create_revision_error(current: LogId) -> ApiError {
    let detail = format!(
        "the revision has changed to {}; repeat the dry run",
        format_revision(current)
    );
    ApiError::new(StatusCode::CONFLICT, "revision_changed", detail)
}

/// Like [`call_conditionally`], for a region. It also returns the revision at which `request` ran.
async fn call_region_conditionally(
    session: &Session,
    region: u32,
    request: RegionRequest,
) -> ApiResult<(LogId, RegionResponse)> {
    let mut attempts = Attempts::new(LogId::default(), request.get_timeout());
    loop {
        let request = RegionRequest::Conditional(attempts.revision, request.clone().into());
        match session.call_region(region, request).await? {
            RegionResponse::Revision(current) => attempts.update_revision(session, current).await?,
            response => return Ok((attempts.revision, response)),
        }
    }
}

fn generate_key(session: &Session) -> CommandKey {
    let node = &session.server.node;
    let (now, random_bits) = (node.get_time(), uuid::Uuid::new_v4().as_u128());
    node.inspect_core(|core| core.build_request_key(now, random_bits))
}

pub(super) async fn read_directory_revision(session: &Session) -> ApiResult<LogId> {
    // No leader has the default revision.
    let request = ControlRequest::Conditional(LogId::default(), ControlRequest::GetTopology.into());
    expect_response!(ControlResponse::Revision(revision) = session.call_control(request).await?);
    session.require_open_connection().await?;
    Ok(revision)
}

/// Sends `request` for `revision`, and again for each revision that is returned instead of a result.
pub(super) async fn call_conditionally(
    session: &Session,
    revision: LogId,
    request: ControlRequest,
) -> ApiResult<ControlResponse> {
    let mut attempts = Attempts::new(revision, request.get_timeout());
    loop {
        let request = ControlRequest::Conditional(attempts.revision, request.clone().into());
        match session.call_control(request).await? {
            ControlResponse::Revision(current) => {
                attempts.update_revision(session, current).await?
            }
            response => return Ok(response),
        }
    }
}

/// The attempts of one change without a key.
struct Attempts {
    /// The revision of the next attempt. With the default, that attempt only reads the current one.
    revision: LogId,
    deadline: Instant,
    max_backoff: Duration,
}

impl Attempts {
    fn new(revision: LogId, timeout: Duration) -> Self {
        Self {
            revision,
            deadline: Instant::now() + timeout,
            max_backoff: Duration::ZERO,
        }
    }

    /// Prepares the next attempt, after one has returned the revision `current`.
    async fn update_revision(&mut self, session: &Session, current: LogId) -> ApiResult<()> {
        if self.revision != LogId::default() {
            let remaining_time = self.deadline.saturating_duration_since(Instant::now());
            if remaining_time.is_zero() {
                return Err(ApiError::from_unavailable(
                    "concurrent changes have preceded each attempt of this request, which has no key",
                ));
            }
            let max_backoff = self.max_backoff.min(remaining_time);
            self.max_backoff = (2 * self.max_backoff).max(INITIAL_BACKOFF);
            // A request has few probes, and contenders that retry at once would use them up together.
            if !max_backoff.is_zero() {
                tokio::time::sleep(max_backoff.mul_f64(fastrand::f64())).await;
                self.revision = LogId::default();
                return Ok(());
            }
        }
        session.require_open_connection().await?;
        self.revision = current;
        Ok(())
    }
}
