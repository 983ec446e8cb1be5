//! The performance fields of one time window.
//!
//! Invariant: a tick, send or command belongs to the window that contains its scheduled time, and
//! its latency counts from that time, so a stalled generator cannot hide delay.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;

use super::latency::{Latency, LatencyHistogram, to_milliseconds};
use super::samples::{NodeDistribution, SampleInterval, update_maximum};
use crate::history::{ReplyOutcome, ResourceSample, TickObservation, to_microseconds};
use crate::plan::Plan;

/// Throughput, latency and cost in one time window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Performance {
    /// Accepted, committed transfers, counted before coalescing.
    pub transfers_per_s: f64,
    /// User plus system CPU of all node processes.
    pub cpu_cores: f64,
    /// The share of `cpu_cores` in remote hosts; `None` in the embedded mode.
    pub host_cpu_cores: Option<f64>,
    /// The share of `cpu_cores` in storage nodes; `None` in the embedded mode.
    pub storage_cpu_cores: Option<f64>,
    /// The share of `cpu_cores` that generates and records the ticks' load.
    pub generator_cpu_cores: f64,
    /// User plus system CPU of the players and their clients, which `cpu_cores` excludes.
    pub client_cpu_cores: f64,
    /// The longest time from a command's arrival until its client got it. Latencies include it.
    pub max_generator_delay_ms: f64,
    /// `cpu_cores` by node.
    pub node_cpu_cores: NodeDistribution,
    /// From a sender's tick until a receiving leader that is at least as fast holds it, or the
    /// next tick if it was skipped.
    pub border_latency_ms: Latency,
    /// The 99th percentile of that latency for the worst sender.
    pub worst_region_border_p99_ms: f64,
    /// At each tick of a slower receiver, the age of the oldest transfer left unapplied.
    pub apply_staleness_ms: Latency,
    /// Commands that were applied or refused.
    pub commands_per_s: f64,
    /// The same by the time of the reply, so that it shows the throughput under overload.
    pub completed_commands_per_s: f64,
    /// The share of `commands_per_s` that was refused.
    pub refused_commands_per_s: f64,
    /// Commands whose outcome the player never learned.
    pub unknown_command_count: u64,
    /// Commands of which no attempt was admitted. They are neither completed nor unknown.
    pub shed_command_count: u64,
    /// From the arrival of a command that was not shed until its final reply, retries included.
    pub command_latency_ms: Latency,
    /// From a carry's arrival until the destination has committed the account.
    pub carry_latency_ms: Latency,
    /// The same for teleports.
    pub teleport_latency_ms: Latency,
    /// From the arrival of a `transfer` command until its recipient's region has committed the credit.
    pub payment_latency_ms: Latency,
    /// Scheduled ticks that began within one period and took effect.
    pub on_time_tick_fraction: f64,
    /// Bytes written to disk.
    pub disk_bytes_per_s: f64,
    /// `disk_bytes_per_s` divided by `transfers_per_s`.
    pub disk_bytes_per_transfer: f64,
    /// The growth of all data directories, which is near zero once the logs are full.
    pub disk_growth_bytes_per_s: f64,
    /// Syncs and synchronous writes.
    pub syncs_per_s: f64,
    /// Bytes sent between nodes.
    pub network_bytes_per_s: f64,
    /// `network_bytes_per_s` divided by `transfers_per_s`.
    pub network_bytes_per_transfer: f64,
    /// Packets sent between nodes.
    pub messages_per_s: f64,
    /// Received frames without new transfers: duplicates and acknowledgements.
    pub stale_frames_per_s: f64,
    /// Elections in any group that no handover requested.
    pub failover_count: u64,
    /// The longest hold of any node's lock; `None` in the simulator.
    pub max_lock_hold_ms: Option<f64>,
    /// The share of a node's lock holds that exceeded 2 ms, for the node with the highest.
    pub long_lock_hold_fraction: Option<f64>,
}

pub(super) struct PerformanceMeter {
    window_us: Range<u64>,
    frames: Range<u64>,
    /// Until `build_report`, the rates hold the totals of the window.
    totals: Performance,
    on_time_tick_count: u64,
    /// Indexed by node.
    node_cpu_us: Vec<f64>,
    /// The long lock holds and all lock holds, indexed by node.
    node_lock_hold_counts: Vec<[f64; 2]>,
    border_latency: LatencyHistogram,
    /// Indexed by region.
    sender_latencies: Vec<LatencyHistogram>,
    staleness: LatencyHistogram,
    command_latency: LatencyHistogram,
    carry_latency: LatencyHistogram,
    teleport_latency: LatencyHistogram,
    payment_latency: LatencyHistogram,
}

