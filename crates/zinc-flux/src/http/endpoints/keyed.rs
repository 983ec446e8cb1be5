//! Submits administrative changes under an idempotency key.
//!
//! Invariant: a change without a key is submitted only if its caller is still connected when the
//! group that executes it has answered a read. Nothing else links it to the caller's retry.

use serde::Deserialize;
use utoipa::IntoParams;
use zinc_flux_api::CommandKey;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{RegionRequest, Request};
use zinc_flux_ledger::RegionId;

use super::{ApiResult, Session};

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
        let key = self.resolve_directory_key(session).await?;
        (session.call_control(ControlRequest::Keyed(key, request.into()))).await
    }

    pub(super) async fn change_region(
        &self,
        session: &Session,
        region: u32,
        request: RegionRequest,
    ) -> ApiResult<()> {
        let read = Request::Region(RegionId(region), RegionRequest::ReadState(String::new()));
        let request = RegionRequest::Keyed(self.resolve_key(session, read).await?, request.into());
        session.call_region(region, request).await.map(drop)
    }

    pub(super) async fn resolve_directory_key(&self, session: &Session) -> ApiResult<CommandKey> {
        let read = Request::Control(ControlRequest::ListAudits { max_count: 0 });
        self.resolve_key(session, read).await
    }

    /// Returns the caller's key, or else a new one after `read`. The server drops the future of a
    /// request whose connection has closed.
    async fn resolve_key(&self, session: &Session, read: Request) -> ApiResult<CommandKey> {
        if let Some(key) = self.key {
            return Ok(key);
        }
        session.server.node.send_request(read).await?;
        Ok(CommandKey(uuid::Uuid::now_v7().as_u128()))
    }
}
