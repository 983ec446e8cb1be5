//! Exporting a whole world, and importing it as a new one.

use std::fs;

use serde_json::{Value, json};
use uuid::Uuid;

use crate::harness::{Cluster, FAST_REGION, Workspace, build_source, parse_amount, wait_until};
use crate::players::Players;

/// A world without physics, in which nothing changes by itself.
const STATIC_WORLD: &str = r#"
name = "static"
grid = { topology = "grid", column_count = 3, row_count = 2, region_width = 2, region_height = 2 }
ticks = { default_hz = 1 }
quantities = [{ name = "gold", unit = "g", scale = 10, initial_cell_value = 9007199254740993 }, { name = "ore" }]
"#;

fn read_records(cluster: &Cluster, name: &str) -> Vec<Value> {
    let text = fs::read_to_string(cluster.workspace.get_path(name)).unwrap();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

fn import_export(cluster: &Cluster, node_count: u32) -> Cluster {
    let workspace = Workspace::new();
    fs::copy(
        cluster.workspace.get_path("world.jsonl"),
        workspace.get_path("world.jsonl"),
    )
    .unwrap();
    Cluster::start_in(
        workspace,
        &format!("--import world.jsonl --nodes {node_count}"),
    )
}

fn build_put(account: u64, key: &str, value_base64: &str) -> Value {
    json!({ "type": "put", "account": account.to_string(), "key": key, "value": value_base64 })
}

#[test]
fn export_under_load_holds_every_unit_and_account_once() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let players = Players::start(&cluster.connect_api());
    for _ in 0..10 {
        cluster.workspace.run_command("export world.jsonl");
        let records = read_records(&cluster, "world.jsonl");
        assert_eq!(
            records
                .iter()
                .filter(|record| record["account"].is_object())
                .count(),
            3
        );
    }
    cluster.workspace.run_command("backup world.backup");
    players.stop_and_verify(&mut cluster);
    for path in ["world.backup", "world.toml", "zinc-flux-data/cluster.json"] {
        cluster
            .workspace
            .assert_failure(&format!("export {path}"), 2, "is not an export");
    }
    cluster
        .workspace
        .run_command("export world.jsonl --backup world.backup");

    let mut imported = import_export(&cluster, 1);
    imported.connect_api().wait_for_tick(FAST_REGION);
    let initial_totals = imported.check_export()["initial"].take();
    let table = cluster
        .workspace
        .run_command("restore world.backup --dry-run");
    let rows = Vec::from_iter(
        table
            .lines()
            .skip(2)
            .map(|row| Vec::from_iter(row.split_whitespace())),
    );
    assert!(
        rows.iter().any(|row| row[3] != "0"),
        "the backup has no escrow: {table}"
    );
    for row in rows {
        assert_eq!(parse_amount(&initial_totals[row[0]]).to_string(), row[4]);
    }
}

#[test]
fn export_counts_each_distant_transfer_once() {
    const PAYER_COUNT: u64 = 4;
    let workspace = Workspace::new();
    fs::write(workspace.get_path("world.toml"), STATIC_WORLD).unwrap();
    let cluster = Cluster::start_in(workspace, "world.toml --nodes 3");
    let api = cluster.connect_api();
    api.apply_command(5, json!([build_source(9, "gold", 1, "quest")]));
    std::thread::scope(|scope| {
        // The command fails unless the file's totals are those of the audit.
        let exporter = scope.spawn(|| {
            wait_until("an export has a transfer in transit", || {
                cluster.workspace.run_command("export world.jsonl");
                read_records(&cluster, "world.jsonl").last().unwrap()["transfer"]["amounts"]
                    == json!({ "ore": "1" })
            })
        });
        while !exporter.is_finished() {
            let operations = (0..PAYER_COUNT).flat_map(|payer| [
                build_source(payer, "ore", 1, "wage"),
                json!({ "type": "transfer", "account": payer.to_string(), "to_account": "9", "amounts": { "ore": "1" } }),
            ]);
            api.apply_command(0, operations.collect());
        }
    });
    let mut imported = import_export(&cluster, 1);
    let (total, api) = (
        parse_amount(&imported.check_export()["initial"]["ore"]),
        imported.connect_api(),
    );
    wait_until("every transfer arrives", || {
        api.get_balance(5, 9, "ore") == Some(total)
    });
}

