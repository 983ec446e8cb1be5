//! The memo of a command, and what an archiver reads and reports.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::json;
use zinc_flux_client::api::{ArchiveReport, Command};
use zinc_flux_client::generate_command_key;
use zinc_flux_ledger::{HistoryBatch, HistoryRequest, HistoryVerifier};

use super::{
    HttpCluster, assert_problem, build_carry, build_mine, fetch_json, parse_operations, poll_until,
};

impl HttpCluster {
    /// Reads the history after `verifier`'s from every node, and acknowledges what it has.
    async fn read_history(&self, verifier: &HistoryVerifier) -> Vec<HistoryBatch> {
        let request = HistoryRequest {
            cursors: verifier.list_cursors(),
            acknowledgements: verifier.list_cursors(),
            max_bytes: 1 << 20,
            ..HistoryRequest::default()
        };
        let mut batches = Vec::new();
        for node in &self.nodes {
            let url = &node.get_config().http.as_ref().unwrap().url;
            batches.push(self.client.read_history(url, &request).await.unwrap());
        }
        batches
    }

    async fn count_retained_bytes(&self) -> u64 {
        let archive = self.client.get_status().await.map(|status| status.archive);
        (archive.ok().flatten()).map_or(u64::MAX, |archive| archive.retained_bytes)
    }
}

#[tokio::test]
async fn memo_reaches_the_feed_in_every_encoding_and_is_part_of_the_command() {
    let cluster = HttpCluster::start(1);
    let (key, operations) = (generate_command_key(), [build_mine(42, 1)]);
    let post_command = |memo: &str| {
        let request = cluster.build_request(Method::POST, "/v1/regions/0/commands");
        let body = json!({"operations": operations, "memo": memo}).to_string();
        fetch_json(
            request
                .header("Idempotency-Key", key.to_string())
                .body(body),
        )
    };
    assert_problem(&post_command("").await, 400, "memo length 0");
    assert_problem(
        &post_command(&"ä".repeat(129)).await,
        400,
        "memo length 258",
    );
    assert_eq!(post_command("<plain> \"ä\"\n").await.0, 200);
    assert_problem(&post_command("other").await, 422, "already used");

    let key = generate_command_key();
    let command = json!({"region": 0, "key": key, "operations": operations, "memo": "batch"});
    let request = cluster.build_request(Method::POST, "/v1/commands");
    fetch_json(request.body(json!({"commands": [command]}).to_string())).await;
    let command = Command {
        region: 0,
        key: generate_command_key(),
        operations: parse_operations(operations.clone()),
    };
    let command = command.with_memo("stream");
    cluster.client.execute_command(&command).await.unwrap();

    let (_, page) = cluster.get_json("/v1/regions/0/feed").await;
    let entries = page["entries"].as_array().unwrap();
    let memos = Vec::from_iter(entries.iter().map(|entry| &entry["memo"]));
    assert_eq!(memos, ["<plain> \"ä\"\n", "batch", "stream"]);
    assert!(
        entries
            .iter()
            .all(|entry| entry["operations"] == json!(operations))
    );
}

