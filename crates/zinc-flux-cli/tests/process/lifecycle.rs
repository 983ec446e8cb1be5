//! Creating, auditing, resuming, importing and restoring worlds.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Signal, test_kill_process};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::harness::{
    Cluster, FAST_REGION, Workspace, build_source, list_elements, parse_amount, wait_until,
};
use crate::players::Players;

#[test]
fn default_planet_flows_and_balances_on_five_nodes() {
    let mut cluster = Cluster::start("");
    let metadata = fs::metadata(cluster.workspace.get_path("zinc-flux-data/cluster.json")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    assert_eq!(
        list_elements(&cluster.read_cluster_file()["nodes"]).len(),
        5
    );
    let (_, body) = cluster.connect_api().get_resource("/v1/regions");
    let regions = list_elements(&body["regions"]);
    assert_eq!(regions.len(), 60);
    assert!(
        regions
            .iter()
            .all(|region| region["tick"].as_u64() > Some(0)),
        "{body}"
    );
    for tick_hz in [60.0, 1.0, 0.1] {
        assert!(
            regions.iter().any(|region| region["tick_hz"] == tick_hz),
            "no region has tick_hz {tick_hz}"
        );
    }
    wait_until(
        "every quantity crosses a border, and heat is radiated",
        || {
            let totals = cluster.check_export();
            ["heat", "water", "ore"]
                .iter()
                .all(|quantity| totals["sent"].get(quantity).is_some())
                && totals["sinks"].get("heat").is_some()
        },
    );
}

#[test]
fn one_node_world_resumes_after_sigint() {
    let mut cluster = Cluster::start("world.toml --nodes 1 --clock-rate 5");
    let players = Players::start(&cluster.connect_api());
    cluster.check_export();
    let process_id = cluster.get_process_id(0);
    cluster.stop_supervisor(Signal::INT);
    assert!(
        test_kill_process(process_id).is_err(),
        "the node outlived `up`"
    );
    cluster.start_supervisor("");
    players.stop_and_verify(&mut cluster);
}

#[test]
fn export_checker_rejects_an_altered_cell_and_a_rolled_back_sender() {
    let mut cluster = Cluster::start("world.toml --nodes 1");
    cluster.check_export();
    Players::start(&cluster.connect_api()).stop_and_verify(&mut cluster);
    let workspace = &cluster.workspace;
    let [earlier, later] = ["export-0.jsonl", "export-1.jsonl"].map(|name| -> Vec<Value> {
        let text = fs::read_to_string(workspace.get_path(name)).unwrap();
        text.lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    });
    let (mut altered, mut rolled_back) = (later.clone(), later);
    altered[3]["cells"]["gold"][0] = json!("1001");
    rolled_back[FAST_REGION as usize] = earlier[FAST_REGION as usize].clone();
    rolled_back[FAST_REGION as usize]["epoch"] = altered[0]["epoch"].clone();
    for (regions, expected_text) in [
        (altered, "violation: region 3"),
        (rolled_back, "violation: link 4->"),
    ] {
        let lines: Vec<_> = regions.iter().map(Value::to_string).collect();
        fs::write(workspace.get_path("invalid.jsonl"), lines.join("\n")).unwrap();
        let output = workspace.run_export_checker(&["invalid.jsonl".to_owned()]);
        assert_eq!(output.status.code(), Some(1));
        assert!(
            output.stderr.starts_with(expected_text.as_bytes()),
            "{output:?}"
        );
    }
}

#[test]
fn init_imports_cells_accounts_and_application_state() {
    let workspace = Workspace::new();
    fs::write(
        workspace.get_path("import.jsonl"),
        include_str!("../../examples/import.jsonl"),
    )
    .unwrap();
    assert!(
        workspace
            .run_command("init --import import.jsonl --dry-run")
            .contains("9007199254741050")
    );
    let mut cluster = Cluster::start_in(workspace, "--no-init --nodes 3");
    cluster.workspace.run_command("init --import import.jsonl");
    assert_eq!(
        cluster.check_export()["held"],
        json!({ "ore": "9007199254741050", "water": "600" })
    );
    let api = cluster.connect_api();
    assert_eq!(api.get_balance(0, 42, "ore"), Some(5));
    api.apply_command(
        1,
        json!([{ "type": "get", "key": "buildings", "expected_version": 1 }]),
    );
    api.wait_for_tick(0);
    cluster
        .workspace
        .assert_failure("init world.toml", 2, "already");
    assert_eq!(api.get_balance(0, 42, "ore"), Some(5));
}

#[test]
fn restore_starts_a_new_world_at_the_cut_of_the_backup() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    let (key, reward) = (Uuid::now_v7(), json!([build_source(42, "ore", 5, "quest")]));
    assert_eq!(api.post_command(FAST_REGION, key, &reward).0, 200);
    let players = Players::start(&api);
    cluster
        .workspace
        .assert_failure("backup world.toml", 2, "is not a backup");
    cluster.workspace.run_command("backup world.backup");
    api.apply_command(FAST_REGION, reward.clone());
    players.stop_and_verify(&mut cluster);
    let initial_totals = cluster.check_export()["initial"].take();
    cluster
        .workspace
        .assert_failure("restore world.backup", 2, "new world ID");

    let workspace = Workspace::new();
    let mut bytes = fs::read(cluster.workspace.get_path("world.backup")).unwrap();
    fs::write(workspace.get_path("world.backup"), &bytes).unwrap();
    fs::write(
        workspace.get_path("truncated.backup"),
        &bytes[..bytes.len() / 2],
    )
    .unwrap();
    bytes[5_000] ^= 1;
    fs::write(workspace.get_path("corrupt.backup"), &bytes).unwrap();
    workspace.assert_failure(
        "restore truncated.backup --dry-run",
        2,
        "truncated or corrupt",
    );
    workspace.assert_failure("up --restore corrupt.backup", 2, "truncated or corrupt");

    let mut restored = Cluster::start_in(workspace, "--no-init --nodes 1");
    restored.workspace.run_command("restore world.backup");
    let api = restored.connect_api();
    assert_eq!(api.post_command(FAST_REGION, key, &reward).0, 200);
    assert_eq!(api.get_balance(FAST_REGION, 42, "ore"), Some(5));
    api.wait_for_tick(FAST_REGION);
    let totals = restored.check_export();
    assert_eq!(
        (&totals["initial"], parse_amount(&totals["sources"]["ore"])),
        (&initial_totals, 5)
    );
}

