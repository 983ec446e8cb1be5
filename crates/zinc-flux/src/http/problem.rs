//! Errors as RFC 9457 problem documents.
//!
//! Invariant: a request whose outcome is unknown gets 503 or 410, and never another status.

use axum::Json;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use zinc_flux_api::Problem;
use zinc_flux_cluster::RequestError;
use zinc_flux_cluster::control::ControlError;
use zinc_flux_ledger::{CommandError, Refusal, RegionId};

pub(super) const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";

pub(super) type ApiResult<T> = Result<T, ApiError>;

#[derive(Clone, Debug)]
pub(super) struct ApiError(pub Box<Problem>);

impl ApiError {
    pub fn new(status: StatusCode, code: &str, detail: impl ToString) -> Self {
        Self(Box::new(Problem {
            type_uri: "about:blank".into(),
            title: status.canonical_reason().unwrap_or_default().into(),
            status: status.as_u16(),
            code: code.into(),
            detail: detail.to_string(),
            operation_index: None,
            to_region: None,
            retry_after_ms: None,
        }))
    }

    pub fn from_invalid(detail: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", detail)
    }

    pub fn from_size_limit(part: &str, max_bytes: usize) -> Self {
        let detail = format!("the {part} exceeds the limit of {max_bytes} bytes");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "payload_too_large", detail)
    }

    pub fn from_unavailable(detail: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", detail)
    }

    pub fn from_internal(detail: impl ToString) -> Self {
        Self::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            "internal_server_error",
            detail,
        )
    }

    fn from_removal(status: StatusCode, heir: Option<RegionId>, detail: impl ToString) -> Self {
        let mut error = Self::new(status, "region_removed", detail);
        error.0.to_region = heir.map(|heir| heir.0);
        error
    }

    pub fn from_refusal(
        mut status: StatusCode,
        refusal: &Refusal,
        operation_index: Option<u16>,
    ) -> Self {
        let code = match refusal {
            Refusal::InsufficientBalance { .. } => "insufficient_balance",
            Refusal::BalanceOverflow { .. } => "balance_overflow",
            Refusal::UnknownCell { .. } => "unknown_cell",
            Refusal::UnknownQuantity { .. } => "unknown_quantity",
            Refusal::AccountNotFound { .. } => "account_not_found",
            Refusal::AccountMoved { .. } => "account_moved",
            Refusal::NotNeighbor { .. } => "not_neighbor",
            Refusal::ParcelEscrowFull { .. } => "parcel_escrow_full",
            Refusal::BorderClosed { .. } => "border_closed",
            Refusal::LinkHalted { .. } => "link_halted",
            Refusal::VersionMismatch { .. } => "version_mismatch",
            Refusal::LimitExceeded { .. } => "limit_exceeded",
            Refusal::UnknownRegion { .. } => "unknown_region",
            Refusal::RecipientNotFound { .. } => "recipient_not_found",
            Refusal::EntryNotFound { .. } => "entry_not_found",
            Refusal::EntryExists { .. } => "entry_exists",
            Refusal::OfferNotFound { .. } => "offer_not_found",
            Refusal::OfferExists { .. } => "offer_exists",
            Refusal::OfferTermsMismatch { .. } => "offer_terms_mismatch",
            Refusal::OfferTermsMissing => {
                status = StatusCode::BAD_REQUEST;
                "offer_terms_missing"
            }
            Refusal::AccountNotEmpty { .. } => "account_not_empty",
        };
        let mut error = Self::new(status, code, refusal);
        error.0.operation_index = operation_index;
        if let Refusal::AccountMoved { to_region, .. } = refusal {
            error.0.to_region = Some(to_region.0);
        }
        error
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        let (status, code) = match &error {
            RequestError::Timeout | RequestError::NotLeader => {
                (StatusCode::SERVICE_UNAVAILABLE, "timeout")
            }
            RequestError::Overloaded => (StatusCode::SERVICE_UNAVAILABLE, "overloaded"),
            RequestError::NotAdmitted { retry_after, .. } => {
                let status = StatusCode::TOO_MANY_REQUESTS;
                let mut problem = Self::new(status, Problem::NOT_ADMITTED, &error);
                problem.0.retry_after_ms = Some(retry_after.as_millis() as u32);
                return problem;
            }
            RequestError::UnknownRegion(_) => (StatusCode::NOT_FOUND, "unknown_region"),
            RequestError::RegionRemoved { heir, .. } => {
                return Self::from_removal(StatusCode::GONE, *heir, &error);
            }
            RequestError::CutEvicted { .. } => (StatusCode::GONE, "cut_evicted"),
            RequestError::Control(ControlError::NotFound(_)) => {
                (StatusCode::NOT_FOUND, "not_found")
            }
            RequestError::Control(ControlError::Conflict(_)) => (StatusCode::CONFLICT, "conflict"),
            RequestError::Control(ControlError::UnknownQuantity(_)) => {
                (StatusCode::BAD_REQUEST, "unknown_quantity")
            }
            RequestError::Control(ControlError::KeyInFuture(_)) => {
                (StatusCode::BAD_REQUEST, "key_in_future")
            }
            RequestError::Control(ControlError::KeyExpired(_)) => (StatusCode::GONE, "key_expired"),
            RequestError::Control(ControlError::Unavailable(_)) => {
                return Self::from_unavailable(error);
            }
            RequestError::Invalid(_) | RequestError::Control(ControlError::Invalid(_)) => {
                return Self::from_invalid(error);
            }
        };
        Self::new(status, code, error)
    }
}

impl From<CommandError> for ApiError {
    fn from(error: CommandError) -> Self {
        let (status, code) = match error {
            CommandError::InvalidSize { .. } | CommandError::InvalidOperation { .. } => {
                return Self::from_invalid(error);
            }
            CommandError::RegionRemoved { heir, .. } => {
                return Self::from_removal(StatusCode::NOT_FOUND, Some(heir), error);
            }
            CommandError::Unavailable { .. } => return Self::from_unavailable(error),
            CommandError::KeyReused { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "key_reused"),
            CommandError::KeyExpired { .. } => (StatusCode::GONE, "key_expired"),
            CommandError::AccountUnresolved { .. } => {
                (StatusCode::SERVICE_UNAVAILABLE, "account_unresolved")
            }
            CommandError::KeyTableFull { .. } => (StatusCode::SERVICE_UNAVAILABLE, "overloaded"),
            CommandError::KeyInFuture { .. } => (StatusCode::BAD_REQUEST, "key_in_future"),
        };
        Self::new(status, code, error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.0.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response =
            (status, [(CONTENT_TYPE, PROBLEM_CONTENT_TYPE)], Json(self.0)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => (RETRY_AFTER, "1"),
            _ => return response,
        };
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
        response
    }
}

/// Binds the variant that a request returns, or fails the enclosing function with status 500.
macro_rules! expect_response {
    ($variant:pat = $response:expr) => {
        let $variant = $response else {
            return Err($crate::http::problem::ApiError::from_internal(
                "the node answered with the response type of another request",
            ));
        };
    };
}
pub(super) use expect_response;
