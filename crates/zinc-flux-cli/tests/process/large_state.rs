//! A world whose regions keep their accounts in blobs, and exceed one part of a transfer.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::archive::Archive;
use crate::harness::{Cluster, Workspace, build_source, list_elements, wait_until};

const ACCOUNT_COUNT: u64 = 12_000;

fn generate_profile(account: u64) -> String {
    let mut random = fastrand::Rng::with_seed(account);
    (0..1000).map(|_| random.alphanumeric()).collect()
}

fn start_large_world() -> Cluster {
    start_large_world_on(3)
}

fn start_large_world_on(node_count: usize) -> Cluster {
    let mut records = vec![
        json!({"world": {"name": "large"}}),
        json!({"quantity": {"name": "ore"}}),
    ];
    records.extend([0, 1].map(|id| json!({"region": {"id": id, "cell_count": 1, "tick_hz": 1}})));
    for id in 0..ACCOUNT_COUNT {
        records.push(json!({"account": {"id": id, "region": id % 2, "balances": {"ore": id + 1}}}));
        records.push(
            json!({"state": {"account": id, "key": "profile", "value": generate_profile(id)}}),
        );
    }
    let workspace = Workspace::new();
    let text: String = records.iter().map(|record| format!("{record}\n")).collect();
    fs::write(workspace.get_path("world.jsonl"), text).unwrap();
    let cluster = Cluster::start_in(
        workspace,
        &format!("--import world.jsonl --nodes {node_count}"),
    );
    (cluster.connect_api()).apply_command(1, json!([build_source(7, "ore", 100, "wage")]));
    cluster
}

fn check_accounts(cluster: &Cluster) {
    cluster.workspace.run_command("export export.jsonl");
    check_export(cluster);
}

/// Checks the balance and the state of every account in `export.jsonl`.
fn check_export(cluster: &Cluster) {
    let text = fs::read_to_string(cluster.workspace.get_path("export.jsonl")).unwrap();
    let (mut balances, mut profiles) = (BTreeMap::new(), BTreeMap::new());
    let parse_integer = |value: &Value| value.as_str().unwrap().parse::<u64>().unwrap();
    for line in text.lines() {
        let record: Value = serde_json::from_str(line).unwrap();
        if let Some(account) = record.get("account") {
            balances.insert(
                parse_integer(&account["id"]),
                parse_integer(&account["balances"]["ore"]),
            );
        } else if let Some(state) = record.get("state") {
            profiles.insert(parse_integer(&state["account"]), state["value"].clone());
        }
    }
    assert_eq!(
        [balances.len(), profiles.len()],
        [ACCOUNT_COUNT as usize; 2]
    );
    for id in 0..ACCOUNT_COUNT {
        assert_eq!(balances[&id], id + if id == 7 { 101 } else { 1 });
        assert_eq!(profiles[&id], generate_profile(id));
    }
}

#[test]
fn a_backup_and_its_restore_hold_every_account() {
    let mut cluster = start_large_world();
    check_accounts(&cluster);
    cluster.check_export();
    cluster.workspace.run_command("backup world.backup");
    let workspace = Workspace::new();
    let mut contents = fs::read(cluster.workspace.get_path("world.backup")).unwrap();
    fs::write(workspace.get_path("world.backup"), &contents).unwrap();
    contents[9_000_000] ^= 1;
    fs::write(workspace.get_path("damaged.backup"), &contents).unwrap();
    workspace.assert_failure("restore damaged.backup --dry-run", 2, "SHA-256");
    check_accounts(&Cluster::start_in(
        workspace,
        "--restore world.backup --nodes 1",
    ));
}

#[test]
fn a_salvage_of_one_disk_holds_every_account() {
    let mut cluster = start_large_world();
    let survivor = cluster.connect_api().find_leader(1);
    let lost_nodes = Vec::from_iter((0..3).filter(|&node| node != survivor));
    cluster.stop_nodes(&lost_nodes, Signal::KILL);
    (cluster.workspace).run_command("salvage --accept-data-loss --output world.backup");
    for node in lost_nodes {
        fs::remove_dir_all(cluster.get_data_directory(node)).unwrap();
    }
    cluster.stop_supervisor(Signal::TERM);
    cluster.start_supervisor("--restore world.backup");
    check_accounts(&cluster);
}

fn list_packs(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let paths = fs::read_dir(cluster.get_data_directory(node)).unwrap();
    (paths.map(|entry| entry.unwrap().path()))
        .filter(|path| {
            path.extension()
                .is_some_and(|extension| extension == "pack")
        })
        .collect()
}