#[test]
fn imported_world_keeps_state_trades_and_topology() {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("world.toml"), STATIC_WORLD).unwrap();
    let addition = r#"{"region": {"id": 70, "cell_count": 3, "tick_hz": 2, "cells": {"ore": [1, 2, 3]}}}
        {"border": {"regions": [70, 0], "cell_pairs": [[2, 1]]}}"#;
    fs::write(workspace.get_path("cave.jsonl"), addition).unwrap();
    let cluster = Cluster::start_in(workspace, "world.toml --nodes 1");
    for command in [
        "region add --import cave.jsonl --reason cave",
        "region remove 2 --into 1 --modulo",
        "border close 3 4",
        "region set-rate 5 0.25",
        "quantity add sand",
    ] {
        cluster.workspace.run_command(command);
    }
    let api = cluster.connect_api();
    api.apply_command(70, json!([build_source(2, "ore", 9, "quest")]));
    let build_offer = |id: &str, give_entries| json!({ "type": "offer", "account": "1", "offer": id, "to_account": "2", "give": { "gold": "2" }, "give_entries": give_entries, "take": { "ore": "3" } });
    let build_cancellation =
        |id: &str| json!({ "type": "cancel_offer", "account": "1", "offer": id });
    api.apply_command(
        0,
        json!([
            build_source(1, "gold", 6, "quest"),
            build_put(1, "sword", "/wA="),
            build_put(1, "shield", "b2xk"),
            build_offer("7", json!([{ "key": "sword" }])),
            build_offer("8", json!([])),
            build_offer("9", json!([{ "key": "shield" }])),
            build_put(1, "shield", "bmV3"),
            build_cancellation("9"),
        ]),
    );
    wait_until(
        "the refund of offer 9 is held, because its key is taken",
        || {
            cluster.workspace.run_command("export world.jsonl");
            read_records(&cluster, "world.jsonl").last().unwrap()["transfer"]["event"]
                == "offer_cancelled"
        },
    );

    let mut imported = import_export(&cluster, 3);
    imported.workspace.run_command("export again.jsonl");
    let [records, repeated_records] = ["world.jsonl", "again.jsonl"].map(|name| {
        let mut records = read_records(&imported, name);
        records[0]["world"]["exported_from"].take();
        records.sort_by_key(Value::to_string);
        records
    });
    assert_eq!(records, repeated_records);

    let (_, old_reply) = api.post_command(0, Uuid::now_v7(), &json!([build_put(1, "hat", "")]));
    let api = imported.connect_api();
    let made_offers = api.get_resource("/v1/accounts/1").1["made_offers"].take();
    assert_eq!(
        [0, 1, 2].map(|index| &made_offers[index]["offer"]),
        ["7", "8", "9"]
    );
    let (_, reply) = api.post_command(0, Uuid::now_v7(), &json!([build_put(1, "hat", "")]));
    assert_ne!(
        reply["outputs"][0]["version"],
        old_reply["outputs"][0]["version"]
    );
    let acceptance = json!({
        "type": "accept_offer", "account": "2", "from_account": "1", "offer": "7",
        "give": { "gold": "2" }, "give_entries": { "sword": { "value": "/wA=" } }, "take": { "ore": "3" },
    });
    api.apply_command(70, json!([acceptance]));
    api.apply_command(
        0,
        json!([build_cancellation("8"), { "type": "delete", "account": "1", "key": "shield" }]),
    );
    wait_until("the price and both refunds arrive", || {
        [api.get_balance(0, 1, "gold"), api.get_balance(0, 1, "ore")] == [Some(4), Some(3)]
    });
    let read_value = |account, key: &str| {
        api.get_resource(&format!("/v1/accounts/{account}")).1["state"][key]["value"].take()
    };
    assert_eq!(
        [read_value(1, "shield"), read_value(2, "sword")],
        ["b2xk", "/wA="]
    );
    let [topology, old_topology] = [&imported, &cluster].map(|cluster| {
        let mut topology = cluster.connect_api().get_resource("/v1/topology").1;
        topology["version"].take();
        topology
    });
    assert_eq!(topology, old_topology);
    imported.workspace.run_command("border open 3 4");
    imported.check_export();
}

