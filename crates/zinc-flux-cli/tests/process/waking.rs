//! Wake rates on a running cluster.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Api, Cluster, Workspace, build_carry, build_source, wait_until};

/// Four regions in a row, which practically never tick while they are empty.
const WORLD: &str = r#"name = "row"
grid = { topology = "grid", column_count = 4, row_count = 1, region_width = 4, region_height = 4 }
ticks = { default_hz = 0.0001 }
wake = { occupied_hz = 60, neighboring_hz = 5 }
planet = { seed = 5 }
"#;
const DUNGEON: &str =
    r#"{"region": {"id": 4, "cell_count": 1, "tick_hz": 0.5, "wake": {"occupied_hz": 30}}}"#;

#[track_caller]
fn wait_for_rates(api: &Api, expected_rates_hz: &[f64]) {
    wait_until(&format!("the rates are {expected_rates_hz:?}"), || {
        (0..)
            .zip(expected_rates_hz)
            .all(|(region, &hz)| api.get_region(region)["tick_hz"] == hz)
    });
}

fn start_world(arguments: &str) -> Cluster {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("world.toml"), WORLD).unwrap();
    let cluster = Cluster::start_in(workspace, &format!("world.toml {arguments}"));
    let api = cluster.connect_api();
    wait_for_rates(&api, &[0.0001; 4]);
    api.apply_command(0, json!([build_source(7, "ore", 5, "quest")]));
    wait_for_rates(&api, &[60.0, 5.0, 0.0001, 0.0001]);
    cluster
}

#[test]
fn rates_follow_a_player_on_remote_hosts() {
    let cluster = start_world("--nodes 3 --hosts 2");
    let api = cluster.connect_api();
    api.wait_for_tick(1);
    api.apply_command(0, json!([build_carry(7, 3)]));
    wait_for_rates(&api, &[0.0001, 0.0001, 5.0, 60.0]);
    api.wait_for_tick(2);
    api.wait_for_tick(3);
    let status = cluster.workspace.try_command("status").stdout;
    let status = String::from_utf8(status).unwrap();
    assert!(
        status.contains("1 occupied, 1 neighboring, 2 empty"),
        "{status}"
    );
}

#[test]
fn wake_rates_survive_a_failover_a_backup_and_an_export() {
    let mut cluster = start_world("--nodes 3");
    let (workspace, api) = (&cluster.workspace, cluster.connect_api());
    fs::write(workspace.get_path("dungeon.jsonl"), DUNGEON).unwrap();
    workspace.run_command("region add --import dungeon.jsonl --reason dungeon");
    workspace.assert_failure("region set-rate 2 1 --neighboring 7", 2, "--occupied");
    workspace.run_command("region set-rate 2 1 --occupied 20 --neighboring 7 --idle-timeout-s 900");
    workspace.run_command("region set-rate 2 0.25");
    workspace.assert_failure("region set-rate 3 2 --no-wake --occupied 7", 2, "--no-wake");
    workspace.run_command("region set-rate 3 2 --no-wake");
    let leader = api.find_leader(1);
    cluster.stop_nodes(&[leader], Signal::KILL);
    cluster.restart_nodes(&[leader]);
    api.apply_command(0, json!([build_carry(7, 1)]));
    wait_for_rates(&api, &[5.0, 60.0, 7.0, 2.0, 0.5]);
    cluster.workspace.run_command("backup saved.backup");
    cluster.workspace.run_command("export saved.jsonl");

    for (option, name) in [("--restore", "saved.backup"), ("--import", "saved.jsonl")] {
        let workspace = Workspace::new();
        fs::copy(cluster.workspace.get_path(name), workspace.get_path(name)).unwrap();
        let copy = Cluster::start_in(workspace, &format!("{option} {name} --nodes 1"));
        let api = copy.connect_api();
        wait_for_rates(&api, &[5.0, 60.0, 7.0, 2.0, 0.5]);
        let rates = json!({"occupied_hz": 20.0, "neighboring_hz": 7.0, "idle_timeout_s": 900});
        assert_eq!(
            api.get_region(2)["wake"],
            json!({"level": "neighboring", "empty_hz": 0.25, "rates": rates})
        );
        assert_eq!(api.get_region(3).get("wake"), None);
        api.apply_command(1, json!([build_carry(7, 4)]));
        wait_until("region 4 wakes", || api.get_region(4)["tick_hz"] == 30.0);
    }
}
