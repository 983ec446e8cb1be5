//! Tokens, scopes and TLS.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zinc_flux::{Environment, NodeId, PacketFilter};
use zinc_flux_client::ClientError;
use zinc_flux_client::api::{ChangeQuery, NodeState, Scope};

use super::limits::{read_status, send_head};
use super::*;

pub(super) async fn create_token(cluster: &HttpCluster, name: &str, scopes: &[Scope]) -> String {
    let secret = cluster.client.create_token(name, scopes).await.unwrap();
    poll_until(async || {
        cluster
            .client
            .list_tokens()
            .await
            .unwrap()
            .iter()
            .any(|token| token.name == name)
    })
    .await;
    secret
}

#[tokio::test]
async fn every_documented_endpoint_enforces_its_scope() {
    let cluster = HttpCluster::start(1);
    let mut secrets_by_missing_scope = std::collections::BTreeMap::new();
    for scope in Scope::ALL {
        let other_scopes: Vec<_> = Scope::ALL
            .into_iter()
            .filter(|&other| other != scope)
            .collect();
        secrets_by_missing_scope.insert(
            scope.as_str(),
            create_token(&cluster, scope.as_str(), &other_scopes).await,
        );
    }
    let (_, document) =
        fetch_json(cluster.build_anonymous_request(Method::GET, "/openapi.json")).await;
    let command_secret =
        create_token(&cluster, "gateway", &[Scope::Command, Scope::SourceSink]).await;
    let mut overview_paths = Vec::new();
    let mut public_paths = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let build_request =
                || cluster.build_anonymous_request(method.to_uppercase().parse().unwrap(), path);
            let Some(scope) = operation["security"][0]["token"][0].as_str() else {
                poll_until(async || fetch_json(build_request()).await.0 == 200).await;
                public_paths.push(path);
                continue;
            };
            assert_problem(&fetch_json(build_request()).await, 401, "Authorization");
            assert_problem(
                &fetch_json(build_request().bearer_auth("wrong")).await,
                401,
                "unknown",
            );
            let secret = if operation["security"][1]["token"][0] == "admin" {
                overview_paths.push(path);
                &command_secret
            } else {
                &secrets_by_missing_scope[scope]
            };
            assert_problem(
                &fetch_json(build_request().bearer_auth(secret)).await,
                403,
                scope,
            );
        }
    }
    assert_eq!(public_paths, ["/healthz", "/readyz"]);
    overview_paths.sort();
    overview_paths.dedup();
    assert_eq!(
        overview_paths,
        [
            "/v1/audits",
            "/v1/status",
            "/v1/topology",
            "/v1/topology/changes/{version}",
            "/v1/upgrade",
            "/v1/world"
        ]
    );
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        let (pointer, _) = reference.split_once('"').unwrap();
        assert!(
            document.pointer(pointer).is_some(),
            "{pointer} is undefined"
        );
    }
}

#[tokio::test]
async fn sources_need_their_own_scope_and_revocation_ends_streams() {
    let cluster = HttpCluster::start(1);
    let secret = create_token(&cluster, "gateway", &[Scope::Read, Scope::Command]).await;
    let client = cluster.create_client(|config| config.token = secret);
    let result = client
        .execute_operations(
            0,
            parse_operations([build_mine(42, 1), build_source("ore", 3)]),
        )
        .await;
    assert_eq!(result.unwrap_err().get_status(), Some(403));
    assert_eq!(
        client.run_audit(true).await.unwrap_err().get_status(),
        Some(403)
    );
    client
        .execute_operations(0, parse_operations([build_mine(42, 5)]))
        .await
        .unwrap();
    let entries = client.read_feed(0, 0).await.unwrap().entries;
    assert_eq!((entries.len(), entries[0].caller.as_str()), (1, "gateway"));

    let mut stream = client.stream_changes(0, ChangeQuery::default());
    stream.read_change_set().await.unwrap();
    cluster.client.revoke_token("gateway").await.unwrap();
    poll_until(async || {
        stream
            .read_change_set()
            .await
            .is_err_and(|error| error.get_status() == Some(401))
    })
    .await;
    assert_eq!(
        cluster
            .client
            .revoke_token("bootstrap")
            .await
            .unwrap_err()
            .get_status(),
        Some(400)
    );
}