impl PerformanceMeter {
    /// `window_s` is in seconds after warm-up.
    pub fn new(plan: &Plan, window_s: [f64; 2]) -> Self {
        let [start, end] = window_s.map(|at_s| plan.to_run_time(at_s).min(plan.get_load_end()));
        Self {
            window_us: to_microseconds(start)..to_microseconds(end),
            frames: plan.schedule.to_frame(start)..plan.schedule.to_frame(end),
            totals: Performance::default(),
            on_time_tick_count: 0,
            node_cpu_us: vec![0.0; plan.workload.deployment.get_process_count() as usize],
            node_lock_hold_counts: vec![
                [0.0; 2];
                plan.workload.deployment.get_process_count() as usize
            ],
            border_latency: LatencyHistogram::default(),
            sender_latencies: vec![LatencyHistogram::create_coarse(); plan.world.regions.len()],
            staleness: LatencyHistogram::default(),
            command_latency: LatencyHistogram::default(),
            carry_latency: LatencyHistogram::default(),
            teleport_latency: LatencyHistogram::default(),
            payment_latency: LatencyHistogram::default(),
        }
    }

    /// Adds a tick that took effect.
    pub fn add_tick(&mut self, tick: &TickObservation, is_on_time: bool) {
        if self.frames.contains(&tick.frame) {
            self.totals.transfers_per_s += tick.count_transfers() as f64;
            self.on_time_tick_count += u64::from(is_on_time);
        }
    }

    pub fn add_border_latency(&mut self, sender: RegionId, scheduled_us: u64, latency_us: u64) {
        if self.window_us.contains(&scheduled_us) {
            self.border_latency.record_sample(latency_us);
            self.sender_latencies[sender.0 as usize].record_sample(latency_us);
        }
    }

    pub fn add_staleness(&mut self, scheduled_us: u64, age_us: u64) {
        if self.window_us.contains(&scheduled_us) {
            self.staleness.record_sample(age_us);
        }
    }

    pub fn add_arrival_latency(&mut self, kind: ArrivalKind, scheduled_us: u64, latency_us: u64) {
        if self.window_us.contains(&scheduled_us) {
            let histogram = match kind {
                ArrivalKind::Carry => &mut self.carry_latency,
                ArrivalKind::Teleport => &mut self.teleport_latency,
                ArrivalKind::Payment => &mut self.payment_latency,
            };
            histogram.record_sample(latency_us);
        }
    }

    pub fn add_command(&mut self, scheduled_us: u64, end_us: u64, outcome: ReplyOutcome) {
        let totals = &mut self.totals;
        if outcome.is_completed() && self.window_us.contains(&end_us) {
            totals.completed_commands_per_s += 1.0;
        }
        if outcome == ReplyOutcome::Shed {
            totals.shed_command_count += u64::from(self.window_us.contains(&scheduled_us));
        } else if self.window_us.contains(&scheduled_us) {
            (self.command_latency).record_sample(end_us.saturating_sub(scheduled_us));
            totals.commands_per_s += f64::from(outcome.is_completed());
            totals.refused_commands_per_s += f64::from(outcome == ReplyOutcome::Refused);
            totals.unknown_command_count += u64::from(outcome == ReplyOutcome::Unknown);
        }
    }

    pub fn add_node_interval(&mut self, interval: &SampleInterval) {
        let measure =
            |counter: fn(&ResourceSample) -> u64| interval.measure_change(&self.window_us, counter);
        if let Some(cpu_us) = self.node_cpu_us.get_mut(interval.current.node as usize) {
            *cpu_us += measure(|sample| sample.cpu_us);
        }
        if let Some([long_count, count]) =
            (self.node_lock_hold_counts).get_mut(interval.current.node as usize)
        {
            *long_count += measure(|sample| sample.long_lock_hold_count);
            *count += measure(|sample| sample.lock_hold_count);
        }
        let totals = &mut self.totals;
        update_maximum(
            &mut totals.max_lock_hold_ms,
            interval.find_max_lock_hold_ms(&self.window_us),
        );
        totals.generator_cpu_cores += measure(|sample| sample.generator_cpu_us) / 1e6;
        totals.disk_bytes_per_s += measure(|sample| sample.disk_bytes);
        totals.disk_growth_bytes_per_s += measure(|sample| sample.data_directory_bytes);
        totals.syncs_per_s += measure(|sample| sample.sync_count);
        totals.network_bytes_per_s += measure(|sample| sample.network_bytes);
        totals.messages_per_s += measure(|sample| sample.message_count);
        totals.failover_count += measure(|sample| sample.failover_count).ceil() as u64;
        totals.stale_frames_per_s += measure(|sample| sample.stale_frame_count);
    }

