//! The header with which a client pins its world.
//!
//! Invariant: a request that names a world runs only in that world or in a successor of it, so a client
//! that has reached a successor never returns to the salvaged world.

use axum::http::{HeaderMap, HeaderValue, StatusCode};
use zinc_flux_api::{Problem, WORLD_HEADER};
use zinc_flux_ledger::WorldId;

use super::problem::{ApiError, ApiResult};
use crate::NodeConfig;

pub(super) struct WorldHeader {
    /// The node's own world ID.
    pub value: HeaderValue,
}

impl WorldHeader {
    pub fn new(config: &NodeConfig) -> Self {
        let value = config.world_id.to_string().try_into();
        Self {
            value: value.expect("a UUID is a valid header value"),
        }
    }

    /// Fails if `headers` name a world that the node's neither is nor succeeds.
    pub fn check_request(&self, config: &NodeConfig, headers: &HeaderMap) -> ApiResult<()> {
        let Some(value) = headers
            .get(WORLD_HEADER)
            .filter(|&value| value != self.value)
        else {
            return Ok(());
        };
        let world_id: WorldId = (String::from_utf8_lossy(value.as_bytes()).parse())
            .map_err(|error| ApiError::from_invalid(format!("{WORLD_HEADER}: {error}")))?;
        if world_id == config.world_id || config.ancestor_ids.contains(&world_id) {
            return Ok(());
        }
        let detail = format!(
            "this node belongs to world {}, which does not succeed world {world_id}; use another node",
            config.world_id
        );
        let status = StatusCode::SERVICE_UNAVAILABLE;
        Err(ApiError::new(status, Problem::WRONG_WORLD, detail))
    }
}
