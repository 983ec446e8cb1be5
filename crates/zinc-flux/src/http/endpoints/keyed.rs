//! Submits administrative changes under an idempotency key, and repairs for a revision.
//!
//! Invariant: no change is submitted with neither. A proxy can delay an attempt that its caller has
//! abandoned, and only a key or a revision tells that attempt from a new request.

use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::CommandKey;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{LogId, RegionRequest};

use super::{ApiError, ApiResult, Session};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct KeyQuery {
    /// A UUIDv7 that every attempt repeats. At most one of them takes effect, and none after a refusal.
    #[param(value_type = String)]
    pub(super) key: Option<CommandKey>,
}

impl KeyQuery {
    pub(super) fn require_key(&self) -> ApiResult<CommandKey> {
        self.key.ok_or_else(|| {
            ApiError::new(
                StatusCode::BAD_REQUEST,
                "key_required",
                "the query parameter `key` is required: a new UUIDv7, which every attempt of this request repeats",
            )
        })
    }

    pub(super) async fn change_directory(
        &self,
        session: &Session,
        request: ControlRequest,
    ) -> ApiResult<ControlResponse> {
        let request = ControlRequest::Keyed(self.require_key()?, request.into());
        session.call_control(request).await
    }

    pub(super) async fn change_region(
        &self,
        session: &Session,
        region: u32,
        request: RegionRequest,
    ) -> ApiResult<()> {
        let request = RegionRequest::Keyed(self.require_key()?, request.into());
        session.call_region(region, request).await.map(drop)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct RevisionQuery {
    /// The `revision` of a dry run; required unless `dry_run` is true. The repair gets 409
    /// `revision_changed` if the state has changed since, so a delayed attempt cannot apply to a later fault.
    revision: Option<String>,
}

impl RevisionQuery {
    fn parse_revision(&self, is_dry_run: bool) -> ApiResult<Option<LogId>> {
        let Some(text) = &self.revision else {
            return match is_dry_run {
                true => Ok(None),
                false => Err(ApiError::new(
                    StatusCode::BAD_REQUEST,
                    "revision_required",
                    "the query parameter `revision` is required: send the request with dry_run true, and then the `revision` of its report",
                )),
            };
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

    /// Sends the `ReleaseGroup` in `request`, or its dry run.
    pub(super) async fn send_control_repair(
        &self,
        session: &Session,
        request: ControlRequest,
        is_dry_run: bool,
    ) -> ApiResult<ControlResponse> {
        let request = match self.parse_revision(is_dry_run)? {
            Some(revision) => ControlRequest::Conditional(revision, request.into()),
            None => request,
        };
        match session.call_control(request).await? {
            ControlResponse::Revision(current) => Err(create_revision_error(current)),
            response => Ok(response),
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
