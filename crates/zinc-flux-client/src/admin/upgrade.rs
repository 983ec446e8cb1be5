//! Rolling restarts and upgrades.

use std::num::NonZeroU32;

use reqwest::Method;
use zinc_flux_api::{CheckResult, RestartPlan, UpgradeStatus};

use crate::transport::ApiRequest;
use crate::{Client, ClientError};

impl Client {
    /// Returns the reasons why restarting `node` would stop a group; none if it is safe. That result
    /// reserves the restart: the checks of partners fail until `node` has restarted, for at most a minute.
    pub async fn check_restart(&self, node: u32) -> Result<Vec<String>, ClientError> {
        let CheckResult { blockers, pauses } =
            self.fetch_restart_check(node, "?no_pause=true").await?;
        Ok([blockers, pauses].concat())
    }

    /// Like [`check_restart`](Self::check_restart), but lists apart the groups that only pause
    /// because another node is down, and reserves the restart despite them.
    pub async fn get_restart_check(&self, node: u32) -> Result<CheckResult, ClientError> {
        self.fetch_restart_check(node, "").await
    }

    /// Like [`get_restart_check`](Self::get_restart_check), but reserves nothing.
    pub async fn preview_restart_check(&self, node: u32) -> Result<CheckResult, ClientError> {
        self.fetch_restart_check(node, "?dry_run=true").await
    }

    async fn fetch_restart_check(
        &self,
        node: u32,
        query: &str,
    ) -> Result<CheckResult, ClientError> {
        // This selects a node that is not isolated.
        let status = self.get_status().await?;
        let build_request = || {
            ApiRequest::new(
                Method::GET,
                format!("/v1/nodes/{node}/restart-check{query}"),
            )
        };
        // The node itself reads its files first. Any other has a result that is up to 5 s old.
        if let Some(member) =
            (status.nodes.iter()).find(|member| member.id == node && member.is_live)
            && let Some(url) = self.parse_permitted_url(&member.http_url)
            && let Some(result) = self.fetch_json_from(&url, build_request()).await
        {
            return Ok(result);
        }
        self.transport.fetch_json(build_request()).await
    }

    /// Divides the nodes into batches that can restart together. Check each node before its restart.
    pub async fn plan_restart(
        &self,
        max_batch_size: Option<NonZeroU32>,
    ) -> Result<RestartPlan, ClientError> {
        let query = max_batch_size.map(|size| format!("?max_batch_size={size}"));
        let path = format!("/v1/restart-plan{}", query.unwrap_or_default());
        (self.transport)
            .fetch_json(ApiRequest::new(Method::GET, path))
            .await
    }

    /// Asks every node for its release and formats.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus, ClientError> {
        // This selects a node that is not isolated.
        self.get_status().await?;
        (self.transport)
            .fetch_json(ApiRequest::new(Method::GET, "/v1/upgrade"))
            .await
    }

    /// Activates the latest format that any node supports, unless a node lacks it or is silent.
    /// Earlier releases then cannot return. After a retryable error the outcome is unknown; repeat the call.
    pub async fn finalize_upgrade(&self) -> Result<UpgradeStatus, ClientError> {
        let request = ApiRequest::new(Method::POST, "/v1/upgrade/finalize");
        self.transport.fetch_json(request).await
    }
}
