//! Rolling upgrades between this build and one with a later format. `.ci/upgrade` builds that one and
//! runs the ignored tests.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use rustix::process::Signal;
use serde_json::json;
use zinc_flux::FORMAT_VERSION;

use crate::harness::{Cluster, FAST_REGION, list_elements, wait_for_value, wait_until};
use crate::players::Players;
use crate::recovery::copy_directory;

const NEXT_VERSION: u8 = FORMAT_VERSION + 1;
const NEXT_MESSAGE_TEXT: &str = "received a message of the next format";
const REFUSAL_TEXT: &str = "start the release to which the world was upgraded";

#[derive(Clone, Copy)]
enum Release {
    Current,
    Next,
}

impl Release {
    fn get_binary_path(self) -> String {
        match self {
            Self::Current => env!("CARGO_BIN_EXE_zinc-flux").to_owned(),
            Self::Next => {
                std::env::var("ZINC_FLUX_NEXT_BINARY").expect("`.ci/upgrade` runs this test")
            }
        }
    }

    fn run_command(self, cluster: &Cluster, arguments: &str) -> Output {
        // A node that is not refused would run forever.
        (Command::new("timeout").args(["120", &self.get_binary_path()]))
            .args(arguments.split_whitespace())
            .current_dir(cluster.workspace.get_path(""))
            .env_remove("ZINC_FLUX_CLUSTER")
            .output()
            .unwrap()
    }

    fn start_node(self, cluster: &mut Cluster, node: usize) {
        let log = (File::options().create(true).append(true)).open(get_log_path(cluster, node));
        // The script replaces the binary of the node's command.
        let prefix = [
            "sh",
            "-c",
            "shift && exec \"$0\" \"$@\"",
            &self.get_binary_path(),
        ];
        cluster.restart_node_with_log(node, &prefix, log.unwrap().into());
    }
}

fn get_log_path(cluster: &Cluster, node: usize) -> PathBuf {
    (cluster.workspace).get_path(&format!("zinc-flux-data/logs/node-{node}.log"))
}

fn count_logs_with(cluster: &Cluster, text: &str) -> usize {
    let logs = (0..4).filter_map(|node| fs::read_to_string(get_log_path(cluster, node)).ok());
    logs.filter(|log| log.contains(text)).count()
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    (paths
        .filter(|path| path.is_file())
        .map(|path| (path.clone(), fs::read(path).unwrap())))
    .collect()
}

fn stop_after_check(cluster: &mut Cluster, node: usize) {
    let command = format!("node check-restart {node} --no-pause");
    wait_until("a restart is safe", || {
        cluster.workspace.try_command(&command).status.success()
    });
    cluster.stop_nodes(&[node], Signal::TERM);
}

fn replace_nodes(cluster: &mut Cluster, players: &Players, nodes: &[usize], release: Release) {
    for &node in nodes {
        stop_after_check(cluster, node);
        release.start_node(cluster, node);
        cluster.connect_api().wait_until_ready(node);
        players.wait_for_progress();
    }
}

/// Waits until the nodes answer with these `format_version` and `max_format_version` values.
fn wait_for_versions(cluster: &Cluster, expected_versions: &[[u8; 2]]) {
    wait_until("the nodes state their versions", || {
        let status = cluster.workspace.run_json_command("upgrade status");
        let versions = (list_elements(&status["nodes"]).iter()).map(|node| {
            json!([
                node["version"]["format_version"],
                node["version"]["max_format_version"]
            ])
        });
        json!(Vec::from_iter(versions)) == json!(expected_versions)
    });
}

#[track_caller]
fn assert_refused(output: &Output, expected_text: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        matches!(output.status.code(), Some(2 | 3)) && message.contains(expected_text),
        "{output:?}"
    );
}

#[track_caller]
fn assert_node_is_refused(cluster: &Cluster, node: usize) {
    let arguments = format!("node run --config zinc-flux-data/config/node-{node}/node.toml");
    assert_refused(
        &Release::Current.run_command(cluster, &arguments),
        REFUSAL_TEXT,
    );
}

#[test]
fn one_release_has_nothing_to_finalize_and_restarts_by_its_plan() {
    let mut cluster = Cluster::start("world.toml --nodes 6");
    let players = Players::start(&cluster.connect_api());
    let workspace = &cluster.workspace;
    let active_text =
        format!("Format version {FORMAT_VERSION} is active. No node supports a later one.");
    wait_for_versions(&cluster, &[[FORMAT_VERSION; 2]; 6]);
    assert!(
        workspace
            .run_command("upgrade finalize")
            .contains(&active_text)
    );
    let version_text = format!(
        "release {}, format {FORMAT_VERSION}",
        env!("CARGO_PKG_VERSION")
    );
    assert!(workspace.run_command("status").contains(&version_text));
    assert_eq!(
        workspace
            .run_command("node plan-restart --max-batch-size 1")
            .lines()
            .count(),
        6
    );
    workspace.assert_failure(
        "node plan-restart --max-batch-size 0",
        2,
        "--max-batch-size",
    );

    let plan = workspace.run_command("node plan-restart");
    let batches = Vec::from_iter(
        plan.lines()
            .map(|line| Vec::from_iter(line.split(' ').map(|id| id.parse::<usize>().unwrap()))),
    );
    assert!(batches.len() < 6 && batches.concat().len() == 6, "{plan}");
    for nodes in batches {
        for node in &nodes {
            let command = format!("node check-restart {node}");
            wait_until("a restart is safe", || {
                cluster.workspace.try_command(&command).status.success()
            });
        }
        cluster.stop_nodes(&nodes, Signal::TERM);
        players.wait_for_progress();
        cluster.restart_nodes(&nodes);
    }
    players.stop_and_verify(&mut cluster);
}

