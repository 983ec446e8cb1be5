//! The settings of one node.
//!
//! Invariant: a node's identity, credentials and seed addresses are stored outside its data
//! directory, so that a node whose disk was lost can rejoin.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zinc_flux_cluster::{CoreConfig, NodeRole, Tuning};
use zinc_flux_ledger::WorldId;
use zinc_flux_replication::NodeId;

const MIN_TOKEN_LENGTH: usize = 16;
const MIN_WAL_BYTES: u64 = 1 << 20;
const SECONDS_PER_YEAR: f64 = 365.0 * 86_400.0;

/// The contents of a node's TOML configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The world. Peers and data directories of any other world are refused.
    pub world_id: WorldId,
    /// After a salvage, the world in which the node continues.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<crate::SuccessorConfig>,
    /// The worlds that `world_id` succeeds, oldest first. [`NodeConfig::resolve_successor`] sets them.
    #[serde(skip)]
    pub ancestor_ids: Vec<WorldId>,
    /// The node's ID, unique in the world.
    pub node_id: NodeId,
    /// Whether the node's own process or remote hosts run the physics of its regions.
    #[serde(default, skip_serializing_if = "is_embedded")]
    pub role: NodeRole,
    /// The directory of the write-ahead log.
    pub data_dir: PathBuf,
    /// The node's smallest failure domain. By default no other node shares it.
    pub machine: Option<String>,
    /// The rack that holds `machine`.
    pub rack: Option<String>,
    /// The factor by which ticks run faster than their nominal rate.
    #[serde(default = "get_default_clock_rate")]
    pub clock_rate: f64,
    /// The interval of scheduled audits; 0 disables them.
    #[serde(default = "get_default_audit_interval_s")]
    pub audit_interval_s: f64,
    /// How long a tick may stay open before the node hands its regions over.
    #[serde(default = "get_default_open_tick_timeout_ms")]
    pub open_tick_timeout_ms: u64,
    /// The log size above which regions are snapshotted so that old segments can be recycled.
    pub wal_max_bytes: Option<u64>,
    /// Whether a replica counts as ready only after the host calls `set_region_ready`.
    #[serde(default)]
    pub requires_region_ready: bool,
    /// Whether the host receives an event for each inbound frame, to measure border latency.
    #[serde(default)]
    pub link_events: bool,
    /// Connections to other nodes. A one-node world needs none.
    pub peer: Option<PeerConfig>,
    /// The certificates for peer connections and HTTPS.
    pub tls: Option<TlsConfig>,
    /// The HTTP API. Without it, the node serves only its host and its peers.
    pub http: Option<HttpConfig>,
    /// Performance trade-offs.
    #[serde(default)]
    pub tuning: Tuning,
    /// The file that [`NodeConfig::load`] read. The node reports it if it becomes invalid.
    #[serde(skip)]
    pub file_path: Option<PathBuf>,
}

/// How a node and its peers reach each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// The address that accepts peer connections.
    pub listen_address: SocketAddr,
    /// The `host:port` that peers connect to. The default is `listen_address`.
    pub advertised_address: Option<String>,
    /// The nodes through which this one finds the cluster. All nodes list the same seeds.
    /// It has no default, because an empty list declares a one-node world.
    pub seeds: Vec<SeedPeer>,
}

/// A node whose address is known before the directory is reachable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeedPeer {
    /// The seed's ID.
    pub node_id: NodeId,
    /// The seed's `host:port`.
    pub address: String,
}

impl FromStr for SeedPeer {
    type Err = ConfigError;

    /// Parses `ID=HOST:PORT`.
    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let seed = text.trim().split_once('=').and_then(|(node_id, address)| {
            Some(Self {
                node_id: NodeId(node_id.parse().ok()?),
                address: address.to_owned(),
            })
        });
        seed.ok_or_else(|| ConfigError::InvalidValue {
            key: "a node",
            value: format!("{text:?}"),
            expected: "ID=HOST:PORT",
        })
    }
}

