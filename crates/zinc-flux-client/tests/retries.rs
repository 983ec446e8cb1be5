//! The client's retries and transports, against a mock node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};
use zinc_flux_client::api::limits::MAX_BATCH_GET_COUNT;
use zinc_flux_client::api::{Command, Operation, binary};
use zinc_flux_client::{Client, ClientConfig, ClientError};

const SWITCHING_PROTOCOLS: u16 = 101;
const RETRY_AFTER_MS: u64 = 20;
/// A responder's status for 503 with the code `overloaded`.
const OVERLOADED: u16 = 599;

/// Returns the status of a command, or `None` to leave it unanswered.
type Responder = Arc<dyn Fn(&Command) -> Option<u16> + Send + Sync>;

fn build_result(status: u16) -> Value {
    match status {
        200 => json!({"applied": {"tick": 1, "outputs": []}}),
        OVERLOADED => {
            json!({"problem": {"status": 503, "type": "", "title": "", "code": "overloaded", "detail": ""}})
        }
        429 => {
            json!({"problem": {"status": status, "type": "", "title": "", "code": "not_admitted", "detail": "", "retry_after_ms": RETRY_AFTER_MS}})
        }
        _ => {
            json!({"problem": {"status": status, "type": "", "title": "", "code": "test", "detail": ""}})
        }
    }
}

async fn serve_stream(
    mut socket: BufReader<TcpStream>,
    get_status: Responder,
) -> std::io::Result<()> {
    let (mut indexes, mut unanswered_get_count) = (0.., 0);
    loop {
        let mut body = vec![0; socket.read_u32_le().await? as usize];
        socket.read_exact(&mut body).await?;
        if unanswered_get_count >= MAX_BATCH_GET_COUNT {
            return std::future::pending().await;
        }
        let mut reply = json!({});
        if let Ok(command) = binary::decode_command(&body, Vec::new()) {
            let index = indexes.next();
            if let Some(status) = get_status(&command) {
                reply = build_result(status);
                reply["indexes"] = json!([index]);
            } else {
                unanswered_get_count += command.count_gets();
            }
        }
        let mut message = Vec::new();
        binary::encode_reply(&serde_json::from_value(reply)?, &mut message);
        socket.write_all(&message).await?;
    }
}

async fn serve_request(
    socket: TcpStream,
    upgrade_status: u16,
    get_status: Responder,
) -> std::io::Result<()> {
    let (mut socket, mut head) = (BufReader::new(socket), String::new());
    while socket.read_line(&mut head).await? > "\r\n".len() {}
    let length = head
        .lines()
        .find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    socket.read_exact(&mut body).await?;
    let (status, body) = if head.starts_with("POST /v1/commands ") {
        let mut batch: Value = serde_json::from_slice(&body)?;
        let commands: Vec<Command> = serde_json::from_value(batch["commands"].take())?;
        let Some(statuses): Option<Vec<_>> = commands.iter().map(&*get_status).collect() else {
            return std::future::pending().await;
        };
        let results = statuses.into_iter().map(build_result);
        (200, json!({"results": Vec::from_iter(results)}).to_string())
    } else if let Some(rest) = head.strip_prefix("GET /v1/regions/0/state?key=name&account=") {
        let account: u64 = rest.split(' ').next().unwrap().parse().unwrap();
        (200, json!({"version": account, "value": ""}).to_string())
    } else {
        (upgrade_status, String::new())
    };
    socket
        .write_all(format!("HTTP/1.1 {status} Test\r\n\r\n{body}").as_bytes())
        .await?;
    match status {
        SWITCHING_PROTOCOLS => serve_stream(socket, get_status).await,
        _ => Ok(()),
    }
}

async fn start_mock_node(
    upgrade_status: u16,
    get_status: impl Fn(&Command) -> Option<u16> + Send + Sync + 'static,
) -> ClientConfig {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let get_status: Responder = Arc::new(get_status);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve_request(socket, upgrade_status, get_status.clone()));
        }
    });
    let mut config = ClientConfig::new([url], "token");
    config.routes_to_leaders = false;
    config
}

#[tokio::test]
async fn commands_use_batches_if_a_proxy_forbids_the_upgrade() {
    let client = Client::new(start_mock_node(403, |_| Some(200)).await).unwrap();
    assert_eq!(client.execute_operations(0, vec![]).await.unwrap().tick, 1);
}

