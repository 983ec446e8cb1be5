//! The command stream, through a plain socket.

use std::collections::BTreeMap;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use zinc_flux_client::api::limits::MAX_BODY_BYTES;
use zinc_flux_client::api::{Scope, binary};

use super::*;
use crate::support::{ExchangeKernel, check_conservation};

struct Replies(Lines<BufReader<OwnedReadHalf>>);

impl Replies {
    async fn read_line(&mut self) -> Option<String> {
        let line = tokio::time::timeout(TIMEOUT, self.0.next_line()).await;
        line.unwrap().ok().flatten()
    }

    /// Returns the status and the document of the next `count` results, in the order of their indexes.
    async fn read_results(&mut self, count: usize) -> Vec<(u16, Value)> {
        let mut results = BTreeMap::new();
        while results.len() < count {
            let reply: Value = serde_json::from_str(&self.read_line().await.unwrap()).unwrap();
            let result = match reply["problem"]["status"].as_u64() {
                Some(status) => (status as u16, reply["problem"].clone()),
                None => (200, reply["applied"].clone()),
            };
            for index in reply["indexes"].as_array().into_iter().flatten() {
                assert_eq!(results.insert(index.as_u64(), result.clone()), None);
            }
        }
        results.into_values().collect()
    }
}

/// Sends `early_input` together with the request for the upgrade.
async fn open_stream(
    cluster: &HttpCluster,
    token: &str,
    early_input: &str,
) -> (OwnedWriteHalf, Replies) {
    let socket = TcpStream::connect(cluster.get_http_config().listen_address).await;
    let (reader, mut writer) = socket.unwrap().into_split();
    let request = format!(
        "GET /v1/commands/stream HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\
         Connection: upgrade\r\nUpgrade: zinc-flux-commands\r\n\r\n{early_input}"
    );
    writer.write_all(request.as_bytes()).await.unwrap();
    let mut replies = Replies(BufReader::new(reader).lines());
    assert_eq!(
        replies.read_line().await.unwrap(),
        "HTTP/1.1 101 Switching Protocols"
    );
    while !replies.read_line().await.unwrap().is_empty() {}
    (writer, replies)
}

fn format_line(region: u32, key: impl ToString, operation: Value) -> String {
    let command = json!({"region": region, "key": key.to_string(), "operations": [operation]});
    format!("{command}\n")
}

fn format_new_line(operation: Value) -> String {
    format_line(0, generate_command_key(), operation)
}

#[tokio::test]
async fn shares_keys_with_plain_requests_and_refuses_bad_lines_singly() {
    let cluster = HttpCluster::start(1);
    assert_problem(
        &cluster.get_json("/v1/commands/stream").await,
        426,
        "Upgrade",
    );
    let key = generate_command_key();
    let original = cluster.post_command(key, json!([build_mine(42, 5)])).await;
    let cases = [
        (format_line(0, key, build_mine(42, 5)), 200),
        (format_line(0, key, build_mine(42, 6)), 422),
        ("{\"region\":\n".to_owned(), 400),
        (format_line(0, "not a key", build_mine(42, 1)), 400),
        (
            format_line(99, generate_command_key(), build_mine(42, 1)),
            404,
        ),
        (format_new_line(build_source("unobtainium", 1)), 400),
        (format_new_line(build_mine(42, u64::MAX)), 409),
        (
            format_new_line(build_mine(42, 2)).replace('\n', "\r\n"),
            200,
        ),
    ];
    let (lines, expected_statuses): (String, Vec<u16>) = cases.into_iter().unzip();
    let (early_input, later_input) = lines.split_at(lines.len() / 2);
    let (mut writer, mut replies) =
        open_stream(&cluster, &cluster.client_config.token, early_input).await;
    writer.write_all(later_input.as_bytes()).await.unwrap();
    writer.shutdown().await.unwrap();
    let results = replies.read_results(expected_statuses.len()).await;
    assert_eq!(results[0], original);
    assert_eq!(
        Vec::from_iter(results.iter().map(|result| result.0)),
        expected_statuses
    );
    assert_eq!(cluster.get_ore_balance(0, 42).await, 7);
}

