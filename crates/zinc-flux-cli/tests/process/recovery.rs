//! Process and disk faults under player load.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{
    Cluster, FAST_REGION, SLOW_REGION, build_carry, build_source, list_elements, wait_until,
};
use crate::players::Players;

pub fn copy_directory(source: &Path, destination: &Path) {
    let _ = fs::remove_dir_all(destination);
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

/// Flips bits in the first sectors of every log segment.
fn corrupt_log(data_directory: &Path) {
    let files = fs::read_dir(data_directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let segments: Vec<_> = files
        .filter(|path| path.metadata().unwrap().len() >= 16_384)
        .collect();
    assert!(!segments.is_empty());
    for path in segments {
        let mut bytes = fs::read(&path).unwrap();
        bytes[8_192..8_256].iter_mut().for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn sigkill_of_each_node_and_of_all_loses_nothing() {
    for node_count in [1, 5] {
        let mut cluster = Cluster::start(&format!("world.toml --nodes {node_count}"));
        let api = cluster.connect_api();
        let players = Players::start(&api);
        let all_nodes: Vec<_> = (0..node_count).collect();
        for nodes in all_nodes.chunks(1).chain([&all_nodes[..]]) {
            cluster.stop_nodes(nodes, Signal::KILL);
            cluster.restart_nodes(nodes);
            nodes.iter().for_each(|&node| api.wait_until_ready(node));
            players.wait_for_progress();
            api.wait_for_tick(FAST_REGION);
            cluster.check_export();
        }
        players.stop_and_verify(&mut cluster);
    }
}

#[test]
fn old_empty_and_corrupt_disks_catch_up() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    let players = Players::start(&api);
    let old_disk = cluster.workspace.get_path("old-disk");
    let node = api.find_leader(FAST_REGION);
    let disk_actions: [&dyn Fn(&Path); 4] = [
        &|disk| copy_directory(disk, &old_disk),
        &|disk| copy_directory(&old_disk, disk),
        &corrupt_log,
        &|disk| fs::remove_dir_all(disk).unwrap(),
    ];
    for apply_action in disk_actions {
        cluster.stop_nodes(&[node], Signal::KILL);
        apply_action(&cluster.get_data_directory(node));
        cluster.restart_nodes(&[node]);
        api.wait_until_ready(node);
        // With another node down, every commit needs the recovered one.
        let other_node = (node + 1) % 3;
        wait_until("a restart is safe", || {
            cluster
                .workspace
                .try_command(&format!("node check-restart {other_node}"))
                .status
                .success()
        });
        cluster.stop_nodes(&[other_node], Signal::KILL);
        players.wait_for_progress();
        cluster.check_export();
        cluster.restart_nodes(&[other_node]);
        api.wait_until_ready(other_node);
    }
    players.stop_and_verify(&mut cluster);
}

#[test]
fn crash_of_all_nodes_and_one_emptied_disk_need_no_operator() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let players = Players::start(&cluster.connect_api());
    players.wait_for_progress();
    cluster.stop_nodes(&[0, 1, 2], Signal::KILL);
    fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    cluster.restart_nodes(&[0, 1, 2]);
    players.wait_for_progress();
    players.stop_and_verify(&mut cluster);
}

#[test]
fn recover_all_loses_nothing_after_a_crash_of_all_nodes_and_one_lost_machine() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let players = Players::start(&cluster.connect_api());
    players.wait_for_progress();
    cluster.stop_nodes(&[0, 1, 2], Signal::KILL);
    fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    cluster.restart_nodes(&[1, 2]);
    let workspace = &cluster.workspace;
    wait_until("status names the release", || {
        let output = workspace.try_command("status").stdout;
        String::from_utf8_lossy(&output).contains("region recover all")
    });
    let output = workspace.run_command("region recover all --dry-run");
    assert!(output.contains("nothing was changed"), "{output}");
    let output = workspace.run_command("region recover all");
    assert_eq!(output.matches("took part in every commit").count(), 11);
    players.wait_for_progress();
    cluster.restart_nodes(&[0]);
    players.stop_and_verify(&mut cluster);
}

/// Moves `FAST_REGION` to the three of six nodes that hold neither the directory nor another
/// region, and returns them.
fn isolate_fast_region(cluster: &Cluster) -> Vec<usize> {
    let status = cluster.workspace.run_json_command("status");
    let is_directory_node =
        |node: &usize| list_elements(&status["directory"]["replicas"]).contains(&json!(node));
    let (other_nodes, fast_nodes): (Vec<_>, Vec<_>) = (0..6).partition(is_directory_node);
    for region in 0..9 {
        let nodes = if region == FAST_REGION {
            &fast_nodes
        } else {
            &other_nodes
        };
        let command = format!(
            "region move {region} {} {} {}",
            nodes[0], nodes[1], nodes[2]
        );
        cluster.workspace.run_command(&command);
    }
    fast_nodes
}

#[test]
fn audit_exits_with_3_without_a_region_and_with_1_after_a_rollback_of_all_its_replicas() {
    let mut cluster = Cluster::start("world.toml --nodes 6");
    let api = cluster.connect_api();
    let nodes = isolate_fast_region(&cluster);
    api.apply_command(FAST_REGION, json!([build_source(42, "gold", 5, "quest")]));
    cluster.stop_nodes(&nodes, Signal::KILL);
    let workspace = &cluster.workspace;
    workspace.assert_failure("audit --export incomplete.jsonl", 3, "incomplete");
    assert!(!workspace.get_path("incomplete.jsonl").exists());

    let disks = Vec::from_iter(nodes.iter().map(|&node| {
        let old_disk = workspace.get_path(&format!("old-disk-{node}"));
        (cluster.get_data_directory(node), old_disk)
    }));
    (disks.iter()).for_each(|(disk, old_disk)| copy_directory(disk, old_disk));
    cluster.restart_nodes(&nodes);
    api.apply_command(FAST_REGION, json!([build_carry(42, SLOW_REGION)]));
    wait_until("the account arrives", || {
        api.get_balance(SLOW_REGION, 42, "gold") == Some(5)
    });
    cluster.stop_nodes(&nodes, Signal::KILL);
    (disks.iter()).for_each(|(disk, old_disk)| copy_directory(old_disk, disk));
    cluster.restart_nodes(&nodes);
    wait_until("an audit completes", || {
        cluster.workspace.try_command("audit").status.code() != Some(3)
    });
    cluster.workspace.assert_failure("audit", 1, "violation");
}

#[test]
fn recovers_a_region_with_the_greatest_id() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let region = r#"{"region": {"id": 99999999, "cell_count": 1, "tick_hz": 1}}"#;
    fs::write(cluster.workspace.get_path("region.jsonl"), region).unwrap();
    (cluster.workspace).run_command("region add --import region.jsonl --reason test");
    let get_region =
        |cluster: &Cluster| cluster.workspace.run_json_command("status")["regions"][9].take();
    wait_until("the region has three replicas", || {
        get_region(&cluster)["healthy_replica_count"] == 3
    });
    let api = cluster.connect_api();
    wait_until("node 2 knows the region", || {
        let response = api.try_request(2, "/v1/regions/99999999/feed", None);
        response.is_some_and(|(status, _)| status == 200)
    });
    cluster.stop_nodes(&[0, 1, 2], Signal::KILL);
    cluster.restart_nodes(&[1, 2]);
    for group in ["directory", "99999999"] {
        let command = format!("region recover {group}");
        wait_until(&command, || {
            cluster.workspace.try_command(&command).status.success()
        });
    }
    wait_until("a survivor leads the region", || {
        get_region(&cluster)["leader"].is_u64()
    });
}

