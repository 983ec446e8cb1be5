//! Data directories and backups of each format version, which every later version must open.
//!
//! Invariant: a committed archive is never rewritten. Each holds the data directories of a stopped
//! cluster, a backup and an audit export, and since format 3 a world export. It holds no secret: the
//! tests issue new certificates.

mod history;
mod lost_node;
mod unfinished_recovery;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use uuid::Uuid;
use zinc_flux::{ClusterLayout, WorldId};

use crate::harness::{
    Api, Cluster, FAST_REGION, SLOW_REGION, WORLD, Workspace, build_carry, build_source,
    list_elements, parse_amount, wait_until,
};

/// One directory per change to what nodes write, oldest first.
const FIXTURE_NAMES: [&str; 6] = [
    "format-1",
    "format-1-encoded-lanes",
    "format-1-merged-syncs",
    "format-2",
    "format-3",
    "format-3-clean-stop",
];
/// Those of [`FIXTURE_NAMES`] that hold a world export.
const EXPORTED_FIXTURE_NAMES: [&str; 1] = ["format-3"];
const NODE_COUNTS: [usize; 2] = [1, 3];
const WORLD_ID: WorldId = WorldId(0x5a46_0001);
/// A data directory stores its peers' addresses. These are above Linux's ephemeral ports.
const FIRST_PEER_PORT: u16 = 61_700;
const EXPORT_FILE_NAME: &str = "fixture-export.jsonl";
const WORLD_FILE_NAME: &str = "fixture-world.jsonl";
const BACKUP_FILE_NAME: &str = "fixture.backup";
const RESIDENT_ACCOUNT: u64 = 7;
const CARRIED_ACCOUNT: u64 = 42;
/// The version that format 1 acknowledged for the last entry of account 3.
const TRAVELER_VERSION: u64 = 4;

/// Returns the operations that [`FAST_REGION`] executed, each with its HTTP status.
fn list_commands() -> [(Value, u16); 5] {
    let resident = json!({ "account": RESIDENT_ACCOUNT.to_string() });
    let build_sink = |amount: &str| json!({ "type": "sink", "from": resident, "quantity": "gold", "amount": amount, "reason": "tax" });
    let mining = json!([
        { "type": "move", "from": { "cell": 0 }, "to": resident, "quantity": "gold", "amount": "30" },
        build_sink("4"),
    ]);
    let state_write = json!([{ "type": "put", "key": "buildings", "value": "AAEC" }]);
    let carry = json!([
        build_source(CARRIED_ACCOUNT, "gold", 5, "quest"),
        { "type": "put", "account": CARRIED_ACCOUNT.to_string(), "key": "name", "value": "Wm/Dqw==" },
        build_carry(CARRIED_ACCOUNT, SLOW_REGION),
    ]);
    let large_source = json!([build_source(
        RESIDENT_ACCOUNT,
        "gems",
        (1 << 53) + 1,
        "quest"
    )]);
    [
        (mining, 200),
        (state_write, 200),
        (carry, 200),
        (large_source, 200),
        (json!([build_sink("27")]), 409),
    ]
}

/// Posts [`list_commands`] with constant keys, so only the first call on a world executes them.
fn post_commands(api: &Api) {
    for (index, (operations, expected_status)) in (0..).zip(list_commands()) {
        let key = Uuid::from_u128(0x0190_0000_0000_7000_8000_0000_0000_0000 + index);
        let (status, body) = api.post_command(FAST_REGION, key, &operations);
        assert_eq!(status, expected_status, "{operations}: {body}");
    }
}

/// Checks that each of [`list_commands`] took effect exactly once.
fn check_command_effects(api: &Api) {
    check_contents(api);
    let (_, feed) = api.get_resource(&format!("/v1/regions/{FAST_REGION}/feed"));
    assert_eq!(list_elements(&feed["entries"]).len(), list_commands().len());
}