#[test]
fn backup_opens_with_more_quantities_than_a_removed_initial_border_could_hold() {
    let cell_pairs = Vec::from_iter((0..4096).map(|cell| [cell, cell]));
    let mut records = vec![
        json!({ "world": { "name": "wide" } }),
        json!({ "border": { "regions": [0, 1], "cell_pairs": cell_pairs } }),
    ];
    records.extend((0..256).map(|index| json!({ "quantity": { "name": format!("gem{index}") } })));
    records.extend(
        (0..2).map(|id| json!({ "region": { "id": id, "cell_count": 4096, "tick_hz": 1 } })),
    );
    let workspace = Workspace::new();
    let lines = Vec::from_iter(records.iter().map(Value::to_string));
    fs::write(workspace.get_path("wide.jsonl"), lines.join("\n")).unwrap();
    let cluster = Cluster::start_in(workspace, "--import wide.jsonl --nodes 1");
    cluster
        .workspace
        .assert_failure("quantity add sand", 2, "cell pair count");
    cluster.workspace.run_command("border remove 0 1");
    cluster.workspace.run_command("quantity add sand");
    (cluster.connect_api()).apply_command(0, json!([build_source(1, "sand", 7, "quest")]));
    cluster.workspace.run_command("backup world.backup");
    cluster.workspace.run_command("export world.jsonl");

    let backup_path = cluster.workspace.get_path("world.backup");
    let restored = Cluster::start(&format!("--restore {} --nodes 1", backup_path.display()));
    for copy in [restored, import_export(&cluster, 1)] {
        assert_eq!(copy.connect_api().get_balance(0, 1, "sand"), Some(7));
    }
}

#[test]
fn checkpoint_modes_survive_a_restart_an_import_and_a_restore() {
    let workspace = Workspace::new();
    let covered_ore = r#"name = "ore", checkpoint_mode = "covered""#;
    let world = STATIC_WORLD.replace(r#"name = "ore""#, covered_ore);
    fs::write(workspace.get_path("world.toml"), world).unwrap();
    let mut cluster = Cluster::start_in(workspace, "world.toml --nodes 3");
    let list_modes = |cluster: &Cluster| {
        let table = cluster.workspace.run_command("quantity list");
        let rows = table.lines().skip(1);
        Vec::from_iter(rows.map(|row| row.split_whitespace().last().unwrap().to_owned()))
    };
    assert_eq!(list_modes(&cluster), ["exact", "covered"]);
    let workspace = &cluster.workspace;
    workspace.assert_failure("quantity set-checkpoint-mode tin exact", 2, "tin");
    workspace.assert_failure("quantity set-checkpoint-mode ore fast", 2, "covered");
    workspace.run_command("quantity set-checkpoint-mode gold covered");
    workspace.run_command("quantity set-checkpoint-mode ore exact");
    workspace.run_command("quantity add smoke --checkpoint-mode covered");
    workspace.run_command("export world.jsonl");
    workspace.run_command("backup world.backup");

    let restored = Workspace::new();
    let backup_paths = [workspace, &restored].map(|workspace| workspace.get_path("world.backup"));
    fs::copy(&backup_paths[0], &backup_paths[1]).unwrap();
    let restored = Cluster::start_in(restored, "--restore world.backup --nodes 1");
    cluster.stop_nodes(&[0, 1, 2], rustix::process::Signal::KILL);
    cluster.restart_nodes(&[0, 1, 2]);
    (0..3).for_each(|node| cluster.connect_api().wait_until_ready(node));
    for cluster in [&cluster, &import_export(&cluster, 1), &restored] {
        assert_eq!(list_modes(cluster), ["covered", "exact", "covered"]);
    }
}
