//! The performance fields of one time window.
//!
//! Invariant: a tick, send or command belongs to the window that contains its scheduled time, and
//! its latency counts from that time, so a stalled generator cannot hide delay.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::CommandKey;

use super::carries::{ArrivalIndex, Carry};
use super::delivery::LinkDelivery;
use super::latency::{Latency, LatencyHistogram};
use super::resources::{NodeDistribution, NodeValues};
use crate::check::timeline::Timelines;
use crate::history::{PlayerAction, ReplyObservation, ReplyOutcome, to_microseconds};

/// Throughput, latency and cost in one time window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Performance {
    /// Accepted, committed transfers, counted before coalescing.
    pub transfers_per_s: f64,
    /// User plus system CPU of all node processes.
    pub cpu_cores: f64,
    /// The share of `cpu_cores` that generates and records the ticks' load.
    pub generator_cpu_cores: f64,
    /// `cpu_cores` by node.
    pub node_cpu_cores: NodeDistribution,
    /// From a sender's tick until a receiving leader that is at least as fast holds it.
    pub border_latency_ms: Latency,
    /// The 99th percentile of that latency for the worst sender.
    pub worst_region_border_p99_ms: f64,
    /// At each tick of a slower receiver, the age of the oldest transfer left unapplied.
    pub apply_staleness_ms: Latency,
    /// Commands that were applied or refused.
    pub commands_per_s: f64,
    /// The share of `commands_per_s` that was refused.
    pub refused_commands_per_s: f64,
    /// Commands whose outcome the player never learned.
    pub unknown_command_count: u64,
    /// From a command's arrival until its final reply, retries included.
    pub command_latency_ms: Latency,
    /// From a carry's arrival until the destination has committed the account.
    pub carry_latency_ms: Latency,
    /// Scheduled ticks that began within one period and took effect.
    pub on_time_tick_fraction: f64,
    /// Bytes written to disk.
    pub disk_bytes_per_s: f64,
    /// Syncs and synchronous writes.
    pub syncs_per_s: f64,
    /// Bytes sent between nodes.
    pub network_bytes_per_s: f64,
    /// Packets sent between nodes.
    pub messages_per_s: f64,
    /// Received frames without new transfers: duplicates and acknowledgements.
    pub stale_frames_per_s: f64,
}

pub(super) struct PerformanceMeter<'a> {
    timelines: &'a Timelines<'a>,
    window_us: Range<u64>,
    frames: Range<u64>,
    border_latency: LatencyHistogram,
    staleness: LatencyHistogram,
    worst_sender_p99_ms: f64,
}

impl<'a> PerformanceMeter<'a> {
    /// `window_s` is in seconds after warm-up.
    pub fn new(timelines: &'a Timelines<'a>, window_s: [f64; 2]) -> Self {
        let plan = timelines.plan;
        let [start, end] = window_s.map(|at_s| plan.to_run_time(at_s).min(plan.get_load_end()));
        Self {
            timelines,
            window_us: to_microseconds(start)..to_microseconds(end),
            frames: plan.schedule.to_frame(start)..plan.schedule.to_frame(end),
            border_latency: LatencyHistogram::default(),
            staleness: LatencyHistogram::default(),
            worst_sender_p99_ms: 0.0,
        }
    }