#[tokio::test]
async fn history_survives_a_failover_until_it_is_acknowledged() {
    let mut cluster = HttpCluster::start(3);
    let (client, mut verifier) = (cluster.client.clone(), HistoryVerifier::default());
    let execute_operations =
        |region, operation| client.execute_operations(region, parse_operations([operation]));
    execute_operations(0, build_mine(42, 5)).await.unwrap();
    execute_operations(3, build_mine(7, 1)).await.unwrap();
    client
        .report_archive(&ArchiveReport::default())
        .await
        .unwrap();
    poll_until(async || {
        let batches = cluster.read_history(&verifier).await;
        let chunks = batches.iter().flat_map(|batch| &batch.chunks);
        chunks.count() == 2 && batches.iter().all(|batch| batch.opening_region_count == 0)
    })
    .await;

    let transfer =
        json!({"type": "transfer", "account": "42", "to_account": "7", "amounts": {"ore": "2"}});
    let operations = parse_operations([transfer, json!({"type": "memo", "text": "rent"})]);
    client.execute_operations(0, operations).await.unwrap();
    execute_operations(0, build_carry(1)).await.unwrap();
    cluster.kill_leader();

    let mut entries = BTreeSet::new();
    poll_until(async || {
        for chunk in cluster
            .read_history(&verifier)
            .await
            .iter()
            .flat_map(|batch| &batch.chunks)
        {
            verifier.add_chunk(chunk).unwrap();
            let result = chunk.visit_entries(|entry| {
                assert!(entry.unix_time_ms > 1_700_000_000_000, "{entry:?}");
                let (account, cause, memo) = (entry.account, entry.cause.get_name(), entry.memo);
                let description = format!("{account} {cause} {} {memo}", entry.amount);
                entries.insert((account, entry.version, entry.sequence, description));
            });
            result.unwrap();
        }
        entries.len() >= 6 && cluster.count_retained_bytes().await == 0
    })
    .await;
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| entry.3.trim_end())),
        [
            "7 opening 1",
            "7 transfer_arrived 2 rent",
            "42 opening 5",
            "42 transfer_sent -2 rent",
            "42 carry_sent -3",
            "42 carry_arrived 3",
        ]
    );
    let batches = cluster.read_history(&verifier).await;
    assert!(batches.iter().all(|batch| batch.chunks.is_empty()));
}

#[tokio::test]
async fn report_for_another_world_has_no_effect() {
    let cluster = HttpCluster::start(1);
    let report = ArchiveReport {
        world_id: Some("0b8f6c1e-52a4-4d0e-9a57-3d2f8f6a1b42".to_owned()),
        ..ArchiveReport::default()
    };
    cluster.client.report_archive(&report).await.unwrap();
    let world = cluster.client.get_archived_world().await.unwrap();
    assert!(!world.is_archived);
}

#[tokio::test]
async fn status_and_metrics_report_a_late_archive_until_archiving_ends() {
    let cluster = HttpCluster::start(1);
    let client = &cluster.client;
    assert_eq!(client.get_status().await.unwrap().archive, None);
    let report = ArchiveReport {
        world_id: Some(client.get_world().await.unwrap().id),
        recovery_point_unix_ms: Some(1_700_000_000_000),
        gap_count: 2,
        interval_s: 30,
    };
    client.report_archive(&report).await.unwrap();
    // A restarted archiver does not know its recovery point yet.
    let report = ArchiveReport {
        recovery_point_unix_ms: None,
        ..report
    };
    client.report_archive(&report).await.unwrap();
    let problems = client.get_status().await.unwrap().problems;
    assert!(
        (problems.iter()).any(|problem| problem.message.contains("no new recovery point")),
        "{problems:?}"
    );
    let response = cluster.build_request(Method::GET, "/metrics").send().await;
    let metrics = response.unwrap().text().await.unwrap();
    for line in [
        "late 1",
        "gaps 2",
        "recovery_point_timestamp_seconds 1700000000",
    ] {
        assert!(
            metrics.contains(&format!("\nzinc_flux_archive_{line}\n")),
            "{line}"
        );
    }

    let request = cluster.build_request(Method::POST, "/v1/archive/history");
    assert_problem(
        &fetch_json(request.body("{}")).await,
        400,
        "no history request",
    );
    cluster.post_new_command(json!([build_mine(42, 1)])).await;
    let is_recording = || {
        cluster.nodes[0].inspect_core(|core| {
            (core.get_region_state(zinc_flux::RegionId(0)))
                .is_some_and(|state| state.is_recording_history())
        })
    };
    cluster.read_history(&HistoryVerifier::default()).await;
    poll_until(async || is_recording()).await;
    client.stop_archiving().await.unwrap();
    assert!(!is_recording());
    assert_eq!(client.get_status().await.unwrap().archive, None);
}
