//! Commands that a signal ends while they write a file.

use std::fs;
use std::net::TcpListener;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::Command;

use libc::{SIG_DFL, SIG_IGN};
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
    let signals = [Signal::HUP, Signal::INT, Signal::TERM];
    for (arguments, temporary_file_count, signal) in [
        ("audit --export output/cut.jsonl", 1, Signal::INT),
        ("export output/world.jsonl", 2, Signal::TERM),
        ("audit --export output/cut.jsonl", 1, Signal::HUP),
    ] {
        // The parent ignores the other signals, so they must not end the command.
        let ignored_signals = signals.into_iter().filter(move |&other| other != signal);
        let set_handlers = move || {
            for other in signals {
                let handler = if other == signal { SIG_DFL } else { SIG_IGN };
                // SAFETY: neither handler is a function.
                unsafe { libc::signal(other.as_raw(), handler) };
            }
            Ok(())
        };
        let mut command = Command::new(env!("CARGO_BIN_EXE_zinc-flux"));
        // SAFETY: the closure only makes system calls; it neither allocates nor takes a lock.
        let mut child = unsafe { command.pre_exec(set_handlers) }
            .args(arguments.split_whitespace())
            .args(["--cluster", "cluster.json", "--timeout", "2m"])
            .current_dir(workspace.get_path(""))
            .spawn()
            .unwrap();
        wait_until("the temporary files exist", || {
            count_files() == temporary_file_count
        });
        for signal in ignored_signals.chain([signal]) {
            kill_process(Pid::from_child(&child), signal).unwrap();
        }
        assert_eq!(child.wait().unwrap().signal(), Some(signal.as_raw()));
        assert_eq!(count_files(), 0, "{arguments}");
    }
}
