//! Configures a node at its start, from credentials that the whole cluster shares, as in a container.
//!
//! ```text
//! DIR/world-id             For nodes
//! DIR/ca.pem               For nodes and remote hosts
//! DIR/ca-key.pem           Signs the certificate of each node that starts
//! DIR/token-hash           The nodes' http.bootstrap_token
//! DIR/cluster.json         The token itself, for operators
//! ```
//!
//! Invariant: a node's files hold neither the authority's key nor the token, and replace only those of
//! the same node.

use std::fs;
use std::path::{Path, PathBuf};

use toml::{Table, Value};
use zinc_flux_api::{ClusterFile, ClusterNode};
use zinc_flux_cluster::NodeRole;
use zinc_flux_replication::NodeId;

use super::expansion::verify_certificate;
use super::files::{
    annotate_error, create_directory_atomically, read_text_file, write_private_files,
};
use super::{
    CA_FILE, CA_KEY_FILE, CLUSTER_FILE_NAME, CONFIG_FILE, LayoutError, NodeLayout, build_template,
    format_node_directory, generate_token, generate_world_id, write_node_files,
};
use crate::config::{check_seeds, check_value};
use crate::{CertificateAuthority, ConfigError, NodeConfig, SeedPeer, hash_bootstrap_token};

const WORLD_ID_FILE: &str = "world-id";
const TOKEN_HASH_FILE: &str = "token-hash";

/// What distinguishes a node from the others that share its credentials.
#[derive(Clone, Debug)]
pub struct NodeParameters {
    /// The node's ID.
    pub node_id: NodeId,
    /// Where the physics of its regions runs.
    pub role: NodeRole,
    /// Its addresses and failure domains.
    pub layout: NodeLayout,
    /// Its `peer.seeds`.
    pub seeds: Vec<SeedPeer>,
    /// The absolute path of the parent of its data directory.
    pub data_parent: PathBuf,
    /// TOML text whose keys override those of its configuration.
    pub settings: String,
}

/// Creates `directory` with a new world ID, authority and token. Its `cluster.json` lists `nodes`,
/// whose addresses are those of their HTTPS APIs.
pub fn write_credentials(directory: &Path, nodes: &[SeedPeer]) -> Result<(), LayoutError> {
    check_seeds(["a node's ID", "a node's address"], nodes)?;
    let (authority, token) = (CertificateAuthority::generate()?, generate_token());
    let nodes = nodes.iter().map(|node| ClusterNode {
        id: node.node_id.0,
        http_url: format!("https://{}", node.address),
        ..ClusterNode::default()
    });
    let cluster_file = ClusterFile {
        token,
        ca_certificate: Some(authority.certificate_pem.clone()),
        world_id: None,
        nodes: nodes.collect(),
        hosts: Vec::new(),
    };
    let directory = annotate_error(directory, std::path::absolute(directory))?;
    let (Some(parent), Some(name)) = (directory.parent(), directory.file_name()) else {
        return Err(LayoutError::AlreadyExists(directory));
    };
    create_directory_atomically(parent, name, |path| {
        cluster_file.save(path.join(CLUSTER_FILE_NAME))?;
        let files = [
            (WORLD_ID_FILE, &*generate_world_id().to_string()),
            (CA_FILE, &authority.certificate_pem),
            (CA_KEY_FILE, &authority.private_key_pem),
            (TOKEN_HASH_FILE, &hash_bootstrap_token(&cluster_file.token)),
        ];
        write_private_files(path, &files)
    })
}

/// Writes the configuration and a new certificate of `node` to `directory`, from the files of
/// [`write_credentials`] in `credentials`. Returns the path of the configuration.
pub fn write_node_config(
    directory: &Path,
    credentials: &Path,
    node: &NodeParameters,
) -> Result<PathBuf, LayoutError> {
    let read_credential = |name| read_text_file(&credentials.join(name));
    let text = read_credential(WORLD_ID_FILE)?;
    let world_id = text.trim().parse().map_err(|_| ConfigError::InvalidValue {
        key: WORLD_ID_FILE,
        value: format!("{text:?}"),
        expected: "a UUID",
    })?;
    let token_hash = read_credential(TOKEN_HASH_FILE)?.trim().to_owned();
    let template = build_template(world_id, node.seeds.clone(), token_hash);
    let parent = &node.data_parent;
    check_value(
        parent.is_absolute(),
        "data_dir",
        parent.display(),
        "an absolute path",
    )?;
    let mut config = NodeConfig {
        role: node.role,
        data_dir: parent.join(format_node_directory(node.node_id)),
        ..node.layout.build_config(node.node_id, &template)
    };
    // The credentials' cluster.json has HTTPS URLs, also for loopback addresses.
    if let Some(http) = &mut config.http {
        let address = node.layout.format_address(node.layout.http_port);
        http.url = format!("https://{address}");
    }
    let config = apply_settings(&config, &node.settings)?;

    let config_path = directory.join(CONFIG_FILE);
    if config_path.exists() {
        let previous = NodeConfig::load(&config_path)?;
        if (previous.world_id, previous.node_id) != (config.world_id, config.node_id) {
            return Err(LayoutError::OtherNode(config_path));
        }
    }
    let authority = CertificateAuthority {
        certificate_pem: read_credential(CA_FILE)?,
        private_key_pem: read_credential(CA_KEY_FILE)?,
    };
    let certificate = authority.issue_certificate(config.node_id, &node.layout.host)?;
    annotate_error(directory, fs::create_dir_all(directory))?;
    let staging_directory = annotate_error(directory, tempfile::tempdir_in(directory))?;
    let staging_path = staging_directory.path();
    let paths = write_node_files(
        staging_path,
        &config,
        &authority.certificate_pem,
        &certificate,
    )?;
    verify_certificate(&NodeConfig::load(staging_path.join(CONFIG_FILE))?)?;
    for path in paths.iter().filter(|path| *path != staging_path) {
        let target_path = directory.join(path.file_name().expect("it is a file"));
        annotate_error(&target_path, fs::rename(path, &target_path))?;
    }
    Ok(config_path)
}

fn apply_settings(config: &NodeConfig, settings: &str) -> Result<NodeConfig, LayoutError> {
    let mut table = Table::try_from(config)?;
    let result = settings.parse().and_then(|overrides| {
        merge_tables(&mut table, overrides);
        table.try_into()
    });
    result.map_err(|cause| LayoutError::InvalidSettings(cause.into()))
}

fn merge_tables(table: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (table.get_mut(&key), value) {
            (Some(Value::Table(table)), Value::Table(overrides)) => merge_tables(table, overrides),
            (_, value) => drop(table.insert(key, value)),
        }
    }
}
