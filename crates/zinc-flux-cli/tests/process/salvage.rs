//! `salvage`, and the restore of its output on the same nodes.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use zinc_flux_api::{ClusterFile, Command, Problem};
use zinc_flux_client::{Client, ClientConfig, generate_command_key};

use crate::harness::{Cluster, FAST_REGION, build_source, list_elements, wait_until};
use crate::players::Players;

const ACCOUNT: u64 = 77;

fn load_client_config(cluster: &Cluster) -> ClientConfig {
    let path = cluster.workspace.get_path("zinc-flux-data/cluster.json");
    ClientConfig::from(&ClusterFile::load(path).unwrap())
}

fn create_token(cluster: &Cluster, scopes: &str) -> String {
    let output = (cluster.workspace).run_command(&format!("token create service --scope {scopes}"));
    output.split_whitespace().last().unwrap().to_owned()
}

fn build_command() -> Command {
    let operations = json!([build_source(ACCOUNT, "ore", 5, "wage")]);
    let key = generate_command_key().to_string();
    serde_json::from_value(json!({"region": FAST_REGION, "key": key, "operations": operations}))
        .unwrap()
}

fn list_unread_nodes(report: &Value) -> Vec<u64> {
    let nodes = list_elements(&report["unread_nodes"]).iter();
    nodes.map(|node| node["node"].as_u64().unwrap()).collect()
}

/// Returns the ID of the successor.
pub fn restore_on_nodes(cluster: &mut Cluster, nodes: &[usize]) -> Value {
    cluster
        .workspace
        .run_command("node prepare-restore world.backup");
    cluster.stop_nodes(nodes, Signal::TERM);
    cluster.restart_nodes(nodes);
    cluster.workspace.run_command("restore world.backup");
    cluster.exports.clear();
    cluster.connect_api().get_resource("/v1/world").1["id"].take()
}

#[tokio::test]
async fn clients_tokens_and_retries_continue_through_two_salvages_without_a_seed() {
    let mut cluster = Cluster::start("world.toml --nodes 5");
    let api = cluster.connect_api();
    let config = ClientConfig {
        token: create_token(&cluster, "read,command,source_sink"),
        ..load_client_config(&cluster)
    };
    let (client, command) = (Client::new(config.clone()).unwrap(), build_command());
    let result = client.execute_command(&command).await.unwrap();
    let players = Players::start(&api);
    let old_config_path = cluster
        .workspace
        .get_path("zinc-flux-data/config/node-0/node.toml");
    let old_config = fs::read(&old_config_path).unwrap();
    cluster.stop_nodes(&[0], Signal::KILL);

    let mut world_id = Value::Null;
    for _ in 0..2 {
        let report = cluster
            .workspace
            .run_json_command("salvage --output world.backup");
        assert_eq!(
            (&report["may_lose_data"], &report["adjustments"]),
            (&json!(false), &json!([]))
        );
        assert_eq!(list_unread_nodes(&report), [0]);
        let status = cluster.workspace.try_command("status");
        assert!(
            String::from_utf8_lossy(&status.stdout).contains("stays frozen"),
            "{status:?}"
        );
        cluster
            .workspace
            .assert_failure("salvage --abort", 1, "has written its output");
        cluster
            .workspace
            .assert_failure("restore world.backup --timeout 1s", 3, "`successor`");

        world_id = restore_on_nodes(&mut cluster, &[1, 2, 3, 4]);
        assert_eq!(world_id, report["world_id"]);
        players.wait_for_progress();
        assert_eq!(client.execute_command(&command).await.unwrap(), result);
        assert_eq!(api.get_balance(FAST_REGION, ACCOUNT, "ore"), Some(5));
    }
    players.stop_and_verify(&mut cluster);

    // The node that missed both salvages returns in the first world.
    fs::write(&old_config_path, old_config).unwrap();
    cluster.restart_nodes(&[0]);
    wait_until("the old node is frozen", || {
        (api.try_request(0, "/readyz", None))
            .is_some_and(|(_, body)| body.to_string().contains("stays frozen"))
    });
    let pinned_client = Client::new(ClientConfig {
        urls: vec![config.urls[0].clone()],
        world_id: world_id.as_str().map(str::to_owned),
        retry_timeout: Default::default(),
        ..config
    });
    let error = pinned_client.unwrap().get_world().await.unwrap_err();
    assert_eq!(error.as_problem().unwrap().code, Problem::WRONG_WORLD);
}

