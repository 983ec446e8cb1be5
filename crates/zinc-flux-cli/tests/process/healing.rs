//! What `status` says while the cluster heals by itself.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, list_elements, wait_until};

fn wait_for_status(cluster: &Cluster, description: &str, condition: impl Fn(&Value) -> bool) {
    wait_until(description, || {
        let output = cluster.workspace.try_command("status --json");
        serde_json::from_slice(&output.stdout).is_ok_and(|status| condition(&status))
    });
}

fn has_problem(status: &Value, text: &str) -> bool {
    (list_elements(&status["problems"]).iter())
        .any(|problem| problem["message"].as_str().unwrap().contains(text))
}

#[test]
fn crash_loop_is_listed_and_its_node_loses_its_replicas() {
    let mut cluster = Cluster::start("world.toml --nodes 5");
    let api = cluster.connect_api();
    let directory_nodes = api.get_resource("/v1/status").1["directory"]["replicas"].take();
    let node = (0..5).find(|&node| !list_elements(&directory_nodes).contains(&node.into()));
    let node: usize = node.unwrap();
    // The loop continues until one leader of the directory has heard from three processes.
    wait_until("the crash loop", || {
        cluster.stop_nodes(&[node], Signal::KILL);
        cluster.restart_nodes(&[node]);
        api.wait_until_ready(node);
        api.get_resource("/v1/status").1["nodes"][node]["is_crash_looping"] == true
    });
    wait_for_status(&cluster, "the replacement", |status| {
        let node = &status["nodes"][node];
        node["is_live"] == true && node["replica_count"] == 0 && has_problem(status, "crash loop")
    });
}

#[test]
fn status_says_when_the_loss_of_a_zone_is_tolerated_again() {
    let mut cluster = Cluster::start("world.toml --nodes 6");
    let status = cluster.workspace.run_json_command("status");
    assert_eq!(status["tolerates_zone_loss"], Value::Null);
    let nodes = Vec::from_iter(0..6);
    cluster.stop_nodes(&nodes, Signal::TERM);
    for (node, entry) in list_elements(&cluster.read_cluster_file()["nodes"])
        .iter()
        .enumerate()
    {
        let mut words = list_elements(&entry["command"]).iter();
        words.find(|&word| word == "--config");
        let path = words.next().unwrap().as_str().unwrap();
        let config = fs::read_to_string(path).unwrap();
        // Each of the two replica sets is then in two racks.
        fs::write(path, format!("rack = '{}'\n{config}", node / 2)).unwrap();
    }
    cluster.restart_nodes(&nodes);
    let is_tolerant = |status: &Value| status["tolerates_zone_loss"] == true;
    wait_for_status(&cluster, "three zones", is_tolerant);

    cluster.stop_nodes(&[2, 3], Signal::KILL);
    wait_for_status(&cluster, "two replicas in one zone", |status| {
        status["tolerates_zone_loss"] == false && has_problem(status, "two replicas share a rack")
    });
    let text = cluster.workspace.run_command("status");
    assert!(
        text.contains("the loss of a rack is NOT tolerated"),
        "{text}"
    );

    cluster.restart_nodes(&[2, 3]);
    wait_for_status(&cluster, "three zones again", |status| {
        is_tolerant(status) && !has_problem(status, "share a rack")
    });
    cluster.check_export();
}
