//! What operators are told, and may do, when they reach more nodes than one node does.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use zinc_flux::{CertificateAuthority, NodeId};

use crate::harness::{Cluster, FAST_REGION, wait_until};

/// Restarts `node` with another authority, so that it serves HTTP but reaches no peer.
fn isolate_node(cluster: &mut Cluster, node: usize) {
    cluster.stop_nodes(&[node], Signal::TERM);
    let authority = CertificateAuthority::generate().unwrap();
    let issued = (authority.issue_certificate(NodeId(node as u32), "127.0.0.1")).unwrap();
    for (name, contents) in [
        ("ca.pem", authority.certificate_pem),
        ("certificate.pem", issued.certificate_pem),
        ("private-key.pem", issued.private_key_pem),
    ] {
        let path = format!("zinc-flux-data/config/node-{node}/{name}");
        fs::write(cluster.workspace.get_path(&path), contents).unwrap();
    }
    cluster.restart_nodes(&[node]);
}

#[test]
fn an_isolated_node_neither_reports_nor_recovers_a_live_majority() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    isolate_node(&mut cluster, 2);
    let mut cluster_file = cluster.read_cluster_file();
    cluster_file["nodes"] = json!([cluster_file["nodes"][2]]);
    let workspace = &cluster.workspace;
    fs::write(
        workspace.get_path("isolated.json"),
        cluster_file.to_string(),
    )
    .unwrap();

    wait_until("the command finds the majority", || {
        let output = workspace.run_command("status --cluster isolated.json");
        assert!(
            !output.contains("quorum") && !output.contains("recover"),
            "{output}"
        );
        output.contains("partitioned  ") && output.contains("(1 at 60 Hz, 5 at 1 Hz, 3 at 0.1 Hz)")
    });
    assert_eq!(api.try_request(2, "/readyz", None).unwrap().0, 503);
    for options in ["--dry-run", ""] {
        let command = format!("region recover 5 {options} --cluster isolated.json");
        workspace.assert_failure(&command, 2, "has a quorum and needs no recovery");
    }
    let output = workspace.run_command("region recover all --cluster isolated.json");
    assert!(output.contains("nothing was changed"), "{output}");

    // Now the majority is silent to the command too, as it is to an operator beside node 2.
    (0..2).for_each(|node| cluster.signal_node(node, Signal::STOP));
    let output = workspace.run_command("status --cluster isolated.json");
    let recovery = workspace.try_command("region recover 5 --dry-run --cluster isolated.json");
    (0..2).for_each(|node| cluster.signal_node(node, Signal::CONT));
    assert!(
        output.contains("(9 unknown)") && output.contains("Last audit:  unknown"),
        "{output}"
    );
    assert!(
        !output.contains("quorum") && !output.contains("recover"),
        "{output}"
    );
    let message = String::from_utf8(recovery.stderr).unwrap();
    assert!(message.contains("voters are a minority"), "{message}");
    api.wait_for_tick(FAST_REGION);
}

#[test]
fn status_and_recover_name_the_salvage_of_a_minority() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    cluster.stop_nodes(&[0, 1], Signal::KILL);
    let workspace = &cluster.workspace;
    wait_until("status names the salvage", || {
        let output = workspace.run_command("status");
        output.contains("nodes 0,1: stopped") && output.contains("zinc-flux salvage")
    });
    workspace.assert_failure("region recover 4", 2, "zinc-flux salvage");
    workspace.assert_failure("region recover all", 3, "not recovered");
    for option in ["--accept-data-loss", "--stopped-nodes 0,1"] {
        workspace.assert_failure(
            &format!("region recover 4 {option}"),
            2,
            "unexpected argument",
        );
    }
}

#[test]
fn revocation_succeeds_although_an_isolated_node_lacks_the_token() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let mut cluster_file = cluster.read_cluster_file();
    cluster_file["nodes"].as_array_mut().unwrap().truncate(2);
    wait_until("node 2 is safe to restart", || {
        (cluster.workspace.try_command("node check-restart 2").status).success()
    });
    isolate_node(&mut cluster, 2);
    let workspace = &cluster.workspace;
    fs::write(
        workspace.get_path("majority.json"),
        cluster_file.to_string(),
    )
    .unwrap();
    // Each command begins at a random node.
    std::thread::scope(|scope| {
        for index in 0..16 {
            scope.spawn(move || {
                let options = "--scope read --cluster majority.json";
                workspace.run_command(&format!("token create shop-{index} {options}"));
                workspace.run_command(&format!("token revoke shop-{index}"));
            });
        }
    });
}
