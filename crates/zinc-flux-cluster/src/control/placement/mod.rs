//! Chooses the nodes of each group. Every function is a pure function of its inputs.
//!
//! Invariant: the replicas of a group are on distinct machines, and in distinct racks where the
//! cluster has enough of them. Placements reuse few replica sets, because a node pays connections,
//! heartbeats and syncs per partner and not per region.

mod balance;
mod demand;
mod evacuation;
mod hosts;
mod initial;
mod isolation;
mod leaders;
mod new_world;
mod packing;
mod planner;
mod repair;
#[cfg(test)]
mod tests;
mod tiling;
mod topology;

pub(super) use balance::HIGH_LOAD;
pub(super) use demand::Demand;
pub(super) use hosts::{HostInput, HostPlanner, RegionInput};
pub(super) use initial::{choose_directory_nodes, form_replica_sets};
pub(super) use new_world::{place_new_world, place_on_storage_nodes};
pub(super) use planner::{Availability, FOLLOWER_SHARE, Planner, RegionLoad};
pub(super) use repair::{Repair, RepairLimits};
pub(super) use topology::Topology;

use zinc_flux_replication::NodeId;

use crate::message::ReplicaNodes;

/// The number of replicas of each group in a world of several nodes.
pub(super) const REPLICA_COUNT: usize = 3;

/// Returns `nodes` with `leader`, which must be one of them, in the first position.
fn rotate_to_leader(nodes: &[NodeId], leader: NodeId) -> ReplicaNodes {
    let leader_index = nodes.iter().position(|&node| node == leader);
    let mut rotated_nodes = ReplicaNodes::from(nodes);
    rotated_nodes.rotate_left(leader_index.expect("leader is an element of nodes"));
    rotated_nodes
}

/// Returns whether two lists without duplicates hold the same nodes.
pub(super) fn is_same_node_set(first: &[NodeId], second: &[NodeId]) -> bool {
    first.len() == second.len() && first.iter().all(|node| second.contains(node))
}