/// Checks the accounts, state and cells that [`list_commands`] leaves.
fn check_contents(api: &Api) {
    let read_resource = |region: u64, path: &str| {
        let (status, body) = api.get_resource(&format!("/v1/regions/{region}/{path}"));
        assert_eq!(status, 200, "region {region}, {path}: {body}");
        body
    };
    let resident = read_resource(FAST_REGION, &format!("accounts/{RESIDENT_ACCOUNT}"));
    assert_eq!(
        resident["balances"],
        json!({ "gold": "26", "gems": "9007199254740993" })
    );
    let carried = read_resource(SLOW_REGION, &format!("accounts/{CARRIED_ACCOUNT}"));
    assert_eq!(carried["balances"], json!({ "gold": "5" }));
    assert_eq!(carried["state"]["name"]["value"], "Wm/Dqw==");
    assert_eq!(api.get_balance(FAST_REGION, CARRIED_ACCOUNT, "gold"), None);
    assert_eq!(
        read_resource(FAST_REGION, "state?key=buildings")["value"],
        "AAEC"
    );
    let cell_range = read_resource(FAST_REGION, "cells?quantities=gold&cell_count=2");
    assert_eq!(cell_range["cells"]["gold"], json!(["970", "1000"]));
}

fn check_world(cluster: &mut Cluster) {
    let api = cluster.connect_api();
    check_command_effects(&api);
    post_commands(&api);
    check_command_effects(&api);

    api.apply_command(
        SLOW_REGION,
        json!([build_carry(CARRIED_ACCOUNT, FAST_REGION)]),
    );
    wait_until("the account arrives", || {
        api.get_balance(FAST_REGION, CARRIED_ACCOUNT, "gold") == Some(5)
    });
    api.wait_for_tick(FAST_REGION);
    cluster.exports.push(EXPORT_FILE_NAME.to_owned());
    let totals = cluster.check_export();
    assert_eq!(totals["sources"]["gold"], "5");
    assert_eq!(totals["sinks"]["gold"], "4");
}

/// Excludes other test runs on this host from the peer ports, until the file is dropped.
fn lock_peer_ports() -> File {
    let file = File::create(std::env::temp_dir().join("zinc-flux-fixture-ports.lock")).unwrap();
    file.lock().unwrap();
    file
}

/// Starts the nodes of [`WORLD_ID`] on the data directories in `workspace`. Creates no world.
fn start_nodes(workspace: Workspace, node_count: usize) -> Cluster {
    write_layout(&workspace, node_count);
    Cluster::start_in(workspace, "--no-init")
}

fn write_layout(workspace: &Workspace, node_count: usize) {
    let mut layout = ClusterLayout::for_loopback(node_count).unwrap();
    layout.world_id = WORLD_ID;
    for (node, port) in layout.nodes.iter_mut().zip(FIRST_PEER_PORT..) {
        node.peer_port = port;
    }
    let directory = workspace.get_path("zinc-flux-data");
    layout.write(&directory, |_| {}).unwrap();
    let manifest = json!({ "node_count": node_count, "is_creation_pending": false });
    fs::write(directory.join("up.json"), manifest.to_string()).unwrap();
}

fn get_archive_path(name: &str, node_count: usize) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("tests/fixtures/{name}/{node_count}-node.tar.xz"))
}

fn run_tar(workspace: &Workspace, mode: &str, archive_path: &Path, members: &[String]) {
    let output = Command::new("tar")
        .arg(mode)
        .arg(archive_path)
        .args(members)
        .current_dir(workspace.get_path("."))
        .output()
        .expect("tar is on PATH");
    assert!(output.status.success(), "tar {mode}: {output:?}");
}

/// Yields the node count and the extracted files of every archive of `names`.
fn extract_fixtures(names: &[&str]) -> impl Iterator<Item = (usize, Workspace)> {
    names.iter().flat_map(|name| {
        NODE_COUNTS.map(|node_count| {
            let workspace = Workspace::new();
            run_tar(&workspace, "-xJf", &get_archive_path(name, node_count), &[]);
            (node_count, workspace)
        })
    })
}

