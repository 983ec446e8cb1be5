//! The steps with which a salvage completes the additions that it has interrupted.

use zinc_flux_ledger::salvage::PendingAddition;
use zinc_flux_ledger::{StepPosition, TopologyStep};

use super::TopologyState;
use super::phases::{PendingChange, Phase};
use crate::message::{ClusterView, TopologyChange};

impl TopologyState {
    pub fn list_pending_additions(&self, view: &ClusterView) -> Vec<PendingAddition> {
        let additions = self
            .pending_changes
            .iter()
            .filter_map(|(&version, pending)| {
                let TopologyChange::Add { regions, .. } = &*pending.change else {
                    return None;
                };
                Some(PendingAddition {
                    version,
                    regions: regions.iter().map(|region| region.id).collect(),
                    is_staged: pending.get_phase() != Some(Phase::Stage),
                    steps: list_all_steps(view, version, pending),
                })
            });
        additions.collect()
    }
}

/// Includes the finished phases, because a damaged region may have lost their steps.
fn list_all_steps(
    view: &ClusterView,
    version: u64,
    pending: &PendingChange,
) -> Vec<(zinc_flux_ledger::RegionId, TopologyStep)> {
    let mut change = PendingChange::new(0, pending.change.clone(), pending.borders.clone());
    change.attempts = pending.attempts.clone();
    let mut steps = Vec::new();
    while let Some(phase) = change.get_phase() {
        let step_index = change.phase_index;
        steps.extend(
            change
                .list_steps(phase)
                .into_iter()
                .map(|(region, action)| {
                    let step = TopologyStep {
                        position: StepPosition {
                            version,
                            step_index,
                        },
                        marker: Default::default(),
                        registry: view.list_registry(),
                        action,
                    };
                    (region, step)
                }),
        );
        change.phase_index += 1;
    }
    steps
}
