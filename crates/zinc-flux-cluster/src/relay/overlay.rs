//! The sparse graph over which the nodes of a large cluster reach each other.
//!
//! Each member's index in the sorted member list is written in a fixed radix, and two members are
//! adjacent if their indexes differ in one digit. Both a node's degree and a path's length thus grow
//! with the logarithm of the member count. A message names its path, so views need not agree.

use smallvec::SmallVec;
use zinc_flux_replication::NodeId;

/// Distinct nodes, from a message's source to its destination.
pub(super) type Path = SmallVec<[NodeId; 6]>;

pub(super) struct Overlay {
    /// Every member in ascending order. A removed one keeps its index, so that no other edge changes.
    members: Vec<NodeId>,
    removed_members: Vec<NodeId>,
    max_full_mesh_node_count: usize,
}

impl Overlay {
    pub fn new(max_full_mesh_node_count: usize) -> Self {
        Self {
            members: Vec::new(),
            removed_members: Vec::new(),
            max_full_mesh_node_count,
        }
    }

    /// Both lists are in ascending order.
    pub fn set_members(&mut self, members: Vec<NodeId>, removed_members: Vec<NodeId>) {
        (self.members, self.removed_members) = (members, removed_members);
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.members.binary_search(&node).is_ok()
    }

    pub fn is_full_mesh(&self) -> bool {
        self.members.len() - self.removed_members.len() <= self.max_full_mesh_node_count
    }

    fn get_radix(&self) -> usize {
        if self.is_full_mesh() {
            self.members.len().max(2)
        } else {
            (self.max_full_mesh_node_count / 4).max(2)
        }
    }

    /// Lists the place value of each digit, lowest first.
    fn list_digit_weights(&self) -> SmallVec<[usize; 4]> {
        std::iter::successors(Some(1), |weight| Some(weight * self.get_radix()))
            .take_while(|&weight| weight < self.members.len())
            .collect()
    }

    fn replace_digit(&self, index: usize, weight: usize, digit: usize) -> usize {
        index - index / weight % self.get_radix() * weight + digit * weight
    }

    fn find_relay(&self, index: usize) -> Option<NodeId> {
        let node = *self.members.get(index)?;
        self.removed_members
            .binary_search(&node)
            .is_err()
            .then_some(node)
    }

    /// Returns the path between two nodes, which is the same in both directions.
    pub fn find_path(&self, source: NodeId, destination: NodeId) -> Path {
        let mut path = Path::from_slice(&[source.min(destination)]);
        self.extend_path(
            &mut path,
            source.max(destination),
            self.list_digit_weights(),
        );
        if source > destination {
            path.reverse();
        }
        path
    }

    /// Returns a path that begins with a random edge, unless that edge leads to no third node.
    pub fn draw_path(
        &self,
        random: &mut fastrand::Rng,
        source: NodeId,
        destination: NodeId,
    ) -> Option<Path> {
        let mut weights = self.list_digit_weights();
        random.shuffle(&mut weights);
        let (index, weight) = (self.members.binary_search(&source).ok()?, *weights.last()?);
        let neighbors: Vec<_> = (0..self.get_radix())
            .filter_map(|digit| self.find_relay(self.replace_digit(index, weight, digit)))
            .filter(|&node| node != source && node != destination)
            .collect();
        // That digit is corrected last, so the path shares no relay with those of other first edges.
        let mut path = Path::from_slice(&[source, random.choice(neighbors)?]);
        self.extend_path(&mut path, destination, weights);
        Some(path)
    }

    /// Corrects one digit per hop, in the order of `weights` where the resulting member exists.
    fn extend_path(&self, path: &mut Path, destination: NodeId, mut weights: SmallVec<[usize; 4]>) {
        let find_index = |node| self.members.binary_search(node).ok();
        if let Some(mut index) = path.last().and_then(find_index)
            && let Some(destination_index) = self.members.binary_search(&destination).ok()
        {
            let correct_digit = |index, weight| {
                self.replace_digit(index, weight, destination_index / weight % self.get_radix())
            };
            weights.retain(|weight| correct_digit(index, *weight) != index);
            while weights.len() > 1
                && let Some(position) = (weights.iter()).position(|&weight| {
                    (self.find_relay(correct_digit(index, weight)))
                        .is_some_and(|relay| !path.contains(&relay))
                })
            {
                index = correct_digit(index, weights.remove(position));
                path.push(self.members[index]);
            }
        }
        path.push(destination);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn paths_between_1000_nodes_are_short_symmetric_and_use_33_edges_per_node() {
        let mut overlay = Overlay::new(64);
        overlay.set_members((0..1000).map(NodeId).collect(), Vec::new());
        let mut neighbors = vec![BTreeSet::new(); 1000];
        for (source, destination) in
            (0..1000).flat_map(|high| (0..high).map(move |low| (low, high)))
        {
            let mut path = overlay.find_path(NodeId(source), NodeId(destination));
            assert!(path.len() <= 4, "{path:?}");
            for edge in path.windows(2) {
                neighbors[edge[0].0 as usize].insert(edge[1]);
                neighbors[edge[1].0 as usize].insert(edge[0]);
            }
            path.reverse();
            assert_eq!(path, overlay.find_path(NodeId(destination), NodeId(source)));
        }
        assert_eq!(neighbors.iter().map(BTreeSet::len).max(), Some(33));
    }

    #[test]
    fn paths_have_no_loop_and_no_removed_relay() {
        let mut random = fastrand::Rng::with_seed(1);
        for member_count in 4..300 {
            let mut overlay = Overlay::new(random.usize(..20));
            let members: Vec<_> = (0..member_count).map(|index| NodeId(3 * index)).collect();
            let mut nodes = random.choose_multiple(members.iter().copied(), 3);
            random.shuffle(&mut nodes);
            overlay.set_members(members, vec![nodes[2]]);
            let random_path = overlay.draw_path(&mut random, nodes[0], nodes[1]);
            for path in random_path
                .into_iter()
                .chain([overlay.find_path(nodes[0], nodes[1])])
            {
                assert_eq!([path[0], path[path.len() - 1]], nodes[..2]);
                assert_eq!(BTreeSet::from_iter(&path).len(), path.len(), "{path:?}");
                assert!(!path.contains(&nodes[2]), "{path:?}");
            }
        }
    }
}
