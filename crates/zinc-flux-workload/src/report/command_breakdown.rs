//! Splits the commands of the measured window by kind and by region.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use zinc_flux_ledger::RegionId;

use super::breakdown::{CommandBreakdown, RegionBreakdown};
use super::latency::LatencyHistogram;
use crate::history::{CommandObservation, PlayerAction, ReplyOutcome};

/// A command that takes longer is late.
const LATE_THRESHOLD_US: u64 = 100_000;
const LISTED_REGION_COUNT: usize = 8;

#[derive(Clone, Copy, Default)]
struct CommandCounts {
    total_count: u64,
    late_count: u64,
    shed_count: u64,
}

impl CommandCounts {
    fn add_command(&mut self, latency_us: u64, outcome: ReplyOutcome) {
        self.total_count += 1;
        self.late_count += u64::from(!outcome.is_completed() || latency_us > LATE_THRESHOLD_US);
        self.shed_count += u64::from(outcome == ReplyOutcome::Shed);
    }
}

#[derive(Default)]
pub(super) struct CommandMeter {
    kinds: BTreeMap<&'static str, (CommandCounts, LatencyHistogram)>,
    /// The counts of each region under each of its leaders.
    regions: BTreeMap<(RegionId, u32), CommandCounts>,
}

fn get_kind_name(action: PlayerAction) -> &'static str {
    match action {
        PlayerAction::Mine { .. } | PlayerAction::Deposit { .. } => "move",
        PlayerAction::Carry { .. } => "carry",
        PlayerAction::Teleport { .. } => "teleport",
        PlayerAction::Transfer { .. } => "transfer",
        PlayerAction::Offer { .. } => "offer",
        PlayerAction::Accept { .. } => "accept",
    }
}

impl CommandMeter {
    pub fn add_command(
        &mut self,
        command: &CommandObservation,
        leader: u32,
        latency_us: u64,
        outcome: ReplyOutcome,
    ) {
        let (counts, latency) = self.kinds.entry(get_kind_name(command.action)).or_default();
        counts.add_command(latency_us, outcome);
        if outcome.is_completed() {
            latency.record_sample(latency_us);
        }
        (self.regions.entry((command.region, leader)).or_default())
            .add_command(latency_us, outcome);
    }

    pub fn describe_kinds(&self) -> Vec<CommandBreakdown> {
        (self.kinds.iter())
            .map(|(&kind, (counts, latency))| CommandBreakdown {
                kind: kind.to_owned(),
                command_count: counts.total_count,
                late_count: counts.late_count,
                shed_count: counts.shed_count,
                latency_ms: latency.calculate_percentiles(),
            })
            .collect()
    }

    /// `get_cpu_cores` returns the mean CPU use of a node in the window.
    pub fn describe_slowest_regions(
        &self,
        get_cpu_cores: impl Fn(u32) -> f64,
    ) -> Vec<RegionBreakdown> {
        let late_regions = (self.regions.iter()).filter(|(_, counts)| counts.late_count > 0);
        let mut regions = Vec::from_iter(late_regions);
        regions.sort_by_key(|(_, counts)| Reverse(counts.late_count));
        (regions.into_iter().take(LISTED_REGION_COUNT))
            .map(|(&(region, leader), counts)| RegionBreakdown {
                region,
                leader,
                leader_cpu_cores: get_cpu_cores(leader),
                command_count: counts.total_count,
                late_count: counts.late_count,
                shed_count: counts.shed_count,
            })
            .collect()
    }
}
