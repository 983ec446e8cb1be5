//! The `[deployment]` table.
//!
//! Invariant: the indexes below `node_count` name the processes that run physics. Storage nodes follow them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zinc_flux_replication::NodeId;

use super::Coordinates;

/// The `[deployment]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    /// Number of nodes: 1, or at least 3. With `storage_node_count`, the number of remote hosts.
    pub node_count: u32,
    /// Number of storage nodes: 1, or at least 3. `None` selects the embedded mode.
    pub storage_node_count: Option<u32>,
    /// Consecutive nodes that form one machine.
    pub nodes_per_machine: u32,
    /// Consecutive machines that form one rack.
    pub machines_per_rack: Option<u32>,
    /// Assignment of the first leaders.
    pub initial_placement: InitialPlacement,
    /// Round trip injected between machines that share a host.
    pub round_trip_ms: Option<f64>,
    /// The regions whose leader the directory does not choose.
    #[serde(default)]
    pub pins: Vec<Pin>,
}

/// One element of `deployment.pins`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    /// The region, which is moved and pinned right after the world's creation.
    pub region: Coordinates,
    /// Its leader.
    pub node_index: u32,
}

impl Deployment {
    /// Returns the number of processes: the nodes, or the remote hosts and the storage nodes.
    pub fn get_process_count(&self) -> u32 {
        self.node_count + self.storage_node_count.unwrap_or(0)
    }

    /// Returns the indexes of the processes that are members of the cluster, in order of node ID.
    pub fn list_members(&self) -> Range<u32> {
        self.storage_node_count.map_or(0, |_| self.node_count)..self.get_process_count()
    }

    /// Returns the number of processes that hold replicas.
    pub fn get_member_count(&self) -> u32 {
        self.storage_node_count.unwrap_or(self.node_count)
    }

    /// Returns the node ID of the process with the index `node`, unless it is a remote host.
    pub fn find_node_id(&self, node: u32) -> Option<NodeId> {
        node.checked_sub(self.list_members().start).map(NodeId)
    }

    /// Returns the index of the process that has `node_id`.
    pub fn get_process_index(&self, node_id: NodeId) -> u32 {
        self.list_members().start + node_id.0
    }

    /// Returns the number of machines. Storage nodes span three, even if the hosts need fewer.
    pub fn get_machine_count(&self) -> u32 {
        let min_count = self.storage_node_count.unwrap_or(0).min(3);
        (self.node_count.div_ceil(self.nodes_per_machine)).max(min_count)
    }

    /// Returns the machine that contains `node`. Storage nodes take the racks in turn, and are spread
    /// evenly over the machines of each.
    pub fn get_machine_index(&self, node: u32) -> u32 {
        let (Some(storage_count), Some(storage_index)) =
            (self.storage_node_count, node.checked_sub(self.node_count))
        else {
            return node / self.nodes_per_machine;
        };
        let machine_count = self.get_machine_count();
        let rack_length = self.machines_per_rack.unwrap_or(machine_count);
        let rack_count = machine_count.div_ceil(rack_length);
        let (rack, position) = (storage_index % rack_count, storage_index / rack_count);
        let first_machine = rack * rack_length;
        let rack_storage_count = (storage_count.saturating_sub(rack).div_ceil(rack_count)).max(1);
        let rack_machine_count = rack_length.min(machine_count - first_machine);
        first_machine + position * rack_machine_count / rack_storage_count
    }

    /// Returns the rack that contains `node`, if the deployment has racks.
    pub fn get_rack_index(&self, node: u32) -> Option<u32> {
        Some(self.get_machine_index(node) / self.machines_per_rack?)
    }
}

/// How regions are assigned to their first leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InitialPlacement {
    /// The directory chooses: each node leads a block of consecutive regions, unless it packs them.
    RowMajorBlocks,
    /// Region `r` is led by node `r % node_count`.
    RoundRobin,
}