#[tokio::test]
async fn reads_use_plain_requests_if_a_proxy_forbids_the_upgrade() {
    let client = Client::new(start_mock_node(403, |_| None).await).unwrap();
    let entry = client.read_account_state(0, 7, "name").await;
    assert_eq!(entry.unwrap().version, 7);
    let entries = client.read_states((0..100).map(|account| (0, Some(account), "name")));
    let versions = entries
        .await
        .into_iter()
        .map(|entry| entry.unwrap().version);
    assert!(versions.eq(0..100));
}

#[tokio::test]
async fn a_read_without_an_answer_has_no_unknown_outcome() {
    let mut config = start_mock_node(503, |_| None).await;
    config.retry_timeout = Duration::from_millis(50);
    let error = Client::new(config).unwrap().get_account(0, 7).await;
    assert!(
        matches!(error, Err(ClientError::Transport { .. })),
        "{error:?}"
    );
}

#[tokio::test]
async fn an_unanswered_region_occupies_few_batch_connections() {
    let (sender, mut batches) = tokio::sync::mpsc::unbounded_channel();
    // A batch blocks at its first command.
    let config = start_mock_node(403, move |command| {
        if command.region == 0 {
            let _ = sender.send(());
        }
        (command.region != 0).then_some(200)
    });
    let client = Client::new(config.await).unwrap();
    let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
    for _ in 0..100 {
        let silent_client = client.clone();
        tasks.spawn(async move { silent_client.execute_operations(0, vec![]).await });
        // Another region is not delayed, and its result separates the batches.
        client.execute_operations(1, vec![]).await.unwrap();
    }
    // The limit grows with time, so it holds at any speed.
    let (batch_count, duration) = (batches.len() as u128, start_time.elapsed());
    assert!(
        batch_count <= 2 + duration.as_millis() / 250,
        "{batch_count} batches in {duration:?}"
    );
    // Lost batches do not hold back the later commands.
    for _ in 0..3 {
        batches.recv().await.unwrap();
    }
}

#[tokio::test]
async fn a_command_behind_unanswered_batches_is_not_sent_after_the_retry_timeout() {
    // A `retry_timeout` of zero permits one attempt.
    for (retry_timeout, is_sent) in [(Duration::from_nanos(1), false), (Duration::ZERO, true)] {
        let (sender, mut batches) = tokio::sync::mpsc::unbounded_channel();
        let mut config = start_mock_node(403, move |command| {
            let _ = sender.send(());
            (!command.operations.is_empty()).then_some(200)
        })
        .await;
        (config.retry_timeout, config.command_attempt_timeout) =
            (retry_timeout, Duration::from_secs(60));
        let (client, mut tasks) = (Client::new(config).unwrap(), JoinSet::new());
        for _ in 0..2 {
            let client = client.clone();
            tasks.spawn(async move { client.execute_operations(0, vec![]).await });
            batches.recv().await.unwrap();
        }
        let get: Operation = serde_json::from_value(json!({"type": "get", "key": "map"})).unwrap();
        let result = client.execute_operations(0, vec![get]).await;
        assert_eq!(
            (result.is_ok(), !batches.is_empty()),
            (is_sent, is_sent),
            "{result:?}"
        );
    }
}

fn create_command(client: &Client, region: u32) -> Command {
    Command {
        region,
        key: client.generate_key(region),
        operations: vec![],
    }
}

#[tokio::test]
async fn a_batch_beyond_the_capacity_returns_each_outcome_at_its_index() {
    for upgrade_status in [SWITCHING_PROTOCOLS, 403] {
        let get_status = |command: &Command| Some([200, 409, 422][command.region as usize]);
        let mut config = start_mock_node(upgrade_status, get_status).await;
        config.max_pending_command_count = 16;
        let client = Client::new(config).unwrap();
        let mut commands = Vec::from_iter((0..200).map(|index| create_command(&client, index % 3)));
        commands[199].key.0 = 1;
        let mut outcomes = client.execute_commands(&commands).await;
        assert!(matches!(outcomes.pop(), Some(Err(ClientError::Invalid(_)))));
        let statuses = (outcomes.iter()).map(|outcome| {
            outcome
                .as_ref()
                .map_or_else(ClientError::get_status, |_| Some(200))
        });
        assert!(statuses.eq(commands[..199].iter().map(get_status)));
    }
}