#[tokio::test]
async fn https_requires_the_authority_of_the_cluster() {
    let cluster =
        HttpCluster::start_with_config(3, |http| http.url = http.url.replace("http:", "https:"));
    assert_eq!(cluster.client.get_world().await.unwrap().name, "test");

    let (_directory, other_configs) = write_configs(3);
    let other_authority =
        std::fs::read_to_string(&other_configs[0].tls.as_ref().unwrap().ca_file).ok();
    let plaintext_urls = vec![format!(
        "http://{}",
        cluster.get_http_config().listen_address
    )];
    let config = ClientConfig {
        retry_timeout: Duration::ZERO,
        ..cluster.client_config.clone()
    };
    for config in [
        ClientConfig {
            ca_certificate: other_authority,
            ..config.clone()
        },
        ClientConfig {
            urls: plaintext_urls,
            ..config
        },
    ] {
        let result = Client::new(config).unwrap().get_world().await;
        assert!(
            matches!(result, Err(ClientError::Transport { .. })),
            "{result:?}"
        );
    }
}

async fn remove_first_node(cluster: &HttpCluster) {
    poll_until(async || {
        let progress = cluster.client.set_node_state(0, NodeState::Removed).await;
        progress.unwrap().state == NodeState::Removed
    })
    .await;
}

async fn wait_for_removal_error(cluster: &HttpCluster) {
    for path in ["/v1/status", "/readyz"] {
        poll_until(async || {
            let (status, body) = cluster.get_json(path).await;
            status == 503 && body["detail"].as_str().unwrap().contains("was removed")
        })
        .await;
    }
}

#[tokio::test]
async fn removed_node_is_refused_until_it_is_activated() {
    let cluster = HttpCluster::start(4);
    remove_first_node(&cluster).await;
    wait_for_removal_error(&cluster).await;
    wait_until(|| cluster.nodes[0].get_io_metrics().connection_count == 0);
    cluster
        .client
        .set_node_state(0, NodeState::Active)
        .await
        .unwrap();
    poll_until(async || cluster.post_new_command(json!([build_mine(42, 1)])).await.0 == 200).await;
}

#[tokio::test]
async fn node_that_was_removed_while_stopped_is_refused_by_restarted_peers() {
    let mut cluster = HttpCluster::start(4);
    cluster.nodes.remove(0);
    remove_first_node(&cluster).await;
    wait_until(|| {
        cluster
            .nodes
            .iter()
            .all(|node| node.get_cluster_view().iter_members().count() == 3)
    });
    cluster.nodes.clear();
    cluster.nodes.extend(
        cluster
            .configs
            .iter()
            .map(|config| Node::start(config.clone()).unwrap()),
    );
    wait_for_removal_error(&cluster).await;
    cluster
        .client
        .execute_operations(0, parse_operations([build_mine(42, 5)]))
        .await
        .unwrap();
}

#[tokio::test]
async fn node_that_starts_alone_serves_only_diagnostics_to_stored_tokens() {
    let mut cluster = HttpCluster::start(3);
    let secret = create_token(&cluster, "gateway", &[Scope::Read]).await;
    wait_until(|| !cluster.nodes[0].get_cluster_view().tokens.is_empty());
    cluster.nodes.remove(0).shut_down().unwrap();
    cluster.nodes.clear();
    cluster
        .nodes
        .push(Node::start(cluster.configs[0].clone()).unwrap());
    let fetch_path = |path| {
        fetch_json(
            cluster
                .build_anonymous_request(Method::GET, path)
                .bearer_auth(&secret),
        )
    };
    assert_problem(&fetch_path("/v1/world").await, 503, "has confirmed");
    assert_eq!(fetch_path("/v1/status").await.0, 200);
    assert_eq!(cluster.get_json("/v1/world").await.0, 200);

    // Two of three restarted replicas do not start the directory, so the peer confirms the token.
    let _peer = Node::start(cluster.configs[1].clone()).unwrap();
    poll_until(async || fetch_path("/v1/world").await.0 == 200).await;
}

