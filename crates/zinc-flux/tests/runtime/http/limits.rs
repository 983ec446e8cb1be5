//! Oversized, frequent and slow clients.

use std::num::NonZeroU32;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use zinc_flux_client::api::Scope;
use zinc_flux_client::api::limits::MAX_BODY_BYTES;

use super::access::create_token;
use super::*;

/// Opens a connection with a small receive buffer and sends only the head of a request.
pub(super) async fn send_head(
    cluster: &HttpCluster,
    request_line: &str,
    header: &str,
) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stream = socket
        .connect(cluster.get_http_config().listen_address)
        .await
        .unwrap();
    let token = &cluster.client_config.token;
    let head =
        format!("{request_line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{header}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

/// Returns `None` if the connection is closed without a response.
pub(super) async fn read_status(stream: &mut TcpStream) -> Option<u16> {
    let mut prefix = [0; "HTTP/1.1 200".len()];
    tokio::time::timeout(TIMEOUT, stream.read_exact(&mut prefix))
        .await
        .unwrap()
        .ok()?;
    str::from_utf8(&prefix[9..]).unwrap().parse().ok()
}

#[tokio::test]
async fn refuses_oversized_bodies_and_batches() {
    let cluster = HttpCluster::start(1);
    let post_batch = |body| {
        fetch_json(
            cluster
                .build_request(Method::POST, "/v1/commands")
                .body(body),
        )
    };
    assert_problem(
        &post_batch(" ".repeat(MAX_BODY_BYTES + 1)).await,
        413,
        &MAX_BODY_BYTES.to_string(),
    );
    let command =
        json!({"region": 0, "key": generate_command_key(), "operations": [build_mine(42, 1)]});
    assert_problem(
        &post_batch(json!({"commands": vec![command; 1025]}).to_string()).await,
        400,
        "1025",
    );

    let mut stream = send_head(&cluster, "POST /v1/commands", "Transfer-Encoding: chunked").await;
    let chunk = format!(
        "{:x}\r\n{}",
        2 * MAX_BODY_BYTES,
        " ".repeat(2 * MAX_BODY_BYTES)
    );
    stream.write_all(chunk.as_bytes()).await.unwrap();
    assert_eq!(read_status(&mut stream).await, Some(413));
}

#[tokio::test]
async fn read_scope_has_the_same_body_limit() {
    let cluster = HttpCluster::start(1);
    for (length, expected_status) in [(MAX_BODY_BYTES, 200), (MAX_BODY_BYTES + 1, 413)] {
        let request = cluster.build_request(Method::GET, "/v1/world");
        let (status, body) = fetch_json(request.body(" ".repeat(length))).await;
        assert_eq!(status, expected_status, "{body}");
    }
}

#[tokio::test]
async fn refuses_oversized_headers() {
    let cluster = HttpCluster::start(1);
    let build_long_header = |size_kib: usize| format!("Padding: {}", "x".repeat(size_kib << 10));
    let build_headers = |field_count| vec!["Padding: x"; field_count].join("\r\n");
    for (headers, expected_status) in [
        (build_long_header(63), 200),
        (build_long_header(64), 431),
        (build_headers(99), 200),
        (build_headers(100), 431),
    ] {
        let mut stream = send_head(&cluster, "GET /v1/world", &headers).await;
        let byte_count = headers.len();
        assert_eq!(
            read_status(&mut stream).await,
            Some(expected_status),
            "byte_count {byte_count}"
        );
    }
}

#[tokio::test]
async fn counts_each_command_of_a_batch_against_the_rate() {
    let cluster =
        HttpCluster::start_with_config(1, |http| http.limits.max_requests_per_s = NonZeroU32::MIN);
    let command =
        json!({"region": 0, "key": generate_command_key(), "operations": [build_mine(42, 1)]});
    let request = cluster.build_request(Method::POST, "/v1/commands");
    assert_eq!(
        fetch_json(request.body(json!({"commands": vec![command; 1000]}).to_string()))
            .await
            .0,
        200
    );
    assert_problem(
        &cluster.get_json("/v1/world").await,
        429,
        "max_requests_per_s 1",
    );
}

#[tokio::test]
async fn refuses_connections_and_bodies_beyond_the_limits_and_recovers() {
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.max_connection_count = NonZeroU32::new(2).unwrap();
        http.limits.max_buffered_bytes = NonZeroU32::new(1000).unwrap();
    });
    let begin_upload = || {
        send_head(
            &cluster,
            "POST /v1/commands",
            "Content-Length: 600\r\nExpect: 100-continue",
        )
    };
    let mut streams = Vec::new();
    streams.push(begin_upload().await);
    assert_eq!(read_status(&mut streams[0]).await, Some(100));
    streams.push(send_head(&cluster, "GET /v1/world", "Accept: */*").await);
    assert_eq!(read_status(&mut streams[1]).await, Some(200));
    assert_eq!(read_status(&mut begin_upload().await).await, None);
    for expected_status in [503, 100] {
        streams.pop();
        poll_until(async || read_status(&mut begin_upload().await).await == Some(expected_status))
            .await;
    }
}