/// The PEM files of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate authorities that may issue node certificates.
    pub ca_file: PathBuf,
    /// The node's certificate, followed by any intermediate certificates.
    pub certificate_file: PathBuf,
    /// The private key of the node's certificate.
    pub private_key_file: PathBuf,
}

/// The settings of the HTTP API.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpConfig {
    /// The address that accepts clients. Any address other than loopback serves HTTPS.
    pub listen_address: SocketAddr,
    /// The URL at which clients reach this node.
    pub url: String,
    /// A token with every scope, which works without the directory, or its
    /// [hash](crate::hash_bootstrap_token).
    pub bootstrap_token: Option<String>,
    /// The bounds on what clients can consume.
    #[serde(default, skip_serializing_if = "crate::HttpLimits::is_default")]
    pub limits: crate::HttpLimits,
}

/// Why a configuration cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot parse {path}: {cause}")]
    Parse {
        path: PathBuf,
        cause: Box<toml::de::Error>,
    },
    #[error("cannot use {variables}: {cause}")]
    Environment { variables: String, cause: String },
    #[error("{key} is {value}; expected {expected}")]
    InvalidValue {
        key: &'static str,
        value: String,
        expected: &'static str,
    },
}

fn is_embedded(role: &NodeRole) -> bool {
    *role == NodeRole::Embedded
}

fn get_default_clock_rate() -> f64 {
    1.0
}

fn get_default_audit_interval_s() -> f64 {
    60.0
}

pub(crate) fn get_default_open_tick_timeout_ms() -> u64 {
    5_000
}

