//! The `[[faults]]` tables.
//!
//! Invariant: a parsed fault has at most one target and only the keys of its kind.

use serde::{Deserialize, Serialize};

use super::Coordinates;

pub(super) const TARGET_KEYS: [&str; 6] = [
    "node_index",
    "node_range",
    "machine_index",
    "rack_index",
    "owner_of_region",
    "machine_of_region",
];

/// One injected fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "toml::Table")]
pub struct Fault {
    /// Seconds after the end of warm-up.
    pub at_s: f64,
    /// Affected nodes. Partitions have no target; for `rolling_restart` and
    /// `network_degradation`, `None` selects every node.
    #[serde(flatten)]
    pub target: Option<FaultTarget>,
    /// Effect and parameters.
    #[serde(flatten)]
    pub kind: FaultKind,
}

// Serde cannot combine `flatten` with `deny_unknown_fields`, so the table is split explicitly.
impl TryFrom<toml::Table> for Fault {
    type Error = toml::de::Error;

    fn try_from(mut table: toml::Table) -> Result<Self, Self::Error> {
        use serde::de::Error;
        let at_s = table
            .remove("at_s")
            .ok_or_else(|| Self::Error::missing_field("at_s"))?;
        let (target, kind): (toml::Table, toml::Table) = table
            .into_iter()
            .partition(|(key, _)| TARGET_KEYS.contains(&key.as_str()));
        let target = match target.len() {
            0 => None,
            1 => Some(toml::Value::Table(target).try_into()?),
            _ => {
                let keys: Vec<_> = target.keys().collect();
                return Err(Error::custom(format!(
                    "a fault has one target, found {keys:?}"
                )));
            }
        };
        Ok(Self {
            at_s: at_s.try_into()?,
            target,
            kind: kind.try_into()?,
        })
    }
}

/// The nodes that a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    /// One node.
    NodeIndex(u32),
    /// An inclusive range of nodes.
    NodeRange([u32; 2]),
    /// All nodes of a machine.
    MachineIndex(u32),
    /// All nodes of a rack.
    RackIndex(u32),
    /// The region's most recent leader when the fault starts.
    OwnerOfRegion(Coordinates),
    /// All nodes of that leader's machine.
    MachineOfRegion(Coordinates),
}

/// The effect of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// SIGKILL; unsynced writes survive.
    ProcessKill {
        /// Downtime.
        restart_after_s: f64,
    },
    /// Unsynced writes are lost and connections go silent.
    PowerLoss {
        /// Downtime.
        restart_after_s: f64,
    },
    /// A power loss from which the nodes never return.
    MachineLoss {},
    /// The node restarts on an earlier state of its disk.
    DiskRollback {
        /// Age of the restored state when the fault starts.
        age_s: f64,
        /// Downtime.
        restart_after_s: f64,
    },
    /// The node restarts on an empty disk.
    DiskWipe {
        /// Downtime.
        restart_after_s: f64,
    },
    /// The node restarts on a disk with flipped bits.
    DiskCorruption {
        /// Downtime.
        restart_after_s: f64,
    },
    /// Syncs block.
    DiskStall {
        /// Length of the fault.
        duration_s: f64,
    },
    /// Writes fail with ENOSPC.
    DiskFull {
        /// Length of the fault.
        duration_s: f64,
    },
    /// Syncs take longer.
    DiskLatency {
        /// Delay added to each sync.
        added_sync_latency_ms: f64,
        /// Length of the fault.
        duration_s: f64,
    },
    /// SIGSTOP, then SIGCONT.
    ProcessPause {
        /// Length of the fault.
        duration_s: f64,
    },
    /// Random pauses take a share of the time, as other guests of a hypervisor do.
    CpuSteal {
        /// Share of the time in which the target does not run.
        percent: f64,
        /// Length of the fault.
        duration_s: f64,
        /// Length of the longest pause.
        #[serde(default = "get_default_max_pause_ms")]
        max_pause_ms: f64,
    },
    /// Each tick of the region in `owner_of_region` computes longer, on whichever node leads it.
    SlowPhysics {
        /// Time added to each tick.
        added_tick_cost_ms: f64,
        /// Length of the fault.
        duration_s: f64,
    },
    /// Each tick of the region in `owner_of_region` ends its process, which restarts after a second.
    CrashingPhysics {
        /// Length of the fault.
        duration_s: f64,
    },
    /// SIGTERM, one node per interval.
    RollingRestart {
        /// Time between consecutive nodes.
        interval_s: f64,
        /// Time from a node's SIGTERM to its restart.
        restart_after_s: f64,
    },
    /// Messages between the isolated nodes and all others are dropped silently.
    Partition {
        /// Inclusive range of the isolated nodes.
        isolated_node_range: [u32; 2],
        /// Length of the fault.
        duration_s: f64,
    },
    /// Messages in one direction are dropped silently.
    OneWayPartition {
        /// Inclusive range of the senders.
        source_node_range: [u32; 2],
        /// Inclusive range of the receivers.
        destination_node_range: [u32; 2],
        /// Length of the fault.
        duration_s: f64,
    },
    /// Messages to and from the target are lost, duplicated, reordered or delayed.
    NetworkDegradation(NetworkDegradation),
    /// The wall clock jumps and keeps the new offset.
    WallClockStep {
        /// Signed size of the step.
        step_ms: f64,
    },
}

fn get_default_max_pause_ms() -> f64 {
    50.0
}

/// Parameters of a `network_degradation` fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkDegradation {
    /// Share of the messages that are dropped.
    #[serde(default)]
    pub loss_percent: f64,
    /// Additional copies per 100 messages; 300 delivers every message four times.
    #[serde(default)]
    pub duplicate_percent: f64,
    /// Additional copies of each link frame, without the other messages that share its packet.
    #[serde(default)]
    pub duplicate_frame_count: u32,
    /// Share of the messages that are delayed past later ones.
    #[serde(default)]
    pub reorder_percent: f64,
    /// Maximum of the uniform delay added to each message.
    #[serde(default)]
    pub jitter_ms: f64,
    /// Length of the fault.
    pub duration_s: f64,
}

impl FaultKind {
    /// Returns the seconds for which the fault affects one node; 0 if nothing ends it.
    pub fn get_duration_s(&self) -> f64 {
        match *self {
            Self::ProcessKill { restart_after_s }
            | Self::PowerLoss { restart_after_s }
            | Self::DiskRollback {
                restart_after_s, ..
            }
            | Self::DiskWipe { restart_after_s }
            | Self::DiskCorruption { restart_after_s }
            | Self::RollingRestart {
                restart_after_s, ..
            } => restart_after_s,
            Self::DiskStall { duration_s }
            | Self::DiskFull { duration_s }
            | Self::DiskLatency { duration_s, .. }
            | Self::ProcessPause { duration_s }
            | Self::CpuSteal { duration_s, .. }
            | Self::SlowPhysics { duration_s, .. }
            | Self::CrashingPhysics { duration_s }
            | Self::Partition { duration_s, .. }
            | Self::OneWayPartition { duration_s, .. }
            | Self::NetworkDegradation(NetworkDegradation { duration_s, .. }) => duration_s,
            Self::MachineLoss {} | Self::WallClockStep { .. } => 0.0,
        }
    }
}
