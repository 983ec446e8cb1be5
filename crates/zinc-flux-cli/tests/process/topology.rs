//! `region add`, `region remove` and `border` on a running cluster.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::harness::{
    Cluster, FAST_REGION, Workspace, build_carry, build_source, parse_amount, wait_for_value,
};
use crate::players::Players;

const DUNGEON: &str = r#"{"quantity": {"name": "gold", "expected_total": 15}}
{"region": {"id": 700, "cell_count": 4, "tick_hz": 20, "cells": {"gold": [1, 2, 3, 4]}}}
{"region": {"id": 701, "cell_count": 1, "tick_hz": 1}}
{"border": {"regions": [4, 700], "cell_pairs": [[63, 3]]}}
{"account": {"id": 42, "region": 700, "balances": {"gold": 5}}}
{"state": {"region": 700, "key": "boss", "value": "alive"}}
"#;

#[test]
fn restore_and_import_refuse_the_world_id_of_their_input() {
    let mut cluster = Cluster::start("world.toml --nodes 1");
    cluster.workspace.run_command("backup world.backup");
    cluster.workspace.run_command("export world.jsonl");
    cluster.stop_nodes(&[0], Signal::KILL);
    fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    cluster.restart_nodes(&[0]);
    for command in ["restore world.backup", "init --import world.jsonl"] {
        cluster
            .workspace
            .assert_failure(command, 2, "that of the saved world");
    }
}

#[test]
fn sources_name_a_removed_region_whose_commands_they_omit() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let (workspace, api) = (&cluster.workspace, cluster.connect_api());
    api.apply_command(2, json!([build_source(1, "gold", 5, "quest")]));
    workspace.run_command("region remove 2 --into 1 --modulo");
    let report = workspace.run_command("sources --by account");
    assert!(
        report.contains("omit the commands of removed regions 2,"),
        "{report}"
    );
    let report = workspace.run_json_command("sources --by region --quantity gold");
    assert_eq!(report["rows"][0]["region"], 1);
}

#[test]
fn removal_moves_cells_only_to_their_destination() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let (workspace, api) = (&cluster.workspace, cluster.connect_api());
    let write_file = |name, text: &str| fs::write(workspace.get_path(name), text).unwrap();
    let heir = r#"{"region": {"id": 702, "cell_count": 3, "tick_hz": 1}}"#;
    write_file("dungeon.jsonl", &format!("{DUNGEON}{heir}"));
    workspace.run_command("region add --import dungeon.jsonl --reason dungeon");
    write_file("short.csv", "cell,heir_cell\n0,2\n");
    write_file("gap.csv", "cell,heir_cell\n0,2\n2,2\n");
    for (options, expected_text) in [
        ("", "--to-cell, --cell-map or --modulo"),
        ("--to-cell 3", "the heir has cell_count 3"),
        ("--to-cell 0 --modulo", "cannot be used with"),
        ("--cell-map short.csv", "has cell_count 4"),
        ("--cell-map gap.csv", "cell 1 has no row"),
    ] {
        let arguments = format!("region remove 700 --into 702 {options}");
        workspace.assert_failure(&arguments, 2, expected_text);
    }
    write_file(
        "map.csv",
        "\u{feff}cell;heir_cell\r\n3;0\r\n0;2\r\n1;2\r\n2;1\r\n",
    );
    workspace.run_command("region remove 700 --into 702 --cell-map map.csv");
    // The cells of region 701 are empty.
    workspace.run_command("region remove 701 --into 702");
    let cells = api.get_resource("/v1/regions/702/cells?quantities=gold").1;
    assert_eq!(cells["cells"]["gold"], json!(["4", "3", "3"]), "{cells}");
}