impl NodeConfig {
    /// Returns the default settings of a node without peers or HTTP: the embedded mode.
    pub fn new(world_id: WorldId, node_id: NodeId, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            world_id,
            successor: None,
            ancestor_ids: Vec::new(),
            node_id,
            role: NodeRole::Embedded,
            data_dir: data_dir.into(),
            machine: None,
            rack: None,
            clock_rate: get_default_clock_rate(),
            audit_interval_s: get_default_audit_interval_s(),
            open_tick_timeout_ms: get_default_open_tick_timeout_ms(),
            wal_max_bytes: None,
            requires_region_ready: false,
            link_events: false,
            peer: None,
            tls: None,
            http: None,
            tuning: Tuning::default(),
            file_path: None,
        }
    }

    /// Reads and validates the file at `path`. Relative paths in it start at its directory.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let (mut config, mut base_directory): (Self, _) = read_config_file(path.as_ref())?;
        config.file_path = Some(base_directory.clone()).filter(|path| path.is_file());
        base_directory.pop();
        config.resolve_paths(&base_directory);
        config.validate()?;
        Ok(config)
    }

    pub(crate) fn resolve_paths(&mut self, base_directory: &Path) {
        let tls_paths = self.tls.iter_mut().flat_map(|tls| {
            [
                &mut tls.ca_file,
                &mut tls.certificate_file,
                &mut tls.private_key_file,
            ]
        });
        for path in tls_paths.chain([&mut self.data_dir]) {
            let joined_path = base_directory.join(&*path);
            // The last component may not exist yet, or may be a link that a rotation replaces.
            let parent = joined_path
                .parent()
                .and_then(|parent| parent.canonicalize().ok());
            *path = match (parent, joined_path.file_name()) {
                (Some(parent), Some(name)) if path.starts_with("..") => parent.join(name),
                _ => joined_path,
            };
        }
    }

    /// Checks every value, without touching the file system or the network.
    pub fn validate(&self) -> Result<(), ConfigError> {
        if let Some(successor) = &self.successor {
            let world_ids = BTreeSet::from_iter(successor.world_ids.iter().chain([&self.world_id]));
            check_value(
                world_ids.len() > successor.world_ids.len().max(1),
                "successor.world_ids",
                format_args!("a list of {} IDs", successor.world_ids.len()),
                "one or more distinct IDs other than world_id",
            )?;
            return self.clone().resolve_successor().validate();
        }
        let Self {
            clock_rate,
            audit_interval_s,
            open_tick_timeout_ms,
            ..
        } = *self;
        let is_valid = (0.001..=10_000.0).contains(&clock_rate);
        check_value(is_valid, "clock_rate", clock_rate, "0.001 to 10000")?;
        let is_valid =
            audit_interval_s == 0.0 || (0.01..=SECONDS_PER_YEAR).contains(&audit_interval_s);
        check_value(
            is_valid,
            "audit_interval_s",
            audit_interval_s,
            "0, or 0.01 to 31536000",
        )?;
        let is_valid = (1..=3_600_000).contains(&open_tick_timeout_ms);
        check_value(
            is_valid,
            "open_tick_timeout_ms",
            open_tick_timeout_ms,
            "1 to 3600000",
        )?;
        let delay_us = self.tuning.sync_merge_delay_us;
        check_value(
            delay_us <= 5000,
            "tuning.sync_merge_delay_us",
            delay_us,
            "0 to 5000",
        )?;
        let interval_ms = self.tuning.frame_poll_interval_ms;
        check_value(
            interval_ms <= 50,
            "tuning.frame_poll_interval_ms",
            interval_ms,
            "0 to 50",
        )?;
        if let Some(byte_count) = self.wal_max_bytes {
            check_value(
                byte_count >= MIN_WAL_BYTES,
                "wal_max_bytes",
                byte_count,
                "at least 1048576",
            )?;
        }
        check_value(
            is_embedded(&self.role) || self.peer.is_some(),
            "[peer]",
            "missing",
            "the address at which hosts reach a node with role = \"storage\"",
        )?;
        if let Some(peer) = &self.peer {
            check_value(
                self.tls.is_some(),
                "[tls]",
                "missing",
                "certificates for [peer]",
            )?;
            peer.validate(self.node_id)?;
        }
        if let Some(http) = &self.http {
            http.validate(self.tls.is_some())?;
        }
        Ok(())
    }

    pub(crate) fn to_core_config(&self, seed: u64) -> CoreConfig {
        let mut core = CoreConfig::new(self.world_id, self.node_id, seed);
        core.role = self.role;
        core.is_successor = !self.ancestor_ids.is_empty();
        if let Some(peer) = &self.peer {
            core.peer_address = peer.get_advertised_address();
            let seeds = peer.seeds.iter();
            core.seed_peers = seeds
                .map(|seed| (seed.node_id, seed.address.clone()))
                .collect();
        }
        if let Some(http) = &self.http {
            core.http_url.clone_from(&http.url);
            core.bootstrap_token_hash =
                (http.bootstrap_token.as_deref()).and_then(crate::token_hash::parse_token_setting);
        }
        if let Some(machine) = &self.machine {
            core.machine.clone_from(machine);
        }
        core.rack.clone_from(&self.rack);
        core.clock_rate = self.clock_rate;
        core.audit_interval =
            (self.audit_interval_s > 0.0).then(|| Duration::from_secs_f64(self.audit_interval_s));
        core.open_tick_timeout = Duration::from_millis(self.open_tick_timeout_ms);
        core.requires_region_ready = self.requires_region_ready;
        core.link_events = self.link_events;
        core.tuning = self.tuning;
        // A smaller snapshot takes under half a millisecond, which is not worth two wake-ups.
        core.min_snapshot_job_bytes = 512 << 10;
        core.min_state_job_value_count = 1 << 19;
        // Idle periods take a backlog from 96 KiB, so a node that has enough of them starts no job.
        core.min_apply_job_bytes = 128 << 10;
        // About 300 moves, which take longer to apply than the job's two wake-ups.
        core.min_commit_job_cost = 64 << 10;
        core
    }
}

