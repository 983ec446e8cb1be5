//! Reads, streams, audits and metrics.

use zinc_flux::{Command, Location, QuantityId, RegionRequest, Request};
use zinc_flux_client::api::{AccountQuery, Amount, AuditVerdict, ChangeQuery, Quantity};

use super::*;
use crate::support::{INITIAL_CELL_UNITS, REGION_COUNT};

#[tokio::test]
async fn reads_cells_state_and_regions() {
    let cluster = HttpCluster::start(1);
    let key = "weather/today?&=é";
    cluster
        .post_new_command(
            json!([build_mine(42, 5), {"type": "put", "key": key, "value": "cmFpbg=="}]),
        )
        .await;
    assert_eq!(
        cluster.client.read_state(0, key).await.unwrap().value.0,
        b"rain"
    );
    let (_, range) = cluster
        .get_json("/v1/regions/0/cells?quantities=ore&first_cell=1&cell_count=2")
        .await;
    assert_eq!(range["cells"], json!({"ore": ["999995", "1000000"]}));

    cluster.client.set_tick_rate(0, 0.1).await.unwrap();
    poll_until(async || cluster.client.list_regions().await.unwrap()[0].tick_hz == 0.1).await;
    let (_, list) = cluster.get_json("/v1/regions").await;
    assert_eq!(list["regions"].as_array().unwrap().len(), REGION_COUNT);
    let fields = ["id", "leader", "tick", "neighbors"].map(|field| &list["regions"][0][field]);
    assert_eq!(json!(fields), json!([0, 0, 0, [1, 3]]));
}

#[tokio::test]
async fn lists_accounts_in_pages() {
    let cluster = HttpCluster::start(1);
    let put = json!({"type": "put", "account": "0", "key": "name", "value": "cmFpbg=="});
    let operations = json!([build_mine(u64::MAX, 1), build_mine(42, 5), put]);
    cluster.post_new_command(operations).await;
    let (_, page) = cluster.get_json("/v1/regions/0/accounts?limit=2").await;
    let expected_accounts = json!([{"account": "0", "balances": {}, "state_bytes": 72},
                                   {"account": "42", "balances": {"ore": "5"}, "state_bytes": 0}]);
    assert_eq!(
        page,
        json!({"accounts": expected_accounts, "next_after": "42"})
    );
    for (after, limit, expected_ids) in [
        (None, None, vec![0, 42, u64::MAX]),
        (Some(42), Some(1), vec![u64::MAX]),
        (Some(u64::MAX), Some(5000), vec![]),
    ] {
        let after = after.map(Into::into);
        let query = AccountQuery { after, limit };
        let page = cluster.client.list_accounts(0, &query).await.unwrap();
        let ids = Vec::from_iter(page.accounts.iter().map(|summary| summary.account.0));
        assert_eq!((ids, page.next_after), (expected_ids, None));
    }
}

#[tokio::test]
async fn samples_the_map() {
    let cluster = HttpCluster::start(1);
    let mut source = build_source("ore", 7);
    source["to"] = json!({"cell": 13});
    cluster.post_new_command(json!([source])).await;
    let (_, map) = cluster.get_json("/v1/map?regions=0,5&resolution=2").await;
    let expected_tile = json!({"region": 0, "width": 2,
                               "cells": {"ore": ["1000000", "1000000", "1000007", "1000000"]}});
    assert_eq!(map["tiles"][0], expected_tile);
    assert_eq!(map["tiles"][1]["region"], 5);
    let (_, map) = cluster.get_json("/v1/map?regions=0&resolution=64").await;
    assert_eq!(map["tiles"][0]["cells"]["ore"][13], "1000007");
}

#[tokio::test]
async fn names_the_cause_of_each_invalid_read() {
    let cluster = HttpCluster::start(1);
    for (path, expected_status, expected_detail) in [
        ("/v1/regions/6/cells", 404, "region 6"),
        ("/v1/regions/4294967295/cells", 404, "region 4294967295"),
        ("/v1/regions/north/cells", 400, "north"),
        ("/v1/regions/6/accounts", 404, "region 6"),
        ("/v1/regions/0/accounts?limit=0", 400, "limit is 0"),
        ("/v1/regions/0/accounts?after=-1", 400, "after"),
        (
            "/v1/regions/0/cells?first_cell=15&cell_count=2",
            400,
            "first_cell 15",
        ),
        ("/v1/regions/0/cells?quantities=gold", 400, "gold"),
        (
            "/v1/regions/0/cells?quantity=ore",
            400,
            "unknown field `quantity`",
        ),
        (
            "/v1/regions/0/changes?cursor=start",
            400,
            "cursor \"start\"",
        ),
        (
            "/v1/regions/0/cuts/18446744073709551615",
            404,
            "no audit has epoch",
        ),
        ("/v1/regions/0/commands", 405, "GET /v1/regions/0/commands"),
        ("/v1/map?regions=0&resolution=0", 400, "resolution 0"),
        (
            "/v1/map?regions=0&resolution=65535",
            400,
            "resolution 65535",
        ),
        ("/v1/map?regions=9&resolution=1", 404, "region 9"),
        ("/v2/regions", 404, "/openapi.json"),
    ] {
        assert_problem(
            &cluster.get_json(path).await,
            expected_status,
            expected_detail,
        );
    }
    assert_eq!(
        cluster.client.run_audit(false).await.unwrap().verdict,
        AuditVerdict::Balanced
    );
}

