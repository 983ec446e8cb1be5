//! The settings of one remote host.
//!
//! Invariant: no setting identifies a process, so a whole fleet can share one file or environment.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use zinc_flux_cluster::Tuning;
use zinc_flux_ledger::WorldId;
use zinc_flux_replication::NodeId;

use crate::config::{check_seeds, check_value, get_default_open_tick_timeout_ms, read_config_file};
use crate::{ConfigError, NodeConfig, SeedPeer};

const VARIABLE_PREFIX: &str = "ZINC_FLUX_HOST_";
/// The keys whose variables hold plain text. The others hold TOML values.
const TEXT_KEYS: [&str; 5] = ["ca_file", "token", "name", "build_label", "zone"];
const MAX_LABEL_BYTES: usize = 128;
const MAX_TOKEN_BYTES: usize = 1024;

/// The contents of a remote host's TOML configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    /// The peer addresses of some storage nodes, through which the host finds the others.
    pub storage_nodes: Vec<SeedPeer>,
    /// The certificate authorities that may issue the certificates of storage nodes.
    pub ca_file: PathBuf,
    /// A token with the scope `host`.
    pub token: String,
    /// The name that `status` shows. The default is the machine's name and the process ID.
    #[serde(default = "get_default_name")]
    pub name: String,
    /// The version of the host's program.
    #[serde(default)]
    pub build_label: String,
    /// The host's failure domain. A region's standby host is in another one, if possible.
    pub zone: Option<String>,
    /// The cores that the host can spend on ticks.
    #[serde(default = "get_default_core_count")]
    pub core_count: f32,
    /// How long [`RemoteHost::connect`](crate::RemoteHost::connect) waits for a storage node.
    #[serde(default = "get_default_connect_timeout_ms")]
    pub connect_timeout_ms: u64,
    /// How long a tick may stay open before the host loses its region.
    #[serde(default = "get_default_open_tick_timeout_ms")]
    pub open_tick_timeout_ms: u64,
    /// Whether the host gets a region only after it calls `set_region_ready`.
    #[serde(default)]
    pub requires_region_ready: bool,
    /// Whether the host receives an event for each inbound frame, to measure border latency.
    #[serde(default)]
    pub link_events: bool,
    /// Performance trade-offs. Those of replication and placement have no effect on a host.
    #[serde(default)]
    pub tuning: Tuning,
}

fn get_default_name() -> String {
    let system = rustix::system::uname();
    let machine = system.nodename().to_string_lossy();
    format!("{machine}-{}", std::process::id())
}

fn get_default_core_count() -> f32 {
    1.0
}

fn get_default_connect_timeout_ms() -> u64 {
    30_000
}

impl HostConfig {
    /// Returns the default settings.
    pub fn new(
        storage_nodes: Vec<SeedPeer>,
        ca_file: impl Into<PathBuf>,
        token: impl Into<String>,
    ) -> Self {
        Self {
            storage_nodes,
            ca_file: ca_file.into(),
            token: token.into(),
            name: get_default_name(),
            build_label: String::new(),
            zone: None,
            core_count: get_default_core_count(),
            connect_timeout_ms: get_default_connect_timeout_ms(),
            open_tick_timeout_ms: get_default_open_tick_timeout_ms(),
            requires_region_ready: false,
            link_events: false,
            tuning: Tuning::default(),
        }
    }

    /// Returns the default settings of a host on the machine that has the files of `nodes`.
    pub fn from_node_configs(
        nodes: &[NodeConfig],
        token: impl Into<String>,
    ) -> Result<Self, ConfigError> {
        let storage_nodes = nodes.iter().filter_map(|node| {
            Some(SeedPeer {
                node_id: node.node_id,
                address: node.peer.as_ref()?.get_advertised_address(),
            })
        });
        let tls = (nodes.iter())
            .find_map(|node| node.tls.as_ref())
            .ok_or_else(|| ConfigError::InvalidValue {
                key: "[tls]",
                value: "missing".to_owned(),
                expected: "a storage node with certificates",
            })?;
        Ok(Self::new(storage_nodes.collect(), &tls.ca_file, token))
    }

