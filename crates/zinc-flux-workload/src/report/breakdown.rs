//! Where the time of the measured window went, by phase and by machine.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;

use super::latency::Latency;

/// The part of a report that `--breakdown` adds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    /// The phases of a tick, the whole tick, and a command.
    pub phases: Vec<PhaseBreakdown>,
    /// The mean over the leaders that are among the first 90% by CPU use.
    pub first_nodes: TimeShares,
    /// The mean over the other leaders.
    pub last_nodes: TimeShares,
    /// The machines that sent the most of the slowest 1% of the ticks, in descending order.
    pub slowest_machines: Vec<MachineBreakdown>,
    /// The mean over all machines that ran ticks.
    pub mean_machine: MachineBreakdown,
    /// The share of the slowest 1% of the ticks that were scheduled in the worst second.
    pub worst_second_fraction: f64,
    /// The commands of each kind.
    pub command_kinds: Vec<CommandBreakdown>,
    /// The regions with the most late commands under one leader, in descending order.
    pub slowest_regions: Vec<RegionBreakdown>,
}

/// The commands of one kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommandBreakdown {
    /// The kind, such as `move` or `carry`.
    pub kind: String,
    /// The commands that arrived in the window.
    pub command_count: u64,
    /// Those that took over 100 ms, were shed or got no answer.
    pub late_count: u64,
    /// Those that were shed.
    pub shed_count: u64,
    /// The latency of the completed ones.
    pub latency_ms: Latency,
}

/// The commands of one region under one leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionBreakdown {
    /// The region.
    pub region: RegionId,
    /// The index of the leader's node.
    pub leader: u32,
    /// User plus system CPU of that node in the whole window.
    pub leader_cpu_cores: f64,
    /// The commands that arrived in the window.
    pub command_count: u64,
    /// Those that took over 100 ms, were shed or got no answer.
    pub late_count: u64,
    /// Those that were shed.
    pub shed_count: u64,
}

/// The duration of one phase.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseBreakdown {
    /// The phase.
    pub name: String,
    /// The median and p99 of the least duration that the hardware allows, if it was measured.
    pub limit_ms: Option<[f64; 2]>,
    /// The median and p99 of all samples.
    pub duration_ms: [f64; 2],
    /// The medians of the machines at rank 50%, 90% and 100%.
    pub machine_medians_ms: [f64; 3],
}

/// Thread time per second of one node. Threads overlap, so the shares may exceed 1 in sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeShares {
    /// User CPU, TLS included.
    pub computing: f64,
    /// System CPU: sending, receiving, waking threads and submitting writes.
    pub kernel: f64,
    /// Synced writes, from their submission until they are durable.
    pub disk: f64,
    /// Runnable without a CPU.
    pub cpu_wait: f64,
    /// Holding the node's lock, which overlaps the other shares.
    pub lock_held: f64,
}

/// The load and the speed of one machine, which show why its ticks were slow.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineBreakdown {
    /// `None` for the mean.
    pub machine_index: Option<u32>,
    /// Its share of the slowest 1% of the ticks.
    pub slow_sample_fraction: f64,
    /// Its share of all ticks.
    pub sample_fraction: f64,
    /// The p99 of each of the three phases of its ticks.
    pub phase_p99_ms: [f64; 3],
    /// Its effective ticks.
    pub ticks_per_s: f64,
    /// The completed commands of the regions that it led.
    pub commands_per_s: f64,
    /// User plus system CPU of its nodes.
    pub cpu_cores: f64,
    /// The time for which its threads waited for a CPU, per unit of `cpu_cores`.
    pub cpu_wait_ratio: f64,
    /// The mean duration of a synced write.
    pub sync_ms: f64,
    /// The elections that its nodes won without a handover.
    pub failover_count: f64,
}