#[tokio::test]
async fn a_change_stream_tells_proxies_not_to_buffer_it() {
    let cluster = HttpCluster::start(1);
    let request = cluster.build_request(Method::GET, "/v1/regions/0/changes");
    let response = request.send().await.unwrap();
    assert_eq!(response.headers()["x-accel-buffering"], "no");
}

#[tokio::test]
async fn a_change_stream_misses_no_command_across_a_failover() {
    let mut cluster = HttpCluster::start(3);
    let mut stream = cluster.client.stream_changes(0, ChangeQuery::default());
    let snapshot = stream.read_change_set().await.unwrap();
    assert_eq!(
        (snapshot.is_snapshot, snapshot.cells["ore"].len()),
        (true, 16)
    );
    let (mut sequences, mut cells) = (Vec::new(), std::collections::BTreeMap::new());
    for sequence in 1..=6 {
        cluster
            .client
            .execute_operations(0, parse_operations([build_mine(42, 1)]))
            .await
            .unwrap();
        if sequence == 3 {
            cluster.kill_leader();
            continue;
        }
        poll_until(async || {
            let changes = stream.read_change_set().await.unwrap();
            sequences.extend(changes.commands.entries.iter().map(|entry| entry.sequence));
            cells.extend(changes.cells.into_values().flatten());
            sequences.last() == Some(&sequence)
        })
        .await;
        assert_eq!(cells[&1], Amount(INITIAL_CELL_UNITS - sequence));
    }
    assert_eq!(sequences, [1, 2, 3, 4, 5, 6]);
}

#[tokio::test]
async fn traces_a_source_of_a_quantity_added_while_a_node_is_down() {
    let mut cluster = HttpCluster::start(3);
    cluster.nodes.remove(0);
    let client = cluster.client.clone();
    let gold = Quantity {
        name: "gold".into(),
        unit: "g".into(),
        scale: Amount(1),
        checkpoint_group: 0,
        checkpoint_mode: Default::default(),
        escrow_bound: Amount(1000),
    };
    poll_until(async || {
        client
            .add_quantity(&gold)
            .await
            .unwrap()
            .pending_region_count
            == 0
    })
    .await;
    let operations = parse_operations([build_source("gold", 3)]);
    client
        .execute_operations(4, operations.clone())
        .await
        .unwrap();

    let audit = client.run_audit(false).await.unwrap();
    assert_eq!(audit.verdict, AuditVerdict::Balanced);
    assert_eq!(
        json!(audit.reasons),
        json!([{"quantity": "gold", "reason": "quest_reward", "sources": "3", "sinks": "0"}])
    );
    assert_eq!(
        client.get_region_cut(0, audit.epoch).await.unwrap().reasons,
        []
    );
    assert_eq!(
        client.get_region_cut(4, audit.epoch).await.unwrap().reasons,
        audit.reasons
    );
    assert_eq!(
        client.read_feed(4, 0).await.unwrap().entries[0].operations,
        operations
    );
    assert_eq!(client.read_feed(4, 1).await.unwrap().entries, []);

    cluster
        .nodes
        .insert(0, Node::start(cluster.configs[0].clone()).unwrap());
    let client = cluster.create_client(|config| config.urls.truncate(1));
    assert_eq!(
        client.get_account(4, 42).await.unwrap().get_balance("gold"),
        3
    );
}

#[tokio::test]
async fn a_cut_is_readable_as_soon_as_its_audit_returns() {
    let cluster = HttpCluster::start(3);
    for _ in 0..20 {
        let mut audit = cluster.client.run_audit(false).await.unwrap();
        // The history does not store these fields.
        (audit.topology_version, audit.regions) = (None, None);
        cluster.client.get_region_cut(0, audit.epoch).await.unwrap();
        assert!(
            cluster
                .client
                .list_audits(2)
                .await
                .unwrap()
                .contains(&audit)
        );
    }
}

