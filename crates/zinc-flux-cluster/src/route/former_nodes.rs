//! The nodes from which each region has moved, and which may still retain the snapshot of a cut.
//!
//! Invariant: this is only a hint, from the views that this process has applied.

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use super::NodeList;

#[derive(Default)]
pub(crate) struct FormerNodes(FxHashMap<RegionId, NodeList>);

impl FormerNodes {
    pub fn retain_regions(&mut self, is_retained: impl Fn(RegionId) -> bool) {
        self.0.retain(|&region, _| is_retained(region));
    }

    /// Returns the former nodes of `region`, latest first.
    pub fn get_nodes(&self, region: RegionId) -> &[NodeId] {
        self.0.get(&region).map_or(&[], |nodes| nodes)
    }
}