#[tokio::test]
async fn disconnects_stalled_clients_while_commands_continue() {
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.max_stream_count = NonZeroU32::MIN;
        http.limits.io_timeout_ms = NonZeroU32::new(1000).unwrap();
    });
    let mut stalled_writer = send_head(&cluster, "POST /v1/commands", "Content-Length: 10").await;
    let open_stream = || send_head(&cluster, "GET /v1/regions/0/changes", "Accept: */*");
    let mut stalled_reader = open_stream().await;
    assert_eq!(read_status(&mut stalled_reader).await, Some(200));
    assert_eq!(read_status(&mut open_stream().await).await, Some(503));

    let put =
        parse_operations([json!({"type": "put", "key": "map", "value": "AAAA".repeat(20_000)})]);
    poll_until(async || {
        cluster
            .client
            .execute_operations(0, put.clone())
            .await
            .unwrap();
        read_status(&mut open_stream().await).await == Some(200)
    })
    .await;
    assert_eq!(read_status(&mut stalled_writer).await, Some(408));
}

#[tokio::test]
async fn connections_without_a_token_do_not_exclude_clients() {
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.max_connection_count = NonZeroU32::new(2).unwrap();
    });
    let mut streams = Vec::new();
    for _ in 0..2 {
        for _ in 0..3 {
            let address = cluster.get_http_config().listen_address;
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        let mut stream = send_head(&cluster, "GET /v1/world", "Accept: */*").await;
        assert_eq!(read_status(&mut stream).await, Some(200));
        streams.push(stream);
    }
}

#[tokio::test]
async fn bounds_the_reads_of_a_batch() {
    let cluster = HttpCluster::start(1);
    let gets = vec![json!({"type": "get", "key": "map"}); 64];
    let command = json!({"region": 0, "key": generate_command_key(), "operations": gets});
    let request = cluster.build_request(Method::POST, "/v1/commands");
    let request = request.body(json!({"commands": vec![command; 5]}).to_string());
    assert_problem(&fetch_json(request).await, 400, "get operation count 320");

    let commands = (0..20).map(|_| {
        cluster
            .client
            .execute_operations(0, parse_operations(gets.clone()))
    });
    futures_util::future::try_join_all(commands).await.unwrap();
}

