//! Oversized, frequent and slow clients.

use std::num::NonZeroU32;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use zinc_flux_client::api::limits::MAX_BODY_BYTES;

use super::*;

/// Opens a connection with a small receive buffer and sends only the head of a request.
async fn send_head(cluster: &HttpCluster, request_line: &str, header: &str) -> TcpStream {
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
async fn read_status(stream: &mut TcpStream) -> Option<u16> {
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
    streams.push(
        TcpStream::connect(cluster.get_http_config().listen_address)
            .await
            .unwrap(),
    );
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
