//! Archives whose uncompacted logs hold trades, a held message, topology changes, tokens, refused
//! directory commands and registry resets, with the responses of the version that wrote them.
//!
//! Invariant: no recorded response depends on the date on which the archive is opened.

use std::collections::BTreeMap;
use std::fs;

use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;

use super::{
    EXPORT_FILE_NAME, NODE_COUNTS, archive_cluster, lock_peer_ports, restore_backup, start_nodes,
    start_small_world,
};
use crate::harness::{
    Api, Cluster, Workspace, build_carry, build_source, list_elements, wait_until,
};

/// Oldest first.
const FIXTURE_NAMES: [&str; 2] = ["format-2-history", "format-3-history"];
const RESPONSES_FILE_NAME: &str = "responses.json";
const FINAL_REGIONS: [u64; 9] = [0, 1, 3, 4, 5, 6, 7, 8, 701];
const TOPOLOGY_CHANGE_COUNT: u64 = 7;
const ADDITION: &str = r#"{"region": {"id": 700, "cell_count": 4, "tick_hz": 20, "cells": {"gold": [1, 2, 3, 4]}}}
{"region": {"id": 701, "cell_count": 2, "tick_hz": 1}}
{"border": {"regions": [4, 700], "cell_pairs": [[15, 3]]}}
{"border": {"regions": [4, 701], "cell_pairs": [[14, 0]]}}
{"account": {"id": 8, "region": 700, "balances": {"gold": 5}}}
{"account": {"id": 9, "region": 701, "balances": {"gold": 6}}}
{"state": {"region": 700, "key": "boss", "value": "alive"}}
{"state": {"account": 9, "key": "name", "value": "added"}}
"#;

#[derive(Default, Serialize, Deserialize)]
struct Responses {
    /// The region, operations, status and body of each command. Its index determines its key.
    commands: Vec<(u64, Value, u16, Value)>,
    /// By path. A backup holds this state too.
    world_reads: BTreeMap<String, (u16, Value)>,
    /// By path. Only a data directory holds this state.
    directory_reads: BTreeMap<String, (u16, Value)>,
    feed_entries: BTreeMap<u64, Vec<Value>>,
}

fn build_key(index: usize) -> Uuid {
    Uuid::from_u128(0x0190_0000_0000_7000_8000_0000_0000_0000 + index as u128)
}

impl Responses {
    fn record_command(&mut self, api: &Api, region: u64, operations: Value, expected_status: u16) {
        let (status, body) = api.post_command(region, build_key(self.commands.len()), &operations);
        assert_eq!(status, expected_status, "{operations}: {body}");
        self.commands.push((region, operations, status, body));
    }
}

/// Returns the response to `GET path` without its `tick`.
fn read_resource(api: &Api, path: &str) -> (u16, Value) {
    let (status, mut body) = api.get_resource(path);
    if let Some(fields) = body.as_object_mut() {
        fields.remove("tick");
    }
    (status, body)
}

fn read_account(api: &Api, account: u64) -> Value {
    api.get_resource(&format!("/v1/accounts/{account}")).1
}

fn read_feed(api: &Api, region: u64) -> Vec<Value> {
    list_elements(&api.get_resource(&format!("/v1/regions/{region}/feed")).1["entries"]).to_vec()
}

fn build_put(account: u64, key: &str, value: &str) -> Value {
    json!({ "type": "put", "account": account.to_string(), "key": key, "value": value })
}

fn build_offer(account: u64, to_account: u64, offer: u64, timeout_s: u64) -> Value {
    json!({
        "type": "offer", "account": account.to_string(), "to_account": to_account.to_string(),
        "offer": offer.to_string(), "give": { "gold": "5" }, "take": { "gems": "3" }, "timeout_s": timeout_s,
    })
}

fn wait_for_offer_count(api: &Api, account: u64, field: &str, expected_count: usize) {
    wait_until("the account has expected_count offers", || {
        read_account(api, account)[field]
            .as_array()
            .map_or(0, Vec::len)
            == expected_count
    });
}