#[test]
fn cluster_file_with_the_recovery_terms_of_an_earlier_release_is_read() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let mut file = cluster.read_cluster_file();
    file["recovery_terms"] = json!({ "world/4": 1025 });
    fs::write(cluster.workspace.get_path("old.json"), file.to_string()).unwrap();
    cluster.workspace.run_command("audit --cluster old.json");
}

#[test]
fn rolling_restart_beside_a_lost_node_needs_no_recovery_even_with_an_old_disk() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let players = Players::start(&cluster.connect_api());
    let old_disk = cluster.workspace.get_path("old-disk");
    cluster.signal_node(1, Signal::STOP);
    copy_directory(&cluster.get_data_directory(1), &old_disk);
    cluster.signal_node(1, Signal::CONT);
    wait_until("node 1 votes", || {
        let output = cluster.workspace.try_command("node check-restart 2");
        output.status.success()
    });
    cluster.stop_nodes(&[2], Signal::KILL);
    for node in 0..2 {
        let (workspace, command) = (&cluster.workspace, format!("node check-restart {node}"));
        wait_until("the check passes and announces the pause", || {
            let output = workspace.try_command(&command);
            output.status.success()
                && String::from_utf8_lossy(&output.stdout).contains("because node 2 is down")
        });
        workspace.assert_failure(&format!("{command} --no-pause"), 1, "not safe");
        cluster.stop_nodes(&[node], Signal::TERM);
        if node == 1 {
            copy_directory(&old_disk, &cluster.get_data_directory(1));
        }
        cluster.restart_nodes(&[node]);
        players.wait_for_progress();
    }
    wait_until("status explains the demotion", || {
        (cluster.workspace.run_command("status")).contains("a replica is demoted")
    });
    players.stop_and_verify(&mut cluster);
}

#[test]
fn paused_leader_is_replaced_and_resumes_harmlessly() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    let players = Players::start(&api);
    let leader = api.find_leader(FAST_REGION);
    cluster.signal_node(leader, Signal::STOP);
    api.wait_for_tick(FAST_REGION);
    cluster.check_export();
    cluster.signal_node(leader, Signal::CONT);
    players.stop_and_verify(&mut cluster);
}

#[test]
fn replicas_of_a_lost_node_are_replaced() {
    let mut cluster = Cluster::start("world.toml --nodes 4");
    let api = cluster.connect_api();
    let players = Players::start(&api);
    let lost_node = api.find_leader(FAST_REGION);
    cluster.stop_nodes(&[lost_node], Signal::KILL);
    wait_until("every group has three replicas on other nodes", || {
        let status = cluster.workspace.run_json_command("status");
        let mut groups = list_elements(&status["regions"])
            .iter()
            .chain([&status["directory"]]);
        groups.all(|group| {
            group["healthy_replica_count"] == 3
                && !list_elements(&group["replicas"]).contains(&json!(lost_node))
        })
    });
    cluster
        .workspace
        .run_command(&format!("node remove {lost_node}"));
    cluster.stop_nodes(&[api.find_leader(FAST_REGION)], Signal::KILL);
    players.stop_and_verify(&mut cluster);
}
