//! The cluster's status, from a node that knows it.
//!
//! A node cannot tell stopped peers from a partition that isolates it. A client often can, because
//! it reaches both sides.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::io;
use std::time::Duration;

use reqwest::Method;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use zinc_flux_api::{ClusterStatus, NodeStatus, RegionList, RegionStatus};

use crate::idle_timeout::read_with_idle_timeout;
use crate::routes::{NodeUrl, parse_node_url};
use crate::transport::{ApiRequest, decode_json};
use crate::{Client, ClientError};

/// The number of further nodes that are asked after a late or partial status.
const MAX_ALTERNATIVE_NODE_COUNT: usize = 8;
/// A node without the directory needs 2 s for a status.
const HEDGE_DELAY: Duration = Duration::from_millis(2500);
const ALTERNATIVE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of a direct request to a node's HTTP API.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeReachability {
    /// The node runs.
    Running,
    /// The node's machine refuses the connection, so the node does not run.
    Stopped,
    /// Nothing answers. The node may be lost, paused or partitioned.
    Silent,
}

impl Client {
    /// Returns the state of every node and region. It may lag.
    ///
    /// If the first node is silent or in a minority, others are asked too. The one that reaches most
    /// nodes provides the result, and receives further requests about the cluster.
    pub async fn get_status(&self) -> Result<ClusterStatus, ClientError> {
        let hedged_request = async {
            tokio::time::sleep(HEDGE_DELAY).await;
            self.improve_status(None).await
        };
        let status: ClusterStatus = tokio::select! {
            result = self.transport.fetch_json(build_status_request()) => result?,
            Some(status) = hedged_request => return Ok(status),
        };
        Ok(match status.is_partial {
            true => self.improve_status(Some(&status)).await.unwrap_or(status),
            false => status,
        })
    }

    /// Asks other nodes for a status that is better than `status`.
    async fn improve_status(&self, status: Option<&ClusterStatus>) -> Option<ClusterStatus> {
        let mut requests = JoinSet::new();
        for url in self.select_alternative_urls(status.map_or(&[], |status| &status.nodes)) {
            let client = self.clone();
            requests.spawn(async move {
                Some((
                    client.fetch_json_from(&url, build_status_request()).await?,
                    url,
                ))
            });
        }
        let rank_status = |status: &ClusterStatus| {
            let live_nodes = status.nodes.iter().filter(|node| node.is_live);
            (!status.is_partial, live_nodes.count())
        };
        let mut best: Option<ClusterStatus> = None;
        while best.as_ref().is_none_or(|best| best.is_partial)
            && let Some(result) = requests.join_next().await
        {
            if let Ok(Some((alternative, url))) = result
                && Some(rank_status(&alternative)) > best.as_ref().or(status).map(rank_status)
            {
                best = Some(alternative);
                self.transport.routes.lock().set_default_node(url);
            }
        }
        best
    }

    /// Returns the state of every region. It may lag.
    pub async fn list_regions(&self) -> Result<Vec<RegionStatus>, ClientError> {
        let status = self.get_status().await?;
        if status.world.is_some() {
            return Ok(status.regions);
        }
        // A node that may only lack the world refuses this request, which is then retried.
        let request = ApiRequest::new(Method::GET, "/v1/regions");
        Ok(self
            .transport
            .fetch_json::<RegionList>(request)
            .await?
            .regions)
    }

    /// Contacts each node that has not reported to the observer of `status`.
    pub async fn probe_silent_nodes(
        &self,
        status: &ClusterStatus,
    ) -> BTreeMap<u32, NodeReachability> {
        let mut probes = JoinSet::new();
        for node in status.nodes.iter().filter(|node| !node.is_live) {
            let (client, id, url) = (self.clone(), node.id, node.http_url.clone());
            probes.spawn(async move { (id, client.probe_url(&url).await) });
        }
        probes.join_all().await.into_iter().collect()
    }

    fn is_url_configured(&self, url: &NodeUrl) -> bool {
        parse_urls(&self.transport.config.urls).any(|other| other == *url)
    }

    /// Returns `None` unless the client may contact the advertised `url`.
    pub(crate) fn parse_permitted_url(&self, url: &str) -> Option<NodeUrl> {
        let url = parse_node_url(url).ok();
        url.filter(|url| self.transport.config.routes_to_leaders || self.is_url_configured(url))
    }

    /// Contacts the node whose HTTP API is at `url`.
    pub async fn probe_url(&self, url: &str) -> NodeReachability {
        let Some(url) = self.parse_permitted_url(url) else {
            return NodeReachability::Silent;
        };
        match self.transport.probe_node(&url, PROBE_TIMEOUT).await {
            Ok(response) if response.status().is_success() => NodeReachability::Running,
            // From this machine, an advertised URL may lead to another host.
            Err(error) if is_connection_refused(&error) && self.is_url_configured(&url) => {
                NodeReachability::Stopped
            }
            _ => NodeReachability::Silent,
        }
    }

    /// Returns a random sample of the known URLs, except those of the live ones of `nodes`.
    fn select_alternative_urls(&self, nodes: &[NodeStatus]) -> Vec<NodeUrl> {
        let config = &self.transport.config;
        let mut urls: BTreeSet<_> = parse_urls(&config.urls).collect();
        for node in nodes {
            match parse_node_url(&node.http_url) {
                Ok(url) if node.is_live => urls.remove(&url),
                Ok(url) if config.routes_to_leaders => urls.insert(url),
                _ => false,
            };
        }
        fastrand::choose_multiple(urls, MAX_ALTERNATIVE_NODE_COUNT)
    }

    /// Sends `request` to `url` once.
    pub(crate) async fn fetch_json_from<T: DeserializeOwned>(
        &self,
        url: &str,
        request: ApiRequest,
    ) -> Option<T> {
        let request = request.with_timeout(ALTERNATIVE_TIMEOUT);
        let response = self.transport.send_unmonitored(url, &request).await.ok()?;
        let body = read_with_idle_timeout(response.error_for_status().ok()?, ALTERNATIVE_TIMEOUT);
        decode_json(&body.await.ok()?).ok()
    }
}

fn build_status_request() -> ApiRequest {
    ApiRequest::new(Method::GET, "/v1/status")
}

fn parse_urls(urls: &[String]) -> impl Iterator<Item = NodeUrl> {
    urls.iter().filter_map(|url| parse_node_url(url).ok())
}

fn is_connection_refused(error: &(dyn Error + 'static)) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    kind == Some(io::ErrorKind::ConnectionRefused)
        || error.source().is_some_and(is_connection_refused)
}
