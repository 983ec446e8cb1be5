//! The Rust client's batching and retries.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use futures_util::future::{join_all, try_join_all};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use zinc_flux::audit::AuditVerdict;
use zinc_flux_client::ClientError;
use zinc_flux_client::api::{Command, TopologyChange, binary};

use super::*;
use crate::support::{INITIAL_CELL_UNITS, check_conservation};

#[tokio::test]
async fn concurrent_players_never_overdraw_a_cell() {
    let cluster = HttpCluster::start(3);
    let amount = 999;
    let commands = (0..3000).map(|account| {
        cluster
            .client
            .execute_operations(0, parse_operations([build_mine(account, amount)]))
    });
    let (applied, refused): (Vec<_>, Vec<_>) = join_all(commands)
        .await
        .into_iter()
        .partition(Result::is_ok);
    assert_eq!(applied.len() as u64, INITIAL_CELL_UNITS / amount);
    assert!(
        refused
            .into_iter()
            .all(|result| result.unwrap_err().get_status() == Some(409))
    );
    assert_eq!(
        check_conservation(&cluster.nodes[0]).account_total,
        applied.len() as u128 * u128::from(amount)
    );
}

#[tokio::test]
async fn duplicates_take_effect_once_across_a_leader_kill() {
    check_duplicates_across_a_leader_kill(HttpCluster::start(3)).await;
}

#[tokio::test]
async fn duplicates_take_effect_once_across_a_leader_kill_over_https() {
    let enable_https = |http: &mut HttpConfig| http.url = http.url.replace("http:", "https:");
    check_duplicates_across_a_leader_kill(HttpCluster::start_with_config(3, enable_https)).await;
}

async fn check_duplicates_across_a_leader_kill(mut cluster: HttpCluster) {
    const PLAYER_COUNT: u64 = 32;
    const COMMAND_COUNT: u64 = 30;
    let (client, completed_count) = (&cluster.client.clone(), &Cell::new(0));
    let players = (0..PLAYER_COUNT).map(|account| async move {
        for _ in 0..COMMAND_COUNT {
            let command = Command {
                region: 0,
                key: generate_command_key(),
                operations: parse_operations([build_mine(account, 1)]),
            };
            let (first, second) = tokio::join!(
                client.execute_command(&command),
                client.execute_command(&command)
            );
            assert_eq!(first.unwrap(), second.unwrap());
            completed_count.update(|count| count + 1);
        }
    });
    tokio::join!(join_all(players), async {
        while completed_count.get() < PLAYER_COUNT * 5 {
            tokio::task::yield_now().await;
        }
        assert!(completed_count.get() < PLAYER_COUNT * COMMAND_COUNT);
        cluster.kill_leader();
    });
    for account in 0..PLAYER_COUNT {
        assert_eq!(cluster.get_ore_balance(0, account).await, COMMAND_COUNT);
    }
}

/// Forwards one direction of a connection, except the commands or replies for which `is_lost`
/// returns true. With `ends_at_loss`, it returns at the first of them.
async fn forward_messages(
    reader: OwnedReadHalf,
    writer: &mut OwnedWriteHalf,
    is_lost: impl Fn(&[u8]) -> bool,
    ends_at_loss: bool,
) -> std::io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(reader), String::new());
    while reader.read_line(&mut head).await? > "\r\n".len() {}
    writer.write_all(head.as_bytes()).await?;
    if !head.contains(binary::PROTOCOL) {
        return tokio::io::copy(&mut reader, writer).await.map(drop);
    }
    loop {
        let length = reader.read_u32_le().await?;
        let mut body = vec![0; length as usize];
        reader.read_exact(&mut body).await?;
        if body.is_empty() || !is_lost(&body) {
            (writer.write_all(&[&length.to_le_bytes()[..], &body].concat())).await?;
        } else if ends_at_loss {
            return Ok(());
        }
    }
}

/// Starts a proxy that closes the connection in place of the first reply to an applied command.
async fn start_lossy_proxy(node_address: SocketAddr) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let loss = Arc::new(OnceLock::new());
    tokio::spawn(async move {
        loop {
            let (mut client_reader, mut client_writer) =
                listener.accept().await.unwrap().0.into_split();
            let (node_reader, mut node_writer) =
                TcpStream::connect(node_address).await.unwrap().into_split();
            let loss = loss.clone();
            tokio::spawn(
                async move { tokio::io::copy(&mut client_reader, &mut node_writer).await },
            );
            tokio::spawn(async move {
                let is_lost = |body: &[u8]| {
                    binary::decode_reply(body).unwrap().applied.is_some() && loss.set(()).is_ok()
                };
                forward_messages(node_reader, &mut client_writer, is_lost, true).await
            });
        }
    });
    url
}

