//! Commands that act on a status which is no longer true.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::{fs, thread};

use serde_json::{Value, json};

use crate::harness::{Cluster, Workspace};

/// Returns a workspace whose only node serves `status`, and refuses all other requests with `detail`.
fn start_mock_node(status: &Value, detail: &str) -> Workspace {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut status = status.clone();
    status["nodes"][0]["http_url"] = json!(url);
    let problem = json!({
        "type": "about:blank", "title": "Conflict", "status": 409, "code": "conflict", "detail": detail,
    });
    thread::spawn(move || {
        for stream in listener.incoming() {
            let mut reader = BufReader::new(stream.unwrap());
            let lines = reader.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let body_length = (head.iter())
                .find_map(|line| line.strip_prefix("content-length: "))
                .map_or(0, |text| text.parse().unwrap());
            reader.read_exact(&mut vec![0; body_length]).unwrap();
            let is_status = (head.first()).is_some_and(|line| line.starts_with("GET /v1/status"));
            let (code, body) = match is_status {
                true => (200, status.to_string()),
                false => (409, problem.to_string()),
            };
            let response = format!(
                "HTTP/1.1 {code} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            reader.get_mut().write_all(response.as_bytes()).unwrap();
        }
    });
    let workspace = Workspace::new();
    let cluster_file = json!({"token": "token", "nodes": [{"id": 0, "http_url": url}]});
    fs::write(workspace.get_path("cluster.json"), cluster_file.to_string()).unwrap();
    workspace
}

#[test]
fn recovery_of_all_groups_skips_one_that_has_a_quorum() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let mut status = cluster.connect_api().get_resource("/v1/status").1;
    status["regions"][5]["leader"] = Value::Null;
    let command = "region recover all --cluster cluster.json";

    let workspace = start_mock_node(&status, "region 5 has a quorum and needs no recovery");
    let output = workspace.run_command(command);
    assert!(output.contains("nothing was changed"), "{output}");

    let workspace = start_mock_node(&status, "no reachable node holds a replica of region 5");
    workspace.assert_failure(command, 3, "not recovered");
}