#[tokio::test]
async fn exports_every_metric_of_the_alert_rules() {
    let cluster = HttpCluster::start(1);
    cluster.post_new_command(json!([build_mine(42, 5)])).await;
    cluster.client.run_audit(false).await.unwrap();
    let response = cluster
        .build_request(Method::GET, "/metrics")
        .send()
        .await
        .unwrap();
    let metrics = response.text().await.unwrap();
    for expected_line in [
        "zinc_flux_commands_total 1",
        "zinc_flux_cluster_regions 6",
        "zinc_flux_quantity_units{quantity=\"ore\"} 96000000.0",
    ] {
        assert!(
            metrics.lines().any(|line| line == expected_line),
            "{expected_line} is not in {metrics}"
        );
    }
    let rules = include_str!("../../../../../deploy/prometheus/alerts.yml");
    let words =
        rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("zinc_flux_")) {
        let is_exported = |line: &str| match name {
            // This family has series only during an overload.
            "zinc_flux_cluster_overload_commands_per_second" => {
                line == format!("# TYPE {name} gauge")
            }
            _ => line.split([' ', '{']).next() == Some(name),
        };
        assert!(metrics.lines().any(is_exported), "{name} is not exported");
    }
}

#[tokio::test]
async fn large_snapshot_is_streamed_whole_by_every_node() {
    let cluster = HttpCluster::start(3);
    for index in 0..30 {
        let put =
            json!([{"type": "put", "key": index.to_string(), "value": "QUJD".repeat(20_000)}]);
        assert_eq!(cluster.post_new_command(put).await.0, 200);
    }
    let epoch = cluster.client.run_audit(true).await.unwrap().epoch;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for url in &cluster.client_config.urls {
        let request = client.get(format!("{url}/v1/regions/0/cuts/{epoch}/snapshot"));
        let response = request
            .bearer_auth(&cluster.client_config.token)
            .send()
            .await
            .unwrap();
        assert_eq!(response.content_length(), None);
        let state = zinc_flux::RegionState::decode_snapshot(&response.bytes().await.unwrap());
        assert_eq!(state.unwrap().get_application_state().len(), 30);
    }
}

#[tokio::test]
async fn feed_shows_the_refusal_of_an_unknown_quantity() {
    let cluster = HttpCluster::start(1);
    let command = Command {
        key: generate_command_key(),
        caller: "host".to_owned(),
        operations: vec![zinc_flux::Operation::Move {
            from: Location::Cell(0),
            to: Location::Cell(1),
            quantity: QuantityId(7),
            amount: 1,
        }],
    };
    let request = Request::Region(RegionId(0), RegionRequest::ExecuteCommands(vec![command]));
    poll_until(async || cluster.nodes[0].send_request(request.clone()).await.is_ok()).await;
    let (status, page) = cluster.get_json("/v1/regions/0/feed").await;
    assert_eq!(status, 200, "{page}");
    assert_eq!(page["entries"][0]["operations"][0]["quantity"], "#7");
    assert!(!page["entries"][0]["refusal"].is_null());
}

#[tokio::test]
async fn status_names_the_setting_that_avoids_frequent_checkpoints() {
    let cluster = HttpCluster::start(1);
    let (ore, client) = (QuantityId(0), &cluster.client);
    // A spring feeds a drain that takes more per tick than its cell held at the checkpoint.
    let list_hints_after_ticks = async || {
        for _ in 0..10 {
            if let Ok(mut tick) = cluster.nodes[0].begin_tick(zinc_flux::RegionId(2)) {
                let amount = 2 * INITIAL_CELL_UNITS;
                tick.apply_sources(ore, "spring", 5, &[amount]).unwrap();
                (tick.apply_deltas(ore, 5, &[-(amount as i64), amount as i64])).unwrap();
                tick.apply_sinks(ore, "drain", 6, &[amount]).unwrap();
                tick.commit().unwrap();
            }
        }
        let status = client.get_status().await.unwrap();
        assert_eq!(status.list_hints(), status.hints);
        status.hints
    };
    poll_until(async || {
        list_hints_after_ticks().await.iter().any(|hint| {
            hint.regions == [2] && hint.message.contains("set-checkpoint-mode ore covered")
        })
    })
    .await;
    let mode = zinc_flux::CheckpointMode::Covered;
    client.set_checkpoint_mode("ore", mode).await.unwrap();
    poll_until(async || list_hints_after_ticks().await.is_empty()).await;
    let (_, world) = cluster.get_json("/v1/world").await;
    assert_eq!(world["quantities"][0]["checkpoint_mode"], "covered");
}
