//! Where a [`ClusterView`] finds a group that has not reached its placement yet.
//!
//! Invariant: a move that replaces several nodes keeps the previous ones in the view until it is
//! complete. After the replacement of one node, either of the other two can name the leader.

use zinc_flux_replication::{GroupId, LogId, NodeId};

use super::view::{ClusterView, PageKey, ReplicaNodes};

impl ClusterView {
    /// Iterates over the nodes that may have a replica of `group`, the most likely leader first.
    pub(crate) fn iter_candidate_nodes(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let sources = self.move_sources.get(&group).map_or(&[][..], |nodes| nodes);
        let targets = self.find_group_nodes(group).into_iter().flatten();
        (sources.iter())
            .chain(targets.filter(|node| !sources.contains(node)))
            .copied()
    }

    /// Records the present nodes of the groups to which the log entry `version` applies `changes`.
    pub(crate) fn record_move_sources(
        &mut self,
        version: LogId,
        changes: &[(GroupId, ReplicaNodes)],
    ) {
        for (group, new_nodes) in changes {
            let nodes = self.find_group_nodes(*group).into_iter().flatten();
            let leaving_count = nodes.filter(|node| !new_nodes.contains(node)).count();
            if leaving_count + usize::from(self.move_sources.contains_key(group)) > 1 {
                let sources = self.iter_candidate_nodes(*group).collect();
                self.move_sources.insert(*group, sources);
                self.mark_changed(PageKey::Moves, version);
            }
        }
    }

    /// Forgets the sources of each group whose placement is still the one in `moves`.
    pub(crate) fn finish_moves(
        &mut self,
        version: LogId,
        moves: &[(GroupId, Option<ReplicaNodes>)],
    ) {
        for (group, nodes) in moves {
            if self.find_group_nodes(*group) == nodes.as_ref()
                && self.move_sources.remove(group).is_some()
            {
                self.mark_changed(PageKey::Moves, version);
            }
        }
    }
}
