//! Replaces dead or draining replicas.

use zinc_flux_replication::NodeId;

use super::{Availability, Planner, REPLICA_COUNT, is_same_node_set, rotate_to_leader};
use crate::message::ReplicaNodes;

impl Planner<'_> {
    /// Replaces the replicas on evacuating nodes, the directory's first.
    ///
    /// A group without a leader cannot change its membership. It keeps its placement, which
    /// routing and `region recover` need in order to find its replicas.
    pub fn plan_repairs(&mut self, directory_leader: Option<NodeId>) {
        let region_leaders = self.region_loads.iter().map(|load| load.leader);
        let leaders = std::iter::once(directory_leader).chain(region_leaders);
        for ((group, nodes), leader) in self.view.iter_groups().zip(leaders) {
            if let Some(repaired_nodes) = leader.and_then(|leader| self.repair_set(nodes, leader)) {
                self.set_nodes(group, repaired_nodes);
            }
        }
    }

    fn repair_set(&mut self, nodes: &[NodeId], leader: NodeId) -> Option<ReplicaNodes> {
        let retained_nodes = self.topology.extend_set(
            ReplicaNodes::new(),
            nodes
                .iter()
                .filter(|node| self.nodes[node].availability != Availability::Evacuating),
        );
        if retained_nodes.len() == nodes.len() {
            return None;
        }
        // Without a substitute, an evacuating node stays in the set, because it may return.
        let completed_nodes = self.complete_set(retained_nodes);
        let new_nodes = self.topology.extend_set(completed_nodes, nodes);
        if new_nodes.len() < nodes.len() || is_same_node_set(&new_nodes, nodes) {
            return None;
        }
        let new_leader = new_nodes.iter().min_by_key(|&&node| {
            let load = &self.nodes[&node];
            (
                !self.is_eligible(node),
                node != nodes[0],
                node != leader,
                load.led_regions.len(),
            )
        })?;
        Some(rotate_to_leader(&new_nodes, *new_leader))
    }

    /// Adds the least used eligible nodes. The result is short if the machines run out.
    pub(super) fn complete_set(&mut self, mut partial_set: ReplicaNodes) -> ReplicaNodes {
        partial_set.sort_unstable();
        if let Some(nodes) = self.completed_sets.get(&partial_set) {
            return nodes.clone();
        }
        let mut nodes = partial_set.clone();
        while nodes.len() < REPLICA_COUNT {
            let candidates = self
                .iter_eligible_nodes()
                .filter(|&(node, _)| !self.topology.shares_machine(node, &nodes));
            match candidates.min_by_key(|&(node, load)| {
                (self.topology.shares_rack(node, &nodes), load.replica_count)
            }) {
                Some((node, _)) => nodes.push(node),
                None => break,
            }
        }
        self.completed_sets.insert(partial_set, nodes.clone());
        nodes
    }
}
