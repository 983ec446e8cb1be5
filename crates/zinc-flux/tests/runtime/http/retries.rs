//! A final answer covers every attempt of a request, and a node that cannot give one answers 503.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::FutureExt;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use zinc_flux::{Node, RegionId};
use zinc_flux_client::api::{NodeState, Scope};
use zinc_flux_client::{Client, ClientConfig, generate_command_key};

use super::limits::{read_status, send_head};
use super::{HttpCluster, assert_problem, fetch_json, poll_until};

/// A request with its own key.
struct KeyedRequest(Method, String, Value);

impl KeyedRequest {
    /// `path` ends with `?` or `&`.
    fn new(method: Method, path: &str, body: Value) -> Self {
        Self(
            method,
            format!("{path}key={}", generate_command_key()),
            body,
        )
    }

    fn for_topology(body: Value) -> Self {
        Self::new(Method::POST, "/v1/topology/changes?", body)
    }

    /// Repeats the request until its answer is final.
    async fn fetch_answer(&self, cluster: &HttpCluster) -> (u16, Value) {
        let mut answer = (0, Value::Null);
        poll_until(async || {
            let request = cluster.build_request(self.0.clone(), &self.1);
            answer = fetch_json(request.body(self.2.to_string())).await;
            answer.0 != 503 && answer.1["is_complete"] != false
        })
        .await;
        answer
    }
}

fn build_addition(region: u32, quantity: &str) -> KeyedRequest {
    let accounts = json!([{"id": "7", "balances": {quantity: "5"}}]);
    let regions = json!([{"id": region, "cell_count": 4, "tick_hz": 1, "accounts": accounts}]);
    KeyedRequest::for_topology(
        json!({"add": {"reason": "test", "regions": regions, "borders": []}}),
    )
}

#[tokio::test]
async fn late_attempts_with_a_key_change_no_token() {
    let cluster = HttpCluster::start(1);
    let body = json!({"name": "shop", "secret": "s".repeat(32), "scopes": ["read"]});
    let [creation, recreation] =
        [(); 2].map(|()| KeyedRequest::new(Method::POST, "/v1/tokens?", body.clone()));
    let revocation = KeyedRequest::new(Method::DELETE, "/v1/tokens?name=shop&", json!({}));
    for (request, expected_count) in [
        (&creation, 1),
        (&revocation, 0),
        (&creation, 0),
        (&recreation, 1),
        (&revocation, 1),
    ] {
        assert_eq!(request.fetch_answer(&cluster).await.0, 204);
        assert_eq!(
            cluster.client.list_tokens().await.unwrap().len(),
            expected_count
        );
    }
}

#[tokio::test]
async fn abandoned_attempt_without_a_key_is_not_submitted() {
    let mut cluster = HttpCluster::start(3);
    let client = cluster.client.clone();
    client.create_token("shop", &[Scope::Read]).await.unwrap();
    cluster.nodes.truncate(1);
    // An attempt is abandoned only if the node sees the end of the connection before it answers.
    poll_until(async || {
        let mut stream = send_head(&cluster, "DELETE /v1/tokens?name=shop", "Host: node").await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        stream.shutdown().await.unwrap();
        let status = read_status(&mut stream).await;
        assert!(matches!(status, None | Some(503)), "{status:?}");
        status.is_none()
    })
    .await;
    for config in &cluster.configs[1..] {
        cluster.nodes.push(Node::start(config.clone()).unwrap());
    }
    // The node forwards its requests to the directory in order.
    poll_until(async || cluster.get_json("/v1/topology").await.0 == 200).await;
    client.create_token("bank", &[Scope::Read]).await.unwrap();
    poll_until(async || client.list_tokens().await.unwrap().len() == 2).await;
}

