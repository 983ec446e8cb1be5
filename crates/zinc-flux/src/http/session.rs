//! The server's shared state, and the authenticated caller of one request.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use tokio::sync::{Semaphore, SemaphorePermit};
use zinc_flux_api::Scope;
use zinc_flux_cluster::control::{AccessStatus, ClusterView, ControlRequest, ControlResponse};
use zinc_flux_cluster::{GroupId, RegionRequest, RegionResponse, Request, Response};
use zinc_flux_ledger::RegionId;

use super::buffer_quota::{BufferQuota, TokenShare};
use super::changed_cells::ChangedCellTexts;
use super::limits::{HttpLimits, Quota, RateLimiter};
use super::mirrors::MirrorTable;
use super::problem::{ApiError, ApiResult, expect_response};
use super::registry::Registry;
use super::request_metrics::HttpMetrics;
use super::token_refresh::TokenRefresher;
use super::world_header::WorldHeader;
use crate::driver::Publication;
use crate::token_hash::{hash_secret, parse_token_setting};
use crate::{HttpConfig, NodeHandle};

/// The caller that the command feed shows for the token in the node's configuration.
pub(super) const BOOTSTRAP_TOKEN_NAME: &str = "bootstrap";
/// Further reads with large results wait, which bounds the memory of results not yet encoded.
const MAX_CONCURRENT_BULK_READ_COUNT: usize = 32;
const BULK_READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// Subscriptions leave the other connections to commands.
const CONNECTIONS_PER_SUBSCRIPTION: NonZeroU32 = NonZeroU32::new(2).unwrap();

pub(super) struct ServerState {
    pub node: NodeHandle,
    pub limits: HttpLimits,
    request_bytes: Arc<BufferQuota>,
    response_bytes: Arc<BufferQuota>,
    pub streams: Quota,
    pub subscriptions: Quota,
    pub mirrors: Arc<MirrorTable>,
    pub changed_cells: ChangedCellTexts,
    pub metrics: HttpMetrics,
    pub bootstrap_token_hash: Option<[u8; 32]>,
    pub world_header: WorldHeader,
    rate_limiter: RateLimiter,
    token_refresher: TokenRefresher,
    bulk_reads: Semaphore,
    /// Maps have their own permits, because each one waits for its unavailable regions.
    map_reads: Semaphore,
}

impl ServerState {
    pub fn new(node: NodeHandle, config: &HttpConfig) -> Self {
        let limits = config.limits;
        Self {
            world_header: WorldHeader::new(node.get_config()),
            mirrors: MirrorTable::new(node.clone()),
            node,
            limits,
            request_bytes: BufferQuota::new(limits.max_buffered_bytes),
            response_bytes: BufferQuota::new(limits.max_buffered_bytes),
            streams: Quota::new("max_stream_count", limits.max_stream_count),
            subscriptions: Quota::new(
                "half of max_connection_count,",
                limits
                    .max_connection_count
                    .div_ceil(CONNECTIONS_PER_SUBSCRIPTION),
            ),
            changed_cells: ChangedCellTexts::default(),
            metrics: HttpMetrics::default(),
            bootstrap_token_hash: config
                .bootstrap_token
                .as_deref()
                .and_then(parse_token_setting),
            rate_limiter: RateLimiter::new(limits.max_requests_per_s),
            token_refresher: TokenRefresher::default(),
            bulk_reads: Semaphore::new(MAX_CONCURRENT_BULK_READ_COUNT),
            map_reads: Semaphore::new(MAX_CONCURRENT_BULK_READ_COUNT),
        }
    }

    /// Returns whether the node is isolated or removed, so that its clients need another one.
    pub fn is_unconfirmed(&self) -> bool {
        let now = self.node.get_time().monotonic;
        (self.node).inspect_core(|core| core.get_access_status(now)) != AccessStatus::Confirmed
    }

    /// Returns whether another node may serve a request to which this one answers 503. The connection
    /// then closes, because behind a load balancer only a new one reaches another node.
    pub fn may_be_partitioned(&self) -> bool {
        let now = self.node.get_time().monotonic;
        (self.node).inspect_core(|core| {
            core.is_directory_silent(now) || core.get_access_status(now) != AccessStatus::Confirmed
        })
    }

