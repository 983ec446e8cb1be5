//! The setting with which the nodes of a salvaged world continue under a new world ID.
//!
//! Invariant: a successor's data is in a subdirectory of `data_dir`, so the salvaged world's stays intact.
//! Each disk of the salvaged world permits the successor's creation for one such subdirectory, so an empty
//! disk cannot start a second history under its ID. See `journal/bug-N700-salvage-restored-twice.md`.

use std::io;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::WorldId;
use zinc_flux_storage::{FileSystem, IDENTITY_FILE, RealFileSystem};

use crate::{NodeConfig, SeedPeer};

/// In a successor's directory. It shows that the disk has held no earlier one.
const PERMIT_FILE: &str = "zinc-flux.first-successor";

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

    /// Returns whether this node of a successor may take part in its creation. `file_system` is its
    /// opened `data_dir`, which gets the permit of the salvaged world's directory if that still has it.
    pub(crate) fn acquire_creation_permit(&self, file_system: &dyn FileSystem) -> io::Result<bool> {
        let parent_directory = match &self.ancestor_ids[..] {
            [_, .., parent_id] => self.data_dir.with_file_name(parent_id.to_string()),
            _ => self.data_dir.with_file_name(""),
        };
        let marker_name = format!("zinc-flux.successor-{}", self.world_id);
        if parent_directory.join(IDENTITY_FILE).try_exists()?
            && !parent_directory.join(&marker_name).try_exists()?
        {
            create_empty_file(file_system, PERMIT_FILE)?;
            create_empty_file(&RealFileSystem::new(&parent_directory), &marker_name)?;
        }
        Ok((file_system.list_files()?.iter()).any(|name| name == PERMIT_FILE))
    }
}

fn create_empty_file(file_system: &dyn FileSystem, name: &str) -> io::Result<()> {
    file_system.open_file(name)?.sync()?;
    file_system.sync_directory()
}
