//! Commands that a signal ends while they write a file.

use std::fs;
use std::net::TcpListener;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{Workspace, wait_until};

#[test]
fn interrupted_command_leaves_no_temporary_file() {
    let workspace = Workspace::new();
    // It accepts connections and never answers.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = json!({"id": 0, "http_url": format!("http://{}", listener.local_addr().unwrap())});
    let cluster_file = json!({"token": "token", "nodes": [node]});
    fs::write(workspace.get_path("cluster.json"), cluster_file.to_string()).unwrap();
    let output_directory = workspace.get_path("output");
    fs::create_dir(&output_directory).unwrap();
    let count_files = || fs::read_dir(&output_directory).unwrap().count();
    for (arguments, temporary_file_count, signal) in [
        ("audit --export output/cut.jsonl", 1, Signal::INT),
        ("export output/world.jsonl", 2, Signal::TERM),
    ] {
        let mut child = Command::new(env!("CARGO_BIN_EXE_zinc-flux"))
            .args(arguments.split_whitespace())
            .args(["--cluster", "cluster.json", "--timeout", "2m"])
            .current_dir(workspace.get_path(""))
            .spawn()
            .unwrap();
        wait_until("the temporary files exist", || {
            count_files() == temporary_file_count
        });
        kill_process(Pid::from_child(&child), signal).unwrap();
        assert_eq!(child.wait().unwrap().signal(), Some(signal.as_raw()));
        assert_eq!(count_files(), 0, "{arguments}");
    }
}
