//! Splits the latencies of ticks and commands by phase and by machine.
//!
//! Invariant: the whole tick has exactly the samples of `border_latency_ms`. A skipped tick has no
//! phases, and counts for the machine that ran the region's next tick.

use std::collections::VecDeque;
use std::ops::Range;

use zinc_flux_ledger::RegionId;

use super::breakdown::{Breakdown, MachineBreakdown, PhaseBreakdown, TimeShares};
use super::command_breakdown::CommandMeter;
use super::latency::{LatencyHistogram, to_milliseconds};
use super::samples::SampleInterval;
use super::series::Series;
use crate::check::timeline::Tick;
use crate::file::Deployment;
use crate::history::{
    CommandObservation, HardwareLatencies, ReplyOutcome, ResourceSample, to_microseconds,
};
use crate::plan::Plan;

const PHASE_NAMES: [&str; 5] = [
    "Wait for the tick to begin",
    "Compute, replicate and sync",
    "Send to the neighbor",
    "Whole tick",
    "Command",
];
const WHOLE_TICK: usize = 3;
const COMMAND: usize = 4;
/// A tick that arrives later than this has no phases.
const TICK_RETENTION_US: u64 = 60_000_000;
const LISTED_MACHINE_COUNT: usize = 3;

struct TickTimes {
    node: u32,
    scheduled_us: u64,
    begin_us: u64,
    commit_us: Option<u64>,
}

#[derive(Default)]
struct RegionTicks {
    /// The node of each term.
    leaders: Vec<(u64, u32)>,
    ticks: VecDeque<TickTimes>,
}

/// The changes of a node's counters in the window.
#[derive(Clone, Copy, Default)]
struct NodeTotals {
    tick_count: f64,
    cpu_us: f64,
    system_cpu_us: f64,
    cpu_wait_us: f64,
    sync_us: f64,
    sync_count: f64,
    lock_hold_us: f64,
    failover_count: f64,
}

type PhaseHistograms = [LatencyHistogram; PHASE_NAMES.len()];

pub(super) struct BreakdownMeter {
    deployment: Deployment,
    window_us: Range<u64>,
    regions: Vec<RegionTicks>,
    nodes: Vec<NodeTotals>,
    machines: Vec<PhaseHistograms>,
    seconds: Series<LatencyHistogram>,
    commands: CommandMeter,
    pub hardware: Option<HardwareLatencies>,
}

fn create_histograms() -> PhaseHistograms {
    std::array::from_fn(|_| LatencyHistogram::create_coarse())
}

/// Returns 0 if `divisor` is 0.
fn divide(dividend: f64, divisor: f64) -> f64 {
    if divisor > 0.0 {
        dividend / divisor
    } else {
        0.0
    }
}

impl BreakdownMeter {
    pub fn new(plan: &Plan) -> Self {
        let (workload, deployment) = (&plan.workload, &plan.workload.deployment);
        let window_s =
            (workload.expected.fault_free_window_s).unwrap_or([0.0, workload.run.duration_s]);
        let [start_us, end_us] =
            window_s.map(|at_s| to_microseconds(plan.to_run_time(at_s).min(plan.get_load_end())));
        Self {
            deployment: deployment.clone(),
            window_us: start_us..end_us,
            regions: plan
                .list_regions()
                .map(|_| RegionTicks::default())
                .collect(),
            nodes: vec![NodeTotals::default(); deployment.get_process_count() as usize],
            machines: vec![create_histograms(); deployment.get_machine_count() as usize],
            seconds: Series::new(plan, LatencyHistogram::create_coarse()),
            commands: CommandMeter::default(),
            hardware: None,
        }
    }

    pub fn add_leader(&mut self, region: RegionId, term: u64, node: u32) {
        if node < self.deployment.node_count {
            self.regions[region.0 as usize].leaders.push((term, node));
        }
    }

    /// Adds an effective tick.
    pub fn add_tick(&mut self, tick: &Tick<'_>) {
        let observation = tick.observation;
        let region = &mut self.regions[observation.region.0 as usize];
        let leader = (region.leaders.iter()).rfind(|leader| leader.0 == observation.term);
        let (Some(&(_, node)), scheduled_us) = (leader, observation.scheduled_us) else {
            return;
        };
        self.nodes[node as usize].tick_count += f64::from(self.window_us.contains(&scheduled_us));
        let is_old = |tick: &mut TickTimes| tick.scheduled_us + TICK_RETENTION_US < scheduled_us;
        while region.ticks.pop_front_if(is_old).is_some() {}
        region.ticks.push_back(TickTimes {
            node,
            scheduled_us,
            begin_us: observation.begin_us,
            commit_us: (tick.resolution)
                .and_then(|(is_committed, time_us)| is_committed.then_some(time_us)),
        });
    }

