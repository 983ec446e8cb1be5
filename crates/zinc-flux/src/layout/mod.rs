//! Writes the configuration files and certificates of a whole cluster.
//!
//! ```text
//! DIR/cluster.json                 The URLs and the token, for clients and the command line
//! DIR/config/ca.pem, ca-key.pem    The certificate authority; no node needs its key
//! DIR/config/last-node-id          The highest ID with a certificate; IDs are never reused
//! DIR/config/host.toml             The settings of all remote hosts, if the nodes are storage nodes
//! DIR/config/node-N/               node.toml, ca.pem, certificate.pem, private-key.pem
//! DIR/node-N/                      The data directory, which the node creates
//! ```
//!
//! Invariant: `DIR/config` appears atomically and is never overwritten, because a world's data is
//! unusable without its identity. Its files are readable only by their owner.

mod credentials;
mod expansion;
mod files;
mod hosts;
mod ports;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fs, io};

use uuid::Uuid;
use zinc_flux_api::{ClusterFile, ClusterFileError, ClusterNode};
use zinc_flux_ledger::WorldId;
use zinc_flux_replication::NodeId;

pub use self::credentials::{NodeParameters, write_credentials, write_node_config};
pub use self::expansion::{
    BootstrapToken, add_node_config, add_node_with_certificate, add_node_with_credentials,
};
use self::files::{create_directory_atomically, read_text_file, write_private_files};
pub use self::hosts::{get_host_config_path, write_host_config};
use self::ports::{LOOPBACK_PORTS, find_free_ports};
use crate::environment::generate_seed;
use crate::{
    CertificateAuthority, CertificateError, ConfigError, HttpConfig, NodeCertificate, NodeConfig,
    PeerConfig, SeedPeer, TlsConfig,
};

/// The name of the file in a cluster's directory that tells clients how to reach it.
pub const CLUSTER_FILE_NAME: &str = "cluster.json";
const CONFIG_DIRECTORY: &str = "config";
const CONFIG_FILE: &str = "node.toml";
const HOST_CONFIG_FILE: &str = "host.toml";
const CA_FILE: &str = "ca.pem";
const CA_KEY_FILE: &str = "ca-key.pem";
const LAST_NODE_ID_FILE: &str = "last-node-id";
const CERTIFICATE_FILE: &str = "certificate.pem";
const PRIVATE_KEY_FILE: &str = "private-key.pem";
const SEED_COUNT: usize = 3;

/// Why a cluster's files cannot be written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum LayoutError {
    #[error("node_count is {0}; expected 1, or at least 3")]
    InvalidNodeCount(usize),
    #[error("fewer than {0} loopback ports in {LOOPBACK_PORTS:?} are free")]
    NoFreePorts(usize),
    #[error("{directory} has node_count {node_count}; only a replicated cluster can gain nodes")]
    NotExtensible {
        directory: PathBuf,
        node_count: usize,
    },
    #[error("{0} already exists; it holds the identity of another cluster")]
    AlreadyExists(PathBuf),
    #[error("{0} already exists, and belongs to another node or world")]
    OtherNode(PathBuf),
    #[error("the settings are invalid: {0}")]
    InvalidSettings(Box<toml::de::Error>),
    #[error(
        "the cluster has its own certificate authority, so node {node_id} needs a certificate from it for {} and {host}",
        crate::get_certificate_name(*node_id)
    )]
    CertificateRequired { node_id: NodeId, host: String },
    #[error("peers would refuse the certificate of node {node_id}: tls.{key}: {cause}")]
    UnusableCertificate {
        node_id: NodeId,
        key: &'static str,
        cause: String,
    },
    #[error(
        "http.bootstrap_token in config/node-{0}/node.toml is not the token in cluster.json, so it may have been replaced"
    )]
    TokenMismatch(NodeId),
    #[error(transparent)]
    ClusterFile(#[from] ClusterFileError),
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("cannot encode a node configuration: {0}")]
    Encode(#[from] toml::ser::Error),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Config(#[from] ConfigError),
}

/// Where one node runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeLayout {
    /// The IP address or DNS name at which peers and clients reach the node. Unless it is a
    /// loopback address, the node listens on every interface and serves HTTPS.
    pub host: String,
    /// The port for peers.
    pub peer_port: u16,
    /// The port of the HTTP API.
    pub http_port: u16,
    /// The node's [`machine`](NodeConfig::machine).
    pub machine: Option<String>,
    /// The node's [`rack`](NodeConfig::rack).
    pub rack: Option<String>,
}