/// Drops the packets to node 0 while the flag is set.
struct IsolationFilter(Arc<AtomicBool>);

impl PacketFilter for IsolationFilter {
    fn filter_packet(&mut self, peer: NodeId, _: &mut Vec<u8>, delays: &mut Vec<Duration>) {
        if peer != NodeId(0) || !self.0.load(Ordering::SeqCst) {
            delays.push(Duration::ZERO);
        }
    }
}

#[tokio::test]
async fn node_that_missed_the_creation_of_a_token_does_not_deny_it() {
    let mut cluster = HttpCluster::start_without_world(3, |_| ());
    let is_isolated = Arc::new(AtomicBool::new(false));
    cluster.nodes.truncate(1);
    for config in &cluster.configs[1..] {
        let environment = Environment {
            packet_filter: Some(Box::new(IsolationFilter(is_isolated.clone()))),
            ..Environment::new(&config.data_dir)
        };
        let node = Node::start_with_environment(config.clone(), environment);
        cluster.nodes.push(node.unwrap());
    }
    create_world(&cluster.nodes[0], 3);
    for node in 0..3 {
        poll_until(async || {
            cluster
                .client
                .preview_restart_check(node)
                .await
                .is_ok_and(|check| check.blockers.is_empty() && check.pauses.is_empty())
        })
        .await;
    }

    is_isolated.store(true, Ordering::SeqCst);
    let client = cluster.create_client(|config| drop(config.urls.remove(0)));
    let secret = client
        .create_token("gateway", &[Scope::Read])
        .await
        .unwrap();
    let fetch_status = async |secret: &str| {
        let request = cluster.build_anonymous_request(Method::GET, "/v1/world");
        fetch_json(request.bearer_auth(secret)).await.0
    };
    assert_eq!(fetch_status(&secret).await, 503);

    is_isolated.store(false, Ordering::SeqCst);
    poll_until(async || {
        let status = fetch_status(&secret).await;
        assert_ne!(status, 401);
        status == 200
    })
    .await;
    poll_until(async || fetch_status("wrong").await == 401).await;
}

#[tokio::test]
async fn wrong_token_waits_for_no_read_of_a_failed_directory() {
    let mut cluster = HttpCluster::start(5);
    let status = cluster.client.get_status().await.unwrap();
    let voters = status.directory.target_replicas;
    (cluster.nodes).retain(|node| !voters.contains(&node.get_config().node_id.0));

    // A read of the directory fails only after 4 s. The two other nodes confirm each other's tokens.
    poll_until(async || {
        let request =
            (cluster.build_anonymous_request(Method::GET, "/v1/world")).bearer_auth("wrong");
        let Ok(response) = request.timeout(Duration::from_secs(2)).send().await else {
            return false;
        };
        let detail = response.text().await.unwrap_or_default();
        detail.contains("cannot read the tokens from the directory")
    })
    .await;
}

#[tokio::test]
async fn hashed_bootstrap_token_accepts_the_token_and_not_the_hash() {
    let mut cluster = HttpCluster::start(1);
    let hash = zinc_flux::hash_bootstrap_token(&cluster.client_config.token);
    let mut config = cluster.configs[0].clone();
    config.http.as_mut().unwrap().bootstrap_token = Some(format!("{hash}0"));
    assert!(config.validate().is_err());
    config.http.as_mut().unwrap().bootstrap_token = Some(hash.clone());
    cluster.nodes.clear();
    cluster.nodes.push(Node::start(config).unwrap());
    poll_until(async || cluster.get_json("/v1/world").await.0 == 200).await;
    let request = cluster.build_anonymous_request(Method::GET, "/v1/world");
    assert_eq!(fetch_json(request.bearer_auth(hash)).await.0, 401);
}