/// The account exists when the batch is submitted, and needs a claim when its last command runs.
#[tokio::test]
async fn command_of_a_large_batch_that_needs_a_lookup_after_all_gets_one() {
    const COMMAND_COUNT: usize = 30;
    let cluster = HttpCluster::start(1);
    let put = json!({"type": "put", "account": "7", "key": "name", "value": "AAAA"});
    assert_eq!(
        cluster
            .post_new_command(json!([put, build_mine(42, 1)]))
            .await
            .0,
        200
    );
    let lines = (0..COMMAND_COUNT).map(|index| match index {
        10 => format_new_line(json!({"type": "close_account", "account": "7"})),
        20 => format_new_line(build_mine(7, 5)),
        _ => format_new_line(build_mine(42, 1)),
    });
    let lines = String::from_iter(lines);
    let (_writer, mut replies) = open_stream(&cluster, &cluster.client_config.token, &lines).await;
    let results = replies.read_results(COMMAND_COUNT).await;
    assert!(results.iter().all(|result| result.0 == 200), "{results:?}");
    assert_eq!(cluster.get_ore_balance(0, 7).await, 5);
    assert_eq!(cluster.get_ore_balance(0, 42).await, 29);
}

#[tokio::test]
async fn scopes_and_revocation_apply_to_an_open_stream() {
    let cluster = HttpCluster::start(1);
    let secret = cluster
        .client
        .create_token("gateway", &[Scope::Command])
        .await
        .unwrap();
    wait_until(|| !cluster.nodes[0].get_cluster_view().tokens.is_empty());
    let lines = format_new_line(build_mine(42, 1)) + &format_new_line(build_source("ore", 1));
    let (mut writer, mut replies) = open_stream(&cluster, &secret, &lines).await;
    let results = replies.read_results(2).await;
    assert_eq!((results[0].0, results[1].0), (200, 403));

    let binary_client = cluster.create_client(|config| config.token = secret.clone());
    let source = binary_client.execute_operations(0, parse_operations([build_source("ore", 1)]));
    assert_eq!(source.await.unwrap_err().get_status(), Some(403));

    cluster.client.revoke_token("gateway").await.unwrap();
    wait_until(|| cluster.nodes[0].get_cluster_view().tokens.is_empty());
    writer
        .write_all(format_new_line(build_mine(42, 1)).as_bytes())
        .await
        .unwrap();
    assert_problem(&replies.read_results(1).await[0], 401, "revoked");
    assert_eq!(cluster.get_ore_balance(0, 42).await, 1);
}

#[tokio::test]
async fn closes_an_idle_stream_and_one_with_an_endless_line() {
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.io_timeout_ms = 1000.try_into().unwrap()
    });
    let token = &cluster.client_config.token;
    let (_idle_writer, mut idle_replies) = open_stream(&cluster, token, "\n").await;
    let (mut writer, mut replies) = open_stream(&cluster, token, "").await;
    writer
        .write_all(&vec![b' '; MAX_BODY_BYTES + 1])
        .await
        .unwrap();
    assert_problem(&replies.read_results(1).await[0], 413, "line");
    assert_eq!(replies.read_line().await, None);
    assert_eq!(idle_replies.read_line().await.unwrap(), "{}");
    assert_eq!(idle_replies.read_line().await, None);
}

/// The `get`s exceed the window, and their results the socket's buffers.
#[tokio::test]
async fn a_client_that_reads_late_loses_no_reply() {
    const GET_COUNT: usize = 400;
    let cluster = HttpCluster::start(1);
    let put = json!([{"type": "put", "key": "map", "value": "AAAA".repeat(10_000)}]);
    assert_eq!(cluster.post_new_command(put).await.0, 200);
    let lines: String = (0..GET_COUNT)
        .map(|_| format_new_line(json!({"type": "get", "key": "map"})))
        .collect();
    let (_writer, mut replies) = open_stream(&cluster, &cluster.client_config.token, &lines).await;
    for _ in 0..20 {
        let operations = parse_operations([build_mine(42, 1)]);
        cluster
            .client
            .execute_operations(0, operations)
            .await
            .unwrap();
    }
    let results = replies.read_results(GET_COUNT).await;
    assert!(results.iter().all(|result| result.0 == 200));
}

