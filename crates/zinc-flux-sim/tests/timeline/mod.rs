//! Runs the small world with faults, and records what its hosts and players observe.
#![allow(dead_code, reason = "each test binary uses a part")]

use std::collections::BTreeMap;
use std::sync::Arc;

use zinc_flux_cluster::Tuning;
use zinc_flux_ledger::RegionId;
use zinc_flux_sim::simulate_workload;
use zinc_flux_workload::history::RegionEvent;
use zinc_flux_workload::{Observation, Plan, Workload};

/// The 60 Hz region that holds the players. Node 0 is its first leader.
pub const HOT_REGION: RegionId = RegionId(0);
/// Every fault starts at or after this time, when the nodes know each other's traffic.
pub const FAULT_START_MS: u64 = 3000;

/// What the hosts and the players observed, with times in milliseconds since the start of the load.
#[derive(Default)]
pub struct Timeline {
    /// The time and the node of each region's leaderships, by term.
    pub leaders: BTreeMap<RegionId, BTreeMap<u64, (u64, u32)>>,
    /// When each command of the hot region was sent and first answered.
    pub commands: Vec<(u64, u64)>,
    /// The ticks of the load that were discarded, or whose outcome is unknown.
    pub uncommitted_tick_count: usize,
    /// When a host was told to stop ticking a region.
    pub releases: Vec<(RegionId, u64)>,
    /// The elections without a handover since the start of the load.
    pub failover_count: u64,
}

impl Timeline {
    /// Lists the region, time and node of each leadership that began after the first fault.
    pub fn list_leader_changes(&self) -> Vec<(RegionId, u64, u32)> {
        let changes = self.leaders.iter().flat_map(|(&region, terms)| {
            terms
                .values()
                .map(move |&(time_ms, node)| (region, time_ms, node))
        });
        changes
            .filter(|&(_, time_ms, _)| time_ms >= FAULT_START_MS)
            .collect()
    }

    /// Returns the time from `start_ms` until each region that `nodes` led then has another leader.
    pub fn measure_failovers(&self, nodes: [u32; 2], start_ms: u64) -> BTreeMap<RegionId, u64> {
        let is_faulty = |node| (nodes[0]..=nodes[1]).contains(&node);
        let failovers = self.leaders.iter().filter_map(|(&region, terms)| {
            let &(_, leader) = terms.values().rfind(|&&(time_ms, _)| time_ms < start_ms)?;
            let successor =
                (terms.values()).find(|&&(time_ms, node)| time_ms >= start_ms && !is_faulty(node));
            is_faulty(leader).then(|| {
                (
                    region,
                    successor.map_or(u64::MAX, |(time_ms, _)| time_ms - start_ms),
                )
            })
        });
        failovers.collect()
    }

    pub fn get_max_command_ms(&self) -> u64 {
        self.commands
            .iter()
            .map(|(start_ms, end_ms)| end_ms - start_ms)
            .max()
            .unwrap()
    }

    /// Returns the longest time without a reply.
    pub fn get_max_reply_gap_ms(&self) -> u64 {
        let mut times_ms = Vec::from_iter(self.commands.iter().map(|&(_, end_ms)| end_ms));
        times_ms.sort_unstable();
        times_ms
            .windows(2)
            .map(|pair| pair[1] - pair[0])
            .max()
            .unwrap()
    }
}

/// Runs the small world with `faults`, a round trip of 3 ms and 100 commands per second.
pub fn run_workload(seed: u64, duration_s: u64, faults: &[String], settings: &[&str]) -> Timeline {
    let mut overrides = vec![
        format!("run.seed={seed}"),
        format!("run.duration_s={duration_s}"),
        format!("faults=[{}]", faults.join(",")),
    ];
    let common_settings = [
        "run.audit_interval_s=5",
        "run.drain_timeout_s=60",
        "deployment.round_trip_ms=3",
        "ticks.default_hz=1",
        "ticks.slow_hz=0.1",
        "players.commands_per_player_per_s=10",
        "players.command_mix={mine=0.5, deposit=0.5, carry=0}",
        "players.retry_timeout_ms=300",
    ];
    overrides.extend(
        common_settings
            .iter()
            .chain(settings)
            .map(|&setting| setting.to_owned()),
    );
    let workload = Workload::parse(
        include_str!("../../src/scenario/small_world.toml"),
        &overrides,
    );
    let plan = Arc::new(Plan::new(workload.unwrap()).unwrap());
    let (mut timeline, mut pending_commands) = (Timeline::default(), BTreeMap::new());
    let mut failover_counts = BTreeMap::new();
    simulate_workload(plan, Tuning::default(), |observation| match observation {
        Observation::Region(observation) => {
            if let RegionEvent::Acquired { term, .. } = observation.event {
                let terms = timeline.leaders.entry(observation.region).or_default();
                terms
                    .entry(term)
                    .or_insert((observation.time_us / 1000, observation.node));
            } else if let RegionEvent::Resolved { is_committed, .. } = observation.event {
                timeline.uncommitted_tick_count += usize::from(
                    is_committed != Some(true) && observation.time_us < duration_s * 1_000_000,
                );
            } else if let RegionEvent::Released = observation.event {
                (timeline.releases).push((observation.region, observation.time_us / 1000));
            }
        }
        Observation::Sample(sample) => {
            let previous_count = failover_counts.insert(sample.process_id, sample.failover_count);
            timeline.failover_count +=
                previous_count.map_or(0, |count| sample.failover_count - count);
        }
        Observation::Command(command) => {
            pending_commands.insert(command.key, command.scheduled_us / 1000);
        }
        Observation::Reply(reply) => {
            let start_ms = pending_commands.remove(&reply.key);
            timeline
                .commands
                .extend(start_ms.map(|start_ms| (start_ms, reply.time_us / 1000)));
        }
        Observation::Error(message) => panic!("seed {seed}: {message}"),
        _ => {}
    });
    assert_eq!(
        pending_commands.len(),
        0,
        "seed {seed}: unanswered commands"
    );
    timeline
}

pub fn format_fault(start_ms: u64, fields: &str) -> String {
    format!("{{at_s={}, {fields}}}", start_ms as f64 / 1e3)
}
