//! Decides when the directory's leader may assign the next quantity ID.
//!
//! Invariant: every region and border that is still being removed has room for it.

use std::collections::BTreeMap;

use zinc_flux_ledger::limits::{MAX_LANE_COUNT, MAX_REGION_VALUE_COUNT};
use zinc_flux_ledger::world::WorldTopology;
use zinc_flux_ledger::{QuantityDefinition, RegionId};

use super::state::{DirectoryCommand, DirectoryState};
use super::topology::TopologyState;
use crate::message::{ControlError, TopologyChange};

#[derive(Default)]
pub(super) struct QuantityCoordinator {
    /// By version, the most quantities that the world could hold before each pending removal that
    /// this leader accepted, after the region that it removes.
    max_quantity_counts: BTreeMap<u64, (Option<RegionId>, usize)>,
}

impl QuantityCoordinator {
    /// Returns the command that adds `definition`, or why the caller must retry.
    pub fn plan_addition(
        &self,
        state: &DirectoryState,
        definition: QuantityDefinition,
        escrow_bound: u64,
    ) -> Result<DirectoryCommand, ControlError> {
        let quantities = state.view.get_quantities();
        if state.view.world.is_some()
            && quantities.iter().all(|other| other.name != definition.name)
        {
            // A removal may precede the command in the log.
            state.changes.topology.validate(quantities.len() + 1)?;
            for (version, _) in state
                .changes
                .iter_pending_changes()
                .filter(|(_, change)| is_removal(change))
            {
                let limit = self.max_quantity_counts.get(&version);
                if limit.is_none_or(|&(_, max_count)| max_count <= quantities.len()) {
                    return Err(ControlError::Unavailable(format!(
                        "topology change {version} is still removing a region or border that may be too large for another quantity"
                    )));
                }
            }
        }
        Ok(DirectoryCommand::AddQuantity(definition, escrow_bound))
    }

    /// Records the limit of a removal that has just replaced `previous_topology`.
    pub fn observe_topology(&mut self, previous_topology: &WorldTopology, changes: &TopologyState) {
        let version = changes.topology.version;
        if version == previous_topology.version {
            return;
        }
        let pending_changes = BTreeMap::from_iter(changes.iter_pending_changes());
        let max_count = match pending_changes.get(&version) {
            // It replaces a removal, so `previous_topology` lacks the sealed region.
            Some(&&TopologyChange::RemoveRegion { region, .. })
                if !previous_topology.regions.contains_key(&region) =>
            {
                let mut limits = self.max_quantity_counts.values();
                (limits.rfind(|limit| limit.0 == Some(region))).copied()
            }
            Some(&&TopologyChange::RemoveRegion { region, .. }) => {
                Some((Some(region), compute_max_quantity_count(previous_topology)))
            }
            Some(TopologyChange::RemoveBorder(_)) => {
                Some((None, compute_max_quantity_count(previous_topology)))
            }
            _ => None,
        };
        self.max_quantity_counts
            .retain(|version, _| pending_changes.contains_key(version));
        (self.max_quantity_counts).extend(max_count.map(|limit| (version, limit)));
    }
}

fn is_removal(change: &TopologyChange) -> bool {
    matches!(
        change,
        TopologyChange::RemoveRegion { .. } | TopologyChange::RemoveBorder(_)
    )
}

fn compute_max_quantity_count(topology: &WorldTopology) -> usize {
    let limits = topology.regions.values().flat_map(|shape| {
        let borders = shape
            .borders
            .values()
            .map(|border| (MAX_LANE_COUNT, border.pair_count));
        borders.chain([(MAX_REGION_VALUE_COUNT, shape.cell_count)])
    });
    let counts = limits.filter_map(|(limit, length)| limit.checked_div(length as usize));
    counts.min().unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zinc_flux_ledger::StepPosition;
    use zinc_flux_ledger::world::RegionShape;
    use zinc_flux_replication::LogId;

    use super::super::topology::TopologyCommand;
    use super::*;
    use crate::message::{ClusterView, WorldSummary};

    #[test]
    fn replaced_removal_keeps_the_limit_of_its_region() {
        let mut view = ClusterView {
            world: Some(WorldSummary {
                name: String::new(),
                is_running: true,
                format_version: 3,
                quantities: Vec::new(),
                escrow_bounds: Vec::new(),
                grid: None,
                host_parameters: Default::default(),
            }),
            ..ClusterView::default()
        };
        let mut changes = TopologyState::default();
        for (id, cell_count) in [(0, 1), (1, 1), (2, MAX_REGION_VALUE_COUNT as u32 / 16)] {
            let shape = RegionShape {
                cell_count,
                ..RegionShape::default()
            };
            (Arc::make_mut(&mut changes.topology).regions).insert(RegionId(id), shape);
        }
        let build_removal = |heir| {
            Arc::new(TopologyChange::RemoveRegion {
                region: RegionId(2),
                heir: RegionId(heir),
                destination: zinc_flux_ledger::world::CellDestination::Modulo,
            })
        };
        let removal = TopologyCommand::Accept {
            key: 1,
            change: build_removal(0),
        };
        let replacement = TopologyCommand::ReplaceRemoval {
            position: StepPosition {
                version: 1,
                step_index: 0,
            },
            key: 2,
            change: build_removal(1),
        };
        let mut coordinator = QuantityCoordinator::default();
        for command in [removal, replacement] {
            let previous_topology = changes.topology.clone();
            (changes.apply_command(&mut view, LogId::default(), command)).unwrap();
            coordinator.observe_topology(&previous_topology, &changes);
        }
        assert_eq!(coordinator.max_quantity_counts[&2].1, 16);
    }
}
