//! Divides the members into batches that can restart together.
//!
//! Invariant: no batch has two nodes of one group. That is a graph coloring, for which racks give three
//! colors in most worlds, and the DSatur heuristic few in the others.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use zinc_flux_replication::NodeId;

use crate::message::{ClusterView, ReplicaNodes};

/// The partners of each member.
type PartnerGraph = BTreeMap<NodeId, BTreeSet<NodeId>>;
type Batches = Vec<BTreeSet<NodeId>>;

/// Returns batches of at most `max_batch_size` members, of which no two share a group in `view`.
pub fn plan_restart(view: &ClusterView, max_batch_size: NonZeroUsize) -> Vec<Vec<NodeId>> {
    let graph = build_partner_graph(view);
    let split_batches = |batches: Batches| {
        let mut parts = Vec::new();
        for nodes in batches.into_iter().map(Vec::from_iter) {
            let part_count = nodes.len().div_ceil(max_batch_size.get());
            parts.extend(
                nodes
                    .chunks(nodes.len().div_ceil(part_count))
                    .map(<[_]>::to_vec),
            );
        }
        parts
    };
    // The first wins a tie, because it keeps the nodes of a machine together.
    let plans = [color_by_location(view, &graph), color_by_saturation(&graph)];
    (plans.into_iter().map(split_batches).min_by_key(Vec::len)).expect("there are two plans")
}

fn build_partner_graph(view: &ClusterView) -> PartnerGraph {
    let mut graph =
        PartnerGraph::from_iter(view.iter_members().map(|(node, _)| (node, BTreeSet::new())));
    let sets = (view.iter_groups())
        .map(|(group, _)| ReplicaNodes::from_iter(view.iter_candidate_nodes(group)));
    for nodes in BTreeSet::from_iter(sets) {
        for node in &nodes {
            if let Some(partners) = graph.get_mut(node) {
                partners.extend(nodes.iter().filter(|&partner| partner != node));
            }
        }
    }
    graph
}

/// Adds `node` to the first batch without a partner, and returns the index of that batch.
fn insert_node(batches: &mut Batches, graph: &PartnerGraph, node: NodeId) -> usize {
    let index = (batches
        .iter()
        .position(|batch| batch.is_disjoint(&graph[&node])))
    .unwrap_or(batches.len());
    if index == batches.len() {
        batches.push(BTreeSet::new());
    }
    batches[index].insert(node);
    index
}

/// Needs no more batches than racks if every group has its replicas in distinct racks.
fn color_by_location(view: &ClusterView, graph: &PartnerGraph) -> Batches {
    let mut members = Vec::from_iter(view.iter_members());
    members.sort_by_key(|(_, member)| (&member.descriptor.rack, &member.descriptor.machine));
    let mut batches = Batches::new();
    for (node, _) in members {
        insert_node(&mut batches, graph, node);
    }
    batches
}

/// Always continues with the node whose partners are in the most batches.
fn color_by_saturation(graph: &PartnerGraph) -> Batches {
    let mut excluded_batches =
        BTreeMap::from_iter(graph.keys().map(|&node| (node, BTreeSet::<usize>::new())));
    let mut batches = Batches::new();
    while let Some((&node, _)) =
        (excluded_batches.iter()).max_by_key(|(node, indexes)| (indexes.len(), graph[node].len()))
    {
        excluded_batches.remove(&node);
        let index = insert_node(&mut batches, graph, node);
        for partner in &graph[&node] {
            if let Some(indexes) = excluded_batches.get_mut(partner) {
                indexes.insert(index);
            }
        }
    }
    batches
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::RegionId;

    use super::*;
    use crate::control::placement::{Topology, form_replica_sets};
    use crate::message::{Member, MemberState, NodeDescriptor, RegionPlacement};

    /// Returns a world on the directory's replica sets, in which `replacement_count` replicas were
    /// replaced by random nodes, of the same rack if there are racks.
    fn build_view(node_count: u32, has_racks: bool, replacement_count: u32) -> ClusterView {
        let mut view = ClusterView::default();
        for node in 0..node_count {
            let descriptor = NodeDescriptor {
                peer_address: String::new(),
                http_url: String::new(),
                machine: format!("machine-{node}"),
                rack: has_racks.then(|| format!("rack-{}", node % 3)),
            };
            let state = MemberState::Active;
            view.members
                .insert(NodeId(node), Member { descriptor, state });
        }
        let nodes = Vec::from_iter(view.members.keys().copied());
        let sets = form_replica_sets(&Topology::new(&view.members), &nodes);
        for (region, nodes) in (0..20 * node_count).zip(sets.values().cycle()) {
            let placement = RegionPlacement {
                nodes: nodes.clone(),
                ..RegionPlacement::default()
            };
            view.regions.insert(RegionId(region), placement);
        }
        let mut random = fastrand::Rng::with_seed(node_count.into());
        for region in (0..replacement_count).map(RegionId) {
            let nodes = &mut view.regions.get_mut(&region).unwrap().nodes;
            let substitute = std::iter::repeat_with(|| NodeId(random.u32(..node_count)))
                .find(|node| !nodes.contains(node) && (!has_racks || node.0 % 3 == nodes[2].0 % 3));
            nodes[2] = substitute.unwrap();
        }
        view
    }

    fn count_verified_batches(view: &ClusterView, max_batch_size: usize) -> usize {
        let batches = plan_restart(view, max_batch_size.try_into().unwrap());
        let mut nodes = batches.concat();
        nodes.sort_unstable();
        assert!(nodes.iter().eq(view.members.keys()));
        for batch in batches.iter().map(BTreeSet::from_iter) {
            assert!(batch.len() <= max_batch_size);
            for (group, nodes) in view.iter_groups() {
                let restarted_count = nodes.iter().filter(|node| batch.contains(node)).count();
                assert!(restarted_count <= 1, "group {group}");
            }
        }
        batches.len()
    }

    #[test]
    fn large_clusters_restart_in_few_batches_without_partners() {
        for node_count in [200, 1000] {
            let count_batches = |has_racks, replacement_count| {
                count_verified_batches(
                    &build_view(node_count, has_racks, replacement_count),
                    usize::MAX,
                )
            };
            assert_eq!(count_batches(true, 0), 3);
            assert_eq!(count_batches(true, 5 * node_count), 3);
            assert!(count_batches(false, 0) <= 4);
            assert!(count_batches(false, 5 * node_count) <= 10);
        }
    }

    #[test]
    fn batches_are_split_at_the_size_limit() {
        assert_eq!(count_verified_batches(&build_view(200, true, 0), 25), 9);
        assert_eq!(count_verified_batches(&build_view(7, false, 3), 1), 7);
    }
}