/// Leaves an entry of account 3 in a held message, and an offer of account 11 to account 12 open.
fn execute_trades(cluster: &Cluster, responses: &mut Responses) {
    let api = &cluster.connect_api();
    for (account, region) in [
        (1, 4),
        (2, 8),
        (3, 3),
        (4, 5),
        (5, 4),
        (6, 6),
        (11, 6),
        (12, 7),
    ] {
        let operations = json!([
            build_source(account, "gold", 100, "quest"),
            build_source(account, "gems", 10, "quest"),
            build_put(account, "sword", "b2xk"),
        ]);
        responses.record_command(api, region, operations, 200);
    }
    let transfer = json!([
        build_put(1, "shield", "AAEC"),
        { "type": "transfer", "account": "1", "to_account": "2", "amounts": { "gold": "7" }, "entries": [{ "key": "shield" }] },
    ]);
    responses.record_command(api, 4, transfer, 200);
    let transfer = json!([{ "type": "transfer", "account": "1", "to_account": "99", "amounts": { "gold": "1" } }]);
    responses.record_command(api, 4, transfer, 409);
    let offers = json!([build_offer(1, 2, 1, 600), build_offer(1, 2, 2, 600)]);
    responses.record_command(api, 4, offers, 200);
    wait_for_offer_count(api, 2, "offers", 2);
    let acceptance = json!([{
        "type": "accept_offer", "account": "2", "from_account": "1", "offer": "1",
        "give": { "gold": "5" }, "take": { "gems": "3" },
    }]);
    responses.record_command(api, 8, acceptance, 200);
    let cancellation = json!([{ "type": "cancel_offer", "account": "1", "offer": "2" }]);
    responses.record_command(api, 4, cancellation, 200);
    responses.record_command(api, 4, json!([build_offer(1, 2, 3, 1)]), 200);
    wait_for_offer_count(api, 1, "made_offers", 0);

    let undeliverable_transfer = json!([
        { "type": "transfer", "account": "3", "to_account": "4", "amounts": { "gold": "9" }, "entries": [{ "key": "sword" }] },
        build_put(3, "sword", "bmV3"),
    ]);
    responses.record_command(api, 3, undeliverable_transfer, 200);
    wait_until("status names account 3", || {
        cluster
            .workspace
            .run_command("status")
            .contains("account 3")
    });
    responses.record_command(api, 6, json!([build_offer(11, 12, 1, 600)]), 200);
    wait_for_offer_count(api, 12, "offers", 1);
}

/// Closes accounts 7 and 10, and creates account 7 again after a reset of the registry.
fn recreate_account(cluster: &Cluster, responses: &mut Responses) {
    let api = &cluster.connect_api();
    for account in [7, 10] {
        responses.record_command(
            api,
            5,
            json!([build_source(account, "gold", 1, "quest")]),
            200,
        );
        let account = account.to_string();
        let closure = json!([
            { "type": "sink", "from": { "account": account }, "quantity": "gold", "amount": "1", "reason": "tax" },
            { "type": "close_account", "account": account },
        ]);
        responses.record_command(api, 5, closure, 200);
        cluster.workspace.run_command("account rebuild-registry");
    }
    let creation = json!([
        build_source(7, "gold", 2, "quest"),
        build_put(7, "name", "AA==")
    ]);
    responses.record_command(api, 3, creation, 200);
}

