//! The releases and formats of a cluster's nodes.

use serde::{Deserialize, Serialize};
use zinc_flux_replication::NodeId;

/// The release of a node, and its formats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersion {
    /// The version of the library, such as `0.4.0`.
    pub release: String,
    /// The format that the node's data directory states. A release without it refuses the directory.
    pub format_version: u8,
    /// The latest format that the release supports.
    pub max_format_version: u8,
}

/// What the members have answered about their versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// The latest format that any of them knows to be activated.
    pub active_format_version: u8,
    /// The members in ascending order, each with its version unless it is silent or shutting down.
    pub nodes: Vec<(NodeId, Option<NodeVersion>)>,
}

impl UpgradeStatus {
    /// Returns the latest format that any member supports, which a finalization would activate.
    pub fn get_target_version(&self) -> u8 {
        let versions = (self.nodes.iter()).filter_map(|(_, version)| version.as_ref());
        (versions.map(|version| version.max_format_version))
            .fold(self.active_format_version, u8::max)
    }

    /// Returns why the target version cannot be activated now; nothing if it can be, or is active.
    pub fn list_blockers(&self) -> Vec<String> {
        let target_version = self.get_target_version();
        let (mut silent_nodes, mut outdated_nodes) = (Vec::new(), Vec::new());
        for (node, version) in &self.nodes {
            match version {
                _ if target_version == self.active_format_version => {}
                None => silent_nodes.push(node.0),
                Some(version) if version.max_format_version < target_version => {
                    outdated_nodes.push(node.0)
                }
                Some(_) => {}
            }
        }
        let mut blockers = Vec::new();
        if !outdated_nodes.is_empty() {
            blockers.push(format!(
                "nodes {outdated_nodes:?} do not support format version {target_version}; restart them with the new release"
            ));
        }
        if !silent_nodes.is_empty() {
            blockers.push(format!(
                "nodes {silent_nodes:?} do not answer; start them with the new release, or remove them"
            ));
        }
        blockers
    }
}
