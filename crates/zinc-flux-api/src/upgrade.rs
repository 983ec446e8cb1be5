//! Rolling restarts and upgrades.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ClusterProblem, ClusterStatus, Severity};

/// The release of a node, and its formats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeVersion {
    /// The version of Zinc Flux, such as `0.4.0`.
    pub release: String,
    /// The format that the node's data directory states. A release without it refuses the directory.
    pub format_version: u8,
    /// The latest format that the release supports.
    pub max_format_version: u8,
}

/// One member's answer about its version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberVersion {
    /// The node's ID.
    pub id: u32,
    /// Null if the node does not answer, or is shutting down.
    pub version: Option<NodeVersion>,
}

/// The progress of an upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    /// The format that the world writes. Every release that supports it may run.
    pub active_format_version: u8,
    /// The latest format that any member supports, which a finalization activates.
    pub target_format_version: u8,
    /// Why a finalization would be refused now.
    pub blockers: Vec<String>,
    /// The nodes that have not been removed, in order of ID.
    pub nodes: Vec<MemberVersion>,
}

/// An order in which to restart all nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestartPlan {
    /// Node IDs. No two nodes of one batch share a replica group.
    pub batches: Vec<Vec<u32>>,
}

impl ClusterStatus {
    /// Iterates over the versions of the live nodes.
    pub fn iter_versions(&self) -> impl Iterator<Item = &NodeVersion> {
        self.nodes.iter().filter_map(|node| node.version.as_ref())
    }

    /// Returns the format that the world writes, unless no node reports.
    pub fn get_active_format_version(&self) -> Option<u8> {
        (self.iter_versions().map(|version| version.format_version)).max()
    }

    /// Returns whether a live node supports a later format than the active one.
    pub fn has_unfinalized_upgrade(&self) -> bool {
        let max_versions = self
            .iter_versions()
            .map(|version| version.max_format_version);
        max_versions.max() > self.get_active_format_version()
    }

    /// Returns the distinct releases of the live nodes.
    pub fn list_releases(&self) -> BTreeSet<&str> {
        (self.iter_versions().map(|version| version.release.as_str())).collect()
    }

    pub(crate) fn find_upgrade_hint(&self) -> Option<ClusterProblem> {
        let max_versions = self
            .iter_versions()
            .map(|version| version.max_format_version);
        let target_version = max_versions.max()?;
        if self.world.is_none() || !self.has_unfinalized_upgrade() {
            return None;
        }
        let outdated_nodes = self.nodes.iter().filter(|node| {
            (node.version.as_ref())
                .is_none_or(|version| version.max_format_version < target_version)
        });
        let nodes = Vec::from_iter(outdated_nodes.map(|node| node.id));
        let message = match nodes.is_empty() {
            true => format!(
                "every node supports format version {target_version}; `zinc-flux upgrade finalize` activates it, and ends the option to roll back"
            ),
            false => format!(
                "an upgrade to format version {target_version} is in progress; restart with the new release"
            ),
        };
        Some(ClusterProblem {
            nodes,
            ..ClusterProblem::new(Severity::Warning, message)
        })
    }
}
