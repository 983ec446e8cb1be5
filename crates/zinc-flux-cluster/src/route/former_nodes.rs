//! The nodes from which each region has moved, and which may still retain the snapshot of a cut.
//!
//! Invariant: this is only a hint, from the views that this process has applied.

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use super::NodeList;

/// A region's earlier nodes are forgotten. This many cover three moves of all its replicas.
const MAX_NODE_COUNT: usize = 9;

#[derive(Default)]
pub(crate) struct FormerNodes(FxHashMap<RegionId, NodeList>);

impl FormerNodes {
    /// Records that `region` was on `old_nodes`, and now is on `new_nodes`.
    pub fn record_move(&mut self, region: RegionId, old_nodes: &[NodeId], new_nodes: &[NodeId]) {
        // The leader is recorded last, because it is the most likely to retain a snapshot.
        for &node in old_nodes
            .iter()
            .rev()
            .filter(|node| !new_nodes.contains(node))
        {
            let nodes = self.0.entry(region).or_default();
            nodes.retain(|other| *other != node && !new_nodes.contains(other));
            nodes.truncate(MAX_NODE_COUNT - 1);
            nodes.insert(0, node);
        }
    }

    pub fn retain_regions(&mut self, is_retained: impl Fn(RegionId) -> bool) {
        self.0.retain(|&region, _| is_retained(region));
    }

    /// Returns the former nodes of `region`, latest first.
    pub fn get_nodes(&self, region: RegionId) -> &[NodeId] {
        self.0.get(&region).map_or(&[], |nodes| nodes)
    }
}