/// A restored world numbers its cuts from 1, so the saved cut is its epoch 0.
fn reset_export_epoch(workspace: &Workspace) {
    let path = workspace.get_path(EXPORT_FILE_NAME);
    let reset_epoch = |line| {
        let mut region: Value = serde_json::from_str(line).unwrap();
        region["epoch"] = json!(0);
        format!("{region}\n")
    };
    let export = fs::read_to_string(&path).unwrap();
    fs::write(path, export.lines().map(reset_epoch).collect::<String>()).unwrap();
}

fn restore_backup(workspace: Workspace, node_count: usize) -> Cluster {
    let arguments = format!("--restore {BACKUP_FILE_NAME} --nodes {node_count}");
    fs::remove_dir_all(workspace.get_path("zinc-flux-data")).unwrap();
    reset_export_epoch(&workspace);
    Cluster::start_in(workspace, &arguments)
}

fn start_small_world(node_count: usize) -> Cluster {
    let workspace = Workspace::new();
    // Regions of 4 by 4 cells keep the archive small.
    fs::write(
        workspace.get_path("world.toml"),
        WORLD.replace(" = 8", " = 4"),
    )
    .unwrap();
    let cluster = start_nodes(workspace, node_count);
    cluster.workspace.run_command("init world.toml");
    cluster
}

fn write_fixture(name: &str, node_count: usize, signal: Signal) {
    let mut cluster = start_small_world(node_count);
    for arguments in ["quantity add gems", "token create reader --scope read"] {
        cluster.workspace.run_command(arguments);
    }
    let api = cluster.connect_api();
    post_commands(&api);
    wait_until("the account arrives", || {
        api.get_balance(SLOW_REGION, CARRIED_ACCOUNT, "gold")
            .is_some()
    });
    check_command_effects(&api);
    wait_until("a link holds escrow", || {
        let totals = cluster.check_export();
        let mut amounts = totals["escrow"].as_object().unwrap().values();
        amounts.any(|amount| parse_amount(amount) > 0)
    });
    archive_cluster(cluster, name, node_count, signal, &[]);
}

/// Exports a cut and the world, takes a backup, stops the nodes with `signal`, and archives the results
/// with `file_names`.
fn archive_cluster(
    mut cluster: Cluster,
    name: &str,
    node_count: usize,
    signal: Signal,
    file_names: &[&str],
) {
    let archive_path = get_archive_path(name, node_count);
    assert!(!archive_path.exists(), "{archive_path:?} already exists");
    cluster
        .workspace
        .run_command(&format!("audit --export {EXPORT_FILE_NAME}"));
    cluster
        .workspace
        .run_command(&format!("backup {BACKUP_FILE_NAME}"));
    (cluster.workspace).run_command(&format!("export {WORLD_FILE_NAME}"));
    let nodes: Vec<_> = (0..node_count).collect();
    cluster.stop_nodes(&nodes, signal);

    let mut members =
        Vec::from([EXPORT_FILE_NAME, BACKUP_FILE_NAME, WORLD_FILE_NAME].map(String::from));
    members.extend(file_names.iter().map(|&name| name.to_owned()));
    members.extend(
        nodes
            .iter()
            .map(|node| format!("zinc-flux-data/node-{node}")),
    );
    fs::create_dir_all(archive_path.parent().unwrap()).unwrap();
    run_tar(&cluster.workspace, "-cJf", &archive_path, &members);
}

#[test]
fn data_directories_of_every_version_open() {
    let _lock = lock_peer_ports();
    for (node_count, workspace) in extract_fixtures(&FIXTURE_NAMES) {
        let mut cluster = start_nodes(workspace, node_count);
        let api = cluster.connect_api();
        (0..node_count).for_each(|node| api.wait_until_ready(node));
        check_world(&mut cluster);
        assert!(
            cluster
                .workspace
                .run_command("token list")
                .contains("reader")
        );
    }
}

#[test]
fn backups_of_every_version_restore() {
    for (node_count, workspace) in extract_fixtures(&FIXTURE_NAMES) {
        check_world(&mut restore_backup(workspace, node_count));
    }
}

