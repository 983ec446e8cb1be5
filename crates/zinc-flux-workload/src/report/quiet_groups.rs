//! The latency of the quiet groups before and during the bursts of the other players.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;

use super::latency::{Latency, LatencyHistogram};
use crate::history::{
    CommandObservation, RegionEvent, RegionObservation, ReplyOutcome, to_microseconds,
};
use crate::plan::Plan;
use crate::players::find_quiet_group;

/// The commands of one `[[players.quiet_groups]]` table during the load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QuietGroupReport {
    /// The group's name.
    pub name: String,
    /// The commands that arrived before the first burst.
    pub command_latency_ms: Latency,
    /// The commands that arrived during a burst.
    pub burst_command_latency_ms: Latency,
    /// The shed commands, which both latencies exclude.
    pub shed_command_count: u64,
    /// The share of the commands during a burst whose leader also led the crowded region.
    pub shared_leader_fraction: f64,
}

#[derive(Default)]
struct GroupMeter {
    name: String,
    latency: LatencyHistogram,
    burst_latency: LatencyHistogram,
    shed_count: u64,
    shared_leader_count: u64,
}

pub(super) struct QuietGroupMeters {
    load_start_us: u64,
    bursts_us: Vec<Range<u64>>,
    crowded_region: Option<RegionId>,
    /// The highest term and its leader, indexed by region.
    leaders: Vec<(u64, u32)>,
    groups: Vec<GroupMeter>,
}

impl QuietGroupMeters {
    pub fn new(plan: &Plan, crowded_region: Option<RegionId>) -> Self {
        let to_time_us = |at_s| to_microseconds(plan.to_run_time(at_s));
        let players = || plan.workload.players.iter();
        Self {
            load_start_us: to_time_us(0.0),
            bursts_us: (players().flat_map(|players| &players.bursts))
                .map(|burst| to_time_us(burst.at_s)..to_time_us(burst.at_s + burst.duration_s))
                .collect(),
            crowded_region,
            leaders: vec![(0, 0); plan.world.regions.len()],
            groups: (players().flat_map(|players| &players.quiet_groups))
                .map(|group| GroupMeter {
                    name: group.name.clone(),
                    ..GroupMeter::default()
                })
                .collect(),
        }
    }

    pub fn record_event(&mut self, observation: &RegionObservation) {
        if let RegionEvent::Acquired { term, .. } = observation.event {
            let leader = &mut self.leaders[observation.region.0 as usize];
            *leader = (term, observation.node).max(*leader);
        }
    }

    pub fn add_command(
        &mut self,
        command: &CommandObservation,
        end_us: u64,
        outcome: ReplyOutcome,
    ) {
        let time_us = command.scheduled_us;
        let group = find_quiet_group(command.account).and_then(|index| self.groups.get_mut(index));
        let Some(group) = group.filter(|_| time_us >= self.load_start_us) else {
            return;
        };
        let latency_us = end_us.saturating_sub(time_us);
        if outcome == ReplyOutcome::Shed {
            group.shed_count += 1;
        } else if self.bursts_us.iter().any(|burst| burst.contains(&time_us)) {
            group.burst_latency.record_sample(latency_us);
            let find_leader = |region: RegionId| Some(self.leaders.get(region.0 as usize)?.1);
            group.shared_leader_count +=
                u64::from(find_leader(command.region) == self.crowded_region.and_then(find_leader));
        } else if self.bursts_us.iter().all(|burst| time_us < burst.start) {
            group.latency.record_sample(latency_us);
        }
    }

    pub fn build_reports(self) -> Vec<QuietGroupReport> {
        let build_report = |group: GroupMeter| {
            let burst_command_latency_ms = group.burst_latency.calculate_percentiles();
            QuietGroupReport {
                name: group.name,
                command_latency_ms: group.latency.calculate_percentiles(),
                burst_command_latency_ms,
                shed_command_count: group.shed_count,
                shared_leader_fraction: group.shared_leader_count as f64
                    / burst_command_latency_ms.sample_count.max(1) as f64,
            }
        };
        self.groups.into_iter().map(build_report).collect()
    }
}