/// A socket filter drops the node's packets, and the open socket sends no closure, as in a partition.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn attempt_without_a_key_is_not_submitted_while_its_caller_is_unreachable() {
    const BPF_RETURN_CONSTANT: u16 = 6;
    let cluster = HttpCluster::start(1);
    let client = &cluster.client;
    client.create_token("shop", &[Scope::Read]).await.unwrap();
    let address = cluster.get_http_config().listen_address;
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let filter = [socket2::SockFilter::new(BPF_RETURN_CONSTANT, 0, 0, 0)];
    (socket2::SockRef::from(&stream).attach_filter(&filter)).unwrap();
    let token = &cluster.client_config.token;
    let request =
        format!("DELETE /v1/tokens?name=shop HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(client.list_current_tokens().await.unwrap().len(), 1);

    // The caller has given up, and repeats the revocation and then reuses the name.
    client.revoke_token("shop").await.unwrap();
    client.create_token("shop", &[Scope::Read]).await.unwrap();
    // The partition ends, and the caller's closure reaches the node.
    socket2::SockRef::from(&stream).detach_filter().unwrap();
    drop(stream);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(client.list_current_tokens().await.unwrap().len(), 1);
}

#[tokio::test]
async fn concurrent_attempts_without_a_key_get_valid_responses() {
    const TOKEN_COUNT: usize = 32;
    let cluster = HttpCluster::start(1);
    let requests = Vec::from_iter((0..TOKEN_COUNT).map(|index| {
        let body = json!({"name": format!("shop{index}"), "secret": format!("{index:032}"), "scopes": ["read"]});
        KeyedRequest(Method::POST, "/v1/tokens".into(), body)
    }));
    let answers = requests
        .iter()
        .map(|request| request.fetch_answer(&cluster));
    for (status, body) in futures_util::future::join_all(answers).await {
        assert_eq!(status, 204, "{body}");
    }
    let tokens = cluster.client.list_current_tokens().await.unwrap();
    assert_eq!(tokens.len(), TOKEN_COUNT);
}

/// nginx and Node.js fail on a `100 Continue` that they have not requested.
#[tokio::test]
async fn concurrent_attempts_without_a_key_get_no_interim_response() {
    const ATTEMPT_COUNT: usize = 64;
    let cluster = HttpCluster::start(1);
    let attempts = (0..ATTEMPT_COUNT).map(async |index| {
        let body = json!({"name": format!("shop{index}"), "secret": format!("{index:032}"), "scopes": ["read"]}).to_string();
        let header = format!("Content-Length: {}", body.len());
        let mut stream = send_head(&cluster, "POST /v1/tokens", &header).await;
        stream.write_all(body.as_bytes()).await.unwrap();
        read_status(&mut stream).await.unwrap()
    });
    let mut statuses = BTreeSet::from_iter(futures_util::future::join_all(attempts).await);
    statuses.remove(&503);
    assert_eq!(statuses, [204].into());
}

/// The server does not read while it holds unparsed input, so only the socket shows the closure.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn closure_that_the_server_has_not_read_ends_a_request_without_a_key() {
    let cluster = HttpCluster::start(1);
    let client = &cluster.client;
    client.create_token("shop", &[Scope::Read]).await.unwrap();
    for (request_line, body) in [
        ("DELETE /v1/tokens?name=shop", ""),
        ("PUT /v1/regions/0/tick-rate", r#"{"tick_hz":3}"#),
        (
            "POST /v1/regions/0/links/1/reconcile",
            r#"{"dry_run":false}"#,
        ),
        ("POST /v1/registry/scan", r#"{"rebuild":true}"#),
        (
            "POST /v1/regions/0/lost-offers",
            r#"{"account":"1","offer":"1","to_account":"2"}"#,
        ),
    ] {
        let address = cluster.get_http_config().listen_address;
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        let (token, length) = (&cluster.client_config.token, body.len());
        let request = format!(
            "{request_line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n{body}\r\n"
        );
        // The request and the closure leave in one segment.
        let socket = socket2::SockRef::from(&stream);
        socket.set_tcp_cork(true).unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        let status = read_status(&mut stream).await;
        assert!(
            matches!(status, None | Some(503)),
            "{request_line}: {status:?}"
        );
    }
    assert_eq!(client.list_current_tokens().await.unwrap().len(), 1);
}

#[tokio::test]
async fn retried_addition_gets_its_original_answer() {
    let cluster = HttpCluster::start(1);
    let additions = [(700, "mana"), (701, "ore"), (702, "ore")]
        .map(|(region, quantity)| build_addition(region, quantity));
    let mut answers = Vec::new();
    for addition in &additions {
        answers.push(addition.fetch_answer(&cluster).await);
    }
    assert_problem(&answers[0], 400, "is not registered");
    assert_eq!(answers[1].0, 200);
    assert_problem(&answers[2], 409, "account 7 already exists, in region 701");

    for request in [
        KeyedRequest::new(
            Method::POST,
            "/v1/quantities?",
            json!({"name": "mana", "scale": "1", "escrow_bound": "1000"}),
        ),
        KeyedRequest::for_topology(json!({"remove_region": {"region": 701, "heir": 0}})),
    ] {
        let (status, body) = request.fetch_answer(&cluster).await;
        assert_eq!(status, 200, "{body}");
    }
    let node = &cluster.nodes[0];
    poll_until(async || !node.get_cluster_view().regions.contains_key(&RegionId(701))).await;
    for (addition, answer) in additions.iter().zip(answers).rev() {
        assert_eq!(addition.fetch_answer(&cluster).await, answer);
    }
}

#[tokio::test]
async fn client_repeats_one_key_per_call() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(ClientConfig::new([url], "token")).unwrap();
    // Closes the connection without a response.
    let read_key = async || {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        let line = lines.next_line().await.unwrap().unwrap();
        line.split_once("key=").expect(&line).1.to_owned()
    };
    let calls = [
        client
            .create_token("shop", &[Scope::Read])
            .map(drop)
            .boxed(),
        client.revoke_token("shop").map(drop).boxed(),
        client
            .set_node_state(0, NodeState::Active)
            .map(drop)
            .boxed(),
        client.move_region(0, &[]).map(drop).boxed(),
        client.set_tick_rate(0, 1.0).map(drop).boxed(),
        client.resume_region(0).map(drop).boxed(),
    ];
    let mut keys = BTreeSet::new();
    for call in calls {
        let (key, repeated_key) = tokio::select! {
            () = call => panic!("the call ended without a retry"),
            keys = async { (read_key().await, read_key().await) } => keys,
        };
        assert_eq!(key, repeated_key);
        assert!(keys.insert(key));
    }
}