/// The identity, secrets and nodes of a new cluster.
#[derive(Clone)]
pub struct ClusterLayout {
    /// The ID of the world.
    pub world_id: WorldId,
    /// The bootstrap token of every node.
    pub token: String,
    /// The issuer of the node certificates.
    pub authority: CertificateAuthority,
    /// The nodes, indexed by node ID.
    pub nodes: Vec<NodeLayout>,
}

/// Returns a random ID for a new or restored world.
pub fn generate_world_id() -> WorldId {
    WorldId(Uuid::new_v4().as_u128())
}

fn generate_token() -> String {
    [(); 4]
        .map(|()| format!("{:016x}", generate_seed()))
        .concat()
}

/// Returns a configuration in which `NodeLayout::build_config` replaces the ID, the paths and the addresses.
fn build_template(world_id: WorldId, seeds: Vec<SeedPeer>, bootstrap_token: String) -> NodeConfig {
    let listen_address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    NodeConfig {
        peer: Some(PeerConfig {
            listen_address,
            advertised_address: None,
            seeds,
        }),
        http: Some(HttpConfig {
            bootstrap_token: Some(bootstrap_token),
            ..HttpConfig::new(listen_address, String::new())
        }),
        ..NodeConfig::new(world_id, NodeId(0), "")
    }
}

impl ClusterLayout {
    /// Generates a world ID, a token and a certificate authority for `nodes`.
    pub fn new(nodes: Vec<NodeLayout>) -> Result<Self, LayoutError> {
        if matches!(nodes.len(), 0 | 2) {
            return Err(LayoutError::InvalidNodeCount(nodes.len()));
        }
        Ok(Self {
            world_id: generate_world_id(),
            token: generate_token(),
            authority: CertificateAuthority::generate()?,
            nodes,
        })
    }

    /// Lays out `node_count` nodes on loopback ports that are free now.
    pub fn for_loopback(node_count: usize) -> Result<Self, LayoutError> {
        Self::new(NodeLayout::find_loopback_layouts(node_count)?)
    }

    /// Calls [`ClusterLayout::write_configs`], then writes `directory/cluster.json`.
    pub fn write(
        &self,
        directory: &Path,
        edit_config: impl FnMut(&mut NodeConfig),
    ) -> Result<Vec<NodeConfig>, LayoutError> {
        let configs = self.write_configs(directory, edit_config)?;
        build_cluster_file(&self.token, &configs)?.save(directory.join(CLUSTER_FILE_NAME))?;
        Ok(configs)
    }

    /// Writes `directory/config`, after `edit_config` has adjusted each node's settings.
    /// Returns the configurations as [`load_node_configs`] does.
    pub fn write_configs(
        &self,
        directory: &Path,
        mut edit_config: impl FnMut(&mut NodeConfig),
    ) -> Result<Vec<NodeConfig>, LayoutError> {
        let template = build_template(self.world_id, self.select_seeds(), self.token.clone());
        create_directory_atomically(directory, CONFIG_DIRECTORY, |path| {
            let authority = &self.authority;
            let mut paths = write_private_files(
                path,
                &[
                    (CA_FILE, &authority.certificate_pem),
                    (CA_KEY_FILE, &authority.private_key_pem),
                    (
                        LAST_NODE_ID_FILE,
                        &self.nodes.len().saturating_sub(1).to_string(),
                    ),
                ],
            )?;
            for (node_id, node) in self.iter_nodes() {
                let mut config = node.build_config(node_id, &template);
                edit_config(&mut config);
                paths.extend(write_node_files(
                    &path.join(format_node_directory(node_id)),
                    &config,
                    &authority.certificate_pem,
                    &authority.issue_certificate(config.node_id, &node.host)?,
                )?);
            }
            Ok(paths)
        })?;
        Ok(load_node_configs(directory)?)
    }

    fn iter_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeLayout)> {
        (0..).map(NodeId).zip(&self.nodes)
    }

    /// Returns three nodes, on distinct machines if possible, or none for a one-node world.
    fn select_seeds(&self) -> Vec<SeedPeer> {
        let mut candidates: Vec<_> = self.iter_nodes().filter(|_| self.nodes.len() > 1).collect();
        candidates.sort_by_cached_key(|&(node_id, node)| {
            let earlier_nodes = &self.nodes[..node_id.0 as usize];
            node.machine.is_some()
                && earlier_nodes
                    .iter()
                    .any(|earlier| earlier.machine == node.machine)
        });
        let seeds = candidates.into_iter().take(SEED_COUNT);
        seeds
            .map(|(node_id, node)| SeedPeer {
                node_id,
                address: node.format_address(node.peer_port),
            })
            .collect()
    }
}