    fn record_sample(&mut self, node: u32, phase: usize, duration_us: u64) {
        let machine = self.deployment.get_machine_index(node);
        self.machines[machine as usize][phase].record_sample(duration_us);
    }

    pub fn add_border_latency(&mut self, sender: RegionId, scheduled_us: u64, latency_us: u64) {
        if !self.window_us.contains(&scheduled_us) {
            return;
        }
        let ticks = &self.regions[sender.0 as usize].ticks;
        let index = ticks.partition_point(|tick| tick.scheduled_us < scheduled_us);
        let tick = ticks.get(index).or(ticks.back());
        let node = tick.map_or(0, |tick| tick.node);
        let times_us = (tick.filter(|tick| tick.scheduled_us == scheduled_us)).and_then(|tick| {
            Some([
                scheduled_us,
                tick.begin_us,
                tick.commit_us?,
                scheduled_us + latency_us,
            ])
        });
        for (phase, pair) in times_us
            .iter()
            .flat_map(|times| times.windows(2))
            .enumerate()
        {
            self.record_sample(node, phase, pair[1].saturating_sub(pair[0]));
        }
        self.record_sample(node, WHOLE_TICK, latency_us);
        if let Some(histogram) = self.seconds.find_mut(scheduled_us) {
            histogram.record_sample(latency_us);
        }
    }

    /// Adds a command, which counts for the latest leader of its region.
    pub fn add_command(
        &mut self,
        command: &CommandObservation,
        end_us: u64,
        outcome: ReplyOutcome,
    ) {
        let scheduled_us = command.scheduled_us;
        let region = self.regions.get(command.region.0 as usize);
        let leader = region.and_then(|region| region.leaders.last());
        if let Some(&(_, node)) = leader.filter(|_| self.window_us.contains(&scheduled_us)) {
            let latency_us = end_us.saturating_sub(scheduled_us);
            (self.commands).add_command(command, node, latency_us, outcome);
            if outcome.is_completed() {
                self.record_sample(node, COMMAND, latency_us);
            }
        }
    }

    pub fn add_node_interval(&mut self, interval: &SampleInterval) {
        let measure =
            |counter: fn(&ResourceSample) -> u64| interval.measure_change(&self.window_us, counter);
        if let Some(node) = self.nodes.get_mut(interval.current.node as usize) {
            node.cpu_us += measure(|sample| sample.cpu_us);
            node.system_cpu_us += measure(|sample| sample.system_cpu_us);
            // The sum falls when a thread ends.
            node.cpu_wait_us += measure(|sample| sample.cpu_wait_us).max(0.0);
            node.sync_us += measure(|sample| sample.sync_us);
            node.sync_count += measure(|sample| sample.sync_count);
            node.lock_hold_us += measure(|sample| sample.lock_hold_us);
            node.failover_count += measure(|sample| sample.failover_count);
        }
    }

    pub fn build_report(self) -> Breakdown {
        let mut totals = create_histograms();
        for machine in &self.machines {
            (totals.iter_mut().zip(machine)).for_each(|(total, part)| total.add_histogram(part));
        }
        let mut leaders = Vec::from_iter(self.nodes.iter().filter(|node| node.tick_count > 0.0));
        leaders.sort_by(|first, second| first.cpu_us.total_cmp(&second.cpu_us));
        let (first_nodes, last_nodes) = leaders.split_at(leaders.len() * 9 / 10);
        let ticks = &totals[WHOLE_TICK];
        let ranks = 0..self.machines.len() as u32;
        let indexes = Vec::from_iter(
            ranks.filter(|&index| self.machines[index as usize][WHOLE_TICK].count_samples() > 0),
        );
        let mut slowest_machines = Vec::from_iter(indexes.iter().map(|&index| MachineBreakdown {
            machine_index: Some(index),
            ..self.describe_machines(&[index], &self.machines[index as usize], ticks)
        }));
        slowest_machines.sort_by(|first, second| {
            (second.slow_sample_fraction).total_cmp(&first.slow_sample_fraction)
        });
        slowest_machines.truncate(LISTED_MACHINE_COUNT);
        Breakdown {
            phases: (0..PHASE_NAMES.len())
                .filter(|&phase| totals[phase].count_samples() > 0)
                .map(|phase| self.describe_phase(phase, &totals[phase]))
                .collect(),
            first_nodes: self.calculate_shares(first_nodes),
            last_nodes: self.calculate_shares(last_nodes),
            slowest_machines,
            mean_machine: self.describe_machines(&indexes, &totals, ticks),
            worst_second_fraction: (self.seconds.values.iter())
                .map(|second| second.calculate_tail_share(ticks))
                .fold(0.0, f64::max),
            command_kinds: self.commands.describe_kinds(),
            slowest_regions: self.commands.describe_slowest_regions(|node| {
                divide(self.nodes[node as usize].cpu_us, self.measure_window_us())
            }),
        }
    }