#[test]
fn regions_and_borders_change_under_load_and_survive_a_restore() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    let players = Players::start(&api);
    let workspace = &cluster.workspace;
    let add_command = "region add --import dungeon.jsonl --reason dungeon";
    let write_import = |text: &str| fs::write(workspace.get_path("dungeon.jsonl"), text).unwrap();
    write_import(&DUNGEON.replace("63", "64"));
    workspace.assert_failure(
        add_command,
        2,
        "names cell 64, but region 4 has cell_count 64",
    );
    write_import(&DUNGEON.replace("gold", "mana"));
    workspace.assert_failure(add_command, 2, "no quantity \"mana\"");
    write_import(DUNGEON);
    workspace.run_command(add_command);
    workspace.assert_failure(add_command, 2, "region 700 already exists");
    write_import(&DUNGEON.replace("70", "80"));
    workspace.assert_failure(add_command, 2, "account 42 already exists");

    workspace.run_command("border close 700 4");
    let (_, problem) =
        api.post_command(700, Uuid::now_v7(), &json!([build_carry(42, FAST_REGION)]));
    assert_eq!(problem["code"], "border_closed");
    assert_eq!(
        api.get_region(FAST_REGION)["closed_neighbors"],
        json!([700])
    );
    workspace.run_command("border open 4 700");
    workspace.run_command("border remove 4 3");
    workspace.assert_failure("border open 4 3", 2, "share no border");

    let (key, reward) = (Uuid::now_v7(), json!([build_source(42, "ore", 5, "quest")]));
    assert_eq!(api.post_command(700, key, &reward).0, 200);
    workspace.run_command("region remove 700 --into 4 --modulo");
    workspace.run_command("region remove 0 --into 701 --modulo");
    assert_eq!(api.post_command(700, key, &reward).0, 200);
    let (status, problem) = api.post_command(700, Uuid::now_v7(), &reward);
    assert_eq!(
        (status, &problem["code"], &problem["to_region"]),
        (404, &json!("region_removed"), &json!(4))
    );
    write_import(DUNGEON.lines().nth(1).unwrap());
    workspace.assert_failure(add_command, 2, "never reused");
    players.wait_for_progress();
    workspace.run_command("backup world.backup");
    drop(players);
    let initial_totals = cluster.check_export()["initial"].take();

    let workspace = Workspace::new();
    for name in ["world.backup", "dungeon.jsonl"] {
        fs::copy(cluster.workspace.get_path(name), workspace.get_path(name)).unwrap();
    }
    let mut restored = Cluster::start_in(workspace, "--no-init --nodes 1");
    restored.workspace.run_command("restore world.backup");
    restored
        .workspace
        .assert_failure(add_command, 2, "never reused");
    restored
        .workspace
        .run_command("region remove 701 --into 8 --modulo");
    let api = restored.connect_api();
    assert_eq!(
        wait_for_value("the account is read", || api.get_balance(
            FAST_REGION,
            42,
            "gold"
        )),
        5
    );
    let totals = restored.check_export();
    assert_eq!(
        (&totals["initial"], parse_amount(&totals["sources"]["ore"])),
        (&initial_totals, 5)
    );
}

/// A world's first change can overlap a backup, whose topology then has removed IDs at version 0.
#[test]
fn restore_at_topology_version_0_keeps_the_topology_of_the_backup() {
    let cluster = Cluster::start("world.toml --nodes 1");
    cluster.workspace.run_command("backup world.backup");
    let bytes = fs::read(cluster.workspace.get_path("world.backup")).unwrap();
    let contents = &bytes[..bytes.len() - Sha256::output_size()];
    let (magic, sections) = contents.split_at("zinc-flux backup 1\n".len());
    let (length, sections) = sections.split_first_chunk().unwrap();
    let (header, snapshots) = sections.split_at(u64::from_le_bytes(*length) as usize);
    let mut header: serde_json::Value = serde_json::from_slice(header).unwrap();
    header["removed_regions"] = json!([[700, 700]]);
    let header = serde_json::to_vec(&header).unwrap();
    let mut bytes = [
        magic,
        &(header.len() as u64).to_le_bytes(),
        &header,
        snapshots,
    ]
    .concat();
    bytes.extend(Sha256::digest(&bytes));

    let workspace = Workspace::new();
    fs::write(workspace.get_path("world.backup"), bytes).unwrap();
    let restored = Cluster::start_in(workspace, "--restore world.backup --nodes 1");
    let (_, topology) = restored.connect_api().get_resource("/v1/topology");
    assert_eq!(topology["removed_regions"], json!([[700, 700]]));
}

#[test]
fn sources_count_each_region_once_during_removals() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let (workspace, api) = (&cluster.workspace, cluster.connect_api());
    api.apply_command(0, json!([build_source(1, "gold", 5, "quest")]));
    std::thread::scope(|scope| {
        let remover = scope.spawn(|| {
            for region in 0..8 {
                workspace.run_command(&format!(
                    "region remove {region} --into {} --modulo",
                    region + 1
                ));
            }
        });
        let check_reports = || {
            while !remover.is_finished() {
                let report = workspace.run_json_command("sources --by region --quantity gold");
                assert_eq!(report["rows"].as_array().unwrap().len(), 1, "{report}");
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(check_reports))));
    });
}
