//! Idle connections to nodes that have few file descriptors.

use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::*;

const OPEN_FILE_LIMIT: usize = 256;

#[test]
fn idle_connections_keep_out_neither_clients_nor_peers() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    cluster.stop_nodes(&[0], Signal::KILL);
    cluster.restart_node_with_file_limit(0, OPEN_FILE_LIMIT);
    cluster.connect_api().wait_until_ready(0);
    let command = cluster.read_cluster_file()["nodes"][0]["command"].take();
    let config_path = list_elements(&command).last().unwrap().as_str().unwrap();
    let config = zinc_flux::NodeConfig::load(config_path).unwrap();
    let addresses = [
        config.http.unwrap().listen_address,
        config.peer.unwrap().listen_address,
    ];
    let connect = |index: usize| TcpStream::connect(addresses[index % 2]).unwrap();
    let _sockets = Vec::from_iter((0..2 * (OPEN_FILE_LIMIT + 20)).map(connect));

    // Node 1 rejoins only through a new connection to node 0.
    cluster.stop_nodes(&[1], Signal::KILL);
    cluster.restart_nodes(&[1]);
    let api = cluster.connect_api();
    assert_eq!(api.try_request(0, "/v1/world", None).unwrap().0, 200);
    api.wait_until_ready(1);
    api.apply_command(FAST_REGION, json!([build_source(1, "gold", 5, "quest")]));
    let log = std::fs::read_to_string(cluster.workspace.get_path("zinc-flux-data/logs/node-0.log"))
        .unwrap();
    assert!(
        !log.contains("cannot accept") && !log.contains("the node stopped"),
        "{log}"
    );
}

#[test]
fn unreachable_peer_is_logged_at_a_limited_rate() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let path = cluster.workspace.get_path("zinc-flux-data/logs/node-0.log");
    let count_lines = |text| {
        std::fs::read_to_string(&path)
            .unwrap()
            .matches(text)
            .count()
    };
    cluster.stop_nodes(&[2], Signal::KILL);
    wait_until("the failure is logged", || {
        count_lines("cannot connect to a peer peer=2") == 1
    });
    cluster.restart_nodes(&[2]);
    wait_until("the return is logged", || {
        count_lines("connected to a peer again peer=2") == 1
    });
}
