//! The files that a node writes at its start. `tools/chart_check` runs whole clusters that way.

use std::fs;
use std::process::Output;

use zinc_flux::{NodeConfig, NodeId, NodeRole};
use zinc_flux_api::ClusterFile;

use crate::harness::Workspace;

fn configure_node(workspace: &Workspace, overrides: &[(&str, &str)]) -> Output {
    let variables = [
        ("CREDENTIALS", "secrets"),
        ("ID", "101"),
        ("HOST", "pod-101.invalid"),
        (
            "SEEDS",
            "0=a.invalid:7400,100=b.invalid:7400,200=c.invalid:7400",
        ),
    ];
    let variables = (variables.iter().chain(overrides))
        .map(|(key, value)| (format!("ZINC_FLUX_NODE_{key}"), value));
    let mut command = workspace.build_command("node configure config");
    command.envs(variables).output().unwrap()
}

fn create_credentials() -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command("credentials secrets 0=a.invalid:7401,100=b.invalid:7401");
    workspace
}

#[test]
fn node_takes_its_settings_from_the_environment_and_gets_no_secret_of_the_cluster() {
    let workspace = create_credentials();
    let settings = "audit_interval_s = 5\nhttp.limits.max_stream_count = 7";
    let variables = [("ROLE", "storage"), ("RACK", "b"), ("SETTINGS", settings)];
    for variables in [&[][..], &variables] {
        let output = configure_node(&workspace, variables);
        assert!(output.status.success(), "{output:?}");
    }
    let config = NodeConfig::load(workspace.get_path("config/node.toml")).unwrap();
    let http = config.http.unwrap();
    assert_eq!(
        (config.node_id, config.role),
        (NodeId(101), NodeRole::Storage)
    );
    assert_eq!(
        (config.rack.as_deref(), config.audit_interval_s),
        (Some("b"), 5.0)
    );
    assert_eq!(
        (&*http.url, http.limits.max_stream_count.get()),
        ("https://pod-101.invalid:7401", 7)
    );

    let token = ClusterFile::load(workspace.get_path("secrets/cluster.json"))
        .unwrap()
        .token;
    let key = fs::read_to_string(workspace.get_path("secrets/ca-key.pem")).unwrap();
    let paths = fs::read_dir(workspace.get_path("config")).unwrap();
    let texts =
        Vec::from_iter(paths.map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap()));
    assert_eq!(texts.len(), 4);
    assert!(
        !texts
            .iter()
            .any(|text| text.contains(&token) || text.contains(&key))
    );
}

#[test]
fn node_on_a_loopback_address_has_the_url_of_the_cluster_file() {
    let workspace = Workspace::new();
    workspace.run_command("credentials secrets 101=127.0.0.1:7401");
    let output = configure_node(&workspace, &[("HOST", "127.0.0.1")]);
    assert!(output.status.success(), "{output:?}");
    let config = NodeConfig::load(workspace.get_path("config/node.toml")).unwrap();
    let cluster_file = ClusterFile::load(workspace.get_path("secrets/cluster.json")).unwrap();
    assert_eq!(config.http.unwrap().url, cluster_file.nodes[0].http_url);
}

#[test]
fn bad_input_changes_no_file() {
    let workspace = create_credentials();
    workspace.assert_failure("credentials secrets 0=a.invalid:7401", 2, "already exists");
    assert!(configure_node(&workspace, &[]).status.success());
    let read_files = || {
        ["node.toml", "private-key.pem"]
            .map(|name| fs::read(workspace.get_path("config").join(name)).unwrap())
    };
    let expected_files = read_files();
    for (key, value, expected_text) in [
        ("ID", "102", "belongs to another node"),
        ("SEEDS", "a.invalid:7400", "expected ID=HOST:PORT"),
        ("SEEDS", "", "--seeds"),
        ("HOST", "pod:7400", "is not a DNS name"),
        ("DATA_DIR", "data", "expected an absolute path"),
        ("DATADIR", "/data", "ZINC_FLUX_NODE_DATADIR is unknown"),
        ("MACHINE", "", "--machine"),
        ("RACK", "", "--rack"),
        ("CREDENTIALS", "missing", "missing/world-id"),
        ("SETTINGS", "clock_rat = 2", "unknown field `clock_rat`"),
        ("SETTINGS", "clock_rate = 0", "clock_rate is 0"),
    ] {
        let output = configure_node(&workspace, &[(key, value)]);
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.code() == Some(2) && message.contains(expected_text),
            "{key}: {message}"
        );
        assert!(read_files() == expected_files, "{key}");
    }
}
