//! The errors of administrative calls, against a mock node.

use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use zinc_flux_client::api::{NodeState, RecoveryRequest, Scope};
use zinc_flux_client::{Client, ClientConfig, ClientError};

const REMOVED_REGION: u32 = 7;
const FUTURE_KEY_REGION: u32 = 8;
const CHANGING_REGION: u32 = 9;

/// Answers with the next of `statuses` and a problem document, or with nothing for status 0. A dry
/// run succeeds, and the repair must have its revision.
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
    if String::from_utf8_lossy(&body).contains(r#""dry_run":true"#) {
        let report = json!({"survivor": 0, "replicas": [], "unreachable_nodes": [], "risks": [],
            "is_applied": false, "revision": "3-4"});
        let response = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{report}");
        return socket.write_all(response.as_bytes()).await;
    }
    let is_repair = head.contains("/recover");
    assert_eq!(head.contains("?revision=3-4 "), is_repair, "{head}");
    let Some(status @ 1..) = statuses.next() else {
        return Ok(());
    };
    let code = if status == 410 && head.contains(&format!("/regions/{REMOVED_REGION}/")) {
        "region_removed"
    } else if status == 400 && head.contains(&format!("/regions/{FUTURE_KEY_REGION}/")) {
        "key_in_future"
    } else if status == 409 && head.contains(&format!("/regions/{CHANGING_REGION}/")) {
        "revision_changed"
    } else {
        "test"
    };
    let body = json!({"status": status, "type": "", "title": "", "code": code, "detail": ""});
    let response = format!("HTTP/1.1 {status} Test\r\nConnection: close\r\n\r\n{body}");
    socket.write_all(response.as_bytes()).await
}

/// Returns a client whose node repeats `statuses`. It retries only if there are several.
async fn create_client(statuses: &[u16]) -> Client {
    Client::new(start_mock_node(statuses).await).unwrap()
}

async fn start_mock_node(statuses: &[u16]) -> ClientConfig {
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
    config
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

#[tokio::test]
async fn future_key_is_refused_unless_an_earlier_attempt_may_have_executed() {
    for (statuses, is_unknown) in [(&[400][..], false), (&[0, 400], true), (&[503, 400], true)] {
        let client = create_client(statuses).await;
        let error = (client.set_tick_rate(FUTURE_KEY_REGION, 1.0).await).unwrap_err();
        assert_eq!(is_outcome_unknown(&error), is_unknown, "{error:?}");
    }
}

#[tokio::test]
async fn conflict_after_a_lost_response_to_a_repair_is_no_refusal() {
    let request = RecoveryRequest::default();
    for (statuses, is_unknown) in [(&[0, 409, 409][..], true), (&[429, 409, 409], false)] {
        let client = create_client(statuses).await;
        let error = client.recover_region(0, request.clone()).await.unwrap_err();
        assert_eq!(is_outcome_unknown(&error), is_unknown, "{error:?}");
    }
}

#[tokio::test]
async fn repair_is_repeated_for_a_changed_revision() {
    for (statuses, is_unknown) in [(&[409, 403][..], false), (&[0, 409, 403], true)] {
        let client = create_client(statuses).await;
        let error = (client
            .recover_region(CHANGING_REGION, Default::default())
            .await)
            .unwrap_err();
        let status = match &error {
            ClientError::OutcomeUnknown { cause, .. } => cause.get_status(),
            error => error.get_status(),
        };
        assert_eq!(
            (is_outcome_unknown(&error), status),
            (is_unknown, Some(403))
        );
    }
}

#[tokio::test]
async fn refused_connection_is_no_attempt_that_may_have_executed() {
    // A bound socket that does not listen refuses connections.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let stopped_url = format!("http://{}", socket.local_addr().unwrap());
    let config = start_mock_node(&[410, 410]).await;
    // Each client starts at a random node.
    for _ in 0..16 {
        let mut config = config.clone();
        config.urls.insert(0, stopped_url.clone());
        let client = Client::new(config).unwrap();
        let error = client.resume_region(REMOVED_REGION).await.unwrap_err();
        assert_eq!(error.get_status(), Some(410), "{error:?}");
    }
    let mut config = ClientConfig::new([stopped_url], "token");
    config.retry_timeout = Duration::ZERO;
    let client = Client::new(config).unwrap();
    for error in [
        client.resume_region(0).await.unwrap_err(),
        client.scan_registry(true).await.unwrap_err(),
    ] {
        assert!(matches!(error, ClientError::Transport { .. }), "{error:?}");
    }
}
