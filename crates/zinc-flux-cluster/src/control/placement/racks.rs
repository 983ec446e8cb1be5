//! Returns the replicas of a group to distinct racks, after a drain or an outage left too few.
//!
//! Invariant: each move raises the number of racks that a group spans, and keeps its leader.

use zinc_flux_replication::GroupId;

use super::{Planner, REPLICA_COUNT, rotate_to_leader};
use crate::message::ReplicaNodes;

impl Planner<'_> {
    /// Returns the number of racks that a new replica set can span.
    pub(super) fn count_available_racks(&self) -> usize {
        let nodes = Vec::from_iter(
            self.nodes
                .keys()
                .copied()
                .filter(|&node| self.can_lead(node)),
        );
        self.topology.count_racks(&nodes)
    }

    /// Plans at most `max_move_count` moves, the directory's first. Returns their number.
    pub fn plan_rack_repairs(
        &mut self,
        is_directory_movable: bool,
        max_move_count: usize,
    ) -> usize {
        let available_count = self.count_available_racks();
        let mut move_count = 0;
        for (group, nodes) in self.view.iter_groups() {
            let is_movable = if group == GroupId::DIRECTORY {
                is_directory_movable && !self.changes.contains_key(&group)
            } else {
                self.is_movable(group)
            };
            if move_count == max_move_count
                || !is_movable
                || self.topology.count_racks(nodes) >= available_count
            {
                continue;
            }
            let retained_nodes = (self.topology).extend_across_racks(ReplicaNodes::new(), nodes);
            let retained_count = retained_nodes.len();
            let mut new_nodes = self.complete_set(retained_nodes);
            // With two racks, a present replica stays as the third.
            new_nodes = (self.topology).extend_across_racks(ReplicaNodes::new(), &new_nodes);
            if new_nodes.len() > retained_count {
                new_nodes = self.topology.extend_set(new_nodes, nodes);
                if new_nodes.len() == REPLICA_COUNT {
                    self.set_nodes(group, rotate_to_leader(&new_nodes, nodes[0]));
                    move_count += 1;
                }
            }
        }
        move_count
    }
}