#[test]
fn configure_writes_one_failure_domain_per_host() {
    let workspace = Workspace::new();
    workspace.run_command("configure a.invalid@r1,a.invalid@r1,b.invalid@r2,c.invalid@r3");
    workspace.run_command("node add a.invalid@r1");
    let config =
        zinc_flux::NodeConfig::load(workspace.get_path("zinc-flux-data/config/node-4/node.toml"))
            .unwrap();
    assert_eq!(
        (config.machine.as_deref(), config.rack.as_deref()),
        (Some("a.invalid"), Some("r1"))
    );
    let http = config.http.unwrap();
    assert_eq!(http.url, "https://a.invalid:7405");
    let cluster_file =
        zinc_flux_api::ClusterFile::load(workspace.get_path("zinc-flux-data/cluster.json"))
            .unwrap();
    assert_eq!(
        http.bootstrap_token,
        Some(zinc_flux::hash_bootstrap_token(&cluster_file.token))
    );
    assert_eq!(config.data_dir.to_str(), Some("/var/lib/zinc-flux/node-4"));
    workspace.assert_failure(
        "configure a.invalid,b.invalid,c.invalid",
        2,
        "already exists",
    );
    workspace.assert_failure(
        "configure a.invalid,a.invalid,b.invalid --output-dir other",
        2,
        "2 distinct hosts",
    );
}
