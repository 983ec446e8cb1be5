//! Ports, process IDs, tokens and the files of a deployment.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use rustix::process::{Signal, WaitId, WaitIdOptions, waitid};
use zinc_flux::{CertificateAuthority, NodeConfig, NodeId, NodeLayout};
use zinc_flux_api::ClusterFile;

use crate::harness::{Cluster, FAST_REGION, Workspace, wait_until};

#[test]
fn up_serves_on_the_requested_port() {
    let workspace = Workspace::new();
    let port = NodeLayout::find_loopback_layouts(1).unwrap()[0].http_port;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let occupied_port = listener.local_addr().unwrap().port();
    let arguments = "world.toml --nodes 1 --http-port";
    workspace.assert_failure(
        &format!("up {arguments} {occupied_port}"),
        2,
        &format!("needs port {occupied_port}"),
    );
    workspace.assert_failure("up --data-dir other --port 65534", 2, "fewer than 5 ports");
    let mut cluster = Cluster::start_in(workspace, &format!("{arguments} {port}"));
    assert_eq!(
        cluster.read_cluster_file()["nodes"][0]["http_url"],
        format!("http://127.0.0.1:{port}")
    );
    cluster.connect_api().wait_until_ready(0);
    cluster.stop_supervisor(Signal::TERM);
    cluster.workspace.assert_failure(
        &format!("up --port {occupied_port}"),
        2,
        &format!("was created with {port}"),
    );
}

#[test]
fn restarted_nodes_record_their_process_ids() {
    let mut cluster = Cluster::start("--no-init --nodes 3");
    cluster.stop_nodes(&[0, 1, 2], Signal::KILL);
    cluster.restart_nodes(&[0, 1, 2]);
    let is_recorded = |node: usize| {
        cluster.read_cluster_file()["nodes"][node]["pid"]
            == cluster.get_process_id(node).as_raw_pid()
    };
    wait_until("cluster.json has each new pid", || (0..3).all(is_recorded));
    let arguments = "node run --config zinc-flux-data/config/node-0/node.toml";
    cluster
        .workspace
        .assert_failure(arguments, 2, "cannot listen");
    assert!(is_recorded(0));
}

#[test]
fn token_changes_hold_on_every_node_when_the_command_returns() {
    const NODE_COUNT: usize = 40;
    let cluster = Cluster::start(&format!("world.toml --nodes {NODE_COUNT}"));
    let mut api = cluster.connect_api();
    for (command, expected_status) in [
        ("create gateway --scope command", 200),
        ("revoke gateway", 401),
    ] {
        let output = cluster.workspace.run_command(&format!("token {command}"));
        if expected_status == 200 {
            api.token = output.trim().to_owned();
        }
        // The directory updates the nodes in ascending order.
        for node in (0..NODE_COUNT).rev() {
            let (status, body) = api.try_request(node, "/v1/routes", None).unwrap();
            assert_eq!(status, expected_status, "node {node}: {body}");
        }
    }
}

#[test]
fn node_add_follows_the_authority_and_ports_of_the_cluster() {
    let workspace = Workspace::new();
    workspace.run_command("configure a.invalid,b.invalid,c.invalid --http-port 8443");
    let authority = CertificateAuthority::generate().unwrap();
    let cluster_path = workspace.get_path("zinc-flux-data/cluster.json");
    let mut cluster_file = ClusterFile::load(&cluster_path).unwrap();
    cluster_file.ca_certificate = Some(authority.certificate_pem.clone());
    cluster_file.save(&cluster_path).unwrap();
    workspace.assert_failure(
        "node add d.invalid",
        2,
        "node-3.zinc-flux.internal and d.invalid; pass it with --certificate",
    );

    let certificate = authority.issue_certificate(NodeId(3), "d.invalid").unwrap();
    fs::write(workspace.get_path("chain.pem"), certificate.certificate_pem).unwrap();
    fs::write(workspace.get_path("key.pem"), certificate.private_key_pem).unwrap();
    workspace.run_command("node add d.invalid --certificate chain.pem --private-key key.pem");
    let trusted_pem = fs::read_to_string(workspace.get_path("zinc-flux-data/config/node-3/ca.pem"));
    assert_eq!(trusted_pem.unwrap(), authority.certificate_pem);
    assert_eq!(
        ClusterFile::load(&cluster_path).unwrap().nodes[3].http_url,
        "https://d.invalid:8443"
    );
}

#[test]
fn runbook_restores_into_a_directory_that_the_systemd_unit_can_write() {
    let read_file =
        |path| fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let (unit, runbook) = (
        read_file("deploy/systemd/zinc-flux@.service"),
        read_file("docs/runbook.md"),
    );
    let state_directory = unit
        .lines()
        .find_map(|line| line.strip_prefix("StateDirectory="));
    let arguments = runbook
        .lines()
        .find_map(|line| line.strip_prefix("zinc-flux configure "));
    let workspace = Workspace::new();
    let output = workspace.run_command(&format!("configure {}", arguments.unwrap()));
    assert!(!output.contains("ReadWritePaths"), "{output}");
    let nodes = ClusterFile::load(workspace.get_path("restored/cluster.json"))
        .unwrap()
        .nodes;
    assert!(
        nodes[0]
            .data_dir
            .starts_with(format!("/var/lib/{}", state_directory.unwrap()))
    );

    let output = workspace.run_command("configure a.invalid --data-dir /srv/world");
    assert!(output.contains("ReadWritePaths=\"/srv/world\""), "{output}");
    assert!(
        output.contains("RequiresMountsFor=\"/srv/world\""),
        "{output}"
    );
}