#[tokio::test]
async fn a_pipeline_keeps_the_outcomes_that_its_caller_has_not_consumed() {
    let client = Client::new(start_mock_node(SWITCHING_PROTOCOLS, |_| Some(200)).await).unwrap();
    let (mut pipeline, mut contexts) = (client.create_pipeline(), Vec::new());
    for context in 0..100 {
        (pipeline.submit_command(&create_command(&client, 0), context)).unwrap();
        if context % 3 == 2 {
            contexts.push(pipeline.receive_outcomes().await.next().unwrap().0);
        }
    }
    while !pipeline.is_empty() {
        contexts.extend(pipeline.receive_outcomes().await.map(|outcome| outcome.0));
    }
    assert_eq!(contexts, Vec::from_iter(0..100));
    assert_eq!(pipeline.receive_outcomes().await.count(), 0);
}

#[test]
fn the_end_of_a_runtime_leaves_outcomes_unknown_and_the_client_usable() {
    let create_runtime = || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().build().unwrap()
    };
    let (runtime, first_runtime) = (create_runtime(), create_runtime());
    let mut config = runtime.block_on(start_mock_node(SWITCHING_PROTOCOLS, |_| Some(200)));
    config.max_pending_command_count = 2;
    let client = Client::new(config).unwrap();
    let (mut pipeline, mut keys) = (client.create_pipeline(), Vec::new());
    // The dispatcher takes the first command, and the second stays in its queue.
    for is_taken in [true, false] {
        first_runtime.block_on(async {
            let command = create_command(&client, 0);
            pipeline.submit_command(&command, command.key).unwrap();
            keys.push(command.key);
            if is_taken {
                tokio::task::yield_now().await;
            }
        });
    }
    drop(first_runtime);
    runtime.block_on(async {
        for (expected_key, outcome) in pipeline.receive_outcomes().await {
            assert!(
                matches!(outcome, Err(ClientError::OutcomeUnknown { key, .. }) if key == expected_key)
            );
            keys.retain(|&key| key != expected_key);
        }
        assert_eq!(keys, []);
        assert_eq!(client.execute_operations(0, vec![]).await.unwrap().tick, 1);
    });
}