#[test]
fn lost_quorum_needs_accepted_loss_and_up_restores_in_place() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    api.apply_command(
        FAST_REGION,
        json!([build_source(ACCOUNT, "ore", 5, "wage")]),
    );
    // An export passes through every replica's log after the command.
    cluster.check_export();
    let survivor = api.find_leader(FAST_REGION);
    let lost_nodes = Vec::from_iter((0..3).filter(|&node| node != survivor));
    cluster.stop_nodes(&lost_nodes, Signal::KILL);

    let workspace = &cluster.workspace;
    let preview = workspace.run_json_command("salvage --dry-run");
    assert_eq!(preview["may_lose_data"], true);
    assert!(
        list_elements(&preview["risks"])
            .iter()
            .any(|risk| risk["group"] == "directory")
    );
    workspace.assert_failure("salvage --output world.backup", 1, "nothing was changed");
    assert!(!workspace.get_path("world.backup").exists());
    assert!(
        workspace
            .run_command("salvage --abort")
            .contains("No node is frozen")
    );

    let text = workspace.run_command("salvage --output world.backup --accept-data-loss");
    assert!(
        text.contains("UNREAD NODE") && text.contains("successor = {"),
        "{text}"
    );
    workspace.run_command("restore world.backup --dry-run");
    workspace.run_command("export world.jsonl --backup world.backup");
    for &node in &lost_nodes {
        fs::remove_dir_all(cluster.get_data_directory(node)).unwrap();
    }
    cluster.exports.clear();
    for arguments in ["--restore world.backup", "--restore world.backup", ""] {
        cluster.stop_supervisor(Signal::TERM);
        cluster.start_supervisor(arguments);
        cluster.check_export();
        assert_eq!(api.get_balance(FAST_REGION, ACCOUNT, "ore"), Some(5));
    }
    assert!(
        cluster
            .get_data_directory(survivor)
            .join("zinc-flux.identity")
            .exists()
    );
}

#[test]
fn successor_accepts_only_the_output_of_its_own_salvage() {
    let mut cluster = Cluster::start("world.toml --nodes 1");
    let api = cluster.connect_api();
    cluster.workspace.run_command("backup ordinary.backup");
    cluster
        .workspace
        .run_command("salvage --output world.backup");
    restore_on_nodes(&mut cluster, &[0]);
    api.apply_command(
        FAST_REGION,
        json!([build_source(ACCOUNT, "ore", 5, "wage")]),
    );
    cluster
        .workspace
        .run_command("salvage --output second.backup");
    cluster
        .workspace
        .run_command("node prepare-restore second.backup");
    cluster.stop_nodes(&[0], Signal::TERM);
    cluster.restart_nodes(&[0]);

    let workspace = &cluster.workspace;
    workspace.assert_failure("init world.toml", 2, "`zinc-flux restore` with its output");
    workspace.assert_failure(
        "restore ordinary.backup",
        2,
        "`zinc-flux restore` with its output",
    );
    workspace.assert_failure("restore world.backup", 2, "the output of another salvage");
    workspace.run_command("restore second.backup");
    assert_eq!(api.get_balance(FAST_REGION, ACCOUNT, "ore"), Some(5));
}

#[test]
fn emptied_seeds_refuse_to_restore_an_output_again() {
    let mut cluster = Cluster::start("world.toml --nodes 4");
    (cluster.workspace).run_command("salvage --output world.backup");
    let world_id = restore_on_nodes(&mut cluster, &[0, 1, 2, 3]);
    cluster.stop_nodes(&[3], Signal::KILL);
    for subdirectory in [world_id.as_str().unwrap(), ""] {
        cluster.stop_nodes(&[0, 1, 2], Signal::KILL);
        for node in 0..3 {
            fs::remove_dir_all(cluster.get_data_directory(node).join(subdirectory)).unwrap();
        }
        cluster.restart_nodes(&[0, 1, 2]);
        let arguments = "restore world.backup --nodes 3";
        (cluster.workspace).assert_failure(arguments, 2, "may already have run");
    }
}

#[test]
fn unusable_input_changes_nothing() {
    let mut cluster = Cluster::start("world.toml --nodes 1");
    let mut file = cluster.read_cluster_file();
    file["token"] = create_token(&cluster, "admin").into();
    let workspace = &cluster.workspace;
    fs::write(workspace.get_path("admin.json"), file.to_string()).unwrap();
    workspace.assert_failure(
        "salvage --output world.backup --cluster admin.json",
        3,
        "bootstrap_token",
    );
    workspace.assert_failure("salvage --output world.toml", 2, "is not a backup");
    workspace.assert_failure("salvage --output missing/world.backup", 2, "cannot write");
    workspace.run_command("backup ordinary.backup");
    workspace.assert_failure(
        "salvage --output ordinary.backup --accept-data-loss",
        2,
        "may hold data that this salvage loses",
    );
    workspace.assert_failure(
        "node prepare-restore ordinary.backup",
        2,
        "not the output of a salvage",
    );
    cluster.connect_api().wait_for_tick(FAST_REGION);

    workspace.run_command("salvage --output world.backup");
    let other = Cluster::start("world.toml --nodes 1");
    let path = workspace.get_path("world.backup");
    let arguments = format!("node prepare-restore {}", path.display());
    other
        .workspace
        .assert_failure(&arguments, 2, "was not salvaged from");
    restore_on_nodes(&mut cluster, &[0]);
    cluster.check_export();
}
