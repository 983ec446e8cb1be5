//! The failure domains of the members.

use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_replication::NodeId;

use super::REPLICA_COUNT;
use crate::message::{Member, ReplicaNodes};
use crate::paged_map::PagedMap;

/// The indexes of a node's machine and rack. A machine without a rack is a rack of its own.
#[derive(Clone, Copy)]
pub(super) struct FailureDomain {
    pub machine_index: usize,
    pub rack_index: usize,
}

/// Maps each member to its failure domains. Its methods panic for a node that is not a member.
pub(in crate::control) struct Topology {
    domains: FxHashMap<NodeId, FailureDomain>,
}

impl Topology {
    pub fn new(members: &PagedMap<NodeId, Member>) -> Self {
        let (mut machine_indexes, mut rack_indexes) = (FxHashMap::default(), FxHashMap::default());
        let domains = members.iter().enumerate().map(|(index, (&node, member))| {
            let machine_index = *machine_indexes
                .entry(&member.descriptor.machine)
                .or_insert(index);
            let rack = member.descriptor.rack.as_ref();
            let rack_index = rack.map_or(machine_index, |rack| {
                *rack_indexes.entry(rack).or_insert(index)
            });
            (
                node,
                FailureDomain {
                    machine_index,
                    rack_index,
                },
            )
        });
        Self {
            domains: domains.collect(),
        }
    }

    pub(super) fn get_domain(&self, node: NodeId) -> FailureDomain {
        self.domains[&node]
    }

    /// Returns a number above every machine index and rack index.
    pub(super) fn get_index_limit(&self) -> usize {
        self.domains.len()
    }

    pub fn shares_machine(&self, node: NodeId, other_nodes: &[NodeId]) -> bool {
        let machine_index = self.get_domain(node).machine_index;
        other_nodes
            .iter()
            .any(|&other| self.get_domain(other).machine_index == machine_index)
    }

    pub fn shares_rack(&self, node: NodeId, other_nodes: &[NodeId]) -> bool {
        let rack_index = self.get_domain(node).rack_index;
        other_nodes
            .iter()
            .any(|&other| self.get_domain(other).rack_index == rack_index)
    }

    /// Appends the `candidates` that are on unused machines, up to the replica count.
    pub fn extend_set<'n>(
        &self,
        mut nodes: ReplicaNodes,
        candidates: impl IntoIterator<Item = &'n NodeId>,
    ) -> ReplicaNodes {
        for &node in candidates {
            if nodes.len() < REPLICA_COUNT && !self.shares_machine(node, &nodes) {
                nodes.push(node);
            }
        }
        nodes
    }

    /// Like [`extend_set`](Self::extend_set), but only with the `candidates` in unused racks.
    pub fn extend_across_racks<'n>(
        &self,
        mut nodes: ReplicaNodes,
        candidates: impl IntoIterator<Item = &'n NodeId>,
    ) -> ReplicaNodes {
        for node in candidates {
            if nodes.len() < REPLICA_COUNT && !self.shares_rack(*node, &nodes) {
                nodes = self.extend_set(nodes, [node]);
            }
        }
        nodes
    }

    /// Appends the `candidates` in unused racks, and then those on unused machines.
    pub fn fill_set(&self, nodes: ReplicaNodes, candidates: &[NodeId]) -> ReplicaNodes {
        self.extend_set(self.extend_across_racks(nodes, candidates), candidates)
    }

    /// Returns the number of racks that a replica set from `nodes` spans.
    pub fn count_racks(&self, nodes: &[NodeId]) -> usize {
        self.extend_across_racks(ReplicaNodes::new(), nodes).len()
    }

    pub fn count_machines(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        let machine_indexes = nodes
            .into_iter()
            .map(|node| self.get_domain(node).machine_index);
        machine_indexes.collect::<FxHashSet<_>>().len()
    }
}
