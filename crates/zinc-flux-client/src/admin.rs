//! Changes to a cluster. They need the `admin` scope.

pub(crate) mod snapshots;
mod upgrade;

use bytes::Bytes;
use reqwest::Method;
use serde::Serialize;
use uuid::Uuid;
use zinc_flux_api::{
    CheckpointMode, CheckpointModeRequest, CommandKey, CreationProgress, MoveProgress, MoveRequest,
    NodeProgress, NodeState, NodeStateRequest, Quantity, QuantityProgress, RecoveryReport,
    RecoveryRequest, ScanRequest, Scope, TickRateRequest, Token, TokenList, TokenRequest,
    WakeRates, WorldPlan,
};
use zinc_flux_ledger::world::WorldDefinition;

use crate::transport::{ApiRequest, Backoff, LONG_ATTEMPT_TIMEOUT};
use crate::{Client, ClientError};

fn build_repair_request(path: &str, body: &impl Serialize) -> ApiRequest {
    (ApiRequest::new(Method::POST, path).with_json(body)).with_timeout(LONG_ATTEMPT_TIMEOUT)
}

/// No later `error` shows that an earlier request, whose key is `unknown_key`, had no effect.
fn retain_unknown_outcome(error: ClientError, unknown_key: Option<CommandKey>) -> ClientError {
    match (error, unknown_key) {
        (error @ ClientError::OutcomeUnknown { .. }, _) | (error, None) => error,
        (error, Some(key)) => ClientError::OutcomeUnknown {
            key,
            cause: error.into(),
        },
    }
}

impl Client {
    /// Sends one encoded request of a salvage to the node at `url`, and returns the encoded response.
    /// `idle_timeout` is the longest time without progress.
    pub async fn send_salvage_request(
        &self,
        url: &str,
        request: Bytes,
        idle_timeout: std::time::Duration,
    ) -> Result<Bytes, ClientError> {
        let request = ApiRequest::new(Method::POST, "/v1/salvage")
            .with_body("application/octet-stream", request)
            .with_timeout(idle_timeout);
        let url = crate::routes::parse_node_url(url)?;
        self.transport.fetch_bytes_from(&url, &request).await
    }

    /// Begins or resumes the creation of the world.
    pub async fn begin_world(&self, plan: &WorldPlan) -> Result<CreationProgress, ClientError> {
        let request = ApiRequest::new(Method::PUT, "/v1/world/creation").with_json(plan);
        self.transport
            .fetch_json(request.with_timeout(LONG_ATTEMPT_TIMEOUT))
            .await
    }

    /// Creates `region` from an encoded `snapshot`, unless it exists.
    pub async fn create_region(&self, region: u32, snapshot: Bytes) -> Result<(), ClientError> {
        (self.upload_region_part(region, "", snapshot).await).map(drop)
    }

    /// Returns the regions that are still missing. The world starts by itself when there are none.
    pub async fn get_creation_progress(&self) -> Result<CreationProgress, ClientError> {
        self.transport
            .fetch_json(ApiRequest::new(Method::GET, "/v1/world/creation"))
            .await
    }

    /// Returns the whole world definition, with every quantity added so far.
    pub async fn get_world_definition(&self) -> Result<WorldDefinition, ClientError> {
        self.transport
            .fetch_json(ApiRequest::new(Method::GET, "/v1/world/definition"))
            .await
    }

    /// Appends `quantity` to the registry.
    pub async fn add_quantity(&self, quantity: &Quantity) -> Result<QuantityProgress, ClientError> {
        self.transport
            .fetch_json(
                ApiRequest::new(Method::POST, "/v1/quantities")
                    .with_new_key()
                    .with_json(quantity),
            )
            .await
    }

    /// Changes the checkpoint mode of `quantity`. Repeat the call until no region is pending.
    pub async fn set_checkpoint_mode(
        &self,
        quantity: &str,
        checkpoint_mode: CheckpointMode,
    ) -> Result<QuantityProgress, ClientError> {
        let body = CheckpointModeRequest {
            quantity: quantity.to_owned(),
            checkpoint_mode,
        };
        let request = ApiRequest::new(Method::PUT, "/v1/quantities/checkpoint-mode").with_new_key();
        (self.transport).fetch_json(request.with_json(&body)).await
    }

    /// Drains, removes or reactivates `node`. Repeat the call until the progress shows completion.
    pub async fn set_node_state(
        &self,
        node: u32,
        state: NodeState,
    ) -> Result<NodeProgress, ClientError> {
        let request =
            ApiRequest::new(Method::PUT, format!("/v1/nodes/{node}/state")).with_new_key();
        self.transport
            .fetch_json(request.with_json(&NodeStateRequest { state }))
            .await
    }

    /// Pins `region` to `nodes`, leader first. Repeat the call until the move is complete.
    pub async fn move_region(
        &self,
        region: u32,
        nodes: &[u32],
    ) -> Result<MoveProgress, ClientError> {
        let request = ApiRequest::for_region(Method::PUT, region, "placement").with_new_key();
        self.transport
            .fetch_json(request.with_json(&MoveRequest {
                nodes: nodes.to_vec(),
            }))
            .await
    }

    /// Sets the tick rate of `region`, which any wake rates still raise.
    pub async fn set_tick_rate(&self, region: u32, tick_hz: f64) -> Result<(), ClientError> {
        self.put_rates(region, tick_hz, None, false).await
    }

    /// Makes `region` tick at `empty_hz`, and faster while one of `rates` applies. `None` removes them.
    pub async fn set_wake_rates(
        &self,
        region: u32,
        empty_hz: f64,
        rates: Option<WakeRates>,
    ) -> Result<(), ClientError> {
        let removes_wake = rates.is_none();
        self.put_rates(region, empty_hz, rates, removes_wake).await
    }