#[tokio::test]
async fn a_lost_reply_is_retried_or_reported_as_unknown() {
    let mut cluster = HttpCluster::start(1);
    cluster.client_config.routes_to_leaders = false;
    let node_address = cluster.get_http_config().listen_address;
    let operations = parse_operations([build_mine(42, 5)]);

    let urls = vec![start_lossy_proxy(node_address).await];
    let client = cluster.create_client(|config| config.urls = urls);
    client
        .execute_operations(0, operations.clone())
        .await
        .unwrap();
    assert_eq!(
        client.get_account(0, 42).await.unwrap().get_balance("ore"),
        5
    );

    let urls = vec![start_lossy_proxy(node_address).await];
    let single_attempt_client = cluster
        .create_client(|config| (config.urls, config.retry_timeout) = (urls, Duration::ZERO));
    let result = single_attempt_client
        .execute_operations(0, operations.clone())
        .await;
    let Err(ClientError::OutcomeUnknown { key, .. }) = result else {
        panic!("expected OutcomeUnknown, got {result:?}");
    };
    client
        .execute_command(&Command {
            region: 0,
            key,
            operations,
        })
        .await
        .unwrap();
    assert_eq!(
        client.get_account(0, 42).await.unwrap().get_balance("ore"),
        10
    );
}

#[tokio::test]
async fn a_removed_region_resolves_a_command_whose_reply_was_lost() {
    let mut cluster = HttpCluster::start(1);
    let removal = TopologyChange::RemoveRegion {
        region: 0,
        heir: 1,
        destination: Some(zinc_flux_api::CellDestination::Cell(0)),
    };
    let progress = cluster.client.change_topology(&removal).await.unwrap();
    poll_until(async || {
        let result = cluster.client.await_topology_change(progress.version).await;
        result.unwrap().is_complete
    })
    .await;
    cluster.client_config.routes_to_leaders = false;
    let urls = vec![start_lossy_proxy(cluster.get_http_config().listen_address).await];
    let client = cluster.create_client(|config| config.urls = urls);
    let operations = parse_operations([build_mine(42, 5)]);
    let error = client.execute_operations(0, operations).await.unwrap_err();
    assert_eq!(error.get_status(), Some(404), "{error}");
}

#[tokio::test]
async fn splits_batches_at_the_body_limit_and_bounds_its_queue() {
    let cluster = HttpCluster::start(1);
    let put =
        parse_operations([json!({"type": "put", "key": "map", "value": "AAAA".repeat(20_000)})]);
    try_join_all((0..60).map(|_| cluster.client.execute_operations(0, put.clone())))
        .await
        .unwrap();

    let client = cluster.create_client(|config| config.max_pending_command_count = 2);
    let results = join_all(
        (0..3).map(|_| client.execute_operations(0, parse_operations([build_mine(42, 1)]))),
    )
    .await;
    assert_eq!(results[2], Err(ClientError::QueueFull));
    assert_eq!(cluster.get_ore_balance(0, 42).await, 2);
}

/// Starts a proxy that answers one probe, leaves the next two connections unanswered, and forwards
/// all later ones.
async fn start_pausing_proxy(node_address: SocketAddr) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let accept_connection = async || listener.accept().await.unwrap().0;
        let (mut probe, mut request) = (accept_connection().await, [0; 4096]);
        let length = probe.read(&mut request).await.unwrap();
        assert!(request[..length].starts_with(b"HEAD /healthz"));
        let reply = b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n";
        probe.write_all(reply).await.unwrap();
        let _silent_connections = [accept_connection().await, accept_connection().await];
        loop {
            let mut client = accept_connection().await;
            let mut node = TcpStream::connect(node_address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut node).await },
            );
        }
    });
    url
}

#[tokio::test]
async fn an_audit_is_retried_if_its_node_becomes_silent() {
    let cluster = HttpCluster::start(1);
    let urls = vec![start_pausing_proxy(cluster.get_http_config().listen_address).await];
    let client = cluster.create_client(|config| {
        (config.urls, config.routes_to_leaders) = (urls, false);
    });
    let audit = client.run_audit(false).await.unwrap();
    assert_eq!(audit.verdict, AuditVerdict::Balanced);
}

/// Starts a proxy that drops commands, and nothing else, if it is the first to set `loss`.
async fn start_discarding_proxy(node_address: SocketAddr, loss: Arc<OnceLock<String>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let own_url = url.clone();
    tokio::spawn(async move {
        loop {
            let (client_reader, mut client_writer) =
                listener.accept().await.unwrap().0.into_split();
            let (mut node_reader, mut node_writer) =
                TcpStream::connect(node_address).await.unwrap().into_split();
            let (loss, url) = (loss.clone(), own_url.clone());
            tokio::spawn(
                async move { tokio::io::copy(&mut node_reader, &mut client_writer).await },
            );
            tokio::spawn(async move {
                let is_lost = |_: &[u8]| *loss.get_or_init(|| url.clone()) == url;
                forward_messages(client_reader, &mut node_writer, is_lost, false).await
            });
        }
    });
    url
}

#[tokio::test]
async fn a_command_is_repeated_elsewhere_if_its_node_answers_only_pings() {
    let cluster = HttpCluster::start(1);
    let (address, loss) = (cluster.get_http_config().listen_address, Arc::default());
    let urls =
        join_all([&loss; 2].map(|loss| start_discarding_proxy(address, Arc::clone(loss)))).await;
    let client =
        cluster.create_client(|config| (config.urls, config.routes_to_leaders) = (urls, false));
    let command = client.execute_operations(0, parse_operations([build_mine(42, 5)]));
    tokio::time::timeout(TIMEOUT, command)
        .await
        .unwrap()
        .unwrap();
    assert!(loss.get().is_some());
    assert_eq!(cluster.get_ore_balance(0, 42).await, 5);
}
