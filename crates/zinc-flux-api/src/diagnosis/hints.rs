//! The settings that would make a healthy world cheaper.

use std::collections::BTreeMap;

use crate::{CheckpointCause, ClusterProblem, ClusterStatus, FrequentCheckpoint, Severity};

impl FrequentCheckpoint {
    /// Describes the cause and its remedy. The text is the same in all regions.
    fn describe_remedy(&self) -> String {
        let (quantity, group) = (&self.quantity, self.checkpoint_group);
        let remedy = match self.cause {
            CheckpointCause::Overdraft => format!(
                "sends or sinks take units that reached their cell after the checkpoint; set its checkpoint_mode with `zinc-flux quantity set-checkpoint-mode {quantity} covered`"
            ),
            CheckpointCause::UncoveredOverdraft => {
                "its outflow exceeds its inflow, so checkpoint_mode covered cannot avoid that; a lower tick rate or fewer, larger sends would".to_owned()
            }
            CheckpointCause::DeferredSources => {
                "it has deferred sources or sinks; unless they convert one quantity into another, use apply_rewindable_sources and apply_rewindable_sinks (has_rewindable_sources in a workload)".to_owned()
            }
            CheckpointCause::LargeValues => {
                "its cells or flows exceed 2^61 units; use a smaller scale".to_owned()
            }
        };
        format!(
            "{quantity}, in checkpoint_group {group}, causes a checkpoint in most ticks: {remedy}"
        )
    }
}

impl ClusterStatus {
    /// Derives [`hints`](Self::hints) from the other fields.
    pub fn list_hints(&self) -> Vec<ClusterProblem> {
        let mut costs_by_remedy: BTreeMap<_, (f64, Vec<u32>)> = BTreeMap::new();
        for region in self
            .regions
            .iter()
            .filter(|region| region.group.leader.is_some())
        {
            for checkpoint in &region.frequent_checkpoints {
                let (bytes_per_s, regions) = costs_by_remedy
                    .entry(checkpoint.describe_remedy())
                    .or_default();
                *bytes_per_s += f64::from(checkpoint.bytes_per_tick) * region.tick_hz;
                regions.push(region.id);
            }
        }
        let mut costs = Vec::from_iter(costs_by_remedy);
        costs.sort_by(|(_, (first, _)), (_, (second, _))| second.total_cmp(first));
        let build_hint = |(remedy, (bytes_per_s, regions))| {
            let message = format!(
                "{remedy}. These checkpoints log {:.1} kB/s",
                bytes_per_s / 1e3
            );
            ClusterProblem {
                regions,
                ..ClusterProblem::new(Severity::Warning, message)
            }
        };
        let hints = costs.into_iter().map(build_hint);
        self.find_upgrade_hint().into_iter().chain(hints).collect()
    }
}