const GATEWAY_SECRET: &str = "0123456789abcdef0123456789abcdef";

fn build_token_path() -> String {
    format!(
        "/v1/tokens?key={}",
        zinc_flux_client::generate_command_key()
    )
}

/// Replaces the token `gateway` with one that has the same secret and only `scope`.
async fn replace_gateway_token(cluster: &HttpCluster, scope: &str) {
    cluster.client.revoke_token("gateway").await.unwrap();
    let token = json!({"name": "gateway", "secret": GATEWAY_SECRET, "scopes": [scope]});
    let request = (cluster.build_anonymous_request(Method::POST, &build_token_path()))
        .bearer_auth(cluster.get_http_config().bootstrap_token.as_ref().unwrap());
    assert_eq!(fetch_json(request.body(token.to_string())).await.0, 204);
}

#[tokio::test]
async fn token_is_checked_again_after_a_delayed_body() {
    let mut cluster = HttpCluster::start(1);
    cluster.client_config.token = GATEWAY_SECRET.into();
    let body = json!({"name": "late", "secret": "x".repeat(32), "scopes": ["admin"]}).to_string();
    let headers = format!("Content-Length: {}\r\nExpect: 100-continue", body.len());
    for expected_status in [401, 403] {
        replace_gateway_token(&cluster, "admin").await;
        let request_line = format!("POST {}", build_token_path());
        let mut stream = send_head(&cluster, &request_line, &headers).await;
        assert_eq!(read_status(&mut stream).await, Some(100));
        stream
            .read_exact(&mut [0; " Continue\r\n\r\n".len()])
            .await
            .unwrap();
        match expected_status {
            401 => cluster.client.revoke_token("gateway").await.unwrap(),
            _ => replace_gateway_token(&cluster, "read").await,
        }
        stream.write_all(body.as_bytes()).await.unwrap();
        assert_eq!(read_status(&mut stream).await, Some(expected_status));
    }
    assert_eq!(cluster.client.list_tokens().await.unwrap().len(), 1);
}

#[tokio::test]
async fn change_stream_ends_when_its_token_loses_the_scope() {
    let cluster = HttpCluster::start(1);
    replace_gateway_token(&cluster, "read").await;
    let request = cluster.build_anonymous_request(Method::GET, "/v1/regions/0/changes");
    let response = request.bearer_auth(GATEWAY_SECRET).send().await.unwrap();
    assert_eq!(response.status(), 200);
    replace_gateway_token(&cluster, "command").await;
    assert!(!response.bytes().await.unwrap_err().is_timeout());
}

#[tokio::test]
async fn token_cannot_take_the_caller_name_of_notices() {
    let cluster = HttpCluster::start(1);
    let result = cluster
        .client
        .create_token("zinc-flux", &[Scope::Command])
        .await;
    assert_eq!(result.unwrap_err().get_status(), Some(400));
    cluster.client.revoke_token("zinc-flux").await.unwrap();
}

#[tokio::test]
async fn a_secret_belongs_to_one_token() {
    let cluster = HttpCluster::start(1);
    let secret = create_token(&cluster, "gateway", &[Scope::Command]).await;
    let post_token = |name, secret: &str, scope| {
        let body = json!({"name": name, "secret": secret, "scopes": [scope]}).to_string();
        fetch_json(
            cluster
                .build_request(Method::POST, &build_token_path())
                .body(body),
        )
    };
    let response = post_token("viewer", &secret, "read").await;
    assert_problem(&response, 409, "token \"gateway\" has this secret");
    let response = post_token("viewer", &cluster.client_config.token, "read").await;
    assert_problem(&response, 400, "http.bootstrap_token");
    assert_eq!(post_token("gateway", &secret, "command").await.0, 204);
}