    /// Adds all outbound links of one region.
    pub fn add_sender(&mut self, deliveries: &[LinkDelivery<'_>]) {
        let is_in_window = |(time_us, _): &(u64, u64)| self.window_us.contains(time_us);
        let mut sender_latency = LatencyHistogram::default();
        for delivery in deliveries {
            for (_, latency_us) in delivery.list_latencies().filter(is_in_window) {
                sender_latency.record_sample(latency_us);
                self.border_latency.record_sample(latency_us);
            }
            for (_, age_us) in delivery.list_staleness().filter(is_in_window) {
                self.staleness.record_sample(age_us);
            }
        }
        self.worst_sender_p99_ms = self
            .worst_sender_p99_ms
            .max(sender_latency.calculate_percentiles().p99);
    }

    pub fn build_report(&self, run_end_us: u64) -> Performance {
        let measure_rates =
            |counter| NodeValues::measure_rates(self.timelines, &self.window_us, counter);
        let node_cpu_us = measure_rates(|sample| sample.cpu_us).calculate_distribution();
        let mut performance = Performance {
            cpu_cores: measure_rates(|sample| sample.cpu_us).calculate_sum() / 1e6,
            generator_cpu_cores: measure_rates(|sample| sample.generator_cpu_us).calculate_sum()
                / 1e6,
            node_cpu_cores: NodeDistribution {
                median: node_cpu_us.median / 1e6,
                max: node_cpu_us.max / 1e6,
            },
            border_latency_ms: self.border_latency.calculate_percentiles(),
            worst_region_border_p99_ms: self.worst_sender_p99_ms,
            apply_staleness_ms: self.staleness.calculate_percentiles(),
            disk_bytes_per_s: measure_rates(|sample| sample.disk_bytes).calculate_sum(),
            syncs_per_s: measure_rates(|sample| sample.sync_count).calculate_sum(),
            network_bytes_per_s: measure_rates(|sample| sample.network_bytes).calculate_sum(),
            messages_per_s: measure_rates(|sample| sample.message_count).calculate_sum(),
            stale_frames_per_s: measure_rates(|sample| sample.stale_frame_count).calculate_sum(),
            ..Performance::default()
        };
        self.measure_ticks(&mut performance);
        self.measure_commands(run_end_us, &mut performance);
        performance
    }

    fn to_rate(&self, count: u64) -> f64 {
        count as f64 * 1e6 / (self.window_us.end - self.window_us.start) as f64
    }

    fn measure_ticks(&self, performance: &mut Performance) {
        let schedule = &self.timelines.plan.schedule;
        let (mut transfer_count, mut scheduled_count, mut on_time_count) = (0, 0, 0);
        for region in self.timelines.plan.list_regions() {
            scheduled_count += schedule.count_due_frames(region, &self.frames);
            let ticks = self
                .timelines
                .get_timeline(region)
                .effective_ticks
                .iter()
                .map(|tick| tick.observation);
            // Two leaders with different phases may both run one frame.
            let mut last_counted_frame = None;
            for tick in ticks.filter(|tick| self.frames.contains(&tick.frame)) {
                transfer_count += tick
                    .links
                    .iter()
                    .map(|link| u64::from(link.transfer_count))
                    .sum::<u64>();
                let period_us =
                    to_microseconds(schedule.get_tick_rate(region, tick.frame).get_period());
                if tick.begin_us <= tick.scheduled_us + period_us
                    && last_counted_frame < Some(tick.frame)
                {
                    last_counted_frame = Some(tick.frame);
                    on_time_count += 1_u64;
                }
            }
        }
        performance.transfers_per_s = self.to_rate(transfer_count);
        performance.on_time_tick_fraction = match scheduled_count {
            0 => 1.0,
            _ => on_time_count as f64 / scheduled_count as f64,
        };
    }

    fn measure_commands(&self, run_end_us: u64, performance: &mut Performance) {
        let history = self.timelines.history;
        let first_replies: FxHashMap<CommandKey, &ReplyObservation> = history
            .replies
            .iter()
            .rev()
            .map(|reply| (reply.key, reply))
            .collect();
        let mut command_latency = LatencyHistogram::default();
        let (mut applied_count, mut refused_count) = (0, 0);
        for command in history
            .commands
            .iter()
            .filter(|command| self.window_us.contains(&command.scheduled_us))
        {
            let reply = first_replies.get(&command.key);
            let (outcome, end_us) = reply.map_or((ReplyOutcome::Unknown, run_end_us), |reply| {
                (reply.outcome, reply.time_us)
            });
            command_latency.record_sample(end_us.saturating_sub(command.scheduled_us));
            match outcome {
                ReplyOutcome::Applied => applied_count += 1,
                ReplyOutcome::Refused => refused_count += 1,
                ReplyOutcome::Unknown => performance.unknown_command_count += 1,
            }
        }
        performance.commands_per_s = self.to_rate(applied_count + refused_count);
        performance.refused_commands_per_s = self.to_rate(refused_count);
        performance.command_latency_ms = command_latency.calculate_percentiles();
        performance.carry_latency_ms = self.measure_carries(&first_replies);
    }

    fn measure_carries(&self, first_replies: &FxHashMap<CommandKey, &ReplyObservation>) -> Latency {
        let commands = self.timelines.history.commands.iter();
        let carries = commands.filter_map(|command| {
            let PlayerAction::Carry { destination } = command.action else {
                return None;
            };
            let reply = first_replies.get(&command.key)?;
            (reply.outcome == ReplyOutcome::Applied).then_some(Carry {
                command,
                destination,
                reply_us: reply.time_us,
            })
        });
        let carries: Vec<_> = carries.collect();
        let arrivals = ArrivalIndex::new(self.timelines, &carries);
        let mut latency = LatencyHistogram::default();
        for carry in &carries {
            if self.window_us.contains(&carry.command.scheduled_us)
                && let Some(arrival_us) = arrivals.find_arrival_us(carry)
            {
                latency.record_sample(arrival_us - carry.command.scheduled_us);
            }
        }
        latency.calculate_percentiles()
    }
}
