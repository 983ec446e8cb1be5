//! Configuration files, certificates and the errors of a start.

use std::fs;

use zinc_flux::*;

use crate::support::{create_world, wait_until, write_configs};

const MINIMAL_CONFIG: &str =
    "world_id = \"6f1c2f0e-7c1b-4d0a-9a57-3d2f8f6a1b42\"\nnode_id = 0\ndata_dir = \"data\"\n";

fn load_config(contents: impl AsRef<[u8]>) -> Result<NodeConfig, ConfigError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, contents).unwrap();
    let config = NodeConfig::load(&file)?;
    Ok(NodeConfig {
        file_path: None,
        ..config
    })
}

#[track_caller]
fn check_start_error(config: NodeConfig, expected: &str) {
    let message = Node::start(config)
        .err()
        .expect("the start fails")
        .to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn loads_example_of_manual() {
    let manual = fs::read_to_string(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/configuration.md"
    ))
    .unwrap();
    let example = manual
        .split("```")
        .nth(1)
        .unwrap()
        .strip_prefix("toml")
        .unwrap();
    assert_eq!(load_config(example).unwrap().peer.unwrap().seeds.len(), 3);
}

#[test]
fn accepts_byte_order_mark_and_crlf() {
    let contents = format!("\u{feff}{}", MINIMAL_CONFIG.replace('\n', "\r\n\r\n"));
    assert_eq!(
        load_config(contents).unwrap(),
        load_config(MINIMAL_CONFIG).unwrap()
    );
    assert!(
        load_config(b"\xff\xfew\0")
            .unwrap_err()
            .to_string()
            .contains("UTF-8")
    );
}