impl PeerConfig {
    pub(crate) fn get_advertised_address(&self) -> String {
        self.advertised_address
            .clone()
            .unwrap_or_else(|| self.listen_address.to_string())
    }

    fn validate(&self, node_id: NodeId) -> Result<(), ConfigError> {
        check_peer_address("peer.advertised_address", &self.get_advertised_address())?;
        check_value(
            !matches!(&self.seeds[..], [seed] if seed.node_id == node_id),
            "peer.seeds",
            "only this node",
            "other nodes, or [] for a one-node world",
        )?;
        check_seeds(["peer.seeds.node_id", "peer.seeds.address"], &self.seeds)
    }
}

impl HttpConfig {
    /// Returns the default settings, without a bootstrap token.
    pub fn new(listen_address: SocketAddr, url: String) -> Self {
        Self {
            listen_address,
            url,
            bootstrap_token: None,
            limits: crate::HttpLimits::default(),
        }
    }

    fn validate(&self, has_tls: bool) -> Result<(), ConfigError> {
        let address = self.listen_address;
        let is_valid = has_tls || address.ip().is_loopback();
        check_value(
            is_valid,
            "http.listen_address",
            address,
            "a loopback address, or a [tls] table",
        )?;
        let is_valid = self.url.starts_with("https://")
            || (self.url.starts_with("http://") && address.ip().is_loopback());
        check_value(
            is_valid,
            "http.url",
            &self.url,
            "https://, or http:// on a loopback address",
        )?;
        let Some(token) = &self.bootstrap_token else {
            return Ok(());
        };
        check_value(
            token.len() >= MIN_TOKEN_LENGTH,
            "the length of http.bootstrap_token",
            token.len(),
            "at least 16",
        )?;
        let is_valid = crate::token_hash::parse_token_setting(token).is_some();
        check_value(
            is_valid,
            "http.bootstrap_token",
            token,
            "64 hexadecimal digits after sha256:",
        )
    }
}

/// Returns the contents of the TOML file at `path`, and its absolute path.
pub(crate) fn read_config_file<T: DeserializeOwned>(
    path: &Path,
) -> Result<(T, PathBuf), ConfigError> {
    let to_read_error = |cause| ConfigError::Read {
        path: path.to_owned(),
        cause,
    };
    let text = fs::read_to_string(path).map_err(to_read_error)?;
    let contents = toml::from_str(&text).map_err(|cause| ConfigError::Parse {
        path: path.to_owned(),
        cause: Box::new(cause),
    })?;
    Ok((contents, std::path::absolute(path).map_err(to_read_error)?))
}

pub(crate) fn check_seeds(
    [id_key, address_key]: [&'static str; 2],
    seeds: &[SeedPeer],
) -> Result<(), ConfigError> {
    let mut node_ids = BTreeSet::new();
    for seed in seeds {
        check_peer_address(address_key, &seed.address)?;
        let is_unique = node_ids.insert(seed.node_id);
        check_value(is_unique, id_key, seed.node_id, "each ID at most once")?;
    }
    Ok(())
}

fn check_peer_address(key: &'static str, address: &str) -> Result<(), ConfigError> {
    let is_wildcard = address
        .parse()
        .is_ok_and(|address: SocketAddr| address.ip().is_unspecified());
    let has_host_and_port = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains('/') && port.parse().is_ok_and(|port: u16| port != 0)
    });
    check_value(
        has_host_and_port && !is_wildcard,
        key,
        address,
        "a host:port that peers can connect to",
    )
}

pub(crate) fn check_value(
    is_valid: bool,
    key: &'static str,
    value: impl ToString,
    expected: &'static str,
) -> Result<(), ConfigError> {
    if is_valid {
        return Ok(());
    }
    Err(ConfigError::InvalidValue {
        key,
        value: value.to_string(),
        expected,
    })
}