    /// Reads and validates the file at `path`. A relative `ca_file` in it starts at its directory.
    /// The variables of [`HostConfig::from_environment`] override its keys.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let (mut table, path): (Table, _) = read_config_file(path.as_ref())?;
        if let Some(Value::String(ca_file)) = table.get_mut("ca_file") {
            *ca_file = path.with_file_name("").join(&ca_file).display().to_string();
        }
        Self::merge_variables(table, std::env::vars_os(), Some(path))
    }

    /// Reads each key from the variable `ZINC_FLUX_HOST_KEY`, such as `ZINC_FLUX_HOST_TOKEN`.
    /// `ZINC_FLUX_HOST_STORAGE_NODES` has the form `0=HOST:PORT,1=HOST:PORT`.
    pub fn from_environment() -> Result<Self, ConfigError> {
        Self::merge_variables(Table::new(), std::env::vars_os(), None)
    }

    fn merge_variables(
        mut table: Table,
        variables: impl IntoIterator<Item = (OsString, OsString)>,
        mut path: Option<PathBuf>,
    ) -> Result<Self, ConfigError> {
        let mut names = Vec::new();
        for (name, text) in variables {
            let name = name.to_string_lossy();
            if let Some(key) = name.strip_prefix(VARIABLE_PREFIX) {
                let key = key.to_ascii_lowercase();
                let value = parse_variable(&key, &text.to_string_lossy());
                let value = value.map_err(|cause| ConfigError::Environment {
                    variables: name.to_string(),
                    cause,
                })?;
                table.insert(key, value);
                names.push(name.into_owned());
            }
        }
        check_value(
            table.contains_key("token"),
            "token",
            "missing",
            "that key in a configuration file, or the variable ZINC_FLUX_HOST_TOKEN",
        )?;
        let config: Self = table.try_into().map_err(|cause: toml::de::Error| {
            match path.take_if(|_| names.is_empty()) {
                Some(path) => ConfigError::Parse {
                    path,
                    cause: Box::new(cause),
                },
                None => ConfigError::Environment {
                    variables: path.map_or_else(
                        || format!("{VARIABLE_PREFIX}*"),
                        |path| format!("{} with {}", names.join(", "), path.display()),
                    ),
                    cause: cause.to_string().trim_end().replace('\n', " "),
                },
            }
        })?;
        config.validate()?;
        Ok(config)
    }

    /// Checks every value, without touching the file system or the network.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let has_nodes = !self.storage_nodes.is_empty();
        check_value(has_nodes, "storage_nodes", "empty", "at least one node")?;
        check_seeds(
            ["storage_nodes.node_id", "storage_nodes.address"],
            &self.storage_nodes,
        )?;
        let length = self.token.len();
        let is_valid = (1..=MAX_TOKEN_BYTES).contains(&length);
        check_value(is_valid, "the length of token", length, "1 to 1024")?;
        for (key, label) in [
            ("name", self.name.as_str()),
            ("build_label", &self.build_label),
            ("zone", self.zone.as_deref().unwrap_or_default()),
        ] {
            let is_valid = label.len() <= MAX_LABEL_BYTES;
            check_value(is_valid, key, label, "at most 128 bytes")?;
        }
        let is_valid = (0.01..=4096.0).contains(&self.core_count);
        check_value(is_valid, "core_count", self.core_count, "0.01 to 4096")?;
        let timeout_ms = self.connect_timeout_ms;
        let is_valid = (1..=86_400_000).contains(&timeout_ms);
        check_value(is_valid, "connect_timeout_ms", timeout_ms, "1 to 86400000")?;
        self.to_node_config().validate()
    }

    /// Returns the settings that hosts and nodes have in common. A storage node names the world and its clock rate.
    pub(crate) fn to_node_config(&self) -> NodeConfig {
        NodeConfig {
            rack: self.zone.clone(),
            open_tick_timeout_ms: self.open_tick_timeout_ms,
            requires_region_ready: self.requires_region_ready,
            link_events: self.link_events,
            tuning: self.tuning,
            ..NodeConfig::new(WorldId(0), NodeId(0), "")
        }
    }
}

fn parse_variable(key: &str, text: &str) -> Result<Value, String> {
    // A secret that was read from a file often ends with a line break.
    let text = text.trim();
    if TEXT_KEYS.contains(&key) {
        Ok(text.into())
    } else if key == "storage_nodes" {
        let nodes: Result<Vec<SeedPeer>, _> = text.split(',').map(str::parse).collect();
        let nodes = nodes.map_err(|error| error.to_string())?;
        Ok(Value::try_from(nodes).expect("a seed has only an ID and a string"))
    } else {
        Ok(text.parse().unwrap_or_else(|_| text.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_variables(overrides: &[(&str, &str)]) -> Result<HostConfig, String> {
        let required = [
            ("STORAGE_NODES", "0=a.test:7400, 1000=[::1]:7400"),
            ("CA_FILE", "/etc/ca.pem"),
            ("TOKEN", "12345\n"),
        ];
        let variables = (required.iter().chain(overrides))
            .map(|(key, value)| (format!("{VARIABLE_PREFIX}{key}").into(), value.into()));
        HostConfig::merge_variables(Table::new(), variables, None)
            .map_err(|error| error.to_string())
    }

    #[test]
    fn variables_set_text_numbers_and_tables() {
        let overrides = [
            ("BUILD_LABEL", "17"),
            ("CORE_COUNT", "2"),
            ("REQUIRES_REGION_READY", "true"),
            ("TUNING", "{ fold_commands = false }"),
        ];
        let nodes = ["0=a.test:7400", "1000=[::1]:7400"].map(|text| text.parse().unwrap());
        let mut expected = HostConfig::new(nodes.into(), "/etc/ca.pem", "12345");
        (expected.build_label, expected.core_count) = ("17".to_owned(), 2.0);
        (
            expected.requires_region_ready,
            expected.tuning.fold_commands,
        ) = (true, false);
        assert_eq!(parse_variables(&overrides), Ok(expected));
    }

    #[test]
    fn errors_name_the_key() {
        for (key, value, expected_text) in [
            ("ZOEN", "a", "unknown field `zoen`"),
            ("CORE_COUNT", "many", "`core_count`"),
            ("CORE_COUNT", "nan", "core_count is NaN"),
            ("OPEN_TICK_TIMEOUT_MS", "0", "open_tick_timeout_ms is 0"),
            ("TOKEN", "", "the length of token is 0"),
            ("STORAGE_NODES", "a.test:7400", "expected ID=HOST:PORT"),
            ("STORAGE_NODES", "0=a.test", "storage_nodes.address is"),
            ("STORAGE_NODES", "0=a:1,0=b:1", "storage_nodes.node_id is"),
        ] {
            let message = parse_variables(&[(key, value)]).unwrap_err();
            assert!(message.contains(expected_text), "{key}: {message}");
        }
    }
}