    fn describe_phase(&self, phase: usize, total: &LatencyHistogram) -> PhaseBreakdown {
        let latencies =
            (self.machines.iter()).map(|machine| machine[phase].calculate_percentiles());
        let mut medians = Vec::from_iter(
            latencies
                .filter(|latency| latency.sample_count > 0)
                .map(|latency| latency.p50),
        );
        medians.sort_by(f64::total_cmp);
        // A commit takes a round trip to a follower and its sync. A frame then travels one way.
        let round_trip_count = [None, Some(1.0), Some(0.5), Some(1.5), Some(2.0)][phase];
        let sync_count = f64::from(phase != 2);
        let latency = total.calculate_percentiles();
        PhaseBreakdown {
            name: PHASE_NAMES[phase].to_owned(),
            limit_ms: self
                .hardware
                .zip(round_trip_count)
                .map(|(hardware, round_trip_count)| {
                    [0, 1].map(|rank| {
                        sync_count * to_milliseconds(hardware.sync_us[rank])
                            + round_trip_count * to_milliseconds(hardware.round_trip_us[rank])
                    })
                }),
            duration_ms: [latency.p50, latency.p99],
            machine_medians_ms: [50, 90, 100]
                .map(|percent| medians[(medians.len() * percent).div_ceil(100) - 1]),
        }
    }

    fn measure_window_us(&self) -> f64 {
        (self.window_us.end - self.window_us.start) as f64
    }

    fn calculate_shares(&self, nodes: &[&NodeTotals]) -> TimeShares {
        let calculate_share = |time_us: fn(&&NodeTotals) -> f64| {
            divide(
                nodes.iter().map(time_us).sum(),
                self.measure_window_us() * nodes.len() as f64,
            )
        };
        TimeShares {
            computing: calculate_share(|node| (node.cpu_us - node.system_cpu_us).max(0.0)),
            kernel: calculate_share(|node| node.system_cpu_us),
            disk: calculate_share(|node| node.sync_us),
            cpu_wait: calculate_share(|node| node.cpu_wait_us),
            lock_held: calculate_share(|node| node.lock_hold_us),
        }
    }

    /// Returns the mean of the machines with `indexes`, whose samples are in `histograms`.
    fn describe_machines(
        &self,
        indexes: &[u32],
        histograms: &PhaseHistograms,
        all_ticks: &LatencyHistogram,
    ) -> MachineBreakdown {
        let calculate_mean = |total: f64| divide(total, indexes.len() as f64);
        let calculate_rate =
            |total: f64| divide(calculate_mean(total) * 1e6, self.measure_window_us());
        let sum = |counter: fn(&NodeTotals) -> f64| -> f64 {
            let is_selected =
                |node| (indexes.binary_search(&self.deployment.get_machine_index(node))).is_ok();
            let selected = (0..)
                .zip(&self.nodes)
                .filter(|&(node, _)| is_selected(node));
            selected.map(|(_, totals)| counter(totals)).sum()
        };
        let ticks = &histograms[WHOLE_TICK];
        MachineBreakdown {
            machine_index: None,
            slow_sample_fraction: calculate_mean(ticks.calculate_tail_share(all_ticks)),
            sample_fraction: calculate_mean(divide(
                ticks.count_samples() as f64,
                all_ticks.count_samples() as f64,
            )),
            phase_p99_ms: [0, 1, 2].map(|phase| histograms[phase].calculate_percentiles().p99),
            ticks_per_s: calculate_rate(sum(|node| node.tick_count)),
            commands_per_s: calculate_rate(histograms[COMMAND].count_samples() as f64),
            cpu_cores: calculate_rate(sum(|node| node.cpu_us)) / 1e6,
            cpu_wait_ratio: divide(sum(|node| node.cpu_wait_us), sum(|node| node.cpu_us)),
            sync_ms: divide(sum(|node| node.sync_us), sum(|node| node.sync_count)) / 1e3,
            failover_count: calculate_mean(sum(|node| node.failover_count)),
        }
    }
}
