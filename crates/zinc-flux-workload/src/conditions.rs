//! The combined effect of the active faults on disks, the network and wall clocks.
//!
//! Invariant: conditions are a function of the set of active faults, so overlapping faults
//! compose and ending one never cancels another.

use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use zinc_flux_cluster::FRAME_CHANNEL;
use zinc_flux_replication::{NodeId, Outbox, split_packet};

use crate::file::{FaultKind, NetworkDegradation};
use crate::random::round_randomly;

/// Delay of a reordered message: longer than a 60 Hz frame, so that later messages overtake it.
const REORDER_DELAY: Duration = Duration::from_millis(25);
/// Copies of frames beyond this size per packet are omitted.
const MAX_REPEATED_FRAME_BYTES: usize = 4 << 20;

/// The faults in force at one time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub(crate) faults: Vec<ActiveFault>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ActiveFault {
    pub fault_index: usize,
    pub kind: FaultKind,
    /// Ascending.
    pub nodes: Vec<u32>,
}

impl ActiveFault {
    fn affects_node(&self, node: u32) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }
}

/// The state of one node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskCondition {
    /// Syncs block.
    pub is_stalled: bool,
    /// Writes fail with ENOSPC.
    pub is_full: bool,
    /// Delay added to each sync.
    pub added_sync_latency: Duration,
}

/// What the network does with one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// Number of delivered copies; 0 drops the message.
    pub copy_count: usize,
    /// Delay added to the network's own latency.
    pub delay: Duration,
}

impl Conditions {
    fn list_kinds(&self, node: u32) -> impl Iterator<Item = FaultKind> {
        self.faults
            .iter()
            .filter(move |fault| fault.affects_node(node))
            .map(|fault| fault.kind)
    }

    /// Returns the state of the disk of `node`.
    pub fn get_disk_condition(&self, node: u32) -> DiskCondition {
        let mut condition = DiskCondition::default();
        for kind in self.list_kinds(node) {
            match kind {
                FaultKind::DiskStall { .. } => condition.is_stalled = true,
                FaultKind::DiskFull { .. } => condition.is_full = true,
                FaultKind::DiskLatency {
                    added_sync_latency_ms,
                    ..
                } => {
                    condition.added_sync_latency +=
                        Duration::from_secs_f64(added_sync_latency_ms / 1e3);
                }
                _ => {}
            }
        }
        condition
    }

    /// Returns the sum of the wall clock steps of `node` so far.
    pub fn get_wall_clock_step_ms(&self, node: u32) -> f64 {
        let get_step_ms = |kind| match kind {
            FaultKind::WallClockStep { step_ms } => step_ms,
            _ => 0.0,
        };
        self.list_kinds(node).map(get_step_ms).sum()
    }

    /// Returns whether a partition drops every message from `source` to `destination`.
    pub fn is_partitioned(&self, source: u32, destination: u32) -> bool {
        let contains = |[first, last]: [u32; 2], node| (first..=last).contains(&node);
        self.faults.iter().any(|fault| match fault.kind {
            FaultKind::Partition {
                isolated_node_range,
                ..
            } => {
                contains(isolated_node_range, source) != contains(isolated_node_range, destination)
            }
            FaultKind::OneWayPartition {
                source_node_range,
                destination_node_range,
                ..
            } => {
                contains(source_node_range, source) && contains(destination_node_range, destination)
            }
            _ => false,
        })
    }

    /// Returns whether a partition or a degradation affects any path.
    pub fn has_network_fault(&self) -> bool {
        use FaultKind::{NetworkDegradation, OneWayPartition, Partition};
        (self.faults.iter()).any(|fault| {
            matches!(
                fault.kind,
                Partition { .. } | OneWayPartition { .. } | NetworkDegradation(_)
            )
        })
    }

    fn list_degradations(
        &self,
        source: u32,
        destination: u32,
    ) -> impl Iterator<Item = NetworkDegradation> {
        self.faults
            .iter()
            .filter_map(move |fault| match fault.kind {
                FaultKind::NetworkDegradation(degradation)
                    if fault.affects_node(source) || fault.affects_node(destination) =>
                {
                    Some(degradation)
                }
                _ => None,
            })
    }

    /// Appends `duplicate_frame_count` copies of the link frames in `packet` to it.
    pub fn repeat_frames(&self, source: u32, destination: u32, packet: &mut Vec<u8>) {
        let degradations = self.list_degradations(source, destination);
        let copy_count: usize = degradations
            .map(|degradation| degradation.duplicate_frame_count as usize)
            .sum();
        if copy_count == 0 {
            return;
        }
        let mut outbox = Outbox::default();
        for (channel, payload) in split_packet(packet).flatten() {
            if channel == FRAME_CHANNEL {
                outbox.push(NodeId(destination), channel, |buffer| {
                    buffer.extend_from_slice(payload)
                });
            }
        }
        if let Some((_, frames)) = outbox.pop() {
            packet.extend(frames.repeat(copy_count.min(MAX_REPEATED_FRAME_BYTES / frames.len())));
        }
    }

    /// Draws the treatment of one message from `source` to `destination`, partitions included.
    pub fn draw_delivery(&self, source: u32, destination: u32, rng: &mut Rng) -> Delivery {
        let mut is_lost = self.is_partitioned(source, destination);
        let mut copy_count = 1;
        let mut delay = Duration::ZERO;
        for degradation in self.list_degradations(source, destination) {
            is_lost |= rng.f64() * 100.0 < degradation.loss_percent;
            copy_count += round_randomly(degradation.duplicate_percent / 100.0, rng);
            delay += Duration::from_secs_f64(rng.f64() * degradation.jitter_ms / 1e3);
            if rng.f64() * 100.0 < degradation.reorder_percent {
                delay += REORDER_DELAY;
            }
        }
        Delivery {
            copy_count: if is_lost { 0 } else { copy_count },
            delay,
        }
    }
}