#[tokio::test]
async fn unknown_quantity_at_a_removed_region_is_checked_with_the_directory() {
    let cluster = HttpCluster::start(1);
    let removal = KeyedRequest::for_topology(json!({"remove_region": {"region": 0, "heir": 1}}));
    assert_eq!(removal.fetch_answer(&cluster).await.0, 200);
    let answer = cluster
        .post_new_command(json!([super::build_source("mana", 1)]))
        .await;
    assert_problem(&answer, 400, "is not registered");
}

#[tokio::test]
async fn isolated_node_with_an_empty_disk_lists_nothing() {
    let mut cluster = HttpCluster::start(3);
    cluster.nodes.clear();
    let config = cluster.configs[0].clone();
    std::fs::remove_dir_all(&config.data_dir).unwrap();
    cluster.nodes.push(Node::start(config).unwrap());
    assert_eq!(cluster.get_json("/v1/regions").await.0, 503);
    assert_eq!(cluster.get_json("/v1/tokens").await.0, 503);
    let status = cluster.client.get_status().await.unwrap();
    let problems = format!("{:?}", status.problems);
    assert!(
        status.is_partial
            && problems.contains("no copy of the world")
            && !problems.contains("init"),
        "{problems}"
    );
}

#[tokio::test]
async fn addition_with_an_unknown_quantity_keeps_its_code() {
    let cluster = HttpCluster::start(1);
    let addition = build_addition(700, "mana");
    for _ in 0..2 {
        let (status, body) = addition.fetch_answer(&cluster).await;
        assert_eq!((status, &body["code"]), (400, &json!("unknown_quantity")));
    }
}

#[tokio::test]
async fn unknown_quantity_fails_alone_without_the_directory() {
    let mut cluster = HttpCluster::start(8);
    let directory_nodes = cluster.nodes[0].get_cluster_view().directory_nodes.clone();
    let other_nodes = (0..8).filter(|&id| directory_nodes.iter().all(|node| node.0 != id));
    let region_nodes = Vec::from_iter(other_nodes.take(3));
    poll_until(async || {
        let progress = cluster.client.move_region(0, &region_nodes).await;
        progress.unwrap().is_complete
    })
    .await;
    (cluster.nodes).retain(|node| region_nodes.contains(&node.get_config().node_id.0));
    let commands = ["ore", "mana", "ore"].map(|quantity| {
        let mut operations = [super::build_source(quantity, 1)];
        // A new account would need the registry.
        operations[0]["to"] = json!({"cell": 0});
        json!({"region": 0, "key": generate_command_key(), "operations": operations})
    });
    let body = json!({"commands": commands}).to_string();
    poll_until(async || {
        let request = cluster.build_request(Method::POST, "/v1/commands");
        let results = &fetch_json(request.body(body.clone())).await.1["results"];
        assert_eq!(results[1]["problem"]["status"], 503, "{results}");
        results[0]["applied"].is_object() && results[2]["applied"].is_object()
    })
    .await;
}