    pub fn add_client_interval(&mut self, interval: &SampleInterval) {
        self.totals.client_cpu_cores +=
            interval.measure_change(&self.window_us, |sample| sample.cpu_us) / 1e6;
    }

    pub fn add_generator_delay(&mut self, time_us: u64, delay_us: u64) {
        if time_us.saturating_sub(delay_us) < self.window_us.end && time_us > self.window_us.start {
            let maximum = &mut self.totals.max_generator_delay_ms;
            *maximum = maximum.max(to_milliseconds(delay_us));
        }
    }

    pub fn build_report(self, plan: &Plan) -> Performance {
        let window_us = (self.window_us.end - self.window_us.start) as f64;
        let to_rate = |total: f64| total * 1e6 / window_us;
        let divide = |total: f64, count: f64| if count > 0.0 { total / count } else { 0.0 };
        let node_cores = || self.node_cpu_us.iter().map(|cpu_us| cpu_us / window_us);
        let scheduled_tick_count: usize = (plan.list_regions())
            .map(|region| {
                plan.schedule
                    .list_due_frames(region, self.frames.clone())
                    .count()
            })
            .sum();
        let (totals, deployment) = (self.totals, &plan.workload.deployment);
        let host_count = (deployment.storage_node_count).map(|_| deployment.node_count as usize);
        Performance {
            transfers_per_s: to_rate(totals.transfers_per_s),
            cpu_cores: node_cores().sum(),
            host_cpu_cores: host_count.map(|count| node_cores().take(count).sum()),
            storage_cpu_cores: host_count.map(|count| node_cores().skip(count).sum()),
            generator_cpu_cores: to_rate(totals.generator_cpu_cores),
            client_cpu_cores: to_rate(totals.client_cpu_cores),
            max_generator_delay_ms: totals.max_generator_delay_ms,
            node_cpu_cores: NodeDistribution::from_values(node_cores()),
            border_latency_ms: self.border_latency.calculate_percentiles(),
            worst_region_border_p99_ms: (self.sender_latencies.iter())
                .map(|histogram| histogram.calculate_percentiles().p99)
                .fold(0.0, f64::max),
            apply_staleness_ms: self.staleness.calculate_percentiles(),
            commands_per_s: to_rate(totals.commands_per_s),
            completed_commands_per_s: to_rate(totals.completed_commands_per_s),
            refused_commands_per_s: to_rate(totals.refused_commands_per_s),
            unknown_command_count: totals.unknown_command_count,
            shed_command_count: totals.shed_command_count,
            command_latency_ms: self.command_latency.calculate_percentiles(),
            carry_latency_ms: self.carry_latency.calculate_percentiles(),
            teleport_latency_ms: self.teleport_latency.calculate_percentiles(),
            payment_latency_ms: self.payment_latency.calculate_percentiles(),
            on_time_tick_fraction: match scheduled_tick_count {
                0 => 1.0,
                count => self.on_time_tick_count as f64 / count as f64,
            },
            disk_bytes_per_s: to_rate(totals.disk_bytes_per_s),
            disk_bytes_per_transfer: divide(totals.disk_bytes_per_s, totals.transfers_per_s),
            disk_growth_bytes_per_s: to_rate(totals.disk_growth_bytes_per_s),
            syncs_per_s: to_rate(totals.syncs_per_s),
            network_bytes_per_s: to_rate(totals.network_bytes_per_s),
            network_bytes_per_transfer: divide(totals.network_bytes_per_s, totals.transfers_per_s),
            messages_per_s: to_rate(totals.messages_per_s),
            failover_count: totals.failover_count,
            max_lock_hold_ms: totals.max_lock_hold_ms,
            long_lock_hold_fraction: (self.node_lock_hold_counts.iter())
                .filter(|[_, count]| *count > 0.0)
                .map(|[long_count, count]| long_count / count)
                .reduce(f64::max),
            stale_frames_per_s: to_rate(totals.stale_frames_per_s),
        }
    }
}

/// What a command sent to another region.
#[derive(Clone, Copy)]
pub(super) enum ArrivalKind {
    Carry,
    Teleport,
    Payment,
}
