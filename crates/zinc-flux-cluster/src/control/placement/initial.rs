//! The replica sets of a new world.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use zinc_flux_replication::NodeId;

use super::{REPLICA_COUNT, Topology, rotate_to_leader};
use crate::message::ReplicaNodes;

/// Divides `nodes` into replica sets and returns each node's set, with that node first.
///
/// The sets are disjoint as far as the failure domains allow: drawing from the domains with the
/// most unassigned nodes avoids a remainder that is all in one domain.
pub(in crate::control) fn form_replica_sets(
    topology: &Topology,
    nodes: &[NodeId],
) -> BTreeMap<NodeId, ReplicaNodes> {
    let domains: Vec<_> = nodes
        .iter()
        .map(|&node| topology.get_domain(node))
        .collect();
    let mut unassigned_by_machine = vec![0_u32; topology.get_index_limit()];
    let mut unassigned_by_rack = unassigned_by_machine.clone();
    for domain in &domains {
        unassigned_by_machine[domain.machine_index] += 1;
        unassigned_by_rack[domain.rack_index] += 1;
    }
    let mut set_counts = vec![0_u32; nodes.len()];
    let mut sets = BTreeMap::new();
    while sets.len() < nodes.len() {
        let mut set = ReplicaNodes::new();
        while set.len() < REPLICA_COUNT {
            let candidates =
                (0..nodes.len()).filter(|&index| !topology.shares_machine(nodes[index], &set));
            let Some(index) = candidates.min_by_key(|&index| {
                (
                    topology.shares_rack(nodes[index], &set),
                    set_counts[index],
                    Reverse(unassigned_by_rack[domains[index].rack_index]),
                    Reverse(unassigned_by_machine[domains[index].machine_index]),
                )
            }) else {
                break;
            };
            if set_counts[index] == 0 {
                unassigned_by_machine[domains[index].machine_index] -= 1;
                unassigned_by_rack[domains[index].rack_index] -= 1;
            }
            set_counts[index] += 1;
            set.push(nodes[index]);
        }
        for &node in &set {
            sets.entry(node)
                .or_insert_with(|| rotate_to_leader(&set, node));
        }
    }
    sets
}

/// Returns the directory's nodes, beginning with `leader`.
///
/// Where possible no two share a replica set, so that losing all of them costs no region its quorum.
pub(in crate::control) fn choose_directory_nodes(
    topology: &Topology,
    sets: &BTreeMap<NodeId, ReplicaNodes>,
    leader: NodeId,
) -> ReplicaNodes {
    let mut nodes = ReplicaNodes::from_slice(&[leader]);
    for &candidate in sets.keys() {
        let mut partners = sets
            .values()
            .filter(|set| set.contains(&candidate))
            .flatten();
        if !topology.shares_machine(candidate, &nodes)
            && !topology.shares_rack(candidate, &nodes)
            && !partners.any(|partner| nodes.contains(partner))
        {
            nodes.push(candidate);
            if nodes.len() == REPLICA_COUNT {
                return nodes;
            }
        }
    }
    sets[&leader].clone()
}