#[tokio::test]
async fn key_of_another_change_gets_409_although_a_quantity_is_unknown() {
    let cluster = HttpCluster::start(1);
    for (quantities, first_status) in [
        (["ore", "mana"], 200),
        (["mana", "ore"], 400),
        (["mana", "gems"], 400),
    ] {
        let [first, mut second] = quantities.map(|quantity| build_addition(700, quantity));
        second.1 = first.1.clone();
        assert_eq!(first.fetch_answer(&cluster).await.0, first_status);
        assert_problem(
            &second.fetch_answer(&cluster).await,
            409,
            "already used for a different change",
        );
    }
}

/// The node receives the same requests as from a caller who revokes the new token.
#[tokio::test]
#[should_panic(expected = "the late attempt revoked the new token")]
async fn attempt_without_a_key_that_a_proxy_delays_undoes_no_later_change() {
    let cluster = HttpCluster::start(1);
    let revocation = KeyedRequest(Method::DELETE, "/v1/tokens?name=shop".into(), json!({}));
    let delayed_attempt = revocation.fetch_answer(&cluster);
    assert_eq!(revocation.fetch_answer(&cluster).await.0, 204);
    cluster
        .client
        .create_token("shop", &[Scope::Read])
        .await
        .unwrap();
    delayed_attempt.await;
    let tokens = cluster.client.list_current_tokens().await.unwrap();
    assert_eq!(tokens.len(), 1, "the late attempt revoked the new token");
}

#[tokio::test]
async fn repair_runs_only_for_the_revision_of_its_dry_run() {
    let mut cluster = HttpCluster::start(3);
    let post = async |cluster: &HttpCluster, path: String, body: Value| {
        KeyedRequest(Method::POST, path, body)
            .fetch_answer(cluster)
            .await
    };
    for path in ["/v1/regions/0/links/1/reconcile", "/v1/regions/0/recover"] {
        let mut body = json!({"dry_run": true});
        if path.ends_with("recover") {
            cluster.nodes.truncate(1);
            body = json!({"dry_run": true, "accept_data_loss": true, "stopped_nodes": [1, 2]});
        }
        let (status, report) = post(&cluster, path.into(), body.clone()).await;
        assert_eq!(status, 200, "{report}");
        body["dry_run"] = false.into();
        let answer = post(&cluster, format!("{path}?revision=999-0"), body.clone()).await;
        assert_problem(&answer, 409, "the revision has changed");
        let answer = post(&cluster, format!("{path}?revision=x"), body.clone()).await;
        assert_problem(&answer, 400, "is not the revision of a report");
        let answer = post(&cluster, format!("{path}?revison=999-0"), body.clone()).await;
        assert_problem(&answer, 400, "unknown field `revison`");
        if !path.ends_with("recover") {
            let revision = report["revision"].as_str().unwrap();
            let answer = post(&cluster, format!("{path}?revision={revision}"), body).await;
            assert_eq!(answer, (200, report));
        }
    }
}

#[tokio::test]
async fn reconciliation_of_deliveries_outdates_the_revision_of_its_dry_run() {
    let cluster = HttpCluster::start(1);
    let post = async |query: &str, body: Value| {
        let path = format!("/v1/deliveries/reconcile{query}");
        KeyedRequest(Method::POST, path, body)
            .fetch_answer(&cluster)
            .await
    };
    let (status, report) = post("", json!({"dry_run": true})).await;
    assert_eq!(status, 200, "{report}");
    assert_eq!(post("", Value::Null).await.0, 200);
    let query = format!("?revision={}", report["revision"].as_str().unwrap());
    assert_problem(
        &post(&query, json!({})).await,
        409,
        "the revision has changed",
    );
}
