//! The upgrade of a world of format 1, which has no registry, while one of its three nodes is lost.

use std::process::{Child, Command, Stdio};

use serde_json::Value;

use super::{get_archive_path, lock_peer_ports, run_tar, write_layout};
use crate::harness::{Workspace, wait_until};

struct NodeProcess(Child);

impl NodeProcess {
    fn start(workspace: &Workspace, node: usize) -> Self {
        let child = Command::new(env!("CARGO_BIN_EXE_zinc-flux"))
            .args(["node", "run", "--config"])
            .arg(workspace.get_path(&format!("zinc-flux-data/config/node-{node}/node.toml")))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn();
        Self(child.unwrap())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn wait_for_shard(workspace: &Workspace, healthy_replica_count: u64) {
    wait_until("the shard has both accounts and its replicas", || {
        let output = workspace.try_command("status --json");
        serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|status| {
            let shard = &status["registry"][0];
            shard["entry_count"] == 2 && shard["healthy_replica_count"] == healthy_replica_count
        })
    });
}

#[test]
fn registry_starts_on_two_nodes_and_gains_the_third() {
    let (_lock, workspace) = (lock_peer_ports(), Workspace::new());
    run_tar(&workspace, "-xJf", &get_archive_path("format-1", 3), &[]);
    write_layout(&workspace, 3);
    let _nodes = [0, 1].map(|node| NodeProcess::start(&workspace, node));
    wait_until("an audit balances after the recovery", || {
        ["region recover all", "audit --timeout 3s"]
            .iter()
            .all(|arguments| workspace.try_command(arguments).status.success())
    });
    wait_for_shard(&workspace, 2);

    let _node = NodeProcess::start(&workspace, 2);
    wait_for_shard(&workspace, 3);
}