#[tokio::test]
async fn extreme_values_leave_every_node_running() {
    let cluster = HttpCluster::start(3);
    let (max_u32, max_u64) = (u32::MAX, u64::MAX.to_string());
    let text = "\0\r\n\"<b>\u{202e}\u{10ffff}";
    let build_credit = |to| json!({"type": "source", "to": to, "quantity": "ore", "amount": max_u64, "reason": text});
    for (operation, expected_status) in [
        (build_credit(json!({"account": max_u64})), 200),
        (build_credit(json!({"account": max_u64})), 409),
        (build_credit(json!({"account": "42"})), 200),
        (build_credit(json!({"cell": 0})), 409),
        (build_credit(json!({"cell": max_u32})), 409),
        (
            json!({"type": "put", "account": "42", "key": text, "value": ""}),
            200,
        ),
        (build_carry(0), 409),
        (build_carry(max_u32), 409),
        (build_carry(1), 200),
        (
            json!({"type": "carry", "account": max_u64, "to_region": 1}),
            200,
        ),
    ] {
        let result = cluster
            .client
            .execute_operations(0, parse_operations([operation.clone()]))
            .await;
        let status = result.map_or_else(|error| error.get_status(), |_| Some(200));
        assert_eq!(status, Some(expected_status), "{operation}");
    }
    for path in [
        format!("regions/{max_u32}/cells"),
        format!("regions/0/cells?first_cell={max_u32}&cell_count={max_u32}"),
        format!("regions/0/feed?after={max_u64}&limit={max_u32}"),
        format!("regions/0/cuts/{max_u64}/snapshot"),
        format!("accounts/{max_u64}?region_hint={max_u32}"),
        format!("nodes/{max_u32}/restart-check"),
        "map?regions=0&resolution=65535".to_owned(),
        "regions/0/state?key=%00%ff".to_owned(),
    ] {
        poll_until(async || cluster.get_json(&format!("/v1/{path}")).await.0 < 500).await;
    }
    assert_eq!(
        cluster
            .client
            .run_audit(false)
            .await
            .unwrap()
            .violation_count,
        0
    );
    assert!(cluster.nodes.iter().all(|node| !node.is_stopped()));
}

#[tokio::test]
async fn a_chunked_body_reserves_only_what_has_arrived() {
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.max_buffered_bytes = NonZeroU32::new(20_000).unwrap();
    });
    let headers = "Transfer-Encoding: chunked\r\nExpect: 100-continue";
    let mut streams = Vec::new();
    for _ in 0..64 {
        let mut stream = send_head(&cluster, "POST /v1/commands", headers).await;
        assert_eq!(read_status(&mut stream).await, Some(100));
        stream
            .read_exact(&mut [0; " Continue\r\n\r\n".len()])
            .await
            .unwrap();
        streams.push(stream);
    }
    let command =
        json!({"region": 0, "key": generate_command_key(), "operations": [build_mine(42, 1)]});
    let body = json!({"commands": [command]}).to_string();
    for stream in &mut streams {
        let chunks = format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
        stream.write_all(chunks.as_bytes()).await.unwrap();
    }
    for stream in &mut streams {
        assert_eq!(read_status(stream).await, Some(200));
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_vanished_client_frees_its_change_stream() {
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.max_stream_count = NonZeroU32::MIN;
        http.limits.io_timeout_ms = NonZeroU32::new(1000).unwrap();
    });
    let open_stream = || {
        send_head(
            &cluster,
            "GET /v1/regions/0/changes?quantities=",
            "Accept: */*",
        )
    };
    let mut stream = open_stream().await;
    assert_eq!(read_status(&mut stream).await, Some(200));
    // The instruction `ret #0` drops every packet for this socket, so it acknowledges nothing.
    let filter = [socket2::SockFilter::new(0x06, 0, 0, 0)];
    socket2::SockRef::from(&stream)
        .attach_filter(&filter)
        .unwrap();
    poll_until(async || read_status(&mut open_stream().await).await == Some(200)).await;
}

