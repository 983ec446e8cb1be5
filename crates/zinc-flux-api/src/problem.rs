//! Error responses.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An RFC 9457 problem document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail} (HTTP {status})")]
pub struct Problem {
    /// Always `about:blank`; `code` identifies the problem.
    #[serde(rename = "type")]
    pub type_uri: String,
    /// The reason phrase of `status`.
    pub title: String,
    /// The HTTP status code.
    pub status: u16,
    /// A stable identifier for programs, such as `insufficient_balance`.
    pub code: String,
    /// The cause, with the parameters and their values.
    pub detail: String,
    /// The index of the refused operation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation_index: Option<u16>,
    /// The region to which the account was carried, or the heir of a removed region.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to_region: Option<u32>,
    /// With `not_admitted`, the time to wait before the next attempt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
}

impl Problem {
    /// The `code` of an attempt that an overloaded region refused with status 429, and did not execute.
    /// An earlier attempt with the same key may have been executed.
    pub const NOT_ADMITTED: &str = "not_admitted";
    /// The code of a request that was not executed, because its [`WORLD_HEADER`](crate::WORLD_HEADER)
    /// names a world that the node's neither is nor succeeds.
    pub const WRONG_WORLD: &str = "wrong_world";

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_retryable(&self) -> bool {
        matches!(self.status, 408 | 429 | 502..=504)
    }

    /// Returns whether a command's problem comes from its region's key table, and thus covers every
    /// attempt with that key.
    pub fn is_final_outcome(&self) -> bool {
        matches!(
            (self.status, &self.code[..]),
            (409 | 422, _) | (404, "region_removed")
        )
    }
}
