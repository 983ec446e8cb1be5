//! Invalid input gets a clear error and changes nothing.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;

use crate::harness::{Cluster, WORLD, Workspace};

#[test]
fn invalid_arguments_create_no_files() {
    let workspace = Workspace::new();
    fs::write(
        workspace.get_path("invalid.toml"),
        WORLD.replace("row_count = 3", "row_count = 0"),
    )
    .unwrap();
    fs::write(workspace.get_path("utf16.toml"), b"\xff\xfen\0").unwrap();
    for (arguments, expected_text) in [
        ("up invalid.toml", "invalid.toml: row_count 0 is outside"),
        ("up utf16.toml", "not UTF-8"),
        ("up missing.toml", "cannot read world file missing.toml"),
        ("up --import world.toml", "line 1"),
        ("up --nodes 2", "expected 1, or at least 3"),
        ("up --clock-rate 0", "clock_rate is 0"),
        ("up --data-dir .", "is not empty"),
        ("restore world.toml", "not a Zinc Flux backup"),
        ("status", "zinc-flux-data/cluster.json"),
        ("region set-rate 1 0", "tick_hz 0 is outside"),
    ] {
        workspace.assert_failure(arguments, 2, expected_text);
    }
    assert_eq!(fs::read_dir(workspace.get_path("")).unwrap().count(), 3);
}

#[test]
fn up_refuses_conflicts_with_an_existing_cluster() {
    let mut cluster = Cluster::start("world.toml --nodes 1");
    let cluster_file = cluster.read_cluster_file();
    cluster.workspace.assert_failure("up", 2, "is locked");
    cluster.stop_supervisor(Signal::TERM);
    cluster
        .workspace
        .assert_failure("audit --timeout 200ms", 3, "");
    cluster
        .workspace
        .assert_failure("up --nodes 3", 2, "--nodes is 3");
    fs::write(
        cluster.workspace.get_path("other.toml"),
        WORLD.replace("1000", "1001"),
    )
    .unwrap();
    cluster
        .workspace
        .assert_failure("up other.toml", 2, "another input");

    let address = cluster_file["nodes"][0]["http_url"]
        .as_str()
        .unwrap()
        .trim_start_matches("http://");
    let listener = TcpListener::bind(address).unwrap();
    cluster.workspace.assert_failure("up", 2, address);
    drop(listener);
    assert_eq!(cluster.read_cluster_file(), cluster_file);

    let mut other_cluster = Cluster::start("world.toml --nodes 1");
    other_cluster.stop_supervisor(Signal::TERM);
    let [own_directory, other_directory] =
        [&cluster, &other_cluster].map(|cluster| cluster.get_data_directory(0));
    fs::remove_dir_all(&other_directory).unwrap();
    fs::rename(&own_directory, &other_directory).unwrap();
    other_cluster
        .workspace
        .assert_failure("up", 2, "belongs to");
    fs::rename(&other_directory, &own_directory).unwrap();
    other_cluster
        .workspace
        .assert_failure("up", 2, "data directory of every node is empty");

    cluster.start_supervisor("world.toml --nodes 1");
    cluster.check_export();
}

#[test]
fn built_in_world_files_and_completions_are_printed() {
    let workspace = Workspace::new();
    fs::write(
        workspace.get_path("copy.toml"),
        workspace.run_command("world"),
    )
    .unwrap();
    assert!(
        workspace
            .run_command("init copy.toml --dry-run")
            .contains("60 regions, 180 borders")
    );
    assert!(
        workspace
            .run_command("completions bash")
            .contains("set-rate")
    );
}