fn change_topology(cluster: &Cluster, responses: &mut Responses) {
    let (workspace, api) = (&cluster.workspace, &cluster.connect_api());
    fs::write(workspace.get_path("addition.jsonl"), ADDITION).unwrap();
    let addition = "region add --import addition.jsonl --reason dungeon";
    workspace.run_command(addition);
    workspace.assert_failure(addition, 2, "already exists");
    let operations =
        json!([{ "type": "put", "key": "boss", "value": "AAEC" }, build_carry(5, 700)]);
    responses.record_command(api, 4, operations, 200);
    responses.record_command(api, 6, json!([build_carry(6, 701)]), 200);
    wait_until("accounts 5 and 6 arrive", || {
        api.get_balance(700, 5, "gold").is_some() && api.get_balance(701, 6, "gold").is_some()
    });
    for arguments in [
        "border close 4 700",
        "border open 4 700",
        "border close 4 5",
        "border remove 4 3",
        "region remove 700 --into 4 --modulo",
        "quantity add dust",
        "region remove 2 --into 701 --modulo",
        "region set-rate 701 2",
        "account rebuild-registry",
    ] {
        workspace.run_command(arguments);
    }
    workspace.assert_failure("border open 4 3", 2, "share no border");
    responses.record_command(api, 4, json!([build_carry(1, 5)]), 409);
    responses.record_command(api, 4, json!([build_put(8, "name", "AQ==")]), 200);
}

fn change_directory(workspace: &Workspace) {
    for arguments in [
        "quantity add gems",
        "token create reader --scope read",
        "token create revoked --scope admin",
        "token revoke revoked",
        "token create replaced --scope read",
        "token revoke replaced",
        "token create replaced --scope command",
    ] {
        workspace.run_command(arguments);
    }
    for (arguments, expected_text) in [
        ("token create reader --scope admin", "exists"),
        ("quantity add gems --escrow-bound 7", "exists"),
        ("node drain 0", "add a node first"),
    ] {
        workspace.assert_failure(arguments, 2, expected_text);
    }
}

fn record_reads(api: &Api, responses: &mut Responses) {
    let read = |path: String| (path.clone(), read_resource(api, &path));
    let world_paths = (1..=10)
        .map(|account| format!("/v1/accounts/{account}"))
        .chain(
            FINAL_REGIONS.map(|region| format!("/v1/regions/{region}/cells?quantities=gold,dust")),
        )
        .chain(["boss", "boss~1"].map(|key| format!("/v1/regions/4/state?key={key}")));
    responses.world_reads = world_paths.map(read).collect();
    let directory_paths = (1..=TOPOLOGY_CHANGE_COUNT)
        .map(|version| format!("/v1/topology/changes/{version}"))
        .chain(["/v1/topology", "/v1/tokens", "/v1/world"].map(String::from));
    responses.directory_reads = directory_paths.map(read).collect();
    responses.feed_entries = FINAL_REGIONS
        .map(|region| (region, read_feed(api, region)))
        .into();
}

/// A later version may add fields to the top level of a body, and reword a problem's `detail`.
fn check_response(
    response: &(u16, Value),
    expected_status: u16,
    expected_body: &Value,
    request: &str,
) {
    let (status, body) = response;
    assert_eq!(*status, expected_status, "{request}: {body}");
    for (field, expected_value) in expected_body.as_object().unwrap() {
        if field != "detail" {
            assert_eq!(body.get(field), Some(expected_value), "{request}: {field}");
        }
    }
}

fn check_reads(api: &Api, reads: &BTreeMap<String, (u16, Value)>) {
    for (path, (status, body)) in reads {
        check_response(&read_resource(api, path), *status, body, path);
    }
}