/// An open tick stops region 0, so that the commands for it exhaust their credit.
#[tokio::test]
async fn overloaded_region_refuses_commands_and_blocks_no_other_on_the_stream() {
    const COMMAND_COUNT: usize = 70_000;
    let cluster = HttpCluster::start(1);
    assert_eq!(
        cluster.post_new_command(json!([build_mine(42, 1)])).await.0,
        200
    );
    let operation = build_source("ore", 1);
    let lines = (0..COMMAND_COUNT).map(|index| match index % 2 {
        0 => format_new_line(operation.clone()),
        _ => format!(
            "{{\"region\":0,\"key\":\"{}\",\"operations\":[{operation}]}}\n",
            generate_command_key()
        ),
    });
    let get = json!({"type": "get", "key": "map"});
    let lines = String::from_iter(lines.chain([format_line(1, generate_command_key(), get)]));
    let (mut writer, mut replies) = open_stream(&cluster, &cluster.client_config.token, "").await;
    let mut tick = Some(cluster.nodes[0].begin_tick(RegionId(0)).unwrap());
    let mut counts = BTreeMap::<String, usize>::new();
    let read_replies = async {
        while counts.values().sum::<usize>() <= COMMAND_COUNT {
            let reply: Value = serde_json::from_str(&replies.read_line().await.unwrap()).unwrap();
            let code = reply["problem"]["code"].as_str().unwrap_or("applied");
            assert_eq!(
                code == "not_admitted",
                reply["problem"]["retry_after_ms"].as_u64() > Some(0)
            );
            *counts.entry(code.to_owned()).or_default() +=
                reply["indexes"].as_array().unwrap().len();
            if reply["indexes"] == json!([COMMAND_COUNT]) {
                assert_eq!((code, counts["applied"]), ("applied", 1));
                tick = None;
            }
        }
    };
    tokio::join!(writer.write_all(lines.as_bytes()), read_replies)
        .0
        .unwrap();
    assert!(
        tick.is_none() && counts.contains_key("not_admitted"),
        "{counts:?}"
    );
    // On a slow machine, the region counts as stalled before all lines are read.
    counts.retain(|code, _| code != "not_admitted" && code != "overloaded");
    let balance = cluster.get_ore_balance(0, 42).await as usize;
    assert_eq!(counts, [("applied".to_owned(), balance)].into());
}

#[tokio::test]
async fn commands_that_wait_for_the_directory_are_bounded() {
    const COMMAND_COUNT: usize = 200;
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.max_buffered_bytes = (1 << 20).try_into().unwrap();
    });
    for (region, quantity, expected_status) in [(1000, "ore", 404), (0, "unknown", 400)] {
        let create_line =
            |_| format_line(region, generate_command_key(), build_source(quantity, 1));
        let lines = String::from_iter((0..COMMAND_COUNT).map(create_line));
        let (mut writer, mut replies) =
            open_stream(&cluster, &cluster.client_config.token, &lines).await;
        let results = replies.read_results(COMMAND_COUNT).await;
        let mut statuses = Vec::from_iter(results.iter().map(|result| result.0));
        statuses.sort_unstable();
        statuses.dedup();
        assert_eq!(statuses, [expected_status, 429]);
        writer.write_all(create_line(0).as_bytes()).await.unwrap();
        assert_eq!(replies.read_results(1).await[0].0, expected_status);
    }
}

#[tokio::test]
async fn overlapping_commands_join_ticks_and_lone_ones_do_not() {
    let mut cluster = HttpCluster::start(1);
    let scheduler = ExchangeKernel::new(|_| ()).spawn_scheduler(&cluster.nodes[0], 1);
    let is_batching = || cluster.nodes[0].inspect_core(|core| core.is_batching_commands());
    let mut command_count = 0;
    for (player_count, expects_batching) in [(20, true), (1, false)] {
        let mut round_count = 0;
        poll_until(async || {
            let mine_ore = |account| {
                cluster
                    .client
                    .execute_operations(0, parse_operations([build_mine(account, 1)]))
            };
            futures_util::future::try_join_all((0..player_count).map(mine_ore))
                .await
                .unwrap();
            command_count += player_count;
            round_count += u32::from(is_batching() == expects_batching);
            round_count == 10
        })
        .await;
    }
    assert_eq!(
        check_conservation(&cluster.nodes[0]).account_total,
        u128::from(command_count)
    );
    cluster.nodes.clear();
    scheduler.join().unwrap();
}