#[test]
fn world_exports_of_every_version_import() {
    for (node_count, workspace) in extract_fixtures(&EXPORTED_FIXTURE_NAMES) {
        fs::remove_dir_all(workspace.get_path("zinc-flux-data")).unwrap();
        let arguments = format!("--import {WORLD_FILE_NAME} --nodes {node_count}");
        let mut cluster = Cluster::start_in(workspace, &arguments);
        check_contents(&cluster.connect_api());
        cluster.check_export();
    }
}

/// The archive holds a killed node of format 1. Account 2 is in three regions, two of them with an
/// entry `inventory`. Account 3 crossed three borders, and got an entry after each.
#[test]
fn duplicate_accounts_of_format_1_open_whole_and_merge() {
    let _lock = lock_peer_ports();
    let workspace = Workspace::new();
    let archive_path = get_archive_path("format-1-duplicate-accounts", 1);
    run_tar(&workspace, "-xJf", &archive_path, &[]);
    let mut cluster = start_nodes(workspace, 1);
    let api = cluster.connect_api();
    let read_status = |cluster: &Cluster| cluster.workspace.run_command("status");
    wait_until("status names account 2", || {
        read_status(&cluster).contains("`zinc-flux account merge 2`")
    });
    let status = cluster.workspace.run_json_command("status");
    assert_eq!(
        status["registry"][0]["duplicates"],
        json!([{ "account": "2", "regions": [0, 1, 8] }])
    );
    let (_, traveler) = api.get_resource("/v1/accounts/3");
    assert_eq!(
        (&traveler["region"], &traveler["state"]["step"]["version"]),
        (&json!(SLOW_REGION), &json!(TRAVELER_VERSION))
    );
    for (region, expected_balance) in [(0, 6), (1, 101), (8, 2)] {
        api.apply_command(region, json!([build_source(2, "gold", 1, "wage")]));
        assert_eq!(api.get_balance(region, 2, "gold"), Some(expected_balance));
    }
    let payment = json!([build_source(2, "gold", 1, "wage")]);
    let (status, body) = api.post_command(FAST_REGION, Uuid::now_v7(), &payment);
    assert_eq!((status, &body["code"]), (409, &json!("account_moved")));

    let output = cluster.workspace.run_command("account merge 2 --into 1");
    assert!(output.contains("have the entry \"inventory\""), "{output}");
    let (_, merged) = api.get_resource("/v1/accounts/2");
    assert_eq!(
        (&merged["region"], &merged["balances"]),
        (&json!(1), &json!({ "gold": "109" }))
    );
    let state = merged["state"].as_object().unwrap();
    let entries: Vec<_> = (state.iter())
        .map(|(key, entry)| (key.as_str(), &entry["value"]))
        .collect();
    assert_eq!(
        entries,
        [
            ("inventory", &json!("cmVhbA==")),
            ("inventory~1", &json!("dHdpbg=="))
        ]
    );
    wait_until("status names no account", || {
        !read_status(&cluster).contains("account merge")
    });
    cluster.check_export();
}

#[test]
fn duplicate_accounts_merge_after_a_removal_and_across_a_closed_border() {
    let _lock = lock_peer_ports();
    let workspace = Workspace::new();
    let archive_path = get_archive_path("format-1-duplicate-accounts", 1);
    run_tar(&workspace, "-xJf", &archive_path, &[]);
    let cluster = start_nodes(workspace, 1);
    let (api, workspace) = (cluster.connect_api(), &cluster.workspace);
    wait_until("status names account 2", || {
        (workspace.run_command("status")).contains("`zinc-flux account merge 2`")
    });
    // Afterwards the ID of region 8 exceeds every index of a region.
    workspace.run_command("region remove 2 --into 5 --modulo");
    workspace.run_command("border close 0 1");
    wait_until("status shows the closed border", || {
        workspace.run_json_command("status")["regions"][0]["closed_neighbors"] == json!([1])
    });
    workspace.run_command("account merge 2 --into 1");
    let (_, merged) = api.get_resource("/v1/accounts/2");
    assert_eq!(
        (&merged["region"], &merged["balances"]),
        (&json!(1), &json!({ "gold": "106" }))
    );
}