fn load_node_config(workspace: &Workspace, node: usize) -> NodeConfig {
    NodeConfig::load(workspace.get_path(&format!("zinc-flux-data/config/node-{node}/node.toml")))
        .unwrap()
}

#[test]
fn concurrent_node_adds_each_enter_the_cluster_file() {
    let workspace = &Workspace::new();
    workspace.run_command("configure a.invalid,b.invalid,c.invalid --output-dir cluster");
    std::thread::scope(|scope| {
        for index in 0..8 {
            let arguments = format!("node add host-{index}.invalid --cluster cluster/cluster.json");
            scope.spawn(move || workspace.run_command(&arguments));
        }
    });
    let cluster_file = ClusterFile::load(workspace.get_path("cluster/cluster.json")).unwrap();
    let ids = Vec::from_iter(cluster_file.nodes.iter().map(|node| node.id));
    assert_eq!(ids, Vec::from_iter(0..11));
}

#[test]
fn node_add_grants_only_the_bootstrap_token_that_is_in_use() {
    let cluster = Cluster::start("world.toml --nodes 3");
    let (workspace, token) = (&cluster.workspace, cluster.connect_api().token);
    // The nodes keep running with `token`, so this file is an operator's outdated copy.
    let path = load_node_config(workspace, 0).file_path.unwrap();
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(&token));
    fs::write(path, text.replace(&token, "a-token-that-was-replaced")).unwrap();
    let add_node = |node| {
        workspace.run_command("node add");
        load_node_config(workspace, node)
            .http
            .unwrap()
            .bootstrap_token
    };
    assert_eq!(add_node(3), Some(zinc_flux::hash_bootstrap_token(&token)));

    let cluster_path = workspace.get_path("zinc-flux-data/cluster.json");
    let mut cluster_file = ClusterFile::load(&cluster_path).unwrap();
    let secret = workspace.run_command("token create operator --scope admin");
    cluster_file.token = secret.trim().to_owned();
    cluster_file.save(&cluster_path).unwrap();
    assert_eq!(add_node(4), None);
}

#[test]
fn node_add_replaces_the_seeds_that_left_the_cluster_file() {
    let workspace = Workspace::new();
    workspace.run_command("configure a.invalid,b.invalid,c.invalid,d.invalid,e.invalid");
    let cluster_path = workspace.get_path("zinc-flux-data/cluster.json");
    let mut cluster_file = ClusterFile::load(&cluster_path).unwrap();
    cluster_file.nodes.drain(..2);
    cluster_file.save(&cluster_path).unwrap();
    workspace.run_command("node add f.invalid");
    let seeds = load_node_config(&workspace, 5).peer.unwrap().seeds;
    let addresses: Vec<_> = seeds.into_iter().map(|seed| seed.address).collect();
    assert_eq!(
        addresses,
        ["c.invalid:7400", "d.invalid:7400", "e.invalid:7400"]
    );
}

#[test]
fn admin_scope_suffices_for_administrative_commands() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let workspace = &cluster.workspace;
    let mut cluster_file = cluster.read_cluster_file();
    cluster_file["token"] = workspace
        .run_command("token create operator --scope admin")
        .trim()
        .into();
    fs::write(
        workspace.get_path("operator.json"),
        cluster_file.to_string(),
    )
    .unwrap();
    for arguments in [
        "backup world.backup",
        "export world.jsonl",
        "audit --export cut.jsonl",
        "quantity add gems",
        "border close 4 3",
        "region remove 2 --into 1 --modulo",
        "region set-rate 1 2",
        "region recover all --dry-run",
        "account rebuild-registry",
        "token list",
    ] {
        workspace.run_command(&format!("{arguments} --cluster operator.json"));
    }
    let output = workspace.try_command("node check-restart 0 --cluster operator.json");
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    workspace.assert_failure("feed 1 --cluster operator.json", 2, "lacks the scope read");
}

#[test]
fn node_serves_while_its_standard_error_is_not_read() {
    let mut cluster = Cluster::start("world.toml --nodes 1");
    cluster.stop_nodes(&[0], Signal::KILL);
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    cluster.restart_node_with_log(0, &[], OwnedFd::from(writer).into());
    let api = cluster.connect_api();
    api.wait_until_ready(0);
    api.wait_for_tick(FAST_REGION);
    cluster.signal_node(0, Signal::TERM);
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    wait_until("the node exits", || {
        waitid(WaitId::Pid(cluster.get_process_id(0)), options)
            .unwrap()
            .is_some()
    });
}
