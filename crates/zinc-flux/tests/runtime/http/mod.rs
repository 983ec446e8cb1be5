//! The HTTP API, through plain requests and through the Rust client.

mod access;
mod account_history;
mod client;
mod clocks;
mod commands;
mod large_snapshots;
mod limits;
mod metrics;
mod read_stream;
mod reads;
mod retries;
mod slow_paths;
mod stream;
mod subscriptions;

use std::time::{Duration, Instant};

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use zinc_flux::{HttpConfig, Node, NodeConfig, RegionId};
use zinc_flux_client::api::Operation;
use zinc_flux_client::{Client, ClientConfig, generate_command_key};

use crate::support::{TIMEOUT, create_world, wait_until, write_configs};

/// A running world without physics, so that only commands change it.
struct HttpCluster {
    nodes: Vec<Node>,
    configs: Vec<NodeConfig>,
    client: Client,
    client_config: ClientConfig,
    _directory: tempfile::TempDir,
}

impl HttpCluster {
    fn start(node_count: usize) -> Self {
        Self::start_with_config(node_count, |_| ())
    }

    fn start_with_config(node_count: usize, edit_config: impl Fn(&mut HttpConfig)) -> Self {
        let cluster = Self::start_without_world(node_count, edit_config);
        let nodes = &cluster.nodes;
        create_world(&nodes[0], node_count as u32);
        wait_until(|| {
            nodes
                .iter()
                .all(|node| node.get_cluster_view().is_running())
        });
        cluster
    }

    fn start_without_world(node_count: usize, edit_config: impl Fn(&mut HttpConfig)) -> Self {
        let (directory, mut configs) = write_configs(node_count);
        configs
            .iter_mut()
            .flat_map(|config| &mut config.http)
            .for_each(edit_config);
        let nodes: Vec<_> = configs
            .iter()
            .map(|config| Node::start(config.clone()).unwrap())
            .collect();
        let urls = configs
            .iter()
            .flat_map(|config| &config.http)
            .map(|http| &http.url);
        let token = configs[0].http.clone().unwrap().bootstrap_token.unwrap();
        let client_config = ClientConfig {
            ca_certificate: configs[0]
                .tls
                .as_ref()
                .map(|tls| std::fs::read_to_string(&tls.ca_file).unwrap()),
            retry_timeout: TIMEOUT,
            ..ClientConfig::new(urls, token)
        };
        let client = Client::new(client_config.clone()).unwrap();
        Self {
            nodes,
            configs,
            client,
            client_config,
            _directory: directory,
        }
    }

    fn create_client(&self, edit_config: impl FnOnce(&mut ClientConfig)) -> Client {
        let mut config = self.client_config.clone();
        edit_config(&mut config);
        Client::new(config).unwrap()
    }

    /// Returns the settings of the first running node.
    fn get_http_config(&self) -> &HttpConfig {
        self.nodes[0].get_config().http.as_ref().unwrap()
    }

    fn build_anonymous_request(&self, method: Method, path: &str) -> RequestBuilder {
        let client = reqwest::Client::builder()
            .no_proxy()
            .timeout(TIMEOUT)
            .build()
            .unwrap();
        client.request(method, format!("{}{path}", self.get_http_config().url))
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.build_anonymous_request(method, path)
            .bearer_auth(&self.client_config.token)
    }

    async fn get_json(&self, path: &str) -> (u16, Value) {
        fetch_json(self.build_request(Method::GET, path)).await
    }

    /// Sends one command to region 0.
    async fn post_command(&self, key: impl ToString, operations: Value) -> (u16, Value) {
        let request = self
            .build_request(Method::POST, "/v1/regions/0/commands")
            .header("Idempotency-Key", key.to_string());
        fetch_json(request.body(json!({"operations": operations}).to_string())).await
    }

    async fn post_new_command(&self, operations: Value) -> (u16, Value) {
        self.post_command(generate_command_key(), operations).await
    }

    async fn get_ore_balance(&self, region: u32, account: u64) -> u64 {
        self.client
            .get_account(region, account)
            .await
            .unwrap()
            .get_balance("ore")
    }

    /// Stops the leader of region 0 as a crash would.
    fn kill_leader(&mut self) {
        self.nodes.remove(self.find_leader_index());
    }

    /// Waits until region 0 has a leader, and returns its index in `nodes`.
    fn find_leader_index(&self) -> usize {
        let is_leader = |node: &Node| {
            node.inspect_core(|core| core.get_region_status(RegionId(0)))
                .is_some_and(|status| status.is_leader)
        };
        let mut index = None;
        wait_until(|| {
            index = self.nodes.iter().position(is_leader);
            index.is_some()
        });
        index.unwrap()
    }
}

/// Also checks that every error is a problem document.
async fn fetch_json(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let body: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap_or_default();
    if status >= 400 {
        assert_eq!(headers["content-type"], "application/problem+json");
        assert_eq!(body["status"], status);
    }
    (status, body)
}

#[track_caller]
fn assert_problem((status, body): &(u16, Value), expected_status: u16, expected_detail: &str) {
    assert_eq!(*status, expected_status, "{body}");
    assert!(
        body["detail"].as_str().unwrap().contains(expected_detail),
        "{body}"
    );
}

pub async fn poll_until(mut condition: impl AsyncFnMut() -> bool) {
    let start_time = Instant::now();
    while !condition().await {
        assert!(
            start_time.elapsed() < TIMEOUT,
            "the condition is false after {TIMEOUT:?}"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn build_mine(account: u64, amount: u64) -> Value {
    json!({"type": "move", "from": {"cell": 1}, "to": {"account": account.to_string()},
           "quantity": "ore", "amount": amount.to_string()})
}

fn build_source(quantity: &str, amount: u64) -> Value {
    json!({"type": "source", "to": {"account": "42"}, "quantity": quantity,
           "amount": amount.to_string(), "reason": "quest_reward"})
}

fn build_carry(to_region: u32) -> Value {
    json!({"type": "carry", "account": "42", "to_region": to_region})
}

fn parse_operations(operations: impl IntoIterator<Item = Value>) -> Vec<Operation> {
    serde_json::from_value(operations.into_iter().collect()).unwrap()
}