#[tokio::test]
async fn clients_that_share_a_tick_each_get_their_own_results() {
    let mut cluster = HttpCluster::start(1);
    let scheduler = ExchangeKernel::new(|_| ()).spawn_scheduler(&cluster.nodes[0], 1);
    let run_client = async |account: u64| {
        let client = cluster.create_client(|_| ());
        for round in 0..20 {
            let value = format!("{account:02}{round:02}");
            let put =
                json!({"type": "put", "account": account.to_string(), "key": "id", "value": value});
            let get = json!({"type": "get", "account": account.to_string(), "key": "id"});
            let require = json!({"type": "require_account", "account": "99"});
            let (refused, applied) = tokio::join!(
                client.execute_operations(0, parse_operations([require])),
                client.execute_operations(0, parse_operations([put, get])),
            );
            assert_eq!(refused.unwrap_err().get_status(), Some(409));
            assert_eq!(json!(applied.unwrap().outputs[1].value), value);
        }
    };
    futures_util::future::join_all((0..8).map(run_client)).await;
    cluster.nodes.clear();
    scheduler.join().unwrap();
}

#[tokio::test]
async fn incomplete_lines_of_one_token_leave_memory_for_another() {
    const MAX_BUFFERED_BYTES: u32 = 1 << 20;
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.max_buffered_bytes = MAX_BUFFERED_BYTES.try_into().unwrap();
        http.limits.io_timeout_ms = 600_000.try_into().unwrap();
    });
    let secret = super::access::create_token(&cluster, "gateway", &[Scope::Command]).await;
    let send_incomplete_line = async || {
        let (mut writer, mut replies) = open_stream(&cluster, &secret, "").await;
        // The node may close the stream before the last byte.
        let _ = (writer.write_all(&vec![b'{'; MAX_BUFFERED_BYTES as usize / 2])).await;
        replies.read_line().await
    };
    // One stream closes, and the other keeps its memory.
    let streams = [(); 2].map(|()| Box::pin(send_incomplete_line()));
    let (line, _, _open_streams) = futures_util::future::select_all(streams).await;
    assert_eq!(line, None);
    let operations = json!([{"type": "get", "key": "map"}]);
    let (status, body) = cluster.post_new_command(operations).await;
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn metrics_count_the_unavailable_commands_of_streams_and_batches() {
    let mut cluster = HttpCluster::start(3);
    cluster.nodes.truncate(1);
    let count_responses = async || {
        let response = cluster.build_request(Method::GET, "/metrics").send().await;
        let text = response.unwrap().text().await.unwrap();
        let prefix = "zinc_flux_http_responses_total{status=\"503\"} ";
        let count = text.lines().find_map(|line| line.strip_prefix(prefix));
        count.map_or(0, |count| count.parse().unwrap())
    };
    let operation = json!({"type": "put", "key": "map", "value": ""});
    let lines = [(); 3].map(|()| format_new_line(operation.clone()));
    let token = &cluster.client_config.token;
    let (_writer, mut replies) = open_stream(&cluster, token, &lines.concat()).await;
    for (status, body) in replies.read_results(3).await {
        assert_eq!(status, 503, "{body}");
    }
    assert_eq!(count_responses().await, 3);
    let request = cluster.build_request(Method::POST, "/v1/commands");
    let (status, body) =
        fetch_json(request.body(format!("{{\"commands\": [{}]}}", lines.join(",")))).await;
    assert_eq!(status, 200, "{body}");
    assert_eq!(count_responses().await, 6);
}

/// Behind a load balancer, only a new connection reaches another node.
#[tokio::test]
async fn nodes_that_are_isolated_together_close_connections_that_get_503() {
    let mut cluster = HttpCluster::start(5);
    let view = cluster.nodes[0].get_cluster_view();
    let majority = Vec::from_iter(view.directory_nodes.iter().map(|node| node.0));
    poll_until(async || {
        let progress = cluster.client.move_region(0, &majority).await;
        progress.unwrap().is_complete
    })
    .await;
    (cluster.nodes).retain(|node| !majority.contains(&node.get_config().node_id.0));

    let line = format_new_line(json!({"type": "get", "key": "name"}));
    poll_until(async || {
        let request = cluster.build_request(Method::POST, "/v1/commands");
        let request = request.body(format!(r#"{{"commands": [{line}]}}"#));
        let response = request.send().await.unwrap();
        response
            .headers()
            .get("connection")
            .is_some_and(|value| value == "close")
    })
    .await;
    let request = cluster.build_request(Method::GET, "/v1/regions/0/state?key=name");
    let (mut writer, mut replies) =
        open_stream(&cluster, &cluster.client_config.token, &line).await;
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), 503);
    assert_eq!(response.headers()["connection"], "close");
    // Pings prevent the idle timeout.
    poll_until(async || {
        writer.write_all(b"\n").await.is_err() || replies.read_line().await.is_none()
    })
    .await;
}