#[test]
fn errors_name_key_and_value() {
    let tls_table = "[tls]\nca_file = 'a'\ncertificate_file = 'b'\nprivate_key_file = 'c'";
    for (suffix, expected) in [
        ("clock_rate = nan", "clock_rate is NaN"),
        ("audit_interval_s = -1", "audit_interval_s is -1"),
        ("wal_max_bytes = 5", "wal_max_bytes is 5"),
        (
            "[peer]\nlisten_address = '127.0.0.1:7400'",
            "missing field `seeds`",
        ),
        (
            &format!(
                "[peer]\nlisten_address = '127.0.0.1:7400'\n\
                 seeds = [{{ node_id = 0, address = '127.0.0.1:7400' }}]\n{tls_table}"
            ),
            "peer.seeds is only this node",
        ),
        ("clok_rate = 1", "unknown field `clok_rate`"),
        (
            "[peer]\nseeds = []\nlisten_address = '127.0.0.1:7400'",
            "[tls] is missing",
        ),
        (
            &format!("[peer]\nseeds = []\nlisten_address = '0.0.0.0:7400'\n{tls_table}"),
            "peer.advertised_address is 0.0.0.0:7400",
        ),
        (
            "[http]\nlisten_address = '0.0.0.0:7401'\nurl = 'http://a'",
            "http.listen_address is 0.0.0.0:7401",
        ),
    ] {
        let message = load_config(format!("{MINIMAL_CONFIG}{suffix}"))
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn layout_is_private_and_never_overwritten() {
    let (directory, configs) = write_configs(3);
    assert_eq!(
        configs[2].data_dir,
        directory.path().canonicalize().unwrap().join("node-2")
    );
    let result = ClusterLayout::for_loopback(1)
        .unwrap()
        .write(directory.path(), |_| ());
    assert!(matches!(result, Err(LayoutError::AlreadyExists(_))));
    assert_eq!(load_node_configs(directory.path()).unwrap(), configs);
    assert!(matches!(
        ClusterLayout::for_loopback(2),
        Err(LayoutError::InvalidNodeCount(2))
    ));
    #[cfg(unix)]
    for path in [
        get_node_config_path(directory.path(), NodeId(0)),
        configs[0].tls.clone().unwrap().private_key_file,
    ] {
        assert_eq!(
            std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777,
            0o600
        );
    }
}

#[cfg(unix)]
#[test]
fn configuration_directories_are_private() {
    let (directory, _) = crate::support::write_configs(3);
    let layouts = NodeLayout::find_loopback_layouts(1).unwrap();
    add_node_config(directory.path(), &layouts[0]).unwrap();
    for name in ["config", "config/node-0", "config/node-3"] {
        let metadata = directory.path().join(name).metadata().unwrap();
        let mode = std::os::unix::fs::MetadataExt::mode(&metadata);
        assert_eq!(mode & 0o777, 0o700, "{name}");
    }
}

#[test]
fn occupied_port_leaves_data_directory_untouched() {
    let (_directory, configs) = write_configs(1);
    let address = configs[0].peer.as_ref().unwrap().listen_address;
    let _listener = std::net::TcpListener::bind(address).unwrap();
    check_start_error(
        configs[0].clone(),
        &format!("cannot listen on peer.listen_address {address}"),
    );
    assert!(!configs[0].data_dir.exists());
}

#[test]
fn refuses_locked_and_foreign_data_directories() {
    let directory = tempfile::tempdir().unwrap();
    let config = NodeConfig::new(generate_world_id(), NodeId(0), directory.path());
    let node = Node::start(config.clone()).unwrap();
    check_start_error(config.clone(), "locked by another process");
    let _handle = node.get_handle();
    drop(node);
    check_start_error(
        NodeConfig {
            world_id: generate_world_id(),
            ..config.clone()
        },
        "belongs to world_id",
    );
    Node::start(config).unwrap();
}

#[test]
fn reload_keeps_credentials_unless_new_ones_are_valid() {
    let directory = tempfile::tempdir().unwrap();
    let layout = ClusterLayout::for_loopback(1).unwrap();
    let config = layout.write(directory.path(), |_| ()).unwrap().remove(0);
    let tls = config.tls.clone().unwrap();
    let node = Node::start(config).unwrap();
    let initial_config = node.get_https_config().unwrap();
    for (authority, node_index, is_valid) in [
        (&CertificateAuthority::generate().unwrap(), 0, false),
        (&layout.authority, 1, false),
        (&layout.authority, 0, true),
    ] {
        let certificate = authority
            .issue_certificate(NodeId(node_index), "127.0.0.1")
            .unwrap();
        fs::write(&tls.certificate_file, certificate.certificate_pem).unwrap();
        fs::write(&tls.private_key_file, certificate.private_key_pem).unwrap();
        assert_eq!(node.reload_certificates().is_ok(), is_valid);
        assert_eq!(
            std::sync::Arc::ptr_eq(&node.get_https_config().unwrap(), &initial_config),
            !is_valid
        );
    }
}

#[test]
fn added_node_shares_world_seeds_and_authority() {
    let node = NodeLayout::find_loopback_layouts(1).unwrap().remove(0);
    let (directory, configs) = write_configs(3);
    let config = add_node_config(directory.path(), &node).unwrap();
    assert_eq!(
        (config.node_id, config.world_id),
        (NodeId(3), configs[0].world_id)
    );
    assert_eq!(
        config.peer.as_ref().unwrap().seeds,
        configs[0].peer.as_ref().unwrap().seeds
    );
    Node::start(config).unwrap();
    std::fs::remove_dir_all(directory.path().join("config/node-3")).unwrap();
    let config = add_node_config(directory.path(), &node).unwrap();
    assert_eq!(config.node_id, NodeId(4));
    let result = add_node_config(write_configs(1).0.path(), &node);
    assert!(matches!(
        result,
        Err(LayoutError::NotExtensible { node_count: 1, .. })
    ));
}

#[test]
#[cfg(target_os = "linux")]
fn consecutive_layouts_share_no_port() {
    let layouts = [(); 2]
        .map(|()| NodeLayout::find_loopback_layouts(150).unwrap())
        .concat();
    let ports: std::collections::BTreeSet<_> = layouts
        .iter()
        .flat_map(|node| [node.peer_port, node.http_port])
        .collect();
    assert_eq!(ports.len(), 600);
}

#[test]
fn member_of_a_replicated_world_needs_seeds() {
    let (_directory, mut configs) = write_configs(3);
    let mut nodes: Vec<_> = configs
        .iter()
        .map(|config| Node::start(config.clone()).unwrap())
        .collect();
    create_world(&nodes[0], 3);
    wait_until(|| nodes[0].get_cluster_view().is_running());
    nodes.remove(0).shut_down().unwrap();
    configs[0].peer.as_mut().unwrap().seeds.clear();
    check_start_error(configs.remove(0), "belongs to a world of 3 nodes");
}
