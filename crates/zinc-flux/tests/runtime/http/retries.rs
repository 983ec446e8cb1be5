//! A final answer covers every attempt of a request, and a node that cannot give one answers 503.

use std::collections::BTreeSet;

use futures_util::FutureExt;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use zinc_flux::{Node, RegionId};
use zinc_flux_client::api::{NodeState, Scope};
use zinc_flux_client::{Client, ClientConfig, generate_command_key};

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
async fn change_with_neither_a_key_nor_a_revision_gets_400() {
    let cluster = HttpCluster::start(1);
    let client = &cluster.client;
    client.create_token("shop", &[Scope::Read]).await.unwrap();
    let token = json!({"name": "bank", "secret": "s".repeat(32), "scopes": ["read"]});
    let quantity = json!({"name": "mana", "scale": "1", "escrow_bound": "1000"});
    let changes = [
        (Method::DELETE, "tokens?name=shop", json!({})),
        (Method::POST, "tokens", token),
        (Method::POST, "quantities", quantity),
        (
            Method::POST,
            "topology/changes",
            json!({"close_border": [0, 1]}),
        ),
        (Method::PUT, "nodes/0/state", json!({"state": "active"})),
        (Method::PUT, "regions/0/placement", json!({"nodes": [0]})),
        (Method::PUT, "regions/0/tick-rate", json!({"tick_hz": 3})),
        (Method::POST, "regions/0/resume", json!({})),
    ];
    let repairs = [
        "regions/0/recover",
        "directory/recover",
        "registry/shards/0/recover",
    ];
    let requests =
        (changes.map(|change| (change, "key_required")).into_iter()).chain(repairs.map(|path| {
            (
                (Method::POST, path, json!({"dry_run": false})),
                "revision_required",
            )
        }));
    for ((method, path, body), expected_code) in requests {
        let request = KeyedRequest(method, format!("/v1/{path}"), body);
        let (status, problem) = request.fetch_answer(&cluster).await;
        assert_eq!(
            (status, &problem["code"]),
            (400, &json!(expected_code)),
            "{path}: {problem}"
        );
    }
    assert_eq!(client.list_current_tokens().await.unwrap()[0].name, "shop");
    assert_eq!(client.get_topology().await.unwrap().version, 0);
}

#[tokio::test]
async fn openapi_requires_every_key() {
    let cluster = HttpCluster::start(1);
    let (_, document) = cluster.get_json("/openapi.json").await;
    let operations = (document["paths"].as_object().unwrap().iter())
        .filter(|(path, _)| !path.ends_with("/regions/{region}/state"))
        .flat_map(|(_, methods)| methods.as_object().unwrap().values());
    let parameters = operations.filter_map(|operation| operation["parameters"].as_array());
    let keys = Vec::from_iter(
        parameters
            .flatten()
            .filter(|parameter| parameter["name"] == "key"),
    );
    assert!(keys.len() >= 8, "{keys:?}");
    assert!(keys.iter().all(|key| key["required"] == true), "{keys:?}");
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
        KeyedRequest::for_topology(
            json!({"remove_region": {"region": 701, "heir": 0, "destination": "modulo"}}),
        ),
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
    let removal = KeyedRequest::for_topology(
        json!({"remove_region": {"region": 0, "heir": 1, "destination": {"cell": 0}}}),
    );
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

#[tokio::test]
async fn repair_runs_only_for_the_revision_of_its_dry_run() {
    let mut cluster = HttpCluster::start(3);
    let post = async |cluster: &HttpCluster, path: String, body: Value| {
        KeyedRequest(Method::POST, path, body)
            .fetch_answer(cluster)
            .await
    };
    let path = "/v1/directory/recover";
    let mut body = json!({"dry_run": true});
    // A slow shutdown lets the nodes demote one of them, and the restarted two then need no release.
    for attempt_index in 0.. {
        std::thread::scope(|scope| {
            for node in cluster.nodes.drain(..) {
                scope.spawn(|| drop(node));
            }
        });
        let start_node = |index: usize| Node::start(cluster.configs[index].clone()).unwrap();
        cluster.nodes = vec![start_node(0), start_node(1)];
        let (status, report) = post(&cluster, path.into(), body.clone()).await;
        if status == 200 {
            break;
        }
        assert!(attempt_index < 5, "{report}");
        cluster
            .nodes
            .push(Node::start(cluster.configs[2].clone()).unwrap());
        super::wait_until(|| {
            cluster
                .nodes
                .iter()
                .all(|node| node.inspect_core(|core| core.get_replication().is_rejoined()))
        });
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    body["dry_run"] = false.into();
    let answer = post(&cluster, format!("{path}?revision=999-0"), body.clone()).await;
    assert_problem(&answer, 409, "the revision has changed");
    let answer = post(&cluster, format!("{path}?revision=x"), body.clone()).await;
    assert_problem(&answer, 400, "is not the revision of a report");
    let answer = post(&cluster, format!("{path}?revison=999-0"), body.clone()).await;
    assert_problem(&answer, 400, "unknown field `revison`");
}