    pub fn find_leader_url<'a>(&self, view: &'a ClusterView, region: u32) -> Option<&'a str> {
        let leader = (self.node).inspect_core(|core| core.get_leader_hint(GroupId(region)))?;
        Some(&view.members.get(&leader)?.descriptor.http_url)
    }
}

/// An endpoint's only access to the node. It exists only for a valid token.
#[derive(Clone)]
pub(super) struct Session {
    pub server: Arc<ServerState>,
    pub view: Arc<ClusterView>,
    pub caller: String,
    scopes: Vec<Scope>,
    token_hash: [u8; 32],
    /// Whether this node may have missed the revocation of the token.
    is_token_unconfirmed: bool,
}

impl Session {
    pub async fn authenticate_request(
        server: Arc<ServerState>,
        request: &Parts,
    ) -> ApiResult<Self> {
        let (_, secret) = (request.headers.get(AUTHORIZATION))
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| {
                create_authentication_error("the header `Authorization: Bearer TOKEN` is required")
            })?;
        let token_hash = hash_secret(secret.trim());
        match Self::authenticate_token(server.clone(), token_hash) {
            Err(error) if error.0.status == StatusCode::UNAUTHORIZED => {
                server.token_refresher.refresh_tokens(&server.node).await?;
                Self::authenticate_token(server, token_hash)
            }
            result => result,
        }
    }

    pub fn renew_authentication(&mut self) -> ApiResult<()> {
        *self = Self::authenticate_token(self.server.clone(), self.token_hash)?;
        Ok(())
    }

    /// Fails once a stream of reads must end, as after the revocation of its token.
    pub fn renew_read_access(&mut self) -> ApiResult<()> {
        self.renew_authentication()?;
        self.require_scope(Scope::Read)?;
        self.require_confirmed_token()
    }

    /// Only hashes are compared, so the duration of a comparison reveals nothing about a secret.
    fn authenticate_token(server: Arc<ServerState>, token_hash: [u8; 32]) -> ApiResult<Self> {
        let Publication {
            view,
            access_status,
            ..
        } = server.node.get_driver().get_access();
        if access_status == AccessStatus::Removed {
            return Err(create_removal_error());
        }
        let is_bootstrap_token = server.bootstrap_token_hash == Some(token_hash);
        let (caller, scopes) = if is_bootstrap_token {
            (BOOTSTRAP_TOKEN_NAME.to_owned(), Scope::ALL.to_vec())
        } else if let Some(token) = view
            .tokens
            .iter()
            .find(|token| token.secret_hash == token_hash)
        {
            (token.name.clone(), parse_scopes(&token.scopes))
        } else if view.world.is_none() {
            // After a disk loss the token may be valid, so the client should try another node.
            return Err(ApiError::from_unavailable(
                "the token is not http.bootstrap_token, and this node has not yet received a world's tokens",
            ));
        } else if access_status == AccessStatus::Unconfirmed {
            return Err(create_unconfirmed_error());
        } else {
            return Err(create_authentication_error(
                "the token is unknown or revoked",
            ));
        };
        Ok(Self {
            server,
            view,
            caller,
            scopes,
            token_hash,
            is_token_unconfirmed: !is_bootstrap_token && access_status == AccessStatus::Unconfirmed,
        })
    }

    pub fn require_confirmed_token(&self) -> ApiResult<()> {
        if self.is_token_unconfirmed {
            return Err(create_unconfirmed_error());
        }
        Ok(())
    }

    pub fn has_bootstrap_token(&self) -> bool {
        self.server.bootstrap_token_hash == Some(self.token_hash)
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.scopes.contains(&scope)
    }

    pub fn require_scope(&self, scope: Scope) -> ApiResult<()> {
        if self.has_scope(scope) {
            return Ok(());
        }
        let detail = format!("token {:?} lacks the scope {}", self.caller, scope.as_str());
        Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", detail))
    }

    /// Returns the token's memory for request bodies and stream messages.
    pub fn get_request_share(&self) -> TokenShare {
        (self.server.request_bytes).get_share(self.token_hash, self.count_tokens())
    }

    /// Returns the token's memory for unsent responses.
    pub fn get_response_share(&self) -> TokenShare {
        (self.server.response_bytes).get_share(self.token_hash, self.count_tokens())
    }

    /// The bootstrap token counts too.
    fn count_tokens(&self) -> usize {
        self.view.tokens.len() + 1
    }

    pub fn check_rate(&self) -> ApiResult<()> {
        self.server
            .rate_limiter
            .check_rate(Instant::now(), self.token_hash)
    }

    pub fn charge_requests(&self, request_count: u32) {
        self.server
            .rate_limiter
            .charge_requests(Instant::now(), self.token_hash, request_count);
    }

    pub async fn call_region(
        &self,
        region: u32,
        request: RegionRequest,
    ) -> ApiResult<RegionResponse> {
        let request = Request::Region(RegionId(region), request);
        expect_response!(
            Response::Region(response) = self.server.node.send_request(request).await?
        );
        Ok(response)
    }

    /// Like [`Session::call_region`], for a request whose response may be large.
    ///
    /// Half of the permits are reserved for regions that have just answered, so that reads which
    /// wait for unavailable regions cannot take them all.
    pub async fn call_region_bulk(
        &self,
        region: u32,
        request: RegionRequest,
    ) -> ApiResult<RegionResponse> {
        let permits = &self.server.bulk_reads;
        if permits.available_permits() <= MAX_CONCURRENT_BULK_READ_COUNT / 2 {
            self.wait_for_region(region).await?;
        }
        let _permit = acquire_read_permit(permits).await?;
        self.call_region(region, request).await
    }

    /// Waits for an empty linearizable read. Any answer counts, since a removed region still has cuts.
    async fn wait_for_region(&self, region: u32) -> ApiResult<()> {
        let request = RegionRequest::ReadCells {
            quantities: Some(Vec::new()),
            first_cell: 0,
            cell_count: Some(0),
        };
        match self.call_region(region, request).await {
            Err(error) if error.0.status == StatusCode::SERVICE_UNAVAILABLE => Err(error),
            _ => Ok(()),
        }
    }

    /// Admits a read of many regions.
    pub async fn begin_bulk_read(&self) -> ApiResult<SemaphorePermit<'_>> {
        acquire_read_permit(&self.server.map_reads).await
    }

    pub async fn call_control(&self, request: ControlRequest) -> ApiResult<ControlResponse> {
        let request = Request::Control(request);
        expect_response!(
            Response::Control(response) = self.server.node.send_request(request).await?
        );
        Ok(response)
    }

    pub fn get_registry(&self) -> Registry<'_> {
        Registry(self.view.get_quantities())
    }

    /// Runs `translate`, and again with a current registry if it lacks a quantity.
    pub async fn translate_quantities<T>(
        &mut self,
        translate: impl Fn(Registry<'_>) -> ApiResult<T>,
    ) -> ApiResult<T> {
        match translate(self.get_registry()) {
            Err(error) if matches!(&*error.0.code, "unknown_quantity" | "unavailable") => {}
            result => return result,
        }
        self.refresh_view().await?;
        translate(self.get_registry())
    }

    /// Reads the view from the directory.
    pub async fn read_view(&mut self) -> ApiResult<()> {
        let response = self.call_control(ControlRequest::RefreshView).await?;
        expect_response!(ControlResponse::View(view) = response);
        self.view = view;
        Ok(())
    }

    /// Reads a view that has a world. Call it before denying a region or a quantity.
    pub async fn refresh_view(&mut self) -> ApiResult<()> {
        self.read_view().await?;
        // A client of a salvaged world can arrive before the restore, and retry an executed command.
        if self.view.world.is_none() {
            return Err(ApiError::from_unavailable(
                "the nodes have no world; `zinc-flux init` or `restore` creates it",
            ));
        }
        Ok(())
    }
}

async fn acquire_read_permit(permits: &Semaphore) -> ApiResult<SemaphorePermit<'_>> {
    match tokio::time::timeout(BULK_READ_QUEUE_TIMEOUT, permits.acquire()).await {
        Ok(Ok(permit)) => Ok(permit),
        _ => Err(crate::RequestError::Overloaded.into()),
    }
}

pub(super) fn parse_scopes(names: &[String]) -> Vec<Scope> {
    names.iter().filter_map(|name| name.parse().ok()).collect()
}

fn create_authentication_error(detail: &str) -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", detail)
}

fn create_unconfirmed_error() -> ApiError {
    ApiError::from_unavailable(
        "neither the directory nor a peer has confirmed this node's tokens; use another node",
    )
}

pub(super) fn create_removal_error() -> ApiError {
    ApiError::from_unavailable("this node was removed from the cluster; use another node")
}
