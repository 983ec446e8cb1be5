//! `cluster.json`: how clients reach a cluster.
//!
//! Invariant: the file holds a token, so it is written atomically and only its owner can read it.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// The contents of `cluster.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The bearer token.
    pub token: String,
    /// The PEM certificates of the authority that signed the nodes' certificates, for HTTPS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
    /// After a salvage, the world that clients must reach, or a successor of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub world_id: Option<String>,
    /// The nodes.
    pub nodes: Vec<ClusterNode>,
    /// The remote hosts that `up` started.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<ClusterHost>,
}

/// One remote host in a [`ClusterFile`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterHost {
    /// The name that `status` shows.
    pub name: String,
    /// The ID of the host's latest process.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// The program and arguments that restart the host.
    pub command: Vec<String>,
}

/// One node in a [`ClusterFile`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterNode {
    /// The node's ID.
    pub id: u32,
    /// The ID of the node's latest process, in a cluster that `up` created.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// The node's data directory.
    #[serde(default)]
    pub data_dir: PathBuf,
    /// The URL of the node's HTTP API.
    pub http_url: String,
    /// The program and arguments that restart the node. It is empty if a host embeds the node.
    #[serde(default)]
    pub command: Vec<String>,
}

/// Why a cluster file cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("cannot {action} the cluster file {path}: {cause}")]
pub struct ClusterFileError {
    action: &'static str,
    /// The file's path.
    pub path: PathBuf,
    /// The I/O or syntax error.
    pub cause: io::Error,
}

impl ClusterFile {
    /// Reads the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ClusterFileError> {
        let path = path.as_ref();
        std::fs::read_to_string(path)
            .and_then(|text| Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?))
            .map_err(|cause| ClusterFileError {
                action: "read",
                path: path.to_owned(),
                cause,
            })
    }

    /// Replaces the file at `path` atomically, with mode 0600.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ClusterFileError> {
        let path = path.as_ref();
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            Ok(())
        };
        write_file().map_err(|cause| ClusterFileError {
            action: "write",
            path: path.to_owned(),
            cause,
        })
    }
}