#[test]
fn a_node_recovers_from_damaged_and_from_missing_packs() {
    let mut cluster = start_large_world();
    let api = cluster.connect_api();
    let node = api.find_leader(1);
    for path in list_packs(&cluster, node) {
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        let size_bytes = file.metadata().unwrap().len();
        file.write_all_at(b"damage", size_bytes / 2).unwrap();
    }
    // The export finds the damage, and starts again under another leader.
    check_accounts(&cluster);

    cluster.stop_nodes(&[node], Signal::KILL);
    for path in list_packs(&cluster, node) {
        fs::remove_file(path).unwrap();
    }
    cluster.restart_nodes(&[node]);
    api.wait_until_ready(node);
    let other_nodes = Vec::from_iter((0..3).filter(|&other| other != node));
    cluster.stop_nodes(&other_nodes, Signal::KILL);
    (cluster.workspace).run_command("salvage --accept-data-loss --output world.backup");
    (cluster.workspace).run_command("export export.jsonl --backup world.backup");
    check_export(&cluster);
}

#[test]
fn a_salvage_holds_every_account_although_each_disk_has_a_damaged_blob() {
    let cluster = start_large_world();
    for node in 0..3 {
        for path in list_packs(&cluster, node) {
            let file = fs::OpenOptions::new().write(true).open(path).unwrap();
            let size_bytes = file.metadata().unwrap().len();
            if size_bytes > 3 << 20 {
                let offset = size_bytes * (1 + 2 * node as u64) / 8;
                file.write_all_at(b"damage", offset).unwrap();
            }
        }
    }
    (cluster.workspace).run_command("salvage --accept-data-loss --output world.backup");
    (cluster.workspace).run_command("export export.jsonl --backup world.backup");
    check_export(&cluster);
}

#[test]
fn one_node_names_a_damaged_blob_and_its_salvage_names_the_lost_entries() {
    const DAMAGED_ACCOUNT: u64 = 5001;
    let cluster = start_large_world_on(1);
    let profile = generate_profile(DAMAGED_ACCOUNT);
    for path in list_packs(&cluster, 0) {
        let contents = fs::read(&path).unwrap();
        // A checksum may interrupt the profile once.
        let offset = (profile.as_bytes().chunks(500))
            .find_map(|part| contents.windows(500).position(|bytes| bytes == part));
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        offset.inspect(|&offset| file.write_all_at(b"damage", offset as u64).unwrap());
    }
    let (api, workspace) = (cluster.connect_api(), &cluster.workspace);
    let (status, problem) = api.get_resource(&format!("/v1/accounts/{DAMAGED_ACCOUNT}"));
    assert_eq!(status, 409, "{problem}");
    wait_until("status names the damaged region", || {
        let problems = api.get_resource("/v1/status").1["problems"].take();
        (list_elements(&problems).iter())
            .any(|problem| problem["severity"] == "critical" && problem["regions"] == json!([1]))
    });

    workspace.assert_failure("backup world.backup --timeout 2s", 3, "has a damaged blob");

    let report = workspace.run_json_command("salvage --accept-data-loss --output world.backup");
    let adjustments = list_elements(&report["adjustments"]);
    assert!(
        adjustments
            .iter()
            .all(|adjustment| adjustment["kind"] == "lost_account_state"),
        "{report}"
    );
    assert!((1..12).contains(&adjustments.len()), "{report}");
    workspace.run_command("export export.jsonl --backup world.backup");
    let text = fs::read_to_string(workspace.get_path("export.jsonl")).unwrap();
    assert!(!text.contains(&profile));
    assert_eq!(
        text.matches("\"balances\":").count(),
        ACCOUNT_COUNT as usize
    );
    assert_eq!(
        text.matches("{\"state\":").count() + adjustments.len(),
        ACCOUNT_COUNT as usize
    );
}

#[test]
fn later_cuts_of_an_archive_add_little_and_restore_everything() {
    let (cluster, archive) = (start_large_world(), Archive::new());
    let archiver = archive.start_archiver(&cluster, "");
    archive.wait_for_cut();
    // A new archiver has no local copy of the chunks.
    drop(archiver);
    let archiver = archive.start_archiver(&cluster, "");
    (cluster.connect_api()).apply_command(0, json!([build_source(8, "ore", 0, "wage")]));
    let cut = archive.wait_for_cut();
    let [size_bytes, added_bytes] =
        ["size_bytes", "added_bytes"].map(|name| cut[name].as_u64().unwrap());
    assert!(
        size_bytes > ACCOUNT_COUNT * 1000 && added_bytes < size_bytes / 20,
        "{cut}"
    );
    drop((archiver, cluster));
    check_accounts(&archive.restore_world(""));
}
