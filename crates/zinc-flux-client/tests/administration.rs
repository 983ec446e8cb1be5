//! The errors of administrative calls, against a mock node.

use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use zinc_flux_client::api::{NodeState, Scope};
use zinc_flux_client::{Client, ClientConfig, ClientError};

const REMOVED_REGION: u32 = 7;

/// Answers with the next of `statuses` and a problem document, or with nothing for status 0.
async fn serve_request(
    socket: TcpStream,
    statuses: &mut impl Iterator<Item = u16>,
) -> std::io::Result<()> {
    let (mut socket, mut head) = (BufReader::new(socket), String::new());
    while socket.read_line(&mut head).await? > "\r\n".len() {}
    let length = (head.lines()).find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    socket.read_exact(&mut body).await?;
    if head.starts_with("HEAD /healthz") {
        let response = b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
        return socket.write_all(response).await;
    }
    let Some(status @ 1..) = statuses.next() else {
        return Ok(());
    };
    let code = if status == 410 && head.contains(&format!("/regions/{REMOVED_REGION}/")) {
        "region_removed"
    } else {
        "test"
    };
    let body = json!({"status": status, "type": "", "title": "", "code": code, "detail": ""});
    let response = format!("HTTP/1.1 {status} Test\r\nConnection: close\r\n\r\n{body}");
    socket.write_all(response.as_bytes()).await
}

/// Returns a client whose node repeats `statuses`. It retries only if there are several.
async fn create_client(statuses: &[u16]) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut config = ClientConfig::new([url], "token");
    config.retry_timeout = Duration::from_secs(if statuses.len() > 1 { 600 } else { 0 });
    let mut statuses = Vec::from(statuses).into_iter().cycle();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            serve_request(socket, &mut statuses).await.unwrap();
        }
    });
    Client::new(config).unwrap()
}

async fn list_change_errors(statuses: &[u16]) -> [ClientError; 5] {
    let client = create_client(statuses).await;
    [
        client.set_tick_rate(0, 1.0).await.err(),
        client.revoke_token("gateway").await.err(),
        client.create_token("gateway", &[Scope::Read]).await.err(),
        client.set_node_state(0, NodeState::Removed).await.err(),
        client.scan_registry(true).await.err(),
    ]
    .map(Option::unwrap)
}

fn is_outcome_unknown(error: &ClientError) -> bool {
    matches!(error, ClientError::OutcomeUnknown { .. })
}

#[tokio::test]
async fn change_that_may_have_executed_has_an_unknown_outcome() {
    for statuses in [&[503][..], &[500], &[0], &[410], &[503, 401], &[0, 403]] {
        for error in list_change_errors(statuses).await {
            assert!(is_outcome_unknown(&error), "{statuses:?}: {error:?}");
        }
    }
}

#[tokio::test]
async fn change_with_a_malformed_result_has_an_unknown_outcome() {
    let client = create_client(&[200]).await;
    let error = (client.set_node_state(0, NodeState::Removed).await).unwrap_err();
    assert!(is_outcome_unknown(&error), "{error:?}");
}

#[tokio::test]
async fn refused_change_returns_its_problem() {
    for statuses in [&[429][..], &[401], &[429, 403], &[503, 409], &[0, 400]] {
        for error in list_change_errors(statuses).await {
            assert_eq!(error.get_status(), statuses.last().copied(), "{error:?}");
        }
    }
}

#[tokio::test]
async fn failed_read_or_audit_stays_retryable() {
    let client = create_client(&[503]).await;
    assert!(client.list_tokens().await.unwrap_err().is_retryable());
    assert!(client.run_audit(true).await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn recovery_keeps_the_unknown_outcome_of_its_first_request() {
    for (status, is_unknown) in [(0, true), (503, true), (409, false)] {
        let client = create_client(&[status]).await;
        let error = (client.recover_region(0, Default::default()).await).unwrap_err();
        assert_eq!(is_outcome_unknown(&error), is_unknown, "{error:?}");
    }
}

#[tokio::test]
async fn change_of_a_removed_region_is_refused_unless_an_earlier_attempt_may_have_executed() {
    for (statuses, is_unknown) in [(&[410][..], false), (&[503, 410], true)] {
        let client = create_client(statuses).await;
        let error = client.set_tick_rate(REMOVED_REGION, 1.0).await.unwrap_err();
        assert_eq!(is_outcome_unknown(&error), is_unknown, "{error:?}");
    }
}