#[test]
fn a_removed_node_that_still_runs_is_not_listed() {
    let cluster = Cluster::start("world.toml --nodes 4");
    let workspace = &cluster.workspace;
    workspace.run_command("node remove 3");
    // Each command starts at a random one of these nodes.
    let mut file = cluster.read_cluster_file();
    let nodes = &file["nodes"];
    file["nodes"] = serde_json::json!([nodes[3], nodes[0]]);
    std::fs::write(workspace.get_path("two.json"), file.to_string()).unwrap();
    for _ in 0..4 {
        let plan = workspace.run_command("node plan-restart --cluster two.json");
        let nodes = std::collections::BTreeSet::from_iter(plan.split_whitespace());
        assert_eq!(nodes, ["0", "1", "2"].into());
        let status = workspace.run_json_command("upgrade status --cluster two.json");
        assert_eq!(status["nodes"].as_array().unwrap().len(), 3, "{status}");
        workspace.run_command("node check-restart 3 --cluster two.json");
    }
}

#[test]
#[ignore = "needs the build of `.ci/upgrade`"]
fn loaded_cluster_is_upgraded_rolled_back_and_finalized() {
    let (current, next) = ([FORMAT_VERSION; 2], [FORMAT_VERSION, NEXT_VERSION]);
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let players = Players::start(&cluster.connect_api());
    replace_nodes(&mut cluster, &players, &[0, 1], Release::Next);
    wait_for_versions(&cluster, &[next, next, current]);
    (cluster.workspace).assert_failure("upgrade finalize", 1, "nodes [2] do not support");

    // Every node has led and logged with the next release before the current one returns.
    replace_nodes(&mut cluster, &players, &[2], Release::Next);
    wait_for_versions(&cluster, &[next; 3]);
    wait_until("status names the next step", || {
        (cluster.workspace.run_command("status")).contains("upgrade finalize")
    });
    assert!(
        Release::Next
            .run_command(&cluster, "backup early.backup")
            .status
            .success()
    );
    cluster
        .workspace
        .run_command("restore early.backup --dry-run");
    replace_nodes(&mut cluster, &players, &[0, 1, 2], Release::Current);
    wait_for_versions(&cluster, &[current; 3]);
    cluster.check_export();

    replace_nodes(&mut cluster, &players, &[2, 1], Release::Next);
    stop_after_check(&mut cluster, 0);
    let (data_directory, old_disk) = (
        cluster.get_data_directory(0),
        cluster.workspace.get_path("old-disk"),
    );
    copy_directory(&data_directory, &old_disk);
    (cluster.workspace).assert_failure("upgrade finalize", 1, "nodes [0] do not answer");
    Release::Next.start_node(&mut cluster, 0);
    wait_for_versions(&cluster, &[next; 3]);
    assert_eq!(count_logs_with(&cluster, NEXT_MESSAGE_TEXT), 0);
    let status = cluster.workspace.run_json_command("upgrade finalize");
    assert_eq!(status["active_format_version"], NEXT_VERSION);
    wait_for_versions(&cluster, &[[NEXT_VERSION; 2]; 3]);
    players.wait_for_progress();
    wait_until("every node receives the new message", || {
        count_logs_with(&cluster, NEXT_MESSAGE_TEXT) == 3
    });

    // The current release is refused on its own disk, on an old one and on an empty one.
    stop_after_check(&mut cluster, 0);
    let files = read_files(&data_directory);
    assert_node_is_refused(&cluster, 0);
    assert!(
        read_files(&data_directory) == files,
        "a refused start changed a file"
    );
    copy_directory(&old_disk, &data_directory);
    assert_node_is_refused(&cluster, 0);
    fs::remove_dir_all(&data_directory).unwrap();
    assert_node_is_refused(&cluster, 0);
    copy_directory(&old_disk, &data_directory);
    Release::Next.start_node(&mut cluster, 0);
    cluster.workspace.run_command("node add");
    assert_node_is_refused(&cluster, 3);
    wait_for_versions(&cluster, &[[NEXT_VERSION; 2]; 3]);

    // Node 0 must have caught up on the new records, because node 1 now depends on it.
    replace_nodes(&mut cluster, &players, &[1], Release::Next);
    assert_eq!(count_logs_with(&cluster, "malformed"), 0);
    cluster.workspace.binary_path = Release::Next.get_binary_path().into();
    players.stop_and_verify(&mut cluster);
    check_backup_of_next_format(&cluster);
}

fn check_backup_of_next_format(cluster: &Cluster) {
    wait_for_value("a backup completes", || {
        Release::Next
            .run_command(cluster, "backup late.backup")
            .status
            .success()
            .then_some(())
    });
    let restore = format!(
        "restore {}",
        cluster.workspace.get_path("late.backup").display()
    );
    let mut successor = Cluster::start("--no-init --nodes 1");
    let version_text = format!("format version {NEXT_VERSION}");
    for release in [Release::Current, Release::Next] {
        assert_refused(&release.run_command(&successor, &restore), &version_text);
    }
    assert!(successor.workspace.run_json_command("status")["world"].is_null());
    successor.stop_nodes(&[0], Signal::TERM);
    Release::Next.start_node(&mut successor, 0);
    let output = Release::Next.run_command(&successor, &restore);
    assert!(output.status.success(), "{output:?}");
    successor.connect_api().wait_for_tick(FAST_REGION);
    wait_for_versions(&successor, &[[NEXT_VERSION; 2]]);
}
