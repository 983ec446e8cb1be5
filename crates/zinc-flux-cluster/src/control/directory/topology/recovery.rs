//! Records again the additions and removals of regions that a lossy recovery of the directory discarded.
//!
//! Invariant: the regions have executed these changes, so recording them moves no unit. Otherwise cuts
//! would omit a region that serves, and a repeated removal would give one region to an heir twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::RegionShape;
use zinc_flux_ledger::{RegionId, RegionPhase};
use zinc_flux_replication::LogId;

use super::state::{TopologyCommand, TopologyState, update_neighbors};
use crate::control::observations::Observations;
use crate::control::placement::Topology;
use crate::message::view_pages::PageKey;
use crate::message::{ClusterView, ReplicaNodes};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(in super::super) struct DiscardedChanges {
    added_regions: BTreeMap<RegionId, (RegionShape, ReplicaNodes)>,
    /// By removed region.
    heirs: BTreeMap<RegionId, RegionId>,
}

impl TopologyState {
    fn is_unused_id(&self, region: RegionId) -> bool {
        let topology = &self.topology;
        !topology.regions.contains_key(&region) && !topology.removed_regions.contains(region)
    }

    /// Returns the command that records the changes that only the regions' reports show.
    pub fn plan_recovery(
        &self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Option<TopologyCommand> {
        let members = Vec::from_iter(view.iter_members().map(|(node, _)| node));
        let groups = members
            .iter()
            .flat_map(|&node| observations.get_led_groups(node));
        let mut changes = DiscardedChanges::default();
        for report in groups.filter_map(|&group| observations.get_group_report(group)) {
            let (region, Some(status)) = (RegionId(report.group.0), &report.status) else {
                continue;
            };
            if matches!(
                status.phase,
                RegionPhase::Staged { .. } | RegionPhase::Sealed
            ) {
                continue;
            }
            if self.is_unused_id(region) {
                let voters = report
                    .voter_nodes
                    .iter()
                    .filter(|node| members.contains(node));
                let nodes = Topology::new(&view.members)
                    .extend_set(ReplicaNodes::new(), voters.chain(&members));
                let shape = RegionShape {
                    cell_count: status.cell_count,
                    borders: status.changed_borders.clone(),
                };
                changes.added_regions.insert(region, (shape, nodes));
            }
            for inherited_region in status.inherited_regions.iter() {
                if self.topology.regions.contains_key(&inherited_region) {
                    changes.heirs.insert(inherited_region, region);
                }
            }
        }
        (changes != DiscardedChanges::default()).then_some(TopologyCommand::Recover(changes))
    }

    pub(super) fn recover_changes(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        mut changes: DiscardedChanges,
    ) {
        changes
            .added_regions
            .retain(|&region, _| self.is_unused_id(region));
        let topology = Arc::make_mut(&mut self.topology);
        for (&region, (shape, nodes)) in &changes.added_regions {
            topology.regions.entry(region).or_default().cell_count = shape.cell_count;
            view.regions.entry(region).or_default().nodes = nodes.clone();
            view.mark_changed(PageKey::for_region(region), log_id);
            // A peer that is still unknown adds the border when it is recorded itself.
            for (&peer, &border) in &shape.borders {
                if let Some(peer_shape) = topology.regions.get_mut(&peer) {
                    peer_shape.borders.insert(region, border);
                    topology
                        .regions
                        .entry(region)
                        .or_default()
                        .borders
                        .insert(peer, border);
                    update_neighbors(view, log_id, &[[region, peer]], true);
                }
            }
        }
        for (region, heir) in changes.heirs {
            if let Ok(neighbors) = topology.remove_region(region, heir) {
                let borders = Vec::from_iter(neighbors.into_iter().map(|peer| [region, peer]));
                update_neighbors(view, log_id, &borders, false);
                view.removals.regions.insert(region);
                view.removals.retained_regions.insert(region);
                view.removals.record_heir(region, heir);
                view.mark_changed(PageKey::Removals, log_id);
            }
        }
    }
}