fn check_world(cluster: &mut Cluster, responses: &Responses) {
    let api = &cluster.connect_api();
    check_reads(api, &responses.world_reads);
    for (index, (region, operations, status, body)) in responses.commands.iter().enumerate() {
        let response = api.post_command(*region, build_key(index), operations);
        check_response(&response, *status, body, &operations.to_string());
    }
    check_reads(api, &responses.world_reads);
    for (&region, expected_entries) in &responses.feed_entries {
        // The notices of the open offer's expiry can follow.
        let mut entries = read_feed(api, region);
        entries.truncate(expected_entries.len());
        assert_eq!(&entries, expected_entries, "region {region}");
    }

    // The open offer has expired or is cancelled now, depending on the date.
    let cancellation = json!([{ "type": "cancel_offer", "account": "11", "offer": "1" }]);
    api.post_command(6, Uuid::now_v7(), &cancellation);
    api.apply_command(
        3,
        json!([{ "type": "delete", "account": "3", "key": "sword" }]),
    );
    wait_until("the offer and the held transfer return", || {
        [(6, 11), (3, 3)].map(|(region, account)| api.get_balance(region, account, "gold"))
            == [Some(100); 2]
    });
    assert_eq!(read_account(api, 3)["state"]["sword"]["value"], "b2xk");
    for (account, expected_status) in [(5, 409), (7, 409), (8, 409), (10, 200)] {
        let creation = json!([build_source(account, "gold", 1, "quest")]);
        let (status, body) = api.post_command(7, Uuid::now_v7(), &creation);
        assert_eq!(status, expected_status, "account {account}: {body}");
    }
    cluster
        .workspace
        .run_command("region remove 701 --into 4 --modulo --timeout 120s");
    assert_eq!(api.get_balance(4, 9, "gold"), Some(6));
    cluster.exports.push(EXPORT_FILE_NAME.to_owned());
    cluster.check_export();
}

fn extract_fixtures(names: &[&str]) -> impl Iterator<Item = (usize, Workspace, Responses)> {
    super::extract_fixtures(names).map(|(node_count, workspace)| {
        let bytes = fs::read(workspace.get_path(RESPONSES_FILE_NAME)).unwrap();
        (
            node_count,
            workspace,
            serde_json::from_slice(&bytes).unwrap(),
        )
    })
}

#[test]
fn data_directories_replay_to_the_recorded_responses() {
    let _lock = lock_peer_ports();
    for name in FIXTURE_NAMES {
        for (node_count, workspace, responses) in extract_fixtures(&[name]) {
            let mut cluster = start_nodes(workspace, node_count);
            let api = cluster.connect_api();
            (0..node_count).for_each(|node| api.wait_until_ready(node));
            check_reads(&api, &responses.directory_reads);
            check_world(&mut cluster, &responses);
            // The log does not show whether format 2 restored this world below its regions' steps.
            let topology = api.get_resource("/v1/topology").1;
            assert_eq!(
                topology["version"].as_u64() > Some(1_000_000_000),
                name == "format-2-history",
                "{topology}"
            );
        }
    }
}

#[test]
fn backups_restore_to_the_recorded_responses() {
    for (node_count, workspace, responses) in extract_fixtures(&FIXTURE_NAMES) {
        let mut cluster = restore_backup(workspace, node_count);
        let (_, topology) = cluster.connect_api().get_resource("/v1/topology");
        let (_, expected_topology) = &responses.directory_reads["/v1/topology"];
        for field in ["regions", "removed_regions", "next_region_id"] {
            assert_eq!(
                topology.get(field),
                Some(&expected_topology[field]),
                "{field}"
            );
        }
        check_world(&mut cluster, &responses);
    }
}

#[test]
#[ignore = "writes the archives of a new format version into the source tree"]
fn write_fixtures() {
    let _lock = lock_peer_ports();
    for node_count in NODE_COUNTS {
        let (cluster, mut responses) = (start_small_world(node_count), Responses::default());
        change_directory(&cluster.workspace);
        execute_trades(&cluster, &mut responses);
        recreate_account(&cluster, &mut responses);
        change_topology(&cluster, &mut responses);
        record_reads(&cluster.connect_api(), &mut responses);
        let path = cluster.workspace.get_path(RESPONSES_FILE_NAME);
        fs::write(path, serde_json::to_vec(&responses).unwrap()).unwrap();
        archive_cluster(
            cluster,
            FIXTURE_NAMES.last().unwrap(),
            node_count,
            Signal::KILL,
            &[RESPONSES_FILE_NAME],
        );
    }
}