#[tokio::test]
async fn names_the_cause_for_a_compressed_or_utf_16_body() {
    let cluster = HttpCluster::start(1);
    let build_request = || cluster.build_request(Method::POST, "/v1/commands");
    let request = build_request()
        .header("Content-Encoding", "gzip")
        .body(&b"\x1f\x8b\x08"[..]);
    assert_problem(&fetch_json(request).await, 415, "Content-Encoding \"gzip\"");
    for text in ["\u{feff}{\"commands\":[]}", "{\"commands\":[]}"] {
        let body: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_problem(
            &fetch_json(build_request().body(body)).await,
            400,
            "JSON in UTF-8",
        );
    }
}

#[tokio::test]
async fn stalled_bodies_do_not_block_the_commands_of_another_token() {
    let mut cluster = HttpCluster::start(1);
    let bootstrap_token = cluster.client_config.token.clone();
    let headers = format!("Content-Length: {MAX_BODY_BYTES}\r\nExpect: 100-continue");
    let mut streams = Vec::new();
    for (name, scope, request_line) in [
        ("dashboard", Scope::Read, "GET /v1/world"),
        ("auditor", Scope::Read, "POST /v1/audits"),
        ("gateway", Scope::Command, "POST /v1/commands"),
    ] {
        cluster.client_config.token = create_token(&cluster, name, &[scope]).await;
        for _ in 0..16 {
            let mut stream = send_head(&cluster, request_line, &headers).await;
            read_status(&mut stream).await.unwrap();
            streams.push(stream);
        }
    }
    cluster.client_config.token = bootstrap_token;
    let (status, body) = cluster
        .post_new_command(json!([{"type": "get", "key": "map"}]))
        .await;
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn refuses_a_key_that_occurs_twice_in_a_map() {
    let cluster = HttpCluster::start(1);
    let (command_path, change_path) = ("/v1/regions/0/commands", "/v1/topology/changes");
    let build_command = |mut operation: Value| {
        (operation["account"], operation["to_account"]) = (json!("1"), json!("2"));
        (command_path, json!({"operations": [operation]}))
    };
    let build_addition = |field: &str, value| {
        let region = json!({"id": 700, "cell_count": 1, "tick_hz": 1, field: value});
        (
            change_path,
            json!({"add": {"reason": "dungeon", "regions": [region]}}),
        )
    };
    let amounts = json!({"ore": "60", "DUPLICATE": "1"});
    let state = json!({"ore": "AA==", "DUPLICATE": "AQ=="});
    for (path, body) in [
        build_command(json!({"type": "transfer", "amounts": amounts})),
        build_command(json!({"type": "offer", "offer": "1", "give": amounts})),
        build_command(json!({"type": "offer", "offer": "1", "take": amounts})),
        build_addition("cells", json!({"ore": ["60"], "DUPLICATE": ["1"]})),
        build_addition("accounts", json!([{"id": "1", "balances": amounts}])),
        build_addition("accounts", json!([{"id": "1", "state": state}])),
        build_addition("state", state),
    ] {
        let request = (cluster.build_request(Method::POST, path))
            .header("Idempotency-Key", generate_command_key().to_string())
            .body(body.to_string().replace("DUPLICATE", "ore"));
        assert_problem(&fetch_json(request).await, 400, "duplicate key");
    }
}

#[tokio::test]
async fn malformed_command_of_a_batch_fails_alone() {
    let cluster = HttpCluster::start(1);
    let build_command = |key: Value| json!({"region": 0, "key": generate_command_key(), "operations": [{"type": "get", "key": key}]});
    for (commands, expected_statuses) in [
        (
            json!([
                build_command(json!(-1)),
                build_command(json!("map")),
                null,
                build_command(json!("map"))
            ]),
            json!([400, null, 400, null]),
        ),
        (json!([{"region": "0"}]), json!([400])),
    ] {
        let request = cluster.build_request(Method::POST, "/v1/commands");
        let (status, body) =
            fetch_json(request.body(json!({"commands": commands}).to_string())).await;
        assert_eq!(status, 200, "{body}");
        let results = body["results"].as_array().unwrap().iter();
        let statuses: Value = results
            .map(|result| result["problem"]["status"].clone())
            .collect();
        assert_eq!(statuses, expected_statuses, "{body}");
    }
    assert_eq!(
        cluster.client.read_feed(0, 0).await.unwrap().entries.len(),
        2
    );
}

#[tokio::test]
async fn readers_of_an_unavailable_region_do_not_block_reads_of_another() {
    let mut cluster = HttpCluster::start(5);
    for (region, nodes) in [(0, [0, 1, 2]), (1, [3, 4, 2])] {
        poll_until(async || {
            cluster
                .client
                .move_region(region, &nodes)
                .await
                .unwrap()
                .is_complete
        })
        .await;
    }
    cluster.nodes.truncate(3);
    poll_until(async || cluster.get_json("/v1/regions/0/cells").await.0 == 200).await;
    let mut streams = Vec::new();
    for _ in 0..64 {
        streams.push(send_head(&cluster, "GET /v1/regions/1/cells", "Accept: */*").await);
    }
    for _ in 0..5 {
        for path in [
            "regions/0/cells",
            "regions/0/feed",
            "map?regions=0&resolution=1",
        ] {
            let (status, body) = cluster.get_json(&format!("/v1/{path}")).await;
            assert_eq!(status, 200, "{path}: {body}");
        }
    }
}

#[tokio::test]
async fn stalled_bodies_of_several_tokens_do_not_block_the_commands_of_another() {
    let mut cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.io_timeout_ms = NonZeroU32::new(600_000).unwrap();
    });
    let bootstrap_token = cluster.client_config.token.clone();
    let mut tokens = Vec::new();
    for name in ["first", "second", "third"] {
        tokens.push(create_token(&cluster, name, &[Scope::Command]).await);
    }
    let headers = format!("Content-Length: {MAX_BODY_BYTES}\r\nExpect: 100-continue");
    let mut streams = Vec::new();
    for token in tokens {
        cluster.client_config.token = token;
        for _ in 0..16 {
            let mut stream = send_head(&cluster, "POST /v1/commands", &headers).await;
            read_status(&mut stream).await.unwrap();
            streams.push(stream);
        }
    }
    cluster.client_config.token = bootstrap_token;
    let operations = [json!({"type": "get", "key": "map"})];
    let (status, body) = cluster.post_new_command(json!(operations)).await;
    assert_eq!(status, 200, "{body}");
    let stream_result = (cluster.client).execute_operations(0, parse_operations(operations));
    stream_result.await.unwrap();
}

