//! The setting with which the nodes of a salvaged world continue under a new world ID.
//!
//! Invariant: a successor's data is in a subdirectory of `data_dir`, so the salvaged world's stays intact.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::WorldId;

use crate::{NodeConfig, SeedPeer};

/// The key `successor` of a node's configuration. It is equal on all nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SuccessorConfig {
    /// The worlds that have followed `world_id`, oldest first. The node belongs to the last.
    pub world_ids: Vec<WorldId>,
    /// Replaces `peer.seeds`, because a seed may be among the lost nodes.
    pub seeds: Vec<SeedPeer>,
}

impl SuccessorConfig {
    /// Returns the line for the top of a configuration file.
    pub fn format_setting(&self) -> String {
        let value = toml::Value::try_from(self).expect("the setting has only strings and IDs");
        format!("successor = {value}")
    }
}

impl NodeConfig {
    /// Returns the settings with which the node runs: with the world ID, the data directory and the seeds
    /// of [`successor`](Self::successor), if there is one.
    pub fn resolve_successor(mut self) -> Self {
        if let Some(SuccessorConfig { world_ids, seeds }) = self.successor.take() {
            for world_id in world_ids {
                (self.ancestor_ids).push(std::mem::replace(&mut self.world_id, world_id));
            }
            self.data_dir.push(self.world_id.to_string());
            if let Some(peer) = &mut self.peer {
                peer.seeds = seeds;
            }
        }
        self
    }
}