    async fn put_rates(
        &self,
        region: u32,
        tick_hz: f64,
        wake: Option<WakeRates>,
        removes_wake: bool,
    ) -> Result<(), ClientError> {
        let request = ApiRequest::for_region(Method::PUT, region, "tick-rate").with_new_key();
        self.transport
            .fetch_bytes(request.with_json(&TickRateRequest {
                tick_hz,
                wake,
                removes_wake,
            }))
            .await
            .map(drop)
    }

    /// Lets `region` tick again after repeated physics failures paused it.
    pub async fn resume_region(&self, region: u32) -> Result<(), ClientError> {
        self.transport
            .fetch_bytes(ApiRequest::for_region(Method::POST, region, "resume").with_new_key())
            .await
            .map(drop)
    }

    /// Lets the surviving majority of the voters of `region` rejoin without a lost one.
    pub async fn recover_region(
        &self,
        region: u32,
        request: RecoveryRequest,
    ) -> Result<RecoveryReport, ClientError> {
        self.request_recovery(format!("/v1/regions/{region}/recover"), request)
            .await
    }

    /// Like [`recover_region`](Self::recover_region), for the directory. The other groups need it first.
    pub async fn recover_directory(
        &self,
        request: RecoveryRequest,
    ) -> Result<RecoveryReport, ClientError> {
        self.request_recovery("/v1/directory/recover".into(), request)
            .await
    }

    /// Like [`recover_region`](Self::recover_region), for `shard` of the account registry.
    pub async fn recover_shard(
        &self,
        shard: u32,
        request: RecoveryRequest,
    ) -> Result<RecoveryReport, ClientError> {
        self.request_recovery(format!("/v1/registry/shards/{shard}/recover"), request)
            .await
    }

    /// Makes the account registry read every region again. With `rebuild` it first discards its
    /// entries, and creates and finds no account until every region has answered.
    pub async fn scan_registry(&self, rebuild: bool) -> Result<(), ClientError> {
        let request =
            ApiRequest::new(Method::POST, "/v1/registry/scan").with_json(&ScanRequest { rebuild });
        self.transport.fetch_bytes(request).await.map(drop)
    }

    /// Binds `repair` to the revision of a dry run, so that no delayed attempt applies to a later fault.
    async fn request_recovery(
        &self,
        path: String,
        repair: RecoveryRequest,
    ) -> Result<RecoveryReport, ClientError> {
        let deadline = Backoff::new(self.transport.config.retry_timeout).get_deadline();
        // The latest repair that may have executed.
        let mut unknown_key = None;
        let dry_run = RecoveryRequest { dry_run: true };
        loop {
            let request = build_repair_request(&path, &dry_run).without_effect();
            let report: RecoveryReport = (self.transport.fetch_json(request).await)
                .map_err(|error| retain_unknown_outcome(error, unknown_key))?;
            if repair.dry_run {
                return Ok(report);
            }
            let request = build_repair_request(&path, &repair).with_revision(&report.revision);
            let error = match self.transport.fetch_json(request).await {
                Err(error) => error,
                report => return report,
            };
            let mut cause = &error;
            if let ClientError::OutcomeUnknown {
                key,
                cause: last_error,
            } = &error
            {
                (unknown_key, cause) = (Some(*key), last_error);
            }
            let is_outdated =
                (cause.as_problem()).is_some_and(|problem| problem.code == "revision_changed");
            if !is_outdated || tokio::time::Instant::now() >= deadline {
                return Err(retain_unknown_outcome(error, unknown_key));
            }
        }
    }

    /// Creates a token and returns its random secret, which the cluster does not store.
    pub async fn create_token(&self, name: &str, scopes: &[Scope]) -> Result<String, ClientError> {
        let secret = format!("{}{}", Uuid::new_v4().simple(), Uuid::new_v4().simple());
        let body = TokenRequest {
            name: name.to_owned(),
            secret,
            scopes: scopes.to_vec(),
        };
        self.transport
            .fetch_bytes(
                ApiRequest::new(Method::POST, "/v1/tokens")
                    .with_new_key()
                    .with_json(&body),
            )
            .await?;
        Ok(body.secret)
    }

    /// Returns every token except the bootstrap token. The list may lag by a second.
    pub async fn list_tokens(&self) -> Result<Vec<Token>, ClientError> {
        Ok(self.fetch_token_list().await?.tokens)
    }

    /// Like [`list_tokens`](Self::list_tokens), but linearizable. It needs the directory.
    pub async fn list_current_tokens(&self) -> Result<Vec<Token>, ClientError> {
        let request = ApiRequest::new(Method::GET, "/v1/tokens?is_linearizable=true");
        let list: TokenList = self.transport.fetch_json(request).await?;
        Ok(list.tokens)
    }

    /// Returns whether this client's token is the `http.bootstrap_token` of the node that answers.
    pub async fn has_bootstrap_token(&self) -> Result<bool, ClientError> {
        Ok(self.fetch_token_list().await?.is_bootstrap_caller)
    }

    async fn fetch_token_list(&self) -> Result<TokenList, ClientError> {
        let request = ApiRequest::new(Method::GET, "/v1/tokens");
        self.transport.fetch_json(request).await
    }

    /// Deletes the token `name`, if it exists.
    pub async fn revoke_token(&self, name: &str) -> Result<(), ClientError> {
        let request = ApiRequest::new(Method::DELETE, "/v1/tokens")
            .with_query([("name", name)])
            .with_new_key();
        self.transport.fetch_bytes(request).await.map(drop)
    }
}