/// Starts a world in which regions 0, 1 and 8 hold account 2, with 5, 100 and 1 gold.
fn start_world_with_duplicates() -> Cluster {
    let workspace = Workspace::new();
    let archive_path = get_archive_path("format-1-duplicate-accounts", 1);
    run_tar(&workspace, "-xJf", &archive_path, &[]);
    let cluster = start_nodes(workspace, 1);
    wait_until("status names account 2", || {
        (cluster.workspace.run_command("status")).contains("`zinc-flux account merge 2`")
    });
    cluster
}

#[test]
fn duplicate_accounts_merge_at_the_limit_of_their_state() {
    let _lock = lock_peer_ports();
    let cluster = start_world_with_duplicates();
    let api = cluster.connect_api();
    let mut entry_count = 2;
    for region in [0, 1, 8] {
        // Each value has 3 bytes per repetition. In the end, not even an empty one fits.
        for repetition_count in [16_384, 1024, 64, 0] {
            loop {
                let (key, value) = (entry_count.to_string(), "AAAA".repeat(repetition_count));
                let put = json!([{ "type": "put", "account": "2", "key": key, "value": value }]);
                let (status, body) = api.post_command(region, Uuid::now_v7(), &put);
                if status != 200 {
                    assert_eq!(body["code"], "limit_exceeded", "{body}");
                    break;
                }
                entry_count += 1;
            }
        }
    }
    cluster.workspace.run_command("account merge 2 --into 1");
    let (_, merged) = api.get_resource("/v1/regions/1/accounts/2");
    assert_eq!(merged["balances"], json!({ "gold": "106" }));
    assert_eq!(merged["state"].as_object().unwrap().len(), entry_count);
    cluster.workspace.run_command("export merged.jsonl");
}

#[test]
fn account_merge_is_refused_while_a_copy_is_in_transit() {
    let _lock = lock_peer_ports();
    let cluster = start_world_with_duplicates();
    // The sum of the balances overflows, so this copy cannot arrive.
    let operations = json!([
        build_source(2, "gold", u64::MAX - 5, "quest"),
        build_carry(2, 1)
    ]);
    cluster.connect_api().apply_command(0, operations);
    let expected_text = "in transit from region 0 to region 1";
    (cluster.workspace).assert_failure("account merge 2 --into 1", 3, expected_text);
}

#[test]
fn account_merge_is_refused_while_the_sender_of_a_copy_in_transit_holds_another_copy() {
    let _lock = lock_peer_ports();
    // Region 1 is a neighbor of region 0, and region 8 is not.
    for (to_region, other_region) in [(1, 8), (8, 1)] {
        let cluster = start_world_with_duplicates();
        let api = cluster.connect_api();
        // The sum of the balances overflows, so this copy cannot arrive.
        let operations = json!([
            build_source(2, "gold", u64::MAX - 5, "quest"),
            build_carry(2, to_region)
        ]);
        api.apply_command(0, operations);
        api.apply_command(other_region, json!([build_carry(2, 0)]));
        wait_until("region 0 holds the other copy", || {
            api.get_resource("/v1/regions/0/accounts/2").0 == 200
        });
        let expected_text = format!("in transit from region 0 to region {to_region}");
        (cluster.workspace).assert_failure("account merge 2 --into 0", 3, &expected_text);
    }
}

#[test]
#[ignore = "writes the archives of a new format version into the source tree"]
fn write_fixtures() {
    let _lock = lock_peer_ports();
    let [.., killed_name, stopped_name] = FIXTURE_NAMES;
    for node_count in NODE_COUNTS {
        write_fixture(killed_name, node_count, Signal::KILL);
        write_fixture(stopped_name, node_count, Signal::TERM);
    }
}