#[tokio::test]
async fn an_admitted_command_keeps_its_capacity_between_attempts() {
    let attempt_count = AtomicUsize::new(0);
    let mut config = start_mock_node(SWITCHING_PROTOCOLS, move |command| {
        let is_unavailable =
            command.region == 0 && attempt_count.fetch_add(1, Ordering::Relaxed) < 3;
        Some(if is_unavailable { 503 } else { 200 })
    })
    .await;
    config.max_pending_command_count = 1;
    let client = Client::new(config).unwrap();
    let submit_until_admitted = async {
        while client.execute_operations(1, vec![]).await == Err(ClientError::QueueFull) {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        biased;
        result = client.execute_operations(0, vec![]) => assert_eq!(result.unwrap().tick, 1),
        () = submit_until_admitted => panic!("a later command took the capacity"),
    }
}

#[tokio::test]
async fn a_queued_command_is_not_sent_after_the_retry_timeout() {
    const MAX_SENT_COUNT: usize = 1 << 15;
    let has_last_command = Arc::new(AtomicBool::new(false));
    let (flag, last_key) = (
        has_last_command.clone(),
        zinc_flux_client::generate_command_key(),
    );
    let command_count = AtomicUsize::new(1);
    // Only the command that fills the region's window is answered, which frees room for the last.
    let mut config = start_mock_node(SWITCHING_PROTOCOLS, move |command| {
        flag.fetch_or(command.key == last_key, Ordering::Relaxed);
        (command_count.fetch_add(1, Ordering::Relaxed) >= MAX_SENT_COUNT).then_some(200)
    })
    .await;
    config.retry_timeout = Duration::ZERO;
    let client = Client::new(config).unwrap();
    let keys = std::iter::repeat_with(zinc_flux_client::generate_command_key);
    let mut tasks = JoinSet::new();
    for key in keys.take(MAX_SENT_COUNT).chain([last_key]) {
        let (client, command) = (
            client.clone(),
            Command {
                region: 0,
                key,
                operations: vec![],
            },
        );
        tasks.spawn(async move { (key, client.execute_command(&command).await) });
    }
    while tasks.join_next().await.unwrap().unwrap().0 != last_key {}
    assert!(!has_last_command.load(Ordering::Relaxed));
}

#[tokio::test]
async fn gets_of_a_silent_region_block_no_other_region() {
    let get_status = |command: &Command| (command.region == 0).then_some(200);
    let mut config = start_mock_node(SWITCHING_PROTOCOLS, get_status).await;
    // Without a second attempt, a blocked command fails.
    (config.retry_timeout, config.command_attempt_timeout) =
        (Duration::ZERO, Duration::from_secs(20));
    let client = Client::new(config).unwrap();
    let get: Operation = serde_json::from_value(json!({"type": "get", "key": "map"})).unwrap();
    let mut tasks = JoinSet::new();
    for (region, get_count) in [(1, 16); 100].into_iter().chain([(0, 0), (0, 16)]) {
        let (client, operations) = (client.clone(), vec![get.clone(); get_count]);
        tasks.spawn(async move { client.execute_operations(region, operations).await });
    }
    for _ in 0..2 {
        assert_eq!(tasks.join_next().await.unwrap().unwrap().unwrap().tick, 1);
    }
}

/// Blocks one overflow stream for each of `silent_region_count` regions, and starts a get in the
/// healthy region 0.
async fn start_get_beside_silent_regions(silent_region_count: u32) -> JoinHandle<u64> {
    let get_status = |command: &Command| (command.region == 0).then_some(200);
    let mut config = start_mock_node(SWITCHING_PROTOCOLS, get_status).await;
    (config.retry_timeout, config.command_attempt_timeout) =
        (Duration::ZERO, Duration::from_secs(60));
    let client = Client::new(config).unwrap();
    let get: Operation = serde_json::from_value(json!({"type": "get", "key": "map"})).unwrap();
    let start_command = |region, get_count| {
        let (client, operations) = (client.clone(), vec![get.clone(); get_count]);
        tokio::spawn(async move {
            let result = client.execute_operations(region, operations).await;
            result.map_or(0, |applied| applied.tick)
        })
    };
    for region in 1..=silent_region_count {
        for _ in 0..100 {
            start_command(region, 16);
        }
    }
    let get_task = start_command(0, 16);
    assert_eq!(start_command(0, 0).await.unwrap(), 1);
    get_task
}

#[tokio::test]
async fn gets_of_three_silent_regions_block_no_other_get() {
    assert_eq!(start_get_beside_silent_regions(3).await.await.unwrap(), 1);
}

/// An open bug: the silent regions own all overflow streams. The mock node never reads the get, so
/// the result is the same for every timeout.
#[tokio::test]
#[should_panic(expected = "the get of the healthy region is blocked")]
async fn gets_of_four_silent_regions_block_no_other_get() {
    let get_task = start_get_beside_silent_regions(4).await;
    let result = tokio::time::timeout(Duration::from_secs(2), get_task).await;
    assert!(
        matches!(result, Ok(Ok(1))),
        "the get of the healthy region is blocked: {result:?}"
    );
}

#[tokio::test]
async fn a_single_attempt_fails_definitely_only_if_it_cannot_have_run() {
    for (status, is_unknown) in [
        (None, true),
        (Some(503), true),
        (Some(410), true),
        (Some(429), false),
        (Some(409), false),
    ] {
        let mut config = start_mock_node(SWITCHING_PROTOCOLS, move |_| status).await;
        config.command_attempt_timeout = Duration::from_secs(status.map_or(1, |_| 60));
        let command = Command {
            region: 0,
            key: zinc_flux_client::generate_command_key(),
            operations: vec![],
        };
        let client = Client::new(config).unwrap();
        let error = client.send_command_once(&command).await.unwrap_err();
        let has_key =
            matches!(error, ClientError::OutcomeUnknown { key, .. } if key == command.key);
        assert_eq!(has_key, is_unknown, "{status:?}: {error}");
    }
}

#[tokio::test]
async fn a_refusal_never_hides_an_earlier_attempt() {
    for (first_status, is_unknown) in [(429, false), (503, true)] {
        let has_answered = AtomicBool::new(false);
        let mut config = start_mock_node(SWITCHING_PROTOCOLS, move |_| {
            Some(match has_answered.swap(true, Ordering::Relaxed) {
                true => 429,
                false => first_status,
            })
        })
        .await;
        config.retry_timeout = Duration::from_millis(10 * RETRY_AFTER_MS);
        config.command_attempt_timeout = Duration::from_secs(60);
        let client = Client::new(config).unwrap();
        let error = client.execute_operations(0, vec![]).await.unwrap_err();
        assert_eq!(
            (
                matches!(error, ClientError::OutcomeUnknown { .. }),
                error.is_shed()
            ),
            (is_unknown, !is_unknown),
            "{error}"
        );
    }
}

#[tokio::test]
async fn an_overloaded_region_gets_few_retries_and_then_all_its_commands() {
    const COMMAND_COUNT: usize = 2_000;
    let (sender, mut refusals) = tokio::sync::mpsc::unbounded_channel();
    let is_overloaded = Arc::new(AtomicBool::new(true));
    let flag = is_overloaded.clone();
    let mut config = start_mock_node(SWITCHING_PROTOCOLS, move |command| {
        let is_refused = command.region == 0 && flag.load(Ordering::Relaxed);
        Some(if is_refused && sender.send(()).is_ok() {
            429
        } else {
            200
        })
    })
    .await;
    config.max_pending_command_count = COMMAND_COUNT as u32;
    let (client, start_time) = (Client::new(config).unwrap(), Instant::now());
    let mut tasks = JoinSet::new();
    for _ in 0..COMMAND_COUNT {
        let client = client.clone();
        tasks.spawn(async move { client.execute_operations(0, vec![]).await });
    }
    let retry_count = 200;
    for _ in 0..COMMAND_COUNT + retry_count {
        refusals.recv().await.unwrap();
    }
    // The budget grows with time, so it holds at any speed.
    let delay_count = start_time.elapsed().as_millis() as usize / RETRY_AFTER_MS as usize;
    assert!(retry_count <= 16 * delay_count, "{delay_count} delays");
    assert_eq!(client.execute_operations(1, vec![]).await.unwrap().tick, 1);

    is_overloaded.store(false, Ordering::Relaxed);
    // A stall of this process can outlast the 5 s after which commands are shed.
    for result in tasks.join_all().await {
        assert!(
            result.is_ok() || start_time.elapsed().as_secs() >= 5,
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn an_overloaded_region_sheds_commands_before_the_retry_timeout() {
    let mut config = start_mock_node(SWITCHING_PROTOCOLS, |_| Some(429)).await;
    (config.retry_timeout, config.command_attempt_timeout) =
        (Duration::MAX, Duration::from_secs(60));
    let client = Client::new(config).unwrap();
    let error = client.execute_operations(0, vec![]).await.unwrap_err();
    assert!(error.is_shed(), "{error}");
}

#[tokio::test]
async fn gets_that_a_region_cannot_retain_delay_no_other_command() {
    const GET_COUNT: usize = 100;
    let (sender, mut refusals) = tokio::sync::mpsc::unbounded_channel();
    let mut config = start_mock_node(SWITCHING_PROTOCOLS, move |command| {
        let is_refused = command.count_gets() > 0 && sender.send(()).is_ok();
        Some(if is_refused { OVERLOADED } else { 200 })
    })
    .await;
    config.retry_timeout = Duration::MAX;
    let (client, mut tasks) = (Client::new(config).unwrap(), JoinSet::new());
    for _ in 0..GET_COUNT {
        let client = client.clone();
        let get = serde_json::from_value(json!({"type": "get", "key": "name"})).unwrap();
        tasks.spawn(async move { client.execute_operations(0, vec![get]).await });
    }
    for _ in 0..2 * GET_COUNT {
        refusals.recv().await.unwrap();
    }
    let command = client.execute_operations(0, vec![]);
    let result = tokio::time::timeout(Duration::from_secs(60), command).await;
    assert_eq!(result.unwrap().unwrap().tick, 1);
}