#[tokio::test]
async fn isolated_node_closes_its_connections() {
    let mut cluster = HttpCluster::start(3);
    let secret = super::access::create_token(&cluster, "gateway", &[Scope::Read]).await;
    let (mut writer, mut replies) = open_stream(&cluster, &cluster.client_config.token, "").await;
    wait_until(|| !cluster.nodes[0].get_cluster_view().tokens.is_empty());
    cluster.nodes.truncate(1);
    // Pings prevent the idle timeout.
    poll_until(async || {
        writer.write_all(b"\n").await.is_err() || replies.read_line().await.is_none()
    })
    .await;
    let request = cluster.build_anonymous_request(Method::GET, "/v1/world");
    let response = request.bearer_auth(secret).send().await.unwrap();
    assert_eq!(response.status(), 503);
    assert_eq!(response.headers()["connection"], "close");
}

#[tokio::test]
async fn binary_stream_shares_keys_with_json_and_refuses_bad_messages_singly() {
    let cluster = HttpCluster::start(1);
    let key = generate_command_key();
    let original = cluster.post_command(key, json!([build_mine(42, 5)])).await;
    let encode_line = |line: String| {
        let mut message = Vec::new();
        binary::encode_command(&serde_json::from_str(&line).unwrap(), &mut message);
        message
    };
    let cases = [
        (encode_line(format_line(0, key, build_mine(42, 5))), 200),
        (encode_line(format_line(0, key, build_mine(42, 6))), 422),
        (vec![1, 0, 0, 0, 7], 400),
        (
            encode_line(format_new_line(build_source("unobtainium", 1))),
            400,
        ),
        (encode_line(format_new_line(build_mine(42, u64::MAX))), 409),
        (encode_line(format_new_line(build_mine(42, 2))), 200),
    ];
    let socket = TcpStream::connect(cluster.get_http_config().listen_address).await;
    let mut socket = BufReader::new(socket.unwrap());
    socket.get_ref().set_nodelay(true).unwrap();
    let request = format!(
        "GET /v1/commands/stream HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\
         Connection: upgrade\r\nUpgrade: h2c, {}\r\n\r\n",
        cluster.client_config.token,
        binary::PROTOCOL
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    assert!(head.contains(binary::PROTOCOL), "{head}");

    for (index, (message, expected_status)) in (0..).zip(cases) {
        for part in [&binary::PING[..], &message].concat().chunks(3) {
            socket.write_all(part).await.unwrap();
        }
        assert_eq!(read_binary_reply(&mut socket).await, json!({}));
        let reply = read_binary_reply(&mut socket).await;
        assert_eq!(reply["indexes"], json!([index]));
        assert_eq!(
            reply["problem"]["status"].as_u64().unwrap_or(200),
            expected_status
        );
        assert!(index > 0 || reply["applied"] == original.1, "{reply}");
    }
    assert_eq!(cluster.get_ore_balance(0, 42).await, 7);

    socket.write_all(&[0xff; MAX_BODY_BYTES + 1]).await.unwrap();
    assert_eq!(
        read_binary_reply(&mut socket).await["problem"]["status"],
        413
    );
}

async fn read_binary_reply(socket: &mut BufReader<TcpStream>) -> Value {
    let length = tokio::time::timeout(TIMEOUT, socket.read_u32_le()).await;
    let mut body = vec![0; length.unwrap().unwrap() as usize];
    socket.read_exact(&mut body).await.unwrap();
    json!(binary::decode_reply(&body).unwrap())
}

/// The acceptance waits 0.5 s for its offer. A stalled disk can outlast that, so the test has several attempts.
#[tokio::test]
async fn command_that_needs_the_registry_does_not_wait_for_an_offer_of_its_batch() {
    let cluster = HttpCluster::start(1);
    assert_eq!(
        cluster.post_new_command(json!([build_mine(42, 1)])).await.0,
        200
    );
    let acceptance = json!({"type": "accept_offer", "account": "42", "from_account": "1", "offer": "9", "give": {}, "take": {}});
    for new_account in 100..110 {
        let lines =
            format_new_line(acceptance.clone()) + &format_new_line(build_mine(new_account, 1));
        let (_writer, mut replies) =
            open_stream(&cluster, &cluster.client_config.token, &lines).await;
        if replies.read_results(1).await[0].0 == 200 {
            return assert_eq!(
                replies.read_results(1).await[0].1["code"],
                "offer_not_found"
            );
        }
    }
    panic!("each creation was answered after the acceptance");
}
