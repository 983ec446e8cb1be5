//! Read streams, through the Rust client and through a plain socket.

use serde::Serialize;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use zinc_flux_client::ClientError;
use zinc_flux_client::api::binary::{self, ReadTarget};
use zinc_flux_client::api::{Scope, StateValue};

use super::*;

fn build_put(account: Option<u64>, key: &str, value: Vec<u8>) -> Operation {
    Operation::Put {
        account: account.map(Into::into),
        key: key.to_owned(),
        value: StateValue(value),
        expected_version: None,
    }
}

fn convert_to_response(result: &Result<impl Serialize, ClientError>) -> (u16, Value) {
    match result {
        Ok(value) => (200, json!(value)),
        Err(error) => (error.get_status().unwrap(), json!(error.as_problem())),
    }
}

#[tokio::test]
async fn every_node_gives_the_results_of_plain_requests() {
    let cluster = HttpCluster::start(3);
    let offer = json!({"type": "offer", "account": "7", "offer": "1", "to_account": "8", "give": {"ore": "1"}});
    let mut operations =
        parse_operations([build_mine(7, 5), build_mine(8, 1), build_mine(42, 1), offer]);
    operations.extend([Some(7), None].map(|account| build_put(account, "name", vec![1, 2])));
    for operations in [operations, parse_operations([build_carry(1)])] {
        (cluster.client.execute_operations(0, operations).await).unwrap();
    }
    poll_until(async || cluster.get_json("/v1/regions/1/accounts/42").await.0 == 200).await;
    let accounts = [(0, 7), (0, 42), (1, 42), (0, 9), (99, 7), (0, 8)];
    let entries = [
        (Some(7), "name"),
        (Some(7), "x"),
        (Some(42), "name"),
        (None, "name"),
        (None, "x"),
    ];
    for url in &cluster.client_config.urls {
        let client = cluster.create_client(|config| {
            (config.urls, config.routes_to_leaders) = (vec![url.clone()], false);
        });
        let mut statuses = Vec::new();
        for (result, (region, account)) in client.get_accounts(accounts).await.iter().zip(accounts)
        {
            let path = format!("/v1/regions/{region}/accounts/{account}");
            let expected = cluster.get_json(&path).await;
            assert_eq!(convert_to_response(result), expected);
            statuses.push(expected.0);
        }
        let results = client.read_states(entries.map(|(account, key)| (0, account, key)));
        for (result, (account, key)) in results.await.iter().zip(entries) {
            let parameter = account.map_or(String::new(), |id| format!("&account={id}"));
            let path = format!("/v1/regions/0/state?key={key}{parameter}");
            let expected = cluster.get_json(&path).await;
            assert_eq!(convert_to_response(result), expected);
            statuses.push(expected.0);
        }
        assert_eq!(
            statuses,
            [200, 404, 200, 404, 404, 200, 200, 404, 404, 200, 404]
        );
    }
}

#[tokio::test]
async fn reads_of_more_than_a_region_retains_succeed_and_log_nothing() {
    const VALUE_BYTES: usize = 32 << 10;
    let cluster = HttpCluster::start(3);
    let client = &cluster.client;
    for account in 0..5 {
        let mut operations = parse_operations([build_mine(account, 1)]);
        operations.push(build_put(
            Some(account),
            "map",
            vec![account as u8; VALUE_BYTES],
        ));
        client.execute_operations(0, operations).await.unwrap();
    }
    let last_sequence = client.read_feed(0, 0).await.unwrap().last_sequence;
    let results = client.read_states((0..3000).map(|index| (0, Some(index % 5), "map")));
    for (index, result) in results.await.into_iter().enumerate() {
        assert!(result.unwrap().value.0 == [(index % 5) as u8; VALUE_BYTES]);
    }
    assert_eq!(
        client.read_feed(0, 0).await.unwrap().last_sequence,
        last_sequence
    );
}

#[tokio::test]
async fn concurrent_reads_see_every_acknowledged_command_across_a_failover() {
    let mut cluster = HttpCluster::start(3);
    for expected_balance in 1..=20 {
        let mine = parse_operations([build_mine(42, 1)]);
        cluster.client.execute_operations(0, mine).await.unwrap();
        if expected_balance == 10 {
            cluster.kill_leader();
        }
        for result in cluster.client.get_accounts([(0, 42); 2000]).await {
            assert_eq!(result.unwrap().get_balance("ore"), expected_balance);
        }
    }
}

/// Returns the number and the status of the next reply, which answers one read.
async fn read_status(socket: &mut BufReader<TcpStream>) -> (u64, u16) {
    let mut body = vec![0; socket.read_u32_le().await.unwrap() as usize];
    socket.read_exact(&mut body).await.unwrap();
    if let Some((index, _)) = binary::split_value_reply(&body) {
        return (index, 200);
    }
    let reply = binary::decode_reply(&body).unwrap();
    (reply.indexes[0], reply.problem.unwrap().status)
}

#[tokio::test]
async fn bad_messages_and_a_revocation_get_their_status() {
    let cluster = HttpCluster::start(1);
    assert_problem(&cluster.get_json("/v1/reads/stream").await, 426, "Upgrade");
    cluster.post_new_command(json!([build_mine(42, 1)])).await;
    let token = (cluster.client.create_token("viewer", &[Scope::Read]).await).unwrap();
    wait_until(|| !cluster.nodes[0].get_cluster_view().tokens.is_empty());
    let socket = TcpStream::connect(cluster.get_http_config().listen_address).await;
    let (mut socket, mut head) = (BufReader::new(socket.unwrap()), String::new());
    let mut read = Vec::new();
    binary::encode_read(0, &ReadTarget::Account(42.into()), &mut read);
    let request = format!(
        "GET /v1/reads/stream HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\
         Connection: upgrade\r\nUpgrade: zinc-flux-binary-reads\r\n\r\n"
    );
    (socket
        .write_all(&[request.as_bytes(), &read].concat())
        .await)
        .unwrap();
    while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    assert!(head.starts_with("HTTP/1.1 101 "), "{head}");
    assert_eq!(read_status(&mut socket).await, (0, 200));

    socket.write_all(&binary::PING).await.unwrap();
    assert_eq!(socket.read_u32_le().await.unwrap(), 0);
    socket.write_all(&[1, 0, 0, 0, 9]).await.unwrap();
    assert_eq!(read_status(&mut socket).await, (1, 400));
    socket.write_all(&read).await.unwrap();
    assert_eq!(read_status(&mut socket).await, (2, 200));

    cluster.client.revoke_token("viewer").await.unwrap();
    wait_until(|| cluster.nodes[0].get_cluster_view().tokens.is_empty());
    socket.write_all(&read).await.unwrap();
    assert_eq!(read_status(&mut socket).await, (3, 401));
    socket.write_all(&[0xff; 4]).await.unwrap();
    assert_eq!(read_status(&mut socket).await, (4, 413));
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
}
