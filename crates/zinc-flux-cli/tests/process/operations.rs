//! Changes to a live cluster under player load.

use rustix::process::Signal;
use serde_json::json;
use uuid::Uuid;

use crate::harness::{
    Cluster, FAST_REGION, SLOW_REGION, build_carry, build_source, list_elements, wait_until,
};
use crate::players::Players;

#[test]
fn nodes_join_drain_and_leave() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let players = Players::start(&cluster.connect_api());
    cluster
        .workspace
        .assert_failure("node drain 0", 2, "node 0");
    cluster.workspace.run_command("node add");
    cluster.restart_nodes(&[3]);
    let api = cluster.connect_api();
    api.wait_until_ready(3);
    cluster.workspace.run_command("region move 4 3");
    wait_until("node 3 leads the region", || {
        api.find_leader(FAST_REGION) == 3
    });
    cluster.workspace.run_command("region unpin 4");
    cluster.workspace.run_command("node drain 0");
    cluster.workspace.run_command("node remove 0");
    cluster
        .workspace
        .assert_failure("node drain 0", 2, "is removed");
    cluster.stop_nodes(&[1], Signal::KILL);
    players.wait_for_progress();

    cluster.stop_nodes(&[3], Signal::KILL);
    cluster.stop_supervisor(Signal::TERM);
    cluster.start_supervisor("");
    let status = cluster.workspace.run_json_command("status");
    assert_eq!(
        list_elements(&status["nodes"])
            .iter()
            .map(|node| &node["id"])
            .collect::<Vec<_>>(),
        [1, 2, 3]
    );
    players.stop_and_verify(&mut cluster);
}

#[test]
fn check_restart_guards_a_rolling_restart() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let players = Players::start(&cluster.connect_api());
    let check_restart = |cluster: &Cluster, node: usize| {
        cluster
            .workspace
            .try_command(&format!("node check-restart {node}"))
            .status
            .code()
    };
    for node in 0..3 {
        wait_until("a restart is safe", || {
            check_restart(&cluster, node) == Some(0)
        });
        cluster.stop_nodes(&[node], Signal::TERM);
        players.wait_for_progress();
        assert_eq!(check_restart(&cluster, (node + 1) % 3), Some(1));
        cluster.restart_nodes(&[node]);
    }
    players.stop_and_verify(&mut cluster);
}

#[test]
fn quantity_is_added_with_escrow_in_flight_and_a_node_down() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    wait_until("heat is in escrow", || {
        cluster.check_export()["escrow"].get("heat").is_some()
    });
    cluster.stop_nodes(&[2], Signal::KILL);
    cluster
        .workspace
        .assert_failure("quantity add a/b", 2, "a/b");
    cluster
        .workspace
        .run_command("quantity add oil --unit L --scale 1000");
    let operations = json!([
        build_source(42, "oil", 8, "well"),
        build_carry(42, SLOW_REGION)
    ]);
    wait_until("the region accepts oil", || {
        api.post_command(FAST_REGION, Uuid::now_v7(), &operations).0 == 200
    });
    cluster.restart_nodes(&[2]);
    api.wait_until_ready(2);
    cluster.workspace.run_command("region move 1 2");
    wait_until("the oil arrives", || {
        api.get_balance(SLOW_REGION, 42, "oil") == Some(8)
    });
    assert!(
        cluster
            .workspace
            .run_command("quantity list")
            .contains("oil")
    );
    assert_eq!(cluster.check_export()["held"]["oil"], "8");
}

#[test]
fn tick_rate_set_by_an_operator_survives_a_failover() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    cluster
        .workspace
        .assert_failure("region set-rate 99 30", 2, "region 99");
    cluster.workspace.run_command("region set-rate 1 60");
    api.wait_for_tick(SLOW_REGION);
    let leader = api.find_leader(SLOW_REGION);
    cluster.stop_nodes(&[leader], Signal::KILL);
    api.wait_for_tick(SLOW_REGION);
    wait_until("the new leader reports the rate", || {
        let region = api.get_region(SLOW_REGION);
        region["leader"]
            .as_u64()
            .is_some_and(|node| node != leader as u64)
            && region["tick_hz"] == 60.0
    });
}

#[test]
fn concurrent_backups_and_exports_all_complete() {
    let cluster = Cluster::start("--nodes 1");
    let workspace = &cluster.workspace;
    std::thread::scope(|scope| {
        for command in [
            "backup 0.backup",
            "audit --export 0.jsonl",
            "backup 1.backup",
            "audit --export 1.jsonl",
        ] {
            scope.spawn(move || workspace.run_command(&format!("{command} --timeout 2m")));
        }
    });
    for path in ["0.backup", "zinc-flux-data/cluster.json"] {
        workspace.assert_failure(&format!("audit --export {path}"), 2, "choose another path");
    }
    for index in 0..2 {
        workspace.run_command(&format!("restore {index}.backup --dry-run"));
        assert!(
            workspace
                .run_export_checker(&[format!("{index}.jsonl")])
                .status
                .success()
        );
    }
}