impl NodeLayout {
    /// Returns `node_count` layouts with distinct loopback ports that are free now.
    pub fn find_loopback_layouts(node_count: usize) -> Result<Vec<Self>, LayoutError> {
        let ports = find_free_ports(node_count.saturating_mul(2))?;
        let build_node = |ports: &[u16]| NodeLayout {
            host: Ipv4Addr::LOCALHOST.to_string(),
            peer_port: ports[0],
            http_port: ports[1],
            machine: None,
            rack: None,
        };
        Ok(ports.chunks(2).map(build_node).collect())
    }

    /// Returns `template` with this node's ID, paths, addresses and failure domains.
    fn build_config(&self, node_id: NodeId, template: &NodeConfig) -> NodeConfig {
        let listen_ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        let scheme = if listen_ip.is_loopback() {
            "http"
        } else {
            "https"
        };
        let url = format!("{scheme}://{}", self.format_address(self.http_port));
        NodeConfig {
            machine: self.machine.clone(),
            rack: self.rack.clone(),
            peer: template.peer.as_ref().map(|peer| PeerConfig {
                listen_address: SocketAddr::new(listen_ip, self.peer_port),
                advertised_address: Some(self.format_address(self.peer_port)),
                seeds: peer.seeds.clone(),
            }),
            tls: Some(TlsConfig {
                ca_file: CA_FILE.into(),
                certificate_file: CERTIFICATE_FILE.into(),
                private_key_file: PRIVATE_KEY_FILE.into(),
            }),
            http: template.http.clone().map(|http| HttpConfig {
                listen_address: SocketAddr::new(listen_ip, self.http_port),
                url,
                ..http
            }),
            node_id,
            data_dir: Path::new("../..").join(format_node_directory(node_id)),
            ..template.clone()
        }
    }

    fn format_address(&self, port: u16) -> String {
        match self.host.parse() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }
}

/// Returns the path of the configuration file that [`ClusterLayout::write`] gives `node_id`.
pub fn get_node_config_path(directory: &Path, node_id: NodeId) -> PathBuf {
    directory
        .join(CONFIG_DIRECTORY)
        .join(format_node_directory(node_id))
        .join(CONFIG_FILE)
}

/// Loads the configurations of the cluster in `directory`, ordered by node ID.
/// The result is empty if no cluster has been written there.
pub fn load_node_configs(directory: &Path) -> Result<Vec<NodeConfig>, ConfigError> {
    let path = directory.join(CONFIG_DIRECTORY);
    let entries = match fs::read_dir(&path).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.map_err(|cause| ConfigError::Read { path, cause })?,
    };
    let node_entries = entries
        .iter()
        .filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b"node-"));
    let configs = node_entries.map(|entry| NodeConfig::load(entry.path().join(CONFIG_FILE)));
    let mut configs = configs.collect::<Result<Vec<_>, _>>()?;
    configs.sort_by_key(|config| config.node_id);
    Ok(configs)
}

/// Describes those of `configs` that serve HTTP, without a `pid` or `command`.
pub fn build_cluster_file(token: &str, configs: &[NodeConfig]) -> Result<ClusterFile, ConfigError> {
    let nodes = configs.iter().filter_map(|config| {
        Some(ClusterNode {
            id: config.node_id.0,
            data_dir: config.data_dir.clone(),
            http_url: config.http.as_ref()?.url.clone(),
            ..ClusterNode::default()
        })
    });
    let https_files = configs.iter().rev().find_map(|config| {
        let is_https = config.http.as_ref()?.url.starts_with("https:");
        config.tls.as_ref().filter(|_| is_https)
    });
    Ok(ClusterFile {
        token: token.to_owned(),
        ca_certificate: (https_files.map(|tls| read_text_file(&tls.ca_file))).transpose()?,
        world_id: (configs.iter())
            .find_map(|config| config.successor.as_ref()?.world_ids.last())
            .map(WorldId::to_string),
        nodes: nodes.collect(),
        hosts: Vec::new(),
    })
}

fn write_node_files(
    directory: &Path,
    config: &NodeConfig,
    ca_pem: &str,
    certificate: &NodeCertificate,
) -> Result<Vec<PathBuf>, LayoutError> {
    config.validate()?;
    write_private_files(
        directory,
        &[
            (CONFIG_FILE, &format_config(config)?),
            (CA_FILE, ca_pem),
            (CERTIFICATE_FILE, &certificate.certificate_pem),
            (PRIVATE_KEY_FILE, &certificate.private_key_pem),
        ],
    )
}

fn format_node_directory(node_id: NodeId) -> String {
    format!("node-{node_id}")
}

/// Omits default tuning, so that the node follows the defaults of later releases.
fn format_config(config: &NodeConfig) -> Result<String, toml::ser::Error> {
    let mut table = toml::Table::try_from(config)?;
    if config.tuning == Default::default() {
        table.remove("tuning");
    }
    toml::to_string(&table)
}