#[tokio::test]
async fn only_a_body_that_progresses_outlasts_the_io_timeout() {
    const STEP_COUNT: usize = 120;
    let cluster = HttpCluster::start_with_config(1, |http| {
        http.limits.io_timeout_ms = NonZeroU32::new(5000).unwrap();
    });
    let send_slowly = async |request_line, step_bytes| {
        let header = format!("Content-Length: {}", STEP_COUNT * step_bytes);
        let mut stream = send_head(&cluster, request_line, &header).await;
        let (mut reader, mut writer) = stream.split();
        let write_body = async {
            for _ in 0..STEP_COUNT {
                tokio::time::sleep(Duration::from_millis(100)).await;
                writer.write_all(&vec![b'x'; step_bytes]).await.ok()?;
            }
            std::future::pending::<Option<()>>().await
        };
        let mut first_byte = [0];
        tokio::select! {
            _ = reader.peek(&mut first_byte) => {}
            _ = write_body => {}
        }
        read_status(&mut stream).await
    };
    let statuses = tokio::join!(
        send_slowly("PUT /v1/world/creation", 64 << 10),
        send_slowly("PUT /v1/world/creation", 1),
        send_slowly("POST /v1/commands", 16 << 10),
        send_slowly("POST /v1/commands", 1),
    );
    assert_eq!(statuses, (Some(400), Some(408), Some(400), Some(408)));
}
