//! The world of `format-3`, after it has lost two of its three disks. Release 0.3.0 has restarted every
//! group on the third with `--accept-data-loss`, and was killed before any had a second voter.

use std::fs;

use rustix::process::Signal;

use super::{
    check_command_effects, get_archive_path, lock_peer_ports, post_commands, run_tar, start_nodes,
    write_layout,
};
use crate::harness::{Cluster, Workspace, wait_until};

const FIXTURE_NAME: &str = "format-3-unfinished-recovery";
const NODES: [usize; 3] = [0, 1, 2];

#[test]
fn status_asks_for_a_salvage_whose_successor_is_whole() {
    let (_lock, workspace) = (lock_peer_ports(), Workspace::new());
    run_tar(
        &workspace,
        "-xJf",
        &get_archive_path(FIXTURE_NAME, NODES.len()),
        &[],
    );
    write_layout(&workspace, NODES.len());
    let mut cluster = Cluster::new(workspace);
    cluster.spawn_supervisor("--no-init");
    let option = "--cluster zinc-flux-data/starting.json";
    wait_until("status asks for a salvage", || {
        let output = cluster.workspace.try_command(&format!("status {option}"));
        String::from_utf8_lossy(&output.stdout).contains("zinc-flux salvage")
    });
    let arguments = format!("salvage {option} --output world.backup");
    (cluster.workspace).assert_failure(&arguments, 1, "--accept-data-loss");
    let report = (cluster.workspace).run_command(&format!("{arguments} --accept-data-loss"));
    assert!(
        report.contains("has not finished its lossy recovery"),
        "{report}"
    );

    cluster.stop_supervisor(Signal::TERM);
    cluster.start_supervisor("--restore world.backup");
    let api = cluster.connect_api();
    post_commands(&api);
    check_command_effects(&api);
    assert_eq!(cluster.check_export()["sources"]["gold"], "5");
    assert!(
        cluster
            .workspace
            .run_command("token list")
            .contains("reader")
    );
}

#[test]
#[ignore = "writes an archive into the source tree, with the binary of release 0.3.0"]
fn write_archive() {
    let (_lock, workspace) = (lock_peer_ports(), Workspace::new());
    let archive_path = get_archive_path(FIXTURE_NAME, NODES.len());
    assert!(!archive_path.exists(), "{archive_path:?} already exists");
    run_tar(
        &workspace,
        "-xJf",
        &get_archive_path("format-3", NODES.len()),
        &[],
    );
    let mut cluster = start_nodes(workspace, NODES.len());
    cluster.connect_api().wait_until_ready(0);
    cluster.stop_nodes(&NODES[1..], Signal::KILL);
    let regions = (0..9).map(|region| region.to_string());
    for group in regions.chain(["directory", "registry-0"].map(String::from)) {
        let arguments = format!("region recover {group} --accept-data-loss");
        wait_until(&arguments, || {
            cluster.workspace.try_command(&arguments).status.success()
        });
    }
    cluster.stop_nodes(&NODES[..1], Signal::KILL);
    fs::create_dir_all(archive_path.parent().unwrap()).unwrap();
    let members = ["zinc-flux-data/node-0".to_owned()];
    run_tar(&cluster.workspace, "-cJf", &archive_path, &members);
}
